//! String and binary columns: the distinct values of a frame, and one index for each row.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, ByteView, Int64Array, LargeBinaryArray, LargeStringArray,
    StringViewArray, make_view,
};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::DataType;
use foldhash::fast::RandomState;
use zstd::bulk::{Compressor, Decompressor};

use crate::column::convert_lengths_to_offsets;
use crate::error::{ExchangeError, Result};
use crate::identifiers::{MAX_IDENTIFIER_LENGTH, decode_identifiers, encode_identifiers};
use crate::integers::{decode_integers, encode_integers};
use crate::wire::{WireReader, write_sized_bytes, write_varint};

/// A view of a value up to this length holds the value itself, so equal values have equal views.
const MAX_INLINE_LENGTH: u32 = 12;
/// Shorter text, such as a frame's symbols, gains too little to pay for starting zstd.
const MIN_COMPRESSED_LENGTH: usize = 4096;
/// Deduplication stops if the first eighth of the rows, within these limits, are nearly all distinct.
const MIN_SAMPLE_ROW_COUNT: usize = 64;
const MAX_SAMPLE_ROW_COUNT: usize = 512;
/// Text that packs to this fraction as identifiers is not worth the time of zstd.
const MAX_IDENTIFIER_PERCENT: usize = 45;
const MIN_IDENTIFIER_TEXT_LENGTH: usize = 1024;

const PLAIN_TEXT: u8 = 0;
const ZSTD_TEXT: u8 = 1;
const IDENTIFIER_TEXT: u8 = 2;

thread_local! {
    /// Creating a context takes longer than using it on one frame.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn encode_strings(array: &dyn Array, output: &mut Vec<u8>) -> Result<()> {
    let views = match array.data_type() {
        DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => {
            cast(array, &DataType::Utf8View)?.as_string_view().clone().to_binary_view()
        }
        _ => cast(array, &DataType::BinaryView)?.as_binary_view().clone(),
    };
    let (distinct_values, mut indices) = deduplicate_values(&views);
    write_varint(output, distinct_values.len() as u64);
    encode_integers(&mut distinct_values.iter().map(|value| value.len() as i64).collect::<Vec<_>>(), output);
    encode_text(&distinct_values, output)?;
    if distinct_values.len() < views.len() {
        encode_integers(&mut indices, output);
    }
    Ok(())
}

/// Appends the bytes of `values` without their lengths.
fn encode_text(values: &[&[u8]], output: &mut Vec<u8>) -> Result<()> {
    let lengths = || values.iter().map(|value| value.len());
    let (text_length, max_length) = (lengths().sum::<usize>(), lengths().max().unwrap_or(0));
    if max_length <= MAX_IDENTIFIER_LENGTH && text_length >= MIN_IDENTIFIER_TEXT_LENGTH {
        let start = output.len();
        output.push(IDENTIFIER_TEXT);
        encode_identifiers(values, max_length, output);
        if output.len() - start <= text_length * MAX_IDENTIFIER_PERCENT / 100 {
            return Ok(());
        }
        output.truncate(start);
    }
    if text_length < MIN_COMPRESSED_LENGTH {
        output.push(PLAIN_TEXT);
        values.iter().for_each(|value| output.extend_from_slice(value));
    } else {
        output.push(ZSTD_TEXT);
        let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&values.concat()));
        write_sized_bytes(output, &compressed.map_err(arrow::error::ArrowError::from)?);
    }
    Ok(())
}

fn decode_text(reader: &mut WireReader, offsets: &OffsetBuffer<i64>) -> Result<Buffer> {
    let text_length = offsets[offsets.len() - 1] as usize;
    match reader.read_byte()? {
        PLAIN_TEXT => Ok(reader.read_bytes(text_length)?.into()),
        IDENTIFIER_TEXT => decode_identifiers(reader, offsets, offsets.lengths().max().unwrap_or(0)),
        ZSTD_TEXT => {
            let compressed = reader.read_sized_bytes()?;
            let text = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(compressed, text_length));
            text.map(Buffer::from_vec)
                .map_err(|error| ExchangeError::Corrupt(format!("cannot decompress a string column: {error}")))
        }
        encoding => Err(ExchangeError::Corrupt(format!("a string column has encoding={encoding}"))),
    }
}

/// Returns the values in order of first occurrence, and each row's index among them.
fn deduplicate_values(array: &BinaryViewArray) -> (Vec<&[u8]>, Vec<i64>) {
    let mut distinct_values = Vec::new();
    let mut indices = Vec::with_capacity(array.len());
    let sample_row_count = (array.len() / 8).clamp(MIN_SAMPLE_ROW_COUNT, MAX_SAMPLE_ROW_COUNT);
    let capacity = array.len().min(sample_row_count);
    let mut inline_indices = HashMap::with_capacity_and_hasher(capacity, RandomState::default());
    let mut long_indices = HashMap::with_capacity_and_hasher(capacity, RandomState::default());
    let mut previous: Option<(u128, i64)> = None;
    for (row_index, &view) in array.views().iter().enumerate() {
        if row_index == sample_row_count && distinct_values.len() > sample_row_count * 19 / 20 {
            return (array.bytes_iter().collect(), Vec::new());
        }
        let add_value = || {
            distinct_values.push(array.value(row_index));
            distinct_values.len() as i64 - 1
        };
        let index = match previous {
            Some((previous_view, index)) if previous_view == view => index,
            _ if view as u32 <= MAX_INLINE_LENGTH => *inline_indices.entry(view).or_insert_with(add_value),
            _ => *long_indices.entry(array.value(row_index)).or_insert_with(add_value),
        };
        previous = Some((view, index));
        indices.push(index);
    }
    (distinct_values, indices)
}

/// Arrow's cast does the same with two calls for each row. `strings` has no nulls and less than 2 GiB of text.
fn convert_to_views(strings: &LargeStringArray) -> StringViewArray {
    let text = strings.value_data();
    let views = strings.value_offsets().windows(2).map(|bounds| {
        let value = &text[bounds[0] as usize..bounds[1] as usize];
        match value.first_chunk().filter(|_| value.len() > MAX_INLINE_LENGTH as usize) {
            Some(&prefix) => {
                let (length, prefix) = (value.len() as u32, u32::from_le_bytes(prefix));
                ByteView { length, prefix, buffer_index: 0, offset: bounds[0] as u32 }.as_u128()
            }
            None => make_view(value, 0, 0),
        }
    });
    // SAFETY: each view holds, or refers to, one whole value of `strings`, and so valid UTF-8.
    unsafe { StringViewArray::new_unchecked(views.collect(), [strings.values().clone()].into(), None) }
}

pub fn decode_strings(reader: &mut WireReader, data_type: &DataType, row_count: usize) -> Result<ArrayRef> {
    let distinct_count = reader.read_varint()? as usize;
    let offsets = convert_lengths_to_offsets::<i64>(&decode_integers(reader, distinct_count)?)?;
    let text = decode_text(reader, &offsets)?;
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let values = match data_type {
        DataType::Utf8View if i32::try_from(text.len()).is_ok() => {
            Arc::new(convert_to_views(&LargeStringArray::try_new(offsets, text, None)?))
        }
        _ => cast_with_options(&LargeBinaryArray::try_new(offsets, text, None)?, data_type, &strict)?,
    };
    if distinct_count == row_count {
        return Ok(values);
    }
    Ok(take(&values, &Int64Array::from(decode_integers(reader, row_count)?), None)?)
}
