//! Parquet tables in a store in memory, and the comparison of distributed with undivided plans.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use coldq_aws::{InMemoryStore, ObjectLocation, ObjectStore, PutMode};
use coldq_functions::create_task_context;
use coldq_planner::{CostModel, DistributedPlan, PlanOptions, plan_query, plan_single_partition};
use coldq_scan::ParquetTable;
use coldq_sql::{PlannedQuery, PlannedStatement, SqlOptions, Tables, plan_sql};
use coldq_worker::PlanExecutor;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionConfig;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::declared_partitioning::{DECLARATIONS, mark_fragment};
use crate::declared_properties::VERIFYING_SPECIALIZER;
use crate::graph_runner::{RowCounts, run_graph};

/// With a `worker_count`, stages cost so little that small tables get the plans of large ones.
pub const fn create_options(worker_count: Option<u32>, exchange_levels: Option<u32>) -> PlanOptions {
    let cost_model = match worker_count {
        Some(_) => CostModel { stage_latency_seconds: 4e-6, ..CostModel::DEFAULT },
        None => CostModel::DEFAULT,
    };
    PlanOptions { worker_count, exchange_levels, cost_model, measures_sort_input: false, inspect_fragment: None }
}

pub struct TestDatabase {
    store: Arc<dyn ObjectStore>,
    pub tables: Tables,
    pub memory_limit_bytes: usize,
}

impl TestDatabase {
    pub fn new() -> Self {
        Self { store: Arc::new(InMemoryStore::new()), tables: Tables::new(), memory_limit_bytes: 500 << 20 }
    }

    /// Adds a table with one file for each of `batches`.
    pub async fn add_table(&mut self, name: &str, batches: &[RecordBatch], row_group_size: usize) -> Result<()> {
        let mut keys = Vec::new();
        for (file_index, batch) in batches.iter().enumerate() {
            let properties = WriterProperties::builder().set_max_row_group_row_count(Some(row_group_size)).build();
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?;
            writer.write(batch)?;
            let location = ObjectLocation::new("tables", format!("{name}/{file_index:04}.parquet"));
            self.store.put_object(&location, vec![writer.into_inner()?.into()], PutMode::Create).await?;
            keys.push(location.key);
        }
        let table =
            ParquetTable::open_objects(Arc::clone(&self.store), name, "tables", &keys, batches[0].schema_ref()).await?;
        self.tables.insert(name.to_owned(), Arc::new(table));
        Ok(())
    }

    /// Adds a table with a unique `id`, a `key` below `key_count`, a `name` and a `value`. All but `id` have NULLs.
    pub async fn add_random_table(&mut self, name: &str, row_count: usize, key_count: i64) -> Result<()> {
        let mut random = StdRng::seed_from_u64(row_count as u64);
        let mut draw_values = |value_count: i64| -> Int64Array {
            (0..row_count).map(|_| random.random_bool(0.95).then(|| random.random_range(0..value_count))).collect()
        };
        let names: StringArray = draw_values(7).iter().map(|index| Some("name".repeat(index? as usize))).collect();
        let columns: [(&str, ArrayRef); 4] = [
            ("id", Arc::new(Int64Array::from_iter_values(0..row_count as i64))),
            ("key", Arc::new(draw_values(key_count))),
            ("name", Arc::new(names)),
            ("value", Arc::new(draw_values(1000))),
        ];
        let batch = RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))?;
        let files = [batch.slice(0, row_count / 3), batch.slice(row_count / 3, row_count - row_count / 3)];
        self.add_table(name, &files, (row_count / 20).max(1)).await
    }

    fn bind_query(&self, sql: &str) -> Result<PlannedQuery> {
        match plan_sql(sql, &self.tables, &SqlOptions::default())? {
            PlannedStatement::Query(query) => Ok(query),
            statement => bail!("expected a query, not {statement:?}"),
        }
    }

    pub async fn plan_stages(&self, sql: &str, options: PlanOptions) -> Result<DistributedPlan> {
        Ok(plan_query(&self.bind_query(sql)?, &options).await?)
    }

    /// Runs the stages of `sql`, verifies the properties that they declare, and returns the rows as text.
    pub async fn run_stages(&self, sql: &str, options: PlanOptions, piece_count: u32) -> Result<Vec<String>> {
        let options = PlanOptions { inspect_fragment: options.inspect_fragment.or(Some(mark_fragment)), ..options };
        let run = async { format_rows(&self.run_plan(&self.plan_stages(sql, options).await?, piece_count).await?) };
        DECLARATIONS.scope(Default::default(), run).await
    }

    pub async fn run_plan(&self, plan: &DistributedPlan, piece_count: u32) -> Result<Vec<RecordBatch>> {
        let executor = PlanExecutor::new(Arc::clone(&self.store), self.memory_limit_bytes)?
            .with_specializer(VERIFYING_SPECIALIZER);
        Ok(run_graph(plan.get_graph(), &executor, piece_count)
            .await
            .with_context(|| plan.describe_stages().unwrap())?
            .0)
    }

    /// Runs the stages of `sql` and returns how many rows they scan and exchange.
    pub async fn count_rows(&self, sql: &str, options: PlanOptions) -> Result<RowCounts> {
        self.count_plan_rows(&self.plan_stages(sql, options).await?, 1).await
    }

    pub async fn count_plan_rows(&self, plan: &DistributedPlan, piece_count: u32) -> Result<RowCounts> {
        let executor = PlanExecutor::new(Arc::clone(&self.store), self.memory_limit_bytes)?;
        Ok(run_graph(plan.get_graph(), &executor, piece_count).await?.1)
    }

    /// Checks that `sql` gives the rows of its undivided plan at several widths and exchange levels, in the same order
    /// if it ends with the comment `-- ordered`.
    pub async fn check_query(&self, sql: &str) -> Result<()> {
        let sort_unless_ordered = |mut rows: Vec<String>| {
            if !sql.ends_with("-- ordered") {
                rows.sort();
            }
            rows
        };
        let context = create_task_context(SessionConfig::new(), Arc::default(), "UTC");
        let query = self.bind_query(sql).with_context(|| sql.to_owned())?;
        let expected_rows =
            sort_unless_ordered(format_rows(&collect(plan_single_partition(&query).await?, context).await?)?);
        let configurations = [
            (None, None, 1),
            (Some(1), None, 2),
            (Some(2), Some(1), 1),
            (Some(7), Some(2), 3),
            (Some(30), Some(3), 1),
            (Some(70), None, 1),
        ];
        for (worker_count, exchange_levels, piece_count) in configurations {
            let options = create_options(worker_count, exchange_levels);
            let description = format!("{sql}\n{options:?}, piece_count={piece_count}");
            let rows =
                sort_unless_ordered(self.run_stages(sql, options, piece_count).await.context(description.clone())?);
            let difference = std::iter::zip(&rows, &expected_rows).find(|(row, expected_row)| row != expected_row);
            ensure!(
                rows == expected_rows,
                "{description}\nrow_count={}, expected {}; first difference: {difference:?}\n{}",
                rows.len(),
                expected_rows.len(),
                self.plan_stages(sql, options).await?.describe_stages()?
            );
        }
        Ok(())
    }
}

pub fn format_rows(batches: &[RecordBatch]) -> Result<Vec<String>> {
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let formatters: Vec<_> =
            batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options)).collect::<Result<_, _>>()?;
        let format_row =
            |row_index| formatters.iter().map(|formatter| formatter.value(row_index).to_string()).collect::<Vec<_>>();
        rows.extend((0..batch.num_rows()).map(|row_index| format_row(row_index).join(" | ")));
    }
    Ok(rows)
}
