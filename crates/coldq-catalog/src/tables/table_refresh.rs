//! Lists the URL of one table, reads the new footers, and builds the table's next record.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectSummary};
use coldq_protocol::{QueryId, StageGraph};
use futures::future::OptionFuture;
use itertools::Itertools;
use tokio::sync::OnceCell;

use crate::footers::index_stage::{PinnedObject, list_index_outputs, plan_index_stage};
use crate::listing::objects::{Candidates, KeyMatcher, list_candidate_files};
use crate::tables::restored_files::WrittenObjects;
use crate::tables::state::WrittenChanges;
use crate::tables::table::find_column;
use crate::tables::table_builder::TableBuilder;
use crate::versions::written_paths::{find_catalog_root, split_write_path};
use crate::{
    Catalog, CatalogError, DataFile, DatasetVersion, IndexedFile, MissingFiles, RefreshChoices, ResolveSnapshot,
    Result, SchemaOptions, Snapshot, SnapshotSelection, TableFiles, TableRecord, TableSettings, TableState,
    locate_file,
};

#[derive(Debug, Clone)]
pub struct TableSource {
    pub name: String,
    pub url: ObjectLocation,
    pub snapshot: SnapshotSelection,
    pub choices: RefreshChoices,
}

impl TableSource {
    pub fn new(name: impl Into<String>, url: ObjectLocation) -> Self {
        Self { name: name.into(), url, snapshot: SnapshotSelection::default(), choices: RefreshChoices::default() }
    }
}

#[derive(Debug)]
pub struct AddedTable {
    pub name: String,
    pub record: Arc<TableRecord>,
    /// Objects that are neither hidden nor Parquet files.
    pub skipped_keys: Vec<String>,
    /// Parquet files whose paths mark them as temporary or as metadata.
    pub ignored_keys: Vec<String>,
    pub changes: TableChanges,
}

/// How a table differs from that of the previous version. The keys are those of listed base files.
#[derive(Debug, Default)]
pub struct TableChanges {
    pub previous_record: Option<Arc<TableRecord>>,
    pub added_keys: Vec<String>,
    pub changed_keys: Vec<String>,
    pub removed_keys: Vec<String>,
    /// The rows of the added and changed files, and those that the changed and removed files had.
    pub added_row_count: u64,
    pub removed_row_count: u64,
    pub dropped_part_count: usize,
}

/// What the tables of one attempt to commit share.
pub(crate) struct RefreshContext<'a> {
    pub catalog: &'a Catalog,
    pub base: &'a DatasetVersion,
    pub resolve_snapshot: ResolveSnapshot,
    /// True for `table add`.
    pub stores_choices: bool,
    pub written_objects: OnceCell<WrittenObjects>,
}

/// The refresh of one table. Its listing and its footers outlast an attempt to commit.
#[derive(Default)]
pub(crate) struct TableRefresh {
    listing: Option<Listing>,
    /// The footers that workers have read, or `None` for an object that is not a Parquet file.
    pub footers: HashMap<PinnedObject, Option<Bytes>>,
    /// The result of the last attempt.
    pub table: Option<AddedTable>,
}

struct Listing {
    source: (ObjectLocation, SnapshotSelection),
    /// The version that was the latest before the listing started.
    base_number: u64,
    /// `None` for a table from `CREATE TABLE`.
    candidates: Option<Candidates>,
    written_changes: WrittenChanges,
}

impl Catalog {
    /// Returns true if `location` is in the directory of a query's result, which is beside the catalog's.
    pub(super) fn is_in_result(&self, location: &ObjectLocation) -> bool {
        self.iterate_managed_roots().any(|root| {
            let path = location.key.strip_prefix(root.key.strip_suffix("catalog/").unwrap_or_default());
            let directory = path.and_then(|path| path.strip_prefix("results/")?.split_once('/'));
            location.bucket == root.bucket && directory.is_some_and(|(name, _)| name.parse::<QueryId>().is_ok())
        })
    }
}

