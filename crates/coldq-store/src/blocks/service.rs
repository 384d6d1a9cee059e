//! Serves this node's blocks to its peers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::disk::WriteMode;
use super::{BlockNode, BlockRange};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::object::{Block, BlockId, LocatedBlock};
use crate::rpc::{Reply, Service};
use crate::topology::{GroupIndex, NodeIndex};

const RELAY_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize, Deserialize)]
pub enum BlockRequest {
    /// Replies with the bytes as payload.
    Read {
        range: BlockRange,
    },
    /// Like `Read`, from `node`, for a caller that cannot reach it.
    RelayRead {
        node: NodeIndex,
        range: BlockRange,
    },
    /// Replies with the bytes as payload, from the cache of hot ranges, which is filled from `sources` or the holders.
    ReadCached {
        block: LocatedBlock,
        range: Range<u32>,
        sources: Vec<NodeIndex>,
    },
    /// Stores the payload durably.
    Write {
        id: BlockId,
        mode: WriteMode,
    },
    Delete {
        ids: Vec<BlockId>,
    },
    /// Copies or reconstructs the file that `old_node` holds of the block, and records in the index that it has moved.
    Adopt {
        block: LocatedBlock,
        old_node: NodeIndex,
    },
    /// Replies with a `bool`: whether the node's network is busy. Both kinds of ping also return their payload.
    Ping,
    /// Succeeds if this node reaches `node` directly.
    RelayPing {
        node: NodeIndex,
    },
    /// Replies with [`crate::counters::NodeCounts`].
    GetCounts,
    /// Deletes the file `file_id` of `block`, unless the index assigns it to this node.
    DeleteIfUnreferenced {
        block: Block,
        file_id: BlockId,
    },
    /// Replies with a `bool`: whether the node's disk has the founding marker of `group`, or a file of any block.
    HasUsedIndex {
        group: GroupIndex,
    },
    /// Replies with a `Vec<usize>`: the positions in `ids` of the files that the node has.
    FindFiles {
        ids: Vec<BlockId>,
    },
    /// Succeeds if the node has the whole `file` intact, and is not about to delete it.
    Verify {
        file: Block,
    },
    /// Notes durably that `group` has had leaders with these terms.
    RecordIndexTerms {
        group: GroupIndex,
        terms: Vec<u64>,
    },
    /// Replies with an `Option<bool>`: whether `term` is recorded, or `None` if no term of `group` is.
    HasIndexTerm {
        group: GroupIndex,
        term: u64,
    },
}

impl Service for BlockNode {
    type Request = BlockRequest;

    async fn handle_request(self: Arc<Self>, request: BlockRequest, payload: Bytes, reply: Reply) {
        self.health.record_transfer(payload.len());
        match request {
            BlockRequest::Read { range } => self.send_bytes(reply, self.read_local_range(range).await),
            BlockRequest::RelayRead { node, range } => {
                self.send_bytes(reply, Box::pin(self.relay_read(node, range)).await)
            }
            BlockRequest::ReadCached { block, range, sources } => {
                self.send_bytes(reply, Box::pin(self.read_hot_range(&block, &range, &sources)).await);
            }
            BlockRequest::Write { id, mode } => {
                // A running sweep may have read the index before it assigned the file to this node.
                let _repair = if mode == WriteMode::Repair { Some(self.sweep_lock.read().await) } else { None };
                reply.send(self.write_local_block(id, payload, mode).await);
            }
            BlockRequest::FindFiles { ids } => {
                let disk = self.disk.clone();
                let find_files = move || Vec::from_iter((0..ids.len()).filter(|&index| disk.has_block(ids[index])));
                reply.send(Ok(run_limited(&self.disk_read_slots, find_files).await));
            }
            BlockRequest::Verify { file } => reply.send(self.verify_local_file(file).await),
            BlockRequest::Delete { ids } => reply.send(self.delete_local_blocks(ids).await),
            BlockRequest::Adopt { block, old_node } => reply.send(Box::pin(self.adopt_block(&block, old_node)).await),
            BlockRequest::Ping => reply.send_with_payload(Ok(self.health.is_network_busy()), payload),
            BlockRequest::RelayPing { node } => {
                let is_reachable =
                    self.health.get_route(node) == Route::Direct && Box::pin(self.health.ping_node(node)).await;
                reply.send_with_payload(
                    is_reachable.then_some(()).ok_or_else(|| self.create_relay_error(node)),
                    payload,
                );
            }
            BlockRequest::HasUsedIndex { group } => {
                let (disk, group_count) = (self.disk.clone(), self.index.topology.get_group_count());
                let has_used_index = move || Ok(disk.has_founding_marker(group)? || disk.has_blocks(group_count)?);
                reply.send(run_blocking(has_used_index).await);
            }
            BlockRequest::RecordIndexTerms { group, terms } => {
                let disk = self.disk.clone();
                reply.send(run_blocking(move || Ok(disk.record_index_terms(group, &terms)?)).await);
            }
            BlockRequest::HasIndexTerm { group, term } => {
                let disk = self.disk.clone();
                reply.send(run_blocking(move || Ok(disk.has_index_term(group, term)?)).await);
            }
            BlockRequest::GetCounts => reply.send(Ok(self.counters.get_counts())),
            BlockRequest::DeleteIfUnreferenced { block, file_id } => {
                reply.send(Box::pin(self.delete_unreferenced_file(block, file_id)).await);
            }
        }
    }
}

