//! Selects the definitions of a session that a text needs, and decides whether the text's own can be planned with its query.
//!
//! Invariant: an answer depends on the current definitions, and not on the order of their creation. Views and macros are
//! resolved when they are read. A temporary table or a variable sees only what precedes it, and is evaluated once.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use crate::definitions::{DefinitionKind, classify_definition};
use crate::parser::{Statement, parse_statements};
use crate::references::{References, SelectedDefinition, order_statements};

/// The defining statements that outlast a text, by name in ASCII lowercase. Tables and variables are evaluated already.
#[derive(Debug, Clone, Default)]
pub struct SessionDefinitions {
    pub variables: BTreeMap<String, String>,
    pub macros: BTreeMap<String, String>,
    pub relations: BTreeMap<String, String>,
    /// The tables in the client's memory, which `relations` hide.
    pub local_table_names: BTreeSet<String>,
    /// The [`crate::PlannedQuery::narrow_types`] of each variable's parameter and each temporary table's result, by name.
    pub narrow_types: BTreeMap<String, Vec<DataType>>,
}

impl SessionDefinitions {
    /// Returns the statements of the variables and macros that `references` may use.
    pub fn iterate_used_statements<'a>(&'a self, references: &'a References) -> impl Iterator<Item = &'a String> {
        let is_read = |name: &str| {
            references
                .variable_names
                .iter()
                .any(|other| other.as_ref().is_none_or(|other| other.eq_ignore_ascii_case(name)))
        };
        let variables = self.variables.iter().filter_map(move |(name, statement)| is_read(name).then_some(statement));
        variables.chain(references.function_names.iter().filter_map(|name| self.macros.get(name)))
    }
}

/// What a statement reads where it is written, and not inside a shared view.
#[derive(Debug, Default)]
pub struct Dependencies {
    /// Those of the statement, of the macros that it calls and of `relation_statements`.
    pub references: References,
    /// The reachable relations of the session, each after those that it reads.
    pub relation_statements: Vec<String>,
    /// The temporary names that `relation_statements` read.
    relation_input_names: BTreeSet<String>,
    /// True if one of `relation_statements` reads `information_schema.columns`.
    has_listing_relation: bool,
    /// `relation_statements` before their final ordering.
    relations: Vec<SelectedDefinition>,
    visited_names: BTreeSet<String>,
}

struct TextDefinition {
    kind: DefinitionKind,
    name: String,
    references: References,
}

/// The statements of a text, with the definitions around it.
pub struct TextScope<'a> {
    session: &'a SessionDefinitions,
    definitions: Vec<TextDefinition>,
    /// Those of all statements.
    references: References,
    is_explained: bool,
}

impl<'a> TextScope<'a> {
    pub fn new(sql: &str, session: &'a SessionDefinitions) -> Result<Self> {
        let statements = parse_statements(sql)?;
        let create_definition = |statement| {
            let (kind, name) = classify_definition(statement)?;
            Some(TextDefinition { kind, name, references: References::from_node(statement) })
        };
        Ok(Self {
            session,
            definitions: statements.iter().filter_map(create_definition).collect(),
            references: References::from_node(&statements),
            is_explained: matches!(statements.last(), Some(Statement::Query(ast::Statement::Explain { .. }))),
        })
    }

    /// `shared_macros` count because a macro's names are resolved where it is called.
    pub fn find_dependencies(&self, shared_macros: &BTreeMap<String, String>) -> Result<Dependencies> {
        self.find_dependencies_of(&self.references, shared_macros)
    }

    fn find_dependencies_of(
        &self,
        references: &References,
        shared_macros: &BTreeMap<String, String>,
    ) -> Result<Dependencies> {
        let mut dependencies = Dependencies::default();
        self.add_dependencies(references.clone(), shared_macros, &mut Vec::new(), &mut dependencies)?;
        if dependencies.references.lists_columns() {
            let mut listed_tables = References::default();
            let names = self.session.relations.keys().chain(&self.session.local_table_names);
            listed_tables.temporary_names.extend(names.cloned());
            self.add_dependencies(listed_tables, shared_macros, &mut Vec::new(), &mut dependencies)?;
        }
        dependencies.relation_statements = order_statements(std::mem::take(&mut dependencies.relations));
        Ok(dependencies)
    }

