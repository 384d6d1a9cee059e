//! Gives the batches of a stream the size that operators work best with.

use std::sync::Arc;

use coldq_fragment::BatchStream;
use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, GenericByteViewArray, RecordBatch, RecordBatchOptions,
};
use datafusion::arrow::buffer::{BooleanBuffer, Buffer};
use datafusion::arrow::compute::{BatchCoalescer, concat, filter_record_batch};
use datafusion::arrow::datatypes::{ByteViewType, DataType, SchemaRef};
use datafusion::error::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::get_slice_memory_size;

/// Operators copy a batch several times outside the memory pool, so one with long values has fewer rows.
const MAX_BATCH_BYTES: usize = 16 << 20;
const MAX_COALESCED_BYTES: usize = 1 << 20;
/// A batch costs later operators about as much as copying this many rows.
const MIN_SLICED_RUN_LENGTH: usize = if cfg!(test) { 4 } else { 2048 };

/// Returns the rows of a batch, at most `batch_size`, if `row_count` rows have `byte_count` bytes.
pub(crate) fn limit_batch_size(batch_size: usize, row_count: usize, byte_count: usize) -> usize {
    (MAX_BATCH_BYTES * row_count.max(1) / byte_count.max(1)).clamp(1, batch_size)
}

/// Returns how many rows, at most `batch_size`, a batch may take from `rows`. That copies their nested values.
pub(crate) fn limit_taken_rows(rows: &RecordBatch, batch_size: usize) -> Result<usize> {
    let nested_columns = rows.columns().iter().filter(|column| column.data_type().is_nested());
    let byte_count = nested_columns.map(|column| column.to_data().get_slice_memory_size()).sum::<Result<_, _>>()?;
    Ok(limit_batch_size(batch_size, rows.num_rows(), byte_count))
}

/// Merges small batches, in order, up to a row count and a size.
struct Coalescer {
    coalescer: BatchCoalescer,
    buffered_bytes: usize,
    max_copied_row_count: usize,
}

impl Coalescer {
    fn new(schema: SchemaRef, batch_size: usize) -> Self {
        let max_copied_row_count = batch_size / 4;
        let coalescer =
            BatchCoalescer::new(schema, batch_size).with_biggest_coalesce_batch_size(Some(max_copied_row_count));
        Self { coalescer, buffered_bytes: 0, max_copied_row_count }
    }

    /// Takes the next batch, or `None` after the last one. Returns the completed batches.
    fn push_batch(&mut self, batch: Option<RecordBatch>) -> Result<Vec<RecordBatch>> {
        let is_finished = batch.is_none();
        if let Some(batch) = batch.filter(|batch| batch.num_rows() > 0) {
            let (row_count, earlier_row_count) = (batch.num_rows(), self.coalescer.get_buffered_rows());
            if earlier_row_count == 0 && row_count > self.max_copied_row_count {
                return Ok(vec![batch]);
            }
            let byte_count = get_slice_memory_size(&batch)?;
            self.coalescer.push_batch(batch)?;
            self.buffered_bytes = match self.coalescer.get_buffered_rows() {
                buffered_count if buffered_count > row_count => self.buffered_bytes + byte_count,
                buffered_count => byte_count / row_count * buffered_count,
            };
        }
        if is_finished || self.buffered_bytes >= MAX_COALESCED_BYTES {
            self.coalescer.finish_buffered_batch()?;
        }
        Ok(std::iter::from_fn(|| self.coalescer.next_completed_batch()).collect())
    }
}

pub(crate) fn split_into_batches(rows: RecordBatch, batch_size: usize) -> BatchStream {
    let offsets = (0..rows.num_rows()).step_by(batch_size);
    stream::iter(offsets.map(move |offset| Ok(rows.slice(offset, batch_size.min(rows.num_rows() - offset))))).boxed()
}

/// Returns the rows of `batch` that `mask` selects. If those are most rows, in a few runs, they are not copied.
pub(crate) fn select_rows(batch: &RecordBatch, mask: BooleanBuffer) -> Result<Vec<RecordBatch>> {
    let (row_count, max_run_count) = (mask.count_set_bits(), mask.len() / MIN_SLICED_RUN_LENGTH);
    // A slice keeps the whole batch alive, but an operator that buffers it reserves only the slice's size.
    if 8 * row_count >= 7 * mask.len() && mask.set_slices().nth(max_run_count).is_none() {
        return Ok(mask.set_slices().map(|(start, end)| batch.slice(start, end - start)).collect());
    }
    Ok(vec![filter_record_batch(batch, &BooleanArray::new(mask, None))?])
}

