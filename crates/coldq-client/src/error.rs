//! Why a statement gave no result.

use std::time::Duration;

use coldq_aws::{CloudError, ConfigError, ObjectLocation};
use coldq_catalog::CatalogError;
use coldq_functions::types::format_type;
use coldq_protocol::{FailureKind, QueryFailure, QueryId};
use coldq_runtime::RuntimeError;
use datafusion::error::DataFusionError;

use crate::QueryReport;
use crate::units::format_dollars;

const COST_LIMIT_HINT: &str = "raise the limit with --max-cost (in Python: max_cost)";

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Config(#[from] ConfigError),

    #[error(transparent)]
    Cloud(#[from] CloudError),

    #[error("{}", format_catalog_error(.0))]
    Catalog(CatalogError),

    #[error(transparent)]
    Runtime(#[from] RuntimeError),

    /// Nothing was launched.
    #[error("{0}")]
    Planning(String),

    /// A defect of coldq or of a library, and not of the statement.
    #[error("internal error: {0}")]
    Internal(String),

    #[error("planning did not finish within the timeout of {0:?}")]
    PlanningTimeout(Duration),

    #[error("interrupted before any worker was launched")]
    PlanningInterrupted,

    #[error("the query was refused, because its estimate ({estimate}) exceeds the limit of {}; {COST_LIMIT_HINT}",
        format_dollars(*limit_dollars))]
    CostLimit { estimate: String, limit_dollars: f64 },

    #[error("table `{0}` was changed by another statement meanwhile, so nothing was committed")]
    TableChanged(String),

    #[error(
        "{0} was changed by another client after a temporary table or variable of this text had read it, so this \
         statement removed no row; compute that again with the statement"
    )]
    DefinitionConflict(String),

    /// `number` is the last version that the refresh has committed.
    #[error(
        "the refresh of view `{name}` has committed dataset version {number}, and then stopped: {}",
        format_step_error(cause)
    )]
    UnfinishedRefresh { name: String, number: u64, cause: Box<Self> },

    #[error("the input ends inside a transaction, which stores nothing; end it with COMMIT in the same text or script")]
    UnfinishedTransaction,

    #[error("the transaction was rolled back after an error or interruption in it, so nothing was committed")]
    FailedTransaction,

    #[error("the transaction was rolled back")]
    RolledBack,

    #[error("another thread has an open transaction on this connection; give each thread its own connection")]
    ForeignTransaction,

    #[error("cannot copy to `{url}`: {cause}")]
    CopyFailed { url: ObjectLocation, cause: String },

    #[error("the outcome of the copy to `{url}` is unknown: {cause}")]
    CopyUnknown { url: ObjectLocation, cause: String },

    /// What [`coldq_protocol::WriteOutcome::Unknown`] says.
    #[error("{0}")]
    WriteUnknown(String),

    #[error("cannot use `{name}` as a table: {cause}")]
    InvalidTable { name: String, cause: String },

    #[error("query {0} recorded no timeline: run it with --timeline (in Python: timeline=True) or EXPLAIN ANALYZE")]
    MissingTimeline(QueryId),

    /// The stored outcome is a failure or a cancellation.
    #[error("query {}: {failure}{}", report.record.query_id, get_failure_hint(failure))]
    Failed { report: Box<QueryReport>, failure: QueryFailure },
}

fn get_failure_hint(failure: &QueryFailure) -> String {
    if failure.kind == FailureKind::CostLimit { format!("; {COST_LIMIT_HINT}") } else { String::new() }
}

/// Leaves out the claim that the statement has changed nothing, which holds only for its last step.
fn format_step_error(error: &ClientError) -> String {
    match error {
        ClientError::Catalog(CatalogError::Interrupted) | ClientError::PlanningInterrupted => {
            "it was interrupted".into()
        }
        ClientError::Catalog(CatalogError::TimedOut(timeout)) => {
            format!("it did not finish within its timeout of {timeout:?}")
        }
        _ => error.to_string(),
    }
}

impl ClientError {
    pub fn is_over_cost_limit(&self) -> bool {
        self.get_failure_kind() == FailureKind::CostLimit
    }

    /// Returns the message without the advice to raise `--max-cost`.
    pub fn format_without_cost_hint(&self) -> String {
        self.to_string().replace(&format!("; {COST_LIMIT_HINT}"), "")
    }

    pub fn is_cancellation(&self) -> bool {
        self.get_failure_kind() == FailureKind::Cancelled
    }

    pub(crate) fn get_failure_kind(&self) -> FailureKind {
        match self {
            Self::Failed { failure, .. }
            | Self::Runtime(RuntimeError::Failed(failure) | RuntimeError::TimeoutNotStored(failure)) => failure.kind,
            Self::UnfinishedRefresh { cause, .. } => cause.get_failure_kind(),
            Self::CostLimit { .. } => FailureKind::CostLimit,
            Self::RolledBack | Self::PlanningInterrupted | Self::Catalog(CatalogError::Interrupted) => {
                FailureKind::Cancelled
            }
            Self::PlanningTimeout(_) | Self::Catalog(CatalogError::TimedOut(_)) => FailureKind::Timeout,
            _ => FailureKind::Error,
        }
    }

    /// Returns true if the statement may have succeeded.
    pub(crate) fn is_outcome_unknown(&self) -> bool {
        matches!(
            self,
            Self::CopyUnknown { .. }
                | Self::WriteUnknown(_)
                | Self::Catalog(CatalogError::CommitUnknown { .. })
                | Self::Runtime(RuntimeError::OutcomeUnknown { .. })
        )
    }
}

impl From<DataFusionError> for ClientError {
    fn from(error: DataFusionError) -> Self {
        Self::Planning(match error.find_root() {
            DataFusionError::Internal(message) => return Self::Internal(message.clone()),
            DataFusionError::SQL(cause, _) => cause.to_string(),
            DataFusionError::NotImplemented(message) => format!("not supported: {message}"),
            DataFusionError::Plan(_) | DataFusionError::Execution(_) | DataFusionError::External(_) => {
                let message = error.find_root().message();
                message.split(DataFusionError::BACK_TRACE_SEP).next().unwrap_or_default().to_owned()
            }
            root => root.strip_backtrace(),
        })
    }
}

pub type Result<T> = std::result::Result<T, ClientError>;

impl From<CatalogError> for ClientError {
    fn from(error: CatalogError) -> Self {
        Self::Catalog(error)
    }
}

fn format_catalog_error(error: &CatalogError) -> String {
    match error {
        CatalogError::SchemaConflict(conflict) => conflict.format_message(format_type),
        _ => error.to_string(),
    }
}
