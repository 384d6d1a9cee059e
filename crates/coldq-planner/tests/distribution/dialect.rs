//! Runs the cases in `coldq-sql/tests/dialect/*.cases` as stages, with the workers' operators.
//!
//! A case is `SQL ==> expected`. The expected text is the rows separated by `; `, with their values cast to `VARCHAR`
//! and separated by `, `; or `error: ` and a part of the message. A case that is only an expression is evaluated over
//! the table `sample`, and gives its type and value. The Python suite checks the same files against DuckDB, apart
//! from the cases marked `(extension)`.

use std::path::Path;

use anyhow::{Context, Result, bail};
use coldq_encoding::{convert_batch, get_storage_schema};
use coldq_planner::{PlanOptions, plan_query};
use coldq_sql::{PlannedStatement, SqlOptions, plan_sql};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;

use crate::test_database::{TestDatabase, create_options, format_rows};

const CASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../coldq-sql/tests/dialect");

struct CaseDatabase {
    database: TestDatabase,
    sql_options: SqlOptions,
}

impl CaseDatabase {
    /// Each table has row groups of three rows, so that several tasks read it.
    async fn create() -> Result<Self> {
        let mut cases = Self { database: TestDatabase::new(), sql_options: SqlOptions::default() };
        let script = std::fs::read_to_string(Path::new(CASE_DIRECTORY).join("tables.sql"))?;
        for statement in script.split("\nCREATE TABLE ").skip(1) {
            let (name, query) = statement.split_once(" AS").context("expected `name AS query`")?;
            let batches = cases.run_query(query, PlanOptions::default()).await?;
            let schema = batches[0].schema();
            let rows = convert_batch(&concat_batches(&schema, &batches)?, &get_storage_schema(&schema))?;
            cases.database.add_table(name, &[rows], 3).await?;
            cases.sql_options.original_schemas.insert(name.to_owned(), schema);
        }
        Ok(cases)
    }

    async fn run_query(&self, sql: &str, options: PlanOptions) -> Result<Vec<RecordBatch>> {
        let mut sql_options = self.sql_options.clone();
        let run = async |query| self.database.run_plan(&plan_query(&query, &options).await?, 1).await;
        loop {
            match plan_sql(sql, &self.database.tables, &sql_options)? {
                PlannedStatement::Query(query) => return run(query).await,
                PlannedStatement::PivotValues(query) => sql_options.pivot_values.push(format_rows(&run(query).await?)?),
                PlannedStatement::Explain { .. } => bail!("expected a query, found EXPLAIN"),
            }
        }
    }
}

fn create_case_query(sql: &str) -> String {
    let (setting, sql) = sql.split_at(if sql.starts_with("SET ") || sql.starts_with("CREATE ") {
        sql.rfind("; ").map_or(0, |end| end + 2)
    } else {
        0
    });
    if ["SELECT ", "(SELECT ", "WITH ", "FROM ", "PIVOT ", "UNPIVOT "].iter().any(|start| sql.starts_with(start)) {
        format!("{setting}SELECT COLUMNS(*)::VARCHAR FROM ({sql})")
    } else {
        format!("SELECT typeof(x), x::VARCHAR FROM (SELECT {sql} AS x FROM sample)")
    }
}

async fn check_cases(options: PlanOptions) -> Result<()> {
    let (database, mut failures, mut case_count) = (CaseDatabase::create().await?, Vec::new(), 0);
    for entry in Path::new(CASE_DIRECTORY).read_dir()? {
        let path = entry?.path();
        let text = if path.extension().is_some_and(|name| name == "cases") {
            std::fs::read_to_string(&path)?
        } else {
            continue;
        };
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let (sql, expected) = line.split_once(" ==>").with_context(|| format!("`{line}` has no expected value"))?;
            let expected = expected.trim().trim_start_matches("(extension) ");
            let result = database.run_query(&create_case_query(sql), options).await;
            let actual = result.and_then(|batches| format_rows(&batches));
            let actual = actual.map_or_else(
                |error| format!("error: {}", error.root_cause()),
                |rows| rows.join("; ").replace(" | ", ", "),
            );
            let is_match = match expected.strip_prefix("error: ") {
                Some(message) => actual.starts_with("error: ") && actual.contains(message),
                None => actual.trim() == expected,
            };
            if !is_match {
                failures.push(format!("{sql}\n  expected: {expected}\n  actual:   {actual}"));
            }
            case_count += 1;
        }
    }
    assert!(
        case_count > 0 && failures.is_empty(),
        "{} of {case_count} cases failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
    Ok(())
}

#[tokio::test]
async fn cases_give_their_expected_values_by_default() -> Result<()> {
    check_cases(PlanOptions::default()).await
}

#[tokio::test]
async fn cases_give_their_expected_values_on_several_workers() -> Result<()> {
    check_cases(create_options(Some(3), None)).await
}
