//! Who owns the tasks of a phase that cannot all run at once.
//!
//! The workers in the first slots of such a phase are its parents. Each owns every `parent_count`-th task of each stage,
//! so that all get equal shares of every part of a table. A phase has waves from its start if a stage exceeds the query's
//! concurrency limit, or if the previous phase had them. Any other changes to waves when the launcher refuses its workers.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::{MAX_COORDINATOR_COUNT, Phase, StagePlan, TaskId};

/// The client invokes 125 such parents in 0.5 s, and each fills its window in 0.2 s.
const RUNNING_TASKS_PER_PARENT: u32 = 16;
/// In a phase of at most this many slots, every refused worker is invoked again.
const MAX_NARROW_SLOT_COUNT: u32 = 8;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Waves {
    pub parent_count: u32,
    /// The most tasks that all parents together run at once.
    running_task_count: u32,
    /// True if only the parents are launched.
    pub is_planned: bool,
    /// The first worker that the launcher has refused, once this process knows it.
    #[serde(skip)]
    refused_worker_index: OnceLock<u32>,
    /// Cancelled at the same time.
    #[serde(skip)]
    pub throttled: CancellationToken,
}

impl Waves {
    /// `slot_count` workers would run `stages` in one wave.
    pub(super) fn new(stages: &[StagePlan], slot_count: u32, concurrency_limit: u32, follows_waves: bool) -> Self {
        let width = stages.iter().map(|stage| stage.task_count).fold(1, u32::max);
        let is_planned = follows_waves || width > concurrency_limit;
        let running_task_count = width.max(MAX_COORDINATOR_COUNT).min(concurrency_limit);
        let parent_count = match slot_count {
            ..=MAX_NARROW_SLOT_COUNT if !is_planned => slot_count,
            _ => (running_task_count.div_ceil(RUNNING_TASKS_PER_PARENT))
                .max(MAX_COORDINATOR_COUNT.min(running_task_count)),
        };
        let (refused_worker_index, throttled) = Default::default();
        Self { parent_count, running_task_count, is_planned, refused_worker_index, throttled }
    }

    pub fn record_refusal(&self, worker_index: u32) {
        self.refused_worker_index.get_or_init(|| worker_index);
        self.throttled.cancel();
    }

    /// Returns true if a worker's call probably followed the first refusal.
    pub fn follows_refusal(&self, worker_index: u32) -> bool {
        self.refused_worker_index.get().is_some_and(|&refused_index| worker_index >= refused_index)
    }
}

/// Returns `0..count` in an order of which every prefix is spread over the whole range, starting at `first_index`.
fn spread_indices(count: u32, first_index: u32) -> impl Iterator<Item = u32> {
    let padded_count = count.next_power_of_two();
    let offsets = (0..padded_count).map(move |index| index.reverse_bits().unbounded_shr(32 - padded_count.ilog2()));
    offsets.filter(move |&offset| offset < count).map(move |offset| (first_index + offset) % count)
}

impl Phase {
    pub fn has_waves(&self) -> bool {
        self.waves.is_planned || self.waves.throttled.is_cancelled()
    }

    pub fn may_change_to_waves(&self) -> bool {
        !self.has_waves() && self.workers.clone().next_back().is_some_and(|index| self.is_optional_worker(index))
    }

    /// Returns `None` for a worker that is not needed if the phase has waves.
    pub fn find_parent_slot(&self, worker_index: u32) -> Option<u32> {
        self.find_slot(worker_index).filter(|&slot| slot < self.waves.parent_count)
    }

    /// Returns true if the parents can run the tasks of a worker that the launcher refuses.
    pub fn is_optional_worker(&self, worker_index: u32) -> bool {
        worker_index >= MAX_COORDINATOR_COUNT && self.find_parent_slot(worker_index).is_none()
    }

    /// Returns the share of the concurrency limit of the parent in `slot`, including the task that it runs itself.
    pub fn count_running_tasks(&self, slot: u32) -> u32 {
        self.waves.running_task_count.saturating_sub(slot).div_ceil(self.waves.parent_count).max(1)
    }

    fn get_planned_slot(&self, task: TaskId) -> u32 {
        self.stages[(task.stage_index - self.first_stage_index) as usize].first_slot + task.task_index
    }

    /// Returns the worker that was launched for `task`, unless only the parents were.
    pub fn find_planned_worker(&self, task: TaskId) -> Option<u32> {
        (!self.waves.is_planned).then(|| self.get_worker(self.get_planned_slot(task)))
    }

    pub(super) fn get_owner(&self, task: TaskId) -> u32 {
        let slot = self.get_planned_slot(task);
        self.get_worker(if self.has_waves() { slot % self.waves.parent_count } else { slot })
    }

    /// Returns the tasks of the parent in `slot`, apart from the phase's last, in the order in which it starts them. Each
    /// comes with the number of those of its stage that follow it.
    pub fn list_queued_tasks(&self, slot: u32) -> impl Iterator<Item = (TaskId, u32)> + Send + use<> {
        let parent_count = self.waves.parent_count;
        let stages = self.stages[..self.stages.len() - 1].iter().map(|stage| (stage.first_slot, stage.task_count));
        (self.first_stage_index..).zip(Vec::from_iter(stages)).flat_map(move |(stage_index, (first_slot, width))| {
            let first_index = (slot + parent_count - first_slot % parent_count) % parent_count;
            let count = width.saturating_sub(first_index).div_ceil(parent_count);
            let offsets = spread_indices(count, count / parent_count * slot + slot);
            let tasks =
                offsets.map(move |offset| TaskId { stage_index, task_index: first_index + offset * parent_count });
            tasks.zip((0..count).rev())
        })
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn spread_order_is_a_permutation_whose_prefix_covers_the_range() {
        for count in [0, 1, 2, 3, 100, 1000] {
            assert!(spread_indices(count, 7).sorted().eq(0..count), "count={count}");
        }
        assert_eq!(spread_indices(1000, 0).take(16).map(|index| index / 100).unique().count(), 10);
    }
}
