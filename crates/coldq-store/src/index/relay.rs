//! Passes requests on to a group's leader, for store nodes that can reach only its followers.

use openraft::RaftMetrics;

use super::protocol::{IndexRequest, Operation};
use super::replica::Replica;
use super::{RaftTypes, get_node_index};
use crate::error::StoreError;
use crate::rpc::{CallError, Peer, Reply};

pub async fn relay_request(replica: &Replica, index_peers: &[Peer], request: IndexRequest, reply: Reply) {
    let Some(leader) = replica.raft.current_leader().await.filter(|leader| leader != replica.raft.node_id()) else {
        return reply.send::<()>(Err(StoreError::NotLeader));
    };
    let request = IndexRequest { is_relayed: false, ..request };
    let (peer, waiter) = (&index_peers[usize::from(get_node_index(leader))], replica.raft.wait(None));
    let has_other_leader = |metrics: &RaftMetrics<RaftTypes>| metrics.current_leader != Some(leader);
    let was_sent = tokio::select! {
        // This node's memory budget bounds these calls.
        result = peer.call_encoded(&request, Default::default(), 0) => match result {
            Ok((message, _)) => return reply.send_encoded(&message),
            Err(error) => !matches!(error, CallError::NotSent(_)),
        },
        _ = waiter.metrics(has_other_leader, "the leader changes") => true,
    };
    let is_uncertain = was_sent && matches!(request.operation, Operation::Write(..));
    reply.send::<()>(Err(if is_uncertain { StoreError::OutcomeUnknown } else { StoreError::NotLeader }));
}
