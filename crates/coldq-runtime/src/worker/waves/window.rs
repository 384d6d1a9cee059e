//! How many invocations a parent keeps open.
//!
//! Queries share the account's concurrency limit as TCP connections share a link: a refusal shrinks the window by a
//! factor, and time grows it again. That leaves slots free for narrow queries. An older query shrinks less, and so ends
//! first. See `journal/waves.md`.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// The fraction of its open calls that a parent keeps after a refusal, at a query's start and from `PRIORITY_AGE` on.
const KEPT_FRACTIONS: Range<f64> = 0.75..0.95;
const PRIORITY_AGE: Duration = Duration::from_secs(20);
/// The window grows by one call in a quarter of a task's duration, within these bounds.
const GROWTH_INTERVALS: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(3);

pub struct InvocationWindow {
    max_size: u32,
    /// The size at `reduced_at`, from which it grows by one in each `growth_interval`.
    reduced_size: f64,
    reduced_at: Instant,
    growth_interval: Duration,
}

impl InvocationWindow {
    pub fn new(max_size: u32) -> Self {
        let (reduced_at, growth_interval) = (Instant::now(), GROWTH_INTERVALS.start);
        Self { max_size, reduced_size: max_size.into(), reduced_at, growth_interval }
    }

    fn compute_size(&self) -> f64 {
        (self.reduced_size + self.reduced_at.elapsed().div_duration_f64(self.growth_interval)).min(self.max_size.into())
    }

    pub fn get_size(&self) -> u32 {
        self.compute_size() as u32
    }

    fn reduce_size(&mut self, size: f64, task_duration: Duration) {
        (self.reduced_size, self.reduced_at) = (size.clamp(0.0, self.compute_size()), Instant::now());
        self.growth_interval = (task_duration / 4).clamp(GROWTH_INTERVALS.start, GROWTH_INTERVALS.end);
    }

    /// `open_count` does not include the refused call.
    pub fn record_refusal(&mut self, open_count: u32, query_age: Duration, task_duration: Duration) {
        let priority = query_age.div_duration_f64(PRIORITY_AGE).min(1.0);
        let fraction = KEPT_FRACTIONS.start + (KEPT_FRACTIONS.end - KEPT_FRACTIONS.start) * priority;
        self.reduce_size(f64::from(open_count) * fraction, task_duration);
    }

    /// An invocation has spent most of its time waiting for a core.
    pub fn record_contention(&mut self, task_duration: Duration) {
        self.reduce_size(self.compute_size() - 1.0, task_duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn older_query_keeps_more_calls_after_a_refusal() {
        for (age_seconds, expected_size) in [(0, 7), (60, 9)] {
            let mut window = InvocationWindow::new(15);
            window.record_refusal(10, Duration::from_secs(age_seconds), Duration::from_secs(2));
            assert_eq!(window.get_size(), expected_size);
            tokio::time::sleep(Duration::from_secs(2)).await;
            assert_eq!(window.get_size(), expected_size + 4);
            tokio::time::sleep(Duration::from_secs(60)).await;
            assert_eq!(window.get_size(), 15);
        }
    }
}
