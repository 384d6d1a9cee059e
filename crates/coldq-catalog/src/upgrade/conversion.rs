//! Derives a table's state from what formats 1 to 3 stored.
//!
//! Invariant: the state has the stored scan list, so every row stays, in its order. A sorted copy that may be the only
//! holder of some rows is promoted, and any other becomes a part.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap, HashSet};

use bytes::Bytes;
use coldq_aws::{CloudErrorKind, GetOptions, StorageClass};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use serde::de::DeserializeOwned;

use super::first_refresh::UNKNOWN_SIZE;
use super::misread_columns::Format2History;
use super::records::{DeletedOriginals, RestoredOriginals};
use super::writes::LegacyWrite;
use super::{Origin, UpgradeState};
use crate::columns::hive::infer_partitions;
use crate::encoding::decode_record;
use crate::footers::value_traits::ValueTrait;
use crate::tables::state::{
    ColumnInterpretation, FileStatistics, Part, PromotedPart, RememberedFile, RememberedFiles, TableState,
    mark_hugeints,
};
use crate::tables::table_builder::{CONCURRENT_MANIFEST_COUNT, IndexSource, TableBuilder};
use crate::{
    Catalog, CatalogError, DataFile, FileIndex, Granularity, IndexedFile, Result, TableColumn, TableFiles, TableOrder,
    TableRecord,
};

