//! Divides a row group that is too large to hold in memory into parts that are fetched one after another.

use std::io::Cursor;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt};
use parquet::column::page::PageReader;
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::file_plan::{RowGroupPlan, SelectedRows};
use super::request_budget::count_bytes;
use super::{OpenFile, ReadContext};

/// Each part fetches the dictionaries again, which are about 1 MiB for a column.
pub(super) const MAX_PART_BYTES: u64 = 48 << 20;
const WINDOW_BYTES: u64 = 8 << 20;
/// Windows overlap by this much, so that each page header lies within the window in which it starts.
pub(super) const MAX_HEADER_BYTES: u64 = 64 << 10;
const CONCURRENT_WINDOW_COUNT: usize = 6;

pub(super) async fn divide_row_group(context: &ReadContext, mut plan: RowGroupPlan) -> Result<Vec<RowGroupPlan>> {
    let count_unindexed_bytes = |plan: &RowGroupPlan| -> u64 {
        plan.list_needed_chunks(context).filter(|chunk| chunk.pages.is_none()).map(|chunk| chunk.location.length).sum()
    };
    // Finding the pages of a chunk without a page index fetches it a second time, so it is done only to bound memory.
    if count_unindexed_bytes(&plan) > context.max_buffered_bytes.max(MAX_PART_BYTES) {
        // One row group at a time, because the files of a scan are planned concurrently.
        let _guard = context.page_search_lock.lock().await;
        let (file, satisfied) = (Arc::clone(&plan.file), plan.get_satisfied_conjuncts());
        for (index, stored) in file.stored_columns.iter().enumerate() {
            let leaf = stored.and_then(|stored| file.layout.columns[stored].flat_leaf.as_ref());
            let leaf = leaf.filter(|_| context.definition.is_column_needed(index, satisfied));
            if let Some((leaf, chunk)) = leaf.zip(plan.chunks[index].first_mut()) {
                chunk.pages = Some(find_pages(context, &file, leaf, chunk.location.get_byte_range()).await?.into());
            }
        }
    }
    // Every part fetches the chunks without page locations whole, so it gets up to as many bytes of the others.
    let unindexed_bytes = count_unindexed_bytes(&plan);
    let indexed_bytes = count_bytes(&plan.list_byte_ranges(context)).saturating_sub(unindexed_bytes);
    let part_count = indexed_bytes.div_ceil(MAX_PART_BYTES.max(unindexed_bytes));
    if part_count <= 1 {
        return Ok(vec![plan]);
    }
    let selected_rows = plan.selection[0].rows.start..plan.selection[plan.selection.len() - 1].rows.end;
    let part_row_count = selected_rows.len().div_ceil(part_count as usize);
    let create_part = |start: usize| {
        let clip_rows = |selected: &SelectedRows| SelectedRows {
            rows: selected.rows.start.max(start)..selected.rows.end.min(start + part_row_count),
            satisfied: selected.satisfied,
        };
        let selection = plan.selection.iter().map(clip_rows).filter(|selected| !selected.rows.is_empty()).collect();
        RowGroupPlan { selection, ..plan.clone() }
    };
    Ok(selected_rows.step_by(part_row_count).map(create_part).filter(|part| !part.selection.is_empty()).collect())
}

/// Serves page headers from one window, and records the offset of the last one that was requested.
struct HeaderProbe {
    window_offset: u64,
    window: Bytes,
    last_offset: AtomicU64,
}

impl Length for HeaderProbe {
    fn len(&self) -> u64 {
        u64::MAX
    }
}

impl ChunkReader for HeaderProbe {
    type T = Cursor<Bytes>;

    fn get_read(&self, offset: u64) -> Result<Cursor<Bytes>, ParquetError> {
        self.last_offset.store(offset, Ordering::Relaxed);
        Ok(Cursor::new(self.window.slice(self.window.len().min((offset - self.window_offset) as usize)..)))
    }

    fn get_bytes(&self, _: u64, _: usize) -> Result<Bytes, ParquetError> {
        Err(ParquetError::General("only page headers can be read from a probe".into()))
    }
}

/// Returns the end of the page at the start of `rest`, and its row count unless it is a dictionary.
fn measure_page(
    probe: &Arc<HeaderProbe>,
    leaf: &ColumnDescPtr,
    rest: Range<u64>,
) -> Result<(u64, Option<usize>), ParquetError> {
    let metadata = ColumnChunkMetaData::builder(Arc::clone(leaf))
        .set_data_page_offset(rest.start as i64)
        .set_total_compressed_size((rest.end - rest.start) as i64)
        .build()?;
    let mut reader = SerializedPageReader::new(Arc::clone(probe), &metadata, 0, None)?;
    // The Parquet crate panics on some malformed headers.
    let peek_page = |reader: &mut SerializedPageReader<HeaderProbe>| {
        catch_unwind(AssertUnwindSafe(|| reader.peek_next_page()))
            .unwrap_or_else(|_| Err(ParquetError::General("a page header is malformed".into())))
    };
    let page = peek_page(&mut reader)?.ok_or_else(|| ParquetError::EOF("a page header is missing".into()))?;
    reader.skip_next_page()?;
    // The reader reveals where the next page starts by asking for it. Whether it is in this window does not matter.
    let is_last = matches!(peek_page(&mut reader), Ok(None));
    let end = if is_last { rest.end } else { probe.last_offset.load(Ordering::Relaxed) };
    Ok((end, page.num_levels.filter(|_| !page.is_dict)))
}

/// Returns the end of the page at the start of `rest`. `window` starts there too, and covers the page's header.
pub(super) fn find_page_end(window: Bytes, leaf: &ColumnDescPtr, rest: Range<u64>) -> Result<u64, ParquetError> {
    let probe = Arc::new(HeaderProbe { window_offset: rest.start, window, last_offset: AtomicU64::new(0) });
    Ok(measure_page(&probe, leaf, rest)?.0)
}

/// Streams through the chunk of a flat column, and keeps only the locations of its data pages.
async fn find_pages(
    context: &ReadContext,
    file: &OpenFile,
    leaf: &ColumnDescPtr,
    chunk: Range<u64>,
) -> Result<Vec<PageLocation>> {
    let chunk_end = chunk.end;
    let fetch_window = |start: u64| async move {
        let range = start..chunk_end.min(start + WINDOW_BYTES + MAX_HEADER_BYTES);
        let window =
            context.fetch_ranges(file, vec![range.clone()]).await?.get_bytes(range).expect("the range was fetched");
        Result::<_>::Ok(Arc::new(HeaderProbe { window_offset: start, window, last_offset: AtomicU64::new(0) }))
    };
    let window_starts = chunk.clone().step_by(WINDOW_BYTES as usize);
    let mut probes = futures::stream::iter(window_starts).map(fetch_window).buffered(CONCURRENT_WINDOW_COUNT);
    let (mut pages, mut offset, mut first_row_index) = (Vec::new(), chunk.start, 0);
    while let Some(probe) = probes.try_next().await? {
        while offset < chunk_end.min(probe.window_offset + WINDOW_BYTES) {
            let (end, row_count) =
                measure_page(&probe, leaf, offset..chunk_end).map_err(|error| file.report_corruption(error))?;
            if let Some(row_count) = row_count {
                pages.push(PageLocation {
                    offset: offset as i64,
                    compressed_page_size: (end - offset) as i32,
                    first_row_index,
                });
                first_row_index += row_count as i64;
            }
            offset = end;
        }
    }
    if pages.is_empty() {
        return Err(file.report_corruption(format!("the chunk at {chunk:?} has no data page")));
    }
    Ok(pages)
}
