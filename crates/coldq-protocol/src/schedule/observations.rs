//! The sizes that commits report, summed by output.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{ScheduledStage, StageKind};
use crate::{DataSize, Stage, StageGraph};

/// A decision measures about this many commits of a wider stage.
const SAMPLE_TASK_COUNT: u32 = 2048;

impl StageGraph {
    /// Returns true if a decision that measures `producer` reads the summaries of its task `task_index`. The sample is
    /// spread over all task indices. It has every task if a consumer needs a proof, or skips producers by their ranges.
    pub fn is_task_sampled(&self, producer: &ScheduledStage, task_index: u32) -> bool {
        let is_producer = |graph_index| producer.kind == StageKind::Program { graph_index };
        let needs_all_commits = |stage: &Stage| {
            let mut inputs = stage.inputs.iter().filter(|input| is_producer(input.stage_index));
            stage.conditions.iter().any(|condition| is_producer(condition.stage_index))
                || inputs.any(|input| input.is_required || input.has_key_ranges)
        };
        // Multiples of the golden ratio are evenly spread in every range of indices.
        let position = u64::from(task_index.wrapping_mul(0x9E37_79B9)) * u64::from(producer.task_count);
        position >> 32 < u64::from(SAMPLE_TASK_COUNT) || self.stages.iter().any(needs_all_commits)
    }
}

/// What one commit reports about one output.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct OutputSummary {
    pub slice_sizes: Vec<DataSize>,
    /// The partition with the most rows, and their count.
    pub largest_partition: (u32, u64),
}

impl OutputSummary {
    /// Returns the slice that carries the task's statistics: one that has rows if any does, and so is read anyway.
    pub fn choose_report_slice(&self, task_index: u32) -> u32 {
        let index = (task_index as usize).checked_rem(self.list_written_slices().count());
        index.and_then(|index| self.list_written_slices().nth(index)).unwrap_or(0)
    }

    fn list_written_slices(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.slice_sizes).filter(|(_, size)| size.row_count > 0).map(|(slice_index, _)| slice_index)
    }
}

/// The commits that a decision has seen, by the index of their scheduled stage.
#[derive(Debug, Default)]
pub struct Observations {
    /// Since the latest tasks were scheduled.
    pub elapsed_seconds: f64,
    commit_counts: BTreeMap<u32, u32>,
    outputs: BTreeMap<(u32, u32), ObservedOutput>,
}

#[derive(Debug, Default)]
pub(super) struct ObservedOutput {
    pub size: DataSize,
    pub slice_row_counts: Vec<u64>,
    pub producers: BTreeMap<u32, ObservedProducer>,
}

#[derive(Debug)]
pub(super) struct ObservedProducer {
    pub row_count: u64,
    /// Covers every slice that has rows or statistics.
    pub slices: Range<u32>,
    pub largest_partition: (u32, u64),
}

impl Observations {
    /// Call it once for each task. `summaries` has an entry for each output, or none if the stage is not measured.
    pub fn record_commit(&mut self, stage_index: u32, task_index: u32, summaries: &[OutputSummary]) {
        *self.commit_counts.entry(stage_index).or_default() += 1;
        for (output_index, summary) in (0..).zip(summaries) {
            let output = self.outputs.entry((stage_index, output_index)).or_default();
            let size: DataSize = summary.slice_sizes.iter().copied().sum();
            output.size = [output.size, size].into_iter().sum();
            output.slice_row_counts.resize(summary.slice_sizes.len(), 0);
            for (row_count, size) in output.slice_row_counts.iter_mut().zip(&summary.slice_sizes) {
                *row_count += size.row_count;
            }
            let slices = summary.list_written_slices().next().unwrap_or(0)
                ..summary.list_written_slices().last().unwrap_or(0) + 1;
            let producer =
                ObservedProducer { row_count: size.row_count, slices, largest_partition: summary.largest_partition };
            output.producers.insert(task_index, producer);
        }
    }

    pub fn count_commits(&self, stage_index: u32) -> u32 {
        self.commit_counts.get(&stage_index).copied().unwrap_or(0)
    }

    pub(super) fn get_output(&self, stage_index: u32, output_index: u32) -> &ObservedOutput {
        static UNOBSERVED: ObservedOutput = ObservedOutput {
            size: DataSize { row_count: 0, byte_count: 0 },
            slice_row_counts: Vec::new(),
            producers: BTreeMap::new(),
        };
        self.outputs.get(&(stage_index, output_index)).unwrap_or(&UNOBSERVED)
    }
}
