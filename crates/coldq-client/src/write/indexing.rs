//! `table add` and `table refresh`. Their queries only read footers, so the history needs the command's outcome too.

use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use coldq_aws::convert_to_unix_ms;
use coldq_catalog::{AddedTables, Deadline, TableSelection, add_tables};
use coldq_protocol::{FailureKind, QueryFailure, StageGraph, WriteOutcome};
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::describe_failure;
use crate::{ClientError, Connection, QueryWatcher, Result, RunningQuery};

const INDEXING_QUERY_TIMEOUT: Duration = Duration::from_mins(10);
/// For the report to the history, if the command has no deadline.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

fn describe_commit(added: &AddedTables, start: &Deadline) -> WriteOutcome {
    if added.tables.is_empty() {
        let causes = added.failures.iter().map(|(name, cause)| format!("cannot refresh `{name}`: {cause}"));
        return WriteOutcome::Failed(QueryFailure::new(FailureKind::Error, causes.collect_vec().join("; ")));
    }
    WriteOutcome::Committed {
        dataset_version: Some(added.version_number),
        row_count: added.tables.iter().map(|table| table.changes.added_row_count).sum(),
        is_deletion: false,
        reported_unix_ms: Some(convert_to_unix_ms(SystemTime::now())),
        elapsed_ms: Some(start.start_time.elapsed().as_millis() as u64),
        query_id: None,
        commit_cost_dollars: 0.0,
    }
}

impl Connection {
    /// Reads the new footers on workers and commits the next dataset version.
    ///
    /// `deadline` covers the whole call. Without it, each query has its own timeout, so that tables of any size can be
    /// added, and `interrupt` takes the place of the deadline's.
    pub async fn add_tables(
        &self,
        selection: &TableSelection,
        deadline: Option<Deadline>,
        interrupt: &CancellationToken,
    ) -> Result<AddedTables> {
        let create_deadline = |timeout| {
            deadline
                .clone()
                .unwrap_or_else(|| Deadline { interrupt: interrupt.clone(), ..Deadline::from_timeout(timeout) })
        };
        let (start, query_ids) = (create_deadline(INDEXING_QUERY_TIMEOUT), Mutex::new(Vec::new()));
        let description = match selection {
            TableSelection::Sources(sources) => {
                format!("-- table add {}", sources.iter().map(|source| &source.name).join(" "))
            }
            TableSelection::Refresh { names, .. } => format!("-- table refresh {}", names.join(" ")),
        };
        let run_graph = async |graph: StageGraph| -> Result<Vec<RecordBatch>> {
            let mut request = self
                .clone()
                .with_catalog_functions()
                .create_statement_request(&description, &create_deadline(INDEXING_QUERY_TIMEOUT));
            request.is_write = true;
            request.context.written_catalog_url = self.format_recorded_url(self.get_catalog_url());
            let handle = self.queries.submit_query(request, &graph).await?;
            let query_id = handle.get_record().query_id;
            query_ids.lock().push(query_id);
            let result = RunningQuery::new(self.clone(), handle).wait_for_result(&QueryWatcher::default()).await;
            if matches!(&result, Err(ClientError::Failed { failure, .. }) if !failure.is_resource_exhaustion()) {
                // Its own outcome is final, also if other tables are committed.
                query_ids.lock().retain(|&other| other != query_id);
            }
            Ok(result?.read_batches()?.1.try_collect().await?)
        };
        let catalog = match &deadline {
            Some(deadline) => self.get_catalog().with_deadline(deadline.clone()),
            None => self.get_catalog().with_interrupt(interrupt.clone()),
        };
        let (resolve_snapshot, is_cancellation) = (coldq_lake::resolve_snapshot, ClientError::is_cancellation);
        let added = add_tables(&catalog, selection, start.timeout, resolve_snapshot, run_graph, is_cancellation).await;
        let outcome = added.as_ref().map_or_else(describe_failure, |added| describe_commit(added, &start));
        self.record_write_outcome(&query_ids.into_inner(), &outcome, &create_deadline(REPORT_TIMEOUT)).await;
        added
    }
}
