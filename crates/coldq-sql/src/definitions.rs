//! The statements that may precede a query. What they set or define holds for that one text.

use std::collections::BTreeMap;

use datafusion::common::{Result, not_impl_err, plan_err};
use datafusion::sql::sqlparser::ast::{self, MacroDefinition, Set, Statement};

use crate::kernels::calendar::Zone;
use crate::parser::VARIABLE_MARKER;

#[derive(Debug)]
pub(crate) struct Macro {
    pub parameters: Vec<String>,
    pub body: ast::Expr,
}

/// A temporary table or view, which is bound like a common table expression.
#[derive(Debug)]
pub(crate) struct TemporaryTable {
    pub alias: ast::TableAlias,
    pub query: ast::Query,
}

/// Names are in lowercase.
#[derive(Debug, Default)]
pub(crate) struct Definitions {
    pub time_zone: Option<&'static str>,
    pub variables: BTreeMap<String, ast::Expr>,
    pub macros: BTreeMap<String, Macro>,
    pub tables: Vec<TemporaryTable>,
}

impl Definitions {
    /// Everything is evaluated with the last statement. So nothing may be defined twice, and no setting or variable
    /// may follow a table, which must not see it.
    pub fn add_statement(&mut self, statement: Statement) -> Result<()> {
        match statement {
            Statement::Set(_) if !self.tables.is_empty() => not_impl_err!("SET after a temporary table or view"),
            Statement::Set(Set::SetTimeZone { value, .. }) => self.set_time_zone(&value),
            Statement::Set(Set::SingleAssignment { variable, mut values, .. }) if values.len() == 1 => {
                match (variable.0.first().and_then(|part| part.as_ident()), get_name(&variable)) {
                    (Some(prefix), name) if prefix.value == VARIABLE_MARKER => {
                        insert_once(&mut self.variables, name, values.remove(0))
                    }
                    (_, name) if name == "timezone" => self.set_time_zone(&values[0]),
                    (_, name) => {
                        not_impl_err!("the setting `{name}`; only SET TimeZone and SET VARIABLE are supported")
                    }
                }
            }
            Statement::CreateMacro { name, args, definition: MacroDefinition::Expr(body), .. }
                if args.iter().flatten().all(|parameter| parameter.default_expr.is_none()) =>
            {
                let parameters = args.into_iter().flatten().map(|parameter| parameter.name.value).collect();
                insert_once(&mut self.macros, get_name(&name), Macro { parameters, body })
            }
            Statement::CreateView(view) if view.temporary && view.columns.is_empty() => {
                self.add_table(&view.name, *view.query)
            }
            Statement::CreateTable(ast::CreateTable { temporary: true, name, columns, query: Some(query), .. })
                if columns.is_empty() =>
            {
                self.add_table(&name, *query)
            }
            Statement::Query(_) => plan_err!("the SQL text has several queries; `coldq shell < FILE` runs a script"),
            _ => not_impl_err!(
                "this statement before the query; expected SET TimeZone, SET VARIABLE, CREATE MACRO name(parameters) AS \
                 expression, or CREATE TEMP TABLE or VIEW name AS query"
            ),
        }
    }

    fn set_time_zone(&mut self, name: &ast::Expr) -> Result<()> {
        if !self.variables.is_empty() {
            return not_impl_err!("SET TimeZone after SET VARIABLE");
        }
        self.time_zone = Some(Zone::parse(name.to_string().trim_matches(['\'', '"']))?.get_name());
        Ok(())
    }

    fn add_table(&mut self, name: &ast::ObjectName, query: ast::Query) -> Result<()> {
        let name = ast::Ident::new(get_name(name));
        if self.tables.iter().any(|table| table.alias.name == name) {
            return plan_err!("`{name}` is defined twice");
        }
        let alias = ast::TableAlias { explicit: true, name, columns: Vec::new(), at: None };
        self.tables.push(TemporaryTable { alias, query });
        Ok(())
    }
}

fn get_name(path: &ast::ObjectName) -> String {
    path.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase()).unwrap_or_default()
}

fn insert_once<T>(definitions: &mut BTreeMap<String, T>, name: String, definition: T) -> Result<()> {
    if definitions.insert(name.clone(), definition).is_some() { plan_err!("`{name}` is defined twice") } else { Ok(()) }
}
