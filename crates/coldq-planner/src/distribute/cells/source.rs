//! Finds the table below a plan whose cells can be computed from the table's cells.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, replace_children};
use coldq_operators::window::{KeepTopRows, get_window_expressions};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::UnKnownColumn;

use crate::columns::get_column_indices;
use crate::cost::{MERGE_SECONDS_PER_ROW, SORT_SECONDS_PER_ROW};
use crate::distribute::Distributor;
use crate::distribute::aggregate::find_raw_aggregate;
use crate::distribute::sort::find_window_sort;
use crate::row_pipeline::{RowPipeline, ScanSource, project_columns, substitute_all};
use crate::statistics::CardinalityEstimator;

/// With more rows in a group, partial states of a fixed size are so few that exchanging them costs little.
pub(crate) const MAX_ROWS_PER_GROUP: f64 = 16.0;

/// A scan below filters, projections, aggregates and windows. A filter on the keys that all those aggregates and windows
/// share may be applied to the scan instead of the plan.
#[derive(Debug, Clone)]
pub(crate) struct CellSource {
    pub plan: Plan,
    /// The scan, and each column of `plan` as an expression on it. A column that is no such key is an [`UnKnownColumn`].
    pub table: ScanSource,
    /// The part of `plan` below all aggregates and windows, and its columns on the scan.
    base: (Plan, Vec<Expression>),
    /// The time of the aggregates and windows.
    pub compute_seconds: f64,
}

impl CellSource {
    pub fn detect(plan: &Plan) -> Result<Option<Self>> {
        if let Some(table) = ScanSource::detect(plan)? {
            let base = (Arc::clone(plan), table.columns.clone());
            return Ok(Some(Self { plan: Arc::clone(plan), table, base, compute_seconds: 0.0 }));
        }
        let RowPipeline { source: node, columns, .. } = RowPipeline::decompose(plan)?;
        // Each key is a column of `node`, and the expression on `input` that it copies.
        let (input, key_columns, keys, seconds_per_row) = if let Some(aggregate) = find_raw_aggregate(&node)
            && !aggregate.group_expr().has_grouping_set()
        {
            let keys = aggregate.group_expr().input_exprs();
            (aggregate.input(), (0..keys.len()).collect(), keys, MERGE_SECONDS_PER_ROW)
        } else if let Some((windows, sort)) = get_window_expressions(&node).zip(find_window_sort(&node)) {
            let (input, keys) = (sort.input(), windows[0].partition_by());
            let input = if KeepTopRows::find_in(input).is_some() { input.children()[0] } else { input };
            (input, get_column_indices(keys), keys.to_vec(), SORT_SECONDS_PER_ROW)
        } else {
            return Ok(None);
        };
        let Some(mut source) = Self::detect(input)? else { return Ok(None) };
        let mut estimator = CardinalityEstimator::default();
        if key_columns.len() < keys.len()
            || estimator.estimate_row_count(&node)? * MAX_ROWS_PER_GROUP
                < estimator.estimate_row_count(&source.base.0)?
        {
            return Ok(None);
        }
        let mut node_columns = vec![Arc::new(UnKnownColumn::new("value")) as Expression; node.schema().fields().len()];
        for (column_index, key) in std::iter::zip(key_columns, substitute_all(&keys, &source.table.columns)?) {
            node_columns[column_index] = key;
        }
        source.table.columns = substitute_all(&columns, &node_columns)?;
        source.compute_seconds += estimator.estimate_row_count(input)? * seconds_per_row;
        Ok(Some(Self { plan: Arc::clone(plan), ..source }))
    }

    /// True if the plan has no aggregate or window, so that it may run on any division of the scanned rows.
    pub fn is_row_pipeline(&self) -> bool {
        Arc::ptr_eq(&self.plan, &self.base.0)
    }

    /// Returns the plan with `rows` in place of its scan.
    pub fn replace_scan(&self, rows: Plan) -> Result<Plan> {
        replace_descendant(&self.plan, &self.base.0, project_columns(rows, &self.base.1, &self.base.0.schema())?)
    }
}

/// Replaces `descendant`, which is at the end of a chain of only children below `node`.
pub(crate) fn replace_descendant(node: &Plan, descendant: &Plan, replacement: Plan) -> Result<Plan> {
    match Arc::ptr_eq(node, descendant) {
        true => Ok(replacement),
        false => replace_children(node, vec![replace_descendant(node.children()[0], descendant, replacement)?]),
    }
}

impl Distributor {
    /// Returns the count of the tasks that compute `sources` and then take `later_seconds`.
    pub fn choose_cell_count(&self, sources: &[&CellSource], later_seconds: f64) -> u32 {
        let scans = Vec::from_iter(sources.iter().map(|source| &source.table.scan));
        self.choose_scan_task_count(
            &scans,
            later_seconds + sources.iter().map(|source| source.compute_seconds).sum::<f64>(),
        )
    }
}
