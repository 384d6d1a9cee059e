//! Gives a query a watchdog once its client has gone.
//!
//! Lambda does not tell a function that its caller has disconnected, so the client renews a lease in the store. The
//! lease holds its own duration, so its readers need only their monotonic clocks. It also holds what a census
//! cannot see otherwise: the client's usage, and when its calls returned.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::CloudError;
use coldq_protocol::Usage;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::call_log::{CallSummary, ResponseTimes};
use crate::failure_detector::START_TIMEOUT;
use crate::plan::Role;
use crate::query::Query;
use crate::usage_ledger::project_client_usage;

/// Most small queries end earlier, and so write no lease.
pub const FIRST_RENEWAL_AGE: Duration = Duration::from_millis(800);
/// An only worker deletes scratch if it has written some, or if the query is older than this. Its client writes no lease
/// until it has seen a heartbeat, or the query is twice as old, which allows for the clocks.
pub const SINGLE_WORKER_CLEANUP_AGE: Duration = Duration::from_secs(2);
/// From a coordinator's start.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(1200);
const SINGLE_WORKER_CHECK_DELAY: Duration = Duration::from_millis(2500);
/// For the PUT of a renewal, and the check for the outcome that follows it.
const LEASE_MARGIN: Duration = Duration::from_secs(1);
/// Added if the store throttles the reader, and so probably the client.
const THROTTLED_LEASE_MARGIN: Duration = Duration::from_secs(5);
const ENQUEUE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn compute_renewal_interval(query_age: Duration) -> Duration {
    (query_age / 3).clamp(Duration::from_secs(2), Duration::from_secs(10))
}

#[derive(Default, Serialize, Deserialize)]
struct Lease {
    query_age: Duration,
    usage: Usage,
    responses: ResponseTimes,
}

/// The summary follows the lease, and is optional.
fn decode_lease(body: &[u8]) -> (Lease, CallSummary) {
    let (lease, remainder) = postcard::take_from_bytes(body).unwrap_or_default();
    (lease, postcard::from_bytes(remainder).unwrap_or_default())
}

impl Query {
    /// Returns once the query has ended, and leaves no write in flight.
    pub async fn renew_client_lease(&self) {
        let mut delay = FIRST_RENEWAL_AGE.saturating_sub(self.get_age());
        while self.ended.run_until_cancelled(sleep(delay)).await.is_some() {
            let (age, started_at) = (self.get_age(), Instant::now());
            let lease = Lease {
                query_age: age,
                usage: self.platform.count_requests(),
                responses: self.call_log.list_responses(),
            };
            let body = postcard::to_stdvec(&(lease, self.call_log.get_summary()));
            let body = Bytes::from(body.expect("a lease is serializable"));
            self.scratch.write_object(&self.plan.locate_client_lease(), vec![body]).await.ok();
            if matches!(self.check_has_ended().await, Ok(true)) {
                self.scratch.delete_unconfirmed_writes().await.ok();
            }
            delay = compute_renewal_interval(age).saturating_sub(started_at.elapsed());
        }
    }

    /// Returns the requests and calls of the client that has launched the query, and adds its responses to the call log.
    pub async fn measure_client_usage(&self) -> Result<(Usage, CallSummary), CloudError> {
        if self.is_lease_holder.load(Ordering::Relaxed) {
            return Ok((self.platform.count_requests(), self.call_log.get_summary()));
        }
        let Some(stored) = self.platform.find_object(&self.plan.locate_client_lease(), None).await? else {
            return Ok((project_client_usage(self, self.get_age().min(FIRST_RENEWAL_AGE)), CallSummary::default()));
        };
        let (Lease { query_age, usage, responses }, calls) = decode_lease(&stored.body);
        self.call_log.merge_responses(responses);
        let interval = compute_renewal_interval(query_age);
        // A client that has missed a renewal has gone in the interval before it.
        let is_held = self.get_age() < query_age + interval + LEASE_MARGIN;
        let end_age = if is_held { self.get_age() } else { query_age + interval / 2 };
        let [earlier_usage, later_usage] = [query_age, end_age].map(|age| project_client_usage(self, age));
        Ok((Usage::sum_scaled(&[(usage, 1.0), (later_usage, 1.0), (earlier_usage, -1.0)]), calls))
    }

    /// Returns once the query has a watchdog, or another process is invoking one.
    pub async fn replace_lost_client(&self) {
        let first_delay = if self.plan.worker_count == 1 { SINGLE_WORKER_CHECK_DELAY } else { FIRST_CHECK_DELAY };
        let (mut delay, mut lease, mut is_margin_added) = (first_delay, None, false);
        loop {
            sleep(delay).await;
            let Ok(stored) = self.platform.find_object(&self.plan.locate_client_lease(), None).await else { continue };
            let stored = stored.map(|stored| stored.body);
            if stored != lease {
                delay = stored
                    .as_deref()
                    .map_or(Duration::ZERO, |body| compute_renewal_interval(decode_lease(body).0.query_age))
                    + LEASE_MARGIN;
                (lease, is_margin_added) = (stored, false);
            } else if !is_margin_added && self.platform.measure_usage().throttled_request_count > 0 {
                (delay, is_margin_added) = (THROTTLED_LEASE_MARGIN, true);
            } else {
                break;
            }
        }
        self.is_client_lost.store(true, Ordering::Relaxed);
        while self.enqueue_watchdog().await.is_err() {
            sleep(ENQUEUE_TIMEOUT).await;
        }
    }

    /// Invokes the query's first watchdog, unless another process does.
    pub async fn enqueue_watchdog(&self) -> Result<(), CloudError> {
        let last_call_time = Instant::now() + ENQUEUE_TIMEOUT;
        self.enqueue_worker(0, 0, Role::Watchdog, Some(last_call_time), last_call_time + START_TIMEOUT).await
    }
}
