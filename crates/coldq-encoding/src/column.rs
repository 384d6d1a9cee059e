//! Encodes one column of a frame. The reader knows its type and length.
//!
//! A column is its null count, its validity bitmap if some but not all rows are null, and then only its non-null
//! values. Only values that the rows refer to are written, whatever buffers the array shares with others.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BooleanArray, FixedSizeListArray, GenericListArray, MapArray, OffsetSizeTrait,
    RecordBatch, StructArray, UInt32Array, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::{filter, take};
use arrow::datatypes::{ArrowNativeType, DataType, FieldRef, Float64Type, i256};
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow_select::dictionary::garbage_collect_any_dictionary;

use crate::error::{ExchangeError, Result};
use crate::integers::{decode_integers, decode_integers_with, encode_integers};
use crate::strings::{decode_strings, encode_strings};
use crate::wire::{WireReader, write_sized_bytes, write_varint};

/// Doubles that are decimal fractions, as prices are, travel as integers after multiplication by one of these.
const DECIMAL_SCALES: [f64; 5] = [1.0, 1e2, 1e4, 1e6, 1e9];

pub fn encode_column(array: &dyn Array, output: &mut Vec<u8>) -> Result<()> {
    let null_count = if array.data_type().is_null() { array.len() } else { array.null_count() };
    write_varint(output, null_count as u64);
    if null_count == array.len() {
        return Ok(());
    }
    match array.nulls().filter(|_| null_count > 0) {
        None => encode_values(array, output),
        Some(nulls) => {
            write_bitmap(nulls.inner(), output);
            encode_values(&filter(array, &BooleanArray::new(nulls.inner().clone(), None))?, output)
        }
    }
}

pub fn decode_column(reader: &mut WireReader, data_type: &DataType, row_count: usize) -> Result<ArrayRef> {
    let null_count = reader.read_varint()? as usize;
    if null_count == row_count {
        return Ok(new_null_array(data_type, row_count));
    }
    if null_count == 0 {
        return decode_values(reader, data_type, row_count);
    }
    let nulls = NullBuffer::new(read_bitmap(reader, row_count)?);
    let values = decode_values(reader, data_type, row_count - nulls.null_count())?;
    let mut value_indices = vec![0; row_count];
    for (value_index, row_index) in nulls.valid_indices().enumerate() {
        value_indices[row_index] = value_index as u32;
    }
    Ok(take(&values, &UInt32Array::new(value_indices.into(), Some(nulls)), None)?)
}

fn is_string_type(data_type: &DataType) -> bool {
    use DataType::{Binary, BinaryView, LargeBinary, LargeUtf8, Utf8, Utf8View};
    matches!(data_type, Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView)
}

/// `array` is not empty and has no nulls.
fn encode_values(array: &dyn Array, output: &mut Vec<u8>) -> Result<()> {
    match array.data_type() {
        DataType::Boolean => write_bitmap(array.as_boolean().values(), output),
        DataType::Float64 => encode_doubles(array.as_primitive::<Float64Type>().values(), output),
        DataType::Struct(_) => {
            array.as_struct().columns().iter().try_for_each(|column| encode_column(column, output))?;
        }
        DataType::List(_) => encode_list(array.as_list::<i32>().offsets(), array.as_list::<i32>().values(), output)?,
        DataType::LargeList(_) => {
            encode_list(array.as_list::<i64>().offsets(), array.as_list::<i64>().values(), output)?;
        }
        DataType::Map(..) => encode_list(array.as_map().offsets(), array.as_map().entries(), output)?,
        DataType::FixedSizeList(..) => encode_column(array.as_fixed_size_list().values(), output)?,
        DataType::Dictionary(..) => {
            let compacted = garbage_collect_any_dictionary(array.as_any_dictionary())?;
            let dictionary = compacted.as_any_dictionary();
            write_varint(output, dictionary.values().len() as u64);
            encode_column(dictionary.values(), output)?;
            encode_values(dictionary.keys(), output)?;
        }
        data_type if is_string_type(data_type) => encode_strings(array, output)?,
        data_type => match data_type.primitive_width() {
            Some(byte_width) => encode_fixed_width(&array.to_data(), byte_width, output),
            None => encode_as_ipc(array, output)?,
        },
    }
    Ok(())
}

