//! Changes a phase that was launched as one wave to waves, after the launcher has refused some of its workers.
//!
//! The supervisor that gets the refusals creates the phase's `throttled` key. A worker that finds it finishes the task
//! that it can compute, and then exits unless it is a parent. So no consumer holds a slot for which a producer waits.

use std::future::pending;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::WorkerState;
use crate::plan::{Phase, Role, TaskId};
use crate::worker::context::{Worker, WorkerEnd};

/// The least interval between polls of the key. It grows with the age of the phase.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// A slow worker exits if its replacement has not started at two checks in a row.
const REPLACEMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Worker {
    /// Polls until `phase` has waves. A worker that computes need not know, unless it is a parent and its peers may be
    /// about to free their slots.
    pub async fn watch_throttling(&self, phase: &Phase) {
        let is_optional = phase.is_optional_worker(self.index);
        let get_age = || self.query.platform.get_time_since(phase.scheduled_unix_ms);
        let poll_signal = async {
            while phase.may_change_to_waves() {
                sleep(MIN_POLL_INTERVAL).await;
                let is_computing = self.execution_time.is_running() && !self.wait_time.is_running();
                if !(is_computing && (is_optional || get_age() < START_TIMEOUT)) {
                    self.read_throttling_signal(phase).await;
                    sleep(if is_optional { get_age() } else { get_age() / 2 }).await;
                }
            }
        };
        phase.waves.throttled.run_until_cancelled(poll_signal).await;
    }

    pub async fn read_throttling_signal(&self, phase: &Phase) {
        let location = self.query.plan.locate_throttling_signal(phase);
        if phase.may_change_to_waves()
            && let Ok(Some(signal)) = self.query.platform.find_object(&location, None).await
        {
            self.query.is_launch_throttled.store(true, Ordering::Relaxed);
            phase.waves.record_refusal(signal.body[..].try_into().map_or(u32::MAX, u32::from_le_bytes));
        }
    }

    /// Returns if this worker is slow, and may hold the slot for which its own replacement waits.
    pub async fn wait_until_blocking_replacement(&self) -> WorkerEnd {
        let (query, mut pending_generation) = (&self.query, None);
        loop {
            sleep(REPLACEMENT_CHECK_INTERVAL).await;
            if query.progress.lock().is_fast != Some(false)
                || !query.is_launch_throttled.load(Ordering::Relaxed)
                || !query.plan.phases.get_last_phase().has_waves()
            {
                continue;
            }
            let heartbeats = query.list_worker_heartbeats(self.index).await.unwrap_or_default();
            let successors = Vec::from_iter(heartbeats.iter().filter(|other| other.generation > self.generation));
            let is_pending = successors.iter().all(|successor| successor.state == WorkerState::Claimed);
            let generation = successors.iter().map(|successor| successor.generation).max().filter(|_| is_pending);
            if let (Some(_), Some(generation)) = (std::mem::replace(&mut pending_generation, generation), generation) {
                // The caller of the pending generation may exit, so an `Event` continues the query too.
                let deadline = Instant::now() + REPLACEMENT_CHECK_INTERVAL;
                if query.enqueue_worker(self.index, generation + 1, Role::Worker, None, deadline).await.is_ok() {
                    self.mark_superseded();
                    return WorkerEnd::WorkDone;
                }
            }
        }
    }

    /// Returns if `phase` changes to waves while `task` still waits for a producer.
    pub async fn wait_until_requeued(&self, phase: &Phase, task: TaskId) {
        phase.waves.throttled.cancelled().await;
        if task != phase.get_last_task() && matches!(self.find_ready_time(task).await, Ok(Some(_))) {
            pending().await
        }
    }

    /// Returns true if a worker that was invoked before `phase` changed to waves runs, or may be about to.
    pub(super) async fn is_planned_worker_running(&self, phase: &Phase, worker_index: u32) -> bool {
        let query = &self.query;
        let start_delay = query.platform.get_time_since(query.plan.get_invocation_unix_ms(worker_index));
        if start_delay < START_TIMEOUT.max(self.start_delay * 2) && !phase.waves.follows_refusal(worker_index) {
            return true;
        }
        let heartbeats = query.list_worker_heartbeats(worker_index).await.unwrap_or_default();
        heartbeats.iter().any(|heartbeat| query.find_recent_progress(heartbeat).is_some())
    }
}
