//! The Raft messages between the replicas of a group.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{LeaderIdOf, LogIdOf, SnapshotMetaOf, SnapshotOf, VoteOf};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::disk_space::SpaceLevel;
use super::history::History;
use super::history_verification::UnverifiedPeers;
use super::protocol::{IndexRequest, Operation};
use super::rows::ReadRows;
use super::snapshot_transfer::encode_snapshot_row;
use super::state_machine::{RowView, SnapshotData};
use super::{RaftId, RaftTypes, get_node_index};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::SlownessTracker;
use crate::rpc::{PROBE_PADDING, Peer};
use crate::topology::{GroupIndex, NodeIndex, Role, Topology};

pub const STATUS_TIMEOUT: Duration = Duration::from_millis(300);
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter than a retransmission by TCP, and than the interval after which Raft abandons a heartbeat.
const LATE_HEARTBEAT_THRESHOLD: Duration = Duration::from_millis(120);
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(600);
/// A follower that has not replied for this long is part of no quorum.
const SPACE_LEVEL_LIFETIME: Duration = Duration::from_secs(1);
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub enum RaftRequest {
    /// Replies with [`ReplicaStatus`].
    GetStatus,
    /// Refused unless the replica has the ID `target`. A replica that lost its disk has a new one.
    Deliver { sender: NodeIndex, target: RaftId, message: RaftMessage },
    /// Replies with [`ReplicaStatus`]. A suspended replica neither sends nor handles Raft messages.
    SetSuspension { is_suspended: bool },
    /// Replies with `()` once the suspended replica has `vote`, and its log ends with a membership of any `voters`.
    ForceVote { vote: VoteOf<RaftTypes>, voters: Option<BTreeSet<RaftId>> },
    /// Replies with `()`. The replica stops waiting for its peers, after a loss that was accepted under `leader_id`.
    SkipRecovery { absent_nodes: Vec<NodeIndex>, leader_id: LeaderIdOf<RaftTypes> },
    /// Replies with [`History`].
    GetHistory,
    /// Replies with `()`. The replica is discarded if its peers prove that it is from another history.
    DiscardIfForeign,
    /// Replies with the same bytes.
    Echo(Bytes),
    /// Replies with a `bool`: whether the replica holds any object, in its rows or in unapplied log entries.
    HasObjects,
}

#[derive(Serialize, Deserialize)]
pub enum RaftMessage {
    /// The reply also has the follower's [`SpaceLevel`].
    Append(AppendEntriesRequest<RaftTypes>),
    Vote(VoteRequest<RaftTypes>),
    PreVote(VoteRequest<RaftTypes>),
    TransferLeader(TransferLeaderRequest<RaftTypes>),
    SnapshotChunk {
        transfer_id: u64,
        offset: u64,
        rows: Bytes,
    },
    InstallSnapshot {
        transfer_id: u64,
        vote: VoteOf<RaftTypes>,
        meta: SnapshotMetaOf<RaftTypes>,
    },
}

/// [`AppendError`] in a serializable form.
#[derive(Serialize, Deserialize)]
pub enum AppendRefusal {
    Conflict(LogIdOf<RaftTypes>, Option<Vec<LogIdOf<RaftTypes>>>),
    HigherVote(VoteOf<RaftTypes>),
}

