//! Timestamp arithmetic, buckets and time zone shifts.

use std::cell::Cell;
use std::sync::Arc;

use chrono::{Datelike, NaiveDate};
use datafusion::arrow::array::{Array, ArrayRef, Int64Array};
use datafusion::arrow::compute::{max, min};
use datafusion::arrow::datatypes::{
    DataType, Float64Type, Int32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use datafusion::common::{Result, exec_datafusion_err, internal_datafusion_err};

use super::calendar::{
    MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND, NANOSECONDS_PER_SECOND, SECONDS_PER_DAY, Zone, add_months,
    convert_ticks_to_datetime, create_range_error, get_month_number, get_month_start, get_width_microseconds,
};
use super::date_part::map_dates;
use super::{Arguments, Evaluate};
use crate::types::{UTC, get_ticks_per_second, is_zoned};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("floor_divide", divide_ticks),
    ("to_local", |arguments| shift_zone(arguments, Zone::convert_to_local)),
    ("to_utc", |arguments| shift_zone(arguments, Zone::convert_to_utc)),
    ("add_duration", |arguments| {
        arguments.map_binary::<Int64Type, Int64Type, Int64Type>(i64::overflowing_add, |_, _| create_range_error())
    }),
    ("add_days", |arguments| {
        arguments.map_binary::<Int32Type, Int32Type, Int32Type>(i32::overflowing_add, |_, _| create_range_error())
    }),
    // Rounds to a multiple of a tick count.
    ("round_ticks", |arguments| {
        let unit = arguments.get_divisor(1).ok_or_else(|| internal_datafusion_err!("the unit must be above 1"))?;
        let round = |ticks| unit.divide_rounding(ticks).wrapping_mul(unit.get_value());
        Ok(Arc::new(arguments.get_primitive::<Int64Type>(0)?.unary::<_, Int64Type>(round)))
    }),
    ("add_interval", add_intervals),
    ("subtract_dates", |arguments| {
        let subtract = |left: i32, right: i32| (i64::from(left) - i64::from(right), false);
        arguments.map_binary::<Int32Type, Int32Type, Int64Type>(subtract, |_, _| create_range_error())
    }),
    ("subtract_timestamps", subtract_timestamps),
    ("age", compute_age),
    ("time_bucket", bucket_by_width),
    ("variable_bucket", bucket_by_variable_width),
    ("month_bucket", bucket_by_months),
    // DuckDB's calendar holds milliseconds, and adds the rest in a second rounding step.
    ("instant_seconds", |arguments| {
        let convert = |ticks: i64| ticks.div_euclid(1000) as f64 / 1e3 + ticks.rem_euclid(1000) as f64 / 1e6;
        Ok(Arc::new(arguments.get_primitive::<Int64Type>(0)?.unary::<_, Float64Type>(convert)))
    }),
    ("last_day", |arguments| {
        map_dates(arguments, |date| {
            Some(i64::from(get_month_start(get_month_number(date) + 1)?.to_epoch_days() - 1) * MICROSECONDS_PER_DAY)
        })
    }),
    ("make_timestamp", make_timestamp),
];

fn divide_ticks(arguments: &Arguments) -> Result<ArrayRef> {
    let ticks = arguments.get_primitive::<Int64Type>(0)?;
    let divisor = arguments.get_divisor(1).ok_or_else(|| internal_datafusion_err!("the divisor must be above 1"))?;
    Ok(Arc::new(ticks.unary::<_, Int64Type>(|value| divisor.divide_flooring(value))))
}

/// Returns the shift that `convert` applies to all of `ticks`, if they are so close that it is the same at both ends.
fn find_common_shift(ticks: &Int64Array, ticks_per_second: i64, convert: impl Fn(i64) -> Option<i64>) -> Option<i64> {
    let (first, last) = (min(ticks)?, max(ticks)?);
    let shift = convert(first)? - first;
    // No zone has changed its offset twice within three days.
    let is_close = last.abs_diff(first) < 3 * (SECONDS_PER_DAY * ticks_per_second) as u64;
    (is_close && convert(last)? - last == shift).then_some(shift)
}

