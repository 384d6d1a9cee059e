//! Binds calls of scalar, aggregate and window functions.

use coldq_functions::types::{BIGINT, get_element_type};
use datafusion::arrow::compute::SortOptions;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArgumentClause};
use itertools::Itertools;

use super::expression::remove_parentheses;
use super::scope::Scope;
use super::select_list::create_literal_key_error;
use crate::overloads::aggregate::{AggregateCall, SortKey, is_aggregate};
use crate::overloads::{Typed, convert_null_to_list};
use crate::parser::UNPACK_MARKER;

/// The overloads that take `name := value`. A call may omit the last parameters.
const PARAMETER_NAMES: &[(&str, &[&str])] = &[
    ("arg_max", &["arg", "val"]),
    ("arg_min", &["arg", "val"]),
    ("date_trunc", &["part", "timestamp"]),
    ("ewm_mean", &["value", "halflife"]),
    ("lag", &["col", "offset", "default"]),
    ("lead", &["col", "offset", "default"]),
    ("quantile_cont", &["x", "quantile"]),
    ("quantile_disc", &["x", "quantile"]),
    ("round", &["x", "precision"]),
    ("strftime", &["data", "format"]),
    ("strptime", &["text", "format"]),
    ("time_bucket", &["bucket_width", "timestamp", "offset"]),
    ("time_bucket", &["bucket_width", "timestamp", "origin"]),
    ("time_bucket", &["bucket_width", "timestamp", "timezone"]),
    ("try_strptime", &["text", "format"]),
];

/// A call with its arguments and clauses bound.
#[derive(Clone, Default)]
pub(super) struct BoundCall {
    pub name: String,
    pub arguments: Vec<Typed>,
    /// The names of the arguments written as `name := value`.
    pub argument_names: Vec<String>,
    pub is_distinct: bool,
    pub filter: Option<Expr>,
    pub order_by: Vec<SortKey>,
    pub ignores_nulls: bool,
}

impl BoundCall {
    pub fn new(name: &str, arguments: Vec<Typed>) -> Self {
        Self { name: name.to_owned(), arguments, ..Default::default() }
    }

    /// Puts the named arguments at the positions of their parameters.
    fn order_arguments(&mut self) -> Result<()> {
        if self.argument_names.is_empty() {
            return Ok(());
        }
        let has_default = self.argument_names.iter().any(|name| super::is_same_name(name, "default"));
        if matches!(self.name.as_str(), "lag" | "lead") && has_default && self.arguments.len() == 2 {
            self.argument_names.push("offset".to_owned());
            self.arguments.push(Typed::from_value(1_i64));
        }
        let (positional, named) = self.arguments.split_at(self.arguments.len() - self.argument_names.len());
        let find_argument = |parameter: &&str| {
            let index = self.argument_names.iter().position(|name| super::is_same_name(name, parameter))?;
            Some(named[index].clone())
        };
        let mut overloads = PARAMETER_NAMES.iter().filter(|(name, _)| *name == self.name);
        let rest = overloads.find_map(|(_, parameters)| {
            parameters
                .get(positional.len()..self.arguments.len())?
                .iter()
                .map(find_argument)
                .collect::<Option<Vec<_>>>()
        });
        let Some(rest) = rest else {
            return not_impl_err!("the named arguments {} of `{}`", self.argument_names.join(", "), self.name);
        };
        (self.arguments, self.argument_names) = ([positional, &rest].concat(), Vec::new());
        Ok(())
    }

    pub fn as_aggregate<'c>(&'c self, input_order: &'c [SortKey]) -> AggregateCall<'c> {
        AggregateCall {
            name: &self.name,
            arguments: &self.arguments,
            is_distinct: self.is_distinct,
            filter: self.filter.clone(),
            order_by: self.order_by.clone(),
            input_order,
            is_window: false,
        }
    }
}

