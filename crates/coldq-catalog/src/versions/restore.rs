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
/// A change of the table while the later records are read fails the restore, so that must be short.
const CONCURRENT_RECORD_COUNT: usize = 128;

/// The states of a table after the restored version.
struct LaterTables {
    /// The table in the latest version, and in each whose successor removes it or gives it another URL, newest first. Any
    /// other successor keeps its promotions, or marks their files.
    records: Vec<Arc<TableRecord>>,
    /// True if the successor of the restored version has the table, so that the last of `records` descends from that.
    is_continued: bool,
}

/// The effect of `table restore`.
#[derive(Debug, Default)]
pub struct Restoration {
    pub version_number: u64,
    pub promoted_part_count: usize,
    /// The deleted or overwritten sources of those parts.
    pub missing_keys: Vec<String>,
    /// The deleted sources of the parts that stay unpromoted because `related_keys` may repeat their rows.
    pub undecided_keys: Vec<String>,
    pub related_keys: Vec<String>,
    /// The columns that may have the day of a file, unless exactly one does.
    pub day_columns: Option<Vec<String>>,
    /// The files that a promotion had retired, and that the table needs again.
    pub unpromoted_keys: Vec<String>,
    /// True if the table no longer stores `--missing-files drop`, because of `undecided_keys` or `unpromoted_keys`.
    pub has_withdrawn_choice: bool,
}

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

    /// Marks the files that a promotion has retired in one of `later_tables`. Returns the keys of those whose
    /// promotion `table` ends.
    async fn mark_unpromoted_files(
        &self,
        table: &mut Arc<TableRecord>,
        later_tables: &[Arc<TableRecord>],
    ) -> Result<Vec<String>> {
        let later_tables = later_tables.iter().filter(|later| !later.settings.state_names.is_empty()).collect_vec();
        if later_tables.is_empty() {
            return Ok(Vec::new());
        }
        let (mut state, mut keys) = (self.load_files(table, &[]).await?.load_state().await?, Vec::new());
        for later in later_tables {
            let load_state =
                async { self.load_files(&*self.convert_table(later).await?, &[]).await?.load_state().await };
            match load_state.await {
                // A restore also repairs a table whose latest state is damaged.
                Err(CatalogError::CorruptRecord(_)) => {}
                Err(CatalogError::Store(error)) if error.kind == CloudErrorKind::NotFound => {}
                later_state => keys.extend(state.mark_unpromoted_files(&later_state?)),
            }
        }
        if !state.list_stored_marks().is_empty() {
            let state_names = self.store_state(&state, &table.settings.state_names).await?;
            Arc::make_mut(table).settings.state_names = state_names;
        }
        Ok(keys.into_iter().sorted().dedup().collect())
    }

    /// Reads the versions after `number`, up to `base`.
    async fn list_later_tables(&self, base: &DatasetVersion, name: &str, number: u64) -> Result<LaterTables> {
        let mut versions = std::pin::pin!(self.stream_history(base.clone(), number + 1, CONCURRENT_RECORD_COUNT));
        let (mut tables, mut successor_url) = (Vec::new(), None);
        loop {
            match versions.try_next().await {
                Ok(Some(version)) => {
                    let table = version.find_table(name);
                    tables.extend(table.filter(|table| successor_url.as_ref() != Some(&table.url)).cloned());
                    successor_url = table.map(|table| table.url.clone());
                }
                Err(error @ CatalogError::Store(_)) => return Err(error),
                // A damaged record of a later version must not prevent a restore.
                Ok(None) | Err(_) => return Ok(LaterTables { records: tables, is_continued: successor_url.is_some() }),
            }
        }
    }

    /// Returns the record that restores `table`. `current` is the table in the latest version.
    async fn prepare_table(
        &self,
        table: &Arc<TableRecord>,
        current: Option<&Arc<TableRecord>>,
        later_tables: &LaterTables,
        is_copied: bool,
    ) -> Result<(Arc<TableRecord>, Restoration)> {
        if table.snapshot.is_some() {
            return Ok((self.pin_scan_list(table).await?, Restoration::default()));
        }
        // A conversion recognizes the table's history by its manifests, which pinning may change.
        let mut table = self.convert_table(table).await?.into_owned();
        // The choice describes the user's files, which a restore does not change. That of a removed replacement has ended.
        let descendant = later_tables.records.last().filter(|_| later_tables.is_continued);
        let continued_tables = current.into_iter().chain(descendant).filter(|later| later.url == table.url);
        let day_column = continued_tables.filter_map(|later| later.settings.day_column.clone()).next();
        table.settings.day_column = day_column.or(table.settings.day_column);
        let (mut table, mut restoration) =
            self.protect_orphaned_parts(self.pin_scan_list(&Arc::new(table)).await?, current, is_copied).await?;
        restoration.unpromoted_keys = self.mark_unpromoted_files(&mut table, &later_tables.records).await?;
        if !restoration.unpromoted_keys.is_empty() {
            // The promotion has allowed the user to delete those files.
            restoration.has_withdrawn_choice |=
                std::mem::take(&mut Arc::make_mut(&mut table).settings.drops_missing_files);
        }
        Ok((table, restoration))
    }

    /// Commits a version in which table `name` has the rows that it had in version `number`. It writes no data.
    pub async fn restore_table(&self, name: &str, number: u64) -> Result<Restoration> {
        let base = self.load_latest_version().await?;
        let not_found = || CatalogError::TableNotInVersion { name: name.to_owned(), number };
        if number == 0 {
            return Err(not_found());
        }
        let source = self.load_ancestor(std::future::ready(Ok(base.clone())), number).await?;
        if source.materializations.contains_key(&name.to_ascii_lowercase()) {
            let version_number = self.restore_view(base, &source, &name.to_ascii_lowercase()).await?;
            return Ok(Restoration { version_number, ..Restoration::default() });
        }
        let (name, table) =
            source.tables.iter().find(|(other, _)| other.eq_ignore_ascii_case(name)).ok_or_else(not_found)?;
        let later_tables = Box::pin(self.list_later_tables(&base, name, number)).await?;
        let is_copied = self.is_table_copied(&base, name).await?;
        let table = Box::pin(self.prepare_table(table, base.find_table(name), &later_tables, is_copied)).await;
        if table.is_err() {
            // If the version has expired meanwhile, that is the cause.
            self.load_version(Some(number)).await?;
        }
        let (mut table, restoration) = table?;
        if is_copied
            || base
                .find_table(name)
                .or(later_tables.records.first())
                .is_some_and(|last| !last.settings.drops_missing_files)
        {
            // A choice that was withdrawn or is suspended must not let a later refresh remove rows.
            Arc::make_mut(&mut table).settings.drops_missing_files = false;
        }
        if source.has_earlier_format() {
            // The `gc` of an earlier release would delete the files that return.
            let barrier_number = match base.has_earlier_format() {
                true => self.commit_unchanged_version(base.clone()).await?,
                false => base.number,
            };
            self.store_release_barrier(barrier_number).await?;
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
            // A refresh that has listed the table's URL earlier must list it again.
            version.record_listing(name);
            if is_copied {
                // The restore has decided about no new file, so the next refresh is still the first in the copy.
                version.copied_table_names.insert(name.to_ascii_lowercase());
            }
            Ok(Some(version))
        };
        let version_number = self.update_version(base.clone(), edit_version).await?;
        Ok(Restoration {
            version_number: version_number.expect("the edit returns a version or an error"),
            ..restoration
        })
    }
}
