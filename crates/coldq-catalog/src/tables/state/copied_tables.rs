//! Finds the files that need a decision only in a copy of a catalog, which lacks the decisions that its original took since.

use std::collections::{HashMap, HashSet};

use coldq_aws::ObjectSummary;
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::overlap::OverlapRule;
use super::{FileStatistics, PendingDecisions, TableState};
use crate::{CatalogError, DataFile, Result, TableSettings};

impl PendingDecisions<'_> {
    /// If false, [`Self::check_copied_table`] cannot fail.
    pub fn has_unconfirmed_files(&self) -> bool {
        !self.unconfirmed_keys.is_empty()
    }

    /// Fails if a source of a part was overwritten, which is safe after a promotion, or if a new file overlaps a base file,
    /// which it may have replaced. `statistics` describes the scan list of `next`. Unless `counts_ambiguous_days`, both files
    /// must be known to be of one day, so that the next day needs no decision in any table.
    pub fn check_copied_table(
        &self,
        previous: &TableState,
        next: &TableState,
        settings: &TableSettings,
        statistics: &FileStatistics,
        counts_ambiguous_days: bool,
    ) -> Result<()> {
        let is_unconfirmed = |file: &&DataFile| file.row_count > 0 && self.unconfirmed_keys.contains(file.key.as_str());
        let sources = previous.parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let overwritten_keys = sources.filter(is_unconfirmed).map(|file| file.key.clone()).sorted().collect_vec();
        if !overwritten_keys.is_empty() {
            return Err(CatalogError::SourcesOverwrittenAfterCopy(overwritten_keys));
        }

        let old_keys: HashSet<_> = previous.iterate_listed_files().map(|file| &file.key).collect();
        let (kept_files, new_files): (Vec<_>, Vec<_>) = next
            .iterate_listed_files()
            .filter(|file| file.row_count > 0)
            .partition(|file| old_keys.contains(&file.key));
        let kept_keys = kept_files.iter().map(|file| file.key.clone()).collect_vec();
        let (kept_files, order) = (next.describe_base_files(&kept_keys, statistics)?, previous.get_order(settings));
        let days = DayColumns::new(next, &next.columns, &order, settings.day_column.as_deref());
        let (mut added_keys, mut overlapped_keys) = (Vec::new(), HashSet::new());
        for DataFile { key, .. } in new_files.into_iter().filter(is_unconfirmed) {
            let ranges = statistics.compute_column_ranges([key.as_str()].into_iter(), |_| true)?;
            let mut indices = Vec::new();
            for rule in [OverlapRule::for_rows(&days)].into_iter().chain(OverlapRule::for_redeliveries(&days, &ranges))
            {
                indices.extend(rule.find_overlap(&[key.as_str()], &ranges, &kept_files)?.file_indices);
            }
            if !counts_ambiguous_days && !indices.is_empty() {
                let is_same_day = OverlapRule::find_same_day_files(&days, &ranges, &kept_files)?;
                indices.retain(|&index| is_same_day[index]);
            }
            added_keys.extend((!indices.is_empty()).then(|| key.clone()));
            overlapped_keys.extend(indices.into_iter().map(|index| &kept_keys[index]));
        }
        if added_keys.is_empty() {
            return Ok(());
        }
        let overlapped_keys = overlapped_keys.into_iter().sorted().cloned().collect();
        Err(CatalogError::FilesOverlapAfterCopy { added_keys, overlapped_keys })
    }
}

impl TableState {
    /// Returns the indices of the parts with a listed source whose key has another ETag in `objects`.
    pub(crate) fn find_overwritten_parts(&self, objects: &HashMap<String, ObjectSummary>) -> Vec<usize> {
        let is_overwritten = |file: &DataFile| {
            !file.is_written() && objects.get(&file.key).is_some_and(|object| object.etag != file.etag)
        };
        self.parts.iter().positions(|part| part.sources.iter().any(|indexed| is_overwritten(&indexed.file))).collect()
    }
}
