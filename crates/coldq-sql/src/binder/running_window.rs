//! The window functions that DuckDB lacks: `ewm_mean`, and those of the latest row of each key.

use std::sync::Arc;

use coldq_functions::RunningFunction;
use coldq_functions::aggregates::get_sum_type;
use coldq_functions::types::{BIGINT, DOUBLE, INTERVAL, TIMESTAMP, get_ticks_per_second};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::WindowFrameBound::{CurrentRow, Preceding};
use datafusion::logical_expr::{Expr, WindowFrame, WindowFrameUnits, lit};
use datafusion::sql::sqlparser::ast;

use super::function_call::BoundCall;
use super::scope::Scope;
use crate::overloads::Typed;

/// The names, and their parameters.
const SIGNATURES: [(&str, &[&str]); 8] = [
    ("arg_max_of_latest", &["result", "value", "key"]),
    ("arg_min_of_latest", &["result", "value", "key"]),
    ("ewm_mean", &["value", "halflife"]),
    ("max_of_latest", &["value", "key"]),
    ("min_of_latest", &["value", "key"]),
    ("sum_at_max_of_latest", &["amount", "value", "key"]),
    ("sum_at_min_of_latest", &["amount", "value", "key"]),
    ("sum_of_latest", &["value", "key"]),
];

pub(super) fn find_running_parameters(name: &str) -> Option<&'static [&'static str]> {
    SIGNATURES.iter().find(|(other, _)| *other == name).map(|&(_, parameters)| parameters)
}

impl Scope<'_, '_> {
    /// `call` has one of the names in [`SIGNATURES`].
    pub(super) fn bind_running_call(&mut self, call: &BoundCall, window: &ast::WindowSpec) -> Result<Typed> {
        let (name, parameters) = (&call.name, find_running_parameters(&call.name).unwrap_or_default());
        if call.arguments.len() != parameters.len() || call.is_distinct || !call.order_by.is_empty() {
            return plan_err!("`{name}` takes the arguments ({}), and no DISTINCT or ORDER BY", parameters.join(", "));
        }
        let mut definition = self.bind_window_definition(window, "last_value")?;
        let frame = &definition.window_frame;
        let is_rows = frame.units == WindowFrameUnits::Rows;
        if definition.order_by.is_empty() {
            return plan_err!("the window of `{name}` needs ORDER BY");
        }
        if !frame.start_bound.is_unbounded()
            || !(frame.end_bound == CurrentRow || (is_rows && frame.end_bound == Preceding(1_u64.into())))
        {
            return plan_err!(
                "`{name}` needs a frame from UNBOUNDED PRECEDING to CURRENT ROW, or of ROWS to 1 PRECEDING"
            );
        }
        let arguments = call.arguments.iter().map(|value| self.resolver.cast_untyped_null(value));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let (function, arguments, has_value) = if name == "ewm_mean" {
            if window.window_frame.is_none() {
                definition.window_frame = WindowFrame::new(Some(true));
            }
            // With times, a row without a value still starts the next row's step, so no filter can remove it.
            let skips_null_steps = call.ignores_nulls && arguments[1].data_type == INTERVAL;
            let arguments = self.list_mean_arguments(&arguments[0], &arguments[1], window)?;
            let has_value = self.resolver.call_function("isfinite", &arguments[..1])?.expr;
            (RunningFunction::ExponentialMean { skips_null_steps }, arguments, (!skips_null_steps).then_some(has_value))
        } else {
            let function = RunningFunction::Latest { is_max: name.contains("max"), is_sum: name.starts_with("sum") };
            let has_value = arguments[arguments.len() - 2].expr.clone().is_not_null();
            (function, self.list_latest_arguments(name, &arguments)?, Some(has_value))
        };
        let conditions = call.filter.clone().into_iter().chain(has_value.filter(|_| call.ignores_nulls));
        let filter = conditions.reduce(Expr::and).unwrap_or(lit(true));
        let data_type = arguments[0].data_type.clone();
        let arguments = arguments.into_iter().map(|argument| argument.expr).chain([filter]).collect();
        let window = definition.create_call(Arc::new(function.create_function()).into(), arguments, None, false, false);
        Ok(self.register_window(window, &definition, name, data_type))
    }

    fn list_latest_arguments(&self, name: &str, arguments: &[Typed]) -> Result<Vec<Typed>> {
        let (resolver, mut payload) = (self.resolver, arguments[0].clone());
        if name.starts_with("sum") {
            if !payload.data_type.is_numeric() {
                return plan_err!("the first argument of `{name}` must be a number");
            }
            payload = resolver.cast(&payload, &get_sum_type(&payload.data_type))?;
        }
        let value = if name == "sum_of_latest" { &Typed::from_value(0_i64) } else { &arguments[arguments.len() - 2] };
        Ok(vec![payload, resolver.get_sort_key(value)?, resolver.get_sort_key(&arguments[arguments.len() - 1])?])
    }

    fn list_mean_arguments(
        &mut self,
        value: &Typed,
        half_life: &Typed,
        window: &ast::WindowSpec,
    ) -> Result<Vec<Typed>> {
        const PURPOSE: &str = "the halflife of `ewm_mean`";
        let resolver = self.resolver;
        let (mut arguments, constant) = (vec![resolver.coerce_to_double(value)?], half_life.require_constant(PURPOSE)?);
        let length = if half_life.data_type == INTERVAL {
            let mut time = self.bind_expr(&window.order_by[0].expr)?;
            match time.data_type {
                DataType::Timestamp(..) => {}
                DataType::Date32 => time = resolver.cast(&time, &TIMESTAMP)?,
                _ => {
                    return plan_err!(
                        "{PURPOSE} is an interval, so the first ORDER BY key must be a timestamp or a date"
                    );
                }
            }
            let Some(nanoseconds) = resolver.get_fixed_nanoseconds(half_life, &TIMESTAMP) else {
                return plan_err!("{PURPOSE} must not be NULL, have months or exceed 292 years");
            };
            arguments.push(time.relabel(BIGINT)?);
            ScalarValue::from(nanoseconds as f64 / (1_000_000_000 / get_ticks_per_second(&time.data_type)) as f64)
        } else if half_life.data_type.is_numeric() {
            resolver.cast(half_life, &DOUBLE)?.require_constant(PURPOSE)?
        } else {
            return plan_err!("{PURPOSE} must be a number of rows or an INTERVAL, but is {constant}");
        };
        if !matches!(length, ScalarValue::Float64(Some(length)) if length > 0.0) {
            return plan_err!("{PURPOSE} must be positive, but is {length}");
        }
        arguments.push(Typed::from_value(length));
        Ok(arguments)
    }
}