impl BlockNode {
    fn send_bytes(&self, reply: Reply, result: StoreResult<Bytes>) {
        match result {
            Ok(bytes) => {
                self.health.record_transfer(bytes.len());
                reply.send_with_payload(Ok(()), bytes);
            }
            Err(error) => reply.send::<()>(Err(error)),
        }
    }

    /// Like `run_limited`, and reports the operation to the node's health, also if the caller has given up.
    pub(super) async fn run_disk_transfer<T: Send + 'static>(
        &self,
        slots: &Arc<Semaphore>,
        byte_count: usize,
        operation: impl FnOnce() -> StoreResult<T> + Send + 'static,
    ) -> StoreResult<T> {
        let health = self.health.clone();
        run_limited(slots, move || health.observe_disk_operation(byte_count, operation)).await
    }

    pub async fn probe_disk_periodically(self: Arc<Self>) {
        let group_count = self.index.topology.get_group_count();
        let probe_disk = || {
            let disk = self.disk.clone();
            run_blocking(move || disk.probe_disk(group_count))
        };
        self.health.disk.probe_periodically(probe_disk).await;
    }

    async fn relay_read(&self, node: NodeIndex, range: BlockRange) -> StoreResult<Bytes> {
        // The caller holds this node's memory budget, so waiting for the holder's could deadlock.
        let result = timeout(RELAY_TIMEOUT, self.call_peer(node, BlockRequest::Read { range }, Bytes::new(), 0)).await;
        let bytes = result.map_err(|_| self.create_relay_error(node))??;
        self.counters.blocks.lock().relayed_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    fn create_relay_error(&self, node: NodeIndex) -> StoreError {
        StoreError::Unavailable(format!("store node {node} cannot be reached through store node {}", self.node_index))
    }

    pub(super) async fn read_local_range(&self, range: BlockRange) -> StoreResult<Bytes> {
        let disk = self.disk.clone();
        // A cache miss starts the disk read, and blocks this thread if the device's queue is full.
        let has_free_slot = self.disk_read_slots.available_permits() > 0;
        let result = match has_free_slot.then(|| disk.try_read_cached_range(range)).flatten() {
            Some(bytes) => Ok(bytes),
            None => {
                self.run_disk_transfer(&self.disk_read_slots, range.size as usize, move || disk.read_range(range)).await
            }
        };
        match &result {
            Ok(bytes) => self.counters.blocks.lock().disk_bytes_read += bytes.len() as u64,
            Err(error) => self.report_read_error(error),
        }
        result
    }

    pub(super) fn report_read_error(&self, error: &StoreError) {
        self.counters.blocks.lock().corrupt_read_count += u64::from(matches!(error, StoreError::CorruptBlock(_)));
        self.damage_signal.notify_one();
    }

    pub(super) async fn write_local_block(&self, id: BlockId, data: Bytes, mode: WriteMode) -> StoreResult<()> {
        let disk = self.disk.clone();
        self.run_disk_transfer(&self.disk_write_slots, data.len(), move || disk.write_block(id, &data, mode)).await
    }

    pub(super) async fn delete_local_blocks(&self, ids: Vec<BlockId>) -> StoreResult<()> {
        let disk = self.disk.clone();
        Ok(run_limited(&self.disk_write_slots, move || ids.into_iter().try_for_each(|id| disk.delete_block(id)))
            .await?)
    }
}

/// The slot is held until `operation` ends, also if the caller has given up, so a stalled disk cannot pile up threads.
async fn run_limited<T: Send + 'static>(slots: &Arc<Semaphore>, operation: impl FnOnce() -> T + Send + 'static) -> T {
    let slot = slots.clone().acquire_owned().await;
    run_blocking(move || (operation(), slot).0).await
}
