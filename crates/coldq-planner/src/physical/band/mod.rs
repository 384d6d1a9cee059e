//! Recognizes the hash joins and nested loop joins that are band joins.

mod aggregation;
mod conditions;
mod difference;
mod equality;
mod open_bounds;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_operators::band::{BandJoin, BandSide, ColumnSource, Columns, RowOutput};
use coldq_operators::{bind_filter_operand, fits_in_i64};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinSide, JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use itertools::Itertools;

pub(crate) use self::aggregation::BandAggregation;
use self::difference::find_difference_bounds;
use self::open_bounds::close_open_bound;
use crate::columns::get_column_index;

/// `lower <= upper + upper_offset`, where `upper` reads side `upper_side` and `lower` reads the other.
struct Inequality {
    /// The conjunct that is equivalent to the inequality. `None` if the inequality only follows from one.
    conjunct_index: Option<usize>,
    lower: Expression,
    upper: Expression,
    upper_offset: i64,
    upper_side: usize,
    data_type: DataType,
}

fn get_source(column: &ColumnIndex) -> ColumnSource {
    match column.side {
        JoinSide::Left => Some((0, column.index)),
        JoinSide::Right => Some((1, column.index)),
        JoinSide::None => None,
    }
}

/// If `operand` of `filter` reads one side, returns that side and the operand on that side's schema.
fn bind_operand(operand: &Expression, filter: &JoinFilter) -> Option<(usize, Expression)> {
    let (side, operand) = bind_filter_operand(operand, filter)?;
    Some((get_source(&ColumnIndex { side, index: 0 })?.0, operand))
}

/// Returns the inequalities between the two sides that `conjunct` states or implies.
fn parse_inequalities(conjunct_index: Option<usize>, conjunct: &Expression, filter: &JoinFilter) -> Vec<Inequality> {
    let Some(binary) = conjunct.downcast_ref::<BinaryExpr>().filter(|_| !is_volatile(conjunct)) else {
        return Vec::new();
    };
    let (lower, upper) = match binary.op() {
        Operator::Lt | Operator::LtEq => (binary.left(), binary.right()),
        Operator::Gt | Operator::GtEq => (binary.right(), binary.left()),
        _ => return Vec::new(),
    };
    let create_inequality = |conjunct_index: Option<usize>, lower: &Expression, upper: &Expression, upper_offset| {
        let data_type = lower.data_type(filter.schema()).ok()?;
        let is_ordered = fits_in_i64(&data_type) || matches!(data_type, DataType::Decimal128(..) | DataType::Utf8View);
        let has_supported_type = is_ordered && upper.data_type(filter.schema()).ok()? == data_type;
        let ((lower_side, lower), (upper_side, upper)) = (bind_operand(lower, filter)?, bind_operand(upper, filter)?);
        // The operator compares only a part of each string, so the conjunct must test its candidates.
        let is_exact = !data_type.is_string();
        (has_supported_type && lower_side != upper_side).then_some(Inequality {
            conjunct_index: conjunct_index.filter(|_| is_exact),
            lower,
            upper,
            upper_offset: if is_exact { upper_offset } else { 0 },
            upper_side,
            data_type,
        })
    };
    let is_strict = matches!(binary.op(), Operator::Lt | Operator::Gt);
    let implied = find_difference_bounds(lower, upper, filter.schema()).into_iter();
    let implied = implied.map(|bound| create_inequality(None, &bound.minuend, &bound.subtrahend, bound.maximum));
    implied.chain([create_inequality(conjunct_index, lower, upper, -i64::from(is_strict))]).flatten().collect()
}

/// Counts the sides whose two bounds read the same columns. Such an interval is probably short.
fn count_short_intervals(first: &Inequality, second: &Inequality) -> usize {
    let has_equal_columns = |lower, upper| usize::from(collect_columns(lower) == collect_columns(upper));
    has_equal_columns(&first.lower, &second.upper) + has_equal_columns(&second.lower, &first.upper)
}

