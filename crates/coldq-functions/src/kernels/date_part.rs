//! Date parts: extraction, truncation and differences. Timestamps arrive as local microseconds.

use std::sync::Arc;

use chrono::{Datelike, NaiveDate, Weekday};
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::compute::{max, min};
use datafusion::arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::common::{Result, exec_datafusion_err, plan_err};

use super::calendar::{
    MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND, NANOSECONDS_PER_SECOND, Zone, add_months, convert_days_to_date,
    create_range_error, get_month_number, get_month_start,
};
use super::divisor::Divisor;
use super::timestamp::add_interval;
use super::{Arguments, Evaluate};
use crate::types::get_ticks_per_second;

/// The last argument of each is the name of the part.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("date_part", extract_part),
    ("date_trunc", truncate),
    ("date_diff", count_boundaries),
    ("date_sub", count_whole),
    ("zoned_date_sub", count_whole_in_zone),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DatePart {
    Millennium,
    Century,
    Decade,
    Year,
    Quarter,
    Month,
    Week,
    Day,
    Hour,
    Minute,
    Second,
    Millisecond,
    Microsecond,
    Nanosecond,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    YearWeek,
    Epoch,
}

impl DatePart {
    pub fn parse(name: &str) -> Result<Self> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "millennium" | "millennia" | "millenniums" | "millenium" | "mil" | "mils" => Self::Millennium,
            "century" | "centuries" | "cent" | "c" => Self::Century,
            "decade" | "decades" | "dec" | "decs" => Self::Decade,
            "year" | "years" | "yr" | "yrs" | "y" => Self::Year,
            "quarter" | "quarters" => Self::Quarter,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "week" | "weeks" | "w" | "weekofyear" => Self::Week,
            "day" | "days" | "d" | "dayofmonth" => Self::Day,
            "hour" | "hours" | "hr" | "hrs" | "h" => Self::Hour,
            "minute" | "minutes" | "min" | "mins" | "m" => Self::Minute,
            "second" | "seconds" | "sec" | "secs" | "s" => Self::Second,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" | "msecond" | "mseconds" => Self::Millisecond,
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" | "usecond" | "useconds" => Self::Microsecond,
            "nanosecond" | "nanoseconds" | "ns" => Self::Nanosecond,
            "dow" | "dayofweek" | "weekday" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" | "dayofyear" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "yearweek" => Self::YearWeek,
            "epoch" => Self::Epoch,
            _ => return plan_err!("date part '{name}' is not supported"),
        })
    }

    /// Returns the duration of a part that is a unit of time.
    pub fn get_length(self) -> Option<IntervalMonthDayNano> {
        let (months, days, nanoseconds) = match self {
            Self::Millennium => (12_000, 0, 0),
            Self::Century => (1200, 0, 0),
            Self::Decade => (120, 0, 0),
            Self::Year => (12, 0, 0),
            Self::Quarter => (3, 0, 0),
            Self::Month => (1, 0, 0),
            Self::Week => (0, 7, 0),
            Self::Day => (0, 1, 0),
            Self::Hour => (0, 0, 3600 * NANOSECONDS_PER_SECOND),
            Self::Minute => (0, 0, 60 * NANOSECONDS_PER_SECOND),
            Self::Second => (0, 0, NANOSECONDS_PER_SECOND),
            Self::Millisecond => (0, 0, 1_000_000),
            Self::Microsecond => (0, 0, 1000),
            Self::Nanosecond => (0, 0, 1),
            _ => return None,
        };
        Some(IntervalMonthDayNano::new(months, days, nanoseconds))
    }

    pub fn require_length(self) -> Result<IntervalMonthDayNano> {
        self.get_length().ok_or_else(|| exec_datafusion_err!("date part {self:?} is not a unit of time"))
    }

    /// Whether the part is shorter than a day.
    pub fn is_time_of_day(self) -> bool {
        self.get_length().is_some_and(|length| length.nanoseconds != 0)
    }

    fn extract_from_date(self, date: NaiveDate) -> i64 {
        let year = date.year();
        let count_periods = |years: i32| if year > 0 { (year - 1) / years + 1 } else { year / years - 1 };
        i64::from(match self {
            Self::Millennium => count_periods(1000),
            Self::Century => count_periods(100),
            Self::Decade => year / 10,
            Self::Year => year,
            Self::Quarter => date.quarter() as i32,
            Self::Month => date.month() as i32,
            Self::Week => date.iso_week().week() as i32,
            Self::DayOfWeek => date.weekday().num_days_from_sunday() as i32,
            Self::IsoDayOfWeek => date.weekday().number_from_monday() as i32,
            Self::DayOfYear => date.ordinal() as i32,
            Self::IsoYear => date.iso_week().year(),
            Self::YearWeek => date.iso_week().year() * 100 + date.iso_week().week() as i32,
            _ => date.day() as i32,
        })
    }

    /// Parts below a minute include the seconds, as in PostgreSQL.
    #[inline]
    fn extract_from_time(self, nanoseconds: i64) -> i64 {
        const NANOSECONDS_PER_MINUTE: i64 = 60 * NANOSECONDS_PER_SECOND;
        match self {
            Self::Hour => nanoseconds / (60 * NANOSECONDS_PER_MINUTE),
            Self::Minute => nanoseconds / NANOSECONDS_PER_MINUTE % 60,
            Self::Second => nanoseconds % NANOSECONDS_PER_MINUTE / NANOSECONDS_PER_SECOND,
            Self::Millisecond => nanoseconds % NANOSECONDS_PER_MINUTE / 1_000_000,
            Self::Microsecond => nanoseconds % NANOSECONDS_PER_MINUTE / 1000,
            _ => nanoseconds % NANOSECONDS_PER_MINUTE,
        }
    }

    fn extract_from_interval(self, interval: IntervalMonthDayNano) -> Result<i64> {
        let months = i64::from(interval.months);
        Ok(match self {
            Self::Quarter => months % 12 / 3 + 1,
            Self::Month => months % 12,
            Self::Day => interval.days.into(),
            _ if self.is_time_of_day() => self.extract_from_time(interval.nanoseconds),
            _ => match self.require_length()?.months {
                0 => return plan_err!("date part {self:?} of an interval is not supported"),
                part_months => months / i64::from(part_months),
            },
        })
    }
}

