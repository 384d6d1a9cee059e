//! `CREATE TABLE AS` and `INSERT INTO`.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use coldq_catalog::{CatalogError, TableRecord, WriteRecord};
use coldq_sql::InsertTarget;

use super::{Write, label_query};
use crate::session::StatementContext;
use crate::session::command::{Definition, Insert, ObjectKind};
use crate::{Change, ClientError, QueryOptions, Result};

pub(super) fn list_column_types(table: &TableRecord) -> Vec<(String, DataType)> {
    table.columns.iter().map(|column| (column.name.clone(), column.data_type.clone())).collect()
}

impl StatementContext<'_> {
    async fn write_new_rows(&self, label: &str, query: &str, options: &QueryOptions) -> Result<Write> {
        let (connection, sql) = (self.connection, label_query(label, &self.prepend_definitions(query)));
        let sink = connection.create_file_sink();
        let statement = connection.prepare_query(&sql, options, None, Some(&sink), self.watcher).await?;
        let write = connection.run_write(statement, sink, self.watcher).await?;
        write.commit_files(connection, WriteRecord { has_inserted_rows: true, ..WriteRecord::default() }).await?;
        Ok(write)
    }

    pub(crate) async fn create_table(&self, definition: &Definition) -> Result<Change> {
        let (catalog, name) = (self.connection.get_catalog(), &definition.name);
        let base = catalog.load_version(None).await?;
        if let Some(change) = definition.resolve_conflict(ObjectKind::Table.find_in(&base, name)?)? {
            return Ok(change);
        }
        let write = self.write_new_rows(&format!("CREATE TABLE {name}"), &definition.sql, &self.options).await?;
        let table =
            catalog.build_written_table(write.directory.clone(), write.indexed_files.clone(), &write.schema).await?;
        let mut version = base.clone();
        // Replacing a table that changed meanwhile would lose rows whose insertion was confirmed.
        while version.find_table(name) == base.find_table(name) && ObjectKind::Table.find_in(&version, name).is_ok() {
            version.insert_table(name, table.clone());
            if let Some(number) = catalog.commit_next_version(version).await? {
                return Ok(write.into_change(&format!("table `{name}`")).with_dataset_version(number));
            }
            version = catalog.load_version(None).await?;
        }
        self.connection.discard_write(&write.directory).await;
        Err(ClientError::TableChanged(name.clone()))
    }

    /// Concurrent insertions into one table all succeed, in the order of their commits.
    pub(crate) async fn insert_rows(&self, Insert { table_name: name, columns, query }: Insert) -> Result<Change> {
        let catalog = self.connection.get_catalog();
        let mut version = catalog.load_version(None).await?;
        ObjectKind::Table.find_in(&version, &name)?;
        if self.has_temporary_relation(&name) {
            let message =
                format!("cannot insert into the temporary or local table `{name}`; use CREATE OR REPLACE TEMP TABLE");
            return Err(ClientError::Planning(message));
        }
        let table = version.find_table(&name).ok_or_else(|| CatalogError::TableNotFound(name.clone()))?;
        table.check_is_writable()?;
        let (column_types, mut options) = (list_column_types(table), self.options.clone());
        options.sql.insert_target = Some(InsertTarget { column_types: column_types.clone(), columns });
        let write = self.write_new_rows(&format!("INSERT INTO {name}"), &query, &options).await?;
        if write.count_rows() == 0 {
            self.connection.discard_write(&write.directory).await;
            return Ok(write.into_change(&format!("table `{name}`")).with_dataset_version(version.number));
        }
        while let Some(table) = version.find_table_mut(&name).filter(|table| list_column_types(table) == column_types) {
            let files = catalog.load_files(table, &[]).await?;
            *table = files.replace_files(&HashSet::new(), &write.indexed_files).await?;
            if let Some(number) = catalog.commit_next_version(version).await? {
                return Ok(write.into_change(&format!("table `{name}`")).with_dataset_version(number));
            }
            version = catalog.load_version(None).await?;
        }
        self.connection.discard_write(&write.directory).await;
        Err(ClientError::TableChanged(name))
    }
}
