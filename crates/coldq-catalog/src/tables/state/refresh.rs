//! Applies a listing of a table's URL to its state. It compares keys and ETags, and never rows.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use coldq_encoding::list_leaf_types;
use itertools::Itertools;

use super::promotion::remove_repeated_descriptions;
use super::promotion_checks::list_related_keys;
use super::remembered_files::RememberedFile;
use super::{PositionKeys, RememberedFiles, TableState, index_by_key, iterate_keys};
use crate::columns::column_types::{HUGEINT, is_convertible};
use crate::columns::schema_merge::ColumnSource;
use crate::footers::value_traits::ValueTrait;
use crate::tables::table::find_column;
use crate::tables::table_builder::{decode_layouts, infer_columns, separate_layouts};
use crate::{CatalogError, DataFile, IndexedFile, Result, SchemaOptions, TableColumn, locate_file};

/// What a refresh does if a source of a part is missing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MissingFiles {
    Fail,
    /// Remove the file's rows from the table.
    Drop,
}

/// The user's decisions for one refresh of one table.
#[derive(Debug, Clone, Default)]
pub struct RefreshChoices {
    /// In addition to the types that were declared for the table earlier.
    pub declared_types: Vec<(String, DataType)>,
    /// `None` stands for the table's stored choice.
    pub missing_files: Option<MissingFiles>,
    /// The keys or URLs of new files to skip. One that ends in `/` names all new files of that directory.
    pub retired_names: Vec<String>,
    /// The same for files to add although they match a remembered file. Only its own key or URL names a retired file.
    pub accepted_names: Vec<String>,
}

/// The written files whose objects are not as recorded, by key: the new ETag of each, or `None` if it is damaged.
pub(crate) type WrittenChanges = HashMap<String, Option<String>>;

/// A refresh that lacks only the footers of `new_objects`.
pub(crate) struct PlannedRefresh<'a> {
    /// Has the known base files. Its parts may be invalid.
    state: TableState,
    pub new_objects: Vec<&'a ObjectSummary>,
    /// The keys of those that need [`TableState::check_added_files`].
    pub unconfirmed_keys: HashSet<&'a str>,
    /// The deletion bitmaps of the base files among them, by key.
    pub bitmaps: HashMap<&'a str, Bytes>,
}

/// Matches the values of `--retire` or `--accept` against keys.
struct NamedFiles {
    keys: HashSet<String>,
    directories: Vec<String>,
}

impl NamedFiles {
    /// Fails if one of `names` matches none of `objects`.
    fn new(url: &ObjectLocation, names: &[String], objects: &[ObjectSummary]) -> Result<Self> {
        let mut named = Self { keys: HashSet::new(), directories: Vec::new() };
        for name in names {
            let (ObjectLocation { bucket, key }, is_directory) = (locate_file(&url.bucket, name), name.ends_with('/'));
            let is_match = |object: &ObjectSummary| object.key == key || is_directory && object.key.starts_with(&key);
            if bucket != url.bucket || !objects.iter().any(is_match) {
                return Err(CatalogError::NamedFileNotListed { name: name.clone(), url: url.clone() });
            } else if is_directory {
                named.directories.push(key);
            } else {
                named.keys.insert(key);
            }
        }
        Ok(named)
    }

    fn contains_key(&self, key: &str) -> bool {
        self.keys.contains(key) || self.directories.iter().any(|directory| key.starts_with(directory))
    }
}

