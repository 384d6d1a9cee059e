//! Lists the files that a URL names, and fetches the versions of them that were listed.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, StorageClass};
use coldq_catalog::{CatalogError, ObjectReader, list_matching_objects};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};

use crate::{Compression, CsvOptions};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CsvFile {
    pub location: ObjectLocation,
    pub etag: String,
    pub size: u64,
    pub compression: Compression,
    pub storage_class: StorageClass,
}

impl CsvFile {
    /// Fails if the object has changed. `range` is not empty.
    pub async fn fetch_range(&self, store: &dyn ObjectStore, range: Range<u64>) -> Result<Bytes, CatalogError> {
        let Self { location, etag, size, .. } = self;
        ObjectReader { store, location, etag, size: *size, rate_share: None }.fetch_range(range).await
    }
}

pub(crate) fn refuse_archived_files<'a>(files: impl Iterator<Item = &'a CsvFile>) -> Result<(), CatalogError> {
    let mut archived_files = files.filter(|file| file.storage_class == StorageClass::Archived).peekable();
    let Some(&first_file) = archived_files.peek() else { return Ok(()) };
    let entries = archived_files.map(|file| (file.location.key.as_str(), file.size));
    CatalogError::refuse_archived_files(&first_file.location.bucket, entries)
}

pub(crate) type ChunkStream = BoxStream<'static, Result<Bytes, CatalogError>>;

/// Streams each of `ranges` in chunks of `chunk_bytes` and a shorter last one, with `request_count` requests ahead.
pub(crate) fn fetch_chunks(
    store: Arc<dyn ObjectStore>,
    ranges: Vec<(Arc<CsvFile>, Range<u64>)>,
    chunk_bytes: u64,
    request_count: usize,
) -> ChunkStream {
    let requests = ranges.into_iter().flat_map(move |(file, Range { start, end })| {
        let store = Arc::clone(&store);
        (start..end).step_by(chunk_bytes as usize).map(move |start| {
            let (store, file) = (Arc::clone(&store), Arc::clone(&file));
            async move { file.fetch_range(store.as_ref(), start..end.min(start + chunk_bytes)).await }.boxed()
        })
    });
    stream::iter(requests).buffered(request_count).boxed()
}

/// Returns the object with the key of `url`, or else those that match it as a pattern, in key order.
pub(crate) async fn list_files(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    options: &CsvOptions,
) -> Result<Vec<Arc<CsvFile>>> {
    let mut objects = store.list_page(url, None, 1).await.map_err(CatalogError::from)?.objects;
    objects.retain(|object| object.key == url.key);
    if objects.is_empty() {
        objects = list_matching_objects(store, url, options.has_plain_files).await?;
    }
    objects.retain(|object| !object.key.ends_with('/'));
    ensure!(
        !objects.is_empty(),
        "no file matches `{url}`; name a file, or a pattern such as `s3://bucket/day/*.csv.gz`"
    );
    let files = objects.into_iter().map(|object| CsvFile {
        compression: options.compression.unwrap_or(Compression::from_file_name(&object.key).0),
        location: ObjectLocation::new(&url.bucket, object.key),
        etag: object.etag,
        size: object.size,
        storage_class: object.storage_class,
    });
    Ok(files.map(Arc::new).collect())
}
