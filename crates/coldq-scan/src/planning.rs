//! Finds the splits of a scan, reading only the manifest sections that survive pruning.
//!
//! A scan starts with one split for each manifest, which takes no request. The planner may restrict it by its joins, and
//! then replaces those splits by files or row groups.

use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Bytes;
use coldq_catalog::{
    ColumnStatistics, Containers, Granularity, ManifestContents, ManifestRecord, PositionGaps, TableColumn, TableRecord,
};
use coldq_functions::row_order::VirtualColumn;
use datafusion::common::runtime::SpawnedTask;
use datafusion::error::{DataFusionError, Result};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use tokio::sync::Semaphore;

use crate::definition::{ConjunctSet, ScanDefinition};
use crate::pruning::prune_by_later_conjuncts;
use crate::split::RowGroupLocation;
use crate::time_buckets::list_second_ranges;
use crate::virtual_columns::{describe_manifests, describe_virtual_column};
use crate::{ParquetTable, ScanFile, Split, convert_error};

/// Above this, splits are whole files and workers read footers. A row group costs about 100 bytes to download and 100
/// to upload in task parameters, so this many take 0.15 s on the client's link. A footer takes a worker 0.05 s.
const MAX_PLANNED_ROW_GROUP_COUNT: u64 = 40_000;
/// Up to this many, a table that is sorted by a key gets runs of row groups as its splits, at the cost of the download only.
/// The bounds of a whole file do not show which of its keys have most of its rows, so cells of 8 million rows were up to
/// 2.5 times as large as planned.
const MAX_MERGED_ROW_GROUP_COUNT: u64 = 100_000;
const ROW_GROUPS_PER_RUN: usize = 16;
const CONCURRENT_MANIFEST_COUNT: usize = 256;
/// More manifests are decoded on several threads. One takes up to 2 ms.
const MAX_SERIAL_MANIFEST_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 8;

/// Splits in dataset order. The split at index `i` is described by container `i`.
#[derive(Debug, Clone)]
pub(crate) struct SplitSet {
    pub splits: Vec<Split>,
    pub containers: Containers,
}

impl SplitSet {
    /// Drops the splits in which no row passes the filter of `definition` or precedes its limit, and the
    /// containers without a split.
    pub fn prune_splits(self, definition: &ScanDefinition) -> Result<Self> {
        self.prune_by_later_filters(definition, 0, 0)
    }

    /// Like [`Self::prune_splits`], for splits that the first `conjunct_count` conjuncts and `key_count` join keys have
    /// already pruned.
    pub fn prune_by_later_filters(
        self,
        definition: &ScanDefinition,
        conjunct_count: usize,
        key_count: usize,
    ) -> Result<Self> {
        let mut pruning_results = prune_by_later_conjuncts(&definition.conjuncts, conjunct_count, &self.containers);
        for keys in &definition.join_keys[key_count..] {
            keys.prune_containers(&self.containers, &mut pruning_results)?;
        }
        // Nearly all adjacent splits satisfy the same conjuncts.
        let mut needed_columns: Option<(ConjunctSet, Vec<&ColumnStatistics>)> = None;
        let mut missing_row_count = definition.limit.map_or(u64::MAX, |limit| limit as u64);
        let (mut splits, mut kept_indices) = (Vec::new(), Vec::new());
        for mut split in self.splits {
            let Some(satisfied) = pruning_results[split.bounds_index].filter(|_| missing_row_count > 0) else {
                continue;
            };
            let satisfied = satisfied.unite(split.satisfied);
            needed_columns.take_if(|(previous, _)| *previous != satisfied);
            let (_, columns) = needed_columns.get_or_insert_with(|| {
                let columns = self.containers.columns.iter().enumerate();
                let columns = columns.filter(|(index, _)| definition.is_column_needed(*index, satisfied));
                (satisfied, columns.map(|(_, column)| column).collect())
            });
            let container_bytes: u64 = columns.iter().map(|column| column.byte_counts.value(split.bounds_index)).sum();
            let fraction = split.row_count as f64 / self.containers.row_counts[split.bounds_index] as f64;
            split.byte_count = (container_bytes as f64 * fraction) as u64;
            if definition.list_open_conjuncts(satisfied).next().is_none() {
                if split.row_count > missing_row_count {
                    split = split.slice_rows(0..missing_row_count);
                }
                missing_row_count -= split.row_count;
            }
            kept_indices.push(split.bounds_index as u32);
            splits.push(Split { satisfied, bounds_index: splits.len(), ..split });
        }
        let is_unchanged = kept_indices.iter().copied().eq(0..self.containers.get_container_count() as u32);
        let containers = if is_unchanged { self.containers } else { self.containers.take_containers(&kept_indices)? };
        Ok(Self { splits, containers })
    }

