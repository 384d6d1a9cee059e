//! Recognizes the keys that coldq gives to written files, in this catalog or in the one that it was copied from.
//!
//! Invariant: a catalog reads and deletes only written files under its own root. Records store whole URLs, so each is
//! moved to the current root when it is decoded.

use std::sync::Arc;

use coldq_aws::{ObjectLocation, draw_system_random};

use crate::manifests::manifest::ManifestStorage;
use crate::{Catalog, DatasetVersion, TableRecord};

const WRITES_DIRECTORY: &str = "data/";
const WRITES_PATH: &str = "catalog/data/";
const RANDOM_NAME_LENGTH: usize = 32;

fn is_hexadecimal(name: &str, length: usize) -> bool {
    name.len() == length && name.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// Splits a key or URL in any catalog's write directory into that directory's name and the rest.
pub(crate) fn split_write_path(path: &str) -> Option<(&str, &str)> {
    let (_, path) = path.rsplit_once(WRITES_PATH).filter(|(root, _)| root.is_empty() || root.ends_with('/'))?;
    let (name, rest) = path.split_once('/')?;
    is_hexadecimal(name, RANDOM_NAME_LENGTH).then_some((name, rest))
}

/// Returns true for `catalog/data/WRITE/DIGIT/FILE.parquet` under any root.
pub(crate) fn is_written_file(path: &str) -> bool {
    let names = split_write_path(path).and_then(|(_, rest)| rest.strip_suffix(".parquet")?.split_once('/'));
    names
        .is_some_and(|(subdirectory, file)| is_hexadecimal(subdirectory, 1) && is_hexadecimal(file, RANDOM_NAME_LENGTH))
}

/// Returns the root of the catalog that has written the file at `location`, if any has.
pub(crate) fn find_catalog_root(location: &ObjectLocation) -> Option<ObjectLocation> {
    let (prefix, _) = location.key.rsplit_once(WRITES_PATH).filter(|_| is_written_file(&location.key))?;
    Some(ObjectLocation::new(&location.bucket, format!("{prefix}catalog/")))
}

/// Moves the URL of a written file under `catalog_root`. The key of a user's file is not a URL, and is returned as it is.
pub(crate) fn relocate_file(catalog_root: &ObjectLocation, key: String) -> String {
    match split_write_path(&key).filter(|_| key.parse::<ObjectLocation>().is_ok()) {
        Some((name, rest)) => catalog_root.join(&format!("{WRITES_DIRECTORY}{name}/{rest}")).to_string(),
        None => key,
    }
}

impl TableRecord {
    /// Returns true for a table from `CREATE TABLE`. Its URL only identifies it, and keeps the catalog's first root.
    pub fn is_created(&self) -> bool {
        split_write_path(&self.url.key).is_some_and(|(_, rest)| rest.is_empty())
    }
}

impl Catalog {
    pub(crate) fn locate_writes(&self) -> ObjectLocation {
        self.root.join(WRITES_DIRECTORY)
    }

    pub fn create_write_directory(&self) -> ObjectLocation {
        self.locate_writes().join(&format!("{:032x}/", draw_system_random::<u128>()))
    }

    /// Returns the directory of this catalog's write that `location` belongs to.
    pub(crate) fn find_write_directory(&self, location: &ObjectLocation) -> Option<ObjectLocation> {
        let directory = self.locate_writes().join(&format!("{}/", split_write_path(&location.key)?.0));
        (location.bucket == directory.bucket && location.key.starts_with(&directory.key)).then_some(directory)
    }

    pub fn is_written(&self, location: &ObjectLocation) -> bool {
        self.find_write_directory(location).is_some()
    }

    /// Makes a decoded version refer to the manifests and the written files under this catalog's root.
    pub(crate) fn relocate_version(&self, mut version: DatasetVersion) -> DatasetVersion {
        let view_tables =
            version.stored_partitions.values_mut().filter_map(|stored| Arc::make_mut(stored).table.as_mut());
        for table in version.tables.values_mut().chain(view_tables).map(Arc::make_mut) {
            let legacy = table.describe_legacy_manifests();
            for manifest in &mut table.manifests {
                manifest.legacy.clone_from(&legacy);
                // A Delta Lake or Iceberg log may name any URL, and such a table has no written files.
                manifest.catalog_root = table.snapshot.is_none().then(|| self.root.clone());
                if let ManifestStorage::Object(location) = &mut manifest.storage
                    && let Some((_, name)) = location.key.rsplit_once('/')
                {
                    *location = self.root.join(&format!("manifests/{name}"));
                }
            }
        }
        version
    }
}
