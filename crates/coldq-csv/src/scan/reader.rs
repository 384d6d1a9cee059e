//! Streams the rows of a task's ranges. It holds the chunks that are fetched ahead, and one block of text.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Error, Result, anyhow, ensure};
use arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchOptions};
use coldq_catalog::CatalogError;
use coldq_fragment::{BatchStream, wrap_task_error};
use coldq_functions::kernels::calendar::Zone;
use coldq_functions::row_order::VirtualColumn;
use coldq_protocol::TaskError;
use datafusion::common::ScalarValue;
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::CsvScan;
use crate::conversion::ColumnBlock;
use crate::files::{ChunkStream, fetch_chunks};
use crate::format::Notation;
use crate::partitions::repeat_directory_value;
use crate::ranges::FileRange;
use crate::rows::RowSplitter;
use crate::text::{LineError, TextReader, add_preceding_lines, count_line_ends};

pub(super) const CHUNK_BYTES: u64 = 2 << 20;
/// 16 MiB in flight fill a link of 90 MB/s at a latency of up to 180 ms.
pub(super) const REQUEST_COUNT: usize = 8;
/// A file may have 64 TiB of text, and a table 131,072 files.
const OFFSET_BIT_COUNT: u32 = 46;
/// To number the line of an error, a task fetches the earlier ranges of its file, which for this many bytes takes 12 s.
const MAX_COUNTED_BYTES: u64 = 1 << 30;

struct RangeReader {
    range: FileRange,
    text: TextReader,
    splitter: RowSplitter,
    /// The lines to skip before the first block.
    skipped_line_count: u64,
}

struct TaskReader {
    scan: CsvScan,
    zone: Zone,
    remaining_ranges: std::vec::IntoIter<FileRange>,
    /// The chunks of all ranges, so that small files are fetched concurrently.
    chunks: Arc<Mutex<ChunkStream>>,
    current: Option<RangeReader>,
}

pub(super) fn read_batches(scan: CsvScan, zone: Zone) -> BatchStream {
    let read_batch = async |mut reader: TaskReader| Ok(reader.read_batch().await?.map(|batch| (batch, reader)));
    let batches = TaskReader::open(scan, zone).map_ok(move |reader| stream::try_unfold(reader, read_batch));
    batches.try_flatten_stream().map_err(wrap_task_error).boxed()
}

impl TaskReader {
    async fn open(scan: CsvScan, zone: Zone) -> Result<Self, TaskError> {
        let align_range =
            |range: &FileRange| range.clone().align_to_records(scan.store.as_ref(), scan.format.layout.delimiter);
        let mut ranges =
            try_join_all(scan.ranges.iter().map(align_range).collect_vec()).await.map_err(convert_store_error)?;
        ranges.retain(|range| range.bytes.start == 0 || !range.bytes.is_empty());
        // The row count is unknown, so progress is counted in bytes.
        let byte_count = ranges.iter().map(FileRange::count_bytes).sum();
        scan.counters.assigned_bytes.fetch_add(byte_count, Ordering::Relaxed);
        scan.counters.assigned_row_count.fetch_add(byte_count, Ordering::Relaxed);
        let requests = ranges.iter().map(|range| (Arc::clone(&range.file), range.bytes.clone())).collect();
        let counters = Arc::clone(&scan.counters);
        let chunks =
            fetch_chunks(Arc::clone(&scan.store), requests, CHUNK_BYTES, REQUEST_COUNT).inspect_ok(move |chunk| {
                counters.bytes_scanned.fetch_add(chunk.len() as u64, Ordering::Relaxed);
                counters.passed_row_count.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            });
        Ok(Self {
            scan,
            zone,
            remaining_ranges: ranges.into_iter(),
            chunks: Arc::new(Mutex::new(chunks.boxed())),
            current: None,
        })
    }

    fn open_next_range(&mut self) -> Option<RangeReader> {
        let (range, chunks, layout) =
            (self.remaining_ranges.next()?, Arc::clone(&self.chunks), &self.scan.format.layout);
        let own_chunks = stream::poll_fn(move |context| chunks.lock().poll_next_unpin(context))
            .take(range.count_bytes().div_ceil(CHUNK_BYTES) as usize)
            .map_err(std::io::Error::other);
        let has_file_start = range.bytes.start == 0;
        Some(RangeReader {
            text: TextReader::new(own_chunks.into_async_read(), range.file.compression, range.bytes.start),
            splitter: RowSplitter::new(layout, has_file_start, range.bytes.end == range.file.size),
            skipped_line_count: if has_file_start { layout.skipped_line_count } else { 0 },
            range,
        })
    }

