//! Chooses cells of equal work for a band join that lists its pairs.
//!
//! A key's pairs grow with the square of its rows. With equal rows in each cell, those of the most frequent key would
//! have most of the work.

use coldq_fragment::Plan;
use coldq_operators::cells::{CellTree, Extents};
use datafusion::arrow::array::make_comparator;
use datafusion::arrow::compute::SortOptions;
use datafusion::error::Result;
use itertools::izip;

use crate::cost::JOIN_PROBE_SECONDS_PER_ROW;
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, build_cell_tree};
use crate::distribute::scan::estimate_scan_seconds;

/// The pairs are an estimate, so they add at most this many cells for each one that the rows need.
const MAX_ADDED_CELL_FRACTION: f64 = 1.0;

/// Returns, for each extent with one key, its pairs with an input that has the same rows, in bands of `width`.
fn count_self_pairs(extents: &Extents, width: u64) -> Result<Vec<f64>> {
    let Some((minimums, maximums)) = &extents.key_bounds else { return Ok(vec![0.0; extents.row_counts.len()]) };
    let compare_bounds = make_comparator(minimums, maximums, SortOptions::default())?;
    let count_pairs = |(index, &(first, last), row_count): (usize, &(i64, i64), &f64)| {
        let has_one_key = minimums.is_valid(index) && compare_bounds(index, index).is_eq();
        let band_fraction = (width as f64 / (last.abs_diff(first) as f64 + 1.0)).min(1.0);
        if has_one_key { row_count * row_count * band_fraction } else { 0.0 }
    };
    Ok(izip!(0.., &extents.time_bounds, &extents.row_counts).map(count_pairs).collect())
}

impl Distributor {
    /// Returns `task_count` cells of `scan`, and more where its rows have many matches in `other`, within bands of `width`.
    pub fn build_band_cells(&mut self, scan: &CellScan, other: &Plan, width: u64, task_count: u32) -> Result<CellTree> {
        if width == 0 || !scan.extents.is_sorted_by_key {
            return build_cell_tree(&[&scan.extents], scan.limit_cell_count(task_count));
        }
        let (pair_counts, row_count) = (count_self_pairs(&scan.extents, width)?, scan.get_row_count().max(1.0));
        let [other_row_count, _] = self.estimator.estimate_row_range(other)?;
        let seconds_per_row = estimate_scan_seconds(&scan.source.table.scan) / row_count + JOIN_PROBE_SECONDS_PER_ROW;
        let total_pair_count = pair_counts.iter().sum::<f64>().max(1.0);
        let rows_per_pair = (other_row_count / row_count * JOIN_PROBE_SECONDS_PER_ROW / seconds_per_row)
            .min(MAX_ADDED_CELL_FRACTION * row_count / total_pair_count);
        let weights =
            std::iter::zip(&scan.extents.row_counts, pair_counts).map(|(rows, pairs)| rows + rows_per_pair * pairs);
        let extents = Extents { row_counts: weights.collect(), ..scan.extents.clone() };
        let cell_count = (f64::from(task_count) * (1.0 + rows_per_pair * total_pair_count / row_count)) as u32;
        let cell_count = cell_count.min(self.cost_model.get_wave_width()).max(task_count);
        build_cell_tree(&[&extents], scan.limit_cell_count(cell_count))
    }
}
