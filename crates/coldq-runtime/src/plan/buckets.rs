//! Spreads commits over scratch buckets, so that no prefix gets more requests than it serves.

use coldq_protocol::schedule::StageKind;

use super::StagePlan;

/// A prefix serves a burst of 5,500 reads. The rest is left for polling and for other queries.
const MAX_SHARD_READ_COUNT: u32 = 2600;
/// One LIST returns at most 1,000 keys, and a long page is slow to parse.
const MAX_SHARD_SIZE: u32 = 256;
/// A query uses one bucket for `READ_COUNT_PER_BUCKET` slice reads, and one for `TASK_COUNT_PER_BUCKET` tasks. Deleting
/// scratch takes one LIST a bucket.
const READ_COUNT_PER_BUCKET: u64 = 500;
const TASK_COUNT_PER_BUCKET: u64 = 32;
/// An exchange that would take more reads gets a relay level.
const MAX_DIRECT_READ_COUNT: u32 = 200_000;
/// A large slice is read in ranges of about 4 MiB.
const BYTES_PER_READ: u64 = 4 << 20;

/// How the commits of one stage are read.
#[derive(Default)]
struct ReadPattern {
    /// The reads of one commit.
    reader_count: u32,
    /// The most producers that one task reads.
    group_size: u32,
    byte_count: u64,
}

/// `readers` are the stages of the same phase.
fn describe_reads(stage_index: u32, stage: &StagePlan, readers: &[StagePlan]) -> ReadPattern {
    let mut pattern = ReadPattern::default();
    for reader in readers {
        for input in reader.inputs.iter().filter(|input| input.stage_index == stage_index) {
            let output = &stage.outputs[input.output_index as usize];
            let group_sizes =
                (0..reader.task_count).map(|task_index| input.get_read(task_index).producers.len() as u32);
            let reader_count = match &reader.kind {
                // The tasks of a later phase read one slice each at worst, and their launch spreads the reads.
                StageKind::Decision { measured_stage_indices, .. } if measured_stage_indices.contains(&stage_index) => {
                    let slice_count: u32 = stage.outputs.iter().map(|output| output.slice_count).sum();
                    slice_count.min(MAX_DIRECT_READ_COUNT / stage.task_count.max(1)).div_ceil(2)
                }
                _ => group_sizes.clone().sum::<u32>().div_ceil(stage.task_count.max(1)),
            };
            let slice_bytes = output.estimated_size.byte_count / u64::from(output.slice_count);
            pattern.byte_count = pattern.byte_count.saturating_add(slice_bytes.saturating_mul(reader_count.into()));
            pattern.reader_count += reader_count;
            pattern.group_size = group_sizes.fold(pattern.group_size, u32::max);
        }
    }
    pattern
}

/// Sets `shard_size` and `first_bucket_index` of the `stages` of one phase.
pub fn assign_shards(earlier_stages: &[&StagePlan], stages: &mut [StagePlan]) {
    let count_shards = |stage: &StagePlan| stage.task_count.div_ceil(stage.shard_size);
    let mut shard_count = earlier_stages.iter().copied().map(count_shards).sum();
    for offset in 0..stages.len() {
        let pattern = describe_reads((earlier_stages.len() + offset) as u32, &stages[offset], stages);
        let max_shard_size = (MAX_SHARD_READ_COUNT / pattern.reader_count.max(1)).clamp(1, MAX_SHARD_SIZE);
        stages[offset].shard_size = match pattern.group_size {
            ..=1 => max_shard_size,
            group_size => group_size.div_ceil(group_size.div_ceil(max_shard_size)),
        };
        stages[offset].first_bucket_index = shard_count;
        shard_count += count_shards(&stages[offset]);
    }
}

/// Returns how many buckets a first phase with `stages` could use.
pub fn count_buckets(stages: &[StagePlan]) -> u64 {
    let (mut read_count, mut task_count) = (0, 0);
    for (stage_index, stage) in (0..).zip(stages) {
        let pattern = describe_reads(stage_index, stage, stages);
        read_count +=
            u64::from(pattern.reader_count) * u64::from(stage.task_count) + pattern.byte_count / BYTES_PER_READ;
        task_count += u64::from(stage.task_count);
    }
    1 + read_count / READ_COUNT_PER_BUCKET + task_count / TASK_COUNT_PER_BUCKET
}
