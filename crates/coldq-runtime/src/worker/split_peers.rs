//! How many of the other tasks of a stage have committed, and whether the other workers are slow.

use std::convert::Infallible;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use super::context::Worker;
use crate::commit_object::COMMITTER_LENGTH;
use crate::heartbeat::{MIN_LEASE, WorkerState};
use crate::plan::TaskId;
use crate::worker_census::list_commits;

/// With fewer siblings, the workers that the client has launched are added to the sample.
const MIN_SIBLING_COUNT: usize = 4;

impl Worker {
    /// Returns true if this worker and most of its peers are slow. Another invocation would then be slow too.
    pub fn is_slowdown_shared(&self) -> bool {
        self.query.progress.lock().is_slow && self.are_peers_slow.load(Ordering::Relaxed)
    }

    /// Sends requests only while this worker is slow.
    pub async fn watch_peer_speeds(&self) -> Infallible {
        let mut slow_since = Instant::now();
        loop {
            sleep(MIN_LEASE + slow_since.elapsed() / 4).await;
            if self.query.progress.lock().is_slow {
                self.check_are_peers_slow().await;
            } else {
                slow_since = Instant::now();
            }
        }
    }

    /// Returns true once two thirds of a sample of workers have been found slow.
    pub async fn check_are_peers_slow(&self) -> bool {
        if !self.are_peers_slow.load(Ordering::Relaxed) {
            let parent_index = self.query.plan.find_parent(self.index);
            let mut flags = self.list_slowness_flags(parent_index).await;
            if flags.len() < MIN_SIBLING_COUNT && parent_index.is_some() {
                flags.extend(self.list_slowness_flags(None).await);
            }
            let slow_count = flags.iter().filter(|&&is_slow| is_slow).count();
            self.are_peers_slow.fetch_or(slow_count >= 2 && 3 * slow_count > 2 * flags.len(), Ordering::Relaxed);
        }
        self.are_peers_slow.load(Ordering::Relaxed)
    }

    /// Returns [`crate::heartbeat::WorkerProgress::is_slow`] of the other children of `parent_index`.
    async fn list_slowness_flags(&self, parent_index: Option<u32>) -> Vec<bool> {
        let heartbeats = self.query.list_heartbeats(parent_index, None).await.unwrap_or_default();
        let flags = heartbeats.iter().filter_map(|heartbeat| match heartbeat.state {
            _ if heartbeat.worker_index == self.index => None,
            WorkerState::Running(progress) => Some(progress.is_slow),
            // Otherwise the slow workers would be the majority once the fast ones have exited.
            WorkerState::Finished => Some(false),
            WorkerState::Claimed => None,
        });
        flags.collect()
    }

    /// Returns the committed fraction of the peers in two shards: that of a random one, and the last, whose tasks start
    /// latest. `task` must have a peer. Only the stage's last wave counts.
    ///
    /// Most tasks do not lag, and learn that from a GET, which costs a twelfth of a LIST. So if `should_probe`, the result
    /// is `None` unless that peer has committed.
    pub async fn measure_committed_fraction(&self, task: TaskId, should_probe: bool) -> Option<f64> {
        let (query, plan) = (&self.query, &self.query.plan);
        let stage = plan.get_stage(task.stage_index);
        let offset = 1 + query.platform.draw_random_bits() as u32 % (stage.task_count - 1);
        let peer = TaskId { task_index: (task.task_index + offset) % stage.task_count, ..task };
        if should_probe && self.commits.get_commit_size(peer).is_none() {
            query.platform.find_object(&plan.locate_commit(peer), Some(0..COMMITTER_LENGTH)).await.ok()??;
        }
        // The last shard may have too few tasks to be a sample.
        let last_full_index = (stage.task_count / stage.shard_size).max(1) * stage.shard_size - 1;
        let first_indices = [peer.task_index.min(last_full_index), last_full_index]
            .map(|task_index| task_index / stage.shard_size * stage.shard_size);
        let measurements = first_indices.into_iter().dedup().map(|index| self.measure_shard(task, index));
        let fractions: Vec<f64> = join_all(measurements).await.into_iter().collect::<Option<_>>()?;
        Some(fractions.iter().sum::<f64>() / fractions.len() as f64)
    }

    /// Returns the committed fraction of the peers of `task` in the shard that starts at `first_index`.
    async fn measure_shard(&self, task: TaskId, first_index: u32) -> Option<f64> {
        let (query, plan) = (&self.query, &self.query.plan);
        let stage = plan.get_stage(task.stage_index);
        let commits =
            list_commits(query, &[plan.locate_shard(TaskId { task_index: first_index, ..task })]).await.ok()?;
        let indices = first_index..stage.task_count.min(first_index + stage.shard_size);
        let peer_count = indices.len() - usize::from(indices.contains(&task.task_index));
        let wave_count = f64::from(stage.task_count) / f64::from(plan.count_last_wave(task.stage_index));
        (peer_count > 0).then(|| (1.0 - (1.0 - commits.len() as f64 / peer_count as f64) * wave_count).clamp(0.0, 1.0))
    }
}
