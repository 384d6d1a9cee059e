//! Restarts an index group whose quorum is lost, at an operator's request.

use anyhow::{Context, ensure};

use super::client::IndexClient;
use super::generate_raft_id;
use super::protocol::Query;
use super::raft_network::RaftRequest;
use super::replica::Replica;
use crate::topology::{GroupIndex, GroupMask, Role};

/// Puts the restarted group beyond any term that an unreachable replica may have. If that one returns, it loses every
/// election, and is rebuilt if it has applied an entry that the group lacks.
const TERM_INCREMENT: u64 = 1 << 32;

impl Replica {
    /// Returns the groups that a listing must visit, whatever the directory rows say. After a loss that is all of them,
    /// because other groups keep the keys that lost rows referred to, and gateways cache those rows.
    pub fn get_unrecorded_groups(&self) -> GroupMask {
        let has_lost_rows =
            self.state_machine.get_last_applied_id().is_some_and(|id| id.leader_id.term >= TERM_INCREMENT);
        if has_lost_rows { GroupMask::MAX >> (GroupMask::BITS - u32::from(self.topology.get_group_count())) } else { 0 }
    }
}

impl IndexClient {
    pub async fn force_restart(&self, group: GroupIndex) -> anyhow::Result<()> {
        let (mut statuses, mut lost_nodes) = (Vec::new(), Vec::new());
        for (node, status) in self.fetch_replica_statuses(group).await {
            match status {
                Some(status) => statuses.push((node, status)),
                None => lost_nodes.push(node),
            }
        }
        let addresses = self.topology.get_addresses(Role::Index);
        ensure!(
            statuses.len() > lost_nodes.len(),
            "no answer from {}, and a majority of the replicas must run; start an empty node in place of a lost one",
            lost_nodes.iter().map(|&node| &*addresses[usize::from(node)]).collect::<Vec<_>>().join(" and ")
        );
        let (source_node, _) = statuses.iter().max_by_key(|(_, status)| status.last_log_id).context("no replica")?;
        let terms = statuses.iter().filter_map(|(_, status)| status.vote).map(|vote| vote.leader_id.term);
        let term = terms.max().unwrap_or_default() + TERM_INCREMENT;
        // The leader replaces a generated ID when a node with another one answers in its place.
        let voters = statuses.iter().map(|(_, status)| status.raft_id);
        let voters = voters.chain(lost_nodes.into_iter().map(generate_raft_id)).collect();
        self.call_replica::<()>(group, *source_node, RaftRequest::ForceMembership { term, voters }).await?;
        for (node, _) in &statuses {
            self.call_replica::<()>(group, *node, RaftRequest::SkipRecovery).await?;
        }
        Ok(self.run_query(group, None, Query::ConfirmLeader).await?)
    }
}
