//! Recognizes the aggregates over a band join that need not list its pairs.
//!
//! The group keys read one input, here called left. Each call must be one whose state for a left row follows from that row
//! and from a state of its right rows alone. The flags of a segment of its band count as columns of the left row.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::AggregateId;
use coldq_operators::band::{BandBound, BandBounds, BandCall, BandJoin, BandSide, BandSpecification, RowOutput};
use coldq_operators::fits_in_i64;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, IsNotNullExpr, UnKnownColumn, is_null, lit,
};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;

use super::conditions::{ThresholdCollector, assume_condition, find_left_condition};
use super::detect_band_join;
use super::equality::add_zero_width_band;
use crate::columns::{create_column, get_column_index, get_column_indices};
use crate::row_pipeline::{RowPipeline, list_columns, substitute_columns};
use crate::time_bounds::split_shift;

/// The aggregates with a state of a fixed size, apart from `arg_min` and its variants.
#[rustfmt::skip]
const REDUCTION_NAMES: &[&str] = &[
    "bit_and", "bit_or", "bit_xor", "co_moment", "count", "fourth_moment", "fsum", "max", "min", "product", "sum",
    "third_moment",
];

/// The nested left conditions in one call. Each has three values.
const MAX_CONDITION_DEPTH: usize = 4;

pub(crate) struct BandAggregation {
    pub join: Plan,
    /// The child of `join` that is the left input.
    pub left_side: usize,
    pub specification: Arc<BandSpecification>,
    /// On the left columns and the flags of the operator's output.
    pub group_keys: Vec<Expression>,
    /// The aggregate's partial states, on the output of the operator.
    pub states: Vec<Expression>,
}

/// Each column of the join's output, on one of its inputs. It is an [`UnKnownColumn`] if it is from the other.
pub(super) struct SideColumns(pub Vec<Expression>);

impl SideColumns {
    pub fn bind_expression(&self, expression: &Expression) -> Option<Expression> {
        let bound = substitute_columns(expression, &self.0).ok().filter(|bound| !is_volatile(bound))?;
        matches!(bound.exists(|node| Ok(node.is::<UnKnownColumn>())), Ok(false)).then_some(bound)
    }
}

/// Returns the right time, if both right bounds are shifts of one, and the range that a left row allows it.
fn solve_for_right_time(left: &BandSide, right: &BandSide, schema: &Schema) -> Option<(Expression, BandBounds)> {
    let [(time, lower_shift), (upper_time, upper_shift)] = [&right.lower_bound, &right.upper_bound].map(|bound| {
        if *right.lower_bound == *right.upper_bound { (Arc::clone(bound), 0) } else { split_shift(bound, schema) }
    });
    let types = [&time, &right.lower_bound, &right.upper_bound].map(|value| value.data_type(schema).ok());
    let bounds = BandBounds([
        BandBound { value: Arc::clone(&left.lower_bound), shift: -upper_shift, offset: -right.upper_offset },
        BandBound { value: Arc::clone(&left.upper_bound), shift: -lower_shift, offset: left.upper_offset },
    ]);
    (*time == *upper_time && types.iter().all_equal()).then_some((time, bounds))
}

/// Returns the right time, the bounds of a left row, and those of a right row if that has the interval and a left row a point.
fn solve_band(
    [left, right]: [&BandSide; 2],
    [left_schema, right_schema]: [&Schema; 2],
) -> Option<(Expression, BandBounds, Option<BandBounds>)> {
    let has_narrow_type =
        |bound: &Expression| bound.data_type(left_schema).is_ok_and(|data_type| fits_in_i64(&data_type));
    if !has_narrow_type(&left.lower_bound) || !has_narrow_type(&left.upper_bound) {
        return None;
    }
    if let Some((right_time, bounds)) = solve_for_right_time(left, right, right_schema) {
        return Some((right_time, bounds, None));
    }
    let (value, right_bounds) = solve_for_right_time(right, left, left_schema)?;
    let point = BandBound { value, shift: 0, offset: 0 };
    Some((Arc::clone(&right.lower_bound), BandBounds([point.clone(), point]), Some(right_bounds)))
}

