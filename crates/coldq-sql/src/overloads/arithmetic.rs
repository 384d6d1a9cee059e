//! The arithmetic operators on numbers, dates, timestamps and intervals.

use coldq_functions::kernels::calendar::{MICROSECONDS_PER_DAY, NANOSECONDS_PER_DAY};
use coldq_functions::types::{
    BIGINT, DATE, DOUBLE, INTERVAL, MAX_DECIMAL_PRECISION, MAX_NARROW_PRECISION, TIMESTAMP, UTC, create_decimal_type,
    create_zoned_type, get_decimal_shape, is_integer, is_zoned,
};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue};

use super::{Resolver, Typed, create_mismatch_error};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    IntegerDivide,
    Modulo,
}

impl Arithmetic {
    fn get_kernel_name(self) -> &'static str {
        match self {
            Self::Add => "add",
            Self::Subtract => "subtract",
            Self::Multiply => "multiply",
            Self::Divide => "divide",
            Self::IntegerDivide => "integer_divide",
            Self::Modulo => "modulo",
        }
    }
}

fn is_number_like(value: &Typed) -> bool {
    value.data_type.is_numeric() || value.data_type == DataType::Null || value.is_text_literal()
}

fn is_finite_constant(date: &Typed) -> bool {
    matches!(date.expr.as_literal(), Some(ScalarValue::Date32(Some(days))) if days.unsigned_abs() < i32::MAX as u32)
}

impl Resolver {
    pub fn calculate(&self, left: &Typed, operator: Arithmetic, right: &Typed) -> Result<Typed> {
        let result = match is_number_like(left) && is_number_like(right) {
            true => self.calculate_numbers(left, operator, right)?,
            false => self.calculate_times(left, operator, right)?,
        };
        let result =
            result.ok_or_else(|| create_mismatch_error(operator.get_kernel_name(), &[left.clone(), right.clone()]))?;
        // As in DuckDB, the other operand of a constant NULL is not evaluated, and so cannot fail.
        let is_null = left.is_constant_null() || right.is_constant_null();
        if is_null { Typed::create_null(&result.data_type) } else { Ok(result) }
    }

    pub fn negate(&self, value: &Typed) -> Result<Typed> {
        match &value.data_type {
            DataType::Interval(_) | DataType::Float32 | DataType::Float64 => {
                self.calculate(value, Arithmetic::Multiply, &Typed::from_value(-1_i32))
            }
            _ if value.is_adaptable && value.data_type.is_integer() => {
                self.negate(&Typed { is_adaptable: false, ..value.clone() }).map(Typed::into_adaptable)
            }
            data_type if data_type.is_numeric() => Typed::from_value(ScalarValue::new_zero(data_type)?).apply(
                "subtract",
                [value.clone()],
                data_type.clone(),
            ),
            DataType::Null => self.cast(value, &BIGINT),
            _ => Err(create_mismatch_error("negate", std::slice::from_ref(value))),
        }
    }

    /// Applies one of the `bitwise_*` and `shift_*` kernels.
    pub fn calculate_bits(&self, kernel: &str, left: &Typed, right: &Typed) -> Result<Typed> {
        let operands = self.unify(&[left.clone(), right.clone()])?;
        let data_type = operands[0].data_type.clone();
        if data_type == DataType::Null {
            return Typed::create_null_result(&operands, &BIGINT);
        }
        if !is_integer(&data_type) {
            return Err(create_mismatch_error(kernel, &operands));
        }
        Typed::call_kernel(kernel, operands, data_type)
    }

    fn calculate_numbers(&self, left: &Typed, operator: Arithmetic, right: &Typed) -> Result<Option<Typed>> {
        let (left, right) = (
            &self.infer_numeric_operand(left, operator, &right.data_type)?,
            &self.infer_numeric_operand(right, operator, &left.data_type)?,
        );
        let mut common = match self.find_comparison_type([left, right])? {
            DataType::Null => BIGINT,
            common if common.is_numeric() => common,
            _ => return Ok(None),
        };
        let is_decimal = common.is_decimal() && !is_integer(&common);
        match operator {
            Arithmetic::Divide if !common.is_floating() => common = DOUBLE,
            Arithmetic::IntegerDivide if is_decimal => common = DOUBLE,
            _ if is_decimal => return self.calculate_decimals(left, operator, right, &common),
            _ => {}
        }
        let right = self.cast(right, &common)?;
        let is_positive =
            matches!(right.expr.as_literal(), Some(ScalarValue::Int32(Some(1..)) | ScalarValue::Int64(Some(1..))));
        let is_monotonic = operator == Arithmetic::IntegerDivide && is_positive;
        let kernel = if is_monotonic { "monotonic_divide" } else { operator.get_kernel_name() };
        self.cast(left, &common)?.apply(kernel, [right], common).map(Some)
    }

