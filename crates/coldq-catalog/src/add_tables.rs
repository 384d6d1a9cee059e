//! Indexes the files of some tables and commits the next dataset version.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, PutMode};
use coldq_protocol::StageGraph;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::index_stage::{PinnedObject, index_object, plan_index_stage};
use crate::listing::list_candidate_files;
use crate::manifest::ManifestStorage;
use crate::table_builder::{CONCURRENT_MANIFEST_COUNT, IndexedFile, PreviousTable, TableBuilder};
use crate::{Catalog, CatalogError, DataFile, DatasetVersion, Granularity, Result, TableRecord};

/// Every query reads the version record, and 32 KiB adds 0.6 ms to that at 50 MiB/s.
const MAX_INLINE_MANIFEST_BYTES: usize = 32 << 10;
/// At the client's link speed, this many footers of 50 kB take a second.
const MAX_UNINDEXED_FILE_COUNT: usize = 1000;
const CONCURRENT_FOOTER_COUNT: usize = 128;

#[derive(Debug, Clone)]
pub struct TableSource {
    pub name: String,
    pub url: ObjectLocation,
}

#[derive(Debug)]
pub struct AddedTable {
    pub name: String,
    pub record: Arc<TableRecord>,
    /// Objects that are neither hidden nor Parquet files.
    pub skipped_keys: Vec<String>,
}

#[derive(Debug)]
pub struct AddedTables {
    pub version_number: u64,
    pub tables: Vec<AddedTable>,
    pub read_footer_count: usize,
}

/// The footers that workers have read, or `None` for an object that is not a Parquet file.
type IndexCache = HashMap<PinnedObject, Option<Bytes>>;

fn pin_object(bucket: &str, object: &ObjectSummary) -> PinnedObject {
    PinnedObject { location: ObjectLocation::new(bucket, &object.key), etag: object.etag.clone(), size: object.size }
}

fn find_table<'a>(version: &'a DatasetVersion, name: &str) -> Option<&'a Arc<TableRecord>> {
    version.tables.iter().find(|(existing, _)| existing.eq_ignore_ascii_case(name)).map(|(_, record)| record)
}

fn validate_sources(catalog: &Catalog, sources: &[TableSource]) -> Result<()> {
    let mut names = HashSet::new();
    for TableSource { name, url } in sources {
        if name.is_empty() || !names.insert(name.to_ascii_lowercase()) {
            return Err(CatalogError::InvalidTableName(name.clone()));
        }
        if url.bucket == catalog.root.bucket && catalog.root.key.starts_with(&url.join("").key) {
            return Err(CatalogError::TableContainsCatalog { url: url.clone(), catalog: catalog.root.clone() });
        }
    }
    Ok(())
}

/// Replaces the tables in `sources` and keeps all others. `run_graph` runs a graph on workers and returns its rows.
pub async fn add_tables<E: From<CatalogError>>(
    catalog: &Catalog,
    sources: &[TableSource],
    run_graph: impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
) -> Result<AddedTables, E> {
    validate_sources(catalog, sources)?;
    let mut cache = IndexCache::new();
    let mut read_footer_count = 0;
    let mut base = catalog.load_latest_version().await?;
    loop {
        let listings = try_join_all(sources.iter().map(|source| list_source(catalog, &base, source))).await?;
        let new_objects = (listings.iter())
            .flat_map(|listing| listing.list_new_objects())
            .filter(|object| !cache.contains_key(object))
            .unique()
            .collect_vec();
        if !new_objects.is_empty() {
            read_footer_count += new_objects.len();
            let batches = run_graph(plan_index_stage(&new_objects)?).await?;
            cache_indexes(new_objects, &batches, &mut cache)?;
        }
        let mut tables = Vec::new();
        for listing in listings {
            tables.push(build_table(catalog, listing, &cache).await?);
        }
        match commit_tables(catalog, base, &tables).await? {
            CommitOutcome::Committed(version_number) => {
                return Ok(AddedTables { version_number, tables, read_footer_count });
            }
            CommitOutcome::TableChanged(latest) => base = latest,
        }
    }
}

/// Commits a version without the tables `names`, and returns its number. Earlier versions and the files stay.
pub async fn remove_tables(catalog: &Catalog, names: &[String]) -> Result<u64> {
    loop {
        let base = catalog.load_latest_version().await?;
        if let Some(name) = names.iter().find(|name| find_table(&base, name).is_none()) {
            return Err(CatalogError::TableNotFound(name.clone()));
        }
        let version = create_next_version(&base, names.iter());
        if catalog.commit_version(&version).await? {
            return Ok(version.number);
        }
    }
}

/// Builds a table that is not in the catalog from the files that `url` names now. This process reads their footers.
pub async fn index_url(store: &dyn ObjectStore, url: &ObjectLocation) -> Result<TableRecord> {
    let objects = list_candidate_files(store, url).await?;
    if objects.len() > MAX_UNINDEXED_FILE_COUNT {
        let (url, file_count, limit) = (url.clone(), objects.len(), MAX_UNINDEXED_FILE_COUNT);
        return Err(CatalogError::TooManyFiles { url, file_count, limit });
    }
    let reads = objects.iter().map(|object| index_object(store, pin_object(&url.bucket, object))).collect_vec();
    let indexes: Vec<_> = futures::stream::iter(reads).buffered(CONCURRENT_FOOTER_COUNT).try_collect().await?;
    let files =
        std::iter::zip(objects, indexes).filter_map(|(object, index)| Some(IndexedFile::new(object, index?.into())));
    TableBuilder::new(url.clone(), files.try_collect()?, true)?.build_record(store, None).await
}

