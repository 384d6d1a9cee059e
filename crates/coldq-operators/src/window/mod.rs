//! Window functions over sorted rows, one array operation for many partitions.
//!
//! DataFusion evaluates a frame row by row, through `ScalarValue`s. [`run_window`] replaces its two window nodes on
//! workers. It has kernels for the common functions and frames, and leaves each other function to DataFusion.

mod aggregates;
mod boundary;
mod call;
mod first_pass;
mod frames;
mod kernels;
mod large_partition;
mod offset_past_nulls;
mod overlapping_parts;
mod partitions;
mod range_overflow;
mod reversed_frames;
mod row_copies;
mod running;
mod sort;
mod task_index;
#[cfg(test)]
mod tests;
mod top_rows;

use std::sync::Arc;

pub use boundary::{FrameExtent, ReadBoundaryRows, SplitBoundaryRows};
pub use call::{WindowCall, get_window_expressions};
use coldq_fragment::{BatchStream, Expression, Operator, Plan};
use datafusion::arrow::array::RecordBatch;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
pub use frames::get_bound_offset;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
pub use running::{MergeStates, ResumeWindows, RunningCall, RunningKind, SelectionKey, SummarizeParts};
pub use task_index::AppendTaskIndex;
pub use top_rows::KeepTopRows;

use self::frames::FrameCache;
use self::large_partition::compute_large_partition;
use self::overlapping_parts::{can_compute_in_parts, compute_in_parts, create_streaming_test};
use self::partitions::{
    Chunk, Division, KeyedBatch, KeyedBatchStream, LargePartitions, PART_ROW_COUNT, Partitions, find_partition_starts,
    read_partitions,
};
use self::running::RunningWindows;
use self::sort::PartitionSort;
use crate::batches::split_into_batches;
use crate::specialize::get_specialized_node;

/// True if `node` is a window node whose input has each partition's rows together.
pub(crate) fn is_supported(node: &Plan) -> bool {
    let is_sorted = |window: &BoundedWindowAggExec| window.input_order_mode == InputOrderMode::Sorted;
    get_window_expressions(node).is_some() && node.downcast_ref::<BoundedWindowAggExec>().is_none_or(is_sorted)
}

/// Returns the extent of all frames of a window node, if they are bounded.
fn find_node_extent(node: &Plan) -> Option<FrameExtent> {
    let input_schema = node.children()[0].schema();
    let mut extents =
        get_window_expressions(node)?.iter().map(|window| FrameExtent::find(window.as_ref(), &input_schema));
    extents.try_fold(FrameExtent::default(), |all, extent| Some(all.merge_extents(extent?)))
}

/// Short frames and offsets need no whole partition, so a frequent key's rows are processed in the cache too.
fn choose_large_partitions(node: &Plan) -> LargePartitions {
    let Some(overlap) = find_node_extent(node).and_then(|extent| extent.get_short_row_counts()) else {
        return LargePartitions::Streamed(create_streaming_test(node));
    };
    let row_count = PART_ROW_COUNT + 16 * (overlap[0] + overlap[1]);
    LargePartitions::Divided(Division { row_count, byte_count: usize::MAX, overlap })
}

pub(crate) fn run_window(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    split_keyed_batches(compute_window_batches(&node, Arc::clone(&context)), &context)
}

fn split_keyed_batches(batches: KeyedBatchStream, context: &TaskContext) -> BatchStream {
    let batch_size = context.session_config().batch_size();
    batches.map_ok(move |batch| split_into_batches(batch.rows, batch_size)).try_flatten().boxed()
}

fn get_partition_keys(node: &Plan) -> Option<&[Expression]> {
    Some(get_window_expressions(node)?[0].partition_by())
}

/// Returns the rows of `plan`, which has those with equal `keys` together. A sort or a window knows their partitions.
fn read_keyed_batches(plan: &Plan, keys: &[Expression], context: Arc<TaskContext>) -> KeyedBatchStream {
    if let Some(node) = get_specialized_node(plan) {
        if let Some(sort) = node.downcast_ref::<SortExec>().and_then(|sort| PartitionSort::detect(sort, keys)) {
            return sort.sort_rows(Arc::clone(node), keys.to_vec(), context).try_flatten_stream().boxed();
        }
        if get_partition_keys(node) == Some(keys) {
            return compute_window_batches(node, context);
        }
    }
    if let Some(operator) = ResumeWindows::find_in(plan)
        && get_specialized_node(plan.children()[0]).and_then(get_partition_keys) == Some(keys)
    {
        return operator.compute_batches(&Vec::from_iter(plan.children().into_iter().cloned()), context);
    }
    let plan = Arc::clone(plan);
    find_partition_starts(stream::once(async move { plan.execute(0, context) }).try_flatten().boxed(), keys.to_vec())
}

fn compute_window_batches(node: &Plan, context: Arc<TaskContext>) -> KeyedBatchStream {
    RunningWindows::new(node).compute_batches(|_| Ok(Vec::new()), context)
}

/// Returns the output of a window node that has no running function.
fn compute_framed_batches(node: Plan, context: Arc<TaskContext>) -> KeyedBatchStream {
    let (input, keys) =
        (node.children()[0], get_partition_keys(&node).expect("is_supported checked the type").to_vec());
    let batches = read_keyed_batches(input, &keys, Arc::clone(&context));
    let chunks = read_partitions(batches, input.schema(), choose_large_partitions(&node), &context);
    let process_chunk = move |chunk: Result<Chunk>| match chunk? {
        Chunk::Partitions(partitions) => {
            let rows = compute_windows(&node, &partitions)?;
            let starts = partitions.ranges[usize::from(partitions.is_continued)..].iter().map(|range| range.start);
            let batch = KeyedBatch { rows, starts: starts.collect(), is_closed: partitions.is_closed };
            Result::<_>::Ok(stream::iter((batch.rows.num_rows() > 0).then_some(Ok(batch))).boxed())
        }
        Chunk::TooLarge(batches) if can_compute_in_parts(&node) => {
            Ok(find_partition_starts(compute_in_parts(Arc::clone(&node), batches, Arc::clone(&context)), Vec::new()))
        }
        Chunk::TooLarge(batches) => {
            let batches = compute_large_partition(Arc::clone(&node), batches, Arc::clone(&context));
            Ok(find_partition_starts(batches.try_flatten_stream().boxed(), Vec::new()))
        }
    };
    chunks.map(process_chunk).try_flatten().boxed()
}

fn compute_windows(node: &Plan, partitions: &Partitions) -> Result<RecordBatch> {
    let mut frames = FrameCache::new(partitions);
    let mut columns = partitions.rows.columns().to_vec();
    for window in get_window_expressions(node).expect("is_supported checked the type") {
        columns.push(kernels::evaluate_window(window.as_ref(), partitions, &mut frames)?);
    }
    Ok(RecordBatch::try_new(node.schema(), columns)?.slice(partitions.own_rows.start, partitions.own_rows.len()))
}
