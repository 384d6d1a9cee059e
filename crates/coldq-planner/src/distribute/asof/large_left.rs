//! Joins a large table on the left to far fewer right rows. The left rows stay in their cells, and none is deferred.
//!
//! Invariant: in a backward join, a right row can match only the times from its own to that of the next right row of its
//! key. It is sent to every cell that meets this interval, so each cell has all matches of its left rows. A cell that had
//! only its own right rows would defer the left rows before the first of each key, which are most if the right rows are sparse.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::asof::{Direction, JoinMode};
use coldq_operators::cells::{RouteIntervalsToCells, RouteToCells, ShiftRange, is_cell_time_type};
use datafusion::error::Result;
use datafusion::functions_window::lead_lag::{lag_udwf, lead_udwf};
use datafusion::logical_expr::WindowFrame;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::windows::create_window_expr;
use itertools::Itertools;

use super::{Join, NO_SHIFT, create_exchange_properties};
use crate::columns::{create_column, get_column_index};
use crate::cost::EXPRESSION_SECONDS_PER_ROW;
use crate::distribute::Distributor;
use crate::distribute::cells::{
    CellScan, CellSource, PieceRows, SAMPLING_STAGE_COUNT, build_subdivided_cells, choose_cell_key,
};
use crate::distribute::relation::{Fragment, Relation};
use crate::distribute::window::append_windows;
use crate::row_pipeline::{list_columns, project_columns};

/// The right rows are sorted and exchanged in stages of their own, so this many left rows must stay in place for each copy.
const MIN_LEFT_ROWS_PER_COPY: f64 = 4.0;

/// Returns the columns of the right input, then its computed keys, and last the time of each row's neighbor: the next row of
/// its key in a backward join, and the previous one in a forward join. Of tied rows, only the winner has a different time there.
fn append_neighbor_times(join: &Join<'_>) -> Result<Plan> {
    let (specification, right) = (join.specification, join.node.get_right());
    let tie_breakers = specification.tie_breakers.iter().map(|key| &key.expr);
    let expressions = specification.right_keys.iter().chain([&specification.right_time]).chain(tie_breakers);
    let computed = expressions.filter(|expression| get_column_index(expression).is_none()).unique().collect_vec();
    let schema = right.schema();
    let names = schema.fields().iter().map(|field| field.name().clone());
    let computed_columns = computed.iter().zip(0..).map(|(&key, index)| (Arc::clone(key), format!("asof_key_{index}")));
    let columns = list_columns(&schema).into_iter().zip(names).chain(computed_columns);
    let rows: Plan = Arc::new(ProjectionExec::try_new(columns, Arc::clone(right))?);
    let find_column = |expression: &Expression| {
        let computed_index = || Some(schema.fields().len() + computed.iter().position(|&key| key == expression)?);
        create_column(&rows.schema(), get_column_index(expression).or_else(computed_index).expect("it was projected"))
    };

    let (keys, time) =
        (specification.right_keys.iter().map(find_column).collect_vec(), find_column(&specification.right_time));
    let create_sort_key =
        |column: &Expression| PhysicalSortExpr::new(Arc::clone(column), Default::default()).nulls_last();
    let function = if specification.direction == Direction::Backward { lead_udwf() } else { lag_udwf() };
    let window = create_window_expr(
        &function.into(),
        "neighbor_time".to_owned(),
        std::slice::from_ref(&time),
        &keys,
        &[create_sort_key(&time)],
        Arc::new(WindowFrame::new(Some(true))),
        rows.schema(),
        false,
        false,
        None,
    )?;
    let tie_breakers =
        specification.tie_breakers.iter().map(|key| PhysicalSortExpr::new(find_column(&key.expr), key.options));
    let sort_keys = keys.iter().chain([&time]).map(create_sort_key).chain(tie_breakers).collect();
    append_windows(rows, sort_keys, vec![window])
}

