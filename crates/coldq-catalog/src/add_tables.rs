//! Indexes the files of some tables and commits the next dataset version.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use coldq_protocol::StageGraph;
use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::index_stage::{PinnedObject, list_index_outputs, plan_index_stage};
use crate::listing::{Candidates, list_candidate_files};
use crate::manifest::{ManifestFormat, ManifestStorage};
use crate::table_builder::{CONCURRENT_MANIFEST_COUNT, IndexSource, IndexedFile, PreviousTable, TableBuilder};
use crate::table_files::{OrphanedCopy, RetainedFile};
use crate::{
    Catalog, CatalogError, DataFile, DatasetVersion, ManifestRecord, ResolveSnapshot, Result, SchemaOptions, Snapshot,
    SnapshotSelection, TableRecord, locate_file,
};

/// Every query reads the version record, and 32 KiB adds 0.6 ms to that at 50 MiB/s.
const MAX_INLINE_MANIFEST_BYTES: usize = 32 << 10;

#[derive(Debug, Clone)]
pub struct TableSource {
    pub name: String,
    pub url: ObjectLocation,
    /// In addition to the types that were declared for the table earlier.
    pub declared_types: Vec<(String, DataType)>,
    pub snapshot: SnapshotSelection,
}

impl TableSource {
    pub fn new(name: impl Into<String>, url: ObjectLocation) -> Self {
        Self { name: name.into(), url, declared_types: Vec::new(), snapshot: SnapshotSelection::default() }
    }
}

#[derive(Debug)]
pub struct AddedTable {
    pub name: String,
    pub record: Arc<TableRecord>,
    /// Objects that are neither hidden nor Parquet files.
    pub skipped_keys: Vec<String>,
    /// Parquet files whose paths mark them as temporary or as metadata.
    pub ignored_keys: Vec<String>,
    pub changes: TableChanges,
}

/// How a table differs from that of the previous version.
#[derive(Debug, Default)]
pub struct TableChanges {
    pub previous_record: Option<Arc<TableRecord>>,
    pub added_keys: Vec<String>,
    pub changed_keys: Vec<String>,
    pub removed_keys: Vec<String>,
}

#[derive(Debug)]
pub struct AddedTables {
    pub version_number: u64,
    pub tables: Vec<AddedTable>,
    pub read_footer_count: usize,
}

/// The footers that workers have read, or `None` for an object that is not a Parquet file.
type IndexCache = HashMap<PinnedObject, Option<Bytes>>;

fn validate_sources(catalog: &Catalog, sources: &[TableSource]) -> Result<()> {
    let mut names = HashSet::new();
    for TableSource { name, url, .. } in sources {
        if name.is_empty() || !names.insert(name.to_ascii_lowercase()) {
            return Err(CatalogError::InvalidTableName(name.clone()));
        }
        // Written files are deleted when the versions of their own table expire.
        let (own_key, key) = (&catalog.root.key, url.join("").key);
        if url.bucket == catalog.root.bucket && (own_key.starts_with(&key) || key.starts_with(own_key)) {
            return Err(CatalogError::TableContainsCatalog { url: url.clone(), catalog: catalog.root.clone() });
        }
    }
    Ok(())
}

/// Replaces the tables in `sources` and keeps all others. `run_graph` runs a graph on workers and returns its rows.
pub async fn add_tables<E: From<CatalogError>>(
    catalog: &Catalog,
    sources: &[TableSource],
    resolve_snapshot: ResolveSnapshot,
    run_graph: impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
) -> Result<AddedTables, E> {
    validate_sources(catalog, sources)?;
    let mut cache = IndexCache::new();
    let mut read_footer_count = 0;
    loop {
        let base = catalog.load_latest_version().await?;
        let listings =
            try_join_all(sources.iter().map(|source| list_source(catalog, &base, source, resolve_snapshot))).await?;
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
            tables.push(build_table(catalog, listing, &cache, &run_graph).await?);
        }
        if let Some(version_number) = commit_tables(catalog, &base, &tables).await? {
            return Ok(AddedTables { version_number, tables, read_footer_count });
        }
    }
}

/// Commits a version without the tables `names`, and returns its number. Earlier versions and the files stay.
pub async fn remove_tables(catalog: &Catalog, names: &[String]) -> Result<u64> {
    let edit_version = async |mut version: DatasetVersion| {
        if let Some(name) = names.iter().find(|name| version.find_table(name).is_none()) {
            return Err(CatalogError::TableNotFound(name.clone()));
        }
        names.iter().for_each(|name| version.remove_table(name));
        Ok(Some(version))
    };
    let number = catalog.update_version(catalog.load_latest_version().await?, edit_version).await?;
    Ok(number.expect("the edit returns a version or an error"))
}

