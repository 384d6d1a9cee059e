//! Restricts the scans of a join's input by what is known about the other input before the query runs.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::asof::AsofJoinExec;
use coldq_operators::cells::is_cell_time_type;
use coldq_scan::{JoinKeys, KeyTimes, TableScanExec};
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use itertools::Itertools;

use super::conditions::{MatchCondition, list_match_conditions, list_one_sided_conditions};
use super::layout::is_filter_key_type;
use crate::distribute::join::Join;
use crate::distribute::lineage::{KeyAndTime, rewrite_scans_of_values, rewrite_source_scans};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::physical::asof::filter_times;
use crate::time_bounds::{TableBodies, list_computed_bounds, list_table_bodies, shift_bounds, trace_time_bounds};
use crate::value_sources::find_literal_rows;

/// What holds for every row of one input that affects a join's output, and for some row of the other input.
struct MatchRequirement {
    side: usize,
    /// Equal expressions on `side` and on the other input.
    keys: Vec<(Expression, Expression)>,
    /// None has a key.
    times: Vec<MatchCondition>,
}

fn list_requirements(node: &Plan) -> Result<Vec<MatchRequirement>> {
    if let Some(join) = node.downcast_ref::<AsofJoinExec>() {
        // The compared times are left to `rewrite_asof_joins`, which fuses joins whose scans have the same splits.
        let specification = join.get_specification();
        let keys = std::iter::zip(specification.right_keys.clone(), specification.left_keys.clone());
        let keys = keys.filter(|(own, other)| !is_volatile(own) && !is_volatile(other)).collect_vec();
        let schema = join.get_right().schema();
        let times =
            keys.iter().filter(|(own, _)| own.data_type(&schema).is_ok_and(|data_type| is_cell_time_type(&data_type)));
        let times = times.map(|(own, other)| MatchCondition {
            key: None,
            time: Some(Arc::clone(own)),
            source: KeyTimes { key: None, ranges: vec![[(); 2].map(|()| Some((Arc::clone(other), 0)))] },
        });
        return Ok(vec![MatchRequirement { side: RIGHT, times: times.collect(), keys }]);
    }
    let Some(join) = JoinColumns::detect(node).map(|_| Join::try_new(node)).transpose()? else { return Ok(Vec::new()) };
    let describe_side = |side: usize| {
        let conditions = [list_match_conditions(&join, side), list_one_sided_conditions(&join, side)].concat();
        MatchRequirement {
            side,
            keys: std::iter::zip(join.keys[side].clone(), join.keys[1 - side].clone()).collect(),
            times: conditions.into_iter().filter(|condition| condition.key.is_none()).collect(),
        }
    };
    let is_restricted = |side: &usize| join.columns.drops_unmatched_rows(*side) && !join.matches_nulls();
    Ok([LEFT, RIGHT].into_iter().filter(is_restricted).map(describe_side).collect())
}

/// Is given an input of a join and the other input, and may return a replacement of the first.
type Restriction = fn(&Plan, &Plan, &MatchRequirement, &TableBodies) -> Result<Option<Plan>>;

fn restrict_inputs(plan: Plan, restrictions: &[Restriction]) -> Result<Plan> {
    let bodies = list_table_bodies(&plan)?;
    let rewrite_node = |node: Plan| {
        let requirements = list_requirements(&node)?;
        if requirements.is_empty() {
            return Ok(Transformed::no(node));
        }
        let mut children = node.children().into_iter().cloned().collect_vec();
        for (requirement, restrict_input) in requirements.iter().cartesian_product(restrictions) {
            let side = requirement.side;
            if let Some(input) = restrict_input(&children[side], &children[1 - side], requirement, &bodies)? {
                children[side] = input;
            }
        }
        replace_children_if_necessary(node, children).map(Transformed::yes)
    };
    Ok(plan.transform_up(rewrite_node)?.data)
}

/// Drops the splits of each input of a join whose times, by the statistics of the other input, have no match.
pub(crate) fn restrict_join_times(plan: Plan) -> Result<Plan> {
    restrict_inputs(plan, &[restrict_times])
}

/// Like [`restrict_join_times`], but also applies literal rows. The scans keep those while they read their manifests.
pub(crate) fn restrict_deferred_scans(plan: Plan) -> Result<Plan> {
    restrict_inputs(plan, &[restrict_times, restrict_to_literal_rows])
}

