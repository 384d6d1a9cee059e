//! Joins a table in place if its files cluster some of the keys, but those keys have too few values for equal cells.
//!
//! Several tasks share a large cell, such as the most frequent symbol or one day. Each scans a part of its rows, and
//! gets all of its rows of the small input.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator};
use coldq_operators::cells::{CellColumns, CopyToTasks, RouteToCells, ShiftRange};
use coldq_scan::TaskAssignment;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::ExecutionPlan;

use crate::cost::{MAX_TASK_INPUT_BYTES, estimate_row_bytes};
use crate::distribute::Distributor;
use crate::distribute::cell_aggregate::{MAX_WASTED_SCAN_SHARE, estimate_cell_shares};
use crate::distribute::cell_join::has_matches_outside_cells;
use crate::distribute::cells::{CellScan, CellSource, build_cell_tree, choose_cell_key, label_rows};
use crate::distribute::join::Join;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::scan::estimate_scan_seconds;
use crate::row_pipeline::{ScanSource, substitute_columns};
use crate::time_bounds::{list_computed_bounds, split_shift};

/// All copies of the small input may have this fraction of the bytes of the large one.
const MAX_COPIED_FRACTION: f64 = 0.3;
/// If one cell has more of the rows, the cells save too little over a broadcast, which writes each row once.
const MAX_CELL_SHARE: f64 = 0.4;

pub(crate) struct SharedCells {
    scan: CellScan,
    /// For the small input.
    router: RouteToCells,
    /// The splits of each cell, and the number of its tasks.
    cells: Vec<(Vec<usize>, u32)>,
    /// The mean number of tasks that get a row of the small input, if it is distributed like the large one.
    copy_count: f64,
    /// The size in memory up to which the small input should be sent to the cells.
    pub max_small_bytes: f64,
}

impl Distributor {
    /// Returns the cells of the large input of `join` that allow the largest small input.
    pub fn plan_shared_cells(
        &mut self,
        join: &Join<'_>,
        small_side: usize,
        match_seconds: f64,
    ) -> Result<Option<SharedCells>> {
        let (large_input, keys) = (join.node.children()[1 - small_side], &join.keys[1 - small_side]);
        let source = CellSource::detect(large_input)?.filter(|source| !source.has_groups);
        let Some(source) = source.filter(|_| join.can_broadcast(small_side)) else { return Ok(None) };
        let task_count = self.choose_cell_count(&[&source], match_seconds);
        let large_bytes = self.estimator.estimate_row_count(large_input)? * estimate_row_bytes(&large_input.schema());
        let time_index = find_period_key(&source.table, keys)?;
        let is_cell_key = |&index: &usize| {
            Some(index) != time_index && choose_cell_key(&source.table, &keys[index..=index]).is_some()
        };
        let mut best: Option<SharedCells> = None;
        for key_index in (0..keys.len()).filter(is_cell_key).map(Some).chain(time_index.map(|_| None)) {
            let [large_columns, columns] = [1 - small_side, small_side].map(|side| CellColumns {
                key: key_index.map(|index| Arc::clone(&join.keys[side][index])),
                time: time_index.map_or_else(|| lit(0_i64), |index| Arc::clone(&join.keys[side][index])),
            });
            let Some(scan) = CellScan::detect_computed_time(large_input, &large_columns)? else { continue };
            if has_matches_outside_cells(join, &scan, &large_columns)? {
                continue;
            }
            let is_sorted_by_key = scan.extents.is_sorted_by_key;
            let Some(cells) = divide_into_cells(scan, columns, task_count, large_bytes)? else { continue };
            best = best.filter(|best| best.max_small_bytes >= cells.max_small_bytes).or(Some(cells));
            if is_sorted_by_key {
                break;
            }
        }
        Ok(best)
    }

