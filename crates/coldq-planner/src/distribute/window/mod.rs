//! Distributes window functions: by hash of the partition keys, or over cells that may divide a partition.

mod across_cells;
mod summary;
mod top_rows;

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::cells::{CellColumns, CellTree, RouteToCells, ShiftRange};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};

use self::across_cells::{CellInput, CellWindows};
pub(crate) use self::top_rows::rewrite_rank_filters;
use crate::columns::{get_column_index, get_column_indices};
use crate::cost::{SORT_SECONDS_PER_ROW, WINDOW_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key,
};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::partitioning::{CellPlacement, Partitioning};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Demand, Distributor};
use crate::time_bounds::split_shift;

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
            && let Some(relation) = self.scan_window_cells(cell_windows, child, total_seconds_per_row)?
        {
            return Ok(relation);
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
            self.cost_model.choose_consumer_count(relation.get_byte_count(), row_count * total_seconds_per_row);
        let is_partitioned =
            relation.is_partitioned_by(&get_column_indices(&keys)) && 4 * relation.get_task_count() >= task_count;
        if let Some(windows) = cell_windows.filter(|_| !is_partitioned) {
            let seconds = row_count * (total_seconds_per_row + transfer_seconds);
            let are_cells_cheaper =
                |stage_count| self.are_cells_cheaper(seconds, row_count, key_count, task_count, stage_count);
            let (is_keeping_cheaper, is_sampling_cheaper) =
                (are_cells_cheaper(1), are_cells_cheaper(SAMPLING_STAGE_COUNT));
            if let Some(router) = find_input_cells(&windows, &relation.fragments[0]).filter(|_| is_keeping_cheaper)
                && 2 * router.tree.get_cell_count() >= task_count
                && count_parts(&windows, &router.tree) <= MAX_BOUNDARY_SHARE * row_count
            {
                return self.keep_input_cells(&windows, relation, &router);
            }
            if is_sampling_cheaper {
                let fragment =
                    self.partition_by_range(vec![(relation, windows.get_sort_keys())], task_count, false)?.remove(0);
                return self.compute_across_cells(&windows, CellInput::from_exchange(fragment, key_count));
            }
        }
        let input = if is_partitioned {
            relation.fragments.remove(0)
        } else {
            let task_count = task_count.min(self.estimator.estimate_useful_task_count(&keys, child)?);
            let task_count = if keys.is_empty() { 1 } else { self.choose_elastic_width(task_count, &[&relation]) };
            self.partition_by_hash(relation, &keys, task_count, KEEP_ROWS)?
        };
        let partitioning = input.partitioning.clone();
        Ok(Fragment { partitioning, ..self.combine_fragments(node, vec![input], seconds_per_row)? }.into())
    }

    /// Computes `windows` if `child` is a table whose files let each task read its cell in place.
    fn scan_window_cells(
        &mut self,
        windows: &CellWindows<'_>,
        child: &Plan,
        seconds_per_row: f64,
    ) -> Result<Option<Relation>> {
        let child = skip_sort(child);
        let Some(source) = CellSource::detect(child)? else { return Ok(None) };
        let row_count = self.estimator.estimate_row_count(child)?;
        let task_count = self.choose_cell_count(&[&source], row_count * seconds_per_row);
        if task_count == 1 {
            return Ok(None);
        }
        let Some(PhysicalSortExpr { expr: time, options }) = windows.ordering.first() else {
            // Totals need no order, so any division of the rows serves.
            let boundary_count = windows.key_count * f64::from(task_count);
            return (source.is_row_pipeline()
                && (boundary_count <= MAX_BOUNDARY_SHARE * row_count || windows.keys.is_empty()))
            .then(|| {
                let input = self.scan_without_partitioning(child, &source.table, task_count, boundary_count)?;
                self.compute_across_cells(windows, input)
            })
            .transpose();
        };
        let key: Option<Expression> =
            choose_cell_key(&source.table, windows.keys).map(|index| Arc::clone(&windows.keys[index]));
        let columns = CellColumns { key, time: Arc::clone(time) };
        let Some(scan) = CellScan::detect_computed_time(child, &columns)? else { return Ok(None) };
        let (tree, subtrees) = build_subdivided_cells(&[&scan.extents], scan.limit_cell_count(task_count))?;
        let tree = Arc::new(tree);
        let boundary_count = count_parts(windows, &tree);
        // Bounds that all overlap say nothing about the distribution, and only times are likely to be nearly uniform.
        let is_timestamp = scan.scan_columns.time.data_type(&source.table.scan.schema())?.is_temporal();
        // A filter such as `symbol = 'X'` can keep far more rows than estimated. If it keeps few, any plan is cheap.
        let is_suitable = boundary_count <= MAX_BOUNDARY_SHARE * scan.get_row_count()
            && (is_timestamp || scan.is_clustered(&tree)?)
            && scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], SAMPLING_STAGE_COUNT)?
            && scan.select_rows_outside_cells()?.is_none();
        if !is_suitable {
            return Ok(None);
        }
        // A summary describes a whole cell.
        let pieces = if windows.has_summaries() { PieceRows::Whole } else { PieceRows::Subcells(&subtrees) };
        let input = self.scan_ordered_cells(&scan, &tree, pieces, boundary_count, options.descending)?;
        Ok(Some(declare_cells(self.compute_across_cells(windows, input)?, &tree, &columns, 0)))
    }

    /// Leaves the rows of the first fragment of `relation` in their cells, and sends the others to theirs.
    fn keep_input_cells(
        &mut self,
        windows: &CellWindows<'_>,
        mut relation: Relation,
        router: &RouteToCells,
    ) -> Result<Relation> {
        let mut rows = self.merge_fragments(relation.fragments.remove(0).into())?;
        if !relation.fragments.is_empty() {
            let late_rows = self.route_relation(relation, router)?;
            let union = UnionExec::try_new(vec![rows.plan, late_rows.plan])?;
            rows.plan = Arc::new(CoalescePartitionsExec::new(union));
        }
        let (is_reversed, part_count) = (windows.ordering[0].options.descending, count_parts(windows, &router.tree));
        let relation = self.compute_across_cells(windows, CellInput { rows, source: None, is_reversed, part_count })?;
        Ok(declare_cells(relation, &router.tree, &router.columns, router.shifts[0].first))
    }
}

