//! Runs an aggregate in cells if its keys decide a row's cell. Every group is then in one task, and nothing is exchanged.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_functions::AggregateId;
use coldq_operators::cells::{CellColumns, CellTree, ShiftRange};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;

use crate::cost::{MAX_TASK_INPUT_BYTES, estimate_row_bytes};
use crate::distribute::cell_join::MIN_TIMES_PER_CELL;
use crate::distribute::cells::{CellScan, PieceRows, build_cell_tree, choose_cell_key};
use crate::distribute::relation::Fragment;
use crate::distribute::{Demand, Distributor};
use crate::row_pipeline::ScanSource;

/// With more rows in a group, partial states of a fixed size are so few that exchanging them costs little.
const MAX_ROWS_PER_GROUP: f64 = 8.0;
/// Cells cannot divide a large group, or without a time a frequent key. The largest may have this many times the mean number of rows.
const MAX_CELL_IMBALANCE: f64 = 1.5;
/// Statistics show the sizes of cells only if they span several splits.
const MIN_SPLITS_PER_CELL: usize = 2;

/// Returns the largest share of the rows in one cell, if each split's rows are divided evenly among its cells.
fn estimate_largest_share(scan: &CellScan, tree: &CellTree) -> Result<f64> {
    let (cells, row_counts) = (tree.assign_extents(&scan.extents, &[ShiftRange::NONE])?, &scan.extents.row_counts);
    let mut cell_counts = vec![0.0; row_counts.len()];
    cells.iter().flatten().for_each(|&index| cell_counts[index] += 1.0);
    let count_rows = |indices: &Vec<usize>| indices.iter().map(|&index| row_counts[index] / cell_counts[index]).sum();
    Ok(cells.iter().map(count_rows).fold(0.0, f64::max) / scan.get_row_count())
}

impl Distributor {
    /// Returns the input of `aggregate` in cells, if its states would be about as large as its rows and the files let
    /// each task read its cell in place.
    pub fn scan_groups_in_cells(
        &mut self,
        aggregate: &AggregateExec,
        group_count: f64,
        demand: Demand,
    ) -> Result<Option<Fragment>> {
        let (input, keys) = (aggregate.input(), aggregate.group_expr().input_exprs());
        let row_count = self.estimator.estimate_row_count(input)?;
        let collects_values = aggregate
            .aggr_expr()
            .iter()
            .any(|function| AggregateId::identify_function(function.fun()).is_some_and(AggregateId::holds_values));
        let has_small_groups = group_count * MAX_ROWS_PER_GROUP >= row_count;
        if !(collects_values || has_small_groups) || aggregate.group_expr().has_grouping_set() {
            return Ok(None);
        }
        let Some(source) = ScanSource::detect(input)? else { return Ok(None) };
        let task_count = self.choose_scan_task_count(&[&source.scan], row_count * demand.seconds_per_row);
        let byte_count = row_count * estimate_row_bytes(&aggregate.schema());
        if task_count == 1 || byte_count > 2.0 * MAX_TASK_INPUT_BYTES * f64::from(task_count) {
            return Ok(None);
        }

        let choose_key = |keys: &[Expression]| choose_cell_key(&source, keys).map(|index| Arc::clone(&keys[index]));
        let mut candidates = Vec::new();
        for (index, time) in keys.iter().enumerate() {
            let time_count = self.estimator.estimate_distinct_count(&keys[index..=index], input)?;
            if time_count >= MIN_TIMES_PER_CELL * f64::from(task_count) {
                let key = choose_key(&[&keys[..index], &keys[index + 1..]].concat());
                candidates.push((CellColumns { key, time: Arc::clone(time) }, true));
            }
        }
        candidates.extend(choose_key(&keys).map(|key| (CellColumns { key: Some(key), time: lit(0_i64) }, false)));
        let has_known_sizes = source.scan.get_splits().len() >= MIN_SPLITS_PER_CELL * task_count as usize;
        for (columns, has_time) in candidates {
            let is_divisible = has_time && (has_small_groups || columns.time.data_type(&input.schema())?.is_temporal());
            let Some(scan) = CellScan::detect_computed_time(input, &columns)? else { continue };
            if !(is_divisible || has_known_sizes) || !(has_time || scan.extents.is_sorted_by_key) {
                continue;
            }
            let task_count = scan.limit_cell_count(task_count);
            let (tree, shifts) = (build_cell_tree(&[&scan.extents], task_count)?, [ShiftRange::NONE]);
            if (is_divisible || estimate_largest_share(&scan, &tree)? * f64::from(task_count) <= MAX_CELL_IMBALANCE)
                && scan.is_clustered(&tree)?
                && scan.is_cheaper_in_place(&tree, &shifts, 1)?
                && scan.select_rows_outside_cells()?.is_none()
            {
                return self.scan_cells(&scan, &tree, &shifts, PieceRows::Whole).map(Some);
            }
        }
        Ok(None)
    }
}
