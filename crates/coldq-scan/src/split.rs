//! The unit of scan work, and its division among tasks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::StorageClass;
use coldq_protocol::Piece;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::definition::ConjunctSet;
use crate::read::get_prefix;
use crate::time_buckets::SecondRange;
use crate::top_rows::EncodedKey;

/// A cut inside a split costs a page index request or a second fetch of its column chunks. So a task's boundary moves
/// to the split's edge if that changes the task's size by at most this fraction.
const BOUNDARY_TOLERANCE: f64 = 0.1;
/// With more tasks than this on one prefix, the requests for a cut take longer than the imbalance that it removes.
const MAX_CUTTING_TASKS_PER_PREFIX: usize = 500;
/// What one row adds to a split's cost, apart from its bytes. It keeps splits without bytes balanced.
const ROW_COST_BYTES: f64 = 1.0;

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanFile {
    pub key: String,
    pub(crate) etag: String,
    pub(crate) size: u64,
    pub(crate) footer_length: u64,
    pub(crate) row_count: u64,
    pub(crate) row_group_count: u32,
    pub(crate) layout_index: u32,
    pub(crate) storage_class: StorageClass,
    /// The position of the file's first row in dataset order.
    pub first_position: u64,
    /// See [`coldq_catalog::DataFile`] for these two.
    pub(crate) partition_path: Option<String>,
    pub(crate) deleted_rows: Option<Bytes>,
}

impl ScanFile {
    pub(crate) fn get_partition_path(&self) -> &str {
        self.partition_path.as_ref().unwrap_or(&self.key)
    }
}

/// Where a row group's column chunks are, so that a worker need not read the footer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowGroupLocation {
    /// Row numbers in the file.
    pub rows: Range<u64>,
    /// For each column of the scan, a postcard `Vec<ChunkLocation>`.
    pub chunks: Vec<Bytes>,
    pub seconds: Option<SecondRange>,
}

/// Consecutive rows of one file: a row group, a whole file, or a part of either.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Split {
    pub file: Arc<ScanFile>,
    /// The number in the file of the first row.
    pub first_row: u64,
    /// Before the filter.
    pub row_count: u64,
    /// The compressed bytes to fetch, before page pruning.
    pub byte_count: u64,
    /// The row of [`crate::TableScanExec::get_bounds`] that describes the split.
    pub bounds_index: usize,
    /// `None` if the worker finds the row groups in the footer.
    pub(crate) row_group: Option<Arc<RowGroupLocation>>,
    /// The conjuncts that statistics prove true for every row.
    pub(crate) satisfied: ConjunctSet,
    /// No row precedes this in the order of the scan's top rows.
    pub(crate) best_key: EncodedKey,
}

impl Split {
    pub fn get_rows(&self) -> Range<u64> {
        self.first_row..self.first_row + self.row_count
    }

    pub(crate) fn get_positions(&self) -> Range<u64> {
        let start = self.file.first_position + self.first_row;
        start..start + self.row_count
    }

    /// `rows` counts from the split's first row.
    pub fn slice_rows(&self, rows: Range<u64>) -> Self {
        let row_count = rows.end - rows.start;
        let byte_count = (self.byte_count as f64 * row_count as f64 / self.row_count as f64) as u64;
        Self { first_row: self.first_row + rows.start, row_count, byte_count, ..self.clone() }
    }

    pub fn estimate_row_group_count(&self) -> u64 {
        let file_fraction = self.row_count as f64 / self.file.row_count.max(1) as f64;
        if self.row_group.is_some() { 1 } else { (file_fraction * f64::from(self.file.row_group_count)).ceil() as u64 }
    }

    fn compute_cost(&self) -> f64 {
        self.byte_count as f64 + self.row_count as f64 * ROW_COST_BYTES
    }
}

/// Returns the parts of `splits` that lie within `positions` in dataset order.
pub(crate) fn select_positions(splits: &[Split], positions: Range<u64>) -> Vec<Split> {
    let select_rows = |split: &Split| {
        let [start, end] = [positions.start, positions.end]
            .map(|position| position.saturating_sub(split.get_positions().start).min(split.row_count));
        (start < end).then(|| split.slice_rows(start..end))
    };
    splits.iter().filter_map(select_rows).collect()
}

