//! Finds the references to the keys of several grouping sets.
//!
//! A key is NULL in the sets that lack it, so an expression that merely equals a key must not be replaced by it: neither
//! a part of a function's expansion, nor an implicit cast, nor another column with the same definition.
//!
//! Invariant: each key has a plan column of its own, and only a node of the SQL text is replaced by that column, or a
//! node that DuckDB's parser adds: the `x = y` of `CASE x WHEN y`, and the `x IN ..` of `x NOT IN ..` and the like.

use std::ops::ControlFlow;

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;

use super::aggregation::Grouping;
use super::column_name::get_column_name;
use super::expression::remove_parentheses;
use super::random::find_same_expression;
use super::scope::Scope;
use super::{Binder, Relation, plan};
use crate::overloads::Typed;

/// How `GROUP BY` refers to a key.
pub(super) struct KeyOrigin {
    /// The select item that is the key. Two items are two keys, even if they are equal.
    pub item_index: Option<usize>,
    /// Whether the key is given at least once as the position or the alias of that item.
    pub is_item_reference: bool,
    /// The key as it is written, unless it is the position or the alias of an item.
    pub syntax: Vec<ast::Expr>,
}

/// A key that is no input column.
pub(super) struct ComputedKey {
    definition: Expr,
    column: Expr,
    spellings: Vec<String>,
}

pub(super) fn is_name(expr: &ast::Expr) -> bool {
    matches!(remove_parentheses(expr), ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_))
}

/// Returns the text of `expr` without qualifiers, case and redundant parentheses.
pub(super) fn normalize_spelling(expr: &ast::Expr) -> String {
    let mut expr = expr.clone();
    let _ = ast::visit_expressions_mut(&mut expr, |node| {
        if let ast::Expr::CompoundIdentifier(path) = node {
            *node = ast::Expr::Identifier(path[path.len() - 1].clone());
        }
        ControlFlow::<()>::Continue(())
    });
    get_column_name(&expr).to_lowercase()
}

/// Returns `operand` if DuckDB parses `expr` as `NOT operand`, although it is not written so.
fn find_negated_operand(expr: &ast::Expr) -> Option<ast::Expr> {
    use ast::Expr::{Between, BinaryOp, InList, InUnnest, SimilarTo};
    let mut operand = expr.clone();
    let is_negated = match &mut operand {
        Between { negated, .. } | InList { negated, .. } | InUnnest { negated, .. } | SimilarTo { negated, .. } => {
            std::mem::take(negated)
        }
        BinaryOp { op: operator @ ast::BinaryOperator::PGRegexNotMatch, .. } => {
            *operator = ast::BinaryOperator::PGRegexMatch;
            true
        }
        _ => false,
    };
    is_negated.then_some(operand)
}

impl Binder<'_> {
    /// Gives each column that repeats an earlier one a plan column of its own. The column that `USING` merges remains
    /// the same as its input.
    pub(super) fn separate_columns(&mut self, mut relation: Relation) -> Result<Relation> {
        let (mut seen_values, mut definitions) = (std::collections::HashSet::new(), Vec::new());
        let mut copies = Vec::new();
        for column in relation.columns.iter_mut().filter(|column| !column.needs_qualifier) {
            if !seen_values.insert(column.value.expr.clone()) {
                let copy = self.create_column(&column.name);
                let original = std::mem::replace(&mut column.value.expr, Expr::Column(copy.clone()));
                definitions.push(original.clone().alias(&copy.name));
                copies.push((column.name.clone(), original, copy));
            }
        }
        for column in relation.columns.iter_mut().filter(|column| column.needs_qualifier) {
            let copy = copies.iter().find(|(name, original, _)| (name, original) == (&column.name, &column.value.expr));
            column.value.expr = copy.map_or(column.value.expr.clone(), |(.., copy)| Expr::Column(copy.clone()));
        }
        Ok(Relation { plan: plan::extend(relation.plan, definitions)?, ..relation })
    }
}

