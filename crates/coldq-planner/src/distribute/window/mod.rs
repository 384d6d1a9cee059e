//! Distributes window functions: over cells that may divide a partition, as a join with totals, or by hash of the keys.

mod across_cells;
mod chain;
mod long_frames;
mod overlap;
mod ranges;
mod small_inputs;
mod summary;
mod superseded_rows;
mod top_rows;
mod totals;
mod union_input;

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, replace_children};
use coldq_operators::cells::{CellColumns, CellTree, RouteToCells, ShiftRange};
use coldq_operators::window::{KeepTopRows, get_window_expressions};
use datafusion::error::Result;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::is_null;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;

pub(crate) use self::across_cells::append_windows;
use self::across_cells::{CellInput, CellWindows};
use self::chain::LowerWindow;
pub(crate) use self::top_rows::rewrite_rank_filters;
use self::totals::{TOTALS_STAGE_COUNT, Totals};
use crate::columns::get_column_indices;
use crate::cost::{estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cell_aggregate::Groups;
use crate::distribute::cells::{
    CellScan, CellSource, MAX_ROWS_PER_GROUP, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key,
    estimate_key_share, replace_descendant,
};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::preferred_keys::PreferredKeys;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sort::{add_required_sorts, find_window_sort};
use crate::distribute::{Distributor, RequiredProperties};

/// Cells exchange a few rows for each partition that they divide, so partitions must have many more rows than that.
const MAX_BOUNDARY_SHARE: f64 = 0.5;
/// A window's sort groups the rows by key, and then mostly merges runs.
const PARTITION_SORT_SECONDS_PER_ROW: f64 = 80e-9;
const FUNCTION_SECONDS_PER_ROW: f64 = 40e-9;

/// A window node with the estimates that every strategy uses.
struct Window<'a> {
    node: &'a Plan,
    /// The partition keys that all its functions share.
    keys: Vec<Expression>,
    key_count: f64,
    /// The time for a row in the node, and then in the later operators of its task.
    own_seconds_per_row: f64,
    seconds_per_row: f64,
    cell_windows: Option<CellWindows<'a>>,
    totals: Option<Totals<'a>>,
    /// Those of the node's parent.
    preferred_keys: PreferredKeys,
    sort_prefix: [Option<usize>; 4],
}

impl Distributor {
    pub fn distribute_window(&mut self, node: &Plan, required: RequiredProperties) -> Result<Relation> {
        self.distribute_numbered_window(node, required, false)
    }

    /// With `should_number_rows`, the result has the further columns of [`chain`] if it has deferred rows.
    #[recursive::recursive]
    fn distribute_numbered_window(
        &mut self,
        node: &Plan,
        required: RequiredProperties,
        should_number_rows: bool,
    ) -> Result<Relation> {
        let mut window = self.describe_window(node, required)?;
        window.cell_windows.iter_mut().for_each(|windows| windows.should_number_rows = should_number_rows);
        if let Some(totals) = &window.totals
            && let Some(relation) = self.join_scanned_totals(totals, required)?
        {
            return Ok(relation);
        }
        if window.cell_windows.is_some()
            && let Some(sort) = find_window_sort(node)
            && let Some(input) = self.broadcast_small_inputs(sort.input(), window.seconds_per_row)?
        {
            let sort = replace_children(node.children()[0], vec![input])?;
            return self.distribute_numbered_window(&replace_children(node, vec![sort])?, required, should_number_rows);
        }
        if let Some(relation) = self.scan_whole_partitions(&window)? {
            return Ok(relation);
        }
        if let Some(windows) = &window.cell_windows
            && let Some(relation) = self.scan_window_cells(windows, window.seconds_per_row, required)?
        {
            return Ok(relation);
        }
        self.distribute_window_input(&window)
    }

