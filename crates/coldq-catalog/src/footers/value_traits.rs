//! Properties of a file's values that decide the types of its table, and that its schema does not show.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, TimeUnit};
use bytes::Bytes;
use coldq_encoding::{list_leaf_types, replace_leaf_types};
use parquet::basic::Type as PhysicalType;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{AsBytes, ByteArrayType, DataType as ValueType, FixedLenByteArrayType, Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use serde::{Deserialize, Serialize};

use crate::columns::column_types::HUGEINT;
use crate::footers::bounds::decode_big_endian;
use crate::footers::footer::ColumnEntry;
use crate::{CatalogError, ChunkLocation, FileColumn, FileIndex, FileLayout, ObjectReader, Result, decode_bounds};

/// Holds a dictionary page and a data page of the usual 1 MiB.
const SAMPLE_BYTES: u64 = 5 << 19;
const SAMPLE_ROW_COUNT: usize = 4096;
const MIN_38_DIGIT_MAGNITUDE: u128 = 10_u128.pow(37);

/// Manifests store the index of the variant. A nested column has a trait if one of its leaves has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ValueTrait {
    AllNull,
    /// Bounds do not prove that the unscaled integers are within 2^53, so distinct ones may be equal as `DOUBLE`.
    MayExceedDouble,
    Has38Digits,
    /// An `INT96` timestamp is not a whole number of microseconds.
    HasNanoseconds,
}

pub fn has_nanoseconds(value: &Int96) -> bool {
    (u64::from(value.data()[1]) << 32 | u64::from(value.data()[0])) as i64 % 1000 != 0
}

/// A null count cannot tell a NULL list from an empty one, but only a NULL in an optional column has definition level 0.
fn has_only_null_levels(metadata: &ParquetMetaData, column: &FileColumn) -> bool {
    let (schema, leaf_index) = (metadata.file_metadata().schema_descr(), column.leaf_indices.start);
    !column.leaf_indices.is_empty()
        && schema.get_column_root(leaf_index).is_optional()
        && metadata.row_groups().iter().all(|row_group| {
            let histogram = row_group.column(leaf_index).definition_level_histogram();
            histogram.and_then(|histogram| histogram.get(0)).unwrap_or(0) == row_group.num_rows()
        })
}

/// Returns each trait with the index of its column in the file's layout.
pub(crate) async fn find_value_traits(
    reader: ObjectReader<'_>,
    index: &FileIndex,
    metadata: &ParquetMetaData,
) -> Result<Vec<(usize, ValueTrait)>> {
    let layout =
        FileLayout::decode(&index.layout).map_err(|error| CatalogError::corrupt_file(reader.location, error))?;
    let mut traits = Vec::new();
    for (column_index, column) in layout.columns.iter().enumerate() {
        let entries: Vec<&ColumnEntry> = (index.row_groups.iter())
            .filter(|row_group| row_group.columns[column_index].null_count != Some(row_group.row_count))
            .map(|row_group| &row_group.columns[column_index])
            .collect();
        let is_null_nested = column.sql_type.is_nested() && has_only_null_levels(metadata, column);
        let Some(first_entry) = entries.first().filter(|_| !is_null_nested) else {
            traits.push((column_index, ValueTrait::AllNull));
            continue;
        };
        let mut column_traits = classify_magnitudes(column, &entries)?;
        let has_bounds = entries.iter().all(|entry| entry.minimum.is_some() && entry.maximum.is_some());
        let leaves = layout.schema.columns()[column.leaf_indices.clone()].iter().zip(&first_entry.chunks);
        for ((leaf, chunk), leaf_type) in leaves.zip(list_leaf_types(&column.sql_type)) {
            let value_trait = match leaf.physical_type() {
                PhysicalType::INT96 => ValueTrait::HasNanoseconds,
                _ if leaf_type == HUGEINT && !has_bounds => ValueTrait::Has38Digits,
                _ => continue,
            };
            if !column_traits.contains(&value_trait) && has_trait_in_sample(reader, chunk, leaf).await? {
                column_traits.push(value_trait);
            }
        }
        traits.extend(column_traits.into_iter().map(|value_trait| (column_index, value_trait)));
    }
    Ok(traits)
}

