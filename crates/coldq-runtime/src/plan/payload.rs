//! The request and the response of a worker function.

use std::collections::BTreeSet;

use bytes::Bytes;
use coldq_protocol::{Outcome, base64_bytes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Blobs, LaunchTree, Plan, TaskId, decompress_blob};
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
        let bytes = decompress_blob(&self.plan).map_err(|error| RuntimeError::InvalidPayload(error.to_string()))?;
        let plan: Plan =
            postcard::from_bytes(&bytes).map_err(|error| RuntimeError::InvalidPayload(error.to_string()))?;
        Ok(Plan { tree: LaunchTree::new(plan.worker_count), ..plan })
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
    /// Launches the worker's children and runs its tasks. If `split_task` is set, the caller has also launched workers
    /// for that task's pieces, except the first.
    Worker { split_task: Option<TaskId> },
    /// Runs one piece of one of the worker's tasks.
    Piece { task: TaskId, piece_index: u32 },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invocation {
    pub worker_index: u32,
    /// 0 for the first launch of a worker, and one more for each replacement.
    pub generation: u32,
    pub role: Role,
    pub issued_unix_ms: u64,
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
}

impl Plan {
    /// Returns the blobs of a task: its program, then its parameters.
    pub fn list_blob_indices(&self, task: TaskId) -> impl Iterator<Item = u32> + use<> {
        let stage = self.get_stage(task.stage_index);
        let parameter_index = stage.has_parameters.then_some(stage.program_blob_index + 1 + task.task_index);
        std::iter::once(stage.program_blob_index).chain(parameter_index)
    }

    /// Returns those of `blobs` that the payload of `worker_index` carries.
    pub fn select_blobs(&self, blobs: &Blobs, worker_index: u32) -> Blobs {
        if !self.blob_layout.is_stored() {
            return blobs.clone();
        }
        let workers = self.list_children(Some(worker_index)).chain([worker_index]);
        let tasks = workers.flat_map(|worker_index| self.list_tasks(worker_index));
        let indices: BTreeSet<u32> = tasks.flat_map(|task| self.list_blob_indices(task)).collect();
        Blobs(indices.into_iter().filter_map(|index| Some((index, blobs.0.get(&index)?.clone()))).collect())
    }
}
