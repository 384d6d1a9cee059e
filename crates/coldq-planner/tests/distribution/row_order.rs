//! A query that observes the order of rows has one answer.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, create_tick_database};

/// `id` is a row's position in dataset order. The text between two `~` states the order that is implied without it.
const QUERIES: &[&str] = &[
    "SELECT symbol, first(id ~ORDER BY id~), last(second ~ORDER BY id~), any_value(venue ~ORDER BY id~) FROM quotes GROUP BY ALL",
    "SELECT symbol, first(id ORDER BY day ~, id~), last(id ORDER BY venue DESC ~, id~) FROM quotes GROUP BY ALL",
    "SELECT symbol, list(id ~ORDER BY id~), string_agg(second, '' ORDER BY venue ~, id~), mode(second ~ORDER BY id~), \
     list(DISTINCT day ~ORDER BY day~) FROM trades GROUP BY ALL",
    "SELECT venue, arg_max(id, day ~ORDER BY id~), arg_min(id, symbol ~ORDER BY id~), arg_max(id, day, 3 ~ORDER BY id, ts~) \
     FROM quotes GROUP BY ALL",
    "SELECT DISTINCT ON (symbol) id FROM quotes ORDER BY venue ~, id~ -- ordered",
    "SELECT id FROM quotes ORDER BY venue DESC ~, id~ -- ordered",
    "SELECT id, row_number() OVER (ORDER BY venue ~, id~) AS n FROM quotes ORDER BY n DESC -- ordered",
    "SELECT id FROM quotes ORDER BY symbol ~, id~ LIMIT 5 OFFSET 40",
    "SELECT id FROM quotes ~ORDER BY id~ LIMIT 3 OFFSET 2500",
    "SELECT id FROM quotes ~ORDER BY id~ OFFSET 3990",
    "SELECT id FROM quotes WHERE venue = 1 ~ORDER BY id~ LIMIT 30 OFFSET 700",
    "SELECT id FROM quotes WHERE second % 7 = 1 ~ORDER BY id~ LIMIT 100",
    "SELECT q.id, t.id FROM quotes q JOIN trades t USING (symbol, venue) ~ORDER BY 1, 2~ LIMIT 50 OFFSET 100",
    "SELECT t.id, q.id FROM trades t LEFT JOIN quotes q USING (symbol, venue) ~ORDER BY 1, 2~ LIMIT 500",
    "SELECT 0, id FROM trades UNION ALL SELECT 1, id FROM quotes ~ORDER BY 1, 2~ LIMIT 450",
    "(SELECT 0, -id FROM trades ORDER BY id DESC) UNION ALL SELECT 1, id FROM quotes ~ORDER BY 1, 2~ -- ordered",
    "SELECT id, unnest([3, 2, 1]) FROM quotes ~ORDER BY 1, 2 DESC~ LIMIT 5 OFFSET 5000",
    "SELECT id, list(x ~ORDER BY x DESC~) FROM trades, unnest([3, 2, 1]) u(x) GROUP BY ALL",
    "SELECT count(*) FROM trades GROUP BY CUBE (symbol, venue) ~ORDER BY symbol, venue, grouping(symbol, venue)~ OFFSET 3",
    "SELECT count(*) FROM trades GROUP BY CUBE (symbol, venue) ORDER BY symbol ~, venue, grouping(symbol, venue)~ -- ordered",
    "SELECT symbol, day FROM trades GROUP BY ALL ORDER BY count(*) ~, symbol, day~ LIMIT 9",
    "WITH ranked AS (SELECT symbol, sum(id) AS total FROM quotes GROUP BY ALL ORDER BY total DESC) \
     FROM ranked, (SELECT count(*) FROM trades) ~ORDER BY total DESC~ LIMIT 3",
    "SELECT id, row_number() OVER (~ORDER BY id~), lag(id) OVER (PARTITION BY symbol ~ORDER BY id~) FROM quotes",
    "SELECT id, lag(id) OVER w, lead(id, 2) OVER w, row_number() OVER w, ntile(7) OVER w, sum(id) OVER (w ROWS 2 PRECEDING), \
     rank() OVER (PARTITION BY venue ORDER BY ts), sum(id) OVER (PARTITION BY venue ORDER BY ts) \
     FROM quotes WINDOW w AS (PARTITION BY venue ORDER BY ts ~, id~)",
    "SELECT id, first_value(id) OVER (PARTITION BY symbol ORDER BY day DESC ~, id~), \
     dense_rank() OVER (PARTITION BY symbol ORDER BY day DESC) FROM quotes",
    "SELECT id FROM quotes QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY day DESC ~, id~) <= 2",
    "SELECT DISTINCT list(id) OVER (PARTITION BY symbol ~ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING~) \
     FROM (FROM trades ORDER BY id DESC)",
    "SELECT symbol, row_number() OVER (ORDER BY count(*) ~, symbol~) FROM trades GROUP BY symbol",
    "SELECT t.id, q.id FROM trades t ASOF JOIN \
     (SELECT *, rank() OVER (PARTITION BY venue ORDER BY ts) AS r FROM quotes QUALIFY r > 5 ~ORDER BY id~) q USING (symbol, day)",
    "SELECT t.id, q.id FROM trades t ASOF JOIN (SELECT 0, * FROM trades UNION ALL SELECT 1, * FROM quotes ~ORDER BY 1, 2~) q \
     ON t.symbol = q.symbol AND t.day < q.day",
];

