//! Checked arithmetic. Both operands have the result's type; decimals may differ in precision, and in a product also
//! in scale.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int8Type, Int16Type,
    Int32Type, Int64Type, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use datafusion::common::{Result, exec_datafusion_err, internal_err};

use super::arguments::map_narrow_decimals;
use super::divisor::Divisor;
use super::{Arguments, Evaluate, canonicalize_nan};
use crate::types::{MAX_NARROW_PRECISION, format_type};

/// Expands `$body` with `$T` bound to the Arrow type of an integer result, or evaluates `$fallback`.
macro_rules! match_integer_type {
    ($arguments:expr, $T:ident => $body:expr, $fallback:expr) => {
        match_integer_type!(@arms $arguments, $T, $body, $fallback,
            Int8 Int8Type, Int16 Int16Type, Int32 Int32Type, Int64 Int64Type,
            UInt8 UInt8Type, UInt16 UInt16Type, UInt32 UInt32Type, UInt64 UInt64Type)
    };
    (@arms $arguments:expr, $T:ident, $body:expr, $fallback:expr, $($variant:ident $arrow_type:ty),*) => {
        match $arguments.return_type {
            $(DataType::$variant => {
                type $T = $arrow_type;
                $body
            })*
            _ => $fallback,
        }
    };
}

macro_rules! define_operator {
    ($symbol:literal, $checked:ident, $float:expr, $decimal:expr) => {
        |arguments| {
            match_integer_type!(
                arguments,
                T => apply_checked::<T>(arguments, $symbol, |left, right| left.$checked(right)),
                if arguments.return_type.is_floating() { apply_float(arguments, $float) } else { $decimal(arguments) }
            )
        }
    };
}

macro_rules! define_bitwise_operator {
    ($symbol:literal, |$left:ident, $right:ident| $body:expr) => {
        |arguments| {
            match_integer_type!(
                arguments,
                T => apply_checked::<T>(arguments, $symbol, |$left, $right| $body),
                apply_checked::<Decimal128Type>(arguments, $symbol, |$left, $right| $body)
            )
        }
    };
}

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("add", define_operator!("+", checked_add, |left, right| left + right, add_decimals)),
    ("subtract", define_operator!("-", checked_sub, |left, right| left - right, subtract_decimals)),
    ("multiply", define_operator!("*", checked_mul, |left, right| left * right, multiply_decimals)),
    ("modulo", |arguments| divide_by_constant(arguments, Divisor::take_remainder, TAKE_REMAINDERS)),
    ("floored_modulo", |arguments| {
        apply_float(arguments, |left, right| match left % right {
            0.0 => 0.0,
            remainder if (remainder < 0.0) != (right < 0.0) => remainder + right,
            remainder => remainder,
        })
    }),
    ("divide", |arguments| apply_float(arguments, |left, right| left / right)),
    ("integer_divide", |arguments| divide_by_constant(arguments, Divisor::divide_truncating, divide_integers)),
    // The divisor is a positive constant.
    ("monotonic_divide", |arguments| divide_by_constant(arguments, Divisor::divide_truncating, divide_integers)),
    ("bitwise_and", define_bitwise_operator!("&", |left, right| Some(left & right))),
    ("bitwise_or", define_bitwise_operator!("|", |left, right| Some(left | right))),
    ("bitwise_xor", define_bitwise_operator!("xor", |left, right| Some(left ^ right))),
    (
        "shift_left",
        define_bitwise_operator!("<<", |left, right| {
            let shifted = left.checked_shl(to_shift_count(right)?)?;
            (left.is_ge(0) && shifted >> right == left).then_some(shifted)
        }),
    ),
    (
        "shift_right",
        define_bitwise_operator!(">>", |left, right| {
            Some(to_shift_count(right).and_then(|count| left.checked_shr(count)).unwrap_or(0))
        }),
    ),
];

const TAKE_REMAINDERS: Evaluate =
    define_operator!("%", checked_rem, |left, right| left % right, take_decimal_remainder);

/// Applies `operation` if the divisor is a constant and the dividends fit 64 bits, and `fallback` otherwise.
fn divide_by_constant(
    arguments: &Arguments,
    operation: impl Fn(Divisor, i64) -> i64,
    fallback: Evaluate,
) -> Result<ArrayRef> {
    let Some(divisor) = arguments.get_divisor(1) else { return fallback(arguments) };
    let dividends = arguments.get_array(0)?;
    let divide = |dividend: i64| operation(divisor, dividend);
    Ok(match arguments.return_type {
        DataType::Int64 => Arc::new(dividends.as_primitive::<Int64Type>().unary::<_, Int64Type>(divide)),
        DataType::Int32 => {
            Arc::new(dividends.as_primitive::<Int32Type>().unary::<_, Int32Type>(|value| divide(value.into()) as i32))
        }
        _ => match map_narrow_decimals(dividends.as_primitive(), |value| divide(value).into()) {
            Some(results) => Arc::new(results),
            None => return fallback(arguments),
        },
    })
}

fn to_shift_count(count: impl TryInto<u32>) -> Option<u32> {
    count.try_into().ok()
}

