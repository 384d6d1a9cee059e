//! Aggregates over band joins. The undivided plan, which is the reference, lists the pairs.

use anyhow::{Result, ensure};
use coldq_planner::{CostModel, PlanOptions};

use crate::test_database::create_options;
use crate::ticks::{Layout, create_tick_database};

const AGGREGATES: &str = "count(*), count(q.id), sum(q.id), max(q.symbol), first(q.id ORDER BY q.ts), last(q.venue), \
    arg_max(q.id, q.venue), sum(CASE WHEN q.venue = 1 THEN 1 ELSE 0 END), min(q.id) FILTER (q.venue = 2)";

fn format_band(first_second: i64, last_second: i64) -> String {
    format!("q.ts BETWEEN t.ts + INTERVAL ({first_second}) SECOND AND t.ts + INTERVAL ({last_second}) SECOND")
}

/// Checks that each query lists no pairs, and that it is right on every layout, without and with NULL keys and times.
async fn check_queries(queries: impl IntoIterator<Item = String> + Clone) -> Result<()> {
    use Layout::{Arrival, Sorted, Unsorted};
    for (layout, null_probability) in [(Sorted, 0.0), (Arrival, 0.0), (Unsorted, 0.03), (Sorted, 0.03), (Arrival, 0.03)]
    {
        let database = create_tick_database(layout, 2000, null_probability).await?;
        for sql in queries.clone() {
            let stages = database.plan_stages(&sql, create_options(Some(30), None)).await?.describe_stages()?;
            ensure!(stages.contains("BandAggregateExec") && !stages.contains("BandJoinExec"), "{sql}\n{stages}");
            let description = format!("{layout:?}, null_probability={null_probability}");
            database.check_query(&sql).await.map_err(|error| error.context(description))?;
        }
    }
    Ok(())
}

async fn check_grouped_joins(join: &str) -> Result<()> {
    let cases = [
        ("t.id, t.symbol, t.ts", (-2, 2)),
        ("t.symbol, t.ts", (-60, 60)),
        ("t.id", (-2500, 0)),
        ("t.id, t.symbol, t.ts", (100, 1100)),
        ("t.venue", (0, 40)),
        ("t.id", (5, -5)),
    ];
    check_queries(cases.map(|(keys, (first, last))| {
        let band = format_band(first, last);
        format!(
            "SELECT {keys}, {AGGREGATES} FROM trades t {join} quotes q ON t.symbol = q.symbol AND {band} GROUP BY ALL"
        )
    }))
    .await
}

#[tokio::test]
async fn inner_joins_of_any_width_equal_their_listed_pairs() -> Result<()> {
    check_grouped_joins("JOIN").await
}

#[tokio::test]
async fn left_joins_pad_each_unmatched_row_once() -> Result<()> {
    check_grouped_joins("LEFT JOIN").await
}

#[tokio::test]
async fn bounds_may_be_strict_variable_or_on_the_aggregated_side() -> Result<()> {
    let conditions = [
        "t.symbol = q.symbol AND t.venue = q.venue AND q.second > t.second - 90 AND q.second < t.second",
        "t.symbol = q.symbol AND t.ts > q.ts - INTERVAL 70 SECOND AND t.ts <= q.ts + INTERVAL 3 SECOND",
        "t.symbol = q.symbol AND q.second BETWEEN t.second AND t.second + t.venue * (t.id % 9 - 1) * 150",
        "q.second >= t.second - 200 AND q.second < t.second + 200",
        "t.symbol = q.symbol AND q.id / 2 BETWEEN t.id AND t.id * 2.5",
    ];
    check_queries(conditions.map(|condition| {
        format!("SELECT t.*, {AGGREGATES} FROM trades t LEFT JOIN quotes q ON {condition} GROUP BY ALL")
    }))
    .await
}

#[tokio::test]
async fn either_input_may_be_the_larger_one() -> Result<()> {
    let inputs = [
        "quotes t LEFT JOIN trades q",
        "trades q RIGHT JOIN trades t",
        "(FROM trades ORDER BY id % 7, id LIMIT 5) t LEFT JOIN quotes q",
        "(FROM trades ORDER BY id % 7, id LIMIT 5) t JOIN quotes q",
    ];
    let band = format_band(-50, 20);
    check_queries(inputs.map(|inputs| {
        format!("SELECT t.symbol, t.ts, {AGGREGATES} FROM {inputs} ON t.symbol = q.symbol AND {band} GROUP BY ALL")
    }))
    .await
}