impl TableState {
    /// `objects` is the listing of `url`. `choices.missing_files` is `None` only if the table has no stored choice.
    /// Without `reuses_indexes`, the footers of all files are read again.
    pub(crate) fn plan_refresh<'a>(
        &self,
        url: &ObjectLocation,
        objects: &'a [ObjectSummary],
        choices: &RefreshChoices,
        reuses_indexes: bool,
    ) -> Result<PlannedRefresh<'a>> {
        let retired_names = NamedFiles::new(url, &choices.retired_names, objects)?;
        let accepted_names = NamedFiles::new(url, &choices.accepted_names, objects)?;
        let base_files = index_by_key(&self.base_files);
        let outdated_parts = self.parts.iter().filter(|part| part.is_outdated());
        let outdated_keys: HashSet<&str> = outdated_parts.flat_map(|part| iterate_keys(&part.sources)).collect();
        let retired_files = self.iterate_remembered_files().filter(|file| file.is_retired);
        let retired_files: HashSet<_> = retired_files.map(|file| (&file.key, &file.etag)).collect();

        let mut plan = PlannedRefresh {
            state: self.clone(),
            new_objects: Vec::new(),
            unconfirmed_keys: HashSet::new(),
            bitmaps: HashMap::new(),
        };
        plan.state.base_files.retain(|indexed| indexed.file.is_written());
        let (mut kept_objects, mut ignored_files, mut returned_files) = (Vec::new(), Vec::new(), HashSet::new());
        for object @ ObjectSummary { key, etag, .. } in objects {
            let known = base_files.get(key.as_str()).filter(|known| known.file.etag == *etag);
            if retired_files.contains(&(key, etag)) {
                if !accepted_names.keys.contains(key) {
                    continue;
                }
                returned_files.insert((key, etag));
            }
            // Retiring an overwritten base file removes its rows, so a directory does not name it.
            let is_retired = retired_names.keys.contains(key)
                || !base_files.contains_key(key.as_str()) && retired_names.contains_key(key);
            match (known, is_retired, accepted_names.contains_key(key)) {
                (Some(_), ..) if retired_names.keys.contains(key) => {
                    return Err(CatalogError::BaseFileRetired(key.clone()));
                }
                (Some(known), ..)
                    if !reuses_indexes
                        || known.file.size != object.size && object.storage_class != StorageClass::Archived
                        || outdated_keys.contains(key.as_str()) =>
                {
                    plan.bitmaps.extend(known.file.deleted_rows.clone().map(|bitmap| (key.as_str(), bitmap)));
                    plan.new_objects.push(object);
                }
                (Some(&known), ..) => {
                    let file = DataFile { storage_class: object.storage_class, ..known.file.clone() };
                    plan.state.base_files.push(IndexedFile {
                        file,
                        layout: known.layout.clone(),
                        index: known.index.clone(),
                    });
                }
                (None, true, true) => return Err(CatalogError::FileRetiredAndAccepted(key.clone())),
                (None, true, false) => {
                    ignored_files.push(RememberedFile { key: key.clone(), etag: etag.clone(), is_retired: true });
                    continue;
                }
                (None, false, is_accepted) => {
                    plan.unconfirmed_keys.extend((!is_accepted).then_some(key.as_str()));
                    plan.new_objects.push(object);
                }
            }
            kept_objects.push(object);
        }
        if choices.missing_files != Some(MissingFiles::Drop) {
            self.check_sources_exist(&kept_objects)?;
        }
        let remembered_files = &mut plan.state.remembered_files;
        for file in remembered_files.iter_mut().flat_map(|group| &mut group.files) {
            file.is_retired &= !returned_files.contains(&(&file.key, &file.etag));
        }
        if !ignored_files.is_empty() {
            remembered_files.push(RememberedFiles { files: ignored_files, ranges: Vec::new(), is_ignored: true });
        }
        let archived_objects = plan.new_objects.iter().filter(|object| object.storage_class == StorageClass::Archived);
        let archived_files = archived_objects.map(|object| (object.key.as_str(), object.size));
        refuse_archived_sources(archived_files.clone().map(|(key, _)| key).filter(|key| outdated_keys.contains(key)))?;
        CatalogError::refuse_archived_files(&url.bucket, archived_files)?;
        Ok(plan)
    }

    /// Fails if a listed source of a part has the key of none of `objects`.
    fn check_sources_exist(&self, objects: &[&ObjectSummary]) -> Result<()> {
        let keys: HashSet<&String> = objects.iter().map(|object| &object.key).collect();
        let sources = self.parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let missing_files = sources.filter(|file| !keys.contains(&file.key) && !file.is_written()).collect_vec();
        if missing_files.is_empty() {
            return Ok(());
        }
        Err(CatalogError::SourcesMissing {
            missing_keys: missing_files.iter().map(|file| file.key.clone()).sorted().collect(),
            related_keys: list_related_keys(&missing_files, objects.iter().copied()),
        })
    }

    /// Sets the columns that the table would have without any part, promoted or not.
    pub(crate) fn infer_columns(&mut self, url: &ObjectLocation, declared_types: &[(String, DataType)]) -> Result<()> {
        let position_keys = PositionKeys::new(&self.promoted_parts);
        let (mut promoted_files, other_files): (Vec<_>, Vec<_>) =
            self.base_files.iter().cloned().partition(|indexed| position_keys.is_promoted(&indexed.file));
        let retired_files = self.promoted_parts.iter().flat_map(|part| &part.sources);
        let mut described = Self { base_files: retired_files.cloned().chain(other_files).collect(), ..Self::default() };
        remove_repeated_descriptions(&mut described.base_files);
        described.sort_base_files();
        described.base_files.iter_mut().filter(|indexed| indexed.file.is_written()).try_for_each(mark_hugeints)?;

        let declared_columns = self.columns.iter().chain(&self.absent_columns).filter(|column| column.is_declared);
        let inherited_types =
            declared_columns.clone().map(|column| (column.name.clone(), column.data_type.clone())).collect_vec();
        let options = SchemaOptions { declared_types: declared_types.to_vec(), ignores_partitions: false };
        let columns = infer_columns(url, &described.base_files, &options, &inherited_types)?;
        let has_new_type = |column: &&TableColumn| {
            find_column(&self.columns, &column.name).is_none_or(|old| old.data_type != column.data_type)
        };
        remove_repeated_descriptions(&mut promoted_files);
        check_promoted_types(&promoted_files, columns.iter().filter(has_new_type))?;
        columns.iter().try_for_each(|column| self.check_promoted_directories(column))?;
        self.absent_columns =
            declared_columns.filter(|column| find_column(&columns, &column.name).is_none()).cloned().collect();
        self.columns = columns;
        Ok(())
    }

    /// Fails if `column` becomes a partition column, and a promoted file lacks the value in the directory of its source.
    fn check_promoted_directories(&self, column: &TableColumn) -> Result<()> {
        let is_same_partition = |old: &TableColumn| old.is_partition && old.name.eq_ignore_ascii_case(&column.name);
        if !column.is_partition || self.columns.iter().any(is_same_partition) {
            return Ok(());
        }
        let parts = (self.promoted_parts.iter()).filter(|part| {
            !part.file_keys.is_empty() && !part.columns.iter().any(|old| is_same_partition(&old.column))
        });
        let mut sources = parts.flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        match sources.find(|file| !file.is_written() && column.is_in_directory(file.get_partition_path())) {
            Some(file) => {
                Err(CatalogError::PromotedWithoutPartition { column: column.name.clone(), key: file.key.clone() })
            }
            None => Ok(()),
        }
    }

    /// Drops the parts that are invalid or have a damaged file. Fails if the scan list would gain an archived file, or
    /// would have a damaged one.
    pub(crate) fn drop_invalid_parts(&mut self, written_changes: &WrittenChanges) -> Result<()> {
        let part_files = self.parts.iter_mut().flat_map(|part| part.files.iter_mut().chain(&mut part.sources));
        for IndexedFile { file, .. } in self.base_files.iter_mut().chain(part_files) {
            if let Some(Some(etag)) = written_changes.get(&file.key) {
                file.etag.clone_from(etag);
            }
        }
        let is_damaged = |key: &str| written_changes.get(key) == Some(&None);
        let (base_files, columns) = (index_by_key(&self.base_files), self.interpret_columns()?);
        let mut returning_files = Vec::new();
        for part in std::mem::take(&mut self.parts) {
            if part.is_valid(&base_files, &columns)? && !iterate_keys(&part.files).any(is_damaged) {
                self.parts.push(part);
            } else {
                returning_files.extend(iterate_keys(&part.sources).filter_map(|key| Some(&base_files.get(key)?.file)));
            }
        }
        let archived_files = returning_files.iter().filter(|file| file.storage_class == StorageClass::Archived);
        refuse_archived_sources(archived_files.map(|file| file.key.as_str()))?;
        let sources = self.index_parts_by_source();
        match iterate_keys(&self.base_files).find(|key| is_damaged(key) && !sources.contains_key(key)) {
            Some(key) => Err(CatalogError::WrittenFileDamaged(locate_file("", key))),
            None => Ok(()),
        }
    }
}

