//! Tests the statement-level API. `coldq-planner` runs the cases in `dialect/*.cases`.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use coldq_functions::create_task_context;
use coldq_planner::plan_single_partition;
use coldq_sql::{PlannedQuery, PlannedStatement, SqlOptions, Tables, plan_sql};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::ScalarValue;
use datafusion::datasource::MemTable;
use datafusion::physical_plan::{collect, displayable};
use datafusion::prelude::SessionConfig;
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
use itertools::Itertools;

async fn plan_query(sql: &str, tables: &Tables, options: &SqlOptions) -> Result<PlannedQuery> {
    match plan_sql(sql, tables, options)? {
        PlannedStatement::Query(query) => Ok(query),
        PlannedStatement::PivotValues(query) => {
            let (values, mut options) = (execute_query(query).await?, options.clone());
            options.pivot_values.push(values.column(0).as_string_view().iter().flatten().map(str::to_owned).collect());
            Box::pin(plan_query(sql, tables, &options)).await
        }
        PlannedStatement::Explain { .. } => bail!("expected a query, found EXPLAIN"),
    }
}

async fn run_query(sql: &str, tables: &Tables, options: &SqlOptions) -> Result<RecordBatch> {
    execute_query(plan_query(sql, tables, options).await?).await
}

/// Runs a query as a worker would: from its serialized plan. ASOF joins and materialized or recursive
/// common table expressions
/// are serialized by the distributed planner instead.
async fn execute_query(query: PlannedQuery) -> Result<RecordBatch> {
    let mut plan = plan_single_partition(&query).await?;
    let PlannedQuery { column_names, time_zone, .. } = query;
    let context = create_task_context(SessionConfig::new(), Arc::default(), &time_zone);
    let description = displayable(&*plan).indent(false).to_string();
    if !["AsofJoin", "MaterializedCte", "RecursiveQuery"].iter().any(|name| description.contains(name)) {
        plan = physical_plan_from_bytes(&physical_plan_to_bytes(plan)?, &context)?;
    }
    let batch = concat_batches(&plan.schema(), &collect(plan, context).await?)?;
    let fields = column_names
        .iter()
        .zip(batch.columns())
        .map(|(name, column)| Field::new(name, column.data_type().clone(), true));
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields.collect_vec())), batch.columns().to_vec())?)
}

fn format_rows(batch: &RecordBatch) -> Result<String> {
    let options = FormatOptions::new().with_null("NULL");
    let formatters: Vec<_> =
        batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options)).try_collect()?;
    Ok((0..batch.num_rows()).map(|row| formatters.iter().map(|column| column.value(row)).join(", ")).join("; "))
}

/// Each table has batches of three rows, so that operators carry state between batches.
async fn create_tables() -> Result<Tables> {
    let mut tables = Tables::new();
    for statement in include_str!("dialect/tables.sql").split("\nCREATE TABLE ").skip(1) {
        let (name, query) = statement.split_once(" AS").context("expected `name AS query`")?;
        let rows = run_query(query, &tables, &SqlOptions::default()).await?;
        let batches = (0..rows.num_rows()).step_by(3).map(|start| rows.slice(start, 3.min(rows.num_rows() - start)));
        tables.insert(name.to_owned(), Arc::new(MemTable::try_new(rows.schema(), vec![batches.collect()])?));
    }
    Ok(tables)
}

#[tokio::test]
async fn result_columns_have_duckdb_names() -> Result<()> {
    let sql = "SELECT VENUE, t.id, id, id + 1, count(*), SUM(size), first(price ORDER BY ts), id::INT, 'a', \
        substring(symbol FROM 2), id::NUMERIC(9,2) FROM trades t GROUP BY ALL";

    let query = plan_query(sql, &create_tables().await?, &SqlOptions::default()).await?;

    let expected_names = [
        "Venue",
        "id",
        "id",
        "(id + 1)",
        "count_star()",
        "sum(size)",
        "\"first\"(price ORDER BY ts)",
        "CAST(id AS INTEGER)",
        "'a'",
        "\"substring\"(symbol, 2)",
        "CAST(id AS DECIMAL(9, 2))",
    ];
    assert_eq!(query.column_names, expected_names);
    Ok(())
}

