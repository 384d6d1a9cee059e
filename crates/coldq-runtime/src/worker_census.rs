//! Estimates a running query's usage: it lists the heartbeats of all workers and generations, and reads a sample.
//!
//! The accounting rule: an invocation is charged only on evidence that it has started, and then until there is evidence
//! of its end, or until it would have exited for lack of a heartbeat.
//!
//! | Evidence of | Is |
//! |---|---|
//! | A start | A heartbeat under a key that no other invocation writes, a report in a commit, or a response |
//! | The start of every call without a heartbeat until then | An invocation that could not store its first heartbeat, while no call fails |
//! | An end | The commit of its last task, its last heartbeat, or its response |
//! | A loss | Its silence after its replacement or its heartbeat timeout, while the others' heartbeats arrive |
//!
//! A plan, a claim or a call is no evidence, since the launcher may refuse, fail or delay it. Nor is a late heartbeat,
//! which an overloaded store delays.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, ObjectLocation, ObjectSummary};
use coldq_protocol::Usage;
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::Instant;

use crate::call_log::{CallSummary, MAX_REGISTRATION_DURATION};
use crate::client_lease::compute_renewal_interval;
use crate::failure_detector::START_TIMEOUT;
use crate::final_usage::InvocationEstimate;
use crate::heartbeat::{
    HEARTBEAT_TIMEOUT, Heartbeat, HeartbeatBody, MAX_RENEWAL_INTERVAL, ORPHAN_INTERVAL, WorkerProgress, WorkerState,
    compute_heartbeat_interval,
};
use crate::plan::TaskId;
use crate::platform::find_median;
use crate::query::Query;
use crate::usage_ledger::{create_usage, project_client_usage};
use crate::worker::estimate_pending_call_usage;

/// For each [`WorkerClass`].
const MAX_SAMPLE_SIZE: usize = 32;
/// One second of a worker whose heartbeat is overdue, with its polls and its share of heartbeats and LISTs.
pub const OVERDUE_USAGE: Usage = create_usage(1.0, 2, 1);
/// The second invocation of a worker, which exits when it has lost the claim.
const TWIN_USAGE: Usage = Usage { invocation_count: 1, ..create_usage(0.12, 5, 1) };
/// A call and a median cold start, which are not billed.
pub const START_DELAY: Duration = Duration::from_millis(300);
/// A supervisor repeats a failed call within this time.
const MAX_CALL_RETRY_DELAY: Duration = Duration::from_secs(6);

/// Each class is sampled separately, so that a few workers that outlast all others are not missed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WorkerClass {
    Stalled,
    Running,
    /// Has work left, and no recent heartbeat.
    Overdue,
    Ended,
    /// See [`Heartbeat::secondary_id`].
    Secondary,
    /// See [`Heartbeat::is_task_call`].
    TaskCall,
}

#[derive(Debug, Clone, Default)]
pub struct WorkerCensus {
    /// With helpers and replaced workers.
    pub running_worker_count: u32,
    pub usage: Usage,
    /// The sampled workers that are running.
    pub running_workers: Vec<(Heartbeat, HeartbeatBody)>,
    /// The sampled invocations, and the calls without a heartbeat.
    pub invocations: Vec<InvocationEstimate>,
}

impl WorkerCensus {
    /// Returns 0 without waves. With them, it includes the helpers that have no heartbeat yet.
    pub fn count_open_task_calls(&self, query: &Query) -> u32 {
        let has_waves = query.plan.phases.list_phases().any(|phase| phase.has_waves());
        let callers = self.invocations.iter().filter(|_| has_waves);
        callers.map(|caller| (caller.running_count - 1.0).max(0.0) * caller.weight).sum::<f64>() as u32
    }

    /// Returns the median time that a heartbeat took to reach the store. S3 truncates its timestamps to whole seconds, so
    /// this is zero unless the workers' requests are slow. After a fast write, the difference is taken for clock skew.
    pub fn measure_request_delay(&self) -> Duration {
        let workers = self.running_workers.iter();
        let delays_ms = workers.map(|(heartbeat, body)| {
            if body.was_last_write_fast { 0 } else { heartbeat.modified_unix_ms.saturating_sub(body.written_unix_ms) }
        });
        Duration::from_millis(find_median(delays_ms).unwrap_or_default())
    }
}

