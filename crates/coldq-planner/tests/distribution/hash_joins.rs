//! Hash joins that exceed memory.

use std::sync::Arc;

use anyhow::Result;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};

use crate::test_database::{TestDatabase, create_options};

/// Checks that `sql` has the same rows with 12 MB of memory as with 1 GB.
async fn check_memory_limit(database: &mut TestDatabase, sql: &str) -> Result<()> {
    let options = create_options(Some(1), None);
    database.memory_limit_bytes = 1 << 30;
    let expected_rows = database.run_stages(sql, options, 1).await?;
    database.memory_limit_bytes = 12 << 20;
    assert!(database.run_stages(sql, options, 1).await? == expected_rows, "{sql}");
    Ok(())
}

#[tokio::test]
async fn a_key_that_exceeds_memory_on_both_sides_is_joined_in_passes() -> Result<()> {
    let mut database = TestDatabase::new();
    for (name, step) in [("a", 4), ("b", 6)] {
        let keys: Int64Array = (0..400_000).map(|id| (id % step == 0).then_some(id % 150_001)).collect();
        let columns: [(&str, ArrayRef); 2] =
            [("id", Arc::new(Int64Array::from_iter_values(0..400_000))), ("key", Arc::new(keys))];
        database.add_table(name, &[RecordBatch::try_from_iter(columns)?], 20_000).await?;
    }
    for join_type in ["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"] {
        for filter in ["", "AND (a.id + b.id) % 5 > 1"] {
            let sql = format!("SELECT count(*), sum(a.id) FROM a {join_type} JOIN b ON a.key = b.key {filter}");
            check_memory_limit(&mut database, &sql).await?;
        }
    }
    check_memory_limit(&mut database, "SELECT count(*) FROM (FROM a JOIN b USING (key) LIMIT 70)").await
}

#[tokio::test]
async fn a_sort_after_a_spilling_join_does_not_trust_the_order_of_its_probe_side() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("t", 200_000, 1 << 40).await?;
    let sql = "SELECT a.id, a.value FROM t b JOIN (SELECT id, value FROM t ORDER BY id LIMIT 1000000) a USING (id) ORDER BY a.id";
    check_memory_limit(&mut database, sql).await
}

#[tokio::test]
async fn a_self_join_that_exceeds_memory_reads_its_rows_once() -> Result<()> {
    let (mut database, options) = (TestDatabase::new(), create_options(Some(2), None));
    database.add_random_table("t", 300_000, 100_000).await?;
    let sql = "SELECT count(*), sum(a.key) FROM t a JOIN t b ON a.id // 3 = b.id // 3 AND a.key < b.key";
    let expected_rows = database.run_stages(sql, options, 1).await?;
    database.memory_limit_bytes = 6 << 20;

    assert_eq!(database.run_stages(sql, options, 1).await?, expected_rows);
    // Both tasks may read the row group at their boundary.
    let scanned_count = database.count_rows(sql, options).await?.scanned;
    assert!(scanned_count < 350_000, "scanned_count={scanned_count}");
    Ok(())
}
