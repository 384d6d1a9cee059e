//! Turns a [`StageGraph`] into tasks, one phase at a time: widths, exchange levels, and the rows that each task reads.
//!
//! A phase has the stages that are worth starting now. Unless it has the result stage, it ends with a decision task,
//! whose committed output is the next phase. Scheduling is a pure function of the graph, the earlier phases and the
//! commits that were observed.
//!
//! Invariant: observations of some of a stage's commits change only how work is divided. A stage or a task is left out
//! only for a reason that all commits together prove.

mod exchange_levels;
mod observations;
mod partition_ranges;
mod relays;
mod scheduler;
mod sizing;
mod slices;
mod timing;

use std::ops::Range;

pub use exchange_levels::MAX_EXCHANGE_LEVEL_COUNT;
pub use observations::{Observations, OutputSummary};
pub use relays::MAX_PREFETCHED_BYTES;
pub use scheduler::{schedule_from_estimates, schedule_phase};
use serde::{Deserialize, Serialize};
pub use slices::MAX_SHARED_ROWS_PER_SLICE;
pub use timing::{MAX_NARROW_TASK_COUNT, MAX_UNMEASURED_TASK_COUNT};

use crate::{DataSize, StageGraph, StageOutput};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageKind {
    /// Runs the program of a stage of the graph.
    Program { graph_index: u32 },
    /// An intermediate level of an exchange: runs an output's relay program.
    Relay { graph_index: u32, output_index: u32 },
    /// Schedules the next phase. Its inputs are all earlier stages. It counts their commits, and reads the summaries of
    /// those in `measured_stage_indices`. It is expected to have tasks for `resident_count` of the current workers soon
    /// after their last, so they should stay.
    Decision { measured_stage_indices: Vec<u32>, resident_count: u32 },
    /// Collects the files of a result stage that has several tasks.
    Manifest,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScheduledStage {
    pub kind: StageKind,
    /// 0 if the stage's condition is false.
    pub task_count: u32,
    /// The end of each partition range of an elastic stage, for its aligned consumers.
    range_ends: Vec<u32>,
    /// See [`Self::get_range_index`]. Empty if each task has the range of its own index.
    range_indices: Vec<u32>,
    pub inputs: Vec<ScheduledInput>,
    pub outputs: Vec<ScheduledOutput>,
    pub is_splittable: bool,
    pub estimated_task_seconds: f64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScheduledInput {
    /// Counts the scheduled stages of all phases.
    pub stage_index: u32,
    pub output_index: u32,
    /// One entry for each task, or one that all tasks share.
    reads: Vec<InputRead>,
    /// For each producer, a range outside of which it is known to have written nothing. Empty if none is known.
    producer_partitions: Vec<Range<u32>>,
}

/// The rows that one task reads from one input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRead {
    pub producers: Range<u32>,
    pub partitions: Range<u32>,
}

/// Groups adjacent partitions into slices, the units in which a commit is read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScheduledOutput {
    pub slice_count: u32,
    /// The length of every slice, unless the stage is a relay.
    partitions_per_slice: u32,
    /// For a relay, the first partition of each range that the next level reads. Otherwise empty.
    range_starts: Vec<u32>,
    /// For each task of a relay, the index of the range that its first slice holds.
    first_range_indices: Vec<u32>,
    /// The planner's estimate, corrected by the measured sizes of the stage's inputs.
    pub estimated_size: DataSize,
}

impl ScheduledStage {
    /// Returns a stage without outputs.
    pub fn new(kind: StageKind, task_count: u32, inputs: Vec<ScheduledInput>) -> Self {
        Self {
            kind,
            task_count,
            range_ends: Vec::new(),
            range_indices: Vec::new(),
            inputs,
            outputs: Vec::new(),
            is_splittable: false,
            estimated_task_seconds: 0.0,
        }
    }

    pub fn is_decision(&self) -> bool {
        matches!(self.kind, StageKind::Decision { .. })
    }