fn apply_checked<T: ArrowPrimitiveType>(
    arguments: &Arguments,
    symbol: &str,
    operation: impl Fn(T::Native, T::Native) -> Option<T::Native>,
) -> Result<ArrayRef> {
    arguments.map_binary::<T, T, T>(
        |left, right| {
            let result = operation(left, right);
            (result.unwrap_or_default(), result.is_none())
        },
        |left, right| {
            let cause = if right == T::Native::default() { "division by zero" } else { "overflow" };
            exec_datafusion_err!(
                "{cause} in {left:?} {symbol} {right:?} of type {}",
                format_type(arguments.return_type)
            )
        },
    )
}

/// A `FLOAT` operation runs in double precision: rounding its result again gives the correctly rounded `FLOAT`.
fn apply_float(arguments: &Arguments, operation: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    match arguments.return_type {
        DataType::Float64 => {
            apply_checked::<Float64Type>(arguments, "", |left, right| Some(canonicalize_nan(operation(left, right))))
        }
        DataType::Float32 => apply_checked::<Float32Type>(arguments, "", |left, right| {
            Some(canonicalize_nan(operation(left.into(), right.into())) as f32)
        }),
        other => internal_err!("expected a floating-point type, found {other}"),
    }
}

fn divide_integers(arguments: &Arguments) -> Result<ArrayRef> {
    match arguments.return_type {
        DataType::Float64 => apply_checked::<Float64Type>(arguments, "//", |left, right| {
            (right != 0.0).then(|| canonicalize_nan(left / right))
        }),
        DataType::Float32 => apply_checked::<Float32Type>(arguments, "//", |left, right| {
            (right != 0.0).then(|| canonicalize_nan((left / right).into()) as f32)
        }),
        _ => {
            match_integer_type!( arguments, T => apply_checked::<T>(arguments, "//", |left, right| left.checked_div(right)),
                apply_checked::<Decimal128Type>(arguments, "//", i128::checked_div)
            )
        }
    }
}

fn get_precision(data_type: &DataType) -> u8 {
    match data_type {
        DataType::Decimal128(precision, _) => *precision,
        _ => unreachable!("the binder passes decimals, not {data_type}"),
    }
}

/// Applies `operation`, and fails if it does or if the result exceeds the return type's precision.
fn apply_decimal(
    arguments: &Arguments,
    symbol: &str,
    operation: impl Fn(i128, i128) -> Option<i128>,
) -> Result<ArrayRef> {
    let max_value = 10_i128.pow(get_precision(arguments.return_type).into()) - 1;
    // One unsigned comparison tests -max_value <= result <= max_value.
    let is_in_range = |result: &i128| result.wrapping_add(max_value) as u128 <= 2 * max_value as u128;
    apply_checked::<Decimal128Type>(arguments, symbol, |left, right| operation(left, right).filter(is_in_range))
}

/// Whether the result has a digit more than both operands, so that their sum cannot overflow.
fn has_spare_digit(arguments: &Arguments) -> bool {
    (0..2).all(|index| get_precision(&arguments.get_type(index)) < get_precision(arguments.return_type))
}

fn add_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    if has_spare_digit(arguments) {
        return apply_checked::<Decimal128Type>(arguments, "+", |left, right| Some(left.wrapping_add(right)));
    }
    apply_decimal(arguments, "+", i128::checked_add)
}

fn subtract_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    if has_spare_digit(arguments) {
        return apply_checked::<Decimal128Type>(arguments, "-", |left, right| Some(left.wrapping_sub(right)));
    }
    apply_decimal(arguments, "-", i128::checked_sub)
}

fn multiply_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    let multiply_narrow = |left: i128, right: i128| Some(i128::from(left as i64) * i128::from(right as i64));
    let precisions = [0, 1].map(|index| get_precision(&arguments.get_type(index)));
    let precision = get_precision(arguments.return_type);
    if precisions.iter().all(|&precision| precision <= MAX_NARROW_PRECISION) {
        if precisions[0] + precisions[1] <= precision {
            return apply_checked::<Decimal128Type>(arguments, "*", multiply_narrow);
        }
        if precision <= MAX_NARROW_PRECISION {
            let max_value = 10_i64.pow(precision.into()) - 1;
            let multiply = |left: i128, right: i128| {
                let (product, is_overflow) = (left as i64).overflowing_mul(right as i64);
                (product.into(), is_overflow | (product.wrapping_add(max_value) as u64 > 2 * max_value as u64))
            };
            return arguments.map_binary::<Decimal128Type, Decimal128Type, Decimal128Type>(multiply, |left, right| {
                exec_datafusion_err!("overflow in {left} * {right} of type {}", format_type(arguments.return_type))
            });
        }
    }
    // Values of wide types usually fit 64 bits too, where a product is one instruction.
    let is_narrow = |value: i128| i128::from(value as i64) == value;
    apply_decimal(arguments, "*", |left, right| {
        if is_narrow(left) & is_narrow(right) { multiply_narrow(left, right) } else { left.checked_mul(right) }
    })
}

fn take_decimal_remainder(arguments: &Arguments) -> Result<ArrayRef> {
    apply_decimal(arguments, "%", i128::checked_rem)
}
