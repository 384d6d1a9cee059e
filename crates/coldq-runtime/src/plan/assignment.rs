//! Maps each stage to a contiguous range of worker slots, by list scheduling on its estimated duration.
//!
//! A stage continues on workers that are free when its inputs are ready. Independent small stages get workers of their
//! own, and so run at the same time.

use super::StagePlan;

/// Workers beyond the widest stage that independent stages may use.
const MAX_EXTRA_WORKER_COUNT: u32 = 64;
/// A commit, its discovery and a read: the least time that a task occupies its worker.
const TASK_OVERHEAD_SECONDS: f64 = 0.1;
/// A new worker of a later phase starts this long after the decision.
const LAUNCH_SECONDS: f64 = 0.4;

/// The workers that exist when a phase is scheduled.
#[derive(Default)]
pub struct WorkerPool {
    /// For each resident worker, the time until it has run its earlier tasks.
    pub free_seconds: Vec<f64>,
    /// For each earlier stage, the time until it is committed.
    pub finish_seconds: Vec<f64>,
}

/// Sets `first_slot` of the `stages` of one phase, and returns the number of slots: the resident workers, and then those
/// to launch. The last stage goes to slot 0.
pub fn assign_workers(stages: &mut [StagePlan], pool: WorkerPool) -> u32 {
    let WorkerPool { mut free_seconds, mut finish_seconds } = pool;
    let (resident_count, first_stage_index) = (free_seconds.len() as u32, finish_seconds.len());
    let slot_count =
        resident_count + stages.iter().map(|stage| stage.task_count).max().unwrap_or(0) + MAX_EXTRA_WORKER_COUNT;
    free_seconds.resize(slot_count as usize, if resident_count > 0 { LAUNCH_SECONDS } else { 0.0 });
    let (mut boundaries, mut first_slots) = (vec![0, resident_count], Vec::new());
    for (offset, stage) in stages.iter().enumerate() {
        let task_count = stage.task_count as usize;
        let ready_seconds =
            stage.inputs.iter().map(|input| finish_seconds[input.stage_index as usize]).fold(0.0, f64::max);
        let get_start_seconds = |first_slot: u32| {
            free_seconds[first_slot as usize..][..task_count].iter().copied().fold(ready_seconds, f64::max)
        };
        // The first of equally early ranges wins. A worker that runs both ends of an aligned edge reads from memory.
        let aligned_inputs = stage.inputs.iter().filter(|input| input.get_read(0).producers.len() == 1);
        let aligned_offsets =
            aligned_inputs.filter_map(|input| (input.stage_index as usize).checked_sub(first_stage_index));
        let first_slot = aligned_offsets
            .map(|producer_offset| first_slots[producer_offset])
            .chain(boundaries.iter().copied())
            .filter(|&slot| slot + stage.task_count <= slot_count)
            .min_by(|left, right| get_start_seconds(*left).total_cmp(&get_start_seconds(*right)))
            .filter(|_| offset + 1 < stages.len())
            .unwrap_or(0);
        let finish = get_start_seconds(first_slot) + stage.estimated_task_seconds + TASK_OVERHEAD_SECONDS;
        free_seconds[first_slot as usize..][..task_count].fill(finish);
        finish_seconds.push(finish);
        boundaries.push(first_slot + stage.task_count);
        boundaries.sort_unstable();
        first_slots.push(first_slot);
    }
    stages.iter_mut().zip(first_slots).for_each(|(stage, slot)| stage.first_slot = slot);
    boundaries[boundaries.len() - 1]
}

#[cfg(test)]
mod tests {
    use coldq_protocol::schedule::{InputRead, ScheduledInput, ScheduledStage, StageKind};

    use super::*;

    fn create_stage(task_count: u32, inputs: &[u32]) -> StagePlan {
        let create_input =
            |&index| ScheduledInput::new(index, 0, vec![InputRead { producers: 0..2, partitions: 0..1 }]);
        let mut stage = ScheduledStage::new(StageKind::Manifest, task_count, inputs.iter().map(create_input).collect());
        stage.estimated_task_seconds = 1.0;
        stage.into()
    }

    /// Each stage is its task count and the stages that it reads.
    fn assign_stages(stages: &[(u32, &[u32])]) -> (Vec<u32>, u32) {
        let mut stages: Vec<_> = stages.iter().map(|(count, inputs)| create_stage(*count, inputs)).collect();
        let worker_count = assign_workers(&mut stages, WorkerPool::default());
        (stages.iter().map(|stage| stage.first_slot).collect(), worker_count)
    }

    #[test]
    fn workers_continue_into_dependent_stages() {
        assert_eq!(assign_stages(&[(1, &[]), (100, &[0]), (40, &[1]), (1, &[2])]), (vec![0, 0, 0, 0], 100));
    }

    #[test]
    fn independent_small_stages_get_their_own_workers() {
        assert_eq!(assign_stages(&[(4, &[]), (1, &[]), (8, &[]), (1, &[0, 1, 2])]), (vec![0, 4, 5, 0], 13));
    }

    #[test]
    fn later_phase_launches_only_the_workers_that_the_residents_lack() {
        let mut stages = [create_stage(100, &[0]), create_stage(20, &[1]), create_stage(1, &[2])];
        let slot_count =
            assign_workers(&mut stages, WorkerPool { free_seconds: vec![0.0; 32], finish_seconds: vec![0.0] });
        assert_eq!((stages.map(|stage| stage.first_slot), slot_count), ([0, 0, 0], 100));
    }

    #[test]
    fn independent_wide_stages_share_workers() {
        assert_eq!(assign_stages(&[(2000, &[]), (2000, &[]), (1, &[0, 1])]), (vec![0, 0, 0], 2000));
    }
}