/// Merges small batches, in order. Those of at least a quarter of `batch_size` rows are not copied.
pub(crate) fn coalesce_batches(batches: BatchStream, schema: SchemaRef, batch_size: usize) -> BatchStream {
    let mut coalescer = Coalescer::new(schema, batch_size);
    let push_batch =
        move |batch| std::future::ready(coalescer.push_batch(batch).map(|batches| stream::iter(batches).map(Ok)));
    batches.map_ok(Some).chain(stream::iter([Ok(None)])).and_then(push_batch).try_flatten().boxed()
}

/// Concatenates `batches` one column at a time, and frees each column's parts before it copies the next.
pub(crate) fn concatenate_batches(
    schema: SchemaRef,
    batches: impl IntoIterator<Item = RecordBatch>,
) -> Result<RecordBatch> {
    let mut column_parts = vec![Vec::new(); schema.fields().len()];
    let mut row_count = 0;
    for (_, columns, batch_row_count) in batches.into_iter().map(RecordBatch::into_parts) {
        std::iter::zip(&mut column_parts, columns).for_each(|(parts, column)| parts.push(column));
        row_count += batch_row_count;
    }
    if row_count == 0 {
        return Ok(RecordBatch::new_empty(schema));
    }
    let concatenate_parts = |parts: Vec<ArrayRef>| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>());
    let columns = column_parts.into_iter().map(concatenate_parts).collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(row_count)))?)
}

/// A gathered or sliced view array still references every data buffer of its sources.
pub(crate) fn release_unused_buffers(array: ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Utf8View if !array.as_string_view().data_buffers().is_empty() => {
            Arc::new(array.as_string_view().gc())
        }
        DataType::BinaryView if !array.as_binary_view().data_buffers().is_empty() => {
            Arc::new(array.as_binary_view().gc())
        }
        _ => array,
    }
}

/// Copies the strings of a view array whose buffers are mostly unused.
pub(crate) fn compact_column(column: ArrayRef) -> ArrayRef {
    fn is_sparse<T: ByteViewType>(array: &GenericByteViewArray<T>) -> bool {
        let buffer_bytes: usize = array.data_buffers().iter().map(Buffer::capacity).sum();
        buffer_bytes > 0 && buffer_bytes > array.total_buffer_bytes_used() * 3 / 2
    }
    let is_sparse =
        column.as_string_view_opt().is_some_and(is_sparse) || column.as_binary_view_opt().is_some_and(is_sparse);
    if is_sparse { release_unused_buffers(column) } else { column }
}

/// Compacts each column, so that holding `batch` costs about what `get_slice_memory_size` reports.
pub(crate) fn compact_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let (schema, columns, row_count) = batch.into_parts();
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(schema, columns.into_iter().map(compact_column).collect(), &options)?)
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::StringViewArray;

    use super::*;

    #[tokio::test]
    async fn rows_with_long_values_are_coalesced_up_to_a_size() -> Result<()> {
        let strings = StringViewArray::from_iter_values((0..100).map(|index| index.to_string().repeat(100_000)));
        let rows = RecordBatch::try_from_iter([("payload", Arc::new(strings) as ArrayRef)])?;

        let batches = coalesce_batches(split_into_batches(rows.clone(), 1), rows.schema(), 8192);
        let batches: Vec<_> = batches.try_collect().await?;

        assert_eq!(batches.iter().map(RecordBatch::num_rows).max(), Some(11));
        assert_eq!(concatenate_batches(rows.schema(), batches)?, rows);
        Ok(())
    }

    #[test]
    fn a_compacted_slice_has_equal_rows_and_no_unused_strings() -> Result<()> {
        let strings = StringViewArray::from_iter_values((0..10_000).map(|index| format!("{index:064}")));
        let slice = RecordBatch::try_from_iter([("payload", Arc::new(strings) as ArrayRef)])?.slice(5_000, 10);

        let compacted = compact_batch(slice.clone())?;

        assert_eq!(compacted, slice);
        assert!(compacted.get_array_memory_size() < 2_000);
        Ok(())
    }
}
