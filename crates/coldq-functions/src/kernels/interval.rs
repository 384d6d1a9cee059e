//! Interval arithmetic. DuckDB's intervals count microseconds; these keep nanoseconds where an input has them.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{
    Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use datafusion::common::Result;

use super::calendar::{DAYS_PER_MONTH, MICROSECONDS_PER_DAY, NANOSECONDS_PER_DAY, SECONDS_PER_DAY, create_range_error};
use super::cast::divide_rounding;
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("interval_add", |arguments| map_checked(arguments, |row| row.get_interval(0).checked_add(row.get_interval(1)))),
    ("interval_multiply", |arguments| map_checked(arguments, |row| multiply(row.get_interval(0), row.get_integer(1)))),
    ("interval_scale", |arguments| map_checked(arguments, |row| scale(row.get_interval(0), row.get_double(1)))),
    ("interval_divide", divide),
    ("interval_truncate", |arguments| map_checked(arguments, |row| truncate(row.get_interval(0), row.get_interval(1)))),
    ("interval_nanoseconds", |arguments| {
        let intervals = arguments.get_primitive::<IntervalMonthDayNanoType>(0)?;
        Ok(Arc::new(intervals.unary::<_, Decimal128Type>(get_total_nanoseconds)))
    }),
    ("nanoseconds_interval", |arguments| {
        let nanoseconds = arguments.get_primitive::<Decimal128Type>(0)?;
        let convert = |total| split_nanoseconds(total).ok_or_else(create_range_error);
        Ok(Arc::new(nanoseconds.try_unary::<_, IntervalMonthDayNanoType, _>(convert)?))
    }),
    // Takes the index of the months, days or nanoseconds.
    ("interval_field", |arguments| {
        let index = arguments.get_constant_integer(1)? as usize;
        let get_field =
            |value: IntervalMonthDayNano| [value.months.into(), value.days.into(), value.nanoseconds][index];
        Ok(Arc::new(arguments.get_primitive::<IntervalMonthDayNanoType>(0)?.unary::<_, Int64Type>(get_field)))
    }),
    ("interval_average", divide_field_sums),
    ("interval_seconds", |arguments| {
        let intervals = arguments.get_primitive::<IntervalMonthDayNanoType>(0)?;
        Ok(Arc::new(intervals.unary::<_, Float64Type>(get_total_seconds)))
    }),
];

fn map_checked(
    arguments: &Arguments,
    function: impl Fn(&super::arguments::Row) -> Option<IntervalMonthDayNano>,
) -> Result<ArrayRef> {
    arguments.map_rows(|row| function(row).ok_or_else(create_range_error).map(Some))
}

/// Intervals compare by this total, in which a month has 30 days.
pub(super) fn get_total_nanoseconds(interval: IntervalMonthDayNano) -> i128 {
    let days = i64::from(interval.months) * DAYS_PER_MONTH + i64::from(interval.days);
    i128::from(days) * i128::from(NANOSECONDS_PER_DAY) + i128::from(interval.nanoseconds)
}

/// Returns the equal interval whose days and time are not negative, and shorter than the next larger unit.
pub(super) fn normalize_interval(interval: IntervalMonthDayNano) -> IntervalMonthDayNano {
    let days = i64::from(interval.days) + interval.nanoseconds.div_euclid(NANOSECONDS_PER_DAY);
    IntervalMonthDayNano::new(
        interval.months.saturating_add(days.div_euclid(DAYS_PER_MONTH) as i32),
        days.rem_euclid(DAYS_PER_MONTH) as i32,
        interval.nanoseconds.rem_euclid(NANOSECONDS_PER_DAY),
    )
}

/// Takes the sums of the months, days and nanoseconds, and the count. A field's remainder moves into the next field.
fn divide_field_sums(arguments: &Arguments) -> Result<ArrayRef> {
    map_checked(arguments, |row| {
        let (months, count) = (row.get_decimal(0), i128::from(row.get_integer(3)));
        let days = row.get_decimal(1) + months.checked_rem(count)? * i128::from(DAYS_PER_MONTH);
        let nanoseconds = row.get_decimal(2) + days % count * i128::from(NANOSECONDS_PER_DAY);
        let nanoseconds = (divide_rounding(nanoseconds / count, 1000) * 1000).try_into().ok()?;
        Some(IntervalMonthDayNano::new((months / count).try_into().ok()?, (days / count).try_into().ok()?, nanoseconds))
    })
}