pub(crate) fn check_not_archived<'a>(
    url: &ObjectLocation,
    objects: impl Iterator<Item = &'a ObjectSummary>,
) -> Result<()> {
    let archived = objects.filter(|object| object.storage_class == StorageClass::Archived);
    CatalogError::refuse_archived_files(&url.bucket, archived.map(|object| (object.key.as_str(), object.size)))
}

/// A table's current objects, beside its record in the base version.
struct Listing<'a> {
    source: &'a TableSource,
    /// Each object with its description, if `previous` has the same version of it.
    objects: Vec<(ObjectSummary, Option<IndexedFile>)>,
    orphaned_copies: Vec<OrphanedCopy>,
    retained_files: Vec<RetainedFile>,
    ignored_keys: Vec<String>,
    changes: TableChanges,
    previous: Option<PreviousTable<'a>>,
    snapshot: Option<Snapshot>,
}

impl Listing<'_> {
    fn list_new_objects(&self) -> impl Iterator<Item = PinnedObject> {
        let new_objects = self.objects.iter().filter(|(_, known)| known.is_none());
        new_objects.map(|(object, _)| PinnedObject::new(&self.source.url.bucket, object))
    }
}

async fn list_source<'a>(
    catalog: &Catalog,
    base: &'a DatasetVersion,
    source: &'a TableSource,
    resolve_snapshot: ResolveSnapshot,
) -> Result<Listing<'a>> {
    let record = base.find_table(&source.name);
    let load_files =
        async { OptionFuture::from(record.map(|record| catalog.load_files(record, &[]))).await.transpose() };
    let (Candidates { mut objects, ignored_keys, snapshot }, files) = futures::try_join!(
        list_candidate_files(&catalog.store, &source.url, source.snapshot, resolve_snapshot),
        load_files
    )?;
    // A pattern or a log may reach another table's written files, which expire with that table's versions.
    if objects.iter().any(|object| catalog.is_written(&locate_file(&source.url.bucket, &object.key))) {
        return Err(CatalogError::TableContainsCatalog { url: source.url.clone(), catalog: catalog.root.clone() });
    }
    let (retained_files, orphaned_copies) = match &files {
        Some(files) if files.table.record.url.join("") == source.url.join("") && snapshot.is_none() => {
            files.retain_written_files(&mut objects)?
        }
        Some(files) if files.iterate_files().any(|file| files.find_write(file).is_some()) => {
            return Err(CatalogError::WrittenFiles(source.name.clone()));
        }
        _ => Default::default(),
    };
    let file_lists = files.map(|files| files.table.file_lists).unwrap_or_default();
    let has_same_bucket = record.is_some_and(|record| record.url.bucket == source.url.bucket);
    let known_files: HashMap<&str, &DataFile> =
        file_lists.iter().flatten().filter(|_| has_same_bucket).map(|file| (file.key.as_str(), file)).collect();
    let mut changes = TableChanges { previous_record: record.cloned(), ..TableChanges::default() };
    let mut kept_keys: HashSet<&String> = retained_files.iter().map(|retained| &retained.file.file.key).collect();
    for object in &objects {
        match known_files.get(object.key.as_str()) {
            None => changes.added_keys.push(object.key.clone()),
            Some(file) => {
                kept_keys.insert(&object.key);
                let logged =
                    snapshot.as_ref().map(|snapshot| &snapshot.files[&locate_file(&source.url.bucket, &file.key)]);
                let has_changed =
                    file.etag != object.etag || logged.is_some_and(|logged| logged.deleted_rows != file.deleted_rows);
                changes.changed_keys.extend(has_changed.then(|| object.key.clone()));
            }
        }
    }
    changes.removed_keys =
        file_lists.iter().flatten().map(|file| &file.key).filter(|key| !kept_keys.contains(key)).cloned().collect();
    // Format 1 lacks value traits and may have invalid bounds, so its footers are read again.
    let record = record.filter(|record| has_same_bucket && record.manifests[0].format == ManifestFormat::Version2);
    let schema_hash = snapshot.as_ref().map(|snapshot| snapshot.record.schema_hash);
    let record = record.filter(|record| record.snapshot.map(|snapshot| snapshot.schema_hash) == schema_hash);
    let recognize_object = |object: &ObjectSummary| {
        let file = *known_files
            .get(object.key.as_str())
            .filter(|file| file.etag == object.etag && file.size == object.size)?;
        Some(IndexedFile {
            file: DataFile { storage_class: object.storage_class, ..file.clone() },
            layout: record?.layouts[file.layout_index as usize].clone(),
            index: IndexSource::PreviousManifest,
        })
    };
    let known = objects.iter().map(recognize_object).collect_vec();
    check_not_archived(
        &source.url,
        objects.iter().zip(&known).filter(|(_, known)| known.is_none()).map(|pair| pair.0),
    )?;
    let previous = record.map(|record| PreviousTable { record, file_lists });
    Ok(Listing {
        orphaned_copies,
        source,
        objects: objects.into_iter().zip(known).collect(),
        retained_files,
        ignored_keys,
        changes,
        previous,
        snapshot,
    })
}

