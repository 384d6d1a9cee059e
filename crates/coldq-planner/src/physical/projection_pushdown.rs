//! DataFusion's projection pushdown, kept from evaluating the operands of `OR` and `CASE` outside their condition.
//!
//! DataFusion moves each part of a nested loop join's filter that reads one input into that input. It then runs for all
//! rows, and may fail on one that another operand decides. DataFusion moves no volatile expression, so each guarded
//! call that can fail gets a volatile marker as an extra argument while the rule runs.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::kernels::get_kernel;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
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
use itertools::Itertools;

use crate::fallibility::can_call_fail;

#[derive(Debug)]
pub(super) struct PushDownSafeProjections;

/// Where an expression is in a join filter.
#[derive(Clone, Copy, Default)]
struct Position {
    /// It is below an `OR` or a `CASE` that reads both inputs.
    is_conditional: bool,
    /// It is below an operand of `AND`, `OR` or `CASE` other than the first.
    is_guarded: bool,
}

/// Appends `marker` to the arguments of each call that can fail and is both conditional and guarded.
#[recursive::recursive]
fn add_markers(node: Expression, position: Position, filter: &JoinFilter, marker: &Expression) -> Result<Expression> {
    let sides = collect_columns(&node).into_iter().map(|column| filter.column_indices()[column.index()].side);
    let reads_both_inputs = sides.dedup().count() > 1;
    let is_protected = position.is_conditional && position.is_guarded;
    if node.children().is_empty() || !(reads_both_inputs || is_protected) {
        return Ok(node);
    }
    let operator = node.downcast_ref::<BinaryExpr>().map(|binary| *binary.op());
    let is_conditional = node.is::<CaseExpr>() || operator == Some(Operator::Or);
    let has_guards = is_conditional || operator == Some(Operator::And);
    let rewrite_child = |(index, child): (usize, &Expression)| {
        let position = Position {
            is_conditional: position.is_conditional || is_conditional,
            is_guarded: position.is_guarded || (has_guards && index > 0),
        };
        add_markers(Arc::clone(child), position, filter, marker)
    };
    let mut children: Vec<_> = node.children().into_iter().enumerate().map(rewrite_child).try_collect()?;
    if is_protected && can_call_fail(&node, filter.schema())? {
        children.push(Arc::clone(marker));
    }
    node.with_new_children(children)
}

fn remove_markers(expression: Expression, marker: &Expression) -> Result<Expression> {
    let remove_marker = |node: Expression| match node.children().split_last() {
        Some((last, others)) if Arc::ptr_eq(last, marker) => {
            let arguments = others.iter().copied().cloned().collect();
            Arc::clone(&node).with_new_children(arguments).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(Arc::clone(&node))),
    };
    expression.transform_up(remove_marker).data()
}

/// Replaces the filter expression of each nested loop join in `plan`.
fn rewrite_filters(plan: Plan, rewrite: impl Fn(Expression, &JoinFilter) -> Result<Expression>) -> Result<Plan> {
    let rewrite_join = |node: Plan| {
        let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() else { return Ok(Transformed::no(node)) };
        let Some(filter) = join.filter() else { return Ok(Transformed::no(node)) };
        let expression = rewrite(Arc::clone(filter.expression()), filter)?;
        if expression == Arc::clone(filter.expression()) {
            return Ok(Transformed::no(node));
        }
        let filter = JoinFilter::new(expression, filter.column_indices().to_vec(), Arc::clone(filter.schema()));
        let (left, right) = (Arc::clone(join.left()), Arc::clone(join.right()));
        let projection = join.projection().as_ref().map(|indices| indices.to_vec());
        let join = NestedLoopJoinExec::try_new(left, right, Some(filter), join.join_type(), projection)?;
        Ok(Transformed::yes(Arc::new(join) as Plan))
    };
    plan.transform_up(rewrite_join).data()
}

impl PhysicalOptimizerRule for PushDownSafeProjections {
    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        let (kernel, field) = (Arc::clone(get_kernel("random")?), Field::new("marker", DataType::Float64, false));
        let marker: Expression =
            Arc::new(ScalarFunctionExpr::new("marker", kernel, Vec::new(), Arc::new(field), Arc::default()));
        let plan = rewrite_filters(plan, |node, filter| add_markers(node, Position::default(), filter, &marker))?;
        rewrite_filters(ProjectionPushdown::new().optimize(plan, config)?, |node, _| remove_markers(node, &marker))
    }

    fn name(&self) -> &str {
        "push_down_safe_projections"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
