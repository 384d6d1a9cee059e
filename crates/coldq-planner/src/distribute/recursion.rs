//! Plans `WITH RECURSIVE`. One task iterates; whatever does not depend on the iteration is distributed as usual.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, replace_children};
use coldq_operators::recursive_union::{RecursionInput, RecursiveUnion};
use coldq_sql::REPEATED_WORK_TABLE_SUFFIX;
use datafusion::common::not_impl_err;
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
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

/// Replaces the work table `name`, and each largest subtree that is the same in every iteration, by a leaf. Appends
/// those subtrees to `inputs`.
fn extract_inputs(plan: &Plan, name: &str, inputs: &mut Vec<Plan>) -> Result<Plan> {
    let is_work_table = |node: &Plan| {
        node.downcast_ref::<WorkTableExec>()
            .is_some_and(|table| table.name().trim_end_matches(REPEATED_WORK_TABLE_SUFFIX) == name)
    };
    let is_volatile = |node: &Plan| match (node.downcast_ref::<ProjectionExec>(), node.downcast_ref::<FilterExec>()) {
        (Some(projection), _) => projection.expr().iter().any(|output| calls_random(&output.expr)),
        (_, filter) => filter.is_some_and(|filter| calls_random(filter.predicate())),
    };
    let index = if is_work_table(plan) {
        0
    } else if !plan.exists(|node| Ok(is_work_table(node) || is_volatile(node)))? {
        inputs.push(Arc::clone(plan));
        inputs.len() - 1
    } else if plan.is::<RecursiveQueryExec>() {
        return not_impl_err!("a recursive table that reads an enclosing recursive table");
    } else {
        let children = plan.children().into_iter().map(|child| extract_inputs(child, name, inputs));
        return replace_children(plan, add_required_sorts(plan, children.collect::<Result<_>>()?)?);
    };
    RecursionInput { index, schema: plan.schema() }.into_plan(Vec::new())
}

impl Distributor {
    pub fn distribute_recursion(&mut self, query: &RecursiveQueryExec) -> Result<Relation> {
        let mut inputs = vec![Arc::clone(query.static_term())];
        let recursive_term = extract_inputs(query.recursive_term(), query.name(), &mut inputs)?;
        let mut fragments = vec![Fragment::new(Arc::clone(&recursive_term), 1, 0.0)];
        for (index, input) in inputs.iter().enumerate() {
            let required =
                if index == 0 { RequiredProperties::SINGLE_TASK_ORDER } else { RequiredProperties::unordered(0.0) };
            let relation = self.distribute(input, required)?;
            fragments.push(self.gather(relation, KEEP_ROWS)?);
        }
        inputs.insert(0, recursive_term);
        let node = RecursiveUnion { is_distinct: query.is_distinct() }.into_plan(inputs)?;
        let fragment = self.combine_fragments(&node, fragments, JOIN_BUILD_SECONDS_PER_ROW)?;
        Ok(relabel_fragment(fragment, query.schema())?.into())
    }
}
