//! Recognizes the aggregates over a band join that need not list its pairs.
//!
//! The group keys read one input, here called left. Each call must be one whose state for a left row follows from that row
//! and from a state of its right rows alone.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_functions::AggregateId;
use coldq_operators::band::{BandBound, BandBounds, BandCall, BandJoin, BandSide, BandSpecification, RowOutput};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, CastExpr, IsNotNullExpr, UnKnownColumn, lit};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::AggregateExec;
use itertools::Itertools;

use super::detect_band_join;
use crate::columns::{create_column, get_column_index, get_column_indices};
use crate::row_pipeline::{RowPipeline, list_columns, substitute_all, substitute_columns};
use crate::time_bounds::split_shift;

/// The aggregates with a state of a fixed size, apart from `arg_min` and its variants.
#[rustfmt::skip]
const REDUCTION_NAMES: &[&str] = &[
    "bit_and", "bit_or", "bit_xor", "co_moment", "count", "fourth_moment", "fsum", "max", "min", "product", "sum",
    "third_moment",
];

pub(crate) struct BandAggregation {
    pub join: Plan,
    /// The child of `join` that is the left input.
    pub left_side: usize,
    pub specification: Arc<BandSpecification>,
    /// On the left input.
    pub group_keys: Vec<Expression>,
    /// The aggregate's partial states, on the output of the operator.
    pub states: Vec<Expression>,
}

/// Each column of the aggregate's input, on one input of the join. It has an [`UnKnownColumn`] if it reads the other.
struct SideColumns(Vec<Expression>);