    /// Returns the index of a task's partition range, which is also that of its task parameters. A range without
    /// required rows has no task, and one with a frequent key has several.
    pub fn get_range_index(&self, task_index: u32) -> u32 {
        self.range_indices.get(task_index as usize).copied().unwrap_or(task_index)
    }
}

impl ScheduledInput {
    pub fn new(stage_index: u32, output_index: u32, mut reads: Vec<InputRead>) -> Self {
        if reads.windows(2).all(|pair| pair[0] == pair[1]) {
            reads.truncate(1);
        }
        Self { stage_index, output_index, reads, producer_partitions: Vec::new() }
    }

    pub fn get_read(&self, task_index: u32) -> &InputRead {
        &self.reads[task_index as usize % self.reads.len()]
    }

    /// Returns true if the producer may have written anything for the task.
    pub fn reads_producer(&self, task_index: u32, producer_index: u32) -> bool {
        let InputRead { producers, partitions } = self.get_read(task_index);
        let overlaps = |written: &Range<u32>| written.start < partitions.end && partitions.start < written.end;
        producers.contains(&producer_index)
            && self.producer_partitions.get(producer_index as usize).is_none_or(overlaps)
    }

    /// Returns the producers whose commits the task reads, in ascending order.
    pub fn list_producers(&self, task_index: u32) -> impl Iterator<Item = u32> {
        self.get_read(task_index).producers.clone().filter(move |&index| self.reads_producer(task_index, index))
    }
}

impl ScheduledOutput {
    /// Returns an output with a slice for each partition.
    pub fn new(partition_count: u32, estimated_size: DataSize) -> Self {
        Self {
            slice_count: partition_count,
            partitions_per_slice: 1,
            range_starts: Vec::new(),
            first_range_indices: Vec::new(),
            estimated_size,
        }
    }

    /// Counts a task's slices that start before `partition`.
    fn count_slices_before(&self, task_index: u32, partition: u32) -> u32 {
        match self.first_range_indices.get(task_index as usize) {
            None => partition.div_ceil(self.partitions_per_slice),
            Some(&first_index) => {
                (self.range_starts.partition_point(|&start| start < partition) as u32).saturating_sub(first_index)
            }
        }
    }

    /// Returns the slice to which a task writes `partition`, or `None` if the task cannot have rows of it.
    pub fn find_slice(&self, task_index: u32, partition: u32) -> Option<u32> {
        let slice_index = self.count_slices_before(task_index, partition + 1).checked_sub(1)?;
        (slice_index < self.slice_count).then_some(slice_index)
    }

    /// Returns the slices that hold exactly the partitions of `read`, which are the same for all its producers.
    pub fn locate_slices(&self, InputRead { producers, partitions }: &InputRead) -> Range<u32> {
        self.count_slices_before(producers.start, partitions.start)
            ..self.count_slices_before(producers.start, partitions.end)
    }
}

impl StageGraph {
    /// Returns the schemas and partition counts of the outputs of a scheduled stage.
    pub fn describe_outputs(&self, kind: &StageKind) -> &[StageOutput] {
        match *kind {
            StageKind::Program { graph_index } => &self.get_stage(graph_index).outputs,
            StageKind::Relay { graph_index, output_index } => {
                std::slice::from_ref(&self.get_stage(graph_index).outputs[output_index as usize])
            }
            StageKind::Decision { .. } | StageKind::Manifest => &[],
        }
    }

    pub fn get_label(&self, kind: &StageKind) -> &str {
        match *kind {
            StageKind::Program { graph_index } => &self.get_stage(graph_index).label,
            StageKind::Relay { .. } => "relay",
            StageKind::Decision { .. } => "decision",
            StageKind::Manifest => "manifest",
        }
    }

    pub fn is_result_stage(&self, kind: &StageKind) -> bool {
        *kind == StageKind::Program { graph_index: self.stages.len() as u32 - 1 }
    }
}
