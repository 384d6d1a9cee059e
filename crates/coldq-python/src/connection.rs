//! Runs statements and finds saved results.

use std::collections::HashMap;
use std::thread::ThreadId;
use std::time::Duration;

use coldq_client::{
    DEFAULT_MAX_COST_DOLLARS, DEFAULT_TIMEOUT, HistoryFilter, LocalTable, QueryId, QueryOptions, QueryWatcher, Session,
    StatementOutput,
};
use coldq_encoding::{encode_parameter, get_table_schema};
use datafusion::common::ScalarValue;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::arrow_stream::ArrowStream;
use crate::blocking::BlockingRuntime;
use crate::process_local::ProcessLocal;
use crate::result::SavedResult;
use crate::{convert_error, create_error};

/// The attributes of `coldq.options.Settings`.
#[derive(FromPyObject)]
struct Settings {
    dataset_version: Option<u64>,
    workers: Option<u32>,
    exchange_levels: Option<u32>,
    timeout: Option<f64>,
    max_cost: Option<f64>,
    time_zone: Option<String>,
    timeline: bool,
    has_own_time_zone: bool,
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|timeout| !timeout.is_zero());
    timeout.ok_or_else(|| PyValueError::new_err(format!("timeout={seconds} is not a positive number of seconds")))
}

fn import_parameter(column: &Bound<PyAny>) -> PyResult<ScalarValue> {
    let ArrowStream { schema, batches } = ArrowStream::import_stream(column)?;
    let column = batches.first().and_then(|batch| batch.columns().first());
    let column = column.ok_or_else(|| create_error("a parameter has no value"))?;
    let column = encode_parameter(get_table_schema(&schema).field(0), column).map_err(create_error)?;
    ScalarValue::try_from_array(&column, 0).map_err(convert_error)
}

fn import_table(name: &str, table: &Bound<PyAny>) -> PyResult<LocalTable> {
    let ArrowStream { schema, batches } = ArrowStream::import_stream(table)?;
    Ok(LocalTable::from_batches(name.to_ascii_lowercase(), schema, batches))
}

fn get_caller() -> Option<ThreadId> {
    Some(std::thread::current().id())
}

fn parse_query_id(text: &str) -> PyResult<QueryId> {
    text.parse().map_err(PyValueError::new_err)
}

#[pyclass(frozen)]
pub struct Statement {
    sql: String,
    options: QueryOptions,
}

#[pymethods]
impl Statement {
    /// Each parameter is an Arrow stream of one value, and each table is an Arrow stream.
    #[new]
    fn new(
        sql: String,
        settings: Settings,
        positional_parameters: Vec<Bound<PyAny>>,
        named_parameters: HashMap<String, Bound<PyAny>>,
        tables: HashMap<String, Bound<PyAny>>,
        naive_timestamp_parameters: Vec<String>,
    ) -> PyResult<Self> {
        let max_cost_dollars = settings.max_cost.unwrap_or(DEFAULT_MAX_COST_DOLLARS);
        if !(0.0..f64::INFINITY).contains(&max_cost_dollars) {
            return Err(PyValueError::new_err(format!("max_cost={max_cost_dollars} is not a number of dollars")));
        }
        let mut options = QueryOptions {
            dataset_version: settings.dataset_version,
            timeout: settings.timeout.map_or(Ok(DEFAULT_TIMEOUT), convert_timeout)?,
            max_cost_dollars,
            records_timeline: settings.timeline,
            has_own_time_zone: settings.has_own_time_zone,
            caller: get_caller(),
            ..QueryOptions::default()
        };
        options.plan.worker_count = settings.workers;
        options.plan.exchange_levels = settings.exchange_levels;
        options.sql.time_zone = settings.time_zone.unwrap_or(options.sql.time_zone);
        options.sql.positional_parameters =
            positional_parameters.iter().map(import_parameter).collect::<PyResult<_>>()?;
        options.sql.naive_timestamp_parameters.extend(naive_timestamp_parameters);
        for (name, column) in named_parameters {
            options.sql.named_parameters.insert(name, import_parameter(&column)?);
        }
        for (name, table) in tables {
            if options.local_tables.iter().any(|other| other.name.eq_ignore_ascii_case(&name)) {
                return Err(PyValueError::new_err(format!("tables has the name `{name}` twice, in different cases")));
            }
            options.local_tables.push(import_table(&name, &table)?);
        }
        Ok(Self { sql, options })
    }
}

/// What a statement without rows has done.
#[pyclass(frozen, get_all)]
pub struct Change {
    summary: String,
    dataset_version: Option<u64>,
    row_count: Option<u64>,
}

impl From<&coldq_client::Change> for Change {
    fn from(change: &coldq_client::Change) -> Self {
        Self {
            summary: change.describe_summary(),
            dataset_version: change.dataset_version,
            row_count: change.row_count,
        }
    }
}

/// The text of an `EXPLAIN`, the result of a query that ran, the change of any other statement, and an exception note
/// for each change that the text committed.
type ResultArguments = (Option<String>, Option<SavedResult>, Option<Change>, Vec<String>);

#[pyclass(frozen)]
pub struct Connection {
    session: ProcessLocal<Session>,
    runtime: ProcessLocal<BlockingRuntime>,
}

