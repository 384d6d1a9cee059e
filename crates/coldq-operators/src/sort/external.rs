//! Sorts input that exceeds memory: writes sorted runs to disk, and merges them.
//!
//! DataFusion's external sort fills the memory pool before it spills, and then fails if the encoded keys of its
//! in-memory merge need more than it kept free.

use coldq_fragment::{BatchStream, BufferedRows};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::{SortedSpillFile, StreamingMergeBuilder};
use futures::{StreamExt, TryStreamExt};

use crate::batches::{compact_batch, concatenate_batches, limit_batch_size};
use crate::get_slice_memory_size;
use crate::sort::packed::sort_row_indices;
use crate::spill::{adapt_compression, create_spill_manager, get_memory_share};

/// The rows that were buffered before the input proved too large take up to two thirds of the pool. A run takes this
/// part of it, and as much again while it is sorted.
const RUNS_PER_POOL: usize = 8;
/// The merge holds a few batches of each run.
const RUN_BATCH_ROW_COUNT: usize = 2048;
const RUN_BATCH_BYTES: usize = 512 << 10;

/// Returns the rows of `input`, of which there is at least one, in the order of `keys`: all, or the first `fetch`.
pub(crate) async fn sort_externally(
    mut input: BatchStream,
    schema: SchemaRef,
    keys: &LexOrdering,
    fetch: Option<usize>,
    context: &TaskContext,
) -> Result<BatchStream> {
    let manager = create_spill_manager(schema.clone(), context);
    let max_run_bytes = get_memory_share(context, RUNS_PER_POOL);
    let (mut runs, mut is_finished, mut batch_size) = (Vec::new(), false, context.session_config().batch_size());
    let mut row_count = 0;
    while !is_finished {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while !is_finished && byte_count <= max_run_bytes {
            match input.try_next().await? {
                Some(batch) => {
                    byte_count += get_slice_memory_size(&batch)? + 8 * (keys.len() + 1) * batch.num_rows();
                    batches.push(compact_batch(batch)?);
                }
                None => is_finished = true,
            }
        }
        let manager = adapt_compression(&manager, context.session_config().get_extension().as_deref());
        let rows = concatenate_batches(schema.clone(), batches)?;
        // The merge holds a row's key and its copy in the output too.
        batch_size = limit_batch_size(batch_size, rows.num_rows(), 4 * byte_count);
        let run_batch_size = (RUN_BATCH_BYTES * rows.num_rows() / byte_count.max(1)).clamp(1, RUN_BATCH_ROW_COUNT);
        row_count += rows.num_rows();
        runs.extend(write_run(&rows, keys, run_batch_size, &manager)?);
    }
    let merge = StreamingMergeBuilder::new()
        .with_sorted_spill_files(runs)
        .with_spill_manager(manager)
        .with_schema(schema)
        .with_expressions(keys)
        .with_fetch(fetch)
        .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
        .with_batch_size(batch_size)
        .with_reservation(MemoryConsumer::new("merging sorted runs").register(context.memory_pool()));
    Ok(BufferedRows::new(row_count.min(fetch.unwrap_or(usize::MAX)), context).count_batches(merge.build()?.boxed()))
}

/// Returns `None` if `rows` is empty.
fn write_run(
    rows: &RecordBatch,
    keys: &LexOrdering,
    batch_size: usize,
    manager: &SpillManager,
) -> Result<Option<SortedSpillFile>> {
    let mut file = manager.create_in_progress_file("sorting")?;
    let mut max_record_batch_memory = 0;
    for row_indices in sort_row_indices(rows, keys)?.chunks(batch_size) {
        let batch = take_record_batch(rows, &UInt32Array::from(row_indices.to_vec()))?;
        max_record_batch_memory = max_record_batch_memory.max(file.append_batch(&batch)?);
    }
    Ok(file.finish()?.map(|file| SortedSpillFile { file, max_record_batch_memory }))
}
