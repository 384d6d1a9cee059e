//! A query's billed usage: what its invocations have measured, and a projection of the rest.
//!
//! The outcome holds the cost, so it is computed while the coordinators still run. Each report carries its invocation's
//! usage since its start. Merging keeps the latest sample of each invocation, so a report that is repeated, or whose
//! commit loses, counts nothing twice. The constants are fitted in `journal/cost-accounting.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use coldq_protocol::Usage;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::client::{FIRST_POLL_AGE, compute_poll_interval};
use crate::client_lease::{FIRST_RENEWAL_AGE, compute_renewal_interval};
use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::{FIRST_INTERVAL, MIN_LEASE, compute_heartbeat_interval};
use crate::plan::{Phase, TaskId};
use crate::platform::find_median;
use crate::query::Query;
use crate::supervisor::{LIST_INTERVAL, get_first_list_delay};

pub const fn create_usage(worker_seconds: f64, read_request_count: u64, write_request_count: u64) -> Usage {
    Usage {
        worker_seconds,
        cpu_seconds: 0.0,
        invocation_count: 0,
        read_request_count,
        write_request_count,
        throttled_request_count: 0,
        bytes_read: 0,
        bytes_written: 0,
        retrieval_dollars: 0.0,
    }
}

/// The PUTs of the record and of the outcome.
pub const QUERY_USAGE: Usage = create_usage(0.05, 0, 2);
/// What a worker uses after its last report: the commit, and the last check for the outcome.
pub const EXIT_USAGE: Usage = create_usage(0.09, 1, 1);
const LAST_HEARTBEAT_USAGE: Usage = create_usage(0.05, 0, 1);
/// Hedged PUTs, and heartbeats that fall due between the last report and the exit.
const LATE_WRITES_PER_INVOCATION: f64 = 0.25;
/// The slower invocation of the only worker often learns of the outcome before it has done all the work.
pub const SINGLE_WORKER_DUPLICATE_USAGE_FRACTION: f64 = 0.85;
/// What a lost coordinator has typically used since its last heartbeat. A replacement assumes that all were lost.
pub const LOST_INVOCATION_USAGE: Usage = create_usage(0.5, 0, 0);
/// A coordinator that loses the outcome's PUT, and claims the deletion of scratch.
pub const COORDINATOR_EXIT_USAGE: Usage = create_usage(0.15, 3, 2);
/// That deletion, and what it adds for each bucket.
const CLEANUP_USAGE: Usage = create_usage(0.45, 0, 1);
const BUCKET_CLEANUP_USAGE: Usage = create_usage(0.0, 0, 1);
/// An only worker needs no claim, and waits for no late write.
const SINGLE_WORKER_CLEANUP_USAGE: Usage = create_usage(0.15, 1, 2);
/// One second of the watchdog, which starts after the roots.
const WATCHDOG_USAGE: Usage = create_usage(1.0, 1, 1);
/// One second of a worker that waits for a decision or for producers.
const CONSUMER_USAGE: Usage = create_usage(1.0, 15, 3);
/// The polls of single producers that find no commit.
const MAX_PROBE_COUNT: u64 = 6;
/// One second of a coordinator that waits for producers. It counts for `WAITING_PRIOR_SECONDS` beside the measured wait.
const WAITING_USAGE: Usage = create_usage(1.0, 60, 5);
const WAITING_PRIOR_SECONDS: f64 = 0.2;
/// An invocation sends several requests at its start, so its request rate is taken over at least this time.
const MIN_RATE_SECONDS: f64 = 0.5;
/// The mean time that a poll of the client waits for an earlier one to return.
const POLL_DELAY: Duration = Duration::from_millis(5);
/// From the final report until the outcome is stored and the client has it.
const OUTCOME_DELAY_MS: u32 = 60;
/// From then until a worker whose tasks were overtaken has finished them, or has seen the outcome.
const OVERTAKEN_DELAY_MS: u32 = 100;
const LIST_LATENCY: Duration = Duration::from_millis(45);

