//! The positions that files have left in a scan list by a `DELETE`, so that the other rows keep their `rowid`.
//!
//! A row's index counts the stored rows before it in the scan list, also those in bitmaps. Its position adds the gaps.

use std::collections::HashMap;

use crate::DataFile;

/// Pairs of a row index, and the total length of the gaps before that row and the later ones. Both ascend.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PositionGaps(pub(crate) Vec<(u64, u64)>);

impl PositionGaps {
    pub fn compute_position(&self, row_index: u64) -> u64 {
        let gap_count = self.0.partition_point(|&(start_index, _)| start_index <= row_index);
        row_index + self.0[..gap_count].last().map_or(0, |&(_, total_length)| total_length)
    }

    /// Returns the gaps with which `remaining_files`, which are some of `files` in their order, keep their positions.
    /// Rows that are appended later get positions that no row has had.
    pub(crate) fn remove_files<'a>(
        &self,
        files: impl Iterator<Item = &'a DataFile>,
        remaining_files: impl Iterator<Item = &'a DataFile>,
    ) -> Self {
        let (mut positions, mut old_row_count) = (HashMap::new(), 0);
        for file in files {
            positions.insert(&file.key, self.compute_position(old_row_count));
            old_row_count += file.row_count;
        }
        let starts = remaining_files.map(|file| (positions[&file.key], file.row_count));
        let (mut gaps, mut row_index) = (Self::default(), 0);
        for (position, row_count) in starts.chain([(self.compute_position(old_row_count), 0)]) {
            if position > gaps.compute_position(row_index) {
                gaps.0.pop_if(|(start_index, _)| *start_index == row_index);
                gaps.0.push((row_index, position - row_index));
            }
            row_index += row_count;
        }
        gaps
    }

    /// Returns the gaps of `next_files`, which replace `files`. The rows from the first changed file on get new positions.
    pub(crate) fn keep_unchanged_prefix<'a>(
        &self,
        files: impl Iterator<Item = &'a DataFile>,
        mut next_files: impl Iterator<Item = &'a DataFile>,
    ) -> Self {
        let mut row_index = 0;
        for file in files {
            if next_files.next().is_none_or(|next| next.key != file.key || next.row_count != file.row_count) {
                return Self(self.0.iter().copied().take_while(|&(start_index, _)| start_index < row_index).collect());
            }
            row_index += file.row_count;
        }
        self.clone()
    }
}
