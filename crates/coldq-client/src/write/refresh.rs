//! Runs the queries with which a refresh compares the copies of `table optimize` with their originals.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use coldq_catalog::{AddedTables, CopyQueryRunner, DatasetVersion, IndexedFile, TableRecord, WriteRecord};
use futures::TryStreamExt;
use futures::lock::Mutex;

use super::optimize_overlaps::create_shared_files_query;
use super::{Write, label_query};
use crate::{ClientError, Connection, QueryOptions, QueryWatcher, Result};

/// End it with [`Self::finish_writes`].
pub(crate) struct RefreshQueryRunner<'a> {
    connection: &'a Connection,
    options: QueryOptions,
    watcher: QueryWatcher,
    writes: Mutex<Vec<Write>>,
}

impl<'a> RefreshQueryRunner<'a> {
    pub fn new(connection: &'a Connection, timeout: Duration, start_time: Option<Instant>) -> Self {
        // Indexing has no cost limit. These queries read one step of `table optimize`, which had one.
        let options = QueryOptions { timeout, start_time, max_cost_dollars: f64::MAX, ..QueryOptions::default() };
        Self { connection, options, watcher: QueryWatcher::default(), writes: Mutex::default() }
    }

    async fn run_query(&self, sql: &str, version: &DatasetVersion) -> Result<Vec<RecordBatch>> {
        let sql = label_query("table refresh", sql);
        let statement = self.connection.prepare_query(&sql, &self.options, Some(version), None, &self.watcher).await?;
        Ok(statement.run_query(&self.watcher).await?.read_batches()?.1.try_collect().await?)
    }

    pub async fn finish_writes(self, result: &Result<AddedTables>) {
        for write in self.writes.into_inner() {
            write.report_commit(result.as_ref().map(|added| Some(added.version_number))).await;
        }
    }
}

impl CopyQueryRunner<ClientError> for RefreshQueryRunner<'_> {
    fn is_cancellation(&self, error: &ClientError) -> bool {
        error.is_cancellation()
    }

    async fn has_rows(&self, sql: &str, version: DatasetVersion) -> Result<bool> {
        let batches = self.run_query(&format!("SELECT 1 FROM ({sql}) LIMIT 1"), &version).await?;
        Ok(batches.iter().any(|batch| batch.num_rows() > 0))
    }

    async fn find_shared_file_starts(&self, table: Arc<TableRecord>, version_number: u64) -> Result<HashSet<u64>> {
        let (sql, mut version) = (create_shared_files_query(&table), DatasetVersion::default());
        version.number = version_number;
        version.insert_table("inputs", table);
        let batches = self.run_query(&sql, &version).await?;
        let starts = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
        Ok(starts.map(|&start| start as u64).collect())
    }

    async fn write_copy(
        &self,
        sql: &str,
        version: DatasetVersion,
        table: &TableRecord,
        record: WriteRecord,
    ) -> Result<Vec<IndexedFile>> {
        let (query, sink) = match &record.order {
            Some(order) => self.connection.create_sorted_query(&format!("({sql})"), table, order)?,
            None => (sql.to_owned(), self.connection.create_copy_sink(table)),
        };
        let sql = label_query("table refresh", &query);
        let statement =
            self.connection.prepare_query(&sql, &self.options, Some(&version), Some(&sink), &self.watcher).await?;
        let write = self.connection.run_write(statement, sink, &self.watcher).await?;
        let store_record = async {
            write.check_table_columns(table)?;
            write.commit_files(record).await?;
            Ok(write.indexed_files.clone())
        };
        let files = store_record.await;
        self.writes.lock().await.push(write);
        files
    }
}
