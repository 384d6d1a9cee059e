//! `PIVOT` and `UNPIVOT`.

use std::ops::ControlFlow;

use coldq_functions::types::VARCHAR;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator};
use datafusion::sql::sqlparser::ast::{self, ExprWithAlias, FunctionArg, FunctionArgExpr, SelectItem, TableFactor};
use itertools::Itertools;

use super::aggregation::Grouping;
use super::column_name::get_column_name;
use super::expression::remove_parentheses;
use super::function_call::split_function_name;
use super::query::has_subquery;
use super::row_order::RowOrder;
use super::scope::Scope;
use super::select::LateClauses;
use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::overloads::Typed;

use crate::parser::PIVOT_MARKER;

/// Below the limit of a select list. Binding takes quadratic time: 8 s for 10,000 columns.
const MAX_PIVOT_COLUMN_COUNT: usize = 4000;

/// The name of a result column, and the condition that selects its rows.
type PivotColumn = (String, Expr);

fn create_text_columns(key_text: &Typed, values: &[String]) -> Vec<PivotColumn> {
    values.iter().map(|value| (value.clone(), key_text.compare_with(Operator::Eq, Typed::from_text(value)))).collect()
}

/// Returns the keys of a `PIVOT` statement, if the parser has made `select` from one.
pub(super) fn find_pivot_keys(select: &ast::Select) -> Option<&[FunctionArg]> {
    match select.projection.first()? {
        SelectItem::UnnamedExpr(ast::Expr::Function(ast::Function {
            name,
            args: ast::FunctionArguments::List(keys),
            ..
        })) if split_function_name(name).0 == PIVOT_MARKER => Some(&keys.args),
        _ => None,
    }
}

/// Returns the columns that one of `exprs` reads or one of `syntax` names, and the others. Binding drops some references,
/// such as the operand of `typeof` or the sort key of `max`.
fn partition_read_columns(
    columns: &[ScopeColumn],
    exprs: &[Expr],
    syntax: &[&ast::Expr],
) -> (Vec<ScopeColumn>, Vec<ScopeColumn>) {
    let read_columns: std::collections::HashSet<_> = exprs.iter().flat_map(Expr::column_refs).collect();
    let names = syntax.iter().filter(|expr| !has_subquery(**expr)).flat_map(|expr| list_free_names(expr)).collect_vec();
    columns.iter().filter(|column| !column.needs_qualifier).cloned().partition(|column| {
        !column.value.expr.column_refs().is_disjoint(&read_columns)
            || names.iter().any(|name| is_same_name(name, &column.name))
    })
}

