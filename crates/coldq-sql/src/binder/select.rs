//! Plans one `SELECT`, clause by clause.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, NullHandling, Result, UnnestOptions, plan_err};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;

use super::aggregation::Grouping;
use super::expression::remove_parentheses;
use super::function_call::{BoundCall, find_call, get_sort_options};
use super::key_columns::KeyColumns;
use super::pivot::find_pivot_keys;
use super::random::find_same_expression;
use super::row_order::RowOrder;
use super::scope::{Scope, reads_any};
use super::select_list::Position;
use super::{Binder, MAX_KEY_COUNT, Relation, ScopeColumn, check_count, plan};
use crate::overloads::Typed;
use crate::overloads::aggregate::SortKey;
use crate::parser::{DESCRIBE_MARKER, SUMMARIZE_MARKER};

/// The clauses that are evaluated after the aggregation.
#[derive(Default)]
pub(super) struct LateClauses {
    having: Option<Expr>,
    qualify: Option<Expr>,
    distinct_keys: Option<Vec<Typed>>,
    order: Vec<SortKey>,
}

impl Binder<'_> {
    pub(super) fn bind_select(&mut self, select: &ast::Select, order_by: Option<&ast::OrderBy>) -> Result<Relation> {
        if let Some(keys) = find_pivot_keys(select) {
            return self.bind_pivot_statement(select, keys);
        }
        let mut input = self.bind_from(&select.from)?;
        for sample in &select.sort_by {
            input = self.sample_relation(input, &sample.expr)?;
        }
        match select.projection.as_slice() {
            [ast::SelectItem::UnnamedExpr(call)] if find_call(call, DESCRIBE_MARKER).is_some() => {
                return self.describe_relation(input);
            }
            [ast::SelectItem::UnnamedExpr(call)] if find_call(call, SUMMARIZE_MARKER).is_some() => {
                return self.summarize_relation(input);
            }
            _ => {}
        }
        if !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
            input = self.separate_columns(input)?;
        }
        let mut scope = Scope::new(self, input.columns);
        (scope.input_order, scope.named_windows) = (input.order, &select.named_window);
        scope.bind_select_list(&select.projection)?;
        let mut plan = input.plan;
        scope.is_before_aggregation = true;
        if let Some(condition) = &select.selection {
            let condition = scope.bind_expanded_condition(condition)?;
            plan = scope.plan_filter(plan, condition, "WHERE")?;
        }
        scope.prefers_outer_columns = true;
        let mut grouping = scope.bind_group_by(&select.group_by)?;
        (scope.is_before_aggregation, scope.prefers_outer_columns) = (false, false);
        let mut keys: Vec<Expr> =
            grouping.iter().flat_map(|grouping| &grouping.keys).map(|key| key.expr.clone()).collect();
        if let Some(grouping) = grouping.as_mut().filter(|grouping| grouping.has_several_sets()) {
            plan = scope.define_grouping_keys(plan, grouping, &select.projection)?;
            keys.retain(|key| scope.columns.iter().any(|column| column.value.expr == *key));
            keys.extend(grouping.keys.iter().map(|key| key.expr.clone()));
        }
        let is_grouped = grouping.is_some() || select.having.is_some() || !scope.aggregates.is_empty();
        let keys = is_grouped.then_some(keys.as_slice());
        let mut bind_condition = |condition: &Option<ast::Expr>, prefers_outer_columns| {
            scope.prefers_outer_columns = prefers_outer_columns;
            let bind = |condition| scope.bind_late_expr(condition, keys);
            let condition = condition.as_ref().map(bind).transpose()?;
            condition
                .map(|value| scope.resolver.cast(&value, &coldq_functions::types::BOOLEAN).map(|value| value.expr))
                .transpose()
        };
        let (having, qualify) = (bind_condition(&select.having, false)?, bind_condition(&select.qualify, true)?);
        scope.prefers_outer_columns = false;
        let distinct_keys = match &select.distinct {
            Some(ast::Distinct::Distinct) => Some(scope.items.iter().map(|item| item.value.clone()).collect()),
            Some(ast::Distinct::On(exprs)) => {
                Some(exprs.iter().map(|expr| scope.bind_output_key(expr, keys, "DISTINCT ON")).collect::<Result<_>>()?)
            }
            Some(ast::Distinct::All) | None => None,
        };
        let order = scope.bind_order_by(order_by, keys)?;
        let is_grouped = is_grouped || !scope.aggregates.is_empty();
        let grouping = is_grouped.then(|| grouping.unwrap_or_else(|| Grouping::from_keys(Vec::new())));
        scope.finish_select(plan, grouping, LateClauses { having, qualify, distinct_keys, order })
    }

    /// Applies an `ORDER BY` that follows a set operation or a parenthesized query.
    pub(super) fn order_relation(&mut self, relation: Relation, order_by: &ast::OrderBy) -> Result<Relation> {
        let mut scope = Scope::new(self, relation.columns.clone());
        (scope.items, scope.input_order) = (relation.columns, relation.order);
        let order = scope.bind_order_by(Some(order_by), None)?;
        scope.finish_select(relation.plan, None, LateClauses { order, ..Default::default() })
    }

    /// Keeps the first row, in the relation's order, for each value of `keys`, which are columns.
    pub(super) fn deduplicate(&mut self, mut relation: Relation, keys: Vec<Typed>) -> Result<Relation> {
        let mut scope = Scope::new(self, Vec::new());
        scope.input_order.keys = relation.order.keys.iter().filter(|key| !keys.contains(&key.value)).cloned().collect();
        // Plain `DISTINCT` makes groups, which need not remember their first row.
        if relation.columns.iter().all(|column| keys.contains(&column.value)) {
            relation.order.keys.truncate(relation.order.requested_key_count);
        }
        let values = relation.columns.iter_mut().map(|column| &mut column.value);
        for value in
            values.chain(relation.order.keys.iter_mut().map(|key| &mut key.value)).filter(|value| !keys.contains(value))
        {
            let first = scope.register_aggregate(BoundCall::new("first", vec![value.clone()]))?;
            *value = if value.data_type == DataType::Null { Typed::create_null(&DataType::Null)? } else { first };
        }
        relation.order = relation.order.break_ties(RowOrder::from_values(keys.clone()));
        relation.plan = scope.plan_aggregation(relation.plan, &Grouping::from_keys(keys))?.0;
        Ok(relation)
    }
}

