//! Resolves snapshots of Delta Lake and Iceberg tables, with Delta Kernel and the Iceberg crate.
//!
//! Only the client links this crate. Logs are read through coldq's own store, with its credentials and endpoint.

mod deleted_rows;
mod delta;
mod delta_engine;
mod delta_store;
mod iceberg_deletes;
mod iceberg_manifest_list;
mod iceberg_metadata;
mod iceberg_schema;
mod iceberg_snapshot;
mod iceberg_versions;

use std::sync::Arc;

use anyhow::anyhow;
use coldq_aws::ObjectLocation;
use coldq_catalog::{CatalogError, Snapshot, SnapshotRequest, TableFormat};
use futures::FutureExt;
use futures::future::BoxFuture;

/// Bounds the concurrent reads of manifests and of deletion vectors.
const CONCURRENT_READ_COUNT: usize = 64;

/// Implements [`coldq_catalog::ResolveSnapshot`].
pub fn resolve_snapshot(request: Arc<SnapshotRequest>) -> BoxFuture<'static, Result<Snapshot, CatalogError>> {
    async move {
        let snapshot = match request.log.format {
            TableFormat::DeltaLake => delta::read_snapshot(&request).await,
            TableFormat::Iceberg => iceberg_snapshot::read_snapshot(&request).await,
            TableFormat::Hudi => Err(anyhow!("Hudi timelines are not supported")),
        };
        snapshot.map_err(|error| error.downcast().unwrap_or_else(|error| request.log.create_error(error)))
    }
    .boxed()
}

/// A migration leaves a log that is no longer written, and nothing shows which one that is. `derived_formats` are those
/// that writers generate from the log of `request`.
fn check_other_logs(request: &SnapshotRequest, derived_formats: &[TableFormat]) -> anyhow::Result<()> {
    match request.other_formats.iter().find(|format| !derived_formats.contains(format)) {
        Some(format) => Err(anyhow!(
            "its directory also has a log of {format}, so the current one is ambiguous; delete the outdated log, or use \
             the URL `{}` for Delta Lake or that of a metadata file for Iceberg",
            request.log.root.join("_delta_log")
        )),
        None => Ok(()),
    }
}

/// Accepts Hadoop's schemes for S3 too.
fn parse_location(url: &str) -> anyhow::Result<ObjectLocation> {
    let path = ["s3://", "s3a://", "s3n://"].iter().find_map(|scheme| url.strip_prefix(scheme)?.split_once('/'));
    path.map(|(bucket, key)| ObjectLocation::new(bucket, key)).ok_or_else(|| anyhow!("its file `{url}` is not in S3"))
}
