//! `random()`, which is bound as a column.
//!
//! Many functions copy an operand: `coalesce`, `BETWEEN`, `stddev`. A copy of a column has the value of the original,
//! and a copy of a call does not. The column is defined just below the first plan node that reads it.

use std::collections::HashSet;

use coldq_functions::types::DOUBLE;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCtePlan};
use itertools::Itertools;

use super::scope::Scope;
use super::sharing::{get_correlated_table, has_unshared_node};
use super::{Binder, plan};
use crate::overloads::Typed;

/// No other column's name starts with `#` and a letter.
const NAME_PREFIX: &str = "#random";

fn is_random_column(column: &Column) -> bool {
    column.relation.is_none() && column.name.starts_with(NAME_PREFIX)
}

/// False for the volatile column of a sample, which is drawn once for all outer rows.
pub(super) fn defines_random_column(node: &LogicalPlan) -> bool {
    let is_definition =
        |expr: &Expr| matches!(expr, Expr::Alias(alias) if alias.name.starts_with(NAME_PREFIX) && expr.is_volatile());
    matches!(node, LogicalPlan::Projection(projection) if projection.expr.iter().any(is_definition))
}

pub(super) fn create_random_call() -> Expr {
    Typed::call_kernel("random", [], DOUBLE).expect("the kernel exists").expr
}

/// Replaces each random column by a call. Expressions with the same SQL text are then equal.
pub(super) fn restore_random_calls(expr: &Expr) -> Expr {
    let replace = |node: &Expr| node.try_as_col().is_some_and(is_random_column).then(create_random_call);
    plan::replace_subexpressions(expr.clone(), replace).expect("`replace` does not fail")
}

/// Returns the index of `expr` in `candidates`, or else of one with the same text: as in DuckDB, the key of
/// `SELECT random() .. ORDER BY random()` is the select item.
pub(super) fn find_same_expression<'e>(
    mut candidates: impl Iterator<Item = &'e Expr> + Clone,
    expr: &Expr,
) -> Option<usize> {
    candidates.clone().position(|candidate| candidate == expr).or_else(|| {
        let text = reads_random_column(expr).then(|| restore_random_calls(expr))?;
        candidates.position(|candidate| restore_random_calls(candidate) == text)
    })
}

/// Adds the random columns that `expr` reads to `input`.
pub(super) fn define_random_columns(input: LogicalPlan, expr: &Expr) -> Result<LogicalPlan> {
    let is_missing = |column: &&Column| is_random_column(column) && !plan::has_column(&input, column);
    let columns = expr.column_refs().into_iter().filter(is_missing).sorted();
    let definitions = columns.map(|column| create_random_call().alias(&column.name)).collect();
    plan::extend(input, definitions)
}

/// A join evaluates its condition for each pair of rows, so no input can hold the random values. Each call gets an unused
/// argument from both `inputs`, which keeps the optimizer from moving it into one.
pub(super) fn inline_random_columns(condition: Expr, inputs: [&LogicalPlan; 2]) -> Result<Expr> {
    if condition.column_refs_counts().into_iter().any(|(column, count)| is_random_column(column) && count > 1) {
        return not_impl_err!("this use of random() in the condition of an outer join");
    }
    let columns = inputs.into_iter().filter_map(|input| plan::list_columns(input).into_iter().next());
    let call = Typed::call_kernel("random", columns.map(|column| Typed::from_predicate(column.is_null())), DOUBLE)?;
    plan::replace_subexpressions(condition, |node| {
        node.try_as_col().is_some_and(is_random_column).then(|| call.expr.clone())
    })
}

pub(super) fn reads_random_column(expr: &Expr) -> bool {
    expr.column_refs().into_iter().any(is_random_column)
}

/// A correlated subquery that calls `random()`. It draws new values for each outer row.
#[derive(Clone)]
pub(super) struct RandomSubquery {
    outer_references: Vec<Column>,
    random_columns: Vec<Column>,
    /// The column that tells outer rows with equal references apart.
    pub row_identifier: Column,
}

impl Scope<'_, '_> {
    pub fn create_random_column(&mut self) -> Typed {
        let column = self.binder.register_random_column();
        self.random_columns.push(column.clone());
        Typed::from_column(column, DOUBLE)
    }
}

impl Binder<'_> {
    fn register_random_column(&mut self) -> Column {
        let column = Column::from_name(format!("{NAME_PREFIX}{}", self.create_column("").name));
        self.random_columns.push(column.clone());
        column
    }

    /// Makes the calls in `plan`, which was bound earlier, count as calls of the enclosing subqueries. Other copies of `plan`
    /// have the same random columns, so a new, unread one is defined below the lowest calls.
    pub(super) fn register_random_calls(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let add_column = |node: LogicalPlan| {
            if get_correlated_table(&node).is_some() {
                return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
            }
            if !defines_random_column(&node) || has_unshared_node(node.inputs()[0], defines_random_column) {
                return Ok(Transformed::no(node));
            }
            let column = Expr::Column(self.register_random_column());
            let node = node.map_children(|input| define_random_columns(input, &column).map(Transformed::yes))?.data;
            Ok(Transformed::new(node, true, TreeNodeRecursion::Jump))
        };
        plan.transform_down(add_column).data()
    }

    /// Records the subquery `plan` if it is correlated and `random_columns` has entries from `first_index` on.
    pub(super) fn register_random_subquery(&mut self, plan: &LogicalPlan, first_index: usize) {
        let random_columns = self.random_columns[first_index..].to_vec();
        let outer_references = if random_columns.is_empty() { Vec::new() } else { plan::list_outer_references(plan) };
        if !outer_references.is_empty() {
            let row_identifier = self.create_column("row_identifier");
            self.random_subqueries.push(RandomSubquery { outer_references, random_columns, row_identifier });
        }
    }

    /// Returns the outermost subquery of `outer` whose random values `plan` draws.
    pub(super) fn find_random_subquery(&self, plan: &LogicalPlan, outer: &LogicalPlan) -> Option<RandomSubquery> {
        let is_match = |subquery: &&RandomSubquery| {
            subquery.outer_references.iter().any(|column| plan::has_column(outer, column))
                && self.draws_random_values(plan, subquery)
        };
        self.random_subqueries.iter().rfind(is_match).cloned()
    }

    /// Whether `plan`, or a shared plan that it reads, defines a random column of `subquery`.
    pub(super) fn draws_random_values(&self, plan: &LogicalPlan, subquery: &RandomSubquery) -> bool {
        let (mut nodes, mut visited_ids) = (plan::list_nodes(plan), HashSet::new());
        while let Some(node) = nodes.pop() {
            if subquery.random_columns.iter().any(|column| plan::has_column(node, column)) {
                return true;
            }
            if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) = node
                && visited_ids.insert(scan.id())
            {
                nodes.extend(self.find_shared_body(scan.id()).into_iter().flat_map(plan::list_nodes));
            }
        }
        false
    }
}
