//! The start of a replica, whose disk may be an old copy.
//!
//! Such a replica has forgotten votes and entries that it acknowledged, and cannot know that. Each of them was part of
//! a quorum with one of its peers, so it needs the status of *every* peer, and its own does not count. It then adopts
//! the highest vote, which excludes deposed leaders. Until its log has reached that of every voter, it does not
//! campaign and supports no candidate that is behind them. Peers that are themselves recovering answer too, so a group
//! survives the restart of all its replicas. A status counts only after the peers' histories have been verified.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use openraft::Membership;
use openraft::raft::VoteRequest;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use tokio::time::{Instant, sleep, timeout};

use super::founding::{ClusterState, FoundingCheck};
use super::history_verification::Verification;
use super::raft_network::{RaftMessage, ReplicaStatus, STATUS_TIMEOUT};
use super::replica::Replica;
use super::{RaftTypes, get_node_index};
use crate::error::{StoreError, StoreResult};
use crate::topology::{NodeIndex, Role};

const POLL_INTERVAL: Duration = Duration::from_millis(30);
/// A message waits this long for the peers' statuses, since refusing a vote would cost an election timeout.
const MESSAGE_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const FOUNDING_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub enum Recovery {
    /// These peers have not answered since the replica started.
    AwaitingPeers(Vec<NodeIndex>),
    Behind(Option<LogIdOf<RaftTypes>>),
    Complete,
}

impl Replica {
    /// Returns when the replica may campaign. The first replica founds the group if all replicas and
    /// the cluster are new.
    pub async fn recover_replica(&self) -> anyhow::Result<()> {
        let mut recovery = self.recovery.subscribe();
        tokio::select! {
            biased;
            // An operator has accepted a loss.
            _ = async { recovery.wait_for(|recovery| matches!(recovery, Recovery::Complete)).await.is_ok() } => {}
            result = self.catch_up_with_peers() => result?,
        }
        self.recovery.send_replace(Recovery::Complete);
        self.set_blocking_cause(None);
        self.raft.runtime_config().elect(true);
        Ok(())
    }

