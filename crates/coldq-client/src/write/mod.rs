//! Statements that write files on workers.
//!
//! Invariant: a table changes only when the client commits a dataset version, after the query that wrote its files has
//! an outcome. If the client is lost before that, no table has changed, and garbage collection deletes the files.

mod copy;
mod delete;
mod export;
mod export_requests;
mod indexing;
mod optimize;
mod optimize_units;
mod outcome;
mod part_commits;
mod staging;
mod step_window;
mod table;
mod view_refresh;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::datatypes::SchemaRef;
use coldq_aws::ObjectLocation;
use coldq_catalog::{
    Catalog, DatasetVersion, Deadline, FileLayout, IndexedFile, ReadSet, TableChange, TableRecord, WriteRecord,
};
use coldq_functions::types::format_type;
use coldq_protocol::{QueryId, Usage};
use coldq_write::{FileSink, WrittenFile};
use datafusion::error::DataFusionError;
use futures::TryStreamExt;
use futures::future::{join, try_join_all};
use futures::lock::Mutex;
use itertools::Itertools;

pub use self::optimize::{OptimizeStep, TableOptimizer, WrittenStep};
pub(crate) use self::outcome::PendingWrite;
use self::outcome::describe_failure;
pub use self::view_refresh::{ViewRefresher, order_materialized_views};
use crate::report::QueryCost;
use crate::{
    Change, ClientError, Connection, PreparedStatement, QueryResult, QueryWatcher, Result, format_bytes, format_count,
};

/// The files of a write whose query has succeeded. End it with [`Self::finish_write`].
struct Write {
    /// It counts the requests of the commit.
    connection: Connection,
    deadline: Deadline,
    directory: ObjectLocation,
    /// In row order. Only a `DELETE` has none.
    files: Vec<WrittenFile>,
    indexed_files: Vec<IndexedFile>,
    deleted_row_count: u64,
    reads: ReadSet,
    /// The query's columns, including those that the files omit.
    row_schema: SchemaRef,
    result: QueryResult,
    /// The statement's queries that need a [`coldq_protocol::WriteOutcome`].
    query_ids: Vec<QueryId>,
    /// See [`Catalog::with_reservation`].
    has_reservation: bool,
}

impl Connection {
    fn create_file_sink(&self) -> FileSink {
        FileSink {
            directory: self.get_catalog().create_write_directory(),
            partition_columns: Vec::new(),
            omitted_columns: Vec::new(),
            sort_columns: Vec::new(),
            text_leaf_indices: Vec::new(),
            substituted_types: None,
        }
    }

    /// `statement` was prepared with `sink`.
    async fn run_write(&self, statement: PreparedStatement, sink: FileSink, watcher: &QueryWatcher) -> Result<Write> {
        let (deadline, mut query_ids) = (statement.deadline.clone(), Vec::new());
        let write_files = async {
            let statement = statement.resolve_pivots(watcher).await?;
            let (row_schema, reads) = (statement.get_row_schema(), statement.get_reads().clone());
            let result = statement.run_stored_query(watcher, &mut query_ids).await?;
            let list_files = async {
                let batches: Vec<_> = result.read_batches()?.1.try_collect().await?;
                let mut files: Vec<WrittenFile> =
                    batches.iter().map(WrittenFile::decode_batch).flatten_ok().try_collect()?;
                if files.is_empty() {
                    files.push(sink.store_empty_file(self.cloud.store.as_ref(), &row_schema).await?);
                }
                Result::Ok(files)
            };
            let files = deadline.run_step(list_files).await?;
            Ok(Write {
                connection: self.with_new_meter(),
                deadline: deadline.clone(),
                directory: sink.directory.clone(),
                indexed_files: files.iter().map(WrittenFile::to_indexed_file).try_collect()?,
                files,
                deleted_row_count: 0,
                reads,
                row_schema,
                result,
                query_ids: query_ids.clone(),
                has_reservation: false,
            })
        };
        let write = write_files.await;
        if let Err(error) = &write {
            let deletion = self.discard_files(&sink.directory, None, &deadline);
            join(self.record_write_outcome(&query_ids, &describe_failure(error), &deadline), deletion).await;
        }
        write
    }
}

fn check_columns(subject: &str, actual: &[String], expected: &[String]) -> Result<()> {
    if actual == expected {
        return Ok(());
    }
    let [actual, expected] = [actual, expected].map(|columns| columns.join(", "));
    Err(ClientError::Internal(format!("{subject} has the columns ({actual}), expected ({expected})")))
}

impl Write {
    fn get_catalog(&self) -> Catalog {
        self.connection.get_catalog().with_deadline(self.deadline.clone()).with_reservation(self.has_reservation)
    }

    /// Fails unless each file has exactly the columns of `table`. A reader would take a missing one for NULL.
    fn check_file_columns(&self, table: &TableRecord) -> Result<()> {
        let expected_names = table.columns.iter().map(|column| column.name.clone()).collect_vec();
        for indexed in self.indexed_files.iter().unique_by(|indexed| &indexed.layout) {
            let layout = FileLayout::decode(&indexed.layout).map_err(DataFusionError::from)?;
            let names = layout.columns.into_iter().map(|column| column.name).collect_vec();
            check_columns(&format!("the written file `{}`", indexed.file.key), &names, &expected_names)?;
        }
        Ok(())
    }

