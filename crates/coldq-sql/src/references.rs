//! Finds the tables, shared views and shared macros that a text can reach, which the caller opens before it plans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Visit, Visitor};
use itertools::Itertools;

use crate::parser::parse_statements;

/// Names are in lowercase, both with and without their qualifiers. Those of common table expressions are among them.
#[derive(Debug, Clone, Default)]
pub struct References {
    pub table_names: BTreeSet<String>,
    function_names: BTreeSet<String>,
}

fn list_suffixes(path: &ObjectName) -> impl Iterator<Item = String> {
    let parts = path.0.iter().filter_map(|part| part.as_ident()).map(|name| name.value.to_lowercase()).collect_vec();
    (0..parts.len()).map(move |index| parts[index..].join("."))
}

impl Visitor for References {
    type Break = ();

    fn pre_visit_relation(&mut self, path: &ObjectName) -> ControlFlow<()> {
        self.table_names.extend(list_suffixes(path));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr {
            self.function_names.extend(list_suffixes(&call.name));
        }
        ControlFlow::Continue(())
    }
}

impl References {
    pub fn from_sql(sql: &str) -> Result<Self> {
        let mut references = Self::default();
        let _ = parse_statements(sql)?.visit(&mut references);
        Ok(references)
    }

    /// Returns the statements of the reachable `views` and `macros`, each after those that it reads.
    pub fn select_definitions(
        &self,
        mut views: BTreeMap<String, String>,
        mut macros: BTreeMap<String, String>,
    ) -> Result<Vec<String>> {
        let mut statements = Vec::new();
        self.move_definitions(&mut views, &mut macros, &mut statements)?;
        Ok(statements)
    }

    fn move_definitions(
        &self,
        views: &mut BTreeMap<String, String>,
        macros: &mut BTreeMap<String, String>,
        statements: &mut Vec<String>,
    ) -> Result<()> {
        for name in self.table_names.union(&self.function_names) {
            let view = if self.table_names.contains(name) { views.remove(name) } else { None };
            for statement in view.into_iter().chain(macros.remove(name)) {
                Self::from_sql(&statement)?.move_definitions(views, macros, statements)?;
                statements.push(statement);
            }
        }
        Ok(())
    }
}