/// Returns the unqualified names in `expr` that no lambda in it defines.
fn list_free_names(expr: &ast::Expr) -> Vec<String> {
    let (mut names, mut parameter_names) = (Vec::new(), Vec::new());
    let _ = ast::visit_expressions(expr, |node| {
        match node {
            ast::Expr::Identifier(name) => names.push(name.value.clone()),
            ast::Expr::Lambda(lambda) => parameter_names.extend(lambda.params.iter().map(|own| own.name.value.clone())),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    names.retain(|name| !parameter_names.iter().any(|parameter_name| is_same_name(parameter_name, name)));
    names
}

/// Returns the names or expressions in `(a, b)`, or else `expr` alone.
fn list_tuple_fields(expr: &ast::Expr) -> Vec<ast::Expr> {
    match remove_parentheses(expr) {
        ast::Expr::Tuple(fields) => fields.iter().map(convert_literal_to_name).collect(),
        field => vec![convert_literal_to_name(field)],
    }
}

/// In a list of columns, a literal such as `'bid'` or `2026` is a column's name.
fn convert_literal_to_name(expr: &ast::Expr) -> ast::Expr {
    match remove_parentheses(expr) {
        ast::Expr::Value(literal) => {
            let name = literal.value.clone().into_string().unwrap_or_else(|| literal.to_string());
            ast::Expr::Identifier(ast::Ident::with_quote('"', name))
        }
        other => other.clone(),
    }
}

impl Binder<'_> {
    pub(super) fn bind_pivot(&mut self, factor: &TableFactor) -> Result<Relation> {
        match factor {
            TableFactor::Pivot {
                table,
                aggregate_functions,
                value_column,
                value_source: ast::PivotValueSource::List(values),
                default_on_null: None,
                alias,
            } => {
                let input = self.bind_table_factor(table).and_then(|input| self.separate_columns(input))?;
                let mut scope = Scope::new(self, input.columns);
                scope.input_order = input.order;
                let keys = scope.bind_all(value_column)?;
                let columns = values
                    .iter()
                    .map(|value| scope.bind_pivot_column(&keys, &value.expr, value.alias.as_ref()))
                    .try_collect()?;
                let aggregates = aggregate_functions.iter().map(|call| (&call.expr, call.alias.as_ref())).collect();
                scope
                    .pivot(input.plan, (keys, value_column.iter().collect()), columns, aggregates, &[])?
                    .apply_alias(alias.as_ref())
            }
            TableFactor::Unpivot { table, value, name, columns, null_inclusion, alias } => {
                let input = self.bind_table_factor(table).and_then(|input| self.separate_columns(input))?;
                let keeps_nulls = *null_inclusion == Some(ast::NullInclusion::IncludeNulls);
                self.unpivot(input, &name.value, &list_tuple_fields(value), columns, keeps_nulls)?
                    .apply_alias(alias.as_ref())
            }
            _ => not_impl_err!("`{factor}`"),
        }
    }

    pub(super) fn bind_pivot_statement(&mut self, select: &ast::Select, keys: &[FunctionArg]) -> Result<Relation> {
        let mut input = self.bind_from(&select.from).and_then(|input| self.separate_columns(input))?;
        let mut scope = Scope::new(self, input.columns.clone());
        scope.input_order.clone_from(&input.order);
        let (mut key_values, mut key_syntax, mut columns_by_key) = (Vec::new(), Vec::new(), Vec::new());
        for key in keys {
            let FunctionArg::Unnamed(FunctionArgExpr::Expr(key)) = key else { return not_impl_err!("PIVOT ON {key}") };
            let (syntax, values, value_query) = match key {
                ast::Expr::InList { expr, list, negated: false } => (&**expr, Some(list), None),
                ast::Expr::InSubquery { expr, subquery, negated: false } => (&**expr, None, Some(subquery)),
                _ => (key, None, None),
            };
            key_syntax.push(syntax);
            let key = if values.is_some() { scope.bind_row(syntax)? } else { vec![scope.bind_expr(syntax)?] };
            if key.iter().any(|value| value.is_adaptable) {
                return plan_err!("a key of PIVOT is a constant; a column's name takes double quotes");
            }
            columns_by_key.push(match (values, value_query) {
                (Some(values), _) => {
                    values.iter().map(|value| scope.bind_pivot_column(&key, value, None)).try_collect()?
                }
                (_, Some(query)) => scope.list_queried_pivot_columns(query, &key[0])?,
                _ => scope.list_open_pivot_columns(&mut input, &key[0])?,
            });
            key_values.extend(key);
        }
        let combine = |parts: Vec<PivotColumn>| {
            parts.into_iter().reduce(|left, right| (format!("{}_{}", left.0, right.0), left.1.and(right.1)))
        };
        let columns = columns_by_key
            .into_iter()
            .multi_cartesian_product()
            .filter_map(combine)
            .take(MAX_PIVOT_COLUMN_COUNT + 1)
            .collect();
        let mut aggregates = Vec::new();
        for item in &select.projection[1..] {
            aggregates.push(match item {
                SelectItem::UnnamedExpr(expr) => (expr, None),
                SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias)),
                _ => return not_impl_err!("PIVOT USING {item}"),
            });
        }
        let ast::GroupByExpr::Expressions(group_by, _) = &select.group_by else {
            return not_impl_err!("PIVOT with GROUP BY ALL");
        };
        scope.pivot(input.plan, (key_values, key_syntax), columns, aggregates, group_by)
    }

    /// Turns `columns` into rows of their name and values. An entry has one column for each of `value_columns`.
    fn unpivot(
        &mut self,
        input: Relation,
        name_column: &str,
        value_columns: &[ast::Expr],
        columns: &[ExprWithAlias],
        keeps_nulls: bool,
    ) -> Result<Relation> {
        let mut scope = Scope::new(self, input.columns);
        scope.input_order = input.order;
        let (mut labels, mut value_lists) = (Vec::new(), vec![Vec::new(); value_columns.len()]);
        let entries = columns.iter().map(|column| list_tuple_fields(&column.expr)).collect_vec();
        for (fields, ExprWithAlias { expr, alias }) in entries.iter().zip(columns) {
            let alias = alias.as_ref().map(|alias| alias.value.as_str());
            let sources: Vec<_> =
                fields.iter().map(|field| scope.bind_unpivoted_field(field, alias)).flatten_ok().try_collect()?;
            if fields.len() != value_columns.len() || (fields.len() > 1 && sources.len() != fields.len()) {
                return plan_err!(
                    "UNPIVOT has {} value columns, but `{expr}` has {}",
                    value_columns.len(),
                    sources.len()
                );
            }
            for row in sources.chunks(fields.len()) {
                let named_sources = if alias.is_some() { &row[..1] } else { row };
                labels.push(Typed::from_text(named_sources.iter().map(|source| &source.name).join("_")));
                value_lists.iter_mut().zip(row).for_each(|(values, source)| values.push(source.value.clone()));
            }
        }
        let read_exprs = value_lists.iter().flatten().map(|value| value.expr.clone()).collect_vec();
        scope.items = partition_read_columns(&scope.columns, &read_exprs, &entries.iter().flatten().collect_vec()).1;
        let mut outputs = vec![(name_column, labels)];
        for (name, values) in value_columns.iter().zip(value_lists) {
            let ast::Expr::Identifier(name) = name else { return plan_err!("`{name}` in UNPIVOT is no column name") };
            outputs.push((&name.value, values));
        }
        for (name, elements) in outputs {
            let element = scope.register_unnest(&scope.resolver.create_list(&elements)?)?;
            scope.items.push(ScopeColumn::new(name, element));
        }
        let mut relation = scope.finish_select(input.plan, None, LateClauses::default())?;
        let values = relation.columns.iter().rev().take(if keeps_nulls { 0 } else { value_columns.len() });
        relation.plan = plan::filter(relation.plan, values.map(|column| column.value.expr.clone().is_not_null()))?;
        Ok(relation)
    }
}

