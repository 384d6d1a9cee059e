//! Restarts an index group whose quorum is lost, at an operator's request.
//!
//! A missing node may return at any moment, and the group then accepts writes again. So the reachable replicas, which
//! are a majority, are first suspended: they exchange no Raft messages, and their logs stay as the restart saw them.
//! Each adopts the new term before it resumes, which excludes every leader of an older one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::{join_all, try_join_all};
use openraft::raft::AppendEntriesRequest;
use openraft::type_config::alias::VoteOf;
use openraft::{Entry, EntryPayload, LogId, Membership};
use tokio::time::{Instant, timeout};

use super::client::IndexClient;
use super::history::{History, MAX_TERM_INCREMENT, Term};
use super::history_verification::describe_conflict;
use super::protocol::Query;
use super::raft_network::{RaftRequest, ReplicaStatus};
use super::replica::Replica;
use super::{RaftId, RaftTypes, generate_raft_id};
use crate::topology::{GroupIndex, NodeIndex, Role};

/// Puts the restarted group beyond the elections that only an unreachable replica has seen. If that one returns, it is
/// rebuilt if it has applied an entry that the group lacks.
const TERM_INCREMENT: u64 = MAX_TERM_INCREMENT << 12;
/// Ends the suspension if the operator's command dies.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(20);
/// For the Raft messages that a replica is still handling.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESTART_ATTEMPTS: usize = 3;

type ReplicaStatuses = Vec<(NodeIndex, Option<ReplicaStatus>)>;

impl Replica {
    /// Returns the status after the last Raft message has been handled.
    pub async fn set_suspension(&self, is_suspended: bool) -> anyhow::Result<ReplicaStatus> {
        let mut end_time = timeout(SUSPENSION_TIMEOUT, self.suspension_end_time.write()).await?;
        *end_time = Instant::now() + if is_suspended { SUSPENSION_PERIOD } else { Duration::ZERO };
        *self.network.silence_end_time.lock() = *end_time;
        Ok(self.get_status())
    }

    /// Adopts `vote`. With `voters`, also makes this replica's log the group's, by appending their membership as the
    /// leader of that vote would.
    pub async fn force_vote(&self, vote: VoteOf<RaftTypes>, voters: Option<BTreeSet<RaftId>>) -> anyhow::Result<()> {
        let end_time = self.suspension_end_time.read().await;
        // The margin covers the peers, whose suspension may have started earlier.
        ensure!(*end_time > Instant::now() + SUSPENSION_PERIOD / 4, "the replica's suspension has expired");
        let mut request = AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit: None };
        if let Some(voters) = voters {
            request.prev_log_id = self.log.get_last_log_id();
            request.entries.push(Entry {
                log_id: LogId::new(vote.leader_id, request.prev_log_id.map_or(0, |log_id| log_id.index + 1)),
                payload: EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
            });
            tracing::warn!("index group {} continues from this replica; writes that it lacks are lost", self.group);
        }
        ensure!(self.raft.append_entries(request).await?.is_ok(), "the replica has a higher vote than {vote}");
        Ok(())
    }
}

fn list_answering_nodes(statuses: &ReplicaStatuses) -> Vec<NodeIndex> {
    statuses.iter().filter(|(_, status)| status.is_some()).map(|&(node, _)| node).collect()
}

/// Returns what changes when the group elects a leader, or when a replica hears from a node that has returned.
fn summarize_statuses(statuses: &ReplicaStatuses) -> Vec<impl PartialEq> {
    let answers = statuses.iter().filter_map(|(node, status)| Some((*node, status.as_ref()?)));
    answers.map(|(node, status)| (node, status.last_log_id, &status.wait_description)).collect()
}

