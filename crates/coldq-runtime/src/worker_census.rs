//! Estimates a running query's usage: it lists the heartbeats of all workers and generations, and reads a sample.
//!
//! An overloaded store delays heartbeats, so a late one does not show that a worker has ended. Only its commits do.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::{CloudError, ObjectLocation, ObjectSummary};
use coldq_protocol::Usage;
use futures::future::try_join_all;
use itertools::Itertools;

use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::{HEARTBEAT_TIMEOUT, Heartbeat, HeartbeatBody, WorkerProgress, WorkerState};
use crate::plan::TaskId;
use crate::platform::find_median;
use crate::query::Query;
use crate::usage_ledger::{create_usage, project_client_usage};

/// For each [`WorkerClass`].
const MAX_SAMPLE_SIZE: usize = 32;
/// One second of a worker whose heartbeat is overdue, with its polls and its share of heartbeats and LISTs.
const OVERDUE_USAGE: Usage = create_usage(1.0, 2, 1);
/// A call and a median cold start, which are not billed.
pub const START_DELAY: Duration = Duration::from_millis(300);

/// Each class is sampled separately, so that a few workers that outlast all others are not missed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum WorkerClass {
    Stalled,
    Running,
    /// Has work left, and no recent heartbeat.
    Overdue,
    Ended,
}

#[derive(Debug, Clone, Default)]
pub struct WorkerCensus {
    /// With helpers and replaced workers.
    pub running_worker_count: u32,
    pub usage: Usage,
    /// The sampled workers that are running.
    pub running_workers: Vec<(Heartbeat, HeartbeatBody)>,
}

impl WorkerCensus {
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
#[derive(Default)]
pub struct QueryListing {
    heartbeats: Vec<Heartbeat>,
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
        (plan.list_heartbeat_prefixes().collect_vec(), plan.list_commit_prefixes().collect_vec());
    let (heartbeats, commits, ()) = futures::join!(
        try_join_all(heartbeat_prefixes.iter().map(|prefix| query.list_heartbeats_under(prefix))),
        list_commits(query, &commit_prefixes),
        query.update_plan(),
    );
    let (worker_count, stage_count) = (plan.count_workers(), plan.list_stages().count() as u32);
    Ok(QueryListing {
        heartbeats: heartbeats?
            .into_iter()
            .flatten()
            .filter(|heartbeat| heartbeat.worker_index < worker_count)
            .collect(),
        commits: commits?.into_iter().filter(|(task, _)| task.stage_index < stage_count).collect(),
    })
}

/// What a listing shows about the time for which invocations have run since their last heartbeat.
struct Liveness<'a> {
    query: &'a Query,
    /// For each worker, when its last task or that of a child was committed.
    end_unix_ms: Vec<Option<u64>>,
    latest_generations: Vec<u32>,
    /// The fraction of the workers with work left that have no recent heartbeat. A silent worker that has been replaced
    /// is taken to run with this probability: it is lost if the others' heartbeats arrive, and only delayed if none do.
    overdue_fraction: f64,
    /// The same among those that have stored a heartbeat. A worker whose first one is overdue is taken to run with this
    /// probability: if the others' heartbeats arrive, the launcher has refused a call of some process. This applies only to a
    /// process that may not know of a refusal.
    started_overdue_fraction: f64,
}

