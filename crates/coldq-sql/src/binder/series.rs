//! Generates a long `range` or `generate_series` in blocks, so that it is never in memory as one list.

use coldq_functions::types::{BIGINT, get_element_type, get_ticks_per_second};
use datafusion::arrow::compute::SortOptions;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;

use super::distinct_keys::find_arguments;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::{Binder, Relation, ScopeColumn, check_count, plan};
use crate::overloads::aggregate::SortKey;
use crate::overloads::{Arithmetic, Typed};

/// A batch of blocks takes 4 MiB.
const BLOCK_LENGTH: i64 = 64;
const MIN_VALUE_COUNT: i128 = 1 << 16;
const MAX_VALUE_COUNT: usize = 1_000_000_000;

impl Binder<'_> {
    /// Returns the rows of `list`, a call of the function `name`, if it is a long series with constant bounds.
    pub(super) fn generate_long_series(&mut self, name: &str, list: &Typed) -> Result<Option<Relation>> {
        let (resolver, value_type) = (self.resolver, get_element_type(&list.data_type)?);
        let Some([Expr::Literal(start, _), Expr::Literal(stop, _), Expr::Literal(step, _), ..]) =
            find_arguments(&list.expr, "series").filter(|_| name != "unnest")
        else {
            return Ok(None);
        };
        let [start, stop, step] = [start, stop, step].map(|value| Typed::from_value(value.clone()));
        let read_integer =
            |value: &Typed| Some(i128::from(resolver.require_integer(&value.relabel(BIGINT).ok()?, name).ok()?));
        let step_ticks = read_integer(&step).or_else(|| {
            Some(i128::from(
                resolver.get_fixed_nanoseconds(&step, &value_type)?
                    / (1_000_000_000 / get_ticks_per_second(&value_type)),
            ))
        });
        let count_values = || (read_integer(&stop)? - read_integer(&start)?).checked_div(step_ticks?);
        let Some(value_count @ MIN_VALUE_COUNT..) = count_values() else { return Ok(None) };
        check_count("values in a series", value_count as usize, MAX_VALUE_COUNT)?;

        let is_descending = step_ticks < Some(0);
        let multiply_step = |factor: i64| resolver.calculate(&step, Arithmetic::Multiply, &Typed::from_value(factor));
        let mut unnest_series = |input, arguments: [Typed; 3]| {
            let mut scope = Scope::new(self, Vec::new());
            let value = scope.register_unnest(&resolver.call_function(name, &arguments)?)?;
            Result::<_>::Ok((scope.plan_unnesting(input)?, value))
        };
        let (blocks, first) =
            unnest_series(plan::create_single_row(), [start, stop.clone(), multiply_step(BLOCK_LENGTH)?])?;
        // The end of a whole last block could overflow, so its start is limited first.
        let span = multiply_step(BLOCK_LENGTH - i64::from(name != "range"))?;
        let starts = [first.clone(), resolver.calculate(&stop, Arithmetic::Subtract, &span)?];
        let start = resolver.call_function(if is_descending { "greatest" } else { "least" }, &starts)?;
        let end = resolver.calculate(&start, Arithmetic::Add, &span)?;
        let (plan, value) = unnest_series(blocks, [first, end, step.clone()])?;
        let keys = vec![SortKey { value: value.clone(), options: SortOptions::new(is_descending, false) }];
        Ok(Some(Relation {
            plan,
            columns: vec![ScopeColumn::new(name, value)],
            order: RowOrder { keys, requested_key_count: 0 },
        }))
    }
}