/// Takes a timestamp and the name of a zone, which may differ between rows.
fn shift_zone(arguments: &Arguments, convert: impl Fn(&Zone, i64, i64) -> Option<i64>) -> Result<ArrayRef> {
    let ticks_per_second = get_ticks_per_second(arguments.return_type);
    if let Ok(name) = arguments.get_constant_string(1) {
        let zone = Zone::parse(name)?;
        let ticks = arguments.get_primitive::<Int64Type>(0)?;
        if let Some(shift) =
            find_common_shift(&ticks, ticks_per_second, |value| convert(&zone, value, ticks_per_second))
        {
            return Ok(Arc::new(ticks.unary::<_, Int64Type>(|value| value.wrapping_add(shift))));
        }
        // Neighboring rows usually fall in the same second, and so have the same offset.
        let last_shift = Cell::new((0..0, 0));
        let shift = |ticks: i64| {
            let (mut second, mut offset) = last_shift.take();
            if !second.contains(&ticks) {
                offset = convert(&zone, ticks, ticks_per_second).ok_or_else(create_range_error)? - ticks;
                let start = ticks.saturating_sub(ticks.rem_euclid(ticks_per_second));
                second = start..start.saturating_add(ticks_per_second);
            }
            last_shift.set((second, offset));
            ticks.checked_add(offset).ok_or_else(create_range_error)
        };
        return Ok(Arc::new(ticks.try_unary::<_, Int64Type, _>(shift)?));
    }
    let mut zone = Zone::parse(UTC)?;
    arguments.map_rows(|row| {
        if zone.get_name() != row.get_string(1) {
            zone = Zone::parse(row.get_string(1))?;
        }
        convert(&zone, row.get_integer(0), ticks_per_second).ok_or_else(create_range_error).map(Some)
    })
}

/// Adds the months and then the days on the calendar of `zone`, and then the fixed duration.
pub(super) fn add_interval(ticks: i64, interval: IntervalMonthDayNano, per_second: i64, zone: &Zone) -> Option<i64> {
    let (mut ticks, ticks_per_day) = (ticks, per_second * SECONDS_PER_DAY);
    if interval.months != 0 {
        let local = zone.convert_to_local(ticks, per_second)?;
        let days = add_months(local.div_euclid(ticks_per_day), interval.months)?;
        let local = days.checked_mul(ticks_per_day)?.checked_add(local.rem_euclid(ticks_per_day))?;
        // As in DuckDB, a repeated local time is its later occurrence.
        ticks = zone.convert_to_utc(local, per_second)?;
    }
    let day_ticks = i64::from(interval.days).checked_mul(ticks_per_day)?;
    if zone.is_utc() {
        ticks = ticks.checked_add(day_ticks)?;
    } else if interval.days != 0 {
        // As in ICU, the days have 24 hours, and then the time of day is restored. So a repeated local time keeps the
        // offset that the addition started from, and a day that the zone skipped does not count.
        let get_time_of_day = |ticks| Some(zone.convert_to_local(ticks, per_second)?.rem_euclid(ticks_per_day));
        let get_offset = |ticks: i64| zone.get_offset(ticks.div_euclid(per_second)) * per_second;
        let (time_of_day, start_offset) = (get_time_of_day(ticks)?, get_offset(ticks));
        ticks = ticks.checked_add(day_ticks)?;
        let correction = (start_offset - get_offset(ticks)) % ticks_per_day;
        // A skipped local time moves forward.
        if correction > 0 || correction < 0 && get_time_of_day(ticks.checked_add(correction)?)? == time_of_day {
            ticks = ticks.checked_add(correction)?;
        }
    }
    ticks.checked_add(interval.nanoseconds / (NANOSECONDS_PER_SECOND / per_second))
}

