//! Runs the queries with which a refresh compares the copies of `table optimize` with their originals.

use std::time::Duration;

use coldq_catalog::{AddedTables, CopyQueryRunner, DatasetVersion, IndexedFile, TableRecord, WriteRecord};
use futures::TryStreamExt;
use futures::lock::Mutex;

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
    pub fn new(connection: &'a Connection, timeout: Duration) -> Self {
        // Indexing has no cost limit. These queries read one step of `table optimize`, which had one.
        let options = QueryOptions { timeout, max_cost_dollars: f64::MAX, ..QueryOptions::default() };
        Self { connection, options, watcher: QueryWatcher::default(), writes: Mutex::default() }
    }

    pub async fn finish_writes(self, result: &Result<AddedTables>) {
        for write in self.writes.into_inner() {
            write.report_commit(result.as_ref().map(|added| Some(added.version_number))).await;
        }
    }
}

impl CopyQueryRunner<ClientError> for RefreshQueryRunner<'_> {
    async fn has_rows(&self, sql: &str, version: DatasetVersion) -> Result<bool> {
        let sql = label_query("table refresh", &format!("SELECT 1 FROM ({sql}) LIMIT 1"));
        let statement = self.connection.prepare_query(&sql, &self.options, Some(&version), None, &self.watcher).await?;
        let batches: Vec<_> = statement.run_query(&self.watcher).await?.read_batches()?.1.try_collect().await?;
        Ok(batches.iter().any(|batch| batch.num_rows() > 0))
    }

    async fn write_copy(
        &self,
        sql: &str,
        version: DatasetVersion,
        table: &TableRecord,
        record: WriteRecord,
    ) -> Result<Vec<IndexedFile>> {
        let order = record.order.clone().unwrap_or_default();
        let (query, sink) = self.connection.create_sorted_query(&format!("({sql})"), table, &order)?;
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
