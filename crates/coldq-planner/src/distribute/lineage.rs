//! Follows a key and a time down to the scans that they come from, for join filters and for cells.
//!
//! Invariant: removing the rows of such a scan by their key and time changes only the output rows with those values.

use std::sync::Arc;

use coldq_fragment::{Expression, Operator, Plan};
use coldq_operators::asof::{AsofJoinExec, OutputColumn};
use coldq_operators::window::{KeepTopRows, get_window_expressions};
use coldq_scan::TableScanExec;
use datafusion::error::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use itertools::Itertools;

use crate::columns::{create_column, get_column_index};
use crate::distribute::list_projected_columns;
use crate::join_columns::{JoinColumns, LEFT, RIGHT};

/// Expressions on the output of a node.
#[derive(Clone)]
pub(crate) struct KeyAndTime {
    pub key: Option<Expression>,
    pub time: Option<Expression>,
    /// True below a node that groups, sorts or joins the rows, which costs more than scanning them.
    pub is_below_operator: bool,
}

type ScanRewriter<'a> = dyn FnMut(&TableScanExec, KeyAndTime) -> Result<Option<TableScanExec>> + 'a;
type ValueRewriter<'a> = dyn FnMut(&TableScanExec, &[Option<Expression>], bool) -> Result<Option<TableScanExec>> + 'a;

/// Returns `plan` with the scans that `rewrite` has replaced, if there are any.
pub(crate) fn rewrite_source_scans(
    plan: &Plan,
    values: KeyAndTime,
    rewrite: &mut ScanRewriter<'_>,
) -> Result<Option<Plan>> {
    let KeyAndTime { key, time, is_below_operator } = values;
    rewrite_scans_of_values(plan, vec![key, time], is_below_operator, &mut |scan, values, is_below_operator| {
        rewrite(scan, KeyAndTime { key: values[0].clone(), time: values[1].clone(), is_below_operator })
    })
}

/// Like [`rewrite_source_scans`], for any number of values.
pub(crate) fn rewrite_scans_of_values(
    plan: &Plan,
    values: Vec<Option<Expression>>,
    is_below_operator: bool,
    rewrite: &mut ValueRewriter<'_>,
) -> Result<Option<Plan>> {
    if plan.fetch().is_some() || values.iter().all(Option::is_none) {
        return Ok(None);
    }
    if let Some(scan) = plan.downcast_ref::<TableScanExec>().filter(|scan| scan.get_limit().is_none()) {
        return Ok(rewrite(scan, &values, is_below_operator)?.map(|scan| Arc::new(scan) as Plan));
    }
    let is_row_operator = plan.is::<ProjectionExec>() || plan.is::<FilterExec>() || plan.is::<CooperativeExec>();
    let (mut children, mut is_changed) = (plan.children().into_iter().cloned().collect_vec(), false);
    for (child_index, child) in children.iter_mut().enumerate() {
        let columns = list_child_values(plan, child_index);
        let values = values.iter().map(|value| lower_expression(value.as_ref()?, &columns)).collect();
        if let Some(rewritten) = rewrite_scans_of_values(child, values, is_below_operator || !is_row_operator, rewrite)?
        {
            (*child, is_changed) = (rewritten, true);
        }
    }
    is_changed.then(|| replace_children_if_necessary(Arc::clone(plan), children)).transpose()
}

/// Substitutes `columns` in a column, or in functions of one column and constants.
fn lower_expression(expression: &Expression, columns: &[Option<Expression>]) -> Option<Expression> {
    if let Some(index) = get_column_index(expression) {
        return columns.get(index)?.clone();
    }
    let (argument, constants) = expression.downcast_ref::<ScalarFunctionExpr>()?.args().split_first()?;
    let argument =
        lower_expression(argument, columns).filter(|_| constants.iter().all(|constant| constant.is::<Literal>()))?;
    Arc::clone(expression).with_new_children([&[argument], constants].concat()).ok()
}

/// Returns, for the leading output columns of `node`, the value by which the rows of a child may be filtered instead.
pub(crate) fn list_child_values(node: &Plan, child_index: usize) -> Vec<Option<Expression>> {
    let schema = node.children()[child_index].schema();
    let copy_columns = |indices: Vec<Option<usize>>| {
        indices.into_iter().map(|index| Some(create_column(&schema, index?))).collect_vec()
    };
    let copy_columns_if = |is_copied: &dyn Fn(usize) -> bool| {
        copy_columns((0..schema.fields().len()).map(|index| is_copied(index).then_some(index)).collect())
    };
    let has_column = |keys: &[Expression], index| keys.iter().any(|key| get_column_index(key) == Some(index));
    // A row of one side matters only to the rows of the other side that have its key.
    let find_equal_keys = |other_columns: Vec<Option<usize>>, keys: [&[Expression]; 2]| {
        let find_key = |column| keys[1 - child_index].iter().position(|key| get_column_index(key) == Some(column));
        other_columns.into_iter().map(|column| Some(Arc::clone(&keys[child_index][find_key(column?)?]))).collect_vec()
    };
    if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        projection.expr().iter().map(|column| Some(Arc::clone(&column.expr))).collect()
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        copy_columns(list_projected_columns(filter.projection().as_deref(), node))
    } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        let group_by = aggregate.group_expr();
        group_by.input_exprs().into_iter().map(|key| (!group_by.has_grouping_set()).then_some(key)).collect()
    } else if let Some(windows) = get_window_expressions(node) {
        copy_columns_if(&|index| windows.iter().all(|window| has_column(window.partition_by(), index)))
    } else if let Some(operator) = KeepTopRows::find_in(node) {
        copy_columns_if(&|index| has_column(&operator.keys, index))
    } else if let Some(join) = JoinColumns::detect(node) {
        let pairs = node.downcast_ref::<HashJoinExec>().filter(|_| join.drops_unmatched_rows(child_index));
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = pairs.into_iter().flat_map(HashJoinExec::on).cloned().unzip();
        let equal_keys = find_equal_keys(join.list_source_columns(1 - child_index), [&left_keys, &right_keys]);
        copy_columns(join.list_source_columns(child_index))
            .into_iter()
            .zip(equal_keys)
            .map(|(own, equal)| own.or(equal))
            .collect()
    } else if let Some(join) = node.downcast_ref::<AsofJoinExec>().map(AsofJoinExec::get_specification) {
        let get_left_column = |column: &OutputColumn| {
            if let OutputColumn::Left { column_index } = *column { Some(column_index) } else { None }
        };
        let left_columns = join.output_columns.iter().map(get_left_column).collect();
        match child_index {
            LEFT => copy_columns(left_columns),
            RIGHT => find_equal_keys(left_columns, [&join.left_keys, &join.right_keys]),
            _ => Vec::new(),
        }
    } else {
        let keeps_rows = node.is::<SortExec>()
            || node.is::<UnionExec>()
            || node.is::<CoalescePartitionsExec>()
            || node.is::<CooperativeExec>();
        copy_columns_if(&|_| keeps_rows)
    }
}
