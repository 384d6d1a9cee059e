//! Bounds of a timestamp's time of day and of its date parts, which never decrease within one day or hour.

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Int64Type};
use coldq_fragment::Expression;
use coldq_functions::kernels::calendar::SECONDS_PER_DAY;
use coldq_functions::kernels::date_part::DatePart;
use coldq_functions::types::get_ticks_per_second;
use coldq_functions::{KernelId, parse_call};
use datafusion::logical_expr::ColumnarValue;

use crate::pruning::{ValueRanges, get_literal};

/// A cast from nanoseconds rounds, so it may move a time this many ticks ahead, into the next day.
const MAX_ROUNDED_TICKS: i64 = 500;

/// Returns the seconds of the aligned periods in which `expression` never decreases.
fn find_period(expression: &Expression) -> Option<i64> {
    match parse_call(expression)? {
        (KernelId::Cast, _) => {
            let target_type = get_literal(expression.children().last()?)?.data_type();
            matches!(target_type, DataType::Time64(_)).then_some(SECONDS_PER_DAY)
        }
        (KernelId::DatePart, [_, name]) => match DatePart::parse(get_literal(name)?.try_as_str()??).ok()? {
            DatePart::Minute => Some(3600),
            part => (part == DatePart::Hour || !part.is_time_of_day()).then_some(SECONDS_PER_DAY),
        },
        _ => None,
    }
}

/// Returns `argument` with only those bounds between which `expression`, a function of it, never decreases. `None` if
/// it is another function or `argument` is no timestamp.
pub(crate) fn keep_bounds_within_period(expression: &Expression, argument: ValueRanges) -> Option<ValueRanges> {
    let (data_type, container_count) = (argument.minimums.data_type(), argument.may_be_null.len());
    let period_seconds = find_period(expression).filter(|_| matches!(data_type, DataType::Timestamp(..)))?;
    let period = period_seconds * get_ticks_per_second(&data_type);
    let minimums = argument.minimums.to_array(container_count).ok()?;
    let maximums = argument.maximums.to_array(container_count).ok()?;
    let (first_ticks, last_ticks) = (cast(&minimums, &DataType::Int64).ok()?, cast(&maximums, &DataType::Int64).ok()?);
    let is_within_period = |(first, last): (Option<i64>, Option<i64>)| {
        let is_finite = |ticks: &i64| ticks.unsigned_abs() < i64::MAX.unsigned_abs();
        let (first, last) = (first.filter(is_finite)?, last.filter(is_finite)?.checked_add(MAX_ROUNDED_TICKS)?);
        Some(first.div_euclid(period) == last.div_euclid(period))
    };
    let bounds = std::iter::zip(first_ticks.as_primitive::<Int64Type>(), last_ticks.as_primitive::<Int64Type>());
    let is_unknown: BooleanArray = bounds.map(|bounds| is_within_period(bounds) != Some(true)).collect();
    Some(ValueRanges {
        minimums: ColumnarValue::Array(nullif(&minimums, &is_unknown).ok()?),
        maximums: ColumnarValue::Array(nullif(&maximums, &is_unknown).ok()?),
        ..argument
    })
}
