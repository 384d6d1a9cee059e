//! Finds the objects under a table's URL that may be its data files.

use std::sync::Arc;

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, list_objects_concurrently};
use glob::{MatchOptions, Pattern};

use crate::table_formats::{find_enclosing_logs, find_logs, refuse_logged_files};
use crate::{
    CatalogError, ResolveSnapshot, Result, Snapshot, SnapshotRequest, SnapshotSelection, TableFormat, TableLog,
};

const PARQUET_SUFFIXES: [&str; 3] = [".parquet", ".parq", ".pq"];
/// Directory markers, checksums, backups and unfinished uploads.
const IGNORED_SUFFIXES: [&str; 8] = ["/", "$folder$", ".crc", ".tmp", ".bak", ".part", ".inprogress", "._copying_"];
/// After a leading `.` or `_`, these start the names under which tools keep metadata, uncommitted output and copies.
/// Case matters, because `.SPX` and `_NDX` are symbols.
const AUXILIARY_NAMES: [&str; 22] = [
    "archive",
    "backup",
    "bak",
    "cache",
    "change_data",
    "checkpoint",
    "delta_log",
    "hive",
    "hoodie",
    "impala",
    "ipynb",
    "magic",
    "metadata",
    "old",
    "part-",
    "snapshot",
    "spark",
    "staging",
    "temp",
    "tmp",
    "trash",
    "Trash",
];

#[derive(Debug, Default)]
pub struct Candidates {
    /// In key order.
    pub objects: Vec<ObjectSummary>,
    /// The objects with a Parquet extension whose paths have an auxiliary name.
    pub ignored_keys: Vec<String>,
    /// Set if a log names `objects`.
    pub snapshot: Option<Snapshot>,
}

fn has_suffix(key: &str, suffixes: &[&str]) -> bool {
    let key = key.to_ascii_lowercase();
    suffixes.iter().any(|suffix| key.ends_with(suffix))
}

/// An object with such a name must be a valid Parquet file. Any other is skipped if it does not start like one.
pub fn has_parquet_extension(key: &str) -> bool {
    has_suffix(key, &PARQUET_SUFFIXES)
}

/// `_day=1` is a partition.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

fn is_auxiliary(name: &str) -> bool {
    // macOS stores the attributes of `NAME` in `._NAME`.
    name.starts_with("._")
        || is_hidden(name) && AUXILIARY_NAMES.iter().any(|word| name.trim_start_matches(['.', '_']).starts_with(word))
}

/// Only the part of each key after `directory_length` bytes can hide an object.
fn select_candidates(
    objects: &[ObjectSummary],
    directory_length: usize,
    is_match: impl Fn(&str) -> bool,
) -> Candidates {
    let is_directory_marker = |key: &str| {
        let directory = format!("{key}/");
        objects
            .get(objects.partition_point(|other| other.key < directory))
            .is_some_and(|next| next.key.starts_with(&directory))
    };
    let mut candidates = Candidates::default();
    for object in objects.iter().filter(|object| is_match(&object.key) && !has_suffix(&object.key, &IGNORED_SUFFIXES)) {
        let mut names = object.key[directory_length..].split('/');
        match has_parquet_extension(&object.key) {
            _ if object.size == 0 && is_directory_marker(&object.key) => {}
            true if names.any(is_auxiliary) => candidates.ignored_keys.push(object.key.clone()),
            false if names.any(is_hidden) => {}
            _ => candidates.objects.push(object.clone()),
        }
    }
    candidates
}

/// `url` is a directory, with or without a trailing `/`, one file, a pattern, or an Iceberg metadata file.
pub async fn list_candidate_files(
    shared_store: &Arc<dyn ObjectStore>,
    url: &ObjectLocation,
    selection: SnapshotSelection,
    resolve_snapshot: ResolveSnapshot,
) -> Result<Candidates> {
    let store = shared_store.as_ref();
    let named_log = TableLog::from_key(&url.bucket, &url.key).filter(|log| log.format == TableFormat::Iceberg);
    let directory = named_log.as_ref().map_or_else(|| url.join(""), |log| log.root.clone());
    let wildcard_index = url.key.find(['*', '?', '[']);
    let prefix = wildcard_index.map_or(directory.clone(), |index| ObjectLocation::new(&url.bucket, &url.key[..index]));
    let (objects, logs) =
        futures::join!(list_objects_concurrently(store, &directory), find_enclosing_logs(store, &prefix));
    let (objects, mut logs) = (objects?, logs?);
    let inner_logs = find_logs(store, &url.bucket, &objects).await?;
    let format = selection.format.or(named_log.as_ref().map(|log| log.format));
    let own_logs =
        inner_logs.iter().filter(|log| log.root == directory && format.is_none_or(|format| format == log.format));
    // Delta Lake's UniForm derives Iceberg metadata from the log, some time after each commit.
    if let Some(log) = own_logs.min_by_key(|log| log.format != TableFormat::DeltaLake).cloned() {
        let (store, metadata_key) = (Arc::clone(shared_store), named_log.map(|_| url.key.clone()));
        let request = Arc::new(SnapshotRequest { store, log, objects, metadata_key, snapshot_id: selection.id });
        let snapshot = resolve_snapshot(Arc::clone(&request)).await?;
        return Ok(Candidates {
            objects: request.pin_files(&snapshot).await?,
            snapshot: Some(snapshot),
            ..Candidates::default()
        });
    } else if format.is_some() || selection.id.is_some() {
        return Err(CatalogError::LogNotFound { url: url.clone(), format });
    }
    let mut candidates = select_candidates(&objects, directory.key.len(), |_| true);
    if !candidates.objects.is_empty() {
        if prefix != directory {
            logs = find_enclosing_logs(store, &directory).await?;
        }
        logs.extend(inner_logs);
        return refuse_logged_files(logs, &candidates.objects).map(|()| candidates);
    }
    candidates.objects = store.list_page(url, None, 1).await?.objects;
    candidates.objects.retain(|object| object.key == url.key && !url.key.ends_with('/'));
    if wildcard_index.is_none() || !candidates.objects.is_empty() {
        return Ok(candidates);
    }
    let pattern = Pattern::new(&url.key).map_err(|error| CatalogError::InvalidPattern(url.clone(), error.msg))?;
    let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let directory_length = prefix.key.rfind('/').map_or(0, |index| index + 1);
    let objects = list_objects_concurrently(store, &prefix).await?;
    let candidates = select_candidates(&objects, directory_length, |key| pattern.matches_with(key, options));
    logs.extend(find_logs(store, &url.bucket, &objects).await?);
    refuse_logged_files(logs, &candidates.objects).map(|()| candidates)
}
