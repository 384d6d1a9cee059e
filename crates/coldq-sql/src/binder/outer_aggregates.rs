//! An aggregate in a subquery that reads only columns of enclosing queries, as in `HAVING EXISTS (.. WHERE x = sum(t.y))`.
//!
//! It belongs to the innermost query whose columns it reads. The subquery sees its result as one more outer column.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, not_impl_err, plan_err};
use datafusion::logical_expr::Expr;

use super::function_call::BoundCall;
use super::scope::{Scope, convert_to_outer_reference, reads_any};
use super::{OuterScope, plan};
use crate::overloads::Typed;

pub(super) struct OuterAggregate {
    /// The outer column that stands for the result.
    column: Column,
    call: BoundCall,
}

impl BoundCall {
    fn iterate_operands(&self) -> impl Iterator<Item = &Expr> {
        let values = self.arguments.iter().chain(self.order_by.iter().map(|key| &key.value));
        values.map(|value| &value.expr).chain(&self.filter)
    }

    fn iterate_operands_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let values = self.arguments.iter_mut().chain(self.order_by.iter_mut().map(|key| &mut key.value));
        values.map(|value| &mut value.expr).chain(&mut self.filter)
    }
}

impl OuterScope {
    fn has_column(&self, column: &Column) -> bool {
        let mut inputs = self.columns.iter().flat_map(|input| [input].into_iter().chain(&input.virtual_columns));
        inputs.any(|input| input.value.expr.column_refs().contains(column))
            || self.aggregates.iter().flatten().any(|aggregate| aggregate.column == *column)
    }
}

impl Scope<'_, '_> {
    pub fn reads_only_outer_columns(&self, call: &BoundCall) -> bool {
        call.iterate_operands().any(Expr::contains_outer)
            && !call.iterate_operands().any(|operand| self.reads_input_row(operand))
    }

    /// Passes `call` to the query that it belongs to, and returns a reference to its result.
    pub fn register_outer_aggregate(&mut self, mut call: BoundCall) -> Result<Typed> {
        if call.iterate_operands().any(|operand| reads_any(operand, &self.subqueries)) {
            return not_impl_err!("a subquery inside an aggregate that reads only columns of the outer query");
        }
        let mut references = Vec::new();
        for operand in call.iterate_operands() {
            operand.apply(|node| {
                if let Expr::OuterReferenceColumn(_, column) = node {
                    references.push(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        let mut aliases = self.binder.outer_scopes.iter().flat_map(|scope| &scope.aliases);
        if let Some(alias) =
            aliases.find(|alias| references.iter().any(|column| alias.value.expr.try_as_col() == Some(column)))
        {
            return not_impl_err!("the alias `{}` inside an aggregate that reads only the outer query", alias.name);
        }
        let column = self.binder.create_column(&call.name);
        let result = self.resolver.call_aggregate(call.as_aggregate(&[]), &mut |primitive| {
            Ok(Typed::from_column(column.clone(), primitive.return_type))
        })?;
        let mut scopes = self.binder.outer_scopes.iter_mut();
        let owner = scopes.rfind(|scope| references.iter().any(|reference| scope.has_column(reference)));
        let Some(owner) = owner.filter(|scope| scope.aggregates.is_some()) else {
            return plan_err!(
                "`{}` reads only columns of a lateral join's left input or parameters of a macro",
                call.name
            );
        };
        for operand in call.iterate_operands_mut() {
            *operand = plan::replace_subexpressions(std::mem::take(operand), |node| match node {
                Expr::OuterReferenceColumn(_, column) if owner.has_column(column) => Some(Expr::Column(column.clone())),
                _ => None,
            })?;
        }
        owner.aggregates.get_or_insert_default().push(OuterAggregate { column: column.clone(), call });
        convert_to_outer_reference(&Typed::from_column(column, result.data_type))
    }

    /// Registers the aggregates that a subquery has passed to `scope`. Returns the outer column and the value of each.
    pub fn register_subquery_aggregates(&mut self, scope: OuterScope) -> Result<Vec<(Column, Typed)>> {
        let mut results = Vec::new();
        for OuterAggregate { column, call } in scope.aggregates.into_iter().flatten() {
            if call.iterate_operands().any(|operand| reads_any(operand, &results)) {
                return plan_err!("an aggregate cannot contain an aggregate");
            }
            results.push((column, self.register_aggregate(call)?));
        }
        Ok(results)
    }
}
