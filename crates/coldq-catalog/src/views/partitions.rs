//! Decides which partitions of a view are stored for the present inputs.
//!
//! A partition is a value of the partition column, as a number. Statistics give each input file a range of them, so the
//! ends of those ranges cut the numbers into spans whose partitions all have the same inputs.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::fingerprints::hash_file;
use super::{InputFiles, Segment, StoredPartitions, ViewContext};
use crate::Result;

pub type PartitionRange = Range<i128>;

/// The numbers of all values. That of a date is its distance in days from 1970.
pub const VALUE_RANGE: PartitionRange = i64::MIN as i128..NULL_VALUE;
/// The number of the partition of NULL, which is last.
pub const NULL_VALUE: i128 = i64::MAX as i128 + 1;

/// Takes dates or signed integers.
pub fn read_partition_values(values: &ArrayRef) -> Result<Vec<Option<i128>>> {
    Ok(cast(values, &DataType::Int64)?.as_primitive::<Int64Type>().iter().map(|value| value.map(i128::from)).collect())
}

#[derive(Debug, Clone)]
struct Span {
    range: PartitionRange,
    /// `None` if no file may have these partitions, so that they are empty.
    fingerprint: Option<u128>,
    stored_fingerprint: Option<u128>,
    /// The rows of the input files whose ranges start here.
    row_count: u64,
}

impl Span {
    fn is_valid(&self) -> bool {
        self.fingerprint == self.stored_fingerprint
    }
}

fn combine_hashes(left: u128, right: u128) -> u128 {
    xxh3_128([left, right].map(u128::to_le_bytes).as_flattened())
}

/// The hash of a sequence that changes by one item at a time, in logarithmic time. It depends on the items and their
/// order, but not on their positions.
#[derive(Default)]
struct SequenceHash {
    /// Hashes, by position.
    items: BTreeMap<usize, u128>,
    /// Over the pairs of adjacent items, with 0 before the first and after the last, less that of the empty sequence.
    sum: u128,
}

impl SequenceHash {
    /// Removes the item at `position` if there is one, and otherwise inserts `hash` there.
    fn toggle_item(&mut self, position: usize, hash: u128) {
        let previous = self.items.range(..position).next_back().map_or(0, |(_, &hash)| hash);
        let next = self.items.range(position + 1..).next().map_or(0, |(_, &hash)| hash);
        let new_pairs = combine_hashes(previous, hash).wrapping_add(combine_hashes(hash, next));
        let difference = new_pairs.wrapping_sub(combine_hashes(previous, next));
        if self.items.remove(&position).is_some() {
            self.sum = self.sum.wrapping_sub(difference);
        } else {
            self.items.insert(position, hash);
            self.sum = self.sum.wrapping_add(difference);
        }
    }
}

#[derive(Debug, Clone)]
pub struct PartitionStates {
    /// Ascending. Each has a present or a stored fingerprint.
    spans: Vec<Span>,
    records_hash: u128,
}

impl PartitionStates {
    /// Needs no file lists, but only succeeds if no partition is missing.
    pub fn from_complete(stored: &StoredPartitions, context: &ViewContext) -> Option<Self> {
        let create_span = |Segment { range, fingerprint }: &Segment| Span {
            range: range.clone(),
            fingerprint: Some(*fingerprint),
            stored_fingerprint: Some(*fingerprint),
            row_count: 0,
        };
        let records_hash = context.hash_records();
        (stored.complete_hash == Some(records_hash))
            .then(|| Self { spans: stored.segments.iter().map(create_span).collect(), records_hash })
    }

