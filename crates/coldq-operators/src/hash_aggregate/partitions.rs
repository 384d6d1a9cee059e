//! Sorts states in memory by the hash of their keys, so that the table of each partition fits the cache.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;

use crate::batches::{concatenate_batches, release_unused_buffers};
use crate::get_slice_memory_size;

/// 10 million states give partitions of 40,000.
pub(super) const PARTITION_COUNT: usize = 256;
/// States are sorted by partition in chunks of this size, which fit the cache.
const CHUNK_BYTES: usize = 3 << 20;
/// Adjacent partitions are merged together up to this many states.
const MIN_MERGED_ROW_COUNT: usize = 8192;

pub(super) fn select_partition(hash: u32) -> u8 {
    (hash >> 24) as u8
}

/// Rows that are sorted by partition. Partition `i` has the rows `offsets[i]..offsets[i + 1]`.
struct Chunk {
    rows: RecordBatch,
    offsets: [u32; PARTITION_COUNT + 1],
}

impl Chunk {
    fn get_rows(&self, partitions: &Range<usize>) -> Range<usize> {
        self.offsets[partitions.start] as usize..self.offsets[partitions.end] as usize
    }
}

pub(super) struct PartitionSorter {
    schema: SchemaRef,
    chunks: Vec<Chunk>,
    pending_batches: Vec<RecordBatch>,
    pending_bytes: usize,
    pending_partitions: Vec<u8>,
}

impl PartitionSorter {
    pub fn new(schema: SchemaRef) -> Self {
        let (chunks, pending_batches, pending_partitions) = Default::default();
        Self { schema, chunks, pending_batches, pending_bytes: 0, pending_partitions }
    }

    pub fn push_batch(&mut self, batch: RecordBatch, hashes: impl IntoIterator<Item = u32>) -> Result<()> {
        self.pending_partitions.extend(hashes.into_iter().map(select_partition));
        self.pending_bytes += get_slice_memory_size(&batch)?;
        self.pending_batches.push(batch);
        if self.pending_bytes >= CHUNK_BYTES { self.finish_chunk() } else { Ok(()) }
    }

    fn finish_chunk(&mut self) -> Result<()> {
        let mut offsets = [0; PARTITION_COUNT + 1];
        self.pending_partitions.iter().for_each(|&partition| offsets[usize::from(partition) + 1] += 1);
        (0..PARTITION_COUNT).for_each(|partition| offsets[partition + 1] += offsets[partition]);
        let (mut positions, mut row_indices) = (offsets, vec![0; self.pending_partitions.len()]);
        for (row_index, partition) in (0..).zip(self.pending_partitions.drain(..)) {
            let position = &mut positions[usize::from(partition)];
            row_indices[*position as usize] = row_index;
            *position += 1;
        }
        let row_indices = UInt32Array::from(row_indices);
        let rows = concatenate_batches(Arc::clone(&self.schema), self.pending_batches.drain(..))?;
        let columns = rows.columns().iter().map(|column| take(column, &row_indices, None).map(release_unused_buffers));
        let rows = RecordBatch::try_new(Arc::clone(&self.schema), columns.collect::<Result<_, _>>()?)?;
        self.chunks.push(Chunk { rows, offsets });
        self.pending_bytes = 0;
        Ok(())
    }

    /// Returns batches that share no key. The rows of a key keep their order.
    pub fn into_partitions(mut self) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        self.finish_chunk()?;
        let Self { chunks, schema, .. } = self;
        let row_count: usize = chunks.iter().map(|chunk| chunk.rows.num_rows()).sum();
        let step = (MIN_MERGED_ROW_COUNT * PARTITION_COUNT).div_ceil(row_count.max(1));
        let starts = (0..PARTITION_COUNT).step_by(step);
        Ok(starts.map(move |start| copy_rows(&chunks, &(start..PARTITION_COUNT.min(start + step)), &schema)))
    }
}

fn copy_rows(chunks: &[Chunk], partitions: &Range<usize>, schema: &SchemaRef) -> Result<RecordBatch> {
    let slice_chunk = |chunk: &Chunk| {
        let rows = chunk.get_rows(partitions);
        chunk.rows.slice(rows.start, rows.len())
    };
    concatenate_batches(Arc::clone(schema), chunks.iter().map(slice_chunk))
}
