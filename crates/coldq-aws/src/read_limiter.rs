//! Bounds a worker's bulk reads in flight, so that the queue of a saturated store stays near [`TARGET_LATENCY`].
//!
//! Such a store sends no 503: it answers later. Once its queue exceeds the response timeout, it serves requests that have
//! been given up, and heartbeats wait in the same queue. The workers of a query share no state, so each scales its own
//! limit by the latency that it sees, and starts from its share of [`INITIAL_QUERY_READ_COUNT`].
//!
//! Fewer reads do not shorten the latency of a store that is slow without a queue. A worker therefore keeps its initial
//! limit while the latency stays near its baseline, the lowest latency that it has seen. If that
//! baseline is too low, the worker finds that its minimum limit leaves the latency unchanged, and returns to the initial one.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Ten times the 99th percentile of S3's first-byte latency.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// The target is at least this multiple of the baseline.
const BASELINE_LATENCY_FACTOR: u32 = 2;
/// Below the response timeout of 8 s, because the baseline of a worker that started late can include a queue.
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(5);
/// With more workers, most send their first bulk reads into their siblings' queue, so other reads give the baseline.
const MAX_BULK_BASELINE_WORKER_COUNT: u32 = 32;
/// Under a second of what one S3 prefix serves.
const INITIAL_QUERY_READ_COUNT: f64 = 4096.0;
const MIN_INITIAL_LIMIT: f64 = 8.0;
/// The number of the S3 client's connections.
const MAX_LIMIT: f64 = 400.0;
/// The limit stays above this fraction of the initial one, because other clients may be the cause of the queue.
const MIN_LIMIT_FRACTION: f64 = 1.0 / 16.0;
/// Fewer would leave most of the store's capacity to heartbeats and polls.
const MIN_LIMIT: f64 = 4.0;
/// For each response. In one round trip, the limit grows at most fourfold, and shrinks at most by half.
const MAX_INCREASE: f64 = 3.0;
const MAX_DECREASE: f64 = 0.5;
/// Four round trips at the lowest limit.
const PROBE_SAMPLE_COUNT: usize = 16;
/// The minimum limit is at most half of the initial one, so it would at least halve a queue of the query's own reads.
const UNCHANGED_LATENCY_RATIOS: Range<f64> = 0.8..1.25;
/// A latency above the response timeout is overload, whichever client causes it.
const UNQUEUED_LATENCIES: Range<Duration> = TARGET_LATENCY..Duration::from_secs(8);
/// The target is at least this multiple of a latency that does not depend on the limit.
const UNQUEUED_LATENCY_FACTOR: f64 = 1.5;

/// The latest latencies of the reads that were sent at the initial and at the minimum limit.
#[derive(Debug, Default)]
struct LatencyProbe {
    initial_latencies: VecDeque<Duration>,
    min_latencies: VecDeque<Duration>,
    /// Set once the latency has risen after a finding. Siblings that lower their limits as others start can keep a queue
    /// constant for a while.
    is_refuted: bool,
}

fn insert_sample(latencies: &mut VecDeque<Duration>, latency: Duration) {
    latencies.push_front(latency);
    latencies.truncate(PROBE_SAMPLE_COUNT);
}