#[tokio::test]
async fn aggregates_may_read_the_grouped_input() -> Result<()> {
    let items = [
        "t.symbol, any_value(t.venue), max(t.id), count(t.venue), sum(t.venue), sum(q.id) FILTER (t.venue = 1 AND q.venue = 0)",
        "q.symbol, arg_min(t.id, q.id), bit_xor(q.id), round(stddev(q.id % 2 * 2), 5)",
        "count(*), sum(q.id * q.venue) / sum(q.venue)",
    ];
    let band = format_band(-100, 0);
    check_queries(items.map(|items| {
        format!("SELECT {items} FROM trades t JOIN quotes q ON t.symbol = q.symbol AND {band} GROUP BY ALL")
    }))
    .await
}

async fn check_segmented_joins(join: &str) -> Result<()> {
    let cases = [
        (
            "t.id, count(*) FILTER (q.ts < t.ts), count(*) FILTER (t.ts < q.ts), count_if(q.ts = t.ts), max(q.id), count(*)",
            (-5, 5),
        ),
        (
            "t.symbol, t.ts, sum(CASE WHEN q.ts <= t.ts THEN q.id ELSE 0 END), avg(CASE WHEN q.ts <> t.ts AND q.venue = 1 THEN q.id END), \
             last(q.id ORDER BY q.ts) FILTER (q.ts < t.ts - INTERVAL 20 SECOND), sum(t.venue) FILTER (q.ts >= t.ts + INTERVAL 1 HOUR)",
            (-60, 2),
        ),
        (
            "t.venue, CASE WHEN q.ts < t.ts THEN 0 WHEN q.ts <= t.ts + INTERVAL 900 SECOND THEN 1 END, q.ts > t.ts, count(*), sum(q.id)",
            (-40, 1200),
        ),
        (
            "t.id, min(CASE WHEN t.venue = 1 THEN q.id WHEN t.venue > 1 OR q.venue = 0 THEN -q.id ELSE 7 END), \
             count(*) FILTER (NOT (t.venue = 0 AND q.venue = 0)), arg_max(q.id, CASE WHEN t.venue < 2 THEN q.id ELSE -q.id END)",
            (0, 300),
        ),
    ];
    check_queries(cases.map(|(items, (first, last))| {
        let band = format_band(first, last);
        format!("SELECT {items} FROM trades t {join} quotes q ON t.symbol = q.symbol AND {band} GROUP BY ALL")
    }))
    .await
}

#[tokio::test]
async fn conditions_on_both_times_or_on_left_rows_list_no_pairs() -> Result<()> {
    check_segmented_joins("JOIN").await
}

#[tokio::test]
async fn a_band_with_segments_is_padded_only_if_none_has_rows() -> Result<()> {
    check_segmented_joins("LEFT JOIN").await
}

#[tokio::test]
async fn a_threshold_may_be_null_or_outside_its_band() -> Result<()> {
    check_queries(["JOIN", "LEFT JOIN"].map(|join| {
        format!(
            "SELECT t.id, count_if(q.second < t.middle), sum(CASE WHEN NOT q.second > t.middle THEN q.id ELSE 1 END) FROM \
             (SELECT *, second + 30 * venue - 20 AS middle FROM trades ORDER BY id LIMIT 190) t {join} quotes q \
             ON t.symbol = q.symbol AND q.second BETWEEN t.second - 15 AND t.second + 35 GROUP BY ALL"
        )
    }))
    .await
}

#[tokio::test]
async fn a_branch_of_an_argument_fails_only_for_the_pairs_that_take_it() -> Result<()> {
    let format_query = |operator: &str| {
        format!(
            "SELECT t.id, sum(CASE WHEN q.ts {operator} t.ts THEN (CASE WHEN q.day = 1 THEN 'x' ELSE '1' END)::INT END) \
            FROM trades t JOIN quotes q ON t.symbol = q.symbol AND {} WHERE t.day = 0 GROUP BY ALL",
            format_band(-100, 2500)
        )
    };
    check_queries([format_query("<")]).await?;
    let database = create_tick_database(Layout::Sorted, 2000, 0.0).await?;
    let result = database.run_stages(&format_query(">"), create_options(Some(7), None), 1).await;
    assert!(format!("{:#}", result.unwrap_err().root_cause()).contains("'x'"));
    Ok(())
}

