//! `table optimize`: writes sorted and compacted parts.
//!
//! Each unit of files is one step and one part. A part records its order, so a later run skips the units
//! that are done, whether an earlier run was interrupted or the table has grown.

use std::cell::Cell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use arrow::datatypes::DataType;
use coldq_aws::StorageClass;
use coldq_catalog::{
    Catalog, CatalogError, DataFile, DatasetVersion, Part, TableColumn, TableFiles, TableOrder, TableRecord, TableState,
};
use coldq_sql::quote_name;
use coldq_write::FileSink;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;

use super::optimize_units::{Unit, divide_into_units};
use super::part_commits::PartCommitter;
use super::step_window::StepWindow;
use super::{Write, label_query};
use crate::{
    Change, ClientError, Connection, PreparedStatement, QueryOptions, QueryResult, QueryWatcher, Result, format_bytes,
    format_count,
};

/// Each task writes its own files, so it gets as many rows as it can sort in memory: this many values take about 700 MB.
const TASK_VALUE_COUNT: u64 = 40_000_000;
/// Bounds the rows of a task whose values are long.
const TASK_INPUT_BYTES: u64 = 128 << 20;

pub struct TableOptimizer<'a> {
    pub connection: &'a Connection,
    pub table_name: &'a str,
    /// `None` stands for the table's stored order.
    pub order: Option<TableOrder>,
    /// The timeout and the cost limit apply to each step.
    pub options: QueryOptions,
    /// What all further steps together may cost.
    pub remaining_dollars: Cell<f64>,
    pub watcher: &'a QueryWatcher,
    pub committer: PartCommitter,
    /// The error of a step whose sources have changed. It does not stop the other steps.
    pub conflict: Cell<Option<ClientError>>,
}

/// The planned rewrite of one unit.
pub struct OptimizeStep {
    pub statement: PreparedStatement,
    /// Has the step's number and the size of its input.
    pub label: String,
    /// A table of the unit's files.
    input: Arc<TableRecord>,
    sink: FileSink,
    part: Part,
}

/// A step whose files are stored, but not yet committed.
pub struct WrittenStep {
    write: Write,
    input: Arc<TableRecord>,
    part: Part,
    charged_dollars: f64,
}

fn find_column(table: &TableRecord, name: &str) -> Result<usize> {
    table.columns.iter().position(|column| column.name.eq_ignore_ascii_case(name.trim())).ok_or_else(|| {
        let names = table.columns.iter().map(|column| &column.name).join(", ");
        ClientError::Planning(format!("the table has no column `{name}`; its columns are: {names}"))
    })
}

/// Returns the units of `files` that are not yet one part in `order`, promoted or not, or that have deleted rows.
fn list_unsorted_units(files: &TableFiles<'_>, state: &TableState, order: &TableOrder) -> Result<Vec<Unit>> {
    let sorted_keys = state.list_sorted_keys(order).into_iter().enumerate();
    let part_indices: HashMap<&str, usize> =
        sorted_keys.flat_map(|(index, keys)| keys.into_iter().map(move |key| (key, index))).collect();
    let mut units = divide_into_units(files, state.get_parts())?;
    let find_part = |file: &DataFile| part_indices.get(&*file.key).copied().filter(|_| file.deleted_rows.is_none());
    units.retain(|Unit { files, .. }| {
        files.iter().any(DataFile::has_remaining_rows)
            && !matches!(files.iter().map(find_part).all_equal_value(), Ok(Some(_)))
    });
    Ok(units)
}

fn choose_task_count(unit: &Unit, table: &TableRecord) -> u64 {
    let value_count = unit.files.iter().map(|file| file.row_count).sum::<u64>() * table.columns.len() as u64;
    let byte_count: u64 = unit.files.iter().map(|file| file.size).sum();
    value_count.div_ceil(TASK_VALUE_COUNT).max(byte_count.div_ceil(TASK_INPUT_BYTES))
}

impl Connection {
    fn with_max_task_count(&self, task_count: u64) -> Self {
        let mut connection = self.clone();
        let max_task_count = &mut connection.cost_model.max_task_count;
        *max_task_count = task_count.min((*max_task_count).into()) as u32;
        connection
    }

    /// Returns the query and the sink that write the rows of `unit`, the table `source`, in `order`.
    fn create_sorted_query(
        &self,
        (source, table): (&str, &TableRecord),
        unit: &Unit,
        order: &TableOrder,
    ) -> Result<(String, FileSink)> {
        // The table has these rows already, so they must not be refused for other text in a UUID column.
        let text_leaf_indices = table.list_text_leaf_indices();
        let mut sink =
            FileSink { sort_columns: order.sort_columns.clone(), text_leaf_indices, ..self.create_file_sink() };
        let mut select_list = "*".to_owned();
        for name in &order.partition_columns {
            let mut key_name = name.clone();
            if matches!(table.columns[find_column(table, name)?].data_type, DataType::Timestamp(..)) {
                key_name = TableColumn::create_unused_name(&table.columns, &format!("{name}#date"));
                select_list += &format!(", {}::DATE AS {}", quote_name(name), quote_name(&key_name));
                sink.omitted_columns.push(key_name.clone());
            }
            sink.partition_columns.push(key_name);
        }
        // A constant first key would hide that the files are sorted already, and make every row tie with every range's bound.
        let partition_keys = sink.partition_columns.iter().skip(unit.is_one_partition.into());
        let keys = partition_keys.chain(&order.sort_columns).map(|name| quote_name(name)).join(", ");
        Ok((format!("SELECT {select_list} FROM {source} ORDER BY {keys}"), sink))
    }
}

