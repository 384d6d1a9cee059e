"""List functions whose time and memory must be linear in the length of a list."""

import itertools

import pyarrow as pa
import pytest

LISTS = "(SELECT list(i) AS a, list(i + 950000) AS b FROM range(1000000) r(i))"
SET_NAMES = "SET VARIABLE names = (SELECT list('S' || i) FROM range({}) r(i)); SELECT count(*) FROM range(500000) r(i)"
# Each takes about a second in linear time. In quadratic time it takes hours, or exceeds a worker's memory.
STATEMENTS = {
    "variable_after_in": (SET_NAMES.format(30_000) + " WHERE 'S' || i IN getvariable('names')", 30_000),
    "variable_after_any": (SET_NAMES.format(30_000) + " WHERE 'S' || i = ANY (getvariable('names'))", 30_000),
    "indexed_variable": (SET_NAMES.format(30_000) + " WHERE getvariable('names')[i + 1] = 'S' || i", 30_000),
    "long_variable": (SET_NAMES.format(120_000) + " WHERE list_contains(getvariable('names'), 'S' || i)", 120_000),
    "list_from_a_subquery": (
        "SELECT count(*) FROM range(9000) r(i) WHERE list_contains((SELECT list(j * 2) FROM range(60000) q(j)), i)",
        4500,
    ),
    "flatten": ("SELECT len(flatten([[i, i] FOR i IN range(n)])) FROM range(1000000, 1000001) r(n)", 2_000_000),
    "list_intersect": (f"SELECT len(list_intersect(a, b)) FROM {LISTS}", 50_000),
    "list_has_any": (f"SELECT list_has_any(a, b) FROM {LISTS}", True),
    "list_has_all": (f"SELECT list_has_all(a, list_reverse(a)) FROM {LISTS}", True),
    "list_dot_product": (f"SELECT sign(list_dot_product(a, b)) FROM {LISTS}", 1),
    "list_select": (f"SELECT list_select(list_reverse(a), b)[1] FROM {LISTS}", 50_000),
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_function_of_a_long_list_finishes(cloud, name):
    sql, expected = STATEMENTS[name]
    assert cloud.run_query(sql, worker_count=1, timeout_seconds=60).table[0][0].as_py() == expected


def test_short_and_long_lists_give_the_reference_answer(load_tables):
    lists = [None, [], [None], [1, 1, None, 2], [None, *range(60), 3], [*range(100, 40, -1)], [*range(50, 90)]]
    first_lists, second_lists = zip(*itertools.product(lists, lists), strict=True)
    second_lists = pa.array(second_lists, pa.list_(pa.float64()))
    dataset = load_tables(pairs=pa.table({"id": range(len(first_lists)), "a": first_lists, "b": second_lists}))
    dataset.check_query("""
        SELECT id, list_has_any(a, b) AS has_any, list_has_all(a, b) AS has_all, list_has_all(a, [3, 59]) AS has_both,
               list_sort(list_intersect(a, b))::BIGINT[] AS common, flatten([a, NULL, a[2:3]]) AS flat,
               flatten(if(id % 2 = 0, [[a], [a]], NULL)) AS nested, list_select(list_reverse(a), [2, 70]) AS selected
        FROM pairs WHERE b IS NOT NULL
    """)
    positions = f"list_position({[*range(50), 'NULL', *range(70)]}, nullif(id * 2, 8))".replace("'", "")
    dataset.check_query(f"SELECT id, {positions} AS position FROM pairs")
