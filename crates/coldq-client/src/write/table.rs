//! `CREATE TABLE AS` and `INSERT INTO`.

use coldq_catalog::{Catalog, CatalogError, DatasetVersion, TableChange};
use coldq_encoding::{SubstitutedTypes, get_storage_schema};
use coldq_sql::{Definition, Insert, InsertColumns, InsertTarget, ObjectKind};
use coldq_write::FileSink;

use super::{Write, check_columns, label_query};
use crate::session::StatementContext;
use crate::session::resolve_conflict;
use crate::session::shared::has_shared_object;
use crate::stored_order::preserve_row_order;
use crate::{Change, ClientError, QueryOptions, Result};

impl Write {
    /// Returns the number of the version that has the written files as table `name`.
    async fn commit_new_table(&self, base: &DatasetVersion, name: &str) -> Result<u64> {
        self.commit_files().await?;
        let (catalog, schema) = (&self.get_catalog(), get_storage_schema(&self.row_schema));
        let table = catalog.build_written_table(self.directory.clone(), self.indexed_files.clone(), &schema);
        let table = &self.deadline.run_step(table).await?;
        self.check_file_columns(table)?;
        let names: Vec<_> = table.columns.iter().map(|column| column.name.clone()).collect();
        let expected_names: Vec<_> = schema.fields().iter().map(|field| field.name().clone()).collect();
        check_columns(&format!("table `{name}`"), &names, &expected_names)?;
        let edit_version = |mut version: DatasetVersion| async move {
            // Replacing a table that changed meanwhile would lose rows whose insertion was confirmed.
            if version.find_table(name) != base.find_table(name)
                || has_shared_object(&version, ObjectKind::Table, name).is_err()
            {
                return Result::Ok(None);
            }
            catalog.check_write_is_live(&self.directory).await?;
            version.insert_table(name, table.clone());
            Ok(Some(version))
        };
        let number = catalog.update_version(base.clone(), edit_version).await?;
        number.ok_or_else(|| ClientError::TableChanged(name.to_owned()))
    }
}

