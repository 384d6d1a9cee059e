//! Writes new blocks, as copies or as erasure-coded shards.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::Impairment;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::deletion::MIN_DELETION_GRACE;
use super::disk::WriteMode;
use super::erasure::{MAX_DATA_SHARD_COUNT, PARITY_SHARD_COUNT, count_data_shards, count_files};
use super::placement::{choose_member, rank_nodes};
use super::{BlockNode, BlockRequest};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::object::{Block, BlockId, LocatedBlock, Redundancy};
use crate::topology::NodeIndex;

const MAX_COPIED_BLOCK_SIZE: usize = 4 << 20;
/// Gives shards of 2 MiB, so that most ranged reads touch one.
const MAX_CODED_BLOCK_SIZE: usize = 16 << 20;
/// One node more than a block has, so that a lost shard can be rebuilt. Smaller clusters keep two copies.
const MIN_CODING_NODE_COUNT: usize = MAX_DATA_SHARD_COUNT + PARITY_SHARD_COUNT + 1;
/// A write is stalled after this many times the threshold for a late one: 3 s, or up to 24 s if all writes are slow.
const STALL_THRESHOLD_FACTOR: u32 = 4;

/// What the writes of one block have shown, which the node's routes and the list of impaired nodes reflect only later.
#[derive(Default)]
struct WriteObservations {
    /// The start of each node's oldest write that it has not answered.
    start_times: HashMap<NodeIndex, Instant>,
    /// The nodes whose connection has failed.
    unreachable_nodes: Vec<NodeIndex>,
}

/// A stored block that is deleted on drop, unless the index may refer to it.
pub struct UncommittedBlock {
    node: Arc<BlockNode>,
    located: Option<LocatedBlock>,
}

impl UncommittedBlock {
    pub fn get_location(&self) -> &LocatedBlock {
        self.located.as_ref().expect("only `release_block` takes the block")
    }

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
    pub(super) fn uses_coding(&self, redundancy: Redundancy) -> bool {
        redundancy == Redundancy::ErasureCoded && self.peers.len() >= MIN_CODING_NODE_COUNT
    }

    /// Returns the size of the next block of a body that has `remaining_size` bytes left, and the memory to write it.
    pub fn plan_block(&self, redundancy: Redundancy, remaining_size: usize) -> (usize, usize) {
        if !self.uses_coding(redundancy) {
            let size = remaining_size.min(MAX_COPIED_BLOCK_SIZE);
            return (size, size);
        }
        // Equal sizes avoid a small last block, which would have more parity per byte.
        let size = remaining_size.div_ceil(remaining_size.div_ceil(MAX_CODED_BLOCK_SIZE));
        (size, size + PARITY_SHARD_COUNT * size / count_data_shards(size))
    }

    /// Returns all nodes in order of preference, and the number of them that get a file.
    fn place_block(
        &self,
        size: usize,
        redundancy: Redundancy,
        stripe_position: usize,
        avoided_nodes: &[NodeIndex],
    ) -> (Vec<NodeIndex>, usize) {
        let node_count = self.peers.len();
        let is_healthy = |node| self.health.is_healthy(node) && !avoided_nodes.contains(&node);
        if self.uses_coding(redundancy) {
            let nodes = rank_nodes(node_count, choose_member(node_count, stripe_position, is_healthy), is_healthy);
            let file_count = count_files(size);
            let healthy_count = nodes[..file_count].iter().filter(|&&node| is_healthy(node)).count();
            return (nodes, healthy_count.max(1 + PARITY_SHARD_COUNT));
        }
        // One copy stays on this node, which saves a transfer. The other is striped, and takes the reads.
        let copy_count = if redundancy == Redundancy::SingleCopy { 1 } else { node_count.min(2) };
        let mut nodes: Vec<NodeIndex> = (0..node_count as NodeIndex).filter(|&node| node != self.node_index).collect();
        nodes.rotate_left(stripe_position.checked_rem(node_count - 1).unwrap_or_default());
        nodes.insert(copy_count - 1, self.node_index);
        nodes.sort_by_cached_key(|&node| !is_healthy(node));
        (nodes, copy_count)
    }

    /// Returns the unreachable and the stalled nodes. It omits the latter if they are half of the block's `file_count` or
    /// more, because the cause is then this node or an overload, which further writes would not cure.
    fn list_avoided_nodes(&self, observations: &WriteObservations, file_count: usize) -> Vec<NodeIndex> {
        let threshold = STALL_THRESHOLD_FACTOR * self.write_policy.latency.get_late_threshold();
        let start_times = &observations.start_times;
        let mut nodes =
            Vec::from_iter(start_times.keys().copied().filter(|node| start_times[node].elapsed() > threshold));
        if 2 * nodes.len() >= file_count {
            nodes.clear();
        }
        nodes.extend(&observations.unreachable_nodes);
        nodes
    }

