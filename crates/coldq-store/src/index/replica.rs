//! One node's replica of an index group.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use coldq_profile::{get_unix_ms, write_file_atomically};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::SnapshotResponse;
use openraft::raft::linearizable_read::Linearizer;
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::{Config, LinearizerOption, Raft, Snapshot, SnapshotPolicy};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::Instant;

use super::bucket_fences::BucketFences;
use super::damage::DamageSignal;
use super::deadline::{Deadline, LeaderClock, LeaderTime};
use super::disk_space::{DiskSpace, SpaceLevel};
use super::epochs::fetch_upload_creation_time_ms;
use super::history_verification::UnverifiedPeers;
use super::proposals::ProposalQueue;
use super::protocol::{Charge, Command, Proposal, WriteOutcome};
use super::raft_log::RaftLog;
use super::raft_network::{AppendRefusal, RaftMessage, RaftNetwork, RaftRequest, ReplicaStatus, SNAPSHOT_TIMEOUT};
use super::rate_limiter::RateLimiter;
use super::recovery::Recovery;
use super::snapshot_transfer::ReceivedRows;
use super::state_machine::{RowView, SnapshotData, StateMachine, get_applied_id_path, read_noted_applied_id};
use super::{RaftId, RaftTypes, generate_raft_id, get_node_index};
use crate::data_directory::{create_directory, run_blocking};
use crate::error::{StoreError, StoreResult};
use crate::health::MIN_SLOW_SCORE;
use crate::node::NodeContext;
use crate::rpc::Reply;
use crate::topology::{GroupIndex, NodeIndex, Topology};

const HEARTBEAT_INTERVAL_MS: u64 = 150;
/// A follower campaigns after the lease, which equals the maximum, plus a timeout in this range: 0.95 to 1.2 s.
const ELECTION_TIMEOUT_MS: (u64, u64) = (350, 600);
/// Half of the followers' lease, so reads stay correct even if clock rates differ by a factor of two.
pub const READ_LEASE: Duration = Duration::from_millis(ELECTION_TIMEOUT_MS.1 / 2);

/// A snapshot that gets no further chunk for this long is dropped.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A snapshot of up to this size is received even if the space is critical, because it may delete many rows.
const SMALL_SNAPSHOT_BYTES: u64 = 8 << 20;
/// Snapshots are refused for this long after one did not fit.
const SNAPSHOT_REFUSAL_PERIOD: Duration = Duration::from_secs(10);

pub const DISCARDED_EXTENSION: &str = "discarded";

struct SnapshotTransfer {
    id: u64,
    next_offset: u64,
    rows: ReceivedRows,
    last_chunk_time: Instant,
}

pub struct Replica {
    pub raft: Raft<RaftTypes, StateMachine>,
    pub group: GroupIndex,
    pub nodes: Vec<NodeIndex>,
    pub topology: Arc<Topology>,
    pub log: RaftLog,
    pub state_machine: StateMachine,
    pub network: RaftNetwork,
    pub rate_limiter: RateLimiter,
    pub recovery: watch::Sender<Recovery>,
    /// Describes a conflict of histories, or why the group is not founded.
    pub blocking_cause: Mutex<Option<String>>,
    pub damage: DamageSignal,
    /// Held shared by every proposal. A transfer of leadership holds it exclusively, so that it interrupts none.
    pub proposal_gate: tokio::sync::RwLock<()>,
    /// Held shared while a Raft message is handled.
    pub suspension_end_time: tokio::sync::RwLock<Instant>,
    proposals: ProposalQueue,
    bucket_fences: BucketFences,
    clock: LeaderClock,
    pub disk_space: Arc<DiskSpace>,
    /// The replica takes no log entries. See [`Self::pause_while_full`].
    pub is_paused: AtomicBool,
    /// See [`Self::complete_directory_rows`].
    pub has_complete_directory_rows: AtomicBool,
    /// The current leader, if this replica's pings to it fail.
    pub unreachable_leader: Mutex<Option<RaftId>>,
    directory: PathBuf,
    pub has_discarded_files: bool,
    snapshot_transfer: tokio::sync::Mutex<Option<SnapshotTransfer>>,
    /// When a snapshot last did not fit on the disk.
    snapshot_refusal_time: Mutex<Option<Instant>>,
    inject_stale_reads: bool,
}

