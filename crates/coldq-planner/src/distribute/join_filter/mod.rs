//! Lets the keys and times of a join's small input prune the scans of its other input.
//!
//! Those scans wait for the small input, and for one more stage unless that has one task, so a filter is planned only if it may save much more. A
//! marked scan is distributed like any other, and is connected to its splits once all stages exist.

mod conditions;
mod connection;
mod key_source;
mod layout;
mod restriction;

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Routing};
use coldq_protocol::Distribution;
use coldq_scan::{Assumption, JoinFilter, KeyTimes, SearchWindow, SummarizeDomain};
use datafusion::error::Result;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use itertools::Itertools;

pub(crate) use self::conditions::MatchCondition;
use self::conditions::{list_match_conditions, list_one_sided_conditions};
use self::layout::describe_times;
pub(crate) use self::layout::{TimeLayout, count_distinct_bounds, is_filter_key_type, is_sorted_by};
pub(crate) use self::restriction::{restrict_deferred_scans, restrict_join_times};
use crate::columns::get_column_index;
use crate::cost::MERGE_SECONDS_PER_ROW;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::join::Join;
use crate::distribute::lineage::{KeyAndTime, rewrite_source_scans};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::scan::{estimate_scan_seconds, summarize_scans};
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::{Distributor, RequiredProperties};
use crate::join_columns::{LEFT, RIGHT};
use crate::statistics::CardinalityEstimator;
use crate::value_sources::list_copied_values;

/// A scan is filtered only if its work is at least this many stage latencies.
const MIN_SCAN_STAGE_COUNT: f64 = 40.0;
/// The same for a filter on keys alone, with which the join itself skips pages.
const MIN_KEY_FILTER_STAGE_COUNT: f64 = 160.0;
/// The same for a scan whose rows are grouped, sorted or joined before they reach the join.
const MIN_OPERATOR_INPUT_STAGE_COUNT: f64 = 5.0;
/// The same if the small input has one row, as a scalar subquery has.
const MIN_SCALAR_FILTER_STAGE_COUNT: f64 = 2.0;
/// The work of the small input's largest scan, as a fraction of the filtered scan's, if pruning is unlikely.
const MAX_SOURCE_WORK_FRACTION: f64 = 0.3;
/// A filter is planned if, by a low estimate, it passes at most this fraction of the scan.
pub(crate) const MAX_SELECTIVITY: f64 = 0.25;
/// The same if the small input has one row, which may select one of two days.
const MAX_SCALAR_SELECTIVITY: f64 = 0.75;
/// A table with this many rows for each key has ticks. The keys of some of its rows are mostly the frequent ones.
const MIN_ROWS_PER_FREQUENT_KEY: f64 = 100.0;
/// One task summarizes this many rows in 0.1 s. An input with certainly more is not worth committing for a filter.
const MAX_SOURCE_ROW_COUNT: f64 = 1e6;

/// A plan whose scans have a filter that still lacks its domain.
pub(crate) struct FilteredInput {
    pub plan: Plan,
    filter_id: usize,
    /// A low estimate.
    saved_seconds: f64,
    max_key_count: usize,
    has_earlier_filters: bool,
    /// Set if a scan is filtered by time.
    pub time_layout: Option<TimeLayout>,
}

fn list_filterable_sides(join: &Join<'_>) -> Vec<usize> {
    // A rewrite of a filtered join passes here again.
    let is_filtered = join.node.children().into_iter().any(|child| SharedRows::find_in(child).is_some());
    let can_filter = |&side: &usize| join.columns.drops_unmatched_rows(side) && !join.matches_nulls() && !is_filtered;
    [LEFT, RIGHT].into_iter().filter(can_filter).collect()
}

/// Returns the fewest values that `key` has in `plan`, or in an input from which all its rows have that key.
#[recursive::recursive]
fn estimate_key_count(estimator: &mut CardinalityEstimator, key: Option<&Expression>, plan: &Plan) -> Result<f64> {
    let mut key_count = estimator.estimate_distinct_count(key.cloned().as_slice(), plan)?;
    let Some(column_index) = key.and_then(get_column_index) else { return Ok(key_count) };
    for (child_index, child) in plan.children().into_iter().enumerate() {
        if let Some(Some(key)) = list_copied_values(plan, child_index).get(column_index) {
            key_count = key_count.min(estimate_key_count(estimator, Some(key), child)?);
        }
    }
    Ok(key_count)
}

impl Distributor {
    /// Returns true if one input of the join `node` is worth committing to prune the other.
    pub fn has_pruning_input(&mut self, node: &Plan) -> Result<bool> {
        Ok(self.choose_join_filter(&Join::try_new(node)?)?.is_some())
    }