impl RefreshContext<'_> {
    async fn list_candidates(&self, source: &TableSource) -> Result<Candidates> {
        let (catalog, url) = (self.catalog, &source.url);
        let candidates =
            list_candidate_files(&catalog.store, url, source.snapshot, false, self.resolve_snapshot).await?;
        // A pattern or a log may reach another table's written files, which expire with that table's versions.
        let names_result = catalog.is_in_result(&url.join(""));
        let mut locations = candidates.objects.iter().map(|object| locate_file(&url.bucket, &object.key));
        if locations.any(|location| catalog.is_written(&location) || !names_result && catalog.is_in_result(&location)) {
            return Err(CatalogError::TableContainsCatalog { url: url.clone(), catalog: catalog.root.clone() });
        }
        // So may an attached catalog's. A URL inside one write names its files on purpose.
        let mut other_roots =
            candidates.objects.iter().filter_map(|object| find_catalog_root(&locate_file(&url.bucket, &object.key)));
        if let Some(root) = other_roots.next().filter(|_| split_write_path(&url.join("").key).is_none()) {
            return Err(CatalogError::TableContainsCatalog { url: url.clone(), catalog: root });
        }
        Ok(candidates)
    }
}

impl TableRefresh {
    /// Returns true if `self.table` may be committed as a successor of `version`.
    pub fn is_current(&self, version: &DatasetVersion) -> bool {
        let (Some(listing), Some(table)) = (&self.listing, &self.table) else { return false };
        let has_newer_listing = version.get_listing_number(&table.name) > listing.base_number;
        let expected = if has_newer_listing { Some(&table.record) } else { table.changes.previous_record.as_ref() };
        version.find_table(&table.name) == expected
    }

