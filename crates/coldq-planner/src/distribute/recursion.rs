//! Plans `WITH RECURSIVE`. One task iterates; whatever does not depend on the iteration is distributed as usual.

use std::collections::HashMap;
use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Relabel, replace_children};
use coldq_operators::recursive_union::{RecursionInput, RecursiveUnion, reads_recursion_input};
use coldq_sql::REPEATED_WORK_TABLE_SUFFIX;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::work_table::WorkTableExec;

use crate::cost::JOIN_BUILD_SECONDS_PER_ROW;
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::sort::add_required_sorts;
use crate::distribute::union::relabel_fragment;
use crate::distribute::{Distributor, RequiredProperties};

fn calls_random(expression: &Expression) -> bool {
    expression.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name() == "random")
        || expression.children().into_iter().any(calls_random)
}

fn has_random_expression(node: &Plan) -> Result<bool> {
    let mut find_call = |expression: &Expression| {
        Ok(if calls_random(expression) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    Ok(node.apply_expressions(&mut find_call)? == TreeNodeRecursion::Stop)
}

/// Replaces by a leaf the work table `name`, each largest subtree that is the same in every iteration, and each scan of a
/// table that the term materializes. Appends those subtrees and tables to `inputs`. `table_indices` has the index of each
/// such table, by its ID.
fn extract_inputs(
    plan: &Plan,
    name: &str,
    depth: usize,
    inputs: &mut Vec<Plan>,
    table_indices: &mut HashMap<u64, usize>,
) -> Result<Plan> {
    let find_input_index = |node: &Plan| match node.downcast_ref::<WorkTableExec>() {
        Some(table) => (table.name().trim_end_matches(REPEATED_WORK_TABLE_SUFFIX) == name).then_some(0),
        None => table_indices.get(&node.downcast_ref::<MaterializedCteScanExec>()?.id()).copied(),
    };
    let index = if let Some(index) = find_input_index(plan) {
        index
    } else if !plan.exists(|node| Ok(find_input_index(node).is_some() || has_random_expression(node)?))? {
        inputs.push(Arc::clone(plan));
        inputs.len() - 1
    } else if let Some(query) = plan.downcast_ref::<RecursiveQueryExec>() {
        let mut children = list_union_children(query, depth + 1)?;
        for child in children.iter_mut().filter(|child| !reads_recursion_input(child, depth + 1)) {
            *child = extract_inputs(child, name, depth, inputs, table_indices)?;
        }
        let union = RecursiveUnion { is_distinct: query.is_distinct(), depth: depth + 1 }.into_plan(children)?;
        return Relabel { schema: plan.schema() }.into_plan(vec![union]);
    } else if let Some(table) = plan.downcast_ref::<MaterializedCteExec>() {
        let body = extract_inputs(table.body(), name, depth, inputs, table_indices)?;
        table_indices.insert(table.buffer().id(), inputs.len());
        inputs.push(body);
        return extract_inputs(plan.children()[1], name, depth, inputs, table_indices);
    } else {
        let children =
            plan.children().into_iter().map(|child| extract_inputs(child, name, depth, inputs, table_indices));
        return replace_children(plan, add_required_sorts(plan, children.collect::<Result<_>>()?)?);
    };
    RecursionInput { depth, index, schema: plan.schema() }.into_plan(Vec::new())
}

/// Returns the children of the [`RecursiveUnion`] at `depth` that runs `query`.
fn list_union_children(query: &RecursiveQueryExec, depth: usize) -> Result<Vec<Plan>> {
    let mut inputs = vec![Arc::clone(query.static_term())];
    let recursive_term = extract_inputs(query.recursive_term(), query.name(), depth, &mut inputs, &mut HashMap::new())?;
    inputs.insert(0, recursive_term);
    Ok(inputs)
}

impl Distributor {
    pub fn distribute_recursion(&mut self, query: &RecursiveQueryExec) -> Result<Relation> {
        let inputs = list_union_children(query, 0)?;
        // Any input may then hold the initial rows of the nested union, whose order matters.
        let has_nested_union = inputs
            .iter()
            .any(|input| matches!(input.exists(|node| Ok(RecursiveUnion::find_in(node).is_some())), Ok(true)));
        let mut fragments = vec![Fragment::new(Arc::clone(&inputs[0]), 1, 0.0)];
        for (index, input) in inputs[1..].iter().enumerate() {
            if reads_recursion_input(input, 0) {
                fragments.push(Fragment::new(Arc::clone(input), 1, 0.0));
                continue;
            }
            let required = if index == 0 || has_nested_union {
                RequiredProperties::SINGLE_TASK_ORDER
            } else {
                RequiredProperties::unordered(0.0)
            };
            let relation = self.distribute(input, required)?;
            fragments.push(self.gather(relation, KEEP_ROWS)?);
        }
        let node = RecursiveUnion { is_distinct: query.is_distinct(), depth: 0 }.into_plan(inputs)?;
        let fragment = self.combine_fragments(&node, fragments, JOIN_BUILD_SECONDS_PER_ROW)?;
        Ok(relabel_fragment(fragment, query.schema())?.into())
    }
}
