//! Runs an aggregate or a window in cells if its keys decide a row's cell. Every group is then in one task.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::AggregateId;
use coldq_operators::cells::{CellColumns, CellTree, ShiftRange};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_indices};
use crate::cost::{MAX_TASK_INPUT_BYTES, MERGE_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cell_join::MIN_TIMES_PER_CELL;
use crate::distribute::cells::{CellScan, CellSource, MAX_ROWS_PER_GROUP, PieceRows, build_cell_tree, choose_cell_key};
use crate::distribute::relation::{Clustering, Fragment, Relation};
use crate::distribute::scan::estimate_scan_seconds;
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::{ScanSource, project_columns, substitute_columns};
use crate::time_bounds::{list_computed_bounds, split_shift};

/// Cells cannot divide a large group, or without a time a frequent key. The largest may have this many times the mean number of rows.
const MAX_CELL_IMBALANCE: f64 = 1.5;
/// A cell has whole time buckets, so with fewer of them the cells would differ much in size.
const MIN_BUCKETS_PER_CELL: f64 = 10.0;
/// Statistics show the sizes of cells only if they span several splits.
const MIN_SPLITS_PER_CELL: usize = 2;
/// Time slices are considered if exchanging one state for each group takes this share of the scan's time.
const MIN_STATE_TIME_SHARE: f64 = 0.005;
/// Splits that cover one time may still have different keys, as in sorted files. Their periods are then long.
pub(crate) const MAX_WASTED_SCAN_SHARE: f64 = 0.3;
/// With fewer files for each period, runs of row groups are time slices already.
const MIN_STREAM_COUNT: f64 = 2.0;

/// The groups of an aggregate, or the partitions of a window.
pub(crate) struct Groups<'a> {
    pub input: &'a Plan,
    pub keys: &'a [Expression],
    pub has_small_groups: bool,
    /// False if only cells with a time are to be considered.
    pub allows_key_ranges: bool,
}

pub(crate) struct GroupCells {
    pub scan: CellScan,
    /// Some of the keys of the groups, or a constant time.
    pub columns: CellColumns,
    pub tree: CellTree,
}

/// Returns the share of the rows in each of `cells`, which list their splits, if each split's rows are divided evenly
/// among its cells.
pub(crate) fn estimate_cell_shares(scan: &CellScan, cells: &[Vec<usize>]) -> Vec<f64> {
    let row_counts = &scan.extents.row_counts;
    let mut cell_counts = vec![0.0; row_counts.len()];
    cells.iter().flatten().for_each(|&index| cell_counts[index] += 1.0);
    let count_rows = |indices: &Vec<usize>| indices.iter().map(|&index| row_counts[index] / cell_counts[index]).sum();
    cells.iter().map(count_rows).map(|row_count: f64| row_count / scan.get_row_count().max(1.0)).collect()
}

fn estimate_largest_share(scan: &CellScan, tree: &CellTree) -> Result<f64> {
    let cells = tree.assign_extents(&scan.extents, &[ShiftRange::NONE])?;
    Ok(estimate_cell_shares(scan, &cells).into_iter().fold(0.0, f64::max))
}

impl Distributor {
    /// Distributes the input of `aggregate`. If a key is a time bucket, and several files cover each period, each task
    /// reads one period of all of them. Only the buckets at its ends then have a partial state in another task too.
    pub fn distribute_aggregate_input(
        &mut self,
        aggregate: &AggregateExec,
        group_count: f64,
        required: RequiredProperties,
    ) -> Result<Relation> {
        match self.scan_time_slices(aggregate, group_count, required)? {
            Some(relation) => Ok(relation),
            None => self.distribute(aggregate.input(), required),
        }
    }

