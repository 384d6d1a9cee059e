//! A manifest describes a run of a table's files, in key order.
//!
//! It is a sequence of sections whose offsets are in the version record, so one round trip reads exactly the columns
//! and the granularity that a query needs:
//!
//! 1. the file list;
//! 2. for each column, its statistics per file;
//! 3. the row count of each row group;
//! 4. for each column, its statistics and chunk locations per row group;
//! 5. each file's [`FileIndex`], from which the next `table add` rebuilds the other sections.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::{GetOptions, ObjectLocation, ObjectStore, StorageClass};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_record, encode_record};
use crate::footers::value_traits::ValueTrait;
use crate::upgrade::LegacyManifest;
use crate::versions::written_paths::{is_written_file, relocate_file};
use crate::{CatalogError, Containers, RangePolicy, Result, merge_ranges};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFile {
    /// See [`locate_file`].
    pub key: String,
    pub etag: String,
    pub size: u64,
    pub footer_length: u64,
    pub row_count: u64,
    pub row_group_count: u32,
    /// An index into [`crate::TableRecord::layouts`].
    pub layout_index: u32,
    /// As of the last `table add`.
    pub storage_class: StorageClass,
    /// Each with the index of its column in the layout.
    pub value_traits: Vec<(usize, ValueTrait)>,
    /// `name=value/` for each partition value, if not the directories in `key` give them, but some of those or a log.
    pub partition_path: Option<String>,
    /// The numbers of the rows that a `DELETE` or a log has deleted, as a portable 64-bit Roaring bitmap.
    pub deleted_rows: Option<Bytes>,
}

impl DataFile {
    /// Returns true if coldq wrote the file for a table.
    pub(crate) fn is_written(&self) -> bool {
        is_written_file(&self.key) && self.key.parse::<ObjectLocation>().is_ok()
    }

    pub fn get_partition_path(&self) -> &str {
        self.partition_path.as_ref().unwrap_or(&self.key)
    }
}

