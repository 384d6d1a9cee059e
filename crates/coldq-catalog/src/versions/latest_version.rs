//! Loads the latest dataset version, and detects that another catalog was copied over this one.
//!
//! Invariant: every head is the latest version or one of its ancestors. A copy may overwrite the records of another
//! history, or add records below its latest, but the heads of both remain, so loading fails.
//!
//! One LIST returns the heads and the newest records, and the `latest` copy is read at the same time. That one round
//! trip suffices unless something was copied. A partial copy and an earlier release bring no head, so two more things
//! are checked: the listed records if their ETags have changed since the latest commit, and the record that a stale
//! `latest` names.

use std::collections::{BTreeMap, BTreeSet};

use coldq_aws::{GetOptions, GetOutput, ObjectSummary};
use futures::future::try_join_all;
use itertools::Itertools;

use crate::versions::ancestry::iterate_checkpoints;
use crate::versions::reservations::ListedReservation;
use crate::versions::version_keys::{parse_head, parse_version_number};
use crate::{Catalog, CatalogError, DatasetVersion, Result};

/// The number of records below the latest whose ETags are compared.
const COMPARED_RECORD_COUNT: usize = 8;
/// Those records, the latest one, and the heads that a commit keeps or is about to delete.
const FIRST_PAGE_KEY_COUNT: usize = 24;
const MAX_PAGE_KEY_COUNT: usize = 1000;

/// What a commit needs of the listing that found its base version.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct ListingState {
    /// Each with its number and hash. All are ancestors of a successor.
    pub heads: Vec<(u64, u128)>,
    /// Of the ETags that the records before this version had at its commit.
    pub ancestor_etag_hash: u64,
    /// The `ancestor_etag_hash` of a successor.
    pub current_etag_hash: u64,
    pub reservations: Vec<ListedReservation>,
}

/// The start of `versions/`.
#[derive(Default)]
struct VersionListing {
    heads: BTreeMap<(u64, u128), ObjectSummary>,
    /// Newest first.
    records: Vec<(u64, ObjectSummary)>,
    other_objects: Vec<ObjectSummary>,
}

fn compute_etag_hash(records: &[(u64, ObjectSummary)]) -> u64 {
    let etags = records.iter().take(COMPARED_RECORD_COUNT).map(|(_, object)| object.etag.trim_matches('"')).join(" ");
    xxhash_rust::xxh3::xxh3_64(etags.as_bytes())
}

impl Catalog {
    pub(super) fn create_divergence_error(&self, number: u64) -> CatalogError {
        CatalogError::HistoriesDiverge { root: self.root.clone(), number }
    }

    async fn list_newest_versions(&self) -> Result<VersionListing> {
        let (prefix, mut listing, mut last_key) = (self.locate_versions(), VersionListing::default(), None::<String>);
        loop {
            let key_count = if last_key.is_none() { FIRST_PAGE_KEY_COUNT } else { MAX_PAGE_KEY_COUNT };
            let page = self.store.list_page(&prefix, last_key.as_deref(), key_count).await?;
            last_key = page.objects.last().map(|object| object.key.clone());
            for object in page.objects {
                if let Some(head) = parse_head(&object) {
                    listing.heads.insert(head, object);
                } else if let Some(number) = parse_version_number(&object) {
                    listing.records.push((number, object));
                } else {
                    listing.other_objects.push(object);
                }
            }
            if !page.is_truncated || listing.records.len() > COMPARED_RECORD_COUNT {
                listing.records.truncate(1 + COMPARED_RECORD_COUNT);
                return Ok(listing);
            }
        }
    }

