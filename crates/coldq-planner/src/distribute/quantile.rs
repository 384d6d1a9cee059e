//! Distributes exact quantiles of groups that are too large for one task.
//!
//! Each task commits the sorted values of its groups, and a summary of them. The merged summaries bracket each
//! quantile, and only the values inside the brackets then go to the group's task. See the `quantile_runs` kernels.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Routing};
use coldq_functions::{AggregateId, get_kernel};
use coldq_operators::capture::{CaptureColumns, ReadCapturedColumns};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{Literal, lit};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, PartitionMode};

use crate::columns::create_column;
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, estimate_transfer_seconds};
use crate::distribute::aggregate::{AggregateSize, create_aggregate};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Demand, Distributor};
use crate::row_pipeline::{list_columns, project_columns};

/// Every task receives the brackets of all groups.
const MAX_GROUP_COUNT: f64 = 300_000.0;
/// Merging the summaries, gathering the brackets and collapsing the runs.
const EXTRA_STAGE_COUNT: f64 = 4.0;
const VALUE_BYTES: f64 = 8.0;
const WEIGHTED_KEY_BYTES: f64 = 16.0;
const SORT_SECONDS_PER_VALUE: f64 = 20e-9;

type Function = (Arc<AggregateFunctionExpr>, Option<Expression>);

/// A call of `collect` that finishes with a quantile kernel.
struct QuantileCall {
    value: Expression,
    value_type: DataType,
    kernel_name: Expression,
    fractions: Expression,
}

impl QuantileCall {
    fn parse(function: &AggregateFunctionExpr, input_schema: &Schema) -> Option<Self> {
        let [value, is_keyed, is_distinct, kernel_name, fractions, _] = function.expressions().try_into().ok()?;
        let kernel = kernel_name.downcast_ref::<Literal>()?.value().try_as_str()??;
        let value_type = value.data_type(input_schema).ok()?;
        let has_integer_order = matches!(
            value_type,
            DataType::Int32
                | DataType::Int64
                | DataType::Float32
                | DataType::Float64
                | DataType::Date32
                | DataType::Time64(_)
                | DataType::Timestamp(..)
        );
        let is_quantile = AggregateId::identify_function(function.fun()) == Some(AggregateId::Collect)
            && ["list_quantile_cont", "list_quantile_disc"].contains(&kernel)
            && [is_keyed, is_distinct] == [lit(false), lit(false)];
        (is_quantile && has_integer_order && !is_volatile(&value)).then(|| Self {
            value,
            value_type,
            kernel_name: Arc::clone(&kernel_name),
            fractions,
        })
    }
}

/// The functions of an aggregate. Quantiles of the same values share one source.
pub(crate) struct QuantileAggregate<'a> {
    aggregate: &'a AggregateExec,
    other_functions: Vec<Function>,
    /// The function that collects the values, and the fractions of all its calls.
    sources: Vec<(Function, Vec<Expression>)>,
    /// For each function that is a quantile, the call and the index of its source.
    calls: Vec<Option<(QuantileCall, usize)>>,
}

impl<'a> QuantileAggregate<'a> {
    pub fn detect(aggregate: &'a AggregateExec) -> Option<Self> {
        let mut result = Self { aggregate, other_functions: Vec::new(), sources: Vec::new(), calls: Vec::new() };
        for function in aggregate.aggr_expr().iter().cloned().zip(aggregate.filter_expr().iter().cloned()) {
            let Some(call) = QuantileCall::parse(&function.0, &aggregate.input_schema()) else {
                result.other_functions.push(function);
                result.calls.push(None);
                continue;
            };
            let has_same_values = |((source, filter), _): &(Function, _)| {
                *source.expressions()[0] == *call.value && *filter == function.1
            };
            let source_index = result.sources.iter().position(has_same_values).unwrap_or_else(|| {
                result.sources.push((function, Vec::new()));
                result.sources.len() - 1
            });
            result.sources[source_index].1.push(Arc::clone(&call.fractions));
            result.calls.push(Some((call, source_index)));
        }
        (!result.sources.is_empty() && !aggregate.group_expr().has_grouping_set()).then_some(result)
    }

    /// Returns an aggregate with the same groups and other `functions`.
    fn replace_functions(&self, functions: impl IntoIterator<Item = Function>) -> Result<AggregateExec> {
        let (functions, filters): (Vec<_>, Vec<_>) = functions.into_iter().unzip();
        let (group_by, input) = (self.aggregate.group_expr().clone(), Arc::clone(self.aggregate.input()));
        let schema = self.aggregate.input_schema();
        AggregateExec::try_new(AggregateMode::Single, group_by, functions, filters, input, schema)
    }