impl Replica {
    pub async fn open(
        context: &NodeContext,
        group: GroupIndex,
        damage: DamageSignal,
        disk_space: &Arc<DiskSpace>,
    ) -> anyhow::Result<Arc<Self>> {
        let (directory, node_index) = (get_replica_directory(context, group), context.identity.node_index);
        let nodes = context.topology.get_replicas(group);
        let (raft_id, log, state_machine) = {
            let (directory, damage, is_only_replica) = (directory.clone(), damage.clone(), nodes.len() == 1);
            let disk_space = disk_space.clone();
            run_blocking(move || open_files(&directory, node_index, is_only_replica, &damage, disk_space)).await?
        };
        let peers: Vec<_> = nodes.iter().copied().filter(|&node| node != node_index).collect();
        let network = RaftNetwork::new(&context.topology, group, node_index, peers.clone());
        let config = Arc::new(create_raft_config().validate()?);
        let raft = Raft::new(raft_id, config, network.clone(), log.clone(), state_machine.clone()).await?;
        Ok(Arc::new(Self {
            proposals: ProposalQueue::start(raft.clone(), &context.profile.store),
            bucket_fences: BucketFences::default(),
            clock: LeaderClock::start(),
            raft,
            group,
            nodes,
            topology: context.topology.clone(),
            log,
            state_machine,
            network,
            rate_limiter: RateLimiter::new(context.profile.store.rate_limit),
            recovery: watch::Sender::new(Recovery::AwaitingPeers(peers)),
            blocking_cause: Mutex::default(),
            damage,
            has_discarded_files: directory.with_extension(DISCARDED_EXTENSION).try_exists()?,
            proposal_gate: tokio::sync::RwLock::default(),
            suspension_end_time: Instant::now().into(),
            disk_space: disk_space.clone(),
            is_paused: false.into(),
            has_complete_directory_rows: AtomicBool::new(context.topology.get_group_count() == 1),
            unreachable_leader: Mutex::default(),
            directory,
            snapshot_transfer: None.into(),
            snapshot_refusal_time: Mutex::default(),
            inject_stale_reads: context.args.inject_stale_reads,
        }))
    }

    pub fn list_peers(&self) -> Vec<NodeIndex> {
        self.nodes.iter().copied().filter(|&node| node != get_node_index(*self.raft.node_id())).collect()
    }

    async fn confirm_leadership(&self) -> StoreResult<Linearizer<RaftTypes>> {
        let option = LinearizerOption::new(Some(READ_LEASE), true);
        let result = self.raft.get_local_read_linearizer(option).await;
        result.map_err(|_| self.describe_wait().map_or(StoreError::NotLeader, StoreError::AwaitingPeers))
    }

    /// Returns rows that include every write that was acknowledged before this call.
    pub async fn prepare_read(&self, charge: Option<&Charge>) -> StoreResult<Arc<RowView>> {
        if !(self.inject_stale_reads && self.raft.is_leader()) {
            self.confirm_leadership().await?.await_ready(&self.raft).await.map_err(|_| StoreError::NotLeader)?;
        }
        self.rate_limiter.take_charge(charge)?;
        Ok(self.state_machine.get_view().await)
    }

    fn get_term(&self) -> u64 {
        self.raft.metrics().borrow_watched().current_term.0
    }

    pub fn read_leader_time(&self) -> LeaderTime {
        self.clock.read_time(self.get_term())
    }

    pub async fn propose_command(
        &self,
        command: Arc<Command>,
        charge: Option<&Charge>,
        deadline: Option<Deadline>,
    ) -> StoreResult<WriteOutcome> {
        let upload_creation_time_ms = match *command {
            // Boxed, because its future is large and every write would pay for moving it.
            Command::CreateUpload { .. } => Some(Box::pin(fetch_upload_creation_time_ms(self)).await),
            _ => None,
        };
        let _gate = self.proposal_gate.read().await;
        // A node without a quorum refuses here, where the outcome is still certain.
        let linearizer = self.confirm_leadership().await?;
        // A leader that commits nothing thus leaves only its blank entry. See `find_replica_with_obsolete_blanks`.
        if self.state_machine.get_last_applied_id().is_none_or(|log_id| log_id.leader_id.term.0 < self.get_term()) {
            Box::pin(linearizer.await_ready(&self.raft)).await.map_err(|_| StoreError::NotLeader)?;
        }
        self.check_group_space(&command).await?;
        self.rate_limiter.take_charge(charge)?;
        let start_time = deadline.map(|deadline| self.clock.check_deadline(deadline, self.get_term())).transpose()?;
        self.bucket_fences.check_command(&command, start_time)?;
        let time_ms = upload_creation_time_ms.unwrap_or_else(get_unix_ms);
        self.proposals.submit_proposal(Proposal { time_ms, command }).await
    }

