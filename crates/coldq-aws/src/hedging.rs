//! Sends a slow request again, and takes the first answer.
//!
//! A wide query makes 200,000 requests and waits for the slowest, which alone takes about a second. A request is slow
//! if its first byte takes several times the recent median, or if its body stops while the link is idle. The median
//! rises on an overloaded machine, and a budget caps hedges at a tenth of all requests, so overload is not amplified.
//! While several requests are overdue together, the cause is probably the network, and each waits longer. Of two reads
//! that both get a response, the later one is dropped.
//!
//! Like a retry, a hedged PUT may take effect twice, and a hedged `PutMode::Create` may fail on its own write. The slower
//! PUT can take effect after the caller has its answer: see [`collect_hedge_losers`].

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::read_limiter::ReadPermit;
use crate::retry_budget::MIN_TIMEOUT_DURATION;
use crate::{
    CloudError, CloudErrorKind, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode, RequestMeter,
    TransferProgress,
};

/// S3's first-byte latency has its 98th percentile at about this multiple of its median.
const MEDIAN_MULTIPLE: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(60);
const LATENCY_SAMPLE_COUNT: usize = 31;
/// Typical medians stand in for this many samples, so that a new worker does not trust its first measurement.
const PRIOR_SAMPLE_COUNT: usize = 4;
const TYPICAL_READ_LATENCY: Duration = Duration::from_millis(30);
const TYPICAL_WRITE_LATENCY: Duration = Duration::from_millis(45);

const MAX_ATTEMPT_COUNT: usize = 3;
const INITIAL_BUDGET: f64 = 4.0;
const MAX_BUDGET: f64 = 16.0;
const BUDGET_PER_REQUEST: f64 = 0.1;

/// A larger upload takes longer to send than to be answered, and a second copy would compete with it for the link.
const MAX_HEDGED_PUT_BYTES: usize = 1 << 20;
const BODY_STALL_INTERVAL: Duration = Duration::from_millis(500);
/// A timer that fires later than this shows that the process was busy, and has not yet looked at its sockets.
const MAX_TIMER_LATENESS: Duration = Duration::from_millis(10);
/// The hedge delay is multiplied by the number of overdue requests, up to this.
const MAX_DELAY_FACTOR: u32 = 8;
/// While the process receives this much, most of a worker's sustained link, a hedge waits for the longest delay.
const BUSY_LINK_BYTES_PER_SECOND: f64 = 60e6;
/// A request counts as overdue this long before it may be hedged, so that requests of one batch see each other.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A response with more bytes than this is not an error document.
const MIN_WINNING_BYTES: u64 = 16 << 10;

