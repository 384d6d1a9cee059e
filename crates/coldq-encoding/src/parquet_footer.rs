//! Ends a Parquet file with a footer that readers from before 2026 can parse.
//!
//! The library always declares `IEEE_754_TOTAL_ORDER` for floats, on which Polars 1.41 and DataFusion 50 fail. This
//! declares `TYPE_ORDER`. Readers of that order disagree on whether bounds cover NaN, so a column with NaN gets none. That
//! holds for all its chunks, since DataFusion 50 takes the bounds that it finds for those of the whole file.

use parquet::errors::{ParquetError, Result};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, FooterTail, ParquetMetaData, ParquetMetaDataWriter};
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::SerializedFileWriter;

/// Two variants of the union `ColumnOrder` in Thrift's compact protocol: the header of a struct field, and two stops.
const TYPE_ORDER: [u8; 3] = [0x1C, 0, 0];
const TOTAL_ORDER: [u8; 3] = [0x2C, 0, 0];

fn has_nan(chunk: &ColumnChunkMetaData) -> bool {
    chunk.statistics().and_then(Statistics::nan_count_opt).is_some_and(|nan_count| nan_count > 0)
}

fn keep_only_counts<T>(statistics: &ValueStatistics<T>) -> ValueStatistics<T> {
    ValueStatistics::new(None, None, None, statistics.null_count_opt(), false)
        .with_nan_count(statistics.nan_count_opt())
}

fn remove_bounds(chunk: ColumnChunkMetaData) -> Result<ColumnChunkMetaData> {
    let statistics = match chunk.statistics() {
        Some(Statistics::Float(values)) => Statistics::Float(keep_only_counts(values)),
        Some(Statistics::Double(values)) => Statistics::Double(keep_only_counts(values)),
        Some(Statistics::FixedLenByteArray(values)) => Statistics::FixedLenByteArray(keep_only_counts(values)),
        _ => return Ok(chunk),
    };
    chunk.into_builder().set_statistics(statistics).set_column_index_offset(None).set_column_index_length(None).build()
}

/// Replaces the footer that ends `bytes` and encodes `metadata`. The page index before it keeps its offsets.
fn remove_nan_bounds(bytes: &mut Vec<u8>, metadata: ParquetMetaData) -> Result<()> {
    let mut builder = metadata.into_builder().set_page_index(None);
    let mut row_groups = builder.take_row_groups();
    for leaf_index in 0..row_groups[0].num_columns() {
        if row_groups.iter().any(|row_group| has_nan(row_group.column(leaf_index))) {
            for chunk in row_groups.iter_mut().map(|row_group| &mut row_group.columns_mut()[leaf_index]) {
                *chunk = remove_bounds(chunk.clone())?;
            }
        }
    }
    let tail_offset = bytes.len() - FOOTER_SIZE;
    bytes.truncate(tail_offset - FooterTail::try_from(&bytes[tail_offset..])?.metadata_length());
    ParquetMetaDataWriter::new(bytes, &builder.set_row_groups(row_groups).build()).finish()
}

/// `column_orders` is the last field of an unencrypted footer, so only one stop follows it.
fn declare_type_order(bytes: &mut [u8], leaf_count: usize) -> Result<()> {
    let end_offset = bytes.len() - FOOTER_SIZE - 1;
    let (orders, _) = bytes[end_offset - leaf_count * TYPE_ORDER.len()..end_offset].as_chunks_mut();
    for order in orders {
        if ![TYPE_ORDER, TOTAL_ORDER].contains(order) {
            return Err(ParquetError::General(format!("the footer ends with {order:02x?}, expected a column order")));
        }
        *order = TYPE_ORDER;
    }
    Ok(())
}

/// Writes the footer, and returns the buffer of `writer`. The caller may have removed earlier bytes from that.
pub fn finish_parquet_file(mut writer: SerializedFileWriter<Vec<u8>>) -> Result<Vec<u8>> {
    let metadata = writer.finish()?;
    let (mut bytes, leaf_count) = (std::mem::take(writer.inner_mut()), writer.schema_descr().num_columns());
    if metadata.row_groups().iter().flat_map(|row_group| row_group.columns()).any(has_nan) {
        remove_nan_bounds(&mut bytes, metadata)?;
    }
    declare_type_order(&mut bytes, leaf_count)?;
    Ok(bytes)
}
