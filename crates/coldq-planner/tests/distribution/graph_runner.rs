//! Runs every task of a stage graph in order, with the workers' scheduler and executor, and an exchange in memory.

use std::sync::Arc;

use async_trait::async_trait;
use coldq_encoding::{EncodedSlice, SliceBuffer, decode_slice};
use coldq_protocol::schedule::{Observations, OutputSummary, ScheduledStage, StageKind, schedule_phase};
use coldq_protocol::{
    DataSize, Piece, ProgramKind, StageGraph, TaskError, TaskExecutor, TaskIo, TaskPiece, TaskRequest,
};
use datafusion::arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::declared_partitioning::{RUNNING_TASK, RunningTask};

/// Indexed by output, then by slice.
type TaskOutputs = Vec<Vec<EncodedSlice>>;

struct MemoryIo {
    stage: ScheduledStage,
    task_index: u32,
    /// Of the piece that runs.
    inputs: Mutex<Vec<Vec<RecordBatch>>>,
    /// Each output's slices, and the row count of each of its partitions.
    outputs: Mutex<Vec<(SliceBuffer, Vec<u64>)>>,
}

#[async_trait]
impl TaskIo for MemoryIo {
    fn read_input(&self, input_index: u32) -> BoxStream<'static, Result<RecordBatch, TaskError>> {
        // The reverse order exposes a plan that depends on the order of an exchange.
        futures::stream::iter(self.inputs.lock()[input_index as usize].clone().into_iter().rev().map(Ok)).boxed()
    }

    fn count_partitions(&self, output_index: u32) -> u32 {
        self.outputs.lock()[output_index as usize].1.len() as u32
    }

    async fn write_output(
        &self,
        output_index: u32,
        batch: RecordBatch,
        partitions: Option<&[u32]>,
    ) -> Result<(), TaskError> {
        let (buffer, row_counts) = &mut self.outputs.lock()[output_index as usize];
        let route_row = |&partition: &u32| {
            row_counts[partition as usize] += 1;
            self.stage.outputs[output_index as usize].find_slice(self.task_index, partition).unwrap()
        };
        let slice_indices = partitions.map(|partitions| partitions.iter().map(route_row).collect_vec());
        buffer.append(batch, slice_indices.as_deref()).unwrap();
        Ok(())
    }
}

impl MemoryIo {
    fn finish_outputs(&self) -> (TaskOutputs, Vec<OutputSummary>) {
        let finish_output = |(buffer, row_counts): &mut (SliceBuffer, Vec<u64>)| {
            let slices = buffer.encode_slices().unwrap();
            let measure_slice =
                |slice: &EncodedSlice| DataSize { row_count: slice.row_count, byte_count: slice.bytes.len() as u64 };
            let largest_partition = (0..).zip(row_counts.iter().copied()).max_by_key(|partition| partition.1).unwrap();
            let slice_sizes = slices.iter().map(measure_slice).collect();
            (slices, OutputSummary { slice_sizes, largest_partition })
        };
        self.outputs.lock().iter_mut().map(finish_output).unzip()
    }
}

#[derive(Debug, Default)]
pub struct RowCounts {
    pub scanned: u64,
    pub scanned_bytes: u64,
    /// The rows that all stages but the result stage have written.
    pub exchanged: u64,
    /// Of the stages of the graph, as they ran.
    pub task_counts: Vec<u32>,
}

struct FinishedStage {
    stage: ScheduledStage,
    /// By task.
    commits: Vec<(TaskOutputs, Vec<OutputSummary>)>,
}