/// Two invocations of one worker and generation differ in their start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InvocationKey {
    pub worker_index: u32,
    pub generation: u32,
    pub start_ms: u32,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct UsageSample {
    /// Since the start of the query, as are all times here.
    pub time_ms: u32,
    pub usage: Usage,
    /// If the worker was invoked twice: the usage until the claim was decided, which the loser has too.
    pub twin_usage: Option<Usage>,
    /// The part of `usage` that is also in the heartbeats of helpers.
    pub recorded_helper_usage: Option<Usage>,
    /// The task whose commit carries the sample.
    pub task: TaskId,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct UsageLedger {
    pub samples: BTreeMap<InvocationKey, UsageSample>,
    /// True if the launcher refused a call. Workers that have not reported then probably never started.
    pub is_launch_throttled: bool,
}

impl UsageLedger {
    pub fn insert_sample(&mut self, key: InvocationKey, sample: UsageSample) {
        let latest = self.samples.entry(key).or_insert(sample);
        if sample.time_ms >= latest.time_ms {
            *latest = sample;
        }
    }

    pub fn merge_ledger(&mut self, other: Self) {
        other.samples.into_iter().for_each(|(key, sample)| self.insert_sample(key, sample));
        self.is_launch_throttled |= other.is_launch_throttled;
    }

    /// Returns the usage of the whole query, if the invocation `own_key` commits the outcome after `own_sample`.
    pub fn project_usage(mut self, query: &Query, own_key: InvocationKey, own_sample: UsageSample) -> Usage {
        let earlier_usage = self.samples.remove(&own_key).map(|sample| sample.usage).unwrap_or_default();
        let waited_usage = own_sample.usage.add_scaled(&earlier_usage, -1.0);
        let waited_usage =
            Usage { invocation_count: 0, ..waited_usage.add_scaled(&WAITING_USAGE, WAITING_PRIOR_SECONDS) };
        let projection = Projection {
            query,
            ledger: &self,
            own_key,
            outcome_ms: own_sample.time_ms + OUTCOME_DELAY_MS,
            waited_usage,
        };
        let mut parts = vec![
            (QUERY_USAGE, 1.0),
            (own_sample.usage, 1.0),
            (project_client_usage(query, projection.get_age(projection.outcome_ms)), 1.0),
        ];
        if query.plan.is_only_worker_raced() {
            let twin_usage = own_sample.usage.add_scaled(&create_usage(0.0, 0, 1), 1.0);
            parts.push((twin_usage, SINGLE_WORKER_DUPLICATE_USAGE_FRACTION));
        } else if query.plan.is_launch_raced && !self.is_launch_throttled {
            let twin_usages = self.samples.values().chain([&own_sample]).filter_map(|sample| sample.twin_usage);
            let twin_usages: Vec<Usage> = twin_usages.collect();
            let factor = f64::from(query.plan.worker_count) / twin_usages.len() as f64;
            parts.extend(twin_usages.into_iter().map(|usage| (usage, factor)));
        }
        for (key, sample) in &self.samples {
            parts.push((sample.usage, 1.0));
            projection.project_remainder(key, sample, &mut parts);
        }
        if !self.is_launch_throttled {
            projection.project_silent_workers(own_sample.usage, &mut parts);
            let watchdog_duration = projection.get_age(projection.outcome_ms).saturating_sub(START_TIMEOUT);
            parts.extend(query.plan.is_detached.then_some((WATCHDOG_USAGE, watchdog_duration.as_secs_f64())));
        }
        if query.plan.worker_count > 1 {
            let invocation_count = Usage::sum_scaled(&parts).invocation_count as f64;
            parts.push((create_usage(0.0, 0, 1), invocation_count * LATE_WRITES_PER_INVOCATION));
        }
        parts.push((project_cleanup_usage(query), 1.0));
        Usage::sum_scaled(&parts)
    }
}

pub fn project_cleanup_usage(query: &Query) -> Usage {
    match query.plan.worker_count {
        1 if query.scratch.has_written() => SINGLE_WORKER_CLEANUP_USAGE,
        1 => Usage::default(),
        _ => CLEANUP_USAGE.add_scaled(&BUCKET_CLEANUP_USAGE, query.plan.bucket_count.into()),
    }
}

struct Projection<'a> {
    query: &'a Query,
    /// Without the committing invocation.
    ledger: &'a UsageLedger,
    own_key: InvocationKey,
    outcome_ms: u32,
    /// What the committing invocation has used since its previous report. Other waiting workers poll as it does.
    waited_usage: Usage,
}

/// Counts the repetitions of a request whose interval depends on the age of the query.
fn count_repetitions(ages: Range<Duration>, get_interval: impl Fn(Duration) -> Duration) -> f64 {
    let (mut age, mut count) = (ages.start, 0.0);
    while age < ages.end {
        let interval = get_interval(age);
        count += (ages.end - age).div_duration_f64(interval).min(1.0);
        age += interval;
    }
    count
}

