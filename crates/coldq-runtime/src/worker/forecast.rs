//! Predicts how long the running task will still take, from the rate of its progress.

use std::time::Duration;

use coldq_protocol::ProgressMeter;
use tokio::time::Instant;

/// A shorter observation mostly shows the latency of single requests.
const MIN_OBSERVATION_DURATION: Duration = Duration::from_millis(550);
/// A task without progress is taken to need this many times as long as it has been observed.
const MAX_EXTRAPOLATION_FACTOR: f64 = 6.0;

#[derive(Default)]
pub enum Forecast {
    #[default]
    Unknown,
    /// `first_sample` is the first progress above zero, so that the wait for the first bytes does not lower the rate.
    Running { meter: ProgressMeter, first_sample: Option<(Instant, f64)> },
    /// A measured task has been computed.
    Finished,
}

impl Forecast {
    /// Takes a sample. Returns `None` if the time is unknown.
    pub fn predict_remaining_time(&mut self) -> Option<Duration> {
        let (meter, first_sample) = match self {
            Self::Unknown => return None,
            Self::Running { meter, first_sample } => (meter, first_sample),
            Self::Finished => return Some(Duration::ZERO),
        };
        let fraction = Some(meter()).filter(|&fraction| fraction > 0.0)?;
        let (sampled_at, first_fraction) = *first_sample.get_or_insert((Instant::now(), fraction));
        let duration = Some(sampled_at.elapsed()).filter(|&duration| duration >= MIN_OBSERVATION_DURATION)?;
        let factor = (1.0 - fraction).max(0.0) / (fraction - first_fraction).max(f64::EPSILON);
        Some(duration.mul_f64(factor.min(MAX_EXTRAPOLATION_FACTOR)))
    }
}