impl Scope<'_, '_> {
    /// Turns the keys of `grouping` into distinct columns of `input`, and binds `select_list` again to read them.
    pub fn define_grouping_keys(
        &mut self,
        mut input: LogicalPlan,
        grouping: &mut Grouping,
        select_list: &[ast::SelectItem],
    ) -> Result<LogicalPlan> {
        let (mut definitions, original_keys) = (Vec::new(), grouping.keys.clone());
        for (index, (key, origin)) in grouping.keys.iter_mut().zip(&grouping.origins).enumerate() {
            // Among equal keys, the one that is written as a column keeps that column.
            let mut equal_indices = (0..original_keys.len()).filter(|&other| original_keys[other].expr == key.expr);
            let written_index = equal_indices.clone().find(|&other| !grouping.origins[other].syntax.is_empty());
            let is_owner = written_index.or_else(|| equal_indices.next_back()) == Some(index);
            if key.expr.as_literal().is_some() || (is_owner && key.expr.try_as_col().is_some()) {
                continue;
            }
            input = self.prepare_input(input, &key.expr, "GROUP BY")?;
            let column = self.binder.create_column("key");
            let definition = std::mem::replace(&mut key.expr, Expr::Column(column.clone()));
            definitions.push(definition.clone().alias(column.name));
            if is_owner {
                let spellings = origin.syntax.iter().filter(|expr| !is_name(expr)).map(normalize_spelling).collect();
                self.computed_keys.push(ComputedKey { definition, column: key.expr.clone(), spellings });
            }
        }
        if definitions.is_empty() {
            return Ok(input);
        }
        self.key_columns = grouping.keys.iter().filter_map(|key| key.expr.try_as_col().cloned()).collect();
        // The select list is bound twice, so nested queries double the work.
        self.binder.charge_operators(1)?;
        (self.items, self.aggregates, self.groupings, self.windows, self.unnested_lists) = Default::default();
        // A key that is written out is an item only if the item's text refers to it.
        self.key_items = (grouping.origins.iter().zip(&grouping.keys))
            .filter(|(origin, _)| origin.is_item_reference)
            .filter_map(|(origin, key)| Some((origin.item_index?, key.expr.clone())))
            .collect();
        self.bind_select_list(select_list)?;
        plan::extend(input, definitions)
    }

    /// Returns the negation of a key's column if `expr`, bound as `value`, is the negated form of that key.
    pub fn replace_negated_key(&self, expr: &ast::Expr, value: Typed) -> Result<Typed> {
        let operand = match &value.expr {
            _ if self.computed_keys.is_empty() => return Ok(value),
            Expr::Not(operand) => (**operand).clone(),
            Expr::InList(list) if list.negated => (*list.expr).clone().in_list(list.list.clone(), false),
            _ => return Ok(value),
        };
        let Some(syntax) = find_negated_operand(expr) else { return Ok(value) };
        let key = self.replace_computed_key(Some(&syntax), Typed::from_predicate(operand.clone()))?;
        Ok(if key.expr == operand { value } else { Typed::from_predicate(!key.expr) })
    }

    /// Returns the key's column if `value` is a computed key, and else `value`. `expr` is its text, if it has a node.
    pub fn replace_computed_key(&self, expr: Option<&ast::Expr>, value: Typed) -> Result<Typed> {
        if self.computed_keys.is_empty() || self.is_in_built_in_function {
            return Ok(value);
        }
        let find_key = |node: &Expr| self.computed_keys.iter().find(|key| key.column == *node);
        let definition =
            plan::replace_subexpressions(value.expr.clone(), |node| Some(find_key(node)?.definition.clone()))?;
        let index = find_same_expression(self.computed_keys.iter().map(|key| &key.definition), &definition);
        let Some(key) = index.map(|index| &self.computed_keys[index]).filter(|key| key.column != value.expr) else {
            return Ok(value);
        };
        if let Some(expr) = expr.filter(|expr| !is_name(expr) && self.parameters.is_empty())
            && !key.spellings.is_empty()
            && !key.spellings.contains(&normalize_spelling(expr))
            && value.expr.column_refs().into_iter().all(|column| self.key_columns.contains(column))
        {
            return not_impl_err!(
                "`{expr}` equals a key of the grouping sets, and could also be computed from other keys; \
                 write it as in GROUP BY"
            );
        }
        Ok(Typed::new(key.column.clone(), value.data_type))
    }
}
