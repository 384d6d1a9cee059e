//! Sorts and gathers the rows of one chunk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::SortOptions;
use datafusion::error::Result;
use itertools::Itertools;

use super::layout::Chunk;
use super::packed_integers::compute_bounds;
use super::stored_batch::{RowKeys, SliceReader, StoredBatch, UnpackedColumn};
use super::{PartitionSort, SortInput, create_sort_keys, create_unnamed_batch, has_long_runs, iterate_runs};
use crate::sort::packed::sort_row_indices;
use crate::spill::MemoryBudget;
use crate::time_encoding::fits_in_i64;
use crate::window::partitions::KeyedBatch;

/// A partition with more rows than this may have sorted runs that are worth merging, such as one for each file.
const MIN_MERGED_ROW_COUNT: usize = 256;
/// A chunk is gathered in batches of about this many rows, which stay in the cache with the columns that are added later.
const BATCH_ROW_COUNT: usize = if cfg!(test) { 100 } else { 8192 };

/// A chunk whose order is known.
struct SortedChunk {
    /// The stored columns, in input order.
    columns: Vec<UnpackedColumn>,
    /// The sorted order, unless it is the input order.
    row_indices: Option<UInt32Array>,
    /// The rows of each key that have not been gathered, with its identifier.
    partitions: VecDeque<(Range<usize>, u32)>,
    /// True if an earlier batch has rows of the first of `partitions`.
    is_continued: bool,
    /// True if no later chunk has rows of the last of `partitions`.
    is_closed: bool,
}

pub(super) struct ChunkSorter {
    sort: PartitionSort,
    /// A batch is dropped after its last slice.
    batches: Vec<Option<StoredBatch>>,
    unread_slice_counts: Vec<usize>,
    reader: SliceReader,
    key_values: RecordBatch,
    key_ranks: Vec<u32>,
    budget: MemoryBudget,
    /// The mean of all batches.
    batch_byte_count: usize,
}

/// The rows of a chunk as integers that sort like their times: the leading bits of the time, then the row's index.
struct Entries {
    values: Vec<u64>,
    index_mask: u64,
    /// True if rows with different times have different leading bits.
    is_exact: bool,
    /// The rows of each key in `values`, with its identifier.
    partitions: Vec<(Range<usize>, u32)>,
}

impl ChunkSorter {
    /// `budget` has the bytes of `input`, and more for the largest chunk.
    pub fn new(
        sort: PartitionSort,
        SortInput { batches, byte_count, .. }: SortInput,
        reader: SliceReader,
        chunks: &[Chunk],
        key_values: RecordBatch,
        key_ranks: Vec<u32>,
        budget: MemoryBudget,
    ) -> Self {
        let mut unread_slice_counts = vec![0; batches.len()];
        chunks.iter().flat_map(|chunk| &chunk.slices).for_each(|&(index, _)| unread_slice_counts[index] += 1);
        let batch_byte_count = byte_count / batches.len();
        let batches = batches.into_iter().map(Some).collect();
        Self { sort, batches, unread_slice_counts, reader, key_values, key_ranks, budget, batch_byte_count }
    }

    pub fn sort_chunks(mut self, chunks: Vec<Chunk>) -> impl Iterator<Item = Result<KeyedBatch>> {
        let (mut chunks, mut next_rank) = (chunks.into_iter().peekable(), 0);
        let mut current: Option<SortedChunk> = None;
        let mut read_batch = move || {
            let sorted = match current.as_mut().filter(|sorted| !sorted.partitions.is_empty()) {
                Some(sorted) => sorted,
                None => {
                    current = None;
                    let Some(chunk) = chunks.next() else { return Ok(None) };
                    let is_continued = std::mem::replace(&mut next_rank, chunk.ranks.end) > chunk.ranks.start;
                    let is_closed = chunks.peek().is_none_or(|next| next.ranks.start == chunk.ranks.end);
                    let sorted = current.insert(self.sort_chunk(&chunk, is_continued, is_closed)?);
                    self.release_batches(&chunk);
                    sorted
                }
            };
            self.gather_batch(sorted).map(Some)
        };
        std::iter::from_fn(move || read_batch().transpose())
    }

