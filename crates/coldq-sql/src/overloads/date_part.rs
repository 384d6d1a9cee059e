//! Functions that take a date part: extraction, truncation, differences and buckets.

use coldq_functions::kernels::calendar::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_SECOND, get_width_microseconds};
use coldq_functions::kernels::date_part::DatePart;
use coldq_functions::types::{
    BIGINT, DATE, DOUBLE, INTERVAL, TIME, TIMESTAMP, UTC, create_zoned_type, get_ticks_per_second, is_zoned,
};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::{Result, ScalarValue, plan_err};

use super::conversion::{drop_nanoseconds, shift_to_local, shift_to_utc};
use super::{Arithmetic, Resolver, Typed, create_mismatch_error};

/// Monday 2000-01-03, from which buckets of a fixed width count.
const DEFAULT_ORIGIN_MICROSECONDS: i64 = 10_959 * MICROSECONDS_PER_DAY;

/// The parts that are also functions: `hour(ts)`.
const PART_FUNCTIONS: &[&str] = &[
    "century",
    "day",
    "dayofmonth",
    "dayofweek",
    "dayofyear",
    "decade",
    "epoch",
    "hour",
    "isodow",
    "isoyear",
    "microsecond",
    "millennium",
    "millisecond",
    "minute",
    "month",
    "nanosecond",
    "quarter",
    "second",
    "week",
    "weekday",
    "weekofyear",
    "year",
    "yearweek",
];

