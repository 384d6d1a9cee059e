//! What a supervisor does when the account has no concurrency slot for a child.
//!
//! It gives up the workers whose tasks the phase's parents can run in waves, and repeats the other calls. Whoever calls
//! most often gets the next free slot, so narrow queries have the shortest delays.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::child::{Child, Phase};
use super::{Event, PendingEvents, State, Supervisor};
use crate::plan::MAX_COORDINATOR_COUNT;

/// A phase changes to waves after this many refusals, two of them of one child. Fewer may come from single functions.
const MIN_ACCOUNT_REFUSAL_COUNT: u32 = 3;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A query needs a coordinator to end.
const MAX_COORDINATOR_RETRY_DELAY: Duration = Duration::from_millis(300);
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

    pub(super) fn choose_retry_delay(&self, child: &Child) -> Duration {
        let (plan, backoff) = (&self.query.plan, INITIAL_RETRY_DELAY * (1 << child.refusal_count.min(8)));
        let is_throttled = self.query.is_launch_throttled.load(Ordering::Relaxed);
        if is_throttled && plan.peak_worker_count <= MAX_COORDINATOR_COUNT {
            (NARROW_RETRY_DELAY_STEP * child.refusal_count).min(MAX_COORDINATOR_RETRY_DELAY)
        } else if child.worker_index >= plan.count_coordinators() {
            backoff.min(MAX_RETRY_DELAY)
        } else {
            backoff.min(MAX_COORDINATOR_RETRY_DELAY)
        }
    }
}
