//! The directories of the files that coldq writes for tables.
//!
//! Each write has its own directory, in which attempts create files under unique names. Invariant: a dataset version
//! names a written file only if the directory's record does. The record is created once, with `If-None-Match: *`, either
//! by the writer or, empty, by garbage collection. So any other file in a directory that has a record can be deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectSummary};
use coldq_protocol::{decode_record, encode_record};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Catalog, CatalogError, Result, create_object};

pub(crate) const RECORD_NAME: &str = "write.json";
/// Far longer than any query, and than the error of any clock.
const ABANDONED_WRITE_AGE: Duration = Duration::from_hours(24);
const CONCURRENT_RECORD_COUNT: usize = 64;

/// The order of an optimized table's rows. Names are those of the table's columns.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOrder {
    pub partition_columns: Vec<String>,
    pub sort_columns: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRecord {
    pub file_urls: BTreeSet<String>,
    /// The ETag of each of the user's files whose rows were copied, by key.
    pub replaced_files: BTreeMap<String, String>,
    /// True if some rows are in none of `replaced_files`.
    pub has_inserted_rows: bool,
    pub order: Option<TableOrder>,
}

impl Catalog {
    fn locate_writes(&self) -> ObjectLocation {
        self.root.join("data/")
    }

    pub fn create_write_directory(&self) -> ObjectLocation {
        self.locate_writes().join(&format!("{:032x}/", rand::random::<u128>()))
    }

    /// Returns the directory of the write that `location` belongs to.
    pub(crate) fn find_write_directory(&self, location: &ObjectLocation) -> Option<ObjectLocation> {
        let writes = self.locate_writes();
        let (name, _) = location.key.strip_prefix(&writes.key)?.split_once('/')?;
        (location.bucket == writes.bucket).then(|| writes.join(&format!("{name}/")))
    }

    pub fn is_written(&self, location: &ObjectLocation) -> bool {
        self.find_write_directory(location).is_some()
    }

    async fn read_write_record(&self, directory: &ObjectLocation) -> Result<Option<WriteRecord>> {
        let location = directory.join(RECORD_NAME);
        match self.store.get_object(&location, GetOptions::default()).await {
            Ok(output) => decode_record(&output.body)
                .map_err(|error| CatalogError::CorruptRecord(format!("`{location}`: {error}"))),
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn read_write_records(
        &self,
        directories: BTreeSet<ObjectLocation>,
    ) -> Result<BTreeMap<ObjectLocation, WriteRecord>> {
        let read_record = async |directory: ObjectLocation| match self.read_write_record(&directory).await? {
            Some(record) => Ok((directory, record)),
            None => Err(CatalogError::WriteRecordMissing(directory.join(RECORD_NAME))),
        };
        let reads = directories.into_iter().map(read_record).collect_vec();
        futures::stream::iter(reads).buffer_unordered(CONCURRENT_RECORD_COUNT).try_collect().await
    }

    /// Returns the stored record, which is `record` unless the directory had one.
    async fn create_write_record(&self, directory: &ObjectLocation, record: &WriteRecord) -> Result<WriteRecord> {
        let stored = create_object(self.store.as_ref(), &directory.join(RECORD_NAME), encode_record(record)).await?;
        decode_record(&stored).map_err(|error| CatalogError::CorruptRecord(error.to_string()))
    }

    /// After this, a dataset version may name the files of `record`.
    pub async fn commit_write(&self, directory: &ObjectLocation, record: &WriteRecord) -> Result<()> {
        if self.create_write_record(directory, record).await? != *record {
            return Err(CatalogError::WriteExpired(directory.clone()));
        }
        Ok(())
    }

    /// Deletes the objects of `directory` that are not among `kept_urls`. The record stays if any file does.
    pub async fn delete_written_files(&self, directory: &ObjectLocation, kept_urls: &BTreeSet<String>) -> Result<()> {
        let mut objects = self.store.list_objects(directory).await?;
        objects.retain(|object| kept_urls.is_empty() || !object.key.ends_with(RECORD_NAME));
        self.delete_unnamed_objects(objects, kept_urls).await.map(drop)
    }

    async fn delete_unnamed_objects(
        &self,
        mut objects: Vec<ObjectSummary>,
        kept_urls: &BTreeSet<String>,
    ) -> Result<Vec<ObjectSummary>> {
        objects.retain(|object| !kept_urls.contains(&ObjectLocation::new(&self.root.bucket, &object.key).to_string()));
        let keys = objects.iter().map(|object| object.key.clone()).collect_vec();
        self.store.delete_all_objects(&self.root.bucket, &keys).await?;
        Ok(objects)
    }

    /// Deletes the files of attempts that lost and of writes whose client was lost, and returns them.
    pub async fn collect_garbage(&self) -> Result<Vec<ObjectSummary>> {
        let objects = self.store.list_objects(&self.locate_writes()).await?;
        let abandoned_unix_ms = (chrono::Utc::now() - ABANDONED_WRITE_AGE).timestamp_millis() as u64;
        let collect_directory = async |(directory, files): (ObjectLocation, Vec<ObjectSummary>)| {
            let record = match self.read_write_record(&directory).await? {
                Some(record) => record,
                None if files.iter().any(|file| file.modified_unix_ms > abandoned_unix_ms) => return Ok(Vec::new()),
                None => self.create_write_record(&directory, &WriteRecord::default()).await?,
            };
            self.delete_unnamed_objects(files, &record.file_urls).await
        };
        let files = objects.into_iter().filter(|object| !object.key.ends_with(RECORD_NAME)).filter_map(|file| {
            Some((self.find_write_directory(&ObjectLocation::new(&self.root.bucket, &file.key))?, file))
        });
        let deletions = files.into_group_map().into_iter().map(collect_directory).collect_vec();
        futures::stream::iter(deletions).buffer_unordered(CONCURRENT_RECORD_COUNT).try_concat().await
    }
}
