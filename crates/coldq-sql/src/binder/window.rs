//! Window functions and their frames.

use std::sync::Arc;

use coldq_functions::aggregates::get_aggregate;
use coldq_functions::row_order::attach_tie_breakers;
use coldq_functions::types::{BIGINT, DOUBLE, HUGEINT, TIMESTAMP, format_type};
use coldq_functions::{create_excluding_aggregate, create_variable_lead, create_variable_nth_value};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::functions_window::all_default_window_functions;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, SortExpr, Window, WindowFrame, WindowFrameUnits, WindowFunctionDefinition,
    WindowUDF, lit,
};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::calendar_frame::{has_calendar_offset, wrap_calendar_call};
use super::function_call::BoundCall;
use super::running_window::find_running_parameters;
use super::scope::Scope;
use super::window_exclusion::{list_exclusion_arguments, merge_plain_frames};
use super::window_frame::find_infinite_time_frame;
use super::{check_count, is_same_name, plan};
use crate::overloads::aggregate::{AggregateCall, PrimitiveCall, is_aggregate, is_order_sensitive};
use crate::overloads::{Arithmetic, Typed};
use crate::parser::Exclusion;

const MAX_WINDOW_ORDER_COUNT: usize = 64;

fn find_window_function(name: &str) -> Option<Arc<WindowUDF>> {
    all_default_window_functions().into_iter().find(|function| function.name() == name)
}

pub(super) fn is_window_function(name: &str) -> bool {
    find_window_function(name).is_some() || find_running_parameters(name).is_some()
}

/// Returns `row_number() OVER (PARTITION BY partition_by ORDER BY order_by)`, whose type is `UInt64`.
pub(super) fn create_row_number(partition_by: Vec<Expr>, order_by: Vec<SortExpr>) -> Expr {
    create_ranking("row_number", partition_by, order_by)
}

/// Returns `lag(value) OVER (PARTITION BY partition_by ORDER BY order_by)`.
pub(super) fn create_lag(value: Expr, partition_by: Vec<Expr>, order_by: Vec<SortExpr>) -> Expr {
    let function = find_window_function("lag").expect("DataFusion has lag");
    let window_frame = WindowFrame::new(Some(true));
    let window = WindowDefinition { partition_by, order_by, window_frame, reads_row_order: false, time: None };
    window.create_call(function.into(), vec![value, lit(1_i64)], None, false, false)
}

/// `name` is `row_number` or `rank`.
pub(super) fn create_ranking(name: &str, partition_by: Vec<Expr>, order_by: Vec<SortExpr>) -> Expr {
    let window_frame = WindowFrame::new((!order_by.is_empty()).then_some(true));
    let function = find_window_function(name).expect("DataFusion has row_number and rank");
    WindowDefinition { partition_by, order_by, window_frame, reads_row_order: false, time: None }.create_call(
        function.into(),
        vec![],
        None,
        false,
        false,
    )
}

#[derive(Clone)]
pub(super) struct WindowDefinition {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortExpr>,
    pub window_frame: WindowFrame,
    /// True if the result depends on the order of the rows that tie on `order_by`.
    pub reads_row_order: bool,
    /// The date or timestamp that orders a `RANGE` frame. With an offset, `order_by` has only its ticks.
    pub time: Option<Typed>,
}

fn has_bounded_frame(call: &WindowFunction) -> bool {
    let WindowFunctionParams { order_by, window_frame: frame, .. } = &call.params;
    let is_bounded = !frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
    !order_by.is_empty() && (is_bounded || matches!(call.fun.name(), "lag" | "lead"))
}

/// Stands for the order of the input rows, which is known only once any aggregation has been planned.
fn create_row_order_placeholder() -> SortExpr {
    lit("__coldq_row_order").sort(true, false)
}

