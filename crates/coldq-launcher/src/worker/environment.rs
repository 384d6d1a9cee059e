//! Execution environments, and the pool of idle ones.
//!
//! As on Lambda, an idle environment's process is frozen, and its temporary directory outlives a crash.

use std::path::PathBuf;
use std::time::Duration;

use coldq_profile::AccessKey;
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::process::WorkerProcess;
use super::runtime_api::RuntimeServer;

pub(super) struct Environment {
    pub function_index: usize,
    pub key: AccessKey,
    pub directory: PathBuf,
    /// `None` before the first invocation, and after a process has ended.
    pub runtime: Option<Runtime>,
}

/// A worker process, and the server from which it gets its events.
pub(super) struct Runtime {
    pub process: WorkerProcess,
    /// Stays open until the process is dead, so that the worker never sees a connection error.
    pub server: RuntimeServer,
    pub store_endpoint: String,
}

impl Environment {
    fn send_signal(&self, signal: Signal) {
        self.runtime.iter().for_each(|runtime| runtime.process.send_signal(signal));
    }

    pub async fn destroy_environment(self) {
        if let Some(runtime) = self.runtime {
            runtime.process.kill_and_reap().await;
        }
        if let Err(error) = tokio::fs::remove_dir_all(&self.directory).await {
            tracing::warn!(%error, "cannot remove `{}`", self.directory.display());
        }
    }
}

/// Each environment with its expiry time, the most recently used last.
#[derive(Default)]
pub(super) struct IdleEnvironments(Mutex<Vec<(Environment, Instant)>>);

impl IdleEnvironments {
    pub fn take_environment(&self, function_index: usize) -> Option<Environment> {
        let mut entries = self.0.lock();
        let index = entries.iter().rposition(|(environment, _)| environment.function_index == function_index)?;
        let (environment, _) = entries.remove(index);
        environment.send_signal(Signal::SIGCONT);
        Some(environment)
    }

    /// Returns after `idle_timeout`, and destroys the environments that have expired by then.
    pub async fn keep_environment(&self, environment: Environment, idle_timeout: Duration) {
        let expiry_time = Instant::now() + idle_timeout;
        environment.send_signal(Signal::SIGSTOP);
        self.0.lock().push((environment, expiry_time));
        sleep_until(expiry_time).await;
        let expired_entries: Vec<_> = self.0.lock().extract_if(.., |(_, time)| *time <= expiry_time).collect();
        for (environment, _) in expired_entries {
            environment.destroy_environment().await;
        }
    }
}
