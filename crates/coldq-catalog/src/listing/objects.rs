//! Finds the objects under a table's URL that may be its data files.

use std::sync::Arc;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, ObjectSummary, list_objects_concurrently};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::listing::export_listing::{find_confirmed_file, list_whole_exports};
pub(crate) use crate::listing::key_matcher::{KeyMatcher, find_literal_prefix, has_parquet_extension};
use crate::listing::table_formats::{EnclosingLogs, find_logs, probe_enclosing_logs, refuse_logged_files};
use crate::{
    CatalogError, ResolveSnapshot, Result, Snapshot, SnapshotRequest, SnapshotSelection, TableFormat, TableLog,
};

/// Bounds the listings of a table whose log cleanup deletes files while they are read.
const MAX_LOG_LISTING_COUNT: usize = 4;
const CONCURRENT_READ_COUNT: usize = 64;
/// Starts a plain and an encrypted Parquet file.
const PARQUET_MAGIC_PREFIX: &[u8] = b"PAR";

#[derive(Debug, Default)]
pub struct Candidates {
    /// In key order.
    pub objects: Vec<ObjectSummary>,
    /// The objects with a Parquet extension whose paths have the name of a tool.
    pub ignored_keys: Vec<String>,
    /// Set if a log names `objects`.
    pub snapshot: Option<Snapshot>,
}

/// `objects` is a listing, in key order. The candidates include hidden objects.
fn select_candidates(objects: &[ObjectSummary], matcher: &KeyMatcher) -> Candidates {
    let is_directory_marker = |key: &str| {
        let directory = format!("{key}/");
        objects
            .get(objects.partition_point(|other| other.key < directory))
            .is_some_and(|next| next.key.starts_with(&directory))
    };
    let mut candidates = Candidates::default();
    for object in objects.iter().filter(|object| object.size > 0 || !is_directory_marker(&object.key)) {
        if matcher.is_candidate(&object.key) {
            candidates.objects.push(object.clone());
        } else if matcher.is_match(&object.key) && has_parquet_extension(&object.key) {
            candidates.ignored_keys.push(object.key.clone());
        }
    }
    candidates
}

/// Returns the files of any format that `url` matches, by the rule for hidden names, or none if it is not a pattern.
pub async fn list_matching_objects(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    has_plain_files: bool,
) -> Result<Vec<ObjectSummary>> {
    let Some(prefix) = find_literal_prefix(url) else { return Ok(Vec::new()) };
    let matcher = KeyMatcher::from_pattern(url, &prefix)?;
    let (listing, enclosing) =
        futures::join!(list_objects_concurrently(store, &prefix), probe_enclosing_logs(store, &prefix));
    let (listing, enclosing) = (listing?, enclosing?);
    let objects = select_candidates(&listing, &matcher).objects;
    if !has_plain_files {
        enclosing.refuse_unread_logs(&url.bucket, &listing, &objects)?;
    }
    matcher.refuse_hidden_keys(&objects.iter().map(|object| object.key.as_str()).collect_vec())?;
    Ok(objects)
}

/// Returns the keys of those `objects` that have a Parquet extension, or start like a Parquet file.
async fn find_parquet_keys<'a>(
    store: &dyn ObjectStore,
    bucket: &str,
    objects: &'a [ObjectSummary],
) -> Result<Vec<&'a str>> {
    let is_parquet = |object: &'a ObjectSummary| async move {
        if has_parquet_extension(&object.key) || object.size == 0 {
            return Ok(has_parquet_extension(&object.key));
        }
        let options = GetOptions::from_range(0..PARQUET_MAGIC_PREFIX.len() as u64);
        match store.get_object(&ObjectLocation::new(bucket, &object.key), options).await {
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(false),
            output => output.map(|output| output.body == PARQUET_MAGIC_PREFIX),
        }
    };
    let reads = objects.iter().map(is_parquet).collect_vec();
    let flags: Vec<bool> = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    Ok(objects.iter().zip(flags).filter_map(|(object, is_parquet)| is_parquet.then_some(object.key.as_str())).collect())
}

/// Returns the files that `matcher` selects from `objects`, a listing of `prefix`. Fails if they may include replaced
/// rows, copies, or rows of an unconfirmed export.
async fn select_plain_files(
    store: &dyn ObjectStore,
    prefix: &ObjectLocation,
    objects: Vec<ObjectSummary>,
    matcher: &KeyMatcher,
    enclosing: EnclosingLogs,
    has_plain_files: bool,
) -> Result<Candidates> {
    let objects = list_whole_exports(store, prefix, objects, |key| matcher.is_candidate(key), has_plain_files).await?;
    let mut candidates = select_candidates(&objects, matcher);
    refuse_logged_files(enclosing.logs.clone(), &candidates.objects)?;
    if !has_plain_files && !candidates.objects.is_empty() {
        enclosing.refuse_unread_logs(&prefix.bucket, &objects, &candidates.objects)?;
        matcher.refuse_iceberg_keys(&candidates.objects.iter().map(|object| object.key.as_str()).collect_vec())?;
    }
    let hidden_objects = candidates.objects.extract_if(.., |object| matcher.is_hidden(&object.key)).collect_vec();
    matcher.refuse_hidden_keys(&find_parquet_keys(store, &prefix.bucket, &hidden_objects).await?)?;
    Ok(candidates)
}