pub type Commits = BTreeMap<TaskId, ObjectSummary>;

/// A query's heartbeats and commits, within the phases that its plan has after the call.
#[derive(Clone, Default)]
pub struct QueryListing {
    /// `None` if the store has not answered.
    heartbeats: Option<Vec<Heartbeat>>,
    pub commits: Commits,
}

pub async fn list_commits(query: &Query, prefixes: &[ObjectLocation]) -> Result<Commits, CloudError> {
    let objects = try_join_all(prefixes.iter().map(|prefix| query.platform.list_objects(prefix))).await?;
    Ok(objects
        .into_iter()
        .flatten()
        .filter_map(|object| Some((TaskId::parse_commit_key(&object.key)?, object)))
        .collect())
}

pub async fn list_query(query: &Query) -> Result<QueryListing, CloudError> {
    let plan = &query.plan;
    let (heartbeat_prefixes, commit_prefixes) =
        (plan.list_heartbeat_prefixes().collect_vec(), plan.list_commit_prefixes());
    let (heartbeats, commits, ()) = futures::join!(
        try_join_all(heartbeat_prefixes.iter().map(|prefix| query.list_heartbeats_under(prefix))),
        list_commits(query, &commit_prefixes),
        query.update_plan(),
    );
    let (worker_count, stage_count) = (plan.count_workers(), plan.list_stages().count() as u32);
    let heartbeats = heartbeats?.into_iter().flatten().filter(|heartbeat| heartbeat.worker_index < worker_count);
    Ok(QueryListing {
        heartbeats: Some(heartbeats.collect()),
        commits: commits?.into_iter().filter(|(task, _)| task.stage_index < stage_count).collect(),
    })
}

/// What a listing shows about the time for which invocations have run since their last heartbeat.
struct Liveness<'a> {
    query: &'a Query,
    /// For each worker, when its last task or that of a child was committed.
    end_unix_ms: Vec<Option<u64>>,
    latest_generations: Vec<u32>,
    /// The fraction of the started workers with work left that have no recent heartbeat, without those that must have
    /// exited. One of those, or a silent worker that has been replaced, is taken to run with this probability: it is lost if the others' heartbeats arrive, and only delayed if
    /// none do.
    /// `None` if there is no such worker.
    overdue_fraction: Option<f64>,
}

/// Returns the longest time that a worker is charged for after a heartbeat.
fn get_max_silence(query: &Query, seen_unix_ms: u64) -> Duration {
    compute_heartbeat_interval(query.convert_to_age(seen_unix_ms)) + HEARTBEAT_TIMEOUT
}

fn must_have_exited(query: &Query, seen_unix_ms: u64) -> bool {
    query.platform.get_time_since(seen_unix_ms) > get_max_silence(query, seen_unix_ms)
}

impl<'a> Liveness<'a> {
    fn new(query: &'a Query, listing: &QueryListing) -> Self {
        let plan = &query.plan;
        let find_end_unix_ms = |index| {
            // A parent's queue is not among its planned tasks, so only its last heartbeat shows its end.
            let is_parent =
                plan.phases.list_phases().any(|phase| phase.has_waves() && phase.find_parent_slot(index).is_some());
            let is_waiting =
                index < plan.count_coordinators() || plan.phases.get_last_phase().is_resident(index) || is_parent;
            let mut tasks = plan.list_children(Some(index)).chain([index]).flat_map(|index| plan.list_tasks(index));
            let end_unix_ms =
                tasks.try_fold(0, |end, task| Some(listing.commits.get(&task)?.modified_unix_ms.max(end)));
            end_unix_ms.filter(|_| !is_waiting)
        };
        let end_unix_ms = (0..plan.count_workers()).map(find_end_unix_ms).collect_vec();
        let (mut latest_generations, mut is_recent) = (vec![0; end_unix_ms.len()], vec![false; end_unix_ms.len()]);
        let mut may_run = vec![false; end_unix_ms.len()];
        for heartbeat in listing.heartbeats.iter().flatten().filter(|heartbeat| heartbeat.secondary_id.is_none()) {
            let index = heartbeat.worker_index as usize;
            latest_generations[index] = heartbeat.generation.max(latest_generations[index]);
            let response_unix_ms = query.call_log.find_response_unix_ms(heartbeat.worker_index, heartbeat.generation);
            may_run[index] |= heartbeat.state != WorkerState::Claimed
                && response_unix_ms.is_none_or(|unix_ms| unix_ms < heartbeat.modified_unix_ms)
                && !must_have_exited(query, heartbeat.modified_unix_ms);
            is_recent[index] |= query.find_recent_progress(heartbeat).is_some();
        }
        let open_indices = end_unix_ms
            .iter()
            .positions(Option::is_none)
            .filter(|&index| may_run[index] || is_recent[index])
            .collect_vec();
        let overdue_count = open_indices.iter().filter(|&&index| !is_recent[index]).count();
        let overdue_fraction = (!open_indices.is_empty()).then(|| overdue_count as f64 / open_indices.len() as f64);
        Self { query, end_unix_ms, latest_generations, overdue_fraction }
    }