fn split_nanoseconds(total: i128) -> Option<IntervalMonthDayNano> {
    let days = (total / i128::from(NANOSECONDS_PER_DAY)).try_into().ok()?;
    Some(IntervalMonthDayNano::new(0, days, (total % i128::from(NANOSECONDS_PER_DAY)) as i64))
}

/// Here a whole year has 365.25 days.
fn get_total_seconds(interval: IntervalMonthDayNano) -> f64 {
    let (years, months) = (i64::from(interval.months / 12), i64::from(interval.months % 12));
    let days = years * 365 + months * DAYS_PER_MONTH + i64::from(interval.days);
    (days * SECONDS_PER_DAY + years * SECONDS_PER_DAY / 4) as f64 + interval.nanoseconds as f64 / 1e9
}

fn multiply(interval: IntervalMonthDayNano, factor: i64) -> Option<IntervalMonthDayNano> {
    let multiply_field = |field: i32| i64::from(field).checked_mul(factor)?.try_into().ok();
    let nanoseconds = interval.nanoseconds.checked_mul(factor)?;
    Some(IntervalMonthDayNano::new(multiply_field(interval.months)?, multiply_field(interval.days)?, nanoseconds))
}

fn divide(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let divisor = row.get_double(1);
        let interval = row.get_interval(0);
        transform_fields(interval, |field, addend| field / divisor + addend).ok_or_else(create_range_error).map(Some)
    })
}

fn scale(interval: IntervalMonthDayNano, factor: f64) -> Option<IntervalMonthDayNano> {
    transform_fields(interval, |field, addend| field.mul_add(factor, addend))
}

/// Scales each field. Fractions of months move into the days, and fractions of days into the time. `scale_and_add` scales
/// its first argument and adds the second, so that a product's fraction is not rounded.
fn transform_fields(
    interval: IntervalMonthDayNano,
    scale_and_add: impl Fn(f64, f64) -> f64,
) -> Option<IntervalMonthDayNano> {
    let transform = |field| scale_and_add(field, 0.0);
    let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let (months, days) = (transform(interval.months.into()), transform(interval.days.into()));
    let month_days = round_to_millionths(months.fract() * DAYS_PER_MONTH as f64);
    let day_fraction = scale_and_add(interval.days.into(), -days.trunc());
    let seconds = round_to_millionths((day_fraction + month_days.fract()) * SECONDS_PER_DAY as f64);
    let extra_days = (seconds / SECONDS_PER_DAY as f64).trunc();
    let extra_microseconds = seconds * 1e6 - extra_days * MICROSECONDS_PER_DAY as f64;
    let microseconds = transform(interval.nanoseconds as f64 / 1e3) + extra_microseconds;
    let nanoseconds = match interval.nanoseconds % 1000 {
        0 => (microseconds.round_ties_even() as i64).checked_mul(1000)?,
        _ => (microseconds * 1e3).round_ties_even() as i64,
    };
    let to_field = |value: f64| (value.abs() <= i32::MAX.into()).then_some(value as i32);
    let days = to_field(days.trunc() + month_days.trunc() + extra_days)?;
    Some(IntervalMonthDayNano::new(to_field(months)?, days, nanoseconds))
}

/// Drops everything below `unit`, which has one nonzero field.
fn truncate(interval: IntervalMonthDayNano, unit: IntervalMonthDayNano) -> Option<IntervalMonthDayNano> {
    let IntervalMonthDayNano { months, days, nanoseconds } = interval;
    Some(match (unit.months, unit.days) {
        (0, 0) => IntervalMonthDayNano::new(months, days, nanoseconds - nanoseconds.checked_rem(unit.nanoseconds)?),
        (0, _) => IntervalMonthDayNano::new(months, days - days % unit.days, 0),
        _ => IntervalMonthDayNano::new(months - months % unit.months, 0, 0),
    })
}