/// Returns a function's name in lowercase, and the path before it.
pub(super) fn split_function_name(name: &ast::ObjectName) -> (String, Vec<ast::Ident>) {
    let mut path: Vec<ast::Ident> = name.0.iter().filter_map(|part| part.as_ident().cloned()).collect();
    (path.pop().map(|name| name.value.to_ascii_lowercase()).unwrap_or_default(), path)
}

/// Whether the call has more than a name and arguments.
pub(super) fn has_clause(function: &ast::Function) -> bool {
    let ast::Function { name: _, uses_odbc_syntax: _, parameters: _, args, within_group, filter, null_treatment, over } =
        function;
    let has_inner_clause = match args {
        ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args: _, clauses }) => {
            *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct) || !clauses.is_empty()
        }
        ast::FunctionArguments::None | ast::FunctionArguments::Subquery(_) => false,
    };
    has_inner_clause || !within_group.is_empty() || filter.is_some() || null_treatment.is_some() || over.is_some()
}

/// Returns the arguments of a call that has only plain, unnamed ones and no clauses.
fn list_plain_arguments(function: &ast::Function) -> Option<Vec<&ast::Expr>> {
    let ast::FunctionArguments::List(list) = &function.args else { return None };
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    if has_clause(function) { None } else { arguments.collect() }
}

/// Returns the call if `expr` calls the function `name`.
pub(super) fn find_call<'e>(expr: &'e ast::Expr, name: &str) -> Option<&'e ast::Function> {
    match remove_parentheses(expr) {
        ast::Expr::Function(function) if split_function_name(&function.name).0 == name => Some(function),
        _ => None,
    }
}

/// Returns the arguments if `expr` is a call of `marker`, which the parser has made from other syntax.
pub(super) fn find_marked_arguments<'e>(expr: &'e ast::Expr, marker: &str) -> Option<Vec<&'e ast::Expr>> {
    list_plain_arguments(find_call(expr, marker)?)
}

/// NULLs sort last in both directions.
pub(super) fn get_sort_options(options: &ast::OrderByOptions) -> SortOptions {
    SortOptions::new(options.sort == Some(ast::OrderBySort::Desc), options.nulls_first.unwrap_or(false))
}

