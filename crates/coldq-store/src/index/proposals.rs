//! Submits a leader's proposals to Raft in batches.
//!
//! A batch shares a sync and a transaction on each replica, and two round trips to each follower. In a large cluster
//! writes arrive one by one, from gateways that have nothing to batch, so batches start a minimum interval apart.

use std::time::Duration;

use coldq_profile::{StoreProfile, spawn_essential_task};
use futures::StreamExt;
use openraft::Raft;
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::RaftTypes;
use super::protocol::{Proposal, WriteOutcome};
use super::state_machine::StateMachine;
use crate::error::{StoreError, StoreResult};

const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_BATCH_SIZE: usize = 4096;

type QueuedProposal = (Proposal, oneshot::Sender<StoreResult<WriteOutcome>>);

/// The callers' memory budget bounds the queue.
pub struct ProposalQueue(mpsc::UnboundedSender<QueuedProposal>);

impl ProposalQueue {
    pub fn start(raft: Raft<RaftTypes, StateMachine>, profile: &StoreProfile) -> Self {
        // The wait hides under the shortest injected latency.
        let min_latency_ms = profile.write_latency_ms.map_or(0.0, |latency| latency.min);
        let interval = Duration::from_millis((min_latency_ms / 2.0) as u64).min(MAX_BATCH_INTERVAL);
        let (sender, receiver) = mpsc::unbounded_channel();
        spawn_essential_task(submit_batches(raft, receiver, interval));
        Self(sender)
    }

    /// Returns when the proposal has been applied.
    pub async fn submit_proposal(&self, proposal: Proposal) -> StoreResult<WriteOutcome> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.send((proposal, sender));
        receiver.await.unwrap_or(Err(StoreError::OutcomeUnknown))
    }
}

async fn submit_batches(
    raft: Raft<RaftTypes, StateMachine>,
    mut receiver: mpsc::UnboundedReceiver<QueuedProposal>,
    interval: Duration,
) {
    let mut batch = Vec::new();
    while receiver.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let (proposals, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let Ok(results) = raft.client_write_many(proposals, WriteOption::default()).await else { continue };
        tokio::spawn(results.zip(futures::stream::iter(senders)).for_each(async |(result, sender)| {
            let _ = sender.send(match result {
                Ok(Ok(write)) => write.response,
                // Raft refused the proposal before appending it.
                Ok(Err(ClientWriteError::ForwardToLeader(_))) => Err(StoreError::NotLeader),
                _ => Err(StoreError::OutcomeUnknown),
            });
        }));
        if !interval.is_zero() {
            sleep(interval).await;
        }
    }
}
