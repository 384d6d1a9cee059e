//! Accounts for the usage of helpers.
//!
//! Invariant: each second of a helper is in one heartbeat. Its first [`UNRECORDED_DURATION`] is in that of its caller, so that
//! a short helper writes none. The rest is in its own, which shows the census also a helper whose caller or response was lost,
//! the platform's duplicate of one, and the helpers of helpers. A commit's report has all usage of its worker's helpers.

use std::convert::Infallible;
use std::time::Duration;

use coldq_protocol::Usage;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::context::Worker;
use crate::heartbeat::{Lease, MAX_UNPREDICTED_LEASE, WorkerProgress};
use crate::plan::Role;
use crate::usage_ledger::create_usage;
use crate::worker_census::START_DELAY;

/// Most helpers respond sooner.
const UNRECORDED_DURATION: Duration = Duration::from_millis(1250);
/// A helper that has neither responded nor stored a heartbeat this long after its call has not started.
const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(2500);
/// One second of a helper, with its polls. It applies until a response has shown the true rate of requests.
const DEFAULT_USAGE_PER_SECOND: Usage = create_usage(1.0, 6, 0);
/// A helper whose piece is no longer needed runs until the task's commit is stored and its next poll has found it.
const ABANDONED_DURATION: Duration = Duration::from_millis(250);

struct HelperCall {
    started_at: Instant,
    /// After this time the helper is probably stalled too.
    expires_at: Instant,
    /// When the caller got the response or stopped waiting for it.
    closed_at: Option<Instant>,
    /// From the response: of the helper itself, and of its helpers.
    usages: Option<[Usage; 2]>,
}

#[derive(Default)]
pub struct HelperCalls(Mutex<Vec<HelperCall>>);

impl HelperCalls {
    /// Returns the index of the call.
    pub fn record_call(&self, expires_at: Instant) -> usize {
        let mut calls = self.0.lock();
        calls.push(HelperCall { started_at: Instant::now(), expires_at, closed_at: None, usages: None });
        calls.len() - 1
    }

    pub fn record_usage(&self, call_index: usize, usage: Usage, nested_usage: Usage) {
        self.0.lock()[call_index].usages = Some([usage, nested_usage]);
    }

    pub fn close_call(&self, call_index: usize) {
        self.0.lock()[call_index].closed_at.get_or_insert_with(Instant::now);
    }

    /// The helper may still run, and is charged until it would have a heartbeat.
    pub fn record_lost_response(&self, call_index: usize) {
        let call = &mut self.0.lock()[call_index];
        call.closed_at = Some(Instant::now().max(call.started_at + UNRECORDED_DURATION));
    }

    /// Returns [`HelperCall::usages`] of each call, or an estimate from its duration and the others' responses.
    fn estimate_usages(&self) -> Vec<[Usage; 2]> {
        let calls = self.0.lock();
        let reported = Usage::sum_scaled(&calls.iter().filter_map(|call| Some((call.usages?[0], 1.0))).collect_vec());
        let rate = Some(reported).filter(|usage| usage.worker_seconds > 0.0).unwrap_or(DEFAULT_USAGE_PER_SECOND);
        let estimate_usage = |call: &HelperCall| {
            let end = call.closed_at.map_or_else(Instant::now, |closed_at| closed_at + ABANDONED_DURATION);
            let seconds = (end - (call.started_at + START_DELAY)).as_secs_f64();
            Usage { invocation_count: 1, ..Usage::default().add_scaled(&rate, seconds / rate.worker_seconds) }
        };
        calls.iter().map(|call| call.usages.unwrap_or_else(|| [estimate_usage(call), Usage::default()])).collect()
    }

    fn estimate_unrecorded_usage(&self) -> Usage {
        let usages = self.estimate_usages().into_iter().map(|[usage, _]| (select_unrecorded_usage(usage), 1.0));
        Usage::sum_scaled(&usages.collect_vec())
    }
}

impl Worker {
    /// Returns true while a helper is expected to respond.
    pub fn is_dividing(&self) -> bool {
        self.helpers.0.lock().iter().any(|call| call.closed_at.is_none() && Instant::now() < call.expires_at)
    }

    /// Counts the open calls whose helpers have no heartbeat of their own yet.
    pub fn count_running_helpers(&self) -> u32 {
        let is_unrecorded = |call: &&HelperCall| call.started_at.elapsed() < START_DELAY + UNRECORDED_DURATION;
        self.helpers.0.lock().iter().filter(|call| call.closed_at.is_none()).filter(is_unrecorded).count() as u32
    }

    /// Counts the calls that have left a heartbeat if the launcher has started them.
    pub fn count_due_helpers(&self) -> u32 {
        let is_due = |call: &&HelperCall| match call.usages {
            Some([usage, _]) => usage.worker_seconds > UNRECORDED_DURATION.as_secs_f64(),
            None => call.closed_at.unwrap_or_else(Instant::now) - call.started_at > FIRST_HEARTBEAT_TIMEOUT,
        };
        self.helpers.0.lock().iter().filter(is_due).count() as u32
    }

    /// Includes the helpers of those that have responded.
    pub fn estimate_helper_usage(&self) -> Usage {
        let usages = self.helpers.estimate_usages().into_iter().flatten();
        Usage::sum_scaled(&usages.map(|usage| (usage, 1.0)).collect_vec())
    }

    /// Returns the part of [`Self::estimate_helper_usage`] that is in other heartbeats, or `None` without a helper.
    pub fn estimate_recorded_helper_usage(&self) -> Option<Usage> {
        let usage = Some(self.estimate_helper_usage()).filter(|usage| usage.invocation_count > 0)?;
        Some(usage.add_scaled(&self.helpers.estimate_unrecorded_usage(), -1.0))
    }

    pub fn measure_heartbeat_usage(&self) -> Usage {
        let (usage, is_helper) = (self.measure_usage(), matches!(self.role, Role::Helper { .. }));
        Usage::sum_scaled(&[
            (usage, 1.0),
            (select_unrecorded_usage(usage), -f64::from(is_helper)),
            (self.helpers.estimate_unrecorded_usage(), 1.0),
        ])
    }

    /// A failed write is not repeated, since no supervisor reads these heartbeats.
    pub async fn write_helper_heartbeats(&self) -> Infallible {
        sleep(UNRECORDED_DURATION).await;
        self.mark_secondary();
        loop {
            let lease = Lease::round_down(self.started_at.elapsed().min(MAX_UNPREDICTED_LEASE));
            let progress = WorkerProgress { lease, ..WorkerProgress::default() };
            _ = futures::join!(self.write_heartbeat(Some(progress)), sleep(lease.get_duration()));
        }
    }
}

/// Returns what a caller's heartbeat includes for `call_count` calls that have started no helper.
pub fn estimate_pending_call_usage(call_count: u32) -> Usage {
    Usage::default().add_scaled(&DEFAULT_USAGE_PER_SECOND, UNRECORDED_DURATION.as_secs_f64() * f64::from(call_count))
}

/// Returns the part of a helper's `usage` that is in the heartbeat of its caller.
fn select_unrecorded_usage(usage: Usage) -> Usage {
    let fraction = (UNRECORDED_DURATION.as_secs_f64() / usage.worker_seconds).min(1.0);
    Usage { invocation_count: usage.invocation_count, ..Usage::default().add_scaled(&usage, fraction) }
}
