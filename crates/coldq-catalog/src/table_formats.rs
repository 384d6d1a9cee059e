//! Recognizes Delta Lake, Iceberg and Hudi tables, whose logs may retire or reinterpret the data files beside them.

use std::fmt;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, ObjectSummary};
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::listing::has_parquet_extension;
use crate::{CatalogError, Result};

const FIRST_DELTA_COMMIT: &str = "_delta_log/00000000000000000000.json";
/// The first page of a log's whole directory could hold only checksums or manifests.
const LOG_PREFIXES: [&str; 3] = ["_delta_log/0", "metadata/snap-", ".hoodie/"];
const LISTED_ENTRY_COUNT: usize = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableFormat {
    DeltaLake,
    Iceberg,
    Hudi,
}

impl fmt::Display for TableFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DeltaLake => "Delta Lake",
            Self::Iceberg => "Iceberg",
            Self::Hudi => "Hudi",
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TableLog {
    pub format: TableFormat,
    /// The table's directory. Its key is empty or ends with `/`.
    pub root: ObjectLocation,
}

impl fmt::Display for TableLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the {} table `{}`", self.format, self.root)
    }
}

impl TableLog {
    pub fn create_error(&self, cause: impl fmt::Display) -> CatalogError {
        CatalogError::UnreadableSnapshot { log: self.clone(), cause: cause.to_string() }
    }

    /// Returns the log that `key` is an entry of.
    pub fn from_key(bucket: &str, key: &str) -> Option<Self> {
        let mut components = key.split_inclusive('/').rev();
        let (name, parent) = (components.next()?, components.next().unwrap_or_default());
        let (format, log_directory) = match parent {
            "_delta_log/" if name.split('.').next()?.parse::<u64>().is_ok() => (TableFormat::DeltaLake, parent),
            "metadata/" if name.trim_end_matches(".gz").ends_with(".metadata.json") => (TableFormat::Iceberg, parent),
            "metadata/" if name.starts_with("snap-") && name.ends_with(".avro") => (TableFormat::Iceberg, parent),
            ".hoodie/" => (TableFormat::Hudi, parent),
            _ if name.starts_with(".hoodie_partition_metadata") => (TableFormat::Hudi, ""),
            _ => return None,
        };
        Some(Self { format, root: ObjectLocation::new(bucket, &key[..key.len() - log_directory.len() - name.len()]) })
    }
}

/// Returns the logs that have an entry in `objects`, which is in key order.
pub async fn find_logs(store: &dyn ObjectStore, bucket: &str, objects: &[ObjectSummary]) -> Result<Vec<TableLog>> {
    let entries = objects.iter().rev().filter_map(|object| Some((TableLog::from_key(bucket, &object.key)?, object)));
    let last_entries = entries.dedup_by(|left, right| left.0 == right.0).collect_vec();
    let mut logs = Vec::new();
    for (log, ObjectSummary { key, .. }) in last_entries {
        // A lone first commit without a schema defines no table, and cannot have removed a file.
        if key.ends_with(FIRST_DELTA_COMMIT) {
            let commit = store.get_object(&ObjectLocation::new(bucket, key), GetOptions::default()).await?.body;
            if !String::from_utf8_lossy(&commit).contains("\"schemaString\"") {
                continue;
            }
        }
        logs.push(log);
    }
    Ok(logs)
}

/// Returns the logs of the tables that contain `prefix`, apart from those that a listing of `prefix` shows.
pub async fn find_enclosing_logs(store: &dyn ObjectStore, prefix: &ObjectLocation) -> Result<Vec<TableLog>> {
    // Such a URL usually names one file, of which a query may list thousands. No table format names a directory so.
    if prefix.key.rsplit('/').nth(1).is_some_and(|name| has_parquet_extension(name) && !name.contains('='))
        && prefix.key.ends_with('/')
    {
        return Ok(Vec::new());
    }
    let mut log_prefixes = Vec::new();
    for root_length in std::iter::once(0).chain(prefix.key.match_indices('/').map(|(index, _)| index + 1)) {
        let (root, path) = prefix.key.split_at(root_length);
        let may_be_in_iceberg_data = path.starts_with("data/") || "data".starts_with(path);
        let names = LOG_PREFIXES.into_iter().chain(may_be_in_iceberg_data.then_some("metadata/"));
        log_prefixes.extend(names.filter(|_| !path.is_empty()).map(|name| format!("{root}{name}")));
    }
    let list_log = |key| async move {
        match store.list_page(&ObjectLocation::new(&prefix.bucket, key), None, LISTED_ENTRY_COUNT).await {
            // A policy may allow listing only `prefix`.
            Err(error) if error.kind == CloudErrorKind::Rejected => Ok(Vec::new()),
            page => find_logs(store, &prefix.bucket, &page?.objects).await,
        }
    };
    Ok(try_join_all(log_prefixes.into_iter().map(list_log)).await?.concat())
}

/// Fails if one of `files` is in the directory of one of `logs`.
pub fn refuse_logged_files(logs: Vec<TableLog>, files: &[ObjectSummary]) -> Result<()> {
    match logs.into_iter().find(|log| files.iter().any(|file| file.key.starts_with(&log.root.key))) {
        Some(log) => Err(CatalogError::LoggedFiles(log)),
        None => Ok(()),
    }
}
