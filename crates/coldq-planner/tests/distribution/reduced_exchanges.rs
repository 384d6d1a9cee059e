//! Joins and distinct counts that keep most rows of their large input out of the exchange.

use anyhow::{Context, Result};
use coldq_planner::{CostModel, PlanOptions};
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, TickTable};

const QUOTE_COUNT: usize = 12_000;
/// Distinct values are estimated from row groups, so cells of times need large ones, and cells of keys many.
const LARGE_ROW_GROUP_SIZE: usize = 1100;
const SMALL_ROW_GROUP_SIZE: usize = 60;
const JOIN_TYPES: [&str; 6] = ["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"];
const TABLES: [(Layout, f64); 5] = [
    (Layout::Sorted, 0.0),
    (Layout::Arrival, 0.0),
    (Layout::Unsorted, 0.0),
    (Layout::Sorted, 0.03),
    (Layout::Arrival, 0.03),
];

/// Stages cost too much for a join to prune a scan, but little enough for small inputs to be routed.
fn create_unpruned_options(worker_count: u32) -> PlanOptions {
    let cost_model = CostModel { stage_latency_seconds: 1.5e-4, ..CostModel::DEFAULT };
    PlanOptions { cost_model, ..create_options(Some(worker_count), Some(1)) }
}

/// The trades have NULLs in any case.
async fn create_database((layout, null_probability): (Layout, f64), row_group_size: usize) -> Result<TestDatabase> {
    let (mut database, mut random) = (TestDatabase::new(), StdRng::seed_from_u64(1));
    let row_count = QUOTE_COUNT;
    let quotes = TickTable { layout, day_count: 3, row_count, symbol_count: 40, null_probability, row_group_size };
    quotes.add_to(&mut database, "quotes", &mut random).await?;
    let trades = TickTable { row_count: QUOTE_COUNT / 8, null_probability: 0.03, ..quotes };
    trades.add_to(&mut database, "trades", &mut random).await?;
    Ok(database)
}

/// Checks on every table the first query at several widths, and each with `options`, in whole tasks and in pieces.
async fn check_on_all_tables(queries: &[String], row_group_size: usize, options: PlanOptions) -> Result<()> {
    for table in TABLES {
        let database = create_database(table, row_group_size).await?;
        database.check_query(&queries[0]).await.with_context(|| format!("{table:?}"))?;
        for sql in queries {
            let expected_rows = database.run_stages(sql, create_options(Some(1), None), 1).await?;
            for piece_count in [1, 3] {
                let rows = database.run_stages(sql, options, piece_count).await?;
                assert!(
                    rows.iter().sorted().eq(expected_rows.iter().sorted()),
                    "{table:?}, piece_count={piece_count}: {sql}"
                );
            }
        }
    }
    Ok(())
}

/// Returns `condition` between `large_input AS q` and `small_input AS t`, in every type of join and in both orders.
fn list_joins(large_input: &str, small_input: &str, condition: &str) -> Vec<String> {
    let create_join = |join_type: &str, [first, second]: [&str; 2]| {
        let hashes = if matches!(join_type, "SEMI" | "ANTI") { "id" } else { "t.id, q.id" };
        format!("SELECT count(*), sum(hash({hashes})) FROM {first} {join_type} JOIN {second} ON {condition}")
    };
    let inputs = [format!("{large_input} q"), format!("{small_input} t")];
    let joins = JOIN_TYPES.map(|join_type| create_join(join_type, [&inputs[0], &inputs[1]]));
    joins
        .into_iter()
        .chain(["SEMI", "ANTI"].map(|join_type| create_join(join_type, [&inputs[1], &inputs[0]])))
        .collect()
}

/// Checks that the plan of `sql` has `expected_text`, and exchanges at most `max_row_count` rows.
async fn check_plan(
    database: &TestDatabase,
    sql: &str,
    options: PlanOptions,
    expected_text: &str,
    max_row_count: usize,
) -> Result<()> {
    let stages = database.plan_stages(sql, options).await?.describe_stages()?;
    let row_count = database.count_rows(sql, options).await?.exchanged as usize;
    assert!(stages.contains(expected_text) && row_count <= max_row_count, "row_count={row_count}: {sql}\n{stages}");
    Ok(())
}

