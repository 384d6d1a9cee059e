//! Stores the missing partitions of a materialized view.
//!
//! Each step plans on the latest version, runs one query and commits. A later refresh skips what is stored, so it
//! continues one that was interrupted. No step changes an answer.

use std::collections::BTreeSet;
use std::time::Instant;

use coldq_catalog::{
    ComputedPartitions, DatasetVersion, PartitionRange, StoredPartitions, VALUE_RANGE, read_partition_values,
};
use coldq_encoding::{get_storage_schema, list_leaf_types};
use coldq_sql::{MaterializedView, quote_name};
use coldq_write::{FILE_COUNT_ADVICE, FileSink};
use futures::{TryFutureExt, TryStreamExt};
use itertools::Itertools;

use super::label_query;
use crate::materialized_views::ViewState;
use crate::stored_order::preserve_row_order;
use crate::{Change, ClientError, Connection, PreparedStatement, QueryOptions, QueryWatcher, Result};

/// An ASOF join of this many rows costs a tenth of the default limit.
const MAX_STEP_ROW_COUNT: u64 = 5_000_000_000;
/// A step that reaches the cost limit is wasted, and is repeated in smaller ones.
const STEP_COST_FRACTION: f64 = 0.25;
/// A step with more partitions than a task can write is divided into steps of this many.
const STEP_PARTITION_COUNT: usize = 10_000;
/// Each of those steps reads the same input again.
const MAX_DIVISION_COUNT: usize = 20;

pub struct ViewRefresher<'a> {
    pub connection: &'a Connection,
    /// The cost limit applies to each step, and so does the timeout unless `start_time` is set.
    pub options: QueryOptions,
    /// What all further steps together may cost.
    pub remaining_dollars: f64,
    pub watcher: &'a QueryWatcher,
}

/// Returns the materialized views of `version`, each after those that it reads.
pub fn order_materialized_views(version: &DatasetVersion) -> Vec<String> {
    let views = MaterializedView::select_views(version, &version.materializations.keys().cloned().collect());
    views.into_iter().sorted_by_key(|(_, view)| view.get_input_names().len()).map(|(name, _)| name).collect()
}

/// Returns the options of a query that reads the partitions in `range` of view `name`. It sees nothing of the session.
fn select_partitions(
    version: &DatasetVersion,
    name: &str,
    range: PartitionRange,
    options: &QueryOptions,
) -> QueryOptions {
    let mut options = QueryOptions {
        sql: Default::default(),
        local_tables: Vec::new(),
        preserves_insertion_order: true,
        computed_partitions: Some((name.to_owned(), range)),
        ..options.clone()
    };
    options.sql.time_zone.clone_from(&version.materializations[name].time_zone);
    options
}

impl Connection {
    /// Plans the query that writes the partitions in `range` of view `name`.
    pub(crate) async fn plan_partitions(
        &self,
        version: &DatasetVersion,
        (name, state): (&str, &ViewState),
        range: PartitionRange,
        options: &QueryOptions,
        watcher: &QueryWatcher,
    ) -> Result<(PreparedStatement, FileSink)> {
        let (materialization, label) = (&version.materializations[name], state.format_partitions(&range));
        let options = preserve_row_order(&select_partitions(version, name, range, options));
        let column_name = &materialization.partition_column;
        // A reader gets the rows in any case, so they must not be refused for other text in a UUID column.
        let text_leaf_indices = (0..state.analysis.column_types.iter().flat_map(list_leaf_types).count()).collect();
        let sink =
            FileSink { partition_columns: vec![column_name.clone()], text_leaf_indices, ..self.create_file_sink() };
        let query = format!("FROM {} ORDER BY {}", quote_name(name), quote_name(column_name));
        let sql = label_query(&format!("refresh the partitions {label}"), &query);
        Ok((self.prepare_query(&sql, &options, Some(version), Some(&sink), watcher).await?, sink))
    }
}

