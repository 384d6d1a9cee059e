//! When an attempt is divided: if its own measured rate predicts that helpers would end sooner, and it may have them.
//!
//! | Reason | Pieces |
//! |---|---|
//! | It has more work than its stage was sized for | As many as the planner would have made tasks of it, if all running peers are like it |
//! | It is among the last | Six for each peer that has committed beyond the first half, shared among the running ones |
//! | It is far behind: it would end after all its peers | Up to four, once a fifth of its peers have committed |
//! | The platform runs its worker slowly | Any number, once a few peers have committed, unless most workers are slow too |
//! | It is the copy of an attempt that cannot be divided, and lags nearly as much | Two further copies |
//!
//! Waits for a core or for the store are no work. So a wait that the peers share divides nothing until some of them have
//! ended. Helpers would otherwise slow the other tasks down, which would then be divided too.

use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_protocol::cost::{CostModel, LINK_BYTES_PER_SECOND};
use coldq_protocol::{AttemptKind, Piece, WorkCount};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::attempt::Attempt;
use super::context::Worker;
use super::forecast::{CONTENTION_FACTOR, Estimate, PredictedEnd, RateHistory, RateSample};
use crate::failure_detector::compute_congestion_margin;
use crate::launch_limit::{HELPERS_PER_PERMIT, PermitKind};
use crate::plan::Role;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The permits, the calls, the slowest of the cold starts, and the responses.
const HELPER_OVERHEAD_SECONDS: f64 = 0.6;
/// Shorter pieces would mostly wait for their cold start.
const MIN_PIECE_SECONDS: f64 = 0.25;
/// The remaining time must exceed the helpers' by this factor, which covers the error of both predictions.
const MIN_GAIN_FACTOR: f64 = 1.25;
/// The same if no peer has made room for the helpers, without and with contention.
const MIN_WORK_GAIN_FACTORS: [f64; 2] = [1.6, 2.0];
/// The committed fraction of the peers from which a slow worker is divided. Its helpers then end with the median peer.
const MIN_FASTER_PEER_FRACTION: f64 = 0.05;
/// The committed fraction of the peers from which a wait for a core or for the store is taken to be the worker's own.
const MIN_TAIL_FRACTION: f64 = 0.75;
/// The committed fraction of the peers from which their durations show whether a task is far behind.
const MIN_COMPARISON_FRACTION: f64 = 0.2;
/// The uncommitted peers end within this multiple of their age times their fraction. It is fitted in `journal/stragglers-on-uneven-machines.md`.
const PEER_SPREAD_FACTOR: f64 = 1.4;
/// The factor by which a contended task speeds up on average until its peers have ended.
const MEAN_CONTENTION_FACTOR: f64 = 1.5;
/// Most peers still run, so more pieces would slow them and end no sooner than they do.
const MAX_EARLY_PIECE_COUNT: f64 = 4.0;
/// Few of the running tasks lag, and those that lag most divide first, when few peers have committed. With 1 they get two
/// to four pieces, which end last. The permits bound the total.
const PIECES_PER_VACATED_WORKER: f64 = 6.0;
/// A stage was sized for its tasks' work unless that exceeds the planned duration by this factor.
const MIN_UNDERESTIMATE_FACTOR: f64 = 1.5;
/// A task lags its committed peers if its remaining time is this fraction of its age: on a healthy worker, and on a
/// slow one, which compares itself with the earliest peers.
const MIN_LAG_FRACTIONS: [f64; 2] = [0.2, 0.5];
/// More running tasks than this would get under four of 512 helpers each, and the undivided ones would end as late.
const MAX_DIVIDING_COUNT: f64 = 128.0;
/// The copies of an attempt that cannot be divided, if its worker is slow. One copy would be slow as often as a worker is.
const HEDGED_COPY_COUNT: u32 = 2;
/// If a GET and a LIST take longer, the store is overloaded, and helpers would only add to its load.
const MAX_CHECK_DURATION: Duration = Duration::from_millis(1000);

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct SplitPlan {
    pub piece_count: u32,
    /// The pieces that may have a helper.
    pub helper_count: u32,
    /// Until the last helper has responded.
    pub seconds: f64,
    /// True if the reason is the task's work or a slow worker, and not a wait that overload may cause.
    pub has_local_cause: bool,
    /// The helpers that each piece gets at once.
    pub copy_count: u32,
    /// See [`Role::Helper`].
    pub max_copy_duration: Option<Duration>,
}

