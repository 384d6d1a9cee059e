//! Keeps an invocation and its usage visible to the census. See [`crate::worker_census`].

use std::future::pending;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind};
use coldq_protocol::Usage;
use tokio::time::sleep;

use super::context::Worker;
use crate::call_log::MAX_REGISTRATION_DURATION;
use crate::cost_limit::compute_worker_rate;
use crate::heartbeat::{WorkerProgress, WorkerState, encode_heartbeat};
use crate::plan::Role;

/// In a wider query, the first heartbeat is sent without a GET beside it, and a late invocation may take its key over.
const MAX_CLAIMING_WORKER_COUNT: u32 = 32;
/// Of a worker's recorded cost, and of its share of the cost limit. Fees below the price of a worker's second never count.
const MAX_UNRECORDED_COST_FRACTION: f64 = 0.25;
const MAX_UNRECORDED_LIMIT_FRACTION: f64 = 0.005;
/// With the stop, it keeps what no census can see within 10 s of a query's spending.
const MAX_UNOBSERVED_DURATION: Duration = Duration::from_secs(7);
pub const COST_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What the latest heartbeat says of the cost.
#[derive(Default)]
pub struct RecordedUsage {
    usage: Usage,
    has_helpers: bool,
}

impl Worker {
    /// Creates the first heartbeat. Returns false if another invocation has done so before.
    pub async fn claim_heartbeat(&self, progress: WorkerProgress) -> Result<bool, CloudError> {
        let location = self.query.locate_heartbeat(self.index, self.generation);
        let heartbeat = encode_heartbeat(Some(progress), &self.create_heartbeat_body());
        let scratch = &self.query.scratch;
        let is_claimed = if self.has_twin() || self.query.plan.count_workers() <= MAX_CLAIMING_WORKER_COUNT {
            scratch.claim_object(&location, heartbeat).await?
        } else {
            let stored = scratch.create_object(&location, vec![heartbeat.clone()], None).await?;
            stored.is_none_or(|stored| stored.body == heartbeat)
        };
        if is_claimed {
            self.query.call_log.finish_registration();
        }
        Ok(is_claimed)
    }

    pub async fn register_or_write_heartbeat(&self, progress: WorkerProgress) -> Result<(), CloudError> {
        let query = &self.query;
        if query.call_log.is_unrecorded() {
            let is_narrow = query.plan.count_workers() <= MAX_CLAIMING_WORKER_COUNT;
            if self.generation == 0 && (is_narrow || !self.is_payload_stale) {
                self.has_heartbeat.store(true, Ordering::Relaxed);
                if self.claim_heartbeat(progress).await? {
                    return Ok(());
                }
                self.mark_secondary();
            } else if self.is_payload_stale {
                self.preserve_other_heartbeat().await?;
            }
        }
        self.write_heartbeat(Some(progress)).await?;
        query.call_log.finish_registration();
        Ok(())
    }

    /// Leaves the heartbeat key to an invocation that still writes it, and copies the usage of one that was lost.
    async fn preserve_other_heartbeat(&self) -> Result<(), CloudError> {
        let query = &self.query;
        match query.read_heartbeat(self.index, self.generation).await? {
            Some((WorkerState::Running(progress), body)) => {
                if query.is_heartbeat_recent(progress, body.written_unix_ms) {
                    self.mark_secondary();
                    return Ok(());
                }
                let location = query.plan.locate_secondary_heartbeat(body.worker_start_ms, self.index, self.generation);
                query.scratch.write_object(&location, vec![encode_heartbeat(None, &body)]).await
            }
            _ => Ok(()),
        }
    }

    fn has_open_calls(&self) -> bool {
        self.count_running_helpers() + self.task_calls.count_open_calls() > 0
    }

    fn measure_usage_with_task_calls(&self) -> Usage {
        self.measure_usage().add_scaled(&self.task_calls.estimate_usage(), 1.0)
    }

    pub fn sample_recorded_usage(&self) -> RecordedUsage {
        RecordedUsage { usage: self.measure_usage_with_task_calls(), has_helpers: self.has_open_calls() }
    }

    /// Returns true if a heartbeat is due because of requests, fees or helpers, which a census cannot extrapolate.
    pub fn is_record_outdated(&self, RecordedUsage { usage: recorded_usage, has_helpers }: &RecordedUsage) -> bool {
        if *has_helpers != self.has_open_calls() {
            return true;
        }
        let (plan, usage) = (&self.query.plan, self.measure_usage_with_task_calls().add_scaled(recorded_usage, -1.0));
        let share_count = if let Role::Task(_) = self.role { plan.get_width() } else { plan.count_workers() };
        let share_dollars = plan.cost_limit_dollars.unwrap_or(f64::INFINITY) / f64::from(share_count);
        let max_dollars = (recorded_usage.compute_cost_dollars() * MAX_UNRECORDED_COST_FRACTION)
            .min(share_dollars * MAX_UNRECORDED_LIMIT_FRACTION);
        Usage { worker_seconds: 0.0, ..usage }.compute_cost_dollars() > max_dollars.max(compute_worker_rate(1))
    }

    /// Returns if this invocation has no heartbeat when the query may be near its cost limit. It must then exit: no other
    /// process can tell it from a call that the launcher delays, until it responds.
    pub async fn wait_for_unrecorded_cost_limit(&self) -> CloudError {
        let query = &self.query;
        sleep(MAX_REGISTRATION_DURATION).await;
        while query.call_log.is_unrecorded() {
            let is_due =
                query.find_unrecorded_exit_age(self.index, self.generation).is_some_and(|age| query.get_age() > age);
            let total_dollars = self.measure_usage().compute_cost_dollars() * f64::from(query.plan.count_workers());
            if is_due || query.plan.cost_limit_dollars.is_some_and(|limit_dollars| total_dollars > limit_dollars) {
                let message =
                    format!("no heartbeat was stored within {:.1?}, near the cost limit", self.started_at.elapsed());
                return CloudError::new(CloudErrorKind::Transient, message);
            }
            sleep(COST_CHECK_INTERVAL).await;
        }
        pending().await
    }

    /// Returns if generation 0 of a worker has no heartbeat for too long in a throttled query that can reach its cost limit
    /// by its deadline. It must then exit: a census takes it for a refused call, and its response is lost if the client
    /// has gone.
    pub async fn wait_for_unobserved_cost(&self) -> CloudError {
        let query = &self.query;
        let (plan, limit_age) = (&query.plan, query.find_unrecorded_exit_age(self.index, 0));
        let query_timeout = Duration::from_millis(plan.deadline_unix_ms.saturating_sub(plan.started_unix_ms));
        // Waves spend more than their planned workers.
        let can_reach_limit =
            limit_age.is_some_and(|age| age < query_timeout || plan.get_width() > plan.count_workers());
        if self.generation > 0 || !can_reach_limit {
            return pending().await;
        }
        sleep(MAX_UNOBSERVED_DURATION).await;
        while query.call_log.is_unrecorded() {
            self.read_throttling_signal(query.plan.get_launch_phase(self.index)).await;
            if query.is_launch_throttled.load(Ordering::Relaxed) && query.call_log.is_unrecorded() {
                let message =
                    format!("no heartbeat was stored within {:.1?}, in a throttled query", self.started_at.elapsed());
                return CloudError::new(CloudErrorKind::Transient, message);
            }
            sleep(MAX_REGISTRATION_DURATION).await;
        }
        pending().await
    }
}
