//! Plans a join of a table with a computed input for two sizes of that input, and lets its committed size choose.
//!
//! The cells of a table, and whether it is exchanged at all, are part of its scan's program. If the estimate of the other
//! input would decide them, the scan waits for that input. Both alternatives emit the same rows.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan, replace_children};
use coldq_operators::asof::AsofJoinExec;
use coldq_protocol::schedule::MAX_NARROW_TASK_COUNT;
use datafusion::error::Result;
use itertools::Itertools;

use crate::cost::{estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cells::CellSource;
use crate::distribute::relation::Relation;
use crate::distribute::scan::estimate_scan_seconds;
use crate::distribute::{Distributor, RequiredProperties};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};

/// Indexing and matching one row of the computed input.
const JOIN_SECONDS_PER_ROW: f64 = 200e-9;
/// The small alternative allows an input whose work is this fraction of the table's.
const SMALL_WORK_FRACTION: f64 = 0.5;
/// Alternatives are planned if the estimate is this many times that size, and so would double the tasks.
const MIN_ESTIMATE_RATIO: f64 = 5.0;

impl Distributor {
    /// Returns `None` unless `node` joins a table to an input whose estimate dominates the work and may be far too high.
    pub(super) fn distribute_by_input_size(
        &mut self,
        node: &Plan,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let is_join = node.is::<AsofJoinExec>() || JoinColumns::detect(node).is_some();
        if !is_join || node.fetch().is_some() || !self.stages.conditions.is_empty() {
            return Ok(None);
        }
        let children = node.children().into_iter().cloned().collect_vec();
        let (side, table) = match [CellSource::detect(&children[LEFT])?, CellSource::detect(&children[RIGHT])?] {
            [None, Some(table)] => (LEFT, table),
            [Some(table), None] => (RIGHT, table),
            _ => return Ok(None),
        };
        let (input, row_bytes) = (&children[side], estimate_row_bytes(&children[side].schema()));
        let seconds_per_row = estimate_transfer_seconds(row_bytes) + JOIN_SECONDS_PER_ROW;
        let table_seconds = estimate_scan_seconds(&table.table.scan) + table.compute_seconds;
        let max_row_count = SMALL_WORK_FRACTION * table_seconds / seconds_per_row;
        if self.cost_model.choose_task_count(table_seconds) < MAX_NARROW_TASK_COUNT / 2
            || self.estimator.estimate_row_count(input)? < MIN_ESTIMATE_RATIO * max_row_count
            || self.estimator.estimate_row_range(input)?[0] > max_row_count
        {
            return Ok(None);
        }
        let rows = self.commit_plan(input)?;
        self.measured_input_count += 1;
        let relation = self.plan_alternatives(&rows, max_row_count * row_bytes, |distributor, is_small| {
            let rows = if is_small { rows.clone().limit_estimates(max_row_count) } else { rows.clone() };
            let mut children = children.clone();
            children[side] = rows.into_plan(vec![Arc::clone(input)])?;
            distributor.distribute(&replace_children(node, children)?, required)
        });
        self.measured_input_count -= 1;
        relation.map(Some)
    }
}
