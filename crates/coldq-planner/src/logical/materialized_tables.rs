//! Spares a materialized common table expression the rows and columns that none of its readers uses.
//!
//! DataFusion's rules stop at the scans of such a table, and so compute all of it.

use std::collections::HashSet;
use std::sync::Arc;

use coldq_functions::types::has_map_field;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, MaterializedCte, MaterializedCtePlan, Projection, lit};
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

/// Filters each body by the columns that all its readers restrict. `push_down` moves the new filter towards the scans.
pub(super) fn filter_bodies(
    plan: LogicalPlan,
    push_down: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    rewrite_bodies(plan, &mut |table| {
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
