//! Keeps replicas of different histories apart.
//!
//! Invariant: two replicas exchange Raft messages only if their histories were found free of conflicts after both had
//! started, and after any loss that was accepted without one of them. A replica that its peers prove foreign discards
//! itself, as does one that conflicts only by blank entries. After any other conflict, the starting replicas wait for the operator.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use openraft::type_config::alias::LeaderIdOf;
use tokio::time::sleep;

use super::history::{History, find_replica_with_obsolete_blanks, has_conflict};
use super::recovery::Recovery;
use super::replica::Replica;
use super::{RaftTypes, get_node_index};
use crate::error::StoreResult;
use crate::topology::{GroupIndex, NodeIndex, Role, Topology};

const VERIFICATION_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, PartialEq)]
pub struct UnverifiedPeers {
    /// No Raft message is sent to these nodes or accepted from them.
    pub nodes: Vec<NodeIndex>,
    /// The leader ID of the last loss that was accepted while the replica ran.
    pub restart_leader_id: Option<LeaderIdOf<RaftTypes>>,
}

pub enum Verification {
    Passed,
    /// The histories are about to change.
    Pending,
    AwaitingPeers(Vec<NodeIndex>),
    /// Describes a conflict that only the operator can resolve.
    Conflict(String),
}

impl Replica {
    pub async fn read_history(&self) -> io::Result<History> {
        // Read first, because the claim must hold for the log that is read afterwards.
        let is_recovered = matches!(*self.recovery.borrow(), Recovery::Complete);
        let restart_leader_id = self.network.unverified_peers.lock().restart_leader_id;
        let mut history = self.log.summarize_entries();
        let History { first_ids: applied_first_ids, last_id: applied_id, .. } =
            self.state_machine.summarize_entries().await?;
        // While a snapshot is installed, the rows are ahead of the log.
        if !history.contains_entry(applied_id) {
            (history.first_ids, history.last_id) = (Vec::new(), applied_id);
        }
        history.first_ids.extend(applied_first_ids);
        history.first_ids.sort_by_key(|log_id| log_id.index);
        history.first_ids.dedup_by_key(|log_id| log_id.leader_id);
        let earlier_id = self.state_machine.get_previously_applied_id();
        history.committed_id = applied_id.max(earlier_id.filter(|_| history.contains_entry(earlier_id)));
        history.is_current =
            is_recovered && history.committed_id.is_some_and(|log_id| Some(log_id.leader_id) >= restart_leader_id);
        Ok(history)
    }

    /// Reports damage if both peers prove that this replica is from another history.
    pub async fn discard_if_foreign(&self) -> StoreResult<()> {
        let history = self.read_history().await?;
        let peers = try_join_all(self.list_peers().into_iter().map(|node| self.network.fetch_history(node))).await?;
        let peers = Vec::from_iter(&peers);
        let (own_node, mut nodes) = (get_node_index(*self.raft.node_id()), self.list_peers());
        nodes.push(own_node);
        if find_node_with_obsolete_blanks(&nodes, &[&peers[..], &[&history]].concat()) == Some(own_node) {
            self.damage.report_damage(
                "the last leaders in the log committed nothing, and both peers have all its writes".to_owned(),
            );
        } else if history.is_foreign(&peers) {
            let applied_id = history.committed_id.map_or("none".to_owned(), |log_id| log_id.to_string());
            self.damage.report_damage(format!(
                "both peers have another history, which conflicts with the applied entry {applied_id} or its successors"
            ));
        }
        Ok(())
    }

