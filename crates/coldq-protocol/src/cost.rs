//! The cost model that planning and scheduling share: the platform's limits, and how many tasks share some work.

use serde::{Deserialize, Serialize};

/// The most tasks of one stage that run at once.
pub const MAX_WORKER_COUNT: u32 = 2000;
/// The most tasks in one stage.
pub const MAX_TASK_COUNT: u32 = 100_000;
/// The most commits that one task reads from an exchange that can have relays.
pub const MAX_FAN_IN: u32 = 1024;
/// Tasks may exceed their size bound by this factor if that saves a wave.
const WAVE_TOLERANCE: f64 = 1.25;
/// A worker's sustained bandwidth in each direction.
pub const LINK_BYTES_PER_SECOND: f64 = 75.0 * 1024.0 * 1024.0;
/// The GETs and LISTs that S3 serves for one prefix.
pub const PREFIX_READS_PER_SECOND: f64 = 5500.0;
/// What one slice read costs its consumer when many are in flight.
pub const SLICE_READ_SECONDS: f64 = 0.001;
/// Encoded bytes in an exchange for each byte in memory.
pub const EXCHANGE_COMPRESSION_RATIO: f64 = 0.4;
/// The bytes in memory that one task should receive at most, well below its memory limit.
pub const MAX_TASK_INPUT_BYTES: f64 = 300e6;

/// Returns the time to encode and send `byte_count` bytes of rows in memory, or to receive and decode them.
pub fn estimate_transfer_seconds(byte_count: f64) -> f64 {
    byte_count * (EXCHANGE_COMPRESSION_RATIO / LINK_BYTES_PER_SECOND + 1e-9)
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CostModel {
    /// One more stage on the critical path: a commit, its discovery, a read and the wait for the slowest task. With a
    /// smaller value, small tables get the plans of large ones.
    pub stage_latency_seconds: f64,
    /// No stage is wider.
    pub max_task_count: u32,
    /// The most tasks that a stage gets to finish sooner. It gets more only to bound their size, and they run in waves.
    pub worker_count: u32,
    /// Multiplies every bound on the size of a task. With a smaller value, small tables run in waves.
    pub task_size_factor: f64,
}

impl Default for CostModel {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl CostModel {
    pub const DEFAULT: Self = Self {
        stage_latency_seconds: 0.25,
        max_task_count: MAX_TASK_COUNT,
        worker_count: MAX_WORKER_COUNT,
        task_size_factor: 1.0,
    };

    /// Returns the most tasks of a stage that runs in one wave.
    pub fn get_wave_width(self) -> u32 {
        self.worker_count.min(self.max_task_count).max(1)
    }

    /// Returns the task count of a stage whose input is `relative_size` times the bound of one task. Waves are full.
    pub fn count_bounded_tasks(self, relative_size: f64) -> u32 {
        let (relative_size, width) = (relative_size / self.task_size_factor, f64::from(self.get_wave_width()));
        let wave_count = (relative_size / (WAVE_TOLERANCE * width)).ceil();
        let task_count = if relative_size <= width { relative_size.ceil() } else { wave_count * width };
        (task_count as u32).min(self.max_task_count).max(1)
    }

    /// Balances the time of a task against the cost of launching and connecting more of them. By default, tasks take
    /// 0.2 s for `work_seconds` of 1, 1 s for 100, and 2.6 s where 2,000 tasks are reached.
    pub fn choose_task_count(self, work_seconds: f64) -> u32 {
        let relative_work = work_seconds / self.stage_latency_seconds;
        if relative_work < 2.0 {
            return 1;
        }
        // The second task brings an exchange and coordinators, which two more tasks make worthwhile.
        ((1.18 * relative_work.powf(0.75) + 2.0) as u32).min(self.get_wave_width())
    }

    /// Returns the task count of a stage that receives `byte_count` bytes and then computes for `compute_seconds`.
    pub fn choose_consumer_count(self, byte_count: f64, compute_seconds: f64) -> u32 {
        let memory_task_count = self.count_bounded_tasks(byte_count / MAX_TASK_INPUT_BYTES);
        self.choose_task_count(estimate_transfer_seconds(byte_count) + compute_seconds).max(memory_task_count)
    }
}
