//! Estimates the decoded bytes of a row from page headers, so that a batch of long values can have fewer rows.

use std::ops::Range;

use bytes::{Buf, Bytes};
use coldq_catalog::FetchedRanges;
use parquet::basic::Type as PhysicalType;
use parquet::schema::types::ColumnDescPtr;

use super::file_plan::{ChunkPlan, RowGroupPlan, list_page_rows};
use super::oversized::{MAX_HEADER_BYTES, find_page_end};

/// The mean size of a row is taken over runs of pages of this size, so that a single long value does not decide it.
const MIN_RUN_BYTES: u64 = 4 << 20;
/// What an element of a list takes once it is decoded, however well it is encoded.
const MIN_VALUE_BYTES: u64 = 8;
const DICTIONARY_PAGE_TYPE: u64 = 2;

struct PageSize {
    is_dictionary: bool,
    uncompressed_bytes: u64,
    value_count: u64,
}

/// The Parquet crate does not expose these fields. In Thrift's compact protocol, a page header starts with its type,
/// its two sizes and an optional CRC. A struct follows, whose first field is the value count for every type of page.
fn parse_page_size(mut header: Bytes) -> Option<PageSize> {
    const NEXT_I32_FIELD: u8 = 0x15;
    const STRUCT_TYPE: u8 = 0x0C;
    let read_integer = |header: &mut Bytes| {
        (header.try_get_u8().ok()? == NEXT_I32_FIELD).then_some(())?;
        let length = header.iter().take(5).position(|byte| byte & 0x80 == 0)? + 1;
        Some(header.split_to(length).iter().rfold(0, |zigzag, byte| zigzag << 7 | u64::from(byte & 0x7F)) >> 1)
    };
    let (page_type, uncompressed_bytes) = (read_integer(&mut header)?, read_integer(&mut header)?);
    while header.first() == Some(&NEXT_I32_FIELD) {
        read_integer(&mut header)?;
    }
    (header.try_get_u8().ok()? & 0x0F == STRUCT_TYPE).then_some(())?;
    let value_count = read_integer(&mut header)?;
    Some(PageSize { is_dictionary: page_type == DICTIONARY_PAGE_TYPE, uncompressed_bytes, value_count })
}

/// Returns each fetched page with its row count, if the page index has that. The decoder reports a damaged header.
fn list_page_sizes(
    chunk: &ChunkPlan,
    leaf: &ColumnDescPtr,
    row_count: usize,
    bytes: &FetchedRanges,
) -> Vec<(PageSize, Option<u64>)> {
    /// Covers the fields that `parse_page_size` reads.
    const HEADER_PREFIX_BYTES: u64 = 32;
    let fetch_prefix = |page: Range<u64>, length: u64| bytes.get_bytes(page.start..page.end.min(page.start + length));
    let read_size = |page: Range<u64>| parse_page_size(fetch_prefix(page, HEADER_PREFIX_BYTES)?);
    let Range { start, end } = chunk.location.get_byte_range();
    let Some(pages) = &chunk.pages else {
        let find_next_offset = |&offset: &u64| {
            let next_offset = find_page_end(fetch_prefix(offset..end, MAX_HEADER_BYTES)?, leaf, offset..end).ok()?;
            (offset < next_offset && next_offset < end).then_some(next_offset)
        };
        let offsets = std::iter::successors(Some(start), find_next_offset);
        return offsets.filter_map(|offset| Some((read_size(offset..end)?, None))).collect();
    };
    let data_pages = pages.iter().zip(list_page_rows(pages, row_count)).filter_map(|(page, rows)| {
        let offset = page.offset as u64;
        Some((read_size(offset..offset + page.compressed_page_size as u64)?, Some(rows.len() as u64)))
    });
    read_size(start..pages[0].offset as u64).map(|size| (size, None)).into_iter().chain(data_pages).collect()
}

/// Returns the mean bytes of a row in the run of `pages` that has the longest rows.
fn compute_peak_row_bytes(pages: &[(PageSize, Option<u64>)], row_count: usize) -> u64 {
    let dictionary = pages.first().map(|(page, _)| page).filter(|page| page.is_dictionary);
    let entry_bytes = dictionary.map_or(0, |page| page.uncompressed_bytes / page.value_count.max(1));
    let data_pages = &pages[usize::from(dictionary.is_some())..];
    let value_count: u64 = data_pages.iter().map(|(page, _)| page.value_count).sum();
    let rows_per_value = row_count as f64 / value_count.max(1) as f64;
    let (mut peak_row_bytes, mut run_bytes, mut run_row_count) = (None, 0, 0.0);
    let compute_row_bytes = |byte_count: u64, row_count: f64| (byte_count as f64 / row_count.max(1.0)) as u64;
    for (page, page_row_count) in data_pages {
        run_bytes += page.uncompressed_bytes.max(page.value_count * entry_bytes.max(MIN_VALUE_BYTES));
        run_row_count += page_row_count.map_or(page.value_count as f64 * rows_per_value, |count| count as f64);
        if run_bytes >= MIN_RUN_BYTES {
            peak_row_bytes = peak_row_bytes.max(Some(compute_row_bytes(run_bytes, run_row_count)));
            (run_bytes, run_row_count) = (0, 0.0);
        }
    }
    peak_row_bytes.unwrap_or_else(|| compute_row_bytes(run_bytes, run_row_count))
}

/// Counts only the leaves of the columns at `column_indices` that are byte arrays or in lists.
pub(super) fn estimate_row_bytes(
    plan: &RowGroupPlan,
    column_indices: impl Iterator<Item = usize>,
    bytes: &FetchedRanges,
) -> usize {
    let layout = &plan.file.layout;
    let list_leaves = |index: usize| {
        let leaf_indices = layout.columns[plan.file.stored_columns[index]?].leaf_indices.clone();
        Some(std::iter::zip(&plan.chunks[index], &layout.schema.columns()[leaf_indices]))
    };
    let may_be_long = |leaf: &ColumnDescPtr| {
        leaf.max_rep_level() > 0
            || leaf.physical_type() == PhysicalType::BYTE_ARRAY
            || leaf.type_length() > size_of::<i128>() as i32
    };
    let leaves = column_indices.filter_map(list_leaves).flatten().filter(|(_, leaf)| may_be_long(leaf));
    leaves
        .map(|(chunk, leaf)| {
            compute_peak_row_bytes(&list_page_sizes(chunk, leaf, plan.row_count, bytes), plan.row_count)
        })
        .fold(0, u64::saturating_add) as usize
}
