//! Predicts the remaining time and work of an attempt from its own measured rate.

use std::collections::VecDeque;
use std::sync::Arc;

use coldq_protocol::WorkCount;
use coldq_protocol::cost::LINK_BYTES_PER_SECOND;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A shorter observation mostly shows the latency of single requests.
const MIN_OBSERVATION_SECONDS: f64 = 0.39;
/// No prediction exceeds this multiple of the time for which the attempt has run.
const MAX_EXTRAPOLATION_FACTOR: f64 = 30.0;
/// A new worker starts with a burst allowance, and moves its first bytes at about this rate.
const BURST_BYTES_PER_SECOND: f64 = 3.0 * LINK_BYTES_PER_SECOND;
/// A worker is contended if it waits for a core for this fraction of the time.
const MIN_CONTENDED_FRACTION: f64 = 0.25;
/// A worker is slow if, for this fraction of the time, it is ready to compute but neither runs nor waits for a core.
pub const MIN_STOPPED_FRACTION: f64 = 0.35;
/// A worker that waits for a core speeds up by about this factor when its neighbors end.
pub const CONTENTION_FACTOR: u32 = 2;

/// When an attempt will end, while its rate is known. It sets the lease of its worker.
pub type PredictedEnd = Arc<Mutex<Option<Instant>>>;

/// Cumulative figures of one attempt and its process.
#[derive(Debug, Clone, Copy, Default)]
pub struct RateSample {
    /// Without the time in which the attempt only waited for producers.
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub run_queue_seconds: f64,
    /// See [`coldq_protocol::TaskExecutor::get_active_time`].
    pub active_seconds: f64,
    pub received_bytes: f64,
    /// Of the scans, the exchange inputs and the blocking operators.
    pub counts: [WorkCount; 3],
}

impl RateSample {
    /// Returns the time that a healthy worker needs for the work since `earlier`, on a link of `bytes_per_second`.
    fn compute_work_seconds(&self, earlier: &Self, bytes_per_second: f64) -> f64 {
        let link_seconds = (self.received_bytes - earlier.received_bytes) / bytes_per_second;
        link_seconds.max(self.cpu_seconds - earlier.cpu_seconds).min(self.seconds - earlier.seconds)
    }
}

/// Work is the time that a healthy worker needs if it waits for nothing.
#[derive(Debug, Clone, Copy, Default)]
pub struct Estimate {
    pub running_seconds: f64,
    /// On this worker.
    pub remaining_seconds: f64,
    /// The part of `remaining_seconds` that is a guess from the time without progress.
    pub idle_seconds: f64,
    pub remaining_work_seconds: f64,
    pub finished_work_seconds: f64,
    /// The work before the first scanned row, such as building a hash table.
    pub setup_seconds: f64,
    /// The fraction of the work that remains if its bytes move at a new worker's burst rate. If `is_contended`, only
    /// CPU time remains.
    pub burst_fraction: f64,
    /// False if `remaining_seconds` is only a guess from the time without progress.
    pub has_rate: bool,
    pub is_contended: bool,
    pub is_slow: bool,
}

pub struct RateHistory {
    first: RateSample,
    /// They cover the second half of the attempt, and at least a second.
    samples: VecDeque<RateSample>,
    /// The `seconds` of the latest sample with progress.
    advanced_seconds: f64,
    setup_seconds: Option<f64>,
}

impl RateHistory {
    pub fn new(first: RateSample) -> Self {
        Self { first, samples: VecDeque::from([first]), advanced_seconds: first.seconds, setup_seconds: None }
    }

