//! Turns conditions on the pairs of a band join into conditions on its left rows, so that an aggregate need not list the pairs.
//!
//! A comparison of the right time with a left time is constant within a segment of the band, and becomes a flag of that
//! segment. An argument that reads right columns and a left condition is computed for each value of the condition.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_operators::band::BandBound;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr, lit,
};

use super::aggregation::SideColumns;
use crate::time_bounds::split_shift;

/// Each threshold can add an output row for every left row.
const MAX_THRESHOLD_COUNT: usize = 16;

/// Collects the left times with which expressions on a join's output compare the right time.
pub(super) struct ThresholdCollector<'a> {
    /// Those of the left and the right input. The flag of threshold `i` is the `i`th column after them.
    pub columns: &'a [SideColumns; 2],
    pub left_schema: &'a Schema,
    pub right_time: &'a Expression,
    pub time_type: DataType,
    pub thresholds: Vec<BandBound>,
}

impl ThresholdCollector<'_> {
    /// Returns `expression` with flags in place of its comparisons of the two times.
    pub fn replace_comparisons(&mut self, expression: Expression) -> Result<Expression> {
        let replace_node =
            |node: Expression| Ok(self.convert_comparison(&node).map_or(Transformed::no(node), Transformed::yes));
        Ok(expression.transform_down(replace_node)?.data)
    }

    fn convert_comparison(&mut self, node: &Expression) -> Option<Expression> {
        let ([left, right], binary) = (self.columns, node.downcast_ref::<BinaryExpr>()?);
        if right.bind_expression(node).is_some() || left.bind_expression(node).is_some() {
            return None;
        }
        let is_right_time = |operand| right.bind_expression(operand).as_ref() == Some(self.right_time);
        let (operator, operand) = match is_right_time(binary.left()) {
            true => (*binary.op(), binary.right()),
            false => (binary.op().swap().filter(|_| is_right_time(binary.right()))?, binary.left()),
        };
        // A computed time could fail for a row without pairs.
        let (value, shift) = split_shift(&left.bind_expression(operand)?, self.left_schema);
        if !value.is::<Column>()
            || value.data_type(self.left_schema).ok()? != self.time_type
            || self.thresholds.len() >= MAX_THRESHOLD_COUNT
        {
            return None;
        }
        let mut get_flag = |offset: i64| -> Expression {
            let is_equal = |bound: &BandBound| (&bound.value, bound.shift, bound.offset) == (&value, shift, offset);
            let index = self.thresholds.iter().position(is_equal).unwrap_or_else(|| {
                self.thresholds.push(BandBound { value: Arc::clone(&value), shift, offset });
                self.thresholds.len() - 1
            });
            Arc::new(Column::new("flag", left.0.len() + index))
        };
        Some(match operator {
            Operator::GtEq => get_flag(0),
            Operator::Gt => get_flag(1),
            Operator::Lt => Arc::new(NotExpr::new(get_flag(0))),
            Operator::LtEq => Arc::new(NotExpr::new(get_flag(1))),
            Operator::Eq => Arc::new(BinaryExpr::new(get_flag(0), Operator::NotEq, get_flag(1))),
            Operator::NotEq => Arc::new(BinaryExpr::new(get_flag(0), Operator::Eq, get_flag(1))),
            _ => return None,
        })
    }
}

/// Whether `expression` has only columns, literals, comparisons and logic, none of which can fail.
fn is_plain_condition(expression: &Expression) -> bool {
    let is_plain = match expression.downcast_ref::<BinaryExpr>().map(BinaryExpr::op) {
        Some(operator) => {
            use Operator::{And, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq, Or};
            matches!(operator, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
        }
        None => {
            expression.is::<Column>()
                || expression.is::<Literal>()
                || expression.is::<NotExpr>()
                || expression.is::<InListExpr>()
                || expression.is::<IsNullExpr>()
                || expression.is::<IsNotNullExpr>()
        }
    };
    is_plain && expression.children().into_iter().all(is_plain_condition)
}

/// Returns the first condition on left rows inside `expression`, if that reads both inputs. `schema` is that of the left columns.
pub(super) fn find_left_condition(
    expression: &Expression,
    columns: &[SideColumns; 2],
    schema: &Schema,
) -> Option<Expression> {
    let [left, right] = columns;
    if left.bind_expression(expression).is_some() || right.bind_expression(expression).is_some() {
        return None;
    }
    expression.children().into_iter().find_map(|child| {
        let condition = left.bind_expression(child).filter(|_| right.bind_expression(child).is_none());
        match condition.filter(|condition| {
            matches!(condition.data_type(schema), Ok(DataType::Boolean)) && is_plain_condition(condition)
        }) {
            Some(_) => Some(Arc::clone(child)),
            None => find_left_condition(child, columns, schema),
        }
    })
}

fn get_truth_value(expression: &Expression) -> Option<Option<bool>> {
    match expression.downcast_ref::<Literal>()?.value() {
        ScalarValue::Boolean(value) => Some(*value),
        _ => None,
    }
}

/// Drops the branches of a `CASE` that constant conditions exclude. A lone constant operand of `AND` decides or vanishes.
fn fold_constant_conditions(node: Expression, schema: &Schema) -> Result<Expression> {
    if let Some(binary) = node.downcast_ref::<BinaryExpr>().filter(|binary| *binary.op() == Operator::And) {
        return Ok(match [binary.left(), binary.right()].map(get_truth_value) {
            [Some(Some(false)), _] | [_, Some(Some(true))] => Arc::clone(binary.left()),
            [Some(Some(true)), _] | [_, Some(Some(false))] => Arc::clone(binary.right()),
            _ => node,
        });
    }
    let Some(case) = node.downcast_ref::<CaseExpr>().filter(|case| case.expr().is_none()) else { return Ok(node) };
    let (mut branches, mut otherwise) = (Vec::new(), case.else_expr().cloned());
    for (condition, result) in case.when_then_expr() {
        match get_truth_value(condition) {
            None => branches.push((Arc::clone(condition), Arc::clone(result))),
            Some(Some(true)) => {
                otherwise = Some(Arc::clone(result));
                break;
            }
            Some(_) => {}
        }
    }
    let data_type = node.data_type(schema)?;
    let folded: Expression = match otherwise {
        _ if !branches.is_empty() => Arc::new(CaseExpr::try_new(None, branches, otherwise)?),
        Some(result) => result,
        None => lit(ScalarValue::try_new_null(&data_type)?),
    };
    Ok(if folded.data_type(schema)? == data_type { folded } else { node })
}

/// Returns `expression`, which reads `schema`, for the rows in which `condition` has `value`.
pub(super) fn assume_condition(
    expression: &Expression,
    condition: &Expression,
    value: Option<bool>,
    schema: &Schema,
) -> Result<Expression> {
    let replace_condition = |node: Expression| match *node == **condition {
        true => Ok(Transformed::new(lit(ScalarValue::Boolean(value)), true, TreeNodeRecursion::Continue)),
        false => Ok(Transformed::no(node)),
    };
    let fold_node = |node| fold_constant_conditions(node, schema).map(Transformed::yes);
    Ok(Arc::clone(expression).transform_down(replace_condition)?.data.transform_up(fold_node)?.data)
}
