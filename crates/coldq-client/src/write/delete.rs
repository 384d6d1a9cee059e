//! `DELETE`: a query selects rows of one version, and the commit removes exactly those.
//!
//! Invariant: it is committed only as the successor of a version in which every table and definition that it has read is
//! unchanged, as are the inputs of the temporary tables and variables that it uses from its text. So it is
//! serializable at its commit.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use coldq_catalog::{CatalogError, DatasetVersion, Reservations, SelectedRows, TableChange, TableRecord};
use coldq_protocol::QueryId;
use coldq_scan::ParquetTable;
use coldq_sql::{Delete, DeleteTarget, ObjectKind};
use datafusion::error::DataFusionError;
use futures::TryStreamExt;

use super::{Write, describe_failure, label_query};
use crate::session::StatementContext;
use crate::session::shared::has_shared_object;
use crate::{Change, ClientError, PreparedStatement, QueryCost, QueryOptions, QueryResult, Result, format_count};

/// A statement whose inputs change before its commit reserves them and runs again, up to this many times in all.
const MAX_RUN_COUNT: u32 = 5;

/// A `DELETE` whose first query is planned.
pub(crate) struct PreparedDeletion {
    pub statement: PreparedStatement,
    version: DatasetVersion,
    /// The table in `version`, and the same in the current format.
    stored_table: Arc<TableRecord>,
    table: Arc<TableRecord>,
}

/// The outcome of a `DELETE`'s queries.
struct Selection {
    result: QueryResult,
    row_count: u64,
    /// `None` if `row_count` is 0.
    next_table: Option<Arc<TableRecord>>,
}

