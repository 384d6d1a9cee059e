//! A store node's own observations of its peers.
//!
//! A node pings a fixed set of peers in turn, so idle traffic does not grow with the cluster. It also probes any peer
//! that fails a request or is late. If a peer does not answer, the node looks for another one that can reach it, and
//! reads through that relay. Probes are rate-limited and use open connections, because overload triggers them too.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldq_profile::{ImpairedNodes, Impairment, TokenBucket, spawn_essential_task};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::disk::DiskHealth;
use super::throughput::ThroughputMeter;
use super::{HealthReport, get_report_interval};
use crate::blocks::{BlockRequest, LatencyTracker};
use crate::error::StoreResult;
use crate::rpc::{PROBE_PADDING, Peer};
use crate::topology::{GroupMask, NodeIndex, Role, Topology};

const MONITORED_PEER_COUNT: usize = 8;
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Below TCP's shortest retransmission timeout of 200 ms, so that a lost packet makes a small request late.
const MIN_LATE_PING_THRESHOLD: Duration = Duration::from_millis(160);
/// A ping times out after this many times the threshold for a late one.
const PING_TIMEOUT_FACTOR: u32 = 4;
const MIN_BUSY_PING_TIMEOUT: Duration = Duration::from_secs(1);
/// Many small requests saturate the CPUs but not the link. Single replies then take this many times the mean.
const OVERLOAD_LATENCY_FACTOR: u32 = 16;
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(8);
/// A ping's timeout is counted in steps, so that a stall of this process uses up only one.
const PING_TIMEOUT_STEP: Duration = Duration::from_millis(160);
/// Large overlay networks close a path that is idle for half a minute, and take seconds to open it again.
const IDLE_PATH_THRESHOLD: Duration = Duration::from_secs(20);
const IDLE_PATH_TIMEOUT: Duration = Duration::from_secs(5);
const PROBES_PER_SECOND: f64 = 16.0;
/// A route to an impaired node is trusted for this long after a reply.
const ROUTE_LIFETIME: Duration = Duration::from_secs(10);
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
    /// Two pings in a row have failed, or on an idle path all for `IDLE_PATH_TIMEOUT`. A relay is used after one.
    is_broken: bool,
    is_being_probed: bool,
    was_late: bool,
    reply_time: Option<Instant>,
}

pub struct PeerHealth {
    node_index: NodeIndex,
    peers: Arc<[Peer]>,
    /// These have their own connections, so that a ping's latency includes no wait behind blocks.
    monitored_peers: HashMap<NodeIndex, Peer>,
    probe_budget: Mutex<TokenBucket>,
    network_throughput: ThroughputMeter,
    pub disk: DiskHealth,
    links: Mutex<Vec<Link>>,
    /// `None` unless the last report was answered.
    impaired_nodes: Mutex<Option<ImpairedNodes>>,
    ping_latency: LatencyTracker,
    /// On a saturated link, a ping waits in the same queues as the blocks.
    transfer_latency: LatencyTracker,
    /// The wait for a transfer window. While that is long, the peers are probably saturated too.
    window_latency: LatencyTracker,
    route_change: Notify,
    /// Requests a report before the periodic one.
    pub(super) report_signal: Notify,
}