impl Catalog {
    /// Returns `record` in the current format, and stores the objects that the result names.
    pub async fn convert_table<'a>(&self, record: &'a TableRecord) -> Result<Cow<'a, TableRecord>> {
        let Some(origin) = &record.upgrade.origin else { return Ok(Cow::Borrowed(record)) };
        let files = self.load_files(record, &[]).await?;
        let (state, upgrade) = Box::pin(self.derive_state(&files, origin)).await?;
        let mut converted = record.clone();
        if origin.listing_format < 3 || !origin.unbounded_columns.is_empty() {
            let scan_list = self.read_scan_list(record, origin).await?;
            let builder = TableBuilder::with_columns(record.url.clone(), scan_list, &state.columns)?;
            converted = TableRecord { snapshot: record.snapshot, ..builder.build_record(self.store.as_ref()).await? };
            self.store_manifests(&mut converted).await?;
        }
        converted.manifests.iter_mut().for_each(|manifest| manifest.legacy = None);
        converted.settings.state_names = self.store_state(&state, &[]).await?;
        Ok(Cow::Owned(TableRecord { upgrade, ..converted }))
    }

    async fn derive_state(&self, files: &TableFiles<'_>, origin: &Origin) -> Result<(TableState, UpgradeState)> {
        let record = files.table.record;
        let scan_list = files.iterate_files().map(|file| files.reuse_file(file)).collect_vec();
        let (writes, deleted_originals, restored_originals): (_, DeletedOriginals, RestoredOriginals) = futures::try_join!(
            self.read_legacy_writes(record),
            self.read_named_set(&origin.deleted_originals),
            self.read_named_set(&origin.restored_originals),
        )?;
        let history = match writes.is_empty() || record.is_created() {
            true => Format2History::default(),
            false => self.read_format_2_history((&origin.table_name, record), u64::MAX).await?,
        };
        let mut upgrade = UpgradeState { origin: None, ..record.upgrade.clone() };
        upgrade.outdated_columns = self.find_misindexed_columns(record, origin).await?;
        upgrade.original_layouts.extend(history.list_original_layouts(origin, &writes));
        let format_2_copies = writes.iter().filter(|write| write.has_format_2_copy());
        let keys = format_2_copies.flat_map(|copy| copy.record.replaced_files.keys()).collect();
        let objects = self.list_enclosing_objects(&record.url.bucket, keys).await?;
        let is_archived =
            |key: &String| objects.get(key).is_some_and(|object| object.storage_class == StorageClass::Archived);

        let mut state = TableState { columns: record.columns.clone(), ..TableState::default() };
        state.absent_columns.clone_from(&origin.absent_columns);
        let mut base_keys: HashSet<String> = scan_list.iter().map(|indexed| indexed.file.key.clone()).collect();
        let (mut outdated_indices, mut promotions_are_exact) = (Vec::new(), Vec::new());
        for write in &writes {
            let misread_columns = history.find_misread_columns(record, write)?;
            // A refresh of format 2 forgot a partition column once only copies remained.
            for &(index, _) in &write.directory_statistics {
                let column = &mut state.columns[index];
                column.is_partition |= !misread_columns.contains_key(&column.name.to_ascii_lowercase());
            }
            let Some(mut part) = write.describe_part(&scan_list[write.file_range.clone()])? else {
                upgrade.keep_written_values(record, &history, misread_columns);
                continue;
            };
            part.columns = write.interpret_refused_directories(&misread_columns);
            // Format 2 did not record which deletions it had seen.
            let is_unrecorded = origin.listing_format == 2 && write.has_format_2_copy();
            let has_deleted_original =
                is_unrecorded && iterate_originals(&part.sources).any(|file| !objects.contains_key(&file.key));
            upgrade.has_missing_originals |= has_deleted_original;
            let cannot_return = |file: &DataFile| {
                deleted_originals.contains(&get_version(file))
                    || write.has_format_2_copy() && is_archived(&file.key)
                    || base_keys.contains(&file.key)
            };
            if write.record.has_inserted_rows
                || has_deleted_original
                || iterate_originals(&part.sources).any(cannot_return)
            {
                let originals =
                    iterate_originals(&part.sources).filter(|file| !deleted_originals.contains(&get_version(file)));
                upgrade.retired_originals.extend(originals.map(|file| (file.key.clone(), None)));
                state.promoted_parts.push(promote_part(part));
                promotions_are_exact.push(misread_columns.is_empty());
                upgrade.keep_written_values(record, &history, misread_columns);
            } else {
                part.files.iter().for_each(|indexed| _ = base_keys.remove(&indexed.file.key));
                base_keys.extend(part.sources.iter().map(|indexed| indexed.file.key.clone()));
                outdated_indices.extend((!misread_columns.is_empty()).then_some(state.parts.len()));
                state.parts.push(part);
                upgrade.outdated_columns.extend(misread_columns);
            }
        }
        let unsorted_files = scan_list.into_iter().filter(|indexed| base_keys.contains(&indexed.file.key));
        state.base_files = unsorted_files.chain(state.parts.iter().flat_map(|part| part.sources.clone())).collect();
        state.sort_base_files();
        set_interpretations(&mut state, &upgrade.original_layouts, &outdated_indices)?;
        state.remembered_files = self.remember_originals(record, &state, &restored_originals).await?;
        let recorded_originals = self.find_recorded_originals(&history, &state).await?;
        for (part, is_exact) in state.promoted_parts.iter_mut().zip(promotions_are_exact) {
            for source in &mut part.sources {
                let Some(recorded) = recorded_originals.get(&get_version(&source.file)) else { continue };
                upgrade
                    .retired_originals
                    .entry(source.file.key.clone())
                    .and_modify(|size| *size = Some(recorded.file.size));
                // Columns are inferred from the sources, and a misread copy may not have the types of its originals.
                if is_exact {
                    source.clone_from(recorded);
                }
            }
        }
        if origin.is_accepted {
            upgrade.accept_stored_values();
        }
        Ok((state, upgrade))
    }

    async fn read_named_set<T: DeserializeOwned + Ord>(&self, name: &Option<String>) -> Result<BTreeSet<T>> {
        let Some(name) = name else { return Ok(BTreeSet::new()) };
        let location = self.root.join(&format!("manifests/{name}"));
        decode_record(&self.store.get_object(&location, GetOptions::default()).await?.body)
    }

    /// Returns the files with their indexes, less the bounds that may be wrong.
    async fn read_scan_list(&self, record: &TableRecord, origin: &Origin) -> Result<Vec<IndexedFile>> {
        let describe_file = |(file, mut encoded_index): (DataFile, Bytes)| {
            if origin.unbounded_layouts.contains(&file.layout_index) {
                let mut index: FileIndex = postcard::from_bytes(&encoded_index)?;
                let entries = index.row_groups.iter_mut().flat_map(|row_group| &mut row_group.columns);
                // Every categorical of fastparquet has a hint.
                for entry in entries.filter(|entry| origin.listing_format == 1 || entry.distinct_count_hint.is_some()) {
                    (entry.minimum, entry.maximum) = (None, None);
                    entry.chunks.iter_mut().for_each(|chunk| chunk.column_index = None);
                }
                encoded_index = postcard::to_stdvec(&index)?.into();
            }
            let layout = record.layouts[file.layout_index as usize].clone();
            Ok(IndexedFile { file, layout, index: IndexSource::Encoded(encoded_index) })
        };
        self.read_legacy_indexes(record).await?.into_iter().map(describe_file).collect()
    }

    /// Returns the descriptions that format 2 had of the retired files of `state`, by key and ETag, unless `gc` has
    /// deleted their manifests.
    async fn find_recorded_originals(
        &self,
        history: &Format2History,
        state: &TableState,
    ) -> Result<HashMap<(String, String), IndexedFile>> {
        let retired_files = state.promoted_parts.iter().flat_map(|part| iterate_originals(&part.sources));
        let (keys, mut originals): (HashSet<&String>, _) =
            (retired_files.map(|file| &file.key).collect(), HashMap::new());
        let reads = history.input_manifests.iter().filter(|_| !keys.is_empty()).map(|(manifest, record)| {
            manifest.read_contents(self.store.as_ref(), Granularity::File, &[]).map(move |contents| (contents, record))
        });
        let mut reads = futures::stream::iter(reads.collect_vec()).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        while let Some((contents, record)) = reads.next().await {
            if !matches!(&contents, Err(CatalogError::Store(error)) if error.kind == CloudErrorKind::NotFound) {
                for file in contents?.files.into_iter().filter(|file| keys.contains(&file.key)) {
                    let (version, layout) = (get_version(&file), record.layouts[file.layout_index as usize].clone());
                    originals.insert(version, IndexedFile { file, layout, index: IndexSource::Footer });
                }
            }
        }
        Ok(originals)
    }

    /// Retires the originals of the promoted parts of `state`, with the ranges of their copies.
    async fn remember_originals(
        &self,
        record: &TableRecord,
        state: &TableState,
        restored_originals: &RestoredOriginals,
    ) -> Result<Vec<RememberedFiles>> {
        let has_range = |column: &TableColumn| {
            state.promoted_parts.iter().any(|part| column.has_remembered_range(&part.order, None))
        };
        let column_indices = state.columns.iter().positions(has_range).collect_vec();
        let columns = column_indices.iter().map(|&index| state.columns[index].clone()).collect();
        let statistics =
            FileStatistics { columns, ..self.load_files(record, &column_indices).await?.index_statistics() };
        let new_etags: HashMap<_, _> = restored_originals.iter().map(|(key, old, new)| ((key, old), new)).collect();
        let base_files: HashSet<_> = iterate_originals(&state.base_files).map(|file| (&file.key, &file.etag)).collect();
        let mut groups = Vec::new();
        for part in &state.promoted_parts {
            let versions = iterate_originals(&part.sources).flat_map(|DataFile { key, etag, .. }| {
                [etag].into_iter().chain(new_etags.get(&(key, etag)).copied()).map(move |etag| (key, etag))
            });
            let files = (versions.filter(|version| !base_files.contains(version)))
                .map(|(key, etag)| RememberedFile::new(key, etag, true))
                .collect_vec();
            let ranges = statistics.compute_ranges(part.file_keys.iter().map(String::as_str), &part.order)?;
            groups.extend((!files.is_empty()).then_some(RememberedFiles { files, ranges, is_ignored: false }));
        }
        Ok(groups)
    }
}

