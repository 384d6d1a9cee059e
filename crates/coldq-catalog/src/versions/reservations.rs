//! Lets a writer that keeps losing to faster ones commit.
//!
//! Such a writer stores a reservation among the version records, where the listing of each load finds it. Writers
//! without one postpone the commits that it covers. Holders never wait, so each conflict among them ends one.
//!
//! Invariant: a reservation affects only the order of commits. One that is lost, ignored or expired changes no row, and
//! a writer waits for at most half of its remaining timeout. See journal/commit-reservations.md.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use coldq_aws::{ObjectSummary, PutMode, convert_to_unix_ms, draw_system_random};
use tokio::time::{Instant, timeout};

use crate::versions::commit::OPTIONAL_REQUEST_TIMEOUT;
use crate::versions::version_keys::get_object_name;
use crate::{Catalog, CatalogError, DatasetVersion, Deadline, ReadSet};

/// Writers may delete the keys of heads, which start alike.
const NAME_PREFIX: &str = "0-reserved-";
/// A lease covers this many attempts, since commits that were under way at the reservation may still win.
const ATTEMPTS_PER_LEASE: u32 = 3;
/// Covers the backoff between them.
const MIN_LEASE: Duration = Duration::from_secs(2);
const MAX_LEASE: Duration = Duration::from_secs(60);
/// S3 lists modification times in whole seconds.
const MODIFICATION_TIME_RESOLUTION_MS: u64 = 1000;
/// A scope is a bit mask. Every commit has this bit, and each name that it changes has one of the others.
const EVERY_COMMIT_SCOPE: u64 = 1;

fn compute_scope(names: &ReadSet) -> u64 {
    let hash_name = |name: &String| 2 << (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) % 63);
    let initial_scope = if names.has_listing { !EVERY_COMMIT_SCOPE } else { 0 };
    names.relation_names.iter().chain(&names.macro_names).map(hash_name).fold(initial_scope, |scope, bit| scope | bit)
}

/// An empty object with the name `0-reserved-SCOPE-LEASE_MS-RANDOM`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ListedReservation {
    pub key: String,
    scope: u64,
    lease: Duration,
    pub is_expired: bool,
}

impl ListedReservation {
    /// `last_commit_unix_ms` is by the store's clock, so it ends a lease also for a client whose clock is behind.
    pub fn parse_object(object: &ObjectSummary, last_commit_unix_ms: u64) -> Option<Self> {
        let mut fields = get_object_name(object).strip_prefix(NAME_PREFIX)?.split('-');
        let scope = u64::from_str_radix(fields.next()?, 16).ok()?;
        let lease = Duration::from_millis(fields.next()?.parse().ok()?).min(MAX_LEASE);
        let expiry_unix_ms = object.modified_unix_ms + MODIFICATION_TIME_RESOLUTION_MS + lease.as_millis() as u64;
        let is_expired = expiry_unix_ms < convert_to_unix_ms(SystemTime::now()).max(last_commit_unix_ms);
        Some(Self { key: object.key.clone(), scope, lease, is_expired })
    }
}

/// Decides whether one update waits for the reservations of others.
pub(super) struct ReservationWait {
    end_time: Instant,
    /// That of the update's last edit.
    scope: u64,
    /// By key.
    first_listing_times: HashMap<String, Instant>,
}

impl ReservationWait {
    pub fn new(deadline: &Deadline) -> Self {
        let remaining_time = deadline.timeout.saturating_sub(deadline.start_time.elapsed());
        let end_time = Instant::now() + (remaining_time / 2).min(MAX_LEASE);
        Self { end_time, scope: EVERY_COMMIT_SCOPE, first_listing_times: HashMap::new() }
    }

    pub fn record_edit(&mut self, base: &DatasetVersion, version: &DatasetVersion) {
        self.scope = EVERY_COMMIT_SCOPE | compute_scope(&ReadSet::from_changes(base, version));
    }

    /// Returns true if the update must not be committed as the successor of `base`.
    pub fn is_reserved(&mut self, base: &DatasetVersion) -> bool {
        let (now, mut is_reserved) = (Instant::now(), false);
        for ListedReservation { key, scope, lease, is_expired } in &base.listing_state.reservations {
            let first_listing_time = *self.first_listing_times.entry(key.clone()).or_insert(now);
            is_reserved |= !is_expired && scope & self.scope != 0 && now < first_listing_time + *lease;
        }
        is_reserved && now < self.end_time
    }
}

/// The reservations of one writer. End it with [`Self::release_reservations`], or else they last until they expire.
#[derive(Default)]
pub struct Reservations {
    keys: Vec<String>,
    /// The middle of the last lease.
    renewal_time: Option<Instant>,
}

impl Reservations {
    pub fn is_held(&self) -> bool {
        self.renewal_time.is_some()
    }

    /// Call it before an attempt that follows a lost one of `attempt_duration`. Others then postpone their changes of
    /// `names`, or without those all commits. A failed request only leaves the attempt unprotected.
    pub async fn reserve_attempt(&mut self, catalog: &Catalog, names: Option<&ReadSet>, attempt_duration: Duration) {
        if self.renewal_time.is_some_and(|time| Instant::now() < time) {
            return;
        }
        let lease = (MIN_LEASE + attempt_duration * ATTEMPTS_PER_LEASE).min(MAX_LEASE);
        let (scope, id) = (names.map_or(EVERY_COMMIT_SCOPE, compute_scope), draw_system_random::<u64>());
        let location = catalog.locate_versions().join(&format!("{NAME_PREFIX}{scope:x}-{}-{id:x}", lease.as_millis()));
        self.keys.push(location.key.clone());
        self.renewal_time = Some(Instant::now() + lease / 2);
        let request = timeout(lease / 2, catalog.store.put_object(&location, Vec::new(), PutMode::Overwrite));
        catalog.run_step(async { Ok::<_, CatalogError>(request.await) }).await.ok();
    }

    pub async fn release_reservations(self, catalog: &Catalog) {
        if self.is_held() {
            let deletion = catalog.store.delete_all_objects(&catalog.root.bucket, &self.keys);
            catalog.get_update_deadline().run_final_step(timeout(OPTIONAL_REQUEST_TIMEOUT, deletion)).await;
        }
    }
}
