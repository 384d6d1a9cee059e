//! Decides what a restore does with a part whose source was deleted or overwritten.
//!
//! Invariant: after a restore, no plain refresh removes rows that only such a part has, unless it would have without the
//! restore. And a restore promotes no part beside a file that may have replaced a deleted source.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use coldq_aws::{ObjectSummary, StorageClass};
use itertools::Itertools;

use super::restore::Restoration;
use crate::listing::key_matcher::find_literal_prefix;
use crate::{Catalog, DataFile, Part, PartSelection, Result, TableRecord};

fn iterate_listed_sources(part: &Part) -> impl Iterator<Item = &DataFile> {
    part.sources.iter().map(|indexed| &indexed.file).filter(|file| !file.is_written())
}

impl Catalog {
    /// Returns the key and the ETag of each listed source of a part of `table`.
    async fn list_part_sources(&self, table: Option<&Arc<TableRecord>>) -> Result<HashSet<(String, String)>> {
        let Some(table) = table.filter(|table| table.snapshot.is_none()) else { return Ok(HashSet::new()) };
        let record = self.convert_table(table).await?;
        let state = self.load_files(&record, &[]).await?.load_state().await?;
        let sources = state.parts.iter().flat_map(iterate_listed_sources);
        Ok(sources.map(|file| (file.key.clone(), file.etag.clone())).collect())
    }

    /// Returns `table` with each part promoted that alone has the rows of a missing source. If another file may have them
    /// too, the next refresh asks instead. A source that a part of `current` has is left to that refresh as well, and so
    /// is an overwritten one if `is_copied`, since that refresh then asks about it.
    pub(super) async fn protect_orphaned_parts(
        &self,
        table: Arc<TableRecord>,
        current: Option<&Arc<TableRecord>>,
        is_copied: bool,
    ) -> Result<(Arc<TableRecord>, Restoration)> {
        let mut restoration = Restoration::default();
        if table.settings.state_names.is_empty() {
            return Ok((table, restoration));
        }
        let mut state = self.load_files(&table, &[]).await?.load_state().await?;
        if state.parts.iter().flat_map(iterate_listed_sources).next().is_none() {
            return Ok((table, restoration));
        }
        let prefix = find_literal_prefix(&table.url).unwrap_or_else(|| table.url.join(""));
        let keys = state.iterate_listed_files().map(|file| &file.key).chain([&prefix.key]).collect();
        let objects = self.list_enclosing_objects(&table.url.bucket, keys).await?;
        let is_missing =
            |file: &&DataFile| objects.get(&file.key).is_none_or(|object| object.etag != file.etag && !is_copied);
        if !state.parts.iter().flat_map(iterate_listed_sources).any(|file| is_missing(&file)) {
            return Ok((table, restoration));
        }
        let current_sources = self.list_part_sources(current).await?;
        let is_orphaned = |part: &Part| {
            let mut files = iterate_listed_sources(part).filter(is_missing);
            files.any(|file| !current_sources.contains(&(file.key.clone(), file.etag.clone())))
        };
        // A refresh does not ask about an overwritten source, unless its part is promoted.
        let list_deleted_sources =
            |part| iterate_listed_sources(part).filter(|file| !objects.contains_key(&file.key)).collect_vec();
        let parts = state.parts.iter().enumerate().filter(|(_, part)| is_orphaned(part));
        let deleted_sources: HashMap<_, _> = parts.map(|(index, part)| (index, list_deleted_sources(part))).collect();

        let column_indices = state.list_promotion_columns(&PartSelection::All, table.settings.day_column.as_deref());
        let statistics = self.load_files(&table, &column_indices).await?.index_statistics();
        let new_objects = state.list_related_new_objects(&table.url, &deleted_sources, &objects, &table.settings)?;
        let is_readable = |object: &&ObjectSummary| object.storage_class != StorageClass::Archived;
        let new_objects = new_objects.into_iter().filter(is_readable).collect();
        let new_statistics = self.read_statistics(&table.url.bucket, new_objects, statistics.columns.clone()).await?;
        let replacements =
            state.find_replacements(&deleted_sources, &objects, &statistics, &new_statistics, &table.settings)?;

        let mut part_indices = Vec::new();
        for (index, keys) in replacements {
            if keys.is_empty() {
                let files = iterate_listed_sources(&state.parts[index]).filter(is_missing);
                restoration.missing_keys.extend(files.map(|file| file.key.clone()));
                part_indices.push(index);
            } else {
                restoration.undecided_keys.extend(deleted_sources[&index].iter().map(|file| file.key.clone()));
                restoration.related_keys.extend(keys);
            }
        }
        let mut record = TableRecord::clone(&table);
        if !restoration.undecided_keys.is_empty() {
            restoration.day_columns = state.list_ambiguous_day_columns(&table.settings);
            restoration.has_withdrawn_choice = std::mem::take(&mut record.settings.drops_missing_files);
        }
        if !part_indices.is_empty() {
            restoration.promoted_part_count = part_indices.len();
            state.promote_parts(&part_indices, &statistics)?;
            record.settings.state_names = self.store_state(&state, &record.settings.state_names).await?;
        }
        Ok((Arc::new(record), restoration))
    }
}
