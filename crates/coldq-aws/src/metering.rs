//! Counts store requests.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    CloudError, CloudErrorKind, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PendingRequests, PutMode,
    ReadLimiter, RecentLatency, TransferProgress,
};

/// A request that keeps failing does so again within this time. An older error is that of an abandoned request.
const MAX_ERROR_AGE: Duration = Duration::from_secs(32);

/// The counts by request type include retries and hedges. They exclude throttled and unsent requests, which are free.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct RequestCounts {
    pub get_count: u64,
    pub put_count: u64,
    pub list_count: u64,
    pub delete_count: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub throttled_count: u64,
    pub hedge_count: u64,
    /// The fees of the storage classes that the responses named.
    pub retrieval_dollars: f64,
}

#[derive(Debug)]
enum Transfer {
    Download(Arc<TransferProgress>),
    Upload { byte_count: u64 },
}

#[derive(Debug, Default)]
pub struct RequestMeter {
    counts: Mutex<RequestCounts>,
    /// The latest retryable error of each target that has had no other response since.
    unresolved_errors: Mutex<BTreeMap<(String, String), (Instant, CloudError)>>,
    transfers: Mutex<Vec<Weak<Transfer>>>,
    pub pending_requests: PendingRequests,
    /// Until the first byte of a hedged GET or LIST.
    pub read_latency: RecentLatency,
    pub read_limiter: ReadLimiter,
}

impl RequestMeter {
    pub fn get_counts(&self) -> RequestCounts {
        *self.counts.lock()
    }

    /// Returns the latest retryable error after `start_time` of a request that no retry has completed yet.
    pub fn find_last_error(&self, start_time: Instant) -> Option<CloudError> {
        let errors = self.unresolved_errors.lock();
        let recent_errors = errors.values().filter(|(time, _)| *time >= start_time && time.elapsed() < MAX_ERROR_AGE);
        recent_errors.max_by_key(|(time, _)| *time).map(|(_, error)| error.clone())
    }

    fn record_result<T>(&self, target: &ObjectLocation, result: &Result<T, CloudError>) {
        let (mut errors, create_key) = (self.unresolved_errors.lock(), || (target.bucket.clone(), target.key.clone()));
        errors.retain(|_, (time, _)| time.elapsed() < MAX_ERROR_AGE);
        match result {
            Err(error) if error.is_retryable() => drop(errors.insert(create_key(), (Instant::now(), error.clone()))),
            _ if errors.is_empty() => {}
            _ => drop(errors.remove(&create_key())),
        }
    }

    /// Returns the bytes that the GETs in flight have received, and the total size of the PUTs in flight.
    pub fn count_bytes_in_flight(&self) -> (u64, u64) {
        self.transfers.lock().iter().filter_map(Weak::upgrade).fold((0, 0), |(received, sent), transfer| {
            match &*transfer {
                Transfer::Download(progress) => (received + progress.get_received_bytes(), sent),
                Transfer::Upload { byte_count } => (received, sent + byte_count),
            }
        })
    }

    /// The transfer is in flight until the result is dropped.
    fn register_transfer(&self, transfer: Transfer) -> Arc<Transfer> {
        let (transfer, mut transfers) = (Arc::new(transfer), self.transfers.lock());
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers.push(Arc::downgrade(&transfer));
        transfer
    }

    pub(crate) fn record_hedge(&self) {
        self.counts.lock().hedge_count += 1;
    }

    /// Counts a request when it starts, because an abandoned request is billed too.
    pub(crate) async fn record_request<T>(
        &self,
        select_counter: fn(&mut RequestCounts) -> &mut u64,
        request: impl Future<Output = Result<T, CloudError>>,
    ) -> Result<T, CloudError> {
        *select_counter(&mut self.counts.lock()) += 1;
        request.await.inspect_err(|error| {
            let mut counts = self.counts.lock();
            *select_counter(&mut counts) -= u64::from(error.is_without_effect());
            counts.throttled_count += u64::from(error.kind == CloudErrorKind::Throttled);
        })
    }
}

#[derive(Debug)]
pub struct MeteredStore {
    inner: Arc<dyn ObjectStore>,
    meter: Arc<RequestMeter>,
}

impl MeteredStore {
    pub fn new(inner: Arc<dyn ObjectStore>, meter: Arc<RequestMeter>) -> Self {
        Self { inner, meter }
    }
}

#[async_trait]
impl ObjectStore for MeteredStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        let _transfer = self.meter.register_transfer(Transfer::Download(options.progress.clone()));
        let discarded_bytes = options.discarded_ranges.count_bytes();
        let request = self.inner.get_object(location, options);
        let request = request.inspect(|result| self.meter.record_result(location, result));
        let output = self.meter.record_request(|counts| &mut counts.get_count, request).await?;
        let (byte_count, mut counts) = (output.body.len() as u64 + discarded_bytes, self.meter.counts.lock());
        counts.bytes_read += byte_count;
        counts.retrieval_dollars += output.storage_class.compute_retrieval_dollars(1, byte_count);
        Ok(output)
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        let byte_count: usize = chunks.iter().map(Bytes::len).sum();
        let _transfer = self.meter.register_transfer(Transfer::Upload { byte_count: byte_count as u64 });
        let request = self.inner.put_object(location, chunks, mode);
        let request = request.inspect(|result| self.meter.record_result(location, result));
        let etag = self.meter.record_request(|counts| &mut counts.put_count, request).await?;
        self.meter.counts.lock().bytes_written += byte_count as u64;
        Ok(etag)
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        let request = self.inner.list_page(prefix, start_after, max_key_count);
        let request = request.inspect(|result| self.meter.record_result(prefix, result));
        self.meter.record_request(|counts| &mut counts.list_count, request).await
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        self.meter.record_request(|counts| &mut counts.delete_count, self.inner.delete_objects(bucket, keys)).await
    }
}
