//! Spaces a process's requests to a prefix that has throttled it.
//!
//! With a separate exponential backoff for each request, the load of the retries grows with the number of waiting
//! requests, and the unluckiest request sleeps for seconds while the prefix is idle again. Here all requests to the
//! prefix, new or repeated, share one interval. It grows with each 503, shrinks with each success, and has a low limit.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};

use crate::{CloudError, CloudErrorKind, ObjectLocation};

const INITIAL_INTERVAL: Duration = Duration::from_millis(30);
/// At this interval, 2,000 workers send 5,000 requests a second, which one prefix can serve.
const MAX_INTERVAL: Duration = Duration::from_millis(400);
/// Below this interval, pacing ends.
const MIN_INTERVAL: Duration = Duration::from_millis(4);
const THROTTLED_FACTOR: f64 = 2.0;
const SERVED_FACTOR: f64 = 0.6;

/// The requests that share one of S3's rate limits.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct RateScope {
    prefix: ObjectLocation,
    is_write: bool,
}

impl RateScope {
    pub fn new(location: &ObjectLocation, is_write: bool) -> Self {
        let prefix = location.key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
        Self { prefix: ObjectLocation::new(&location.bucket, prefix), is_write }
    }
}

#[derive(Debug)]
struct ThrottleState {
    interval: Duration,
    /// The 503s of requests that were sent before this time are already accounted for.
    increase_time: Instant,
    next_send_time: Instant,
}

#[derive(Debug)]
pub(crate) struct Pacer {
    states: Mutex<HashMap<RateScope, ThrottleState>>,
    rng: Mutex<SmallRng>,
}

impl Pacer {
    pub fn new(seed: u64) -> Self {
        Self { states: Mutex::default(), rng: Mutex::new(SmallRng::seed_from_u64(seed)) }
    }

    /// Polls `request` when its turn has come, which is at once unless `scope` was throttled recently.
    pub async fn send_paced<T>(
        &self,
        scope: &RateScope,
        request: impl Future<Output = Result<T, CloudError>>,
    ) -> Result<T, CloudError> {
        self.wait_for_turn(scope).await;
        let send_time = Instant::now();
        let result = request.await;
        match &result {
            Err(error) if error.kind == CloudErrorKind::Throttled => self.increase_interval(scope, send_time),
            Err(error) if error.is_retryable() => {}
            _ => self.decrease_interval(scope),
        }
        result
    }

    fn add_jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng.lock().random_range(0.5..1.5))
    }

    /// Waiting requests race for each turn. In a queue, one that its caller has stopped polling would block the rest.
    async fn wait_for_turn(&self, scope: &RateScope) {
        while let Some(next_send_time) = self.try_take_turn(scope) {
            sleep_until(next_send_time + self.add_jitter(MIN_INTERVAL)).await;
        }
    }

    /// Returns the time of the next turn, or `None` if the request may be sent now.
    fn try_take_turn(&self, scope: &RateScope) -> Option<Instant> {
        let mut states = self.states.lock();
        let (pace, now) = (states.get_mut(scope)?, Instant::now());
        if now < pace.next_send_time {
            return Some(pace.next_send_time);
        }
        pace.next_send_time = now + self.add_jitter(pace.interval);
        None
    }

    fn increase_interval(&self, scope: &RateScope, send_time: Instant) {
        let now = Instant::now();
        let mut states = self.states.lock();
        let pace = states.entry(scope.clone()).or_insert_with(|| ThrottleState {
            interval: INITIAL_INTERVAL,
            increase_time: now,
            next_send_time: now + self.add_jitter(INITIAL_INTERVAL),
        });
        if send_time >= pace.increase_time {
            pace.interval = pace.interval.mul_f64(THROTTLED_FACTOR).clamp(INITIAL_INTERVAL, MAX_INTERVAL);
            pace.increase_time = now;
        }
    }

    fn decrease_interval(&self, scope: &RateScope) {
        let mut states = self.states.lock();
        let Some(pace) = states.get_mut(scope) else { return };
        pace.interval = pace.interval.mul_f64(SERVED_FACTOR);
        pace.next_send_time = pace.next_send_time.min(Instant::now() + pace.interval);
        if pace.interval < MIN_INTERVAL {
            states.remove(scope);
        }
    }
}
