//! Finds the files of a listing that have two readings, for which a refresh needs `--accept` or `--retire`:
//!
//! 1. A new file that has the key or the ETag of a remembered file, or overlaps one. It may repeat or replace its rows.
//! 2. A retired file whose rows the table may lack, if the user accepts its directory or a file of its day. It may be an
//!    unchanged file of the new delivery, or be superseded.
//! 3. Such a file that overlaps a base file that disappears, or is its copy. It may now be the only copy of those rows.

use std::collections::{HashMap, HashSet};

use coldq_aws::{ObjectSummary, StorageClass};
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::overlap::{ColumnRange, ComparedFiles, DayRule, Overlap, OverlapRule};
use super::remembered_files::Retirement;
use super::{FileStatistics, TableState, iterate_keys};
use crate::{CatalogError, Containers, DataFile, Result, TableOrder, TableSettings};

/// A listed and retired file whose rows the table may lack.
pub(super) struct SkippedFile<'a> {
    pub object: &'a ObjectSummary,
    /// If true, no ranges are stored for it.
    pub is_ignored: bool,
    /// True if this command's `--retire` names it.
    pub is_confirmed: bool,
    pub is_in_accepted_directory: bool,
}

/// What a planned refresh changes, as far as only statistics show whether it needs a decision.
#[derive(Default)]
pub(crate) struct PendingDecisions<'a> {
    /// The new files that `--accept` does not name, and that replace no moved file.
    pub(super) unconfirmed_keys: HashSet<&'a str>,
    /// The files that `--accept` does not name, and that have the bytes of one that an earlier listing lacked.
    pub(super) returned_keys: HashSet<&'a str>,
    /// Such files that it names.
    pub(super) accepted_returned_keys: HashSet<&'a str>,
    pub(super) accepted_keys: HashSet<&'a str>,
    /// The base files with rows that neither move nor are overwritten by another base file.
    pub(super) removed_keys: Vec<String>,
    /// By key.
    pub(super) skipped_files: HashMap<&'a str, SkippedFile<'a>>,
    /// True if this command has `--missing-files drop`.
    pub(super) may_remove_rows: bool,
}

/// Each has the columns that have a remembered range, or nothing if [`PendingDecisions`] does not need it.
#[derive(Default)]
pub(crate) struct RefreshStatistics {
    pub previous_scan_list: FileStatistics,
    pub next_scan_list: FileStatistics,
    /// For the Parquet files among [`PendingDecisions::list_ignored_objects`].
    pub ignored_files: FileStatistics,
}

impl<'a> PendingDecisions<'a> {
    pub fn needs_previous_statistics(&self) -> bool {
        !self.removed_keys.is_empty() && !self.skipped_files.is_empty()
    }

    pub fn needs_next_statistics(&self, next: &TableState) -> bool {
        let has_new_files =
            [&self.unconfirmed_keys, &self.returned_keys, &self.accepted_returned_keys, &self.accepted_keys]
                .iter()
                .any(|keys| !keys.is_empty());
        has_new_files && !next.remembered_files.is_empty()
    }

