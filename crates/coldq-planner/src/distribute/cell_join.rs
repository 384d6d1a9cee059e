//! Runs a join in cells if every match has times within a fixed distance: a band join, or an equi-join on a time.
//!
//! One side owns the cells: each of its rows is in exactly one. A row of the other side is copied to every cell that can
//! have a match for it. So each pair is found once, and the owner's rows meet all their matches in one task.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::band::BandJoin;
use coldq_operators::cells::{CellColumns, RouteToCells, ShiftRange};
use datafusion::error::Result;
use datafusion::physical_plan::empty::EmptyExec;

use crate::cost::{JOIN_BUILD_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, estimate_row_bytes};
use crate::distribute::Distributor;
use crate::distribute::bucket_join::BucketCells;
use crate::distribute::cells::{CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, choose_cell_key};
use crate::distribute::join::Join;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::self_join::SelfJoin;
use crate::row_pipeline::substitute_columns;
use crate::statistics::CardinalityEstimator;
use crate::time_bounds::split_shift;

/// A smaller input is cheap to broadcast, unless the other input is hardly larger.
pub(crate) const MIN_CELL_JOIN_BYTES: f64 = 2e6;
/// Each task reads and indexes a broadcast of this size in about the latency of a stage.
const MAX_UNROUTED_BYTES: f64 = MAX_TASK_INPUT_BYTES / 10.0;
/// With fewer buckets, cells of whole buckets differ in size, since some periods are far busier than others.
const MAX_CUT_BUCKETS_PER_CELL: f64 = 50.0;
/// A bucket has this many times the rows that its estimate gives it, which counts the buckets of nights too.
const BUCKET_SIZE_FACTOR: f64 = 4.0;
/// Cells cannot divide the rows of one time, so an equality needs many distinct times for each cell.
pub(crate) const MIN_TIMES_PER_CELL: f64 = 10.0;
/// A band that reaches more cells than this copies more rows than hash partitioning moves.
const MAX_CELLS_PER_BAND: f64 = 4.0;
/// A band join holds intervals of a fixed width instead of varying ones, unless they are this many times as many.
const MAX_BUILD_SIZE_RATIO: f64 = 100.0;

/// `times[1] - times[0]` is in `distance` for every matching pair.
struct TimeCondition {
    times: [Expression; 2],
    distance: ShiftRange,
    /// True if the times are buckets that cells may divide. See [`BucketCells`].
    cuts_buckets: bool,
}

/// Returns true if the cells of `router` read `scan` sooner in place than through an exchange of `stage_count` stages.
fn is_readable(scan: &CellScan, router: &RouteToCells, stage_count: u32) -> Result<bool> {
    Ok(scan.is_clustered(&router.tree)? && scan.is_cheaper_in_place(&router.tree, &router.shifts, stage_count)?)
}

/// Returns true if `join` matches NULL with NULL, and `columns` of its input `scan` may be NULL.
pub(crate) fn has_matches_outside_cells(join: &Join<'_>, scan: &CellScan, columns: &CellColumns) -> Result<bool> {
    // The ticks of an infinite time are NULL.
    let is_scanned_time = *substitute_columns(&columns.time, &scan.source.table.columns)? == *scan.scan_columns.time;
    Ok(join.matches_nulls() && (!is_scanned_time || scan.select_rows_outside_cells()?.is_some()))
}

/// Returns the condition of a band whose bounds are fixed shifts of one expression on each side.
fn find_band_condition(band: &BandJoin, children: &[&Plan]) -> Option<TimeCondition> {
    let [left, right] = [0, 1].map(|side| {
        let [(lower, lower_shift), (upper, upper_shift)] =
            [&band.sides[side].lower_bound, &band.sides[side].upper_bound]
                .map(|bound| split_shift(bound, &children[side].schema()));
        (*lower == *upper).then_some((lower, lower_shift, upper_shift + band.sides[side].upper_offset))
    });
    let (left, right) = (left?, right?);
    let distance = ShiftRange { first: left.1 - right.2, last: left.2 - right.1 };
    (distance.first <= distance.last).then_some(TimeCondition {
        times: [left.0, right.0],
        distance,
        cuts_buckets: false,
    })
}

/// Returns the side whose intervals the band join should hold in memory. Intervals of varying width slow its searches.
pub(crate) fn choose_band_build_side(band: &BandJoin, children: &[&Plan], preferred_side: usize) -> Result<usize> {
    let has_fixed_width = |side: usize| {
        let get_base = |bound| split_shift(bound, &children[side].schema()).0;
        *get_base(&band.sides[side].lower_bound) == *get_base(&band.sides[side].upper_bound)
    };
    if has_fixed_width(preferred_side) || !has_fixed_width(1 - preferred_side) {
        return Ok(preferred_side);
    }
    let mut estimator = CardinalityEstimator::default();
    let is_much_smaller = MAX_BUILD_SIZE_RATIO * estimator.estimate_row_count(children[preferred_side])?
        < estimator.estimate_row_count(children[1 - preferred_side])?;
    Ok(if is_much_smaller { preferred_side } else { 1 - preferred_side })
}