    fn classify_heartbeat(&self, heartbeat: &Heartbeat) -> WorkerClass {
        match self.query.find_recent_progress(heartbeat) {
            _ if heartbeat.is_task_call => WorkerClass::TaskCall,
            _ if heartbeat.secondary_id.is_some() => WorkerClass::Secondary,
            _ if self.end_unix_ms[heartbeat.worker_index as usize].is_some() => WorkerClass::Ended,
            Some(progress) if progress.is_stalled => WorkerClass::Stalled,
            Some(_) => WorkerClass::Running,
            None if heartbeat.state == WorkerState::Finished => WorkerClass::Ended,
            None => WorkerClass::Overdue,
        }
    }

    /// A response before `seen_unix_ms`, when the invocation ran, is that of a duplicate.
    fn find_response_unix_ms(&self, worker_index: u32, generation: u32, seen_unix_ms: u64) -> Option<u64> {
        self.query.call_log.find_response_unix_ms(worker_index, generation).filter(|&unix_ms| unix_ms >= seen_unix_ms)
    }

    /// Returns when an invocation that ran at `seen_unix_ms` is known to have ended.
    fn find_end_unix_ms(&self, worker_index: u32, generation: u32, seen_unix_ms: u64) -> Option<u64> {
        let response_unix_ms = self.find_response_unix_ms(worker_index, generation, seen_unix_ms);
        response_unix_ms.into_iter().chain(self.end_unix_ms[worker_index as usize]).min()
    }

    /// Returns the expected seconds that an invocation has run after its heartbeat, and the probability that it runs.
    fn estimate_runtime(&self, heartbeat: &Heartbeat, seen_unix_ms: u64, are_heartbeats_lost: bool) -> (f64, f64) {
        let (query, &Heartbeat { worker_index, generation, .. }) = (self.query, heartbeat);
        let (end_unix_ms, is_replaced, is_recent) = match heartbeat.secondary_id {
            // No supervisor replaces it.
            Some(_) => (self.end_unix_ms[worker_index as usize], true, query.find_recent_progress(heartbeat).is_some()),
            None => (
                self.find_end_unix_ms(worker_index, generation, seen_unix_ms),
                generation < self.latest_generations[worker_index as usize],
                // A replaced worker may have crashed early in a long interval.
                query.is_heartbeat_recent(WorkerProgress::default(), seen_unix_ms),
            ),
        };
        let has_exited = must_have_exited(query, seen_unix_ms) && query.find_recent_progress(heartbeat).is_none();
        let has_responded = heartbeat.secondary_id.is_none()
            && self.find_response_unix_ms(worker_index, generation, seen_unix_ms).is_some();
        let may_be_lost = is_replaced && !is_recent || has_exited && !are_heartbeats_lost;
        let probability = if may_be_lost && !has_responded {
            self.overdue_fraction.unwrap_or(are_heartbeats_lost.into())
        } else {
            1.0
        };
        let now_unix_ms = query.platform.get_unix_ms().min(query.plan.deadline_unix_ms);
        let [age, duration] = [now_unix_ms, end_unix_ms.unwrap_or(now_unix_ms)]
            .map(|unix_ms| Duration::from_millis(unix_ms.saturating_sub(seen_unix_ms)));
        let interval = match heartbeat.state {
            WorkerState::Running(progress) if end_unix_ms.is_none() => {
                progress.lease.get_duration().min(MAX_RENEWAL_INTERVAL)
            }
            _ => compute_heartbeat_interval(query.convert_to_age(seen_unix_ms)),
        };
        let max_duration = get_max_silence(query, seen_unix_ms);
        let seconds = duration.min(max_duration).mul_f64(probability).max(age.min(interval / 2)).as_secs_f64();
        (seconds, if end_unix_ms.is_none() && duration < max_duration { probability } else { 0.0 })
    }