    /// `reader_names` are the session's relations through which `references` is reached, innermost last.
    #[recursive::recursive]
    fn add_dependencies(
        &self,
        references: References,
        shared_macros: &BTreeMap<String, String>,
        reader_names: &mut Vec<String>,
        dependencies: &mut Dependencies,
    ) -> Result<()> {
        let references = self.expand_macros(references, shared_macros)?;
        for name in &references.temporary_names {
            // In a view's own query, its name refers to the table that it hides.
            let Some(sql) = self.session.relations.get(name).filter(|_| reader_names.last() != Some(name)) else {
                continue;
            };
            if let Some(index) = reader_names.iter().position(|reader_name| reader_name == name) {
                return plan_err!(
                    "the temporary views `{}` read each other; `memory.{name}` names a shared table",
                    reader_names[index..].join("`, `")
                );
            }
            if dependencies.visited_names.insert(name.clone()) {
                reader_names.push(name.clone());
                self.add_dependencies(References::from_sql(sql)?, shared_macros, reader_names, dependencies)?;
                reader_names.pop();
            }
        }
        if let Some(name) = reader_names.last() {
            let (name, statement) = (name.clone(), self.session.relations[name].clone());
            dependencies.relations.push(SelectedDefinition { name, statement, references: references.clone() });
            dependencies.has_listing_relation |= references.lists_columns();
            dependencies.relation_input_names.extend(references.temporary_names.iter().cloned());
        }
        dependencies.references.add_references(references);
        Ok(())
    }

    /// Adds the references of every macro that `references` can call, directly or not.
    fn expand_macros(
        &self,
        mut references: References,
        shared_macros: &BTreeMap<String, String>,
    ) -> Result<References> {
        let (mut pending_names, mut visited_names) =
            (references.function_names.iter().cloned().collect_vec(), BTreeSet::new());
        while let Some(name) = pending_names.pop() {
            if !visited_names.insert(name.clone()) {
                continue;
            }
            // A scalar macro does not hide a table macro of its name, so all candidates count.
            let stored_macros =
                [&self.session.macros, shared_macros].into_iter().filter_map(|macros| macros.get(&name));
            let text_macros = self.list_definitions(DefinitionKind::Macro).filter(|other| other.name == name);
            let bodies = stored_macros.map(|sql| References::from_sql(sql));
            for body in bodies.chain(text_macros.map(|definition| Ok(definition.references.clone()))) {
                let body = body?;
                pending_names.extend(body.function_names.iter().cloned());
                references.add_references(body);
            }
        }
        Ok(references)
    }

    fn list_definitions(&self, kind: DefinitionKind) -> impl Iterator<Item = &TextDefinition> {
        self.definitions.iter().filter(move |definition| definition.kind == kind)
    }

    /// Returns false if the shared views and macros cannot change the result of [`Self::can_inline_definitions`].
    pub fn depends_on_catalog(&self) -> bool {
        self.definitions.iter().any(|TextDefinition { kind, references, .. }| match kind {
            DefinitionKind::Variable => !references.table_names.is_empty() || !references.function_names.is_empty(),
            _ => kind.is_relation(),
        })
    }

