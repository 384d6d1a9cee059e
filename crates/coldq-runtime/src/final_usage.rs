//! The usage that an outcome reports, if the reports in the commits do not cover the query: it joins them with a census,
//! and adds what the running invocations use until they have seen the outcome.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_protocol::Usage;
use futures::TryFutureExt;
use tokio::time::timeout;

use crate::query::Query;
use crate::usage_ledger::{
    COORDINATOR_EXIT_USAGE, EXIT_USAGE, InvocationKey, QUERY_USAGE, SINGLE_WORKER_DUPLICATE_USAGE_FRACTION,
    UsageLedger, UsageSample, create_usage, project_cleanup_usage,
};
use crate::worker_census::{OVERDUE_USAGE, WorkerCensus, list_query, take_census};

/// A census delays the outcome by a LIST and a GET. A younger query reports a projection from its commits.
const MIN_CENSUS_AGE: Duration = Duration::from_secs(2);
const CENSUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The projection is used if at most this fraction of the workers have not reported or were replaced.
const MAX_UNREPORTED_FRACTION: f64 = 0.1;
/// From the census until the outcome is stored, and from a worker's poll until its exit.
const COMMIT_AND_EXIT_SECONDS: f64 = 0.2;
/// A worker whose first poll finds the outcome.
const LATE_START_USAGE: Usage = Usage { invocation_count: 1, ..create_usage(0.1, 3, 0) };
/// No heartbeat of a younger invocation may have been stored.
const MAX_UNRECORDED_SECONDS: f64 = 1.2;

/// What a census knows of one invocation, or of a call that may not have started one.
#[derive(Debug, Clone)]
pub struct InvocationEstimate {
    pub worker_index: u32,
    pub generation: u32,
    /// `None` without a heartbeat.
    pub start_ms: Option<u32>,
    /// The number of invocations for which it stands in the sample.
    pub weight: f64,
    pub usage: Usage,
    /// When its heartbeat was written, and the part of `usage` that assumes that its helpers have run since then.
    pub extrapolated_helper_usage: Option<(u64, Usage)>,
    /// The probability that it runs, times the number of its processes with its helpers.
    pub running_count: f64,
    /// Set for a call that is too recent to have a heartbeat, unless another call is known to have failed.
    pub expected_start_unix_ms: Option<u64>,
}

fn take_maximum(left: &Usage, right: &Usage) -> Usage {
    // The difference has no field below zero.
    left.add_scaled(&right.add_scaled(left, -1.0), 1.0)
}

/// Returns what no census counts: the record, the outcome and the deletion of scratch.
pub fn project_fixed_usage(query: &Query) -> Usage {
    QUERY_USAGE.add_scaled(&project_cleanup_usage(query), 1.0)
}

impl WorkerCensus {
    /// Returns the usage of the whole query, if its outcome is committed now.
    pub fn project_final_usage(&self, query: &Query, ledger: &UsageLedger) -> Usage {
        let plan = &query.plan;
        let young_usages = ledger.samples.values().map(|sample| sample.usage);
        let young_usages = Vec::from_iter(young_usages.filter(|usage| usage.worker_seconds < MAX_UNRECORDED_SECONDS));
        let young_weight = 1.0 / young_usages.len() as f64;
        let young_usage = Usage::sum_scaled(&Vec::from_iter(young_usages.iter().map(|&usage| (usage, young_weight))));
        let has_waves = plan.phases.list_phases().any(|phase| phase.has_waves());
        let mut parts = vec![(self.usage, 1.0), (project_fixed_usage(query), 1.0)];
        for invocation in &self.invocations {
            let &InvocationEstimate { worker_index, generation, start_ms, weight, .. } = invocation;
            let create_key = |start_ms| InvocationKey { worker_index, generation, start_ms };
            let keys = create_key(start_ms.unwrap_or(0))..=create_key(start_ms.unwrap_or(u32::MAX));
            let (mut usage, mut running_count) = (invocation.usage, invocation.running_count);
            if let Some((_, sample)) = ledger.samples.range(keys).next() {
                // An invocation has no open call of a helper when it commits.
                if let Some((written_unix_ms, helper_usage)) = invocation.extrapolated_helper_usage
                    && written_unix_ms <= plan.started_unix_ms + u64::from(sample.time_ms)
                {
                    usage = usage.add_scaled(&helper_usage, -1.0);
                }
                let sampled_usage = sample.usage.add_scaled(&sample.recorded_helper_usage.unwrap_or_default(), -1.0);
                usage = take_maximum(&usage, &sampled_usage.add_scaled(&EXIT_USAGE, 1.0));
            } else if let Some(start_unix_ms) = invocation.expected_start_unix_ms {
                let seconds = query.platform.get_time_since(start_unix_ms).as_secs_f64();
                usage = take_maximum(&LATE_START_USAGE.add_scaled(&OVERDUE_USAGE, seconds), &young_usage);
                running_count = (seconds > 0.0).into();
            }
            let seconds = query.get_outcome_poll_interval().as_secs_f64() / 2.0 + COMMIT_AND_EXIT_SECONDS;
            let worker_exit_usage = Usage::default().add_scaled(&OVERDUE_USAGE, seconds);
            let exit_usage =
                if worker_index < plan.count_coordinators() { COORDINATOR_EXIT_USAGE } else { worker_exit_usage };
            parts.extend([(usage, weight), (invocation.usage, -weight), (exit_usage, weight * running_count.min(1.0))]);
            // Task calls learn of the outcome as workers do.
            parts.extend(has_waves.then_some((worker_exit_usage, weight * (running_count - 1.0).max(0.0))));
        }
        if plan.is_only_worker_raced() && self.invocations.iter().all(|invocation| invocation.start_ms.is_none()) {
            parts.push((young_usage, SINGLE_WORKER_DUPLICATE_USAGE_FRACTION));
        }
        Usage::sum_scaled(&parts)
    }
}

/// Returns true if the commits' reports do not show which invocations have run, or for how long.
fn needs_census(query: &Query, ledger: &UsageLedger) -> bool {
    let plan = &query.plan;
    let reported_indices = BTreeSet::from_iter(ledger.samples.keys().map(|key| key.worker_index));
    let replacement_count = ledger.samples.keys().filter(|key| key.generation > 0).count();
    let unreported_count = (plan.count_workers() as usize).saturating_sub(reported_indices.len()) + replacement_count;
    unreported_count as f64 > f64::from(plan.count_workers()) * MAX_UNREPORTED_FRACTION
        || plan.phases.list_phases().any(|phase| phase.has_waves())
        || plan.is_only_worker_raced()
        || plan.is_detached
        || query.call_log.has_many_replacements()
        || query.is_client_lost.load(Ordering::Relaxed)
}

/// Returns the usage of the whole query, if the invocation `own_key` commits its result after `own_sample`.
pub async fn compute_success_usage(
    query: &Query,
    ledger: UsageLedger,
    own_key: InvocationKey,
    own_sample: UsageSample,
) -> Usage {
    if query.get_age() > MIN_CENSUS_AGE {
        let mut ledger = ledger.clone();
        ledger.insert_sample(own_key, own_sample);
        // The result must not miss the timeout for the sake of its statistics.
        let duration = CENSUS_TIMEOUT.min(query.platform.get_time_until(query.plan.get_timeout_unix_ms()) / 4);
        let census = list_query(query).and_then(async |listing| take_census(query, &listing).await);
        if needs_census(query, &ledger)
            && let Ok(Ok(census)) = timeout(duration, census).await
        {
            return census.project_final_usage(query, &ledger);
        }
    }
    ledger.project_usage(query, own_key, own_sample)
}
