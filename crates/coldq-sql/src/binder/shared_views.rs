//! Binds the catalog's views, before anything that the text defines.

use datafusion::common::{Result, plan_datafusion_err};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::{Binder, Relation, is_same_name};

impl Binder<'_> {
    /// Each view becomes a common table expression. It sees only the catalog's tables, views and macros, so that it means
    /// the same to all users.
    pub(super) fn bind_after_definitions(&mut self, query: &ast::Query) -> Result<Relation> {
        let (tables, definitions, mut view_error) = (self.tables, self.definitions, None);
        if let Some(shared) = definitions.shared.as_deref() {
            (self.tables, self.definitions) = (&self.options.shared.tables, shared);
            match self.bind_temporary_tables(query) {
                Ok(()) => {}
                Err(error) if self.pivot_value_query.is_some() => return Err(error),
                // This counts only if the query fails, since it may define the same name itself.
                Err(error) => {
                    let names = shared.tables.iter().map(|view| &view.alias.name.value).collect_vec();
                    let bound_count =
                        names.iter().zip(&self.common_tables).take_while(|(name, table)| ***name == table.0).count();
                    let view_index = bound_count.min(names.len() - 1);
                    view_error =
                        Some(plan_datafusion_err!("in view `{}`: {}", names[view_index], error.find_root().message()));
                    self.common_tables.truncate(view_index);
                }
            }
            (self.tables, self.definitions) = (tables, definitions);
            self.common_tables.retain(|(name, _)| !tables.keys().any(|table_name| is_same_name(table_name, name)));
        }
        let converted_values = self.options.insert_target.as_ref().and_then(|target| target.cast_values(query));
        let query = converted_values.as_ref().unwrap_or(query);
        let result = self.bind_temporary_tables(query).and_then(|()| self.bind_query(query));
        let mut relation = result.map_err(|error| view_error.unwrap_or(error))?;
        if let Some(target) = &self.options.insert_target {
            relation = self.convert_to_target(relation, target)?;
        }
        Ok(relation)
    }
}