    /// Stores all files of the block durably, each on another node. Consecutive blocks of a body should have
    /// consecutive values of `stripe_position`. If too few nodes remain healthy and answer for the block's shards, the write
    /// starts again with fewer, under a new ID.
    pub async fn write_block(
        self: Arc<Self>,
        mut id: BlockId,
        data: Bytes,
        redundancy: Redundancy,
        stripe_position: usize,
    ) -> StoreResult<UncommittedBlock> {
        let observations = Mutex::new(WriteObservations::default());
        let place_block = || {
            let avoided_nodes = self.list_avoided_nodes(&observations.lock(), count_files(data.len()));
            self.place_block(data.len(), redundancy, stripe_position, &avoided_nodes)
        };
        loop {
            let (nodes, file_count) = place_block();
            let has_too_many_files = || place_block().1 < file_count;
            match self.clone().write_files(id, data.clone(), nodes, file_count, &observations, has_too_many_files).await
            {
                Err(_) if has_too_many_files() => id = BlockId::generate(id.group, id.epoch),
                result => return result,
            }
        }
    }

    /// Writes to the first `file_count` of `nodes`, and to the others if one fails or is late. A late write fails once
    /// `has_too_many_files` holds.
    async fn write_files(
        self: Arc<Self>,
        id: BlockId,
        data: Bytes,
        mut nodes: Vec<NodeIndex>,
        file_count: usize,
        observations: &Mutex<WriteObservations>,
        has_too_many_files: impl Fn() -> bool,
    ) -> StoreResult<UncommittedBlock> {
        let mut spare_nodes = nodes.split_off(file_count);
        if file_count > 1 + PARITY_SHARD_COUNT {
            // A block with fewer shards is recoded later, which is better than a shard that some readers cannot reach.
            spare_nodes.retain(|&node| self.health.get_impairment(node) != Some(Impairment::PartlyCutOff));
        }
        let spare_nodes = Mutex::new(VecDeque::from(spare_nodes));
        let planned = LocatedBlock { block: Block { id, size: data.len() as u32 }, nodes };
        let shards = if planned.get_data_shard_count() == 1 {
            vec![data; file_count]
        } else {
            let planned = planned.clone();
            run_blocking(move || planned.encode_shards(&data)).await?
        };
        let attempts = Mutex::new(Vec::new());
        let write_shard = async |position: usize| {
            let write_to_node = |node| {
                attempts.lock().push((position, node));
                observations.lock().start_times.entry(node).or_insert_with(Instant::now);
                let write = self.write_file(node, &planned, position, shards[position].clone());
                write.inspect(move |result| {
                    let mut observations = observations.lock();
                    observations.start_times.remove(&node);
                    if matches!(result, Err(StoreError::Unavailable(_))) {
                        observations.unreachable_nodes.push(node);
                    }
                })
            };
            let take_spare_node = || spare_nodes.lock().pop_front();
            let candidates = std::iter::once(planned.nodes[position]).chain(std::iter::from_fn(take_spare_node));
            let write = self.run_hedged(&self.write_policy, candidates, 1, write_to_node);
            let (holder, ()) = self
                .run_in_window(&self.write_window, planned.nodes[position], shards[position].len(), write)
                .await?[0];
            let attempts = attempts.lock();
            let abandoned_attempts = attempts.iter().filter(|attempt| attempt.0 == position && attempt.1 != holder);
            spare_nodes.lock().extend(abandoned_attempts.map(|&(_, node)| node));
            Ok::<_, StoreError>(holder)
        };
        let wait_for_node_shortage = async {
            loop {
                sleep(self.write_policy.latency.get_late_threshold()).await;
                if has_too_many_files() {
                    return StoreError::Unavailable(format!("fewer than {file_count} store nodes are healthy"));
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = try_join_all((0..file_count).map(&write_shard)) => result,
            error = wait_for_node_shortage => Err(error),
        };
        let (attempts, get_file_id) = (attempts.into_inner(), |position| planned.get_shard(position).id);
        let holders = result.inspect_err(|_| {
            let locate_file =
                |&(position, node)| LocatedBlock { block: planned.get_shard(position), nodes: vec![node] };
            // The delay lets a late write finish first.
            self.delete_blocks(attempts.iter().map(locate_file).collect(), MIN_DELETION_GRACE);
        })?;
        for (position, node) in attempts {
            // All copies of a block have the same ID, so an abandoned attempt's file can be another position's copy.
            let own_position = holders.iter().position(|&holder| holder == node);
            if own_position.map(get_file_id) != Some(get_file_id(position)) {
                self.discard_excess_file(node, planned.block, get_file_id(position));
            }
        }
        Ok(UncommittedBlock { located: Some(LocatedBlock { block: planned.block, nodes: holders }), node: self })
    }

    async fn write_file(
        &self,
        node: NodeIndex,
        located: &LocatedBlock,
        position: usize,
        data: Bytes,
    ) -> StoreResult<()> {
        let (id, is_local) = (located.get_shard(position).id, node == self.node_index);
        let is_read_soon = located.get_data_shard_count() == 1 && position == 0 && (!is_local || self.peers.len() == 1);
        let mode = if is_read_soon { WriteMode::Cached } else { WriteMode::Uncached };
        if is_local {
            return self.write_local_block(id, data, mode).await;
        }
        let memory_bytes = data.len();
        self.call_peer(node, BlockRequest::Write { id, mode }, data, memory_bytes).await.map(drop)
    }
}
