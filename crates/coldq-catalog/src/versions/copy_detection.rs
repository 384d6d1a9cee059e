//! Recognizes a copy of a catalog, such as a restored backup, until a table's first listing in it.
//!
//! The original may have promoted or replaced rows since. So a missing, overwritten or new file has another reading there.

use crate::{Catalog, DatasetVersion, Result};

/// The first version that can have a part. Unlike version 1, it was created after the record of version 1 was stored.
const FIRST_COMPARED_NUMBER: u64 = 2;
/// Exceeds the time from the creation of a record until the store has it, and the error of a clock.
const MAX_COMMIT_DELAY_MS: i64 = 3_600_000;

impl Catalog {
    /// Returns true if the catalog was copied after the last listing of table `name`, which `version` need not have.
    pub(crate) async fn is_table_copied(&self, version: &DatasetVersion, name: &str) -> Result<bool> {
        let listing_number = version.get_listing_number(name);
        // A record of an earlier format lacks its URL, so nothing else shows the copy of a catalog with only one.
        let (number, tolerance_ms) = match version.number == 1 && version.has_earlier_format() {
            true => (1, MAX_COMMIT_DELAY_MS),
            false => (listing_number.max(FIRST_COMPARED_NUMBER), 0),
        };
        Ok(version.copied_table_names.contains(&name.to_ascii_lowercase())
            || version.last_copied_number >= listing_number.max(1)
            || self.is_stored_after(number, tolerance_ms).await?)
    }

    /// Returns true if a refresh of table `name` in `version` obeys a stored `--missing-files drop`.
    pub(crate) async fn drops_missing_files(&self, version: &DatasetVersion, name: &str) -> Result<bool> {
        Ok(version.find_table(name).is_some_and(|table| table.settings.drops_missing_files)
            && !self.is_table_copied(version, name).await?)
    }

    /// Returns true if the catalog was stored more than `tolerance_ms` after the commit of version `number`, as a restored
    /// backup is. Only a copy writes the record of version 1 again, and `gc` never deletes it.
    async fn is_stored_after(&self, number: u64, tolerance_ms: i64) -> Result<bool> {
        let first_location = self.locate_version(1);
        let list_first_record = async { Ok(self.store.list_page(&first_location, None, 1).await?) };
        let (page, version) =
            futures::try_join!(list_first_record, self.read_intact_record(self.locate_version(number)))?;
        let records = page.objects.first().zip(version);
        Ok(records
            .is_some_and(|(object, version)| object.modified_unix_ms as i64 > version.created_unix_ms + tolerance_ms))
    }
}
