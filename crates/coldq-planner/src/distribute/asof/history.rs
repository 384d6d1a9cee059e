//! Finds the matches that are in a join's history, reading it only for the keys that need it.
//!
//! If the history's splits can be divided by key, each task that resolves a range of keys searches its own splits.
//! Otherwise every split may have every key, and only its dictionary tells. If there are many such splits, they are
//! searched by many tasks, in rounds that reach further back, and each round gets only the keys that are still missing.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan};
use coldq_operators::asof::{
    AsofJoinExec, AsofSpecification, DictionaryProbe, Direction, HistoryScan, JoinMode, Probe, SideOutput,
};
use coldq_operators::cells::{CellColumns, Extents, RouteToCells, create_time_literal};
use coldq_scan::TaskAssignment;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use itertools::Itertools;

use super::{Join, NO_SHIFT, Unresolved};
use crate::columns::get_column_index;
use crate::cost::AGGREGATE_SECONDS_PER_ROW;
use crate::distribute::Distributor;
use crate::distribute::cells::{CellScan, build_cell_tree};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::scan::estimate_scan_seconds;
use crate::physical::asof::{divide_scan, get_right_scan};
use crate::row_pipeline::list_columns;
use crate::time_bounds::{TimeBounds, list_split_bounds};

/// The share of the keys that are assumed to need the history.
const MISSING_KEY_SHARE: f64 = 0.25;
/// The time to search splits by their dictionaries, over the time to read them.
const PROBE_COST_SHARE: f64 = 1.0 / 16.0;
/// With fewer rows for each key, a writer may not have used a dictionary.
const MIN_ROWS_PER_DICTIONARY_KEY: f64 = 20.0;
/// The first round's time budget, as a fraction of `Search::recent_seconds`.
const FIRST_ROUND_SHARE: f64 = 0.25;
/// The ratio of consecutive rounds' time budgets. It is large because a round adds two stages even if no key remains.
const ROUND_GROWTH_FACTOR: f64 = 8.0;
/// A search runs in separate stages if its estimated time exceeds this multiple of the stage latency.
const MAX_SEARCH_STAGE_COUNT: f64 = 3.0;
/// Any ranges of keys give the right result, and this many splits show which are balanced.
const MAX_SAMPLED_SPLIT_COUNT: usize = 8192;

/// How a history whose splits are not divided by key is searched.
struct Search {
    probe: Option<DictionaryProbe>,
    /// The time to search splits, over the time to read them.
    cost_share: f64,
    /// The time to read the rows after the history.
    recent_seconds: f64,
}

impl Search {
    fn estimate_seconds(&self, history: &CellScan) -> f64 {
        self.cost_share * estimate_scan_seconds(&history.source.table.scan)
    }
}

impl Distributor {
    pub(super) fn resolve_with_history(
        &mut self,
        join: &Join<'_>,
        rows: Unresolved,
        resolver_count: u32,
        history: &Plan,
    ) -> Result<Relation> {
        let history = describe_history(join, history)?;
        let recent_seconds = get_right_scan(join.node).map_or(0.0, estimate_scan_seconds);
        let history_seconds = estimate_scan_seconds(&history.source.table.scan);
        let expected_seconds = recent_seconds.min(history_seconds) * MISSING_KEY_SHARE;
        let task_count =
            resolver_count.max(self.cost_model.choose_task_count(expected_seconds)).min(join.key_count as u32).max(1);

        let extents = Extents {
            time_bounds: vec![(0, 0); history.extents.row_counts.len()],
            is_sorted_by_key: false,
            ..history.extents.clone()
        };
        let mut sample = extents.take_extents(&sample_indices(extents.row_counts.len()))?;
        if sample.row_counts.len() == extents.row_counts.len() {
            sample.continued_indices.clone_from(&extents.continued_indices);
        }
        let tree = Arc::new(build_cell_tree(&[&sample], task_count.max(2))?);
        let assignments = tree.assign_extents(&extents, NO_SHIFT)?;
        let largest_split_count = assignments.iter().map(Vec::len).max().unwrap_or(0);
        let is_divided_by_key = 10 * largest_split_count <= 9 * extents.row_counts.len();
        let has_several_keys = !join.specification.right_keys.is_empty() && !has_one_key(&extents);
        let probe = find_dictionary_probe(&history).filter(|_| has_several_keys && !is_divided_by_key);
        if has_several_keys && !is_divided_by_key {
            let has_dictionaries =
                probe.is_some() && MIN_ROWS_PER_DICTIONARY_KEY * join.key_count <= history.get_row_count();
            let search =
                Search { probe, cost_share: if has_dictionaries { PROBE_COST_SHARE } else { 1.0 }, recent_seconds };
            // Without rounds, every task that resolves rows searches all splits.
            let search_seconds = search.estimate_seconds(&history) * f64::from(resolver_count);
            if search_seconds > MAX_SEARCH_STAGE_COUNT * self.cost_model.stage_latency_seconds {
                return self.search_in_rounds(join, rows, resolver_count, history, &search);
            }
        }
        let task_count = if is_divided_by_key { task_count } else { resolver_count };

        let (inputs, assignments) = if is_divided_by_key && task_count > 1 {
            let mut route_rows = |rows, key| {
                let router = RouteToCells {
                    tree: Arc::clone(&tree),
                    columns: CellColumns { key, time: lit(0_i64) },
                    shifts: NO_SHIFT.to_vec(),
                };
                self.route_relation(rows, &router)
            };
            (
                [
                    route_rows(rows.left, join.get_left_columns().0.key)?,
                    route_rows(rows.right, join.get_right_columns().key)?,
                ],
                assignments,
            )
        } else {
            let inputs = self.partition_by_keys(join, rows, task_count)?;
            let all_splits = (0..extents.row_counts.len()).collect_vec();
            let task_count = inputs[0].task_count as usize;
            (inputs, vec![all_splits; task_count])
        };
        let history_plan = create_history_plan(join, &history, &assignments, probe)?;
        let mut fragment = self.join_partitions(join, inputs, JoinMode::Complete, Some(history_plan))?;
        fragment.work_seconds += expected_seconds;
        Ok(fragment.into())
    }