impl Scope<'_, '_> {
    /// Binds an expression of `HAVING`, `QUALIFY` or `ORDER BY`. `keys` are those of the aggregation, if there is one.
    /// Where an input column is no longer available, a select item of the same name takes its place.
    fn bind_late_expr(&mut self, expr: &ast::Expr, keys: Option<&[Expr]>) -> Result<Typed> {
        let window_count = self.windows.len();
        let value = self.bind_expr(expr)?;
        let Some(keys) = keys else { return Ok(value) };
        let hide_key = |node: &Expr| keys.contains(node).then(Expr::default);
        let mut reads_ungrouped_column = false;
        for part in self.windows[window_count..].iter().map(|(_, window)| window).chain([&value.expr]) {
            let remainder = plan::replace_subexpressions(part.clone(), hide_key)?;
            let columns = remainder.column_refs();
            reads_ungrouped_column |=
                self.iterate_inputs().any(|input| !input.value.expr.column_refs().is_disjoint(&columns));
        }
        if !reads_ungrouped_column {
            return Ok(value);
        }
        self.windows.truncate(window_count);
        self.keys_before_items = Some(keys.to_vec());
        let value = self.bind_expr(expr);
        self.keys_before_items = None;
        value
    }

    /// Binds a key of `ORDER BY` or `DISTINCT ON`, where positions and names of select items come first.
    fn bind_output_key(&mut self, expr: &ast::Expr, keys: Option<&[Expr]>, clause: &str) -> Result<Typed> {
        match (self.bind_item_position(expr, clause)?, remove_parentheses(expr)) {
            (Position::Item(index), _) => Ok(self.items[index].value.clone()),
            (Position::Literal, _) => Err(super::select_list::create_literal_key_error(expr, clause)),
            (_, ast::Expr::Identifier(name))
                if self.find_outer_parameter(&name.value)?.is_none()
                    && let Some(item) = self.find_item(&name.value) =>
            {
                Ok(item)
            }
            _ => self.bind_late_expr(expr, keys),
        }
    }

    fn bind_order_by(&mut self, order_by: Option<&ast::OrderBy>, keys: Option<&[Expr]>) -> Result<Vec<SortKey>> {
        let create_key = |value, options| SortKey { value, options: get_sort_options(options) };
        match order_by.map(|order_by| &order_by.kind) {
            None => Ok(Vec::new()),
            Some(ast::OrderByKind::All(options)) => {
                Ok(self.items.iter().map(|item| create_key(item.value.clone(), options)).collect())
            }
            Some(ast::OrderByKind::Expressions(exprs)) => {
                check_count("keys of ORDER BY", exprs.len(), MAX_KEY_COUNT)?;
                exprs
                    .iter()
                    .map(|key| Ok(create_key(self.bind_output_key(&key.expr, keys, "ORDER BY")?, &key.options)))
                    .collect()
            }
        }
    }

