//! Spares a materialized common table expression the rows and columns that none of its readers uses.
//!
//! DataFusion's rules stop at the scans of such a table, and so compute all of it.

use std::collections::HashSet;
use std::sync::Arc;

use coldq_functions::types::has_map_field;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
    Projection, lit,
};
use itertools::Itertools;

use super::filter_pushdown::is_plain_comparison;

/// Replaces the body of each materialized table. Later tables come first, since they may read earlier ones.
#[recursive::recursive]
fn rewrite_bodies(
    plan: LogicalPlan,
    rewrite_body: &mut dyn FnMut(&MaterializedCte) -> Result<Option<LogicalPlan>>,
) -> Result<LogicalPlan> {
    let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = plan else { return Ok(plan) };
    let continuation = Arc::new(rewrite_bodies((**table.continuation()).clone(), rewrite_body)?);
    let table = table.with_new_inputs(Arc::clone(table.body()), Arc::clone(&continuation));
    let body = rewrite_body(&table)?.map_or_else(|| Arc::clone(table.body()), Arc::new);
    Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table.with_new_inputs(body, continuation))))
}

/// Returns the conjuncts of the filter directly above each scan of `table`.
fn list_reader_conditions(table: &MaterializedCte) -> Result<Vec<Vec<&Expr>>> {
    let is_reader = |plan: &LogicalPlan| matches!(plan, LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id() == table.id());
    let mut readers = Vec::new();
    table.continuation().apply(|node| {
        match node {
            LogicalPlan::Filter(filter) if is_reader(&filter.input) => {
                readers.push(split_conjunction(&filter.predicate))
            }
            _ if is_reader(node) => readers.push(Vec::new()),
            _ => return Ok(TreeNodeRecursion::Continue),
        }
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(readers)
}

/// Whether column `index` of `plan` is a literal in each branch of its unions.
#[recursive::recursive]
fn is_branch_label(plan: &LogicalPlan, index: usize) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => match projection.expr[index].clone().unalias() {
            Expr::Column(column) => projection
                .input
                .schema()
                .maybe_index_of_column(&column)
                .is_some_and(|index| is_branch_label(&projection.input, index)),
            other => other.as_literal().is_some(),
        },
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            plan.inputs().iter().all(|input| is_branch_label(input, index))
        }
        _ => false,
    }
}

/// Returns the string or integer that one of `conditions` equates with `column`.
fn find_label(conditions: &[&Expr], column: &Column) -> Option<ScalarValue> {
    conditions.iter().find_map(|condition| {
        let Expr::BinaryExpr(comparison) = condition else { return None };
        let label = comparison
            .right
            .as_literal()
            .filter(|label| label.data_type().is_string() || label.data_type().is_integer())?;
        (**condition == Expr::Column(column.clone()).eq((*comparison.right).clone())).then(|| label.clone())
    })
}

/// If each reader of a union selects its branches by a label, makes a table for each label. Once those are filtered,
/// each branch is in at most one of them.
#[recursive::recursive]
fn split_unions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)) = plan else { return Ok(plan) };
    let (body, mut plan) = (table.body(), split_unions((**table.continuation()).clone())?);
    let table = table.with_new_inputs(Arc::clone(body), Arc::new(plan.clone()));
    let readers = list_reader_conditions(&table)?;
    let list_labels = |(index, column): (usize, Column)| {
        let labels =
            readers.iter().map(|conditions| find_label(conditions, &column)).unique().collect::<Option<Vec<_>>>()?;
        (labels.len() > 1 && is_branch_label(body, index)).then_some((column, labels))
    };
    let defines_table =
        body.exists(|node| Ok(matches!(node, LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(_)))))?;
    let Some((column, labels)) =
        body.schema().columns().into_iter().enumerate().find_map(list_labels).filter(|_| !defines_table)
    else {
        return Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(table)));
    };
    for label in labels {
        let id = MaterializedCteId::next();
        let redirect_reader = |node: LogicalPlan| {
            let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
            let is_reader = matches!(&*filter.input, LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id() == table.id());
            if !is_reader || find_label(&split_conjunction(&filter.predicate), &column).as_ref() != Some(&label) {
                return Ok(Transformed::no(node));
            }
            let scan = MaterializedCteScan::new(id, table.name(), Arc::clone(filter.input.schema()));
            let scan = Arc::new(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)));
            Filter::try_new(filter.predicate.clone(), scan).map(LogicalPlan::Filter).map(Transformed::yes)
        };
        let continuation = Arc::new(plan.transform_up(redirect_reader)?.data);
        let part = MaterializedCte::try_new(id, table.name().to_owned(), Arc::clone(body), continuation)?;
        plan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(part));
    }
    Ok(plan)
}

/// Filters each body by the columns that all its readers restrict. `push_down` moves the new filter towards the scans.
pub(super) fn filter_bodies(
    plan: LogicalPlan,
    push_down: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    rewrite_bodies(split_unions(plan)?, &mut |table| {
        let readers = list_reader_conditions(table)?;
        let restrict_column = |column: Column| {
            let is_restriction = |condition: &&&Expr| {
                is_plain_comparison(condition) && condition.column_refs() == HashSet::from([&column])
            };
            let restrict_reader =
                |conditions: &Vec<&Expr>| conjunction(conditions.iter().filter(is_restriction).copied().cloned());
            disjunction(readers.iter().map(restrict_reader).collect::<Option<Vec<_>>>()?.into_iter().unique())
        };
        let condition = conjunction(table.body().schema().columns().into_iter().filter_map(restrict_column));
        let filter = condition.map(|condition| Filter::try_new(condition, Arc::clone(table.body()))).transpose()?;
        filter.map(|filter| push_down(LogicalPlan::Filter(filter))).transpose()
    })
}

/// Replaces the unused columns of each body by constants. `prune` then removes the work that only they needed.
pub(super) fn prune_bodies(
    plan: LogicalPlan,
    prune: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    rewrite_bodies(plan, &mut |table| {
        // The binder reads the table through a projection, so every column in use is named in an expression.
        let mut used_columns = HashSet::new();
        table.continuation().apply(|node| {
            node.apply_expressions(|expr| {
                used_columns.extend(expr.column_refs().into_iter().cloned());
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        let schema = table.body().schema();
        if schema.columns().iter().all(|column| used_columns.contains(column)) {
            return Ok(None);
        }
        let keep_if_used = |(column, field): (Column, &FieldRef)| {
            Ok(match used_columns.contains(&column) {
                true => Expr::Column(column),
                // `new_default` panics for a map.
                false if has_map_field(field.data_type()) => match field.is_nullable() {
                    true => lit(ScalarValue::try_new_null(field.data_type())?).alias(column.name),
                    false => Expr::Column(column),
                },
                false => lit(ScalarValue::new_default(field.data_type())?).alias(column.name),
            })
        };
        let outputs = schema.columns().into_iter().zip(schema.fields()).map(keep_if_used).collect::<Result<Vec<_>>>();
        // Some nested types have no default value.
        let Ok(outputs) = outputs else { return Ok(None) };
        prune(LogicalPlan::Projection(Projection::try_new(outputs, Arc::clone(table.body()))?)).map(Some)
    })
}
