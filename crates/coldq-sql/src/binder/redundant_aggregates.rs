//! Computes once for each group what follows from other keys or aggregates.

use coldq_functions::AggregateId;
use coldq_functions::types::{BIGINT, HUGEINT, has_interval};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};
use itertools::Itertools;

use super::distinct_keys::find_arguments;
use super::scope::Scope;
use crate::overloads::aggregate::PrimitiveCall;
use crate::overloads::{Arithmetic, Typed};

type Call = (Column, PrimitiveCall);

/// Whether `key` is a function of those `keys` that are columns. No function may distinguish two equal values of them.
pub(super) fn is_derived_key(key: &Typed, keys: &[Typed]) -> bool {
    let is_exact =
        |key: &Typed| !(key.data_type.is_floating() || key.data_type.is_nested() || has_interval(&key.data_type));
    let is_key = |column: &Column| keys.iter().any(|other| other.expr.try_as_col() == Some(column) && is_exact(other));
    let is_function = key.expr.try_as_col().is_none() && !key.expr.is_volatile() && !key.expr.contains_outer();
    is_function && is_exact(key) && key.expr.any_column_refs() && key.expr.column_refs().into_iter().all(is_key)
}

/// If `call` is `sum(value + constant)` of integers, returns `value` with the filter, and `constant`.
fn split_offset(call: &PrimitiveCall, schema: &DFSchema) -> Option<((Expr, Option<Expr>), Typed)> {
    let [value, offset] = find_arguments(call.arguments.first()?, "add")? else { return None };
    let data_type = value.get_type(schema).ok().filter(|data_type| data_type.is_integer())?;
    let is_sum = AggregateId::identify_function(&call.function) == Some(AggregateId::Sum) && !call.is_distinct;
    (is_sum && !offset.as_literal()?.is_null() && !value.is_volatile())
        .then(|| ((value.clone(), call.filter.clone()), Typed::new(offset.clone(), data_type)))
}

impl Scope<'_, '_> {
    /// Replaces several sums of one value plus constants by a sum and a count. Also returns their columns' definitions.
    pub(super) fn share_offset_sums(&mut self, calls: Vec<Call>, schema: &DFSchema) -> Result<(Vec<Call>, Vec<Expr>)> {
        let call_counts = calls.iter().filter_map(|(_, call)| Some(split_offset(call, schema)?.0)).counts();
        let (mut new_calls, mut definitions, resolver) = (Vec::new(), Vec::new(), self.resolver);
        let mut totals = std::collections::HashMap::new();
        for (column, call) in calls {
            let Some((operand, offset)) = split_offset(&call, schema).filter(|(operand, _)| call_counts[operand] > 2)
            else {
                new_calls.push((column, call));
                continue;
            };
            let [sum, count] = &*totals.entry(operand).or_insert_with_key(|(value, _)| {
                [(AggregateId::Sum, HUGEINT), (AggregateId::Count, BIGINT)].map(|(identifier, return_type)| {
                    let (function, arguments) = (identifier.get_function(), vec![value.clone()]);
                    let column = self.binder.create_column(function.name());
                    let total = Typed::from_column(column.clone(), return_type.clone());
                    new_calls.push((column, PrimitiveCall { function, arguments, return_type, ..call.clone() }));
                    total
                })
            });
            let offsets = resolver.calculate(
                &resolver.cast(count, &HUGEINT)?,
                Arithmetic::Multiply,
                &resolver.cast(&offset, &HUGEINT)?,
            )?;
            definitions.push(resolver.calculate(sum, Arithmetic::Add, &offsets)?.expr.alias(column.name));
        }
        Ok((new_calls, definitions))
    }
}
