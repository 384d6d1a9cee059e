//! Finds the files of a step of `table optimize` that have a row in common, as the two sides of a compaction do.
//!
//! Once they are deleted, only the copy's record shows that its equal rows came from different files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Int64Type};
use coldq_catalog::{Catalog, ColumnStatistics, DataFile, TableFiles, TableRecord, WriteRecord};
use coldq_functions::types::MAX_NARROW_PRECISION;
use itertools::{Itertools, izip};

/// The `rowid` of the first row of a row's file.
pub(super) const FILE_START: &str = "rowid - file_row_number";
/// `GROUP BY` has a limit of 1000 keys, of which the hash is one.
const MAX_UNHASHED_COLUMN_COUNT: usize = 999;

/// Returns names for the columns of `table` that hide no virtual column.
pub(super) fn create_column_aliases(table: &TableRecord) -> Vec<String> {
    (0..table.columns.len()).map(|index| format!("column_{index}")).collect()
}

/// Returns expressions on [`create_column_aliases`] that are equal for equal rows of `table`. A hash replaces the columns
/// that have one, so that a shuffle is smaller. A collision or an omitted column only makes more rows equal.
fn create_row_keys(table: &TableRecord) -> String {
    let aliases = create_column_aliases(table);
    let (mut keys, mut hashed_columns) = (Vec::new(), Vec::new());
    for (alias, column, substitution) in izip!(&aliases, &table.columns, table.list_substitutions()) {
        let has_hash = column.data_type.is_integer()
            || matches!(
                column.data_type,
                DataType::Utf8View
                    | DataType::Decimal128(..=MAX_NARROW_PRECISION, _)
                    | DataType::Float64
                    | DataType::Date32
                    | DataType::Timestamp(..)
            );
        match column.data_type {
            _ if substitution.types.iter().any(Option::is_some) => keys.push(alias.clone()),
            DataType::Float32 | DataType::Boolean => hashed_columns.push(format!("{alias}::DOUBLE")),
            _ if has_hash => hashed_columns.push(alias.clone()),
            _ => keys.push(alias.clone()),
        }
    }
    keys.truncate(MAX_UNHASHED_COLUMN_COUNT);
    keys.extend((!hashed_columns.is_empty()).then(|| format!("hash({})", hashed_columns.join(", "))));
    keys.join(", ")
}

/// Returns a query on `table`, as `inputs`, for the [`FILE_START`] of each file that may have a row of another file.
pub(super) fn create_shared_files_query(table: &TableRecord) -> String {
    format!(
        "SELECT DISTINCT file_start FROM (SELECT {FILE_START} AS file_start, min({FILE_START}) OVER equal_rows < \
         max({FILE_START}) OVER equal_rows AS is_shared FROM inputs AS inputs({}) WINDOW equal_rows AS (PARTITION BY {})) \
         WHERE is_shared",
        create_column_aliases(table).join(", "),
        create_row_keys(table)
    )
}

pub(super) struct OverlapFinder<'a> {
    table_files: &'a TableFiles<'a>,
    /// The originals and copies with rows, in dataset order.
    files: Vec<DataFile>,
    /// A table of only `files`.
    pub table: Arc<TableRecord>,
}

impl<'a> OverlapFinder<'a> {
    /// Returns `None` unless `input_files` has the rows of several originals or copies that bounds cannot tell apart.
    pub async fn new(
        catalog: &Catalog,
        table_files: &'a TableFiles<'a>,
        input_files: &[DataFile],
    ) -> crate::Result<Option<Self>> {
        let is_inserted = |file| table_files.find_write(file).is_some_and(|write| write.replaced_files.is_empty());
        let files = input_files.iter().filter(|file| file.row_count > 0 && !is_inserted(file)).cloned().collect_vec();
        if files.iter().tuple_windows().all(|(left, right)| are_in_one_copy(table_files, left, right)) {
            return Ok(None);
        }
        let table = table_files.select_files(&files.iter().map(|file| file.key.clone()).collect()).await?;
        let column_indices = table.find_invalid_bounds(&table.columns).into_iter().positions(|is_invalid| !is_invalid);
        let statistics = catalog.load_files(&table, &column_indices.collect_vec()).await?.statistics;
        let is_disjoint = statistics.columns.iter().any(has_disjoint_ranges);
        Ok((!is_disjoint).then(|| Self { table_files, files, table: Arc::new(table) }))
    }

