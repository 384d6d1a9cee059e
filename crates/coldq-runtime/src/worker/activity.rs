//! Measures what a worker's heartbeats report.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldq_protocol::Usage;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::context::Worker;
use super::forecast::{CONTENTION_FACTOR, MIN_STOPPED_FRACTION};
use crate::failure_detector::{compute_congestion_margin, compute_queue_margin};
use crate::heartbeat::{
    HeartbeatBody, Lease, MAX_RENEWAL_INTERVAL, MAX_UNPREDICTED_LEASE, MIN_LEASE, WorkerProgress,
    compute_heartbeat_interval,
};
use crate::plan::TaskId;

/// A shorter sample of the run queue time says more about request latency than about the machine.
const MIN_CPU_SAMPLE_DURATION: Duration = Duration::from_millis(200);
/// A worker is stalled if a request is older than this, and it has been inactive for as long. A hedged request on a
/// healthy path takes under half of it.
const STALL_DURATION: Duration = Duration::from_millis(1000);
/// If heartbeats are slow too, the store is overloaded. A request must then take this many times as long as they do.
const STALL_LATENCY_FACTOR: u32 = 10;
/// A task that waits for no request stalls after this many times as long. That finds a slow worker without busy peers.
const COMPUTATION_STALL_FACTOR: u32 = 4;
/// Heartbeats, polls and retries stay below these rates.
const MIN_ACTIVE_BYTES_PER_SECOND: f64 = 256e3;
const MIN_ACTIVE_CPU_FRACTION: f64 = 0.15;
/// An upload shows no progress before its end, so it is allowed the time that it takes on a saturated link.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 8e6;
/// From a missed heartbeat until a replacement and its helpers have computed the task.
const RECOVERY_DURATION: Duration = Duration::from_millis(1000);
const MAX_ERROR_LENGTH: usize = 500;

/// The task and the start of each attempt that runs.
#[derive(Default)]
pub struct RunningAttempts {
    attempts: Mutex<Vec<Weak<(TaskId, u32)>>>,
}

impl RunningAttempts {
    /// The attempt counts as running until the result is dropped.
    pub fn register_attempt(&self, task: TaskId, start_ms: u32) -> Arc<(TaskId, u32)> {
        let (attempt, mut attempts) = (Arc::new((task, start_ms)), self.attempts.lock());
        attempts.retain(|attempt| attempt.strong_count() > 0);
        attempts.push(Arc::downgrade(&attempt));
        attempt
    }

    pub fn list_attempts(&self) -> Vec<(TaskId, u32)> {
        self.attempts.lock().iter().filter_map(Weak::upgrade).map(|attempt| *attempt).collect()
    }
}

/// Cumulative figures.
#[derive(Clone, Copy)]
pub struct Sample {
    time: Instant,
    /// While a task had work.
    busy_time: Duration,
    /// See [`coldq_protocol::TaskExecutor::get_active_time`].
    active_time: Duration,
    run_queue_time: Duration,
    /// With the bytes of unfinished responses.
    usage: Usage,
    uploading_bytes: u64,
}

pub struct ActivityMonitor {
    progress: WorkerProgress,
    previous: Sample,
    /// The start of the current measurement of contention.
    cpu_sample: Sample,
    /// The start of the current measurement of slowness.
    speed_sample: Sample,
    /// The highest share of a CPU that the worker has had while it had work.
    cpu_percent: Option<u8>,
    transferred_at: Instant,
    computed_at: Instant,
    /// Since when a task has had its inputs, and has hardly used the CPU.
    blocked_since: Instant,
    /// The attempts at the previous measurement, and since when the worker has had just those.
    attempts: (Vec<(TaskId, u32)>, Instant),
}

impl ActivityMonitor {
    pub fn new(worker: &Worker) -> Self {
        let sample = worker.take_sample();
        Self {
            progress: WorkerProgress::default(),
            previous: sample,
            cpu_sample: sample,
            speed_sample: sample,
            cpu_percent: None,
            transferred_at: sample.time,
            computed_at: sample.time,
            blocked_since: sample.time,
            attempts: (Vec::new(), sample.time),
        }
    }