    async fn read_batch(&mut self) -> Result<Option<RecordBatch>, TaskError> {
        while let Some(mut reader) = self.current.take().or_else(|| self.open_next_range()) {
            // An attempt can be cancelled only where it yields.
            tokio::task::yield_now().await;
            let batch = match reader.read_text().await.and_then(|()| reader.convert_text(&self.scan, &self.zone)) {
                Ok(batch) => batch,
                Err(error) => return Err(describe_error(&self.scan, &reader.range, error).await),
            };
            self.current = (!reader.text.is_finished).then_some(reader);
            if batch.num_rows() > 0 {
                self.scan.counters.rows_scanned.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }
}

impl RangeReader {
    async fn read_text(&mut self) -> Result<()> {
        if self.skipped_line_count == 0 {
            return self.text.continue_record().await;
        }
        self.text.skip_lines(std::mem::take(&mut self.skipped_line_count)).await?;
        let end = self.range.bytes.end;
        ensure!(
            !self.text.is_finished || end == self.range.file.size,
            "the lines of `skip` fill its first {end} bytes"
        );
        Ok(())
    }

    fn convert_text(&mut self, scan: &CsvScan, zone: &Zone) -> Result<RecordBatch> {
        let (layout, text) = (&scan.format.layout, &self.text);
        let rows = self.splitter.split_block(layout, text.get_lines(), text.is_finished);
        let rows = rows.map_err(|error| text.locate_error(error))?;
        let (row_count, mut columns) = (rows.list_records().len(), scan.format.columns.iter());
        let mut arrays: Vec<ArrayRef> = Vec::new();
        for field in scan.schema.fields() {
            arrays.push(match VirtualColumn::from_field_name(field.name()) {
                Some(VirtualColumn::Position) => {
                    let first_position = ((self.range.file_index << OFFSET_BIT_COUNT) + text.offset) as i64;
                    let offsets = rows.list_records().map(|record| record.get_offset() as i64);
                    Arc::new(Int64Array::from_iter_values(offsets.map(|offset| first_position + offset)))
                }
                Some(_) => {
                    ScalarValue::Utf8View(Some(self.range.file.location.to_string())).to_array_of_size(row_count)?
                }
                None => {
                    let column = columns.next().expect("the format has the columns of the schema");
                    match column.notation {
                        Notation::Directory => repeat_directory_value(column, &self.range.file, row_count)?,
                        _ => ColumnBlock { layout, column, rows: &rows }
                            .convert_fields(zone)
                            .map_err(|error| text.locate_error(error))?,
                    }
                }
            });
        }
        self.text.consume_text(rows.consumed_length);
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&scan.schema), arrays, &options)?)
    }
}

async fn count_preceding_lines(scan: &CsvScan, range: &FileRange) -> Result<u64, CatalogError> {
    let request = (Arc::clone(&range.file), 0..range.bytes.start);
    let mut chunks = fetch_chunks(Arc::clone(&scan.store), vec![request], CHUNK_BYTES, REQUEST_COUNT);
    let (mut line_count, mut follows_carriage_return) = (0, false);
    while let Some(chunk) = chunks.try_next().await? {
        line_count += count_line_ends(&chunk) - u64::from(follows_carriage_return && chunk.starts_with(b"\n"));
        follows_carriage_return = chunk.ends_with(b"\r");
    }
    Ok(line_count)
}

/// Omits the catalog's advice to refresh a table.
fn convert_store_error(error: CatalogError) -> TaskError {
    match error {
        CatalogError::FileDeleted(location) | CatalogError::FileOverwritten(location) => TaskError::Deterministic(
            format!("file `{location}` was overwritten or deleted after the statement started"),
        ),
        error => error.into(),
    }
}

async fn describe_error(scan: &CsvScan, range: &FileRange, mut error: Error) -> TaskError {
    if let Some(LineError { line_number, predicate }) = error.downcast_ref() {
        error = match range.bytes.start {
            start if start > MAX_COUNTED_BYTES => {
                anyhow!("line {line_number} after the first {start} bytes {predicate}")
            }
            _ => count_preceding_lines(scan, range)
                .await
                .map_or_else(Error::from, |count| add_preceding_lines(error, count)),
        };
    }
    match error.downcast::<CatalogError>() {
        Ok(error) => convert_store_error(error),
        Err(error) => TaskError::Deterministic(format!("cannot read `{}`: {error:#}", range.file.location)),
    }
}
