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
use crate::specialize::get_specialized_node;
use crate::spill::{BufferedInput, MAX_SPILL_DEPTH, StreamSource, buffer_input};
use crate::spilled_partitions::{SpilledPartition, spill_partitions};

/// Returns the leaf below the projections, filters and relabelings at the top of `plan`.
pub(super) fn find_pipeline_leaf(plan: &Plan) -> Option<&Plan> {
    let plan = get_specialized_node(plan).unwrap_or(plan);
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

pub(super) enum SharedInput {
    /// A join with the same rows, and whether its sides have the same keys in the same order.
    Join { node: Plan, has_same_keys: bool },
    /// The rows of the shared leaf, by the keys of both sides.
    Partitions(Vec<SpilledPartition>),
}

/// If both sides of `join` read the same leaf, replays its rows to each from memory, or else partitions them.
pub(super) async fn read_shared_input(join: &Plan, depth: u64, context: &Arc<TaskContext>) -> Result<SharedInput> {
    let (left, right) = (join.children()[0], join.children()[1]);
    let leaves = find_pipeline_leaf(left).zip(find_pipeline_leaf(right));
    let Some((leaf, _)) = leaves.filter(|(left_leaf, right_leaf)| Arc::ptr_eq(left_leaf, right_leaf)) else {
        return Ok(SharedInput::Join { node: Arc::clone(join), has_same_keys: false });
    };
    let replay_leaf =
        |side: &Plan, batches: BatchStream| replace_leaf(side, StreamSource::create_plan_like(batches, leaf)?);
    let find_shared_key = |(left_key, right_key): &(Expression, Expression)| {
        lower_to_leaf(left, left_key).filter(|key| Some(key) == lower_to_leaf(right, right_key).as_ref())
    };
    let shared_keys: Option<Vec<_>> = get_hash_join(join).on().iter().map(find_shared_key).collect();
    let (children, has_same_keys) = match buffer_input(leaf, HASH_TABLE_BYTES_PER_ROW, context).await? {
        // The build side's reservation covers two copies of its rows, of which the join keeps only one.
        BufferedInput::Complete(batches, _) => (
            vec![
                replay_leaf(left, stream::iter(batches.clone()).map(Ok).boxed())?,
                replay_leaf(right, stream::iter(batches).map(Ok).boxed())?,
            ],
            shared_keys.is_some(),
        ),
        BufferedInput::TooLarge(batches)
            if depth < MAX_SPILL_DEPTH
                && let Some(keys) = &shared_keys =>
        {
            return spill_partitions(batches, leaf.schema(), keys, depth, context).await.map(SharedInput::Partitions);
        }
        BufferedInput::TooLarge(batches) => (vec![replay_leaf(left, batches)?, Arc::clone(right)], false),
    };
    Ok(SharedInput::Join { node: replace_children(join, children)?, has_same_keys })
}