    /// Returns when every proposal that was admitted before a new fence has been applied.
    pub async fn set_bucket_fence(&self, token: u64, bucket: Option<String>) -> StoreResult<()> {
        let _ = self.confirm_leadership().await?;
        let is_new_fence = bucket.is_some();
        self.bucket_fences.set_fence(token, bucket);
        if is_new_fence {
            drop(self.proposal_gate.write().await);
        }
        Ok(())
    }

    pub fn is_slow(&self) -> bool {
        let (mut slowness, now) = (self.network.slowness.lock(), Instant::now());
        slowness.try_start_exclusion(MIN_SLOW_SCORE, now) || slowness.is_excluded(now)
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let raft_id = *self.raft.node_id();
        let membership = self.raft.metrics().borrow_watched().membership_config.clone();
        let is_voting = matches!(&membership.get_joint_config()[..], [voters] if voters.contains(&raft_id))
            && matches!(*self.recovery.borrow(), Recovery::Complete)
            && Instant::now() >= *self.network.silence_end_time.lock()
            && !self.is_out_of_space()
            // A stopped or damaged replica answers until it has been replaced.
            && self.raft.metrics().borrow_watched().running_state.is_ok()
            && self.damage.get_cause().is_none();
        let is_learner = !membership.voter_ids().any(|id| id == raft_id);
        let is_verified = |&id: &RaftId| self.network.check_peer_is_verified(get_node_index(id)).is_ok();
        let is_disk_stalled = self.is_disk_stalled();
        ReplicaStatus {
            raft_id,
            is_voting,
            verified_voters: membership.voter_ids().filter(is_verified).collect(),
            is_learner,
            is_slow: is_disk_stalled || self.is_slow(),
            is_disk_stalled,
            space_level: self.disk_space.get_level(),
            unreachable_leader: *self.unreachable_leader.lock(),
            time_ms: get_unix_ms(),
            has_discarded_files: self.has_discarded_files,
            wait_description: self.describe_wait(),
            last_log_id: self.log.get_last_log_id(),
            vote: self.log.get_vote(),
        }
    }

    pub async fn handle_raft_request(&self, request: RaftRequest, reply: Reply) {
        match request {
            RaftRequest::GetStatus => reply.send(Ok(self.get_status())),
            RaftRequest::GetHistory => send_raft_result(reply, self.read_history().await),
            RaftRequest::DiscardIfForeign => reply.send(self.discard_if_foreign().await),
            RaftRequest::Deliver { sender, target, message } => {
                self.handle_raft_message(sender, target, message, reply).await
            }
            RaftRequest::SetSuspension { is_suspended } => {
                send_raft_result(reply, self.set_suspension(is_suspended).await)
            }
            RaftRequest::ForceVote { vote, voters } => send_raft_result(reply, self.force_vote(vote, voters).await),
            RaftRequest::HasObjects => send_raft_result(reply, self.has_objects().await),
            RaftRequest::Echo(padding) => reply.send(Ok(padding)),
            RaftRequest::SkipRecovery { absent_nodes, leader_id } => {
                *self.network.unverified_peers.lock() =
                    UnverifiedPeers { nodes: absent_nodes, restart_leader_id: Some(leader_id) };
                self.recovery.send_replace(Recovery::Complete);
                reply.send(Ok(()));
            }
        }
    }

