//! Runs a scan: opens files, fetches their bytes ahead of the decoder, and emits filtered batches in order.
//!
//! A request progresses on the store's own thread once it has been polled, and the stream polls for new requests
//! between batches.

mod file_plan;
mod filter_order;
mod oversized;
mod paced_fetch;
mod page_pruning;
mod prefetch;
mod progress;
mod request_budget;
mod row_group;
mod row_size;
mod shared_fetches;
mod summaries;
mod window;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use coldq_aws::{ObjectLocation, ObjectStore, RateShare};
use coldq_catalog::{CatalogError, FetchedRanges, FileIndex, FileLayout, ObjectReader, locate_file, read_footer};
use coldq_fragment::{PieceCursor, ScanCounters};
use coldq_functions::row_order::VirtualColumn;
use datafusion::common::runtime::SpawnedTask;
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use parquet::file::metadata::ParquetMetaData;

use self::filter_order::{Predicate, order_predicates};
pub(crate) use self::prefetch::MAX_SHORT_SCAN_BYTES;
use self::prefetch::{FetchedRowGroup, Prefetcher};
use self::progress::ScanProgress;
pub(crate) use self::request_budget::{RateFractions, RequestBudget, divide_request_rates, get_prefix};
use self::row_group::RowGroupReader;
use self::shared_fetches::Fetch;
pub(crate) use self::shared_fetches::FetchOffers;
pub use self::shared_fetches::TaskScans;
pub use self::summaries::RowGroupSummary;
pub(crate) use self::summaries::summarize_row_groups;
use crate::definition::ScanDefinition;
use crate::top_rows::{EncodedKey, TopRowsFilter};
use crate::{ScanFile, Split, convert_error};

/// The read-ahead takes a quarter as much memory as the operators' pool, within these bounds.
const MIN_BUFFERED_BYTES: u64 = 16 << 20;
const MAX_BUFFERED_BYTES: u64 = 256 << 20;
/// Batches are outside the memory pool, so one with long values has fewer rows.
const MAX_BATCH_BYTES: usize = 16 << 20;
/// On a small worker, a batch has at most this fraction of the bytes of the read-ahead.
const BATCH_BYTES_DIVISOR: usize = 8;

/// What all files of one execution share.
pub(crate) struct ReadContext {
    definition: Arc<ScanDefinition>,
    store: Arc<dyn ObjectStore>,
    counters: Arc<ScanCounters>,
    batch_size: usize,
    max_batch_bytes: usize,
    /// Bounds the read-ahead of all scans of the process, such as the branches of a union. Each may always hold one unit.
    pub max_buffered_bytes: u64,
    /// Has the output schema.
    empty_batch: RecordBatch,
    /// In the order of evaluation.
    predicates: Vec<Predicate>,
    /// True if evaluating the filter again selects the same rows.
    is_filter_repeatable: bool,
    top_rows: Option<Mutex<TopRowsFilter>>,
    page_search_lock: tokio::sync::Mutex<()>,
}

impl ReadContext {
    pub fn new(
        definition: Arc<ScanDefinition>,
        store: Arc<dyn ObjectStore>,
        counters: Arc<ScanCounters>,
        task: &TaskContext,
    ) -> Result<Self> {
        let max_buffered_bytes = match task.memory_pool().memory_limit() {
            MemoryLimit::Finite(pool_bytes) => (pool_bytes as u64 / 4).clamp(MIN_BUFFERED_BYTES, MAX_BUFFERED_BYTES),
            MemoryLimit::Infinite | MemoryLimit::Unknown => MAX_BUFFERED_BYTES,
        };
        let predicates = order_predicates(&definition.conjuncts)?;
        Ok(Self {
            empty_batch: RecordBatch::new_empty(definition.create_output_schema()),
            is_filter_repeatable: !definition.conjuncts.iter().any(|conjunct| is_volatile(&conjunct.expression)),
            top_rows: definition.top_rows.as_ref().map(TopRowsFilter::new).transpose()?.map(Mutex::new),
            definition,
            store,
            counters,
            batch_size: task.session_config().batch_size(),
            max_batch_bytes: MAX_BATCH_BYTES.min(max_buffered_bytes as usize / BATCH_BYTES_DIVISOR),
            max_buffered_bytes,
            predicates,
            page_search_lock: Default::default(),
        })
    }

