//! The rows that the sort holds, in a form that is small and cheap to copy in short slices.

use std::ops::Range;
use std::sync::Arc;

use coldq_functions::map_vectorized;
use datafusion::arrow::array::{Array, ArrayRef, UInt32Array};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::{concat, interleave, take};
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
use itertools::Itertools;

use super::create_unnamed_batch;
use super::integer_column::IntegerColumn;
use super::packed_integers::PackedIntegers;
use crate::batches::compact_column;
use crate::get_slice_memory_size;

/// For shorter slices, creating an array of each costs more than gathering its rows.
const MIN_CONCATENATED_SLICE_LENGTH: usize = 64;
/// The key identifiers and the times precede the sequences of the columns.
const KEY_SEQUENCE_COUNT: usize = 2;
const SEQUENCES_PER_COLUMN: usize = 3;

/// The stored columns of one input batch.
pub(super) struct StoredBatch {
    /// The key identifiers, the times, and the three sequences of each [`IntegerColumn`].
    integers: PackedIntegers,
    /// The columns that have no such encoding in this batch, with their indices. Their sequences are zeros.
    arrays: Vec<(usize, ArrayRef)>,
}

/// The keys of consecutive stored rows.
pub(super) struct RowKeys {
    pub key_ids: Vec<u32>,
    /// They never decrease in the order of the first order key. They are zero if its type has no such encoding.
    pub times: Vec<i64>,
}

/// One column of consecutive stored rows.
pub(super) enum UnpackedColumn {
    Integers(IntegerColumn, DataType),
    Array(ArrayRef),
}

/// Reads slices of some [`StoredBatch`]es.
pub(super) struct SliceReader {
    data_types: Vec<DataType>,
    /// The ascending indices of the sequences to read. The others are zeros in all batches.
    sequence_indices: Vec<usize>,
}

impl StoredBatch {
    pub fn new(columns: &[ArrayRef], key_ids: &[u32], times: Option<ScalarBuffer<i64>>) -> Self {
        let (mut sequences, mut arrays) = (vec![Some(map_vectorized(key_ids, i64::from).into()), times], Vec::new());
        for (column_index, column) in columns.iter().enumerate() {
            match IntegerColumn::encode_array(column) {
                Some(column) => sequences.extend([Some(column.low_words), column.high_words, column.null_flags]),
                None => {
                    sequences.extend([const { None }; SEQUENCES_PER_COLUMN]);
                    arrays.push((column_index, compact_column(Arc::clone(column))));
                }
            }
        }
        Self { integers: PackedIntegers::new(&sequences, key_ids.len()), arrays }
    }

    pub fn get_row_count(&self) -> usize {
        self.integers.get_row_count()
    }

    pub fn get_memory_size(&self) -> Result<usize> {
        let arrays = self.arrays.iter().map(|(_, array)| Arc::clone(array)).collect();
        let array_bytes = get_slice_memory_size(&create_unnamed_batch(arrays, self.get_row_count())?)?;
        Ok(size_of::<Self>() + self.integers.get_memory_size() + array_bytes)
    }

    pub fn unpack_keys(&self) -> RowKeys {
        let sequences = PackedIntegers::unpack_slices(&[(&self.integers, 0..self.get_row_count())], &[0, 1]);
        RowKeys::from_sequences(&mut sequences.into_iter())
    }

    /// Moves row `row_indices[i]` to index `i`.
    pub fn permute_rows(&mut self, row_indices: Vec<u32>) -> Result<()> {
        self.integers.permute_rows(&row_indices);
        let row_indices = UInt32Array::from(row_indices);
        for (_, array) in &mut self.arrays {
            *array = take(array, &row_indices, None)?;
        }
        Ok(())
    }

    fn find_array(&self, column_index: usize) -> Option<&ArrayRef> {
        self.arrays.iter().find(|(index, _)| *index == column_index).map(|(_, array)| array)
    }
}

impl RowKeys {
    fn from_sequences(sequences: &mut impl Iterator<Item = Vec<i64>>) -> Self {
        let (key_ids, times) = sequences.next_tuple().expect("the keys are always unpacked");
        Self { key_ids: map_vectorized(&key_ids, |key_id| key_id as u32), times }
    }
}

impl SliceReader {
    /// `data_types` are those of the stored columns.
    pub fn new(batches: &[StoredBatch], data_types: Vec<DataType>) -> Self {
        let is_read = |&index: &usize| {
            index.saturating_sub(KEY_SEQUENCE_COUNT).is_multiple_of(SEQUENCES_PER_COLUMN)
                || batches.iter().any(|batch| !batch.integers.is_zero(index))
        };
        let sequence_indices =
            (0..KEY_SEQUENCE_COUNT + SEQUENCES_PER_COLUMN * data_types.len()).filter(is_read).collect();
        Self { data_types, sequence_indices }
    }

