//! Lists past and running queries.

use std::collections::BTreeSet;
use std::ops::Range;

use coldq_aws::ObjectLocation;
use coldq_protocol::{Outcome, QueryId, QueryRecord, RerunDecision, WriteOutcome, decode_record, encode_record};
use futures::{StreamExt, TryStreamExt, stream};

use super::QueryClient;
use super::maintenance::{MAX_CONCURRENT_QUERY_COUNT, separate_read_error};
use crate::RuntimeError;
use crate::outcome::read_outcome;

const MAX_PAGE_KEY_COUNT: usize = 1000;
/// An outcome, and the report and the rerun decision of a write.
const MAX_OUTCOME_KEY_COUNT: usize = 3;

#[derive(Debug, Clone)]
pub struct HistoryFilter {
    pub max_query_count: usize,
    pub user: Option<String>,
    pub start_unix_ms: Range<u64>,
}

impl From<usize> for HistoryFilter {
    fn from(max_query_count: usize) -> Self {
        Self { max_query_count, user: None, start_unix_ms: 0..u64::MAX }
    }
}

#[derive(Debug, Clone)]
pub struct HistoryEntry {
    pub record: QueryRecord,
    /// `None` while the query runs, or if `read_error` is set.
    pub outcome: Option<Outcome>,
    /// Set for a write whose query has succeeded, unless its client is still committing it. It is also `Unknown` for any
    /// overdue query whose timeout this client may not store.
    pub write_outcome: Option<WriteOutcome>,
    /// Why the record or the outcome cannot be decoded.
    pub read_error: Option<String>,
}

/// Returns what the ID tells of a query whose record is missing or cannot be decoded.
pub(super) fn create_blank_record(query_id: QueryId) -> QueryRecord {
    let (sql, user, unix_ms) = (String::new(), String::new(), query_id.get_created_unix_ms());
    QueryRecord {
        query_id,
        sql,
        user,
        dataset_version: None,
        started_unix_ms: unix_ms,
        deadline_unix_ms: unix_ms,
        cost_limit_dollars: None,
        is_write: false,
        context: Default::default(),
    }
}

