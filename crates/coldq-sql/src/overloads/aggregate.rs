//! DuckDB's aggregate functions, composed from those of `coldq_functions::aggregates`.

use std::sync::Arc;

use coldq_functions::aggregates::{ArgExtreme, get_aggregate, get_sum_type};
use coldq_functions::kernels::list::encode_sort_options;
use coldq_functions::types::{
    BIGINT, BOOLEAN, DOUBLE, HUGEINT, INTERVAL, TIMESTAMP, TIMESTAMP_NS, VARCHAR, create_decimal_type,
    create_list_type, create_map_type, get_element_type, get_ticks_per_second, is_integer,
};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::{AggregateUDF, Expr};

use itertools::Itertools;

use super::Arithmetic::{Add, Divide, IntegerDivide, Multiply, Subtract};
use super::distinct_rows::needs_distinct_rows;
use super::lambda::map_elements;
use super::{Resolver, Typed, create_mismatch_error};

const AGGREGATE_NAMES: &[&str] = &[
    "any_value",
    "approx_count_distinct",
    "approx_quantile",
    "approx_top_k",
    "arbitrary",
    "arg_max",
    "arg_max_null",
    "arg_min",
    "arg_min_null",
    "argmax",
    "argmin",
    "array_agg",
    "avg",
    "bit_and",
    "bit_or",
    "bit_xor",
    "bool_and",
    "bool_or",
    "corr",
    "count",
    "count_if",
    "count_star",
    "countif",
    "covar_pop",
    "covar_samp",
    "entropy",
    "favg",
    "first",
    "fsum",
    "geomean",
    "geometric_mean",
    "group_concat",
    "histogram",
    "kahan_sum",
    "kurtosis",
    "kurtosis_pop",
    "last",
    "list",
    "listagg",
    "mad",
    "max",
    "max_by",
    "mean",
    "median",
    "min",
    "min_by",
    "mode",
    "percentile_cont",
    "percentile_disc",
    "product",
    "quantile",
    "quantile_cont",
    "quantile_disc",
    "regr_avgx",
    "regr_avgy",
    "regr_count",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
    "reservoir_quantile",
    "sem",
    "skewness",
    "stddev",
    "stddev_pop",
    "stddev_samp",
    "string_agg",
    "sum",
    "sumkahan",
    "var_pop",
    "var_samp",
    "variance",
    "wavg",
    "weighted_avg",
];

/// Each bin is an aggregate of its own.
const MAX_BIN_COUNT: i64 = 200;

pub(crate) fn is_aggregate(name: &str) -> bool {
    AGGREGATE_NAMES.contains(&name)
}

/// Whether the result of the aggregate `name` is a value of its first argument, or a list of them.
fn selects_values(name: &str) -> bool {
    const NAMES: &[&str] = &["any_value", "arbitrary", "array_agg", "first", "last", "list", "max", "min", "mode"];
    const RANKING_NAMES: &[&str] = &["approx_top_k", "percentile_disc", "quantile", "quantile_disc"];
    NAMES.contains(&name) || RANKING_NAMES.contains(&name) || name.starts_with("arg") || name.ends_with("_by")
}

/// Whether the result of the aggregate `name` depends on the order of its rows.
pub(crate) fn is_order_sensitive(name: &str) -> bool {
    const NAMES: &[&str] = &["any_value", "arbitrary", "first", "group_concat", "last", "list", "mode"];
    NAMES.contains(&name) || name.starts_with("arg") || name.ends_with("_by") || name.ends_with("agg")
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct SortKey {
    pub value: Typed,
    pub options: SortOptions,
}

/// A call as the user wrote it.
pub(crate) struct AggregateCall<'a> {
    pub name: &'a str,
    pub arguments: &'a [Typed],
    pub is_distinct: bool,
    pub filter: Option<Expr>,
    pub order_by: Vec<SortKey>,
    /// Orders the rows that tie on `order_by`. It is empty in a window, whose rows arrive in their order.
    pub input_order: &'a [SortKey],
    pub is_window: bool,
}

/// A call of one of `coldq_functions::aggregates`.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct PrimitiveCall {
    pub function: Arc<AggregateUDF>,
    pub arguments: Vec<Expr>,
    pub is_distinct: bool,
    pub filter: Option<Expr>,
    pub return_type: DataType,
}

