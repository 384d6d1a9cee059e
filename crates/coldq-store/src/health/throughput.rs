//! Tells a busy link or disk from a slow one: both answer late, but only the busy one moves many bytes.

use parking_lot::Mutex;
use tokio::time::Instant;

/// A fifth of what a machine of one core sends and receives when it is saturated.
const MIN_BUSY_BYTES_PER_SECOND: f64 = 25e6;
const DECAY_SECONDS: f64 = 0.5;

/// A decaying sum of bytes, and the time of its last update.
pub struct ThroughputMeter(Mutex<(f64, Instant)>);

impl ThroughputMeter {
    pub fn new() -> Self {
        Self(Mutex::new((0.0, Instant::now())))
    }

    /// Returns the recent bytes per second.
    pub fn add_bytes(&self, byte_count: usize) -> f64 {
        let (sum, update_time) = &mut *self.0.lock();
        *sum = *sum * (-update_time.elapsed().as_secs_f64() / DECAY_SECONDS).exp() + byte_count as f64;
        *update_time = Instant::now();
        *sum / DECAY_SECONDS
    }

    pub fn is_busy(&self) -> bool {
        self.add_bytes(0) >= MIN_BUSY_BYTES_PER_SECOND
    }
}
