//! Divides the work of a task into pieces.
//!
//! Invariant: the pieces that [`TaskPiece::divide_piece`] returns depend only on their cuts and on the plan, and the
//! concatenation of their outputs, in their order, is a valid output of the divided piece.

use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::schedule::{ScheduledOutput, ScheduledStage, StageKind};
use crate::{Distribution, Stage, StageGraph};

const MAX_CUT_COUNT: usize = 4;
/// With fewer samples, partitions are divided into ranges of equal length.
const MIN_SAMPLE_COUNT: usize = 16;

/// What the pieces of one division differ in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Axis {
    /// Consecutive parts of the scanned rows, or of a cell's subcells. The rows before `first_position` in dataset
    /// order belong to no piece: see [`crate::TaskProgress::stop_scan`].
    Rows { first_position: u64 },
    /// Consecutive producers of the inputs that allow it.
    Producers,
    /// The piece has this range of every partitioned input.
    Partitions { start: u32, end: u32 },
    /// The only piece repeats all the work.
    Whole,
}

/// Selects one of the `count` pieces of a division.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub axis: Axis,
    pub index: u32,
    pub count: u32,
}

impl Cut {
    /// The first part is empty only if `items` is.
    fn select_part(self, items: Range<u64>) -> Range<u64> {
        let get_start =
            |index| items.start + ((items.end - items.start) * u64::from(index)).div_ceil(self.count.into());
        get_start(self.index)..get_start(self.index + 1)
    }
}

/// The part of a task that remains after each of its cuts in turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece([Option<Cut>; MAX_CUT_COUNT]);

impl Piece {
    pub const WHOLE_TASK: Self = Self([None; MAX_CUT_COUNT]);

    pub fn list_cuts(self) -> impl Iterator<Item = Cut> {
        self.0.into_iter().flatten()
    }

    pub fn can_add_cut(self) -> bool {
        self.0.contains(&None)
    }

    /// Requires [`Self::can_add_cut`].
    pub fn add_cut(mut self, cut: Cut) -> Self {
        self.0[self.list_cuts().count()] = Some(cut);
        self
    }

    /// Returns the task's number of pieces if all were divided like this one.
    pub fn estimate_piece_count(self) -> u32 {
        self.list_cuts().map(|cut| cut.count).product()
    }

    /// Returns each cut along [`Axis::Rows`], with its `first_position`.
    pub fn list_row_cuts(self) -> impl Iterator<Item = (u64, Cut)> {
        self.list_cuts().filter_map(|cut| match cut.axis {
            Axis::Rows { first_position } => Some((first_position, cut)),
            _ => None,
        })
    }

    /// Applies the cuts along [`Axis::Rows`] to `positions` of equal cost, such as subcells.
    pub fn select_positions(self, positions: Range<u64>) -> Range<u64> {
        self.list_row_cuts().fold(positions, |Range { start, end }, (first_position, cut)| {
            cut.select_part(first_position.clamp(start, end)..end)
        })
    }

    /// If it is set, the executor drops the other partitions' rows of each partitioned input.
    pub fn get_partitions(self) -> Option<Range<u32>> {
        let ranges = self.list_cuts().filter_map(|cut| match cut.axis {
            Axis::Partitions { start, end } => Some(start..end),
            _ => None,
        });
        ranges.last()
    }
}

/// A piece, with the plan of its task.
#[derive(Debug, Clone, Copy)]
pub struct TaskPiece<'a> {
    pub graph: &'a StageGraph,
    pub stage: &'a ScheduledStage,
    pub task_index: u32,
    pub piece: Piece,
}

