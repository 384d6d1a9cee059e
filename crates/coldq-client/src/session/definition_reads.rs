//! Relates the writes of a text to the temporary tables and variables before them.
//!
//! Invariant: no statement removes rows of a table that another client has changed since a definition of the same text
//! read it. [`coldq_catalog::ReadLog`] alone ensures that. The definitions' snapshot only gives them consistent inputs.

use coldq_catalog::{DatasetVersion, Deadline, ReadSet};

use super::StatementContext;
use crate::extra_tables::Snapshot;
use crate::{ClientError, Connection, PreparedStatement, QueryOptions, Result};

impl StatementContext<'_> {
    /// Plans the query of a temporary table or a variable, on the snapshot that the next write reads.
    pub(super) async fn prepare_definition(
        &mut self,
        query: &str,
        options: &QueryOptions,
    ) -> Result<PreparedStatement> {
        if self.connection.transaction.is_none() {
            self.definition_snapshot.get_or_insert_default();
        }
        self.get_reading_connection().prepare_statement(&self.prepend_definitions(query), options, self.watcher).await
    }

    /// Returns a connection for planning only. It reads each catalog as the transaction does, or else the definitions.
    pub fn get_reading_connection(&self) -> Connection {
        let transaction = self.connection.transaction.as_ref().or(self.definition_snapshot.as_ref());
        self.connection.clone().with_transaction(transaction.cloned())
    }

    /// `definition` is the evaluated statement of a query that [`Self::prepare_definition`] has planned with `inputs`.
    pub(super) fn record_definition_reads(&self, definition: &str, inputs: &Snapshot) {
        let Connection { read_log: Some(log), transaction: Some(transaction), .. } = self.get_reading_connection()
        else {
            return;
        };
        // A catalog that is read at a chosen version has no snapshot, and replacing its later rows is intended.
        let catalog_reads = inputs.reads.iter().filter_map(|(url, reads)| {
            let version = transaction.get_version(url).get_snapshot()?.clone();
            Some((self.connection.open_catalog(url).get_root().clone(), version, reads.clone()))
        });
        log.record_definition(definition, &inputs.definitions, catalog_reads);
    }

    /// Returns the version that a write reads: that of the definitions before it, or else the latest.
    pub async fn load_base_version(&self) -> Result<DatasetVersion> {
        let catalog = self.get_reading_connection().get_catalog();
        Ok(catalog.with_deadline(self.options.create_deadline(self.watcher)).load_version(None).await?)
    }

    /// Call it before a statement removes rows of `table_name`. See [`coldq_catalog::Catalog::check_logged_reads`].
    pub fn check_definition_reads(
        &self,
        version: &DatasetVersion,
        table_name: &str,
        used_definitions: &[String],
    ) -> Result<ReadSet> {
        self.get_catalog()
            .check_logged_reads(version, table_name, used_definitions)
            .map_err(ClientError::DefinitionConflict)
    }

    /// Call it just before a `DELETE` commits. See [`coldq_catalog::Catalog::find_external_conflict`].
    pub async fn check_external_reads(&self, used_definitions: &[String], deadline: Deadline) -> Result<()> {
        let conflict = self.get_catalog().with_deadline(deadline).find_external_conflict(used_definitions).await?;
        conflict.map_or(Ok(()), |conflict| Err(ClientError::DefinitionConflict(conflict)))
    }
}
