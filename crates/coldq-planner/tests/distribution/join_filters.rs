//! A small input prunes the scans of the other, and committed sizes choose a join's strategy.

use std::sync::Arc;

use anyhow::Result;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};

use crate::test_database::{TestDatabase, create_options};
use crate::ticks::{Layout, create_tick_database};

const QUOTE_COUNT: usize = 60_000;
/// Four trades, whose symbols and times no statistics show.
const EVENTS: &str = "WITH e AS (SELECT id, symbol, second, ts FROM trades ORDER BY hash(id) LIMIT 4)";
const BAND: &str = "q.ts BETWEEN e.ts - INTERVAL 2 SECOND AND e.ts + INTERVAL 1 SECOND";
const SECONDS: &str = "(SELECT symbol, ts, count(*) AS n, sum(id) AS total FROM quotes GROUP BY ALL)";

async fn check_pruning(database: &TestDatabase, sql: &str, is_pruned: bool) -> Result<()> {
    database.check_query(sql).await?;
    let options = create_options(Some(7), None);
    let scanned_row_count = database.count_rows(sql, options).await?.scanned as usize;
    assert!(
        !is_pruned || scanned_row_count < QUOTE_COUNT * 2 / 3,
        "{sql}\nscanned_row_count={scanned_row_count}\n{}",
        database.plan_stages(sql, options).await?.describe_stages()?
    );
    Ok(())
}

#[tokio::test]
async fn the_times_of_a_few_rows_prune_the_other_input() -> Result<()> {
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.0), (Layout::Arrival, 0.2)] {
        let database = create_tick_database(layout, QUOTE_COUNT, null_probability).await?;
        for query in [
            format!("SELECT e.id, q.id FROM e JOIN quotes q ON q.symbol = e.symbol AND {BAND}"),
            format!("SELECT e.id, q.id FROM e LEFT JOIN quotes q ON q.symbol = e.symbol AND {BAND}"),
            format!("SELECT id FROM e ANTI JOIN quotes q ON q.symbol = e.symbol AND {BAND}"),
            "FROM quotes q JOIN e ON q.symbol = e.symbol AND q.second + 3 > e.second AND q.second - 2 < e.second"
                .into(),
            "FROM e JOIN quotes q USING (symbol, ts)".into(),
            format!("FROM e JOIN {SECONDS} q ON q.symbol = e.symbol AND {BAND}"),
            "FROM e ASOF LEFT JOIN quotes q ON q.symbol = e.symbol AND e.ts > q.ts".into(),
            "FROM e ASOF JOIN quotes q ON q.symbol = e.symbol AND e.second + 1 <= q.second".into(),
            format!("FROM e ASOF JOIN {SECONDS} q USING (symbol, ts)"),
        ] {
            check_pruning(&database, &format!("{EVENTS} {query}"), null_probability == 0.0).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_keys_of_a_few_rows_prune_through_operators_that_keep_keys_apart() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, QUOTE_COUNT, 0.0).await?;
    for (input, is_pruned) in [
        ("SELECT symbol, id - lag(id) OVER (PARTITION BY symbol ORDER BY ts, id) AS x FROM quotes", true),
        ("SELECT symbol, sum(id) OVER (PARTITION BY symbol) AS x FROM quotes", true),
        ("SELECT symbol, id AS x FROM quotes QUALIFY row_number() OVER (PARTITION BY symbol ORDER BY id) = 3", true),
        ("SELECT symbol, quantile_disc(id, 0.5) AS x FROM quotes GROUP BY 1", true),
        ("SELECT symbol, id AS x FROM quotes UNION ALL SELECT symbol, id FROM trades", true),
        ("SELECT symbol, q.id AS x FROM trades t ASOF LEFT JOIN quotes q USING (symbol, ts)", true),
        ("SELECT t.symbol, q.id AS x FROM trades t LEFT JOIN quotes q USING (symbol, ts)", true),
        ("SELECT q.symbol, t.id AS x FROM trades t FULL JOIN quotes q USING (symbol, ts)", false),
        ("SELECT symbol, lag(id) OVER (PARTITION BY venue ORDER BY ts, id) AS x FROM quotes", false),
        ("SELECT symbol, id AS x FROM quotes ORDER BY hash(id) LIMIT 5000", false),
        ("SELECT coalesce(symbol, 'S037') AS symbol, sum(id) AS x FROM quotes GROUP BY ROLLUP (symbol)", false),
        ("SELECT q.symbol, t.id AS x FROM trades t ASOF JOIN quotes q USING (venue, ts)", false),
    ] {
        let rare_symbols = "SELECT symbol FROM trades GROUP BY 1 ORDER BY count(*), symbol LIMIT 3";
        let sql = format!("SELECT count(*), sum(x) FROM ({input}) WHERE symbol IN ({rare_symbols})");
        check_pruning(&database, &sql, is_pruned).await?;
    }
    Ok(())
}

async fn list_stage_labels(database: &TestDatabase, sql: &str) -> Result<Vec<String>> {
    let plan = database.plan_stages(sql, create_options(Some(7), None)).await?;
    Ok(plan.get_graph().stages.iter().map(|stage| stage.label.clone()).collect())
}

#[tokio::test]
async fn the_one_task_of_a_small_input_also_prunes() -> Result<()> {
    let database = create_tick_database(Layout::Sorted, QUOTE_COUNT, 0.0).await?;
    let sql = format!("{EVENTS} SELECT e.id, q.id FROM e JOIN quotes q ON q.symbol = e.symbol AND {BAND}");
    assert_eq!(list_stage_labels(&database, &sql).await?[..2], ["scan, sort, prune", "scan, join"]);
    Ok(())
}

