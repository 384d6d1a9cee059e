//! Divides partitions, or producers, into adjacent ranges with similar row counts.

use std::ops::Range;

use itertools::Itertools;

use super::sizing::Source;
use crate::Distribution;

/// Each step halves the interval of the capacity.
const SEARCH_STEP_COUNT: u32 = 24;

/// The partitions of one range, and the tasks that share its rows of the divisible input.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct PartitionRange {
    pub partitions: Range<u32>,
    pub task_count: u32,
}

/// Returns `count` adjacent ranges of `items` whose lengths differ by at most 1.
pub(super) fn divide_evenly(items: Range<u32>, count: u32) -> impl Iterator<Item = Range<u32>> {
    let get_start = move |index: u32| items.start + (items.len() as u64 * u64::from(index) / u64::from(count)) as u32;
    (0..count).map(move |index| get_start(index)..get_start(index + 1))
}

/// Returns exactly `count` adjacent ranges that cover `weights`. The last ones may be empty.
pub(super) fn divide_by_weight(weights: &[f64], count: u32) -> Vec<Range<u32>> {
    let end = weights.len() as u32;
    if weights.iter().all_equal() {
        return divide_evenly(0..end, count.min(end)).pad_using(count as usize, |_| end..end).collect();
    }
    let ranges = pack_units(weights, &[], weights.len(), count).into_iter().map(|range| range.partitions);
    ranges.pad_using(count as usize, |_| end..end).collect()
}

/// Divides the partitions of a stage's inputs among at most `task_count` tasks.
pub(super) fn balance_partitions(sources: &[Source<'_>], partition_count: u32, task_count: u32) -> Vec<PartitionRange> {
    let sources = || sources.iter().filter(|source| source.input.distribution == Distribution::Partitioned);
    // Slice lengths are powers of 2, so the longest is a multiple of the others.
    let slice_length = sources().map(|source| source.partitions_per_slice).max().unwrap_or(1);
    // Dividing a slice takes a relay level, which must at least double the tasks.
    let divides_slices = task_count >= 2 * partition_count.div_ceil(slice_length) && slice_length > 1;
    let (unit_length, max_unit_count) =
        if divides_slices { (1, slice_length) } else { (slice_length, partition_count) };
    let unit_count = partition_count.div_ceil(unit_length) as usize;
    let (mut weights, mut divisible_weights) = (vec![0.0; unit_count], Vec::new());
    for source in sources() {
        let row_counts = source.predict_partition_rows();
        let row_counts: Vec<f64> = row_counts.chunks(unit_length as usize).map(|unit| unit.iter().sum()).collect();
        weights.iter_mut().zip(&row_counts).for_each(|(weight, row_count)| *weight += row_count);
        if source.input.is_divisible && source.producer_count > 1 {
            divisible_weights = row_counts;
        }
    }
    let mut ranges = pack_units(&weights, &divisible_weights, max_unit_count as usize, task_count);
    for PartitionRange { partitions, .. } in &mut ranges {
        *partitions = partitions.start * unit_length..partition_count.min(partitions.end * unit_length);
    }
    ranges
}

/// Packs units into ranges of the least capacity that needs at most `max_task_count` tasks. No range crosses a multiple
/// of `max_unit_count`. A unit above the capacity is a range by itself, with a task for each capacity of its entry in
/// `divisible_weights`.
fn pack_units(
    weights: &[f64],
    divisible_weights: &[f64],
    max_unit_count: usize,
    max_task_count: u32,
) -> Vec<PartitionRange> {
    let fill_ranges = |capacity: f64| {
        let (mut ranges, mut range_weight) = (Vec::<PartitionRange>::new(), 0.0);
        for (index, &weight) in weights.iter().enumerate() {
            let task_count = divisible_weights.get(index).map_or(1, |weight| (weight / capacity) as u32).max(1);
            // An empty unit needs no task of its own.
            let fits = range_weight + weight <= capacity || range_weight == 0.0 || weight == 0.0;
            match ranges.last_mut().filter(|_| fits && index % max_unit_count != 0) {
                Some(range) => {
                    (range.partitions.end, range.task_count) = (index as u32 + 1, range.task_count.max(task_count));
                    range_weight += weight;
                }
                None => {
                    ranges.push(PartitionRange { partitions: index as u32..index as u32 + 1, task_count });
                    range_weight = weight;
                }
            }
        }
        ranges
    };
    let total_weight: f64 = weights.iter().sum();
    let (mut low, mut high) = (total_weight / f64::from(max_task_count), 2.0 * total_weight + 1.0);
    for _ in 0..SEARCH_STEP_COUNT {
        let capacity = low.midpoint(high);
        let task_count: u32 = fill_ranges(capacity).iter().map(|range| range.task_count).sum();
        if task_count <= max_task_count { high = capacity } else { low = capacity }
    }
    fill_ranges(high)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_units_get_ranges_of_their_own() {
        assert_eq!(divide_by_weight(&[0.0, 0.0, 9.0, 9.0, 1.0, 1.0, 0.0], 3), [0..3, 3..4, 4..7]);
        assert_eq!(divide_by_weight(&[0.0, 5.0, 0.0], 2), [0..3, 3..3]);
        assert_eq!(divide_by_weight(&[], 2), [0..0, 0..0]);
    }

    #[test]
    fn only_divisible_rows_give_a_unit_several_tasks() {
        let weights = [10.0, 60.0, 10.0];
        let count_tasks = |divisible: &[f64]| {
            pack_units(&weights, divisible, 3, 8).iter().map(|range| range.task_count).collect_vec()
        };
        assert_eq!(count_tasks(&[9.0, 59.0, 9.0]), [1, 5, 1]);
        assert_eq!(count_tasks(&[1.0, 1.0, 1.0]), [1, 1, 1]);
    }
}
