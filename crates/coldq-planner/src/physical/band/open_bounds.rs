//! Finds the inequality that an open-ended bound implies, as in `ts < end_time OR end_time IS NULL`.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_operators::cells::create_time_literal;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, IsNullExpr, Literal, lit};
use datafusion::physical_plan::joins::utils::JoinFilter;

use super::bind_operand;
use crate::columns::get_column_index;
use crate::fallibility::can_call_fail;

/// Returns the lesser and the greater operand of an inequality.
fn split_inequality(expression: &Expression) -> Option<[&Expression; 2]> {
    let binary = expression.downcast_ref::<BinaryExpr>()?;
    match binary.op() {
        Operator::Lt | Operator::LtEq => Some([binary.left(), binary.right()]),
        Operator::Gt | Operator::GtEq => Some([binary.right(), binary.left()]),
        _ => None,
    }
}

/// If `conjunct` is an inequality or a test for NULL, returns an inequality that holds whenever all `conjuncts` do. Where
/// the test is true, an operand is replaced by the extreme value of its type.
pub(super) fn close_open_bound(
    conjunct: &Expression,
    conjuncts: &[&Expression],
    filter: &JoinFilter,
) -> Option<Expression> {
    let disjunction = conjunct.downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == Operator::Or)?;
    let (left, right) = (disjunction.left(), disjunction.right());
    let (test, operands) =
        [(left, right), (right, left)].into_iter().find_map(|(test, other)| Some((test, split_inequality(other)?)))?;
    // Below a join without keys, a projection has computed the test. Any other value might fail on a row that the
    // inequality decides.
    let tested = test.downcast_ref::<IsNullExpr>().map_or(test, IsNullExpr::arg);
    let (tested_side, _) =
        bind_operand(tested, filter).filter(|_| get_column_index(tested).is_some() || operands.contains(&tested))?;
    let close_operand = |operand: &Expression, is_upper: bool| -> Option<Expression> {
        let rejects_null =
            |other: &&Expression| split_inequality(other).is_some_and(|others| others.contains(&operand));
        let is_open = match bind_operand(operand, filter)?.0 == tested_side {
            true => Arc::clone(test),
            false if conjuncts.iter().any(rejects_null) => return Some(Arc::clone(operand)),
            // The test may be what keeps a row from this operand, and it is no column of the operand's side.
            false if operand.exists(|node| can_call_fail(node, filter.schema())).ok()? => return None,
            false => Arc::new(IsNullExpr::new(Arc::clone(operand))),
        };
        let data_type = operand.data_type(filter.schema()).ok()?;
        let extreme = match (data_type.is_floating(), is_upper) {
            (true, true) => ScalarValue::from(f64::NAN).cast_to(&data_type).ok()?,
            (true, false) => ScalarValue::from(f64::NEG_INFINITY).cast_to(&data_type).ok()?,
            (false, _) if data_type.is_temporal() => {
                let extremes = if is_upper { [i64::MAX, i32::MAX.into()] } else { [i64::MIN, i32::MIN.into()] };
                let literal = extremes.into_iter().find_map(|time| create_time_literal(time, &data_type))?;
                literal.downcast_ref::<Literal>()?.value().clone()
            }
            (false, true) => ScalarValue::max(&data_type)?,
            (false, false) => ScalarValue::min(&data_type)?,
        };
        Some(Arc::new(CaseExpr::try_new(None, vec![(is_open, lit(extreme))], Some(Arc::clone(operand))).ok()?))
    };
    Some(Arc::new(BinaryExpr::new(
        close_operand(operands[0], false)?,
        Operator::LtEq,
        close_operand(operands[1], true)?,
    )))
}
