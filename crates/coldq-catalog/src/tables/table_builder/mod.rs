//! Builds a table's record from its files, reusing the manifests of its previous record that have not changed.

mod manifest_ranges;
mod manifest_stage;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::panic::resume_unwind;

use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) use self::manifest_stage::{ManifestFiles, ManifestProgram};
use crate::columns::hive::{add_time_offsets, remove_ambiguous_directories};
use crate::columns::schema_merge::merge_columns;
use crate::footers::index_stage::{FileDescription, PinnedObject, index_object};
use crate::manifests::hints::HintCollector;
use crate::{
    CatalogError, Containers, DataFile, FileLayout, ManifestRecord, PositionGaps, Result, SchemaOptions, Snapshot,
    SnapshotRecord, TableColumn, TableRecord, TableSettings, describe_row_groups, locate_file, read_footer,
};

/// The statistics of one file take at least a kilobyte for each column, until they are concatenated.
const CONCATENATED_FILE_COUNT: usize = 32;
/// Hints come from the last manifests, which are therefore always rebuilt.
const HINT_MANIFEST_COUNT: usize = 2;
/// Building the manifests of a million row groups takes about 15 s of CPU time.
const MAX_THREAD_COUNT: usize = 16;
pub(crate) const CONCURRENT_FOOTER_COUNT: usize = 128;
pub(crate) const CONCURRENT_MANIFEST_COUNT: usize = 32;

/// A file whose footer has been read, now or for an earlier version.
#[derive(Debug, Clone)]
pub struct IndexedFile {
    /// Its `layout_index` is not yet assigned.
    pub file: DataFile,
    pub layout: Bytes,
    pub(crate) index: IndexSource,
}

/// Where a file's postcard-encoded [`crate::FileIndex`] is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum IndexSource {
    Encoded(Bytes),
    PreviousManifest,
    /// It was too large to return to the client.
    Footer,
}

impl IndexSource {
    /// Reads the footer of `file`, whose table is in `bucket`.
    pub async fn read_index(store: &dyn ObjectStore, bucket: &str, file: &DataFile) -> Result<Self> {
        let object =
            PinnedObject { location: locate_file(bucket, &file.key), etag: file.etag.clone(), size: file.size };
        let (file_index, _) = read_footer(object.create_reader(store), Some(file.footer_length)).await?;
        Ok(Self::Encoded(postcard::to_stdvec(&file_index)?.into()))
    }
}

/// A manifest, and its statistics as one container.
type BuiltManifest = (ManifestRecord, Containers);

impl IndexedFile {
    /// `description` is a result of [`index_object`].
    pub fn new(object: ObjectSummary, description: &[u8]) -> Result<Self> {
        let FileDescription { file, layout, index } = postcard::from_bytes(description)?;
        let ObjectSummary { key, etag, size, storage_class, .. } = object;
        Ok(Self { file: DataFile { key, etag, size, storage_class, ..file }, layout, index })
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
    indexes: Vec<IndexSource>,
    encoded_layouts: Vec<Bytes>,
    layouts: Vec<FileLayout>,
    columns: Vec<TableColumn>,
    snapshot: Option<SnapshotRecord>,
    position_gaps: PositionGaps,
    /// The finished manifests, by the index of their first file.
    manifests: BTreeMap<usize, BuiltManifest>,
}

impl TableBuilder {
    /// `indexed_files` is in dataset order.
    pub fn new(url: ObjectLocation, indexed_files: Vec<IndexedFile>, options: &SchemaOptions) -> Result<Self> {
        let columns = infer_columns(&url, &indexed_files, options, &[])?;
        Self::with_directories(url, indexed_files, &columns)
    }

    /// `columns` is a result of [`infer_columns`].
    pub fn with_directories(
        url: ObjectLocation,
        indexed_files: Vec<IndexedFile>,
        columns: &[TableColumn],
    ) -> Result<Self> {
        let mut builder = Self::with_columns(url, indexed_files, columns)?;
        remove_ambiguous_directories(&mut builder.files, &builder.layouts);
        Ok(builder)
    }

