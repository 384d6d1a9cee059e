//! Functions that are defined in SQL: built-in ones, and the macros and variables of the text.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast;

use super::function_call::BoundCall;
use super::scope::Scope;
use super::{Binder, Relation, ScopeColumn, is_same_name, plan};
use crate::definitions::get_name;
use crate::overloads::{Typed, has_uuid_parameter};
use crate::table_name::TableName;

/// The names, the parameters and the body of each function. A name with `list_` may also be written with `array_`.
const MACROS: &[(&[&str], &[&str], &str)] = &[
    (&["list_has_any"], &["a", "b"], "if(b IS NULL, NULL, len(\"#select_members\"(a, b)) > 0)"),
    (&["list_has_all"], &["a", "b"], "if(a IS NULL, NULL, len(\"#select_members\"(b, a)) = list_count(b))"),
    (&["list_intersect"], &["a", "b"], "list_distinct(\"#select_members\"(a, b))"),
    (&["list_select"], &["a", "positions"], "if(a IS NULL, NULL, [a[if(i < 0, 0, i)] FOR i IN positions])"),
    (&["list_where"], &["a", "mask"], "if(a IS NULL, NULL, [a[i] FOR x, i IN mask IF x])"),
    (&["list_resize"], &["a", "n"], "list_select(a, generate_series(1, coalesce(n::UBIGINT, 0)::BIGINT))"),
    (
        &["list_resize"],
        &["a", "n", "filler"],
        "[if(i > len(a), \"#cast_to_element\"(a, filler), x) FOR x, i IN list_resize(a, n)]",
    ),
    (&["list_zip"], &["a", "b"], "[(a[i], b[i]) FOR i IN generate_series(1, greatest(len(a), len(b), 0))]"),
    (&["list_grade_up"], &["a"], "[pair[2] FOR pair IN list_sort([(x, i) FOR x, i IN a])]"),
    (&["list_pop_front"], &["a"], "a[2:]"),
    (&["list_pop_back"], &["a"], "a[:-2]"),
    (&["list_push_back"], &["a", "x"], "list_append(a, x)"),
    (&["list_push_front"], &["a", "x"], "list_prepend(x, a)"),
    (&["list_bool_and"], &["a"], "list_min(a::BOOLEAN[])"),
    (&["list_bool_or"], &["a"], "list_max(a::BOOLEAN[])"),
    (
        &["list_product"],
        &["a"],
        "if(list_count(a) > 0, list_reduce(a, lambda result, x: result * coalesce(x, 1), 1e0), NULL)",
    ),
    (&["#squared_deviation"], &["a", "mean"], "[list_sum([(x - center) ^ 2 FOR x IN a]) FOR center IN [mean]][1]"),
    (&["list_var_pop"], &["a"], "\"#squared_deviation\"(a, list_avg(a)) / list_count(a)"),
    (
        &["list_var_samp", "list_variance"],
        &["a"],
        "\"#squared_deviation\"(a, list_avg(a)) / nullif(list_count(a) - 1, 0)",
    ),
    (&["list_stddev_pop"], &["a"], "sqrt(list_var_pop(a))"),
    (&["list_stddev_samp", "list_stddev"], &["a"], "sqrt(list_var_samp(a))"),
    (
        &["generate_subscripts"],
        &["a", "dimension"],
        "unnest(generate_series(1, if(dimension = 1, len(a), error('dimension must be 1'))))",
    ),
    (&["cardinality"], &["m"], "len(map_keys(m))::UBIGINT"),
    (&["map_contains"], &["m", "k"], "k IN map_keys(m)"),
    (&["map_extract_value"], &["m", "k"], "m[k]"),
    (&["map_extract", "element_at"], &["m", "k"], "\"#select_values\"(map_keys(m), map_values(m), k)"),
    (&["#select_values"], &["keys", "items", "k"], "[x FOR x, i IN items IF keys[i] = k]"),
    (&["map_entries"], &["m"], "\"#create_entries\"(map_keys(m), map_values(m))"),
    (&["#create_entries"], &["keys", "items"], "[{'key': k, 'value': items[i]} FOR k, i IN keys]"),
    (&["map_from_entries"], &["a"], "map([x[1] FOR x IN a], [x[2] FOR x IN a])"),
    (&["lcm", "least_common_multiple"], &["a", "b"], "if(a = 0 AND b = 0, 0, abs(a // gcd(a, b) * b))"),
    (&["even"], &["x"], "if(x >= 0, 2, -2) * ceil(abs(x::DOUBLE) / 2)"),
    (
        &["factorial"],
        &["n"],
        "list_reduce(generate_series(2, least(n, 99) + 0 * n), lambda result, i: result * i, 1::HUGEINT)",
    ),
    (&["#local_epoch"], &["t"], "epoch(\"#infer_timestamp\"(t)::TIMESTAMP)"),
    (&["timezone_hour"], &["t"], "(\"#local_epoch\"(t) - epoch(t))::BIGINT // 3600"),
    (&["timezone_minute"], &["t"], "(\"#local_epoch\"(t) - epoch(t))::BIGINT // 60 % 60"),
    (
        &["#zip_doubles"],
        &["a", "b"],
        "if(len(a) = len(b) AND list_count(a) + list_count(b) = 2 * len(a), list_zip(a::DOUBLE[], b::DOUBLE[]), \
         if(a IS NULL OR b IS NULL, NULL, error('two vectors must have the same length and no NULLs')))",
    ),
    (&["#sum_vector"], &["a"], "if(len(a) = 0, 0, list_sum(a))"),
    (
        &["list_dot_product", "list_inner_product"],
        &["a", "b"],
        "\"#sum_vector\"([p[1] * p[2] FOR p IN \"#zip_doubles\"(a, b)])",
    ),
    (&["list_negative_dot_product", "list_negative_inner_product"], &["a", "b"], "-list_dot_product(a, b)"),
    (&["list_distance"], &["a", "b"], "sqrt(\"#sum_vector\"([(p[1] - p[2]) ^ 2 FOR p IN \"#zip_doubles\"(a, b)]))"),
    (&["#clamp_cosine"], &["x"], "CASE WHEN x > 1 AND NOT isnan(x) THEN 1 WHEN x < -1 THEN -1 ELSE x END"),
    (
        &["list_cosine_similarity"],
        &["a", "b"],
        "\"#clamp_cosine\"(list_dot_product(a, b) / sqrt(list_sum([x ^ 2 FOR x IN a]) * list_sum([x ^ 2 FOR x IN b])))",
    ),
    (&["list_cosine_distance"], &["a", "b"], "1 - list_cosine_similarity(a, b)"),
    (
        &["list_slice"],
        &["a", "first", "last", "step"],
        "CASE WHEN step > 0 THEN list_filter(a[first:last], lambda x, i: (i - 1) % step = 0) \
         WHEN step < 0 THEN list_filter(list_reverse(a[last:first]), lambda x, i: (i - 1) % step = 0) \
         WHEN step = 0 THEN error('the step of a slice must not be zero') END",
    ),
    (&["list_sem"], &["a"], "list_stddev_pop(a) / sqrt(list_count(a))"),
    (
        &["list_bit_and"],
        &["a"],
        "list_reduce([x FOR x IN a IF x NOTNULL], lambda result, x: result & x, list_any_value(a))",
    ),
    (
        &["list_bit_or"],
        &["a"],
        "list_reduce([x FOR x IN a IF x NOTNULL], lambda result, x: result | x, list_any_value(a))",
    ),
    (&["grade_up"], &["a"], "list_grade_up(a)"),
    (&["map_contains_value"], &["m", "v"], "v IN map_values(m)"),
    (&["regexp_split_to_table"], &["s", "pattern"], "unnest(regexp_split_to_array(s, pattern))"),
    (&["regexp_escape"], &["s"], r"regexp_replace(s, '([^\w\x{80}-\x{10FFFF}])', '\\\1', 'g')"),
    (&["#suffix"], &["s", "start"], "substr(s, if(start < 1, 1, start))"),
    (
        &["overlay"],
        &["s", "part", "start", "count"],
        "substr(s, 1, start - 1) || part || \"#suffix\"(s, start + if(count < 0, length(part), count))",
    ),
    (&["overlay"], &["s", "part", "start"], "overlay(s PLACING part FROM start FOR -1)"),
    (&["julian"], &["t"], "\"#local_epoch\"(t) / 86400 + 2440588"),
    (&["era"], &["t"], "(year(t) > 0)::BIGINT"),
    (&["bit_length"], &["s"], "strlen(s) * 8"),
];

