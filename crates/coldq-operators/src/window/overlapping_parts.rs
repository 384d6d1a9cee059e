//! Applies the kernels to overlapping parts of a partition that exceeds memory or is much longer than its frames.
//!
//! Invariant: the retained rows are consecutive, and begin no later than the frame of any row that was not returned yet.
//! A step adds at least a fixed fraction of them, so each row is evaluated a bounded number of times.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{BatchStream, Plan, evaluate_to_array};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::frames::FrameCache;
use super::kernels::evaluate_window;
use super::large_partition::{MIN_COLLECTED_BYTES, compute_large_partition, get_windows, has_kernel, split_output};
use super::partitions::{Partitions, StreamingTest, WORKING_BYTES_PER_ROW};
use super::row_copies::copy_batch_suffix;
use super::{WindowCall, find_node_extent};
use crate::batches::{concatenate_batches, split_into_batches};
use crate::get_slice_memory_size;
use crate::spill::get_memory_share;

/// A step adds this many rows for each retained row, if memory allows.
const NEW_ROWS_PER_RETAINED_ROW: usize = 2;
/// With more retained rows than this for each new row, the frames are evaluated row by row, which takes less memory.
const MAX_RETAINED_ROWS_PER_NEW_ROW: usize = 8;
/// The share of the pool's size for a part. The pool may be full, so that memory is outside it.
const PART_MEMORY_DIVISOR: usize = 2;
/// The same if a function may need a scalar and a state for each row.
const SCALAR_PART_MEMORY_DIVISOR: usize = 8;
/// A partition of up to this many rows stays in the cache, and is evaluated whole.
const MAX_CACHED_ROW_COUNT: usize = if cfg!(test) { 40 } else { 24 * 1024 };
/// Parts are faster than a copy of a larger partition if it is this many times as long as a frame.
const MIN_FRAMES_PER_PARTITION: u64 = 4;

/// Returns the test whether the first batches of a partition show that [`compute_in_parts`] is the faster way.
pub(super) fn create_streaming_test(node: &Plan) -> Option<StreamingTest> {
    let extent = find_node_extent(node).filter(|extent| extent.distances != [0, 0] && can_compute_in_parts(node))?;
    let [min_row_count, min_distance] = [extent.row_counts, extent.distances]
        .map(|[before, after]| before.saturating_add(after).saturating_mul(MIN_FRAMES_PER_PARTITION));
    let time = Arc::clone(&get_windows(node).iter().find_map(|window| window.order_by().first())?.expr);
    let read_time = move |batch: &RecordBatch, row_index: usize| {
        let times = evaluate_to_array(&time, &batch.slice(row_index, 1))?;
        Result::<_>::Ok(times.as_primitive_opt::<Int64Type>().and_then(|times| times.iter().next()?))
    };
    Some(Box::new(move |batches, row_count| {
        let [first, .., last] = batches else { return Ok(false) };
        if row_count <= MAX_CACHED_ROW_COUNT || row_count as u64 <= min_row_count {
            return Ok(false);
        }
        let times = read_time(first, 0)?.zip(read_time(last, last.num_rows() - 1)?);
        Ok(times.is_some_and(|(first_time, last_time)| first_time.abs_diff(last_time) > min_distance))
    }))
}

/// True if every function of the window node `node` has a bounded frame, and no column is nested. With
/// nested strings, a frame that only just fits exceeds memory if parts were evaluated first.
pub(super) fn can_compute_in_parts(node: &Plan) -> bool {
    node.schema().fields().iter().all(|field| !field.data_type().is_nested()) && find_node_extent(node).is_some()
}

/// Returns the output of `node` for `batches`, which are the rows of one partition.
pub(super) fn compute_in_parts(node: Plan, batches: BatchStream, context: Arc<TaskContext>) -> BatchStream {
    let retained_rows = RecordBatch::new_empty(node.children()[0].schema());
    let evaluator = PartEvaluator { node, batches, retained_rows, emitted_row_count: 0, context };
    let outputs = stream::try_unfold(Some(evaluator), async |evaluator| match evaluator {
        Some(evaluator) => evaluator.run_step().await.map(Some),
        None => Ok(None),
    });
    outputs.try_flatten().boxed()
}

struct PartEvaluator {
    node: Plan,
    batches: BatchStream,
    retained_rows: RecordBatch,
    /// The leading `retained_rows` whose results were returned.
    emitted_row_count: usize,
    context: Arc<TaskContext>,
}

