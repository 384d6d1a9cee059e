//! Errors that cross the network between nodes and end as S3 error responses.

use serde::{Deserialize, Serialize};

use crate::data_directory::is_out_of_space;

pub type StoreResult<T> = Result<T, StoreError>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("bucket `{0}` does not exist")]
    NoSuchBucket(String),
    #[error("key `{0}` does not exist")]
    NoSuchKey(String),
    #[error("the multipart upload does not exist")]
    NoSuchUpload,
    #[error("bucket `{0}` is not empty")]
    BucketNotEmpty(String),
    #[error("bucket `{0}` already exists with a single copy")]
    BucketHasSingleCopy(String),
    #[error("a precondition of the request does not hold")]
    PreconditionFailed,
    #[error("part {0} was not uploaded, or has another ETag")]
    InvalidPart(u16),
    #[error("part {part_number} has {size} bytes; every part but the last needs at least {min_size}")]
    PartTooSmall { part_number: u16, size: u64, min_size: u64 },
    #[error("the size of {size} bytes exceeds the limit of {max_size}")]
    TooLarge { size: u64, max_size: u64 },
    #[error("the upload took so long that its blocks may have been reclaimed")]
    UploadExpired,
    #[error("the request rate of the prefix exceeds its limit")]
    SlowDown,
    #[error("the disk is full")]
    DiskFull,
    #[error("block {0} is missing")]
    MissingBlock(String),
    #[error("block {0} is corrupt")]
    CorruptBlock(String),
    /// The request had no effect and can be sent to another replica.
    #[error("the index node does not lead the group")]
    NotLeader,
    /// Like `NotLeader`, from a replica that waits for its peers.
    #[error("{0}")]
    AwaitingPeers(String),
    #[error("the leader of the index group changed; the write may or may not have taken effect")]
    OutcomeUnknown,
    /// The request had no effect.
    #[error("{0}")]
    Unavailable(String),
    #[error("storage failure: {0}")]
    Storage(String),
    /// The request had no effect.
    #[error("bucket `{0}` is being deleted")]
    BucketIsFenced(String),
    /// The request had no effect.
    #[error("the write reached the index too late, or after a change of its leader")]
    DeadlineExceeded,
    /// A step of a request failed after another may have taken effect.
    #[error("{0}; the request may or may not have taken effect")]
    Incomplete(String),
}

impl From<std::io::Error> for StoreError {
    fn from(error: std::io::Error) -> Self {
        if is_out_of_space(&error) { Self::DiskFull } else { Self::Storage(error.to_string()) }
    }
}
