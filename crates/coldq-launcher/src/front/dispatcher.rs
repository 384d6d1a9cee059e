//! Starts executions on the machines that the schedulers choose.

use std::sync::Arc;

use tokio::time::Instant;

use crate::invocation::{Attempt, Invocation, Outcome};
use crate::node::NodeContext;
use crate::peer::{PeerRequest, PendingReply};
use crate::placement::{Placement, PlacementClient, PlacementRequest, ThrottleReason};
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
pub(crate) struct Execution<'a> {
    request: DispatchRequest<'a>,
    placement: Placement,
    reply: PendingReply<Option<Outcome>>,
}

impl Execution<'_> {
    /// Places the execution again if its machine cannot start a process.
    pub async fn wait_for_outcome(mut self) -> Result<Outcome, DispatchError> {
        loop {
            let Self { mut request, placement, reply } = self;
            let node_index = placement.node_index;
            if let Some(outcome) = reply.receive_reply().await.map_err(|_| DispatchError::MachineLost { node_index })? {
                return Ok(outcome);
            }
            request.placement_request.failed_placements.push(placement);
            self = request.start_execution().await?;
        }
    }
}

struct DispatchRequest<'a> {
    dispatcher: &'a Dispatcher,
    invocation: &'a Invocation,
    attempt: Attempt,
    cold_start_time: Instant,
    placement_request: PlacementRequest,
}

impl<'a> DispatchRequest<'a> {
    async fn start_execution(self) -> Result<Execution<'a>, DispatchError> {
        let (recorder, is_counted) = (&self.dispatcher.context.recorder, !matches!(self.attempt, Attempt::Duplicate));
        self.try_machines().await.map_err(|reason| {
            recorder.update_counters(|counters| counters.throttle_count += u64::from(is_counted));
            DispatchError::Throttled(reason)
        })
    }

    async fn try_machines(mut self) -> Result<Execution<'a>, ThrottleReason> {
        let Dispatcher { context, placement_client } = self.dispatcher;
        while self.placement_request.failed_placements.len() < MAX_PLACEMENT_COUNT {
            let placement = placement_client.place_worker(self.placement_request.clone()).await?;
            let execution_request = ExecutionRequest::new(
                self.invocation,
                self.attempt,
                placement.reservation_id,
                self.cold_start_time,
                context,
            );
            match context.peers[placement.node_index].start_call(&PeerRequest::Execute(execution_request)).await {
                Ok(reply) => return Ok(Execution { request: self, placement, reply }),
                Err(_) => self.placement_request.failed_placements.push(placement),
            }
        }
        Err(ThrottleReason::NoCapacity)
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
    pub async fn start_execution<'a>(
        &'a self,
        invocation: &'a Invocation,
        attempt: Attempt,
        cold_start_time: Instant,
    ) -> Result<Execution<'a>, DispatchError> {
        let placement_request = PlacementRequest { function_index: invocation.function_index, ..Default::default() };
        DispatchRequest { dispatcher: self, invocation, attempt, cold_start_time, placement_request }
            .start_execution()
            .await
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
            if let Ok(execution) = dispatcher.start_execution(&invocation, Attempt::Duplicate, Instant::now()).await {
                let _ = execution.wait_for_outcome().await;
            }
        });
    }
}
