//! Properties of a file's values that decide the types of its table, and that its schema does not show.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type};
use bytes::Bytes;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use serde::{Deserialize, Serialize};

use crate::footer::ColumnEntry;
use crate::{CatalogError, ChunkLocation, FileColumn, FileIndex, FileLayout, ObjectReader, Result, decode_bounds};

/// Holds a dictionary page and a data page of the usual 1 MiB.
const SAMPLE_BYTES: u64 = 5 << 19;
const SAMPLE_ROW_COUNT: usize = 4096;

/// Manifests store the index of the variant.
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

/// Returns each trait with the index of its column in the file's layout.
pub(crate) async fn find_value_traits(reader: ObjectReader<'_>, index: &FileIndex) -> Result<Vec<(usize, ValueTrait)>> {
    let layout =
        FileLayout::decode(&index.layout).map_err(|error| CatalogError::corrupt_file(reader.location, error))?;
    let mut traits = Vec::new();
    for (column_index, column) in layout.columns.iter().enumerate() {
        let entries: Vec<&ColumnEntry> = (index.row_groups.iter())
            .filter(|row_group| row_group.columns[column_index].null_count != Some(row_group.row_count))
            .map(|row_group| &row_group.columns[column_index])
            .collect();
        let column_traits = match entries.first() {
            None => vec![ValueTrait::AllNull],
            Some(entry) if column.is_int96() => {
                let (chunk, leaf) = (&entry.chunks[0], layout.schema.column(column.leaf_indices.start));
                let range = chunk.offset..chunk.offset + chunk.length.min(SAMPLE_BYTES);
                let sample = reader.fetch_range(range).await?;
                let mut values = Vec::new();
                // The sample may end inside a page. A scan reports real damage.
                read_int96_values(sample, chunk, leaf, &mut values).ok();
                Vec::from_iter(values.iter().any(has_nanoseconds).then_some(ValueTrait::HasNanoseconds))
            }
            Some(_) => classify_magnitudes(column, &entries)?,
        };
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
    if list_bounds().flatten().any(|bound| bound.unsigned_abs() >= 10_u128.pow(37)) {
        traits.push(ValueTrait::Has38Digits);
    }
    Ok(traits)
}

fn read_int96_values(
    sample: Bytes,
    chunk: &ChunkLocation,
    leaf: ColumnDescPtr,
    values: &mut Vec<Int96>,
) -> Result<(), ParquetError> {
    let metadata = ColumnChunkMetaData::builder(Arc::clone(&leaf))
        .set_compression_codec(chunk.get_codec())
        .set_total_compressed_size(sample.len() as i64)
        .build()?;
    let pages = SerializedPageReader::new(Arc::new(sample), &metadata, 0, None)?;
    let mut reader = ColumnReaderImpl::<Int96Type>::new(leaf, Box::new(pages));
    reader.read_records(SAMPLE_ROW_COUNT, Some(&mut Vec::new()), None, values).map(drop)
}
