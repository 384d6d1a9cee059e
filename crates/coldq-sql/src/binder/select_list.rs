//! The select list, with `*`, `EXCLUDE`, `REPLACE`, `RENAME` and `COLUMNS`.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, Visit, Visitor};
use itertools::Itertools;
use regex::Regex;

use super::column_name::get_column_name;
use super::expression::remove_parentheses;
use super::function_call::{find_call, has_clause, split_function_name};
use super::scope::Scope;
use super::scope::resolve_catalog_name;
use super::{ScopeColumn, check_count, is_same_name};
use crate::overloads::Typed;

const MAX_ITEM_COUNT: usize = 5000;

/// What a key of `GROUP BY`, `ORDER BY` or `DISTINCT ON` is.
pub(super) enum Position {
    /// An integer, with the index of the select item that it stands for.
    Item(usize),
    /// Any other literal.
    Literal,
    Expression,
}

pub(super) fn create_literal_key_error(key: &ast::Expr, clause: &str) -> DataFusionError {
    plan_datafusion_err!(
        "the key {key} of {clause} is a constant, and has no effect; a column's name takes double quotes"
    )
}

/// Returns the distinct arguments of the `COLUMNS(..)` outside subqueries and `FILTER` clauses.
fn list_selectors(expr: &ast::Expr) -> Vec<FunctionArg> {
    let mut finder = ColumnsFinder::default();
    let _ = expr.visit(&mut finder);
    finder.selectors.into_iter().unique().collect()
}

#[derive(Default)]
struct ColumnsFinder {
    query_depth: usize,
    /// The addresses of the conditions of the `FILTER` clauses so far. Each is expanded alone, like a subquery.
    filters: HashSet<*const ast::Expr>,
    selectors: Vec<FunctionArg>,
}

impl Visitor for ColumnsFinder {
    type Break = ();