    /// Removes and returns the first rows of `chunk`: whole partitions, or a part of a large one.
    fn gather_batch(&self, chunk: &mut SortedChunk) -> Result<KeyedBatch> {
        let start = chunk.partitions[0].0.start;
        let max_end = start + BATCH_ROW_COUNT + BATCH_ROW_COUNT / 2;
        let whole_count = chunk.partitions.partition_point(|(rows, _)| rows.end <= max_end);
        let mut partitions = chunk.partitions.drain(..whole_count).collect_vec();
        if whole_count == 0 {
            let (rows, key_id) = &mut chunk.partitions[0];
            rows.start += BATCH_ROW_COUNT;
            partitions.push((start..rows.start, *key_id));
        }
        let mut key_ids = Vec::with_capacity(max_end - start);
        partitions.iter().for_each(|(rows, key_id)| key_ids.resize(rows.end - start, *key_id));
        let gather_column = |column: &UnpackedColumn| match &chunk.row_indices {
            Some(row_indices) => column.take_rows(&row_indices.slice(start, key_ids.len())),
            None => column.slice_rows(start, key_ids.len()),
        };
        let columns = chunk.columns.iter().map(gather_column).try_collect()?;
        let is_continued = std::mem::replace(&mut chunk.is_continued, whole_count == 0);
        Ok(KeyedBatch {
            rows: self.sort.restore_rows(columns, &self.key_values, &UInt32Array::from(key_ids))?,
            starts: partitions[usize::from(is_continued)..].iter().map(|(rows, _)| rows.start - start).collect(),
            is_closed: if chunk.partitions.is_empty() { chunk.is_closed } else { whole_count > 0 },
        })
    }

    fn release_batches(&mut self, chunk: &Chunk) {
        for &(batch_index, _) in &chunk.slices {
            self.unread_slice_counts[batch_index] -= 1;
            if self.unread_slice_counts[batch_index] == 0 {
                self.batches[batch_index] = None;
                self.budget.release_bytes(self.batch_byte_count);
            }
        }
    }

    fn sort_chunk(&self, chunk: &Chunk, is_continued: bool, is_closed: bool) -> Result<SortedChunk> {
        let get_slice = |(batch_index, rows): &(usize, Range<usize>)| {
            (self.batches[*batch_index].as_ref().expect("the batch has an unread slice"), rows.clone())
        };
        let slices = chunk.slices.iter().map(get_slice).collect_vec();
        let (keys, columns) = self.reader.read_slices(&slices)?;
        let mut entries = self.create_entries(chunk, keys);
        for (rows, _) in &entries.partitions {
            match &mut entries.values[rows.clone()] {
                values if values.len() >= MIN_MERGED_ROW_COUNT => values.sort(),
                values => values.sort_unstable(),
            }
        }
        let mut row_indices = entries.values.iter().map(|entry| (entry & entries.index_mask) as u32).collect_vec();
        self.sort_tied_rows(&entries, &columns, &mut row_indices)?;
        let row_indices = (!row_indices.is_sorted()).then(|| UInt32Array::from(row_indices));
        Ok(SortedChunk { columns, row_indices, partitions: entries.partitions.into(), is_continued, is_closed })
    }