    async fn catch_up_with_peers(&self) -> anyhow::Result<()> {
        let own_node = get_node_index(*self.raft.node_id());
        let (peers, mut statuses) = (self.list_peers(), BTreeMap::new());
        let (mut required_log_id, mut founding_check, mut is_verified) = (None, None, false);
        let (start_time, mut warning_delay) = (Instant::now(), FIRST_WARNING_DELAY);
        loop {
            let replies = join_all(peers.iter().map(|&node| self.network.fetch_status(node, STATUS_TIMEOUT))).await;
            let replies = replies.into_iter().flatten().chain([self.get_status()]);
            statuses.extend(replies.map(|status| (get_node_index(status.raft_id), status)));
            let awaited_nodes: Vec<_> = peers.iter().copied().filter(|node| !statuses.contains_key(node)).collect();
            if !awaited_nodes.is_empty() {
                self.set_blocking_cause(None);
                self.update_recovery(Recovery::AwaitingPeers(awaited_nodes));
                if let Some(description) = self.describe_wait().filter(|_| start_time.elapsed() > warning_delay) {
                    warning_delay *= 4;
                    tracing::warn!(
                        "{description}. If that node is lost, start an empty one in its place, or run `coldq cloud \
                         accept-index-loss --index-peers {} --secret-file FILE`",
                        self.topology.get_addresses(Role::Index).join(",")
                    );
                }
            } else if !is_verified {
                match self.verify_peers().await? {
                    Verification::Passed => {
                        is_verified = true;
                        self.set_blocking_cause(None);
                        statuses.clear();
                        continue;
                    }
                    Verification::Pending => {}
                    Verification::AwaitingPeers(nodes) => statuses.retain(|node, _| !nodes.contains(node)),
                    Verification::Conflict(description) => self.set_blocking_cause(Some(description)),
                }
            } else if self.adopt_highest_vote(statuses.values()).await? {
                // A learner cannot campaign, so waiting for entries that only it has would never end.
                let voters = statuses.values().filter(|status| !status.is_learner);
                let last_log_id = voters.filter_map(|status| status.last_log_id).max();
                // Every poll bounds what was forgotten, so the lowest bound holds.
                let last_log_id = *required_log_id.insert(last_log_id.min(required_log_id.unwrap_or(last_log_id)));
                self.update_recovery(Recovery::Behind(last_log_id));
                let is_new = |status: &ReplicaStatus| status.last_log_id.is_none() && !status.has_discarded_files;
                if own_node == self.nodes[0] && statuses.values().all(is_new) {
                    let check = founding_check.get_or_insert_with(|| FoundingCheck::start(self));
                    if !self.is_cluster_new(check, start_time.elapsed() > FIRST_WARNING_DELAY).await {
                        sleep(FOUNDING_RETRY_INTERVAL).await;
                        continue;
                    }
                    let voters = statuses.values().map(|status| status.raft_id).collect();
                    self.raft.initialize(Membership::new_with_defaults(vec![voters], [])).await?;
                }
                if self.log.get_last_log_id() >= last_log_id {
                    return Ok(());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn is_cluster_new(&self, check: &mut FoundingCheck, is_overdue: bool) -> bool {
        let group = self.group;
        self.set_blocking_cause(match check.fetch_cluster_state(self).await {
            ClusterState::New => return true,
            ClusterState::Used(address) => Some(format!(
                "index group {group} has lost all its replicas, and {address} holds data. Restore them, or run `coldq \
                 cloud accept-index-loss --index-peers {} --secret-file FILE`",
                self.topology.get_addresses(Role::Index).join(",")
            )),
            ClusterState::Unknown(address) => is_overdue
                .then(|| format!("index group {group} is empty, and waits for {address}, which may hold data")),
        });
        false
    }

    /// Logs `cause` if it is new.
    pub fn set_blocking_cause(&self, cause: Option<String>) {
        let previous_cause = std::mem::replace(&mut *self.blocking_cause.lock(), cause.clone());
        if let Some(cause) = cause.filter(|cause| Some(cause) != previous_cause.as_ref()) {
            tracing::warn!("{cause}");
        }
    }

    fn update_recovery(&self, new_recovery: Recovery) {
        self.recovery.send_modify(|recovery| {
            if !matches!(recovery, Recovery::Complete) {
                *recovery = new_recovery;
            }
        });
    }

    /// Stores the vote without telling its candidate. Returns false while a lease of the old leader prevents that.
    async fn adopt_highest_vote(&self, statuses: impl Iterator<Item = &ReplicaStatus>) -> anyhow::Result<bool> {
        let highest_id = statuses.filter_map(|status| status.vote).map(|vote| vote.leader_id).max();
        let is_adopted = || self.log.get_vote().map(|vote| vote.leader_id) >= highest_id;
        if let Some(leader_id) = highest_id.filter(|_| !is_adopted()) {
            let vote = VoteOf::<RaftTypes> { leader_id, committed: false };
            self.raft.vote(VoteRequest::new(vote, self.log.get_last_log_id())).await?;
        }
        Ok(is_adopted())
    }

    /// Says why the replica cannot take part without its peers.
    pub fn describe_wait(&self) -> Option<String> {
        if let Some(cause) = self.blocking_cause.lock().clone() {
            return Some(cause);
        }
        let get_address = |&node: &NodeIndex| &*self.topology.get_addresses(Role::Index)[usize::from(node)];
        let (own_address, group) = (get_address(&get_node_index(*self.raft.node_id())), self.group);
        if self.is_out_of_space() {
            return Some(format!(
                "index node {own_address} has a full disk, and waits for space to follow group {group}"
            ));
        }
        let has_lost_files = match &*self.recovery.borrow() {
            Recovery::AwaitingPeers(nodes) => {
                let addresses = nodes.iter().map(get_address).collect::<Vec<_>>().join(" and ");
                return Some(format!(
                    "index node {own_address} waits for {addresses}, which may hold newer writes of group {group}"
                ));
            }
            Recovery::Behind(log_id) => log_id.is_some(),
            Recovery::Complete => self.has_discarded_files,
        };
        (has_lost_files && self.log.get_last_log_id().is_none()).then(|| {
            format!(
                "index node {own_address} has lost its replica of group {group}, and waits for a quorum of the others"
            )
        })
    }

    /// Fails if handling `message` could break a promise that the replica has forgotten.
    pub async fn check_recovery(&self, message: &RaftMessage) -> StoreResult<()> {
        let mut recovery = self.recovery.subscribe();
        let has_statuses = recovery.wait_for(|recovery| !matches!(recovery, Recovery::AwaitingPeers(_)));
        drop(timeout(MESSAGE_WAIT_TIMEOUT, has_statuses).await);
        match (&*recovery.borrow(), message) {
            (Recovery::AwaitingPeers(_), _) | (Recovery::Behind(_), RaftMessage::TransferLeader(_)) => {}
            (Recovery::Behind(log_id), RaftMessage::Vote(request) | RaftMessage::PreVote(request))
                if request.last_log_id < *log_id => {}
            _ => return Ok(()),
        }
        Err(StoreError::Unavailable("the replica is recovering".to_owned()))
    }
}