    /// Returns the side whose filter saves the most, with its condition and its marked plan.
    fn choose_join_filter(&mut self, join: &Join<'_>) -> Result<Option<(usize, MatchCondition, FilteredInput)>> {
        let (children, mut candidates) = (join.node.children(), Vec::new());
        for side in list_filterable_sides(join) {
            let mut conditions = list_match_conditions(join, side);
            // The union of many half-infinite ranges covers nearly all times.
            if self.estimator.estimate_row_count(children[1 - side])? <= 1.0 {
                conditions.extend(list_one_sided_conditions(join, side));
            }
            for condition in conditions {
                let filtered = self.mark_scans(children[side], children[1 - side], &condition, f64::INFINITY)?;
                candidates.extend(filtered.map(|filtered| (side, condition, filtered)));
            }
        }
        Ok(candidates.into_iter().rev().max_by(|left, right| left.2.saved_seconds.total_cmp(&right.2.saved_seconds)))
    }

    /// Returns a join with the rows of `node`, in which one input may be committed and prune the other.
    pub fn filter_join_input(&mut self, node: &Plan) -> Result<Plan> {
        let (join, mut children) = (Join::try_new(node)?, node.children().into_iter().cloned().collect_vec());
        let Some((side, condition, filtered)) = self.choose_join_filter(&join)? else {
            for side in list_filterable_sides(&join) {
                let conditions = list_match_conditions(&join, side);
                if let Some(input) = self.filter_by_key_source(&children[side], &children[1 - side], &conditions)? {
                    children[side] = input;
                    return replace_children_if_necessary(Arc::clone(node), children);
                }
            }
            return Ok(Arc::clone(node));
        };
        children[1 - side] = self.share_filter_source(&children[1 - side], &filtered, condition)?;
        children[side] = filtered.plan;
        replace_children_if_necessary(Arc::clone(node), children)
    }

    /// Commits `source` and its domain, and returns a plan that reads those rows again.
    pub fn share_filter_source(
        &mut self,
        source: &Plan,
        filtered: &FilteredInput,
        condition: MatchCondition,
    ) -> Result<Plan> {
        let shared = self.share_rows(source)?;
        let rows = self.distribute(&shared, RequiredProperties::unordered(0.0))?;
        self.commit_domain(filtered, rows, condition.source, None)?;
        Ok(shared)
    }