fn classify_magnitudes(column: &FileColumn, entries: &[&ColumnEntry]) -> Result<Vec<ValueTrait>> {
    let scale = match column.sql_type {
        DataType::Int64 | DataType::UInt64 => 0,
        DataType::Decimal128(precision, scale) if u32::from(precision) > f64::DIGITS => scale,
        _ if column.sql_type.is_nested() => return Ok(vec![ValueTrait::MayExceedDouble]),
        _ => return Ok(Vec::new()),
    };
    let bounds = Vec::from_iter(entries.iter().map(|entry| entry.get_bounds()));
    let (minimums, maximums) = decode_bounds(column, &bounds, &DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale))?;
    let list_bounds =
        || minimums.as_primitive::<Decimal128Type>().iter().chain(maximums.as_primitive::<Decimal128Type>());
    let mut traits = Vec::new();
    if list_bounds().any(|bound| bound.is_none_or(|bound| bound.unsigned_abs() > 1 << f64::MANTISSA_DIGITS)) {
        traits.push(ValueTrait::MayExceedDouble);
    }
    if list_bounds().flatten().any(|bound| bound.unsigned_abs() >= MIN_38_DIGIT_MAGNITUDE) {
        traits.push(ValueTrait::Has38Digits);
    }
    Ok(traits)
}

/// Returns true if one of the first values of `chunk` has nanoseconds, or for a decimal `leaf`, 38 digits.
async fn has_trait_in_sample(reader: ObjectReader<'_>, chunk: &ChunkLocation, leaf: &ColumnDescPtr) -> Result<bool> {
    fn read_sample<T: ValueType>(sample: Bytes, chunk: &ChunkLocation, leaf: &ColumnDescPtr) -> Vec<T::T> {
        let mut values = Vec::new();
        // The sample may end inside a page. A scan reports real damage.
        read_values::<T>(sample, chunk, Arc::clone(leaf), &mut values).ok();
        values
    }
    let sample = reader.fetch_range(chunk.offset..chunk.offset + chunk.length.min(SAMPLE_BYTES)).await?;
    let has_38_digits =
        |bytes: &[u8]| decode_big_endian(bytes).is_some_and(|value| value.unsigned_abs() >= MIN_38_DIGIT_MAGNITUDE);
    Ok(match leaf.physical_type() {
        PhysicalType::INT96 => read_sample::<Int96Type>(sample, chunk, leaf).iter().any(has_nanoseconds),
        PhysicalType::BYTE_ARRAY => {
            read_sample::<ByteArrayType>(sample, chunk, leaf).iter().any(|value| has_38_digits(value.as_bytes()))
        }
        _ => read_sample::<FixedLenByteArrayType>(sample, chunk, leaf)
            .iter()
            .any(|value| has_38_digits(value.as_bytes())),
    })
}

/// The engine tells `DECIMAL(38, 0)` from `HUGEINT` by giving it one digit less.
pub(crate) fn narrow_hugeints(data_type: &DataType) -> DataType {
    replace_leaf_types(data_type, |leaf_type| match leaf_type {
        &HUGEINT => DataType::Decimal128(DECIMAL128_MAX_PRECISION - 1, 0),
        other => other.clone(),
    })
}

/// Returns the type of a column of `layout` whose values have `traits`.
pub(crate) fn apply_value_traits(layout: &FileLayout, column: &FileColumn, traits: &[ValueTrait]) -> DataType {
    let mut leaves = layout.schema.columns()[column.leaf_indices.clone()].iter();
    let data_type = replace_leaf_types(&column.sql_type, |leaf_type| {
        let is_int96 = leaves.next().is_some_and(|leaf| leaf.physical_type() == PhysicalType::INT96);
        let has_nanoseconds = is_int96 && traits.contains(&ValueTrait::HasNanoseconds);
        if has_nanoseconds { DataType::Timestamp(TimeUnit::Nanosecond, None) } else { leaf_type.clone() }
    });
    if traits.contains(&ValueTrait::Has38Digits) { data_type } else { narrow_hugeints(&data_type) }
}

fn read_values<T: ValueType>(
    sample: Bytes,
    chunk: &ChunkLocation,
    leaf: ColumnDescPtr,
    values: &mut Vec<T::T>,
) -> Result<(), ParquetError> {
    let metadata = ColumnChunkMetaData::builder(Arc::clone(&leaf))
        .set_compression_codec(chunk.get_codec())
        .set_total_compressed_size(sample.len() as i64)
        .build()?;
    let pages = SerializedPageReader::new(Arc::new(sample), &metadata, 0, None)?;
    let mut reader = ColumnReaderImpl::<T>::new(leaf, Box::new(pages));
    reader.read_records(SAMPLE_ROW_COUNT, Some(&mut Vec::new()), Some(&mut Vec::new()), values).map(drop)
}
