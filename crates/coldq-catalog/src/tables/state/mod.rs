//! The state of a table, and the pure functions that change it.
//!
//! Invariants:
//!
//! 1. A table's rows are those of its base files, less their deletion bitmaps.
//! 2. A part has exactly the rows of its sources under the table's columns, both less their bitmaps. Each source is a
//!    base file, and is in no other part. So adding or dropping a part changes no row, only their order.
//! 3. The scan list is the base files, with each part in place of its first source and without its other sources. The
//!    table's manifests hold that list, so a query reads nothing else of the state.
//! 4. A file returns to the scan list only if it is readable. A retired file returns to the base files only if the user
//!    names it.

mod column_inference;
mod copied_tables;
mod day_columns;
mod decisions;
mod deletion;
mod interpretation;
mod moved_files;
mod named_files;
mod overlap;
mod promotion;
mod promotion_checks;
mod refresh;
mod remembered_files;
mod stored_form;
#[cfg(test)]
mod tests;
mod untyped_columns;

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) use self::column_inference::mark_hugeints;
pub(crate) use self::decisions::{PendingDecisions, RefreshStatistics};
pub(crate) use self::interpretation::{ColumnInterpretation, READER_REVISION};
pub(crate) use self::overlap::FileStatistics;
pub use self::promotion::PartSelection;
pub(crate) use self::refresh::WrittenChanges;
pub use self::refresh::{MissingFiles, RefreshChoices};
pub(crate) use self::remembered_files::{RememberedFile, RememberedFiles};
pub(crate) use self::stored_form::StateMessage;
use crate::{DataFile, IndexedFile, Result, TableColumn, TableRecord};

/// The order of a part's rows. Names are those of the table's columns.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize, prost::Message)]
pub struct TableOrder {
    #[prost(string, repeated, tag = "1")]
    pub partition_columns: Vec<String>,
    #[prost(string, repeated, tag = "2")]
    pub sort_columns: Vec<String>,
}

#[derive(Debug, Clone, Default)]
pub struct TableState {
    pub(crate) columns: Vec<TableColumn>,
    /// Columns with a declared type that no file has at present.
    pub(crate) absent_columns: Vec<TableColumn>,
    /// Their keys are distinct. See [`Self::sort_base_files`] for their order.
    pub(crate) base_files: Vec<IndexedFile>,
    pub(crate) parts: Vec<Part>,
    pub(crate) promoted_parts: Vec<PromotedPart>,
    pub(crate) remembered_files: Vec<RememberedFiles>,
    /// The files whose promotion a restore has ended. One that is no base file may become one at the next refresh.
    pub(crate) unpromoted_files: Vec<RememberedFile>,
}

/// The output of one step of `table optimize`.
#[derive(Debug, Clone)]
pub struct Part {
    /// In row order, and at least one.
    pub files: Vec<IndexedFile>,
    /// The base files as they were when the part was written or last lost a row, with their deletion bitmaps.
    pub(crate) sources: Vec<IndexedFile>,
    /// The key of the first source, if a `DELETE` has retired it. The part still stands where that file would.
    pub(crate) position_key: Option<String>,
    pub(crate) order: TableOrder,
    pub(crate) columns: Vec<ColumnInterpretation>,
}

/// A part whose files have become base files. One without files only describes retired files.
#[derive(Debug, Clone, Default)]
pub(crate) struct PromotedPart {
    /// Those that are still base files.
    pub file_keys: Vec<String>,
    /// The files stand where a listed file with this key would. Without one, they stand among the inserted files.
    pub position_key: Option<String>,
    /// The retired files. Columns are inferred from these instead of the promoted files, so promotion changes no column.
    pub sources: Vec<IndexedFile>,
    pub order: TableOrder,
    pub columns: Vec<ColumnInterpretation>,
}

/// Sorts the files without a key last.
type Position<'a> = (bool, Option<&'a str>);

/// Gives each base file its [`Position`].
struct PositionKeys<'a>(HashMap<&'a str, Option<&'a str>>);

impl<'a> PositionKeys<'a> {
    fn new(promoted_parts: &'a [PromotedPart]) -> Self {
        let list_keys =
            |part: &'a PromotedPart| part.file_keys.iter().map(|key| (key.as_str(), part.position_key.as_deref()));
        Self(promoted_parts.iter().flat_map(list_keys).collect())
    }

    fn is_promoted(&self, file: &DataFile) -> bool {
        self.0.contains_key(file.key.as_str())
    }

    fn get_position<'f>(&'f self, file: &'f DataFile) -> Position<'f> {
        let key = if file.is_written() { self.0.get(file.key.as_str()).copied().flatten() } else { Some(&*file.key) };
        (key.is_none(), key)
    }
}

impl DataFile {
    /// A written file never changes, but a copy of the catalog may give it another ETag.
    fn has_same_rows(&self, other: &Self) -> bool {
        self.key == other.key
            && (self.etag == other.etag || self.is_written())
            && self.deleted_rows == other.deleted_rows
    }
}

fn index_by_key(files: &[IndexedFile]) -> HashMap<&str, &IndexedFile> {
    files.iter().map(|indexed| (indexed.file.key.as_str(), indexed)).collect()
}

fn iterate_keys(files: &[IndexedFile]) -> impl Iterator<Item = &str> {
    files.iter().map(|indexed| indexed.file.key.as_str())
}

impl Part {
    fn is_valid(&self, base_files: &HashMap<&str, &IndexedFile>, columns: &[ColumnInterpretation]) -> Result<bool> {
        let is_unchanged = |IndexedFile { file, .. }: &IndexedFile| {
            base_files.get(file.key.as_str()).is_some_and(|base| base.file.has_same_rows(file))
        };
        Ok(self.sources.iter().all(is_unchanged) && self.has_same_values(columns)?)
    }
}

