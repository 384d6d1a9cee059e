//! `random()`, which is bound as a column.
//!
//! Many functions copy an operand: `coalesce`, `BETWEEN`, `stddev`. A copy of a column has the value of the original,
//! and a copy of a call does not. The column is defined just below the first plan node that reads it.

use coldq_functions::types::DOUBLE;
use datafusion::common::{Column, JoinType, Result, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;

use super::scope::Scope;
use super::{Binder, plan};
use crate::overloads::Typed;

/// No other column's name starts with `#` and a letter.
const NAME_PREFIX: &str = "#random";

fn is_random_column(column: &Column) -> bool {
    column.relation.is_none() && column.name.starts_with(NAME_PREFIX)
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

fn list_random_columns<'p>(nodes: impl Iterator<Item = &'p LogicalPlan>) -> Vec<Column> {
    nodes.flat_map(|node| node.schema().columns()).filter(is_random_column).unique().collect()
}

/// Whether decorrelation can evaluate the inputs of `node` for each outer row. If not, they draw their random values once.
fn accepts_outer_rows(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Join(join) => join.join_type != JoinType::Full,
        LogicalPlan::Aggregate(aggregate) => !matches!(aggregate.group_expr.as_slice(), [Expr::GroupingSet(_)]),
        other => !matches!(other, LogicalPlan::AsOfJoin(_) | LogicalPlan::RecursiveQuery(_)),
    }
}

impl Scope<'_, '_> {
    pub fn create_random_column(&mut self) -> Typed {
        let column = Column::from_name(format!("{NAME_PREFIX}{}", self.binder.create_column("").name));
        self.random_columns.push(column.clone());
        Typed::from_column(column, DOUBLE)
    }

    /// If `plan`, that of this scope's query, is correlated, marks the random columns in it, those of its inputs too.
    pub fn classify_random_columns(&mut self, plan: &LogicalPlan) {
        if !self.binder.outer_scopes.is_empty() && !plan::list_outer_references(plan).is_empty() {
            let nodes = plan::list_nodes(plan);
            let fixed_nodes =
                nodes.iter().filter(|node| !accepts_outer_rows(node)).flat_map(|node| plan::list_nodes(node));
            let fixed_columns = list_random_columns(fixed_nodes);
            let columns = list_random_columns(nodes.into_iter()).into_iter();
            self.binder.correlated_random_columns.extend(columns.filter(|column| !fixed_columns.contains(column)));
        }
    }
}

impl Binder<'_> {
    /// Whether `plan` draws random values for each outer row.
    pub(super) fn has_correlated_random_column(&self, plan: &LogicalPlan) -> bool {
        let is_defined = |column| plan::list_nodes(plan).into_iter().any(|node| plan::has_column(node, column));
        self.correlated_random_columns.iter().any(is_defined)
    }
}