impl<'a> Liveness<'a> {
    fn new(query: &'a Query, listing: &QueryListing) -> Self {
        let plan = &query.plan;
        let find_end_unix_ms = |index| {
            let is_waiting = index < plan.count_coordinators() || plan.phases.get_last_phase().is_resident(index);
            let mut tasks = plan.list_children(Some(index)).chain([index]).flat_map(|index| plan.list_tasks(index));
            let end_unix_ms =
                tasks.try_fold(0, |end, task| Some(listing.commits.get(&task)?.modified_unix_ms.max(end)));
            end_unix_ms.filter(|_| !is_waiting)
        };
        let end_unix_ms = (0..plan.count_workers()).map(find_end_unix_ms).collect_vec();
        let (mut latest_generations, mut is_recent) = (vec![0; end_unix_ms.len()], vec![false; end_unix_ms.len()]);
        let mut has_started = vec![false; end_unix_ms.len()];
        for heartbeat in &listing.heartbeats {
            let index = heartbeat.worker_index as usize;
            latest_generations[index] = heartbeat.generation.max(latest_generations[index]);
            has_started[index] |= heartbeat.state != WorkerState::Claimed;
            is_recent[index] |= query.find_recent_progress(heartbeat).is_some();
        }
        let open_indices = end_unix_ms.iter().positions(Option::is_none).collect_vec();
        let overdue_count = open_indices.iter().filter(|&&index| !is_recent[index]).count();
        let overdue_fraction = overdue_count as f64 / open_indices.len() as f64;
        let started_count = open_indices.iter().filter(|&&index| has_started[index]).count();
        let recent_count = open_indices.len() - overdue_count;
        let started_overdue_fraction = 1.0 - recent_count as f64 / started_count.max(1) as f64;
        Self { query, end_unix_ms, latest_generations, overdue_fraction, started_overdue_fraction }
    }

    fn classify_heartbeat(&self, heartbeat: &Heartbeat) -> WorkerClass {
        match self.query.find_recent_progress(heartbeat) {
            _ if self.end_unix_ms[heartbeat.worker_index as usize].is_some() => WorkerClass::Ended,
            Some(progress) if progress.is_stalled => WorkerClass::Stalled,
            Some(_) => WorkerClass::Running,
            None if heartbeat.state == WorkerState::Finished => WorkerClass::Ended,
            None => WorkerClass::Overdue,
        }
    }

    /// Returns the expected seconds that an invocation has run after `seen_unix_ms`, and the probability that it runs.
    fn estimate_runtime(&self, worker_index: u32, generation: u32, seen_unix_ms: u64, is_recent: bool) -> (f64, f64) {
        let (query, end_unix_ms) = (self.query, self.end_unix_ms[worker_index as usize]);
        let is_replaced = generation < self.latest_generations[worker_index as usize];
        let probability = if is_replaced && !is_recent { self.overdue_fraction } else { 1.0 };
        let now_unix_ms = query.platform.get_unix_ms().min(query.plan.deadline_unix_ms);
        let [age, duration] = [now_unix_ms, end_unix_ms.unwrap_or(now_unix_ms)]
            .map(|unix_ms| Duration::from_millis(unix_ms.saturating_sub(seen_unix_ms)));
        let interval = query.find_heartbeat_interval(seen_unix_ms);
        let max_duration = interval + HEARTBEAT_TIMEOUT;
        let seconds = duration.min(max_duration).mul_f64(probability).max(age.min(interval / 2)).as_secs_f64();
        (seconds, if end_unix_ms.is_none() && duration < max_duration { probability } else { 0.0 })
    }

    /// Returns the same for each invocation that has yet to store a heartbeat.
    fn list_unreported_runtimes(&self, heartbeats: &[Heartbeat]) -> impl Iterator<Item = (f64, f64)> {
        let planned_calls =
            (0..self.end_unix_ms.len() as u32).map(|index| ((index, 0), self.query.plan.get_invocation_unix_ms(index)));
        let mut call_times = BTreeMap::from_iter(planned_calls);
        for heartbeat in heartbeats {
            match (heartbeat.state, (heartbeat.worker_index, heartbeat.generation)) {
                (WorkerState::Claimed, key) => call_times.insert(key, heartbeat.modified_unix_ms),
                (_, key) => call_times.remove(&key),
            };
        }
        // The launching client knows its own refusals, and workers report theirs in their heartbeats.
        let knows_refusals = self.query.is_launching_client.load(Ordering::Relaxed);
        call_times.into_iter().map(move |((worker_index, generation), call_unix_ms)| {
            let (seconds, probability) =
                self.estimate_runtime(worker_index, generation, call_unix_ms + START_DELAY.as_millis() as u64, false);
            let is_overdue = self.query.platform.get_time_since(call_unix_ms) > START_TIMEOUT;
            let weight = if is_overdue && !knows_refusals { self.started_overdue_fraction } else { 1.0 };
            (seconds * weight, probability * weight)
        })
    }
}