    /// Returns the seconds that a task call has run beyond those that are charged with the `parent` that made it, and the
    /// probability that it runs without that parent.
    fn estimate_orphaned_runtime(
        &self,
        (heartbeat, body): (&Heartbeat, &HeartbeatBody),
        parent: Option<&Heartbeat>,
        are_heartbeats_lost: bool,
    ) -> (f64, f64) {
        let (query, is_running) = (self.query, self.query.find_recent_progress(heartbeat).is_some());
        let (charged_unix_ms, parent_probability) = parent.map_or((0, 0.0), |parent| {
            let (seconds, probability) = match parent.state {
                WorkerState::Running(_) => self.estimate_runtime(parent, parent.modified_unix_ms, are_heartbeats_lost),
                _ => (0.0, 0.0),
            };
            (parent.modified_unix_ms + (seconds * 1e3) as u64, probability)
        });
        let start_unix_ms = query.plan.started_unix_ms + u64::from(body.worker_start_ms);
        // A call writes no last heartbeat, and ends at any time before its next one.
        let last_unix_ms = body.written_unix_ms + ORPHAN_INTERVAL.as_millis() as u64 / 2;
        let end_unix_ms = if is_running { query.platform.get_unix_ms() } else { last_unix_ms };
        let seconds = end_unix_ms.saturating_sub(start_unix_ms.max(charged_unix_ms)) as f64 / 1e3;
        (seconds, if is_running { 1.0 - parent_probability } else { 0.0 })
    }

    /// Returns an estimate for each planned or claimed call without a heartbeat. They are charged within `charged_range`.
    /// If `may_be_starting`, a recent one is marked as starting.
    fn estimate_unrecorded_calls<'b>(
        &self,
        heartbeats: impl Iterator<Item = &'b Heartbeat>,
        charged_range: Range<u64>,
        may_be_starting: bool,
    ) -> impl Iterator<Item = InvocationEstimate> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        let planned_calls =
            (0..self.end_unix_ms.len() as u32).map(|index| ((index, 0), plan.get_invocation_unix_ms(index)));
        let mut call_times = BTreeMap::from_iter(planned_calls);
        for heartbeat in heartbeats.filter(|heartbeat| heartbeat.secondary_id.is_none()) {
            match (heartbeat.state, (heartbeat.worker_index, heartbeat.generation)) {
                (WorkerState::Claimed, key) => call_times.insert(key, heartbeat.modified_unix_ms),
                (_, key) => call_times.remove(&key),
            };
        }
        call_times.into_iter().map(move |((worker_index, generation), call_unix_ms)| {
            let start_unix_ms = call_unix_ms + START_DELAY.as_millis() as u64;
            let end_unix_ms = self.find_end_unix_ms(worker_index, generation, start_unix_ms);
            let exit_age = self
                .query
                .find_unrecorded_exit_age(worker_index, generation)
                .filter(|_| worker_index >= plan.count_coordinators());
            let max_duration =
                exit_age.unwrap_or(Duration::MAX).saturating_sub(self.query.convert_to_age(start_unix_ms));
            let max_duration = max_duration.clamp(MAX_REGISTRATION_DURATION, HEARTBEAT_TIMEOUT);
            let max_unix_ms = (start_unix_ms + max_duration.as_millis() as u64).min(plan.deadline_unix_ms);
            let end_unix_ms = end_unix_ms.unwrap_or(u64::MAX).min(max_unix_ms);
            let seconds =
                end_unix_ms.min(charged_range.end).saturating_sub(start_unix_ms.max(charged_range.start)) as f64 / 1e3;
            let usage = Usage { invocation_count: (seconds > 0.0).into(), ..Usage::default() };
            let is_running = seconds > 0.0
                && end_unix_ms > platform.get_unix_ms()
                && platform.get_time_since(charged_range.end) < START_TIMEOUT;
            let is_starting = may_be_starting && platform.get_time_since(call_unix_ms) < START_TIMEOUT;
            InvocationEstimate {
                worker_index,
                generation,
                start_ms: None,
                weight: 1.0,
                usage: usage.add_scaled(&OVERDUE_USAGE, seconds),
                extrapolated_helper_usage: None,
                running_count: is_running.into(),
                expected_start_unix_ms: is_starting.then_some(start_unix_ms),
            }
        })
    }
}

