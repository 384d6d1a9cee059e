//! The progress of operators that compute after they have consumed their input.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use coldq_protocol::WorkCount;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};

use crate::BatchStream;

/// Counts the rows that all blocking operators of one attempt have buffered, and those that they have passed on. The
/// runtime divides the task if the rate of the latter predicts a late end.
#[derive(Debug, Default)]
pub struct WorkCounter {
    total_row_count: AtomicU64,
    completed_row_count: AtomicU64,
}

impl WorkCounter {
    pub fn get_count(&self) -> WorkCount {
        let [completed, total] =
            [&self.completed_row_count, &self.total_row_count].map(|count| count.load(Ordering::Relaxed) as f64);
        WorkCount { completed, total }
    }
}

/// The rows that one operator has yet to pass on. Dropping it completes them, since a reader may stop early.
#[derive(Debug)]
pub struct BufferedRows {
    counter: Arc<WorkCounter>,
    remaining_row_count: usize,
}

impl BufferedRows {
    /// Outside a worker, nothing observes the count.
    pub fn new(row_count: usize, context: &TaskContext) -> Self {
        let counter: Arc<WorkCounter> = context.session_config().get_extension().unwrap_or_default();
        counter.total_row_count.fetch_add(row_count as u64, Ordering::Relaxed);
        Self { counter, remaining_row_count: row_count }
    }

    pub fn complete_rows(&mut self, row_count: usize) {
        let row_count = row_count.min(self.remaining_row_count);
        self.remaining_row_count -= row_count;
        self.counter.completed_row_count.fetch_add(row_count as u64, Ordering::Relaxed);
    }

    /// Completes the rows of `batches` as they are read.
    pub fn count_batches(mut self, batches: BatchStream) -> BatchStream {
        batches.inspect_ok(move |batch| self.complete_rows(batch.num_rows())).boxed()
    }
}

impl Drop for BufferedRows {
    fn drop(&mut self) {
        self.complete_rows(self.remaining_row_count);
    }
}

#[cfg(test)]
mod tests {
    use datafusion::prelude::SessionConfig;

    use super::*;

    #[test]
    fn unread_rows_are_completed_when_their_operator_is_dropped() {
        let counter = Arc::new(WorkCounter::default());
        let context = TaskContext::default().with_session_config(SessionConfig::new().with_extension(counter.clone()));
        let (mut first, second) = (BufferedRows::new(10, &context), BufferedRows::new(5, &context));
        first.complete_rows(3);
        assert_eq!(counter.get_count(), WorkCount { completed: 3.0, total: 15.0 });
        drop((first, second));
        assert_eq!(counter.get_count(), WorkCount { completed: 15.0, total: 15.0 });
    }
}