#[tokio::test]
async fn lateral_joins_and_subqueries_list_no_pairs() -> Result<()> {
    let rows = format!("FROM quotes q WHERE t.symbol = q.symbol AND {}", format_band(-80, 5));
    check_queries([
        format!("SELECT t.id, w.* FROM trades t, LATERAL (SELECT {AGGREGATES} {rows}) w"),
        format!("SELECT t.venue, w.* FROM trades t LEFT JOIN LATERAL (SELECT count(*), max(q.id) {rows}) w ON true"),
        format!("SELECT t.venue, (SELECT count(*) {rows}), (SELECT sum(q.id) {rows}) FROM trades t"),
        format!("SELECT (SELECT count(*) {rows}) FROM (FROM trades UNION ALL FROM trades) t"),
    ])
    .await
}

#[tokio::test]
async fn an_argument_fails_only_for_a_row_in_a_band() -> Result<()> {
    let format_query = |failing_day: i64| {
        format!(
            "SELECT t.id, sum((CASE WHEN q.day = {failing_day} THEN 'x' ELSE '1' END)::INT) FROM trades t
            JOIN quotes q ON t.symbol = q.symbol AND {} WHERE t.day % 6 = 0 GROUP BY ALL",
            format_band(0, 2500)
        )
    };
    check_queries([format_query(4)]).await?;
    for (layout, worker_count) in itertools::iproduct!(Layout::ALL, [1, 70]) {
        let database = create_tick_database(layout, 2000, 0.0).await?;
        let result = database.run_stages(&format_query(1), create_options(Some(worker_count), None), 1).await;
        assert!(format!("{:#}", result.unwrap_err().root_cause()).contains("'x'"), "{layout:?}, {worker_count}");
    }
    Ok(())
}

#[tokio::test]
async fn scanned_and_exchanged_rows_do_not_grow_with_the_band() -> Result<()> {
    for (layout, seconds) in itertools::iproduct!([Layout::Sorted, Layout::Arrival], [1, 100, 10_000]) {
        let database = create_tick_database(layout, 100_000, 0.0).await?;
        let sql = format!(
            "SELECT sum(width) FROM (SELECT t.id, t.symbol, t.ts, max(q.id) - min(q.id) AS width FROM trades t
            JOIN quotes q ON t.symbol = q.symbol AND {} GROUP BY ALL)",
            format_band(-seconds, seconds)
        );
        let counts = database.count_rows(&sql, create_options(Some(24), None)).await?;
        assert!(counts.scanned < 180_000 && counts.exchanged < 45_000, "{layout:?}, seconds={seconds}: {counts:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_band_join_that_lists_many_pairs_gets_more_cells() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, 100_000, 0.0).await?;
    let cost_model = CostModel { stage_latency_seconds: 5e-3, ..CostModel::DEFAULT };
    let mut cell_counts = Vec::new();
    for seconds in [0, 20] {
        let sql = format!(
            "SELECT max(q.id - t.id) FROM trades t JOIN quotes q ON t.symbol = q.symbol AND {}",
            format_band(-seconds, seconds + 1)
        );
        database.check_query(&sql).await?;
        let plan = database.plan_stages(&sql, PlanOptions { cost_model, ..PlanOptions::default() }).await?;
        cell_counts.push(plan.get_graph().stages[0].task_count);
    }
    assert!(2 * cell_counts[1] > 3 * cell_counts[0], "{cell_counts:?}");
    Ok(())
}

#[tokio::test]
async fn inputs_beyond_memory_take_several_passes() -> Result<()> {
    let mut database = create_tick_database(Layout::Arrival, 200_000, 0.01).await?;
    let sql = format!(
        "SELECT t.symbol, count(*), sum(q.id) FROM quotes t LEFT JOIN quotes q ON t.symbol = q.symbol AND {} GROUP BY ALL ORDER BY 1",
        format_band(-3000, -1)
    );
    let expected_rows = database.run_stages(&sql, create_options(Some(1), None), 1).await?;
    database.memory_limit_bytes = 8 << 20;
    for worker_count in [1, 4] {
        assert_eq!(database.run_stages(&sql, create_options(Some(worker_count), None), 1).await?, expected_rows);
    }
    Ok(())
}
