//! The values and statistics of the columns that identify a row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray, Int64Array, StringViewArray, UInt64Array, new_null_array};
use coldq_catalog::{ColumnStatistics, TableColumn, locate_file};
use coldq_functions::row_order::VirtualColumn;
use datafusion::error::Result;

use crate::ScanFile;
use crate::decode::{ColumnDecoder, ConstantDecoder, DeletionDecoder, RowNumberDecoder};

pub(crate) fn create_table_column(column: VirtualColumn) -> TableColumn {
    TableColumn::new(column.get_field_name(), column.get_data_type())
}

fn create_urls<'a>(bucket: &str, files: impl IntoIterator<Item = &'a ScanFile>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(
        files.into_iter().map(|file| locate_file(bucket, &file.key).to_string()),
    ))
}

/// Returns the value of an integer `column` in row `row_number` of `file`.
fn compute_number(column: VirtualColumn, file: &ScanFile, row_number: u64) -> i64 {
    (row_number + if column == VirtualColumn::Position { file.first_position } else { 0 }) as i64
}

/// Returns the statistics of `column` for `containers`, each of which is a range of the rows of a file.
pub(crate) fn describe_virtual_column(
    column: VirtualColumn,
    bucket: &str,
    containers: &[(&ScanFile, Range<u64>)],
) -> ColumnStatistics {
    let compute_bounds = |is_upper: bool, get_row: fn(&Range<u64>) -> u64| match column {
        VirtualColumn::FileName => create_urls(bucket, containers.iter().map(|(file, _)| *file)),
        VirtualColumn::IsDeleted => Arc::new(BooleanArray::from_iter(
            containers.iter().map(|(file, _)| Some(is_upper && file.deleted_rows.is_some())),
        )),
        _ => Arc::new(Int64Array::from_iter_values(
            containers.iter().map(|(file, rows)| compute_number(column, file, get_row(rows))),
        )),
    };
    create_statistics(
        compute_bounds(false, |rows| rows.start),
        compute_bounds(true, |rows| rows.end.saturating_sub(1).max(rows.start)),
    )
}

/// Returns the statistics of `column` for manifests whose files have not been read, so that only positions have bounds.
pub(crate) fn describe_manifests(
    column: VirtualColumn,
    first_positions: &[u64],
    last_positions: &[u64],
) -> ColumnStatistics {
    let create_bounds = |positions: &[u64]| match column {
        VirtualColumn::Position => {
            Arc::new(Int64Array::from_iter_values(positions.iter().map(|&position| position as i64)))
        }
        _ => new_null_array(&column.get_data_type(), positions.len()),
    };
    create_statistics(create_bounds(first_positions), create_bounds(last_positions))
}

fn create_statistics(minimums: ArrayRef, maximums: ArrayRef) -> ColumnStatistics {
    let zeros = UInt64Array::from_value(0, minimums.len());
    ColumnStatistics {
        chunks: BinaryArray::new_null(zeros.len()),
        minimums,
        maximums,
        null_counts: zeros.clone(),
        byte_counts: zeros,
    }
}

/// Returns the decoder of `column` for the row group that starts at `first_row` of `file`.
pub(crate) fn create_virtual_decoder(
    column: VirtualColumn,
    bucket: &str,
    file: &ScanFile,
    first_row: u64,
) -> Result<Box<dyn ColumnDecoder>> {
    Ok(match column {
        VirtualColumn::FileName => Box::new(ConstantDecoder::new(create_urls(bucket, [file]))),
        VirtualColumn::IsDeleted => Box::new(DeletionDecoder::new(file.deleted_rows.as_deref(), first_row)?),
        _ => Box::new(RowNumberDecoder { first_number: compute_number(column, file, first_row) }),
    })
}
