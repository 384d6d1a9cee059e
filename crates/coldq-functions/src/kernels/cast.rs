//! Conversions between types, with DuckDB's rounding. Time zone shifts are separate kernels that the binder adds.

use std::sync::Arc;

use coldq_encoding::replace_leaf_arrays;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Decimal128Array, Float64Array, ListArray, PrimitiveArray,
    StructArray, new_null_array,
};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use datafusion::common::{Result, exec_err, not_impl_err};

use super::arguments::{map_doubles, map_if_all, map_narrow_decimals};
use super::calendar::{MICROSECONDS_PER_DAY, SECONDS_PER_DAY, Zone};
use super::divisor::Divisor;
use super::formatting::format_array;
use super::infinity::{InfinityRule, convert_times, parse_infinity};
use super::{Arguments, Evaluate, canonicalize_nan, parsing, relabel_array};
use crate::types::{
    DOUBLE, HUGEINT, MAX_NARROW_PRECISION, UTC, format_type, get_decimal_shape, get_ticks_per_second, is_zoned,
};

/// Each takes the value and, for conversions from or to text, the session's time zone.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("check_time_offsets", check_time_offsets),
    ("cast", |arguments| cast_argument(arguments, false)),
    ("monotonic_cast", |arguments| cast_argument(arguments, false)),
    ("try_cast", |arguments| cast_argument(arguments, true)),
    ("relabel", |arguments| arguments.get_array(0)),
];

/// Integers up to this magnitude are exact in a double.
const MAX_EXACT_DOUBLE: i128 = 1 << 53;

fn cast_argument(arguments: &Arguments, is_try: bool) -> Result<ArrayRef> {
    let zone = Zone::parse(if arguments.get_count() > 1 { arguments.get_constant_string(1)? } else { UTC })?;
    Conversion { zone, is_try }.convert(&arguments.get_array(0)?, arguments.return_type)
}

pub(super) fn cast_array(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    Conversion { zone: Zone::parse(UTC)?, is_try: false }.convert(array, target)
}

/// Evaluates `TRY_CAST`.
pub fn try_cast_array(array: &ArrayRef, target: &DataType, zone: &Zone) -> Result<ArrayRef> {
    Conversion { zone: zone.clone(), is_try: true }.convert(array, target)
}

struct Conversion {
    zone: Zone,
    is_try: bool,
}

impl Conversion {
    fn convert(&self, array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
        let result = relabel_array(&self.convert_or_null(array, target)?, target)?;
        if self.is_try || result.null_count() <= array.logical_null_count() {
            return Ok(result);
        }
        let row = (0..array.len()).find(|&row| result.is_null(row) && array.is_valid(row)).unwrap_or_default();
        let text = format_array(&array.slice(row, 1), &self.zone)?;
        let source = format_type(array.data_type());
        exec_err!("could not convert '{}' from {source} to {}", text.value(0), format_type(target))
    }

