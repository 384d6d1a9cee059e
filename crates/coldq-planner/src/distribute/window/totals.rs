//! Computes aggregates over whole partitions by a distributed `GROUP BY`, whose groups every task joins to its rows.
//!
//! The rows stay in their tasks, so no task gets all rows of a frequent key.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan, Routing, replace_children};
use coldq_functions::AggregateId;
use coldq_operators::window::{WindowCall, get_window_expressions};
use datafusion::common::{JoinType, NullEquality};
use datafusion::error::Result;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::WindowExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

use super::{MAX_BOUNDARY_SHARE, name_columns, skip_sort};
use crate::cost::{AGGREGATE_SECONDS_PER_ROW, JOIN_PROBE_SECONDS_PER_ROW, MAX_TASK_INPUT_BYTES, estimate_row_bytes};
use crate::distribute::cells::CellSource;
use crate::distribute::join_inputs::{create_schema, scan_keys};
use crate::distribute::relation::Relation;
use crate::distribute::shared_rows::SharedRows;
use crate::distribute::{Distributor, RequiredProperties};
use crate::row_pipeline::{RowPipeline, list_columns, project_columns, substitute_all, substitute_columns};

/// The stages that aggregating committed rows takes beyond hash partitioning them.
pub(super) const TOTALS_STAGE_COUNT: u32 = 2;

pub(super) struct AggregateCall {
    pub function: Arc<AggregateUDF>,
    pub arguments: Vec<Expression>,
    pub filter: Option<Expression>,
}

/// Returns `keys` and then the results of `calls` for each group of `rows`.
pub(super) fn group_rows(rows: Plan, keys: Vec<Expression>, calls: Vec<AggregateCall>) -> Result<Plan> {
    let (schema, filters) = (rows.schema(), calls.iter().map(|call| call.filter.clone()).collect());
    let create_aggregate = |(index, call): (usize, AggregateCall)| {
        let builder = AggregateExprBuilder::new(call.function, call.arguments).schema(Arc::clone(&schema));
        builder.alias(format!("total_{index}")).build().map(Arc::new)
    };
    let aggregates = calls.into_iter().enumerate().map(create_aggregate).try_collect()?;
    let group_by = PhysicalGroupBy::new_single(name_columns(keys, "key"));
    Ok(Arc::new(AggregateExec::try_new(AggregateMode::Single, group_by, aggregates, filters, rows, schema)?))
}

/// Appends to each of `rows` the values of its group. `groups` has the values of `keys` as its first columns.
pub(super) fn join_groups(rows: Plan, keys: &[Expression], groups: &Plan) -> Result<Plan> {
    let [group_column_count, row_column_count] = [groups, &rows].map(|plan| plan.schema().fields().len());
    let mut on = list_columns(&groups.schema()).into_iter().zip(keys.iter().cloned()).collect_vec();
    on.extend(keys.is_empty().then(|| (lit(true), lit(true))));
    let projection = (group_column_count..group_column_count + row_column_count).chain(keys.len()..group_column_count);
    let join = HashJoinExec::try_new(
        Arc::clone(groups),
        Arc::clone(&rows),
        on,
        None,
        &JoinType::Inner,
        Some(projection.collect()),
        PartitionMode::CollectLeft,
        NullEquality::NullEqualsNull,
        false,
    )?;
    replace_children(&(Arc::new(join) as Plan), vec![Arc::clone(groups), rows])
}

/// A window node whose functions are all aggregates over whole, unordered partitions.
pub(super) struct Totals<'a> {
    node: &'a Plan,
    keys: &'a [Expression],
    calls: Vec<AggregateCall>,
    /// The estimated number of partitions.
    key_count: f64,
}

impl<'a> Totals<'a> {
    pub fn detect(node: &'a Plan, windows: &'a [Arc<dyn WindowExpr>], key_count: f64) -> Option<Self> {
        let keys = windows[0].partition_by();
        let parse_call = |window: &Arc<dyn WindowExpr>| {
            let WindowCall::Aggregate { aggregate, filter } = WindowCall::parse(window.as_ref())? else { return None };
            let (frame, function) = (window.get_window_frame(), Arc::new(aggregate.fun().clone()));
            let is_total =
                frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded() && window.order_by().is_empty();
            let has_large_result = aggregate.field().data_type().is_nested()
                && matches!(
                    AggregateId::identify_function(&function),
                    Some(AggregateId::Collect | AggregateId::Histogram)
                );
            (is_total && !has_large_result && window.partition_by() == keys).then(|| AggregateCall {
                function,
                arguments: aggregate.expressions(),
                filter: filter.cloned(),
            })
        };
        let totals = Self { node, keys, calls: windows.iter().map(parse_call).collect::<Option<_>>()?, key_count };
        let is_repeatable = !totals.iterate_expressions().any(is_volatile);
        is_repeatable.then_some(totals)
    }

    fn iterate_expressions(&self) -> impl Iterator<Item = &Expression> {
        self.keys.iter().chain(self.calls.iter().flat_map(|call| call.arguments.iter().chain(&call.filter)))
    }

    /// True if sending all groups to `task_count` tasks costs much less than exchanging `row_count` rows.
    pub fn can_broadcast(&self, row_count: f64, task_count: u32) -> bool {
        self.keys.is_empty()
            || (self.key_count * f64::from(task_count) <= MAX_BOUNDARY_SHARE * row_count
                && self.key_count * estimate_row_bytes(&self.node.schema()) <= MAX_TASK_INPUT_BYTES / 3.0)
    }