fn test_not_null(value: &Expression) -> Expression {
    Arc::new(IsNotNullExpr::new(Arc::clone(value)))
}

/// Returns the sum of `count` copies of `value`, as a `sum_type`.
fn multiply_by_count(value: &Expression, count: &Expression, sum_type: &DataType) -> Expression {
    let count_type = if sum_type.is_floating() { DataType::Float64 } else { DataType::Decimal128(19, 0) };
    let [value, count] = [(value, sum_type.clone()), (count, count_type)]
        .map(|(operand, data_type)| Arc::new(CastExpr::new(Arc::clone(operand), data_type, None)));
    Arc::new(BinaryExpr::new(value, Operator::Multiply, count).with_fail_on_overflow(true))
}

/// Returns the state of `co_moment` for `count` copies of one pair. Its moment is 0, or NaN if a value is not finite.
fn create_co_moment_state(values: [&Expression; 2], count: Expression) -> Vec<Expression> {
    let [x, y] = values.map(Arc::clone);
    let [x_deviation, y_deviation] =
        values.map(|value| Arc::new(BinaryExpr::new(Arc::clone(value), Operator::Minus, Arc::clone(value))));
    let moment = Arc::new(BinaryExpr::new(x_deviation, Operator::Multiply, y_deviation));
    vec![Arc::new(CastExpr::new(count, DataType::Float64, None)), x, y, moment]
}

/// The state of such a call is a copy of its arguments.
fn is_selection(function_name: &str) -> bool {
    function_name.starts_with("arg_")
}

/// An aggregate call on the join's output and the flags.
#[derive(PartialEq)]
struct PairCall {
    arguments: Vec<Expression>,
    filter: Option<Expression>,
}

impl PairCall {
    fn map_expressions(&self, mut map: impl FnMut(&Expression) -> Result<Expression>) -> Result<Self> {
        Ok(Self {
            arguments: self.arguments.iter().map(&mut map).try_collect()?,
            filter: self.filter.as_ref().map(map).transpose()?,
        })
    }
}

/// Adds calls on right rows to a specification, and expresses the aggregate's states on the operator's output.
struct CallBuilder<'a> {
    specification: BandSpecification,
    columns: &'a [SideColumns; 2],
    left_schema: &'a Schema,
    /// The join's output and the flags.
    pair_schema: SchemaRef,
}

