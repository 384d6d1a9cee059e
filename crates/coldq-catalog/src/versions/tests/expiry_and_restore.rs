//! Concurrent writes, restores and garbage collections, which pause and are killed, delete no file of an unexpired version.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use coldq_aws::{GetOptions, InMemoryStore, ObjectLocation, ObjectStore, PutMode, StoreClock};
use futures::future::join_all;
use parquet::arrow::ArrowWriter;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::timeout;

use super::delayed_store::DelayedStore;
use crate::{
    Catalog, CatalogError, Containers, DataFile, DatasetVersion, Granularity, ManifestRecord, Result, SchemaOptions,
    TableRecord, WriteRecord, index_objects, locate_file,
};

const CLIENT_COUNT: u64 = 5;
const COMMAND_COUNT: usize = 12;

/// What a confirmed command did to a table.
enum Effect {
    Inserted(String),
    Replaced(String),
    Restored(u64),
}

struct Simulation {
    /// Its requests take no time, so it sees one state of the store.
    observer: Catalog,
    table_template: TableRecord,
    /// The file URLs of each version's tables, read before the version could expire.
    observed_files: RefCell<BTreeMap<(u64, String), BTreeSet<String>>>,
    effects: RefCell<Vec<(u64, &'static str, Effect)>>,
}

async fn create_table_template() -> Result<TableRecord> {
    let (store, url) = (InMemoryStore::new(), ObjectLocation::new("bucket", "t/"));
    let rows = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![1])) as ArrayRef)])?;
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    store.create_unique_object(&url.join("0.parquet"), vec![writer.into_inner().unwrap().into()]).await?;
    index_objects(&store, &url, store.list_objects(&url).await?, &SchemaOptions::default()).await
}

async fn read_files(catalog: &Catalog, table: &TableRecord) -> Result<Vec<DataFile>> {
    Ok(table.manifests[0].read_contents(catalog.store.as_ref(), Granularity::File, &[]).await?.files)
}

/// Expires the versions before `number`. In a [`DelayedStore`], every uncommitted write is abandoned.
async fn collect_garbage(catalog: &Catalog, number: u64) -> Result<()> {
    catalog.delete_expired_files(catalog.expire_versions_before(number).await?).await?;
    catalog.collect_garbage(&StoreClock::default(), async { Ok(None) }).await.map(drop)
}

impl Simulation {
    async fn write_file(&self, catalog: &Catalog, name: &str, is_insertion: bool) -> Result<(u64, Effect)> {
        let directory = catalog.create_write_directory();
        let location = directory.join(&format!("0/{:032x}.parquet", 0));
        let etag = catalog.store.put_object(&location, vec!["rows".into()], PutMode::Create).await?;
        let file = DataFile { key: location.to_string(), etag, ..DataFile::default() };
        let mut record = WriteRecord::default();
        record.file_urls.insert(file.key.clone());
        catalog.commit_write(&directory, &record).await?;
        let edit_version = async |mut version: DatasetVersion| {
            let mut files = vec![file.clone()];
            if let Some(table) = version.find_table(name).filter(|_| is_insertion) {
                files.extend(read_files(catalog, table).await?);
            }
            let mut manifest = ManifestRecord::encode(&files, &Containers::default(), &Containers::default(), &[])?;
            manifest.move_to_object(catalog.store.as_ref(), &catalog.root).await?;
            catalog.check_write_is_live(&directory).await?;
            version
                .insert_table(name, Arc::new(TableRecord { manifests: vec![manifest], ..self.table_template.clone() }));
            Result::<_>::Ok(Some(version))
        };
        let number = catalog.update_version(catalog.load_version(None).await?, edit_version).await?.unwrap();
        Ok((number, if is_insertion { Effect::Inserted(file.key) } else { Effect::Replaced(file.key) }))
    }

    async fn run_command(&self, catalog: &Catalog, rng: &mut SmallRng) -> Result<()> {
        let name = if rng.random_bool(0.5) { "t" } else { "u" };
        let recent_number = self.observer.load_version(None).await?.number.saturating_sub(rng.random_range(0..4));
        let (number, effect) = match rng.random_range(0..10) {
            0..4 => self.write_file(catalog, name, rng.random_bool(0.4)).await?,
            4..8 => (catalog.restore_table(name, recent_number).await?.version_number, Effect::Restored(recent_number)),
            _ => return collect_garbage(catalog, recent_number).await,
        };
        self.effects.borrow_mut().push((number, name, effect));
        Ok(())
    }