    async fn handle_raft_message(&self, sender: NodeIndex, target: RaftId, message: RaftMessage, reply: Reply) {
        if target != *self.raft.node_id() {
            return reply.send::<()>(Err(StoreError::PreconditionFailed));
        }
        let suspension_end_time = self.suspension_end_time.read().await;
        if Instant::now() < *suspension_end_time {
            return reply.send::<()>(Err(StoreError::Unavailable("the replica is suspended".to_owned())));
        }
        let result = self.check_recovery(&message).await.and_then(|()| self.network.check_peer_is_verified(sender));
        if let Err(error) = result.and_then(|()| self.check_applied_entry(&message)) {
            return reply.send::<()>(Err(error));
        }
        match message {
            RaftMessage::Append(request) if !request.entries.is_empty() && self.is_paused.load(Ordering::Relaxed) => {
                reply.send::<()>(Err(StoreError::DiskFull));
            }
            RaftMessage::Append(request) => {
                let result = self.raft.append_entries(request).await;
                send_raft_result(
                    reply,
                    result.map(|result| (result.map_err(AppendRefusal::from), self.disk_space.get_level())),
                );
            }
            RaftMessage::Vote(request) => send_raft_result(reply, self.raft.vote(request).await),
            RaftMessage::PreVote(request) => send_raft_result(reply, self.raft.pre_vote(request).await),
            RaftMessage::TransferLeader(request) => {
                send_raft_result(reply, self.raft.handle_transfer_leader(request).await);
            }
            RaftMessage::SnapshotChunk { transfer_id, offset, rows } => {
                send_raft_result(reply, self.receive_snapshot_chunk(transfer_id, offset, rows).await);
            }
            RaftMessage::InstallSnapshot { transfer_id, vote, meta } => {
                send_raft_result(reply, self.install_snapshot(transfer_id, vote, meta).await);
            }
        }
    }

    /// Reports damage if the current leader's log lacks an entry that this replica has applied. Raft would acknowledge
    /// the leader's entries without applying them. `History` misses a fork among entries that format version 2 purged.
    fn check_applied_entry(&self, message: &RaftMessage) -> StoreResult<()> {
        let Some(applied_id) = self.state_machine.get_last_applied_id() else { return Ok(()) };
        // Terms never decrease along a log.
        let is_conflicting = |log_id: &LogIdOf<RaftTypes>| {
            (log_id.index <= applied_id.index && log_id.leader_id > applied_id.leader_id)
                || (log_id.index >= applied_id.index && log_id.leader_id < applied_id.leader_id)
        };
        let (vote, conflicting_id) = match message {
            RaftMessage::Append(request) => {
                let entry_ids = request.entries.iter().map(|entry| entry.log_id);
                (request.vote, entry_ids.chain(request.prev_log_id).chain(request.leader_commit).find(is_conflicting))
            }
            RaftMessage::InstallSnapshot { vote, meta, .. } => (*vote, meta.last_log_id.filter(is_conflicting)),
            _ => return Ok(()),
        };
        let Some(log_id) = conflicting_id.filter(|_| Some(vote) >= self.log.get_vote()) else { return Ok(()) };
        let cause = format!("the leader's entry {log_id} conflicts with the applied entry {applied_id}");
        Err(self.damage.report_damage(cause).into())
    }

    /// Returns whether the replica cannot follow its leader until its disk has more free space.
    pub fn is_out_of_space(&self) -> bool {
        self.is_paused.load(Ordering::Relaxed) || self.has_refused_snapshot()
    }

    fn has_refused_snapshot(&self) -> bool {
        self.snapshot_refusal_time.lock().is_some_and(|time| time.elapsed() < SNAPSHOT_REFUSAL_PERIOD)
    }

    /// Frees the file and the view of a transfer that its leader has abandoned.
    pub fn drop_idle_snapshot_transfer(&self) {
        if let Ok(mut transfer) = self.snapshot_transfer.try_lock() {
            transfer.take_if(|transfer| transfer.last_chunk_time.elapsed() > SNAPSHOT_IDLE_TIMEOUT);
        }
    }

    async fn receive_snapshot_chunk(&self, transfer_id: u64, offset: u64, chunk: Bytes) -> anyhow::Result<()> {
        ensure!(!self.has_refused_snapshot(), StoreError::DiskFull);
        let mut transfer = self.snapshot_transfer.lock().await;
        let mut rows = if offset == 0 {
            *transfer = None;
            ReceivedRows::create(&self.directory, self.state_machine.get_view().await)?
        } else {
            let transfer = transfer.take_if(|transfer| (transfer.id, transfer.next_offset) == (transfer_id, offset));
            transfer.context("the snapshot transfer was superseded")?.rows
        };
        let has_space =
            rows.get_file_size() < SMALL_SNAPSHOT_BYTES || self.disk_space.get_level() > SpaceLevel::Critical;
        let next_offset = offset + chunk.len() as u64;
        let append_chunk = move || {
            if !has_space {
                return Err(StoreError::DiskFull);
            }
            Ok(rows.append_chunk(&chunk).map(|()| rows)?)
        };
        let rows = run_blocking(append_chunk).await.inspect_err(|error| {
            if *error == StoreError::DiskFull {
                *self.snapshot_refusal_time.lock() = Some(Instant::now());
            }
        })?;
        *transfer = Some(SnapshotTransfer { id: transfer_id, next_offset, rows, last_chunk_time: Instant::now() });
        Ok(())
    }

