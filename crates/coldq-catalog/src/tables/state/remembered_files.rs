//! Remembers the listed files that were retired or lost rows, so that their rows do not return unnoticed under any name.

use std::collections::{HashMap, HashSet};

use arrow::array::Array;
use arrow::util::display::array_value_to_string;
use bytes::Bytes;
use itertools::Itertools;

use super::day_columns::{DayColumns, is_date_or_timestamp};
use super::overlap::{ColumnRange, find_range};
use super::{FileStatistics, TableState, index_by_key, iterate_keys};
use crate::{DataFile, FileLayout, IndexedFile, Result, TableColumn, TableOrder};

/// Files of one part or partition that one command retired or deleted rows of, or files that it retired by name. A table
/// has these groups in the order of those commands.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RememberedFiles {
    #[prost(message, repeated, tag = "1")]
    pub files: Vec<RememberedFile>,
    /// They hold the values of all `files`. The directories in each key narrow them.
    #[prost(message, repeated, tag = "2")]
    pub ranges: Vec<ColumnRange>,
    /// True if the table never had the rows of `files`, so that new files are compared only with their keys and ETags.
    #[prost(bool, tag = "3")]
    pub is_ignored: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RememberedFile {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub etag: String,
    /// If true, a refresh skips the file.
    #[prost(bool, tag = "3")]
    pub is_retired: bool,
    /// The bitmap of a base file that has disappeared, until it returns or a file of its day is accepted.
    #[prost(bytes = "bytes", optional, tag = "4")]
    pub deleted_rows: Option<Bytes>,
}

/// A key and an ETag.
pub(super) type FileVersion<'a> = (&'a str, &'a str);

impl RememberedFile {
    pub fn new(key: &str, etag: &str, is_retired: bool) -> Self {
        Self { key: key.to_owned(), etag: etag.to_owned(), is_retired, deleted_rows: None }
    }

    pub(super) fn get_version(&self) -> FileVersion<'_> {
        (&self.key, &self.etag)
    }
}

impl DataFile {
    pub(super) fn get_version(&self) -> FileVersion<'_> {
        (&self.key, &self.etag)
    }
}

/// Returns the value that the directories of `key` give each partition column, unless it is NULL or of another type.
pub(super) fn list_directory_values(columns: &[TableColumn], key: &str) -> Vec<Option<String>> {
    let format_value = |column: &TableColumn| {
        array_value_to_string(&column.parse_constant(key).ok().filter(|value| value.is_valid(0))?, 0).ok()
    };
    columns.iter().filter(|column| column.is_partition).map(format_value).collect()
}

/// Why a refresh skips a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Retirement {
    /// Promoted files have all its rows.
    Promoted,
    /// A `DELETE` has removed its rows, or some rows of its promoted part.
    Deleted,
    /// `--retire` named it. The table may have its rows from another file.
    Ignored,
}

impl TableState {
    pub(super) fn iterate_remembered_files(&self) -> impl Iterator<Item = &RememberedFile> + Clone {
        self.remembered_files.iter().flat_map(|group| &group.files)
    }

    /// Ends the retirement of each file after which its key has had another base file or retired file. If its bytes
    /// return, they are a new delivery.
    pub(super) fn end_superseded_retirements(&mut self) {
        let mut later_keys: HashSet<&str> = self.base_files.iter().map(|indexed| indexed.file.key.as_str()).collect();
        for group in self.remembered_files.iter_mut().rev() {
            group.files.iter_mut().for_each(|file| file.is_retired &= !later_keys.contains(file.key.as_str()));
            later_keys.extend(group.files.iter().filter(|file| file.is_retired).map(|file| file.key.as_str()));
        }
    }

