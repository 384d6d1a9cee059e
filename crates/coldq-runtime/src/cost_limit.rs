//! Stops a query whose cost exceeds its limit. The client and every coordinator check it.
//!
//! A coordinator's check does not depend on a census: while one is pending, the cost grows at the rate of the previous one,
//! or else at that of all planned workers. A slow store also delays the workers' exit, so the query is stopped that much
//! earlier.
//!
//! An outage is no evidence of spending, and no outcome can be committed during one. So a process that gets no response
//! takes a new census once it does. A client relies only on a census, since its link may be what is slow.

use std::future::pending;
use std::time::Duration;

use coldq_protocol::cost::MAX_WORKER_COUNT;
use coldq_protocol::{FailureKind, QueryFailure, Usage};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep, timeout};

use crate::final_usage::project_fixed_usage;
use crate::heartbeat::HEARTBEAT_TIMEOUT;
use crate::query::Query;
use crate::usage_ledger::{COORDINATOR_EXIT_USAGE, LOST_INVOCATION_USAGE};
use crate::worker_census::{OVERDUE_USAGE, WorkerCensus, list_query, take_census};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A census costs up to 256 requests. The next is due when the query would reach its limit at this multiple of its
/// known rate of spending.
const RATE_MARGIN_FACTOR: f64 = 4.0;
/// The rate can rise further, so the coordinators also take turns at a census from this age on.
const FIRST_CENSUS_AGE: Duration = Duration::from_secs(5);
const CENSUS_AGE_FACTOR: f64 = 1.5;
/// A longer census shows that the store is overloaded.
const MAX_NORMAL_CENSUS_DURATION: Duration = Duration::from_secs(1);
/// A census is discarded if this many waits of [`MAX_NORMAL_CENSUS_DURATION`] in a row had no response of the store.
const MIN_OUTAGE_WAIT_COUNT: u32 = 3;
/// A client discards a longer census, whose listing lacks the latest commits. A coordinator waits this long for the one
/// that follows an outage.
const MAX_CENSUS_DURATION: Duration = Duration::from_secs(4);
/// Workers that get no answer from the store for this long exit by themselves.
const MAX_STOP_DELAY: Duration = Duration::from_secs(10);
/// A worker exits after two round trips: its poll for the outcome, and the deletion of its last writes.
const STOP_REQUEST_DELAY_COUNT: u32 = 4;
/// Slow heartbeats do not prove that the workers exit late, so they stop a query at most this fraction below its limit.
const MAX_STOP_COST_FRACTION: f64 = 0.2;

/// The requests of the last census and of the diagnosis, which exceed 2 s of a narrow query's spending.
const STOP_REQUEST_DOLLARS: f64 = 0.0001;
const MAX_STOP_REQUEST_FRACTION: f64 = 0.03;

/// A census sees task calls and helpers only through their callers' heartbeats, and so about this much later.
const CALL_RESERVE_SECONDS: f64 = 1.0;
/// A task call whose parent runs records its requests only once they cost as much as a worker's second. This is the mean.
const UNRECORDED_REQUEST_SECONDS: f64 = 0.5;

const REPLACEMENT_COST_FACTOR: u32 = 3;
/// The fraction of the cost limit that the helpers of underestimated tasks may spend in a second.
const MAX_HELPER_COST_FRACTION: f64 = 0.025;

/// The cost at one age of the query.
#[derive(Default)]
struct CostSample {
    dollars: f64,
    age: Duration,
    dollars_per_second: f64,
    planned_worker_count: u32,
    running_coordinator_count: u32,
    /// The running task calls and helpers beyond the planned workers.
    running_call_count: u32,
    /// The open task calls of the running parents.
    open_call_count: u32,
    /// From the outcome until the workers exit. Their requests can be slow while those of the checking process are not.
    stop_delay: Duration,
}

pub fn compute_worker_rate(worker_count: u32) -> f64 {
    Usage { worker_seconds: worker_count.into(), ..Usage::default() }.compute_cost_dollars()
}