impl Scope<'_, '_> {
    /// `receiver` is the value before the period in `value.function(..)`.
    pub fn bind_function(&mut self, function: &ast::Function, receiver: Option<Typed>) -> Result<Typed> {
        let (name, path) = split_function_name(&function.name);
        if name == "columns" {
            let has_one_selector = matches!(&function.args, ast::FunctionArguments::List(list) if list.args.len() == 1);
            if !has_one_selector || has_clause(function) || receiver.is_some() || !path.is_empty() {
                return plan_err!("COLUMNS takes one argument and no clauses");
            }
            return self.expanded_column.clone().map_or_else(|| plan_err!("COLUMNS is not allowed here"), Ok);
        }
        if function.args == ast::FunctionArguments::None
            && let Some(column) = self.resolve_path(&[ast::Ident::new(&name)])?
        {
            return Ok(column);
        }
        let receiver = if path.is_empty() { receiver } else { Some(self.require_path(&path)?) };
        if let ast::FunctionArguments::Subquery(query) = &function.args
            && name == "array"
        {
            return self.bind_list_subquery(query);
        }
        let is_macro = self.has_defined_macro(&name);
        if is_macro && has_clause(function) {
            return plan_err!("`{name}` is a macro, so it takes no DISTINCT, FILTER, ORDER BY or OVER");
        }
        if let Some(arguments) = list_plain_arguments(function).filter(|_| !is_macro)
            && let Some(value) = self.bind_lambda_call(&name, receiver.as_ref(), &arguments)?
        {
            return Ok(value);
        }
        let is_grouped_aggregate = is_aggregate(&name) && function.over.is_none() && !is_macro;
        // Inside an aggregate, input columns always come before select items.
        let keys_before_items = if is_grouped_aggregate { self.keys_before_items.take() } else { None };
        let computed_keys = if is_grouped_aggregate { std::mem::take(&mut self.computed_keys) } else { Vec::new() };
        let call = match name.as_str() {
            "coalesce" | "if" | "ifnull" => self.defer_errors(|scope| scope.bind_call_parts(name, receiver, function)),
            _ => self.bind_call_parts(name, receiver, function),
        };
        self.keys_before_items = self.keys_before_items.take().or(keys_before_items);
        self.computed_keys.extend(computed_keys);
        let mut call = call?;
        if let Some(value) = self.call_defined_macro(&call)? {
            return Ok(value);
        }
        if !["struct_insert", "struct_pack", "struct_update", "unnest"].contains(&call.name.as_str()) {
            call.order_arguments()?;
        }
        if let Some(window) = &function.over {
            return self.bind_window_call(call, window);
        }
        if is_grouped_aggregate {
            return self.register_aggregate(call);
        }
        if call.is_distinct || call.filter.is_some() || !call.order_by.is_empty() || call.ignores_nulls {
            return plan_err!("`{}` is not an aggregate, so it takes no DISTINCT, FILTER or ORDER BY", call.name);
        }
        match (call.name.as_str(), call.arguments.as_slice()) {
            ("struct_pack", fields) if fields.len() == call.argument_names.len() && !fields.is_empty() => {
                self.resolver.create_struct(call.argument_names.into_iter().zip(call.arguments).collect())
            }
            ("struct_insert", [value, fields @ ..]) if fields.len() == call.argument_names.len() => {
                let new_fields = call.argument_names.into_iter().zip(fields.iter().cloned());
                self.resolver.create_struct(self.resolver.list_fields(value)?.into_iter().chain(new_fields).collect())
            }
            ("struct_update", [value, updates @ ..]) if updates.len() == call.argument_names.len() => {
                let mut fields = self.resolver.list_fields(value)?;
                for (name, update) in call.argument_names.into_iter().zip(updates.iter().cloned()) {
                    match fields.iter_mut().find(|(existing, _)| super::is_same_name(existing, &name)) {
                        Some(field) => *field = (name, update),
                        None => fields.push((name, update)),
                    }
                }
                self.resolver.create_struct(fields)
            }
            ("unnest", [value, is_recursive]) if call.argument_names == ["recursive"] => {
                let is_recursive = self.resolver.require_integer(is_recursive, "recursive")? != 0;
                self.bind_unnest(value, is_recursive)
            }
            (name, _) if !call.argument_names.is_empty() => {
                not_impl_err!("the named arguments {} of `{name}`", call.argument_names.join(", "))
            }
            ("grouping" | "grouping_id", keys @ [_, ..]) => {
                let column = self.binder.create_column("grouping");
                self.groupings.push((column.clone(), keys.iter().map(|key| key.expr.clone()).collect()));
                Ok(Typed::from_column(column, BIGINT))
            }
            ("unnest", [list]) => self.bind_unnest(list, false),
            (name, _) if super::window::is_window_function(name) => plan_err!("`{name}` needs an OVER clause"),
            (name, arguments) => self
                .call_scalar_function(name, arguments)
                .map_err(|error| self.suggest_function(error, name, arguments)),
        }
    }

