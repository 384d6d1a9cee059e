//! Computes window functions when a partition may span several cells.
//!
//! | Frame | Method |
//! |---|---|
//! | Bounded: `lag`, `lead`, `ROWS` and `RANGE` offsets | rows near a cell's edge are computed again in a second stage |
//! | From the start: ranks, and any function with a small state | the cell starts from the merged states of the earlier cells |
//! | To the end: `sum`, `count`, `min`, `max`, `first_value`, `last_value` | the cell's result is combined with the other cells' |

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::cells::{CellTree, ShiftRange};
use coldq_operators::window::{FrameExtent, ReadBoundaryRows, SplitBoundaryRows};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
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
/// The columns that [`ReadBoundaryRows`] appends, and also a [`SplitBoundaryRows`] that numbers its rows.
pub(super) const MARKER_COLUMN_COUNT: usize = 2;

#[derive(Clone)]
pub(super) enum Method {
    Bounded(FrameExtent),
    Summarized(Summary),
}

/// The functions of one ordered window node, which all have a [`Method`].
#[derive(Clone)]
pub(super) struct CellWindows<'a> {
    pub node: &'a Plan,
    pub keys: &'a [Expression],
    pub ordering: &'a [PhysicalSortExpr],
    /// The order of peers. Only [`super::ranges`] divides those.
    pub tie_breakers: Vec<PhysicalSortExpr>,
    pub functions: Vec<(&'a Arc<dyn WindowExpr>, Method)>,
    /// The estimated number of partitions.
    pub key_count: f64,
    /// True if a window above can continue in the same tasks, given the columns that [`super::chain`] describes.
    pub should_number_rows: bool,
    /// True if the last of `keys` is a label of [`super::ranges`], which divides a partition into consecutive parts.
    pub has_label_key: bool,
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
            should_number_rows: false,
            has_label_key: false,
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
pub(crate) fn append_windows(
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

        let time = Arc::clone(&windows.ordering[0].expr);
        let splitter = SplitBoundaryRows::new(windows.keys.to_vec(), time, extent, windows.should_number_rows);
        let side = self.split_boundary_rows(&mut cells, splitter, extent, input.part_count)?;
        let side = finish_rows(side, MARKER_COLUMN_COUNT)?;
        let cells = finish_rows(cells, if windows.should_number_rows { MARKER_COLUMN_COUNT } else { 0 })?;
        let stale_columns = input_column_count..windows.node.schema().fields().len();
        Ok(Relation { fragments: vec![cells, self.recompute_deferred_rows(windows, side.into(), stale_columns)?] })
    }

    /// Removes the deferred rows from `cells`, and returns the side output of `splitter`.
    pub(super) fn split_boundary_rows(
        &mut self,
        cells: &mut Fragment,
        splitter: SplitBoundaryRows,
        extent: FrameExtent,
        part_count: f64,
    ) -> Result<Fragment> {
        cells.plan = splitter.into_plan(vec![Arc::clone(&cells.plan)])?;
        let side_plan = ReadBoundaryRows.into_plan(vec![Arc::clone(&cells.plan)])?;
        let frame_row_count = extent.row_counts.iter().sum::<u64>() as f64
            + if extent.distances == [0, 0] { 0.0 } else { RANGE_FRAME_ROW_COUNT };
        let side_row_count = (2.0 * frame_row_count * part_count).min(cells.row_count);
        Ok(self.stages.create_side_output(cells, side_plan, side_row_count))
    }

    /// `boundary_rows` has the window node's input columns, then `stale_columns`, and then the two that [`ReadBoundaryRows`]
    /// appends. Those are the cells' results, and may be empty if all functions are bounded.
    pub(super) fn recompute_deferred_rows(
        &mut self,
        windows: &CellWindows<'_>,
        boundary_rows: Relation,
        stale_columns: Range<usize>,
    ) -> Result<Fragment> {
        let seconds_per_row = estimate_seconds_per_row(windows.functions.len());
        let seconds = boundary_rows.get_row_count() * seconds_per_row;
        let task_count = self.cost_model.choose_consumer_count(boundary_rows.get_byte_count(), seconds);
        let task_count = self.choose_elastic_width(task_count, &[&boundary_rows]).min(windows.key_count as u32).max(1);
        let rows = self.partition_by_hash(boundary_rows, windows.keys, task_count, KEEP_ROWS)?;

        let schema = rows.plan.schema();
        let [row_number, is_deferred] = [0, 1].map(|offset| create_column(&schema, stale_columns.end + offset));
        let sort_keys =
            [windows.get_sort_keys(), vec![PhysicalSortExpr::new_default(Arc::clone(&row_number))]].concat();
        let plan = append_windows(Arc::clone(&rows.plan), sort_keys, windows.select_windows(Method::is_bounded))?;
        let mut columns = list_columns(&plan.schema());
        let mut recomputed_columns = columns.split_off(schema.fields().len()).into_iter();
        columns.truncate(stale_columns.start);
        for (index, (_, method)) in (stale_columns.start..).zip(&windows.functions) {
            columns.extend(if method.is_bounded() {
                recomputed_columns.next()
            } else {
                Some(create_column(&schema, index))
            });
        }
        let plan =
            project_results(windows, Arc::new(FilterExec::try_new(is_deferred, plan)?), columns, [&row_number; 2])?;
        Ok(rows.extend(plan, 0.5, seconds_per_row, &Vec::from_iter((0..stale_columns.start).map(Some))))
    }
}

/// Returns `columns` of `rows` as those of the window node, and then `numbers` if it should number its rows.
pub(super) fn project_results(
    windows: &CellWindows<'_>,
    rows: Plan,
    mut columns: Vec<Expression>,
    numbers: [&Expression; MARKER_COLUMN_COUNT],
) -> Result<Plan> {
    let mut fields = windows.node.schema().fields().to_vec();
    for (name, number) in
        ["cell_row_number", "part_number"].into_iter().zip(numbers).filter(|_| windows.should_number_rows)
    {
        fields.push(Arc::new(Field::new(name, DataType::UInt64, false)));
        columns.push(Arc::clone(number));
    }
    project_columns(rows, &columns, &Schema::new(fields))
}
