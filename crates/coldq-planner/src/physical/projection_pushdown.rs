//! DataFusion's projection pushdown, kept from evaluating the operands of `OR` and `CASE` outside their condition.
//!
//! DataFusion moves each part of a nested loop join's filter that reads one input into that input. It then runs for all
//! rows, and may fail on one that another operand decides. DataFusion moves no volatile expression, so each guarded
//! call that can fail gets a volatile marker as an extra argument while the rule runs.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::kernels::get_kernel;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::JoinSide;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use itertools::Itertools;

use super::guarded_calls::evaluate_tentatively;
use crate::fallibility::{can_call_fail, has_fallible_call};
use crate::statistics::CardinalityEstimator;

/// `TRY` evaluates a batch with a failing row one row at a time, which costs more than this many pairs of rows do.
const MIN_PAIRS_PER_ROW: f64 = 200.0;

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

/// Appends `marker` to the arguments of each call that can fail and is both conditional and guarded. Each of
/// `tentative_sides` also evaluates the expressions with such calls that read only its columns.
#[recursive::recursive]
fn add_markers(
    node: Expression,
    position: Position,
    filter: &JoinFilter,
    marker: &Expression,
    tentative_sides: &[JoinSide],
) -> Result<Expression> {
    let sides = collect_columns(&node).into_iter().map(|column| filter.column_indices()[column.index()].side);
    let sides = sides.dedup().collect_vec();
    let reads_both_inputs = sides.len() > 1;
    let is_protected = position.is_conditional && position.is_guarded;
    if node.children().is_empty() || !(reads_both_inputs || is_protected) {
        return Ok(node);
    }
    let create_fallback = || add_markers(Arc::clone(&node), position, filter, marker, &[]);
    if matches!(sides[..], [side] if tentative_sides.contains(&side))
        && !is_volatile(&node)
        && has_fallible_call(&node, filter.schema())?
        && let Some(replacement) = evaluate_tentatively(&node, filter.schema(), create_fallback)?
    {
        return Ok(replacement);
    }
    let operator = node.downcast_ref::<BinaryExpr>().map(|binary| *binary.op());
    let is_conditional = node.is::<CaseExpr>() || operator == Some(Operator::Or);
    let has_guards = is_conditional || operator == Some(Operator::And);
    let rewrite_child = |(index, child): (usize, &Expression)| {
        let position = Position {
            is_conditional: position.is_conditional || is_conditional,
            is_guarded: position.is_guarded || (has_guards && index > 0),
        };
        add_markers(Arc::clone(child), position, filter, marker, tentative_sides)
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
fn rewrite_filters(
    plan: Plan,
    mut rewrite: impl FnMut(&NestedLoopJoinExec, &JoinFilter) -> Result<Expression>,
) -> Result<Plan> {
    let rewrite_join = |node: Plan| {
        let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() else { return Ok(Transformed::no(node)) };
        let Some(filter) = join.filter() else { return Ok(Transformed::no(node)) };
        let expression = rewrite(join, filter)?;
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
        let mut estimator = CardinalityEstimator::default();
        let plan = rewrite_filters(plan, |join, filter| {
            let mut sides = Vec::new();
            for (side, other_input) in [(JoinSide::Left, join.right()), (JoinSide::Right, join.left())] {
                sides.extend((estimator.estimate_row_count(other_input)? >= MIN_PAIRS_PER_ROW).then_some(side));
            }
            add_markers(Arc::clone(filter.expression()), Position::default(), filter, &marker, &sides)
        })?;
        let plan = ProjectionPushdown::new().optimize(plan, config)?;
        rewrite_filters(plan, |_, filter| remove_markers(Arc::clone(filter.expression()), &marker))
    }

    fn name(&self) -> &str {
        "push_down_safe_projections"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
