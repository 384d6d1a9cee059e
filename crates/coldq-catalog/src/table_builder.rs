//! Builds a table's record from its files, reusing the manifests of its previous record that have not changed.

use std::collections::HashMap;
use std::ops::Range;
use std::panic::resume_unwind;

use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::encoding::encode_arrays;
use crate::hints::HintCollector;
use crate::index_stage::{PinnedObject, index_object};
use crate::schema_merge::merge_columns;
use crate::{
    CatalogError, ColumnStatistics, Containers, DataFile, FileIndex, FileLayout, ManifestRecord, Result, SchemaOptions,
    Snapshot, SnapshotRecord, TableColumn, TableRecord, describe_row_groups,
};

/// A query on one day reads the row groups of one or two manifests: about 100 kB for each column.
const MAX_MANIFEST_ROW_GROUP_COUNT: usize = 4096;
const MAX_MANIFEST_FILE_COUNT: usize = 1024;
/// Hints come from the last manifests, which are therefore always rebuilt.
const HINT_MANIFEST_COUNT: usize = 2;
/// Building the manifests of a million row groups takes about 15 s of CPU time.
const MAX_THREAD_COUNT: usize = 16;
const CONCURRENT_FOOTER_COUNT: usize = 128;
pub(crate) const CONCURRENT_MANIFEST_COUNT: usize = 32;

/// A file whose footer has been read, now or for an earlier version.
#[derive(Debug, Clone)]
pub struct IndexedFile {
    /// Its `layout_index` is not yet assigned.
    pub file: DataFile,
    pub layout: Bytes,
    /// A postcard-encoded [`FileIndex`], or `None` if it is in a manifest of the previous record.
    pub encoded_index: Option<Bytes>,
}

impl IndexedFile {
    /// `description` is a result of [`index_object`].
    pub fn new(object: ObjectSummary, description: Bytes) -> Result<Self> {
        let (value_traits, encoded_index) = postcard::take_from_bytes(&description)?;
        let encoded_index = description.slice_ref(encoded_index);
        let index: FileIndex = postcard::from_bytes(&encoded_index)?;
        let file = DataFile {
            key: object.key,
            etag: object.etag,
            size: object.size,
            footer_length: index.footer_length,
            row_count: index.get_row_count(),
            row_group_count: index.row_groups.len() as u32,
            storage_class: object.storage_class,
            value_traits,
            ..DataFile::default()
        };
        Ok(Self { file, layout: index.layout, encoded_index: Some(encoded_index) })
    }
}

/// The record that is being replaced.
pub(crate) struct PreviousTable<'a> {
    pub record: &'a TableRecord,
    /// The files of each manifest.
    pub file_lists: Vec<Vec<DataFile>>,
}

pub(crate) struct TableBuilder {
    url: ObjectLocation,
    files: Vec<DataFile>,
    encoded_indexes: Vec<Option<Bytes>>,
    encoded_layouts: Vec<Bytes>,
    layouts: Vec<FileLayout>,
    columns: Vec<TableColumn>,
    snapshot: Option<SnapshotRecord>,
}

impl TableBuilder {
    /// `indexed_files` is in dataset order.
    pub fn new(url: ObjectLocation, indexed_files: Vec<IndexedFile>, options: &SchemaOptions) -> Result<Self> {
        if indexed_files.is_empty() {
            return Err(CatalogError::NoFiles(url));
        }
        let mut builder = Self::with_columns(url, indexed_files, &[])?;
        builder.columns = merge_columns(&builder.url.bucket, &builder.files, &builder.layouts, options)?;
        Ok(builder)
    }

    /// Takes the columns from `snapshot`, if the listing of `url` found one.
    pub fn from_listing(
        url: ObjectLocation,
        mut indexed_files: Vec<IndexedFile>,
        snapshot: Option<Snapshot>,
        options: &SchemaOptions,
    ) -> Result<Self> {
        let Some(snapshot) = snapshot else { return Self::new(url, indexed_files, options) };
        if *options != SchemaOptions::default() {
            return Err(CatalogError::ReadOnlyTable(url));
        }
        let columns = snapshot.bind_files(&url.bucket, &mut indexed_files)?;
        Ok(Self { snapshot: Some(snapshot.record), ..Self::with_columns(url, indexed_files, &columns)? })
    }

