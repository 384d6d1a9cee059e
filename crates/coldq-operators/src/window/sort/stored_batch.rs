//! The rows that the sort holds, in a form that is small and cheap to copy in short slices.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, UInt8Array, UInt32Array, make_array,
};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, ScalarBuffer};
use datafusion::arrow::compute::{concat, interleave, take_arrays};
use datafusion::arrow::datatypes::{DECIMAL64_MAX_PRECISION, DataType, Decimal128Type, Int64Type, UInt8Type};
use datafusion::error::Result;
use itertools::Itertools;

use super::SortColumn;
use crate::time_encoding::encode_sort_key;

const CACHE_LINE_BYTES: usize = 64;
/// For shorter slices, creating an array of each costs more than gathering its rows.
const MIN_CONCATENATED_SLICE_LENGTH: usize = 64;
/// The lowest bit of each byte of a word.
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// The stored columns of one input batch.
pub(super) struct StoredBatch {
    pub columns: Vec<ArrayRef>,
    /// The bytes of each column that has a fixed width and no NULL.
    value_bytes: Vec<Option<Buffer>>,
    pub key_ids: Vec<u32>,
    /// They never decrease in the order of the first order key. They are zero if its type has no such encoding.
    pub times: ScalarBuffer<i64>,
}

impl StoredBatch {
    pub fn try_new(columns: Vec<ArrayRef>, key_ids: Vec<u32>, time_column: Option<SortColumn>) -> Result<Self> {
        let times = time_column.map(|(index, options)| encode_sort_key(&columns[index], options)).transpose()?;
        let get_bytes = |column: &ArrayRef| {
            let width = column.data_type().primitive_width().filter(|_| column.null_count() == 0)?;
            let data = column.to_data();
            Some(data.buffers()[0].slice_with_length(data.offset() * width, data.len() * width))
        };
        Ok(Self {
            value_bytes: columns.iter().map(get_bytes).collect(),
            columns,
            times: times.flatten().unwrap_or_else(|| vec![0; key_ids.len()].into()),
            key_ids,
        })
    }

    pub fn take_rows(&self, row_indices: Vec<u32>, time_column: Option<SortColumn>) -> Result<Self> {
        // The batch has left the cache, and reading it in sequence first is faster than missing on each gathered line.
        for bytes in self.value_bytes.iter().flatten() {
            black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
        }
        let key_ids = row_indices.iter().map(|&row_index| self.key_ids[row_index as usize]).collect();
        Self::try_new(take_arrays(&self.columns, &UInt32Array::from(row_indices), None)?, key_ids, time_column)
    }
}

/// Concatenates one column of `slices`, which have `row_count` rows.
pub(super) fn concatenate_column(
    slices: &[(&StoredBatch, Range<usize>)],
    column_index: usize,
    row_count: usize,
) -> Result<ArrayRef> {
    let (first_batch, first_rows) = &slices[0];
    if first_rows.len() == row_count {
        return Ok(first_batch.columns[column_index].slice(first_rows.start, row_count));
    }
    let data_type = first_batch.columns[column_index].data_type();
    let buffers: Option<Vec<&Buffer>> =
        slices.iter().map(|(batch, _)| batch.value_bytes[column_index].as_ref()).collect();
    if let Some((buffers, width)) = buffers.zip(data_type.primitive_width()) {
        let mut bytes = MutableBuffer::new(row_count * width);
        for (buffer, (_, rows)) in std::iter::zip(buffers, slices) {
            bytes.extend_from_slice(&buffer[rows.start * width..rows.end * width]);
        }
        return Ok(make_array(ArrayData::builder(data_type.clone()).len(row_count).add_buffer(bytes.into()).build()?));
    }
    let arrays = slices.iter().map(|(batch, _)| batch.columns[column_index].as_ref()).collect_vec();
    if row_count >= MIN_CONCATENATED_SLICE_LENGTH * slices.len() {
        let parts =
            std::iter::zip(&arrays, slices).map(|(array, (_, rows))| array.slice(rows.start, rows.len())).collect_vec();
        return Ok(concat(&parts.iter().map(AsRef::as_ref).collect_vec())?);
    }
    let mut locations = Vec::with_capacity(row_count);
    for (slice_index, (_, rows)) in slices.iter().enumerate() {
        locations.extend(rows.clone().map(|row_index| (slice_index, row_index)));
    }
    Ok(interleave(&arrays, &locations)?)
}

/// Stores a decimal of up to 18 digits in half its bytes, and a boolean in a byte, which is faster to gather than a bit.
pub(super) fn narrow_column(column: ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Decimal128(..=DECIMAL64_MAX_PRECISION, _) => {
            Arc::new(column.as_primitive::<Decimal128Type>().unary::<_, Int64Type>(|value| value as i64))
        }
        DataType::Boolean => {
            let booleans = column.as_boolean();
            // The multiplication copies the eight bits to each byte, and the mask keeps a different one in each.
            let expand_bits = |&bits: &u8| {
                let masked = (u64::from(bits) * LOW_BITS) & 0x8040_2010_0804_0201;
                ((masked + 0x7f * LOW_BITS) >> 7 & LOW_BITS).to_le()
            };
            let words: Vec<u64> =
                booleans.values().sliced().iter().take(column.len().div_ceil(8)).map(expand_bits).collect();
            Arc::new(UInt8Array::new(ScalarBuffer::new(words.into(), 0, column.len()), booleans.nulls().cloned()))
        }
        _ => column,
    }
}

/// Undoes [`narrow_column`] for a column of `data_type`.
pub(super) fn widen_column(column: &ArrayRef, data_type: &DataType) -> ArrayRef {
    match (column.as_primitive_opt::<Int64Type>(), data_type) {
        (Some(values), DataType::Decimal128(..)) => {
            Arc::new(values.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type.clone()))
        }
        (_, DataType::Boolean) => {
            let (blocks, rest) = column.as_primitive::<UInt8Type>().values().as_chunks::<8>();
            let last_block = std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
            // The multiplication moves the low bit of each byte into the highest byte.
            let pack_bits =
                |&block: &[u8; 8]| (u64::from_le_bytes(block).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
            let bits: Vec<u8> = blocks.iter().chain([&last_block]).map(pack_bits).collect();
            Arc::new(BooleanArray::new(BooleanBuffer::new(bits.into(), 0, column.len()), column.nulls().cloned()))
        }
        _ => Arc::clone(column),
    }
}
