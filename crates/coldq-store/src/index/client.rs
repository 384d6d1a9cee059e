//! Sends requests to the leaders of the index groups.
//!
//! A request goes only to a node that has confirmed its leadership. While a reply is late, the client probes the
//! group, and abandons the node once another one leads. A read is then repeated. A write is repeated only if it
//! certainly had no effect, because applying it twice could undo another client's write. A client that
//! cannot reach the leader sends its requests through a follower that can.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::deadline::Deadline;
use super::protocol::{Charge, Command, IndexRequest, Operation, Query, StoredBody, WriteOutcome};
use super::raft_network::{RaftRequest, ReplicaStatus};
use crate::error::{StoreError, StoreResult};
use crate::object::Content;
use crate::rpc::{CallError, PROBE_PADDING, Peer};
use crate::topology::{GroupIndex, GroupMask, NodeIndex, Role, Topology};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the time after which S3 clients give up, so that they receive the cause.
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
const LATE_REPLY_THRESHOLD: Duration = Duration::from_millis(400);
/// Longer than an election.
const UNREACHABLE_GROUP_THRESHOLD: Duration = Duration::from_secs(2);
const ROUTE_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
/// Exceeds an Ethernet packet. All store nodes may send it to one leader at once, so it fills no jumbo frame.
const ROUTE_PADDING_SIZE: usize = 2000;
const PROBE_INTERVAL: Duration = Duration::from_millis(60);

pub struct IndexClient {
    pub topology: Arc<Topology>,
    peers: Vec<Peer>,
    /// Probes have their own connections, so that they wait neither for a batch nor behind other requests.
    probe_peers: Vec<Peer>,
    groups: Vec<GroupState>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct LeaderRoute {
    node: NodeIndex,
    /// `node` is a follower that passes requests on.
    is_relayed: bool,
}

#[derive(Default)]
struct GroupState {
    leader: Mutex<Option<LeaderRoute>>,
    /// The start of the first search since the leader was last found.
    search_start_time: Mutex<Option<Instant>>,
    /// When a probe last found the leader. The lock lets concurrent requests share one probe.
    probe_time: tokio::sync::Mutex<Option<Instant>>,
    /// Why the last direct probe of each node failed, if that can explain an outage.
    probe_errors: Mutex<BTreeMap<NodeIndex, String>>,
}

impl IndexClient {
    pub fn new(topology: Arc<Topology>, batch_delay: Duration) -> Self {
        let peers = topology.create_peers(Role::Index).into_iter().map(|peer| peer.with_batch_delay(batch_delay));
        Self {
            peers: peers.collect(),
            probe_peers: topology.create_peers(Role::Index),
            groups: (0..topology.get_group_count()).map(|_| GroupState::default()).collect(),
            topology,
        }
    }

    /// `T` must be the reply type that the documentation of `query` names.
    pub async fn run_query<T: DeserializeOwned>(
        &self,
        group: GroupIndex,
        charge: Option<Charge>,
        query: Query,
    ) -> StoreResult<T> {
        let memory_bytes = match query {
            Query::ConfirmLeader | Query::GetLeaderTime | Query::GetBucket { .. } | Query::GetNestedGroups { .. } => {
                1 << 10
            }
            Query::GetObject { .. } => 16 << 10,
            _ => 64 << 10,
        };
        self.call_leader(IndexRequest::new(group, charge, Operation::Read(query)), memory_bytes).await
    }

    pub async fn run_command(
        &self,
        group: GroupIndex,
        charge: Option<Charge>,
        command: Command,
    ) -> StoreResult<WriteOutcome> {
        self.run_command_before(group, charge, command.into(), None).await
    }