    fn calculate_decimals(
        &self,
        left: &Typed,
        operator: Arithmetic,
        right: &Typed,
        common: &DataType,
    ) -> Result<Option<Typed>> {
        let get_shape = |operand: &Typed| {
            get_decimal_shape(&operand.data_type).or(get_decimal_shape(common)).expect("`common` is a decimal")
        };
        let ((left_precision, left_scale), (right_precision, right_scale)) = (get_shape(left), get_shape(right));
        let max_scale = left_scale.max(right_scale);
        let common_precision = (left_precision - left_scale).max(right_precision - right_scale) + max_scale;
        let (precision, scale) = match operator {
            Arithmetic::Multiply => {
                let (precision, scale) = (left_precision + right_precision, left_scale + right_scale);
                // DuckDB keeps a product of 64-bit decimals in 64 bits, and checks it for overflow.
                let stays_narrow =
                    left_precision.max(right_precision) <= MAX_NARROW_PRECISION && scale < MAX_NARROW_PRECISION;
                (if stays_narrow { precision.min(MAX_NARROW_PRECISION) } else { precision }, scale)
            }
            Arithmetic::Modulo if common_precision > MAX_DECIMAL_PRECISION => {
                return self.calculate_numbers(&self.cast(left, &DOUBLE)?, operator, right);
            }
            Arithmetic::Modulo => (common_precision, max_scale),
            _ => (common_precision + 1, max_scale),
        };
        if scale > MAX_DECIMAL_PRECISION {
            return Ok(None);
        }
        let cast_operand = |operand: &Typed| {
            let (own_precision, own_scale) = get_shape(operand);
            let operand_scale = if operator == Arithmetic::Multiply { own_scale } else { scale };
            if operand.data_type.is_decimal() && operand_scale == own_scale {
                return Ok(operand.clone());
            }
            self.cast(operand, &create_decimal_type(own_precision - own_scale + operand_scale, operand_scale))
        };
        let result_type = create_decimal_type(precision, scale);
        cast_operand(left)?.apply(operator.get_kernel_name(), [cast_operand(right)?], result_type).map(Some)
    }

