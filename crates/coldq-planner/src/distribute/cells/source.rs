//! Finds the table below a plan whose cells can be computed from the table's cells.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::window::KeepTopRows;
use datafusion::common::internal_err;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::physical_expr::expressions::UnKnownColumn;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use crate::cost::{JOIN_PROBE_SECONDS_PER_ROW, MERGE_SECONDS_PER_ROW, SORT_SECONDS_PER_ROW};
use crate::distribute::Distributor;
use crate::distribute::aggregate::find_raw_aggregate;
use crate::distribute::join::Join;
use crate::distribute::join_inputs::replicate_plan;
use crate::distribute::lineage::list_child_values;
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::sort::find_window_sort;
use crate::row_pipeline::{RowPipeline, ScanSource, project_columns, substitute_all, substitute_columns};
use crate::statistics::CardinalityEstimator;

/// With more rows in a group, partial states of a fixed size are so few that exchanging them costs little.
pub(crate) const MAX_ROWS_PER_GROUP: f64 = 16.0;

/// A node whose output rows with given values of its keys depend only on the input rows with those values.
struct KeyedNode {
    /// The node as a cell runs it.
    node: Plan,
    input: Plan,
    /// For each leading output column that is a key, the expression on `input` that it copies.
    keys: Vec<Option<Expression>>,
    seconds_per_row: f64,
}

impl KeyedNode {
    fn detect(node: &Plan) -> Result<Option<Self>> {
        let create_node = |input: &Plan, keys, seconds_per_row| Self {
            node: Arc::clone(node),
            input: Arc::clone(input),
            keys,
            seconds_per_row,
        };
        if let Some(aggregate) = find_raw_aggregate(node).filter(|aggregate| !aggregate.group_expr().has_grouping_set())
        {
            let keys = list_child_values(&(Arc::new(aggregate.clone()) as Plan), 0);
            return Ok(Some(create_node(aggregate.input(), keys, MERGE_SECONDS_PER_ROW)));
        }
        if let Some(input) = find_window_sort(node).map(SortExec::input) {
            let input = if KeepTopRows::find_in(input).is_some() { input.children()[0] } else { input };
            return Ok(Some(create_node(input, list_child_values(node, 0), SORT_SECONDS_PER_ROW)));
        }
        // Several cells or passes may compute one row.
        let is_repeatable = node.downcast_ref::<HashJoinExec>().is_some_and(|join| {
            node.fetch().is_none() && !join.filter().is_some_and(|filter| is_volatile(filter.expression()))
        });
        for side in (0..2).filter(|_| is_repeatable) {
            let (join, input) = (Join::try_new(node)?, node.children()[side]);
            if join.can_broadcast(1 - side)
                && let Some(small_input) = replicate_plan(node.children()[1 - side])?
            {
                // Committed rows keep their estimates until `create_cell_plan`.
                let committed_input =
                    Some(node.children()[1 - side]).filter(|&input| SharedRows::find_in(input).is_some());
                let mut children = vec![committed_input.cloned().unwrap_or(small_input)];
                children.insert(side, Arc::clone(input));
                let keyed = create_node(input, list_child_values(node, side), JOIN_PROBE_SECONDS_PER_ROW);
                return Ok(Some(Self { node: join.create_plan(children, 1 - side)?, ..keyed }));
            }
        }
        Ok(None)
    }
}

/// A scan below filters, projections, aggregates, windows and joins with small tables. A filter on the keys that all those
/// share may be applied to the scan instead of the plan.
#[derive(Debug, Clone)]
pub(crate) struct CellSource {
    pub plan: Plan,
    /// The scan, and each column of `plan` as an expression on it. A column that is no such key is an [`UnKnownColumn`].
    pub table: ScanSource,
    /// The part of `plan` below all such nodes, and its columns on the scan.
    base: (Plan, Vec<Expression>),
    /// The time of the nodes above `base`.
    pub compute_seconds: f64,
    /// True if one of those is an aggregate or a window.
    pub has_groups: bool,
}

impl CellSource {
    pub fn detect(plan: &Plan) -> Result<Option<Self>> {
        if let Some(table) = ScanSource::detect(plan)? {
            let base = (Arc::clone(plan), table.columns.clone());
            return Ok(Some(Self { plan: Arc::clone(plan), table, base, compute_seconds: 0.0, has_groups: false }));
        }
        let RowPipeline { source: node, columns, .. } = RowPipeline::decompose(plan)?;
        let Some(keyed) = KeyedNode::detect(&node)? else { return Ok(None) };
        let Some(mut source) = Self::detect(&keyed.input)? else { return Ok(None) };
        let mut estimator = CardinalityEstimator::default();
        // A join may select the most frequent keys, so its estimate says little.
        source.has_groups |= !node.is::<HashJoinExec>();
        if source.has_groups
            && estimator.estimate_row_count(&node)? * MAX_ROWS_PER_GROUP
                < estimator.estimate_row_count(&source.base.0)?
        {
            return Ok(None);
        }
        let mut node_columns = vec![Arc::new(UnKnownColumn::new("value")) as Expression; node.schema().fields().len()];
        for (column, key) in std::iter::zip(&mut node_columns, &keyed.keys) {
            if let Some(key) = key {
                *column = substitute_columns(key, &source.table.columns)?;
            }
        }
        source.table.columns = substitute_all(&columns, &node_columns)?;
        source.compute_seconds += estimator.estimate_row_count(&keyed.input)? * keyed.seconds_per_row;
        let replacement = replace_descendant(&keyed.node, &keyed.input, source.plan)?;
        Ok(Some(Self { plan: replace_descendant(plan, &node, replacement)?, ..source }))
    }

    /// True if the plan has only filters and projections, so that it may run on any division of the scanned rows.
    pub fn is_row_pipeline(&self) -> bool {
        Arc::ptr_eq(&self.plan, &self.base.0)
    }

    /// Returns the plan with `rows` in place of its scan.
    pub fn replace_scan(&self, rows: Plan) -> Result<Plan> {
        replace_descendant(&self.plan, &self.base.0, project_columns(rows, &self.base.1, &self.base.0.schema())?)
    }

    /// Like [`Self::replace_scan`], but the result is a task's plan, not one to distribute.
    pub fn create_cell_plan(&self, rows: Plan) -> Result<Plan> {
        let read_broadcast = |node: Plan| match SharedRows::find_broadcast_plan(&node) {
            Some(reader) => Ok(Transformed::new(reader, true, TreeNodeRecursion::Jump)),
            None => Ok(Transformed::no(node)),
        };
        Ok(self.replace_scan(rows)?.transform_down(read_broadcast)?.data)
    }
}

/// Whether the scanned row alone determines `expression`, which was built from the columns of a [`CellSource`].
pub(super) fn is_determined_by_scan(expression: &Expression) -> bool {
    !is_volatile(expression) && matches!(expression.exists(|node| Ok(node.is::<UnKnownColumn>())), Ok(false))
}

/// Replaces `descendant`, which is found below `root` by its address.
pub(crate) fn replace_descendant(root: &Plan, descendant: &Plan, replacement: Plan) -> Result<Plan> {
    let result = Arc::clone(root).transform_down(|node| {
        Ok(match Arc::ptr_eq(&node, descendant) {
            true => Transformed::new(Arc::clone(&replacement), true, TreeNodeRecursion::Jump),
            false => Transformed::no(node),
        })
    })?;
    if result.transformed {
        Ok(result.data)
    } else {
        internal_err!("{} is not below {}", descendant.name(), root.name())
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
