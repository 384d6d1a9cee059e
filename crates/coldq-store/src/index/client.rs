//! Sends requests to the leaders of the index groups.
//!
//! A request goes only to a node that has confirmed its leadership. While a reply is late, the client probes the
//! group, and abandons the node once another one leads. A read is then repeated. A write is repeated only if it
//! certainly had no effect, because applying it twice could undo another client's write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::protocol::{Charge, Command, IndexRequest, Operation, Query, StoredBody, WriteOutcome};
use super::raft_network::{RaftRequest, ReplicaStatus};
use crate::error::{StoreError, StoreResult};
use crate::object::Content;
use crate::rpc::{CallError, Peer};
use crate::topology::{GroupIndex, NodeIndex, Role, Topology};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the time after which S3 clients give up, so that they receive the cause.
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
const LATE_REPLY_THRESHOLD: Duration = Duration::from_millis(400);
const REPORT_TIMEOUT: Duration = Duration::from_millis(200);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(60);

pub struct IndexClient {
    pub topology: Arc<Topology>,
    peers: Vec<Peer>,
    /// Probes have their own connections, so that they wait neither for a batch nor behind other requests.
    probe_peers: Vec<Peer>,
    groups: Vec<GroupState>,
}

#[derive(Default)]
struct GroupState {
    leader: Mutex<Option<NodeIndex>>,
    /// When a probe last found the leader. The lock lets concurrent requests share one probe.
    probe_time: tokio::sync::Mutex<Option<Instant>>,
    /// Why the last probe of each node failed, if that can explain an outage.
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
            Query::ConfirmLeader | Query::GetBucket { .. } | Query::GetNestedGroups { .. } => 1 << 10,
            Query::GetObject { .. } => 16 << 10,
            _ => 64 << 10,
        };
        self.call_leader(IndexRequest { group, charge, operation: Operation::Read(query) }, memory_bytes).await
    }

    pub async fn run_command(
        &self,
        group: GroupIndex,
        charge: Option<Charge>,
        command: Command,
    ) -> StoreResult<WriteOutcome> {
        let memory_bytes = match &command {
            // The leader holds the body in the request, in the log's write buffer and in two messages to followers.
            Command::PutObject { body: StoredBody { content: Content::Inline(bytes), .. }, .. } => {
                (4 << 10) + 4 * bytes.len()
            }
            _ => 64 << 10,
        };
        let operation = Operation::Write(Arc::new(command));
        self.call_leader(IndexRequest { group, charge, operation }, memory_bytes).await
    }

    /// Tells every index node that answers within `REPORT_TIMEOUT`.
    pub async fn report_silent_nodes(&self, nodes: Vec<NodeIndex>) {
        let request = IndexRequest { group: 0, charge: None, operation: Operation::ReportSilentNodes(nodes) };
        let calls = self.probe_peers.iter().map(|peer| peer.call::<()>(&request, 0));
        let _ = timeout(REPORT_TIMEOUT, join_all(calls)).await;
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
        let request = IndexRequest { group, charge: None, operation: Operation::Raft(request.into()) };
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

    async fn call_leader<T: DeserializeOwned>(&self, request: IndexRequest, memory_bytes: usize) -> StoreResult<T> {
        let group = request.group;
        let state = &self.groups[usize::from(group)];
        let start_time = Instant::now();
        let deadline = start_time + REQUEST_TIMEOUT;
        let mut has_leader = true;
        while has_leader && Instant::now() < deadline {
            let known_leader = *state.leader.lock();
            let node = match known_leader {
                Some(node) => node,
                None => match timeout(LEADER_SEARCH_TIMEOUT, Box::pin(self.find_leader(group))).await {
                    Ok(node) => node,
                    Err(_) => break,
                },
            };
            let wait_for_failover = async {
                sleep(LATE_REPLY_THRESHOLD).await;
                has_leader = timeout_at(deadline, Box::pin(self.wait_for_other_leader(group, node))).await == Ok(true);
            };
            let error = tokio::select! {
                biased;
                result = self.peers[usize::from(node)].call(&request, memory_bytes) => match result {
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
            state.leader.lock().take_if(|leader| *leader == node);
            if matches!((error, &request.operation), (CallError::NoReply(_), Operation::Write(_))) {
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
    async fn wait_for_other_leader(&self, group: GroupIndex, node: NodeIndex) -> bool {
        loop {
            match timeout(LEADER_SEARCH_TIMEOUT, self.find_leader(group)).await {
                Ok(leader) if leader == node => sleep(LATE_REPLY_THRESHOLD).await,
                result => return result.is_ok(),
            }
        }
    }

    /// Probes all replicas of `group` until one confirms that it leads.
    async fn find_leader(&self, group: GroupIndex) -> NodeIndex {
        let state = &self.groups[usize::from(group)];
        let mut probe_time = state.probe_time.lock().await;
        if let Some(leader) = *state.leader.lock()
            && probe_time.is_some_and(|time| time.elapsed() < LATE_REPLY_THRESHOLD)
        {
            return leader;
        }
        let replicas = self.topology.get_replicas(group).into_iter().zip(0..);
        let mut probes: FuturesUnordered<_> =
            replicas.map(|(node, rank)| self.probe_until_leading(group, node, rank > 0)).collect();
        let leader = probes.next().await.expect("a group has at least one replica");
        *state.leader.lock() = Some(leader);
        *probe_time = Some(Instant::now());
        leader
    }

    async fn probe_until_leading(&self, group: GroupIndex, node: NodeIndex, is_delayed: bool) -> NodeIndex {
        let request = IndexRequest { group, charge: None, operation: Operation::Read(Query::ConfirmLeader) };
        let probe_errors = &self.groups[usize::from(group)].probe_errors;
        // The preferred leader usually leads, which spares the other two a connection from every store node.
        if is_delayed {
            sleep(PROBE_INTERVAL / 2).await;
        }
        loop {
            let reply = timeout(REQUEST_TIMEOUT / 4, self.probe_peers[usize::from(node)].call(&request, 0)).await;
            probe_errors.lock().remove(&node);
            match reply {
                Ok(Ok(())) => return node,
                Ok(Err(CallError::NotSent(message) | CallError::Failed(StoreError::AwaitingPeers(message)))) => {
                    probe_errors.lock().insert(node, message);
                }
                _ => {}
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
