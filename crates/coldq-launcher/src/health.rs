//! This node's health, and the machines that it avoids.
//!
//! Store node `i` shares its machine with launcher node `i`, and its peers observe that machine's network on every
//! read. So the launcher takes the store's assessment instead of probing all links a second time.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use coldq_profile::{Impairment, NodeHealth, NodeState, probe_node_with_padding, spawn_essential_task};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peer::Peer;

/// If no worker process starts for this long although one should, the disk is probably stalled.
const START_STALL_THRESHOLD: Duration = Duration::from_millis(1500);
/// A node is impaired for this long after it failed to start a process, as on a full disk.
const START_FAILURE_PERIOD: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct HealthMonitor {
    node_index: u16,
    peers: Arc<[Arc<Peer>]>,
    /// From the first store endpoint that serves requests, over a link that passes the large packets of workers.
    store_health: Mutex<NodeHealth>,
    started_process_count: AtomicUsize,
    stalled_start_count: AtomicUsize,
    start_failure_time: Mutex<Option<Instant>>,
}

impl HealthMonitor {
    pub fn start(node_index: u16, peers: Arc<[Arc<Peer>]>, store_endpoints: &[String]) -> Arc<Self> {
        let monitor = Arc::new(Self {
            node_index,
            peers,
            store_health: Mutex::default(),
            started_process_count: 0.into(),
            stalled_start_count: 0.into(),
            start_failure_time: Mutex::default(),
        });
        if store_endpoints.len() > 1 {
            spawn_essential_task(monitor.clone().probe_store_periodically(store_endpoints.to_vec()));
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
        } else if self.is_machine_impaired(self.node_index.into())
            || self.stalled_start_count.load(Ordering::Relaxed) > 0
            || self.start_failure_time.lock().is_some_and(|time| time.elapsed() < START_FAILURE_PERIOD)
            || 2 * suspected_count > self.peers.len()
        {
            NodeState::Impaired
        } else {
            NodeState::Ready
        }
    }

    /// Runs `start` to its end. If it stalls, calls `on_stall`, and this node is impaired meanwhile.
    pub async fn watch_process_start<T>(&self, start: impl Future<Output = T>, on_stall: impl FnOnce()) -> T {
        let mut start = std::pin::pin!(start);
        let output = loop {
            let started_count = self.started_process_count.load(Ordering::Relaxed);
            if let Ok(output) = tokio::time::timeout(START_STALL_THRESHOLD, &mut start).await {
                break output;
            }
            if self.started_process_count.load(Ordering::Relaxed) == started_count {
                on_stall();
                self.stalled_start_count.fetch_add(1, Ordering::Relaxed);
                let output = start.await;
                self.stalled_start_count.fetch_sub(1, Ordering::Relaxed);
                break output;
            }
        };
        self.started_process_count.fetch_add(1, Ordering::Relaxed);
        output
    }

    pub fn record_start_failure(&self) {
        *self.start_failure_time.lock() = Some(Instant::now());
    }

    pub fn is_machine_impaired(&self, node_index: usize) -> bool {
        let impairment = self.store_health.lock().impaired_nodes.get(&(node_index as u16)).copied();
        matches!(impairment, Some(Impairment::PartlyCutOff | Impairment::Slow | Impairment::DiskFailed))
    }

    async fn probe_store_periodically(self: Arc<Self>, endpoints: Vec<String>) {
        let mut pinged_nodes = HashSet::new();
        loop {
            let mut health = NodeHealth::default();
            for endpoint in &endpoints {
                health = probe_node_with_padding(endpoint.trim_start_matches("http://")).await;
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

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn start_is_stalled_only_while_no_other_process_starts() {
        let (monitor, has_stalled) = (HealthMonitor::start(0, Arc::default(), &[]), Mutex::new(false));
        let slow_start = monitor.watch_process_start(sleep(10 * START_STALL_THRESHOLD), || *has_stalled.lock() = true);
        let other_starts = async {
            for _ in 0..8 {
                monitor.watch_process_start(sleep(START_STALL_THRESHOLD / 2), || panic!("this start is fast")).await;
            }
            assert_eq!((*has_stalled.lock(), monitor.get_state()), (false, NodeState::Ready));
            sleep(3 * START_STALL_THRESHOLD).await;
            assert_eq!((*has_stalled.lock(), monitor.get_state()), (true, NodeState::Impaired));
        };

        tokio::join!(slow_start, other_starts);

        assert_eq!(monitor.get_state(), NodeState::Ready);
    }
}
