//! Turns the splits of one file into the rows and byte ranges to read.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use coldq_catalog::{ChunkLocation, describe_row_groups};
use coldq_fragment::decode_record;
use coldq_functions::row_order::VirtualColumn;
use datafusion::error::Result;
use itertools::izip;
use parquet::file::page_index::offset_index::PageLocation;

use super::oversized::divide_row_group;
use super::page_pruning::prune_pages;
use super::{OpenFile, ReadContext};
use crate::definition::{ConjunctSet, ScanDefinition};
use crate::pruning::prune_containers;
use crate::time_buckets::{SecondRange, list_second_ranges};
use crate::top_rows::EncodedKey;
use crate::virtual_columns::describe_virtual_column;
use crate::{Split, convert_error};

#[derive(Debug, Clone)]
pub(super) struct SelectedRows {
    /// Row numbers in the row group.
    pub rows: Range<usize>,
    pub satisfied: ConjunctSet,
}

#[derive(Debug, Clone)]
pub(super) struct ChunkPlan {
    pub location: ChunkLocation,
    /// Set if the page index was read. Then only the pages with selected rows are fetched.
    pub pages: Option<Arc<[PageLocation]>>,
}

#[derive(Clone)]
pub(super) struct RowGroupPlan {
    pub file: Arc<OpenFile>,
    /// The number in the file of the row group's first row.
    pub first_row: u64,
    pub row_count: usize,
    /// For each column of the scan, one chunk for each leaf. Empty unless the column is read from the file.
    pub chunks: Vec<Vec<ChunkPlan>>,
    /// Ascending and disjoint.
    pub selection: Vec<SelectedRows>,
    pub best_key: EncodedKey,
    pub seconds: Option<SecondRange>,
    /// A column that is not fetched, and the one value that stands for all its rows.
    pub constant_time: Option<(usize, ArrayRef)>,
}

/// Returns the rows of each page.
pub(super) fn list_page_rows(pages: &[PageLocation], row_count: usize) -> impl Iterator<Item = Range<usize>> {
    let ends = pages.iter().skip(1).map(|page| page.first_row_index as usize).chain([row_count]);
    pages.iter().zip(ends).map(|(page, end)| page.first_row_index as usize..end)
}

impl RowGroupPlan {
    pub fn get_satisfied_conjuncts(&self) -> ConjunctSet {
        self.selection.iter().map(|selected| selected.satisfied).reduce(ConjunctSet::intersect).unwrap_or_default()
    }

    /// Returns the chunks of the columns that the output or an unproven conjunct uses.
    pub fn list_needed_chunks(&self, context: &ReadContext) -> impl Iterator<Item = &ChunkPlan> {
        let satisfied = self.get_satisfied_conjuncts();
        let columns = self.chunks.iter().enumerate();
        columns
            .filter(move |(index, _)| context.definition.is_column_needed(*index, satisfied))
            .flat_map(|(_, chunks)| chunks)
    }

    fn has_selected_row(&self, rows: &Range<usize>) -> bool {
        let next = self.selection.partition_point(|selected| selected.rows.end <= rows.start);
        self.selection.get(next).is_some_and(|selected| selected.rows.start < rows.end)
    }

    pub fn list_byte_ranges(&self, context: &ReadContext) -> Vec<Range<u64>> {
        self.list_chunk_ranges(self.list_needed_chunks(context))
    }

    /// Returns the ranges that decide which rows are emitted.
    pub fn list_filter_ranges(&self, context: &ReadContext) -> Vec<Range<u64>> {
        let mut indices =
            Vec::from_iter(context.top_rows.iter().flat_map(|top_rows| top_rows.lock().column_indices.clone()));
        let conjuncts = context.definition.list_open_conjuncts(self.get_satisfied_conjuncts());
        indices.extend(conjuncts.flat_map(|(_, conjunct)| &conjunct.column_indices));
        self.list_chunk_ranges(indices.into_iter().flat_map(|index| &self.chunks[index]))
    }

    fn list_chunk_ranges<'a>(&self, chunks: impl Iterator<Item = &'a ChunkPlan>) -> Vec<Range<u64>> {
        let mut ranges = Vec::new();
        for chunk in chunks {
            let Some(pages) = &chunk.pages else {
                ranges.push(chunk.location.get_byte_range());
                continue;
            };
            let dictionary_range = chunk.location.offset..pages[0].offset as u64;
            ranges.push(dictionary_range);
            for (page, rows) in pages.iter().zip(list_page_rows(pages, self.row_count)) {
                if rows.is_empty() || self.has_selected_row(&rows) {
                    ranges.push(page.offset as u64..page.offset as u64 + page.compressed_page_size as u64);
                }
            }
        }
        ranges
    }
}