    /// `columns` can hold the values of all files.
    pub fn with_columns(url: ObjectLocation, indexed_files: Vec<IndexedFile>, columns: &[TableColumn]) -> Result<Self> {
        let encoded_layouts = indexed_files.iter().map(|indexed| &indexed.layout).unique().cloned().collect_vec();
        let layout_indices: HashMap<&Bytes, u32> = encoded_layouts.iter().zip(0..).collect();
        let (files, encoded_indexes): (Vec<_>, _) = (indexed_files.into_iter())
            .map(|indexed| {
                (DataFile { layout_index: layout_indices[&indexed.layout], ..indexed.file }, indexed.encoded_index)
            })
            .unzip();
        let layouts = encoded_layouts.iter().map(|bytes| FileLayout::decode(bytes)).collect::<Result<Vec<_>, _>>();
        let layouts = layouts.map_err(|error| CatalogError::CorruptRecord(error.to_string()))?;
        let columns = columns.iter().map(remove_hint).collect();
        Ok(Self { url, files, encoded_indexes, encoded_layouts, layouts, columns, snapshot: None })
    }

    /// Returns a record whose new manifests are inline.
    pub async fn build_record(
        mut self,
        store: &dyn ObjectStore,
        previous: Option<&PreviousTable<'_>>,
    ) -> Result<TableRecord> {
        let file_ranges = divide_into_manifests(&self.files);
        let first_hint_manifest = file_ranges.len().saturating_sub(HINT_MANIFEST_COUNT);
        let (mut manifests, mut summaries) = (Vec::new(), Vec::new());
        if let Some(previous) = previous {
            let reused_count = self.count_unchanged_manifests(previous, &file_ranges[..first_hint_manifest]);
            self.load_indexes(store, &previous.record.manifests[reused_count..]).await?;
            if reused_count > 0 {
                let previous_summaries = previous.record.describe_manifests(&(0..self.columns.len()).collect_vec())?;
                summaries.push(previous_summaries.take_containers(&(0..reused_count as u32).collect_vec())?);
                manifests.extend_from_slice(&previous.record.manifests[..reused_count]);
            }
        }
        let mut built = self.build_manifests_in_parallel(&file_ranges[manifests.len()..first_hint_manifest])?;
        let mut hints = HintCollector::new(self.columns.len());
        for file_range in &file_ranges[first_hint_manifest..] {
            built.push(self.build_manifest(file_range.clone(), Some(&mut hints))?);
        }
        for (manifest, summary) in built {
            manifests.push(manifest);
            summaries.push(summary);
        }
        let Self { url, files, encoded_layouts, mut columns, snapshot, .. } = self;
        let sort_hint = hints.infer_sort_columns(&columns);
        for (index, column) in columns.iter_mut().enumerate() {
            column.distinct_count_hint = hints.estimate_distinct_count(index, sort_hint.first() == Some(&index));
        }
        let encode_column = |column: &ColumnStatistics| encode_arrays(column.to_arrays()).map(Bytes::from);
        let manifest_statistics =
            Containers::concatenate(&summaries)?.columns.iter().map(encode_column).try_collect()?;
        let byte_count = files.iter().map(|file| file.size).sum();
        Ok(TableRecord {
            url,
            columns,
            layouts: encoded_layouts,
            sort_hint,
            byte_count,
            manifests,
            manifest_statistics,
            snapshot,
        })
    }

    /// Counts the leading manifests that have the same files and columns as before.
    fn count_unchanged_manifests(&self, previous: &PreviousTable<'_>, file_ranges: &[Range<usize>]) -> usize {
        let has_same_columns = previous.record.columns.iter().map(remove_hint).eq(self.columns.iter().cloned());
        let pairs = file_ranges.iter().zip(&previous.file_lists);
        pairs.take_while(|(range, files)| has_same_columns && self.files[(*range).clone()] == files[..]).count()
    }

    /// Fills in the indexes of the unchanged files that `manifests` hold.
    async fn load_indexes(&mut self, store: &dyn ObjectStore, manifests: &[ManifestRecord]) -> Result<()> {
        let reads = manifests.iter().map(|manifest| manifest.read_file_indexes(store)).collect_vec();
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        let file_indices: HashMap<&str, usize> = self.files.iter().map(|file| file.key.as_str()).zip(0..).collect();
        while let Some(files) = reads.try_next().await? {
            for (file, encoded_index) in files {
                if let Some(&file_index) = file_indices.get(file.key.as_str()) {
                    self.encoded_indexes[file_index].get_or_insert(encoded_index);
                }
            }
        }
        Ok(())
    }