    /// Adds a filter to the scans of `input` that the rows of `source`, at most `max_row_count`, may prune enough.
    pub fn mark_scans(
        &mut self,
        input: &Plan,
        source: &Plan,
        condition: &MatchCondition,
        max_row_count: f64,
    ) -> Result<Option<FilteredInput>> {
        let [low_counts, expected_counts] = [Assumption::Low, Assumption::Expected].map(|assumption| {
            self.estimator.estimate_under(assumption, |estimator| {
                let key_count = estimate_key_count(estimator, condition.source.key.as_ref(), source)?;
                Ok([estimator.estimate_row_count(source)?, key_count].map(|count| count.min(max_row_count)))
            })
        });
        let counts = [low_counts?, expected_counts?];
        if counts[0][0] > MAX_SOURCE_ROW_COUNT {
            return Ok(None);
        }
        let high_row_count = self.estimator.estimate_row_range(source)?[1];
        let (is_scalar, origin_row_count) =
            (high_row_count <= 1.0, self.estimator.estimate_unfiltered_row_count(source)?);
        let source_seconds = summarize_scans(source)?.largest_scan_seconds;
        self.join_filter_count += 1;
        let (filter_id, mut saved_seconds, mut max_key_count, mut time_layout) = (self.join_filter_count, 0.0, 0, None);
        let mut has_earlier_filters = false;
        let values = KeyAndTime { key: condition.key.clone(), time: condition.time.clone(), is_below_operator: false };
        let plan = rewrite_source_scans(input, values, &mut |scan, KeyAndTime { key, time, is_below_operator }| {
            let (schema, seconds) = (scan.schema(), estimate_scan_seconds(scan));
            let min_stage_count = match (is_below_operator, &time) {
                _ if is_scalar => MIN_SCALAR_FILTER_STAGE_COUNT,
                (true, _) => MIN_OPERATOR_INPUT_STAGE_COUNT,
                (false, Some(_)) => MIN_SCAN_STAGE_COUNT,
                (false, None) => MIN_KEY_FILTER_STAGE_COUNT,
            };
            if seconds < min_stage_count * self.cost_model.stage_latency_seconds {
                return Ok(None);
            }
            let key_index = key
                .as_ref()
                .and_then(get_column_index)
                .filter(|&index| is_filter_key_type(schema.field(index).data_type()));
            let is_sorted_by_key = key_index.is_some_and(|index| is_sorted_by(scan, index));
            let key = key.filter(|_| key_index.is_some());
            let scan_key_count =
                self.estimator.estimate_distinct_count(key.as_slice(), &(Arc::new(scan.clone()) as Plan))?;
            let scan_key_count = scan_key_count.max(key_index.map_or(0.0, |index| count_distinct_bounds(scan, index)));
            let sorted_key = key_index.filter(|_| is_sorted_by_key).map(|index| (index, scan_key_count));
            let layout = time.as_ref().map(|time| describe_times(scan, time, sorted_key)).transpose()?.flatten();
            let has_frequent_keys = origin_row_count > MIN_ROWS_PER_FREQUENT_KEY * scan_key_count
                && high_row_count > MAX_SELECTIVITY * scan_key_count;
            let [selectivity, expected_selectivity] = counts.map(|[row_count, key_count]| {
                // The join itself tests the keys of unsorted rows as cheaply.
                let tests_keys = is_sorted_by_key || is_below_operator;
                // By Zipf's law, the `sqrt(n)` most frequent of `n` keys have half of the rows.
                let has_most_rows = has_frequent_keys && key_count * key_count > scan_key_count;
                let key_selectivity = if tests_keys && !has_most_rows { key_count / scan_key_count } else { 1.0 };
                let range_count = row_count * condition.source.ranges.len() as f64;
                key_selectivity.min(layout.map_or(1.0, |layout| range_count * layout.point_selectivity))
            });
            let is_wait_long = source_seconds > MAX_SOURCE_WORK_FRACTION * seconds;
            let max_selectivity = if is_scalar { MAX_SCALAR_SELECTIVITY } else { MAX_SELECTIVITY };
            if selectivity > max_selectivity || (is_wait_long && expected_selectivity > max_selectivity) {
                return Ok(None);
            }
            saved_seconds += seconds * (1.0 - selectivity);
            max_key_count = max_key_count.max(if layout.is_some() { usize::MAX } else { scan_key_count as usize / 2 });
            time_layout = time_layout.or(layout);
            has_earlier_filters |= !scan.list_join_filters().is_empty();
            let filter = JoinFilter::new(filter_id, key, time.filter(|_| layout.is_some()), selectivity);
            scan.with_join_filter(filter).map(Some)
        })?;
        Ok(plan.map(|plan| FilteredInput {
            plan,
            filter_id,
            saved_seconds,
            max_key_count,
            has_earlier_filters,
            time_layout,
        }))
    }

    /// Adds the stage that computes the domain of `filtered` from `rows`, and returns a plan that reads it.
    pub fn commit_domain(
        &mut self,
        filtered: &FilteredInput,
        mut rows: Relation,
        values: KeyTimes,
        window: Option<SearchWindow>,
    ) -> Result<Plan> {
        let summarize_rows = |operator: &SummarizeDomain, fragment: Fragment| {
            let plan = operator.clone().into_plan(vec![Arc::clone(&fragment.plan)])?;
            let row_fraction = (MAX_SOURCE_ROW_COUNT / fragment.row_count).min(1.0);
            Ok(Fragment { is_splittable: false, ..fragment.extend(plan, row_fraction, MERGE_SECONDS_PER_ROW, &[]) })
        };
        let mut operator = SummarizeDomain::new(values, filtered.max_key_count, window);
        if window.is_none()
            && !rows.is_single_task()
            && self.cost_model.choose_task_count(rows.get_row_count() * MERGE_SECONDS_PER_ROW) > 1
        {
            rows = rows.map_fragments(|fragment| summarize_rows(&operator, fragment))?;
            operator = operator.create_merger();
        }
        let is_single_task = rows.is_single_task();
        let mut rows = self.gather(rows, KEEP_ROWS)?;
        // The stage of a domain also reads the earlier domains of its scans, which may depend on the producer of `rows`.
        if is_single_task && !filtered.has_earlier_filters {
            rows = self.stages.read_in_producer(rows)?;
        }
        let fragment = summarize_rows(&operator, rows)?;
        let output = self.stages.add_output(fragment, Routing::SINGLE_PARTITION);
        let domain = output.read_rows(Distribution::Broadcast)?.plan;
        self.domains.insert(filtered.filter_id, output);
        Ok(domain)
    }
}
