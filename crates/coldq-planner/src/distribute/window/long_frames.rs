//! Computes counts, sums and extremes over `RANGE` frames that are longer than a cell.
//!
//! Invariant: if no frame of a cell's rows begins or ends in another cell, each of those frames has all or none of that
//! cell's rows of its partition. One row with their aggregates then stands for them. So a task reads only its own cell
//! and those at the ends of its frames, however long the frames are, and nothing is subtracted.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldq_fragment::{Expression, Operator as _, Plan};
use coldq_functions::AggregateId;
use coldq_operators::cells::{Cut, Region, RouteToCells, SelectCell, ShiftRange};
use coldq_operators::window::{WindowCall, get_bound_offset};
use coldq_scan::TaskAssignment;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::conjunction;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, CastExpr, is_not_null, lit, not};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::create_window_expr;
use datafusion::physical_plan::{ExecutionPlan, WindowExpr};
use itertools::Itertools;

use super::across_cells::{CellWindows, append_windows};
use super::totals::{AggregateCall, group_rows};
use super::{MAX_BOUNDARY_SHARE, count_parts, estimate_seconds_per_row, name_columns};
use crate::columns::get_column_index;
use crate::cost::AGGREGATE_SECONDS_PER_ROW;
use crate::distribute::Distributor;
use crate::distribute::cells::CellScan;
use crate::distribute::relation::Fragment;
use crate::distribute::scan::estimate_scan_seconds;
use crate::row_pipeline::{list_columns, project_columns};

/// Limits the mean number of cells that a task reads. Frames that end at the current row need about three.
const MAX_READ_CELL_COUNT: usize = 10;

/// A function, written as an aggregate that also merges its own results.
struct MergeableCall {
    function: AggregateId,
    /// The result for one row.
    value: Expression,
    is_count: bool,
}

impl MergeableCall {
    fn parse(window: &dyn WindowExpr) -> Option<Self> {
        let WindowCall::Aggregate { aggregate, filter } = WindowCall::parse(window)? else { return None };
        let (argument, data_type) =
            (aggregate.expressions().into_iter().exactly_one().ok()?, aggregate.field().data_type().clone());
        let (function, value, is_count) = match AggregateId::identify_function(aggregate.fun())? {
            AggregateId::Count => (AggregateId::Sum, is_not_null(argument).ok()?, true),
            function @ (AggregateId::Sum | AggregateId::Min | AggregateId::Max) => (function, argument, false),
            _ => return None,
        };
        let is_supported = !data_type.is_nested() && !filter.is_some_and(is_volatile);
        let mut value: Expression = Arc::new(CastExpr::new(value, data_type, None));
        if let Some(filter) = filter {
            value = Arc::new(CaseExpr::try_new(None, vec![(Arc::clone(filter), value)], None).ok()?);
        }
        is_supported.then_some(Self { function, value, is_count })
    }
}

/// Appends the parts of `region` in each cell of the subtree `cuts`, whose first cell is `first_cell`.
fn clip_region(cuts: &[(Cut, u32)], first_cell: usize, region: Region, parts: &mut Vec<(usize, Region)>) {
    let Some((&(cut, lower_count), descendants)) = cuts.split_first() else { return parts.push((first_cell, region)) };
    let (Region { keys, times }, (lower, upper)) = (region, descendants.split_at(lower_count as usize - 1));
    let halves = match cut {
        _ if cut.is_above(keys.1, times.1) => return clip_region(lower, first_cell, region, parts),
        _ if !cut.is_above(keys.0, times.0) => {
            return clip_region(upper, first_cell + lower_count as usize, region, parts);
        }
        Cut::Key(key, _) if keys.0 < key => [((keys.0, key - 1), times), ((key, keys.1), times)],
        Cut::Key(key, _) if key < keys.1 => [((key, key), times), ((key + 1, keys.1), times)],
        Cut::Key(_, time) | Cut::Time(time) => [(keys, (times.0, time - 1)), (keys, (time, times.1))],
    };
    halves.into_iter().for_each(|(keys, times)| clip_region(cuts, first_cell, Region { keys, times }, parts));
}

