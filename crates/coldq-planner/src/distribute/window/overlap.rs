//! Computes `RANGE` frames in one stage: each cell also reads the rows that its frames reach, and then drops them.
//!
//! Deferring the rows at the edges instead would send most rows of a frequent key to one task, once a frame is about as
//! long as a cell.

use coldq_fragment::Operator;
use coldq_operators::cells::{CellTree, RouteToCells, SelectCell, ShiftRange};
use coldq_operators::window::FrameExtent;
use datafusion::error::Result;

use super::across_cells::CellWindows;
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, PieceRows, divide_routed_cells};
use crate::distribute::relation::Fragment;

/// Reading this share of a cell twice takes less time than a second stage.
const CHEAP_OVERLAP: f64 = 0.25;
/// A longer overlap may be this share of all cells. A frequent key would give one task four times as many rows.
const MAX_OVERLAP_SHARE: f64 = 0.025;

impl CellWindows<'_> {
    /// Returns the shifts under which a row is in the cells that need it, if all frames are short enough ranges.
    pub(super) fn find_overlap(&self, scan: &CellScan, tree: &CellTree) -> Result<Option<ShiftRange>> {
        // Shifts below 2^61 can be added to the scan's own without overflow.
        let is_range = |extent: &FrameExtent| {
            extent.row_counts == [0, 0] && extent.distances.iter().all(|&distance| distance < 1 << 61)
        };
        let Some(FrameExtent { distances: [before, after], .. }) =
            self.merge_extents().filter(is_range).filter(|_| !self.has_summaries())
        else {
            return Ok(None);
        };
        let (earlier, later) = if self.ordering[0].options.descending { (after, before) } else { (before, after) };
        let shifts = ShiftRange { first: -(later as i64), last: earlier as i64 };
        let max_overlap = CHEAP_OVERLAP.max(MAX_OVERLAP_SHARE * f64::from(tree.get_cell_count()));
        // The second test notices frames that reach into other days.
        let is_short = scan.count_cells_in_span(tree.count_max_cells_per_key(), before + after) <= max_overlap
            && scan.count_opened_splits(tree, shifts)? as f64
                <= (1.0 + max_overlap) * scan.count_opened_splits(tree, ShiftRange::NONE)? as f64;
        Ok(is_short.then_some(shifts))
    }
}

impl Distributor {
    /// `router` has the shifts from [`CellWindows::find_overlap`].
    pub(super) fn compute_in_overlapping_cells(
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
