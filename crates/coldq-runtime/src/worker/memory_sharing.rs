//! Keeps a stolen task from failing a query for lack of the memory or disk that another attempt holds.
//!
//! A consumer runs a late producer while its own operators keep their reservations. Once either exhausts what they
//! share, the invocation abandons its running attempts, and computes one at a time, each after its inputs are committed.
//! If they have exhausted the memory of the whole process, the invocation fails, and its replacement starts afresh.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coldq_aws::{CloudError, CloudErrorKind};
use coldq_protocol::{AttemptKind, TaskError};
use futures::channel::mpsc::unbounded;
use futures::future::try_join_all;
use tokio_util::sync::CancellationToken;

use super::attempt::AttemptOutput;
use super::context::{Worker, WorkerEnd};
use crate::plan::TaskId;

/// A later generation whose executor halts fails the query, because the stolen task probably fits in no worker.
pub const MAX_REPLACED_GENERATION: u32 = 1;

#[derive(Default)]
pub struct MemorySharing {
    has_stolen_task: AtomicBool,
    /// Whether the invocation has run tasks or pieces that other workers were planned for, without committing them.
    has_speculative_attempt: AtomicBool,
    /// Cancelled when attempts may no longer overlap.
    sharing: CancellationToken,
    /// Held by the only attempt that computes after that.
    exclusive_lock: tokio::sync::Mutex<()>,
}

impl MemorySharing {
    pub fn record_speculative_attempt(&self) {
        self.has_speculative_attempt.store(true, Ordering::Relaxed);
    }
}

impl Worker {
    pub async fn compute_task_within_memory(
        self: &Arc<Self>,
        task: TaskId,
        kind: AttemptKind,
    ) -> Result<AttemptOutput, TaskError> {
        let MemorySharing { has_stolen_task, has_speculative_attempt, sharing, exclusive_lock } = &self.memory_sharing;
        has_stolen_task.fetch_or(kind == AttemptKind::Stolen, Ordering::Relaxed);
        let has_shared_memory = || {
            has_stolen_task.load(Ordering::Relaxed)
                || (has_speculative_attempt.load(Ordering::Relaxed) && self.executor.is_halted())
        };
        tokio::select! {
            biased;
            () = sharing.cancelled() => {}
            result = self.compute_whole_task(task, kind) => match result {
                Err(error @ TaskError::ResourcesExhausted(_)) if has_shared_memory() => {
                    if self.executor.is_halted() {
                        if self.generation > MAX_REPLACED_GENERATION {
                            return Err(error);
                        }
                        let error = CloudError::new(CloudErrorKind::Transient, error.to_string());
                        match self.terminate_worker(WorkerEnd::Disconnected(error)).await {}
                    }
                    tracing::warn!(?task, %error, "attempts no longer overlap");
                    sharing.cancel();
                }
                result => return result,
            },
        }
        let sources = self.query.plan.list_inputs(task);
        try_join_all(sources.iter().map(|source| self.watch_commits(source, None, unbounded().0))).await?;
        let _exclusive_guard = exclusive_lock.lock().await;
        self.compute_whole_task(task, kind).await
    }
}
