//! Finds the bounds on a difference that a comparison with a constant implies, as in `abs(a.ts - b.ts) < 5`.
//!
//! The bounds may be wider than the comparison, which the join still evaluates.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_functions::{KernelId, parse_call};
use datafusion::arrow::datatypes::{DataType, Schema, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;

/// The calendar difference of two instants equals the elapsed time below this, whatever the time zone.
const MAX_CALENDAR_FREE_SECONDS: f64 = 12.0 * 3600.0;
/// Larger bounds would overflow when they are combined with shifts.
const MAX_BOUND: f64 = 1e18;

/// `minuend - subtrahend <= maximum`, in the integers that represent their type.
pub(super) struct DifferenceBound {
    pub minuend: Expression,
    pub subtrahend: Expression,
    pub maximum: i64,
}

/// An expression whose value, times `unit`, is within `error` of `operands[0] - operands[1]`.
struct Difference<'a> {
    operands: [&'a Expression; 2],
    unit: f64,
    error: f64,
    /// Beyond this, the error may be larger.
    limit: f64,
}

fn get_literal(expression: &Expression) -> Option<&ScalarValue> {
    expression.downcast_ref::<Literal>().map(Literal::value)
}

fn get_number(expression: &Expression) -> Option<f64> {
    let value = get_literal(expression).filter(|value| value.data_type().is_numeric())?;
    f64::try_from(value.cast_to(&DataType::Float64).ok()?).ok()
}

fn get_ticks_per_second(time: &Expression, schema: &Schema) -> Option<f64> {
    match time.data_type(schema).ok()? {
        DataType::Timestamp(TimeUnit::Microsecond, _) => Some(1e6),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(1e9),
        _ => None,
    }
}

fn parse_difference<'a>(expression: &'a Expression, schema: &Schema) -> Option<Difference<'a>> {
    if let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>()
        && let ("subtract_dates", [left, right, _]) = (call.name(), call.args())
    {
        return Some(Difference { operands: [left, right], unit: 1.0, error: 0.0, limit: MAX_BOUND });
    }
    Some(match parse_call(expression)? {
        (KernelId::Subtract, [left, right]) => {
            // `epoch` divides an integer by a constant.
            if let (Some((left, divisor)), Some((right, right_divisor))) =
                (parse_quotient(left, schema), parse_quotient(right, schema))
                && divisor == right_divisor
                && left.data_type(schema).ok()? == right.data_type(schema).ok()?
            {
                // A double has 53 bits, so each operand is off by at most 2^10.
                return Some(Difference { operands: [left, right], unit: divisor, error: 8192.0, limit: MAX_BOUND });
            }
            let unit = match expression.data_type(schema).ok()? {
                data_type if data_type != left.data_type(schema).ok()? && !data_type.is_decimal() => return None,
                DataType::Decimal128(_, scale) if matches!(left.data_type(schema).ok()?, DataType::Decimal128(_, other) if other == scale) => {
                    10_f64.powi(scale.into())
                }
                data_type if data_type.is_integer() => 1.0,
                _ => return None,
            };
            Difference { operands: [left, right], unit, error: 0.0, limit: MAX_BOUND }
        }
        (name @ (KernelId::IntervalNanoseconds | KernelId::IntervalSeconds), [interval]) => {
            let (KernelId::SubtractTimestamps, [left, right, zone]) = parse_call(interval)? else { return None };
            let ticks_per_second = get_ticks_per_second(left, schema)?;
            let is_utc = get_literal(zone)?.try_as_str() == Some(Some("UTC"));
            Difference {
                operands: [left, right],
                unit: if name == KernelId::IntervalSeconds { ticks_per_second } else { ticks_per_second / 1e9 },
                error: ticks_per_second / 1e6,
                limit: if is_utc { MAX_BOUND } else { MAX_CALENDAR_FREE_SECONDS * ticks_per_second },
            }
        }
        (KernelId::DateDiff, [start, end, part]) => {
            let seconds = match get_literal(part)?.try_as_str()?? {
                "microsecond" => 1e-6,
                "millisecond" => 1e-3,
                "second" => 1.0,
                "minute" => 60.0,
                "hour" => 3600.0,
                _ => return None,
            };
            // It counts the boundaries between the two times.
            let unit = seconds * get_ticks_per_second(start, schema)?;
            Difference { operands: [end, start], unit, error: 2.0 * unit, limit: MAX_BOUND }
        }
        _ => return None,
    })
}

/// Parses `epoch`, or a `BIGINT` that is cast to a double and divided by a positive constant.
fn parse_quotient<'a>(expression: &'a Expression, schema: &Schema) -> Option<(&'a Expression, f64)> {
    if let (KernelId::InstantSeconds, [time]) = parse_call(expression)? {
        return Some((time, get_ticks_per_second(time, schema)?));
    }
    let (KernelId::Divide, [dividend, divisor]) = parse_call(expression)? else { return None };
    let (KernelId::MonotonicCast, [integer, ..]) = parse_call(dividend)? else { return None };
    let is_double =
        matches!(get_literal(divisor)?, ScalarValue::Float64(_)) && integer.data_type(schema).ok()? == DataType::Int64;
    Some((integer, get_number(divisor).filter(|&divisor| is_double && divisor >= 1.0)?))
}

/// Returns bounds that hold whenever `lower <= upper`.
pub(super) fn find_difference_bounds(lower: &Expression, upper: &Expression, schema: &Schema) -> Vec<DifferenceBound> {
    // Each entry says that an expression, or its negation, is at most a constant.
    let limits = match (get_number(lower), get_number(upper), parse_call(lower)) {
        (None, Some(maximum), Some((KernelId::Abs, [operand]))) => {
            vec![(operand, false, maximum), (operand, true, maximum)]
        }
        (None, Some(maximum), _) => vec![(lower, false, maximum)],
        (Some(minimum), None, _) => vec![(upper, true, -minimum)],
        _ => Vec::new(),
    };
    let create_bound = |(expression, is_negated, maximum): (&Expression, bool, f64)| {
        let Difference { operands, unit, error, limit } = parse_difference(expression, schema)?;
        let maximum = maximum * unit;
        // The relative term covers the rounding of this computation.
        (maximum.abs() <= limit).then(|| DifferenceBound {
            minuend: Arc::clone(operands[usize::from(is_negated)]),
            subtrahend: Arc::clone(operands[usize::from(!is_negated)]),
            maximum: (maximum + error + maximum.abs() * 1e-12).ceil() as i64,
        })
    };
    limits.into_iter().filter_map(create_bound).collect()
}
