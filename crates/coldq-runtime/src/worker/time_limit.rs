//! Ends an invocation before the platform's time limit, and decides whether a replacement could do better.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

use super::context::{Worker, WorkerEnd};
use crate::error::convert_to_failure;
use crate::plan::{Role, TaskId};

/// A worker exits this fraction of the function's time limit early. Coordinator `i` takes `i + 2` times that margin, so
/// that the others are there to replace it.
const TIME_LIMIT_MARGIN_FRACTION: f64 = 0.04;
/// A replacement has no more time for an attempt that has computed for this fraction of the invocation.
const MAX_ATTEMPT_FRACTION: f64 = 0.9;
/// An expired worker tries to invoke its replacement for this fraction of the remaining time.
const MAX_REPLACEMENT_FRACTION: f64 = 0.9;
/// The busy time is sampled this often in an invocation. A pause adds at most two intervals to it.
const SAMPLE_COUNT: u32 = 100;

impl Worker {
    /// Returns shortly before the platform would kill the invocation.
    pub async fn wait_for_time_limit(&self, invoked_at: Instant, time_limit: Duration) -> WorkerEnd {
        let margin_count = if self.is_coordinator() { self.index + 2 } else { 1 };
        let duration = time_limit.mul_f64(1.0 - TIME_LIMIT_MARGIN_FRACTION * f64::from(margin_count));
        let busy_time = self.measure_unpaused_busy_time(invoked_at + duration, duration / SAMPLE_COUNT).await;
        let get_remaining_time = || time_limit.saturating_sub(invoked_at.elapsed());
        let max_duration = duration.mul_f64(MAX_ATTEMPT_FRACTION);
        if busy_time >= max_duration
            && !self.has_sent_commit.load(Ordering::Relaxed)
            && let Some(task) = self.find_long_task(max_duration)
            && timeout(get_remaining_time() / 4, self.probe_committer(task)).await != Ok(true)
        {
            let (worker_index, seconds) = (self.index, time_limit.as_secs_f64());
            return WorkerEnd::Failed(convert_to_failure(format!(
                "a task of worker {worker_index} does not fit the function's time limit of {seconds:.0} s"
            )));
        }
        WorkerEnd::Expired { exit_deadline: Instant::now() + get_remaining_time().mul_f64(MAX_REPLACEMENT_FRACTION) }
    }

    /// Returns at `end_time`. The clocks also advance while the process is paused, which shows as a late sample. An
    /// interval that ends with a throttled request does not count.
    async fn measure_unpaused_busy_time(&self, end_time: Instant, interval: Duration) -> Duration {
        let (mut total_time, mut previous_time) = (Duration::ZERO, Duration::ZERO);
        while Instant::now() < end_time {
            let started_at = Instant::now();
            sleep_until(end_time.min(started_at + interval)).await;
            let busy_time = self.get_busy_time();
            let added_time = busy_time.saturating_sub(std::mem::replace(&mut previous_time, busy_time));
            if !self.query.platform.is_throttled_since(started_at) {
                total_time += added_time.min(interval * 2);
            }
        }
        total_time
    }

    /// Returns a task that this invocation has attempted for `min_duration`. A decision only waits for other tasks.
    fn find_long_task(&self, min_duration: Duration) -> Option<TaskId> {
        if let Role::Helper { task, .. } = self.role {
            return Some(task);
        }
        let is_long = |&(task, start_ms): &(TaskId, u32)| {
            let age = Duration::from_millis(self.query.get_timeline_ms().saturating_sub(start_ms).into());
            age >= min_duration && !self.query.plan.get_stage(task.stage_index).is_decision()
        };
        self.running_attempts.list_attempts().into_iter().find(is_long).map(|(task, _)| task)
    }
}