impl From<AppendError<RaftTypes>> for AppendRefusal {
    fn from(error: AppendError<RaftTypes>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => Self::Conflict(log_id, hint.map(|hint| hint.log_ids)),
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendRefusal> for AppendError<RaftTypes> {
    fn from(refusal: AppendRefusal) -> Self {
        match refusal {
            AppendRefusal::Conflict(log_id, hint) => Self::Conflict { log_id, hint: hint.map(ConflictHint::new) },
            AppendRefusal::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub raft_id: RaftId,
    /// The replica has caught up after its start, and its own log names it as a voter.
    pub is_voting: bool,
    /// The voters in the replica's log with which it exchanges Raft messages.
    pub verified_voters: Vec<RaftId>,
    /// The replica's own log does not name it as a voter.
    pub is_learner: bool,
    /// The node has replaced a damaged replica of the group, so an empty log does not mean that the group is new.
    pub has_discarded_files: bool,
    /// The replica should not lead, because of its network or its disk.
    pub is_slow: bool,
    pub is_disk_stalled: bool,
    pub space_level: SpaceLevel,
    /// The current leader, if the replica's pings to it fail.
    pub unreachable_leader: Option<RaftId>,
    pub time_ms: u64,
    /// Names the peers that the replica waits for.
    pub wait_description: Option<String>,
    pub last_log_id: Option<LogIdOf<RaftTypes>>,
    pub vote: Option<VoteOf<RaftTypes>>,
}

impl ReplicaStatus {
    /// Returns whether the replica can form a quorum with each voting replica of `group`. Its own `is_voting` does not
    /// show that after an accepted loss, which removes an absent replica from the voters without its knowledge.
    pub fn is_counted_by_peers(&self, group: &[&Self]) -> bool {
        let is_excluded_by =
            |replica: &Self, peer: &Self| peer.is_voting && !peer.verified_voters.contains(&replica.raft_id);
        let peers = || group.iter().filter(|peer| peer.raft_id != self.raft_id);
        // A peer that the third replica excludes has an obsolete membership.
        peers().all(|peer| !is_excluded_by(self, peer) || peers().any(|other| is_excluded_by(peer, other)))
    }
}

/// A group's connections to its other replicas.
#[derive(Clone)]
pub struct RaftNetwork {
    group: GroupIndex,
    own_node: NodeIndex,
    pub unverified_peers: Arc<Mutex<UnverifiedPeers>>,
    /// Heartbeats and votes have their own connections, so that they never wait behind log entries.
    control_peers: Arc<Vec<Peer>>,
    data_peers: Arc<Vec<Peer>>,
    /// The nodes that refused a message because they have another Raft ID than the one given here.
    pub obsolete_ids: Arc<Mutex<HashMap<NodeIndex, RaftId>>>,
    /// Concerns this node: if the replies of both peers are late, its own network is the likely cause.
    pub slowness: Arc<Mutex<SlownessTracker>>,
    /// No Raft message is sent before this time.
    pub silence_end_time: Arc<Mutex<Instant>>,
    /// Each follower's last report, with its time.
    pub(super) peer_space_levels: Arc<Mutex<HashMap<NodeIndex, (SpaceLevel, Instant)>>>,
}

impl RaftNetwork {
    pub fn new(topology: &Topology, group: GroupIndex, own_node: NodeIndex, unverified_nodes: Vec<NodeIndex>) -> Self {
        let create_peers = || Arc::new(topology.create_peers(Role::Index));
        let slowness = Arc::new(Mutex::new(SlownessTracker::new(Instant::now())));
        Self {
            group,
            own_node,
            unverified_peers: Arc::new(Mutex::new(UnverifiedPeers {
                nodes: unverified_nodes,
                restart_leader_id: None,
            })),
            control_peers: create_peers(),
            data_peers: create_peers(),
            obsolete_ids: Arc::default(),
            slowness,
            silence_end_time: Arc::new(Mutex::new(Instant::now())),
            peer_space_levels: Arc::default(),
        }
    }

    pub fn list_peer_space_levels(&self) -> Vec<SpaceLevel> {
        let reports = self.peer_space_levels.lock();
        reports.values().filter(|(_, time)| time.elapsed() < SPACE_LEVEL_LIFETIME).map(|&(level, _)| level).collect()
    }

    pub async fn fetch_status(&self, node: NodeIndex, timeout: Duration) -> StoreResult<ReplicaStatus> {
        self.call_replica(&self.control_peers[usize::from(node)], RaftRequest::GetStatus, timeout).await
    }

    /// The reply can be large, so it stays off the connection of the heartbeats.
    pub async fn fetch_history(&self, node: NodeIndex) -> StoreResult<History> {
        self.call_replica(&self.data_peers[usize::from(node)], RaftRequest::GetHistory, CONTROL_TIMEOUT).await
    }

    pub async fn request_discard_if_foreign(&self, node: NodeIndex) -> StoreResult<()> {
        self.call_replica(&self.control_peers[usize::from(node)], RaftRequest::DiscardIfForeign, CONTROL_TIMEOUT).await
    }

    pub fn check_peer_is_verified(&self, node: NodeIndex) -> StoreResult<()> {
        if self.unverified_peers.lock().nodes.contains(&node) {
            return Err(StoreError::Unavailable(format!("the history of index node {node} has not been verified")));
        }
        Ok(())
    }

    /// Exchanges full packets with `node`, on the connection that carries log entries.
    pub async fn ping_replica(&self, node: NodeIndex) -> StoreResult<()> {
        let request = RaftRequest::Echo(PROBE_PADDING.clone());
        self.call_replica::<Bytes>(&self.data_peers[usize::from(node)], request, CONTROL_TIMEOUT).await.map(drop)
    }

    async fn call_replica<T: DeserializeOwned>(
        &self,
        peer: &Peer,
        request: RaftRequest,
        timeout: Duration,
    ) -> StoreResult<T> {
        let request = IndexRequest::new(self.group, None, Operation::Raft(Box::new(request)));
        // Exempt from the memory budget, which may be held by writes that wait for this very message.
        let result = tokio::time::timeout(timeout, peer.call(&request, 0)).await;
        Ok(result.map_err(|_| StoreError::Unavailable(format!("{} did not reply in {timeout:?}", peer.address)))??)
    }
}

impl RaftNetworkFactory<RaftTypes> for RaftNetwork {
    type Network = ReplicaClient;

    async fn new_client(&mut self, target: RaftId, _: &EmptyNode) -> ReplicaClient {
        ReplicaClient { network: self.clone(), target }
    }
}

pub struct ReplicaClient {
    network: RaftNetwork,
    target: RaftId,
}

impl ReplicaClient {
    async fn deliver_message<T: DeserializeOwned>(&self, message: RaftMessage) -> Result<T, Unreachable<RaftTypes>> {
        let network = &self.network;
        if Instant::now() < *network.silence_end_time.lock() {
            return Err(Unreachable::new(&io::Error::other("this replica has resigned or is suspended")));
        }
        let (peers, timeout) = match &message {
            RaftMessage::Append(request) if !request.entries.is_empty() => (&network.data_peers, APPEND_TIMEOUT),
            RaftMessage::SnapshotChunk { .. } => (&network.data_peers, APPEND_TIMEOUT),
            RaftMessage::InstallSnapshot { .. } => (&network.data_peers, SNAPSHOT_TIMEOUT),
            _ => (&network.control_peers, CONTROL_TIMEOUT),
        };
        let node = get_node_index(self.target);
        network.check_peer_is_verified(node).map_err(|error| Unreachable::new(&error))?;
        let request = RaftRequest::Deliver { sender: network.own_node, target: self.target, message };
        let mut call = std::pin::pin!(network.call_replica(&peers[usize::from(node)], request, timeout));
        let result = match tokio::time::timeout(LATE_HEARTBEAT_THRESHOLD, &mut call).await {
            Ok(result) => result,
            Err(_) => {
                if timeout == CONTROL_TIMEOUT {
                    network.slowness.lock().record_delay(Some(node), Instant::now());
                }
                call.await
            }
        };
        result.map_err(|error| {
            if error == StoreError::PreconditionFailed {
                network.obsolete_ids.lock().insert(node, self.target);
            }
            Unreachable::new(&error)
        })
    }

    async fn send_snapshot(
        &self,
        vote: VoteOf<RaftTypes>,
        snapshot: SnapshotOf<RaftTypes, SnapshotData>,
    ) -> Result<SnapshotResponse<RaftTypes>, Unreachable<RaftTypes>> {
        let SnapshotData::Local(view) = snapshot.snapshot else {
            return Err(Unreachable::new(&io::Error::other("only a local snapshot can be sent")));
        };
        let (transfer_id, mut offset, mut next_key) = (rand::random(), 0, Some(Vec::new()));
        while let Some(start_key) = next_key {
            let view = view.clone();
            let chunk = run_blocking(move || read_snapshot_chunk(&view, &start_key)).await;
            let (rows, end_key) = chunk.map_err(|error| Unreachable::new(&error))?;
            let size = rows.len() as u64;
            self.deliver_message::<()>(RaftMessage::SnapshotChunk { transfer_id, offset, rows }).await?;
            (offset, next_key) = (offset + size, end_key);
        }
        // A view prevents a compaction.
        drop(view);
        // TCP notices that a connection has broken only while it has something to send.
        let ping_periodically = async {
            loop {
                tokio::time::sleep(CONTROL_TIMEOUT).await;
                let _ = self.network.ping_replica(get_node_index(self.target)).await;
            }
        };
        tokio::select! {
            result = self.deliver_message(RaftMessage::InstallSnapshot { transfer_id, vote, meta: snapshot.meta }) => result,
            never = ping_periodically => never,
        }
    }
}

/// Returns the encoded rows from `start_key` on, and the key at which the next chunk starts.
fn read_snapshot_chunk(view: &RowView, start_key: &[u8]) -> io::Result<(Bytes, Option<Vec<u8>>)> {
    let mut rows = Vec::new();
    let next_key = view.scan_rows(&[], start_key, |key, value| {
        if rows.len() >= SNAPSHOT_CHUNK_BYTES {
            return Ok(ControlFlow::Break(key.to_vec()));
        }
        encode_snapshot_row(&mut rows, key, value);
        Ok(ControlFlow::Continue(()))
    })?;
    Ok((rows.into(), next_key))
}

type RaftCallResult<T> = Result<T, RPCError<RaftTypes>>;

impl RaftNetworkV2<RaftTypes> for ReplicaClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftCallResult<AppendResult<RaftTypes>> {
        let reply: Result<(Result<_, AppendRefusal>, _), _> = self.deliver_message(RaftMessage::Append(request)).await;
        let (node, mut reports) = (get_node_index(self.target), self.network.peer_space_levels.lock());
        let (result, level) = reply.inspect_err(|_| {
            // A follower that has restarted may have less space, but one that was full must still count as such.
            if reports.get(&node).is_some_and(|&(level, _)| level == SpaceLevel::Sufficient) {
                reports.remove(&node);
            }
        })?;
        reports.insert(node, (level, Instant::now()));
        Ok(result.map_err(AppendError::from))
    }

    async fn vote(&mut self, request: VoteRequest<RaftTypes>, _: RPCOption) -> RaftCallResult<VoteResponse<RaftTypes>> {
        Ok(self.deliver_message(RaftMessage::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftCallResult<VoteResponse<RaftTypes>> {
        Ok(self.deliver_message(RaftMessage::PreVote(request)).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftCallResult<TransferLeaderResponse<RaftTypes>> {
        Ok(self.deliver_message(RaftMessage::TransferLeader(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<RaftTypes>,
        snapshot: SnapshotOf<RaftTypes, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            result = self.send_snapshot(vote, snapshot) => Ok(result?),
            closed = cancel => Err(closed.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use coldq_profile::ClusterSecret;
    use openraft::{RaftSnapshotBuilder, Vote};
    use tokio::net::TcpListener;
    use tokio::sync::Notify;

    use super::*;
    use crate::index::damage::DamageSignal;
    use crate::index::history::Term;
    use crate::index::state_machine::StateMachine;
    use crate::rpc::{Reply, Server, Service};

    /// Accepts a snapshot and never answers its installation. It then closes the connection at the next request, as
    /// the host of a forgotten connection does.
    #[derive(Default)]
    struct ForgetfulFollower {
        reset_signal: Notify,
    }

    impl Service for ForgetfulFollower {
        type Request = IndexRequest;

        async fn handle_request(self: Arc<Self>, request: IndexRequest, _: Bytes, reply: Reply) {
            let Operation::Raft(request) = request.operation else { panic!("the request is not a Raft request") };
            match *request {
                RaftRequest::Deliver { message: RaftMessage::SnapshotChunk { .. }, .. } => reply.send(Ok(())),
                RaftRequest::Deliver { message: RaftMessage::InstallSnapshot { .. }, .. } => {}
                _ => self.reset_signal.notify_one(),
            }
        }
    }

    #[tokio::test]
    async fn snapshot_fails_when_its_connection_breaks_silently() -> anyhow::Result<()> {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").await?, ClusterSecret::from_text("secret"));
        let addresses = [listener.local_addr()?.to_string()];
        let (topology, follower) =
            (Topology::new(&addresses, &addresses, &secret), Arc::new(ForgetfulFollower::default()));
        let server = Server::new(follower.clone(), topology.get_identity(Role::Index, 0), secret);
        tokio::spawn(async move {
            let (stream, _) = listener.accept().await.unwrap();
            tokio::select! {
                () = server.serve_connection(stream) => {}
                () = follower.reset_signal.notified() => {}
            }
        });
        let directory = tempfile::tempdir()?;
        let snapshot = StateMachine::open(&directory.path().join("state"), &DamageSignal::default(), Arc::default())?
            .build_snapshot()
            .await?;
        let client = ReplicaClient { network: RaftNetwork::new(&topology, 0, 0, Vec::new()), target: 0 };

        let result =
            tokio::time::timeout(SNAPSHOT_TIMEOUT / 10, client.send_snapshot(Vote::new(Term(1), 0), snapshot)).await?;

        assert!(result.is_err());
        Ok(())
    }
}