#[tokio::test]
async fn statements_other_than_queries_are_answered_or_refused() -> Result<()> {
    let (tables, options) = (create_tables().await?, SqlOptions::default());
    for (sql, expected_rows) in [
        ("\u{feff}-- comment\r\nSELECT /* nested /* comment */ */ 1;\r\n;", "1"),
        ("SELECT count(*) FROM trades -- comment\rWHERE id < 3\r", "2"),
        ("SELECT 1 IN ((SELECT 1)), 2 IN ((SELECT 1) + 1), 3 IN ((SELECT 1) UNION SELECT 3)", "true, true, true"),
        (
            "SET VARIABLE Last = (SELECT max(id) FROM trades); SELECT getvariable('last') - 1, getvariable('x')",
            "7, NULL",
        ),
        ("CREATE MACRO vwap(p, size) AS sum(p * size) / sum(size); SELECT vwap(id, 2) FROM trades", "4.5"),
        (
            "CREATE OR REPLACE TEMP TABLE a AS FROM trades WHERE id < 4; CREATE TEMP VIEW b AS SELECT id AS n FROM a; \
             SELECT count(*), sum(n) FROM a, b",
            "9, 18",
        ),
        ("SET threads = 4; CREATE MACRO f(x, y := 10) AS x * y; SELECT f(2), f(2, y := 3), f(2, 4)", "20, 6, 8"),
        ("CREATE MACRO early(n) AS TABLE FROM trades WHERE id < n; SELECT count(early.id) FROM early(2 + 2)", "3"),
        ("\u{feff}INSTALL httpfs; LOAD 'httpfs';\n\u{feff}SELECT\u{200b}1 +\u{a0}1", "2"),
        (&format!("SELECT {}1{}", "1 IN ((SELECT ".repeat(30), "))".repeat(30)), "true"),
        ("SHOW TABLES", "quotes; sample; symbols; trades"),
        ("DESCRIBE SELECT 1.5 AS x", "x, DECIMAL(2,1), YES, NULL, NULL, NULL"),
        (
            "DESCRIBE Symbols",
            "symbol, VARCHAR, YES, NULL, NULL, NULL; sector, VARCHAR, YES, NULL, NULL, NULL; lot, INTEGER, YES, NULL, NULL, NULL",
        ),
    ] {
        assert_eq!(format_rows(&run_query(sql, &tables, &options).await?)?, expected_rows, "{sql}");
    }
    let explanation = plan_sql("EXPLAIN ANALYZE FROM trades", &tables, &options)?;
    assert!(matches!(explanation, PlannedStatement::Explain { is_analyze: true, .. }));
    for (sql, expected_message) in [
        ("", "no statement"),
        ("LOAD spatial; SELECT 1", "extension `spatial`"),
        ("SELECT prise FROM trades", "the closest name is `price`"),
        ("SELECT avgg(price) FROM trades", "the closest name is `avg`"),
        ("SELECT lenght(symbol) FROM trades", "the closest name is `length`"),
        ("FROM trade", "the closest name is `trades`"),
        ("DELETE FROM trades", "DELETE"),
        ("SET default_order = 'DESC'; SELECT 1", "SET TimeZone"),
        ("CREATE OR REPLACE VIEW a AS SELECT 1; FROM a", "CREATE TEMP TABLE"),
        ("CREATE MACRO f(x) AS TABLE FROM f(x); FROM f(1)", "limit of 100 nested macros"),
        ("CREATE MACRO f(x, y := 1) AS x + y; SELECT f(1, z := 2)", "no remaining parameter `z`"),
        ("SET TimeZone = 'Nowhere'; SELECT 1", "unknown time zone"),
        ("CREATE TABLE a AS SELECT 1; FROM a", "CREATE TEMP TABLE"),
        ("SET VARIABLE a = 1; SET VARIABLE a = 2; SELECT 1", "defined twice"),
        ("CREATE MACRO f(x) AS f(x) + 1; SELECT f(1)", "limit of 100 nested macros"),
        ("SELECT 1 +", "syntax error"),
    ] {
        let error = plan_sql(sql, &tables, &options).expect_err(sql).to_string();
        assert!(error.contains(expected_message), "{sql}: {error}");
    }
    Ok(())
}