    /// Fails with `DeadlineExceeded`, and has no effect, if the leader receives `command` after `deadline`.
    pub async fn run_command_before(
        &self,
        group: GroupIndex,
        charge: Option<Charge>,
        command: Arc<Command>,
        deadline: Option<Deadline>,
    ) -> StoreResult<WriteOutcome> {
        let memory_bytes = match &*command {
            // The leader holds the body in the request, in the log's write buffer and in two messages to followers.
            Command::PutObject { body: StoredBody { content: Content::Inline(bytes), .. }, .. } => {
                (4 << 10) + 4 * bytes.len()
            }
            _ => 64 << 10,
        };
        let operation = Operation::Write(command, deadline);
        self.call_leader(IndexRequest::new(group, charge, operation), memory_bytes).await
    }

    /// Records that `group` may hold keys below `directory`, unless that is known.
    pub async fn add_nested_group(&self, bucket: &str, directory: &str, group: GroupIndex) -> StoreResult<()> {
        let owner = self.topology.find_group(bucket, directory);
        let (bucket, directory) = (bucket.to_owned(), directory.to_owned());
        let query = Query::GetNestedGroups { bucket: bucket.clone(), directory: directory.clone() };
        if owner != group && self.run_query::<GroupMask>(owner, None, query).await? & 1 << group == 0 {
            self.run_command(owner, None, Command::AddNestedGroup { bucket, directory, group }).await?;
        }
        Ok(())
    }

    /// Sets the fence `token` on `bucket`, or removes it if that is `None`.
    pub async fn set_bucket_fence(&self, group: GroupIndex, token: u64, bucket: Option<&str>) -> StoreResult<()> {
        let operation = Operation::SetBucketFence { token, bucket: bucket.map(str::to_owned) };
        self.call_leader(IndexRequest::new(group, None, operation), 0).await
    }

    /// Returns a number that changes before a restarted index node, whose data may be an old copy, answers a request.
    pub fn get_connection_generation(&self) -> u64 {
        self.peers.iter().map(Peer::get_disconnection_count).sum()
    }

    pub fn find_unreachable_groups(&self) -> GroupMask {
        let is_overdue = |start_time: Instant| start_time.elapsed() > UNREACHABLE_GROUP_THRESHOLD;
        let states = self.groups.iter().enumerate();
        states
            .map(|(group, state)| GroupMask::from(state.search_start_time.lock().is_some_and(is_overdue)) << group)
            .sum()
    }

    /// Has `refresh_routes` search for the leaders of `groups`.
    pub fn start_leader_searches(&self, groups: GroupMask) {
        for (_, state) in self.groups.iter().enumerate().filter(|(group, _)| groups >> group & 1 == 1) {
            state.search_start_time.lock().get_or_insert_with(Instant::now);
        }
    }

    /// Keeps searching for direct routes to the groups that lack one, also while no request needs them.
    pub async fn refresh_routes(self: Arc<Self>) {
        loop {
            sleep(ROUTE_REFRESH_INTERVAL).await;
            for (state, group) in self.groups.iter().zip(0..) {
                let is_relayed = state.leader.lock().is_some_and(|route| route.is_relayed);
                if is_relayed || state.search_start_time.lock().is_some() {
                    let _ = timeout(LEADER_SEARCH_TIMEOUT, self.find_leader(group)).await;
                }
            }
        }
    }

    /// Starts connecting to `node`, unless the connections are open.
    pub fn open_connections(&self, node: NodeIndex) {
        self.peers[usize::from(node)].open_connection();
        self.probe_peers[usize::from(node)].open_connection();
    }

    pub(super) async fn call_replica<T: DeserializeOwned>(
        &self,
        group: GroupIndex,
        node: NodeIndex,
        request: RaftRequest,
    ) -> anyhow::Result<T> {
        let request = IndexRequest::new(group, None, Operation::Raft(request.into()));
        let peer = &self.probe_peers[usize::from(node)];
        let reply = timeout(REPLICA_TIMEOUT, peer.call_idempotent(&request)).await;
        Ok(reply.with_context(|| format!("{} did not reply in {REPLICA_TIMEOUT:?}", peer.address))??)
    }