    /// Takes the columns from `snapshot`, if the listing of `url` found one.
    pub fn from_listing(
        url: ObjectLocation,
        mut indexed_files: Vec<IndexedFile>,
        snapshot: Option<&Snapshot>,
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
        let (files, encoded_layouts) = separate_layouts(&indexed_files);
        let indexes = indexed_files.into_iter().map(|indexed| indexed.index).collect();
        let layouts = decode_layouts(&encoded_layouts)?;
        let columns = columns.iter().map(remove_hint).collect();
        let (position_gaps, manifests) = Default::default();
        Ok(Self { url, files, indexes, encoded_layouts, layouts, columns, snapshot: None, position_gaps, manifests })
    }

    /// See [`add_time_offsets`].
    pub fn add_time_offsets(&mut self, get_local_offset: impl Fn(i64) -> i64) {
        self.files.iter_mut().for_each(|file| add_time_offsets(file, &self.columns, &get_local_offset));
    }

    /// Returns the files of each manifest, and separately those of the last ones, which give the hints.
    fn divide_files(&self) -> (Vec<Range<usize>>, Vec<Range<usize>>) {
        let (mut file_ranges, mut start) = (Vec::new(), 0);
        for (&first_index, (manifest, _)) in &self.manifests {
            file_ranges.extend(self.divide_into_manifests(start..first_index));
            start = first_index + manifest.file_count as usize;
            file_ranges.push(first_index..start);
        }
        file_ranges.extend(self.divide_into_manifests(start..self.files.len()));
        // An empty table has one manifest too.
        file_ranges.extend(self.files.is_empty().then_some(0..0));
        let hint_ranges = file_ranges.split_off(file_ranges.len().saturating_sub(HINT_MANIFEST_COUNT));
        (file_ranges, hint_ranges)
    }

    /// Takes over the unchanged manifests of `previous`, the indexes in its others that are still needed, and the
    /// positions of the files before the first change.
    pub async fn reuse_manifests(&mut self, store: &dyn ObjectStore, previous: &PreviousTable<'_>) -> Result<()> {
        self.position_gaps = previous
            .record
            .position_gaps
            .keep_unchanged_prefix(previous.file_lists.iter().flatten(), self.files.iter());
        let summaries = previous.record.describe_manifests(&(0..previous.record.columns.len()).collect_vec())?;
        for (first_index, index) in self.find_unchanged_manifests(previous) {
            let manifest = previous.record.manifests[index].clone();
            self.manifests.insert(first_index, (manifest, summaries.take_containers(&[index as u32])?));
        }
        let (mut file_ranges, hint_ranges) = self.divide_files();
        file_ranges.retain(|range| !self.manifests.contains_key(&range.start));
        let needed_keys: HashSet<&String> = (file_ranges.into_iter().chain(hint_ranges).flatten())
            .filter(|&index| self.indexes[index] == IndexSource::PreviousManifest)
            .map(|index| &self.files[index].key)
            .collect();
        let needed_manifests = std::iter::zip(&previous.record.manifests, &previous.file_lists)
            .filter(|(_, files)| files.iter().any(|file| needed_keys.contains(&file.key)))
            .map(|(manifest, _)| manifest.clone())
            .collect_vec();
        self.load_indexes(store, &needed_manifests).await
    }