/// Replaces the parameters in the body of a table macro by its arguments.
struct ArgumentInserter<'m> {
    parameters: &'m [ast::MacroArg],
    values: &'m [ast::Expr],
    /// The parameters of the enclosing lambdas, which hide those of the macro.
    hidden_names: Vec<String>,
}

impl ast::VisitorMut for ArgumentInserter<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::Lambda(lambda) = expr {
            self.hidden_names.extend(lambda.params.iter().map(|parameter| parameter.name.value.clone()));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        match &*expr {
            ast::Expr::Lambda(lambda) => self.hidden_names.truncate(self.hidden_names.len() - lambda.params.len()),
            ast::Expr::Identifier(ast::Ident { value: name, .. })
                if !self.hidden_names.iter().any(|hidden_name| is_same_name(hidden_name, name))
                    && let Some(index) = self.parameters.iter().position(|own| is_same_name(&own.name.value, name)) =>
            {
                *expr = ast::Expr::Nested(Box::new(self.values[index].clone()));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

impl Binder<'_> {
    /// Returns `None` unless the text defines a table macro `path`. Its arguments must not read columns.
    pub(super) fn call_table_macro(
        &mut self,
        path: &ast::ObjectName,
        arguments: &[ast::FunctionArg],
    ) -> Result<Option<Relation>> {
        let (name, TableName { shared_name, temporary_name, .. }) = (&get_name(path), TableName::from_path(path));
        let has_all_names = temporary_name.is_some() || self.definitions.is_shared;
        let definitions = if has_all_names { Some(self.definitions) } else { self.definitions.shared.as_deref() };
        let key = temporary_name.unwrap_or(shared_name).to_ascii_lowercase();
        let Some(definition) = definitions.and_then(|definitions| definitions.table_macros.get(&key)) else {
            if self.definitions.table_macros.contains_key(&key) {
                return plan_err!(
                    "table macro `{name}` is temporary, and `memory.` names a shared one; remove the qualifier"
                );
            }
            return Ok(None);
        };
        let (mut values, mut names) = (Vec::new(), Vec::new());
        for argument in arguments {
            values.push(match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) if names.is_empty() => value.clone(),
                ast::FunctionArg::Named { name, arg: ast::FunctionArgExpr::Expr(value), .. } => {
                    names.push(name.value.clone());
                    value.clone()
                }
                _ => return plan_err!("`{argument}` is not a valid argument of macro `{name}`"),
            });
        }
        let values = definition.match_arguments(name, &values, &names, |default| Ok(default.clone()))?;
        if Scope::new(self, Vec::new()).bind_all(&values)?.iter().any(|value| value.expr.contains_outer()) {
            return plan_err!("the arguments of table macro `{name}` must not read columns");
        }
        let mut body = definition.body.clone();
        let mut inserter =
            ArgumentInserter { parameters: &definition.parameters, values: &values, hidden_names: Vec::new() };
        let _ = ast::VisitMut::visit(&mut body, &mut inserter);
        self.enter_expansion()?;
        let mut relation = self.bind_query(&body)?;
        self.expansion_depth -= 1;
        self.charge_expansion(&relation.plan)?;
        relation.columns.iter_mut().for_each(|column| column.table_name = Some(name.to_owned()));
        Ok(Some(relation))
    }
}

