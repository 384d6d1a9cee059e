//! Makes the first refresh of a converted table index again what formats 1 and 2 indexed.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};

use coldq_aws::{ObjectSummary, StorageClass};

use super::misindexed_tables::find_hidden_file;
use super::{ALL_ROWS, UpgradeState};
use crate::TableRecord;
use crate::tables::state::{RememberedFile, RememberedFiles, TableState};

/// Differs from the size of every Parquet file, so the next refresh reads the footer and describes the file anew.
pub(crate) const UNKNOWN_SIZE: u64 = 0;

impl TableRecord {
    /// Makes a refresh with the listing `objects` read again what formats 1 and 2 have indexed. `state` is that of this
    /// converted record. Returns what the refreshed table inherits.
    pub(crate) fn prepare_refresh(&self, state: &mut Cow<'_, TableState>, objects: &[ObjectSummary]) -> UpgradeState {
        let mut next = UpgradeState { outdated_format: None, has_missing_originals: false, ..self.upgrade.clone() };
        let moved_files = find_moved_files(&std::mem::take(&mut next.retired_originals), state, objects);
        if !moved_files.is_empty() {
            let group = RememberedFiles { files: moved_files, ranges: Vec::new(), is_ignored: true };
            state.to_mut().remembered_files.push(group);
        }
        let mut outdated_columns = std::mem::take(&mut next.outdated_columns);
        if outdated_columns.remove(ALL_ROWS).is_some() {
            // A refresh cannot take the rows of a hidden file out of a promoted copy.
            let sources = state.promoted_parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
            let files = sources.filter(|file| !file.is_written()).map(|file| (&file.key, None)).collect();
            next.unverified_columns
                .extend(find_hidden_file(&self.url, files).map(|cause| (ALL_ROWS.to_owned(), cause)));
        }
        if state.promoted_parts.iter().flat_map(|part| &part.columns).any(|column| column.reader_revision == 0) {
            next.unverified_columns.extend(outdated_columns);
        }
        if self.upgrade.outdated_format.is_some() {
            let state = state.to_mut();
            state.columns.iter_mut().for_each(|column| column.is_declared &= !self.upgrade.has_implicit_declarations());
            // An archived file keeps its description, unless a log may have been applied to that wrongly.
            let is_read =
                |object: &&ObjectSummary| object.storage_class != StorageClass::Archived || self.snapshot.is_some();
            let mut keys: HashSet<&String> = objects.iter().filter(is_read).map(|object| &object.key).collect();
            let files = state.base_files.iter_mut().filter(|indexed| keys.contains(&indexed.file.key));
            files.for_each(|indexed| indexed.file.size = UNKNOWN_SIZE);
            if self.upgrade.has_missing_originals {
                // Format 2 may have listed a compaction of them, and a refresh checks only new and overwritten files.
                state
                    .parts
                    .iter()
                    .flat_map(|part| &part.sources)
                    .for_each(|indexed| _ = keys.remove(&indexed.file.key));
                let files = state.base_files.iter_mut().filter(|indexed| keys.contains(&indexed.file.key));
                files.for_each(|indexed| indexed.file.etag.clear());
            }
        }
        next
    }
}

/// Returns the ETag of each new object that may be a missing one of `retired_originals`, with that original's key.
/// Nobody chose to retire those, so such an object needs a decision. An unknown size matches every object.
fn find_moved_files(
    retired_originals: &BTreeMap<String, Option<u64>>,
    state: &TableState,
    objects: &[ObjectSummary],
) -> Vec<RememberedFile> {
    if retired_originals.is_empty() {
        return Vec::new();
    }
    let listed_keys: HashSet<&String> = objects.iter().map(|object| &object.key).collect();
    let missing_originals = retired_originals.iter().filter(|(key, _)| !listed_keys.contains(key));
    let keys_by_size: HashMap<_, _> = missing_originals.map(|(key, size)| (*size, key)).collect();
    let known_keys: HashSet<&String> =
        state.iterate_listed_files().map(|file| &file.key).chain(retired_originals.keys()).collect();
    let remember_etag = |object: &ObjectSummary| {
        let key = (*keys_by_size.get(&Some(object.size)).or(keys_by_size.get(&None))?).clone();
        Some(RememberedFile { key, etag: object.etag.clone(), ..RememberedFile::default() })
    };
    objects.iter().filter(|object| !known_keys.contains(&object.key)).filter_map(remember_etag).collect()
}
