//! Decodes any column, nested ones included, with the Parquet crate's Arrow reader.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray, new_empty_array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, Fields, IntervalMonthDayNano};
use coldq_catalog::{FileColumn, FileLayout, convert_to_table_type, format_uuid};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups, RowSelection};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::{ConvertedType, Type as PhysicalType};
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{FileMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type};

use super::pages::ChunkPages;
use super::{ChunkSource, ColumnDecoder, ColumnValues, RowMask, StoredColumn};

/// One row group of a file that has only the decoded column.
struct SingleColumn {
    metadata: ParquetMetaData,
    sources: Vec<ChunkSource>,
}

struct SingleChunk(Option<Box<dyn PageReader>>);

impl Iterator for SingleChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for SingleChunk {}

impl RowGroups for SingleColumn {
    fn num_rows(&self) -> usize {
        self.sources[0].row_count
    }

    fn column_chunks(&self, leaf_index: usize) -> Result<Box<dyn PageIterator>> {
        let leaf = self.metadata.file_metadata().schema_descr().column(leaf_index);
        Ok(Box::new(SingleChunk(Some(Box::new(ChunkPages::new(&self.sources[leaf_index], leaf)?)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::empty())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.metadata
    }
}

fn isolate_column(layout: &FileLayout, column: &FileColumn) -> Result<SchemaDescPtr> {
    let mut root = layout.schema.get_column_root_ptr(column.leaf_indices.start);
    // Intervals and UUIDs are read as their bytes.
    if let DataType::FixedSizeBinary(length) = column.stored_type {
        let builder = Type::primitive_type_builder(root.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY);
        root = Arc::new(builder.with_repetition(root.get_basic_info().repetition()).with_length(length).build()?);
    }
    Ok(Arc::new(SchemaDescriptor::new(Arc::new(Type::group_type_builder("schema").with_fields(vec![root]).build()?))))
}

fn decode_interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let get_field = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
    IntervalMonthDayNano::new(get_field(0) as i32, get_field(1) as i32, i64::from(get_field(2)) * 1_000_000)
}

fn convert_array(array: ArrayRef, file_type: &DataType, table_type: &DataType) -> Result<ArrayRef> {
    let array: ArrayRef = match (array.as_fixed_size_binary_opt(), file_type) {
        (Some(bytes), DataType::Interval(_)) => {
            Arc::new(bytes.iter().map(|bytes| bytes.map(decode_interval)).collect::<IntervalMonthDayNanoArray>())
        }
        (Some(bytes), DataType::Utf8View) => {
            Arc::new(bytes.iter().map(|bytes| bytes.map(format_uuid)).collect::<StringViewArray>())
        }
        _ => array,
    };
    Ok(convert_to_table_type(array, table_type)?)
}

/// Decodes every selected row, and applies masks afterwards.
pub(super) struct LibraryDecoder {
    reader: ParquetRecordBatchReader,
    file_type: DataType,
    table_type: DataType,
    /// The selected rows that have not been returned or skipped.
    selection: VecDeque<Range<usize>>,
    /// The decoded values of the first rows of `selection`.
    buffered: ArrayRef,
}

impl LibraryDecoder {
    pub fn new(stored: &StoredColumn) -> Result<Self> {
        let StoredColumn { layout, table_type, sources, selection, batch_size, .. } = stored;
        let column = &layout.columns[stored.column_index];
        let schema = isolate_column(layout, column)?;
        // Only a top-level interval is read as bytes, and the reader would drop the months of a nested one.
        if schema.columns().iter().any(|leaf| leaf.converted_type() == ConvertedType::INTERVAL) {
            return Err(ParquetError::NYI("an interval inside a list, struct or map".into()));
        }
        let hint = column.flat_leaf.as_ref().map(|leaf| {
            Fields::from(vec![Field::new(
                leaf.name(),
                column.choose_decoded_type(table_type),
                leaf.max_def_level() > 0,
            )])
        });
        let levels = parquet_to_arrow_field_levels(&schema, ProjectionMask::all(), hint.as_ref())?;
        let row_selection = RowSelection::from_consecutive_ranges(selection.iter().cloned(), sources[0].row_count);
        let metadata = ParquetMetaData::new(FileMetaData::new(1, 0, None, None, schema, None), Vec::new());
        let row_groups = SingleColumn { metadata, sources: sources.clone() };
        Ok(Self {
            reader: ParquetRecordBatchReader::try_new_with_row_groups(
                &levels,
                &row_groups,
                *batch_size,
                Some(row_selection),
            )?,
            file_type: column.sql_type.clone(),
            table_type: table_type.clone(),
            selection: selection.iter().cloned().collect(),
            buffered: new_empty_array(&column.stored_type),
        })
    }

    /// Returns the next `row_count` selected values, in one or more arrays.
    fn take_values(&mut self, mut row_count: usize, mut consume: impl FnMut(ArrayRef)) -> Result<()> {
        while row_count > 0 {
            if self.buffered.is_empty() {
                let batch =
                    self.reader.next().ok_or_else(|| ParquetError::EOF("the chunk has too few rows".into()))??;
                self.buffered = Arc::clone(batch.column(0));
            }
            let length = row_count.min(self.buffered.len());
            consume(self.buffered.slice(0, length));
            self.buffered = self.buffered.slice(length, self.buffered.len() - length);
            row_count -= length;
        }
        Ok(())
    }
}

impl ColumnDecoder for LibraryDecoder {
    fn decode_rows(&mut self, rows: Range<usize>, mask: Option<&RowMask>) -> Result<ColumnValues> {
        let mut skipped_count = 0;
        while let Some(passed) = self.selection.pop_front_if(|selected| selected.end <= rows.start) {
            skipped_count += passed.len();
        }
        skipped_count += rows.start - std::mem::replace(&mut self.selection[0].start, rows.end);
        self.take_values(skipped_count, drop)?;
        let mut parts = Vec::new();
        self.take_values(rows.len(), |part| parts.push(part))?;
        let array = concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        let array = mask.map_or_else(|| Ok(Arc::clone(&array)), |mask| mask.filter_array(&array))?;
        Ok(ColumnValues::Plain(convert_array(array, &self.file_type, &self.table_type)?))
    }
}
