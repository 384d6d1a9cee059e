//! A stage graph in the form that every process of a query holds: who runs which task, and who reads it.
//!
//! A plan grows by one [`Phase`] with each decision. Its methods answer for the phases that the process knows.

mod assignment;
mod blobs;
mod buckets;
mod compile;
mod inputs;
mod keys;
mod launch_tree;
mod payload;
mod phase;
mod waves;

use std::ops::Range;

use coldq_protocol::schedule::StageKind;
use coldq_protocol::{Deployment, QueryId, StageGraph, Usage};
use serde::{Deserialize, Serialize};

pub use blobs::{BlobLayout, BlobPosition, Blobs, decode_blob, decode_index_entry, decompress_blob, encode_blob};
pub use compile::{CompiledPlan, compile_plan};
pub use inputs::{CommitList, InputSource};
pub use keys::{SECONDARY_GROUP, TASK_GROUP, locate_query_scratch};
pub use launch_tree::{CLIENT_CALL_INTERVAL, LaunchTree, WORKER_CALL_INTERVAL};
pub use payload::{Invocation, Reply, Role, SharedPayload, TaskCall};
pub use phase::{Phase, PhaseLog, StagePlan};

use crate::Policy;

/// Workers that stay until the outcome exists. They have the lowest indices.
pub const MAX_COORDINATOR_COUNT: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    pub stage_index: u32,
    pub task_index: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub query_id: QueryId,
    pub deployment: Deployment,
    pub policy: Policy,
    pub started_unix_ms: u64,
    pub launched_unix_ms: u64,
    pub deadline_unix_ms: u64,
    /// The query's clock minus that of the launching client's machine. See [`crate::Platform::align_clock`].
    pub client_clock_offset_ms: i64,
    pub cost_limit_dollars: Option<f64>,
    pub records_timeline: bool,
    /// What the client used before the launch.
    pub planning_usage: Usage,
    pub is_detached: bool,
    /// See [`crate::admission`].
    pub ticket_id: Option<QueryId>,
    /// The workers that the client launches.
    pub worker_count: u32,
    /// The most workers that run at once if the estimates are right.
    pub peak_worker_count: u32,
    /// How many buckets of the scratch pool the query uses.
    pub bucket_count: u32,
    /// Its programs are empty, and a stage with task parameters has one empty entry for all. They are blobs.
    pub graph: StageGraph,
    pub phases: PhaseLog,
    /// True if the client invokes every worker twice. Both invocations of an only worker run to the end. Otherwise the
    /// one that starts later exits.
    pub is_launch_raced: bool,
    pub blob_layout: BlobLayout,
}

impl Plan {
    /// Returns the phase that has a stage.
    pub fn get_phase(&self, stage_index: u32) -> &Phase {
        let phase = self.phases.list_phases().find(|phase| stage_index <= phase.get_last_task().stage_index);
        phase.expect("a process refers only to stages that it knows")
    }

    pub fn get_stage(&self, stage_index: u32) -> &StagePlan {
        let phase = self.get_phase(stage_index);
        &phase.stages[(stage_index - phase.first_stage_index) as usize]
    }

    pub fn list_stages(&self) -> impl Iterator<Item = (u32, &StagePlan)> {
        (0..).zip(self.phases.list_phases().flat_map(|phase| &phase.stages))
    }

    /// Returns the stages that statistics and progress show, with their labels.
    pub fn list_visible_stages(&self) -> impl Iterator<Item = (&str, &StagePlan)> {
        let stages = self.list_stages().map(|(_, stage)| stage).filter(|stage| stage.kind != StageKind::Manifest);
        stages.map(|stage| (self.graph.get_label(&stage.kind), stage))
    }

    pub fn has_parameters(&self, stage: &StagePlan) -> bool {
        matches!(stage.kind, StageKind::Program { graph_index } if !self.graph.get_stage(graph_index).task_parameters.is_empty())
    }

    /// Returns the task whose commit is the outcome, once the last phase is known.
    pub fn get_final_task(&self) -> Option<TaskId> {
        let phase = self.phases.get_last_phase();
        (!phase.has_decision()).then(|| phase.get_last_task())
    }

    /// Returns the phase for which a worker was launched.
    pub fn get_launch_phase(&self, worker_index: u32) -> &Phase {
        let phase = self.phases.list_phases().find(|phase| phase.workers.contains(&worker_index));
        phase.expect("a process refers only to workers that it knows")
    }

    /// Returns the workers that `parent_index` invokes at its start, where `None` is the client.
    pub fn list_children(&self, parent_index: Option<u32>) -> Range<u32> {
        let Phase { workers, tree, .. } = self.get_launch_phase(parent_index.unwrap_or(0));
        let offsets = tree.list_children(parent_index.map(|index| index - workers.start));
        workers.start + offsets.start..workers.start + offsets.end
    }

    pub fn find_parent(&self, worker_index: u32) -> Option<u32> {
        let phase = self.get_launch_phase(worker_index);
        let offset = worker_index - phase.workers.start;
        let launcher_index = offset.checked_rem(phase.launcher_count).map(|slot| phase.get_worker(slot));
        phase.tree.find_parent(offset).map(|parent_offset| phase.workers.start + parent_offset).or(launcher_index)
    }

    /// Returns the time by which a worker should have been invoked.
    pub fn get_invocation_unix_ms(&self, worker_index: u32) -> u64 {
        let phase = self.get_launch_phase(worker_index);
        phase.scheduled_unix_ms + phase.tree.estimate_call_time().as_millis() as u64
    }

    /// Counts the workers of all phases.
    pub fn count_workers(&self) -> u32 {
        self.phases.get_last_phase().workers.end
    }

    /// Returns the most workers that one stage uses or one phase launches.
    pub fn get_width(&self) -> u32 {
        let launched_counts = self.phases.list_phases().map(|phase| phase.workers.len() as u32);
        let task_counts = self.list_stages().map(|(_, stage)| stage.task_count.min(self.graph.get_concurrency_limit()));
        launched_counts.chain(task_counts).max().unwrap_or(0)
    }

    /// Returns the most tasks of a stage that can be running when none is queued any more.
    pub fn count_last_wave(&self, stage_index: u32) -> u32 {
        self.get_stage(stage_index).task_count.min(self.graph.get_concurrency_limit())
    }

    pub fn count_coordinators(&self) -> u32 {
        self.worker_count.min(MAX_COORDINATOR_COUNT)
    }

    /// Returns true if both invocations of the only worker run its task.
    pub fn is_only_worker_raced(&self) -> bool {
        self.is_launch_raced && self.worker_count == 1
    }

    /// The timeout is committed 1 s before the deadline, or halfway to one that is nearer than 2 s, so that the client can report it in time.
    pub fn get_timeout_unix_ms(&self) -> u64 {
        self.deadline_unix_ms - (self.deadline_unix_ms.saturating_sub(self.started_unix_ms) / 2).min(1000)
    }

    pub fn get_owner(&self, task: TaskId) -> u32 {
        self.get_phase(task.stage_index).get_owner(task)
    }

    pub fn has_scan_task(&self, worker_index: u32) -> bool {
        let is_scan = |stage: &StagePlan| self.has_parameters(stage) || stage.inputs.is_empty();
        self.list_tasks(worker_index).iter().any(|task| is_scan(self.get_stage(task.stage_index)))
    }

    /// Returns a worker's tasks in the order in which it runs them.
    pub fn list_tasks(&self, worker_index: u32) -> Vec<TaskId> {
        self.phases.list_phases().flat_map(|phase| phase.list_tasks(worker_index)).collect()
    }
}