/// A kernel of `coldq_functions::kernels::list_statistics`, with the element type that it needs.
pub(super) struct ListStatistic {
    pub kernel: &'static str,
    pub element_type: DataType,
    pub parameters: Vec<Typed>,
    pub return_type: DataType,
}

impl Resolver {
    /// Returns the expression that gives the value of `call`. `register` adds a primitive call to the enclosing
    /// aggregation or window, and returns the column of its result.
    pub fn call_aggregate(
        &self,
        call: AggregateCall,
        register: &mut dyn FnMut(PrimitiveCall) -> Result<Typed>,
    ) -> Result<Typed> {
        let arguments = call.arguments.iter().map(|value| self.cast_untyped_null(value)).collect::<Result<Vec<_>>>()?;
        let name = call.name;
        let is_untyped = call.arguments.first().is_some_and(|value| value.data_type.is_null());
        let result = Composer { resolver: self, call, register }.compose(name, &arguments)?;
        let remove_type = |value: &Typed| Typed::create_null_result(std::slice::from_ref(value), &DataType::Null);
        match result.data_type {
            _ if !is_untyped => Ok(result),
            _ if name == "histogram" && arguments.len() == 1 => {
                Typed::create_null_result(&[result], &create_map_type(DataType::Null, DataType::UInt64))
            }
            _ if !selects_values(name) => Ok(result),
            DataType::List(_) => map_elements(&result, remove_type),
            _ => remove_type(&result),
        }
    }

    pub(super) fn describe_list_statistic(
        &self,
        name: &str,
        element_type: &DataType,
        parameters: &[Typed],
    ) -> Result<Option<ListStatistic>> {
        let interpolated_type = match element_type {
            integer if is_integer(integer) => Some(DOUBLE),
            DataType::Date32 => Some(TIMESTAMP),
            DataType::Timestamp(..) | DataType::Time64(_) => Some(element_type.clone()),
            other => other.is_numeric().then(|| other.clone()),
        };
        let describe = |kernel, element_type: &DataType, parameters: Vec<Typed>, return_type: DataType| {
            Ok(Some(ListStatistic { kernel, element_type: element_type.clone(), parameters, return_type }))
        };
        let describe_quantile = |kernel, element_type: &DataType, fractions: &Typed| {
            let is_list = matches!(fractions.data_type, DataType::List(_));
            let wrap_type =
                |data_type: &DataType| if is_list { create_list_type(data_type.clone()) } else { data_type.clone() };
            let fractions =
                self.cast(fractions, &wrap_type(&DOUBLE))?.require_constant("the fraction of a quantile")?;
            check_fractions(&fractions)?;
            describe(kernel, element_type, vec![Typed::from_value(fractions)], wrap_type(element_type))
        };
        let half = Typed::from_value(0.5);
        match (name, parameters, &interpolated_type) {
            ("median", [], Some(interpolated)) => describe_quantile("list_quantile_cont", interpolated, &half),
            ("median", [], None) => describe_quantile("list_quantile_disc", element_type, &half),
            ("approx_quantile", [fractions], _) if element_type.is_floating() => {
                describe_quantile("list_quantile_cont", element_type, fractions)
            }
            ("quantile_cont" | "percentile_cont", [fractions], Some(interpolated)) => {
                describe_quantile("list_quantile_cont", interpolated, fractions)
            }
            ("quantile" | "quantile_disc" | "percentile_disc" | "approx_quantile", [fractions], _)
            | ("reservoir_quantile", [fractions] | [fractions, _], _) => {
                describe_quantile("list_quantile_disc", element_type, fractions)
            }
            ("mad", [], Some(number)) if number.is_numeric() => describe_quantile("list_mad", number, &half),
            ("#tick_mad", [], _) if *element_type == BIGINT => describe_quantile("list_mad", element_type, &half),
            ("mode", [], _) => describe("list_mode", element_type, vec![], element_type.clone()),
            ("histogram", [], _) => describe(
                "list_histogram",
                element_type,
                vec![],
                create_map_type(element_type.clone(), DataType::UInt64),
            ),
            ("count", [], _) => describe("list_count", element_type, vec![], BIGINT),
            ("sum", [], _) if element_type.is_numeric() => {
                describe("list_sum", &get_sum_type(element_type), vec![], get_sum_type(element_type))
            }
            ("list" | "array_agg", [], _) => {
                describe("identity", element_type, vec![], create_list_type(element_type.clone()))
            }
            ("#head", [count], _) => {
                let bounds = vec![Typed::from_value(1_i64), count.clone()];
                describe("list_slice", element_type, bounds, create_list_type(element_type.clone()))
            }
            ("string_agg" | "group_concat" | "listagg", [] | [_], _) => {
                let separator = parameters.first().map(|separator| separator.require_text("the separator"));
                let separator = Typed::from_text(separator.transpose()?.unwrap_or_else(|| ",".to_owned()));
                describe("list_join", &VARCHAR, vec![separator], VARCHAR)
            }
            _ => Ok(None),
        }
    }