/// Returns the result rows. Each task that can be divided runs as `piece_count` pieces, of which the last is divided again.
pub async fn run_graph(
    graph: &StageGraph,
    executor: &dyn TaskExecutor,
    piece_count: u32,
) -> Result<(Vec<RecordBatch>, RowCounts), TaskError> {
    graph.validate_stages().unwrap();
    let mut counts = RowCounts { task_counts: vec![0; graph.stages.len()], ..RowCounts::default() };
    let mut finished_stages: Vec<FinishedStage> = Vec::new();
    loop {
        for stage in decide_phase(graph, &finished_stages) {
            let mut commits = Vec::new();
            for task_index in (0..stage.task_count).filter(|_| !stage.is_decision()) {
                let whole_task = TaskPiece { graph, stage: &stage, task_index, piece: Piece::WHOLE_TASK };
                let io = Arc::new(create_io(whole_task));
                let mut pieces = vec![Piece::WHOLE_TASK];
                for _ in 0..2 * u32::from(piece_count > 1) {
                    let piece = pieces.pop().unwrap();
                    pieces.extend(TaskPiece { piece, ..whole_task }.divide_piece(piece_count, 0, &[]));
                }
                for piece in pieces {
                    *io.inputs.lock() = read_inputs(&finished_stages, TaskPiece { piece, ..whole_task });
                    let request = create_request(graph, &stage, task_index, piece);
                    let task = RunningTask {
                        stage_index: finished_stages.len(),
                        task_index: stage.get_range_index(task_index),
                    };
                    let metrics = RUNNING_TASK.scope(task, executor.execute_task(request, io.clone())).await?;
                    counts.scanned += metrics.rows_scanned;
                    counts.scanned_bytes += metrics.bytes_scanned;
                }
                commits.push(io.finish_outputs());
            }
            if let StageKind::Program { graph_index } = stage.kind {
                counts.task_counts[graph_index as usize] = stage.task_count;
            }
            let slices = commits.iter().flat_map(|(outputs, _)| outputs).flatten();
            if graph.is_result_stage(&stage.kind) {
                let schema = &graph.describe_outputs(&stage.kind)[0].schema;
                return Ok((
                    slices.flat_map(|slice| decode_slice(schema.clone(), slice.bytes.clone()).unwrap()).collect(),
                    counts,
                ));
            }
            counts.exchanged += slices.map(|slice| slice.row_count).sum::<u64>();
            finished_stages.push(FinishedStage { stage, commits });
        }
    }
}

/// Decides from as few commits as the scheduler accepts.
fn decide_phase(graph: &StageGraph, finished_stages: &[FinishedStage]) -> Vec<ScheduledStage> {
    let (stages, mut observations) =
        (finished_stages.iter().map(|finished| &finished.stage).collect_vec(), Observations::default());
    let mut commits = (0..).zip(finished_stages).flat_map(|(stage_index, finished)| {
        (0..).zip(&finished.commits).map(move |(task_index, (_, summaries))| (stage_index, task_index, summaries))
    });
    loop {
        if let Some(phase) = schedule_phase(graph, &stages, &observations) {
            return phase;
        }
        let (stage_index, task_index, summaries) = commits.next().expect("all commits together allow a decision");
        observations.record_commit(stage_index, task_index, summaries);
    }
}

fn read_inputs(finished_stages: &[FinishedStage], task: TaskPiece<'_>) -> Vec<Vec<RecordBatch>> {
    let TaskPiece { graph, stage, .. } = task;
    let inputs = stage.inputs.iter().enumerate().map(|(input_index, input)| {
        let (producer, output_index) = (&finished_stages[input.stage_index as usize], input.output_index as usize);
        let schema = &graph.describe_outputs(&producer.stage.kind)[output_index].schema;
        let slice_indices = task.locate_slices(input_index, &producer.stage.outputs[output_index]);
        let read_slice = |(producer_index, slice_index): (u32, u32)| {
            let slice = &producer.commits[producer_index as usize].0[output_index][slice_index as usize];
            decode_slice(schema.clone(), slice.bytes.clone()).unwrap()
        };
        task.list_producers(input_index).into_iter().cartesian_product(slice_indices).flat_map(read_slice).collect()
    });
    inputs.collect()
}

fn create_io(TaskPiece { graph, stage, task_index, .. }: TaskPiece<'_>) -> MemoryIo {
    let outputs = std::iter::zip(&stage.outputs, graph.describe_outputs(&stage.kind)).map(|(output, description)| {
        (
            SliceBuffer::new(description.schema.clone(), output.slice_count),
            vec![0; description.partition_count as usize],
        )
    });
    MemoryIo { stage: stage.clone(), task_index, inputs: Mutex::default(), outputs: Mutex::new(outputs.collect()) }
}

fn create_request(graph: &StageGraph, stage: &ScheduledStage, task_index: u32, piece: Piece) -> TaskRequest {
    let (program, parameters) = match stage.kind {
        StageKind::Program { graph_index } => {
            let definition = graph.get_stage(graph_index);
            (definition.program.clone(), definition.task_parameters.get(stage.get_range_index(task_index) as usize))
        }
        _ => (graph.describe_outputs(&stage.kind)[0].relay_program.clone().unwrap(), None),
    };
    let parameters = parameters.cloned().unwrap_or_default();
    TaskRequest { task_index, piece, program_kind: ProgramKind::Fragment, program, parameters }
}
