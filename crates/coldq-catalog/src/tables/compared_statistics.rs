//! Loads the statistics by which a refresh or a promotion tells whether two files may have the same rows.

use std::collections::HashMap;

use coldq_aws::{ObjectSummary, StorageClass};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use crate::tables::state::{FileStatistics, PendingDecisions, RefreshStatistics};
use crate::tables::table_builder::CONCURRENT_FOOTER_COUNT;
use crate::{
    Catalog, CatalogError, ColumnStatistics, Containers, DataFile, FileIndex, FileLayout, PartSelection, PinnedObject,
    Result, TableColumn, TableOrder, TableRecord, TableState, describe_row_groups, read_footer,
};

/// Returns one container. Its bounds are unknown if the file's types or directories do not fit `columns`.
fn describe_file(key: &str, index: &FileIndex, columns: &[TableColumn]) -> Result<Containers> {
    let layout = FileLayout::decode(&index.layout).ok();
    if let Some(row_groups) = layout.and_then(|layout| describe_row_groups(key, index, &layout, columns).ok()) {
        return Ok(row_groups.merge_all()?);
    }
    let columns = columns.iter().map(|column| ColumnStatistics::create_unknown(&column.data_type, 1)).collect();
    Ok(Containers { row_counts: vec![index.get_row_count()], columns })
}

