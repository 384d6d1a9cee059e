//! Expires old dataset versions, and deletes the written files that only they name.
//!
//! Invariant: a version names only new files, and files of the versions that are unexpired in its parent. Expiry is
//! itself a commit. So a file that an expired version names, and no unexpired one does, is never named again.
//!
//! Version records stay: if a key were free again, a paused writer could commit it, and its rows would be lost.
//! A [marker](super::markers) names the first version whose files remain. It advances last, so a later run resumes a
//! deletion that was interrupted or deferred.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use coldq_aws::{ObjectLocation, ObjectSummary, StoreClock, convert_to_unix_ms, is_age_plausible};
use futures::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::tables::table_builder::CONCURRENT_MANIFEST_COUNT;
use crate::versions::markers::LEASE_DURATION;
use crate::versions::named_files::MissingManifests;
use crate::versions::version::CONCURRENT_VERSION_COUNT;
use crate::versions::version_keys::parse_version_number;
use crate::{Catalog, CatalogError, DatasetVersion, Result};

impl DatasetVersion {
    /// `markers` is the result of [`Catalog::list_markers`].
    pub(super) fn get_first_retained_number(&self, markers: &[u64]) -> u64 {
        let last_marker = markers.last().filter(|_| self.has_earlier_format());
        last_marker.map_or(self.first_retained_number, |&marker| marker.min(self.number)).max(1)
    }
}

impl Catalog {
    /// Returns the first version that is unexpired as of `latest`.
    pub(super) async fn find_first_retained_number(&self, latest: &DatasetVersion) -> Result<u64> {
        let needs_markers = latest.number > 0 && latest.has_earlier_format();
        Ok(latest.get_first_retained_number(&if needs_markers { self.list_markers().await? } else { Vec::new() }))
    }

    /// Returns true if version `number` has expired, so that its objects may be missing.
    pub(crate) async fn is_expired(&self, number: u64) -> Result<bool> {
        Ok((1..self.find_first_retained_number(&self.load_latest_version().await?).await?).contains(&number))
    }

    /// Omits missing and corrupt records, which only keeps their files for a day longer.
    pub(super) fn stream_expired_versions(&self, numbers: Range<u64>) -> impl Stream<Item = Result<DatasetVersion>> {
        let reads = futures::stream::iter(numbers).map(|number| self.read_intact_record(self.locate_version(number)));
        reads.buffer_unordered(CONCURRENT_VERSION_COUNT).filter_map(|version| std::future::ready(version.transpose()))
    }

    /// Returns the version that was the latest `age` ago. A copy of the catalog only makes versions seem younger.
    async fn find_number_by_age(&self, age: Duration, clock: &StoreClock) -> Result<u64> {
        let objects = self.store.list_objects(&self.locate_versions()).await?;
        let old_objects = objects.iter().filter(|object| clock.get_time_since(object.modified_unix_ms) >= age);
        let local_unix_ms = convert_to_unix_ms(SystemTime::now());
        let numbers = futures::stream::iter(old_objects.filter_map(parse_version_number).sorted().rev());
        let reads = numbers.map(|number| self.read_intact_record(self.locate_version(number)));
        let mut reads = reads.buffered(CONCURRENT_VERSION_COUNT);
        while let Some(version) = reads.try_next().await? {
            if let Some(version) = version
                && is_age_plausible(age, version.created_unix_ms as u64, local_unix_ms)
            {
                return Ok(version.number);
            }
        }
        Ok(0)
    }

    /// Returns the first version whose files a backup may need, if its lease has not ended but cannot be listed. The
    /// earlier ones had expired before any such lease was stored.
    pub async fn find_first_leased_number(&self, clock: &StoreClock) -> Result<u64> {
        let location = self.locate_version(self.find_number_by_age(LEASE_DURATION, clock).await?);
        Ok(self.read_intact_record(location).await?.map_or(0, |version| version.first_retained_number))
    }

    /// Commits the expiry of the versions that were superseded more than `retention` ago, if there are any. Returns
    /// all expired versions whose files remain, for [`Self::delete_expired_files`].
    pub async fn expire_versions(&self, retention: Duration, clock: &StoreClock) -> Result<Range<u64>> {
        self.expire_versions_before(self.find_number_by_age(retention, clock).await?).await
    }

    pub(super) async fn expire_versions_before(&self, number: u64) -> Result<Range<u64>> {
        let (latest, markers) = futures::try_join!(self.load_latest_version(), self.list_markers())?;
        let number = number.max(latest.get_first_retained_number(&markers));
        let edit_version = |mut version: DatasetVersion| {
            let has_effect = version.get_first_retained_number(&markers) < number;
            version.first_retained_number = number;
            std::future::ready(Ok::<_, CatalogError>(has_effect.then_some(version)))
        };
        self.update_version(latest, edit_version).await?;
        Ok(markers[0]..number)
    }

    /// Returns the other `COLDQ_URL`s whose clients have committed a version from `first_number` on.
    pub async fn list_installations(&self, first_number: u64) -> Result<BTreeSet<ObjectLocation>> {
        let versions = self.stream_expired_versions(first_number..self.load_latest_version().await?.number + 1);
        versions.try_filter_map(|version| std::future::ready(Ok(version.installation_url))).try_collect().await
    }

    /// Deletes the written files that only `expired_numbers` name, and returns them. The range starts like the one that
    /// [`Self::expire_versions`] returned, and may end earlier.
    pub async fn delete_expired_files(&self, expired_numbers: Range<u64>) -> Result<Vec<ObjectSummary>> {
        if expired_numbers.is_empty() {
            return Ok(Vec::new());
        }
        let live_files = self.find_live_files(expired_numbers.end).await?;
        let versions = self.stream_expired_versions(expired_numbers.clone());
        // A manifest's key is a hash of its contents, so a writer may be about to reuse one without an expired file.
        let files = self.find_named_files(versions, &live_files, MissingManifests::Skip).await?;

        // A directory also has the write's record, and any file that a losing attempt stored late.
        let directories = &self.list_write_directories(&files) - &self.list_write_directories(&live_files);
        let listings = directories.iter().map(|directory| self.store.list_objects(directory)).collect_vec();
        let objects = futures::stream::iter(listings).buffer_unordered(CONCURRENT_MANIFEST_COUNT).try_concat().await?;
        let keys =
            files.sizes.keys().cloned().chain(objects.into_iter().map(|object| object.key)).unique().collect_vec();
        self.store.delete_all_objects(&self.root.bucket, &keys).await?;
        self.store.delete_all_objects(&self.root.bucket, &files.manifest_keys).await?;

        self.advance_marker(expired_numbers.end).await?;
        Ok(files.sizes.into_iter().map(|(key, size)| ObjectSummary { key, size, ..ObjectSummary::default() }).collect())
    }
}
