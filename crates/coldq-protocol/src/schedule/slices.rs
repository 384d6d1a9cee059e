//! Chooses how many partitions share a slice, for the outputs of one phase.
//!
//! Few slices are encoded and decoded faster. Many leave a later decision the choice of how to divide them.

use num_integer::gcd;

use super::exchange_levels::choose_levels;
use super::sizing::estimate_memory_bytes;
use super::{ScheduledStage, StageKind};
use crate::{Distribution, Stage, StageGraph};

/// A task with at most this many rows for each slice encodes the rows of all slices together.
pub const MAX_SHARED_ROWS_PER_SLICE: u64 = 16;
/// Lets a decision choose up to this many direct consumers, and is a good first level for up to its square.
const MIN_UNDECIDED_SLICE_COUNT: u32 = 64;
/// Each slice adds a slot and a summary to every commit.
const MAX_UNDECIDED_SLICE_COUNT: u32 = 2048;
/// The slices of all producers of an uncertain input. With few large keys, finer slices separate more of them.
const UNCERTAIN_SLICE_COUNT: u32 = 4096;
const MAX_UNCERTAIN_SLICES_PER_PRODUCER: u32 = 256;

/// Makes each slice as long as its readers in `stages`, and the `deferred_stages` of the graph, allow.
pub(super) fn merge_slices(
    graph: &StageGraph,
    stages: &mut [ScheduledStage],
    first_stage_index: u32,
    deferred_stages: &[&Stage],
) {
    for offset in 0..stages.len() {
        if matches!(stages[offset].kind, StageKind::Relay { .. }) {
            continue;
        }
        for output_index in 0..stages[offset].outputs.len() as u32 {
            let (producer, stage_index) = (&stages[offset], first_stage_index + offset as u32);
            let output = &producer.outputs[output_index as usize];
            let inputs = stages.iter().flat_map(|stage| &stage.inputs);
            let inputs = inputs.filter(|input| (input.stage_index, input.output_index) == (stage_index, output_index));
            let reads = inputs.flat_map(|input| &input.reads).filter(|read| !read.producers.is_empty());
            let boundaries = reads.flat_map(|read| [read.partitions.start, read.partitions.end]);
            let deferred_lengths = deferred_stages
                .iter()
                .filter_map(|consumer| choose_slice_length(graph, producer, output_index, consumer));
            let partition_count = output.slice_count;
            let slice_length =
                boundaries.filter(|&boundary| boundary < partition_count).chain(deferred_lengths).fold(0, gcd);
            let output = &mut stages[offset].outputs[output_index as usize];
            output.partitions_per_slice =
                if slice_length == 0 { partition_count.next_power_of_two() } else { slice_length };
            output.slice_count = partition_count.div_ceil(output.partitions_per_slice);
        }
    }
}

/// Returns a power of 2, or `None` if `consumer` does not read the output by partition.
fn choose_slice_length(
    graph: &StageGraph,
    producer: &ScheduledStage,
    output_index: u32,
    consumer: &Stage,
) -> Option<u32> {
    let input = consumer.list_inputs(Distribution::Partitioned).find(|input| {
        producer.kind == StageKind::Program { graph_index: input.stage_index } && input.output_index == output_index
    })?;
    let output = graph.get_output(input);
    if !consumer.is_elastic {
        let has_equal_ranges = output.partition_count.is_multiple_of(consumer.task_count);
        return Some(if has_equal_ranges {
            1 << (output.partition_count / consumer.task_count).trailing_zeros()
        } else {
            1
        });
    }
    if output.relay_program.is_none() || producer.task_count == 0 {
        return Some(1);
    }
    let byte_count = estimate_memory_bytes(producer.outputs[output_index as usize].estimated_size);
    let levels = choose_levels(graph.cost_model, (producer.task_count, consumer.task_count), byte_count, 1, 1..=2);
    let may_be_direct = levels.len() == 1 || input.has_key_ranges;
    // The first of two levels needs a bucket for each square root of the consumers.
    let planned_count = if may_be_direct { consumer.task_count } else { consumer.task_count.isqrt() * 4 / 3 };
    let uncertain_count = match input.is_size_uncertain {
        true => (UNCERTAIN_SLICE_COUNT / producer.task_count).min(MAX_UNCERTAIN_SLICES_PER_PRODUCER),
        false => 0,
    };
    let slice_count = planned_count.max(uncertain_count).clamp(MIN_UNDECIDED_SLICE_COUNT, MAX_UNDECIDED_SLICE_COUNT);
    Some(1 << (output.partition_count / slice_count).max(1).ilog2())
}
