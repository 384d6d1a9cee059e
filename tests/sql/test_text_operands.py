"""Text that is finer than the type of its use is converted as in DuckDB."""

import duckdb
import pytest

from tests.support.parquet_files import read_values, upload_files


@pytest.mark.parametrize(
    ("expression", "text"),
    [
        ("10.01::DECIMAL(9, 2) > {}", "10.005"),
        ("2 > {}", "1.5"),
        ("DATE '2026-01-05' >= {}", "2026-01-05 09:30:00"),
        ("TIMESTAMP '2026-01-05 09:30:00' = {}", "2026-01-05 09:30:00+02"),
        ("coalesce(NULL::INTEGER, {})", "1.5"),
        ("[1, {}][2]", "1.5"),
    ],
)
def test_literal_and_parameter_take_the_type_of_the_other_value(cloud, expression, text):
    with_literal, with_parameter = (f"SELECT {expression.format(operand)}" for operand in (f"'{text}'", "$limit"))
    reference = duckdb.connect().execute("SET TimeZone = 'UTC'")
    assert read_values(cloud, with_literal) == [*reference.execute(with_literal).fetchall()[0]]
    expected = reference.execute(with_parameter, {"limit": text}).fetchall()[0]
    assert read_values(cloud, with_parameter, "--param", f"limit={text}") == [*expected]


@pytest.mark.parametrize("type_name", ["DECIMAL(9, 0)", "DECIMAL(9, 1)"])
def test_hive_types_is_a_cast(cloud, tmp_path, type_name):
    cloud, url = upload_files(cloud, tmp_path, {"k=1.55/a.parquet": {"x": [1]}})
    sql = f"SELECT k FROM read_parquet('%s*/*.parquet', hive_types = {{'k': '{type_name}'}})"
    assert read_values(cloud, sql % url) == [*duckdb.sql(sql % f"{tmp_path}/").fetchall()[0]]
