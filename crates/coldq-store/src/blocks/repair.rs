//! Restores lost copies and deletes unreferenced ones.
//!
//! Each node reconciles its disk with its inventory in the index: at start, periodically, and after a read or a
//! scrub found damage. That covers an empty disk, an old disk, corruption and garbage. Each node also has the blocks of
//! its successors copied to other nodes when they stay silent.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::disk::WriteMode;
use super::liveness::is_reachable;
use super::{BlockNode, BlockRange, BlockRequest};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::index::protocol::{BlockPage, Command, Query};
use crate::object::{BlockId, LocatedBlock};
use crate::scrub::{SCRUB_PASS_INTERVAL, ScrubRate};
use crate::topology::{GroupIndex, NodeIndex};

const MIN_RECONCILE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Few, so that repair leaves most of a small machine to the clients.
const CONCURRENT_COPY_COUNT: usize = 4;
const MAX_ADOPTION_ATTEMPTS: usize = 8;

pub async fn reconcile_periodically(node: Arc<BlockNode>, interval: Duration) {
    let mut retry_interval = MIN_RECONCILE_INTERVAL;
    loop {
        let mut is_complete = true;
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
            let _ = timeout(interval.mul_f64(rand::random_range(0.25..0.75)), node.damage_signal.notified()).await;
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

pub async fn replace_silent_nodes(
    node: Arc<BlockNode>,
    silent_nodes: watch::Receiver<Vec<NodeIndex>>,
    repair_delay: Duration,
) {
    let mut repair_times: HashMap<NodeIndex, Instant> = HashMap::new();
    loop {
        sleep(repair_delay / 6).await;
        let unreachable_nodes = silent_nodes.borrow().clone();
        repair_times.retain(|successor, _| unreachable_nodes.contains(successor));
        for &successor in &unreachable_nodes {
            let repair_time = repair_times.entry(successor).or_insert_with(|| Instant::now() + repair_delay);
            if Instant::now() >= *repair_time {
                if let Err(error) = node.replicate_node_blocks(successor, &unreachable_nodes).await {
                    tracing::warn!("the blocks of unreachable store node {successor} are not all copied yet: {error}");
                }
                *repair_time = Instant::now() + repair_delay;
            }
        }
    }
}

impl BlockNode {
    async fn fetch_inventory_page(
        &self,
        group: GroupIndex,
        node: NodeIndex,
        previous_page: &[LocatedBlock],
    ) -> StoreResult<BlockPage> {
        let after = previous_page.last().map(|located| located.block.id);
        self.index.run_query(group, None, Query::ListBlocks { node, after }).await
    }

    /// Returns all blocks that `group` assigns to this node.
    async fn fetch_inventory(&self, group: GroupIndex) -> StoreResult<BlockPage> {
        // Its epochs were closed before the first page was read, so the pages show every block of theirs.
        let mut inventory = self.fetch_inventory_page(group, self.node_index, &[]).await?;
        let mut previous_count = 0;
        while inventory.blocks.len() > previous_count {
            previous_count = inventory.blocks.len();
            let page = self.fetch_inventory_page(group, self.node_index, &inventory.blocks).await?;
            inventory.blocks.extend(page.blocks);
        }
        Ok(inventory)
    }

    async fn scrub_blocks(&self, mut rate: ScrubRate) -> StoreResult<()> {
        let mut blocks = Vec::new();
        for group in 0..self.index.topology.get_group_count() {
            let disk = self.disk.clone();
            if !run_blocking(move || disk.list_blocks(group)).await?.is_empty() {
                blocks.extend(self.fetch_inventory(group).await?.blocks.iter().map(|located| located.block));
            }
        }
        // In random order, so that a node that restarts often still verifies all its blocks.
        blocks.shuffle(&mut rand::rng());
        for block in blocks {
            let disk = self.disk.clone();
            if let Err(error) = run_blocking(move || disk.verify_block(block)).await {
                rate.has_found_damage |= matches!(error, StoreError::CorruptBlock(_));
                self.report_read_error(&error);
            }
            self.counters.blocks.lock().scrubbed_block_count += 1;
            rate.wait_after_read(block.size as usize).await;
        }
        Ok(())
    }

    async fn reconcile_group(&self, group: GroupIndex) -> StoreResult<()> {
        let damaged_blocks = self.sweep_group(group).await?;
        run_copies(damaged_blocks.iter().map(|located| self.copy_block_here(located)).collect()).await
    }

    /// Deletes the unreferenced blocks of closed epochs, and returns the missing or corrupt blocks with another copy.
    async fn sweep_group(&self, group: GroupIndex) -> StoreResult<Vec<LocatedBlock>> {
        let _sweep = self.sweep_lock.write().await;
        let BlockPage { blocks: mut damaged_blocks, closed_epochs } = self.fetch_inventory(group).await?;
        let disk = self.disk.clone();
        let mut unreferenced_ids = run_blocking(move || disk.list_blocks(group)).await?;
        damaged_blocks.retain(|located| {
            let id = located.block.id;
            (!unreferenced_ids.remove(&id) || self.disk.is_known_corrupt(id)) && located.nodes.len() > 1
        });
        let garbage: Vec<BlockId> =
            unreferenced_ids.into_iter().filter(|id| closed_epochs.contains(&id.epoch)).collect();
        self.counters.blocks.lock().swept_block_count += garbage.len() as u64;
        self.delete_local_blocks(garbage).await?;
        Ok(damaged_blocks)
    }

    async fn copy_block_here(&self, located: &LocatedBlock) -> StoreResult<()> {
        let holders: Vec<NodeIndex> = located.nodes.iter().copied().filter(|&node| node != self.node_index).collect();
        let range = BlockRange { block: located.block, offset: 0, size: located.block.size };
        let data = self.read_range(range, &holders).await?;
        self.write_local_block(located.block.id, data, WriteMode::Repair).await?;
        self.counters.blocks.lock().repaired_block_count += 1;
        Ok(())
    }

    pub(super) async fn adopt_block(&self, located: &LocatedBlock, old_node: NodeIndex) -> StoreResult<()> {
        let _adoption = self.sweep_lock.read().await;
        let mut sources = located.clone();
        sources.nodes.retain(|&node| node != old_node);
        self.copy_block_here(&sources).await?;
        let command = Command::MoveCopy { block_id: located.block.id, old_node, new_node: self.node_index };
        match self.index.run_command(located.block.id.group, None, command).await {
            // The block was deleted or moved meanwhile. A sweep decides about this copy.
            Ok(_) | Err(StoreError::PreconditionFailed) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Stops early if `old_node` becomes reachable again.
    async fn replicate_node_blocks(&self, old_node: NodeIndex, unreachable_nodes: &[NodeIndex]) -> StoreResult<()> {
        let mut result = Ok(());
        for group in 0..self.index.topology.get_group_count() {
            let mut blocks = Vec::new();
            loop {
                blocks = self.fetch_inventory_page(group, old_node, &blocks).await?.blocks;
                if blocks.is_empty() {
                    break;
                }
                if is_reachable(&self.peers[usize::from(old_node)], PING_TIMEOUT).await {
                    return result;
                }
                let has_source =
                    |located: &&LocatedBlock| located.nodes.iter().any(|node| !unreachable_nodes.contains(node));
                let copies = blocks.iter().filter(has_source).map(|located| self.move_copy(located, old_node));
                result = result.and(run_copies(copies.collect()).await);
            }
        }
        result
    }

    async fn move_copy(&self, located: &LocatedBlock, old_node: NodeIndex) -> StoreResult<()> {
        let request = BlockRequest::Adopt { block: located.clone(), old_node };
        let nodes = self.iterate_nodes(rand::random_range(0..self.peers.len()));
        let mut result = Err(StoreError::Unavailable(format!("no node can take a copy of block {}", located.block.id)));
        for node in nodes.filter(|node| !located.nodes.contains(node)).take(MAX_ADOPTION_ATTEMPTS) {
            // The adopter needs its peers' memory budgets, so it must not hold its own. The concurrency bounds it.
            if let Ok(reply) = timeout(ADOPTION_TIMEOUT, self.peers[usize::from(node)].call(&request, 0)).await {
                result = reply.map_err(StoreError::from);
            }
            if result.is_ok() {
                break;
            }
        }
        result
    }
}

/// Runs all copies, and returns the first error.
async fn run_copies(copies: Vec<impl Future<Output = StoreResult<()>>>) -> StoreResult<()> {
    let results: Vec<_> = futures::stream::iter(copies).buffer_unordered(CONCURRENT_COPY_COUNT).collect().await;
    results.into_iter().collect()
}