/// Adds `interval` to a finite value of `time_type`, as SQL's `+` does.
pub(crate) fn add_calendar_interval(
    ticks: i64,
    interval: IntervalMonthDayNano,
    time_type: &DataType,
    zone: &Zone,
) -> Option<i64> {
    let (IntervalMonthDayNano { months, days, nanoseconds }, ticks_per_second) =
        (interval, get_ticks_per_second(time_type));
    if !is_zoned(time_type) || (months >= 0 && days >= 0 && nanoseconds >= 0) {
        return add_interval(ticks, interval, ticks_per_second, zone);
    }
    // DuckDB moves an instant backward by the fixed duration first.
    let shifted = add_interval(ticks, IntervalMonthDayNano::new(0, 0, nanoseconds), ticks_per_second, zone)?;
    add_interval(shifted, IntervalMonthDayNano::new(months, days, 0), ticks_per_second, zone)
}

fn add_intervals(arguments: &Arguments) -> Result<ArrayRef> {
    let zone = Zone::parse(arguments.get_constant_string(2)?)?;
    let ticks_per_second = get_ticks_per_second(arguments.return_type);
    let is_time = matches!(arguments.return_type, DataType::Time64(_));
    arguments.map_binary::<Int64Type, IntervalMonthDayNanoType, Int64Type>(
        |ticks, interval| match add_calendar_interval(ticks, interval, arguments.return_type, &zone) {
            Some(result) if is_time => (result.rem_euclid(ticks_per_second * SECONDS_PER_DAY), false),
            result => (result.unwrap_or_default(), result.is_none()),
        },
        |_, _| create_range_error(),
    )
}

/// Gives whole days on the calendar of the zone, and the remaining duration.
fn subtract_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let zone = Zone::parse(arguments.get_constant_string(2)?)?;
    let ticks_per_second = get_ticks_per_second(&arguments.get_type(0));
    let ticks_per_day = ticks_per_second * SECONDS_PER_DAY;
    let nanoseconds_per_tick = NANOSECONDS_PER_SECOND / ticks_per_second;
    let is_utc = zone.is_utc();
    let subtract = |end: i64, start: i64| {
        let difference = end.checked_sub(start)?;
        // No day is shorter than half of 24 hours.
        if difference.unsigned_abs() < ticks_per_day as u64 / 2 {
            return Some(IntervalMonthDayNano::new(0, 0, difference * nanoseconds_per_tick));
        }
        let (mut days, mut remainder) = ((difference / ticks_per_day) as i32, difference % ticks_per_day);
        if !is_utc {
            let (earlier, later, sign) = (start.min(end), start.max(end), difference.signum());
            let add_days = |days| add_interval(earlier, IntervalMonthDayNano::new(0, days, 0), ticks_per_second, &zone);
            let whole_days = (0..=days.abs() + 1).rev().find(|&days| add_days(days).is_some_and(|sum| sum <= later))?;
            (days, remainder) = (whole_days * sign as i32, (later - add_days(whole_days)?) * sign);
        }
        Some(IntervalMonthDayNano::new(0, days, remainder * nanoseconds_per_tick))
    };
    arguments.map_binary::<Int64Type, Int64Type, IntervalMonthDayNanoType>(
        |end, start| subtract(end, start).map_or((IntervalMonthDayNano::ZERO, true), |interval| (interval, false)),
        |_, _| create_range_error(),
    )
}

/// Subtracts field by field, borrowing the length of the earlier timestamp's month.
fn compute_age(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let (end, start) = (row.get_integer(0), row.get_integer(1));
        let (earlier, later) = (start.min(end), start.max(end));
        let earlier_date = convert_ticks_to_datetime(earlier, MICROSECONDS_PER_SECOND)?.date();
        let later_date = convert_ticks_to_datetime(later, MICROSECONDS_PER_SECOND)?.date();
        let time = later.rem_euclid(MICROSECONDS_PER_DAY) - earlier.rem_euclid(MICROSECONDS_PER_DAY);
        let mut days = later_date.day() as i32 - earlier_date.day() as i32 - i32::from(time < 0);
        let mut months = (get_month_number(later_date) - get_month_number(earlier_date)) as i32;
        if days < 0 {
            (months, days) = (months - 1, days + i32::from(earlier_date.num_days_in_month()));
        }
        let age = IntervalMonthDayNano::new(months, days, time.rem_euclid(MICROSECONDS_PER_DAY) * 1000);
        Ok(Some(if start > end { age.wrapping_neg() } else { age }))
    })
}

