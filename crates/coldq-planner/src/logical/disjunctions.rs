//! Moves the operands of `OR` that cannot fail to the front.
//!
//! DataFusion ignores the error of an operand on the rows that the operands before it decide.

use coldq_functions::types::find_common_type;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{merge_schema, split_binary};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use itertools::Itertools;

/// Returns true if `operand` has a call, other than a cast to a wider type.
pub(super) fn can_fail(operand: &Expr, schema: &DFSchema) -> bool {
    let is_fallible = |node: &Expr| {
        let Expr::ScalarFunction(call) = node else { return Ok(false) };
        if call.name() != "monotonic_cast" {
            return Ok(true);
        }
        let target = node.get_type(schema)?;
        Ok(find_common_type(&call.args[0].get_type(schema)?, &target) != Some(target))
    };
    operand.exists(is_fallible).unwrap_or(true)
}

fn order_operands(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let operands = split_binary(&expr, Operator::Or);
    if operands.len() < 2 || operands.iter().map(|operand| can_fail(operand, schema)).is_sorted() || expr.is_volatile()
    {
        return Ok(Transformed::no(expr));
    }
    let operands = operands.into_iter().cloned().sorted_by_cached_key(|operand| can_fail(operand, schema));
    Ok(Transformed::yes(operands.tree_reduce(Expr::or).expect("there are several operands")))
}

pub(super) fn order_disjunctions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |node: LogicalPlan| {
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(|node| order_operands(node, &schema))?.update_data(|expr| name.restore(expr)))
        })
    };
    plan.transform_up(rewrite_node).data()
}
