//! What a query computes: stages, and how the rows of one are distributed over the tasks of the next.
//!
//! The graph does not interpret a stage's program. It has no exchange levels, and the widths of its elastic stages are
//! estimates: [`crate::schedule`] chooses both.

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::cost::{CostModel, MAX_WORKER_COUNT};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StageGraph {
    /// Producers come before their consumers. The last stage is the result stage: it has one output with one partition,
    /// and the result is the concatenation of its tasks' rows in task order.
    pub stages: Vec<Stage>,
    pub cost_model: CostModel,
    /// The levels of every exchange. By default they are chosen by cost.
    pub exchange_level_count: Option<u32>,
    /// The most tasks of a stage that run at once. A stage with more runs in waves.
    pub max_running_task_count: Option<u32>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgramKind {
    /// A serialized physical plan.
    #[default]
    Fragment,
    /// Reads Parquet footers for the catalog.
    IndexFiles,
    /// Copies the committed files of a `COPY` to their URLs.
    PublishFiles,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Stage {
    /// A short description for progress and diagnostics.
    pub label: String,
    /// An estimate if `is_elastic`.
    pub task_count: u32,
    /// True if the program is right for any number of tasks, each of which reads a range of adjacent partitions. Such a
    /// stage has no task parameters. Stages that an aligned edge connects are all elastic, or none is.
    pub is_elastic: bool,
    /// The stage has no tasks if one of these is false.
    pub conditions: Vec<SizeCondition>,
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

/// Compares the committed size of an earlier stage's output with a limit. Two stages that differ only in `is_within`
/// are alternatives, of which exactly one runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeCondition {
    pub stage_index: u32,
    pub output_index: u32,
    /// Encoded bytes, summed over all tasks.
    pub max_bytes: u64,
    pub is_within: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StageOutput {
    #[serde(with = "crate::ipc_schema")]
    pub schema: SchemaRef,
    pub partition_count: u32,
    /// The planner's estimate, summed over all tasks.
    pub estimated_size: DataSize,
    /// The program of an intermediate exchange level: it writes the rows of its only input, which it may combine, to
    /// the same partitions of its only output. Without one, the exchange is direct.
    pub relay_program: Option<Bytes>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSize {
    pub row_count: u64,
    /// After encoding.
    pub byte_count: u64,
}

impl DataSize {
    pub fn scale_by(self, factor: f64) -> Self {
        let scale_count = |count: u64| (count as f64 * factor).ceil() as u64;
        Self { row_count: scale_count(self.row_count), byte_count: scale_count(self.byte_count) }
    }
}

impl std::iter::Sum for DataSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |sum, size| Self {
            row_count: sum.row_count.saturating_add(size.row_count),
            byte_count: sum.byte_count.saturating_add(size.byte_count),
        })
    }
}

/// Which rows of an output each task of a consumer reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribution {
    /// A range of partitions, from all producers. The ranges ascend with the task index. An elastic stage has the same
    /// ranges for all such inputs, and any other stage divides each input into equally long ones.
    Partitioned,
    /// All rows.
    Broadcast,
    /// The rows of the producer with the same task index, if there is one. An elastic stage has the partition ranges
    /// of that producer, and reads only one stage in this way.
    Aligned,
    /// The rows of a range of producers. Each producer is read by one task.
    Unpartitioned,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageInput {
    pub stage_index: u32,
    pub output_index: u32,
    pub distribution: Distribution,
    /// True if a task that reads no row from this input need not run.
    pub is_required: bool,
    /// True if several tasks may share the rows of one partition, provided that each reads that whole partition of the
    /// other inputs. At most one input of a stage is divisible.
    pub is_divisible: bool,
    /// True if the partitions are ranges of a key, so that a producer of clustered rows writes to few of them.
    pub has_key_ranges: bool,
    /// True if the input may be so much larger than its estimate that even a narrow consumer waits for its size.
    pub is_size_uncertain: bool,
}

impl StageInput {
    pub fn new(stage_index: u32, output_index: u32, distribution: Distribution) -> Self {
        Self {
            stage_index,
            output_index,
            distribution,
            is_required: false,
            is_divisible: false,
            has_key_ranges: false,
            is_size_uncertain: false,
        }
    }
}

impl Stage {
    pub fn list_inputs(&self, distribution: Distribution) -> impl Iterator<Item = &StageInput> + Clone {
        self.inputs.iter().filter(move |input| input.distribution == distribution)
    }
}

impl StageGraph {
    pub fn get_concurrency_limit(&self) -> u32 {
        self.max_running_task_count.unwrap_or(MAX_WORKER_COUNT).max(1)
    }

    pub fn get_stage(&self, stage_index: u32) -> &Stage {
        &self.stages[stage_index as usize]
    }

    pub fn get_output(&self, input: &StageInput) -> &StageOutput {
        &self.get_stage(input.stage_index).outputs[input.output_index as usize]
    }

    /// Checks the rules that the fields' descriptions state. The scheduler relies on them.
    pub fn validate_stages(&self) -> Result<(), String> {
        let result_stage = self.stages.last().ok_or("it has no stage")?;
        let has_one_partition = matches!(&result_stage.outputs[..], [output] if output.partition_count == 1);
        if !has_one_partition || !result_stage.conditions.is_empty() {
            return Err("the last stage must have no condition, and one output with partition_count=1".into());
        }
        (0..self.stages.len())
            .try_for_each(|index| self.validate_stage(index).map_err(|fault| format!("stage {index} has {fault}")))
    }

    fn validate_stage(&self, stage_index: usize) -> Result<(), String> {
        let stage = &self.stages[stage_index];
        let (task_count, parameter_count) = (stage.task_count as usize, stage.task_parameters.len());
        if task_count == 0 || parameter_count > 0 && (parameter_count != task_count || stage.is_elastic) {
            let is_elastic = stage.is_elastic;
            return Err(format!("task_count={task_count}, is_elastic={is_elastic} and {parameter_count} parameters"));
        }
        if stage.outputs.is_empty() || stage.outputs.iter().any(|output| output.partition_count == 0) {
            return Err("no output, or one with partition_count=0".into());
        }
        let references = stage.inputs.iter().map(|input| (input.stage_index, input.output_index));
        let conditions = stage.conditions.iter().map(|condition| (condition.stage_index, condition.output_index));
        for (producer_index, output_index) in references.chain(conditions) {
            let producer = self.stages[..stage_index].get(producer_index as usize);
            if producer.is_none_or(|producer| output_index as usize >= producer.outputs.len()) {
                return Err(format!("a reference to output {output_index} of stage {producer_index}"));
            }
        }
        let partitioned_inputs = stage.list_inputs(Distribution::Partitioned);
        if stage.is_elastic && !partitioned_inputs.map(|input| self.get_output(input).partition_count).all_equal() {
            return Err("partitioned inputs that differ in partition_count".into());
        }
        let mut aligned_indices = stage.list_inputs(Distribution::Aligned).map(|input| input.stage_index);
        if aligned_indices.clone().any(|index| self.get_stage(index).is_elastic != stage.is_elastic)
            || stage.is_elastic && !aligned_indices.all_equal()
        {
            return Err("aligned inputs whose tasks may not match its own".into());
        }
        if stage.inputs.iter().filter(|input| input.is_divisible).count() > 1 {
            return Err("several divisible inputs".into());
        }
        Ok(())
    }
}
