//! Reads blocks wherever they are in the cluster.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use coldq_profile::Impairment;
use futures::future::{Either, select, select_ok};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::erasure::align_range;
use super::{BlockNode, BlockRange, BlockRequest};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::index::protocol::Query;
use crate::object::LocatedBlock;
use crate::topology::NodeIndex;

/// The largest range that is read at once.
pub const PIECE_SIZE: u32 = 1 << 20;
const MAX_SMALL_READ_SIZE: u32 = 128 << 10;
/// For the shards that reconstructions fetch. The decoder takes twice as much again while it runs.
const RECONSTRUCTION_BUDGET_BYTES: usize = 32 << 20;
const MAX_HEDGE_CREDIT_BYTES: usize = 64 << 20;
const DIRECT_BYTES_PER_HEDGE_BYTE: usize = 16;
/// A reconstruction starts this many times sooner if the holder is likely to be late, and otherwise this many times
/// later if this node's network is busy, where it would seldom finish first.
const HEDGE_DELAY_FACTOR: u32 = 3;

pub struct ReconstructionLimits {
    memory: Semaphore,
    /// A reconstruction moves up to eight times the bytes of the read that it hedges, and would make more reads late on
    /// a saturated network. So those for healthy nodes may add only a fraction to the traffic.
    hedge_credit_bytes: AtomicUsize,
}

impl ReconstructionLimits {
    pub fn new() -> Self {
        Self { memory: Semaphore::new(RECONSTRUCTION_BUDGET_BYTES), hedge_credit_bytes: MAX_HEDGE_CREDIT_BYTES.into() }
    }

    /// Returns false if `update` returns `None`.
    fn update_credit(&self, update: impl FnMut(usize) -> Option<usize>) -> bool {
        self.hedge_credit_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
    }
}

impl BlockNode {
    /// Reads a range of the block's data, or of its successor's if it has been replaced since it was located.
    pub async fn read_range(&self, located: &LocatedBlock, range: Range<u32>) -> StoreResult<Bytes> {
        let mut direct_read = pin!(self.read_pieces(located, range.clone()));
        if !located.is_narrow() {
            return direct_read.await;
        }
        let successor_read = Box::pin(async {
            let query = Query::LocateBlock(located.block);
            let current: LocatedBlock = self.index.run_query(located.block.id.group, None, query).await.ok()?;
            if current.block == located.block { None } else { self.read_pieces(&current, range.clone()).await.ok() }
        });
        // A deleted block on a paused node gives no error before the timeout.
        let result = match timeout(self.read_policy.latency.get_late_threshold(), &mut direct_read).await {
            Ok(result) => Either::Left((result, successor_read)),
            Err(_) => select(direct_read, successor_read).await,
        };
        let result = match result {
            Either::Left((Ok(bytes), _)) | Either::Right((Some(bytes), _)) => Ok(bytes),
            Either::Left((Err(error), successor_read)) => successor_read.await.ok_or(error),
            Either::Right((None, direct_read)) => direct_read.await,
        };
        match result {
            Err(error) => Box::pin(self.read_unrecorded_successor(located.block, range.clone())).await.ok_or(error),
            result => result,
        }
    }