    /// Returns each node of `group` with its status, if it answers.
    pub async fn fetch_replica_statuses(&self, group: GroupIndex) -> Vec<(NodeIndex, Option<ReplicaStatus>)> {
        let fetch_status =
            |node| async move { (node, self.call_replica(group, node, RaftRequest::GetStatus).await.ok()) };
        join_all(self.topology.get_replicas(group).into_iter().map(fetch_status)).await
    }

    async fn call_leader<T: DeserializeOwned>(&self, mut request: IndexRequest, memory_bytes: usize) -> StoreResult<T> {
        let group = request.group;
        let state = &self.groups[usize::from(group)];
        let start_time = Instant::now();
        let deadline = start_time + REQUEST_TIMEOUT;
        let mut has_leader = true;
        while has_leader && Instant::now() < deadline {
            let known_leader = *state.leader.lock();
            let route = match known_leader {
                Some(route) => route,
                None => match timeout(LEADER_SEARCH_TIMEOUT, Box::pin(self.find_leader(group))).await {
                    Ok(route) => route,
                    Err(_) => break,
                },
            };
            request.is_relayed = route.is_relayed;
            let wait_for_failover = async {
                sleep(LATE_REPLY_THRESHOLD).await;
                has_leader = timeout_at(deadline, Box::pin(self.wait_for_other_leader(group, route))).await == Ok(true);
            };
            let error = tokio::select! {
                biased;
                result = self.peers[usize::from(route.node)].call(&request, memory_bytes) => match result {
                    Ok(reply) => return Ok(reply),
                    Err(error) => error,
                },
                () = wait_for_failover => CallError::NoReply(String::new()),
            };
            if let CallError::Failed(error) = &error
                && !matches!(error, StoreError::NotLeader | StoreError::AwaitingPeers(_))
            {
                return Err(error.clone());
            }
            state.leader.lock().take_if(|leader| *leader == route);
            if matches!((error, &request.operation), (CallError::NoReply(_), Operation::Write(..))) {
                return Err(StoreError::OutcomeUnknown);
            }
            sleep(Duration::from_millis(5)).await;
        }
        let cause: String = state.probe_errors.lock().values().map(|error| format!("; {error}")).collect();
        Err(StoreError::Unavailable(format!(
            "index group {group} had no leader for {:.0?}{cause}",
            start_time.elapsed()
        )))
    }

    /// Returns false if no node leads.
    async fn wait_for_other_leader(&self, group: GroupIndex, route: LeaderRoute) -> bool {
        loop {
            match timeout(LEADER_SEARCH_TIMEOUT, self.find_leader(group)).await {
                Ok(leader) if leader == route => sleep(LATE_REPLY_THRESHOLD).await,
                result => return result.is_ok(),
            }
        }
    }

    /// Probes all replicas of `group` until one confirms that it leads.
    async fn find_leader(&self, group: GroupIndex) -> LeaderRoute {
        let state = &self.groups[usize::from(group)];
        let mut probe_time = state.probe_time.lock().await;
        if let Some(leader) = *state.leader.lock()
            && probe_time.is_some_and(|time| time.elapsed() < LATE_REPLY_THRESHOLD)
        {
            return leader;
        }
        state.search_start_time.lock().get_or_insert_with(Instant::now);
        let mut probes = FuturesUnordered::new();
        for (node, rank) in self.topology.get_replicas(group).into_iter().zip(0..) {
            // The preferred leader usually leads, which spares the other two a connection from every store node.
            let direct_delay = if rank == 0 { Duration::ZERO } else { PROBE_INTERVAL / 2 };
            probes.push(self.probe_until_leading(group, LeaderRoute { node, is_relayed: false }, direct_delay));
            probes.push(self.probe_until_leading(group, LeaderRoute { node, is_relayed: true }, LATE_REPLY_THRESHOLD));
        }
        let leader = probes.next().await.expect("a group has at least one replica");
        *state.leader.lock() = Some(leader);
        *state.search_start_time.lock() = None;
        *probe_time = Some(Instant::now());
        leader
    }

