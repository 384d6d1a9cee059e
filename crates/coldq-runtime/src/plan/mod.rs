//! A stage graph in the form that every process of a query holds: who runs which task, and who reads it.

mod assignment;
mod blobs;
mod compile;
mod keys;
mod launch_tree;
mod payload;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use coldq_protocol::{Deployment, ProgramKind, QueryId, StageInput, Usage};
use serde::{Deserialize, Serialize};

pub use blobs::{BlobLayout, Blobs, decompress_blob};
pub use compile::{CompiledPlan, compile_plan};
pub use launch_tree::{CLIENT_CALL_INTERVAL, LaunchTree, WORKER_CALL_INTERVAL};
pub use payload::{Invocation, Reply, Role, SharedPayload};

use crate::Policy;

/// Workers that stay until the outcome exists. They have the lowest indices.
pub const MAX_FINISHER_COUNT: u32 = 3;
/// A backup is split into pieces of about this duration. Shorter ones would mostly wait for their cold start.
const PIECE_SECONDS: f64 = 0.25;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    pub stage_index: u32,
    pub task_index: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan {
    pub query_id: QueryId,
    pub deployment: Deployment,
    pub policy: Policy,
    pub started_unix_ms: u64,
    pub launched_unix_ms: u64,
    pub deadline_unix_ms: u64,
    pub cost_limit_dollars: Option<f64>,
    pub records_timeline: bool,
    /// What the client used before the launch.
    pub planning_usage: Usage,
    pub worker_count: u32,
    #[serde(skip)]
    tree: LaunchTree,
    /// How many buckets of the scratch pool the query uses.
    pub bucket_count: u32,
    /// The last stage has one task, whose commit is the outcome. If the result stage has several tasks, a stage that
    /// assembles the manifest follows it.
    pub stages: Vec<StagePlan>,
    pub result_stage_index: u32,
    /// True if all finishers run the last stage's task.
    pub is_final_task_raced: bool,
    /// True if the client invokes every worker twice. Both invocations of an only worker run to the end. Otherwise the
    /// one that starts later exits.
    pub is_launch_raced: bool,
    pub blob_layout: BlobLayout,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StagePlan {
    pub label: String,
    pub task_count: u32,
    /// Task `i` belongs to worker `first_worker_index + i`.
    pub first_worker_index: u32,
    pub program_kind: ProgramKind,
    /// The program's blob. The parameters of task `i`, if any, are blob `program_blob_index + 1 + i`.
    pub program_blob_index: u32,
    pub has_parameters: bool,
    pub inputs: Vec<StageInput>,
    pub outputs: Vec<OutputPlan>,
    pub is_splittable: bool,
    pub estimated_task_seconds: f64,
    /// Commits of `shard_size` consecutive tasks share a bucket and a key prefix, so that one LIST finds them.
    pub shard_size: u32,
    pub first_bucket_index: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OutputPlan {
    pub schema: Bytes,
    pub slice_count: u32,
    pub estimated_bytes: u64,
}

/// The slices that one input of one task reads.
#[derive(Debug, Clone)]
pub struct InputSource {
    pub consumer: TaskId,
    pub input_index: u32,
    pub stage_index: u32,
    pub output_index: u32,
    pub producers: Range<u32>,
    pub slice_index: u32,
}

impl InputSource {
    pub fn get_producer(&self, task_index: u32) -> TaskId {
        TaskId { stage_index: self.stage_index, task_index }
    }
}

impl Plan {
    pub fn get_stage(&self, stage_index: u32) -> &StagePlan {
        &self.stages[stage_index as usize]
    }

    pub fn list_stages(&self) -> impl Iterator<Item = (u32, &StagePlan)> {
        (0..).zip(&self.stages)
    }

    /// Returns the workers that `parent_index` invokes at its start, where `None` is the client.
    pub fn list_children(&self, parent_index: Option<u32>) -> Range<u32> {
        self.tree.list_children(parent_index)
    }

    pub fn find_parent(&self, worker_index: u32) -> Option<u32> {
        self.tree.find_parent(worker_index)
    }

    /// Returns the time by which a worker should have been invoked.
    pub fn get_invocation_unix_ms(&self, _worker_index: u32) -> u64 {
        self.launched_unix_ms + self.tree.estimate_call_time().as_millis() as u64
    }

    /// Returns the index of a worker that reads `source` among all readers of the same producers, and their count.
    pub fn rank_reader(&self, source: &InputSource, worker_index: u32) -> (u32, u32) {
        if source.consumer == self.get_final_task() && self.is_final_task_raced {
            return (worker_index % self.count_finishers(), self.count_finishers());
        }
        let readers = self.list_readers(source.consumer.stage_index, source.input_index, source.producers.start);
        let reader_index = readers.iter().position(|reader| reader.consumer == source.consumer).unwrap_or(0);
        (reader_index as u32, readers.len().max(1) as u32)
    }

    pub fn get_final_task(&self) -> TaskId {
        TaskId { stage_index: self.stages.len() as u32 - 1, task_index: 0 }
    }

    /// Returns the stages of the submitted graph.
    pub fn get_submitted_stages(&self) -> &[StagePlan] {
        &self.stages[..=self.result_stage_index as usize]
    }

    pub fn count_finishers(&self) -> u32 {
        self.worker_count.min(MAX_FINISHER_COUNT)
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
        self.get_stage(task.stage_index).first_worker_index + task.task_index
    }

    /// Returns a worker's tasks in the order in which it runs them.
    pub fn list_tasks(&self, worker_index: u32) -> Vec<TaskId> {
        let stages = (0..).zip(&self.stages);
        let tasks = stages.filter_map(|(stage_index, stage)| {
            let task_index = worker_index.checked_sub(stage.first_worker_index)?;
            (task_index < stage.task_count).then_some(TaskId { stage_index, task_index })
        });
        let mut tasks: Vec<TaskId> = tasks.collect();
        if self.is_final_task_raced && (1..self.count_finishers()).contains(&worker_index) {
            tasks.push(self.get_final_task());
        }
        tasks
    }

    pub fn locate_input(&self, consumer: TaskId, input_index: u32) -> InputSource {
        let input = self.get_stage(consumer.stage_index).inputs[input_index as usize];
        let (stage_index, output_index) = (input.stage_index, input.output_index);
        let producer_stage = self.get_stage(stage_index);
        let slice_count = producer_stage.outputs[output_index as usize].slice_count;
        let (producers, slice_index) = input.locate_slices(consumer.task_index, producer_stage.task_count, slice_count);
        InputSource { consumer, input_index, stage_index, output_index, producers, slice_index }
    }

    pub fn list_inputs(&self, consumer: TaskId) -> Vec<InputSource> {
        let input_count = self.get_stage(consumer.stage_index).inputs.len() as u32;
        (0..input_count).map(|input_index| self.locate_input(consumer, input_index)).collect()
    }

    /// Returns every task of a stage that reads `producer_index` through one input.
    pub fn list_readers(&self, stage_index: u32, input_index: u32, producer_index: u32) -> Vec<InputSource> {
        let consumers =
            (0..self.get_stage(stage_index).task_count).map(|task_index| TaskId { stage_index, task_index });
        let sources = consumers.map(|consumer| self.locate_input(consumer, input_index));
        sources.filter(|source| source.producers.contains(&producer_index)).collect()
    }

    /// Returns the one reader that passes a task's statistics on, so that the final task counts each task once.
    pub fn find_report_reader(&self, producer: TaskId) -> Option<InputSource> {
        list_edges(&self.stages, producer.stage_index).find_map(|(stage_index, input_index, _)| {
            let mut readers = self.list_readers(stage_index, input_index, producer.task_index);
            let index = (producer.task_index as usize).checked_rem(readers.len())?;
            Some(readers.swap_remove(index))
        })
    }

    /// Returns the number of pieces of a split backup. It is the same for every backup of a task, so that they can
    /// share finished pieces.
    pub fn count_pieces(&self, stage_index: u32) -> u32 {
        let stage = self.get_stage(stage_index);
        let piece_count = (stage.estimated_task_seconds / PIECE_SECONDS) as u32;
        if stage.is_splittable { piece_count.min(self.policy.max_piece_count).max(1) } else { 1 }
    }
}

impl StagePlan {
    pub fn get_estimated_duration(&self) -> Duration {
        Duration::from_secs_f64(self.estimated_task_seconds)
    }
}

/// Returns the consumer's stage index and input index of every edge that starts at `producer_stage_index`.
fn list_edges(stages: &[StagePlan], producer_stage_index: u32) -> impl Iterator<Item = (u32, u32, &StageInput)> {
    let edges = (0..).zip(stages).flat_map(|(stage_index, stage)| {
        (0..).zip(&stage.inputs).map(move |(input_index, input)| (stage_index, input_index, input))
    });
    edges.filter(move |(_, _, input)| input.stage_index == producer_stage_index)
}

fn encode_schema(schema: &Schema) -> Result<Bytes, ArrowError> {
    StreamWriter::try_new(Vec::new(), schema)?.into_inner().map(Bytes::from)
}

pub fn decode_schema(bytes: &[u8]) -> Result<SchemaRef, ArrowError> {
    Ok(Arc::clone(&StreamReader::try_new(bytes, None)?.schema()))
}

#[cfg(test)]
pub fn create_test_stage(task_count: u32, inputs: &[u32], slice_counts: &[u32]) -> StagePlan {
    let create_input = |&stage_index| StageInput { stage_index, output_index: 0, group_size: 2, interleave: 1 };
    let create_output = |&slice_count| OutputPlan { schema: Bytes::new(), slice_count, estimated_bytes: 0 };
    StagePlan {
        label: String::new(),
        task_count,
        first_worker_index: 0,
        program_kind: ProgramKind::Fragment,
        program_blob_index: 0,
        has_parameters: false,
        inputs: inputs.iter().map(create_input).collect(),
        outputs: slice_counts.iter().map(create_output).collect(),
        is_splittable: false,
        estimated_task_seconds: 1.0,
        shard_size: 1,
        first_bucket_index: 0,
    }
}
