//! Joins few left rows: every task of the right input looks up all of them, and passes on only their matches.
//!
//! If the left rows can prune the right input, it is read in rounds. The first reads a short window before each left
//! row. A row is resolved if its window reaches its match, and only the others get a longer window in the next round.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan};
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, Direction, JoinMode, OutputColumn};
use coldq_operators::cells::is_cell_time_type;
use coldq_scan::{KeyTimes, SearchWindow, SelectUncoveredRows, TimeBound};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;

use super::{Join, SECONDS_PER_PROBE, SECONDS_PER_RIGHT_ROW, Unresolved};
use crate::columns::create_column;
use crate::cost::estimate_row_bytes;
use crate::distribute::cells::replace_descendant;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::join_filter::{FilteredInput, MAX_SELECTIVITY, MatchCondition, TimeLayout};
use crate::distribute::relation::Relation;
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::{Distributor, RequiredProperties};
use crate::physical::asof::are_shifts_of_one_time;
use crate::row_pipeline::ScanSource;

/// Reducing the right input takes one stage more than cells, so the left input must be this many times smaller.
const MIN_REDUCTION_RATIO: f64 = 200.0;
const MAX_BROADCAST_LEFT_BYTES: f64 = 10e6;
/// The first window is this many times the mean gap between a key's right rows. Most keys are far rarer than the mean.
const FIRST_WINDOW_GAP_COUNT: f64 = 64.0;
/// The longest first and last window, as fractions of the right input's period: 11 s and 12 min of one session.
const MAX_WINDOW_FRACTIONS: [f64; 2] = [1.0 / 2048.0, 1.0 / 32.0];
/// About the ratio of consecutive windows. It is large because each round adds stages.
const WINDOW_GROWTH_FACTOR: f64 = 128.0;
const MAX_WINDOW_COUNT: i32 = 3;

impl Join<'_> {
    fn create_match_condition(&self) -> Result<MatchCondition> {
        let specification = self.specification;
        let key_index = specification.scan_key_index.unwrap_or(0);
        let has_time = is_cell_time_type(&specification.right_time.data_type(&self.node.get_right().schema())?);
        let ranges = specification
            .probes
            .iter()
            .map(|probe| self.order_bounds(has_time.then(|| (Arc::clone(&probe.left_time), 0)), None));
        Ok(MatchCondition {
            key: specification.right_keys.get(key_index).cloned(),
            time: has_time.then(|| Arc::clone(&specification.right_time)),
            source: KeyTimes { key: specification.left_keys.get(key_index).cloned(), ranges: ranges.collect() },
        })
    }

    /// Returns the index of a further key such as the date, which bounds the times of a row's matches from both sides.
    fn find_period_key(&self) -> Option<usize> {
        let (specification, schema) = (self.specification, self.node.get_right().schema());
        let is_period = |&index: &usize| {
            let data_type = specification.right_keys[index].data_type(&schema);
            index != specification.scan_key_index.unwrap_or(0)
                && data_type.is_ok_and(|data_type| data_type.is_temporal() && is_cell_time_type(&data_type))
        };
        (0..specification.right_keys.len()).find(is_period)
    }

    /// Returns a condition that passes all right rows with the key and the period of a left row, or else with its key.
    fn create_equality_condition(&self) -> Result<MatchCondition> {
        let (mut condition, index) = (self.create_match_condition()?, self.find_period_key());
        let bound = index.map(|index| (Arc::clone(&self.specification.left_keys[index]), 0));
        condition.time = index.map(|index| Arc::clone(&self.specification.right_keys[index]));
        condition.source.ranges = vec![[bound.clone(), bound]];
        Ok(condition)
    }

    fn order_bounds(&self, left_time: TimeBound, right_time: TimeBound) -> [TimeBound; 2] {
        if self.specification.direction == Direction::Backward {
            [right_time, left_time]
        } else {
            [left_time, right_time]
        }
    }

    /// Returns the left rows, each followed by the time of every probe's match in `right`, and the periods between.
    fn join_match_times(&self, left: Plan, right: Plan) -> Result<(Plan, KeyTimes)> {
        let (specification, column_count) = (self.specification, left.schema().fields().len());
        let time_field = Arc::new(Field::new("match_time", specification.right_time.data_type(&right.schema())?, true));
        let schema = Schema::new([&left.schema().fields()[..], &vec![time_field; specification.probes.len()]].concat());
        let ranges = specification.probes.iter().enumerate().map(|(index, probe)| {
            self.order_bounds(
                Some((Arc::clone(&probe.left_time), 0)),
                Some((create_column(&schema, column_count + index), 0)),
            )
        });
        let periods = KeyTimes { ranges: ranges.collect(), ..self.create_match_condition()?.source };
        let left_columns = (0..column_count).map(|column_index| OutputColumn::Left { column_index });
        let times =
            (0..specification.probes.len()).map(|probe_index| OutputColumn::Right { probe_index, column_index: 0 });
        let specification = AsofSpecification {
            right_outputs: vec![Arc::clone(&specification.right_time)],
            output_columns: left_columns.chain(times).collect(),
            output_schema: Arc::new(schema),
            ..AsofSpecification::clone(specification)
        };
        Ok((Arc::new(AsofJoinExec::new(left, right, Arc::new(specification), JoinMode::Complete)), periods))
    }
}