/// Takes a timestamp, and a width and an origin in microseconds. Returns microseconds.
fn bucket_by_width(arguments: &Arguments) -> Result<ArrayRef> {
    let ticks = arguments.get_primitive::<Int64Type>(0)?;
    let width = arguments.get_constant_integer(1)?;
    let phase = arguments.get_constant_integer(2)?.rem_euclid(width);
    let ticks_per_microsecond = get_ticks_per_second(&arguments.get_type(0)) / MICROSECONDS_PER_SECOND;
    // Ticks arrive mostly in time order, so nearly every row falls into the previous row's bucket.
    let (mut bucket, mut start_ticks, mut width_ticks) = (0, 0_i64, 0_u64);
    let find_bucket = |&value: &i64| {
        if value.wrapping_sub(start_ticks) as u64 >= width_ticks {
            let microseconds = if ticks_per_microsecond == 1 { value } else { value.div_euclid(1000) };
            bucket = microseconds.wrapping_sub(microseconds.wrapping_sub(phase).rem_euclid(width));
            let start = bucket.checked_mul(ticks_per_microsecond);
            start_ticks = start.unwrap_or_default();
            width_ticks = start.map_or(0, |_| width.saturating_mul(ticks_per_microsecond) as u64);
        }
        bucket
    };
    let mut buckets: Vec<i64> = ticks.values().iter().map(find_bucket).collect();
    if let DataType::Time64(_) = arguments.return_type {
        buckets.iter_mut().for_each(|bucket| *bucket = bucket.rem_euclid(MICROSECONDS_PER_DAY));
    }
    Ok(Arc::new(Int64Array::new(buckets.into(), ticks.nulls().cloned())))
}

/// Takes a microsecond timestamp, an interval that may differ between rows, and an origin in microseconds.
fn bucket_by_variable_width(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let width = get_width_microseconds(row.get_interval(1)).ok_or_else(|| {
            exec_datafusion_err!("a width of time_bucket that is not constant must be positive and have no months")
        })?;
        Ok(Some(row.get_integer(0) - (row.get_integer(0) - row.get_integer(2)).rem_euclid(width)))
    })
}

/// Takes a microsecond timestamp, a width in months and an origin in microseconds.
fn bucket_by_months(arguments: &Arguments) -> Result<ArrayRef> {
    let width = arguments.get_constant_integer(1)?;
    let origin = convert_ticks_to_datetime(arguments.get_constant_integer(2)?, MICROSECONDS_PER_SECOND)?;
    map_dates(arguments, |date| {
        let month = get_month_number(date);
        let start = get_month_start(month - (month - get_month_number(origin.date())).rem_euclid(width))?;
        Some(i64::from(start.to_epoch_days()) * MICROSECONDS_PER_DAY)
    })
}

/// Takes the year, month, day, hour, minute and fractional second.
fn make_timestamp(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_rows(|row| {
        let [year, month, day, hour, minute] = std::array::from_fn(|index| row.get_integer(index));
        let second = row.get_double(5);
        let combine_fields = || {
            let date = NaiveDate::from_ymd_opt(year.try_into().ok()?, month.try_into().ok()?, day.try_into().ok()?)?;
            let datetime = date.and_hms_opt(hour.try_into().ok()?, minute.try_into().ok()?, 0)?;
            let microseconds = (second * MICROSECONDS_PER_SECOND as f64).round() as i64;
            (0.0..=60.0).contains(&second).then(|| datetime.and_utc().timestamp_micros() + microseconds)
        };
        combine_fields().map(Some).ok_or_else(|| {
            exec_datafusion_err!("date or time {year}-{month}-{day} {hour}:{minute}:{second} is out of range")
        })
    })
}