impl PlannedRefresh<'_> {
    /// `files` describes the Parquet files among `new_objects`. The returned state needs its new columns, and then
    /// [`TableState::drop_invalid_parts`].
    pub fn add_files(&mut self, mut files: Vec<IndexedFile>) -> TableState {
        files.iter_mut().for_each(|indexed| indexed.file.deleted_rows = self.bitmaps.remove(indexed.file.key.as_str()));
        let mut state = std::mem::take(&mut self.state);
        // A footer that was read again describes its source better.
        let files_by_key = index_by_key(&files);
        for source in state.parts.iter_mut().flat_map(|part| &mut part.sources) {
            if let Some(new) = files_by_key.get(&*source.file.key).filter(|new| new.file.has_same_rows(&source.file)) {
                source.clone_from(new);
            }
        }
        state.base_files.extend(files);
        state.sort_base_files();
        state
    }
}

fn refuse_archived_sources<'a>(keys: impl Iterator<Item = &'a str>) -> Result<()> {
    let keys = keys.map(str::to_owned).collect_vec();
    if keys.is_empty() { Ok(()) } else { Err(CatalogError::SourcesArchived(keys)) }
}

/// A `DECIMAL(38, 0)` that coldq has written is a `HUGEINT`.
pub(crate) fn mark_hugeints(written: &mut IndexedFile) -> Result<()> {
    let layout = decode_layouts(std::slice::from_ref(&written.layout))?.remove(0);
    let indices = layout.columns.iter().positions(|column| list_leaf_types(&column.sql_type).contains(&HUGEINT));
    written.file.value_traits.extend(indices.map(|index| (index, ValueTrait::Has38Digits)));
    Ok(())
}

/// Fails if one of `columns` cannot read the values of a promoted file.
fn check_promoted_types<'a>(files: &[IndexedFile], columns: impl Iterator<Item = &'a TableColumn>) -> Result<()> {
    let (files, layouts) = separate_layouts(files);
    let layouts = decode_layouts(&layouts)?;
    for (column, file) in columns.cartesian_product(&files) {
        let layout = &layouts[file.layout_index as usize];
        let stored = layout.find_column(&column.name).map(|index| ColumnSource::new(file, layout, index));
        if stored.is_some_and(|stored| stored.has_values() && !is_convertible(&stored.data_type, &column.data_type)) {
            return Err(CatalogError::PromotedTypeChanged(column.name.clone()));
        }
    }
    Ok(())
}
