//! Reads dataset versions by number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation};
use futures::{Stream, StreamExt, TryStreamExt};

use crate::tables::table::find_column;
use crate::versions::ancestry::{Ancestry, iterate_checkpoints};
use crate::versions::version::CONCURRENT_VERSION_COUNT;
use crate::{Catalog, CatalogError, DatasetVersion, Result, TableColumn, TableRecord};

impl TableRecord {
    /// Returns true if this is the table `planned`, and has kept each of its columns. A refresh may have added others.
    pub fn accepts_files_of(&self, planned: &Self) -> bool {
        let has_column = |old: &TableColumn| {
            find_column(&self.columns, &old.name).is_some_and(|column| column.data_type == old.data_type)
        };
        self.url.join("") == planned.url.join("") && planned.columns.iter().all(has_column)
    }
}

impl Catalog {
    pub(super) async fn read_record(&self, location: &ObjectLocation) -> Result<Option<DatasetVersion>> {
        let body = match self.store.get_object(location, GetOptions::default()).await {
            Ok(output) => output.body,
            Err(error) if error.kind == CloudErrorKind::NotFound => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        self.decode_version(location, &body).map(Some)
    }

    /// Like [`Self::read_record`], but takes a corrupt record for a missing one.
    pub(super) async fn read_intact_record(&self, location: ObjectLocation) -> Result<Option<DatasetVersion>> {
        match self.read_record(&location).await {
            Err(CatalogError::CorruptRecord(_)) => Ok(None),
            record => record,
        }
    }

    /// Omits the missing ones.
    pub(super) async fn read_checkpoints(&self, numbers: BTreeSet<u64>) -> Result<BTreeMap<u64, Ancestry>> {
        let reads = futures::stream::iter(numbers).map(|number| self.read_intact_record(self.locate_version(number)));
        let (mut reads, mut checkpoints) = (reads.buffer_unordered(CONCURRENT_VERSION_COUNT), BTreeMap::new());
        while let Some(version) = reads.try_next().await? {
            checkpoints.extend(version.map(|version| (version.number, version.ancestry)));
        }
        Ok(checkpoints)
    }

    /// Loads the latest version, or its unexpired ancestor `number`, in one round trip.
    pub async fn load_version(&self, number: Option<u64>) -> Result<DatasetVersion> {
        match number {
            None => match &self.private_version {
                Some(private) => self.run_step(Box::pin(private.load_version(self))).await,
                None => self.run_step(self.load_latest_version()).await,
            },
            Some(0) => Ok(DatasetVersion::default()),
            Some(number) => self.run_step(Box::pin(self.load_ancestor(self.load_latest_version(), number))).await,
        }
    }

    /// Fails unless version `number` is `latest` or one of its unexpired ancestors.
    pub(super) async fn load_ancestor(
        &self,
        latest: impl Future<Output = Result<DatasetVersion>>,
        number: u64,
    ) -> Result<DatasetVersion> {
        let (latest, version, checkpoints, markers) = futures::try_join!(
            latest,
            self.load_numbered_version(number),
            self.read_checkpoints(iterate_checkpoints(number).collect()),
            self.list_markers(),
        )?;
        let first_number = latest.get_first_retained_number(&markers);
        if number < first_number {
            Err(CatalogError::VersionExpired { number, first_number })
        } else if number > latest.number || latest.may_descend_from(&version, &checkpoints) {
            // A higher number was committed after the listing.
            Ok(version)
        } else {
            Err(self.create_divergence_error(number))
        }
    }

    /// Checks neither the version's ancestry nor its expiry.
    pub async fn load_numbered_version(&self, number: u64) -> Result<DatasetVersion> {
        if number == 0 {
            return Ok(DatasetVersion::default());
        }
        self.read_record(&self.locate_version(number)).await?.ok_or(CatalogError::VersionNotFound(number))
    }

    /// Returns `latest` and its ancestors down to `first_number`, and checks that each is the parent of the one before.
    pub(super) fn stream_history(
        &self,
        latest: DatasetVersion,
        first_number: u64,
        concurrent_read_count: usize,
    ) -> impl Stream<Item = Result<DatasetVersion>> {
        let get_parent_hash = |child: &DatasetVersion| child.ancestry.ancestor_hashes.values().next_back().copied();
        let mut expected_hash = get_parent_hash(&latest);
        let numbers = futures::stream::iter((first_number.max(1)..latest.number).rev());
        let ancestors = numbers.map(|number| self.load_numbered_version(number)).buffered(concurrent_read_count);
        let ancestors = ancestors.map(move |version| {
            let version = version?;
            let hash = std::mem::replace(&mut expected_hash, get_parent_hash(&version));
            if !hash.map_or(version.has_earlier_format(), |hash| hash == version.ancestry.hash) {
                return Err(self.create_divergence_error(version.number));
            }
            Ok(version)
        });
        futures::stream::iter((latest.number >= first_number.max(1)).then_some(Ok(latest))).chain(ancestors)
    }

    /// Returns the last `max_count` unexpired versions, newest first.
    pub async fn list_versions(&self, max_count: u64) -> Result<Vec<DatasetVersion>> {
        let latest = self.load_latest_version().await?;
        let first_number = self.find_first_retained_number(&latest).await?;
        let first_number = first_number.max((latest.number + 1).saturating_sub(max_count));
        self.stream_history(latest, first_number, CONCURRENT_VERSION_COUNT).try_collect().await
    }

    /// Returns true if `name` accepts the files of `expected` in each of the versions `numbers`.
    pub async fn has_same_table(&self, numbers: Range<u64>, name: &str, expected: &TableRecord) -> Result<bool> {
        let check_version = async |number| {
            let version = self.load_numbered_version(number).await?;
            Ok(version.find_table(name).is_some_and(|table| table.accepts_files_of(expected)))
        };
        let checks = futures::stream::iter(numbers.map(check_version).collect::<Vec<_>>());
        checks.buffer_unordered(CONCURRENT_VERSION_COUNT).try_all(std::future::ready).await
    }
}
