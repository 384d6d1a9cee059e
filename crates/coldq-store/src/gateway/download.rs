//! Streams the blocks of an object to a client, in pieces, within the gateway's memory budget.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Gateway;
use super::bandwidth::{Pacer, wait_until};
use crate::blocks::{BlockNode, BlockRange, PIECE_SIZE, attach_permit};
use crate::error::{StoreError, StoreResult};
use crate::index::protocol::ObjectSlice;
use crate::object::{Content, LocatedBlock};
use crate::topology::NodeIndex;

/// A piece this small needs no permit. A download that gets no permit advances by such pieces, so clients that have
/// stopped reading cannot halt the others.
const SMALL_PIECE_SIZE: u32 = 32 << 10;
/// A budget that has granted nothing for this long is held by clients that have stopped reading.
const STALL_THRESHOLD: Duration = Duration::from_millis(250);
/// Under overload, each client gets some bytes this often, so that it does not time out.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PREFETCH_COUNT: usize = 2;
/// A piece is fetched no earlier than this before it is due, so that waiting for the rate limits takes no memory.
const FETCH_LEAD_TIME: Duration = Duration::from_millis(60);

#[derive(Clone)]
struct Piece {
    located: LocatedBlock,
    range: Range<u32>,
    hot_sources: Option<Vec<NodeIndex>>,
    due_time: Instant,
}

/// The memory that all downloads of a gateway share.
pub struct DownloadBudget {
    size: usize,
    semaphore: Arc<Semaphore>,
    grant_time: Mutex<Instant>,
}

impl DownloadBudget {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, semaphore: Arc::new(Semaphore::new(size)), grant_time: Mutex::new(Instant::now()) })
    }

    async fn acquire_permit(&self, size: u32) -> Option<OwnedSemaphorePermit> {
        let deadline = Instant::now() + PERMIT_TIMEOUT;
        let wait_for_stall = async {
            loop {
                let stall_time = deadline.min(*self.grant_time.lock() + STALL_THRESHOLD);
                if stall_time <= Instant::now() {
                    return;
                }
                wait_until(stall_time).await;
            }
        };
        let permit = tokio::select! {
            biased;
            permit = self.semaphore.clone().acquire_many_owned(size) => permit.ok()?,
            () = wait_for_stall => return None,
        };
        *self.grant_time.lock() = Instant::now();
        Some(permit)
    }

    /// Uses only the upper half of the budget, and leaves the rest to pieces that a client is waiting for.
    fn try_acquire_spare_permit(&self, size: u32) -> Option<OwnedSemaphorePermit> {
        let has_spare_capacity = self.semaphore.available_permits() > self.size / 2;
        has_spare_capacity.then(|| self.semaphore.clone().try_acquire_many_owned(size).ok())?
    }
}

pub struct Download {
    node: Arc<BlockNode>,
    budget: Arc<DownloadBudget>,
    pacer: Pacer,
    inline_bytes: Option<Bytes>,
    hot_sources: Option<Vec<NodeIndex>>,
    /// What is left to plan: these blocks, from `block_offset` in the first, up to `unplanned_size` bytes.
    blocks: VecDeque<LocatedBlock>,
    block_offset: u32,
    unplanned_size: u64,
    planned_piece: Option<Piece>,
    prefetches: VecDeque<(AbortOnDropHandle<StoreResult<Bytes>>, Instant)>,
}

impl Download {
    pub fn new(gateway: &Gateway, slice: ObjectSlice, pacer: Pacer) -> Self {
        let (inline_bytes, blocks) = match slice.content {
            Content::Inline(bytes) => (Some(bytes), Vec::new()),
            Content::Blocks(blocks) => (None, blocks),
        };
        Self {
            node: gateway.blocks.clone(),
            budget: gateway.download_budget.clone(),
            pacer,
            inline_bytes,
            hot_sources: slice.hot_sources,
            blocks: blocks.into(),
            block_offset: slice.first_block_offset,
            unplanned_size: slice.range.end - slice.range.start,
            planned_piece: None,
            prefetches: VecDeque::new(),
        }
    }

    /// Like `read_piece`, but returns `None` if the piece need not be fetched before `first_byte_time`.
    pub async fn read_early_piece(&mut self, first_byte_time: Instant) -> StoreResult<Option<(Bytes, Instant)>> {
        self.planned_piece = self.take_piece();
        let horizon = first_byte_time.max(Instant::now()) + FETCH_LEAD_TIME;
        if self.planned_piece.as_ref().is_some_and(|piece| piece.due_time > horizon) {
            return Ok(None);
        }
        self.read_piece().await
    }

