//! Scans and exchanges the input of a self-join once. The hash join then replays it to both sides from memory.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Relabel};
use coldq_operators::cells::{CellColumns, RouteToCells};
use datafusion::error::Result;
use datafusion::physical_expr::utils::reassign_expr_columns;
use datafusion::physical_plan::ExecutionPlan;
use itertools::Itertools;

use crate::columns::get_column_index;
use crate::cost::{EXPRESSION_SECONDS_PER_ROW, estimate_row_bytes, estimate_transfer_seconds};
use crate::distribute::cells::{CellScan, PieceRows, SAMPLING_STAGE_COUNT};
use crate::distribute::exchange::KEEP_ROWS;
use crate::distribute::join::Join;
use crate::distribute::join_inputs::{create_schema, has_deterministic_filter};
use crate::distribute::relation::Fragment;
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::{ScanSource, list_columns, project_columns, substitute_all, substitute_columns};

/// A join whose inputs are the same rows of one table, with the same keys.
pub(crate) struct SelfJoin<'a> {
    join: &'a Join<'a>,
    /// Has the columns of both inputs.
    rows: Plan,
    /// For each input, its columns in `rows`.
    side_columns: [Vec<Expression>; 2],
    keys: Vec<Expression>,
}

impl<'a> SelfJoin<'a> {
    pub fn detect(join: &'a Join<'a>) -> Result<Option<Self>> {
        let children = join.node.children();
        let (Some(left), Some(right)) = (ScanSource::detect(children[0])?, ScanSource::detect(children[1])?) else {
            return Ok(None);
        };
        let Some(scan) = left.scan.merge_columns(&right.scan)?.filter(has_deterministic_filter) else {
            return Ok(None);
        };
        let scan_schema = scan.schema();
        let mut columns: Vec<Expression> = Vec::new();
        let mut column_indices = [Vec::new(), Vec::new()];
        for (source, indices) in std::iter::zip([&left, &right], &mut column_indices) {
            for column in &source.columns {
                let column = reassign_expr_columns(Arc::clone(column), &scan_schema)?;
                indices.push(columns.iter().position(|existing| **existing == *column).unwrap_or_else(|| {
                    columns.push(column);
                    columns.len() - 1
                }));
            }
        }
        let schema = create_schema(&columns, &scan_schema)?;
        let shared_columns = list_columns(&schema);
        let side_columns = column_indices
            .map(|indices| indices.into_iter().map(|index| Arc::clone(&shared_columns[index])).collect_vec());
        let keys = substitute_all(&join.keys[0], &side_columns[0])?;
        if keys != substitute_all(&join.keys[1], &side_columns[1])? {
            return Ok(None);
        }
        let rows = project_columns(Arc::new(scan), &columns, &schema)?;
        Ok(Some(Self { join, rows, side_columns, keys }))
    }

    /// Returns both inputs of the join, from the tasks that have `rows`. The first bears the work of producing them.
    fn create_inputs(&self, mut rows: Fragment) -> Result<Vec<Fragment>> {
        let mut inputs = Vec::new();
        for (child, columns) in std::iter::zip(self.join.node.children(), &self.side_columns) {
            let plan = project_columns(Arc::clone(&rows.plan), columns, &child.schema())?;
            let plan = Relabel { schema: child.schema() }.into_plan(vec![plan])?;
            let source_columns = columns.iter().map(get_column_index).collect_vec();
            inputs.push(rows.clone().extend(plan, 1.0, EXPRESSION_SECONDS_PER_ROW, &source_columns));
            rows.work_seconds = 0.0;
        }
        Ok(inputs)
    }
}

impl Distributor {
    /// Returns the inputs of `join`, partitioned by hash of its keys.
    pub fn partition_self_join(&mut self, join: &SelfJoin<'_>, task_count: u32) -> Result<Vec<Fragment>> {
        let transfer_seconds = estimate_transfer_seconds(estimate_row_bytes(&join.rows.schema()));
        let relation = self.distribute(&join.rows, RequiredProperties::unordered(transfer_seconds))?;
        join.create_inputs(self.partition_by_hash(relation, &join.keys, task_count, KEEP_ROWS)?)
    }

    /// Returns the inputs of `join` in the cells of `left_router`, whose columns are keys of the left input.
    pub fn place_self_join_in_cells(
        &mut self,
        join: &SelfJoin<'_>,
        left_router: &RouteToCells,
    ) -> Result<Vec<Fragment>> {
        let lower_key = |key: &Expression| substitute_columns(key, &join.side_columns[0]);
        let CellColumns { key, time } = &left_router.columns;
        let columns = CellColumns { key: key.as_ref().map(lower_key).transpose()?, time: lower_key(time)? };
        let router = RouteToCells { columns, ..left_router.clone() };
        let scan = CellScan::detect_computed_time(&join.rows, &router.columns)?;
        join.create_inputs(
            self.place_scan_in_cells(&join.rows, scan, &router, PieceRows::Whole, SAMPLING_STAGE_COUNT)?.0,
        )
    }
}