    /// Encodes sort keys as one byte string that is never NULL.
    pub fn encode_sort_keys(&self, keys: &[SortKey]) -> Result<Typed> {
        let mut arguments = Vec::new();
        for key in keys.iter().filter(|key| key.value.data_type != DataType::Null) {
            arguments.extend([self.get_sort_key(&key.value)?, Typed::from_value(encode_sort_options(key.options))]);
        }
        if arguments.is_empty() {
            return Ok(Typed::from_value(ScalarValue::Binary(Some(Vec::new()))));
        }
        Typed::call_kernel("sort_key", arguments, DataType::Binary)
    }
}

/// Whether the `integer_key` kernel can map values of the type to integers in the same order.
fn has_integer_key(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(..) | DataType::Time64(_) | DataType::Date32 => true,
        DataType::Decimal128(precision, _) => *precision <= coldq_functions::types::MAX_NARROW_PRECISION,
        _ => data_type.is_numeric() && *data_type != DataType::UInt64,
    }
}

fn check_fractions(fractions: &ScalarValue) -> Result<()> {
    match fractions {
        ScalarValue::Float64(Some(fraction)) if (0.0..=1.0).contains(fraction) => Ok(()),
        ScalarValue::List(list) if !fractions.is_null() => (0..list.value_length(0) as usize)
            .try_for_each(|index| check_fractions(&ScalarValue::try_from_array(&list.value(0), index)?)),
        _ => plan_err!("the fraction of a quantile must be between 0 and 1, but is {fractions}"),
    }
}

/// Composes one call from primitive aggregates.
pub(super) struct Composer<'a> {
    pub resolver: &'a Resolver,
    call: AggregateCall<'a>,
    register: &'a mut dyn FnMut(PrimitiveCall) -> Result<Typed>,
}

