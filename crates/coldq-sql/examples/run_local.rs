//! Runs SQL over local Parquet files in one process, for comparing the dialect and its kernels with DuckDB.
//!
//! Usage: `run_local OUTPUT_FILE NAME=FILE..`. Each line of standard input is a statement. Its result goes to
//! `OUTPUT_FILE` as an Arrow stream, and one line to standard output: `ok PLANNING_SECONDS EXECUTION_SECONDS` or
//! `error MESSAGE`. The tables are held in memory, so the execution time includes no decoding.

use std::fs::File;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use coldq_functions::create_task_context;
use coldq_planner::plan_single_partition;
use coldq_sql::{PlannedStatement, SqlOptions, Tables, plan_sql};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::datasource::MemTable;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use datafusion::physical_plan::{ExecutionPlan, collect, displayable};
use datafusion::prelude::SessionConfig;

/// Rows in memory, with the row count that orders joins.
#[derive(Debug)]
struct LocalTable {
    rows: MemTable,
    row_count: usize,
}

#[async_trait]
impl TableProvider for LocalTable {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn statistics(&self) -> Option<Statistics> {
        Some(Statistics::new_unknown(&self.schema()).with_num_rows(Precision::Inexact(self.row_count)))
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        self.rows.scan(session, projection, filters, limit).await
    }
}

fn load_table(path: &str) -> Result<LocalTable> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?;
    let use_views = |field: &Arc<Field>| match field.data_type() {
        DataType::Utf8 => Field::new(field.name(), DataType::Utf8View, true),
        other => Field::new(field.name(), other.clone(), true),
    };
    let schema = Arc::new(Schema::new(reader.schema().fields().iter().map(use_views).collect::<Vec<_>>()));
    let mut batches = Vec::new();
    for batch in reader.with_batch_size(8192).build()? {
        let batch = batch?;
        let columns =
            batch.columns().iter().zip(schema.fields()).map(|(column, field)| cast(column, field.data_type()));
        batches.push(RecordBatch::try_new(Arc::clone(&schema), columns.collect::<Result<_, _>>()?)?);
    }
    let row_count = batches.iter().map(RecordBatch::num_rows).sum();
    Ok(LocalTable { rows: MemTable::try_new(schema, vec![batches])?, row_count })
}

async fn run_statement(sql: &str, tables: &Tables, output_path: &str) -> Result<String> {
    let start = Instant::now();
    let query = match plan_sql(sql, tables, &SqlOptions::default())? {
        PlannedStatement::Query(query) => query,
        PlannedStatement::PivotValues(_) => bail!("PIVOT needs a list of values here"),
        PlannedStatement::Explain { query, .. } => {
            return Ok(format!("plan {}", displayable(&*plan_single_partition(&query).await?).indent(false)));
        }
    };
    let plan = plan_single_partition(&query).await?;
    let planning_time = start.elapsed();
    let fields = plan.schema().fields().clone();
    let fields =
        fields.iter().zip(&query.column_names).map(|(field, name)| Field::new(name, field.data_type().clone(), true));
    let mut writer = StreamWriter::try_new(File::create(output_path)?, &Schema::new(fields.collect::<Vec<_>>()))?;
    let context = create_task_context(SessionConfig::new(), Arc::default(), &query.time_zone);
    let start = Instant::now();
    let batches = collect(plan, context).await?;
    let execution_time = start.elapsed();
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    writer.finish()?;
    Ok(format!("ok {} {}", planning_time.as_secs_f64(), execution_time.as_secs_f64()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let output_path = arguments.next().context("usage: run_local OUTPUT_FILE NAME=FILE..")?;
    let mut tables = Tables::new();
    for argument in arguments {
        let (name, path) = argument.split_once('=').context("expected NAME=FILE")?;
        tables.insert(name.to_owned(), Arc::new(load_table(path)?));
    }
    for sql in std::io::stdin().lines() {
        let report = run_statement(&sql?.replace('\r', "\n"), &tables, &output_path).await;
        println!("{}", report.unwrap_or_else(|error| format!("error {error}")).replace('\n', "\r"));
    }
    Ok(())
}