    async fn install_snapshot(
        &self,
        transfer_id: u64,
        vote: VoteOf<RaftTypes>,
        meta: SnapshotMetaOf<RaftTypes>,
    ) -> anyhow::Result<SnapshotResponse<RaftTypes>> {
        let transfer = self.snapshot_transfer.lock().await.take_if(|transfer| transfer.id == transfer_id);
        let rows = transfer.context("the snapshot transfer was superseded")?.rows;
        Ok(self.raft.install_full_snapshot(vote, Snapshot { meta, snapshot: SnapshotData::Received(rows) }).await?)
    }
}

fn send_raft_result<T: Serialize>(reply: Reply, result: Result<T, impl ToString>) {
    reply.send(result.map_err(|error| StoreError::Unavailable(error.to_string())));
}

fn create_raft_config() -> Config {
    Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.0,
        election_timeout_max: ELECTION_TIMEOUT_MS.1,
        install_snapshot_timeout: SNAPSHOT_TIMEOUT.as_millis() as u64,
        max_payload_entries: 2000,
        // A slow checkpoint must not block the task that sends heartbeats. The memory budget bounds the backlog.
        enable_unbounded_state_machine_buffer: Some(true),
        backoff: Some("20ms 40ms 80ms ...200ms".to_owned()),
        enable_pre_vote: Some(true),
        enable_local_lease_read: Some(true),
        // Elections are enabled when recovery is complete.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The leader refills a follower that returns with an old copy of its disk. `recovery` makes that safe.
        allow_log_reversion: Some(true),
        // The maintenance task takes checkpoints and purges the log.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::from(u32::MAX),
        ..Config::default()
    }
}

pub fn get_replica_directory(context: &NodeContext, group: GroupIndex) -> PathBuf {
    context.directory.path.join(format!("group-{group}"))
}

fn open_files(
    directory: &Path,
    node_index: NodeIndex,
    is_only_replica: bool,
    damage: &DamageSignal,
    disk_space: Arc<DiskSpace>,
) -> anyhow::Result<(RaftId, RaftLog, StateMachine)> {
    let (id_path, log_path, state_path) =
        (directory.join("raft-id"), directory.join("log"), directory.join("state.redb"));
    create_directory(directory)?;
    if !log_path.try_exists()? {
        if state_path.try_exists()? {
            return Err(damage.report_damage(format!("the Raft log `{}` is missing", log_path.display())).into());
        }
        write_file_atomically(&id_path, generate_raft_id(node_index).to_string().as_bytes())?;
    }
    let id_bytes = match fs::read(&id_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let raft_id = String::from_utf8_lossy(&id_bytes).parse().ok().filter(|&id| get_node_index(id) == node_index);
    let raft_id =
        raft_id.ok_or_else(|| damage.report_damage(format!("`{}` is missing or damaged", id_path.display())))?;
    let log = RaftLog::open(&log_path, damage.clone(), disk_space.clone())?;
    // With peers, a leader may apply an entry before its own log has it, and recovery fetches what is missing.
    if is_only_replica && read_noted_applied_id(&state_path)? > log.get_last_log_id() {
        let cause = format!(
            "the Raft log `{}` lacks acknowledged writes; restore it, or remove `{}` to continue without them",
            log_path.display(),
            get_applied_id_path(&state_path).display()
        );
        return Err(damage.report_damage(cause).into());
    }
    let state_machine = StateMachine::open(&state_path, damage, disk_space)?;
    if state_machine.get_last_applied_id() < log.get_purged_log_id() {
        let cause = format!("`{}` lacks entries that were purged from the log", state_path.display());
        return Err(damage.report_damage(cause).into());
    }
    Ok((raft_id, log, state_machine))
}
