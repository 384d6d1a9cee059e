//! The objects in `retained/`, which limit what garbage collection deletes.
//!
//! | Name | Meaning |
//! |---|---|
//! | `NUMBER` | The first is the first version whose files remain. Before format 4, the last recorded the expiry |
//! | `files-NUMBER` | The same, once the catalog has a barrier. Earlier releases ignore these names |
//! | `backup-NAME` | The lease of a running backup of this `COLDQ_URL`, which the operator's script stores. It has the Unix time in seconds |
//!
//! A release of formats 1 to 3 assumes that no file returns to the dataset, and so reads only the versions between its
//! markers. The barrier makes a version of the current format its first marker, so it deletes nothing or fails.

use std::time::{Duration, SystemTime};

use coldq_aws::{
    CloudErrorKind, GetOptions, ObjectLocation, ObjectSummary, PutMode, StoreClock, convert_to_unix_ms,
    is_age_plausible,
};
use itertools::Itertools;

use crate::versions::version_keys::{get_object_name, parse_padded_number};
use crate::{Catalog, Result};

const PLAIN_PREFIX: &str = "";
const BARRIER_PREFIX: &str = "files-";
const LEASE_PREFIX: &str = "backup-";
/// An older lease is that of a backup that was killed.
pub(super) const LEASE_DURATION: Duration = Duration::from_hours(7 * 24);

/// The numbers of each form of marker, ascending.
struct Markers {
    plain_numbers: Vec<u64>,
    barrier_numbers: Vec<u64>,
}

impl Markers {
    /// Returns the prefix and the numbers of the form that this release obeys.
    fn select_form(&self) -> (&'static str, &[u64]) {
        match self.barrier_numbers.is_empty() {
            true => (PLAIN_PREFIX, &self.plain_numbers),
            false => (BARRIER_PREFIX, &self.barrier_numbers),
        }
    }
}

impl Catalog {
    fn locate_markers(&self, prefix: &str) -> ObjectLocation {
        self.root.join(&format!("retained/{prefix}"))
    }

    async fn read_markers(&self) -> Result<Markers> {
        let objects = self.store.list_objects(&self.locate_markers("")).await?;
        let list_numbers = |prefix| {
            let names = objects.iter().filter_map(|object| get_object_name(object).strip_prefix(prefix));
            names.filter_map(parse_padded_number).collect()
        };
        Ok(Markers { plain_numbers: list_numbers(PLAIN_PREFIX), barrier_numbers: list_numbers(BARRIER_PREFIX) })
    }

    /// Returns ascending numbers, and at least one.
    pub(super) async fn list_markers(&self) -> Result<Vec<u64>> {
        let numbers = self.read_markers().await?.select_form().1.to_vec();
        Ok(if numbers.is_empty() { vec![1] } else { numbers })
    }

    /// Stores the marker `number`, and then deletes the lower ones of `old_numbers`.
    async fn replace_markers(&self, prefix: &str, old_numbers: &[u64], number: u64) -> Result<()> {
        let locate_marker = |number: &u64| self.locate_markers(&format!("{prefix}{number:020}"));
        self.store.put_object(&locate_marker(&number), Vec::new(), PutMode::Overwrite).await?;
        let keys = old_numbers.iter().filter(|&&old| old < number).map(|old| locate_marker(old).key).collect_vec();
        Ok(self.store.delete_all_objects(&self.root.bucket, &keys).await?)
    }

    /// Records that the files of the versions before `number` are deleted.
    pub(super) async fn advance_marker(&self, number: u64) -> Result<()> {
        let markers = self.read_markers().await?;
        let (prefix, old_numbers) = markers.select_form();
        self.replace_markers(prefix, old_numbers, number).await
    }

    /// Stops the `gc` of the releases of formats 1 to 3. Version `number` is committed, and has the current format.
    pub(super) async fn store_release_barrier(&self, number: u64) -> Result<()> {
        let Markers { plain_numbers, barrier_numbers } = self.read_markers().await?;
        if barrier_numbers.is_empty() {
            self.replace_markers(BARRIER_PREFIX, &[], plain_numbers.first().copied().unwrap_or(1)).await?;
        }
        self.replace_markers(PLAIN_PREFIX, &plain_numbers, number).await
    }

    /// Returns true if `lease` is deleted, or is old by the store's clock and by those of the clients.
    async fn has_lease_ended(&self, lease: &ObjectSummary, clock: &StoreClock) -> Result<bool> {
        if clock.get_time_since(lease.modified_unix_ms) < LEASE_DURATION {
            return Ok(false);
        }
        let location = ObjectLocation::new(&self.root.bucket, &lease.key);
        let body = match self.store.get_object(&location, GetOptions::default()).await {
            Err(error) if error.kind == CloudErrorKind::NotFound => return Ok(true),
            object => object?.body,
        };
        // The script of an earlier release stores a date in the format of its locale.
        let seconds = String::from_utf8_lossy(&body).trim().parse::<u64>();
        let writer_unix_ms = seconds.map_or(lease.modified_unix_ms, |seconds| seconds.saturating_mul(1000));
        Ok(is_age_plausible(LEASE_DURATION, writer_unix_ms, convert_to_unix_ms(SystemTime::now())))
    }

    /// Returns the lease of a running backup, if there is one. Call it after committing an expiry: a backup that
    /// stores its lease later copies that version, and so needs none of the expired files.
    pub async fn find_backup_lease(&self, clock: &StoreClock) -> Result<Option<ObjectLocation>> {
        for lease in self.store.list_objects(&self.locate_markers(LEASE_PREFIX)).await? {
            if !self.has_lease_ended(&lease, clock).await? {
                return Ok(Some(ObjectLocation::new(&self.root.bucket, lease.key)));
            }
        }
        Ok(None)
    }
}
