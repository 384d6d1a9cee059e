//! The progress of operators that compute after they have consumed their input.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use coldq_protocol::WorkCount;
use datafusion::execution::TaskContext;

/// Counts the rows that all blocking operators of one attempt have buffered, and those that they have passed on. The
/// runtime divides the task if the rate of the latter predicts a late end.
#[derive(Debug, Default)]
pub struct WorkCounter {
    total_row_count: AtomicU64,
    completed_row_count: AtomicU64,
}

impl WorkCounter {
    /// Returns the attempt's counter, or an unobserved one outside a worker.
    pub fn find(context: &TaskContext) -> Arc<Self> {
        context.session_config().get_extension().unwrap_or_default()
    }

    pub fn add_total(&self, row_count: usize) {
        self.total_row_count.fetch_add(row_count as u64, Ordering::Relaxed);
    }

    pub fn add_completed(&self, row_count: usize) {
        self.completed_row_count.fetch_add(row_count as u64, Ordering::Relaxed);
    }

    pub fn get_count(&self) -> WorkCount {
        let [completed, total] =
            [&self.completed_row_count, &self.total_row_count].map(|count| count.load(Ordering::Relaxed) as f64);
        WorkCount { completed, total }
    }
}
