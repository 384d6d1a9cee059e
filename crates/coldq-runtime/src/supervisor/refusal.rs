//! What a supervisor does when the account has no concurrency slot for a child.
//!
//! It gives up the workers whose tasks the phase's parents can run in waves, and repeats the other calls. Whoever calls
//! most often gets the next free slot. So narrow queries have the shortest delays, followed by the coordinators of a query
//! that runs already. A wide query that has no slot calls rarely, and for all its coordinators at once. Otherwise many
//! queries would get one slot each, and time out together.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::child::{Child, Phase};
use super::{Event, LaunchMode, PendingEvents, State, Supervisor};
use crate::plan::MAX_COORDINATOR_COUNT;

/// A phase changes to waves after this many refusals, two of them of one child. Fewer may come from single functions.
const MIN_ACCOUNT_REFUSAL_COUNT: u32 = 3;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A query needs a coordinator to end.
const MAX_COORDINATOR_RETRY_DELAY: Duration = Duration::from_millis(300);
/// A call that has not been refused after this time has a slot.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(150);
/// How often a query without a slot looks whether it has got one, or is due to call again.
pub const ADMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Such a query waits for this fraction of its age between calls, up to `MAX_ADMISSION_INTERVAL`.
const ADMISSION_INTERVAL_FRACTION: f64 = 0.5;
const MAX_ADMISSION_INTERVAL: Duration = Duration::from_secs(2);
/// A narrow query waits this much longer after each refusal.
const NARROW_RETRY_DELAY_STEP: Duration = Duration::from_millis(5);

impl Supervisor {
    /// Returns true if the child that has just been refused is left to the parents.
    pub(super) fn release_optional_child<'a>(
        &'a self,
        state: &mut State,
        child_index: usize,
        events: &PendingEvents<'a>,
    ) -> bool {
        let (plan, worker_index) = (&self.query.plan, state.children[child_index].worker_index);
        let phase = plan.get_launch_phase(worker_index);
        let refusal_count = 1 + state.children.iter().map(|child| child.refusal_count).sum::<u32>();
        let child = &mut state.children[child_index];
        let is_account_full =
            phase.has_waves() || child.refusal_count > 0 && refusal_count >= MIN_ACCOUNT_REFUSAL_COUNT;
        if child.generation > 0 || !phase.is_optional_worker(worker_index) || !is_account_full {
            return false;
        }
        child.phase = Phase::Done;
        if !phase.has_waves() {
            phase.waves.record_refusal(worker_index);
            // The supervision must not end before the signal is written.
            child.phase = Phase::Refused;
            events.push(Box::pin(async move {
                let body = Bytes::copy_from_slice(&worker_index.to_le_bytes());
                let location = plan.locate_throttling_signal(phase);
                while self.query.scratch.claim_object(&location, body.clone()).await.is_err() {
                    sleep(INITIAL_RETRY_DELAY).await;
                }
                Event::Released { child_index }
            }));
        }
        true
    }

    /// Returns true in the client of a wide query that the account's concurrency limit has throttled.
    fn is_queueing_for_slots(&self) -> bool {
        self.parent_index.is_none()
            && self.mode == LaunchMode::LaunchAll
            && self.query.plan.get_phase(0).has_waves()
            && self.query.is_launch_throttled.load(Ordering::Relaxed)
    }

    /// Returns false while the query has no slot, and its next round of calls is not due for this child.
    pub(super) fn may_repeat_call(&self, state: &mut State, child_index: usize) -> bool {
        let has_slot = |child: &Child| match child.phase {
            Phase::Starting { since } => since.elapsed() > MAX_REFUSAL_DELAY,
            Phase::Running { .. } => true,
            Phase::Refused | Phase::Done => false,
        };
        let mut coordinators = state.children.iter().take(MAX_COORDINATOR_COUNT as usize);
        if !self.is_queueing_for_slots() || coordinators.any(has_slot) {
            return true;
        }
        if state.next_round_at.is_none_or(|time| time <= Instant::now()) {
            let interval = self.query.get_age().mul_f64(ADMISSION_INTERVAL_FRACTION).min(MAX_ADMISSION_INTERVAL);
            state.next_round_at = Some(Instant::now() + self.query.platform.add_jitter(interval));
            state.due_coordinators = [true; _];
        }
        state.due_coordinators.get_mut(child_index).is_some_and(std::mem::take)
    }

    pub(super) fn choose_retry_delay(&self, child: &Child) -> Duration {
        let (plan, backoff) = (&self.query.plan, INITIAL_RETRY_DELAY * (1 << child.refusal_count.min(8)));
        let is_throttled = self.query.is_launch_throttled.load(Ordering::Relaxed);
        let is_queueing_coordinator = self.is_queueing_for_slots() && child.worker_index < plan.count_coordinators();
        if is_throttled && plan.peak_worker_count <= MAX_COORDINATOR_COUNT || is_queueing_coordinator {
            (NARROW_RETRY_DELAY_STEP * child.refusal_count).min(MAX_COORDINATOR_RETRY_DELAY)
        } else if child.worker_index >= plan.count_coordinators() {
            backoff.min(MAX_RETRY_DELAY)
        } else {
            backoff.min(MAX_COORDINATOR_RETRY_DELAY)
        }
    }
}
