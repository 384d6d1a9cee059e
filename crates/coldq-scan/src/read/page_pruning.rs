//! Narrows the selection of row groups with their page indexes.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BinaryArray, UInt32Array, UInt64Array};
use arrow::compute::take;
use coldq_catalog::{
    ColumnStatistics, Containers, FetchedRanges, FileColumn, RangePolicy, RawBounds, TableColumn, decode_bounds,
    merge_ranges,
};
use datafusion::error::Result;
use itertools::Itertools;
use parquet::data_type::AsBytes;
use parquet::errors::ParquetError;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::PageLocation;

use super::file_plan::{ChunkPlan, RowGroupPlan, SelectedRows, list_page_rows};
use super::oversized::MAX_PART_BYTES;
use super::{OpenFile, ReadContext};
use crate::convert_error;
use crate::pruning::prune_containers;

/// Fetching less than this takes no longer than the extra round trip for the page index.
const MIN_PRUNABLE_BYTES: u64 = 64 << 10;
/// The Parquet crate's reader decodes through unselected runs whose mean length is under 32, so it needs their pages.
const MIN_SKIPPED_RUN_LENGTH: usize = 64;
/// A file's page bounds and page locations are two adjacent blocks. One request for both has a shorter tail than two.
const PAGE_INDEX_POLICY: RangePolicy = RangePolicy { max_gap_bytes: 128 << 10, ..RangePolicy::METADATA };

fn convert_to_range((offset, length): (u64, u32)) -> Range<u64> {
    offset..offset + u64::from(length)
}

/// Returns the columns whose page bounds may decide a conjunct.
fn list_prunable_columns(context: &ReadContext, plan: &RowGroupPlan) -> Vec<usize> {
    let conjuncts = context.definition.list_open_conjuncts(plan.get_satisfied_conjuncts());
    let has_page_index =
        |chunk: &ChunkPlan| chunk.location.column_index.is_some() && chunk.location.offset_index.is_some();
    let conjuncts = conjuncts.filter(|(_, conjunct)| !conjunct.expression.is::<crate::RuntimeFilter>());
    let columns = conjuncts.flat_map(|(_, conjunct)| conjunct.column_indices.iter().copied()).unique();
    // Each page of an unsorted string column spans nearly all its values, so its page index only costs a round trip.
    let is_unsorted_string = |column: &TableColumn| {
        let sort_hint = &context.definition.sort_hint;
        column.data_type.is_string() && !sort_hint.is_empty() && !sort_hint.contains(&column.name)
    };
    let is_flat = |index: usize| {
        plan.file.stored_columns[index].is_some_and(|stored| plan.file.layout.columns[stored].flat_leaf.is_some())
    };
    columns
        .filter(|&index| is_flat(index) && has_page_index(&plan.chunks[index][0]))
        .filter(|&index| !is_unsorted_string(&context.definition.columns[index]))
        .collect()
}

/// Returns the byte ranges of the page indexes that are worth reading for `plan`.
fn list_index_ranges(context: &ReadContext, plan: &RowGroupPlan) -> Vec<Range<u64>> {
    let prunable_columns = list_prunable_columns(context, plan);
    let byte_count: u64 = plan.list_needed_chunks(context).map(|chunk| chunk.location.length).sum();
    let is_cut = plan.selection[0].rows.len() < plan.row_count || byte_count > MAX_PART_BYTES;
    if byte_count < MIN_PRUNABLE_BYTES || (prunable_columns.is_empty() && !is_cut) {
        return Vec::new();
    }
    let offset_indexes = plan.list_needed_chunks(context).filter_map(|chunk| chunk.location.offset_index);
    let column_indexes = prunable_columns.iter().filter_map(|&index| plan.chunks[index][0].location.column_index);
    offset_indexes.chain(column_indexes).map(convert_to_range).collect()
}

fn is_index_worthwhile<'a>(
    context: &ReadContext,
    file: &OpenFile,
    plans: impl Iterator<Item = &'a RowGroupPlan>,
) -> bool {
    let (mut chunk_count, mut byte_count) = (0, 0);
    for plan in plans {
        let plan_bytes: u64 = plan.list_needed_chunks(context).map(|chunk| chunk.location.length).sum();
        // Dividing the row group bounds the memory.
        if plan_bytes > MAX_PART_BYTES {
            return true;
        }
        chunk_count += plan.list_needed_chunks(context).count();
        byte_count += plan_bytes;
    }
    // The index takes one request, and the pages of each chunk another.
    file.rate_share.count_available_requests() > chunk_count as f64 || byte_count > file.compute_request_worth() / 4
}

