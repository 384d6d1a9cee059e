//! Makes parts base files, and retires their sources. The scan list stays the same.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Scalar};
use arrow::compute::kernels::cmp::lt_eq;
use arrow::compute::{and_kleene, cast};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, MILLISECONDS_IN_DAY, NANOSECONDS_IN_DAY, SECONDS_IN_DAY};
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use itertools::Itertools;

use super::named_files::NamedFiles;
use super::remembered_files::{FileVersion, RememberedFile};
use super::{FileStatistics, Part, PositionKeys, PromotedPart, RememberedFiles, TableState, iterate_keys};
use crate::columns::hive::format_directory;
use crate::{CatalogError, ColumnStatistics, DataFile, IndexedFile, Result, TableColumn};

/// The parts that `table promote` takes.
#[derive(Debug, Clone)]
pub enum PartSelection {
    /// Those with a missing or archived source.
    UnreadableSources,
    /// Those with a missing, overwritten or archived source that one of these keys, URLs or directories names.
    NamedSources(Vec<String>),
    /// Those that may have rows in one of the partitions, each given by the name of a column and the text of a value.
    Partitions(Vec<(String, String)>),
    All,
}

impl PartSelection {
    pub(crate) fn names_column(&self, column: &TableColumn) -> bool {
        matches!(self, Self::Partitions(partitions) if partitions.iter().any(|(name, _)| name.eq_ignore_ascii_case(&column.name)))
    }
}

/// Replaces timestamps by the numbers of their UTC dates.
pub(super) fn convert_to_partition_values(values: &ArrayRef) -> Result<ArrayRef> {
    let DataType::Timestamp(unit, _) = values.data_type() else { return Ok(Arc::clone(values)) };
    let units_per_day = match unit {
        TimeUnit::Second => SECONDS_IN_DAY,
        TimeUnit::Millisecond => MILLISECONDS_IN_DAY,
        TimeUnit::Microsecond => MICROSECONDS_IN_DAY,
        TimeUnit::Nanosecond => NANOSECONDS_IN_DAY,
    };
    let times = cast(values, &DataType::Int64)?;
    Ok(Arc::new(times.as_primitive::<Int64Type>().unary::<_, Int64Type>(|time| time.div_euclid(units_per_day))))
}

impl ColumnStatistics {
    /// Returns the minimums and the maximums as those of a partition column, where a timestamp stands for its UTC date.
    pub fn compute_partition_bounds(&self) -> Result<(ArrayRef, ArrayRef)> {
        Ok((convert_to_partition_values(&self.minimums)?, convert_to_partition_values(&self.maximums)?))
    }
}

impl TableColumn {
    /// Returns the value of `--partition NAME=text`.
    pub(super) fn parse_partition_value(&self, text: &str) -> Result<ArrayRef> {
        let column = Self { is_partition: true, ..self.clone() };
        convert_to_partition_values(&column.parse_constant(&format_directory(&self.name, Some(text.as_bytes())))?)
    }
}

impl FileStatistics {
    /// Returns the keys of the files that may have the value `text` in column `name`.
    pub(super) fn find_partition_files(&self, name: &str, text: &str) -> Result<HashSet<&str>> {
        let create_error = || CatalogError::PartitionNotFound(format!("{name}={text}"));
        let found = self.columns.iter().find_position(|column| column.name.eq_ignore_ascii_case(name));
        let (column_index, column) = found.ok_or_else(create_error)?;
        let value = column.parse_partition_value(text).map_err(|_| create_error())?;
        let (is_null, value) = (value.is_null(0), Scalar::new(value));
        let statistics = &self.containers.columns[column_index];
        let (minimums, maximums) = statistics.compute_partition_bounds()?;
        let compare_bounds = || and_kleene(&lt_eq(&minimums, &value)?, &lt_eq(&value, &maximums)?);
        let is_in_range: BooleanArray = compare_bounds().map_err(|_| create_error())?;
        let may_have_value = |index: usize| {
            let null_count = statistics.null_counts.is_valid(index).then(|| statistics.null_counts.value(index));
            let has_values = null_count != Some(self.containers.row_counts[index]);
            if is_null {
                null_count != Some(0)
            } else {
                has_values && (is_in_range.is_null(index) || is_in_range.value(index))
            }
        };
        let files = self.indices.iter().filter(|(_, index)| may_have_value(**index as usize));
        Ok(files.map(|(key, _)| key.as_str()).collect())
    }
}

