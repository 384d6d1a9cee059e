//! Statements that write files on workers.
//!
//! Invariant: a table changes only when the client commits a dataset version, after the query that wrote its files has
//! an outcome. If the client is lost before that, no table has changed, and garbage collection deletes the files.

mod copy;
mod optimize;
mod optimize_units;
mod table;

use std::collections::{BTreeSet, HashSet};

use arrow::datatypes::SchemaRef;
use coldq_aws::ObjectLocation;
use coldq_catalog::{DataFile, DatasetVersion, IndexedFile, TableRecord, WriteRecord};
use coldq_encoding::get_storage_schema;
use coldq_write::{FileSink, WrittenFile};
use futures::TryStreamExt;
use itertools::Itertools;

pub use self::optimize::{OptimizeStep, TableOptimizer};
use crate::{
    Change, ClientError, Connection, PreparedStatement, QueryResult, QueryWatcher, Result, format_bytes, format_count,
};

/// The files of a write whose query has succeeded.
struct Write {
    directory: ObjectLocation,
    /// In row order, and at least one.
    files: Vec<WrittenFile>,
    indexed_files: Vec<IndexedFile>,
    schema: SchemaRef,
    result: QueryResult,
}

impl Connection {
    fn create_file_sink(&self) -> FileSink {
        FileSink {
            directory: self.get_catalog().create_write_directory(),
            partition_columns: Vec::new(),
            omitted_columns: Vec::new(),
            sort_columns: Vec::new(),
        }
    }

    /// `statement` was prepared with `sink`.
    async fn run_write(&self, statement: PreparedStatement, sink: FileSink, watcher: &QueryWatcher) -> Result<Write> {
        let write_files = async {
            let statement = statement.resolve_pivots(watcher).await?;
            let schema = statement.get_row_schema();
            let result = statement.run_query(watcher).await?;
            let batches: Vec<_> = result.read_batches()?.1.try_collect().await?;
            let mut files: Vec<WrittenFile> =
                batches.iter().map(WrittenFile::decode_batch).flatten_ok().try_collect()?;
            if files.is_empty() {
                files.push(sink.store_empty_file(self.cloud.store.as_ref(), &schema).await?);
            }
            let indexed_files = files.iter().map(WrittenFile::to_indexed_file).try_collect()?;
            Ok(Write {
                directory: sink.directory.clone(),
                files,
                indexed_files,
                schema: get_storage_schema(&schema),
                result,
            })
        };
        let write = write_files.await;
        if write.is_err() {
            self.discard_write(&sink.directory).await;
        }
        write
    }

    /// No dataset version may name the files. Garbage collection deletes those that this misses.
    async fn discard_write(&self, directory: &ObjectLocation) {
        self.get_catalog().delete_written_files(directory, &BTreeSet::new()).await.ok();
    }
}

impl Write {
    /// Stores `record` with this write's files, and deletes those of the attempts that lost.
    async fn commit_files(&self, connection: &Connection, mut record: WriteRecord) -> Result<()> {
        let catalog = connection.get_catalog();
        record.file_urls = self.indexed_files.iter().map(|indexed| indexed.file.key.clone()).collect();
        let deletion = catalog.delete_written_files(&self.directory, &record.file_urls);
        Ok(futures::join!(catalog.commit_write(&self.directory, &record), deletion).0?)
    }

    /// Commits a version in which the written files replace `old_files` in table `name`, whose record was `planned`
    /// when the query was planned. Fails if that table has been replaced, or if one of `old_files` has left it.
    async fn replace_files(
        self,
        connection: &Connection,
        base: DatasetVersion,
        (name, planned): (&str, &TableRecord),
        old_files: &[DataFile],
    ) -> Result<Change> {
        let (catalog, new_files) = (&connection.get_catalog(), &self.indexed_files);
        let old_versions: &HashSet<_> = &old_files.iter().map(|file| (&file.key, &file.etag)).collect();
        let old_keys = &old_files.iter().map(|file| file.key.clone()).collect();
        let edit_version = |mut version: DatasetVersion| async move {
            let Some(table) = version.find_table_mut(name).filter(|table| table.is_same_table(planned)) else {
                return Result::Ok(None);
            };
            let files = catalog.load_files(table, &[]).await?;
            if files.iterate_files().filter(|file| old_versions.contains(&(&file.key, &file.etag))).count()
                != old_files.len()
            {
                return Ok(None);
            }
            *table = files.replace_files(old_keys, new_files).await?;
            Ok(Some(version))
        };
        let number = catalog.update_version(base, edit_version).await?;
        self.finish_table_change(connection, name, number).await
    }

    /// `version_number` is `None` after a conflict.
    async fn finish_table_change(
        self,
        connection: &Connection,
        name: &str,
        version_number: Option<u64>,
    ) -> Result<Change> {
        let Some(number) = version_number else {
            connection.discard_write(&self.directory).await;
            return Err(ClientError::TableChanged(name.to_owned()));
        };
        Ok(self.into_change(&format!("table `{name}`")).with_dataset_version(number))
    }

    fn count_rows(&self) -> u64 {
        self.indexed_files.iter().map(|indexed| indexed.file.row_count).sum()
    }

    fn into_change(self, destination: &str) -> Change {
        let (row_count, byte_count) = (self.count_rows(), self.files.iter().map(|file| file.object.size).sum());
        let description =
            format!("wrote {} ({}) to {destination}", format_count(row_count, "row"), format_bytes(byte_count));
        Change { row_count: Some(row_count), result: Some(self.result), ..Change::new(description) }
    }
}

/// Returns `sql` after a comment, so that the history shows what it was written to.
fn label_query(label: &str, sql: &str) -> String {
    format!("-- {}\n{sql}", label.escape_debug())
}
