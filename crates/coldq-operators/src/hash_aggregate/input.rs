//! Tells the scan below an aggregate how its columns are read, so that it can skip the times within one bucket.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan, replace_children};
use coldq_scan::TableScanExec;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::projection::ProjectionExec;

/// Each projection may multiply the size of the readers.
const MAX_PROJECTION_COUNT: usize = 3;

/// Returns a plan that gives `aggregate` the results of its own input. No other operator may read its rows.
pub(super) fn specialize_input(aggregate: &AggregateExec) -> Result<Plan> {
    let mut readers = aggregate.group_expr().input_exprs();
    readers.extend(aggregate.filter_expr().iter().flatten().cloned());
    for function in aggregate.aggr_expr() {
        readers.extend(function.expressions());
        readers.extend(function.order_bys().iter().map(|key| Arc::clone(&key.expr)));
    }
    let input = match aggregate.mode().input_mode() {
        AggregateInputMode::Raw => pass_readers_to_scan(aggregate.input(), readers, MAX_PROJECTION_COUNT)?,
        _ => None,
    };
    Ok(input.unwrap_or_else(|| Arc::clone(aggregate.input())))
}

/// Returns `None` unless `plan` is a scan below at most `projection_count` projections.
fn pass_readers_to_scan(plan: &Plan, readers: Vec<Expression>, projection_count: usize) -> Result<Option<Plan>> {
    if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
        return Ok(Some(Arc::new(scan.with_only_readers(readers))));
    }
    let Some(projection) = plan.downcast_ref::<ProjectionExec>().filter(|_| projection_count > 0) else {
        return Ok(None);
    };
    let inline_column = |node: Expression| {
        Ok(match node.downcast_ref::<Column>() {
            Some(column) => Transformed::yes(Arc::clone(&projection.expr()[column.index()].expr)),
            None => Transformed::no(node),
        })
    };
    let readers =
        readers.into_iter().map(|reader| Ok(reader.transform_up(inline_column)?.data)).collect::<Result<_>>()?;
    let input = pass_readers_to_scan(projection.input(), readers, projection_count - 1)?;
    input.map(|input| replace_children(plan, vec![input])).transpose()
}