impl Distributor {
    /// Returns `None` unless the larger input is a table that can be read in cells, and the smaller is too large to
    /// broadcast. `match_seconds` is the time to find and consume all matches.
    pub fn join_in_cells(
        &mut self,
        join: &Join<'_>,
        small_side: usize,
        match_seconds: f64,
    ) -> Result<Option<Relation>> {
        let (children, large_side) = (join.node.children(), 1 - small_side);
        let Some(source) = CellSource::detect(children[large_side])? else { return Ok(None) };
        let row_counts =
            [self.estimator.estimate_row_count(children[0])?, self.estimator.estimate_row_count(children[1])?];
        let [small_bytes, large_bytes] =
            [small_side, large_side].map(|side| row_counts[side] * estimate_row_bytes(&children[side].schema()));
        // A selective filter can make the input with the costlier scan the smaller one.
        let small_source = CellSource::detect(children[small_side])?;
        let task_count = self.choose_cell_count(
            &Vec::from_iter(small_source.iter().chain([&source])),
            match_seconds + row_counts[small_side] * JOIN_BUILD_SECONDS_PER_ROW,
        );
        let is_broadcast_within = |byte_limit: f64| join.can_broadcast(small_side) && small_bytes <= byte_limit;
        let is_broadcast_cheap = is_broadcast_within(MIN_CELL_JOIN_BYTES.min(large_bytes / 20.0));
        // Routing the small side sends it once where broadcasting sends it to every task, but it costs an exchange.
        let task_bytes = large_bytes / f64::from(task_count);
        let may_route = !is_broadcast_within(task_bytes.min(MAX_UNROUTED_BYTES));
        if task_count == 1 || is_broadcast_cheap {
            return Ok(None);
        }

        let mut conditions = Vec::from_iter(join.band.as_ref().and_then(|band| find_band_condition(band, &children)));
        for (left, right) in join.keys[0].iter().zip(&join.keys[1]) {
            let times = [Arc::clone(left), Arc::clone(right)];
            let time_count =
                self.estimator.estimate_distinct_count(&times[large_side..=large_side], children[large_side])?;
            let bucket_bytes = BUCKET_SIZE_FACTOR * small_bytes / time_count;
            let may_cut_buckets = join.band.is_none()
                && join.can_broadcast(small_side)
                && time_count < MAX_CUT_BUCKETS_PER_CELL * f64::from(task_count)
                && small_bytes / f64::from(task_count) + bucket_bytes <= (task_bytes / 2.0).min(MAX_TASK_INPUT_BYTES);
            let has_many_times = time_count >= MIN_TIMES_PER_CELL * f64::from(task_count);
            for (cuts_buckets, _) in
                [(true, may_cut_buckets), (false, has_many_times)].into_iter().filter(|choice| choice.1)
            {
                conditions.push(TimeCondition { times: times.clone(), distance: ShiftRange::NONE, cuts_buckets });
            }
        }
        for condition in conditions {
            let owner = [large_side, small_side].into_iter().find(|&side| join.can_broadcast(1 - side));
            let Some(owner) = owner.or((condition.distance == ShiftRange::NONE).then_some(large_side)) else {
                continue;
            };
            let other_keys: Vec<usize> = (0..join.keys[0].len())
                .filter(|&index| *join.keys[large_side][index] != *condition.times[large_side])
                .collect();
            let key_candidates: Vec<Expression> =
                other_keys.iter().map(|&index| Arc::clone(&join.keys[large_side][index])).collect();
            let key_index = choose_cell_key(&source.table, &key_candidates).map(|index| other_keys[index]);
            let get_columns = |side: usize| CellColumns {
                key: key_index.map(|index| Arc::clone(&join.keys[side][index])),
                time: Arc::clone(&condition.times[side]),
            };
            let Some(scan) = CellScan::detect_computed_time(children[large_side], &get_columns(large_side))? else {
                continue;
            };
            if has_matches_outside_cells(join, &scan, &get_columns(large_side))? {
                continue;
            }
            if condition.cuts_buckets {
                let Some(cells) = BucketCells::detect(&scan, get_columns(small_side), task_count)? else { continue };
                let small_scan = CellScan::detect_computed_time(children[small_side], &cells.router.columns)?;
                if may_route || small_scan.as_ref().map_or(Ok(false), |scan| is_readable(scan, &cells.router, 1))? {
                    let small_input =
                        self.place_scan_in_cells(children[small_side], small_scan, &cells.router, PieceRows::Whole, 1)?;
                    let large_rows =
                        self.scan_cells(&cells.scan, &cells.tree, &[ShiftRange::NONE], PieceRows::Divided)?;
                    let large_input = (large_rows, Some(cells.scan));
                    return self.join_cell_inputs(join, small_input, large_input, small_side, match_seconds).map(Some);
                }
                continue;
            }
            if scan.is_scattered(task_count)? {
                continue;
            }

            let ShiftRange { first, last } = condition.distance;
            let copy_shifts = if owner == 1 { condition.distance } else { ShiftRange { first: -last, last: -first } };
            let tree =
                Arc::new(self.build_band_cells(&scan, children[small_side], last.abs_diff(first), task_count)?);
            let routers = [0, 1].map(|side| RouteToCells {
                tree: Arc::clone(&tree),
                columns: get_columns(side),
                shifts: vec![if side == owner { ShiftRange::NONE } else { copy_shifts }],
            });
            let is_band_narrow = join.keys[0].is_empty()
                || scan.count_cells_in_span(tree.count_cells_per_key(), last.abs_diff(first)) <= MAX_CELLS_PER_BAND;
            let small_scan = CellScan::detect_computed_time(children[small_side], &routers[small_side].columns)?;
            let is_small_side_placed =
                may_route || small_scan.map_or(Ok(false), |scan| is_readable(&scan, &routers[small_side], 1))?;
            let stage_count = if join.band.is_some() { SAMPLING_STAGE_COUNT } else { 1 };
            if is_band_narrow && is_small_side_placed && is_readable(&scan, &routers[large_side], stage_count)? {
                return self.run_join_in_cells(join, &routers, small_side, match_seconds).map(Some);
            }
        }
        Ok(None)
    }