#[tokio::test]
async fn parameters_are_values_and_never_sql() -> Result<()> {
    let options = SqlOptions {
        positional_parameters: vec![ScalarValue::from("2026-01-06"), ScalarValue::from("' OR true --")],
        named_parameters: [("row_count".to_owned(), ScalarValue::from(1_i64))].into(),
        ..Default::default()
    };
    let tables = create_tables().await?;

    let rows =
        run_query("SELECT id FROM trades WHERE ts >= ? OR symbol = ? LIMIT $row_count + 1", &tables, &options).await?;

    assert_eq!(format_rows(&rows)?, "7");
    assert!(
        run_query("SELECT $3", &tables, &options)
            .await
            .is_err_and(|error| error.to_string().contains("$3 has no value"))
    );
    Ok(())
}

#[tokio::test]
async fn statements_past_the_limits_are_refused() -> Result<()> {
    let doubling_tables =
        (1..40).map(|index| format!(", t{index} AS (SELECT a.x FROM t{0} a, t{0} b)", index - 1)).join("");
    for sql in [
        format!("SELECT '{}'", "x".repeat(1 << 20)),
        format!("SELECT {}1{}", "(".repeat(5000), ")".repeat(5000)),
        format!("SELECT {}1", "- ".repeat(5000)),
        format!("SELECT 1{}", " + 1".repeat(100_000)),
        format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(5000)),
        format!("SELECT 1 FROM range(1){}", ", range(1)".repeat(5000)),
        format!("SELECT {}random(){}", "nullif(".repeat(60), ", 1)".repeat(60)),
        format!("SELECT {}1{}", "CASE WHEN true THEN ".repeat(5000), " END".repeat(5000)),
        format!("SELECT NULL::INTEGER{}", "[]".repeat(100_000)),
        format!("SELECT (1{0}) = (1{0})", ", 1".repeat(20_000)),
        format!("{}SELECT 1{}", "SELECT *, * FROM (".repeat(30), ")".repeat(30)),
        format!("SELECT 1 AS x ORDER BY x{}", ", x".repeat(20_000)),
        format!("SELECT 1{}", ", (SELECT 1)".repeat(2000)),
        format!(
            "SELECT {} FROM range(1)",
            (0..100).map(|index| format!("rank() OVER (ORDER BY range + {index})")).join(", ")
        ),
        format!("SELECT {}1{}", "list_reduce([1], lambda a, b: 0.5 + ".repeat(40), ")".repeat(40)),
        format!("WITH t0 AS (SELECT 1 AS x){doubling_tables} FROM t39"),
    ] {
        let error = plan_sql(&sql, &Tables::new(), &SqlOptions::default()).expect_err(&sql[..40]).to_string();
        assert!(error.contains("limit"), "{}: {error}", &sql[..40]);
    }
    Ok(())
}

#[tokio::test]
async fn columns_are_compared_with_constants_without_a_cast() -> Result<()> {
    let sql = "SELECT id FROM trades WHERE ts >= DATE '2026-01-05' AND ts < '2026-01-07' AND price > 10.5 AND size < 1e3::BIGINT AND id IN (1.0, 2)";

    let query = plan_query(sql, &create_tables().await?, &SqlOptions::default()).await?;

    let description = displayable(&*plan_single_partition(&query).await?).indent(false).to_string();
    assert!(description.contains("FilterExec") && !description.to_lowercase().contains("cast"), "{description}");
    Ok(())
}

#[tokio::test]
async fn equalities_of_a_correlated_subquery_limit_its_inequality_join() -> Result<()> {
    let sql = "SELECT (SELECT max(bid) FROM quotes q WHERE q.symbol = t.symbol AND q.ts <= t.ts) FROM trades t";

    let query = plan_query(sql, &create_tables().await?, &SqlOptions::default()).await?;

    let description = displayable(&*plan_single_partition(&query).await?).indent(false).to_string();
    assert!(description.contains("HashJoin") && !description.contains("NestedLoopJoin"), "{description}");
    Ok(())
}
