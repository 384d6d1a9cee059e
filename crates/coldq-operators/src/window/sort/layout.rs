//! Divides the sorted order into chunks, and finds the rows of each.

use std::ops::Range;

use coldq_functions::prefetch_indices;
use datafusion::error::Result;
use itertools::Itertools;

use super::stored_batch::{RowKeys, StoredBatch};
use super::{has_long_runs, iterate_runs};
use crate::time_index::compute_key_offsets;

/// A prime, so that the samples do not follow a period of the input.
pub(super) const SAMPLE_INTERVAL: usize = 251;
/// A chunk of this many rows stays in the second-level cache.
const MIN_CHUNK_ROW_COUNT: usize = if cfg!(test) { 300 } else { 8192 };
/// With more chunks, an interleaved batch would have only a few cache lines for each. Clustered input has no such limit.
const MAX_CHUNK_COUNT: usize = 400;

/// Consecutive rows of the sorted order.
#[derive(Default)]
pub(super) struct Chunk {
    /// The ranks of its keys.
    pub ranks: Range<u32>,
    /// Batches and their rows, in input order.
    pub slices: Vec<(usize, Range<usize>)>,
    pub row_count: usize,
}

/// A chunk of one key, and the inclusive bounds of the key's times in it.
#[derive(Clone)]
struct Cursor {
    chunk_index: u32,
    first_time: i64,
    last_time: i64,
}

pub(super) struct ChunkLayout {
    /// By key identifier, like `key_chunks`.
    key_ranks: Vec<u32>,
    key_chunks: Vec<Range<u32>>,
    /// By chunk, like `end_times`.
    chunk_ranks: Vec<Range<u32>>,
    /// The exclusive bound of the times in a chunk of a divided key, other than its last chunk.
    end_times: Vec<i64>,
}

impl ChunkLayout {
    /// `key_order` has the key identifiers in sorted order.
    pub fn new(key_order: &[u32], key_row_counts: &[u32], samples: &mut Vec<(u32, i64)>) -> Self {
        let row_count: usize = key_row_counts.iter().map(|&count| count as usize).sum();
        let ascending_count =
            samples.windows(2).filter(|pair| pair[0].0 == pair[1].0 && pair[0].1 <= pair[1].1).count();
        let is_clustered = 16 * ascending_count >= 15 * samples.len();
        let target_row_count = MIN_CHUNK_ROW_COUNT.max(if is_clustered { 0 } else { row_count / MAX_CHUNK_COUNT });
        let is_divided = |key_id: u32| key_row_counts[key_id as usize] as usize > 2 * target_row_count;
        samples.retain(|sample| is_divided(sample.0));
        samples.sort_unstable();

        let (mut key_ranks, mut key_chunks) = (vec![0; key_order.len()], vec![0..0; key_order.len()]);
        let (mut chunk_ranks, mut end_times): (Vec<Range<u32>>, _) = (Vec::new(), Vec::new());
        let mut free_row_count = 0;
        for (rank, &key_id) in (0..).zip(key_order) {
            let key_row_count = key_row_counts[key_id as usize] as usize;
            let mut chunk_count = 1;
            if is_divided(key_id) {
                let key_samples = &samples[samples.partition_point(|sample| sample.0 < key_id)..];
                let key_samples = &key_samples[..key_samples.partition_point(|sample| sample.0 == key_id)];
                let bounds = key_samples.iter().step_by(target_row_count / SAMPLE_INTERVAL).skip(1);
                end_times.extend(bounds.map(|sample| sample.1).dedup().chain([i64::MAX]));
                chunk_count = (end_times.len() - chunk_ranks.len()) as u32;
                chunk_ranks.resize(end_times.len(), rank..rank + 1);
                free_row_count = 0;
            } else if let Some(ranks) = chunk_ranks.last_mut().filter(|_| free_row_count > key_row_count / 2) {
                ranks.end += 1;
                free_row_count = free_row_count.saturating_sub(key_row_count);
            } else {
                chunk_ranks.push(rank..rank + 1);
                end_times.push(i64::MAX);
                free_row_count = target_row_count.saturating_sub(key_row_count);
            }
            key_ranks[key_id as usize] = rank;
            key_chunks[key_id as usize] = chunk_ranks.len() as u32 - chunk_count..chunk_ranks.len() as u32;
        }
        Self { key_ranks, key_chunks, chunk_ranks, end_times }
    }