impl CallBuilder<'_> {
    /// Returns the state columns of a call on right rows. Equal calls share them.
    fn add_right_call(
        &mut self,
        name: &str,
        arguments: Vec<Expression>,
        filter: Option<Expression>,
        guard: Option<Expression>,
    ) -> Result<Vec<Expression>> {
        let calls = &mut self.specification.calls;
        let is_equal = |call: &BandCall| {
            call.function.name() == name && call.function.expressions() == arguments && call.filter == filter
        };
        let index = calls.iter().position(is_equal).unwrap_or(calls.len());
        match calls.get_mut(index) {
            Some(call) => {
                call.guard = call
                    .guard
                    .take()
                    .zip(guard)
                    .map(|(old, new)| Arc::new(BinaryExpr::new(old, Operator::Or, new)) as _)
            }
            None => calls.push(BandCall {
                guard,
                ..BandCall::try_new(name, arguments, filter, &self.specification.right_schema)?
            }),
        }
        let state_counts: Vec<usize> =
            calls[index..].iter().map(|call| call.function.state_fields().map(|fields| fields.len())).try_collect()?;
        let columns = list_columns(&*self.specification.create_output_schema(self.left_schema)?);
        Ok(columns[columns.len() - state_counts.iter().sum::<usize>()..][..state_counts[0]].to_vec())
    }

    /// Returns the state columns of `function` for the rows that satisfy all `guards`.
    fn add_call(
        &mut self,
        function: &AggregateFunctionExpr,
        call: &PairCall,
        guards: &[Expression],
    ) -> Result<Option<Vec<Expression>>> {
        let schema = self.specification.create_output_schema(self.left_schema)?;
        let mut parts = call.arguments.iter().chain(call.filter.iter().flat_map(split_conjunction));
        let Some(condition) = parts.find_map(|part| find_left_condition(part, self.columns, &schema)) else {
            return self.add_separable_call(function, call, conjunction_opt(guards.iter().cloned()));
        };
        let Some(left_condition) =
            self.columns[0].bind_expression(&condition).filter(|_| guards.len() < MAX_CONDITION_DEPTH)
        else {
            return Ok(None);
        };
        let [if_true, if_false, if_null] = [Some(true), Some(false), None]
            .map(|value| call.map_expressions(|part| assume_condition(part, &condition, value, &self.pair_schema)));
        let (if_true, if_false, if_null) = (if_true?, if_false?, if_null?);
        let compare_condition = |operator, value: bool| {
            Arc::new(BinaryExpr::new(Arc::clone(&left_condition), operator, lit(value))) as Expression
        };
        let mut cases = vec![(Arc::clone(&left_condition), if_true)];
        match if_false == if_null {
            true => cases.push((compare_condition(Operator::IsDistinctFrom, true), if_false)),
            false => cases.extend([
                (compare_condition(Operator::Eq, false), if_false),
                (is_null(Arc::clone(&left_condition))?, if_null),
            ]),
        }
        let mut branches = vec![Vec::new(); function.state_fields()?.len()];
        for (guard, call) in cases {
            let Some(states) = self.add_call(function, &call, &[guards, std::slice::from_ref(&guard)].concat())? else {
                return Ok(None);
            };
            std::iter::zip(&mut branches, states)
                .for_each(|(branches, state)| branches.push((Arc::clone(&guard), state)));
        }
        let select_state = |mut branches: Vec<(Expression, Expression)>| {
            let otherwise = branches.pop().map(|(_, state)| state);
            Ok(Some(Arc::new(CaseExpr::try_new(None, branches, otherwise)?) as Expression))
        };
        branches.into_iter().map(select_state).collect()
    }

    /// Like [`Self::add_call`], if each argument and each conjunct of the filter reads one input.
    fn add_separable_call(
        &mut self,
        function: &AggregateFunctionExpr,
        PairCall { arguments, filter }: &PairCall,
        guard: Option<Expression>,
    ) -> Result<Option<Vec<Expression>>> {
        let (name, [left, right]) = (function.fun().name(), self.columns);
        let (mut left_conditions, mut right_conditions) = (Vec::new(), Vec::new());
        for condition in filter.iter().flat_map(split_conjunction) {
            match (right.bind_expression(condition), left.bind_expression(condition)) {
                (Some(condition), _) => right_conditions.push(condition),
                (_, Some(condition)) => left_conditions.push(condition),
                _ => return Ok(None),
            }
        }
        let right_filter = conjunction_opt(right_conditions);
        let right_arguments = arguments.iter().map(|argument| right.bind_expression(argument)).collect_vec();
        let left_indices = right_arguments.iter().positions(Option::is_none);
        let left_arguments = left_indices.map(|index| Some((index, left.bind_expression(&arguments[index])?)));
        let Some(left_arguments) = left_arguments.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let states = if is_selection(name) || left_arguments.is_empty() {
            let arguments = right_arguments.into_iter().map(|argument| argument.unwrap_or_else(|| lit(0_i64)));
            let mut states = self.add_right_call(name, arguments.collect(), right_filter, guard)?;
            for (index, argument) in left_arguments {
                states[index] =
                    Arc::new(CaseExpr::try_new(None, vec![(test_not_null(&states[index]), argument)], None)?);
            }
            states
        } else {
            let (value, count) =
                (&left_arguments[0].1, self.add_right_call("count", vec![lit(1_i64)], right_filter, guard)?.remove(0));
            left_conditions.push(Arc::new(BinaryExpr::new(Arc::clone(&count), Operator::Gt, lit(0_i64))));
            left_conditions.push(test_not_null(value));
            match (AggregateId::identify_function(function.fun()), &left_arguments[..]) {
                (Some(AggregateId::Count), _) => vec![count],
                (Some(AggregateId::Min | AggregateId::Max), _) => vec![Arc::clone(value)],
                (Some(AggregateId::Sum), _) => vec![multiply_by_count(value, &count, function.field().data_type())],
                (Some(AggregateId::CoMoment), [(_, x), (_, y)]) => {
                    left_conditions.push(test_not_null(y));
                    create_co_moment_state([x, y], count)
                }
                _ => return Ok(None),
            }
        };
        // A state of NULLs is skipped when it is merged, but that of `count` is not nullable.
        let empty_state =
            (AggregateId::identify_function(function.fun()) == Some(AggregateId::Count)).then(|| lit(0_i64));
        let condition = conjunction_opt(left_conditions);
        let apply_condition = |state: Expression| match &condition {
            Some(condition) => {
                Ok(Arc::new(CaseExpr::try_new(None, vec![(Arc::clone(condition), state)], empty_state.clone())?) as _)
            }
            None => Ok(state),
        };
        let states = states.into_iter().map(apply_condition).collect::<Result<Vec<Expression>>>()?;
        let schema = self.specification.create_output_schema(self.left_schema)?;
        let has_state_types = std::iter::zip(&states, function.state_fields()?)
            .all(|(state, field)| state.data_type(&schema).is_ok_and(|data_type| data_type == *field.data_type()));
        Ok(has_state_types.then_some(states))
    }
}

