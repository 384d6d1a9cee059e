//! Deletes rows: retires base files or adds to their bitmaps, and removes the same rows from the parts.
//!
//! Invariant: exactly the selected rows leave the table, its columns stay, and each listed file that lost a row is
//! remembered. The scan list only loses files, so the others keep their order.

use std::collections::HashSet;

use bytes::Bytes;
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::remembered_files::{RememberedFile, list_directory_values};
use super::{FileStatistics, Part, PositionKeys, PromotedPart, RememberedFiles, TableState, iterate_keys};
use crate::tables::deleted_rows::FileDeletions;
use crate::{CatalogError, DataFile, IndexedFile, Result, TableOrder};

fn count_deleted_rows(files: &[IndexedFile], deletions: &FileDeletions) -> u64 {
    iterate_keys(files).filter_map(|key| deletions.get(key)).map(|deletion| deletion.row_count).sum()
}

fn loses_all_rows(file: &DataFile, deletions: &FileDeletions) -> bool {
    deletions.get(&file.key).is_some_and(|deletion| deletion.bitmap.is_none())
}

fn update_bitmaps(files: &mut [IndexedFile], deletions: &FileDeletions) {
    for IndexedFile { file, .. } in files {
        if let Some(deletion) = deletions.get(&file.key) {
            file.deleted_rows = Some(deletion.bitmap.clone().unwrap_or_else(|| file.encode_all_rows()));
        }
    }
}

impl Part {
    fn is_emptied_by(&self, deletions: &FileDeletions) -> bool {
        count_deleted_rows(&self.files, deletions) > 0
            && self.files.iter().all(|IndexedFile { file, .. }| file.row_count == 0 || loses_all_rows(file, deletions))
    }

    /// Returns true if `deletions` has some of the part's rows, but not all.
    fn is_divided_by(&self, deletions: &FileDeletions) -> bool {
        count_deleted_rows(&self.files, deletions) > 0 && !self.is_emptied_by(deletions)
    }

    /// Keeps the part's position in the scan list, which its first source gives it: a listed one leaves its key. A written
    /// one has no key to sort by, so it stays a source even without rows.
    fn delete_some_rows(&mut self, deletions: &FileDeletions, position_keys: &PositionKeys<'_>) -> Result<()> {
        let [part_row_count, source_row_count] =
            [&self.files, &self.sources].map(|files| count_deleted_rows(files, deletions));
        if part_row_count != source_row_count {
            return Err(CatalogError::SelectionsDiffer { part_row_count, source_row_count });
        }
        let is_retired = |file: &DataFile| !file.is_written() && loses_all_rows(file, deletions);
        let sources = self.sources.iter().map(|indexed| &indexed.file);
        let first_source = sources.min_by_key(|&file| (position_keys.get_position(file), !file.is_written()));
        if let Some(file) = first_source.filter(|file| is_retired(file)) {
            self.position_key.get_or_insert_with(|| file.key.clone());
        }
        self.sources.retain(|indexed| !is_retired(&indexed.file));
        self.files.retain(|indexed| !loses_all_rows(&indexed.file, deletions));
        update_bitmaps(&mut self.sources, deletions);
        update_bitmaps(&mut self.files, deletions);
        Ok(())
    }
}

impl TableState {
    /// Returns the sources of the parts that lose only some rows. `deletions` is for the scan list.
    pub(crate) fn list_divided_sources(&self, deletions: &FileDeletions) -> Vec<IndexedFile> {
        let parts = self.parts.iter().filter(|part| part.is_divided_by(deletions));
        parts.flat_map(|part| part.sources.clone()).collect()
    }

