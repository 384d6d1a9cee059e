//! Finds the tables, shared views and shared macros that a text can reach, which the caller opens before it plans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast::{Expr, ObjectName, TableFactor, Visit, Visitor};
use itertools::Itertools;

use crate::file_tables::{FileSource, FileTable};
use crate::parser::parse_statements;

/// Names are in lowercase, both with and without their qualifiers. Those of common table expressions are among them.
#[derive(Debug, Clone, Default)]
pub struct References {
    pub table_names: BTreeSet<String>,
    function_names: BTreeSet<String>,
    /// By table name.
    pub file_sources: BTreeMap<String, FileSource>,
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

    /// Binding reports an invalid reference.
    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        let table = FileTable::from_factor(factor).ok().flatten();
        self.file_sources.extend(table.map(|table| (table.source.table_name.clone(), table.source)));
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

    /// Returns the statements of the reachable `views` and `macros`, each after those that it reads, and their references.
    pub fn select_definitions(
        &self,
        mut views: BTreeMap<String, String>,
        mut macros: BTreeMap<String, String>,
    ) -> Result<(Vec<String>, Self)> {
        let (mut statements, mut all_references) = Default::default();
        self.move_definitions(&mut views, &mut macros, &mut statements, &mut all_references)?;
        Ok((statements, all_references))
    }

    fn move_definitions(
        &self,
        views: &mut BTreeMap<String, String>,
        macros: &mut BTreeMap<String, String>,
        statements: &mut Vec<String>,
        all_references: &mut Self,
    ) -> Result<()> {
        for name in self.table_names.union(&self.function_names) {
            let view = if self.table_names.contains(name) { views.remove(name) } else { None };
            for statement in view.into_iter().chain(macros.remove(name)) {
                let references = Self::from_sql(&statement)?;
                references.move_definitions(views, macros, statements, all_references)?;
                all_references.table_names.extend(references.table_names);
                all_references.file_sources.extend(references.file_sources);
                statements.push(statement);
            }
        }
        Ok(())
    }
}