    async fn probe_until_leading(&self, group: GroupIndex, route: LeaderRoute, delay: Duration) -> LeaderRoute {
        let LeaderRoute { node, is_relayed } = route;
        let request =
            IndexRequest { is_relayed, ..IndexRequest::new(group, None, Operation::Read(Query::ConfirmLeader)) };
        let probe_errors = &self.groups[usize::from(group)].probe_errors;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        loop {
            let probe_route = async {
                let peer = &self.probe_peers[usize::from(node)];
                peer.call::<()>(&request, 0).await?;
                let echo = RaftRequest::Echo(PROBE_PADDING.slice(..ROUTE_PADDING_SIZE));
                peer.call::<Bytes>(&IndexRequest::new(group, None, Operation::Raft(echo.into())), 0).await.map(drop)
            };
            let reply = timeout(REQUEST_TIMEOUT / 4, probe_route).await;
            let is_leading = matches!(reply, Ok(Ok(())));
            // The reply to a relayed probe does not describe the state of `node`.
            if !is_relayed {
                match reply {
                    Ok(Err(CallError::NotSent(message) | CallError::Failed(StoreError::AwaitingPeers(message)))) => {
                        probe_errors.lock().insert(node, message)
                    }
                    _ => probe_errors.lock().remove(&node),
                };
            }
            if is_leading {
                return route;
            }
            sleep(PROBE_INTERVAL.max(delay)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use coldq_profile::ClusterSecret;
    use tokio::net::TcpListener;
    use tokio::sync::watch;

    use super::*;
    use crate::rpc::{Reply, Server, Service};

    const WAIT_DESCRIPTION: &str = "the replica waits for its peers";

    /// Replies like a replica without a leader, and records the `is_relayed` field of each request.
    #[derive(Default)]
    struct WaitingReplica {
        relay_flags: watch::Sender<Vec<bool>>,
    }

    impl Service for WaitingReplica {
        type Request = IndexRequest;

        async fn handle_request(self: Arc<Self>, request: IndexRequest, _: Bytes, reply: Reply) {
            self.relay_flags.send_modify(|flags| flags.push(request.is_relayed));
            let direct_error = StoreError::AwaitingPeers(WAIT_DESCRIPTION.to_owned());
            reply.send::<()>(Err(if request.is_relayed { StoreError::NotLeader } else { direct_error }));
        }
    }

    #[tokio::test]
    async fn relayed_probe_keeps_the_error_of_the_direct_probe() -> anyhow::Result<()> {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").await?, ClusterSecret::from_text("secret"));
        let addresses = [listener.local_addr()?.to_string()];
        let topology = Topology::new(&addresses, &addresses, &secret);
        let replica = Arc::new(WaitingReplica::default());
        let server = Server::new(replica.clone(), topology.get_identity(Role::Index, 0), secret);
        tokio::spawn(async move { server.serve_connection(listener.accept().await.unwrap().0).await });
        let (client, mut relay_flags) = (IndexClient::new(topology, Duration::ZERO), replica.relay_flags.subscribe());

        for is_relayed in [false, true] {
            tokio::select! {
                _ = client.probe_until_leading(0, LeaderRoute { node: 0, is_relayed }, Duration::ZERO) => {
                    panic!("the probe found a leader")
                }
                // A route's second request follows the handling of its first reply.
                result = relay_flags.wait_for(|flags| flags.ends_with(&[is_relayed; 2])) => drop(result?),
            }
        }

        assert_eq!(*client.groups[0].probe_errors.lock(), BTreeMap::from([(0, WAIT_DESCRIPTION.to_owned())]));
        Ok(())
    }
}