    /// Returns the objects whose footers [`Self::check_decisions`] needs.
    pub fn list_ignored_objects(&self) -> Vec<&'a ObjectSummary> {
        let is_compared =
            !self.removed_keys.is_empty() || !self.accepted_keys.is_empty() || !self.accepted_returned_keys.is_empty();
        let files = self.skipped_files.values().filter(|file| file.is_ignored && is_compared);
        files.map(|file| file.object).filter(|object| object.storage_class != StorageClass::Archived).collect()
    }

    /// Fails if a file needs a decision. Otherwise makes the absent files of each accepted day need one if they return.
    pub fn check_decisions(
        &self,
        previous: &TableState,
        next: &mut TableState,
        settings: &TableSettings,
        statistics: &RefreshStatistics,
    ) -> Result<()> {
        let needs_next_statistics = self.needs_next_statistics(next);
        if self.skipped_files.is_empty() && !needs_next_statistics {
            return Ok(());
        }
        let (order, columns) = (previous.get_order(settings), next.columns.clone());
        let days = DayColumns::new(next, &columns, &order, settings.day_column.as_deref());
        let (row_rule, day_rule) = (OverlapRule::for_rows(&days), DayRule::new(&days));
        let (mut accepted_keys, mut repeating_keys) = (Vec::new(), Vec::new());
        if needs_next_statistics {
            next.complete_remembered_ranges(&days, &statistics.next_scan_list)?;
            // A returned file's bitmap keeps out its own deleted rows, but others may have been promoted in its absence.
            let has_returned_files = !self.returned_keys.is_empty() || !self.accepted_returned_keys.is_empty();
            let retired_state =
                if has_returned_files { next.keep_retired_files(previous) } else { TableState::default() };
            let (mut files, mut retired_keys) = (Vec::new(), Vec::new());
            for (state, unconfirmed_keys, confirmed_keys) in [
                (&*next, &self.unconfirmed_keys, &self.accepted_keys),
                (&retired_state, &self.returned_keys, &self.accepted_returned_keys),
            ] {
                let find_repetitions = |keys| state.find_repetitions(previous, keys, &days, &statistics.next_scan_list);
                let (unconfirmed_files, keys) = find_repetitions(unconfirmed_keys)?;
                files.extend(unconfirmed_files);
                retired_keys.extend(keys);
                repeating_keys.extend(find_repetitions(confirmed_keys)?.0.iter().map(|file| file.key.clone()));
                let is_accepted = |file: &&DataFile| file.row_count > 0 && confirmed_keys.contains(file.key.as_str());
                accepted_keys.extend(state.iterate_listed_files().filter(is_accepted).map(|file| file.key.clone()));
            }
            if !files.is_empty() {
                let old_keys: HashSet<&String> = previous.iterate_listed_files().map(|file| &file.key).collect();
                let overwritten_keys = files.iter().map(|file| &file.key).filter(|key| old_keys.contains(key));
                return Err(CatalogError::RetiredRowsReturned {
                    removed_keys: self.removed_keys.iter().chain(overwritten_keys).cloned().collect(),
                    added_keys: files.iter().map(|file| file.key.clone()).collect(),
                    row_count: files.iter().map(|file| file.row_count).sum(),
                    retired_keys: retired_keys.into_iter().sorted().dedup().collect(),
                    day_columns: days.list_ambiguous_names(),
                    delivery_columns: days.delivery_columns.iter().map(|column| column.name.clone()).collect(),
                });
            }
        }
        let accepted_files = statistics.next_scan_list.select_files(accepted_keys.iter().map(String::as_str))?;
        let removed_files = match self.needs_previous_statistics() {
            true => previous.describe_base_files(&self.removed_keys, &statistics.previous_scan_list)?,
            false => ComparedFiles::default(),
        };

        let mut related_files = self.find_skipped_copies(previous, next, statistics)?;
        if !removed_files.keys.is_empty() {
            let find_overlap = |keys: &[&str], ranges: &[_]| row_rule.find_overlap(keys, ranges, &removed_files);
            related_files.extend(self.find_skipped_files(next, &statistics.ignored_files, find_overlap)?);
        }
        let (confirmed_files, mut files): (Vec<_>, Vec<_>) =
            related_files.into_iter().partition(|file| file.is_confirmed);
        files.extend(self.skipped_files.values().filter(|file| file.is_in_accepted_directory));
        if !accepted_files.keys.is_empty() {
            let find_overlap = |keys: &[&str], ranges: &[_]| day_rule.find_overlap(keys, ranges, &accepted_files);
            files.extend(self.find_skipped_files(next, &statistics.ignored_files, find_overlap)?);
        }
        let keys = list_keys(files.into_iter().filter(|file| !file.is_confirmed));
        if !keys.is_empty() {
            let day_columns = days.list_ambiguous_names().filter(|_| !accepted_files.keys.is_empty());
            return Err(CatalogError::RetiredFilesUndecided { keys, day_columns });
        } else if !confirmed_files.is_empty() && !self.may_remove_rows {
            return Err(CatalogError::RetirementRemovesRows(list_keys(confirmed_files.into_iter())));
        }
        let repeating_files = statistics.next_scan_list.select_files(repeating_keys.iter().map(String::as_str))?;
        self.forget_absent_files(next, &day_rule, &repeating_files, settings.has_deletions)
    }

    /// Returns the skipped files that look like the copy of a removed file, in any partition.
    fn find_skipped_copies(
        &self,
        previous: &TableState,
        next: &TableState,
        statistics: &RefreshStatistics,
    ) -> Result<Vec<&SkippedFile<'a>>> {
        let removed_keys: HashSet<_> = self.removed_keys.iter().collect();
        let removed_files = previous.iterate_listed_files().filter(|file| removed_keys.contains(&file.key));
        let files_by_size = removed_files.into_group_map_by(|file| file.size);
        let list_equal_files =
            |key: &str| files_by_size.get(&self.skipped_files[key].object.size).into_iter().flatten();
        let find_overlap = |keys: &[&str], ranges: &[ColumnRange]| {
            let mut overlap = Overlap::default();
            for (index, &key) in keys.iter().enumerate() {
                let equal_keys = list_equal_files(key).map(|file| file.key.clone()).collect_vec();
                if !equal_keys.is_empty()
                    && let Some(rule) = OverlapRule::for_copies(&next.columns, ranges)
                {
                    let files = previous.describe_base_files(&equal_keys, &statistics.previous_scan_list)?;
                    overlap
                        .key_indices
                        .extend(rule.find_overlap(&[key], ranges, &files)?.key_indices.first().and(Some(index)));
                }
            }
            Ok(overlap)
        };
        let has_equal_etag = |skipped: &&SkippedFile<'_>| {
            list_equal_files(&skipped.object.key).any(|file| file.etag == skipped.object.etag)
        };
        let mut copies = self.skipped_files.values().filter(has_equal_etag).collect_vec();
        if !files_by_size.is_empty() {
            copies.extend(self.find_skipped_files(next, &statistics.ignored_files, find_overlap)?);
        }
        Ok(copies)
    }

    /// Returns the skipped files that `find_overlap` selects, given some of their keys and the ranges of those.
    fn find_skipped_files(
        &self,
        state: &TableState,
        ignored_statistics: &FileStatistics,
        find_overlap: impl Fn(&[&str], &[ColumnRange]) -> Result<Overlap>,
    ) -> Result<Vec<&SkippedFile<'a>>> {
        let mut skipped_files = Vec::new();
        let mut compare_files = |keys: &[&str], ranges: &[ColumnRange]| {
            let indices = find_overlap(keys, ranges)?.key_indices;
            skipped_files.extend(indices.into_iter().map(|index| &self.skipped_files[keys[index]]));
            Result::<()>::Ok(())
        };
        for group in &state.remembered_files {
            let group_files = group.files.iter().filter(|file| file.is_retired).filter_map(|file| {
                self.skipped_files.get(file.key.as_str()).filter(|skipped| skipped.object.etag == file.etag)
            });
            let (read_keys, other_objects): (Vec<_>, Vec<_>) = group_files
                .map(|skipped| skipped.object)
                .partition(|object| ignored_statistics.indices.contains_key(&object.key));
            for ObjectSummary { key, .. } in read_keys {
                compare_files(
                    &[key],
                    &ignored_statistics.compute_column_ranges([key.as_str()].into_iter(), |_| true)?,
                )?;
            }
            // Any other ignored object is no Parquet file.
            let may_have_rows =
                |object: &&ObjectSummary| !group.is_ignored || object.storage_class == StorageClass::Archived;
            let keys = other_objects.into_iter().filter(may_have_rows).map(|object| object.key.as_str());
            compare_files(&keys.collect_vec(), &group.ranges)?;
        }
        Ok(skipped_files)
    }

    /// The rest of an accepted delivery may still be on its way, and then must not be skipped. And a file that returns may
    /// have been replaced by `accepted_files`.
    fn forget_absent_files(
        &self,
        state: &mut TableState,
        rule: &DayRule<'_>,
        accepted_files: &ComparedFiles<'_>,
        has_deletions: bool,
    ) -> Result<()> {
        if accepted_files.keys.is_empty() {
            return Ok(());
        }
        let (retirements, mut absent_indices) = (state.classify_retired_files(has_deletions), Vec::new());
        for (group_index, group) in state.remembered_files.iter().enumerate() {
            let keys = group.files.iter().map(|file| file.key.as_str()).collect_vec();
            for index in rule.find_overlap(&keys, &group.ranges, accepted_files)?.key_indices {
                let file = &group.files[index];
                let is_listed = self.skipped_files.get(keys[index]).is_some_and(|other| other.object.etag == file.etag);
                if !is_listed && retirements.get(&file.get_version()) != Some(&Retirement::Promoted) {
                    absent_indices.push((group_index, index));
                }
            }
        }
        for (group_index, index) in absent_indices {
            let file = &mut state.remembered_files[group_index].files[index];
            (file.is_retired, file.deleted_rows) = (false, None);
        }
        Ok(())
    }
}