    fn search_in_rounds(
        &mut self,
        join: &Join<'_>,
        mut rows: Unresolved,
        task_count: u32,
        history: CellScan,
        search: &Search,
    ) -> Result<Relation> {
        let missing_count = (rows.left.get_row_count() * MISSING_KEY_SHARE).min(join.key_count * 4.0);
        let mut round_seconds = (FIRST_ROUND_SHARE * search.recent_seconds).max(self.cost_model.stage_latency_seconds);
        let (mut fragments, mut remaining) = (Vec::new(), Some(history));
        while let Some(history) = remaining {
            let inputs = self.partition_by_keys(join, rows, task_count)?;
            let mut resolved = self.join_partitions(
                join,
                inputs,
                JoinMode::Cell { probe_filters: Arc::default(), pieces: None },
                None,
            )?;
            rows = self.create_side_outputs(&mut resolved, missing_count, join.key_count)?;
            let left = self.create_side_output(&mut resolved, SideOutput::DeferredRows, missing_count)?;
            fragments.push(resolved);

            let round;
            (round, remaining) = take_round(join, history, round_seconds / search.cost_share)?;
            rows.right.fragments.push(self.search_splits(join, left, &round, search)?);
            round_seconds *= ROUND_GROWTH_FACTOR;
        }
        let inputs = self.partition_by_keys(join, rows, task_count)?;
        fragments.push(self.join_partitions(join, inputs, JoinMode::Complete, None)?);
        Ok(Relation { fragments })
    }

    /// Returns the nearest row of each key of `left` in each task's share of `history`.
    fn search_splits(
        &mut self,
        join: &Join<'_>,
        left: Fragment,
        history: &CellScan,
        search: &Search,
    ) -> Result<Fragment> {
        let (seconds, split_count) = (search.estimate_seconds(history), history.extents.row_counts.len());
        // A later round is seldom needed, so it uses only workers that are running anyway.
        let task_count =
            self.cost_model.choose_task_count(seconds.min(search.recent_seconds)).min(split_count.max(1) as u32);
        // A task with all files of a period finds a key in its last rows, and needs no others.
        let splits = (0..split_count).sorted_by_key(|&index| history.extents.time_bounds[index].1).collect_vec();
        let get_share = |task_index: usize| {
            let [start, end] = [task_index, task_index + 1].map(|index| index * split_count / task_count as usize);
            splits[start..end].iter().copied().sorted_unstable().collect_vec()
        };
        let assignments = (0..task_count as usize).map(get_share).collect_vec();
        let history_plan = create_history_plan(join, history, &assignments, search.probe)?;

        let (keys, specification) = create_key_lookup(join, &left.plan)?;
        let row_fraction = (join.key_count * MISSING_KEY_SHARE / left.row_count.max(1.0)).min(1.0);
        let keys = left.extend(keys, row_fraction, AGGREGATE_SECONDS_PER_ROW, &[]);
        let match_count = keys.row_count * f64::from(task_count).sqrt();
        let keys = self.broadcast(keys.into(), task_count)?;
        let plan = AsofJoinExec::new(keys, join.create_empty_right(), Arc::new(specification), JoinMode::Reduce);
        let plan = Arc::new(plan.with_history(Some(history_plan)));
        Ok(Fragment { work_seconds: seconds * MISSING_KEY_SHARE, ..Fragment::new(plan, task_count, match_count) })
    }
}

/// Returns one index from each of some equal runs. A fixed offset could select the same keys on every day.
fn sample_indices(count: usize) -> Vec<usize> {
    let stride = count.div_ceil(MAX_SAMPLED_SPLIT_COUNT).max(1);
    let select_index = |(run_index, start): (u32, usize)| {
        start + ((run_index.wrapping_mul(0x9E37_79B9) as usize * stride.min(count - start)) >> 32)
    };
    (0..).zip((0..count).step_by(stride)).map(select_index).collect()
}

