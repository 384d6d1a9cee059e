//! Lists past queries, and removes what crashed processes left behind.
//!
//! Garbage collection is safe while queries run: it deletes an object only if its query has an outcome that does not
//! name it, or never got a record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldq_aws::{ObjectLocation, ObjectSummary};
use coldq_protocol::{Outcome, QueryId, QueryRecord};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::QueryClient;
use crate::RuntimeError;
use crate::outcome::read_outcome;
use crate::result_files::delete_unnamed_files;

const MAX_CONCURRENT_QUERY_COUNT: usize = 32;
const MAX_PAGE_KEY_COUNT: usize = 1000;
/// A client writes the record within seconds of the launch, unless it was killed.
const UNRECORDED_QUERY_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone)]
pub struct HistoryEntry {
    pub record: QueryRecord,
    /// `None` while the query runs, or if `read_error` is set.
    pub outcome: Option<Outcome>,
    /// Why the record or the outcome cannot be decoded.
    pub read_error: Option<String>,
}

#[derive(Debug, Clone, Default)]
pub struct GarbageReport {
    pub timed_out_query_count: u64,
    pub deleted_object_count: u64,
    pub deleted_byte_count: u64,
    /// One message for each query that was skipped because its record or its outcome cannot be decoded.
    pub read_errors: Vec<String>,
}

impl GarbageReport {
    fn add_deleted_objects(&mut self, objects: &[ObjectSummary]) {
        self.deleted_object_count += objects.len() as u64;
        self.deleted_byte_count += objects.iter().map(|object| object.size).sum::<u64>();
    }
}

fn parse_query_id(prefix: &ObjectLocation, object: &ObjectSummary) -> Option<QueryId> {
    QueryId::parse_prefix(object.key.strip_prefix(&prefix.key)?)
}

/// Separates the error of an object that cannot be decoded, which concerns one query, from those that end a command.
fn separate_read_error<T>(result: Result<T, RuntimeError>) -> Result<Result<T, String>, RuntimeError> {
    match result {
        Err(error @ RuntimeError::Unreadable { .. }) => Ok(Err(error.to_string())),
        result => result.map(Ok),
    }
}

/// Returns what the ID tells of a query whose record cannot be decoded.
fn create_blank_record(query_id: QueryId) -> QueryRecord {
    let (sql, user, unix_ms) = (String::new(), String::new(), query_id.get_created_unix_ms());
    QueryRecord {
        query_id,
        sql,
        user,
        dataset_version: None,
        started_unix_ms: unix_ms,
        deadline_unix_ms: unix_ms,
        cost_limit_dollars: None,
    }
}

impl QueryClient {
    /// Returns the latest `max_query_count` queries, newest first.
    pub async fn list_history(&self, max_query_count: usize) -> Result<Vec<HistoryEntry>, RuntimeError> {
        let prefix = self.deployment.locate_record_prefix();
        let mut objects: Vec<ObjectSummary> = Vec::new();
        while objects.len() < max_query_count {
            let key_count = (max_query_count - objects.len()).min(MAX_PAGE_KEY_COUNT);
            let last_key = objects.last().map(|object| object.key.as_str());
            let page =
                self.platform.retry_request(|| self.platform.store.list_page(&prefix, last_key, key_count)).await?;
            objects.extend(page.objects);
            if !page.is_truncated {
                break;
            }
        }
        let query_ids: Vec<QueryId> = objects.iter().filter_map(|object| parse_query_id(&prefix, object)).collect();
        let entries = stream::iter(query_ids).map(async |query_id| {
            let outcome = read_outcome(&self.platform, &self.deployment, query_id);
            let (stored, outcome) = futures::join!(self.read_stored_query(query_id), outcome);
            let (stored, outcome) = (separate_read_error(stored)?, separate_read_error(outcome)?);
            let read_error = outcome.as_ref().err().or(stored.as_ref().err()).cloned();
            let record = stored.map_or_else(|_| create_blank_record(query_id), |stored| stored.record);
            Ok(HistoryEntry { record, outcome: outcome.ok().flatten().filter(|_| read_error.is_none()), read_error })
        });
        entries.buffered(MAX_CONCURRENT_QUERY_COUNT).try_collect().await
    }

    /// Commits overdue timeouts, and deletes the scratch and the unused result files of queries that have ended.
    pub async fn collect_garbage(&self) -> Result<GarbageReport, RuntimeError> {
        let mut report = GarbageReport::default();
        let (recorded_ids, mut ended_ids) = futures::try_join!(
            self.list_query_ids(self.deployment.locate_record_prefix()),
            self.list_query_ids(self.deployment.locate_outcome_prefix()),
        )?;
        for query_id in &recorded_ids - &ended_ids {
            let commit_timeout = async { self.commit_overdue_timeout(&self.read_stored_query(query_id).await?).await };
            match separate_read_error(commit_timeout.await)? {
                Ok(None) => {}
                Ok(Some(_)) => {
                    ended_ids.insert(query_id);
                    report.timed_out_query_count += 1;
                }
                Err(error) => report.read_errors.push(error),
            }
        }
        let is_garbage = |query_id: QueryId| {
            let age = self.platform.synchronize_clock().get_time_since(query_id.get_created_unix_ms());
            ended_ids.contains(&query_id) || !recorded_ids.contains(&query_id) && age > UNRECORDED_QUERY_TIMEOUT
        };
        let deletions = (0..self.deployment.scratch_bucket_count).map(async |bucket_index| {
            let prefix = self.deployment.locate_scratch_prefix(bucket_index);
            let mut objects = self.platform.list_objects(&prefix).await?;
            objects.retain(|object| parse_query_id(&prefix, object).is_some_and(is_garbage));
            let keys: Vec<String> = objects.iter().map(|object| object.key.clone()).collect();
            self.platform.delete_objects(&prefix.bucket, &keys).await.map(|()| objects)
        });
        report.add_deleted_objects(&try_join_all(deletions).await?.concat());
        self.delete_unused_result_files(&mut report).await?;
        Ok(report)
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
