//! Binds the views and temporary tables around a query, and finds the table that a name refers to.

use std::ops::ControlFlow;

use coldq_functions::row_order::VirtualColumn;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::MaterializedCteId;
use datafusion::sql::sqlparser::ast;

use super::query::count_references;
use super::sharing::calls_random;
use super::suggestion::describe_candidates;
use super::{Binder, Relation, ScopeColumn, is_same_name};
use crate::definitions::TemporaryTable;
use crate::parser::parse_query;
use crate::table_name::TableName;

// Definitions are kept among the common table expressions, under their names with these prefixes.
pub(super) const SHARED_PREFIX: &str = "#shared ";
pub(super) const TEMPORARY_PREFIX: &str = "#temporary ";
const ROW_ID_COLUMN: &str = "#rowid";

fn reads_row_id(node: &impl ast::Visit) -> bool {
    let find_row_id = |expr: &ast::Expr| {
        let name = match expr {
            ast::Expr::Identifier(name) => Some(name),
            ast::Expr::CompoundIdentifier(path) => path.last(),
            _ => None,
        };
        match name.is_some_and(|name| is_same_name(&name.value, VirtualColumn::Position.get_sql_name())) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    };
    ast::visit_expressions(node, find_row_id).is_break()
}

impl Binder<'_> {
    /// Binds one of `self.definitions.tables`. `query` is the statement that may read it.
    pub(super) fn bind_definition(&mut self, table: &TemporaryTable, query: &ast::Query) -> Result<()> {
        let (definitions, name) = (self.definitions, &table.alias.name.value);
        // A macro may be called any number of times.
        let macros = definitions.table_macros.values().flat_map(|definition| [&definition.body; 2]);
        let readers = definitions.tables.iter().map(|table| &table.query).chain(macros).chain([query]);
        let scalar_macros = definitions.macros.values().map(|definition| &definition.body);
        let own_name = self.options.shared.attached.split_key(name).map_or(name.as_str(), |(_, own_name)| own_name);
        let reference_count: usize = (readers.clone().map(|reader| count_references(reader, own_name)))
            .chain(scalar_macros.clone().map(|body| 2 * count_references(body, own_name)))
            .sum();
        let previous_id = MaterializedCteId::next();
        let mut relation = match self.options.shared.materialized_views.get(name).filter(|_| definitions.is_shared) {
            Some(view) => self.bind_materialized_view(name, view)?,
            None => self.bind_query(&table.query)?,
        };
        if !table.is_view && (readers.into_iter().any(reads_row_id) || scalar_macros.into_iter().any(reads_row_id)) {
            relation = self.append_row_id(relation)?;
        }
        let relation = relation.apply_alias(Some(&table.alias))?;
        let read_count = if calls_random(&relation.plan) { 2 } else { reference_count };
        self.define_table(name, relation, read_count)?;
        if table.is_view {
            self.mark_per_reference_tables(previous_id);
        }
        let prefix = if definitions.is_shared { SHARED_PREFIX } else { TEMPORARY_PREFIX };
        self.common_tables.last_mut().expect("the table was just added").0.insert_str(0, prefix);
        Ok(())
    }

    /// Appends the column `ROW_ID_COLUMN`.
    fn append_row_id(&mut self, relation: Relation) -> Result<Relation> {
        let sql = format!(r##"SELECT *, row_number() OVER () - 1 AS "{ROW_ID_COLUMN}" FROM "#rows""##);
        let query = parse_query(&sql)?;
        self.common_tables.push(("#rows".to_owned(), relation.apply_alias(None)?));
        let numbered_rows = self.bind_query(&query);
        self.common_tables.pop();
        numbered_rows
    }

    /// Returns a copy of the innermost common table expression or definition whose name with its prefix is `key`.
    pub(super) fn read_common_table(&mut self, key: &str) -> Result<Option<Relation>> {
        let Some((_, mut relation)) = self.common_tables.iter().rfind(|(other, _)| is_same_name(other, key)).cloned()
        else {
            return Ok(None);
        };
        self.charge_expansion(&relation.plan)?;
        relation.plan = self.copy_per_reference_tables(relation.plan)?;
        let mut relation = self.rename_columns(relation)?;
        if key.starts_with(TEMPORARY_PREFIX)
            && let Some(row_id) = relation.columns.pop_if(|column| column.name == ROW_ID_COLUMN)
        {
            relation.columns[0].virtual_columns =
                vec![ScopeColumn::new(VirtualColumn::Position.get_sql_name(), row_id.value)];
        }
        Ok(Some(relation))
    }

    pub(super) fn is_local_table(&self, name: &str) -> bool {
        !self.definitions.is_shared && self.options.session.local_table_names.contains(&name.to_ascii_lowercase())
    }

    pub(super) fn bind_table(&mut self, path: &ast::ObjectName) -> Result<Relation> {
        let (name, attached) = (TableName::from_path(path), &self.options.shared.attached);
        let attached_name = attached.resolve_name(&name);
        let key = attached_name.map_or(name.shared_name.as_str(), |(key, _)| key);
        match (self.bind_temporary_table(&name)?, attached.errors.get(&key.to_ascii_lowercase()), attached_name) {
            (Some(relation), _, None) => Ok(relation),
            (Some(_), _, Some(_)) => {
                plan_err!("`{path}` may name a temporary table or one of an attached catalog; rename the temporary one")
            }
            (None, Some(message), _) => plan_err!("{message}"),
            (None, None, None) if attached.split_key(key).is_some() => {
                plan_err!(
                    "the shared catalog has no table `{key}`; without quotes or a prefix, that names an attached one"
                )
            }
            (None, None, _) => {
                let mut relation = self.bind_stored_table(path, key, name.is_qualified)?;
                self.qualify_columns(&mut relation, key);
                Ok(relation)
            }
        }
    }

    /// Lets `catalog.table.column` reach the columns of the stored table or view `key`.
    pub(super) fn qualify_columns(&self, relation: &mut Relation, key: &str) {
        let (catalog_name, own_name) = self.options.shared.attached.split_key(key).unzip();
        for column in &mut relation.columns {
            column.catalog_name = Some(catalog_name.unwrap_or("memory").to_owned());
            column.table_name = own_name.map(str::to_owned).or(column.table_name.take());
        }
    }

    /// Returns `None` unless `name` is that of a common table expression, or of a temporary or local table.
    fn bind_temporary_table(&mut self, name: &TableName) -> Result<Option<Relation>> {
        let temporary_key = name.temporary_name.as_ref().map(|name| format!("{TEMPORARY_PREFIX}{name}"));
        for key in (!name.is_qualified).then(|| name.shared_name.clone()).into_iter().chain(temporary_key) {
            if let Some(relation) = self.read_common_table(&key)? {
                return Ok(Some(relation));
            }
        }
        let local_name = name.temporary_name.as_ref().filter(|name| self.is_local_table(name));
        let table = local_name.and_then(|name| self.tables.iter().find(|(other, _)| is_same_name(other, name)));
        table.map(|(name, provider)| self.scan_table(name, provider)).transpose()
    }

    fn bind_stored_table(&mut self, path: &ast::ObjectName, shared_name: &str, is_qualified: bool) -> Result<Relation> {
        if let Some(relation) = self.read_common_table(&format!("{SHARED_PREFIX}{shared_name}"))? {
            return Ok(relation);
        }
        if let Some((name, message)) = self.view_errors.iter().find(|(name, _)| is_same_name(name, shared_name)) {
            return plan_err!("in view `{name}`: {message}");
        }
        if let Some((schema, view_name)) = shared_name.rsplit_once('.').filter(|_| is_qualified)
            && schema.rsplit('.').next().is_some_and(|schema| is_same_name(schema, "information_schema"))
        {
            return self.bind_information_schema(&view_name.to_ascii_lowercase());
        }
        let tables = if self.is_local_table(shared_name) { &self.options.shared.tables } else { self.tables };
        match tables.iter().find(|(other, _)| is_same_name(other, shared_name)) {
            Some((name, provider)) => self.scan_table(name, provider),
            None => {
                plan_err!("table `{path}` does not exist{}", describe_candidates(shared_name, "tables", tables.keys()))
            }
        }
    }
}