impl PartEvaluator {
    /// Returns the next rows, and `self` unless they are the last.
    async fn run_step(mut self) -> Result<(BatchStream, Option<Self>)> {
        let has_kernels = get_windows(&self.node)
            .iter()
            .all(|window| WindowCall::parse(window.as_ref()).is_some() && has_kernel(window.as_ref()));
        let divisor = if has_kernels { PART_MEMORY_DIVISOR } else { SCALAR_PART_MEMORY_DIVISOR };
        let max_bytes = get_memory_share(&self.context, divisor).max(MIN_COLLECTED_BYTES);
        let retained_count = self.retained_rows.num_rows();
        let (mut new_batches, mut new_count) = (Vec::new(), 0);
        let mut byte_count = self.estimate_bytes(&self.retained_rows)?;
        let is_end = loop {
            let Some(batch) = self.batches.try_next().await? else { break true };
            (new_count, byte_count) = (new_count + batch.num_rows(), byte_count + self.estimate_bytes(&batch)?);
            new_batches.push(batch);
            if new_count > NEW_ROWS_PER_RETAINED_ROW * retained_count || byte_count > max_bytes {
                break false;
            }
        };
        let exceeds_memory = byte_count > max_bytes + max_bytes / MAX_RETAINED_ROWS_PER_NEW_ROW;
        if !is_end && (exceeds_memory || retained_count > MAX_RETAINED_ROWS_PER_NEW_ROW * new_count) {
            return Ok((self.evaluate_remaining_rows(new_batches), None));
        }
        let schema = self.retained_rows.schema();
        let retained_rows = std::mem::replace(&mut self.retained_rows, RecordBatch::new_empty(Arc::clone(&schema)));
        let rows = concatenate_batches(schema, [retained_rows].into_iter().chain(new_batches))?;
        let output = if rows.num_rows() == 0 { stream::empty().boxed() } else { self.evaluate_part(rows, is_end)? };
        Ok((output, (!is_end).then_some(self)))
    }

    /// Returns the memory for `rows`, a copy of them, their frames and their results.
    fn estimate_bytes(&self, rows: &RecordBatch) -> Result<usize> {
        let working_bytes = WORKING_BYTES_PER_ROW + get_windows(&self.node).len() * size_of::<i128>();
        Ok(2 * get_slice_memory_size(rows)? + working_bytes * rows.num_rows())
    }

    /// Returns those of `rows` whose results are now final, and retains the rows that the others need.
    fn evaluate_part(&mut self, rows: RecordBatch, is_end: bool) -> Result<BatchStream> {
        let (row_count, own_rows) = (rows.num_rows(), 0..rows.num_rows());
        let part = Partitions { rows, ranges: vec![own_rows.clone()], own_rows, is_continued: false, is_closed: true };
        let mut frames = FrameCache::new(&part);
        let needed_rows = if is_end { row_count..row_count } else { self.find_needed_rows(row_count, &mut frames)? };
        let mut columns = part.rows.columns().to_vec();
        for window in get_windows(&self.node) {
            columns.push(evaluate_window(window.as_ref(), &part, &mut frames)?);
        }
        let output = RecordBatch::try_new(self.node.schema(), columns)?;
        let output = output.slice(self.emitted_row_count, needed_rows.end - self.emitted_row_count);
        self.retained_rows = copy_batch_suffix(&part.rows, needed_rows.start)?;
        self.emitted_row_count = needed_rows.len();
        split_output(output, row_count, &self.context)
    }

    /// Returns the rows that are final but may be in a later frame. Each row after them may depend on unread rows.
    fn find_needed_rows(&self, row_count: usize, frames: &mut FrameCache<'_>) -> Result<Range<usize>> {
        let (mut final_count, mut lag_count, mut all_frames) = (row_count, 0, Vec::new());
        for window in get_windows(&self.node) {
            if let Some(WindowCall::Shift { offset, .. }) = WindowCall::parse(window.as_ref()) {
                final_count = final_count.min(row_count.saturating_sub(offset.max(0) as usize));
                lag_count = lag_count.max(offset.min(0).unsigned_abs() as usize);
                continue;
            }
            let bounds = frames.get_frames(window.as_ref())?;
            let bounds = bounds.ok_or_else(|| internal_datafusion_err!("{} has no bounded frame", window.name()))?;
            final_count = final_count.min(bounds.ends.partition_point(|&end| (end as usize) < row_count));
            all_frames.push(bounds);
        }
        let final_count = final_count.max(self.emitted_row_count);
        let frame_starts = all_frames.iter().map(|bounds| bounds.starts[final_count.min(row_count - 1)] as usize);
        Ok(frame_starts.fold(final_count.saturating_sub(lag_count), Ord::min)..final_count)
    }

    /// Evaluates the retained rows, `new_batches` and all later rows one by one, and drops those that were returned.
    fn evaluate_remaining_rows(self, new_batches: Vec<RecordBatch>) -> BatchStream {
        let Self { node, batches, retained_rows, mut emitted_row_count, context } = self;
        let batches = split_into_batches(retained_rows, context.session_config().batch_size())
            .chain(stream::iter(new_batches).map(Ok))
            .chain(batches);
        let drop_emitted_rows = move |batch: RecordBatch| {
            let dropped_count = emitted_row_count.min(batch.num_rows());
            emitted_row_count -= dropped_count;
            batch.slice(dropped_count, batch.num_rows() - dropped_count)
        };
        compute_large_partition(node, batches.boxed(), context).try_flatten_stream().map_ok(drop_emitted_rows).boxed()
    }
}
