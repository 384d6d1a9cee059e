//! Stages whose widths follow from the committed sizes of their inputs.

use anyhow::Result;

use crate::operators::create_database;
use crate::test_database::create_options;
use crate::ticks::{Layout, create_tick_database};

/// Returns the planned and the actual task counts of the stages, after checking the result.
async fn compare_task_counts(sql: &str) -> Result<(Vec<u32>, Vec<u32>)> {
    let (database, options) = (create_database().await?, create_options(Some(20), None));
    database.check_query(sql).await?;
    let plan = database.plan_stages(sql, options).await?;
    let planned_counts = plan.get_graph().stages.iter().map(|stage| stage.task_count).collect();
    Ok((planned_counts, database.count_rows(sql, options).await?.task_counts))
}

#[tokio::test]
async fn stages_after_a_filter_that_keeps_nothing_get_one_task_each() -> Result<()> {
    let sql = "SELECT id + value, count(*) FROM large WHERE id + value < 0 GROUP BY ALL ORDER BY ALL -- ordered";
    let (planned_counts, task_counts) = compare_task_counts(sql).await?;
    assert!(planned_counts[1] > 10, "planned_counts={planned_counts:?}");
    assert!(task_counts[1..].iter().all(|&count| count == 1), "task_counts={task_counts:?}");
    Ok(())
}

#[tokio::test]
async fn aggregate_after_a_filter_that_keeps_everything_becomes_wide() -> Result<()> {
    let sql = "SELECT id + value, count(*) FROM large WHERE (id + id) // 100000000 = 0 AND (value + value) // 100000 = 0 GROUP BY ALL";
    let (planned_counts, task_counts) = compare_task_counts(sql).await?;
    assert!(
        planned_counts[1] == 2 && task_counts[1] > 10,
        "planned_counts={planned_counts:?}, task_counts={task_counts:?}"
    );
    Ok(())
}

#[tokio::test]
async fn sort_of_many_row_groups_samples_only_some() -> Result<()> {
    let (database, sql) =
        (create_tick_database(Layout::Unsorted, 4000, 0.05).await?, "FROM quotes ORDER BY -id -- ordered");
    database.check_query(sql).await?;
    let counts = database.count_rows(sql, create_options(Some(3), None)).await?;
    assert!((4001..5000).contains(&counts.scanned), "counts={counts:?}");
    Ok(())
}
