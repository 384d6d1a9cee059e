//! Finds the files that need a decision only in a copy of a catalog, which lacks the decisions that its original took since.

use std::collections::{HashMap, HashSet};

use coldq_aws::ObjectSummary;
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::overlap::{ColumnRange, ComparedFiles, OverlapRule};
use super::{FileStatistics, PendingDecisions, TableState};
use crate::{CatalogError, DataFile, Result, TableSettings};

/// Returns the indices of those `files` that may have the rows of the file with `key` and `ranges`, some of them twice.
fn find_overlapping_files(
    key: &str,
    ranges: &[ColumnRange],
    days: &DayColumns<'_>,
    files: &ComparedFiles<'_>,
) -> Result<Vec<usize>> {
    let rules = [OverlapRule::for_rows(days)].into_iter().chain(OverlapRule::for_redeliveries(days, ranges));
    rules.map(|rule| Ok(rule.find_overlap(&[key], ranges, files)?.file_indices)).flatten_ok().collect()
}

impl PendingDecisions<'_> {
    /// If false, [`Self::check_copied_table`] finds no refusal.
    pub fn has_unconfirmed_files(&self) -> bool {
        !self.unconfirmed_keys.is_empty()
    }

    /// Returns a refusal if a new file overlaps a base file, or an overwritten one overlaps inserted rows, since it may have replaced
    /// those. `statistics` describes the scan list of `next`. Unless `counts_ambiguous_days`, both files must be known to be
    /// of one day, and new files may overlap each other, so that the next day needs no decision in any table.
    pub fn check_copied_table(
        &self,
        previous: &TableState,
        next: &TableState,
        settings: &TableSettings,
        statistics: &FileStatistics,
        counts_ambiguous_days: bool,
    ) -> Result<Vec<CatalogError>> {
        let old_etags: HashMap<_, _> = previous.iterate_listed_files().map(|file| (&file.key, &file.etag)).collect();
        let files = next.iterate_listed_files().filter(|file| file.row_count > 0);
        let kept_files = files.clone().filter(|file| old_etags.contains_key(&file.key));
        let inserted_keys = next.list_inserted_keys();
        let kept_keys = inserted_keys.iter().chain(kept_files.map(|file| &file.key)).cloned().collect_vec();
        let (kept_files, order) = (next.describe_base_files(&kept_keys, statistics)?, previous.get_order(settings));
        let days = DayColumns::new(next, &next.columns, &order, settings.day_column.as_deref());
        let is_unconfirmed = |file: &&DataFile| {
            self.unconfirmed_keys.contains(file.key.as_str()) && old_etags.get(&file.key) != Some(&&file.etag)
        };
        let (mut added_keys, mut overlapped_keys) = (Vec::new(), HashSet::new());
        for DataFile { key, .. } in files.clone().filter(is_unconfirmed) {
            let ranges = statistics.compute_column_ranges([key.as_str()].into_iter(), |_| true)?;
            let mut indices = find_overlapping_files(key, &ranges, &days, &kept_files)?;
            if old_etags.contains_key(key) {
                indices.retain(|&index| index < inserted_keys.len());
            }
            if !counts_ambiguous_days && !indices.is_empty() {
                let is_same_day = OverlapRule::find_same_day_files(&days, &ranges, &kept_files)?;
                indices.retain(|&index| is_same_day[index]);
            }
            added_keys.extend((!indices.is_empty()).then(|| key.clone()));
            overlapped_keys.extend(indices.into_iter().map(|index| &kept_keys[index]));
        }
        let mut refusals = Vec::new();
        if !added_keys.is_empty() {
            let overlapped_keys = overlapped_keys.into_iter().sorted().cloned().collect();
            refusals.push(CatalogError::FilesOverlapAfterCopy { added_keys, overlapped_keys });
        }
        if counts_ambiguous_days {
            let new_keys = files.filter(|file| !old_etags.contains_key(&file.key)).map(|file| file.key.as_str());
            let keys = self.list_mutual_overlaps(&statistics.select_files(new_keys)?, &days, statistics)?;
            refusals.extend((!keys.is_empty()).then_some(CatalogError::NewFilesOverlapAfterCopy(keys)));
        }
        Ok(refusals)
    }

    /// Returns the keys of the unconfirmed ones among `files` that overlap another of them.
    fn list_mutual_overlaps(
        &self,
        files: &ComparedFiles<'_>,
        days: &DayColumns<'_>,
        statistics: &FileStatistics,
    ) -> Result<Vec<String>> {
        let mut has_overlap = vec![false; files.keys.len()];
        for (index, &key) in files.keys.iter().enumerate() {
            // So a day whose files all overlap takes one comparison.
            if !has_overlap[index] && self.unconfirmed_keys.contains(key) {
                let ranges = statistics.compute_column_ranges([key].into_iter(), |_| true)?;
                let indices = find_overlapping_files(key, &ranges, days, files)?.into_iter();
                indices
                    .filter(|&other| other != index)
                    .flat_map(|other| [index, other])
                    .for_each(|index| has_overlap[index] = true);
            }
        }
        let keys = files
            .keys
            .iter()
            .zip(has_overlap)
            .filter(|&(key, overlaps)| overlaps && self.unconfirmed_keys.contains(key));
        Ok(keys.map(|(&key, _)| key.to_owned()).collect())
    }
}

impl TableState {
    /// Returns the keys of the written base files that may have inserted rows. The table remembers all other promoted rows.
    fn list_inserted_keys(&self) -> Vec<String> {
        let parts =
            self.promoted_parts.iter().filter(|part| !part.sources.iter().any(|source| source.file.is_written()));
        let remembered_keys: HashSet<_> = parts.flat_map(|part| &part.file_keys).collect();
        let files = self.base_files.iter().map(|indexed| &indexed.file);
        let files =
            files.filter(|file| file.is_written() && file.row_count > 0 && !remembered_keys.contains(&file.key));
        files.map(|file| file.key.clone()).collect()
    }

    /// Returns true if one of `objects` has the key of a source of a part, and another ETag.
    pub(crate) fn has_overwritten_sources(&self, objects: &[ObjectSummary]) -> bool {
        let sources = self.parts.iter().flat_map(|part| &part.sources);
        let etags: HashMap<_, _> = sources.map(|indexed| (&indexed.file.key, &indexed.file.etag)).collect();
        objects.iter().any(|object| etags.get(&object.key).is_some_and(|&etag| *etag != object.etag))
    }

    /// Returns the indices of the parts with a listed source whose key has another ETag in `objects`.
    pub(crate) fn find_overwritten_parts(&self, objects: &HashMap<String, ObjectSummary>) -> Vec<usize> {
        let is_overwritten = |file: &DataFile| {
            !file.is_written() && objects.get(&file.key).is_some_and(|object| object.etag != file.etag)
        };
        self.parts.iter().positions(|part| part.sources.iter().any(|indexed| is_overwritten(&indexed.file))).collect()
    }
}
