//! Chooses the machine for each worker and enforces the account's limits.
//!
//! The nodes are divided into about sqrt(n) shards. Each shard has a scheduler that places workers where its load and
//! speed let them run fastest, and owns the shard's share of the concurrency and scaling limits. Fronts use the shards
//! in turn, and try the others when one refuses, so the limits hold across the cluster and can also be reached.
//!
//! A scheduler has only soft state: any member becomes one when it is asked, by reading its members' load. So a
//! scheduler's loss needs no election; fronts ask the next member.

mod load;
mod scheduler;
mod shard;
mod speed;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub(crate) use self::load::{LoadTracker, LoadVersion, WorkerSlot};
pub(crate) use self::scheduler::Scheduler;
pub(crate) use self::shard::Shard;
use crate::health::HealthMonitor;
use crate::peer::{Peer, PeerRequest};

/// From this size on, a front compares the load of two shards before it places a worker. That triples the calls to the
/// schedulers and takes one worker off the busiest machine, which pays only with few workers per machine; see
/// `journal/worker-placement.md`.
const MIN_TWO_CHOICE_CLUSTER_SIZE: usize = 128;
/// The comparison must hide under the cold start, also when one of the two schedulers is slow. That one loses.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct PlacementRequest {
    pub function_index: usize,
    /// Earlier placements of this execution that their machines did not accept.
    pub failed_placements: Vec<Placement>,
    /// These count as impaired for this request only, so a front that cannot reach them takes them from no other.
    pub avoided_nodes: Vec<usize>,
    pub accepts_impaired_nodes: bool,
}

/// A reservation of one worker on a machine.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Placement {
    pub node_index: usize,
    pub reservation_id: u64,
}

/// Ordered from the least to the most specific.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum ThrottleReason {
    #[error("no machine has capacity for another worker")]
    NoCapacity,
    #[error("the function's scaling limit is reached")]
    Scaling,
    #[error("the account's concurrency limit is reached")]
    Concurrency,
}

/// The front's side of placement.
pub(crate) struct PlacementClient {
    /// The nodes that run workers.
    peers: Arc<[Arc<Peer>]>,
    health: Arc<HealthMonitor>,
    /// Cycles over the nodes, so that each shard is used in proportion to its size.
    request_count: AtomicUsize,
}

impl PlacementClient {
    pub fn new(peers: Arc<[Arc<Peer>]>, health: Arc<HealthMonitor>, node_index: usize) -> Self {
        Self { peers, health, request_count: AtomicUsize::new(node_index) }
    }

    /// Uses an impaired machine only if no other has capacity.
    pub async fn place_worker(&self, mut request: PlacementRequest) -> Result<Placement, ThrottleReason> {
        let is_avoided = |&index: &usize| self.peers[index].is_suspected() || self.health.is_machine_impaired(index);
        request.avoided_nodes = (0..self.peers.len()).filter(is_avoided).collect();
        match self.try_shards(&request).await {
            Err(ThrottleReason::NoCapacity) => {
                self.try_shards(&PlacementRequest { accepts_impaired_nodes: true, ..request }).await
            }
            result => result,
        }
    }

    async fn try_shards(&self, request: &PlacementRequest) -> Result<Placement, ThrottleReason> {
        // A repeated request returns to the shard of the failed placement, which then releases its reservation.
        let first_shard = match request.failed_placements.last() {
            Some(placement) => Shard::from_node_index(placement.node_index, self.peers.len()),
            None => self.choose_shard().await,
        };
        let request = PeerRequest::Place(request.clone());
        let mut reason = ThrottleReason::NoCapacity;
        for shard in first_shard.list_all_from_self() {
            match call_scheduler(self.list_schedulers(shard), &request).await.unwrap_or(Err(ThrottleReason::NoCapacity))
            {
                Ok(placement) => return Ok(placement),
                Err(shard_reason) => reason = reason.max(shard_reason),
            }
        }
        Err(reason)
    }

    async fn choose_shard(&self) -> Shard {
        let node_count = self.peers.len();
        let next_shard =
            Shard::from_node_index(self.request_count.fetch_add(1, Ordering::Relaxed) % node_count, node_count);
        if node_count < MIN_TWO_CHOICE_CLUSTER_SIZE {
            return next_shard;
        }
        let other_shard = Shard::from_node_index(rand::random_range(0..node_count), node_count);
        // A task outlives the comparison, so that this node learns of a silent scheduler.
        let [next_load, other_load] = [next_shard, other_shard].map(|shard| {
            let schedulers = self.list_schedulers(shard);
            let call = tokio::spawn(async move { call_scheduler(schedulers, &PeerRequest::GetShardLoad).await });
            async { timeout(COMPARISON_TIMEOUT, call).await.ok().and_then(|load| load.ok()?).unwrap_or(f64::INFINITY) }
        });
        let (next_load, other_load) = join(next_load, other_load).await;
        if other_load < next_load { other_shard } else { next_shard }
    }

    /// The highest index first, because clients tend to use the first nodes as their endpoint.
    fn list_schedulers(&self, shard: Shard) -> Vec<Arc<Peer>> {
        let mut node_indexes: Vec<_> = shard.list_members().rev().collect();
        node_indexes.sort_by_cached_key(|&node_index| self.health.is_machine_impaired(node_index));
        node_indexes.into_iter().map(|node_index| self.peers[node_index].clone()).collect()
    }
}

/// Returns `None` if none of `schedulers` answers.
async fn call_scheduler<T: DeserializeOwned>(schedulers: Vec<Arc<Peer>>, request: &PeerRequest) -> Option<T> {
    for peer in schedulers {
        if !peer.is_suspected()
            && let Ok(reply) = peer.call_peer(request).await
        {
            return Some(reply);
        }
    }
    None
}