/// Reads the page indexes of all `plans`, which have one range of selected rows each, in one round trip.
pub(super) async fn prune_pages(context: &ReadContext, file: &OpenFile, plans: &mut [RowGroupPlan]) -> Result<()> {
    let ranges = plans.iter().map(|plan| list_index_ranges(context, plan)).collect_vec();
    let indexed_plans = plans.iter().zip(&ranges).filter(|(_, ranges)| !ranges.is_empty()).map(|(plan, _)| plan);
    if !is_index_worthwhile(context, file, indexed_plans) {
        return Ok(());
    }
    let requests = merge_ranges(ranges.concat(), PAGE_INDEX_POLICY);
    let fetched = context.fetch_ranges(file, requests).await?;
    for (plan, _) in plans.iter_mut().zip(ranges).filter(|(_, ranges)| !ranges.is_empty()) {
        attach_page_locations(plan, &fetched).map_err(|error| file.report_corruption(error))?;
        select_pages(context, plan, &fetched)?;
        if plan.selection.last().is_some_and(|last| last.rows.end < 2 * plan.selection.len() * MIN_SKIPPED_RUN_LENGTH)
            && plan.selection.len() > 1
        {
            plan.chunks.iter_mut().flatten().for_each(|chunk| chunk.pages = None);
        }
    }
    Ok(())
}

fn attach_page_locations(plan: &mut RowGroupPlan, fetched: &FetchedRanges) -> Result<(), ParquetError> {
    for chunk in plan.chunks.iter_mut().flatten() {
        let Some(bytes) = chunk.location.offset_index.and_then(|index| fetched.get_bytes(convert_to_range(index)))
        else {
            continue;
        };
        let pages = decode_offset_index(&bytes)?.page_locations().clone();
        let chunk_range = chunk.location.get_byte_range();
        let is_inside_chunk = |page: &PageLocation| {
            page.compressed_page_size > 0
                && chunk_range.contains(&(page.offset as u64))
                && page.offset as u64 + page.compressed_page_size as u64 <= chunk_range.end
        };
        let is_valid = pages.first().is_some_and(|page| page.first_row_index == 0)
            && pages.iter().all(is_inside_chunk)
            && list_page_rows(&pages, plan.row_count).all(|rows| rows.start <= rows.end);
        if !is_valid {
            return Err(ParquetError::General(format!("the page index of the chunk at {chunk_range:?} is invalid")));
        }
        chunk.pages = Some(pages.into());
    }
    Ok(())
}

/// Divides the selected rows at every page boundary of the filter's columns, and prunes those intervals.
fn select_pages(context: &ReadContext, plan: &mut RowGroupPlan, fetched: &FetchedRanges) -> Result<()> {
    let prunable_columns = list_prunable_columns(context, plan);
    if prunable_columns.is_empty() {
        return Ok(());
    }
    let SelectedRows { rows, satisfied } = plan.selection[0].clone();
    let get_pages = |index: usize| plan.chunks[index][0].pages.as_deref().expect("the page index was fetched");
    let page_starts =
        prunable_columns.iter().flat_map(|&index| get_pages(index)).map(|page| page.first_row_index as usize);
    let boundaries = page_starts.filter(|row| rows.contains(row)).chain([rows.start, rows.end]).sorted().dedup();
    let intervals = boundaries.tuple_windows().map(|(start, end)| start..end).collect_vec();

    let describe_column = |(index, column): (usize, &TableColumn)| match plan.file.stored_columns[index] {
        Some(stored_index) if prunable_columns.contains(&index) => {
            let range = plan.chunks[index][0].location.column_index.map(convert_to_range);
            let bytes = range.and_then(|range| fetched.get_bytes(range)).expect("the page index was fetched");
            let page_rows = list_page_rows(get_pages(index), plan.row_count).collect_vec();
            describe_pages(&bytes, &plan.file.layout.columns[stored_index], column, &page_rows, &intervals)
                .map_err(|error| plan.file.report_corruption(error))
        }
        _ => describe_unindexed_column(&plan.file, column, intervals.len()),
    };
    let containers = Containers {
        row_counts: intervals.iter().map(|rows| rows.len() as u64).collect(),
        columns: context.definition.columns.iter().enumerate().map(describe_column).try_collect()?,
    };
    let pruning_results = prune_containers(&context.definition.conjuncts, &containers);
    plan.selection = (intervals.into_iter().zip(pruning_results))
        .filter_map(|(rows, pruning_result)| Some(SelectedRows { rows, satisfied: pruning_result?.unite(satisfied) }))
        .coalesce(|previous, next| {
            if previous.rows.end == next.rows.start && previous.satisfied == next.satisfied {
                Ok(SelectedRows { rows: previous.rows.start..next.rows.end, ..next })
            } else {
                Err((previous, next))
            }
        })
        .collect();
    Ok(())
}

