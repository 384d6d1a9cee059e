//! Detects that a concurrent `table add` or `table refresh` has committed a listing of a table.
//!
//! The table's record does not show that: a newer listing may equal the one in the base version, while an older one differs.
//! So the upper half of a version's `writer_id` is a Bloom filter of the names of the tables that its writer listed.
//! Earlier releases stored random bits there. A false positive only repeats a listing.

use futures::{StreamExt, TryStreamExt};

use crate::manifest::compute_object_name;
use crate::version::CONCURRENT_VERSION_COUNT;
use crate::{Catalog, DatasetVersion, Result};

const FILTER_HASH_COUNT: usize = 3;

/// Returns the bits of `writer_id` that stand for the table `name`.
fn compute_name_mask(name: &str) -> u128 {
    let digest = compute_object_name(name.to_ascii_lowercase().as_bytes());
    (0..FILTER_HASH_COUNT).fold(0, |mask, index| {
        let byte = u32::from_str_radix(&digest[2 * index..][..2], 16).expect("an object name is hexadecimal");
        mask | 1 << (u64::BITS + byte % u64::BITS)
    })
}

pub(crate) fn compute_filter<'a>(names: impl Iterator<Item = &'a str>) -> u128 {
    names.fold(0, |filter, name| filter | compute_name_mask(name))
}

/// The tables that were listed for the versions after a base version, up to `last_number`.
pub(crate) struct ListedTables {
    last_number: u64,
    filter: u128,
}

impl ListedTables {
    pub fn new(base_number: u64) -> Self {
        Self { last_number: base_number, filter: 0 }
    }

    /// Adds the versions up to `latest`. Each is read once, so that retries of a commit do not get slower.
    pub async fn read_versions(&mut self, catalog: &Catalog, latest: &DatasetVersion) -> Result<()> {
        if latest.number > self.last_number {
            let numbers = futures::stream::iter(self.last_number + 1..latest.number);
            let versions = numbers.map(|number| catalog.load_numbered_version(number));
            let writer_ids = versions.buffer_unordered(CONCURRENT_VERSION_COUNT).map_ok(|version| version.writer_id);
            let writer_ids: Vec<u128> = writer_ids.try_collect().await?;
            self.filter |= writer_ids.into_iter().fold(latest.writer_id, |filter, writer_id| filter | writer_id);
            self.last_number = latest.number;
        }
        Ok(())
    }

    pub fn may_contain(&self, name: &str) -> bool {
        let mask = compute_name_mask(name);
        self.filter & mask == mask
    }
}
