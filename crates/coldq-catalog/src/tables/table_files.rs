//! The scan list of a table in one version, and the records of other lists that reuse its manifests.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::Schema;
use coldq_aws::ObjectLocation;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::manifests::manifest::ManifestStorage;
use crate::tables::state::FileStatistics;
use crate::tables::table_builder::{CONCURRENT_MANIFEST_COUNT, IndexSource, PreviousTable, TableBuilder};
use crate::{
    Catalog, Containers, DataFile, Granularity, IndexedFile, ManifestRecord, Result, SchemaOptions, TableRecord,
    TableState,
};

/// Every query reads the version record, and 32 KiB adds 0.6 ms to that at 50 MiB/s.
const MAX_INLINE_MANIFEST_BYTES: usize = 32 << 10;

pub struct TableFiles<'a> {
    pub(crate) catalog: &'a Catalog,
    pub(crate) table: PreviousTable<'a>,
    /// One container for each file, with the columns that were requested.
    pub statistics: Containers,
    pub(crate) column_indices: Vec<usize>,
}

impl Catalog {
    /// Builds a table of only the written `files`.
    pub async fn build_written_table(
        &self,
        directory: ObjectLocation,
        files: Vec<IndexedFile>,
        schema: &Schema,
    ) -> Result<Arc<TableRecord>> {
        let options = SchemaOptions::for_own_files(schema);
        let mut record = TableBuilder::new(directory, files, &options)?.build_record(self.store.as_ref()).await?;
        self.store_manifests(&mut record).await?;
        Ok(Arc::new(record))
    }

    /// Moves the inline manifests of `record` into objects, unless there is only one small one.
    pub(crate) async fn store_manifests(&self, record: &mut TableRecord) -> Result<()> {
        if let [ManifestRecord { storage: ManifestStorage::Inline(bytes), .. }] = &record.manifests[..]
            && bytes.len() <= MAX_INLINE_MANIFEST_BYTES
        {
            return Ok(());
        }
        let uploads =
            record.manifests.iter_mut().map(|manifest| manifest.move_to_object(self.store.as_ref(), &self.root));
        futures::stream::iter(uploads.collect_vec()).buffer_unordered(CONCURRENT_MANIFEST_COUNT).try_collect().await
    }

    /// Reads the scan list, with the statistics of the columns at `column_indices`.
    pub async fn load_files<'a>(&'a self, record: &'a TableRecord, column_indices: &[usize]) -> Result<TableFiles<'a>> {
        let manifests = record.manifests.iter();
        let reads =
            manifests.map(|manifest| manifest.read_contents(self.store.as_ref(), Granularity::File, column_indices));
        let contents = futures::stream::iter(reads.collect_vec()).buffered(CONCURRENT_MANIFEST_COUNT);
        let (file_lists, statistics): (Vec<Vec<DataFile>>, Vec<_>) =
            contents.map_ok(|contents| (contents.files, contents.containers)).try_collect().await?;
        Ok(TableFiles {
            catalog: self,
            table: PreviousTable { record, file_lists },
            statistics: Containers::concatenate(&statistics)?,
            column_indices: column_indices.to_vec(),
        })
    }
}

impl TableFiles<'_> {
    /// Returns the files in dataset order.
    pub fn iterate_files(&self) -> impl Iterator<Item = &DataFile> + Clone {
        self.table.file_lists.iter().flatten()
    }

    /// The record is a result of [`Catalog::convert_table`].
    pub async fn load_state(&self) -> Result<TableState> {
        let record = self.table.record;
        assert!(!record.upgrade.needs_conversion(), "the table at `{}` is not converted", record.url);
        let message = self.catalog.read_state_chunks(&record.settings.state_names).await?;
        message.into_state(record.columns.clone(), self.iterate_files().map(|file| self.reuse_file(file)).collect())
    }

    pub(crate) fn index_statistics(&self) -> FileStatistics {
        FileStatistics {
            columns: self.column_indices.iter().map(|&index| self.table.record.columns[index].clone()).collect(),
            containers: self.statistics.clone(),
            indices: self.iterate_files().map(|file| file.key.clone()).zip(0..).collect(),
            day_column: self.table.record.settings.day_column.clone(),
        }
    }

    pub(crate) fn reuse_file(&self, file: &DataFile) -> IndexedFile {
        let layout = self.table.record.layouts[file.layout_index as usize].clone();
        IndexedFile { file: file.clone(), layout, index: IndexSource::PreviousManifest }
    }

    /// Returns the table with `scan_list` instead of these files. Nothing is stored.
    pub(crate) async fn build_record(&self, scan_list: Vec<IndexedFile>) -> Result<TableRecord> {
        let mut record = self.describe_scan_list(scan_list).await?;
        record.keep_substituted_types(self.table.record.layouts.iter());
        Ok(record)
    }

    async fn describe_scan_list(&self, scan_list: Vec<IndexedFile>) -> Result<TableRecord> {
        let record = self.table.record;
        record.check_is_writable()?;
        let mut builder = TableBuilder::with_columns(record.url.clone(), scan_list, &record.columns)?;
        builder.reuse_manifests(self.catalog.store.as_ref(), &self.table).await?;
        let new_record = builder.build_record(self.catalog.store.as_ref()).await?;
        Ok(TableRecord { upgrade: record.upgrade.clone(), settings: record.settings.clone(), ..new_record })
    }

    /// Stores what the table needs with `state` instead of its own, and returns that record.
    pub(crate) async fn store_next_record(&self, state: &TableState) -> Result<TableRecord> {
        let (mut record, state_names) = futures::try_join!(
            self.build_record(state.compute_scan_list()),
            self.catalog.store_state(state, &self.table.record.settings.state_names)
        )?;
        record.settings.state_names = state_names;
        self.catalog.store_manifests(&mut record).await?;
        Ok(record)
    }

    /// Returns a table of the files with `keys`, which is only for queries.
    pub async fn select_files(&self, keys: &HashSet<&str>) -> Result<TableRecord> {
        let files = self.iterate_files().filter(|file| keys.contains(file.key.as_str()));
        self.describe_scan_list(files.map(|file| self.reuse_file(file)).collect()).await
    }
}
