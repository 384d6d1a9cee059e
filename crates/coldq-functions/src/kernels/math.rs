//! Rounding and mathematical functions.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, new_null_array};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type,
};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, exec_err, internal_datafusion_err};

use super::arguments::{map_doubles, map_if_all, map_narrow_decimals};
use super::cast::{cast_array, divide_rounding};
use super::divisor::Divisor;
use super::{Arguments, Evaluate, canonicalize_nan, relabel_array};
use crate::types::{DOUBLE, HUGEINT, get_decimal_shape};

const MAX_EXACT_POWER_OF_TEN: f64 = 1e22;

/// The rounding kernels take a number and a constant count of fractional digits.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("round", |arguments| {
        round_numbers(arguments, round_to_nearest(f64::round), Divisor::divide_rounding, divide_rounding)
    }),
    ("round_even", |arguments| {
        let divide_narrow =
            |divisor: Divisor, value| divide_ties_even(i128::from(value), divisor.get_value().into()) as i64;
        round_numbers(arguments, round_to_nearest(f64::round_ties_even), divide_narrow, divide_ties_even)
    }),
    ("floor", |arguments| {
        round_numbers(arguments, |value, factor| (value * factor).floor(), Divisor::divide_flooring, i128::div_euclid)
    }),
    ("ceil", |arguments| {
        let divide_narrow =
            |divisor: Divisor, value| divisor.divide_truncating(value) + i64::from(divisor.take_remainder(value) > 0);
        let divide = |value: i128, divisor| -(-value).div_euclid(divisor);
        round_numbers(arguments, |value, factor| (value * factor).ceil(), divide_narrow, divide)
    }),
    ("trunc", |arguments| {
        let divide = |value, divisor| value / divisor;
        round_numbers(arguments, |value, factor| (value * factor).trunc(), Divisor::divide_truncating, divide)
    }),
    ("abs", take_absolute_values),
    ("math", apply_unary_function),
    ("pow", |arguments| match arguments.get_constant(1) {
        Ok(ScalarValue::Float64(Some(2.0))) => apply_binary_function(arguments, |base, _| base * base),
        _ => apply_binary_function(arguments, f64::powf),
    }),
    ("atan2", |arguments| apply_binary_function(arguments, f64::atan2)),
    ("nextafter", |arguments| match arguments.return_type {
        DataType::Float32 => arguments.map_binary::<Float32Type, Float32Type, Float32Type>(
            |value, target| (libm::nextafterf(value, target), false),
            |_, _| internal_datafusion_err!("nextafter cannot fail"),
        ),
        _ => apply_binary_function(arguments, libm::nextafter),
    }),
    // Takes an integer and the width of its type in bits.
    ("bit_count", |arguments| {
        arguments.map_rows(|row| Ok(Some(i64::from((row.get_integer(0) << (64 - row.get_integer(1))).count_ones()))))
    }),
    ("gcd", |arguments| arguments.map_rows(|row| Ok(Some(find_gcd(row.get_integer(0), row.get_integer(1)))))),
    ("average", divide_sums),
    ("random", |arguments| Ok(Arc::new(Float64Array::from_iter_values(rand::random_iter().take(arguments.row_count))))),
    ("error", |arguments| {
        arguments.map_rows::<bool>(|row| exec_err!("{}", row.get_string(0)))?;
        Ok(new_null_array(arguments.return_type, arguments.row_count))
    }),
];

type UnaryFunction = fn(f64) -> f64;

/// The functions of the `math` kernel, which takes a double and one of these names.
pub const UNARY_FUNCTIONS: &[(&str, UnaryFunction)] = &[
    ("acos", f64::acos),
    ("acosh", f64::acosh),
    ("asin", f64::asin),
    ("asinh", f64::asinh),
    ("atan", f64::atan),
    ("atanh", f64::atanh),
    ("cbrt", f64::cbrt),
    ("cos", f64::cos),
    ("cosh", f64::cosh),
    ("cot", |value| 1.0 / value.tan()),
    ("degrees", f64::to_degrees),
    ("exp", f64::exp),
    ("gamma", libm::tgamma),
    ("lgamma", libm::lgamma),
    ("ln", f64::ln),
    ("log10", f64::log10),
    ("log2", f64::log2),
    ("radians", f64::to_radians),
    ("sin", f64::sin),
    ("sinh", f64::sinh),
    ("sqrt", f64::sqrt),
    ("tan", f64::tan),
    ("tanh", f64::tanh),
];

fn apply_unary_function(arguments: &Arguments) -> Result<ArrayRef> {
    let name = arguments.get_constant_string(1)?;
    let entry = UNARY_FUNCTIONS.iter().find(|(candidate, _)| *candidate == name);
    let (_, function) = entry.ok_or_else(|| internal_datafusion_err!("no mathematical function is named `{name}`"))?;
    let values = arguments.get_primitive::<Float64Type>(0)?;
    Ok(Arc::new(values.unary::<_, Float64Type>(|value| canonicalize_nan(function(value)))))
}

fn apply_binary_function(arguments: &Arguments, function: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    arguments.map_binary::<Float64Type, Float64Type, Float64Type>(
        |left, right| (canonicalize_nan(function(left, right)), false),
        |_, _| internal_datafusion_err!("a function of doubles cannot fail"),
    )
}

fn divide_ties_even(value: i128, divisor: i128) -> i128 {
    let rounded = divide_rounding(value, divisor);
    let is_tie = (value % divisor).abs() * 2 == divisor;
    if is_tie && rounded % 2 != 0 { rounded - value.signum() } else { rounded }
}