    /// Copies the chunk locations and time ranges of `containers` into the splits that are row groups.
    pub fn attach_chunk_locations(&mut self) {
        let columns = &self.containers.columns;
        let is_attached =
            |split: &Split| split.row_group.as_ref().is_none_or(|group| group.chunks.len() == columns.len());
        if self.splits.iter().all(is_attached) {
            return;
        }
        let buffers = columns.iter().map(|column| Bytes::from(column.chunks.values().to_vec())).collect_vec();
        let second_ranges = list_second_ranges(&self.containers);
        for split in &mut self.splits {
            let Some(row_group) = &mut split.row_group else { continue };
            let cut_chunks = |(column, buffer): (&ColumnStatistics, &Bytes)| {
                let offsets = &column.chunks.value_offsets()[split.bounds_index..];
                buffer.slice(offsets[0] as usize..offsets[1] as usize)
            };
            let row_group = Arc::make_mut(row_group);
            row_group.chunks = columns.iter().zip(&buffers).map(cut_chunks).collect();
            row_group.seconds = second_ranges[split.bounds_index];
        }
    }

    /// Replaces the splits, which are row groups, by runs of adjacent ones. Workers find those in the footers.
    fn merge_row_groups(&self) -> Result<Self> {
        let are_adjacent = |left: &Split, right: &Split| {
            Arc::ptr_eq(&left.file, &right.file) && left.get_rows().end == right.first_row
        };
        let (mut splits, mut groups) = (Vec::new(), Vec::new());
        for run in self.splits.chunk_by(are_adjacent).flat_map(|splits| splits.chunks(ROW_GROUPS_PER_RUN)) {
            groups.push(run[0].bounds_index..run[0].bounds_index + run.len());
            splits.push(Split {
                row_count: run.iter().map(|split| split.row_count).sum(),
                byte_count: run.iter().map(|split| split.byte_count).sum(),
                satisfied: run.iter().map(|split| split.satisfied).fold(run[0].satisfied, ConjunctSet::intersect),
                bounds_index: splits.len(),
                row_group: None,
                ..run[0].clone()
            });
        }
        Ok(Self { splits, containers: self.containers.merge_groups(&groups)? })
    }

    fn concatenate(definition: &ScanDefinition, parts: Vec<Self>) -> Result<Self> {
        let mut splits = Vec::new();
        let mut containers = vec![Containers::create_empty(definition.columns.iter().map(|column| &column.data_type))];
        for part in parts {
            splits.extend(part.splits);
            containers.push(part.containers);
        }
        splits.iter_mut().enumerate().for_each(|(index, split)| split.bounds_index = index);
        Ok(Self { splits, containers: Containers::concatenate(&containers)? })
    }
}

#[derive(Clone)]
pub(crate) struct SplitPlanner {
    table: ParquetTable,
    definition: Arc<ScanDefinition>,
    /// The index in the table of each column of `definition`. The virtual columns follow them.
    column_indices: Vec<usize>,
}

/// A manifest's index in the table, and the index of its first row among all stored rows.
type ManifestReference = (usize, u64);

pub(crate) fn compute_first_positions(first_position: u64, row_counts: &[u64]) -> Vec<u64> {
    row_counts
        .iter()
        .scan(first_position, |position, count| Some(std::mem::replace(position, *position + count)))
        .collect()
}

impl SplitPlanner {
    pub fn new(table: &ParquetTable, definition: Arc<ScanDefinition>) -> Self {
        let find_column =
            |column: &TableColumn| table.record.columns.iter().position(|other| other.name == column.name);
        let column_indices = definition.columns.iter().map_while(find_column).collect();
        Self { table: table.clone(), definition, column_indices }
    }

    fn list_first_row_indices(&self) -> Vec<u64> {
        compute_first_positions(0, &self.table.record.manifests.iter().map(|manifest| manifest.row_count).collect_vec())
    }

