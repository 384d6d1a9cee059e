//! A chunk of left rows with their matches, and the outputs that are derived from it.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, RecordBatchOptions, UInt32Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{filter_record_batch, take, take_record_batch};
use datafusion::error::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;

use super::matcher::{Matches, NO_MATCH};
use super::{AsofSpecification, Deferral, Direction, OutputColumn};
use crate::batch_buffer::BatchBuffer;
use crate::key_interner::{NULL_KEY_ID, mask_null_rows};
use crate::time_encoding::EncodedTime;

/// A left batch. Probe `p` of its row `r` is entry `first_entry + p * row_count + r`.
pub(super) struct LeftBatch {
    pub rows: RecordBatch,
    pub first_entry: usize,
    /// For each probe, the rows whose key and time are not null.
    pub valid_rows: Vec<BooleanBuffer>,
    /// For each probe, the rows whose time is in this cell.
    pub local_rows: Vec<BooleanBuffer>,
}

/// The look-ups of left rows. An entry with [`NULL_KEY_ID`] matches nothing.
pub(super) struct LeftEntries<T> {
    pub key_ids: Vec<u32>,
    /// The latest time that matches, in the join's encoding.
    pub times: Vec<T>,
}

impl<T: EncodedTime> LeftEntries<T> {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self { key_ids: Vec::with_capacity(entry_count), times: Vec::with_capacity(entry_count) }
    }

    /// `probe_filters` is empty, or selects for each probe the rows to look up. `get_key_ids` identifies keys of rows.
    pub fn append_batch(
        &mut self,
        specification: &AsofSpecification,
        probe_filters: &[Expression],
        rows: RecordBatch,
        mut get_key_ids: impl FnMut(&[Expression], &RecordBatch) -> Result<Vec<u32>>,
    ) -> Result<LeftBatch> {
        let (mut row_key_ids, mut key_nulls) = (Vec::new(), None);
        let all_rows = BooleanBuffer::new_set(rows.num_rows());
        let mut batch =
            LeftBatch { rows, first_entry: self.key_ids.len(), valid_rows: Vec::new(), local_rows: Vec::new() };
        for (probe_index, probe) in specification.probes.iter().enumerate() {
            if probe_index == 0 || probe.left_keys != specification.probes[probe_index - 1].left_keys {
                let keys = specification.list_all_left_keys(probe);
                row_key_ids = get_key_ids(&keys, &batch.rows)?;
                key_nulls = evaluate_expressions(&keys, &batch.rows)?
                    .iter()
                    .fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.logical_nulls().as_ref()));
            }
            let time_array = evaluate_to_array(&probe.left_time, &batch.rows)?;
            let nulls = NullBuffer::union(key_nulls.as_ref(), time_array.logical_nulls().as_ref());
            let valid_rows = nulls.map_or_else(|| all_rows.clone(), NullBuffer::into_inner);
            let local_rows = match probe_filters.get(probe_index) {
                Some(filter) => get_true_rows(evaluate_to_array(filter, &batch.rows)?.as_boolean()),
                None => all_rows.clone(),
            };
            let first_entry = self.key_ids.len();
            self.key_ids.extend_from_slice(&row_key_ids);
            self.times.extend(T::encode_array(&time_array, specification.direction == Direction::Forward)?);
            let (key_ids, times) = (&mut self.key_ids[first_entry..], &mut self.times[first_entry..]);
            mask_null_rows(key_ids, Some(&NullBuffer::new(&valid_rows & &local_rows)));
            if probe.is_strict {
                for (time, key_id) in std::iter::zip(times, key_ids) {
                    match time.get_predecessor() {
                        Some(predecessor) => *time = predecessor,
                        None => *key_id = NULL_KEY_ID,
                    }
                }
            }
            batch.valid_rows.push(valid_rows);
            batch.local_rows.push(local_rows);
        }
        Ok(batch)
    }
}

fn get_true_rows(array: &BooleanArray) -> BooleanBuffer {
    array.nulls().map_or_else(|| array.values().clone(), |nulls| array.values() & nulls.inner())
}

pub(super) struct JoinedChunk {
    pub specification: Arc<AsofSpecification>,
    pub left_batches: Vec<LeftBatch>,
    pub matches: Matches,
    /// The right outputs of `matches.right_rows`, if several chunks share them.
    pub right_columns: Option<Vec<ArrayRef>>,
    /// Right rows of a cell whose keys have no left rows and did not fit in the index. All are candidates.
    pub unindexed_rows: Option<BatchBuffer>,
    pub _reservation: Arc<MemoryReservation>,
}

