//! Places the right inputs of a chain in its cells. Joins that read the same rows at the same shift share one scan.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::BufferRows;
use coldq_operators::asof::{AsofJoinExec, AsofSpecification, JoinMode, ShareRightScan};
use coldq_operators::cells::{CellColumns, CellTree, RouteToCells, ShiftRange};
use coldq_scan::TableScanExec;
use datafusion::error::Result;
use datafusion::physical_expr::utils::reassign_expr_columns;
use datafusion::physical_plan::ExecutionPlan;

use super::Join;
use crate::distribute::Distributor;
use crate::distribute::cells::{PieceRows, SAMPLING_STAGE_COUNT};
use crate::distribute::join_inputs::has_deterministic_filter;
use crate::distribute::relation::Fragment;
use crate::physical::asof::{get_right_scan, map_right_expressions};
use crate::row_pipeline::{list_columns, project_columns};

/// Sharing a scan indexes the left rows twice, which pays if each has this many right rows.
const MIN_RIGHT_ROWS_PER_LEFT_ROW: f64 = 4.0;

/// Joins of a chain, and a scan with the right rows and columns of each.
struct ScanGroup {
    join_indices: Vec<usize>,
    scan: TableScanExec,
}

fn bind_by_name(expression: &Expression, scan: &TableScanExec) -> Result<Expression> {
    reassign_expr_columns(Arc::clone(expression), &scan.schema())
}

fn bind_cell_columns(join: &Join<'_>, scan: &TableScanExec) -> Result<CellColumns> {
    let CellColumns { key, time } = join.get_right_columns();
    Ok(CellColumns { key: key.map(|key| bind_by_name(&key, scan)).transpose()?, time: bind_by_name(&time, scan)? })
}

fn group_scans(joins: &[Join<'_>], shifts: &[ShiftRange]) -> Result<Vec<ScanGroup>> {
    let mut groups = Vec::<ScanGroup>::new();
    'joins: for (index, join) in joins.iter().enumerate() {
        let scan = get_right_scan(join.node).expect("the joins of a chain read tables");
        let may_share = has_deterministic_filter(scan)
            && scan.list_join_filters().is_empty()
            && join.right_row_count >= MIN_RIGHT_ROWS_PER_LEFT_ROW * join.left_row_count;
        for group in groups.iter_mut().filter(|group| may_share && shifts[group.join_indices[0]] == shifts[index]) {
            let Some(merged) = group.scan.merge_columns(scan)? else { continue };
            let [first, own] = [&joins[group.join_indices[0]], join]
                .map(|join| bind_cell_columns(join, &merged).map(|columns| (columns.key, columns.time)));
            if first? == own? {
                group.scan = merged;
                group.join_indices.push(index);
                continue 'joins;
            }
        }
        groups.push(ScanGroup { join_indices: vec![index], scan: scan.clone() });
    }
    Ok(groups)
}

impl Distributor {
    /// Returns the right rows of each of `joins` in the cells of `tree`, at its one of `shifts`. `left` has the cells' left rows.
    pub(super) fn place_right_inputs(
        &mut self,
        joins: &[Join<'_>],
        left: &mut Fragment,
        tree: &Arc<CellTree>,
        shifts: &[ShiftRange],
        pieces: PieceRows<'_>,
    ) -> Result<Vec<Fragment>> {
        let mut inputs = vec![None; joins.len()];
        for ScanGroup { join_indices, scan } in group_scans(joins, shifts)? {
            let (first_index, plan) = (join_indices[0], Arc::new(scan.clone()) as Plan);
            let columns = bind_cell_columns(&joins[first_index], &scan)?;
            let router = RouteToCells { tree: Arc::clone(tree), columns, shifts: vec![shifts[first_index]] };
            let (mut rows, cell_scan) = self.place_in_cells(&plan, &router, pieces, SAMPLING_STAGE_COUNT)?;
            if join_indices.len() > 1 {
                if BufferRows::find_in(&left.plan).is_none() {
                    left.plan = BufferRows::default().into_plan(vec![Arc::clone(&left.plan)])?;
                }
                let create_search = |&index: &usize| -> Result<Plan> {
                    let specification = map_right_expressions(joins[index].specification, |expression| {
                        bind_by_name(expression, &scan)
                    })?;
                    let specification = Arc::new(AsofSpecification { output_columns: Vec::new(), ..specification });
                    Ok(Arc::new(AsofJoinExec::new(
                        Arc::clone(&left.plan),
                        Arc::clone(&rows.plan),
                        specification,
                        JoinMode::Reduce,
                    )))
                };
                rows.plan = ShareRightScan::default()
                    .into_plan(join_indices.iter().map(create_search).collect::<Result<_>>()?)?;
            }
            for &index in &join_indices {
                let (join, schema) = (&joins[index], joins[index].node.get_right().schema());
                let columns = list_columns(&schema)
                    .iter()
                    .map(|column| bind_by_name(column, &scan))
                    .collect::<Result<Vec<_>>>()?;
                let index_seconds = cell_scan.as_ref().map_or(0.0, |scan| join.estimate_index_seconds(scan));
                let work_seconds = rows.work_seconds / join_indices.len() as f64 + index_seconds;
                let plan = project_columns(Arc::clone(&rows.plan), &columns, &schema)?;
                inputs[index] = Some(Fragment { work_seconds, ..Fragment::new(plan, rows.task_count, rows.row_count) });
            }
        }
        Ok(inputs.into_iter().flatten().collect())
    }
}
