//! Frames with `EXCLUDE`. Most are unions of plain frames, whose aggregates are merged. That takes constant time for each row.

use coldq_functions::aggregates::get_aggregate;
use coldq_functions::types::{BIGINT, DOUBLE};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::WindowFrameBound::{self, CurrentRow, Following, Preceding};
use datafusion::logical_expr::{Expr, WindowFrame, WindowFrameUnits, lit};
use itertools::Itertools;

use super::window::WindowDefinition;
use crate::overloads::Arithmetic::{Add, Divide, Multiply, Subtract};
use crate::overloads::aggregate::PrimitiveCall;
use crate::overloads::{Resolver, Typed};
use crate::parser::Exclusion;

/// Computes a call over a plain frame.
type Compute<'c> = &'c mut dyn FnMut(&PrimitiveCall, &WindowDefinition) -> Typed;

/// A part of a frame, and the condition without which it is empty.
type Part = (WindowDefinition, Option<Expr>);

/// Returns the arguments with which `excluding_aggregate` computes `call`, in time proportional to the frame.
pub(super) fn list_exclusion_arguments(
    call: &PrimitiveCall,
    exclusion: Exclusion,
    peer_key: &Typed,
) -> Result<Vec<Expr>> {
    let leading_arguments = [
        Typed::create_null(&call.return_type)?.expr,
        lit(call.function.name()),
        lit(call.is_distinct),
        lit(exclusion != Exclusion::Ties),
        lit(exclusion != Exclusion::CurrentRow),
        if exclusion == Exclusion::CurrentRow { lit(true) } else { peer_key.expr.clone() },
        call.filter.clone().unwrap_or(lit(true)),
    ];
    Ok([&leading_arguments[..], &call.arguments].concat())
}

/// Returns `None` if the frame is not a union of plain frames, or if the results of `call` cannot be merged.
pub(super) fn merge_plain_frames(
    resolver: &Resolver,
    call: &PrimitiveCall,
    window: &WindowDefinition,
    exclusion: Exclusion,
    compute: Compute,
) -> Result<Option<Typed>> {
    let name = if call.is_distinct { "" } else { call.function.name() };
    let is_exact_total = name == "count" || (name == "sum" && call.return_type != DOUBLE);
    let WindowFrame { units, start_bound: start, end_bound: end, .. } = &window.window_frame;
    let has_current_row =
        (matches!(start, Preceding(_)) || is_current(start)) && (matches!(end, Following(_)) || is_current(end));
    let is_rows = *units == WindowFrameUnits::Rows;
    let parts = match exclusion {
        Exclusion::CurrentRow if is_rows && !has_current_row => return Ok(Some(compute(call, window))),
        Exclusion::CurrentRow if !is_rows && has_current_row && is_exact_total => {
            return subtract_current_row(resolver, call, window, compute).map(Some);
        }
        _ => has_current_row.then(|| split_frame(window, exclusion)).flatten(),
    };
    let is_mergeable = ["count", "min", "max", "sum", "co_moment"].contains(&name);
    let Some(parts) = parts.filter(|parts| parts.len() == 1 || (parts.len() > 1 && is_mergeable)) else {
        return Ok(None);
    };
    let mut compute_parts = |call: &PrimitiveCall| {
        let compute_part = |(window, condition): &Part| match condition {
            Some(condition) => resolver.keep_if(condition.clone(), compute(call, window)),
            None => Ok(compute(call, window)),
        };
        parts.iter().map(compute_part).collect::<Result<Vec<_>>>()
    };
    let results = compute_parts(call)?;
    let has_value = results.iter().map(|result| result.expr.clone().is_not_null()).fold(lit(false), Expr::or);
    let merged = match name {
        "count" => add_terms(resolver, &results),
        // A distinct count of a part whose condition fails is 0 too.
        _ if results.len() == 1 && call.function.name() == "count" => add_terms(resolver, &results),
        _ if results.len() == 1 => Ok(results[0].clone()),
        "min" | "max" if call.return_type.is_floating() => {
            let kernel = if name == "min" { "merge_float_min" } else { "merge_float_max" };
            Typed::call_kernel(kernel, results, call.return_type.clone())
        }
        "min" => resolver.call_function("least", &results),
        "max" => resolver.call_function("greatest", &results),
        "sum" => resolver.keep_if(has_value, add_terms(resolver, &results)?),
        _ => {
            let mut compute_totals = |name, index: usize, return_type| {
                let (function, arguments) = (get_aggregate(name)?.clone(), vec![call.arguments[index].clone()]);
                compute_parts(&PrimitiveCall { function, arguments, return_type, ..call.clone() })
            };
            let counts = compute_totals("count", 0, BIGINT)?;
            let sums = [compute_totals("sum", 0, DOUBLE)?, compute_totals("sum", 1, DOUBLE)?];
            resolver.keep_if(has_value, merge_co_moments(resolver, results, &counts, &sums)?)
        }
    };
    merged.map(Some)
}

