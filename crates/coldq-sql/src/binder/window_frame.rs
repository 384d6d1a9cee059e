//! Window frames.

use coldq_functions::types::{BIGINT, DATE, INTERVAL, TIMESTAMP, UTC, format_type, get_ticks_per_second, is_zoned};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::{WindowFrame, WindowFrameBound};
use datafusion::sql::sqlparser::ast;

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
            (ast::WindowFrameUnits::Range, [key]) => {
                let bounds = bounds.iter().filter(|bound| matches!(bound, Preceding(Some(_)) | Following(Some(_))));
                for (bound, offset) in bounds.zip(&offsets) {
                    let is_backward = matches!(bound, Preceding(_)) != key.options.descending;
                    key.value = self.check_month_offset(&key.value, offset, is_backward)?;
                }
                self.align_range_offsets(&mut key.value, &offsets)?
            }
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

    /// Returns `key`, made to fail where its frame would be wrong. One month before July 30 at 20:00 is later than one
    /// month before July 31 at 18:00, but DataFusion's search for a bound only moves forward.
    fn check_month_offset(&mut self, key: &Typed, offset: &Typed, is_backward: bool) -> Result<Typed> {
        const CHECK: &str = "if(k::TIMESTAMP <> k::DATE AND k::DATE + i IN (k::DATE - 1 + i, k::DATE + 1 + i), \
            error('a RANGE offset in months is not supported for a time of day near the end of a month; \
            order by a date, or give the offset in days'), k)";
        if !matches!(key.data_type, DataType::Timestamp(..)) {
            return Ok(key.clone());
        }
        let offset = self.resolver.cast(offset, &INTERVAL)?;
        if !matches!(offset.expr.as_literal(), Some(ScalarValue::IntervalMonthDayNano(Some(length))) if length.months != 0)
        {
            return Ok(key.clone());
        }
        let shift = if is_backward { self.resolver.negate(&offset)? } else { offset };
        self.bind_built_in(CHECK, &["k", "i"], &[key.clone(), shift])
    }

    /// Gives the key and the offsets of a `RANGE` frame types that DataFusion can add.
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
        let durations: Option<Vec<i64>> =
            intervals.iter().map(|interval| resolver.get_fixed_nanoseconds(interval, &key.data_type)).collect();
        match (key.data_type.clone(), durations) {
            (DataType::Timestamp(..) | DataType::Time64(_), Some(durations)) => {
                let nanoseconds_per_tick = 1_000_000_000 / get_ticks_per_second(&key.data_type);
                *key = key.relabel(BIGINT)?;
                Ok(durations.into_iter().map(|duration| Typed::from_value(duration / nanoseconds_per_tick)).collect())
            }
            (DataType::Timestamp(unit @ (TimeUnit::Microsecond | TimeUnit::Nanosecond), _), None) => {
                if is_zoned(&key.data_type) && resolver.time_zone != UTC {
                    *key = key.relabel(DataType::Timestamp(unit, Some(resolver.time_zone.into())))?;
                }
                Ok(intervals)
            }
            (other, _) => plan_err!("a RANGE frame cannot have this offset from a key of type {}", format_type(&other)),
        }
    }
}
