//! Measures how long this machine takes for a fixed piece of work.
//!
//! A stage lasts as long as its slowest machine, and virtual machines differ by a factor of two. Every node starts the
//! same executable, so the CPU time until a worker asks for its event is such work, and costs nothing to measure. It
//! excludes waits for a core, and so the load that placement controls. See `journal/placement-by-speed.md`.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_COUNT: usize = 16;
const MIN_SAMPLE_COUNT: usize = 5;
/// The stolen share is a mean over about this many busy clock ticks, of 10 ms each.
const STEAL_WINDOW_TICKS: f64 = 1000.0;

/// Cumulative clock ticks of all cores.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CpuTicks {
    busy: f64,
    /// The time for which the host ran other machines, although this one had work.
    stolen: f64,
}

impl CpuTicks {
    pub fn read() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let ticks: Vec<f64> = text.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
        let &[user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] = &ticks[..] else { return None };
        Some(Self { busy: user + nice + system + irq + softirq, stolen })
    }
}

#[derive(Default)]
pub(super) struct SpeedMeter {
    start_cpu_times: VecDeque<Duration>,
    latest_ticks: Option<CpuTicks>,
    /// Sums that decay with the busy time.
    recent_ticks: CpuTicks,
}

impl SpeedMeter {
    pub fn record_start(&mut self, cpu_time: Duration) {
        self.start_cpu_times.truncate(SAMPLE_COUNT - 1);
        self.start_cpu_times.push_front(cpu_time);
    }

    pub fn record_ticks(&mut self, ticks: CpuTicks) {
        let previous = self.latest_ticks.replace(ticks).unwrap_or(ticks);
        let (busy, stolen) = (ticks.busy - previous.busy, ticks.stolen - previous.stolen);
        let decay = (-busy / STEAL_WINDOW_TICKS).exp();
        let recent = self.recent_ticks;
        self.recent_ticks = CpuTicks { busy: recent.busy * decay + busy, stolen: recent.stolen * decay + stolen };
    }

    /// Returns how long a worker's start takes if it has a core, or `None` before enough workers have started.
    pub fn estimate_start_duration(&self) -> Option<Duration> {
        let mut cpu_times = Vec::from(self.start_cpu_times.clone());
        cpu_times.sort();
        let steal_factor = 1.0 + self.recent_ticks.stolen / self.recent_ticks.busy.max(STEAL_WINDOW_TICKS / 10.0);
        (cpu_times.len() >= MIN_SAMPLE_COUNT).then(|| cpu_times[cpu_times.len() / 2].mul_f64(steal_factor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_the_recent_median_extended_by_the_stolen_time() {
        let mut meter = SpeedMeter::default();
        meter.record_start(Duration::from_secs(1));
        assert_eq!(meter.estimate_start_duration(), None);
        for cpu_ms in [[40; SAMPLE_COUNT].as_slice(), &[10; 12], &[900, 1]].concat() {
            meter.record_start(Duration::from_millis(cpu_ms));
        }
        assert_eq!(meter.estimate_start_duration(), Some(Duration::from_millis(10)));

        for text in ["cpu  5 0 5 900 0 0 0 7000 0 0\ncpu0 1", "cpu  305 50 105 990 9 0 50 7250 0 0\ncpu0 1"] {
            meter.record_ticks(CpuTicks::parse(text).unwrap());
        }
        assert_eq!(meter.estimate_start_duration(), Some(Duration::from_millis(15)));
    }
}