    fn create_reader<'a>(&'a self, file: &'a OpenFile) -> ObjectReader<'a> {
        file.create_reader(self.store.as_ref())
    }

    async fn fetch_ranges(&self, file: &OpenFile, requests: Vec<Range<u64>>) -> Result<FetchedRanges> {
        file.fetch_needed_ranges(self.store.as_ref(), &self.counters, requests.clone(), &requests).await
    }

    /// The result does not own the context.
    fn create_fetch(&self, file: Arc<OpenFile>, requests: Vec<Range<u64>>, needed_ranges: Vec<Range<u64>>) -> Fetch {
        let (store, counters) = (Arc::clone(&self.store), Arc::clone(&self.counters));
        async move { file.fetch_needed_ranges(store.as_ref(), &counters, requests, &needed_ranges).await }.boxed()
    }

    async fn read_footer(&self, file: &OpenFile) -> Result<(FileIndex, ParquetMetaData)> {
        self.counters.bytes_scanned.fetch_add(file.file.footer_length, Ordering::Relaxed);
        read_footer(self.create_reader(file), Some(file.file.footer_length)).await.map_err(convert_error)
    }

    /// Returns true if the scan has emitted enough rows that precede `best_key`.
    fn is_outranked(&self, best_key: &EncodedKey) -> bool {
        self.top_rows.as_ref().is_some_and(|top_rows| top_rows.lock().is_outranked(best_key))
    }
}

/// A file with its schema.
struct OpenFile {
    file: Arc<ScanFile>,
    location: ObjectLocation,
    layout: Arc<FileLayout>,
    /// For each column of the scan, the index of the layout's column that stores it.
    stored_columns: Vec<Option<usize>>,
    rate_share: Arc<RateShare>,
}

impl OpenFile {
    fn create_reader<'a>(&'a self, store: &'a dyn ObjectStore) -> ObjectReader<'a> {
        let (location, etag, size) = (&self.location, &self.file.etag, self.file.size);
        ObjectReader { store, location, etag, size, rate_share: Some(&self.rate_share) }
    }

    fn compute_request_worth(&self) -> u64 {
        request_budget::compute_request_worth(&self.rate_share, self.file.storage_class)
    }

    fn report_corruption(&self, cause: impl std::fmt::Display) -> DataFusionError {
        convert_error(CatalogError::corrupt_file(&self.location, cause))
    }
}

/// Groups consecutive splits by file, and decodes each layout once. The files with the best keys come first.
fn open_files(definition: &ScanDefinition, splits: &[Split]) -> Result<Vec<(Arc<OpenFile>, Vec<Split>)>> {
    let mut layouts: HashMap<u32, Arc<FileLayout>> = HashMap::new();
    let mut files = Vec::new();
    for splits in splits.chunk_by(|left, right| left.file.first_position == right.file.first_position) {
        let file = Arc::clone(&splits[0].file);
        let layout = match layouts.get(&file.layout_index) {
            Some(layout) => Arc::clone(layout),
            None => Arc::new(FileLayout::decode(&definition.layouts[file.layout_index as usize])?),
        };
        layouts.insert(file.layout_index, Arc::clone(&layout));
        let stored_columns = (definition.columns.iter())
            .map(|column| {
                let is_stored = !column.is_in_directory(file.get_partition_path())
                    && VirtualColumn::from_field_name(&column.name).is_none();
                layout.find_column(&column.name).filter(|_| is_stored)
            })
            .collect();
        let location = locate_file(&definition.bucket, &file.key);
        let rate_share = definition.request_budget.get_share(&file);
        files.push((Arc::new(OpenFile { file, location, layout, stored_columns, rate_share }), splits.to_vec()));
    }
    files.sort_by_cached_key(|(_, splits)| splits.iter().map(|split| split.best_key.clone()).min());
    Ok(files)
}

struct ScanStream {
    context: Arc<ReadContext>,
    prefetcher: Prefetcher,
    reader: Option<RowGroupReader>,
    progress: ScanProgress,
    /// Joins the small batches that a selective filter or small files leave. Large batches pass through uncopied.
    coalescer: BatchCoalescer,
    /// The estimated bytes of the long values in the unfinished batch of `coalescer`.
    coalesced_bytes: usize,
    missing_row_count: usize,
}

