//! `COPY ... TO 's3://...'`: one query writes the files, and a second one publishes those that the first committed.

use std::time::SystemTime;

use coldq_aws::convert_to_unix_ms;
use coldq_catalog::find_enclosing_logs;
use coldq_write::{FileSink, MAX_JOINED_FILE_BYTES, Publication, WrittenFile, plan_publication};
use itertools::Itertools;

use super::{Write, label_query};
use crate::session::StatementContext;
use crate::session::command::CopyTo;
use crate::session::text::quote_name;
use crate::{Change, ClientError, Result, RunningQuery, format_bytes};

impl CopyTo {
    fn is_one_file(&self) -> bool {
        self.partition_columns.is_empty() && self.url.key.to_lowercase().ends_with(".parquet")
    }

    fn create_error(&self, cause: &str) -> ClientError {
        ClientError::CopyFailed { url: self.url.clone(), cause: cause.to_owned() }
    }

    /// Names sort in row order, and after those of earlier statements.
    fn list_publications(&self, files: &[WrittenFile]) -> Result<Vec<Publication>> {
        if self.is_one_file() {
            let sources = files.iter().map(|file| file.object.clone()).collect();
            let publication = Publication { sources, destination: self.url.clone() };
            if publication.count_bytes() > MAX_JOINED_FILE_BYTES {
                let [size, limit] = [publication.count_bytes(), MAX_JOINED_FILE_BYTES].map(format_bytes);
                return Err(self
                    .create_error(&format!("it would have {size}, and one file may have {limit}; name a directory")));
            }
            return Ok(vec![publication]);
        }
        let stem = format!("data_{}_{:08x}", convert_to_unix_ms(SystemTime::now()), rand::random::<u32>());
        let publish_file = |(index, file): (usize, &WrittenFile)| Publication {
            sources: vec![file.object.clone()],
            destination: self.url.join(&format!("{}{stem}_{index:07}.parquet", file.partition_path)),
        };
        Ok(files.iter().enumerate().map(publish_file).collect())
    }
}

impl StatementContext<'_> {
    async fn check_destination(&self, copy: &CopyTo) -> Result<()> {
        let prefix = if copy.is_one_file() { copy.url.clone() } else { copy.url.join("") };
        let deployment = &self.connection.deployment;
        let own_prefixes = [
            self.connection.get_catalog().get_root().clone(),
            deployment.locate_record_prefix(),
            deployment.locate_outcome_prefix(),
            deployment.locate_result_prefix(),
        ];
        if own_prefixes.iter().any(|own| own.bucket == prefix.bucket && prefix.key.starts_with(&own.key)) {
            return Err(copy.create_error("coldq keeps its own records there"));
        }
        let store = self.connection.cloud.store.as_ref();
        let file = if copy.is_one_file() { copy.url.clone() } else { copy.url.join("data_") };
        // The first key may be the marker of an empty directory.
        let (page, logs) = futures::join!(store.list_page(&prefix, None, 2), find_enclosing_logs(store, &file));
        if let Some(log) = logs?.first() {
            return Err(copy.create_error(&format!("it is in {log}, and coldq does not write it")));
        }
        match page?.objects.iter().find(|object| (object.key == prefix.key) == copy.is_one_file()) {
            Some(_) if copy.is_one_file() => Err(copy.create_error("it exists already, and coldq overwrites no file")),
            Some(_) if !copy.may_append => {
                Err(copy.create_error("the directory is not empty; the option APPEND adds files to it"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn copy_rows(&self, copy: CopyTo) -> Result<Change> {
        self.check_destination(&copy).await?;
        let (connection, partition_columns) = (self.connection, copy.partition_columns.clone());
        let query = match partition_columns.iter().map(|name| quote_name(name)).join(", ") {
            keys if keys.is_empty() => copy.query.clone(),
            keys => format!("FROM ({}\n) ORDER BY {keys}", copy.query),
        };
        let sql = label_query(&format!("COPY TO {}", copy.url), &self.prepend_definitions(&query));
        let omitted_columns = if copy.writes_partition_columns { Vec::new() } else { partition_columns.clone() };
        let sink = FileSink { partition_columns, omitted_columns, ..connection.create_file_sink() };
        let statement = connection.prepare_query(&sql, &self.options, None, Some(&sink), self.watcher).await?;
        let mut write = connection.run_write(statement, sink, self.watcher).await?;
        let publication = self.publish_files(&copy, &mut write).await;
        connection.discard_write(&write.directory).await;
        publication.map(|()| write.into_change(&format!("`{}`", copy.url)))
    }

    /// Adds the time and the cost to the report of `write`.
    async fn publish_files(&self, copy: &CopyTo, write: &mut Write) -> Result<()> {
        if write.count_rows() == 0 && !copy.partition_columns.is_empty() {
            return Ok(());
        }
        let (connection, publications) = (self.connection, copy.list_publications(&write.files)?);
        let timeout = self.options.timeout.saturating_sub(write.result.report.elapsed);
        let mut request = connection.create_request(&label_query(&format!("publish {}", copy.url), ""), timeout);
        request.cost_limit_dollars = Some(self.options.max_cost_dollars - write.result.report.statistics.cost_dollars);
        let handle = connection.queries.submit_query(request, &plan_publication(&publications)?).await?;
        let outcome = RunningQuery::new(connection.clone(), handle).wait_for_result(self.watcher).await;
        // These names are unique to this statement. The name of a single file is not, so that file may be someone else's.
        if outcome.is_err() && !copy.is_one_file() {
            let keys = publications.into_iter().map(|publication| publication.destination.key).collect_vec();
            connection.cloud.store.delete_all_objects(&copy.url.bucket, &keys).await.ok();
        }
        outcome.map(|publication| write.result.report.append_query(&publication.report))
    }
}
