//! Makes the order of rows cheap. The binder expresses it as columns; see [`coldq_functions::row_order`].

use std::collections::HashSet;
use std::sync::Arc;

use coldq_functions::KernelId;
use coldq_functions::row_order::{ELEMENT_INDEX_PREFIX, VirtualColumn, detach_tie_breakers};
use coldq_scan::ParquetTable;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::datasource::source_as_provider;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Expr, ExprSchemable, Limit, LogicalPlan, SkipType, Sort, SortExpr, TableScan, lit};
use itertools::Itertools;

fn rewrite_nodes(
    plan: LogicalPlan,
    rewrite: impl Fn(&LogicalPlan) -> Result<Option<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| Ok(rewrite(&node)?.map_or(Transformed::no(node), Transformed::yes)))
}

/// Lets a scan stop after the rows that a `LIMIT` in dataset order needs, and skip those of its `OFFSET`.
pub(super) fn limit_scans(plan: LogicalPlan) -> Result<LogicalPlan> {
    let limit_sort_input = |sort: &Sort, skip: usize| {
        let keys = list_ascending_columns(&sort.input, sort.expr.iter().take_while(|key| key.asc).map(|key| &key.expr));
        let (input, fetch) = (&sort.input, sort.fetch.map(|fetch| fetch.saturating_sub(skip)));
        let input = Arc::new(select_rows(input, &keys, skip, fetch)?);
        Some(LogicalPlan::Sort(Sort { expr: sort.expr.clone(), input, fetch }))
    };
    let rewrite_node = |node: &LogicalPlan| {
        Ok(match node {
            LogicalPlan::Sort(sort) if sort.fetch.is_some() => limit_sort_input(sort, 0),
            LogicalPlan::Limit(limit)
                if let (LogicalPlan::Sort(sort), SkipType::Literal(skip)) = (&*limit.input, limit.get_skip_type()?) =>
            {
                let create_limit = |sort| Limit { skip: None, fetch: limit.fetch.clone(), input: Arc::new(sort) };
                limit_sort_input(sort, skip).map(create_limit).map(LogicalPlan::Limit)
            }
            _ => None,
        })
    };
    rewrite_nodes(plan, rewrite_node).data()
}

/// Returns the indices in `input` of the leading `keys` that are columns. Constants order nothing, and are skipped.
fn list_ascending_columns<'a>(input: &LogicalPlan, keys: impl Iterator<Item = &'a Expr>) -> Vec<usize> {
    let keys = keys.map(|key| key.clone().unalias()).filter(|key| key.as_literal().is_none());
    keys.map_while(|key| input.schema().maybe_index_of_column(key.try_as_col()?)).collect()
}

/// Returns `plan` without its first `skip` rows in the order of the columns `keys`, and with at least the next `fetch`.
fn select_rows(plan: &LogicalPlan, keys: &[usize], skip: usize, fetch: Option<usize>) -> Option<LogicalPlan> {
    let mut plan = plan.clone();
    match &mut plan {
        LogicalPlan::Projection(projection) => {
            let keys = list_ascending_columns(&projection.input, keys.iter().map(|&index| &projection.expr[index]));
            projection.input = Arc::new(select_rows(&projection.input, &keys, skip, fetch)?);
        }
        LogicalPlan::Union(union) if skip == 0 => {
            for input in &mut union.inputs {
                *input = select_rows(input, keys, 0, fetch).map_or_else(|| Arc::clone(input), Arc::new);
            }
        }
        LogicalPlan::TableScan(scan) => {
            let position = Column::from(scan.projected_schema.qualified_field(*keys.first()?));
            if position.name != VirtualColumn::Position.get_field_name() {
                return None;
            }
            if skip > 0 {
                let first_position = find_row_position(scan, skip)?;
                scan.filters.push(Expr::Column(position).gt_eq(lit(first_position)));
            }
            scan.fetch = fetch;
        }
        _ => return None,
    }
    Some(plan)
}

/// Returns the position of the row that `scan` emits at `row_index`, unless a filter or a bitmap decides it.
fn find_row_position(scan: &TableScan, row_index: usize) -> Option<i64> {
    let provider = source_as_provider(&scan.source).ok()?;
    let record = provider.downcast_ref::<ParquetTable>()?.get_record();
    let position = record.position_gaps.compute_position(row_index as u64).try_into().unwrap_or(i64::MAX);
    (scan.filters.is_empty() && !record.has_deleted_rows()).then_some(position)
}

