//! Decides about the files that the index does not assign to this node.
//!
//! The index can be wrong about a live block's holders: a move may commit late, or a restore may undo one. Invariants:
//!
//! - A file of a live block is deleted only after the indexed holders have verified theirs. If one lacks its file, this
//!   copy takes its place. If one cannot tell, the file stays.
//! - A node refuses to verify a file while it decides about it. So two nodes cannot each rely on the other's copy.
//! - A file that an index does not know is garbage only if it was written for that index, and not for another cloud's.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;

use super::disk::WriteMode;
use super::{BlockNode, BlockRange, BlockRequest};
use crate::data_directory::run_blocking;
use crate::error::{StoreError, StoreResult};
use crate::health::Route;
use crate::index::protocol::{Command, FileOwner, FileOwners, Query};
use crate::object::{Block, BlockId, LocatedBlock};
use crate::topology::{GroupIndex, NodeIndex};

/// Repairs on this node wait while a batch is decided.
const MAX_BATCH_FILE_COUNT: usize = 64;
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether the index may still come to record a file that it does not know.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Uploads {
    /// It may, until the file's epoch is closed.
    MayBeRunning,
    /// The writer of the files has abandoned them.
    Ended,
}

/// A file on this node, and the indexed holder that should have it.
pub(super) struct MisplacedFile {
    located: LocatedBlock,
    holder: NodeIndex,
}

impl BlockNode {
    /// Fails if a file of a live block had to stay, so that the caller tries again.
    pub(super) async fn sweep_files(&self, group: GroupIndex, ids: &[BlockId], uploads: Uploads) -> StoreResult<()> {
        let mut first_result = Ok(());
        // Even without files, a batch records which index the node works with.
        for ids in ids.chunks(MAX_BATCH_FILE_COUNT).chain(ids.is_empty().then_some(ids)) {
            for (file, error) in self.sweep_batch(group, ids, uploads).await? {
                let is_lost = matches!(error, StoreError::MissingBlock(_) | StoreError::CorruptBlock(_));
                let result = if is_lost { self.return_file(&file).await } else { Ok(()) };
                first_result = first_result.and(result).and(Err(error));
            }
        }
        first_result
    }

    /// Returns each file that stays, with the error of a holder that did not verify its own.
    pub(super) async fn sweep_batch(
        &self,
        group: GroupIndex,
        ids: &[BlockId],
        uploads: Uploads,
    ) -> StoreResult<Vec<(MisplacedFile, StoreError)>> {
        let _sweep = self.sweep_lock.write().await;
        *self.swept_ids.lock() = ids.to_vec();
        let kept_files = self.delete_redundant_files(group, ids, uploads).await;
        self.swept_ids.lock().clear();
        kept_files
    }

    async fn delete_redundant_files(
        &self,
        group: GroupIndex,
        ids: &[BlockId],
        uploads: Uploads,
    ) -> StoreResult<Vec<(MisplacedFile, StoreError)>> {
        let generation = self.index.get_connection_generation();
        let FileOwners { owners, closed_epochs, index_id } =
            self.index.run_query(group, None, Query::LocateFiles(ids.to_vec())).await?;
        let (disk, may_be_foreign) = (self.disk.clone(), self.check_is_index_unrelated(group).await?);
        let last_foreign_epoch = run_blocking(move || disk.record_index(group, &index_id, may_be_foreign)).await?;
        let is_closed = |epoch: u32| epoch > last_foreign_epoch && closed_epochs.contains(&epoch);
        let is_garbage = async |(id, owner): (&BlockId, FileOwner)| match owner {
            FileOwner::Unknown => Ok(uploads == Uploads::Ended || is_closed(id.epoch)),
            FileOwner::NarrowBlock => Ok(false),
            FileOwner::Block { located, positions } => self.verify_holders(located, positions).await,
        };
        let (mut garbage, mut kept_files) = (Vec::new(), Vec::new());
        for (&id, verdict) in ids.iter().zip(join_all(ids.iter().zip(owners).map(is_garbage)).await) {
            match verdict {
                Ok(is_garbage) => garbage.extend(is_garbage.then_some(id)),
                Err(kept_file) => kept_files.push(kept_file),
            }
        }
        if !garbage.is_empty() && self.index.get_connection_generation() != generation {
            return Err(StoreError::Unavailable("the index may have been restored during the sweep".to_owned()));
        }
        self.counters.blocks.lock().swept_block_count += garbage.len() as u64;
        self.delete_local_blocks(garbage).await?;
        Ok(kept_files)
    }