impl Resolver {
    pub(super) fn call_date_part_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let get_part = |part: &Typed| part.require_text("a date part");
        Ok(Some(match (name, arguments) {
            (_, [value]) if PART_FUNCTIONS.contains(&name) => self.extract_part(name, value)?,
            ("date_part" | "datepart", [parts, value]) if parts.data_type.is_nested() => {
                let extract_field = |name: String| self.extract_named_part(&name, value).map(|part| (name, part));
                let fields = parts.require_texts("the date parts")?.into_iter().map(extract_field);
                self.keep_if(value.expr.clone().is_not_null(), self.create_struct(fields.collect::<Result<_>>()?)?)?
            }
            ("date_part" | "datepart", [part, value]) => self.extract_named_part(&get_part(part)?, value)?,
            ("date_trunc" | "datetrunc", [part, value]) => self.truncate_time(&get_part(part)?, value)?,
            ("date_diff" | "datediff", [part, start, end]) => {
                self.count_parts("date_diff", &get_part(part)?, start, end)?
            }
            ("date_sub" | "datesub", [part, start, end]) => {
                self.count_parts("date_sub", &get_part(part)?, start, end)?
            }
            ("time_bucket", [width, time, alignment @ ..]) if alignment.len() <= 1 => {
                self.bucket_time(width, &self.coerce_to_temporal(time)?, alignment.first())?
            }
            _ => return Ok(None),
        }))
    }

    /// Accepts a date, timestamp, time or interval. An untyped literal is a timestamp.
    pub(super) fn coerce_to_temporal(&self, value: &Typed) -> Result<Typed> {
        let value = self.infer_timestamp(value)?;
        if value.data_type.is_temporal() { Ok(value) } else { self.coerce(&value, &TIMESTAMP) }
    }

    /// `date_part` and `extract` read the date of a `TIMESTAMP_NS` as it is, while `day(..)` rounds to microseconds.
    pub fn extract_named_part(&self, part_name: &str, value: &Typed) -> Result<Typed> {
        match DatePart::parse(part_name)?.is_time_of_day() {
            true => self.extract_part(part_name, value),
            false => self.extract_part(part_name, &drop_nanoseconds(&self.infer_timestamp(value)?)?),
        }
    }

    pub(super) fn extract_part(&self, part_name: &str, value: &Typed) -> Result<Typed> {
        let (part, value) = (DatePart::parse(part_name)?, self.coerce_to_temporal(value)?);
        let source = match &value.data_type {
            DataType::Interval(_) if part == DatePart::Epoch => return value.apply("interval_seconds", [], DOUBLE),
            _ if part == DatePart::Epoch => {
                let value =
                    if value.data_type == DATE { self.cast(&value, &TIMESTAMP)? } else { drop_nanoseconds(&value)? };
                if is_zoned(&value.data_type) {
                    return value.apply("instant_seconds", [], DOUBLE);
                }
                let ticks_per_second = Typed::from_value(get_ticks_per_second(&value.data_type));
                let finite = value.apply("finite_or_null", [], value.data_type.clone())?;
                return self.calculate(&finite.relabel(BIGINT)?, Arithmetic::Divide, &ticks_per_second);
            }
            DataType::Time64(_) if !part.is_time_of_day() => return Err(create_mismatch_error(part_name, &[value])),
            DataType::Timestamp(_, Some(_)) if part.is_time_of_day() && self.time_zone != UTC => {
                shift_to_local(&value, &Typed::from_text(self.time_zone))?
            }
            DataType::Timestamp(..) if part.is_time_of_day() => value,
            DataType::Interval(_) | DataType::Time64(_) => value,
            _ => self.get_local_microseconds(&value)?,
        };
        source.apply("date_part", [Typed::from_text(part_name.to_lowercase())], BIGINT)
    }

    fn truncate_time(&self, part_name: &str, value: &Typed) -> Result<Typed> {
        let (length, value) = (DatePart::parse(part_name)?.require_length()?, self.coerce_to_temporal(value)?);
        match value.data_type {
            DataType::Interval(_) => {
                let unit = Typed::from_value(ScalarValue::IntervalMonthDayNano(Some(length)));
                return value.apply("interval_truncate", [unit], INTERVAL);
            }
            DataType::Time64(_) => return Err(create_mismatch_error("date_trunc", &[value])),
            _ => {}
        }
        let width = get_width_microseconds(length).filter(|_| length.days <= 1);
        // Today's offsets are whole minutes, so shorter parts are the same in every zone.
        if let Some(width) = width
            && is_zoned(&value.data_type)
            && (self.time_zone == UTC || width <= 60 * MICROSECONDS_PER_SECOND)
        {
            return bucket_by_width(&value, width, 0);
        }
        let local = self.get_local_microseconds(&value)?;
        let truncated = match width {
            Some(width) => bucket_by_width(&local, width, 0)?,
            None => local.apply("date_trunc", [Typed::from_text(part_name.to_lowercase())], TIMESTAMP)?,
        };
        if is_zoned(&value.data_type) {
            shift_to_utc(&truncated, &Typed::from_text(self.time_zone))
        } else {
            Ok(truncated)
        }
    }

    /// `date_diff` counts the boundaries between two times, and `date_sub` the whole parts.
    fn count_parts(&self, kernel: &str, part_name: &str, start: &Typed, end: &Typed) -> Result<Typed> {
        let part = DatePart::parse(part_name)?;
        let common = self.find_common_type([start, end])?;
        if part == DatePart::IsoYear {
            let extract_year = |time| self.extract_part(part_name, &self.cast(time, &common)?);
            return match kernel {
                "date_diff" => self.calculate(&extract_year(end)?, Arithmetic::Subtract, &extract_year(start)?),
                _ => self.count_parts(kernel, "year", start, end),
            };
        }
        // Any other part without a length is refused before the query starts.
        part.require_length()?;
        let is_zoned_hour = is_zoned(&common) && part == DatePart::Hour && self.time_zone != UTC;
        if kernel == "date_diff" && is_zoned_hour {
            let truncate = |time| self.truncate_time(part_name, &self.cast(time, &common)?);
            return self.count_parts("date_sub", part_name, &truncate(start)?, &truncate(end)?);
        }
        let is_calendar_part = part == DatePart::Hour || !(part.is_time_of_day() || part == DatePart::Nanosecond);
        let mut times = [start.clone(), end.clone()];
        if kernel == "date_sub" && is_zoned(&common) && is_calendar_part {
            // DuckDB's calendar holds milliseconds. It rounds the start down, and the end towards 1970.
            let [start, end] = times.map(|time| drop_nanoseconds(&self.cast(&time, &common)?));
            let (start, end) = (start?, end?);
            let ticks = end.apply("finite_or_null", [], end.data_type.clone())?.relabel(BIGINT)?;
            let excess = self.calculate(&ticks, Arithmetic::Modulo, &Typed::from_value(1000_i64))?;
            let end = self.calculate(&ticks, Arithmetic::Subtract, &excess)?.relabel(end.data_type)?;
            let start = bucket_by_width(&start, 1000, 0)?;
            if part != DatePart::Hour && self.time_zone != UTC {
                let parameters = [end, Typed::from_text(self.time_zone), Typed::from_text(part_name.to_lowercase())];
                let start = start.apply("finite_or_null", [], start.data_type.clone())?;
                return start.apply("zoned_date_sub", parameters, BIGINT);
            }
            times = [start, end];
        }
        let [start, end] = &times;
        let prepare_time = |time: &Typed| {
            let time = self.coerce_to_temporal(&self.cast(time, &common)?)?;
            match &time.data_type {
                DataType::Interval(_) => Err(create_mismatch_error(kernel, &[time])),
                DataType::Time64(_) => Ok(time),
                DataType::Timestamp(..) if part == DatePart::Nanosecond => {
                    self.cast(&time, &create_zoned_type(TimeUnit::Nanosecond))
                }
                DataType::Timestamp(_, Some(_)) if part.is_time_of_day() => drop_nanoseconds(&time),
                _ => self.get_local_microseconds(&time),
            }
        };
        // DuckDB counts the months between instants from the start, and else from the earlier time.
        let counts_from_start = (kernel == "date_sub").then(|| Typed::from_value(i64::from(is_zoned(&common))));
        let arguments = [prepare_time(end)?]
            .into_iter()
            .chain(counts_from_start)
            .chain([Typed::from_text(part_name.to_lowercase())]);
        prepare_time(start)?.apply(kernel, arguments, BIGINT)
    }

    /// `alignment` is an offset, an origin or the name of a zone. Without a zone, instants are bucketed in UTC.
    fn bucket_time(&self, width: &Typed, time: &Typed, alignment: Option<&Typed>) -> Result<Typed> {
        let is_variable = alignment.into_iter().chain([width]).any(|value| value.expr.any_column_refs());
        if is_variable
            && matches!(time.data_type, DataType::Timestamp(..))
            && alignment.is_none_or(|origin| matches!(origin.data_type, DataType::Timestamp(..) | DataType::Date32))
        {
            let is_instant = alignment.into_iter().chain([time]).any(|value| is_zoned(&value.data_type));
            let data_type = if is_instant { create_zoned_type(TimeUnit::Microsecond) } else { TIMESTAMP };
            let convert = |value: &Typed| {
                if is_zoned(&value.data_type) { drop_nanoseconds(value) } else { self.cast(value, &data_type) }
            };
            let origin = alignment.map_or(Ok(Typed::from_value(DEFAULT_ORIGIN_MICROSECONDS)), convert)?;
            return convert(time)?.apply("variable_bucket", [self.coerce(width, &INTERVAL)?, origin], data_type);
        }
        let ScalarValue::IntervalMonthDayNano(Some(width)) =
            self.coerce(width, &INTERVAL)?.require_constant("the width of time_bucket")?
        else {
            return Typed::create_null(&time.data_type);
        };
        let Some(alignment) = alignment else {
            return self.bucket_from_origin(width, time, DEFAULT_ORIGIN_MICROSECONDS);
        };
        if alignment.data_type == INTERVAL {
            if let Some(offset) = self.get_fixed_nanoseconds(alignment, &TIMESTAMP).filter(|_| width.months == 0) {
                return self.bucket_from_origin(width, time, DEFAULT_ORIGIN_MICROSECONDS + offset / 1000);
            }
            if is_zoned(&time.data_type) {
                let (instant, width) =
                    (drop_nanoseconds(time)?, Typed::from_value(ScalarValue::IntervalMonthDayNano(Some(width))));
                return self
                    .bucket_time(&width, &instant.relabel(TIMESTAMP)?, Some(alignment))?
                    .relabel(instant.data_type);
            }
            let shifted = self.calculate(time, Arithmetic::Subtract, alignment)?;
            let bucket = self.bucket_from_origin(width, &shifted, DEFAULT_ORIGIN_MICROSECONDS)?;
            let bucket = self.calculate(&bucket, Arithmetic::Add, alignment)?;
            return if time.data_type == DATE { self.cast(&bucket, &DATE) } else { Ok(bucket) };
        }
        let get_microseconds =
            |origin: &Typed| self.require_integer(&origin.relabel(BIGINT)?, "the origin of time_bucket");
        let zoned_type = create_zoned_type(TimeUnit::Microsecond);
        if !alignment.data_type.is_string() {
            let is_instant = is_zoned(&time.data_type) || is_zoned(&alignment.data_type);
            let origin_type = if is_instant {
                zoned_type
            } else if time.data_type == TIME {
                TIME
            } else {
                TIMESTAMP
            };
            let is_widened = !is_zoned(&time.data_type) && (time.data_type != DATE || alignment.data_type != DATE);
            let time = if is_widened { self.cast(time, &origin_type)? } else { time.clone() };
            return self.bucket_from_origin(width, &time, get_microseconds(&self.cast(alignment, &origin_type)?)?);
        }
        let instant = if is_zoned(&time.data_type) { time.clone() } else { self.cast(time, &zoned_type)? };
        if width.months == 0 && width.days == 0 {
            let local_origin =
                Typed::from_value(ScalarValue::TimestampMicrosecond(Some(DEFAULT_ORIGIN_MICROSECONDS), None));
            return self.bucket_from_origin(
                width,
                &instant,
                get_microseconds(&shift_to_utc(&local_origin, alignment)?)?,
            );
        }
        let local = shift_to_local(&drop_nanoseconds(&instant)?, alignment)?;
        shift_to_utc(&self.bucket_from_origin(width, &local, DEFAULT_ORIGIN_MICROSECONDS)?, alignment)
    }

    fn bucket_from_origin(&self, width: IntervalMonthDayNano, time: &Typed, origin_microseconds: i64) -> Result<Typed> {
        let source = match &time.data_type {
            DataType::Timestamp(_, Some(_)) | DataType::Time64(TimeUnit::Microsecond) => time.clone(),
            DataType::Timestamp(..) | DataType::Date32 => self.cast(time, &TIMESTAMP)?,
            _ => return Err(create_mismatch_error("time_bucket", std::slice::from_ref(time))),
        };
        let bucket = match get_width_microseconds(width) {
            Some(width) => bucket_by_width(&source, width, origin_microseconds)?,
            None if width.months > 0 && width.days == 0 && width.nanoseconds == 0 => {
                let source = drop_nanoseconds(&source)?;
                let parameters = [i64::from(width.months), origin_microseconds].map(Typed::from_value);
                source.apply("month_bucket", parameters, source.data_type.clone())?
            }
            None => {
                return plan_err!("the width of time_bucket must be positive, and not mix months with shorter units");
            }
        };
        if time.data_type == DATE { self.cast(&bucket, &DATE) } else { Ok(bucket) }
    }
}

fn bucket_by_width(time: &Typed, width_microseconds: i64, origin_microseconds: i64) -> Result<Typed> {
    let result_type = match &time.data_type {
        DataType::Timestamp(_, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        other => other.clone(),
    };
    time.apply("time_bucket", [width_microseconds, origin_microseconds].map(Typed::from_value), result_type)
}
