//! Shrinks the states of exact quantiles whose groups exceed one task, or its memory.
//!
//! The states are read twice. Their merged summaries bracket each quantile, and then only the values inside the brackets
//! are kept. See the `value_runs` kernels.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Plan};
use coldq_functions::types::get_element_type;
use coldq_functions::{AggregateId, get_kernel};
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use futures::StreamExt;
use itertools::Itertools;

use crate::batch_buffer::BatchBuffer;
use crate::specialize_node;
use crate::spill::StreamSource;

/// A call of `quantiles`.
struct QuantileCall {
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

fn call_kernel(name: &str, arguments: &[Expression], return_type: &DataType, schema: &Schema) -> Result<Expression> {
    let arguments = [arguments, &[lit(ScalarValue::try_new_null(return_type)?)]].concat();
    Ok(Arc::new(ScalarFunctionExpr::try_new(Arc::clone(get_kernel(name)?), arguments, schema, Arc::default())?))
}

fn list_columns(schema: &Schema) -> Vec<Expression> {
    schema.fields().iter().enumerate().map(|(index, field)| Arc::new(Column::new(field.name(), index)) as _).collect()
}

fn name_columns(columns: Vec<Expression>) -> Vec<(Expression, String)> {
    (0..).zip(columns).map(|(index, column)| (column, format!("summary#{index}"))).collect()
}

/// The steps that collapse the runs in the states of one aggregate.
pub struct QuantileBrackets {
    calls: Vec<QuantileCall>,
    key_count: usize,
    state_schema: SchemaRef,
}

impl QuantileBrackets {
    /// `state_schema` has `key_count` keys, and then the states of `functions`.
    pub fn try_new<'a>(
        functions: impl IntoIterator<Item = &'a Arc<AggregateFunctionExpr>>,
        key_count: usize,
        state_schema: SchemaRef,
    ) -> Result<Self> {
        let (mut calls, mut state_index) = (Vec::new(), key_count);
        for function in functions {
            if AggregateId::identify_function(function.fun()) == Some(AggregateId::Quantiles) {
                calls.push(QuantileCall { fractions: function.expressions().remove(1), state_index });
            }
            state_index += function.state_fields()?.len();
        }
        Ok(Self { calls, key_count, state_schema })
    }

    pub fn get_call_count(&self) -> usize {
        self.calls.len()
    }

    fn get_list_type(&self, call: &QuantileCall) -> &DataType {
        self.state_schema.field(call.state_index).data_type()
    }

    /// Returns the summary of a state: its keys, and the states of [`Self::list_summary_functions`].
    pub fn list_summary_columns(&self) -> Result<Vec<Expression>> {
        let (schema, states) = (&self.state_schema, list_columns(&self.state_schema));
        let mut columns = states[..self.key_count].to_vec();
        for call in &self.calls {
            columns.extend(call.coarsen_runs("summarize_run", &states, &[], schema)?);
            columns.push(call_kernel("summary_error", &states[call.state_index..][..2], &DataType::Int64, schema)?);
        }
        Ok(columns)
    }

    /// Returns, for each call, the functions that merge the summaries and their errors.
    pub fn list_summary_functions(&self) -> Result<Vec<Arc<AggregateFunctionExpr>>> {
        let mut functions = Vec::new();
        for (call, function) in self.calls.iter().cartesian_product([AggregateId::Histogram, AggregateId::Count]) {
            let value = lit(ScalarValue::try_new_null(&get_element_type(self.get_list_type(call))?)?);
            let builder = AggregateExprBuilder::new(function.get_function(), vec![value]);
            let builder = builder.schema(Arc::clone(&self.state_schema)).alias(format!("summary#{}", functions.len()));
            functions.push(Arc::new(builder.build()?));
        }
        Ok(functions)
    }

    /// Turns the merged `summaries` of each group into its keys and the brackets of each call.
    pub fn compute_brackets(&self, summaries: Plan) -> Result<Plan> {
        let mut columns = list_columns(&summaries.schema());
        for (call, summary) in std::iter::zip(&self.calls, columns.split_off(self.key_count).chunks(2)) {
            let arguments = [summary, &[Arc::clone(&call.fractions)]].concat();
            columns.push(call_kernel("bracket_quantiles", &arguments, self.get_list_type(call), &summaries.schema())?);
        }
        Ok(Arc::new(ProjectionExec::try_new(name_columns(columns), summaries)?))
    }

    /// Returns `states` with collapsed runs.
    pub fn collapse_runs(&self, brackets: Plan, states: Plan) -> Result<Plan> {
        let keys = std::iter::zip(list_columns(&brackets.schema()), list_columns(&states.schema()));
        let keys = keys.take(self.key_count).collect_vec();
        let join: Plan = if keys.is_empty() {
            Arc::new(CrossJoinExec::new(brackets, states))
        } else {
            let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNull);
            Arc::new(HashJoinExec::try_new(brackets, states, keys, None, &JoinType::Right, None, mode, nulls, false)?)
        };
        let mut bracket_columns = list_columns(&join.schema()).split_off(self.key_count);
        let mut columns = bracket_columns.split_off(self.calls.len());
        for (call, bracket_column) in std::iter::zip(&self.calls, bracket_columns) {
            let collapsed = call.coarsen_runs("collapse_run", &columns, &[bracket_column], &join.schema())?;
            columns[call.state_index..][..2].clone_from_slice(&collapsed);
        }
        let names = self.state_schema.fields().iter().map(|field| field.name().clone());
        Ok(Arc::new(ProjectionExec::try_new(columns.into_iter().zip(names), join)?))
    }

    /// Collapses the runs of `states`, which are all states of their groups. They wait on the task's disk.
    pub(super) async fn collapse_on_disk(&self, states: BatchStream, context: Arc<TaskContext>) -> Result<BatchStream> {
        let create_source = |states| StreamSource::create_plan(states, Arc::clone(&self.state_schema));
        let buffer =
            BatchBuffer::collect_batches(create_source(states)?.execute(0, Arc::clone(&context))?, &context).await?;
        let columns = name_columns(self.list_summary_columns()?);
        let summaries: Plan = Arc::new(ProjectionExec::try_new(columns, create_source(buffer.read_batches())?)?);
        let keys = name_columns(list_columns(&summaries.schema())[..self.key_count].to_vec());
        let summaries = AggregateExec::try_new(
            AggregateMode::Final,
            PhysicalGroupBy::new_single(keys),
            self.list_summary_functions()?,
            vec![None; 2 * self.calls.len()],
            summaries,
            Arc::clone(&self.state_schema),
        )?;
        let brackets = self.compute_brackets(Arc::new(summaries))?;
        let plan = self.collapse_runs(brackets, create_source(buffer.read_batches())?)?;
        let plan = plan.transform_up(|node| specialize_node(node).map(Transformed::yes))?.data;
        Ok(plan.execute(0, context)?.inspect(move |_| _ = &buffer).boxed())
    }
}