    /// `deletions` and `statistics` are for the scan list and for [`Self::list_divided_sources`]. `order` is the table's.
    pub(crate) fn delete_rows(
        &mut self,
        deletions: &FileDeletions,
        statistics: &FileStatistics,
        order: &TableOrder,
    ) -> Result<()> {
        let retired_files = deletions.iter().filter(|(_, deletion)| deletion.bitmap.is_none());
        let mut retired_keys: HashSet<String> = retired_files.map(|(key, _)| key.clone()).collect();
        for part in self.parts.extract_if(.., |part| part.is_emptied_by(deletions)) {
            self.remembered_files.extend(part.remember_sources(statistics)?);
            retired_keys.extend(iterate_keys(&part.sources).map(str::to_owned));
        }
        let position_keys = PositionKeys::new(&self.promoted_parts);
        for part in self.parts.iter_mut().filter(|part| part.is_divided_by(deletions)) {
            part.delete_some_rows(deletions, &position_keys)?;
            iterate_keys(&part.sources).for_each(|key| _ = retired_keys.remove(key));
        }
        self.remember_changed_files(deletions, statistics, order)?;
        self.retire_files(&retired_keys);
        update_bitmaps(&mut self.base_files, deletions);
        Ok(())
    }

    /// Returns the layouts of the files that a `DELETE` or a promotion has retired.
    pub(crate) fn iterate_retired_layouts(&self) -> impl Iterator<Item = &Bytes> {
        self.promoted_parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.layout)
    }

    /// The files of one partition directory and day share their ranges, which take several hundred bytes.
    fn remember_changed_files(
        &mut self,
        deletions: &FileDeletions,
        statistics: &FileStatistics,
        order: &TableOrder,
    ) -> Result<()> {
        let files = self.iterate_listed_files();
        let files = files.filter(|file| deletions.contains_key(&file.key) && file.deleted_rows.is_none());
        let days = DayColumns::new(self, &self.columns, order, None);
        let locate_rows = |key| -> Result<_> {
            Ok((list_directory_values(&self.columns, key), statistics.list_boundary_dates(key, &days)?))
        };
        let files: Vec<_> = files.map(|file| locate_rows(&file.key).map(|values| (values, file))).try_collect()?;
        let describe_group = |group: &[(_, &DataFile)]| -> Result<_> {
            let remember_file = |(_, file): &(_, &DataFile)| RememberedFile::new(&file.key, &file.etag, false);
            let ranges = statistics.compute_ranges(group.iter().map(|(_, file)| file.key.as_str()), order)?;
            Ok(RememberedFiles { files: group.iter().map(remember_file).collect(), ranges, is_ignored: false })
        };
        let groups = files.chunk_by(|(left, _), (right, _)| !left.0.is_empty() && left == right);
        let groups: Vec<_> = groups.map(describe_group).try_collect()?;
        self.remembered_files.extend(groups);
        Ok(())
    }

    /// Keeps the descriptions of the base files with `keys` as a promoted part without files, so that a later refresh
    /// infers the same columns.
    fn retire_files(&mut self, keys: &HashSet<String>) {
        let mut sources = self.base_files.extract_if(.., |indexed| keys.contains(&indexed.file.key)).collect_vec();
        let versions: HashSet<_> = sources.iter().map(|indexed| (&indexed.file.key, &indexed.file.etag)).collect();
        for file in self.remembered_files.iter_mut().flat_map(|group| &mut group.files) {
            file.is_retired |= versions.contains(&(&file.key, &file.etag));
        }
        let position_keys = PositionKeys::new(&self.promoted_parts);
        sources.retain(|indexed| !position_keys.is_promoted(&indexed.file));
        sources.iter_mut().for_each(|indexed| indexed.file.deleted_rows = None);
        self.promoted_parts.push(PromotedPart { sources, ..PromotedPart::default() });

        // Replacing a day of inserted rows every night must not grow the state.
        let mut descriptions = HashSet::new();
        self.promoted_parts.retain_mut(|part| {
            part.file_keys.retain(|key| !keys.contains(key));
            if part.file_keys.is_empty() {
                part.sources.retain(|IndexedFile { file, layout, .. }| {
                    !file.is_written() || descriptions.insert((layout.clone(), file.value_traits.clone()))
                });
            }
            !(part.file_keys.is_empty() && part.sources.is_empty())
        });
    }
}