#[tokio::test]
async fn a_bloom_filter_drops_rows_without_a_match_before_their_exchange() -> Result<()> {
    let database = create_database((Layout::Unsorted, 0.03), LARGE_ROW_GROUP_SIZE).await?;
    let options = create_options(Some(30), Some(1));
    let condition = "hash(q.id) = hash(t.id * 7) AND q.venue = t.venue";
    for join in ["quotes q JOIN trades t", "trades t LEFT JOIN quotes q", "trades t ANTI JOIN quotes q"] {
        let sql = format!("SELECT count(*) FROM {join} ON {condition}");
        check_plan(&database, &sql, options, "ApplyBloomFilter", QUOTE_COUNT / 2).await?;
    }
    let not_a_number = "if(id % 500 = 0, 'nan'::DOUBLE, if(id % 500 = 1, -0e0, if(id % 500 = 2, 0e0, id)))";
    let [quotes, trades] = ["quotes", "trades"].map(|name| format!("(SELECT *, {not_a_number} AS f FROM {name})"));
    for queries in [
        list_joins("quotes", "trades", condition),
        list_joins("quotes", "trades", "hash(q.id) = hash(t.id) AND q.symbol IS NOT DISTINCT FROM t.symbol"),
        list_joins(
            "quotes",
            "trades",
            "nullif(hash(q.id) % 9999, 1) IS NOT DISTINCT FROM nullif(hash(t.id) % 9999, 1)",
        ),
        list_joins("quotes", "(FROM trades WHERE hash(id) = 0)", condition),
        list_joins("quotes", "(FROM trades UNION ALL FROM trades WHERE venue = 1)", condition),
        list_joins(&quotes, &trades, "q.f = t.f"),
    ] {
        for sql in queries {
            database.check_query(&sql).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_join_on_a_time_bucket_scans_the_large_input_in_place() -> Result<()> {
    let bars = "(SELECT symbol, second // 20 AS bucket, max(id) AS id FROM trades GROUP BY ALL)";
    let condition = "q.symbol = t.symbol AND q.second // 20 = t.bucket";
    let database = create_database((Layout::Sorted, 0.0), SMALL_ROW_GROUP_SIZE).await?;
    let sql = format!("SELECT count(t.id) FROM quotes q LEFT JOIN {bars} t ON {condition}");
    check_plan(&database, &sql, create_unpruned_options(30), "columns=[symbol, second], cell_count", 100).await?;
    let queries = [
        list_joins("quotes", bars, condition),
        list_joins("quotes", bars, "q.symbol = t.symbol AND q.second // 20 + 1 = t.bucket - 1"),
        list_joins(
            "quotes",
            "trades",
            "q.symbol = t.symbol AND date_trunc('minute', q.ts) = date_trunc('minute', t.ts)",
        ),
    ];
    check_on_all_tables(&queries.concat(), SMALL_ROW_GROUP_SIZE, create_unpruned_options(30)).await
}

#[tokio::test]
async fn tasks_share_the_cell_of_a_frequent_key_or_a_day() -> Result<()> {
    let options = create_options(Some(30), Some(1));
    let conditions = [
        (Layout::Sorted, "q.symbol = t.symbol AND hash(q.ts) = hash(t.ts)"),
        (Layout::Arrival, "q.day = t.day AND q.venue = t.venue AND hash(q.ts) = hash(t.ts)"),
        (Layout::Sorted, "q.day = t.day AND q.symbol = t.symbol AND hash(q.ts) = hash(t.ts)"),
    ];
    for (layout, condition) in conditions {
        let database = create_database((layout, 0.0), SMALL_ROW_GROUP_SIZE).await?;
        let sql = format!("SELECT count(t.id) FROM quotes q LEFT JOIN trades t ON {condition}");
        check_plan(&database, &sql, options, "CopyToTasks", QUOTE_COUNT).await?;
    }
    check_on_all_tables(
        &conditions.map(|(_, condition)| list_joins("quotes", "trades", condition)).concat(),
        SMALL_ROW_GROUP_SIZE,
        options,
    )
    .await
}

#[tokio::test]
async fn a_join_that_matches_nulls_runs_in_cells_if_its_large_input_has_none() -> Result<()> {
    let queries = ["INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"]
        .map(|operator| format!("SELECT symbol, ts FROM trades {operator} SELECT symbol, ts FROM quotes"));
    let database = create_database((Layout::Arrival, 0.0), LARGE_ROW_GROUP_SIZE).await?;
    let stages = database.plan_stages(&queries[0], create_unpruned_options(3)).await?.describe_stages()?;
    assert!(!stages.contains("by hash"), "{stages}");
    let condition = "q.symbol IS NOT DISTINCT FROM t.symbol AND q.ts IS NOT DISTINCT FROM t.ts";
    check_on_all_tables(
        &[queries.to_vec(), list_joins("quotes", "trades", condition)].concat(),
        LARGE_ROW_GROUP_SIZE,
        create_unpruned_options(3),
    )
    .await
}

#[tokio::test]
async fn distinct_values_that_the_files_cluster_are_counted_in_place() -> Result<()> {
    let queries = [
        "SELECT symbol, count(DISTINCT venue), count(DISTINCT ts), avg(id) FROM quotes GROUP BY ALL",
        "SELECT symbol, count(DISTINCT second), count(DISTINCT ts), median(id), mode(venue), count(*), first(id) FROM quotes GROUP BY ALL",
        "SELECT count(DISTINCT (symbol, ts)), count(DISTINCT (symbol, second // 2)), count(DISTINCT venue), count(*) FROM quotes",
        "SELECT symbol, count(DISTINCT second // 3), count(DISTINCT second) FILTER (venue = 1), count(DISTINCT id % 5) FROM quotes GROUP BY ALL",
        "SELECT venue, count(DISTINCT ts), count(DISTINCT id), count(DISTINCT symbol), list(id ORDER BY id)[3] FROM quotes GROUP BY ALL",
        "SELECT count(DISTINCT ts), count(DISTINCT second), median(id), count(*) FROM quotes WHERE hash(id) = 0",
    ];
    for layout in [Layout::Sorted, Layout::Arrival] {
        let database = create_database((layout, 0.0), LARGE_ROW_GROUP_SIZE).await?;
        for sql in &queries[..3] {
            check_plan(&database, sql, create_unpruned_options(7), "CountDisjointSets", QUOTE_COUNT).await?;
        }
    }
    check_on_all_tables(&queries.map(str::to_owned), LARGE_ROW_GROUP_SIZE, create_unpruned_options(7)).await
}

#[tokio::test]
async fn disjoint_sets_are_counted_on_disk_if_they_exceed_the_memory() -> Result<()> {
    let (mut database, mut random) = (TestDatabase::new(), StdRng::seed_from_u64(1));
    let (layout, row_count) = (Layout::Arrival, 600_000);
    let quotes =
        TickTable { layout, day_count: 4, row_count, symbol_count: 40, null_probability: 0.0, row_group_size: 5000 };
    quotes.add_to(&mut database, "quotes", &mut random).await?;
    let options = create_options(Some(2), None);
    for key in ["()", "venue", "id % 50000"] {
        let counts = "count(DISTINCT (second, id)) AS a, count(DISTINCT hash(id) % 99999) AS b, count(*) AS c";
        let sql = format!("SELECT sum(a), sum(b), sum(c) FROM (SELECT {counts} FROM quotes GROUP BY {key})");
        database.memory_limit_bytes = 1 << 30;
        let expected_rows = database.run_stages(&sql, create_options(Some(1), None), 1).await?;
        database.memory_limit_bytes = 12 << 20;

        assert!(database.plan_stages(&sql, options).await?.describe_stages()?.contains("CountDisjointSets"), "{sql}");
        assert_eq!(database.run_stages(&sql, options, 1).await?, expected_rows, "{sql}");
    }
    Ok(())
}
