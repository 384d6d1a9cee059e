//! Scans that are encoded for a stage, and decoded for each piece of each task.

use std::sync::Arc;

use anyhow::Result;
use arrow::compute::concat_batches;
use coldq_fragment::{Expression, PieceCursor};
use coldq_protocol::Piece;
use coldq_scan::{TableScanExec, TaskAssignment};
use datafusion::common::DFSchema;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionContext;
use futures::{StreamExt, TryStreamExt};

use crate::fixture::{Fixture, collect_rows, encode_id_file, list_ids, plan_scan};
use crate::task_runner::{create_piece, decode_task, encode_scan, run_tasks};

async fn load_ids() -> Result<(Fixture, SessionContext)> {
    Fixture::load_files([encode_id_file(0..30_000, 20_000), encode_id_file(30_000..30_010, 4)]).await
}

fn parse_filter(session: &SessionContext, scan: &TableScanExec, sql: &str) -> Result<Expression> {
    let schema = DFSchema::try_from(scan.schema())?;
    Ok(session.create_physical_expr(session.parse_sql_expr(sql, &schema)?, &schema)?)
}

/// Returns the ids that each piece of each task reads.
async fn run_stage(
    fixture: &Fixture,
    session: &SessionContext,
    scan: TableScanExec,
    task_count: u32,
    piece_count: u32,
) -> Result<Vec<Vec<i64>>> {
    run_tasks(fixture, session, scan, task_count, 0..task_count, piece_count).await
}

#[tokio::test]
async fn stopped_scan_and_the_pieces_of_its_rest_read_every_row_once() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let program = encode_scan(plan_scan(&session, "SELECT id FROM t WHERE id % 3 <> 1").await?, 1)?;
    let mut stop_count = 0;
    for batch_count in 0..8 {
        let cursor = Arc::new(PieceCursor::new(Piece::WHOLE_TASK));
        let plan = decode_task(&fixture, &session, &program, 0, Arc::clone(&cursor))?;
        let mut stream = plan.execute(0, session.task_ctx())?;
        let mut batches: Vec<_> = stream.by_ref().take(batch_count).try_collect().await?;
        let Some(first_position) = cursor.stop_scan() else { continue };
        batches.extend(stream.try_collect::<Vec<_>>().await?);
        let mut ids = list_ids(&concat_batches(&plan.schema(), &batches)?);
        assert_eq!(list_ids(&collect_rows(plan, &session).await?), ids, "a second execution ends elsewhere");
        for index in 0..3 {
            let cursor = Arc::new(PieceCursor::new(create_piece(first_position, index, 3)));
            ids.extend(list_ids(&collect_rows(decode_task(&fixture, &session, &program, 0, cursor)?, &session).await?));
        }
        assert!(ids.into_iter().eq((0..30_010).filter(|id| id % 3 != 1)), "batch_count={batch_count}");
        stop_count += 1;
    }
    assert!(stop_count >= 3, "stop_count={stop_count}");
    Ok(())
}

#[tokio::test]
async fn scan_cannot_stop_if_another_node_depends_on_the_piece() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let program = encode_scan(plan_scan(&session, "SELECT id FROM t").await?, 1)?;
    let cursor = Arc::new(PieceCursor::new(Piece::WHOLE_TASK));
    let plan = decode_task(&fixture, &session, &program, 0, Arc::clone(&cursor))?;
    cursor.get_piece();
    let mut stream = plan.execute(0, session.task_ctx())?;
    assert!(stream.try_next().await?.is_some() && cursor.stop_scan().is_none());
    Ok(())
}

#[tokio::test]
async fn tasks_and_pieces_read_every_row_once_in_order() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE id % 3 = 0 AND id > 10").await?;
    for (task_count, piece_count) in [(1, 1), (7, 1), (3, 8), (64, 2)] {
        let ids = run_stage(&fixture, &session, scan.clone(), task_count, piece_count).await?.concat();
        assert_eq!(ids, (12..30_010).step_by(3).collect::<Vec<_>>(), "task_count={task_count}");
    }
    Ok(())
}

#[tokio::test]
async fn every_piece_reads_replicated_splits_whole() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE id >= 30007").await?.with_replicated_splits();
    assert_eq!(run_stage(&fixture, &session, scan, 2, 3).await?, [[30_007, 30_008, 30_009]; 6]);
    Ok(())
}

