//! The cost model: how long work takes on one worker, and how many tasks share it.

use datafusion::arrow::datatypes::{DataType, Schema};

/// The most tasks in one stage, unless the user asks for more.
pub const MAX_WORKER_COUNT: u32 = 2000;

/// A worker's sustained bandwidth in each direction.
pub(crate) const LINK_BYTES_PER_SECOND: f64 = 75.0 * 1024.0 * 1024.0;
/// One more stage on the critical path: a commit, its discovery and a read.
pub(crate) const STAGE_LATENCY_SECONDS: f64 = 0.25;
/// What one slice read costs its consumer when many are in flight.
pub(crate) const SLICE_READ_SECONDS: f64 = 0.001;
/// Encoded bytes in an exchange for each byte in memory.
pub(crate) const EXCHANGE_COMPRESSION_RATIO: f64 = 0.4;
/// The bytes in memory that one task should receive at most, well below its memory limit.
pub(crate) const MAX_TASK_INPUT_BYTES: f64 = 300e6;

pub(crate) const DECODE_SECONDS_PER_VALUE: f64 = 3e-9;
pub(crate) const EXPRESSION_SECONDS_PER_ROW: f64 = 4e-9;
pub(crate) const AGGREGATE_SECONDS_PER_ROW: f64 = 20e-9;
pub(crate) const MERGE_SECONDS_PER_ROW: f64 = 80e-9;
pub(crate) const JOIN_BUILD_SECONDS_PER_ROW: f64 = 50e-9;
pub(crate) const JOIN_PROBE_SECONDS_PER_ROW: f64 = 25e-9;
pub(crate) const PAIR_SECONDS: f64 = 3e-9;
pub(crate) const SORT_SECONDS_PER_ROW: f64 = 150e-9;
pub(crate) const WINDOW_SECONDS_PER_ROW: f64 = 100e-9;

/// Returns the time to encode and send `byte_count` bytes of rows, or to receive and decode them.
pub(crate) fn estimate_transfer_seconds(byte_count: f64) -> f64 {
    byte_count * (EXCHANGE_COMPRESSION_RATIO / LINK_BYTES_PER_SECOND + 1e-9)
}

pub(crate) fn estimate_row_bytes(schema: &Schema) -> f64 {
    let estimate_value_bytes = |data_type: &DataType| match data_type {
        DataType::Boolean | DataType::Null => 1,
        data_type if data_type.is_nested() => 64,
        data_type => data_type.primitive_width().unwrap_or(20),
    };
    schema.fields().iter().map(|field| estimate_value_bytes(field.data_type())).sum::<usize>().max(1) as f64
}

/// Chooses the number of tasks of a stage.
#[derive(Debug, Clone, Copy)]
pub(crate) enum WidthPolicy {
    /// Balances the time of a task against the cost of launching and connecting more of them.
    Automatic,
    /// The largest scan gets `worker_count` tasks, and other scans get tasks in proportion to their work. A consumer is
    /// compared with the most work of any fragment before it.
    Fixed { worker_count: u32, largest_scan_seconds: f64, largest_fragment_seconds: f64 },
}

impl WidthPolicy {
    /// Returns the task count for `work_seconds` of work.
    pub fn choose_task_count(self, work_seconds: f64) -> u32 {
        let (task_count, max_task_count) = match self {
            Self::Automatic if work_seconds < 2.0 * STAGE_LATENCY_SECONDS => (1.0, 1),
            // The second task brings an exchange and finishers, which two more tasks make worthwhile. Tasks take 0.2 s
            // for 1 s of work, 1 s for 100 s, and 2.6 s where the 2,000 tasks are reached.
            Self::Automatic => ((work_seconds.powf(0.75) / 0.3).floor() + 2.0, MAX_WORKER_COUNT),
            Self::Fixed { worker_count, largest_scan_seconds, .. } => {
                ((f64::from(worker_count) * work_seconds / largest_scan_seconds).round(), worker_count)
            }
        };
        (task_count as u32).clamp(1, max_task_count)
    }

    /// Returns the task count of a stage that receives `byte_count` bytes and then computes for `compute_seconds`.
    pub fn choose_consumer_count(self, byte_count: f64, compute_seconds: f64) -> u32 {
        let work_seconds = estimate_transfer_seconds(byte_count) + compute_seconds;
        match self {
            // The output of one task often needs no further exchange.
            Self::Automatic if work_seconds < 2.0 * STAGE_LATENCY_SECONDS => 1,
            Self::Automatic => {
                let memory_task_count = (byte_count / MAX_TASK_INPUT_BYTES).ceil() as u32;
                self.choose_task_count(work_seconds).max(memory_task_count.min(MAX_WORKER_COUNT))
            }
            Self::Fixed { worker_count, largest_fragment_seconds, .. } if work_seconds >= largest_fragment_seconds => {
                worker_count
            }
            Self::Fixed { worker_count, largest_fragment_seconds, .. } => {
                let proportional_count = f64::from(worker_count) * work_seconds / largest_fragment_seconds;
                (proportional_count.min(work_seconds / self.get_stage_latency_seconds()).round() as u32)
                    .clamp(1, worker_count)
            }
        }
    }

    pub fn record_fragment(&mut self, work_seconds: f64) {
        if let Self::Fixed { largest_fragment_seconds, .. } = self {
            *largest_fragment_seconds = largest_fragment_seconds.max(work_seconds);
        }
    }

    /// Returns the time that saving one stage is worth. With a fixed width, small inputs get the plans of large ones.
    pub fn get_stage_latency_seconds(self) -> f64 {
        match self {
            Self::Automatic => STAGE_LATENCY_SECONDS,
            Self::Fixed { worker_count, largest_scan_seconds, .. } => {
                STAGE_LATENCY_SECONDS.min(largest_scan_seconds / f64::from(worker_count.min(16)))
            }
        }
    }
}