    /// Gives NULL for each value that the target cannot represent.
    fn convert_or_null(&self, array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
        use DataType::{
            Boolean, Date32, Decimal128, Float32, Float64, List, Null, Struct, Time64, Timestamp, Utf8View,
        };
        let source = array.data_type();
        Ok(match (source, target) {
            _ if source == target => Arc::clone(array),
            (Null, _) => new_null_array(target, array.len()),
            (_, Utf8View) => Arc::new(format_array(array, &self.zone)?),
            (Utf8View, _) => self.parse_strings(array, target)?,
            (Boolean, DataType::Int32) => {
                let flags = array.as_boolean().values();
                let mut integers = Vec::with_capacity(flags.len() + 64);
                for byte in flags.bit_chunks().iter_padded().flat_map(u64::to_le_bytes) {
                    integers.extend_from_slice(
                        &[1, 2, 4, 8, 16, 32, 64, 128].map(|bit| i32::from(i32::from(byte) & bit != 0)),
                    );
                }
                integers.truncate(flags.len());
                Arc::new(PrimitiveArray::<Int32Type>::new(integers.into(), array.nulls().cloned()))
            }
            (Boolean, Decimal128(..)) => self.convert_or_null(&cast(array, &DataType::Int8)?, target)?,
            (Boolean, _) if target.is_numeric() => cast(array, target)?,
            (_, Boolean) if source.is_numeric() => cast(&self.convert_or_null(array, &DOUBLE)?, target)?,
            (Float64, Float32) => {
                let narrow = |value: f64| Some(value as f32).filter(|result| result.is_finite() || !value.is_finite());
                Arc::new(array.as_primitive::<Float64Type>().unary_opt::<_, Float32Type>(narrow))
            }
            (Decimal128(_, scale), Float64) => Arc::new(convert_decimals_to_doubles(array.as_primitive(), *scale)),
            (Decimal128(_, scale), Float32) => Arc::new(
                convert_decimals_to_doubles(array.as_primitive(), *scale).unary::<_, Float32Type>(|value| value as f32),
            ),
            (Float32 | Float64, Decimal128(precision, scale)) => {
                let (factor, limit) = (10_i128.pow(*scale as u32) as f64, 10_i128.pow((*precision).into()) as f64);
                let doubles = cast(array, &DOUBLE)?;
                let doubles = doubles.as_primitive::<Float64Type>();
                let convert_narrow = |value: f64| {
                    let rounded = (value * factor).round();
                    (i128::from(rounded as i64), rounded.abs() < limit.min(1e18))
                };
                let round = if *target == HUGEINT { f64::round_ties_even } else { f64::round };
                let convert = |value: f64| {
                    Some(round(value * factor)).filter(|value| value.abs() < limit).map(|value| value as i128)
                };
                let narrow = (*target != HUGEINT).then(|| map_if_all(doubles, convert_narrow)).flatten();
                Arc::new(narrow.unwrap_or_else(|| doubles.unary_opt::<_, Decimal128Type>(convert)))
            }
            (Float32 | Float64, _) if target.is_integer() => {
                let doubles = cast(array, &DOUBLE)?;
                let rounded = map_doubles(doubles.as_primitive(), f64::round_ties_even);
                match map_if_all(&rounded, |value| (value as i64, value.abs() < 9e18)) {
                    Some(integers) => narrow_integers(integers, target)?,
                    None => cast(&rounded, target)?,
                }
            }
            (_, Decimal128(..)) if source.is_numeric() => Arc::new(rescale_decimals(array, target)?),
            (Decimal128(..), _) if target.is_integer() => {
                let rounded = rescale_decimals(array, &HUGEINT)?;
                match map_if_all(&rounded, |value| (value as i64, i128::from(value as i64) == value)) {
                    Some(integers) => narrow_integers(integers, target)?,
                    None => cast(&rounded.with_data_type(HUGEINT), target)?,
                }
            }
            (DataType::Int32, DataType::Int64) => {
                Arc::new(array.as_primitive::<Int32Type>().unary::<_, Int64Type>(i64::from))
            }
            (DataType::Int32, Float64) => {
                Arc::new(array.as_primitive::<Int32Type>().unary::<_, Float64Type>(f64::from))
            }
            (DataType::Int64, Float64) => {
                Arc::new(array.as_primitive::<Int64Type>().unary::<_, Float64Type>(|value| value as f64))
            }
            (DataType::Int64, _) if target.is_integer() => narrow_integers(array.as_primitive().clone(), target)?,
            _ if source.is_numeric() && target.is_numeric() => cast(array, target)?,
            (Date32, Timestamp(..)) => {
                let ticks_per_day = get_ticks_per_second(target) * SECONDS_PER_DAY;
                let convert = |days: i32| i64::from(days).checked_mul(ticks_per_day);
                convert_times(InfinityRule::Propagate, array, target, |dates| {
                    Ok(Arc::new(map_or_null::<_, Int64Type>(dates.as_primitive::<Date32Type>(), convert)))
                })?
            }
            (Timestamp(..), Date32 | Time64(_) | Timestamp(..)) | (Time64(_), Time64(_)) => {
                let rule = if let Time64(_) = target { InfinityRule::Null } else { InfinityRule::Propagate };
                convert_times(rule, array, target, |times| {
                    Ok(convert_ticks(relabel_array(times, &DataType::Int64)?.as_primitive(), source, target))
                })?
            }
            (List(_), List(field)) => {
                let list = array.as_list::<i32>();
                let values = self.convert(list.values(), field.data_type())?;
                Arc::new(ListArray::new(Arc::clone(field), list.offsets().clone(), values, list.nulls().cloned()))
            }
            // A saved result holds an interval as a struct.
            (Struct(fields), DataType::Interval(_))
                if fields.iter().map(|field| field.data_type()).eq(&[
                    DataType::Int32,
                    DataType::Int32,
                    DataType::Int64,
                ]) =>
            {
                let get_part = |index| array.as_struct().column(index);
                let (months, days) = (get_part(0).as_primitive::<Int32Type>(), get_part(1).as_primitive::<Int32Type>());
                let parts =
                    itertools::izip!(months.values(), days.values(), get_part(2).as_primitive::<Int64Type>().values());
                let intervals =
                    parts.map(|(&months, &days, &nanoseconds)| IntervalMonthDayNano::new(months, days, nanoseconds));
                Arc::new(PrimitiveArray::<IntervalMonthDayNanoType>::new(intervals.collect(), array.nulls().cloned()))
            }
            (Struct(source_fields), Struct(fields)) if source_fields.len() == fields.len() => {
                let columns = array.as_struct().columns().iter().zip(fields);
                let columns = columns.map(|(column, field)| self.convert(column, field.data_type()));
                Arc::new(StructArray::new(fields.clone(), columns.collect::<Result<_>>()?, array.nulls().cloned()))
            }
            _ => return not_impl_err!("cannot cast {} to {}", format_type(source), format_type(target)),
        })
    }