#[tokio::test]
async fn a_scan_does_not_wait_for_large_values_that_every_row_group_has() -> Result<()> {
    let mut database = create_tick_database(Layout::Sorted, QUOTE_COUNT, 0.0).await?;
    for (row_period, is_pruned) in [(10, false), (3000, true)] {
        let compute_size = |index: i64| if index % row_period == 0 { 1_000_000 + index * 7919 % 9973 } else { 1 };
        let columns: [(&str, ArrayRef); 2] = [
            ("second", Arc::new(Int64Array::from_iter_values(0..6000))),
            ("size", Arc::new(Int64Array::from_iter_values((0..6000).map(compute_size)))),
        ];
        let name = format!("orders_{row_period}");
        database.add_table(&name, &[RecordBatch::try_from_iter(columns)?], 200).await?;
        let sql = format!(
            "SELECT count(*) FROM {name} e JOIN quotes q ON q.id BETWEEN e.second * 10 AND e.second * 10 + 5 WHERE size > 900000"
        );
        let labels = list_stage_labels(&database, &sql).await?;
        assert_eq!(labels.iter().any(|label| label.contains("prune")), is_pruned, "{sql}: {labels:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_filter_is_right_however_many_rows_its_source_turns_out_to_have() -> Result<()> {
    for layout in Layout::ALL {
        let database = create_tick_database(layout, QUOTE_COUNT, 0.02).await?;
        for row_count in [0, 5, 100, 6000] {
            let events = format!("WITH e AS (SELECT id, symbol, ts FROM trades WHERE id * 4099 % 6000 < {row_count})");
            for join in [
                format!("LEFT JOIN quotes q ON q.symbol = e.symbol AND {BAND}"),
                "ASOF LEFT JOIN (FROM quotes WHERE id % 97 <> 0) q USING (symbol, ts)".to_owned(),
                "ASOF JOIN quotes p USING (symbol, ts) ASOF JOIN quotes q ON q.symbol = e.symbol AND e.ts + INTERVAL 500 SECOND >= q.ts".to_owned(),
            ] {
                database.check_query(&format!("{events} SELECT count(*), sum(e.id * q.id) FROM e {join}")).await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_statistics_of_one_input_prune_the_other() -> Result<()> {
    let database = create_tick_database(Layout::Arrival, QUOTE_COUNT, 0.0).await?;
    let sql = format!("SELECT count(*) FROM trades e JOIN quotes q ON q.symbol = e.symbol AND {BAND} WHERE e.day = 3");
    check_pruning(&database, &sql, true).await
}

#[tokio::test]
async fn the_committed_size_of_an_input_decides_whether_it_is_broadcast() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 100_000, 1 << 40).await?;
    for (row_count, is_broadcast) in [(3, true), (90_000, false)] {
        let sql = format!(
            "SELECT count(*), max(a.name), sum(a.id * a.value) FROM large a
             JOIN (FROM large WHERE id * 7 % 100000 < {row_count}) b USING (key)"
        );
        database.check_query(&sql).await?;
        let exchanged_row_count = database.count_rows(&sql, create_options(Some(30), Some(1))).await?.exchanged;
        assert_eq!(exchanged_row_count < 100_000 + row_count / 2, is_broadcast, "{sql}: {exchanged_row_count}");
    }
    Ok(())
}

#[tokio::test]
async fn tasks_may_share_a_frequent_key_unless_its_other_rows_are_preserved() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("probe", 60_000, 3).await?;
    database.add_random_table("build", 40_000, 1 << 40).await?;
    for (join_type, is_divisible) in [("INNER", true), ("LEFT", true), ("ANTI", true), ("FULL", false)] {
        let sql = format!(
            "SELECT a.key, count(*), sum(a.id) FROM probe a {join_type} JOIN build b ON a.key = b.id * 2 % 39998 GROUP BY 1"
        );
        database.check_query(&sql).await?;
        let plan = database.plan_stages(&sql, create_options(Some(70), None)).await?;
        let mut inputs = plan.get_graph().stages.iter().flat_map(|stage| &stage.inputs);
        assert_eq!(inputs.any(|input| input.is_divisible), is_divisible, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn a_computed_bound_prunes_with_any_comparison() -> Result<()> {
    for (layout, null_probability) in [(Layout::Sorted, 0.0), (Layout::Arrival, 0.2)] {
        let database = create_tick_database(layout, QUOTE_COUNT, null_probability).await?;
        for rows in [
            "quotes WHERE day >= (SELECT max(day) - 1 FROM trades)",
            "quotes WHERE (SELECT min(day) + 2 FROM trades) > day",
            "quotes WHERE ts - INTERVAL 9 SECOND > (SELECT max(ts) - INTERVAL 1 MINUTE FROM trades)",
            "quotes WHERE day BETWEEN (SELECT min(day) + 3 FROM trades) AND (SELECT max(day) - 3 FROM trades)",
            "quotes WHERE day <= (SELECT day FROM trades WHERE id % 7 = 9)",
            "quotes, (SELECT 6::BIGINT AS first_day) WHERE day >= first_day",
        ] {
            check_pruning(&database, &format!("SELECT count(*), sum(id) FROM {rows}"), true).await?;
        }
    }
    Ok(())
}
