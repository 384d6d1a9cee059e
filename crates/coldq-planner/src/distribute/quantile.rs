//! Shrinks the states of exact quantiles whose groups are too large for one task.
//!
//! Each task commits the runs of its groups, and a summary of them. The merged summaries bracket each quantile, and only
//! the values inside the brackets then go to the group's task. See the `value_runs` kernels.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Routing};
use coldq_functions::{AggregateId, get_kernel};
use coldq_operators::capture::{CaptureColumns, ReadCapturedColumns};
use coldq_protocol::Distribution;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, PartitionMode};
use itertools::Itertools;

use crate::columns::create_column;
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, estimate_transfer_seconds};
use crate::distribute::aggregate::{AggregateSize, SORT_SECONDS_PER_VALUE, VALUE_BYTES, create_aggregate};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::{Demand, Distributor};
use crate::row_pipeline::{list_columns, project_columns};

/// Every task receives the brackets of all groups.
const MAX_GROUP_COUNT: f64 = 300_000.0;
/// Merging the summaries, gathering the brackets and collapsing the runs.
const EXTRA_STAGE_COUNT: f64 = 4.0;

/// A call of `quantiles`.
struct QuantileCall {
    value: Expression,
    fractions: Expression,
    /// The index of the first of the two columns of its state.
    state_index: usize,
}

impl QuantileCall {
    /// Returns the two columns that kernel `name` makes of this call's runs, which are in `states`.
    fn coarsen_runs(
        &self,
        name: &str,
        states: &[Expression],
        brackets: &[Expression],
        schema: &Schema,
    ) -> Result<Vec<Expression>> {
        let runs = &states[self.state_index..][..2];
        let coarsen_column = |(index, column): (i64, &Expression)| {
            call_kernel(name, &[runs, brackets, &[lit(index)]].concat(), &column.data_type(schema)?, schema)
        };
        (0..).zip(runs).map(coarsen_column).collect()
    }
}

fn list_quantile_calls(aggregate: &AggregateExec) -> Result<Vec<QuantileCall>> {
    let (mut calls, mut state_index) = (Vec::new(), aggregate.group_expr().num_group_exprs());
    for function in aggregate.aggr_expr() {
        if let (Some(AggregateId::Quantiles), [value, fractions, _]) =
            (AggregateId::identify_function(function.fun()), &function.expressions()[..])
        {
            calls.push(QuantileCall { value: Arc::clone(value), fractions: Arc::clone(fractions), state_index });
        }
        state_index += function.state_fields()?.len();
    }
    Ok(calls)
}

/// Returns an aggregate with the groups of `aggregate` that merges, for each of `calls`, the summaries and their errors.
fn create_summary_merger(aggregate: &AggregateExec, calls: &[QuantileCall]) -> Result<AggregateExec> {
    let mut functions = Vec::new();
    for (call, function) in calls.iter().cartesian_product([AggregateId::Histogram, AggregateId::Count]) {
        let builder = AggregateExprBuilder::new(function.get_function(), vec![Arc::clone(&call.value)]);
        functions.push(Arc::new(
            builder.schema(aggregate.input_schema()).alias(format!("summary#{}", functions.len())).build()?,
        ));
    }
    let (group_by, filters, input) =
        (aggregate.group_expr().clone(), vec![None; functions.len()], Arc::clone(aggregate.input()));
    AggregateExec::try_new(AggregateMode::Single, group_by, functions, filters, input, aggregate.input_schema())
}

