//! What a join's condition says about the key and the time of a row's matches.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::bind_filter_operand;
use coldq_operators::cells::is_cell_time_type;
use coldq_scan::KeyTimes;
use datafusion::common::JoinSide;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use itertools::Itertools;

use crate::distribute::join::Join;
use crate::distribute::lineage::{KeyAndTime, rewrite_source_scans};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::physical::asof::filter_times;
use crate::time_bounds::{find_time_bounds, list_computed_bounds, shift_bounds, split_shift};

/// Each pair of keys is tried.
const MAX_CONSIDERED_KEY_COUNT: usize = 4;

/// A key and a time of a join's large input, and what a row of the small input says about those of its matches.
#[derive(Clone)]
pub(crate) struct MatchCondition {
    pub key: Option<Expression>,
    pub time: Option<Expression>,
    pub source: KeyTimes,
}

/// Lists the choices of a key and a time of `side`, those with both first.
pub(super) fn list_match_conditions(join: &Join<'_>, side: usize) -> Vec<MatchCondition> {
    let schema = join.node.children()[side].schema();
    let keys = std::iter::zip(&join.keys[side], &join.keys[1 - side]).take(MAX_CONSIDERED_KEY_COUNT).collect_vec();
    let mut times = Vec::new();
    if let Some([own, other]) = join.band.as_ref().map(|band| [&band.sides[side], &band.sides[1 - side]]) {
        let [(time, lower_shift), (upper_time, upper_shift)] =
            [&own.lower_bound, &own.upper_bound].map(|bound| split_shift(bound, &schema));
        let first = Some((Arc::clone(&other.lower_bound), -upper_shift - own.upper_offset));
        let last = Some((Arc::clone(&other.upper_bound), other.upper_offset - lower_shift));
        times.extend((*time == *upper_time).then_some((time, [first, last])));
    }
    for (own, other) in &keys {
        let (time, shift) = split_shift(own, &schema);
        times.push((time, [(); 2].map(|()| Some((Arc::clone(other), -shift)))));
    }
    times.retain(|(time, _)| time.data_type(&schema).is_ok_and(|data_type| is_cell_time_type(&data_type)));
    let pairs = keys.iter().map(Some).chain([None]).cartesian_product(times.iter().map(Some).chain([None]));
    pairs
        .filter(|(key, time)| key.map(|key| key.0) != time.map(|time| &time.0))
        .map(|(key, time)| MatchCondition {
            key: key.map(|key| Arc::clone(key.0)),
            time: time.map(|time| Arc::clone(&time.0)),
            source: KeyTimes {
                key: key.map(|key| Arc::clone(key.1)),
                ranges: vec![time.map_or([None, None], |time| time.1.clone())],
            },
        })
        .collect()
}

/// Lists the conjuncts of the join's filter that bound a time of `side` by a value of the other input, such as
/// `date > (SELECT ..)`. A strict comparison gives an inclusive bound, since the join still applies its filter.
pub(super) fn list_one_sided_conditions(join: &Join<'_>, side: usize) -> Vec<MatchCondition> {
    let hash_filter = join.node.downcast_ref::<HashJoinExec>().and_then(HashJoinExec::filter);
    let Some(filter) = hash_filter.or_else(|| join.node.downcast_ref::<NestedLoopJoinExec>()?.filter()) else {
        return Vec::new();
    };
    let (schema, own_side) = (join.node.children()[side].schema(), [JoinSide::Left, JoinSide::Right][side]);
    let parse_conjunct = |conjunct: &Expression| {
        let binary = conjunct.downcast_ref::<BinaryExpr>().filter(|_| !is_volatile(conjunct))?;
        let operands = match binary.op() {
            Comparison::Lt | Comparison::LtEq => [binary.left(), binary.right()],
            Comparison::Gt | Comparison::GtEq => [binary.right(), binary.left()],
            _ => return None,
        };
        let [lower_type, upper_type] = operands.map(|operand| operand.data_type(filter.schema()).ok());
        let [lower, upper] = operands.map(|operand| bind_filter_operand(operand, filter));
        let ((lower_side, lower), (upper_side, upper)) = (lower?, upper?);
        if lower_side == upper_side || lower_type.filter(is_cell_time_type)? != upper_type? {
            return None;
        }
        let has_lower_bound = upper_side == own_side;
        let (time, shift) = split_shift(if has_lower_bound { &upper } else { &lower }, &schema);
        let range = if has_lower_bound { [Some((lower, -shift)), None] } else { [None, Some((upper, -shift))] };
        Some(MatchCondition { key: None, time: Some(time), source: KeyTimes { key: None, ranges: vec![range] } })
    };
    split_conjunction(filter.expression()).into_iter().filter_map(parse_conjunct).collect()
}

/// Drops the splits of each input of a join whose times, by the statistics of the other input, have no match.
pub(crate) fn restrict_join_times(plan: Plan) -> Result<Plan> {
    let rewrite_node = |node: Plan| match JoinColumns::detect(&node) {
        Some(_) => restrict_input_times(&node).map(Transformed::yes),
        None => Ok(Transformed::no(node)),
    };
    Ok(plan.transform_up(rewrite_node)?.data)
}

fn restrict_input_times(node: &Plan) -> Result<Plan> {
    let (join, mut children) = (Join::try_new(node)?, node.children().into_iter().cloned().collect_vec());
    for side in
        [LEFT, RIGHT].into_iter().filter(|&side| join.columns.drops_unmatched_rows(side) && !join.matches_nulls())
    {
        let conditions = [list_match_conditions(&join, side), list_one_sided_conditions(&join, side)].concat();
        for condition in conditions.into_iter().filter(|condition| condition.key.is_none()) {
            let [first_bounds, last_bounds] = condition.source.ranges[0].each_ref().map(|bound| match bound {
                Some((time, shift)) => {
                    find_time_bounds(time, &children[1 - side]).map(|bounds| shift_bounds(bounds, *shift))
                }
                None => Ok((i64::MIN, i64::MAX)),
            });
            let limits = [(Comparison::GtEq, first_bounds?.0), (Comparison::LtEq, last_bounds?.1)];
            let values = KeyAndTime { key: None, time: condition.time, is_below_operator: false };
            let restricted = rewrite_source_scans(&children[side], values, &mut |scan, values| {
                let Some(time) = values.time else { return Ok(None) };
                let Some((_, bounds)) = list_computed_bounds(scan, &time)? else { return Ok(None) };
                let excluded_count =
                    bounds.iter().filter(|(first, last)| *last < limits[0].1 || *first > limits[1].1).count();
                let add_limit =
                    |scan, (operator, bound)| Ok(filter_times(&scan, &time, operator, bound)?.unwrap_or(scan));
                // The inputs of a self-join stay equal.
                (10 * excluded_count > bounds.len())
                    .then(|| limits.into_iter().try_fold(scan.clone(), add_limit))
                    .transpose()
            })?;
            children[side] = restricted.unwrap_or_else(|| Arc::clone(&children[side]));
        }
    }
    replace_children_if_necessary(Arc::clone(node), children)
}