/// Returns, for each cell, itself and the cells in which a frame of its rows may begin or end.
fn list_read_cells(windows: &CellWindows<'_>, scan: &CellScan, router: &RouteToCells) -> Result<Vec<BTreeSet<usize>>> {
    let (tree, sign) = (&router.tree, if windows.ordering[0].options.descending { -1 } else { 1 });
    let frames = windows.functions.iter().map(|(window, _)| window.get_window_frame());
    let bounds = frames.flat_map(|frame| [&frame.start_bound, &frame.end_bound]);
    let offsets =
        bounds.filter_map(|bound| get_bound_offset(bound)?).filter(|&offset| offset != 0).unique().collect_vec();
    let mut read_cells = (0..tree.get_cell_count() as usize).map(|cell| BTreeSet::from([cell])).collect_vec();
    let (mut parts, mut cells) = (Vec::new(), Vec::new());
    for region in scan.extents.compute_regions(&tree.keys)? {
        clip_region(&tree.nodes.0, 0, region, &mut parts);
        for ((cell, Region { keys, times }), offset) in parts.drain(..).cartesian_product(&offsets) {
            let times = (times.0.saturating_add(sign * offset), times.1.saturating_add(sign * offset));
            tree.nodes.find_cells(&Region { keys, times }, &mut cells);
            read_cells[cell].extend(cells.drain(..).map(|other| other as usize));
        }
    }
    Ok(read_cells)
}

fn unite_predicates(predicates: &[Expression], cells: &BTreeSet<usize>) -> Expression {
    let unite = |left, right| Arc::new(BinaryExpr::new(left, Operator::Or, right)) as Expression;
    cells.iter().map(|&cell| Arc::clone(&predicates[cell])).tree_reduce(unite).unwrap_or_else(|| lit(false))
}

/// Returns a plan whose task `i` has the rows of `read_cells[i]` that the frames of cell `i` can reach.
fn scan_read_cells(scan: &CellScan, router: &RouteToCells, read_cells: &[BTreeSet<usize>]) -> Result<Plan> {
    let (table, tree) = (&scan.source.table.scan, &router.tree);
    let describe_cells = |shifts: ShiftRange| {
        let scan_shifts = ShiftRange { first: shifts.first + scan.shift, last: shifts.last + scan.shift };
        let predicates = tree.build_predicates(&scan.scan_columns, &[scan_shifts], &table.schema())?;
        Result::<_>::Ok((predicates, tree.assign_extents(&scan.extents, &[shifts])?))
    };
    let ((predicates, splits), (reach_predicates, reached_splits)) =
        (describe_cells(ShiftRange::NONE)?, describe_cells(router.shifts[0])?);
    let create_assignment = |(cell, others): (usize, &BTreeSet<usize>)| {
        let indices = others.iter().flat_map(|&other| &splits[other]).sorted().dedup();
        let indices = indices.filter(|index| reached_splits[cell].binary_search(index).is_ok());
        TaskAssignment {
            splits: indices.map(|&index| table.get_splits()[index].clone()).collect(),
            filter: Some(conjunction([Arc::clone(&reach_predicates[cell]), unite_predicates(&predicates, others)])),
        }
    };
    let assignments = read_cells.iter().enumerate().map(create_assignment).collect();
    scan.source.create_cell_plan(Arc::new(table.with_task_assignments(assignments)))
}

impl Distributor {
    /// `router` has the shifts from [`CellWindows::find_shifts`]. Returns `None` if a function cannot merge its results, or
    /// if the tasks would read or exchange too many rows.
    pub(super) fn compute_long_frames(
        &mut self,
        windows: &CellWindows<'_>,
        scan: &CellScan,
        router: &RouteToCells,
    ) -> Result<Option<Fragment>> {
        let calls: Option<Vec<_>> =
            windows.functions.iter().map(|(window, _)| MergeableCall::parse(window.as_ref())).collect();
        let has_column_keys = windows.get_sort_keys().iter().all(|key| get_column_index(&key.expr).is_some());
        let Some(calls) = calls.filter(|_| has_column_keys) else { return Ok(None) };
        let (tree, read_cells) = (&router.tree, list_read_cells(windows, scan, router)?);
        let read_count: usize = read_cells.iter().map(BTreeSet::len).sum();
        let reach = scan.count_opened_splits(tree, router.shifts[0])? as f64
            / scan.count_opened_splits(tree, ShiftRange::NONE)? as f64;
        let summary_count = count_parts(windows, tree) * reach;
        if read_count > MAX_READ_CELL_COUNT * read_cells.len()
            || summary_count > MAX_BOUNDARY_SHARE * scan.get_row_count()
        {
            return Ok(None);
        }

        let (input_schema, row_count) =
            (scan.source.plan.schema(), self.estimator.estimate_row_count(&scan.source.plan)?);
        let names = input_schema.fields().iter().map(|field| field.name().clone());
        let values = name_columns(calls.iter().map(|call| Arc::clone(&call.value)), "frame_value");
        let columns = list_columns(&input_schema).into_iter().zip(names).chain(values).collect_vec();
        let scan_rows = |cells: &[BTreeSet<usize>], factor: f64| {
            let plan = Arc::new(ProjectionExec::try_new(columns.clone(), scan_read_cells(scan, router, cells)?)?);
            let work_seconds = factor * (estimate_scan_seconds(&scan.source.table.scan) + scan.source.compute_seconds);
            Result::<_>::Ok(Fragment { work_seconds, ..Fragment::new(plan, tree.get_cell_count(), factor * row_count) })
        };
        let own_cells = (0..read_cells.len()).map(|cell| BTreeSet::from([cell])).collect_vec();
        let own_rows = scan_rows(&own_cells, 1.0)?;
        let plan = summarize_rows(windows, &calls, Arc::clone(&own_rows.plan))?;
        let summaries =
            own_rows.extend(plan, (summary_count / row_count.max(1.0)).min(1.0), AGGREGATE_SECONDS_PER_ROW, &[]);
        let summaries = self.route_relation(summaries.into(), router)?.plan;
        let predicates = tree.build_predicates(&router.columns, &[ShiftRange::NONE], &input_schema)?;
        let unread_predicates =
            read_cells.iter().map(|cells| not(unite_predicates(&predicates, cells))).try_collect()?;
        let summaries = SelectCell(unread_predicates).into_plan(vec![summaries])?;

        let read_factor = reach.min(read_count as f64 / read_cells.len() as f64);
        let rows = scan_rows(&read_cells, read_factor)?;
        let plan = Arc::new(CoalescePartitionsExec::new(UnionExec::try_new(vec![Arc::clone(&rows.plan), summaries])?));
        let plan = SelectCell(predicates.into()).into_plan(vec![append_merging_windows(windows, &calls, plan)?])?;
        let plan = project_results(&calls, plan, &windows.node.schema())?;
        Ok(Some(rows.extend(plan, 1.0 / read_factor, estimate_seconds_per_row(calls.len()), &[])))
    }
}

