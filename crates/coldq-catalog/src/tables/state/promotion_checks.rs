//! Compares the parts of a promotion with the store. Afterwards the user may delete their sources.

use std::collections::{BTreeMap, HashMap, HashSet};

use arrow::array::Array;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use itertools::Itertools;

use super::day_columns::DayColumns;
use super::named_files::NamedFiles;
use super::overlap::{ComparedFiles, DayRule, OverlapRule};
use super::promotion::convert_to_partition_values;
use super::{FileStatistics, PartSelection, TableState, iterate_keys};
use crate::listing::key_matcher::{KeyMatcher, has_parquet_extension};
use crate::tables::table::find_column;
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

    /// Returns the keys that a promotion's options may name. The same command must succeed again after it has retired them.
    pub(super) fn iterate_known_keys(&self) -> impl Iterator<Item = &str> + Clone {
        let keys = self.iterate_listed_files().map(|file| file.key.as_str());
        keys.chain(self.iterate_remembered_files().map(|file| file.key.as_str()))
    }

    /// Returns the listed sources of the parts at `part_indices` that may be several deliveries of the same rows, without
    /// those in `accepted_names`.
    pub(crate) fn group_similar_sources(
        &self,
        url: &ObjectLocation,
        part_indices: &[usize],
        accepted_names: &[String],
    ) -> Result<Vec<SimilarSources<'_>>> {
        let (accepted_names, mut groups) =
            (NamedFiles::new(url, accepted_names, self.iterate_known_keys())?, Vec::new());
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
            let keys = files.iter().map(|file| &*file.key);
            let is_readable = |key: &&str| statistics.indices.contains_key(*key);
            let readable_files = statistics.select_files(keys.clone().filter(is_readable))?;
            for key in keys {
                let ranges = match is_readable(&key) {
                    true => statistics.compute_column_ranges([key].into_iter(), |_| true)?,
                    false => Vec::new(),
                };
                let mut indices = Vec::new();
                for rule in OverlapRule::for_deliveries(&days_by_order[order], &ranges) {
                    indices.extend(rule.find_overlap(&[key], &ranges, &readable_files)?.file_indices);
                }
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

    /// Returns the `objects` of `url` that no refresh has added or retired. Those without an extension may be no Parquet files.
    fn iterate_unseen_objects<'a>(
        &self,
        url: &ObjectLocation,
        objects: &'a HashMap<String, ObjectSummary>,
    ) -> impl Iterator<Item = &'a ObjectSummary> {
        let retired_files = self.iterate_remembered_files().filter(|file| file.is_retired);
        let versions =
            self.iterate_listed_files().map(DataFile::get_version).chain(retired_files.map(|file| file.get_version()));
        let matcher = KeyMatcher::new(url, versions.clone().next().map(|(key, _)| key));
        let known_versions: HashSet<_> = versions.collect();
        objects.values().filter(move |ObjectSummary { key, etag, .. }| {
            matcher.is_candidate(key) && !known_versions.contains(&(key, etag))
        })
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
        let new_objects = self.iterate_unseen_objects(url, objects).filter(|object| has_parquet_extension(&object.key));
        let new_objects = new_objects.collect_vec().into_iter();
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

    fn list_source_directories(&self, part_indices: &[usize]) -> HashSet<&str> {
        part_indices.iter().flat_map(|&index| iterate_keys(&self.parts[index].sources)).map(get_directory).collect()
    }

    /// Returns the `objects` of `url` that no refresh has seen, and that are beside a source of the parts at `part_indices`,
    /// or whose directories do not exclude them from `selection`.
    pub(crate) fn list_unseen_candidates<'a>(
        &self,
        url: &ObjectLocation,
        selection: &PartSelection,
        part_indices: &[usize],
        objects: &'a HashMap<String, ObjectSummary>,
    ) -> Vec<&'a ObjectSummary> {
        let is_excluded = |key: &str, (name, text): &(String, String)| {
            let column = find_column(&self.columns, name)?;
            let value = convert_to_partition_values(&column.parse_constant(key).ok()?).ok()?;
            Some(value.is_valid(0) && *value != *column.parse_partition_value(text).ok()?)
        };
        let directories = self.list_source_directories(part_indices);
        let is_candidate = |ObjectSummary { key, .. }: &&ObjectSummary| match selection {
            // The remedy for a refused refresh must not need a refresh.
            PartSelection::UnreadableSources | PartSelection::NamedSources(_) => false,
            PartSelection::Partitions(partitions) => {
                directories.contains(get_directory(key))
                    || partitions.iter().any(|partition| is_excluded(key, partition) != Some(true))
            }
            PartSelection::All => true,
        };
        self.iterate_unseen_objects(url, objects).filter(is_candidate).collect()
    }

    /// Fails if the user may delete one of `candidates`, the result of [`Self::list_unseen_candidates`], after the promotion.
    /// `statistics` describes those that are readable Parquet files with rows.
    pub(crate) fn check_unseen_files(
        &self,
        selection: &PartSelection,
        part_indices: &[usize],
        candidates: &[&ObjectSummary],
        statistics: &FileStatistics,
    ) -> Result<()> {
        let selected_keys: HashSet<&str> = match selection {
            PartSelection::Partitions(partitions) => {
                let keys = partitions.iter().map(|(name, text)| statistics.find_partition_files(name, text));
                keys.flatten_ok().try_collect()?
            }
            _ => statistics.indices.keys().map(String::as_str).collect(),
        };
        let directories = self.list_source_directories(part_indices);
        let listed_keys: HashSet<_> = self.iterate_listed_files().map(|file| &file.key).collect();
        let is_affected = |ObjectSummary { key, storage_class, .. }: &&&ObjectSummary| {
            let is_parquet =
                has_parquet_extension(key) || listed_keys.contains(key) || statistics.indices.contains_key(key);
            selected_keys.contains(key.as_str())
                || is_parquet && (directories.contains(get_directory(key)) || *storage_class == StorageClass::Archived)
        };
        let keys = candidates.iter().filter(is_affected).map(|object| object.key.clone()).sorted().collect_vec();
        if keys.is_empty() { Ok(()) } else { Err(CatalogError::UnlistedFiles(keys)) }
    }

    /// Fails if a file of the parts at `part_indices` is unreadable. Returns the keys of the files that may repeat a missing
    /// source's rows. `objects` has the written objects and those of the table's `url`.
    pub(crate) fn check_promotion(
        &self,
        url: &ObjectLocation,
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
        sources.retain(|file| objects.get(&file.key).is_none_or(|object| object.etag != file.etag));
        Ok(list_related_keys(&sources, files))
    }
}
