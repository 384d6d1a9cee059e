//! Makes one history of a catalog over which another was copied.
//!
//! The last version of each history is committed again, so that all their tables stay readable, and the chosen one is
//! committed last. Loading fails until that is done and the old heads are deleted, so an interrupted recovery is repeated.

use std::collections::{BTreeMap, HashSet};

use coldq_aws::{ObjectLocation, ObjectSummary};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::versions::version::CONCURRENT_VERSION_COUNT;
use crate::versions::version_keys::{parse_head, parse_version_number};
use crate::{Catalog, CatalogError, DatasetVersion, Result};

struct Histories {
    /// The version with the highest number.
    top_version: DatasetVersion,
    /// The last version of each history, newest first.
    last_versions: Vec<DatasetVersion>,
    heads: Vec<ObjectSummary>,
    has_earlier_format: bool,
}

impl DatasetVersion {
    /// Distinguishes versions of the same number.
    pub fn format_id(&self) -> String {
        format!("{}-{:08x}", self.number, self.ancestry.hash >> 96)
    }
}

fn has_same_dataset(left: &DatasetVersion, right: &DatasetVersion) -> bool {
    (&left.tables, &left.views, &left.macros, &left.materializations)
        == (&right.tables, &right.views, &right.macros, &right.materializations)
}

/// Returns the last version that all of `versions` are or name as an ancestor, or else 0.
fn find_common_number(versions: &[DatasetVersion]) -> u64 {
    let ancestors = versions
        .iter()
        .flat_map(|version| version.ancestry.ancestor_hashes.iter().chain([(&version.number, &version.ancestry.hash)]));
    let common_ancestors = ancestors.counts().into_iter().filter(|&(_, count)| count == versions.len());
    common_ancestors.map(|((&number, _), _)| number).max().unwrap_or(0)
}

impl Catalog {
    async fn read_histories(&self) -> Result<Histories> {
        let objects = self.store.list_objects(&self.locate_versions()).await?;
        let copy_hash = self.read_intact_record(self.locate_latest_copy()).await?.map(|copy| copy.ancestry.hash);
        let get_number = |object| parse_version_number(object).or_else(|| Some(parse_head(object)?.0));
        let records = objects.iter().filter_map(|object| Some((get_number(object)?, object)));
        let reads = records.sorted_by_key(|(number, _)| *number).rev().map(|(_, object)| async {
            let version = self.read_intact_record(ObjectLocation::new(&self.root.bucket, &object.key)).await?;
            Ok::<_, CatalogError>((version, parse_head(object).is_some()))
        });
        let mut reads = futures::stream::iter(reads.collect_vec()).buffered(CONCURRENT_VERSION_COUNT);
        let (mut top_version, mut last_versions) = (None::<DatasetVersion>, Vec::new());
        let (mut known_hashes, mut last_unhashed_number) = (HashSet::new(), 0);
        while let Some((version, is_head)) = reads.try_next().await? {
            let Some(version) = version else { continue };
            let is_expired = version.number < top_version.get_or_insert_with(|| version.clone()).first_retained_number;
            // Consecutive records without hashes count as one history, except where `latest` ends one.
            let has_unhashed_child = version.has_earlier_format()
                && std::mem::replace(&mut last_unhashed_number, version.number) == version.number + 1;
            let may_be_last =
                is_head || copy_hash == Some(version.ancestry.hash) || !(is_expired || has_unhashed_child);
            if !version.is_superseded_history {
                // The version that ends a recovery expires all but the superseded histories, which stay listed.
                known_hashes.extend(version.ancestry.ancestor_hashes.values().map(|&hash| (hash, false)));
            }
            if may_be_last && known_hashes.insert((version.ancestry.hash, version.is_superseded_history)) {
                last_versions.push(version);
            }
        }
        let heads = objects.iter().filter(|object| parse_head(object).is_some()).cloned().collect();
        let (top_version, has_earlier_format) = (top_version.unwrap_or_default(), last_unhashed_number > 0);
        Ok(Histories { top_version, last_versions, heads, has_earlier_format })
    }

    /// Returns the last version of each history, newest first. It reads every record.
    pub async fn list_histories(&self) -> Result<Vec<DatasetVersion>> {
        Ok(self.read_histories().await?.last_versions)
    }

    /// Returns the ID of the one of `last_versions` that is version `id`, or its copy from an interrupted recovery.
    async fn resolve_history_id(&self, id: &str, last_versions: &[DatasetVersion]) -> Result<String> {
        if last_versions.iter().any(|version| version.format_id() == id) {
            return Ok(id.to_owned());
        }
        let not_found = || CatalogError::HistoryNotFound(id.to_owned());
        let number = id.split_once('-').and_then(|(number, _)| number.parse().ok()).ok_or_else(not_found)?;
        let original = self.read_intact_record(self.locate_version(number)).await?;
        let original = original.filter(|version| version.format_id() == id).ok_or_else(not_found)?;
        let copy = last_versions.iter().find(|version| has_same_dataset(version, &original));
        copy.map(DatasetVersion::format_id).ok_or_else(not_found)
    }

    /// Continues the history that ends with version `kept_id`, and expires all earlier versions. Returns the new
    /// numbers of the last versions of all histories, with their IDs.
    pub async fn recover_history(&self, kept_id: &str) -> Result<BTreeMap<u64, String>> {
        let Histories { top_version: mut base, mut last_versions, heads, has_earlier_format } =
            self.read_histories().await?;
        let kept_id = self.resolve_history_id(kept_id, &last_versions).await?;
        last_versions.sort_by_key(|version| version.format_id() == kept_id);
        match self.list_versions(u64::MAX).await {
            Ok(_) => return Err(CatalogError::RecoveryNotNeeded),
            Err(
                CatalogError::HistoriesDiverge { .. }
                | CatalogError::VersionNotFound(_)
                | CatalogError::CorruptRecord(_),
            ) => {}
            Err(error) => return Err(error),
        }
        let (deadline, first_number, mut ids) = (self.get_update_deadline(), base.number + 1, BTreeMap::new());
        let common_number = find_common_number(&last_versions);
        for mut version in last_versions {
            let (number, id) = (base.number + 1, version.format_id());
            version.is_superseded_history = id != kept_id;
            version.first_retained_number = if version.is_superseded_history { 0 } else { first_number };
            version.ambiguous_ranges.insert(first_number, common_number + 1);
            let cause = "another command committed it first; run the recovery again".to_owned();
            base = self
                .commit_version(&base, version, &deadline)
                .await?
                .ok_or(CatalogError::CommitFailed { number, cause })?;
            ids.insert(number, id);
        }
        if has_earlier_format {
            // The copy may have brought the markers of an earlier release.
            self.store_release_barrier(base.number).await?;
        }
        let head_keys = heads.into_iter().map(|head| head.key).collect_vec();
        self.store.delete_all_objects(&self.root.bucket, &head_keys).await?;
        Ok(ids)
    }
}
