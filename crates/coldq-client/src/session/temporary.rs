//! The variables, macros, views and tables that only one session has.
//!
//! Workers keep no state, so the definitions precede each statement that needs them. A temporary table is a saved
//! result, and a variable is a literal or a bound parameter.

use datafusion::common::ScalarValue;
use itertools::Itertools;

use super::command::{Definition, ObjectKind};
use super::text::list_names;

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
}

/// Sorted by kind, and then by the time of the first definition.
#[derive(Debug, Clone, Default)]
pub(super) struct TemporaryDefinitions(Vec<Definition>);

impl TemporaryDefinitions {
    pub fn find_index(&self, kind: ObjectKind, name: &str) -> Option<usize> {
        self.0.iter().position(|definition| definition.has_name(kind, name))
    }

    /// Replaces any definition of the same name.
    pub fn insert_definition(&mut self, definition: Definition) {
        match self.find_index(definition.kind, &definition.name) {
            Some(index) => self.0[index] = definition,
            None => self.0.push(definition),
        }
        self.0.sort_by_key(|definition| definition.kind);
    }

    /// Returns false if there is no such definition.
    pub fn remove_definition(&mut self, kind: ObjectKind, name: &str) -> bool {
        self.find_index(kind, name).map(|index| self.0.remove(index)).is_some()
    }

    pub fn iterate_parameters(&self) -> impl Iterator<Item = (String, ScalarValue)> {
        self.0.iter().filter_map(|definition| definition.parameter.clone())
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
