//! Finds the casts that drop an offset from UTC, which must not meet a zoned time.

use coldq_encoding::{SubstitutedType, SubstitutedTypes, list_leaf_types};
use coldq_sql::drops_time_offset;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use super::expressions::{call_with_mask, is_explicit_cast};
use super::list_scan_substitutions;

fn find_call<'a>(expression: &'a Expr, name: &str) -> Option<&'a ScalarFunction> {
    if let Expr::ScalarFunction(call) = expression { (call.name() == name).then_some(call) } else { None }
}

/// The last argument of a kernel has its return type.
fn get_return_type(call: &ScalarFunction) -> Option<DataType> {
    Some(call.args.last()?.as_literal()?.data_type())
}

/// Returns true for the cast of an instant to the time of day in a zone other than UTC.
pub(super) fn drops_session_offset(expression: &Expr) -> bool {
    find_call(expression, "cast").is_some_and(|cast| {
        let timestamp = find_call(&cast.args[0], "monotonic_cast").map_or(&cast.args[0], |call| &call.args[0]);
        matches!(get_return_type(cast), Some(DataType::Time64(_))) && find_call(timestamp, "to_local").is_some()
    })
}

/// If `plan` reads or `table_types` has a zoned time, makes each implicit cast of text to a time fail for an offset.
pub(super) fn add_offset_checks(plan: LogicalPlan, table_types: &[SubstitutedTypes]) -> Result<LogicalPlan> {
    let is_zoned = |types: &SubstitutedTypes| types.contains(&Some(SubstitutedType::ZonedTime));
    let reads_zoned_time = |node: &LogicalPlan| {
        let LogicalPlan::TableScan(scan) = node else { return Ok(false) };
        Ok(list_scan_substitutions(scan).iter().any(|substitution| is_zoned(&substitution.types)))
    };
    if !table_types.iter().any(is_zoned) && !plan.exists(reads_zoned_time)? {
        return Ok(plan);
    }
    let rewrite_node = |node: LogicalPlan| {
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        node.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(Transformed::yes(name.restore(check_casts(expression, &schema, false)?)))
        })
    };
    Ok(plan.transform_up(rewrite_node)?.data)
}

#[recursive::recursive]
fn check_casts(expression: Expr, schema: &DFSchema, is_explicit: bool) -> Result<Expr> {
    let has_explicit_child = is_explicit_cast(&expression);
    let check_child = |child| check_casts(child, schema, has_explicit_child).map(Transformed::yes);
    let mut expression = expression.map_children(check_child)?.data;
    if !is_explicit
        && !drops_time_offset(&expression)
        && let Expr::ScalarFunction(cast) = &mut expression
        && cast.name() == "cast"
        && let Some(target_leaves) = get_return_type(cast).as_ref().map(list_leaf_types)
        && target_leaves.iter().any(|leaf_type| matches!(leaf_type, DataType::Time64(_)))
    {
        let source = cast.args[0].get_type(schema)?;
        let get_flag =
            |leaf_types| if matches!(leaf_types, (DataType::Utf8View, DataType::Time64(_))) { '1' } else { '0' };
        let mask: String = std::iter::zip(list_leaf_types(&source), target_leaves).map(get_flag).collect();
        if mask.contains('1') {
            cast.args[0] = call_with_mask("check_time_offsets", std::mem::take(&mut cast.args[0]), mask, &source)?;
        }
    }
    Ok(expression)
}