impl StatementContext<'_> {
    pub(crate) async fn prepare_deletion(&self, delete: &Delete, earlier_cost: QueryCost) -> Result<PreparedDeletion> {
        let (catalog, name) = (self.get_catalog(), &delete.table_name.shared_name);
        if let Some(name) = delete.table_name.temporary_name.as_ref().filter(|name| self.has_temporary_relation(name)) {
            return Err(ClientError::Planning(format!(
                "cannot delete from the temporary or local table `{name}`; use CREATE OR REPLACE TEMP TABLE"
            )));
        } else if let Some(number) = self.options.dataset_version {
            return Err(ClientError::Planning(format!(
                "DELETE reads and changes the latest dataset version, so it cannot run with dataset_version={number}"
            )));
        }
        let version = catalog.load_version(None).await?;
        has_shared_object(&version, ObjectKind::Table, name)?;
        let stored_table =
            version.find_table(name).cloned().ok_or_else(|| CatalogError::TableNotFound(name.clone()))?;
        stored_table.check_is_writable()?;
        let table = self.options.create_deadline(self.watcher).run_step(catalog.convert_table(&stored_table)).await?;
        let (table, mut read_version) = (Arc::new(table.into_owned()), version.clone());
        read_version.find_table_mut(name).into_iter().for_each(|record| *record = Arc::clone(&table));

        let mut options = QueryOptions { earlier_cost, preserves_insertion_order: true, ..self.options.clone() };
        options.sql.delete_target = Some(DeleteTarget::Table);
        let sql =
            label_query(&format!("DELETE FROM {}", self.qualify_name(name)), &self.prepend_definitions(&delete.query));
        let statement = self.connection.prepare_query(&sql, &options, Some(&read_version), None, self.watcher).await?;
        Ok(PreparedDeletion { statement, version, stored_table, table })
    }

    async fn select_rows(
        &self,
        statement: PreparedStatement,
        query_ids: &mut Vec<QueryId>,
    ) -> Result<(SelectedRows, QueryResult)> {
        let (deadline, mut rows) = (statement.deadline.clone(), SelectedRows::default());
        rows.file_keys.extend(statement.get_matched_file_keys().iter().cloned());
        let result = statement.run_stored_query(self.watcher, query_ids).await?;
        let read_bitmaps = async {
            let mut batches = result.read_batches()?.1;
            while let Some(batch) = batches.try_next().await? {
                let bitmaps = cast(batch.column(0), &DataType::BinaryView).map_err(DataFusionError::from)?;
                bitmaps.as_binary_view().iter().flatten().try_for_each(|bytes| rows.add_bitmap(bytes))?;
            }
            Result::Ok(())
        };
        deadline.run_step(read_bitmaps).await?;
        Ok((rows, result))
    }

    /// A part's sources must lose the same rows. If it loses only some, a second query finds them there, while all other
    /// references to the table still read the part.
    async fn run_queries(
        &self,
        statement: PreparedStatement,
        (name, table): (&str, &TableRecord),
        query_ids: &mut Vec<QueryId>,
    ) -> Result<Selection> {
        let statement = statement.resolve_pivots(self.watcher).await?;
        let (connection, mut input) = (statement.connection.clone(), statement.input.clone());
        let (deadline, metadata_connection) = (statement.deadline.clone(), self.connection.with_new_meter());
        let (rows, mut result) = self.select_rows(statement, query_ids).await?;
        if rows.is_empty() {
            return Ok(Selection { result, row_count: 0, next_table: None });
        }
        let catalog = metadata_connection.get_catalog().with_deadline(deadline.clone());
        let mut deletion = deadline.run_step(catalog.plan_deletion(table, rows)).await?;
        if let Some(sources) = deadline.run_step(deletion.open_sources()).await? {
            let sources = ParquetTable::new(Arc::clone(&connection.cloud.store), name, sources);
            // A part may have UUIDs where its sources have text.
            let mut substitutions = table.list_substitutions();
            substitutions.iter_mut().for_each(|column| column.has_text_files = true);
            let sources = sources.with_substitutions(substitutions);
            input.options.sql.delete_target = Some(DeleteTarget::Sources(Arc::new(sources)));
            input.options.earlier_cost = result.report.get_cost();
            let (rows, mut next_result) = self.select_rows(connection.plan_again(input).await?, query_ids).await?;
            next_result.report.statistics.bytes_scanned += result.report.statistics.bytes_scanned;
            result = next_result;
            deletion.add_source_rows(rows)?;
        }
        let (row_count, next_table) = (deletion.row_count, deadline.run_step(deletion.store_table()).await?);
        result.report.add_cost(metadata_connection.get_usage().into());
        Ok(Selection { result, row_count, next_table: Some(next_table) })
    }

    /// Returns the run, its commit, and the number of the version that it has read. `query_ids` gains its queries.
    async fn run_deletion(
        &self,
        delete: &Delete,
        earlier_cost: QueryCost,
        has_reservation: bool,
        query_ids: &mut Vec<QueryId>,
    ) -> Result<(Write, Result<Option<u64>>, u64)> {
        let PreparedDeletion { mut statement, version, stored_table, table } =
            self.prepare_deletion(delete, earlier_cost).await?;
        let (name, mut reads) = (&delete.table_name.shared_name, statement.get_reads().clone());
        let used_definitions = statement.get_snapshot().definitions.clone();
        match self.check_definition_reads(&version, name, &used_definitions) {
            Ok(definition_reads) => reads.add_reads(definition_reads),
            Err(error) => {
                statement.discard_statement().await;
                return Err(error);
            }
        }
        let (deadline, row_schema) = (statement.deadline.clone(), statement.get_row_schema());
        let uploads = std::mem::take(&mut statement.uploads);
        let selection = self.run_queries(statement, (name, &table), query_ids).await;
        uploads.delete_objects(&*self.connection.cloud.store).await;
        let Selection { result, row_count, next_table } = selection?;
        self.check_external_reads(&used_definitions, deadline.clone()).await?;
        let write = Write {
            connection: self.connection.with_new_meter(),
            deadline,
            directory: self.get_catalog().create_write_directory(),
            files: Vec::new(),
            indexed_files: Vec::new(),
            deleted_row_count: row_count,
            reads,
            row_schema,
            result,
            query_ids: query_ids.clone(),
            has_reservation,
        };
        let (read_number, mut commit) = (version.number, Ok(None));
        if let Some(next) = next_table {
            let change = TableChange::Delete { planned: stored_table, next };
            commit = write.commit_change(version, (name, &table), &change).await.map(Some);
        }
        Ok((write, commit, read_number))
    }

    /// The queries of all runs get the statement's outcome, at its end: a conflict is not final while a run follows.
    pub(crate) async fn delete_rows(&self, delete: &Delete) -> Result<Change> {
        let (mut cost, mut run_count, mut query_ids) = (QueryCost::default(), 1, Vec::new());
        let (catalog, mut reservations) = (self.get_catalog(), Reservations::default());
        let last_run = loop {
            let start_time = Instant::now();
            match Box::pin(self.run_deletion(delete, cost, reservations.is_held(), &mut query_ids)).await {
                Ok((write, Err(ClientError::TableChanged(_)), _)) if run_count < MAX_RUN_COUNT => {
                    (cost, run_count) = (write.result.report.get_cost(), run_count + 1);
                    reservations.reserve_attempt(&catalog, Some(&write.reads), start_time.elapsed()).await;
                }
                run => break run,
            }
        };
        reservations.release_reservations(&catalog).await;
        if let Err(error) = &last_run {
            let deadline = self.options.create_deadline(self.watcher);
            self.connection.record_write_outcome(&query_ids, &describe_failure(error), &deadline).await;
        }
        let (write, commit, read_number) = last_run?;
        let name = &delete.table_name.shared_name;
        let description = format!("deleted {} from table `{name}`", format_count(write.deleted_row_count, "row"));
        let change = write.finish_write(name, commit).await?;
        Ok(Change { description, dataset_version: change.dataset_version.or(Some(read_number)), ..change })
    }
}
