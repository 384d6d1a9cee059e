//! The part of the S3 API that the engine uses.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::Instant;

use crate::conditional_create::{Creation, create_with_default_retries};
use crate::{CloudError, DiscardedRanges, ObjectLocation, RequestTicket, StorageClass};

#[derive(Debug, Clone, Default)]
pub struct GetOptions {
    /// Half-open and not empty. An end past the object's size is cut to that size.
    pub range: Option<Range<u64>>,
    /// The parts of `range` that the output's body omits. They are still transferred.
    pub discarded_ranges: DiscardedRanges,
    pub if_match: Option<String>,
    /// Paces the request and its retries. Without it, pacing begins only after a 503.
    pub ticket: Option<Arc<RequestTicket>>,
    /// Data of a scan or an exchange, which waits for the process's [`crate::ReadLimiter`].
    pub is_bulk: bool,
    /// Updated while the response arrives, if the store can observe that.
    pub progress: Arc<TransferProgress>,
}

impl GetOptions {
    pub fn from_range(range: Range<u64>) -> Self {
        Self { range: Some(range), ..Self::default() }
    }
}

#[derive(Debug, Clone, Default)]
pub struct GetOutput {
    pub body: Bytes,
    pub etag: String,
    pub object_size: u64,
    pub storage_class: StorageClass,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PutMode {
    Overwrite,
    /// `If-None-Match: *`. After any error the caller must read the key to determine which write won.
    Create,
    /// `Create` without a hedge, which could create the key again after the caller has deleted it.
    CreateUnhedged,
    /// `If-Match`. It fails with `NotFound` if the key is missing, and may fail on its own earlier attempt.
    Replace {
        etag: String,
    },
    /// Stores a part of a [`crate::MultipartUpload`], and leaves the key unchanged. It has no hedge, because under SSE-KMS
    /// a duplicate would change the part's ETag.
    UploadPart {
        upload_id: String,
        part_number: u16,
    },
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ObjectSummary {
    pub key: String,
    pub size: u64,
    pub etag: String,
    pub modified_unix_ms: u64,
    pub storage_class: StorageClass,
}

#[derive(Debug, Clone, Default)]
pub struct ListPage {
    /// In key order.
    pub objects: Vec<ObjectSummary>,
    /// If true, `objects` is not empty.
    pub is_truncated: bool,
}

/// How far a response has arrived. It lets a caller tell a slow request from a large one.
#[derive(Debug, Default)]
pub struct TransferProgress {
    first_byte_time: OnceLock<Instant>,
    received_bytes: AtomicU64,
}

impl TransferProgress {
    /// Records part of the response. The headers count as 0 bytes.
    pub fn record_bytes(&self, byte_count: usize) {
        self.first_byte_time.get_or_init(Instant::now);
        self.received_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    pub fn get_first_byte_time(&self) -> Option<Instant> {
        self.first_byte_time.get().copied()
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

#[async_trait]
pub trait ObjectStore: Debug + Send + Sync {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError>;

    /// Stores the concatenation of `chunks` and returns the ETag.
    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError>;

    /// Lists at most `max_key_count` keys (at most 1,000) that start with `prefix.key` and follow `start_after`.
    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError>;

    /// Deletes at most 1,000 keys. A missing key is not an error.
    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError>;

    /// Creates a key that has at most one value. Returns `None` if this call is known to have created it, and otherwise
    /// `range` of the stored value, which may still be the caller's own: a PUT can take effect and report an error.
    async fn create_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        range: Option<Range<u64>>,
    ) -> Result<Option<GetOutput>, CloudError> {
        Ok(create_with_default_retries(self, location, &chunks, range).await?.into_found_object())
    }

    /// Stores a non-empty object at a key that no other caller writes, and returns an ETag that stays valid. Under SSE-KMS
    /// each PUT has another ETag, so a late duplicate of an unconditional PUT would invalidate it.
    async fn create_unique_object(&self, location: &ObjectLocation, chunks: Vec<Bytes>) -> Result<String, CloudError> {
        let (Creation::Confirmed { etag } | Creation::Found(GetOutput { etag, .. })) =
            create_with_default_retries(self, location, &chunks, Some(0..1)).await?;
        Ok(etag)
    }

    async fn delete_all_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        for keys in keys.chunks(1000) {
            self.delete_objects(bucket, keys).await?;
        }
        Ok(())
    }

    /// Lists every key that starts with `prefix.key`.
    async fn list_objects(&self, prefix: &ObjectLocation) -> Result<Vec<ObjectSummary>, CloudError> {
        let mut objects: Vec<ObjectSummary> = Vec::new();
        loop {
            let page = self.list_page(prefix, objects.last().map(|object| object.key.as_str()), 1000).await?;
            objects.extend(page.objects);
            if !page.is_truncated {
                return Ok(objects);
            }
        }
    }
}
