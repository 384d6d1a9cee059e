//! Compares the parts of a promotion with the store. Afterwards the user may delete their sources.

use std::collections::{BTreeMap, HashMap, HashSet};

use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::named_files::NamedFiles;
use super::overlap::{ComparedFiles, DayRule, OverlapRule};
use super::{FileStatistics, PartSelection, TableState, iterate_keys};
use crate::listing::key_matcher::{KeyMatcher, has_parquet_extension};
use crate::{CatalogError, DataFile, IndexedFile, Result, TableOrder, TableSettings};

fn get_directory(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(directory, _)| directory)
}

/// Returns the keys of those `objects` that have the directory or the ETag of one of `missing_files`.
pub(super) fn list_related_keys<'a>(
    missing_files: &[&DataFile],
    objects: impl Iterator<Item = &'a ObjectSummary>,
) -> Vec<String> {
    let (directories, etags): (HashSet<_>, HashSet<_>) =
        missing_files.iter().map(|file| (get_directory(&file.key), &file.etag)).unzip();
    let related_objects =
        objects.filter(|object| etags.contains(&object.etag) || directories.contains(get_directory(&object.key)));
    related_objects.map(|object| object.key.clone()).sorted().collect()
}

/// Sources of one part that have equal row counts.
pub(crate) struct SimilarSources<'a> {
    pub files: Vec<&'a DataFile>,
    pub order: &'a TableOrder,
}

