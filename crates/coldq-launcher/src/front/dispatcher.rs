//! Starts executions on the machines that the schedulers choose.

use std::sync::Arc;

use tokio::time::Instant;

use crate::invocation::{Attempt, Invocation, Outcome};
use crate::node::NodeContext;
use crate::peer::{PeerRequest, PendingReply};
use crate::placement::{PlacementClient, PlacementRequest, ThrottleReason};
use crate::worker::{ExecutionRequest, draw_duplicate_delay};

/// After this many machines did not accept an execution, the cluster counts as having no capacity.
const MAX_PLACEMENT_COUNT: usize = 8;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DispatchError {
    #[error(transparent)]
    Throttled(ThrottleReason),
    #[error("launcher node {node_index} was lost while it ran the worker")]
    MachineLost { node_index: usize },
}

/// An execution that a machine has accepted. Dropping it cancels a worker that has not received its event.
pub(crate) struct Execution {
    node_index: usize,
    reply: PendingReply<Option<Outcome>>,
}

impl Execution {
    pub async fn wait_for_outcome(self) -> Result<Outcome, DispatchError> {
        match self.reply.receive_reply().await {
            Ok(outcome) => outcome.ok_or(DispatchError::Throttled(ThrottleReason::NoCapacity)),
            Err(_) => Err(DispatchError::MachineLost { node_index: self.node_index }),
        }
    }
}

pub(crate) struct Dispatcher {
    context: Arc<NodeContext>,
    placement_client: PlacementClient,
}

impl Dispatcher {
    pub fn new(context: Arc<NodeContext>) -> Arc<Self> {
        let worker_nodes = context.peers[..context.worker_node_count].into();
        Arc::new(Self {
            placement_client: PlacementClient::new(worker_nodes, context.health.clone(), context.node_index),
            context,
        })
    }

    /// Starts a worker whose cold start begins at `cold_start_time`.
    pub async fn start_execution(
        &self,
        invocation: &Invocation,
        attempt: Attempt,
        cold_start_time: Instant,
    ) -> Result<Execution, DispatchError> {
        self.try_machines(invocation, attempt, cold_start_time).await.map_err(|reason| {
            self.context.recorder.update_counters(|counters| counters.throttle_count += 1);
            DispatchError::Throttled(reason)
        })
    }

    async fn try_machines(
        &self,
        invocation: &Invocation,
        attempt: Attempt,
        cold_start_time: Instant,
    ) -> Result<Execution, ThrottleReason> {
        let mut request = PlacementRequest { function_index: invocation.function_index, ..Default::default() };
        while request.failed_placements.len() < MAX_PLACEMENT_COUNT {
            let placement = self.placement_client.place_worker(request.clone()).await?;
            let execution_request =
                ExecutionRequest::new(invocation, attempt, placement.reservation_id, cold_start_time, &self.context);
            let peer = &self.context.peers[placement.node_index];
            match peer.start_call(&PeerRequest::Execute(execution_request)).await {
                Ok(reply) => return Ok(Execution { node_index: placement.node_index, reply }),
                Err(_) => request.failed_placements.push(placement),
            }
        }
        Err(ThrottleReason::NoCapacity)
    }

    /// Counts an accepted invocation and, if its faults say so, schedules its duplicate.
    pub fn register_invocation(self: &Arc<Self>, invocation: &Invocation, cold_start_time: Instant) {
        self.context.recorder.update_counters(|counters| {
            counters.invocation_count += 1;
            counters.worker_invocation_count += u64::from(invocation.is_invoked_by_worker);
            counters.client_invocation_count += u64::from(!invocation.is_invoked_by_worker);
        });
        let Some(delay) = draw_duplicate_delay(&self.context.profile.launcher.faults, invocation.fault_seed) else {
            return;
        };
        let (dispatcher, invocation) = (self.clone(), invocation.clone());
        tokio::spawn(async move {
            tokio::time::sleep_until(cold_start_time + delay).await;
            // A duplicate counts toward the limits. If it is refused or fails, it is not retried.
            if let Ok(execution) = dispatcher.try_machines(&invocation, Attempt::Duplicate, Instant::now()).await {
                let _ = execution.wait_for_outcome().await;
            }
        });
    }
}
