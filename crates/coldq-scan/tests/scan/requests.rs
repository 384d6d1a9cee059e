//! What a scan fetches, and how it fails when a file has changed.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{ArrayRef, Decimal128Array, Int64Array, RecordBatch};
use arrow::compute::SortOptions;
use coldq_fragment::classify_error;
use coldq_protocol::TaskError;
use coldq_scan::TopRows;
use datafusion::error::DataFusionError;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::col;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::prelude::SessionContext;
use futures::TryStreamExt;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::fixture::{
    BUCKET, Fixture, collect_rows, encode_file, encode_id_file, encode_wide_file, list_ids, plan_scan, run_query,
};

#[tokio::test]
async fn a_selective_filter_fetches_only_its_pages() -> Result<()> {
    let (fixture, session) =
        Fixture::load_files((0..4).map(|file| encode_id_file(file * 200_000..(file + 1) * 200_000, 50_000))).await?;
    let scan = plan_scan(&session, "SELECT id, payload FROM t WHERE id BETWEEN 260500 AND 280499").await?;
    assert_eq!(scan.get_row_count(), 50_000);
    let estimated_row_count = *scan.statistics_from_inputs(&[], &StatisticsArgs::new())?.num_rows.get_value().unwrap();
    assert!(estimated_row_count.abs_diff(20_000) < 100, "estimated_row_count={estimated_row_count}");

    let (rows, request_count, byte_count) = fixture.measure_reads(collect_rows(Arc::new(scan), &session)).await?;
    assert_eq!(list_ids(&rows), (260_500..280_500).collect::<Vec<_>>());
    assert_eq!(request_count, 3, "the page index, and one range for each column");
    assert!(byte_count as f64 <= 1.15 * 20_000.0 * 16.0, "byte_count={byte_count}");
    Ok(())
}

#[tokio::test]
async fn a_filter_that_statistics_prove_fetches_nothing() -> Result<()> {
    let (fixture, session) = Fixture::load_files([encode_id_file(0..10_000, 1000)]).await?;
    let query = run_query(&session, "SELECT count(*) FROM t WHERE id >= 3000");
    let (rows, request_count, _) = fixture.measure_reads(query).await?;
    assert_eq!((list_ids(&rows), request_count), (vec![7000], 0));
    Ok(())
}

#[tokio::test]
async fn a_limit_stops_the_scan() -> Result<()> {
    let (fixture, session) =
        Fixture::load_files((0..40).map(|file| encode_id_file(file * 3000..(file + 1) * 3000, 3000))).await?;
    for sql in ["SELECT id FROM t LIMIT 5", "SELECT id FROM t WHERE id % 2 = 0 LIMIT 5"] {
        let scan = Arc::new(plan_scan(&session, sql).await?);
        let (rows, request_count, _) = fixture.measure_reads(collect_rows(scan, &session)).await?;
        assert_eq!(rows.num_rows(), 5);
        assert!(request_count <= 2, "request_count={request_count}: {sql}");
    }
    Ok(())
}

#[tokio::test]
async fn a_table_with_many_row_groups_is_planned_by_file() -> Result<()> {
    let (_, session) =
        Fixture::load_files((0..45).map(|file| encode_id_file(file * 2000..(file + 1) * 2000, 2))).await?;
    let scan = plan_scan(&session, "SELECT id FROM t WHERE id >= 3").await?;
    assert_eq!(scan.get_splits().len(), 45);
    let mut ids = Vec::new();
    for assignment in scan.assign_tasks(7) {
        ids.extend(list_ids(&collect_rows(Arc::new(scan.select_assignment(&assignment)?), &session).await?));
    }
    assert_eq!(ids, (3..90_000).collect::<Vec<_>>());
    assert_eq!(plan_scan(&session, "SELECT id FROM t WHERE id = 50001").await?.get_row_count(), 2);
    Ok(())
}

#[tokio::test]
async fn an_overwritten_or_deleted_file_is_a_deterministic_error() -> Result<()> {
    let (fixture, session) = Fixture::load_files([encode_id_file(0..10, 10)]).await?;
    let read_error_message = async || {
        let error = run_query(&session, "SELECT id FROM t").await.unwrap_err();
        match classify_error(error.downcast_ref::<DataFusionError>().unwrap()) {
            TaskError::Deterministic(message) => message,
            other => panic!("the error is not deterministic: {other:?}"),
        }
    };
    fixture.put_file("t/000000.parquet", encode_id_file(1..11, 10)).await;
    assert!(read_error_message().await.starts_with("file `s3://bucket/t/000000.parquet` was overwritten"));
    fixture.store.delete_objects(BUCKET, &["t/000000.parquet".into()]).await?;
    assert!(read_error_message().await.starts_with("file `s3://bucket/t/000000.parquet` was deleted"));
    Ok(())
}