    fn scan_time_slices(
        &mut self,
        aggregate: &AggregateExec,
        group_count: f64,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let input = aggregate.input();
        let Some(ScanSource { scan, columns }) = ScanSource::detect(input)? else { return Ok(None) };
        let row_count = self.estimator.estimate_row_count(input)?;
        let task_count = self.choose_scan_task_count(&[&scan], row_count * required.seconds_per_row);
        let state_seconds =
            MERGE_SECONDS_PER_ROW + 2.0 * estimate_transfer_seconds(estimate_row_bytes(&aggregate.schema()));
        if task_count == 1 || group_count * state_seconds < MIN_STATE_TIME_SHARE * estimate_scan_seconds(&scan) {
            return Ok(None);
        }
        for (key_index, key) in columns
            .iter()
            .enumerate()
            .filter(|(index, _)| get_column_indices(&aggregate.group_expr().input_exprs()).contains(index))
        {
            let Some((column_index, _)) = list_computed_bounds(&scan, key)? else { continue };
            let time = CellColumns { key: None, time: create_column(&scan.schema(), column_index) };
            let Some(table) = CellScan::detect(&(Arc::new(scan.clone()) as _), &time)? else { continue };
            let stream_count = table.count_overlapping_splits();
            if !(MIN_STREAM_COUNT..=scan.get_splits().len() as f64 / 4.0).contains(&stream_count) {
                continue;
            }
            let (tree, shifts) = (build_cell_tree(&[&table.extents], task_count)?, [ShiftRange::NONE]);
            let saved_seconds = ((group_count * stream_count).min(row_count) - group_count) * state_seconds;
            if table.estimate_wasted_seconds(&tree.assign_extents(&table.extents, &shifts)?)[1] * f64::from(task_count)
                < saved_seconds.min(MAX_WASTED_SCAN_SHARE * estimate_scan_seconds(&scan))
            {
                let rows = self.scan_cells(&table, &tree, &shifts, PieceRows::Divided)?;
                let fragments =
                    [Fragment { is_splittable: true, ..rows }].into_iter().chain(self.scan_rows_outside_cells(&table)?);
                let project_rows = |rows: Fragment| {
                    let plan = project_columns(Arc::clone(&rows.plan), &columns, &input.schema())?;
                    let clustering = Some(Clustering { column_index: key_index, run_count: 1 });
                    Ok(Fragment { clustering, ..rows.extend(plan, 1.0, 0.0, &[]) })
                };
                return Relation { fragments: fragments.collect() }.map_fragments(project_rows).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the input of `aggregate` in cells, if its states would be about as large as its rows and the files let
    /// each task read its cell in place.
    pub fn scan_groups_in_cells(
        &mut self,
        aggregate: &AggregateExec,
        group_count: f64,
        required: RequiredProperties,
    ) -> Result<Option<Fragment>> {
        let (input, keys) = (aggregate.input(), aggregate.group_expr().input_exprs());
        let row_count = self.estimator.estimate_row_count(input)?;
        let collects_values = aggregate
            .aggr_expr()
            .iter()
            .any(|function| AggregateId::identify_function(function.fun()).is_some_and(AggregateId::holds_values));
        let has_small_groups = group_count * MAX_ROWS_PER_GROUP >= row_count;
        if !(collects_values || has_small_groups) || aggregate.group_expr().has_grouping_set() {
            return Ok(None);
        }
        let Some(source) = CellSource::detect(input)? else { return Ok(None) };
        let task_count = self.choose_cell_count(&[&source], row_count * required.seconds_per_row);
        let byte_count = row_count * estimate_row_bytes(&aggregate.schema());
        let memory_task_count = self.cost_model.count_bounded_tasks(byte_count / (2.0 * MAX_TASK_INPUT_BYTES));
        if task_count == 1 || (memory_task_count > task_count && !has_small_groups) {
            return Ok(None);
        }
        let task_count = memory_task_count.max(task_count);
        let groups = Groups { input, keys: &keys, has_small_groups, allows_key_ranges: true };
        self.scan_whole_groups(groups, &source, task_count)
    }

    /// Returns `source`, the input of `groups`, in at most `task_count` cells that divide no group, if the files let each
    /// task read its cell in place.
    pub fn scan_whole_groups(
        &mut self,
        groups: Groups<'_>,
        source: &CellSource,
        task_count: u32,
    ) -> Result<Option<Fragment>> {
        let Some(GroupCells { scan, columns, tree }) = self.choose_group_cells(groups, source, task_count)? else {
            return Ok(None);
        };
        let mut rows = self.scan_cells(&scan, &tree, &[ShiftRange::NONE], PieceRows::Whole)?;
        rows.declare_cells(scan.describe_placement(&Arc::new(tree), &columns));
        Ok(Some(rows))
    }

    /// Returns the cells that [`Self::scan_whole_groups`] reads.
    pub fn choose_group_cells(
        &mut self,
        groups: Groups<'_>,
        source: &CellSource,
        task_count: u32,
    ) -> Result<Option<GroupCells>> {
        let Groups { input, keys, has_small_groups, allows_key_ranges } = groups;
        let choose_key =
            |keys: &[Expression]| choose_cell_key(&source.table, keys).map(|index| Arc::clone(&keys[index]));
        let (mut candidates, mut key_range_candidates) = (Vec::new(), Vec::new());
        for (index, time) in keys.iter().enumerate() {
            let scan_time =
                split_shift(&substitute_columns(time, &source.table.columns)?, &source.table.scan.schema()).0;
            let Some((_, bounds)) = list_computed_bounds(&source.table.scan, &scan_time)? else { continue };
            // The estimate may be that of one row group.
            let bound_count = bounds.iter().map(|bounds| bounds.0).sorted_unstable().dedup().count() as f64;
            let time_count = self.estimator.estimate_distinct_count(&keys[index..=index], input)?.max(bound_count);
            let is_bucket = time.data_type(&input.schema())?.is_temporal();
            let min_time_count = if is_bucket { MIN_BUCKETS_PER_CELL } else { MIN_TIMES_PER_CELL };
            let key = choose_key(&[&keys[..index], &keys[index + 1..]].concat());
            if time_count >= min_time_count * f64::from(task_count) {
                candidates.push((CellColumns { key, time: Arc::clone(time) }, true));
            } else if is_bucket && bound_count > 1.0 && key.is_some() {
                // Key ranges within each period, such as a day, do not open a file of every period.
                key_range_candidates.push((CellColumns { key, time: Arc::clone(time) }, false));
            }
        }
        key_range_candidates
            .extend(choose_key(keys).map(|key| (CellColumns { key: Some(key), time: lit(0_i64) }, false)));
        candidates.extend(key_range_candidates.into_iter().filter(|_| allows_key_ranges));
        let has_known_sizes = source.table.scan.get_splits().len() >= MIN_SPLITS_PER_CELL * task_count as usize;
        for (columns, has_many_times) in candidates {
            let is_divisible =
                has_many_times && (has_small_groups || columns.time.data_type(&input.schema())?.is_temporal());
            let Some(scan) = CellScan::detect_computed_time(input, &columns)? else { continue };
            let scan = scan.narrow_key_bounds()?;
            let is_sorted_by_whole_key =
                scan.extents.is_sorted_by_key && scan.scan_columns.key.iter().flat_map(collect_columns).count() == 1;
            if !(is_divisible || has_known_sizes)
                || !(has_many_times || is_sorted_by_whole_key)
                || scan.is_scattered(task_count)?
            {
                continue;
            }
            let task_count = scan.limit_cell_count(task_count);
            let (tree, shifts) = (build_cell_tree(&[&scan.extents], task_count)?, [ShiftRange::NONE]);
            if (is_divisible || estimate_largest_share(&scan, &tree)? * f64::from(task_count) <= MAX_CELL_IMBALANCE)
                && scan.is_clustered(&tree)?
                && scan.is_cheaper_in_place(&tree, &shifts, 1)?
                && scan.select_rows_outside_cells()?.is_none()
            {
                return Ok(Some(GroupCells { scan, columns, tree }));
            }
        }
        Ok(None)
    }
}