    /// Returns true if the disk has files whose index it has not recorded, and the present index knows none of them.
    async fn check_is_index_unrelated(&self, group: GroupIndex) -> StoreResult<bool> {
        let ids = self.disk.list_unattributed_blocks(group);
        for ids in ids.chunks(MAX_BATCH_FILE_COUNT) {
            let FileOwners { owners, .. } = self.index.run_query(group, None, Query::LocateFiles(ids.to_vec())).await?;
            if owners.iter().any(|owner| !matches!(owner, FileOwner::Unknown)) {
                return Ok(false);
            }
        }
        Ok(!ids.is_empty())
    }

    /// Returns false if this node has become one of the holders at `positions`.
    async fn verify_holders(
        &self,
        located: LocatedBlock,
        positions: Range<usize>,
    ) -> Result<bool, (MisplacedFile, StoreError)> {
        let (file, holders) = (located.get_shard(positions.start), &located.nodes[positions]);
        if holders.contains(&self.node_index) {
            return Ok(false);
        }
        let verify_holder = async |&holder: &NodeIndex| {
            let result = self.call_holder(holder, BlockRequest::Verify { file }, Bytes::new()).await;
            // No evacuation can move a file whose indexed holders are all gone.
            let is_gone = self.health.get_route(holder) == Route::Down && !self.health.is_healthy(holder);
            result
                .map_err(|error| (holder, if is_gone { StoreError::MissingBlock(file.id.to_string()) } else { error }))
        };
        match join_all(holders.iter().map(verify_holder)).await.into_iter().collect() {
            Ok(()) => Ok(true),
            Err((holder, error)) => Err((MisplacedFile { located, holder }, error)),
        }
    }

    async fn call_holder(&self, holder: NodeIndex, request: BlockRequest, payload: Bytes) -> StoreResult<()> {
        let memory_bytes = payload.len();
        let reply = timeout(HOLDER_TIMEOUT, self.call_peer(holder, request, payload, memory_bytes)).await;
        let message = || format!("store node {holder} did not reply in {HOLDER_TIMEOUT:?}");
        reply.map_err(|_| StoreError::Unavailable(message()))?.map(drop)
    }

    /// Records this node as the file's holder. If it holds another file of the block, it sends this one to `holder`.
    async fn return_file(&self, MisplacedFile { located, holder }: &MisplacedFile) -> StoreResult<()> {
        let _adoption = self.sweep_lock.read().await;
        let file = located.get_shard(located.find_position(*holder)?);
        let data = self.read_local_range(BlockRange::new(file, &(0..file.size))).await?;
        if located.nodes.contains(&self.node_index) {
            return self.call_holder(*holder, BlockRequest::Write { id: file.id, mode: WriteMode::Repair }, data).await;
        }
        let command = Command::MoveCopy { block_id: located.block.id, old_node: *holder, new_node: self.node_index };
        self.index.run_command(located.block.id.group, None, command).await.map(drop)
    }

    /// Reads the whole `file`, for a node that is about to delete its own copy.
    pub(super) async fn verify_local_file(&self, file: Block) -> StoreResult<()> {
        if self.swept_ids.lock().contains(&file.id) {
            return Err(StoreError::Unavailable(format!("store node {} may delete {}", self.node_index, file.id)));
        }
        let disk = self.disk.clone();
        let result = self.run_disk_transfer(&self.disk_read_slots, file.size as usize, move || disk.verify_block(file));
        result.await.inspect_err(|error| self.report_read_error(error))
    }
}
