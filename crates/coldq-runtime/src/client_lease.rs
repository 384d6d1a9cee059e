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
use tokio::time::{Instant, sleep, sleep_until};

use crate::call_log::{CallSummary, ResponseTimes};
use crate::failure_detector::START_TIMEOUT;
use crate::plan::{MAX_COORDINATOR_COUNT, Role};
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
/// A renewal is seen at most this late, and the loss of the client is noticed as much later.
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
const ENQUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// It outlasts the calls of a claim's holder, and its check for their heartbeat.
const WATCHDOG_CLAIM_DURATION: Duration = Duration::from_secs(7);
/// The client and each coordinator may be lost while it holds one.
const MAX_WATCHDOG_CLAIM_COUNT: u32 = 1 + MAX_COORDINATOR_COUNT;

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

    /// Returns once the query has a watchdog, or [`MAX_WATCHDOG_CLAIM_COUNT`] callers of one were lost.
    pub async fn replace_lost_client(&self) {
        self.wait_for_lease_expiry().await;
        self.is_client_lost.store(true, Ordering::Relaxed);
        let (mut generation, mut previous_claim) = (0, None);
        while generation < MAX_WATCHDOG_CLAIM_COUNT {
            match self.enqueue_watchdog(generation).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(_) => {
                    sleep(ENQUEUE_TIMEOUT).await;
                    continue;
                }
            }
            // The holder of a claim deletes it if its call fails, and empties it if the launcher accepts the call.
            let location = self.plan.locate_watchdog_claim(generation);
            let claim = self.platform.find_object(&location, None).await.ok().flatten().map(|stored| stored.body);
            let is_abandoned = claim.is_some() && claim == previous_claim;
            if claim.as_ref().is_some_and(Bytes::is_empty)
                || is_abandoned && self.check_watchdog_has_started(generation, ENQUEUE_TIMEOUT).await
            {
                return;
            } else if is_abandoned {
                generation += 1;
            } else {
                previous_claim = claim;
                sleep(WATCHDOG_CLAIM_DURATION).await;
            }
        }
    }

    async fn wait_for_lease_expiry(&self) {
        let first_delay = if self.plan.worker_count == 1 { SINGLE_WORKER_CHECK_DELAY } else { FIRST_CHECK_DELAY };
        let (mut expires_at, mut lease, mut is_margin_added) = (Instant::now() + first_delay, None, false);
        let mut check_at = expires_at;
        loop {
            sleep_until(check_at).await;
            let read_at = Instant::now();
            check_at = read_at + LEASE_CHECK_INTERVAL;
            let Ok(stored) = self.platform.find_object(&self.plan.locate_client_lease(), None).await else { continue };
            let stored = stored.map(|stored| stored.body);
            if stored != lease {
                let interval = stored.as_deref().map(|body| compute_renewal_interval(decode_lease(body).0.query_age));
                expires_at = Instant::now() + interval.unwrap_or_default() + LEASE_MARGIN;
                (lease, is_margin_added) = (stored, false);
            } else if read_at >= expires_at {
                if is_margin_added || self.platform.measure_usage().throttled_request_count == 0 {
                    return;
                }
                (expires_at, is_margin_added) = (Instant::now() + THROTTLED_LEASE_MARGIN, true);
            }
            check_at = expires_at.min(Instant::now() + LEASE_CHECK_INTERVAL);
        }
    }

    /// Invokes a watchdog of `generation`. Returns false if another process has claimed that call.
    pub async fn enqueue_watchdog(&self, generation: u32) -> Result<bool, CloudError> {
        let last_call_time = Instant::now() + ENQUEUE_TIMEOUT;
        let deadline = last_call_time + START_TIMEOUT;
        let is_own = self.enqueue_worker(0, generation, Role::Watchdog, Some(last_call_time), deadline).await?;
        if is_own {
            // A watchdog that waits in the launcher's queue has no heartbeat.
            self.scratch.write_object(&self.plan.locate_watchdog_claim(generation), Vec::new()).await.ok();
        }
        Ok(is_own)
    }
}