fn get_part(arguments: &Arguments) -> Result<DatePart> {
    DatePart::parse(arguments.get_constant_string(arguments.get_count() - 1)?)
}

/// Applies a function of the date to microsecond timestamps.
pub(super) fn map_dates(arguments: &Arguments, function: impl Fn(NaiveDate) -> Option<i64>) -> Result<ArrayRef> {
    let days =
        arguments.get_primitive::<Int64Type>(0)?.unary::<_, Int64Type>(|ticks| ticks.div_euclid(MICROSECONDS_PER_DAY));
    let map_day = |day| convert_days_to_date(day).and_then(&function);
    if let Some((first, last)) = min(&days).zip(max(&days)).filter(|(first, last)| last - first < days.len() as i64)
        && let Some(results) = (first..=last).map(map_day).collect::<Option<Vec<i64>>>()
    {
        return Ok(Arc::new(days.unary::<_, Int64Type>(|day| results[(day.clamp(first, last) - first) as usize])));
    }
    // Neighboring rows usually share their date.
    let previous = std::cell::Cell::new(None);
    let results = days.try_unary::<_, Int64Type, _>(|days| match previous.get() {
        Some((previous_days, result)) if previous_days == days => Ok(result),
        _ => {
            let result = map_day(days).ok_or_else(create_range_error)?;
            previous.set(Some((days, result)));
            Result::<_>::Ok(result)
        }
    });
    Ok(Arc::new(results?))
}

fn extract_part(arguments: &Arguments) -> Result<ArrayRef> {
    let (part, data_type) = (get_part(arguments)?, arguments.get_type(0));
    if let DataType::Interval(_) = data_type {
        let intervals = arguments.get_primitive::<IntervalMonthDayNanoType>(0)?;
        return Ok(Arc::new(intervals.try_unary::<_, Int64Type, _>(|interval| part.extract_from_interval(interval))?));
    }
    if !part.is_time_of_day() {
        return map_dates(arguments, |date| Some(part.extract_from_date(date)));
    }
    let ticks = arguments.get_primitive::<Int64Type>(0)?;
    Ok(Arc::new(match get_ticks_per_second(&data_type) {
        // A time may be 24:00:00.
        ticks_per_second if matches!(data_type, DataType::Time64(_)) => {
            let nanoseconds_per_tick = NANOSECONDS_PER_SECOND / ticks_per_second;
            ticks.unary(|ticks| part.extract_from_time(ticks.wrapping_mul(nanoseconds_per_tick)))
        }
        NANOSECONDS_PER_SECOND => {
            ticks.unary::<_, Int64Type>(|ticks| part.extract_from_time(ticks.rem_euclid(MICROSECONDS_PER_DAY * 1000)))
        }
        _ => ticks.unary(|ticks| part.extract_from_time(ticks.rem_euclid(MICROSECONDS_PER_DAY) * 1000)),
    }))
}

/// Truncates to a week or a longer part. The binder turns shorter parts into `time_bucket`.
fn truncate(arguments: &Arguments) -> Result<ArrayRef> {
    let months = i64::from(get_part(arguments)?.require_length()?.months);
    map_dates(arguments, |date| {
        let start = match months {
            0 => date.week(Weekday::Mon).checked_first_day()?,
            _ => get_month_start(get_month_number(date).div_euclid(months) * months)?,
        };
        Some(i64::from(start.to_epoch_days()) * MICROSECONDS_PER_DAY)
    })
}

