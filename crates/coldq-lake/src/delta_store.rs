//! Gives Delta Kernel read access to a table through coldq's store.
//!
//! Listings come from the one that found the log. Each object is fetched once, although the kernel reads every commit
//! twice and a checkpoint in several ranges.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use chrono::DateTime;
use coldq_aws::{CloudErrorKind, ObjectLocation};
use coldq_catalog::SnapshotRequest;
use delta_kernel::object_store::path::Path;
use delta_kernel::object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use itertools::Itertools;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OnceCell};

/// It may name a checkpoint that is newer than the listing, in which the kernel finds the last one without a request.
const CHECKPOINT_HINT_SUFFIX: &str = "/_last_checkpoint";

pub struct LogStore {
    request: Arc<SnapshotRequest>,
    /// The runtime of `request.store`. The kernel's engine has its own.
    runtime: Handle,
    bodies: Mutex<HashMap<ObjectLocation, Arc<OnceCell<Bytes>>>>,
}

fn wrap_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3", source: source.into() }
}

fn describe_object(location: Path, size: u64, modified_unix_ms: u64) -> ObjectMeta {
    let last_modified = DateTime::from_timestamp_millis(modified_unix_ms as i64).unwrap_or_default();
    ObjectMeta { location, last_modified, size, e_tag: None, version: None }
}

fn resolve_range(range: Option<GetRange>, body: &Bytes) -> Result<Range<u64>> {
    let size = body.len() as u64;
    range.map_or(Ok(0..size), |range| range.as_range(size)).map_err(wrap_error)
}

impl LogStore {
    pub fn new(request: Arc<SnapshotRequest>) -> Self {
        Self { request, runtime: Handle::current(), bodies: Mutex::default() }
    }

    /// Blocks the thread.
    pub fn read_blocking(&self, location: ObjectLocation, range: Option<Range<u64>>) -> Result<Bytes> {
        let body = self.runtime.block_on(self.read_body(location))?;
        let range = resolve_range(range.map(GetRange::Bounded), &body)?;
        Ok(body.slice(range.start as usize..range.end as usize))
    }

    async fn read_body(&self, location: ObjectLocation) -> Result<Bytes> {
        let cell = Arc::clone(self.bodies.lock().await.entry(location.clone()).or_default());
        cell.get_or_try_init(|| self.fetch_body(location)).await.cloned()
    }

    async fn fetch_body(&self, location: ObjectLocation) -> Result<Bytes> {
        let path = location.to_string();
        if path.ends_with(CHECKPOINT_HINT_SUFFIX) {
            return Err(Error::NotFound { path, source: "the hint is not used".into() });
        }
        let store = Arc::clone(&self.request.store);
        match self.runtime.spawn(async move { store.get_object(&location, Default::default()).await }).await? {
            Ok(output) => Ok(output.body),
            Err(error) if error.kind == CloudErrorKind::NotFound => Err(Error::NotFound { path, source: error.into() }),
            Err(error) => Err(wrap_error(error)),
        }
    }

    fn refuse_operation<T>(&self, operation: &str) -> Result<T> {
        Err(Error::NotImplemented { operation: operation.to_owned(), implementer: self.to_string() })
    }
}

impl fmt::Display for LogStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LogStore({})", self.request.log.root)
    }
}

impl fmt::Debug for LogStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[async_trait]
impl ObjectStore for LogStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let body = self.read_body(ObjectLocation::new(&self.request.log.root.bucket, path.as_ref())).await?;
        let range = resolve_range(options.range, &body)?;
        let bytes = body.slice(range.start as usize..range.end as usize);
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
            meta: describe_object(path.clone(), body.len() as u64, 0),
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.map(|prefix| format!("{prefix}/")).unwrap_or_default();
        let objects =
            self.request.objects.iter().filter(|object| object.key.starts_with(&prefix) && !object.key.ends_with('/'));
        let entries =
            objects.map(|object| Ok(describe_object(Path::parse(&object.key)?, object.size, object.modified_unix_ms)));
        stream::iter(entries.collect_vec()).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        self.refuse_operation("list_with_delimiter")
    }

    async fn put_opts(&self, _: &Path, _: PutPayload, _: PutOptions) -> Result<PutResult> {
        self.refuse_operation("put")
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.refuse_operation("put_multipart")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        self.refuse_operation("copy")
    }

    fn delete_stream(&self, _: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        stream::iter([self.refuse_operation("delete")]).boxed()
    }
}
