//! The directories of the files that coldq writes for tables.
//!
//! Each write has its own directory, in which attempts create files under unique names. Invariant: a dataset version
//! names a written file only if the directory's record does. The record is created with `If-None-Match: *`, either by
//! the writer or, empty, by whoever is about to delete the files.
//!
//! Nothing here relies on the directory's name being unique. A client deletes files only while the record is its own or
//! empty, and deletes the record last. A writer checks its files after it has created the record.

use std::collections::BTreeSet;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectSummary};
use coldq_protocol::{QueryId, decode_record, encode_record};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::versions::written_paths::{is_written_file, relocate_file};
use crate::{Catalog, CatalogError, Result};

pub(crate) const RECORD_NAME: &str = "write.json";
pub(crate) const CONCURRENT_RECORD_COUNT: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRecord {
    pub file_urls: BTreeSet<String>,
    /// The query that wrote the files. Earlier releases stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub query_id: Option<QueryId>,
}

impl Catalog {
    fn decode_write_record(&self, directory: &ObjectLocation, bytes: &[u8]) -> Result<WriteRecord> {
        let record: WriteRecord = decode_record(bytes)
            .map_err(|error| CatalogError::CorruptRecord(format!("`{}`: {error}", directory.join(RECORD_NAME))))?;
        let file_urls = record.file_urls.into_iter().map(|url| relocate_file(&self.root, url)).collect();
        Ok(WriteRecord { file_urls, ..record })
    }

    pub(crate) async fn read_write_record(&self, directory: &ObjectLocation) -> Result<Option<WriteRecord>> {
        match self.store.get_object(&directory.join(RECORD_NAME), GetOptions::default()).await {
            Ok(output) => self.decode_write_record(directory, &output.body).map(Some),
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the stored record, which is `record` unless the directory had one.
    pub(crate) async fn create_write_record(
        &self,
        directory: &ObjectLocation,
        record: &WriteRecord,
    ) -> Result<WriteRecord> {
        match self.store.create_object(&directory.join(RECORD_NAME), vec![encode_record(record)], None).await? {
            Some(stored) => self.decode_write_record(directory, &stored.body),
            None => Ok(record.clone()),
        }
    }

    /// After this, a dataset version may name the files of `record`. It also deletes those of the attempts that lost.
    pub async fn commit_write(&self, directory: &ObjectLocation, record: &WriteRecord) -> Result<()> {
        // The URLs come from a query's outcome, which is not this client's own.
        if let Some(url) = record.file_urls.iter().find(|url| !url.starts_with(&directory.to_string())) {
            return Err(CatalogError::CorruptRecord(format!("the written file `{url}` is outside `{directory}`")));
        }
        let stored = self.create_write_record(directory, record).await?;
        if stored.file_urls.is_empty() {
            return Err(CatalogError::WriteExpired(directory.clone()));
        } else if stored != *record {
            return Err(CatalogError::WriteDirectoryLost(directory.clone()));
        }
        let files = self.store.list_objects(directory).await?.into_iter().filter(|file| is_written_file(&file.key));
        let (named_files, other_files): (Vec<_>, Vec<_>) =
            files.partition(|file| record.file_urls.contains(&self.format_url(file)));
        if named_files.len() != record.file_urls.len() {
            self.check_write_is_live(directory).await?;
            return Err(CatalogError::WriteDirectoryLost(directory.clone()));
        }
        // If this fails, garbage collection deletes them.
        self.delete_files(&other_files).await.ok();
        Ok(())
    }

    /// Deletes the `directory` of a write that no version will name, unless its record is another write's. `query_id` is
    /// that of any record that this write may have stored.
    pub async fn discard_write(&self, directory: &ObjectLocation, query_id: Option<QueryId>) -> Result<()> {
        let (record_key, objects) = (directory.join(RECORD_NAME).key, self.store.list_objects(directory).await?);
        let (records, files): (Vec<_>, Vec<_>) = objects.into_iter().partition(|object| object.key == record_key);
        let stored = match (records.is_empty(), files.is_empty()) {
            (true, true) => None,
            (true, false) => Some(self.create_write_record(directory, &WriteRecord::default()).await?),
            (false, _) => self.read_write_record(directory).await?,
        };
        if stored.is_some_and(|stored| stored.file_urls.is_empty() || query_id.is_some() && stored.query_id == query_id)
        {
            self.delete_files(&files).await?;
            self.store.delete_objects(&directory.bucket, &[record_key]).await?;
        }
        Ok(())
    }

    pub(crate) fn format_url(&self, file: &ObjectSummary) -> String {
        ObjectLocation::new(&self.root.bucket, &file.key).to_string()
    }

    pub(crate) async fn delete_files(&self, files: &[ObjectSummary]) -> Result<()> {
        let keys = files.iter().map(|file| file.key.clone()).collect_vec();
        Ok(self.store.delete_all_objects(&self.root.bucket, &keys).await?)
    }
}
