//! Remembers the listed files that were retired or lost rows, so that their rows do not return unnoticed under any name.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Scalar};
use arrow::compute::kernels::cmp::{lt, lt_eq};
use arrow::compute::or_kleene;
use arrow::datatypes::{DataType, Date32Type};
use arrow::util::display::array_value_to_string;
use bytes::Bytes;
use itertools::Itertools;

use super::TableState;
use crate::columns::conversion::cast_or_null;
use crate::{
    CatalogError, ColumnStatistics, Containers, Result, TableColumn, TableOrder, decode_arrays, encode_arrays,
};

/// Files of one part or partition that one command retired or deleted rows of, or files that it retired by name.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RememberedFiles {
    #[prost(message, repeated, tag = "1")]
    pub files: Vec<RememberedFile>,
    /// They hold the values of all `files`. The directories in each key narrow them.
    #[prost(message, repeated, tag = "2")]
    pub ranges: Vec<ColumnRange>,
    /// True if the table never had the rows of `files`, so that only their keys and ETags are compared.
    #[prost(bool, tag = "3")]
    pub is_ignored: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RememberedFile {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub etag: String,
    /// If true, a refresh skips the file.
    #[prost(bool, tag = "3")]
    pub is_retired: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ColumnRange {
    #[prost(string, tag = "1")]
    name: String,
    /// The minimum and the maximum, each an array of one value that is not null.
    #[prost(bytes = "bytes", tag = "2")]
    bounds: Bytes,
    #[prost(bool, tag = "3")]
    may_have_nulls: bool,
}

/// The statistics of some columns for each file of a scan list.
#[derive(Debug, Default)]
pub(crate) struct FileStatistics {
    pub columns: Vec<TableColumn>,
    pub containers: Containers,
    /// The index of each file's container, by key.
    pub indices: HashMap<String, u32>,
}

fn is_date_or_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

fn may_have_nulls(statistics: &ColumnStatistics, index: usize) -> bool {
    statistics.null_counts.is_null(index) || statistics.null_counts.value(index) > 0
}

/// Returns the value that the directories of `key` give each partition column, unless it is NULL or of another type.
pub(super) fn list_directory_values(columns: &[TableColumn], key: &str) -> Vec<Option<String>> {
    let format_value = |column: &TableColumn| {
        array_value_to_string(&column.parse_constant(key).ok().filter(|value| value.is_valid(0))?, 0).ok()
    };
    columns.iter().filter(|column| column.is_partition).map(format_value).collect()
}

impl TableColumn {
    /// Returns true if a table remembers this column's range in the sources of a part with `order`.
    pub(crate) fn has_remembered_range(&self, order: &TableOrder) -> bool {
        self.is_partition
            || is_date_or_timestamp(&self.data_type)
            || order.partition_columns.iter().any(|name| name.eq_ignore_ascii_case(&self.name))
    }
}

impl FileStatistics {
    /// `other` has the same columns.
    pub fn append_files(&mut self, other: Self) -> Result<()> {
        let first_index = self.containers.get_container_count() as u32;
        self.indices.extend(other.indices.into_iter().map(|(key, index)| (key, first_index + index)));
        self.containers = Containers::concatenate(&[std::mem::take(&mut self.containers), other.containers])?;
        Ok(())
    }

    pub fn select_files<'a>(&self, keys: impl Iterator<Item = &'a str>) -> Result<Containers> {
        Ok(self.containers.take_containers(&keys.map(|key| self.indices[key]).collect_vec())?)
    }

    /// Returns the known ranges of the files with `keys`, which are those of a part with `order`.
    pub fn compute_ranges<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
        order: &TableOrder,
    ) -> Result<Vec<ColumnRange>> {
        let mut ranges = Vec::new();
        for (column, merged) in self.columns.iter().zip(self.select_files(keys)?.merge_all()?.columns) {
            if column.has_remembered_range(order) && merged.minimums.is_valid(0) && merged.maximums.is_valid(0) {
                let may_have_nulls = may_have_nulls(&merged, 0);
                let bounds = encode_arrays(vec![merged.minimums, merged.maximums])?.into();
                ranges.push(ColumnRange { name: column.name.clone(), bounds, may_have_nulls });
            }
        }
        Ok(ranges)
    }
}