/// Returns the part of a task's `splits` that `piece` reads.
pub(crate) fn select_piece(splits: Vec<Split>, piece: Piece) -> Vec<Split> {
    piece.list_row_cuts().fold(splits, |splits, (first_position, cut)| {
        let splits = select_positions(&splits, first_position..u64::MAX);
        divide_splits(&splits, cut.count as usize).swap_remove(cut.index as usize)
    })
}

/// Divides `splits` into `part_count` consecutive parts of nearly equal cost. Every row is in exactly one part, and
/// the result depends only on the arguments, so the pieces of a task agree on it.
pub fn divide_splits(splits: &[Split], part_count: usize) -> Vec<Vec<Split>> {
    let part_cost = splits.iter().map(Split::compute_cost).sum::<f64>() / part_count as f64;
    let is_rate_limited =
        part_count > MAX_CUTTING_TASKS_PER_PREFIX * splits.iter().map(|split| get_prefix(&split.file)).dedup().count();
    let mut parts = vec![Vec::new(); part_count];
    let (mut part_index, mut split_start) = (0, 0.0);
    for split in splits {
        let cost = split.compute_cost();
        let tolerance = if is_rate_limited && cost <= part_cost { cost / 2.0 } else { part_cost * BOUNDARY_TOLERANCE };
        let mut first_row = 0;
        while first_row < split.row_count {
            let boundary = (part_index + 1) as f64 * part_cost - split_start;
            let end_row = if part_index + 1 == part_count || boundary >= cost - tolerance.min(cost / 2.0) {
                split.row_count
            } else if boundary <= tolerance {
                first_row
            } else {
                ((boundary / cost * split.row_count as f64) as u64).clamp(first_row, split.row_count)
            };
            if end_row > first_row {
                parts[part_index].push(split.slice_rows(first_row..end_row));
            }
            part_index += usize::from(end_row < split.row_count);
            first_row = end_row;
        }
        split_start += cost;
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_splits(row_counts: &[u64]) -> Vec<Split> {
        let file = Arc::new(ScanFile::default());
        let create_split = |(index, &row_count): (usize, &u64)| Split {
            file: Arc::clone(&file),
            first_row: row_counts[..index].iter().sum(),
            row_count,
            byte_count: row_count * 10,
            bounds_index: index,
            row_group: None,
            satisfied: ConjunctSet::default(),
            best_key: None,
        };
        row_counts.iter().enumerate().map(create_split).collect()
    }

    #[test]
    fn parts_cover_every_row_once_in_order_and_are_balanced() {
        for row_counts in [&[][..], &[3], &[1000], &[1000; 10], &[1, 5000, 2, 700, 1], &[50; 200]] {
            let total: u64 = row_counts.iter().sum();
            for part_count in [1, 2, 7, 64] {
                let parts = divide_splits(&create_splits(row_counts), part_count);
                assert_eq!(parts.len(), part_count);
                assert!(parts.iter().flatten().flat_map(Split::get_rows).eq(0..total), "{row_counts:?} {part_count}");
                let largest = parts.iter().map(|part| part.iter().map(|split| split.row_count).sum::<u64>()).max();
                assert!(largest.unwrap() as f64 <= total as f64 / part_count as f64 * 1.2 + 1.0, "{row_counts:?}");
            }
        }
    }

    #[test]
    fn splits_are_not_cut_if_many_tasks_share_a_prefix() {
        let parts = divide_splits(&create_splits(&[100; 1450]), 1000);
        assert_eq!(parts.iter().flatten().count(), 1450);
        assert!(parts.iter().all(|part| (1..=2).contains(&part.len())));
    }

    #[test]
    fn small_splits_are_not_cut() {
        assert_eq!(divide_splits(&create_splits(&[100; 100]), 7).iter().flatten().count(), 100);
    }
}