impl IndexClient {
    /// Returns false, and changes nothing, if the group has a leader.
    pub async fn restart_leaderless_group(&self, group: GroupIndex) -> anyhow::Result<bool> {
        for _ in 0..MAX_RESTART_ATTEMPTS {
            let initial_statuses = self.fetch_replica_statuses(group).await;
            if self.run_query::<()>(group, None, Query::ConfirmLeader).await.is_ok() {
                return Ok(false);
            }
            // A silent node is not suspended, because a paused one would get the request when it resumes.
            let nodes = list_answering_nodes(&initial_statuses);
            let suspended_statuses = self.set_suspensions(group, &nodes, true).await;
            let statuses = self.fetch_replica_statuses(group).await;
            // The wait for a silent node has taken seconds.
            let final_statuses = self.set_suspensions(group, &nodes, true).await;
            let is_unchanged = [&suspended_statuses, &statuses, &final_statuses]
                .into_iter()
                .all(|statuses| summarize_statuses(statuses) == summarize_statuses(&initial_statuses));
            let result = if is_unchanged { self.force_restart(group, &statuses).await } else { Ok(()) };
            self.set_suspensions(group, &nodes, false).await;
            result?;
            if is_unchanged {
                self.run_query::<()>(group, None, Query::ConfirmLeader).await?;
                return Ok(true);
            }
        }
        bail!("its replicas changed during each of {MAX_RESTART_ATTEMPTS} attempts")
    }

    async fn set_suspensions(&self, group: GroupIndex, nodes: &[NodeIndex], is_suspended: bool) -> ReplicaStatuses {
        let set_suspension = |node| async move {
            (node, self.call_replica(group, node, RaftRequest::SetSuspension { is_suspended }).await.ok())
        };
        join_all(nodes.iter().copied().map(set_suspension)).await
    }

    async fn force_restart(&self, group: GroupIndex, all_statuses: &ReplicaStatuses) -> anyhow::Result<()> {
        let (mut statuses, mut lost_nodes) = (Vec::new(), Vec::new());
        for (node, status) in all_statuses {
            match status {
                Some(status) => statuses.push((*node, status)),
                None => lost_nodes.push(*node),
            }
        }
        let addresses = self.topology.get_addresses(Role::Index);
        ensure!(
            statuses.len() > lost_nodes.len(),
            "no answer from {}, and a majority of the replicas must run; start an empty node in place of a lost one",
            lost_nodes.iter().map(|&node| &*addresses[usize::from(node)]).collect::<Vec<_>>().join(" and ")
        );
        let nodes = list_answering_nodes(all_statuses);
        let fetch_history = |&node| self.call_replica::<History>(group, node, RaftRequest::GetHistory);
        let histories = try_join_all(nodes.iter().map(fetch_history)).await?;
        if let Some(description) = describe_conflict(&self.topology, group, &nodes, &Vec::from_iter(&histories)) {
            bail!(description);
        }
        statuses.sort_by_key(|(_, status)| status.last_log_id);
        let (source_node, _) = *statuses.last().context("no replica")?;
        let terms = statuses.iter().filter_map(|(_, status)| status.vote).map(|vote| vote.leader_id.term.0);
        let term = Term(terms.max().unwrap_or_default() + TERM_INCREMENT);
        let vote = VoteOf::<RaftTypes>::new_committed(term, generate_raft_id(source_node));
        // The leader replaces a generated ID when a node with another one answers in its place.
        let voters = statuses.iter().map(|(_, status)| status.raft_id);
        let voters: BTreeSet<_> = voters.chain(lost_nodes.iter().copied().map(generate_raft_id)).collect();
        // The source is last, so that its entry exists only if all the others have the vote.
        for &(node, _) in &statuses {
            let voters = (node == source_node).then(|| voters.clone());
            self.call_replica::<()>(group, node, RaftRequest::ForceVote { vote, voters }).await?;
        }
        // Two replicas with older logs could elect each other. With all peers present, they recover from the source.
        statuses
            .retain(|&(node, status)| node == source_node || status.last_log_id.is_none() || !lost_nodes.is_empty());
        for &(node, _) in &statuses {
            let request = RaftRequest::SkipRecovery { absent_nodes: lost_nodes.clone(), leader_id: vote.leader_id };
            self.call_replica::<()>(group, node, request).await?;
        }
        Ok(())
    }
}
