//! Statements whose planning must stay small, and rewrites that must not happen.

use anyhow::Result;
use coldq_planner::PlanOptions;

use crate::test_database::TestDatabase;

#[tokio::test]
async fn nested_and_volatile_expressions_have_small_plans() -> Result<()> {
    let mut database = TestDatabase::new();
    database.add_random_table("t0", 100, 10).await?;
    let nest_query =
        |query: &str| (0..40).fold("t0".to_owned(), |input, _| format!("({})", query.replace("{}", &input)));
    for input in [
        nest_query("SELECT CASE WHEN id > 5 THEN id - 1 ELSE id END AS id FROM {}"),
        nest_query("SELECT id + id % 2 AS id FROM {} GROUP BY 1"),
        nest_query("SELECT id + id % 2 AS id FROM {} WHERE id <> 7 ORDER BY 1 LIMIT 90"),
        nest_query("SELECT max(id) OVER (PARTITION BY id) + id % 2 AS id FROM {}"),
        nest_query("SELECT a.id + a.id % 2 AS id FROM {} a JOIN t0 USING (id)"),
        "(SELECT (id + 1) * random() AS id FROM t0)".to_owned(),
        "(SELECT length(repeat('ab', (100 - id) * 10000000)) AS id FROM t0)".to_owned(),
    ] {
        let plan = database.plan_stages(&format!("FROM {input} WHERE id > 0"), PlanOptions::default()).await?;
        let text_length = plan.describe_stages()?.len();
        assert!(text_length < 200_000, "text_length={text_length}: {}", &input[..50]);
    }
    Ok(())
}

#[tokio::test]
async fn a_filter_that_distinguishes_equal_keys_stays_on_its_own_rows() -> Result<()> {
    let tables = "WITH a(f, t) AS (VALUES ('-0'::DOUBLE, 1), (0, 2)), b(f, t) AS (VALUES (0::DOUBLE, 0))";
    for (query, expected_row) in [
        ("SELECT count(*) FROM a JOIN b ON a.f = b.f WHERE signbit(a.f)", "1"),
        ("SELECT count(b.f) FROM a LEFT JOIN b ON a.f = b.f AND signbit(a.f)", "1"),
        ("SELECT count(*) FROM a ASOF JOIN b ON a.f = b.f AND a.t >= b.t WHERE signbit(a.f)", "1"),
        ("SELECT n FROM (SELECT f, count(*) OVER (PARTITION BY f) AS n FROM a) WHERE signbit(f)", "2"),
    ] {
        let rows = TestDatabase::new().run_stages(&format!("{tables} {query}"), PlanOptions::default(), 1).await?;
        assert_eq!(rows, [expected_row], "{query}");
    }
    Ok(())
}
