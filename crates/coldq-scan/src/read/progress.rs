//! Counts the rows that a scan has passed, whether it decoded or skipped them. A worker predicts its task's end from it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use coldq_fragment::{PieceCursor, ScanCounters};

use crate::Split;
use crate::split::select_positions;

/// Dropping it passes all remaining rows.
pub(super) struct ScanProgress {
    counters: Arc<ScanCounters>,
    cursor: Option<Arc<PieceCursor>>,
    /// The rows ahead, as positions in dataset order. The next range is the last.
    remaining_ranges: Vec<Range<u64>>,
}

impl ScanProgress {
    /// Also returns the splits to read, which are fewer if an earlier execution of the scan was stopped.
    /// `is_read_in_order` says that rows are emitted in the order of `splits`.
    pub fn start(
        counters: Arc<ScanCounters>,
        cursor: Option<Arc<PieceCursor>>,
        splits: &[Split],
        is_read_in_order: bool,
    ) -> (Self, Vec<Split>) {
        let is_ascending = is_read_in_order
            && splits.is_sorted_by(|left, right| left.get_positions().end <= right.get_positions().start);
        let (cursor, splits) = match cursor.as_ref().and_then(|cursor| cursor.start_scan(is_ascending)) {
            Some(end_position) => (None, select_positions(splits, 0..end_position)),
            None => (cursor, splits.to_vec()),
        };
        counters.assigned_row_count.fetch_add(splits.iter().map(|split| split.row_count).sum(), Ordering::Relaxed);
        counters.assigned_bytes.fetch_add(splits.iter().map(|split| split.byte_count).sum(), Ordering::Relaxed);
        (Self { counters, cursor, remaining_ranges: splits.iter().rev().map(Split::get_positions).collect() }, splits)
    }

    /// Returns false if the scan was stopped, and the rows up to `end_position` belong to another piece.
    pub fn try_emit_rows(&self, end_position: u64) -> bool {
        self.cursor.as_ref().is_none_or(|cursor| cursor.try_advance(end_position))
    }

    pub fn is_stopped(&self) -> bool {
        self.cursor.as_ref().is_some_and(|cursor| cursor.is_stopped())
    }

    pub async fn wait_until_stopped(&self) {
        match &self.cursor {
            Some(cursor) => cursor.wait_until_stopped().await,
            None => std::future::pending().await,
        }
    }

    /// Passes all rows that the scan reads before the one at `position`.
    pub fn advance_to(&mut self, position: u64) {
        let Some(index) = self.remaining_ranges.iter().rposition(|range| range.contains(&position)) else { return };
        self.pass_ranges(index + 1);
        let start = std::mem::replace(&mut self.remaining_ranges[index].start, position);
        self.counters.passed_row_count.fetch_add(position - start, Ordering::Relaxed);
    }

    fn pass_ranges(&mut self, remaining_count: usize) {
        let row_count = self.remaining_ranges.drain(remaining_count..).map(|range| range.end - range.start).sum();
        self.counters.passed_row_count.fetch_add(row_count, Ordering::Relaxed);
    }
}

impl Drop for ScanProgress {
    fn drop(&mut self) {
        self.pass_ranges(0);
        self.cursor.iter().for_each(|cursor| cursor.finish_scan());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_rows_count_as_passed() {
        let counters = Arc::new(ScanCounters::default());
        let mut progress = ScanProgress {
            counters: counters.clone(),
            cursor: None,
            remaining_ranges: vec![0..50, 300..400, 100..200],
        };
        for (position, expected_count) in [(120, 20), (250, 20), (310, 110), (120, 110)] {
            progress.advance_to(position);
            assert_eq!(counters.passed_row_count.load(Ordering::Relaxed), expected_count);
        }
        drop(progress);
        assert_eq!(counters.passed_row_count.load(Ordering::Relaxed), 250);
    }
}