/// Returns the band join that is equivalent to `join`, with the same children, if its condition bounds a value of
/// one child from both directions by values of the other. The build side is 0.
pub(crate) fn detect_band_join(join: &Plan) -> Result<Option<BandJoin>> {
    let (keys, filter, join_type, projection) = if let Some(join) = join.downcast_ref::<HashJoinExec>() {
        if join.null_aware || join.null_equality() == NullEquality::NullEqualsNull {
            return Ok(None);
        }
        (join.on(), join.filter(), *join.join_type(), join.projection.as_deref())
    } else if let Some(join) = join.downcast_ref::<NestedLoopJoinExec>() {
        (&[][..], join.filter(), *join.join_type(), join.projection().as_deref())
    } else {
        return Ok(None);
    };
    let Some(filter) = filter else { return Ok(None) };
    let conjuncts = split_conjunction(filter.expression());
    let close_bound = |conjunct| close_open_bound(conjunct, &conjuncts, filter);
    let closed_bounds = conjuncts.iter().copied().filter_map(close_bound);
    let inequalities =
        conjuncts.iter().enumerate().flat_map(|(index, conjunct)| parse_inequalities(Some(index), conjunct, filter));
    let inequalities = closed_bounds.flat_map(|bound| parse_inequalities(None, &bound, filter)).chain(inequalities);
    let (left_bounded, right_bounded): (Vec<_>, Vec<_>) =
        inequalities.partition(|inequality| inequality.upper_side == 0);
    // Both inequalities need one encoding, and that of 64 bits is the fastest.
    let pairs = left_bounded.iter().cartesian_product(&right_bounded);
    let pairs = pairs.filter(|(left, right)| left.data_type.is_string() == right.data_type.is_string());
    let Some((left, right)) = pairs.max_by_key(|(left, right)| {
        (
            !left.data_type.is_string(),
            count_short_intervals(left, right),
            fits_in_i64(&left.data_type) && fits_in_i64(&right.data_type),
        )
    }) else {
        return Ok(None);
    };

    use RowOutput::{Marked, Matched, Unmatched};
    let (has_pair_output, left_output, right_output) = match join_type {
        JoinType::Inner => (true, RowOutput::None, RowOutput::None),
        JoinType::Left => (true, Unmatched, RowOutput::None),
        JoinType::Right => (true, RowOutput::None, Unmatched),
        JoinType::Full => (true, Unmatched, Unmatched),
        JoinType::LeftSemi => (false, Matched, RowOutput::None),
        JoinType::RightSemi => (false, RowOutput::None, Matched),
        JoinType::LeftAnti => (false, Unmatched, RowOutput::None),
        JoinType::RightAnti => (false, RowOutput::None, Unmatched),
        JoinType::LeftMark => (false, Marked, RowOutput::None),
        JoinType::RightMark => (false, RowOutput::None, Marked),
    };
    // The filter tests every candidate of a band of strings, whereas a hash join without pairs stops at a row's first match.
    // A further conjunct may guard a computed bound, which the index evaluates first.
    let has_computed_bound =
        [&left.lower, &left.upper, &right.lower, &right.upper].iter().any(|bound| get_column_index(bound).is_none());
    let may_have_guard = has_computed_bound && conjuncts.len() > 2;
    if left.data_type.is_string() && (may_have_guard || (!has_pair_output && !keys.is_empty())) {
        return Ok(None);
    }
    let create_side = |keys, own: &Inequality, other: &Inequality, row_output| BandSide {
        keys,
        lower_bound: Arc::clone(&other.lower),
        upper_bound: Arc::clone(&own.upper),
        upper_offset: own.upper_offset,
        row_output,
    };
    let (left_keys, right_keys) = keys.iter().cloned().unzip();

    let is_residual = |(index, _): &(usize, _)| ![left.conjunct_index, right.conjunct_index].contains(&Some(*index));
    let residual =
        conjunction_opt(conjuncts.iter().enumerate().filter(is_residual).map(|(_, &conjunct)| Arc::clone(conjunct)));
    let filter_columns = Columns {
        schema: Arc::clone(filter.schema()),
        sources: filter.column_indices().iter().map(get_source).collect(),
    };
    let (_, join_columns) = build_join_schema(&join.children()[0].schema(), &join.children()[1].schema(), &join_type);
    let sources = match projection {
        Some(projection) => projection.iter().map(|&index| get_source(&join_columns[index])).collect(),
        None => join_columns.iter().map(get_source).collect(),
    };
    Ok(Some(BandJoin {
        sides: [create_side(left_keys, left, right, left_output), create_side(right_keys, right, left, right_output)],
        build_side: 0,
        has_pair_output,
        filter: residual.map(|residual| (residual, filter_columns)),
        output: Columns { schema: join.schema(), sources },
    }))
}