impl TableState {
    fn find_day_columns<'a>(
        &'a self,
        orders: impl Iterator<Item = &'a TableOrder>,
        settings: &TableSettings,
    ) -> HashMap<&'a TableOrder, DayColumns<'a>> {
        let find_columns = |order| DayColumns::new(self, &self.columns, order, settings.day_column.as_deref());
        orders.unique().map(|order| (order, find_columns(order))).collect()
    }

    /// See [`DayColumns::list_ambiguous_names`].
    pub(crate) fn list_ambiguous_day_columns(&self, settings: &TableSettings) -> Option<Vec<String>> {
        DayColumns::new(self, &self.columns, &self.get_order(settings), settings.day_column.as_deref())
            .list_ambiguous_names()
    }

    /// Returns the listed sources of the parts at `part_indices` that may be several deliveries of the same rows, without
    /// those in `accepted_names`.
    pub(crate) fn group_similar_sources(
        &self,
        url: &ObjectLocation,
        part_indices: &[usize],
        accepted_names: &[String],
    ) -> Result<Vec<SimilarSources<'_>>> {
        // The same command must succeed again after its files were retired.
        let keys = self.iterate_listed_files().map(|file| file.key.as_str());
        let keys = keys.chain(self.iterate_remembered_files().map(|file| file.key.as_str()));
        let (accepted_names, mut groups) = (NamedFiles::new(url, accepted_names, keys)?, Vec::new());
        for part in part_indices.iter().map(|&index| &self.parts[index]) {
            let files = part.sources.iter().map(|indexed| &indexed.file);
            let files = files.filter(|file| {
                !file.is_written() && file.row_count > 0 && accepted_names.find_match(&file.key).is_none()
            });
            let file_lists =
                files.into_group_map_by(|file| file.row_count).into_values().filter(|files| files.len() > 1);
            groups.extend(file_lists.map(|files| SimilarSources { files, order: &part.order }));
        }
        Ok(groups)
    }

    /// Fails if two files of one of `groups` overlap. `statistics` describes those that are readable. Of any other file only
    /// the directories are known, and it is compared only with readable ones.
    pub(crate) fn check_deliveries(
        &self,
        groups: &[SimilarSources<'_>],
        statistics: &FileStatistics,
        settings: &TableSettings,
    ) -> Result<()> {
        let days_by_order = self.find_day_columns(groups.iter().map(|group| group.order), settings);
        let mut repeated_keys = HashSet::new();
        for SimilarSources { files, order } in groups {
            let (rule, keys) =
                (OverlapRule::for_deliveries(&days_by_order[order]), files.iter().map(|file| &*file.key));
            let is_readable = |key: &&str| statistics.indices.contains_key(*key);
            let readable_files = statistics.select_files(keys.clone().filter(is_readable))?;
            for key in keys {
                let ranges = match is_readable(&key) {
                    true => statistics.compute_column_ranges([key].into_iter(), |_| true)?,
                    false => Vec::new(),
                };
                let indices = rule.find_overlap(&[key], &ranges, &readable_files)?.file_indices;
                let other_keys = (indices.into_iter().map(|index| readable_files.keys[index]))
                    .filter(|other| *other != key && !statistics.are_consecutive_files([key, other], order));
                repeated_keys.extend(other_keys.flat_map(|other| [key, other]));
            }
        }
        if repeated_keys.is_empty() {
            return Ok(());
        }
        Err(CatalogError::RepeatedDeliveries(repeated_keys.into_iter().sorted().map(str::to_owned).collect()))
    }

    /// Returns the `objects` of `url` that no refresh has seen, and that have the ETag of one of `deleted_sources`, or
    /// may be of its day by their directories.
    pub(crate) fn list_related_new_objects<'a>(
        &self,
        url: &ObjectLocation,
        deleted_sources: &HashMap<usize, Vec<&DataFile>>,
        objects: &'a HashMap<String, ObjectSummary>,
        settings: &TableSettings,
    ) -> Result<Vec<&'a ObjectSummary>> {
        let sources = deleted_sources.values().flatten().copied().collect_vec();
        let matcher = KeyMatcher::new(url, sources.first().map(|file| file.key.as_str()));
        let retired_files = self.iterate_remembered_files().filter(|file| file.is_retired);
        let known_versions: HashSet<_> = (retired_files.map(|file| file.get_version()))
            .chain(self.iterate_listed_files().map(DataFile::get_version))
            .collect();
        let new_objects = objects.values().filter(|ObjectSummary { key, etag, .. }| {
            matcher.is_candidate(key) && has_parquet_extension(key) && !known_versions.contains(&(key, etag))
        });
        let mut related_keys = list_related_keys(&sources, new_objects.clone());
        let new_files = ComparedFiles { keys: new_objects.map(|object| &*object.key).collect(), ..Default::default() };
        let orders = deleted_sources.keys().map(|&index| &self.parts[index].order);
        let source_keys = sources.iter().map(|file| file.key.as_str()).collect_vec();
        for days in self.find_day_columns(orders, settings).values() {
            let indices = DayRule::new(days).ignore_ranges().find_overlap(&source_keys, &[], &new_files)?.file_indices;
            related_keys.extend(indices.into_iter().map(|index| new_files.keys[index].to_owned()));
        }
        Ok(related_keys.iter().unique().map(|key| &objects[key]).collect())
    }

    /// `deleted_sources` has files by the index of their part. Returns for each such index the keys of the existing files
    /// that may have their rows. `statistics` describes the scan list, and `new_statistics` files that no refresh has seen.
    pub(crate) fn find_replacements(
        &self,
        deleted_sources: &HashMap<usize, Vec<&DataFile>>,
        objects: &HashMap<String, ObjectSummary>,
        statistics: &FileStatistics,
        new_statistics: &FileStatistics,
        settings: &TableSettings,
    ) -> Result<BTreeMap<usize, Vec<String>>> {
        let base_files = self.iterate_listed_files().filter(|file| file.row_count > 0);
        let base_keys = base_files.map(|file| file.key.clone()).filter(|key| objects.contains_key(key)).collect_vec();
        let new_keys = new_statistics.indices.keys();
        let keys_by_etag = base_keys.iter().chain(new_keys.clone()).into_group_map_by(|key| &objects[*key].etag);
        let candidates = [
            self.describe_base_files(&base_keys, statistics)?,
            new_statistics.select_files(new_keys.map(String::as_str))?,
        ];
        let orders = deleted_sources.keys().map(|&index| &self.parts[index].order);
        let (days_by_order, mut replacements) = (self.find_day_columns(orders, settings), BTreeMap::new());
        for (&index, sources) in deleted_sources {
            let (part, keys) = (&self.parts[index], sources.iter().map(|file| file.key.as_str()).collect_vec());
            let ranges = statistics.compute_ranges(iterate_keys(&part.files), &part.order)?;
            let copy_keys = sources.iter().filter_map(|file| keys_by_etag.get(&file.etag)).flatten();
            let mut related_keys = copy_keys.map(|&key| key.clone()).collect_vec();
            // Any file of the same day may be a reissue that corrects the times.
            let rule = DayRule::new(&days_by_order[&part.order]);
            for files in &candidates {
                let indices = rule.find_overlap(&keys, &ranges, files)?.file_indices;
                related_keys.extend(indices.into_iter().map(|index| files.keys[index].to_owned()));
            }
            replacements.insert(index, related_keys.into_iter().sorted().dedup().collect());
        }
        Ok(replacements)
    }

    /// Fails if a file of the parts at `part_indices` is unreadable, or if the user selected them and a directory of their
    /// sources has a file that no refresh has seen. Returns the keys of the files that may repeat a missing source's rows.
    /// `objects` has the written objects and those of the table's `url`.
    pub(crate) fn check_promotion(
        &self,
        url: &ObjectLocation,
        selection: &PartSelection,
        part_indices: &[usize],
        objects: &HashMap<String, ObjectSummary>,
    ) -> Result<Vec<String>> {
        let parts = part_indices.iter().map(|&index| &self.parts[index]);
        for IndexedFile { file, .. } in parts.clone().flat_map(|part| &part.files) {
            let object = objects.get(&file.key).filter(|object| object.storage_class != StorageClass::Archived);
            if object.is_none_or(|object| object.size != file.size) {
                return Err(CatalogError::PartUnreadable(file.key.clone()));
            }
        }
        let sources = parts.flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let mut sources = sources.filter(|file| !file.is_written()).collect_vec();
        let matcher = KeyMatcher::new(url, sources.first().map(|file| file.key.as_str()));
        let retired_files = self.iterate_remembered_files().filter(|file| file.is_retired);
        let retired_files: HashSet<_> = retired_files.map(|file| (&file.key, &file.etag)).collect();
        let etags: HashMap<_, _> = self.iterate_listed_files().map(|file| (&file.key, &file.etag)).collect();
        let files = objects.values().filter(|ObjectSummary { key, etag, .. }| {
            (etags.contains_key(key) || matcher.is_candidate(key) && has_parquet_extension(key))
                && !retired_files.contains(&(key, etag))
        });
        // The remedy for a refused refresh must not need a refresh.
        if !matches!(selection, PartSelection::UnreadableSources) {
            let directories: HashSet<_> = sources.iter().map(|file| get_directory(&file.key)).collect();
            let new_files = files.clone().filter(|ObjectSummary { key, etag, .. }| {
                etags.get(key) != Some(&etag) && directories.contains(get_directory(key))
            });
            let new_keys = new_files.map(|object| object.key.clone()).sorted().collect_vec();
            if !new_keys.is_empty() {
                return Err(CatalogError::UnlistedFiles(new_keys));
            }
        }
        sources.retain(|file| objects.get(&file.key).is_none_or(|object| object.etag != file.etag));
        Ok(list_related_keys(&sources, files))
    }
}
