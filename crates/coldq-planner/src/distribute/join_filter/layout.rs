//! What the bounds of a scan's splits say about how well keys and times prune it.

use coldq_fragment::Expression;
use coldq_operators::cells::convert_keys;
use coldq_scan::{ColumnBounds, TableScanExec, merge_ranges};
use datafusion::arrow::array::make_comparator;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;

use crate::time_bounds::list_computed_bounds;

/// Assumed for the row groups of a split that is a whole file.
const ROWS_PER_ROW_GROUP: f64 = 250_000.0;

#[derive(Clone, Copy)]
pub(crate) struct TimeLayout {
    /// The total length of the periods that have rows.
    pub duration: f64,
    /// The fraction of the row groups that may have one key at one time.
    pub point_selectivity: f64,
    pub is_sorted_by_key: bool,
}

/// The types whose equality is that of their bytes, and whose order is that of the statistics.
pub(super) fn is_filter_key_type(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_integer() || matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

/// Whether the files declare that order, or the bounds of most splits follow those of the previous split.
pub(crate) fn is_sorted_by(scan: &TableScanExec, column_index: usize) -> bool {
    let has_ascending_bounds = |bounds: &ColumnBounds| {
        let compare = make_comparator(&bounds.maximums, &bounds.minimums, SortOptions::default());
        let split_count = bounds.minimums.len();
        compare.is_ok_and(|compare| {
            2 * (1..split_count)
                .filter(|&index| bounds.maximums.is_valid(index - 1) && compare(index - 1, index).is_le())
                .count()
                > split_count
        })
    };
    scan.get_sort_hint().first() == Some(&scan.schema().field(column_index).name().as_str())
        || scan.get_bounds(column_index).is_some_and(has_ascending_bounds)
}

/// The catalog may know only the distinct values of one row group, which in sorted files are few.
pub(crate) fn count_distinct_bounds(scan: &TableScanExec, column_index: usize) -> f64 {
    let arrays = scan.get_bounds(column_index).into_iter().flat_map(|bounds| [&bounds.minimums, &bounds.maximums]);
    let rows = arrays.filter_map(|array| convert_keys(array).ok()).collect_vec();
    rows.iter().flatten().unique().count() as f64
}

pub(super) fn describe_times(
    scan: &TableScanExec,
    time: &Expression,
    is_sorted_by_key: bool,
) -> Result<Option<TimeLayout>> {
    let Some((_, bounds)) = list_computed_bounds(scan, time)? else { return Ok(None) };
    let sum_lengths =
        |bounds: &[(i64, i64)]| bounds.iter().map(|(first, last)| last.abs_diff(*first) as f64 + 1.0).sum::<f64>();
    let duration = sum_lengths(&merge_ranges(bounds.iter().copied()));
    let overlap_count = sum_lengths(&bounds) / duration;
    let row_group_count = match is_sorted_by_key || 2.0 * overlap_count <= bounds.len() as f64 {
        true => (bounds.len() as f64).max(scan.get_row_count() as f64 / ROWS_PER_ROW_GROUP),
        false => bounds.len() as f64,
    };
    let point_selectivity = if is_sorted_by_key { 1.0 } else { overlap_count } / row_group_count;
    Ok(Some(TimeLayout { duration, point_selectivity: point_selectivity.max(1.0 / duration), is_sorted_by_key }))
}
