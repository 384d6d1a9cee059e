//! A client's handle on one query.

use coldq_protocol::{FailureKind, Outcome, QueryFailure, QueryRecord};

use super::QueryProgress;
use super::supervision::SupervisedQuery;
use crate::RuntimeError;

/// Dropping the handle does not stop the query.
pub struct QueryHandle {
    pub(super) record: QueryRecord,
    pub(super) state: HandleState,
}

pub(super) enum HandleState {
    Running(Box<SupervisedQuery>),
    Ended(Box<Outcome>),
}

pub(crate) fn create_cancellation() -> QueryFailure {
    QueryFailure::new(FailureKind::Cancelled, "the query was cancelled")
}

impl QueryHandle {
    pub fn get_record(&self) -> &QueryRecord {
        &self.record
    }

    /// Returns the stored outcome by the query's deadline, or an error that says that it is unknown.
    pub async fn wait_for_outcome(&self) -> Result<Outcome, RuntimeError> {
        match &self.state {
            HandleState::Running(query) => query.wait_for_outcome().await,
            HandleState::Ended(outcome) => Ok(*outcome.clone()),
        }
    }

    /// See [`super::QueryClient::cancel_query`].
    pub async fn cancel_query(&self) -> Result<Outcome, RuntimeError> {
        match &self.state {
            HandleState::Running(query) => query.commit_failure(create_cancellation()).await,
            HandleState::Ended(outcome) => Ok(*outcome.clone()),
        }
    }

    pub async fn read_progress(&self) -> Result<QueryProgress, RuntimeError> {
        match &self.state {
            HandleState::Running(query) => query.read_progress().await,
            HandleState::Ended(_) => Ok(QueryProgress::default()),
        }
    }
}
