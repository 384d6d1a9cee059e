//! When a worker splits its own task: if it is predicted to end well after its peers' tasks, and helpers would end sooner.
//!
//! Helpers only take the place of peers that have ended. On saturated machines or links they would otherwise slow the
//! other tasks down, which would then split too. A slowdown of all workers splits nothing.

use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_protocol::AttemptKind;
use tokio::time::sleep;

use super::context::Worker;
use super::forecast::{CONTENTION_FACTOR, Forecast, SharedForecast};
use super::split_peers::Peers;
use crate::heartbeat::{FIRST_INTERVAL, WorkerProgress};
use crate::launch_limit::{HELPERS_PER_PERMIT, PermitKind};
use crate::plan::TaskId;
use crate::platform::find_median;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A task lags if its end exceeds the median of its peers' ends by this factor, and by [`HELPER_OVERHEAD`]. Both ends
/// count from the launch.
const MIN_LAG_FACTOR: f64 = 1.16;
/// The calls, the slowest of the cold starts, and the responses.
const HELPER_OVERHEAD: Duration = Duration::from_millis(550);
/// Shorter pieces would mostly wait for their cold start.
const MIN_PIECE_DURATION: Duration = Duration::from_millis(250);
/// The remaining time must exceed the helpers' by this factor, which covers the error of both predictions.
const MIN_GAIN_FACTOR: f64 = 1.25;
/// A task that ends this much later than a quarter of its peers is on a slower or fuller machine than they were.
const MIN_OUTLIER_FACTOR: f64 = 1.5;
/// If a GET and a LIST take longer, the store is overloaded, and helpers would read the rest of the task from it again.
const MAX_COMPARISON_DURATION: Duration = Duration::from_millis(1000);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SplitPlan {
    pub piece_count: u32,
    /// Until the last helper has responded.
    pub duration: Duration,
}

#[derive(Debug, Clone, Copy)]
struct TaskEstimate {
    remaining_time: Duration,
    /// The finished work that helpers would repeat, because the scan cannot stop.
    repeated_time: Duration,
    /// What the task took before its first row, and every piece repeats.
    setup_time: Duration,
    has_stalled: bool,
    /// True if the worker waits for a core.
    is_contended: bool,
}

impl TaskEstimate {
    /// Returns `None` if helpers would not end sooner. No piece is shorter than the setup, so a split at most doubles
    /// the work that it takes over.
    fn plan_split(self, max_piece_count: u32) -> Option<SplitPlan> {
        let work_time = self.remaining_time + self.repeated_time;
        let piece_count = work_time.div_duration_f64(self.setup_time.max(MIN_PIECE_DURATION)) as u32;
        let piece_count = piece_count.min(max_piece_count).max(1);
        let duration = HELPER_OVERHEAD + self.setup_time + work_time / piece_count;
        (self.remaining_time > duration.mul_f64(MIN_GAIN_FACTOR)).then_some(SplitPlan { piece_count, duration })
    }
}

impl Peers {
    /// Returns a plan if the task lags at the query's `age`, and its share of the idle capacity would shorten it.
    fn plan_split(&self, estimate: TaskEstimate, age: Duration, max_piece_count: u32) -> Option<SplitPlan> {
        let median_end_age = find_median(&self.end_ages).copied().filter(|&end_age| end_age < Duration::MAX)?;
        let max_end_age = median_end_age.mul_f64(MIN_LAG_FACTOR).max(median_end_age + HELPER_OVERHEAD);
        let count_ended = |age| self.end_ages.partition_point(|&end_age| end_age <= age) as u32;
        let peer_count = self.end_ages.len() as u32;
        let is_outlier = estimate.repeated_time.is_zero()
            && age + estimate.remaining_time > self.end_ages[self.end_ages.len() / 4].mul_f64(MIN_OUTLIER_FACTOR);
        let speedup = if estimate.is_contended && !is_outlier { CONTENTION_FACTOR } else { 1 };
        let estimate = TaskEstimate { remaining_time: estimate.remaining_time / speedup, ..estimate };
        let duration = estimate.plan_split(max_piece_count)?.duration;
        let lagging_count = 1 + peer_count - count_ended(max_end_age.max(age + duration));
        // The first peers that end only free their cores and links for the others.
        let spare_count = if self.are_contended && is_outlier {
            // Its scan stops, so each lagging task frees one more core.
            (count_ended(age) + lagging_count) * u32::from(count_ended(age) * 4 >= peer_count)
        } else if self.are_contended && estimate.is_contended || estimate.repeated_time > estimate.remaining_time {
            count_ended(age).saturating_sub(peer_count / 2)
        } else if self.are_contended {
            // It does not wait for a core, so it gains nothing when its neighbors end.
            count_ended(age + HELPER_OVERHEAD).saturating_sub(peer_count / 4)
        } else if age + duration >= median_end_age || estimate.has_stalled {
            peer_count.max(max_piece_count)
        } else {
            0
        };
        estimate
            .plan_split(max_piece_count.min(spare_count / lagging_count))
            .filter(|_| age + estimate.remaining_time > max_end_age)
    }
}