    /// `inputs` has an entry for each scan of the view's query.
    pub fn new(stored: &StoredPartitions, context: &ViewContext, inputs: &[InputFiles]) -> Self {
        let file_ranges = inputs.iter().flat_map(|input| &input.files).flat_map(|(_, ranges)| ranges.iter().flatten());
        let ranges = file_ranges.chain(stored.segments.iter().map(|segment| &segment.range));
        let ends = ranges.flat_map(|range| [range.start, range.end]).sorted_unstable().dedup().collect_vec();
        let find_spans = |range: &PartitionRange| {
            ends.partition_point(|&end| end < range.start)..ends.partition_point(|&end| end < range.end)
        };
        let create_span =
            |(&start, &end)| Span { range: start..end, fingerprint: None, stored_fingerprint: None, row_count: 0 };
        let mut spans = ends.iter().tuple_windows().map(create_span).collect_vec();
        let (mut shared_hash, mut boundaries) = (context.hash_definitions(), Vec::new());
        for (input_index, InputFiles { table, files }) in (0..).zip(inputs) {
            for (file, ranges) in files.iter().filter(|(file, _)| file.row_count > 0) {
                let file_hash = combine_hashes(input_index, hash_file(table, file));
                if ranges.is_none() {
                    shared_hash = combine_hashes(shared_hash, file_hash);
                }
                for range in ranges.iter().flatten() {
                    let (Range { start, end }, position) = (find_spans(range), boundaries.len());
                    spans[start].row_count += file.row_count;
                    boundaries.extend([(start, position, file_hash), (end, position, file_hash)]);
                }
            }
        }
        boundaries.sort_unstable();
        let (mut boundaries, mut open_files) = (boundaries.into_iter().peekable(), SequenceHash::default());
        for (index, span) in spans.iter_mut().enumerate() {
            while let Some((_, position, file_hash)) = boundaries.next_if(|boundary| boundary.0 == index) {
                open_files.toggle_item(position, file_hash);
            }
            span.fingerprint = (!open_files.items.is_empty()).then(|| combine_hashes(shared_hash, open_files.sum));
        }
        for Segment { range, fingerprint } in &stored.segments {
            spans[find_spans(range)].iter_mut().for_each(|span| span.stored_fingerprint = Some(*fingerprint));
        }
        spans.retain(|span| span.fingerprint.or(span.stored_fingerprint).is_some());
        Self { spans, records_hash: context.hash_records() }
    }

    fn iterate_invalid_runs(&self) -> impl Iterator<Item = &[Span]> {
        self.spans.split(Span::is_valid).filter(|run| !run.is_empty())
    }

    /// Returns ascending ranges with each partition whose stored rows may differ from the query's, and no valid one.
    pub fn list_invalid_ranges(&self) -> Vec<PartitionRange> {
        self.iterate_invalid_runs().map(|run| run[0].range.start..run[run.len() - 1].range.end).collect()
    }

    /// Like [`Self::list_invalid_ranges`], without the partitions that are stored but have no input any more.
    pub fn list_missing_ranges(&self) -> Vec<PartitionRange> {
        self.iterate_invalid_runs().filter_map(|run| enclose_spans(run.iter())).collect()
    }

    pub fn has_valid_partition(&self) -> bool {
        self.spans.iter().any(Span::is_valid)
    }

    pub(super) fn is_valid(&self, value: i128) -> bool {
        let span = self.spans.get(self.spans.partition_point(|span| span.range.end <= value));
        span.is_some_and(|span| span.range.contains(&value) && span.is_valid())
    }

    /// Returns the first missing partitions from `start` on that no valid one separates. Their input has at most
    /// `max_row_count` rows, unless the first files have more.
    pub fn choose_step(&self, start: i128, max_row_count: u64) -> Option<PartitionRange> {
        let choose_spans = |run: &[Span]| {
            let mut row_count = 0;
            enclose_spans(run.iter().filter(|span| span.range.end > start).take_while(|span| {
                let is_first = row_count == 0;
                row_count += span.row_count;
                is_first || span.row_count == 0 || row_count <= max_row_count
            }))
        };
        self.iterate_invalid_runs().find_map(choose_spans)
    }

    /// Returns the value inside `range` at which the second half of its input files starts, unless all start together.
    pub fn find_middle_boundary(&self, range: &PartitionRange) -> Option<i128> {
        let spans = self.spans.iter().filter(|span| span.row_count > 0 && range.contains(&span.range.start));
        let starts = spans.map(|span| span.range.start).collect_vec();
        (starts.len() > 1).then(|| starts[starts.len() / 2])
    }

