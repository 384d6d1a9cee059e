//! The stages and the workers that the client, or one decision, adds to a plan.
//!
//! Invariant: a process appends a phase after the first only if it is the stored output of the previous phase's decision.
//! All processes therefore hold prefixes of one sequence, and a stage or worker index means the same to each.

use std::ops::{Deref, Range};
use std::sync::OnceLock;
use std::time::Duration;

use coldq_protocol::schedule::{Observations, ScheduledStage, StageKind, schedule_phase};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::assignment::{WorkerPool, assign_workers};
use super::buckets::assign_shards;
use super::waves::Waves;
use super::{CLIENT_CALL_INTERVAL, CommitList, LaunchTree, MAX_COORDINATOR_COUNT, Plan, TaskId, WORKER_CALL_INTERVAL};

/// A race triples the final task's work, so it is limited to tasks below these figures.
pub(super) const MAX_RACED_TASK_SECONDS: f64 = 0.3;
const MAX_RACED_PRODUCER_COUNT: u32 = 500;
const MAX_RACED_INPUT_BYTES: u64 = 32 << 20;
/// These workers make 2,500 calls a second, and poll for a decision while they compute.
const MAX_LAUNCHER_COUNT: u32 = 32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Phase {
    pub first_stage_index: u32,
    /// The last stage has one task: a decision, or the final task, whose commit is the outcome.
    pub stages: Vec<StagePlan>,
    /// True if all coordinators run that task.
    pub is_last_task_raced: bool,
    /// The workers that stayed from the previous phase, in ascending order. They fill the first slots.
    inherited_workers: Vec<Range<u32>>,
    /// The workers that are launched for this phase. They fill the other slots.
    pub workers: Range<u32>,
    /// The workers in the first `resident_count` slots stay until they know the next phase.
    pub resident_count: u32,
    /// The workers in the first `launcher_count` slots take turns to invoke the roots. 0 if the client does.
    pub launcher_count: u32,
    /// Counts from the first of `workers`.
    pub(super) tree: LaunchTree,
    pub waves: Waves,
    pub scheduled_unix_ms: u64,
    /// What the decision had seen of the earlier stages that this phase reads.
    pub commit_lists: Vec<CommitList>,
}

/// A scheduled stage with its workers and its buckets.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StagePlan {
    scheduled: ScheduledStage,
    /// Task `i` belongs to the worker in slot `first_slot + i` of its phase.
    pub first_slot: u32,
    /// Commits of `shard_size` consecutive tasks share a bucket and a key prefix, so that one LIST finds them.
    pub shard_size: u32,
    pub first_bucket_index: u32,
}

impl Deref for StagePlan {
    type Target = ScheduledStage;

    fn deref(&self) -> &ScheduledStage {
        &self.scheduled
    }
}

impl From<ScheduledStage> for StagePlan {
    fn from(scheduled: ScheduledStage) -> Self {
        Self { scheduled, first_slot: 0, shard_size: 1, first_bucket_index: 0 }
    }
}

impl StagePlan {
    /// Converts a count of the commits under [`Plan::list_commit_prefixes`] to one of the whole stage.
    pub fn estimate_committed_count(&self, listed_count: u32) -> u32 {
        let sample_size = if self.exceeds_any_wave() { self.shard_size } else { self.task_count.max(1) };
        (u64::from(listed_count) * u64::from(self.task_count) / u64::from(sample_size)).min(self.task_count.into())
            as u32
    }

    pub fn get_estimated_duration(&self) -> Duration {
        Duration::from_secs_f64(self.estimated_task_seconds)
    }
}

impl Phase {
    pub fn get_last_task(&self) -> TaskId {
        TaskId { stage_index: self.first_stage_index + self.stages.len() as u32 - 1, task_index: 0 }
    }

    pub fn has_decision(&self) -> bool {
        self.stages.last().is_some_and(|stage| stage.is_decision())
    }

    fn list_workers(&self) -> impl Iterator<Item = u32> {
        self.inherited_workers.iter().chain([&self.workers]).cloned().flatten()
    }

    pub fn get_worker(&self, slot: u32) -> u32 {
        self.list_workers().nth(slot as usize).expect("every assigned slot has a worker")
    }