impl WindowDefinition {
    pub(super) fn create_call(
        &self,
        fun: WindowFunctionDefinition,
        args: Vec<Expr>,
        filter: Option<Expr>,
        distinct: bool,
        ignores_nulls: bool,
    ) -> Expr {
        let params = WindowFunctionParams {
            args,
            partition_by: self.partition_by.clone(),
            order_by: self
                .order_by
                .iter()
                .cloned()
                .chain(self.reads_row_order.then(create_row_order_placeholder))
                .collect(),
            window_frame: self.window_frame.clone(),
            filter: filter.map(Box::new),
            null_treatment: ignores_nulls.then_some(NullTreatment::IgnoreNulls),
            distinct,
        };
        Expr::from(WindowFunction { fun, params })
    }
}

impl BoundCall {
    fn has_aggregate_clause(&self) -> bool {
        self.filter.is_some() || self.is_distinct || !self.order_by.is_empty()
    }
}

impl Scope<'_, '_> {
    pub fn bind_window_call(&mut self, mut call: BoundCall, window: &ast::WindowType) -> Result<Typed> {
        let has_aggregate_clause = call.has_aggregate_clause();
        call.name = match (call.name.as_str(), has_aggregate_clause) {
            ("first" | "last", false) => format!("{}_value", call.name),
            ("first_value" | "last_value", true) => call.name.trim_end_matches("_value").to_owned(),
            ("rank_dense", _) => "dense_rank".to_owned(),
            _ => call.name,
        };
        let is_running = find_running_parameters(&call.name).is_some();
        if call.ignores_nulls
            && !(is_running || call.name.ends_with("_value") || matches!(call.name.as_str(), "lag" | "lead"))
        {
            return plan_err!("window function `{}` takes no IGNORE NULLS", call.name);
        }
        let mut window = self.resolve_window(window, 0)?;
        let exclusion = window.partition_by.last().and_then(Exclusion::from_marker);
        window.partition_by.pop_if(|_| exclusion.is_some());
        if is_running {
            return match exclusion {
                Some(_) => not_impl_err!("EXCLUDE with {}", call.name),
                None => self.bind_running_call(&call, &window),
            };
        }
        if let ("fill", [value], [key], false) =
            (&*call.name, &call.arguments[..], &window.order_by[..], has_aggregate_clause)
        {
            let key = self.bind_expr(&key.expr)?;
            let definition = self.bind_window_definition(&window, "lag")?;
            return self.bind_interpolation(&self.resolver.cast_untyped_null(value)?, &key, &definition);
        }
        if exclusion.is_some()
            && let ("first_value" | "last_value", [value]) = (&*call.name, &call.arguments[..])
        {
            call.filter = std::mem::take(&mut call.ignores_nulls).then(|| value.expr.clone().is_not_null());
            call.name = call.name.trim_end_matches("_value").to_owned();
        }
        let definition = self.bind_window_definition(&window, &call.name)?;
        let result = self.bind_framed_call(&call, &window, &definition, exclusion)?;
        let Some((time, window_frame)) =
            definition.time.clone().zip(find_infinite_time_frame(&definition.window_frame))
        else {
            return Ok(result);
        };
        let peer_result =
            self.bind_framed_call(&call, &window, &WindowDefinition { window_frame, ..definition }, exclusion)?;
        let is_infinite = self.resolver.call_function("isinf", &[time])?.expr;
        self.resolver.create_case(vec![(is_infinite, peer_result)], Some(result))
    }