impl Catalog {
    /// Reads the footers of `objects`, and describes those that are Parquet files with rows.
    pub(crate) async fn read_statistics(
        &self,
        bucket: &str,
        objects: Vec<&ObjectSummary>,
        columns: Vec<TableColumn>,
    ) -> Result<FileStatistics> {
        let read_object = async |object: &ObjectSummary| {
            let pinned = PinnedObject::new(bucket, object);
            match read_footer(pinned.create_reader(self.store.as_ref()), None).await {
                Ok((index, _)) if index.get_row_count() > 0 => {
                    Ok(Some((object.key.clone(), describe_file(&object.key, &index, &columns)?)))
                }
                Ok(_) | Err(CatalogError::CorruptFile { .. }) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let reads = futures::stream::iter(objects.into_iter().map(read_object).collect_vec());
        let files: Vec<_> = reads.buffer_unordered(CONCURRENT_FOOTER_COUNT).try_collect().await?;
        let (keys, mut containers): (Vec<_>, Vec<_>) = files.into_iter().flatten().unzip();
        containers.push(Containers::create_empty(columns.iter().map(|column| &column.data_type)));
        let (containers, indices) = (Containers::concatenate(&containers)?, keys.into_iter().zip(0..).collect());
        Ok(FileStatistics { columns, containers, indices, day_column: None })
    }

    /// Describes the scan list of `record` in the columns that have a remembered range.
    pub(super) async fn load_compared_ranges(
        &self,
        record: &TableRecord,
        order: &TableOrder,
        day_column: Option<&str>,
    ) -> Result<FileStatistics> {
        let indices =
            record.columns.iter().positions(|column| column.has_remembered_range(order, day_column)).collect_vec();
        Ok(self.load_files(record, &indices).await?.index_statistics())
    }

    /// Adds those of `missing_ranges`, the result of [`TableState::list_unknown_ranges`], whose files are all among `objects`.
    pub(super) async fn read_remembered_ranges(
        &self,
        bucket: &str,
        objects: &[ObjectSummary],
        state: &mut TableState,
        missing_ranges: Vec<(usize, TableColumn)>,
    ) -> Result<()> {
        if missing_ranges.is_empty() {
            return Ok(());
        }
        let readable_objects = objects.iter().filter(|object| object.storage_class != StorageClass::Archived);
        let objects: HashMap<_, _> = readable_objects.map(|object| ((&object.key, &object.etag), object)).collect();
        let mut readable_ranges = Vec::new();
        for (index, column) in missing_ranges {
            let files = state.remembered_files[index].files.iter();
            let files: Option<Vec<_>> = files.map(|file| objects.get(&(&file.key, &file.etag)).copied()).collect();
            readable_ranges.extend(files.map(|files| (index, column, files)));
        }
        let columns = readable_ranges.iter().map(|(_, column, _)| column).unique_by(|column| &column.name);
        let files = readable_ranges.iter().flat_map(|(.., files)| files).copied().unique_by(|object| &object.key);
        let (files, columns) = (files.collect_vec(), columns.cloned().collect_vec());
        let statistics = match self.read_statistics(bucket, files, columns).await {
            // A listing does not show the archive tiers of Intelligent-Tiering. An unknown range only overlaps more files.
            Err(CatalogError::Store(error)) if error.get_code() == "InvalidObjectState" => return Ok(()),
            statistics => statistics?,
        };
        for (index, column, files) in readable_ranges {
            let keys = files.iter().map(|object| object.key.as_str());
            let keys = keys.filter(|&key| statistics.indices.contains_key(key)).collect_vec();
            if !keys.is_empty() {
                let ranges = statistics.compute_column_ranges(keys.into_iter(), |other| other.name == column.name)?;
                state.remembered_files[index].ranges.extend(ranges);
            }
        }
        Ok(())
    }

    /// Loads what `decisions` needs. `record` has the scan list of `next`, and `order` is the table's.
    pub(super) async fn load_refresh_statistics(
        &self,
        decisions: &PendingDecisions<'_>,
        previous_record: Option<&TableRecord>,
        (record, next): (&TableRecord, &TableState),
        order: &TableOrder,
        day_column: Option<&str>,
    ) -> Result<RefreshStatistics> {
        let load_scan_list = async |record: Option<&TableRecord>| {
            let Some(record) = record else { return Ok(FileStatistics::default()) };
            self.load_compared_ranges(record, order, day_column).await
        };
        let columns =
            record.columns.iter().filter(|column| column.has_remembered_range(order, day_column)).cloned().collect();
        let (previous_scan_list, next_scan_list, ignored_files) = futures::try_join!(
            load_scan_list(previous_record.filter(|_| decisions.needs_previous_statistics())),
            load_scan_list(decisions.needs_next_statistics(next).then_some(record)),
            self.read_statistics(&record.url.bucket, decisions.list_ignored_objects(), columns)
        )?;
        Ok(RefreshStatistics { previous_scan_list, next_scan_list, ignored_files })
    }

    /// Fails if `selection`, which has the parts at `part_indices`, has a file that no refresh of `record` has seen.
    pub(super) async fn check_unseen_files(
        &self,
        record: &TableRecord,
        state: &TableState,
        selection: &PartSelection,
        part_indices: &[usize],
        objects: &HashMap<String, ObjectSummary>,
    ) -> Result<()> {
        // The URL of a table from `CREATE TABLE` has its written files.
        if state.is_created_table(record) {
            return Ok(());
        }
        let candidates = state.list_unseen_candidates(&record.url, selection, part_indices, objects);
        let readable_objects = candidates.iter().filter(|object| object.storage_class != StorageClass::Archived);
        let columns = state.columns.iter().filter(|column| selection.names_column(column)).cloned().collect();
        let statistics = self.read_statistics(&record.url.bucket, readable_objects.copied().collect(), columns).await?;
        state.check_unseen_files(selection, part_indices, &candidates, &statistics)
    }

    /// Fails if two sources of one of the parts at `part_indices` look like two deliveries of the same rows, unless
    /// `accepted_names` has one of them. `objects` is the listing of the URL of `record`, by key.
    pub(super) async fn check_deliveries(
        &self,
        record: &TableRecord,
        state: &TableState,
        part_indices: &[usize],
        objects: &HashMap<String, ObjectSummary>,
        accepted_names: &[String],
    ) -> Result<()> {
        let groups = state.group_similar_sources(&record.url, part_indices, accepted_names)?;
        let find_readable_object = |file: &&DataFile| {
            let object = objects.get(&file.key)?;
            (object.etag == file.etag && object.storage_class != StorageClass::Archived).then_some(object)
        };
        let objects = groups.iter().flat_map(|group| &group.files).filter_map(find_readable_object).collect();
        let day_column = record.settings.day_column.as_deref();
        let is_compared =
            |column: &&TableColumn| groups.iter().any(|group| column.has_compared_range(group.order, day_column));
        let columns = state.columns.iter().filter(is_compared).cloned().collect();
        state.check_deliveries(
            &groups,
            &self.read_statistics(&record.url.bucket, objects, columns).await?,
            &record.settings,
        )
    }
}
