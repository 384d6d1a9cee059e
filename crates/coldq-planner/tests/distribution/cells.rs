//! Windows, band joins and equi-joins on a time, whose keys span several cells.

use std::sync::Arc;

use anyhow::Result;
use coldq_planner::PlanOptions;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, TimestampNanosecondArray};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, TickTable, create_tick_database};

const SEVEN_WORKERS: PlanOptions = create_options(Some(7), None);

/// Checks each query on every layout, without and with NULL keys and times.
async fn check_on_all_layouts(queries: &[String]) -> Result<()> {
    for (layout, null_probability) in
        [(Layout::Sorted, 0.0), (Layout::Arrival, 0.0), (Layout::Unsorted, 0.0), (Layout::Sorted, 0.03)]
    {
        let database = create_tick_database(layout, 3000, null_probability).await?;
        for sql in queries {
            database
                .check_query(sql)
                .await
                .map_err(|error| error.context(format!("{layout:?}, null_probability={null_probability}")))?;
        }
    }
    Ok(())
}

async fn describe_stages(database: &TestDatabase, sql: &str) -> Result<String> {
    Ok(database.plan_stages(sql, SEVEN_WORKERS).await?.describe_stages()?)
}

fn build_window_queries(cases: &[(&str, &str)]) -> Vec<String> {
    cases
        .iter()
        .map(|(functions, window)| format!("SELECT id, {functions} FROM quotes WINDOW w AS ({window})"))
        .collect()
}

/// Where rows tie, the value of `lag` is arbitrary. The last two cases use it only to defer rows for a second reason.
#[tokio::test]
async fn bounded_frames_reach_into_other_cells() -> Result<()> {
    check_on_all_layouts(&build_window_queries(&[
        ("lag(id) OVER w, lead(id, 3, -1) OVER w", "PARTITION BY symbol ORDER BY ts, id"),
        ("sum(id) OVER w, min(venue) OVER w", "PARTITION BY symbol, venue ORDER BY ts DESC, id ROWS 30 PRECEDING"),
        (
            "count(venue) OVER w, first_value(id) OVER w",
            "ORDER BY second, id ROWS BETWEEN 2 FOLLOWING AND 500 FOLLOWING",
        ),
        ("sum(id) OVER w", "PARTITION BY symbol ORDER BY ts RANGE INTERVAL 20 SECOND PRECEDING"),
        (
            "max(id) OVER w, coalesce(lead(id) OVER w, 0) >= 0",
            "PARTITION BY symbol ORDER BY second DESC RANGE BETWEEN 5 PRECEDING AND 900 FOLLOWING",
        ),
        (
            "count(*) OVER w, coalesce(lag(id, 2) OVER w, 0) >= 0",
            "PARTITION BY venue ORDER BY second NULLS FIRST RANGE CURRENT ROW",
        ),
    ]))
    .await
}