/// Is given the committed left rows, and the most that there can be.
type SmallInputJoiner<'a> = dyn Fn(&mut Distributor, &SharedRows, f64) -> Result<Relation> + 'a;

/// A join, or a chain of joins whose right inputs can be searched at the same time.
pub(super) struct JoinGroup<'a> {
    pub last_node: &'a AsofJoinExec,
    /// Each has the left input of the first.
    pub joins: &'a [Join<'a>],
    /// Returns the rows of `last_node`.
    pub join_few_rows: &'a SmallInputJoiner<'a>,
}

impl JoinGroup<'_> {
    /// Returns `last_node` with some inputs of `joins` replaced.
    fn replace_inputs(&self, replacements: Vec<(&Plan, Plan)>) -> Result<AsofJoinExec> {
        let node = self.last_node;
        let (mut left, mut right) = (Arc::clone(node.get_left()), Arc::clone(node.get_right()));
        for (input, replacement) in replacements {
            match Arc::ptr_eq(input, &right) {
                true => right = replacement,
                false => left = replace_descendant(&left, input, replacement)?,
            }
        }
        let join = AsofJoinExec::new(left, right, Arc::clone(node.get_specification()), JoinMode::Complete);
        Ok(join.with_history(node.get_history().cloned()))
    }
}

/// Lists the windows of the rounds before the last, which has none.
fn list_windows(layout: TimeLayout, rows_per_key: f64) -> impl Iterator<Item = SearchWindow> {
    let [short_length, long_length] = MAX_WINDOW_FRACTIONS.map(|fraction| fraction * layout.duration);
    let mean_gap = layout.duration / rows_per_key.max(1.0);
    let first_length = short_length.min(FIRST_WINDOW_GAP_COUNT * mean_gap);
    // On files that are sorted by the key, a key with a long gap has few row groups.
    let ratio = if layout.is_sorted_by_key { short_length } else { long_length } / first_length;
    let step_count = (ratio.log(WINDOW_GROWTH_FACTOR).round() as i32).min(MAX_WINDOW_COUNT - 1);
    let first_length = if step_count == 0 { first_length * ratio } else { first_length };
    (0..=step_count).map(move |index| SearchWindow {
        max_length: (first_length * ratio.powf(f64::from(index) / f64::from(step_count.max(1)))).ceil() as i64,
        max_total_length: if layout.is_sorted_by_key { i64::MAX } else { (MAX_SELECTIVITY * layout.duration) as i64 },
        max_window_count: (MAX_SELECTIVITY / layout.point_selectivity) as usize,
    })
}

