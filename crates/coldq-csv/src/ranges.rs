//! Divides files among tasks. An uncompressed file is cut by byte range, and a compressed one stays whole.
//!
//! Invariant: each record is in exactly one range. The two tasks at a cut both move it to [`find_record_start`], which
//! depends only on the file's bytes, and returns the start of a line that cannot be inside a quoted field.

use std::ops::Range;
use std::sync::Arc;

use coldq_aws::ObjectStore;
use coldq_catalog::CatalogError;
use encoding_rs::{Encoding, UTF_8};
use memchr::memchr;
use serde::{Deserialize, Serialize};

use crate::Compression;
use crate::files::CsvFile;
use crate::records::find_closing_quote;
use crate::text::{BLOCK_BYTES, MAX_RECORD_BYTES};

/// A reader refuses every longer record, wherever its blocks end.
const LOOKAHEAD_BYTES: usize = MAX_RECORD_BYTES + BLOCK_BYTES;
/// A cut is at a multiple of this, and at least this far from the end. Both of its tasks fetch the lookahead.
const MIN_RANGE_BYTES: u64 = 8 << 20;
/// The cost of a file's request, in bytes of text.
const BYTES_PER_FILE: f64 = 300e3;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FileRange {
    pub file: Arc<CsvFile>,
    /// Among all files of the table.
    pub file_index: u64,
    pub bytes: Range<u64>,
}

/// What the sample shows about the files' text.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TextStatistics {
    pub compression_ratio: f64,
    pub bytes_per_row: f64,
}

impl FileRange {
    pub fn count_bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    pub fn estimate_text_bytes(&self, statistics: TextStatistics) -> f64 {
        let is_compressed = self.file.compression != Compression::None;
        self.count_bytes() as f64 * if is_compressed { statistics.compression_ratio } else { 1.0 }
    }

    /// Returns the smallest parts into which the range can be cut.
    pub fn list_units(&self) -> impl ExactSizeIterator<Item = Self> {
        let is_divisible = self.file.compression == Compression::None;
        let unit_count = if is_divisible { (self.count_bytes() / MIN_RANGE_BYTES).max(1) as usize } else { 1 };
        let get_start = move |index| {
            if index == unit_count { self.bytes.end } else { self.bytes.start + index as u64 * MIN_RANGE_BYTES }
        };
        (0..unit_count).map(move |index| Self { bytes: get_start(index)..get_start(index + 1), ..self.clone() })
    }

    /// Returns the parts in which a task fetches the range.
    pub fn list_chunks(&self, chunk_bytes: u64) -> impl Iterator<Item = Self> {
        let starts = self.bytes.clone().step_by(chunk_bytes as usize);
        starts.map(move |start| Self { bytes: start..self.bytes.end.min(start + chunk_bytes), ..self.clone() })
    }

    pub async fn align_to_records(self, store: &dyn ObjectStore, delimiter: u8) -> Result<Self, CatalogError> {
        let find_start = |offset| find_record_start(store, &self.file, offset, delimiter);
        let (start, end) = futures::try_join!(find_start(self.bytes.start), find_start(self.bytes.end))?;
        Ok(Self { bytes: start..end, ..self })
    }
}

/// Returns `part_count` consecutive parts of `ranges` with similar costs. Some may be empty.
pub(crate) fn divide_ranges(ranges: &[FileRange], part_count: u32, statistics: TextStatistics) -> Vec<Vec<FileRange>> {
    let estimate_cost = |unit: &FileRange| BYTES_PER_FILE + unit.estimate_text_bytes(statistics);
    let units: Vec<_> = ranges.iter().flat_map(FileRange::list_units).collect();
    let mut remaining_cost: f64 = units.iter().map(estimate_cost).sum();
    let mut units = units.into_iter().peekable();
    let take_part = |remaining_part_count: u32| {
        let (mut part, mut cost) = (Vec::<FileRange>::new(), 0.0);
        let target_cost =
            if remaining_part_count == 1 { f64::INFINITY } else { remaining_cost / f64::from(remaining_part_count) };
        while let Some(unit) = units.next_if(|unit| part.is_empty() || cost + estimate_cost(unit) / 2.0 <= target_cost)
        {
            cost += estimate_cost(&unit);
            match part.last_mut() {
                Some(previous) if previous.file_index == unit.file_index => previous.bytes.end = unit.bytes.end,
                _ => part.push(unit),
            }
        }
        remaining_cost -= cost;
        part
    };
    (1..=part_count).rev().map(take_part).collect()
}