impl ColumnRange {
    /// Removes those of `indices` whose containers in `statistics` have no value of this range.
    fn retain_overlapping(&self, indices: &mut Vec<usize>, statistics: &ColumnStatistics) -> Result<()> {
        let (bounds, new_type) = (decode_arrays(&self.bounds)?, statistics.minimums.data_type());
        let types = [bounds[0].data_type(), new_type];
        // Any other conversion may change the order of the values.
        if types[0] == types[1]
            || types.into_iter().all(DataType::is_numeric)
            || types.into_iter().all(is_date_or_timestamp)
        {
            let convert_bound = |bound: &ArrayRef| cast_or_null(bound, new_type).map(Scalar::new);
            let is_before = lt(&statistics.maximums, &convert_bound(&bounds[0])?)?;
            let is_after = match bounds[1].as_primitive_opt::<Date32Type>() {
                // A date overlaps every timestamp of its day.
                Some(date) => {
                    let next_date: ArrayRef = Arc::new(date.unary_opt::<_, Date32Type>(|day| day.checked_add(1)));
                    lt_eq(&convert_bound(&next_date)?, &statistics.minimums)?
                }
                None => lt(&convert_bound(&bounds[1])?, &statistics.minimums)?,
            };
            let is_disjoint = or_kleene(&is_before, &is_after)?;
            indices.retain(|&index| {
                is_disjoint.is_null(index)
                    || !is_disjoint.value(index)
                    || self.may_have_nulls && may_have_nulls(statistics, index)
            });
        }
        Ok(())
    }
}

impl TableState {
    pub(super) fn iterate_remembered_files(&self) -> impl Iterator<Item = &RememberedFile> {
        self.remembered_files.iter().flat_map(|group| &group.files)
    }

    /// Returns the indices of the columns whose statistics [`Self::check_added_files`] needs.
    pub(crate) fn list_remembered_columns(&self) -> Vec<usize> {
        let ranges = || self.remembered_files.iter().flat_map(|group| &group.ranges);
        self.columns
            .iter()
            .positions(|column| ranges().any(|range| range.name.eq_ignore_ascii_case(&column.name)))
            .collect()
    }

    /// Returns the partition columns, in which one that is now text has its type in `ranges`. Otherwise `day=01`, which
    /// makes its column text, would differ from `day=1`.
    fn list_compared_columns(&self, ranges: &[ColumnRange]) -> Result<Vec<TableColumn>> {
        let mut columns = self.columns.iter().filter(|column| column.is_partition).cloned().collect_vec();
        for column in columns.iter_mut().filter(|column| column.data_type.is_string()) {
            if let Some(range) = ranges.iter().find(|range| range.name.eq_ignore_ascii_case(&column.name)) {
                column.data_type = decode_arrays(&range.bounds)?[0].data_type().clone();
            }
        }
        Ok(columns)
    }

    /// Fails if a base file with one of `keys` has rows, and either the key or the ETag of a remembered file, or overlaps
    /// one in every remembered column.
    pub(crate) fn check_added_files(&self, keys: &HashSet<&str>, statistics: &FileStatistics) -> Result<()> {
        let files =
            self.iterate_listed_files().filter(|file| file.row_count > 0 && keys.contains(&*file.key)).collect_vec();
        let by_key: HashMap<_, _> = self.iterate_remembered_files().map(|file| (&file.key, file)).collect();
        let by_etag: HashMap<_, _> = self.iterate_remembered_files().map(|file| (&file.etag, file)).collect();
        let identical_files = files.iter().map(|file| by_key.get(&file.key).or(by_etag.get(&file.etag))).collect_vec();
        let mut is_refused = identical_files.iter().map(Option::is_some).collect_vec();
        let mut retired_keys = identical_files.iter().flatten().map(|file| &file.key).collect_vec();
        let containers = statistics.select_files(files.iter().map(|file| file.key.as_str()))?;
        for group in self.remembered_files.iter().filter(|group| !group.is_ignored) {
            let mut indices = identical_files.iter().positions(Option::is_none).collect_vec();
            for (column, statistics) in statistics.columns.iter().zip(&containers.columns) {
                if let Some(range) = group.ranges.iter().find(|range| range.name.eq_ignore_ascii_case(&column.name)) {
                    range.retain_overlapping(&mut indices, statistics)?;
                }
            }
            if indices.is_empty() {
                continue;
            }
            let columns = self.list_compared_columns(&group.ranges)?;
            let remembered = group.files.iter().into_group_map_by(|file| list_directory_values(&columns, &file.key));
            let added =
                indices.into_iter().into_group_map_by(|&index| list_directory_values(&columns, &files[index].key));
            let may_be_equal =
                |(left, right): (&Option<String>, &Option<String>)| left.is_none() || right.is_none() || left == right;
            for ((values, indices), (other_values, other_files)) in added.iter().cartesian_product(&remembered) {
                if values.iter().zip(other_values).all(may_be_equal) {
                    indices.iter().for_each(|&index| is_refused[index] = true);
                    retired_keys.extend(other_files.iter().map(|file| &file.key));
                }
            }
        }
        let refused_files = std::iter::zip(files, is_refused).filter(|(_, is_refused)| *is_refused);
        let added_keys = refused_files.map(|(file, _)| &file.key).unique().cloned().collect_vec();
        if added_keys.is_empty() {
            return Ok(());
        }
        let retired_keys = retired_keys.into_iter().sorted().dedup().cloned().collect();
        Err(CatalogError::RetiredRowsReturned { added_keys, retired_keys })
    }
}
