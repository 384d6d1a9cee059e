//! The schedule of scrubs, which read all stored data so that damage is repaired while other copies are intact.

use std::time::Duration;

/// The pause between two passes over a node's data.
pub const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(20);
/// Damage is seldom isolated, so the pass that finds some continues this much faster.
const DAMAGE_RATE_FACTOR: f64 = 16.0;
/// Accounts for the seek before a small read.
const MIN_READ_BYTES: usize = 64 << 10;

pub struct ScrubRate {
    bytes_per_second: f64,
    pub has_found_damage: bool,
}

impl ScrubRate {
    pub fn new(mib_per_second: u32) -> Self {
        Self { bytes_per_second: f64::from(mib_per_second) * f64::from(1 << 20), has_found_damage: false }
    }

    pub async fn wait_after_read(&self, byte_count: usize) {
        let rate = self.bytes_per_second * if self.has_found_damage { DAMAGE_RATE_FACTOR } else { 1.0 };
        tokio::time::sleep(Duration::from_secs_f64(byte_count.max(MIN_READ_BYTES) as f64 / rate)).await;
    }
}