    /// Returns for each source a `collect` that merges lists of weighted keys and finishes them with `kernel_name`.
    fn create_mergers(
        &self,
        kernel_name: &str,
        select_parameters: impl Fn(&[Expression]) -> &[Expression],
        element_type: &DataType,
    ) -> Result<Vec<Function>> {
        let create_merger = |(source_index, (_, fractions)): (usize, &(Function, Vec<Expression>))| {
            let mut arguments = vec![create_null(&WEIGHTED_KEY_TYPE)?, lit(false), lit(false), lit(kernel_name)];
            arguments.extend_from_slice(select_parameters(fractions));
            arguments.push(create_null(&DataType::new_list(element_type.clone(), true))?);
            let builder = AggregateExprBuilder::new(AggregateId::Collect.get_function(), arguments);
            let builder = builder.schema(self.aggregate.input_schema()).alias(format!("{kernel_name}#{source_index}"));
            Ok((Arc::new(builder.build()?), None))
        };
        self.sources.iter().enumerate().map(create_merger).collect()
    }

    /// Returns the aggregate's output columns, from those of the keys, the other functions and the collapsed runs.
    fn select_results(&self, schema: &Schema) -> Result<Vec<Expression>> {
        let mut columns = list_columns(schema);
        let collapsed_runs = columns.split_off(columns.len() - self.sources.len());
        let mut other_results = columns.split_off(columns.len() - self.other_functions.len()).into_iter();
        for (call, function) in std::iter::zip(&self.calls, self.aggregate.aggr_expr()) {
            let Some((call, source_index)) = call else {
                columns.extend(other_results.next());
                continue;
            };
            let inputs = [&collapsed_runs[*source_index], &call.kernel_name, &call.fractions];
            let arguments = inputs.into_iter().cloned().chain([create_null(&call.value_type)?]).collect();
            columns.push(call_kernel("select_weighted_quantiles", arguments, function.field().data_type(), schema)?);
        }
        Ok(columns)
    }
}

const WEIGHTED_KEY_TYPE: DataType = DataType::Decimal128(38, 0);

fn create_null(data_type: &DataType) -> Result<Expression> {
    Ok(lit(ScalarValue::try_new_null(data_type)?))
}

fn call_kernel(
    name: &str,
    mut arguments: Vec<Expression>,
    return_type: &DataType,
    schema: &Schema,
) -> Result<Expression> {
    arguments.push(create_null(return_type)?);
    Ok(Arc::new(ScalarFunctionExpr::try_new(Arc::clone(get_kernel(name)?), arguments, schema, Arc::default())?))
}

/// Replaces each of the last `source_count` of `columns` by the list that kernel `name` makes of it.
fn map_source_columns(
    mut columns: Vec<Expression>,
    source_count: usize,
    (name, element_type): (&str, DataType),
    further_arguments: &[Expression],
    schema: &Schema,
) -> Result<Vec<Expression>> {
    let list_type = DataType::new_list(element_type, true);
    let first_index = columns.len() - source_count;
    for (source_index, column) in columns[first_index..].iter_mut().enumerate() {
        let arguments = [&*column].into_iter().chain(further_arguments.get(source_index)).cloned().collect();
        *column = call_kernel(name, arguments, &list_type, schema)?;
    }
    Ok(columns)
}

/// Joins each row of `runs` to the `brackets` of its group, whose columns come first.
fn join_brackets(brackets: &Plan, runs: &Plan, key_count: usize) -> Result<Plan> {
    let (left, right) = (Arc::clone(brackets), Arc::clone(runs));
    if key_count == 0 {
        return Ok(Arc::new(CrossJoinExec::new(left, right)));
    }
    let create_pair = |index| (create_column(&brackets.schema(), index), create_column(&runs.schema(), index));
    let keys = (0..key_count).map(create_pair).collect();
    let (mode, null_equality) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNull);
    Ok(Arc::new(HashJoinExec::try_new(left, right, keys, None, &JoinType::Right, None, mode, null_equality, false)?))
}

impl Distributor {
    /// Returns true if one task would take longer over the values of the largest group than bracketing takes.
    pub fn should_bracket_quantiles(
        &self,
        quantiles: &QuantileAggregate<'_>,
        input: &Relation,
        size: &AggregateSize,
    ) -> bool {
        let row_count = input.get_row_count();
        // Without brackets, each call collects its own copy of the values.
        let value_count = row_count * quantiles.calls.iter().flatten().count() as f64;
        // Statistics do not show skew. By Zipf's law the largest of 8,000 groups has 10% of the rows.
        let largest_value_count = value_count / (1.0 + size.group_count.ln());
        let saved_value_count = largest_value_count - value_count / f64::from(input.get_task_count());
        let saved_seconds = saved_value_count * (estimate_transfer_seconds(VALUE_BYTES) + SORT_SECONDS_PER_VALUE);
        size.group_count <= MAX_GROUP_COUNT.min(row_count / 16.0)
            && (saved_seconds > EXTRA_STAGE_COUNT * self.cost_model.stage_latency_seconds
                || largest_value_count * VALUE_BYTES > MAX_TASK_INPUT_BYTES)
    }