/// Stops unnesting the element indices that nothing reads, which DataFusion's column pruning keeps.
pub(super) fn remove_unused_element_indices(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut used_columns = HashSet::new();
    plan.apply(|node| {
        if !matches!(node, LogicalPlan::Unnest(_)) {
            used_columns.extend(node.expressions().iter().flat_map(Expr::column_refs).cloned());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_needed = |column: &Column| !column.name.starts_with(ELEMENT_INDEX_PREFIX) || used_columns.contains(column);
    rewrite_nodes(plan, |node| match node {
        LogicalPlan::Unnest(unnest) if !unnest.exec_columns.iter().all(is_needed) => {
            let columns = unnest.exec_columns.iter().filter(|column| is_needed(column)).cloned().collect();
            unnest_with_options((*unnest.input).clone(), columns, unnest.options.clone()).map(Some)
        }
        _ => Ok(None),
    })
}

/// Drops the tie breakers of a window if the tied rows are equal in every column that is read, and those of a sort
/// that has no ties.
pub(super) fn remove_unobservable_tie_breakers(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let read_columns = plan.schema().columns().into_iter().collect();
    remove_tie_breakers(plan, read_columns)
}

/// `read_columns` has the output columns of `plan` that its consumers read.
#[recursive::recursive]
fn remove_tie_breakers(mut plan: LogicalPlan, mut read_columns: HashSet<Column>) -> Result<Transformed<LogicalPlan>> {
    let mut is_changed = false;
    if let LogicalPlan::Window(window) = &mut plan {
        let (calls, keys, tie_breakers) = separate_window_keys(&window.window_expr)?;
        let is_key = |column: &Column| keys.iter().any(|key| key.expr.try_as_col() == Some(column));
        let mut observed_columns = read_columns.iter().chain(calls.iter().flat_map(Expr::column_refs));
        is_changed = !tie_breakers.is_empty()
            && observed_columns.all(|column| is_key(column) || !window.input.schema().has_column(column));
        if is_changed {
            window.window_expr = calls;
        }
    } else if let LogicalPlan::Sort(sort) = &mut plan
        && let Some(key_index) = sort.expr.iter().position(|key| is_row_number(&sort.input, &key.expr))
    {
        is_changed = key_index + 1 < sort.expr.len();
        sort.expr.truncate(key_index + 1);
    }
    let expressions = match &plan {
        LogicalPlan::Projection(projection) => {
            let indices = read_columns.iter().filter_map(|column| projection.schema.maybe_index_of_column(column));
            indices.map(|index| projection.expr[index].clone()).collect()
        }
        _ => plan.expressions(),
    };
    if matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_)) {
        read_columns.clear();
    } else if !matches!(
        plan,
        LogicalPlan::Window(_) | LogicalPlan::Filter(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_)
    ) {
        read_columns.extend(plan.inputs().iter().flat_map(|input| input.schema().columns()));
    }
    read_columns.extend(expressions.iter().flat_map(Expr::column_refs).cloned());
    let mut result = plan.map_children(|input| remove_tie_breakers(input, read_columns.clone()))?;
    result.transformed |= is_changed;
    Ok(result)
}

/// Returns true if `key` numbers all rows of `plan`, so that none are tied in it.
#[recursive::recursive]
fn is_row_number(plan: &LogicalPlan, key: &Expr) -> bool {
    let index = match key {
        Expr::Alias(alias) => return is_row_number(plan, &alias.expr),
        Expr::ScalarFunction(call) if KernelId::identify_function(&call.func) == Some(KernelId::MonotonicCast) => {
            return matches!(key.get_type(plan.schema()), Ok(DataType::Int64)) && is_row_number(plan, &call.args[0]);
        }
        Expr::WindowFunction(call) => {
            return call.fun == row_number_udwf().into() && call.params.partition_by.is_empty();
        }
        Expr::Column(column) if let Some(index) = plan.schema().maybe_index_of_column(column) => index,
        _ => return false,
    };
    let [input] = plan.inputs()[..] else { return false };
    match plan {
        LogicalPlan::Projection(projection) => is_row_number(input, &projection.expr[index]),
        LogicalPlan::Window(window) if let Some(call_index) = index.checked_sub(input.schema().fields().len()) => {
            is_row_number(input, &window.window_expr[call_index])
        }
        LogicalPlan::Window(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            is_row_number(input, &input.schema().qualified_field(index).into())
        }
        _ => false,
    }
}

/// Returns the `calls` of a window node without their tie breakers, their partition and order keys, and the tie breakers.
fn separate_window_keys(calls: &[Expr]) -> Result<(Vec<Expr>, Vec<SortExpr>, Vec<SortExpr>)> {
    let (mut keys, mut tie_breakers) = (Vec::new(), Vec::new());
    let mut move_keys = |expr: Expr| {
        let Expr::WindowFunction(mut call) = expr else { return Ok(Transformed::no(expr)) };
        keys.extend(call.params.partition_by.iter().map(|key| key.clone().sort(true, false)));
        for key in &mut call.params.order_by {
            let (expr, own_tie_breakers) = detach_tie_breakers(&key.expr);
            key.expr = expr.clone();
            keys.push(key.clone());
            tie_breakers.extend(own_tie_breakers);
        }
        Ok(Transformed::yes(Expr::WindowFunction(call)))
    };
    let calls = calls.iter().map(|call| call.clone().transform_down(&mut move_keys).data()).try_collect()?;
    Ok((calls, keys, tie_breakers))
}

/// Puts a sort directly below each window. Only the sort has the tie breakers, so rows that differ in them stay peers.
pub(super) fn add_window_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let add_sort = |node: LogicalPlan| {
        let LogicalPlan::Window(mut window) = node else { return Ok(Transformed::no(node)) };
        let (calls, keys, tie_breakers) = separate_window_keys(&window.window_expr)?;
        window.window_expr = calls;
        if !keys.is_empty() {
            let expr = keys.into_iter().chain(tie_breakers).unique_by(|key| key.expr.clone()).collect();
            window.input = Arc::new(LogicalPlan::Sort(Sort { expr, input: window.input, fetch: None }));
        }
        Ok(Transformed::yes(LogicalPlan::Window(window)))
    };
    plan.transform_up(add_sort).data()
}
