//! Applies a listing of a table's URL to its state. It compares keys and ETags, and never rows.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use itertools::Itertools;

use super::decisions::{PendingDecisions, SkippedFile};
use super::moved_files::AbsentFiles;
use super::named_files::{NameMatch, NamedFiles};
use super::promotion_checks::list_related_keys;
use super::remembered_files::{RememberedFile, Retirement};
use super::{RememberedFiles, TableState, index_by_key, iterate_keys};
use crate::{CatalogError, DataFile, IndexedFile, Result, TableSettings, locate_file};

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
    /// The keys or URLs of files to skip. One that ends in `/` names a directory. The more specific option counts for a
    /// new file, and `accepted_names` if both have its directory.
    pub retired_names: Vec<String>,
    /// The same for files to add although they match a remembered file. Only its own key or URL names a retired file.
    pub accepted_names: Vec<String>,
    /// The column that says to which day a file belongs. The table stores it.
    pub day_column: Option<String>,
}

/// The written files whose objects are not as recorded, by key: the new ETag of each, or `None` if it is damaged.
pub(crate) type WrittenChanges = HashMap<String, Option<String>>;

/// A refresh that lacks only the footers of `new_objects`.
pub(crate) struct PlannedRefresh<'a> {
    /// Has the known base files. Its parts may be invalid.
    state: TableState,
    pub new_objects: Vec<&'a ObjectSummary>,
    pub decisions: PendingDecisions<'a>,
    /// If there is any, the refresh must fail. `--accept` answers one, so the error needs the questions about new files too.
    pub refusals: Vec<CatalogError>,
    /// The deletion bitmaps of the base files among them, by key.
    bitmaps: HashMap<&'a str, Bytes>,
}