impl Worker {
    pub fn can_split(&self, task: TaskId) -> bool {
        let (plan, stage) = (&self.query.plan, self.query.plan.get_stage(task.stage_index));
        stage.is_splittable && stage.task_count > 1 && plan.policy.max_piece_count > 1
    }

    pub async fn wait_until_lagging(&self, task: TaskId, kind: AttemptKind, forecast: &SharedForecast) -> SplitPlan {
        let (query, initial_busy_time) = (&self.query, self.get_busy_time());
        let max_piece_count = query.plan.policy.max_piece_count;
        let (mut setup_time, mut peers, mut throttled_count) = (Duration::ZERO, None::<Peers>, 0);
        let mut samples = [WorkerProgress::default(); 2];
        loop {
            let (age, estimate) =
                (query.get_age(), self.estimate_task(task, kind, forecast, initial_busy_time, &mut setup_time));
            // Helpers would be throttled too, and would take requests from the other tasks.
            let previous_count = std::mem::replace(&mut throttled_count, self.measure_usage().throttled_request_count);
            let is_throttled = throttled_count > previous_count || query.is_launch_throttled.load(Ordering::Relaxed);
            if let Some(estimate) = estimate.filter(|_| !is_throttled)
                && estimate.plan_split(max_piece_count).is_some()
            {
                // Peers that started with this worker publish their first prediction one interval after it has its own.
                let listed_age = if kind == AttemptKind::Planned { age } else { Duration::ZERO };
                let peers = peers.get_or_insert(Peers { listed_age, ..Peers::default() });
                let is_sample_due = age >= peers.listed_age + query.get_heartbeat_interval();
                if is_sample_due && kind == AttemptKind::Planned {
                    samples = [samples[1], self.sample_peer(task).await];
                    *peers = Peers::from_samples(&samples, age);
                }
                let is_list_due = is_sample_due && kind != AttemptKind::Planned
                    || (is_sample_due || age >= peers.listed_age + FIRST_INTERVAL)
                        && peers.plan_split(estimate, age, max_piece_count).is_some();
                if is_list_due {
                    let (listed_peers, permit_count) =
                        futures::join!(self.list_peers(task), query.count_unused_permits(PermitKind::Helpers));
                    *peers = Peers { listed_age: age, ..listed_peers.unwrap_or_default() };
                    tracing::trace!(?task, ?estimate, ?peers, "compared a task with its peers");
                    // Other tasks may be about to take permits too.
                    if query.get_age() < age + MAX_COMPARISON_DURATION
                        && let helper_count @ 1.. = permit_count.div_ceil(2) * HELPERS_PER_PERMIT
                        && let Some(plan) = peers.plan_split(estimate, age, max_piece_count.min(helper_count))
                    {
                        tracing::debug!(?task, ?estimate, ?plan, "splitting a task");
                        return plan;
                    }
                }
            }
            sleep(CHECK_INTERVAL + age / 200).await;
        }
    }

    fn estimate_task(
        &self,
        task: TaskId,
        kind: AttemptKind,
        forecast: &SharedForecast,
        initial_busy_time: Duration,
        setup_time: &mut Duration,
    ) -> Option<TaskEstimate> {
        let busy_time = self.get_busy_time().saturating_sub(initial_busy_time);
        let (mut remaining_time, mut repeated_time, mut has_stalled) = (None, Duration::ZERO, false);
        match &mut *forecast.lock() {
            Forecast::Running(history) => {
                (remaining_time, has_stalled) = (history.predict_remaining_time(), history.has_stalled);
                match history.started_at {
                    Some(time) if !history.meter.can_stop_scan() => repeated_time = time.elapsed(),
                    Some(_) => {}
                    None => *setup_time = busy_time,
                }
            }
            Forecast::Unknown => {}
            Forecast::Split | Forecast::Finished { .. } => return None,
        }
        let is_contended = self.query.progress.lock().is_contended;
        // A backup is late from its start, and cannot wait for a prediction.
        let expected_time =
            self.get_typical_duration(task.stage_index).min(self.query.get_age()).saturating_sub(busy_time);
        let remaining_time = remaining_time
            .or((kind != AttemptKind::Planned && !self.wait_time.is_running()).then_some(expected_time))?;
        Some(TaskEstimate { remaining_time, repeated_time, setup_time: *setup_time, has_stalled, is_contended })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_setup_takes_no_longer_than_the_remaining_work() {
        for (remaining_ms, setup_ms, expected_count) in
            [(900, 0, None), (2000, 0, Some(8)), (60_000, 0, Some(16)), (6000, 2000, Some(3)), (3000, 2000, None)]
        {
            let [remaining_time, setup_time] = [remaining_ms, setup_ms].map(Duration::from_millis);
            let plan = TaskEstimate {
                remaining_time,
                repeated_time: Duration::ZERO,
                setup_time,
                has_stalled: false,
                is_contended: false,
            }
            .plan_split(16);
            assert_eq!(
                plan.map(|plan| plan.piece_count),
                expected_count,
                "remaining_ms={remaining_ms}, setup_ms={setup_ms}"
            );
        }
    }
}