/// A table's current objects, beside its record in the base version.
struct Listing<'a> {
    source: &'a TableSource,
    /// Each object with its description, if `previous` has the same version of it.
    objects: Vec<(ObjectSummary, Option<IndexedFile>)>,
    previous: Option<PreviousTable<'a>>,
}

impl Listing<'_> {
    fn list_new_objects(&self) -> impl Iterator<Item = PinnedObject> {
        let new_objects = self.objects.iter().filter(|(_, known)| known.is_none());
        new_objects.map(|(object, _)| pin_object(&self.source.url.bucket, object))
    }
}

async fn list_source<'a>(catalog: &Catalog, base: &'a DatasetVersion, source: &'a TableSource) -> Result<Listing<'a>> {
    let store = catalog.store.as_ref();
    let record = find_table(base, &source.name).filter(|record| record.url.bucket == source.url.bucket);
    let manifests = record.iter().flat_map(|record| &record.manifests);
    let reads = manifests.map(|manifest| manifest.read_contents(store, Granularity::File, &[])).collect_vec();
    let file_lists = futures::stream::iter(reads).buffered(CONCURRENT_MANIFEST_COUNT).map_ok(|contents| contents.files);
    let (objects, file_lists) =
        futures::try_join!(list_candidate_files(store, &source.url), file_lists.try_collect::<Vec<_>>())?;
    let known_files: HashMap<&str, &DataFile> =
        file_lists.iter().flatten().map(|file| (file.key.as_str(), file)).collect();
    let recognize_object = |object: &ObjectSummary| {
        let file = *known_files
            .get(object.key.as_str())
            .filter(|file| file.etag == object.etag && file.size == object.size)?;
        Some(IndexedFile {
            file: file.clone(),
            layout: record?.layouts[file.layout_index as usize].clone(),
            encoded_index: None,
        })
    };
    let known = objects.iter().map(recognize_object).collect_vec();
    let previous = record.map(|record| PreviousTable { record, file_lists });
    Ok(Listing { source, objects: objects.into_iter().zip(known).collect(), previous })
}

fn cache_indexes(objects: Vec<PinnedObject>, batches: &[RecordBatch], cache: &mut IndexCache) -> Result<()> {
    let indexes = batches.iter().flat_map(|batch| batch.column(0).as_binary::<i32>()).collect_vec();
    if indexes.len() != objects.len() {
        let message = format!("workers returned {} indexes for {} files", indexes.len(), objects.len());
        return Err(CatalogError::CorruptRecord(message));
    }
    cache.extend(objects.into_iter().zip(indexes.into_iter().map(|index| index.map(Bytes::copy_from_slice))));
    Ok(())
}

async fn build_table(catalog: &Catalog, listing: Listing<'_>, cache: &IndexCache) -> Result<AddedTable> {
    let Listing { source, objects, previous } = listing;
    let (mut files, mut skipped_keys) = (Vec::new(), Vec::new());
    for (object, known) in objects {
        if let Some(file) = known {
            files.push(file);
        } else if let Some(encoded_index) = &cache[&pin_object(&source.url.bucket, &object)] {
            files.push(IndexedFile::new(object, encoded_index.clone())?);
        } else {
            skipped_keys.push(object.key);
        }
    }
    let builder = TableBuilder::new(source.url.clone(), files, true)?;
    let mut record = builder.build_record(catalog.store.as_ref(), previous.as_ref()).await?;
    store_manifests(catalog, &mut record).await?;
    Ok(AddedTable { name: source.name.clone(), record: Arc::new(record), skipped_keys })
}

/// Moves the inline manifests of `record` into objects, unless there is only one small one.
async fn store_manifests(catalog: &Catalog, record: &mut TableRecord) -> Result<()> {
    let mut uploads = Vec::new();
    let has_one_manifest = record.manifests.len() == 1;
    for manifest in &mut record.manifests {
        let ManifestStorage::Inline(bytes) = manifest.storage.clone() else { continue };
        if has_one_manifest && bytes.len() <= MAX_INLINE_MANIFEST_BYTES {
            continue;
        }
        let location = catalog.root.join(&format!("manifests/{:032x}", xxhash_rust::xxh3::xxh3_128(&bytes)));
        manifest.storage = ManifestStorage::Object(location.clone());
        uploads.push(async move { catalog.store.put_object(&location, vec![bytes], PutMode::Overwrite).await });
    }
    futures::stream::iter(uploads).buffer_unordered(CONCURRENT_MANIFEST_COUNT).try_collect::<Vec<_>>().await?;
    Ok(())
}

enum CommitOutcome {
    Committed(u64),
    /// Another writer replaced one of the same tables, perhaps from a later listing. Committing would drop its files.
    TableChanged(DatasetVersion),
}

fn create_next_version<'a>(base: &DatasetVersion, removed_names: impl Iterator<Item = &'a String>) -> DatasetVersion {
    let mut tables = base.tables.clone();
    removed_names.for_each(|removed_name| tables.retain(|name, _| !name.eq_ignore_ascii_case(removed_name)));
    let created_unix_ms = chrono::Utc::now().timestamp_millis();
    DatasetVersion { number: base.number + 1, created_unix_ms, writer_id: rand::random(), tables }
}

async fn commit_tables(catalog: &Catalog, mut base: DatasetVersion, tables: &[AddedTable]) -> Result<CommitOutcome> {
    loop {
        let mut version = create_next_version(&base, tables.iter().map(|table| &table.name));
        version.tables.extend(tables.iter().map(|table| (table.name.clone(), Arc::clone(&table.record))));
        if catalog.commit_version(&version).await? {
            return Ok(CommitOutcome::Committed(version.number));
        }
        let latest = catalog.load_latest_version().await?;
        if tables.iter().any(|table| find_table(&latest, &table.name) != find_table(&base, &table.name)) {
            return Ok(CommitOutcome::TableChanged(latest));
        }
        base = latest;
    }
}
