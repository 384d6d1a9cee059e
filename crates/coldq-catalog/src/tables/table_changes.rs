//! The changes that statements and commands make to an existing table.
//!
//! A change is planned on one version, and applied to whichever version its commit extends. So it conflicts only with
//! the commits that have changed the files that it depends on.

use std::collections::HashMap;
use std::sync::Arc;

use coldq_aws::{ObjectLocation, ObjectSummary, list_objects_concurrently};
use futures::lock::Mutex;
use itertools::Itertools;

use crate::listing::key_matcher::find_literal_prefix;
use crate::tables::state::FileStatistics;
use crate::{
    Catalog, CatalogError, DatasetVersion, IndexedFile, Part, PartSelection, Result, TableOrder, TableRecord,
    TableState,
};

#[derive(Debug, Clone)]
pub enum TableChange {
    /// Adds written base files.
    Insert(Vec<IndexedFile>),
    /// Adds parts with one order, and stores that as the table's. `directories` are those of their writes.
    AddParts { parts: Vec<Part>, directories: Vec<ObjectLocation> },
    /// Replaces the record `planned` by `next`, a result of [`crate::PlannedDeletion::store_table`].
    Delete { planned: Arc<TableRecord>, next: Arc<TableRecord> },
}

/// The effect of `table promote`.
#[derive(Debug, Default)]
pub struct Promotion {
    /// The new version, or the latest one if `part_count` is 0.
    pub version_number: u64,
    pub part_count: usize,
    /// The user's files that the table no longer needs.
    pub retired_keys: Vec<String>,
    /// The files that may repeat the promoted rows of a missing or overwritten source.
    pub related_keys: Vec<String>,
}

fn find_table_mut<'a>(version: &'a mut DatasetVersion, name: &str) -> Result<&'a mut Arc<TableRecord>> {
    version.find_table_mut(name).ok_or_else(|| CatalogError::TableNotFound(name.to_owned()))
}

impl Catalog {
    /// Stores what the changed table needs, and returns its record. Returns `None` if `change` conflicts with `record`.
    pub async fn apply_change(&self, record: &TableRecord, change: &TableChange) -> Result<Option<Arc<TableRecord>>> {
        match change {
            TableChange::Insert(files) => self.append_files(record, files).await.map(Some),
            TableChange::AddParts { parts, .. } => self.add_parts(record, parts).await,
            TableChange::Delete { planned, next } => Ok((**planned == *record).then(|| Arc::clone(next))),
        }
    }

    /// Inserted files come last among the base files and in the scan list, so the rest of the state stays.
    async fn append_files(&self, record: &TableRecord, new_files: &[IndexedFile]) -> Result<Arc<TableRecord>> {
        let record = &*self.convert_table(record).await?;
        let files = self.load_files(record, &[]).await?;
        record.settings.refuse_untyped_values(new_files)?;
        let old_files = files.iterate_files().map(|file| files.reuse_file(file));
        let mut new_record = files.build_record(old_files.chain(new_files.iter().cloned()).collect()).await?;
        self.store_manifests(&mut new_record).await?;
        Ok(Arc::new(new_record))
    }

    async fn add_parts(&self, record: &TableRecord, parts: &[Part]) -> Result<Option<Arc<TableRecord>>> {
        let record = &*self.convert_table(record).await?;
        let files = self.load_files(record, &[]).await?;
        let mut state = files.load_state().await?;
        if !state.add_parts(parts)? {
            return Ok(None);
        }
        // No refresh can invalidate a part of such a table, so its sources would only take up space.
        if state.is_created_table(record) {
            let part_indices = (state.parts.len() - parts.len()..state.parts.len()).collect_vec();
            state.promote_parts(&part_indices, &FileStatistics::default())?;
        }
        let mut new_record = files.store_next_record(&state).await?;
        new_record.settings.order = parts.first().map(|part| part.order.clone());
        Ok(Some(Arc::new(new_record)))
    }

    /// Stores `order` for later runs of `table optimize`. Returns `None` if table `name` has it already.
    pub async fn store_order(&self, base: DatasetVersion, name: &str, order: &TableOrder) -> Result<Option<u64>> {
        let edit_version = async |mut version: DatasetVersion| {
            let old_order = Arc::make_mut(find_table_mut(&mut version, name)?).settings.order.replace(order.clone());
            Ok((old_order.as_ref() != Some(order)).then_some(version))
        };
        self.update_version(base, edit_version).await
    }

