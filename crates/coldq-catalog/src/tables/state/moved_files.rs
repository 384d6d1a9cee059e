//! Follows a base file that disappears to a listed file with its ETag and partition values, which has the same rows.
//!
//! Invariant: each bitmap of a listed file is either in one base file, or in one remembered file.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use coldq_aws::ObjectSummary;

use super::TableState;
use super::remembered_files::{FileVersion, RememberedFile};
use crate::TableColumn;
use crate::columns::hive::find_directory_value;

/// An ETag, and the text of each partition value.
type FileContents<'a> = (&'a str, Vec<Option<&'a str>>);

#[derive(Clone, Copy)]
pub(super) struct AbsentFile<'a> {
    pub version: FileVersion<'a>,
    pub deleted_rows: Option<&'a Bytes>,
    /// If false, an earlier listing lacked it, and the table does not have its rows.
    pub is_base_file: bool,
}

/// The base files that a listing lacks, and those with a bitmap that an earlier listing lacked.
pub(super) struct AbsentFiles<'a> {
    columns: &'a [TableColumn],
    unmatched_files: HashMap<FileContents<'a>, Vec<AbsentFile<'a>>>,
    /// Each matched file, with the key of the object that replaces it.
    moves: Vec<(AbsentFile<'a>, &'a str)>,
}

impl<'a> AbsentFiles<'a> {
    /// Unless `has_deletions`, any bitmaps are those of a log.
    pub fn new(state: &'a TableState, objects: &[ObjectSummary], has_deletions: bool) -> Self {
        let listed_versions: HashSet<FileVersion<'_>> =
            objects.iter().map(|object| (object.key.as_str(), object.etag.as_str())).collect();
        let remembered_files = state.iterate_remembered_files().filter(|file| file.deleted_rows.is_some());
        let base_files = state.iterate_listed_files().filter(|file| !listed_versions.contains(&file.get_version()));
        let mut absent_files = Self { columns: &state.columns, unmatched_files: HashMap::new(), moves: Vec::new() };
        for (version @ (key, etag), bitmap, is_base_file) in (remembered_files
            .map(|file| (file.get_version(), &file.deleted_rows, false)))
        .chain(base_files.map(|file| (file.get_version(), &file.deleted_rows, true)))
        {
            let file = AbsentFile { version, deleted_rows: bitmap.as_ref().filter(|_| has_deletions), is_base_file };
            let contents = absent_files.describe_contents(key, etag);
            absent_files.unmatched_files.entry(contents).or_default().push(file);
        }
        absent_files
    }

    fn describe_contents(&self, key: &'a str, etag: &'a str) -> FileContents<'a> {
        let columns = self.columns.iter().filter(|column| column.is_partition);
        (etag, columns.map(|column| find_directory_value(key, &column.name)).collect())
    }

    /// Returns a file that `object` replaces, and that no other object does. Unless `may_return`, it is a base file.
    pub fn match_object(&mut self, object: &'a ObjectSummary, may_return: bool) -> Option<AbsentFile<'a>> {
        if self.unmatched_files.is_empty() {
            return None;
        }
        let contents = self.describe_contents(&object.key, &object.etag);
        let file = self.unmatched_files.get_mut(&contents)?.pop_if(|file| file.is_base_file || may_return)?;
        self.moves.push((file, &object.key));
        Some(file)
    }

    pub fn iterate_moved_versions(&self) -> impl Iterator<Item = FileVersion<'a>> {
        self.moves.iter().map(|(file, _)| file.version)
    }

    /// Returns a mark for each new one of `objects` that has the rows of a marked file that is in neither them nor `state`.
    pub fn follow_unlisted_marks(&self, state: &'a TableState, objects: &'a [ObjectSummary]) -> Vec<RememberedFile> {
        let mut marks: HashSet<_> = state.list_stored_marks().into_iter().collect();
        if marks.is_empty() {
            return Vec::new();
        }
        let base_versions: HashSet<_> = state.iterate_listed_files().map(|file| file.get_version()).collect();
        let versions = objects.iter().map(|object| (object.key.as_str(), object.etag.as_str()));
        versions.clone().chain(base_versions.iter().copied()).for_each(|version| _ = marks.remove(&version));
        let contents: HashSet<_> = marks.into_iter().map(|(key, etag)| self.describe_contents(key, etag)).collect();
        versions
            .filter(|&(key, etag)| {
                !base_versions.contains(&(key, etag)) && contents.contains(&self.describe_contents(key, etag))
            })
            .map(|(key, etag)| RememberedFile::new(key, etag, false))
            .collect()
    }

    /// Makes `state` remember the bitmaps of the unmatched files, and the new keys of the other files with a bitmap or
    /// with the mark of an ended promotion.
    pub fn update_remembered_files(&self, state: &mut TableState) {
        let marked_versions: HashSet<_> = state.unpromoted_files.iter().map(RememberedFile::get_version).collect();
        let marked_moves = self.moves.iter().filter(|(file, _)| marked_versions.contains(&file.version));
        let marks: Vec<_> = marked_moves.map(|(file, key)| RememberedFile::new(key, file.version.1, false)).collect();
        state.unpromoted_files.extend(marks);
        let copy_version = |(key, etag): FileVersion<'_>| (key.to_owned(), etag.to_owned());
        let unmatched_files = self.unmatched_files.values().flatten();
        let mut bitmaps: HashMap<_, _> =
            unmatched_files.filter_map(|file| Some((copy_version(file.version), file.deleted_rows?))).collect();
        let moves = self.moves.iter().filter(|(file, key)| file.deleted_rows.is_some() && file.version.0 != *key);
        let mut new_keys: HashMap<_, _> = moves.map(|(file, key)| (copy_version(file.version), *key)).collect();
        for group in state.remembered_files.iter_mut().rev().filter(|group| !group.is_ignored) {
            let mut moved_files = Vec::new();
            for file in &mut group.files {
                let version = copy_version(file.get_version());
                file.deleted_rows = bitmaps.remove(&version).cloned();
                moved_files.extend(new_keys.remove(&version).map(|key| RememberedFile::new(key, &file.etag, false)));
            }
            group.files.append(&mut moved_files);
        }
    }
}