    pub fn find_slot(&self, worker_index: u32) -> Option<u32> {
        let ranges = self.inherited_workers.iter().chain([&self.workers]);
        let slot = ranges.clone().map(|range| range.end.min(worker_index).saturating_sub(range.start)).sum();
        ranges.into_iter().any(|range| range.contains(&worker_index)).then_some(slot)
    }

    /// Returns true if the decision may give tasks to a worker. Unlike [`Self::is_resident`], all processes agree on it.
    pub fn is_inheritable(&self, worker_index: u32) -> bool {
        self.find_slot(worker_index).is_some_and(|slot| slot < self.resident_count)
    }

    /// Returns true if a worker must stay for the decision, given what this process knows of the waves.
    pub fn is_resident(&self, worker_index: u32) -> bool {
        self.is_inheritable(worker_index) && !(self.has_waves() && self.is_optional_worker(worker_index))
    }

    /// Returns true for a resident worker that may have to invoke workers of the next phase.
    pub fn is_next_launcher(&self, worker_index: u32) -> bool {
        self.find_slot(worker_index).is_some_and(|slot| slot < self.resident_count.min(MAX_LAUNCHER_COUNT))
    }

    /// Returns the roots that a worker of the previous phase invokes.
    pub fn list_launched_roots(&self, worker_index: u32) -> impl Iterator<Item = u32> + use<> {
        let roots = self.workers.start..self.workers.start + self.tree.list_children(None).end;
        let (slot, launcher_count) =
            (self.find_slot(worker_index).filter(|&slot| slot < self.launcher_count), self.launcher_count);
        slot.into_iter().flat_map(move |slot| roots.clone().skip(slot as usize).step_by(launcher_count as usize))
    }

    /// Returns a worker's tasks in the order in which it runs them, apart from those that it queues as a parent.
    pub fn list_tasks(&self, worker_index: u32) -> impl Iterator<Item = TaskId> {
        let tasks = (self.first_stage_index..).zip(&self.stages).filter_map(move |(stage_index, stage)| {
            let task_index = self.find_slot(worker_index)?.checked_sub(stage.first_slot)?;
            let is_queued = self.waves.is_planned && stage_index < self.get_last_task().stage_index;
            (task_index < stage.task_count && !is_queued).then_some(TaskId { stage_index, task_index })
        });
        let is_racing = self.is_last_task_raced && (1..MAX_COORDINATOR_COUNT).contains(&worker_index);
        tasks.chain(is_racing.then(|| self.get_last_task()))
    }
}

/// A list that grows behind a shared reference.
#[derive(Debug)]
pub struct PhaseLog(Vec<OnceLock<Phase>>);

impl PhaseLog {
    pub fn with_capacity(max_phase_count: usize) -> Self {
        Self(vec![OnceLock::new(); max_phase_count])
    }

    /// Returns the output of `decision`, if it is known.
    pub fn find_next_phase(&self, decision: TaskId) -> Option<&Phase> {
        self.list_phases().find(|phase| phase.first_stage_index > decision.stage_index)
    }

    pub fn list_phases(&self) -> impl Iterator<Item = &Phase> {
        self.0.iter().map_while(OnceLock::get)
    }

    pub fn get_last_phase(&self) -> &Phase {
        self.list_phases().last().expect("a plan starts with one phase")
    }

    /// Does nothing if the phase is known already.
    pub fn insert_phase(&self, phase: Phase) {
        let earlier_phases = self.list_phases().filter(|known| known.first_stage_index < phase.first_stage_index);
        self.0[earlier_phases.count()].get_or_init(|| phase);
    }
}

impl Serialize for PhaseLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(OnceLock::get))
    }
}

impl<'de> Deserialize<'de> for PhaseLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let phases = Vec::<Option<Phase>>::deserialize(deserializer)?;
        Ok(Self(phases.into_iter().map(|phase| phase.map(OnceLock::from).unwrap_or_default()).collect()))
    }
}