    /// Returns the bytes of the integers that are unpacked for each row.
    pub fn get_row_bytes(&self) -> usize {
        size_of::<i64>() * self.sequence_indices.len()
    }

    /// Concatenates `slices`, of which none is empty.
    pub fn read_slices(&self, slices: &[(&StoredBatch, Range<usize>)]) -> Result<(RowKeys, Vec<UnpackedColumn>)> {
        let packed_slices = slices.iter().map(|(batch, rows)| (&batch.integers, rows.clone())).collect_vec();
        let mut sequences = PackedIntegers::unpack_slices(&packed_slices, &self.sequence_indices).into_iter();
        let keys = RowKeys::from_sequences(&mut sequences);
        let mut sequences = std::iter::zip(&self.sequence_indices[KEY_SEQUENCE_COUNT..], sequences).peekable();
        let read_column = |(column_index, data_type): (usize, &DataType)| {
            let first_index = KEY_SEQUENCE_COUNT + SEQUENCES_PER_COLUMN * column_index;
            let [low_words, high_words, null_flags] = std::array::from_fn(|offset| {
                sequences.next_if(|(index, _)| **index == first_index + offset).map(|(_, values)| values.into())
            });
            let low_words = low_words.expect("the low words are always unpacked");
            let integers = IntegerColumn { low_words, high_words, null_flags };
            Ok(match slices.iter().any(|(batch, _)| batch.find_array(column_index).is_some()) {
                true => UnpackedColumn::Array(concatenate_column(slices, column_index, integers, data_type)?),
                false => UnpackedColumn::Integers(integers, data_type.clone()),
            })
        };
        Ok((keys, self.data_types.iter().enumerate().map(read_column).collect::<Result<_>>()?))
    }
}

/// Concatenates one column of `slices`. `integers` has all their rows, and gives those of the batches without an array.
fn concatenate_column(
    slices: &[(&StoredBatch, Range<usize>)],
    column_index: usize,
    integers: IntegerColumn,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let has_integers = slices.iter().any(|(batch, _)| batch.find_array(column_index).is_none());
    let decoded = has_integers.then(|| integers.decode_array(data_type)).transpose()?;
    let (mut parts, mut row_count) = (Vec::with_capacity(slices.len()), 0);
    for (batch, rows) in slices {
        parts.push(match batch.find_array(column_index) {
            Some(array) => (array.as_ref(), rows.clone()),
            None => (decoded.as_deref().expect("`has_integers` is true"), row_count..row_count + rows.len()),
        });
        row_count += rows.len();
    }
    if row_count >= MIN_CONCATENATED_SLICE_LENGTH * slices.len() {
        let arrays = parts.iter().map(|(array, rows)| array.slice(rows.start, rows.len())).collect_vec();
        return Ok(concat(&arrays.iter().map(AsRef::as_ref).collect_vec())?);
    }
    let mut locations = Vec::with_capacity(row_count);
    for (part_index, (_, rows)) in parts.iter().enumerate() {
        locations.extend(rows.clone().map(|row_index| (part_index, row_index)));
    }
    Ok(interleave(&parts.iter().map(|(array, _)| *array).collect_vec(), &locations)?)
}

impl UnpackedColumn {
    pub fn slice_rows(&self, offset: usize, row_count: usize) -> Result<ArrayRef> {
        match self {
            Self::Integers(column, data_type) => {
                column.select_rows(|values| values.slice(offset, row_count)).decode_array(data_type)
            }
            Self::Array(array) => Ok(array.slice(offset, row_count)),
        }
    }

    pub fn take_rows(&self, row_indices: &UInt32Array) -> Result<ArrayRef> {
        let gather_values = |values: &ScalarBuffer<i64>| {
            let values: &[i64] = values;
            row_indices.values().iter().map(|&row_index| values[row_index as usize]).collect::<Vec<_>>().into()
        };
        match self {
            Self::Integers(column, data_type) => column.select_rows(gather_values).decode_array(data_type),
            Self::Array(array) => Ok(take(array, row_indices, None)?),
        }
    }

    /// Returns the values of a `BIGINT` column without a NULL.
    pub fn get_bigints(&self) -> Option<&[i64]> {
        match self {
            Self::Integers(IntegerColumn { low_words, null_flags: None, .. }, DataType::Int64) => Some(low_words),
            _ => None,
        }
    }

    pub fn has_nulls(&self) -> bool {
        match self {
            Self::Integers(column, _) => column.null_flags.as_ref().is_some_and(|flags| flags.contains(&1)),
            Self::Array(array) => array.logical_null_count() > 0,
        }
    }
}
