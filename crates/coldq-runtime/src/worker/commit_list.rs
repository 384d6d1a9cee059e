//! Tells the tasks of a wide stage which of their producers have committed, with one GET.
//!
//! Each task would otherwise repeat a LIST of every shard: 21,000 for one round of 512 tasks and 41 shards. Instead each
//! coordinator polls the shards, and overwrites its own copy of a [`CommitList`].
//!
//! Invariant: a list names only commits that its writer has seen, and those never change. So any version of any copy is
//! true, and a task that finds no recent one polls the shards itself.

use std::time::Duration;

use bytes::Bytes;
use coldq_aws::CloudError;
use futures::channel::mpsc::unbounded;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tokio::time::{Instant, sleep, timeout};

use super::context::Worker;
use super::readiness::FoundCommit;
use crate::failure_detector::compute_congestion_margin;
use crate::plan::{CommitList, InputSource, Phase, TaskId, decode_blob, encode_blob};

/// An unchanged list is written again after this time, or after a tenth of the query's age.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(700);
/// A list is stale after this many refresh intervals.
const MAX_MISSED_REFRESH_COUNT: u32 = 3;
/// The pause between two writes while all tasks are missing. It shrinks with their fraction.
const MAX_WRITE_PAUSE: Duration = Duration::from_millis(200);

impl Worker {
    /// Runs on a coordinator, and returns when the lists of all phases are complete.
    pub async fn publish_commit_lists(&self) {
        let plan = &self.query.plan;
        let first_phase = plan.get_phase(0);
        let later_phases = stream::unfold(first_phase, async |phase: &Phase| {
            self.commits.wait_for_commit(phase.has_decision().then(|| phase.get_last_task())?).await;
            plan.phases.find_next_phase(phase.get_last_task()).map(|next_phase| (next_phase, next_phase))
        });
        let phases = stream::iter([first_phase]).chain(later_phases);
        let stages = phases.flat_map(|phase| {
            stream::iter(plan.list_published_stages(phase).map(|index| (phase.get_last_task(), index)).collect_vec())
        });
        let publications = stages.boxed().for_each_concurrent(None, async |(last_task, stage_index)| {
            if let Err(error) = self.publish_commit_list(last_task, stage_index).await {
                tracing::warn!(%error, stage_index, "cannot publish a commit list");
            }
        });
        publications.boxed().await;
    }

    async fn publish_commit_list(&self, last_task: TaskId, stage_index: u32) -> Result<(), CloudError> {
        let (location, (sender, receiver)) = (self.query.plan.locate_commit_list(stage_index, self.index), unbounded());
        let write_lists = async {
            let mut new_commits = receiver.ready_chunks(self.query.plan.get_stage(stage_index).task_count as usize);
            loop {
                timeout(self.get_refresh_interval(), new_commits.next()).await.ok();
                let list = self.create_commit_list(stage_index);
                self.query.scratch.write_object(&location, vec![encode_blob(&list)]).await?;
                match list.count_missing_commits() {
                    0 => return Ok(()),
                    missing_count => sleep(MAX_WRITE_PAUSE * missing_count / list.sizes.len() as u32).await,
                }
            }
        };
        futures::try_join!(self.poll_stage_commits(last_task, stage_index, sender), write_lists).map(drop)
    }

    fn get_refresh_interval(&self) -> Duration {
        MIN_REFRESH_INTERVAL.max(self.query.get_age() / 10)
    }

    pub fn create_commit_list(&self, stage_index: u32) -> CommitList {
        let task_indices = 0..self.query.plan.get_stage(stage_index).task_count;
        let sizes = task_indices.map(|task_index| self.commits.get_commit_size(TaskId { stage_index, task_index }));
        CommitList { stage_index, sizes: sizes.collect(), created_unix_ms: self.query.platform.get_unix_ms() }
    }

    /// Records the commits of the producers of `source`.
    pub fn insert_commit_list(&self, list: &CommitList, source: &InputSource) {
        let &CommitList { stage_index, ref sizes, created_unix_ms } = list;
        self.commits.insert_commits(source.producers.iter().filter_map(|&task_index| {
            let commit = FoundCommit {
                size: sizes[task_index as usize]?,
                modified_unix_ms: created_unix_ms,
                head: Bytes::new(),
            };
            Some((TaskId { stage_index, task_index }, commit))
        }));
        let mut list_times = self.commits.list_times.lock();
        let latest_unix_ms = list_times.entry(stage_index).or_default();
        *latest_unix_ms = created_unix_ms.max(*latest_unix_ms);
    }

    /// Reads a random copy. A damaged read counts as a missing list.
    pub async fn read_commit_list(&self, source: &InputSource) -> Result<(), CloudError> {
        let (platform, plan) = (&self.query.platform, &self.query.plan);
        let copy_index = platform.draw_random_bits() as u32 % plan.count_coordinators();
        let object = platform.find_object(&plan.locate_commit_list(source.stage_index, copy_index), None).await?;
        if let Some(list) = object.and_then(|object| decode_blob(&object.body).ok()) {
            self.insert_commit_list(&list, source);
        }
        Ok(())
    }

    /// Returns true if a task that has polled the stage's list since `started_at` should no longer rely on it.
    pub fn is_commit_list_stale(&self, stage_index: u32, started_at: Instant) -> bool {
        let created_unix_ms = self.commits.list_times.lock().get(&stage_index).copied().unwrap_or(0);
        let age = self.query.platform.get_time_since(created_unix_ms).min(started_at.elapsed());
        age > self.get_refresh_interval() * MAX_MISSED_REFRESH_COUNT + compute_congestion_margin(&self.query.platform)
    }
}
