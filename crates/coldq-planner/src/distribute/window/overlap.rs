//! Computes `RANGE` frames in one stage: each cell also reads the rows that its frames reach, and then drops them.
//!
//! Deferring the rows at the edges instead would send most rows of a frequent key to one task, once a frame is about as
//! long as a cell.

use coldq_fragment::Operator;
use coldq_operators::cells::{CellTree, RouteToCells, SelectCell, ShiftRange};
use coldq_operators::window::FrameExtent;
use coldq_protocol::cost::MAX_WORKER_COUNT;
use datafusion::error::Result;

use super::across_cells::CellWindows;
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, PieceRows, divide_routed_cells};
use crate::distribute::relation::Fragment;

/// Reading this share of a cell twice takes less time than a second stage.
const CHEAP_OVERLAP: f64 = 0.25;
/// A longer overlap may be this share of all cells. A frequent key would give one task four times as many rows.
const MAX_OVERLAP_SHARE: f64 = 0.025;
/// A task that gets summaries of the cells within its frames reads about this many other cells.
const MAX_UNSUMMARIZED_OVERLAP: f64 = 2.0;
/// Three such cells, and the frames of their rows, take about a third of a worker's memory pool.
const LONG_FRAME_CELL_ROW_COUNT: f64 = 600e3;
/// Up to this many scanned rows are assumed to pass a filter such as `symbol = 'X'`, whose estimate may be far too low.
const MAX_ASSUMED_ROW_COUNT: f64 = 200e6;

impl CellWindows<'_> {
    /// Returns the shifts under which a row is in the cells that need it, if all frames are ranges.
    pub(super) fn find_shifts(&self) -> Option<ShiftRange> {
        // Shifts below 2^61 can be added to the scan's own without overflow.
        let is_range = |extent: &FrameExtent| {
            extent.row_counts == [0, 0] && extent.distances.iter().all(|&distance| distance < 1 << 61)
        };
        let [before, after] = self.merge_extents().filter(is_range).filter(|_| !self.has_summaries())?.distances;
        let (earlier, later) = if self.ordering[0].options.descending { (after, before) } else { (before, after) };
        Some(ShiftRange { first: -(later as i64), last: earlier as i64 })
    }
}

/// True if each cell reads at most `max_overlap` times its own rows from other cells.
fn is_overlap_within(scan: &CellScan, tree: &CellTree, shifts: ShiftRange, max_overlap: f64) -> Result<bool> {
    // The second test notices frames that reach into other days.
    let is_short = scan.count_cells_in_span(tree.count_max_cells_per_key(), shifts.last.abs_diff(shifts.first))
        <= max_overlap
        && scan.count_opened_splits(tree, shifts)? as f64
            <= (1.0 + max_overlap) * scan.count_opened_splits(tree, ShiftRange::NONE)? as f64;
    Ok(is_short)
}

impl Distributor {
    /// Returns the least number of cells with which the tasks hold their frames in memory, if `tree` has too few.
    pub(super) fn count_cells_for_frames(
        &mut self,
        windows: &CellWindows<'_>,
        scan: &CellScan,
        tree: &CellTree,
    ) -> Result<Option<u32>> {
        let Some(shifts) = windows.find_shifts() else { return Ok(None) };
        let row_count =
            self.estimator.estimate_row_count(&scan.source.plan)?.max(scan.get_row_count().min(MAX_ASSUMED_ROW_COUNT));
        // Each cell reads the summaries of the others, so their total size grows with the square of the cell count.
        let max_cell_count = self.cost_model.max_task_count.min(MAX_WORKER_COUNT);
        let cell_count = scan.limit_cell_count(((row_count / LONG_FRAME_CELL_ROW_COUNT) as u32).min(max_cell_count));
        Ok((cell_count > tree.get_cell_count() && !is_overlap_within(scan, tree, shifts, 1.0)?).then_some(cell_count))
    }

    /// `router` has the shifts from [`CellWindows::find_shifts`]. Returns `None` if the frames are too long.
    pub(super) fn compute_range_frames(
        &mut self,
        windows: &CellWindows<'_>,
        scan: &CellScan,
        router: &RouteToCells,
        subtrees: &[CellTree],
    ) -> Result<Option<Fragment>> {
        let max_overlap = CHEAP_OVERLAP.max(MAX_OVERLAP_SHARE * f64::from(router.tree.get_cell_count()));
        if !is_overlap_within(scan, &router.tree, router.shifts[0], max_overlap.min(MAX_UNSUMMARIZED_OVERLAP))?
            && let Some(rows) = self.compute_long_frames(windows, scan, router)?
        {
            return Ok(Some(rows));
        }
        let is_short = is_overlap_within(scan, &router.tree, router.shifts[0], max_overlap)?;
        is_short.then(|| self.compute_in_overlapping_cells(windows, scan, router, subtrees)).transpose()
    }

    fn compute_in_overlapping_cells(
        &mut self,
        windows: &CellWindows<'_>,
        scan: &CellScan,
        router: &RouteToCells,
        subtrees: &[CellTree],
    ) -> Result<Fragment> {
        let rows = self.scan_cells(scan, &router.tree, &router.shifts, PieceRows::Subcells(subtrees))?;
        let mut rows = windows.append_local_windows(rows)?;
        let owner = RouteToCells { shifts: vec![ShiftRange::NONE], ..router.clone() };
        let predicates = owner.tree.build_predicates(&owner.columns, &owner.shifts, &rows.plan.schema())?;
        let plan = SelectCell(predicates.into()).into_plan(vec![rows.plan])?;
        rows.plan = divide_routed_cells(&owner, subtrees).into_plan(vec![plan])?;
        let length = router.shifts[0].last.abs_diff(router.shifts[0].first);
        let overlap = scan.count_cells_in_span(router.tree.count_cells_per_key(), length);
        // Every piece would read the whole overlap again.
        Ok(Fragment {
            work_seconds: rows.work_seconds * (1.0 + overlap),
            is_splittable: overlap <= CHEAP_OVERLAP,
            ..rows
        })
    }
}
