//! Joins a stream of left rows to right rows that are held in memory, for a left input that is the larger one.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use coldq_functions::prefetch_value;
use datafusion::arrow::array::{Array, ArrayRef, RecordBatch};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryReservation;

use super::chunk::{JoinedChunk, LeftEntries};
use super::matcher::{Matches, NO_MATCH};
use super::ties::TieBreakers;
use super::{AsofSpecification, Direction};
use crate::key_interner::{KeyInterner, mask_null_rows};
use crate::time_encoding::EncodedTime;
use crate::time_index::{TimeIndex, has_interleaved_keys, search_from};

/// The peak bytes for each row while the index is built, if few rows have a new key.
pub const INDEX_BYTES_PER_RIGHT_ROW: usize = 48;
const SLICE_ROW_COUNT: usize = 8192;
/// The entries of up to this many rows are prefetched at once. With other work between them, few misses would overlap.
const PREFETCHED_ROW_COUNT: usize = 256;

/// A key's previous match, which is also that of the times `start_time..end_time`.
#[derive(Clone)]
struct RecentMatch<T> {
    start_time: T,
    end_time: T,
    row_index: u32,
    /// The index of the entry after the match.
    next_entry: u32,
}

impl<T: EncodedTime> RecentMatch<T> {
    #[inline(always)]
    fn contains_time(&self, time: &T) -> bool {
        (self.start_time <= *time) & (*time < self.end_time)
    }

    /// Returns the match of `time`. `self` belongs to `key_id`.
    #[inline(always)]
    fn find_match(&mut self, index: &TimeIndex<T>, key_id: usize, time: &T) -> u32 {
        if !self.contains_time(time) {
            let offset = index.key_offsets[key_id];
            let entries = &index.entries[offset as usize..index.key_offsets[key_id + 1] as usize];
            let count = search_from(entries, (self.next_entry - offset) as usize, |entry| entry.0 <= *time);
            let (start_time, row_index) = entries[..count].last().map_or((time, NO_MATCH), |entry| (&entry.0, entry.1));
            let end_time = entries.get(count).map_or_else(T::get_maximum, |entry| entry.0.clone());
            *self = Self { start_time: start_time.clone(), end_time, row_index, next_entry: offset + count as u32 };
        }
        self.row_index
    }
}

/// Appends the match of each row. `recent_matches` has an element for each key identifier but that of NULL.
fn append_matches<T: EncodedTime>(
    index: &TimeIndex<T>,
    recent_matches: &mut [RecentMatch<T>],
    (key_ids, times): (&[u32], &[T]),
    matches: &mut Vec<u32>,
) {
    let start = matches.len();
    matches.resize(start + key_ids.len(), NO_MATCH);
    let find_match = |recent_matches: &mut [RecentMatch<T>], key_id: u32, time: &T| {
        recent_matches
            .get_mut(key_id as usize)
            .map_or(NO_MATCH, |recent| recent.find_match(index, key_id as usize, time))
    };
    if !has_interleaved_keys(key_ids) {
        for (row_match, &key_id, time) in itertools::izip!(&mut matches[start..], key_ids, times) {
            *row_match = find_match(recent_matches, key_id, time);
        }
        return;
    }
    // Most rows repeat their key's previous match, and so need not wait for its entries.
    let match_blocks = matches[start..].chunks_mut(PREFETCHED_ROW_COUNT);
    for (matches, key_ids, times) in
        itertools::izip!(match_blocks, key_ids.chunks(PREFETCHED_ROW_COUNT), times.chunks(PREFETCHED_ROW_COUNT))
    {
        key_ids.iter().filter_map(|&key_id| recent_matches.get(key_id as usize)).for_each(prefetch_value);
        let (mut missed_rows, mut missed_count) = ([0; PREFETCHED_ROW_COUNT], 0);
        for (row_index, (row_match, &key_id, time)) in itertools::izip!(&mut *matches, key_ids, times).enumerate() {
            let Some(recent) = recent_matches.get(key_id as usize) else { continue };
            (*row_match, missed_rows[missed_count]) = (recent.row_index, row_index);
            missed_count += usize::from(!recent.contains_time(time));
        }
        for &row_index in &missed_rows[..missed_count] {
            let key_id = key_ids[row_index] as usize;
            let next_entry = recent_matches[key_id].next_entry as usize;
            prefetch_value(&index.key_offsets[key_id]);
            let entry_indices = [next_entry.wrapping_sub(1), next_entry + 2];
            entry_indices.into_iter().filter_map(|entry_index| index.entries.get(entry_index)).for_each(prefetch_value);
        }
        for &row_index in &missed_rows[..missed_count] {
            matches[row_index] = find_match(recent_matches, key_ids[row_index], &times[row_index]);
        }
    }
}

