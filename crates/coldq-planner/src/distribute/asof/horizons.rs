//! Joins at horizons that are about as long as a cell, such as one-minute markouts on 300 time slices of a day.
//!
//! Most left rows then have probes in several cells, and are deferred. Resolving them by key would give one task a frequent
//! key's rows. They are resolved by key and *period* instead: a cell of a coarser tree, and so a union of cells.
//!
//! In a backward join, a left row goes to the period of its earliest probe, which is at most `span` before its others. A
//! match that a cell has found is in the period of its probe, so it goes to the periods of the `span` up to its time. Any
//! other match is the latest row of its key in its cell, which also goes to all later periods. If there are too
//! many keys and periods for those copies, the periods are cells again, and a third stage resolves their unmatched rows.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Partitioner};
use coldq_operators::asof::{
    Direction, INDEX_BYTES_PER_LOCAL_PROBE, INDEX_BYTES_PER_PROBE, INDEX_BYTES_PER_RIGHT_ROW, JoinMode, SideOutput,
};
use coldq_operators::cells::{CellTree, DivideCells, RouteToCells, ShiftRange};
use coldq_scan::FREQUENT_VALUE_FRACTION;
use datafusion::error::Result;
use itertools::Itertools;

use super::{INDEX_SECONDS_PER_PROBE, Join, SECONDS_PER_CANDIDATE, Unresolved, estimate_byte_count};
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, label_rows};
use crate::distribute::relation::{Fragment, Relation};

/// A cell reads its right rows once for each 350 MB of left rows and their index. Cells differ in size.
const MAX_LEFT_BYTES_PER_CELL: f64 = 270e6;
/// A cell whose right rows and their index exceed 700 MB reads them again for each chunk of its left rows.
const MAX_RIGHT_BYTES_PER_CELL: f64 = 550e6;
/// The shortest cells, at the open, have about this fraction of the mean duration.
const MIN_CELL_DURATION_FRACTION: f64 = 0.5;
/// A copy also costs its producer and the store, where a frequent key only delays one task.
const COPY_COST_FACTOR: f64 = 4.0;
/// Lets a decision balance the resolving tasks.
const BUCKETS_PER_TASK: u32 = 8;

/// Estimates of the rows that the cells of a join pass on.
pub(super) struct DeferredSizes {
    /// The left rows with probes in several cells.
    pub shifted_row_count: f64,
    /// The latest right rows of all keys in all cells.
    pub boundary_row_count: f64,
}

/// The cells in which deferred rows are resolved.
pub(super) struct Periods {
    tree: CellTree,
    /// True if a period gets the latest rows of all cells before it, so that it resolves every row.
    has_all_latest_rows: bool,
}

impl Join<'_> {
    fn list_sorted_shifts(&self) -> Vec<i64> {
        self.get_left_columns().1.iter().map(|shift| shift.first).sorted().collect()
    }

    /// Returns the time from the earliest probe to the latest.
    fn compute_span(&self) -> i64 {
        let shifts = self.list_sorted_shifts();
        shifts[shifts.len() - 1] - shifts[0]
    }

    /// Returns the number of cells of `scan` with which each holds all rows of its smaller input at once, if there are about `cell_count`.
    pub(super) fn count_cells_for_memory(&self, scan: &CellScan, cell_count: u32) -> f64 {
        if self.specification.is_left_larger {
            let row_bytes = 2.0 * estimate_byte_count(self.node.get_right(), 1.0) + INDEX_BYTES_PER_RIGHT_ROW as f64;
            return self.right_row_count * row_bytes / MAX_RIGHT_BYTES_PER_CELL;
        }
        let cells_per_key = if scan.extents.is_sorted_by_key { 1.0 } else { f64::from(cell_count) };
        let estimate_copied_share = |(earlier, later): (i64, i64)| {
            (scan.count_cells_in_span(cells_per_key, later.abs_diff(earlier)) / MIN_CELL_DURATION_FRACTION).min(1.0)
        };
        let copy_count =
            1.0 + self.list_sorted_shifts().into_iter().tuple_windows().map(estimate_copied_share).sum::<f64>();
        let probe_count = self.specification.probes.len();
        let copy_bytes = estimate_byte_count(self.node.get_left(), 1.0) + (INDEX_BYTES_PER_PROBE * probe_count) as f64;
        let row_bytes = copy_count * copy_bytes + (INDEX_BYTES_PER_LOCAL_PROBE * probe_count) as f64;
        self.left_row_count * row_bytes / MAX_LEFT_BYTES_PER_CELL
    }

    /// Returns the left rows with probes in several cells of `tree`: all, and those of the most frequent key.
    pub(super) fn count_shifted_rows(&self, scan: &CellScan, tree: &CellTree) -> [f64; 2] {
        let span = self.compute_span() as u64;
        if span == 0 {
            return [0.0; 2];
        }
        let count_rows = |cell_count| self.left_row_count * scan.count_cells_in_span(cell_count, span).min(1.0);
        let frequent_count =
            count_rows(tree.count_max_cells_per_key()) * FREQUENT_VALUE_FRACTION.max(1.0 / self.key_count);
        [count_rows(tree.count_cells_per_key()).max(frequent_count), frequent_count]
    }
}

