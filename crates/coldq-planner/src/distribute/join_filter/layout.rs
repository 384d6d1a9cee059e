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
/// The rows of the pages around one time.
const ROWS_PER_PAGE_RANGE: f64 = 50_000.0;

#[derive(Clone, Copy)]
pub(crate) struct TimeLayout {
    /// The total length of the periods that have rows.
    pub duration: f64,
    /// The fraction of the rows that are read for one key at one time.
    pub point_selectivity: f64,
    /// See [`TableScanExec::estimate_matching_fraction`].
    pub matching_fraction: f64,
    pub is_sorted_by_key: bool,
}

/// The types whose equality is that of their bytes, and whose order is that of the statistics.
pub(crate) fn is_filter_key_type(data_type: &DataType) -> bool {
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

/// Whether most splits have one key, which the next split has at the same times, as for a partition column. Such a key
/// selects no row group within its period.
fn is_shared_by_splits(scan: &TableScanExec, key_index: usize, periods: &[(i64, i64)]) -> bool {
    let Some(ColumnBounds { minimums, maximums, .. }) = scan.get_bounds(key_index) else { return false };
    let Ok(compare) = make_comparator(minimums, maximums, SortOptions::default()) else { return false };
    let is_shared = |&index: &usize| {
        let [earlier, later] = [periods[index - 1], periods[index]];
        compare(index - 1, index).is_eq()
            && compare(index, index - 1).is_eq()
            && later.0 < earlier.1
            && earlier.0 < later.1
    };
    2 * (1..periods.len()).filter(is_shared).count() > periods.len()
}

/// `sorted_key` is the index of the filter's key and its distinct count, if the files are sorted by it.
pub(super) fn describe_times(
    scan: &TableScanExec,
    time: &Expression,
    sorted_key: Option<(usize, f64)>,
) -> Result<Option<TimeLayout>> {
    let Some((time_index, bounds)) = list_computed_bounds(scan, time)? else { return Ok(None) };
    let schema = scan.schema();
    let sorted_key = sorted_key.filter(|&(index, _)| {
        !schema.field(index).data_type().is_temporal() && !is_shared_by_splits(scan, index, &bounds)
    });
    let sum_lengths =
        |bounds: &[(i64, i64)]| bounds.iter().map(|(first, last)| last.abs_diff(*first) as f64 + 1.0).sum::<f64>();
    let duration = sum_lengths(&merge_ranges(bounds.iter().copied()));
    let overlap_count = sum_lengths(&bounds) / duration;
    // In files that are sorted by another key, each page spans the period of its split.
    let has_other_key = scan
        .get_sort_hint()
        .first()
        .is_some_and(|name| schema.field_with_name(name).is_ok_and(|field| field.data_type().is_string()));
    let has_page_bounds = scan.get_splits().first().is_some_and(|split| scan.has_page_bounds(split, time_index));
    let unit_row_count = if has_page_bounds { ROWS_PER_PAGE_RANGE } else { ROWS_PER_ROW_GROUP };
    let unit_count = match sorted_key.is_some() || (!has_other_key && 2.0 * overlap_count <= bounds.len() as f64) {
        true => (bounds.len() as f64).max(scan.get_row_count() as f64 / unit_row_count),
        false => bounds.len() as f64,
    };
    let (point_unit_count, point_count) = match sorted_key {
        Some((_, key_count)) => (1.0, duration * key_count),
        None => (overlap_count, duration),
    };
    // Literal rows have left only the splits with a match, in which the filter may still skip most pages.
    let matching_fraction = scan.estimate_matching_fraction();
    let point_selectivity = (matching_fraction * point_unit_count / unit_count).max(1.0 / point_count);
    Ok(Some(TimeLayout { duration, point_selectivity, matching_fraction, is_sorted_by_key: sorted_key.is_some() }))
}
