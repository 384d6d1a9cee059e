//! How long the store has lately taken to answer. Timeouts that follow it tell a queue from a lost request.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A sample counts for this long, and at least for as long as its latency.
const MIN_SAMPLE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct RecentLatency {
    /// Latencies and the times at which they expire. No sample is both shorter than another and expires before it.
    samples: Mutex<Vec<(Duration, Instant)>>,
}

impl RecentLatency {
    pub fn record_latency(&self, latency: Duration) {
        let (now, mut samples) = (Instant::now(), self.samples.lock());
        let expiry_time = now + MIN_SAMPLE_LIFETIME.max(latency);
        samples
            .retain(|&(earlier_latency, earlier_expiry_time)| earlier_latency > latency && earlier_expiry_time > now);
        if samples.last().is_none_or(|&(_, earlier_expiry_time)| earlier_expiry_time < expiry_time) {
            samples.push((latency, expiry_time));
        }
    }

    /// Returns zero without a recent response.
    pub fn get_max_latency(&self) -> Duration {
        let now = Instant::now();
        let samples = self.samples.lock();
        samples.iter().find(|&&(_, expiry_time)| expiry_time > now).map_or(Duration::ZERO, |&(latency, _)| latency)
    }
}