impl Plan {
    /// Proposes the phase that follows the first `stage_count` stages, or returns `None` if it is too early for that.
    pub fn propose_phase(&self, stage_count: u32, observations: &Observations, now_unix_ms: u64) -> Option<Phase> {
        let earlier_stages: Vec<&StagePlan> = (0..stage_count).map(|index| self.get_stage(index)).collect();
        let earlier_schedule: Vec<&ScheduledStage> = earlier_stages.iter().map(|stage| &stage.scheduled).collect();
        let scheduled_stages = schedule_phase(&self.graph, &earlier_schedule, observations)?;
        let mut stages: Vec<StagePlan> = scheduled_stages.into_iter().map(StagePlan::from).collect();
        assign_shards(&earlier_stages, &mut stages);
        let previous_phase = stage_count.checked_sub(1).map(|stage_index| self.get_phase(stage_index));
        let inherited_workers = previous_phase
            .iter()
            .flat_map(|phase| phase.list_workers().take_while(|&index| phase.is_resident(index)))
            .collect_vec();
        let finish_seconds = observations.predict_remaining_seconds(self.graph.cost_model, earlier_schedule);
        let get_free_seconds = |&worker_index: &u32| {
            let tasks = self.list_tasks(worker_index).into_iter();
            tasks.filter_map(|task| finish_seconds.get(task.stage_index as usize).copied()).fold(0.0, f64::max)
        };
        let free_seconds = inherited_workers.iter().map(get_free_seconds).collect();
        let mut slot_count = assign_workers(&mut stages, WorkerPool { free_seconds, finish_seconds });
        let follows_waves = previous_phase.is_some_and(Phase::has_waves);
        let waves = Waves::new(&stages, slot_count, self.graph.get_concurrency_limit(), follows_waves);
        if waves.is_planned {
            slot_count = waves.parent_count.max(inherited_workers.len() as u32);
        }
        let has_decision = stages.last()?.is_decision();
        // Without a client to supervise them, the coordinators replace each other.
        if self.is_detached || has_decision {
            slot_count = slot_count.max(MAX_COORDINATOR_COUNT);
        }
        let resident_count = match stages.last()?.kind {
            StageKind::Decision { .. } if waves.is_planned => waves.parent_count.max(MAX_COORDINATOR_COUNT),
            StageKind::Decision { resident_count, .. } => {
                resident_count.min(self.policy.max_resident_count).clamp(MAX_COORDINATOR_COUNT, slot_count)
            }
            _ => 0,
        };
        let (first_worker_index, inherited_count) =
            (previous_phase.map_or(0, |phase| phase.workers.end), inherited_workers.len() as u32);
        let workers = first_worker_index..first_worker_index + slot_count - inherited_count;
        let launcher_count = inherited_count.min(MAX_LAUNCHER_COUNT);
        let call_interval = WORKER_CALL_INTERVAL.checked_div(launcher_count).unwrap_or(CLIENT_CALL_INTERVAL);
        let inherited_runs = inherited_workers.chunk_by(|left, right| left + 1 == *right);
        let all_stages: Vec<&StagePlan> = earlier_stages.iter().copied().chain(&stages).collect();
        Some(Phase {
            first_stage_index: stage_count,
            is_last_task_raced: has_decision || self.policy.races_final_task && self.is_cheap(&all_stages, stage_count),
            stages,
            tree: LaunchTree::new(workers.len() as u32, call_interval),
            inherited_workers: inherited_runs.map(|run| run[0]..run[0] + run.len() as u32).collect(),
            workers,
            resident_count,
            launcher_count,
            waves,
            scheduled_unix_ms: now_unix_ms,
            commit_lists: Vec::new(),
        })
    }

    /// Returns true if the last of `stages` is worth racing. Coordinators have read the commits of the first
    /// `earlier_stage_count` already, for a decision.
    fn is_cheap(&self, stages: &[&StagePlan], earlier_stage_count: u32) -> bool {
        let stage = stages[stages.len() - 1];
        let unread_inputs = stage.inputs.iter().filter(|input| input.stage_index >= earlier_stage_count);
        let producer_count: u32 = unread_inputs.map(|input| stages[input.stage_index as usize].task_count).sum();
        let outputs = stage.inputs.iter().flat_map(|input| &stages[input.stage_index as usize].outputs);
        let input_bytes = outputs.map(|output| output.estimated_size.byte_count).fold(0, u64::saturating_add);
        !self.has_parameters(stage)
            && !stage.inputs.is_empty()
            && producer_count <= MAX_RACED_PRODUCER_COUNT
            // Commits of the result stage name its files, and do not hold them.
            && (input_bytes <= MAX_RACED_INPUT_BYTES || stage.kind == StageKind::Manifest)
            && stage.estimated_task_seconds <= MAX_RACED_TASK_SECONDS
    }
}