fn find_median(latencies: &VecDeque<Duration>) -> Option<Duration> {
    let mut latencies = Vec::from_iter(latencies.iter().copied());
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

impl LatencyProbe {
    /// Returns the latency if it is the same at both limits.
    fn find_unqueued_latency(&self) -> Option<Duration> {
        let latency = find_median(&self.min_latencies).filter(|_| self.min_latencies.len() == PROBE_SAMPLE_COUNT)?;
        let ratio = latency.div_duration_f64(find_median(&self.initial_latencies)?);
        (UNCHANGED_LATENCY_RATIOS.contains(&ratio) && UNQUEUED_LATENCIES.contains(&latency)).then_some(latency)
    }
}

#[derive(Debug)]
struct State {
    limit: f64,
    min_limit: f64,
    initial_limit: f64,
    baseline_latency: Option<Duration>,
    has_bulk_baseline: bool,
    probe: LatencyProbe,
    /// The probe's finding, or zero.
    unqueued_latency: Duration,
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

/// Holds the limit at which its read was admitted.
pub(crate) struct ReadPermit<'a>(&'a ReadLimiter, f64);

impl Default for ReadLimiter {
    fn default() -> Self {
        let state = State {
            limit: f64::INFINITY,
            min_limit: f64::INFINITY,
            initial_limit: f64::INFINITY,
            baseline_latency: None,
            has_bulk_baseline: false,
            probe: LatencyProbe::default(),
            unqueued_latency: Duration::ZERO,
            in_flight_count: 0,
            response_time: None,
        };
        Self { state: Mutex::new(state), queue: Default::default(), release_notify: Notify::new() }
    }
}

impl ReadLimiter {
    /// Starts over, as one of `worker_count` workers that may read at the same time.
    pub fn reset_limit(&self, worker_count: u32) {
        let mut state = self.state.lock();
        state.limit = (INITIAL_QUERY_READ_COUNT / f64::from(worker_count)).clamp(MIN_INITIAL_LIMIT, MAX_LIMIT);
        state.min_limit = MIN_LIMIT.max(state.limit * MIN_LIMIT_FRACTION);
        state.initial_limit = state.limit;
        state.has_bulk_baseline = worker_count <= MAX_BULK_BASELINE_WORKER_COUNT;
        state.baseline_latency = None;
        (state.probe, state.unqueued_latency) = Default::default();
    }

    /// `latency` is the time until the first byte of any read.
    pub(crate) fn update_baseline(&self, latency: Duration, is_bulk: bool) {
        let mut state = self.state.lock();
        if is_bulk == state.has_bulk_baseline {
            state.baseline_latency = Some(state.baseline_latency.map_or(latency, |baseline| baseline.min(latency)));
        }
    }

    /// Returns when the latest bulk read was answered.
    pub fn get_response_time(&self) -> Option<Instant> {
        self.state.lock().response_time
    }

    pub(crate) async fn acquire_permit(&self) -> ReadPermit<'_> {
        if self.state.lock().limit.is_infinite() {
            self.state.lock().in_flight_count += 1;
            return ReadPermit(self, f64::INFINITY);
        }
        let _queue_guard = self.queue.lock().await;
        while !self.try_start_read() {
            self.release_notify.notified().await;
        }
        ReadPermit(self, self.state.lock().limit)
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
        self.update_probe(latency);
        self.record_latency(latency);
    }

    fn update_probe(&self, latency: Duration) {
        let (state, admission_limit) = (&mut *self.0.state.lock(), self.1);
        if state.probe.is_refuted {
            return;
        }
        if !state.unqueued_latency.is_zero() {
            insert_sample(&mut state.probe.initial_latencies, latency);
            let max_latency = state.unqueued_latency.mul_f64(UNCHANGED_LATENCY_RATIOS.end);
            if find_median(&state.probe.initial_latencies) > Some(max_latency) {
                (state.unqueued_latency, state.probe.is_refuted) = (Duration::ZERO, true);
            }
        } else if admission_limit >= state.initial_limit {
            insert_sample(&mut state.probe.initial_latencies, latency);
            state.probe.min_latencies.clear();
        } else if admission_limit <= state.min_limit {
            insert_sample(&mut state.probe.min_latencies, latency);
            if let Some(latency) = state.probe.find_unqueued_latency() {
                (state.limit, state.unqueued_latency) = (state.initial_limit, latency);
            }
        }
    }

    pub fn record_latency(self, latency: Duration) {
        let (mut state, has_waiters) = (self.0.state.lock(), self.0.queue.try_lock().is_err());
        let baseline_target = state.baseline_latency.unwrap_or_default() * BASELINE_LATENCY_FACTOR;
        let mut target_latency = baseline_target.clamp(TARGET_LATENCY, MAX_TARGET_LATENCY);
        if state.limit <= state.initial_limit {
            target_latency = target_latency.max(state.unqueued_latency.mul_f64(UNQUEUED_LATENCY_FACTOR));
        }
        let change = (target_latency.div_duration_f64(latency) - 1.0).clamp(-MAX_DECREASE, MAX_INCREASE);
        if change < 0.0 {
            state.limit = state.min_limit.max(state.limit.min(state.in_flight_count as f64) + change);
        } else if has_waiters {
            // A limit that is not reached says nothing about the store's capacity.
            let max_limit = if latency < TARGET_LATENCY { MAX_LIMIT } else { state.limit.max(state.initial_limit) };
            state.limit = max_limit.min(state.limit + change);
        }
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().in_flight_count -= 1;
        self.0.release_notify.notify_one();
    }
}