fn skip_sort(plan: &Plan) -> &Plan {
    plan.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none()).map_or(plan, SortExec::input)
}

/// Returns the estimated number of pairs of a partition and a cell that has rows of it.
fn count_parts(windows: &CellWindows<'_>, tree: &CellTree) -> f64 {
    windows.key_count * tree.count_cells_per_key() + f64::from(tree.get_cell_count())
}

/// Records that the first fragment of `relation` is in the cells of `columns`, which have no null.
fn declare_cells(mut relation: Relation, tree: &Arc<CellTree>, columns: &CellColumns, shift: i64) -> Relation {
    let key_column = columns.key.as_ref().and_then(get_column_index);
    if let Some(time_column) = get_column_index(&columns.time)
        && key_column.is_some() == columns.key.is_some()
    {
        relation.fragments[0].partitioning =
            Partitioning::Cells(CellPlacement { tree: Arc::clone(tree), key_column, time_column, shift });
    }
    relation
}

/// Returns the cells of `input`, if they divide the partitions of `windows` in their order.
fn find_input_cells(windows: &CellWindows<'_>, input: &Fragment) -> Option<RouteToCells> {
    let Partitioning::Cells(cells) = &input.partitioning else { return None };
    let key = match cells.key_column {
        Some(column) => Some(windows.keys.iter().find(|key| get_column_index(key) == Some(column)).cloned()?),
        None => None,
    };
    let time = Arc::clone(&windows.ordering[0].expr);
    let (base_time, own_shift) = split_shift(&time, &input.plan.schema());
    (get_column_index(&base_time) == Some(cells.time_column)).then(|| RouteToCells {
        tree: Arc::clone(&cells.tree),
        columns: CellColumns { key, time },
        shifts: vec![ShiftRange::from_shift(cells.shift - own_shift)],
    })
}
