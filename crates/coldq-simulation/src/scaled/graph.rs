//! Describes a query by its stages' true sizes and the planner's errors, and builds its stage graph.

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use bytes::Bytes;
use coldq_protocol::cost::{CostModel, LINK_BYTES_PER_SECOND, MAX_FAN_IN};
use coldq_protocol::{DataSize, Distribution, Stage, StageGraph, StageInput, StageOutput};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use super::executor::{Program, ScanParameters};
use super::rows::{RowScale, compute_block_checksum, create_schema, list_rows, sum_checksums};
use crate::scan_progress::POSITION_COUNT;

/// That of the planner's hash exchanges.
const MIN_ELASTIC_PARTITION_COUNT: u32 = 8192;
/// For each producer or consumer, whichever are more.
const MAX_MOCK_ROWS_PER_TASK: f64 = 128.0;
const MIN_BYTES_PER_MOCK_ROW: f64 = 16e3;
/// The sizes of a scan's tasks are within this fraction of their mean.
const TASK_SIZE_SPREAD: f64 = 0.15;

/// What pieces of a scan task do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Division {
    /// They continue where the task stopped.
    Resumes,
    /// They repeat the whole task, as in an ASOF join.
    Repeats,
    Impossible,
}

/// Sizes and times are the true ones, summed over all tasks.
#[derive(Debug, Clone)]
pub struct StageModel {
    pub label: &'static str,
    /// The planner's choice.
    pub task_count: u32,
    pub is_elastic: bool,
    /// The stages that this one reads by partition. Each stage but the last has exactly one consumer.
    pub input_indices: Vec<usize>,
    pub scanned_bytes: f64,
    pub cpu_seconds: f64,
    pub output_row_count: f64,
    pub output_bytes: f64,
    pub division: Division,
    /// Some scan tasks have these multiples of the others' rows, which the planner does not know.
    pub large_task_factors: &'static [f64],
    /// The fraction of the output that has one key.
    pub frequent_key_fraction: f64,
    /// The planner's estimates are these multiples of the true values.
    pub cpu_estimate_factor: f64,
    pub output_estimate_factor: f64,
}

impl StageModel {
    /// Its output is one small row for each task.
    pub fn new_scan(task_count: u32, scanned_bytes: f64, cpu_seconds: f64) -> Self {
        Self {
            label: "scan",
            task_count,
            is_elastic: false,
            input_indices: Vec::new(),
            scanned_bytes,
            cpu_seconds,
            output_row_count: task_count.into(),
            output_bytes: 100.0 * f64::from(task_count),
            division: Division::Resumes,
            large_task_factors: &[],
            frequent_key_fraction: 0.0,
            cpu_estimate_factor: 1.0,
            output_estimate_factor: 1.0,
        }
    }

    /// Like the planner's stages, it is elastic unless it has one task.
    pub fn new_consumer(label: &'static str, input_indices: &[usize], task_count: u32, cpu_seconds: f64) -> Self {
        let (is_elastic, input_indices, division) = (task_count > 1, input_indices.to_vec(), Division::Impossible);
        Self { label, is_elastic, input_indices, division, ..Self::new_scan(task_count, 0.0, cpu_seconds) }
    }

    pub fn with_output(self, output_row_count: f64, output_bytes: f64) -> Self {
        Self { output_row_count, output_bytes, ..self }
    }

    fn create_scan_parameters(&self, first_block_id: u64) -> Vec<Bytes> {
        let task_count = if self.scanned_bytes > 0.0 { self.task_count as usize } else { 0 };
        let mut rng = SmallRng::seed_from_u64(first_block_id);
        let mut weights = Vec::from_iter((0..task_count).map(|_| 1.0 + TASK_SIZE_SPREAD * rng.random_range(-1.0..1.0)));
        for (number, &factor) in (1..).zip(self.large_task_factors) {
            weights[task_count * number / (self.large_task_factors.len() + 1)] = factor;
        }
        let bytes_per_weight = self.scanned_bytes / weights.iter().sum::<f64>();
        let block_ids = (first_block_id..).step_by(POSITION_COUNT as usize);
        let create_parameters = |(weight, first_block_id): (&f64, u64)| {
            encode_value(&ScanParameters { first_block_id, byte_count: weight * bytes_per_weight })
        };
        weights.iter().zip(block_ids).map(create_parameters).collect()
    }
}

#[derive(Debug, Clone, Default)]
pub struct QueryModel {
    pub stages: Vec<StageModel>,
    pub cost_model: CostModel,
    pub exchange_level_count: Option<u32>,
}

pub struct ScaledWorkload {
    pub graph: StageGraph,
    expected_checksum: u64,
}

