//! Hashes everything that decides the rows of a partition: the definitions, the interpretation of the tables' columns,
//! and the entries of their scan lists that the partition may read, in order.
//!
//! A fingerprint omits what a copy of the catalog changes: its URL, and the ETags of written files.

use std::sync::Arc;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

use super::PartitionRange;
use crate::manifests::manifest::ManifestStorage;
use crate::tables::state::READER_REVISION;
use crate::tables::table_builder::remove_hint;
use crate::versions::written_paths::split_write_path;
use crate::{DataFile, TableRecord};

pub(super) fn hash_value(value: &impl Serialize) -> u128 {
    xxh3_128(&postcard::to_stdvec(value).expect("the hashed types have a postcard encoding"))
}

/// What all partitions of a view depend on, apart from files.
pub struct ViewContext {
    /// The statements and settings of the view and of all that it uses, and its column types.
    pub definitions: Vec<String>,
    /// The tables that those name.
    pub tables: Vec<Arc<TableRecord>>,
}

/// The scan list of one table of a view's query.
pub struct InputFiles {
    pub table: Arc<TableRecord>,
    /// Each file with the partitions that may read it. `None` if it is read for every partition, but creates none.
    pub files: Vec<(DataFile, Option<Vec<PartitionRange>>)>,
}

impl ViewContext {
    pub(super) fn hash_definitions(&self) -> u128 {
        let hash_interpretation = |table: &Arc<TableRecord>| {
            let columns = Vec::from_iter(table.columns.iter().map(remove_hint));
            let mut substitutions = format!("{:?}", table.list_substitutions());
            substitutions.extend(table.settings.untyped_columns.iter().map(|name| format!("{name:?}")));
            hash_value(&(columns, substitutions, table.snapshot.map(|snapshot| snapshot.schema_hash), &table.upgrade))
        };
        hash_value(&(READER_REVISION, &self.definitions, Vec::from_iter(self.tables.iter().map(hash_interpretation))))
    }

    /// Equal results imply equal fingerprints of all partitions. It takes no request.
    pub(super) fn hash_records(&self) -> u128 {
        let hash_record = |table: &Arc<TableRecord>| {
            let manifests = table.manifests.iter().map(|manifest| match &manifest.storage {
                ManifestStorage::Inline(contents) => &contents[..],
                ManifestStorage::Object(location) => location.key.rsplit('/').next().unwrap_or_default().as_bytes(),
            });
            hash_value(&(&table.url.bucket, &table.layouts, Vec::from_iter(manifests)))
        };
        hash_value(&(self.hash_definitions(), Vec::from_iter(self.tables.iter().map(hash_record))))
    }
}

pub(super) fn hash_file(table: &TableRecord, file: &DataFile) -> u128 {
    let DataFile { key, etag, size, layout_index, partition_path, deleted_rows, value_traits, .. } = file;
    let written_name = split_write_path(key).filter(|_| file.is_written());
    let listed_name = written_name.is_none().then_some((&table.url.bucket, key, etag));
    let layout = &table.layouts[*layout_index as usize];
    hash_value(&(written_name, listed_name, size, layout, partition_path, deleted_rows, value_traits))
}
