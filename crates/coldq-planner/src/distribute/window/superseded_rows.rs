//! Lets the first pass over a cell drop, as it scans, the rows that cannot decide a summary. It then sorts almost nothing.
//!
//! Invariant: each function treats the rows with equal keys of the [`KeepTopRows`] alike, and its state has at most one of
//! them, which is among the first in the operator's order.

use std::sync::Arc;

use coldq_fragment::Expression;
use coldq_operators::window::{KeepTopRows, RunningCall, RunningKind, SelectionKey};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::Schema;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, is_null};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::WindowExpr;
use itertools::Itertools;

use crate::row_pipeline::{substitute_all, substitute_columns};

/// Returns a value that determines `condition`. One key `venue` is cheaper than a key `venue = 'X'` for each venue.
fn find_deciding_value(condition: Expression, schema: &Schema) -> Expression {
    let Ok(column) = collect_columns(&condition).into_iter().exactly_one() else { return condition };
    let data_type = schema.field(column.index()).data_type();
    let is_equality = condition
        .downcast_ref::<BinaryExpr>()
        .is_some_and(|binary| *binary.op() == Operator::Eq && binary.left().children().is_empty());
    if data_type.is_string() || (data_type.is_integer() && is_equality) { Arc::new(column) } else { condition }
}

/// Returns an operator that keeps the rows which decide the final states of `calls`, if each call selects rows in one
/// order. `columns` has the calls' input columns as expressions on `schema`, the operator's input.
pub(super) fn find_deciding_rows(
    calls: &[Arc<dyn WindowExpr>],
    columns: &[Expression],
    schema: &Schema,
) -> Result<Option<KeepTopRows>> {
    let (mut keys, mut order_keys) = (Vec::new(), Vec::new());
    for window in calls {
        let Some(call) = RunningCall::parse(window.as_ref()) else { return Ok(None) };
        let (arguments, time) = (substitute_all(&call.arguments, columns)?, &window.order_by()[0]);
        let time = PhysicalSortExpr::new(substitute_columns(&time.expr, columns)?, time.options);
        keys.extend(substitute_all(window.partition_by(), columns)?);
        order_keys.push(match call.kind {
            RunningKind::Latest { .. } => {
                keys.extend(arguments.last().cloned());
                time.reverse()
            }
            RunningKind::Selection(selection) if selection.key == SelectionKey::Constant => {
                if selection.is_max {
                    time.reverse()
                } else {
                    time
                }
            }
            RunningKind::Selection(selection) => {
                let key = Arc::clone(&arguments[arguments.len() - 1]);
                PhysicalSortExpr::new(key, SortOptions::new(selection.is_max, selection.is_max))
            }
            _ => return Ok(None),
        });
        let conditions = substitute_all(&call.conditions, columns)?;
        keys.extend(conditions.into_iter().map(|condition| find_deciding_value(condition, schema)));
        for argument in &arguments[call.get_required_indices()] {
            keys.push(is_null(Arc::clone(argument))?);
        }
    }
    let Ok(order_key) = order_keys.into_iter().all_equal_value() else { return Ok(None) };
    let is_supported = KeepTopRows::is_order_type(&order_key.expr.data_type(schema)?);
    Ok(is_supported.then(|| KeepTopRows { keys: keys.into_iter().unique().collect(), order_key, rank_limit: 1 }))
}