    /// Returns the positions of the first and the last row of each manifest.
    fn list_manifest_positions(&self) -> (Vec<u64>, Vec<u64>) {
        let TableRecord { manifests, position_gaps, .. } = &*self.table.record;
        let compute_bounds = |(row_index, manifest): (u64, &ManifestRecord)| {
            let last_index = row_index + manifest.row_count.saturating_sub(1);
            (position_gaps.compute_position(row_index), position_gaps.compute_position(last_index))
        };
        std::iter::zip(self.list_first_row_indices(), manifests).map(compute_bounds).unzip()
    }

    /// Returns one split for each manifest that survives pruning. Its file has only a position and a row count.
    pub fn plan_manifest_splits(&self) -> Result<SplitSet> {
        let mut containers = self.table.record.describe_manifests(&self.column_indices).map_err(convert_error)?;
        let ((first_positions, last_positions), row_counts) = (self.list_manifest_positions(), &containers.row_counts);
        containers.columns.extend(
            self.list_virtual_columns().map(|column| describe_manifests(column, &first_positions, &last_positions)),
        );
        let create_split = |(index, &row_count): (usize, &u64)| Split {
            file: Arc::new(ScanFile { first_position: first_positions[index], row_count, ..ScanFile::default() }),
            first_row: 0,
            row_count,
            byte_count: 0,
            bounds_index: index,
            row_group: None,
            satisfied: ConjunctSet::default(),
            best_key: None,
        };
        let splits = row_counts.iter().enumerate().map(create_split).collect();
        SplitSet { splits, containers }.prune_splits(&self.definition)
    }

    /// Reads the manifests of `manifest_splits`, which are some of [`Self::plan_manifest_splits`].
    pub async fn plan_splits(&self, manifest_splits: &[Split]) -> Result<SplitSet> {
        let ((first_positions, _), row_indices) = (self.list_manifest_positions(), self.list_first_row_indices());
        // Of several manifests with one position, only the last has rows.
        let find_manifest = |position| {
            let index = first_positions.partition_point(|&other| other <= position) - 1;
            (index, row_indices[index])
        };
        let mut manifests = manifest_splits.iter().map(|split| find_manifest(split.file.first_position)).collect_vec();
        let max_count =
            if self.emits_sort_key_and_time() { MAX_MERGED_ROW_GROUP_COUNT } else { MAX_PLANNED_ROW_GROUP_COUNT };
        if !self.can_plan_row_groups(&manifests, max_count) {
            let parts = self.read_manifests(&manifests, Granularity::File).await?;
            manifests = keep_needed_manifests(manifests, &parts);
            if !self.can_plan_row_groups(&manifests, max_count) {
                return self.join_parts(parts);
            }
        }
        let parts = self.read_manifests(&manifests, Granularity::RowGroup).await?;
        if !self.can_plan_row_groups(&keep_needed_manifests(manifests, &parts), MAX_PLANNED_ROW_GROUP_COUNT) {
            return self.join_parts(parts.iter().map(SplitSet::merge_row_groups).try_collect()?);
        }
        self.join_parts(parts)
    }

    fn join_parts(&self, parts: Vec<SplitSet>) -> Result<SplitSet> {
        let mut splits = SplitSet::concatenate(&self.definition, parts)?;
        if self.definition.limit.is_some() {
            splits = splits.prune_splits(&self.definition)?;
        }
        splits.attach_chunk_locations();
        Ok(splits)
    }

    /// True if the planner may cut the scan into ranges of a key and a time.
    fn emits_sort_key_and_time(&self) -> bool {
        let ScanDefinition { columns, projection, sort_hint, .. } = &*self.definition;
        let is_time = |column: &TableColumn| matches!(column.data_type, DataType::Timestamp(..));
        let mut columns = projection.iter().map(|&index| &columns[index]);
        columns.clone().any(is_time)
            && columns.any(|column| sort_hint.first() == Some(&column.name) && !is_time(column))
    }

    fn can_plan_row_groups(&self, manifests: &[ManifestReference], max_count: u64) -> bool {
        let row_group_count: u64 =
            manifests.iter().map(|(index, _)| self.table.record.manifests[*index].row_group_count).sum();
        row_group_count <= max_count
    }

