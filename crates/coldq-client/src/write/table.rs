//! `CREATE TABLE AS` and `INSERT INTO`.

use coldq_catalog::{CatalogError, DatasetVersion, WriteRecord};
use coldq_sql::InsertTarget;

use super::{Write, label_query};
use crate::session::StatementContext;
use crate::session::command::{Definition, Insert, ObjectKind};
use crate::{Change, ClientError, QueryOptions, Result};

impl StatementContext<'_> {
    /// The query reads `base`, against which the commit detects conflicts, unless `options` names a version.
    async fn write_new_rows(
        &self,
        label: &str,
        query: &str,
        options: &QueryOptions,
        base: &DatasetVersion,
    ) -> Result<Write> {
        let (connection, sql) = (self.connection, label_query(label, &self.prepend_definitions(query)));
        let (sink, version) = (connection.create_file_sink(), options.dataset_version.is_none().then_some(base));
        let statement = connection.prepare_query(&sql, options, version, Some(&sink), self.watcher).await?;
        let write = connection.run_write(statement, sink, self.watcher).await?;
        write.commit_files(connection, WriteRecord { has_inserted_rows: true, ..WriteRecord::default() }).await?;
        Ok(write)
    }

    pub(crate) async fn create_table(&self, definition: &Definition) -> Result<Change> {
        let (catalog, name) = (self.connection.get_catalog(), &definition.name);
        let base = &catalog.load_version(None).await?;
        if let Some(change) = definition.resolve_conflict(ObjectKind::Table.find_in(base, name)?)? {
            return Ok(change);
        }
        let write = self.write_new_rows(&format!("CREATE TABLE {name}"), &definition.sql, &self.options, base).await?;
        let table =
            &catalog.build_written_table(write.directory.clone(), write.indexed_files.clone(), &write.schema).await?;
        let edit_version = |mut version: DatasetVersion| async move {
            // Replacing a table that changed meanwhile would lose rows whose insertion was confirmed.
            if version.find_table(name) != base.find_table(name) || ObjectKind::Table.find_in(&version, name).is_err() {
                return Result::Ok(None);
            }
            version.insert_table(name, table.clone());
            Ok(Some(version))
        };
        let number = catalog.update_version(base.clone(), edit_version).await?;
        write.finish_table_change(self.connection, name, number).await
    }

    /// Concurrent insertions into one table all succeed, in the order of their commits.
    pub(crate) async fn insert_rows(&self, Insert { table_name: name, columns, query }: Insert) -> Result<Change> {
        let catalog = self.connection.get_catalog();
        let version = catalog.load_version(None).await?;
        ObjectKind::Table.find_in(&version, &name)?;
        if self.has_temporary_relation(&name) {
            let message =
                format!("cannot insert into the temporary or local table `{name}`; use CREATE OR REPLACE TEMP TABLE");
            return Err(ClientError::Planning(message));
        }
        let table = version.find_table(&name).ok_or_else(|| CatalogError::TableNotFound(name.clone()))?;
        table.check_is_writable()?;
        let mut options = self.options.clone();
        options.sql.insert_target = Some(InsertTarget { column_types: table.list_column_types(), columns });
        let write = self.write_new_rows(&format!("INSERT INTO {name}"), &query, &options, &version).await?;
        if write.count_rows() == 0 {
            self.connection.discard_write(&write.directory).await;
            return write.finish_table_change(self.connection, &name, Some(version.number)).await;
        }
        write.replace_files(self.connection, version.clone(), (&name, table), &[]).await
    }
}
