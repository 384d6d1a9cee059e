//! Replaces the aggregates of a `GROUP BY` that list their values by ones that count them, where the order of the values
//! does not matter. All quantiles of one value share an aggregate.

use coldq_functions::AggregateId;
use coldq_functions::types::{BIGINT, INTERVAL, create_list_type};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

use super::distinct_keys::find_arguments;
use super::scope::Scope;
use crate::overloads::Typed;
use crate::overloads::aggregate::PrimitiveCall;

type Call = (Column, PrimitiveCall);

/// A call of `collect` on values that can be counted.
struct Collection<'c> {
    value: Typed,
    sort_key: Option<Typed>,
    is_distinct: bool,
    kernel_name: &'c str,
    parameter: &'c Expr,
}

impl<'c> Collection<'c> {
    fn parse(call: &'c PrimitiveCall, schema: &DFSchema) -> Option<Self> {
        let [value, is_keyed, is_distinct, kernel_name, parameter, ..] = &call.arguments[..] else { return None };
        // `collect` takes a narrow decimal as its unscaled integer.
        let (value, sort_key) = match find_arguments(value, "struct_pack").filter(|_| *is_keyed == lit(true)) {
            Some(fields) => (&fields[0], Some(Typed::new(fields[1].clone(), DataType::Binary))),
            None => (find_arguments(value, "integer_key").map_or(value, |arguments| &arguments[0]), None),
        };
        let value = Typed::new(value.clone(), value.get_type(schema).ok()?);
        let is_countable = AggregateId::identify_function(&call.function) == Some(AggregateId::Collect)
            && !value.data_type.is_nested();
        let kernel_name = kernel_name.as_literal()?.try_as_str()??;
        is_countable.then(|| Self { value, sort_key, is_distinct: *is_distinct == lit(true), kernel_name, parameter })
    }
}

/// Returns the options of `sort_key`, if it orders by `value` alone.
fn find_own_order(value: &Typed, sort_key: &Typed) -> Option<Typed> {
    let arguments = find_arguments(&sort_key.expr, "sort_key")?;
    arguments.iter().step_by(2).all(|key| *key == value.expr).then(|| Typed::new(arguments[1].clone(), BIGINT))
}

/// The quantiles of one value.
struct QuantileSet {
    column: Column,
    value: Typed,
    filter: Option<Expr>,
    fractions: Vec<Typed>,
    discrete_flags: Vec<Typed>,
}

fn create_call(function: AggregateId, arguments: &[Typed], filter: &Option<Expr>) -> Result<PrimitiveCall> {
    let (arguments, types): (_, Vec<_>) =
        arguments.iter().map(|value| (value.expr.clone(), value.data_type.clone())).unzip();
    let (function, filter) = (function.get_function(), filter.clone());
    Ok(PrimitiveCall { return_type: function.return_type(&types)?, function, arguments, is_distinct: false, filter })
}

