//! Computes the small inputs of the joins and totals below a window first, so that its cells can scan the table in place.
//!
//! Otherwise the joined rows would be committed, sampled and exchanged.

use std::sync::Arc;

use coldq_fragment::{Operator, Plan, replace_children};
use coldq_operators::window::get_window_expressions;
use datafusion::error::Result;
use datafusion::physical_plan::joins::HashJoinExec;
use itertools::Itertools;

use super::{MAX_BOUNDARY_SHARE, skip_sort};
use crate::cost::{MAX_TASK_INPUT_BYTES, estimate_row_bytes};
use crate::distribute::cells::{CellSource, replace_descendant};
use crate::distribute::join::Join;
use crate::distribute::join_inputs::replicate_plan;
use crate::distribute::{Distributor, RequiredProperties};
use crate::join_columns::{LEFT, RIGHT};
use crate::row_pipeline::RowPipeline;

/// Every cell holds this much of a small input in memory, beside the rows that it sorts.
const MAX_SMALL_INPUT_BYTES: f64 = MAX_TASK_INPUT_BYTES / 10.0;

impl Distributor {
    /// Returns a plan with the rows of `plan` in any order, unless no input of it is worth a broadcast.
    #[recursive::recursive]
    pub(super) fn broadcast_small_inputs(&mut self, plan: &Plan, seconds_per_row: f64) -> Result<Option<Plan>> {
        let node = RowPipeline::decompose(skip_sort(plan))?.source;
        let replacement = if get_window_expressions(&node).is_some() {
            self.replace_totals(&node, seconds_per_row)?
        } else if node.is::<HashJoinExec>() && node.fetch().is_none() {
            self.broadcast_join_input(&node, seconds_per_row)?
        } else {
            None
        };
        replacement.map(|replacement| replace_descendant(plan, &node, replacement)).transpose()
    }

    /// Returns the window `node` as a join with its groups, if it has only totals of a table's rows.
    fn replace_totals(&mut self, node: &Plan, seconds_per_row: f64) -> Result<Option<Plan>> {
        let required = RequiredProperties::unordered(seconds_per_row);
        let Some(totals) = self.describe_window(node, required)?.totals else { return Ok(None) };
        let rows = skip_sort(node.children()[0]);
        let Some(groups) = self.aggregate_second_scan(&totals, required)? else { return Ok(None) };
        let Some(reader_count) = self.count_readers(&groups, rows, seconds_per_row)? else { return Ok(None) };
        totals.join_groups(Arc::clone(rows), &self.share_by_broadcast(&groups, reader_count)?).map(Some)
    }

    fn broadcast_join_input(&mut self, node: &Plan, seconds_per_row: f64) -> Result<Option<Plan>> {
        let mut children = node.children().into_iter().cloned().collect_vec();
        let is_left_smaller = self.estimator.estimate_row_count(&children[LEFT])?
            <= self.estimator.estimate_row_count(&children[RIGHT])?;
        let small_side = if is_left_smaller { LEFT } else { RIGHT };
        let small_input = Arc::clone(&children[small_side]);
        if !Join::try_new(node)?.can_broadcast(small_side) {
            return Ok(None);
        }
        let large_input = self.broadcast_small_inputs(&children[1 - small_side], seconds_per_row)?;
        let is_changed = large_input.is_some();
        children[1 - small_side] = large_input.unwrap_or_else(|| Arc::clone(&children[1 - small_side]));
        let node = if is_changed { replace_children(node, children.clone())? } else { Arc::clone(node) };
        if replicate_plan(&small_input)?.is_none()
            && let Some(reader_count) = self.count_readers(&small_input, &children[1 - small_side], seconds_per_row)?
            && !self.has_pruning_input(&node)?
        {
            children[small_side] = self.share_by_broadcast(&small_input, reader_count)?;
            return replace_children(&node, children).map(Some);
        }
        Ok(is_changed.then_some(node))
    }

    /// Returns the number of cells of `rows`, if those read a table, and sending `small_input` to each costs much less
    /// than exchanging it.
    fn count_readers(&mut self, small_input: &Plan, rows: &Plan, seconds_per_row: f64) -> Result<Option<u32>> {
        let Some(source) = CellSource::detect(rows)?.filter(|source| !source.has_groups) else { return Ok(None) };
        let seconds = self.estimator.estimate_row_count(rows)? * seconds_per_row;
        let cell_count = self.choose_cell_count(&[&source], seconds);
        let [_, row_count] = self.estimator.estimate_row_range(small_input)?;
        let is_small = row_count * estimate_row_bytes(&small_input.schema()) <= MAX_SMALL_INPUT_BYTES
            && row_count * f64::from(cell_count) <= MAX_BOUNDARY_SHARE * source.table.scan.get_row_count() as f64;
        Ok((is_small && cell_count > 1).then_some(cell_count))
    }

    /// Returns a plan with the rows of `plan` that [`replicate_plan`] accepts.
    fn share_by_broadcast(&mut self, plan: &Plan, reader_count: u32) -> Result<Plan> {
        let mut shared = self.commit_plan(plan)?;
        shared.0.broadcast_plan = Some(self.broadcast(shared.read_rows()?, reader_count)?);
        shared.into_plan(vec![Arc::clone(plan)])
    }
}
