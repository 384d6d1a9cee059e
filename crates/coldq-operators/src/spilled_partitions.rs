//! Partitions rows to a task's disk by the hash of their keys, in the encoding of an exchange.

use std::io::Write;
use std::sync::Arc;

use coldq_encoding::{ExchangeError, SliceBuffer, SliceDecoder};
use coldq_fragment::{BatchStream, Expression, Operator, Plan, evaluate_expressions};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{SpillFile, TaskContext};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::get_slice_memory_size;
use crate::spill::MAX_SPILL_DEPTH;

const PARTITION_COUNT: u32 = 32;
const MAX_UNWRITTEN_BYTES: usize = 4 << 20;

pub(crate) fn convert_encoding_error(error: ExchangeError) -> DataFusionError {
    DataFusionError::External(error.into())
}

/// The rows of one partition, in their original order. As a plan's leaf it can be executed several times.
#[derive(Clone)]
pub(crate) struct SpilledPartition {
    file: Arc<dyn SpillFile>,
    schema: SchemaRef,
    /// In memory, if all rows of the input had one size.
    pub byte_count: usize,
}

impl SpilledPartition {
    pub fn read_batches(&self) -> BatchStream {
        let file = Arc::clone(&self.file);
        let chunks = stream::iter([file.read_stream()]).try_flatten().inspect(move |_| _ = &file).boxed();
        let decoder = SliceDecoder::new(Arc::clone(&self.schema));
        let batches = stream::try_unfold((chunks, decoder), async |(mut chunks, mut decoder)| {
            loop {
                if let Some(batch) = decoder.decode_next_batch().map_err(convert_encoding_error)? {
                    return Ok(Some((batch, (chunks, decoder))));
                }
                let Some(chunk) = chunks.try_next().await? else {
                    return decoder.finish().map(|()| None).map_err(convert_encoding_error);
                };
                decoder.push_chunk(chunk);
            }
        });
        batches.boxed()
    }
}

impl std::fmt::Debug for SpilledPartition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl Operator for SpilledPartition {
    const NAME: &'static str = "SpilledPartitionExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(&self.schema))
    }

    fn execute(&self, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(self.read_batches())
    }
}

/// Writes `batches` to one temporary file for each hash partition of `keys`. Each `depth` has its own hash function.
pub(crate) async fn spill_partitions(
    mut batches: BatchStream,
    schema: SchemaRef,
    keys: &[Expression],
    depth: u64,
    context: &TaskContext,
) -> Result<Vec<SpilledPartition>> {
    let disk = Arc::clone(&context.runtime_env().disk_manager);
    let files: Vec<_> = (0..PARTITION_COUNT).map(|_| disk.create_tmp_file("spilling hash partitions")).try_collect()?;
    let mut writers: Vec<_> = files.iter().map(|file| file.open_writer()).try_collect()?;
    let mut buffer = SliceBuffer::new(Arc::clone(&schema), PARTITION_COUNT);
    let (mut row_counts, mut byte_count, mut is_finished) = (vec![0; files.len()], 0, false);
    while !is_finished {
        match batches.try_next().await? {
            Some(batch) => {
                byte_count += get_slice_memory_size(&batch)?;
                let partitions = assign_partitions(&batch, keys, depth)?;
                buffer.append(batch, Some(&partitions)).map_err(convert_encoding_error)?;
            }
            None => is_finished = true,
        }
        if is_finished || buffer.get_encoded_bytes() >= MAX_UNWRITTEN_BYTES {
            let slices = buffer.encode_slices().map_err(convert_encoding_error)?;
            for (slice, writer, row_count) in itertools::izip!(slices, &mut writers, &mut row_counts) {
                writer.write_all(&slice.bytes)?;
                *row_count += slice.row_count as usize;
            }
        }
    }
    writers.iter_mut().try_for_each(|writer| writer.finish())?;
    let row_bytes = byte_count.div_ceil(row_counts.iter().sum::<usize>().max(1));
    let create_partition =
        |(file, row_count)| SpilledPartition { file, schema: Arc::clone(&schema), byte_count: row_bytes * row_count };
    Ok(std::iter::zip(files, row_counts).map(create_partition).collect())
}

/// `partition` is a part of `byte_count` bytes.
pub(crate) fn choose_next_depth(depth: u64, partition: &SpilledPartition, byte_count: usize) -> u64 {
    // Partitioning again would not divide the key that fills this partition.
    if 2 * partition.byte_count > byte_count { MAX_SPILL_DEPTH } else { depth + 1 }
}

pub(crate) fn assign_partitions(batch: &RecordBatch, keys: &[Expression], depth: u64) -> Result<Vec<u32>> {
    let mut hashes = vec![0; batch.num_rows()];
    create_hashes(&evaluate_expressions(keys, batch)?, &RandomState::with_seed(depth + 1), &mut hashes)?;
    Ok(hashes.iter().map(|hash| (hash >> 32) as u32 % PARTITION_COUNT).collect())
}