    fn pre_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<Self::Break> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<Self::Break> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Self::Break> {
        self.query_depth -= usize::from(self.filters.contains(&std::ptr::from_ref(expr)));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Self::Break> {
        self.query_depth += usize::from(self.filters.contains(&std::ptr::from_ref(expr)));
        if let ast::Expr::Function(ast::Function { filter: Some(filter), .. }) = expr {
            self.filters.insert(&raw const **filter);
        }
        if let ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = expr
            && self.query_depth == 0
            && split_function_name(name).0 == "columns"
        {
            self.selectors.extend(list.args.iter().cloned());
        }
        ControlFlow::Continue(())
    }
}

impl Scope<'_, '_> {
    pub fn bind_select_list(&mut self, select_list: &[ast::SelectItem]) -> Result<()> {
        for item in select_list {
            let items = match item {
                ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. }
                    if let Some(fields) = self.expand_unnested_struct(expr)? =>
                {
                    fields
                }
                ast::SelectItem::UnnamedExpr(expr) => self.bind_item(expr, None)?,
                ast::SelectItem::ExprWithAlias { expr, alias } => self.bind_item(expr, Some(&alias.value))?,
                ast::SelectItem::Wildcard(options) => self.expand_star(None, options)?,
                ast::SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) if table.0.len() == 1 => self.expand_star(Some(&split_function_name(table).0), options)?,
                _ => return not_impl_err!("the select item `{item}`"),
            };
            for mut item in items {
                match self.key_items.iter().find(|(index, _)| *index == self.items.len()) {
                    Some((_, key)) => item.value.expr = key.clone(),
                    None => item.value = self.replace_computed_key(None, item.value)?,
                }
                self.items.push(item);
            }
            check_count("items in a select list", self.items.len(), MAX_ITEM_COUNT)?;
        }
        if self.items.is_empty() { plan_err!("the select list is empty") } else { Ok(()) }
    }

    /// Returns the fields if `expr` is `unnest(struct)`, or `unnest(.., recursive := true)` of structs.
    fn expand_unnested_struct(&mut self, expr: &ast::Expr) -> Result<Option<Vec<ScopeColumn>>> {
        let Some(ast::Function { args: ast::FunctionArguments::List(list), .. }) =
            find_call(expr, "unnest").filter(|call| !has_clause(call))
        else {
            return Ok(None);
        };
        let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)), options @ ..] = list.args.as_slice() else {
            return Ok(None);
        };
        if !list_selectors(argument).is_empty() {
            return Ok(None);
        }
        let is_recursive = match options {
            [] => false,
            [option] if option.to_string().eq_ignore_ascii_case("recursive := true") => true,
            _ => return Ok(None),
        };
        // The argument is bound twice, so nested calls double the work.
        self.binder.charge_operators(1)?;
        let (subquery_count, list_count) = (self.subqueries.len(), self.unnested_lists.len());
        let mut value = self.bind_expr(argument)?;
        let mut element_type = &value.data_type;
        while let (true, DataType::List(field)) = (is_recursive, element_type) {
            element_type = field.data_type();
        }
        if !matches!(element_type, DataType::Struct(_)) {
            self.subqueries.truncate(subquery_count);
            self.unnested_lists.truncate(list_count);
            return Ok(None);
        }
        if *element_type != value.data_type {
            value = self.bind_expr(expr)?;
        }
        self.expand_struct(&value, is_recursive).map(Some)
    }

    fn expand_struct(&self, value: &Typed, is_recursive: bool) -> Result<Vec<ScopeColumn>> {
        let mut columns = Vec::new();
        for (name, field) in self.resolver.list_fields(value)? {
            match field.data_type {
                DataType::Struct(_) if is_recursive => columns.extend(self.expand_struct(&field, true)?),
                _ => columns.push(ScopeColumn::new(name, field)),
            }
        }
        Ok(columns)
    }

    /// Binds a condition. A conjunct with `COLUMNS(..)` in it must hold for every column.
    #[recursive::recursive]
    pub fn bind_expanded_condition(&mut self, condition: &ast::Expr) -> Result<Expr> {
        if let ast::Expr::BinaryOp { left, op: ast::BinaryOperator::And, right } = remove_parentheses(condition)
            && list_selectors(condition).len() > 1
        {
            return Ok(self.bind_expanded_condition(left)?.and(self.bind_expanded_condition(right)?));
        }
        let conditions = self.bind_item(condition, Some(""))?.into_iter();
        let conditions = conditions
            .map(|item| self.resolver.cast(&item.value, &coldq_functions::types::BOOLEAN).map(|value| value.expr));
        Ok(conditions.collect::<Result<Vec<_>>>()?.into_iter().reduce(Expr::and).expect("COLUMNS matches a column"))
    }

    /// Binds an expression once, or once for each column that its `COLUMNS(..)` matches.
    pub fn bind_item(&mut self, expr: &ast::Expr, alias: Option<&str>) -> Result<Vec<ScopeColumn>> {
        let create_item = |name, value| ScopeColumn { is_alias: alias.is_some(), ..ScopeColumn::new(name, value) };
        let Ok(selector) = list_selectors(expr).into_iter().at_most_one() else {
            return plan_err!("`{expr}` has several different COLUMNS(..)");
        };
        let Some(selector) = selector else {
            let value = self.bind_expr(expr)?;
            let name = alias.map_or_else(|| self.get_item_name(expr, &value), str::to_owned);
            return Ok(vec![create_item(name, value)]);
        };
        let (mut items, outer_column) = (Vec::new(), self.expanded_column.take());
        for (column, groups) in self.select_columns(&selector)? {
            self.expanded_column = Some(column.value);
            let substitute_group =
                |alias: String, (index, group): (usize, &String)| alias.replace(&format!("\\{index}"), group);
            let name =
                alias.map_or(column.name, |alias| groups.iter().enumerate().fold(alias.to_owned(), substitute_group));
            items.push(create_item(name, self.bind_expr(expr)?));
        }
        self.expanded_column = outer_column;
        if items.is_empty() { plan_err!("COLUMNS({selector}) matches no column") } else { Ok(items) }
    }

    /// A column keeps the spelling of its definition.
    fn get_item_name(&self, expr: &ast::Expr, value: &Typed) -> String {
        let written_name = match remove_parentheses(expr) {
            ast::Expr::Identifier(name) => &name.value,
            ast::Expr::CompoundIdentifier(path) => &path[path.len() - 1].value,
            _ => return get_column_name(expr),
        };
        let is_definition = |column: &&ScopeColumn| column.value == *value && is_same_name(&column.name, written_name);
        self.columns.iter().find(is_definition).map_or(written_name, |column| &column.name).clone()
    }

    /// Returns the columns that `COLUMNS(selector)` matches, each with its name and the pattern's groups.
    pub fn select_columns(&mut self, selector: &FunctionArg) -> Result<Vec<(ScopeColumn, Vec<String>)>> {
        let no_options = ast::WildcardAdditionalOptions::default();
        let columns = match selector {
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => self.expand_star(None, &no_options)?,
            FunctionArg::Unnamed(FunctionArgExpr::WildcardWithOptions(options)) => self.expand_star(None, options)?,
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) if table.0.len() == 1 => {
                self.expand_star(Some(&split_function_name(table).0), &no_options)?
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Lambda(lambda))) => {
                let mut columns = Vec::new();
                for column in self.expand_star(None, &no_options)? {
                    let is_selected = self.bind_lambda_body(lambda, &[Typed::from_text(&column.name)])?;
                    if is_selected.require_constant("the condition of COLUMNS")? == true.into() {
                        columns.push(column);
                    }
                }
                columns
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => {
                let columns = self.expand_star(None, &no_options)?.into_iter();
                match self.bind_expr(expr)?.require_constant("the argument of COLUMNS")? {
                    ScalarValue::Utf8View(Some(pattern)) => {
                        let regex =
                            Regex::new(&pattern).map_err(|error| plan_datafusion_err!("invalid pattern: {error}"))?;
                        let match_column = |column: ScopeColumn| {
                            let captures = regex.captures(&column.name)?;
                            let groups = captures.iter().skip(1).map(|group| group.map_or("", |group| group.as_str()));
                            let groups = [column.name.as_str()].into_iter().chain(groups).map(str::to_owned).collect();
                            Some((column.clone(), groups))
                        };
                        return Ok(columns.filter_map(match_column).collect());
                    }
                    ScalarValue::List(ref list) if let Some(names) = list.values().as_string_view_opt() => {
                        names
                            .iter()
                            .flatten()
                            .try_for_each(|name| self.require_path(&[ast::Ident::new(name)]).map(drop))?;
                        columns
                            .filter(|column| names.iter().flatten().any(|name| is_same_name(name, &column.name)))
                            .collect()
                    }
                    _ => return plan_err!("COLUMNS takes `*`, a regular expression or a list of names"),
                }
            }
            _ => return not_impl_err!("COLUMNS({selector})"),
        };
        Ok(columns.into_iter().map(|column| (column.clone(), vec![column.name])).collect())
    }

    fn expand_star(
        &mut self,
        table_name: Option<&str>,
        options: &ast::WildcardAdditionalOptions,
    ) -> Result<Vec<ScopeColumn>> {
        let is_in_table = |column: &&ScopeColumn| table_name.is_none_or(|table| column.belongs_to(table));
        let mut columns: Vec<ScopeColumn> = self.columns.iter().filter(is_in_table).cloned().collect();
        columns.iter_mut().for_each(|column| column.needs_qualifier &= table_name.is_none());
        if let Some(name) = table_name.filter(|_| columns.is_empty())
            && let Some(value) = self.resolve_path(&[ast::Ident::new(name)])?
        {
            columns = self.expand_struct(&value, false)?;
        }
        if columns.is_empty() {
            return plan_err!("`{}*` matches no table", table_name.map(|name| format!("{name}.")).unwrap_or_default());
        }
        let find_indices = |columns: &[ScopeColumn], name: &ast::Ident| {
            let indices = columns.iter().positions(|column| is_same_name(&column.name, &name.value)).collect_vec();
            if indices.is_empty() { plan_err!("column `{name}` in `*{options}` does not exist") } else { Ok(indices) }
        };
        let excluded_names = match &options.opt_exclude {
            Some(ast::ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
            Some(ast::ExcludeSelectItem::Multiple(names)) => names,
            None => &[],
        };
        for (name, path) in excluded_names.iter().map(split_function_name) {
            let indices = find_indices(&columns, &ast::Ident::new(&name))?;
            let Some(table_name) = format_table_name(&path)? else {
                columns.retain(|column| !is_same_name(&column.name, &name));
                continue;
            };
            // Tables of several catalogs may have that name.
            let match_count = indices.iter().filter(|&&index| columns[index].belongs_to(&table_name)).count();
            for _ in 0..match_count.max(1) {
                let indices = find_indices(&columns, &ast::Ident::new(&name))?;
                exclude_qualified_column(&mut columns, &indices, &table_name)?;
            }
        }
        columns.retain(|column| !column.needs_qualifier);
        let mut columns = columns.into_iter().map(|column| ScopeColumn::new(column.name, column.value)).collect_vec();
        // As in DuckDB, one replacement stands for all columns of its name.
        for replacement in options.opt_replace.iter().flat_map(|replace| &replace.items) {
            let indices = find_indices(&columns, &replacement.column_name)?;
            (columns[indices[0]].value, columns[indices[0]].is_alias) = (self.bind_expr(&replacement.expr)?, true);
            indices[1..].iter().rev().for_each(|&index| drop(columns.remove(index)));
        }
        let renames = match &options.opt_rename {
            Some(ast::RenameSelectItem::Single(rename)) => std::slice::from_ref(rename),
            Some(ast::RenameSelectItem::Multiple(renames)) => renames,
            None => &[],
        };
        let indices = renames.iter().map(|rename| find_indices(&columns, &rename.ident)).collect::<Result<Vec<_>>>()?;
        for (indices, rename) in indices.into_iter().zip(renames) {
            for index in indices {
                (columns[index].name, columns[index].is_alias) = (rename.alias.value.clone(), true);
            }
        }
        Ok(columns)
    }

    /// Returns the value of `expr` if it is a literal, which may be negated or be the argument of a macro.
    pub fn find_literal(&self, expr: &ast::Expr) -> Result<Option<Typed>> {
        match remove_parentheses(expr) {
            ast::Expr::Value(value) => self.bind_literal(value).map(Some),
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: operand }
                if let ast::Expr::Value(value) = remove_parentheses(operand)
                    && let ast::Value::Number(digits, _) = &value.value =>
            {
                self.bind_number(&format!("-{digits}")).map(Some)
            }
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: operand }
                if matches!(remove_parentheses(operand), ast::Expr::UnaryOp { .. }) =>
            {
                self.find_literal(operand)?.map(|number| self.resolver.negate(&number)).transpose()
            }
            ast::Expr::Identifier(name) => {
                let parameter = self.parameters.iter().rfind(|parameter| is_same_name(&parameter.name, &name.value));
                let argument = match parameter {
                    Some(parameter) => Some(parameter.value.clone()),
                    None => self.find_outer_parameter(&name.value)?,
                };
                Ok(argument.filter(|argument| argument.is_adaptable))
            }
            _ => Ok(None),
        }
    }

    /// Classifies a key of `clause`. An integer is the position of a select item.
    pub fn bind_item_position(&self, expr: &ast::Expr, clause: &str) -> Result<Position> {
        if matches!(remove_parentheses(expr), ast::Expr::Value(value) if matches!(value.value, ast::Value::Placeholder(_)))
        {
            return plan_err!("a parameter is a constant, and cannot be a key of {clause}");
        }
        let position = match self.find_literal(expr)? {
            Some(number) if number.data_type.is_integer() => self.resolver.require_integer(&number, "a position")?,
            Some(_) => return Ok(Position::Literal),
            None => return Ok(Position::Expression),
        };
        match (position as usize).wrapping_sub(1) {
            index if index < self.items.len() => Ok(Position::Item(index)),
            _ => plan_err!("position {position} is not in the select list, which has {} items", self.items.len()),
        }
    }
}

