//! Running functions: those whose result follows from a state of the partition's earlier rows, and the row itself.
//!
//! Invariant: a kernel that starts from the state of some first rows of a partition gives the later rows the results
//! that they have in the whole partition. So a task evaluates one batch at a time, and a cell starts from the merged
//! states of the earlier cells.

mod call;
mod cell_operators;
mod evaluator;
mod latest;
mod reductions;
mod selection;

use std::ops::Range;

pub use call::{RunningCall, RunningKind, SelectionKey};
pub use cell_operators::{MergeStates, ResumeWindows, SummarizeParts};
use datafusion::arrow::array::{ArrayRef, BooleanBufferBuilder};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::internal_err;
use datafusion::error::Result;
pub(super) use evaluator::RunningWindows;

/// The rows of one batch, as a kernel sees them.
#[derive(Clone, Copy)]
struct KernelInput<'a> {
    arguments: &'a [ArrayRef],
    /// The rows that change the state.
    selected_rows: &'a BooleanBuffer,
    /// They cover the rows, and none is empty.
    partitions: &'a [Range<usize>],
    /// The initial state of each partition. NULL and `None` stand for the state of no rows.
    seeds: Option<&'a ArrayRef>,
    /// Ascending runs of rows that share one result.
    peer_runs: &'a [Range<usize>],
    result_type: &'a DataType,
}

struct KernelOutput {
    results: ArrayRef,
    /// The final state of each partition.
    states: ArrayRef,
}

impl KernelInput<'_> {
    /// Gives each row the result of its last peer.
    fn fill_peers<T: Clone>(&self, results: &mut [T]) {
        for run in self.peer_runs {
            let result = results[run.end - 1].clone();
            results[run.clone()].fill(result);
        }
    }

    fn has_seed(&self, partition_index: usize) -> bool {
        self.seeds.is_some_and(|seeds| seeds.is_valid(partition_index))
    }

    /// Returns the rows whose frames have no selected row, in the partitions for which `has_earlier_rows` is false.
    fn find_empty_frames(&self, has_earlier_rows: impl Fn(usize) -> bool) -> Option<NullBuffer> {
        let mut has_rows = BooleanBufferBuilder::new(self.selected_rows.len());
        for (index, rows) in self.partitions.iter().enumerate() {
            if !has_earlier_rows(index) {
                let first_row = rows.clone().find(|&row| self.selected_rows.value(row)).unwrap_or(rows.end);
                let run = self.peer_runs.get(self.peer_runs.partition_point(|run| run.end <= first_row));
                has_rows.append_n(run.map_or(first_row, |run| run.start.min(first_row)) - rows.start, false);
            }
            has_rows.append_n(rows.end - has_rows.len(), true);
        }
        Some(NullBuffer::new(has_rows.finish())).filter(|nulls| nulls.null_count() > 0)
    }
}

impl RunningKind {
    fn run_kernel(&self, input: KernelInput<'_>) -> Result<KernelOutput> {
        match *self {
            Self::Count | Self::Rank | Self::DenseRank => Ok(reductions::count_rows(input, *self == Self::Rank)),
            Self::Sum => reductions::sum_values(input),
            Self::CoMoment => Ok(reductions::compute_co_moments(input)),
            Self::ExponentialMean(decay) => Ok(reductions::compute_exponential_means(input, decay)),
            Self::Accumulator(ref name) => reductions::accumulate_rows(input, name),
            Self::Selection(selection) => selection.select_values(input),
            Self::Latest { is_max, is_sum } => latest::reduce_latest_rows(input, is_max, is_sum),
        }
    }

    /// Returns, for each of `states`, the merged states before it in its one of `partitions`.
    fn merge_earlier_states(&self, states: &ArrayRef, partitions: &[Range<usize>]) -> Result<ArrayRef> {
        match *self {
            Self::CoMoment => Ok(reductions::merge_co_moments(states, partitions)),
            Self::ExponentialMean(decay) => Ok(reductions::merge_exponential_means(states, partitions, decay)),
            Self::Accumulator(ref name) => reductions::merge_accumulators(states, partitions, name),
            Self::Selection(selection) => selection.merge_states(states, partitions),
            Self::Latest { .. } => latest::merge_states(states, partitions),
            Self::Count | Self::Rank | Self::DenseRank | Self::Sum => internal_err!("`sum` merges states of {self:?}"),
        }
    }
}
