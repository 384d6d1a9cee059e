//! Errors of the client side, and their classification on the worker side.

use std::time::Duration;

use coldq_aws::{CloudError, CloudErrorKind, ObjectLocation};
use coldq_encoding::ExchangeError;
use coldq_protocol::{FailureKind, FormatError, QueryFailure, QueryId, TaskError};

use crate::client::MAX_TIMEOUT;

#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    #[error(transparent)]
    Cloud(#[from] CloudError),

    /// The query's outcome is a failure.
    #[error(transparent)]
    Failed(#[from] QueryFailure),

    #[error("the outcome of query {query_id} is unknown, because the store did not answer: {cause}")]
    OutcomeUnknown { query_id: QueryId, cause: CloudError },

    /// No outcome is stored after the deadline, and a policy denies this client the commit of the timeout.
    #[error("{0}; these credentials may not store that outcome, so it is final only after a `coldq gc` that may")]
    TimeoutNotStored(QueryFailure),

    #[error("timeout={0:?} exceeds the limit of {MAX_TIMEOUT:?}, after which scratch objects expire")]
    TimeoutTooLong(Duration),

    #[error("query {0} does not exist")]
    UnknownQuery(QueryId),

    #[error("cannot read {location}: {cause}")]
    Unreadable { location: ObjectLocation, cause: String },

    #[error("invalid stage graph: {0}")]
    InvalidGraph(String),

    #[error("invalid invocation payload: {0}")]
    InvalidPayload(String),
}

impl RuntimeError {
    pub(crate) fn from_unreadable(location: &ObjectLocation, cause: impl ToString) -> Self {
        Self::Unreadable { location: location.clone(), cause: cause.to_string() }
    }
}

impl From<FormatError> for RuntimeError {
    fn from(error: FormatError) -> Self {
        Self::InvalidPayload(error.to_string())
    }
}

pub(crate) fn classify_cloud_error(error: CloudError) -> TaskError {
    match error.kind {
        CloudErrorKind::Rejected => TaskError::Deterministic(error.message),
        _ => TaskError::Transient(error.message),
    }
}

pub(crate) fn classify_exchange_error(error: ExchangeError) -> TaskError {
    if error.is_corruption() {
        TaskError::Transient(error.to_string())
    } else {
        TaskError::Deterministic(error.to_string())
    }
}

pub(crate) fn convert_to_failure(error: impl ToString) -> QueryFailure {
    QueryFailure::new(FailureKind::Error, error.to_string())
}