impl SplitPlan {
    pub fn new(piece_count: u32, seconds: f64) -> Self {
        let helper_count = piece_count;
        Self { piece_count, helper_count, seconds, has_local_cause: false, copy_count: 1, max_copy_duration: None }
    }
}

/// Everything that the decision depends on, apart from the peers' commits.
#[derive(Debug, Clone, Copy, Default)]
struct Conditions {
    estimate: Estimate,
    /// False if pieces repeat the finished work.
    can_resume: bool,
    max_piece_count: u32,
    peer_count: u32,
    planned_seconds: f64,
    /// If the attempt is a piece, [`Piece::estimate_piece_count`].
    sibling_count: Option<u32>,
    /// Its `max_task_count` limits the stage's running tasks and pieces.
    cost_model: CostModel,
    /// True if most workers are slow, so that helpers would lag too.
    is_delay_shared: bool,
    /// True if this worker's reads have waited in a queue.
    is_congested: bool,
    /// The most helpers that the cost limit allows at once.
    affordable_count: u32,
    /// See [`crate::Policy::divides_early`].
    divides_early: bool,
    /// See [`Role::Helper`].
    max_duration: Option<Duration>,
}

impl Conditions {
    /// Returns a plan with at most `allowed_count` pieces, if it takes less than `max_seconds`. No piece is shorter than
    /// the setup, so that repeating it at most doubles the work.
    fn plan_pieces(&self, allowed_count: f64, max_seconds: f64) -> Option<SplitPlan> {
        let Estimate { remaining_work_seconds, finished_work_seconds, setup_seconds, .. } = self.estimate;
        let repeated_seconds = if self.can_resume { 0.0 } else { finished_work_seconds - setup_seconds };
        let work_seconds = (remaining_work_seconds + repeated_seconds).max(0.0);
        let useful_count = (work_seconds / setup_seconds.max(MIN_PIECE_SECONDS)) as u32;
        let piece_count = useful_count.min(self.max_piece_count).max(1).min(allowed_count as u32);
        let seconds = HELPER_OVERHEAD_SECONDS + setup_seconds + work_seconds / f64::from(piece_count);
        (piece_count > 0 && seconds < max_seconds)
            .then(|| SplitPlan { has_local_cause: self.estimate.is_slow, ..SplitPlan::new(piece_count, seconds) })
    }

    /// Protects the plan of a lagging attempt against a slow helper, if its only piece has no sibling to compare with.
    fn hedge_only_copy(&self, plan: SplitPlan) -> SplitPlan {
        let Estimate { is_slow, running_seconds, remaining_seconds, .. } = self.estimate;
        // Without faster peers, a wait may be the task's own, as that for thousands of small reads.
        if plan.piece_count > 1 || self.can_resume || !is_slow && self.peer_count == 0 {
            return plan;
        }
        // Halfway, on a logarithmic scale, from the duration on a healthy worker to that on this one.
        let max_seconds = (plan.seconds * (running_seconds + remaining_seconds)).sqrt();
        let max_copy_duration = Some(Duration::from_secs_f64(max_seconds));
        SplitPlan { copy_count: if is_slow { HEDGED_COPY_COUNT } else { 1 }, max_copy_duration, ..plan }
    }

    /// Returns a plan if the attempt is the copy of a lagging one, and lags too.
    fn plan_further_copies(&self) -> Option<SplitPlan> {
        let Estimate { remaining_seconds, has_rate, is_contended, is_slow, .. } = self.estimate;
        let max_seconds = self.max_duration?.as_secs_f64();
        let is_late = has_rate && !is_contended && !self.is_delay_shared && remaining_seconds > max_seconds;
        let plan = SplitPlan::new(1, remaining_seconds);
        is_late.then_some(SplitPlan { has_local_cause: is_slow, copy_count: HEDGED_COPY_COUNT, ..plan })
    }

