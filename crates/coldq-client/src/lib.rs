//! Plans queries, submits them to workers and reads their results. The command line and the Python package share it.
//!
//! The client runs no data operator. [`Connection::prepare_statement`] pins a dataset version and plans;
//! [`PreparedStatement::launch_query`] starts the workers; [`RunningQuery::wait_for_result`] returns the stored outcome.

mod attached_catalogs;
mod change;
mod commit_verification;
mod connection;
mod error;
mod explain;
mod extra_tables;
mod footer_tables;
mod history;
mod materialized_views;
mod planning_thread;
mod query;
mod query_context;
mod report;
mod session;
mod statement;
mod stored_order;
mod timeline;
mod units;
mod version_expiry;
mod write;

pub use change::Change;
pub use coldq_protocol::{FailureKind, QueryId};
pub use coldq_runtime::{HistoryFilter, QueryProgress, ResultStream};
pub use coldq_sql::{format_materialized_view, is_complete_sql, quote_name, split_statements, trim_leading_comments};
pub use connection::Connection;
pub use error::{ClientError, Result};
pub use explain::describe_progress;
pub use extra_tables::{LocalTable, MAX_LOCAL_COLUMN_COUNT, MAX_LOCAL_TABLE_BYTES};
pub use query::{QueryResult, QueryWatcher, RunningQuery};
pub use report::{QueryCost, QueryReport};
pub use session::Session;
pub use session::description::count_parameters;
pub use statement::{DEFAULT_MAX_COST_DOLLARS, DEFAULT_TIMEOUT, PreparedStatement, QueryOptions, StatementOutput};
pub use units::{format_bytes, format_count};
pub use version_expiry::ExpiryReport;
pub use write::{OptimizeStep, TableOptimizer, ViewRefresher, WrittenStep, order_materialized_views};
