//! Moves the operands of `OR` that cannot fail to the front.
//!
//! DataFusion ignores the error of an operand on the rows that the operands before it decide.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use itertools::Itertools;

fn can_fail(operand: &Expr) -> bool {
    operand.exists(|node| Ok(matches!(node, Expr::ScalarFunction(_)))).unwrap_or(true)
}

fn order_operands(expr: Expr) -> Result<Transformed<Expr>> {
    let operands = split_binary(&expr, Operator::Or);
    if operands.len() < 2 || operands.iter().map(|operand| can_fail(operand)).is_sorted() || expr.is_volatile() {
        return Ok(Transformed::no(expr));
    }
    let operands = operands.into_iter().cloned().sorted_by_cached_key(can_fail);
    Ok(Transformed::yes(operands.tree_reduce(Expr::or).expect("there are several operands")))
}

pub(super) fn order_disjunctions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite_node = |node: LogicalPlan| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(order_operands)?.update_data(|expr| name.restore(expr)))
        })
    };
    plan.transform_up(rewrite_node).data()
}