impl Scope<'_, '_> {
    /// Without an alias, an expression has the name of the column that it reads.
    fn bind_unpivoted_field(&mut self, field: &ast::Expr, alias: Option<&str>) -> Result<Vec<ScopeColumn>> {
        let mut sources = self.bind_item(field, alias)?;
        for source in &mut sources {
            let (read_columns, _) =
                partition_read_columns(&self.columns, std::slice::from_ref(&source.value.expr), &[field]);
            let ([column], false) = (read_columns.as_slice(), has_subquery(field)) else {
                return plan_err!("each entry of UNPIVOT must read one column and no subquery, but `{field}` does not");
            };
            if alias.is_none() && !matches!(field, ast::Expr::CompoundIdentifier(_)) {
                source.name.clone_from(&column.name);
            }
        }
        Ok(sources)
    }

    fn bind_pivot_column(
        &mut self,
        keys: &[Typed],
        value: &ast::Expr,
        alias: Option<&ast::Ident>,
    ) -> Result<PivotColumn> {
        let row = match value {
            ast::Expr::Identifier(name) => vec![Typed::from_text(&name.value).into_adaptable()],
            _ => self.bind_row(value)?,
        };
        let format_field =
            |field: &Typed| Ok(self.resolver.cast(field, &VARCHAR)?.require_constant("a PIVOT value")?.to_string());
        let name = match alias {
            Some(alias) => alias.value.clone(),
            None => row.iter().map(format_field).collect::<Result<Vec<_>>>()?.join("_"),
        };
        Ok((name, self.compare_rows(keys, Operator::IsNotDistinctFrom, &row)?))
    }

    /// Returns a column for each value that `key` has in `input`. Only a query can tell them; until the caller has run it,
    /// this stores that query and fails.
    fn list_open_pivot_columns(&mut self, input: &mut Relation, key: &Typed) -> Result<Vec<PivotColumn>> {
        let text = self.resolver.cast(key, &VARCHAR)?;
        self.binder.open_pivot_count += 1;
        if let Some(values) = self.binder.options.pivot_values.get(self.binder.open_pivot_count - 1) {
            let check = self.create_pivot_value_check(&text, values)?;
            input.plan = self.plan_filter(input.plan.clone(), check, "PIVOT ON")?;
            return Ok(create_text_columns(&text, values));
        }
        let mut scope = Scope::new(self.binder, input.columns.clone());
        scope.items = vec![ScopeColumn::new("value", text.clone())];
        let rows = scope.plan_filter(input.plan.clone(), key.expr.clone().is_not_null(), "PIVOT ON")?;
        let values = scope.finish_select(rows, Some(Grouping::from_keys(vec![text])), LateClauses::default())?;
        self.request_pivot_values(values)
    }

    /// Returns a column for each distinct value of `query`, in its order. As in DuckDB, `key` matches them as text.
    fn list_queried_pivot_columns(&mut self, query: &ast::Query, key: &Typed) -> Result<Vec<PivotColumn>> {
        // The open keys inside `query` precede this one, since it needs their values.
        let mut rows = self.binder.bind_query(query)?;
        let [column] = rows.columns.as_mut_slice() else {
            return plan_err!("the subquery of a PIVOT key returns {} columns, expected 1", rows.columns.len());
        };
        self.binder.open_pivot_count += 1;
        if let Some(values) = self.binder.options.pivot_values.get(self.binder.open_pivot_count - 1) {
            return Ok(create_text_columns(&self.resolver.cast(key, &VARCHAR)?, values));
        }
        let mut scope = Scope::new(self.binder, Vec::new());
        let text = scope.resolver.cast(&column.value, &VARCHAR)?;
        let plan = plan::filter(rows.plan, [text.expr.clone().is_not_null()])?;
        scope.input_order = RowOrder::from_request(rows.order.keys);
        let position = scope.bind_built_in("row_number() OVER ()", &[], &[])?;
        scope.items = vec![ScopeColumn::new("value", text), ScopeColumn::new("position", position)];
        let mut rows = scope.finish_select(plan, None, LateClauses::default())?;
        rows.order = RowOrder::from_request(RowOrder::from_values(rows.columns.pop().map(|column| column.value)).keys);
        let keys = vec![rows.columns[0].value.clone()];
        let values = self.binder.deduplicate(rows, keys)?;
        self.request_pivot_values(values)
    }

