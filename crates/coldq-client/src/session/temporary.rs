//! The variables, macros, views and tables that only one session has.
//!
//! Workers keep no state, so each statement is planned with the definitions that it needs. A temporary table is a saved
//! result, and a variable is a literal or a bound parameter.

use coldq_sql::{Definition, ObjectKind, SessionDefinitions, is_table_macro};
use datafusion::common::ScalarValue;
use itertools::Itertools;

use super::macros::replace_macro;
use crate::LocalTable;

/// What a name refers to before any shared object.
#[derive(Clone, Copy)]
pub(super) enum TemporaryObject {
    Defined(ObjectKind),
    /// A table that `Session::register_table` added.
    Registered,
    /// A table of `QueryOptions::local_tables`.
    Passed,
}

/// A definition hides a passed table of its name, and that hides a registered one.
#[derive(Debug, Clone, Default)]
pub(super) struct TemporaryDefinitions {
    definitions: Vec<Definition>,
    registered_tables: Vec<LocalTable>,
    passed_tables: Vec<LocalTable>,
    /// The relations in `definitions` that passed tables hide instead.
    hidden_names: Vec<String>,
}

impl TemporaryDefinitions {
    /// If `hide_definitions`, the `tables` take precedence over the relations that exist now.
    pub fn pass_tables(&mut self, tables: Vec<LocalTable>, hide_definitions: bool) {
        self.hidden_names = tables.iter().filter(|_| hide_definitions).map(|table| table.name.clone()).collect();
        self.passed_tables = tables;
    }

    /// Replaces any relation of the same name.
    pub fn register_table(&mut self, table: LocalTable) {
        self.remove_definition(ObjectKind::Table, &table.name);
        self.remove_registered_table(&table.name);
        self.registered_tables.push(table);
    }

    pub fn remove_registered_table(&mut self, name: &str) {
        self.registered_tables.retain(|table| !table.name.eq_ignore_ascii_case(name));
    }

    /// Also finds a hidden definition.
    pub fn has_conflict(&self, definition: &Definition) -> bool {
        self.definitions.iter().any(|other| other.conflicts_with(definition))
    }

    /// Replaces any definition that conflicts with it.
    pub fn insert_definition(&mut self, definition: Definition) {
        self.definitions.retain(|other| !other.conflicts_with(&definition));
        self.hidden_names.retain(|name| !definition.has_name(ObjectKind::Table, name));
        self.definitions.push(definition);
    }

    pub fn remove_definition(&mut self, kind: ObjectKind, name: &str) {
        self.definitions.retain(|definition| !definition.has_name(kind, name));
    }

    /// Returns to `earlier`, but keeps the variables.
    pub fn restore_objects(&mut self, earlier: Self) {
        let later_definitions = std::mem::replace(self, earlier).definitions.into_iter();
        for variable in later_definitions.filter(|definition| definition.kind == ObjectKind::Variable) {
            self.insert_definition(variable);
        }
    }

    pub fn remove_macro(&mut self, name: &str, is_table: bool) {
        self.definitions.retain(|definition| {
            !definition.has_name(ObjectKind::Macro, name) || is_table_macro(&definition.sql) != is_table
        });
    }

    fn iterate_visible_definitions(&self) -> impl Iterator<Item = &Definition> {
        let is_hidden =
            |definition: &Definition| self.hidden_names.iter().any(|name| definition.has_name(ObjectKind::Table, name));
        self.definitions.iter().filter(move |definition| !is_hidden(definition))
    }

    /// Returns the object that a query of `name` reads.
    pub fn find_object(&self, kind: ObjectKind, name: &str) -> Option<TemporaryObject> {
        let has_table = |tables: &[LocalTable]| {
            kind.is_relation() && tables.iter().any(|table| table.name.eq_ignore_ascii_case(name))
        };
        match self.iterate_visible_definitions().find(|definition| definition.has_name(kind, name)) {
            Some(definition) => Some(TemporaryObject::Defined(definition.kind)),
            None if has_table(&self.passed_tables) => Some(TemporaryObject::Passed),
            None => has_table(&self.registered_tables).then_some(TemporaryObject::Registered),
        }
    }

    pub fn iterate_parameters(&self) -> impl Iterator<Item = (String, ScalarValue)> {
        self.definitions.iter().filter_map(|definition| definition.parameter.clone())
    }

    pub fn list_relation_names(&self) -> Vec<String> {
        let relations = self.definitions.iter().filter(|definition| definition.kind.is_relation());
        let names = relations.map(|definition| &definition.name);
        let names = names.chain(self.registered_tables.iter().map(|table| &table.name));
        names.unique_by(|name| name.to_ascii_lowercase()).cloned().collect()
    }

    pub fn list_local_tables(&self) -> Vec<LocalTable> {
        let tables = self.passed_tables.iter().chain(&self.registered_tables);
        tables.unique_by(|table| table.name.to_ascii_lowercase()).cloned().collect()
    }

    pub fn collect_statements(&self) -> SessionDefinitions {
        let mut session = SessionDefinitions::default();
        for Definition { kind, name, sql, .. } in self.iterate_visible_definitions() {
            let statements = match kind {
                ObjectKind::Variable => &mut session.variables,
                ObjectKind::Macro => &mut session.macros,
                ObjectKind::Table | ObjectKind::View | ObjectKind::MaterializedView => &mut session.relations,
            };
            let key = name.to_ascii_lowercase();
            let entry = if *kind == ObjectKind::Macro { replace_macro(statements.get(&key), sql) } else { sql.clone() };
            statements.insert(key, entry);
        }
        session.narrow_types =
            self.definitions.iter().filter_map(|definition| definition.narrow_types.clone()).collect();
        let local_tables = self.passed_tables.iter().chain(&self.registered_tables);
        session.local_table_names = local_tables.map(|table| table.name.to_ascii_lowercase()).collect();
        session
    }
}
