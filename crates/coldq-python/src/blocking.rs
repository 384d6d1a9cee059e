//! Waits for a future without holding the GIL, and keeps Python's signal handlers running.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldq_client::{QueryWatcher, describe_progress};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::runtime::Runtime;

use crate::{convert_error, create_error};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct BlockingRuntime {
    runtime: Arc<Runtime>,
    process_id: u32,
}

impl BlockingRuntime {
    pub fn new() -> PyResult<Self> {
        let runtime = Arc::new(tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?);
        Ok(Self { runtime, process_id: std::process::id() })
    }

    /// Calls `check` at intervals with the GIL held, and drops `future` if it fails.
    fn wait_with_checks<T: Send>(
        &self,
        py: Python,
        future: impl Future<Output = T> + Send,
        mut check: impl FnMut() -> PyResult<()>,
    ) -> PyResult<T> {
        if std::process::id() != self.process_id {
            return Err(create_error("a connection cannot be used after a fork: call connect() in this process"));
        }
        let mut future = pin!(future);
        loop {
            let wait_once = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match py.detach(|| self.runtime.block_on(wait_once)) {
                Ok(value) => return Ok(value),
                Err(_) => check()?,
            }
        }
    }

    /// An exception from a signal handler, such as KeyboardInterrupt, drops `future`.
    pub fn wait_for<T: Send>(
        &self,
        py: Python,
        future: impl Future<Output = coldq_client::Result<T>> + Send,
    ) -> PyResult<T> {
        self.wait_with_checks(py, future, || py.check_signals())?.map_err(convert_error)
    }

    /// Runs a statement. An exception from a signal handler or from `on_progress` cancels it, and is raised once the
    /// outcome is stored. A second exception is raised at once. Any exception has a note for each committed change.
    pub fn watch_statement<T: Send, F: Future<Output = coldq_client::Result<T>> + Send>(
        &self,
        py: Python,
        on_progress: Option<Bound<PyAny>>,
        start_statement: impl FnOnce(QueryWatcher) -> F,
    ) -> PyResult<(T, Vec<String>)> {
        let latest_progress = Arc::new(Mutex::new(None));
        let mut watcher = QueryWatcher::default();
        if on_progress.is_some() {
            let latest_progress = latest_progress.clone();
            watcher.on_progress = Some(Box::new(move |progress| *latest_progress.lock() = Some(progress.clone())));
        }
        let notes = Arc::new(Mutex::new(Vec::new()));
        let change_notes = notes.clone();
        watcher.on_change = Some(Box::new(move |change| {
            if change.is_committed() {
                change_notes.lock().push(format!("committed before this exception: {}", change.describe_summary()));
            }
        }));
        let interrupt = watcher.interrupt.clone();
        let mut first_exception = None;
        let result = self.wait_with_checks(py, start_statement(watcher), || {
            let mut status = py.check_signals();
            let progress = latest_progress.lock().take().filter(|_| status.is_ok() && first_exception.is_none());
            if let (Some(on_progress), Some(progress)) = (&on_progress, progress) {
                let stages =
                    progress.stages.iter().map(|stage| (&stage.label, stage.committed_count, stage.task_count));
                let arguments = (
                    describe_progress(&progress),
                    stages.collect::<Vec<_>>(),
                    progress.running_worker_count,
                    progress.usage.bytes_read,
                    progress.usage.compute_cost_dollars(),
                );
                status = on_progress.call1(arguments).map(drop);
            }
            if first_exception.is_none() && status.is_err() {
                first_exception = std::mem::replace(&mut status, Ok(())).err();
                interrupt.cancel();
            }
            status
        });
        let mut notes = std::mem::take(&mut *notes.lock());
        let exception = match (result, first_exception.or_else(|| py.check_signals().err())) {
            (Ok(Ok(output)), None) => return Ok((output, notes)),
            (Ok(Err(error)), None) => convert_error(error),
            (Ok(result), Some(exception)) => {
                notes.extend(result.err().filter(|error| !error.is_cancellation()).map(|error| error.to_string()));
                exception
            }
            (Err(exception), _) => {
                notes.extend(interrupt.is_cancelled().then(|| "the outcome of the statement is unknown".to_owned()));
                exception
            }
        };
        for note in notes {
            exception.add_note(py, note)?;
        }
        Err(exception)
    }
}