    /// Stores the query for the `values` of a key, and fails so that the caller runs it.
    fn request_pivot_values(&mut self, mut values: Relation) -> Result<Vec<PivotColumn>> {
        if !plan::list_outer_references(&values.plan).is_empty() {
            return not_impl_err!("a PIVOT without a list of values in a correlated subquery");
        }
        values.order = RowOrder::from_request(values.order.keys);
        values.plan = plan::limit(
            self.binder.sort_plan(values.plan, &values.order)?,
            None,
            Some(MAX_PIVOT_COLUMN_COUNT as i64 + 1),
        );
        self.binder.pivot_value_query = Some(values);
        plan_err!("the values of a PIVOT key are not known yet")
    }

    /// Returns a condition that is true, or fails for a key that is neither NULL nor among `values`. The query that found
    /// them has evaluated the input separately, so a random input can have other keys now.
    fn create_pivot_value_check(&self, key: &Typed, values: &[String]) -> Result<Expr> {
        let is_unlisted = match values {
            [] => key.expr.clone().is_not_null(),
            _ => key.expr.clone().in_list(values.iter().map(|value| Typed::from_text(value).expr).collect(), true),
        };
        let message = "the input of a PIVOT has other keys each time that it is evaluated; list them with IN, \
            or store the input in a temporary table";
        let failure = (is_unlisted, self.resolver.call_function("error", &[Typed::from_text(message)])?);
        Ok(self.resolver.create_case(vec![failure], Some(Typed::from_value(true)))?.expr)
    }

    /// Computes each aggregate once for each column. Without `group_by`, groups by the input columns that are otherwise
    /// unused.
    fn pivot(
        mut self,
        input: LogicalPlan,
        (keys, key_syntax): (Vec<Typed>, Vec<&ast::Expr>),
        columns: Vec<PivotColumn>,
        aggregates: Vec<(&ast::Expr, Option<&ast::Ident>)>,
        group_by: &[ast::Expr],
    ) -> Result<Relation> {
        if columns.len() > MAX_PIVOT_COLUMN_COUNT {
            return plan_err!("PIVOT exceeds the limit of {MAX_PIVOT_COLUMN_COUNT} columns");
        }
        let mut pivoted_items = Vec::new();
        // Binding each aggregate without a column reveals what it reads. The optimizer removes those unused calls.
        // The keys of the row order, which only break ties, remain group columns.
        let input_order = std::mem::take(&mut self.input_order);
        let calls = aggregates.iter().map(|(call, _)| *call).collect_vec();
        for call in &calls {
            let value = self.bind_expr(call)?;
            if !self.has_aggregate(&value.expr) {
                return plan_err!("`{call}` in PIVOT has no aggregate");
            }
        }
        self.input_order = input_order;
        let read_exprs =
            self.aggregates.iter().flat_map(|(_, call)| call.arguments.iter().chain(&call.filter)).cloned();
        let read_exprs = read_exprs.chain(keys.into_iter().map(|key| key.expr)).collect_vec();
        for (value_name, condition) in columns {
            self.aggregate_filter = Some(condition);
            for (call, alias) in &aggregates {
                let suffix = alias
                    .map(|alias| alias.value.clone())
                    .or_else(|| (aggregates.len() > 1).then(|| get_column_name(call)));
                pivoted_items.push(ScopeColumn::new(
                    [value_name.clone()].into_iter().chain(suffix).join("_"),
                    self.bind_expr(call)?,
                ));
            }
        }
        self.items = match group_by {
            [] => partition_read_columns(&self.columns, &read_exprs, &[calls, key_syntax].concat()).1,
            _ => group_by
                .iter()
                .map(|key| self.bind_item(&convert_literal_to_name(key), None))
                .flatten_ok()
                .try_collect()?,
        };
        let grouping = Grouping::from_keys(self.items.iter().map(|item| item.value.clone()).collect());
        self.items.append(&mut pivoted_items);
        self.finish_select(input, Some(grouping), LateClauses::default())
    }
}