fn get_month_of_timestamp(microseconds: i64) -> Result<i64> {
    convert_days_to_date(microseconds.div_euclid(MICROSECONDS_PER_DAY))
        .map(get_month_number)
        .ok_or_else(create_range_error)
}

/// Returns the length of a week or a shorter part in ticks of `data_type`.
fn get_length_in_ticks(length: IntervalMonthDayNano, data_type: &DataType) -> i64 {
    let nanoseconds = i64::from(length.days) * MICROSECONDS_PER_DAY * 1000 + length.nanoseconds;
    (nanoseconds / (NANOSECONDS_PER_SECOND / get_ticks_per_second(data_type))).max(1)
}

fn count_boundaries(arguments: &Arguments) -> Result<ArrayRef> {
    let length = get_part(arguments)?.require_length()?;
    let months = i64::from(length.months);
    if months != 0 {
        return arguments.map_rows(|row| {
            let get_period = |index| get_month_of_timestamp(row.get_integer(index)).map(|month| month / months);
            Ok(Some(get_period(1)? - get_period(0)?))
        });
    }
    // Weeks are counted as whole multiples of 7 day boundaries.
    let days_per_part = i64::from(length.days.max(1));
    let ticks = get_length_in_ticks(length, &arguments.get_type(0)) / days_per_part;
    let divisor = Divisor::try_new(ticks);
    let count_periods = |time| divisor.map_or(time, |divisor| divisor.divide_flooring(time));
    arguments.map_binary::<Int64Type, Int64Type, Int64Type>(
        |start, end| {
            let (count, is_overflow) = count_periods(end).overflowing_sub(count_periods(start));
            (if days_per_part == 1 { count } else { count / days_per_part }, is_overflow)
        },
        |_, _| create_range_error(),
    )
}

/// Adds months to the earlier time, or to the start if the third argument is 1. That differs at the ends of months.
fn count_whole(arguments: &Arguments) -> Result<ArrayRef> {
    let counts_from_start = arguments.get_constant_integer(2)? != 0;
    let length = get_part(arguments)?.require_length()?;
    let ticks = get_length_in_ticks(length, &arguments.get_type(0));
    arguments.map_rows(|row| {
        let (start, end) = (row.get_integer(0), row.get_integer(1));
        if length.months == 0 {
            return Ok(Some(end.checked_sub(start).ok_or_else(create_range_error)? / ticks));
        }
        let is_swapped = start > end && !counts_from_start;
        let (origin, limit) = if is_swapped { (end, start) } else { (start, end) };
        let month_count = get_month_of_timestamp(limit)? - get_month_of_timestamp(origin)?;
        let days = add_months(origin.div_euclid(MICROSECONDS_PER_DAY), month_count as i32);
        let anniversary =
            days.ok_or_else(create_range_error)? * MICROSECONDS_PER_DAY + origin.rem_euclid(MICROSECONDS_PER_DAY);
        let excess = if origin <= limit { i64::from(anniversary > limit) } else { -i64::from(anniversary < limit) };
        Ok(Some((month_count - excess) / i64::from(length.months) * if is_swapped { -1 } else { 1 }))
    })
}

/// Takes two finite instants and a zone. Counts the days or months that can be added to the start without passing the end.
fn count_whole_in_zone(arguments: &Arguments) -> Result<ArrayRef> {
    let (zone, length) = (Zone::parse(arguments.get_constant_string(2)?)?, get_part(arguments)?.require_length()?);
    let unit = IntervalMonthDayNano::new(length.months.signum(), length.days.signum(), 0);
    arguments.map_rows(|row| {
        let (start, end) = (row.get_integer(0), row.get_integer(1));
        let estimate = match length.months {
            0 => end.abs_diff(start) / MICROSECONDS_PER_DAY as u64,
            _ => get_month_of_timestamp(end)?.abs_diff(get_month_of_timestamp(start)?),
        };
        let direction = end.cmp(&start);
        // The estimate ignores the zone, and may be too low by one unit.
        for count in (1..=estimate as i32 + 1).rev().map(|count| count * direction as i32) {
            let interval = IntervalMonthDayNano::new(unit.months * count, unit.days * count, 0);
            let sum = add_interval(start, interval, MICROSECONDS_PER_SECOND, &zone).ok_or_else(create_range_error)?;
            if sum == end || end.cmp(&sum) == direction {
                return Ok(Some(i64::from(count / length.months.max(length.days))));
            }
        }
        Ok(Some(0_i64))
    })
}
