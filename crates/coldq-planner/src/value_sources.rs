//! Follows values of a plan's rows to the leaves that they come from, and evaluates them on `VALUES` lists.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan, evaluate_to_array};
use coldq_operators::asof::AsofJoinExec;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::common::JoinType;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::datasource::source::DataSourceExec;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::materialized_cte::MaterializedCteScanExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

use crate::columns::create_column;
use crate::distribute::join_filter::is_filter_key_type;
use crate::distribute::lineage::list_child_values;
use crate::join_columns::{JoinColumns, LEFT};
use crate::row_pipeline::{can_substitute, substitute_columns};
use crate::time_bounds::TableBodies;

fn get_literal_batch(node: &Plan) -> Option<RecordBatch> {
    let source = node.downcast_ref::<DataSourceExec>()?.data_source().downcast_ref::<MemorySourceConfig>()?;
    let batch = concat_batches(&source.original_schema(), source.partitions().iter().flatten()).ok()?;
    source.projection().as_ref().map_or(Some(batch.clone()), |indices| batch.project(indices).ok())
}

/// Returns values on a child of `node` such that each output row has those of one row of the child.
pub(crate) fn list_copied_values(node: &Plan, child_index: usize) -> Vec<Option<Expression>> {
    let (child_schema, values) = (node.children()[child_index].schema(), list_child_values(node, child_index));
    match JoinColumns::detect(node) {
        Some(join) if !matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi) => {
            let columns = join.list_source_columns(child_index).into_iter();
            columns.map(|index| Some(create_column(&child_schema, index?))).collect()
        }
        _ if node.is::<UnionExec>() || (node.is::<AsofJoinExec>() && child_index != LEFT) => Vec::new(),
        _ if node.is::<ProjectionExec>() => values,
        // Equal values of other types may differ, as 0.0 and -0.0 do.
        _ => {
            let has_key_type = |value: &Expression| {
                value.data_type(&child_schema).is_ok_and(|data_type| is_filter_key_type(&data_type))
            };
            values.into_iter().map(|value| value.filter(has_key_type)).collect()
        }
    }
}

/// Returns leaves of `plan`, each with those of `expressions` that it determines, written on its columns. Every row of
/// `plan` has the values of one row of that leaf.
#[recursive::recursive]
pub(crate) fn list_value_sources(
    plan: &Plan,
    expressions: &[Option<Expression>],
) -> Vec<(Plan, Vec<Option<Expression>>)> {
    if expressions.iter().all(Option::is_none) {
        return Vec::new();
    }
    if plan.children().is_empty() {
        return vec![(
            Arc::clone(plan),
            expressions.iter().map(|value| value.clone().filter(can_substitute)).collect(),
        )];
    }
    let list_child_sources = |(child_index, child): (usize, &Plan)| {
        let values = list_copied_values(plan, child_index);
        let lower_expression = |expression: &Option<Expression>| {
            let expression = expression.as_ref().filter(|expression| can_substitute(expression))?;
            let indices = collect_columns(expression).iter().map(|column| column.index()).collect_vec();
            let is_copied = indices.iter().all(|&index| values.get(index).is_some_and(Option::is_some));
            let values = values.iter().map(|value| Arc::clone(value.as_ref().unwrap_or(expression))).collect_vec();
            (is_copied && !indices.is_empty()).then(|| substitute_columns(expression, &values).ok())?
        };
        list_value_sources(child, &expressions.iter().map(lower_expression).collect_vec())
    };
    plan.children().into_iter().enumerate().flat_map(list_child_sources).collect()
}

/// Returns one array for each of `expressions` that literals determine. The arrays have equal lengths, and include the
/// values of every row of `plan` at one index.
#[recursive::recursive]
pub(crate) fn find_literal_rows(
    plan: &Plan,
    expressions: &[Option<Expression>],
    bodies: &TableBodies,
) -> Vec<Option<ArrayRef>> {
    let evaluate_on_leaf = |(leaf, values): (Plan, Vec<Option<Expression>>)| {
        if let Some(reader) = leaf.downcast_ref::<MaterializedCteScanExec>() {
            return Some(find_literal_rows(bodies.get(&reader.id())?, &values, bodies));
        }
        let batch = get_literal_batch(&leaf)?;
        // An expression may fail for a row that a filter removes.
        Some(values.iter().map(|value| evaluate_to_array(value.as_ref()?, &batch).ok()).collect_vec())
    };
    let (readers, leaves): (Vec<_>, Vec<_>) =
        list_value_sources(plan, expressions).into_iter().partition(|(leaf, _)| leaf.is::<MaterializedCteScanExec>());
    // Tables that each read the previous one twice would take exponential time if both readers were followed.
    let reader = readers.into_iter().rev().max_by_key(|(_, values)| values.iter().flatten().count());
    let candidates = leaves.into_iter().chain(reader).filter_map(evaluate_on_leaf);
    candidates.max_by_key(|columns| columns.iter().flatten().count()).unwrap_or_else(|| vec![None; expressions.len()])
}
