//! Finds the objects under a table's URL that may be its data files.

use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use glob::{MatchOptions, Pattern};

use crate::{CatalogError, Result};

const PARQUET_SUFFIXES: [&str; 3] = [".parquet", ".parq", ".pq"];
/// Directory markers, checksums, backups and unfinished uploads.
const IGNORED_SUFFIXES: [&str; 8] = ["/", "$folder$", ".crc", ".tmp", ".bak", ".part", ".inprogress", "._copying_"];

fn has_suffix(key: &str, suffixes: &[&str]) -> bool {
    let key = key.to_ascii_lowercase();
    suffixes.iter().any(|suffix| key.ends_with(suffix))
}

/// An object with such a name must be a valid Parquet file. Any other is skipped if it does not start like one.
pub fn has_parquet_extension(key: &str) -> bool {
    has_suffix(key, &PARQUET_SUFFIXES)
}

/// Spark and Hive hide names such as `_SUCCESS`, `_temporary` and `.staging`, but not a partition such as `_day=1`.
fn is_ignored(relative_key: &str) -> bool {
    let is_hidden = |name: &str| name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
    relative_key.is_empty() || relative_key.split('/').any(is_hidden) || has_suffix(relative_key, &IGNORED_SUFFIXES)
}

/// Names the table format if `relative_key` belongs to a log that may have retired some of the data files beside it.
/// The first commit of a Delta Lake table only adds files.
fn find_table_format(relative_key: &str) -> Option<&'static str> {
    match relative_key.split_once('/')? {
        ("_delta_log", name) if name.split('.').next()?.parse::<u64>().ok()? > 0 => Some("a Delta Lake"),
        ("metadata", name) if name.ends_with(".metadata.json") => Some("an Iceberg"),
        (".hoodie", _) => Some("a Hudi"),
        _ => None,
    }
}

/// Returns the candidates in key order. `url` is a directory, with or without a trailing `/`, one file, or a pattern.
pub async fn list_candidate_files(store: &dyn ObjectStore, url: &ObjectLocation) -> Result<Vec<ObjectSummary>> {
    let directory = url.join("");
    let mut objects = store.list_objects(&directory).await?;
    if let Some(format) = objects.iter().find_map(|object| find_table_format(&object.key[directory.key.len()..])) {
        return Err(CatalogError::TableFormat { directory, format });
    }
    objects.retain(|object| !is_ignored(&object.key[directory.key.len()..]));
    if objects.is_empty() {
        objects = store.list_page(url, None, 1).await?.objects;
        objects.retain(|object| object.key == url.key && !url.key.ends_with('/'));
    }
    match url.key.find(['*', '?', '[']) {
        Some(wildcard_index) if objects.is_empty() => list_matching_files(store, url, wildcard_index).await,
        _ => Ok(objects),
    }
}

async fn list_matching_files(
    store: &dyn ObjectStore,
    url: &ObjectLocation,
    wildcard_index: usize,
) -> Result<Vec<ObjectSummary>> {
    let pattern = Pattern::new(&url.key).map_err(|error| CatalogError::InvalidPattern(url.clone(), error.msg))?;
    let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let prefix = &url.key[..wildcard_index];
    let directory_length = prefix.rfind('/').map_or(0, |index| index + 1);
    let mut objects = store.list_objects(&ObjectLocation::new(&url.bucket, prefix)).await?;
    objects.retain(|object| pattern.matches_with(&object.key, options) && !is_ignored(&object.key[directory_length..]));
    Ok(objects)
}
