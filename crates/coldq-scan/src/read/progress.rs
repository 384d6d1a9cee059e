//! Counts the rows that a scan has passed, whether it decoded or skipped them. Supervisors predict a task's end from it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use coldq_fragment::ScanCounters;

use crate::Split;

/// Dropping it passes all remaining rows.
pub(super) struct ScanProgress {
    counters: Arc<ScanCounters>,
    /// The rows ahead, as positions in dataset order. The next range is the last.
    remaining_ranges: Vec<Range<u64>>,
}

impl ScanProgress {
    pub fn new(counters: Arc<ScanCounters>, splits: &[Split]) -> Self {
        counters.assigned_row_count.fetch_add(splits.iter().map(|split| split.row_count).sum(), Ordering::Relaxed);
        counters.assigned_bytes.fetch_add(splits.iter().map(|split| split.byte_count).sum(), Ordering::Relaxed);
        let get_positions = |split: &Split| {
            let start = split.file.first_position + split.first_row;
            start..start + split.row_count
        };
        Self { counters, remaining_ranges: splits.iter().rev().map(get_positions).collect() }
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_rows_count_as_passed() {
        let counters = Arc::new(ScanCounters::default());
        let mut progress =
            ScanProgress { counters: counters.clone(), remaining_ranges: vec![0..50, 300..400, 100..200] };
        for (position, expected_count) in [(120, 20), (250, 20), (310, 110), (120, 110)] {
            progress.advance_to(position);
            assert_eq!(counters.passed_row_count.load(Ordering::Relaxed), expected_count);
        }
        drop(progress);
        assert_eq!(counters.passed_row_count.load(Ordering::Relaxed), 250);
    }
}