impl BandAggregation {
    /// Lists the ways to compute `aggregate` without pairs: at most one for each choice of the left input.
    pub fn list_choices(aggregate: &AggregateExec) -> Result<Vec<Self>> {
        Self::list_choices_over(aggregate, &RowPipeline::decompose(aggregate.input())?)
    }

    /// Like [`Self::list_choices`], if `pipeline`, the input of `aggregate`, starts with an equi-join.
    pub fn list_equi_join_choices(aggregate: &AggregateExec, pipeline: RowPipeline) -> Result<Vec<Self>> {
        match add_zero_width_band(&pipeline.source)? {
            Some(source) => Self::list_choices_over(aggregate, &RowPipeline { source, ..pipeline }),
            None => Ok(Vec::new()),
        }
    }

    fn list_choices_over(aggregate: &AggregateExec, pipeline: &RowPipeline) -> Result<Vec<Self>> {
        let is_plain = pipeline.filters.is_empty()
            && pipeline.source.fetch().is_none()
            && !aggregate.group_expr().has_grouping_set();
        match detect_band_join(&pipeline.source)?
            .filter(|band| is_plain && band.has_pair_output && band.filter.is_none())
        {
            Some(band) => {
                (0..2).filter_map(|side| Self::detect(aggregate, pipeline, &band, side).transpose()).collect()
            }
            None => Ok(Vec::new()),
        }
    }

