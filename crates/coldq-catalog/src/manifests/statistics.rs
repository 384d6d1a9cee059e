//! Columnar statistics of containers. A container is a manifest, a file, a row group or a page.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array, UInt64Array, make_comparator, new_null_array};
use arrow::compute::{SortOptions, concat, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use bytes::Bytes;

use crate::encoding::{compact_views, decode_arrays, encode_arrays};
use crate::footers::footer::ColumnEntry;
use crate::{FileIndex, FileLayout, Result, TableColumn, decode_bounds};

/// One column's statistics, with one row for each container. Null means unknown.
#[derive(Debug, Clone)]
pub struct ColumnStatistics {
    /// Lower bounds of the non-null values. They need not occur in the data.
    pub minimums: ArrayRef,
    /// Upper bounds of the non-null values. NaN is the largest float.
    pub maximums: ArrayRef,
    pub null_counts: UInt64Array,
    /// Compressed bytes.
    pub byte_counts: UInt64Array,
    /// For row groups, a postcard `Vec<ChunkLocation>` that is empty if the file lacks the column. Otherwise null.
    pub chunks: BinaryArray,
}

impl ColumnStatistics {
    pub(crate) fn to_arrays(&self) -> Vec<ArrayRef> {
        let Self { minimums, maximums, null_counts, byte_counts, chunks } = self.clone();
        vec![minimums, maximums, Arc::new(null_counts), Arc::new(byte_counts), Arc::new(chunks)]
    }

    pub(crate) fn from_arrays(arrays: &[ArrayRef]) -> Self {
        Self {
            minimums: Arc::clone(&arrays[0]),
            maximums: Arc::clone(&arrays[1]),
            null_counts: arrays[2].as_primitive().clone(),
            byte_counts: arrays[3].as_primitive().clone(),
            chunks: arrays[4].as_binary().clone(),
        }
    }

    pub fn create_unknown(data_type: &DataType, container_count: usize) -> Self {
        let types = [data_type, data_type, &DataType::UInt64, &DataType::UInt64, &DataType::Binary];
        Self::from_arrays(&types.map(|data_type| new_null_array(data_type, container_count)))
    }

    fn concatenate(parts: &[&Self]) -> Result<Self, ArrowError> {
        let parts: Vec<Vec<ArrayRef>> = parts.iter().map(|part| part.to_arrays()).collect();
        let concatenate_field = |index: usize| {
            concat(&parts.iter().map(|part| part[index].as_ref()).collect::<Vec<_>>()).map(compact_views)
        };
        Ok(Self::from_arrays(&(0..parts[0].len()).map(concatenate_field).collect::<Result<Vec<_>, _>>()?))
    }

    fn take_rows(&self, indices: &UInt32Array) -> Result<Self, ArrowError> {
        let arrays = self.to_arrays().iter().map(|array| take(array, indices, None)).collect::<Result<Vec<_>, _>>()?;
        Ok(Self::from_arrays(&arrays))
    }

    fn merge_groups(&self, row_counts: &[u64], groups: &[Range<usize>]) -> Result<Self, ArrowError> {
        let has_values = |index: &usize| {
            row_counts[*index] > 0
                && (self.null_counts.is_null(*index) || self.null_counts.value(*index) < row_counts[*index])
        };
        // An unknown bound sorts first, so that it makes the bound of its group unknown.
        let select_extremes = |bounds: &ArrayRef, descending: bool| {
            let compare = make_comparator(bounds, bounds, SortOptions { descending, nulls_first: true })?;
            let find_extreme = |group: &Range<usize>| {
                group.clone().filter(has_values).min_by(|&left, &right| compare(left, right)).map(|index| index as u32)
            };
            take(bounds, &groups.iter().map(find_extreme).collect::<UInt32Array>(), None).map(compact_views)
        };
        let sum_groups = |counts: &UInt64Array| -> UInt64Array {
            let get_count = |index| counts.is_valid(index).then(|| counts.value(index));
            groups.iter().map(|group| group.clone().map(get_count).sum::<Option<u64>>()).collect()
        };
        Ok(Self {
            minimums: select_extremes(&self.minimums, false)?,
            maximums: select_extremes(&self.maximums, true)?,
            null_counts: sum_groups(&self.null_counts),
            byte_counts: sum_groups(&self.byte_counts),
            chunks: BinaryArray::new_null(groups.len()),
        })
    }
}

/// The statistics of some columns for a sequence of containers.
#[derive(Debug, Clone, Default)]
pub struct Containers {
    pub row_counts: Vec<u64>,
    pub columns: Vec<ColumnStatistics>,
}

impl Containers {
    pub fn get_container_count(&self) -> usize {
        self.row_counts.len()
    }

    pub fn create_empty<'a>(data_types: impl IntoIterator<Item = &'a DataType>) -> Self {
        let columns = data_types.into_iter().map(|data_type| ColumnStatistics::create_unknown(data_type, 0));
        Self { row_counts: Vec::new(), columns: columns.collect() }
    }

    /// `parts` must not be empty.
    pub fn concatenate(parts: &[Self]) -> Result<Self, ArrowError> {
        let concatenate_column = |index: usize| {
            ColumnStatistics::concatenate(&parts.iter().map(|part| &part.columns[index]).collect::<Vec<_>>())
        };
        Ok(Self {
            row_counts: parts.iter().flat_map(|part| part.row_counts.iter().copied()).collect(),
            columns: (0..parts[0].columns.len()).map(concatenate_column).collect::<Result<_, _>>()?,
        })
    }

    pub fn take_containers(&self, indices: &[u32]) -> Result<Self, ArrowError> {
        let index_array = UInt32Array::from(indices.to_vec());
        Ok(Self {
            row_counts: indices.iter().map(|&index| self.row_counts[index as usize]).collect(),
            columns: self.columns.iter().map(|column| column.take_rows(&index_array)).collect::<Result<_, _>>()?,
        })
    }

    /// Returns one container for each group of containers.
    pub fn merge_groups(&self, groups: &[Range<usize>]) -> Result<Self, ArrowError> {
        let merge_column = |column: &ColumnStatistics| column.merge_groups(&self.row_counts, groups);
        Ok(Self {
            row_counts: groups.iter().map(|group| self.row_counts[group.clone()].iter().sum()).collect(),
            columns: self.columns.iter().map(merge_column).collect::<Result<_, _>>()?,
        })
    }

    pub(crate) fn encode_columns(&self) -> Result<Vec<Bytes>> {
        self.columns.iter().map(|column| encode_arrays(column.to_arrays()).map(Bytes::from)).collect()
    }

    pub(crate) fn decode_columns<'a>(
        row_counts: Vec<u64>,
        columns: impl IntoIterator<Item = &'a Bytes>,
    ) -> Result<Self> {
        let decode_column = |bytes: &Bytes| Ok(ColumnStatistics::from_arrays(&decode_arrays(bytes)?));
        Ok(Self { row_counts, columns: columns.into_iter().map(decode_column).collect::<Result<_>>()? })
    }

    pub fn merge_all(&self) -> Result<Self, ArrowError> {
        self.merge_groups(std::slice::from_ref(&(0..self.get_container_count())))
    }
}