/// With an empty `listing`, it sends no request, and charges every planned worker since its launch.
pub async fn take_census(query: &Query, listing: &QueryListing) -> Result<WorkerCensus, CloudError> {
    let liveness = Liveness::new(query, listing);
    let heartbeats = listing.heartbeats.iter().filter(|heartbeat| heartbeat.state != WorkerState::Claimed);
    let mut workers = heartbeats.map(|heartbeat| (liveness.classify_heartbeat(heartbeat), heartbeat)).collect_vec();
    workers.sort_by_key(|(class, heartbeat)| (*class, heartbeat.generation, heartbeat.worker_index));
    let mut sample = Vec::new();
    for members in workers.chunk_by(|left, right| left.0 == right.0) {
        let sample_size = members.len().min(MAX_SAMPLE_SIZE);
        // The midpoints of equal ranges, so that the coordinators, which run longest, are not overrepresented.
        let indices = (0..sample_size).map(|index| (2 * index + 1) * members.len() / (2 * sample_size));
        sample.extend(indices.map(|index| (members[index], members.len() as f64 / sample_size as f64)));
    }
    let reads =
        sample.iter().map(|((_, heartbeat), _)| query.read_heartbeat(heartbeat.worker_index, heartbeat.generation));
    let bodies = try_join_all(reads.collect_vec()).await?;
    let (mut parts, mut running_workers) = (vec![(project_client_usage(query, query.get_age()), 1.0)], Vec::new());
    let (mut running_count, mut is_launch_throttled) = (0.0, query.is_launch_throttled.load(Ordering::Relaxed));
    for (((class, heartbeat), weight), body) in sample.into_iter().zip(bodies) {
        let Some((state, body)) = body else { continue };
        is_launch_throttled |= body.is_launch_throttled;
        // Both invocations of a raced only worker run its task, and overwrite one heartbeat.
        let has_twin = query.plan.is_only_worker_raced() && heartbeat.generation == 0 && !is_launch_throttled;
        let invocation_count = if has_twin { 2.0 } else { 1.0 };
        parts.push((body.usage, weight * invocation_count));
        if state != WorkerState::Finished {
            // A replaced worker may have crashed early in a long interval.
            let is_recent = query.is_heartbeat_recent(WorkerProgress::default(), body.written_unix_ms);
            let (worker_seconds, probability) = liveness.estimate_runtime(
                heartbeat.worker_index,
                heartbeat.generation,
                body.written_unix_ms,
                is_recent,
            );
            let weight = weight * f64::from(1 + body.running_helper_count);
            parts.push((
                if class == WorkerClass::Overdue { OVERDUE_USAGE } else { create_usage(1.0, 0, 0) },
                worker_seconds * weight * invocation_count,
            ));
            running_count += weight * probability;
            running_workers.extend((probability > 0.5).then(|| (heartbeat.clone(), body)));
        }
    }
    // Once the launcher has refused a call, a worker without a heartbeat has probably never started.
    for (worker_seconds, probability) in
        liveness.list_unreported_runtimes(&listing.heartbeats).filter(|_| !is_launch_throttled)
    {
        parts.extend([(OVERDUE_USAGE, worker_seconds), (Usage { invocation_count: 1, ..Usage::default() }, 1.0)]);
        running_count += if worker_seconds > 0.0 { probability } else { 0.0 };
    }
    Ok(WorkerCensus {
        running_worker_count: running_count.round() as u32,
        usage: Usage::sum_scaled(&parts),
        running_workers,
    })
}