    fn list_virtual_columns(&self) -> impl Iterator<Item = VirtualColumn> {
        let columns = &self.definition.columns[self.column_indices.len()..];
        columns.iter().filter_map(|column| VirtualColumn::from_field_name(&column.name))
    }

    async fn read_manifests(&self, manifests: &[ManifestReference], granularity: Granularity) -> Result<Vec<SplitSet>> {
        let thread_permits =
            &Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT));
        let read_manifest = |manifest: ManifestReference| async move {
            let (record, store) = (&self.table.record.manifests[manifest.0], self.table.store.as_ref());
            let sections =
                record.fetch_contents(store, granularity, &self.column_indices).await.map_err(convert_error)?;
            if manifests.len() <= MAX_SERIAL_MANIFEST_COUNT {
                return self.decode_manifest(manifest, granularity, &sections);
            }
            let (planner, _permit) = (self.clone(), thread_permits.acquire().await);
            let task = SpawnedTask::spawn_blocking(move || planner.decode_manifest(manifest, granularity, &sections));
            task.join_unwind().await.map_err(|error| DataFusionError::ExecutionJoin(Box::new(error)))?
        };
        let reads = manifests
            .iter()
            .enumerate()
            .map(|(index, &manifest)| read_manifest(manifest).map_ok(move |part| (index, part)));
        // One slow response must not delay the requests that follow it.
        let reads = futures::stream::iter(reads.collect_vec()).buffer_unordered(CONCURRENT_MANIFEST_COUNT);
        let parts: Vec<_> = reads.try_collect().await?;
        Ok(parts.into_iter().sorted_by_key(|(index, _)| *index).map(|(_, part)| part).collect())
    }

    fn decode_manifest(
        &self,
        (index, row_index): ManifestReference,
        granularity: Granularity,
        sections: &[Bytes],
    ) -> Result<SplitSet> {
        let contents = self.table.record.manifests[index].decode_contents(sections, granularity, &self.column_indices);
        let gaps = &self.table.record.position_gaps;
        let mut set = create_splits(contents.map_err(convert_error)?, granularity, row_index, gaps);
        for column in self.list_virtual_columns() {
            let containers = set.splits.iter().map(|split| (&*split.file, split.get_rows())).collect_vec();
            set.containers.columns.push(describe_virtual_column(column, &self.definition.bucket, &containers));
        }
        set.prune_splits(&self.definition)
    }
}

fn keep_needed_manifests(manifests: Vec<ManifestReference>, parts: &[SplitSet]) -> Vec<ManifestReference> {
    manifests.into_iter().zip(parts).filter(|(_, part)| !part.splits.is_empty()).map(|(manifest, _)| manifest).collect()
}

fn create_splits(
    contents: ManifestContents,
    granularity: Granularity,
    mut row_index: u64,
    gaps: &PositionGaps,
) -> SplitSet {
    let ManifestContents { files, containers } = contents;
    let mut splits: Vec<Split> = Vec::with_capacity(containers.get_container_count());
    for file in files {
        let split_count = if granularity == Granularity::File { 1 } else { file.row_group_count as usize };
        let coldq_catalog::DataFile {
            key,
            etag,
            size,
            footer_length,
            layout_index,
            row_count,
            row_group_count,
            storage_class,
            partition_path,
            deleted_rows,
            ..
        } = file;
        let file = Arc::new(ScanFile {
            key,
            etag,
            size,
            footer_length,
            row_count,
            row_group_count,
            layout_index,
            storage_class,
            first_position: gaps.compute_position(row_index),
            partition_path,
            deleted_rows,
        });
        let mut first_row = 0;
        for &row_count in &containers.row_counts[splits.len()..splits.len() + split_count] {
            let locate_row_group = || {
                Arc::new(RowGroupLocation { rows: first_row..first_row + row_count, chunks: Vec::new(), seconds: None })
            };
            splits.push(Split {
                file: Arc::clone(&file),
                first_row,
                row_count,
                byte_count: 0,
                bounds_index: splits.len(),
                row_group: (granularity == Granularity::RowGroup).then(locate_row_group),
                satisfied: ConjunctSet::default(),
                best_key: None,
            });
            first_row += row_count;
        }
        row_index += row_count;
    }
    SplitSet { splits, containers }
}
