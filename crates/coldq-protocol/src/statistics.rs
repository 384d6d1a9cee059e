//! What a query used, and where its time went.

use coldq_aws::RequestCounts;
use serde::{Deserialize, Serialize};

/// AWS list prices, for a 1,769 MB x86 function and S3 Standard.
const DOLLARS_PER_WORKER_SECOND: f64 = 0.000_016_666_7 * 1769.0 / 1024.0;
const DOLLARS_PER_INVOCATION: f64 = 0.20e-6;
const DOLLARS_PER_READ_REQUEST: f64 = 0.40e-6;
const DOLLARS_PER_WRITE_REQUEST: f64 = 5.0e-6;

/// Billed resources. The planner's estimates use the same type, and so the same prices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub worker_seconds: f64,
    pub cpu_seconds: f64,
    pub invocation_count: u64,
    /// GET and HEAD.
    pub read_request_count: u64,
    /// PUT and LIST.
    pub write_request_count: u64,
    pub throttled_request_count: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// The fees of storage classes other than S3 Standard.
    #[serde(default)]
    pub retrieval_dollars: f64,
}

impl From<RequestCounts> for Usage {
    fn from(counts: RequestCounts) -> Self {
        Self {
            read_request_count: counts.get_count,
            write_request_count: counts.put_count + counts.list_count,
            throttled_request_count: counts.throttled_count,
            bytes_read: counts.bytes_read,
            bytes_written: counts.bytes_written,
            retrieval_dollars: counts.retrieval_dollars,
            ..Self::default()
        }
    }
}

impl Usage {
    pub fn compute_cost_dollars(&self) -> f64 {
        self.worker_seconds * DOLLARS_PER_WORKER_SECOND
            + self.invocation_count as f64 * DOLLARS_PER_INVOCATION
            + self.read_request_count as f64 * DOLLARS_PER_READ_REQUEST
            + self.write_request_count as f64 * DOLLARS_PER_WRITE_REQUEST
            + self.retrieval_dollars
    }

    /// Returns `self + factor * other`.
    pub fn add_scaled(&self, other: &Self, factor: f64) -> Self {
        Self::sum_scaled(&[(*self, 1.0), (*other, factor)])
    }

    /// Returns the sum of each usage times its factor, with counts rounded last and no field below zero.
    pub fn sum_scaled(terms: &[(Self, f64)]) -> Self {
        let sum_field = |get_field: &dyn Fn(&Self) -> f64| {
            terms.iter().map(|(usage, factor)| get_field(usage) * factor).sum::<f64>().max(0.0)
        };
        let sum_counts = |get_count: fn(&Self) -> u64| sum_field(&|usage| get_count(usage) as f64).round() as u64;
        Self {
            worker_seconds: sum_field(&|usage| usage.worker_seconds),
            cpu_seconds: sum_field(&|usage| usage.cpu_seconds),
            invocation_count: sum_counts(|usage| usage.invocation_count),
            read_request_count: sum_counts(|usage| usage.read_request_count),
            write_request_count: sum_counts(|usage| usage.write_request_count),
            throttled_request_count: sum_counts(|usage| usage.throttled_request_count),
            bytes_read: sum_counts(|usage| usage.bytes_read),
            bytes_written: sum_counts(|usage| usage.bytes_written),
            retrieval_dollars: sum_field(&|usage| usage.retrieval_dollars),
        }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct QueryStatistics {
    /// The workers of the widest phase, without backups. `usage` counts all invocations.
    pub worker_count: u32,
    /// Committed attempts that a worker other than the planned one ran.
    pub backup_count: u32,
    pub bytes_scanned: u64,
    pub bytes_exchanged: u64,
    pub cost_dollars: f64,
    /// Measured by committed attempts, plus an estimate for the workers that had not reported when the query ended.
    pub usage: Usage,
    pub stages: Vec<StageStatistics>,
    /// Committed attempts. Empty unless a timeline was requested.
    pub attempts: Vec<AttemptRecord>,
}

/// Sums over a stage's committed attempts. Times count from the start of the query.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StageStatistics {
    pub label: String,
    pub task_count: u32,
    /// Less than `task_count` if consumers stopped reading early.
    pub reported_task_count: u32,
    pub backup_count: u32,
    pub bytes_scanned: u64,
    pub rows_scanned: u64,
    pub output_row_count: u64,
    pub output_byte_count: u64,
    pub max_task_output_row_count: u64,
    /// Time that attempts ran, without the time that they waited for producers.
    pub total_task_ms: u64,
    pub max_task_ms: u32,
    pub total_wait_ms: u64,
    pub first_start_ms: u32,
    pub last_finish_ms: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptKind {
    /// Run by the worker that the task was assigned to.
    Planned,
    /// Run by a worker that was launched to replace a lost or slow one.
    Backup,
    /// One piece of a lagging task that its worker has split.
    Piece,
    /// Run by a worker that was waiting for the task's output.
    Stolen,
    /// Still running when the query failed.
    Unfinished,
}

/// One bar of a timeline. Times are in ms from the start of the query, on the worker's clock.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub stage_index: u32,
    pub task_index: u32,
    pub worker_index: u32,
    pub kind: AttemptKind,
    pub worker_start_ms: u32,
    pub start_ms: u32,
    /// When the last producer's commit was seen. Equal to `start_ms` for a task without inputs.
    pub inputs_committed_ms: u32,
    /// When the executor returned. Encoding and the commit follow.
    pub computed_ms: u32,
    /// When the commit was sent.
    pub finish_ms: u32,
    /// Time during which the executor waited for a producer to commit.
    pub wait_ms: u32,
    pub cpu_ms: u32,
    /// Time for which the worker's threads were ready to run, but had no core.
    #[serde(default)]
    pub run_queue_ms: u32,
    pub bytes_read: u64,
    pub output_row_count: u64,
    pub output_byte_count: u64,
}