impl TableState {
    /// `objects` is the listing of `url`, and `settings` are the table's. Without `reuses_indexes`, the footers of all
    /// files are read again. With `is_copied`, an overwritten source of a part needs a decision.
    pub(crate) fn plan_refresh<'a>(
        &self,
        url: &ObjectLocation,
        objects: &'a [ObjectSummary],
        choices: &RefreshChoices,
        settings: &TableSettings,
        reuses_indexes: bool,
        is_copied: bool,
    ) -> Result<PlannedRefresh<'a>> {
        let listed_keys = objects.iter().map(|object| object.key.as_str());
        let retired_names = NamedFiles::new(url, &choices.retired_names, listed_keys.clone())?;
        let accepted_names = NamedFiles::new(url, &choices.accepted_names, listed_keys)?;
        let base_files = index_by_key(&self.base_files);
        let outdated_parts = self.parts.iter().filter(|part| part.is_outdated());
        let outdated_keys: HashSet<&str> = outdated_parts.flat_map(|part| iterate_keys(&part.sources)).collect();
        let mut state = self.clone();
        state.end_superseded_retirements();
        let retirements = state.classify_retired_files(settings.has_deletions);
        let mut absent_files = AbsentFiles::new(self, objects, settings.has_deletions);

        let may_remove_rows = choices.missing_files == Some(MissingFiles::Drop);
        let mut decisions = PendingDecisions { may_remove_rows, ..PendingDecisions::default() };
        let (mut known_files, mut new_objects, mut bitmaps) = (Vec::new(), Vec::new(), HashMap::new());
        let (mut kept_objects, mut ignored_files, mut overwritten_files) = (Vec::new(), Vec::new(), Vec::new());
        for object @ ObjectSummary { key, etag, .. } in objects {
            let (key, base_file) = (key.as_str(), base_files.get(key.as_str()));
            let retirement = retirements.get(&(key, etag.as_str())).copied();
            // Retiring an overwritten base file removes its rows, so a directory does not name it.
            let retire_match =
                retired_names.find_match(key).filter(|&name| name == NameMatch::Key || base_file.is_none());
            let accept_match = accepted_names.find_match(key);
            let stays_retired = retirement.is_some() && accept_match != Some(NameMatch::Key);
            if let Some(&known) = base_file.filter(|known| known.file.etag == *etag) {
                if retire_match.is_some() {
                    return Err(CatalogError::BaseFileRetired(key.to_owned()));
                } else if !reuses_indexes
                    || known.file.size != object.size && object.storage_class != StorageClass::Archived
                    || outdated_keys.contains(key)
                {
                    // Any other bitmaps are those of a log.
                    let bitmap = known.file.deleted_rows.clone().filter(|_| settings.has_deletions);
                    bitmaps.extend(bitmap.map(|bitmap| (key, bitmap)));
                    new_objects.push(object);
                } else {
                    let file = DataFile { storage_class: object.storage_class, ..known.file.clone() };
                    known_files.push(IndexedFile { file, layout: known.layout.clone(), index: known.index.clone() });
                }
            } else if !stays_retired
                && retire_match != Some(NameMatch::Key)
                && let Some(absent_file) = absent_files.match_object(object, retire_match <= accept_match)
            {
                if !absent_file.is_base_file {
                    let PendingDecisions { returned_keys, accepted_returned_keys, .. } = &mut decisions;
                    if accept_match.is_some() { accepted_returned_keys } else { returned_keys }.insert(key);
                }
                overwritten_files.extend(base_file.filter(|_| accept_match.is_none()).map(|known| &known.file));
                bitmaps.extend(absent_file.deleted_rows.map(|bitmap| (key, bitmap.clone())));
                new_objects.push(object);
            } else if retire_match.min(accept_match) == Some(NameMatch::Key) {
                return Err(CatalogError::FileRetiredAndAccepted(key.to_owned()));
            } else if retire_match > accept_match || stays_retired {
                ignored_files.extend(retirement.is_none().then(|| RememberedFile::new(key, etag, true)));
                if retirement != Some(Retirement::Promoted) {
                    let skipped_file = SkippedFile {
                        object,
                        is_ignored: retirement != Some(Retirement::Deleted),
                        is_confirmed: retire_match.is_some(),
                        is_in_accepted_directory: accept_match.is_some(),
                    };
                    decisions.skipped_files.insert(key, skipped_file);
                }
                continue;
            } else {
                let keys =
                    if accept_match.is_some() { &mut decisions.accepted_keys } else { &mut decisions.unconfirmed_keys };
                keys.insert(key);
                new_objects.push(object);
            }
            kept_objects.push(object);
        }

        let kept_keys = kept_objects
            .iter()
            .map(|object| object.key.as_str())
            .chain(absent_files.iterate_moved_versions().map(|(key, _)| key));
        let kept_keys: HashSet<&str> = kept_keys.collect();
        let removed_files = self.iterate_listed_files().filter(|file| !kept_keys.contains(file.key.as_str()));
        decisions.removed_keys = removed_files.filter(|file| file.row_count > 0).map(|file| file.key.clone()).collect();
        let keeps_sources = !may_remove_rows && (choices.missing_files.is_some() || !settings.drops_missing_files);
        // A moved file replaces the rows at its destination, unless those have moved too.
        let moved_versions: HashSet<_> = absent_files.iterate_moved_versions().collect();
        overwritten_files.retain(|file| !moved_versions.contains(&file.get_version()));
        let overwritten_keys = overwritten_files.iter().map(|file| file.key.as_str()).collect();
        let refusals =
            self.check_removed_rows(&decisions, kept_keys, &overwritten_keys, &kept_objects, keeps_sources, is_copied)?;
        let archived_objects = new_objects.iter().filter(|object| object.storage_class == StorageClass::Archived);
        let archived_files = archived_objects.map(|object| (object.key.as_str(), object.size));
        refuse_archived_sources(archived_files.clone().map(|(key, _)| key).filter(|key| outdated_keys.contains(key)))?;
        CatalogError::refuse_archived_files(&url.bucket, archived_files)?;

        state.base_files.retain(|indexed| indexed.file.is_written());
        state.base_files.append(&mut known_files);
        absent_files.update_remembered_files(&mut state);
        state.unpromoted_files.extend(absent_files.follow_unlisted_marks(self, objects));
        if !ignored_files.is_empty() {
            state.remembered_files.push(RememberedFiles { files: ignored_files, ranges: Vec::new(), is_ignored: true });
        }
        Ok(PlannedRefresh { state, new_objects, decisions, refusals, bitmaps })
    }

    /// Fails with one error for all files whose rows need a decision to be removed, since `--missing-files drop` answers
    /// several of the questions at once. `objects` stay or become base files, and `kept_keys` also has those of moved files.
    /// `overwritten_keys` are the unconfirmed destinations of moves. If `--accept` answers a refusal, it returns them all instead.
    fn check_removed_rows<'a>(
        &'a self,
        decisions: &'a PendingDecisions<'_>,
        mut kept_keys: HashSet<&'a str>,
        overwritten_keys: &HashSet<&str>,
        objects: &[&ObjectSummary],
        keeps_sources: bool,
        is_copied: bool,
    ) -> Result<Vec<CatalogError>> {
        let list_keys = |files: &[&DataFile]| files.iter().map(|file| file.key.clone()).sorted().collect_vec();
        let sources = self.parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        let is_overwritten = |file: &&DataFile| {
            file.row_count > 0
                && (decisions.unconfirmed_keys.contains(&*file.key) || overwritten_keys.contains(&*file.key))
        };
        let mut refusals = Vec::new();

        // Each refusal adds its files to `kept_keys`, so that no later one names them as missing.
        let skipped_keys = decisions.removed_keys.iter().filter(|key| decisions.skipped_files.contains_key(&***key));
        if !decisions.may_remove_rows && skipped_keys.clone().next().is_some() {
            refusals.push(CatalogError::RetirementRemovesRows(skipped_keys.clone().cloned().collect()));
            kept_keys.extend(skipped_keys.map(String::as_str));
        }
        let files = sources.clone().filter(|file| !kept_keys.contains(&*file.key) && !file.is_written()).collect_vec();
        if keeps_sources && !files.is_empty() {
            let related_keys = list_related_keys(&files, objects.iter().copied());
            refusals.push(CatalogError::SourcesMissing { missing_keys: list_keys(&files), related_keys });
            kept_keys.extend(files.iter().map(|file| file.key.as_str()));
        }
        let is_dropped = |file: &&DataFile| file.row_count > 0 && !kept_keys.contains(&*file.key);
        let mut files = self.list_unpromoted_files();
        files.retain(|file| is_overwritten(file) || is_dropped(file) && !decisions.may_remove_rows);
        let mut needs_acceptance = files.iter().any(is_overwritten);
        if !files.is_empty() {
            refusals.push(CatalogError::UnpromotedFilesLost(list_keys(&files)));
        }
        let files = sources.filter(is_overwritten).collect_vec();
        if is_copied && !files.is_empty() {
            refusals.push(CatalogError::SourcesOverwrittenAfterCopy(list_keys(&files)));
            needs_acceptance = true;
        }
        if needs_acceptance { Ok(refusals) } else { CatalogError::combine_refusals(refusals).map(|()| Vec::new()) }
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
        state.end_superseded_retirements();
        state.remove_unlisted_marks();
        state
    }
}

fn refuse_archived_sources<'a>(keys: impl Iterator<Item = &'a str>) -> Result<()> {
    let keys = keys.map(str::to_owned).collect_vec();
    if keys.is_empty() { Ok(()) } else { Err(CatalogError::SourcesArchived(keys)) }
}
