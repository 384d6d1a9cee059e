//! Collects a task's output rows by destination.
//!
//! Rows are encoded as soon as each slice has about one frame of them, while they are still in the CPU cache. The
//! buffer therefore holds little more than the encoded size. Within a slice, rows keep the order of `append`.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use bytes::Bytes;

use crate::error::Result;
use crate::frame::{append_slice_field, encode_frames};

const TARGET_FRAME_ROW_COUNT: usize = 4096;
/// Pending rows beyond this count leave the CPU cache and take fresh pages, which costs more than shorter frames do.
const TARGET_PENDING_ROW_COUNT: usize = 65_536;
const MIN_FRAME_ROW_COUNT: usize = 1024;
const MAX_FRAME_ROW_COUNT: usize = 16_384;
const MIN_MEAN_RUN_LENGTH: usize = 8;
const MAX_PENDING_BYTES: usize = 24 << 20;
/// A few long lists fill a frame, so their batches are not worth joining.
const MIN_WIDE_VALUE_BYTES: usize = 256;
const MAX_PENDING_WIDE_BYTES: usize = 2 << 20;
/// Every reader of a slice downloads all shared frames.
const MAX_SHARED_BYTES: usize = 128 << 10;

#[derive(Debug, Clone, Default)]
pub struct EncodedSlice {
    pub bytes: Bytes,
    pub row_count: u64,
}

#[derive(Debug, Clone, Default)]
struct SliceFrames {
    bytes: Vec<u8>,
    row_count: u64,
}

#[derive(Debug)]
pub struct SliceBuffer {
    schema: SchemaRef,
    pending_batches: Vec<RecordBatch>,
    /// One entry for each row of `pending_batches`.
    pending_slice_indices: Vec<u32>,
    pending_bytes: usize,
    slices: Vec<SliceFrames>,
    encoded_bytes: usize,
    /// The slices that are expected to get rows. Clustered keys fill few of many ranges at a time.
    active_slice_count: usize,
}

impl SliceBuffer {
    pub fn new(schema: SchemaRef, slice_count: u32) -> Self {
        Self {
            schema,
            pending_batches: Vec::new(),
            pending_slice_indices: Vec::new(),
            pending_bytes: 0,
            slices: vec![SliceFrames::default(); slice_count as usize],
            encoded_bytes: 0,
            active_slice_count: (slice_count as usize).min(TARGET_PENDING_ROW_COUNT / MIN_FRAME_ROW_COUNT),
        }
    }

    /// `slice_indices` has one entry for each row; `None` sends all rows to slice 0.
    pub fn append(&mut self, batch: RecordBatch, slice_indices: Option<&[u32]>) -> Result<()> {
        self.validate_batch(&batch, slice_indices)?;
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let (mut batch_bytes, mut max_pending_bytes) = (batch.num_rows() * size_of::<u32>(), MAX_PENDING_BYTES);
        for column in batch.columns() {
            let column_bytes = column.to_data().get_slice_memory_size()?;
            batch_bytes += column_bytes;
            if column.data_type().is_nested() && column_bytes > batch.num_rows() * MIN_WIDE_VALUE_BYTES {
                max_pending_bytes = MAX_PENDING_WIDE_BYTES;
            }
        }
        if self.pending_bytes + batch_bytes > max_pending_bytes {
            self.encode_pending_rows()?;
        }
        match slice_indices {
            Some(slice_indices) => self.pending_slice_indices.extend_from_slice(slice_indices),
            None => self.pending_slice_indices.extend(std::iter::repeat_n(0, batch.num_rows())),
        }
        self.pending_batches.push(batch);
        self.pending_bytes += batch_bytes;
        let frame_row_count =
            (TARGET_PENDING_ROW_COUNT / self.active_slice_count).clamp(MIN_FRAME_ROW_COUNT, TARGET_FRAME_ROW_COUNT);
        if self.pending_slice_indices.len() >= frame_row_count * self.active_slice_count
            || self.pending_bytes > max_pending_bytes
        {
            self.encode_pending_rows()?;
        }
        Ok(())
    }

