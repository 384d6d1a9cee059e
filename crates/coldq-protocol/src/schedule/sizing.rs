//! Predicts the size of a stage's inputs from their commits, and from that its work and its width.

use std::ops::Range;

use super::MAX_SHARED_ROWS_PER_SLICE;
use super::observations::ObservedOutput;
use crate::cost::{CostModel, EXCHANGE_COMPRESSION_RATIO, estimate_transfer_seconds};
use crate::{DataSize, Distribution, Stage, StageInput, StageOutput};

/// Bounds the computation per input row beyond the planner's estimate, which may be mostly fixed costs.
const MAX_SECONDS_PER_EXTRA_ROW: f64 = 500e-9;
const MIN_SECONDS_PER_ROW: f64 = 30e-9;
/// Bounds the memory of a task whose rows compress well.
const MAX_TASK_ROW_COUNT: f64 = 16e6;
/// Decoding one slice of one producer, and passing it through the operators, however few its rows.
const SECONDS_PER_SLICE: f64 = 15e-6;
/// A stage of up to this many tasks runs on workers that are waiting already.
const MAX_WARM_TASK_COUNT: u32 = 16;
/// The latency of such a stage, as a fraction of [`CostModel::stage_latency_seconds`].
const WARM_LATENCY_FRACTION: f64 = 0.25;

/// One input of a stage, whose producer is scheduled.
pub(super) struct Source<'a> {
    pub input: &'a StageInput,
    pub output: &'a StageOutput,
    /// Of the scheduled producer.
    pub stage_index: u32,
    pub producer_count: u32,
    /// Also counts the commits that are outside a sample, and so are not measured.
    pub commit_count: u32,
    /// A task can read the producers directly if its range starts and ends at multiples of this, or at the last
    /// partition. It is 1 for a producer in the same phase, whose slices are chosen afterwards.
    pub partitions_per_slice: u32,
    pub estimated_size: DataSize,
    pub observed: &'a ObservedOutput,
}

impl Source<'_> {
    pub fn get_measured_fraction(&self) -> f64 {
        match self.producer_count {
            0 => 1.0,
            producer_count => self.observed.producers.len() as f64 / f64::from(producer_count),
        }
    }

    /// Returns 0 until a commit is measured.
    pub fn get_committed_fraction(&self) -> f64 {
        match self.get_measured_fraction() {
            0.0 => 0.0,
            fraction => fraction.max(f64::from(self.commit_count) / f64::from(self.producer_count.max(1))),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.observed.producers.len() == self.producer_count as usize
    }

    /// Returns true if at least nine tenths of the measured producers wrote rows.
    pub fn are_most_commits_filled(&self) -> bool {
        let producers = &self.observed.producers;
        10 * producers.values().filter(|producer| producer.row_count == 0).count() <= producers.len()
    }

    /// Returns true if more tasks would each read less of this input.
    pub fn is_divided_among_tasks(&self) -> bool {
        self.input.distribution != Distribution::Broadcast
    }

    pub fn predict_size(&self) -> DataSize {
        match self.get_measured_fraction() {
            0.0 => self.estimated_size,
            fraction => self.observed.size.scale_by(1.0 / fraction),
        }
    }

    /// Predicts how many slices the producers encode separately.
    fn predict_slice_count(&self) -> u64 {
        let slice_count = u64::from(self.producer_count) * self.observed.slice_row_counts.len() as u64;
        let has_shared_slices = self.predict_size().row_count <= slice_count * MAX_SHARED_ROWS_PER_SLICE;
        let written_count: usize = self.observed.producers.values().map(|producer| producer.slices.len()).sum();
        if has_shared_slices { 0 } else { written_count as u64 }
    }

    pub fn convert_to_partitions(&self, slices: Range<u32>) -> Range<u32> {
        slices.start * self.partitions_per_slice
            ..self.output.partition_count.min(slices.end * self.partitions_per_slice)
    }

    /// Predicts the rows of each partition. Those of unmeasured producers are taken to be spread evenly: on sorted
    /// data, they fall into other partitions than the measured ones.
    pub fn predict_partition_rows(&self) -> Vec<f64> {
        let partition_count = self.output.partition_count as usize;
        let unmeasured_row_count = self.predict_size().row_count.saturating_sub(self.observed.size.row_count);
        let mut row_counts = vec![unmeasured_row_count as f64 / partition_count as f64; partition_count];
        let mut slice_row_counts = self.observed.slice_row_counts.clone();
        for (partition, row_count) in self.observed.producers.values().map(|producer| producer.largest_partition) {
            row_counts[partition as usize] += row_count as f64;
            let slice_row_count = &mut slice_row_counts[(partition / self.partitions_per_slice) as usize];
            *slice_row_count = slice_row_count.saturating_sub(row_count);
        }
        for (slice, row_count) in row_counts.chunks_mut(self.partitions_per_slice as usize).zip(slice_row_counts) {
            let mean_row_count = row_count as f64 / slice.len() as f64;
            slice.iter_mut().for_each(|row_count| *row_count += mean_row_count);
        }
        row_counts
    }

    /// Predicts the rows that each producer has in `partitions`.
    pub fn predict_producer_rows(&self, partitions: &Range<u32>) -> Vec<f64> {
        let partition_fraction = partitions.len() as f64 / f64::from(self.output.partition_count);
        let measured_rows = self.observed.producers.iter().map(|(&index, producer)| {
            let (partition, row_count) = producer.largest_partition;
            let known_row_count = if partitions.contains(&partition) { row_count } else { 0 };
            (index, (producer.row_count as f64 * partition_fraction).max(known_row_count as f64))
        });
        let measured_count = self.observed.producers.len().max(1) as f64;
        let mean_row_count = measured_rows.clone().map(|(_, row_count)| row_count).sum::<f64>() / measured_count;
        let mut row_counts = vec![mean_row_count; self.producer_count as usize];
        measured_rows.for_each(|(index, row_count)| row_counts[index as usize] = row_count);
        row_counts
    }
}

