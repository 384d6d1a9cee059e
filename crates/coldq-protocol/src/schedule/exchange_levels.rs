//! Chooses the levels of an exchange between `producer_count` and `consumer_count` tasks.
//!
//! A direct exchange takes `producer_count * consumer_count` slice reads: 4 million at 2,000 x 2,000. Each level merges
//! groups of producers and splits the consumers into finer buckets, so two levels need about 2 x 2,000 x 45 reads.

use std::ops::RangeInclusive;

use crate::cost::{CostModel, MAX_FAN_IN, SLICE_READ_SECONDS, estimate_transfer_seconds};

pub const MAX_EXCHANGE_LEVEL_COUNT: u32 = 3;

/// What a slice read adds to the whole exchange: its price, if a second of the query's latency is worth $0.08.
const SHARED_SECONDS_PER_READ: f64 = 5e-6;
/// The same for a task: its commit, its polls, and its chance of being a straggler.
const SHARED_SECONDS_PER_TASK: f64 = 5e-5;

/// The same for a byte in memory that a relay reads and writes again: 57 ns of the workers' and the store's CPU time for
/// each encoded byte, on 500 cores.
const SHARED_SECONDS_PER_RELAYED_BYTE: f64 = 4.5e-11;

/// A level waits for its slowest task. That adds this fraction of a stage's latency for each doubling of the consumers.
const TAIL_FRACTION_PER_DOUBLING: f64 = 0.25;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct ExchangeLevel {
    /// The consumers whose rows one reader of this level holds.
    pub bucket_size: u32,
    /// The writers that each reader of this level reads.
    pub group_size: u32,
    pub reader_count: u32,
}

/// Returns the cheapest levels for `byte_count` bytes of rows in memory. The readers of the last are the consumers, in
/// each of `pass_count` stages.
pub(super) fn choose_levels(
    cost_model: CostModel,
    (producer_count, consumer_count): (u32, u32),
    byte_count: f64,
    pass_count: u32,
    level_counts: RangeInclusive<u32>,
) -> Vec<ExchangeLevel> {
    let max_reader_count = producer_count.max(consumer_count);
    level_counts
        .flat_map(|level_count| enumerate_group_sizes(producer_count, level_count))
        .map(|group_sizes| create_levels(producer_count, consumer_count, &group_sizes))
        .filter(|levels| levels.iter().all(|level| level.reader_count <= max_reader_count))
        .map(|levels| {
            let exceeds_fan_in = levels.iter().any(|level| level.group_size > MAX_FAN_IN);
            (exceeds_fan_in, estimate_seconds(cost_model, &levels, byte_count, pass_count), levels)
        })
        .min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
        .expect("merging all producers in the first level never needs more readers than consumers")
        .2
}

/// Lists the group sizes by level. After the first level a group size divides the source count, so that groups are equal.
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
        let bucket_size = fan_out.pow(level_count - 1 - level_index);
        let reader_count = consumer_count.div_ceil(bucket_size) * source_count;
        ExchangeLevel { bucket_size, group_size, reader_count }
    };
    (0..).zip(group_sizes).map(create_level).collect()
}

fn estimate_seconds(cost_model: CostModel, levels: &[ExchangeLevel], byte_count: f64, pass_count: u32) -> f64 {
    let consumer_count = levels.last().map_or(1.0, |level| f64::from(level.reader_count));
    let latency_seconds = cost_model.stage_latency_seconds * (1.0 + TAIL_FRACTION_PER_DOUBLING * consumer_count.log2());
    let estimate_level_seconds = |(level_index, level): (usize, &ExchangeLevel)| {
        let (group_size, reader_count) = (f64::from(level.group_size), f64::from(level.reader_count));
        // An intermediate task both receives and sends its rows.
        let (transfer_count, pass_count) = if level_index + 1 < levels.len() { (2.0, 1) } else { (1.0, pass_count) };
        latency_seconds
            + f64::from(pass_count) * group_size * (SLICE_READ_SECONDS + reader_count * SHARED_SECONDS_PER_READ)
            + reader_count * SHARED_SECONDS_PER_TASK
            + transfer_count * estimate_transfer_seconds(byte_count / reader_count)
    };
    let relay_seconds = (levels.len() - 1) as f64 * byte_count * SHARED_SECONDS_PER_RELAYED_BYTE;
    relay_seconds + levels.iter().enumerate().map(estimate_level_seconds).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_exchanges_are_direct_and_the_widest_take_two_levels() {
        let choose = |task_counts, byte_count| choose_levels(CostModel::DEFAULT, task_counts, byte_count, 1, 1..=3);
        assert_eq!(choose((64, 64), 64.0 * 100e6).len(), 1);
        assert_eq!(choose((2000, 1), 1e6).len(), 2);
        assert_eq!(choose((2000, 2000), 1e9).len(), 2);
        assert_eq!(choose((600, 600), 600.0 * 100e6).len(), 1);
        assert_eq!(choose((600, 600), 600.0 * 1e6).len(), 2);
        assert!(choose((100_000, 1), 1e6).iter().all(|level| level.group_size <= MAX_FAN_IN));
        let levels = choose((2000, 2000), 2000.0 * 200e6);
        assert_eq!(levels.len(), 2);
        assert!(levels.iter().map(|level| level.group_size * level.reader_count).sum::<u32>() < 185_000);
    }
}