fn describe_history(join: &Join<'_>, history: &Plan) -> Result<CellScan> {
    CellScan::detect(history, &join.get_right_columns())?
        .ok_or_else(|| internal_datafusion_err!("the history of an ASOF join is not a table scan"))
}

/// Divides `history` at a time, into its nearest rows, which take about `seconds` to read, and any others.
fn take_round(join: &Join<'_>, history: CellScan, seconds: f64) -> Result<(CellScan, Option<CellScan>)> {
    let (scan, time, direction) =
        (&history.source.table.scan, &history.scan_columns.time, join.specification.direction);
    let round_row_count = history.get_row_count() * seconds / estimate_scan_seconds(scan);
    let split_bounds = get_column_index(time).map(|index| list_split_bounds(scan, index)).transpose()?.flatten();
    let get_distance =
        |(bounds, _): &(TimeBounds, &f64)| if direction == Direction::Backward { !bounds.1 } else { bounds.0 };
    let mut splits = split_bounds.into_iter().flatten().zip(&history.extents.row_counts).sorted_by_key(get_distance);
    let mut row_count = 0.0;
    let next_split = splits.find(|&(_, split_row_count)| {
        row_count += split_row_count;
        row_count - split_row_count >= round_row_count
    });
    let next_split = next_split.filter(|_| history.get_row_count() > 2.0 * round_row_count);
    match next_split.map(|(bounds, _)| divide_scan(scan, time, direction, bounds)).transpose()?.flatten() {
        Some((nearer, farther)) => {
            let describe_scan = |scan| describe_history(join, &(Arc::new(scan) as Plan));
            Ok((describe_scan(nearer)?, Some(describe_scan(farther)?)))
        }
        None => Ok((history, None)),
    }
}

fn find_dictionary_probe(history: &CellScan) -> Option<DictionaryProbe> {
    let CellColumns { key, time } = &history.scan_columns;
    let (key_column, time_column) = (get_column_index(key.as_ref()?)?, get_column_index(time)?);
    Some(DictionaryProbe { key_column, time_column, time_shift: history.shift })
}

fn has_one_key(extents: &Extents) -> bool {
    extents.key_bounds.as_ref().is_some_and(|(minimums, maximums)| minimums == maximums)
}

fn create_history_plan(
    join: &Join<'_>,
    history: &CellScan,
    assignments: &[Vec<usize>],
    probe: Option<DictionaryProbe>,
) -> Result<Plan> {
    let scan = &history.source.table.scan;
    let create_assignment = |split_indices: &Vec<usize>| TaskAssignment {
        splits: split_indices.iter().map(|&index| scan.get_splits()[index].clone()).collect(),
        filter: None,
    };
    let scan = scan.with_task_assignments(assignments.iter().map(create_assignment).collect());
    HistoryScan::try_new(&history.extents, assignments, join.specification.direction, probe)?
        .into_plan(vec![Arc::new(scan)])
}

/// Returns the distinct keys of `left`, each with a time beyond the whole history, and the join that looks them up.
fn create_key_lookup(join: &Join<'_>, left: &Plan) -> Result<(Plan, AsofSpecification)> {
    let specification = join.specification;
    let time_type = specification.probes[0].left_time.data_type(&left.schema())?;
    let extremes = if specification.direction == Direction::Backward {
        [i64::MAX, i32::MAX.into()]
    } else {
        [i64::MIN, i32::MIN.into()]
    };
    let time = extremes.into_iter().find_map(|time| create_time_literal(time, &time_type));
    let time =
        time.ok_or_else(|| internal_datafusion_err!("an ASOF join with a history has a time of type {time_type}"))?;
    let probe_keys = specification.probes.iter().map(|probe| &probe.left_keys).unique().collect_vec();
    let groups = specification
        .left_keys
        .iter()
        .chain(probe_keys.iter().copied().flatten())
        .cloned()
        .chain([time])
        .enumerate()
        .map(|(index, key)| (key, format!("key_{index}")));
    let group_by = PhysicalGroupBy::new_single(groups.collect());
    let keys: Plan = Arc::new(AggregateExec::try_new(
        AggregateMode::Single,
        group_by,
        vec![],
        vec![],
        Arc::clone(left),
        left.schema(),
    )?);
    let mut columns = list_columns(&keys.schema()).into_iter();
    let left_time = columns.next_back().expect("the time is the last group key");
    let left_keys = columns.by_ref().take(specification.left_keys.len()).collect();
    let create_probe = |keys: &Vec<_>| Probe {
        left_keys: columns.by_ref().take(keys.len()).collect(),
        left_time: Arc::clone(&left_time),
        is_strict: false,
    };
    let probes = probe_keys.into_iter().map(create_probe).collect();
    Ok((
        keys,
        AsofSpecification { left_keys, probes, output_columns: Vec::new(), ..AsofSpecification::clone(specification) },
    ))
}