impl Distributor {
    /// Returns the periods with which the rows that the cells of `tree` defer are resolved soonest, unless that is one.
    pub(super) fn choose_periods(
        &self,
        join: &Join<'_>,
        scan: &CellScan,
        tree: &CellTree,
        sizes: &DeferredSizes,
    ) -> Option<Periods> {
        let probe_count = join.specification.probes.len() as f64;
        let frequent_match_count = join.count_shifted_rows(scan, tree)[1] * probe_count;
        // With a history, periods add a stage.
        let stage_count = if join.node.get_history().is_some() { 4.0 } else { 2.0 };
        if frequent_match_count * SECONDS_PER_CANDIDATE < stage_count * self.cost_model.stage_latency_seconds {
            return None;
        }
        // A further stage counts as the rows that a task resolves meanwhile.
        let stage_row_count = 2.0 * self.cost_model.stage_latency_seconds / SECONDS_PER_CANDIDATE;
        let count_largest_task = |Periods { tree: periods, has_all_latest_rows }: &Periods| {
            let latest_copy_count = sizes.boundary_row_count * (periods.count_cells_per_key() - 1.0) / 2.0;
            let copy_count = join.count_shifted_rows(scan, periods)[0] * probe_count
                + if *has_all_latest_rows { latest_copy_count } else { 0.0 };
            frequent_match_count / periods.count_max_cells_per_key()
                + COPY_COST_FACTOR * copy_count / f64::from(tree.get_cell_count())
                + if *has_all_latest_rows && join.node.get_history().is_none() { 0.0 } else { stage_row_count }
        };
        let choices = (0..=tree.get_cell_count().ilog2() + 1).cartesian_product([true, false]);
        let choices = choices.map(|(exponent, has_all_latest_rows)| Periods {
            tree: tree.merge_subtrees(1 << exponent),
            has_all_latest_rows,
        });
        let choices = choices.map(|periods| (count_largest_task(&periods), periods));
        let (_, periods) = choices.min_by(|left, right| left.0.total_cmp(&right.0))?;
        (periods.tree.count_max_cells_per_key() > 1.0).then_some(periods)
    }

    /// Resolves the rows that `cells` defer by their cell of `periods`, and within it by the hash of their keys.
    pub(super) fn resolve_in_periods(
        &mut self,
        join: &Join<'_>,
        cells: &mut Fragment,
        Periods { tree, has_all_latest_rows }: Periods,
        sizes: &DeferredSizes,
    ) -> Result<Relation> {
        let (shifts, span, tree) = (join.list_sorted_shifts(), join.compute_span(), Arc::new(tree));
        let (left_shift, match_shifts, latest_shifts) = match join.specification.direction {
            Direction::Backward => (shifts[0], (-span, 0), (-span, i64::MAX)),
            Direction::Forward => (shifts[0] + span, (0, span), (i64::MIN, span)),
        };
        let latest_shifts = if has_all_latest_rows { latest_shifts } else { match_shifts };
        let mut create_output = |output, row_count, columns, (first, last)| {
            let router = RouteToCells { tree: Arc::clone(&tree), columns, shifts: vec![ShiftRange { first, last }] };
            label_rows(self.create_side_output(cells, output, row_count)?, &router)
        };
        let match_count = sizes.shifted_row_count * shifts.len() as f64;
        let (left_columns, right_columns) = (join.get_left_columns().0, join.get_right_columns());
        let left =
            create_output(SideOutput::DeferredRows, sizes.shifted_row_count, left_columns, (left_shift, left_shift))?;
        let fragments = vec![
            create_output(SideOutput::MatchedRows, match_count, right_columns.clone(), match_shifts)?,
            create_output(SideOutput::LatestRows, sizes.boundary_row_count, right_columns, latest_shifts)?,
        ];
        let rows = Unresolved { left: left.into(), right: Relation { fragments } };

        let byte_count = rows.left.get_byte_count() + rows.right.get_byte_count();
        let seconds = sizes.shifted_row_count * join.seconds_per_left_row + match_count * INDEX_SECONDS_PER_PROBE;
        let task_count = self.cost_model.choose_consumer_count(byte_count, seconds);
        let task_count = self.choose_elastic_width(task_count, &[&rows.left, &rows.right]);
        let bucket_count = (BUCKETS_PER_TASK * task_count).div_ceil(tree.get_cell_count()).next_power_of_two();
        let mut partition_rows = |relation: Relation, keys: &[Expression]| {
            let relation = relation.map_fragments(|rows| {
                let plan = DivideCells { keys: keys.to_vec(), bucket_count }.into_plan(vec![Arc::clone(&rows.plan)])?;
                Ok(rows.extend_in_place(plan, 1.0, 0.0))
            })?;
            self.route_by_last_column(relation, Partitioner::Range, tree.get_cell_count() * bucket_count, task_count)
        };
        let mut inputs = [
            partition_rows(rows.left, &join.specification.left_keys)?,
            partition_rows(rows.right, &join.specification.right_keys)?,
        ];
        inputs[1].work_seconds += match_count * INDEX_SECONDS_PER_PROBE;
        if has_all_latest_rows && join.node.get_history().is_none() {
            return Ok(self.join_partitions(join, inputs, JoinMode::Complete, None)?.into());
        }
        let mode = JoinMode::Cell { probe_filters: Arc::default(), pieces: None };
        let mut resolved = self.join_partitions(join, inputs, mode, None)?;
        let boundary_row_count = join.key_count * tree.count_cells_per_key();
        let deferred_count = (boundary_row_count / 4.0).min(sizes.shifted_row_count);
        let mut rows = self.create_side_outputs(&mut resolved, deferred_count, boundary_row_count.min(match_count))?;
        if !has_all_latest_rows {
            // The latest row that a period has seen may be a copy from the next period.
            rows.right.fragments.push(self.create_side_output(
                cells,
                SideOutput::LatestRows,
                sizes.boundary_row_count,
            )?);
        }
        let task_count = self.choose_resolver_count(join, &rows);
        let mut relation = self.resolve_rows(join, rows, task_count)?;
        relation.fragments.insert(0, resolved);
        Ok(relation)
    }
}