impl QueryModel {
    /// Appends a task that gathers the output of the last of `stages`, unless that stage has one task.
    pub fn new(stages: impl Into<Vec<StageModel>>) -> Self {
        let mut stages = stages.into();
        if stages.last().is_some_and(|stage| stage.task_count > 1) {
            stages.push(StageModel::new_consumer("gather", &[stages.len() - 1], 1, 0.02));
        }
        Self { stages, ..Self::default() }
    }

    fn find_consumer(&self, stage_index: usize) -> Option<&StageModel> {
        self.stages.iter().find(|stage| stage.input_indices.contains(&stage_index))
    }

    fn choose_row_scale(&self, stage_index: usize) -> RowScale {
        let stage = &self.stages[stage_index];
        let consumer_count = self.find_consumer(stage_index).map_or(1, |consumer| consumer.task_count);
        let max_row_count = MAX_MOCK_ROWS_PER_TASK * f64::from(stage.task_count.max(consumer_count));
        let row_count = (stage.output_bytes / MIN_BYTES_PER_MOCK_ROW).clamp(stage.task_count.into(), max_row_count);
        RowScale { row_count: stage.output_row_count / row_count, byte_count: stage.output_bytes / row_count }
    }

    fn create_output(&self, stage_index: usize) -> StageOutput {
        /// Decoding and encoding.
        const RELAY_SECONDS_PER_BYTE: f64 = 6e-9;
        let (stage, scale) = (&self.stages[stage_index], self.choose_row_scale(stage_index));
        let partition_count =
            self.find_consumer(stage_index).map_or(1, |&StageModel { task_count, is_elastic, .. }| {
                task_count
                    * if is_elastic { MIN_ELASTIC_PARTITION_COUNT.div_ceil(task_count).next_power_of_two() } else { 1 }
            });
        let relay_program = Program {
            input_scales: vec![scale],
            output_scale: scale,
            cpu_seconds_per_byte: RELAY_SECONDS_PER_BYTE,
            is_relay: true,
            ..Program::default()
        };
        let size = DataSize { row_count: stage.output_row_count as u64, byte_count: stage.output_bytes as u64 };
        StageOutput {
            schema: create_schema(scale),
            partition_count,
            estimated_size: size.scale_by(stage.output_estimate_factor),
            relay_program: (partition_count > 1 || stage.task_count > MAX_FAN_IN).then(|| encode_value(&relay_program)),
        }
    }

    pub fn build_workload(&self) -> ScaledWorkload {
        let (mut stages, mut block_count) = (Vec::new(), 0);
        for (stage_index, model) in self.stages.iter().enumerate() {
            let (indices, output_scale) = (model.input_indices.iter(), self.choose_row_scale(stage_index));
            let sum_input_bytes = |get_factor: fn(&StageModel) -> f64| {
                let producers = indices.clone().map(|&index| &self.stages[index]);
                model.scanned_bytes + producers.map(|stage| stage.output_bytes * get_factor(stage)).sum::<f64>()
            };
            let input_bytes = sum_input_bytes(|_| 1.0);
            let estimated_seconds = model.cpu_seconds * model.cpu_estimate_factor
                + sum_input_bytes(|stage| stage.output_estimate_factor) / LINK_BYTES_PER_SECOND;
            let program = Program {
                input_scales: indices.clone().map(|&index| self.choose_row_scale(index)).collect(),
                output_scale,
                cpu_seconds_per_byte: model.cpu_seconds / input_bytes,
                output_rows_per_byte: model.output_bytes / output_scale.byte_count / input_bytes,
                frequent_key_fraction: model.frequent_key_fraction,
                is_relay: false,
                is_stoppable: model.division == Division::Resumes,
            };
            let task_parameters = model.create_scan_parameters(block_count);
            block_count += task_parameters.len() as u64 * POSITION_COUNT;
            stages.push(Stage {
                label: model.label.to_owned(),
                task_count: model.task_count,
                is_elastic: model.is_elastic,
                program: encode_value(&program),
                task_parameters,
                inputs: indices.map(|&index| StageInput::new(index as u32, 0, Distribution::Partitioned)).collect(),
                outputs: vec![self.create_output(stage_index)],
                is_splittable: model.division != Division::Impossible,
                estimated_task_seconds: estimated_seconds / f64::from(model.task_count),
                ..Stage::default()
            });
        }
        ScaledWorkload {
            graph: StageGraph {
                stages,
                cost_model: self.cost_model,
                exchange_level_count: self.exchange_level_count,
                ..StageGraph::default()
            },
            expected_checksum: sum_checksums((0..block_count).map(compute_block_checksum)),
        }
    }
}

impl ScaledWorkload {
    pub fn check_rows(&self, batches: &[RecordBatch]) -> Result<()> {
        let checksum = sum_checksums(batches.iter().flat_map(list_rows).map(|row| row.checksum));
        let expected_checksum = self.expected_checksum;
        ensure!(checksum == expected_checksum, "wrong answer: checksum={checksum}, expected {expected_checksum}");
        Ok(())
    }
}

fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("it is serializable").into()
}
