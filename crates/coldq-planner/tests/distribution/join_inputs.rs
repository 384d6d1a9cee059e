//! Joins with a small input, and self-joins.

use std::sync::Arc;

use anyhow::Result;
use coldq_planner::PlanOptions;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};

use crate::test_database::{TestDatabase, create_options};

const WIDE_PLAN: PlanOptions = create_options(Some(8), Some(1));

/// `facts` has 5 values of `key`, 2 of which are in `dimension`. `dimension` has one row group.
async fn create_database() -> Result<TestDatabase> {
    let mut database = TestDatabase::new();
    database.add_random_table("facts", 20_000, 5).await?;
    let keys = Int64Array::from(vec![Some(1), Some(3), Some(3), None, Some(17), Some(-4)]);
    let columns: [(&str, ArrayRef); 2] =
        [("id", Arc::new(Int64Array::from_iter_values(0..6))), ("key", Arc::new(keys))];
    database.add_table("dimension", &[RecordBatch::try_from_iter(columns)?], 100).await?;
    Ok(database)
}

#[tokio::test]
async fn each_task_reads_a_tiny_deterministic_input_itself() -> Result<()> {
    let database = create_database().await?;
    for (input, stage_count) in [
        ("dimension", 1),
        ("(SELECT id, key + 1 AS key FROM dimension WHERE id > 0)", 1),
        ("(VALUES (1, 2), (2, 3)) t(id, key)", 1),
        ("(FROM dimension WHERE random() < 2)", 2),
    ] {
        let sql = format!("SELECT a.id, b.id FROM facts a JOIN (FROM {input}) b ON a.key = b.key");
        assert_eq!(database.plan_stages(&sql, WIDE_PLAN).await?.get_graph().stages.len(), stage_count, "{sql}");
        database.check_query(&sql).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_small_preserved_side_does_not_exchange_the_large_side() -> Result<()> {
    let database = create_database().await?;
    for sql in [
        "SELECT d.id, count(f.id), count(*) FROM dimension d LEFT JOIN facts f ON d.key = f.key GROUP BY 1",
        "SELECT d.id, sum(f.value), count(*) FROM facts f RIGHT JOIN dimension d ON d.key = f.key + 1 GROUP BY 1",
        "SELECT d.id, count(f.id) FROM dimension d LEFT JOIN facts f ON d.key IS NOT DISTINCT FROM f.key GROUP BY 1",
        "SELECT d.id, count(f.id) FROM dimension d LEFT JOIN facts f ON d.key = f.key AND f.value > 5 GROUP BY 1",
        "SELECT id FROM dimension d WHERE EXISTS (SELECT 1 FROM facts f WHERE d.key = f.key)",
        "SELECT id FROM dimension d WHERE NOT EXISTS (SELECT 1 FROM facts f WHERE d.key = f.key)",
    ] {
        database.check_query(sql).await?;
        let exchanged_row_count = database.count_rows(sql, WIDE_PLAN).await?.exchanged;
        assert!(exchanged_row_count < 500, "{sql}\nexchanged_row_count={exchanged_row_count}");
    }
    Ok(())
}

#[tokio::test]
async fn the_keys_of_a_small_side_skip_pages_of_a_sorted_table() -> Result<()> {
    let mut database = create_database().await?;
    database.add_random_table("sorted", 400_000, 1 << 40).await?;
    let sql = "SELECT sum(a.key), count(*) FROM sorted a JOIN dimension b ON a.id = b.key";
    database.check_query(sql).await?;
    let scanned_row_count = database.count_rows(sql, WIDE_PLAN).await?.scanned;
    assert!(scanned_row_count < 100_000, "scanned_row_count={scanned_row_count}");
    for sql in [
        "SELECT a.id, b.id FROM dimension b LEFT JOIN facts a ON a.id = b.key AND a.value > b.id",
        "SELECT count(*) FROM facts WHERE id IN (SELECT key FROM dimension WHERE key IS NULL)",
        "SELECT count(*) FROM facts WHERE id NOT IN (SELECT id FROM dimension)",
        "SELECT count(*), count(b.id) FROM facts a LEFT JOIN dimension b ON a.id = b.key",
    ] {
        database.check_query(sql).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_self_join_scans_and_exchanges_its_rows_once() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 3000, 2000).await?;
    for join_type in ["INNER", "LEFT", "FULL"] {
        let sql = format!(
            "WITH t AS (SELECT key * 7 % 1999 AS bucket, id, name, value FROM large)
             SELECT a.bucket, count(b.name), sum(a.value) FROM t a {join_type} JOIN t b
             ON a.bucket = b.bucket AND a.id < b.id GROUP BY 1"
        );
        database.check_query(&sql).await?;
        assert_eq!(database.count_rows(&sql, WIDE_PLAN).await?.scanned, 3000, "{sql}");
    }
    let sql = "SELECT a.key, b.name FROM large a JOIN large b ON a.id = b.id AND a.value <= b.key";
    database.check_query(sql).await?;
    let counts = database.count_rows(sql, WIDE_PLAN).await?;
    assert!(counts.scanned < 5000 && counts.exchanged == 0, "{counts:?}");
    database.check_query("SELECT a.id, b.id FROM large a JOIN large b ON a.key = b.value").await?;
    database.check_query("SELECT a.id, b.id FROM large a JOIN large b ON a.key = b.key WHERE a.value > 99").await
}

#[tokio::test]
async fn a_self_join_whose_rows_exceed_memory_reads_them_again() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 600_000, 400_000).await?;
    let options = create_options(Some(2), None);
    for key in ["id", "key"] {
        let sql = format!("SELECT count(*), sum(a.value * b.id) FROM large a JOIN large b USING ({key})");
        database.memory_limit_bytes = 1 << 30;
        let expected_rows = database.run_stages(&sql, options, 1).await?;
        database.memory_limit_bytes = 24 << 20;
        assert_eq!(database.run_stages(&sql, options, 1).await?, expected_rows, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn an_aggregation_skips_the_groups_that_a_small_side_cannot_match() -> Result<()> {
    let mut database = create_database().await?;
    database.add_random_table("wide", 20_000, 5000).await?;
    let totals = "(SELECT key, sum(value) AS total FROM wide GROUP BY key) w";
    for sql in [
        format!("SELECT d.id, total FROM dimension d JOIN {totals} USING (key) WHERE d.id IN (1, 2)"),
        format!("SELECT d.id, total FROM {totals} RIGHT JOIN dimension d ON d.key = w.key WHERE d.id > 2"),
        "SELECT id, (SELECT count(*) FROM wide w WHERE w.key = d.key) FROM dimension d WHERE id > 2".to_owned(),
    ] {
        database.check_query(&sql).await?;
        let exchanged_row_count = database.count_rows(&sql, WIDE_PLAN).await?.exchanged;
        assert!(exchanged_row_count < 500, "{sql}\nexchanged_row_count={exchanged_row_count}");
    }
    let sql = format!("SELECT count(*) FROM {totals} LEFT JOIN (FROM dimension WHERE id = 1) d USING (key)");
    assert!(database.count_rows(&sql, WIDE_PLAN).await?.exchanged > 4000);
    Ok(())
}

#[tokio::test]
async fn a_materialized_table_reads_only_the_rows_that_its_readers_keep() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("sorted", 400_000, 1 << 40).await?;
    let sql = "WITH t AS (SELECT id, sum(value) AS total, max(name) AS name FROM sorted GROUP BY id)
               SELECT a.total, b.total FROM t a, t b WHERE a.id = 7 AND b.id BETWEEN 300000 AND 300009";
    database.check_query(sql).await?;
    // Two pages of 20,000 rows remain.
    for worker_count in [2, 8] {
        let options = PlanOptions { worker_count: Some(worker_count), ..WIDE_PLAN };
        let scanned_row_count = database.count_rows(sql, options).await?.scanned;
        assert!(scanned_row_count <= 40_000, "worker_count={worker_count}, scanned_row_count={scanned_row_count}");
    }
    Ok(())
}

#[tokio::test]
async fn a_join_on_buckets_of_a_clustered_column_runs_in_place() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 9000, 50).await?;
    database.add_random_table("medium", 7000, 50).await?;
    for (other_table, join_type) in [("large", "INNER"), ("medium", "INNER"), ("medium", "FULL")] {
        let sql = format!(
            "WITH a AS (SELECT id // 3 AS bucket, * FROM large), b AS (SELECT id // 3 AS bucket, * FROM {other_table})
             SELECT a.id, b.id FROM a {join_type} JOIN b ON a.bucket = b.bucket AND a.value < b.value"
        );
        database.check_query(&sql).await?;
        let exchanged_row_count =
            database.count_rows(&format!("SELECT count(*) FROM ({sql})"), WIDE_PLAN).await?.exchanged;
        assert!(exchanged_row_count < 100, "{sql}\nexchanged_row_count={exchanged_row_count}");
    }
    Ok(())
}