    /// Builds the missing manifests, which are inline in the returned record.
    pub async fn build_record(mut self, store: &dyn ObjectStore) -> Result<TableRecord> {
        let (mut file_ranges, hint_ranges) = self.divide_files();
        file_ranges.retain(|range| !self.manifests.contains_key(&range.start));
        let built = self.build_manifests_in_parallel(&file_ranges)?;
        self.manifests.extend(file_ranges.iter().map(|range| range.start).zip(built));
        let mut hints = HintCollector::new(self.columns.len());
        self.read_footers(store, hint_ranges[0].start..self.files.len()).await?;
        for file_range in hint_ranges {
            self.manifests.insert(file_range.start, self.build_manifest(file_range, Some(&mut hints))?);
        }
        let (manifests, summaries): (Vec<_>, Vec<_>) = self.manifests.into_values().unzip();
        let Self { url, files, encoded_layouts, mut columns, snapshot, position_gaps, .. } = self;
        let sort_hint = hints.infer_sort_columns(&columns);
        for (index, column) in columns.iter_mut().enumerate() {
            column.distinct_count_hint = hints.estimate_distinct_count(index, sort_hint.first() == Some(&index));
        }
        let manifest_statistics = Containers::concatenate(&summaries)?.encode_columns()?;
        let byte_count = files.iter().map(|file| file.size).sum();
        let own_files = files.iter().filter(|_| snapshot.is_none());
        let deleted_row_count = own_files.map(|file| Ok(file.decode_deleted_rows()?.len())).sum::<Result<_>>()?;
        Ok(TableRecord {
            url,
            columns,
            layouts: encoded_layouts,
            sort_hint,
            byte_count,
            deleted_row_count,
            position_gaps,
            manifests,
            manifest_statistics,
            snapshot,
            settings: TableSettings::default(),
            upgrade: Default::default(),
        })
    }

    /// Fills in the indexes of the unchanged files that `manifests` hold.
    async fn load_indexes(&mut self, store: &dyn ObjectStore, manifests: &[ManifestRecord]) -> Result<()> {
        let reads = manifests.iter().map(|manifest| manifest.read_file_indexes(store)).collect_vec();
        let mut reads = futures::stream::iter(reads).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        let file_indices: HashMap<&str, usize> = self.files.iter().map(|file| file.key.as_str()).zip(0..).collect();
        while let Some(files) = reads.try_next().await? {
            for (file, encoded_index) in files {
                if let Some(&file_index) = file_indices.get(file.key.as_str())
                    && self.indexes[file_index] == IndexSource::PreviousManifest
                {
                    self.indexes[file_index] = IndexSource::Encoded(encoded_index);
                }
            }
        }
        Ok(())
    }

    /// Fills in the indexes in `file_range` that only footers hold.
    async fn read_footers(&mut self, store: &dyn ObjectStore, file_range: Range<usize>) -> Result<()> {
        let mut reads = Vec::new();
        for (file, index) in std::iter::zip(&self.files[file_range.clone()], &mut self.indexes[file_range]) {
            let bucket = &self.url.bucket;
            reads.extend((*index == IndexSource::Footer).then_some(async move {
                *index = IndexSource::read_index(store, bucket, file).await?;
                Ok(())
            }));
        }
        futures::stream::iter(reads).buffer_unordered(CONCURRENT_FOOTER_COUNT).try_collect().await
    }

