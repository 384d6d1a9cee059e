//! How many of the other tasks of a stage have committed.

use super::context::Worker;
use crate::commit_object::COMMITTER_LENGTH;
use crate::plan::TaskId;
use crate::worker_census::list_commits;

impl Worker {
    /// Returns the committed fraction of the peers in the shard of a random one. `task` must have a peer. Only
    /// the stage's last wave counts.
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
        let first_index = peer.task_index.min(last_full_index) / stage.shard_size * stage.shard_size;
        let commits =
            list_commits(query, &[plan.locate_shard(TaskId { task_index: first_index, ..task })]).await.ok()?;
        let indices = first_index..stage.task_count.min(first_index + stage.shard_size);
        let peer_count = indices.len() - usize::from(indices.contains(&task.task_index));
        let wave_count = f64::from(stage.task_count) / f64::from(plan.count_last_wave(task.stage_index));
        (peer_count > 0).then(|| (1.0 - (1.0 - commits.len() as f64 / peer_count as f64) * wave_count).clamp(0.0, 1.0))
    }
}
