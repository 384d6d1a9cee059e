//! Changes a phase that was launched as one wave to waves, after the launcher has refused some of its workers.
//!
//! The supervisor that gets the refusals creates the phase's `throttled` key. A worker that finds it finishes the task
//! that it can compute, and then exits unless it is a parent. So no consumer holds a slot for which a producer waits.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::failure_detector::START_TIMEOUT;
use crate::heartbeat::WorkerState;
use crate::plan::{Phase, Role, TaskId};
use crate::worker::context::{Worker, WorkerEnd};
use crate::worker::steal_schedule::{HEARTBEAT_CHECK_DELAY, StealState};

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

    /// Runs the planned tasks that this worker, which is no parent, has left to the parents of `phase`, unless they do. A
    /// parent leaves the first to it while it has a heartbeat, and a consumer that does not know of the waves leaves all.
    pub async fn back_up_requeued_tasks(self: &Arc<Self>, phase: &Phase) {
        let tasks = phase.list_tasks(self.index).filter(|&task| task != phase.get_last_task());
        for (index, task) in Vec::from_iter(tasks).into_iter().enumerate() {
            let mut state = StealState::default();
            while self.commits.get_commit_size(task).is_none() {
                sleep(HEARTBEAT_CHECK_DELAY).await;
                let steal_if_unowned = async {
                    let is_due = !self.probe_committer(task).await && state.is_due();
                    if is_due && (index == 0 || self.is_owner_lost(task).await?) {
                        self.steal_task(task, &mut state).await?;
                    }
                    Ok(())
                };
                self.terminate_on_error(steal_if_unowned.await).await;
            }
        }
    }

    /// Returns true if this worker, whose tasks of `phase` have ended, has tasks in the next phase or must wait for it.
    pub async fn is_needed_after(&self, phase: &Phase) -> bool {
        if self.is_resident(phase) || !phase.is_inheritable(self.index) {
            return self.is_resident(phase);
        }
        // A decision that was taken without knowledge of the waves relies on the worker.
        let (phases, decision) = (&self.query.plan.phases, phase.get_last_task());
        if phases.find_next_phase(decision).is_none() {
            self.query.read_decision(decision).await.ok();
        }
        phases.find_next_phase(decision).is_some_and(|next_phase| next_phase.find_slot(self.index).is_some())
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