#[pymethods]
impl Connection {
    /// `variables` replaces the process's environment.
    #[new]
    fn new(variables: HashMap<String, String>) -> PyResult<Self> {
        let client = coldq_client::Connection::from_variables(&|name| variables.get(name).cloned());
        let session =
            Session::new(client.map_err(convert_error)?).with_local_table_precedence().with_open_transactions();
        Ok(Self { session: ProcessLocal::new(session), runtime: ProcessLocal::new(BlockingRuntime::new()?) })
    }

    /// `table` is an Arrow stream whose buffers belong to no Python object, so that dropping them needs no GIL.
    fn register_table(&self, name: &str, table: Bound<PyAny>) -> PyResult<()> {
        self.session.register_table(import_table(name, &table)?);
        Ok(())
    }

    /// Fails if another thread has one.
    fn has_transaction(&self) -> PyResult<bool> {
        self.session.has_transaction(get_caller()).map_err(convert_error)
    }

    fn fail_transaction(&self) {
        self.session.fail_transaction(get_caller());
    }

    fn mark_closed(&self) {
        self.session.mark_closed();
    }

    /// Rolls back the transaction of any thread.
    fn discard_transaction(&self, py: Python) -> PyResult<()> {
        // A forked process may close the connection, but cannot use its runtime.
        if !matches!(self.session.has_transaction(get_caller()), Ok(false)) {
            self.runtime.wait_for(py, async { Ok(self.session.discard_transaction().await) })?;
        }
        Ok(())
    }

    fn run_statement(
        &self,
        py: Python,
        statement: &Statement,
        on_progress: Option<Bound<PyAny>>,
    ) -> PyResult<ResultArguments> {
        let (output, change_notes) = self.runtime.watch_statement(py, on_progress, |watcher| async move {
            self.session.run_text(&statement.sql, &statement.options, &watcher).await
        })?;
        let (text, result, change) = match output {
            StatementOutput::Rows(result) => (None, Some(result), None),
            StatementOutput::Explanation { text, result } => (Some(text), result, None),
            StatementOutput::Change(change) => {
                let summary = Change::from(&change);
                (None, change.result, Some(summary))
            }
        };
        Ok((text, result.map(|result| SavedResult::new(result, &self.runtime)), change, change_notes))
    }

    /// Returns each name with `table`, `view` or `temporary`.
    fn list_tables(
        &self,
        py: Python,
        catalog_name: Option<&str>,
        dataset_version: Option<u64>,
    ) -> PyResult<Vec<(String, &'static str)>> {
        self.runtime.wait_for(py, self.session.list_relations(catalog_name, dataset_version, get_caller()))
    }

    fn submit_query(&self, py: Python, statement: &Statement) -> PyResult<String> {
        let options = QueryOptions { is_detached: true, ..statement.options.clone() };
        let (query_id, _) = self.runtime.watch_statement(py, None, |watcher| async move {
            let prepared = self.session.prepare_text(&statement.sql, &options, &watcher).await?;
            Ok(prepared.launch_query().await?.get_query_id().to_string())
        })?;
        Ok(query_id)
    }

    /// Returns JSON.
    fn estimate_query(&self, py: Python, statement: &Statement) -> PyResult<String> {
        let (estimate, _) = self.runtime.watch_statement(py, None, |watcher| async move {
            let prepared = self.session.prepare_text(&statement.sql, &statement.options, &watcher).await?;
            let estimate = prepared.get_estimate().to_string();
            prepared.discard_statement().await;
            Ok(estimate)
        })?;
        Ok(estimate)
    }

    fn wait_for_result(&self, py: Python, query_id: &str) -> PyResult<(SavedResult, Option<Change>)> {
        let query_id = parse_query_id(query_id)?;
        let result = async {
            self.session.get_connection().open_query(query_id).await?.wait_for_result(&QueryWatcher::default()).await
        };
        let result = self.runtime.wait_for(py, result)?;
        let change = result.get_change().as_ref().map(Change::from);
        Ok((SavedResult::new(result, &self.runtime), change))
    }

    fn cancel_query(&self, py: Python, query_id: &str) -> PyResult<bool> {
        let cancellation = self.session.get_connection().cancel_query(parse_query_id(query_id)?);
        let is_cancelled = async {
            match cancellation.await {
                Err(coldq_client::ClientError::WriteUnknown(_)) => Ok(false),
                outcome => outcome.map(|outcome| {
                    outcome.result.is_err_and(|failure| failure.kind == coldq_client::FailureKind::Cancelled)
                }),
            }
        };
        self.runtime.wait_for(py, is_cancelled)
    }

    fn delete_result(&self, py: Python, query_id: &str) -> PyResult<bool> {
        self.runtime.wait_for(py, self.session.get_connection().delete_result(parse_query_id(query_id)?))
    }

    fn read_history(
        &self,
        py: Python,
        max_query_count: usize,
        user: Option<String>,
        since_unix_ms: u64,
        before_unix_ms: u64,
    ) -> PyResult<ArrowStream> {
        let filter = HistoryFilter { max_query_count, user, start_unix_ms: since_unix_ms..before_unix_ms };
        Ok(self.runtime.wait_for(py, self.session.get_connection().read_history(filter))?.into())
    }
}