    pub(crate) async fn load_latest_version(&self) -> Result<DatasetVersion> {
        let copy_location = self.locate_latest_copy();
        let (listing, copy) =
            futures::join!(self.list_newest_versions(), self.store.get_object(&copy_location, GetOptions::default()));
        let (listing, GetOutput { body, etag, .. }) = (listing?, copy.unwrap_or_default());
        let Some((number, object)) = listing.records.first() else {
            return match listing.heads.last_key_value() {
                Some((&(number, _), _)) => Err(self.create_divergence_error(number)),
                None => Ok(DatasetVersion::default()),
            };
        };
        // Under SSE-KMS equal bytes have different ETags. A head is stored after its record, unless a copy replaced that.
        let is_current = |copy: &mut DatasetVersion| {
            let head = listing.heads.get(&(*number, copy.ancestry.hash));
            etag.trim_matches('"') == object.etag.trim_matches('"')
                || head.is_some_and(|head| head.size == object.size && head.modified_unix_ms >= object.modified_unix_ms)
        };
        let mut copy = self.decode_version(&copy_location, &body).ok();
        let mut latest = match copy.take_if(is_current) {
            Some(copy) => copy,
            None => self.load_numbered_version(*number).await?,
        };
        Box::pin(self.check_single_history(&latest, &listing, copy)).await?;
        latest.listing_state.heads = listing.heads.into_keys().collect();
        latest.listing_state.current_etag_hash = compute_etag_hash(&listing.records);
        let parse_reservation = |other| ListedReservation::parse_object(other, object.modified_unix_ms);
        latest.listing_state.reservations = listing.other_objects.iter().filter_map(parse_reservation).collect();
        Ok(latest)
    }

    async fn check_single_history(
        &self,
        latest: &DatasetVersion,
        listing: &VersionListing,
        stale_copy: Option<DatasetVersion>,
    ) -> Result<()> {
        if latest.is_superseded_history {
            return Err(self.create_divergence_error(latest.number));
        }
        let named_hashes = &latest.ancestry.ancestor_hashes;
        // A backup that was taken during a commit has the copy of a version that it lacks, and may reuse its number.
        let stale_copy = stale_copy
            .filter(|copy| copy.number < latest.number && named_hashes.get(&copy.number) != Some(&copy.ancestry.hash));
        let mut record_numbers: BTreeSet<u64> = stale_copy.iter().map(|copy| copy.number).collect();
        if !latest.has_earlier_format()
            && compute_etag_hash(&listing.records[1..]) != latest.listing_state.ancestor_etag_hash
        {
            let numbers = listing.records[1..].iter().map(|(number, _)| *number);
            // A recovery expires the records that mix histories.
            record_numbers.extend(numbers.filter(|&number| number >= latest.first_retained_number));
        }
        let numbers = listing.heads.keys().map(|(number, _)| number).chain(&record_numbers);
        let checkpoints =
            numbers.filter(|number| !named_hashes.contains_key(number)).copied().flat_map(iterate_checkpoints);
        let checkpoints = self.read_checkpoints(checkpoints.filter(|&number| number < latest.number).collect());
        let records = record_numbers.iter().map(|&number| self.read_intact_record(self.locate_version(number)));
        let (checkpoints, records) = futures::try_join!(checkpoints, try_join_all(records.collect_vec()))?;

        for &(number, hash) in listing.heads.keys().rev() {
            if hash != latest.ancestry.hash && latest.ancestry.find_ancestor_hash(number, &checkpoints) != Some(hash) {
                return Err(self.create_divergence_error(number));
            }
        }
        if let Some(record) = records.iter().flatten().find(|record| !latest.may_descend_from(record, &checkpoints)) {
            return Err(self.create_divergence_error(record.number));
        }
        // Without hashes, the end of a shorter history shows only in having been stored after the latest version. A
        // backup may store its records in any order, though.
        if let Some(number) =
            stale_copy.map(|copy| copy.number).filter(|&number| number < latest.get_first_hashed_number())
        {
            let page = self.store.list_page(&self.locate_version(number), None, 1).await?;
            if page.objects.iter().any(|object| object.modified_unix_ms > listing.records[0].1.modified_unix_ms)
                && !self.is_continued_by_successor(number).await?
            {
                return Err(self.create_divergence_error(number));
            }
        }
        Ok(())
    }
}
