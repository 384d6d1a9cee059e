//! Both ends of an invocation that runs one task for its parent.
//!
//! Its response reports a crash and its usage. Until then its parent records its duration, and its own heartbeat shows a
//! pause, a stall and its requests. A short call writes none, and the interval is long while later tasks hide a delay.
//! The parent deletes the heartbeat once it has the response, so no listing grows with the number of tasks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldq_aws::{CloudError, ObjectLocation};
use coldq_protocol::{Usage, decode_record};
use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::MIN_LEASE_INTERVAL;
use crate::failure_detector::{START_TIMEOUT, compute_congestion_margin};
use crate::heartbeat::{
    HeartbeatBody, Lease, MAX_RENEWAL_INTERVAL, ORPHAN_INTERVAL, WorkerProgress, WorkerState, encode_heartbeat,
};
use crate::plan::{Reply, Role, TaskCall, TaskId};
use crate::scratch::delete_locations;
use crate::usage_ledger::create_usage;
use crate::worker::activity::ActivityMonitor;
use crate::worker::attempt::TaskMode;
use crate::worker::context::{Worker, WorkerEnd};
use crate::worker::forecast::Estimate;
use crate::worker::registration::{COST_CHECK_INTERVAL, RecordedUsage};

const REFUSAL_DELAY: Duration = Duration::from_millis(50);
/// The median invocation starts after this.
const START_DELAY: Duration = Duration::from_millis(290);
/// For the renewal's PUT.
const LEASE_MARGIN: Duration = Duration::from_millis(700);
/// An invocation is contended if it has waited this many times as long for a core as it has used one. With 6, a scan on
/// machines whose network uses most of their only core cost 28% less, and took 5% longer.
const MAX_RUN_QUEUE_RATIO: f64 = 16.0;

/// The calls of one parent.
#[derive(Default)]
pub struct TaskCalls {
    /// By call ID.
    open_calls: Mutex<BTreeMap<u64, Instant>>,
    closed_usage: Mutex<Usage>,
    /// Until then, tasks are predicted to wait for the slot of this invocation.
    pub(super) queue_end_time: Mutex<Option<Instant>>,
}

fn estimate_call_usage(called_at: Instant) -> Usage {
    Usage {
        worker_seconds: called_at.elapsed().saturating_sub(START_DELAY).as_secs_f64(),
        invocation_count: 1,
        ..Usage::default()
    }
}

impl TaskCalls {
    /// Includes those that are starting, since a census extrapolates the count for several times their start.
    pub fn count_open_calls(&self) -> u32 {
        self.open_calls.lock().values().filter(|called_at| called_at.elapsed() > REFUSAL_DELAY).count() as u32
    }

    pub fn estimate_usage(&self) -> Usage {
        let add_call = |usage: Usage, &called_at: &Instant| usage.add_scaled(&estimate_call_usage(called_at), 1.0);
        self.open_calls.lock().values().fold(*self.closed_usage.lock(), add_call)
    }
}

/// Closes a call when it returns or is abandoned.
struct CallGuard<'a> {
    calls: &'a TaskCalls,
    call_id: u64,
    reported_usage: Option<Usage>,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let estimate = self.calls.open_calls.lock().remove(&self.call_id).map(estimate_call_usage);
        let mut closed_usage = self.calls.closed_usage.lock();
        *closed_usage = closed_usage.add_scaled(&self.reported_usage.or(estimate).unwrap_or_default(), 1.0);
    }
}

impl Worker {
    /// Returns true if a helper would take a slot from a task that has yet to start. Other queries' tasks have no
    /// precedence over the helpers of a worker that `is_slow`, which holds its own slot many times too long.
    pub fn is_task_queued_behind(&self, is_slow: bool) -> bool {
        self.task_calls.queue_end_time.lock().is_some_and(|end_time| Instant::now() < end_time)
            || matches!(self.role, Role::Task(call) if call.is_account_full && !is_slow)
    }

    /// Ends a slow invocation that gets no helpers, if its parent's repetition would end sooner. That needs no further slot
    /// and no permit. `repetition_duration` replaces the parent's estimate, which includes the waits for producers.
    pub async fn abandon_slow_task(&self, task: TaskId, estimate: &Estimate, repetition_duration: Option<Duration>) {
        let remaining_time = Duration::from_secs_f64(estimate.remaining_seconds);
        if let Role::Task(call) = self.role
            && call.task == task
            && estimate.is_slow
            && let Some(max_duration) = call.max_slow_duration
            && remaining_time > repetition_duration.map_or(max_duration, |duration| duration * 2)
        {
            match self.terminate_worker(WorkerEnd::WorkDone).await {}
        }
    }