/// Each query has the result of the next one.
const EQUIVALENT_QUERIES: &[[&str; 2]] = &[
    [
        "SELECT id, row_number() OVER (PARTITION BY venue ORDER BY id DESC) AS n FROM quotes ORDER BY n -- ordered",
        "SELECT id, rank() OVER (PARTITION BY venue ORDER BY id DESC) AS n FROM quotes ORDER BY n, id -- ordered",
    ],
    [
        "SELECT l.rowid, r.rowid FROM (SELECT ts, rowid FROM trades) l JOIN (SELECT ts, rowid FROM quotes) r USING (ts)",
        "SELECT l.id, r.id FROM trades l JOIN quotes r USING (ts)",
    ],
    [
        "SELECT sum(day + 1) OVER (ROWS UNBOUNDED PRECEDING) FROM (SELECT day FROM quotes ORDER BY day LIMIT 300) -- ordered",
        "FROM range(1, 301)",
    ],
    [
        "SELECT list(x) FROM (SELECT day FROM quotes ORDER BY day LIMIT 2), (VALUES (1), (2)) v(x)",
        "SELECT [1, 2, 1, 2]",
    ],
    [
        "WITH RECURSIVE r(n) AS (SELECT 3 UNION ALL SELECT n - 1 FROM r WHERE n > 1) \
         SELECT list(x) FROM (SELECT unnest([n, n * 10]) AS x FROM r)",
        "SELECT [3, 30, 2, 20, 1, 10]",
    ],
    [
        "WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r) FROM r WHERE n % 2 = 0 LIMIT 3",
        "FROM range(0, 6, 2)",
    ],
    [
        "WITH RECURSIVE r(id, depth) AS (SELECT id, 0 FROM quotes UNION ALL SELECT id, 1 FROM r WHERE depth = 0) \
         SELECT list(id) FROM r",
        "SELECT list(id ORDER BY depth, id) FROM quotes, range(2) r(depth)",
    ],
    [
        "WITH RECURSIVE r(parent, id) AS (VALUES (-1, 2), (-1, 0) \
         UNION ALL SELECT r.id, q.id FROM r JOIN quotes q ON q.venue = r.id WHERE parent < 0) \
         SELECT list(id) FROM r WHERE parent >= 0",
        "SELECT list(id ORDER BY venue DESC, id) FROM quotes WHERE venue IN (0, 2)",
    ],
    [
        "WITH RECURSIVE r(n) AS (SELECT id % 1500 FROM quotes UNION SELECT n FROM r) SELECT list(n) FROM r",
        "SELECT range(1500)",
    ],
    [
        "SELECT arg_max(id, venue), arg_min(id, -venue ORDER BY id DESC) FROM quotes",
        "SELECT min(id), max(id) FROM quotes WHERE venue = 2",
    ],
    [
        "SELECT id, last_value(id) OVER (ORDER BY day) FROM quotes",
        "SELECT id, max(id) OVER (PARTITION BY day) FROM quotes",
    ],
    [
        "SELECT t.id, q.id FROM trades t ASOF JOIN (FROM quotes ORDER BY venue, id DESC) q USING (symbol, day)",
        "SELECT t.id, last(q.id ORDER BY q.day, q.venue, q.id DESC) FROM trades t JOIN quotes q \
         ON t.symbol = q.symbol AND t.day >= q.day GROUP BY ALL",
    ],
    [
        "SELECT q.id, t.id FROM quotes q ASOF JOIN (FROM trades ORDER BY venue DESC) t ON q.symbol = t.symbol AND q.day <= t.day",
        "SELECT q.id, first(t.id ORDER BY t.day, t.venue DESC, t.id) FROM quotes q JOIN trades t \
         ON q.symbol = t.symbol AND q.day <= t.day GROUP BY ALL",
    ],
    [
        "SELECT rowid, id FROM quotes q WHERE q.rowid BETWEEN 700 AND 900",
        "SELECT id, id FROM quotes WHERE id BETWEEN 700 AND 900",
    ],
    ["SELECT id, file_row_number FROM quotes", "SELECT id, id - min(id) OVER (PARTITION BY filename) FROM quotes"],
    ["SELECT id FROM quotes WHERE filename = 's3://tables/quotes/0000.parquet' AND file_row_number = 1", "SELECT 1"],
];