/// Returns the statistics of `columns` for each row group of the file at `key`.
pub fn describe_row_groups(
    key: &str,
    index: &FileIndex,
    layout: &FileLayout,
    columns: &[TableColumn],
) -> Result<Containers> {
    let row_counts: Vec<u64> = index.row_groups.iter().map(|row_group| row_group.row_count).collect();
    let describe_column =
        |column: &TableColumn| match layout.find_column(&column.name).filter(|_| !column.is_in_directory(key)) {
            None => describe_constant(&column.parse_constant(key)?, &row_counts),
            Some(column_index) => {
                let entries: Vec<&ColumnEntry> =
                    index.row_groups.iter().map(|group| &group.columns[column_index]).collect();
                describe_chunks(&entries, &layout.columns[column_index], &column.data_type)
            }
        };
    Ok(Containers { columns: columns.iter().map(describe_column).collect::<Result<_>>()?, row_counts })
}

fn describe_chunks(
    entries: &[&ColumnEntry],
    column: &crate::FileColumn,
    table_type: &DataType,
) -> Result<ColumnStatistics> {
    let bounds = Vec::from_iter(entries.iter().map(|entry| entry.get_bounds()));
    let (minimums, maximums) = decode_bounds(column, &bounds, table_type)?;
    let chunks = entries.iter().map(|entry| postcard::to_stdvec(&entry.chunks)).collect::<Result<Vec<_>, _>>()?;
    Ok(ColumnStatistics {
        minimums,
        maximums,
        null_counts: entries.iter().map(|entry| entry.null_count).collect(),
        byte_counts: entries.iter().map(|entry| entry.chunks.iter().map(|chunk| chunk.length).sum::<u64>()).collect(),
        chunks: BinaryArray::from_iter_values(chunks),
    })
}

fn describe_constant(value: &ArrayRef, row_counts: &[u64]) -> Result<ColumnStatistics> {
    let bounds = take(value, &UInt32Array::from_value(0, row_counts.len()), None)?;
    let no_chunks = postcard::to_stdvec(&ColumnEntry::default().chunks)?;
    let is_null = value.logical_null_count() > 0;
    Ok(ColumnStatistics {
        minimums: Arc::clone(&bounds),
        maximums: bounds,
        null_counts: row_counts.iter().map(|&row_count| if is_null { row_count } else { 0 }).collect(),
        byte_counts: UInt64Array::from_value(0, row_counts.len()),
        chunks: BinaryArray::from_iter_values(std::iter::repeat_n(no_chunks, row_counts.len())),
    })
}
