//! The statements that may precede a query. What they set or define holds for that one text.

use std::collections::BTreeMap;

use coldq_functions::kernels::calendar::Zone;
use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::sql::sqlparser::ast::{self, MacroDefinition, Set};
use itertools::Itertools;

use crate::parser::{DefinitionBody, Statement, parse_statements};

/// DuckDB's settings that change no result. They have no meaning here, and are accepted so that scripts run unchanged.
const RESOURCE_SETTINGS: &[&str] = &["enable_progress_bar", "max_memory", "memory_limit", "temp_directory", "threads"];

/// The spellings that DuckDB casts to `false`.
const FALSE_TEXTS: &[&str] = &["0", "f", "false", "n", "no"];
const TRUE_TEXTS: &[&str] = &["1", "t", "true", "y", "yes"];

/// DuckDB's extensions for S3, Parquet and time zones. `INSTALL` and `LOAD` accept them, and do nothing.
const BUILT_IN_EXTENSIONS: &[&str] = &["aws", "httpfs", "icu", "parquet"];

#[derive(Debug, Clone)]
pub(crate) struct Macro<Body> {
    pub parameters: Vec<ast::MacroArg>,
    pub body: Body,
}

impl<Body> Macro<Body> {
    /// Returns the value of each parameter. The last of `values` have `names`.
    pub fn match_arguments<T: Clone>(
        &self,
        name: &str,
        values: &[T],
        names: &[String],
        mut bind_default: impl FnMut(&ast::Expr) -> Result<T>,
    ) -> Result<Vec<T>> {
        let (positional, named) = values.split_at(values.len() - names.len());
        let is_named = |parameter: &ast::MacroArg, name: &String| parameter.name.value.eq_ignore_ascii_case(name);
        let Some(rest) = self.parameters.get(positional.len()..) else {
            return plan_err!("macro `{name}` takes {} arguments, not {}", self.parameters.len(), values.len());
        };
        if let Some(unknown) = names.iter().find(|name| !rest.iter().any(|parameter| is_named(parameter, name))) {
            return plan_err!("macro `{name}` has no remaining parameter `{unknown}`");
        }
        let find_value = |parameter: &ast::MacroArg| match names.iter().position(|name| is_named(parameter, name)) {
            Some(index) => Ok(named[index].clone()),
            None => match &parameter.default_expr {
                Some(default) => bind_default(default),
                None => plan_err!("macro `{name}` takes {} arguments, not {}", self.parameters.len(), values.len()),
            },
        };
        positional.iter().cloned().map(Ok).chain(rest.iter().map(find_value)).collect()
    }
}

/// A temporary table or view, which is bound like a common table expression.
#[derive(Debug)]
pub(crate) struct TemporaryTable {
    pub alias: ast::TableAlias,
    pub query: ast::Query,
    pub is_view: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DefinitionKind {
    TimeZone,
    Variable,
    Macro,
    Table,
    View,
}

impl DefinitionKind {
    pub fn is_relation(self) -> bool {
        matches!(self, Self::Table | Self::View)
    }
}

/// Returns what `statement` defines, with its name in ASCII lowercase.
pub(crate) fn classify_definition(statement: &Statement) -> Option<(DefinitionKind, String)> {
    match statement {
        Statement::Setting(setting) => find_zone_name(setting).map(|_| (DefinitionKind::TimeZone, String::new())),
        Statement::Definition { name, body } => {
            let kind = match body {
                DefinitionBody::Variable(_) => DefinitionKind::Variable,
                DefinitionBody::Macro { .. } => DefinitionKind::Macro,
                DefinitionBody::Table(_) => DefinitionKind::Table,
                DefinitionBody::View { .. } => DefinitionKind::View,
            };
            Some((kind, name.clone()))
        }
        Statement::Query(_) | Statement::Command(_) => None,
    }
}

/// Returns `None` unless `setting` sets the time zone.
fn find_zone_name(setting: &ast::Statement) -> Option<&ast::Expr> {
    match setting {
        ast::Statement::Set(Set::SetTimeZone { value, .. }) => Some(value),
        ast::Statement::Set(Set::SingleAssignment { variable, values, .. }) if get_name(variable) == "timezone" => {
            values.iter().exactly_one().ok()
        }
        _ => None,
    }
}

/// Returns `None` unless `value` is a Boolean literal, or one that DuckDB casts to it, or `DEFAULT`, which is true.
/// It may be negated, cast or in parentheses.
fn parse_boolean_setting(value: &ast::Expr) -> Option<bool> {
    let text = match value {
        ast::Expr::Nested(inner)
        | ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus | ast::UnaryOperator::Plus, expr: inner } => {
            return parse_boolean_setting(inner);
        }
        ast::Expr::Cast { expr, data_type, .. }
            if matches!(&*data_type.to_string().to_lowercase(), "bool" | "boolean") =>
        {
            return parse_boolean_setting(expr);
        }
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Not, expr } => return Some(!parse_boolean_setting(expr)?),
        ast::Expr::Identifier(name) if name.to_string().eq_ignore_ascii_case("default") => return Some(true),
        ast::Expr::Identifier(name) => name.value.clone(),
        ast::Expr::Value(literal) => match &literal.value {
            ast::Value::Boolean(value) => return Some(*value),
            ast::Value::Number(number, _) => return Some(number.parse::<f64>().ok()? != 0.0),
            other => other.clone().into_string()?,
        },
        _ => return None,
    };
    let is_listed = |texts: &[&str]| texts.contains(&text.to_ascii_lowercase().as_str());
    (is_listed(TRUE_TEXTS) || is_listed(FALSE_TEXTS)).then(|| is_listed(TRUE_TEXTS))
}

