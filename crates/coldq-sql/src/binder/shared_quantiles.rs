//! Computes several quantiles of the same values with one aggregate, which collects and exchanges them once.

use coldq_functions::types::{DOUBLE, create_list_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};

use super::scope::Scope;
use crate::overloads::Typed;
use crate::overloads::aggregate::PrimitiveCall;

/// Indices of the arguments of `collect`.
const KERNEL_NAME: usize = 3;
const FRACTION: usize = 4;
const RETURN_TYPE: usize = 5;

type Call = (Column, PrimitiveCall);

fn get_fraction(call: &PrimitiveCall) -> Option<&ScalarValue> {
    let kernel_name = call.arguments.get(KERNEL_NAME)?.as_literal()?.try_as_str()??;
    let is_quantile = call.function.name() == "collect" && kernel_name.starts_with("list_quantile");
    let fraction = call.arguments.get(FRACTION)?.as_literal()?;
    (is_quantile && fraction.data_type() == DataType::Float64 && !call.return_type.is_nested()).then_some(fraction)
}

fn differs_only_in_fraction(left: &PrimitiveCall, right: &PrimitiveCall) -> bool {
    get_fraction(left).and(get_fraction(right)).is_some()
        && left.arguments[..FRACTION] == right.arguments[..FRACTION]
        && (&left.filter, &left.return_type) == (&right.filter, &right.return_type)
}

impl Scope<'_, '_> {
    /// Returns the calls to compute instead of `calls`, and the definitions of the columns of those that it replaced.
    pub(super) fn share_quantiles(&mut self, calls: Vec<Call>) -> Result<(Vec<Call>, Vec<Expr>)> {
        let mut call_sets: Vec<Vec<Call>> = Vec::new();
        for call in calls {
            match call_sets.iter_mut().find(|calls| differs_only_in_fraction(&calls[0].1, &call.1)) {
                Some(calls) => calls.push(call),
                None => call_sets.push(vec![call]),
            }
        }
        let (mut shared_calls, mut definitions) = (Vec::new(), Vec::new());
        for calls in call_sets {
            if calls.len() == 1 {
                shared_calls.extend(calls);
                continue;
            }
            let fractions: Vec<_> = calls.iter().filter_map(|(_, call)| get_fraction(call).cloned()).collect();
            let mut shared_call = calls[0].1.clone();
            shared_call.return_type = create_list_type(shared_call.return_type);
            shared_call.arguments[FRACTION] =
                lit(ScalarValue::List(ScalarValue::new_list_nullable(&fractions, &DOUBLE)));
            shared_call.arguments[RETURN_TYPE] = Typed::create_null(&shared_call.return_type)?.expr;
            let shared_column = self.binder.create_column("quantiles");
            let quantiles = Typed::from_column(shared_column.clone(), shared_call.return_type.clone());
            for (position, (column, call)) in (1_i64..).zip(calls) {
                let quantile = quantiles.apply("list_extract", [Typed::from_value(position)], call.return_type)?;
                definitions.push(quantile.expr.alias(column.name));
            }
            shared_calls.push((shared_column, shared_call));
        }
        Ok((shared_calls, definitions))
    }
}
