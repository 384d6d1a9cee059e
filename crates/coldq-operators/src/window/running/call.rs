//! Recognizes the running functions among DataFusion's window expressions.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_functions::{RunningFunction, get_aggregate};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition};
use datafusion::physical_expr::expressions::{CaseExpr, Column, Literal};
use datafusion::physical_plan::WindowExpr;
use serde::{Deserialize, Serialize};

use crate::expressions::get_original_expression;
use crate::fits_in_i64;
use crate::window::WindowCall;
use crate::window::call::find_function;

/// The aggregates without a kernel whose argument, result and state columns all have one type.
const ACCUMULATOR_NAMES: [&str; 9] =
    ["bit_and", "bit_or", "bit_xor", "fourth_moment", "fsum", "max", "min", "product", "third_moment"];

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum RunningKind {
    /// Also `row_number`.
    Count,
    Rank,
    DenseRank,
    Sum,
    CoMoment,
    ExponentialMean(Decay),
    Accumulator(String),
    Selection(Selection),
    /// See [`RunningFunction::Latest`].
    Latest {
        is_max: bool,
        is_sum: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Decay {
    /// In ticks of the second argument if `is_by_time`, and otherwise in rows.
    pub half_life: f64,
    pub is_by_time: bool,
    /// See [`RunningFunction::ExponentialMean`].
    pub skips_null_steps: bool,
}

/// The value of the first row with the least key, or if `is_max` of the last row with the greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub key: SelectionKey,
    pub is_max: bool,
    pub skips_null_values: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SelectionKey {
    Constant,
    Value,
    SecondArgument,
}

/// The last row of a row's frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameEnd {
    PreviousRow,
    CurrentRow,
    LastPeer,
}

pub struct RunningCall {
    pub kind: RunningKind,
    pub definition: WindowFunctionDefinition,
    pub arguments: Vec<Expression>,
    /// The function skips a row unless all are true.
    pub conditions: Vec<Expression>,
    pub(super) frame_end: FrameEnd,
}

impl RunningKind {
    /// True if the state of some rows is the result in the last of them.
    pub fn is_result_state(&self) -> bool {
        match self {
            Self::Selection(selection) => selection.is_result_state(),
            _ => matches!(self, Self::Count | Self::Rank | Self::DenseRank | Self::Sum),
        }
    }
}

impl Selection {
    pub(super) fn is_result_state(self) -> bool {
        self.skips_null_values && self.key != SelectionKey::SecondArgument
    }
}

fn find_frame_end(window: &dyn WindowExpr) -> Option<FrameEnd> {
    let frame = window.get_window_frame();
    match (frame.units, &frame.end_bound) {
        _ if !frame.start_bound.is_unbounded() => None,
        (WindowFrameUnits::Rows, WindowFrameBound::CurrentRow) => Some(FrameEnd::CurrentRow),
        (_, WindowFrameBound::CurrentRow) => Some(FrameEnd::LastPeer),
        (WindowFrameUnits::Rows, WindowFrameBound::Preceding(ScalarValue::UInt64(Some(1)))) => {
            Some(FrameEnd::PreviousRow)
        }
        _ => None,
    }
}

fn get_literal(expression: &Expression) -> Option<&ScalarValue> {
    expression.downcast_ref::<Literal>().map(Literal::value)
}

/// Returns the condition and the value of `CASE WHEN condition THEN value END`, if evaluating the value cannot fail.
fn split_conditional_value(expression: &Expression) -> Option<(Expression, Expression)> {
    let case = get_original_expression(expression).downcast_ref::<CaseExpr>()?;
    let (None, [branch]) = (case.expr(), case.when_then_expr()) else { return None };
    let is_otherwise_null = case.else_expr().is_none_or(|value| get_literal(value).is_some_and(ScalarValue::is_null));
    (is_otherwise_null && (branch.1.is::<Column>() || branch.1.is::<Literal>())).then(|| branch.clone())
}

impl RunningCall {
    /// Returns `None` for any other function or frame.
    pub fn parse(window: &dyn WindowExpr) -> Option<Self> {
        let select =
            |key, is_max, skips_null_values| RunningKind::Selection(Selection { key, is_max, skips_null_values });
        let (mut arguments, mut conditions) = (window.expressions(), Vec::new());
        let function = find_function(window.as_any());
        let mut definition = function.map(|function| WindowFunctionDefinition::from(Arc::clone(function.fun())));
        let (kind, frame_end) = match WindowCall::parse(window) {
            Some(WindowCall::RowNumber) => (RunningKind::Count, FrameEnd::CurrentRow),
            Some(WindowCall::Rank) => (RunningKind::Rank, FrameEnd::CurrentRow),
            Some(WindowCall::DenseRank) => (RunningKind::DenseRank, FrameEnd::CurrentRow),
            Some(WindowCall::Shift { value, offset: -1, default: None, ignores_nulls: true }) => {
                arguments = vec![Arc::clone(value)];
                (select(SelectionKey::Constant, true, true), FrameEnd::PreviousRow)
            }
            Some(WindowCall::Shift { .. }) => return None,
            Some(WindowCall::FrameEdge { is_last, ignores_nulls, .. }) => {
                (select(SelectionKey::Constant, is_last, ignores_nulls), find_frame_end(window)?)
            }
            Some(WindowCall::Aggregate { aggregate, filter }) => {
                conditions.extend(filter.cloned());
                definition = Some(Arc::new(aggregate.fun().clone()).into());
                let kind = match (aggregate.fun().name(), &arguments[..]) {
                    ("count", _) => RunningKind::Count,
                    ("sum", _) => RunningKind::Sum,
                    ("co_moment", _) => RunningKind::CoMoment,
                    (name @ ("min" | "max"), _) if fits_in_i64(aggregate.field().data_type()) => {
                        select(SelectionKey::Value, name == "max", true)
                    }
                    (name @ ("arg_min" | "arg_max" | "arg_min_null" | "arg_max_null"), [_, key]) => {
                        let is_constant = get_literal(key).is_some_and(|key| !key.is_null());
                        arguments.truncate(2 - usize::from(is_constant));
                        let key = if is_constant { SelectionKey::Constant } else { SelectionKey::SecondArgument };
                        select(key, name.starts_with("arg_max"), !name.ends_with("null"))
                    }
                    (name, [_])
                        if ACCUMULATOR_NAMES.contains(&name) && **get_aggregate(name).ok()? == *aggregate.fun() =>
                    {
                        RunningKind::Accumulator(name.to_owned())
                    }
                    _ => return None,
                };
                (kind, find_frame_end(window)?)
            }
            None => {
                let function = RunningFunction::from_name(function?.fun().name())?;
                conditions.extend(arguments.pop());
                let kind = match function {
                    RunningFunction::Latest { is_max, is_sum } => RunningKind::Latest { is_max, is_sum },
                    RunningFunction::ExponentialMean { skips_null_steps } => {
                        let half_life = get_literal(&arguments.pop()?)?.clone().try_into().ok()?;
                        RunningKind::ExponentialMean(Decay {
                            half_life,
                            is_by_time: arguments.len() == 2,
                            skips_null_steps,
                        })
                    }
                };
                (kind, find_frame_end(window)?)
            }
        };
        conditions.retain(|condition| get_literal(condition) != Some(&true.into()));
        let mut call = Self { kind, definition: definition?, arguments, conditions, frame_end };
        if call.get_required_indices().contains(&0)
            && let Some((condition, value)) = split_conditional_value(&call.arguments[0])
        {
            call.conditions.push(condition);
            call.arguments[0] = value;
        }
        Some(call)
    }

    /// Returns the indices of the arguments in which a NULL makes the function skip the row.
    pub fn get_required_indices(&self) -> std::ops::Range<usize> {
        match self.kind {
            RunningKind::Latest { .. } => 0..0,
            RunningKind::ExponentialMean(_) | RunningKind::Selection(Selection { skips_null_values: false, .. }) => {
                1..self.arguments.len()
            }
            _ => 0..self.arguments.len(),
        }
    }
}
