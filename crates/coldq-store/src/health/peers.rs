//! A store node's own observations of its peers.
//!
//! A node pings a fixed set of peers in turn, so idle traffic does not grow with the cluster. It also probes any peer
//! that fails a request, is late, or is named by the assessment. If a peer does not answer, the node looks for another
//! one that can reach it, and reads through that relay.

use std::sync::Arc;
use std::time::Duration;

use coldq_profile::{ImpairedNodes, Impairment};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::{HealthReport, get_report_interval};
use crate::blocks::{BlockRequest, LatencyTracker};
use crate::rpc::Peer;
use crate::topology::NodeIndex;

const MONITORED_PEER_COUNT: usize = 8;
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Below TCP's shortest retransmission timeout of 200 ms, so that a lost packet makes a small request late.
const MIN_LATE_PING_THRESHOLD: Duration = Duration::from_millis(160);
/// A ping times out after this many times the threshold for a late one.
const PING_TIMEOUT_FACTOR: u32 = 3;
/// With more impaired nodes, as while a large cluster starts, probing them all would saturate a small machine.
const MAX_ADVANCE_PROBE_COUNT: usize = 32;
const RELAY_CANDIDATE_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Route {
    #[default]
    Direct,
    Relayed(NodeIndex),
    Down,
}

#[derive(Clone, Default)]
struct Link {
    route: Route,
    is_being_probed: bool,
    was_late: bool,
    reply_time: Option<Instant>,
}

pub struct PeerHealth {
    node_index: NodeIndex,
    /// Pings have their own connections, so that they never wait behind blocks.
    peers: Vec<Peer>,
    links: Mutex<Vec<Link>>,
    /// `None` unless the last report was answered.
    impaired_nodes: Mutex<Option<ImpairedNodes>>,
    ping_latency: LatencyTracker,
    pub(super) route_change: Notify,
}

impl PeerHealth {
    pub fn new(node_index: NodeIndex, peers: Vec<Peer>) -> Arc<Self> {
        Arc::new(Self {
            node_index,
            links: Mutex::new(vec![Link::default(); peers.len()]),
            peers,
            impaired_nodes: Mutex::default(),
            ping_latency: LatencyTracker::new(MIN_LATE_PING_THRESHOLD),
            route_change: Notify::new(),
        })
    }

    pub fn get_node_count(&self) -> usize {
        self.peers.len()
    }

    pub fn get_route(&self, node: NodeIndex) -> Route {
        self.update_link(node, |link| link.route).unwrap_or(Route::Down)
    }

    /// Returns when `is_met`, which must depend only on routes, is true.
    pub async fn wait_for_routes(&self, is_met: impl Fn() -> bool) {
        loop {
            let route_change = self.route_change.notified();
            if is_met() {
                return;
            }
            route_change.await;
        }
    }

    pub fn get_impaired_nodes(&self) -> Option<ImpairedNodes> {
        self.impaired_nodes.lock().clone()
    }

    pub fn get_impairment(&self, node: NodeIndex) -> Option<Impairment> {
        self.impaired_nodes.lock().as_ref()?.get(&node).copied()
    }

    /// Returns whether `node` should get new blocks.
    pub fn is_healthy(&self, node: NodeIndex) -> bool {
        self.get_route(node) == Route::Direct && self.get_impairment(node).is_none()
    }

    /// Moves the nodes that are costly to read from to the end.
    pub fn sort_read_sources(&self, nodes: &mut [NodeIndex]) {
        // The keys are cached, because other threads change them during the sort.
        nodes.sort_by_cached_key(|&node| {
            let route = self.get_route(node);
            (route == Route::Down, self.get_impairment(node) == Some(Impairment::Slow), route != Route::Direct)
        });
    }

    pub fn record_direct_reply(&self, node: NodeIndex) {
        self.update_link(node, |link| link.reply_time = Some(Instant::now()));
    }

    pub fn record_late_request(self: &Arc<Self>, node: NodeIndex) {
        self.update_link(node, |link| link.was_late = true);
        self.start_probing(node);
    }

    /// Probes `node` in the background until it answers directly.
    pub fn start_probing(self: &Arc<Self>, node: NodeIndex) {
        let start_probe = |link: &mut Link| !std::mem::replace(&mut link.is_being_probed, true);
        if node != self.node_index && self.update_link(node, start_probe) == Some(true) {
            tokio::spawn(self.clone().probe_until_direct(node));
        }
    }

    /// The monitored peers are spread over the list, since machines that fail together are often adjacent in it.
    pub async fn monitor_peers(self: Arc<Self>) {
        let peer_count = self.peers.len() - 1;
        let monitored_count = peer_count.min(MONITORED_PEER_COUNT);
        for offset in (0..monitored_count).map(|index| 1 + index * peer_count / monitored_count).cycle() {
            sleep(PING_INTERVAL).await;
            self.start_probing(((usize::from(self.node_index) + offset) % self.peers.len()) as NodeIndex);
        }
    }