    /// Makes `self.table` the result of applying a listing of `source` to the table in the base version.
    pub async fn update_table<E: From<CatalogError>>(
        &mut self,
        context: &RefreshContext<'_>,
        source: &TableSource,
        run_graph: &impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
    ) -> Result<(), E> {
        let (RefreshContext { catalog, base, .. }, TableSource { name, url, .. }) = (context, source);
        self.listing.take_if(|listing| listing.source != (url.clone(), source.snapshot));
        if self.is_current(base) {
            return Ok(());
        }
        let last_table = self.table.take();
        let last_listing = self.listing.take().filter(|listing| base.get_listing_number(name) <= listing.base_number);
        let last_record = last_table.as_ref().filter(|_| last_listing.is_some()).map(|table| table.record.as_ref());

        let previous = base.find_table(name);
        let converted = OptionFuture::from(previous.map(|record| catalog.convert_table(record))).await.transpose()?;
        let load_files = |record| OptionFuture::from(Option::map(record, |record| catalog.load_files(record, &[])));
        let files = load_files(converted.as_deref()).await.transpose()?;
        let state =
            OptionFuture::from(files.as_ref().map(|files| files.load_state())).await.transpose()?.unwrap_or_default();
        let listing = &*self.listing.insert(match last_listing {
            Some(listing) => listing,
            None => Listing::new(context, source, files.as_ref(), &state).await?,
        });
        let no_candidates = Candidates::default();
        let Candidates { objects, ignored_keys, snapshot } = listing.candidates.as_ref().unwrap_or(&no_candidates);
        previous.map_or(Ok(()), |previous| check_source(source, snapshot.as_ref(), previous, &state))?;

        let mut settings = previous.map(|record| record.settings.clone()).unwrap_or_default();
        let choices = &source.choices;
        let files = files.filter(|files| has_reusable_indexes(files.table.record, url, snapshot.as_ref()));
        let (mut known_state, mut upgrade) = (Cow::Borrowed(&state), Default::default());
        if let Some(record) = &converted {
            upgrade = record.prepare_refresh(&mut known_state, objects);
        }
        let drops_missing_files = choices.missing_files.is_none() && catalog.drops_missing_files(base, name).await?;
        let obeyed_settings = TableSettings { drops_missing_files, ..settings.clone() };
        let is_copied = state.has_overwritten_sources(objects) && catalog.is_table_copied(base, name).await?;
        let mut plan = known_state.plan_refresh(url, objects, choices, &obeyed_settings, files.is_some(), is_copied)?;
        let (new_files, skipped_keys) = describe_objects(url, &plan.new_objects, &mut self.footers, run_graph).await?;
        let mut next = plan.add_files(new_files);
        if listing.candidates.is_some() && snapshot.is_none() {
            // A log declares every column, and that ends with the log.
            next.columns.retain(|_| previous.is_some_and(|record| record.snapshot.is_none()));
            if previous.is_some_and(|record| !selects_same_files(&record.url, url, &state)) {
                next.forget_deleted_columns();
            }
            next.infer_columns(url, &choices.declared_types)?;
            refuse_rounded_directories(&state, &next, &plan.new_objects)?;
        }
        let mut refusals = std::mem::take(&mut plan.refusals);
        if let Err(error) = next.drop_invalid_parts(&listing.written_changes) {
            refusals.push(error);
            return Ok(CatalogError::combine_refusals(refusals)?);
        }

        let mut builder = if snapshot.is_some() {
            let options = SchemaOptions { declared_types: choices.declared_types.clone(), ignores_partitions: false };
            TableBuilder::from_listing(url.clone(), next.compute_scan_list(), snapshot.as_ref(), &options)?
        } else {
            TableBuilder::with_directories(url.clone(), next.compute_scan_list(), &next.columns)?
        };
        for files in load_files(last_record).await.transpose()?.iter().chain(&files) {
            builder.reuse_manifests(catalog.store.as_ref(), &files.table).await?;
        }
        if let Some(graph) = builder.plan_manifest_stage(&catalog.root)? {
            builder.add_stored_manifests(&run_graph(graph).await?)?;
        }
        let mut record = builder.build_record(catalog.store.as_ref()).await?;
        let order = state.get_order(&settings);
        if let Some(name) = &choices.day_column {
            settings.day_column = Some(next.resolve_day_column(name, &order, settings.day_column.as_deref())?);
        }
        let statistics = catalog
            .load_refresh_statistics(
                &plan.decisions,
                converted.as_deref(),
                (&record, &next),
                &order,
                settings.day_column.as_deref(),
            )
            .await?;
        if plan.decisions.needs_next_statistics(&next) {
            let (day_column, scan_list) = (settings.day_column.as_deref(), &statistics.next_scan_list);
            let missing_ranges = next.list_unknown_ranges(&order, day_column, scan_list)?;
            catalog.read_remembered_ranges(&url.bucket, objects, &mut next, missing_ranges).await?;
        }
        // The `drop` of a refresh replaces its `fail` after a refusal, and must not end the other questions.
        let counts_ambiguous_days =
            choices.missing_files.is_some_and(|choice| choice == MissingFiles::Fail || !context.stores_choices);
        if previous.is_some()
            && plan.decisions.has_unconfirmed_files()
            && snapshot.is_none()
            && catalog.is_table_copied(base, name).await?
        {
            let statistics = catalog.load_compared_ranges(&record, &order, settings.day_column.as_deref()).await?;
            refusals.extend(plan.decisions.check_copied_table(
                &state,
                &next,
                &settings,
                &statistics,
                counts_ambiguous_days,
            )?);
        }
        // One `--accept` answers all questions about a file, so the error must have them all.
        refusals.extend(plan.decisions.check_decisions(&state, &mut next, &settings, &statistics).err());
        CatalogError::combine_refusals(refusals)?;

        settings.untyped_columns = if listing.candidates.is_some() { next.list_untyped_columns()? } else { Vec::new() };
        settings.state_names = catalog.store_state(&next, &settings.state_names).await?;
        if context.stores_choices {
            settings.drops_missing_files =
                choices.missing_files.map_or(settings.drops_missing_files, |choice| choice == MissingFiles::Drop);
            settings.has_plain_files = source.snapshot.has_plain_files;
        }
        (record.settings, record.upgrade) = (settings, upgrade);
        record.keep_substituted_types(next.iterate_retired_layouts());
        catalog.store_manifests(&mut record).await?;
        let changes = compare_states(url, previous, &state, &next, snapshot.as_ref())?;
        let (record, ignored_keys) = (Arc::new(record), ignored_keys.clone());
        self.table = Some(AddedTable { name: name.clone(), record, skipped_keys, ignored_keys, changes });
        Ok(())
    }
}

