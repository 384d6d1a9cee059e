//! One task's share of the request rate of a prefix.
//!
//! A query divides the rate among its tasks, so alone it is not throttled. Concurrent queries each plan for the whole
//! rate, and have no coordinator. Their shares shrink with each 503, and recover toward the plan in proportion to it. So
//! the few tasks of a small query keep a higher rate than the many of a large one. `journal/rate-shares.md` has the
//! alternatives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep};

use crate::{CloudError, CloudErrorKind};

/// The share accumulates at most this long, and for at least `MIN_BURST_COUNT` requests.
const BURST_SECONDS: f64 = 1.0;
const MIN_BURST_COUNT: f64 = 2.0;
const MIN_REQUESTS_PER_SECOND: f64 = 1.0;
/// While every request is throttled, the rate falls by a factor of e in this time.
const DECREASE_SECONDS: f64 = 0.3;
/// The requests that were in flight together lower the rate to no less than this fraction.
const MIN_DECREASE_FACTOR: f64 = 0.5;
/// The part of the peak rate that is regained in a second.
const RECOVERY_FRACTION: f64 = 0.04;
/// More answers than this without a 503 suggest that a concurrent query has ended, and recovery accelerates.
const MAX_CONTENDED_SUCCESS_COUNT: f64 = 8.0;
const MAX_RECOVERY_FRACTION: f64 = 0.5;
/// With more requests waiting than this, and than half a second's worth, the plan has underestimated the task.
const MIN_BACKLOG_COUNT: f64 = 6.0;
/// Such a task's rate doubles in this time, until its first 503.
const DOUBLING_SECONDS: f64 = 0.7;
const MAX_SLEEP_SECONDS: f64 = 0.1;

#[derive(Debug)]
struct State {
    requests_per_second: f64,
    /// The request with ticket number `n` may be sent once this reaches `n`.
    supply: f64,
    ticket_count: f64,
    update_time: Instant,
    /// The rate at the first 503.
    peak_rate: Option<f64>,
    /// Since the last 503.
    success_count: f64,
    throttling_time: Option<Instant>,
}

#[derive(Debug)]
pub struct RateShare {
    state: Mutex<State>,
}

/// A request's position in the queue of a share.
#[derive(Debug)]
pub struct RequestTicket {
    share: Arc<RateShare>,
    number: Mutex<f64>,
    /// True until the request is sent, and again after a 503.
    is_waiting: AtomicBool,
}

impl Drop for RequestTicket {
    fn drop(&mut self) {
        if *self.is_waiting.get_mut() {
            self.share.update_state().supply += 1.0;
        }
    }
}

fn count_burst_requests(requests_per_second: f64) -> f64 {
    (requests_per_second * BURST_SECONDS).max(MIN_BURST_COUNT)
}

impl RateShare {
    pub fn new(requests_per_second: f64) -> Arc<Self> {
        let requests_per_second = requests_per_second.max(MIN_REQUESTS_PER_SECOND);
        let supply = count_burst_requests(requests_per_second);
        let state = State {
            requests_per_second,
            supply,
            ticket_count: 0.0,
            update_time: Instant::now(),
            peak_rate: None,
            success_count: 0.0,
            throttling_time: None,
        };
        Arc::new(Self { state: Mutex::new(state) })
    }

    pub fn get_requests_per_second(&self) -> f64 {
        self.update_state().requests_per_second
    }

    /// Returns the time of the latest 503.
    pub fn get_throttling_time(&self) -> Option<Instant> {
        self.state.lock().throttling_time
    }

    /// Returns how many requests could be sent without waiting. It is negative if some are waiting.
    pub fn count_available_requests(&self) -> f64 {
        let state = self.update_state();
        state.supply - state.ticket_count
    }

    pub fn take_ticket(self: &Arc<Self>) -> Arc<RequestTicket> {
        let mut state = self.update_state();
        state.ticket_count += 1.0;
        Arc::new(RequestTicket {
            share: Arc::clone(self),
            number: Mutex::new(state.ticket_count),
            is_waiting: true.into(),
        })
    }

    fn update_state(&self) -> MutexGuard<'_, State> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let seconds = (now - std::mem::replace(&mut state.update_time, now)).as_secs_f64();
        let rate = state.requests_per_second;
        state.supply = (state.supply + rate * seconds).min(state.ticket_count + count_burst_requests(rate));
        if let Some(peak_rate) = state.peak_rate {
            let acceleration = (state.success_count / MAX_CONTENDED_SUCCESS_COUNT).max(1.0).powi(2);
            let fraction = MAX_RECOVERY_FRACTION.min(RECOVERY_FRACTION * acceleration);
            state.requests_per_second = peak_rate.min(rate + peak_rate * fraction * seconds);
        } else if state.ticket_count - state.supply > MIN_BACKLOG_COUNT.max(rate / 2.0) {
            state.requests_per_second *= (seconds / DOUBLING_SECONDS).exp2();
        }
        state
    }

    /// Returns the ticket number for the retry, which precedes all new requests.
    fn record_throttling(&self, sending_rate: f64) -> f64 {
        let mut state = self.update_state();
        let rate = state.requests_per_second;
        let min_rate = MIN_REQUESTS_PER_SECOND.max(sending_rate * MIN_DECREASE_FACTOR).min(rate);
        let factor = (-1.0 / (rate * DECREASE_SECONDS)).exp();
        let number = state.supply.min(state.ticket_count);
        (state.requests_per_second, state.supply) = (min_rate.max(rate * factor), number - 1.0);
        state.peak_rate.get_or_insert(rate);
        (state.success_count, state.throttling_time) = (0.0, Some(Instant::now()));
        number
    }
}

impl RequestTicket {
    fn compute_delay(&self) -> Option<Duration> {
        let (number, state) = (*self.number.lock(), self.share.update_state());
        let seconds = (number - state.supply) / state.requests_per_second;
        (seconds > 0.0).then(|| Duration::from_secs_f64(seconds.clamp(0.001, MAX_SLEEP_SECONDS)))
    }

    /// Polls `attempt` when the share permits it.
    pub(crate) async fn send_paced<T>(
        &self,
        attempt: impl Future<Output = Result<T, CloudError>>,
    ) -> Result<T, CloudError> {
        while let Some(delay) = self.compute_delay() {
            sleep(delay).await;
        }
        self.is_waiting.store(false, Ordering::Relaxed);
        let sending_rate = self.share.get_requests_per_second();
        let result = attempt.await;
        if result.as_ref().is_err_and(|error| error.kind == CloudErrorKind::Throttled) {
            *self.number.lock() = self.share.record_throttling(sending_rate);
            self.is_waiting.store(true, Ordering::Relaxed);
        } else {
            self.share.update_state().success_count += 1.0;
        }
        result
    }
}
