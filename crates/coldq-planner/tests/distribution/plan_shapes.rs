//! The planner's choices of widths and exchanges.

use std::sync::Arc;

use anyhow::Result;
use coldq_planner::PlanOptions;
use coldq_protocol::schedule::{StageKind, schedule_from_estimates};
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};

use crate::operators::create_database;
use crate::test_database::{TestDatabase, create_options};

async fn list_task_counts(sql: &str, worker_count: Option<u32>, exchange_levels: Option<u32>) -> Result<Vec<u32>> {
    let plan = create_database().await?.plan_stages(sql, create_options(worker_count, exchange_levels)).await?;
    let stages = schedule_from_estimates(plan.get_graph());
    Ok(stages.iter().filter(|stage| stage.kind != StageKind::Manifest).map(|stage| stage.task_count).collect())
}

#[tokio::test]
async fn a_small_query_is_one_task() -> Result<()> {
    let sql = "SELECT a.name, count(*) FROM large a JOIN medium b ON a.key = b.key GROUP BY a.name ORDER BY 2";
    assert_eq!(list_task_counts(sql, None, None).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn worker_count_sets_the_widest_stage_and_exchange_levels_the_stage_count() -> Result<()> {
    let sql = "SELECT id % 100003, count(*) FROM large GROUP BY ALL";
    assert_eq!(list_task_counts(sql, Some(64), Some(1)).await?, [64, 64]);
    let task_counts = list_task_counts(sql, Some(64), Some(3)).await?;
    assert_eq!((task_counts.len(), task_counts.iter().max()), (4, Some(&64)));
    Ok(())
}

#[tokio::test]
async fn a_small_join_input_is_broadcast_and_a_large_one_is_partitioned() -> Result<()> {
    let sql = "SELECT a.id FROM large a JOIN small b ON a.key = b.key";
    assert!(list_task_counts(sql, Some(16), Some(1)).await?.len() <= 2);
    let sql = "SELECT a.id FROM large a JOIN medium b ON a.key = b.key";
    assert_eq!(list_task_counts(sql, Some(16), Some(1)).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn an_aggregate_on_the_join_key_needs_no_second_exchange() -> Result<()> {
    let sql = "SELECT b.key, count(*) FROM large a JOIN medium b ON a.key = b.key GROUP BY b.key";
    assert_eq!(list_task_counts(sql, Some(16), Some(1)).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn a_worker_count_past_the_limit_is_refused() {
    let error = list_task_counts("SELECT 1", Some(2001), None).await.unwrap_err();
    assert!(error.to_string().contains("between 1 and 2000, not 2001"), "{error}");
}

#[tokio::test]
async fn a_join_on_a_clustered_key_needs_no_exchange() -> Result<()> {
    let sql = "SELECT a.value, b.value FROM large a JOIN medium b ON a.id = b.id";
    assert_eq!(list_task_counts(sql, Some(16), None).await?, [16]);
    Ok(())
}

#[tokio::test]
async fn a_row_count_that_statistics_prove_needs_no_scan() -> Result<()> {
    let (database, options) = (create_database().await?, create_options(Some(16), None));
    for (condition, is_proven) in [("true", true), ("id >= 1000", true), ("id >= 1001", false), ("value >= 0", false)] {
        let sql = format!("SELECT count(*), count(1) FROM large WHERE {condition}");
        database.check_query(&sql).await?;
        assert_eq!(database.count_rows(&sql, options).await?.scanned == 0, is_proven, "{sql}");
    }
    database.check_query("SELECT count(*), count(NULL), count(key), count(DISTINCT 1) FROM large").await?;
    database.check_query("SELECT count(*) FROM (FROM large LIMIT 10)").await
}

#[tokio::test]
async fn a_small_limit_bounds_the_width_of_a_filtered_scan() -> Result<()> {
    let mut database = TestDatabase::new();
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..40_000));
    database.add_table("numbers", &[RecordBatch::try_from_iter([("value", values)])?], 4).await?;
    let sql = "SELECT * FROM numbers WHERE value % 3 = 1";
    let unlimited_plan = database.plan_stages(sql, PlanOptions::default()).await?;
    assert!(unlimited_plan.estimate.worker_count > 16, "{:?}", unlimited_plan.estimate);
    let plan = database.plan_stages(&format!("{sql} LIMIT 10"), PlanOptions::default()).await?;
    assert_eq!(plan.estimate.worker_count, 16);
    Ok(())
}