impl SideColumns {
    fn bind_expression(&self, expression: &Expression) -> Option<Expression> {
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

/// Adds the call for `function` to `specification`, and returns the state columns of `function`.
fn add_call(
    specification: &mut BandSpecification,
    (function, filter): (&AggregateFunctionExpr, Option<&Expression>),
    [left, right]: &[SideColumns; 2],
    left_schema: &Schema,
) -> Result<Option<Vec<Expression>>> {
    let (name, arguments) = (function.fun().name(), function.expressions());
    // The state of such a call is a copy of its arguments.
    let is_selection = name.starts_with("arg_");
    if !(is_selection || REDUCTION_NAMES.contains(&name)) || function.is_distinct() || !function.order_bys().is_empty()
    {
        return Ok(None);
    }
    let (mut left_conditions, mut right_conditions) = (Vec::new(), Vec::new());
    for condition in filter.into_iter().flat_map(split_conjunction) {
        match (right.bind_expression(condition), left.bind_expression(condition)) {
            (Some(condition), _) => right_conditions.push(condition),
            (_, Some(condition)) => left_conditions.push(condition),
            _ => return Ok(None),
        }
    }
    let mut aggregate_right_rows = |name: &str, arguments: Vec<Expression>| -> Result<Vec<Expression>> {
        let start = specification.create_output_schema(left_schema)?.fields().len();
        let filter = conjunction_opt(right_conditions.iter().cloned());
        specification.calls.push(BandCall::try_new(name, arguments, filter, &specification.right_schema)?);
        Ok(list_columns(&*specification.create_output_schema(left_schema)?).split_off(start))
    };
    let right_arguments = arguments.iter().map(|argument| right.bind_expression(argument)).collect_vec();
    let left_indices = right_arguments.iter().positions(Option::is_none);
    let left_arguments = left_indices.map(|index| Some((index, left.bind_expression(&arguments[index])?)));
    let Some(left_arguments) = left_arguments.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let states = if is_selection || left_arguments.is_empty() {
        let arguments = right_arguments.into_iter().map(|argument| argument.unwrap_or_else(|| lit(0_i64)));
        let mut states = aggregate_right_rows(name, arguments.collect())?;
        for (index, argument) in left_arguments {
            states[index] = Arc::new(CaseExpr::try_new(None, vec![(test_not_null(&states[index]), argument)], None)?);
        }
        states
    } else {
        let (value, count) = (&left_arguments[0].1, aggregate_right_rows("count", vec![lit(1_i64)])?.remove(0));
        left_conditions.push(Arc::new(BinaryExpr::new(Arc::clone(&count), Operator::Gt, lit(0_i64))));
        left_conditions.push(test_not_null(value));
        vec![match AggregateId::identify_function(function.fun()) {
            Some(AggregateId::Count) => count,
            Some(AggregateId::Min | AggregateId::Max) => Arc::clone(value),
            Some(AggregateId::Sum) => multiply_by_count(value, &count, function.field().data_type()),
            _ => return Ok(None),
        }]
    };
    // A state of NULLs is skipped when it is merged, but that of `count` is not nullable.
    let empty_state = (AggregateId::identify_function(function.fun()) == Some(AggregateId::Count)).then(|| lit(0_i64));
    let condition = conjunction_opt(left_conditions);
    let apply_condition = |state: Expression| match &condition {
        Some(condition) => {
            Ok(Arc::new(CaseExpr::try_new(None, vec![(Arc::clone(condition), state)], empty_state.clone())?) as _)
        }
        None => Ok(state),
    };
    let states = states.into_iter().map(apply_condition).collect::<Result<Vec<Expression>>>()?;
    let schema = specification.create_output_schema(left_schema)?;
    let has_state_types = std::iter::zip(&states, function.state_fields()?)
        .all(|(state, field)| state.data_type(&schema).is_ok_and(|data_type| data_type == *field.data_type()));
    Ok(has_state_types.then_some(states))
}

impl BandAggregation {
    /// Lists the ways to compute `aggregate` without pairs: at most one for each choice of the left input.
    pub fn list_choices(aggregate: &AggregateExec) -> Result<Vec<Self>> {
        let pipeline = RowPipeline::decompose(aggregate.input())?;
        let is_plain = pipeline.filters.is_empty()
            && pipeline.source.fetch().is_none()
            && !aggregate.group_expr().has_grouping_set();
        match detect_band_join(&pipeline.source)?
            .filter(|band| is_plain && band.has_pair_output && band.filter.is_none())
        {
            Some(band) => {
                (0..2).filter_map(|side| Self::detect(aggregate, &pipeline, &band, side).transpose()).collect()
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
        let solution = solve_for_right_time(left, right, &schemas[1 - left_side]);
        let Some((right_time, bounds)) = solution.filter(|_| right.row_output == RowOutput::None) else {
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
        let [left_columns, right_columns] = [left_side, 1 - left_side].map(|side| {
            let columns = band.output.sources.iter().flatten().map(|&source| bind_column(side, source));
            substitute_all(&pipeline.columns, &columns.collect_vec()).map(SideColumns)
        });
        let columns = [left_columns?, right_columns?];
        let group_keys = aggregate.group_expr().input_exprs().into_iter().map(|key| columns[0].bind_expression(&key));
        let Some(group_keys) = group_keys.collect() else { return Ok(None) };
        let mut specification = BandSpecification {
            left_keys: left.keys.clone(),
            bounds,
            right_schema: Arc::clone(&schemas[1 - left_side]),
            right_keys: right.keys.clone(),
            right_time,
            calls: Vec::new(),
            pads_unmatched_rows,
        };
        let mut states = Vec::new();
        for (function, filter) in std::iter::zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            match add_call(&mut specification, (function, filter.as_ref()), &columns, &schemas[left_side])? {
                Some(columns) => states.extend(columns),
                None => return Ok(None),
            }
        }
        let (join, specification) = (Arc::clone(&pipeline.source), Arc::new(specification));
        Ok(Some(Self { join, left_side, specification, group_keys, states }))
    }

    /// Returns the left and the right input of `join`, whose children are in the order of `self.join`'s.
    pub fn get_inputs(&self, join: &Plan) -> [Plan; 2] {
        [self.left_side, 1 - self.left_side].map(|side| Arc::clone(join.children()[side]))
    }

    /// True if the left rows of a group have one band, and one value of `key`.
    pub fn has_one_band_per_group(&self, key: Option<&Expression>) -> bool {
        let grouped_indices = get_column_indices(&self.group_keys);
        let values = self.specification.bounds.0.iter().map(|bound| &bound.value).chain(key);
        values.flat_map(collect_columns).all(|column| grouped_indices.contains(&column.index()))
    }
}
