//! The variables, macros, views and tables that only one session has.
//!
//! Workers keep no state, so the definitions precede each statement that needs them. A temporary table is a saved
//! result. A variable is evaluated again with each statement, so nothing that it reads may be replaced.

use itertools::Itertools;

use super::command::{Definition, ObjectKind};
use super::text::list_names;
use crate::{ClientError, Result};

impl ObjectKind {
    pub fn is_relation(self) -> bool {
        self >= Self::Table
    }
}

impl Definition {
    /// Tables and views share their names.
    pub fn has_name(&self, kind: ObjectKind, name: &str) -> bool {
        self.name.to_lowercase() == name.to_lowercase()
            && (self.kind == kind || self.kind.is_relation() && kind.is_relation())
    }

    /// Errs on the side of true: any identifier or string that equals the name counts.
    fn is_read_by_variable(&self, variable: &Self) -> bool {
        variable.kind == ObjectKind::Variable
            && list_names(&variable.sql).iter().skip(3).contains(&self.name.to_lowercase())
    }
}

/// Sorted by kind, and then by the time of the first definition.
#[derive(Debug, Clone, Default)]
pub(super) struct TemporaryDefinitions(Vec<Definition>);

impl TemporaryDefinitions {
    pub fn find_index(&self, kind: ObjectKind, name: &str) -> Option<usize> {
        self.0.iter().position(|definition| definition.has_name(kind, name))
    }

    /// Replaces any definition of the same name.
    pub fn insert_definition(&mut self, definition: Definition) -> Result<()> {
        if let Some(table) =
            self.0.iter().find(|other| other.kind.is_relation() && other.is_read_by_variable(&definition))
        {
            let message =
                format!("variable `{}` must not read the temporary table or view `{}`", definition.name, table.name);
            return Err(ClientError::Planning(message));
        }
        match self.find_index(definition.kind, &definition.name) {
            Some(index) => {
                self.check_readers(&definition)?;
                self.0[index] = definition;
            }
            None => self.0.push(definition),
        }
        self.0.sort_by_key(|definition| definition.kind);
        Ok(())
    }

    fn check_readers(&self, definition: &Definition) -> Result<()> {
        match self.0.iter().chain([definition]).find(|other| definition.is_read_by_variable(other)) {
            Some(reader) => Err(ClientError::Planning(format!(
                "`{}` cannot be replaced or dropped, because variable `{}` reads it",
                definition.name, reader.name
            ))),
            None => Ok(()),
        }
    }

    /// Returns false if there is no such definition.
    pub fn remove_definition(&mut self, kind: ObjectKind, name: &str) -> Result<bool> {
        let Some(index) = self.find_index(kind, name) else { return Ok(false) };
        self.check_readers(&self.0[index])?;
        self.0.remove(index);
        Ok(true)
    }

    pub fn list_relation_names(&self) -> Vec<String> {
        let relations = self.0.iter().filter(|definition| definition.kind.is_relation());
        relations.map(|definition| definition.name.clone()).collect()
    }

    /// Leaves out the tables and views that `sql` cannot reach, since opening a saved result takes several requests.
    pub fn prepend_to_statement(&self, sql: &str) -> String {
        let macros = self.0.iter().filter(|definition| definition.kind == ObjectKind::Macro);
        let mut names =
            macros.map(|definition| definition.sql.as_str()).chain([sql]).flat_map(list_names).collect_vec();
        let mut statements = vec![sql];
        for definition in self.0.iter().rev() {
            if !definition.kind.is_relation() || names.contains(&definition.name.to_lowercase()) {
                names.extend(list_names(&definition.sql));
                statements.push(definition.sql.trim());
            }
        }
        statements.iter().rev().join("\n;")
    }
}
