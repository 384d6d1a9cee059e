//! The boundary between the commit protocol, which decides what runs, and the executor, which computes rows.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::{Piece, ProgramKind};

#[derive(Debug, Clone)]
pub struct TaskRequest {
    pub task_index: u32,
    pub piece: Piece,
    pub program_kind: ProgramKind,
    pub program: Bytes,
    /// Empty if the stage has no task parameters.
    pub parameters: Bytes,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TaskMetrics {
    pub bytes_scanned: u64,
    pub rows_scanned: u64,
}

#[derive(Debug, Clone, thiserror::Error)]
pub enum TaskError {
    /// Another attempt may succeed.
    #[error("{0}")]
    Transient(String),
    /// Every attempt would fail in the same way, so the query fails.
    #[error("{0}")]
    Deterministic(String),
    /// An operator was refused memory or temporary disk, which all attempts of a worker share.
    #[error("Resources exhausted: {0}")]
    ResourcesExhausted(String),
}

/// The progress of one kind of work, in a unit of its own.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct WorkCount {
    pub completed: f64,
    pub total: f64,
}

/// A running attempt, as another thread sees it.
pub trait TaskProgress: Send + Sync {
    /// Returns the finished fraction of the scans, or 0 if there is none.
    fn compute_scan_fraction(&self) -> f64;

    /// Counts the rows that blocking operators have passed on, of those that they have buffered.
    fn count_buffered_rows(&self) -> WorkCount {
        WorkCount::default()
    }

    /// Further pieces along [`crate::Axis::Rows`] would be empty.
    fn get_max_piece_count(&self) -> u32;

    /// Returns the partitions of a uniform sample of the rows that were read from partitioned inputs.
    fn list_sampled_partitions(&self) -> Vec<u32>;

    fn can_stop_scan(&self) -> bool;

    /// Makes the attempt finish with the rows that it has scanned so far. Returns the first position of the
    /// others, or `None` if the attempt continues to its end.
    fn stop_scan(&self) -> Option<u64>;
}

/// An attempt's view of the exchange.
#[async_trait]
pub trait TaskIo: Send + Sync {
    /// Streams this task's committed rows of `Stage::inputs[input_index]`, in no particular order.
    /// An input may be read any number of times, or dropped before its end.
    fn read_input(&self, input_index: u32) -> BoxStream<'static, Result<RecordBatch, TaskError>>;

    fn count_partitions(&self, output_index: u32) -> u32;

    /// Appends rows to an output. `partitions` has one entry for each row; `None` sends all rows to partition 0.
    async fn write_output(
        &self,
        output_index: u32,
        batch: RecordBatch,
        partitions: Option<&[u32]>,
    ) -> Result<(), TaskError>;

    /// Lets the runtime predict the attempt's end, and split it if that would end sooner.
    fn set_progress_meter(&self, _meter: Arc<dyn TaskProgress>) {}

    /// Encodes the remaining rows of all outputs on the calling thread. No row may be written afterwards. If the
    /// executor does not call it, the thread that does the I/O encodes them.
    fn close_outputs(&self) -> Result<(), TaskError> {
        Ok(())
    }
}

#[async_trait]
pub trait TaskExecutor: Send + Sync {
    /// Computes one attempt's outputs. The future is CPU-bound, and dropping it cancels the attempt.
    async fn execute_task(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError>;

    /// Returns how long any attempt has been ready to compute. If that exceeds the CPU time and the waits for a core,
    /// the platform runs this worker slowly.
    fn get_active_time(&self) -> Duration {
        Duration::ZERO
    }

    /// True once the attempts have exhausted the memory of the process. Every later attempt fails in the same way.
    fn is_halted(&self) -> bool {
        false
    }
}
