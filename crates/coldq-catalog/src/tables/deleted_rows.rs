//! Converts the result of a `DELETE`'s query to a change of each file.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use roaring::{MultiOps, RoaringTreemap};

use crate::{CatalogError, DataFile, PositionGaps, Result};

/// A query downloads a table's bitmaps with the manifests, and uploads them with its plan: about 3 s for this many bytes.
pub const MAX_BITMAP_BYTES: usize = 64 << 20;

/// Some rows of a list of files.
#[derive(Debug, Default)]
pub struct SelectedRows {
    /// All rows of these files are selected.
    pub file_keys: HashSet<String>,
    /// The positions of the other rows.
    pub(crate) bitmaps: Vec<RoaringTreemap>,
    byte_count: usize,
}

/// What a `DELETE` does to one file.
#[derive(Debug, Clone)]
pub(crate) struct FileDeletion {
    /// The newly deleted rows: at least one.
    pub row_count: u64,
    /// The next [`DataFile::deleted_rows`], or `None` if no row remains.
    pub bitmap: Option<Bytes>,
}

/// By key.
pub(crate) type FileDeletions = HashMap<String, FileDeletion>;

fn decode_bitmap(bytes: &[u8]) -> Result<RoaringTreemap> {
    RoaringTreemap::deserialize_from(bytes)
        .map_err(|error| CatalogError::CorruptRecord(format!("a bitmap of deleted rows is invalid: {error}")))
}

fn encode_bitmap(mut rows: RoaringTreemap) -> Bytes {
    let mut bytes = Vec::new();
    rows.optimize();
    rows.serialize_into(&mut bytes).expect("writing to memory cannot fail");
    bytes.into()
}

/// Subtracts `start` from each of `positions`. The time depends on the number of runs, and so on the encoded size.
fn subtract_start(positions: &RoaringTreemap, start: u64) -> RoaringTreemap {
    let mut row_numbers = RoaringTreemap::new();
    for (high_bits, bitmap) in positions.bitmaps() {
        let (mut runs, shift) =
            (bitmap.iter(), |low_bits: u32| (u64::from(high_bits) << 32) + u64::from(low_bits) - start);
        while let Some(run) = runs.next_range() {
            match (shift(*run.start()), shift(*run.end())) {
                (first, last) if first == last => _ = row_numbers.insert(first),
                (first, last) => _ = row_numbers.insert_range(first..=last),
            }
        }
    }
    row_numbers
}

pub(crate) fn check_bitmap_size(byte_count: usize) -> Result<()> {
    if byte_count > MAX_BITMAP_BYTES { Err(CatalogError::BitmapsTooLarge(MAX_BITMAP_BYTES)) } else { Ok(()) }
}

impl DataFile {
    pub(crate) fn decode_deleted_rows(&self) -> Result<RoaringTreemap> {
        Ok(self.deleted_rows.as_deref().map(decode_bitmap).transpose()?.unwrap_or_default())
    }

    pub(crate) fn encode_all_rows(&self) -> Bytes {
        let mut rows = RoaringTreemap::new();
        rows.insert_range(0..self.row_count);
        encode_bitmap(rows)
    }

    /// A written file can be a base file although all its rows are deleted.
    pub fn has_remaining_rows(&self) -> bool {
        !self.decode_deleted_rows().is_ok_and(|rows| rows.len() == self.row_count)
    }
}

impl SelectedRows {
    /// `bytes` is a portable 64-bit Roaring bitmap of positions.
    pub fn add_bitmap(&mut self, bytes: &[u8]) -> Result<()> {
        self.byte_count += bytes.len();
        check_bitmap_size(self.byte_count)?;
        self.bitmaps.push(decode_bitmap(bytes)?);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.file_keys.is_empty() && self.bitmaps.iter().all(RoaringTreemap::is_empty)
    }

    /// `files` is the list that the query has read, and `gaps` are those of its record.
    pub(crate) fn divide_among_files<'a>(
        self,
        files: impl Iterator<Item = &'a DataFile>,
        gaps: &PositionGaps,
    ) -> Result<FileDeletions> {
        let (positions, mut deletions, mut row_index) = (self.bitmaps.union(), FileDeletions::new(), 0);
        let extent = positions.min().unwrap_or(0)..positions.max().map_or(0, |position| position + 1);
        for file in files {
            let (start, mut selected) = (gaps.compute_position(row_index), RoaringTreemap::new());
            let end = start + file.row_count;
            row_index += file.row_count;
            if start < extent.end && extent.start < end {
                selected.insert_range(start..end);
                selected &= &positions;
            }
            let is_whole = self.file_keys.contains(&file.key);
            if is_whole || !selected.is_empty() {
                let earlier_rows = file.decode_deleted_rows()?;
                let visible_count = file.row_count - earlier_rows.len();
                let row_count = if is_whole { visible_count } else { selected.len() };
                let bitmap =
                    (row_count < visible_count).then(|| encode_bitmap(earlier_rows | subtract_start(&selected, start)));
                deletions.insert(file.key.clone(), FileDeletion { row_count, bitmap });
            }
        }
        Ok(deletions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One step for each row would take over an hour.
    #[test]
    fn deleting_a_long_run_takes_no_time_for_each_row() {
        const ROW_COUNT: u64 = 100_000_000_000;
        let create_file = |key: &str, row_count| DataFile { key: key.into(), row_count, ..DataFile::default() };
        let (files, mut positions) = ([create_file("a", 7), create_file("b", ROW_COUNT)], RoaringTreemap::new());
        positions.insert_range(8..7 + ROW_COUNT);
        let rows = SelectedRows { bitmaps: vec![positions], ..SelectedRows::default() };

        let deletions = rows.divide_among_files(files.iter(), &PositionGaps::default()).unwrap();

        let row_numbers = decode_bitmap(deletions["b"].bitmap.as_ref().unwrap()).unwrap();
        assert_eq!((row_numbers.min(), row_numbers.max()), (Some(1), Some(ROW_COUNT - 1)));
        assert_eq!((row_numbers.len(), deletions.len()), (ROW_COUNT - 1, 1));
    }
}