    fn build_manifests_in_parallel(&self, file_ranges: &[Range<usize>]) -> Result<Vec<BuiltManifest>> {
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
    fn build_manifest(&self, file_range: Range<usize>, mut hints: Option<&mut HintCollector>) -> Result<BuiltManifest> {
        let encoded_indexes: Vec<&Bytes> = (self.indexes[file_range.clone()].iter())
            .map(|index| match index {
                IndexSource::Encoded(bytes) => Ok(bytes),
                _ => Err(CatalogError::CorruptRecord("a manifest lacks the index of a file".into())),
            })
            .try_collect()?;
        let files = &self.files[file_range];
        let mut parts = vec![Containers::create_empty(self.columns.iter().map(|column| &column.data_type))];
        let mut file_parts = Vec::new();
        let mut row_group_ranges: Vec<Range<usize>> = Vec::new();
        for (file, encoded_index) in files.iter().zip(&encoded_indexes) {
            let first_row_group = row_group_ranges.last().map_or(0, |range| range.end);
            row_group_ranges.push(first_row_group..first_row_group + file.row_group_count as usize);
            if file.row_count > 0 {
                let (index, layout) = (postcard::from_bytes(encoded_index)?, &self.layouts[file.layout_index as usize]);
                file_parts.push(describe_row_groups(file.get_partition_path(), &index, layout, &self.columns)?);
                if file_parts.len() == CONCATENATED_FILE_COUNT {
                    parts.push(Containers::concatenate(&std::mem::take(&mut file_parts))?);
                }
                if let Some(hints) = &mut hints {
                    hints.add_file(&file.key, &index, layout, &self.columns);
                }
            }
        }
        parts.append(&mut file_parts);
        let row_groups = Containers::concatenate(&parts)?;
        drop(parts);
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

/// Returns the files, each with the index of its layout, and the distinct layouts.
pub(crate) fn separate_layouts(indexed_files: &[IndexedFile]) -> (Vec<DataFile>, Vec<Bytes>) {
    let layouts = indexed_files.iter().map(|indexed| &indexed.layout).unique().cloned().collect_vec();
    let layout_indices: HashMap<&Bytes, u32> = layouts.iter().zip(0..).collect();
    let convert_file = |IndexedFile { file, layout, .. }: &IndexedFile| {
        // The directories of a written file are those of the catalog's URL.
        let partition_path = file.partition_path.clone().or_else(|| file.is_written().then(String::new));
        DataFile { layout_index: layout_indices[layout], partition_path, ..file.clone() }
    };
    (indexed_files.iter().map(convert_file).collect(), layouts)
}

/// `inherited_types` were declared before those of `options`, and need not name a column.
pub(crate) fn infer_columns(
    url: &ObjectLocation,
    indexed_files: &[IndexedFile],
    options: &SchemaOptions,
    inherited_types: &[(String, DataType)],
) -> Result<Vec<TableColumn>> {
    if indexed_files.is_empty() {
        return Err(CatalogError::NoFiles(url.clone()));
    }
    let (mut files, encoded_layouts) = separate_layouts(indexed_files);
    let layouts = decode_layouts(&encoded_layouts)?;
    remove_ambiguous_directories(&mut files, &layouts);
    merge_columns(&url.bucket, &files, &layouts, options, inherited_types)
}

pub(crate) fn decode_layouts(encoded_layouts: &[Bytes]) -> Result<Vec<FileLayout>> {
    let layouts = encoded_layouts.iter().map(|bytes| FileLayout::decode(bytes)).try_collect();
    layouts.map_err(|error| CatalogError::CorruptRecord(error.to_string()))
}

pub(crate) fn remove_hint(column: &TableColumn) -> TableColumn {
    TableColumn { distinct_count_hint: None, ..column.clone() }
}

/// Builds a table that is not in the catalog from `objects` of the bucket of `url`, in the given order. This process
/// reads their footers.
pub async fn index_objects(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    objects: Vec<ObjectSummary>,
    options: &SchemaOptions,
) -> Result<TableRecord> {
    let builder = TableBuilder::new(url.clone(), read_indexes(store, url, objects).await?, options)?;
    builder.build_record(store).await?.detect_untyped_columns()
}

/// Skips the objects that are not Parquet files.
pub(crate) async fn read_indexes(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    objects: Vec<ObjectSummary>,
) -> Result<Vec<IndexedFile>> {
    let reads = objects.iter().map(|object| index_object(store, PinnedObject::new(&url.bucket, object))).collect_vec();
    let indexes: Vec<_> = futures::stream::iter(reads).buffered(CONCURRENT_FOOTER_COUNT).try_collect().await?;
    std::iter::zip(objects, indexes).filter_map(|(object, index)| Some(IndexedFile::new(object, &index?))).collect()
}
