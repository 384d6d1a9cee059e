//! `COPY ... TO 's3://...'`: one query writes the files, and a second one uploads those that the first committed.

use arrow::datatypes::{FieldRef, Schema};
use coldq_aws::{CloudErrorKind, ObjectLocation, draw_system_random};
use coldq_catalog::{PinnedObject, find_enclosing_logs};
use coldq_encoding::{SubstitutedType, get_substituted_types};
use coldq_protocol::Usage;
use coldq_sql::{CopyTo, quote_name};
use coldq_write::{FileSink, MAX_JOINED_FILE_BYTES, Publication, WrittenFile, decode_uploaded_parts, plan_publication};
use futures::TryStreamExt;
use itertools::Itertools;

use super::export::{Destination, Export};
use super::{Write, label_query};
use crate::session::StatementContext;
use crate::stored_order::{find_pending_query, preserve_row_order};
use crate::units::format_dollars;
use crate::{Change, ClientError, Result, RunningQuery, format_bytes};

/// Each follows a concurrent write or deletion of a key that the export completes.
const MAX_CONFLICT_RETRY_COUNT: u32 = 3;

impl Destination {
    /// Returns the location of each file with its sources. Names sort in row order.
    fn assign_files(
        &self,
        files: &[WrittenFile],
        file_stem: &str,
    ) -> Result<(Vec<ObjectLocation>, Vec<Vec<PinnedObject>>)> {
        if self.is_one_file {
            let byte_count = files.iter().map(|file| file.object.size).sum();
            if byte_count > MAX_JOINED_FILE_BYTES {
                let [size, limit] = [byte_count, MAX_JOINED_FILE_BYTES].map(format_bytes);
                return Err(self
                    .create_error(&format!("it would have {size}, and one file may have {limit}; name a directory")));
            }
            return Ok((vec![self.url.clone()], vec![files.iter().map(|file| file.object.clone()).collect()]));
        }
        let assign_file = |(index, file): (usize, &WrittenFile)| {
            let location = self.url.join(&format!("{}{file_stem}_{index:07}.parquet", file.partition_path));
            (location, vec![file.object.clone()])
        };
        Ok(files.iter().enumerate().map(assign_file).collect())
    }
}

fn find_zoned_time_column<'a>(schema: &Schema, names: &'a [String]) -> Option<&'a String> {
    let has_zoned_time = |field: &FieldRef| get_substituted_types(field).contains(&Some(SubstitutedType::ZonedTime));
    let zoned_fields = schema.fields().iter().filter(|field| has_zoned_time(field)).collect_vec();
    names.iter().find(|name| zoned_fields.iter().any(|field| field.name().eq_ignore_ascii_case(name)))
}