impl Scope<'_, '_> {
    pub fn has_defined_macro(&self, name: &str) -> bool {
        !self.is_in_built_in_function && self.binder.definitions.macros.contains_key(name)
    }

    /// Returns `None` unless the text defines the macro that `call` names.
    pub fn call_defined_macro(&mut self, call: &BoundCall) -> Result<Option<Typed>> {
        let Some(definition) = self.binder.definitions.macros.get(&call.name).filter(|_| !self.is_in_built_in_function)
        else {
            return Ok(None);
        };
        let bind_default = |default: &ast::Expr| self.bind_with_parameters(default, std::iter::empty(), &[]);
        let values = definition.match_arguments(&call.name, &call.arguments, &call.argument_names, bind_default)?;
        let names = definition.parameters.iter().map(|parameter| &*parameter.name.value);
        self.bind_with_parameters(&definition.body, names, &values).map(Some)
    }

    fn bind_variable(&mut self, name: &str) -> Result<Typed> {
        let Some(definition) = self.binder.definitions.variables.get(name) else {
            return Typed::create_null(&DataType::Null);
        };
        if !self.binder.variables.contains_key(name) {
            // The definition precedes every temporary table and common table expression.
            let common_tables = std::mem::take(&mut self.binder.common_tables);
            let outer_scopes = std::mem::take(&mut self.binder.outer_scopes);
            let random_column_count = self.binder.random_columns.len();
            let mut scope = Scope::new(self.binder, Vec::new());
            let value = scope.bind_with_parameters(definition, std::iter::empty(), &[]);
            (scope.binder.common_tables, scope.binder.outer_scopes) = (common_tables, outer_scopes);
            scope.binder.random_columns.truncate(random_column_count);
            let value = Typed { is_adaptable: false, ..value? };
            if value.is_constant() {
                return Ok(value);
            }
            scope.items.push(ScopeColumn::new(name, value));
            let mut row = scope.finish_select(plan::create_single_row(), None, Default::default())?;
            row.plan = self.binder.share_plan(name, row.plan)?;
            self.binder.variables.insert(name.to_owned(), row);
        }
        let row = self.binder.rename_columns(self.binder.variables[name].clone())?;
        self.read_single_value(row)
    }

