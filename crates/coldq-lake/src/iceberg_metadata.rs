//! Finds and reads the current metadata file of an Iceberg table, without the table's catalog.

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use coldq_aws::{GetOptions, ObjectLocation, ObjectSummary};
use coldq_catalog::{SnapshotRequest, TableLog};
use flate2::read::GzDecoder;
use iceberg::spec::TableMetadata;
use itertools::Itertools;

use crate::parse_location;

const HIGHEST_VERSION_PATTERN: &str = "metadata/*.metadata.json";
const GZIP_MAGIC: [u8; 2] = [0x1F, 0x8B];

pub struct IcebergTable<'a> {
    request: &'a SnapshotRequest,
    pub metadata: TableMetadata,
}

impl<'a> IcebergTable<'a> {
    pub async fn open(request: &'a SnapshotRequest) -> Result<Self> {
        let key = match &request.metadata_key {
            Some(key) if !key.ends_with(HIGHEST_VERSION_PATTERN) => key.clone(),
            _ => find_current_metadata(request).await?,
        };
        let location = ObjectLocation::new(&request.log.root.bucket, key);
        let body = request.store.get_object(&location, GetOptions::default()).await?.body;
        let metadata = if body.starts_with(&GZIP_MAGIC) {
            serde_json::from_reader(std::io::BufReader::new(GzDecoder::new(&body[..])))
        } else {
            serde_json::from_slice(&body)
        };
        let metadata = metadata.map_err(|error| {
            anyhow!("`{location}` is invalid, or has an unsupported format version or column type: {error}")
        })?;
        Ok(Self { request, metadata })
    }

    /// Paths are absolute, so those of a copied table name the original. The copy's own file is preferred.
    pub fn locate_file(&self, path: &str) -> Result<ObjectLocation> {
        let relative_path =
            path.strip_prefix(self.metadata.location().trim_end_matches('/')).and_then(|path| path.strip_prefix('/'));
        let copy = relative_path.map(|path| self.request.log.root.join(path));
        copy.filter(|copy| self.request.find_object(copy).is_some()).map_or_else(|| parse_location(path), Ok)
    }

    pub async fn read_file(&self, path: &str, options: GetOptions) -> Result<Bytes> {
        Ok(self.request.store.get_object(&self.locate_file(path)?, options).await?.body)
    }
}

/// Names are `v7.metadata.json` or `00007-UUID.metadata.json`.
fn parse_version(object: &ObjectSummary) -> Option<u64> {
    object.key.rsplit('/').next()?.trim_start_matches('v').split(['-', '.']).next()?.parse().ok()
}

async fn find_current_metadata(request: &SnapshotRequest) -> Result<String> {
    let TableLog { root, .. } = &request.log;
    let is_metadata =
        |object: &&ObjectSummary| TableLog::from_key(&root.bucket, &object.key).as_ref() == Some(&request.log);
    let files = request.objects.iter().filter(is_metadata);
    let files = files.filter_map(|object| Some((parse_version(object)?, object))).collect_vec();
    let advice = "use the URL of the metadata file that the table's catalog names";
    let &(last_version, last) = files
        .iter()
        .max_by_key(|(version, _)| version)
        .with_context(|| format!("no metadata file has a version; {advice}"))?;
    let hint_location = root.join("metadata/version-hint.text");
    // A hint may lag, so it can only confirm the last version.
    if request.metadata_key.is_none() && request.find_object(&hint_location).is_some() {
        let hint = request.store.get_object(&hint_location, GetOptions::default()).await?.body;
        let stem = String::from_utf8_lossy(&hint).trim().trim_end_matches(".metadata.json").to_owned();
        if let Some(object) = request.find_object(&root.join(&format!("metadata/{stem}.metadata.json")))
            && parse_version(object) == Some(last_version)
        {
            return Ok(object.key.clone());
        }
    }
    // A commit that lost a race leaves a second last version, and a table that was dropped and created a second first.
    for version in [last_version, 0] {
        if let Some((left, right)) = files.iter().filter(|file| file.0 == version).map(|file| &file.1.key).next_tuple()
        {
            bail!("`{left}` and `{right}` have the same version, so the current one is ambiguous; {advice}");
        }
    }
    // Creating `v7.metadata.json` is a commit. A file of any other name exists before the catalog accepts or rejects it.
    let is_committed = last.key.starts_with(&root.join("metadata/v").key);
    if !is_committed && request.metadata_key.is_none() && request.snapshot_id.is_none() {
        bail!(
            "only its catalog knows whether the newest metadata file, `{}`, was committed; {advice}, or `{}` for the \
             highest version, committed or not",
            ObjectLocation::new(&root.bucket, &last.key),
            root.join(HIGHEST_VERSION_PATTERN)
        );
    }
    Ok(last.key.clone())
}
