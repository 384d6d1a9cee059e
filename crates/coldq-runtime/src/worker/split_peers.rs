//! When the other tasks of a stage have ended or will end, from their heartbeats and commits.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;

use super::context::Worker;
use crate::heartbeat::{Heartbeat, WorkerProgress, WorkerState};
use crate::plan::TaskId;
use crate::worker_census::list_commits;

/// With fewer siblings in its stage, a worker also reads the heartbeats of another parent's children.
const MIN_PEER_COUNT: usize = 8;
/// The peers in further shards of commits are left out.
const MAX_LISTED_SHARD_COUNT: usize = 3;
/// A task that is not committed needs at least this long, whatever it has predicted.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(100);

/// Other workers of the same stage.
#[derive(Debug, Clone, Default)]
pub struct Peers {
    /// Ascending. An unknown one is `Duration::MAX`.
    pub end_ages: Vec<Duration>,
    /// True if a quarter of them have waited for a core.
    pub are_contended: bool,
    pub listed_age: Duration,
}

impl Peers {
    /// A LIST confirms a lag, so this errs toward one: all peers are taken to end with the earliest of `samples`.
    pub fn from_samples(samples: &[WorkerProgress], listed_age: Duration) -> Self {
        let end_age = samples.iter().filter_map(|progress| progress.end_age).min();
        Self {
            end_ages: end_age.map_or_else(Vec::new, |end_age| vec![end_age; MIN_PEER_COUNT]),
            are_contended: samples.iter().all(|progress| progress.is_contended),
            listed_age,
        }
    }
}

impl Worker {
    /// Most tasks do not lag, and learn that from GETs, which cost a twelfth of a LIST.
    pub async fn sample_peer(&self, task: TaskId) -> WorkerProgress {
        let (query, task_count) = (&self.query, self.query.plan.get_stage(task.stage_index).task_count);
        let offset = 1 + query.platform.draw_random_bits() as u32 % (task_count - 1);
        let owner_index = query.plan.get_owner(TaskId { task_index: (task.task_index + offset) % task_count, ..task });
        match query.read_heartbeat(owner_index, 0).await {
            Ok(Some((WorkerState::Running(progress), body)))
                if query.is_heartbeat_recent(progress, body.written_unix_ms) =>
            {
                progress
            }
            Ok(Some((_, body))) => {
                WorkerProgress { end_age: Some(query.convert_to_age(body.written_unix_ms)), ..Default::default() }
            }
            _ => WorkerProgress::default(),
        }
    }

    /// Never returns if this worker has been replaced, since its replacement splits the task.
    pub async fn list_peers(&self, task: TaskId) -> Option<Peers> {
        let (query, plan) = (&self.query, &self.query.plan);
        let first_owner_index = plan.get_owner(TaskId { task_index: 0, ..task });
        let owner_indices = first_owner_index..first_owner_index + plan.get_stage(task.stage_index).task_count;
        let mut child_counts: BTreeMap<Option<u32>, usize> = BTreeMap::new();
        owner_indices.clone().for_each(|index| *child_counts.entry(plan.find_parent(index)).or_default() += 1);
        let own_parent = plan.find_parent(self.index);
        let has_few_siblings = child_counts.remove(&own_parent) <= Some(MIN_PEER_COUNT);
        let other_parent = child_counts.into_iter().max_by_key(|&(_, count)| count).filter(|_| has_few_siblings);
        let parents = other_parent.map(|(parent, _)| parent).into_iter().chain([own_parent]);
        let parents = parents.collect_vec();
        let get_task = |worker_index| TaskId { task_index: worker_index - first_owner_index, ..task };
        let peer_indices = owner_indices.clone().filter(|&index| parents.contains(&plan.find_parent(index)));
        let shards = peer_indices
            .map(|index| plan.locate_shard(get_task(index)))
            .dedup()
            .take(MAX_LISTED_SHARD_COUNT)
            .collect_vec();
        let lists = try_join_all(parents.into_iter().map(|parent| query.list_heartbeats(parent, None)));
        let (heartbeats, commits) = futures::try_join!(lists, list_commits(query, &shards)).ok()?;
        let mut heartbeats = heartbeats.concat();
        if heartbeats
            .iter()
            .any(|heartbeat| heartbeat.worker_index == self.index && heartbeat.generation > self.generation)
        {
            return pending().await;
        }
        heartbeats.retain(|heartbeat| {
            heartbeat.worker_index != self.index
                && owner_indices.contains(&heartbeat.worker_index)
                && shards.contains(&plan.locate_shard(get_task(heartbeat.worker_index)))
        });
        heartbeats.sort_by_key(|heartbeat| heartbeat.generation);
        let latest = BTreeMap::from_iter(heartbeats.iter().map(|heartbeat| (heartbeat.worker_index, heartbeat)));
        // Heartbeats do not show an end: a worker exits without a last one, and an overloaded store silences it too.
        let get_end_age = |heartbeat: &Heartbeat| match commits.get(&get_task(heartbeat.worker_index)) {
            Some(commit) => {
                // S3 truncates its timestamps to whole seconds.
                let [earliest_age, latest_age] =
                    [0, 999].map(|ms| query.convert_to_age(commit.modified_unix_ms + ms).min(query.get_age()));
                let WorkerState::Running(progress) = heartbeat.state else { return Some(latest_age) };
                Some(progress.end_age.map_or(latest_age, |end_age| end_age.min(latest_age).max(earliest_age)))
            }
            None => Some(query.find_recent_progress(heartbeat)?.end_age?.max(query.get_age() + MIN_REMAINING_TIME)),
        };
        let is_contended = |state| matches!(state, WorkerState::Running(progress) if progress.is_contended);
        let contended_count = latest.values().filter(|heartbeat| is_contended(heartbeat.state)).count();
        let end_ages = latest.values().map(|heartbeat| get_end_age(heartbeat).unwrap_or(Duration::MAX));
        Some(Peers {
            end_ages: end_ages.sorted().collect(),
            are_contended: contended_count * 4 >= latest.len(),
            ..Peers::default()
        })
    }
}