    /// Returns a plan if the attempt would end after the peers that still run, even if its neighbors ended.
    fn plan_early_split(&self, committed_fraction: f64) -> Option<SplitPlan> {
        let Estimate { remaining_seconds, running_seconds, is_contended, has_rate, is_slow, .. } = self.estimate;
        let remaining_seconds = remaining_seconds / if is_contended { MEAN_CONTENTION_FACTOR } else { 1.0 };
        let is_far_behind = (MIN_COMPARISON_FRACTION..MIN_TAIL_FRACTION).contains(&committed_fraction)
            && remaining_seconds > PEER_SPREAD_FACTOR * running_seconds * (1.0 - committed_fraction);
        let is_comparable = has_rate && !is_slow && !self.is_delay_shared && self.sibling_count.is_none();
        self.plan_pieces(MAX_EARLY_PIECE_COUNT, remaining_seconds / MIN_GAIN_FACTOR)
            .filter(|_| self.divides_early && is_far_behind && is_comparable)
    }

    fn plan_split(&self, committed_fraction: f64) -> Option<SplitPlan> {
        let Self { estimate, cost_model, .. } = *self;
        let task_count = 1.0 + f64::from(self.peer_count) * (1.0 - committed_fraction);
        let running_count = task_count * f64::from(self.sibling_count.unwrap_or(1));
        let work_seconds = (estimate.finished_work_seconds + estimate.remaining_work_seconds) * estimate.burst_fraction;
        let certain_fraction = if estimate.is_contended { estimate.burst_fraction } else { 1.0 };
        let work_plan = self.plan_pieces(
            f64::from(cost_model.choose_task_count(running_count * work_seconds).min(self.affordable_count))
                / running_count,
            estimate.remaining_work_seconds * certain_fraction
                / MIN_WORK_GAIN_FACTORS[usize::from(estimate.is_contended)],
        );
        let work_plan = work_plan.filter(|_| work_seconds > MIN_UNDERESTIMATE_FACTOR * self.planned_seconds);
        let is_worthwhile = running_count <= MAX_DIVIDING_COUNT
            && estimate.remaining_seconds > MIN_LAG_FRACTIONS[0] * estimate.running_seconds;
        let work_plan = work_plan.filter(|_| is_worthwhile).map(|plan| SplitPlan { has_local_cause: true, ..plan });
        let is_waiting = !estimate.is_contended && estimate.remaining_seconds > 2.0 * estimate.remaining_work_seconds;
        if let Some(plan) = self.plan_early_split(committed_fraction).filter(|_| work_plan.is_none()) {
            return Some(if is_waiting { self.hedge_only_copy(plan) } else { plan });
        }
        // The caller repeats a late piece, but a slow helper knows that sooner.
        let is_piece = self.sibling_count.is_some();
        if let Some(plan) = self.plan_further_copies().filter(|_| work_plan.is_none_or(|plan| plan.piece_count == 1)) {
            return Some(plan);
        }
        // A wait that most peers have not had is the local machine's, and does not end with their tasks.
        let is_among_last = committed_fraction >= MIN_TAIL_FRACTION && self.peer_count > 0;
        if is_piece && !estimate.is_slow || self.is_delay_shared || self.is_congested && !is_among_last {
            return work_plan;
        }
        let [is_lagging, is_far_behind] =
            MIN_LAG_FRACTIONS.map(|fraction| estimate.remaining_seconds > fraction * estimate.running_seconds);
        if !is_lagging || self.peer_count == 0 && !is_waiting {
            return work_plan;
        }
        let vacated_count = PIECES_PER_VACATED_WORKER * (committed_fraction - 0.5) / (1.0 - committed_fraction);
        let has_faster_peers = is_piece || committed_fraction >= MIN_FASTER_PEER_FRACTION;
        let allowed_count = if estimate.is_slow && is_far_behind && has_faster_peers {
            f64::INFINITY
        } else if is_piece {
            0.0
        } else if is_waiting {
            // Its pieces are backups, which the limit of running tasks leaves out.
            vacated_count.ceil()
        } else {
            vacated_count.ceil().min(f64::from(cost_model.max_task_count) / running_count)
        };
        let speedup =
            if estimate.is_contended && !self.can_resume && !is_among_last { CONTENTION_FACTOR.into() } else { 1.0 };
        let is_slow_or_waiting = estimate.is_slow || is_waiting;
        let lag_plan = self.plan_pieces(allowed_count, estimate.remaining_seconds / speedup / MIN_GAIN_FACTOR);
        let lag_plan = lag_plan.map(|plan| if is_slow_or_waiting { self.hedge_only_copy(plan) } else { plan });
        lag_plan.into_iter().chain(work_plan).max_by_key(|plan| plan.piece_count)
    }
}

