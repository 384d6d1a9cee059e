//! Runs a query whose rows are stored. Later queries observe their order, as in `first` or `rowid`.
//!
//! The sort that gives this order is sized from estimates, so that small writes stay in one task. If the estimates were
//! too low and a worker's resources are exhausted, the query runs again with a sort that is sized from its input.

use coldq_catalog::Deadline;
use coldq_protocol::{FailureKind, QueryFailure, QueryId, RerunDecision};
use coldq_runtime::RuntimeError;

use crate::{
    ClientError, Connection, PreparedStatement, QueryOptions, QueryResult, QueryWatcher, Result, RunningQuery,
};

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

pub(crate) fn create_write_cancellation() -> QueryFailure {
    QueryFailure::new(FailureKind::Cancelled, "the write was cancelled")
}

/// Returns a cancellation with the report of `outcome`.
fn convert_to_cancellation(outcome: Result<QueryResult>) -> ClientError {
    let failure = create_write_cancellation();
    match outcome {
        Ok(result) => ClientError::Failed { report: Box::new(result.report), failure },
        Err(ClientError::Failed { report, .. }) => ClientError::Failed { report, failure },
        Err(_) => RuntimeError::Failed(failure).into(),
    }
}

impl Connection {
    /// Returns the stored decision for `query_id`.
    async fn decide_rerun(
        &self,
        query_id: QueryId,
        proposal: RerunDecision,
        deadline: &Deadline,
    ) -> Result<RerunDecision> {
        let send_requests = async {
            loop {
                match self.queries.decide_rerun(query_id, proposal).await {
                    Err(RuntimeError::Cloud(error)) if error.is_retryable() => {}
                    decision => return Ok(decision?),
                }
            }
        };
        deadline.run_step(send_requests).await
    }

    /// Succeeds only if the decision for `first_id` names `rerun`, so no write is committed after `cancel` of `first_id`.
    async fn wait_for_rerun(
        &self,
        first_id: QueryId,
        rerun: RunningQuery,
        deadline: &Deadline,
        watcher: &QueryWatcher,
        query_ids: &mut Vec<QueryId>,
    ) -> Result<QueryResult> {
        let rerun_id = rerun.get_query_id();
        let decide_rerun = async {
            let decision = self.decide_rerun(first_id, RerunDecision::Rerun(rerun_id), deadline).await;
            if !matches!(decision, Ok(RerunDecision::Rerun(_))) {
                // If this fails, the query only runs longer.
                let _ = deadline.run_final_step(self.queries.cancel_query(rerun_id)).await;
            }
            decision
        };
        let (decision, outcome) = futures::join!(decide_rerun, rerun.wait_for_result(watcher));
        query_ids.extend(find_pending_query(&outcome));
        match decision? {
            RerunDecision::Rerun(_) => outcome,
            _ => Err(convert_to_cancellation(outcome)),
        }
    }
}

impl PreparedStatement {
    /// Both runs read the same snapshot, and share the timeout and the cost limit. Appends the result of
    /// [`find_pending_query`] for each run of a write to `query_ids`.
    pub(crate) async fn run_stored_query(
        self,
        watcher: &QueryWatcher,
        query_ids: &mut Vec<QueryId>,
    ) -> Result<QueryResult> {
        let mut statement = self.resolve_pivots(watcher).await?;
        let (connection, mut input) = (statement.connection.clone(), statement.input.clone());
        let (is_write, task_counts) = (statement.is_write(), statement.list_task_counts());
        let (uploads, deadline) = (std::mem::take(&mut statement.uploads), statement.deadline.clone());
        // Both are false for the copies of `table optimize` and `table refresh`, whose row counts are known.
        let (is_ordered, is_unordered) =
            (input.options.sql.preserves_row_order, !input.options.preserves_insertion_order);
        let mut outcome = statement.run_query(watcher).await;
        query_ids.extend(find_pending_query(&outcome));
        if let Err(ClientError::Failed { report, failure }) = &outcome
            && failure.is_resource_exhaustion()
            && (is_ordered || is_unordered)
        {
            (input.options.earlier_cost, input.options.plan.measures_sort_input) = (report.get_cost(), true);
            match connection.plan_again(input).await {
                Err(ClientError::PlanningTimeout(_)) => {}
                Err(error) => outcome = Err(error),
                // It has no sort that can get more tasks.
                Ok(statement) if is_unordered && statement.list_task_counts() == task_counts => {}
                Ok(statement) if is_write => {
                    let first_id = report.record.query_id;
                    outcome = match statement.launch_query().await {
                        Ok(rerun) => connection.wait_for_rerun(first_id, rerun, &deadline, watcher, query_ids).await,
                        Err(error) => Err(error),
                    };
                }
                Ok(statement) => outcome = statement.run_query(watcher).await,
            }
            if let Err(ClientError::Failed { failure, .. }) = &mut outcome
                && failure.kind != FailureKind::Cancelled
                && is_ordered
            {
                failure.message += SORT_HINT;
            }
        }
        // A cancellation that `cancel` has confirmed is the statement's outcome.
        if let Some(&query_id) = query_ids.last()
            && is_write
            && outcome.as_ref().is_err_and(|error| !error.is_cancellation())
            && let decision = connection.queries.decide_rerun(query_id, RerunDecision::Failed)
            && let Some(Ok(RerunDecision::Cancelled)) = deadline.run_final_step(decision).await
        {
            outcome = Err(convert_to_cancellation(outcome));
        }
        uploads.delete_objects(&*connection.cloud.store).await;
        outcome
    }
}
