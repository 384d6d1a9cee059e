//! Loads and commits dataset versions.
//!
//! Invariant: version `n` is created once, with `If-None-Match: *`, by a writer that started from version `n - 1` and
//! has stored every manifest that it names. So no writer loses another's tables, and a version never changes.
//!
//! Version keys sort newest first, so a LIST of one key finds the latest. A copy of the latest record is read at the
//! same time, which makes loading one round trip. The copy may be stale, and is used only if the LIST confirms it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_record, encode_record};
use crate::{CatalogError, Result, TableRecord, create_object, format_1};

/// Covers version records and the manifests that they name.
const FORMAT_VERSION: u32 = 2;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetVersion {
    /// Version 0 is the empty dataset, and is not stored.
    pub number: u64,
    pub created_unix_ms: i64,
    /// Random, so that a writer recognizes its own record.
    pub(crate) writer_id: u128,
    pub tables: BTreeMap<String, Arc<TableRecord>>,
    /// The defining statements, by name in lowercase.
    pub views: BTreeMap<String, String>,
    pub macros: BTreeMap<String, String>,
}

/// Table names match without regard to case.
impl DatasetVersion {
    pub fn find_table(&self, name: &str) -> Option<&Arc<TableRecord>> {
        self.tables.iter().find_map(|(existing, table)| existing.eq_ignore_ascii_case(name).then_some(table))
    }

    pub fn find_table_mut(&mut self, name: &str) -> Option<&mut Arc<TableRecord>> {
        self.tables.iter_mut().find_map(|(existing, table)| existing.eq_ignore_ascii_case(name).then_some(table))
    }

    pub fn remove_table(&mut self, name: &str) {
        self.tables.retain(|existing, _| !existing.eq_ignore_ascii_case(name));
    }

    pub fn insert_table(&mut self, name: &str, table: Arc<TableRecord>) {
        self.remove_table(name);
        self.tables.insert(name.to_owned(), table);
    }
}

#[derive(Debug, Clone)]
pub struct Catalog {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) root: ObjectLocation,
}

impl Catalog {
    pub fn new(store: Arc<dyn ObjectStore>, coldq_url: &ObjectLocation) -> Self {
        Self { store, root: coldq_url.join("catalog/") }
    }

    pub fn get_root(&self) -> &ObjectLocation {
        &self.root
    }

    fn locate_version(&self, number: u64) -> ObjectLocation {
        self.root.join(&format!("versions/{:020}", u64::MAX - number))
    }

    fn locate_latest_copy(&self) -> ObjectLocation {
        self.root.join("latest")
    }

    async fn read_record(&self, location: &ObjectLocation) -> Result<Option<DatasetVersion>> {
        let body = match self.store.get_object(location, GetOptions::default()).await {
            Ok(output) => output.body,
            Err(error) if error.kind == CloudErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let (header, record) = body
            .split_first_chunk()
            .ok_or_else(|| CatalogError::CorruptRecord(format!("`{location}` is truncated")))?;
        match u32::from_le_bytes(*header) {
            FORMAT_VERSION => decode_record(record).map(Some),
            1 => format_1::decode_version(record).map(Some),
            actual => {
                Err(CatalogError::UnknownFormat { object: format!("`{location}`"), actual, expected: FORMAT_VERSION })
            }
        }
    }

    pub(crate) async fn find_latest_number(&self) -> Result<u64> {
        let page = self.store.list_page(&self.root.join("versions/"), None, 1).await?;
        let Some(object) = page.objects.first() else { return Ok(0) };
        let inverted_number = object.key.rsplit('/').next().and_then(|name| name.parse::<u64>().ok());
        let create_error = || CatalogError::CorruptRecord(format!("`{}` is not the key of a version", object.key));
        Ok(u64::MAX - inverted_number.ok_or_else(create_error)?)
    }

    /// Loads version `number`, or the latest one.
    pub async fn load_version(&self, number: Option<u64>) -> Result<DatasetVersion> {
        let Some(number) = number else { return self.load_latest_version().await };
        let (version, first_number) =
            futures::try_join!(self.load_numbered_version(number), self.find_first_retained_number())?;
        if (1..first_number).contains(&number) {
            return Err(CatalogError::VersionExpired { number, first_number });
        }
        Ok(version)
    }

    pub(crate) async fn load_numbered_version(&self, number: u64) -> Result<DatasetVersion> {
        if number == 0 {
            return Ok(DatasetVersion::default());
        }
        self.read_record(&self.locate_version(number)).await?.ok_or(CatalogError::VersionNotFound(number))
    }

    pub(crate) async fn load_latest_version(&self) -> Result<DatasetVersion> {
        let copy_location = self.locate_latest_copy();
        match futures::join!(self.find_latest_number(), self.read_record(&copy_location)) {
            (Ok(number), Ok(Some(copy))) if copy.number == number => Ok(copy),
            (number, _) => self.load_numbered_version(number?).await,
        }
    }

    /// Commits the result of `edit_version` as the successor of `base`, and returns its number. If another writer comes
    /// first, the latest version is edited instead. If `edit_version` returns `None`, nothing is committed.
    pub async fn update_version<E: From<CatalogError>, F: Future<Output = Result<Option<DatasetVersion>, E>>>(
        &self,
        mut base: DatasetVersion,
        edit_version: impl Fn(DatasetVersion) -> F,
    ) -> Result<Option<u64>, E> {
        while let Some(version) = edit_version(base).await? {
            if let Some(number) = self.commit_next_version(version).await? {
                return Ok(Some(number));
            }
            base = self.load_latest_version().await?;
        }
        Ok(None)
    }

    /// Returns `None` if another writer has committed the successor of `version`.
    async fn commit_next_version(&self, mut version: DatasetVersion) -> Result<Option<u64>> {
        let number = version.number + 1;
        (version.number, version.created_unix_ms, version.writer_id) =
            (number, chrono::Utc::now().timestamp_millis(), rand::random());
        let body = Bytes::from([&FORMAT_VERSION.to_le_bytes()[..], &encode_record(&version)?].concat());
        let stored = create_object(self.store.as_ref(), &self.locate_version(number), body.clone()).await;
        if stored.map_err(|error| CatalogError::CommitFailed { number, cause: error.to_string() })? != body {
            return Ok(None);
        }
        // Without the copy, readers take one more round trip.
        self.store.put_object(&self.locate_latest_copy(), vec![body], PutMode::Overwrite).await.ok();
        Ok(Some(number))
    }
}