fn create_plan(
    file: &Arc<OpenFile>,
    row_group_rows: &Range<u64>,
    chunks: Vec<Vec<ChunkLocation>>,
    seconds: Option<SecondRange>,
    split: &Split,
) -> Option<RowGroupPlan> {
    let first_row = row_group_rows.start;
    let get_offset = |row: u64| (row.clamp(first_row, row_group_rows.end) - first_row) as usize;
    let rows = get_offset(split.first_row)..get_offset(split.get_rows().end);
    let plan_chunk = |location| ChunkPlan { location, pages: None };
    (!rows.is_empty()).then(|| RowGroupPlan {
        file: Arc::clone(file),
        first_row,
        row_count: (row_group_rows.end - first_row) as usize,
        chunks: chunks.into_iter().map(|locations| locations.into_iter().map(plan_chunk).collect()).collect(),
        selection: vec![SelectedRows { rows, satisfied: split.satisfied }],
        best_key: split.best_key.clone(),
        seconds,
        constant_time: None,
    })
}

/// Plans a split whose row groups the client did not look at.
async fn plan_from_footer(context: &ReadContext, file: &Arc<OpenFile>, split: &Split) -> Result<Vec<RowGroupPlan>> {
    let definition = &context.definition;
    let is_read = |(index, stored): (usize, &Option<usize>)| {
        stored.is_some() && definition.is_column_needed(index, split.satisfied)
    };
    if !file.stored_columns.iter().enumerate().any(is_read) {
        let chunks = vec![Vec::new(); definition.columns.len()];
        return Ok(Vec::from_iter(create_plan(file, &split.get_rows(), chunks, None, split)));
    }
    let scan_file = &file.file;
    let (index, _) = context.read_footer(file).await?;
    let mut containers = describe_row_groups(scan_file.get_partition_path(), &index, &file.layout, &definition.columns)
        .map_err(convert_error)?;
    let first_rows = crate::planning::compute_first_positions(0, &containers.row_counts);
    let row_groups = std::iter::zip(&first_rows, &containers.row_counts)
        .map(|(&first, count)| (&**scan_file, first..first + count))
        .collect::<Vec<_>>();
    for (column, statistics) in std::iter::zip(&definition.columns, &mut containers.columns) {
        if let Some(column) = VirtualColumn::from_field_name(&column.name) {
            *statistics = describe_virtual_column(column, &definition.bucket, &row_groups);
        }
    }
    let mut best_keys =
        definition.top_rows.iter().flat_map(|top_rows| top_rows.encode_best_keys(&containers)).flatten();
    let (mut plans, pruning_results) = (Vec::new(), prune_containers(&definition.conjuncts, &containers));
    for (row_group, first_row, pruning_result, seconds) in
        izip!(&index.row_groups, first_rows, pruning_results, list_second_ranges(&containers))
    {
        let best_key = best_keys.next().flatten();
        let Some(satisfied) = pruning_result else { continue };
        let get_chunks =
            |stored: &Option<usize>| stored.map_or_else(Vec::new, |index| row_group.columns[index].chunks.clone());
        let chunks = file.stored_columns.iter().map(get_chunks).collect();
        let split = Split { satisfied: satisfied.unite(split.satisfied), best_key, ..split.clone() };
        plans.extend(create_plan(file, &(first_row..first_row + row_group.row_count), chunks, seconds, &split));
    }
    Ok(plans)
}

fn replace_constant_times(definition: &ScanDefinition, plans: &mut [RowGroupPlan]) -> Result<()> {
    let Some(column_index) = definition.find_time_column() else { return Ok(()) };
    let times = definition.choose_constant_times(&Vec::from_iter(plans.iter().map(|plan| plan.seconds)))?;
    for (plan, time) in plans.iter_mut().zip(times) {
        let mut conjuncts = definition.list_open_conjuncts(plan.get_satisfied_conjuncts());
        if let Some(time) = time.filter(|_| !conjuncts.any(|(_, open)| open.column_indices.contains(&column_index))) {
            plan.chunks[column_index].clear();
            plan.constant_time = Some((column_index, time));
        }
    }
    Ok(())
}

/// Takes no round trip if the client located the row groups and every row is selected. The footer and the page
/// indexes take one each.
pub(super) async fn plan_file(
    context: Arc<ReadContext>,
    file: Arc<OpenFile>,
    splits: Vec<Split>,
) -> Result<Vec<RowGroupPlan>> {
    let mut plans = Vec::new();
    for split in splits.iter().filter(|split| !context.is_outranked(&split.best_key)) {
        let Some(row_group) = &split.row_group else {
            plans.extend(plan_from_footer(&context, &file, split).await?);
            continue;
        };
        let decode_chunks =
            |(bytes, stored): (&bytes::Bytes, &Option<usize>)| stored.map_or(Ok(Vec::new()), |_| decode_record(bytes));
        let chunks = row_group.chunks.iter().zip(&file.stored_columns).map(decode_chunks).collect::<Result<_>>()?;
        plans.extend(create_plan(&file, &row_group.rows, chunks, row_group.seconds, split));
    }
    replace_constant_times(&context.definition, &mut plans)?;
    prune_pages(&context, &file, &mut plans).await?;
    let mut parts = Vec::new();
    for plan in plans.into_iter().filter(|plan| !plan.selection.is_empty()) {
        parts.extend(divide_row_group(&context, plan).await?);
    }
    // Only neighbors can share a request, so a file is read forward or backward.
    if parts.last().map(|plan| &plan.best_key) < parts.first().map(|plan| &plan.best_key) {
        parts.reverse();
    }
    Ok(parts)
}