    /// Plans everything after `WHERE`.
    pub fn finish_select(
        mut self,
        mut plan: LogicalPlan,
        grouping: Option<Grouping>,
        mut clauses: LateClauses,
    ) -> Result<Relation> {
        if let Some(grouping) = &grouping {
            let key_columns;
            let order = self.order_groups(grouping);
            (plan, key_columns) = self.plan_aggregation(plan, grouping)?;
            self.input_order = order;
            self.replace_keys(&key_columns, &mut clauses)?;
        }
        if let Some(having) = clauses.having {
            plan = self.plan_filter(plan, having, "HAVING")?;
        }
        plan = self.plan_windows(plan)?;
        if let Some(qualify) = clauses.qualify {
            plan = self.plan_filter(plan, qualify, "QUALIFY")?;
        }
        plan = self.plan_unnesting(plan)?;

        let mut items = std::mem::take(&mut self.items);
        let mut order = RowOrder::from_request(clauses.order).break_ties(std::mem::take(&mut self.input_order));
        let named_values = items.iter_mut().map(|item| (item.name.as_str(), &mut item.value));
        let keys = order.keys.iter_mut().map(|key| &mut key.value).chain(clauses.distinct_keys.iter_mut().flatten());
        let (mut outputs, mut bound_values) = (Vec::new(), Vec::<(Expr, Typed)>::new());
        let item_count = named_values.len();
        for (index, (hint, value)) in named_values.chain(keys.map(|key| ("key", key))).enumerate() {
            plan = self.prepare_input(plan, &value.expr, "the select list")?;
            // A key that repeats a volatile item, as in `SELECT random() AS r ORDER BY r`, means that item's value.
            let earlier_values = if index < item_count { &[] } else { &bound_values[..] };
            let item = find_same_expression(earlier_values.iter().map(|(expr, _)| expr), &value.expr);
            let item = item.map(|index| &earlier_values[index]);
            // Readers replace an untyped column by NULL, and would not raise its `error()`.
            if value.data_type == DataType::Null && value.expr.is_volatile() {
                *value = self.resolver.cast(value, &DataType::Int32)?;
            }
            let column =
                item.map_or_else(|| self.binder.define_column(value, hint, &mut outputs), |(_, column)| column.clone());
            if value.expr == column.expr {
                outputs.push(column.expr.clone());
            }
            bound_values.push((std::mem::replace(value, column.clone()).expr, column));
        }
        let columns = items.into_iter().map(|item| ScopeColumn::new(item.name, item.value)).collect();
        let relation = Relation { plan: plan::project(plan, outputs)?, columns, order };
        match clauses.distinct_keys {
            Some(keys) => self.binder.deduplicate(relation, keys),
            None => Ok(relation),
        }
    }

    /// Rewrites everything that is evaluated after the aggregation to read its output.
    fn replace_keys(&mut self, key_columns: &KeyColumns, clauses: &mut LateClauses) -> Result<()> {
        let values = (self.items.iter_mut().map(|item| &mut item.value))
            .chain(self.subqueries.iter_mut().flat_map(|(_, subquery)| subquery.iterate_inputs_mut()))
            .chain(clauses.order.iter_mut().chain(&mut self.input_order.keys).map(|key| &mut key.value))
            .chain(clauses.distinct_keys.iter_mut().flatten());
        let deferred = self.windows.iter_mut().chain(&mut self.unnested_lists).map(|(_, expr)| expr);
        for expr in
            values.map(|value| &mut value.expr).chain(deferred).chain(&mut clauses.having).chain(&mut clauses.qualify)
        {
            *expr = key_columns.replace_keys(std::mem::take(expr))?;
        }
        Ok(())
    }

    /// Expands the lists of `unnest(..)` calls side by side, and adds the index of their elements to `input_order`.
    /// Recursive calls are aligned at their innermost level.
    pub fn plan_unnesting(&mut self, mut input: LogicalPlan) -> Result<LogicalPlan> {
        let mut levels = Vec::new();
        let mut lists = self.unnested_lists.clone();
        while !lists.is_empty() {
            let is_read =
                |(column, _): &(Column, Expr)| lists.iter().any(|(_, list)| list.try_as_col() == Some(column));
            let (outer_lists, innermost_lists) = lists.iter().cloned().partition(is_read);
            levels.push(innermost_lists);
            lists = outer_lists;
        }
        for lists in levels.into_iter().rev() {
            input = self.plan_unnesting_level(input, lists)?;
        }
        Ok(input)
    }

    /// Registers `unnest(list)`. With `is_recursive`, elements that are lists are unnested too.
    pub fn bind_unnest(&mut self, list: &Typed, is_recursive: bool) -> Result<Typed> {
        if reads_any(&list.expr, &self.unnested_lists) {
            return plan_err!("unnest cannot contain unnest; use `recursive := true`");
        }
        let mut element = self.register_unnest(list)?;
        while is_recursive && matches!(element.data_type, DataType::List(_)) {
            element = self.register_unnest(&element)?;
        }
        Ok(element)
    }

    fn plan_unnesting_level(&mut self, mut input: LogicalPlan, lists: Vec<(Column, Expr)>) -> Result<LogicalPlan> {
        for (_, list) in &lists {
            input = self.prepare_input(input, list, "unnest")?;
        }
        let input = plan::extend(input, lists.iter().map(|(column, list)| list.clone().alias(&column.name)).collect())?;
        let mut columns: Vec<_> = lists.into_iter().map(|(column, _)| column).collect();
        let (index_column, definition, element_order) = self.binder.number_elements(&input, &columns)?;
        columns.push(index_column);
        self.input_order = std::mem::take(&mut self.input_order).break_ties(element_order);
        let options = UnnestOptions::new().with_null_handling(NullHandling::Drop);
        unnest_with_options(plan::extend(input, vec![definition])?, columns, options)
    }
}
