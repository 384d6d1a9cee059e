//! Lets a scan prune by a condition on local time, such as `(ts AT TIME ZONE 'America/New_York')::DATE = '2026-01-05'`.
//!
//! Local time runs backward when daylight saving time ends, so scans cannot prune through the conversion. This rule
//! adds the bounds on the instant that the condition implies.

use coldq_functions::KernelId;
use coldq_functions::kernels::calendar::{SECONDS_PER_DAY, Zone};
use coldq_functions::types::get_ticks_per_second;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, TableProviderFilterPushDown, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct AddLocalTimeBounds;

impl OptimizerRule for AddLocalTimeBounds {
    fn name(&self) -> &str {
        "add_local_time_bounds"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::TableScan(mut scan) = plan else { return Ok(Transformed::no(plan)) };
        let filter_count = scan.filters.len();
        for bound in scan.filters.iter().filter_map(derive_bounds).flatten().collect::<Vec<_>>() {
            let is_supported =
                scan.source.supports_filters_pushdown(&[&bound])? != [TableProviderFilterPushDown::Unsupported];
            if is_supported && !scan.filters.contains(&bound) {
                scan.filters.push(bound);
            }
        }
        let is_changed = scan.filters.len() > filter_count;
        Ok(Transformed::new_transformed(LogicalPlan::TableScan(scan), is_changed))
    }
}

/// Finds the `to_local` call under conversions that move a time by less than a second, or to the start of its day.
/// Returns the call's arguments, and whether a conversion gives a date.
fn find_zone_shift(expr: &Expr) -> Option<(&[Expr], bool)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let return_type = call.args.last()?.as_literal()?.data_type();
    match KernelId::identify_function(&call.func)? {
        KernelId::ToLocal => Some((&call.args, false)),
        KernelId::FloorDivide | KernelId::MonotonicCast if return_type.is_temporal() => find_zone_shift(&call.args[0])
            .map(|(arguments, is_date)| (arguments, is_date || return_type == DataType::Date32)),
        _ => None,
    }
}

fn derive_bounds(condition: &Expr) -> Option<Vec<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let ([instant, zone, local_type], is_date) = find_zone_shift(left)? else { return None };
    let zone = Zone::parse(zone.as_literal()?.try_as_str()??).ok()?;
    let local_seconds = match right.as_literal()? {
        ScalarValue::Date32(Some(days)) => i64::from(*days) * SECONDS_PER_DAY,
        ScalarValue::TimestampMicrosecond(Some(ticks), _) | ScalarValue::TimestampNanosecond(Some(ticks), _) => {
            ticks.div_euclid(get_ticks_per_second(&right.as_literal()?.data_type()))
        }
        _ => return None,
    };
    let offsets = [-2, 0, 3].map(|days| zone.get_offset(local_seconds + days * SECONDS_PER_DAY));
    let earliest = local_seconds - offsets.into_iter().max()? - 1;
    let latest = local_seconds - offsets.into_iter().min()? + if is_date { SECONDS_PER_DAY } else { 2 };
    let DataType::Timestamp(unit, _) = local_type.as_literal()?.data_type() else { return None };
    let instant_type = coldq_functions::types::create_zoned_type(unit);
    let create_instant = |seconds: i64| {
        let ticks = seconds.checked_mul(get_ticks_per_second(&instant_type))?;
        ScalarValue::from(ticks).cast_to(&instant_type).ok().map(lit)
    };
    let mut bounds = Vec::new();
    if matches!(op, Operator::Eq | Operator::Gt | Operator::GtEq) {
        bounds.push(instant.clone().gt_eq(create_instant(earliest)?));
    }
    if matches!(op, Operator::Eq | Operator::Lt | Operator::LtEq) {
        bounds.push(instant.clone().lt(create_instant(latest)?));
    }
    Some(bounds)
}