    fn describe_window<'a>(&mut self, node: &'a Plan, required: RequiredProperties) -> Result<Window<'a>> {
        let windows = get_window_expressions(node).expect("the caller checked the type");
        let mut keys = windows[0].partition_by().to_vec();
        keys.retain(|key| !is_volatile(key) && windows.iter().all(|window| window.partition_by().contains(key)));
        let key_count = self.estimator.estimate_distinct_count(&keys, node.children()[0])?;
        let own_seconds_per_row = estimate_seconds_per_row(windows.len());
        Ok(Window {
            node,
            keys,
            key_count,
            own_seconds_per_row,
            seconds_per_row: own_seconds_per_row + required.seconds_per_row,
            cell_windows: CellWindows::classify(node, windows, key_count),
            totals: Totals::detect(node, windows, key_count),
            preferred_keys: required.preferred_keys,
            sort_prefix: required.sort_prefix,
        })
    }

    /// Computes `window` in cells that divide no partition, as for `PARTITION BY symbol, ts`.
    fn scan_whole_partitions(&mut self, window: &Window<'_>) -> Result<Option<Relation>> {
        let child = skip_sort(window.node.children()[0]);
        let input = if KeepTopRows::find_in(child).is_some() { child.children()[0] } else { child };
        let Some(source) = CellSource::detect(input)? else { return Ok(None) };
        let row_count = self.estimator.estimate_row_count(input)?;
        let task_count = self.choose_cell_count(&[&source], row_count * window.seconds_per_row);
        // Few top rows are cheap to exchange.
        if task_count == 1 || self.estimator.estimate_row_count(child)? * f64::from(task_count) < row_count {
            return Ok(None);
        }
        let groups = Groups {
            input,
            keys: &window.keys,
            has_small_groups: window.key_count * MAX_ROWS_PER_GROUP >= row_count,
            allows_key_ranges: window.cell_windows.is_none(),
        };
        let Some(rows) = self.scan_whole_groups(groups, &source, task_count)? else { return Ok(None) };
        let plan = replace_descendant(child, input, Arc::clone(&rows.plan))?;
        let plan = replace_children(window.node, add_required_sorts(window.node, vec![plan])?)?;
        let row_fraction = self.estimator.estimate_row_fraction(child, input)?;
        Ok(Some(rows.extend_in_place(plan, row_fraction, window.own_seconds_per_row).into()))
    }

    /// Computes `window` above an input that is distributed in its own way.
    fn distribute_window_input(&mut self, window: &Window<'_>) -> Result<Relation> {
        let &Window { node, ref keys, key_count, seconds_per_row, .. } = window;
        let child = node.children()[0];
        if keys.is_empty() && window.cell_windows.is_none() && window.totals.is_none() {
            // A window without ORDER BY follows the order of an ordered subquery.
            return self.run_in_one_task(node);
        }
        let transfer_seconds = estimate_transfer_seconds(estimate_row_bytes(&child.schema()));
        let preferred_keys = self.choose_preferred_keys(keys, window.preferred_keys, child)?;
        let required = RequiredProperties { preferred_keys, ..RequiredProperties::unordered(transfer_seconds) };
        let mut relation = match self.distribute_lower_window(window, preferred_keys)? {
            LowerWindow::Continued(relation) => return Ok(relation),
            LowerWindow::Finished(relation) => relation,
            LowerWindow::Unsuitable => self.distribute(child, required)?,
        };
        let row_count = relation.get_row_count();
        let task_count = self.cost_model.choose_consumer_count(relation.get_byte_count(), row_count * seconds_per_row);
        let is_partitioned =
            relation.is_partitioned_by(&get_column_indices(keys)) && 4 * relation.get_task_count() >= task_count;
        let seconds = row_count * (seconds_per_row + transfer_seconds);
        let max_partition_row_count = match KeepTopRows::find_in(skip_sort(child)) {
            Some(operator) => operator.rank_limit as f64 * f64::from(relation.get_task_count()),
            None => self.estimator.estimate_max_rows_per_key(keys, child)?,
        };
        let key_share = estimate_key_share(row_count, key_count);
        let bounded_share = key_share.min(max_partition_row_count / row_count.max(1.0));
        // Rows that stay in their cells also save the exchange, so that choice ignores the bound.
        let [should_keep_cells, should_join_totals, should_sample] =
            [(1, key_share), (TOTALS_STAGE_COUNT, bounded_share), (SAMPLING_STAGE_COUNT, bounded_share)].map(
                |(stage_count, key_share)| {
                    !is_partitioned && self.are_cells_cheaper(seconds, key_share, task_count, stage_count)
                },
            );
        if let Some(totals) = window.totals.as_ref().filter(|_| should_join_totals)
            && totals.can_broadcast(row_count, relation.get_task_count())
        {
            return self.join_committed_totals(totals, relation);
        }
        if let Some(windows) = &window.cell_windows {
            if let Some(router) =
                relation.fragments[0].find_cells(keys, &windows.ordering[0].expr).filter(|_| should_keep_cells)
                && 2 * router.tree.get_cell_count() >= task_count
                && count_parts(windows, &router.tree) <= MAX_BOUNDARY_SHARE * row_count
            {
                return self.keep_input_cells(windows, relation, &router);
            }
            if should_sample {
                return self.compute_in_ranges(windows, relation, task_count, &window.sort_prefix);
            }
        }
        let input = if is_partitioned {
            relation.fragments.remove(0)
        } else {
            let task_count = task_count.min(self.estimator.estimate_useful_task_count(keys, child)?);
            let task_count = if keys.is_empty() { 1 } else { self.choose_elastic_width(task_count, &[&relation]) };
            self.partition_by_hash(relation, keys, task_count, KEEP_ROWS)?
        };
        let (partitioning, order) = (input.partitioning.clone(), input.order.clone());
        Ok(Fragment { partitioning, order, ..self.combine_fragments(node, vec![input], window.own_seconds_per_row)? }
            .into())
    }

    /// Computes `windows` if their input is a table whose files let each task read its cell in place.
    fn scan_window_cells(
        &mut self,
        windows: &CellWindows<'_>,
        seconds_per_row: f64,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let child = skip_sort(windows.node.children()[0]);
        let Some(source) = CellSource::detect(child)? else { return self.scan_union_cells(windows, seconds_per_row) };
        let row_count = self.estimator.estimate_row_count(child)?;
        let task_count = self.choose_cell_count(&[&source], row_count * seconds_per_row);
        if task_count == 1 {
            return Ok(None);
        }
        let PhysicalSortExpr { expr: time, options } = &windows.ordering[0];
        let key: Option<Expression> =
            choose_cell_key(&source.table, windows.keys).map(|index| Arc::clone(&windows.keys[index]));
        let columns = CellColumns { key, time: Arc::clone(time) };
        let Some(scan) = CellScan::detect_computed_time(child, &columns)? else { return Ok(None) };
        if scan.is_scattered(task_count)? {
            return Ok(None);
        }
        let (mut tree, mut subtrees) = build_subdivided_cells(&[&scan.extents], scan.limit_cell_count(task_count))?;
        if let Some(cell_count) = self.count_cells_for_frames(windows, &scan, &tree)? {
            (tree, subtrees) = build_subdivided_cells(&[&scan.extents], cell_count)?;
        }
        let tree = Arc::new(tree);
        let boundary_count = count_parts(windows, &tree);
        // Bounds that all overlap say nothing about the distribution, and only times are likely to be nearly uniform.
        let is_timestamp = scan.scan_columns.time.data_type(&source.table.scan.schema())?.is_temporal();
        // A filter such as `symbol = 'X'` can keep far more rows than estimated. If it keeps few, any plan is cheap.
        let is_suitable = boundary_count <= MAX_BOUNDARY_SHARE * scan.get_row_count()
            && (is_timestamp || scan.is_clustered(&tree)?)
            && scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], SAMPLING_STAGE_COUNT)?
            && source.table.scan.with_filter(&is_null(Arc::clone(&scan.scan_columns.time))?)?.get_splits().is_empty();
        if !is_suitable {
            return Ok(None);
        }
        let outside_rows = scan.select_rows_outside_cells()?;
        let should_number_rows = windows.should_number_rows && outside_rows.is_none();
        let windows = &CellWindows { should_number_rows, ..windows.clone() };
        let create_router =
            |shifts| RouteToCells { tree: Arc::clone(&tree), columns: columns.clone(), shifts: vec![shifts] };
        let mut relation = if let Some(router) = windows.find_shifts().map(create_router)
            && let Some(rows) = self.compute_range_frames(windows, &scan, &router, &subtrees)?
        {
            rows.into()
        } else {
            // A summary describes a whole cell.
            let pieces = if windows.has_summaries() { PieceRows::Whole } else { PieceRows::Subcells(&subtrees) };
            let input = self.scan_ordered_cells(&scan, &tree, pieces, boundary_count, options.descending)?;
            self.compute_across_cells(windows, input)?
        };
        if let Some(rows) = outside_rows {
            // Their key is NULL, so they share no partition with a row of a cell.
            let node = replace_descendant(windows.node, child, source.replace_scan(Arc::new(rows))?)?;
            let window = self.describe_window(&node, required)?;
            relation.fragments.extend(self.distribute_window_input(&window)?.fragments);
        } else {
            relation.fragments[0].declare_cells(scan.describe_placement(&tree, &columns));
        }
        Ok(Some(relation))
    }

    /// Computes `windows` in the cells of the first fragment of `relation`, which `router` describes.
    fn keep_input_cells(
        &mut self,
        windows: &CellWindows<'_>,
        relation: Relation,
        router: &RouteToCells,
    ) -> Result<Relation> {
        let placement = relation.fragments[0].partitioning.get_cells().cloned();
        let rows = self.complete_cells(relation, router, windows.has_summaries())?;
        let (is_reversed, part_count) = (windows.ordering[0].options.descending, count_parts(windows, &router.tree));
        let mut relation =
            self.compute_across_cells(windows, CellInput { rows, source: None, is_reversed, part_count })?;
        relation.fragments[0].declare_cells(placement);
        Ok(relation)
    }
}

fn estimate_seconds_per_row(function_count: usize) -> f64 {
    PARTITION_SORT_SECONDS_PER_ROW + FUNCTION_SECONDS_PER_ROW * function_count as f64
}

fn name_columns(columns: impl IntoIterator<Item = Expression>, prefix: &str) -> Vec<(Expression, String)> {
    columns.into_iter().enumerate().map(|(index, column)| (column, format!("{prefix}_{index}"))).collect()
}

fn skip_sort(plan: &Plan) -> &Plan {
    plan.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none()).map_or(plan, SortExec::input)
}

/// Returns the estimated number of pairs of a partition and a cell that has rows of it.
fn count_parts(windows: &CellWindows<'_>, tree: &CellTree) -> f64 {
    windows.key_count * tree.count_cells_per_key() + f64::from(tree.get_cell_count())
}
