//! Copies filters on an ASOF join's key from one input to the other.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{AsOfJoin, Expr, Filter, LogicalPlan};
use datafusion::optimizer::utils::is_restrict_null_predicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::filter_pushdown::has_distinguishable_equals;

/// DataFusion copies only `WHERE` conditions on the left key. This rule adds those inside the inputs, and those on the
/// right key.
#[derive(Debug)]
pub(crate) struct InferAsofKeyFilters;

impl OptimizerRule for InferAsofKeyFilters {
    fn name(&self) -> &str {
        "infer_asof_key_filters"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::AsOfJoin(mut join) => {
                let mut is_changed = false;
                for (left_key, right_key) in get_key_columns(&join) {
                    let predicates = collect_predicates(&join.left, &left_key, &right_key)?;
                    is_changed |= add_predicates(&mut join.right, &right_key, predicates)?;
                }
                Ok(Transformed::new_transformed(LogicalPlan::AsOfJoin(join), is_changed))
            }
            LogicalPlan::Filter(filter) => restrict_left_input(filter),
            _ => Ok(Transformed::no(plan)),
        }
    }
}

/// If `filter` drops the unmatched rows of the join below it, what holds for the right keys holds for the left keys.
fn restrict_left_input(mut filter: Filter) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::AsOfJoin(join) = filter.input.as_ref() else {
        return Ok(Transformed::no(LogicalPlan::Filter(filter)));
    };
    let conjuncts = split_conjunction(&filter.predicate);
    let drops_unmatched_rows = conjuncts.iter().any(|&conjunct| {
        let columns = conjunct.column_refs();
        columns.iter().all(|column| join.right.schema().is_column_from_schema(column))
            && is_restrict_null_predicate(conjunct.clone(), columns).unwrap_or(false)
    });
    let (mut join, mut is_changed) = (join.clone(), false);
    for (left_key, right_key) in get_key_columns(&join).into_iter().filter(|_| drops_unmatched_rows) {
        let mut predicates = collect_predicates(&join.right, &right_key, &left_key)?;
        predicates.extend(select_predicates(conjuncts.iter().copied(), &right_key, &left_key)?);
        is_changed |= add_predicates(&mut join.left, &left_key, predicates)?;
    }
    filter.input = Arc::new(LogicalPlan::AsOfJoin(join));
    Ok(Transformed::new_transformed(LogicalPlan::Filter(filter), is_changed))
}

fn get_key_columns(join: &AsOfJoin) -> Vec<(Column, Column)> {
    let get_columns = |(left, right): &(Expr, Expr)| Some((left.try_as_col()?.clone(), right.try_as_col()?.clone()));
    join.on.iter().filter(|(key, _)| !has_distinguishable_equals(key, &join.left)).filter_map(get_columns).collect()
}

/// Filters `plan` by those of `predicates` on `column` that are not yet known to hold. Returns true if there are any.
fn add_predicates(plan: &mut Arc<LogicalPlan>, column: &Column, mut predicates: Vec<Expr>) -> Result<bool> {
    let known_predicates = collect_predicates(plan, column, column)?;
    predicates.retain(|predicate| !known_predicates.contains(predicate));
    let Some(predicate) = conjunction(predicates) else { return Ok(false) };
    *plan = Arc::new(LogicalPlan::Filter(Filter::try_new(predicate, Arc::clone(plan))?));
    Ok(true)
}

/// Returns predicates that hold for `column` in every row of `plan`, written on the column `replacement`.
fn collect_predicates(plan: &LogicalPlan, column: &Column, replacement: &Column) -> Result<Vec<Expr>> {
    let Some(column_index) = plan.schema().maybe_index_of_column(column) else { return Ok(Vec::new()) };
    match plan {
        LogicalPlan::TableScan(scan) => select_predicates(scan.filters.iter(), column, replacement),
        LogicalPlan::Filter(filter) => {
            let mut predicates = collect_predicates(&filter.input, column, replacement)?;
            predicates.extend(select_predicates(
                split_conjunction(&filter.predicate).into_iter(),
                column,
                replacement,
            )?);
            Ok(predicates)
        }
        LogicalPlan::Projection(projection) => match projection.expr[column_index].clone().unalias_nested().data {
            Expr::Column(source) => collect_predicates(&projection.input, &source, replacement),
            _ => Ok(Vec::new()),
        },
        LogicalPlan::SubqueryAlias(alias) => {
            let source = Column::from(alias.input.schema().qualified_field(column_index));
            collect_predicates(&alias.input, &source, replacement)
        }
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner && join.right.schema().has_column(column) => {
            collect_predicates(&join.right, column, replacement)
        }
        LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::LeftSemi) => {
            collect_predicates(&join.left, column, replacement)
        }
        LogicalPlan::AsOfJoin(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) | LogicalPlan::Window(_) => {
            collect_predicates(plan.inputs()[0], column, replacement)
        }
        _ => Ok(Vec::new()),
    }
}

/// Returns those of `conjuncts` that read only `column`, written on `replacement`.
///
/// A copied predicate sees values that the original did not, so only comparisons that cannot fail are copied.
fn select_predicates<'a>(
    conjuncts: impl Iterator<Item = &'a Expr>,
    column: &Column,
    replacement: &Column,
) -> Result<Vec<Expr>> {
    let is_unsafe = |expression: &Expr| {
        Ok(match expression {
            Expr::Column(other) => other != column,
            Expr::BinaryExpr(binary) => !binary.op.is_logic_operator() && !binary.op.supports_propagation(),
            Expr::Literal(..) | Expr::InList(_) | Expr::Between(_) | Expr::Like(_) | Expr::Not(_) => false,
            _ => true,
        })
    };
    let replace_column = |expression: Expr| match expression {
        Expr::Column(_) => Ok(Transformed::yes(Expr::Column(replacement.clone()))),
        _ => Ok(Transformed::no(expression)),
    };
    conjuncts
        .filter(|conjunct| conjunct.any_column_refs() && matches!(conjunct.exists(is_unsafe), Ok(false)))
        .map(|conjunct| Ok(conjunct.clone().transform(replace_column)?.data))
        .collect()
}
