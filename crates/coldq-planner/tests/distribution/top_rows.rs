//! Scans below a top-k, `min` or `max` skip rows without changing the result.

use anyhow::Result;

use crate::test_database::{TestDatabase, create_options};

async fn create_database() -> Result<TestDatabase> {
    let mut database = TestDatabase::new();
    database.add_random_table("t", 6000, 50).await?;
    Ok(database)
}

#[tokio::test]
async fn thresholds_keep_ties_and_nulls() -> Result<()> {
    let database = create_database().await?;
    let keys = ["id", "key", "name", "value * key", "id // 1000", "(key - 25) * 0.0::DOUBLE", "nullif(id, 3) + 1"];
    let orders = ["ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS FIRST"];
    let clauses = [("true", "3"), ("value + key > 500", "400 OFFSET 2"), ("id BETWEEN 250 AND 5750", "60")];
    for (index, (key, order)) in itertools::iproduct!(keys, orders).enumerate() {
        let (filter, limit) = clauses[index % clauses.len()];
        let sql = format!("SELECT id, name FROM t WHERE {filter} ORDER BY {key} {order}, value, id LIMIT {limit}");
        database.check_query(&format!("{sql} -- ordered")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_key_may_fail_on_rows_that_the_filter_rejects() -> Result<()> {
    let sql = "SELECT id FROM t WHERE value + key < 100 ORDER BY value::TINYINT, id LIMIT 5 -- ordered";
    create_database().await?.check_query(sql).await
}

#[tokio::test]
async fn statistics_exclude_the_row_groups_without_an_extreme() -> Result<()> {
    let database = create_database().await?;
    let options = create_options(Some(2), None);
    for (sql, max_scanned_row_count) in [
        ("SELECT id, name FROM t ORDER BY id DESC LIMIT 150", 400),
        ("SELECT id FROM t WHERE id < 1050 ORDER BY id DESC LIMIT 3", 600),
        ("SELECT count(*), min(id), max(id) + 1 FROM t", 400),
        ("SELECT max(id) FROM t WHERE id < 1000", 600),
        ("SELECT count(*), max(id) FROM t WHERE id < 1000", 1200),
        ("SELECT max(id) FROM t WHERE value = 3", 6000),
        ("SELECT max(id), min(value), count(key) FROM t", 6000),
        ("SELECT count(*), min(id) FROM t WHERE id < 0", 0),
    ] {
        database.check_query(sql).await?;
        let scanned_row_count = database.count_rows(sql, options).await?.scanned;
        assert!(scanned_row_count <= max_scanned_row_count, "{sql}: scanned_row_count={scanned_row_count}");
    }
    Ok(())
}
