//! DataFusion's projection pushdown, kept from evaluating the operands of `OR` and `CASE` in a filter that reads a subquery.
//!
//! DataFusion moves each part of a nested loop join's filter that reads one input into that input. It then runs for all
//! rows, and may fail on one that another operand decides. Beside an input of one row, the move saves no work either.

use coldq_fragment::{Expression, Plan};
use datafusion::common::tree_node::{TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::{ProjectionExec, remove_unnecessary_projections};

#[derive(Debug)]
pub(super) struct PushDownSafeProjections;

fn has_one_row(plan: &Plan) -> bool {
    match plan.downcast_ref::<ProjectionExec>() {
        Some(projection) => has_one_row(projection.input()),
        None => plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| aggregate.group_expr().is_empty()),
    }
}

/// Returns true for an `OR` or a `CASE` with a call, which may fail.
fn guards_call(expression: &Expression) -> Result<bool> {
    let is_conditional = expression.downcast_ref::<CaseExpr>().is_some()
        || expression.downcast_ref::<BinaryExpr>().is_some_and(|binary| *binary.op() == Operator::Or);
    Ok(is_conditional && expression.exists(|node| Ok(node.downcast_ref::<ScalarFunctionExpr>().is_some()))?)
}

fn has_guarded_subquery_filter(plan: &Plan) -> Result<bool> {
    let join = plan.downcast_ref::<NestedLoopJoinExec>().filter(|_| plan.children().into_iter().any(has_one_row));
    join.and_then(NestedLoopJoinExec::filter).map_or(Ok(false), |filter| filter.expression().exists(guards_call))
}

impl PhysicalOptimizerRule for PushDownSafeProjections {
    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        match plan.exists(has_guarded_subquery_filter)? {
            true => plan.transform_down(remove_unnecessary_projections).data(),
            false => ProjectionPushdown::new().optimize(plan, config),
        }
    }

    fn name(&self) -> &str {
        "push_down_safe_projections"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