impl Listing {
    /// `files` and `state` are those of the table in the base version.
    async fn new(
        context: &RefreshContext<'_>,
        source: &TableSource,
        files: Option<&TableFiles<'_>>,
        state: &TableState,
    ) -> Result<Self> {
        let is_created = files
            .is_some_and(|files| state.is_created_table(files.table.record) && files.table.record.url == source.url);
        let list_candidates =
            async { OptionFuture::from((!is_created).then(|| context.list_candidates(source))).await.transpose() };
        let find_written_changes = async {
            let Some(files) = files.filter(|files| files.iterate_files().any(DataFile::is_written)) else {
                return Ok(WrittenChanges::new());
            };
            let objects = context.written_objects.get_or_try_init(|| context.catalog.list_written_objects()).await?;
            files.find_written_changes(state, objects).await
        };
        let (candidates, written_changes) = futures::try_join!(list_candidates, find_written_changes)?;
        Ok(Self {
            source: (source.url.clone(), source.snapshot),
            base_number: context.base.number,
            candidates,
            written_changes,
        })
    }
}

/// Fails if `source` cannot continue the table that has the record `previous`.
fn check_source(
    source: &TableSource,
    snapshot: Option<&Snapshot>,
    previous: &TableRecord,
    state: &TableState,
) -> Result<()> {
    // Only a refresh selects a format. Versions of a Delta Lake table restart when it is created again.
    if let (Some(snapshot), Some(_)) = (snapshot, source.snapshot.format) {
        snapshot.check_pinned_files(previous, state.base_files.iter().map(|indexed| &indexed.file))?;
    }
    if snapshot.is_some() && previous.settings.has_deletions {
        return Err(CatalogError::LogAfterDeletion(source.name.clone()));
    }
    let has_written_files = state.has_written_base_files() || !state.parts.is_empty();
    if has_written_files && (snapshot.is_some() || !selects_same_files(&previous.url, &source.url, state)) {
        return Err(CatalogError::WrittenFiles(source.name.clone()));
    }
    Ok(())
}

/// Returns true if `url` is `previous_url`, or differs only in files that a listing may refuse.
fn selects_same_files(previous_url: &ObjectLocation, url: &ObjectLocation, state: &TableState) -> bool {
    let retired_files = state.promoted_parts.iter().flat_map(|part| &part.sources).map(|indexed| &indexed.file);
    let first_file = state.iterate_listed_files().chain(retired_files).find(|file| !file.is_written());
    let [previous, current] = [previous_url, url].map(|url| KeyMatcher::new(url, first_file.map(|file| &*file.key)));
    previous_url.join("") == url.join("")
        || previous_url.bucket == url.bucket
            && current.has_same_directory(&previous)
            && state.iterate_listed_files().all(|file| previous.may_refuse(&file.key) || current.is_match(&file.key))
}

/// Returns true if the descriptions of the files in `previous` hold for a table of `url` and `snapshot`.
fn has_reusable_indexes(previous: &TableRecord, url: &ObjectLocation, snapshot: Option<&Snapshot>) -> bool {
    previous.url.bucket == url.bucket
        && previous.snapshot.map(|record| record.schema_hash) == snapshot.map(|snapshot| snapshot.record.schema_hash)
}

