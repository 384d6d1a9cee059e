//! Distributes an aggregate over a band join, without listing the pairs. An equi-join with many pairs is a band of width zero.
//!
//! | Strategy | When | What crosses an exchange |
//! |---|---|---|
//! | Overlapping cells | the bands are much shorter than a cell | nothing, if each group has one band |
//! | Cells and summaries | the bands are longer, or vary | up to four rows for each band that leaves its cell |
//! | That of the join | an input is small, the larger one is no table in a useful order, or the right one has intervals | the join's inputs |

use std::sync::Arc;

use coldq_fragment::{ExchangeInput, Expression, Operator, Plan};
use coldq_operators::band::{
    BandAggregate, BandBound, BandCells, BandJoin, BandMode, CellOutput, ReadCellOutput, RouteBands,
};
use coldq_operators::cells::{CellColumns, RouteToCells, ShiftRange};
use coldq_protocol::StageInput;
use coldq_scan::FREQUENT_VALUE_FRACTION;
use datafusion::common::internal_err;
use datafusion::error::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::empty::EmptyExec;

use crate::columns::get_column_indices;
use crate::cost::{
    AGGREGATE_SECONDS_PER_ROW, JOIN_PROBE_SECONDS_PER_ROW, MERGE_SECONDS_PER_ROW, estimate_row_bytes,
    estimate_transfer_seconds,
};
use crate::distribute::aggregate::{AggregateSize, create_aggregate};
use crate::distribute::cell_join::MIN_CELL_JOIN_BYTES;
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key, divide_routed_cells,
};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::partitioning::Partitioning;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::union::relabel_fragment;
use crate::distribute::{Distributor, RequiredProperties};
use crate::physical::band::BandAggregation;
use crate::row_pipeline::{RowPipeline, list_columns, project_columns, substitute_all};
use crate::time_bounds::split_shift;

/// For finding the slots, and again for each call.
const SECONDS_PER_LEFT_ROW: f64 = 120e-9;
const SECONDS_PER_RIGHT_ROW: f64 = 8e-9;
/// Cells overlap if a band has at most this fraction of the mean duration of the most frequent key's cells.
const MAX_OVERLAP_FRACTION: f64 = 0.2;
/// States are merged before their exchange if a task has this many for each group.
const MIN_STATES_PER_GROUP: f64 = 2.0;

/// An aggregation with its estimates. Arrays have the left input first.
struct Aggregation<'a> {
    node: &'a AggregateExec,
    band: BandAggregation,
    inputs: [Plan; 2],
    row_counts: [f64; 2],
}

/// The partial states of all groups.
#[derive(Default)]
struct States {
    /// Each of these groups has all its states in one task of this fragment.
    local: Option<Fragment>,
    scattered: Vec<Fragment>,
}

fn estimate_band_seconds(band: &BandAggregation, [left_row_count, right_row_count]: [f64; 2]) -> f64 {
    let step_count = 1.0 + band.specification.calls.len() as f64;
    if band.specification.equi_join_build_side.is_some() {
        return (left_row_count + right_row_count) * (JOIN_PROBE_SECONDS_PER_ROW + step_count * SECONDS_PER_RIGHT_ROW);
    }
    step_count * (left_row_count * SECONDS_PER_LEFT_ROW + right_row_count * SECONDS_PER_RIGHT_ROW)
}

