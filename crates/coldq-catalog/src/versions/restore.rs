//! Commits the state that a table had in an earlier dataset version.
//!
//! Invariant: the restored version is unexpired in the version that the commit extends. Expiry is a commit too, so
//! garbage collection either sees the restored table, or makes the restore fail.

use std::sync::Arc;

use coldq_aws::{CloudErrorKind, GetOptions};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::{
    Catalog, CatalogError, DataFile, DatasetVersion, Granularity, Result, TableRecord, TableState, locate_file,
};

const CONCURRENT_PROBE_COUNT: usize = 128;

impl Catalog {
    /// Reads the first byte of each file that a scan of `table` would read. Returns true if a written one has another ETag.
    async fn probe_files(&self, table: &TableRecord) -> Result<bool> {
        let probe_file = async |file: DataFile| {
            let location = locate_file(&table.url.bucket, &file.key);
            let options = GetOptions { if_match: Some(file.etag), ..GetOptions::from_range(0..1) };
            match self.store.get_object(&location, options).await {
                Ok(_) => Ok(false),
                Err(error) if error.kind == CloudErrorKind::PreconditionFailed && self.is_written(&location) => {
                    Ok(true)
                }
                Err(error) => Err(CatalogError::from_pinned_read(&location, error)),
            }
        };
        let mut has_new_etag = false;
        for manifest in &table.manifests {
            let files = manifest.read_contents(self.store.as_ref(), Granularity::File, &[]).await?.files;
            let probes = futures::stream::iter(files.into_iter().map(probe_file).collect_vec());
            has_new_etag |=
                probes.buffer_unordered(CONCURRENT_PROBE_COUNT).try_collect::<Vec<_>>().await?.contains(&true);
        }
        Ok(has_new_etag)
    }

    /// Fails unless the scan list is readable. In a copied catalog, the result has the new ETags of the written files.
    async fn pin_scan_list(&self, table: &Arc<TableRecord>) -> Result<Arc<TableRecord>> {
        if !self.probe_files(table).await? {
            return Ok(Arc::clone(table));
        }
        let (files, objects) = futures::try_join!(self.load_files(table, &[]), self.list_written_objects())?;
        // Without a state, only the scan list is compared.
        let changes = files.find_written_changes(&TableState::default(), &objects).await?;
        let pin_file = |file: &DataFile| {
            let etag = changes.get(&file.key).map_or(Some(&file.etag), Option::as_ref).cloned();
            let etag =
                etag.ok_or_else(|| CatalogError::WrittenFileDamaged(locate_file(&table.url.bucket, &file.key)))?;
            Ok(files.reuse_file(&DataFile { etag, ..file.clone() }))
        };
        let mut record = files.build_record(files.iterate_files().map(pin_file).collect::<Result<_>>()?).await?;
        self.store_manifests(&mut record).await?;
        Ok(Arc::new(record))
    }

    /// Commits a version in which table `name` is as in version `number`, and returns its number. It writes no data.
    pub async fn restore_table(&self, name: &str, number: u64) -> Result<u64> {
        let base = self.load_latest_version().await?;
        let not_found = || CatalogError::TableNotInVersion { name: name.to_owned(), number };
        if number == 0 {
            return Err(not_found());
        }
        let source = self.load_ancestor(std::future::ready(Ok(base.clone())), number).await?;
        if source.materializations.contains_key(&name.to_ascii_lowercase()) {
            return self.restore_view(base, &source, &name.to_ascii_lowercase()).await;
        }
        let (name, table) =
            source.tables.iter().find(|(other, _)| other.eq_ignore_ascii_case(name)).ok_or_else(not_found)?;
        let table = self.pin_scan_list(table).await;
        if table.is_err() {
            // If the version has expired meanwhile, that is the cause.
            self.load_version(Some(number)).await?;
        }
        let mut table = table?;
        if base.find_table(name).is_some_and(|current| !current.settings.drops_missing_files) {
            // A choice that was withdrawn must not let a later refresh remove rows.
            Arc::make_mut(&mut table).settings.drops_missing_files = false;
        }
        let table = &table;
        let edit_version = async |mut version: DatasetVersion| {
            source.check_fields_are_known()?;
            if number < version.first_retained_number {
                return Err(CatalogError::VersionExpired { number, first_number: version.first_retained_number });
            } else if version.views.contains_key(&name.to_ascii_lowercase()) {
                return Err(CatalogError::NameOfView(name.clone()));
            } else if version.find_table(name) != base.find_table(name) {
                // The user has not seen that change, and it was confirmed to its author.
                return Err(CatalogError::TableChangedDuringRestore(name.clone()));
            }
            version.insert_table(name, Arc::clone(table));
            Ok(Some(version))
        };
        Ok(self.update_version(base.clone(), edit_version).await?.expect("the edit returns a version or an error"))
    }
}
