//! Tells a new cluster from one in which a group has lost all its replicas.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use openraft::EntryPayload;
use openraft::storage::RaftLogReader;
use tokio::time::{Instant, timeout};

use super::client::IndexClient;
use super::protocol::Command;
use super::raft_network::RaftRequest;
use super::replica::Replica;
use super::rows::ReadRows;
use crate::blocks::BlockRequest;
use crate::rpc::Peer;
use crate::topology::{GroupIndex, Role};

/// A large cluster must start although some machines never do, so after this time most store nodes suffice.
const ALL_STORE_NODES_TIMEOUT: Duration = Duration::from_secs(5);
const STORE_NODE_TIMEOUT: Duration = Duration::from_secs(3);

pub enum ClusterState {
    New,
    /// The node with this address holds objects or blocks, or has seen the group working.
    Used(String),
    /// The node with this address has not answered.
    Unknown(String),
}

pub struct FoundingCheck {
    start_time: Instant,
    /// The store nodes that have not replied that they are empty.
    pending_peers: Vec<Peer>,
}

impl FoundingCheck {
    pub fn start(replica: &Replica) -> Self {
        Self { start_time: Instant::now(), pending_peers: replica.topology.create_peers(Role::Store) }
    }

    /// Asks the store nodes for blocks and markers, and the index nodes outside the group for objects. A listing finds those objects
    /// only through the group's directory rows.
    pub async fn fetch_cluster_state(&mut self, replica: &Replica) -> ClusterState {
        let topology = &replica.topology;
        let client = &IndexClient::new(topology.clone(), Duration::ZERO);
        let mut index_calls = Vec::new();
        for group in 0..topology.get_group_count() {
            let other_nodes = topology.get_replicas(group).into_iter().filter(|node| !replica.nodes.contains(node));
            index_calls.extend(other_nodes.map(|node| async move {
                let address = topology.get_addresses(Role::Index)[usize::from(node)].clone();
                (address, client.call_replica::<bool>(group, node, RaftRequest::HasObjects).await.ok())
            }));
        }
        let store_calls = self.pending_peers.iter().map(|peer| ask_store_node(peer, replica.group));
        let (index_replies, mut store_replies) = tokio::join!(join_all(index_calls), join_all(store_calls));
        let mut store_answers = store_replies.iter().map(|&(_, has_blocks)| has_blocks);
        self.pending_peers.retain(|_| store_answers.next() != Some(Some(false)));
        let has_enough_replies = self.start_time.elapsed() > ALL_STORE_NODES_TIMEOUT
            && 2 * self.pending_peers.len() < topology.get_addresses(Role::Store).len();
        store_replies.retain(|(_, reply)| reply.is_some() || !has_enough_replies);
        find_blocking_state(&index_replies).or(find_blocking_state(&store_replies)).unwrap_or(ClusterState::New)
    }
}

fn find_blocking_state(replies: &[(String, Option<bool>)]) -> Option<ClusterState> {
    let find_address = |answer| replies.iter().find(|reply| reply.1 == answer).map(|reply| reply.0.clone());
    find_address(Some(true)).map(ClusterState::Used).or(find_address(None).map(ClusterState::Unknown))
}

async fn ask_store_node(peer: &Peer, group: GroupIndex) -> (String, Option<bool>) {
    let reply = timeout(STORE_NODE_TIMEOUT, peer.call_idempotent(&BlockRequest::HasUsedIndex { group })).await;
    (peer.address.clone(), reply.ok().and_then(Result::ok))
}

impl Replica {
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
        self.state_machine.get_view().await.has_objects()
    }
}