impl Scope<'_, '_> {
    /// Returns the calls to compute instead of `calls`, and the definitions of the columns of those that it replaced.
    pub(super) fn count_values(&mut self, calls: Vec<Call>, schema: &DFSchema) -> Result<(Vec<Call>, Vec<Expr>)> {
        let resolver = self.resolver;
        let (mut new_calls, mut definitions, mut sets) = (Vec::new(), Vec::new(), Vec::<QuantileSet>::new());
        for (column, call) in calls {
            let Some(Collection { value, sort_key, is_distinct, kernel_name, parameter }) =
                Collection::parse(&call, schema)
            else {
                let function = if call.is_distinct { AggregateId::CountDistinct.get_function() } else { call.function };
                new_calls.push((column, PrimitiveCall { function, is_distinct: false, ..call }));
                continue;
            };
            let create_histogram =
                || create_call(AggregateId::Histogram, &[resolver.get_sort_key(&value)?], &call.filter);
            let parameter = Typed::new(parameter.clone(), parameter.get_type(schema)?);
            let fractions = parameter.list_constant_elements().unwrap_or_else(|| vec![parameter]);
            match (kernel_name, is_distinct) {
                ("list_histogram", false) if value.data_type != INTERVAL => {
                    new_calls.push((column, create_histogram()?))
                }
                ("list_mad", false) => new_calls.push((column, create_call(AggregateId::Mad, &[value], &call.filter)?)),
                ("list_mode", false)
                    if let Some(sort_key) = sort_key.clone().filter(|_| value.data_type != INTERVAL) =>
                {
                    let arguments = [resolver.get_sort_key(&value)?, sort_key];
                    new_calls.push((column, create_call(AggregateId::Mode, &arguments, &call.filter)?));
                }
                ("list_sum", true) => {
                    let (histogram_column, histogram) = (self.binder.create_column("histogram"), create_histogram()?);
                    let map = Typed::from_column(histogram_column.clone(), histogram.return_type.clone());
                    let sum = resolver.call_function("map_keys", &[map])?.apply(kernel_name, [], value.data_type)?;
                    definitions.push(sum.expr.alias(column.name));
                    new_calls.push((histogram_column, histogram));
                }
                ("identity" | "list_join", true)
                    if let Some(options) = sort_key.as_ref().and_then(|key| find_own_order(&value, key)) =>
                {
                    let (histogram_column, histogram) = (self.binder.create_column("histogram"), create_histogram()?);
                    let map = Typed::from_column(histogram_column.clone(), histogram.return_type.clone());
                    let mut list = resolver.call_function("map_keys", &[map])?;
                    new_calls.push((histogram_column, histogram));
                    if kernel_name == "identity" {
                        let filter = Some(call.filter.iter().cloned().fold(value.expr.is_null(), Expr::and));
                        let null_count = self.binder.create_column("count");
                        new_calls.push((
                            null_count.clone(),
                            create_call(AggregateId::Count, &[Typed::from_value(1_i64)], &filter)?,
                        ));
                        let padded = resolver
                            .call_function("list_append", &[list.clone(), Typed::create_null(&value.data_type)?])?;
                        list = resolver
                            .create_case(vec![(Expr::Column(null_count).gt(lit(0_i64)), padded)], Some(list))?;
                    }
                    let list = list.apply("list_sort", [options], list.data_type.clone())?;
                    let separator = fractions.into_iter().filter(|_| kernel_name == "list_join");
                    definitions
                        .push(list.apply(kernel_name, separator, call.return_type.clone())?.expr.alias(column.name));
                }
                ("list_quantile_cont" | "list_quantile_disc", false) if !fractions.is_empty() => {
                    let index = sets.iter().position(|set| set.value == value && set.filter == call.filter);
                    let index = index.unwrap_or_else(|| {
                        let (column, filter) = (self.binder.create_column("quantiles"), call.filter.clone());
                        sets.push(QuantileSet {
                            column,
                            value,
                            filter,
                            fractions: Vec::new(),
                            discrete_flags: Vec::new(),
                        });
                        sets.len() - 1
                    });
                    let set = &mut sets[index];
                    let first = Typed::from_value(set.fractions.len() as i64 + 1);
                    set.fractions.extend(fractions);
                    set.discrete_flags.resize(set.fractions.len(), Typed::from_value(kernel_name.ends_with("disc")));
                    let list = Typed::from_column(set.column.clone(), create_list_type(set.value.data_type.clone()));
                    let result = match call.return_type.is_nested() {
                        true => resolver.slice(&list, &first, &Typed::from_value(set.fractions.len() as i64))?,
                        false => resolver.extract_element(&list, &first)?,
                    };
                    definitions.push(result.expr.alias(column.name));
                }
                _ => new_calls.push((column, call)),
            }
        }
        for QuantileSet { column, value, filter, fractions, discrete_flags } in sets {
            let arguments = [value, resolver.create_list(&fractions)?, resolver.create_list(&discrete_flags)?];
            new_calls.push((column, create_call(AggregateId::Quantiles, &arguments, &filter)?));
        }
        Ok((new_calls, definitions))
    }
}
