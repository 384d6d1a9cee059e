//! Runs a query whose rows are stored. Later queries observe their order, as in `first` or `rowid`.
//!
//! The sort that gives this order is sized from estimates, so that small writes stay in one task. If the estimates were
//! too low and a worker's resources are exhausted, the query runs again with a sort that is sized from its input.

use coldq_protocol::{FailureKind, QueryId};

use crate::{ClientError, PreparedStatement, QueryOptions, QueryResult, QueryWatcher, Result};

const SORT_HINT: &str = "; nothing was stored. If the cause is the sort that keeps the order of the query's rows, \
                         `SET preserve_insertion_order = false;` before the statement omits it, but not an ORDER BY";

/// Returns `options` for a query whose rows are stored.
pub(crate) fn preserve_row_order(options: &QueryOptions) -> QueryOptions {
    let mut options = options.clone();
    options.sql.preserves_row_order = options.preserves_insertion_order;
    options
}

/// Returns the query of `outcome` if it leaves open whether a write takes effect, so that the client must report that.
pub(crate) fn find_pending_query(outcome: &Result<QueryResult>) -> Option<QueryId> {
    match outcome {
        Ok(result) => Some(result.report.record.query_id),
        Err(ClientError::Failed { report, failure }) if failure.is_resource_exhaustion() => {
            Some(report.record.query_id)
        }
        Err(_) => None,
    }
}

impl PreparedStatement {
    /// Both runs read the same snapshot, and share the timeout and the cost limit. Appends the result of
    /// [`find_pending_query`] for each to `query_ids`.
    pub(crate) async fn run_stored_query(
        self,
        watcher: &QueryWatcher,
        query_ids: &mut Vec<QueryId>,
    ) -> Result<QueryResult> {
        let mut statement = self.resolve_pivots(watcher).await?;
        let (connection, mut input) = (statement.connection.clone(), statement.input.clone());
        let uploads = std::mem::take(&mut statement.uploads);
        let mut outcome = statement.run_query(watcher).await;
        query_ids.extend(find_pending_query(&outcome));
        if let Err(ClientError::Failed { report, failure }) = &outcome
            && failure.is_resource_exhaustion()
            && input.options.sql.preserves_row_order
        {
            (input.options.earlier_cost, input.options.plan.measures_sort_input) = (report.get_cost(), true);
            let second_outcome = async { connection.plan_again(input).await?.run_query(watcher).await }.await;
            query_ids.extend(find_pending_query(&second_outcome));
            if !matches!(second_outcome, Err(ClientError::PlanningTimeout(_))) {
                outcome = second_outcome;
            }
            if let Err(ClientError::Failed { failure, .. }) = &mut outcome
                && failure.kind != FailureKind::Cancelled
            {
                failure.message += SORT_HINT;
            }
        }
        uploads.delete_objects(&connection).await;
        outcome
    }
}