    /// Returns the next bytes and the time at which they may be sent.
    async fn read_piece(&mut self) -> StoreResult<Option<(Bytes, Instant)>> {
        if let Some(bytes) = self.inline_bytes.take() {
            let due_time = self.pacer.reserve_bytes(bytes.len());
            return Ok(Some((bytes, due_time)));
        }
        if let Some((prefetch, due_time)) = self.prefetches.pop_front() {
            self.start_prefetches();
            let bytes = prefetch.await.map_err(|error| StoreError::Storage(error.to_string()))??;
            return Ok(Some((bytes, due_time)));
        }
        let Some(mut piece) = self.take_piece() else { return Ok(None) };
        let due_time = piece.due_time;
        wait_until(due_time - FETCH_LEAD_TIME).await;
        if piece.hot_sources.is_some()
            && let Some(bytes) = self.node.cache.get_range(BlockRange::new(piece.located.block, &piece.range)).await
        {
            return Ok(Some((bytes, due_time)));
        }
        let mut permit = None;
        if piece.range.len() as u32 > SMALL_PIECE_SIZE {
            permit = self.budget.acquire_permit(piece.range.len() as u32).await;
            if permit.is_none() {
                let split_offset = piece.range.start + SMALL_PIECE_SIZE;
                self.planned_piece = Some(Piece { range: split_offset..piece.range.end, ..piece.clone() });
                piece.range.end = split_offset;
            }
        }
        self.start_prefetches();
        Ok(Some((Box::pin(fetch_piece(self.node.clone(), piece, permit)).await?, due_time)))
    }

    /// Returns the remaining pieces, each when it is due, after `first_piece`.
    pub fn into_stream(self, first_piece: Option<(Bytes, Instant)>) -> impl Stream<Item = StoreResult<Bytes>> + Send {
        let remaining_pieces = futures::stream::try_unfold(self, |mut download| async move {
            Ok(download.read_piece().await?.map(|piece| (piece, download)))
        });
        futures::stream::iter(first_piece.map(Ok)).chain(remaining_pieces).then(|piece: StoreResult<_>| async move {
            let (bytes, due_time) = piece?;
            wait_until(due_time).await;
            Ok(bytes)
        })
    }

    fn take_piece(&mut self) -> Option<Piece> {
        if let Some(piece) = self.planned_piece.take() {
            return Some(piece);
        }
        let located = self.blocks.front().filter(|_| self.unplanned_size > 0)?;
        let shard_size = located.get_shard(0).size;
        let shard_end = located.block.size.min((self.block_offset + 1).next_multiple_of(shard_size));
        let size = u64::from(PIECE_SIZE.min(shard_end - self.block_offset)).min(self.unplanned_size) as u32;
        let range = self.block_offset..self.block_offset + size;
        let due_time = self.pacer.reserve_bytes(size as usize);
        let piece = Piece { located: located.clone(), range, hot_sources: self.hot_sources.clone(), due_time };
        self.unplanned_size -= u64::from(size);
        self.block_offset += size;
        if self.block_offset == located.block.size {
            self.blocks.pop_front();
            self.block_offset = 0;
        }
        Some(piece)
    }

    fn start_prefetches(&mut self) {
        while self.prefetches.len() < MAX_PREFETCH_COUNT
            && let Some(piece) = self.take_piece()
        {
            let due_time = piece.due_time;
            let permit = self.budget.try_acquire_spare_permit(piece.range.len() as u32);
            if permit.is_none() || due_time > Instant::now() + FETCH_LEAD_TIME {
                self.planned_piece = Some(piece);
                return;
            }
            let prefetch = tokio::spawn(fetch_piece(self.node.clone(), piece, permit));
            self.prefetches.push_back((AbortOnDropHandle::new(prefetch), due_time));
        }
    }
}

/// The bytes hold `permit` until the socket has taken them.
async fn fetch_piece(node: Arc<BlockNode>, piece: Piece, permit: Option<OwnedSemaphorePermit>) -> StoreResult<Bytes> {
    let bytes = match &piece.hot_sources {
        Some(sources) => Box::pin(node.read_hot_range(&piece.located, &piece.range, sources)).await?,
        None => node.read_range(&piece.located, piece.range).await?,
    };
    Ok(match permit {
        Some(permit) => attach_permit(bytes, permit),
        None => bytes,
    })
}