    /// Returns the size of the rows that are already encoded.
    pub fn get_encoded_bytes(&self) -> usize {
        self.encoded_bytes
    }

    /// Returns every slice, and empties the buffer. A slice without rows has no bytes. The slices of one index from
    /// successive calls may be concatenated.
    pub fn encode_slices(&mut self) -> Result<Vec<EncodedSlice>> {
        self.encode_pending_rows()?;
        self.encoded_bytes = 0;
        let slices = self.slices.iter_mut().map(std::mem::take);
        Ok(slices.map(|slice| EncodedSlice { bytes: slice.bytes.into(), row_count: slice.row_count }).collect())
    }

    /// Encodes the rows of all slices together, for [`crate::SliceDecoder::new_shared`], and empties the buffer. Returns
    /// the frames and the row count of each slice, or `None` if the rows are too many or too large for that.
    pub fn encode_shared_frames(&mut self, max_row_count: usize) -> Result<Option<(Bytes, Vec<u64>)>> {
        let is_small = self.encoded_bytes == 0 && self.pending_bytes <= MAX_SHARED_BYTES;
        if !is_small || !(1..=max_row_count).contains(&self.pending_slice_indices.len()) {
            return Ok(None);
        }
        let Ok((rows, _)) = self.group_rows_by_slice(&self.pending_batches, &self.pending_slice_indices) else {
            return Ok(None);
        };
        let mut slice_indices = self.pending_slice_indices.clone();
        slice_indices.sort_unstable();
        let mut row_counts = vec![0; self.slices.len()];
        slice_indices.iter().for_each(|&slice_index| row_counts[slice_index as usize] += 1);
        let columns = [rows.columns(), &[Arc::new(UInt32Array::from(slice_indices))]].concat();
        let mut bytes = Vec::new();
        let options = RecordBatchOptions::new().with_match_field_names(false);
        encode_frames(
            &RecordBatch::try_new_with_options(append_slice_field(&self.schema), columns, &options)?,
            &mut bytes,
        )?;
        // The memory size of a batch leaves out the values of its string views.
        if bytes.len() > MAX_SHARED_BYTES {
            return Ok(None);
        }
        *self = Self::new(self.schema.clone(), self.slices.len() as u32);
        Ok(Some((bytes.into(), row_counts)))
    }

    /// Frames carry no schema, so a type that differs from the declared one would be decoded as wrong values.
    fn validate_batch(&self, batch: &RecordBatch, slice_indices: Option<&[u32]>) -> Result<()> {
        let expected_types = || self.schema.fields().iter().map(|field| field.data_type());
        let actual_types = || batch.columns().iter().map(|column| column.data_type());
        let has_expected_types = batch.num_columns() == self.schema.fields().len()
            && expected_types().zip(actual_types()).all(|(expected, actual)| expected.equals_datatype(actual));
        let index_count = slice_indices.map_or(batch.num_rows(), <[u32]>::len);
        let max_index = slice_indices.and_then(|indices| indices.iter().copied().max()).unwrap_or(0);
        let message = if !has_expected_types {
            let (actual, expected): (Vec<_>, Vec<_>) = (actual_types().collect(), expected_types().collect());
            format!("a batch has the types {actual:?}, expected {expected:?}")
        } else if index_count != batch.num_rows() {
            format!("slice_indices has {index_count} entries for row_count={}", batch.num_rows())
        } else if max_index as usize >= self.slices.len() {
            format!("slice_index={max_index} is not below slice_count={}", self.slices.len())
        } else {
            return Ok(());
        };
        Err(ArrowError::InvalidArgumentError(message).into())
    }

