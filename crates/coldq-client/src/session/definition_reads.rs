//! Relates the writes of a text to the temporary tables and variables before them.
//!
//! Invariant: no statement removes rows of a table that another client has changed since a definition of the same text
//! read it. [`coldq_catalog::ReadLog`] alone ensures that. The definitions' snapshot only gives them consistent inputs.

use coldq_catalog::{DatasetVersion, ReadSet};

use super::StatementContext;
use crate::extra_tables::Snapshot;
use crate::{ClientError, PreparedStatement, QueryOptions, Result};

impl StatementContext<'_> {
    /// Plans the query of a temporary table or a variable, on the snapshot that the next write reads.
    pub(super) async fn prepare_definition(
        &mut self,
        query: &str,
        options: &QueryOptions,
    ) -> Result<PreparedStatement> {
        let mut connection = self.connection.clone();
        connection.transaction.get_or_insert_with(|| self.definition_snapshot.get_or_insert_default().clone());
        connection.prepare_statement(&self.prepend_definitions(query), options, self.watcher).await
    }

    /// `definition` is the evaluated statement of a query that [`Self::prepare_definition`] has planned with `inputs`.
    pub(super) fn record_definition_reads(&self, definition: &str, inputs: &Snapshot) {
        let transaction = self.connection.transaction.as_ref().or(self.definition_snapshot.as_ref());
        let Some((log, transaction)) = self.connection.read_log.as_ref().zip(transaction) else { return };
        // A catalog that is read at a chosen version has no snapshot, and replacing its later rows is intended.
        let catalog_reads = inputs.reads.iter().filter_map(|(url, reads)| {
            let version = transaction.get_version(url).get_snapshot()?.clone();
            Some((self.connection.open_catalog(url).get_root().clone(), version, reads.clone()))
        });
        log.record_definition(definition, &inputs.definitions, catalog_reads);
    }

    /// Returns the version that a write reads: that of the definitions before it, or else the latest.
    pub async fn load_base_version(&self) -> Result<DatasetVersion> {
        let mut catalog = self.get_catalog();
        if let Some(snapshot) = self.definition_snapshot.as_ref().filter(|_| self.connection.transaction.is_none()) {
            catalog = catalog.with_private_version(Some(snapshot.get_version(self.connection.get_catalog_url())));
        }
        Ok(catalog.load_version(None).await?)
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
}