fn get_version(file: &DataFile) -> (String, String) {
    (file.key.clone(), file.etag.clone())
}

fn iterate_originals(files: &[IndexedFile]) -> impl Iterator<Item = &DataFile> {
    files.iter().map(|indexed| &indexed.file).filter(|file| !file.is_written())
}

fn promote_part(Part { files, sources, order, columns, .. }: Part) -> PromotedPart {
    let file_keys = files.into_iter().map(|indexed| indexed.file.key).collect();
    let position_key = iterate_originals(&sources).map(|file| file.key.clone()).min();
    PromotedPart { file_keys, position_key, sources, order, columns }
}

/// Adds the current columns to those of each part. Every part but those at `outdated_indices` has the values that its
/// sources give them.
fn set_interpretations(state: &mut TableState, original_layouts: &[Bytes], outdated_indices: &[usize]) -> Result<()> {
    let layouts = state.base_files.iter().map(|indexed| &indexed.layout).chain(original_layouts).unique().cloned();
    let files = layouts.map(|layout| IndexedFile { file: DataFile::default(), layout, index: IndexSource::Footer });
    let described = TableState { columns: state.columns.clone(), base_files: files.collect(), ..TableState::default() };
    let columns = described.interpret_columns()?;
    let promoted_columns = state.promoted_parts.iter_mut().map(|part| &mut part.columns);
    for part_columns in promoted_columns.chain(state.parts.iter_mut().map(|part| &mut part.columns)) {
        let all_columns = part_columns.iter().chain(&columns).cloned();
        *part_columns = all_columns.unique_by(|old| old.column.name.to_ascii_lowercase()).collect();
    }
    for &index in outdated_indices {
        state.parts[index].columns.iter_mut().for_each(|column| column.reader_revision = 0);
    }
    Ok(())
}

