//! Reads and commits a query's outcome.
//!
//! Invariant: the outcome key is created once, with `If-None-Match: *`, and never deleted. A process reports only an
//! outcome that it has read from the key or is known to have written, so all processes report the same one. Only a
//! user's deletion of the result replaces it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{GetOutput, ObjectLocation};
use coldq_protocol::{Deployment, FailureKind, Outcome, QueryFailure, QueryId, decode_record, encode_record};
use tokio::time::sleep;

use crate::diagnosis::{DIAGNOSIS_TIMEOUT, diagnose_query, diagnose_timeout};
use crate::plan::Plan;
use crate::query::Query;
use crate::{Platform, RuntimeError};

/// The commit of a timeout is a PUT, and a GET if it loses. It gets this multiple of the slowest recent read.
const COMMIT_LATENCY_FACTOR: u32 = 6;
/// A census needs two round trips, each on new connections.
const CENSUS_LATENCY_FACTOR: u32 = 5;
/// The longest that a distant client waits for it before it commits a cancellation.
const MAX_CANCELLATION_DELAY: Duration = Duration::from_secs(2);
/// How often the time of the timeout is computed again once it is near.
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the most that a slow store can take from a timeout of `timeout_ms`, for the commit of that timeout.
pub(crate) fn compute_max_commit_ms(timeout_ms: u64) -> u64 {
    (timeout_ms / 20).max(2000).min(timeout_ms)
}

pub async fn read_outcome(
    platform: &Platform,
    deployment: &Deployment,
    query_id: QueryId,
) -> Result<Option<Outcome>, RuntimeError> {
    let location = deployment.locate_outcome(query_id);
    let object = platform.download_object(&location).await?;
    let outcome = object.map(|object| decode_record(&object.body)).transpose();
    outcome.map_err(|error| RuntimeError::from_unreadable(&location, error))
}

/// Decodes the outcome that starts with `head`, after reading the rest of it if there is any.
pub async fn complete_outcome(
    platform: &Platform,
    location: &ObjectLocation,
    head: GetOutput,
) -> Result<Outcome, RuntimeError> {
    let rest = head.body.len() as u64..head.object_size;
    let rest = if rest.is_empty() { Bytes::new() } else { platform.read_object(location, Some(rest)).await?.body };
    decode_record(&[head.body, rest].concat()).map_err(|error| RuntimeError::from_unreadable(location, error))
}

pub struct CommittedOutcome {
    pub outcome: Outcome,
    /// True if the stored outcome is the proposed one.
    pub is_own: bool,
}

/// Proposes an outcome, and returns the stored one.
pub async fn create_outcome(
    platform: &Platform,
    deployment: &Deployment,
    query_id: QueryId,
    outcome: Outcome,
) -> Result<CommittedOutcome, RuntimeError> {
    let (location, body) = (deployment.locate_outcome(query_id), encode_record(&outcome));
    match platform.create_object(&location, std::slice::from_ref(&body), None).await? {
        Some(stored) if stored.body != body => {
            let outcome =
                decode_record(&stored.body).map_err(|error| RuntimeError::from_unreadable(&location, error))?;
            Ok(CommittedOutcome { outcome, is_own: false })
        }
        _ => Ok(CommittedOutcome { outcome, is_own: true }),
    }
}

/// `unix_ms` lasts from the query's start to its deadline.
pub fn describe_timeout(unix_ms: Range<u64>) -> QueryFailure {
    let timeout = Duration::from_millis(unix_ms.end - unix_ms.start);
    QueryFailure::new(FailureKind::Timeout, format!("the query did not finish within its timeout of {timeout:?}"))
}

impl Query {
    /// See [`create_outcome`].
    pub async fn commit_outcome(&self, outcome: Outcome) -> Result<CommittedOutcome, RuntimeError> {
        let finished_write_count = self.scratch.count_finished_writes();
        let committed = create_outcome(&self.platform, &self.plan.deployment, self.plan.query_id, outcome).await?;
        if committed.is_own {
            self.scratch.confirm_writes(finished_write_count);
        }
        Ok(committed)
    }

    /// Returns true if the timeout is due, or if the store is so slow that its commit needs the time until the deadline.
    pub fn is_timeout_due(&self) -> bool {
        let Plan { started_unix_ms, deadline_unix_ms, .. } = self.plan;
        let commit_duration = self.platform.request_meter.read_latency.get_max_latency() * COMMIT_LATENCY_FACTOR;
        let commit_ms =
            compute_max_commit_ms(deadline_unix_ms - started_unix_ms).min(commit_duration.as_millis() as u64);
        self.platform.get_unix_ms() >= self.plan.get_timeout_unix_ms().min(deadline_unix_ms - commit_ms)
    }

    pub async fn wait_until_timeout_due(&self) {
        let Plan { started_unix_ms, deadline_unix_ms, .. } = self.plan;
        let earliest_unix_ms = deadline_unix_ms - compute_max_commit_ms(deadline_unix_ms - started_unix_ms);
        sleep(self.platform.get_time_until(earliest_unix_ms)).await;
        while !self.is_timeout_due() {
            sleep(TIMEOUT_CHECK_INTERVAL.min(self.platform.get_time_until(self.plan.get_timeout_unix_ms()))).await;
        }
    }

    /// Returns when the timeout is due, with the diagnosis ready, so that the time until the deadline is left for the commit.
    pub async fn wait_for_timeout(&self) {
        // A client that opens an overdue query has no deadline to meet.
        if self.platform.get_unix_ms() < self.plan.deadline_unix_ms {
            // Another failure may be diagnosed meanwhile, and must not wait for this one.
            let diagnosis = diagnose_timeout(self, self.wait_until_timeout_due()).await;
            self.diagnosis.set(diagnosis).ok();
        }
    }

    pub async fn commit_failure(&self, mut failure: QueryFailure) -> Result<CommittedOutcome, RuntimeError> {
        let is_overdue = self.platform.get_unix_ms() >= self.plan.deadline_unix_ms;
        let remaining_time = self.platform.get_time_until(self.plan.get_timeout_unix_ms());
        let mut timeout = DIAGNOSIS_TIMEOUT;
        // Without any census, the outcome would have only a guess of the cost.
        if failure.kind == FailureKind::Cancelled && self.last_census.lock().is_none() {
            let latency = self.platform.request_meter.read_latency.get_max_latency();
            timeout = (latency * CENSUS_LATENCY_FACTOR).clamp(DIAGNOSIS_TIMEOUT, MAX_CANCELLATION_DELAY);
        }
        let timeout = if is_overdue { timeout } else { timeout.min(remaining_time) };
        let diagnosis = self.diagnosis.get_or_init(|| diagnose_query(self, timeout)).await;
        if failure.kind == FailureKind::Timeout {
            failure.message.extend(diagnosis.causes.iter().flat_map(|cause| ["; ", cause]));
        }
        let statistics = diagnosis.statistics.clone();
        self.commit_outcome(Outcome { finished_unix_ms: self.platform.get_unix_ms(), result: Err(failure), statistics })
            .await
    }

    pub fn describe_timeout(&self, last_launch_error: Option<String>) -> QueryFailure {
        let mut failure = describe_timeout(self.plan.started_unix_ms..self.plan.deadline_unix_ms);
        failure
            .message
            .extend(self.get_queue_time().map(|time| format!("; it had waited {time:.1?} for older queries")));
        failure.message.extend(last_launch_error.map(|error| format!("; the last launch error was: {error}")));
        failure
    }
}