    /// Resolves a call of the scalar function `name`, which is in lowercase.
    pub fn call_scalar_function(&mut self, name: &str, arguments: &[Typed]) -> Result<Typed> {
        if let ("getvariable", [variable]) = (name, arguments) {
            return self.bind_variable(&variable.require_text("the name of a variable")?.to_ascii_lowercase());
        }
        if let ("#zoned_times", [value, _mask, _variable_name]) = (name, arguments) {
            return Typed::call_unevaluated("mark_zoned_times", arguments.to_vec(), value.data_type.clone());
        }
        if name == "random" && arguments.is_empty() {
            return Ok(self.create_random_column());
        }
        let (macro_name, values) = match (name.replace("array_", "list_"), arguments) {
            (name, [_, function]) if name == "list_aggregate" || name == "list_aggr" => (
                format!("list_{}", function.require_text("the name of the aggregate")?.to_lowercase()),
                &arguments[..1],
            ),
            call => call,
        };
        let definition = MACROS
            .iter()
            .find(|(names, parameters, _)| names.contains(&&*macro_name) && parameters.len() == values.len());
        match definition {
            // Inside the body, nothing shows that the text of an element is a UUID, which also matches a `BLOB`.
            Some(([name], parameters, body))
                if ["list_has_any", "list_has_all", "list_intersect"].contains(name)
                    && values.iter().any(|value| has_uuid_parameter(&value.expr)) =>
            {
                self.bind_built_in(body, parameters, &self.resolver.unify(values)?)
            }
            Some((_, parameters, body)) => self.bind_built_in(body, parameters, values),
            None => self.resolver.call_function(name, arguments),
        }
    }
}
