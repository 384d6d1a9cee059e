//! One process's access to the world: store, launcher, meter, clock and random numbers. A simulation replaces all five.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use coldq_aws::{
    Cloud, CloudError, CloudErrorKind, Creation, CreationState, FullStoreTimer, FunctionInvoker, GetOptions, GetOutput,
    ObjectLocation, ObjectStore, ObjectSummary, PutMode, RequestMeter, SYSTEM_RNG, StoreClock, convert_to_unix_ms,
};
use coldq_protocol::schedule::OutputSummary;
use coldq_protocol::{StageOutput, Usage};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Every request has a timeout for a stall, but not for a response that trickles. A download must end within this time,
/// which outlasts the store client's retries, plus that of its bytes at `MIN_DOWNLOAD_BYTES_PER_SECOND`.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(150);
const MIN_DOWNLOAD_BYTES_PER_SECOND: u64 = 32 << 10;
/// A comparison with the store's `Date` headers does not show a smaller error of a clock.
pub(crate) const MAX_UNNOTICED_SKEW_MS: u64 = 2000;
/// A smaller offset of the launching client is taken for an error of its own clock, and not of a store node's.
const MIN_DOUBTED_CLIENT_OFFSET_MS: u64 = 10_000;

#[derive(Clone)]
pub struct Platform {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) invoker: Arc<dyn FunctionInvoker>,
    pub(crate) request_meter: Arc<RequestMeter>,
    store_clock: Arc<StoreClock>,
    /// Added to the local time. See [`Self::synchronize_clock`].
    clock_offset_ms: i64,
    /// Added to the store's timestamps. See [`Self::align_clock`].
    timestamp_offset_ms: i64,
    /// Returns the process's total CPU time.
    cpu_meter: Arc<dyn Fn() -> Duration + Send + Sync>,
    /// Returns the total time for which the process's threads were ready to run, but had no core.
    pub(crate) run_queue_meter: Arc<dyn Fn() -> Duration + Send + Sync>,
    /// See [`Self::with_summary_scaler`].
    pub(crate) scale_summary: fn(&StageOutput, &mut OutputSummary),
    /// Returns Unix time in ms. Skew between machines affects timeouts and statistics, never a result.
    clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    pub(crate) rng: Arc<Mutex<dyn Rng + Send>>,
    /// How long the requests below are repeated after retryable errors.
    pub(crate) retry_timeout: Duration,
    /// The requests below that the service has answered.
    response_count: Arc<AtomicU64>,
    /// The reads, and the writes and LISTs, that the methods below have sent. Unlike the meter, they can be those of one query.
    request_counts: Arc<[AtomicU64; 2]>,
    /// Bounds an attempt's fetched input. Its buffered output and its uploads may each take half as much.
    pub(crate) max_buffered_bytes: usize,
}

impl Platform {
    pub fn new(cloud: &Cloud) -> Self {
        Self {
            store: cloud.store.clone(),
            invoker: cloud.invoker.clone(),
            request_meter: cloud.meter.clone(),
            store_clock: cloud.store_clock.clone(),
            clock_offset_ms: 0,
            timestamp_offset_ms: 0,
            cpu_meter: Arc::new(|| Duration::ZERO),
            run_queue_meter: Arc::new(|| Duration::ZERO),
            scale_summary: |_, _| {},
            clock: Arc::new(|| convert_to_unix_ms(SystemTime::now())),
            rng: Arc::new(Mutex::new(SYSTEM_RNG)),
            retry_timeout: Duration::MAX,
            response_count: Arc::default(),
            request_counts: Arc::default(),
            max_buffered_bytes: MAX_BUFFERED_BYTES,
        }
    }

