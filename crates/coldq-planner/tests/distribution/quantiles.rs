//! Exact quantiles and distinct counts of groups that span many tasks.

use anyhow::Result;
use coldq_planner::PlanOptions;

use crate::test_database::{TestDatabase, create_options};

const WIDE_PLAN: PlanOptions = create_options(Some(30), None);

#[tokio::test]
async fn bracketed_quantiles_equal_those_of_all_values() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 30_000, 1_000_000).await?;
    let calls = [
        "median(key), quantile_disc(key, 0.99), quantile_disc(key, 0.07), quantile_cont(key, 0.333)",
        "quantile_disc(id, [0.9, 0, 0.5, 0.501, 1]), quantile_cont(-id, [1, 0.25, 0])",
        "count(*), median(value % 3), min(key), quantile_disc(value::INTEGER - 500, 0.4), sum(value)",
        "median((key - 500000)::FLOAT / 7::FLOAT), median((key - 700000)::DECIMAL(12, 2)), median(id::DECIMAL(30, 1))",
        "median(make_timestamp(key * 1001)), quantile_disc(DATE '1969-06-01' + value::INTEGER, 0.2)",
        "median(key) FILTER (WHERE id < 100), median(key) FILTER (WHERE value % 2 = 2), median(key), mad(value)",
        "quantile_disc(CASE value % 4 WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE ELSE -key END, [0.1, 0.5, 0.9])",
        "quantile_disc(CASE WHEN value < 500 THEN -9223372036854775807 - 1 ELSE 9223372036854775807 END, [0.1, 0.9])",
    ];
    for calls in calls {
        for sql in [
            format!("SELECT {calls} FROM large"),
            format!("SELECT value > 900, {calls} FROM large GROUP BY 1"),
            format!("SELECT key > 9, {calls} FROM (FROM large UNION ALL FROM large WHERE id < 9000) GROUP BY 1"),
        ] {
            let stages = database.plan_stages(&sql, WIDE_PLAN).await?.describe_stages()?;
            assert!(stages.contains("collapse_run"), "{sql}\n{stages}");
            database.check_query(&sql).await?;
        }
        database.check_query(&format!("SELECT value > 9, key > 9, {calls} FROM large GROUP BY 1, 2")).await?;
    }
    database.check_query("SELECT median(key), count(*) FROM large WHERE value % 7 = 8").await
}

#[tokio::test]
async fn a_group_may_exceed_the_memory_of_a_task() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 600_000, 1 << 40).await?;
    database.memory_limit_bytes = 3 << 20;
    let rows = database.run_stages("SELECT median(id), quantile_disc(id, 0.99) FROM large", WIDE_PLAN, 1).await?;
    assert_eq!(rows, ["299999.5 | 593999"]);
    let sql = "SELECT count(DISTINCT id), count(DISTINCT id // 2), count(*) FROM large";
    assert_eq!(database.run_stages(sql, WIDE_PLAN, 1).await?, ["600000 | 300000 | 600000"]);
    Ok(())
}

#[tokio::test]
async fn several_distinct_counts_equal_separate_ones() -> Result<()> {
    let database = crate::operators::create_database().await?;
    let calls = ["count(DISTINCT key)", "sum(value)", "count(DISTINCT name) FILTER (WHERE value < 9)", "count(*)"];
    for table in ["large", "empty"] {
        let subqueries = calls.map(|call| format!("(SELECT {call} FROM {table})"));
        let expected_rows = database.run_stages(&format!("SELECT {}", subqueries.join(", ")), WIDE_PLAN, 1).await?;
        let sql = format!("SELECT {} FROM {table}", calls.join(", "));
        assert_eq!(database.run_stages(&sql, WIDE_PLAN, 1).await?, expected_rows);
        database.check_query(&format!("SELECT name, {} FROM {table} GROUP BY name", calls.join(", "))).await?;
    }
    let sql =
        "SELECT id, (SELECT count(DISTINCT b.key) * 100 + count(DISTINCT b.name) FROM large b WHERE b.value = a.value),
        (SELECT count(DISTINCT b.key) * 100 FROM large b WHERE b.value = a.value)
            + (SELECT count(DISTINCT b.name) FROM large b WHERE b.value = a.value) FROM small a";
    for row in database.run_stages(sql, WIDE_PLAN, 1).await? {
        let columns: Vec<&str> = row.split(" | ").collect();
        assert_eq!(columns[1], columns[2]);
    }
    Ok(())
}