/// Returns how many of the helpers in `body` have not started, at least: nested ones have heartbeats of the same worker.
fn count_pending_calls(listing: &QueryListing, caller: &Heartbeat, body: &HeartbeatBody) -> u32 {
    let is_helper = |other: &&Heartbeat| {
        (other.worker_index, other.generation) == (caller.worker_index, caller.generation)
            && other.secondary_id.is_some()
            && !other.is_task_call
    };
    let helpers = listing.heartbeats.iter().flatten().filter(is_helper);
    body.due_helper_count - helpers.take(body.due_helper_count as usize).count() as u32
}

/// With an empty `listing`, it sends no request, and charges every planned worker since its launch.
pub async fn take_census(query: &Query, listing: &QueryListing) -> Result<WorkerCensus, CloudError> {
    let (liveness, plan) = (Liveness::new(query, listing), &query.plan);
    let heartbeats = listing.heartbeats.iter().flatten().filter(|heartbeat| heartbeat.state != WorkerState::Claimed);
    let mut workers = heartbeats.map(|heartbeat| (liveness.classify_heartbeat(heartbeat), heartbeat)).collect_vec();
    workers.sort_by_key(|(class, heartbeat)| (*class, heartbeat.generation, heartbeat.worker_index));
    let mut sample = Vec::new();
    for members in workers.chunk_by(|left, right| left.0 == right.0) {
        let sample_size = members.len().min(MAX_SAMPLE_SIZE);
        // The midpoints of equal ranges, so that the coordinators, which run longest, are not overrepresented.
        let indices = (0..sample_size).map(|index| (2 * index + 1) * members.len() / (2 * sample_size));
        sample.extend(indices.map(|index| (members[index], members.len() as f64 / sample_size as f64)));
    }
    let reads = sample.iter().map(|((_, heartbeat), _)| query.read_listed_heartbeat(heartbeat));
    let measure_client_usage = async {
        match listing.heartbeats {
            Some(_) => query.measure_client_usage().await,
            None => Ok((project_client_usage(query, query.get_age()), CallSummary::default())),
        }
    };
    let (bodies, (client_usage, client_calls)) =
        futures::try_join!(try_join_all(reads.collect_vec()), measure_client_usage)?;
    let (mut invocations, mut running_workers) = (Vec::new(), Vec::new());
    let list_bodies = || bodies.iter().flatten().map(|(_, body)| body);
    let is_launch_throttled =
        query.is_launch_throttled.load(Ordering::Relaxed) || list_bodies().any(|body| body.is_launch_throttled);
    let own_unrecorded_unix_ms = match listing.heartbeats {
        Some(_) => query.call_log.get_unrecorded_unix_ms(query.platform.get_unix_ms()),
        None => Some(query.platform.get_unix_ms()),
    };
    let unrecorded_unix_ms =
        list_bodies().map(|body| body.unrecorded_unix_ms).fold(own_unrecorded_unix_ms, Option::max);
    let own_calls = query.call_log.get_summary();
    let failed_unix_ms = list_bodies()
        .map(|body| body.calls)
        .chain([own_calls, client_calls])
        .filter_map(|calls| calls.failed_unix_ms)
        .max();
    let mut unrecorded_seconds = client_calls.unrecorded_duration.as_secs_f64();
    for (((class, heartbeat), weight), body) in sample.into_iter().zip(bodies) {
        let Some((state, body)) = body else { continue };
        let (seconds, probability) = match state {
            WorkerState::Finished => (0.0, 0.0),
            _ if heartbeat.is_task_call => {
                let is_parent = |other: &&Heartbeat| {
                    (other.worker_index, other.generation, other.secondary_id)
                        == (heartbeat.worker_index, heartbeat.generation, None)
                };
                let parent = listing.heartbeats.iter().flatten().find(is_parent);
                liveness.estimate_orphaned_runtime((heartbeat, &body), parent, unrecorded_unix_ms.is_some())
            }
            _ => liveness.estimate_runtime(heartbeat, body.written_unix_ms, unrecorded_unix_ms.is_some()),
        };
        unrecorded_seconds += body.calls.unrecorded_duration.as_secs_f64() * weight;
        let process_count = f64::from(1 + body.running_helper_count);
        let usage_per_second = if class == WorkerClass::Overdue { OVERDUE_USAGE } else { create_usage(1.0, 2, 0) };
        let pending_call_count = count_pending_calls(listing, heartbeat, &body);
        let recorded_usage = body.usage.add_scaled(&estimate_pending_call_usage(pending_call_count), -1.0);
        invocations.push(InvocationEstimate {
            worker_index: heartbeat.worker_index,
            generation: heartbeat.generation,
            start_ms: Some(body.worker_start_ms),
            weight,
            usage: recorded_usage.add_scaled(&usage_per_second, seconds * process_count),
            extrapolated_helper_usage: Some((
                body.written_unix_ms,
                Usage::default().add_scaled(&usage_per_second, seconds * (process_count - 1.0)),
            )),
            running_count: probability * process_count,
            expected_start_unix_ms: None,
        });
        let is_running = probability > 0.5 || heartbeat.is_task_call && query.find_recent_progress(heartbeat).is_some();
        running_workers.extend(is_running.then(|| (heartbeat.clone(), body)));
    }
    // Once the launcher has refused a call, a worker without a heartbeat has probably never started. The next such
    // invocation can tell of itself only after `MAX_REGISTRATION_DURATION`.
    let charged_unix_ms = unrecorded_unix_ms
        .filter(|_| !is_launch_throttled)
        .map_or(0, |unix_ms| query.platform.get_unix_ms().min(unix_ms + MAX_REGISTRATION_DURATION.as_millis() as u64));
    // Calls may still be failing until the next failure would have been reported.
    let recovered_unix_ms = failed_unix_ms.map_or(0, |unix_ms| {
        unix_ms + (MAX_CALL_RETRY_DELAY + compute_renewal_interval(query.convert_to_age(unix_ms))).as_millis() as u64
    });
    let may_be_starting = !is_launch_throttled && own_calls.failed_unix_ms.is_none();
    let charged_range = recovered_unix_ms..charged_unix_ms;
    let calls = liveness.estimate_unrecorded_calls(listing.heartbeats.iter().flatten(), charged_range, may_be_starting);
    // What the responses of such invocations report is charged in any case.
    invocations.extend(calls.inspect(|call| unrecorded_seconds -= call.usage.worker_seconds));
    let has_twin = |(_, heartbeat): &&(_, &Heartbeat)| {
        let is_raced = plan.is_launch_raced && !plan.is_only_worker_raced() && !is_launch_throttled;
        is_raced
            && heartbeat.secondary_id.is_none()
            && heartbeat.generation == 0
            && heartbeat.worker_index < plan.worker_count
    };
    let twin_count = workers.iter().filter(has_twin).count() as f64;
    let other_usage =
        client_usage.add_scaled(&TWIN_USAGE, twin_count).add_scaled(&OVERDUE_USAGE, unrecorded_seconds.max(0.0));
    let parts = invocations.iter().map(|invocation| (invocation.usage, invocation.weight)).chain([(other_usage, 1.0)]);
    let running_count: f64 = invocations.iter().map(|invocation| invocation.running_count * invocation.weight).sum();
    let census = WorkerCensus {
        running_worker_count: running_count.round() as u32,
        usage: Usage::sum_scaled(&parts.collect_vec()),
        running_workers,
        invocations,
    };
    if listing.heartbeats.is_some() {
        *query.last_census.lock() = Some((census.clone(), Instant::now()));
    }
    Ok(census)
}
