//! Reads the input of a self-join once. The planner gives both sides the same node.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Operator, Plan, Relabel, replace_children};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, stream};

use super::{HASH_TABLE_BYTES_PER_ROW, get_hash_join};
use crate::spill::{BufferedInput, StreamSource, buffer_input};

/// Returns the leaf below the projections, filters and relabelings at the top of `plan`.
pub(super) fn find_pipeline_leaf(plan: &Plan) -> Option<&Plan> {
    let is_row_operator = plan.is::<ProjectionExec>() || plan.is::<FilterExec>() || Relabel::find_in(plan).is_some();
    match plan.children()[..] {
        [] => Some(plan),
        [child] if is_row_operator => find_pipeline_leaf(child),
        _ => None,
    }
}

/// Replaces the leaf of `plan`, in which no node has several children.
pub(super) fn replace_leaf(plan: &Plan, leaf: Plan) -> Result<Plan> {
    match plan.children()[..] {
        [child] => replace_children(plan, vec![replace_leaf(child, leaf)?]),
        _ => Ok(leaf),
    }
}

/// Rewrites an expression on the output of `plan` as one on its leaf. Returns `None` if `plan` may drop rows.
fn lower_to_leaf(plan: &Plan, expression: &Expression) -> Option<Expression> {
    let projection = plan.downcast_ref::<ProjectionExec>();
    let substitute_column = |node: Expression| {
        Ok(match (node.downcast_ref::<Column>().map(Column::index), projection) {
            (Some(index), Some(projection)) => Transformed::yes(Arc::clone(&projection.expr()[index].expr)),
            (Some(index), None) => Transformed::yes(Arc::new(Column::new("", index)) as Expression),
            (None, _) => Transformed::no(node),
        })
    };
    let lowered = Arc::clone(expression).transform_up(substitute_column).ok()?.data;
    match plan.children()[..] {
        [child] => lower_to_leaf(child, &lowered).filter(|_| !plan.is::<FilterExec>()),
        _ => Some(lowered).filter(|lowered| !is_volatile(lowered)),
    }
}

/// If both sides read the same leaf and its rows fit in memory, returns a copy of `join` that replays them to each.
/// Also returns whether both sides then have the same keys in the same order.
pub(super) async fn buffer_shared_input(join: Plan, context: &Arc<TaskContext>) -> Result<(Plan, bool)> {
    let (left, right) = (join.children()[0], join.children()[1]);
    let leaves = find_pipeline_leaf(left).zip(find_pipeline_leaf(right));
    let Some((leaf, _)) = leaves.filter(|(left_leaf, right_leaf)| Arc::ptr_eq(left_leaf, right_leaf)) else {
        return Ok((join, false));
    };
    let replay_leaf =
        |side: &Plan, batches: BatchStream| replace_leaf(side, StreamSource::create_plan_like(batches, leaf)?);
    let is_same_key = |(left_key, right_key): &(Expression, Expression)| {
        lower_to_leaf(left, left_key).is_some_and(|key| Some(key) == lower_to_leaf(right, right_key))
    };
    let (children, has_same_keys) = match buffer_input(leaf, HASH_TABLE_BYTES_PER_ROW, context).await? {
        // The build side's reservation covers two copies of its rows, of which the join keeps only one.
        BufferedInput::Complete(batches, _) => (
            vec![
                replay_leaf(left, stream::iter(batches.clone()).map(Ok).boxed())?,
                replay_leaf(right, stream::iter(batches).map(Ok).boxed())?,
            ],
            get_hash_join(&join).on().iter().all(is_same_key),
        ),
        BufferedInput::TooLarge(batches) => (vec![replay_leaf(left, batches)?, Arc::clone(right)], false),
    };
    Ok((replace_children(&join, children)?, has_same_keys))
}