fn restrict_times(
    input: &Plan,
    other: &Plan,
    requirement: &MatchRequirement,
    bodies: &TableBodies,
) -> Result<Option<Plan>> {
    let mut result: Option<Plan> = None;
    for condition in &requirement.times {
        let trace_bound = |bound: &Option<(Expression, i64)>| match bound {
            Some((time, shift)) => trace_time_bounds(time, other, bodies).map(|bounds| shift_bounds(bounds, *shift)),
            None => Ok((i64::MIN, i64::MAX)),
        };
        let [first, last] = &condition.source.ranges[0];
        let first_bounds = trace_bound(first)?;
        let last_bounds = if first == last { first_bounds } else { trace_bound(last)? };
        let limits = [(Comparison::GtEq, first_bounds.0), (Comparison::LtEq, last_bounds.1)];
        let values = KeyAndTime { key: None, time: condition.time.clone(), is_below_operator: false };
        let restricted = rewrite_source_scans(result.as_ref().unwrap_or(input), values, &mut |scan, values| {
            let Some(time) = values.time else { return Ok(None) };
            let Some((_, bounds)) = list_computed_bounds(scan, &time)? else { return Ok(None) };
            let excluded_count =
                bounds.iter().filter(|(first, last)| *last < limits[0].1 || *first > limits[1].1).count();
            let add_limit = |scan: TableScanExec, (operator, bound)| {
                Ok(filter_times(&scan, &time, operator, bound)?.unwrap_or(scan))
            };
            // The inputs of a self-join stay equal.
            (10 * excluded_count > bounds.len())
                .then(|| limits.into_iter().try_fold(scan.clone(), add_limit))
                .transpose()
        })?;
        result = restricted.or(result);
    }
    Ok(result)
}

/// Returns each row's inclusive range. A null bound matches nothing, so any range serves.
fn list_time_ranges(bounds: [Option<(&ArrayRef, i64)>; 2]) -> Result<Option<Vec<(i64, i64)>>> {
    let Some(row_count) = bounds.iter().flatten().map(|(times, _)| times.len()).next() else { return Ok(None) };
    let list_bounds = |bound: Option<(&ArrayRef, i64)>| -> Result<Vec<(i64, i64)>> {
        let Some((times, shift)) = bound else { return Ok(vec![(i64::MIN, i64::MAX); row_count]) };
        let times = cast(times, &DataType::Int64)?;
        Ok(times.as_primitive::<Int64Type>().values().iter().map(|&time| shift_bounds((time, time), shift)).collect())
    };
    let ranges = std::iter::zip(list_bounds(bounds[0])?, list_bounds(bounds[1])?);
    Ok(Some(ranges.map(|(first, last)| (first.0, last.1)).collect()))
}

fn restrict_to_literal_rows(
    input: &Plan,
    other: &Plan,
    MatchRequirement { keys, times, .. }: &MatchRequirement,
    bodies: &TableBodies,
) -> Result<Option<Plan>> {
    let bounds = times.first().map_or([None, None], |condition| condition.source.ranges[0].clone());
    let expressions = keys.iter().map(|(_, key)| Some(key)).chain(bounds.iter().map(|bound| Some(&bound.as_ref()?.0)));
    let columns = find_literal_rows(other, &expressions.map(|expression| expression.cloned()).collect_vec(), bodies);
    let ranges = list_time_ranges(
        [0, 1].map(|end| columns[keys.len() + end].as_ref().zip(bounds[end].as_ref().map(|bound| bound.1))),
    )?;
    let time = times.first().and_then(|condition| condition.time.clone()).filter(|_| ranges.is_some());
    let select_key = |((key, _), values): (&(Expression, Expression), &Option<ArrayRef>)| {
        let data_type = values.as_ref()?.data_type();
        (is_filter_key_type(data_type) && key.data_type(&input.schema()).ok()? == *data_type).then(|| Arc::clone(key))
    };
    let values = std::iter::zip(keys, &columns).map(select_key).chain([time]).collect();
    rewrite_scans_of_values(input, values, false, &mut |scan, values, is_below_operator| {
        let (keys, time) = values.split_at(keys.len());
        let keys = std::iter::zip(keys, &columns).filter_map(|(key, values)| key.clone().zip(values.clone())).collect();
        let keys = JoinKeys { keys, time: time[0].clone().zip(ranges.clone()) };
        (!is_below_operator).then(|| scan.keep_matching_splits(keys)).transpose()
    })
}