    fn build_manifests_in_parallel(&self, file_ranges: &[Range<usize>]) -> Result<Vec<(ManifestRecord, Containers)>> {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
        let build_manifests = |file_ranges: &[Range<usize>]| -> Result<Vec<_>> {
            file_ranges.iter().map(|file_range| self.build_manifest(file_range.clone(), None)).collect()
        };
        std::thread::scope(|scope| {
            let shares = file_ranges.chunks(file_ranges.len().div_ceil(thread_count).max(1));
            let threads = shares.map(|share| scope.spawn(move || build_manifests(share))).collect_vec();
            let results = threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
            results.flatten_ok().collect()
        })
    }

    /// Returns the manifest, and its statistics as one container.
    fn build_manifest(
        &self,
        file_range: Range<usize>,
        mut hints: Option<&mut HintCollector>,
    ) -> Result<(ManifestRecord, Containers)> {
        let encoded_indexes: Option<Vec<&Bytes>> =
            self.encoded_indexes[file_range.clone()].iter().map(Option::as_ref).collect();
        let encoded_indexes = encoded_indexes
            .ok_or_else(|| CatalogError::CorruptRecord("a manifest lacks the index of a file".into()))?;
        let files = &self.files[file_range];
        let mut parts = vec![Containers::create_empty(self.columns.iter().map(|column| &column.data_type))];
        let mut row_group_ranges: Vec<Range<usize>> = Vec::new();
        for (file, encoded_index) in files.iter().zip(&encoded_indexes) {
            let first_row_group = row_group_ranges.last().map_or(0, |range| range.end);
            row_group_ranges.push(first_row_group..first_row_group + file.row_group_count as usize);
            if file.row_count > 0 {
                let (index, layout) = (postcard::from_bytes(encoded_index)?, &self.layouts[file.layout_index as usize]);
                parts.push(describe_row_groups(file.get_partition_path(), &index, layout, &self.columns)?);
                if let Some(hints) = &mut hints {
                    hints.add_file(&file.key, &index, layout, &self.columns);
                }
            }
        }
        let row_groups = Containers::concatenate(&parts)?;
        if let Some(hints) = hints {
            hints.add_row_groups(&row_groups, &row_group_ranges)?;
        }
        let file_statistics = row_groups.merge_groups(&row_group_ranges)?;
        Ok((
            ManifestRecord::encode(files, &file_statistics, &row_groups, &encoded_indexes)?,
            file_statistics.merge_all()?,
        ))
    }
}

fn remove_hint(column: &TableColumn) -> TableColumn {
    TableColumn { distinct_count_hint: None, ..column.clone() }
}

/// Fills manifests from the first key on, so that files appended in key order change only the last manifest.
fn divide_into_manifests(files: &[DataFile]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let mut row_group_count = 0;
    for (index, file) in files.iter().enumerate() {
        row_group_count += file.row_group_count as usize;
        match ranges.last_mut() {
            Some(range) if range.len() < MAX_MANIFEST_FILE_COUNT && row_group_count <= MAX_MANIFEST_ROW_GROUP_COUNT => {
                range.end += 1;
            }
            _ => {
                ranges.push(index..index + 1);
                row_group_count = file.row_group_count as usize;
            }
        }
    }
    // An empty table has one manifest too.
    ranges.extend(files.is_empty().then_some(0..0));
    ranges
}

/// Builds a table that is not in the catalog from `objects` of the bucket of `url`, in the given order. This process
/// reads their footers.
pub async fn index_objects(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    objects: Vec<ObjectSummary>,
    options: &SchemaOptions,
) -> Result<TableRecord> {
    TableBuilder::new(url.clone(), read_indexes(store, url, objects).await?, options)?.build_record(store, None).await
}

/// Skips the objects that are not Parquet files.
pub(crate) async fn read_indexes(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    objects: Vec<ObjectSummary>,
) -> Result<Vec<IndexedFile>> {
    let reads = objects.iter().map(|object| index_object(store, PinnedObject::new(&url.bucket, object))).collect_vec();
    let indexes: Vec<_> = futures::stream::iter(reads).buffered(CONCURRENT_FOOTER_COUNT).try_collect().await?;
    std::iter::zip(objects, indexes)
        .filter_map(|(object, index)| Some(IndexedFile::new(object, index?.into())))
        .collect()
}