    pub(super) async fn read_pieces(&self, located: &LocatedBlock, mut range: Range<u32>) -> StoreResult<Bytes> {
        let (shard_size, mut pieces) = (located.get_shard(0).size, Vec::new());
        while !range.is_empty() {
            let (position, start) = (range.start / shard_size, range.start % shard_size);
            let size = PIECE_SIZE.min(shard_size - start).min(range.len() as u32);
            let window = if size <= MAX_SMALL_READ_SIZE { &self.small_read_window } else { &self.large_read_window };
            let read = self.read_shard(located, position as usize, start..start + size);
            pieces.push(self.run_in_window(window, located.nodes[position as usize], size as usize, read).await?);
            range.start += size;
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Reads a range of the file at `position`, from its node or from the block's other files.
    pub(super) async fn read_shard(
        &self,
        located: &LocatedBlock,
        position: usize,
        range: Range<u32>,
    ) -> StoreResult<Bytes> {
        let shard_range = BlockRange::new(located.get_shard(position), &range);
        let read_copy = async |mut holders: Vec<NodeIndex>| {
            self.health.sort_read_sources(&mut holders);
            let read_from_holder = |node| self.read_from_holder(node, shard_range);
            Ok(self.run_hedged(&self.read_policy, holders, 1, read_from_holder).await?.swap_remove(0).1)
        };
        if located.get_data_shard_count() == 1 {
            return read_copy(located.nodes.clone()).await;
        }
        let (node, size) = (located.nodes[position], range.len());
        let add_credit = |credit| Some(MAX_HEDGE_CREDIT_BYTES.min(credit + size / DIRECT_BYTES_PER_HEDGE_BYTE));
        self.reconstruction_limits.update_credit(add_credit);
        let direct_read = pin!(read_copy(vec![node]));
        let hedge_time = pin!(self.wait_before_reconstruction(node, size * located.get_data_shard_count()));
        let reconstruct = || Box::pin(self.reconstruct_range(located, position, range));
        // Even a read that is abandoned adds to the backlog of a slow disk.
        if self.health.get_impairment(node).is_some_and(Impairment::delays_reads)
            || self.health.get_route(node) == Route::Down
        {
            return match reconstruct().await {
                Ok(bytes) => Ok(bytes),
                Err(error) => direct_read.await.or(Err(error)),
            };
        }
        match select(direct_read, hedge_time).await {
            Either::Left((Ok(bytes), _)) => Ok(bytes),
            Either::Left((Err(_), _)) => reconstruct().await,
            Either::Right(((), direct_read)) => {
                Ok(select_ok([Either::Left(direct_read), Either::Right(reconstruct())]).await?.0)
            }
        }
    }

    async fn wait_before_reconstruction(&self, node: NodeIndex, cost_bytes: usize) {
        let mut delay = self.read_policy.latency.get_late_threshold();
        if self.health.is_likely_late(node) {
            self.health.start_probing(node);
            delay /= HEDGE_DELAY_FACTOR;
        } else if self.health.is_network_busy() {
            delay *= HEDGE_DELAY_FACTOR;
        }
        while timeout(delay, self.health.wait_for_routes(|| self.health.get_route(node) == Route::Down)).await.is_err()
        {
            if self.health.is_likely_late(node)
                || self.reconstruction_limits.update_credit(|credit| credit.checked_sub(cost_bytes))
            {
                self.counters.blocks.lock().hedge_count += 1;
                return;
            }
        }
    }

    async fn reconstruct_range(
        &self,
        located: &LocatedBlock,
        position: usize,
        range: Range<u32>,
    ) -> StoreResult<Bytes> {
        let (aligned_range, required_count) = (&align_range(&range), located.get_data_shard_count());
        let _permit =
            self.reconstruction_limits.memory.acquire_many((required_count * aligned_range.len()) as u32).await;
        let mut holders = located.nodes.clone();
        let node = holders.remove(position);
        self.health.sort_read_sources(&mut holders);
        let read_other_shard = |node| async move {
            let position = located.find_position(node)?;
            Ok((
                position,
                self.read_from_holder(node, BlockRange::new(located.get_shard(position), aligned_range)).await?,
            ))
        };
        let replies = self.run_hedged(&self.read_policy, holders, required_count, read_other_shard).await;
        let replies = replies.map_err(|error| {
            let id = located.block.id;
            StoreError::Storage(format!("store node {node} and three other holders of block {id} have failed: {error}"))
        })?;
        let (located, shards) = (located.clone(), Vec::from_iter(replies.into_iter().map(|(_, shard)| shard)));
        let bytes = run_blocking(move || located.reconstruct_shard(position, &shards)).await?;
        self.counters.blocks.lock().reconstructed_bytes += range.len() as u64;
        Ok(bytes.slice((range.start - aligned_range.start) as usize..).slice(..range.len()))
    }

    /// Starts again when another route to the node is found.
    pub(super) async fn read_from_holder(&self, node: NodeIndex, range: BlockRange) -> StoreResult<Bytes> {
        if node == self.node_index {
            return self.read_local_range(range).await;
        }
        let get_relay = || if let Route::Relayed(relay) = self.health.get_route(node) { Some(relay) } else { None };
        loop {
            let relay = get_relay();
            let request =
                if relay.is_some() { BlockRequest::RelayRead { node, range } } else { BlockRequest::Read { range } };
            // The holder reads whole checksum chunks.
            let memory_bytes = range.size as usize + (32 << 10);
            tokio::select! {
                biased;
                result = self.call_peer(relay.unwrap_or(node), request, Bytes::new(), memory_bytes) => return result,
                () = self.health.wait_for_routes(|| get_relay() != relay) => {}
            }
        }
    }

    /// Reads through this node's cache, from the caches of the gateways in `sources`, and then from the holders.
    pub async fn read_hot_range(
        &self,
        located: &LocatedBlock,
        range: &Range<u32>,
        sources: &[NodeIndex],
    ) -> StoreResult<Bytes> {
        let read_from_source = |node| async move {
            let Some(position) = sources.iter().position(|&source| source == node) else {
                return self.read_range(located, range.clone()).await;
            };
            let sources = sources[position + 1..].to_vec();
            let request = BlockRequest::ReadCached { block: located.clone(), range: range.clone(), sources };
            // The reply shares the cache's memory. Holding a budget while waiting for a parent could deadlock.
            self.call_peer(node, request, Bytes::new(), 0).await
        };
        let fetch = async {
            let mut candidates = sources.to_vec();
            candidates.retain(|&source| self.health.is_healthy(source));
            candidates.push(self.node_index);
            Ok(self.run_hedged(&self.read_policy, candidates, 1, read_from_source).await?.swap_remove(0).1)
        };
        self.cache.get_or_fetch_range(BlockRange::new(located.block, range), fetch).await
    }
}
