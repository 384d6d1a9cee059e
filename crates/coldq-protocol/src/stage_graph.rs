//! What a query runs: stages of tasks, and which committed slices each task reads.
//!
//! The graph does not interpret a stage's program. An intermediate level of an exchange is an ordinary stage.

use std::ops::Range;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;

#[derive(Debug, Clone)]
pub struct StageGraph {
    /// Producers come before their consumers. The last stage is the result stage: it has one output with one slice,
    /// and the result is the concatenation of its tasks' rows in task order.
    pub stages: Vec<Stage>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ProgramKind {
    /// A serialized physical plan.
    Fragment,
    /// Reads Parquet footers for the catalog.
    IndexFiles,
    /// Copies the committed files of a `COPY` to their URLs.
    PublishFiles,
}

#[derive(Debug, Clone)]
pub struct Stage {
    /// A short description for progress and diagnostics.
    pub label: String,
    pub task_count: u32,
    pub program_kind: ProgramKind,
    /// The same for all tasks.
    pub program: Bytes,
    /// Empty, or one entry for each task: its files, row groups and ranges.
    pub task_parameters: Vec<Bytes>,
    pub inputs: Vec<StageInput>,
    /// One commit covers all of a task's outputs. Several stages may read one output.
    pub outputs: Vec<StageOutput>,
    /// True if an attempt may run as pieces whose outputs are concatenated. See [`crate::Piece`].
    pub is_splittable: bool,
    /// The planner's estimate of one task's duration on a healthy worker, once its inputs are committed.
    pub estimated_task_seconds: f64,
}

#[derive(Debug, Clone)]
pub struct StageOutput {
    pub schema: SchemaRef,
    pub slice_count: u32,
    /// The planner's estimate, summed over all tasks.
    pub estimated_bytes: u64,
}

/// An edge. Producers form contiguous groups of `group_size` tasks, and a consumer reads one slice from each producer
/// of one group. With `consumer_index = (outer * slice_count + slice_index) * interleave + inner`, that group is
/// `(outer * interleave + inner) % group_count`.
///
/// | Edge | `group_size` | `slice_count` | `interleave` |
/// |---|---|---|---|
/// | Direct exchange | all producers | consumers | 1 |
/// | Broadcast | all producers | 1 | 1 |
/// | Aligned (task `i` reads task `i`) | 1 | 1 | 1 |
/// | First of two levels | a grid row | grid columns | grid rows |
/// | Second of two levels | grid rows | consumers per column | 1 |
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct StageInput {
    pub stage_index: u32,
    pub output_index: u32,
    pub group_size: u32,
    pub interleave: u32,
}

impl StageInput {
    /// Returns the producers that `consumer_index` reads, and the slice that it reads from each.
    pub fn locate_slices(&self, consumer_index: u32, producer_count: u32, slice_count: u32) -> (Range<u32>, u32) {
        let inner = consumer_index % self.interleave;
        let slice_index = consumer_index / self.interleave % slice_count;
        let outer = consumer_index / self.interleave / slice_count;
        let group_index = (outer * self.interleave + inner) % producer_count.div_ceil(self.group_size);
        let first_producer = group_index * self.group_size;
        (first_producer..producer_count.min(first_producer + self.group_size), slice_index)
    }
}
