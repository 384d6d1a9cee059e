//! Objects and blocks, as both kinds of node see them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::topology::{GroupIndex, NodeIndex};

/// A smaller body is stored in the index.
pub const INLINE_SIZE_LIMIT: u64 = 64 << 10;
/// As in S3, for one PUT or one part.
pub const MAX_UPLOAD_SIZE: u64 = 5 << 30;
/// Keeps the block list of an object, which every read decodes, near 1 MB.
pub const MAX_OBJECT_SIZE: u64 = 256 << 30;
pub const MIN_PART_SIZE: u64 = 5 << 20;

/// How a bucket stores its blocks. The encoding of the last two variants is their number of copies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redundancy {
    /// Survives any three lost store nodes. On a small cluster it means two copies.
    #[default]
    ErasureCoded,
    /// For data that can be regenerated. A block stays on the node that received it, and is lost with its disk.
    SingleCopy,
    /// For short-lived data: one transfer per write.
    TwoCopies,
}

/// Names an immutable block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    /// The index group that records the block.
    pub group: GroupIndex,
    /// The group's epoch when the upload started.
    pub epoch: u32,
    pub nonce: [u8; 11],
}

impl BlockId {
    pub fn generate(group: GroupIndex, epoch: u32) -> Self {
        Self { group, epoch, nonce: rand::random() }
    }

    /// The encoding sorts like the ID.
    pub fn to_bytes(self) -> [u8; 16] {
        let mut bytes = [self.group; 16];
        bytes[1..5].copy_from_slice(&self.epoch.to_be_bytes());
        bytes[5..].copy_from_slice(&self.nonce);
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&group, bytes) = bytes.split_first()?;
        let (epoch, nonce) = bytes.split_first_chunk()?;
        Some(Self { group, epoch: u32::from_be_bytes(*epoch), nonce: nonce.try_into().ok()? })
    }
}

impl fmt::Display for BlockId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.to_bytes()))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub id: BlockId,
    pub size: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocatedBlock {
    pub block: Block,
    /// The store nodes that hold its shards, or its copies in the order in which readers try them.
    pub nodes: Vec<NodeIndex>,
}

/// A body, or the part of it that a read asked for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Content {
    Inline(Bytes),
    Blocks(Vec<LocatedBlock>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityTag {
    pub digest: [u8; 16],
    /// Zero unless the object comes from a multipart upload.
    pub part_count: u16,
}

impl fmt::Display for EntityTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.digest))?;
        if self.part_count > 0 { write!(formatter, "-{}", self.part_count) } else { Ok(()) }
    }
}

/// What a listing shows of an object or a part.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub size: u64,
    pub etag: EntityTag,
    pub modified_time_ms: u64,
}

/// Headers that are stored with an object and returned with it, by lowercase name.
pub type StoredHeaders = BTreeMap<String, String>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ObjectName {
    pub bucket: String,
    pub key: String,
}

impl ObjectName {
    pub fn get_directory(&self) -> &str {
        get_directory(&self.key)
    }
}

/// Returns `key` up to and including its last `/`.
pub fn get_directory(key: &str) -> &str {
    &key[..key.rfind('/').map_or(0, |position| position + 1)]
}

/// Yields the parent of `directory` first, and the root last.
pub fn list_ancestor_directories(directory: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(directory), |child| child.strip_suffix('/').map(get_directory)).skip(1)
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum ByteRange {
    All,
    /// `last` is inclusive and may lie beyond the end.
    Bounded {
        first: u64,
        last: u64,
    },
    Suffix(u64),
}

impl ByteRange {
    /// Returns `None` if an object of `size` bytes cannot satisfy the range.
    pub fn resolve(self, size: u64) -> Option<Range<u64>> {
        match self {
            Self::All => Some(0..size),
            Self::Bounded { first, last } => (first < size).then(|| first..last.min(size - 1) + 1),
            Self::Suffix(length) => (length > 0).then(|| size.saturating_sub(length)..size),
        }
    }
}