/// The planner's estimates for a stage, corrected by the sizes of its inputs.
pub(super) struct StageSize {
    /// The inputs that are divided among the tasks.
    pub input_size: DataSize,
    /// Summed over all tasks.
    pub work_seconds: f64,
    /// The factor by which the estimates of the stage's outputs change.
    pub output_factor: f64,
}

impl StageSize {
    pub fn predict(stage: &Stage, sources: &[Source<'_>]) -> Self {
        let sum_sizes = |is_divided: bool| -> (DataSize, f64) {
            let sources = sources.iter().filter(|source| source.is_divided_among_tasks() == is_divided);
            let planned_size: DataSize = sources.clone().map(|source| source.output.estimated_size).sum();
            let size: DataSize = sources.map(Source::predict_size).sum();
            (size, size.row_count.max(1) as f64 / planned_size.row_count.max(1) as f64)
        };
        let ((input_size, input_factor), (_, broadcast_factor)) = (sum_sizes(true), sum_sizes(false));
        let planned_seconds = stage.estimated_task_seconds * f64::from(stage.task_count);
        // The work of a stage with task parameters is mostly its scan.
        if !stage.task_parameters.is_empty() || input_factor == 1.0 && broadcast_factor == 1.0 {
            return Self { input_size, work_seconds: planned_seconds, output_factor: 1.0 };
        }
        let row_count = input_size.row_count as f64;
        // A required input lists the splits of a scan, whose work does not shrink with a broadcast.
        let is_scan = sources.iter().any(|source| source.input.is_required);
        let scaled_seconds = planned_seconds * input_factor * if is_scan { 1.0 } else { broadcast_factor.min(1.0) };
        let slice_count: u64 = sources.iter().map(Source::predict_slice_count).sum();
        let min_seconds = estimate_transfer_seconds(estimate_memory_bytes(input_size))
            + row_count * MIN_SECONDS_PER_ROW
            + slice_count as f64 * SECONDS_PER_SLICE;
        let work_seconds = scaled_seconds.min(planned_seconds + row_count * MAX_SECONDS_PER_EXTRA_ROW).max(min_seconds);
        Self { input_size, work_seconds, output_factor: input_factor }
    }

    pub fn choose_task_count(&self, cost_model: CostModel) -> u32 {
        let byte_count = estimate_memory_bytes(self.input_size);
        let compute_seconds = (self.work_seconds - estimate_transfer_seconds(byte_count)).max(0.0);
        let warm_model = CostModel {
            stage_latency_seconds: cost_model.stage_latency_seconds * WARM_LATENCY_FRACTION,
            max_task_count: cost_model.max_task_count.min(MAX_WARM_TASK_COUNT),
            ..cost_model
        };
        let [task_count, warm_task_count] =
            [cost_model, warm_model].map(|model| model.choose_consumer_count(byte_count, compute_seconds));
        let bounded_count = cost_model.count_bounded_tasks(self.input_size.row_count as f64 / MAX_TASK_ROW_COUNT);
        u64::from(task_count.max(warm_task_count).max(bounded_count)).min(self.input_size.row_count).max(1) as u32
    }
}

pub(super) fn estimate_memory_bytes(size: DataSize) -> f64 {
    size.byte_count as f64 / EXCHANGE_COMPRESSION_RATIO
}
