//! A running query's progress: commits from LISTs of its shards, and usage from a sample of heartbeats.

use std::collections::BTreeMap;

use coldq_aws::CloudError;
use coldq_protocol::Usage;
use futures::future::try_join_all;

use super::supervision::SupervisedQuery;
use crate::RuntimeError;
use crate::plan::TaskId;
use crate::worker_census::take_census;

#[derive(Debug, Clone, Default)]
pub struct QueryProgress {
    pub stages: Vec<StageProgress>,
    pub worker_count: u32,
    /// Estimated from a sample, as is `usage`.
    pub running_worker_count: u32,
    pub usage: Usage,
}

#[derive(Debug, Clone)]
pub struct StageProgress {
    pub label: String,
    pub task_count: u32,
    pub committed_count: u32,
}

/// The most commits seen in each shard, by the shard's first task.
#[derive(Default)]
pub struct CommitCounts(BTreeMap<TaskId, u32>);

impl CommitCounts {
    fn count_commits(&self, stage_index: u32) -> u32 {
        self.0.iter().filter(|(task, _)| task.stage_index == stage_index).map(|(_, count)| count).sum()
    }
}

impl SupervisedQuery {
    /// Takes a census of the workers, and sends one LIST for each unfinished shard of the stages that can be running.
    pub async fn read_progress(&self) -> Result<QueryProgress, RuntimeError> {
        self.query.update_plan().await;
        let decisions = self.query.plan.phases.list_phases().skip(1).map(|phase| phase.first_stage_index - 1);
        self.commit_counts.lock().0.extend(decisions.map(|stage_index| (TaskId { stage_index, task_index: 0 }, 1)));
        let lists = try_join_all(self.list_open_shards().into_iter().map(|first_task| self.count_shard(first_task)));
        let (estimate, _) = futures::try_join!(take_census(&self.query), lists)?;
        let counts = self.commit_counts.lock();
        let stages =
            (0..).zip(self.query.plan.list_visible_stages()).map(|(stage_index, (label, stage))| StageProgress {
                label: label.to_owned(),
                task_count: stage.task_count,
                committed_count: counts.count_commits(stage_index),
            });
        Ok(QueryProgress {
            stages: stages.collect(),
            worker_count: self.query.plan.get_width(),
            running_worker_count: estimate.running_worker_count,
            usage: estimate.usage,
        })
    }

    fn list_open_shards(&self) -> Vec<TaskId> {
        let (plan, counts) = (&self.query.plan, self.commit_counts.lock());
        let has_started = |index| counts.count_commits(index) > 0 || plan.get_stage(index).task_count == 0;
        let mut shards = Vec::new();
        for (stage_index, stage) in
            plan.list_stages().take(plan.phases.get_last_phase().get_last_task().stage_index as usize)
        {
            if stage.inputs.iter().all(|input| has_started(input.stage_index)) {
                let first_tasks = (0..stage.task_count).step_by(stage.shard_size as usize);
                shards.extend(first_tasks.map(|task_index| TaskId { stage_index, task_index }).filter(|task| {
                    counts.0.get(task).copied().unwrap_or(0) < stage.shard_size.min(stage.task_count - task.task_index)
                }));
            }
        }
        shards
    }

    async fn count_shard(&self, first_task: TaskId) -> Result<(), CloudError> {
        let commits = self.query.platform.list_objects(&self.query.plan.locate_shard(first_task)).await?;
        let mut counts = self.commit_counts.lock();
        let count = counts.0.entry(first_task).or_default();
        *count = (commits.len() as u32).max(*count);
        Ok(())
    }
}
