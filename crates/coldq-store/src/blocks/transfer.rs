//! Reads and writes blocks wherever they are in the cluster.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use super::deletion::MIN_DELETION_GRACE;
use super::disk::WriteMode;
use super::{BlockNode, BlockRange, BlockRequest};
use crate::error::StoreResult;
use crate::object::{Block, BlockId, LocatedBlock};
use crate::topology::NodeIndex;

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
}