    pub fn broadcast_to_cells(
        &mut self,
        join: &Join<'_>,
        SharedCells { scan, router, cells, copy_count, .. }: &SharedCells,
        small_rows: Relation,
        small_side: usize,
        match_seconds: f64,
    ) -> Result<Relation> {
        let table = &scan.source.table.scan;
        let shifts = [ShiftRange::from_shift(scan.shift)];
        let filters = router.tree.build_predicates(&scan.scan_columns, &shifts, &table.schema())?;
        let (mut assignments, mut first_tasks) = (Vec::new(), vec![0]);
        for ((split_indices, task_count), filter) in std::iter::zip(cells, filters) {
            if *task_count > 0 {
                let splits = split_indices.iter().map(|&index| table.get_splits()[index].clone()).collect();
                let parts = table
                    .select_assignment(&TaskAssignment { splits, filter: None })?
                    .assign_tasks(*task_count as usize);
                assignments
                    .extend(parts.into_iter().map(|part| TaskAssignment { filter: Some(Arc::clone(&filter)), ..part }));
            }
            first_tasks.push(assignments.len() as u32);
        }
        let (task_count, copier) = (assignments.len() as u32, CopyToTasks { first_tasks: first_tasks.into() });
        let small_rows = small_rows.map_fragments(|rows| {
            let rows = label_rows(rows, router)?;
            let plan = copier.clone().into_plan(vec![Arc::clone(&rows.plan)])?;
            Ok(rows.extend_in_place(plan, *copy_count, 0.0))
        })?;
        let small_rows = self.partition_by_last_column(small_rows, task_count)?;

        let plan = scan.source.create_cell_plan(Arc::new(table.with_task_assignments(assignments)))?;
        let large_rows = Fragment {
            work_seconds: estimate_scan_seconds(table) + scan.source.compute_seconds,
            ..Fragment::new(plan, task_count, self.estimator.estimate_row_count(&scan.source.plan)?)
        };
        self.join_cell_inputs(join, (small_rows, None), (large_rows, Some(scan.clone())), small_side, match_seconds)
    }
}

/// Returns the index of the first of `keys` that can be the time of a cell, and has one value in most splits, as a date has.
fn find_period_key(table: &ScanSource, keys: &[Expression]) -> Result<Option<usize>> {
    for (key_index, key) in keys.iter().enumerate() {
        let time = split_shift(&substitute_columns(key, &table.columns)?, &table.scan.schema()).0;
        let Some((_, bounds)) = list_computed_bounds(&table.scan, &time)? else { continue };
        if 2 * bounds.iter().filter(|(first, last)| first == last).count() > bounds.len() {
            return Ok(Some(key_index));
        }
    }
    Ok(None)
}

/// Returns `None` unless the cells are many, and few of them read each split. `columns` are those of the small input.
fn divide_into_cells(
    scan: CellScan,
    columns: CellColumns,
    task_count: u32,
    large_bytes: f64,
) -> Result<Option<SharedCells>> {
    if scan.is_scattered(task_count)? {
        return Ok(None);
    }
    let tree = build_cell_tree(&[&scan.extents], scan.limit_cell_count(task_count))?;
    let split_indices = tree.assign_extents(&scan.extents, &[ShiftRange::NONE])?;
    let shares = estimate_cell_shares(&scan, &split_indices);
    let largest_share = shares.iter().copied().fold(0.0, f64::max);
    let scan_seconds = estimate_scan_seconds(&scan.source.table.scan);
    let opened_row_count: f64 = split_indices.iter().flatten().map(|&index| scan.extents.row_counts[index]).sum();
    let wasted_share = (opened_row_count / scan.get_row_count() - 1.0)
        .min(scan.estimate_wasted_seconds(&split_indices)[0] * f64::from(tree.get_cell_count()) / scan_seconds);
    if largest_share == 0.0 || largest_share > MAX_CELL_SHARE || wasted_share > MAX_WASTED_SCAN_SHARE {
        return Ok(None);
    }
    let count_tasks = |(indices, share): (Vec<usize>, &f64)| {
        let count = ((share * f64::from(task_count)).round() as u32).max(u32::from(!indices.is_empty()));
        (indices, count)
    };
    let cells = Vec::from_iter(split_indices.into_iter().zip(&shares).map(count_tasks));
    let copy_count: f64 = std::iter::zip(&cells, &shares).map(|((_, count), share)| f64::from(*count) * share).sum();
    let max_small_bytes = (MAX_COPIED_FRACTION * large_bytes / copy_count).min(MAX_TASK_INPUT_BYTES / largest_share);
    let router = RouteToCells { tree: Arc::new(tree), columns, shifts: vec![ShiftRange::NONE] };
    Ok(Some(SharedCells { scan, router, cells, copy_count, max_small_bytes }))
}