    /// Also returns when the lease must be renewed. `heartbeat_latency` is how long the previous heartbeat took to store.
    pub fn measure_progress(&mut self, worker: &Worker, heartbeat_latency: Duration) -> (WorkerProgress, Duration) {
        worker.query.scratch.poll_abandoned_writes();
        let (sample, progress) = (worker.take_sample(), &mut self.progress);
        let busy_time = sample.busy_time.saturating_sub(self.cpu_sample.busy_time);
        if busy_time >= MIN_CPU_SAMPLE_DURATION {
            let cpu_fraction = (sample.usage.cpu_seconds - self.cpu_sample.usage.cpu_seconds) / busy_time.as_secs_f64();
            self.cpu_percent = self.cpu_percent.max(Some((cpu_fraction * 100.0) as u8));
            progress.is_contended =
                sample.run_queue_time.saturating_sub(self.cpu_sample.run_queue_time) > busy_time / 2;
            self.cpu_sample = sample;
        }
        let active_time = sample.active_time.saturating_sub(self.speed_sample.active_time);
        if active_time >= MIN_CPU_SAMPLE_DURATION / 2 {
            let start = std::mem::replace(&mut self.speed_sample, sample);
            let stopped_seconds =
                (active_time + start.run_queue_time).saturating_sub(sample.run_queue_time).as_secs_f64()
                    - (sample.usage.cpu_seconds - start.usage.cpu_seconds);
            progress.is_slow = stopped_seconds > MIN_STOPPED_FRACTION * active_time.as_secs_f64();
        }
        let previous = std::mem::replace(&mut self.previous, sample);
        let (usage, seconds) =
            (sample.usage.add_scaled(&previous.usage, -1.0), (sample.time - previous.time).as_secs_f64());
        // A replacement would be throttled too, or wait for a core too.
        if usage.throttled_request_count > 0
            || (usage.bytes_read + usage.bytes_written) as f64 >= MIN_ACTIVE_BYTES_PER_SECOND * seconds
        {
            self.transferred_at = sample.time;
        }
        // Small reads that wait for a queue move few bytes, and a replacement would wait for the same queue.
        let congestion_margin = compute_congestion_margin(&worker.query.platform);
        if !congestion_margin.is_zero() {
            let response_time = worker.query.platform.request_meter.read_limiter.get_response_time();
            self.transferred_at = self.transferred_at.max(response_time.unwrap_or(self.transferred_at));
        }
        let run_queue_seconds = sample.run_queue_time.saturating_sub(previous.run_queue_time).as_secs_f64();
        let is_computing = usage.cpu_seconds + run_queue_seconds >= MIN_ACTIVE_CPU_FRACTION * seconds
            || worker.is_slowdown_shared() && sample.active_time > previous.active_time;
        // A worker that cannot read its producers' commits runs those producers itself, which is no progress.
        if is_computing && worker.steal_lock.try_lock().is_ok() {
            self.computed_at = sample.time;
        }
        let is_waiting = sample.busy_time.saturating_sub(previous.busy_time).as_secs_f64() <= seconds / 2.0;
        if is_waiting || is_computing {
            self.blocked_since = sample.time;
        }
        let upload_time = Duration::from_secs_f64(sample.uploading_bytes as f64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let stall_duration =
            STALL_DURATION.max(heartbeat_latency * STALL_LATENCY_FACTOR) + upload_time + congestion_margin;
        let inactive_time = self.transferred_at.max(self.computed_at).elapsed();
        let oldest_request = worker.query.platform.request_meter.pending_requests.find_oldest_request();
        progress.is_stalled = oldest_request.is_some_and(|(_, age)| age.min(inactive_time) >= stall_duration)
            || self.transferred_at.max(self.blocked_since).elapsed() >= stall_duration * COMPUTATION_STALL_FACTOR;
        // A replacement would discard the work of the helpers.
        let is_dividing = worker.is_dividing();
        progress.is_stalled &= !is_dividing;
        // A replacement has a low share while it looks for its committed tasks.
        let may_have_slow_link = worker.generation == 0 && congestion_margin.is_zero();
        progress.is_fast =
            classify_speed(self.cpu_percent, *progress, may_have_slow_link).filter(|&is_fast| is_fast || !is_dividing);
        let remaining_time = worker.predicted_end.lock().lock().map(|end| end - sample.time);

        let attempts = worker.running_attempts.list_attempts();
        if attempts != self.attempts.0 {
            self.attempts = (attempts, previous.time);
        }
        let task_age = self.attempts.1.elapsed();
        // Half of the estimate stands in for a prediction.
        let typical_duration = self.attempts.0.first().map(|(task, _)| worker.get_typical_duration(task.stage_index));
        let is_long = typical_duration.is_some_and(|duration| duration / 2 > MIN_LEASE + task_age);
        let speedup = if progress.is_contended { CONTENTION_FACTOR } else { 1 };
        let interval = match remaining_time {
            _ if progress.is_stalled => MIN_LEASE,
            // A loss delays nothing if it is noticed one recovery before the end.
            Some(time) => (time / speedup)
                .saturating_sub(RECOVERY_DURATION)
                .clamp(compute_heartbeat_interval(task_age / 2), task_age.max(MAX_UNPREDICTED_LEASE)),
            None => compute_heartbeat_interval(task_age)
                .max(MIN_LEASE * (1 + u32::from(is_waiting || is_long && self.cpu_percent.is_some()))),
        };
        // A parent's calls continue while it is lost, and its replacement must find out which did.
        let interval = interval.max(MAX_UNPREDICTED_LEASE * worker.is_task_queued_behind(true).into());
        let interval = Lease::round_down(interval.min(MAX_RENEWAL_INTERVAL)).get_duration();
        // A worker whose requests queue writes fewer heartbeats, and renews its lease when half of it is left.
        let margin = congestion_margin.max(compute_queue_margin(heartbeat_latency));
        progress.lease = Lease::round_down(if margin.is_zero() { interval } else { (interval + margin) * 2 });
        (*progress, interval.max(progress.lease.get_duration() / 2).min(MAX_RENEWAL_INTERVAL))
    }
}

impl Worker {
    pub fn take_sample(&self) -> Sample {
        let (received_bytes, uploading_bytes) = self.query.platform.request_meter.count_bytes_in_flight();
        let usage = self.query.platform.measure_usage();
        Sample {
            time: Instant::now(),
            busy_time: self.get_busy_time(),
            active_time: self.executor.get_active_time(),
            run_queue_time: (self.query.platform.run_queue_meter)(),
            usage: Usage { bytes_read: usage.bytes_read + received_bytes, ..usage },
            uploading_bytes,
        }
    }

