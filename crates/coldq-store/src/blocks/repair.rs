//! Restores lost copies and deletes unreferenced ones.
//!
//! Each node reconciles its disk with its inventory in the index: at start, periodically, after a restart of the
//! index, and after a read or a scrub found damage. That covers an empty disk, an old disk, corruption and garbage. When a node stays impaired, its
//! nearest healthy predecessor in the peer list has its files moved to other nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::{Impairment, spawn_essential_task};
use futures::StreamExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::disk::WriteMode;
use super::placement::rank_nodes;
use super::sweep::Uploads;
use super::{BlockNode, BlockRequest, PIECE_SIZE};
use crate::counters::Counters;
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::index::protocol::{Command, Query};
use crate::object::{Block, LocatedBlock};
use crate::scrub::{SCRUB_PASS_INTERVAL, ScrubRate};
use crate::topology::{GroupIndex, NodeIndex};

const MIN_RECONCILE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const IMPAIRMENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A new leader of the health group needs seconds to name a node again, which must not restart the repair delay.
const MAX_IMPAIRMENT_GAP: Duration = Duration::from_secs(5);
/// Leaves most of a slow disk to the clients.
const SCRUB_IDLE_RATIO: u32 = 9;
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Few, so that repair leaves most of a small machine to the clients.
const CONCURRENT_COPY_COUNT: usize = 4;
const MAX_ADOPTION_ATTEMPTS: usize = 8;
/// At full speed, rebuilding one node takes a third of its group's network. A block that survives this many further
/// losses therefore waits for `MOVE_DELAY`, unless its node is unreachable and the network is idle.
const MIN_SPARE_FILES_FOR_DELAY: usize = 2;
const MOVE_DELAY: Duration = Duration::from_secs(1);

pub async fn reconcile_periodically(node: Arc<BlockNode>, interval: Duration) {
    let mut retry_interval = MIN_RECONCILE_INTERVAL;
    loop {
        let (mut is_complete, generation) = (true, node.index.get_connection_generation());
        for group in 0..node.index.topology.get_group_count() {
            if let Err(error) = node.reconcile_group(group).await {
                tracing::info!("the blocks of index group {group} are not reconciled yet: {error}");
                is_complete = false;
            }
        }
        retry_interval = if is_complete { MIN_RECONCILE_INTERVAL } else { MAX_RETRY_INTERVAL.min(2 * retry_interval) };
        sleep(retry_interval).await;
        if is_complete {
            // The random factor keeps the nodes from querying the index at the same time.
            tokio::select! {
                () = sleep(interval.mul_f64(rand::random_range(0.25..0.75))) => {}
                () = node.damage_signal.notified() => {}
                () = node.wait_for_index_restart(generation) => {}
            }
        }
    }
}

/// Reads every block of this node. Reconciliation then replaces those that are corrupt.
pub async fn scrub_periodically(node: Arc<BlockNode>, mib_per_second: u32) {
    loop {
        if let Err(error) = node.scrub_blocks(ScrubRate::new(mib_per_second)).await {
            tracing::info!("a scrub failed and will be repeated: {error}");
        }
        sleep(SCRUB_PASS_INTERVAL).await;
    }
}

pub async fn evacuate_impaired_nodes(node: Arc<BlockNode>, repair_delay: Duration) {
    let node_count = node.peers.len();
    let mut evacuations = HashMap::new();
    // When each node was first and last seen impaired.
    let mut impairment_periods: HashMap<NodeIndex, (Instant, Instant)> = HashMap::new();
    loop {
        sleep(IMPAIRMENT_CHECK_INTERVAL).await;
        let Some(impaired_nodes) = node.health.get_impaired_nodes() else { continue };
        let now = Instant::now();
        for &impaired_node in impaired_nodes.keys() {
            impairment_periods.entry(impaired_node).or_insert((now, now)).1 = now;
        }
        impairment_periods.retain(|_, &mut (_, last_time)| now - last_time < MAX_IMPAIRMENT_GAP);
        let is_impaired = |peer: &NodeIndex| impaired_nodes.contains_key(peer);
        let successors =
            (1..node_count).map(|offset| ((usize::from(node.node_index) + offset) % node_count) as NodeIndex);
        let old_nodes: Vec<_> =
            successors.take_while(|peer| is_impaired(peer) && !is_impaired(&node.node_index)).collect();
        evacuations.retain(|old_node, _| old_nodes.contains(old_node));
        for old_node in old_nodes.into_iter().filter(|old_node| now - impairment_periods[old_node].0 >= repair_delay) {
            let node = node.clone();
            let evacuate_repeatedly = async move {
                loop {
                    if let Err(error) = node.evacuate_node(old_node).await {
                        tracing::warn!("the blocks of impaired store node {old_node} are not all moved yet: {error}");
                    }
                    sleep(repair_delay).await;
                }
            };
            evacuations
                .entry(old_node)
                .or_insert_with(|| AbortOnDropHandle::new(spawn_essential_task(evacuate_repeatedly)));
        }
    }
}