    /// Returns the window node's columns for `rows`, which have those of its input.
    pub fn join_groups(&self, rows: Plan, groups: &Plan) -> Result<Plan> {
        let join = join_groups(rows, self.keys, groups)?;
        project_columns(Arc::clone(&join), &list_columns(&join.schema()), &self.node.schema())
    }

    /// `columns` has, for each input column that the window reads, its expression on `rows`.
    fn create_aggregate(&self, rows: Plan, columns: &[Expression]) -> Result<Plan> {
        let lower_call = |call: &AggregateCall| {
            Ok(AggregateCall {
                function: Arc::clone(&call.function),
                arguments: substitute_all(&call.arguments, columns)?,
                filter: call.filter.as_ref().map(|filter| substitute_columns(filter, columns)).transpose()?,
            })
        };
        group_rows(rows, substitute_all(self.keys, columns)?, self.calls.iter().map(lower_call).collect::<Result<_>>()?)
    }
}

/// Returns the plan below all windows that `columns` of `plan` do not depend on, and those columns on it.
fn skip_windows(plan: &Plan, columns: Vec<Expression>) -> Result<(Plan, Vec<Expression>)> {
    let plan = skip_sort(plan);
    let pipeline = RowPipeline::decompose(plan)?;
    if pipeline.filters.is_empty() && get_window_expressions(&pipeline.source).is_some() {
        let (input, input_columns) = (pipeline.source.children()[0], substitute_all(&columns, &pipeline.columns)?);
        if input_columns.iter().flat_map(collect_columns).all(|column| column.index() < input.schema().fields().len()) {
            return skip_windows(input, input_columns);
        }
    }
    Ok((Arc::clone(plan), columns))
}

impl Distributor {
    /// Returns `None` unless the groups can be computed from a second scan of a table.
    pub(super) fn join_scanned_totals(
        &mut self,
        totals: &Totals<'_>,
        required: RequiredProperties,
    ) -> Result<Option<Relation>> {
        let Some(groups) = self.aggregate_second_scan(totals, required)? else { return Ok(None) };
        let seconds_per_row = JOIN_PROBE_SECONDS_PER_ROW + required.seconds_per_row;
        let required =
            RequiredProperties { sort_prefix: required.sort_prefix, ..RequiredProperties::unordered(seconds_per_row) };
        let relation = self.distribute(totals.node.children()[0], required)?;
        self.join_totals(totals, relation, &groups).map(Some)
    }

    /// Returns the plan of the groups, if they can be computed from a second scan of a table and are few.
    pub(super) fn aggregate_second_scan(
        &mut self,
        totals: &Totals<'_>,
        required: RequiredProperties,
    ) -> Result<Option<Plan>> {
        let child = totals.node.children()[0];
        let mut columns = list_columns(&child.schema());
        let indices = totals.iterate_expressions().flat_map(collect_columns).map(|column| column.index());
        let indices = indices.sorted().dedup().collect_vec();
        let (plan, values) = skip_windows(child, indices.iter().map(|&index| Arc::clone(&columns[index])).collect())?;
        let Some(source) = CellSource::detect(&plan)?.filter(|source| !source.has_groups) else { return Ok(None) };
        let seconds_per_row = JOIN_PROBE_SECONDS_PER_ROW + required.seconds_per_row;
        let later_seconds = self.estimator.estimate_row_count(&plan)? * (AGGREGATE_SECONDS_PER_ROW + seconds_per_row);
        let task_count = self.choose_cell_count(&[&source], later_seconds);
        if task_count == 1 || !totals.can_broadcast(source.table.scan.get_row_count() as f64, task_count) {
            return Ok(None);
        }
        let rows = match source.is_row_pipeline() {
            true => scan_keys(&source.table, &values)?,
            false => project_columns(Arc::clone(&plan), &values, &create_schema(&values, &plan.schema())?)?,
        };
        std::iter::zip(indices, list_columns(&rows.schema())).for_each(|(index, column)| columns[index] = column);
        totals.create_aggregate(rows, &columns).map(Some)
    }

    /// Commits `relation`, the window's input, and reads it once for the groups and once to join them.
    pub(super) fn join_committed_totals(&mut self, totals: &Totals<'_>, relation: Relation) -> Result<Relation> {
        let mut parts = Vec::new();
        let relation = relation.map_fragments(|fragment| {
            let output = self.stages.add_output(fragment, Routing::SINGLE_PARTITION);
            parts.push(SharedRows(output.clone()).into_plan(vec![Arc::clone(totals.node.children()[0])])?);
            output.read_aligned()
        })?;
        let rows = UnionExec::try_new(parts)?;
        self.join_totals(totals, relation, &totals.create_aggregate(Arc::clone(&rows), &list_columns(&rows.schema()))?)
    }

    fn join_totals(&mut self, totals: &Totals<'_>, relation: Relation, aggregate: &Plan) -> Result<Relation> {
        let groups = self.distribute(aggregate, RequiredProperties::unordered(0.0))?;
        let groups = self.broadcast(groups, relation.get_task_count())?;
        relation.map_fragments(|rows| {
            let plan = totals.join_groups(Arc::clone(&rows.plan), &groups)?;
            Ok(rows.extend_in_place(plan, 1.0, JOIN_PROBE_SECONDS_PER_ROW))
        })
    }
}