impl StatementContext<'_> {
    async fn check_destination(&self, destination: &Destination) -> Result<()> {
        let prefix = if destination.is_one_file { destination.url.clone() } else { destination.url.join("") };
        let deployment = &self.connection.deployment;
        let own_prefixes =
            [deployment.locate_record_prefix(), deployment.locate_outcome_prefix(), deployment.locate_result_prefix()];
        let scratch_prefixes =
            (0..deployment.scratch_bucket_count).map(|index| deployment.locate_scratch_prefix(index));
        let mut own_prefixes =
            own_prefixes.into_iter().chain(self.connection.list_catalog_roots()).chain(scratch_prefixes);
        if own_prefixes.any(|own| own.bucket == prefix.bucket && prefix.key.starts_with(&own.key)) {
            return Err(destination.create_error("coldq keeps its own records there"));
        }
        let store = self.connection.cloud.store.as_ref();
        let file = if destination.is_one_file { destination.url.clone() } else { destination.url.join("data_") };
        let (status, logs) = futures::join!(destination.check_existing_files(store), find_enclosing_logs(store, &file));
        if let Some(log) = logs?.first() {
            return Err(destination.create_error(&format!("it is in {log}, and coldq does not write it")));
        }
        status
    }

    pub(crate) async fn copy_rows(&self, copy: CopyTo) -> Result<Change> {
        let destination = Destination::new(&copy);
        self.options.create_deadline(self.watcher).run_step(self.check_destination(&destination)).await?;
        let (connection, partition_columns) = (&self.connection, copy.partition_columns.clone());
        let query = match partition_columns.iter().map(|name| quote_name(name)).join(", ") {
            keys if keys.is_empty() => copy.query.clone(),
            keys => format!("FROM ({}\n) ORDER BY {keys}", copy.query),
        };
        let sql = label_query(&format!("COPY TO {}", copy.url), &self.prepend_definitions(&query));
        let omitted_columns = if copy.writes_partition_columns { Vec::new() } else { partition_columns.clone() };
        let directory = connection.create_staging_directory();
        let sink = FileSink {
            directory,
            partition_columns,
            omitted_columns,
            sort_columns: Vec::new(),
            text_leaf_indices: Vec::new(),
            substituted_types: None,
        };
        let statement = self
            .get_reading_connection()
            .prepare_query(&sql, &preserve_row_order(&self.options), None, Some(&sink), self.watcher)
            .await?;
        if let Some(name) = find_zoned_time_column(&statement.get_row_schema(), &copy.partition_columns) {
            statement.discard_statement().await;
            return Err(destination.create_error(&format!(
                "partition column `{name}` is a TIME WITH TIME ZONE, which cannot be converted to the text of a \
                 directory; cast it to TIME"
            )));
        }
        let mut write = connection.run_write(statement, sink, self.watcher).await?;
        let mut commit = self.export_files(&copy, &destination, &mut write).await;
        // An export that returns the store's error has left nothing, and the staged files serve its new uploads.
        for _ in 0..MAX_CONFLICT_RETRY_COUNT {
            if matches!(&commit, Err(ClientError::Cloud(error)) if error.kind == CloudErrorKind::Conflict) {
                commit = self.export_files(&copy, &destination, &mut write).await;
            }
        }
        write.finish_write(&format!("`{}`", copy.url), commit.map(|()| None)).await
    }

    /// Each file takes a worker's GET, the PUT of its placeholder, and the three requests of an upload.
    fn check_publication_cost(&self, spent_dollars: f64, file_count: usize) -> Result<()> {
        let (limit_dollars, file_count) = (self.options.max_cost_dollars, file_count as u64);
        let usage = Usage { read_request_count: file_count, write_request_count: 4 * file_count, ..Usage::default() };
        let min_dollars = spent_dollars + usage.compute_cost_dollars();
        if min_dollars <= limit_dollars {
            return Ok(());
        }
        let estimate = format!("{} with the publication of {file_count} files", format_dollars(min_dollars));
        Err(ClientError::CostLimit { estimate, limit_dollars })
    }

    async fn export_files(&self, copy: &CopyTo, destination: &Destination, write: &mut Write) -> Result<()> {
        if write.count_rows() == 0 && !copy.partition_columns.is_empty() {
            return Ok(());
        }
        let (connection, deadline) = (&self.connection.with_new_meter(), write.deadline.clone());
        // Names sort after those of earlier statements.
        let file_stem =
            format!("data_{}_{:08x}", connection.cloud.store_clock.get_unix_ms(), draw_system_random::<u32>());
        let (locations, sources) = destination.assign_files(&write.files, &file_stem)?;
        let spent_dollars = write.result.report.statistics.cost_dollars;
        self.check_publication_cost(spent_dollars, locations.len())?;
        let mut export = Export::new(destination, &file_stem, write, connection, &deadline);
        let publish_files = async {
            let uploads = export.create_uploads(&locations).await?;
            deadline.run_step(connection.record_uploads(&write.directory.join(&file_stem), &uploads)).await?;
            let publications =
                sources.into_iter().zip(uploads).map(|(sources, upload)| Publication { sources, upload });
            let graph = plan_publication(&publications.collect_vec())?;
            let sql = label_query(&format!("publish {}", copy.url), "");
            let mut request = connection.create_statement_request(&sql, &deadline);
            request.is_write = true;
            request.planning_usage = connection.get_usage();
            // The completions follow the query.
            request.planning_usage.write_request_count += locations.len() as u64;
            request.cost_limit_dollars = Some(self.options.max_cost_dollars - spent_dollars);
            deadline.check_can_continue()?;
            let query = RunningQuery::new(connection.clone(), connection.queries.submit_query(request, &graph).await?);
            let mut outcome = query.wait_for_result(self.watcher).await;
            write.query_ids.extend(find_pending_query(&outcome));
            if let Err(ClientError::Failed { report, .. }) = &mut outcome {
                report.add_cost(write.result.report.get_cost());
            }
            let result = outcome?;
            write.result.report.append_query(&result.report);
            let read_parts = result.read_batches()?.1.map_ok(|batch| decode_uploaded_parts(&batch)).try_concat();
            let parts = deadline.run_step(async { Result::Ok(read_parts.await?) }).await?;
            export.publish_files(&parts).await
        };
        let publication = publish_files.await;
        export.finish_export(publication).await
    }
}