/// Converts the qualifiers of a column to an argument of [`ScopeColumn::belongs_to`]. Returns `None` if `path` is empty.
fn format_table_name(path: &[ast::Ident]) -> Result<Option<String>> {
    Ok(match path {
        [] => None,
        [table] => Some(table.value.clone()),
        [catalog, table] => Some(format!("{}.{}", catalog.value, table.value)),
        [catalog, schema, table] if is_same_name(&schema.value, "main") => {
            Some(format!("{}.{}", resolve_catalog_name(catalog), table.value))
        }
        _ => return plan_err!("table `{}` in EXCLUDE does not exist", path.iter().join(".")),
    })
}

/// Removes the column of `table_name` among those at `indices`, which have one name. A column that `USING` merges
/// precedes its inputs, and takes the position of the first one that remains.
fn exclude_qualified_column(columns: &mut Vec<ScopeColumn>, indices: &[usize], table_name: &str) -> Result<()> {
    let Some(&index) = indices.iter().find(|&&index| columns[index].belongs_to(table_name)) else {
        return plan_err!("column `{table_name}.{}` in EXCLUDE does not exist", columns[indices[0]].name);
    };
    let is_input = |index: &usize| columns[*index].needs_qualifier && columns[*index].table_name.is_some();
    let merged_index = (indices.iter().copied())
        .rfind(|other| *other < index && (is_input(other) || !columns[*other].needs_qualifier))
        .filter(|previous| is_input(&index) && !is_input(previous));
    if let Some(merged_index) = merged_index {
        match indices.iter().copied().filter(is_input).find(|&other| other > index) {
            Some(next_index) => columns[merged_index..next_index].rotate_left(1),
            None => drop(columns.remove(merged_index)),
        }
    }
    columns.remove(index - usize::from(merged_index.is_some()));
    Ok(())
}
