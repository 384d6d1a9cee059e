//! Bounds a worker's bulk reads in flight, so that the queue of a saturated store stays near [`TARGET_LATENCY`].
//!
//! Such a store sends no 503: it answers later. Once its queue exceeds the response timeout, it serves requests that have
//! been given up, and heartbeats wait in the same queue. The workers of a query share no state, so each scales its own
//! limit by the latency that it sees, and starts from its share of [`INITIAL_QUERY_READ_COUNT`].

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Ten times the 99th percentile of S3's first-byte latency.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// Under a second of what one S3 prefix serves.
const INITIAL_QUERY_READ_COUNT: f64 = 4096.0;
const MIN_INITIAL_LIMIT: f64 = 8.0;
/// The number of the S3 client's connections.
const MAX_LIMIT: f64 = 400.0;
/// The limit stays above this fraction of the initial one, because a store may also be slow without a queue.
const MIN_LIMIT_FRACTION: f64 = 1.0 / 16.0;
/// Fewer would leave most of the store's capacity to heartbeats and polls.
const MIN_LIMIT: f64 = 4.0;
/// For each response. In one round trip, the limit grows at most fourfold, and shrinks at most by half.
const MAX_INCREASE: f64 = 3.0;
const MAX_DECREASE: f64 = 0.5;

#[derive(Debug)]
struct State {
    limit: f64,
    min_limit: f64,
    in_flight_count: usize,
    /// When the latest read was answered.
    response_time: Option<Instant>,
}

/// It limits nothing before [`Self::reset_limit`]. After that, every caller must keep polling its bulk reads, since one
/// that is not polled keeps its permit.
#[derive(Debug)]
pub struct ReadLimiter {
    state: Mutex<State>,
    /// Admits waiting reads in order. Only its holder waits for `release_notify`.
    queue: tokio::sync::Mutex<()>,
    release_notify: Notify,
}

pub(crate) struct ReadPermit<'a>(&'a ReadLimiter);

impl Default for ReadLimiter {
    fn default() -> Self {
        let state = State { limit: f64::INFINITY, min_limit: f64::INFINITY, in_flight_count: 0, response_time: None };
        Self { state: Mutex::new(state), queue: Default::default(), release_notify: Notify::new() }
    }
}

impl ReadLimiter {
    /// Starts over, as one of `worker_count` workers that may read at the same time.
    pub fn reset_limit(&self, worker_count: u32) {
        let mut state = self.state.lock();
        state.limit = (INITIAL_QUERY_READ_COUNT / f64::from(worker_count)).clamp(MIN_INITIAL_LIMIT, MAX_LIMIT);
        state.min_limit = MIN_LIMIT.max(state.limit * MIN_LIMIT_FRACTION);
    }

    /// Returns when the latest bulk read was answered.
    pub fn get_response_time(&self) -> Option<Instant> {
        self.state.lock().response_time
    }

    pub(crate) async fn acquire_permit(&self) -> ReadPermit<'_> {
        if self.state.lock().limit.is_infinite() {
            self.state.lock().in_flight_count += 1;
            return ReadPermit(self);
        }
        let _queue_guard = self.queue.lock().await;
        while !self.try_start_read() {
            self.release_notify.notified().await;
        }
        ReadPermit(self)
    }

    fn try_start_read(&self) -> bool {
        let mut state = self.state.lock();
        let has_capacity = (state.in_flight_count as f64) < state.limit;
        state.in_flight_count += usize::from(has_capacity);
        has_capacity
    }
}

impl ReadPermit<'_> {
    /// `latency` is the time until the first byte.
    pub fn record_response(self, latency: Duration) {
        self.0.state.lock().response_time = Some(Instant::now());
        self.record_latency(latency);
    }

    pub fn record_latency(self, latency: Duration) {
        let (mut state, has_waiters) = (self.0.state.lock(), self.0.queue.try_lock().is_err());
        let change = (TARGET_LATENCY.div_duration_f64(latency) - 1.0).clamp(-MAX_DECREASE, MAX_INCREASE);
        if change < 0.0 {
            state.limit = state.min_limit.max(state.limit.min(state.in_flight_count as f64) + change);
        } else if has_waiters {
            // A limit that is not reached says nothing about the store's capacity.
            state.limit = MAX_LIMIT.min(state.limit + change);
        }
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_flight_count -= 1;
        self.0.release_notify.notify_one();
    }
}