impl Composer<'_> {
    fn compose(&mut self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        let resolver = self.resolver;
        match (name, arguments) {
            ("weighted_avg" | "wavg", _) if self.call.is_distinct => not_impl_err!("DISTINCT in {name}"),
            ("first" | "last", _) if self.call.is_distinct && self.call.is_window => {
                not_impl_err!("DISTINCT in the window function {name}")
            }
            (_, [_, ..]) if self.call.is_distinct && needs_distinct_rows(name) => {
                let rows = self.collect("list", &resolver.call_function("row", arguments)?, &[])?;
                resolver.aggregate_listed_rows(name, &rows)
            }
            ("approx_top_k", [value, count]) => match resolver.require_integer(count, "the count in approx_top_k")? {
                count @ 1.. => self.collect("histogram", value, &[])?.apply(
                    "histogram_top_keys",
                    [Typed::from_value(count)],
                    create_list_type(value.data_type.clone()),
                ),
                count => plan_err!("the count in approx_top_k must be positive, but is {count}"),
            },
            ("count" | "count_star", []) => self.count(&Typed::from_value(1_i64)),
            ("count", [value]) => self.count(value),
            ("approx_count_distinct", [value]) => {
                self.call.is_distinct = true;
                self.count(value)
            }
            ("count_if" | "countif", [condition]) => self.sum(&resolver.cast(condition, &BOOLEAN)?),
            ("sum", [value]) => self.sum(value),
            ("fsum" | "kahan_sum" | "sumkahan", [value]) => {
                self.sum_with_compensation(&resolver.coerce_to_double(value)?)
            }
            ("avg" | "mean", [value]) => self.average(value),
            ("favg", [value]) => {
                let value = resolver.coerce_to_double(value)?;
                resolver.calculate(&self.sum_with_compensation(&value)?, Divide, &self.count(&value)?)
            }
            ("geomean" | "geometric_mean", [_]) => {
                resolver.call_function("exp", &[self.average(&resolver.call_function("ln", arguments)?)?])
            }
            ("weighted_avg" | "wavg", [value, weight]) => {
                let weighted_sum = self.sum(&resolver.calculate(value, Multiply, weight)?)?;
                let weights = resolver.keep_if(value.expr.clone().is_not_null(), weight.clone())?;
                resolver.calculate(&weighted_sum, Divide, &self.sum(&weights)?)
            }
            ("product", [value]) => self.reduce("product", &[resolver.coerce_to_double(value)?], DOUBLE),
            ("min" | "max", [value]) if value.data_type == INTERVAL || value.data_type.is_nested() => {
                self.compose(if name == "min" { "arg_min" } else { "arg_max" }, &[value.clone(), value.clone()])
            }
            ("min" | "max", [value]) if value.data_type == BOOLEAN => {
                resolver.cast(&self.compose(name, &[resolver.cast(value, &DataType::Int8)?])?, &BOOLEAN)
            }
            ("min" | "max", [value]) => self.add_primitive(name, arguments, false, value.data_type.clone()),
            ("bool_and" | "bool_or", [condition]) => {
                self.compose(if name == "bool_and" { "min" } else { "max" }, &[resolver.cast(condition, &BOOLEAN)?])
            }
            ("bit_and" | "bit_or" | "bit_xor", [value])
                if value.data_type.is_integer() || value.data_type == HUGEINT =>
            {
                resolver.cast(&self.reduce(name, &[resolver.cast(value, &HUGEINT)?], HUGEINT)?, &value.data_type)
            }
            ("min" | "max", [value, count]) => self.select_top(name == "max", value, value, count),
            ("arg_min" | "argmin" | "min_by" | "arg_max" | "argmax" | "max_by", [value, key, count]) => {
                self.select_top(name.contains("max"), value, key, count)
            }
            (
                "arg_min" | "argmin" | "min_by" | "arg_max" | "argmax" | "max_by" | "arg_min_null" | "arg_max_null",
                [value, key],
            ) => {
                let variant = ArgExtreme { is_max: name.contains("max"), skips_null_values: !name.ends_with("null") };
                self.select_extreme(variant, value, key)
            }
            ("first" | "arbitrary" | "last" | "any_value", [value]) => {
                let (variant, order) = (
                    ArgExtreme { is_max: name == "last", skips_null_values: name == "any_value" },
                    self.list_order_keys(),
                );
                self.select_by_keys(variant, value, &order)
            }
            ("var_pop" | "var_samp" | "variance" | "stddev" | "stddev_pop" | "stddev_samp" | "sem", [value]) => {
                self.compute_deviation(name, &resolver.coerce_to_double(value)?)
            }
            ("skewness" | "kurtosis" | "kurtosis_pop", [value]) => {
                self.compute_shape(name, &resolver.coerce_to_double(value)?)
            }
            (_, [y, x]) if name == "corr" || name.starts_with("covar_") || name.starts_with("regr_") => {
                self.compute_regression(name, &resolver.coerce_to_double(y)?, &resolver.coerce_to_double(x)?)
            }
            ("mad", [value]) if value.data_type.is_temporal() && value.data_type != INTERVAL => {
                let time =
                    if value.data_type == DataType::Date32 { resolver.cast(value, &TIMESTAMP)? } else { value.clone() };
                let ticks = self.read_filtered_ticks(&time)?;
                // A DOUBLE would round the ticks, and a deviation in nanoseconds may overflow a BIGINT.
                let deviation = match get_ticks_per_second(&time.data_type) {
                    1_000_000 => self.collect("#tick_mad", &ticks, &[])?,
                    _ => self.collect(name, &resolver.cast(&ticks, &create_decimal_type(21, 1))?, &[])?,
                };
                let tick_length = Typed::from_value(1_000_000_000 / get_ticks_per_second(&time.data_type));
                let nanoseconds = resolver.calculate(&resolver.cast(&deviation, &HUGEINT)?, Multiply, &tick_length)?;
                nanoseconds.apply("nanoseconds_interval", [], INTERVAL)
            }
            ("entropy", [value]) => self.collect("histogram", value, &[])?.apply("histogram_entropy", [], DOUBLE),
            ("histogram", [value, bounds]) => self.count_in_bins(value, bounds),
            (_, [value, parameters @ ..]) => self.collect(name, value, parameters),
            _ => Err(create_mismatch_error(name, arguments)),
        }
    }

    fn add_primitive(
        &mut self,
        name: &str,
        arguments: &[Typed],
        is_distinct: bool,
        return_type: DataType,
    ) -> Result<Typed> {
        let (function, filter) = (Arc::clone(get_aggregate(name)?), self.call.filter.clone());
        let arguments = arguments.iter().map(|argument| argument.expr.clone()).collect();
        (self.register)(PrimitiveCall { function, arguments, is_distinct, filter, return_type })
    }

    /// Adds an aggregate that has no `DISTINCT` form.
    pub fn reduce(&mut self, name: &str, arguments: &[Typed], return_type: DataType) -> Result<Typed> {
        if self.call.is_distinct {
            return not_impl_err!("DISTINCT in {}", self.call.name);
        }
        self.add_primitive(name, arguments, false, return_type)
    }

    pub fn restrict_rows(&mut self, condition: Expr) {
        self.call.filter = Some(self.call.filter.take().into_iter().fold(condition, Expr::and));
    }

    pub fn count(&mut self, value: &Typed) -> Result<Typed> {
        let value = if self.call.is_distinct { self.resolver.get_sort_key(value)? } else { value.clone() };
        self.add_primitive("count", &[value], self.call.is_distinct, BIGINT)
    }

    pub fn sum(&mut self, value: &Typed) -> Result<Typed> {
        let input_type = match &value.data_type {
            DataType::Interval(_) => {
                let nanoseconds = self.sum(&self.resolver.get_comparison_key(value)?)?;
                return nanoseconds.apply("nanoseconds_interval", [], INTERVAL);
            }
            DataType::Boolean | DataType::Int8 | DataType::Int16 | DataType::UInt8 | DataType::UInt16 => {
                DataType::Int32
            }
            DataType::UInt32 => BIGINT,
            DataType::UInt64 => HUGEINT,
            DataType::Float32 => DOUBLE,
            number if number.is_numeric() => number.clone(),
            _ => return Err(create_mismatch_error(self.call.name, std::slice::from_ref(value))),
        };
        let value = self.resolver.cast(value, &input_type)?;
        if self.call.is_distinct {
            return self.collect("sum", &value, &[]);
        }
        self.reduce("sum", &[value], get_sum_type(&input_type))
    }

    fn sum_with_compensation(&mut self, value: &Typed) -> Result<Typed> {
        if self.call.is_distinct { self.sum(value) } else { self.reduce("fsum", std::slice::from_ref(value), DOUBLE) }
    }

    /// Returns the ticks of `time`. An infinite value is an error, unless the call's filter excludes its row.
    fn read_filtered_ticks(&self, time: &Typed) -> Result<Typed> {
        match self.call.filter.clone() {
            Some(filter) => self.resolver.keep_if(filter, time.clone())?.read_ticks(),
            None => time.read_ticks(),
        }
    }

    fn average(&mut self, value: &Typed) -> Result<Typed> {
        let resolver = self.resolver;
        match &value.data_type {
            DataType::Date32 => self.average(&resolver.cast(value, &TIMESTAMP_NS)?),
            DataType::Timestamp(..) | DataType::Time64(_) => {
                let ticks = self.read_filtered_ticks(value)?;
                let (sum, count) = (self.sum(&ticks)?, self.count(&ticks)?);
                // A remainder of more than half rounds up.
                let bias = resolver.calculate(
                    &resolver.calculate(&count, Subtract, &Typed::from_value(1))?,
                    IntegerDivide,
                    &Typed::from_value(2),
                )?;
                let mean = resolver.calculate(&resolver.calculate(&sum, Add, &bias)?, IntegerDivide, &count)?;
                let mean = resolver.cast(&mean, &BIGINT)?.relabel(value.data_type.clone())?;
                if matches!(value.data_type, DataType::Timestamp(..)) {
                    return Ok(mean);
                }
                // The average of zoned times is zoned. The planner removes `min` again.
                mean.apply("copy_marks", [self.compose("min", std::slice::from_ref(value))?], mean.data_type.clone())
            }
            DataType::Interval(_) if self.call.is_distinct => {
                resolver.calculate(&self.sum(value)?, Divide, &self.count(value)?)
            }
            DataType::Interval(_) => {
                let sum_field =
                    |index: i64| self.sum(&value.apply("interval_field", [Typed::from_value(index)], BIGINT)?);
                let sums: Vec<Typed> = (0..3).map(sum_field).try_collect()?;
                Typed::call_kernel("interval_average", sums.into_iter().chain([self.count(value)?]), INTERVAL)
            }
            _ => {
                let (sum, count) = (self.sum(value)?, self.count(value)?);
                if sum.data_type == DOUBLE {
                    resolver.calculate(&sum, Divide, &count)
                } else {
                    sum.apply("average", [count], DOUBLE)
                }
            }
        }
    }

    /// Maps each upper bound to the number of values above the previous bound and up to it. Any larger values have the
    /// largest value of the type as their bound.
    fn count_in_bins(&mut self, value: &Typed, bounds: &Typed) -> Result<Typed> {
        let resolver = self.resolver;
        let bound = Typed::create_null(&get_element_type(&bounds.data_type)?)?;
        let last_bound = match &resolver.find_common_type([value, &bound])? {
            DataType::Float32 => Some(f32::INFINITY.into()),
            number if number.is_floating() || number.is_decimal() => Some(f64::INFINITY.into()),
            integer => ScalarValue::max(integer).filter(|_| integer.is_integer()),
        };
        let last_bound =
            Typed::from_value(last_bound.ok_or_else(|| create_mismatch_error("histogram", self.call.arguments))?);
        let value = resolver.cast(value, &last_bound.data_type)?;
        let bounds = resolver.cast(bounds, &create_list_type(value.data_type.clone()))?;
        let bounds = resolver.call_function("list_sort", &[resolver.call_function("list_distinct", &[bounds])?])?;
        let bin_count = resolver.call_function("len", std::slice::from_ref(&bounds))?;
        let bin_count = resolver.require_integer(&bin_count, "the list of bounds of a histogram")?;
        if bin_count > MAX_BIN_COUNT {
            return plan_err!("a histogram has {bin_count} bounds; the limit is {MAX_BIN_COUNT}");
        }
        let (filter, total) = (self.call.filter.clone(), self.count(&value)?);
        let (mut counts, mut previous_count) = (Vec::new(), Typed::from_value(0_i64));
        for position in 1..=bin_count {
            self.restrict_rows(
                value.expr.clone().lt_eq(resolver.extract_element(&bounds, &Typed::from_value(position))?.expr),
            );
            let count = self.count(&value)?;
            self.call.filter.clone_from(&filter);
            counts.push(resolver.calculate(
                &count,
                Subtract,
                &std::mem::replace(&mut previous_count, count.clone()),
            )?);
        }
        let create_map = |bounds: Typed, counts: &[Typed]| {
            let counts = resolver.cast(&resolver.create_list(counts)?, &create_list_type(DataType::UInt64))?;
            resolver.call_function("map", &[bounds, counts])
        };
        let bounded = create_map(bounds.clone(), &counts)?;
        counts.push(resolver.calculate(&total, Subtract, &previous_count)?);
        let unbounded = create_map(resolver.call_function("list_append", &[bounds, last_bound])?, &counts)?;
        let (has_larger_values, has_values) =
            (total.expr.clone().gt(previous_count.expr), total.expr.gt(Typed::from_value(0_i64).expr));
        resolver.create_case(vec![(has_larger_values, unbounded), (has_values, bounded)], None)
    }

    /// Selects the value of the first row with the smallest `key`, or with `is_max` the largest.
    fn select_extreme(&mut self, variant: ArgExtreme, value: &Typed, key: &Typed) -> Result<Typed> {
        let (first_row, mut order) = (ArgExtreme { is_max: false, ..variant }, self.list_order_keys());
        order.retain(|other| other.value != *key && value != key);
        if has_integer_key(&key.data_type) {
            return self.add_selection(first_row, value, self.create_integer_key(key, variant.is_max)?, &order);
        }
        self.restrict_rows(key.expr.clone().is_not_null());
        order.insert(0, SortKey { value: key.clone(), options: SortOptions::new(variant.is_max, false) });
        self.select_by_keys(first_row, value, &order)
    }

    /// Returns a `BIGINT` that ascends with `key`, or with `is_descending` descends. It is NULL where `key` is.
    fn create_integer_key(&self, key: &Typed, is_descending: bool) -> Result<Typed> {
        let key = key.apply("integer_key", [], BIGINT)?;
        if is_descending {
            self.resolver.calculate_bits("bitwise_xor", &key, &Typed::from_value(-1_i64))
        } else {
            Ok(key)
        }
    }

    fn list_order_keys(&self) -> Vec<SortKey> {
        let keys = self.call.order_by.iter().chain(self.call.input_order);
        keys.filter(|key| key.value.data_type != DataType::Null).unique_by(|key| &key.value.expr).cloned().collect()
    }

    /// Selects the value of the first row in the order of `keys`, or with `is_max` of the last.
    fn select_by_keys(&mut self, variant: ArgExtreme, value: &Typed, keys: &[SortKey]) -> Result<Typed> {
        let (integer_key, tie_breakers) = match keys {
            [first, rest @ ..] if has_integer_key(&first.value.data_type) || first.value.data_type == INTERVAL => {
                let key = first.value.apply(
                    "integer_key",
                    [Typed::from_value(encode_sort_options(first.options))],
                    BIGINT,
                )?;
                // Only these types can have the extreme key that stands for NULL.
                (key, if [BIGINT, INTERVAL].contains(&first.value.data_type) { keys } else { rest })
            }
            _ => (Typed::from_value(0_i64), keys),
        };
        self.add_selection(variant, value, integer_key, tie_breakers)
    }

    fn add_selection(
        &mut self,
        variant: ArgExtreme,
        value: &Typed,
        integer_key: Typed,
        tie_breakers: &[SortKey],
    ) -> Result<Typed> {
        let mut arguments = vec![value.clone(), integer_key];
        for key in tie_breakers {
            arguments.push(self.resolver.get_sort_key(&key.value)?);
        }
        if !tie_breakers.is_empty() {
            arguments.push(Typed::from_text(tie_breakers.iter().map(|key| encode_sort_options(key.options)).join("")));
        }
        self.add_primitive(variant.get_name(), &arguments, false, value.data_type.clone())
    }

    /// Returns the values of the `count` rows with the smallest or largest keys.
    fn select_top(&mut self, is_descending: bool, value: &Typed, key: &Typed, count: &Typed) -> Result<Typed> {
        let constant_count = self.resolver.coerce_to_integer(count)?.require_constant("the count");
        let tie_breaker = match self.list_order_keys().as_slice() {
            keys if keys.is_empty() || value == key => Some(Typed::from_value(0_i64)),
            [SortKey { value, options }] if has_integer_key(&value.data_type) => {
                Some(value.apply("integer_key", [Typed::from_value(encode_sort_options(*options))], BIGINT)?)
            }
            _ => None,
        };
        if let (Ok(count @ ScalarValue::Int64(Some(1..))), Some(tie_breaker)) = (constant_count, tie_breaker)
            && has_integer_key(&key.data_type)
            && !self.call.is_distinct
        {
            let arguments =
                [value.clone(), self.create_integer_key(key, is_descending)?, tie_breaker, Typed::from_value(count)];
            return self.reduce("top_values", &arguments, create_list_type(value.data_type.clone()));
        }
        self.restrict_rows(value.expr.clone().is_not_null().and(key.expr.clone().is_not_null()));
        self.call.order_by.insert(0, SortKey { value: key.clone(), options: SortOptions::new(is_descending, false) });
        match self.resolver.require_integer(count, &format!("the count in {}", self.call.name))? {
            count @ 1.. if self.call.is_distinct && value != key => {
                let pair = self.resolver.call_function("row", &[value.clone(), key.clone()])?;
                let pairs = self.collect("#head", &pair, &[Typed::from_value(count)])?;
                map_elements(&pairs, |pair| self.resolver.extract_element(pair, &Typed::from_value(1)))
            }
            count @ 1.. => self.collect("#head", value, &[Typed::from_value(count)]),
            count => plan_err!("the count in {} must be positive, but is {count}", self.call.name),
        }
    }

    fn collect(&mut self, name: &str, value: &Typed, parameters: &[Typed]) -> Result<Typed> {
        let resolver = self.resolver;
        let is_quantile = name.contains("quantile") || name.starts_with("percentile") || name == "median";
        if (name == "median" || name.ends_with("cont")) && value.data_type == INTERVAL {
            let nanoseconds = resolver.cast(&resolver.get_comparison_key(value)?, &BIGINT)?;
            return self.collect_interval_quantiles(name, &nanoseconds, parameters);
        }
        let mut parameters = parameters.to_vec();
        // In a window, DuckDB ignores the direction, and has no `percentile_cont` or `percentile_disc`.
        let has_direction = is_quantile && (!self.call.is_window || name.starts_with("percentile"));
        if has_direction
            && !parameters.is_empty()
            && self.call.order_by.first().is_some_and(|key| key.options.descending)
        {
            if let ("percentile_disc" | "quantile" | "quantile_disc", [fraction]) = (name, parameters.as_slice())
                && !fraction.data_type.is_nested()
            {
                return self.select_descending_quantile(value, fraction);
            }
            if !name.ends_with("cont") {
                return not_impl_err!("{name} in descending order");
            }
            // A decimal is truncated, so the direction of the interpolation shows in its last digit.
            if value.data_type.is_decimal() && value.data_type != HUGEINT && !parameters[0].data_type.is_nested() {
                self.call.order_by.clear();
                return resolver.negate(&self.collect(name, &resolver.negate(value)?, &parameters)?);
            }
            parameters = vec![resolver.calculate(&Typed::from_value(1), Subtract, &parameters[0])?];
        }
        let Some(statistic) = resolver.describe_list_statistic(name, &value.data_type, &parameters)? else {
            return Err(create_mismatch_error(name, self.call.arguments));
        };
        let mut element = resolver.cast(value, &statistic.element_type)?;
        // A folded constant would no longer show that it is a decimal.
        if is_quantile
            && element.expr.as_literal().is_none()
            && element.data_type.is_decimal()
            && has_integer_key(&element.data_type)
        {
            element = element.apply("integer_key", [], BIGINT)?;
        }
        let order = match self.call.is_distinct {
            true if self.call.is_window && self.call.order_by.is_empty() => Vec::new(),
            // With the rows' positions in its keys, a partial list could not drop repeated values.
            true => {
                [&self.call.order_by[..], &[SortKey { value: value.clone(), options: SortOptions::new(false, false) }]]
                    .concat()
            }
            false => self.list_order_keys(),
        };
        let is_keyed =
            matches!(statistic.kernel, "identity" | "list_join" | "list_mode" | "list_slice") && !order.is_empty();
        if is_keyed {
            let key = resolver.encode_sort_keys(&order)?;
            element = resolver.create_struct(vec![("value".to_owned(), element), ("key".to_owned(), key)])?;
        }
        let flags = [is_keyed, self.call.is_distinct].map(Typed::from_value);
        let mut arguments =
            [&[element], &flags[..], &[Typed::from_text(statistic.kernel)], &statistic.parameters].concat();
        arguments.push(Typed::create_null(&statistic.return_type)?);
        self.add_primitive("collect", &arguments, false, statistic.return_type)
    }

    /// Takes a discrete quantile of the positions in the descending list of the values.
    fn select_descending_quantile(&mut self, value: &Typed, fraction: &Typed) -> Result<Typed> {
        let resolver = self.resolver;
        self.restrict_rows(value.expr.clone().is_not_null());
        self.call.order_by = vec![SortKey { value: value.clone(), options: SortOptions::new(true, false) }];
        let values = self.collect("list", value, &[])?;
        let length = resolver.call_function("len", std::slice::from_ref(&values))?;
        let positions = resolver.call_function("generate_series", &[Typed::from_value(1_i64), length])?;
        let arguments = [positions, Typed::from_text("quantile_disc"), fraction.clone()];
        resolver.extract_element(&values, &resolver.call_function("list_aggregate", &arguments)?)
    }

    /// Takes quantiles of intervals, given as nanoseconds, by treating them as timestamps.
    fn collect_interval_quantiles(&mut self, name: &str, nanoseconds: &Typed, parameters: &[Typed]) -> Result<Typed> {
        let quantile = self.collect(name, &nanoseconds.relabel(TIMESTAMP_NS)?, parameters)?;
        if quantile.data_type.is_nested() {
            return not_impl_err!("a list of quantiles of intervals");
        }
        self.resolver.cast(&quantile.relabel(BIGINT)?, &HUGEINT)?.apply("nanoseconds_interval", [], INTERVAL)
    }
}
