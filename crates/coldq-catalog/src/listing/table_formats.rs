//! Recognizes Delta Lake, Iceberg and Hudi tables, whose logs may retire or reinterpret the data files beside them.

use std::fmt;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, ObjectSummary};
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::listing::job_logs::{JOB_ENTRY_PREFIXES, refuse_job_outputs};
use crate::listing::objects::has_parquet_extension;
use crate::{CatalogError, Result};

const FIRST_DELTA_COMMIT: &str = "_delta_log/00000000000000000000.json";
/// The first page of a log's whole directory could hold only checksums or manifests.
const LOG_PREFIXES: [&str; 3] = ["_delta_log/0", "metadata/snap-", ".hoodie/"];
const LISTED_ENTRY_COUNT: usize = 100;
const UUID_TEMPLATE: &str = "00000000-0000-0000-0000-000000000000";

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
            "metadata/" if is_iceberg_metadata(name) => (TableFormat::Iceberg, parent),
            "metadata/" if name.starts_with("snap-") && name.ends_with(".avro") => (TableFormat::Iceberg, parent),
            ".hoodie/" => (TableFormat::Hudi, parent),
            _ if name.starts_with(".hoodie_partition_metadata") => (TableFormat::Hudi, ""),
            _ => return None,
        };
        Some(Self { format, root: ObjectLocation::new(bucket, &key[..key.len() - log_directory.len() - name.len()]) })
    }

    /// Returns the log that `url` selects: a `_delta_log` directory, or Iceberg metadata in any directory.
    pub(crate) fn from_url(url: &ObjectLocation) -> Option<Self> {
        let path = url.key.trim_end_matches('/');
        let (directory, name) = path.split_at(path.rfind('/').map_or(0, |index| index + 1));
        let create_log = |format| Self { format, root: ObjectLocation::new(&url.bucket, directory) };
        if name == "_delta_log" {
            Some(create_log(TableFormat::DeltaLake))
        } else {
            let create_iceberg_log = || create_log(TableFormat::Iceberg);
            is_iceberg_metadata(&url.key)
                .then(|| Self::from_key(&url.bucket, &url.key).unwrap_or_else(create_iceberg_log))
        }
    }
}

pub fn is_iceberg_metadata(key: &str) -> bool {
    key.trim_end_matches(".gz").ends_with(".metadata.json")
}

pub fn starts_with_uuid(name: &str) -> bool {
    let is_valid =
        |(template, byte): (u8, &u8)| if template == b'-' { *byte == b'-' } else { byte.is_ascii_hexdigit() };
    name.len() >= UUID_TEMPLATE.len() && UUID_TEMPLATE.bytes().zip(name.as_bytes()).all(is_valid)
}

/// Iceberg's libraries name a data file `PARTITION-TASK-UUID...`, with five digits for the partition.
pub(crate) fn is_iceberg_data_name(name: &str) -> bool {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    name.splitn(3, '-').collect_tuple().is_some_and(|(partition, task, rest)| {
        partition.len() == 5 && is_number(partition) && is_number(task) && starts_with_uuid(rest)
    })
}

/// Returns the logs that have an entry in `objects`, which is in key order.
pub async fn find_logs(store: &dyn ObjectStore, bucket: &str, objects: &[ObjectSummary]) -> Result<Vec<TableLog>> {
    let entries = objects.iter().rev().filter_map(|object| Some((TableLog::from_key(bucket, &object.key)?, object)));
    let last_entries = entries.dedup_by(|left, right| left.0 == right.0).collect_vec();
    let mut logs = Vec::new();
    for (log, ObjectSummary { key, .. }) in last_entries {
        // A lone first commit without a schema defines no table, and cannot have removed a file.
        if key.ends_with(FIRST_DELTA_COMMIT) {
            match store.get_object(&ObjectLocation::new(bucket, key), GetOptions::default()).await {
                Ok(commit) if !String::from_utf8_lossy(&commit.body).contains("\"schemaString\"") => continue,
                Err(error) if error.kind != CloudErrorKind::NotFound => return Err(error.into()),
                // Log cleanup may have deleted it since the listing.
                _ => {}
            }
        }
        logs.push(log);
    }
    Ok(logs)
}

