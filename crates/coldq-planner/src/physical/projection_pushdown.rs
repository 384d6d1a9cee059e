//! DataFusion's projection pushdown, kept from evaluating the operands of `OR` and `CASE` outside their condition.
//!
//! DataFusion moves each part of a nested loop join's filter that reads one input into that input. It then runs for all
//! rows, and may fail on one that another operand decides. A plan with such a filter evaluates those parts for each pair.

use coldq_fragment::{Expression, Plan};
use datafusion::common::JoinSide;
use datafusion::common::tree_node::{TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::projection::remove_unnecessary_projections;

#[derive(Debug)]
pub(super) struct PushDownSafeProjections;

/// Returns true if `filter` has an `OR` or a `CASE` that reads both inputs, with a call that reads one and may fail.
fn guards_call(filter: &JoinFilter) -> Result<bool> {
    let count_inputs = |expression: &Expression| {
        let sides = collect_columns(expression).into_iter().map(|column| filter.column_indices()[column.index()].side);
        let sides = Vec::from_iter(sides);
        [JoinSide::Left, JoinSide::Right].iter().filter(|side| sides.contains(side)).count()
    };
    let is_movable_call =
        |node: &Expression| Ok(node.downcast_ref::<ScalarFunctionExpr>().is_some() && count_inputs(node) == 1);
    filter.expression().exists(|node| {
        let is_conditional = node.downcast_ref::<CaseExpr>().is_some()
            || node.downcast_ref::<BinaryExpr>().is_some_and(|binary| *binary.op() == Operator::Or);
        Ok(is_conditional && count_inputs(node) == 2 && node.exists(is_movable_call)?)
    })
}

fn has_guarded_filter(plan: &Plan) -> Result<bool> {
    plan.downcast_ref::<NestedLoopJoinExec>().and_then(NestedLoopJoinExec::filter).map_or(Ok(false), guards_call)
}

impl PhysicalOptimizerRule for PushDownSafeProjections {
    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        match plan.exists(has_guarded_filter)? {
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
