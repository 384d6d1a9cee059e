//! A launched query, and its saved result.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use coldq_aws::ObjectLocation;
use coldq_protocol::{FailureKind, QueryFailure, QueryId, ResultManifest, WriteOutcome};
use coldq_runtime::{QueryHandle, QueryProgress, ResultStream};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio_util::sync::CancellationToken;

use crate::extra_tables::{RESULT_TABLE_PREFIX, Uploads};
use crate::report::QueryCost;
use crate::units::{format_count, format_dollars};
use crate::{Change, ClientError, Connection, QueryReport, Result};

/// Reading progress costs store requests, so short queries never do it.
const FIRST_PROGRESS_DELAY: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

type Callback<T> = Box<dyn Fn(&T) + Send + Sync>;

/// How the caller follows and interrupts a statement.
#[derive(Default)]
pub struct QueryWatcher {
    /// Ends planning, cancels the running query, and prevents any later commit or statement.
    pub interrupt: CancellationToken,
    /// Called once each statement of a text that is not a query has taken effect.
    pub on_change: Option<Callback<Change>>,
    /// Called with the columns of the rows that a text will return, before their query is launched.
    pub on_plan: Option<Callback<SchemaRef>>,
    /// Called once the query's ID may be shown.
    pub on_launch: Option<Callback<QueryId>>,
    pub on_progress: Option<Callback<QueryProgress>>,
}

/// Dropping it does not stop the query.
pub struct RunningQuery {
    connection: Connection,
    handle: QueryHandle,
    uploads: Uploads,
    earlier_cost: QueryCost,
    /// True if this client has not submitted the query, and so does not commit its files.
    is_opened: bool,
}

impl RunningQuery {
    pub(crate) fn new(connection: Connection, handle: QueryHandle) -> Self {
        Self { connection, handle, uploads: Uploads::default(), earlier_cost: QueryCost::default(), is_opened: false }
    }

    pub(crate) fn from_opened_query(connection: Connection, handle: QueryHandle) -> Self {
        Self { is_opened: true, ..Self::new(connection, handle) }
    }

    pub(crate) fn with_uploads(self, uploads: Uploads) -> Self {
        Self { uploads, ..self }
    }

    /// The query's report includes `earlier_cost`.
    pub(crate) fn with_earlier_cost(self, earlier_cost: QueryCost) -> Self {
        Self { earlier_cost, ..self }
    }

    pub fn get_query_id(&self) -> QueryId {
        self.handle.get_record().query_id
    }

    /// Returns the stored outcome. That is a result even after an interruption, if the query finished first.
    pub async fn wait_for_result(self, watcher: &QueryWatcher) -> Result<QueryResult> {
        if let Some(on_launch) = &watcher.on_launch {
            on_launch(&self.get_query_id());
        }
        self.wait_without_announcement(watcher).await
    }

    /// Like [`Self::wait_for_result`], but does not call `on_launch`.
    pub(crate) async fn wait_without_announcement(self, watcher: &QueryWatcher) -> Result<QueryResult> {
        let mut outcome = tokio::select! {
            outcome = self.handle.wait_for_outcome() => outcome?,
            () = watcher.interrupt.cancelled() => self.handle.cancel_query().await?,
            never = self.report_progress(watcher) => match never {},
        };
        self.uploads.delete_objects(&*self.connection.cloud.store).await;
        let (mut record, mut commit) = (self.handle.get_record().clone(), None);
        if self.is_opened
            && record.needs_write_outcome(&outcome)
            && !outcome.result.as_ref().is_err_and(|failure| failure.kind == FailureKind::Deleted)
        {
            match self.wait_for_commit().await? {
                Err(failure) => outcome.result = Err(failure),
                Ok(write) => {
                    commit = Some(write);
                    if let Some(rerun_id) = write.query_id.filter(|_| outcome.result.is_err()) {
                        let rerun = self.connection.queries.open_query(rerun_id).await?;
                        (outcome, record) = (rerun.wait_for_outcome().await?, rerun.get_record().clone());
                    }
                }
            }
        }
        let mut report = QueryReport::new(record, &outcome);
        report.add_cost(self.earlier_cost);
        if let Err(QueryFailure { kind: FailureKind::CostLimit, message, .. }) = &mut outcome.result
            && self.earlier_cost.dollars > 0.0
        {
            let earlier_dollars = format_dollars(self.earlier_cost.dollars);
            *message += &format!(", which was left after {earlier_dollars} for the statement's earlier queries");
        }
        match outcome.result {
            Ok(manifest) => Ok(QueryResult { report, manifest, commit, connection: self.connection }),
            Err(failure) => Err(ClientError::Failed { report: Box::new(report), failure }),
        }
    }

