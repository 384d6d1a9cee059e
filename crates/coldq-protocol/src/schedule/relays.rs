//! Connects a partitioned input to its consumers, directly or through relay stages.
//!
//! Invariant: after each level, every row is held by exactly one task, which belongs to the bucket of its partition.

use std::ops::Range;

use itertools::Itertools;

use super::exchange_levels::{ExchangeLevel, MAX_EXCHANGE_LEVEL_COUNT, choose_levels};
use super::partition_ranges::{PartitionRange, divide_by_weight, divide_evenly};
use super::sizing::{Source, estimate_memory_bytes};
use super::{InputRead, ScheduledInput, ScheduledOutput, ScheduledStage, StageKind};
use crate::cost::{MAX_FAN_IN, estimate_transfer_seconds};
use crate::{Distribution, StageGraph};

/// A decision task reads the commits of a stage whole if they have at most this size together. A single consumer then
/// has them in memory.
pub const MAX_PREFETCHED_BYTES: u64 = 16 << 20;
/// An exchange in which a consumer reads at most this many producers on average gains nothing from a relay.
const MAX_SPARSE_READ_COUNT: f64 = 64.0;

/// Adjacent consumers, and the tasks that hold their rows.
struct Bucket {
    range_indices: Range<u32>,
    holders: Range<u32>,
}