impl JoinedChunk {
    /// Returns the joined rows, in the order of the left rows. With `is_cell`, it returns only the resolved rows.
    pub fn into_output_batches(self, is_cell: bool) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
        let evaluate_outputs = || evaluate_expressions(&self.specification.right_outputs, &self.matches.right_rows);
        let right_columns = self.right_columns.clone().map_or_else(evaluate_outputs, Ok)?;
        Ok((0..self.left_batches.len()).map(move |batch_index| {
            let batch = &self.left_batches[batch_index];
            let output = self.build_output_batch(batch, &right_columns)?;
            if !is_cell {
                return Ok(output);
            }
            Ok(filter_record_batch(&output, &BooleanArray::new(self.find_resolved_rows(batch), None))?)
        }))
    }

    /// Returns the unresolved left rows whose first probe is in this cell.
    pub fn collect_deferred_rows(&self) -> Result<Vec<RecordBatch>> {
        let select_rows = |batch: &LeftBatch| {
            let is_deferred = &!&self.find_resolved_rows(batch) & &batch.local_rows[0];
            Ok(filter_record_batch(&batch.rows, &BooleanArray::new(is_deferred, None))?)
        };
        self.left_batches.iter().map(select_rows).collect()
    }

    /// Returns the latest right row of each key.
    pub fn collect_latest_rows(&self) -> Result<RecordBatch> {
        self.select_right_rows(&self.matches.latest_rows)
    }

    /// Returns the matches of the unresolved left rows.
    pub fn collect_deferred_matches(&self) -> Result<RecordBatch> {
        let mut row_indices = Vec::new();
        for batch in &self.left_batches {
            for row_index in (!&self.find_resolved_rows(batch)).set_indices() {
                row_indices.extend(
                    (0..batch.valid_rows.len()).map(|probe_index| self.get_matches(batch, probe_index)[row_index]),
                );
            }
        }
        self.select_right_rows(&row_indices)
    }

    /// Returns the right rows that some left row matches.
    pub fn collect_matched_rows(&self) -> Result<RecordBatch> {
        self.select_right_rows(&self.matches.entry_matches)
    }

    fn select_right_rows(&self, row_indices: &[u32]) -> Result<RecordBatch> {
        let rows = &self.matches.right_rows;
        let is_sparse = row_indices.len() < rows.num_rows() / u64::BITS as usize;
        let row_indices = row_indices.iter().copied().filter(|&row_index| row_index != NO_MATCH);
        if is_sparse {
            return Ok(take_record_batch(rows, &UInt32Array::from_iter_values(row_indices.sorted_unstable().dedup()))?);
        }
        let mut is_selected = BooleanBufferBuilder::new(rows.num_rows());
        is_selected.resize(rows.num_rows());
        row_indices.for_each(|row_index| is_selected.set_bit(row_index as usize, true));
        Ok(filter_record_batch(rows, &BooleanArray::new(is_selected.finish(), None))?)
    }

    fn get_matches(&self, batch: &LeftBatch, probe_index: usize) -> &[u32] {
        let row_count = batch.rows.num_rows();
        &self.matches.entry_matches[batch.first_entry + probe_index * row_count..][..row_count]
    }

    fn find_matched_rows(&self, batch: &LeftBatch, probe_index: usize) -> BooleanBuffer {
        let matches = self.get_matches(batch, probe_index);
        match matches.iter().fold(true, |all, &index| all & (index != NO_MATCH)) {
            true => BooleanBuffer::new_set(matches.len()),
            false => BooleanBuffer::collect_bool(matches.len(), |row_index| matches[row_index] != NO_MATCH),
        }
    }

    /// A row is resolved if it belongs to this cell, and each probe has a match here or has a null and matches nowhere.
    fn find_resolved_rows(&self, batch: &LeftBatch) -> BooleanBuffer {
        let Deferral::Unmatched { required_columns } = &self.specification.deferral else {
            return batch.local_rows[0].clone();
        };
        let nulls = required_columns.iter().filter_map(|&index| batch.rows.column(index).logical_nulls());
        let complete_rows = nulls.fold(batch.local_rows[0].clone(), |rows, nulls| &rows & nulls.inner());
        let probes = batch.valid_rows.iter().enumerate();
        probes.fold(complete_rows, |resolved_rows, (probe_index, valid_rows)| {
            &resolved_rows & &(&self.find_matched_rows(batch, probe_index) | &!valid_rows)
        })
    }

    fn build_output_batch(&self, batch: &LeftBatch, right_columns: &[ArrayRef]) -> Result<RecordBatch> {
        let build_indices = |probe_index| {
            let indices =
                self.get_matches(batch, probe_index).iter().map(|&index| if index == NO_MATCH { 0 } else { index });
            UInt32Array::new(indices.collect(), Some(NullBuffer::new(self.find_matched_rows(batch, probe_index))))
        };
        let probe_indices: Vec<UInt32Array> = (0..batch.valid_rows.len()).map(build_indices).collect();
        let build_column = |column: &OutputColumn| match *column {
            OutputColumn::Left { column_index } => Ok(Arc::clone(batch.rows.column(column_index))),
            OutputColumn::Right { probe_index, column_index } => {
                Ok(take(&right_columns[column_index], &probe_indices[probe_index], None)?)
            }
        };
        let columns = self.specification.output_columns.iter().map(build_column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.rows.num_rows()));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.specification.output_schema), columns, &options)?)
    }
}