    /// Returns the sources of the promoted parts that provably have lost no row. With `ignores_bitmaps`, a row counts as
    /// long as a promoted file stores it.
    fn list_intact_sources(&self, ignores_bitmaps: bool) -> HashSet<FileVersion<'_>> {
        let (base_files, mut versions) = (index_by_key(&self.base_files), HashSet::new());
        for part in self.promoted_parts.iter().filter(|part| !part.file_keys.is_empty()) {
            let count_rows = |key: &String| {
                let IndexedFile { file, .. } = base_files.get(key.as_str())?;
                (ignores_bitmaps || file.deleted_rows.is_none()).then_some(file.row_count)
            };
            // A part describes only some of its inserted sources.
            let sources = part.sources.iter().map(|indexed| &indexed.file);
            let source_row_count: Option<u64> =
                sources.clone().map(|file| (!file.is_written()).then_some(file.row_count)).sum();
            if source_row_count.is_some()
                && part.file_keys.iter().map(count_rows).sum::<Option<u64>>() == source_row_count
            {
                versions.extend(sources.map(DataFile::get_version));
            }
        }
        versions
    }

    /// Returns the index of each group that has no range of a candidate of `days`, with that column.
    fn list_incomplete_ranges<'a>(&self, days: &DayColumns<'a>) -> Vec<(usize, &'a TableColumn)> {
        let mut incomplete_ranges = Vec::new();
        for (index, group) in self.remembered_files.iter().enumerate().filter(|(_, group)| !group.is_ignored) {
            let columns = days.candidates.iter().filter(|column| !column.is_partition);
            let columns = columns.filter(|column| find_range(&group.ranges, column).is_none());
            incomplete_ranges.extend(columns.map(|&column| (index, column)));
        }
        incomplete_ranges
    }

    /// Runs [`Self::complete_remembered_ranges`], and returns the ranges that only the remembered files' footers may have.
    pub(crate) fn list_unknown_ranges(
        &mut self,
        order: &TableOrder,
        day_column: Option<&str>,
        statistics: &FileStatistics,
    ) -> Result<Vec<(usize, TableColumn)>> {
        let columns = self.columns.clone();
        let days = DayColumns::new(self, &columns, order, day_column);
        self.complete_remembered_ranges(&days, statistics)?;
        // The range of a date or a timestamp was always remembered, if the footers had it.
        let ranges = self.list_incomplete_ranges(&days).into_iter();
        let ranges = ranges.filter(|(_, column)| !is_date_or_timestamp(&column.data_type));
        Ok(ranges.map(|(index, column)| (index, column.clone())).collect())
    }

    /// An unknown range overlaps each new file. So this adds the candidates' ranges that were not remembered, if the files
    /// lack the column or the scan list, which `statistics` describes, still has all their values.
    pub(super) fn complete_remembered_ranges(
        &mut self,
        days: &DayColumns<'_>,
        statistics: &FileStatistics,
    ) -> Result<()> {
        let incomplete_ranges = self.list_incomplete_ranges(days);
        if incomplete_ranges.is_empty() {
            return Ok(());
        }
        let (base_files, part_indices) = (index_by_key(&self.base_files), self.index_parts_by_source());
        // A part lacks the deleted rows of its sources.
        let list_scanned_keys = |key: &String| match (base_files.get(key.as_str())?, part_indices.get(key.as_str())) {
            (indexed, None) => Some(vec![indexed.file.key.as_str()]),
            (indexed, Some(&index)) => {
                indexed.file.deleted_rows.is_none().then(|| iterate_keys(&self.parts[index].files).collect_vec())
            }
        };
        let (intact_sources, mut layouts, mut base_keys) =
            (self.list_intact_sources(true), HashMap::new(), HashMap::new());
        for IndexedFile { file, layout, .. } in &self.base_files {
            layouts.insert(file.get_version(), layout);
            base_keys.insert(file.get_version(), std::slice::from_ref(&file.key));
        }
        for part in &self.promoted_parts {
            for IndexedFile { file, layout, .. } in &part.sources {
                layouts.insert(file.get_version(), layout);
                if intact_sources.contains(&file.get_version()) && !part.file_keys.is_empty() {
                    base_keys.insert(file.get_version(), &part.file_keys[..]);
                }
            }
        }
        let decoded_layouts: HashMap<_, _> =
            layouts.values().unique().filter_map(|&layout| Some((layout, FileLayout::decode(layout).ok()?))).collect();
        let mut new_ranges = Vec::new();
        for (index, column) in incomplete_ranges {
            let versions = self.remembered_files[index].files.iter().map(RememberedFile::get_version);
            let lacks_column = |version| {
                let layout = layouts.get(&version).and_then(|layout| decoded_layouts.get(layout));
                layout.is_some_and(|layout| {
                    let stored = layout.find_column(&column.name).map(|index| &layout.columns[index]);
                    stored.is_none_or(|stored| stored.stored_type.is_null())
                })
            };
            let key_lists: Option<Vec<_>> = versions.clone().map(|version| base_keys.get(&version)).collect();
            let keys = key_lists.into_iter().flatten().unique().copied().flatten();
            let keys = keys.map(list_scanned_keys).collect::<Option<Vec<_>>>().unwrap_or_default().concat();
            if versions.clone().all(lacks_column) {
                new_ranges.push((index, ColumnRange::create_empty(column)?));
            } else if !keys.is_empty() && keys.iter().all(|&key| statistics.indices.contains_key(key)) {
                let ranges = statistics.compute_column_ranges(keys.into_iter(), |other| other.name == column.name)?;
                new_ranges.extend(ranges.into_iter().map(|range| (index, range)));
            }
        }
        for (index, range) in new_ranges {
            self.remembered_files[index].ranges.push(range);
        }
        Ok(())
    }

    /// `has_deletions` is true if a `DELETE` has ever changed the table.
    pub(super) fn classify_retired_files(&self, has_deletions: bool) -> HashMap<FileVersion<'_>, Retirement> {
        let intact_sources = has_deletions.then(|| self.list_intact_sources(false));
        let mut retirements = HashMap::new();
        for group in &self.remembered_files {
            for version in group.files.iter().filter(|file| file.is_retired).map(RememberedFile::get_version) {
                let retirement = match &intact_sources {
                    _ if group.is_ignored => Retirement::Ignored,
                    Some(sources) if !sources.contains(&version) => Retirement::Deleted,
                    _ => Retirement::Promoted,
                };
                retirements.insert(version, retirement);
            }
        }
        retirements
    }
}