/// Starts again from a new listing if the snapshot is unreadable and an object of `request` has been deleted since.
async fn list_snapshot_files(request: SnapshotRequest, resolve_snapshot: ResolveSnapshot) -> Result<Candidates> {
    let (mut request, mut listing_count) = (Arc::new(request), 1);
    loop {
        let read_snapshot = async {
            let snapshot = resolve_snapshot(Arc::clone(&request)).await?;
            let objects = request.pin_files(&snapshot).await?;
            Ok(Candidates { objects, snapshot: Some(snapshot), ..Candidates::default() })
        };
        let error = match read_snapshot.await {
            Err(error @ CatalogError::UnreadableSnapshot { .. }) if listing_count < MAX_LOG_LISTING_COUNT => error,
            result => return result,
        };
        let objects = list_objects_concurrently(request.store.as_ref(), &request.log.root).await?;
        let is_listed = |object: &ObjectSummary| objects.binary_search_by_key(&&object.key, |other| &other.key).is_ok();
        if request.objects.iter().all(is_listed) {
            return Err(error);
        }
        listing_count += 1;
        request = Arc::new(SnapshotRequest {
            store: Arc::clone(&request.store),
            log: request.log.clone(),
            objects,
            other_formats: request.other_formats.clone(),
            metadata_key: request.metadata_key.clone(),
            snapshot_id: request.snapshot_id,
        });
    }
}

/// `url` is a directory, with or without a trailing `/`, one file, a pattern, an Iceberg metadata file, or a
/// `_delta_log` directory. `is_format_chosen` is true if the format of `selection` is the user's, and not a record's.
pub async fn list_candidate_files(
    shared_store: &Arc<dyn ObjectStore>,
    url: &ObjectLocation,
    selection: SnapshotSelection,
    is_format_chosen: bool,
    resolve_snapshot: ResolveSnapshot,
) -> Result<Candidates> {
    let store = shared_store.as_ref();
    let named_log = TableLog::from_url(url);
    let directory = named_log.as_ref().map_or_else(|| url.join(""), |log| log.root.clone());
    let literal_prefix = find_literal_prefix(url);
    let prefix = literal_prefix.clone().unwrap_or_else(|| directory.clone());
    let (objects, enclosing) =
        futures::join!(list_objects_concurrently(store, &directory), probe_enclosing_logs(store, &prefix));
    let (objects, mut enclosing) = (objects?, enclosing?);
    let mut inner_logs = find_logs(store, &url.bucket, &objects).await?;
    // A listing does not show the log of a metadata directory with a custom name.
    let has_metadata = |log: &TableLog| log.format == TableFormat::Iceberg && !objects.is_empty();
    inner_logs.extend(named_log.clone().filter(has_metadata));
    let format = selection.format.or(named_log.as_ref().map(|log| log.format));
    let own_logs =
        inner_logs.iter().filter(|log| log.root == directory && format.is_none_or(|format| format == log.format));
    // Only a Delta Lake log tells whether the other logs are derived from it.
    if let Some(log) = own_logs.min_by_key(|log| log.format != TableFormat::DeltaLake).cloned() {
        let is_chosen = named_log.is_some() || selection.id.is_some() || is_format_chosen;
        let other_logs = inner_logs.iter().filter(|other| !is_chosen && other.root == directory && **other != log);
        let other_formats = other_logs.map(|other| other.format).collect();
        let (store, metadata_key) = (Arc::clone(shared_store), named_log.map(|_| url.key.clone()));
        let request = SnapshotRequest { store, log, objects, other_formats, metadata_key, snapshot_id: selection.id };
        return list_snapshot_files(request, resolve_snapshot).await;
    } else if format.is_some() || selection.id.is_some() {
        return Err(CatalogError::LogNotFound { url: url.clone(), format });
    }
    let matcher = KeyMatcher::from_directory(&directory);
    let mut candidates = select_candidates(&objects, &matcher);
    if !candidates.objects.is_empty() {
        if prefix != directory {
            enclosing = probe_enclosing_logs(store, &directory).await?;
        }
        enclosing.logs.extend(inner_logs);
        return select_plain_files(store, &directory, objects, &matcher, enclosing, selection.has_plain_files).await;
    }
    candidates.objects = Vec::from_iter(find_confirmed_file(store, url, selection.has_plain_files).await?);
    if literal_prefix.is_none() || !candidates.objects.is_empty() {
        return Ok(candidates);
    }
    let matcher = KeyMatcher::from_pattern(url, &prefix)?;
    let objects = list_objects_concurrently(store, &prefix).await?;
    enclosing.logs.extend(find_logs(store, &url.bucket, &objects).await?);
    select_plain_files(store, &prefix, objects, &matcher, enclosing, selection.has_plain_files).await
}