/// `key` is a key in the bucket of the table's URL, or the whole URL of a file in another bucket.
pub fn locate_file(table_bucket: &str, key: &str) -> ObjectLocation {
    key.parse().unwrap_or_else(|_| ObjectLocation::new(table_bucket, key))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Granularity {
    File,
    RowGroup,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ManifestStorage {
    /// A small manifest is kept in the table's record, which saves a round trip.
    Inline(Bytes),
    /// The key is a hash of the contents, so versions share unchanged manifests.
    Object(ObjectLocation),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ManifestRecord {
    pub file_count: u64,
    pub row_group_count: u64,
    pub row_count: u64,
    pub(crate) storage: ManifestStorage,
    pub(crate) section_lengths: Vec<u64>,
    /// Set if an earlier format wrote the manifest, when a version is decoded.
    #[serde(skip)]
    pub(crate) legacy: Option<Arc<LegacyManifest>>,
    /// Where the written files are now. It is set when a version is decoded.
    #[serde(skip)]
    pub(crate) catalog_root: Option<ObjectLocation>,
}

#[derive(Debug)]
pub struct ManifestContents {
    pub files: Vec<DataFile>,
    /// One container for each file, or for each row group of each file.
    pub containers: Containers,
}

pub(crate) fn compute_object_name(bytes: &[u8]) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(bytes))
}

/// Stores `bytes` in `manifests/`, under [`compute_object_name`].
pub(crate) async fn store_named_object(
    store: &dyn ObjectStore,
    catalog_root: &ObjectLocation,
    bytes: &Bytes,
) -> Result<ObjectLocation> {
    let location = catalog_root.join(&format!("manifests/{}", compute_object_name(bytes)));
    if store.create_object(&location, vec![bytes.clone()], None).await?.is_some_and(|stored| stored.body != bytes) {
        return Err(CatalogError::CorruptRecord(format!("`{location}` exists with other contents")));
    }
    Ok(location)
}

impl ManifestRecord {
    /// Returns a record with inline storage. `encoded_indexes` has each file's postcard-encoded [`crate::FileIndex`].
    pub(crate) fn encode(
        files: &[DataFile],
        file_statistics: &Containers,
        row_groups: &Containers,
        encoded_indexes: &[&Bytes],
    ) -> Result<Self> {
        let mut sections = vec![Bytes::from(encode_record(&files)?)];
        sections.extend(file_statistics.encode_columns()?);
        sections.push(encode_record(&row_groups.row_counts)?.into());
        sections.extend(row_groups.encode_columns()?);
        sections.push(encode_record(&encoded_indexes)?.into());
        Ok(Self {
            file_count: files.len() as u64,
            row_group_count: row_groups.get_container_count() as u64,
            row_count: row_groups.row_counts.iter().sum(),
            section_lengths: sections.iter().map(|section| section.len() as u64).collect(),
            storage: ManifestStorage::Inline(sections.concat().into()),
            legacy: None,
            catalog_root: None,
        })
    }

    /// Stores an inline manifest under the hash of its contents. Workers may create such objects, but not overwrite them.
    pub(crate) async fn move_to_object(
        &mut self,
        store: &dyn ObjectStore,
        catalog_root: &ObjectLocation,
    ) -> Result<()> {
        let ManifestStorage::Inline(bytes) = &self.storage else { return Ok(()) };
        self.storage = ManifestStorage::Object(store_named_object(store, catalog_root, bytes).await?);
        Ok(())
    }

    fn decode_files(&self, section: &[u8]) -> Result<Vec<DataFile>> {
        let mut files = match &self.legacy {
            Some(legacy) => legacy.decode_files(section)?,
            None => decode_record(section)?,
        };
        if let Some(catalog_root) = &self.catalog_root {
            files.iter_mut().for_each(|file| file.key = relocate_file(catalog_root, std::mem::take(&mut file.key)));
        }
        Ok(files)
    }

    fn locate_section(&self, section_index: usize) -> Range<u64> {
        let start = self.section_lengths[..section_index].iter().sum();
        start..start + self.section_lengths[section_index]
    }

    async fn read_sections(&self, store: &dyn ObjectStore, section_indices: &[usize]) -> Result<Vec<Bytes>> {
        let sections: Vec<Range<u64>> = section_indices.iter().map(|&index| self.locate_section(index)).collect();
        let responses = match &self.storage {
            ManifestStorage::Inline(bytes) => vec![(0, bytes.clone())],
            ManifestStorage::Object(location) => {
                let policy = RangePolicy { max_request_bytes: u64::MAX, ..RangePolicy::METADATA };
                let requests = merge_ranges(sections.clone(), policy).into_iter().map(|range| async move {
                    let options = GetOptions::from_range(range.clone());
                    store.get_object(location, options).await.map(|output| (range.start, output.body))
                });
                try_join_all(requests).await?
            }
        };
        let cut_section = |section: &Range<u64>| {
            let (start, bytes) = responses.iter().rfind(|(start, _)| *start <= section.start)?;
            let range = (section.start - start) as usize..(section.end - start) as usize;
            (range.end <= bytes.len()).then(|| bytes.slice(range))
        };
        let sections = sections.iter().map(cut_section).collect::<Option<_>>();
        sections.ok_or_else(|| CatalogError::CorruptRecord("a manifest is truncated".into()))
    }

    /// Reads the file list, and the statistics of the table's columns at `column_indices`.
    pub async fn read_contents(
        &self,
        store: &dyn ObjectStore,
        granularity: Granularity,
        column_indices: &[usize],
    ) -> Result<ManifestContents> {
        let sections = self.fetch_contents(store, granularity, column_indices).await?;
        self.decode_contents(&sections, granularity, column_indices)
    }

    /// Returns the sections that [`Self::decode_contents`] needs for the same arguments.
    pub async fn fetch_contents(
        &self,
        store: &dyn ObjectStore,
        granularity: Granularity,
        column_indices: &[usize],
    ) -> Result<Vec<Bytes>> {
        let sections_per_granularity = self.section_lengths.len() / 2;
        let first_section = if granularity == Granularity::File { 0 } else { sections_per_granularity };
        let column_sections = column_indices.iter().map(|column_index| first_section + 1 + column_index);
        let section_indices: Vec<usize> = [0, first_section].into_iter().chain(column_sections).collect();
        self.read_sections(store, &section_indices).await
    }

    pub fn decode_contents(
        &self,
        sections: &[Bytes],
        granularity: Granularity,
        column_indices: &[usize],
    ) -> Result<ManifestContents> {
        let files = self.decode_files(&sections[0])?;
        let row_counts = match granularity {
            Granularity::File => files.iter().map(|file| file.row_count).collect(),
            Granularity::RowGroup => decode_record(&sections[1])?,
        };
        let mut containers = Containers::decode_columns(row_counts, &sections[2..])?;
        self.legacy.iter().try_for_each(|legacy| legacy.remove_invalid_bounds(&mut containers, column_indices))?;
        Ok(ManifestContents { files, containers })
    }

    /// Returns each file with its postcard-encoded [`crate::FileIndex`].
    pub(crate) async fn read_file_indexes(&self, store: &dyn ObjectStore) -> Result<Vec<(DataFile, Bytes)>> {
        let sections = self.read_sections(store, &[0, self.section_lengths.len() - 1]).await?;
        let files = self.decode_files(&sections[0])?;
        Ok(files.into_iter().zip(decode_record::<Vec<Bytes>>(&sections[1])?).collect())
    }
}