    /// Fails unless the written rows have the names and types of the columns of an existing `table`.
    fn check_table_columns(&self, table: &TableRecord) -> Result<()> {
        self.check_file_columns(table)?;
        let fields = self.row_schema.fields().iter().take(table.columns.len());
        let types = fields.map(|field| format_type(field.data_type())).collect_vec();
        let expected_types = table.columns.iter().map(|column| format_type(&column.data_type)).collect_vec();
        check_columns("the query", &types, &expected_types)
    }

    /// Stores the record of this write's files, and deletes those of the attempts that lost.
    async fn commit_files(&self) -> Result<()> {
        let record = WriteRecord {
            file_urls: self.indexed_files.iter().map(|indexed| indexed.file.key.clone()).collect(),
            query_id: Some(self.result.report.record.query_id),
        };
        Ok(self.deadline.run_step(self.get_catalog().commit_write(&self.directory, &record)).await?)
    }

    /// Commits `change`, which has the written files, to table `name`, and returns the version's number. `planned` is the
    /// table's record when the query was planned. An insertion fails if the table was replaced or removed since `base`,
    /// and a deletion if anything that its query has read differs from `base`.
    async fn commit_change(
        &self,
        base: DatasetVersion,
        (name, planned): (&str, &TableRecord),
        change: &TableChange,
    ) -> Result<u64> {
        if !self.files.is_empty() {
            self.check_table_columns(planned)?;
        }
        let catalog = &self.get_catalog();
        // The source and the result of the last build. An attempt that repeats it can lose to every other table's commits.
        let last_build = &Mutex::new(None);
        let build_table = |table: Arc<TableRecord>| async move {
            let mut last_build = last_build.lock().await;
            let new_table = match last_build.take() {
                Some((source, new_table)) if source == table => new_table,
                _ => catalog.apply_change(&table, change).await?,
            };
            *last_build = Some((table, Option::clone(&new_table)));
            Ok(new_table)
        };
        let (checked_number, base) = (&AtomicU64::new(base.number), &base);
        let edit_version = |mut version: DatasetVersion| async move {
            let number = version.number;
            if matches!(change, TableChange::Delete { .. }) && self.reads.find_conflict(base, &version).is_some() {
                return Ok(None);
            }
            let Some(table) = version.find_table_mut(name) else { return Result::Ok(None) };
            let skipped_numbers = match change {
                TableChange::Insert(_) if table.accepts_files_of(planned) => {
                    checked_number.load(Ordering::Relaxed) + 1..number
                }
                // A part is valid in any table that has its sources, whose keys name no bucket.
                TableChange::AddParts { .. } if table.url.bucket == planned.url.bucket => 0..0,
                TableChange::Delete { .. } => 0..0,
                _ => return Ok(None),
            };
            let directories = match change {
                TableChange::AddParts { directories, .. } => directories,
                _ => std::slice::from_ref(&self.directory),
            };
            let (has_same_table, _, new_table) = futures::try_join!(
                catalog.has_same_table(skipped_numbers, name, planned),
                try_join_all(directories.iter().map(|directory| catalog.check_write_is_live(directory)).collect_vec()),
                build_table(Arc::clone(table)),
            )?;
            let Some(new_table) = new_table.filter(|_| has_same_table) else { return Ok(None) };
            checked_number.store(number, Ordering::Relaxed);
            *table = new_table;
            Ok(Some(version))
        };
        catalog
            .update_version(base.clone(), edit_version)
            .await?
            .ok_or_else(|| ClientError::TableChanged(name.to_owned()))
    }

    fn count_rows(&self) -> u64 {
        self.indexed_files.iter().map(|indexed| indexed.file.row_count).sum::<u64>() + self.deleted_row_count
    }

    /// See [`Connection::report_write`]. In a transaction, a success is reported at its end.
    /// Returns the cost of the client's requests outside the statement's queries.
    async fn report_commit(&self, commit: std::result::Result<Option<u64>, &ClientError>) -> QueryCost {
        // The base version took a GET and a LIST before the query, and each report takes a PUT.
        let write_request_count = 1 + self.query_ids.len() as u64;
        let unmetered_usage = Usage { read_request_count: 1, write_request_count, ..Usage::default() };
        let cost = QueryCost::from(self.connection.get_usage().add_scaled(&unmetered_usage, 1.0));
        let write = PendingWrite {
            directory: self.directory.clone(),
            query_ids: self.query_ids.clone(),
            last_query_id: self.result.report.record.query_id,
            row_count: self.count_rows(),
            is_deletion: self.files.is_empty(),
            commit_cost_dollars: cost.dollars,
        };
        match &self.connection.transaction {
            Some(transaction) if commit.is_ok() => transaction.add_write(write),
            _ => self.connection.report_write(&write, commit, &self.deadline).await,
        }
        cost
    }

    async fn finish_write(mut self, destination: &str, commit: Result<Option<u64>>) -> Result<Change> {
        let (row_count, byte_count) = (self.count_rows(), self.files.iter().map(|file| file.object.size).sum());
        let commit_cost = self.report_commit(commit.as_ref().copied()).await;
        self.result.report.add_cost(commit_cost);
        let description =
            format!("wrote {} ({}) to {destination}", format_count(row_count, "row"), format_bytes(byte_count));
        let (row_count, result) = (Some(row_count), Some(self.result));
        Ok(Change { description, dataset_version: commit?, row_count, result, is_pending: false })
    }
}

/// Returns `sql` after a comment, so that the history shows what it was written to.
fn label_query(label: &str, sql: &str) -> String {
    format!("-- {}\n{sql}", label.escape_debug())
}
