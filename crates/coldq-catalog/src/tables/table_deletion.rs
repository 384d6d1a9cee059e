//! Builds the record that a table has after a `DELETE`.

use std::sync::Arc;

use bytes::Bytes;
use coldq_aws::StorageClass;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::tables::deleted_rows::{FileDeletions, check_bitmap_size};
use crate::tables::state::FileStatistics;
use crate::tables::table_builder::{CONCURRENT_FOOTER_COUNT, IndexSource};
use crate::{
    Catalog, CatalogError, IndexedFile, Part, PositionGaps, Result, SelectedRows, TableFiles, TableOrder, TableRecord,
    TableState,
};

pub struct PlannedDeletion<'a> {
    pub row_count: u64,
    files: TableFiles<'a>,
    state: TableState,
    order: TableOrder,
    /// The sources of the parts that lose only some rows.
    sources: Vec<IndexedFile>,
    /// These two are for `files` and for `sources`.
    deletions: FileDeletions,
    statistics: FileStatistics,
}

impl Catalog {
    /// `record` is a result of [`Self::convert_table`], and `rows` are some of its rows.
    pub async fn plan_deletion<'a>(
        &'a self,
        record: &'a TableRecord,
        rows: SelectedRows,
    ) -> Result<PlannedDeletion<'a>> {
        let order = record.settings.order.clone().unwrap_or_default();
        let day_column = record.settings.day_column.as_deref();
        let column_indices = record.columns.iter().positions(|column| column.has_remembered_range(&order, day_column));
        let files = self.load_files(record, &column_indices.collect_vec()).await?;
        let state = files.load_state().await?;
        // That refresh decides again which files are base files.
        if record.upgrade.has_outdated_index() && !record.is_created() || state.parts.iter().any(Part::is_outdated) {
            return Err(CatalogError::RefreshRequired(record.url.clone()));
        }
        let deletions = rows.divide_among_files(files.iterate_files(), &record.position_gaps)?;
        let sources = state.list_divided_sources(&deletions);
        // Format 2 recorded too little of its originals to read them.
        if sources.iter().any(|indexed| indexed.file.size == crate::upgrade::UNKNOWN_SIZE) {
            return Err(CatalogError::RefreshRequired(record.url.clone()));
        }
        Ok(PlannedDeletion {
            row_count: deletions.values().map(|deletion| deletion.row_count).sum(),
            sources,
            statistics: files.index_statistics(),
            files,
            state,
            order,
            deletions,
        })
    }
}

impl PlannedDeletion<'_> {
    /// Returns a table of the sources of the parts that lose only some rows, if there are any. The same rows must be
    /// selected from it, and passed to [`Self::add_source_rows`].
    pub async fn open_sources(&mut self) -> Result<Option<Arc<TableRecord>>> {
        if self.sources.is_empty() {
            return Ok(None);
        }
        let (catalog, bucket) = (self.files.catalog, &self.files.table.record.url.bucket);
        let described = TableState { base_files: self.sources.clone(), ..TableState::default() };
        let (objects, mut unreadable_keys) = (catalog.list_base_objects(bucket, &described).await?, Vec::new());
        for IndexedFile { file, .. } in &mut self.sources {
            match objects.get(&file.key) {
                Some(object) if object.etag == file.etag && object.storage_class != StorageClass::Archived => {
                    file.storage_class = object.storage_class;
                }
                _ => unreadable_keys.push(file.key.clone()),
            }
        }
        if !unreadable_keys.is_empty() {
            return Err(CatalogError::SourcesUnreadable(unreadable_keys));
        }
        let reads = self.sources.iter_mut().map(|source| async move {
            source.index = IndexSource::read_index(catalog.store.as_ref(), bucket, &source.file).await?;
            Result::<()>::Ok(())
        });
        let reads = futures::stream::iter(reads.collect_vec()).buffer_unordered(CONCURRENT_FOOTER_COUNT);
        reads.try_collect::<()>().await?;
        let record = self.files.build_record(self.sources.clone()).await?;
        let record = TableRecord { position_gaps: PositionGaps::default(), ..record };
        let statistics = catalog.load_files(&record, &self.files.column_indices).await?.index_statistics();
        self.statistics.append_files(statistics)?;
        Ok(Some(Arc::new(record)))
    }

    pub fn add_source_rows(&mut self, rows: SelectedRows) -> Result<()> {
        let sources = self.sources.iter().map(|indexed| &indexed.file);
        self.deletions.extend(rows.divide_among_files(sources, &PositionGaps::default())?);
        Ok(())
    }

    /// Stores what the table needs without the rows, and returns its record.
    pub async fn store_table(self) -> Result<Arc<TableRecord>> {
        let Self { files, mut state, order, deletions, statistics, .. } = self;
        state.delete_rows(&deletions, &statistics, &order)?;
        let scan_list = state.compute_scan_list();
        let remaining_files = scan_list.iter().map(|indexed| &indexed.file);
        if deletions.values().any(|deletion| deletion.bitmap.is_some()) {
            check_bitmap_size(remaining_files.clone().flat_map(|file| &file.deleted_rows).map(Bytes::len).sum())?;
        }
        let mut record = files.store_next_record(&state).await?;
        record.position_gaps = files.table.record.position_gaps.remove_files(files.iterate_files(), remaining_files);
        record.settings.has_deletions = true;
        Ok(Arc::new(record))
    }
}
