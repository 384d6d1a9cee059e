//! Moves an upper bound of a window's first order key below the window, if no function reads a later row.

use std::sync::Arc;

use coldq_functions::RunningFunction;
use coldq_functions::row_order::detach_tie_breakers;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Operator, WindowFrameBound, WindowFunctionDefinition, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use itertools::Itertools;

#[derive(Debug)]
pub(super) struct PushDownWindowBounds;

/// Returns the first order key of `call`, if rows with a greater key or a NULL key do not affect a row's result.
fn find_ascending_key(call: &Expr) -> Option<Expr> {
    let Expr::WindowFunction(call) = call.clone().unalias() else { return None };
    let has_earlier_frame = !matches!(call.params.window_frame.end_bound, WindowFrameBound::Following(_));
    let reads_no_later_row = match (&call.fun, call.fun.name()) {
        (WindowFunctionDefinition::AggregateUDF(_), _) | (_, "first_value" | "last_value") => has_earlier_frame,
        (_, "row_number" | "rank" | "dense_rank") => true,
        (_, "lag") => {
            matches!(call.params.args.get(1).unwrap_or(&lit(1_i64)).as_literal(), Some(ScalarValue::Int64(Some(0..))))
        }
        (_, name) => RunningFunction::from_name(name).is_some(),
    };
    let key = call.params.order_by.first().filter(|key| reads_no_later_row && key.asc && !key.nulls_first)?;
    Some(detach_tie_breakers(&key.expr).0.clone())
}

/// Floats are left out, because a comparison may tell peers apart.
fn is_upper_bound(conjunct: &Expr, key: &Expr) -> bool {
    let Expr::BinaryExpr(comparison) = conjunct else { return false };
    let (value, bound) = match comparison.op {
        Operator::Lt | Operator::LtEq => (&comparison.left, &comparison.right),
        Operator::Gt | Operator::GtEq => (&comparison.right, &comparison.left),
        _ => return false,
    };
    let is_exact = |bound: &ScalarValue| coldq_operators::cells::is_cell_time_type(&bound.data_type());
    **value == *key && key.try_as_col().is_some() && bound.as_literal().is_some_and(is_exact)
}

impl OptimizerRule for PushDownWindowBounds {
    fn name(&self) -> &str {
        "push_down_window_bounds"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Filter(filter) = &plan else { return Ok(Transformed::no(plan)) };
        let LogicalPlan::Window(window) = &*filter.input else { return Ok(Transformed::no(plan)) };
        let Ok(Some(key)) = window.window_expr.iter().map(find_ascending_key).all_equal_value() else {
            return Ok(Transformed::no(plan));
        };
        let conjuncts = split_conjunction(&filter.predicate).into_iter().cloned();
        let (bounds, others): (Vec<_>, Vec<_>) = conjuncts.partition(|conjunct| is_upper_bound(conjunct, &key));
        let Some(bound) = conjunction(bounds) else { return Ok(Transformed::no(plan)) };
        let mut window = window.clone();
        window.input = Arc::new(LogicalPlan::Filter(Filter::try_new(bound, window.input)?));
        let add_filter = |input, predicate| Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter);
        conjunction(others).into_iter().try_fold(LogicalPlan::Window(window), add_filter).map(Transformed::yes)
    }
}
