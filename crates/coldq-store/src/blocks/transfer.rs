//! Reads, writes and deletes blocks wherever they are in the cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;

use super::disk::WriteMode;
use super::{BlockNode, BlockRange, BlockRequest};
use crate::error::StoreResult;
use crate::object::{Block, BlockId, LocatedBlock};
use crate::topology::NodeIndex;

/// Downloads that started before a deletion get this long, and a second per `GRACE_BYTES_PER_SECOND`, to finish.
const MIN_DELETION_GRACE: Duration = Duration::from_secs(5);
const MAX_DELETION_GRACE: Duration = Duration::from_secs(120);
const GRACE_BYTES_PER_SECOND: u64 = 50 << 20;
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);

/// A stored block that is deleted on drop, unless the index may refer to it.
pub struct UncommittedBlock {
    node: Arc<BlockNode>,
    located: Option<LocatedBlock>,
}

impl UncommittedBlock {
    /// Releases the responsibility for deleting the block.
    pub fn release_block(mut self) -> LocatedBlock {
        self.located.take().expect("only this method takes the block")
    }
}

impl Drop for UncommittedBlock {
    fn drop(&mut self) {
        self.node.delete_blocks(self.located.take().into_iter().collect(), Duration::ZERO);
    }
}

impl BlockNode {
    pub async fn read_range(&self, range: BlockRange, holders: &[NodeIndex]) -> StoreResult<Bytes> {
        let read_from_holder = |node| self.read_from_holder(node, range);
        Ok(self.run_hedged(&self.read_policy, holders.to_vec(), 1, read_from_holder).await?.swap_remove(0).1)
    }

    async fn read_from_holder(&self, node: NodeIndex, range: BlockRange) -> StoreResult<Bytes> {
        if node == self.node_index {
            return self.read_local_range(range).await;
        }
        // The holder reads whole checksum chunks.
        let memory_bytes = range.size as usize + (32 << 10);
        let request = BlockRequest::Read { range };
        Ok(self.get_peer(node)?.call_with_payload::<()>(&request, Bytes::new(), memory_bytes).await?.1)
    }

    /// Reads through this node's cache, from the caches of the gateways in `sources`, and then from the holders.
    pub async fn read_hot_range(
        &self,
        range: BlockRange,
        holders: &[NodeIndex],
        sources: &[NodeIndex],
    ) -> StoreResult<Bytes> {
        let read_from_source = |node| async move {
            let Some(position) = sources.iter().position(|&source| source == node) else {
                return self.read_from_holder(node, range).await;
            };
            let request = BlockRequest::ReadCached {
                range,
                holders: holders.to_vec(),
                sources: sources[position + 1..].to_vec(),
            };
            // The reply shares the cache's memory. Holding a budget while waiting for a parent could deadlock.
            Ok(self.get_peer(node)?.call_with_payload::<()>(&request, Bytes::new(), 0).await?.1)
        };
        let fetch = async {
            let candidates = sources.iter().chain(holders.iter().filter(|holder| !sources.contains(holder)));
            let candidates = candidates.copied().collect();
            Ok(self.run_hedged(&self.read_policy, candidates, 1, read_from_source).await?.swap_remove(0).1)
        };
        self.cache.get_or_fetch_range(range, fetch).await
    }

    /// Stores `copy_count` copies durably. One stays on this node, which saves a transfer. Another goes to the node at
    /// `stripe_position` and takes the reads.
    pub async fn write_block(
        self: Arc<Self>,
        id: BlockId,
        data: Bytes,
        copy_count: u8,
        stripe_position: usize,
    ) -> StoreResult<UncommittedBlock> {
        let copy_count = usize::from(copy_count).min(self.peers.len());
        let mut candidates: Vec<NodeIndex> = self.iterate_nodes(0).collect();
        candidates.retain(|&node| node != self.node_index);
        let rotation = stripe_position.checked_rem(candidates.len()).unwrap_or_default();
        candidates.rotate_left(rotation);
        candidates.insert(copy_count - 1, self.node_index);
        let attempted_nodes = Mutex::new(Vec::new());
        let write_copy = |node| {
            attempted_nodes.lock().push(node);
            self.write_copy(node, id, data.clone())
        };
        let result = self.run_hedged(&self.write_policy, candidates, copy_count, write_copy).await;
        let mut nodes: Vec<NodeIndex> = result.iter().flatten().map(|&(node, ())| node).collect();
        let block = Block { id, size: data.len() as u32 };
        let excess_nodes: Vec<_> =
            attempted_nodes.into_inner().into_iter().filter(|node| !nodes.contains(node)).collect();
        if !excess_nodes.is_empty() {
            // The delay lets a late write finish first.
            self.delete_blocks(vec![LocatedBlock { block, nodes: excess_nodes }], MIN_DELETION_GRACE);
        }
        result?;
        nodes.sort_by_key(|&node| node == self.node_index);
        Ok(UncommittedBlock { node: self, located: Some(LocatedBlock { block, nodes }) })
    }

    async fn write_copy(&self, node: NodeIndex, id: BlockId, data: Bytes) -> StoreResult<()> {
        if node == self.node_index {
            let mode = if self.peers.len() > 1 { WriteMode::Uncached } else { WriteMode::Cached };
            return self.write_local_block(id, data, mode).await;
        }
        let memory_bytes = data.len();
        self.get_peer(node)?.call_with_payload::<()>(&BlockRequest::Write { id }, data, memory_bytes).await?;
        Ok(())
    }

    /// Deletes the blocks of deleted or replaced objects, after downloads have had time to finish.
    pub fn delete_freed_blocks(self: &Arc<Self>, objects: Vec<Vec<LocatedBlock>>) {
        let get_size = |blocks: &Vec<LocatedBlock>| blocks.iter().map(|located| u64::from(located.block.size)).sum();
        let max_size: u64 = objects.iter().map(get_size).max().unwrap_or_default();
        let grace = MIN_DELETION_GRACE + Duration::from_secs(max_size / GRACE_BYTES_PER_SECOND);
        self.delete_blocks(objects.into_iter().flatten().collect(), grace.min(MAX_DELETION_GRACE));
    }

    /// Deletes in the background. A sweep removes any copy that this misses.
    pub fn delete_blocks(self: &Arc<Self>, blocks: Vec<LocatedBlock>, delay: Duration) {
        if blocks.is_empty() {
            return;
        }
        let mut ids_by_node: HashMap<NodeIndex, Vec<BlockId>> = HashMap::new();
        for located in blocks {
            located.nodes.iter().for_each(|&node| ids_by_node.entry(node).or_default().push(located.block.id));
        }
        let this = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let peers = &this.peers;
            let delete_on_node = |(node, ids): (NodeIndex, _)| async move {
                if let Some(peer) = peers.get(usize::from(node)) {
                    let request = BlockRequest::Delete { ids };
                    let _ = tokio::time::timeout(DELETION_TIMEOUT, peer.call::<()>(&request, 0)).await;
                }
            };
            futures::stream::iter(ids_by_node).for_each_concurrent(16, delete_on_node).await;
        });
    }
}