/// Returns one row for each partition of `rows`, with its keys, its least time and the merged values of `calls`.
fn summarize_rows(windows: &CellWindows<'_>, calls: &[MergeableCall], rows: Plan) -> Result<Plan> {
    let (schema, time) = (rows.schema(), &windows.ordering[0].expr);
    let values = list_columns(&schema).split_off(schema.fields().len() - calls.len());
    let functions = [AggregateId::Min].into_iter().chain(calls.iter().map(|call| call.function));
    let aggregates = functions.zip([time].into_iter().chain(&values)).map(|(function, value)| AggregateCall {
        function: function.get_function(),
        arguments: vec![Arc::clone(value)],
        filter: None,
    });
    // Without a key, an empty cell would have a group.
    let keys = if windows.keys.is_empty() { vec![lit(true)] } else { windows.keys.to_vec() };
    let groups = group_rows(rows, keys.clone(), aggregates.collect())?;
    let mut columns: Vec<_> =
        schema.fields().iter().map(|field| ScalarValue::try_from(field.data_type()).map(lit)).try_collect()?;
    for (source, result) in keys.iter().chain([time]).chain(&values).zip(list_columns(&groups.schema())) {
        if let Some(index) = get_column_index(source) {
            columns[index] = Arc::new(CastExpr::new(result, schema.field(index).data_type().clone(), None));
        }
    }
    project_columns(groups, &columns, &schema)
}

/// The last columns of `rows` are the values of `calls`.
fn append_merging_windows(windows: &CellWindows<'_>, calls: &[MergeableCall], rows: Plan) -> Result<Plan> {
    let values = list_columns(&rows.schema()).split_off(rows.schema().fields().len() - calls.len());
    let functions = itertools::izip!(&windows.functions, calls, values).map(|((window, _), call, value)| {
        let (function, name, frame) =
            (call.function.get_function().into(), window.name().to_owned(), Arc::clone(window.get_window_frame()));
        create_window_expr(
            &function,
            name,
            &[value],
            windows.keys,
            windows.ordering,
            frame,
            rows.schema(),
            false,
            false,
            None,
        )
    });
    append_windows(Arc::clone(&rows), windows.get_sort_keys(), functions.try_collect()?)
}

/// Returns the columns of `schema`, that of the window node. The last columns of `rows` are the results of `calls`.
fn project_results(calls: &[MergeableCall], rows: Plan, schema: &Schema) -> Result<Plan> {
    let mut columns = list_columns(&rows.schema());
    let results = columns.split_off(columns.len() - calls.len());
    columns.truncate(schema.fields().len() - calls.len());
    for (call, mut result) in calls.iter().zip(results) {
        if call.is_count {
            let count: Expression =
                Arc::new(CastExpr::new(Arc::clone(&result), schema.field(columns.len()).data_type().clone(), None));
            result = Arc::new(CaseExpr::try_new(None, vec![(is_not_null(result)?, count)], Some(lit(0_i64)))?);
        }
        columns.push(result);
    }
    project_columns(rows, &columns, schema)
}