/// Counts in `pending_repair_count` until it is dropped.
struct PendingRepair<'a>(&'a Counters);

impl Drop for PendingRepair<'_> {
    fn drop(&mut self) {
        self.0.blocks.lock().pending_repair_count -= 1;
    }
}

impl BlockNode {
    /// A restarted index may be a restored one, which has forgotten the moves of this node's files.
    async fn wait_for_index_restart(&self, generation: u64) {
        while self.index.get_connection_generation() == generation {
            sleep(MIN_RECONCILE_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Returns all blocks that `group` assigns to `node`.
    async fn fetch_inventory(&self, group: GroupIndex, node: NodeIndex) -> StoreResult<Vec<LocatedBlock>> {
        let mut blocks: Vec<LocatedBlock> = Vec::new();
        loop {
            let query = Query::ListBlocks { node, after: blocks.last().map(|located| located.block.id) };
            let page: Vec<LocatedBlock> = self.index.run_query(group, None, query).await?;
            if page.is_empty() {
                return Ok(blocks);
            }
            blocks.extend(page);
        }
    }

    pub(super) fn find_own_shard(&self, located: &LocatedBlock) -> StoreResult<Block> {
        Ok(located.get_shard(located.find_position(self.node_index)?))
    }

    async fn scrub_blocks(&self, mut rate: ScrubRate) -> StoreResult<()> {
        let mut blocks = Vec::new();
        for group in 0..self.index.topology.get_group_count() {
            let disk = self.disk.clone();
            if !run_blocking(move || disk.list_blocks(group)).await?.is_empty() {
                for located in self.fetch_inventory(group, self.node_index).await? {
                    blocks.push(self.find_own_shard(&located)?);
                }
            }
        }
        // In random order, so that a node that restarts often still verifies all its blocks.
        blocks.shuffle(&mut rand::rng());
        for block in blocks {
            let (disk, start_time) = (self.disk.clone(), Instant::now());
            let verification =
                self.run_disk_transfer(&self.disk_read_slots, block.size as usize, move || disk.verify_block(block));
            if let Err(error) = verification.await {
                rate.has_found_damage |= matches!(error, StoreError::CorruptBlock(_));
                self.report_read_error(&error);
            }
            self.counters.blocks.lock().scrubbed_block_count += 1;
            sleep(SCRUB_IDLE_RATIO * start_time.elapsed()).await;
            rate.wait_after_read(block.size as usize).await;
        }
        Ok(())
    }

    /// Restores the missing or corrupt files that other nodes can supply, and sweeps the unreferenced ones.
    async fn reconcile_group(&self, group: GroupIndex) -> StoreResult<()> {
        let blocks = self.fetch_inventory(group, self.node_index).await?;
        let disk = self.disk.clone();
        let mut unreferenced_ids = run_blocking(move || disk.list_blocks(group)).await?;
        let mut damaged_blocks = Vec::new();
        for located in blocks {
            let id = self.find_own_shard(&located)?.id;
            if (!unreferenced_ids.remove(&id) || self.disk.is_known_corrupt(id)) && located.nodes.len() > 1 {
                damaged_blocks.push(located);
            }
        }
        let sweep_result = self.sweep_files(group, &Vec::from_iter(unreferenced_ids), Uploads::MayBeRunning).await;
        let restore_shard = |index| self.restore_shard(&damaged_blocks[index]);
        self.run_repairs(damaged_blocks.len(), restore_shard).await.and(sweep_result)
    }

    /// Rewrites this node's file of the block, or moves it to another node if this disk has no room.
    async fn restore_shard(&self, located: &LocatedBlock) -> StoreResult<()> {
        match self.copy_shard_here(located, self.node_index).await {
            Err(StoreError::DiskFull) => self.move_shard(located, self.node_index).await,
            result => result,
        }
    }

    /// Stores the file that `holder` should have on this node.
    async fn copy_shard_here(&self, located: &LocatedBlock, holder: NodeIndex) -> StoreResult<()> {
        let position = located.find_position(holder)?;
        let shard = located.get_shard(position);
        let mut data = Vec::with_capacity(shard.size as usize);
        for start in (0..shard.size).step_by(PIECE_SIZE as usize) {
            data.extend_from_slice(
                &self.read_shard(located, position, start..shard.size.min(start + PIECE_SIZE)).await?,
            );
        }
        self.write_local_block(shard.id, data.into(), WriteMode::Repair).await?;
        self.counters.blocks.lock().repaired_block_count += 1;
        Ok(())
    }

    pub(super) async fn adopt_block(&self, located: &LocatedBlock, old_node: NodeIndex) -> StoreResult<()> {
        let _adoption = self.sweep_lock.read().await;
        self.copy_shard_here(located, old_node).await?;
        let command = Command::MoveCopy { block_id: located.block.id, old_node, new_node: self.node_index };
        match self.index.run_command(located.block.id.group, None, command).await {
            // The block was deleted or moved meanwhile. A sweep decides about this copy.
            Ok(_) | Err(StoreError::PreconditionFailed) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn evacuate_node(&self, old_node: NodeIndex) -> StoreResult<()> {
        let mut blocks = Vec::new();
        for group in 0..self.index.topology.get_group_count() {
            blocks.extend(self.fetch_inventory(group, old_node).await?);
        }
        let is_readable = |node: NodeIndex| self.health.get_route(node) != Route::Down;
        let count_spare_files = |located: &LocatedBlock| {
            located.nodes.iter().filter(|&&node| is_readable(node)).count().checked_sub(located.get_data_shard_count())
        };
        blocks.retain(|located| is_readable(old_node) || count_spare_files(located).is_some());
        blocks.sort_by_cached_key(count_spare_files);
        let move_shard = async |index: usize| {
            let is_unreachable = self.health.get_impairment(old_node) == Some(Impairment::Unreachable);
            let can_wait = !is_unreachable || self.health.is_network_busy();
            if can_wait && count_spare_files(&blocks[index]) >= Some(MIN_SPARE_FILES_FOR_DELAY) {
                sleep(MOVE_DELAY).await;
            }
            self.move_shard(&blocks[index], old_node).await
        };
        self.run_repairs(blocks.len(), &move_shard).await
    }

    async fn move_shard(&self, located: &LocatedBlock, old_node: NodeIndex) -> StoreResult<()> {
        let is_candidate = |node| self.health.is_healthy(node) && !located.nodes.contains(&node);
        let mut nodes = rank_nodes(self.peers.len(), old_node, is_candidate);
        nodes.truncate(MAX_ADOPTION_ATTEMPTS);
        nodes.retain(|&node| is_candidate(node));
        let mut error = StoreError::Unavailable(format!("no node can take a file of block {}", located.block.id));
        for node in nodes {
            let request = BlockRequest::Adopt { block: located.clone(), old_node };
            // The adopter needs its peers' memory budgets, so it must not hold its own. The concurrency bounds it.
            match timeout(ADOPTION_TIMEOUT, self.call_peer(node, request, Bytes::new(), 0)).await {
                Ok(Ok(_)) => return Ok(()),
                Ok(Err(adoption_error)) => error = adoption_error,
                Err(_) => self.health.start_probing(node),
            }
        }
        Err(error)
    }

    /// Runs `repair_file` for each index below `file_count`, and returns the first error.
    async fn run_repairs<F: Future<Output = StoreResult<()>>>(
        &self,
        file_count: usize,
        repair_file: impl Fn(usize) -> F,
    ) -> StoreResult<()> {
        self.counters.blocks.lock().pending_repair_count += file_count as u64;
        let mut pending_repairs: Vec<_> = (0..file_count).map(|_| PendingRepair(&self.counters)).collect();
        let mut results = futures::stream::iter(0..file_count).map(repair_file).buffer_unordered(CONCURRENT_COPY_COUNT);
        let mut first_result = Ok(());
        while let Some(result) = results.next().await {
            pending_repairs.pop();
            first_result = first_result.and(result);
        }
        first_result
    }
}
