//! Rewrites a call over a `RANGE` frame whose offsets have no fixed duration as a call of `calendar_frame`.

use std::sync::Arc;

use coldq_functions::create_calendar_frame;
use coldq_functions::kernels::calendar::{NANOSECONDS_PER_DAY, NANOSECONDS_PER_SECOND, Zone};
use coldq_functions::types::{get_ticks_per_second, is_zoned};
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::WindowFrameBound::{self, CurrentRow, Following, Preceding};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, WindowFrame, WindowFrameUnits, cast, lit};

use crate::overloads::{Resolver, Typed};

const MAX_DAYS_PER_MONTH: i128 = 31;

fn get_interval(bound: &WindowFrameBound) -> Option<IntervalMonthDayNano> {
    match bound {
        Preceding(ScalarValue::IntervalMonthDayNano(interval))
        | Following(ScalarValue::IntervalMonthDayNano(interval)) => *interval,
        _ => None,
    }
}

pub(super) fn has_calendar_offset(frame: &WindowFrame) -> bool {
    get_interval(&frame.start_bound).or(get_interval(&frame.end_bound)).is_some()
}

/// Returns the most ticks by which `bound` lies before and after the current row.
fn compute_reach(bound: &WindowFrameBound, time_type: &DataType, spread_seconds: i64) -> [i64; 2] {
    let Some(IntervalMonthDayNano { months, days, nanoseconds }) = get_interval(bound) else { return [0, 0] };
    let day_count = i128::from(months).abs() * MAX_DAYS_PER_MONTH + i128::from(days).abs();
    // The months and the days are added separately, and each can cross a change of the zone's offset.
    let margin = (i64::from(months != 0) + i64::from(days != 0)) * spread_seconds * NANOSECONDS_PER_SECOND;
    let length = day_count * i128::from(NANOSECONDS_PER_DAY) + i128::from(nanoseconds).abs() + i128::from(margin);
    let ticks = length / i128::from(NANOSECONDS_PER_SECOND / get_ticks_per_second(time_type));
    let ticks = i64::try_from(ticks).unwrap_or(i64::MAX);
    let opposite_ticks = if months < 0 || days < 0 || nanoseconds < 0 { ticks } else { 0 };
    if matches!(bound, Preceding(_)) { [ticks, opposite_ticks] } else { [opposite_ticks, ticks] }
}

/// Returns a frame in ticks that includes `frame` and the current row, if the offsets of the key's zone differ by at most
/// `spread_seconds`.
fn widen_frame(frame: &WindowFrame, time_type: &DataType, spread_seconds: i64) -> WindowFrame {
    let [start_reach, end_reach] =
        [&frame.start_bound, &frame.end_bound].map(|bound| compute_reach(bound, time_type, spread_seconds));
    let widen_bound =
        |bound: &WindowFrameBound, side: usize, create_bound: fn(ScalarValue) -> WindowFrameBound| match start_reach
            [side]
            .max(end_reach[side])
        {
            _ if bound.is_unbounded() => bound.clone(),
            0 => CurrentRow,
            ticks => create_bound(ticks.into()),
        };
    let (start, end) = (widen_bound(&frame.start_bound, 0, Preceding), widen_bound(&frame.end_bound, 1, Following));
    WindowFrame::new_bounds(WindowFrameUnits::Range, start, end)
}

/// The first order key of `call` is the ticks of `time`.
pub(super) fn wrap_calendar_call(
    resolver: &Resolver,
    call: WindowFunction,
    time: &Typed,
    return_type: &DataType,
) -> Expr {
    let WindowFunction { fun, mut params } = call;
    let (frame, key) = (&params.window_frame, &params.order_by[0]);
    let convert_offset = |bound: &WindowFrameBound| {
        let interval = get_interval(bound).unwrap_or_default();
        let interval = if matches!(bound, Preceding(_)) == key.asc { interval.wrapping_neg() } else { interval };
        lit(ScalarValue::IntervalMonthDayNano((!bound.is_unbounded()).then_some(interval)))
    };
    let leading_arguments = [
        cast(lit(ScalarValue::Null), return_type.clone()),
        lit(fun.name()),
        lit(std::mem::take(&mut params.distinct)),
        lit(params.null_treatment.take() == Some(NullTreatment::IgnoreNulls)),
        resolver.get_calendar_zone(&time.data_type).expr,
        lit(!key.asc),
        lit(key.nulls_first),
        convert_offset(&frame.start_bound),
        convert_offset(&frame.end_bound),
        time.expr.clone(),
        params.filter.take().map_or(lit(true), |filter| *filter),
    ];
    params.args.splice(0..0, leading_arguments);
    let zone = Zone::parse(resolver.time_zone).expect("the session resolved the name");
    let spread_seconds = if is_zoned(&time.data_type) { zone.compute_offset_spread() } else { 0 };
    params.window_frame = widen_frame(&params.window_frame, &time.data_type, spread_seconds);
    WindowFunction { fun: Arc::new(create_calendar_frame()).into(), params }.into()
}
