//! What one process knows about the invocations of a query that the store does not show.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An invocation whose first heartbeat takes longer than this to store counts as unrecorded.
pub const MAX_REGISTRATION_DURATION: Duration = Duration::from_secs(5);

/// By worker index and generation.
pub type ResponseTimes = BTreeMap<(u32, u32), u64>;

/// What a heartbeat or a lease tells other processes of its writer's calls.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct CallSummary {
    /// Of the latest call that the launcher refused or failed.
    pub failed_unix_ms: Option<u64>,
    /// The total duration that invocations have reported when they failed without having stored a heartbeat.
    pub unrecorded_duration: Duration,
}

#[derive(Default)]
pub struct CallLog(Mutex<State>);

#[derive(Default)]
struct State {
    response_unix_ms: ResponseTimes,
    summary: CallSummary,
    has_many_replacements: bool,
    unrecorded_unix_ms: Option<u64>,
    /// Set until this process has stored its first heartbeat.
    registration_started_at: Option<Instant>,
}

impl CallLog {
    /// `unrecorded_seconds` is set if the invocation failed without having stored a heartbeat.
    pub fn record_response(&self, worker_index: u32, generation: u32, unix_ms: u64, unrecorded_seconds: Option<f64>) {
        let mut state = self.0.lock();
        state.response_unix_ms.insert((worker_index, generation), unix_ms);
        if let Some(seconds) = unrecorded_seconds {
            state.summary.unrecorded_duration += Duration::try_from_secs_f64(seconds).unwrap_or_default();
            state.unrecorded_unix_ms = Some(unix_ms);
        }
    }

    pub fn find_response_unix_ms(&self, worker_index: u32, generation: u32) -> Option<u64> {
        self.0.lock().response_unix_ms.get(&(worker_index, generation)).copied()
    }

    pub fn list_responses(&self) -> ResponseTimes {
        self.0.lock().response_unix_ms.clone()
    }

    /// Adds the responses that another process has received.
    pub fn merge_responses(&self, responses: ResponseTimes) {
        self.0.lock().response_unix_ms.extend(responses);
    }

    pub fn record_failed_call(&self, unix_ms: u64) {
        self.0.lock().summary.failed_unix_ms = Some(unix_ms);
    }

    pub fn get_summary(&self) -> CallSummary {
        self.0.lock().summary
    }

    /// Records that a supervisor has seen replacements of `replaced_count` of its `child_count` children. A parent's few
    /// children are too small a sample of `worker_count`: one fault among them would delay the result by a census.
    pub fn record_replacements(&self, replaced_count: usize, child_count: usize, worker_count: usize) {
        self.0.lock().has_many_replacements |= replaced_count > (child_count / 10).max((worker_count / 25).min(3));
    }

    pub fn has_many_replacements(&self) -> bool {
        self.0.lock().has_many_replacements
    }

    pub fn start_registration(&self) {
        self.0.lock().registration_started_at = Some(Instant::now());
    }

    pub fn finish_registration(&self) {
        self.0.lock().registration_started_at = None;
    }

    /// Returns true if this process is a worker that has yet to store its first heartbeat.
    pub fn is_unrecorded(&self) -> bool {
        self.0.lock().registration_started_at.is_some()
    }

    /// Returns the latest time at which this process or one that it called was running unrecorded.
    pub fn get_unrecorded_unix_ms(&self, now_unix_ms: u64) -> Option<u64> {
        let state = self.0.lock();
        match state.registration_started_at {
            Some(started_at) if started_at.elapsed() > MAX_REGISTRATION_DURATION => Some(now_unix_ms),
            _ => state.unrecorded_unix_ms,
        }
    }

    /// The same for the invocations that it called.
    pub fn get_unrecorded_callee_unix_ms(&self) -> Option<u64> {
        self.0.lock().unrecorded_unix_ms
    }
}