impl Aggregation<'_> {
    fn count_segments(&self) -> f64 {
        self.band.specification.thresholds.len() as f64 + 1.0
    }

    fn create_plan(&self, mode: BandMode, inputs: [Plan; 2]) -> Result<Plan> {
        BandAggregate::new(Arc::clone(&self.band.specification), mode).into_plan(inputs.into())
    }

    /// Aggregates task `i` of `right` for task `i` of `left`.
    fn join_fragments(&self, mode: BandMode, left: Fragment, right: Fragment) -> Result<Fragment> {
        let work_seconds = left.work_seconds
            + right.work_seconds
            + estimate_band_seconds(&self.band, [left.row_count, right.row_count]);
        let plan = self.create_plan(mode, [left.plan, right.plan])?;
        Ok(Fragment { work_seconds, ..Fragment::new(plan, left.task_count, left.row_count) })
    }

    /// Turns the operator's output into the aggregate's partial states.
    fn project_states(&self, rows: Fragment) -> Result<Fragment> {
        let schema = create_aggregate(self.node, AggregateMode::Partial, self.node.input())?.schema();
        let columns = [&self.band.group_keys[..], &self.band.states].concat();
        let plan = project_columns(Arc::clone(&rows.plan), &columns, &schema)?;
        relabel_fragment(rows.extend(plan, 1.0, 0.0, &[]), schema)
    }

    fn merge_states(&self, mode: AggregateMode, states: Fragment, row_count: f64) -> Result<Fragment> {
        let plan = create_aggregate(self.node, mode, &states.plan)?;
        let row_fraction = (row_count / states.row_count.max(1.0)).min(1.0);
        Ok(states.extend(plan, row_fraction, MERGE_SECONDS_PER_ROW, &[]))
    }

    /// If the bands have a fixed width, returns the left time of which their ends are shifts, and those shifts.
    fn find_fixed_shifts(&self) -> Option<(Expression, ShiftRange)> {
        let split_bound = |bound: &BandBound| {
            let (time, shift) = split_shift(&bound.value, &self.inputs[0].schema());
            (time, shift + bound.shift + bound.offset)
        };
        let [(time, first), (other_time, last)] = self.band.specification.bounds.0.each_ref().map(split_bound);
        (*time == *other_time).then_some((time, ShiftRange { first, last: last.max(first) }))
    }
}

impl Distributor {
    /// Returns `None` if `node` has no band join or many-to-many equi-join below it, or needs its pairs.
    pub fn distribute_band_aggregate(
        &mut self,
        node: &AggregateExec,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let (mut bands, mut max_seconds) = (BandAggregation::list_choices(node)?, None);
        let pipeline = RowPipeline::decompose(node.input())?;
        if bands.is_empty()
            && let Some(pair_count) = self.estimator.estimate_many_to_many_pairs(&pipeline.source)?
        {
            bands = BandAggregation::list_equi_join_choices(node, pipeline)?;
            max_seconds = Some(pair_count * AGGREGATE_SECONDS_PER_ROW);
        }
        let mut choices = Vec::new();
        for mut band in bands {
            let [left, right] = band.get_inputs(&band.join).map(|input| self.estimator.estimate_row_count(&input));
            let row_counts = [left?, right?];
            if let Some(max_seconds) = max_seconds {
                // `pair_count` is a high estimate, so it is compared with the higher cost of a general band.
                if estimate_band_seconds(&band, row_counts) > max_seconds {
                    continue;
                }
                let specification = Arc::make_mut(&mut band.specification);
                specification.equi_join_build_side =
                    specification.thresholds.is_empty().then_some(usize::from(row_counts[1] < row_counts[0]));
            }
            choices.push((row_counts, band));
        }
        // Cells need a right time.
        if choices.iter().any(|(_, band)| band.specification.right_bounds.is_none()) {
            choices.retain(|(_, band)| band.specification.right_bounds.is_none());
        }
        let Some((row_counts, band)) = choices.into_iter().min_by(|left, right| left.0[0].total_cmp(&right.0[0]))
        else {
            return Ok(None);
        };
        let join = self.filter_join_input(&band.join)?;
        let inputs = band.get_inputs(&join);
        let (left_keys, segment_count) = band.separate_group_keys();
        let group_count = segment_count as f64 * self.estimator.estimate_distinct_count(&left_keys, &inputs[0])?;
        let aggregation = Aggregation { node, band, inputs, row_counts };
        let seconds = estimate_band_seconds(&aggregation.band, row_counts)
            + group_count * (MERGE_SECONDS_PER_ROW + required.seconds_per_row);
        let mut states = match self.aggregate_bands_in_cells(&aggregation, seconds)? {
            Some(states) => states,
            None => self.aggregate_joined_bands(&aggregation, &join, seconds)?,
        };
        if states.local.is_none() && matches!(&states.scattered[..], [rows] if rows.task_count == 1) {
            states.local = states.scattered.pop().map(|rows| Fragment { is_splittable: false, ..rows });
        }

        let local_groups = states.local.map(|rows| aggregation.merge_states(AggregateMode::Final, rows, group_count));
        let mut fragments = Vec::from_iter(local_groups.transpose()?);
        if !states.scattered.is_empty() {
            let states = Relation { fragments: states.scattered }.map_fragments(|rows| {
                let state_count = group_count * f64::from(rows.task_count);
                match MIN_STATES_PER_GROUP * group_count <= row_counts[0] * aggregation.count_segments() {
                    true => aggregation.merge_states(AggregateMode::PartialReduce, rows, state_count),
                    false => Ok(rows),
                }
            })?;
            let size = AggregateSize::from_group_count(group_count.min(states.get_row_count()).max(1.0));
            fragments.push(self.merge_partial_states(node, states, &size, required)?);
        }
        Ok(Some(Relation { fragments }))
    }

