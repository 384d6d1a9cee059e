"""Known issues: a stored temporary table has other types than its query."""

from uuid import UUID

import pytest

from tests.client.test_python_edges import connection  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored result has INTEGER for an untyped NULL")
def test_untyped_null_of_a_temporary_table_is_inserted_as_a_date(coldq, connection):  # noqa: F811
    connection.sql("CREATE TABLE orders (id INTEGER, expiry DATE)")
    try:
        connection.sql("CREATE TEMP TABLE batch AS SELECT 2 AS id, NULL AS expiry; INSERT INTO orders FROM batch")
    except coldq.Error as error:
        raise AssertionError(error) from error
    assert connection.sql("FROM orders").to_rows() == [(2, None)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored result has text for a UUID beside text")
def test_uuid_beside_text_in_a_temporary_table_matches_uppercase_text(connection):  # noqa: F811
    account = UUID(int=10)
    connection.sql("CREATE TABLE accounts AS SELECT ? AS account", [account])
    connection.sql(f"CREATE TABLE orders AS SELECT upper('{account}') AS account")
    definition = "CREATE TEMP TABLE known AS SELECT coalesce(account, 'none') FROM accounts"
    connection.sql(f"{definition}; DELETE FROM orders WHERE account NOT IN (FROM known)")
    assert connection.sql("SELECT count(*) FROM orders").to_rows() == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a text literal takes the stored NULL's type INTEGER")
def test_text_beside_an_untyped_null_of_a_temporary_table_stays_text(connection):  # noqa: F811
    connection.sql("CREATE TABLE orders (code VARCHAR)")
    connection.sql(
        "CREATE TEMP TABLE batch AS SELECT NULL AS c; INSERT INTO orders SELECT coalesce(c, '007') FROM batch"
    )
    assert connection.sql("FROM orders").to_rows() == [("007",)]