fn describe_unindexed_column(file: &OpenFile, column: &TableColumn, interval_count: usize) -> Result<ColumnStatistics> {
    let value = column.parse_constant(file.file.get_partition_path()).map_err(convert_error)?;
    let bounds = take(&value, &UInt32Array::from_value(0, interval_count), None)?;
    Ok(ColumnStatistics {
        minimums: Arc::clone(&bounds),
        maximums: bounds,
        null_counts: std::iter::repeat_n((value.logical_null_count() == 0).then_some(0), interval_count).collect(),
        byte_counts: UInt64Array::from_value(0, interval_count),
        chunks: BinaryArray::new_null(interval_count),
    })
}

fn get_page_bounds(index: &ColumnIndexMetaData, page_index: usize) -> RawBounds<'_> {
    macro_rules! get_bytes {
        ($index:expr) => {
            ($index.min_value(page_index).map(AsBytes::as_bytes), $index.max_value(page_index).map(AsBytes::as_bytes))
        };
    }
    let (minimum, maximum) = match index {
        ColumnIndexMetaData::BOOLEAN(index) => get_bytes!(index),
        ColumnIndexMetaData::INT32(index) => get_bytes!(index),
        ColumnIndexMetaData::INT64(index) => get_bytes!(index),
        ColumnIndexMetaData::FLOAT(index) => get_bytes!(index),
        ColumnIndexMetaData::DOUBLE(index) => get_bytes!(index),
        ColumnIndexMetaData::BYTE_ARRAY(index) | ColumnIndexMetaData::FIXED_LEN_BYTE_ARRAY(index) => {
            (index.min_value(page_index), index.max_value(page_index))
        }
        ColumnIndexMetaData::INT96(_) => (None, None),
    };
    RawBounds { minimum, maximum, nan_count: index.nan_count(page_index).map(|count| count as u64) }
}

/// Returns statistics for `intervals`, each of which lies within one page.
fn describe_pages(
    bytes: &[u8],
    file_column: &FileColumn,
    column: &TableColumn,
    page_rows: &[Range<usize>],
    intervals: &[Range<usize>],
) -> Result<ColumnStatistics, ParquetError> {
    let leaf = file_column.flat_leaf.as_ref().expect("only flat columns have page bounds");
    let index = decode_column_index(bytes, leaf.physical_type())?;
    if index.num_pages() != page_rows.len() as u64 {
        let message =
            format!("column `{}` has bounds for {} of {} pages", column.name, index.num_pages(), page_rows.len());
        return Err(ParquetError::General(message));
    }
    let page_indices =
        intervals.iter().map(|rows| page_rows.partition_point(|page| page.end <= rows.start)).collect_vec();
    let bounds = page_indices.iter().map(|&page_index| get_page_bounds(&index, page_index)).collect_vec();
    let (minimums, maximums) = decode_bounds(file_column, &bounds, &column.data_type)?;
    // Some writers mark a page without bounds as a null page, so only the count is trusted.
    let count_nulls = |(&page_index, rows): (&usize, &Range<usize>)| match index.null_count(page_index) {
        _ if leaf.max_def_level() == 0 => Some(0),
        Some(0) if !index.is_null_page(page_index) => Some(0),
        Some(count) if count as usize == page_rows[page_index].len() => Some(rows.len() as u64),
        _ => None,
    };
    Ok(ColumnStatistics {
        minimums,
        maximums,
        null_counts: page_indices.iter().zip(intervals).map(count_nulls).collect(),
        byte_counts: UInt64Array::from_value(0, intervals.len()),
        chunks: BinaryArray::new_null(intervals.len()),
    })
}