impl Distributor {
    /// Returns `None` unless the left input may be small or have few keys, or the probes have unrelated times.
    pub(super) fn join_small_left_input(
        &mut self,
        group: &JoinGroup<'_>,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let (joins, left) = (group.joins, group.joins[0].node.get_left());
        let row_bytes = estimate_row_bytes(&left.schema());
        let right_row_count = joins.iter().map(|join| join.right_row_count).fold(0.0, f64::max);
        let mut max_row_count = (right_row_count / MIN_REDUCTION_RATIO).min(MAX_BROADCAST_LEFT_BYTES / row_bytes);
        let [low_row_count, high_row_count] = self.estimator.estimate_row_range(left)?;
        let times = joins.iter().flat_map(|join| &join.specification.probes).map(|probe| &probe.left_time);
        if high_row_count <= max_row_count || !are_shifts_of_one_time(times, &left.schema())? {
            let left_rows = self.commit_plan(left)?;
            return (group.join_few_rows)(self, &left_rows, max_row_count.max(high_row_count)).map(Some);
        }
        let is_planned = SharedRows::find_in(left).is_some() || !self.can_plan_alternatives();
        let mut filters = Vec::new();
        for join in joins.iter().filter(|_| !is_planned) {
            let (right, condition) = (join.node.get_right(), join.create_match_condition()?);
            let Some(filtered) = self.mark_scans(right, left, &condition, f64::INFINITY)? else { continue };
            let window_count =
                self.list_join_windows(join, &filtered)?.first().map_or(0, |window| window.max_window_count);
            max_row_count = max_row_count.min((window_count / join.specification.probes.len()) as f64);
            filters.push((right, self.bound_by_period(join, (condition, filtered), f64::INFINITY)?));
        }
        if filters.is_empty() {
            return self.filter_right_inputs_by_key_source(group, required);
        }
        let join_filtered_inputs = |distributor: &mut Self, mut shared_left: Plan| {
            let mut replacements = Vec::new();
            for (right, (condition, filtered)) in &filters {
                shared_left = distributor.share_filter_source(&shared_left, filtered, condition.clone())?;
                replacements.push((*right, Arc::clone(&filtered.plan)));
            }
            replacements.push((left, shared_left));
            distributor.distribute_asof_join(&group.replace_inputs(replacements)?, required)
        };
        if low_row_count > max_row_count {
            return join_filtered_inputs(self, Arc::clone(left)).map(Some);
        }
        let left_rows = self.commit_plan(left)?;
        let relation = self.plan_alternatives(&left_rows, max_row_count * row_bytes, |distributor, is_small| {
            if is_small {
                return (group.join_few_rows)(distributor, &left_rows, max_row_count);
            }
            // Cells read a table again sooner than they receive its rows.
            if ScanSource::detect(left)?.is_some() {
                return distributor.distribute_asof_join(group.last_node, required);
            }
            join_filtered_inputs(distributor, left_rows.clone().into_plan(vec![Arc::clone(left)])?)
        });
        relation.map(Some)
    }

    /// Returns `None` unless a small table below the left input prunes a right input.
    fn filter_right_inputs_by_key_source(
        &mut self,
        group: &JoinGroup<'_>,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let mut replacements = Vec::new();
        for join in group.joins {
            let (right, equality) = (join.node.get_right(), join.create_equality_condition()?);
            let keys = MatchCondition {
                time: None,
                source: KeyTimes { ranges: vec![[None, None]], ..equality.source.clone() },
                ..equality.clone()
            };
            let filtered = self.filter_by_key_source(right, join.node.get_left(), &[equality, keys])?;
            replacements.extend(filtered.map(|filtered| (right, filtered)));
        }
        if replacements.is_empty() {
            return Ok(None);
        }
        self.distribute_asof_join(&group.replace_inputs(replacements)?, required).map(Some)
    }

    fn list_join_windows(&mut self, join: &Join<'_>, filtered: &FilteredInput) -> Result<Vec<SearchWindow>> {
        let Some(layout) = filtered.time_layout else { return Ok(Vec::new()) };
        let (mut keys, period_index) = (join.specification.list_all_right_keys(), join.find_period_key());
        period_index.map(|index| keys.remove(index));
        let key_count = self.estimator.estimate_distinct_count(&keys, join.node.get_right())?;
        // In sorted files, the whole period of a key without a row in the first window has few pages.
        let count = if layout.is_sorted_by_key && period_index.is_some() { 1 } else { usize::MAX };
        Ok(list_windows(layout, join.right_row_count / layout.matching_fraction / key_count).take(count).collect())
    }

    /// Replaces a filter that passes all earlier times of a key by one that passes its period, if the join has one.
    fn bound_by_period(
        &mut self,
        join: &Join<'_>,
        unbounded: (MatchCondition, FilteredInput),
        max_row_count: f64,
    ) -> Result<(MatchCondition, FilteredInput)> {
        let condition = join.create_equality_condition()?;
        let filtered = self.mark_scans(join.node.get_right(), join.node.get_left(), &condition, max_row_count)?;
        Ok(filtered
            .filter(|filtered| filtered.time_layout.is_some())
            .map_or(unbounded, |filtered| (condition, filtered)))
    }

    pub(super) fn reduce_right_input(
        &mut self,
        join: &Join<'_>,
        left: &SharedRows,
        max_row_count: f64,
    ) -> Result<Relation> {
        let (rows, task_count) = self.search_right_input(join, left, max_row_count)?;
        self.resolve_rows(join, rows, task_count)
    }