    /// Returns what the client of a write reports.
    async fn wait_for_commit(&self) -> Result<std::result::Result<CommittedWrite, QueryFailure>> {
        loop {
            match self.connection.read_verified_write_outcome(self.handle.get_record()).await? {
                Some(WriteOutcome::Committed { dataset_version, row_count, is_deletion, query_id, .. }) => {
                    return Ok(Ok(CommittedWrite { dataset_version, row_count, is_deletion, query_id }));
                }
                Some(WriteOutcome::Failed(failure)) => return Ok(Err(failure)),
                Some(WriteOutcome::Unknown(cause)) => return Err(ClientError::WriteUnknown(cause)),
                None => tokio::time::sleep(PROGRESS_INTERVAL).await,
            }
        }
    }

    async fn report_progress(&self, watcher: &QueryWatcher) -> Infallible {
        let Some(on_progress) = &watcher.on_progress else {
            return std::future::pending().await;
        };
        tokio::time::sleep(FIRST_PROGRESS_DELAY).await;
        loop {
            // An error here does not affect the query, and `wait_for_outcome` reports one that persists.
            if let Ok(progress) = self.handle.read_progress().await {
                on_progress(&progress);
            }
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }
}

/// See [`WriteOutcome::Committed`].
#[derive(Clone, Copy)]
struct CommittedWrite {
    dataset_version: Option<u64>,
    row_count: u64,
    is_deletion: bool,
    query_id: Option<QueryId>,
}

/// A committed result. Its rows stay in the store, and can be read any number of times.
#[derive(Clone)]
pub struct QueryResult {
    pub report: QueryReport,
    manifest: ResultManifest,
    commit: Option<CommittedWrite>,
    connection: Connection,
}

impl QueryResult {
    /// Returns what the statement of an opened write has committed. The rows of such a result only describe its files.
    pub fn get_change(&self) -> Option<Change> {
        let CommittedWrite { dataset_version, row_count, is_deletion, .. } = self.commit?;
        let verb = if is_deletion { "deleted" } else { "wrote" };
        let description = format!("{verb} {}", format_count(row_count, "row"));
        let (row_count, result) = (Some(row_count), Some(self.clone()));
        Some(Change { description, dataset_version, row_count, result, is_pending: false })
    }

    pub fn count_rows(&self) -> u64 {
        self.manifest.count_rows()
    }

    pub fn count_files(&self) -> usize {
        self.manifest.parts.len()
    }

    /// Returns the name under which later statements can read this result.
    pub fn get_table_name(&self) -> String {
        format!("{RESULT_TABLE_PREFIX}{}", self.report.record.query_id)
    }

    pub fn get_schema(&self) -> Result<SchemaRef> {
        Ok(self.read_batches()?.0)
    }

    /// Fetches nothing until the stream is polled.
    pub fn read_batches(&self) -> Result<(SchemaRef, ResultStream)> {
        Ok(self.connection.queries.read_result(self.report.record.query_id, &self.manifest)?)
    }

    /// Streams the result's Parquet files in row order.
    pub fn fetch_files(&self) -> BoxStream<'static, Result<Bytes>> {
        let files = self.connection.queries.fetch_result_files(self.report.record.query_id, &self.manifest);
        files.map_ok(|(_, bytes)| bytes).err_into().boxed()
    }

    /// Returns the locations of the result's Parquet files in row order, after storing those that the manifest holds.
    pub async fn materialize_files(&self) -> Result<Vec<ObjectLocation>> {
        Ok(self.connection.queries.materialize_result_files(self.report.record.query_id, &self.manifest).await?)
    }

    /// Checks the checksum of each file that has another ETag than the manifest's.
    pub(crate) async fn verify_files(&self) -> Result<()> {
        let (connection, query_id) = (&self.connection, self.report.record.query_id);
        let mut manifest = self.manifest.clone();
        manifest.parts.retain(|part| part.inline_body.is_empty());
        if manifest.parts.is_empty() {
            return Ok(());
        }
        let locate_file = |file_name: &str| connection.deployment.locate_result_file(query_id, file_name);
        let objects = connection.cloud.store.list_objects(&locate_file("")).await?;
        let etags: HashMap<String, String> = objects.into_iter().map(|object| (object.key, object.etag)).collect();
        manifest
            .parts
            .retain(|part| part.etag.is_none() || etags.get(&locate_file(&part.file_name).key) != part.etag.as_ref());
        Ok(connection.queries.fetch_result_files(query_id, &manifest).map_ok(drop).try_collect().await?)
    }
}
