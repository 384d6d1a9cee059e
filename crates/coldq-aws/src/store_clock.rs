//! Estimates the error of the local clock from the `Date` headers of the store's responses.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use crate::convert_to_unix_ms;

/// `Date` has whole seconds.
const DATE_RESOLUTION_MS: i64 = 1000;
/// Servers cache the header's text, so it can be late.
const TOLERANCE_MS: i64 = 1000;

/// How far the clocks of two clients may differ before a retention is prolonged.
const MAX_CLIENT_CLOCK_DIFFERENCE: Duration = Duration::from_hours(1);

/// Returns false if the clients' clocks contradict that a record is at least `age` old. The store's times come from
/// single machines, so one wrong clock there must not suffice to end a retention.
pub fn is_age_plausible(age: Duration, writer_unix_ms: u64, local_unix_ms: u64) -> bool {
    let min_age = age.saturating_sub(MAX_CLIENT_CLOCK_DIFFERENCE);
    Duration::from_millis(local_unix_ms.saturating_sub(writer_unix_ms)) >= min_age
}

#[derive(Debug, Default)]
pub struct StoreClock {
    offset_ms: AtomicI64,
}

impl StoreClock {
    /// Returns the store's time minus the local time. It is 0 until a response contradicts that.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms.load(Ordering::Relaxed)
    }

    pub fn get_unix_ms(&self) -> u64 {
        convert_to_unix_ms(SystemTime::now()).saturating_add_signed(self.get_offset_ms())
    }

    /// `unix_ms` is a time of the store, such as an object's `LastModified`.
    pub fn get_time_since(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(self.get_unix_ms().saturating_sub(unix_ms))
    }

    /// Returns true if the store's time `unix_ms` is at least `age` ago, unless the local clock contradicts that.
    pub fn has_reached_age(&self, unix_ms: u64, age: Duration) -> bool {
        self.get_time_since(unix_ms) >= age && is_age_plausible(age, unix_ms, convert_to_unix_ms(SystemTime::now()))
    }

    /// `local_unix_ms` lasts from the sending of the request to the arrival of the response.
    pub fn record_date(&self, date_unix_ms: u64, local_unix_ms: RangeInclusive<u64>) {
        let min_offset_ms = date_unix_ms as i64 - *local_unix_ms.end() as i64;
        let max_offset_ms = date_unix_ms as i64 + DATE_RESOLUTION_MS - *local_unix_ms.start() as i64;
        if !(min_offset_ms..=max_offset_ms + TOLERANCE_MS).contains(&self.get_offset_ms()) {
            // A small error is corrected by the least amount, since the midpoint can be wrong by half a second.
            let is_small = (0..DATE_RESOLUTION_MS).contains(&(min_offset_ms - self.get_offset_ms()));
            let offset_ms = if is_small { min_offset_ms } else { min_offset_ms.midpoint(max_offset_ms) };
            self.offset_ms.store(offset_ms, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_changes_only_if_a_date_contradicts_it() {
        for (local_unix_ms, expected_offset_ms) in
            [(100_000, 0), (100_990, 0), (101_900, 0), (99_950, 30), (170_000, -69_510), (10_000, 90_490)]
        {
            let clock = StoreClock::default();
            clock.record_date(100_000, local_unix_ms..=local_unix_ms + 20);
            assert_eq!(clock.get_offset_ms(), expected_offset_ms, "local_unix_ms={local_unix_ms}");
        }
    }
}