    fn bind_call_parts(
        &mut self,
        name: String,
        receiver: Option<Typed>,
        function: &ast::Function,
    ) -> Result<BoundCall> {
        let mut call = BoundCall {
            name,
            arguments: receiver.into_iter().collect(),
            argument_names: Vec::new(),
            is_distinct: false,
            filter: function.filter.as_deref().map(|filter| self.bind_expanded_condition(filter)).transpose()?,
            order_by: self.bind_sort_keys(&function.within_group)?,
            ignores_nulls: function.null_treatment == Some(ast::NullTreatment::IgnoreNulls),
        };
        // `percentile_cont(0.5) WITHIN GROUP (ORDER BY x)` is `quantile_cont(x, 0.5)`.
        if !call.order_by.is_empty() && (call.name.starts_with("percentile_") || call.name == "mode") {
            let [key] = call.order_by.as_slice() else {
                return plan_err!("WITHIN GROUP of `{}` takes one key", call.name);
            };
            call.arguments.push(key.value.clone());
        }
        let list = match (&function.args, &function.parameters) {
            (ast::FunctionArguments::None, ast::FunctionArguments::None) => return Ok(call),
            (ast::FunctionArguments::List(list), ast::FunctionArguments::None) => list,
            _ => return not_impl_err!("the call `{function}`"),
        };
        call.is_distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        for argument in &list.args {
            match argument {
                FunctionArg::Unnamed(_) if !call.argument_names.is_empty() => {
                    return plan_err!("in `{}`, the argument `{argument}` follows a named one", call.name);
                }
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => call.arguments.extend(self.bind_unpacked(value)?),
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if call.name == "count" && !call.is_distinct => {}
                FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. } => {
                    call.argument_names.push(name.value.clone());
                    call.arguments.push(self.bind_expr(value)?);
                }
                _ => return not_impl_err!("the argument `{argument}` of `{}`", call.name),
            }
        }
        for clause in &list.clauses {
            match clause {
                FunctionArgumentClause::OrderBy(keys) => {
                    for ast::OrderByExpr { expr: key, .. } in keys {
                        if self.find_literal(key)?.is_some_and(|literal| !literal.data_type.is_integer()) {
                            return Err(create_literal_key_error(key, "ORDER BY"));
                        }
                    }
                    call.order_by = self.bind_sort_keys(keys)?;
                }
                FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => {
                    call.ignores_nulls = *treatment == ast::NullTreatment::IgnoreNulls;
                }
                _ => return not_impl_err!("the clause `{clause}` in a call"),
            }
        }
        Ok(call)
    }

    /// Binds `*COLUMNS(..)` as its columns, and any other expression as one value.
    pub fn bind_unpacked(&mut self, expr: &ast::Expr) -> Result<Vec<Typed>> {
        if let Some(ast::Function { args: ast::FunctionArguments::List(selectors), .. }) =
            find_call(expr, UNPACK_MARKER).filter(|selection| !has_clause(selection))
            && let [selector] = selectors.args.as_slice()
        {
            let columns = self.select_columns(selector)?.into_iter();
            return columns.map(|(column, _)| self.replace_computed_key(None, column.value)).collect();
        }
        self.bind_all([expr])
    }

    pub fn bind_sort_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortKey>> {
        let bind_key = |key: &ast::OrderByExpr| {
            Ok(SortKey { value: self.bind_expr(&key.expr)?, options: get_sort_options(&key.options) })
        };
        keys.iter().map(bind_key).filter_ok(|key| !(key.value.data_type.is_null() && key.value.is_constant())).collect()
    }

    pub fn register_unnest(&mut self, list: &Typed) -> Result<Typed> {
        let (list, column) = (convert_null_to_list(list)?, self.binder.create_column("unnest"));
        self.unnested_lists.push((column.clone(), list.expr.clone()));
        Ok(Typed::from_column(column, get_element_type(&list.data_type)?))
    }

    pub fn register_aggregate(&mut self, mut call: BoundCall) -> Result<Typed> {
        if self.reads_only_outer_columns(&call) {
            return self.register_outer_aggregate(call);
        }
        call.filter = call.filter.into_iter().chain(self.aggregate_filter.clone()).reduce(Expr::and);
        self.resolver.call_aggregate(call.as_aggregate(&self.input_order.keys), &mut |primitive| {
            let data_type = primitive.return_type.clone();
            if let Some((column, _)) = self.aggregates.iter().find(|(_, existing)| *existing == primitive) {
                return Ok(Typed::from_column(column.clone(), data_type));
            }
            let column = self.binder.create_column(primitive.function.name());
            self.aggregates.push((column.clone(), primitive));
            Ok(Typed::from_column(column, data_type))
        })
    }
}