    fn parse_strings(&self, array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
        fn parse_each<T: ArrowPrimitiveType>(array: &ArrayRef, parse: impl Fn(&str) -> Option<T::Native>) -> ArrayRef {
            Arc::new(array.as_string_view().iter().map(|text| parse(text?.trim())).collect::<PrimitiveArray<T>>())
        }
        let nanoseconds_per_tick = i128::from(1_000_000_000 / get_ticks_per_second(target));
        let to_ticks = |nanoseconds: i128| i64::try_from(nanoseconds.div_euclid(nanoseconds_per_tick)).ok();
        Ok(match target {
            DataType::Boolean => {
                let texts = array.as_string_view().iter();
                Arc::new(texts.map(|text| parsing::parse_boolean(text?)).collect::<BooleanArray>())
            }
            DataType::Float64 => {
                parse_each::<Float64Type>(array, |text| parsing::parse_float(text).map(canonicalize_nan))
            }
            DataType::Float32 => parse_each::<Float32Type>(array, |text| {
                parsing::parse_float(text).map(|value: f32| if value.is_nan() { f32::NAN } else { value })
            }),
            DataType::Decimal128(precision, scale) => parse_each::<Decimal128Type>(array, |text| {
                let integer = if *target == HUGEINT { parsing::parse_prefixed_integer(text) } else { None };
                integer
                    .or_else(|| parsing::parse_decimal(text, *scale))
                    .filter(|value| value.abs() < 10_i128.pow((*precision).into()))
            }),
            _ if target.is_integer() => cast(&relabel_array(&self.parse_strings(array, &HUGEINT)?, &HUGEINT)?, target)?,
            DataType::Date32 => parse_each::<Date32Type>(array, |text| {
                parse_infinity(text).map(|sign| i32::from(sign) * i32::MAX).or_else(|| parsing::parse_date(text))
            }),
            DataType::BinaryView => Arc::new(
                array.as_string_view().iter().map(|text| parsing::parse_blob(text?)).collect::<BinaryViewArray>(),
            ),
            DataType::Time64(_) => parse_each::<Int64Type>(array, |text| to_ticks(parsing::parse_time(text)?.into())),
            DataType::Timestamp(..) => parse_each::<Int64Type>(array, |text| {
                let infinity = parse_infinity(text).map(|sign| i64::from(sign) * i64::MAX);
                infinity.or_else(|| to_ticks(parsing::parse_timestamp(text, is_zoned(target).then_some(&self.zone))?))
            }),
            DataType::Interval(_) => parse_each::<IntervalMonthDayNanoType>(array, parsing::parse_interval),
            _ => return not_impl_err!("cannot cast VARCHAR to {}", format_type(target)),
        })
    }
}