    /// Returns the time until the counter `index` completes, if it has advanced for long enough to tell.
    fn extrapolate_count(&self, index: usize) -> Option<f64> {
        // A scan that starts late lowers the finished fraction, so only the samples since then show its rate.
        let get_completed = |position: usize| self.samples[position].counts[index].completed;
        let start = (1..self.samples.len()).rfind(|&position| get_completed(position) < get_completed(position - 1));
        let list_samples = || self.samples.range(start.unwrap_or(0)..);
        // The wait for the first rows must not lower the rate.
        let first = list_samples().find(|sample| sample.counts[index].completed > 0.0)?;
        let WorkCount { completed, total } = self.samples.back()?.counts[index];
        // Nor must the time since the latest of a few large steps.
        let last = list_samples().find(|sample| sample.counts[index].completed == completed)?;
        let seconds = last.seconds - first.seconds;
        let advance = completed - first.counts[index].completed;
        (seconds >= MIN_OBSERVATION_SECONDS && advance > 0.0).then(|| seconds * (total - completed).max(0.0) / advance)
    }

    pub fn add_sample(&mut self, sample: RateSample) -> Estimate {
        let previous = self.samples.back().copied().unwrap_or(self.first);
        if sample.counts.map(|count| count.completed) != previous.counts.map(|count| count.completed) {
            self.advanced_seconds = sample.seconds;
        }
        if sample.counts[0].completed > 0.0 {
            self.setup_seconds.get_or_insert(previous.compute_work_seconds(&self.first, BURST_BYTES_PER_SECOND));
        }
        self.samples.push_back(sample);
        let running_seconds = sample.seconds - self.first.seconds;
        while self.samples.get(1).is_some_and(|next| sample.seconds - next.seconds >= (running_seconds / 2.0).max(1.0))
        {
            self.samples.pop_front();
        }
        let oldest = self.samples[0];
        let seconds = (sample.seconds - oldest.seconds).max(MIN_OBSERVATION_SECONDS);
        let rate_seconds = (0..sample.counts.len()).filter_map(|index| self.extrapolate_count(index)).reduce(f64::max);
        // A stall, or an operator that reports nothing, is expected to last as long again.
        let idle_seconds = (sample.seconds - self.advanced_seconds - MIN_OBSERVATION_SECONDS / 2.0).max(0.0);
        let remaining_seconds =
            idle_seconds + rate_seconds.unwrap_or(0.0).min(running_seconds * MAX_EXTRAPOLATION_FACTOR);
        let run_queue_seconds = sample.run_queue_seconds - oldest.run_queue_seconds;
        let stopped_seconds = sample.active_seconds
            - oldest.active_seconds
            - (sample.cpu_seconds - oldest.cpu_seconds)
            - run_queue_seconds;
        let is_slow = stopped_seconds > MIN_STOPPED_FRACTION * seconds;
        let bytes_per_second = if is_slow { BURST_BYTES_PER_SECOND } else { LINK_BYTES_PER_SECOND };
        let work_seconds = sample.compute_work_seconds(&oldest, bytes_per_second).max(f64::EPSILON);
        // A worker that waits for a core prefetches faster than it scans, so its bytes do not continue at their rate.
        let is_contended = run_queue_seconds > MIN_CONTENDED_FRACTION * seconds;
        let burst_bytes_per_second = if is_contended { f64::INFINITY } else { BURST_BYTES_PER_SECOND };
        Estimate {
            running_seconds,
            idle_seconds,
            remaining_seconds,
            remaining_work_seconds: remaining_seconds * work_seconds / seconds,
            finished_work_seconds: sample.compute_work_seconds(&self.first, bytes_per_second),
            setup_seconds: self.setup_seconds.unwrap_or(0.0),
            burst_fraction: sample.compute_work_seconds(&oldest, burst_bytes_per_second) / work_seconds,
            has_rate: rate_seconds.is_some(),
            is_contended,
            is_slow,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_that_starts_after_a_finished_one_has_its_own_rate() {
        let mut history = RateHistory::new(RateSample::default());
        let estimates = std::iter::zip(1.., [0.45, 1.0, 0.1, 0.2, 0.3, 0.4, 0.5]).map(|(step, completed)| {
            let mut sample = RateSample { seconds: 0.1 * f64::from(step), ..RateSample::default() };
            sample.counts[0] = WorkCount { completed, total: 1.0 };
            history.add_sample(sample)
        });
        let estimate = Vec::from_iter(estimates)[6];
        assert!((estimate.remaining_seconds - 0.5).abs() < 1e-6, "estimate={estimate:?}");
    }
}