fn list_keys<'a>(files: impl Iterator<Item = &'a SkippedFile<'a>>) -> Vec<String> {
    files.map(|file| &file.object.key).sorted().dedup().cloned().collect()
}

impl TableState {
    /// A table that was converted from an earlier format has an order only in its parts.
    pub(crate) fn get_order(&self, settings: &TableSettings) -> TableOrder {
        let promoted_orders =
            self.promoted_parts.iter().filter(|part| !part.file_keys.is_empty()).map(|part| &part.order);
        let mut orders = promoted_orders.chain(self.parts.iter().map(|part| &part.order)).chain(&settings.order);
        orders.next_back().cloned().unwrap_or_default()
    }

    /// Returns this state without the remembered files other than those that a promotion or a `DELETE` has retired.
    /// Promoted rows stay after the retirement of their source has ended, as it may have since `previous`.
    fn keep_retired_files(&self, previous: &Self) -> Self {
        let promoted_parts = self.promoted_parts.iter().filter(|part| !part.file_keys.is_empty());
        let promoted_files = promoted_parts.flat_map(|part| &part.sources).map(|indexed| indexed.file.get_version());
        let retired_files = previous.iterate_remembered_files().filter(|file| file.is_retired);
        let versions: HashSet<_> = retired_files.map(|file| file.get_version()).chain(promoted_files).collect();
        let mut state = self.clone();
        state.remembered_files.retain_mut(|group| {
            group.files.retain(|file| versions.contains(&file.get_version()));
            !group.is_ignored
        });
        state
    }