#[tokio::test]
async fn a_row_group_larger_than_the_buffer_limit_is_read_in_parts() -> Result<()> {
    const ROW_COUNT: i64 = 35_000_000;
    let batch = RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from_iter_values(0..ROW_COUNT)) as ArrayRef)])?;
    for has_page_index in [true, false] {
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(None)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(!has_page_index);
        let file = encode_file(&batch, properties.build());
        let file_size = file.len() as u64;
        let (fixture, session) = Fixture::load_files([file]).await?;
        let mut batches = plan_scan(&session, "SELECT id FROM t").await?.execute(0, session.task_ctx())?;

        let (first_batch, _, byte_count) = fixture.measure_reads(async { Ok(batches.try_next().await?) }).await?;
        let page_search_bytes = if has_page_index { 0 } else { file_size };
        // Of the 267 MiB: the part being decoded, the buffer of 96 MiB, and the part that overfills it.
        assert!(byte_count < page_search_bytes + ((48 + 96 + 48) << 20), "byte_count={byte_count}");
        let mut next_id = first_batch.unwrap().num_rows() as i64;
        while let Some(batch) = batches.try_next().await? {
            assert!(list_ids(&batch).into_iter().eq(next_id..next_id + batch.num_rows() as i64));
            next_id += batch.num_rows() as i64;
        }
        assert_eq!(next_id, ROW_COUNT);
    }
    Ok(())
}

#[tokio::test]
async fn decimal_bounds_of_writers_with_a_known_defect_are_ignored() -> Result<()> {
    let prices = Decimal128Array::from(vec![1, 2]).with_precision_and_scale(30, 0)?;
    let batch = RecordBatch::try_from_iter([("price", Arc::new(prices) as ArrayRef)])?;
    for (writer, expected_row_count) in [("parquet-cpp version 1.5.1", 2), ("parquet-cpp-arrow version 20.0.0", 0)] {
        let properties = WriterProperties::builder().set_created_by(writer.into()).build();
        let (_, session) = Fixture::load_files([encode_file(&batch, properties)]).await?;
        let scan = plan_scan(&session, "SELECT price FROM t WHERE price > 5").await?;
        assert_eq!(scan.get_row_count(), expected_row_count, "{writer}");
    }
    Ok(())
}

#[tokio::test]
async fn a_scan_for_the_last_rows_stops_once_it_has_them() -> Result<()> {
    let (fixture, session) =
        Fixture::load_files((0..3).map(|file| encode_id_file(file * 1_000_000..(file + 1) * 1_000_000, 20_000)))
            .await?;
    let scan = plan_scan(&session, "SELECT id, payload FROM t WHERE id % 10000 = 7").await?;
    let key = PhysicalSortExpr::new(col("id", &scan.schema())?, SortOptions::new(true, false));
    let scan = Arc::new(scan.with_top_rows(TopRows { key, count: 4 })?);

    let (rows, _, byte_count) = fixture.measure_reads(collect_rows(scan, &session)).await?;

    assert_eq!(list_ids(&rows), [2_980_007, 2_990_007, 2_960_007, 2_970_007]);
    assert!(byte_count < 5_000_000, "byte_count={byte_count} of 48 MB");
    Ok(())
}

#[tokio::test]
async fn output_columns_are_fetched_only_for_row_groups_with_a_match() -> Result<()> {
    let (fixture, session) = Fixture::load_files([encode_id_file(0..4_000_000, 20_000)]).await?;
    let scan = Arc::new(plan_scan(&session, "SELECT id, payload FROM t WHERE id % 1000000 = 900007").await?);
    // The read-ahead is then 8 MiB.
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(1 << 20, 1.0).build_arc()?;
    let session = SessionContext::new_with_config_rt(session.copied_config(), runtime);

    let (rows, _, byte_count) = fixture.measure_reads(collect_rows(scan, &session)).await?;

    assert_eq!(list_ids(&rows), [900_007, 1_900_007, 2_900_007, 3_900_007]);
    assert!(byte_count < 42_000_000, "byte_count={byte_count} of 64 MB");
    Ok(())
}

#[tokio::test]
async fn filter_columns_stay_first_if_half_of_the_row_groups_match() -> Result<()> {
    let (fixture, session) = Fixture::load_files(vec![encode_wide_file(400_000, 20_000); 20]).await?;
    let scan = Arc::new(plan_scan(&session, "SELECT id, text FROM t WHERE id % 40000 = 7").await?);

    let (rows, _, byte_count) = fixture.measure_reads(collect_rows(scan, &session)).await?;

    assert_eq!(list_ids(&rows), Vec::from_iter((7..400_000).step_by(40_000)).repeat(20));
    assert!(byte_count < 330_000_000, "byte_count={byte_count} of 448 MB");
    Ok(())
}
