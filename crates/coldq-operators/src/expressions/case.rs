//! Evaluates `CASE` by computing its branches for all rows and merging them.
//!
//! DataFusion copies the remaining rows of the batch before each branch, which costs more than cheap branches do.

use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayData, ArrayRef, AsArray, RecordBatch, UInt32Array, make_array};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{ArrowNativeType, DataType, Schema};
use datafusion::common::{ScalarValue, internal_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::{CaseExpr, LikeExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;

/// With more branches, few rows reach the later ones.
const MAX_BRANCH_COUNT: usize = 16;

/// Whether evaluating `expression` takes a few instructions for each row.
fn is_cheap(expression: &Expression, schema: &Schema) -> bool {
    let is_number = |value: &Expression| value.data_type(schema).is_ok_and(|data_type| data_type.is_primitive());
    // A kernel takes the names of units and zones as strings, and the body of a lambda as bytes.
    let is_name = |value: &Expression| get_literal(value).is_some_and(|value| value.data_type().is_string());
    let is_cheap_node = match expression.downcast_ref::<ScalarFunctionExpr>() {
        Some(call) => is_number(expression) && call.args().iter().all(|value| is_number(value) || is_name(value)),
        None => !expression.is::<LikeExpr>(),
    };
    is_cheap_node && expression.children().into_iter().all(|child| is_cheap(child, schema))
}

fn get_literal(expression: &Expression) -> Option<&ScalarValue> {
    expression.downcast_ref::<Literal>().map(Literal::value)
}

fn list_results(case: &CaseExpr) -> impl Iterator<Item = &Expression> {
    case.when_then_expr().iter().map(|(_, result)| result).chain(case.else_expr())
}

pub(super) fn is_supported(expression: &Expression, schema: &Schema) -> bool {
    expression.downcast_ref::<CaseExpr>().is_some_and(|case| {
        let is_mergeable = list_results(case).all(|result| get_literal(result).is_some())
            || expression.data_type(schema).is_ok_and(|data_type| data_type.is_primitive());
        // The first condition is evaluated for all rows anyway.
        let later_conditions = case.when_then_expr().iter().skip(1).map(|(condition, _)| condition);
        case.expr().is_none()
            && case.when_then_expr().len() <= MAX_BRANCH_COUNT
            && is_mergeable
            && later_conditions.chain(list_results(case)).all(|part| is_cheap(part, schema))
            && !is_volatile(expression)
    })
}

/// May fail for a row that does not reach the failing branch.
pub(super) fn evaluate_case(expression: &Expression, batch: &RecordBatch) -> Result<ArrayRef> {
    let case = expression.downcast_ref::<CaseExpr>().expect("is_supported checked the type");
    let mut remaining = BooleanBuffer::new_set(batch.num_rows());
    let mut branches = Vec::new();
    for (condition, result) in case.when_then_expr() {
        let condition = evaluate_to_array(condition, batch)?;
        let condition =
            condition.as_boolean_opt().ok_or_else(|| internal_datafusion_err!("a condition has no type"))?;
        let selected = &remaining & condition.values();
        let selected = condition.nulls().map_or_else(|| selected.clone(), |nulls| &selected & nulls.inner());
        remaining = &remaining ^ &selected;
        branches.push((selected.count_set_bits(), selected, result));
    }
    let null: Expression = Arc::new(Literal::new(ScalarValue::try_new_null(&case.data_type(batch.schema_ref())?)?));
    branches.push((remaining.count_set_bits(), remaining, case.else_expr().unwrap_or(&null)));
    // The branch with the most rows is copied whole, and the others overwrite their rows.
    branches.sort_by_key(|(row_count, ..)| std::cmp::Reverse(*row_count));
    branches.truncate(branches.iter().filter(|(row_count, ..)| *row_count > 0).count().max(1));
    let evaluate_branch = |(_, rows, result): (_, _, &Expression)| Ok((rows, result.evaluate(batch)?));
    let mut branches = branches.into_iter().map(evaluate_branch).collect::<Result<Vec<_>>>()?;
    let data_type = branches[0].1.data_type();
    match data_type.primitive_width() {
        _ if branches.len() == 1 => branches.remove(0).1.into_array(batch.num_rows()),
        Some(1) => merge_values::<u8>(&branches, data_type),
        Some(2) => merge_values::<u16>(&branches, data_type),
        Some(4) => merge_values::<u32>(&branches, data_type),
        Some(8) => merge_values::<u64>(&branches, data_type),
        Some(16) if data_type.is_decimal() => merge_values::<i128>(&branches, data_type),
        _ => merge_constants(&branches),
    }
}

/// The rows of a branch, and its value for every row of the batch.
type Branch = (BooleanBuffer, ColumnarValue);

fn merge_values<T: ArrowNativeType>(branches: &[Branch], data_type: DataType) -> Result<ArrayRef> {
    let row_count = branches[0].0.len();
    let (mut merged, mut is_null) = (Vec::new(), BooleanBuffer::new_unset(row_count));
    for (branch_index, (rows, value)) in branches.iter().enumerate() {
        let data = value.to_array(1)?.to_data();
        let values = &data.buffer::<T>(0)[..data.len()];
        match (branch_index, value) {
            (0, ColumnarValue::Scalar(_)) => merged = vec![values[0]; row_count],
            (0, ColumnarValue::Array(_)) => merged = values.to_vec(),
            (_, ColumnarValue::Scalar(_)) => rows.set_indices().for_each(|index| merged[index] = values[0]),
            (_, ColumnarValue::Array(_)) => rows.set_indices().for_each(|index| merged[index] = values[index]),
        }
        match (value, data.nulls().filter(|nulls| nulls.null_count() > 0)) {
            (_, None) => {}
            (ColumnarValue::Scalar(_), Some(_)) => is_null = &is_null | rows,
            (ColumnarValue::Array(_), Some(nulls)) => is_null = &is_null | &(rows & &!nulls.inner()),
        }
    }
    let nulls = Some(NullBuffer::new(!&is_null));
    Ok(make_array(
        ArrayData::builder(data_type).len(row_count).add_buffer(Buffer::from_vec(merged)).nulls(nulls).build()?,
    ))
}

fn merge_constants(branches: &[Branch]) -> Result<ArrayRef> {
    let (mut constants, mut indices) = (Vec::new(), vec![0; branches[0].0.len()]);
    for (branch_index, (rows, value)) in (0..).zip(branches) {
        let ColumnarValue::Scalar(constant) = value else {
            return Err(internal_datafusion_err!("cannot merge arrays of {}", value.data_type()));
        };
        constants.push(constant.clone());
        if branch_index > 0 {
            rows.set_indices().for_each(|row_index| indices[row_index] = branch_index);
        }
    }
    Ok(take(&ScalarValue::iter_to_array(constants)?, &(Arc::new(UInt32Array::from(indices)) as ArrayRef), None)?)
}
