//! What plans and statistics say about the values of a time expression.

use std::collections::HashMap;
use std::sync::Arc;

use coldq_fragment::{Expression, Plan, evaluate_to_array};
use coldq_functions::kernels::infinity::shift_time_bound;
use coldq_functions::{AggregateId, KernelId, parse_call};
use coldq_operators::asof::{AsofJoinExec, OutputColumn};
use coldq_operators::cells::is_cell_time_type;
use coldq_operators::window::get_window_expressions;
use coldq_scan::{TableScanExec, is_nondecreasing};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::{SortOptions, cast};
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema, TimeUnit};
use datafusion::common::JoinType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, Column, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::distribute::aggregate::find_raw_aggregate;
use crate::distribute::top_rows::lower_key;
use crate::join_columns::JoinColumns;
use crate::row_pipeline::{RowPipeline, ScanSource, can_substitute, substitute_columns};
use crate::value_sources::find_literal_rows;

/// Inclusive bounds. `i64::MIN` and `i64::MAX` mean unknown.
pub(crate) type TimeBounds = (i64, i64);

const UNBOUNDED: TimeBounds = (i64::MIN, i64::MAX);
/// The days of 27 years.
const MAX_ENUMERATED_VALUE_COUNT: u64 = 10_000;

pub(crate) fn get_integer_literal(expression: &Expression, expected_type: &DataType) -> Option<i64> {
    let value = expression.downcast_ref::<Literal>()?.value();
    let value = Some(value).filter(|value| value.data_type() == *expected_type)?;
    i64::try_from(value.cast_to(&DataType::Int64).ok()?).ok()
}

/// Returns `(base, shift)` such that `expression` is `base + shift`, in the units of its type. The base may have another
/// type with the same integers, as a timestamp has for `epoch_ns`.
pub(crate) fn split_shift(expression: &Expression, schema: &Schema) -> (Expression, i64) {
    try_split_shift(expression, schema).unwrap_or_else(|| (Arc::clone(expression), 0))
}

fn try_split_shift(expression: &Expression, schema: &Schema) -> Option<(Expression, i64)> {
    let get_time_type = |time: &Expression| time.data_type(schema).ok().filter(is_cell_time_type);
    let time_type = get_time_type(expression)?;
    let (operator, left, right) = match (expression.downcast_ref::<BinaryExpr>(), parse_call(expression)) {
        (Some(binary), _) => (*binary.op(), binary.left(), binary.right()),
        (_, Some((KernelId::Relabel | KernelId::FiniteTicks, [operand]))) => {
            return get_time_type(operand).map(|_| split_shift(operand, schema));
        }
        // Literal times have microseconds, and are widened for a comparison with nanoseconds.
        (_, Some((KernelId::MonotonicCast, [operand]))) => {
            let (DataType::Timestamp(TimeUnit::Microsecond, zone), DataType::Timestamp(TimeUnit::Nanosecond, new_zone)) =
                (get_time_type(operand)?, &time_type)
            else {
                return None;
            };
            let (base, shift) = try_split_shift(operand, schema).filter(|_| zone == *new_zone)?;
            let shift = shift.checked_mul(1000).filter(|shift| shift.unsigned_abs() < 1 << 61)?;
            let has_same_type = get_time_type(&base) == get_time_type(operand);
            let base =
                Arc::clone(expression).with_new_children(vec![base, Arc::clone(expression.children().last()?)]).ok()?;
            return has_same_type.then_some((base, shift));
        }
        (_, Some((KernelId::Add | KernelId::AddDuration, [left, right]))) => (Operator::Plus, left, right),
        (_, Some((KernelId::Subtract, [left, right]))) => (Operator::Minus, left, right),
        _ => return None,
    };
    let shift_type = match time_type {
        DataType::Timestamp(unit, _) => DataType::Duration(unit),
        DataType::Int32 | DataType::Int64 => time_type.clone(),
        _ => return None,
    };
    let (operand, shift) = match (operator, get_integer_literal(right, &shift_type)) {
        (Operator::Plus, Some(shift)) => (left, shift),
        (Operator::Plus, None) => (right, get_integer_literal(left, &shift_type)?),
        (Operator::Minus, shift) => (left, shift?.checked_neg()?),
        _ => return None,
    };
    let (base, inner_shift) = split_shift(operand, schema);
    // Shifts of up to an eighth of the range can be added and subtracted without overflow.
    let shift = inner_shift.checked_add(shift).filter(|shift| shift.unsigned_abs() < 1 << 61)?;
    (get_time_type(operand)? == time_type).then_some((base, shift))
}

