//! Indexes the files of some tables and commits the next dataset version.
//!
//! Invariant: each committed table derives from its record in the version that is replaced, and so does the URL of a
//! refreshed one. A commit changes a table only if its listing started after the commit of every other listing of it.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use coldq_aws::{ObjectLocation, ObjectSummary, StorageClass};
use coldq_protocol::StageGraph;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use tokio::sync::OnceCell;

use crate::tables::table_refresh::{RefreshContext, TableRefresh};
use crate::{
    AddedTable, Catalog, CatalogError, DatasetVersion, ReadSet, RefreshChoices, Reservations, ResolveSnapshot, Result,
    TableRecord, TableSource,
};

const CONCURRENT_TABLE_COUNT: usize = 16;

#[derive(Debug)]
pub struct AddedTables {
    /// The new version, or the latest one if every table was refused.
    pub version_number: u64,
    pub tables: Vec<AddedTable>,
    /// The name and the error of each table that a refresh has left unchanged.
    pub failures: Vec<(String, String)>,
    pub read_footer_count: usize,
}

/// The tables that a command indexes.
#[derive(Debug, Clone)]
pub enum TableSelection {
    Sources(Vec<TableSource>),
    /// Existing tables, at their URLs. Without `names`, all of them.
    Refresh {
        names: Vec<String>,
        snapshot_id: Option<i64>,
        choices: RefreshChoices,
    },
}

impl TableSelection {
    fn list_sources(&self, catalog: &Catalog, version: &DatasetVersion) -> Result<Vec<TableSource>> {
        let (names, snapshot_id, choices) = match self {
            Self::Sources(sources) => {
                if let Some(source) = sources.iter().find(|source| catalog.is_in_result(&source.url.join(""))) {
                    return Err(CatalogError::TableIsResult(source.url.clone()));
                }
                return validate_sources(catalog, sources).map(|()| sources.clone());
            }
            Self::Refresh { names, snapshot_id, choices } => (names, *snapshot_id, choices),
        };
        for name in names {
            let table = version.find_table(name).ok_or_else(|| CatalogError::TableNotFound(name.clone()))?;
            if table.is_created() && (snapshot_id.is_some() || !choices.declared_types.is_empty()) {
                return Err(CatalogError::CreatedTable(name.clone()));
            }
        }
        let is_selected = |name: &str| names.is_empty() || names.iter().any(|other| other.eq_ignore_ascii_case(name));
        let create_source = |(name, table): (&String, &Arc<TableRecord>)| {
            let mut snapshot = table.snapshot.map(|snapshot| snapshot.get_selection()).unwrap_or_default();
            snapshot.id = snapshot_id.or(snapshot.id);
            snapshot.has_plain_files = table.settings.has_plain_files;
            TableSource { name: name.clone(), url: table.url.clone(), snapshot, choices: choices.clone() }
        };
        let sources = version.tables.iter().filter(|(name, _)| is_selected(name)).map(create_source).collect_vec();
        let is_created = |source: &TableSource| version.tables[&source.name].is_created();
        validate_sources(catalog, sources.iter().filter(|source| !is_created(source)))?;
        Ok(sources)
    }
}

fn validate_sources<'a>(catalog: &Catalog, sources: impl IntoIterator<Item = &'a TableSource>) -> Result<()> {
    let mut names = HashSet::new();
    for TableSource { name, url, .. } in sources {
        if name.is_empty() || !names.insert(name.to_ascii_lowercase()) {
            return Err(CatalogError::InvalidTableName(name.clone()));
        }
        // Written files are deleted when the versions of their own table expire.
        let key = url.join("").key;
        let is_overlapping = |root: &ObjectLocation| {
            url.bucket == root.bucket
                && (root.key.starts_with(&key) || *root == catalog.root && key.starts_with(&root.key))
        };
        if let Some(root) = catalog.iterate_managed_roots().find(is_overlapping) {
            return Err(CatalogError::TableContainsCatalog { url: url.clone(), catalog: root });
        }
    }
    Ok(())
}

/// Replaces the tables in `selection` and keeps all others. `run_graph` runs a graph on workers and returns its rows.
///
/// If another writer changes a table meanwhile, the listing is applied again, unless `timeout` has passed. A refresh of
/// several tables commits those that succeed, unless `is_cancellation` accepts an error.
pub async fn add_tables<E: From<CatalogError> + Display>(
    catalog: &Catalog,
    selection: &TableSelection,
    timeout: Duration,
    resolve_snapshot: ResolveSnapshot,
    run_graph: impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
    is_cancellation: fn(&E) -> bool,
) -> Result<AddedTables, E> {
    let mut reservations = Reservations::default();
    let added =
        repeat_refresh(catalog, selection, timeout, resolve_snapshot, run_graph, is_cancellation, &mut reservations)
            .await;
    reservations.release_reservations(catalog).await;
    added
}