/// Returns a function that rounds the product of a value and a power of ten. Where only the multiplication's own
/// rounding makes it a tie, the exact product decides: the double nearest to 686.165 is below it, and gives 68,616.
fn round_to_nearest(round: impl Fn(f64) -> f64) -> impl Fn(f64, f64) -> f64 {
    move |value, factor| {
        let product = value * factor;
        let rounded = round(product);
        if (rounded - product).abs() != 0.5 || factor > MAX_EXACT_POWER_OF_TEN {
            return rounded;
        }
        match value.mul_add(factor, -product) {
            0.0 => rounded,
            error => (product + 0.5_f64.copysign(error)).copysign(value),
        }
    }
}

/// `round_product` rounds a double times a factor to an integer. The other two divide the digits of a decimal.
fn round_numbers(
    arguments: &Arguments,
    round_product: impl Fn(f64, f64) -> f64,
    divide_narrow: impl Fn(Divisor, i64) -> i64,
    divide_wide: impl Fn(i128, i128) -> i128,
) -> Result<ArrayRef> {
    let (values, digit_count) = (arguments.get_array(0)?, arguments.get_constant_integer(1)?.clamp(-400, 400));
    let Some((_, scale)) = get_decimal_shape(values.data_type()) else {
        let factor = 10_f64.powf(digit_count.abs() as f64);
        let keep_finite = |result: f64, default| if result.is_finite() { result } else { default };
        let doubles = cast_array(&values, &DOUBLE)?.as_primitive::<Float64Type>().clone();
        let rounded: Float64Array = match digit_count {
            0 => map_doubles(&doubles, |value| round_product(value, 1.0)),
            1.. => map_doubles(&doubles, |value| keep_finite(round_product(value, factor) / factor, value)),
            _ => map_doubles(&doubles, |value| match value.is_finite() {
                true => keep_finite(round_product(value / factor, 1.0) * factor, 0.0),
                false => value,
            }),
        };
        return cast_array(&(Arc::new(rounded) as ArrayRef), arguments.return_type);
    };
    let is_decimal = matches!(values.data_type(), DataType::Decimal128(..));
    let decimals = if is_decimal { values } else { cast_array(&values, &HUGEINT)? };
    let decimals = decimals.as_primitive::<Decimal128Type>();
    let divisor = 10_i128.checked_pow((i64::from(scale) - digit_count).max(0) as u32);
    let factor = 10_i128.saturating_pow((-digit_count).max(0) as u32);
    // The factor is at most the divisor, so it fits 64 bits if that does.
    let narrow = divisor.and_then(Divisor::try_new).and_then(|divisor| {
        map_narrow_decimals(decimals, |value| i128::from(divide_narrow(divisor, value)) * i128::from(factor as i64))
    });
    let round_wide = |value| divisor.map_or(0, |divisor| divide_wide(value, divisor).saturating_mul(factor));
    let rounded: ArrayRef = Arc::new(narrow.unwrap_or_else(|| decimals.unary(round_wide)));
    if is_decimal { Ok(rounded) } else { cast_array(&relabel_array(&rounded, &HUGEINT)?, arguments.return_type) }
}

fn take_absolute_values(arguments: &Arguments) -> Result<ArrayRef> {
    macro_rules! take_checked {
        ($T:ty) => {{
            let values = arguments.get_primitive::<$T>(0)?;
            let take_checked = |value: <$T as ArrowPrimitiveType>::Native| {
                value.checked_abs().ok_or_else(|| exec_datafusion_err!("overflow in abs({value})"))
            };
            let results = map_if_all::<_, $T>(&values, |value| (value.wrapping_abs(), value.wrapping_abs() >= 0));
            Arc::new(results.map_or_else(|| values.try_unary(take_checked), Ok)?)
        }};
    }
    Ok(match arguments.return_type {
        DataType::Float32 => Arc::new(arguments.get_primitive::<Float32Type>(0)?.unary::<_, Float32Type>(f32::abs)),
        DataType::Float64 => Arc::new(arguments.get_primitive::<Float64Type>(0)?.unary::<_, Float64Type>(f64::abs)),
        DataType::Decimal128(..) => {
            Arc::new(arguments.get_primitive::<Decimal128Type>(0)?.unary::<_, Decimal128Type>(i128::wrapping_abs))
        }
        DataType::Int8 => take_checked!(Int8Type),
        DataType::Int16 => take_checked!(Int16Type),
        DataType::Int32 => take_checked!(Int32Type),
        DataType::Int64 => take_checked!(Int64Type),
        _ => arguments.get_array(0)?,
    })
}

fn find_gcd(left: i64, right: i64) -> i64 {
    if right == 0 { left.saturating_abs() } else { find_gcd(right, left.wrapping_rem(right)) }
}

/// Divides a decimal sum by a count in one rounding step, as `avg` does.
fn divide_sums(arguments: &Arguments) -> Result<ArrayRef> {
    let scale = get_decimal_shape(&arguments.get_type(0)).map_or(0, |(_, scale)| scale);
    let factor = 10_i128.pow(scale.into()) as f64;
    arguments.map_binary::<Decimal128Type, Int64Type, Float64Type>(
        |sum, count| {
            (i64::try_from(sum).map_or_else(|_| sum as f64, |sum| sum as f64) / (count as f64 * factor), false)
        },
        |_, _| internal_datafusion_err!("a division of doubles cannot fail"),
    )
}
