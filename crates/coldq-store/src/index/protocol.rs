//! Requests that index nodes serve. The documentation of each variant names the type of its reply.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::deadline::{Deadline, LeaderTime};
use super::raft_network::RaftRequest;
use crate::health::HealthReport;
use crate::object::{
    Block, BlockId, ByteRange, Content, EntityTag, LocatedBlock, ObjectName, ObjectSummary, Redundancy, StoredHeaders,
};
use crate::topology::{GroupIndex, GroupMask, NodeIndex};

pub type UploadId = [u8; 16];

#[derive(Serialize, Deserialize)]
pub struct IndexRequest {
    pub group: GroupIndex,
    /// Taken from the rate limit before the operation runs.
    pub charge: Option<Charge>,
    pub operation: Operation,
    /// The receiver passes the request on to the group's leader.
    pub is_relayed: bool,
}

impl IndexRequest {
    pub fn new(group: GroupIndex, charge: Option<Charge>, operation: Operation) -> Self {
        Self { group, charge, operation, is_relayed: false }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Operation {
    Read(Query),
    /// Replies with [`WriteOutcome`].
    Write(Arc<Command>, Option<Deadline>),
    Raft(Box<RaftRequest>),
    /// Replies with `()`. Sets the fence `token` on `bucket`, or removes it if that is `None`.
    SetBucketFence {
        token: u64,
        bucket: Option<String>,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Charge {
    /// Identifies the rate-limited prefix or bucket.
    pub scope_hash: u64,
    pub is_write: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Replies with `()`.
    ConfirmLeader,
    /// Replies with [`FoundObject`]. Without `range`, the content is left out.
    GetObject { name: ObjectName, range: Option<ByteRange>, gateway: NodeIndex },
    /// Replies with [`ListPage`].
    ListObjects(ListQuery),
    /// Replies with [`BucketState`].
    GetBucket { bucket: String },
    /// Replies with `Vec<(String, BucketRecord)>`.
    ListBuckets,
    /// Replies with [`GroupMask`].
    GetNestedGroups { bucket: String, directory: String },
    /// Replies with `Vec<(u16, ObjectSummary)>`.
    ListParts { name: ObjectName, upload_id: UploadId },
    /// Replies with `Vec<PendingUpload>`, at most `max_count` of them, ordered by key and upload ID.
    ListUploads { bucket: String, prefix: String, after: (String, UploadId), max_count: usize },
    /// Replies with a page of `Vec<LocatedBlock>` in ascending order, which is empty after the last.
    ListBlocks { node: NodeIndex, after: Option<BlockId> },
    /// Replies with [`coldq_profile::ImpairedNodes`].
    AssessHealth(Option<HealthReport>),
    /// Replies with the [`ObjectSlice`] of the whole part, which must have `digest`.
    GetPart { name: ObjectName, upload_id: UploadId, part_number: u16, digest: [u8; 16] },
    /// Replies with [`LocatedBlock`], which is the successor of a replaced block, and has no nodes for an unknown one.
    LocateBlock(Block),
    /// Replies with [`LeaderTime`].
    GetLeaderTime,
    /// Replies with a page of `Vec<NarrowBlock>` in ascending order, which is empty after the last.
    ListNarrowBlocks { after: Option<BlockId> },
    /// Replies with [`FileOwners`].
    LocateFiles(Vec<BlockId>),
    /// Replies with [`DirectoryPage`].
    ListEnclosingDirectories { owner: GroupIndex, start: Vec<u8> },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Does nothing if the bucket exists.
    CreateBucket {
        bucket: String,
        redundancy: Redundancy,
    },
    DeleteBucket {
        bucket: String,
    },
    /// Records that `group` may hold keys in a directory below `directory`.
    AddNestedGroup {
        bucket: String,
        directory: String,
        group: GroupIndex,
    },
    PutObject {
        name: ObjectName,
        body: StoredBody,
        headers: StoredHeaders,
        condition: WriteCondition,
    },
    DeleteObjects {
        bucket: String,
        keys: Vec<(String, WriteCondition)>,
    },
    CreateUpload {
        name: ObjectName,
        upload_id: UploadId,
        headers: StoredHeaders,
    },
    PutPart {
        name: ObjectName,
        upload_id: UploadId,
        part_number: u16,
        body: StoredBody,
    },
    CompleteUpload {
        name: ObjectName,
        upload_id: UploadId,
        parts: Vec<(u16, [u8; 16])>,
        condition: WriteCondition,
    },
    AbortUpload {
        name: ObjectName,
        upload_id: UploadId,
    },
    /// Records that `new_node` holds the copy that `old_node` held.
    MoveCopy {
        block_id: BlockId,
        old_node: NodeIndex,
        new_node: NodeIndex,
    },
    /// Starts a new epoch, and aborts the multipart uploads that are older than `max_upload_age_ms`.
    AdvanceEpoch {
        max_upload_age_ms: u64,
    },
    /// Assigns the files of the successor of the narrow `block` to `nodes`. Readers keep using `block`.
    PlaceSuccessor {
        block: Block,
        nodes: Vec<NodeIndex>,
    },
    /// Sends readers to the successor of the narrow `block`, if it is still on `successor_nodes`.
    FreeNarrowBlock {
        block: Block,
        successor_nodes: Vec<NodeIndex>,
    },
}

/// A log entry. It carries the leader's clock, so that all replicas apply it alike.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub time_ms: u64,
    pub command: Arc<Command>,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal at {} ms", self.time_ms)
    }
}

/// A body whose blocks, if it has any, are already durable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StoredBody {
    pub size: u64,
    pub digest: [u8; 16],
    pub content: Content,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct WriteCondition {
    pub must_be_absent: bool,
    pub must_exist: bool,
    pub etag: Option<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct WriteOutcome {
    /// Of a completed multipart upload.
    pub etag: Option<EntityTag>,
    /// The blocks of each object or part that was removed.
    pub freed_blocks: Vec<Vec<LocatedBlock>>,
    /// Keys that `DeleteObjects` kept because of their condition.
    pub retained_keys: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FoundObject {
    pub summary: ObjectSummary,
    pub headers: StoredHeaders,
    /// `None` if no content was requested or the range cannot be satisfied.
    pub slice: Option<ObjectSlice>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ObjectSlice {
    pub range: Range<u64>,
    /// Exactly the bytes of `range`, or the blocks that overlap it.
    pub content: Content,
    /// The position of `range.start` in the first block.
    pub first_block_offset: u32,
    /// If the range is hot, the gateways to fetch it from before its holders, nearest first.
    pub hot_sources: Option<Vec<NodeIndex>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListQuery {
    pub bucket: String,
    pub prefix: String,
    /// Empty for none.
    pub delimiter: String,
    pub start_after: String,
    pub max_count: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListPage {
    /// Keys in ascending order, and common prefixes, which have no summary.
    pub entries: Vec<(String, Option<ObjectSummary>)>,
    pub is_truncated: bool,
    /// The groups that may hold keys in directories below that of the prefix.
    pub nested_groups: GroupMask,
}

/// Every group has its own record of each bucket.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct BucketRecord {
    pub redundancy: Redundancy,
    pub creation_time_ms: u64,
    /// The objects in this group.
    pub object_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BucketState {
    pub record: BucketRecord,
    /// The epoch that the IDs of new blocks must carry.
    pub epoch: u32,
    pub leader_time: LeaderTime,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PendingUpload {
    pub key: String,
    pub upload_id: UploadId,
    pub creation_time_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NarrowBlock {
    pub located: LocatedBlock,
    /// Empty until the successor has been placed.
    pub successor_nodes: Vec<NodeIndex>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    /// Each with its bucket, which comes first.
    pub directories: BTreeSet<(String, String)>,
    /// `None` on the last page.
    pub next_start: Option<Vec<u8>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FileOwner {
    Unknown,
    /// The file belongs to the successor of a narrow block that has not been replaced.
    NarrowBlock,
    /// The nodes at `positions` should have the file: one for a shard, and all for a copy.
    Block {
        located: LocatedBlock,
        positions: Range<usize>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileOwners {
    /// In the order of the query.
    pub owners: Vec<FileOwner>,
    /// The random Raft ID of the group's founder, which its backups share, and no other cloud does.
    pub index_id: String,
    /// The group accepts no new reference to a block from these epochs.
    pub closed_epochs: Range<u32>,
}