/// Returns false if the bytes after a quote start with text, apart from spaces.
fn may_end_field(bytes: &[u8], delimiter: u8) -> bool {
    let text = bytes[..bytes.len().min(64)].utf8_chunks().next().map_or("", |chunk| chunk.valid());
    text.split([char::from(delimiter), '\n', '\r']).next().unwrap_or_default().trim().is_empty()
}

/// Returns the first index up to `search_length` that follows an LF and cannot be inside a quoted field: such a field would
/// have no closing quote within `LOOKAHEAD_BYTES`, or would have text after it.
fn find_unquoted_line(bytes: &[u8], search_length: usize, delimiter: u8) -> Option<usize> {
    let mut start = 0;
    loop {
        start += memchr(b'\n', bytes.get(start..search_length.min(bytes.len()))?)? + 1;
        let lookahead = &bytes[start..bytes.len().min(start + LOOKAHEAD_BYTES)];
        match find_closing_quote(lookahead) {
            Some(index) if may_end_field(&lookahead[index + 1..], delimiter) => start += index,
            _ => return Some(start),
        }
    }
}

/// Returns the start of a record at or after `offset`, or the file's size. It is monotonic in `offset`.
async fn find_record_start(
    store: &dyn ObjectStore,
    file: &CsvFile,
    offset: u64,
    delimiter: u8,
) -> Result<u64, CatalogError> {
    if offset == 0 || offset == file.size {
        return Ok(offset);
    }
    // The first range has all of a file in UTF-16.
    if Encoding::for_bom(&file.fetch_range(store, 0..2).await?).is_some_and(|(encoding, _)| encoding != UTF_8) {
        return Ok(file.size);
    }
    let (mut start, mut search_length) = (offset, 16 << 10);
    while start < file.size {
        let bytes =
            file.fetch_range(store, start..file.size.min(start + (search_length + LOOKAHEAD_BYTES) as u64)).await?;
        if let Some(index) = find_unquoted_line(&bytes, search_length, delimiter) {
            return Ok(start + index as u64);
        }
        (start, search_length) = (start + search_length as u64, MIN_RANGE_BYTES as usize);
    }
    Ok(file.size)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn cuts_are_monotonic_and_never_inside_a_record() {
        let fields =
            ["", "1", "5\"", "\"\"", "\"a\"", "\"\n\"", "\",\n1,\"\"a\"\"\n\"", "\"\"\"\n\"\"\" ", " \"\n1,1\n\""];
        let (mut random, mut cut_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..5000 {
            let (mut text, mut record_starts) = (String::new(), Vec::new());
            for _ in 0..6 {
                text += &((0..2).map(|_| fields.choose(&mut random).unwrap()).join(",") + "\n");
                record_starts.push(text.len());
            }
            let find_cut = |offset| {
                find_unquoted_line(&text.as_bytes()[offset..], usize::MAX, b',')
                    .map_or(text.len(), |index| offset + index)
            };

            let cuts = (0..text.len()).map(find_cut).dedup().collect_vec();

            assert!(cuts.is_sorted() && cuts.iter().all(|cut| record_starts.contains(cut)), "{text:?}: {cuts:?}");
            cut_count += cuts.len() - 1;
        }
        assert!(cut_count > 1000, "cut_count={cut_count}");
    }
}