fn decode_values(reader: &mut WireReader, data_type: &DataType, row_count: usize) -> Result<ArrayRef> {
    let build_array = |buffer, children| -> Result<ArrayRef> {
        let builder = ArrayData::builder(data_type.clone()).len(row_count).add_buffer(buffer).child_data(children);
        Ok(make_array(builder.align_buffers(true).build()?))
    };
    Ok(match data_type {
        DataType::Boolean => Arc::new(BooleanArray::new(read_bitmap(reader, row_count)?, None)),
        DataType::Float64 => build_array(decode_doubles(reader, row_count)?, Vec::new())?,
        DataType::Struct(fields) => {
            let columns = fields.iter().map(|field| decode_column(reader, field.data_type(), row_count));
            let columns = columns.collect::<Result<_>>()?;
            Arc::new(StructArray::try_new_with_length(fields.clone(), columns, None, row_count)?)
        }
        DataType::List(field) => {
            let (offsets, values) = decode_list::<i32>(reader, field, row_count)?;
            Arc::new(GenericListArray::try_new(field.clone(), offsets, values, None)?)
        }
        DataType::LargeList(field) => {
            let (offsets, values) = decode_list::<i64>(reader, field, row_count)?;
            Arc::new(GenericListArray::try_new(field.clone(), offsets, values, None)?)
        }
        DataType::Map(field, is_sorted) => {
            let (offsets, entries) = decode_list::<i32>(reader, field, row_count)?;
            Arc::new(MapArray::try_new(field.clone(), offsets, entries.as_struct().clone(), None, *is_sorted)?)
        }
        DataType::FixedSizeList(field, size) => {
            let values = decode_column(reader, field.data_type(), row_count * *size as usize)?;
            Arc::new(FixedSizeListArray::try_new_with_length(field.clone(), *size, values, None, row_count)?)
        }
        DataType::Dictionary(key_type, value_type) => {
            let value_count = reader.read_varint()? as usize;
            let values = decode_column(reader, value_type, value_count)?;
            let keys = decode_values(reader, key_type, row_count)?.to_data();
            build_array(keys.buffers()[0].clone(), vec![values.to_data()])?
        }
        _ if is_string_type(data_type) => decode_strings(reader, data_type, row_count)?,
        _ => match data_type.primitive_width() {
            Some(byte_width) => build_array(decode_fixed_width(reader, byte_width, row_count)?, Vec::new())?,
            None => decode_as_ipc(reader)?,
        },
    })
}

fn write_bitmap(bitmap: &BooleanBuffer, output: &mut Vec<u8>) {
    output.extend_from_slice(&bitmap.sliced()[..bitmap.len().div_ceil(8)]);
}

fn read_bitmap(reader: &mut WireReader, bit_count: usize) -> Result<BooleanBuffer> {
    Ok(BooleanBuffer::new(Buffer::from(reader.read_bytes(bit_count.div_ceil(8))?), 0, bit_count))
}

/// Encodes any primitive type as signed integers. A value of 16 or 32 bytes is split into 8-byte words, and each word
/// is stored relative to the sign extension of the word below. A flag replaces the upper words of small decimals.
fn encode_fixed_width(data: &ArrayData, byte_width: usize, output: &mut Vec<u8>) {
    fn widen_values<T: ArrowNativeType + Into<i64>>(buffer: &Buffer) -> Vec<i64> {
        buffer.typed_data::<T>().iter().map(|&value| value.into()).collect()
    }
    let buffer = data.buffers()[0].slice_with_length(data.offset() * byte_width, data.len() * byte_width);
    match byte_width {
        1 => encode_integers(&mut widen_values::<i8>(&buffer), output),
        2 => encode_integers(&mut widen_values::<i16>(&buffer), output),
        4 => encode_integers(&mut widen_values::<i32>(&buffer), output),
        8 => encode_words::<1>(&buffer, output),
        16 => encode_words::<2>(&buffer, output),
        _ => encode_words::<4>(&buffer, output),
    }
}

fn encode_words<const WORD_COUNT: usize>(bytes: &[u8], output: &mut Vec<u8>) {
    let values = bytes.as_chunks().0.as_chunks::<WORD_COUNT>().0.iter().map(|value| value.map(i64::from_le_bytes));
    let get_upper_word = |value: [i64; WORD_COUNT], index: usize| value[index] ^ value[index - 1] >> 63;
    let upper_bits = values
        .clone()
        .fold(0, |bits, value| (1..WORD_COUNT).fold(bits, |bits, word_index| bits | get_upper_word(value, word_index)));
    output.extend((WORD_COUNT > 1).then_some(u8::from(upper_bits != 0)));
    encode_integers(&mut values.clone().map(|value| value[0]).collect::<Vec<_>>(), output);
    for word_index in (1..WORD_COUNT).filter(|_| upper_bits != 0) {
        encode_integers(&mut values.clone().map(|value| get_upper_word(value, word_index)).collect::<Vec<_>>(), output);
    }
}