/// Takes a value that meets a zoned time, and a mask with a flag for each of its leaves. Returns the value, unless a text
/// in a leaf with `1` has a nonzero offset, or a time or text in a leaf with `2` lacks the offset zero.
fn check_time_offsets(arguments: &Arguments) -> Result<ArrayRef> {
    const CAUSE: &str = "a column that is stored as TIME WITH TIME ZONE is read in UTC, so it cannot be combined with";
    let (values, mut mask) = (arguments.get_array(0)?, arguments.get_constant_string(1)?.chars());
    replace_leaf_arrays(&values, &mut |leaf| {
        let Some(flag @ ('1' | '2')) = mask.next() else { return Ok(leaf.clone()) };
        for text in format_array(leaf, &Zone::parse(UTC)?)?.iter().flatten() {
            if parsing::has_nonzero_offset(text) {
                return exec_err!("{CAUSE} '{text}', a time that has another offset; a cast to TIME drops the offset");
            } else if flag == '2' && !parsing::has_offset(text) {
                return exec_err!(
                    "{CAUSE} '{text}', a time of the session's zone; write a time in UTC with '+00', cast the column \
                     to TIME, or SET TimeZone = 'UTC'"
                );
            }
        }
        Ok(leaf.clone())
    })?;
    Ok(values)
}

/// Gives NULL where `convert` gives `None`. Unlike `unary_opt`, it builds no bitmap unless there is such a value.
fn map_or_null<I: ArrowPrimitiveType, O: ArrowPrimitiveType>(
    array: &PrimitiveArray<I>,
    convert: impl Fn(I::Native) -> Option<O::Native>,
) -> PrimitiveArray<O> {
    let convert_or_default = |value| convert(value).map_or((O::Native::default(), false), |result| (result, true));
    map_if_all(array, convert_or_default).unwrap_or_else(|| array.unary_opt(convert))
}

fn narrow_integers(integers: PrimitiveArray<Int64Type>, target: &DataType) -> Result<ArrayRef> {
    Ok(match target {
        DataType::Int32 => Arc::new(map_or_null::<_, Int32Type>(&integers, |value| value.try_into().ok())),
        _ => cast(&integers, target)?,
    })
}

pub(super) fn convert_decimals_to_doubles(decimals: &Decimal128Array, scale: i8) -> Float64Array {
    let divisor = 10_i128.pow(scale as u32);
    let double_divisor = divisor as f64;
    // An integer below 2^51 is converted by adding it to the bits of a double, which vectorizes without AVX-512.
    const BIAS: f64 = (3_u64 << 51) as f64;
    let convert_small = |value: i128| {
        let (low, high) = (value as i64, (value >> 64) as i64);
        let is_small = (high == low >> 63) & (low.wrapping_add(1 << 51) as u64 >> 52 == 0);
        ((f64::from_bits(BIAS.to_bits().wrapping_add(low as u64)) - BIAS) / double_divisor, is_small)
    };
    if let Some(doubles) = map_if_all(decimals, convert_small) {
        return doubles;
    }
    decimals.unary(|value| match value.unsigned_abs() <= MAX_EXACT_DOUBLE as u128 {
        true => value as f64 / double_divisor,
        false => (value / divisor) as f64 + (value % divisor) as f64 / double_divisor,
    })
}

