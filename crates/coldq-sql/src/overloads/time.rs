//! Functions that construct, convert and format dates, timestamps and intervals.

use coldq_functions::kernels::calendar::{MICROSECONDS_PER_SECOND, NANOSECONDS_PER_SECOND};
use coldq_functions::kernels::date_part::DatePart;
use coldq_functions::types::{
    BIGINT, DATE, DOUBLE, HUGEINT, INTERVAL, TIME, TIMESTAMP, TIMESTAMP_NS, UTC, VARCHAR, create_zoned_type,
    get_ticks_per_second, is_integer, is_zoned,
};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue, plan_err};

use super::conversion::{drop_nanoseconds, shift_to_local, shift_to_utc};
use super::{Arithmetic, Resolver, Typed};

impl Resolver {
    pub(super) fn call_time_function(&self, name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
        let session_zone = Typed::from_text(self.time_zone);
        let get_now = || match self.now_microseconds {
            None => plan_err!("a materialized view cannot depend on the current time, which `{name}` reads"),
            now => Ok(Typed::from_value(ScalarValue::TimestampMicrosecond(now, Some(UTC.into())))),
        };
        let zoned_type = create_zoned_type(TimeUnit::Microsecond);
        let make_timestamp = |fields: &[Typed]| {
            let cast_field = |(index, field)| self.coerce(field, if index == 5 { &DOUBLE } else { &BIGINT });
            let fields = fields.iter().enumerate().map(cast_field).collect::<Result<Vec<_>>>()?;
            Typed::call_kernel("make_timestamp", fields, TIMESTAMP)
        };
        Ok(Some(match (name, arguments) {
            ("now" | "current_timestamp" | "get_current_timestamp" | "transaction_timestamp", []) => get_now()?,
            ("today" | "current_date", []) => self.cast(&get_now()?, &DATE)?,
            ("localtimestamp" | "current_localtimestamp", []) => self.cast(&get_now()?, &TIMESTAMP)?,
            ("localtime" | "current_localtime", []) => self.cast(&get_now()?, &TIME)?,
            ("ago", [interval]) => {
                self.calculate(&get_now()?, Arithmetic::Subtract, &self.coerce(interval, &INTERVAL)?)?
            }
            ("date", [value]) => self.cast(value, &DATE)?,
            ("date_add", [time, interval]) => self.calculate(time, Arithmetic::Add, interval)?,
            ("timezone", [zone, time]) => self.convert_time_zone(time, zone)?,
            ("epoch_ms" | "make_timestamp_ms", [milliseconds]) if is_integer(&milliseconds.data_type) => {
                let milliseconds = self.cast(milliseconds, &BIGINT)?;
                self.calculate(&milliseconds, Arithmetic::Multiply, &Typed::from_value(1000))?.relabel(TIMESTAMP)?
            }
            ("make_timestamp_ms", [milliseconds]) if milliseconds.data_type.is_null() => {
                self.cast(milliseconds, &TIMESTAMP)?
            }
            ("epoch_ms", [time]) => self.count_since_epoch(time, 1000)?,
            ("epoch_us", [time]) => self.count_since_epoch(time, MICROSECONDS_PER_SECOND)?,
            ("epoch_ns", [time]) => self.count_since_epoch(time, NANOSECONDS_PER_SECOND)?,
            ("to_timestamp", [seconds]) => {
                let factor = Typed::from_value(MICROSECONDS_PER_SECOND);
                let microseconds = self.calculate(&self.coerce_to_double(seconds)?, Arithmetic::Multiply, &factor)?;
                self.cast(&microseconds, &BIGINT)?.relabel(zoned_type)?
            }
            ("make_timestamp", [microseconds]) => self.coerce_to_integer(microseconds)?.relabel(TIMESTAMP)?,
            ("make_timestamptz", [microseconds]) => self.coerce_to_integer(microseconds)?.relabel(zoned_type)?,
            ("make_timestamp_ns", [nanoseconds]) => self.coerce_to_integer(nanoseconds)?.relabel(TIMESTAMP_NS)?,
            ("make_timestamp", [_, _, _, _, _, _]) => make_timestamp(arguments)?,
            ("make_timestamptz", [_, _, _, _, _, _]) => shift_to_utc(&make_timestamp(arguments)?, &session_zone)?,
            ("make_timestamptz", [fields @ .., zone]) if fields.len() == 6 => {
                shift_to_utc(&make_timestamp(fields)?, &self.coerce_to_text(zone)?)?
            }
            ("make_date", [days]) => self.coerce(days, &DataType::Int32)?.relabel(DATE)?,
            ("make_date", [_, _, _]) => {
                self.cast(&make_timestamp(&[arguments, &[0, 0, 0].map(Typed::from_value)].concat())?, &DATE)?
            }
            ("make_time", [_, _, _]) => {
                self.cast(&make_timestamp(&[&[1970, 1, 1].map(Typed::from_value), arguments].concat())?, &TIME)?
            }
            ("last_day", [time]) => {
                self.cast(&self.get_local_microseconds(time)?.apply("last_day", [], TIMESTAMP)?, &DATE)?
            }
            ("days_in_month", [_]) => self.extract_part("day", &self.call_function("last_day", arguments)?)?,
            ("dayname" | "monthname", [time]) => {
                let time = self.get_local_microseconds(time)?.apply("finite_or_null", [], TIMESTAMP)?;
                self.format_time(&time, &Typed::from_text(if name == "dayname" { "%A" } else { "%B" }))?
            }
            ("age", [end, start]) => {
                let convert_time = |time: &Typed, other: &Typed| match time.is_text_literal() {
                    true if is_zoned(&other.data_type) => self.get_local_microseconds(&self.cast(time, &zoned_type)?),
                    true if other.data_type.is_temporal() => self.cast(time, &TIMESTAMP),
                    _ => self.get_local_microseconds(time),
                };
                convert_time(end, start)?.apply("age", [convert_time(start, end)?], INTERVAL)?
            }
            ("age", [start]) => {
                self.call_function("age", &[self.cast(&get_now()?, &DATE)?, self.infer_timestamp(start)?])?
            }
            ("#infer_timestamp", [time]) => self.infer_timestamp(time)?,
            ("strftime", [format, time]) if time.data_type.is_temporal() => self.format_time(time, format)?,
            ("strftime", [time, format]) => self.format_time(time, format)?,
            ("strptime" | "try_strptime", [text, formats]) if formats.data_type.is_nested() => {
                let formats = formats.require_texts("the formats of strptime")?;
                let parse_text = |(index, format): (usize, &String)| {
                    let name = if index + 1 == formats.len() { name } else { "try_strptime" };
                    self.call_function(name, &[text.clone(), Typed::from_text(format)])
                };
                self.coalesce(&formats.iter().enumerate().map(parse_text).collect::<Result<Vec<_>>>()?)?
            }
            ("current_setting", [setting]) if setting.require_text("a setting")?.eq_ignore_ascii_case("timezone") => {
                session_zone
            }
            ("strptime" | "try_strptime", [text, format]) => {
                let format = format.require_text("the format of strptime")?;
                let unit = if format.contains("%n") { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
                let result_type =
                    DataType::Timestamp(unit, (format.contains("%z") || format.contains("%Z")).then(|| UTC.into()));
                self.coerce_to_text(text)?.apply(name, [Typed::from_text(format)], result_type)?
            }
            (_, [count]) if name.starts_with("to_") && name.ends_with(['s', 'a']) => {
                match DatePart::parse(&name[3..]) {
                    Ok(unit) => self.create_interval(count, unit)?,
                    Err(_) => return Ok(None),
                }
            }
            _ => return Ok(None),
        }))
    }

    /// `time AT TIME ZONE zone`.
    pub fn convert_time_zone(&self, time: &Typed, zone: &Typed) -> Result<Typed> {
        let (time, zone) = (&self.infer_timestamp(time)?, self.coerce_to_text(zone)?);
        match &time.data_type {
            DataType::Timestamp(_, Some(_)) => shift_to_local(time, &zone),
            DataType::Timestamp(_, None) => shift_to_utc(time, &zone),
            _ => shift_to_utc(&self.coerce(time, &TIMESTAMP)?, &zone),
        }
    }

    /// `INTERVAL (count) unit`. Only seconds and milliseconds keep the fraction of `count`.
    pub fn create_interval(&self, count: &Typed, unit: DatePart) -> Result<Typed> {
        let length = Typed::from_value(ScalarValue::IntervalMonthDayNano(Some(unit.require_length()?)));
        if count.data_type.is_integer() {
            return self.calculate(&length, Arithmetic::Multiply, count);
        }
        let count = self.cast(count, &DOUBLE)?;
        let count = match unit {
            DatePart::Second | DatePart::Millisecond => count,
            _ => self.cast(&self.call_function("trunc", &[count])?, &BIGINT)?,
        };
        self.calculate(&length, Arithmetic::Multiply, &count)
    }

    fn count_since_epoch(&self, time: &Typed, units_per_second: i64) -> Result<Typed> {
        let time = self.coerce_to_temporal(time)?;
        let scale_by = |value: &Typed, operator, factor: i64| match factor {
            1 => Ok(value.clone()),
            _ => self.calculate(value, operator, &Typed::from_value(factor)),
        };
        if time.data_type == INTERVAL {
            let nanoseconds = self.cast(&time.apply("interval_nanoseconds", [], HUGEINT)?, &BIGINT)?;
            return scale_by(&nanoseconds, Arithmetic::IntegerDivide, NANOSECONDS_PER_SECOND / units_per_second);
        }
        let time = if time.data_type == DATE { self.cast(&time, &TIMESTAMP)? } else { time };
        let time = if units_per_second < NANOSECONDS_PER_SECOND { drop_nanoseconds(&time)? } else { time };
        let (ticks, ticks_per_second) = (time.read_ticks()?, get_ticks_per_second(&time.data_type));
        if units_per_second >= ticks_per_second {
            return scale_by(&ticks, Arithmetic::Multiply, units_per_second / ticks_per_second);
        }
        // DuckDB rounds a timestamp to milliseconds, and truncates a time.
        let is_rounded = matches!(time.data_type, DataType::Timestamp(..));
        let ticks = if is_rounded { ticks.apply("round", [Typed::from_value(-3_i64)], BIGINT)? } else { ticks };
        scale_by(&ticks, Arithmetic::IntegerDivide, ticks_per_second / units_per_second)
    }

    fn format_time(&self, time: &Typed, format: &Typed) -> Result<Typed> {
        let time = &self.infer_timestamp(time)?;
        let is_timestamp = matches!(time.data_type, DataType::Timestamp(..));
        let time = if is_timestamp { time.clone() } else { self.coerce(time, &TIMESTAMP)? };
        let zone = self.get_calendar_zone(&time.data_type);
        let parameters = [Typed::from_text(format.require_text("the format of strftime")?), zone];
        // Formatting one value reveals an invalid format before the query starts.
        Typed::from_value(ScalarValue::new_zero(&time.data_type)?).apply("strftime", parameters.clone(), VARCHAR)?;
        time.apply("strftime", parameters, VARCHAR)
    }
}