impl Worker {
    /// Returns once `attempt` should be divided. Meanwhile it publishes its predictions in `predicted_end`.
    pub async fn wait_until_lagging(&self, attempt: &Attempt, predicted_end: &PredictedEnd) -> SplitPlan {
        let (query, task, started_at) = (&self.query, attempt.task, Instant::now());
        let has_peers = query.plan.get_stage(task.stage_index).task_count > 1;
        let mut committed_fraction = if has_peers { 0.0 } else { 1.0 };
        let (mut seconds, mut throttled_count, mut next_check_at) = (0.0, 0, started_at);
        if attempt.kind == AttemptKind::Stolen {
            // The owner may be alive, and have helpers already.
            next_check_at += Duration::from_secs_f64(2.0 * HELPER_OVERHEAD_SECONDS);
        }
        let mut first_commit_seen_at = None;
        let mut history = RateHistory::new(self.sample_rate(attempt, seconds));
        let (mut sampled_at, mut waits) = (started_at, attempt.inputs.get_wait_and_download_times());
        loop {
            sleep(CHECK_INTERVAL + started_at.elapsed() / 100).await;
            let (wait_time, download_time) = attempt.inputs.get_wait_and_download_times();
            let starved_time = (wait_time - waits.0).saturating_sub(download_time - waits.1);
            // A poll without a response hides whether its producer has committed.
            let oldest_request = query.platform.request_meter.pending_requests.find_oldest_request();
            let starved_time = starved_time * u32::from(oldest_request.is_none_or(|(_, age)| age < MAX_CHECK_DURATION));
            // The attempt also runs while the requests of a check are in flight.
            seconds += sampled_at.elapsed().saturating_sub(starved_time).as_secs_f64();
            (sampled_at, waits) = (Instant::now(), (wait_time, download_time));
            let estimate = history.add_sample(self.sample_rate(attempt, seconds));
            *predicted_end.lock() =
                estimate.has_rate.then(|| Instant::now() + Duration::from_secs_f64(estimate.remaining_seconds));
            if self.is_task_queued_behind(true) {
                self.abandon_slow_task(task, &estimate, None).await;
            }
            // Helpers would be throttled or wait for producers too.
            let previous_count = std::mem::replace(&mut throttled_count, self.measure_usage().throttled_request_count);
            if throttled_count > previous_count
                || query.is_launch_throttled.load(Ordering::Relaxed)
                || self.is_task_queued_behind(estimate.is_slow)
                || starved_time > CHECK_INTERVAL / 2
                || Instant::now() < next_check_at
            {
                continue;
            }
            let (mut conditions, checked_at) = (self.describe_conditions(attempt, estimate), Instant::now());
            let Some(best_plan) = conditions.plan_split(1.0) else { continue };
            next_check_at = checked_at + started_at.elapsed() / if estimate.is_slow { 32 } else { 16 };
            if has_peers && (committed_fraction > 0.0 || conditions.plan_split(0.0) != Some(best_plan)) {
                let fraction =
                    timeout(MAX_CHECK_DURATION, self.measure_committed_fraction(task, !estimate.is_slow)).await;
                if fraction.is_err() {
                    next_check_at = Instant::now() + started_at.elapsed();
                    continue;
                }
                committed_fraction = fraction.ok().flatten().unwrap_or(committed_fraction);
            }
            if estimate.is_slow && committed_fraction > 0.0 {
                // If all workers are slow, the peers showed no progress either before their commits.
                let lag_seconds = first_commit_seen_at.get_or_insert(checked_at).elapsed().as_secs_f64();
                conditions.estimate.remaining_seconds -= (estimate.idle_seconds - lag_seconds / 2.0).max(0.0);
            }
            if estimate.is_slow && conditions.plan_split(committed_fraction).is_some() {
                conditions.is_delay_shared |= self.check_are_peers_slow().await;
            }
            let Some(plan) = conditions.plan_split(committed_fraction) else { continue };
            // A worker that computes does not poll for this signal, and its helpers would take the slots of queued tasks.
            let (max_piece_count, ()) = futures::join!(
                self.acquire_helpers(plan.piece_count, plan.has_local_cause),
                self.read_throttling_signal(query.plan.get_phase(task.stage_index))
            );
            if query.is_launch_throttled.load(Ordering::Relaxed) {
                continue;
            }
            if max_piece_count == 0 {
                let seconds =
                    HELPER_OVERHEAD_SECONDS + estimate.finished_work_seconds + estimate.remaining_work_seconds;
                self.abandon_slow_task(task, &estimate, Some(Duration::from_secs_f64(seconds))).await;
            }
            let conditions = Conditions { max_piece_count, ..conditions };
            if let Some(plan) = conditions.plan_split(committed_fraction).filter(|_| max_piece_count > 0) {
                tracing::debug!(?task, ?conditions, committed_fraction, ?plan, "dividing a task");
                return plan;
            }
        }
    }

