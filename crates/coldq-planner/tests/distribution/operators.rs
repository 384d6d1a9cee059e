//! Each operator gives the same rows however it is split.

use anyhow::Result;

use crate::test_database::{TestDatabase, create_options};

pub async fn create_database() -> Result<TestDatabase> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 3000, 2000).await?;
    database.add_random_table("medium", 2500, 3000).await?;
    database.add_random_table("small", 20, 2000).await?;
    database.add_random_table("empty", 0, 1).await?;
    Ok(database)
}

async fn check_queries(queries: &[impl AsRef<str>]) -> Result<()> {
    let database = create_database().await?;
    for sql in queries {
        database.check_query(sql.as_ref()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn scans_read_each_row_once_in_dataset_order() -> Result<()> {
    check_queries(&[
        "SELECT * FROM large -- ordered",
        "SELECT id + 1, name FROM large WHERE value > 500 -- ordered",
        "SELECT count(*) FROM large",
        "SELECT * FROM empty",
        "SELECT 1 AS a, 2 AS b",
        "SELECT unnest([id, key]) FROM large",
    ])
    .await
}

#[tokio::test]
async fn aggregates_merge_partial_states() -> Result<()> {
    check_queries(&[
        "SELECT count(*), sum(value), min(name), max(key) FROM large",
        "SELECT count(*), sum(value) FROM empty",
        "SELECT count(*), sum(value) FROM large WHERE value % 7 = 8",
        "SELECT key, count(*), sum(value) FILTER (WHERE value > 100) FROM large GROUP BY key",
        "SELECT name, count(DISTINCT key), count(DISTINCT value), median(value) FROM large GROUP BY name",
        "SELECT DISTINCT key, name FROM large",
        "SELECT key, name, sum(value) FROM large GROUP BY ROLLUP (key, name)",
        "SELECT key, count(*) FROM empty GROUP BY ROLLUP (key)",
        "SELECT key, max(total) FROM (SELECT key, name, sum(value) AS total FROM large GROUP BY key, name) GROUP BY key",
        "SELECT key, total, count(*) FROM (SELECT key, sum(value) AS total FROM large GROUP BY key) GROUP BY CUBE (key, total)",
        "SELECT key, array_agg(id ORDER BY id DESC) FROM large GROUP BY key",
    ])
    .await
}

#[tokio::test]
async fn joins_of_every_type_and_size_emit_each_row_once() -> Result<()> {
    let mut queries = Vec::new();
    for (left, right) in
        [("large", "medium"), ("large", "small"), ("small", "large"), ("empty", "large"), ("large", "empty")]
    {
        for join_type in ["INNER", "LEFT", "RIGHT", "FULL"] {
            let join = format!("{left} a {join_type} JOIN {right} b");
            queries.push(format!("SELECT a.id, b.id FROM {join} ON a.key = b.key AND a.value < b.value + 300"));
            queries.push(format!("SELECT a.key, count(*) FROM {join} ON a.key = b.key GROUP BY a.key"));
            queries.push(format!("SELECT b.key, count(*) FROM {join} ON a.key = b.key GROUP BY b.key"));
        }
        for condition in ["IN", "NOT IN"] {
            queries.push(format!("SELECT id FROM {left} WHERE key {condition} (SELECT key FROM {right})"));
            queries
                .push(format!("SELECT id FROM {left} WHERE key {condition} (SELECT id FROM {right} WHERE id % 2 = 0)"));
        }
        for condition in ["EXISTS", "NOT EXISTS", "value < 100 OR EXISTS"] {
            for filter in ["true", "a.value < b.value"] {
                queries.push(format!(
                    "SELECT id FROM {left} a WHERE {condition} (SELECT 1 FROM {right} b WHERE a.key = b.key AND {filter})"
                ));
            }
        }
    }
    check_queries(&queries).await
}

#[tokio::test]
async fn joins_on_a_clustered_key_read_ranges_in_place() -> Result<()> {
    let mut queries = vec![
        "SELECT id FROM large a WHERE NOT EXISTS (SELECT 1 FROM medium b WHERE a.id = b.id AND b.value > 9)".to_owned(),
    ];
    for join_type in ["INNER", "LEFT", "FULL"] {
        for condition in ["a.id = b.id", "a.id = b.id + 100", "a.name = b.name AND a.id = b.id", "a.id = b.key"] {
            queries.push(format!("SELECT a.id, b.id FROM large a {join_type} JOIN medium b ON {condition}"));
        }
    }
    check_queries(&queries).await
}

#[tokio::test]
async fn joins_without_keys_and_chains_of_joins() -> Result<()> {
    check_queries(&[
        "SELECT count(*), sum(a.id * b.id) FROM large a, small b",
        "SELECT a.id, b.id FROM small a LEFT JOIN large b ON a.value > b.value + 900",
        "SELECT a.id, b.id FROM large a LEFT JOIN small b ON a.value > b.value + 900",
        "SELECT a.id, b.id FROM large a FULL JOIN small b ON a.value > b.value + 900",
        "SELECT id FROM large WHERE value > (SELECT avg(value) FROM medium)",
        "SELECT id, (SELECT max(b.value) FROM medium b WHERE b.key = a.key) FROM large a",
        "SELECT a.id, b.id, c.id FROM large a JOIN medium b ON a.key = b.key JOIN large c ON c.key = b.key AND c.name = a.name",
        "SELECT a.id, b.id, c.id FROM large a LEFT JOIN medium b ON a.key = b.key FULL JOIN large c ON c.key = b.key",
        "SELECT a.id, b.id FROM large a JOIN medium b ON a.key + 1 = b.key * 2",
        "SELECT * FROM (SELECT key, name, count(*) AS n FROM large GROUP BY key, name) a
         JOIN (SELECT name, key, count(*) AS m FROM medium GROUP BY name, key) b ON a.key = b.key AND a.name = b.name",
    ])
    .await
}

#[tokio::test]
async fn sorts_and_limits_keep_the_global_order() -> Result<()> {
    check_queries(&[
        "SELECT * FROM large ORDER BY value DESC NULLS LAST, id -- ordered",
        "SELECT name FROM large ORDER BY name NULLS FIRST -- ordered",
        "SELECT id FROM large ORDER BY value + key, id -- ordered",
        "SELECT * FROM empty ORDER BY id -- ordered",
        "SELECT (id * 7919 % 1000 - 500)::INTEGER FROM large ORDER BY 1 DESC -- ordered",
        "SELECT make_timestamp(id * 7919 % 1000)::TIMESTAMPTZ FROM large ORDER BY 1 -- ordered",
        "SELECT nullif(-id, -2900) FROM large ORDER BY 1 -- ordered",
        "SELECT -id::DECIMAL(20, 2) * 35000000000000 FROM large ORDER BY 1 -- ordered",
        "SELECT id FROM large ORDER BY value, id LIMIT 17 OFFSET 5 -- ordered",
        "SELECT id FROM large ORDER BY name DESC NULLS FIRST, -value / 7, id LIMIT 300 -- ordered",
        "SELECT id FROM large ORDER BY id // 3 DESC, id LIMIT 10 -- ordered",
        "SELECT id FROM large ORDER BY key > 9, id DESC LIMIT 5000 -- ordered",
        "SELECT id FROM large ORDER BY value, id OFFSET 2900 -- ordered",
        "SELECT a.id FROM large a JOIN medium b ON a.key = b.key ORDER BY a.value, a.id, b.id -- ordered",
        "SELECT count(*) FROM (SELECT * FROM large LIMIT 100 OFFSET 10)",
        "SELECT count(*) FROM (SELECT * FROM large WHERE value % 2 = 0 LIMIT 1000)",
        "SELECT count(*) FROM (SELECT a.id FROM large a JOIN medium b ON a.key = b.key LIMIT 50)",
        "SELECT count(*) FROM (SELECT DISTINCT key FROM large LIMIT 50)",
        "SELECT a.id FROM large a JOIN (SELECT key FROM medium ORDER BY id DESC LIMIT 50) b ON a.key = b.key",
    ])
    .await
}

#[tokio::test]
async fn windows_see_whole_partitions() -> Result<()> {
    check_queries(&[
        "SELECT id, sum(value) OVER (PARTITION BY key ORDER BY id), lag(value) OVER (PARTITION BY name ORDER BY id) FROM large",
        "SELECT id, rank() OVER (ORDER BY value), count(*) OVER () FROM large",
        "SELECT key, id, row_number() OVER (PARTITION BY key ORDER BY id) FROM large ORDER BY key, id -- ordered",
        "SELECT key, max(n) FROM (SELECT key, count(*) OVER (PARTITION BY key) AS n FROM large) GROUP BY key",
        "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY key % 9 ORDER BY value, id) AS n FROM large) WHERE n <= 2",
    ])
    .await
}

#[tokio::test]
async fn set_operations_combine_branches_of_different_widths() -> Result<()> {
    check_queries(&[
        "SELECT id FROM large UNION ALL SELECT key FROM small UNION ALL SELECT 7",
        "SELECT id FROM large UNION ALL SELECT key FROM medium WHERE id < 1000 ORDER BY 1 -- ordered",
        "SELECT sum(id) FROM (SELECT id FROM large UNION ALL SELECT count(*) FROM medium)",
        "SELECT key FROM large UNION SELECT key FROM medium",
        "SELECT key FROM large INTERSECT SELECT key FROM medium",
        "SELECT key FROM large EXCEPT SELECT key FROM small",
        "SELECT count(*) FROM (SELECT id FROM large UNION ALL SELECT id FROM medium LIMIT 3100)",
        "WITH totals AS (SELECT key, sum(value) AS total FROM large GROUP BY key)
         SELECT a.key, b.key FROM totals a JOIN totals b ON a.total = b.key",
    ])
    .await
}

#[tokio::test]
async fn joins_sorts_and_aggregates_spill_beyond_the_memory_limit() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("first", 700_000, 500_000).await?;
    database.add_random_table("second", 600_000, 500_000).await?;
    let options = create_options(Some(1), None);
    let summary = "count(*), sum(a.id), sum(b.id), max(a.name), max(b.name)";
    for sql in [
        format!("SELECT {summary} FROM first a FULL JOIN second b ON a.key = b.key"),
        format!("SELECT {summary} FROM first a JOIN second b ON a.key = b.key AND a.value < b.value"),
        "SELECT count(*), sum(n) FROM (SELECT id, key, name, count(*) AS n FROM first GROUP BY id, key, name)"
            .to_owned(),
        "SELECT name, id FROM first ORDER BY value, name, id".to_owned(),
        "SELECT unnest([id, -id]) FROM first ORDER BY 1".to_owned(),
        // The encoded keys are several times as large as the rows.
        "SELECT id FROM first ORDER BY id % 2, id % 3, id % 5, id % 7, id % 11, id % 13, id".to_owned(),
    ] {
        database.memory_limit_bytes = 1 << 30;
        let expected_rows = database.run_stages(&sql, options, 1).await?;
        database.memory_limit_bytes = 24 << 20;
        let rows = database.run_stages(&sql, options, 1).await?;
        assert!(rows == expected_rows, "{sql}: first row {}, expected {}", rows[0], expected_rows[0]);
    }
    Ok(())
}

#[tokio::test]
async fn a_recursive_table_iterates_over_distributed_inputs() -> Result<()> {
    check_queries(&[
        "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3000) SELECT count(*), sum(n) FROM t",
        "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT * FROM t LIMIT 5",
        "WITH RECURSIVE t(id) AS (SELECT key FROM small UNION SELECT key FROM t JOIN large USING (id)) FROM t",
        "WITH RECURSIVE t(id, depth) AS (
             SELECT id, 0 FROM medium WHERE value < 100
             UNION ALL SELECT min(key), max(depth) + 1 FROM t JOIN large USING (id) WHERE depth < 4 GROUP BY name)
         SELECT a.depth, count(*) FROM t a JOIN t b USING (id) GROUP BY 1",
        "WITH RECURSIVE t AS (SELECT id, name, key FROM small UNION ALL SELECT id + 9, 'x', key FROM t WHERE id < 30) FROM t",
        "WITH RECURSIVE t(id) AS (SELECT id FROM empty UNION ALL SELECT id + 1 FROM t) FROM t",
    ])
    .await
}
