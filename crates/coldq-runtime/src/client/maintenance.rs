//! Removes what crashed processes left behind, and the results that a user gives up.
//!
//! Garbage collection is safe while queries run: it deletes an object only if its query has an outcome that does not
//! name it, or never got a record. If the store is too full for an outcome, scratch is also deleted after the deadline,
//! at which all workers stop. Ages are measured by the store's clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldq_aws::{ObjectLocation, ObjectSummary, is_age_plausible};
use coldq_protocol::{FailureKind, QueryFailure, QueryId, QueryRecord, encode_record};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::{QueryClient, StoredQuery};
use crate::RuntimeError;
use crate::admission::{QueryInputs, is_expired_ticket, list_queued_inputs, read_ticket_inputs};
use crate::outcome::read_outcome;
use crate::result_files::delete_unnamed_files;

pub(super) const MAX_CONCURRENT_QUERY_COUNT: usize = 32;
/// A client writes the record within seconds of the launch, unless it was killed.
const UNRECORDED_QUERY_TIMEOUT: Duration = Duration::from_secs(3600);
/// S3 refuses the requests of a client whose clock is further off.
const MAX_CLOCK_ERROR_MS: u64 = 15 * 60_000;
/// A store may need this long to free the space of deleted objects.
const SPACE_RELEASE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, Clone, Default)]
pub struct GarbageReport {
    pub timed_out_query_count: u64,
    pub deleted_object_count: u64,
    pub deleted_byte_count: u64,
    /// One message for each query or write that was skipped because its record or its outcome cannot be decoded.
    pub read_errors: Vec<String>,
}

impl GarbageReport {
    pub fn add_deleted_objects(&mut self, objects: &[ObjectSummary]) {
        self.deleted_object_count += objects.len() as u64;
        self.deleted_byte_count += objects.iter().map(|object| object.size).sum::<u64>();
    }
}

pub(super) fn parse_query_id(prefix: &ObjectLocation, object: &ObjectSummary) -> Option<QueryId> {
    QueryId::parse_prefix(object.key.strip_prefix(&prefix.key)?)
}

/// Separates the error of an object that cannot be decoded, which concerns one query, from those that end a command.
pub(super) fn separate_read_error<T>(result: Result<T, RuntimeError>) -> Result<Result<T, String>, RuntimeError> {
    match result {
        Err(error @ RuntimeError::Unreadable { .. }) => Ok(Err(error.to_string())),
        result => result.map(Ok),
    }
}

fn is_store_full<T>(result: &Result<T, RuntimeError>) -> bool {
    matches!(result, Err(RuntimeError::Cloud(cause) | RuntimeError::OutcomeUnknown { cause, .. }) if cause.is_store_full())
}

impl QueryClient {
    /// Commits overdue timeouts, and deletes the scratch and the unused result files of queries that have ended.
    pub async fn collect_garbage(&self) -> Result<GarbageReport, RuntimeError> {
        let mut report = GarbageReport::default();
        let (recorded_ids, mut ended_ids) = self.list_recorded_and_ended_ids().await?;
        let clock = self.platform.synchronize_clock();
        let (mut first_start_unix_ms, mut refused_timeout_ids) = (u64::MAX, Vec::new());
        for query_id in &recorded_ids - &ended_ids {
            let commit_timeout = async {
                let stored = self.read_stored_query(query_id).await?;
                Ok((stored.record.started_unix_ms, self.commit_overdue_timeout(&stored).await?))
            };
            let result = commit_timeout.await;
            if is_store_full(&result) {
                ended_ids.insert(query_id);
                refused_timeout_ids.push(query_id);
                continue;
            }
            match separate_read_error(result)? {
                Ok((started_unix_ms, None)) => first_start_unix_ms = first_start_unix_ms.min(started_unix_ms),
                Ok((_, Some(_))) => {
                    ended_ids.insert(query_id);
                    report.timed_out_query_count += 1;
                }
                Err(error) => report.read_errors.push(error),
            }
        }
        let is_garbage = |query_id: QueryId, object: &ObjectSummary| {
            // A local table is uploaded under an ID of no query, after the start of the query that reads it.
            let is_unused = object.modified_unix_ms + MAX_CLOCK_ERROR_MS < first_start_unix_ms;
            let is_old = clock.get_time_since(query_id.get_created_unix_ms()) > UNRECORDED_QUERY_TIMEOUT;
            ended_ids.contains(&query_id) || !recorded_ids.contains(&query_id) && is_old && is_unused
        };
        // The launch changes only the time in the ID that a ticket holds.
        let has_ended = |queued_id: QueryId| {
            ended_ids.iter().any(|query_id| {
                query_id.get_random_bits() == queued_id.get_random_bits()
                    && query_id.get_created_unix_ms() >= queued_id.get_created_unix_ms()
            })
        };
        let deletions = (0..self.deployment.scratch_bucket_count).map(async |bucket_index| {
            let prefix = self.deployment.locate_scratch_prefix(bucket_index);
            let mut objects = Vec::new();
            for object in self.platform.list_objects(&prefix).await? {
                let is_unused = if is_expired_ticket(&clock, &self.deployment, &object) {
                    // A paused client resumes its query until the deadline.
                    let inputs = read_ticket_inputs(&self.platform, &self.deployment, &object).await?;
                    inputs.is_none_or(|inputs| self.is_overdue(&inputs.record) || has_ended(inputs.record.query_id))
                } else {
                    parse_query_id(&prefix, &object).is_some_and(|query_id| is_garbage(query_id, &object))
                };
                objects.extend(is_unused.then_some(object));
            }
            let keys: Vec<String> = objects.iter().map(|object| object.key.clone()).collect();
            self.platform.delete_objects(&prefix.bucket, &keys).await.map(|()| objects)
        });
        report.add_deleted_objects(&try_join_all(deletions).await?.concat());
        self.delete_unused_result_files(&mut report).await?;
        let retry_end_time = Instant::now() + SPACE_RELEASE_TIMEOUT;
        for query_id in refused_timeout_ids {
            let stored = self.read_stored_query(query_id).await?;
            let mut result = self.commit_overdue_timeout(&stored).await;
            while is_store_full(&result) && Instant::now() < retry_end_time {
                result = self.commit_overdue_timeout(&stored).await;
            }
            report.timed_out_query_count += u64::from(result?.is_some());
        }
        Ok(report)
    }

