//! Runs statements in the session, and converts their parameters.
//!
//! Invariant: a statement whose call is cancelled or disconnected is interrupted as by Ctrl-C, and never abandoned.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use coldq_client::{ClientError, QueryOptions, QueryWatcher, Session, StatementOutput};
use coldq_encoding::{encode_parameter, get_table_schema};
use datafusion::common::ScalarValue;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::sync::mpsc::unbounded_channel;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::{Code, Status};

use crate::rows::{Rows, describe_columns};

pub type Result<T, E = Status> = std::result::Result<T, E>;

pub fn create_internal_error(error: impl Display) -> Status {
    Status::internal(error.to_string())
}

pub fn convert_error(error: ClientError) -> Status {
    let code = match &error {
        error if error.is_cancellation() => Code::Cancelled,
        ClientError::Planning(_) | ClientError::UnfinishedTransaction => Code::InvalidArgument,
        // Clients repeat `Unavailable`, which could store a write twice.
        _ => Code::Unknown,
    };
    Status::new(code, format!("{:#}", anyhow::Error::from(error)))
}

/// Returns the values of one execution for each row.
pub fn convert_parameters(batch: &RecordBatch) -> anyhow::Result<Vec<Vec<ScalarValue>>> {
    let mut rows = vec![Vec::new(); batch.num_rows()];
    for (field, column) in std::iter::zip(get_table_schema(batch.schema_ref()).fields(), batch.columns()) {
        let column = encode_parameter(field, column)?;
        for (row_index, row) in rows.iter_mut().enumerate() {
            row.push(ScalarValue::try_from_array(&column, row_index)?);
        }
    }
    Ok(rows)
}

pub struct StatementRunner {
    pub session: Session,
    pub options: QueryOptions,
    shutdown: CancellationToken,
    tasks: TaskTracker,
}

impl StatementRunner {
    pub fn new(session: Session, options: QueryOptions) -> Self {
        Self { session, options, shutdown: CancellationToken::new(), tasks: TaskTracker::new() }
    }

    pub async fn cancel_statements(&self) {
        self.shutdown.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn create_watcher(&self) -> QueryWatcher {
        QueryWatcher { interrupt: self.shutdown.child_token(), ..QueryWatcher::default() }
    }

    /// Runs `operation` to its end in a task of its own, even if the returned future is dropped.
    fn spawn_operation<T: Send + 'static>(
        self: &Arc<Self>,
        watcher: QueryWatcher,
        operation: impl AsyncFnOnce(&Self, &QueryWatcher) -> coldq_client::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let (runner, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let task =
            self.tasks.spawn_blocking(move || runtime.block_on(operation(&runner, &watcher)).map_err(convert_error));
        task.map(|output| output.map_err(create_internal_error)?).boxed()
    }

    /// An error names the changes that earlier statements of `sql` have committed.
    fn spawn_statement(
        self: &Arc<Self>,
        mut watcher: QueryWatcher,
        sql: String,
        parameters: Vec<ScalarValue>,
    ) -> BoxFuture<'static, Result<StatementOutput>> {
        let mut options = self.options.clone();
        options.sql.positional_parameters = parameters;
        let (sender, summaries) = std::sync::mpsc::channel();
        watcher.on_change = Some(Box::new(move |change| {
            if change.is_committed() {
                drop(sender.send(change.describe_summary()));
            }
        }));
        let output = self.spawn_operation(watcher, async move |runner, watcher| {
            runner.session.run_text(&sql, &options, watcher).await
        });
        let add_summaries = move |status: Status| {
            let mut message = status.message().to_owned();
            message.extend(summaries.try_iter().map(|summary| format!("; committed before this error: {summary}")));
            Status::new(status.code(), message)
        };
        output.map_err(add_summaries).boxed()
    }

    /// Returns once the text's query is planned, or else once the text has ended.
    pub async fn start_statement(self: &Arc<Self>, sql: String, parameters: Vec<ScalarValue>) -> Result<Rows> {
        let ((sender, mut schemas), mut watcher) = (unbounded_channel(), self.create_watcher());
        watcher.on_plan = Some(Box::new(move |schema| drop(sender.send(describe_columns(schema)))));
        let guard = watcher.interrupt.clone().drop_guard();
        let output = self.spawn_statement(watcher, sql, parameters);
        // The channel closes when the text ends.
        match schemas.recv().await {
            Some(schema) => Ok(Rows::from_running_query(schema, output, guard.disarm())),
            None => Rows::from_ended_statement(output.await?),
        }
    }

    /// Returns the number of rows that the statement wrote.
    pub async fn run_update(self: &Arc<Self>, sql: String, parameters: Vec<ScalarValue>) -> Result<i64> {
        let watcher = self.create_watcher();
        let _guard = watcher.interrupt.clone().drop_guard();
        match self.spawn_statement(watcher, sql, parameters).await? {
            StatementOutput::Change(change) => Ok(change.row_count.unwrap_or(0) as i64),
            _ => Ok(0),
        }
    }

    /// See [`Session::describe_text`].
    pub async fn describe_statement(self: &Arc<Self>, sql: String) -> Result<SchemaRef> {
        let describe_text = async move |runner: &Self, watcher: &QueryWatcher| {
            runner.session.describe_text(&sql, &runner.options, watcher).await
        };
        let watcher = self.create_watcher();
        let _guard = watcher.interrupt.clone().drop_guard();
        Ok(describe_columns(&*self.spawn_operation(watcher, describe_text).await?))
    }
}
