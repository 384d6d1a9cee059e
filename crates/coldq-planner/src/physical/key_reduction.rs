//! Restricts the input of an aggregation to the keys that a later join can match.
//!
//! In `tech_symbols JOIN (SELECT symbol, avg(..) FROM quotes GROUP BY symbol) USING (symbol)`, most groups are computed
//! only to be dropped. Where the other input's key comes from a small filtered table, this rule reads that table a second
//! time and semi-joins the aggregation's input with it. Correlated subqueries have the same shape.

use std::sync::Arc;

use coldq_fragment::{Expression, Plan};
use coldq_scan::TableScanExec;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};

use crate::columns::{create_column, get_column_index};
use crate::join_columns::{JoinColumns, LEFT, RIGHT};
use crate::row_pipeline::RowPipeline;
use crate::statistics::CardinalityEstimator;

/// The aggregation must have this many input rows for each row of the table that is read again.
const MIN_SIZE_RATIO: f64 = 10.0;
/// The estimated fraction of that table's rows that its filter may keep.
const MAX_SELECTIVITY: f64 = 0.35;

pub(super) fn reduce_aggregation_inputs(plan: Plan, estimator: &mut CardinalityEstimator) -> Result<Plan> {
    plan.transform_up(|node| reduce_join_inputs(node, estimator)).data()
}

/// Returns the pairs of columns that `node` equates, if it is a join in which NULL matches nothing.
fn list_key_columns(node: &Plan) -> Vec<[usize; 2]> {
    let join =
        node.downcast_ref::<HashJoinExec>().filter(|join| join.null_equality() == NullEquality::NullEqualsNothing);
    let keys = join.into_iter().flat_map(HashJoinExec::on);
    keys.filter_map(|(left, right)| Some([get_column_index(left)?, get_column_index(right)?])).collect()
}

fn reduce_join_inputs(node: Plan, estimator: &mut CardinalityEstimator) -> Result<Transformed<Plan>> {
    let Some(join) = JoinColumns::detect(&node) else { return Ok(Transformed::no(node)) };
    let mut children: Vec<Plan> = node.children().into_iter().cloned().collect();
    for keys in list_key_columns(&node) {
        for side in [RIGHT, LEFT].into_iter().filter(|&side| join.drops_unmatched_rows(side)) {
            if let Some(source) = find_key_source(&children[1 - side], keys[1 - side], estimator)? {
                children[side] = reduce_input(&children[side], keys[side], source, estimator)?;
                break;
            }
        }
    }
    replace_children_if_necessary(node, children).map(Transformed::yes)
}

/// Returns the node below the filters and projections of `plan`, with its column that column `index` copies.
fn find_copied_column(plan: &Plan, index: usize) -> Result<Option<(Plan, usize)>> {
    let RowPipeline { source, columns, .. } = RowPipeline::decompose(plan)?;
    Ok(get_column_index(&columns[index]).map(|index| (source, index)))
}

/// Returns the input column of which column `index` is a copy, if `node` is an aggregation and that is one of its keys.
fn find_group_key(node: &Plan, index: usize) -> Option<usize> {
    let aggregate = node.downcast_ref::<AggregateExec>().filter(|aggregate| *aggregate.mode() == AggregateMode::Single);
    let group_by = Some(aggregate?.group_expr()).filter(|group_by| !group_by.has_grouping_set())?;
    get_column_index(&group_by.expr().get(index)?.0)
}

/// Returns a filtered scan whose only column has every value of column `index` of `plan`, apart from NULL.
#[recursive::recursive]
fn find_key_source(plan: &Plan, index: usize, estimator: &mut CardinalityEstimator) -> Result<Option<TableScanExec>> {
    let Some((node, index)) = find_copied_column(plan, index)? else { return Ok(None) };
    if let Some(scan) = node.downcast_ref::<TableScanExec>() {
        let is_repeatable = scan.get_limit().is_none() && scan.get_filter().is_some_and(|filter| !is_volatile(&filter));
        let is_selective = estimator.estimate_row_count(&node)? <= MAX_SELECTIVITY * scan.get_row_count() as f64;
        return Ok((is_repeatable && is_selective).then(|| scan.select_output_columns(&[index])));
    }
    let mut sources = Vec::from_iter(find_group_key(&node, index).map(|index| (0, index)));
    if let Some(join) = JoinColumns::detect(&node)
        && let Some((side, index)) = join.sources[index]
    {
        let equal_keys = list_key_columns(&node).into_iter().find(|keys| keys[side] == index);
        sources.push((side, index));
        sources.extend(equal_keys.filter(|_| join.drops_unmatched_rows(side)).map(|keys| (1 - side, keys[1 - side])));
    }
    let search_child = |(side, index): (usize, usize)| find_key_source(node.children()[side], index, estimator);
    sources.into_iter().map(search_child).find_map(Result::transpose).transpose()
}

/// Returns `plan` unchanged unless its column `index` is a key of a large aggregation.
fn reduce_input(
    plan: &Plan,
    index: usize,
    source: TableScanExec,
    estimator: &mut CardinalityEstimator,
) -> Result<Plan> {
    let column = find_copied_column(plan, index)?;
    let Some((index, aggregate)) = column.and_then(|(node, index)| Some((find_group_key(&node, index)?, node))) else {
        return Ok(Arc::clone(plan));
    };
    let input = Arc::clone(aggregate.children()[0]);
    if estimator.estimate_row_count(&input)? < MIN_SIZE_RATIO * source.get_row_count() as f64 {
        return Ok(Arc::clone(plan));
    }
    let source: Plan = Arc::new(source);
    let keys: Vec<(Expression, _)> = vec![(create_column(&input.schema(), index), create_column(&source.schema(), 0))];
    let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNothing);
    let join = HashJoinExec::try_new(input, source, keys, None, &JoinType::LeftSemi, None, mode, nulls, false)?;
    replace_source(plan, &aggregate, replace_children_if_necessary(Arc::clone(&aggregate), vec![Arc::new(join)])?)
}

/// `source` is below a chain of nodes with one child each.
fn replace_source(plan: &Plan, source: &Plan, replacement: Plan) -> Result<Plan> {
    match Arc::ptr_eq(plan, source) {
        true => Ok(replacement),
        false => replace_children_if_necessary(
            Arc::clone(plan),
            vec![replace_source(plan.children()[0], source, replacement)?],
        ),
    }
}