impl Distributor {
    /// `source` is the left input. Returns `None` unless its cells can be read in place, and cells with only their own right
    /// rows would exchange far more.
    pub(super) fn join_large_left_input(&mut self, join: &Join<'_>, source: &CellSource) -> Result<Option<Relation>> {
        let right_time_type = join.specification.right_time.data_type(&join.node.get_right().schema())?;
        if join.specification.probes.len() > 1
            || join.node.get_history().is_some()
            || join.left_row_count < MIN_LEFT_ROWS_PER_COPY * join.right_row_count
            || !is_cell_time_type(&right_time_type)
        {
            return Ok(None);
        }
        let key_index = choose_cell_key(&source.table, &join.specification.left_keys);
        let join = &Join { specification: &self.complete_specification(join.node, key_index)?, ..*join };
        let (columns, shifts) = join.get_left_columns();
        let Some(scan) = CellScan::detect_computed_time(join.node.get_left(), &columns)? else { return Ok(None) };
        let task_count = self.choose_cell_count(&[source], join.estimate_compute_seconds());
        let task_count =
            task_count.max(self.cost_model.count_bounded_tasks(join.count_cells_for_memory(&scan, task_count)));
        if task_count == 1 || scan.is_scattered(task_count)? {
            return Ok(None);
        }
        let (tree, subtrees) = build_subdivided_cells(&[&scan.extents], scan.limit_cell_count(task_count))?;
        let part_count = join.key_count * tree.count_cells_per_key() + f64::from(tree.get_cell_count());
        // A filter such as `size >= 10000` may keep far fewer rows than expected, and then most left rows are deferred.
        let low_row_count = self.estimator.estimate_row_range(join.node.get_right())?[0].max(1.0);
        let copy_count = (low_row_count * join.right_row_count).sqrt() + part_count;
        // Reading the right rows in place defers, for each key and cell, the left rows between two of them.
        let moved_row_count = match CellScan::detect_computed_time(join.node.get_right(), &join.get_right_columns())? {
            Some(right) if right.is_cheaper_in_place(&tree, NO_SHIFT, SAMPLING_STAGE_COUNT)? => {
                join.left_row_count * (part_count / low_row_count).min(1.0)
            }
            _ => join.left_row_count,
        };
        if moved_row_count < MIN_LEFT_ROWS_PER_COPY * copy_count
            || !scan.is_clustered(&tree)?
            || !scan.is_cheaper_in_place(&tree, NO_SHIFT, SAMPLING_STAGE_COUNT)?
        {
            return Ok(None);
        }

        let left_router = RouteToCells { tree: Arc::new(tree), columns, shifts: NO_SHIFT.to_vec() };
        let right_router = RouteToCells {
            columns: join.get_right_columns(),
            shifts: vec![ShiftRange::from_shift(-shifts[0].first)],
            ..left_router.clone()
        };
        let right = self.route_right_intervals(join, right_router, join.right_row_count + part_count)?;
        let left = self.scan_cells(&scan, &left_router.tree, NO_SHIFT, PieceRows::Subcells(&subtrees))?;
        let left = Fragment { is_splittable: true, ..left };
        let mut relation = Relation::from(join.join_fragments([left, right], JoinMode::Complete, None));
        self.add_rows_outside_cells(&mut relation, Some(scan), std::slice::from_ref(join), &left_router)?;
        Ok(Some(relation))
    }

    /// Gives each cell of `router` the right rows that its times can match, about `copy_count` in all.
    fn route_right_intervals(&mut self, join: &Join<'_>, router: RouteToCells, copy_count: f64) -> Result<Fragment> {
        let (plan, cell_count) = (append_neighbor_times(join)?, router.tree.get_cell_count());
        let (right_schema, neighbor_index) = (join.node.get_right().schema(), plan.schema().fields().len() - 1);
        let is_backward = join.specification.direction == Direction::Backward;
        let operator = RouteIntervalsToCells {
            router,
            other_time: create_column(&plan.schema(), neighbor_index),
            default_time: if is_backward { i64::MAX } else { i64::MIN },
        };
        let relation = self.distribute(&plan, create_exchange_properties(&plan))?;
        let row_fraction = copy_count / relation.get_row_count().max(1.0);
        let relation = relation.map_fragments(|rows| {
            let labelled_rows = operator.clone().into_plan(vec![Arc::clone(&rows.plan)])?;
            let (schema, mut indices) = (labelled_rows.schema(), (0..right_schema.fields().len()).collect_vec());
            indices.push(neighbor_index + 1);
            let columns = indices.iter().map(|&index| create_column(&schema, index)).collect_vec();
            let plan = project_columns(labelled_rows, &columns, &schema.project(&indices)?)?;
            Ok(rows.extend(plan, row_fraction, 10.0 * EXPRESSION_SECONDS_PER_ROW * row_fraction, &[]))
        })?;
        self.partition_by_last_column(relation, cell_count)
    }
}