    /// Returns a query on the table `inputs` for the [`FILE_START`] of the first and of the last file that have one row.
    pub fn create_query(&self) -> String {
        format!(
            "SELECT first_start, min(last_start), max(last_start) FROM (SELECT min({FILE_START}) AS first_start, \
             max({FILE_START}) AS last_start FROM inputs AS inputs({}) GROUP BY {}) WHERE first_start < last_start \
             GROUP BY first_start",
            create_column_aliases(&self.table).join(", "),
            create_row_keys(&self.table)
        )
    }

    /// Converts each row of `batches`, the result of [`Self::create_query`], to indices of files.
    fn list_file_indices(&self, batches: &[RecordBatch]) -> Vec<[usize; 3]> {
        let row_counts = self.files.iter().map(|file| file.row_count as i64);
        let starts = row_counts.scan(0, |start, row_count| Some(std::mem::replace(start, *start + row_count)));
        let (starts, mut indices) = (starts.collect_vec(), Vec::new());
        for batch in batches {
            let columns = [0, 1, 2].map(|index| batch.column(index).as_primitive::<Int64Type>());
            for row in 0..batch.num_rows() {
                indices.push(columns.map(|column| starts.partition_point(|&start| start < column.value(row))));
            }
        }
        indices
    }

    /// Returns [`WriteRecord::last_key_ranges`] for `batches`, the result of [`Self::create_query`].
    pub fn list_last_key_ranges(&self, batches: &[RecordBatch]) -> BTreeMap<String, RangeInclusive<String>> {
        if self.files.iter().any(|file| self.table_files.find_write(file).is_some())
            || !self.files.iter().map(|file| &file.key).is_sorted()
        {
            return BTreeMap::new();
        }
        let keys = self
            .list_file_indices(batches)
            .into_iter()
            .map(|indices| indices.map(|index| self.files[index].key.clone()));
        keys.map(|[first, min_last, max_last]| (first, min_last..=max_last)).collect()
    }

    /// Returns the keys of the originals in each range of files in `batches`, the result of [`Self::create_query`].
    pub fn list_overlapping_keys(&self, batches: &[RecordBatch]) -> BTreeSet<String> {
        let mut is_overlapping = vec![false; self.files.len()];
        for [first, _, last] in self.list_file_indices(batches) {
            if !are_in_one_copy(self.table_files, &self.files[first], &self.files[last]) {
                is_overlapping[first..=last].fill(true);
            }
        }
        let list_keys = |file: &DataFile| match self.table_files.find_write(file) {
            Some(WriteRecord { replaced_files, .. }) => replaced_files.keys().cloned().collect(),
            None => vec![file.key.clone()],
        };
        let files = std::iter::zip(&self.files, is_overlapping).filter(|(_, is_overlapping)| *is_overlapping);
        files.flat_map(|(file, _)| list_keys(file)).collect()
    }
}

/// Returns true if the statistics of a column for each file prove that no two files have a value in common.
fn has_disjoint_ranges(ColumnStatistics { minimums, maximums, null_counts, .. }: &ColumnStatistics) -> bool {
    let create_comparator = |left| make_comparator(left, minimums, SortOptions::default());
    let (Ok(compare_minimums), Ok(compare_maximum)) = (create_comparator(minimums), create_comparator(maximums)) else {
        return false;
    };
    let indices = (0..minimums.len()).sorted_by(|&left, &right| compare_minimums(left, right));
    minimums.logical_null_count() + maximums.logical_null_count() == 0
        && null_counts.iter().all(|null_count| null_count == Some(0))
        && indices.tuple_windows().all(|(left, right)| compare_maximum(left, right).is_lt())
}

fn are_in_one_copy(files: &TableFiles<'_>, left: &DataFile, right: &DataFile) -> bool {
    files.find_write(left).zip(files.find_write(right)).is_some_and(|(left, right)| std::ptr::eq(left, right))
}
