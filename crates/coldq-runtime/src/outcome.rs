//! Reads and commits a query's outcome.
//!
//! Invariant: the outcome key is created once, with `If-None-Match: *`, and never deleted. A process reports only an
//! outcome that it has read from the key or is known to have written, so all processes report the same one.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{GetOutput, ObjectLocation};
use coldq_protocol::{Deployment, FailureKind, Outcome, QueryFailure, QueryId, Usage, decode_record, encode_record};
use tokio::time::timeout;

use crate::query::Query;
use crate::report::create_statistics;
use crate::usage_estimate::estimate_usage;
use crate::{Platform, RuntimeError};

/// If the heartbeats take longer to read, a failure is charged as if every worker had run since the launch.
const USAGE_ESTIMATE_TIMEOUT: Duration = Duration::from_millis(200);

pub async fn read_outcome(
    platform: &Platform,
    deployment: &Deployment,
    query_id: QueryId,
) -> Result<Option<Outcome>, RuntimeError> {
    let location = deployment.locate_outcome(query_id);
    let object = platform.find_object(&location, None).await?;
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

impl Query {
    /// Proposes an outcome, and returns the stored one.
    pub async fn commit_outcome(&self, outcome: Outcome) -> Result<CommittedOutcome, RuntimeError> {
        let location = self.plan.deployment.locate_outcome(self.plan.query_id);
        let body = encode_record(&outcome);
        let finished_write_count = self.scratch.count_finished_writes();
        match self.platform.create_object(&location, std::slice::from_ref(&body), None).await? {
            Some(stored) if stored.body != body => {
                let outcome =
                    decode_record(&stored.body).map_err(|error| RuntimeError::from_unreadable(&location, error))?;
                Ok(CommittedOutcome { outcome, is_own: false })
            }
            _ => {
                self.scratch.confirm_writes(finished_write_count);
                Ok(CommittedOutcome { outcome, is_own: true })
            }
        }
    }

    pub async fn commit_failure(&self, failure: QueryFailure) -> Result<CommittedOutcome, RuntimeError> {
        let estimate = timeout(USAGE_ESTIMATE_TIMEOUT, estimate_usage(self)).await.ok().and_then(Result::ok);
        let end_unix_ms = self.platform.get_unix_ms().min(self.plan.deadline_unix_ms);
        let worker_seconds =
            f64::from(self.plan.worker_count) * end_unix_ms.saturating_sub(self.plan.launched_unix_ms) as f64 / 1e3;
        let usage = estimate.map_or(Usage { worker_seconds, ..Usage::default() }, |estimate| estimate.usage);
        let statistics = create_statistics(&self.plan, usage);
        self.commit_outcome(Outcome { finished_unix_ms: self.platform.get_unix_ms(), result: Err(failure), statistics })
            .await
    }

    pub fn describe_timeout(&self, last_launch_error: Option<String>) -> QueryFailure {
        let timeout = Duration::from_millis(self.plan.deadline_unix_ms - self.plan.started_unix_ms);
        let cause = last_launch_error.map(|error| format!("; the last launch error was: {error}")).unwrap_or_default();
        QueryFailure::new(
            FailureKind::Timeout,
            format!("the query did not finish within its timeout of {timeout:?}{cause}"),
        )
    }
}
