//! Predicts how long the running task will still take, from the rate of its progress.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldq_protocol::TaskProgress;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A shorter observation mostly shows the latency of single requests.
const MIN_OBSERVATION_DURATION: Duration = Duration::from_millis(500);
/// A task without progress is taken to need this multiple of the time for which it has run.
const MAX_EXTRAPOLATION_FACTOR: f64 = 10.0;
/// A worker that waits for a core speeds up by about this factor when its neighbors end.
pub const CONTENTION_FACTOR: u32 = 2;

pub type SharedForecast = Arc<Mutex<Forecast>>;

#[derive(Default)]
pub enum Forecast {
    #[default]
    Unknown,
    Running(ProgressHistory),
    /// Helpers compute the rest.
    Split,
    /// `end_age` is the query's age at the end of the computation.
    Finished {
        end_age: Duration,
    },
}

pub struct ProgressHistory {
    pub meter: Arc<dyn TaskProgress>,
    /// Set once the worker has stalled. The rows that it has scanned are then worth a split at once.
    pub has_stalled: bool,
    /// The time of the first progress above zero. The wait for the first bytes must not lower the rate.
    pub started_at: Option<Instant>,
    /// Times and fractions that cover the second half of the time since `started_at`.
    samples: VecDeque<(Instant, f64)>,
}

impl ProgressHistory {
    pub fn new(meter: Arc<dyn TaskProgress>) -> Self {
        Self { meter, has_stalled: false, started_at: None, samples: VecDeque::new() }
    }

    /// Takes a sample. Returns `None` if the time is unknown.
    pub fn predict_remaining_time(&mut self) -> Option<Duration> {
        let (now, fraction) = (Instant::now(), Some(self.meter.compute_fraction()).filter(|&fraction| fraction > 0.0)?);
        let running_time = now - *self.started_at.get_or_insert(now);
        self.samples.push_back((now, fraction));
        // A stop shows in the mean rate only late. It is expected to last as long again.
        let unchanged_samples = self.samples.iter().rev().take_while(|sample| sample.1 == fraction);
        let idle_time = unchanged_samples.last().map_or(Duration::ZERO, |&(time, _)| now - time);
        let window = (running_time / 2).max(MIN_OBSERVATION_DURATION * 2);
        while self.samples.get(1).is_some_and(|&(time, _)| now - time >= window) {
            self.samples.pop_front();
        }
        let (first_time, first_fraction) = self.samples[0];
        let duration = Some(now - first_time).filter(|&duration| duration >= MIN_OBSERVATION_DURATION)?;
        let seconds =
            duration.as_secs_f64() * (1.0 - fraction).max(0.0) / (fraction - first_fraction).max(f64::EPSILON);
        Some(
            idle_time.saturating_sub(MIN_OBSERVATION_DURATION)
                + Duration::from_secs_f64(seconds.min(running_time.as_secs_f64() * MAX_EXTRAPOLATION_FACTOR)),
        )
    }
}

impl Forecast {
    /// Returns the query's age at the end of the task, if the query now has `age`.
    pub fn predict_end_age(&mut self, age: Duration) -> Option<Duration> {
        match self {
            Self::Unknown | Self::Split => None,
            Self::Running(history) => {
                // Peers would take a lower bound for an early end, and conclude that they lag.
                let max_time = history.started_at.map(|time| time.elapsed().mul_f64(MAX_EXTRAPOLATION_FACTOR - 1.0));
                Some(age + history.predict_remaining_time().filter(|&time| Some(time) < max_time)?)
            }
            Self::Finished { end_age } => Some(*end_age),
        }
    }

    /// Returns true if the task has scanned rows, and has not stalled before.
    pub fn record_stall(&mut self) -> bool {
        match self {
            Self::Running(history) if history.started_at.is_some() => {
                !std::mem::replace(&mut history.has_stalled, true)
            }
            _ => false,
        }
    }
}
