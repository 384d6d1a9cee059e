//! Reports the outcome of a write to the history, and deletes the files that no version can name.

use std::time::{Duration, SystemTime};

use coldq_aws::{ObjectLocation, convert_to_unix_ms};
use coldq_catalog::Deadline;
use coldq_protocol::{QueryFailure, QueryId, WriteOutcome};
use futures::future::{join, join_all};
use itertools::Itertools;

use crate::{ClientError, Connection};

/// A write whose queries have succeeded, and whose outcome is not reported yet.
pub(crate) struct PendingWrite {
    pub directory: ObjectLocation,
    /// The queries that need a [`WriteOutcome`].
    pub query_ids: Vec<QueryId>,
    pub last_query_id: QueryId,
    pub row_count: u64,
    pub is_deletion: bool,
    pub commit_cost_dollars: f64,
}

pub(super) fn describe_failure(error: &ClientError) -> WriteOutcome {
    if error.is_outcome_unknown() {
        return WriteOutcome::Unknown(error.to_string());
    }
    WriteOutcome::Failed(QueryFailure::new(error.get_failure_kind(), error.to_string()))
}

impl Connection {
    /// Stores `outcome` for the history.
    pub(super) async fn record_write_outcome(
        &self,
        query_ids: &[QueryId],
        outcome: &WriteOutcome,
        deadline: &Deadline,
    ) {
        let records = query_ids.iter().map(|&query_id| self.queries.store_write_outcome(query_id, outcome));
        deadline.run_final_step(join_all(records.collect_vec())).await;
    }

    /// Deletes the files of a write that no version will name. `query_id` is that of its successful query, if it has
    /// one. Garbage collection deletes what this misses.
    pub(super) async fn discard_files(
        &self,
        directory: &ObjectLocation,
        query_id: Option<QueryId>,
        deadline: &Deadline,
    ) {
        let catalog = self.get_catalog();
        if catalog.is_written(directory) {
            deadline.run_final_step(catalog.discard_write(directory, query_id)).await;
        } else if self.is_staging_directory(directory) {
            deadline.run_final_step(self.delete_objects(directory, Duration::ZERO)).await;
        }
    }

    /// `commit` has the number of the version that names the files, if one does. The files stay only if one may.
    pub(crate) async fn report_write(
        &self,
        write: &PendingWrite,
        commit: Result<Option<u64>, &ClientError>,
        deadline: &Deadline,
    ) {
        let (outcome, keeps_files) = match commit {
            Ok(dataset_version) => (
                WriteOutcome::Committed {
                    dataset_version,
                    row_count: write.row_count,
                    is_deletion: write.is_deletion,
                    reported_unix_ms: Some(convert_to_unix_ms(SystemTime::now())),
                    elapsed_ms: Some(deadline.start_time.elapsed().as_millis() as u64),
                    query_id: Some(write.last_query_id),
                    commit_cost_dollars: write.commit_cost_dollars,
                },
                dataset_version.is_some(),
            ),
            Err(error) => (describe_failure(error), error.is_outcome_unknown()),
        };
        let deletion =
            (!keeps_files).then(|| self.discard_files(&write.directory, Some(write.last_query_id), deadline));
        join(self.record_write_outcome(&write.query_ids, &outcome, deadline), join_all(deletion)).await;
    }
}
