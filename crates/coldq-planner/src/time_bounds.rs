//! What plans and statistics say about the values of a time expression.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan, evaluate_to_array};
use coldq_functions::kernels::infinity::shift_time_bound;
use coldq_functions::{KernelId, parse_call};
use coldq_operators::asof::{AsofJoinExec, OutputColumn};
use coldq_operators::cells::is_cell_time_type;
use coldq_scan::{TableScanExec, is_nondecreasing};
use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema};
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::join_columns::JoinColumns;
use crate::row_pipeline::RowPipeline;

/// Inclusive bounds. `i64::MIN` and `i64::MAX` mean unknown.
pub(crate) type TimeBounds = (i64, i64);

const UNBOUNDED: TimeBounds = (i64::MIN, i64::MAX);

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

/// Returns bounds that hold for every non-null value of `expression` in the rows of `plan`.
pub(crate) fn find_time_bounds(expression: &Expression, plan: &Plan) -> Result<TimeBounds> {
    let RowPipeline { source, columns, .. } = RowPipeline::decompose(plan)?;
    let (base, shift) = split_shift(&crate::row_pipeline::substitute_columns(expression, &columns)?, &source.schema());
    let time_type = Some(base.data_type(&source.schema())?).filter(is_cell_time_type);
    if let Some(time) = time_type.and_then(|time_type| get_integer_literal(&base, &time_type)) {
        return Ok(shift_bounds((time, time), shift));
    }
    let Some(column_index) = get_column_index(&base) else { return Ok(UNBOUNDED) };
    let bounds = if let Some(scan) = source.downcast_ref::<TableScanExec>() {
        list_split_bounds(scan, column_index)?.and_then(unite_bounds).unwrap_or(UNBOUNDED)
    } else if let Some((child, column_index)) = find_source_column(&source, column_index) {
        find_time_bounds(&create_column(&child.schema(), column_index), child)?
    } else {
        UNBOUNDED
    };
    Ok(shift_bounds(bounds, shift))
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
            || node.is::<CoalescePartitionsExec>();
        keeps_columns.then(|| (children[0], column_index))
    }
}