/// What a statement sets.
pub struct Setting {
    pub time_zone: Option<&'static str>,
    pub preserves_insertion_order: Option<bool>,
}

/// Checks a `SET`, `INSTALL` or `LOAD` statement.
pub fn parse_setting(sql: &str) -> Result<Setting> {
    let mut definitions = Definitions::default();
    definitions.add_sql(sql)?;
    Ok(Setting { time_zone: definitions.time_zone, preserves_insertion_order: definitions.preserves_insertion_order })
}

/// Names are in ASCII lowercase.
#[derive(Debug, Default)]
pub(crate) struct Definitions {
    pub time_zone: Option<&'static str>,
    /// The client applies it to the statements that store rows.
    preserves_insertion_order: Option<bool>,
    pub variables: BTreeMap<String, ast::Expr>,
    pub macros: BTreeMap<String, Macro<ast::Expr>>,
    pub table_macros: BTreeMap<String, Macro<ast::Query>>,
    pub tables: Vec<TemporaryTable>,
    /// The catalog's views and macros that the text can reach, with the text's variables.
    pub shared: Option<Box<Self>>,
    /// True for the definitions in `shared`.
    pub is_shared: bool,
}

impl Definitions {
    /// Everything is evaluated with the last statement. So nothing may be defined twice, and no setting or variable
    /// may follow a table, which must not see it.
    pub fn add_statement(&mut self, statement: Statement) -> Result<()> {
        match statement {
            Statement::Setting(setting) => self.add_setting(setting),
            Statement::Definition { name, body } => match body {
                DefinitionBody::Variable(value) => {
                    self.refuse_setting_after_table()?;
                    insert_once(&mut self.variables, name, value)
                }
                DefinitionBody::Macro { parameters, body: MacroDefinition::Expr(body) } => {
                    insert_once(&mut self.macros, name, Macro { parameters, body })
                }
                DefinitionBody::Macro { parameters, body: MacroDefinition::Table(body) } => {
                    insert_once(&mut self.table_macros, name, Macro { parameters, body: *body })
                }
                DefinitionBody::Table(query) => self.add_table(name, None, *query),
                DefinitionBody::View { columns, query } => self.add_table(name, Some(columns), *query),
            },
            Statement::Query(ast::Statement::Query(_)) => {
                plan_err!("the SQL text has several queries; `coldq shell < FILE` runs a script")
            }
            Statement::Query(_) | Statement::Command(_) => refuse_leading_statement(),
        }
    }

    fn refuse_setting_after_table(&self) -> Result<()> {
        if self.tables.is_empty() { Ok(()) } else { not_impl_err!("SET after a temporary table or view") }
    }

