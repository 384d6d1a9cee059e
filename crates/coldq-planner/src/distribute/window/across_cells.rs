//! Computes window functions when a partition may span several cells.
//!
//! | Frame | Method |
//! |---|---|
//! | Bounded: `lag`, `lead`, `ROWS` and `RANGE` offsets | rows near a cell's edge are computed again in a second stage |
//! | From the start: ranks, and any function with a small state | the cell starts from the merged states of the earlier cells |
//! | To the end: `sum`, `count`, `min`, `max`, `first_value`, `last_value` | the cell's result is combined with the other cells' |

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::cells::{CellTree, ShiftRange};
use coldq_operators::window::{FrameExtent, ReadBoundaryRows, SplitBoundaryRows};
use datafusion::error::Result;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{InputOrderMode, WindowExpr};

use super::estimate_seconds_per_row;
use super::summary::{Summary, attach_summaries, combine_with_summaries};
use crate::columns::create_column;
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, PieceRows};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sort::{add_sort, find_window_sort};
use crate::row_pipeline::{ScanSource, list_columns, project_columns};

/// The assumed number of rows in a `RANGE` frame.
const RANGE_FRAME_ROW_COUNT: f64 = 100.0;

pub(super) enum Method {
    Bounded(FrameExtent),
    Summarized(Summary),
}

/// The functions of one ordered window node, which all have a [`Method`].
pub(super) struct CellWindows<'a> {
    pub node: &'a Plan,
    pub keys: &'a [Expression],
    pub ordering: &'a [PhysicalSortExpr],
    /// The order of peers. Cells do not divide those.
    pub tie_breakers: Vec<PhysicalSortExpr>,
    pub functions: Vec<(&'a Arc<dyn WindowExpr>, Method)>,
    /// The estimated number of partitions.
    pub key_count: f64,
}

impl<'a> CellWindows<'a> {
    pub fn classify(node: &'a Plan, windows: &'a [Arc<dyn WindowExpr>], key_count: f64) -> Option<Self> {
        let (keys, ordering, schema) = (windows[0].partition_by(), windows[0].order_by(), node.children()[0].schema());
        let classify_window = |window: &'a Arc<dyn WindowExpr>| {
            let method = match FrameExtent::find(window.as_ref(), &schema) {
                Some(extent) => Method::Bounded(extent),
                None => Method::Summarized(Summary::find(window.as_ref())?),
            };
            // Rows at the edges are evaluated twice.
            let expressions = window
                .expressions()
                .into_iter()
                .chain(keys.iter().cloned())
                .chain(ordering.iter().map(|key| Arc::clone(&key.expr)));
            let is_repeatable = !expressions.into_iter().any(|expression| is_volatile(&expression));
            (window.partition_by() == keys && window.order_by() == ordering && is_repeatable && !ordering.is_empty())
                .then_some((window, method))
        };
        let is_tie_breaker = |key: &PhysicalSortExpr| !keys.contains(&key.expr) && !ordering.contains(key);
        Some(Self {
            node,
            keys,
            ordering,
            tie_breakers: find_window_sort(node)
                .into_iter()
                .flat_map(|sort| sort.expr().clone())
                .filter(is_tie_breaker)
                .collect(),
            functions: windows.iter().map(classify_window).collect::<Option<_>>()?,
            key_count,
        })
    }

    pub fn get_sort_keys(&self) -> Vec<PhysicalSortExpr> {
        let keys = self.keys.iter().map(|key| PhysicalSortExpr::new(Arc::clone(key), Default::default()).nulls_last());
        keys.chain(self.ordering.iter().cloned()).collect()
    }

    pub fn has_summaries(&self) -> bool {
        self.functions.iter().any(|(_, method)| !method.is_bounded())
    }

    /// Returns how far the bounded frames reach, if there are any.
    pub fn merge_extents(&self) -> Option<FrameExtent> {
        let get_extent =
            |(_, method): &(_, Method)| if let Method::Bounded(extent) = method { Some(*extent) } else { None };
        self.functions.iter().filter_map(get_extent).reduce(FrameExtent::merge_extents)
    }

    /// Sorts each task of `rows`, and appends the functions that it evaluates on its own rows.
    pub fn append_local_windows(&self, rows: Fragment) -> Result<Fragment> {
        let windows = self.select_windows(Method::is_local);
        let seconds_per_row = estimate_seconds_per_row(windows.len());
        let plan = append_windows(
            Arc::clone(&rows.plan),
            [self.get_sort_keys(), self.tie_breakers.clone()].concat(),
            windows,
        )?;
        Ok(rows.extend_in_place(plan, 1.0, seconds_per_row))
    }

    fn select_windows(&self, is_selected: fn(&Method) -> bool) -> Vec<Arc<dyn WindowExpr>> {
        self.functions.iter().filter(|(_, method)| is_selected(method)).map(|&(window, _)| Arc::clone(window)).collect()
    }
}

impl Method {
    /// True if the cell evaluates the function on its own rows.
    pub fn is_local(&self) -> bool {
        !matches!(self, Self::Summarized(summary) if summary.is_total())
    }

    fn is_bounded(&self) -> bool {
        matches!(self, Self::Bounded(_))
    }
}

/// Tasks that each have a contiguous part of every partition, and give the same rows whenever they run.
pub(super) struct CellInput {
    pub rows: Fragment,
    /// The scan that `rows` projects, if any.
    pub source: Option<ScanSource>,
    /// True if a partition's later rows are in earlier tasks.
    pub is_reversed: bool,
    /// The estimated number of pairs of a partition and a cell that has rows of it.
    pub part_count: f64,
}