#[tokio::test]
async fn each_task_applies_its_own_filter() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE payload <> 0").await?;
    let create_assignment = |sql| {
        Ok(TaskAssignment { splits: scan.get_splits().to_vec(), filter: Some(parse_filter(&session, &scan, sql)?) })
    };
    let assignments = ["id < 3", "id >= 19999 AND id < 20002", "id < 0"].map(create_assignment);
    let scan = scan.with_task_assignments(assignments.into_iter().collect::<Result<_>>()?);
    assert_eq!(run_stage(&fixture, &session, scan, 3, 1).await?, [vec![1, 2], vec![19_999, 20_000, 20_001], vec![]]);
    Ok(())
}

#[tokio::test]
async fn positions_survive_added_filters_and_merged_columns() -> Result<()> {
    let (_, session) = load_ids().await?;
    let other = plan_scan(&session, "SELECT payload, __coldq_position FROM t WHERE id % 2 = 1").await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE id % 2 = 1").await?;
    assert!(scan.merge_columns(&plan_scan(&session, "SELECT payload FROM t").await?)?.is_none());
    let scan = scan.merge_columns(&other)?.unwrap();
    let scan = scan.with_filter(&parse_filter(&session, &scan, "id > 29996")?)?;
    assert_eq!(scan.get_row_count(), 10_010);

    let rows = collect_rows(Arc::new(scan), &session).await?;
    let expected_ids: Vec<i64> = (29_997..30_010).step_by(2).collect();
    assert_eq!((rows.num_columns(), list_ids(&rows)), (3, expected_ids));
    assert_eq!(rows.column(2), rows.column(0));
    Ok(())
}

#[tokio::test]
async fn tasks_that_share_a_prefix_with_thousands_send_one_request_each() -> Result<()> {
    let (fixture, session) = Fixture::load_files([encode_id_file(0..60_000, 20_000)]).await?;
    let scan = plan_scan(&session, "SELECT id, payload FROM t WHERE id IN (5000, 25000, 45000)").await?;
    let scan = scan.with_replicated_splits();
    for (task_count, expected_request_count) in [(1, 1 + 3 * 2), (10_000, 1)] {
        let first_task = run_tasks(&fixture, &session, scan.clone(), task_count, 0..1, 1);
        let (ids, request_count, _) = fixture.measure_reads(first_task).await?;
        assert_eq!((ids, request_count), (vec![vec![5000, 25_000, 45_000]], expected_request_count));
    }
    Ok(())
}

#[tokio::test]
async fn only_a_scan_that_reads_an_archived_file_is_refused() -> Result<()> {
    let (fixture, _) = load_ids().await?;
    fixture.set_storage_class("t/000000.parquet", coldq_aws::StorageClass::Archived);
    fixture.add_table("t").await?;
    let session = fixture.open_session(None, 8192).await?;
    plan_scan(&session, "SELECT id FROM t WHERE id = 30005").await?.refuse_archived_files()?;
    let error = plan_scan(&session, "SELECT id FROM t").await?.refuse_archived_files().unwrap_err().to_string();
    assert!(error.contains("archived files cannot be read: file_count=1,"), "{error}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn scan_that_starts_early_fetches_its_bytes_once_before_its_execution() -> Result<()> {
    let (fixture, session) = load_ids().await?;
    let program = encode_scan(plan_scan(&session, "SELECT id FROM t").await?, 1)?;
    let plan = decode_task(&fixture, &session, &program, 0, Arc::new(PieceCursor::new(Piece::WHOLE_TASK)))?;
    let start_early = async || {
        plan.downcast_ref::<TableScanExec>().expect("the task is a scan").start_early(&session.task_ctx())?;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        Ok(())
    };

    let ((), early_request_count, _) = fixture.measure_reads(start_early()).await?;
    let (rows, later_request_count, _) = fixture.measure_reads(collect_rows(Arc::clone(&plan), &session)).await?;
    let ((), repeated_request_count, _) = fixture.measure_reads(start_early()).await?;

    assert!(early_request_count > 0);
    assert_eq!((later_request_count, repeated_request_count), (0, 0));
    assert_eq!(list_ids(&rows), Vec::from_iter(0..30_010));
    assert_eq!(list_ids(&collect_rows(plan, &session).await?), list_ids(&rows), "a second execution reads again");
    Ok(())
}
