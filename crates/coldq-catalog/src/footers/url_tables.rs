//! Reads the footers of files that a query names by URL.

use std::sync::Arc;

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parquet::file::metadata::ParquetMetaData;

use crate::listing::objects::{Candidates, has_parquet_extension, list_candidate_files};
use crate::tables::add_tables::check_not_archived;
use crate::tables::table_builder::{CONCURRENT_FOOTER_COUNT, TableBuilder, read_indexes};
use crate::{
    CatalogError, PinnedObject, ResolveSnapshot, Result, SchemaOptions, Snapshot, SnapshotSelection, TableLog,
    TableRecord, read_footer,
};

/// At the client's link speed, this many footers of 50 kB take 10 s.
const MAX_UNINDEXED_FILE_COUNT: usize = 10_000;

pub struct FileFooter {
    pub location: ObjectLocation,
    pub size: u64,
    pub metadata: ParquetMetaData,
}

/// The key of an object outside the first URL's bucket is its whole URL.
async fn list_objects(
    store: &Arc<dyn ObjectStore>,
    urls: &[ObjectLocation],
    selection: SnapshotSelection,
    resolve_snapshot: ResolveSnapshot,
) -> Result<(Vec<ObjectSummary>, Option<Snapshot>)> {
    let listings = try_join_all(
        urls.iter()
            .map(|url| list_candidate_files(store, url, selection, selection.format.is_some(), resolve_snapshot)),
    )
    .await?;
    let (mut all_objects, mut only_snapshot) = (Vec::new(), None);
    for (url, Candidates { mut objects, snapshot, .. }) in urls.iter().zip(listings) {
        only_snapshot = match snapshot {
            None if objects.is_empty() => return Err(CatalogError::NoFiles(url.clone())),
            Some(snapshot) if urls.len() > 1 => {
                return Err(CatalogError::LoggedFiles(TableLog { format: snapshot.record.format, root: url.clone() }));
            }
            snapshot => snapshot,
        };
        check_not_archived(url, objects.iter())?;
        for object in objects.iter_mut().filter(|_| url.bucket != urls[0].bucket) {
            object.key = ObjectLocation::new(&url.bucket, &object.key).to_string();
        }
        all_objects.extend(objects);
    }
    if all_objects.len() > MAX_UNINDEXED_FILE_COUNT {
        let (url, file_count, limit) = (urls[0].clone(), all_objects.len(), MAX_UNINDEXED_FILE_COUNT);
        return Err(CatalogError::TooManyFiles { url, file_count, limit });
    }
    Ok((all_objects, only_snapshot))
}

/// Builds a table that is not in the catalog from the files that `urls`, which is not empty, name now.
/// `get_local_offset` returns the seconds by which the session's zone is ahead of UTC at a local time in seconds.
pub async fn index_urls(
    store: &Arc<dyn ObjectStore>,
    urls: &[ObjectLocation],
    options: &SchemaOptions,
    selection: SnapshotSelection,
    resolve_snapshot: ResolveSnapshot,
    get_local_offset: impl Fn(i64) -> i64,
) -> Result<TableRecord> {
    let (objects, snapshot) = list_objects(store, urls, selection, resolve_snapshot).await?;
    let files = read_indexes(store.as_ref(), &urls[0], objects).await?;
    let is_logged = snapshot.is_some();
    let mut builder = TableBuilder::from_listing(urls[0].clone(), files, snapshot.as_ref(), options)?;
    if !is_logged {
        builder.add_time_offsets(get_local_offset);
    }
    builder.build_record(store.as_ref()).await?.detect_untyped_columns()
}

/// Returns the result of `describe_footer` for each Parquet file that `urls`, which is not empty, name now.
pub async fn map_footers<T>(
    store: &Arc<dyn ObjectStore>,
    urls: &[ObjectLocation],
    resolve_snapshot: ResolveSnapshot,
    describe_footer: impl Fn(&FileFooter) -> T,
) -> Result<Vec<T>> {
    // A footer describes its file, whether or not the rows are current.
    let selection = SnapshotSelection { has_plain_files: true, ..SnapshotSelection::default() };
    let (objects, _) = list_objects(store, urls, selection, resolve_snapshot).await?;
    let describe_object =
        async |object: PinnedObject| match read_footer(object.create_reader(store.as_ref()), None).await {
            Ok((_, metadata)) => {
                Ok(Some(describe_footer(&FileFooter { location: object.location, size: object.size, metadata })))
            }
            Err(CatalogError::CorruptFile { .. }) if !has_parquet_extension(&object.location.key) => Ok(None),
            Err(error) => Err(error),
        };
    let reads = objects.iter().map(|object| describe_object(PinnedObject::new(&urls[0].bucket, object))).collect_vec();
    let results: Vec<_> = futures::stream::iter(reads).buffered(CONCURRENT_FOOTER_COUNT).try_collect().await?;
    let results = results.into_iter().flatten().collect_vec();
    if results.is_empty() { Err(CatalogError::NoFiles(urls[0].clone())) } else { Ok(results) }
}
