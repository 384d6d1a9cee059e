//! Immutable blocks, replicated or erasure-coded over the store nodes.
//!
//! The index says which nodes hold a block. Reads and writes go to another node when one fails or is late, and each
//! node repairs and sweeps its own disk by comparing it with the index.

mod deletion;
mod disk;
mod erasure;
mod hedging;
mod page_cache;
mod placement;
mod range_cache;
mod read;
pub mod recoding;
pub mod repair;
mod service;
mod sweep;
mod transfer_window;
mod verification;
mod write;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldq_profile::PeerCycle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, RwLock, Semaphore};
use tokio::time::{Instant, sleep};

use self::deletion::DeletionQueue;
use self::disk::BlockDisk;
use self::hedging::HedgePolicy;
pub use self::hedging::LatencyTracker;
use self::range_cache::RangeCache;
pub use self::range_cache::attach_permit;
pub use self::read::PIECE_SIZE;
use self::read::ReconstructionLimits;
pub use self::service::BlockRequest;
use self::sweep::Uploads;
use self::transfer_window::TransferWindow;
pub use self::write::UncommittedBlock;
use crate::counters::Counters;
use crate::error::{StoreError, StoreResult};
use crate::health::PeerHealth;
use crate::index::client::IndexClient;
use crate::node::NodeContext;
use crate::object::{Block, BlockId};
use crate::rpc::Peer;
use crate::topology::{NodeIndex, Role};

const DISK_READ_THREAD_COUNT: usize = 8;
/// Concurrent syncs share a commit of the file system's journal.
const DISK_WRITE_THREAD_COUNT: usize = 32;
/// At the 25 MB/s of a saturated machine of one core, this queue is shorter than TCP's retransmission timeout.
const MIN_READ_WINDOW_BYTES: usize = 4 << 20;
/// Three shards, because a write also waits for a sync.
const MIN_WRITE_WINDOW_BYTES: usize = 6 << 20;
const MARKER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A range of one file, or of a cached block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRange {
    pub block: Block,
    pub offset: u32,
    pub size: u32,
}

impl BlockRange {
    pub fn new(block: Block, range: &Range<u32>) -> Self {
        Self { block, offset: range.start, size: range.len() as u32 }
    }
}

/// A store node's own blocks, and its access to those of its peers.
pub struct BlockNode {
    pub node_index: NodeIndex,
    disk: Arc<BlockDisk>,
    disk_read_slots: Arc<Semaphore>,
    disk_write_slots: Arc<Semaphore>,
    peers: Arc<[Peer]>,
    index: Arc<IndexClient>,
    pub health: Arc<PeerHealth>,
    reconstruction_limits: ReconstructionLimits,
    read_policy: HedgePolicy,
    write_policy: HedgePolicy,
    /// Small reads have their own window, so that they do not wait behind a scan.
    small_read_window: TransferWindow,
    large_read_window: TransferWindow,
    write_window: TransferWindow,
    deletions: DeletionQueue,
    pub cache: RangeCache,
    /// Held shared from copying a block here until the index records the copy, and exclusively by a sweep, which would
    /// otherwise delete that copy.
    sweep_lock: RwLock<()>,
    /// The files about which a sweep is deciding.
    swept_ids: Mutex<Vec<BlockId>>,
    damage_signal: Notify,
    counters: Arc<Counters>,
}

impl BlockNode {
    pub fn open(context: &NodeContext, index: Arc<IndexClient>, counters: Arc<Counters>) -> std::io::Result<Arc<Self>> {
        let peers: Arc<[Peer]> = context.topology.create_peers(Role::Store).into();
        Ok(Arc::new(Self {
            node_index: context.identity.node_index,
            disk: Arc::new(BlockDisk::open(context.directory.clone(), context.topology.get_group_count())?),
            disk_read_slots: Arc::new(Semaphore::new(DISK_READ_THREAD_COUNT)),
            disk_write_slots: Arc::new(Semaphore::new(DISK_WRITE_THREAD_COUNT)),
            health: PeerHealth::new(context.identity.node_index, &context.topology, peers.clone()),
            reconstruction_limits: ReconstructionLimits::new(),
            peers,
            index,
            read_policy: HedgePolicy::for_reads(),
            write_policy: HedgePolicy::for_writes(),
            small_read_window: TransferWindow::new(MIN_READ_WINDOW_BYTES),
            large_read_window: TransferWindow::new(MIN_READ_WINDOW_BYTES),
            write_window: TransferWindow::new(MIN_WRITE_WINDOW_BYTES),
            deletions: DeletionQueue::default(),
            cache: RangeCache::default(),
            sweep_lock: RwLock::default(),
            swept_ids: Mutex::default(),
            damage_signal: Notify::new(),
            counters,
        }))
    }

    /// Records each index group once it has a leader. Small objects leave no other trace outside the index, so a group
    /// that loses all its replicas would otherwise be founded again.
    pub async fn record_founded_groups(self: Arc<Self>) {
        for group in 0..self.index.topology.get_group_count() {
            while self.sweep_batch(group, &[], Uploads::MayBeRunning).await.is_err() {
                sleep(MARKER_RETRY_INTERVAL).await;
            }
        }
    }

    /// Connects to every store node and index node in turn, so that no request waits for a handshake.
    pub async fn keep_connections_open(self: Arc<Self>) {
        let index_node_count = usize::from(self.index.topology.get_group_count());
        let mut cycle = PeerCycle::new(self.peers.len() + index_node_count, self.node_index);
        loop {
            let peer_index = cycle.wait_for_next_peer().await;
            match peer_index.checked_sub(self.peers.len()) {
                Some(index_node) => self.index.open_connections(index_node as NodeIndex),
                None => self.peers[peer_index].open_connection(),
            }
        }
    }

    /// Runs `transfer` within `window`, unless its first choice, `node`, is this one.
    async fn run_in_window<T>(
        &self,
        window: &TransferWindow,
        node: NodeIndex,
        byte_count: usize,
        transfer: impl Future<Output = T>,
    ) -> T {
        // Boxed, because each enclosing future would hold another copy of it.
        let transfer = Box::pin(transfer);
        if node == self.node_index {
            return transfer.await;
        }
        let (output, queue_time) = window.run_transfer(byte_count, transfer).await;
        self.health.record_window_latency(queue_time);
        output
    }

    /// Returns the payload of the reply.
    async fn call_peer(
        &self,
        node: NodeIndex,
        request: BlockRequest,
        payload: Bytes,
        memory_bytes: usize,
    ) -> StoreResult<Bytes> {
        let create_error = || StoreError::Unavailable(format!("store node {node} is not in --store-peers"));
        let peer = self.peers.get(usize::from(node)).ok_or_else(create_error)?;
        let (request_size, start_time) = (payload.len(), Instant::now());
        let ((), payload) = peer.call_with_payload(&request, payload, memory_bytes).await?;
        self.health.record_transfer(request_size + payload.len());
        self.health.record_direct_reply(node, start_time.elapsed());
        Ok(payload)
    }
}
