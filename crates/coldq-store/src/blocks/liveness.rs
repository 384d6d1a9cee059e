//! Finds the store nodes that do not answer. Each node watches only its successors in the peer list, up to the first
//! that answers, so idle traffic does not grow with the cluster.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{BlockNode, BlockRequest};
use crate::rpc::Peer;
use crate::topology::{NodeIndex, Role};

const PING_INTERVAL: Duration = Duration::from_millis(300);
const PING_TIMEOUT: Duration = Duration::from_millis(400);

/// Reports silent successors to the index, and publishes them in `silent_nodes`.
pub async fn watch_successors(node: Arc<BlockNode>, silent_nodes: watch::Sender<Vec<NodeIndex>>) {
    // Pings have their own connections, so that they never wait behind blocks.
    let peers = node.index.topology.create_peers(Role::Store);
    loop {
        sleep(PING_INTERVAL).await;
        // A node that reaches no peer is probably the one that is cut off or overloaded, and reports nothing.
        let mut successors = node.iterate_nodes(usize::from(node.node_index)).skip(1);
        let mut nodes = Vec::new();
        loop {
            match successors.next() {
                Some(successor) if is_reachable(&peers[usize::from(successor)], PING_TIMEOUT).await => break,
                Some(successor) => nodes.push(successor),
                None => break nodes.clear(),
            }
        }
        if !nodes.is_empty() {
            node.index.report_silent_nodes(nodes.clone()).await;
        }
        silent_nodes.send_replace(nodes);
    }
}

pub(super) async fn is_reachable(peer: &Peer, ping_timeout: Duration) -> bool {
    matches!(timeout(ping_timeout, peer.call::<()>(&BlockRequest::Ping, 0)).await, Ok(Ok(())))
}