pub(crate) fn shift_bounds((first, last): TimeBounds, shift: i64) -> TimeBounds {
    (shift_time_bound(first, shift, false), shift_time_bound(last, shift, true))
}

pub(crate) fn unite_bounds(bounds: impl IntoIterator<Item = TimeBounds>) -> Option<TimeBounds> {
    bounds.into_iter().reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

/// Returns, for each split of `scan`, bounds of the values of an output column that pass the scan's filter.
pub(crate) fn list_split_bounds(scan: &TableScanExec, column_index: usize) -> Result<Option<Vec<TimeBounds>>> {
    let schema = scan.schema();
    let field = schema.field(column_index);
    let Some(bounds) = scan.get_bounds(column_index).filter(|_| is_cell_time_type(field.data_type())) else {
        return Ok(None);
    };
    let (mut first, mut last) = UNBOUNDED;
    for conjunct in scan.get_filter().iter().flat_map(split_conjunction) {
        let Some(binary) = conjunct.downcast_ref::<BinaryExpr>() else { continue };
        let is_on_column = binary.left().downcast_ref::<Column>().is_some_and(|column| column.name() == field.name());
        match (binary.op(), get_integer_literal(binary.right(), field.data_type()).filter(|_| is_on_column)) {
            (Operator::Gt | Operator::GtEq, Some(bound)) => first = first.max(bound),
            (Operator::Lt | Operator::LtEq, Some(bound)) => last = last.min(bound),
            (Operator::Eq, Some(bound)) => (first, last) = (first.max(bound), last.min(bound)),
            _ => {}
        }
    }
    let convert_bounds =
        |array: &ArrayRef| -> Result<_> { Ok(cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone()) };
    let (minimums, maximums) = (convert_bounds(&bounds.minimums)?, convert_bounds(&bounds.maximums)?);
    let intersect_bounds = |(minimum, maximum): (Option<i64>, Option<i64>)| {
        let first = minimum.map_or(first, |minimum| minimum.max(first));
        (first, maximum.map_or(last, |maximum| maximum.min(last)).max(first))
    };
    Ok(Some(minimums.iter().zip(&maximums).map(intersect_bounds).collect()))
}

/// If `time` is an output column of `scan`, or a function that never decreases as one grows, returns that column and
/// the bounds of `time` in each split.
pub(crate) fn list_computed_bounds(
    scan: &TableScanExec,
    time: &Expression,
) -> Result<Option<(usize, Vec<TimeBounds>)>> {
    if let Some(column_index) = get_column_index(time) {
        return Ok(list_split_bounds(scan, column_index)?.map(|bounds| (column_index, bounds)));
    }
    let (schema, mut children) = (scan.schema(), time.children().into_iter().cloned().collect::<Vec<_>>());
    let Some((argument, constants)) = children.split_first_mut() else { return Ok(None) };
    let argument_type = argument.data_type(&schema)?;
    let is_monotonic = time.is::<ScalarFunctionExpr>()
        && is_cell_time_type(&time.data_type(&schema)?)
        && constants.iter().all(|constant| constant.is::<Literal>())
        && is_nondecreasing(time, 0, &argument_type);
    let argument = std::mem::replace(argument, Arc::new(Column::new("bound", 0)));
    let Some((column_index, bounds)) = list_computed_bounds(scan, &argument)?.filter(|_| is_monotonic) else {
        return Ok(None);
    };
    let function = Arc::clone(time).with_new_children(children)?;
    let map_bounds = || -> Result<Vec<TimeBounds>> {
        let ends = bounds.iter().flat_map(|&(first, last)| [first, last]);
        let known_ends: Int64Array = ends.map(|end| (end != i64::MIN && end != i64::MAX).then_some(end)).collect();
        let batch = RecordBatch::try_from_iter([("bound", cast(&known_ends, &argument_type)?)])?;
        let results = cast(&evaluate_to_array(&function, &batch)?, &DataType::Int64)?;
        let pairs = results.as_primitive::<Int64Type>().iter().tuples();
        Ok(pairs.map(|(first, last)| (first.unwrap_or(i64::MIN), last.unwrap_or(i64::MAX))).collect())
    };
    // The function may fail for a bound, although the filter rejects every row with that value.
    Ok(map_bounds().ok().map(|bounds| (column_index, bounds)))
}

/// The body of each materialized common table expression, by ID.
pub(crate) type TableBodies = HashMap<u64, Plan>;

pub(crate) fn list_table_bodies(plan: &Plan) -> Result<TableBodies> {
    let mut bodies = TableBodies::new();
    plan.apply(|node| {
        bodies.extend(
            node.downcast_ref::<MaterializedCteExec>().map(|table| (table.buffer().id(), Arc::clone(table.body()))),
        );
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(bodies)
}

/// Returns bounds that hold for every non-null value of `expression` in the rows of `plan`.
pub(crate) fn find_time_bounds(expression: &Expression, plan: &Plan) -> Result<TimeBounds> {
    trace_time_bounds(expression, plan, &TableBodies::new())
}

/// Like [`find_time_bounds`], but also looks into the materialized tables in `bodies`.
#[recursive::recursive]
pub(crate) fn trace_time_bounds(expression: &Expression, plan: &Plan, bodies: &TableBodies) -> Result<TimeBounds> {
    let RowPipeline { source, columns, .. } = RowPipeline::decompose(plan)?;
    let (base, shift) = split_shift(&substitute_columns(expression, &columns)?, &source.schema());
    let Some(time_type) = Some(base.data_type(&source.schema())?).filter(is_cell_time_type) else {
        return Ok(UNBOUNDED);
    };
    // A column of an outer join or a materialized table has only the literal rows of the child or body, which is searched
    // next. A search at each node of a chain would take quadratic time.
    let is_outer_join = |join: &HashJoinExec| matches!(join.join_type(), JoinType::Left | JoinType::Right);
    let is_searched_in_child = base.is::<Column>()
        && (source.is::<MaterializedCteScanExec>() || source.downcast_ref().is_some_and(is_outer_join));
    let bounds = if let Some(time) = get_integer_literal(&base, &time_type) {
        (time, time)
    } else if !is_searched_in_child
        && let Some(times) = find_literal_rows(&source, &[Some(Arc::clone(&base))], bodies).remove(0)
    {
        compute_array_bounds(&times)?
    } else if let Some(column_index) = get_column_index(&base) {
        trace_column_bounds(&source, column_index, bodies)?
    } else if let Some(case) = base.downcast_ref::<CaseExpr>() {
        // A scalar subquery fails in its other branch if it has several rows. Following two would take exponential time.
        let results = case.when_then_expr().iter().map(|(_, result)| result).chain(case.else_expr());
        let only_result = results.filter(|result| !always_fails(result)).exactly_one();
        only_result.map_or(Ok(UNBOUNDED), |result| trace_time_bounds(result, &source, bodies))?
    } else if let Some(argument) = find_only_argument(&base) {
        let (argument_type, argument_bounds) =
            (argument.data_type(&source.schema())?, trace_time_bounds(argument, &source, bodies)?);
        enumerate_results(&base, (argument, &argument_type), argument_bounds).unwrap_or(UNBOUNDED)
    } else {
        UNBOUNDED
    };
    Ok(shift_bounds(bounds, shift))
}

fn always_fails(expression: &Expression) -> bool {
    expression.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| {
        call.name() == "error" || (matches!(call.name(), "cast" | "monotonic_cast") && always_fails(&call.args()[0]))
    })
}

/// Returns the column or the `CASE` below `function` of which that is a function, with only constants besides.
fn find_only_argument(function: &Expression) -> Option<&Expression> {
    let is_argument = |node: &Expression| node.is::<Column>() || node.is::<CaseExpr>();
    let children = function.children().into_iter().filter(|child| !child.is::<Literal>());
    let arguments = children.map(|child| if is_argument(child) { Some(child) } else { find_only_argument(child) });
    arguments.dedup_by(|left, right| left == right && !left.is_some_and(is_volatile)).exactly_one().ok()?
}

fn compute_array_bounds(times: &ArrayRef) -> Result<TimeBounds> {
    let times = cast(times, &DataType::Int64)?;
    Ok(times.as_primitive::<Int64Type>().iter().flatten().minmax().into_option().unwrap_or(UNBOUNDED))
}

/// Evaluates any deterministic function of one argument, such as `date - INTERVAL 1 MONTH`, for NULL and for each value
/// within `bounds`. Returns `None` if those are many, or the function fails for one.
fn enumerate_results(
    function: &Expression,
    (argument, argument_type): (&Expression, &DataType),
    (first, last): TimeBounds,
) -> Option<TimeBounds> {
    let replace_argument = |node: Expression| {
        Ok(match node == Arc::clone(argument) {
            true => Transformed::new(Arc::new(Column::new("value", 0)) as Expression, true, TreeNodeRecursion::Jump),
            false => Transformed::no(node),
        })
    };
    let function = &Arc::clone(function).transform_down(replace_argument).ok()?.data;
    // A string or a list can grow with the value, as in `repeat('a', id)`.
    let may_grow = |node: &Expression| {
        Ok(node.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| !call.return_type().is_primitive()))
    };
    let is_enumerable = first.abs_diff(last) <= MAX_ENUMERATED_VALUE_COUNT && first != i64::MIN && last != i64::MAX;
    if !is_enumerable || !can_substitute(function) || function.exists(may_grow).ok()? {
        return None;
    }
    let values: Int64Array = (first..=last).map(Some).chain([None]).collect();
    let values = cast(&values, argument_type).ok().filter(|values| values.null_count() == 1)?;
    let batch = RecordBatch::try_from_iter_with_nullable([("value", values, true)]).ok()?;
    compute_array_bounds(&evaluate_to_array(function, &batch).ok()?).ok()
}

fn trace_column_bounds(node: &Plan, column_index: usize, bodies: &TableBodies) -> Result<TimeBounds> {
    let trace_column = |plan: &Plan, index| trace_time_bounds(&create_column(&plan.schema(), index), plan, bodies);
    if let Some(scan) = node.downcast_ref::<TableScanExec>() {
        Ok(list_split_bounds(scan, column_index)?.and_then(unite_bounds).unwrap_or(UNBOUNDED))
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        trace_time_bounds(&projection.expr()[column_index].expr, projection.input(), bodies)
    } else if let Some(aggregate) = find_raw_aggregate(node) {
        trace_aggregate_bounds(aggregate, column_index, bodies)
    } else if let Some(body) = node.downcast_ref::<MaterializedCteScanExec>().and_then(|scan| bodies.get(&scan.id())) {
        trace_column(body, column_index)
    } else if node.is::<UnionExec>() {
        // Materialized tables that each unite two readers of the previous one would take exponential time.
        let trace_input = |input: &Plan| find_time_bounds(&create_column(&input.schema(), column_index), input);
        let bounds: Vec<_> = node.children().into_iter().map(trace_input).try_collect()?;
        Ok(unite_bounds(bounds).unwrap_or(UNBOUNDED))
    } else {
        find_source_column(node, column_index).map_or(Ok(UNBOUNDED), |(child, index)| trace_column(child, index))
    }
}

/// A group key, an extreme and the value of a scalar subquery are values of the input. The extreme of a whole scan is in one of few splits.
fn trace_aggregate_bounds(aggregate: &AggregateExec, column_index: usize, bodies: &TableBodies) -> Result<TimeBounds> {
    let (group_by, input) = (aggregate.group_expr(), aggregate.input());
    let Some(function_index) = column_index.checked_sub(group_by.num_group_exprs()) else {
        return group_by
            .input_exprs()
            .get(column_index)
            .map_or(Ok(UNBOUNDED), |key| trace_time_bounds(key, input, bodies));
    };
    let function = &aggregate.aggr_expr()[function_index];
    let arguments = function.expressions();
    if function.fun().name() == "arg_min_null"
        && function.field().data_type() == &arguments[0].data_type(&input.schema())?
    {
        return trace_time_bounds(&arguments[0], input, bodies);
    }
    let (Some(extreme @ (AggregateId::Min | AggregateId::Max)), [argument]) =
        (AggregateId::identify_function(function.fun()), &arguments[..])
    else {
        return Ok(UNBOUNDED);
    };
    let options = SortOptions { descending: extreme == AggregateId::Max, nulls_first: false };
    if group_by.is_true_no_grouping()
        && aggregate.filter_expr()[function_index].is_none()
        && let Some(source) = ScanSource::detect(input)?
        && let Some(top_rows) = lower_key(&source, argument, options, 1)?
    {
        let scan = source.scan.keep_extreme_rows(std::slice::from_ref(&top_rows))?;
        let bounds = list_computed_bounds(&scan, &top_rows.key.expr)?;
        return Ok(bounds.and_then(|(_, bounds)| unite_bounds(bounds)).unwrap_or(UNBOUNDED));
    }
    trace_time_bounds(argument, input, bodies)
}

/// Returns the child and its column from which every non-null value of an output column of `node` is copied.
fn find_source_column(node: &Plan, column_index: usize) -> Option<(&Plan, usize)> {
    let children = node.children();
    if let Some(join) = node.downcast_ref::<AsofJoinExec>() {
        match join.get_specification().output_columns[column_index] {
            OutputColumn::Left { column_index } => Some((children[0], column_index)),
            OutputColumn::Right { .. } => None,
        }
    } else if let Some(join) = JoinColumns::detect(node) {
        join.sources[column_index].map(|(side, index)| (children[side], index))
    } else {
        let keeps_columns = node.is::<SortExec>()
            || node.is::<GlobalLimitExec>()
            || node.is::<LocalLimitExec>()
            || node.is::<CoalescePartitionsExec>()
            || (get_window_expressions(node).is_some() && column_index < children[0].schema().fields().len());
        keeps_columns.then(|| (children[0], column_index))
    }
}
