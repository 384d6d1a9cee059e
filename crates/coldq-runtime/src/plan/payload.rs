//! The request and the response of a worker function.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::ObjectLocation;
use coldq_protocol::schedule::StageKind;
use coldq_protocol::{Outcome, Piece, Stage, Usage, base64_bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Blobs, Plan, TaskId, decode_blob};
use crate::RuntimeError;

/// The plan, and those blobs that the holder has in memory.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SharedPayload {
    #[serde(with = "base64_bytes")]
    pub plan: Bytes,
    #[serde(serialize_with = "serialize_blobs", deserialize_with = "deserialize_blobs")]
    pub blobs: Blobs,
}

impl SharedPayload {
    pub fn decode_plan(&self) -> Result<Plan, RuntimeError> {
        decode_blob(&self.plan).map_err(|error| RuntimeError::InvalidPayload(error.to_string()))
    }
}

fn serialize_blobs<S: Serializer>(blobs: &Blobs, serializer: S) -> Result<S::Ok, S::Error> {
    base64_bytes::serialize(&postcard::to_stdvec(blobs).map_err(serde::ser::Error::custom)?.into(), serializer)
}

fn deserialize_blobs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Blobs, D::Error> {
    postcard::from_bytes(&base64_bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Launches the worker's children and runs its tasks.
    Worker,
    /// Runs and commits one of the tasks that the worker queues as a parent.
    Task(TaskCall),
    /// Computes one piece of one of the worker's tasks, and returns it in its response. The copy of a lagging
    /// attempt has a `max_duration`. If it needs longer, it lags too, although a slow link does not show as slowness.
    Helper { task: TaskId, piece: Piece, max_duration: Option<Duration> },
    /// Takes the place of a coordinator of a query without a client. It is an `Event`, which the launcher runs again if it is lost too.
    Watchdog,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskCall {
    pub task: TaskId,
    /// Names the heartbeat that the invocation writes at least once in each `lease_interval`.
    pub call_id: u64,
    pub lease_interval: Duration,
    /// For how long the parent expects to have tasks of the stage that wait for a slot.
    pub queue_duration: Duration,
    /// True if the account's concurrency limit has refused a call of the parent, or of its phase.
    pub is_account_full: bool,
    /// An invocation that the platform runs slowly returns its task to the parent if it would need longer than this.
    pub max_slow_duration: Option<Duration>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invocation {
    pub worker_index: u32,
    /// 0 for the first launch of a worker, and one more for each replacement.
    pub generation: u32,
    pub role: Role,
    pub issued_unix_ms: u64,
    /// True if nobody reads the response, and the launcher repeats the invocation if it fails.
    #[serde(default)]
    pub is_event: bool,
    /// Set if the plan is too large for a payload. That of `shared` is then empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan_location: Option<ObjectLocation>,
    pub shared: SharedPayload,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Reply {
    /// Set by the worker that committed the outcome. It saves the client one poll.
    pub outcome: Option<Outcome>,
    /// True if another invocation of the same worker runs its remaining tasks.
    pub is_superseded: bool,
    /// True if the invocation ended before its work did.
    pub needs_replacement: bool,
    /// True if the task of a [`Role::Task`] is committed.
    pub is_task_committed: bool,
    /// True if that invocation has spent most of its time waiting for a core.
    pub is_contended: bool,
    /// True if it has written a heartbeat. The parent of a [`Role::Task`] deletes that, and records `usage` instead.
    #[serde(default)]
    pub has_heartbeat: bool,
    /// Set if the invocation failed before it had stored a heartbeat, so that only this response shows that it ran.
    #[serde(default)]
    pub unrecorded_error: Option<String>,
    /// The encoded output of a helper. Empty if it did not finish.
    #[serde(with = "base64_bytes")]
    pub piece: Bytes,
    pub usage: Usage,
}

impl Plan {
    /// Returns the blobs of the program of a stage of the graph, and of one relay program for each of its outputs. Those
    /// of its task parameters follow them.
    fn list_program_blobs(&self, graph_index: u32) -> Range<u32> {
        let count_blobs = |stage: &Stage| {
            1 + stage.outputs.len() as u32 + if stage.task_parameters.is_empty() { 0 } else { stage.task_count }
        };
        let start = self.graph.stages[..graph_index as usize].iter().map(count_blobs).sum();
        start..start + 1 + self.graph.get_stage(graph_index).outputs.len() as u32
    }

    /// Returns the blobs of a task: its program, then its parameters.
    pub fn list_blob_indices(&self, task: TaskId) -> Vec<u32> {
        let stage = self.get_stage(task.stage_index);
        match stage.kind {
            StageKind::Program { graph_index } => {
                let programs = self.list_program_blobs(graph_index);
                let parameter_index = programs.end + stage.get_range_index(task.task_index);
                std::iter::once(programs.start).chain(self.has_parameters(stage).then_some(parameter_index)).collect()
            }
            StageKind::Relay { graph_index, output_index } => {
                vec![self.list_program_blobs(graph_index).start + 1 + output_index]
            }
            StageKind::Decision { .. } | StageKind::Manifest => Vec::new(),
        }
    }

    /// Returns those of `blobs` that the payload of `worker_index` carries.
    pub fn select_blobs(&self, blobs: &Blobs, worker_index: u32, role: Role) -> Blobs {
        if !self.blob_layout.is_stored() {
            return blobs.clone();
        }
        let workers = self.list_children(Some(worker_index)).chain([worker_index]);
        let tasks = match role {
            Role::Task(TaskCall { task, .. }) | Role::Helper { task, .. } => vec![task],
            Role::Worker | Role::Watchdog => workers.flat_map(|worker_index| self.list_tasks(worker_index)).collect(),
        };
        let mut indices: BTreeSet<u32> = tasks.into_iter().flat_map(|task| self.list_blob_indices(task)).collect();
        let phase = self.phases.get_last_phase();
        if role == Role::Worker && (phase.is_next_launcher(worker_index) || phase.waves.is_planned) {
            indices.extend((0..self.graph.stages.len() as u32).flat_map(|index| self.list_program_blobs(index)));
        }
        Blobs(indices.into_iter().filter_map(|index| Some((index, blobs.0.get(&index)?.clone()))).collect())
    }
}
