//! `greatest` and `least`, which ignore NULL arguments, the integer keys of `arg_min` and `arg_max`, and the hint that a
//! join needs only the nearest pairs, which is true for every row.

use std::hint::select_unpredictable;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, PrimitiveArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{cast, is_null, or_kleene};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType,
};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr_common::datum::apply_cmp;

use super::interval::get_total_nanoseconds;
use super::list::{decode_sort_options, encode_nested_keys};
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("greatest", |arguments| select_extremes(arguments, Operator::Gt)),
    ("least", |arguments| select_extremes(arguments, Operator::Lt)),
    ("merge_float_max", |arguments| merge_float_extremes(arguments, Operator::Gt)),
    ("merge_float_min", |arguments| merge_float_extremes(arguments, Operator::Lt)),
    ("integer_key", create_integer_keys),
    ("nearest_hint", |arguments| Ok(Arc::new(BooleanArray::from(vec![true; arguments.get_array(0)?.len()])))),
];

fn get_keys(values: &ArrayRef) -> Result<ColumnarValue> {
    Ok(ColumnarValue::Array(match values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        Some(intervals) => Arc::new(intervals.unary::<_, Decimal128Type>(get_total_nanoseconds)),
        None if values.data_type().is_nested() => encode_nested_keys(values)?,
        None => Arc::clone(values),
    }))
}

/// Selects from two arguments without NULLs. NaN is above every number, and the first argument wins a tie.
fn select_primitives<T: ArrowPrimitiveType>(arguments: &Arguments, operator: Operator) -> Result<ArrayRef> {
    let is_nan = |value: T::Native| value.partial_cmp(&value).is_none();
    let is_above = |left: T::Native, right: T::Native| (left > right) | is_nan(left);
    let create_error = |_, _| internal_datafusion_err!("a selection cannot fail");
    let select = |is_second: bool, first, second| (if is_second { second } else { first }, false);
    match operator {
        Operator::Gt => arguments
            .map_binary::<T, T, T>(|first, second| select(is_above(second, first), first, second), create_error),
        _ => arguments
            .map_binary::<T, T, T>(|first, second| select(is_above(first, second), first, second), create_error),
    }
}

fn select_extremes(arguments: &Arguments, operator: Operator) -> Result<ArrayRef> {
    if arguments.get_count() == 2 && !arguments.has_nulls() {
        match arguments.return_type {
            DataType::Int32 | DataType::Date32 => return select_primitives::<Int32Type>(arguments, operator),
            DataType::Int64 | DataType::Timestamp(..) => return select_primitives::<Int64Type>(arguments, operator),
            DataType::Decimal128(..) => return select_primitives::<Decimal128Type>(arguments, operator),
            DataType::Float64 => return select_primitives::<Float64Type>(arguments, operator),
            _ => {}
        }
    }
    match arguments.return_type {
        DataType::Int32 => fold_primitives::<Int32Type, _>(arguments, operator, |value| value),
        DataType::Int64 => fold_primitives::<Int64Type, _>(arguments, operator, |value| value),
        DataType::Decimal128(..=18, _) => {
            fold_primitives::<Decimal128Type, _>(arguments, operator, |value| value as i64)
        }
        DataType::Decimal128(..) => fold_primitives::<Decimal128Type, _>(arguments, operator, |value| value),
        DataType::Float64 => fold_primitives::<Float64Type, _>(arguments, operator, |value| value),
        _ => select_by_keys(arguments, operator, get_keys),
    }
}