    fn add_setting(&mut self, setting: ast::Statement) -> Result<()> {
        use ast::Statement;
        if let Some(name) = find_zone_name(&setting) {
            return self.set_time_zone(name);
        }
        match setting {
            Statement::Set(Set::SingleAssignment { variable, .. })
                if variable.0.len() == 1 && RESOURCE_SETTINGS.contains(&&*get_name(&variable)) =>
            {
                Ok(())
            }
            Statement::Set(Set::SingleAssignment { variable, values, .. })
                if variable.0.len() == 1 && get_name(&variable) == "preserve_insertion_order" =>
            {
                let Some(value) = values.first().filter(|_| values.len() == 1).and_then(parse_boolean_setting) else {
                    let text = values.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
                    return plan_err!("preserve_insertion_order must be true or false, not {text}");
                };
                self.preserves_insertion_order = Some(value);
                Ok(())
            }
            Statement::Install { extension_name: name } | Statement::Load { extension_name: name } => {
                match BUILT_IN_EXTENSIONS.contains(&&*name.value.to_lowercase()) {
                    true => Ok(()),
                    false => not_impl_err!("the extension `{name}`"),
                }
            }
            Statement::Set(Set::SingleAssignment { variable, values, .. }) if values.len() == 1 => {
                not_impl_err!("the setting `{}`; only SET TimeZone and SET VARIABLE are supported", get_name(&variable))
            }
            _ => refuse_leading_statement(),
        }
    }

    fn add_sql(&mut self, sql: &str) -> Result<()> {
        parse_statements(sql)?.into_iter().try_for_each(|statement| self.add_statement(statement))
    }

    /// Call it after the text's statements. A session's tables and variables are evaluated, so no setting changes them.
    pub fn add_session_statements<'s>(&mut self, statements: impl IntoIterator<Item = &'s String>) -> Result<()> {
        let text_tables = std::mem::take(&mut self.tables);
        statements.into_iter().try_for_each(|sql| self.add_sql(sql))?;
        self.tables.extend(text_tables);
        Ok(())
    }

    /// Call it last: the text's own macros hide the catalog's.
    pub fn add_shared_statements(&mut self, statements: &[String]) -> Result<()> {
        if statements.is_empty() {
            return Ok(());
        }
        let mut shared = Self { variables: self.variables.clone(), is_shared: true, ..Self::default() };
        statements.iter().try_for_each(|sql| shared.add_sql(sql))?;
        self.macros = shared.macros.clone().into_iter().chain(std::mem::take(&mut self.macros)).collect();
        self.table_macros =
            shared.table_macros.clone().into_iter().chain(std::mem::take(&mut self.table_macros)).collect();
        self.shared = Some(Box::new(shared));
        Ok(())
    }

    fn set_time_zone(&mut self, name: &ast::Expr) -> Result<()> {
        self.refuse_setting_after_table()?;
        if !self.variables.is_empty() {
            return not_impl_err!("SET TimeZone after SET VARIABLE");
        }
        self.time_zone = Some(Zone::parse(name.to_string().trim_matches(['\'', '"']))?.get_name());
        Ok(())
    }

    /// `view_columns` is `None` for a table.
    fn add_table(&mut self, name: String, view_columns: Option<Vec<ast::Ident>>, query: ast::Query) -> Result<()> {
        let name = ast::Ident::new(name);
        if self.tables.iter().any(|table| table.alias.name == name) {
            return plan_err!("`{name}` is defined twice");
        }
        let is_view = view_columns.is_some();
        let columns = view_columns
            .into_iter()
            .flatten()
            .map(|column| ast::TableAliasColumnDef::from_name(column.value))
            .collect();
        let alias = ast::TableAlias { explicit: true, name, columns, at: None };
        self.tables.push(TemporaryTable { alias, query, is_view });
        Ok(())
    }
}

fn refuse_leading_statement() -> Result<()> {
    not_impl_err!(
        "this statement before the query; expected SET TimeZone, SET VARIABLE, CREATE MACRO, or CREATE TEMP TABLE or \
         VIEW name AS query"
    )
}

/// Returns the last part in ASCII lowercase.
pub(crate) fn get_name(path: &ast::ObjectName) -> String {
    path.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_ascii_lowercase()).unwrap_or_default()
}

fn insert_once<T>(definitions: &mut BTreeMap<String, T>, name: String, definition: T) -> Result<()> {
    if definitions.insert(name.clone(), definition).is_some() { plan_err!("`{name}` is defined twice") } else { Ok(()) }
}
