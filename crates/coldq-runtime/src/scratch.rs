//! Writes and deletes scratch objects so that none outlives the query.
//!
//! A coordinator lists and deletes scratch as soon as the outcome exists, while other workers may still be writing.
//! Invariant: a write that finished before its process last found the query running is visible to that LIST. The
//! process itself deletes every other write when it learns of the outcome. A write has finished only when the store has
//! answered each of its requests, a hedge's loser included. `gc` removes the writes of processes that crashed.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOutput, ObjectLocation, PutMode, collect_hedge_losers};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;

use crate::Platform;
use crate::plan::Plan;

#[derive(Default)]
struct WriteLog {
    confirmed_count: u64,
    /// Finished writes that follow the confirmed ones.
    unconfirmed: VecDeque<ObjectLocation>,
    /// Requests whose callers were cancelled. Dropping one would leave it unknown when its object appears.
    abandoned: Vec<BoxFuture<'static, ()>>,
    /// Attempts of hedged PUTs that were unanswered when their callers continued.
    hedge_losers: Vec<BoxFuture<'static, ()>>,
    /// Of both kinds of request.
    abandoned_locations: Vec<ObjectLocation>,
}

pub struct ScratchWriter {
    platform: Platform,
    log: Arc<Mutex<WriteLog>>,
}

/// A write in progress. It enters the log when it is dropped.
struct PendingWrite<T: 'static> {
    log: Arc<Mutex<WriteLog>>,
    location: ObjectLocation,
    request: Option<BoxFuture<'static, T>>,
    is_small: bool,
}

impl<T> Drop for PendingWrite<T> {
    fn drop(&mut self) {
        let mut log = self.log.lock();
        match self.request.take() {
            None => log.unconfirmed.push_back(self.location.clone()),
            Some(request) => {
                log.abandoned_locations.push(self.location.clone());
                log.abandoned.extend(self.is_small.then(|| request.map(drop).boxed()));
            }
        }
    }
}

/// The size of an object that [`ScratchWriter::acquire_key`] creates.
pub const NONCE_LENGTH: usize = 8;
/// A larger abandoned request is dropped, which frees its memory and usually aborts its upload.
const MAX_ABANDONED_BYTES: usize = 4 << 20;

impl ScratchWriter {
    pub fn new(platform: Platform) -> Self {
        Self { platform, log: Arc::default() }
    }