    pub fn bracket_quantiles(
        &mut self,
        quantiles: &QuantileAggregate<'_>,
        input: Relation,
        size: &AggregateSize,
        demand: Demand,
    ) -> Result<Fragment> {
        let (key_count, source_count) = (quantiles.aggregate.group_expr().expr().len(), quantiles.sources.len());
        let other_functions = || quantiles.other_functions.iter().cloned();
        let sources = quantiles.sources.iter().map(|(function, _)| function.clone());
        let collector = quantiles.replace_functions(other_functions().chain(sources))?;
        let mergers = quantiles.create_mergers("bracket_quantiles", |fractions| fractions, &DataType::Int64)?;
        let bracket_finder = quantiles.replace_functions(mergers)?;
        let mergers = quantiles.create_mergers("sort_weighted_keys", |_| &[], &WEIGHTED_KEY_TYPE)?;
        let finisher = quantiles.replace_functions(other_functions().chain(mergers))?;
        let get_state_schema = |aggregate: &AggregateExec| -> Result<_> {
            Ok(create_aggregate(aggregate, AggregateMode::Partial, aggregate.input())?.schema())
        };

        let value_counts: Vec<f64> = input.fragments.iter().map(|fragment| fragment.row_count).collect();
        let states = self.compute_partial_states(&collector, input, size)?;
        let (mut runs, mut summaries, mut summary_byte_counts) = (Vec::new(), Vec::new(), Vec::new());
        for (fragment, value_count) in std::iter::zip(states.fragments, value_counts) {
            let schema = fragment.plan.schema();
            let columns =
                map_source_columns(list_columns(&schema), source_count, ("sort_run", DataType::Int64), &[], &schema)?;
            let plan = project_columns(Arc::clone(&fragment.plan), &columns, &schema)?;

            let mut columns = list_columns(&plan.schema());
            columns.drain(key_count..columns.len() - source_count);
            let kernel = ("summarize_run", WEIGHTED_KEY_TYPE);
            let columns = map_source_columns(columns, source_count, kernel, &[], &plan.schema())?;
            let plan = CaptureColumns::new(columns).into_plan(vec![plan])?;
            let reader = ReadCapturedColumns { schema: get_state_schema(&bracket_finder)? };
            let summary_plan = reader.into_plan(vec![Arc::clone(&plan)])?;

            let (run_count, value_count) = (fragment.row_count, value_count * source_count as f64);
            let work_seconds = fragment.work_seconds + value_count * SORT_SECONDS_PER_VALUE;
            let mut fragment = Fragment { plan, work_seconds, ..fragment };
            let summary = self.stages.create_side_output(&mut fragment, summary_plan, run_count);
            let byte_count = summary.byte_count + WEIGHTED_KEY_BYTES * (value_count * run_count).sqrt();
            summary_byte_counts.push(byte_count);
            summaries.push(Fragment { byte_count, ..summary });
            let run_reader = self.stages.add_output(fragment, Routing::SINGLE_SLICE).read_aligned()?;
            runs.push(Fragment { work_seconds: estimate_transfer_seconds(run_reader.byte_count), ..run_reader });
        }

        let (runs, summaries) = (Relation { fragments: runs }, Relation { fragments: summaries });
        let brackets = self.merge_partial_states(&bracket_finder, summaries, size, Demand::unordered(0.0))?;
        let brackets = self.broadcast(brackets.into(), runs.get_task_count())?;
        let mut collapsed_runs = Vec::new();
        for (fragment, byte_count) in std::iter::zip(runs.fragments, summary_byte_counts) {
            let join = join_brackets(&brackets, &fragment.plan, key_count)?;
            let mut columns = list_columns(&join.schema());
            let bracket_columns: Vec<_> = columns.drain(..key_count + source_count).skip(key_count).collect();
            let kernel = ("collapse_run", WEIGHTED_KEY_TYPE);
            let columns = map_source_columns(columns, source_count, kernel, &bracket_columns, &join.schema())?;
            let plan = project_columns(join, &columns, &*get_state_schema(&finisher)?)?;
            // A bracket has about as many values as the summary.
            collapsed_runs.push(Fragment { byte_count, ..fragment.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &[]) });
        }

        let groups = self.merge_partial_states(&finisher, Relation { fragments: collapsed_runs }, size, demand)?;
        let columns = quantiles.select_results(&groups.plan.schema())?;
        let schema =
            create_aggregate(quantiles.aggregate, AggregateMode::Single, quantiles.aggregate.input())?.schema();
        let plan = project_columns(Arc::clone(&groups.plan), &columns, &schema)?;
        let key_columns: Vec<_> = (0..key_count).map(Some).collect();
        Ok(groups.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &key_columns))
    }
}