impl StatementContext<'_> {
    /// Returns a catalog that obeys the statement's timeout and interruption.
    pub(crate) fn get_catalog(&self) -> Catalog {
        self.connection.get_catalog().with_deadline(self.options.create_deadline(self.watcher))
    }

    /// The query reads `base`, against which the commit detects conflicts, unless `options` names a version of its catalog.
    async fn write_new_rows(
        &self,
        label: &str,
        query: &str,
        options: &QueryOptions,
        base: &DatasetVersion,
        substituted_types: Option<Vec<SubstitutedTypes>>,
    ) -> Result<Write> {
        let (connection, sql) = (&self.connection, label_query(label, &self.prepend_definitions(query)));
        let sink = FileSink { substituted_types, ..connection.create_file_sink() };
        let version = (options.dataset_version.is_none() || connection.written_catalog_name.is_some()).then_some(base);
        let statement = self
            .get_reading_connection()
            .prepare_query(&sql, &preserve_row_order(options), version, Some(&sink), self.watcher)
            .await?;
        connection.run_write(statement, sink, self.watcher).await
    }

    pub(crate) async fn create_table(&mut self, definition: &Definition) -> Result<Change> {
        let (catalog, name) = (self.get_catalog(), &definition.name);
        let base = &self.load_base_version().await?;
        if let Some(change) = resolve_conflict(definition, has_shared_object(base, ObjectKind::Table, name)?)? {
            return Ok(change);
        } else if let Some(table) = base.find_table(name).filter(|table| !table.is_created()) {
            return Err(ClientError::Planning(format!(
                "`{name}` was indexed by `coldq table add`, and replacing it would end its refreshes from `{}`; use \
                 another name, or drop it first with `coldq table remove`",
                table.url
            )));
        } else if base.find_table(name).is_some() {
            self.check_definition_reads(base, name, &[])?;
        }
        let write = self
            .write_new_rows(
                &format!("CREATE TABLE {}", self.qualify_name(name)),
                &definition.sql,
                &self.options,
                base,
                None,
            )
            .await?;
        let commit = write.commit_new_table(base, name).await;
        if let Err(ClientError::TableChanged(_)) = commit
            && let Ok(Some(change)) = resolve_conflict(definition, true)
            && catalog.load_version(None).await.is_ok_and(|version| version.find_table(name).is_some())
        {
            // The statement has stored none of the rows.
            Write { indexed_files: Vec::new(), ..write }.report_commit(Ok(None)).await;
            // Later statements need the table, which `base` lacks.
            self.definition_snapshot = None;
            return Ok(change);
        }
        write.finish_write(&format!("table `{name}`"), commit.map(Some)).await
    }

    /// Writes the rows for the table in `version`, and commits them. `earlier_write` is a run that has committed nothing.
    async fn run_insertion(
        &self,
        Insert { table_name: name, columns, query }: &Insert,
        version: &DatasetVersion,
        earlier_write: Option<&Write>,
    ) -> Result<(Write, Result<Option<u64>>)> {
        has_shared_object(version, ObjectKind::Table, name)?;
        let table = version.find_table(name).ok_or_else(|| CatalogError::TableNotFound(name.clone()))?;
        table.check_is_writable()?;
        let mut options = self.options.clone();
        options.earlier_cost = earlier_write.map_or(options.earlier_cost, |write| write.result.report.get_cost());
        options.sql.insert_target =
            Some(InsertTarget { column_types: table.list_column_types(), columns: columns.clone() });
        let substituted_types = table.list_substitutions().into_iter().map(|column| column.types).collect();
        let label = format!("INSERT INTO {}", self.qualify_name(name));
        let write = self.write_new_rows(&label, query, &options, version, Some(substituted_types)).await?;
        let commit_rows = async {
            if write.count_rows() == 0 {
                return Ok(None);
            }
            write.commit_files().await?;
            let change = TableChange::Insert(write.indexed_files.clone());
            write.commit_change(version.clone(), (name, table), &change).await.map(Some)
        };
        let commit = commit_rows.await;
        Ok((write, commit))
    }

    /// Returns the latest version if its table `name` has the URL of that in `base`, but a refresh has changed its columns.
    async fn find_retyped_version(&self, base: &DatasetVersion, name: &str) -> Option<DatasetVersion> {
        // The statement must read the version of the definitions before it.
        let planned = base.find_table(name).filter(|_| self.definition_snapshot.is_none())?;
        let latest = self.get_catalog().load_version(None).await.ok()?;
        let table = latest.find_table(name)?;
        (table.url == planned.url && !table.accepts_files_of(planned)).then_some(latest)
    }

    /// Concurrent insertions into one table all succeed, in the order of their commits. If a refresh removes or retypes
    /// a column meanwhile, the statement runs once more for the new columns. The queries of both runs get its outcome.
    pub(crate) async fn insert_rows(&self, mut insert: Insert) -> Result<Change> {
        let (mut version, name) = (self.load_base_version().await?, insert.table_name.clone());
        let (mut write, mut commit) = Box::pin(self.run_insertion(&insert, &version, None)).await?;
        if matches!(commit, Err(ClientError::TableChanged(_)))
            && let Some(latest) = self.find_retyped_version(&version, &name).await
        {
            if let (InsertColumns::ByPosition, Some(planned)) = (&insert.columns, version.find_table(&name)) {
                insert.columns =
                    InsertColumns::Listed(planned.columns.iter().map(|column| column.name.clone()).collect());
            }
            match Box::pin(self.run_insertion(&insert, &latest, Some(&write))).await {
                Ok((mut next_write, next_commit)) => {
                    let query_id = write.result.report.record.query_id;
                    write.connection.discard_files(&write.directory, Some(query_id), &write.deadline).await;
                    next_write.query_ids.append(&mut write.query_ids);
                    (write, commit, version) = (next_write, next_commit, latest);
                }
                Err(error) => commit = Err(error),
            }
        }
        let change = write.finish_write(&format!("table `{name}`"), commit).await?;
        Ok(Change { dataset_version: change.dataset_version.or(Some(version.number)), ..change })
    }
}
