//! Joins a stream of left rows to right rows that are held in memory, for a left input that is the larger one.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, RecordBatch};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryReservation;

use super::chunk::{JoinedChunk, LeftEntries};
use super::matcher::{Matches, NO_MATCH};
use super::ties::TieBreakers;
use super::{AsofSpecification, Direction};
use crate::key_interner::{KeyInterner, NULL_KEY_ID, mask_null_rows};
use crate::time_encoding::EncodedTime;
use crate::time_index::{TimeIndex, search_from};

const SLICE_ROW_COUNT: usize = 8192;

pub(super) struct RightIndex<T> {
    specification: Arc<AsofSpecification>,
    rows: RecordBatch,
    output_columns: Vec<ArrayRef>,
    interner: KeyInterner,
    /// The last of the entries with one key and time has the row that wins their tie.
    index: TimeIndex<T>,
    /// For each probe and key, the number of the key's entries up to the previous match.
    hints: Vec<Vec<u32>>,
    reservation: Arc<MemoryReservation>,
}

impl<T: EncodedTime> RightIndex<T> {
    /// The peak bytes for each row while the index is built, if few rows have a new key.
    pub const BYTES_PER_ROW: usize = 48;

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
        Ok(Self {
            output_columns: evaluate_expressions(&specification.right_outputs, &rows)?,
            hints: vec![vec![0; interner.get_key_count()]; specification.probes.len()],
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
        let mut entries = LeftEntries::<T>::with_capacity(row_count * self.hints.len());
        let batch = entries.append_batch(&self.specification, probe_filters, rows, find_keys)?;
        let (mut matches, TimeIndex { key_offsets, entries: right_entries }) = (Vec::new(), &self.index);
        for (probe_index, hints) in self.hints.iter_mut().enumerate() {
            let find_match = |(&key_id, time): (&u32, &T)| {
                if key_id == NULL_KEY_ID {
                    return NO_MATCH;
                }
                let key_id = key_id as usize;
                let candidates = &right_entries[key_offsets[key_id] as usize..key_offsets[key_id + 1] as usize];
                let count = search_from(candidates, hints[key_id] as usize, |entry| entry.0 <= *time);
                hints[key_id] = count as u32;
                count.checked_sub(1).map_or(NO_MATCH, |last| candidates[last].1)
            };
            let range = probe_index * row_count..(probe_index + 1) * row_count;
            matches.extend(std::iter::zip(&entries.key_ids[range.clone()], &entries.times[range]).map(find_match));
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