fn decode_fixed_width(reader: &mut WireReader, byte_width: usize, row_count: usize) -> Result<Buffer> {
    let has_upper_words = byte_width > 8 && reader.read_byte()? != 0;
    Ok(match byte_width {
        1 => Buffer::from_vec(decode_integers_with(reader, row_count, |word| word as i8)?),
        2 => Buffer::from_vec(decode_integers_with(reader, row_count, |word| word as i16)?),
        4 => Buffer::from_vec(decode_integers_with(reader, row_count, |word| word as i32)?),
        8 => Buffer::from_vec(decode_integers(reader, row_count)?),
        16 if !has_upper_words => Buffer::from_vec(decode_integers_with(reader, row_count, i128::from)?),
        32 if !has_upper_words => Buffer::from_vec(decode_integers_with(reader, row_count, i256::from)?),
        _ => {
            let word_count = byte_width / 8;
            let mut words = vec![0; row_count * word_count];
            for word_index in 0..word_count {
                for (value, word) in words.chunks_exact_mut(word_count).zip(decode_integers(reader, row_count)?) {
                    value[word_index] = word ^ value[..word_index].last().map_or(0, |lower_word| lower_word >> 63);
                }
            }
            Buffer::from_vec(words)
        }
    })
}

/// Returns the integers that give `values` back, bit for bit, when divided by `scale`.
fn scale_doubles(values: &[f64], scale: f64) -> Option<Vec<i64>> {
    let mut integers = Vec::with_capacity(values.len());
    for value in values {
        let integer = (value * scale + 0.5f64.copysign(*value)) as i64;
        if (integer as f64 / scale).to_bits() != value.to_bits() {
            return None;
        }
        integers.push(integer);
    }
    Some(integers)
}

fn encode_doubles(values: &[f64], output: &mut Vec<u8>) {
    let scaled =
        (0..DECIMAL_SCALES.len()).find_map(|index| Some((index, scale_doubles(values, DECIMAL_SCALES[index])?)));
    let (scale_index, mut integers) =
        scaled.unwrap_or_else(|| (DECIMAL_SCALES.len(), values.iter().map(|value| value.to_bits() as i64).collect()));
    output.push(scale_index as u8);
    encode_integers(&mut integers, output);
}

fn decode_doubles(reader: &mut WireReader, row_count: usize) -> Result<Buffer> {
    let scale = DECIMAL_SCALES.get(usize::from(reader.read_byte()?));
    Ok(match scale {
        Some(scale) => Buffer::from_vec(decode_integers_with(reader, row_count, |integer| integer as f64 / scale)?),
        None => Buffer::from_vec(decode_integers(reader, row_count)?),
    })
}

fn encode_list<O: OffsetSizeTrait>(offsets: &OffsetBuffer<O>, values: &dyn Array, output: &mut Vec<u8>) -> Result<()> {
    encode_integers(&mut offsets.lengths().map(|length| length as i64).collect::<Vec<_>>(), output);
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    encode_column(&values.slice(start, end - start), output)
}

fn decode_list<O: OffsetSizeTrait>(
    reader: &mut WireReader,
    field: &FieldRef,
    row_count: usize,
) -> Result<(OffsetBuffer<O>, ArrayRef)> {
    let offsets = convert_lengths_to_offsets::<O>(&decode_integers(reader, row_count)?)?;
    let values = decode_column(reader, field.data_type(), offsets[row_count].as_usize())?;
    Ok((offsets, values))
}

pub fn convert_lengths_to_offsets<O: OffsetSizeTrait>(lengths: &[i64]) -> Result<OffsetBuffer<O>> {
    match lengths.iter().find(|&&length| u32::try_from(length).is_err()) {
        Some(length) => Err(ExchangeError::Corrupt(format!("a value has length={length}"))),
        None => Ok(OffsetBuffer::from_lengths(lengths.iter().map(|&length| length as usize))),
    }
}

/// Types that rarely cross an exchange (unions, list views, run ends, fixed-size binary) use Arrow's own format.
fn encode_as_ipc(array: &dyn Array, output: &mut Vec<u8>) -> Result<()> {
    let batch = RecordBatch::try_from_iter_with_nullable([("", make_array(array.to_data()), true)])?;
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::LZ4_FRAME))?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
    writer.write(&batch)?;
    write_sized_bytes(output, &writer.into_inner()?);
    Ok(())
}

fn decode_as_ipc(reader: &mut WireReader) -> Result<ArrayRef> {
    let batch = StreamReader::try_new(reader.read_sized_bytes()?, None)?.next();
    let batch = batch.ok_or_else(|| ExchangeError::Corrupt("an IPC column has no batch".into()))??;
    Ok(batch.column(0).clone())
}
