//! The layout of a group's state: one ordered table of byte keys, whose first byte gives the type of the row.

use std::io;
use std::ops::ControlFlow;

use redb::{ReadableTable, Table, TableDefinition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::protocol::{BucketRecord, UploadId};
use crate::error::StoreError;
use crate::object::{Block, BlockId, LocatedBlock, ObjectName, ObjectSummary, StoredHeaders};
use crate::topology::NodeIndex;

type Raw = &'static [u8];
pub const ROWS: TableDefinition<Raw, Raw> = TableDefinition::new("rows");
pub type WritableRows<'a> = Table<'a, Raw, Raw>;

/// The last applied log ID and membership.
pub const APPLIED_STATE_KEY: &[u8] = b"a";
/// [`Epochs`].
pub const EPOCHS_KEY: &[u8] = b"e";
/// `()`. Present once the group has continued after an accepted loss.
pub const ACCEPTED_LOSS_KEY: &[u8] = b"x";
pub const HISTORY_TAG: &[u8] = b"h";
pub const BUCKET_TAG: &[u8] = b"b";
pub const INVENTORY_TAG: &[u8] = b"i";
pub const NARROW_TAG: &[u8] = b"n";
pub const OBJECT_TAG: &[u8] = b"o";
pub const UPLOAD_TAG: &[u8] = b"u";

/// The log ID of a leader's first entry.
pub fn encode_history_key(log_index: u64) -> Vec<u8> {
    [HISTORY_TAG, &log_index.to_be_bytes()].concat()
}

/// [`BucketRecord`].
pub fn encode_bucket_key(bucket: &str) -> Vec<u8> {
    [BUCKET_TAG, bucket.as_bytes()].concat()
}

/// [`ObjectRecord`].
pub fn encode_object_key(bucket: &str, key: &str) -> Vec<u8> {
    encode_name(OBJECT_TAG, bucket, key)
}

/// The raw body of a non-empty inline object, or else its `Vec<Block>`. Listings do not touch these rows.
pub fn encode_content_key(bucket: &str, key: &str) -> Vec<u8> {
    encode_name(b"c", bucket, key)
}

/// The mask of the groups that may hold keys in directories below `directory`.
pub fn encode_directory_key(bucket: &str, directory: &str) -> Vec<u8> {
    encode_name(b"d", bucket, directory)
}

/// [`UploadRecord`]. Keys contain no NUL, so the rows are ordered by key and then by upload ID.
pub fn encode_upload_key(name: &ObjectName, upload_id: &UploadId) -> Vec<u8> {
    [&encode_name(UPLOAD_TAG, &name.bucket, &name.key)[..], b"\0", upload_id].concat()
}

/// The common prefix of an upload's [`PartRecord`] rows.
pub fn encode_parts_prefix(upload_id: &UploadId) -> Vec<u8> {
    [b"p", &upload_id[..]].concat()
}

pub fn encode_part_key(upload_id: &UploadId, part_number: u16) -> Vec<u8> {
    [&encode_parts_prefix(upload_id)[..], &part_number.to_be_bytes()].concat()
}

/// The `Vec<NodeIndex>` of a block's copies.
pub fn encode_location_key(block_id: BlockId) -> Vec<u8> {
    [b"l", &block_id.to_bytes()[..]].concat()
}

/// The common prefix of the locations of all blocks that may own the file `file_id`, or be replaced by one that does.
pub fn encode_location_prefix(file_id: BlockId) -> Vec<u8> {
    let mut key = encode_location_key(file_id);
    key.pop();
    key
}

/// The common prefix of a store node's inventory, whose rows hold a [`Block`].
pub fn encode_inventory_prefix(node: NodeIndex) -> Vec<u8> {
    [INVENTORY_TAG, &node.to_be_bytes()].concat()
}

pub fn encode_inventory_key(node: NodeIndex, block_id: BlockId) -> Vec<u8> {
    [&encode_inventory_prefix(node)[..], &block_id.to_bytes()].concat()
}

/// A [`Block`] that is narrow, and has not been replaced by its successor.
pub fn encode_narrow_key(block_id: BlockId) -> Vec<u8> {
    [NARROW_TAG, &block_id.to_bytes()].concat()
}

pub fn encode_name(tag: &[u8], bucket: &str, key: &str) -> Vec<u8> {
    [tag, bucket.as_bytes(), b"\0", key.as_bytes()].concat()
}

#[derive(Serialize, Deserialize)]
pub struct ObjectRecord {
    /// Comes first, so that a listing can decode it alone.
    pub summary: ObjectSummary,
    pub is_inline: bool,
    /// The multipart upload that created the object, which lets its completion be repeated.
    pub upload_id: Option<UploadId>,
    pub headers: StoredHeaders,
}

#[derive(Serialize, Deserialize)]
pub struct UploadRecord {
    pub name: ObjectName,
    pub upload_id: UploadId,
    pub creation_time_ms: u64,
    pub headers: StoredHeaders,
}

#[derive(Serialize, Deserialize)]
pub struct PartRecord {
    pub part_number: u16,
    pub summary: ObjectSummary,
    pub blocks: Vec<Block>,
}

/// Epochs make it safe to delete a block that the index does not know. A block's ID carries the epoch in which its
/// upload started, and the index accepts it only while that epoch is `previous` or `current`. An epoch's number is the
/// Unix time of its start, but safety needs only that the numbers increase.
#[derive(Default, Serialize, Deserialize)]
pub struct Epochs {
    /// Older blocks belong to an earlier index, and are left alone.
    pub first: u32,
    pub previous: u32,
    pub current: u32,
}

/// Why an operation on the rows did not succeed.
pub enum RowError {
    /// A deterministic result, reached before any row was changed.
    Refused(StoreError),
    Storage(io::Error),
}

pub type RowResult<T> = Result<T, RowError>;

impl From<StoreError> for RowError {
    fn from(error: StoreError) -> Self {
        Self::Refused(error)
    }
}

impl From<io::Error> for RowError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error)
    }
}

