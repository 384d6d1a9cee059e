//! Gives narrow blocks, which were written while nodes were down, their full number of data shards.
//!
//! A narrow block is replaced by its successor, whose ID, layout and bytes follow from its own. Invariants:
//!
//! - The index records the successor's nodes before they get its files, so it is repaired and moved like any block.
//! - No repair works before most of those files exist. So the narrow block is freed only if every holder still has its
//!   file after the last write.
//! - A sweep keeps the successor's files while the index has the narrow block. An index that is restored to a time before
//!   the replacement therefore finds them again, by asking all nodes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::disk::WriteMode;
use super::erasure::count_files;
use super::placement::rank_nodes;
use super::{BlockNode, BlockRequest};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::index::protocol::{Command, NarrowBlock, Query};
use crate::object::{Block, LocatedBlock, Redundancy};
use crate::topology::{GroupIndex, NodeIndex};

/// Between two blocks, while the network is busy.
const RECODING_DELAY: Duration = Duration::from_secs(1);

/// Each index group has one responsible store node. Two that both take the role only repeat each other's work.
pub async fn recode_periodically(node: Arc<BlockNode>, repair_delay: Duration) {
    let node_count = node.peers.len();
    while node.uses_coding(Redundancy::ErasureCoded) {
        sleep(repair_delay).await;
        for group in 0..node.index.topology.get_group_count() {
            let mut candidates = (0..node_count as NodeIndex).rev().cycle().skip(group.into()).take(node_count);
            if candidates.find(|&candidate| node.health.is_healthy(candidate)) == Some(node.node_index)
                && let Err(error) = node.recode_group(group, repair_delay).await
            {
                tracing::warn!("the narrow blocks of index group {group} are not all recoded yet: {error}");
            }
        }
    }
}

impl BlockNode {
    async fn fetch_narrow_blocks(&self, group: GroupIndex) -> StoreResult<Vec<NarrowBlock>> {
        let mut blocks: Vec<NarrowBlock> = Vec::new();
        loop {
            let query = Query::ListNarrowBlocks { after: blocks.last().map(|narrow| narrow.located.block.id) };
            let page: Vec<NarrowBlock> = self.index.run_query(group, None, query).await?;
            if page.is_empty() {
                return Ok(blocks);
            }
            blocks.extend(page);
        }
    }

    async fn recode_group(self: &Arc<Self>, group: GroupIndex, deletion_delay: Duration) -> StoreResult<()> {
        let mut first_result = Ok(());
        for narrow in self.fetch_narrow_blocks(group).await? {
            let is_healthy = |node| self.health.is_healthy(node);
            let mut healthy_nodes = rank_nodes(self.peers.len(), narrow.located.nodes[0], is_healthy);
            healthy_nodes.retain(|&node| is_healthy(node));
            if healthy_nodes.len() >= count_files(narrow.located.block.size as usize) {
                let result = self.recode_block(narrow, healthy_nodes).await;
                // Each further block would leave an incomplete successor on the disks that still have space.
                if matches!(result, Err(StoreError::DiskFull)) {
                    return Err(StoreError::DiskFull);
                }
                first_result = first_result.and(result.map(|blocks| self.delete_blocks(blocks, deletion_delay)));
                if self.health.is_network_busy() {
                    sleep(RECODING_DELAY).await;
                }
            }
        }
        first_result
    }