impl TableOptimizer<'_> {
    fn find_table<'v>(&self, version: &'v DatasetVersion) -> Result<&'v Arc<TableRecord>> {
        Ok(version.find_table(self.table_name).ok_or_else(|| CatalogError::TableNotFound(self.table_name.into()))?)
    }

    /// Returns the order with the names that the columns have in `table`.
    fn resolve_order(&self, table: &TableRecord) -> Result<TableOrder> {
        let order = self.order.as_ref().or(table.settings.order.as_ref()).ok_or_else(|| {
            ClientError::Planning(format!("table `{}` has no stored order; give `--sort-by` once", self.table_name))
        })?;
        let resolve_names = |names: &[String]| -> Result<_> {
            names.iter().map(|name| Ok(table.columns[find_column(table, name)?].name.clone())).collect()
        };
        Ok(TableOrder {
            partition_columns: resolve_names(&order.partition_columns)?,
            sort_columns: resolve_names(&order.sort_columns)?,
        })
    }

    /// The files have the statistics of the first partition column.
    async fn load_files<'t>(
        &self,
        catalog: &'t Catalog,
        table: &'t TableRecord,
    ) -> Result<(TableOrder, TableFiles<'t>)> {
        let order = self.resolve_order(table)?;
        let partition_index = order.partition_columns.first().map(|name| find_column(table, name)).transpose()?;
        Ok((order, catalog.load_files(table, partition_index.as_slice()).await?))
    }

    /// Fails if a step had a conflict, unless the table is in order nevertheless, as after a concurrent run.
    pub async fn check_conflicts(&self) -> Result<()> {
        let Some(conflict) = self.conflict.take() else { return Ok(()) };
        let deadline = self.options.create_deadline(self.watcher);
        let catalog = self.connection.get_catalog().with_deadline(deadline.clone());
        let is_in_order = async {
            let version = catalog.load_version(None).await?;
            let (order, files) = self.load_files(&catalog, self.find_table(&version)?).await?;
            Result::Ok(list_unsorted_units(&files, &files.load_state().await?, &order)?.is_empty())
        };
        if matches!(deadline.run_step(is_in_order).await, Ok(true)) { Ok(()) } else { Err(conflict) }
    }

    /// Plans a step for each unit that is not in order yet, and passes it to `start_step`, whose result `finish_step` gets.
    /// Returns the number of steps. The window limits only the steps that are not yet finishing, since those use no
    /// worker. After an error none starts, and the running ones finish.
    pub async fn visit_steps<T, E: From<ClientError>>(
        &self,
        start_step: impl AsyncFn(OptimizeStep) -> std::result::Result<T, E>,
        finish_step: impl AsyncFn(T) -> std::result::Result<(), E>,
    ) -> std::result::Result<usize, E> {
        let deadline = self.options.create_deadline(self.watcher);
        let catalog = self.connection.get_catalog().with_deadline(deadline.clone());
        let version = catalog.load_version(None).await.map_err(ClientError::from)?;
        let convert_table = async {
            let table = self.find_table(&version)?;
            table.check_is_writable()?;
            Result::Ok(catalog.convert_table(table).await?)
        };
        let table = &*deadline.run_step(convert_table).await?;
        let find_units = async {
            let (order, files) = self.load_files(&catalog, table).await?;
            let state = files.load_state().await?;
            // A new part would record the values of such an input as those of the present reader.
            if state.get_parts().iter().any(Part::is_outdated) {
                return Err(CatalogError::RefreshRequired(table.url.clone()).into());
            }
            let mut units = list_unsorted_units(&files, &state, &order)?;
            // The step of an archived file fails, which must not keep the others from starting.
            units.sort_by_key(|unit| unit.files.iter().any(|file| file.storage_class == StorageClass::Archived));
            let parts = state.plan_parts(units.iter().map(|unit| &unit.files[..]), &order)?;
            Result::Ok((order, files, std::iter::zip(units, parts)))
        };
        let (order, files, units) = deadline.run_step(find_units).await?;
        let step_count = units.len();
        let run_step = async |index: usize, unit: Unit, part| {
            let start_time = Instant::now();
            let label = format!("step {} of {step_count}", index + 1);
            let step = self.plan_step(version.clone(), &files, &unit, part, &order, &label).await?;
            let estimated_seconds = step.statement.estimate_seconds();
            let output = start_step(step).await?;
            let relative_duration = start_time.elapsed().as_secs_f64() / estimated_seconds;
            Ok((output, choose_task_count(&unit, table), relative_duration))
        };
        let (mut running_steps, mut finishing_steps) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut units, mut window, mut status) = (units.enumerate().peekable(), StepWindow::new(), Ok(step_count));
        loop {
            while status.is_ok()
                && let Some((index, (unit, part))) =
                    units.next_if(|(_, (unit, _))| self.can_start_step(&window, choose_task_count(unit, table)))
            {
                window.start_step(choose_task_count(&unit, table));
                running_steps.push(run_step(index, unit, part));
            }
            let step_status = tokio::select! {
                biased;
                Some(finished) = finishing_steps.next() => finished,
                Some(started) = running_steps.next() => started.map(|(output, worker_count, relative_duration)| {
                    window.finish_step(worker_count, relative_duration);
                    finishing_steps.push(finish_step(output));
                }),
                else => return status,
            };
            status = status.and_then(|step_count| step_status.map(|()| step_count));
        }
    }

    /// Each running step reserves its whole cost limit, and all of a given `worker_count`.
    fn can_start_step(&self, window: &StepWindow, worker_count: u64) -> bool {
        let reserved_dollars = (window.running_step_count + 1) as f64 * self.options.max_cost_dollars;
        window.running_step_count == 0
            || self.options.plan.worker_count.is_none()
                && reserved_dollars <= self.remaining_dollars.get()
                && window.has_capacity(worker_count)
    }

    async fn plan_step(
        &self,
        mut version: DatasetVersion,
        files: &TableFiles<'_>,
        unit: &Unit,
        part: Part,
        order: &TableOrder,
        label: &str,
    ) -> Result<OptimizeStep> {
        let max_cost_dollars = self.options.max_cost_dollars.min(self.remaining_dollars.get().max(0.0));
        let options = QueryOptions { start_time: Some(Instant::now()), max_cost_dollars, ..self.options.clone() };
        let keys = unit.files.iter().map(|file| file.key.as_str()).collect();
        let input = Arc::new(options.create_deadline(self.watcher).run_step(files.select_files(&keys)).await?);
        let (query, sink) = self.connection.create_sorted_query((&quote_name(self.table_name), &input), unit, order)?;
        version.insert_table(self.table_name, Arc::clone(&input));
        let task_count = choose_task_count(unit, &input).max(options.plan.worker_count.unwrap_or(1).into());
        let connection = self.connection.with_max_task_count(task_count);
        let sql = label_query("table optimize", &query);
        let statement = connection.prepare_query(&sql, &options, Some(&version), Some(&sink), self.watcher).await?;
        let label =
            format!("{label} ({}, {})", format_count(input.get_file_count(), "file"), format_bytes(input.byte_count));
        Ok(OptimizeStep { statement, label, input, sink, part })
    }

    /// Takes the cost of `result` from the total, apart from `charged_dollars`. Returns that cost.
    fn charge_query(&self, result: &QueryResult, charged_dollars: f64) -> f64 {
        let cost_dollars = result.report.statistics.cost_dollars;
        self.remaining_dollars.update(|dollars| dollars + charged_dollars - cost_dollars);
        cost_dollars
    }

    /// Runs the query of `step`. Pass the result to [`Self::commit_step`].
    pub async fn write_step(
        &self,
        OptimizeStep { statement, input, sink, part, .. }: OptimizeStep,
    ) -> Result<WrittenStep> {
        let write = self.connection.run_write(statement, sink, self.watcher).await?;
        let charged_dollars = self.charge_query(&write.result, 0.0);
        Ok(WrittenStep { write, input, part, charged_dollars })
    }

    /// Returns `None` if another command has changed one of the part's sources or columns. See [`Self::check_conflicts`].
    pub async fn commit_step(
        &self,
        WrittenStep { write, input, mut part, charged_dollars }: WrittenStep,
    ) -> Result<Option<Change>> {
        let commit_part = async {
            let (row_count, expected_row_count) = (write.count_rows(), input.get_row_count());
            if row_count != expected_row_count {
                let message = format!("the part has row_count={row_count}, expected {expected_row_count}");
                return Err(ClientError::Internal(message));
            }
            write.commit_files().await?;
            part.files.clone_from(&write.indexed_files);
            self.committer.commit_part(&write, (self.table_name, &input), part).await.map(Some)
        };
        let commit = commit_part.await;
        let change = match write.finish_write(&format!("table `{}`", self.table_name), commit).await {
            Err(error @ ClientError::TableChanged(_)) => {
                self.conflict.set(Some(error));
                return Ok(None);
            }
            change => change?,
        };
        change.result.iter().for_each(|result| _ = self.charge_query(result, charged_dollars));
        Ok(Some(change))
    }

    /// Stores the order with the table, as each step does. Returns the number of a version that has it.
    pub async fn store_order(&self) -> Result<u64> {
        let catalog = self.connection.get_catalog().with_deadline(self.options.create_deadline(self.watcher));
        let version = catalog.load_version(None).await?;
        let (number, order) = (version.number, self.resolve_order(self.find_table(&version)?)?);
        Ok(catalog.store_order(version, self.table_name, &order).await?.unwrap_or(number))
    }
}
