"""Values at the limits of a type or a text format, in the command line and in Python."""

import subprocess
from datetime import datetime
from decimal import Decimal

import duckdb
import pytest

from harness.process import build_environment, get_binary_path


@pytest.mark.parametrize("expression", ["TIME '24:00:00'", "[{'t': TIME '24:00:00'}]"])
def test_end_of_day_is_refused_in_pandas(connection, expression):
    with pytest.raises(ValueError, match="24:00:00"):
        connection.sql(f"SELECT {expression}").to_pandas()


@pytest.mark.parametrize("text", ["1" * 39, "0." + "1" * 40])
def test_decimal_parameter_above_38_digits_is_a_double_as_in_duckdb(connection, text):
    sql, parameters = "SELECT typeof($1), $1", [Decimal(text)]
    assert connection.sql(sql, parameters).to_rows() == duckdb.execute(sql, parameters).fetchall()


@pytest.mark.parametrize("text", ["infinity", "-infinity"])
def test_infinite_nanosecond_timestamp_binds_as_itself(connection, text):
    [(value,)] = connection.sql(f"SELECT '{text}'::TIMESTAMP_NS").to_rows()
    assert connection.sql("SELECT ?::VARCHAR", [value]).to_rows() == [(text,)]


def test_joined_parameter_option_may_have_a_line_break(tables):
    assert tables.run_command("query", "--param=x=a\nb", "-- comment\nSELECT $x AS x").stdout == 'x\n"a\nb"\n'


@pytest.mark.parametrize("zone", ["America/New_York", "Europe/Amsterdam", "Asia/Kolkata"])
@pytest.mark.parametrize("years", [[1800], [1800, 2026], [1800, 2150]])
def test_text_of_a_time_with_a_historical_offset_denotes_its_instant(tables, zone, years):
    texts = [f"{year}-07-01T00:00:00+00:00" for year in years]
    sql = f"SELECT unnest({texts})::TIMESTAMPTZ AS ts ORDER BY ts"
    lines = tables.run_command("query", "--time-zone", zone, sql).stdout.split()[1:]
    assert list(map(datetime.fromisoformat, lines)) == list(map(datetime.fromisoformat, texts))


@pytest.mark.parametrize("label", ["SUM", "Total (2)"])
def test_csv_row_with_the_sum_of_the_others_is_refused(tables, tmp_path, label):
    (tmp_path / "t.csv").write_text(f"name,n\nx,1\ny,5\n{label},6\n")
    process = tables.run_command("query", "--table", f"t={tmp_path}/t.csv", "FROM t", check=False)
    assert "line 4 is a row of totals" in process.stderr


def test_options_command_names_the_inputs_that_it_drops(tables):
    command = [get_binary_path(), "shell", "--dataset-version", "1", "--param", "a=1", "--param", "b=2"]
    script = ".options --timeout 5m --param b=3\n.options --param b=4\n"
    environment = build_environment(tables.variables)
    process = subprocess.run(command, input=script, env=environment, capture_output=True, text=True, check=True)
    assert process.stderr == "no longer set: --dataset-version, --param a\n"


@pytest.mark.parametrize(
    "expression",
    [
        "(' a ')\n.trim()",
        "s.trim().upper()",
        "s.trim(' c')",
        "s.substr(2)",
        "s.substring(2, 2)",
        "x.ceil()",
        "x.floor()",
        "t.floor",
        "trim(s) || floor(x)",
    ],
)
def test_chained_call_of_a_function_with_its_own_syntax(connection, expression):
    sql = f"SELECT {expression} FROM (SELECT ' abc ' AS s, 1.5::DOUBLE AS x, 3 AS floor) t"
    assert connection.sql(sql).to_rows() == duckdb.execute(sql).fetchall()