/// Converts integers or decimals to the decimal type `target`, rounding half away from zero.
fn rescale_decimals(array: &ArrayRef, target: &DataType) -> Result<Decimal128Array> {
    let shapes = get_decimal_shape(array.data_type()).zip(get_decimal_shape(target));
    let ((source_precision, source_scale), (precision, scale)) = shapes.expect("both types are exact numbers");
    let values: Decimal128Array = match array.data_type() {
        DataType::Decimal128(..) => array.as_primitive().clone(),
        DataType::UInt64 => cast(array, &HUGEINT)?.as_primitive().clone(),
        DataType::Int32 => array.as_primitive::<Int32Type>().unary(i128::from),
        _ => cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().unary(i128::from),
    };
    let factor = 10_i128.pow(scale.abs_diff(source_scale).into());
    let limit = 10_u128.pow(precision.into());
    let is_in_range = |value: &i128| value.unsigned_abs() < limit;
    let always_fits = source_precision - source_scale <= precision - scale;
    Ok(match scale.cmp(&source_scale) {
        std::cmp::Ordering::Equal if always_fits => values,
        std::cmp::Ordering::Greater if always_fits && precision <= MAX_NARROW_PRECISION => {
            values.unary(|value| (value as i64).wrapping_mul(factor as i64).into())
        }
        std::cmp::Ordering::Greater if always_fits => values.unary(|value| value.wrapping_mul(factor)),
        std::cmp::Ordering::Less => {
            let narrow = Divisor::try_new(factor)
                .and_then(|divisor| map_narrow_decimals(&values, |value| divisor.divide_rounding(value).into()));
            let rounded = narrow.unwrap_or_else(|| values.unary(|value| divide_rounding(value, factor)));
            let has_spare_digit = source_precision - source_scale < precision - scale;
            if has_spare_digit { rounded } else { map_or_null(&rounded, |value| Some(value).filter(is_in_range)) }
        }
        _ => map_or_null(&values, |value| value.checked_mul(factor).filter(is_in_range)),
    })
}

/// Divides by a positive `divisor`, rounding half away from zero.
pub(super) fn divide_rounding(value: i128, divisor: i128) -> i128 {
    value.saturating_add(value.signum() * (divisor / 2)) / divisor
}

fn convert_ticks(ticks: &PrimitiveArray<Int64Type>, source: &DataType, target: &DataType) -> ArrayRef {
    let is_source_nanoseconds = get_ticks_per_second(source) > 1_000_000;
    let is_target_nanoseconds = get_ticks_per_second(target) > 1_000_000;
    let ticks: PrimitiveArray<Int64Type> = match (is_source_nanoseconds, is_target_nanoseconds) {
        (true, false) => ticks.unary(|value| match value {
            0.. => ((value as u64 + 500) / 1000) as i64,
            _ => value.saturating_sub(500) / 1000,
        }),
        (false, true) => map_or_null(ticks, |value| value.checked_mul(1000)),
        _ => ticks.clone(),
    };
    match target {
        DataType::Date32 => {
            Arc::new(ticks.unary::<_, Date32Type>(|value| value.div_euclid(MICROSECONDS_PER_DAY) as i32))
        }
        DataType::Time64(_) if matches!(source, DataType::Timestamp(..)) => {
            // Constant divisors compile to multiplications.
            Arc::new(match is_target_nanoseconds {
                true => ticks.unary::<_, Int64Type>(|value| value.rem_euclid(MICROSECONDS_PER_DAY * 1000)),
                false => ticks.unary(|value| value.rem_euclid(MICROSECONDS_PER_DAY)),
            })
        }
        _ => Arc::new(ticks),
    }
}