#[tokio::test]
async fn running_and_whole_partition_functions_merge_other_cells() -> Result<()> {
    check_on_all_layouts(&build_window_queries(&[
        ("row_number() OVER w, lag(id) OVER w, sum(venue) OVER w", "PARTITION BY symbol ORDER BY ts, id"),
        (
            "rank() OVER w, max(symbol) OVER w, count(*) FILTER (venue = 1) OVER w",
            "PARTITION BY venue ORDER BY ts DESC",
        ),
        ("row_number() OVER w, min(second) OVER w, avg(id) OVER w", "ORDER BY venue * second, id"),
        ("sum(id::DECIMAL(9, 0)) OVER w, dense_rank() OVER w", "PARTITION BY symbol ORDER BY ts DESC"),
        ("sum(id) OVER w, count(venue) OVER w", "PARTITION BY symbol"),
        ("max(id) OVER w, dense_rank() OVER (ORDER BY ts)", ""),
        (
            "sum(id) OVER w, lead(id) OVER w",
            "PARTITION BY symbol ORDER BY ts, id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        ),
    ]))
    .await
}

#[tokio::test]
async fn ranks_and_edge_values_merge_other_cells() -> Result<()> {
    let (by_symbol, sparse) = ("PARTITION BY symbol ORDER BY ts, id", "CASE WHEN id % 97 = 0 THEN id END IGNORE NULLS");
    let edges = format!("first_value({sparse}) OVER w, last_value({sparse}) OVER w, first_value(venue) OVER w");
    check_on_all_layouts(&build_window_queries(&[
        ("dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w", "PARTITION BY symbol ORDER BY second DESC"),
        ("ntile(7) OVER w, ntile(5000) OVER w, lag(id) OVER w", by_symbol),
        (&edges, by_symbol),
        (&edges, "ORDER BY ts DESC, id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
        (
            &format!(
                "first_value({sparse}) OVER w, last_value({sparse}) OVER w, last_value(venue) OVER w, sum(id) OVER w"
            ),
            &format!("{by_symbol} ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
        ),
        (
            &format!("last_value({sparse}) OVER w, max(id) OVER w, count(*) FILTER (venue = 1) OVER w"),
            "PARTITION BY venue ORDER BY second + venue, id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        ),
        (
            "stddev(id % 2 * 2)  OVER w > 1, median(id) OVER w, arg_max(symbol, id) OVER w",
            &format!("{by_symbol} ROWS 4 PRECEDING"),
        ),
    ]))
    .await
}

#[tokio::test]
async fn a_filter_on_a_rank_drops_rows_before_the_sort() -> Result<()> {
    let queries = [
        "row_number() OVER (PARTITION BY symbol ORDER BY ts DESC, id) = 1",
        "second = max(second) OVER (PARTITION BY symbol)",
        "min(second / 7) OVER (PARTITION BY venue) = second / 7 AND id > 5",
        "rank() OVER (PARTITION BY symbol, venue ORDER BY second NULLS FIRST) <= 3",
        "dense_rank() OVER (PARTITION BY venue ORDER BY second // 100 DESC) < 2",
        "row_number() OVER (ORDER BY second, id) BETWEEN 20 AND 40",
    ]
    .map(|condition| format!("SELECT id FROM quotes QUALIFY {condition}"));
    let database = create_tick_database(Layout::Arrival, 20_000, 0.0).await?;
    for sql in &queries[2..] {
        assert!(describe_stages(&database, sql).await?.contains("KeepTopRowsExec"), "{sql}");
    }
    check_on_all_layouts(&queries).await
}

#[tokio::test]
async fn a_window_keeps_the_cells_of_a_window_or_an_asof_join_below_it() -> Result<()> {
    let by_symbol = "PARTITION BY symbol ORDER BY ts, id";
    let gaps = format!("SELECT *, second - lag(second) OVER ({by_symbol}) AS gap FROM quotes");
    let sessions = format!("SELECT *, count(*) FILTER (gap > 9) OVER ({by_symbol}) AS session FROM ({gaps})");
    let joined = "SELECT t.*, q.second AS quoted FROM quotes t ASOF LEFT JOIN quotes q \
                  ON t.symbol = q.symbol AND t.ts + INTERVAL 3 SECOND >= q.ts";
    let queries = [
        format!("SELECT id, lead(session, 2) OVER (PARTITION BY venue, symbol ORDER BY ts DESC, id) FROM ({sessions})"),
        format!(
            "SELECT id, sum(gap) OVER (PARTITION BY symbol ORDER BY ts RANGE INTERVAL 9 SECOND PRECEDING) FROM ({gaps}) WHERE gap <> 1"
        ),
        format!("SELECT id, lag(quoted) OVER ({by_symbol}), sum(quoted) OVER ({by_symbol}) FROM ({joined})"),
        format!("SELECT id, lag(gap) OVER (PARTITION BY venue ORDER BY ts, id) FROM ({gaps})"),
    ];
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for sql in [&queries[0], &queries[2]] {
            let stages = describe_stages(&database, sql).await?;
            assert!(stages.contains("RouteToCellsExec") && !stages.contains("AssignRangesExec"), "{sql}\n{stages}");
        }
    }
    check_on_all_layouts(&queries).await
}

#[tokio::test]
async fn tied_rows_keep_one_order_in_both_stages_of_a_window() -> Result<()> {
    let chain = "SELECT lag(id) OVER (PARTITION BY symbol ORDER BY second // 100) AS previous_id FROM quotes";
    check_on_all_layouts(&[
        format!("SELECT count(previous_id), count(DISTINCT previous_id) FROM ({chain})"),
        format!("SELECT count(*) FROM ({chain} LIMIT 2990)"),
    ])
    .await
}

#[tokio::test]
async fn band_joins_and_time_equalities_find_each_pair_once() -> Result<()> {
    let band = "t.symbol = q.symbol AND q.ts BETWEEN t.ts - INTERVAL 9 SECOND AND t.ts + INTERVAL 2 SECOND";
    let equality = "t.symbol = q.symbol AND t.ts = q.ts";
    let mut queries: Vec<String> = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
        .into_iter()
        .flat_map(|kind| {
            [band, equality].map(|condition| format!("SELECT t.id, q.id FROM trades t {kind} quotes q ON {condition}"))
        })
        .collect();
    queries.extend([
        format!("SELECT id FROM trades t WHERE NOT EXISTS (FROM quotes q WHERE {band} AND q.venue <> t.venue)"),
        "SELECT t.id, q.id FROM trades t LEFT JOIN quotes q ON q.second > t.second AND q.second <= t.second + 2".to_owned(),
        "SELECT t.id, q.id FROM trades t JOIN quotes q ON t.symbol = q.symbol AND q.second BETWEEN t.second AND t.second + t.venue".to_owned(),
        "SELECT t.id, q.id FROM trades t JOIN quotes q ON t.symbol = q.symbol AND abs(t.second - q.second) < 3".to_owned(),
        "SELECT t.id, q.id FROM trades t JOIN quotes q ON t.ts - q.ts BETWEEN INTERVAL 1 SECOND AND INTERVAL 2 SECOND".to_owned(),
        "SELECT t.id, q.id FROM trades t LEFT JOIN quotes q ON epoch(q.ts - t.ts) > -1.5 AND 1 >= epoch(q.ts - t.ts)".to_owned(),
        "SELECT t.id, q.id FROM trades t JOIN quotes q ON date_diff('minute', t.ts, q.ts) BETWEEN 1 AND 1 AND t.symbol = q.symbol".to_owned(),
        "SELECT t.id, q.id FROM trades t JOIN quotes q ON abs(epoch(t.ts) - epoch(q.ts)) <= 1".to_owned(),
        format!("SELECT t.id, q.id FROM (SELECT DISTINCT * FROM trades) t LEFT JOIN quotes q ON {band}"),
    ]);
    check_on_all_layouts(&queries).await
}

#[tokio::test]
async fn a_task_with_more_rows_than_memory_spills_or_cuts_them() -> Result<()> {
    let mut database = create_tick_database(Layout::Sorted, 400_000, 0.0).await?;
    let band = "a.symbol = b.symbol AND a.venue = b.venue AND b.id BETWEEN a.id + 1 AND a.id + 2";
    let options = create_options(Some(2), None);
    for sql in [
        "SELECT sum(id * a), sum(id * b) FROM (SELECT id, lead(id) OVER w AS a, sum(id) OVER (w ROWS 999 PRECEDING) AS b FROM quotes WINDOW w AS (ORDER BY ts, id))",
        "SELECT sum(id * a) FROM (SELECT id, count(*) OVER (ORDER BY second RANGE 3 PRECEDING) AS a FROM quotes)",
        "SELECT sum(id) FROM (SELECT id FROM quotes QUALIFY rank() OVER (PARTITION BY venue ORDER BY day) <= 5)",
        "SELECT sum(id * a) FROM (SELECT id, ntile(9) OVER (ORDER BY second, id) AS a FROM quotes)",
        "SELECT sum(a.id * b.id) FROM quotes a ASOF JOIN quotes b ON a.symbol = b.symbol AND a.ts > b.ts",
        &format!("SELECT count(*), sum(a.id * b.id) FROM quotes a LEFT JOIN quotes b ON {band}"),
        &format!("SELECT count(*), sum(a.id), sum(b.id) FROM quotes a FULL JOIN quotes b ON {band}"),
    ] {
        database.memory_limit_bytes = 500 << 20;
        let expected_rows = database.run_stages(sql, options, 1).await?;
        database.memory_limit_bytes = 12 << 20;
        assert_eq!(database.run_stages(sql, options, 1).await?, expected_rows, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn ordered_files_are_read_in_cells_without_an_exchange_of_their_rows() -> Result<()> {
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for (sql, expected_operator) in [
            ("SELECT lag(id) OVER (PARTITION BY symbol ORDER BY ts) FROM quotes", "SplitBoundaryRowsExec"),
            (
                "SELECT sum(id) OVER (PARTITION BY symbol ORDER BY ts RANGE INTERVAL 1 SECOND PRECEDING) FROM quotes",
                "SelectCellExec",
            ),
            ("SELECT row_number() OVER (PARTITION BY symbol ORDER BY ts) FROM quotes", "AppendTaskIndexExec"),
            (
                "SELECT t.id FROM trades t JOIN quotes q ON t.symbol = q.symbol AND q.ts BETWEEN t.ts AND t.ts + INTERVAL 1 SECOND",
                "BandJoinExec",
            ),
            (
                "SELECT t.id FROM trades t JOIN quotes q ON t.symbol = q.symbol AND abs(epoch(q.ts - t.ts)) < 2",
                "BandJoinExec",
            ),
            ("SELECT t.id FROM trades t JOIN quotes q ON t.symbol = q.symbol AND q.ts = t.ts", "HashJoinExec"),
        ] {
            let stages = describe_stages(&database, sql).await?;
            let reads_table = |stage: &&str| stage.contains("table=quotes");
            let scan_stages: Vec<&str> = stages.split("Stage ").filter(reads_table).collect();
            assert!(
                scan_stages[0].contains(expected_operator) && scan_stages[0].contains("task_count=7"),
                "{layout:?}, {sql}\n{stages}"
            );
            assert!(
                !stages.contains("AssignRangesExec") && !stages.contains("RouteToCellsExec"),
                "{layout:?}, {sql}\n{stages}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn aggregates_and_windows_by_key_and_time_stay_in_the_cells_above_them() -> Result<()> {
    let bars = "WITH bars AS (SELECT symbol, time_bucket(INTERVAL 2 SECOND, ts) AS ts, sum(id) AS id FROM quotes GROUP BY ALL)";
    let queries = [
        "SELECT t.id, b.id FROM trades t ASOF LEFT JOIN bars b USING (symbol, ts)",
        "SELECT t.id, b.id FROM bars b ASOF LEFT JOIN trades t USING (symbol, ts)",
        "SELECT t.id, q.id FROM trades t ASOF JOIN \
         (FROM quotes QUALIFY row_number() OVER (PARTITION BY symbol, ts ORDER BY venue) = 1) q USING (symbol, ts)",
        "SELECT id, lag(id) OVER (PARTITION BY symbol ORDER BY ts) FROM bars",
        "SELECT id, sum(id) OVER (PARTITION BY symbol ORDER BY ts) FROM bars WHERE id > 100",
        "SELECT id, name, lag(id) OVER (PARTITION BY symbol ORDER BY ts) FROM (VALUES (0, 'a'), (2, 'b'), (2, 'c')) v(venue, name) \
         JOIN quotes USING (venue)",
        "SELECT t.id, q.id FROM trades t ASOF JOIN (FROM quotes WHERE venue IN (VALUES (0), (1))) q USING (symbol, ts)",
        "SELECT l.previous, q.id FROM (SELECT *, lag(id) OVER (PARTITION BY symbol, ts ORDER BY id) AS previous FROM quotes) l \
         ASOF LEFT JOIN quotes q USING (symbol, ts)",
        "SELECT b.id, t.id FROM bars b LEFT JOIN trades t USING (symbol, ts)",
        "SELECT symbol, ts, max(n) FROM (SELECT symbol, ts, venue, count(*) AS n FROM quotes GROUP BY ALL) GROUP BY ALL",
    ]
    .map(|sql| format!("{bars} {sql}"));
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        let (mut database, mut random) = (TestDatabase::new(), StdRng::seed_from_u64(1));
        let quotes = TickTable {
            layout,
            day_count: 1,
            row_count: 20_000,
            symbol_count: 200,
            null_probability: 0.0,
            row_group_size: 1000,
        };
        quotes.add_to(&mut database, "quotes", &mut random).await?;
        TickTable { row_count: 8000, ..quotes }.add_to(&mut database, "trades", &mut random).await?;
        for sql in &queries {
            let counts = database
                .count_rows(&format!("SELECT max(COLUMNS(*)) FROM ({sql})"), create_options(Some(4), None))
                .await?;
            assert!(counts.exchanged < 4000, "{layout:?}, {counts:?}, {sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn time_buckets_in_arrival_order_have_about_one_partial_state() -> Result<()> {
    let sql = "SELECT symbol, time_bucket(INTERVAL 100 SECOND, ts), sum(id) FROM quotes GROUP BY ALL";
    check_on_all_layouts(&[sql.to_owned()]).await?;
    for null_probability in [0.0, 0.0001] {
        let database = create_tick_database(Layout::Arrival, 100_000, null_probability).await?;
        database.check_query(sql).await?;
        let group_count = database.run_stages(sql, SEVEN_WORKERS, 1).await?.len() as u64;
        let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
        assert!(counts.exchanged < 2 * group_count, "{counts:?}, group_count={group_count}");
    }
    Ok(())
}

#[tokio::test]
async fn the_pieces_of_a_cell_read_and_defer_few_more_rows_than_the_cell() -> Result<()> {
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        for sql in [
            "SELECT sum(q.id) FROM trades t ASOF JOIN quotes q USING (symbol, ts)",
            "SELECT sum(p.id) FROM quotes q ASOF JOIN quotes p ON q.symbol = p.symbol AND q.ts > p.ts",
            "SELECT sum(previous) FROM (SELECT lag(id) OVER (PARTITION BY symbol ORDER BY ts) AS previous FROM quotes)",
        ] {
            let plan = database.plan_stages(sql, create_options(Some(3), None)).await?;
            assert!(plan.get_graph().stages[0].is_splittable, "{sql}");
            let counts = database.count_plan_rows(&plan, 8).await?;
            assert!(
                counts.exchanged < 5000 && 2 * counts.scanned < 3 * database.count_plan_rows(&plan, 1).await?.scanned,
                "{layout:?}, {counts:?}, {sql}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn sliding_quantiles_equal_those_of_each_frame() -> Result<()> {
    let functions = "median(id % 37) OVER w, quantile_cont((venue * id / 8)::DECIMAL(12, 3), [0, 0.3, 0.99, 1]) OVER w, \
                     quantile_disc(symbol, 0.7) FILTER (venue = 1) OVER w, median(ts) OVER w, median(DISTINCT venue) OVER w";
    let database = create_tick_database(Layout::Arrival, 1500, 0.05).await?;
    for sql in build_window_queries(&[
        (functions, "ORDER BY ts ROWS 200 PRECEDING"),
        (functions, "PARTITION BY symbol ORDER BY second RANGE BETWEEN 3 FOLLOWING AND 40 FOLLOWING"),
    ]) {
        database.check_query(&sql).await?;
    }
    Ok(())
}

#[tokio::test]
async fn totals_of_any_aggregate_are_joined_to_rows_that_stay_in_their_tasks() -> Result<()> {
    let gaps = "SELECT *, second - lag(second) OVER (PARTITION BY symbol ORDER BY ts) AS gap FROM quotes";
    let totals = "median(second) OVER w, count(day) FILTER (venue = 1) OVER w, round(stddev(id) OVER w, 3)";
    let queries = [
        format!("SELECT id, {totals} FROM quotes WINDOW w AS (PARTITION BY symbol)"),
        format!("SELECT id, gap, {totals} FROM ({gaps}) WINDOW w AS ()"),
        "SELECT id, sum(venue) OVER (PARTITION BY symbol ORDER BY ts), sum(venue) OVER (PARTITION BY symbol) \
         FROM quotes SEMI JOIN (VALUES ('S020')) v(symbol) USING (symbol)"
            .to_owned(),
        "SELECT id, count(*) OVER () FROM quotes".to_owned(),
        format!("SELECT id, gap - max(gap) OVER (PARTITION BY symbol) FROM ({gaps}) WHERE gap <> 1"),
    ];
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for sql in &queries[..4] {
            let counts = database.count_rows(&format!("SELECT max(COLUMNS(*)) FROM ({sql})"), SEVEN_WORKERS).await?;
            assert!(counts.exchanged < 2000, "{layout:?}, {counts:?}, {sql}");
        }
        // With fewer cells, the frequent symbol fits in one.
        let stages = database.plan_stages(&queries[4], create_options(Some(30), None)).await?.describe_stages()?;
        assert!(stages.contains("HashJoinExec") && !stages.contains(" WindowAggExec"), "{stages}");
    }
    Ok(())
}

/// Returns a window, a join, an ASOF join and an aggregate by the expression `key` on `input`.
fn list_queries_by_key(key: &str, input: &str) -> [String; 4] {
    [
        "SELECT sum(id * p) FROM (SELECT id, lag(id) OVER (PARTITION BY listing ORDER BY ts) AS p FROM q)",
        "SELECT sum(a.id * b.venue) FROM q a JOIN q b USING (listing, ts)",
        "SELECT sum(a.id * b.id) FROM q a ASOF JOIN q b ON a.listing = b.listing AND a.ts > b.ts",
        "SELECT sum(n * n) FROM (SELECT count(*) AS n FROM q GROUP BY listing, epoch_ns(ts) // 1000, id // 9)",
    ]
    .map(|query| format!("WITH q AS (SELECT {key} AS listing, * FROM {input}) {query}"))
}

#[tokio::test]
async fn computed_keys_of_sorted_files_are_read_in_cells() -> Result<()> {
    let keys = ["symbol || '.' || symbol", "concat(symbol, '_', venue)"];
    let queries = keys.map(|key| list_queries_by_key(key, "quotes")).concat();
    check_on_all_layouts(&queries).await?;
    let database = create_tick_database(Layout::Sorted, 20_000, 0.0).await?;
    for sql in &queries {
        let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
        assert!(counts.exchanged < 2000 && counts.scanned < 50_000, "{counts:?}, {sql}");
    }
    Ok(())
}

#[tokio::test]
async fn a_key_that_includes_a_joined_or_aggregated_column_is_not_a_cell_key() -> Result<()> {
    let inputs = [
        "quotes JOIN (VALUES (0, 'a'), (1, 'b'), (2, 'a')) AS v(venue, name) USING (venue)",
        "(SELECT symbol, ts, id, venue, max(venue)::VARCHAR AS name FROM quotes GROUP BY ALL)",
    ];
    check_on_all_layouts(&inputs.map(|input| list_queries_by_key("symbol || name", input)).concat()).await
}

#[tokio::test]
async fn a_window_exchanges_only_the_rows_with_a_null_key() -> Result<()> {
    let keys: Int64Array = (0..20_000).map(|index| (index % 100 != 0).then_some(index / 900)).collect();
    let columns: [(&str, ArrayRef); 2] =
        [("key", Arc::new(keys)), ("id", Arc::new(Int64Array::from_iter_values(0..20_000)))];
    let mut database = TestDatabase::new();
    database.add_table("t", &[RecordBatch::try_from_iter(columns)?], 200).await?;
    let sql = "SELECT sum(id * a), sum(id * b) FROM \
               (SELECT id, lag(id) OVER w AS a, count(*) OVER w AS b FROM t WINDOW w AS (PARTITION BY key ORDER BY id))";
    let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
    assert!(counts.exchanged < 2000, "{counts:?}");
    database.check_query(sql).await
}

#[tokio::test]
async fn statistics_prune_through_integer_kernels_and_concatenations() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 20_000, 0.0).await?;
    for filter in ["epoch_ns(ts) // 1000000 < 200000", "second // 7 IS NULL", "symbol || '.' || venue = 'S020.1'"] {
        let [sql, opaque_sql] = [filter.to_owned(), format!("({filter})::VARCHAR = 'true'")]
            .map(|filter| format!("SELECT sum(id) FROM quotes WHERE {filter}"));
        let counts = database.count_rows(&sql, SEVEN_WORKERS).await?;
        assert!(counts.scanned < 8000, "{counts:?}, {sql}");
        assert_eq!(
            database.run_stages(&sql, SEVEN_WORKERS, 1).await?,
            database.run_stages(&opaque_sql, SEVEN_WORKERS, 1).await?
        );
    }
    Ok(())
}

#[tokio::test]
async fn files_with_too_many_row_groups_are_cut_between_runs_of_them() -> Result<()> {
    let keys = Int64Array::from_iter_values((0..82_000_i64).map(|index| (index * index) >> 26));
    let times = TimestampNanosecondArray::from_iter_values(0..82_000);
    let batch = RecordBatch::try_from_iter([("key", Arc::new(keys) as ArrayRef), ("ts", Arc::new(times))])?;
    let mut database = TestDatabase::new();
    database.add_table("t", &Vec::from_iter((0..82).map(|index| batch.slice(1000 * index, 1000))), 2).await?;
    let sql = "SELECT count(*), sum(epoch_ns(ts) - epoch_ns(previous_ts)), count(previous_ts) FROM \
               (SELECT ts, lag(ts) OVER (PARTITION BY key ORDER BY ts) AS previous_ts FROM t WHERE key <> 1)";
    // Key 1 has the rows 8,192 to 11,585, and the other keys are 0 to 100.
    assert_eq!(database.run_stages(sql, SEVEN_WORKERS, 2).await?, ["78606 | 78506 | 78506"]);
    assert!(describe_stages(&database, sql).await?.contains("files=80/82, rows=78606"));
    Ok(())
}

#[tokio::test]
async fn windows_by_a_time_key_or_over_short_ranges_finish_in_their_cells() -> Result<()> {
    let (by_symbol, sparse) = ("PARTITION BY symbol ORDER BY ts", "CASE WHEN id % 97 = 0 THEN id END IGNORE NULLS");
    let functions = [
        "row_number() OVER (PARTITION BY symbol, ts ORDER BY venue)".to_owned(),
        "median(id) OVER (PARTITION BY symbol, date_trunc('second', ts) ORDER BY id)".to_owned(),
        "sum(id) OVER (PARTITION BY symbol, epoch_ms(ts), id // 9)".to_owned(),
        format!("sum(id) OVER ({by_symbol} RANGE BETWEEN INTERVAL 3 SECOND PRECEDING AND INTERVAL 1 SECOND FOLLOWING)"),
        format!(
            "max(id) OVER ({by_symbol} DESC RANGE BETWEEN INTERVAL 1 SECOND FOLLOWING AND INTERVAL 3 SECOND FOLLOWING)"
        ),
        format!("count(*) OVER ({by_symbol} RANGE INTERVAL 2 SECOND PRECEDING) * lag(id) OVER ({by_symbol})"),
        format!("lag({sparse}) OVER ({by_symbol}) - 2 * lead({sparse}) OVER ({by_symbol})"),
    ];
    let queries =
        functions.map(|function| format!("SELECT count(*), sum(id * x) FROM (SELECT id, {function} AS x FROM quotes)"));
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for sql in &queries {
            let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
            assert!(counts.exchanged < 2000, "{layout:?}, {counts:?}, {sql}");
            database.check_query(sql).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn range_frames_and_asof_joins_keep_the_cells_of_a_window() -> Result<()> {
    let select_window = |function: &str, frame: &str| {
        format!("(SELECT *, {function} OVER (PARTITION BY symbol ORDER BY ts {frame}) AS x FROM quotes)")
    };
    let (previous, sums) =
        (select_window("lag(id)", ""), select_window("sum(id)", "RANGE INTERVAL 2 SECOND PRECEDING"));
    let queries = [
        "SELECT sum(x) OVER (PARTITION BY symbol ORDER BY ts RANGE INTERVAL 9 SECOND PRECEDING) FROM \
         (SELECT *, lag(id) OVER (PARTITION BY symbol, venue ORDER BY ts) AS x FROM quotes)"
            .to_owned(),
        format!("SELECT t.id, q.x FROM trades t ASOF LEFT JOIN {previous} q USING (symbol, ts)"),
        format!(
            "SELECT t.id, q.x FROM trades t ASOF JOIN {sums} q ON t.symbol = q.symbol AND t.ts + INTERVAL 40 SECOND < q.ts"
        ),
    ];
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for sql in &queries {
            let stages = describe_stages(&database, sql).await?;
            assert!(stages.contains("RouteToCellsExec") && !stages.contains("AssignRangesExec"), "{sql}\n{stages}");
            database.check_query(sql).await?;
        }
    }
    Ok(())
}

/// Returns queries with several bounded windows in one order, each with the same or finer partitions than the one below.
fn list_window_chains() -> [String; 9] {
    let (by_symbol, by_venue) = ("PARTITION BY symbol ORDER BY ts", "PARTITION BY symbol, venue ORDER BY ts");
    let steps = format!("SELECT *, id - lag(id) OVER ({by_symbol}) AS step FROM quotes");
    let next_steps = format!("SELECT *, lead(id, 2) OVER ({by_symbol}) - id AS step FROM quotes");
    let changes = format!("FROM quotes QUALIFY venue IS DISTINCT FROM lag(venue) OVER ({by_symbol})");
    let totals = format!(
        "SELECT *, sum(step) OVER ({by_venue} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS total FROM ({steps})"
    );
    let running = format!("SELECT *, lag(id) OVER ({by_symbol}) + sum(id) OVER ({by_symbol}) AS step FROM quotes");
    [
        format!("SELECT id, lag(step) OVER ({by_symbol}) AS x FROM ({steps})"),
        format!("SELECT id, lag(id) OVER ({by_venue}) - 2 * lead(id) OVER ({by_symbol}) AS x FROM quotes"),
        format!("SELECT id, lead(id) OVER ({by_symbol}) AS x FROM ({changes})"),
        format!("SELECT id, lag(step, 3) OVER ({by_venue}) AS x FROM ({next_steps}) WHERE step % 3 <> 0"),
        format!("SELECT id, lead(total) OVER ({by_venue}) AS x FROM ({totals}) WHERE total % 5 <> 0"),
        format!("SELECT id, sum(step) OVER ({by_symbol} RANGE INTERVAL 2 SECOND PRECEDING) AS x FROM ({next_steps})"),
        format!("SELECT id, sum(step) OVER ({by_venue} RANGE BETWEEN CURRENT ROW AND INTERVAL 1 SECOND FOLLOWING) AS x FROM ({steps})"),
        format!("SELECT id, lead(step) OVER ({by_symbol}) AS x FROM ({running})"),
        "SELECT id, lag(step) OVER (ORDER BY second DESC) AS x FROM (SELECT *, lag(id) OVER (ORDER BY second DESC) AS step FROM quotes)"
            .to_owned(),
    ]
}

#[tokio::test]
async fn a_chain_of_bounded_windows_runs_in_one_pass_over_its_cells() -> Result<()> {
    let queries = list_window_chains();
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        for sql in &queries[..8] {
            let counts = database.count_rows(&format!("SELECT sum(id * x) FROM ({sql})"), SEVEN_WORKERS).await?;
            assert!(counts.exchanged < 20_000, "{layout:?}, {counts:?}, {sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn windows_in_another_order_or_with_coarser_partitions_are_not_chained() -> Result<()> {
    let steps = "SELECT *, id - lag(id) OVER (PARTITION BY symbol, venue ORDER BY ts) AS step FROM quotes";
    let queries = ["symbol ORDER BY ts", "symbol, venue ORDER BY ts DESC", "symbol, venue ORDER BY ts, id DESC"]
        .map(|window| format!("SELECT id, lag(step) OVER (PARTITION BY {window}) FROM ({steps})"));
    check_on_all_layouts(&queries).await
}

#[tokio::test]
async fn a_chain_of_windows_is_right_where_memory_cuts_its_parts() -> Result<()> {
    let mut database = create_tick_database(Layout::Sorted, 300_000, 0.0).await?;
    for sql in list_window_chains().map(|sql| format!("SELECT count(x), sum(id * x) FROM ({sql})")) {
        database.memory_limit_bytes = 500 << 20;
        let expected_rows = database.run_stages(&sql, create_options(Some(1), None), 1).await?;
        database.memory_limit_bytes = 24 << 20;
        assert_eq!(database.run_stages(&sql, create_options(Some(2), None), 1).await?, expected_rows, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn a_limit_above_a_chain_of_windows_returns_only_right_rows() -> Result<()> {
    let database = create_tick_database(Layout::Arrival, 3000, 0.0).await?;
    for sql in &list_window_chains()[..5] {
        let all_rows = database.run_stages(sql, create_options(Some(1), None), 1).await?;
        let rows = database.run_stages(&format!("{sql} LIMIT 200"), SEVEN_WORKERS, 1).await?;
        assert!(rows.len() == 200 && rows.iter().all(|row| all_rows.contains(row)), "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn a_large_left_table_of_an_asof_join_stays_in_its_cells() -> Result<()> {
    let right_inputs = [
        "(SELECT symbol, venue, time_bucket(INTERVAL 100 SECOND, ts) AS ts, sum(id) AS id FROM trades WHERE id % 4 = 0 GROUP BY ALL)",
        "(FROM trades WHERE id % 10 = 0 UNION ALL FROM trades WHERE id % 20 = 0)",
        "(SELECT symbol, venue, time_bucket(INTERVAL 200 SECOND, ts) AS ts, id FROM trades WHERE id % 10 = 0)",
        "(FROM trades WHERE id % 10 = 0 AND id::VARCHAR = 'none')",
    ];
    let conditions = [
        "q.symbol = t.symbol AND q.venue = t.venue AND q.ts >= t.ts",
        "q.symbol = t.symbol AND q.venue = t.venue AND q.ts - INTERVAL 70 SECOND > t.ts",
        "q.symbol = t.symbol AND q.venue = t.venue AND q.ts + INTERVAL 70 SECOND <= t.ts",
        "q.symbol || '' = t.symbol || '' AND q.venue = t.venue + 0 AND q.ts < t.ts + INTERVAL 1 SECOND",
    ];
    let build_sql = |right: &str, condition: &str| {
        format!("SELECT count(t.id), sum(q.id * t.id), count(*) FROM quotes q ASOF LEFT JOIN {right} t ON {condition}")
    };
    let mut queries =
        Vec::from_iter(right_inputs.iter().flat_map(|right| conditions.map(|condition| build_sql(right, condition))));
    queries.extend(["q.ts >= t.ts", "q.ts < t.ts"].map(|condition| build_sql(right_inputs[2], condition)));
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.0), (Layout::Arrival, 0.02)] {
        let database = create_tick_database(layout, 30_000, null_probability).await?;
        let mut routed_count = 0;
        for sql in &queries {
            database.check_query(sql).await?;
            // With fewer workers, a broadcast is cheaper.
            let plan = database.plan_stages(sql, create_options(Some(30), Some(1))).await?;
            if plan.describe_stages()?.contains("RouteIntervalsToCellsExec") {
                let counts = database.count_plan_rows(&plan, 1).await?;
                assert!(counts.exchanged < 8000, "{layout:?}, {counts:?}, {sql}");
                routed_count += 1;
            }
        }
        assert!(routed_count >= 4, "{layout:?}, routed_count={routed_count}");
    }
    Ok(())
}

#[tokio::test]
async fn the_scans_of_one_task_fetch_the_same_bytes_once() -> Result<()> {
    let join_venue = |venue: i64| {
        format!(
            "ASOF JOIN (FROM quotes WHERE venue = {venue}) q{venue} ON q.symbol = q{venue}.symbol AND q.ts > q{venue}.ts"
        )
    };
    let queries = [
        "SELECT sum(a.id * b.venue) FROM quotes a ASOF JOIN quotes b ON a.symbol = b.symbol AND a.ts - INTERVAL 1 SECOND > b.ts"
            .to_owned(),
        format!("SELECT sum(q0.id * q1.id) FROM quotes q {} {}", join_venue(0), join_venue(1)),
    ];
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        // Requests would read through the gaps between the columns of smaller row groups.
        let quotes = TickTable {
            layout,
            day_count: 8,
            row_count: 100_000,
            symbol_count: 4000,
            null_probability: 0.0,
            row_group_size: 2500,
        };
        let mut database = TestDatabase::new();
        quotes.add_to(&mut database, "quotes", &mut StdRng::seed_from_u64(1)).await?;
        let table =
            database.count_rows("SELECT max(symbol), sum(id * venue * epoch(ts)) FROM quotes", SEVEN_WORKERS).await?;
        for sql in &queries {
            let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
            let [row_bytes, table_row_bytes] =
                [&counts, &table].map(|counts| counts.scanned_bytes as f64 / counts.scanned as f64);
            assert!(row_bytes < 0.65 * table_row_bytes, "{layout:?}, {table:?}, {counts:?}, {sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_window_above_a_union_of_tables_reads_each_in_its_cells() -> Result<()> {
    let events = "WITH events AS (SELECT symbol, ts, ts AS sent, id, id AS quote_id FROM quotes \
                  UNION ALL SELECT symbol, ts + INTERVAL 2 SECOND, ts, -id, NULL FROM trades WHERE venue <> 1 \
                  UNION ALL SELECT symbol, ts, ts, id, id FROM trades WHERE id::VARCHAR = 'none')";
    let by_symbol = "PARTITION BY symbol ORDER BY ts";
    let steps = format!("SELECT *, id - lag(id) OVER ({by_symbol}) AS x FROM events");
    let queries = [
        format!(
            "SELECT id, last_value(quote_id IGNORE NULLS) OVER ({by_symbol} ROWS UNBOUNDED PRECEDING) AS x FROM events"
        ),
        format!("SELECT id, row_number() OVER ({by_symbol} DESC, id) AS x FROM events WHERE id % 7 <> 0"),
        format!("SELECT id, count(quote_id) OVER ({by_symbol} RANGE INTERVAL 3 SECOND PRECEDING) AS x FROM events"),
        format!("SELECT id, lead(x) OVER ({by_symbol}) AS x FROM ({steps})"),
        format!("SELECT id, lead(x) OVER (PARTITION BY symbol ORDER BY sent) AS x FROM ({steps})"),
    ]
    .map(|sql| format!("{events} SELECT count(*), count(x), sum(id * x) FROM ({sql})"));
    check_on_all_layouts(&queries).await?;
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_tick_database(layout, 20_000, 0.0).await?;
        for sql in &queries[..4] {
            let counts = database.count_rows(sql, SEVEN_WORKERS).await?;
            assert!(counts.exchanged < 4000, "{layout:?}, {counts:?}, {sql}");
        }
    }
    Ok(())
}