pub(super) struct RightIndex<T> {
    specification: Arc<AsofSpecification>,
    rows: RecordBatch,
    output_columns: Vec<ArrayRef>,
    interner: KeyInterner,
    /// The last of the entries with one key and time has the row that wins their tie.
    index: TimeIndex<T>,
    /// By probe and key. Probes share a table if there would otherwise be more elements than rows.
    recent_matches: Vec<Vec<RecentMatch<T>>>,
    reservation: Arc<MemoryReservation>,
}

impl<T: EncodedTime> RightIndex<T> {
    pub fn try_new(
        specification: Arc<AsofSpecification>,
        rows: RecordBatch,
        reservation: MemoryReservation,
    ) -> Result<Self> {
        let is_reversed = specification.direction == Direction::Forward;
        let right_keys = specification.list_all_right_keys();
        let mut interner = KeyInterner::try_new(&right_keys, rows.schema_ref())?;
        let (mut key_ids, mut times) = (Vec::with_capacity(rows.num_rows()), Vec::with_capacity(rows.num_rows()));
        // The temporary arrays of a slice stay in the cache.
        for start in (0..rows.num_rows()).step_by(SLICE_ROW_COUNT) {
            let slice = rows.slice(start, SLICE_ROW_COUNT.min(rows.num_rows() - start));
            let time_array = evaluate_to_array(&specification.right_time, &slice)?;
            key_ids.extend(interner.intern_keys(&right_keys, &slice)?);
            mask_null_rows(&mut key_ids[start..], time_array.logical_nulls().as_ref());
            times.extend(T::encode_array(&time_array, is_reversed)?);
        }
        let mut index = TimeIndex::new(&key_ids, &times, interner.get_key_count());
        drop((key_ids, times));
        let tie_breakers = TieBreakers::evaluate(&specification, &rows)?;
        let compare_ties = tie_breakers.create_comparator(&tie_breakers);
        for bounds in index.key_offsets.windows(2) {
            let entries = &mut index.entries[bounds[0] as usize..bounds[1] as usize];
            for later in 1..entries.len() {
                let (earlier_row, later_row) = (entries[later - 1].1, entries[later].1);
                if entries[later - 1].0 == entries[later].0
                    && compare_ties(earlier_row as usize, later_row as usize).is_gt()
                {
                    entries[later].1 = earlier_row;
                }
            }
        }
        let create_empty_match = |&next_entry: &u32| RecentMatch {
            start_time: T::get_maximum(),
            end_time: T::get_maximum(),
            row_index: NO_MATCH,
            next_entry,
        };
        let empty_matches = index.key_offsets[..interner.get_key_count()].iter().map(create_empty_match).collect();
        let table_count = (rows.num_rows() / interner.get_key_count().max(1)).min(specification.probes.len()).max(1);
        Ok(Self {
            output_columns: evaluate_expressions(&specification.right_outputs, &rows)?,
            recent_matches: vec![empty_matches; table_count],
            specification,
            rows,
            interner,
            index,
            reservation: Arc::new(reservation),
        })
    }

    /// Returns a chunk without left rows, whose candidates are the latest row of each key.
    pub fn collect_latest_rows(&self) -> JoinedChunk {
        let mut chunk = self.create_chunk(Vec::new());
        chunk.matches.latest_rows = self.index.iterate_keys().filter_map(|entries| Some(entries.last()?.1)).collect();
        chunk
    }

    pub fn join_batch(&mut self, rows: RecordBatch, probe_filters: &[Expression]) -> Result<JoinedChunk> {
        let row_count = rows.num_rows();
        let find_keys = |keys: &[Expression], rows: &RecordBatch| self.interner.find_keys(keys, rows);
        let mut entries = LeftEntries::<T>::with_capacity(row_count * self.specification.probes.len());
        let batch = entries.append_batch(&self.specification, probe_filters, rows, find_keys)?;
        let mut matches = Vec::new();
        for probe_index in 0..self.specification.probes.len() {
            let table_index = probe_index % self.recent_matches.len();
            let range = probe_index * row_count..(probe_index + 1) * row_count;
            let rows = (&entries.key_ids[range.clone()], &entries.times[range]);
            append_matches(&self.index, &mut self.recent_matches[table_index], rows, &mut matches);
        }
        Ok(JoinedChunk { left_batches: vec![batch], ..self.create_chunk(matches) })
    }

    fn create_chunk(&self, entry_matches: Vec<u32>) -> JoinedChunk {
        JoinedChunk {
            specification: Arc::clone(&self.specification),
            left_batches: Vec::new(),
            matches: Matches { right_rows: self.rows.clone(), entry_matches, latest_rows: Vec::new() },
            right_columns: Some(self.output_columns.clone()),
            unindexed_rows: None,
            _reservation: Arc::clone(&self.reservation),
        }
    }
}
