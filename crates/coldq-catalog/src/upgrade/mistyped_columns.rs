//! Finds the columns for which format 1 or 2 inferred a type that changes values. A refresh infers it again.

use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;

use super::Refusals;
use crate::columns::hive::infer_partitions;
use crate::tables::table_builder::decode_layouts;
use crate::{Catalog, DataFile, FileLayout, Result, TableColumn, TableRecord};

const ROUNDING_CAUSE: &str = "it gave the column a floating-point type that may round its integers";
const DIRECTORY_CAUSE: &str = "it gave the column the type of only some of its directories";

impl Catalog {
    /// `files` are the user's files in the scan list.
    pub(super) async fn find_mistyped_columns(&self, record: &TableRecord, files: &[DataFile]) -> Result<Refusals> {
        let (layouts, mut refusals) = (decode_layouts(&record.layouts)?, Refusals::new());
        for (index, column) in record.columns.iter().enumerate() {
            if record.upgrade.has_implicit_declarations() && self.may_round_integers(record, index, &layouts).await? {
                refusals.insert(column.name.to_ascii_lowercase(), ROUNDING_CAUSE.to_owned());
            }
        }
        // Directories that spell a name in another case were ignored, and a `DATE` drops their times.
        for partition in infer_partitions(files.iter().map(|file| file.key.as_str())) {
            let drops_times = |column: &TableColumn| {
                column.name.eq_ignore_ascii_case(partition.name)
                    && column.is_partition
                    && column.data_type == DataType::Date32
                    && (!column.is_declared || record.is_declared_implicitly(column))
            };
            if matches!(partition.data_type, DataType::Timestamp(..) | DataType::Utf8View)
                && record.columns.iter().any(drops_times)
            {
                refusals.insert(partition.name.to_ascii_lowercase(), DIRECTORY_CAUSE.to_owned());
            }
        }
        Ok(refusals)
    }

    /// Returns true if a file has integers in the floating-point column at `index`, and its bounds allow a rounded one.
    async fn may_round_integers(&self, record: &TableRecord, index: usize, layouts: &[FileLayout]) -> Result<bool> {
        let column = &record.columns[index];
        let mantissa_bit_count = match column.data_type {
            DataType::Float32 => f32::MANTISSA_DIGITS,
            DataType::Float64 => f64::MANTISSA_DIGITS,
            _ => return Ok(false),
        };
        let has_wider_integers = |layout: &FileLayout| {
            let data_type = layout.find_column(&column.name).map(|index| &layout.columns[index].sql_type);
            let byte_count = data_type.filter(|data_type| data_type.is_integer()).and_then(DataType::primitive_width);
            byte_count.is_some_and(|byte_count| 8 * byte_count as u32 > mantissa_bit_count)
        };
        if !layouts.iter().any(has_wider_integers) {
            return Ok(false);
        }
        let (files, limit) = (self.load_files(record, &[index]).await?, (1_u64 << mantissa_bit_count) as f64);
        let statistics = &files.statistics.columns[0];
        for bounds in [&statistics.minimums, &statistics.maximums] {
            let bounds = cast(bounds, &DataType::Float64)?;
            let bounds: &Float64Array = bounds.as_primitive();
            let may_be_rounded = |(index, file): (usize, &DataFile)| {
                let null_count = statistics.null_counts.is_valid(index).then(|| statistics.null_counts.value(index));
                has_wider_integers(&layouts[file.layout_index as usize])
                    && null_count != Some(file.row_count)
                    && (bounds.is_null(index) || bounds.value(index).abs() >= limit)
            };
            if files.iterate_files().enumerate().any(may_be_rounded) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