    /// A reply to any request counts, because a saturated link can delay a ping for long.
    pub async fn ping_node(&self, node: NodeIndex) -> bool {
        let (start_time, threshold) = (Instant::now(), self.ping_latency.get_late_threshold());
        if self.call_peer(node, BlockRequest::Ping, PING_TIMEOUT_FACTOR * threshold).await {
            let latency = start_time.elapsed();
            self.ping_latency.record_latency(latency);
            // The first ping includes the handshake.
            self.update_link(node, |link| link.was_late |= latency > threshold && link.reply_time.is_some());
            self.record_direct_reply(node);
        }
        self.update_link(node, |link| link.reply_time >= Some(start_time)) == Some(true)
    }

    pub(super) fn take_report(&self) -> HealthReport {
        let (mut unreachable_nodes, mut late_nodes) = (Vec::new(), Vec::new());
        for (link, node) in self.links.lock().iter_mut().zip(0..) {
            match (link.route, std::mem::take(&mut link.was_late)) {
                (Route::Direct, was_late) => late_nodes.extend(was_late.then_some(node)),
                _ => unreachable_nodes.push(node),
            }
        }
        HealthReport { observer: self.node_index, unreachable_nodes, late_nodes }
    }

    /// Probes the newly impaired nodes, so that no request has to find them by a timeout.
    pub(super) fn set_impaired_nodes(self: &Arc<Self>, nodes: Option<ImpairedNodes>) {
        for (&node, &impairment) in nodes.iter().filter(|nodes| nodes.len() <= MAX_ADVANCE_PROBE_COUNT).flatten() {
            if self.get_impairment(node) != Some(impairment) {
                self.start_probing(node);
            }
        }
        *self.impaired_nodes.lock() = nodes;
    }

    /// Returns `None` if `node` is not in the peer list.
    fn update_link<T>(&self, node: NodeIndex, update: impl FnOnce(&mut Link) -> T) -> Option<T> {
        self.links.lock().get_mut(usize::from(node)).map(update)
    }

    async fn probe_until_direct(self: Arc<Self>, node: NodeIndex) {
        let mut interval = PING_INTERVAL;
        loop {
            let route = self.find_route(node).await;
            let old_route = self.update_link(node, |link| {
                link.is_being_probed = route != Route::Direct;
                std::mem::replace(&mut link.route, route)
            });
            if old_route != Some(route) {
                tracing::info!("the route to store node {node} is now {route:?}");
                self.route_change.notify_waiters();
            }
            if route == Route::Direct {
                return;
            }
            sleep(interval).await;
            interval = (2 * interval).min(2 * get_report_interval(self.peers.len()));
        }
    }

    async fn find_route(&self, node: NodeIndex) -> Route {
        if self.ping_node(node).await {
            return Route::Direct;
        }
        let relay = async {
            let current_relay = if let Route::Relayed(relay) = self.get_route(node) { Some(relay) } else { None };
            if let Some(relay) = self.find_relay(node, current_relay.filter(|&relay| self.is_healthy(relay))).await {
                return Some(relay);
            }
            let peers = (0..self.peers.len() as NodeIndex).filter(|&peer| peer != node && peer != self.node_index);
            let candidates =
                peers.filter(|&peer| self.is_healthy(peer)).sample(&mut rand::rng(), RELAY_CANDIDATE_COUNT);
            self.find_relay(node, candidates).await
        };
        match tokio::join!(self.ping_node(node), relay) {
            (true, _) => {
                self.update_link(node, |link| link.was_late = true);
                Route::Direct
            }
            (false, relay) => relay.map_or(Route::Down, Route::Relayed),
        }
    }

    async fn find_relay(&self, node: NodeIndex, candidates: impl IntoIterator<Item = NodeIndex>) -> Option<NodeIndex> {
        let call_timeout = (PING_TIMEOUT_FACTOR + 1) * self.ping_latency.get_late_threshold();
        let try_relay = |relay| async move {
            self.call_peer(relay, BlockRequest::RelayPing { node }, call_timeout).await.then_some(relay)
        };
        let attempts: FuturesUnordered<_> = candidates.into_iter().map(try_relay).collect();
        attempts.filter_map(std::future::ready).next().await
    }

    async fn call_peer(&self, node: NodeIndex, request: BlockRequest, call_timeout: Duration) -> bool {
        let Some(peer) = self.peers.get(usize::from(node)) else { return false };
        matches!(timeout(call_timeout, peer.call::<()>(&request, 0)).await, Ok(Ok(())))
    }
}
