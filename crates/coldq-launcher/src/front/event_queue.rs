//! Runs `Event` invocations at least once.
//!
//! Invariant: from its 202 until it completes, an event is in the memory of its owner and also either in the memory of
//! a backup node or, when no other node answers, on the owner's disk. The owner and the backup each keep a call open
//! to the other. If the backup is lost, the owner chooses a new one. If the owner is lost, the backup becomes an
//! owner. A false suspicion gives an event two owners and so a duplicate execution, never none. The first
//! owner then relies on the second one's copy, and makes its own again when it is the backup of an owner that is lost.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use coldq_profile::AbortOnPanic;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::dispatcher::{DispatchError, Dispatcher};
use super::event_spool::EventSpool;
use crate::invocation::{Attempt, Invocation, RequestId};
use crate::node::NodeContext;
use crate::peer::{PeerRequest, PendingReply, Refusal};

/// Bounds the memory of the events that a node owns or backs up.
const MAX_QUEUE_BYTES: usize = 256 << 20;
/// The memory of an event's tasks and open calls, in addition to its payload.
const EVENT_OVERHEAD_BYTES: usize = 8 << 10;
/// Lambda's default maximum event age.
const MAX_EVENT_AGE: Duration = Duration::from_secs(6 * 3600);
const MAX_BACKUP_CANDIDATE_COUNT: usize = 3;

/// The backup copy of an event.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HeldEvent {
    invocation: Invocation,
    owner_node_index: usize,
    owner_incarnation: u64,
}

enum SecondCopy {
    Backup(PendingReply<()>),
    Spooled,
}

#[derive(Default)]
struct EventSignals {
    completion: CancellationToken,
    /// Another owner, whose backup copy this node held, was lost.
    owner_loss: Notify,
}

/// An event that this node owns. Dropping it releases the backup copy.
struct OwnedEvent {
    signals: Arc<EventSignals>,
    queue: Arc<EventQueue>,
    invocation: Invocation,
    _memory: OwnedSemaphorePermit,
}

impl Drop for OwnedEvent {
    fn drop(&mut self) {
        // After a panic the event is not complete, and the backup must take it over.
        drop(AbortOnPanic);
        self.queue.owned_events.lock().remove(&self.invocation.request_id);
        self.signals.completion.cancel();
        self.queue.context.recorder.update_counters(|counters| counters.pending_event_count -= 1);
    }
}

pub(crate) struct EventQueue {
    context: Arc<NodeContext>,
    dispatcher: Arc<Dispatcher>,
    spool: EventSpool,
    memory: Arc<Semaphore>,
    owned_events: Mutex<HashMap<RequestId, Arc<EventSignals>>>,
}

impl EventQueue {
    /// Resumes the events that an earlier process left in `spool_directory`.
    pub fn open(
        context: Arc<NodeContext>,
        dispatcher: Arc<Dispatcher>,
        spool_directory: &Path,
    ) -> anyhow::Result<Arc<Self>> {
        let (spool, invocations) = EventSpool::open(spool_directory)?;
        let memory = Arc::new(Semaphore::new(MAX_QUEUE_BYTES));
        let queue = Arc::new(Self { context, dispatcher, spool, memory, owned_events: Mutex::default() });
        let report_damage = |error: anyhow::Error| {
            tracing::error!("a spooled event does not run, and its file is kept: {error:#}");
            queue.context.recorder.update_counters(|counters| counters.discarded_event_count += 1);
        };
        for invocation in invocations.into_iter().filter_map(|result| result.map_err(report_damage).ok()) {
            let memory = queue.reserve_memory(&invocation).context("the spooled events exceed the queue's size")?;
            if let Some(event) = queue.take_ownership(invocation, memory) {
                tokio::spawn(event.run_to_completion(Some(SecondCopy::Spooled), Attempt::Retry(1), Instant::now()));
            }
        }
        Ok(queue)
    }

    /// Returns once the event has a second copy.
    pub async fn accept_event(
        self: &Arc<Self>,
        invocation: Invocation,
        cold_start_time: Instant,
    ) -> anyhow::Result<()> {
        let memory = (self.reserve_memory(&invocation))
            .with_context(|| format!("this node's queue has reached its limit of {MAX_QUEUE_BYTES} bytes"))?;
        let event = self.take_ownership(invocation, memory).context("the request ID is in use")?;
        let second_copy = self.create_second_copy(&event.invocation).await?;
        tokio::spawn(event.run_to_completion(Some(second_copy), Attempt::First, cold_start_time));
        Ok(())
    }

    /// Keeps a backup copy. The returned future ends when the event is complete or this node has taken it over.
    pub fn hold_backup(self: &Arc<Self>, event: HeldEvent) -> Result<impl Future<Output = ()> + use<>, Refusal> {
        let HeldEvent { invocation, owner_node_index, owner_incarnation: incarnation } = event;
        let owner = self.context.peers.get(owner_node_index).ok_or(Refusal)?.clone();
        let memory = self.reserve_memory(&invocation).ok_or(Refusal)?;
        let queue = self.clone();
        // A task, because the owner's death drops the returned future.
        let task = tokio::spawn(async move {
            let request = PeerRequest::AwaitEvent { incarnation, request_id: invocation.request_id };
            if owner.call_peer::<()>(&request).await.is_err()
                && let Some(event) = queue.take_ownership(invocation, memory)
            {
                tokio::spawn(event.run_to_completion(None, Attempt::Retry(1), Instant::now()));
            }
        });
        Ok(task.map(drop))
    }