impl TableState {
    /// Returns the indices of the columns whose statistics a promotion of `selection` needs.
    pub(crate) fn list_promotion_columns(&self, selection: &PartSelection, day_column: Option<&str>) -> Vec<usize> {
        let is_needed = |column: &TableColumn| {
            self.parts.iter().any(|part| column.has_remembered_range(&part.order, day_column))
                || selection.names_column(column)
        };
        self.columns.iter().positions(is_needed).collect()
    }

    /// Returns the indices of the parts in `selection`. `objects` has the current object of each base file that exists.
    pub(crate) fn select_parts(
        &self,
        url: &ObjectLocation,
        selection: &PartSelection,
        objects: &HashMap<String, ObjectSummary>,
        statistics: &FileStatistics,
    ) -> Result<Vec<usize>> {
        let is_readable =
            |key: &str| objects.get(key).is_some_and(|object| object.storage_class != StorageClass::Archived);
        let keys: HashSet<&str> = match selection {
            PartSelection::UnreadableSources => {
                return Ok(self.parts.iter().positions(|part| !iterate_keys(&part.sources).all(is_readable)).collect());
            }
            PartSelection::NamedSources(names) => {
                let names = NamedFiles::new(url, names, self.iterate_known_keys())?;
                let is_selected = |IndexedFile { file, .. }: &IndexedFile| {
                    names.find_match(&file.key).is_some()
                        && !(is_readable(&file.key) && objects[&file.key].etag == file.etag)
                };
                return Ok(self.parts.iter().positions(|part| part.sources.iter().any(is_selected)).collect());
            }
            PartSelection::Partitions(partitions) => {
                let find_files = |(name, text): &(String, String)| match statistics.find_partition_files(name, text)? {
                    keys if keys.is_empty() => Err(CatalogError::PartitionNotFound(format!("{name}={text}"))),
                    keys => Ok(keys),
                };
                partitions.iter().map(find_files).flatten_ok().try_collect()?
            }
            PartSelection::All => statistics.indices.keys().map(String::as_str).collect(),
        };
        // The user is about to delete or archive the files of these partitions.
        let is_unsorted = |file: &&DataFile| {
            keys.contains(file.key.as_str()) && file.row_count > 0 && objects.contains_key(&file.key)
        };
        let unsorted_files = self.iterate_listed_files().filter(is_unsorted);
        let unsorted_keys = unsorted_files.map(|file| file.key.clone()).collect_vec();
        if !unsorted_keys.is_empty() {
            return Err(CatalogError::UnsortedFiles(unsorted_keys));
        }
        Ok(self.parts.iter().positions(|part| iterate_keys(&part.files).any(|key| keys.contains(key))).collect())
    }

    /// Returns the base files that the user may delete or overwrite by mistake, since a restore has ended their promotion.
    pub(crate) fn list_unpromoted_files(&self) -> Vec<&DataFile> {
        let versions: HashSet<_> = self.unpromoted_files.iter().map(RememberedFile::get_version).collect();
        self.iterate_listed_files().filter(|file| versions.contains(&file.get_version())).collect()
    }

