//! Limits the steps of `table optimize` that run at once. See `journal/concurrent-optimize.md`.

use coldq_protocol::cost::MAX_WORKER_COUNT;

const INITIAL_STEP_LIMIT: usize = 8;
const MAX_STEP_LIMIT: usize = 32;
/// Steps that take this many times as long as the fastest, relative to their estimates, compete for cores or slots.
const MAX_SLOWDOWN: f64 = 2.5;

pub(super) struct StepWindow {
    step_limit: usize,
    pub running_step_count: usize,
    running_worker_count: u64,
    min_relative_duration: f64,
}

impl StepWindow {
    pub fn new() -> Self {
        Self {
            step_limit: INITIAL_STEP_LIMIT,
            running_step_count: 0,
            running_worker_count: 0,
            min_relative_duration: f64::INFINITY,
        }
    }

    pub fn has_capacity(&self, worker_count: u64) -> bool {
        self.running_step_count < self.step_limit && self.running_worker_count + worker_count <= MAX_WORKER_COUNT.into()
    }

    pub fn start_step(&mut self, worker_count: u64) {
        self.running_step_count += 1;
        self.running_worker_count += worker_count;
    }

    /// `relative_duration` is the step's duration over its estimate.
    pub fn finish_step(&mut self, worker_count: u64, relative_duration: f64) {
        self.running_step_count -= 1;
        self.running_worker_count -= worker_count;
        self.min_relative_duration = self.min_relative_duration.min(relative_duration);
        let is_slow = relative_duration > MAX_SLOWDOWN * self.min_relative_duration;
        self.step_limit = if is_slow { self.step_limit - 1 } else { self.step_limit + 1 }.clamp(1, MAX_STEP_LIMIT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_capacity_of_the_cloud() {
        for (capacity, worker_count, expected_counts) in [(1e3, 1, 32..=32), (6.0, 1, 19..=22), (1e3, 700, 2..=2)] {
            let mut window = StepWindow::new();
            for _ in 0..200 {
                while window.has_capacity(worker_count) {
                    window.start_step(worker_count);
                }
                window.finish_step(worker_count, (window.running_step_count as f64 / capacity).max(1.0));
            }
            let step_count = window.running_step_count + 1;
            assert!(expected_counts.contains(&step_count), "capacity={capacity} step_count={step_count}");
        }
    }
}
