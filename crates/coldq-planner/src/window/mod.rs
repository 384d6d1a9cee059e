//! Distributes window functions: by hash of the partition keys, or over cells that may divide a partition.

mod across_cells;
mod summary;
mod top_rows;

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::cells::{CellColumns, ShiftRange, build_cell_tree};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::sorts::sort::SortExec;

use self::across_cells::{CellInput, CellWindows};
pub(crate) use self::top_rows::rewrite_rank_filters;
use crate::cells::{CellScan, SAMPLING_STAGE_COUNT, choose_cell_key};
use crate::columns::get_column_indices;
use crate::cost::{SORT_SECONDS_PER_ROW, WINDOW_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::{Demand, Distributor};
use crate::exchange::KEEP_ROWS;
use crate::relation::{Fragment, Relation};
use crate::row_pipeline::ScanSource;
use crate::scan::estimate_scan_seconds;

/// Cells exchange a few rows for each partition that they divide, so partitions must have many more rows than that.
const MAX_BOUNDARY_SHARE: f64 = 0.5;

impl Distributor {
    pub fn distribute_window(
        &mut self,
        node: &Plan,
        windows: &[Arc<dyn WindowExpr>],
        demand: Demand,
    ) -> Result<Relation> {
        let child = node.children()[0];
        let mut keys = windows[0].partition_by().to_vec();
        keys.retain(|key| !is_volatile(key) && windows.iter().all(|window| window.partition_by().contains(key)));
        let seconds_per_row = SORT_SECONDS_PER_ROW + WINDOW_SECONDS_PER_ROW * windows.len() as f64;
        let total_seconds_per_row = seconds_per_row + demand.seconds_per_row;
        let key_count = self.estimator.estimate_distinct_count(&keys, child)?;
        let cell_windows = CellWindows::classify(node, windows, key_count);
        if let Some(cell_windows) = &cell_windows
            && let Some(input) = self.scan_window_cells(cell_windows, child, total_seconds_per_row)?
        {
            return self.compute_across_cells(cell_windows, input);
        }
        let cell_windows = cell_windows.filter(|windows| !windows.ordering.is_empty());
        if keys.is_empty() && cell_windows.is_none() {
            // A window without ORDER BY follows the order of an ordered subquery.
            return self.run_in_one_task(node);
        }

        let transfer_seconds = estimate_transfer_seconds(estimate_row_bytes(&child.schema()));
        let mut relation = self.distribute(child, Demand::unordered(transfer_seconds))?;
        let row_count = relation.get_row_count();
        let task_count =
            self.width_policy.choose_consumer_count(relation.get_byte_count(), row_count * total_seconds_per_row);
        let is_partitioned =
            relation.is_partitioned_by(&get_column_indices(&keys)) && 4 * relation.get_task_count() >= task_count;
        if let Some(windows) = cell_windows.filter(|_| !is_partitioned)
            && self.is_sampling_cheaper(
                row_count * (total_seconds_per_row + transfer_seconds),
                row_count,
                key_count,
                task_count,
            )
        {
            let fragment =
                self.partition_by_range(vec![(relation, windows.get_sort_keys())], task_count, false)?.remove(0);
            return self.compute_across_cells(&windows, CellInput::from_exchange(fragment, key_count));
        }
        let input = if is_partitioned {
            relation.fragments.remove(0)
        } else {
            let task_count = task_count.min(self.estimator.estimate_useful_task_count(&keys, child)?);
            self.partition_by_hash(relation, &keys, task_count, KEEP_ROWS)?
        };
        let hash_columns = input.hash_columns.clone();
        Ok(Fragment { hash_columns, ..self.combine_fragments(node, vec![input], seconds_per_row)? }.into())
    }

    /// Returns the cells of `child` if it is a table whose files let each task read its cell in place.
    fn scan_window_cells(
        &mut self,
        windows: &CellWindows<'_>,
        child: &Plan,
        seconds_per_row: f64,
    ) -> Result<Option<CellInput>> {
        let child =
            child.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none()).map_or(child, SortExec::input);
        let Some(source) = ScanSource::detect(child)? else { return Ok(None) };
        let row_count = self.estimator.estimate_row_count(child)?;
        let task_count = self.choose_scan_task_count(estimate_scan_seconds(&source.scan), row_count * seconds_per_row);
        if task_count == 1 {
            return Ok(None);
        }
        let Some(PhysicalSortExpr { expr: time, options }) = windows.ordering.first() else {
            // Totals need no order, so any division of the rows serves.
            let boundary_count = windows.key_count * f64::from(task_count);
            return (boundary_count <= MAX_BOUNDARY_SHARE * row_count || windows.keys.is_empty())
                .then(|| self.scan_any_division(child, &source, task_count, boundary_count))
                .transpose();
        };
        let key: Option<Expression> =
            choose_cell_key(&source, windows.keys).map(|index| Arc::clone(&windows.keys[index]));
        let Some(scan) = CellScan::detect(child, &CellColumns { key, time: Arc::clone(time) })? else {
            return Ok(None);
        };
        let tree = build_cell_tree(&[&scan.extents], task_count)?;
        let boundary_count = windows.key_count * tree.count_cells_per_key() + f64::from(task_count);
        // A filter such as `symbol = 'X'` can keep far more rows than estimated. If it keeps few, any plan is cheap.
        let is_suitable = boundary_count <= MAX_BOUNDARY_SHARE * scan.get_row_count()
            && scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], SAMPLING_STAGE_COUNT)?
            && scan.select_rows_outside_cells()?.is_none();
        is_suitable.then(|| self.scan_ordered_cells(&scan, &tree, boundary_count, options.descending)).transpose()
    }
}