    pub fn into_key_ranks(self) -> Vec<u32> {
        self.key_ranks
    }

    /// Returns the one of `chunks`, those of a key, that has `time`.
    fn find_chunk(&self, chunks: &Range<u32>, time: i64) -> u32 {
        let bounds = &self.end_times[chunks.start as usize..chunks.end as usize - 1];
        chunks.start + bounds.partition_point(|&bound| bound <= time) as u32
    }

    /// Returns the chunk of each row. At the index of each key's first chunk, `cursors` has that of its previous row.
    fn find_chunks(&self, batch: &RowKeys, cursors: &mut [Cursor]) -> Vec<u32> {
        let mut find_chunk = |key_id: u32, time: i64| {
            let chunks = &self.key_chunks[key_id as usize];
            let cursor = &mut cursors[chunks.start as usize];
            if time < cursor.first_time || time > cursor.last_time {
                *cursor = self.create_cursor(chunks, time);
            }
            cursor.chunk_index
        };
        let mut row_chunks = Vec::with_capacity(batch.key_ids.len());
        if !has_long_runs(&batch.key_ids) {
            prefetch_indices(&self.key_chunks, batch.key_ids.iter().map(|&key_id| key_id as usize));
            row_chunks
                .extend(std::iter::zip(&batch.key_ids, &batch.times).map(|(&key_id, &time)| find_chunk(key_id, time)));
            return row_chunks;
        }
        for run in iterate_runs(&batch.key_ids) {
            let (chunks, rows) = (&self.key_chunks[run[0] as usize], row_chunks.len()..row_chunks.len() + run.len());
            match chunks.len() {
                1 => row_chunks.resize(rows.end, chunks.start),
                _ => row_chunks.extend(batch.times[rows].iter().map(|&time| find_chunk(run[0], time))),
            }
        }
        row_chunks
    }

    fn create_cursor(&self, chunks: &Range<u32>, time: i64) -> Cursor {
        let chunk_index = self.find_chunk(chunks, time);
        Cursor {
            chunk_index,
            first_time: if chunk_index > chunks.start { self.end_times[chunk_index as usize - 1] } else { i64::MIN },
            last_time: if chunk_index + 1 < chunks.end { self.end_times[chunk_index as usize] - 1 } else { i64::MAX },
        }
    }

    /// Groups the rows of each of `batches` by chunk, and returns the chunks that have rows.
    pub fn group_rows(&self, batches: &mut [StoredBatch]) -> Result<Vec<Chunk>> {
        let mut chunks =
            self.chunk_ranks.iter().map(|ranks| Chunk { ranks: ranks.clone(), ..Chunk::default() }).collect_vec();
        // No time is within these bounds.
        let mut cursors = vec![Cursor { chunk_index: 0, first_time: 1, last_time: 0 }; chunks.len()];
        for (batch_index, batch) in batches.iter_mut().enumerate() {
            let row_chunks = self.find_chunks(&batch.unpack_keys(), &mut cursors);
            let mut start = 0;
            let mut add_slice = |chunk_index: u32, row_count: usize| {
                let chunk = &mut chunks[chunk_index as usize];
                chunk.slices.extend((row_count > 0).then_some((batch_index, start..start + row_count)));
                chunk.row_count += row_count;
                start += row_count;
            };
            if has_long_runs(&row_chunks) {
                iterate_runs(&row_chunks).for_each(|run| add_slice(run[0], run.len()));
                continue;
            }
            let mut offsets = compute_key_offsets(row_chunks.iter(), self.chunk_ranks.len());
            (0..).zip(offsets.windows(2)).for_each(|(index, ends)| add_slice(index, (ends[1] - ends[0]) as usize));
            let mut row_indices = vec![0; row_chunks.len()];
            for (row_index, &chunk_index) in (0..).zip(&row_chunks) {
                let offset = &mut offsets[chunk_index as usize];
                row_indices[*offset as usize] = row_index;
                *offset += 1;
            }
            batch.permute_rows(row_indices)?;
        }
        chunks.retain(|chunk| chunk.row_count > 0);
        Ok(chunks)
    }
}
