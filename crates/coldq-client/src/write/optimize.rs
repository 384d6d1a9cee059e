//! `table optimize`: replaces a table's files by sorted and compacted copies.
//!
//! Each unit of files is one write and one dataset version. A write's record holds its order, so a later run skips the
//! units that are done, whether an earlier run was interrupted or the table has grown.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::DataType;
use coldq_catalog::{CatalogError, DataFile, DatasetVersion, TableFiles, TableOrder, TableRecord, WriteRecord};
use coldq_write::FileSink;
use futures::TryStreamExt;
use itertools::Itertools;

use super::label_query;
use super::optimize_compactions::{
    Compaction, CompactionFinder, MAX_COMPACTION_AGE, MAX_COMPARED_COLUMN_COUNT, create_contained_files_query,
};
use super::optimize_overlaps::OverlapFinder;
use super::optimize_units::divide_into_units;
use crate::session::text::quote_name;
use crate::{Change, ClientError, Connection, PreparedStatement, QueryOptions, QueryResult, QueryWatcher, Result};

/// Each task writes its own files, so it gets as many rows as it can sort in memory: this many values take about 700 MB.
const TASK_VALUE_COUNT: u64 = 40_000_000;
/// Bounds the rows of a task whose values are long.
const TASK_INPUT_BYTES: u64 = 128 << 20;
/// The overlap query has one group for each distinct row.
const TASK_GROUP_COUNT: u64 = 10_000_000;

pub struct TableOptimizer<'a> {
    pub connection: &'a Connection,
    pub table_name: &'a str,
    pub order: TableOrder,
    /// The timeout and the cost limit apply to each step.
    pub options: QueryOptions,
    /// What all further steps together may cost.
    pub remaining_dollars: Cell<f64>,
    pub watcher: &'a QueryWatcher,
}

/// The planned rewrite of one unit.
pub struct OptimizeStep<'a> {
    pub statement: PreparedStatement,
    pub input_files: Vec<DataFile>,
    sink: FileSink,
    record: WriteRecord,
    table: Arc<TableRecord>,
    files: &'a TableFiles<'a>,
    sql: String,
    /// Has `table` under the name of the optimized table.
    version: DatasetVersion,
    compaction: Option<Compaction>,
    overlap_finder: Option<OverlapFinder<'a>>,
    options: QueryOptions,
}

fn find_column(table: &TableRecord, name: &str) -> Result<usize> {
    table.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name.trim())).ok_or_else(|| {
        let names = table.columns.iter().map(|column| &column.name).join(", ");
        ClientError::Planning(format!("the table has no column `{name}`; its columns are: {names}"))
    })
}

fn choose_task_count(input: &TableRecord) -> u64 {
    let value_count = input.get_row_count() * input.columns.len() as u64;
    value_count.div_ceil(TASK_VALUE_COUNT).max(input.byte_count.div_ceil(TASK_INPUT_BYTES))
}

impl Connection {
    fn with_max_task_count(&self, task_count: u64) -> Self {
        let mut connection = self.clone();
        let max_task_count = &mut connection.cost_model.max_task_count;
        *max_task_count = task_count.min((*max_task_count).into()) as u32;
        connection
    }

    /// Returns a sink for rows that `table` has already, which must not be refused for other text in a UUID column.
    pub(super) fn create_copy_sink(&self, table: &TableRecord) -> FileSink {
        FileSink { text_leaf_indices: table.list_text_leaf_indices(), ..self.create_file_sink() }
    }