    /// Returns the base files with one of `keys` that have rows, and either the key or the ETag of a remembered file, or
    /// overlap one, or look like its copy. Also returns the keys of those remembered files.
    fn find_repetitions(
        &self,
        previous: &Self,
        keys: &HashSet<&str>,
        days: &DayColumns<'_>,
        statistics: &FileStatistics,
    ) -> Result<(Vec<&DataFile>, Vec<String>)> {
        let files = self.iterate_listed_files().filter(|file| file.row_count > 0 && keys.contains(&*file.key));
        let by_key: HashMap<_, _> = self.iterate_remembered_files().map(|file| (&file.key, file)).collect();
        let by_etag: HashMap<_, _> = self.iterate_remembered_files().map(|file| (&file.etag, file)).collect();
        let (mut repeating_keys, mut remembered_keys, mut other_keys) = (HashSet::new(), Vec::new(), Vec::new());
        let mut keys_by_size: HashMap<_, Vec<&str>> = HashMap::new();
        for file in files.clone() {
            match by_key.get(&file.key).or(by_etag.get(&file.etag)) {
                Some(remembered) => {
                    repeating_keys.insert(file.key.clone());
                    remembered_keys.push(remembered.key.clone());
                }
                None => {
                    other_keys.push(file.key.as_str());
                    keys_by_size.entry((file.size, file.row_count)).or_default().push(file.key.as_str());
                }
            }
        }
        let retired_files = previous.promoted_parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let keys_of_equal_size: HashMap<_, _> = (retired_files.chain(previous.iterate_listed_files()))
            .filter_map(|file| Some((file.get_version(), keys_by_size.get(&(file.size, file.row_count))?)))
            .collect();
        let (rule, other_files) = (OverlapRule::for_rows(days), statistics.select_files(other_keys.into_iter())?);
        for group in self.remembered_files.iter().filter(|group| !group.is_ignored) {
            let keys = group.files.iter().map(|file| file.key.as_str()).collect_vec();
            let mut compare_files = |rule: &OverlapRule<'_>, keys: &[&str], files: &ComparedFiles<'_>| {
                let overlap = rule.find_overlap(keys, &group.ranges, files)?;
                repeating_keys.extend(overlap.file_indices.into_iter().map(|index| files.keys[index].to_owned()));
                remembered_keys.extend(overlap.key_indices.into_iter().map(|index| keys[index].to_owned()));
                Result::<()>::Ok(())
            };
            compare_files(&rule, &keys, &other_files)?;
            if let Some(rule) = OverlapRule::for_redeliveries(days, &group.ranges) {
                compare_files(&rule, &keys, &other_files)?;
            }
            // A copy has another ETag under SSE-KMS, or if it was uploaded in other parts.
            for file in &group.files {
                if let Some(copy_keys) = keys_of_equal_size.get(&file.get_version())
                    && let Some(rule) = OverlapRule::for_copies(&self.columns, &group.ranges)
                {
                    compare_files(&rule, &[&file.key], &statistics.select_files(copy_keys.iter().copied())?)?;
                }
            }
        }
        let files = files.filter(|file| repeating_keys.contains(file.key.as_str())).collect();
        Ok((files, remembered_keys.into_iter().sorted().dedup().collect()))
    }

    /// `statistics` describes the scan list, so a source of a part gets the bounds of the whole part.
    pub(super) fn describe_base_files<'a>(
        &self,
        keys: &'a [String],
        statistics: &'a FileStatistics,
    ) -> Result<ComparedFiles<'a>> {
        let (part_indices, mut part_containers) = (self.index_parts_by_source(), HashMap::new());
        for index in keys.iter().filter_map(|key| part_indices.get(key.as_str())).unique() {
            let files = statistics.select_files(iterate_keys(&self.parts[*index].files))?;
            part_containers.insert(index, files.containers.merge_all()?);
        }
        let describe_file = |key: &String| match part_indices.get(key.as_str()) {
            Some(index) => Ok(part_containers[index].clone()),
            None => statistics.containers.take_containers(&[statistics.indices[key]]),
        };
        let mut containers: Vec<_> = keys.iter().map(describe_file).try_collect()?;
        containers.push(Containers::create_empty(statistics.columns.iter().map(|column| &column.data_type)));
        Ok(ComparedFiles {
            keys: keys.iter().map(String::as_str).collect(),
            columns: &statistics.columns,
            containers: Containers::concatenate(&containers)?,
        })
    }
}
