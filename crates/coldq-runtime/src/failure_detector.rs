//! Decides from a worker's heartbeats whether it has failed. A parent then replaces it, and a consumer runs its task.
//!
//! A wrong verdict costs time or money, and never changes a result.

use std::time::Duration;

use crate::Platform;
use crate::heartbeat::{FIRST_INTERVAL, WorkerProgress};

/// The 99.9th percentile of a cold start, plus the first heartbeat's delay, its PUT and a LIST.
pub const START_TIMEOUT: Duration = Duration::from_millis(1100).saturating_add(FIRST_INTERVAL);
/// The 99.9th percentile of a hedged PUT, less the time by which the previous heartbeat was seen late.
pub const HEARTBEAT_MARGIN: Duration = Duration::from_millis(150);
/// No [`Tolerance`] excuses a later heartbeat. It outlasts a request's timeout and its retry.
pub const MAX_LATENESS: Duration = Duration::from_secs(12);
/// A hedged read that takes longer has waited in a queue.
const MAX_UNQUEUED_LATENCY: Duration = Duration::from_millis(400);
/// The queues of a store's nodes differ, and may be growing.
const CONGESTION_FACTOR: u32 = 5;

#[derive(Debug, Clone, Copy)]
pub enum Observation {
    /// No heartbeat exists `delay` after the invocation.
    Starting { delay: Duration },
    /// The next heartbeat has been due for `lateness`.
    Running { lateness: Duration, progress: WorkerProgress },
}

/// What the observer knows about the conditions that all workers share.
#[derive(Debug, Clone, Copy)]
pub struct Tolerance {
    /// Added to each timeout.
    pub margin: Duration,
    /// Multiplies each timeout.
    pub timeout_factor: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Healthy,
    /// Crashed, paused, or never started.
    Silent,
    /// Writes heartbeats, but gets no response to another request.
    Stalled,
}

/// A slow LIST means that the store or the observer's machine is overloaded, which also delays heartbeats.
pub fn compute_overload_margin(list_duration: Duration) -> Duration {
    list_duration.saturating_sub(Duration::from_millis(100)) * 3
}

/// Returns how much later than usual a response may come, given the process's recent reads. It is zero unless one of them
/// has waited in a queue.
pub fn compute_congestion_margin(platform: &Platform) -> Duration {
    compute_queue_margin(platform.request_meter.read_latency.get_max_latency())
}

/// The same, given the `latency` of one request.
pub fn compute_queue_margin(latency: Duration) -> Duration {
    latency.saturating_sub(MAX_UNQUEUED_LATENCY) * CONGESTION_FACTOR
}

pub fn classify_worker(observation: Observation, tolerance: Tolerance) -> Verdict {
    let is_overdue = |delay, timeout: Duration| delay > (timeout + tolerance.margin) * tolerance.timeout_factor;
    match observation {
        Observation::Starting { delay } if is_overdue(delay, START_TIMEOUT) => Verdict::Silent,
        Observation::Running { lateness, .. } if is_overdue(lateness, HEARTBEAT_MARGIN) || lateness > MAX_LATENESS => {
            Verdict::Silent
        }
        Observation::Running { progress, .. } if progress.is_stalled => Verdict::Stalled,
        _ => Verdict::Healthy,
    }
}