    /// Returns true if planning the text as one query gives the answer of running its statements in order.
    /// `is_estimate` is true if the query will not run.
    pub fn can_inline_definitions(
        &self,
        shared_views: &BTreeMap<String, String>,
        shared_macros: &BTreeMap<String, String>,
        is_estimate: bool,
    ) -> Result<bool> {
        let find_shared_references = |references: &References| {
            references.select_definitions(shared_views.clone(), shared_macros.clone()).map(|(_, references)| references)
        };
        if self.has_conflicting_definitions() {
            return Ok(false);
        }
        let text_dependencies = self.find_dependencies(shared_macros)?;
        let shared_references = find_shared_references(&text_dependencies.references)?;
        let is_evaluated_twice = !is_estimate
            && !self.is_explained
            && (text_dependencies.references.has_open_pivot || shared_references.has_open_pivot);
        let needs_constant_variable = !is_estimate
            && (text_dependencies.references.needs_constant_variable || shared_references.needs_constant_variable);
        let mut may_vary = false;
        for (index, definition) in self.definitions.iter().enumerate() {
            let TextDefinition { kind, name, references } = definition;
            if matches!(kind, DefinitionKind::TimeZone | DefinitionKind::Macro) {
                continue;
            }
            let Dependencies { references, relation_statements, .. } =
                self.find_dependencies_of(references, shared_macros)?;
            // A later view or table may read this one.
            may_vary |= references.may_vary || find_shared_references(&references)?.may_vary;
            let has_conflict = if *kind == DefinitionKind::Variable {
                // A variable is bound where it is read, which may be inside a shared view, and without any view.
                !relation_statements.is_empty()
                    || definition.is_read_by(&references)
                    || (needs_constant_variable && references.has_query)
                    || references.table_names.iter().any(|name| shared_views.contains_key(name))
                    || (!shared_references.variable_names.is_empty() && self.reads_private_name(&references))
            } else {
                // The session's relations are bound before those of the text.
                text_dependencies.relation_input_names.contains(name) || text_dependencies.has_listing_relation
            };
            // A listing must have exactly the tables that precede its definition.
            if has_conflict
                || references.lists_tables()
                || self.definitions[index + 1..].iter().any(|later| later.is_read_by(&references))
                || (is_evaluated_twice && may_vary && *kind != DefinitionKind::View)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns true if a name is defined twice, or a setting follows a definition that must not see it.
    fn has_conflicting_definitions(&self) -> bool {
        self.definitions.iter().enumerate().any(|(index, TextDefinition { kind, name, .. })| {
            let is_in_session = match kind {
                DefinitionKind::TimeZone => false,
                DefinitionKind::Variable => self.session.variables.contains_key(name),
                DefinitionKind::Macro => self.session.macros.contains_key(name),
                DefinitionKind::Table | DefinitionKind::View => self.session.relations.contains_key(name),
            };
            let conflicts_with = |earlier: &TextDefinition| match kind {
                DefinitionKind::TimeZone => earlier.kind == DefinitionKind::Variable || earlier.kind.is_relation(),
                DefinitionKind::Variable if earlier.kind.is_relation() => true,
                DefinitionKind::Table | DefinitionKind::View => earlier.kind.is_relation() && earlier.name == *name,
                _ => earlier.kind == *kind && earlier.name == *name,
            };
            is_in_session || self.definitions[..index].iter().any(conflicts_with)
        })
    }

    /// Returns true if `references` has a local table or a temporary macro, which a shared view cannot see.
    fn reads_private_name(&self, references: &References) -> bool {
        !references.temporary_names.is_disjoint(&self.session.local_table_names)
            || references.function_names.iter().any(|name| self.session.macros.contains_key(name))
            || self.list_definitions(DefinitionKind::Macro).any(|definition| definition.is_read_by(references))
    }
}

impl TextDefinition {
    fn is_read_by(&self, references: &References) -> bool {
        match self.kind {
            DefinitionKind::TimeZone => false,
            DefinitionKind::Variable => {
                references.variable_names.iter().any(|name| name.as_ref().is_none_or(|name| *name == self.name))
            }
            DefinitionKind::Macro => references.function_names.contains(&self.name),
            DefinitionKind::Table | DefinitionKind::View => references.temporary_names.contains(&self.name),
        }
    }
}