    /// Fails if an unexpired version lacks a manifest or a file.
    async fn observe_versions(&self) -> Result<()> {
        for version in self.observer.list_versions(u64::MAX).await? {
            for (name, table) in version.tables {
                let files = read_files(&self.observer, &table).await?;
                for file in &files {
                    self.observer.store.get_object(&locate_file("", &file.key), GetOptions::default()).await?;
                }
                let urls = files.into_iter().map(|file| file.key).collect();
                self.observed_files.borrow_mut().insert((version.number, name), urls);
            }
        }
        Ok(())
    }
}

/// Returns the numbers of restores that were confirmed, and that expiry prevented.
async fn run_simulation(seed: u64, table_template: TableRecord) -> Result<(usize, usize)> {
    let (store, root) = (Arc::new(InMemoryStore::new()), ObjectLocation::new("bucket", ""));
    let observer = Catalog::new(store.clone(), &root);
    let simulation =
        Simulation { observer, table_template, observed_files: RefCell::default(), effects: RefCell::default() };
    let run_client = async |client_seed| {
        let draw_delay_ms = |rng: &mut SmallRng| {
            if rng.random_bool(0.02) { rng.random_range(0..3000) } else { rng.random_range(0..10) }
        };
        let catalog = Catalog::new(DelayedStore::new(&store, client_seed, draw_delay_ms), &root);
        let (mut rng, mut expired_count) = (SmallRng::seed_from_u64(client_seed), 0);
        for _ in 0..COMMAND_COUNT {
            let lifetime_ms = if rng.random_bool(0.15) { rng.random_range(0..300) } else { 1_000_000 };
            match timeout(Duration::from_millis(lifetime_ms), simulation.run_command(&catalog, &mut rng)).await {
                Ok(Err(CatalogError::VersionExpired { .. })) => expired_count += 1,
                Ok(Err(
                    CatalogError::TableNotInVersion { .. }
                    | CatalogError::TableChangedDuringRestore(_)
                    | CatalogError::WriteExpired(_),
                ))
                | Err(_) => {}
                Ok(result) => result?,
            }
            simulation.observe_versions().await?;
        }
        Ok(expired_count)
    };
    let clients = join_all((0..CLIENT_COUNT).map(|index| run_client(seed * CLIENT_COUNT + index))).await;
    let expired_count = clients.into_iter().sum::<Result<usize>>()?;

    let latest_number = simulation.observer.load_version(None).await?.number;
    collect_garbage(&Catalog::new(DelayedStore::new(&store, seed, |_| 0), &root), latest_number).await?;
    let (files, effects) = (simulation.observed_files.take(), simulation.effects.take());
    let find_files = |number, name: &str| files.get(&(number, name.to_owned())).cloned();
    for (number, name, effect) in &effects {
        let expected = match effect {
            Effect::Inserted(url) => find_files(number - 1, name).map(|urls| &urls | &[url.clone()].into()),
            Effect::Replaced(url) => Some([url.clone()].into()),
            Effect::Restored(source_number) => find_files(*source_number, name),
        };
        if let Some((actual, expected)) = find_files(*number, name).zip(expected) {
            assert_eq!(actual, expected, "seed={seed}, number={number}");
        }
    }
    let stored_urls = store.list_locations().into_iter().map(|location| location.to_string());
    let stored_urls: BTreeSet<_> = stored_urls.filter(|url| url.ends_with(".parquet")).collect();
    let named_urls = ["t", "u"].into_iter().filter_map(|name| find_files(latest_number, name)).flatten().collect();
    assert_eq!(stored_urls, named_urls, "seed={seed}");
    Ok((effects.iter().filter(|(.., effect)| matches!(effect, Effect::Restored(_))).count(), expired_count))
}

#[tokio::test(start_paused = true)]
async fn garbage_collection_deletes_exactly_the_files_that_no_unexpired_version_names() -> Result<()> {
    let (table_template, mut restored_count, mut expired_count) = (create_table_template().await?, 0, 0);
    for seed in 0..300 {
        let counts = run_simulation(seed, table_template.clone()).await;
        let counts = counts.unwrap_or_else(|error| panic!("seed={seed}: {error}"));
        (restored_count, expired_count) = (restored_count + counts.0, expired_count + counts.1);
    }
    assert!(
        restored_count > 300 && expired_count > 300,
        "restored_count={restored_count}, expired_count={expired_count}"
    );
    Ok(())
}