impl ViewRefresher<'_> {
    /// Passes each step that has stored rows to `report_step`. Returns the last version that it committed or read.
    pub async fn refresh_view(&mut self, name: &str, report_step: impl Fn(&Change)) -> Result<u64> {
        let mut committed_number = None;
        let result = Box::pin(self.run_steps(&name.to_ascii_lowercase(), report_step, &mut committed_number)).await;
        result.map_err(|cause| match committed_number {
            Some(number) => ClientError::UnfinishedRefresh { name: name.to_owned(), number, cause: Box::new(cause) },
            None => cause,
        })
    }

    /// Sets `committed_number` to each version that it commits before its end.
    async fn run_steps(
        &mut self,
        name: &str,
        report_step: impl Fn(&Change),
        committed_number: &mut Option<u64>,
    ) -> Result<u64> {
        // Partitions before this one are not visited again, so that concurrent writers cannot prolong the refresh.
        let (mut start, mut is_repaired) = (VALUE_RANGE.start, false);
        // Partitions that cannot be planned, as with an archived input, are skipped. The first error ends the refresh.
        let (mut first_error, mut max_row_count) = (None, MAX_STEP_ROW_COUNT);
        // No step includes one of these values, unless it starts there. They divide the steps that were too large.
        let mut boundaries = BTreeSet::new();
        loop {
            let options = self.create_step_options();
            let deadline = options.create_deadline(self.watcher);
            let catalog = self.connection.get_catalog().with_deadline(deadline.clone());
            let version = &catalog.load_version(None).await?;
            let state = &deadline.run_step(self.connection.inspect_view(version, name)).await?;
            let commit_record = async |stored: StoredPartitions| match stored == *state.stored {
                true => Ok(Some(version.number)),
                false => catalog.commit_partitions(version, name, stored, None).await,
            };
            if !is_repaired {
                let repaired = deadline.run_step(catalog.repair_partitions(&state.stored)).await?;
                is_repaired = repaired == *state.stored;
                if !is_repaired {
                    *committed_number = commit_record(repaired).await?.or(*committed_number);
                    continue;
                }
            }
            match self.plan_step(version, (name, state), (start, max_row_count), &boundaries, &options).await {
                Some((range, Ok((statement, sink)))) => {
                    let change = match self.run_step(version, (name, state), range.clone(), statement, sink).await {
                        Ok(Some(change)) => change,
                        Ok(None) => continue,
                        Err(error) => {
                            let values = Box::pin(self.divide_step(version, (name, state), &range, &error)).await?;
                            let mut values = values
                                .into_iter()
                                .filter(|&value| start.max(range.start) < value && value < range.end)
                                .peekable();
                            values.peek().ok_or(error)?;
                            boundaries.extend(values);
                            continue;
                        }
                    };
                    (*committed_number, start, max_row_count) = (change.dataset_version, range.end, MAX_STEP_ROW_COUNT);
                    report_step(&change);
                }
                Some((range, Err(error @ ClientError::Planning(_)))) => {
                    (first_error, start, max_row_count) = (first_error.or(Some(error)), range.end, 0);
                }
                Some((_, Err(error))) => return Err(error),
                None => {
                    first_error.take().map_or(Ok(()), Err)?;
                    let merge = catalog.merge_partitions(&state.stored, &state.partitions, None);
                    if let Some(number) = commit_record(deadline.run_step(merge).await?).await? {
                        return Ok(number);
                    }
                }
            }
        }
    }

    fn create_step_options(&self) -> QueryOptions {
        QueryOptions {
            start_time: self.options.start_time.or_else(|| Some(Instant::now())),
            max_cost_dollars: self.options.max_cost_dollars.min(self.remaining_dollars.max(0.0)),
            ..self.options.clone()
        }
    }

    /// Returns the values at which to divide the step of `range`, which has failed with `error`, if that may avoid it.
    async fn divide_step(
        &mut self,
        version: &DatasetVersion,
        (name, state): (&str, &ViewState),
        range: &PartitionRange,
        error: &ClientError,
    ) -> Result<Vec<i128>> {
        if error.is_over_cost_limit() && self.remaining_dollars > 0.0 {
            return Ok(state.partitions.find_middle_boundary(range).into_iter().collect());
        } else if !matches!(error, ClientError::Failed { failure, .. } if failure.message.contains(FILE_COUNT_ADVICE)) {
            return Ok(Vec::new());
        }
        let (view, column) = (quote_name(name), quote_name(&version.materializations[name].partition_column));
        let query = format!(
            "FROM (SELECT DISTINCT {column} FROM {view} WHERE {column} IS NOT NULL ORDER BY 1 LIMIT {}) \
             QUALIFY row_number() OVER (ORDER BY {column}) % {STEP_PARTITION_COUNT} = 0",
            STEP_PARTITION_COUNT * MAX_DIVISION_COUNT
        );
        let sql = label_query(&format!("divide the partitions {}", state.format_partitions(range)), &query);
        let options = select_partitions(version, name, range.clone(), &self.create_step_options());
        let statement = self.connection.prepare_query(&sql, &options, Some(version), None, self.watcher).await?;
        let (deadline, result) = (statement.deadline.clone(), statement.run_query(self.watcher).await);
        self.remaining_dollars -= match &result {
            Ok(result) => result.report.get_cost().dollars,
            Err(ClientError::Failed { report, .. }) => report.get_cost().dollars,
            Err(_) => 0.0,
        };
        let batches = result?.read_batches()?.1.try_collect::<Vec<_>>().err_into::<ClientError>();
        let mut values = Vec::new();
        for batch in deadline.run_step(batches).await? {
            values.extend(read_partition_values(batch.column(0))?.into_iter().flatten());
        }
        Ok(if values.len() < MAX_DIVISION_COUNT { values } else { Vec::new() })
    }

    /// Returns the largest step from `start` on, with at most `max_row_count` rows, that can be planned and whose estimate
    /// is well within the cost limit, or else the smallest.
    async fn plan_step(
        &self,
        version: &DatasetVersion,
        view: (&str, &ViewState),
        (start, max_row_count): (i128, u64),
        boundaries: &BTreeSet<i128>,
        options: &QueryOptions,
    ) -> Option<(PartitionRange, Result<(PreparedStatement, FileSink)>)> {
        let row_counts = std::iter::successors(Some(max_row_count), |&count| (count > 0).then_some(count / 2));
        let ranges = row_counts.filter_map(|row_count| view.1.partitions.choose_step(start, row_count));
        let limit_range = |range: PartitionRange| {
            let boundary = boundaries.range(start.max(range.start) + 1..).next();
            range.start..boundary.map_or(range.end, |&value| value.min(range.end))
        };
        let ranges = ranges.map(limit_range).dedup();
        let mut step = None;
        for range in ranges.collect_vec() {
            let plan = self.connection.plan_partitions(version, view, range.clone(), options, self.watcher).await;
            let is_final = match &plan {
                Ok((statement, _)) => {
                    statement.estimate_cost_dollars() <= STEP_COST_FRACTION * options.max_cost_dollars
                }
                Err(error) => !matches!(error, ClientError::Planning(_)),
            };
            step = Some((range, plan));
            if is_final {
                break;
            }
        }
        step
    }

    /// Returns `None` if another command has changed the view or its stored partitions first.
    async fn run_step(
        &mut self,
        version: &DatasetVersion,
        (name, state): (&str, &ViewState),
        range: PartitionRange,
        statement: PreparedStatement,
        sink: FileSink,
    ) -> Result<Option<Change>> {
        let destination = format!("view `{name}` for {}", state.format_partitions(&range));
        let write = self.connection.run_write(statement, sink, self.watcher).await;
        if let Err(ClientError::Failed { report, .. }) = &write {
            self.remaining_dollars -= report.get_cost().dollars;
        }
        let write = write?;
        self.remaining_dollars -= write.result.report.get_cost().dollars;
        let commit_partitions = async {
            write.commit_files().await?;
            let (catalog, schema) = (write.get_catalog(), get_storage_schema(&write.row_schema));
            let computed = ComputedPartitions {
                range,
                files: &write.indexed_files,
                directory: &write.directory,
                schema: &schema,
                partition_column_index: state.analysis.partition_column_index,
            };
            let merge = catalog.merge_partitions(&state.stored, &state.partitions, Some(computed));
            let stored = write.deadline.run_step(merge).await?;
            stored.table.iter().try_for_each(|table| write.check_file_columns(table))?;
            let number = catalog.commit_partitions(version, name, stored, Some(&write.directory)).await?;
            number.map(Some).ok_or_else(|| ClientError::TableChanged(name.to_owned()))
        };
        let commit = commit_partitions.await;
        match write.finish_write(&destination, commit).await {
            Err(ClientError::TableChanged(_)) => Ok(None),
            change => change.map(Some),
        }
    }
}
