//! Reads the function and the arguments out of DataFusion's window expressions.

use std::any::Any;
use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
};
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};

/// Returns the functions of `node` if it is a window node. Its output is its input, then one column for each.
pub fn get_window_expressions(node: &Plan) -> Option<&[Arc<dyn WindowExpr>]> {
    let bounded = node.downcast_ref::<BoundedWindowAggExec>().map(BoundedWindowAggExec::window_expr);
    bounded.or_else(|| node.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr))
}

pub(super) fn find_function(window: &dyn Any) -> Option<&WindowUDFExpr> {
    let function = window.downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr().as_any();
    function.downcast_ref::<WindowUDFExpr>().filter(|function| !function.is_reversed())
}

/// Returns the aggregate of `window` and its filter.
pub(super) fn find_aggregate(window: &dyn Any) -> Option<(&AggregateFunctionExpr, Option<&Expression>)> {
    if let Some(plain) = window.downcast_ref::<PlainAggregateWindowExpr>() {
        return Some((plain.get_aggregate_expr(), plain.filter_expr()));
    }
    let sliding = window.downcast_ref::<SlidingAggregateWindowExpr>()?;
    Some((sliding.get_aggregate_expr(), sliding.filter_expr()))
}

/// True for an aggregate over a frame that `EXCLUDE` divides.
pub(super) fn has_exclusion(window: &dyn WindowExpr) -> bool {
    find_function(window.as_any()).is_some_and(|function| function.fun().name() == "excluding_aggregate")
}

/// For `nth_value` with a constant position, returns its value, the 0-based index and whether it ignores NULLs.
pub(super) fn parse_nth_value(window: &dyn WindowExpr) -> Option<(&Expression, usize, bool)> {
    let function = find_function(window.as_any())?;
    let ("nth_value", [value, position]) = (function.fun().name(), function.args()) else { return None };
    let &ScalarValue::Int64(Some(position @ 1..)) = position.downcast_ref::<Literal>()?.value() else { return None };
    Some((value, position as usize - 1, function.ignore_nulls()))
}

#[derive(Debug, Clone, Copy)]
pub enum WindowCall<'a> {
    RowNumber,
    Rank,
    DenseRank,
    /// `lag` and `lead`: the value `offset` rows later, or `default`.
    Shift {
        value: &'a Expression,
        offset: i64,
        default: Option<&'a ScalarValue>,
        ignores_nulls: bool,
    },
    /// `first_value` and `last_value`.
    FrameEdge {
        value: &'a Expression,
        is_last: bool,
        ignores_nulls: bool,
    },
    Aggregate {
        aggregate: &'a AggregateFunctionExpr,
        filter: Option<&'a Expression>,
    },
}

impl<'a> WindowCall<'a> {
    /// Returns `None` for any other function.
    pub fn parse(window: &'a dyn WindowExpr) -> Option<Self> {
        let window = window.as_any();
        if let Some((aggregate, filter)) = find_aggregate(window) {
            return Self::parse_aggregate(aggregate, filter);
        }
        let function = find_function(window)?;
        let get_literal = |argument: &'a Expression| argument.downcast_ref::<Literal>().map(Literal::value);
        let ignores_nulls = function.ignore_nulls();
        Some(match (function.fun().name(), function.args()) {
            ("row_number", []) => Self::RowNumber,
            ("rank", []) => Self::Rank,
            ("dense_rank", []) => Self::DenseRank,
            (name @ ("first_value" | "last_value"), [value]) => {
                Self::FrameEdge { value, is_last: name == "last_value", ignores_nulls }
            }
            (name @ ("lag" | "lead"), [value, rest @ ..]) => {
                let literals: Vec<&ScalarValue> = rest.iter().map(get_literal).collect::<Option<_>>()?;
                let convert_offset = |offset: &&ScalarValue| i64::try_from(offset.cast_to(&DataType::Int64).ok()?).ok();
                let offset = literals
                    .first()
                    .map_or(Some(1), convert_offset)
                    .filter(|offset| offset.unsigned_abs() < 1 << 31)?;
                let default = literals.get(1).copied().filter(|default| !default.is_null());
                Self::Shift { value, offset: if name == "lag" { -offset } else { offset }, default, ignores_nulls }
            }
            _ => return None,
        })
    }

    fn parse_aggregate(aggregate: &'a AggregateFunctionExpr, filter: Option<&'a Expression>) -> Option<Self> {
        (!aggregate.is_distinct() && !aggregate.is_reversed() && aggregate.order_bys().is_empty())
            .then_some(Self::Aggregate { aggregate, filter })
    }
}