async fn repeat_refresh<E: From<CatalogError> + Display>(
    catalog: &Catalog,
    selection: &TableSelection,
    timeout: Duration,
    resolve_snapshot: ResolveSnapshot,
    run_graph: impl AsyncFn(StageGraph) -> Result<Vec<RecordBatch>, E>,
    is_cancellation: fn(&E) -> bool,
    reservations: &mut Reservations,
) -> Result<AddedTables, E> {
    let (start, is_refresh) = (Instant::now(), matches!(selection, TableSelection::Refresh { .. }));
    let mut earlier_refreshes: HashMap<String, TableRefresh> = HashMap::new();
    loop {
        let (attempt_start_time, catalog) = (Instant::now(), &catalog.clone().with_reservation(reservations.is_held()));
        let base = &catalog.load_version(None).await?;
        let sources = selection.list_sources(catalog, base)?;
        let mut refreshes =
            sources.iter().map(|source| earlier_refreshes.remove(&source.name).unwrap_or_default()).collect_vec();
        let context = RefreshContext {
            catalog,
            base,
            resolve_snapshot,
            stores_choices: !is_refresh,
            written_objects: OnceCell::new(),
        };
        let update_table = async |(source, refresh): (&TableSource, &mut TableRefresh)| {
            match Box::pin(refresh.update_table(&context, source, &run_graph)).await {
                Ok(()) => Ok(None),
                Err(error) if is_cancellation(&error) => Err(error),
                // The objects that it read may have expired with `base`. Without a result, the commit is not attempted.
                Err(_) if catalog.is_expired(base.number).await.unwrap_or(false) => Ok(None),
                Err(error) if is_refresh && sources.len() > 1 => Ok(Some((source.name.clone(), error.to_string()))),
                Err(error) => Err(error),
            }
        };
        let updates = futures::stream::iter(sources.iter().zip(&mut refreshes).map(update_table).collect_vec());
        let failures: Vec<_> = catalog.run_step(updates.buffer_unordered(CONCURRENT_TABLE_COUNT).try_collect()).await?;
        let failures = failures.into_iter().flatten().sorted().collect_vec();
        let is_refused = |source: &TableSource| failures.iter().any(|(name, _)| *name == source.name);
        let accepted =
            sources.iter().zip(&refreshes).filter(|(source, _)| !is_refused(source)).map(|pair| pair.1).collect_vec();
        let version_number = match accepted[..] {
            [] if !failures.is_empty() => Some(base.number),
            _ => commit_tables(catalog, base, &accepted).await?,
        };
        if let Some(version_number) = version_number {
            let read_footer_count = refreshes.iter().map(|refresh| refresh.footers.len()).sum();
            let tables = refreshes.into_iter().filter_map(|refresh| refresh.table).collect();
            return Ok(AddedTables { version_number, tables, failures, read_footer_count });
        } else if start.elapsed() > timeout {
            return Err(CatalogError::TablesKeepChanging(timeout).into());
        }
        let relation_names = sources.iter().map(|source| source.name.to_ascii_lowercase()).collect();
        let names = ReadSet { relation_names, ..ReadSet::default() };
        reservations.reserve_attempt(catalog, Some(&names), attempt_start_time.elapsed()).await;
        earlier_refreshes = sources.into_iter().map(|source| source.name).zip(refreshes).collect();
    }
}

/// Commits a version without the tables `names`, and returns its number. Earlier versions and the files stay.
pub async fn remove_tables(catalog: &Catalog, names: &[String]) -> Result<u64> {
    let edit_version = async |mut version: DatasetVersion| {
        if let Some(name) = names.iter().find(|name| version.find_table(name).is_none()) {
            return Err(CatalogError::TableNotFound(name.clone()));
        }
        names.iter().for_each(|name| version.remove_table(name));
        Ok(Some(version))
    };
    let number = catalog.update_version(catalog.load_version(None).await?, edit_version).await?;
    Ok(number.expect("the edit returns a version or an error"))
}

pub(crate) fn check_not_archived<'a>(
    url: &ObjectLocation,
    objects: impl Iterator<Item = &'a ObjectSummary>,
) -> Result<()> {
    let archived = objects.filter(|object| object.storage_class == StorageClass::Archived);
    CatalogError::refuse_archived_files(&url.bucket, archived.map(|object| (object.key.as_str(), object.size)))
}

/// Returns `None` if another writer has changed or listed one of the tables, whose files a commit could drop.
async fn commit_tables(catalog: &Catalog, base: &DatasetVersion, refreshes: &[&TableRefresh]) -> Result<Option<u64>> {
    let edit_version = async |mut version: DatasetVersion| {
        for refresh in refreshes {
            let Some(AddedTable { name, record, .. }) = refresh.table.as_ref().filter(|_| refresh.is_current(&version))
            else {
                return Ok(None);
            };
            if version.views.contains_key(&name.to_ascii_lowercase()) {
                return Err(CatalogError::NameOfView(name.clone()));
            }
            version.insert_table(name, Arc::clone(record));
            version.record_listing(name);
        }
        Ok(Some(version))
    };
    catalog.update_version(base.clone(), edit_version).await
}
