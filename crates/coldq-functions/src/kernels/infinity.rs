//! Infinite dates and timestamps. As in DuckDB's files, they are the largest day or tick count and its negation.
//!
//! The kernels listed here never see such a value: its rows are evaluated with NULL, and then given their result.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, StringViewArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{cast, nullif};
use datafusion::arrow::datatypes::{DataType, Int32Type, Int64Type};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;

use super::{Arguments, Evaluate, relabel_array};
use crate::types::format_type;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("finite_or_null", |arguments| arguments.get_array(0)),
    ("finite_ticks", |arguments| arguments.get_array(0)),
    ("is_infinite", |arguments| Ok(Arc::new(mark_infinite_values(&read_ticks(&arguments.get_array(0)?)?)))),
];

/// What a kernel gives for a row with an infinite argument.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum InfinityRule {
    Null,
    /// The infinity of the first argument.
    Propagate,
    Text,
    Fail,
}

impl InfinityRule {
    pub fn find(kernel_name: &str) -> Option<Self> {
        Some(match kernel_name {
            "age" | "date_diff" | "date_part" | "date_sub" | "finite_or_null" | "instant_seconds" | "last_day" => {
                Self::Null
            }
            "add_days" | "add_duration" | "add_interval" | "date_trunc" | "floor_divide" | "month_bucket"
            | "round_ticks" | "time_bucket" | "to_local" | "to_utc" | "variable_bucket" => Self::Propagate,
            "strftime" => Self::Text,
            "finite_ticks" | "series" | "subtract_dates" | "subtract_timestamps" => Self::Fail,
            _ => return None,
        })
    }

    pub fn evaluate(
        self,
        arguments: &Arguments,
        evaluate: impl Fn(&Arguments) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        let mut masks = Vec::new();
        for index in (0..arguments.get_count()).filter(|&index| may_be_infinite(arguments, index)) {
            let ticks = read_ticks(&arguments.get_array(index)?)?;
            masks.extend(Some((index, mark_infinite_values(&ticks), ticks)).filter(|entry| entry.1.true_count() > 0));
        }
        if masks.is_empty() {
            return evaluate(arguments);
        }
        // A NULL in any argument makes the result NULL.
        let mut nulls = None;
        for index in 0..arguments.get_count() {
            nulls = NullBuffer::union(nulls.as_ref(), arguments.get_array(index)?.logical_nulls().as_ref());
        }
        let exclude_nulls = |mask: &BooleanArray| BooleanArray::new(mask.values().clone(), nulls.clone());
        let must_be_finite = |index: usize| self == Self::Fail || (self != Self::Null && index > 0);
        if let Some((index, ..)) =
            masks.iter().find(|(index, mask, _)| must_be_finite(*index) && exclude_nulls(mask).true_count() > 0)
        {
            return exec_err!("this operation needs a finite {}", format_type(&arguments.get_type(*index)));
        }
        let (is_infinite, ticks) = (&exclude_nulls(&masks[0].1), &masks[0].2);
        let (mut values, return_type) = (arguments.values.to_vec(), arguments.return_type);
        for (index, is_infinite, _) in &masks {
            values[*index] = ColumnarValue::Array(nullif(&arguments.get_array(*index)?, is_infinite)?);
        }
        let results = evaluate(&Arguments::new(&values, arguments.row_count, return_type))?;
        let infinities = match (self, return_type) {
            _ if is_infinite.true_count() == 0 => return Ok(results),
            (Self::Null, _) => return Ok(results),
            (Self::Text, _) => {
                let texts = ticks.values().iter().map(|&ticks| if ticks < 0 { "-infinity" } else { "infinity" });
                Arc::new(StringViewArray::from_iter_values(texts)) as ArrayRef
            }
            (_, DataType::Date32) => Arc::new(ticks.unary::<_, Int32Type>(|ticks| ticks.signum() as i32 * i32::MAX)),
            _ => Arc::new(ticks.clone()),
        };
        Ok(zip(is_infinite, &relabel_array(&infinities, return_type)?, &relabel_array(&results, return_type)?)?)
    }
}

/// Tests every slot, NULL or not, in a loop that vectorizes.
fn may_be_infinite(arguments: &Arguments, index: usize) -> bool {
    let data_type = arguments.get_type(index);
    if !matches!(data_type, DataType::Date32 | DataType::Timestamp(..)) {
        return false;
    }
    let Ok(data) = arguments.get_compact_array(index).map(|array| array.to_data()) else { return false };
    // The two highest bits of a value differ only in the outer half of its range.
    match data_type {
        DataType::Date32 => {
            data.buffer::<i32>(0)[..data.len()].iter().fold(0, |bits, days| bits | (days ^ days << 1)) < 0
        }
        _ => data.buffer::<i64>(0)[..data.len()].iter().fold(0, |bits, ticks| bits | (ticks ^ ticks << 1)) < 0,
    }
}

/// Returns the ticks of timestamps, or the days of dates with their infinities widened.
fn read_ticks(times: &ArrayRef) -> Result<Int64Array> {
    let ticks = cast(times, &DataType::Int64)?.as_primitive::<Int64Type>().clone();
    let widen = |days: i64| if days.abs() == i64::from(i32::MAX) { days.signum() * i64::MAX } else { days };
    Ok(if *times.data_type() == DataType::Date32 { ticks.unary(widen) } else { ticks })
}

fn mark_infinite_values(ticks: &Int64Array) -> BooleanArray {
    BooleanArray::from_unary(ticks, |ticks| ticks.wrapping_abs() == i64::MAX)
}

/// Returns the sign of `infinity` or `-infinity`.
pub(super) fn parse_infinity(text: &str) -> Option<i8> {
    let (sign, word) = text.strip_prefix('-').map_or((1, text), |word| (-1, word));
    (word.eq_ignore_ascii_case("infinity") || word.eq_ignore_ascii_case("inf")).then_some(sign)
}

/// Applies `convert` to `array` under `rule`.
pub(super) fn convert_times(
    rule: InfinityRule,
    array: &ArrayRef,
    target: &DataType,
    convert: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let values = [ColumnarValue::Array(Arc::clone(array))];
    rule.evaluate(&Arguments::new(&values, array.len(), target), |arguments| convert(&arguments.get_array(0)?))
}

/// Shifts the lower or upper bound of some times. The result holds for timestamps, whose infinities stay where they
/// are, and for plain integers. `i64::MIN` stays too, since it means an unknown bound.
pub fn shift_time_bound(bound: i64, shift: i64, is_upper: bool) -> i64 {
    match (bound.saturating_add(shift), is_upper) {
        _ if bound == i64::MIN => bound,
        (shifted, _) if bound.abs() != i64::MAX => shifted,
        (shifted, true) => shifted.max(bound),
        (shifted, false) => shifted.min(bound),
    }
}