    fn bind_framed_call(
        &mut self,
        call: &BoundCall,
        window: &ast::WindowSpec,
        definition: &WindowDefinition,
        exclusion: Option<Exclusion>,
    ) -> Result<Typed> {
        if is_aggregate(&call.name) && !call.ignores_nulls {
            let resolver = self.resolver;
            return resolver.call_aggregate(
                AggregateCall { is_window: true, ..call.as_aggregate(&[]) },
                &mut |primitive| {
                    let mut compute = |primitive: &PrimitiveCall, window: &WindowDefinition| {
                        let PrimitiveCall { function, arguments, is_distinct, filter, return_type } = primitive.clone();
                        let expr = window.create_call(function.into(), arguments, filter, is_distinct, false);
                        self.register_window(expr, window, &call.name, return_type)
                    };
                    let Some(exclusion) = exclusion else { return Ok(compute(&primitive, definition)) };
                    if let Some(merged) = merge_plain_frames(resolver, &primitive, definition, exclusion, &mut compute)?
                    {
                        return Ok(merged);
                    }
                    let peer_key = resolver.encode_sort_keys(&self.bind_sort_keys(&window.order_by)?)?;
                    let arguments = list_exclusion_arguments(&primitive, exclusion, &peer_key)?;
                    let function = Arc::new(create_excluding_aggregate()).into();
                    let window = definition.create_call(function, arguments, None, false, false);
                    Ok(self.register_window(window, definition, &call.name, primitive.return_type))
                },
            );
        }
        if exclusion.is_some() && call.name.ends_with("_value") {
            return not_impl_err!("EXCLUDE with {}", call.name);
        }
        match find_window_function(&call.name) {
            Some(function) if !call.has_aggregate_clause() => self.bind_positional_call(call, &function, definition),
            _ => plan_err!("window function `{}` does not exist or does not take these clauses", call.name),
        }
    }

