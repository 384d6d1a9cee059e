//! Chooses the levels of an exchange between `producer_count` and `consumer_count` tasks.
//!
//! A direct exchange takes `producer_count * consumer_count` slice reads: 4 million at 2,000 x 2,000. Each level merges
//! groups of producers and splits the consumers into finer buckets, so two levels need about 2 x 2,000 x 45 reads.
//! After a level, task `bucket_index * source_count + source_index` holds the rows of one bucket of consumers that came
//! from one group of producers.

use crate::cost::{SLICE_READ_SECONDS, estimate_transfer_seconds};

pub const MAX_EXCHANGE_LEVEL_COUNT: u32 = 3;

/// What a slice read adds to the whole exchange, for its price and its share of the store's request rate.
const SHARED_SECONDS_PER_READ: f64 = 1e-6;
/// The same for a task: its commit, the listings with which it finds its producers, and its chance of being a straggler.
const SHARED_SECONDS_PER_TASK: f64 = 5e-5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ExchangeLevel {
    /// The slices that each writer of this level writes.
    pub slice_count: u32,
    pub partitions_per_slice: u32,
    /// The writers that each reader of this level reads.
    pub group_size: u32,
    /// The groups of producers that remain separate after this level.
    pub source_count: u32,
    pub reader_count: u32,
}

/// Returns the cheapest levels for `byte_count` bytes of rows, or the cheapest with `level_count` levels.
pub(crate) fn choose_levels(
    producer_count: u32,
    consumer_count: u32,
    byte_count: f64,
    level_count: Option<u32>,
) -> Vec<ExchangeLevel> {
    let level_counts = level_count.map_or(1..=MAX_EXCHANGE_LEVEL_COUNT, |level_count| level_count..=level_count);
    let max_reader_count = producer_count.max(consumer_count);
    level_counts
        .flat_map(|level_count| enumerate_group_sizes(producer_count, level_count))
        .map(|group_sizes| create_levels(producer_count, consumer_count, &group_sizes))
        .filter(|levels| levels.iter().all(|level| level.reader_count <= max_reader_count))
        .map(|levels| (estimate_seconds(&levels, byte_count), levels))
        .min_by(|left, right| left.0.total_cmp(&right.0))
        .expect("merging all producers in the first level never needs more readers than consumers")
        .1
}

/// Lists the group sizes by level. After the first level a group size must divide the source count, or a group would
/// span two buckets.
fn enumerate_group_sizes(producer_count: u32, level_count: u32) -> Vec<Vec<u32>> {
    let mut source_counts: Vec<u32> = (1..=producer_count).map(|size| producer_count.div_ceil(size)).collect();
    source_counts.dedup();
    let list_candidates = |source_count: u32| {
        let first_size = producer_count.div_ceil(source_count);
        match level_count {
            1 => Vec::from_iter((source_count == 1).then(|| vec![first_size])),
            2 => vec![vec![first_size, source_count]],
            _ => (1..=source_count)
                .filter(|&size| source_count.is_multiple_of(size))
                .map(|size| vec![first_size, size, source_count / size])
                .collect(),
        }
    };
    source_counts.into_iter().flat_map(list_candidates).collect()
}

fn create_levels(producer_count: u32, consumer_count: u32, group_sizes: &[u32]) -> Vec<ExchangeLevel> {
    let level_count = group_sizes.len() as u32;
    let fan_out =
        (1..).find(|fan_out: &u32| fan_out.pow(level_count) >= consumer_count).expect("the range is unbounded");
    let mut source_count = producer_count;
    let create_level = |(level_index, &group_size): (u32, &u32)| {
        source_count = source_count.div_ceil(group_size);
        let partitions_per_slice = fan_out.pow(level_count - 1 - level_index);
        let bucket_count = consumer_count.div_ceil(partitions_per_slice);
        let slice_count = fan_out.min(bucket_count);
        ExchangeLevel {
            slice_count,
            partitions_per_slice,
            group_size,
            source_count,
            reader_count: bucket_count * source_count,
        }
    };
    (0..).zip(group_sizes).map(create_level).collect()
}

fn estimate_seconds(levels: &[ExchangeLevel], byte_count: f64) -> f64 {
    let estimate_level_seconds = |(level_index, level): (usize, &ExchangeLevel)| {
        let (group_size, reader_count) = (f64::from(level.group_size), f64::from(level.reader_count));
        // An intermediate task both receives and sends its rows.
        let transfer_count = if level_index + 1 < levels.len() { 2.0 } else { 1.0 };
        coldq_protocol::cost::CostModel::DEFAULT.stage_latency_seconds
            + group_size * (SLICE_READ_SECONDS + reader_count * SHARED_SECONDS_PER_READ)
            + reader_count * SHARED_SECONDS_PER_TASK
            + transfer_count * estimate_transfer_seconds(byte_count / reader_count)
    };
    levels.iter().enumerate().map(estimate_level_seconds).sum()
}

#[cfg(test)]
mod tests {
    use coldq_protocol::StageInput;

    use super::*;

    /// Follows every (producer, partition) pair through the levels, with the runtime's own edge arithmetic.
    fn assert_each_pair_arrives_once(producer_count: u32, consumer_count: u32, level_count: u32) {
        let list_pairs = |producer| (0..consumer_count).map(|partition| (producer, partition)).collect();
        let mut task_rows: Vec<Vec<(u32, u32)>> = (0..producer_count).map(list_pairs).collect();
        let levels = choose_levels(producer_count, consumer_count, 1e9, Some(level_count));
        assert_eq!(levels.len(), level_count as usize);
        for level in &levels {
            let input = StageInput {
                stage_index: 0,
                output_index: 0,
                group_size: level.group_size,
                interleave: level.source_count,
            };
            let read_rows = |reader_index| {
                let (writers, slice_index) =
                    input.locate_slices(reader_index, task_rows.len() as u32, level.slice_count);
                let rows = writers.flat_map(|writer_index| task_rows[writer_index as usize].iter().copied());
                rows.filter(|row| row.1 / level.partitions_per_slice % level.slice_count == slice_index).collect()
            };
            task_rows = (0..level.reader_count).map(read_rows).collect();
        }
        assert_eq!(task_rows.len(), consumer_count as usize);
        for (consumer_index, mut rows) in (0..).zip(task_rows) {
            rows.sort_unstable();
            let expected_rows: Vec<_> = (0..producer_count).map(|producer| (producer, consumer_index)).collect();
            assert_eq!(rows, expected_rows, "{producer_count} x {consumer_count} with levels {levels:?}");
        }
    }

    #[test]
    fn every_row_reaches_its_consumer_exactly_once() {
        let task_counts = [1, 2, 3, 5, 7, 8, 10, 17, 26, 28, 64, 65, 101];
        for level_count in 1..=MAX_EXCHANGE_LEVEL_COUNT {
            for (producer_count, consumer_count) in itertools::iproduct!(task_counts, task_counts) {
                assert_each_pair_arrives_once(producer_count, consumer_count, level_count);
            }
        }
    }

    #[test]
    fn small_exchanges_are_direct_and_the_widest_take_two_levels() {
        assert_eq!(choose_levels(64, 64, 64.0 * 100e6, None).len(), 1);
        assert_eq!(choose_levels(2000, 1, 1e6, None).len(), 2);
        assert_eq!(choose_levels(2000, 2000, 1e9, None).len(), 2);
        let levels = choose_levels(2000, 2000, 2000.0 * 200e6, None);
        assert_eq!(levels.len(), 2);
        assert!(levels.iter().map(|level| level.group_size * level.reader_count).sum::<u32>() < 185_000);
    }
}