    /// Replaces the clock, which returns Unix time in ms, and the source of attempt IDs and jitter.
    pub fn with_clock_and_seed(self, clock: Arc<dyn Fn() -> u64 + Send + Sync>, seed: u64) -> Self {
        Self { clock, rng: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))), ..self }
    }

    pub fn with_cpu_meter(self, meter: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { cpu_meter: Arc::new(meter), ..self }
    }

    /// Lets supervisors tell an overloaded machine from a slow worker.
    pub fn with_run_queue_meter(self, meter: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { run_queue_meter: Arc::new(meter), ..self }
    }

    /// Lets a simulation, whose rows each represent many, convert the sizes of commits before decisions use them.
    pub fn with_summary_scaler(self, scale_summary: fn(&StageOutput, &mut OutputSummary)) -> Self {
        Self { scale_summary, ..self }
    }

    /// Sizes the exchange buffers for a process that may use `memory_bytes`.
    pub fn with_memory_size(self, memory_bytes: usize) -> Self {
        Self { max_buffered_bytes: (memory_bytes / 6).min(MAX_BUFFERED_BYTES), ..self }
    }

    pub(crate) fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    pub(crate) fn with_new_request_counts(self) -> Self {
        Self { request_counts: Arc::default(), ..self }
    }

    /// Returns the requests since [`Self::with_new_request_counts`], without their repetitions.
    pub(crate) fn count_requests(&self) -> Usage {
        let [read_request_count, write_request_count] =
            self.request_counts.each_ref().map(|count| count.load(Ordering::Relaxed));
        Usage { read_request_count, write_request_count, ..Usage::default() }
    }

    fn record_request(&self, is_write: bool) {
        self.request_counts[usize::from(is_write)].fetch_add(1, Ordering::Relaxed);
    }

    /// Returns a platform whose clock agrees with the store's responses so far. Later responses do not move it, so that
    /// a timeout keeps its length.
    pub(crate) fn synchronize_clock(&self) -> Self {
        Self { clock_offset_ms: self.store_clock.get_offset_ms(), ..self.clone() }
    }

    /// Returns a platform with the clock of a query that another process has launched. That clock has passed
    /// `min_unix_ms`, and was `client_offset_ms` ahead of the launching client's machine.
    ///
    /// Any one of three clocks may be wrong: this machine's, that of the store node that answered last, or that of the node
    /// that answered the launching client. Each gives a time, and the earliest possible one is used, so that no single
    /// clock can make a query overdue.
    pub(crate) fn align_clock(&self, min_unix_ms: u64, client_offset_ms: i64) -> Self {
        let (min_offset_ms, store_offset_ms) =
            (min_unix_ms as i64 - (self.clock)() as i64, self.store_clock.get_offset_ms());
        let client_offset_ms =
            Some(client_offset_ms).filter(|offset_ms| offset_ms.unsigned_abs() >= MIN_DOUBTED_CLIENT_OFFSET_MS);
        let is_possible = |&offset_ms: &i64| offset_ms + MAX_UNNOTICED_SKEW_MS as i64 >= min_offset_ms;
        let offsets_ms = [0, store_offset_ms].into_iter().chain(client_offset_ms);
        let clock_offset_ms = offsets_ms.filter(is_possible).min().unwrap_or(min_offset_ms);
        // In whole seconds, as S3's timestamps are.
        let timestamp_offset_ms = if client_offset_ms == Some(clock_offset_ms) {
            (clock_offset_ms - store_offset_ms) / 1000 * 1000
        } else {
            0
        };
        Self { clock_offset_ms, timestamp_offset_ms, ..self.clone() }
    }

    pub(crate) fn get_clock_offset_ms(&self) -> i64 {
        self.clock_offset_ms
    }

    pub(crate) fn convert_local_time(&self, local_unix_ms: u64) -> u64 {
        local_unix_ms.saturating_add_signed(self.clock_offset_ms)
    }

    pub(crate) fn get_unix_ms(&self) -> u64 {
        self.convert_local_time((self.clock)())
    }

    /// Returns the process's cumulative requests and CPU time.
    pub(crate) fn measure_usage(&self) -> Usage {
        Usage { cpu_seconds: (self.cpu_meter)().as_secs_f64(), ..self.request_meter.get_counts().into() }
    }

    pub(crate) fn get_time_until(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(unix_ms.saturating_sub(self.get_unix_ms()))
    }

    pub(crate) fn get_time_since(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(self.get_unix_ms().saturating_sub(unix_ms))
    }

    pub(crate) fn draw_random_bits(&self) -> u64 {
        self.rng.lock().random()
    }

    /// Returns 75% to 125% of `duration`, so that processes that started together do not stay in step.
    pub(crate) fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng.lock().random_range(0.75..1.25))
    }

    pub(crate) fn compute_retry_delay(&self, failure_count: u32) -> Duration {
        self.add_jitter((INITIAL_RETRY_DELAY * (1 << failure_count.min(10))).min(MAX_RETRY_DELAY))
    }

    /// Repeats an idempotent request until it succeeds, fails for good, or `retry_timeout` has passed.
    pub(crate) async fn retry_request<T, F: Future<Output = Result<T, CloudError>>>(
        &self,
        send_request: impl Fn() -> F,
    ) -> Result<T, CloudError> {
        let started_at = Instant::now();
        let (mut failure_count, mut full_store_timer) = (0, FullStoreTimer::default());
        loop {
            let result = send_request().await;
            let error_kind = result.as_ref().err().map(|error| error.kind);
            if !matches!(error_kind, Some(CloudErrorKind::Unreachable | CloudErrorKind::Transient)) {
                self.response_count.fetch_add(1, Ordering::Relaxed);
            }
            match result.map_err(|error| full_store_timer.reject_if_store_stays_full(error)) {
                Err(error) if error.is_store_full() && started_at.elapsed() >= self.retry_timeout => {
                    return Err(error.reject_if_store_full());
                }
                Err(error) if error.is_retryable() && started_at.elapsed() < self.retry_timeout => {
                    tracing::debug!(%error, failure_count, "repeating a request");
                    sleep(self.compute_retry_delay(failure_count)).await;
                    failure_count += 1;
                }
                result => return result,
            }
        }
    }

    /// Returns true if the latest error since `start_time`, among the requests that have not succeeded, is a 503.
    pub(crate) fn is_throttled_since(&self, start_time: Instant) -> bool {
        self.request_meter.find_last_error(start_time).is_some_and(|error| error.kind == CloudErrorKind::Throttled)
    }

    /// The result changes with every response of the store.
    pub(crate) fn count_responses(&self) -> [u64; 3] {
        // Only the meter sees a throttled request, which the store client repeats itself, and the reads of a scan.
        let counts = self.request_meter.get_counts();
        [self.response_count.load(Ordering::Relaxed), counts.throttled_count, counts.bytes_read]
    }

    /// Returns once no request has been answered for `outage_seconds`. It counts timer ticks, so that a pause of this
    /// process counts as one second.
    pub(crate) async fn wait_for_outage(&self, outage_seconds: u32) -> CloudError {
        let mut silent_seconds = 0;
        while silent_seconds < outage_seconds {
            let response_count = self.count_responses();
            sleep(Duration::from_secs(1)).await;
            let is_silent = self.count_responses() == response_count;
            silent_seconds = if is_silent { silent_seconds + 1 } else { 0 };
        }
        CloudError::new(CloudErrorKind::Unreachable, format!("the store has not answered for {outage_seconds} s"))
    }

    pub(crate) async fn read_object(
        &self,
        location: &ObjectLocation,
        range: Option<Range<u64>>,
    ) -> Result<GetOutput, CloudError> {
        self.record_request(false);
        self.retry_request(|| {
            self.store.get_object(location, GetOptions { range: range.clone(), ..GetOptions::default() })
        })
        .await
    }

    /// Returns `None` if the key does not exist.
    pub(crate) async fn find_object(
        &self,
        location: &ObjectLocation,
        range: Option<Range<u64>>,
    ) -> Result<Option<GetOutput>, CloudError> {
        match self.read_object(location, range).await {
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like [`Self::find_object`] for a whole object, but fails if its download trickles twice.
    pub(crate) async fn download_object(&self, location: &ObjectLocation) -> Result<Option<GetOutput>, CloudError> {
        if let Ok(result) = timeout(DOWNLOAD_TIMEOUT, self.find_object(location, None)).await {
            return result;
        }
        let head = limit_duration(DOWNLOAD_TIMEOUT, self.find_object(location, Some(0..1))).await?;
        let duration = compute_download_timeout(head.map_or(0, |head| head.object_size));
        timeout(duration, self.find_object(location, None)).await.unwrap_or_else(|_| {
            let message = format!("GET {location}: the download twice took over {DOWNLOAD_TIMEOUT:?}");
            Err(CloudError::new(CloudErrorKind::Transient, message))
        })
    }

    pub(crate) async fn list_objects(&self, prefix: &ObjectLocation) -> Result<Vec<ObjectSummary>, CloudError> {
        self.record_request(true);
        let mut objects = self.retry_request(|| self.store.list_objects(prefix)).await?;
        for object in &mut objects {
            object.modified_unix_ms = object.modified_unix_ms.saturating_add_signed(self.timestamp_offset_ms);
        }
        Ok(objects)
    }

    pub(crate) async fn write_object(&self, location: &ObjectLocation, chunks: &[Bytes]) -> Result<(), CloudError> {
        self.record_request(true);
        self.retry_request(|| self.store.put_object(location, chunks.to_vec(), PutMode::Overwrite)).await.map(drop)
    }

    /// See [`ObjectStore::create_unique_object`].
    pub(crate) async fn create_unique_object(
        &self,
        location: &ObjectLocation,
        body: Bytes,
    ) -> Result<String, CloudError> {
        self.retry_request(|| self.store.create_unique_object(location, vec![body.clone()])).await
    }

    /// See [`ObjectStore::create_object`].
    pub(crate) async fn create_object(
        &self,
        location: &ObjectLocation,
        chunks: &[Bytes],
        range: Option<Range<u64>>,
    ) -> Result<Option<GetOutput>, CloudError> {
        self.record_request(true);
        let state = futures::lock::Mutex::new(CreationState::default());
        // Each attempt is one request to this platform, which has its own timeout and counts the responses.
        self.retry_request(|| async {
            let mut state = state.lock().await;
            let creation = state.create_with_retries(&*self.store, location, chunks, range.clone(), |_, _| false).await;
            creation.map(Creation::into_found_object)
        })
        .await
    }

    pub(crate) async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        self.retry_request(|| self.store.delete_all_objects(bucket, keys)).await
    }
}

pub(crate) fn compute_download_timeout(byte_count: u64) -> Duration {
    DOWNLOAD_TIMEOUT + Duration::from_secs(byte_count / MIN_DOWNLOAD_BYTES_PER_SECOND)
}

/// Turns the absence of an answer within `duration` into a store error.
pub(crate) async fn limit_duration<T, E: From<CloudError>>(
    duration: Duration,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    timeout(duration, operation).await.unwrap_or_else(|_| {
        Err(CloudError::new(CloudErrorKind::Transient, format!("no response within {duration:.1?}")).into())
    })
}

/// Returns the lower median.
pub(crate) fn find_median<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.into_iter().collect();
    values.sort_unstable();
    let index = values.len().checked_sub(1)? / 2;
    Some(values.swap_remove(index))
}