impl ScanStream {
    async fn fetch_first_row_group(mut self) -> Result<Self> {
        if let Some(row_group) = self.prefetcher.wait_for_row_group().await? {
            self.open_row_group(row_group);
        }
        Ok(self)
    }

    async fn read_next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(batch) = self.coalescer.next_completed_batch() {
                return Ok(Some(batch));
            }
            tokio::task::consume_budget().await;
            if self.missing_row_count > 0 && !self.progress.is_stopped() {
                self.prefetcher.advance_requests().await?;
                if self.reader.is_some() {
                    self.decode_batch()?;
                    continue;
                }
                // Buffered rows go out before the scan waits, because the consumer may need no more.
                let next = if self.coalescer.is_empty() {
                    tokio::select! {
                        row_group = self.prefetcher.wait_for_row_group() => row_group?,
                        () = self.progress.wait_until_stopped() => None,
                    }
                } else {
                    self.prefetcher.wait_for_row_group().now_or_never().transpose()?.flatten()
                };
                if let Some(row_group) = next {
                    self.open_row_group(row_group);
                    continue;
                }
            }
            self.coalescer.finish_buffered_batch()?;
            return Ok(self.coalescer.next_completed_batch());
        }
    }

    fn open_row_group(&mut self, row_group: FetchedRowGroup) {
        let row_count: usize = row_group.plan.selection.iter().map(|selected| selected.rows.len()).sum();
        self.context.counters.rows_scanned.fetch_add(row_count as u64, Ordering::Relaxed);
        self.reader = Some(RowGroupReader::new(Arc::clone(&self.context), row_group));
    }

    fn decode_batch(&mut self) -> Result<()> {
        let Some(reader) = &mut self.reader else { return Ok(()) };
        self.progress.advance_to(reader.get_next_position());
        let batch = reader.read_batch()?;
        match batch {
            Some(batch) if !self.progress.try_emit_rows(reader.get_next_position()) || batch.num_rows() == 0 => {}
            Some(batch) => {
                let batch = batch.slice(0, batch.num_rows().min(self.missing_row_count));
                self.missing_row_count -= batch.num_rows();
                let (row_count, row_bytes) = (batch.num_rows(), reader.row_bytes);
                self.coalescer.push_batch(batch)?;
                self.coalesced_bytes = match self.coalescer.get_buffered_rows() {
                    buffered_count if buffered_count > row_count => self.coalesced_bytes + row_count * row_bytes,
                    buffered_count => buffered_count * row_bytes,
                };
                if self.coalesced_bytes > self.context.max_batch_bytes / 2 {
                    self.coalescer.finish_buffered_batch()?;
                }
            }
            None => {
                self.prefetcher.record_row_group(reader.has_output_rows);
                self.reader = None;
            }
        }
        Ok(())
    }
}

pub(crate) fn read_splits(
    context: Arc<ReadContext>,
    splits: &[Split],
    cursor: Option<Arc<PieceCursor>>,
) -> Result<SendableRecordBatchStream> {
    let is_read_in_order = context.definition.top_rows.is_none();
    let (progress, splits) = ScanProgress::start(Arc::clone(&context.counters), cursor, splits, is_read_in_order);
    let schema = context.empty_batch.schema();
    let stream = ScanStream {
        prefetcher: Prefetcher::new(Arc::clone(&context), open_files(&context.definition, &splits)?),
        reader: None,
        progress,
        coalescer: BatchCoalescer::new(Arc::clone(&schema), context.batch_size)
            .with_biggest_coalesce_batch_size(Some(context.batch_size / 4)),
        coalesced_bytes: 0,
        missing_row_count: context.definition.limit.unwrap_or(usize::MAX),
        context,
    };
    // A join executes both inputs at once but polls one later, by which time its first row groups have arrived.
    let start = SpawnedTask::spawn(stream.fetch_first_row_group());
    let read_batches = |stream| {
        futures::stream::try_unfold(stream, |mut stream: ScanStream| async move {
            Ok(stream.read_next_batch().await?.map(|batch| (batch, stream)))
        })
    };
    let started_stream =
        async { start.join_unwind().await.map_err(|error| DataFusionError::ExecutionJoin(Box::new(error)))? };
    let batches = started_stream.map_ok(read_batches).try_flatten_stream();
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches)))
}