    /// Returns the objects that may be base files of `state`, by the keys that those have.
    pub(super) async fn list_base_objects(
        &self,
        bucket: &str,
        state: &TableState,
    ) -> Result<HashMap<String, ObjectSummary>> {
        let mut objects =
            if state.has_written_base_files() { self.list_written_objects().await? } else { HashMap::new() };
        let keys = state.iterate_listed_files().map(|file| &file.key).collect();
        objects.extend(self.list_enclosing_objects(bucket, keys).await?);
        Ok(objects)
    }

    /// Returns all written objects, and those under the URL of `record` unless the table is from `CREATE TABLE`.
    async fn list_table_objects(
        &self,
        record: &TableRecord,
        state: &TableState,
    ) -> Result<HashMap<String, ObjectSummary>> {
        let (url, mut objects) = (&record.url, self.list_written_objects().await?);
        let prefix = find_literal_prefix(url).unwrap_or_else(|| url.join(""));
        let mut keys = state.iterate_listed_files().map(|file| &file.key).collect_vec();
        keys.extend((!state.is_created_table(record)).then_some(&prefix.key));
        objects.extend(self.list_enclosing_objects(&url.bucket, keys).await?);
        Ok(objects)
    }

    /// Returns the objects under the common prefix of `keys`, by key.
    pub(crate) async fn list_enclosing_objects(
        &self,
        bucket: &str,
        keys: Vec<&String>,
    ) -> Result<HashMap<String, ObjectSummary>> {
        let Some((first, last)) = keys.into_iter().minmax().into_option() else { return Ok(HashMap::new()) };
        let prefix: String =
            std::iter::zip(first.chars(), last.chars()).map_while(|(a, b)| (a == b).then_some(a)).collect();
        let listing = list_objects_concurrently(self.store.as_ref(), &ObjectLocation::new(bucket, prefix)).await?;
        Ok(listing.into_iter().map(|object| (object.key.clone(), object)).collect())
    }

    /// Makes the parts in `selection` base files of table `name`, and retires their sources. It changes no manifest.
    /// `accepted_names` are the keys, URLs or directories of sources that the user has confirmed to repeat no other.
    pub async fn promote_parts(
        &self,
        name: &str,
        selection: &PartSelection,
        accepted_names: &[String],
    ) -> Result<Promotion> {
        let last_promotion = Mutex::new(Promotion::default());
        let edit_version = async |mut version: DatasetVersion| {
            let version_number = version.number;
            let takes_overwritten_sources =
                matches!(selection, PartSelection::UnreadableSources) && self.is_table_copied(&version, name).await?;
            let record = find_table_mut(&mut version, name)?;
            record.check_is_writable()?;
            *record = Arc::new(self.convert_table(record).await?.into_owned());
            let mut state = self.load_files(record, &[]).await?.load_state().await?;
            // An earlier listing would lack the sources of the parts that were added since.
            let column_indices = state.list_promotion_columns(selection, record.settings.day_column.as_deref());
            let (objects, files) =
                futures::try_join!(self.list_table_objects(record, &state), self.load_files(record, &column_indices))?;
            let statistics = files.index_statistics();
            let mut part_indices = state.select_parts(&record.url, selection, &objects, &statistics)?;
            // Beside a missing source, the promotion may be meant for that alone, so an overwritten one must be named.
            let mut sources = state.parts.iter().flat_map(|part| &part.sources);
            if takes_overwritten_sources && sources.all(|indexed| objects.contains_key(&indexed.file.key)) {
                part_indices = part_indices.into_iter().merge(state.find_overwritten_parts(&objects)).dedup().collect();
            }
            let related_keys = state.check_promotion(&record.url, &part_indices, &objects)?;
            self.check_unseen_files(record, &state, selection, &part_indices, &objects).await?;
            self.check_deliveries(record, &state, &part_indices, &objects, accepted_names).await?;
            let sources =
                part_indices.iter().flat_map(|&index| &state.parts[index].sources).map(|indexed| &indexed.file);
            let retired_keys =
                sources.filter(|file| !file.is_written()).map(|file| file.key.clone()).sorted().collect();
            *last_promotion.lock().await =
                Promotion { version_number, part_count: part_indices.len(), retired_keys, related_keys };
            if part_indices.is_empty() {
                return Ok::<_, CatalogError>(None);
            }
            state.promote_parts(&part_indices, &statistics)?;
            let state_names = self.store_state(&state, &record.settings.state_names).await?;
            Arc::make_mut(record).settings.state_names = state_names;
            Ok(Some(version))
        };
        let number = self.update_version(self.load_version(None).await?, edit_version).await?;
        let promotion = last_promotion.into_inner();
        Ok(Promotion { version_number: number.unwrap_or(promotion.version_number), ..promotion })
    }
}
