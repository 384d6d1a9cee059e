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
        "quantile_disc(CASE WHEN value < 500 THEN -9223372036854775807 - 1 ELSE 9223372036854775807 END, [0.1, 0.9]), median(id)",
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
    let sql =
        "SELECT name, count(DISTINCT TUPLE) FILTER (id > 9), count(key), max(id) FROM large GROUP BY 1 ORDER BY 1";
    assert_eq!(
        database.run_stages(&sql.replace("TUPLE", "(key, value % 3)"), WIDE_PLAN, 1).await?,
        database.run_stages(&sql.replace("TUPLE", "(key, value % 3)::VARCHAR"), WIDE_PLAN, 1).await?
    );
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

/// The list functions share no code with the aggregates that count values.
#[tokio::test]
async fn counted_values_give_the_statistics_of_their_lists() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 30_000, 1_000_000).await?;
    let numbers = [
        "value % 7",
        "key % 600 - 300",
        "if(id % 3 = 0, 5, key)",
        "(key - 500000) / 7",
        "key::DECIMAL(18, 4) - value::DECIMAL(18, 4)",
        "if(id % 9000 = 8999, 1e25::DECIMAL(30, 2), value::DECIMAL(30, 2))",
        "value::UBIGINT",
    ];
    let others = [
        "key::VARCHAR",
        "name || value",
        "repeat('é', id // 6000)",
        "value > 300",
        "encode(name)",
        "(name, value % 5)",
    ];
    for value in numbers.into_iter().chain(others) {
        let mut pairs = vec![
            ("quantile_disc(x, [0.99, 0, 0.3])", "list_aggregate(list(x), 'quantile_disc', [0.99, 0, 0.3])"),
            ("mode(x)", "list_mode(list(x))"),
            ("median(x)", "list_median(list(x))"),
            ("count(DISTINCT x)", "list_unique(list(x))"),
            ("histogram(x)::VARCHAR", "list_histogram(list(x))::VARCHAR"),
        ];
        pairs.extend(numbers.contains(&value).then_some(("mad(x)", "list_mad(list(x))")));
        let comparisons = pairs.iter().map(|(call, equivalent)| format!("{call} IS NOT DISTINCT FROM {equivalent}"));
        let comparisons = comparisons.collect::<Vec<_>>().join(", ");
        for key in ["()", "ROLLUP (value % 3)", "id // 2"] {
            let sql = format!("SELECT DISTINCT {comparisons} FROM (SELECT *, {value} AS x FROM large) GROUP BY {key}");
            for options in [PlanOptions::default(), WIDE_PLAN] {
                assert_eq!(
                    database.run_stages(&sql, options, 1).await?,
                    [vec!["true"; pairs.len()].join(" | ")],
                    "{sql}"
                );
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn distinct_counts_read_their_input_once_beside_any_aggregate() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 30_000, 1 << 40).await?;
    let calls =
        "count(DISTINCT key), count(DISTINCT name || value), median(key), arg_max(name, id), max(key, 2), min(name),
        round(stddev(value), 6), count(*), sum(key), len(list(name)), first(key ORDER BY name, id), bit_xor(key)";
    for key in ["()", "value % 3", "CUBE (value % 3, id % 2)"] {
        let sql = format!("SELECT {calls} FROM large GROUP BY {key}");
        let stages = database.plan_stages(&sql, WIDE_PLAN).await?.describe_stages()?;
        assert!(stages.contains("CountSetsExec") && stages.contains("collapse_run"), "{stages}");
        assert_eq!(database.count_rows(&sql, WIDE_PLAN).await?.scanned, 30_000);
        database.check_query(&sql).await?;
    }
    Ok(())
}

#[tokio::test]
async fn one_task_spills_a_set_that_exceeds_its_memory() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 600_000, 1 << 60).await?;
    database.memory_limit_bytes = 3 << 20;
    for key in ["()", "least(id, 50000)"] {
        let sql = format!("SELECT DISTINCT count(DISTINCT key) = count(key) FROM large GROUP BY {key}");
        assert_eq!(database.run_stages(&sql, create_options(Some(1), None), 1).await?, ["true"]);
    }
    Ok(())
}

#[tokio::test]
async fn quantiles_and_modes_of_a_group_that_exceeds_memory_equal_those_in_memory() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 300_000, 1 << 40).await?;
    let ample_limit_bytes = database.memory_limit_bytes;
    let calls = [
        "median(key), quantile_disc(key / 7, [0, 0.99, 1])",
        "quantile_disc('an identifier ' || key, 0.3), count(DISTINCT key), sum(value)",
        "mode(key % 1000003), mode(key)",
    ];
    for (calls, key) in itertools::iproduct!(calls, ["()", "least(id, 20000)", "ROLLUP (id % 2)"]) {
        let sql = format!("SELECT {calls} FROM large GROUP BY {key} HAVING count(*) > 1 ORDER BY ALL");
        database.memory_limit_bytes = ample_limit_bytes;
        let expected_rows = database.run_stages(&sql, create_options(Some(1), None), 1).await?;
        database.memory_limit_bytes = 4 << 20;
        for options in [create_options(Some(1), None), create_options(Some(3), None)] {
            assert_eq!(database.run_stages(&sql, options, 1).await?, expected_rows, "{sql}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_bucket_that_exceeds_memory_keeps_its_part_of_the_values_of_a_quantile() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("large", 300_000, 1 << 40).await?;
    database.memory_limit_bytes = 6 << 20;
    let sql = "SELECT median(id), count(DISTINCT 'an identifier ' || id), count(DISTINCT id) FROM large";
    for worker_count in [2, 3] {
        let rows = database.run_stages(sql, create_options(Some(worker_count), None), 1).await?;
        assert_eq!(rows, ["149999.5 | 300000 | 300000"]);
    }
    Ok(())
}