    /// Returns those of `versions` that are base files, or that the table has never had, so that a refresh may add them.
    fn select_needed_files<'a>(&self, versions: impl Iterator<Item = FileVersion<'a>>) -> Vec<FileVersion<'a>> {
        let mut versions = versions.sorted().dedup().collect_vec();
        if !versions.is_empty() {
            let mut former_versions: HashSet<_> =
                self.iterate_remembered_files().map(RememberedFile::get_version).collect();
            self.iterate_listed_files().for_each(|file| _ = former_versions.remove(&file.get_version()));
            versions.retain(|version| !former_versions.contains(version));
        }
        versions
    }

    pub(crate) fn list_stored_marks(&self) -> Vec<FileVersion<'_>> {
        self.select_needed_files(self.unpromoted_files.iter().map(RememberedFile::get_version))
    }

    /// Keeps only the marks of base files.
    pub(super) fn remove_unlisted_marks(&mut self) {
        let files = self.list_unpromoted_files().into_iter();
        self.unpromoted_files = files.map(|file| RememberedFile::new(&file.key, &file.etag, false)).collect();
    }

    /// Marks the files that a promotion has retired in `later`, and returns the keys of those that this state needs. It
    /// also keeps the marks of `later`.
    pub(crate) fn mark_unpromoted_files(&mut self, later: &Self) -> Vec<String> {
        // A part without columns only describes the files that a `DELETE` has retired.
        let parts = later.promoted_parts.iter().filter(|part| !part.columns.is_empty());
        let sources = parts.flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let mut versions: HashSet<_> = sources.filter(|file| !file.is_written()).map(DataFile::get_version).collect();
        later.iterate_listed_files().for_each(|file| _ = versions.remove(&file.get_version()));
        let versions = self.select_needed_files(versions.into_iter());
        let keys = versions.iter().map(|&(key, _)| key.to_owned()).collect();
        self.unpromoted_files.extend(versions.into_iter().map(|(key, etag)| RememberedFile::new(key, etag, false)));
        self.unpromoted_files.extend_from_slice(&later.unpromoted_files);
        keys
    }

    /// `statistics` describes the scan list, with the columns of [`Self::list_promotion_columns`].
    pub(crate) fn promote_parts(&mut self, part_indices: &[usize], statistics: &FileStatistics) -> Result<()> {
        let parts = part_indices.iter().map(|&index| self.parts[index].clone()).collect();
        let (base_files, promoted_parts) = (self.base_files.clone(), self.promoted_parts.clone());
        let selected = Self { base_files, parts, promoted_parts, ..Self::default() };
        let position_keys = PositionKeys::new(&self.promoted_parts);
        let mut promoted_parts =
            selected.parts.iter().map(|part| part.describe_promotion(&position_keys)).collect_vec();
        let remembered: Vec<_> = selected.parts.iter().map(|part| part.remember_sources(statistics)).try_collect()?;

        let indices_by_source = selected.index_parts_by_source();
        self.promoted_parts.retain_mut(|earlier| {
            let successor_index = earlier.file_keys.iter().find_map(|key| indices_by_source.get(key.as_str()));
            earlier.file_keys.retain(|key| !indices_by_source.contains_key(key.as_str()));
            let Some(&index) = successor_index.filter(|_| earlier.file_keys.is_empty()) else { return true };
            promoted_parts[index].sources.splice(..0, std::mem::take(&mut earlier.sources));
            false
        });
        promoted_parts.iter_mut().for_each(|part| remove_repeated_descriptions(&mut part.sources));
        self.promoted_parts.append(&mut promoted_parts);
        self.remembered_files.extend(remembered.into_iter().flatten());
        self.parts.retain(|part| !indices_by_source.contains_key(part.sources[0].file.key.as_str()));
        self.base_files = selected.compute_scan_list();
        Ok(())
    }
}

/// Keeps the first of the written files that contribute alike to the inference of columns.
pub(super) fn remove_repeated_descriptions(files: &mut Vec<IndexedFile>) {
    let mut descriptions = HashSet::new();
    files.retain(|IndexedFile { file, layout, .. }| {
        !file.is_written() || descriptions.insert((layout.clone(), file.value_traits.clone()))
    });
}

impl Part {
    fn describe_promotion(&self, position_keys: &PositionKeys<'_>) -> PromotedPart {
        let first_position = self.sources.iter().map(|indexed| position_keys.get_position(&indexed.file)).min();
        let sources = self.sources.iter().filter(|indexed| !position_keys.is_promoted(&indexed.file));
        PromotedPart {
            file_keys: iterate_keys(&self.files).map(str::to_owned).collect(),
            position_key: self.position_key.as_deref().or(first_position.and_then(|(_, key)| key)).map(str::to_owned),
            sources: sources.cloned().update(|indexed| indexed.file.deleted_rows = None).collect(),
            order: self.order.clone(),
            columns: self.columns.clone(),
        }
    }

    pub(super) fn remember_sources(&self, statistics: &FileStatistics) -> Result<Option<RememberedFiles>> {
        let files = self.sources.iter().map(|indexed| &indexed.file).filter(|file| !file.is_written());
        let files = files.map(|file| RememberedFile::new(&file.key, &file.etag, true)).collect_vec();
        if files.is_empty() {
            return Ok(None);
        }
        let ranges = statistics.compute_ranges(iterate_keys(&self.files), &self.order)?;
        Ok(Some(RememberedFiles { files, ranges, is_ignored: false }))
    }
}