impl Source<'_> {
    /// Returns the levels before the last one.
    pub(super) fn choose_relay_levels(&self, graph: &StageGraph, ranges: &[PartitionRange]) -> Vec<ExchangeLevel> {
        let (task_counts, size) = ((self.producer_count, ranges.len() as u32), self.predict_size());
        let is_relayable = self.input.distribution == Distribution::Partitioned && self.output.relay_program.is_some();
        if !is_relayable || self.producer_count == 0 || task_counts == (1, 1) {
            return Vec::new();
        }
        let divides_slices = ranges.iter().any(|range| range.partitions.start % self.partitions_per_slice != 0);
        let min_level_count = 1 + u32::from(divides_slices);
        let is_prefetched = ranges.len() == 1
            && self.producer_count <= MAX_FAN_IN
            && self.get_measured_fraction() > 0.0
            && size.byte_count <= MAX_PREFETCHED_BYTES / 2;
        let written_partition_count: usize = self.list_producer_partitions().map(|partitions| partitions.len()).sum();
        let is_sparse = written_partition_count as f64 / f64::from(self.output.partition_count)
            <= MAX_SPARSE_READ_COUNT
            && self.producer_count.div_ceil(ranges.len() as u32) <= MAX_FAN_IN;
        let level_counts = match graph.exchange_level_count.map(|count| count.max(min_level_count)) {
            Some(level_count) => level_count..=level_count,
            None if is_prefetched || is_sparse => min_level_count..=min_level_count,
            None => min_level_count..=MAX_EXCHANGE_LEVEL_COUNT,
        };
        let pass_count =
            graph.stages.iter().filter(|stage| !stage.is_elastic && stage.inputs.contains(self.input)).count().max(1)
                as u32;
        let mut levels =
            choose_levels(graph.cost_model, task_counts, estimate_memory_bytes(size), pass_count, level_counts);
        levels.pop();
        levels
    }

    /// Returns, for each producer, the partitions that it may have written.
    fn list_producer_partitions(&self) -> impl Iterator<Item = Range<u32>> {
        (0..self.producer_count).map(|index| match self.observed.producers.get(&index) {
            Some(producer) => self.convert_to_partitions(producer.slices.clone()),
            None => 0..self.output.partition_count,
        })
    }

    /// Appends a stage to `stages` for each of `levels`, and returns the input of the consumers. The first of `stages`
    /// has the index `first_stage_index`.
    pub(super) fn connect_partitions(
        &self,
        ranges: &[PartitionRange],
        levels: &[ExchangeLevel],
        stages: &mut Vec<ScheduledStage>,
        first_stage_index: u32,
    ) -> ScheduledInput {
        let get_partitions = |indices: &Range<u32>| {
            ranges[indices.start as usize].partitions.start..ranges[indices.end as usize - 1].partitions.end
        };
        let mut buckets = vec![Bucket { range_indices: 0..ranges.len() as u32, holders: 0..self.producer_count }];
        let mut relay_index = None;
        for level in levels {
            let slice_length = if relay_index.is_none() { self.partitions_per_slice } else { 1 };
            let mut reads = Vec::new();
            for bucket in std::mem::take(&mut buckets) {
                for range_indices in split_bucket(ranges, bucket.range_indices, level.bucket_size, slice_length) {
                    let (first_task_index, partitions) = (reads.len() as u32, get_partitions(&range_indices));
                    let Range { start, end } = bucket.holders;
                    let groups = (start..end).step_by(level.group_size as usize);
                    let groups = groups.map(|first_index| first_index..end.min(first_index + level.group_size));
                    reads.extend(groups.map(|producers| InputRead { producers, partitions: partitions.clone() }));
                    buckets.push(Bucket { range_indices, holders: first_task_index..reads.len() as u32 });
                }
            }
            let (task_count, input) = (reads.len() as u32, self.create_input(relay_index, reads, stages));
            stages.push(self.create_relay(task_count, input));
            relay_index = Some(first_stage_index + stages.len() as u32 - 1);
        }
        let mut reads = Vec::new();
        for Bucket { range_indices, holders } in buckets {
            for PartitionRange { partitions, task_count } in range_indices.map(|index| &ranges[index as usize]) {
                let groups = match relay_index {
                    _ if !self.input.is_divisible => vec![holders.clone(); *task_count as usize],
                    None if *task_count > 1 => divide_by_weight(&self.predict_producer_rows(partitions), *task_count),
                    _ => divide_evenly(holders.clone(), *task_count).collect(),
                };
                reads.extend(
                    groups.into_iter().map(|producers| InputRead { producers, partitions: partitions.clone() }),
                );
            }
        }
        self.create_input(relay_index, reads, stages)
    }

    /// Returns an input that reads the producers, or else the stage `relay_index`. That is the last of `stages`, and
    /// gets one slice for each range of `reads`.
    fn create_input(
        &self,
        relay_index: Option<u32>,
        reads: Vec<InputRead>,
        stages: &mut [ScheduledStage],
    ) -> ScheduledInput {
        if let Some((stage_index, relay)) = relay_index.zip(stages.last_mut()) {
            relay.outputs = vec![self.create_relay_output(relay, &reads)];
            return ScheduledInput::new(stage_index, 0, reads);
        }
        let mut input = ScheduledInput::new(self.stage_index, self.input.output_index, reads);
        let is_narrow = |partitions: Range<u32>| 2 * partitions.len() < self.output.partition_count as usize;
        if input.reads.len() > 1 && self.list_producer_partitions().any(is_narrow) {
            input.producer_partitions = self.list_producer_partitions().collect();
        }
        input
    }

    fn create_relay_output(&self, relay: &ScheduledStage, next_reads: &[InputRead]) -> ScheduledOutput {
        let range_starts = next_reads.iter().map(|read| read.partitions.start).dedup().collect_vec();
        let count_ranges_before = |partition| range_starts.partition_point(|&start| start < partition) as u32;
        let task_ranges = (0..relay.task_count).map(|task_index| {
            let partitions = &relay.inputs[0].get_read(task_index).partitions;
            count_ranges_before(partitions.start)..count_ranges_before(partitions.end)
        });
        let slice_count = task_ranges.clone().map(|indices| indices.len() as u32).fold(1, u32::max);
        let first_range_indices = task_ranges.map(|indices| indices.start).collect();
        ScheduledOutput { range_starts, first_range_indices, ..ScheduledOutput::new(slice_count, self.predict_size()) }
    }

    /// The stage has no output until the next level is connected.
    fn create_relay(&self, task_count: u32, input: ScheduledInput) -> ScheduledStage {
        let size = self.predict_size();
        let kind = StageKind::Relay { graph_index: self.input.stage_index, output_index: self.input.output_index };
        ScheduledStage {
            estimated_task_seconds: 2.0 * estimate_transfer_seconds(estimate_memory_bytes(size))
                / f64::from(task_count),
            ..ScheduledStage::new(kind, task_count, vec![input])
        }
    }
}

/// Cuts `range_indices` where a slice of `slice_length` partitions starts. Every part has at least `bucket_size` ranges,
/// except the last one of all `ranges`, so a level has no more tasks than was planned.
fn split_bucket(
    ranges: &[PartitionRange],
    range_indices: Range<u32>,
    bucket_size: u32,
    slice_length: u32,
) -> Vec<Range<u32>> {
    let (mut parts, Range { mut start, end }) = (Vec::new(), range_indices.clone());
    for index in range_indices {
        let leaves_enough = end - index >= bucket_size || end as usize == ranges.len();
        let starts_slice = ranges[index as usize].partitions.start.is_multiple_of(slice_length);
        if index - start >= bucket_size && leaves_enough && starts_slice {
            parts.push(std::mem::replace(&mut start, index)..index);
        }
    }
    parts.push(start..end);
    parts
}