    fn bind_positional_call(
        &mut self,
        call: &BoundCall,
        function: &Arc<WindowUDF>,
        window: &WindowDefinition,
    ) -> Result<Typed> {
        let resolver = self.resolver;
        let is_variable = call.arguments.get(1).is_some_and(|count| !count.is_constant());
        let function = match call.name.as_str() {
            "lag" | "lead" if is_variable => &Arc::new(create_variable_lead()),
            "nth_value" if is_variable => &Arc::new(create_variable_nth_value()),
            _ => function,
        };
        let mut register = |arguments: &[Typed], data_type: &DataType| {
            let arguments = arguments.iter().map(|argument| argument.expr.clone()).collect();
            let expr = window.create_call(Arc::clone(function).into(), arguments, None, false, call.ignores_nulls);
            self.register_window(expr, window, &call.name, data_type.clone())
        };
        let require_count = |count: &Typed| resolver.require_integer(count, &format!("the count in {}", call.name));
        match (call.name.as_str(), call.arguments.as_slice()) {
            ("row_number" | "rank" | "dense_rank", []) => resolver.cast(&register(&[], &DataType::UInt64), &BIGINT),
            ("percent_rank" | "cume_dist", []) => self.bind_distribution(&call.name, Typed::from_value(1_i64), window),
            ("ntile", [count]) if !count.is_constant() => {
                const CHECK: &str = "if(k < 1, error('the count in ntile must be greater than zero'), k)";
                let count = self.bind_built_in(CHECK, &["k"], &[resolver.cast(count, &BIGINT)?])?;
                let bucket = self.bind_distribution(&call.name, count.clone(), window)?;
                resolver.keep_if(count.expr.is_not_null(), bucket)
            }
            ("ntile", [count]) => match require_count(count)? {
                bucket_count @ 1.. => self.bind_distribution(&call.name, Typed::from_value(bucket_count), window),
                bucket_count => plan_err!("the count in ntile must be greater than zero, but is {bucket_count}"),
            },
            (name, [value, rest @ ..]) if value.data_type == DataType::Null => {
                // The result is untyped too, unless `lag` or `lead` has a typed default.
                let default_type = rest.get(1).map(|default| &default.data_type).filter(|other| !other.is_null());
                if default_type.is_none() && value.is_constant() {
                    return Ok(value.clone());
                }
                let value = resolver.cast(value, default_type.unwrap_or(&DataType::Int32))?;
                let typed_call =
                    BoundCall { ignores_nulls: call.ignores_nulls, ..BoundCall::new(name, [&[value], rest].concat()) };
                let result = self.bind_positional_call(&typed_call, function, window)?;
                if default_type.is_some() { Ok(result) } else { Typed::create_null_result(&[result], &DataType::Null) }
            }
            ("first_value" | "last_value", [value]) => Ok(register(&call.arguments, &value.data_type)),
            ("nth_value", [value, position]) if is_variable => {
                Ok(register(&[value.clone(), resolver.cast(position, &BIGINT)?], &value.data_type))
            }
            ("nth_value", [value, position]) => match require_count(position)? {
                position @ 1.. => Ok(register(&[value.clone(), Typed::from_value(position)], &value.data_type)),
                _ => Typed::create_null(&value.data_type),
            },
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let offset = match is_variable {
                    true => {
                        let sign = Typed::from_value(if call.name == "lag" { -1_i64 } else { 1 });
                        resolver.calculate(&resolver.cast(&rest[0], &BIGINT)?, Arithmetic::Multiply, &sign)?
                    }
                    false => Typed::from_value(rest.first().map_or(Ok(1), require_count)?),
                };
                // A default that is a UUID must not make `value` one.
                let cast_default = |default: &Typed| resolver.cast_to_unmarked_type(default, &value.data_type);
                let default = rest.get(1).map(cast_default).transpose()?;
                match default {
                    _ if offset == Typed::from_value(0_i64) => Ok(value.clone()),
                    Some(default) if is_variable || default.expr.as_literal().is_none() => {
                        let shifted = register(&[value.clone(), offset.clone()], &value.data_type);
                        let probe = if call.ignores_nulls { value.clone() } else { Typed::from_value(true) };
                        let has_row = register(&[probe.clone(), offset.clone()], &probe.data_type).expr.is_not_null();
                        let is_unmoved = offset.expr.not_eq(lit(0_i64)).is_not_true();
                        resolver.create_case(vec![(has_row.or(is_unmoved), shifted)], Some(default))
                    }
                    _ => Ok(register(
                        &[value.clone(), offset].into_iter().chain(default).collect_vec(),
                        &value.data_type,
                    )),
                }
            }
            (name, arguments) => plan_err!("window function `{name}` does not take {} arguments", arguments.len()),
        }
    }

    /// `percent_rank`, `cume_dist` and `ntile`, from a rank and the partition's row count. Several tasks can compute
    /// those, and none needs the whole partition in memory.
    fn bind_distribution(&mut self, name: &str, bucket_count: Typed, window: &WindowDefinition) -> Result<Typed> {
        // The first `n % k` buckets have one more row.
        const NTILE_FORMULA: &str = "1 + greatest((r - 1) // (n // k + 1), (r - 1 - n % k) // greatest(n // k, 1))";
        let mut count_rows = |window_frame: WindowFrame| {
            let (function, window) =
                (Arc::clone(get_aggregate("count")?), WindowDefinition { window_frame, ..window.clone() });
            let call = window.create_call(function.into(), vec![lit(1_i64)], None, false, false);
            Result::<_>::Ok(self.register_window(call, &window, name, BIGINT))
        };
        let row_count = count_rows(WindowFrame::new(None))?;
        let (rank, formula) = match name {
            "cume_dist" => (count_rows(WindowFrame::new((!window.order_by.is_empty()).then_some(false)))?, "r / n"),
            _ => {
                let (rank_name, formula) = if name == "ntile" {
                    ("row_number", NTILE_FORMULA)
                } else {
                    ("rank", "(r - 1) / greatest(n - 1, 1)")
                };
                let function = find_window_function(rank_name).expect("DataFusion has row_number and rank");
                (self.bind_positional_call(&BoundCall::new(rank_name, Vec::new()), &function, window)?, formula)
            }
        };
        let values = [rank, row_count, bucket_count];
        self.bind_built_in(formula, &["r", "n", "k"], &values)
    }

    /// `fill`: replaces a NULL by the value on the line through the two nearest known values, on both sides if possible.
    fn bind_interpolation(&mut self, value: &Typed, key: &Typed, window: &WindowDefinition) -> Result<Typed> {
        // DuckDB truncates an exact number between two values, and beyond them rounds its distance from the smaller one.
        // `u` is the number of units in 1, and the result is in units. A DOUBLE would round a value above 2^52 units.
        // The division comes last, so that a result which is a whole number is exact.
        const OFFSET: &str = "abs(y1 * u - y0 * u)::DOUBLE * if(y0 > y1, x1 - x, x - x0) / (x1 - x0)";
        let exact_line = format!(
            "if(d BETWEEN 0 AND 1 AND abs(least(y0, y1) * u) < 2 ^ 52, trunc(least(y0, y1) * u + {OFFSET})::HUGEINT, \
             (least(y0, y1) * u)::HUGEINT + round_even({OFFSET}, 0)::HUGEINT)"
        );
        let resolver = self.resolver;
        let (line, scale) = match &value.data_type {
            DataType::Float32 | DataType::Float64 => ("y0 + (y1::DOUBLE - y0) * d", 0),
            DataType::Decimal128(..=18, scale) => (&*exact_line, *scale as u32),
            integer if integer.is_integer() => (&*exact_line, 0),
            other => return not_impl_err!("fill of {}; cast it to {}", format_type(other), format_type(&DOUBLE)),
        };
        let key = match key.data_type {
            DataType::Timestamp(..) | DataType::Time64(_) => key.relabel(BIGINT)?,
            DataType::Date32 => key.relabel(DataType::Int32)?,
            _ => resolver.coerce_to_double(key)?,
        };
        let is_known =
            resolver.call_function("isfinite", std::slice::from_ref(value))?.expr.and(key.expr.clone().is_not_null());
        let (mut values, mut is_between) = (vec![value.clone(), key.clone()], lit(false));
        for coordinate in [value, &key] {
            let known = resolver.keep_if(is_known.clone(), coordinate.clone())?;
            let mut shift = |name, offset: i64| {
                let call = BoundCall {
                    ignores_nulls: true,
                    ..BoundCall::new(name, vec![known.clone(), Typed::from_value(offset)])
                };
                self.bind_positional_call(
                    &call,
                    &find_window_function(name).expect("DataFusion has lag and lead"),
                    window,
                )
            };
            let (previous, next) = (shift("lag", 1)?, shift("lead", 1)?);
            is_between = previous.expr.clone().is_not_null().and(next.expr.clone().is_not_null());
            values.push(resolver.coalesce(&[previous, shift("lead", 2)?])?);
            values.push(resolver.coalesce(&[next, shift("lag", 2)?])?);
        }
        values.push(resolver.cast(&Typed::from_value(10_i64.pow(scale)), &DataType::Decimal128(19, 0))?);
        let mut evaluate = |formula: &str, values: &[Typed]| {
            self.bind_built_in(formula, &["y", "x", "y0", "y1", "x0", "x1", "u", "d"], values)
        };
        values.push(evaluate("(x - x0) / (x1 - x0)", &values)?);
        let formula = format!("CASE WHEN y IS NULL AND x0 <> x1 THEN {line} END");
        let mut interpolated = evaluate(&formula, &values)?;
        if interpolated.data_type == HUGEINT {
            interpolated = interpolated.relabel(DataType::Decimal128(38, scale as i8))?;
        }
        let interpolated = resolver.cast(&interpolated, &value.data_type)?;
        // Without a line, the earlier of the two known values counts. Beyond them that is `y1`.
        let only_value = resolver.coalesce(&[values[3].clone(), values[2].clone()])?;
        let earlier = resolver.create_case(vec![(is_between, values[2].clone())], Some(only_value))?;
        resolver.coalesce(&[value.clone(), interpolated, resolver.keep_if(key.expr.is_not_null(), earlier)?])
    }

    pub(super) fn register_window(
        &mut self,
        window: Expr,
        definition: &WindowDefinition,
        hint: &str,
        data_type: DataType,
    ) -> Typed {
        let window = match (window, &definition.time) {
            (Expr::WindowFunction(call), Some(time)) if has_calendar_offset(&call.params.window_frame) => {
                wrap_calendar_call(self.resolver, *call, time, &data_type)
            }
            (window, _) => window,
        };
        if let Some((column, _)) = self.windows.iter().find(|(_, existing)| *existing == window) {
            return Typed::from_column(column.clone(), data_type);
        }
        let column = self.binder.create_column(hint);
        self.windows.push((column.clone(), window));
        Typed::from_column(column, data_type)
    }

    /// Merges a window with the named windows that it builds on.
    fn resolve_window(&self, window: &ast::WindowType, depth: usize) -> Result<ast::WindowSpec> {
        let base_name = match window {
            ast::WindowType::NamedWindow(name)
            | ast::WindowType::WindowSpec(ast::WindowSpec { window_name: Some(name), .. }) => name,
            ast::WindowType::WindowSpec(specification) => return Ok(specification.clone()),
        };
        let definition =
            self.named_windows.iter().find(|definition| is_same_name(&definition.0.value, &base_name.value));
        let definition = definition.filter(|_| depth <= self.named_windows.len());
        let base = match &definition.ok_or_else(|| plan_datafusion_err!("window `{base_name}` does not exist"))?.1 {
            ast::NamedWindowExpr::NamedWindow(name) => ast::WindowType::NamedWindow(name.clone()),
            ast::NamedWindowExpr::WindowSpec(specification) => ast::WindowType::WindowSpec(specification.clone()),
        };
        let mut merged = self.resolve_window(&base, depth + 1)?;
        if let ast::WindowType::WindowSpec(own) = window {
            if (own.partition_by.iter().any(|key| Exclusion::from_marker(key).is_none())
                && !merged.partition_by.is_empty())
                || (!own.order_by.is_empty() && !merged.order_by.is_empty())
                || (own.window_frame.is_some() && merged.window_frame.is_some())
            {
                return plan_err!("cannot override the PARTITION BY, ORDER BY or frame of window `{base_name}`");
            }
            merged.partition_by.extend(own.partition_by.iter().cloned());
            merged.order_by.extend(own.order_by.iter().cloned());
            merged.window_frame = own.window_frame.clone().or(merged.window_frame);
        }
        Ok(merged)
    }

    pub(super) fn bind_window_definition(
        &mut self,
        window: &ast::WindowSpec,
        function_name: &str,
    ) -> Result<WindowDefinition> {
        let resolver = self.resolver;
        let partition_by = self.bind_all(&window.partition_by)?;
        let partition_by = partition_by.iter().filter(|key| key.expr.as_literal().is_none());
        let partition_by =
            partition_by.map(|key| resolver.get_sort_key(key).map(|key| key.expr)).collect::<Result<Vec<_>>>()?;
        let mut order_by = self.bind_sort_keys(&window.order_by)?;
        for key in &mut order_by {
            key.value = resolver.cast_untyped_null(&key.value)?;
        }
        let reads_frame = is_aggregate(function_name) || function_name.ends_with("_value");
        let first_key = order_by.first().map(|key| key.value.clone());
        let mut window_frame = match window.window_frame.as_ref().filter(|_| reads_frame) {
            Some(frame) => self.bind_frame(frame, &mut order_by)?,
            None => WindowFrame::new((!order_by.is_empty()).then_some(false)),
        };
        if window_frame.units == WindowFrameUnits::Range && (!reads_frame || order_by.is_empty()) {
            // All rows are peers without an order, and ranking and offset functions ignore their frame.
            window_frame = WindowFrame::new((!order_by.is_empty()).then_some(true));
        }
        let is_whole_partition = window_frame.start_bound.is_unbounded() && window_frame.end_bound.is_unbounded();
        let reads_row_order = ["row_number", "lag", "lead", "ntile"].contains(&function_name)
            || function_name.ends_with("_value")
            || is_order_sensitive(function_name)
            || (reads_frame && window_frame.units == WindowFrameUnits::Rows && !is_whole_partition);
        let time = first_key.filter(|key| {
            window_frame.units == WindowFrameUnits::Range
                && matches!(key.data_type, DataType::Date32 | DataType::Timestamp(..))
        });
        let time = match time {
            Some(date) if date.data_type == DataType::Date32 => Some(resolver.cast(&date, &TIMESTAMP)?),
            time => time,
        };
        Ok(WindowDefinition {
            time,
            reads_row_order,
            partition_by: partition_by.into_iter().unique().collect(),
            order_by: order_by.iter().map(|key| resolver.create_sort_expr(key)).collect::<Result<_>>()?,
            window_frame,
        })
    }

    /// Computes the window functions, with one node for each distinct partitioning and order.
    pub fn plan_windows(&mut self, mut input: LogicalPlan) -> Result<LogicalPlan> {
        let mut definitions = Vec::new();
        let mut nodes: Vec<Vec<WindowFunction>> = Vec::new();
        let mut names_and_tie_breakers: Vec<Vec<(String, Vec<SortExpr>)>> = Vec::new();
        for (column, window) in self.windows.clone() {
            input = self.prepare_input(input, &window, "a window function")?;
            let Expr::WindowFunction(mut window) = window else { unreachable!("`windows` holds window functions") };
            let params = &mut window.params;
            let mut tie_breakers = Vec::new();
            if params.order_by.pop_if(|key| *key == create_row_order_placeholder()).is_some() {
                let keys = params.partition_by.iter().chain(params.order_by.iter().map(|key| &key.expr));
                tie_breakers = self.input_order.list_tie_breakers(self.resolver, &keys.collect_vec())?;
            }
            if params.order_by.is_empty() {
                params.order_by.append(&mut tie_breakers);
            }
            let sort_keys = params.order_by.iter_mut().chain(&mut tie_breakers).map(|key| &mut key.expr);
            for key in params.partition_by.iter_mut().chain(sort_keys) {
                let value = Typed::new(key.clone(), key.get_type(input.schema())?);
                *key = self.binder.define_column(&value, "key", &mut definitions).expr;
            }
            let has_same_keys = |node: &Vec<WindowFunction>| {
                node[0].params.partition_by == params.partition_by && node[0].params.order_by == params.order_by
            };
            let index = nodes.iter().position(has_same_keys).unwrap_or(nodes.len());
            nodes.resize_with(nodes.len().max(index + 1), Vec::new);
            check_count("distinct window orders in one SELECT", nodes.len(), MAX_WINDOW_ORDER_COUNT)?;
            names_and_tie_breakers.resize_with(nodes.len(), Vec::new);
            nodes[index].push(*window);
            names_and_tie_breakers[index].push((column.name, tie_breakers));
        }
        // An item that repeats a key reads its column, so that the sort need not carry the item's inputs too.
        for item in &mut self.items {
            if let Some(column) = super::find_definition(&item.value.expr, &definitions) {
                item.value.expr = Expr::Column(column);
            }
        }
        let mut plan = plan::extend(input, definitions)?;
        // A sort on more keys also serves the windows whose keys are a prefix of them.
        let get_key_count =
            |node: &[WindowFunction]| (node[0].params.partition_by.len(), node[0].params.order_by.len());
        let mut nodes = nodes.into_iter().zip(names_and_tie_breakers).collect_vec();
        nodes.sort_by_key(|(node, _)| std::cmp::Reverse(get_key_count(node)));
        // The tasks of a bounded window can go on to compute one with finer partitions, but not one with coarser partitions.
        let bounded_indices = nodes.iter().positions(|(node, _)| node.iter().all(has_bounded_frame)).collect_vec();
        let bounded_nodes = bounded_indices.iter().map(|&index| std::mem::take(&mut nodes[index]));
        let bounded_nodes = bounded_nodes.sorted_by_key(|(node, _)| node[0].params.partition_by.len());
        std::iter::zip(bounded_indices, bounded_nodes).for_each(|(index, node)| nodes[index] = node);
        for (node, names_and_tie_breakers) in nodes {
            let calls = node.into_iter().zip(names_and_tie_breakers).map(|(mut window, (name, tie_breakers))| {
                if let Some(key) = window.params.order_by.last_mut() {
                    key.expr = attach_tie_breakers(std::mem::take(&mut key.expr), tie_breakers);
                }
                Expr::from(window).alias(name)
            });
            plan = LogicalPlan::Window(Window::try_new(calls.collect(), Arc::new(plan))?);
        }
        Ok(plan)
    }
}
