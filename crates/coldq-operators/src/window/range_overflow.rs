//! Prevents overflows in DataFusion's search for the bounds of a `RANGE` frame.
//!
//! If a key plus an offset overflows, as the ticks of an infinite time do, that search moves the bound to the edge of the
//! partition, beyond the rows with a NULL key.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::WindowFrameBound::{self, Following, Preceding};
use datafusion::logical_expr::{WindowFrame, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::CastExpr;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::WindowExpr;

/// Returns `None` unless `bound` has a 64-bit offset.
fn widen_bound(bound: &WindowFrameBound) -> Option<WindowFrameBound> {
    let widen_offset = |offset: i64| ScalarValue::Decimal128(Some(offset.into()), DECIMAL128_MAX_PRECISION, 0);
    match *bound {
        Preceding(ScalarValue::Int64(Some(offset))) => Some(Preceding(widen_offset(offset))),
        Following(ScalarValue::Int64(Some(offset))) => Some(Following(widen_offset(offset))),
        _ => None,
    }
}

/// Returns `window` with a 128-bit key and offsets, or `None` unless it has a `RANGE` frame with a 64-bit offset.
pub(super) fn widen_range_key(window: &dyn WindowExpr) -> Option<Arc<dyn WindowExpr>> {
    let (frame, [key]) = (window.get_window_frame(), window.order_by()) else { return None };
    let (start, end) = (widen_bound(&frame.start_bound), widen_bound(&frame.end_bound));
    if frame.units != WindowFrameUnits::Range || (start.is_none() && end.is_none()) {
        return None;
    }
    let (start, end) = (start.unwrap_or(frame.start_bound.clone()), end.unwrap_or(frame.end_bound.clone()));
    let frame = Arc::new(WindowFrame::new_bounds(frame.units, start, end));
    let wide_key = CastExpr::new(Arc::clone(&key.expr), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0), None);
    let (partition_by, order_by) = (window.partition_by(), &[PhysicalSortExpr::new(Arc::new(wide_key), key.options)]);
    if let Some(plain) = window.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        let (aggregate, filter) = (Arc::new(plain.get_aggregate_expr().clone()), plain.filter_expr().cloned());
        return Some(Arc::new(PlainAggregateWindowExpr::new(aggregate, partition_by, order_by, frame, filter)));
    }
    if let Some(sliding) = window.as_any().downcast_ref::<SlidingAggregateWindowExpr>() {
        let (aggregate, filter) = (Arc::new(sliding.get_aggregate_expr().clone()), sliding.filter_expr().cloned());
        return Some(Arc::new(SlidingAggregateWindowExpr::new(aggregate, partition_by, order_by, frame, filter)));
    }
    let function = window.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
    Some(Arc::new(StandardWindowExpr::new(Arc::clone(function), partition_by, order_by, frame)))
}