    /// Returns for how many of `count` helpers it got permits.
    pub async fn acquire_helpers(&self, count: u32, has_local_cause: bool) -> u32 {
        let kind = if has_local_cause { PermitKind::ExtraHelpers } else { PermitKind::Helpers };
        let permits = (0..count.div_ceil(HELPERS_PER_PERMIT)).map(|_| self.query.acquire_permit(kind));
        count.min(join_all(permits).await.into_iter().map(u32::from).sum::<u32>() * HELPERS_PER_PERMIT)
    }

    fn sample_rate(&self, attempt: &Attempt, seconds: f64) -> RateSample {
        let (platform, meter) = (&self.query.platform, attempt.meter.get());
        let usage = platform.measure_usage();
        RateSample {
            seconds,
            cpu_seconds: usage.cpu_seconds,
            run_queue_seconds: (platform.run_queue_meter)().as_secs_f64(),
            active_seconds: self.executor.get_active_time().as_secs_f64(),
            received_bytes: (usage.bytes_read + platform.request_meter.count_bytes_in_flight().0) as f64,
            counts: [
                WorkCount { completed: meter.map_or(0.0, |meter| meter.compute_scan_fraction()), total: 1.0 },
                attempt.inputs.count_rows(),
                meter.map(|meter| meter.count_buffered_rows()).unwrap_or_default(),
            ],
        }
    }

