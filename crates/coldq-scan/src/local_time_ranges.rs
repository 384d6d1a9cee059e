//! Bounds of local times. They are not the local times of the bounds, because daylight saving time ends by going back.

use arrow::array::{AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use coldq_fragment::Expression;
use coldq_functions::kernels::calendar::{SECONDS_PER_DAY, Zone};
use coldq_functions::types::get_ticks_per_second;
use coldq_functions::{KernelId, parse_call};
use datafusion::logical_expr::ColumnarValue;

use crate::pruning::{Evaluator, ValueRanges, get_literal};

impl Evaluator<'_> {
    /// Returns `None` unless `expression` converts an instant to a constant zone.
    pub fn compute_local_ranges(&self, expression: &Expression) -> Option<ValueRanges> {
        let (KernelId::ToLocal, [instant, zone]) = parse_call(expression)? else { return None };
        let zone = Zone::parse(get_literal(zone)?.try_as_str()??).ok()?;
        let ranges = self.compute_ranges(instant)?;
        let DataType::Timestamp(unit, _) = ranges.minimums.data_type() else { return None };
        let (local_type, container_count) = (DataType::Timestamp(unit, None), ranges.may_be_null.len());
        let ticks_per_second = get_ticks_per_second(&local_type);
        let read_ticks = |bounds: ColumnarValue| cast(&bounds.into_array(container_count).ok()?, &DataType::Int64).ok();
        let (minimums, maximums) = (read_ticks(ranges.minimums)?, read_ticks(ranges.maximums)?);
        // No zone goes back by more than a day, or changes twice in one. So only the first and the last day matter.
        let shift_bounds = |(minimum, maximum): (Option<i64>, Option<i64>)| {
            let is_finite = |ticks: &i64| ticks.unsigned_abs() < i64::MAX.unsigned_abs();
            let (minimum, maximum) = (minimum.filter(is_finite)?, maximum.filter(is_finite)?);
            let [first, last] = [minimum, maximum].map(|ticks| ticks.div_euclid(ticks_per_second));
            let first_offset = zone.get_offset(first).min(zone.get_offset(last.min(first + SECONDS_PER_DAY)));
            let last_offset = zone.get_offset(last).max(zone.get_offset(first.max(last - SECONDS_PER_DAY)));
            minimum
                .checked_add(first_offset * ticks_per_second)
                .zip(maximum.checked_add(last_offset * ticks_per_second))
        };
        let bounds = std::iter::zip(minimums.as_primitive::<Int64Type>(), maximums.as_primitive::<Int64Type>());
        let (minimums, maximums): (Vec<_>, Vec<_>) = bounds.map(|bounds| shift_bounds(bounds).unzip()).unzip();
        let create_bounds = |ticks| cast(&Int64Array::from(ticks), &local_type).ok().map(ColumnarValue::Array);
        Some(ValueRanges { minimums: create_bounds(minimums)?, maximums: create_bounds(maximums)?, ..ranges })
    }
}