impl TaskPiece<'_> {
    /// Returns the stage if its program is right for any division of its inputs among tasks, and so among pieces.
    fn find_elastic_stage(&self) -> Option<&Stage> {
        let StageKind::Program { graph_index } = self.stage.kind else { return None };
        Some(self.graph.get_stage(graph_index)).filter(|stage| {
            stage.is_elastic
                && stage.task_parameters.is_empty()
                && stage.list_inputs(Distribution::Aligned).next().is_none()
                && stage
                    .inputs
                    .iter()
                    .map(|input| input.distribution)
                    .filter(|&kind| kind != Distribution::Broadcast)
                    .all_equal()
        })
    }

    fn can_divide_producers(&self, input_index: usize) -> bool {
        matches!(self.stage.kind, StageKind::Relay { .. })
            || self.find_elastic_stage().is_some_and(|stage| {
                let input = stage.inputs[input_index];
                input.distribution == Distribution::Unpartitioned
                    || input.distribution == Distribution::Partitioned && input.is_divisible
            })
    }

    /// Empty if the piece cannot be divided along [`Axis::Partitions`].
    fn get_divisible_partitions(&self) -> Range<u32> {
        let inputs = self.find_elastic_stage().map_or(&[][..], |stage| &stage.inputs);
        let Some(input_index) = inputs.iter().position(|input| input.distribution == Distribution::Partitioned) else {
            return 0..0;
        };
        let task_partitions = self.stage.inputs[input_index].get_read(self.task_index).partitions.clone();
        self.piece.get_partitions().unwrap_or(task_partitions)
    }

    /// Returns the producers whose commits the piece reads, in ascending order.
    pub fn list_producers(&self, input_index: usize) -> Vec<u32> {
        let producers = self.stage.inputs[input_index].list_producers(self.task_index).collect_vec();
        let cuts =
            self.piece.list_cuts().filter(|cut| cut.axis == Axis::Producers && self.can_divide_producers(input_index));
        let Range { start, end } = cuts.fold(0..producers.len() as u64, |indices, cut| cut.select_part(indices));
        producers[start as usize..end as usize].to_vec()
    }

    /// Returns the slices of `output`, which the input reads, that may have rows of the piece.
    pub fn locate_slices(&self, input_index: usize, output: &ScheduledOutput) -> Range<u32> {
        let read = &self.stage.inputs[input_index].get_read(self.task_index);
        let is_partitioned = |stage: &Stage| stage.inputs[input_index].distribution == Distribution::Partitioned;
        let partitions = self.piece.get_partitions().filter(|_| self.find_elastic_stage().is_some_and(is_partitioned));
        let find_slice = |partition| output.find_slice(read.producers.start, partition);
        let slices = partitions.and_then(|Range { start, end }| Some(find_slice(start)?..find_slice(end - 1)? + 1));
        slices.unwrap_or_else(|| output.locate_slices(read))
    }

    /// Returns 1 to `max_count` pieces. `first_position` is that of [`Axis::Rows`], and `sampled_partitions` has the
    /// partitions of a uniform sample of the piece's input rows. Requires [`Piece::can_add_cut`].
    pub fn divide_piece(&self, max_count: u32, first_position: u64, sampled_partitions: &[u32]) -> Vec<Piece> {
        let axes = match self.stage.is_splittable {
            true => vec![Axis::Rows { first_position }; max_count.max(1) as usize],
            false => self.divide_inputs(max_count as usize, sampled_partitions),
        };
        let count = axes.len() as u32;
        (0..).zip(axes).map(|(index, axis)| self.piece.add_cut(Cut { axis, index, count })).collect()
    }

    fn divide_inputs(&self, max_count: usize, sampled_partitions: &[u32]) -> Vec<Axis> {
        let input_indices = (0..self.stage.inputs.len()).filter(|&index| self.can_divide_producers(index));
        let producer_count = input_indices.map(|index| self.list_producers(index).len()).max().unwrap_or(0);
        let ranges = divide_partitions(self.get_divisible_partitions(), max_count, sampled_partitions);
        // Pieces of the producers each repeat the other inputs, but only they can share a frequent key.
        if producer_count.min(max_count) >= 2 * ranges.len().max(1) {
            vec![Axis::Producers; producer_count.min(max_count)]
        } else if ranges.len() > 1 {
            ranges.into_iter().map(|Range { start, end }| Axis::Partitions { start, end }).collect()
        } else {
            vec![Axis::Whole]
        }
    }
}

/// Returns at most `max_count` adjacent ranges that cover `partitions`, and have similar numbers of `samples`. None is
/// much smaller than the most frequent partition, since that one sets the time of all.
fn divide_partitions(partitions: Range<u32>, max_count: usize, samples: &[u32]) -> Vec<Range<u32>> {
    let mut samples = samples.iter().copied().filter(|sample| partitions.contains(sample)).sorted().collect_vec();
    if samples.len() < MIN_SAMPLE_COUNT {
        samples = partitions.clone().collect();
    }
    let weights = samples.iter().copied().dedup_with_count().collect_vec();
    let max_weight = weights.iter().map(|&(weight, _)| weight).max().unwrap_or(1);
    let count = max_count.min((samples.len() + max_weight * 2 / 3) / max_weight).max(1);
    let mut preceding_weight = 0;
    let labelled_partitions = weights.into_iter().map(|(weight, partition)| {
        preceding_weight += weight;
        ((2 * preceding_weight - weight) * count / (2 * samples.len()), partition)
    });
    let starts = labelled_partitions.dedup_by(|left, right| left.0 == right.0).skip(1).map(|(_, partition)| partition);
    let boundaries = [partitions.start].into_iter().chain(starts).chain([partitions.end]);
    boundaries.tuple_windows().map(|(start, end)| start..end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_the_partitions_in_order() {
        for (end, max_count, sample_count) in itertools::iproduct!([4, 5, 20, 9000], [1, 2, 7, 16], [0, 40, 500]) {
            let samples = (0..sample_count).map(|index| index * index % end).collect_vec();
            let ranges = divide_partitions(3..end, max_count, &samples);
            assert!(ranges.len() <= max_count && !ranges.iter().any(Range::is_empty), "ranges={ranges:?}");
            assert!(ranges.into_iter().flatten().eq(3..end));
        }
    }

    #[test]
    fn few_keys_get_one_range_each_and_a_dominant_key_is_not_divided() {
        assert_eq!(divide_partitions(0..100, 16, &[5, 6, 90].repeat(20)), [0..6, 6..90, 90..100]);
        assert_eq!(divide_partitions(0..100, 16, &[vec![50; 95], vec![1, 2, 3, 70, 80]].concat()).len(), 1);
    }

    #[test]
    fn nested_cuts_select_every_position_once() {
        let divide = |piece: Piece, first_position, count| {
            (0..count).map(move |index| piece.add_cut(Cut { axis: Axis::Rows { first_position }, index, count }))
        };
        let pieces = divide(Piece::WHOLE_TASK, 2, 3).flat_map(|piece| divide(piece, 0, 4));
        assert!(pieces.flat_map(|piece| piece.select_positions(0..11)).eq(2..11));
    }
}