    /// Returns the entries grouped by key, and in input order within each key.
    fn create_entries(&self, chunk: &Chunk, RowKeys { key_ids, times }: RowKeys) -> Entries {
        let (minimum, maximum) = compute_bounds(&times);
        let index_bit_count = usize::BITS - chunk.row_count.leading_zeros();
        let shift = index_bit_count.saturating_sub(maximum.abs_diff(minimum).leading_zeros());
        let create_entry =
            |(index, time): (u64, i64)| (time.wrapping_sub(minimum) as u64) >> shift << index_bit_count | index;
        let entries = (0..).zip(times).map(create_entry);

        let get_key_index = |key_id: u32| (self.key_ranks[key_id as usize] - chunk.ranks.start) as usize;
        let mut partitions = vec![(0..0, 0); chunk.ranks.len()];
        let is_grouped = match has_long_runs(&key_ids) {
            true => {
                let runs = iterate_runs(&key_ids).map(|run| (get_key_index(run[0]), run)).collect_vec();
                for &(key_index, run) in &runs {
                    partitions[key_index] = (0..partitions[key_index].0.end + run.len(), run[0]);
                }
                runs.is_sorted_by_key(|(key_index, _)| *key_index)
            }
            false => {
                for &key_id in &key_ids {
                    let partition = &mut partitions[get_key_index(key_id)];
                    *partition = (0..partition.0.end + 1, key_id);
                }
                false
            }
        };
        let mut start = 0;
        for (rows, _) in &mut partitions {
            *rows = start..start + rows.end;
            start = rows.end;
        }
        let values = if is_grouped {
            entries.collect()
        } else {
            let (mut values, mut offsets) =
                (vec![0; chunk.row_count], partitions.iter().map(|key| key.0.start).collect_vec());
            for (&key_id, entry) in std::iter::zip(&key_ids, entries) {
                let offset = &mut offsets[get_key_index(key_id)];
                values[*offset] = entry;
                *offset += 1;
            }
            values
        };
        Entries { values, index_mask: (1 << index_bit_count) - 1, is_exact: shift == 0, partitions }
    }

    /// Sorts each run of `row_indices` whose entries have equal leading bits by the order keys.
    fn sort_tied_rows(&self, entries: &Entries, columns: &[UnpackedColumn], row_indices: &mut [u32]) -> Result<()> {
        let Some(&(time_column, _)) = self.sort.order_columns.first() else { return Ok(()) };
        // A NULL is encoded like an extreme value.
        let time_type = self.sort.schema.field(self.sort.stored_columns[time_column]).data_type();
        let is_time_sorted = entries.is_exact && fits_in_i64(time_type) && !columns[time_column].has_nulls();
        let order_columns = &self.sort.order_columns[usize::from(is_time_sorted)..];
        if order_columns.is_empty() {
            return Ok(());
        }
        // A table's position is the usual tie breaker, and most runs already ascend by it.
        if let [(column_index, SortOptions { descending: false, .. })] = order_columns
            && let Some(keys) = columns[*column_index].get_bigints()
        {
            // Tied rows are in input order.
            if keys.is_sorted() {
                return Ok(());
            }
            for (rows, _) in &entries.partitions {
                let mut start = rows.start;
                for run in entries.values[rows.clone()].chunk_by(|left, right| left ^ right <= entries.index_mask) {
                    row_indices[start..start + run.len()].sort_by_key(|&row_index| keys[row_index as usize]);
                    start += run.len();
                }
            }
            return Ok(());
        }
        // A tied row, and the first row of its run.
        let (mut tied_rows, mut run_starts): (Vec<usize>, Vec<u32>) = (Vec::new(), Vec::new());
        for (rows, _) in &entries.partitions {
            for (row_index, pair) in (rows.start..).zip(entries.values[rows.clone()].windows(2)) {
                if pair[0] ^ pair[1] <= entries.index_mask {
                    if tied_rows.last() != Some(&row_index) {
                        tied_rows.push(row_index);
                        run_starts.push(row_index as u32);
                    }
                    tied_rows.push(row_index + 1);
                    run_starts.push(run_starts[run_starts.len() - 1]);
                }
            }
        }
        if tied_rows.is_empty() {
            return Ok(());
        }
        let tied_indices = UInt32Array::from_iter_values(tied_rows.iter().map(|&row_index| row_indices[row_index]));
        let mut keys: Vec<ArrayRef> = vec![Arc::new(UInt32Array::from(run_starts))];
        for &(column_index, _) in order_columns {
            keys.push(columns[column_index].take_rows(&tied_indices)?);
        }
        let sort_keys = create_sort_keys(&[&[(0, SortOptions::default())], order_columns].concat());
        let order = sort_row_indices(&create_unnamed_batch(keys, tied_rows.len())?, &sort_keys)?;
        for (row_index, tied_index) in std::iter::zip(tied_rows, order) {
            row_indices[row_index] = tied_indices.value(tied_index as usize);
        }
        Ok(())
    }
}