impl TableState {
    /// Listed and promoted files are in the order of their keys and position keys, and inserted files follow. Ties keep
    /// their order.
    pub(crate) fn sort_base_files(&mut self) {
        let keys = PositionKeys::new(&self.promoted_parts);
        self.base_files.sort_by(|left, right| keys.get_position(&left.file).cmp(&keys.get_position(&right.file)));
    }

    /// Returns the index of the part of each source, by key.
    fn index_parts_by_source(&self) -> HashMap<&str, usize> {
        let parts = self.parts.iter().enumerate();
        parts.flat_map(|(index, part)| iterate_keys(&part.sources).map(move |key| (key, index))).collect()
    }

    /// Returns the files that a query reads, in the table's row order.
    pub(crate) fn compute_scan_list(&self) -> Vec<IndexedFile> {
        let (part_indices, mut scanned_indices) = (self.index_parts_by_source(), HashSet::new());
        let (mut scan_list, position_keys) = (Vec::new(), PositionKeys::new(&self.promoted_parts));
        let keyed_parts =
            self.parts.iter().zip(0..).filter_map(|(part, index)| Some((part.position_key.as_deref()?, index)));
        let mut keyed_parts = keyed_parts.sorted().peekable();
        for indexed @ IndexedFile { file, .. } in &self.base_files {
            let precedes_file = |&(key, _): &(&str, usize)| {
                ((false, Some(key)), false) < (position_keys.get_position(file), !file.is_written())
            };
            for (_, index) in keyed_parts.peeking_take_while(precedes_file) {
                if scanned_indices.insert(index) {
                    scan_list.extend_from_slice(&self.parts[index].files);
                }
            }
            match part_indices.get(indexed.file.key.as_str()) {
                None => scan_list.push(indexed.clone()),
                Some(&index) if scanned_indices.insert(index) => scan_list.extend_from_slice(&self.parts[index].files),
                Some(_) => {}
            }
        }
        scan_list
    }

    pub fn get_parts(&self) -> &[Part] {
        &self.parts
    }

    /// Returns the keys of the files of each part, promoted or not, whose rows are in `order`.
    pub fn list_sorted_keys(&self, order: &TableOrder) -> Vec<Vec<&str>> {
        let parts = self.parts.iter().filter(|part| part.order == *order);
        let promoted_parts = self.promoted_parts.iter().filter(|part| part.order == *order);
        (parts.map(|part| iterate_keys(&part.files).collect()))
            .chain(promoted_parts.map(|part| part.file_keys.iter().map(String::as_str).collect()))
            .collect()
    }

    /// Returns true if some rows are in no listed base file.
    pub fn has_written_base_files(&self) -> bool {
        self.base_files.iter().any(|indexed| indexed.file.is_written())
    }

    /// Returns true if the table with `record` is from `CREATE TABLE`, so that no listing of its URL can add a file. One
    /// from `table add` may have the URL of another catalog's write, but its files then have plain keys.
    pub(crate) fn is_created_table(&self, record: &TableRecord) -> bool {
        record.is_created() && self.iterate_listed_files().next().is_none() && self.remembered_files.is_empty()
    }

    pub(crate) fn iterate_listed_files(&self) -> impl Iterator<Item = &DataFile> + Clone {
        self.base_files.iter().map(|indexed| &indexed.file).filter(|file| !file.is_written())
    }

    /// Returns for each of `inputs` the part, still without files, that has its rows in `order`. An input has files of
    /// the scan list, and of a part either all or none.
    pub fn plan_parts<'a>(
        &self,
        inputs: impl Iterator<Item = &'a [DataFile]>,
        order: &TableOrder,
    ) -> Result<Vec<Part>> {
        let mut sources_by_key: HashMap<&str, &[IndexedFile]> =
            self.base_files.iter().map(|indexed| (&*indexed.file.key, std::slice::from_ref(indexed))).collect();
        sources_by_key.extend(self.parts.iter().map(|part| (&*part.files[0].file.key, &part.sources[..])));
        let columns = self.interpret_columns()?;
        let plan_part = |files: &[DataFile]| Part {
            files: Vec::new(),
            sources: files
                .iter()
                .filter_map(|file| sources_by_key.get(&*file.key).copied())
                .flatten()
                .cloned()
                .collect(),
            position_key: None,
            order: order.clone(),
            columns: columns.clone(),
        };
        Ok(inputs.map(plan_part).collect())
    }

    /// Adds `parts`, which may have been planned on an earlier state, and drops the parts whose sources they have. Returns
    /// false and changes nothing if one is not valid, shares a source with another of them, or has only some of an old part.
    pub(crate) fn add_parts(&mut self, parts: &[Part]) -> Result<bool> {
        let (base_files, interpretation) = (index_by_key(&self.base_files), self.interpret_columns()?);
        let mut part_indices = HashMap::new();
        for (index, part) in parts.iter().enumerate() {
            if iterate_keys(&part.sources).any(|key| part_indices.insert(key, index).is_some())
                || !part.is_valid(&base_files, &interpretation)?
            {
                return Ok(false);
            }
        }
        if self.parts.iter().any(|old| !iterate_keys(&old.sources).map(|key| part_indices.get(key)).all_equal()) {
            return Ok(false);
        }
        self.parts.retain(|old| !part_indices.contains_key(old.sources[0].file.key.as_str()));
        self.parts.extend_from_slice(parts);
        Ok(true)
    }
}