fn call_kernel(name: &str, arguments: &[Expression], return_type: &DataType, schema: &Schema) -> Result<Expression> {
    let arguments = [arguments, &[lit(ScalarValue::try_new_null(return_type)?)]].concat();
    Ok(Arc::new(ScalarFunctionExpr::try_new(Arc::clone(get_kernel(name)?), arguments, schema, Arc::default())?))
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
    pub fn should_bracket_quantiles(&self, input: &Relation, size: &AggregateSize) -> bool {
        let (row_count, largest_value_count) =
            (input.get_row_count(), size.count_largest_group(AggregateId::Quantiles, input));
        let saved_value_count = largest_value_count - row_count / f64::from(input.get_task_count());
        let saved_seconds = saved_value_count * (estimate_transfer_seconds(VALUE_BYTES) + SORT_SECONDS_PER_VALUE);
        size.group_count <= MAX_GROUP_COUNT.min(row_count / 16.0)
            && (saved_seconds > EXTRA_STAGE_COUNT * self.cost_model.stage_latency_seconds
                || largest_value_count * VALUE_BYTES > MAX_TASK_INPUT_BYTES)
    }

    /// Returns `states`, the partial states of `aggregate` over `row_count` rows, with collapsed runs.
    pub fn collapse_runs(
        &mut self,
        aggregate: &AggregateExec,
        states: Relation,
        row_count: f64,
        size: &AggregateSize,
    ) -> Result<Relation> {
        let (calls, key_count) = (list_quantile_calls(aggregate)?, aggregate.group_expr().num_group_exprs());
        let merger = create_summary_merger(aggregate, &calls)?;
        let (schema, columns) = (states.get_schema(), list_columns(&states.get_schema()));
        let mut summary_columns = columns[..key_count].to_vec();
        for call in &calls {
            summary_columns.extend(call.coarsen_runs("summarize_run", &columns, &[], &schema)?);
            summary_columns.push(call_kernel(
                "summary_error",
                &columns[call.state_index..][..2],
                &DataType::Int64,
                &schema,
            )?);
        }
        // A collapsed run has about as many values as a summary, and each has a count.
        let summary_bytes =
            2.0 * VALUE_BYTES * calls.len() as f64 * (row_count / states.get_row_count().max(1.0)).sqrt();
        let add_summary_bytes = |fragment: Fragment| Fragment {
            byte_count: fragment.byte_count + summary_bytes * fragment.row_count,
            ..fragment
        };

        let (mut runs, mut summaries) = (Vec::new(), Vec::new());
        for mut fragment in states.fragments {
            fragment.plan = CaptureColumns::new(summary_columns.clone()).into_plan(vec![fragment.plan])?;
            fragment.work_seconds += fragment.byte_count / VALUE_BYTES * SORT_SECONDS_PER_VALUE;
            let reader = ReadCapturedColumns {
                schema: create_aggregate(&merger, AggregateMode::Partial, merger.input())?.schema(),
            };
            let (summary_plan, run_count) = (reader.into_plan(vec![Arc::clone(&fragment.plan)])?, fragment.row_count);
            summaries.push(add_summary_bytes(self.stages.create_side_output(&mut fragment, summary_plan, run_count)));
            // The work of collapsing follows from the committed bytes, which no estimate predicts.
            runs.push(self.stages.add_output(fragment, Routing::SINGLE_SLICE).read_rows(Distribution::Unpartitioned)?);
        }
        let (runs, summaries) = (Relation { fragments: runs }, Relation { fragments: summaries });

        let histograms = self.merge_partial_states(&merger, summaries, size, Demand::unordered(0.0))?;
        let histogram_schema = histograms.plan.schema();
        let mut columns = list_columns(&histogram_schema);
        for (call, summary) in std::iter::zip(&calls, columns.split_off(key_count).chunks(2)) {
            let (arguments, list_type) =
                ([summary, &[Arc::clone(&call.fractions)]].concat(), schema.field(call.state_index).data_type());
            columns.push(call_kernel("bracket_quantiles", &arguments, list_type, &histogram_schema)?);
        }
        let plan = project_columns(Arc::clone(&histograms.plan), &columns, &histogram_schema)?;
        let brackets = histograms.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &[]);
        let brackets = self.broadcast(brackets.into(), runs.get_task_count())?;

        runs.map_fragments(|fragment| {
            let join = join_brackets(&brackets, &fragment.plan, key_count)?;
            let mut bracket_columns = list_columns(&join.schema()).split_off(key_count);
            let mut columns = bracket_columns.split_off(calls.len());
            for (call, bracket_column) in std::iter::zip(&calls, bracket_columns) {
                let collapsed = call.coarsen_runs("collapse_run", &columns, &[bracket_column], &join.schema())?;
                columns[call.state_index..][..2].clone_from_slice(&collapsed);
            }
            let plan = project_columns(join, &columns, &schema)?;
            Ok(add_summary_bytes(fragment.extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &[])))
        })
    }
}