    fn run_join_in_cells(
        &mut self,
        join: &Join<'_>,
        routers: &[RouteToCells; 2],
        build_side: usize,
        match_seconds: f64,
    ) -> Result<Relation> {
        let is_inner_equi_join = join.band.is_none() && join.can_broadcast(0) && join.can_broadcast(1);
        if is_inner_equi_join && let Some(self_join) = SelfJoin::detect(join)? {
            let inputs = self.place_self_join_in_cells(&self_join, &routers[0])?;
            return self.join_partitioned_inputs(join, inputs, 0, build_side);
        }
        let mut inputs = Vec::new();
        for (side, child) in join.node.children().into_iter().enumerate() {
            // A piece of the probe side needs the whole build side.
            let piece_rows = if side == build_side { PieceRows::Whole } else { PieceRows::Divided };
            let stage_count = if side == build_side { 1 } else { SAMPLING_STAGE_COUNT };
            inputs.push(self.place_in_cells(child, &routers[side], piece_rows, stage_count)?);
        }
        self.join_cell_inputs(join, inputs.remove(build_side), inputs.remove(0), build_side, match_seconds)
    }

    /// Joins inputs whose matching rows are in the same tasks. An input that is scanned in place comes with its scan,
    /// whose rows with a null key or time have no match.
    pub fn join_cell_inputs(
        &mut self,
        join: &Join<'_>,
        build: (Fragment, Option<CellScan>),
        probe: (Fragment, Option<CellScan>),
        build_side: usize,
        match_seconds: f64,
    ) -> Result<Relation> {
        let (children, task_count) = (join.node.children(), probe.0.task_count);
        let is_splittable =
            join.can_broadcast(build_side) && probe.1.as_ref().is_some_and(|scan| scan.source.is_row_pipeline());
        let mut inputs = vec![probe];
        inputs.insert(build_side, build);
        let (mut plans, mut fragments, mut work_seconds) = (Vec::new(), Vec::new(), match_seconds);
        for (side, (rows, scan)) in inputs.into_iter().enumerate() {
            work_seconds += rows.work_seconds;
            plans.push(rows.plan);
            let preserved_scan = scan.filter(|_| !join.can_broadcast(side));
            for rows in preserved_scan.map(|scan| self.scan_rows_outside_cells(&scan)).transpose()?.unwrap_or_default()
            {
                let mut inputs: Vec<Plan> = vec![Arc::new(EmptyExec::new(children[1 - side].schema()))];
                inputs.insert(side, Arc::clone(&rows.plan));
                fragments.push(rows.extend(join.create_plan(inputs, 1 - side)?, 1.0, 0.0, &[]));
            }
        }
        let row_count = self.estimator.estimate_row_count(join.node)?;
        let cells = Fragment::new(join.create_plan(plans, build_side)?, task_count, row_count);
        fragments.insert(0, Fragment { work_seconds, is_splittable, ..cells });
        Ok(Relation { fragments })
    }
}