    /// Distributes `join`, and replaces its operator. Any division of the pairs is right for their partial states.
    fn aggregate_joined_bands(&mut self, aggregation: &Aggregation<'_>, join: &Plan, seconds: f64) -> Result<States> {
        let pair_count = self.estimator.estimate_row_count(join)?.max(1.0);
        let pairs = self.distribute_join(join, RequiredProperties::unordered(seconds / pair_count))?;
        let columns = RowPipeline::decompose(aggregation.node.input())?.columns;
        let group_keys = substitute_all(&aggregation.node.group_expr().input_exprs(), &columns)?;
        let is_partitioned = pairs.is_partitioned_by(&get_column_indices(&group_keys));
        let mut states = pairs.map_fragments(|pairs| {
            if BandJoin::find_in(&pairs.plan).is_none() {
                return internal_err!("a fragment of a band join ends with {}", pairs.plan.name());
            }
            let plan = aggregation.create_plan(BandMode::Complete, aggregation.band.get_inputs(&pairs.plan))?;
            aggregation.project_states(pairs.extend(
                plan,
                aggregation.row_counts[0] / pair_count,
                seconds / pair_count,
                &[],
            ))
        })?;
        let local = states.fragments.pop_if(|_| is_partitioned).map(|rows| Fragment { is_splittable: false, ..rows });
        Ok(States { local, scattered: states.fragments })
    }