tokio::task_local! {
    static LOSER_SINK: Box<dyn Fn(BoxFuture<'static, ()>) + Send + Sync>;
}

/// Runs `operation`, and passes the unanswered attempts of each of its hedged PUTs to `sink` instead of dropping them.
/// Closing a connection does not stop a PUT that the store has received, so only their completion shows when the key
/// can be deleted for good.
pub async fn collect_hedge_losers<T>(
    operation: impl Future<Output = T>,
    sink: impl Fn(BoxFuture<'static, ()>) + Send + Sync + 'static,
) -> T {
    LOSER_SINK.scope(Box::new(sink), operation).await
}

/// Runs `attempt`, unless another one that shares `has_winner` starts to receive a long body first.
async fn race_for_body<T>(
    attempt: impl Future<Output = Result<T, CloudError>>,
    progress: Arc<TransferProgress>,
    has_winner: Arc<AtomicBool>,
) -> Result<T, CloudError> {
    let (mut attempt, mut is_winner) = (pin!(attempt), false);
    poll_fn(|context| {
        let poll = attempt.as_mut().poll(context);
        if poll.is_pending() && !is_winner && progress.get_received_bytes() >= MIN_WINNING_BYTES {
            is_winner = !has_winner.swap(true, Ordering::Relaxed);
            if !is_winner {
                return Poll::Ready(Err(CloudError::new(
                    CloudErrorKind::Transient,
                    "another attempt was answered first",
                )));
            }
        }
        poll
    })
    .await
}

#[derive(Debug)]
struct LatencyModel {
    recent_latencies: VecDeque<Duration>,
}

impl LatencyModel {
    fn new(typical_latency: Duration) -> Mutex<Self> {
        Mutex::new(Self { recent_latencies: [typical_latency; PRIOR_SAMPLE_COUNT].into() })
    }

    fn record_latency(&mut self, latency: Duration) {
        if self.recent_latencies.len() == LATENCY_SAMPLE_COUNT {
            self.recent_latencies.pop_front();
        }
        self.recent_latencies.push_back(latency);
    }

    fn compute_hedge_delay(&self) -> Duration {
        let mut latencies = Vec::from_iter(self.recent_latencies.iter().copied());
        let median = *latencies.select_nth_unstable(self.recent_latencies.len() / 2).1;
        MIN_HEDGE_DELAY.max(median * MEDIAN_MULTIPLE)
    }
}

#[derive(Debug)]
pub struct HedgingStore {
    inner: Arc<dyn ObjectStore>,
    meter: Arc<RequestMeter>,
    get_model: Mutex<LatencyModel>,
    put_model: Mutex<LatencyModel>,
    list_model: Mutex<LatencyModel>,
    budget: Mutex<f64>,
    /// Each request that is overdue for its first byte holds a clone.
    overdue_token: Arc<()>,
}

impl HedgingStore {
    /// `meter` must be the one that counts the requests of `inner`.
    pub fn new(inner: Arc<dyn ObjectStore>, meter: Arc<RequestMeter>) -> Self {
        Self {
            inner,
            meter,
            get_model: LatencyModel::new(TYPICAL_READ_LATENCY),
            put_model: LatencyModel::new(TYPICAL_WRITE_LATENCY),
            list_model: LatencyModel::new(TYPICAL_WRITE_LATENCY),
            budget: Mutex::new(INITIAL_BUDGET),
            overdue_token: Arc::default(),
        }
    }

    fn count_received_bytes(&self) -> u64 {
        self.meter.get_counts().bytes_read + self.meter.count_bytes_in_flight().0
    }

    /// Returns false, and changes nothing, if the budget would become negative.
    fn adjust_budget(&self, amount: f64) -> bool {
        let mut budget = self.budget.lock();
        let is_covered = *budget + amount >= 0.0;
        if is_covered {
            *budget = MAX_BUDGET.min(*budget + amount);
        }
        is_covered
    }

    /// Returns the first answer, and the attempts that have none yet.
    async fn run_hedged<T, F: Future<Output = Result<T, CloudError>>, S>(
        &self,
        model: &Mutex<LatencyModel>,
        send_request: S,
        permit: Option<ReadPermit<'_>>,
    ) -> (Result<T, CloudError>, FuturesUnordered<impl Future<Output = Result<T, CloudError>> + use<T, F, S>>)
    where
        S: Fn(Arc<TransferProgress>) -> F,
    {
        self.adjust_budget(BUDGET_PER_REQUEST);
        let start_time = Instant::now();
        let mut transfers = vec![Arc::new(TransferProgress::default())];
        let start_attempt = |transfer: &Arc<TransferProgress>, has_winner: &Arc<AtomicBool>| {
            race_for_body(send_request(Arc::clone(transfer)), Arc::clone(transfer), Arc::clone(has_winner))
        };
        let mut has_winner = Arc::default();
        let mut attempts = FuturesUnordered::from_iter([start_attempt(&transfers[0], &has_winner)]);
        let (mut overdue_token, mut link_sample) = (None, None);
        let mut hedge_delay = model.lock().compute_hedge_delay();
        let mut check_time = start_time + hedge_delay - OVERDUE_CHECK_INTERVAL;
        let mut previous_byte_counts = None;
        let mut earlier_error: Option<CloudError> = None;
        let result = loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Err(error) if error.is_retryable() || error.kind == CloudErrorKind::Rejected => {
                        // The caller must know whether any attempt may have taken effect, and a refusal says that none has.
                        let is_ambiguous = |error: &CloudError| error.is_retryable() && !error.is_without_effect() && !error.is_store_full();
                        let error = earlier_error.take().filter(is_ambiguous).unwrap_or(error);
                        if attempts.is_empty() {
                            // A prompt error, such as a 503, is no reason to send more.
                            if let Some(permit) = permit.filter(|_| start_time.elapsed() >= MIN_TIMEOUT_DURATION) {
                                permit.record_latency(start_time.elapsed());
                            }
                            return (Err(error), attempts);
                        }
                        earlier_error = Some(error);
                    }
                    result => break result,
                },
                () = sleep_until(check_time), if transfers.len() < MAX_ATTEMPT_COUNT => {
                    if check_time.elapsed() > MAX_TIMER_LATENESS {
                        check_time = Instant::now() + MAX_TIMER_LATENESS;
                        continue;
                    }
                    let is_receiving = transfers.iter().any(|transfer| transfer.get_first_byte_time().is_some());
                    overdue_token = (!is_receiving).then(|| overdue_token.unwrap_or_else(|| Arc::clone(&self.overdue_token)));
                    let overdue_count = Arc::strong_count(&self.overdue_token) as u32 - 1;
                    let is_slow = if !is_receiving {
                        let (time, byte_count) = (Instant::now(), self.count_received_bytes());
                        let (earlier_time, earlier_byte_count) = link_sample.replace((time, byte_count)).unwrap_or((time, byte_count));
                        let busy_byte_count = BUSY_LINK_BYTES_PER_SECOND * (time - earlier_time).as_secs_f64();
                        let is_link_busy = byte_count.saturating_sub(earlier_byte_count) as f64 > busy_byte_count;
                        let factor = if is_link_busy { MAX_DELAY_FACTOR } else { overdue_count.min(MAX_DELAY_FACTOR) };
                        start_time.elapsed() >= hedge_delay * factor
                    } else {
                        // A stalled body must not exclude its replacement.
                        has_winner = Arc::default();
                        let received_bytes: u64 = transfers.iter().map(|transfer| transfer.get_received_bytes()).sum();
                        let byte_counts = Some((received_bytes, self.meter.get_counts().bytes_read));
                        std::mem::replace(&mut previous_byte_counts, byte_counts) == byte_counts
                    };
                    if is_slow && self.adjust_budget(-1.0) {
                        self.meter.record_hedge();
                        let transfer = Arc::new(TransferProgress::default());
                        attempts.push(start_attempt(&transfer, &has_winner));
                        transfers.push(transfer);
                        hedge_delay = start_time.elapsed() + 2 * hedge_delay;
                    }
                    check_time = Instant::now() + if is_receiving { BODY_STALL_INTERVAL } else { OVERDUE_CHECK_INTERVAL.max(start_time.elapsed() / 16) };
                }
            }
        };
        let first_byte_time = transfers.iter().filter_map(|transfer| transfer.get_first_byte_time()).min();
        let latency = first_byte_time.unwrap_or_else(Instant::now) - start_time;
        model.lock().record_latency(latency);
        // The time of a PUT includes its upload.
        if !std::ptr::eq(model, &self.put_model) {
            self.meter.read_latency.record_latency(latency);
            self.meter.read_limiter.update_baseline(latency, permit.is_some());
        }
        if let Some(permit) = permit {
            permit.record_response(latency);
        }
        (result, attempts)
    }
}

