//! Repeats failed store requests with jittered exponential backoff. Throttled ones are paced instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::pacing::{Pacer, RateScope};
use crate::retry_budget::{MIN_TIMEOUT_DURATION, RetryBudget};
use crate::{
    CloudError, CloudErrorKind, FullStoreTimer, GetOptions, GetOutput, ListPage, ObjectLocation, ObjectStore, PutMode,
    RequestMeter,
};

/// Each timeout runs from the first attempt, and only the second attempt may start after it. The time of 507s is
/// measured separately, and is limited by `transient_timeout` too.
#[derive(Debug, Clone, Copy)]
pub struct RetryPolicy {
    /// Applies while no connection can be opened, which is usually a wrong endpoint.
    pub unreachable_timeout: Duration,
    /// Long enough for a store to elect a leader or bypass a failed node.
    pub transient_timeout: Duration,
    /// A throttling store is healthy, and eventually serves every request. It applies to every 503.
    pub throttled_timeout: Duration,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self {
            unreachable_timeout: Duration::from_millis(1500),
            transient_timeout: Duration::from_secs(15),
            throttled_timeout: Duration::from_secs(120),
        }
    }
}

impl RetryPolicy {
    pub(crate) fn get_timeout(&self, error: &CloudError) -> Duration {
        match error.kind {
            _ if is_overload(error) => self.throttled_timeout,
            CloudErrorKind::Unreachable => self.unreachable_timeout,
            _ => self.transient_timeout,
        }
    }
}

/// S3's `ServiceUnavailable` is a 503 too, but is not `Throttled`, because a write may have taken effect.
fn is_overload(error: &CloudError) -> bool {
    error.kind == CloudErrorKind::Throttled || error.status_code == Some(503)
}

#[derive(Debug)]
pub(crate) struct Retrier {
    policy: RetryPolicy,
    rng: Mutex<SmallRng>,
    pacer: Pacer,
}

impl Retrier {
    pub fn new(policy: RetryPolicy, seed: u64) -> Self {
        Self { policy, rng: Mutex::new(SmallRng::seed_from_u64(seed)), pacer: Pacer::new(seed) }
    }

    pub async fn run<T, F: Future<Output = Result<T, CloudError>>>(
        &self,
        scope: RateScope,
        is_repeatable: fn(&CloudError) -> bool,
        send_request: impl Fn() -> F,
    ) -> Result<T, CloudError> {
        self.repeat_attempts(is_repeatable, || self.pacer.send_paced(&scope, send_request())).await
    }

    async fn repeat_attempts<T, F: Future<Output = Result<T, CloudError>>>(
        &self,
        is_repeatable: fn(&CloudError) -> bool,
        send_paced_request: impl Fn() -> F,
    ) -> Result<T, CloudError> {
        let first_attempt_time = Instant::now();
        // A long spell of throttling must not use up the time allowed for other errors.
        let mut last_throttled_time = first_attempt_time;
        let (mut attempt_count, mut full_store_timer) = (0, FullStoreTimer::default());
        loop {
            let error = match send_paced_request().await {
                Err(error) if is_repeatable(&error) => error,
                result => return result,
            };
            let (initial_delay_ms, max_delay_ms) = match error.kind {
                // The pacer delays the next attempt.
                CloudErrorKind::Throttled => (0, 0),
                CloudErrorKind::Unreachable => (50, 400),
                _ => (10, 1000),
            };
            let mut start_time = last_throttled_time;
            if is_overload(&error) {
                (start_time, last_throttled_time) = (first_attempt_time, Instant::now());
            }
            full_store_timer.record_error(&error);
            let used_time = match full_store_timer.get_duration() {
                full_duration if error.is_store_full() => full_duration,
                full_duration => start_time.elapsed().saturating_sub(full_duration),
            };
            let delay_limit = Duration::from_millis(max_delay_ms.min(initial_delay_ms << attempt_count.min(16)));
            let delay = delay_limit.mul_f64(self.rng.lock().random_range(0.25..1.0));
            attempt_count += 1;
            // One connect timeout alone exceeds `unreachable_timeout`.
            if attempt_count > 1 && used_time + delay > self.policy.get_timeout(&error) {
                let elapsed = first_attempt_time.elapsed();
                let message = format!("{error} ({attempt_count} attempts in {elapsed:.1?})");
                return Err(CloudError { message, ..error }.reject_if_store_full());
            }
            sleep(delay).await;
        }
    }
}

