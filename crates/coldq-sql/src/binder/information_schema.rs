//! The leading columns of `information_schema.tables` and `information_schema.columns`.

use coldq_functions::types::{VARCHAR, format_type};
use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::table_lookup::{SHARED_PREFIX, TEMPORARY_PREFIX};
use super::{Binder, Relation, is_same_name};
use crate::overloads::Typed;

const TABLE_COLUMNS: &[&str] = &["table_catalog", "table_schema", "table_name", "table_type"];
const COLUMN_COLUMNS: &[&str] = &[
    "table_catalog",
    "table_schema",
    "table_name",
    "column_name",
    "ordinal_position",
    "column_default",
    "is_nullable",
    "data_type",
];

/// A row of `information_schema.tables`.
struct ListedTable {
    database: &'static str,
    name: String,
    table_type: &'static str,
}

impl Binder<'_> {
    /// Returns the query of `SHOW TABLES [FROM qualifier]`.
    pub fn format_table_listing(&self, qualifier: Option<&ast::ObjectName>) -> Result<String> {
        let mut catalog_names = "'memory', 'temp'".to_owned();
        if let Some(path) = qualifier {
            let text = path.0.iter().filter_map(|part| Some(part.as_ident()?.value.to_ascii_lowercase())).join(".");
            let name = if text == "main" { "memory" } else { text.strip_suffix(".main").unwrap_or(&text) };
            if name != "memory" && !self.options.shared.attached.catalog_names.contains(name) {
                return plan_err!("SHOW TABLES FROM `{path}` is not supported: no attached catalog has that name");
            }
            catalog_names = format!("'{}'", name.replace('\'', "''"));
        }
        Ok(format!(
            "SELECT table_name AS name FROM information_schema.tables WHERE table_catalog IN ({catalog_names}) ORDER BY name"
        ))
    }

    fn list_tables(&self) -> Vec<ListedTable> {
        let (options, definitions) = (self.options, self.definitions);
        let create_table =
            |database, name: &String, table_type| ListedTable { database, name: name.clone(), table_type };
        let shared_names = self.tables.keys().filter(|name| !self.is_local_table(name));
        // Saved results and files that are named by URL are open for this statement, but are not in the catalog.
        let is_result = |name: &String| name.starts_with("result_") && options.original_schemas.contains_key(name);
        let is_in_catalog = |name: &&String| !name.contains("://") && !is_result(name);
        let shared_names = shared_names.chain(options.shared.tables.keys()).unique().filter(is_in_catalog);
        let mut tables = shared_names.map(|name| create_table("memory", name, "BASE TABLE")).collect_vec();
        tables.extend(options.shared.view_names.iter().map(|name| create_table("memory", name, "VIEW")));
        if !definitions.is_shared {
            let temporary_names = definitions.tables.iter().map(|table| &table.alias.name.value);
            let temporary_names =
                temporary_names.chain(options.session.relations.keys()).chain(&options.session.local_table_names);
            tables.extend(temporary_names.unique().map(|name| create_table("temp", name, "LOCAL TEMPORARY")));
        }
        tables
    }

    /// Returns `None` for a view that cannot be bound.
    fn bind_listed_table(&mut self, ListedTable { database, name, .. }: &ListedTable) -> Result<Option<Relation>> {
        let is_temporary = *database == "temp";
        let prefix = if is_temporary { TEMPORARY_PREFIX } else { SHARED_PREFIX };
        let key = format!("{prefix}{name}");
        if let Some(relation) = self.read_common_table(&key)? {
            return Ok(Some(relation));
        }
        if let Some((_, relation)) = self.listed_definitions.iter().find(|(other, _)| is_same_name(other, &key)) {
            return Ok(Some(relation.clone()));
        }
        let tables = if !is_temporary && self.is_local_table(name) { &self.options.shared.tables } else { self.tables };
        let table = tables.iter().find(|(other, _)| is_same_name(other, name));
        table.map(|(name, provider)| self.scan_table(name, provider)).transpose()
    }

    pub(super) fn bind_information_schema(&mut self, view_name: &str) -> Result<Relation> {
        let names = match view_name {
            "tables" => TABLE_COLUMNS,
            "columns" => COLUMN_COLUMNS,
            _ => return plan_err!("information_schema has only `tables` and `columns`, not `{view_name}`"),
        };
        self.has_listed_columns |= view_name == "columns";
        let mut rows = Vec::new();
        for table in self.list_tables() {
            let attached_name =
                self.options.shared.attached.split_key(&table.name).filter(|_| table.database != "temp");
            let (database, name) = attached_name.unwrap_or((table.database, &table.name));
            let create_row = |last: &str| [database, "main", name, last].map(Typed::from_text);
            if view_name == "tables" {
                rows.push(create_row(table.table_type).into());
                continue;
            }
            let columns = self.bind_listed_table(&table)?.into_iter().flat_map(|relation| relation.columns);
            for (position, column) in (1_i32..).zip(columns) {
                let details = [
                    Typed::from_value(position),
                    Typed::create_null(&VARCHAR)?,
                    Typed::from_text("YES"),
                    Typed::from_text(format_type(&column.value.data_type)),
                ];
                rows.push([create_row(&column.name), details].concat());
            }
        }
        let get_type =
            |name: &str| if name == "ordinal_position" { Typed::from_value(0_i32).data_type } else { VARCHAR };
        let columns = names.iter().map(|&name| (name.to_owned(), get_type(name))).collect();
        let mut relation = self.create_constant_relation(columns, &rows)?;
        relation.columns.iter_mut().for_each(|column| column.table_name = Some(view_name.to_owned()));
        Ok(relation)
    }
}