    /// Returns the rows of `left`, right rows that include their matches, and the number of tasks that should join them.
    pub(super) fn search_right_input(
        &mut self,
        join: &Join<'_>,
        left: &SharedRows,
        max_row_count: f64,
    ) -> Result<(Unresolved, u32)> {
        let join = &Join { left_row_count: join.left_row_count.min(max_row_count), ..*join };
        let (right, condition) = (join.node.get_right(), join.create_match_condition()?);
        let (mut matches, mut domains) = (Relation { fragments: Vec::new() }, Vec::<Plan>::new());
        let last_right = loop {
            let Some(filtered) = self.mark_scans(right, join.node.get_left(), &condition, max_row_count)? else {
                break Arc::clone(right);
            };
            let mut unresolved = self.gather(left.read_rows()?, KEEP_ROWS)?;
            if !domains.is_empty() {
                let (plan, periods) =
                    join.join_match_times(Arc::clone(&unresolved.plan), self.gather(matches.clone(), KEEP_ROWS)?.plan)?;
                let remove_resolved = |rows, domain: &Plan| {
                    SelectUncoveredRows(periods.clone()).into_plan(vec![rows, Arc::clone(domain)])
                };
                unresolved = unresolved.extend(domains.iter().try_fold(plan, remove_resolved)?, 1.0, 0.0, &[]);
            }
            unresolved.row_count = join.left_row_count;
            // A join in the right input may emit wrong rows outside the domain, which a complete one makes harmless.
            let has_joins = right.exists(|node| Ok(node.children().len() > 1))?;
            let window = self.list_join_windows(join, &filtered)?.get(domains.len()).copied().filter(|_| !has_joins);
            if window.is_none() {
                let (condition, filtered) = self.bound_by_period(join, (condition, filtered), max_row_count)?;
                domains.push(self.commit_domain(&filtered, unresolved.into(), condition.source, None)?);
                break filtered.plan;
            }
            domains.push(self.commit_domain(&filtered, unresolved.into(), condition.source.clone(), window)?);
            let round = self.select_matches(join, left, &filtered.plan)?;
            matches.fragments.extend(self.commit_relation(round)?.read_rows()?.fragments);
        };
        matches.fragments.extend(self.select_matches(join, left, &last_right)?.fragments);
        let mut left = self.gather(left.read_rows()?, KEEP_ROWS)?;
        (left.row_count, left.byte_count) =
            (join.left_row_count, join.left_row_count * estimate_row_bytes(&left.plan.schema()));
        let rows = Unresolved { left: left.into(), right: matches };
        let task_count = if domains.len() > 1 { 1 } else { self.choose_resolver_count(join, &rows) };
        Ok((rows, task_count))
    }

    /// Returns the rows of `right` that match a row of `left` within their task.
    fn select_matches(&mut self, join: &Join<'_>, left: &SharedRows, right: &Plan) -> Result<Relation> {
        let right = self.distribute(right, RequiredProperties::unordered(SECONDS_PER_RIGHT_ROW))?;
        let left = self.broadcast(left.read_rows()?, right.get_task_count())?;
        let match_count = join.left_row_count * join.specification.probes.len() as f64;
        let row_fraction = (4.0 * match_count / join.right_row_count.max(1.0)).min(1.0);
        right.map_fragments(|mut right| {
            let plan = join.create_plan(&left, &right.plan, JoinMode::Reduce);
            right.work_seconds += match_count * SECONDS_PER_PROBE * f64::from(right.task_count);
            Ok(right.extend_in_place(Arc::new(plan), row_fraction, SECONDS_PER_RIGHT_ROW))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_window_does_not_grow_with_the_period() {
        let list_lengths = |day_count: f64, is_sorted_by_key| -> Vec<i64> {
            let layout = TimeLayout {
                duration: day_count * 23_400.0,
                point_selectivity: 1e-6,
                matching_fraction: 1.0,
                is_sorted_by_key,
            };
            list_windows(layout, day_count * 150_000.0).map(|window| window.max_length).collect()
        };
        assert_eq!(list_lengths(1.0, false), [10, 732]);
        assert_eq!(list_lengths(250.0, false), [10, 1351, 182_813]);
        assert_eq!(list_lengths(1.0, true), [12]);
        assert_eq!(list_lengths(250.0, true), [10, 2857]);
    }
}