    /// The returned future ends when this node no longer owns the event.
    pub fn wait_for_completion(&self, request_id: RequestId) -> impl Future<Output = ()> + use<> {
        let completion = self.owned_events.lock().get(&request_id).map(|signals| signals.completion.clone());
        async move {
            if let Some(completion) = completion {
                completion.cancelled().await;
            }
        }
    }

    fn reserve_memory(&self, invocation: &Invocation) -> Option<OwnedSemaphorePermit> {
        let size_bytes = u32::try_from(invocation.payload.len() + EVENT_OVERHEAD_BYTES).ok()?;
        self.memory.clone().try_acquire_many_owned(size_bytes).ok()
    }

    /// Returns `None` if this node already owns the event, and then makes that owner keep a second copy.
    fn take_ownership(self: &Arc<Self>, invocation: Invocation, memory: OwnedSemaphorePermit) -> Option<OwnedEvent> {
        let mut owned_events = self.owned_events.lock();
        if let Some(signals) = owned_events.get(&invocation.request_id) {
            signals.owner_loss.notify_one();
            return None;
        }
        let signals = owned_events.entry(invocation.request_id).or_default().clone();
        self.context.recorder.update_counters(|counters| counters.pending_event_count += 1);
        Some(OwnedEvent { signals, queue: self.clone(), invocation, _memory: memory })
    }

    async fn create_second_copy(&self, invocation: &Invocation) -> anyhow::Result<SecondCopy> {
        let NodeContext { node_index, incarnation, peers, health, .. } = &*self.context;
        let event = HeldEvent {
            invocation: invocation.clone(),
            owner_node_index: *node_index,
            owner_incarnation: *incarnation,
        };
        let request = PeerRequest::HoldEvent(event);
        let successors = (node_index + 1..peers.len()).chain(0..*node_index);
        let successors = successors.filter(|&index| !health.is_machine_impaired(index)).map(|index| &peers[index]);
        let candidates: Vec<_> =
            successors.filter(|peer| !peer.is_suspected()).take(MAX_BACKUP_CANDIDATE_COUNT).collect();
        for peer in candidates {
            if let Ok(reply) = peer.start_call(&request).await {
                return Ok(SecondCopy::Backup(reply));
            }
        }
        self.spool.write_event(invocation).await?;
        Ok(SecondCopy::Spooled)
    }

    /// Executes the event until it succeeds. Returns false if its retries or its maximum age are exhausted.
    async fn execute_with_retries(&self, invocation: &Invocation, mut attempt: Attempt, start_time: Instant) -> bool {
        let profile = &self.context.profile.launcher;
        let mut failure_delays = profile.failure_retry_seconds.iter();
        let mut throttle_delay_seconds = profile.throttle_retry_initial_seconds;
        let mut cold_start_time = start_time;
        while start_time.elapsed() < MAX_EVENT_AGE {
            let run = async {
                self.dispatcher.start_execution(invocation, attempt, cold_start_time).await?.wait_for_outcome().await
            };
            let delay_seconds = match run.await {
                Ok(outcome) if !outcome.is_function_error => return true,
                Ok(_) => {
                    let Some(&delay_seconds) = failure_delays.next() else { return false };
                    attempt = attempt.get_next_retry();
                    delay_seconds
                }
                Err(DispatchError::MachineLost { .. }) => {
                    attempt = attempt.get_next_retry();
                    0.0
                }
                Err(DispatchError::Throttled(_)) => {
                    let doubled_delay_seconds = (2.0 * throttle_delay_seconds).min(profile.throttle_retry_max_seconds);
                    std::mem::replace(&mut throttle_delay_seconds, doubled_delay_seconds)
                }
            };
            cold_start_time = cold_start_time.max(Instant::now()) + Duration::from_secs_f64(delay_seconds);
            tokio::time::sleep_until(cold_start_time).await;
        }
        false
    }
}

impl OwnedEvent {
    async fn run_to_completion(self, mut second_copy: Option<SecondCopy>, attempt: Attempt, start_time: Instant) {
        let Self { signals, queue, invocation, .. } = &self;
        let finished = CancellationToken::new();
        let execute = async {
            if !queue.execute_with_retries(invocation, attempt, start_time).await {
                tracing::warn!(request_id = %invocation.request_id, "event discarded after its last retry");
                queue.context.recorder.update_counters(|counters| counters.discarded_event_count += 1);
            }
            finished.cancel();
        };
        let maintain_second_copy = async {
            loop {
                match second_copy.take() {
                    Some(SecondCopy::Backup(reply)) => {
                        // A reply means that the backup has become an owner, which keeps its own second copy.
                        if let Some(Ok(())) = finished.run_until_cancelled(reply.receive_reply()).await {
                            finished.run_until_cancelled(signals.owner_loss.notified()).await;
                        }
                    }
                    Some(SecondCopy::Spooled) => {
                        finished.cancelled().await;
                        queue.spool.remove_event(invocation.request_id).await;
                    }
                    None => {}
                }
                if finished.is_cancelled() {
                    return;
                }
                match queue.create_second_copy(invocation).await {
                    Ok(new_copy) => second_copy = Some(new_copy),
                    Err(error) => {
                        tracing::warn!(request_id = %invocation.request_id, "event has no second copy: {error:#}");
                        finished.run_until_cancelled(tokio::time::sleep(Duration::from_secs(1))).await;
                    }
                }
            }
        };
        tokio::join!(execute, maintain_second_copy);
    }
}