    pub async fn verify_peers(&self) -> io::Result<Verification> {
        let (initial_state, mut nodes) = (self.network.unverified_peers.lock().clone(), self.list_peers());
        let replies = join_all(nodes.iter().map(|&node| self.network.fetch_history(node))).await;
        if replies.iter().any(Result::is_err) {
            let silent_nodes = nodes.into_iter().zip(&replies).filter(|(_, reply)| reply.is_err());
            return Ok(Verification::AwaitingPeers(silent_nodes.map(|(node, _)| node).collect()));
        }
        let own_history = self.read_history().await?;
        let histories = Vec::from_iter(replies.iter().flatten().chain([&own_history]));
        nodes.push(get_node_index(*self.raft.node_id()));
        let obsolete_node = find_node_with_obsolete_blanks(&nodes, &histories);
        for (index, &node) in nodes.iter().enumerate() {
            let mut peers = histories.clone();
            if peers.remove(index).is_foreign(&peers) || obsolete_node == Some(node) {
                // Only that replica can read the histories in the order that makes the verdict certain.
                let _ = self.network.request_discard_if_foreign(node).await;
                return Ok(Verification::Pending);
            }
        }
        if let Some(description) = describe_conflict(&self.topology, self.group, &nodes, &histories) {
            return Ok(Verification::Conflict(description));
        }
        if let Some(description) = self.describe_unknown_leader(&nodes, &histories).await {
            return Ok(Verification::Conflict(description));
        }
        let mut state = self.network.unverified_peers.lock();
        if *state != initial_state {
            return Ok(Verification::Pending);
        }
        state.nodes.clear();
        Ok(Verification::Passed)
    }

    /// Verifies the node that was absent from an accepted loss, which may return without a restart.
    pub async fn verify_returning_peers(&self) -> io::Result<Infallible> {
        loop {
            sleep(VERIFICATION_INTERVAL).await;
            let has_unverified_peers = !self.network.unverified_peers.lock().nodes.is_empty();
            // The histories differ by a committed entry only once this replica is current.
            if has_unverified_peers && self.read_history().await?.is_current {
                self.set_blocking_cause(match self.verify_peers().await? {
                    Verification::Conflict(description) => Some(description),
                    _ => None,
                });
            }
        }
    }
}

fn find_node_with_obsolete_blanks(nodes: &[NodeIndex], histories: &[&History]) -> Option<NodeIndex> {
    let by_node = BTreeMap::from_iter(nodes.iter().copied().zip(histories.iter().copied()));
    let index = find_replica_with_obsolete_blanks(&Vec::from_iter(by_node.values().copied()))?;
    by_node.into_keys().nth(index)
}

/// Returns `None` unless the `histories` of `nodes` conflict.
pub fn describe_conflict(
    topology: &Topology,
    group: GroupIndex,
    nodes: &[NodeIndex],
    histories: &[&History],
) -> Option<String> {
    if !has_conflict(histories) {
        return None;
    }
    let list_others = |index: usize| [&histories[..index], &histories[index + 1..]].concat();
    let resolves_conflict = |&index: &usize| !has_conflict(&list_others(index));
    let mut indexes = Vec::from_iter((0..nodes.len()).filter(resolves_conflict));
    let get_address = |&index: &usize| &*topology.get_addresses(Role::Index)[usize::from(nodes[index])];
    let differs_from_pair = |&index: &usize| histories[index].would_replace_common_entry(&list_others(index));
    if let Some(index) = (0..nodes.len()).find(differs_from_pair).filter(|_| indexes.len() == nodes.len()) {
        return Some(format!(
            "index group {group} has different histories on {} and its peers. To keep that node's history, restart \
             one of its peers without its directory `group-{group}`. To abandon it, do so with that node alone",
            get_address(&index)
        ));
    }
    // A node that differs from both others may be the only one with the right history.
    let is_single = indexes.len() == 1;
    if indexes.is_empty() {
        indexes.extend(0..nodes.len());
    }
    indexes.sort_by_key(|&index| nodes[index]);
    let names = Vec::from_iter(indexes.iter().map(get_address).chain(is_single.then_some("its peers")));
    Some(format!(
        "index group {group} has different histories on {}. Restart each node whose history is to be abandoned \
         without its directory `group-{group}`",
        names.join(" and ")
    ))
}
