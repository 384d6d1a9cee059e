//! This node's health, and the machines that it avoids.
//!
//! Store node `i` shares its machine with launcher node `i`, and its peers observe that machine's network on every
//! read. So the launcher takes the store's assessment instead of probing all links a second time.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use coldq_profile::{Impairment, NodeHealth, NodeState, probe_node};
use parking_lot::Mutex;

use crate::peer::Peer;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct HealthMonitor {
    node_index: u16,
    peers: Arc<[Arc<Peer>]>,
    /// From the first store endpoint that serves requests.
    store_health: Mutex<NodeHealth>,
}

impl HealthMonitor {
    pub fn start(node_index: u16, peers: Arc<[Arc<Peer>]>, store_endpoints: &[String]) -> Arc<Self> {
        let monitor = Arc::new(Self { node_index, peers, store_health: Mutex::default() });
        if store_endpoints.len() > 1 {
            tokio::spawn(monitor.clone().probe_store_periodically(store_endpoints.to_vec()));
        } else {
            // All nodes share that endpoint, which may be any S3 server.
            monitor.store_health.lock().state = NodeState::Ready;
        }
        monitor
    }

    pub fn get_state(&self) -> NodeState {
        let suspected_count = self.peers.iter().filter(|peer| peer.is_suspected()).count();
        if !self.store_health.lock().state.is_serving() {
            NodeState::Unavailable
        } else if self.is_machine_impaired(self.node_index.into()) || 2 * suspected_count > self.peers.len() {
            NodeState::Impaired
        } else {
            NodeState::Ready
        }
    }

    pub fn is_machine_impaired(&self, node_index: usize) -> bool {
        let impairment = self.store_health.lock().impaired_nodes.get(&(node_index as u16)).copied();
        matches!(impairment, Some(Impairment::PartlyCutOff | Impairment::Slow))
    }

    async fn probe_store_periodically(self: Arc<Self>, endpoints: Vec<String>) {
        let mut pinged_nodes = HashSet::new();
        loop {
            let mut health = NodeHealth::default();
            for endpoint in &endpoints {
                health = probe_node(endpoint.trim_start_matches("http://")).await;
                if health.state.is_serving() {
                    break;
                }
            }
            // An unreachable store node may be a dead process on a working machine. One ping per interval finds out.
            let is_unreachable = |node: &u16| health.impaired_nodes.get(node) == Some(&Impairment::Unreachable);
            pinged_nodes.retain(is_unreachable);
            if let Some(node) =
                health.impaired_nodes.keys().copied().filter(is_unreachable).find(|&node| pinged_nodes.insert(node))
                && let Some(peer) = self.peers.get(usize::from(node))
            {
                peer.start_ping();
            }
            *self.store_health.lock() = health;
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }
}
