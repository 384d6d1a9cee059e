//! Deletes blocks in the background. A sweep removes any copy that this misses.
//!
//! One gateway deletes all scratch objects of a query, whose blocks are on every node. A call per node and request
//! would occupy its core for seconds, during the next query. So each node's blocks are collected, and calls are paced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::sweep::Uploads;
use super::{BlockNode, BlockRequest};
use crate::error::StoreResult;
use crate::object::{Block, BlockId, LocatedBlock};
use crate::topology::NodeIndex;

/// Downloads that started before a deletion get this long, and a second per `GRACE_BYTES_PER_SECOND`, to finish.
pub(super) const MIN_DELETION_GRACE: Duration = Duration::from_secs(5);
const MAX_DELETION_GRACE: Duration = Duration::from_secs(120);
const GRACE_BYTES_PER_SECOND: u64 = 50 << 20;
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);
/// 1,000 nodes are reached in 10 s.
const CALL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct DeletionQueue {
    ids_by_node: Mutex<BTreeMap<NodeIndex, Vec<BlockId>>>,
    added_signal: Notify,
}

impl DeletionQueue {
    fn add_blocks(&self, blocks: Vec<LocatedBlock>) {
        let mut ids_by_node = self.ids_by_node.lock();
        for located in blocks {
            for (position, &node) in located.nodes.iter().enumerate() {
                ids_by_node.entry(node).or_default().push(located.get_shard(position).id);
            }
        }
        self.added_signal.notify_one();
    }

    /// Removes the blocks of the first node after `previous_node`, in ring order, that has any.
    fn take_next_node(&self, previous_node: NodeIndex) -> Option<(NodeIndex, Vec<BlockId>)> {
        let mut ids_by_node = self.ids_by_node.lock();
        let (&node, _) = ids_by_node.range(previous_node.saturating_add(1)..).chain(&*ids_by_node).next()?;
        ids_by_node.remove_entry(&node)
    }
}

impl BlockNode {
    /// Deletes the blocks of deleted or replaced objects, after downloads have had time to finish.
    pub fn delete_freed_blocks(self: &Arc<Self>, objects: Vec<Vec<LocatedBlock>>) {
        let get_size = |blocks: &Vec<LocatedBlock>| blocks.iter().map(|located| u64::from(located.block.size)).sum();
        let max_size: u64 = objects.iter().map(get_size).max().unwrap_or_default();
        let grace = MIN_DELETION_GRACE + Duration::from_secs(max_size / GRACE_BYTES_PER_SECOND);
        self.delete_blocks(objects.into_iter().flatten().collect(), grace.min(MAX_DELETION_GRACE));
    }

    pub fn delete_blocks(self: &Arc<Self>, blocks: Vec<LocatedBlock>, delay: Duration) {
        if !blocks.is_empty() {
            let this = self.clone();
            tokio::spawn(async move {
                sleep(delay).await;
                this.deletions.add_blocks(blocks);
            });
        }
    }

    /// Has `node` delete the file that an abandoned attempt to write `block` may have left.
    pub(super) fn discard_excess_file(self: &Arc<Self>, node: NodeIndex, block: Block, file_id: BlockId) {
        let this = self.clone();
        tokio::spawn(async move {
            // The delay lets a late write finish first.
            sleep(MIN_DELETION_GRACE).await;
            let request = BlockRequest::DeleteIfUnreferenced { block, file_id };
            let _ = timeout(DELETION_TIMEOUT, this.call_peer(node, request, Bytes::new(), 0)).await;
        });
    }

    /// Keeps the file if a repair has meanwhile made this node its holder, or a holder lacks its own.
    pub(super) async fn delete_unreferenced_file(&self, block: Block, file_id: BlockId) -> StoreResult<()> {
        self.sweep_files(block.id.group, &[file_id], Uploads::Ended).await
    }

    pub async fn send_deletions(self: Arc<Self>) {
        let mut previous_node = self.node_index;
        loop {
            let Some((node, ids)) = self.deletions.take_next_node(previous_node) else {
                self.deletions.added_signal.notified().await;
                continue;
            };
            previous_node = node;
            let this = self.clone();
            tokio::spawn(async move {
                let _ = timeout(DELETION_TIMEOUT, this.call_peer(node, BlockRequest::Delete { ids }, Bytes::new(), 0))
                    .await;
            });
            sleep(CALL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::object::Block;

    #[test]
    fn blocks_are_merged_by_node_and_taken_in_ring_order() {
        let queue = DeletionQueue::default();
        let ids = [BlockId::generate(0, 1), BlockId::generate(0, 1)];
        for (id, nodes) in ids.into_iter().zip([vec![1, 7], vec![7, 4]]) {
            queue.add_blocks(vec![LocatedBlock { block: Block { id, size: 1 }, nodes }]);
        }

        let batches = [4, 7, 1, 4].map(|previous_node| queue.take_next_node(previous_node));

        assert_eq!(batches, [Some((7, ids.to_vec())), Some((1, vec![ids[0]])), Some((4, vec![ids[1]])), None]);
    }
}