impl QueryClient {
    /// Returns the latest queries that pass `filter`, newest first. Commits the timeouts that are overdue.
    pub async fn list_history(&self, filter: impl Into<HistoryFilter>) -> Result<Vec<HistoryEntry>, RuntimeError> {
        let HistoryFilter { max_query_count, user, start_unix_ms } = filter.into();
        let (mut entries, mut last_id) = (Vec::new(), None);
        let skips_queries = user.is_some() || start_unix_ms.end < u64::MAX;
        let key_count = if skips_queries { MAX_PAGE_KEY_COUNT } else { max_query_count.min(MAX_PAGE_KEY_COUNT) };
        while entries.len() < max_query_count {
            let (query_ids, end_id) = self.list_query_page(last_id, key_count).await?;
            let is_last_page =
                end_id.is_none() || query_ids.iter().any(|id| id.get_created_unix_ms() < start_unix_ms.start);
            let query_ids = query_ids.into_iter();
            let query_ids = query_ids.filter(|query_id| start_unix_ms.contains(&query_id.get_created_unix_ms()));
            let reads: Vec<_> = query_ids.map(|query_id| self.read_history_entry(query_id)).collect();
            let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_QUERY_COUNT);
            while entries.len() < max_query_count
                && let Some(entry) = reads.try_next().await?
            {
                entries.extend(user.as_ref().is_none_or(|user| *user == entry.record.user).then_some(entry));
            }
            if is_last_page {
                break;
            }
            last_id = end_id;
        }
        Ok(entries)
    }

    /// Returns the next IDs after `last_id` that have a record or an outcome, and the last of them unless no more follow.
    async fn list_query_page(
        &self,
        last_id: Option<QueryId>,
        key_count: usize,
    ) -> Result<(BTreeSet<QueryId>, Option<QueryId>), RuntimeError> {
        let list_ids = async |prefix: ObjectLocation, key_count: usize| {
            let mut last_key = last_id.map(|query_id| format!("{}{query_id}", prefix.key));
            loop {
                let list_page = || self.platform.store.list_page(&prefix, last_key.as_deref(), key_count);
                let page = self.platform.retry_request(list_page).await?;
                let names = page.objects.iter().filter_map(|object| object.key.strip_prefix(&prefix.key));
                let query_ids = BTreeSet::from_iter(names.filter_map(|name| name.parse::<QueryId>().ok()));
                if !page.is_truncated || !query_ids.is_empty() {
                    return Ok::<_, RuntimeError>((query_ids.last().copied().filter(|_| page.is_truncated), query_ids));
                }
                last_key = page.objects.last().map(|object| object.key.clone()).or(last_key);
            }
        };
        let ((record_end_id, recorded_ids), (outcome_end_id, ended_ids)) = futures::try_join!(
            list_ids(self.deployment.locate_record_prefix(), key_count),
            list_ids(
                self.deployment.locate_outcome_prefix(),
                (key_count * MAX_OUTCOME_KEY_COUNT).min(MAX_PAGE_KEY_COUNT)
            ),
        )?;
        let end_id = record_end_id.into_iter().chain(outcome_end_id).min();
        let query_ids =
            recorded_ids.into_iter().chain(ended_ids).filter(|&query_id| end_id.is_none_or(|end| query_id <= end));
        Ok((query_ids.collect(), end_id))
    }

    async fn read_history_entry(&self, query_id: QueryId) -> Result<HistoryEntry, RuntimeError> {
        let outcome = read_outcome(&self.platform, &self.deployment, query_id);
        let (stored, outcome) = futures::join!(self.read_stored_query(query_id), outcome);
        if let Err(RuntimeError::UnknownQuery(_)) = stored {
            let (record, outcome) = (create_blank_record(query_id), separate_read_error(outcome)?);
            let read_error = outcome.as_ref().err().cloned();
            return Ok(HistoryEntry { record, outcome: outcome.ok().flatten(), write_outcome: None, read_error });
        }
        let (stored, outcome) = (separate_read_error(stored)?, separate_read_error(outcome)?);
        let read_error = outcome.as_ref().err().or(stored.as_ref().err()).cloned();
        let mut write_outcome = None;
        let outcome = match (&stored, outcome) {
            // No process of the query may be left to commit it. A user who may not write outcomes can still list them.
            (Ok(stored), Ok(None)) => self.commit_overdue_timeout(stored).await.unwrap_or_else(|error| {
                match error {
                    RuntimeError::TimeoutNotStored(_) => write_outcome = Some(WriteOutcome::Unknown(error.to_string())),
                    _ => tracing::warn!(%error, %query_id, "cannot commit the overdue timeout"),
                }
                None
            }),
            (_, outcome) => outcome.ok().flatten().filter(|_| read_error.is_none()),
        };
        let record = stored.map_or_else(|_| create_blank_record(query_id), |stored| stored.record);
        if outcome.as_ref().is_some_and(|outcome| record.needs_write_outcome(outcome)) {
            let stored = separate_read_error(self.read_write_outcome(&record).await)?;
            write_outcome = stored.unwrap_or_else(|error| Some(WriteOutcome::Unknown(error)));
        }
        Ok(HistoryEntry { record, outcome, write_outcome, read_error })
    }

    /// Call it for each query that [needs](QueryRecord::needs_write_outcome) one.
    pub async fn store_write_outcome(&self, query_id: QueryId, outcome: &WriteOutcome) -> Result<(), RuntimeError> {
        let location = self.deployment.locate_write_outcome(query_id);
        self.platform.create_object(&location, &[encode_record(outcome)], None).await?;
        Ok(())
    }

    /// Stores `proposal` unless `query_id` has a decision, and returns the stored one.
    pub async fn decide_rerun(
        &self,
        query_id: QueryId,
        proposal: RerunDecision,
    ) -> Result<RerunDecision, RuntimeError> {
        let location = self.deployment.locate_rerun_decision(query_id);
        match self.platform.create_object(&location, &[encode_record(&proposal)], None).await? {
            None => Ok(proposal),
            Some(stored) => {
                decode_record(&stored.body).map_err(|error| RuntimeError::from_unreadable(&location, error))
            }
        }
    }

    /// Returns `None` if the client of a write has not reported yet, but has time left to do so.
    pub async fn read_write_outcome(&self, record: &QueryRecord) -> Result<Option<WriteOutcome>, RuntimeError> {
        let location = self.deployment.locate_write_outcome(record.query_id);
        let Some(object) = self.platform.find_object(&location, None).await? else {
            let cause = "the outcome is unknown, because the client did not report whether it committed the write";
            return Ok(self.is_overdue(record).then(|| WriteOutcome::Unknown(cause.into())));
        };
        decode_record(&object.body).map_err(|error| RuntimeError::from_unreadable(&location, error))
    }
}
