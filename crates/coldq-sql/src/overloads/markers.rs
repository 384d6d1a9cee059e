//! The calls that the binder leaves unevaluated, so that the planner sees UUIDs, zoned times and the offsets of times.

use coldq_encoding::{is_substitute, list_leaf_types, replace_leaf_arrays};
use coldq_functions::kernels::parsing::has_offset;
use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, lit, when};

use super::Typed;

fn is_call(expr: &Expr, name: &str) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == name)
}

/// Returns true for the cast of a literal with an offset to a time, at any depth. The binder evaluates every other cast of
/// a literal.
fn parses_time_literal(expr: &Expr) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    call.name() == "cast"
        && call.args.last().and_then(Expr::as_literal).is_some_and(|marker| has_time_leaf(&marker.data_type()))
        && has_offset_text(&call.args[0])
}

/// Returns true if `expr` is a constant whose meaning would be lost if it were evaluated before the planner sees it.
pub(super) fn is_marked_constant(expr: &Expr) -> bool {
    is_call(expr, "mark_uuids") || is_call(expr, "mark_zoned_times") || parses_time_literal(expr)
}

pub(crate) fn has_marked_constant(expr: &Expr) -> bool {
    expr.exists(|node| Ok(is_marked_constant(node))).is_ok_and(|is_found| is_found)
}

pub(crate) fn has_uuid_parameter(expr: &Expr) -> bool {
    expr.exists(|node| Ok(is_call(node, "mark_uuids"))).is_ok_and(|is_found| is_found)
}

pub(super) fn has_time_leaf(data_type: &DataType) -> bool {
    list_leaf_types(data_type).iter().any(|leaf| matches!(leaf, DataType::Time64(_)))
}

/// Returns true for a literal with a text such as `'09:30:00+02'`, at any depth.
pub(super) fn has_offset_text(expr: &Expr) -> bool {
    let mut is_found = false;
    let Some(Ok(values)) = expr.as_literal().map(|value| value.to_array()) else { return false };
    let _ = replace_leaf_arrays(&values, &mut |leaf| -> Result<_> {
        is_found |= leaf.as_string_view_opt().is_some_and(|texts| texts.iter().flatten().any(has_offset));
        Ok(leaf.clone())
    });
    is_found
}

/// Keeps a cast visible even if it changes no type, since the planner takes some text for UUIDs, and some times for zoned.
pub(crate) fn mark_explicit_cast(value: Typed) -> Result<Typed> {
    // The offset of `TIME '09:30:00+02'` must stay visible.
    let has_parameter = |node: &Expr| Ok(is_marked_constant(node) && !parses_time_literal(node));
    if value.is_constant() && !value.expr.exists(has_parameter)?
        || !list_leaf_types(&value.data_type).iter().any(is_substitute)
    {
        return Ok(value);
    }
    value.apply("explicit_cast", [], value.data_type.clone())
}

/// Keeps the UUIDs of `value` from changing the text that it is merged with.
pub(super) fn unmark_uuids(value: Typed) -> Result<Typed> {
    if value.is_constant() && !has_uuid_parameter(&value.expr)
        || !list_leaf_types(&value.data_type).iter().any(DataType::is_string)
    {
        return Ok(value);
    }
    value.apply("unmark_uuids", [], value.data_type.clone())
}

/// Keeps the sums of a date and a time in `operand` visible beside `constant`, since the planner decides their types.
pub(super) fn keep_added_times(constant: Typed, operand: &Typed) -> Result<Typed> {
    if !operand.expr.exists(|node| Ok(is_call(node, "mark_added_time")))? {
        return Ok(constant);
    }
    let expr = when(lit(false).and(operand.expr.clone().is_null()), constant.expr.clone()).otherwise(constant.expr)?;
    Ok(Typed::new(expr, constant.data_type))
}