    fn calculate_times(&self, left: &Typed, operator: Arithmetic, right: &Typed) -> Result<Option<Typed>> {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        use DataType::{Date32, Interval, Null, Time64, Timestamp};
        Ok(Some(match (&left.data_type, operator, &right.data_type) {
            (Null, _, other) | (other, _, Null) => Typed::create_null(other)?,
            (_, Add | Subtract, _) if right.is_text_literal() => {
                let right = self.infer_temporal_operand(right, operator, &left.data_type)?;
                return self.calculate_times(left, operator, &right);
            }
            (Date32, Add | Subtract, days) if days.is_integer() => {
                let days = self.cast(right, &DataType::Int32)?;
                left.apply("add_days", [if operator == Add { days } else { self.negate(&days)? }], DATE)?
            }
            // One kernel must see both dates, because an infinite one does not fail beside a NULL.
            (Date32, Subtract, Date32) if !is_finite_constant(left) && !is_finite_constant(right) => {
                left.apply("subtract_dates", [right.clone()], BIGINT)?
            }
            (Date32, Subtract, Date32) => {
                let get_days = |date: &Typed| self.cast(&date.read_ticks()?, &BIGINT);
                self.calculate(&get_days(left)?, Subtract, &get_days(right)?)?
            }
            (Date32, Add, Time64(TimeUnit::Microsecond)) => {
                let finite_date = left.apply("finite_or_null", [], DATE)?;
                let days = self.cast(&finite_date.read_ticks()?, &BIGINT)?;
                let midnight = self.calculate(&days, Multiply, &Typed::from_value(MICROSECONDS_PER_DAY))?;
                // A zoned time is read in UTC, so its sum has the ticks of the instant.
                let (time, is_zoned) = self.added_times.mark_operand(right)?;
                let sum_type = if is_zoned { create_zoned_type(TimeUnit::Microsecond) } else { TIMESTAMP };
                let sum = self.calculate(&midnight, Add, &time.relabel(BIGINT)?)?.relabel(sum_type.clone())?;
                if finite_date.expr == left.expr {
                    return Ok(Some(sum));
                }
                let is_infinite = self.call_function("isinf", std::slice::from_ref(left))?.expr;
                let infinity = (
                    is_infinite.and(right.expr.clone().is_not_null()),
                    self.cast(left, &TIMESTAMP)?.relabel(sum_type)?,
                );
                self.create_case(vec![infinity], Some(sum))?
            }
            (Date32, Add | Subtract, Interval(_)) => self.shift_time(&self.cast(left, &TIMESTAMP)?, operator, right)?,
            (Timestamp(..) | Time64(_), Add | Subtract, Interval(_)) => self.shift_time(left, operator, right)?,
            (Timestamp(..) | Date32, Subtract, Timestamp(..) | Date32) => {
                let common = self.find_common_type([left, right])?;
                // DuckDB rounds a TIMESTAMP_NS to microseconds first. It cannot subtract nanosecond instants at all.
                let (common, zone) = if is_zoned(&common) { (common, self.time_zone) } else { (TIMESTAMP, UTC) };
                let rest = [self.cast(right, &common)?, Typed::from_text(zone)];
                self.cast(left, &common)?.apply("subtract_timestamps", rest, INTERVAL)?
            }
            (Interval(_), Add, Interval(_)) => left.apply("interval_add", [right.clone()], INTERVAL)?,
            (Interval(_), Subtract, Interval(_)) => left.apply("interval_add", [self.negate(right)?], INTERVAL)?,
            (Interval(_), Multiply, factor) if factor.is_integer() => {
                left.apply("interval_multiply", [self.cast(right, &BIGINT)?], INTERVAL)?
            }
            (Interval(_), Multiply, factor) if factor.is_numeric() => {
                left.apply("interval_scale", [self.cast(right, &DOUBLE)?], INTERVAL)?
            }
            (Interval(_), Divide, divisor) if divisor.is_numeric() => {
                left.apply("interval_divide", [self.cast(right, &DOUBLE)?], INTERVAL)?
            }
            (Interval(_), Add, Date32 | Timestamp(..) | Time64(_)) | (Time64(_), Add, Date32) => {
                return self.calculate_times(right, operator, left);
            }
            (number, Add, Date32) | (number, Multiply, Interval(_)) if number.is_numeric() => {
                return self.calculate_times(right, operator, left);
            }
            _ => return Ok(None),
        }))
    }

    /// Adds or subtracts an interval. A constant of fixed duration has its own kernel, which is known to keep the sort
    /// order.
    fn shift_time(&self, time: &Typed, operator: Arithmetic, interval: &Typed) -> Result<Typed> {
        if let DataType::Timestamp(unit, _) = &time.data_type
            && time.expr.as_literal().is_none()
            && let Some(nanoseconds) = self.get_fixed_nanoseconds(interval, &time.data_type)
        {
            let nanoseconds = if operator == Arithmetic::Add { nanoseconds } else { nanoseconds.saturating_neg() };
            let duration = match unit {
                TimeUnit::Nanosecond => ScalarValue::DurationNanosecond(Some(nanoseconds)),
                _ => ScalarValue::DurationMicrosecond(Some(nanoseconds / 1000)),
            };
            return time.apply("add_duration", [Typed::from_value(duration)], time.data_type.clone());
        }
        let interval = if operator == Arithmetic::Add { interval.clone() } else { self.negate(interval)? };
        time.apply("add_interval", [interval, self.get_calendar_zone(&time.data_type)], time.data_type.clone())
    }

    /// Returns the name of the zone in whose calendar a value of `data_type` moves by days and months.
    pub fn get_calendar_zone(&self, data_type: &DataType) -> Typed {
        Typed::from_text(if is_zoned(data_type) { self.time_zone } else { UTC })
    }

    /// Returns the length of a constant interval, if it is the same from every value of `time_type`.
    pub fn get_fixed_nanoseconds(&self, interval: &Typed, time_type: &DataType) -> Option<i64> {
        let Some(ScalarValue::IntervalMonthDayNano(Some(interval))) = interval.expr.as_literal() else { return None };
        let has_fixed_days = interval.days == 0 || !is_zoned(time_type) || self.time_zone == UTC;
        let nanoseconds = i64::from(interval.days).checked_mul(NANOSECONDS_PER_DAY)?.checked_add(interval.nanoseconds);
        nanoseconds.filter(|_| interval.months == 0 && has_fixed_days)
    }
}