    /// Returns `None` unless the larger input is a table that can be read in cells, and the other cannot be broadcast.
    fn aggregate_bands_in_cells(&mut self, aggregation: &Aggregation<'_>, seconds: f64) -> Result<Option<States>> {
        let Aggregation { inputs, row_counts, band, .. } = aggregation;
        let (specification, large_side) = (&band.specification, usize::from(row_counts[0] <= row_counts[1]));
        if specification.right_bounds.is_some() {
            return Ok(None);
        }
        let byte_counts = [0, 1].map(|side| row_counts[side] * estimate_row_bytes(&inputs[side].schema()));
        let is_broadcast_cheap = (large_side == 0 || !specification.pads_unmatched_rows)
            && byte_counts[1 - large_side] <= MIN_CELL_JOIN_BYTES.min(byte_counts[large_side] / 20.0);
        let sources = [CellSource::detect(&inputs[0])?, CellSource::detect(&inputs[1])?];
        let Some(source) = sources[large_side].as_ref().filter(|_| !is_broadcast_cheap) else { return Ok(None) };
        let task_count = self.choose_cell_count(&Vec::from_iter(sources.iter().flatten()), seconds);

        let keys = [&specification.left_keys, &specification.right_keys];
        let key_index = choose_cell_key(&source.table, keys[large_side]);
        let [left_key, right_key] = keys.map(|keys| key_index.map(|index| Arc::clone(&keys[index])));
        let fixed_band =
            aggregation.find_fixed_shifts().map(|(time, shifts)| (CellColumns { key: left_key.clone(), time }, shifts));
        let right_columns = CellColumns { key: right_key, time: Arc::clone(&specification.right_time) };
        let left_scan = fixed_band.as_ref().map(|(columns, _)| CellScan::detect_computed_time(&inputs[0], columns));
        let scans = [left_scan.transpose()?.flatten(), CellScan::detect_computed_time(&inputs[1], &right_columns)?];
        let Some(scan) = &scans[large_side] else { return Ok(None) };
        if task_count == 1 || scan.is_scattered(task_count)? {
            return Ok(None);
        }
        let (tree, subtrees) = build_subdivided_cells(&[&scan.extents], scan.limit_cell_count(task_count))?;
        let width = fixed_band.as_ref().map(|(_, shifts)| shifts.last.saturating_sub(shifts.first));
        let count_spanned_cells =
            |cell_count| width.map_or(1.0, |width| scan.count_cells_in_span(cell_count, width as u64));
        let count_opened_splits = |first| scan.count_opened_splits(&tree, ShiftRange { first, last: 0 });
        // A band of days reaches other cells even if no key has several in one day.
        let overlap = width.filter(|_| count_spanned_cells(tree.count_max_cells_per_key()) <= MAX_OVERLAP_FRACTION);
        let is_within_days = count_opened_splits(-overlap.unwrap_or(0))? <= count_opened_splits(0)? * 3 / 2;
        let overlap = overlap.filter(|_| is_within_days);
        let key_count = self.estimator.estimate_distinct_count(keys[1], &inputs[1])?;
        // With few rows for each key, hash partitions are even, and summaries would be no smaller than the rows.
        if tree.get_cell_count() == 1
            || (overlap.is_none() && (4.0 * key_count > row_counts[large_side] || !specification.supports_summaries()))
            || !scan.is_clustered(&tree)?
            || !scan.is_cheaper_in_place(&tree, &[ShiftRange::NONE], SAMPLING_STAGE_COUNT)?
        {
            return Ok(None);
        }

        let cells = BandCells { tree: Arc::new(tree), key: left_key };
        let create_router = |columns, shifts| RouteToCells { tree: Arc::clone(&cells.tree), columns, shifts };
        let pieces = if overlap.is_some() { PieceRows::Subcells(&subtrees) } else { PieceRows::Whole };
        let left_router = fixed_band.map(|(columns, ShiftRange { first, last })| {
            let shifts = [first].into_iter().chain(overlap.is_none().then_some(last));
            create_router(columns, shifts.map(ShiftRange::from_shift).collect())
        });
        let right_router = create_router(right_columns, vec![ShiftRange { first: -overlap.unwrap_or(0), last: 0 }]);
        let (right, right_scan) =
            self.place_scan_in_cells(&inputs[1], scans[1].clone(), &right_router, pieces, SAMPLING_STAGE_COUNT)?;
        let mut states = States::default();
        let left = match scans[0].as_ref().zip(left_router.as_ref()) {
            Some((scan, router)) if large_side == 0 || scan.is_cheaper_in_place(&cells.tree, &router.shifts, 1)? => {
                if specification.pads_unmatched_rows {
                    states.scattered = self.pad_rows_outside_cells(aggregation, scan)?;
                }
                self.scan_cells(scan, &cells.tree, &router.shifts, pieces)?
            }
            _ => {
                let mut rows = self.route_bands(aggregation, &cells, overlap.is_none())?;
                if let Some(router) = left_router.filter(|_| overlap.is_some()) {
                    rows.plan = divide_routed_cells(&router, &subtrees).into_plan(vec![rows.plan])?;
                }
                rows
            }
        };

        let inner_rows = if overlap.is_some() {
            Fragment {
                is_splittable: right_scan.is_some(),
                ..aggregation.join_fragments(BandMode::Complete, left, right)?
            }
        } else {
            let mut rows = aggregation.join_fragments(BandMode::Cell(cells.clone()), left, right)?;
            let cells_per_key = cells.tree.count_cells_per_key();
            let frequent_share =
                FREQUENT_VALUE_FRACTION * count_spanned_cells(cells.tree.count_max_cells_per_key()).min(1.0);
            let crossing_count = row_counts[0] * count_spanned_cells(cells_per_key).clamp(frequent_share, 1.0);
            let summary_count = (key_count * cells_per_key).min(row_counts[1]);
            for rows in self.aggregate_crossing_bands(aggregation, &mut rows, crossing_count, summary_count)? {
                states.scattered.push(aggregation.project_states(rows)?);
            }
            rows
        };
        let inner_states = aggregation.project_states(inner_rows)?;
        match band.has_one_band_per_group(cells.key.as_ref()) {
            true => states.local = Some(inner_states),
            false => states.scattered.push(inner_states),
        }
        Ok(Some(states))
    }

