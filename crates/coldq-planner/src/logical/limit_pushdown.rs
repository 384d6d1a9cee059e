//! DataFusion's limit pushdown, kept from enlarging the keys of a top-k exponentially.
//!
//! In search of an outer join below a top-k, it copies a column's definition to each reference in the sort keys, at
//! each level of nested projections.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{EmptyRelation, Expr, JoinType, LogicalPlan, Sort};
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// The expression nodes that the keys of one top-k may have once all definitions are copied into them.
const MAX_RESOLVED_NODE_COUNT: usize = 2000;

#[derive(Debug)]
pub(super) struct PushDownSafeLimits;

impl OptimizerRule for PushDownSafeLimits {
    fn name(&self) -> &str {
        "push_down_safe_limits"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, mut plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut node = &plan;
        while let LogicalPlan::Limit(limit) = node {
            node = &limit.input;
        }
        let schema = match node {
            LogicalPlan::Sort(sort) if has_large_resolved_keys(sort)? => Arc::clone(sort.input.schema()),
            _ => return PushDownLimit::new().rewrite(plan, config),
        };
        // The sort still gets its limit, but the rule finds nothing below it.
        let mut input = Arc::new(LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema }));
        swap_sort_input(&mut plan, &mut input);
        let mut result = PushDownLimit::new().rewrite(plan, config)?;
        swap_sort_input(&mut result.data, &mut input);
        Ok(result)
    }
}

/// `plan` is a sort below any number of limits.
fn swap_sort_input(plan: &mut LogicalPlan, input: &mut Arc<LogicalPlan>) {
    match plan {
        LogicalPlan::Limit(limit) => swap_sort_input(Arc::make_mut(&mut limit.input), input),
        LogicalPlan::Sort(sort) => std::mem::swap(&mut sort.input, input),
        _ => unreachable!("a limit stays above its sort, or becomes a part of it"),
    }
}

fn has_large_resolved_keys(sort: &Sort) -> Result<bool> {
    // Each expression reads `input`, and has the number of its copies in the keys.
    let mut expressions: Vec<(&Expr, usize)> = sort.expr.iter().map(|key| (&key.expr, 1)).collect();
    let (mut input, mut node_count) = (&*sort.input, 0);
    loop {
        let mut reference_counts = vec![0; input.schema().fields().len()];
        for (expression, copy_count) in expressions {
            expression.apply(|node| {
                match node.try_as_col().and_then(|column| input.schema().maybe_index_of_column(column)) {
                    Some(index) => reference_counts[index] += copy_count,
                    None if !matches!(node, Expr::Alias(_)) => node_count += copy_count,
                    None => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        if node_count > MAX_RESOLVED_NODE_COUNT {
            return Ok(true);
        }
        let projection = loop {
            input = match input {
                LogicalPlan::Projection(projection) => break projection,
                LogicalPlan::SubqueryAlias(alias) => &alias.input,
                LogicalPlan::Join(join) if join.join_type == JoinType::Left => &join.left,
                LogicalPlan::Join(join) if join.join_type == JoinType::Right => {
                    reference_counts.drain(..join.left.schema().fields().len());
                    &join.right
                }
                _ => return Ok(false),
            };
        };
        expressions = projection.expr.iter().zip(reference_counts).filter(|&(_, count)| count > 0).collect();
        input = &projection.input;
    }
}