    fn encode_pending_rows(&mut self) -> Result<()> {
        if self.pending_batches.is_empty() {
            return Ok(());
        }
        let batches = std::mem::take(&mut self.pending_batches);
        let mut slice_indices = std::mem::take(&mut self.pending_slice_indices);
        if let Ok((rows, slice_ends)) = self.group_rows_by_slice(&batches, &slice_indices) {
            self.encode_grouped_rows(&rows, &slice_ends)?;
        } else {
            // Batches may be too large together, for example if their dictionaries overflow the key type.
            let mut first_row_index = 0;
            for batch in batches {
                let batch_indices = &slice_indices[first_row_index..][..batch.num_rows()];
                first_row_index += batch.num_rows();
                let (rows, slice_ends) = self.group_rows_by_slice(&[batch], batch_indices)?;
                self.encode_grouped_rows(&rows, &slice_ends)?;
            }
        }
        slice_indices.clear();
        self.pending_slice_indices = slice_indices;
        self.pending_bytes = 0;
        Ok(())
    }

    /// Returns the rows in slice order, and the position at which each slice's rows end.
    ///
    /// Columns are moved one at a time, so that the strided reads of all slices hit the same cached column.
    fn group_rows_by_slice(&self, batches: &[RecordBatch], slice_indices: &[u32]) -> Result<(RecordBatch, Vec<usize>)> {
        let (row_indices, slice_ends) = sort_rows_by_slice(slice_indices, self.slices.len());
        let is_in_slice_order = slice_indices.is_sorted();
        let group_column = |column_index| {
            let column = concat(&batches.iter().map(|batch| batch.column(column_index).as_ref()).collect::<Vec<_>>())?;
            Ok(if is_in_slice_order { column } else { take(&column, &row_indices, None)? })
        };
        let columns = (0..self.schema.fields().len()).map(group_column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(slice_indices.len())).with_match_field_names(false);
        Ok((RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?, slice_ends))
    }

    fn encode_grouped_rows(&mut self, rows: &RecordBatch, slice_ends: &[usize]) -> Result<()> {
        let mut slice_start = 0;
        self.active_slice_count = 0;
        for (slice, &slice_end) in self.slices.iter_mut().zip(slice_ends) {
            let previous_length = slice.bytes.len();
            for frame_start in (slice_start..slice_end).step_by(MAX_FRAME_ROW_COUNT) {
                let row_count = MAX_FRAME_ROW_COUNT.min(slice_end - frame_start);
                encode_frames(&rows.slice(frame_start, row_count), &mut slice.bytes)?;
            }
            slice.row_count += (slice_end - slice_start) as u64;
            self.encoded_bytes += slice.bytes.len() - previous_length;
            self.active_slice_count += usize::from(slice_end > slice_start);
            slice_start = slice_end;
        }
        Ok(())
    }
}

/// A stable counting sort. Returns the row indices, and the position at which each slice's rows end.
fn sort_rows_by_slice(slice_indices: &[u32], slice_count: usize) -> (UInt32Array, Vec<usize>) {
    // Moving whole runs avoids a chain of dependent stores, but the ends of short runs are mispredicted.
    let run_count = slice_indices.iter().zip(&slice_indices[1..]).filter(|(left, right)| left != right).count();
    if run_count < slice_indices.len() / MIN_MEAN_RUN_LENGTH {
        sort_runs(slice_indices.chunk_by(|left, right| left == right), slice_indices.len(), slice_count)
    } else {
        sort_runs(slice_indices.iter().map(std::slice::from_ref), slice_indices.len(), slice_count)
    }
}

fn sort_runs<'a>(
    runs: impl Iterator<Item = &'a [u32]> + Clone,
    row_count: usize,
    slice_count: usize,
) -> (UInt32Array, Vec<usize>) {
    let mut positions = vec![0; slice_count];
    runs.clone().for_each(|run| positions[run[0] as usize] += run.len());
    let mut start = 0;
    for position in &mut positions {
        start += std::mem::replace(position, start);
    }
    let mut row_indices = vec![0; row_count];
    let mut row_index = 0;
    for run in runs {
        let position = &mut positions[run[0] as usize];
        for entry in &mut row_indices[*position..][..run.len()] {
            *entry = row_index;
            row_index += 1;
        }
        *position += run.len();
    }
    (row_indices.into(), positions)
}
