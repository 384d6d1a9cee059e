//! The start of a replica, whose disk may be an old copy.
//!
//! Such a replica has forgotten votes and entries that it acknowledged, and cannot know that. Each of them was part of
//! a quorum with one of its peers, so it needs the status of *every* peer, and its own does not count. It then adopts
//! the highest vote, which excludes deposed leaders. Until its log has reached that of every voter, it does not
//! campaign and supports no candidate that is behind them. Peers that are themselves recovering answer too, so a group
//! survives the restart of all its replicas.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use openraft::raft::VoteRequest;
use openraft::storage::RaftLogReader;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{EntryPayload, Membership};
use tokio::time::{Instant, sleep, timeout};

use super::client::IndexClient;
use super::protocol::Command;
use super::raft_network::{RaftMessage, RaftRequest, ReplicaStatus, STATUS_TIMEOUT};
use super::replica::Replica;
use super::rows::ReadRows;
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
        self.raft.runtime_config().elect(true);
        Ok(())
    }

    async fn catch_up_with_peers(&self) -> anyhow::Result<()> {
        let own_node = get_node_index(*self.raft.node_id());
        let peers: Vec<NodeIndex> = self.nodes.iter().copied().filter(|&node| node != own_node).collect();
        let mut statuses = BTreeMap::new();
        let (mut required_log_id, mut logged_refusal) = (None, String::new());
        let (start_time, mut warning_delay) = (Instant::now(), FIRST_WARNING_DELAY);
        loop {
            let replies = join_all(peers.iter().map(|&node| self.network.fetch_status(node, STATUS_TIMEOUT))).await;
            let replies = replies.into_iter().flatten().chain([self.get_status()]);
            statuses.extend(replies.map(|status| (get_node_index(status.raft_id), status)));
            let awaited_nodes: Vec<_> = peers.iter().copied().filter(|node| !statuses.contains_key(node)).collect();
            if !awaited_nodes.is_empty() {
                self.update_recovery(Recovery::AwaitingPeers(awaited_nodes));
                if let Some(description) = self.describe_wait().filter(|_| start_time.elapsed() > warning_delay) {
                    warning_delay *= 4;
                    tracing::warn!(
                        "{description}. If that node is lost, start an empty one in its place, or run `coldq cloud \
                         accept-index-loss --index-peers {} --secret-file FILE`",
                        self.topology.get_addresses(Role::Index).join(",")
                    );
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
                    if let Err(error) = self.check_cluster_is_new().await {
                        let refusal = error.to_string();
                        if start_time.elapsed() > FIRST_WARNING_DELAY && refusal != logged_refusal {
                            tracing::warn!("{error:#}");
                            logged_refusal = refusal;
                        }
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

    /// Fails unless every node outside this group replies that it holds no objects. If one does hold some, the group
    /// has lost all its replicas, and with them the directory rows that lead listings to those objects.
    async fn check_cluster_is_new(&self) -> anyhow::Result<()> {
        let client = &IndexClient::new(self.topology.clone(), Duration::ZERO);
        let mut calls = Vec::new();
        for group in 0..self.topology.get_group_count() {
            let other_nodes = self.topology.get_replicas(group).into_iter().filter(|node| !self.nodes.contains(node));
            calls.extend(other_nodes.map(|node| async move {
                client.call_replica::<bool>(group, node, RaftRequest::HasObjects).await.with_context(|| {
                    let address = &self.topology.get_addresses(Role::Index)[usize::from(node)];
                    format!("index group {} is empty, and waits for {address}, which may hold objects", self.group)
                })
            }));
        }
        let replies = join_all(calls).await;
        ensure!(
            !replies.iter().flatten().any(|&has_objects| has_objects),
            "index group {} has lost all its replicas. Restore them, or run `coldq cloud accept-index-loss`",
            self.group
        );
        replies.into_iter().try_for_each(|reply| reply.map(drop))
    }

    /// Also reads the log, because a restarted replica has only the rows of its last checkpoint until it has a leader.
    pub async fn has_objects(&self) -> io::Result<bool> {
        let mut start_index = self.state_machine.get_last_applied_id().map_or(0, |log_id| log_id.index + 1);
        let end_index = self.log.get_last_log_id().map_or(0, |log_id| log_id.index + 1);
        while start_index < end_index {
            let entries = self.log.clone().limited_get_log_entries(start_index, end_index).await?;
            let Some(last_entry) = entries.last() else { break };
            start_index = last_entry.log_id.index + 1;
            for entry in &entries {
                if let EntryPayload::Normal(proposal) = &entry.payload
                    && matches!(*proposal.command, Command::PutObject { .. } | Command::CompleteUpload { .. })
                {
                    return Ok(true);
                }
            }
        }
        // The rows are read last, so that they include the entries that were purged in the meantime.
        self.state_machine.get_view().has_objects()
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
        let get_address = |&node: &NodeIndex| &*self.topology.get_addresses(Role::Index)[usize::from(node)];
        let (own_address, group) = (get_address(&get_node_index(*self.raft.node_id())), self.group);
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