/// Selects from any number of arguments, which may have NULLs. `narrow_value` must lose nothing of a valid value.
fn fold_primitives<T: ArrowPrimitiveType, N: Copy + PartialOrd + Into<T::Native>>(
    arguments: &Arguments,
    operator: Operator,
    narrow_value: impl Fn(T::Native) -> N,
) -> Result<ArrayRef> {
    let is_above = |left: N, right: N| (left > right) | left.partial_cmp(&left).is_none();
    let (data_type, values, mut nulls) = arguments.get_primitive::<T>(0)?.into_parts();
    let mut extremes: Vec<N> = values.iter().map(|&value| narrow_value(value)).collect();
    for index in 1..arguments.get_count() {
        let (_, values, value_nulls) = arguments.get_primitive::<T>(index)?.into_parts();
        let all_rows = value_nulls.is_none().then_some((0, values.len()));
        if let Some(nulls) = &nulls {
            (!nulls.inner()).set_indices().for_each(|row| extremes[row] = narrow_value(values[row]));
        }
        for (start, end) in value_nulls.iter().flat_map(NullBuffer::valid_slices).chain(all_rows) {
            let pairs =
                extremes[start..end].iter_mut().zip(values[start..end].iter().map(|&value| narrow_value(value)));
            match operator {
                Operator::Gt => {
                    pairs.for_each(|(best, value)| *best = select_unpredictable(is_above(value, *best), value, *best))
                }
                _ => pairs.for_each(|(best, value)| *best = select_unpredictable(is_above(*best, value), value, *best)),
            }
        }
        nulls = nulls.zip(value_nulls).map(|(left, right)| NullBuffer::new(left.inner() | right.inner()));
    }
    let values: Vec<T::Native> = extremes.into_iter().map(Into::into).collect();
    Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type)))
}

/// Like `select_extremes`, but `-0.0` is less than `0.0`, as in the aggregates `min` and `max`.
fn merge_float_extremes(arguments: &Arguments, operator: Operator) -> Result<ArrayRef> {
    let encode_key = |value: f64| {
        let magnitude = value.abs().to_bits() as i64;
        if value.is_sign_negative() && !value.is_nan() { !magnitude } else { magnitude }
    };
    select_by_keys(arguments, operator, |values| {
        let keys: Int64Array = cast(values, &DataType::Float64)?.as_primitive::<Float64Type>().unary(encode_key);
        Ok(ColumnarValue::Array(Arc::new(keys)))
    })
}

fn select_by_keys(
    arguments: &Arguments,
    operator: Operator,
    get_keys: impl Fn(&ArrayRef) -> Result<ColumnarValue>,
) -> Result<ArrayRef> {
    (1..arguments.get_count()).try_fold(arguments.get_array(0)?, |best, index| {
        let candidate = arguments.get_array(index)?;
        let is_better = apply_cmp(operator, &get_keys(&candidate)?, &get_keys(&best)?)?.into_array(best.len())?;
        let is_chosen: BooleanArray = or_kleene(is_better.as_boolean(), &is_null(&best)?)?;
        Ok(zip(&is_chosen, &candidate, &best)?)
    })
}

/// Maps values to integers in the same order. With sort options as a second argument, maps them and NULL to integers
/// in that order.
fn create_integer_keys(arguments: &Arguments) -> Result<ArrayRef> {
    let values = arguments.get_array(0)?;
    let keys: Int64Array = match values.data_type() {
        DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().unary(|value| value as i64),
        // Intervals above 292 years tie.
        DataType::Interval(_) => values
            .as_primitive::<IntervalMonthDayNanoType>()
            .unary(|value| get_total_nanoseconds(value).clamp(i64::MIN.into(), i64::MAX.into()) as i64),
        DataType::Float32 | DataType::Float64 => {
            cast(&values, &DataType::Float64)?.as_primitive::<Float64Type>().unary(|value| {
                let magnitude = value.abs().to_bits() as i64;
                if value < 0.0 { -magnitude } else { magnitude }
            })
        }
        _ => cast(&values, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    };
    if arguments.get_count() == 1 {
        return Ok(Arc::new(keys));
    }
    let options = decode_sort_options(arguments.get_constant_integer(1)?);
    // The key of `'infinity'` would be that of NULL where both sort to one end. The other end has a spare key.
    let shift =
        i64::from(matches!(values.data_type(), DataType::Timestamp(..)) && options.descending == options.nulls_first);
    let keys = match (options.descending, shift) {
        (false, 0) => keys,
        (false, _) => keys.unary(|key| key.saturating_sub(shift)),
        (true, _) => keys.unary(|key| !key.saturating_sub(shift)),
    };
    if keys.null_count() == 0 {
        return Ok(Arc::new(keys));
    }
    let null_key = if options.nulls_first { i64::MIN } else { i64::MAX };
    Ok(Arc::new(Int64Array::from_iter_values(keys.iter().map(|key| key.unwrap_or(null_key)))))
}