/// A supervisor lists once in each interval, and more often the more of its children are due.
fn count_lists(ages: Range<Duration>, child_count: usize) -> f64 {
    let get_pause = |age| (compute_heartbeat_interval(age) / (child_count as u32).max(1)).max(LIST_INTERVAL);
    count_repetitions(ages, |age| get_pause(age) + LIST_LATENCY)
}

/// Returns the requests of a client that has waited until the query's age is `end_age`.
pub fn project_client_usage(query: &Query, end_age: Duration) -> Usage {
    let plan = &query.plan;
    let first_poll_age = if plan.is_only_worker_raced() { FIRST_POLL_AGE } else { Duration::ZERO };
    let read_count = count_repetitions(first_poll_age..end_age, |age| compute_poll_interval(age) + POLL_DELAY);
    let list_count = count_lists(get_first_list_delay(plan)..end_age, plan.list_children(None).len());
    let signal_count = plan.list_running_signals().len() as u64;
    // Each renewal of the lease is a PUT and a check for the outcome.
    let lease_count = count_repetitions(FIRST_RENEWAL_AGE..end_age, compute_renewal_interval).ceil();
    create_usage(
        0.0,
        (read_count + lease_count).round() as u64,
        (list_count + lease_count).round() as u64 + signal_count,
    )
}