impl CellInput {
    pub fn from_exchange(rows: Fragment, key_count: f64) -> Self {
        Self { part_count: key_count + f64::from(rows.task_count), rows, source: None, is_reversed: false }
    }
}

/// Sorts `input` by `sort_keys` and appends `windows`.
pub(super) fn append_windows(
    input: Plan,
    sort_keys: Vec<PhysicalSortExpr>,
    windows: Vec<Arc<dyn WindowExpr>>,
) -> Result<Plan> {
    let Some(ordering) = LexOrdering::new(sort_keys).filter(|_| !windows.is_empty()) else { return Ok(input) };
    let input = add_sort(input, ordering)?;
    Ok(match windows.iter().all(|window| window.uses_bounded_memory()) {
        true => Arc::new(BoundedWindowAggExec::try_new(windows, input, InputOrderMode::Sorted, false)?),
        false => Arc::new(WindowAggExec::try_new(windows, input, false)?),
    })
}

impl Distributor {
    pub(super) fn scan_ordered_cells(
        &mut self,
        scan: &CellScan,
        tree: &CellTree,
        piece_rows: PieceRows<'_>,
        part_count: f64,
        is_reversed: bool,
    ) -> Result<CellInput> {
        let rows = self.scan_cells(scan, tree, &[ShiftRange::NONE], piece_rows)?;
        let rows = Fragment { is_splittable: matches!(piece_rows, PieceRows::Subcells(_)), ..rows };
        Ok(CellInput { source: ScanSource::detect(&rows.plan)?, rows, is_reversed, part_count })
    }

    pub(super) fn compute_across_cells(&mut self, windows: &CellWindows<'_>, input: CellInput) -> Result<Relation> {
        let summaries = self.summarize_cells(windows, &input)?;
        let input_column_count = input.rows.plan.schema().fields().len();
        let mut cells = windows.append_local_windows(input.rows)?;
        if let Some(summaries) = &summaries {
            let plan = attach_summaries(windows, Arc::clone(&cells.plan), summaries)?;
            cells = cells.extend_in_place(plan, 1.0, 0.0);
        }
        let finish_rows = |rows: Fragment, extra_count: usize| {
            let plan = combine_with_summaries(windows, Arc::clone(&rows.plan), extra_count)?;
            Result::<_>::Ok(rows.extend_in_place(plan, 1.0, 0.0))
        };
        let Some(extent) = windows.merge_extents() else {
            return Ok(finish_rows(cells, 0)?.into());
        };

        let splitter = SplitBoundaryRows::new(windows.keys.to_vec(), Arc::clone(&windows.ordering[0].expr), extent);
        cells.plan = splitter.into_plan(vec![cells.plan])?;
        let side_plan = ReadBoundaryRows.into_plan(vec![Arc::clone(&cells.plan)])?;
        let frame_row_count = extent.row_counts.iter().sum::<u64>() as f64
            + if extent.distances == [0, 0] { 0.0 } else { RANGE_FRAME_ROW_COUNT };
        let side_row_count = (2.0 * frame_row_count * input.part_count).min(cells.row_count);
        let marker_count = side_plan.schema().fields().len() - cells.plan.schema().fields().len();
        let side = finish_rows(self.stages.create_side_output(&mut cells, side_plan, side_row_count), marker_count)?;

        let seconds_per_row = estimate_seconds_per_row(windows.functions.len());
        let task_count = self.cost_model.choose_consumer_count(side.byte_count, side.row_count * seconds_per_row);
        let side = Relation::from(side);
        let task_count = self.choose_elastic_width(task_count, &[&side]).min(windows.key_count as u32).max(1);
        let side = self.partition_by_hash(side, windows.keys, task_count, KEEP_ROWS)?;
        let plan = recompute_deferred_rows(windows, Arc::clone(&side.plan), input_column_count)?;
        Ok(Relation { fragments: vec![finish_rows(cells, 0)?, side.extend_in_place(plan, 0.5, seconds_per_row)] })
    }
}

/// `boundary_rows` has the window node's columns, then the two that [`ReadBoundaryRows`] appends.
fn recompute_deferred_rows(windows: &CellWindows<'_>, boundary_rows: Plan, input_column_count: usize) -> Result<Plan> {
    let (schema, output_schema) = (boundary_rows.schema(), windows.node.schema());
    let output_column_count = output_schema.fields().len();
    let mut sort_keys = windows.get_sort_keys();
    sort_keys.push(PhysicalSortExpr::new_default(create_column(&schema, output_column_count)));
    let plan = append_windows(boundary_rows, sort_keys, windows.select_windows(Method::is_bounded))?;

    let mut columns = list_columns(&plan.schema());
    let recomputed_columns = columns.split_off(schema.fields().len());
    columns.truncate(output_column_count);
    let stale_columns =
        columns[input_column_count..].iter_mut().zip(&windows.functions).filter(|(_, (_, method))| method.is_bounded());
    stale_columns.zip(recomputed_columns).for_each(|((column, _), recomputed)| *column = recomputed);
    let deferred_rows = FilterExec::try_new(create_column(&schema, output_column_count + 1), plan)?;
    project_columns(Arc::new(deferred_rows), &columns, &output_schema)
}