    fn detect(
        aggregate: &AggregateExec,
        pipeline: &RowPipeline,
        band: &BandJoin,
        left_side: usize,
    ) -> Result<Option<Self>> {
        let (left, right) = (&band.sides[left_side], &band.sides[1 - left_side]);
        let schemas = [0, 1].map(|side| pipeline.source.children()[side].schema());
        let solution = solve_band([left, right], [&schemas[left_side], &schemas[1 - left_side]]);
        let Some((right_time, bounds, right_bounds)) = solution.filter(|_| right.row_output == RowOutput::None) else {
            return Ok(None);
        };
        let pads_unmatched_rows = left.row_output == RowOutput::Unmatched;
        let bind_column = |side: usize, (source_side, index): (usize, usize)| {
            if source_side == side {
                return create_column(&schemas[side], index);
            }
            // In an inner join, a key of these types has the same value in both inputs.
            let data_type = schemas[source_side].field(index).data_type();
            let is_exact = data_type.is_string() || data_type.is_integer() || *data_type == DataType::Date32;
            match band.sides[source_side].keys.iter().position(|key| get_column_index(key) == Some(index)) {
                Some(key_index) if is_exact && !pads_unmatched_rows => Arc::clone(&band.sides[side].keys[key_index]),
                _ => Arc::new(UnKnownColumn::new("other_input")),
            }
        };
        let mut columns = [left_side, 1 - left_side].map(|side| {
            SideColumns(band.output.sources.iter().flatten().map(|&source| bind_column(side, source)).collect())
        });
        let (left_schema, right_schema) = (&*schemas[left_side], Arc::clone(&schemas[1 - left_side]));
        let time_type = right_time.data_type(&right_schema)?;
        let mut collector = ThresholdCollector {
            columns: &columns,
            left_schema,
            right_time: &right_time,
            time_type,
            thresholds: Vec::new(),
        };
        let mut lower_expression =
            |expression: &Expression| collector.replace_comparisons(pipeline.lower_expression(expression)?);
        let group_keys: Vec<_> =
            aggregate.group_expr().input_exprs().iter().map(&mut lower_expression).try_collect()?;
        let mut calls = Vec::new();
        for (function, filter) in std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            let name = function.fun().name();
            if !(is_selection(name) || REDUCTION_NAMES.contains(&name))
                || function.is_distinct()
                || !function.order_bys().is_empty()
            {
                return Ok(None);
            }
            calls.push(
                PairCall { arguments: function.expressions(), filter: filter.clone() }
                    .map_expressions(&mut lower_expression)?,
            );
        }
        let specification = BandSpecification {
            left_keys: left.keys.clone(),
            bounds,
            thresholds: collector.thresholds,
            right_schema,
            right_keys: right.keys.clone(),
            right_time,
            right_bounds,
            calls: Vec::new(),
            pads_unmatched_rows,
            equi_join_build_side: None,
        };
        let flags =
            list_columns(&*specification.create_output_schema(left_schema)?).split_off(left_schema.fields().len());
        columns[1].0.extend(flags.iter().map(|_| Arc::new(UnKnownColumn::new("flag")) as Expression));
        columns[0].0.extend(flags);
        let Some(group_keys) = group_keys.iter().map(|key| columns[0].bind_expression(key)).collect() else {
            return Ok(None);
        };
        let pair_schema = specification.create_output_schema(&pipeline.source.schema())?;
        let (mut builder, mut states) =
            (CallBuilder { specification, columns: &columns, left_schema, pair_schema }, Vec::new());
        for (function, call) in std::iter::zip(aggregate.aggr_expr(), &calls) {
            match builder.add_call(function, call, &[])? {
                Some(columns) => states.extend(columns),
                None => return Ok(None),
            }
        }
        let (join, specification) = (Arc::clone(&pipeline.source), Arc::new(builder.specification));
        // Intervals have no segments, and would copy a string to each of their slots.
        if specification.right_bounds.is_some()
            && (!specification.thresholds.is_empty() || specification.has_variable_states()?)
        {
            return Ok(None);
        }
        Ok(Some(Self { join, left_side, specification, group_keys, states }))
    }

    /// Returns the left and the right input of `join`, whose children are in the order of `self.join`'s.
    pub fn get_inputs(&self, join: &Plan) -> [Plan; 2] {
        [self.left_side, 1 - self.left_side].map(|side| Arc::clone(join.children()[side]))
    }

    /// Returns the group keys that read no flag, and the most segments of one band that the others can distinguish.
    pub fn separate_group_keys(&self) -> (Vec<Expression>, usize) {
        let column_count = self.join.children()[self.left_side].schema().fields().len();
        let reads_left_input =
            |key: &&Expression| collect_columns(key).iter().all(|column| column.index() < column_count);
        let keys = self.group_keys.iter().filter(reads_left_input).cloned().collect_vec();
        let segment_count =
            if keys.len() < self.group_keys.len() { self.specification.thresholds.len() + 1 } else { 1 };
        (keys, segment_count)
    }

    /// True if the left rows of a group have one band, and one value of `key`.
    pub fn has_one_band_per_group(&self, key: Option<&Expression>) -> bool {
        let grouped_indices = get_column_indices(&self.group_keys);
        let values = self.specification.bounds.0.iter().map(|bound| &bound.value).chain(key);
        values.flat_map(collect_columns).all(|column| grouped_indices.contains(&column.index()))
    }
}