impl Projection<'_> {
    fn get_age(&self, time_ms: u32) -> Duration {
        self.query.convert_to_age(self.query.plan.started_unix_ms + u64::from(time_ms))
    }

    /// Only the final plan tells: a decision may have given the worker further tasks after it took the sample.
    fn is_last_task(&self, worker_index: u32, task: TaskId) -> bool {
        self.query.plan.list_tasks(worker_index).last().is_none_or(|&last_task| last_task == task)
    }

    /// Returns when the last task of a worker was committed by any of its invocations, or else when it has seen the outcome.
    fn find_end_ms(&self, worker_index: u32) -> u32 {
        let done_samples =
            self.list_samples(worker_index).filter(|(_, sample)| self.is_last_task(worker_index, sample.task));
        done_samples.map(|(_, sample)| sample.time_ms).min().unwrap_or(self.outcome_ms + OVERTAKEN_DELAY_MS)
    }

    /// Returns the time until which a resident worker follows decisions and supervises their workers, or else 0.
    fn find_residence_end_ms(&self, key: &InvocationKey) -> u32 {
        let plan = &self.query.plan;
        let is_resident = |(previous, _): &(&Phase, &Phase)| previous.is_resident(key.worker_index);
        let ends = plan.phases.list_phases().tuple_windows().filter(is_resident).flat_map(|(_, phase)| {
            let child_ends = phase.list_launched_roots(key.worker_index).map(|index| self.find_end_ms(index));
            child_ends.chain([phase.scheduled_unix_ms.saturating_sub(plan.started_unix_ms) as u32])
        });
        ends.max().unwrap_or(0)
    }

    fn list_samples(&self, worker_index: u32) -> impl Iterator<Item = (&InvocationKey, &UsageSample)> {
        let first_key = InvocationKey { worker_index, generation: 0, start_ms: 0 };
        self.ledger.samples.range(first_key..).take_while(move |(key, _)| key.worker_index == worker_index)
    }

    /// Adds what an invocation uses after `sample`.
    fn project_remainder(&self, key: &InvocationKey, sample: &UsageSample, parts: &mut Vec<(Usage, f64)>) {
        let plan = &self.query.plan;
        let is_coordinator = key.worker_index < plan.count_coordinators();
        let children = plan.list_children(Some(key.worker_index));
        let task_end_ms = if is_coordinator { self.outcome_ms } else { self.find_end_ms(key.worker_index) };
        let next_task =
            plan.list_tasks(key.worker_index).into_iter().find(|task| task.stage_index > sample.task.stage_index);
        let idle_ms = if next_task.is_some() { task_end_ms.max(sample.time_ms) } else { sample.time_ms };
        let task_seconds = f64::from(idle_ms - sample.time_ms) / 1e3;
        if is_coordinator {
            parts.push((self.waited_usage, task_seconds / self.waited_usage.worker_seconds));
        } else if let Some(task) = next_task {
            // A local completion or a backup has overtaken the task, which still reads its inputs and commits.
            let read_count: u64 = plan.list_inputs(task).iter().map(|source| source.producers.len() as u64).sum();
            parts.extend([
                (create_usage(0.0, read_count + read_count.min(MAX_PROBE_COUNT), 1), 1.0),
                (CONSUMER_USAGE, task_seconds),
            ]);
        }
        let child_ends = children.clone().map(|index| self.find_end_ms(index));
        let end_ms = child_ends.chain([task_end_ms, self.find_residence_end_ms(key)]).fold(idle_ms, u32::max);
        let idle_ages = self.get_age(idle_ms)..self.get_age(end_ms);
        let heartbeat_count = count_repetitions(idle_ages.clone(), |age| {
            compute_heartbeat_interval(age - idle_ages.start).max(MIN_LEASE * 2)
        });
        let list_count =
            if is_coordinator || !children.is_empty() { count_lists(idle_ages, children.len()) } else { 0.0 };
        parts.push((create_usage(0.0, 0, 1), heartbeat_count + list_count));
        parts.push((create_usage(1.0, 3, 0), f64::from(end_ms - idle_ms) / 1e3));
        if is_coordinator {
            parts.push((COORDINATOR_EXIT_USAGE, 1.0));
        } else {
            let needs_last_heartbeat = plan.needs_last_heartbeat(key.worker_index, key.generation)
                || sample.twin_usage.is_none()
                    && u128::from(end_ms.saturating_sub(key.start_ms)) < FIRST_INTERVAL.as_millis();
            parts.extend([(EXIT_USAGE, 1.0), (LAST_HEARTBEAT_USAGE, f64::from(needs_last_heartbeat))]);
        }
    }

    /// Adds the planned workers without a sample. They are taken to start and to send requests as the others do, until
    /// a replacement has done their tasks or the query ends. One without a scan reads no table, and only polls.
    fn project_silent_workers(&self, own_usage: Usage, parts: &mut Vec<(Usage, f64)>) {
        let keys = || self.ledger.samples.keys().chain([&self.own_key]);
        let start_ms =
            find_median(keys().filter(|key| key.worker_index < self.query.plan.worker_count).map(|key| key.start_ms))
                .unwrap_or_default();
        let usages = self.ledger.samples.values().map(|sample| sample.usage).chain([own_usage]);
        let total_usage = usages.fold(Usage::default(), |sum, usage| sum.add_scaled(&usage, 1.0));
        let sample_count = keys().count() as f64;
        let mean_seconds = total_usage.worker_seconds.max(1e-3) / sample_count;
        let total_requests = Usage { invocation_count: 0, worker_seconds: 0.0, ..total_usage };
        for worker_index in 0..self.query.plan.count_workers() {
            let is_planned = |key: &InvocationKey| key.worker_index == worker_index && key.generation == 0;
            if is_planned(&self.own_key) || self.list_samples(worker_index).any(|(key, _)| is_planned(key)) {
                continue;
            }
            let plan = &self.query.plan;
            let launch_delay_ms =
                plan.get_launch_phase(worker_index).scheduled_unix_ms.saturating_sub(plan.launched_unix_ms);
            let start_ms = start_ms + launch_delay_ms as u32;
            let time_ms = self.find_end_ms(worker_index).max(start_ms);
            let task = plan.list_tasks(worker_index).pop().unwrap_or(plan.phases.get_last_phase().get_last_task());
            let seconds = f64::from(time_ms - start_ms) / 1e3;
            let usage = Usage { invocation_count: 1, worker_seconds: seconds, ..Usage::default() };
            let later_seconds = (seconds - mean_seconds).max(0.0);
            let factor = (seconds / mean_seconds).min(1.0) + later_seconds / mean_seconds.max(MIN_RATE_SECONDS);
            let mut requests = Usage::default().add_scaled(&total_requests, factor / sample_count);
            if !plan.has_scan_task(worker_index) {
                let max_read_count = (WAITING_USAGE.read_request_count as f64 * seconds) as u64;
                requests =
                    create_usage(0.0, requests.read_request_count.min(max_read_count), requests.write_request_count);
            }
            parts.extend([(usage, 1.0), (requests, 1.0)]);
            let key = InvocationKey { worker_index, generation: 0, start_ms };
            self.project_remainder(
                &key,
                &UsageSample { time_ms, usage, twin_usage: None, recorded_helper_usage: None, task },
                parts,
            );
        }
    }
}
