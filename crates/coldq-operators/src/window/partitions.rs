//! Regroups a sorted stream into chunks of whole window partitions.

use std::ops::Range;

use coldq_fragment::{BatchStream, Expression, evaluate_expressions};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::{concat_batches, partition};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::channel::oneshot;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::row_copies::copy_batch_suffix;
use crate::get_slice_memory_size;
use crate::spill::MemoryBudget;

/// The memory for a row's frames and intermediate results.
pub(super) const WORKING_BYTES_PER_ROW: usize = 48;

/// A part that ends with the batch that takes it past this many rows stays in the cache.
pub(super) const PART_ROW_COUNT: usize = 6 * 1024;

/// How a large partition is divided. Each part is reported as a partition.
#[derive(Debug, Clone, Copy)]
pub(super) struct Division {
    /// A part ends once it has more rows or bytes than this, or no more memory is available.
    pub row_count: usize,
    pub byte_count: usize,
    /// The rows before and after its own rows that each part repeats.
    pub overlap: [usize; 2],
}

/// What becomes of a partition that does not stay in the cache.
pub(super) enum LargePartitions {
    Divided(Division),
    /// It is streamed if it exceeds memory, or once the test holds for its batches so far and their row count.
    Streamed(Option<StreamingTest>),
}

pub(super) type StreamingTest = Box<dyn Fn(&[RecordBatch], usize) -> Result<bool> + Send>;

pub(super) struct Partitions {
    pub rows: RecordBatch,
    /// They cover `rows`, and none is empty.
    pub ranges: Vec<Range<usize>>,
    /// The rows other than those that are repeated from another chunk.
    pub own_rows: Range<usize>,
    /// True if the first partition began in an earlier chunk.
    pub is_continued: bool,
    /// True if the last partition is known to end here.
    pub is_closed: bool,
}

/// Rows of a stream that has the rows of each partition together. There is at least one.
pub(super) struct KeyedBatch {
    pub rows: RecordBatch,
    /// The rows at which a partition begins.
    pub starts: Vec<usize>,
    /// True if the last partition is known to end here.
    pub is_closed: bool,
}

pub(super) type KeyedBatchStream = BoxStream<'static, Result<KeyedBatch>>;

/// Cuts `row_count` rows at `starts`. No range is empty.
fn list_ranges(starts: &[usize], row_count: usize) -> Vec<Range<usize>> {
    let offsets = [0].into_iter().chain(starts.iter().copied()).chain([row_count]);
    offsets.dedup().tuple_windows().map(|(start, end)| start..end).collect()
}

impl KeyedBatch {
    /// Returns the rows of each partition.
    pub fn list_partitions(&self) -> Vec<Range<usize>> {
        list_ranges(&self.starts, self.rows.num_rows())
    }

    /// Removes and returns the rows from `start` on, at which a partition begins.
    fn split_off(&mut self, start: usize) -> Self {
        let mut starts = self.starts.split_off(self.starts.partition_point(|&other| other < start));
        starts.iter_mut().for_each(|other| *other -= start);
        let rows = self.rows.slice(start, self.rows.num_rows() - start);
        self.rows = self.rows.slice(0, start);
        Self { rows, starts, is_closed: std::mem::replace(&mut self.is_closed, true) }
    }
}

pub(super) enum Chunk {
    Partitions(Partitions),
    /// One partition that is [`LargePartitions::Streamed`]. It must be read before the next chunk.
    TooLarge(BatchStream),
}

/// Returns the runs of rows that are equal in all `columns`.
pub(super) fn find_runs(columns: &[ArrayRef], row_count: usize) -> Result<Vec<Range<usize>>> {
    if columns.is_empty() {
        return Ok(std::iter::once(0..row_count).collect());
    }
    Ok(partition(&columns.iter().map(normalize_floats).collect::<Vec<_>>())?.ranges())
}

/// Marks the partitions of `batches`, which have the rows with equal `keys` together.
pub(super) fn find_partition_starts(batches: BatchStream, keys: Vec<Expression>) -> KeyedBatchStream {
    let mut last_row: Option<RecordBatch> = None;
    let mark_batch = move |rows: Result<RecordBatch>| {
        let rows = rows?;
        let find_key_runs = |rows: &RecordBatch| find_runs(&evaluate_expressions(&keys, rows)?, rows.num_rows());
        let is_continued = match last_row.replace(rows.slice(rows.num_rows() - 1, 1)) {
            Some(row) => find_key_runs(&concat_batches(rows.schema_ref(), &[row, rows.slice(0, 1)])?)?.len() == 1,
            None => false,
        };
        let starts = find_key_runs(&rows)?[usize::from(is_continued)..].iter().map(|run| run.start).collect();
        Ok(KeyedBatch { rows, starts, is_closed: false })
    };
    batches.try_filter(|rows| std::future::ready(rows.num_rows() > 0)).map(mark_batch).boxed()
}

struct PartitionReader {
    batches: KeyedBatchStream,
    /// Rows that precede those of `batches`.
    unread_batch: Option<KeyedBatch>,
    schema: SchemaRef,
    /// The rows so far of the last partition.
    open_batches: Vec<RecordBatch>,
    open_byte_count: usize,
    budget: MemoryBudget,
    large_partitions: LargePartitions,
    open_row_count: usize,
    /// The open rows that the previous chunk had as its own.
    repeated_row_count: usize,
    /// True if the previous chunk has rows of the open partition.
    is_continued: bool,
}