    fn pad_rows_outside_cells(&mut self, aggregation: &Aggregation<'_>, scan: &CellScan) -> Result<Vec<Fragment>> {
        let pad_rows = |rows: Fragment| {
            let no_rows = Arc::new(EmptyExec::new(aggregation.inputs[1].schema()));
            let plan = aggregation.create_plan(BandMode::Complete, [Arc::clone(&rows.plan), no_rows])?;
            aggregation.project_states(rows.extend(plan, 1.0, SECONDS_PER_LEFT_ROW, &[]))
        };
        self.scan_rows_outside_cells(scan)?.into_iter().map(pad_rows).collect()
    }

    fn route_bands(
        &mut self,
        aggregation: &Aggregation<'_>,
        cells: &BandCells,
        copies_to_last_cell: bool,
    ) -> Result<Fragment> {
        let (left, bounds) = (&aggregation.inputs[0], aggregation.band.specification.bounds.clone());
        let router = RouteBands { cells: cells.clone(), bounds, copies_to_last_cell };
        let seconds_per_row = estimate_transfer_seconds(estimate_row_bytes(&left.schema()));
        let rows = self.distribute(left, RequiredProperties::unordered(seconds_per_row))?.map_fragments(|rows| {
            let plan = router.clone().into_plan(vec![Arc::clone(&rows.plan)])?;
            Ok(rows.extend_in_place(plan, 1.0, SECONDS_PER_RIGHT_ROW))
        })?;
        self.partition_by_last_column(rows, cells.tree.get_cell_count())
    }

    /// Returns the states of the bands that leave their cells: from the cells of their ends, and from those in between.
    fn aggregate_crossing_bands(
        &mut self,
        aggregation: &Aggregation<'_>,
        cells: &mut Fragment,
        crossing_count: f64,
        summary_count: f64,
    ) -> Result<[Fragment; 2]> {
        let mut create_output = |output, row_count: f64| -> Result<Fragment> {
            let plan = ReadCellOutput(output).into_plan(vec![Arc::clone(&cells.plan)])?;
            Ok(self.stages.create_side_output(cells, plan, row_count.max(1.0)))
        };
        let end_states = create_output(CellOutput::CrossingStates, 2.0 * crossing_count)?;
        let deferred: Relation = create_output(CellOutput::DeferredRows, crossing_count)?.into();
        let summaries: Relation = create_output(CellOutput::Summaries, summary_count)?.into();
        let keys = &aggregation.band.specification.left_keys;
        let [deferred, summaries] = if keys.is_empty() {
            let deferred = self.commit_relation(deferred)?.read_rows()?.fragments.remove(0);
            let summaries =
                Fragment::new(self.broadcast(summaries, deferred.task_count)?, deferred.task_count, summary_count);
            [deferred, summaries]
        } else {
            let seconds = estimate_band_seconds(&aggregation.band, [crossing_count, summary_count]);
            let task_count =
                self.cost_model.choose_consumer_count(deferred.get_byte_count() + summaries.get_byte_count(), seconds);
            let task_count = self.choose_elastic_width(task_count, &[&deferred]);
            let summary_keys = &list_columns(&summaries.get_schema())[..keys.len()];
            // A key has few summaries, so several tasks can share the rows of a frequent one.
            [
                self.partition_by_hash(deferred, keys, task_count, KEEP_ROWS)?.share_partitions()?,
                self.partition_by_hash(summaries, summary_keys, task_count, KEEP_ROWS)?,
            ]
        };
        Ok([end_states, aggregation.join_fragments(BandMode::Summaries, deferred, summaries)?])
    }
}

impl Fragment {
    /// Lets several tasks share one partition of these rows, if they come straight from an exchange. Each of those tasks
    /// gets that whole partition of its other inputs.
    pub fn share_partitions(self) -> Result<Self> {
        let Some(&[source]) =
            ExchangeInput::find_in(&self.plan).map(ExchangeInput::get_sources).filter(|_| self.task_count > 1)
        else {
            return Ok(self);
        };
        let reader = ExchangeInput::new(vec![StageInput { is_divisible: true, ..source }], self.plan.schema());
        Ok(Self { plan: reader.into_plan(Vec::new())?, partitioning: Partitioning::Unknown, ..self })
    }
}