#[async_trait]
impl ObjectStore for HedgingStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        let send_request = |progress| self.inner.get_object(location, GetOptions { progress, ..options.clone() });
        let permit = OptionFuture::from(options.is_bulk.then(|| self.meter.read_limiter.acquire_permit())).await;
        self.run_hedged(&self.get_model, send_request, permit).await.0
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        if matches!(mode, PutMode::CreateUnhedged | PutMode::UploadPart { .. })
            || chunks.iter().map(Bytes::len).sum::<usize>() > MAX_HEDGED_PUT_BYTES
        {
            return self.inner.put_object(location, chunks, mode).await;
        }
        let (inner, location) = (self.inner.clone(), location.clone());
        let send_request = move |_| {
            let (inner, location, chunks, mode) = (inner.clone(), location.clone(), chunks.clone(), mode.clone());
            async move { inner.put_object(&location, chunks, mode).await }
        };
        let (result, losers) = self.run_hedged(&self.put_model, send_request, None).await;
        if !losers.is_empty() {
            LOSER_SINK.try_with(|sink| sink(losers.count().map(drop).boxed())).ok();
        }
        result
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        self.run_hedged(&self.list_model, |_| self.inner.list_page(prefix, start_after, max_key_count), None).await.0
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        self.inner.delete_objects(bucket, keys).await
    }
}