    /// Returns the blocks that the index has freed.
    async fn recode_block(&self, narrow: NarrowBlock, healthy_nodes: Vec<NodeIndex>) -> StoreResult<Vec<LocatedBlock>> {
        let block = narrow.located.block;
        let narrow_data = self.read_pieces(&narrow.located, 0..block.size).await;
        let holders = if narrow_data.is_ok() {
            let get_holder = |position| narrow.successor_nodes.get(position).copied();
            let holders = (0..count_files(block.size as usize)).map(get_holder);
            holders.map(|holder| holder.filter(|node| healthy_nodes.contains(node))).collect()
        } else {
            self.find_successor_holders(block, &healthy_nodes).await
        };
        let mut spare_nodes =
            Vec::from_iter(healthy_nodes.into_iter().rev().filter(|&node| !holders.contains(&Some(node))));
        let nodes = holders.iter().map(|holder| holder.or_else(|| spare_nodes.pop()));
        let nodes = nodes.collect::<Option<_>>().expect("there is a healthy node for each file");
        let mut successor = LocatedBlock { block: block.get_successor(), nodes };
        let data = match narrow_data {
            Ok(data) => data,
            Err(error) => self.read_range(&successor, 0..block.size).await.or(Err(error))?,
        };
        let planned = successor.clone();
        let shards = run_blocking(move || planned.encode_shards(&data)).await?;
        let (mut positions, mut has_met_full_disk) = (Vec::from_iter(0..shards.len()), false);
        while !positions.is_empty() {
            let command = Command::PlaceSuccessor { block, nodes: successor.nodes.clone() };
            self.index.run_command(block.id.group, None, command).await?;
            let write_file =
                |&position: &usize| self.write_successor_file(&successor, position, shards[position].clone());
            let results = join_all(positions.iter().map(write_file)).await;
            for (position, result) in std::mem::take(&mut positions).into_iter().zip(results) {
                if let Err(error) = result {
                    has_met_full_disk |= error == StoreError::DiskFull;
                    let error = if has_met_full_disk { StoreError::DiskFull } else { error };
                    successor.nodes[position] = spare_nodes.pop().ok_or(error)?;
                    positions.push(position);
                }
            }
        }
        self.verify_all_files(&successor).await?;
        let command = Command::FreeNarrowBlock { block, successor_nodes: successor.nodes };
        Ok(self.index.run_command(block.id.group, None, command).await?.freed_blocks.concat())
    }

    async fn write_successor_file(&self, successor: &LocatedBlock, position: usize, data: Bytes) -> StoreResult<()> {
        let (node, file, memory_bytes) = (successor.nodes[position], successor.get_shard(position), data.len());
        let write_file = async {
            let request = BlockRequest::Write { id: file.id, mode: WriteMode::Repair };
            match self.call_peer(node, request, data, memory_bytes).await {
                // An earlier attempt may have written the file.
                Err(StoreError::DiskFull) => self
                    .call_peer(node, BlockRequest::Verify { file }, Bytes::new(), 0)
                    .await
                    .or(Err(StoreError::DiskFull)),
                result => result,
            }
        };
        let reply = timeout(self.write_policy.timeout, write_file).await;
        let message = || format!("store node {node} did not reply in {:?}", self.write_policy.timeout);
        reply.map_err(|_| StoreError::Unavailable(message()))?.map(drop)
    }

    /// Reads the successor of the narrow `block` from whichever nodes have its files, which a restored index has forgotten.
    pub(super) async fn read_unrecorded_successor(&self, block: Block, range: Range<u32>) -> Option<Bytes> {
        let all_nodes = 0..self.peers.len() as NodeIndex;
        let reachable_nodes = all_nodes.clone().filter(|&node| self.health.get_route(node) != Route::Down);
        let holders = self.find_successor_holders(block, &Vec::from_iter(reachable_nodes)).await;
        let mut other_nodes = all_nodes.filter(|&node| !holders.contains(&Some(node)));
        let nodes = holders.iter().map(|holder| holder.or_else(|| other_nodes.next())).collect::<Option<_>>()?;
        self.read_pieces(&LocatedBlock { block: block.get_successor(), nodes }, range).await.ok()
    }

    /// Returns a different one of `nodes` for each file of the successor of `block` that exists, by position.
    async fn find_successor_holders(&self, block: Block, nodes: &[NodeIndex]) -> Vec<Option<NodeIndex>> {
        let ids = Vec::from_iter(block.list_successor_files().iter().map(|file| file.id));
        let mut holders = vec![None; ids.len()];
        let request = &BlockRequest::FindFiles { ids };
        let find_positions = |&node: &NodeIndex| async move {
            let call = self.peers[usize::from(node)].call_idempotent::<Vec<usize>>(request);
            (node, timeout(self.read_policy.timeout, call).await.ok().and_then(Result::ok).unwrap_or_default())
        };
        let mut replies = join_all(nodes.iter().map(find_positions)).await;
        // A node can also have a file of an abandoned placement, and then fills a position that is left.
        replies.sort_by_key(|(_, positions)| positions.len());
        for (node, positions) in replies {
            if let Some(position) = positions.into_iter().find(|&position| holders[position].is_none()) {
                holders[position] = Some(node);
            }
        }
        holders
    }
}