pub fn decode_row<T: DeserializeOwned>(value: &[u8]) -> io::Result<T> {
    postcard::from_bytes(value).map_err(io::Error::other)
}

pub trait ReadRows: ReadableTable<Raw, Raw> {
    fn read_row<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.get(key).map_err(io::Error::other)?.map(|value| decode_row(value.value())).transpose()
    }

    /// Visits the rows whose keys start with `prefix`, from `start` on, until `visit_row` breaks.
    fn scan_rows<B>(
        &self,
        prefix: &[u8],
        start: &[u8],
        mut visit_row: impl FnMut(&[u8], &[u8]) -> io::Result<ControlFlow<B>>,
    ) -> io::Result<Option<B>> {
        for row in self.range(start.max(prefix)..).map_err(io::Error::other)? {
            let (key, value) = row.map_err(io::Error::other)?;
            if !key.value().starts_with(prefix) {
                break;
            }
            if let ControlFlow::Break(output) = visit_row(key.value(), value.value())? {
                return Ok(Some(output));
            }
        }
        Ok(None)
    }

    /// Decodes at most `max_count` of the rows whose keys start with `prefix` and are greater than `after`.
    fn collect_rows<T: DeserializeOwned>(&self, prefix: &[u8], after: &[u8], max_count: usize) -> io::Result<Vec<T>> {
        let mut records = Vec::new();
        self.scan_rows(prefix, &[after, b"\0"].concat(), |_, value| {
            if records.len() == max_count {
                return Ok(ControlFlow::Break(()));
            }
            records.push(decode_row(value)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(records)
    }

    fn read_bucket(&self, bucket: &str) -> RowResult<BucketRecord> {
        Ok(self.read_row(&encode_bucket_key(bucket))?.ok_or_else(|| StoreError::NoSuchBucket(bucket.to_owned()))?)
    }

    fn read_upload(&self, name: &ObjectName, upload_id: &UploadId) -> RowResult<UploadRecord> {
        self.read_bucket(&name.bucket)?;
        Ok(self.read_row(&encode_upload_key(name, upload_id))?.ok_or(StoreError::NoSuchUpload)?)
    }

    fn read_parts(&self, upload_id: &UploadId) -> io::Result<Vec<PartRecord>> {
        self.collect_rows(&encode_parts_prefix(upload_id), &[], usize::MAX)
    }

    fn has_objects(&self) -> io::Result<bool> {
        Ok(self.scan_rows(OBJECT_TAG, &[], |_, _| Ok(ControlFlow::Break(())))?.is_some())
    }

    fn read_epochs(&self) -> io::Result<Epochs> {
        Ok(self.read_row(EPOCHS_KEY)?.unwrap_or_default())
    }

    /// Objects keep the ID of a narrow block after its successor has replaced it.
    fn locate_block(&self, block: Block) -> io::Result<LocatedBlock> {
        let located = self.read_location(block)?;
        if !located.nodes.is_empty() {
            return Ok(located);
        }
        let successor = self.read_location(block.get_successor())?;
        Ok(if successor.nodes.is_empty() { located } else { successor })
    }

    fn read_location(&self, block: Block) -> io::Result<LocatedBlock> {
        Ok(LocatedBlock { block, nodes: self.read_row(&encode_location_key(block.id))?.unwrap_or_default() })
    }
}

impl<T: ReadableTable<Raw, Raw>> ReadRows for T {}

pub trait WriteRows {
    fn write_raw_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()>;

    fn delete_row(&mut self, key: &[u8]) -> io::Result<()>;

    fn write_row(&mut self, key: &[u8], value: &impl Serialize) -> io::Result<()> {
        self.write_raw_row(key, &postcard::to_stdvec(value).map_err(io::Error::other)?)
    }
}

impl WriteRows for WritableRows<'_> {
    fn write_raw_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.insert(key, value).map(drop).map_err(io::Error::other)
    }

    fn delete_row(&mut self, key: &[u8]) -> io::Result<()> {
        self.remove(key).map(drop).map_err(io::Error::other)
    }
}