    fn describe_conditions(&self, attempt: &Attempt, mut estimate: Estimate) -> Conditions {
        let (plan, piece) = (&self.query.plan, attempt.piece);
        let stage = plan.get_stage(attempt.task.stage_index);
        if !estimate.has_rate && piece == Piece::WHOLE_TASK {
            let typical_time = self.get_typical_duration(attempt.task.stage_index).min(self.query.get_age());
            let expected_seconds = typical_time.as_secs_f64() - estimate.finished_work_seconds;
            // A backup is late from its start, and a stalled attempt has its work ahead. Neither can wait for a rate.
            let is_late = attempt.kind != AttemptKind::Planned || estimate.remaining_seconds > HELPER_OVERHEAD_SECONDS;
            let missing_seconds = (expected_seconds - estimate.remaining_work_seconds).max(0.0) * f64::from(is_late);
            estimate.remaining_seconds += missing_seconds;
            estimate.remaining_work_seconds += missing_seconds;
            // Work that was not measured is no reason by itself.
            estimate.burst_fraction *= f64::from(missing_seconds == 0.0);
        }
        let pieces = attempt.divide_work(plan, plan.policy.max_piece_count, 0);
        if pieces[0].get_partitions().is_some() {
            // Each piece reads whole slices.
            estimate.setup_seconds += attempt.inputs.estimate_bytes_per_slice() / LINK_BYTES_PER_SECOND;
        }
        let max_task_count = plan.graph.cost_model.max_task_count.min(plan.graph.get_concurrency_limit());
        Conditions {
            estimate,
            can_resume: stage.is_splittable && attempt.meter.get().is_some_and(|meter| meter.can_stop_scan()),
            max_piece_count: pieces.len() as u32,
            peer_count: plan.count_last_wave(attempt.task.stage_index) - 1,
            planned_seconds: stage.estimated_task_seconds,
            sibling_count: (piece != Piece::WHOLE_TASK).then(|| piece.estimate_piece_count()),
            cost_model: CostModel { max_task_count, ..plan.graph.cost_model },
            divides_early: plan.policy.divides_early,
            max_duration: match self.role {
                Role::Helper { task, max_duration, .. } if task == attempt.task => max_duration,
                _ => None,
            },
            affordable_count: self.query.count_affordable_helpers(),
            is_delay_shared: match estimate.is_slow {
                true => self.are_peers_slow.load(Ordering::Relaxed),
                false => self.is_slowdown_shared(),
            },
            is_congested: !estimate.is_slow && !compute_congestion_margin(&self.query.platform).is_zero(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_pieces(peer_count: u32, committed_fraction: f64, estimate: Estimate) -> u32 {
        let conditions = Conditions {
            estimate,
            affordable_count: u32::MAX,
            can_resume: true,
            max_piece_count: 16,
            peer_count,
            ..Conditions::default()
        };
        conditions.plan_split(committed_fraction).map_or(0, |plan| plan.piece_count)
    }

    fn create_estimate(remaining_seconds: f64, remaining_work_seconds: f64) -> Estimate {
        Estimate { remaining_seconds, remaining_work_seconds, burst_fraction: 1.0, ..Estimate::default() }
    }

    #[test]
    fn work_is_divided_without_faster_peers_unless_the_stage_is_wide_enough() {
        assert_eq!(count_pieces(16, 0.0, create_estimate(13.0, 13.0)), 11);
        assert_eq!(count_pieces(0, 1.0, create_estimate(7.0, 7.0)), 16);
        assert_eq!(count_pieces(0, 1.0, create_estimate(0.9, 0.9)), 0);
        assert_eq!(count_pieces(399, 0.0, create_estimate(3.0, 3.0)), 0);
    }

    #[test]
    fn wait_is_a_reason_only_after_most_peers_have_committed() {
        let piece_counts =
            [0.0, 0.5, 0.8, 0.99].map(|fraction| count_pieces(199, fraction, create_estimate(12.0, 1.5)));
        assert_eq!(piece_counts, [0, 0, 6, 6]);
    }

    #[test]
    fn contended_cell_with_slow_reads_is_divided_once_three_quarters_of_its_peers_have_committed() {
        let estimate = Estimate { is_contended: true, finished_work_seconds: 1.3, ..create_estimate(2.8, 1.1) };
        let conditions =
            Conditions { estimate, is_congested: true, max_piece_count: 8, peer_count: 214, ..Conditions::default() };
        let piece_counts =
            [0.7, 0.75, 0.9].map(|fraction| conditions.plan_split(fraction).map(|plan| plan.piece_count));
        assert_eq!(piece_counts, [None, Some(6), Some(8)]);
    }

    #[test]
    fn cell_that_would_end_after_all_its_peers_is_divided_once_a_fifth_have_committed() {
        let count_early_pieces = |remaining_seconds, committed_fraction| {
            let estimate = Estimate {
                is_contended: true,
                has_rate: true,
                running_seconds: 2.0,
                finished_work_seconds: 0.4,
                ..create_estimate(remaining_seconds, 0.8)
            };
            let conditions = Conditions {
                estimate,
                is_congested: true,
                divides_early: true,
                max_piece_count: 8,
                peer_count: 214,
                ..Conditions::default()
            };
            conditions.plan_split(committed_fraction).map(|plan| plan.piece_count)
        };
        assert_eq!([0.1, 0.3].map(|fraction| count_early_pieces(6.0, fraction)), [None, Some(4)]);
        assert_eq!([0.3, 0.6].map(|fraction| count_early_pieces(2.5, fraction)), [None, Some(4)]);
    }

    #[test]
    fn prefetching_worker_that_waits_for_a_core_is_divided_only_for_its_cpu_time() {
        let piece_counts = [0.8, 8.0].map(|total_cpu_seconds| {
            let mut history = RateHistory::new(RateSample::default());
            let estimates = (1..=8).map(|step| {
                let (seconds, mut counts) = (0.1 * f64::from(step), RateSample::default().counts);
                counts[0] = WorkCount { completed: 0.2 * seconds, total: total_cpu_seconds };
                history.add_sample(RateSample {
                    seconds,
                    cpu_seconds: 0.2 * seconds,
                    run_queue_seconds: 0.8 * seconds,
                    active_seconds: seconds,
                    received_bytes: if total_cpu_seconds < 1.0 { LINK_BYTES_PER_SECOND * seconds } else { 0.0 },
                    counts,
                })
            });
            count_pieces(42, 0.0, Vec::from_iter(estimates)[7])
        });
        assert!(piece_counts[0] == 0 && piece_counts[1] > 1, "piece_counts={piece_counts:?}");
    }

    #[test]
    fn slow_worker_is_divided_once_a_few_peers_have_committed() {
        let estimate = Estimate { is_slow: true, ..create_estimate(20.0, 2.0) };
        assert_eq!([0.0, 0.1].map(|fraction| count_pieces(499, fraction, estimate)), [0, 8]);
    }
}