impl PartitionReader {
    /// Returns the open rows, whose partitions after the first begin at `starts`.
    fn close_partitions(&mut self, starts: &[usize]) -> Result<Partitions> {
        let rows = concat_batches(&self.schema, &std::mem::take(&mut self.open_batches))?;
        (self.open_row_count, self.open_byte_count) = (0, 0);
        Ok(Partitions {
            own_rows: std::mem::take(&mut self.repeated_row_count)..rows.num_rows(),
            ranges: list_ranges(starts, rows.num_rows()),
            rows,
            is_continued: std::mem::take(&mut self.is_continued),
            is_closed: true,
        })
    }

    /// Returns the open rows as a part, and keeps those open that the next part repeats or owns.
    fn close_part(&mut self, [before_count, after_count]: [usize; 2]) -> Result<Partitions> {
        let mut part = Partitions { is_closed: false, ..self.close_partitions(&[])? };
        part.own_rows.end -= after_count;
        (self.open_row_count, self.repeated_row_count) = (before_count + after_count, before_count);
        // A slice alone would pass this part's string buffers on to all later parts.
        let kept_rows = copy_batch_suffix(&part.rows, part.rows.num_rows() - self.open_row_count)?;
        self.open_batches.extend((self.open_row_count > 0).then_some(kept_rows));
        self.is_continued = true;
        Ok(part)
    }

    /// Returns all rows of the open partition. The input returns to `self` once they have been read.
    fn stream_open_partition(&mut self) -> BatchStream {
        let open_batches = std::mem::take(&mut self.open_batches);
        (self.open_row_count, self.open_byte_count) = (0, 0);
        let (sender, receiver) = oneshot::channel::<KeyedBatchStream>();
        let later_batches = stream::once(receiver).flat_map(|input| input.unwrap_or_else(|_| stream::empty().boxed()));
        let input = std::mem::replace(&mut self.batches, later_batches.boxed());
        let read_batch = async |state: Option<(KeyedBatchStream, oneshot::Sender<_>)>| {
            let Some((mut input, sender)) = state else { return Ok(None) };
            let Some(mut batch) = input.try_next().await? else { return Ok(None) };
            let Some(&row_count) = batch.starts.first() else { return Ok(Some((batch.rows, Some((input, sender))))) };
            let later_rows = batch.split_off(row_count);
            // The receiver is gone only if the window's output was dropped.
            let _ = sender.send(stream::iter([Ok(later_rows)]).chain(input).boxed());
            Ok(Some((batch.rows, None)))
        };
        let remaining_batches = stream::try_unfold(Some((input, sender)), read_batch);
        stream::iter(open_batches).map(Ok).chain(remaining_batches).boxed()
    }

    async fn read_batch(&mut self) -> Result<Option<KeyedBatch>> {
        match self.unread_batch.take() {
            Some(batch) => Ok(Some(batch)),
            None => self.batches.try_next().await,
        }
    }

    async fn read_chunk(&mut self) -> Result<Option<Chunk>> {
        while let Some(mut batch) = self.read_batch().await? {
            // Only the rows of a partition that spans batches are copied.
            let end = match self.open_batches.is_empty() {
                true => batch.starts.last().filter(|&&start| start > 0 && !batch.is_closed),
                false => batch.starts.first(),
            };
            self.unread_batch = end.copied().map(|end| batch.split_off(end));
            if batch.starts.first() == Some(&0) {
                self.is_continued = false;
            }
            self.open_row_count += batch.rows.num_rows();
            self.open_batches.extend((batch.rows.num_rows() > 0).then(|| batch.rows.clone()));
            if batch.is_closed {
                return Ok(Some(Chunk::Partitions(self.close_partitions(&batch.starts)?)));
            }
            self.open_byte_count +=
                2 * get_slice_memory_size(&batch.rows)? + WORKING_BYTES_PER_ROW * batch.rows.num_rows();
            let has_memory = self.budget.try_resize(self.open_byte_count);
            match &self.large_partitions {
                &LargePartitions::Divided(Division { row_count, byte_count, overlap }) => {
                    let is_full = self.open_row_count > row_count || self.open_byte_count > byte_count || !has_memory;
                    if is_full && self.open_row_count > 2 * (overlap[0] + overlap[1]) {
                        return Ok(Some(Chunk::Partitions(self.close_part(overlap)?)));
                    }
                }
                LargePartitions::Streamed(test) => {
                    let run_test = |test: &StreamingTest| test(&self.open_batches, self.open_row_count);
                    if !has_memory || test.as_ref().map_or(Ok(false), run_test)? {
                        self.budget.try_resize(0);
                        return Ok(Some(Chunk::TooLarge(self.stream_open_partition())));
                    }
                }
            }
        }
        self.batches = stream::empty().boxed();
        (!self.open_batches.is_empty()).then(|| self.close_partitions(&[]).map(Chunk::Partitions)).transpose()
    }
}

pub(super) fn read_partitions(
    batches: KeyedBatchStream,
    schema: SchemaRef,
    large_partitions: LargePartitions,
    context: &TaskContext,
) -> BoxStream<'static, Result<Chunk>> {
    let reader = PartitionReader {
        batches,
        unread_batch: None,
        schema,
        open_batches: Vec::new(),
        open_byte_count: 0,
        budget: MemoryBudget::new("WindowPartitions", context),
        large_partitions,
        open_row_count: 0,
        repeated_row_count: 0,
        is_continued: false,
    };
    stream::try_unfold(reader, async |mut reader| Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader)))).boxed()
}
