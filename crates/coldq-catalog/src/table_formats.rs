//! Recognizes Delta Lake, Iceberg and Hudi tables, whose logs may retire or reinterpret the data files beside them.

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, ObjectSummary};

use crate::{CatalogError, Result};

const DELTA_LAKE: &str = "a Delta Lake";
/// Text in the first commit of a Delta Lake table whose files have other column names or more rows than the table.
const DELTA_FEATURE_MARKERS: [&str; 2] = ["delta.columnMapping.physicalName", "\"pathOrInlineDv\""];

/// Fails if `objects` has a part of a log.
pub async fn refuse_logs(store: &dyn ObjectStore, bucket: &str, objects: &[ObjectSummary]) -> Result<()> {
    for ObjectSummary { key, .. } in objects {
        let mut components = key.rsplit('/');
        let (name, parent) = (components.next().unwrap_or_default(), components.next().unwrap_or_default());
        let format = match (parent, name.split('.').next().and_then(|number| number.parse::<u64>().ok())) {
            // The first commit only adds files.
            ("_delta_log", Some(0)) if name.ends_with(".json") => {
                let commit = store.get_object(&ObjectLocation::new(bucket, key), GetOptions::default()).await?.body;
                let commit = String::from_utf8_lossy(&commit);
                if !DELTA_FEATURE_MARKERS.iter().any(|marker| commit.contains(marker)) {
                    continue;
                }
                DELTA_LAKE
            }
            ("_delta_log", Some(1..)) => DELTA_LAKE,
            ("metadata", _) if name.contains(".metadata.json") => "an Iceberg",
            (".hoodie", _) => "a Hudi",
            _ if name.starts_with(".hoodie_partition_metadata") => "a Hudi",
            _ => continue,
        };
        let directory = ObjectLocation::new(bucket, &key[..key.len().saturating_sub(parent.len() + 1 + name.len())]);
        return Err(CatalogError::TableFormat { directory, format });
    }
    Ok(())
}

/// Fails if `directory` is a partition of a Delta Lake table, or the `data/` of an Iceberg table or a partition of that.
pub async fn refuse_enclosing_logs(store: &dyn ObjectStore, directory: &ObjectLocation) -> Result<()> {
    let mut components: Vec<&str> = directory.key.split_inclusive('/').collect();
    while components.pop_if(|component| component.contains('=')).is_some() {}
    let delta_prefix = Some(components.concat()).filter(|root| *root != directory.key).map(|root| root + "_delta_log/");
    let iceberg_prefix =
        components.pop_if(|component| *component == "data/").map(|_| components.concat() + "metadata/");
    for prefix in [delta_prefix, iceberg_prefix].into_iter().flatten() {
        match store.list_page(&ObjectLocation::new(&directory.bucket, prefix), None, 1000).await {
            // A policy may allow listing only `directory`.
            Err(error) if error.kind == CloudErrorKind::Rejected => {}
            page => refuse_logs(store, &directory.bucket, &page?.objects).await?,
        }
    }
    Ok(())
}
