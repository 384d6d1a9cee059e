//! Binds the catalog's views, before anything that the text defines.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast;

use super::{Binder, Relation};
use crate::definitions::TemporaryTable;

impl Binder<'_> {
    pub(super) fn bind_after_definitions(&mut self, query: &ast::Query) -> Result<Relation> {
        let converted_values = self.options.insert_target.as_ref().and_then(|target| target.cast_values(query));
        let query = converted_values.as_ref().unwrap_or(query);
        self.bind_definitions(query)?;
        // A view that lists columns must also list its own, and those of later views.
        if self.has_listed_columns {
            let listed_definitions = std::mem::take(&mut self.common_tables);
            *self =
                Self { listed_definitions, ..Self::new(self.resolver, self.tables, self.options, self.definitions) };
            self.bind_definitions(query)?;
        }
        if let Some(target) = &self.options.delete_target {
            return self.bind_deletion(query, target);
        }
        let mut relation = self.bind_query(query)?;
        if let Some(target) = &self.options.insert_target {
            relation = self.convert_to_target(relation, target)?;
        }
        Ok(relation)
    }

    /// Each view becomes a common table expression. It sees only the catalog's tables, views and macros, so that it means
    /// the same to all users.
    fn bind_definitions(&mut self, query: &ast::Query) -> Result<()> {
        let (tables, definitions) = (self.tables, self.definitions);
        if let Some(shared) = definitions.shared.as_deref() {
            (self.tables, self.definitions) = (&self.options.shared.tables, shared);
            shared.tables.iter().try_for_each(|view| self.bind_shared_view(view, query))?;
            (self.tables, self.definitions) = (tables, definitions);
        }
        definitions.tables.iter().try_for_each(|table| self.bind_definition(table, query))
    }

    /// An error in `view` is kept for the queries that read it.
    pub(super) fn bind_shared_view(&mut self, view: &TemporaryTable, query: &ast::Query) -> Result<()> {
        let bound_count = self.common_tables.len();
        let Err(error) = self.bind_definition(view, query) else { return Ok(()) };
        if self.pivot_value_query.is_some() {
            return Err(error);
        }
        self.view_errors.push((view.alias.name.value.clone(), error.find_root().message().into_owned()));
        self.common_tables.truncate(bound_count);
        (self.expansion_depth, self.outer_scopes) = (0, Vec::new());
        Ok(())
    }
}