    /// Returns the record of the valid partitions and those in `computed_range`, without its table. That range starts
    /// with a span, but may end inside one.
    pub(super) fn describe_partitions(&self, computed_range: &PartitionRange) -> StoredPartitions {
        let find_stored_end = |span: &Span| match span.is_valid() {
            true => Some(span.range.end),
            false => computed_range.contains(&span.range.start).then(|| span.range.end.min(computed_range.end)),
        };
        let segments = (self.spans.iter())
            .filter_map(|span| {
                Some(Segment { range: span.range.start..find_stored_end(span)?, fingerprint: span.fingerprint? })
            })
            .coalesce(|left, right| {
                match left.range.end == right.range.start && left.fingerprint == right.fingerprint {
                    true => Ok(Segment { range: left.range.start..right.range.end, ..left }),
                    false => Err((left, right)),
                }
            });
        let is_complete =
            self.spans.iter().all(|span| find_stored_end(span) == Some(span.range.end) || span.fingerprint.is_none());
        let complete_hash = is_complete.then_some(self.records_hash);
        StoredPartitions { segments: segments.collect(), complete_hash, ..StoredPartitions::default() }
    }
}

/// Returns the range from the first to the last of the `spans` that have inputs.
fn enclose_spans<'a>(spans: impl Iterator<Item = &'a Span>) -> Option<PartitionRange> {
    let ranges = spans.filter(|span| span.fingerprint.is_some()).map(|span| span.range.clone());
    ranges.reduce(|first, last| first.start..last.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequence_hash_depends_only_on_the_items_and_their_order() {
        let compute_sum = |changes: &[(usize, u128)]| {
            let mut sequence = SequenceHash::default();
            changes.iter().for_each(|&(position, hash)| sequence.toggle_item(position, hash));
            sequence.sum
        };
        let sequences = (0..=4).flat_map(|length| (1..=4).permutations(length)).collect_vec();
        let sums = sequences.iter().map(|items| compute_sum(&items.iter().copied().enumerate().collect_vec()));
        assert_eq!(sums.unique().count(), sequences.len());
        assert_eq!(compute_sum(&[(9, 3), (4, 7), (2, 1), (5, 2), (4, 7)]), compute_sum(&[(0, 1), (1, 2), (2, 3)]));
    }

    #[test]
    fn step_that_ends_inside_a_span_leaves_its_rest_missing() {
        let span = Span { range: 0..100, fingerprint: Some(1), stored_fingerprint: None, row_count: 100 };
        let stored = PartitionStates { spans: vec![span], records_hash: 0 }.describe_partitions(&(0..40));
        assert_eq!((stored.segments, stored.complete_hash), (vec![Segment { range: 0..40, fingerprint: 1 }], None));
    }

    #[test]
    fn steps_are_bounded_by_rows_and_by_valid_partitions() {
        // Partition 2 is valid, 4 has lost its input, and the file of 5 also has rows of 6.
        let spans =
            [(0, Some(1), None, 10), (1, Some(1), None, 10), (2, Some(1), Some(1), 10), (3, Some(2), Some(1), 10)];
        let spans = spans.into_iter().chain([(4, None, Some(1), 0), (5, Some(1), None, 30), (6, Some(2), None, 0)]);
        let create_span = |(value, fingerprint, stored_fingerprint, row_count)| Span {
            range: value..value + 1,
            fingerprint,
            stored_fingerprint,
            row_count,
        };
        let states = PartitionStates { spans: spans.map(create_span).collect(), records_hash: 0 };
        for (max_row_count, expected) in
            [(0, &[0..1, 1..2, 3..4, 5..7][..]), (20, &[0..2, 3..4, 5..7]), (40, &[0..2, 3..7])]
        {
            let choose_next = |step: &PartitionRange| states.choose_step(step.end, max_row_count);
            let steps = std::iter::successors(states.choose_step(VALUE_RANGE.start, max_row_count), choose_next);
            assert_eq!(steps.collect_vec(), expected, "max_row_count={max_row_count}");
        }
    }
}