    /// Returns the query and the sink that write the rows of `source`, which has the columns of `table`, in `order`.
    pub(super) fn create_sorted_query(
        &self,
        source: &str,
        table: &TableRecord,
        order: &TableOrder,
    ) -> Result<(String, FileSink)> {
        let mut sink = FileSink { sort_columns: order.sort_columns.clone(), ..self.create_copy_sink(table) };
        let mut select_list = "*".to_owned();
        for name in &order.partition_columns {
            let mut key_name = name.clone();
            if matches!(table.columns[find_column(table, name)?].data_type, DataType::Timestamp(..)) {
                key_name = coldq_catalog::TableColumn::create_unused_name(&table.columns, &format!("{name}#date"));
                select_list += &format!(", {}::DATE AS {}", quote_name(name), quote_name(&key_name));
                sink.omitted_columns.push(key_name.clone());
            }
            sink.partition_columns.push(key_name);
        }
        let keys = sink.partition_columns.iter().chain(&order.sort_columns).map(|name| quote_name(name)).join(", ");
        Ok((format!("SELECT {select_list} FROM {source} ORDER BY {keys}"), sink))
    }
}

impl TableOptimizer<'_> {
    /// Plans a step for each unit that is not in order yet, and passes it to `visit_step` with the number of steps.
    /// Returns the number of the dataset version on which the steps were planned.
    pub async fn visit_steps<E: From<ClientError>>(
        &self,
        mut visit_step: impl AsyncFnMut(OptimizeStep<'_>, usize) -> std::result::Result<(), E>,
    ) -> std::result::Result<u64, E> {
        let deadline = self.options.create_deadline(self.watcher);
        let catalog = self.connection.get_catalog().with_deadline(deadline.clone());
        let version = catalog.load_version(None).await.map_err(ClientError::from)?;
        let find_units = async {
            let table = version.find_table(self.table_name);
            let table = table.ok_or_else(|| CatalogError::TableNotFound(self.table_name.into()))?;
            let find_columns =
                |names: &[String]| names.iter().map(|name| find_column(table, name)).collect::<Result<Vec<_>>>();
            let (partition_indices, sort_indices) =
                (find_columns(&self.order.partition_columns)?, find_columns(&self.order.sort_columns)?);
            let [partition_columns, sort_columns] = [&partition_indices, &sort_indices]
                .map(|indices| indices.iter().map(|&index| table.columns[index].name.clone()).collect());
            let order = TableOrder { partition_columns, sort_columns };
            let files = catalog.load_files(table, &partition_indices[..partition_indices.len().min(1)]).await?;
            files.check_value_traits()?;
            let mut units = divide_into_units(&files)?;
            units.retain(|unit| {
                let write = files.find_write(&unit[0]).filter(|write| write.order.as_ref() == Some(&order));
                !write.is_some_and(|write| unit.iter().all(|file| write.file_urls.contains(&file.key)))
            });
            let compactions = self.find_compactions(table, &files, &units).await?;
            Result::Ok((order, files, std::iter::zip(units, compactions).collect_vec()))
        };
        let (order, files, units) = deadline.run_step(find_units).await?;
        let step_count = units.len();
        for (unit, compaction) in units {
            visit_step(self.plan_step(version.clone(), &files, unit, compaction, &order).await?, step_count).await?;
        }
        Ok(version.number)
    }

    /// Returns for each unit the files that may hold the same rows. Fails if an original no longer exists.
    async fn find_compactions(
        &self,
        table: &TableRecord,
        files: &TableFiles<'_>,
        units: &[Vec<DataFile>],
    ) -> Result<Vec<Option<Compaction>>> {
        let (catalog, clock) = (self.connection.get_catalog(), &self.connection.cloud.store_clock);
        let originals = files.list_originals(units.iter().flatten()).await?.into_iter();
        let ages: HashMap<_, _> =
            originals.map(|object| (object.key, clock.get_time_since(object.modified_unix_ms))).collect();
        let column_indices = (0..table.columns.len().min(MAX_COMPARED_COLUMN_COUNT)).collect_vec();
        let files = catalog.load_files(table, &column_indices).await?;
        let finder = CompactionFinder::new(&files, &table.columns)?;
        let find_compaction =
            |unit: &Vec<DataFile>| Ok(finder.find_compaction(unit, &files.list_copied_originals(unit.iter())?, &ages));
        units.iter().map(find_compaction).collect()
    }

    /// Returns the options with a cost limit of at most `remaining_dollars`.
    fn limit_options(&self) -> QueryOptions {
        let max_cost_dollars = self.options.max_cost_dollars.min(self.remaining_dollars.get().max(0.0));
        QueryOptions { max_cost_dollars, ..self.options.clone() }
    }

    fn record_cost(&self, result: &QueryResult) {
        self.remaining_dollars.update(|dollars| dollars - result.report.statistics.cost_dollars);
    }

    /// Prepares `sql`, which reads only `tables`.
    async fn prepare_comparison(
        &self,
        connection: &Connection,
        sql: &str,
        tables: &[(&str, &Arc<TableRecord>)],
        version_number: u64,
        options: &QueryOptions,
    ) -> Result<PreparedStatement> {
        let mut version = DatasetVersion::default();
        version.number = version_number;
        tables.iter().for_each(|(name, table)| version.insert_table(name, Arc::clone(table)));
        let sql = label_query("table optimize", sql);
        connection.prepare_query(&sql, options, Some(&version), None, self.watcher).await
    }

    /// Prepares the query of `finder` for about as many tasks as the sort has, since more would shuffle every row.
    async fn prepare_overlap_query(
        &self,
        finder: &OverlapFinder<'_>,
        version_number: u64,
        options: &QueryOptions,
    ) -> Result<PreparedStatement> {
        let task_count = choose_task_count(&finder.table).max(finder.table.get_row_count().div_ceil(TASK_GROUP_COUNT));
        let (connection, tables) = (self.connection.with_max_task_count(task_count), [("inputs", &finder.table)]);
        self.prepare_comparison(&connection, &finder.create_query(), &tables, version_number, options).await
    }

    /// Returns true if `inputs_query`, which reads `inputs` and `outputs`, has all rows of `outputs`.
    async fn has_all_rows(
        &self,
        step: &OptimizeStep<'_>,
        inputs_query: &str,
        inputs: TableRecord,
        outputs: &Arc<TableRecord>,
    ) -> Result<bool> {
        let sql = format!("SELECT 1 FROM (FROM outputs EXCEPT ALL {inputs_query}) LIMIT 1");
        let tables = [("outputs", outputs), ("inputs", &Arc::new(inputs))];
        let statement =
            self.prepare_comparison(self.connection, &sql, &tables, step.version.number, &self.limit_options()).await?;
        let result = statement.run_query(self.watcher).await?;
        self.record_cost(&result);
        let batches: Vec<_> = result.read_batches()?.1.try_collect().await?;
        Ok(batches.iter().all(|batch| batch.num_rows() == 0))
    }

    /// Fails if possible inputs of a compaction in `step` have all rows of its outputs, and each has no other row.
    async fn refuse_compaction(&self, step: &OptimizeStep<'_>) -> Result<()> {
        let Some(Compaction { output_keys, input_keys }) = &step.compaction else { return Ok(()) };
        let deadline = self.options.create_deadline(self.watcher);
        let outputs = Arc::new(deadline.run_step(step.files.select_files(output_keys)).await?);
        let inputs = deadline.run_step(step.files.select_files(input_keys)).await?;
        let mut is_repeated = self.has_all_rows(step, "FROM inputs", inputs, &outputs).await?;
        if is_repeated && let Some(originals) = deadline.run_step(step.files.select_originals(input_keys)).await? {
            is_repeated = self.has_all_rows(step, &create_contained_files_query(&outputs), originals, &outputs).await?;
        }
        match output_keys.iter().min().filter(|_| is_repeated) {
            None => Ok(()),
            Some(key) => Err(ClientError::Planning(format!(
                "`{key}` repeats the rows of other files, as in an unfinished compaction, and a copy would keep them \
                 twice; refresh the table once those are deleted, or optimize it when the file is {} hours old",
                MAX_COMPACTION_AGE.as_secs() / 3600
            ))),
        }
    }

    async fn prepare_sort(
        &self,
        sql: &str,
        version: &DatasetVersion,
        sink: &FileSink,
        options: &QueryOptions,
    ) -> Result<PreparedStatement> {
        let table = version.find_table(self.table_name).expect("a step's version has its input");
        let connection = self.connection.with_max_task_count(choose_task_count(table));
        connection.prepare_query(sql, options, Some(version), Some(sink), self.watcher).await
    }

    async fn plan_step<'f>(
        &self,
        mut version: DatasetVersion,
        files: &'f TableFiles<'f>,
        input_files: Vec<DataFile>,
        compaction: Option<Compaction>,
        order: &TableOrder,
    ) -> Result<OptimizeStep<'f>> {
        let options = QueryOptions { start_time: Some(Instant::now()), ..self.limit_options() };
        let keys = input_files.iter().map(|file| file.key.clone()).collect();
        let table = options.create_deadline(self.watcher).run_step(files.select_files(&keys)).await?;
        let catalog = self.connection.get_catalog();
        let overlap_finder =
            options.create_deadline(self.watcher).run_step(OverlapFinder::new(&catalog, files, &input_files)).await?;
        let record = files.describe_copy(&table, order.clone()).await?;
        let (query, sink) = self.connection.create_sorted_query(&quote_name(self.table_name), &table, order)?;
        let (sql, table) = (label_query("table optimize", &query), Arc::new(table));
        version.insert_table(self.table_name, Arc::clone(&table));
        let statement = self.prepare_sort(&sql, &version, &sink, &options).await?;
        Ok(OptimizeStep {
            statement,
            input_files,
            sink,
            record,
            table,
            files,
            sql,
            version,
            compaction,
            overlap_finder,
            options,
        })
    }

    /// Returns the estimated cost of the query that finds the files of `step` with a row in common.
    pub async fn estimate_comparison_dollars(&self, step: &OptimizeStep<'_>) -> Result<f64> {
        let Some(finder) = &step.overlap_finder else { return Ok(0.0) };
        Ok(self.prepare_overlap_query(finder, step.version.number, &step.options).await?.estimate_cost_dollars())
    }

    /// Writes the copy, and commits it unless one of the step's files has left the table meanwhile.
    pub async fn run_step(&self, mut step: OptimizeStep<'_>) -> Result<Change> {
        self.refuse_compaction(&step).await?;
        let max_cost_dollars = self.limit_options().max_cost_dollars;
        if max_cost_dollars < step.options.max_cost_dollars {
            // Those queries have lowered `remaining_dollars`, and a prepared statement has its cost limit.
            step.options.max_cost_dollars = max_cost_dollars;
            step.statement = self.prepare_sort(&step.sql, &step.version, &step.sink, &step.options).await?;
        }
        let mut write = self.connection.run_write(step.statement, step.sink, self.watcher).await?;
        let commit_copy = async {
            let expected_row_count: u64 = step.input_files.iter().map(|file| file.row_count).sum();
            if write.count_rows() != expected_row_count {
                return Err(ClientError::Internal(format!(
                    "the copy has row_count={}, expected {expected_row_count}",
                    write.count_rows()
                )));
            }
            if let Some(finder) = &step.overlap_finder {
                step.options.max_cost_dollars -= write.result.report.statistics.cost_dollars;
                let statement = self.prepare_overlap_query(finder, step.version.number, &step.options).await?;
                let result = statement.run_query(self.watcher).await?;
                let batches = result.read_batches()?.1.err_into::<ClientError>().try_collect::<Vec<_>>();
                let batches = write.deadline.run_step(batches).await?;
                write.result.report.append_query(&result.report);
                for key in finder.list_overlapping_keys(&batches) {
                    step.record.overlapping_keys.get_or_insert_default().insert(key);
                }
                step.record.last_key_ranges = finder.list_last_key_ranges(&batches);
            }
            write.commit_files(step.record).await?;
            let base = write.get_catalog().load_version(None).await?;
            write.replace_files(base, (self.table_name, &step.table), &step.input_files).await.map(Some)
        };
        let commit = commit_copy.await;
        self.record_cost(&write.result);
        write.finish_write(&format!("table `{}`", self.table_name), commit).await
    }
}