impl PeerHealth {
    pub fn new(node_index: NodeIndex, topology: &Topology, peers: Arc<[Peer]>) -> Arc<Self> {
        let monitored_nodes = list_monitored_nodes(node_index, peers.len());
        let monitored_peers =
            (0..).zip(topology.create_peers(Role::Store)).filter(|(node, _)| monitored_nodes.contains(node));
        Arc::new(Self {
            node_index,
            links: Mutex::new(vec![Link::default(); peers.len()]),
            peers,
            monitored_peers: monitored_peers.collect(),
            probe_budget: Mutex::new(TokenBucket::new(PROBES_PER_SECOND, PROBES_PER_SECOND, Instant::now())),
            network_throughput: ThroughputMeter::new(),
            disk: DiskHealth::new(),
            impaired_nodes: Mutex::default(),
            ping_latency: LatencyTracker::new(MIN_LATE_PING_THRESHOLD),
            transfer_latency: LatencyTracker::new(MIN_BUSY_PING_TIMEOUT),
            window_latency: LatencyTracker::new(MIN_BUSY_PING_TIMEOUT),
            route_change: Notify::new(),
            report_signal: Notify::new(),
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

    /// Returns whether this node has no route to any of the peers that it monitors.
    pub fn is_isolated(&self) -> bool {
        !self.monitored_peers.is_empty() && self.monitored_peers.keys().all(|&node| self.get_route(node) == Route::Down)
    }

    /// Returns whether `node` should get new blocks.
    pub fn is_healthy(&self, node: NodeIndex) -> bool {
        self.get_route(node) == Route::Direct && self.get_impairment(node).is_none()
    }

    /// Returns whether `node` is slow, or is impaired and this node has not checked its own route to it.
    pub fn is_likely_late(&self, node: NodeIndex) -> bool {
        let is_checked = |link: &mut Link| {
            link.route != Route::Direct || link.reply_time.is_some_and(|time| time.elapsed() < ROUTE_LIFETIME)
        };
        self.get_impairment(node)
            .is_some_and(|impairment| impairment.delays_reads() || self.update_link(node, is_checked) != Some(true))
    }

    /// Moves the nodes that are costly to read from to the end.
    pub fn sort_read_sources(&self, nodes: &mut [NodeIndex]) {
        // The keys are cached, because other threads change them during the sort.
        nodes.sort_by_cached_key(|&node| {
            let route = self.get_route(node);
            (route == Route::Down, self.is_likely_late(node), route != Route::Direct)
        });
    }

    pub fn record_direct_reply(&self, node: NodeIndex, latency: Duration) {
        self.transfer_latency.record_latency(latency);
        self.update_link(node, |link| link.reply_time = Some(Instant::now()));
    }

    pub fn record_window_latency(&self, latency: Duration) {
        self.window_latency.record_latency(latency);
    }

    pub fn record_transfer(&self, byte_count: usize) {
        self.network_throughput.add_bytes(byte_count);
    }

    pub fn is_network_busy(&self) -> bool {
        self.network_throughput.is_busy()
    }

    /// Runs the blocking `operation`, which moves `byte_count` bytes from or to this node's disk.
    pub fn observe_disk_operation<T>(
        &self,
        byte_count: usize,
        operation: impl FnOnce() -> StoreResult<T>,
    ) -> StoreResult<T> {
        let (result, is_late) = self.disk.observe_operation(byte_count, operation);
        if is_late {
            self.report_signal.notify_one();
        }
        result
    }

    /// Probes `node` in the background until it answers directly.
    pub fn start_probing(self: &Arc<Self>, node: NodeIndex) {
        let start_probe = |link: &mut Link| !std::mem::replace(&mut link.is_being_probed, true);
        if node != self.node_index && self.update_link(node, start_probe) == Some(true) {
            spawn_essential_task(self.clone().probe_until_direct(node));
        }
    }

    pub async fn monitor_peers(self: Arc<Self>) {
        for node in list_monitored_nodes(self.node_index, self.peers.len()).into_iter().cycle() {
            sleep(PING_INTERVAL).await;
            self.start_probing(node);
        }
    }

    /// A reply to any request counts, also to one that a hedge has replaced, because a ping can wait behind many.
    pub async fn ping_node(&self, node: NodeIndex) -> bool {
        let (start_time, threshold) = (Instant::now(), self.ping_latency.get_late_threshold());
        let count_replies = || self.peers.get(usize::from(node)).map(Peer::get_reply_count);
        let initial_reply_count = count_replies();
        if let Some(is_peer_busy) = self.call_peer::<bool>(node, BlockRequest::Ping).await {
            let latency = start_time.elapsed();
            if self.monitored_peers.contains_key(&node) && !is_peer_busy && !self.is_network_busy() {
                self.ping_latency.record_latency(latency);
                // The first ping includes the handshake.
                self.update_link(node, |link| link.was_late |= latency > threshold && link.reply_time.is_some());
            }
            self.record_direct_reply(node, latency);
            self.record_window_latency(Duration::ZERO);
        }
        self.update_link(node, |link| link.reply_time >= Some(start_time)) == Some(true)
            || count_replies() > initial_reply_count
    }

    fn get_ping_timeout(&self) -> Duration {
        let mean_latency = self.transfer_latency.get_mean_latency() + self.window_latency.get_mean_latency();
        let overload_timeout = MAX_PING_TIMEOUT.min(OVERLOAD_LATENCY_FACTOR * mean_latency);
        let ping_timeout = PING_TIMEOUT_FACTOR * self.ping_latency.get_late_threshold();
        if self.is_network_busy() {
            ping_timeout.max(self.transfer_latency.get_late_threshold()).max(self.window_latency.get_late_threshold())
        } else {
            ping_timeout.max(overload_timeout)
        }
    }

    pub(super) fn take_report(&self, unreachable_groups: GroupMask) -> HealthReport {
        let (mut unreachable_nodes, mut late_nodes) = (Vec::new(), Vec::new());
        for (link, node) in self.links.lock().iter_mut().zip(0..) {
            unreachable_nodes.extend(link.is_broken.then_some(node));
            late_nodes.extend(std::mem::take(&mut link.was_late).then_some(node));
        }
        let (is_disk_late, has_disk_failed) = (self.disk.take_lateness(), self.disk.has_failed());
        HealthReport {
            observer: self.node_index,
            unreachable_nodes,
            late_nodes,
            is_disk_late,
            has_disk_failed,
            unreachable_groups,
        }
    }

    pub(super) fn set_impaired_nodes(&self, nodes: Option<ImpairedNodes>) {
        *self.impaired_nodes.lock() = nodes;
    }

    /// Returns `None` if `node` is not in the peer list.
    fn update_link<T>(&self, node: NodeIndex, update: impl FnOnce(&mut Link) -> T) -> Option<T> {
        self.links.lock().get_mut(usize::from(node)).map(update)
    }

    async fn probe_until_direct(self: Arc<Self>, node: NodeIndex) {
        let (mut interval, start_time) = (PING_INTERVAL, Instant::now());
        let reply_time = self.update_link(node, |link| link.reply_time).flatten();
        let was_idle = reply_time.is_none_or(|time| time.elapsed() > IDLE_PATH_THRESHOLD);
        loop {
            while !self.probe_budget.lock().try_take(1.0, Instant::now()) {
                sleep(PING_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            }
            let route = self.find_route(node).await;
            let is_direct = route == Route::Direct;
            let is_broken = !is_direct && (!was_idle || start_time.elapsed() > IDLE_PATH_TIMEOUT);
            self.set_route(node, route);
            let was_broken = self.update_link(node, |link| {
                link.is_being_probed = !is_direct;
                std::mem::replace(&mut link.is_broken, is_broken)
            });
            if was_broken != Some(is_broken) {
                self.report_signal.notify_one();
            }
            if is_direct {
                return;
            }
            sleep(interval).await;
            if is_broken {
                interval = (2 * interval).min(2 * get_report_interval(self.peers.len()));
            }
        }
    }

    fn set_route(&self, node: NodeIndex, route: Route) {
        if self.update_link(node, |link| std::mem::replace(&mut link.route, route)) != Some(route) {
            tracing::info!("the route to store node {node} is now {route:?}");
            self.route_change.notify_waiters();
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
        let relay = async { relay.await.inspect(|&relay| self.set_route(node, Route::Relayed(relay))) };
        let (is_direct, relay) = tokio::join!(self.ping_node(node), relay);
        if is_direct { Route::Direct } else { relay.map_or(Route::Down, Route::Relayed) }
    }

    async fn find_relay(&self, node: NodeIndex, candidates: impl IntoIterator<Item = NodeIndex>) -> Option<NodeIndex> {
        let try_relay =
            |relay| async move { self.call_peer(relay, BlockRequest::RelayPing { node }).await.map(|()| relay) };
        let attempts: FuturesUnordered<_> = candidates.into_iter().map(try_relay).collect();
        attempts.filter_map(std::future::ready).next().await
    }

    async fn call_peer<T: DeserializeOwned>(&self, node: NodeIndex, request: BlockRequest) -> Option<T> {
        let peer = self.monitored_peers.get(&node).or(self.peers.get(usize::from(node)))?;
        let mut call = pin!(peer.call_with_payload(&request, PROBE_PADDING.clone(), 0));
        let mut step_count = 0;
        // The timeout grows if an overload begins during the call.
        while step_count * PING_TIMEOUT_STEP < self.get_ping_timeout() {
            if let Ok(reply) = timeout(PING_TIMEOUT_STEP, &mut call).await {
                return Some(reply.ok()?.0);
            }
            step_count += 1;
        }
        None
    }
}

/// They are spread over the peer list, since machines that fail together are often adjacent in it.
fn list_monitored_nodes(observer: NodeIndex, node_count: usize) -> Vec<NodeIndex> {
    let monitored_count = MONITORED_PEER_COUNT.min(node_count - 1);
    let offsets = (0..monitored_count).map(|index| 1 + index * (node_count - 1) / monitored_count);
    offsets.map(|offset| ((usize::from(observer) + offset) % node_count) as NodeIndex).collect()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use coldq_profile::ClusterSecret;
    use tokio::net::TcpListener;

    use super::*;
    use crate::rpc::{Reply, Server, Service};

    /// Returns how long node 0 takes to report node 1, which accepts connections and never answers.
    async fn measure_report_delay(prepare: impl Fn(&PeerHealth)) -> anyhow::Result<Duration> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let addresses = vec![listener.local_addr()?.to_string(); 2];
        let topology = Topology::new(&addresses, &addresses, &ClusterSecret::from_text("secret"));
        let health = PeerHealth::new(0, &topology, topology.create_peers(Role::Store).into());
        prepare(&health);
        sleep(Duration::from_millis(1)).await;
        let start_time = Instant::now();
        health.start_probing(1);
        health.report_signal.notified().await;
        assert_eq!(health.take_report(0).unreachable_nodes, [1]);
        Ok(start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peer_is_reported_later_on_an_idle_or_saturated_link() -> anyhow::Result<()> {
        let saturate_link = |health: &PeerHealth| {
            (0..100).for_each(|_| health.record_direct_reply(1, Duration::from_secs(1)));
            health.record_transfer(100 << 20);
        };

        let active_delay = measure_report_delay(|health| health.record_direct_reply(1, Duration::ZERO)).await?;

        assert!(active_delay < Duration::from_millis(1500), "active_delay={active_delay:?}");
        assert!(measure_report_delay(saturate_link).await? > Duration::from_secs(3));
        assert!(measure_report_delay(|_| {}).await? > IDLE_PATH_TIMEOUT);
        Ok(())
    }

    /// Answers every request but a ping, a little late.
    struct BackloggedService;

    impl Service for BackloggedService {
        type Request = BlockRequest;

        async fn handle_request(self: Arc<Self>, request: BlockRequest, _: Bytes, reply: Reply) {
            if !matches!(request, BlockRequest::Ping) {
                sleep(Duration::from_millis(50)).await;
                reply.send(Ok(()));
            }
        }
    }

    #[tokio::test]
    async fn peer_that_answers_only_abandoned_requests_is_reachable() -> anyhow::Result<()> {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").await?, ClusterSecret::from_text("secret"));
        let addresses = vec![listener.local_addr()?.to_string(); 2];
        let topology = Topology::new(&addresses, &addresses, &secret);
        let server = Server::new(Arc::new(BackloggedService), topology.get_identity(Role::Store, 1), secret);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve_connection(stream));
            }
        });
        let peers: Arc<[Peer]> = topology.create_peers(Role::Store).into();
        let health = PeerHealth::new(0, &topology, peers.clone());
        peers[1].call::<()>(&BlockRequest::GetCounts, 0).await?;
        let abandon_requests = async {
            loop {
                let _ = timeout(Duration::from_millis(10), peers[1].call::<()>(&BlockRequest::GetCounts, 0)).await;
            }
        };

        tokio::select! {
            is_reachable = health.ping_node(1) => assert!(is_reachable),
            () = abandon_requests => {}
        }
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peer_is_reported_later_while_small_requests_are_slow() -> anyhow::Result<()> {
        let delay_requests =
            |health: &PeerHealth| (0..100).for_each(|_| health.record_direct_reply(1, Duration::from_millis(200)));

        assert!(measure_report_delay(delay_requests).await? > Duration::from_secs(3));
        Ok(())
    }
}
