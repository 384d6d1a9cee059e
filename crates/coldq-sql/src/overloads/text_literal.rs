//! Chooses the type of a string literal or text parameter where the default type would drop a part of its value.

use coldq_functions::types::{
    BIGINT, DATE, DOUBLE, HUGEINT, INTERVAL, MAX_DECIMAL_PRECISION, TIMESTAMP, TIMESTAMP_NS, UTC, create_decimal_type,
    create_zoned_type, is_integer, is_zoned,
};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue, plan_err};

use super::conversion::drop_nanoseconds;
use super::{Arithmetic, Resolver, Typed};

/// A zone that never has the offset of UTC.
const FIXED_OFFSET_ZONE: &str = "Etc/GMT-1";
/// A number with this many digits may be a date without separators, such as `240105` or `20240105`.
const MIN_COMPACT_DATE_DIGIT_COUNT: usize = 6;

fn get_literal_text(value: &Typed) -> Option<String> {
    value.is_text_literal().then(|| value.require_text("a literal").ok())?
}

impl Resolver {
    /// Returns the value of the numeric literal `text`, which may start with a minus sign.
    pub fn parse_number(&self, text: &str) -> Result<Typed> {
        let text = text.replace('_', "");
        let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
        let data_type = match text.split_once('.') {
            _ if text.contains(['e', 'E']) || digit_count > MAX_DECIMAL_PRECISION.into() => DOUBLE,
            Some((_, fraction)) => create_decimal_type(digit_count as u8, fraction.len() as u8),
            None if text.trim_start_matches('-').parse::<i32>().is_ok() => DataType::Int32,
            None if text.parse::<i64>().is_ok() => BIGINT,
            None => HUGEINT,
        };
        let number = self.cast(&Typed::from_text(text), &data_type)?;
        Ok(if data_type.is_integer() { number.into_adaptable() } else { number })
    }

    fn parse_numeric_text(&self, value: &Typed) -> Option<Typed> {
        self.parse_number(get_literal_text(value)?.trim()).ok()
    }

    /// Returns `value` as a number if it is a text literal with a nonzero fraction, and otherwise unchanged.
    pub(super) fn infer_fractional_number(&self, value: &Typed) -> Typed {
        let has_fraction = |number: &Typed| {
            let rounded = self.cast(number, &HUGEINT).and_then(|integer| self.cast(&integer, &number.data_type));
            rounded.is_ok_and(|rounded| rounded.expr != number.expr)
        };
        self.parse_numeric_text(value).filter(has_fraction).unwrap_or_else(|| value.clone())
    }

    /// Converts `operand` if it is a text literal that `other_type`, the type of the other operand, could round.
    pub(super) fn infer_numeric_operand(
        &self,
        operand: &Typed,
        operator: Arithmetic,
        other_type: &DataType,
    ) -> Result<Typed> {
        match operator {
            _ if !operand.is_text_literal() => Ok(operand.clone()),
            _ if is_integer(other_type) => Ok(self.infer_fractional_number(operand)),
            _ if !other_type.is_decimal() => Ok(operand.clone()),
            // DuckDB refuses this product, and computes the other operators in `DOUBLE`.
            Arithmetic::Multiply if let Some(number) = self.parse_numeric_text(operand) => Ok(number),
            _ => self.cast(operand, &DOUBLE),
        }
    }

    /// Converts a text literal to a timestamp that has a zone if the text has one, and nanoseconds if the text has any.
    /// Returns any other `value` unchanged.
    pub(super) fn infer_timestamp(&self, value: &Typed) -> Result<Typed> {
        if !value.is_text_literal() {
            return Ok(value.clone());
        }
        let text = get_literal_text(value).filter(|text| text.contains(':')).map(Typed::from_text);
        let parse_in_zone = |time_zone, data_type: &DataType| {
            let parsed = Self { time_zone, ..self.clone() }.cast(text.as_ref()?, data_type).ok()?;
            parsed.expr.as_literal().cloned()
        };
        let zoned_type = create_zoned_type(TimeUnit::Microsecond);
        let instant = parse_in_zone(UTC, &zoned_type);
        let has_zone = instant.is_some() && instant == parse_in_zone(FIXED_OFFSET_ZONE, &zoned_type);
        let has_nanoseconds = matches!(
            parse_in_zone(UTC, &TIMESTAMP_NS),
            Some(ScalarValue::TimestampNanosecond(Some(nanoseconds), _)) if nanoseconds % 1000 != 0
        );
        let unit = if has_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
        self.cast(value, &DataType::Timestamp(unit, has_zone.then(|| UTC.into())))
    }

    /// Converts the text literal `operand`, which is added to or subtracted from a value of `time_type`.
    pub(super) fn infer_temporal_operand(
        &self,
        operand: &Typed,
        operator: Arithmetic,
        time_type: &DataType,
    ) -> Result<Typed> {
        // As an interval, a number would count seconds.
        if *time_type == DATE
            && let Some(day_count) = self.parse_numeric_text(operand)
        {
            let text = get_literal_text(operand).unwrap_or_default();
            if text.bytes().take_while(|&byte| byte != b'.').filter(u8::is_ascii_digit).count()
                >= MIN_COMPACT_DATE_DIGIT_COUNT
            {
                return plan_err!(
                    "'{text}' may be a date or a number of days; write a date as 'YYYY-MM-DD', or cast the days to INTEGER"
                );
            }
            return Ok(day_count);
        }
        let interval = self.cast(operand, &INTERVAL);
        if interval.is_ok() || operator == Arithmetic::Add || !matches!(*time_type, DataType::Timestamp(..) | DATE) {
            return interval;
        }
        if is_zoned(time_type) {
            return self.cast(operand, time_type);
        }
        let time = self.infer_timestamp(operand)?;
        if is_zoned(&time.data_type) {
            return drop_nanoseconds(&time);
        }
        let date = self.cast(&time, &DATE)?;
        let is_date = *time_type == DATE && self.cast(&date, &TIMESTAMP)?.expr == time.expr;
        Ok(if is_date { date } else { time })
    }
}