#[derive(Default)]
pub(crate) struct EnclosingLogs {
    pub logs: Vec<TableLog>,
    /// The first prefix of a possible log that a policy does not allow to list.
    denied_prefix: Option<ObjectLocation>,
    /// What the probes have listed.
    objects: Vec<ObjectSummary>,
}

impl EnclosingLogs {
    /// Fails if a log that is denied, or a Spark job's, may exclude one of `files`, which are a part of `listing`.
    pub fn refuse_unread_logs(&self, bucket: &str, listing: &[ObjectSummary], files: &[ObjectSummary]) -> Result<()> {
        match &self.denied_prefix {
            Some(prefix) if !files.is_empty() => Err(CatalogError::LogListingDenied(prefix.clone())),
            _ => refuse_job_outputs(bucket, self.objects.iter().chain(listing), files),
        }
    }
}

/// Returns the logs of the tables that contain `prefix`, apart from those that a listing of `prefix` shows.
pub async fn find_enclosing_logs(store: &dyn ObjectStore, prefix: &ObjectLocation) -> Result<Vec<TableLog>> {
    Ok(probe_enclosing_logs(store, prefix).await?.logs)
}

pub(crate) async fn probe_enclosing_logs(store: &dyn ObjectStore, prefix: &ObjectLocation) -> Result<EnclosingLogs> {
    // Such a URL usually names one file, of which a query may list thousands. No table format names a directory so.
    if prefix.key.rsplit('/').nth(1).is_some_and(|name| has_parquet_extension(name) && !name.contains('='))
        && prefix.key.ends_with('/')
    {
        return Ok(EnclosingLogs::default());
    }
    let mut log_prefixes = Vec::new();
    for root_length in std::iter::once(0).chain(prefix.key.match_indices('/').map(|(index, _)| index + 1)) {
        let (root, path) = prefix.key.split_at(root_length);
        let may_be_in_iceberg_data = path.starts_with("data/") || "data".starts_with(path);
        let names =
            LOG_PREFIXES.into_iter().chain(JOB_ENTRY_PREFIXES).chain(may_be_in_iceberg_data.then_some("metadata/"));
        log_prefixes.extend(names.filter(|_| !path.is_empty()).map(|name| (root, name)));
    }
    let list_log = |(root, name): (&str, &str)| {
        let location = ObjectLocation::new(&prefix.bucket, format!("{root}{name}"));
        async move {
            match store.list_page(&location, None, LISTED_ENTRY_COUNT).await {
                // A policy may allow listing only `prefix`.
                Err(error) if error.is_access_denied() => Ok((Vec::new(), Some(location), Vec::new())),
                Err(error) => Err(CatalogError::from(error)),
                Ok(page) => Ok((find_logs(store, &prefix.bucket, &page.objects).await?, None, page.objects)),
            }
        }
    };
    let listings = try_join_all(log_prefixes.into_iter().map(list_log).collect_vec()).await?;
    let (logs, denied_prefixes, objects): (Vec<_>, Vec<_>, Vec<_>) = listings.into_iter().multiunzip();
    let denied_prefix = denied_prefixes.into_iter().flatten().next();
    Ok(EnclosingLogs { logs: logs.concat(), denied_prefix, objects: objects.concat() })
}

/// Fails if one of `files` is in the directory of one of `logs`.
pub fn refuse_logged_files(logs: Vec<TableLog>, files: &[ObjectSummary]) -> Result<()> {
    match logs.into_iter().find(|log| files.iter().any(|file| file.key.starts_with(&log.root.key))) {
        Some(log) => Err(CatalogError::LoggedFiles(log)),
        None => Ok(()),
    }
}