    async fn log_write<T: 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        send_request: impl FnOnce(Platform, ObjectLocation, Vec<Bytes>) -> F,
    ) -> T {
        let is_small = chunks.iter().map(Bytes::len).sum::<usize>() <= MAX_ABANDONED_BYTES;
        // The log owns an abandoned request, and so this closure.
        let (log, loser_location) = (Arc::downgrade(&self.log), location.clone());
        let keep_losers = move |losers| {
            if let Some(log) = log.upgrade() {
                let mut log = log.lock();
                log.hedge_losers.push(losers);
                log.abandoned_locations.push(loser_location.clone());
            }
        };
        let request = send_request(self.platform.clone(), location.clone(), chunks);
        let request = collect_hedge_losers(request, keep_losers).boxed();
        let mut write = PendingWrite { log: self.log.clone(), location: location.clone(), request: None, is_small };
        let output = write.request.insert(request).await;
        write.request = None;
        output
    }

    /// See [`Platform::write_object`].
    pub async fn write_object(&self, location: &ObjectLocation, chunks: Vec<Bytes>) -> Result<(), CloudError> {
        self.log_write(location, chunks, async |platform, location, chunks| {
            platform.write_object(&location, &chunks).await
        })
        .await
    }

    /// See [`Platform::create_object`].
    pub async fn create_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        range: Option<Range<u64>>,
    ) -> Result<Option<GetOutput>, CloudError> {
        self.log_write(location, chunks, async |platform, location, chunks| {
            platform.create_object(&location, &chunks, range).await
        })
        .await
    }

    /// Creates an object whose `body` no other process writes. Returns false if the key holds another body.
    pub async fn claim_object(&self, location: &ObjectLocation, body: Bytes) -> Result<bool, CloudError> {
        let create = self.create_object(location, vec![body.clone()], None);
        // A GET is faster than a PUT, and a PUT that fails needs one anyway.
        let find_other_body =
            self.platform.find_object(location, None).map(|stored| stored.ok()?.filter(|stored| stored.body != body));
        tokio::select! {
            biased;
            stored = create => Ok(stored?.is_none_or(|stored| stored.body == body)),
            Some(_) = find_other_body => Ok(false),
        }
    }

    /// Returns true to at most one caller, and waits for as long as the store does not answer.
    pub async fn acquire_key(&self, location: &ObjectLocation) -> bool {
        let nonce: [u8; NONCE_LENGTH] = self.platform.draw_random_bits().to_le_bytes();
        let stored = self.log_write(location, vec![nonce.to_vec().into()], async |platform, location, chunks| {
            platform.with_retry_timeout(Duration::MAX).create_object(&location, &chunks, None).await
        });
        stored.await.is_ok_and(|stored| stored.is_none_or(|stored| stored.body == nonce[..]))
    }

    /// Returns false if another process holds the claim. A claim only limits duplicate work, so an error grants it.
    pub async fn create_claim(&self, location: &ObjectLocation, body: Bytes) -> bool {
        let result = self.log_write(location, vec![body], async |platform, location, chunks| {
            platform.store.put_object(&location, chunks, PutMode::Create).await
        });
        !result.await.is_err_and(|error| error.kind == CloudErrorKind::PreconditionFailed)
    }

    pub fn count_finished_writes(&self) -> u64 {
        let log = self.log.lock();
        log.confirmed_count + log.unconfirmed.len() as u64
    }

    /// Records that the query was still running after the first `write_count` writes had finished.
    pub fn confirm_writes(&self, write_count: u64) {
        let mut log = self.log.lock();
        while log.confirmed_count < write_count && log.unconfirmed.pop_front().is_some() {
            log.confirmed_count += 1;
        }
    }

    pub fn has_unconfirmed_writes(&self) -> bool {
        let log = self.log.lock();
        !(log.unconfirmed.is_empty() && log.abandoned_locations.is_empty())
    }

    /// With the hedge losers, and with those that have been answered since.
    pub fn count_abandoned_writes(&self) -> usize {
        self.log.lock().abandoned_locations.len()
    }

    pub fn has_written(&self) -> bool {
        self.count_finished_writes() > 0 || self.has_unconfirmed_writes()
    }

    /// Advances the abandoned requests and the hedge losers without waiting, so that they do not look like unanswered
    /// ones. Returns true if one is still unanswered.
    pub fn poll_abandoned_writes(&self) -> bool {
        self.finish_all_writes().now_or_never().is_none()
    }

    pub async fn finish_abandoned_writes(&self) {
        self.finish_requests(|log| &mut log.abandoned).await;
    }

    /// Waits for the abandoned requests, and then for the hedge losers, to which those may add.
    pub async fn finish_all_writes(&self) {
        futures::join!(self.finish_abandoned_writes(), self.finish_requests(|log| &mut log.hedge_losers));
        self.finish_requests(|log| &mut log.hedge_losers).await;
    }

    /// The unanswered requests stay in the log if the caller is cancelled.
    async fn finish_requests(&self, select_requests: fn(&mut WriteLog) -> &mut Vec<BoxFuture<'static, ()>>) {
        poll_fn(|context| {
            // A request locks the log when its hedge is answered.
            let mut requests = std::mem::take(select_requests(&mut self.log.lock()));
            requests.retain_mut(|request| request.poll_unpin(context).is_pending());
            let poll = if requests.is_empty() { Poll::Ready(()) } else { Poll::Pending };
            select_requests(&mut self.log.lock()).extend(requests);
            poll
        })
        .await;
    }

    /// Call it only after the outcome exists.
    pub async fn delete_unconfirmed_writes(&self) -> Result<(), CloudError> {
        let locations: Vec<ObjectLocation> = {
            let log = self.log.lock();
            log.unconfirmed.iter().chain(&log.abandoned_locations).cloned().collect()
        };
        delete_locations(&self.platform, locations).await
    }
}

pub async fn delete_locations(platform: &Platform, locations: Vec<ObjectLocation>) -> Result<(), CloudError> {
    let mut keys_by_bucket: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for location in locations {
        keys_by_bucket.entry(location.bucket).or_default().push(location.key);
    }
    try_join_all(keys_by_bucket.iter().map(|(bucket, keys)| platform.delete_objects(bucket, keys))).await.map(drop)
}

/// Deletes the running signals and the ticket, and then all other scratch objects. Call it only after the outcome exists.
pub async fn delete_scratch(platform: &Platform, plan: &Plan) -> Result<(), CloudError> {
    delete_locations(platform, plan.list_running_signals().into_iter().chain(plan.locate_ticket()).collect()).await?;
    let deletions = plan.list_scratch_prefixes().map(async |prefix| {
        let keys: Vec<String> = platform.list_objects(&prefix).await?.into_iter().map(|object| object.key).collect();
        platform.delete_objects(&prefix.bucket, &keys).await
    });
    try_join_all(deletions).await.map(drop)
}
