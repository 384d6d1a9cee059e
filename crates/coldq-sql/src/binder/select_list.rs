//! The select list, with `*`, `EXCLUDE`, `REPLACE`, `RENAME` and `COLUMNS`.

use std::ops::ControlFlow;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, Visit, Visitor};
use regex::Regex;

use super::column_name::get_column_name;
use super::expression::remove_parentheses;
use super::function_call::{find_call, split_function_name};
use super::scope::Scope;
use super::{ScopeColumn, check_count, is_same_name};
use crate::overloads::Typed;

const MAX_ITEM_COUNT: usize = 5000;

/// Finds the argument of the first `COLUMNS(..)` outside subqueries.
#[derive(Default)]
struct ColumnsFinder {
    query_depth: usize,
}

impl Visitor for ColumnsFinder {
    type Break = FunctionArg;

    fn pre_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<Self::Break> {
        self.query_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _query: &ast::Query) -> ControlFlow<Self::Break> {
        self.query_depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<Self::Break> {
        match expr {
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if self.query_depth == 0 && list.args.len() == 1 && split_function_name(name).0 == "columns" =>
            {
                ControlFlow::Break(list.args[0].clone())
            }
            _ => ControlFlow::Continue(()),
        }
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
                ) => self.expand_star(Some(&split_function_name(table).0), options)?,
                _ => return not_impl_err!("the select item `{item}`"),
            };
            self.items.extend(items);
            check_count("items in a select list", self.items.len(), MAX_ITEM_COUNT)?;
        }
        if self.items.is_empty() { plan_err!("the select list is empty") } else { Ok(()) }
    }

    /// Returns the fields if `expr` is `unnest(struct)`, or `unnest(.., recursive := true)` of structs.
    fn expand_unnested_struct(&mut self, expr: &ast::Expr) -> Result<Option<Vec<ScopeColumn>>> {
        let Some(ast::Function { args: ast::FunctionArguments::List(list), .. }) = find_call(expr, "unnest") else {
            return Ok(None);
        };
        let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)), options @ ..] = list.args.as_slice() else {
            return Ok(None);
        };
        if argument.visit(&mut ColumnsFinder::default()).is_break() {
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

    /// Binds a condition. With `COLUMNS(..)` in it, it must hold for every column.
    pub fn bind_expanded_condition(&mut self, condition: &ast::Expr) -> Result<Expr> {
        let conditions = self.bind_item(condition, Some(""))?.into_iter();
        let conditions = conditions
            .map(|item| self.resolver.cast(&item.value, &coldq_functions::types::BOOLEAN).map(|value| value.expr));
        Ok(conditions.collect::<Result<Vec<_>>>()?.into_iter().reduce(Expr::and).expect("COLUMNS matches a column"))
    }

    /// Binds an expression once, or once for each column that its `COLUMNS(..)` matches.
    pub fn bind_item(&mut self, expr: &ast::Expr, alias: Option<&str>) -> Result<Vec<ScopeColumn>> {
        let ControlFlow::Break(selector) = expr.visit(&mut ColumnsFinder::default()) else {
            let value = self.bind_expr(expr)?;
            let name = alias.map_or_else(|| self.get_item_name(expr, &value), str::to_owned);
            return Ok(vec![ScopeColumn::new(name, value)]);
        };
        let mut items = Vec::new();
        for (column, groups) in self.select_columns(&selector)? {
            self.expanded_column = Some(column.value);
            let substitute_group =
                |alias: String, (index, group): (usize, &String)| alias.replace(&format!("\\{index}"), group);
            let name =
                alias.map_or(column.name, |alias| groups.iter().enumerate().fold(alias.to_owned(), substitute_group));
            items.push(ScopeColumn::new(name, self.bind_expr(expr)?));
        }
        self.expanded_column = None;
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
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => {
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
        let is_included =
            |column: &&ScopeColumn| table_name.map_or(!column.needs_qualifier, |table| column.belongs_to(table));
        let mut columns: Vec<ScopeColumn> = self.columns.iter().filter(is_included).cloned().collect();
        if let Some(name) = table_name.filter(|_| columns.is_empty())
            && let Some(value) = self.resolve_path(&[ast::Ident::new(name)])?
        {
            columns = self.expand_struct(&value, false)?;
        }
        if columns.is_empty() {
            return plan_err!("`{}*` matches no table", table_name.map(|name| format!("{name}.")).unwrap_or_default());
        }
        if options.opt_ilike.is_some() || options.opt_except.is_some() || options.opt_alias.is_some() {
            return not_impl_err!("`*{options}`");
        }
        let find_index = |columns: &[ScopeColumn], name: &ast::Ident| {
            let index = columns.iter().position(|column| is_same_name(&column.name, &name.value));
            index.ok_or_else(|| plan_datafusion_err!("column `{name}` in `*{options}` does not exist"))
        };
        let excluded_names = match &options.opt_exclude {
            Some(ast::ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
            Some(ast::ExcludeSelectItem::Multiple(names)) => names,
            None => &[],
        };
        for (name, path) in excluded_names.iter().map(split_function_name) {
            find_index(&columns, &ast::Ident::new(&name))?;
            let is_in_table = |column: &ScopeColumn| path.last().is_none_or(|table| column.belongs_to(&table.value));
            columns.retain(|column| !(is_same_name(&column.name, &name) && is_in_table(column)));
        }
        for replacement in options.opt_replace.iter().flat_map(|replace| &replace.items) {
            let index = find_index(&columns, &replacement.column_name)?;
            columns[index].value = self.bind_expr(&replacement.expr)?;
        }
        let renames = match &options.opt_rename {
            Some(ast::RenameSelectItem::Single(rename)) => std::slice::from_ref(rename),
            Some(ast::RenameSelectItem::Multiple(renames)) => renames,
            None => &[],
        };
        let indices = renames.iter().map(|rename| find_index(&columns, &rename.ident)).collect::<Result<Vec<_>>>()?;
        for (index, rename) in indices.into_iter().zip(renames) {
            columns[index].name.clone_from(&rename.alias.value);
        }
        Ok(columns.into_iter().map(|column| ScopeColumn::new(column.name, column.value)).collect())
    }

    /// Resolves an integer in `GROUP BY` or `ORDER BY` to the select item at that position.
    pub fn bind_item_position(&self, expr: &ast::Expr) -> Result<Option<Typed>> {
        let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) =
            remove_parentheses(expr)
        else {
            return Ok(None);
        };
        match digits.parse::<usize>().ok().and_then(|position| self.items.get(position.wrapping_sub(1))) {
            Some(item) => Ok(Some(item.value.clone())),
            None => plan_err!("position {digits} is not in the select list, which has {} items", self.items.len()),
        }
    }
}