async fn check_results(database: &mut TestDatabase, sql: &str, reference_sql: &str) -> Result<()> {
    let sort_rows =
        |rows: Vec<String>| if sql.ends_with("-- ordered") { rows } else { rows.into_iter().sorted().collect() };
    database.memory_limit_bytes = 500 << 20;
    let expected_rows =
        sort_rows(database.run_stages(reference_sql, Default::default(), 1).await.context(reference_sql.to_owned())?);
    ensure!(!expected_rows.is_empty(), "{reference_sql} has no rows");
    for (worker_count, piece_count, memory_mebibytes) in [(1, 1, 500), (1, 2, 3), (4, 3, 500), (23, 1, 3)] {
        database.memory_limit_bytes = memory_mebibytes << 20;
        let description = format!("{sql}\nworker_count={worker_count}, memory_mebibytes={memory_mebibytes}");
        let rows = database.run_stages(sql, create_options(Some(worker_count), None), piece_count).await;
        let rows = sort_rows(rows.context(description.clone())?);
        let difference =
            rows.iter().zip_longest(&expected_rows).find(|pair| pair.clone().left() != pair.clone().right());
        ensure!(difference.is_none(), "{description}\nfirst difference: {difference:?}");
    }
    Ok(())
}

#[tokio::test]
async fn ties_follow_the_row_order_at_any_width_memory_limit_and_layout() -> Result<()> {
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.0), (Layout::Unsorted, 0.05)] {
        let mut database = create_tick_database(layout, 4000, null_probability).await?;
        let queries = QUERIES.iter().map(|sql| [sql.split('~').step_by(2).collect(), sql.replace('~', "")]);
        for [sql, reference_sql] in queries.chain(EQUIVALENT_QUERIES.iter().map(|pair| pair.map(str::to_owned))) {
            check_results(&mut database, &sql, &reference_sql).await.with_context(|| format!("{layout:?}"))?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_query_that_cannot_observe_the_order_has_no_keys_for_it() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 4000, 0.0).await?;
    for sql in [
        "SELECT t.* FROM trades t JOIN quotes USING (symbol, ts) UNION ALL FROM quotes",
        "SELECT DISTINCT symbol, unnest([venue, day]) FROM quotes",
        "SELECT symbol, ts FROM quotes ORDER BY ALL",
        "FROM (SELECT row_number() OVER (ORDER BY ts) AS n, ts FROM quotes) WHERE n % 7 = 0 ORDER BY n",
        "SELECT symbol, lead(ts) OVER (PARTITION BY symbol ORDER BY ts) - ts FROM quotes",
        "SELECT rank() OVER (ORDER BY ts), sum(id) OVER (PARTITION BY symbol ORDER BY ts) FROM quotes",
        "WITH r AS (SELECT id, rank() OVER (ORDER BY ts) AS x FROM quotes) SELECT sum(id), (SELECT max(x) FROM r) FROM r",
        "FROM trades ASOF JOIN (SELECT symbol, ts, max(id) FROM quotes GROUP BY ALL) USING (symbol, ts)",
    ] {
        let description = database.plan_stages(sql, create_options(Some(4), None)).await?.describe_stages()?;
        assert!(!description.contains("__coldq"), "{sql}\n{description}");
    }
    Ok(())
}

#[tokio::test]
async fn a_limit_in_dataset_order_reads_few_rows() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 200_000, 0.0).await?;
    for (sql, max_row_count) in [
        ("FROM quotes LIMIT 5", 5),
        ("FROM quotes LIMIT 5 OFFSET 150500", 4000),
        ("FROM trades UNION ALL FROM quotes LIMIT 5", 10),
        ("FROM quotes JOIN (VALUES (1, 'a'), (2, 'b')) v(venue, name) USING (venue) LIMIT 5", 40_000),
    ] {
        let counts = database.count_rows(sql, create_options(Some(2), None)).await?;
        assert!(counts.scanned <= max_row_count, "{sql}: {counts:?}");
    }
    Ok(())
}
