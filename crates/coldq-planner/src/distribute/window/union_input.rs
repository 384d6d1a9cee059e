//! Computes a window above a `UNION ALL` of tables, such as trades and quotes, in cells that read each table in place.

use std::sync::Arc;

use coldq_fragment::Plan;
use coldq_operators::cells::{CellColumns, ShiftRange};
use datafusion::error::Result;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

use super::across_cells::{CellInput, CellWindows};
use super::{MAX_BOUNDARY_SHARE, count_parts, skip_sort};
use crate::distribute::Distributor;
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key, replace_descendant,
};
use crate::distribute::partitioning::CellPlacement;
use crate::distribute::relation::Relation;
use crate::distribute::union::relabel_fragment;
use crate::row_pipeline::{RowPipeline, list_columns, project_columns};

/// A task scans all branches at once, and each has its own read-ahead.
const MAX_BRANCH_COUNT: usize = 8;

/// If `plan` filters and projects a union of tables, returns one plan for each, which together have its rows.
fn list_branch_sources(plan: &Plan) -> Result<Option<Vec<CellSource>>> {
    let node = RowPipeline::decompose(plan)?.source;
    let union = if node.is::<CoalescePartitionsExec>() && node.fetch().is_none() { node.children()[0] } else { &node };
    if !union.is::<UnionExec>() || union.children().len() > MAX_BRANCH_COUNT {
        return Ok(None);
    }
    let detect_source = |branch: &Plan| {
        let rows = project_columns(Arc::clone(branch), &list_columns(&branch.schema()), &node.schema())?;
        CellSource::detect(&replace_descendant(plan, &node, rows)?)
    };
    union.children().into_iter().map(detect_source).collect()
}

impl Distributor {
    /// Returns `None` unless the input of `windows` is such a union, and no row of it has a null key or time.
    pub(super) fn scan_union_cells(
        &mut self,
        windows: &CellWindows<'_>,
        seconds_per_row: f64,
    ) -> Result<Option<Relation>> {
        let child = skip_sort(windows.node.children()[0]);
        let Some(sources) = list_branch_sources(child)? else { return Ok(None) };
        let seconds = self.estimator.estimate_row_count(child)? * seconds_per_row;
        let task_count = self.choose_cell_count(&sources.iter().collect_vec(), seconds);
        let Some(largest_index) = sources.iter().position_max_by_key(|source| source.table.scan.get_row_count()) else {
            return Ok(None);
        };
        let key_index = choose_cell_key(&sources[largest_index].table, windows.keys);
        let key = key_index.map(|index| Arc::clone(&windows.keys[index]));
        let columns = CellColumns { key, time: Arc::clone(&windows.ordering[0].expr) };
        let scans = sources.iter().map(|source| CellScan::detect_computed_time(&source.plan, &columns));
        let Some(scans) = scans.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
        let largest_scan = &scans[largest_index];
        if task_count == 1 || largest_scan.is_scattered(task_count)? {
            return Ok(None);
        }
        let extents = scans.iter().map(|scan| &scan.extents).collect_vec();
        let (tree, subtrees) = build_subdivided_cells(&extents, largest_scan.limit_cell_count(task_count))?;
        let (part_count, shifts) = (count_parts(windows, &tree), [ShiftRange::NONE]);
        if part_count > MAX_BOUNDARY_SHARE * largest_scan.get_row_count() || !largest_scan.is_clustered(&tree)? {
            return Ok(None);
        }
        for scan in &scans {
            if !scan.is_cheaper_in_place(&tree, &shifts, SAMPLING_STAGE_COUNT)?
                || scan.select_rows_outside_cells()?.is_some()
            {
                return Ok(None);
            }
        }

        // A summary describes a whole cell.
        let pieces = if windows.has_summaries() { PieceRows::Whole } else { PieceRows::Subcells(&subtrees) };
        let mut branches = Vec::new();
        for scan in &scans {
            branches.push(relabel_fragment(self.scan_cells(scan, &tree, &shifts, pieces)?, child.schema())?);
        }
        let mut rows = branches.remove(largest_index);
        rows = branches.into_iter().try_fold(rows, |rows, branch| rows.append_rows(branch))?;
        (rows.clustering, rows.is_splittable) = (None, !windows.has_summaries());
        let is_reversed = windows.ordering[0].options.descending;
        let mut relation =
            self.compute_across_cells(windows, CellInput { rows, source: None, is_reversed, part_count })?;
        // A column may be a copy of the time in only some branches.
        let keep_first_time =
            |cells: CellPlacement| CellPlacement { time_columns: cells.time_columns[..1].to_vec(), ..cells };
        relation.fragments[0]
            .declare_cells(largest_scan.describe_placement(&Arc::new(tree), &columns).map(keep_first_time));
        Ok(Some(relation))
    }
}
