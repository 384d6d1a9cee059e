"""Queries over the tables `t` and `u`, which have `id`, `day`, `ts` and `price`, and `labels`. Each has a column `day`.

`id` is unique in `u`. The row order of both tables is observable only through `ROW_ORDER`.
"""

ROW_ORDER = "/* row order */"
"""Stands for `ORDER BY` the row's position in its table, which coldq implies and DuckDB needs."""

SHARED_DEFINITIONS = {
    "weight": [
        "CREATE OR REPLACE PERSISTENT MACRO weight(x) AS x + 1",
        "CREATE OR REPLACE PERSISTENT MACRO weight(x) AS x % 3",
    ],
    "selected": [
        "CREATE OR REPLACE VIEW selected AS SELECT id, day, ts FROM t",
        "CREATE OR REPLACE VIEW selected AS SELECT id, day, ts FROM t WHERE id % 2 = 0",
    ],
}

QUERIES = [
    f"SELECT day, count(*) AS n, list(id {ROW_ORDER})::VARCHAR AS ids, max(price) AS high FROM t GROUP BY day",
    "SELECT * FROM t",
    "SELECT ts::DATE AS day, sum(weight(id)) AS total FROM selected GROUP BY ALL",
    "SELECT day, id, lag(weight(id)) OVER (PARTITION BY day ORDER BY id) AS previous FROM u",
    "SELECT day, t.id, u.id AS other FROM t ASOF LEFT JOIN u USING (day, id)",
    "SELECT t.day, t.id, u.id AS other FROM t ASOF LEFT JOIN u ON t.id >= u.id",
    "SELECT day, label, sum(weight(id)) AS n FROM selected LEFT JOIN labels ON id % 3 = code GROUP BY ALL",
    "SELECT day, weight(id) AS id FROM selected UNION ALL SELECT (ts::TIMESTAMP AT TIME ZONE 'UTC')::DATE, -id FROM u",
    "WITH d AS (SELECT day, count(*) AS n FROM u GROUP BY ALL) "
    "SELECT a.day, a.n, b.n AS earlier FROM d a LEFT JOIN d b ON b.day = a.day - 1",
    "SELECT day, id FROM u WHERE NOT EXISTS (FROM t WHERE t.day = u.day AND t.id % 4 = u.id % 4)",
    "SELECT day, id - (SELECT min(id) FROM t) AS distance FROM u",
]

NESTED_QUERIES = [
    "SELECT day, count(*) AS n FROM first_view GROUP BY day",
    "SELECT u.day, count(*) AS n FROM u, first_view v WHERE u.day = v.day GROUP BY ALL",
]
"""They read the materialized view `first_view`."""