/// Reads the footers that `footers` lacks. Returns the Parquet files among `objects`, and the keys of the others.
async fn describe_objects<E: From<CatalogError>>(
    url: &ObjectLocation,
    objects: &[&ObjectSummary],
    footers: &mut HashMap<PinnedObject, Option<Bytes>>,
    run_graph: &impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
) -> Result<(Vec<IndexedFile>, Vec<String>), E> {
    let pinned_objects = objects.iter().map(|object| PinnedObject::new(&url.bucket, object));
    let unread_objects = pinned_objects.clone().filter(|object| !footers.contains_key(object)).collect_vec();
    if !unread_objects.is_empty() {
        let batches = run_graph(plan_index_stage(&unread_objects)?).await?;
        let descriptions = list_index_outputs(&batches, unread_objects.len())?;
        footers.extend(
            unread_objects.into_iter().zip(descriptions.into_iter().map(|row| row.map(Bytes::copy_from_slice))),
        );
    }
    let (mut files, mut skipped_keys) = (Vec::new(), Vec::new());
    for (&object, pinned) in objects.iter().zip(pinned_objects) {
        match &footers[&pinned] {
            Some(description) => files.push(IndexedFile::new(object.clone(), description)?),
            None => skipped_keys.push(object.key.clone()),
        }
    }
    Ok((files, skipped_keys))
}

/// Fails if a declared type rounds the directory value of one of `new_objects`, or if a new one rounds that of any file.
fn refuse_rounded_directories(previous: &TableState, next: &TableState, new_objects: &[&ObjectSummary]) -> Result<()> {
    for column in next.columns.iter().filter(|column| column.is_declared) {
        let old = find_column(&previous.columns, &column.name);
        if old.is_some_and(|old| old.is_partition && old.data_type == column.data_type) {
            let known_keys: HashSet<&String> = previous.iterate_listed_files().map(|file| &file.key).collect();
            let new_keys = new_objects.iter().map(|object| &object.key).filter(|key| !known_keys.contains(key));
            column.refuse_rounded_directories(new_keys)?;
        } else {
            column.refuse_rounded_directories(next.iterate_listed_files().map(|file| &file.key))?;
        }
    }
    Ok(())
}

fn compare_states(
    url: &ObjectLocation,
    previous_record: Option<&Arc<TableRecord>>,
    previous: &TableState,
    next: &TableState,
    snapshot: Option<&Snapshot>,
) -> Result<TableChanges> {
    let mut changes = TableChanges {
        previous_record: previous_record.cloned(),
        dropped_part_count: previous.parts.len() - next.parts.len(),
        ..TableChanges::default()
    };
    let count_rows = |file: &DataFile| Ok(file.row_count.saturating_sub(file.decode_deleted_rows()?.len()));
    let has_same_bucket = previous_record.is_some_and(|record| record.url.bucket == url.bucket);
    let mut old_files: HashMap<_, _> = previous.iterate_listed_files().map(|file| (&file.key, file)).collect();
    for file in next.iterate_listed_files() {
        let logged = snapshot.map(|snapshot| &snapshot.files[&locate_file(&url.bucket, &file.key)]);
        match has_same_bucket.then(|| old_files.remove(&file.key)).flatten() {
            None => changes.added_keys.push(file.key.clone()),
            Some(old)
                if old.etag != file.etag || logged.is_some_and(|logged| logged.deleted_rows != old.deleted_rows) =>
            {
                changes.changed_keys.push(file.key.clone());
                changes.removed_row_count += count_rows(old)?;
            }
            Some(_) => continue,
        }
        changes.added_row_count += count_rows(file)?;
    }
    changes.removed_row_count += old_files.values().map(|file| count_rows(file)).sum::<Result<u64>>()?;
    changes.removed_keys = old_files.into_keys().sorted().cloned().collect();
    Ok(changes)
}