impl Query {
    /// Returns how many helpers of underestimated tasks may run at once.
    pub fn count_affordable_helpers(&self) -> u32 {
        let dollars_per_second = self.plan.cost_limit_dollars.unwrap_or(f64::INFINITY) * MAX_HELPER_COST_FRACTION;
        (dollars_per_second / compute_worker_rate(1)) as u32
    }

    /// Returns the age from which the query would be above its cost limit if all workers ran without a heartbeat. One
    /// that does, other than a coordinator, then exits.
    pub fn find_unrecorded_exit_age(&self, worker_index: u32, generation: u32) -> Option<Duration> {
        // A replacement may run beside earlier generations that are unrecorded too, so a quarter of them respond earlier.
        let is_early = generation > 0 && worker_index % 4 == 3;
        let invocation_count = self.plan.count_workers() * if is_early { REPLACEMENT_COST_FACTOR } else { 1 };
        let dollars_per_second = OVERDUE_USAGE.compute_cost_dollars() * f64::from(invocation_count);
        Duration::try_from_secs_f64(self.plan.cost_limit_dollars?.max(0.0) / dollars_per_second).ok()
    }

    /// `coordinator_index` is `None` for a client. The caller's own usage is a lower bound that needs no heartbeat.
    pub async fn wait_for_cost_limit(
        &self,
        coordinator_index: Option<u32>,
        is_replacement: bool,
        measure_own_usage: impl Fn() -> Usage,
    ) -> QueryFailure {
        let Some(limit_dollars) = self.plan.cost_limit_dollars else { return pending().await };
        // What the query costs besides a census's figure, if it is stopped.
        let fixed_usages = [
            (project_fixed_usage(self), 1.0),
            (self.plan.planning_usage, 1.0),
            (LOST_INVOCATION_USAGE, if is_replacement { self.plan.count_coordinators().into() } else { 0.0 }),
        ];
        let fixed_dollars = Usage::sum_scaled(&fixed_usages).compute_cost_dollars()
            + STOP_REQUEST_DOLLARS.min(limit_dollars * MAX_STOP_REQUEST_FRACTION);
        let scale_age = |age: Duration, turn_count: u32| age.mul_f64(CENSUS_AGE_FACTOR.powi(turn_count as i32));
        let mut turn_age = coordinator_index.map(|index| scale_age(FIRST_CENSUS_AGE, index));
        let (mut sample, first_age) = (CostSample::default(), self.get_age());
        let get_rate = |sample: &CostSample| {
            sample.dollars_per_second + compute_worker_rate(self.plan.count_workers() - sample.planned_worker_count)
        };
        loop {
            sleep(CHECK_INTERVAL).await;
            let (own_usage, age) = (measure_own_usage(), self.get_age());
            let own_rate = (own_usage.compute_cost_dollars() / own_usage.worker_seconds).max(compute_worker_rate(1));
            let max_rate = get_rate(&sample)
                .max(own_rate * f64::from(self.plan.count_workers().max(self.plan.get_width())))
                * RATE_MARGIN_FACTOR;
            // Helpers can multiply the rate at any time.
            let max_rate =
                max_rate.max(compute_worker_rate(self.count_affordable_helpers().min(MAX_WORKER_COUNT)) * 2.0);
            let projected_time = age.saturating_sub(sample.age) + sample.stop_delay.div_f64(RATE_MARGIN_FACTOR);
            if turn_age.is_some_and(|turn_age| age >= turn_age) {
                turn_age = Some(scale_age(age, self.plan.count_coordinators()));
            } else if fixed_dollars + sample.dollars + max_rate * projected_time.as_secs_f64() <= limit_dollars {
                continue;
            }
            let (mut census, mut started_at) = (Box::pin(self.wait_for_census()), Instant::now());
            let (mut is_pending, mut silent_count, mut follows_outage) = (true, 0, false);
            while is_pending {
                let response_counts = self.platform.count_responses();
                let result = timeout(MAX_NORMAL_CENSUS_DURATION, &mut census).await;
                if result.is_err() && self.platform.count_responses() == response_counts {
                    silent_count += 1;
                    continue;
                }
                let is_overdue = started_at.elapsed() > MAX_CENSUS_DURATION;
                if std::mem::take(&mut silent_count) >= MIN_OUTAGE_WAIT_COUNT
                    || is_overdue && coordinator_index.is_none()
                {
                    (census, started_at, follows_outage) = (Box::pin(self.wait_for_census()), Instant::now(), true);
                    continue;
                } else if result.is_err() && (coordinator_index.is_none() || follows_outage && !is_overdue) {
                    continue;
                }
                if let Ok(census) = result {
                    let dollars = census.usage.compute_cost_dollars().max(own_usage.compute_cost_dollars());
                    let age = self.get_age();
                    let stop_delay = (census.measure_request_delay() * STOP_REQUEST_DELAY_COUNT).min(MAX_STOP_DELAY);
                    let is_prompt = stop_delay.is_zero() && started_at.elapsed() <= MAX_NORMAL_CENSUS_DURATION;
                    let measured_rate = if is_prompt {
                        (dollars - sample.dollars) / age.saturating_sub(sample.age).max(CHECK_INTERVAL).as_secs_f64()
                    } else {
                        // With late heartbeats or reads, two censuses differ by their errors more than by what was spent.
                        dollars / census.usage.worker_seconds * f64::from(census.running_worker_count)
                    };
                    let dollars_per_second = measured_rate.max(compute_worker_rate(census.running_worker_count));
                    sample = CostSample {
                        dollars,
                        age,
                        dollars_per_second,
                        planned_worker_count: self.plan.count_workers(),
                        running_coordinator_count: census.running_worker_count.min(self.plan.count_coordinators()),
                        running_call_count: census.running_worker_count.saturating_sub(self.plan.count_workers()),
                        open_call_count: census.count_open_task_calls(self),
                        stop_delay,
                    };
                    is_pending = false;
                }
                let census_delay = started_at.elapsed().saturating_sub(MAX_NORMAL_CENSUS_DURATION);
                let rate = get_rate(&sample);
                let stop_dollars = (rate * sample.stop_delay.as_secs_f64())
                    .min(limit_dollars * MAX_STOP_COST_FRACTION)
                    // A census waits for the slowest of its requests, and a worker's exit for typical ones.
                    .max(rate * census_delay.min(MAX_STOP_DELAY).as_secs_f64() / 2.0);
                // Nothing shows that any worker ran before this process did.
                let unobserved_time = self.get_age().saturating_sub(sample.age.max(first_age)).min(HEARTBEAT_TIMEOUT);
                let exit_dollars = COORDINATOR_EXIT_USAGE.compute_cost_dollars()
                    * f64::from(sample.running_coordinator_count)
                    + compute_worker_rate(sample.running_call_count) * CALL_RESERVE_SECONDS
                    + compute_worker_rate(sample.open_call_count) * UNRECORDED_REQUEST_SECONDS;
                let dollars =
                    fixed_dollars + exit_dollars + sample.dollars + rate * unobserved_time.as_secs_f64() + stop_dollars;
                if dollars > limit_dollars {
                    let message = format!(
                        "the query was stopped at a cost of ${dollars:.6}, above its limit of ${limit_dollars}"
                    );
                    return QueryFailure::new(FailureKind::CostLimit, message);
                }
            }
        }
    }

    /// The supervisors report an error that persists, since they list the same keys.
    async fn wait_for_census(&self) -> WorkerCensus {
        loop {
            match list_query(self).and_then(async |listing| take_census(self, &listing).await).await {
                Ok(census) => return census,
                Err(_) => sleep(CHECK_INTERVAL).await,
            }
        }
    }
}