fn cache_indexes(objects: Vec<PinnedObject>, batches: &[RecordBatch], cache: &mut IndexCache) -> Result<()> {
    let indexes = list_index_outputs(batches, objects.len())?;
    cache.extend(objects.into_iter().zip(indexes.into_iter().map(|index| index.map(Bytes::copy_from_slice))));
    Ok(())
}

async fn build_table<E: From<CatalogError>>(
    catalog: &Catalog,
    listing: Listing<'_>,
    cache: &IndexCache,
    run_graph: &impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
) -> Result<AddedTable, E> {
    let Listing { orphaned_copies, source, objects, retained_files, ignored_keys, changes, previous, snapshot } =
        listing;
    let (mut files, mut skipped_keys) = (Vec::new(), Vec::new());
    for (object, known) in objects {
        if let Some(file) = known {
            files.push(file);
        } else if let Some(description) = &cache[&PinnedObject::new(&source.url.bucket, &object)] {
            files.push(IndexedFile::new(object, description)?);
        } else {
            skipped_keys.push(object.key);
        }
    }
    let listed_files = files.into_iter().map(|file| RetainedFile { order_key: Some(file.file.key.clone()), file });
    let files = listed_files
        .chain(retained_files)
        .sorted_by_cached_key(|file| (file.order_key.is_none(), file.order_key.clone()));
    let files = files.map(|retained| retained.file).collect();
    let columns = previous
        .iter()
        .flat_map(|previous| &previous.record.columns)
        .filter(|column| column.is_declared && snapshot.is_none());
    let earlier_types = columns.map(|column| (column.name.clone(), column.data_type.clone()));
    let declared_types = earlier_types.chain(source.declared_types.clone()).collect();
    let mut builder = TableBuilder::from_listing(
        source.url.clone(),
        files,
        snapshot,
        &SchemaOptions { declared_types, ignores_partitions: false },
    )?;
    if let Some(previous) = &previous {
        builder.reuse_manifests(catalog.store.as_ref(), previous).await?;
    }
    if let Some(graph) = builder.plan_manifest_stage(&catalog.root)? {
        builder.add_stored_manifests(&run_graph(graph).await?)?;
    }
    let mut record = builder.build_record(catalog.store.as_ref()).await?;
    catalog.check_added_files(&record, &changes.added_keys, &orphaned_copies).await?;
    store_manifests(catalog, &mut record).await?;
    Ok(AddedTable { name: source.name.clone(), record: Arc::new(record), skipped_keys, ignored_keys, changes })
}

/// Moves the inline manifests of `record` into objects, unless there is only one small one.
pub(crate) async fn store_manifests(catalog: &Catalog, record: &mut TableRecord) -> Result<()> {
    if let [ManifestRecord { storage: ManifestStorage::Inline(bytes), .. }] = &record.manifests[..]
        && bytes.len() <= MAX_INLINE_MANIFEST_BYTES
    {
        return Ok(());
    }
    let uploads =
        record.manifests.iter_mut().map(|manifest| manifest.move_to_object(catalog.store.as_ref(), &catalog.root));
    futures::stream::iter(uploads.collect_vec()).buffer_unordered(CONCURRENT_MANIFEST_COUNT).try_collect().await
}

/// Returns `None` if another writer has changed one of the tables, whose files a commit could drop.
async fn commit_tables(catalog: &Catalog, base: &DatasetVersion, tables: &[AddedTable]) -> Result<Option<u64>> {
    let edit_version = async |mut version: DatasetVersion| {
        for AddedTable { name, record, .. } in tables {
            if version.views.contains_key(&name.to_lowercase()) {
                return Err(CatalogError::NameOfView(name.clone()));
            } else if version.find_table(name) != base.find_table(name) {
                return Ok(None);
            }
            version.insert_table(name, Arc::clone(record));
        }
        Ok(Some(version))
    };
    catalog.update_version(base.clone(), edit_version).await
}
