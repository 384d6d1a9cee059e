//! Window frames.

use coldq_functions::types::{BIGINT, DATE, INTERVAL, TIMESTAMP, format_type, get_ticks_per_second};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound};
use datafusion::sql::sqlparser::ast;

use super::calendar_frame::has_calendar_offset;
use super::scope::Scope;
use crate::overloads::Typed;
use crate::overloads::aggregate::SortKey;

impl Scope<'_, '_> {
    /// Binds a frame. A `RANGE` frame with an offset may change the type of the one key in `order_by`.
    pub fn bind_frame(&mut self, frame: &ast::WindowFrame, order_by: &mut [SortKey]) -> Result<WindowFrame> {
        use ast::WindowFrameBound::{CurrentRow, Following, Preceding};
        let bounds = [&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&CurrentRow)];
        if matches!(
            bounds,
            [Following(None), _]
                | [_, Preceding(None)]
                | [CurrentRow | Following(_), Preceding(_)]
                | [Following(_), CurrentRow]
        ) {
            return plan_err!("a window frame cannot start at {} and end at {}", bounds[0], bounds[1]);
        }
        let offsets = self.bind_all(bounds.iter().filter_map(|bound| match bound {
            Preceding(offset) | Following(offset) => offset.as_deref(),
            CurrentRow => None,
        }))?;
        let offsets = match (frame.units, &mut *order_by) {
            _ if offsets.is_empty() => offsets,
            (ast::WindowFrameUnits::Range, [key]) => self.align_range_offsets(&mut key.value, &offsets)?,
            (ast::WindowFrameUnits::Range, _) => {
                return plan_err!("a RANGE frame with an offset needs exactly one ORDER BY key");
            }
            _ => offsets.iter().map(|offset| self.resolver.cast(offset, &DataType::UInt64)).collect::<Result<_>>()?,
        };
        let mut offsets = offsets.iter();
        let mut convert_bound = |bound: &ast::WindowFrameBound| {
            let value = match bound {
                CurrentRow => return Ok(WindowFrameBound::CurrentRow),
                Preceding(None) | Following(None) => ScalarValue::UInt64(None),
                _ => {
                    let offset =
                        offsets.next().expect("each offset was bound").require_constant("the offset of a frame")?;
                    if offset.is_null() || offset < ScalarValue::new_zero(&offset.data_type())? {
                        return plan_err!("the offset of a frame must not be NULL or negative, but is {offset}");
                    }
                    offset
                }
            };
            Ok(if matches!(bound, Preceding(_)) {
                WindowFrameBound::Preceding(value)
            } else {
                WindowFrameBound::Following(value)
            })
        };
        let (start, end) = (convert_bound(bounds[0])?, convert_bound(bounds[1])?);
        match (&start, &end) {
            (WindowFrameBound::Preceding(first), WindowFrameBound::Preceding(second))
            | (WindowFrameBound::Following(second), WindowFrameBound::Following(first))
                if !first.is_null() && !second.is_null() && first < second =>
            {
                not_impl_err!("a window frame that starts after its end")
            }
            _ if frame.units == ast::WindowFrameUnits::Groups && order_by.is_empty() => {
                plan_err!("a GROUPS frame needs ORDER BY")
            }
            _ => Ok(WindowFrame::new_bounds(frame.units.into(), start, end)),
        }
    }

    /// Gives the key and the offsets of a `RANGE` frame types that DataFusion can add. Offsets without a fixed duration
    /// stay intervals, for `calendar_frame`.
    fn align_range_offsets(&self, key: &mut Typed, offsets: &[Typed]) -> Result<Vec<Typed>> {
        let resolver = self.resolver;
        let cast_offsets = |data_type: &DataType| {
            offsets.iter().map(|offset| resolver.cast(offset, data_type)).collect::<Result<Vec<_>>>()
        };
        if key.data_type == DATE {
            let has_day_counts = offsets.iter().all(|offset| offset.data_type.is_integer());
            *key = if has_day_counts { key.relabel(DataType::Int32)? } else { resolver.cast(key, &TIMESTAMP)? };
        }
        if key.data_type.is_numeric() {
            let common = resolver.find_comparison_type(offsets.iter().chain([&*key, &Typed::from_value(0_i64)]))?;
            *key = resolver.cast(key, &common)?;
            return cast_offsets(&common);
        }
        let intervals = cast_offsets(&INTERVAL)?;
        if key.data_type == INTERVAL {
            *key = resolver.get_comparison_key(key)?;
            return intervals.iter().map(|interval| resolver.get_comparison_key(interval)).collect();
        }
        let durations: Option<Vec<i64>> =
            intervals.iter().map(|interval| resolver.get_fixed_nanoseconds(interval, &key.data_type)).collect();
        match (key.data_type.clone(), durations) {
            (DataType::Timestamp(..) | DataType::Time64(_), Some(durations)) => {
                let nanoseconds_per_tick = 1_000_000_000 / get_ticks_per_second(&key.data_type);
                *key = key.relabel(BIGINT)?;
                Ok(durations.into_iter().map(|duration| Typed::from_value(duration / nanoseconds_per_tick)).collect())
            }
            (DataType::Timestamp(TimeUnit::Microsecond | TimeUnit::Nanosecond, _), None) => {
                *key = key.relabel(BIGINT)?;
                Ok(intervals)
            }
            (other, _) => plan_err!("a RANGE frame cannot have this offset from a key of type {}", format_type(&other)),
        }
    }
}

/// Returns the frame of a row whose time is infinite, if `frame` does not include the current row's time. No offset
/// moves an infinite time, but DataFusion sees only its ticks.
pub(super) fn find_infinite_time_frame(frame: &WindowFrame) -> Option<WindowFrame> {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    let excludes_current_time = matches!((&frame.start_bound, &frame.end_bound), (Following(_), _) | (_, Preceding(_)));
    let [start, end] = [&frame.start_bound, &frame.end_bound]
        .map(|bound| if bound.is_unbounded() { bound.clone() } else { CurrentRow });
    (excludes_current_time && !has_calendar_offset(frame)).then(|| WindowFrame::new_bounds(frame.units, start, end))
}