    /// Returns a default reply if the invocation has crashed.
    pub(super) async fn call_task(&self, call: TaskCall, refusal_count: u32) -> Result<Reply, CloudError> {
        self.task_calls.open_calls.lock().insert(call.call_id, Instant::now());
        let mut guard = CallGuard { calls: &self.task_calls, call_id: call.call_id, reported_usage: None };
        let result = self.query.invoke_worker(self.index, self.generation, Role::Task(call), refusal_count).await;
        let output = result.inspect_err(|_| guard.reported_usage = Some(Usage::default()))?;
        let reply = decode_record::<Reply>(&output.payload).ok().filter(|_| !output.is_function_error);
        guard.reported_usage = reply.as_ref().map(|reply| reply.usage);
        if reply.as_ref().is_some_and(|reply| reply.has_heartbeat) {
            let (platform, location) = (self.query.platform.clone(), self.locate_task_heartbeat(call));
            self.scope.spawn_detached(async move { _ = delete_locations(&platform, vec![location]).await });
        }
        Ok(reply.unwrap_or_default())
    }

    fn locate_task_heartbeat(&self, call: TaskCall) -> ObjectLocation {
        self.query.plan.locate_task_heartbeat(call.call_id as u32, self.index, self.generation)
    }

    /// Returns once the lease of a call that has just been made has expired, or its heartbeat reports a stall.
    pub(super) async fn wait_for_silence(&self, call: TaskCall) {
        let (platform, location) = (&self.query.platform, self.locate_task_heartbeat(call));
        let mut renewed_unix_ms = platform.get_unix_ms() + (START_TIMEOUT + self.start_delay).as_millis() as u64;
        let get_time_until_expiry = |renewed_unix_ms: u64| {
            let duration = call.lease_interval + LEASE_MARGIN + compute_congestion_margin(platform);
            platform.get_time_until(renewed_unix_ms + duration.as_millis() as u64)
        };
        loop {
            sleep(get_time_until_expiry(renewed_unix_ms)).await;
            let written_unix_ms = match self.query.read_heartbeat_at(&location).await {
                Ok(Some((WorkerState::Running(progress), _))) if progress.is_stalled => return,
                Ok(Some((_, body))) => body.written_unix_ms,
                _ => 0,
            };
            renewed_unix_ms = renewed_unix_ms.max(written_unix_ms.min(platform.get_unix_ms()));
            if get_time_until_expiry(renewed_unix_ms).is_zero() {
                return;
            }
        }
    }

    pub async fn run_task_call(self: &std::sync::Arc<Self>, call: TaskCall) -> WorkerEnd {
        // The payload does not show whether the phase has changed to waves.
        self.query.plan.get_phase(call.task.stage_index).waves.record_refusal(u32::MAX);
        let initial_queue_time = (self.query.platform.run_queue_meter)();
        *self.task_calls.queue_end_time.lock() = Some(Instant::now() + call.queue_duration);
        let is_orphaned = AtomicBool::new(false);
        let watch_parent = async {
            self.wait_for_successor(MIN_LEASE_INTERVAL).await;
            is_orphaned.store(true, Ordering::Relaxed);
        };
        tokio::select! {
            biased;
            () = self.run_task(call.task, TaskMode::Own) => {}
            (never, ()) = join(self.write_task_heartbeats(call, &is_orphaned), watch_parent) => match never {},
        }
        let queue_time = (self.query.platform.run_queue_meter)().saturating_sub(initial_queue_time);
        let is_contended = queue_time.as_secs_f64() > self.measure_usage().cpu_seconds * MAX_RUN_QUEUE_RATIO;
        WorkerEnd::TaskCommitted { is_contended: is_contended && queue_time > self.start_delay }
    }

    async fn write_task_heartbeats(&self, call: TaskCall, is_orphaned: &AtomicBool) -> Infallible {
        let (location, mut interval) =
            (self.locate_task_heartbeat(call), call.lease_interval.min(MAX_RENEWAL_INTERVAL));
        let (mut monitor, mut due_at) = (ActivityMonitor::new(self), Instant::now() + interval);
        let (mut was_stalled, mut latency, mut recorded) = (false, Duration::ZERO, RecordedUsage::default());
        sleep(MIN_LEASE_INTERVAL).await;
        loop {
            if interval > ORPHAN_INTERVAL && is_orphaned.load(Ordering::Relaxed) {
                (interval, due_at) = (ORPHAN_INTERVAL, Instant::now());
            }
            let (measured_at, (progress, _)) = (Instant::now(), monitor.measure_progress(self, latency));
            let is_stalled = progress.is_stalled;
            if measured_at >= due_at || is_stalled != was_stalled || self.is_record_outdated(&recorded) {
                (was_stalled, due_at, recorded) = (is_stalled, measured_at + interval, self.sample_recorded_usage());
                let progress = WorkerProgress { lease: Lease::round_down(interval * 2), ..progress };
                let (body, own_duration) = (self.create_heartbeat_body(), self.started_at.elapsed());
                let own_usage = Usage { invocation_count: 1, ..create_usage(own_duration.as_secs_f64(), 0, 0) };
                let body = HeartbeatBody { usage: body.usage.add_scaled(&own_usage, -1.0), ..body };
                self.has_heartbeat.store(true, Ordering::Relaxed);
                self.query.scratch.write_object(&location, vec![encode_heartbeat(Some(progress), &body)]).await.ok();
                latency = measured_at.elapsed();
            }
            sleep_until(due_at.min(Instant::now() + COST_CHECK_INTERVAL.max(latency))).await;
        }
    }
}