/// A `PutMode::Create` is repeated only if it certainly had no effect. Otherwise the caller must read the key.
#[derive(Debug)]
pub struct RetryingStore {
    inner: Arc<dyn ObjectStore>,
    meter: Arc<RequestMeter>,
    retrier: Retrier,
    read_budget: RetryBudget,
}

impl RetryingStore {
    pub fn new(inner: Arc<dyn ObjectStore>, meter: Arc<RequestMeter>, policy: RetryPolicy, seed: u64) -> Self {
        Self { inner, meter, retrier: Retrier::new(policy, seed), read_budget: RetryBudget::new() }
    }
}

#[async_trait]
impl ObjectStore for RetryingStore {
    async fn get_object(&self, location: &ObjectLocation, options: GetOptions) -> Result<GetOutput, CloudError> {
        let _pending = self.meter.pending_requests.register_request("GET", location);
        let has_timed_out = AtomicBool::new(false);
        let send_request = || async {
            if has_timed_out.load(Ordering::Relaxed) {
                self.read_budget.acquire_token().await;
            }
            let start_time = Instant::now();
            let result = self.inner.get_object(location, options.clone()).await;
            let (duration, error) = (start_time.elapsed(), result.as_ref().err());
            let is_transient = error.is_some_and(|error| error.kind == CloudErrorKind::Transient);
            has_timed_out.store(is_transient && duration >= MIN_TIMEOUT_DURATION, Ordering::Relaxed);
            if !error.is_some_and(CloudError::is_retryable) {
                self.read_budget.record_response(duration);
            }
            result
        };
        match &options.ticket {
            Some(ticket) => {
                self.retrier.repeat_attempts(CloudError::is_retryable, || ticket.send_paced(send_request())).await
            }
            None => self.retrier.run(RateScope::new(location, false), CloudError::is_retryable, send_request).await,
        }
    }

    async fn put_object(
        &self,
        location: &ObjectLocation,
        chunks: Vec<Bytes>,
        mode: PutMode,
    ) -> Result<String, CloudError> {
        let _pending = self.meter.pending_requests.register_request("PUT", location);
        let is_repeatable = match mode {
            PutMode::Overwrite | PutMode::Replace { .. } | PutMode::UploadPart { .. } => CloudError::is_retryable,
            PutMode::Create | PutMode::CreateUnhedged => CloudError::is_without_effect,
        };
        self.retrier
            .run(RateScope::new(location, true), is_repeatable, || {
                self.inner.put_object(location, chunks.clone(), mode.clone())
            })
            .await
    }

    async fn list_page(
        &self,
        prefix: &ObjectLocation,
        start_after: Option<&str>,
        max_key_count: usize,
    ) -> Result<ListPage, CloudError> {
        let _pending = self.meter.pending_requests.register_request("LIST", prefix);
        self.retrier
            .run(RateScope::new(prefix, false), CloudError::is_retryable, || {
                self.inner.list_page(prefix, start_after, max_key_count)
            })
            .await
    }

    async fn delete_objects(&self, bucket: &str, keys: &[String]) -> Result<(), CloudError> {
        let scope = RateScope::new(&ObjectLocation::new(bucket, keys.first().map_or("", String::as_str)), true);
        let remaining_keys = Mutex::new(Arc::<[String]>::from(keys));
        let delete_remaining_keys = || async {
            let keys = remaining_keys.lock().clone();
            self.inner.delete_objects(bucket, &keys).await.inspect_err(|error| {
                // XML may not preserve a key, and then only the whole batch is sure to contain it.
                if !error.failed_keys.is_empty() && error.failed_keys.iter().all(|key| keys.contains(key)) {
                    *remaining_keys.lock() = error.failed_keys.as_slice().into();
                }
            })
        };
        self.retrier.run(scope, CloudError::is_retryable, delete_remaining_keys).await
    }
}