    /// Returns how long executors have run without waiting for a producer.
    pub fn get_busy_time(&self) -> Duration {
        self.execution_time.get_total().saturating_sub(self.wait_time.get_total())
    }

    pub fn create_heartbeat_body(&self) -> HeartbeatBody {
        let meter = &self.query.platform.request_meter;
        let last_error = meter.find_last_error(self.started_at);
        HeartbeatBody {
            usage: self.measure_heartbeat_usage().add_scaled(&self.task_calls.estimate_usage(), 1.0),
            written_unix_ms: self.query.platform.get_unix_ms(),
            running_helper_count: self.count_running_helpers() + self.task_calls.count_open_calls(),
            due_helper_count: self.count_due_helpers(),
            is_launch_throttled: self.query.is_launch_throttled.load(Ordering::Relaxed),
            worker_start_ms: self.start_timeline_ms,
            attempts: self.running_attempts.list_attempts(),
            pending_request: meter.pending_requests.find_oldest_request(),
            last_error: last_error.map(|error| error.message.chars().take(MAX_ERROR_LENGTH).collect()),
            was_last_write_fast: self.was_last_heartbeat_fast.load(Ordering::Relaxed),
            unrecorded_unix_ms: self.query.call_log.get_unrecorded_callee_unix_ms(),
            calls: self.query.call_log.get_summary(),
        }
    }
}

/// Returns [`WorkerProgress::is_fast`] of a worker whose highest share of a core was `cpu_percent`.
fn classify_speed(cpu_percent: Option<u8>, progress: WorkerProgress, may_have_slow_link: bool) -> Option<bool> {
    match cpu_percent {
        Some(40..) => Some(true),
        Some(..20) if progress.is_slow || may_have_slow_link && !progress.is_contended => Some(false),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_on_an_overloaded_machine_is_not_slow() {
        for (is_contended, expected_speed) in [(false, Some(false)), (true, None)] {
            let progress = WorkerProgress { is_contended, ..WorkerProgress::default() };
            assert_eq!(classify_speed(Some(10), progress, true), expected_speed);
        }
    }
}
