//! What a join's condition says about the key and the time of a row's matches.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_operators::bind_filter_operand;
use coldq_operators::cells::is_cell_time_type;
use coldq_scan::KeyTimes;
use datafusion::common::JoinSide;
use datafusion::logical_expr::Operator as Comparison;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use itertools::Itertools;

use crate::distribute::join::Join;
use crate::time_bounds::split_shift;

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
/// `date > (SELECT ..)`.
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
        let gap = i64::from(matches!(binary.op(), Comparison::Lt | Comparison::Gt));
        let range =
            if has_lower_bound { [Some((lower, gap - shift)), None] } else { [None, Some((upper, -gap - shift))] };
        Some(MatchCondition { key: None, time: Some(time), source: KeyTimes { key: None, ranges: vec![range] } })
    };
    split_conjunction(filter.expression()).into_iter().filter_map(parse_conjunct).collect()
}