fn is_current(bound: &WindowFrameBound) -> bool {
    match bound {
        CurrentRow => true,
        Preceding(offset) | Following(offset) => {
            ScalarValue::new_zero(&offset.data_type()).is_ok_and(|zero| zero == *offset)
        }
    }
}

fn replace_frame(
    window: &WindowDefinition,
    units: WindowFrameUnits,
    start: WindowFrameBound,
    end: WindowFrameBound,
) -> WindowDefinition {
    WindowDefinition { window_frame: WindowFrame::new_bounds(units, start, end), ..window.clone() }
}

/// Splits a frame that contains the current row. Returns `None` if its parts are not plain frames.
fn split_frame(window: &WindowDefinition, exclusion: Exclusion) -> Option<Vec<Part>> {
    use WindowFrameUnits::{Groups, Range, Rows};
    let frame = &window.window_frame;
    let mut parts = Vec::new();
    for (bound, is_start) in [(&frame.start_bound, true), (&frame.end_bound, false)] {
        let (units, step, condition) = match (frame.units, bound) {
            _ if is_current(bound) => continue,
            // An offset from a NULL key reaches only the row's peers.
            (Range, Preceding(ScalarValue::Int64(Some(_))) | Following(ScalarValue::Int64(Some(_)))) => {
                (Range, ScalarValue::from(1_i64), Some(window.order_by[0].expr.clone().is_not_null()))
            }
            (Range, _) if bound.is_unbounded() => (Groups, 1_u64.into(), None),
            (Range, _) => return None,
            (units, _) => (units, 1_u64.into(), None),
        };
        let (start, end) = if is_start { (bound.clone(), Preceding(step)) } else { (Following(step), bound.clone()) };
        parts.push((replace_frame(window, units, start, end), condition));
    }
    match (frame.units, exclusion) {
        (Rows, Exclusion::CurrentRow) | (Range | Groups, Exclusion::Group) => {}
        (Rows, _) => return None,
        (_, Exclusion::Ties) => parts.push((replace_frame(window, Rows, CurrentRow, CurrentRow), None)),
        (_, Exclusion::CurrentRow) => {
            let keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr));
            let peers = WindowDefinition {
                time: None,
                partition_by: keys.unique().cloned().collect(),
                order_by: Vec::new(),
                reads_row_order: false,
                window_frame: WindowFrame::new(None),
            };
            parts.extend(split_frame(&peers, exclusion)?);
        }
    }
    Some(parts)
}

/// Adds numbers, with NULL as zero.
fn add_terms(resolver: &Resolver, terms: &[Typed]) -> Result<Typed> {
    let zero = Typed::from_value(ScalarValue::new_zero(&terms[0].data_type)?);
    terms.iter().try_fold(zero.clone(), |sum, term| {
        resolver.calculate(&sum, Add, &resolver.coalesce(&[term.clone(), zero.clone()])?)
    })
}

/// Each pair of parts adds `count_i * count_j / total_count` times the product of the differences of its means.
fn merge_co_moments(
    resolver: &Resolver,
    mut terms: Vec<Typed>,
    counts: &[Typed],
    sums: &[Vec<Typed>; 2],
) -> Result<Typed> {
    let total_count = add_terms(resolver, counts)?;
    for [left, right] in (0..counts.len()).array_combinations() {
        let share = resolver.calculate(&counts[left], Divide, &total_count)?;
        let mut term = resolver.calculate(&share, Multiply, &counts[right])?;
        for sums in sums {
            let get_mean = |part: usize| resolver.calculate(&sums[part], Divide, &counts[part]);
            term = resolver.calculate(
                &term,
                Multiply,
                &resolver.calculate(&get_mean(left)?, Subtract, &get_mean(right)?)?,
            )?;
        }
        terms.push(term);
    }
    add_terms(resolver, &terms)
}

/// An exact total can drop the row's own share, which needs no further sort.
fn subtract_current_row(
    resolver: &Resolver,
    call: &PrimitiveCall,
    window: &WindowDefinition,
    compute: Compute,
) -> Result<Typed> {
    let current_row = replace_frame(window, WindowFrameUnits::Rows, CurrentRow, CurrentRow);
    let mut subtract_own_share = |call: &PrimitiveCall| {
        let own_share = resolver.coalesce(&[compute(call, &current_row), Typed::from_value(0).into_adaptable()])?;
        resolver.calculate(&compute(call, window), Subtract, &own_share)
    };
    let count = subtract_own_share(&PrimitiveCall {
        function: get_aggregate("count")?.clone(),
        return_type: BIGINT,
        ..call.clone()
    })?;
    if call.function.name() == "count" {
        Ok(count)
    } else {
        resolver.keep_if(count.expr.gt(lit(0_i64)), subtract_own_share(call)?)
    }
}