impl LegacyWrite {
    /// Returns the part, still without columns, if the write of `files` is a sorted copy.
    fn describe_part(&self, files: &[IndexedFile]) -> Result<Option<Part>> {
        let Some(order) = &self.record.order else { return Ok(None) };
        let order =
            TableOrder { partition_columns: order.partition_columns.clone(), sort_columns: order.sort_columns.clone() };
        let mut sources = match &self.sources {
            Some(sources) => {
                let describe_file = |file: DataFile| {
                    let layout = sources.layouts[file.layout_index as usize].clone();
                    IndexedFile { file, layout, index: IndexSource::Footer }
                };
                sources.files.iter().cloned().map_into().map(describe_file).collect()
            }
            None => self.approximate_sources(files)?,
        };
        sources.iter_mut().filter(|_| self.has_format_2_copy()).for_each(|indexed| indexed.file.size = UNKNOWN_SIZE);
        Ok(Some(Part { files: files.to_vec(), sources, position_key: None, order, columns: Vec::new() }))
    }

    /// Describes as partitions the `name=value` directories of the originals whose values the copy may lack. Their
    /// columns are refused until the user accepts them, so they need not also fail the refresh that makes them partitions.
    fn interpret_refused_directories(&self, misread_columns: &super::Refusals) -> Vec<ColumnInterpretation> {
        let keys = self.record.replaced_files.keys().filter(|_| self.has_format_2_copy()).map(String::as_str);
        (infer_partitions(keys).into_iter())
            .filter(|partition| misread_columns.contains_key(&partition.name.to_ascii_lowercase()))
            .map(|partition| TableColumn {
                is_partition: true,
                ..TableColumn::new(partition.name, partition.data_type)
            })
            .map(|column| ColumnInterpretation::new(column, Vec::new()))
            .collect()
    }

    /// Format 2 recorded only the keys and ETags of the originals, so each is described like the copy's `files`.
    fn approximate_sources(&self, files: &[IndexedFile]) -> Result<Vec<IndexedFile>> {
        let file_counts = files.iter().flat_map(|indexed| indexed.file.value_traits.iter().copied()).counts();
        let traits = (file_counts.into_iter())
            .filter(|((_, value_trait), file_count)| *value_trait != ValueTrait::AllNull || *file_count == files.len());
        let mut copy = IndexedFile { index: IndexSource::Footer, ..files[0].clone() };
        copy.file.value_traits = traits.map(|(value_trait, _)| value_trait).sorted().collect();
        mark_hugeints(&mut copy)?;
        let describe_original = |(key, etag): (&String, &String)| IndexedFile {
            file: DataFile { key: key.clone(), etag: etag.clone(), partition_path: None, ..copy.file.clone() },
            ..copy.clone()
        };
        let originals = self.record.replaced_files.iter().map(describe_original);
        Ok(originals.chain(self.record.has_inserted_rows.then(|| copy.clone())).collect())
    }
}

impl UpgradeState {
    /// Call it for a write whose files are base files, so that no refresh can correct its `misread_columns`.
    fn keep_written_values(
        &mut self,
        record: &TableRecord,
        history: &Format2History,
        misread_columns: super::Refusals,
    ) {
        self.unverified_columns.extend(misread_columns);
        let uuid_columns = record.columns.iter().filter(|column| history.has_uuids(column));
        self.uuid_text_columns.extend(uuid_columns.map(|column| column.name.to_ascii_lowercase()));
    }
}
