//! Tells a fork of an idle group from a history in which one replica lagged and another has an old disk.
//!
//! In both, one starting replica has writes of a leader that neither peer has seen, so the index alone cannot decide.
//! The first store nodes therefore record each leader of the group. A leader that they do not know is another cloud's.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, pending};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::history::{History, find_leader_of_one_replica};
use super::recovery::Recovery;
use super::replica::Replica;
use crate::blocks::BlockRequest;
use crate::rpc::Peer;
use crate::topology::{NodeIndex, Role};

/// One of these store nodes must run, and have its record, for such a replica to start without the operator.
const RECORDING_NODE_COUNT: usize = 5;
const RECORDING_INTERVAL: Duration = Duration::from_millis(200);
const STORE_NODE_TIMEOUT: Duration = Duration::from_secs(3);

async fn call_store_node<T: DeserializeOwned>(peer: &Peer, request: BlockRequest) -> Option<T> {
    timeout(STORE_NODE_TIMEOUT, peer.call_idempotent(&request)).await.ok()?.ok()
}

/// `replies` has each recording node's reply to `HasIndexTerm`: `None` if it is silent, `Some(None)` if it has no records.
///
/// Such a node is new, or has only run an earlier release. One new disk must not decide for silent nodes with records.
fn can_follow_leader(replies: &[Option<Option<bool>>]) -> bool {
    let empty_node_count = replies.iter().filter(|reply| **reply == Some(None)).count();
    replies.contains(&Some(Some(true))) || empty_node_count * 2 > replies.len() && !replies.contains(&Some(Some(false)))
}

impl Replica {
    fn create_recording_peers(&self) -> Vec<Peer> {
        self.topology.create_peers(Role::Store).into_iter().take(RECORDING_NODE_COUNT).collect()
    }

    pub async fn record_leaders(&self) -> Infallible {
        // The recovery verifies the replica's history.
        drop(self.recovery.subscribe().wait_for(|recovery| matches!(recovery, Recovery::Complete)).await);
        join_all(self.create_recording_peers().iter().map(|peer| self.record_leaders_on_node(peer))).await;
        pending().await
    }

    async fn record_leaders_on_node(&self, peer: &Peer) -> Infallible {
        let mut recorded_leader_id = None;
        loop {
            sleep(RECORDING_INTERVAL).await;
            let leader_id = self.state_machine.get_last_applied_id().map(|log_id| log_id.leader_id);
            if leader_id != recorded_leader_id
                && let Ok(history) = self.read_history().await
            {
                let terms = history.first_ids.iter().map(|log_id| log_id.leader_id.term.0).collect();
                let request = BlockRequest::RecordIndexTerms { group: self.group, terms };
                if call_store_node::<()>(peer, request).await.is_some() {
                    recorded_leader_id = leader_id;
                }
            }
        }
    }

    /// Returns `None` unless one of `nodes` has writes of a leader that neither its peers nor the store nodes know.
    pub async fn describe_unknown_leader(&self, nodes: &[NodeIndex], histories: &[&History]) -> Option<String> {
        let (index, leader_id) = find_leader_of_one_replica(histories)?;
        let (group, term, peers) = (self.group, leader_id.term.0, self.create_recording_peers());
        let ask_node = |peer| call_store_node::<Option<bool>>(peer, BlockRequest::HasIndexTerm { group, term });
        let replies = join_all(peers.iter().map(ask_node)).await;
        if can_follow_leader(&replies) {
            return None;
        }
        let addresses = self.topology.get_addresses(Role::Index);
        let silent_node_note = match replies.iter().position(Option::is_none) {
            Some(position) => format!(" ({} has not answered)", peers[position].address),
            None => String::new(),
        };
        Some(format!(
            "index group {group} may have two histories: {} has writes of a leader that no other node knows\
             {silent_node_note}. To abandon them, restart that node without its directory `group-{group}`. To keep \
             them, run `coldq cloud accept-index-loss --index-peers {} --secret-file FILE`",
            addresses[usize::from(nodes[index])],
            addresses.join(",")
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::can_follow_leader;

    #[test]
    fn unknown_leader_is_followed_only_if_a_majority_of_store_nodes_has_no_records() {
        let (silent, empty, lacks_term, has_term) = (None, Some(None), Some(Some(false)), Some(Some(true)));
        assert!(can_follow_leader(&[empty]));
        assert!(can_follow_leader(&[empty, empty, silent]));
        assert!(can_follow_leader(&[silent, lacks_term, has_term]));
        assert!(!can_follow_leader(&[empty, silent, silent]));
        assert!(!can_follow_leader(&[empty, empty, silent, silent]));
        assert!(!can_follow_leader(&[empty, empty, lacks_term]));
        assert!(!can_follow_leader(&[silent]));
    }
}
