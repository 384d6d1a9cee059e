//! Reads the manifest list of an Iceberg snapshot.
//!
//! An Avro file that ends at a block boundary is valid, and nothing records the length of a manifest list. So its file
//! counts are compared with the snapshot's summary.

use anyhow::{Result, ensure};
use coldq_aws::{CloudError, CloudErrorKind, GetOptions};
use coldq_catalog::{CatalogError, TableLog};
use iceberg::spec::{ManifestContentType, ManifestFile, ManifestList, SnapshotRef};

use crate::iceberg_metadata::IcebergTable;

/// Each kind of file, with the names of the summary's total, added and removed counts.
const SUMMARY_NAMES: [(ManifestContentType, [&str; 3]); 2] = [
    (ManifestContentType::Data, ["total-data-files", "added-data-files", "deleted-data-files"]),
    (ManifestContentType::Deletes, ["total-delete-files", "added-delete-files", "removed-delete-files"]),
];

async fn read_list(table: &IcebergTable<'_>, snapshot: &SnapshotRef) -> Result<ManifestList> {
    let bytes = table.read_file(snapshot.manifest_list(), GetOptions::default()).await?;
    Ok(ManifestList::parse_with_version(&bytes, table.metadata.format_version())?)
}

/// Returns `None` if the parent has expired.
async fn read_parent_list(table: &IcebergTable<'_>, snapshot: &SnapshotRef) -> Result<Option<ManifestList>> {
    let Some(parent) = snapshot.parent_snapshot_id().and_then(|id| table.metadata.snapshot_by_id(id)) else {
        return Ok(None);
    };
    match read_list(table, parent).await {
        Err(error)
            if error.downcast_ref::<CloudError>().is_some_and(|error| error.kind == CloudErrorKind::NotFound) =>
        {
            Ok(None)
        }
        list => list.map(Some),
    }
}

fn get_summary_count(snapshot: &SnapshotRef, name: &str) -> u64 {
    snapshot.summary().additional_properties.get(name).and_then(|count| count.parse().ok()).unwrap_or(0)
}

fn iterate_manifests(list: &ManifestList, content: ManifestContentType) -> impl Iterator<Item = &ManifestFile> {
    list.entries().iter().filter(move |listed| listed.content == content)
}

/// Returns `None` if the list lacks counts, as format version 1 allows.
fn count_live_files(list: &ManifestList, content: ManifestContentType) -> Option<u64> {
    let count_files =
        |listed: &ManifestFile| Some(u64::from(listed.added_files_count?) + u64::from(listed.existing_files_count?));
    iterate_manifests(list, content).map(count_files).sum()
}

/// Fails if the list has fewer files than the summary's total, unless the parent's list explains that. It is a running
/// total, which stays too high after pyiceberg removes a file that was added twice.
pub async fn read_manifest_list(
    log: &TableLog,
    table: &IcebergTable<'_>,
    snapshot: &SnapshotRef,
) -> Result<ManifestList> {
    let list = read_list(table, snapshot).await?;
    for (content, names) in SUMMARY_NAMES {
        let [total_count, added_count, removed_count] = names.map(|name| get_summary_count(snapshot, name));
        let Some(file_count) = count_live_files(&list, content).filter(|&count| count < total_count) else { continue };
        let parent_count = read_parent_list(table, snapshot).await?.and_then(|list| count_live_files(&list, content));
        let own_manifests =
            iterate_manifests(&list, content).filter(|listed| listed.added_snapshot_id == snapshot.snapshot_id());
        let removed_entry_count = own_manifests.flat_map(|listed| listed.deleted_files_count).map(u64::from).sum();
        let kept_count = parent_count.map(|count| count.saturating_sub(removed_count.max(removed_entry_count)));
        ensure!(
            kept_count.is_some_and(|count| file_count >= count.saturating_add(added_count)),
            CatalogError::IncompleteSnapshot {
                log: log.clone(),
                cause: format!(
                    "the manifest list `{}` is incomplete: it has file_count={file_count}, but the snapshot's summary \
                     has {}={total_count}; restore it, or, if that total is wrong, commit another snapshot",
                    snapshot.manifest_list(),
                    names[0]
                )
            }
        );
    }
    Ok(list)
}
