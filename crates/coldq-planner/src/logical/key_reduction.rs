//! Restricts the input of an aggregation to the keys that a later join can match.
//!
//! In `tech_symbols JOIN (SELECT symbol, avg(..) FROM quotes GROUP BY symbol) USING (symbol)`, most groups are computed
//! only to be dropped. Where the other input's key comes from a small filtered table, this rule reads that table a second
//! time and semi-joins the aggregation's input with it. Correlated subqueries have the same shape.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::logical_expr::{Aggregate, Expr, Join, LogicalPlan, Projection};

use super::join_order::create_join;
use super::row_estimate::RowEstimator;

/// The aggregation must have this many input rows for each row of the table that is read again.
const MIN_SIZE_RATIO: f64 = 10.0;
/// The estimated fraction of that table's rows that its filter may keep.
const MAX_SELECTIVITY: f64 = 0.35;

pub(super) fn reduce_aggregation_inputs(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut name_count = 0;
    let rewrite_node = |node| match node {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNothing => {
            reduce_join_inputs(join, &mut name_count).map(LogicalPlan::Join).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up(rewrite_node).data()
}

fn reduce_join_inputs(mut join: Join, name_count: &mut usize) -> Result<Join> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right};
    let drops_left_rows = matches!(join.join_type, Inner | Right | LeftSemi);
    let drops_right_rows = matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti);
    for keys in &join.on {
        let (Expr::Column(left_key), Expr::Column(right_key)) = keys else { continue };
        if drops_right_rows && let Some(source) = KeySource::find(&join.left, left_key) {
            join.right = source.reduce_input(&join.right, right_key, name_count)?.map_or(join.right, Arc::new);
        } else if drops_left_rows && let Some(source) = KeySource::find(&join.right, right_key) {
            join.left = source.reduce_input(&join.left, left_key, name_count)?.map_or(join.left, Arc::new);
        }
    }
    Ok(join)
}

/// Returns the input column that `column` copies, given the expressions of a node's leading output columns.
fn find_copied_column<'a>(plan: &LogicalPlan, outputs: &'a [Expr], column: &Column) -> Option<&'a Column> {
    match outputs.get(plan.schema().maybe_index_of_column(column)?)? {
        Expr::Alias(alias) => alias.expr.try_as_col(),
        other => other.try_as_col(),
    }
}

/// A filtered scan whose column has every value of a join key, apart from NULL.
struct KeySource {
    scan: LogicalPlan,
    column: Column,
    scanned_row_count: f64,
}

impl KeySource {
    #[recursive::recursive]
    fn find(plan: &LogicalPlan, column: &Column) -> Option<Self> {
        match plan {
            LogicalPlan::TableScan(scan) if scan.fetch.is_none() && !scan.filters.iter().any(Expr::is_volatile) => {
                let estimate = RowEstimator::default().estimate_plan(plan);
                let scanned_row_count = estimate.unfiltered_row_count;
                (!scan.filters.is_empty() && estimate.row_count <= MAX_SELECTIVITY * scanned_row_count).then(|| Self {
                    scan: plan.clone(),
                    column: column.clone(),
                    scanned_row_count,
                })
            }
            LogicalPlan::Projection(Projection { expr: outputs, input, .. })
            | LogicalPlan::Aggregate(Aggregate { group_expr: outputs, input, .. }) => {
                let has_sets = matches!(outputs[..], [Expr::GroupingSet(_)]);
                Self::find(input, find_copied_column(plan, outputs, column).filter(|_| !has_sets)?)
            }
            LogicalPlan::Filter(filter) => Self::find(&filter.input, column),
            LogicalPlan::Join(join) => {
                let is_left = join.left.schema().is_column_from_schema(column);
                let (input, other_input) = if is_left { (&join.left, &join.right) } else { (&join.right, &join.left) };
                let is_equating = join.null_equality == NullEquality::NullEqualsNothing
                    && matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi);
                let pairs = join.on.iter().map(|(left, right)| if is_left { (left, right) } else { (right, left) });
                let mut equal_keys = pairs.filter(|(own_key, _)| is_equating && own_key.try_as_col() == Some(column));
                Self::find(input, column).or_else(|| Self::find(other_input, equal_keys.next()?.1.try_as_col()?))
            }
            _ => None,
        }
    }

    /// Returns `None` unless `column` of `plan` is a key of a large aggregation.
    #[recursive::recursive]
    fn reduce_input(&self, plan: &LogicalPlan, column: &Column, name_count: &mut usize) -> Result<Option<LogicalPlan>> {
        let input = match plan {
            LogicalPlan::Filter(filter) => self.reduce_input(&filter.input, column, name_count)?,
            LogicalPlan::Projection(projection) => match find_copied_column(plan, &projection.expr, column) {
                Some(column) => self.reduce_input(&projection.input, column, name_count)?,
                None => None,
            },
            LogicalPlan::Aggregate(Aggregate { input, group_expr, .. }) => {
                let row_count = RowEstimator::default().estimate_plan(input).row_count;
                let key = find_copied_column(plan, group_expr, column);
                let key = key.filter(|_| row_count >= MIN_SIZE_RATIO * self.scanned_row_count);
                key.map(|key| self.keep_matching_rows(input, key, name_count)).transpose()?
            }
            _ => None,
        };
        let replace_input =
            |input: LogicalPlan| plan.clone().map_children(|_| Ok(Transformed::yes(input.clone()))).data();
        input.map(replace_input).transpose()
    }

    fn keep_matching_rows(&self, input: &LogicalPlan, key: &Column, name_count: &mut usize) -> Result<LogicalPlan> {
        *name_count += 1;
        let name = format!("matched_key#{name_count}");
        let keys =
            Projection::try_new(vec![Expr::Column(self.column.clone()).alias(&name)], Arc::new(self.scan.clone()))?;
        let condition = Expr::Column(key.clone()).eq(Expr::Column(Column::from_name(name)));
        create_join(input.clone(), LogicalPlan::Projection(keys), JoinType::LeftSemi, vec![condition])
    }
}