    /// Replaces the manifest in a query's outcome by a note of its deletion, and then deletes the files. Returns false if
    /// the query has no result.
    pub async fn delete_result(&self, query_id: QueryId) -> Result<bool, RuntimeError> {
        let outcome = read_outcome(&self.platform, &self.deployment, query_id).await?;
        let Some(mut outcome) = outcome.filter(|outcome| outcome.result.is_ok()) else { return Ok(false) };
        outcome.result = Err(QueryFailure::new(FailureKind::Deleted, "its result has expired or was deleted"));
        self.platform.write_object(&self.deployment.locate_outcome(query_id), &[encode_record(&outcome)]).await?;
        let files = self.platform.list_objects(&self.deployment.locate_result_file(query_id, "")).await?;
        delete_unnamed_files(&self.platform, &self.deployment, query_id, &outcome, files).await?;
        Ok(true)
    }

    /// Deletes the results that were saved more than `retention` ago and that no running query reads, and returns their
    /// number.
    pub async fn delete_old_results(&self, retention: Duration) -> Result<u64, RuntimeError> {
        let prefix = self.deployment.locate_outcome_prefix();
        let outcomes = self.platform.list_objects(&prefix).await?;
        let clock = self.platform.synchronize_clock();
        let old_outcomes =
            outcomes.iter().filter(|outcome| clock.get_time_since(outcome.modified_unix_ms) >= retention);
        let old_ids: BTreeSet<QueryId> = (old_outcomes.filter_map(|outcome| parse_query_id(&prefix, outcome)))
            .filter(|query_id| is_age_plausible(retention, query_id.get_created_unix_ms(), self.platform.get_unix_ms()))
            .collect();
        let running_queries = self.list_running_queries().await?;
        let query_ids = &old_ids - &running_queries.into_iter().flat_map(|stored| stored.input_query_ids).collect();
        let deletions =
            stream::iter(query_ids).map(async |query_id| separate_read_error(self.delete_result(query_id).await));
        deletions
            .buffer_unordered(MAX_CONCURRENT_QUERY_COUNT)
            .try_fold(0, async |count, deletion| Ok(count + u64::from(deletion == Ok(true))))
            .await
    }

    /// Returns the records of the running queries, which name the dataset versions that they read.
    pub async fn list_running_records(&self) -> Result<Vec<QueryRecord>, RuntimeError> {
        Ok(self.list_running_queries().await?.into_iter().map(|stored| stored.record).collect())
    }

    /// Returns the queries that wait, or have a readable record and no outcome, and whose deadline has not passed.
    async fn list_running_queries(&self) -> Result<Vec<QueryInputs>, RuntimeError> {
        // A query leaves the queue before it gets its record, so this is listed first.
        let queued_inputs = list_queued_inputs(&self.platform, &self.deployment).await?;
        let (recorded_ids, ended_ids) = self.list_recorded_and_ended_ids().await?;
        let reads = stream::iter(&recorded_ids - &ended_ids).map(|query_id| self.read_stored_query(query_id));
        let records: Vec<_> =
            reads.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).map(separate_read_error).try_collect().await?;
        let inputs = (records.into_iter().flatten())
            .map(|StoredQuery { record, input_query_ids, .. }| QueryInputs { record, input_query_ids });
        Ok(inputs.chain(queued_inputs).filter(|inputs| !self.is_overdue(&inputs.record)).collect())
    }

    async fn list_recorded_and_ended_ids(&self) -> Result<(BTreeSet<QueryId>, BTreeSet<QueryId>), RuntimeError> {
        futures::try_join!(
            self.list_query_ids(self.deployment.locate_record_prefix()),
            self.list_query_ids(self.deployment.locate_outcome_prefix()),
        )
    }

    async fn list_query_ids(&self, prefix: ObjectLocation) -> Result<BTreeSet<QueryId>, RuntimeError> {
        let objects = self.platform.list_objects(&prefix).await?;
        Ok(objects.iter().filter_map(|object| parse_query_id(&prefix, object)).collect())
    }

    async fn delete_unused_result_files(&self, report: &mut GarbageReport) -> Result<(), RuntimeError> {
        let prefix = self.deployment.locate_result_prefix();
        let mut files_by_query: BTreeMap<QueryId, Vec<ObjectSummary>> = BTreeMap::new();
        for file in self.platform.list_objects(&prefix).await? {
            if let Some(query_id) = parse_query_id(&prefix, &file) {
                files_by_query.entry(query_id).or_default().push(file);
            }
        }
        let deletions = stream::iter(files_by_query).map(async |(query_id, files)| {
            let Some(outcome) = read_outcome(&self.platform, &self.deployment, query_id).await? else {
                return Ok(Vec::new());
            };
            Ok(delete_unnamed_files(&self.platform, &self.deployment, query_id, &outcome, files).await?)
        });
        let results: Vec<_> =
            deletions.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).map(separate_read_error).try_collect().await?;
        for result in results {
            match result {
                Ok(files) => report.add_deleted_objects(&files),
                Err(error) => report.read_errors.push(error),
            }
        }
        Ok(())
    }
}
