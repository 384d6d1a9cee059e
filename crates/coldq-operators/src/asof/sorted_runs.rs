//! Rows on disk, in runs that are sorted by key and time. Each run has blocks that can be read separately.
//!
//! A chunk of sorted left rows covers a short range of keys and times, and so needs few blocks of each right run.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use coldq_encoding::{SliceBuffer, SliceDecoder};
use coldq_fragment::{BatchStream, Expression, evaluate_expressions};
use datafusion::arrow::array::{Array, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{SortOptions, take_record_batch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, UnboundedMemoryPool};
use datafusion::execution::{SpillFile, TaskContext};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::ties::TieBreakers;
use super::{AsofSpecification, Direction};
use crate::batches::{compact_batch, concatenate_batches};
use crate::get_slice_memory_size;
use crate::spill::get_memory_share;
use crate::spilled_partitions::convert_encoding_error;
use crate::time_encoding::EncodedTime;

/// A run takes this fraction of the memory pool, and up to three times as much while it is sorted.
const RUN_MEMORY_DIVISOR: usize = 12;
const SORT_BYTES_PER_ROW: usize = 32;
const BLOCKS_PER_RUN: usize = 256;
/// A merge holds up to two blocks of each run, so it needs at most as much memory as one run.
const MAX_MERGED_RUN_COUNT: usize = BLOCKS_PER_RUN / 2;
const BLOCKS_PER_MERGED_BATCH: usize = 8;
/// Bounds the memory for the first sort key of each block. Blocks with equal prefixes are read together.
const MAX_PREFIX_BYTES: usize = 512;
/// The shares of the disk up to which right and left runs are written. The task's other operators need the rest.
const MAX_RIGHT_DISK_SHARE: f64 = 0.75;
const MAX_LEFT_DISK_SHARE: f64 = 0.875;

struct Block {
    first_key_prefix: Vec<u8>,
    byte_range: Range<u64>,
    row_count: usize,
}

struct Run {
    blocks: Vec<Block>,
    schema: SchemaRef,
    file: Arc<dyn SpillFile>,
}

impl Run {
    /// Writes the rows at `row_indices`, which are in the order of `sort_keys`. Returns `None` if they do not fit in
    /// `max_disk_share` of the disk, beside all other files.
    fn write_rows(
        rows: &RecordBatch,
        row_indices: &[u32],
        sort_keys: &Rows,
        max_disk_share: f64,
        context: &TaskContext,
    ) -> Result<Option<Arc<Self>>> {
        let disk = Arc::clone(&context.runtime_env().disk_manager);
        let max_disk_bytes = (disk.max_temp_directory_size() as f64 * max_disk_share) as u64;
        let file = disk.create_tmp_file("sorting an input of an ASOF join")?;
        let (mut writer, mut buffer) = (file.open_writer()?, SliceBuffer::new(rows.schema(), 1));
        let (mut blocks, mut offset) = (Vec::new(), 0);
        for block_indices in row_indices.chunks(rows.num_rows().div_ceil(BLOCKS_PER_RUN)) {
            let block_rows = take_record_batch(rows, &UInt32Array::from(block_indices.to_vec()))?;
            buffer.append(block_rows, None).map_err(convert_encoding_error)?;
            let bytes = buffer.encode_slices().map_err(convert_encoding_error)?.remove(0).bytes;
            if disk.used_disk_space() + bytes.len() as u64 > max_disk_bytes {
                return Ok(None);
            }
            writer.write_all(&bytes)?;
            let first_key_prefix = get_key_prefix(sort_keys, block_indices[0] as usize).to_vec();
            let byte_range = offset..offset + bytes.len() as u64;
            offset = byte_range.end;
            blocks.push(Block { first_key_prefix, byte_range, row_count: block_indices.len() });
        }
        writer.finish()?;
        Ok(Some(Arc::new(Self { blocks, schema: rows.schema(), file })))
    }

    fn read_block(&self, block_index: usize) -> Result<Vec<RecordBatch>> {
        let Range { start, end } = self.blocks[block_index].byte_range;
        let path = self.file.path().ok_or_else(|| internal_datafusion_err!("a sorted run is not a local file"))?;
        let mut bytes = vec![0; (end - start) as usize];
        File::open(path)?.read_exact_at(&mut bytes, start)?;
        let mut decoder = SliceDecoder::new(Arc::clone(&self.schema));
        decoder.push_chunk(bytes.into());
        let batches = std::iter::from_fn(|| decoder.decode_next_batch().transpose()).try_collect();
        batches.and_then(|batches| decoder.finish().map(|()| batches)).map_err(convert_encoding_error)
    }

    fn read_blocks(self: Arc<Self>, block_indices: Vec<usize>) -> BatchStream {
        let blocks = stream::iter(block_indices).then(async |block_index| {
            tokio::task::consume_budget().await;
            block_index
        });
        let read_batches = move |block_index| self.read_block(block_index).map(|rows| stream::iter(rows).map(Ok));
        blocks.map(read_batches).try_flatten().boxed()
    }

    /// Returns the blocks with the rows from `minimum` to `maximum`, and with the last row before them.
    fn find_blocks(&self, minimum: &[u8], maximum: &[u8]) -> Range<usize> {
        let lower_count = self.blocks.partition_point(|block| *block.first_key_prefix < *minimum);
        lower_count.saturating_sub(1)..self.blocks.partition_point(|block| *block.first_key_prefix <= *maximum)
    }
}

/// Returns the order in which the match of a left row is the last right row that does not follow it.
fn create_ordering(keys: &[Expression], time: &Expression, direction: Direction) -> Vec<PhysicalSortExpr> {
    let time = PhysicalSortExpr::new(Arc::clone(time), SortOptions::new(direction == Direction::Forward, true));
    keys.iter().cloned().map(PhysicalSortExpr::new_default).chain([time]).collect()
}

/// Returns bytes that compare like `rows` in `ordering`, and the rows that have no NULL in any of its keys.
fn encode_sort_keys(ordering: &[PhysicalSortExpr], rows: &RecordBatch) -> Result<(Rows, Option<NullBuffer>)> {
    let columns = evaluate_expressions(ordering.iter().map(|key| &key.expr), rows)?;
    let mut columns = columns.iter().map(normalize_floats).collect_vec();
    // The join takes all NaN times as equal, whatever their bits.
    if let Some(time) = columns.last_mut().filter(|time| time.data_type().is_floating()) {
        *time = Arc::new(Int64Array::new(i64::encode_array(time, false)?.into(), time.logical_nulls()));
    }
    let fields = std::iter::zip(&columns, ordering)
        .map(|(column, key)| SortField::new_with_options(column.data_type().clone(), key.options));
    let nulls = columns.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.logical_nulls().as_ref()));
    Ok((RowConverter::new(fields.collect())?.convert_columns(&columns)?, nulls))
}

fn get_key_prefix(sort_keys: &Rows, row_index: usize) -> &[u8] {
    let bytes = sort_keys.row(row_index).data();
    &bytes[..bytes.len().min(MAX_PREFIX_BYTES)]
}

fn sort_row_indices(sort_keys: &Rows) -> Vec<u32> {
    let mut row_indices = (0..sort_keys.num_rows() as u32).collect_vec();
    row_indices.sort_by_key(|&row_index| sort_keys.row(row_index as usize).data());
    row_indices
}

/// Returns the rows of the next run, or `None` after the last one. `batches` must be fused.
async fn read_run_rows(batches: &mut BatchStream, context: &TaskContext) -> Result<Option<RecordBatch>> {
    let (mut run_batches, mut byte_count) = (Vec::new(), 0);
    while byte_count <= get_memory_share(context, RUN_MEMORY_DIVISOR)
        && let Some(batch) = batches.try_next().await?
    {
        byte_count += get_slice_memory_size(&batch)? + SORT_BYTES_PER_ROW * batch.num_rows();
        run_batches.extend((batch.num_rows() > 0).then(|| compact_batch(batch)).transpose()?);
    }
    run_batches.first().map(RecordBatch::schema).map(|schema| concatenate_batches(schema, run_batches)).transpose()
}

/// The right rows that can be a match. Each run has at most one row with a given key and time.
pub(super) struct SortedRightRows {
    runs: Vec<Arc<Run>>,
}

impl SortedRightRows {
    /// Returns `None` if the disk has no room for `batches`.
    pub async fn write_batches(
        batches: BatchStream,
        specification: &AsofSpecification,
        context: &TaskContext,
    ) -> Result<Option<Self>> {
        let ordering = create_ordering(&specification.right_keys, &specification.right_time, specification.direction);
        let (mut batches, mut runs) = (batches.fuse().boxed(), Vec::new());
        while let Some(rows) = read_run_rows(&mut batches, context).await? {
            let (sort_keys, nulls) = encode_sort_keys(&ordering, &rows)?;
            let mut row_indices = sort_row_indices(&sort_keys);
            row_indices.retain(|&row_index| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index as usize)));
            let tie_breakers = TieBreakers::evaluate(specification, &rows)?;
            let compare_ties = tie_breakers.create_comparator(&tie_breakers);
            row_indices.dedup_by(|later, kept| {
                let is_tied = sort_keys.row(*later as usize) == sort_keys.row(*kept as usize);
                if is_tied && compare_ties(*later as usize, *kept as usize).is_gt() {
                    *kept = *later;
                }
                is_tied
            });
            match Run::write_rows(&rows, &row_indices, &sort_keys, MAX_RIGHT_DISK_SHARE, context)? {
                Some(run) => runs.push(run),
                None => return Ok(None),
            }
        }
        Ok(Some(Self { runs }))
    }

    /// Returns right rows that include every match of `left_batches`, which may have any order.
    pub fn read_candidates(
        &self,
        left_batches: &[RecordBatch],
        specification: &AsofSpecification,
    ) -> Result<BatchStream> {
        let mut key_ranges = Vec::new();
        for (probe, batch) in itertools::iproduct!(&specification.probes, left_batches) {
            let ordering = create_ordering(&specification.left_keys, &probe.left_time, specification.direction);
            let (sort_keys, nulls) = encode_sort_keys(&ordering, batch)?;
            let is_valid = |&row_index: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
            let prefixes = (0..batch.num_rows()).filter(is_valid).map(|index| get_key_prefix(&sort_keys, index));
            let bounds = prefixes.minmax().into_option();
            key_ranges.extend(bounds.map(|(minimum, maximum)| (minimum.to_vec(), maximum.to_vec())));
        }
        let read_run = |run: &Arc<Run>| {
            let block_indices = key_ranges.iter().flat_map(|(minimum, maximum)| run.find_blocks(minimum, maximum));
            Arc::clone(run).read_blocks(block_indices.sorted_unstable().dedup().collect())
        };
        Ok(stream::iter(self.runs.iter().map(read_run).collect_vec()).flatten().boxed())
    }
}

/// Returns the rows of `batches` in sorted segments, each as long as the disk and the memory for a merge allow.
///
/// The probes of a join are shifts of one time, so the order of the first one suits them all.
pub(super) fn sort_left_rows(
    batches: BatchStream,
    specification: &AsofSpecification,
    context: Arc<TaskContext>,
) -> BatchStream {
    let ordering =
        create_ordering(&specification.left_keys, &specification.probes[0].left_time, specification.direction);
    let state = (batches.fuse().boxed(), ordering, context);
    let segments = stream::try_unfold(state, async |(mut batches, ordering, context)| {
        let (mut runs, mut unwritten_rows) = (Vec::new(), None);
        while runs.len() < MAX_MERGED_RUN_COUNT
            && unwritten_rows.is_none()
            && let Some(rows) = read_run_rows(&mut batches, &context).await?
        {
            let (sort_keys, _) = encode_sort_keys(&ordering, &rows)?;
            let row_indices = sort_row_indices(&sort_keys);
            match Run::write_rows(&rows, &row_indices, &sort_keys, MAX_LEFT_DISK_SHARE, &context)? {
                Some(run) => runs.push(run),
                None => unwritten_rows = Some(take_sorted_batches(rows, row_indices)),
            }
        }
        let segments = unwritten_rows.into_iter().chain(merge_runs(runs, &ordering, &context)?).collect_vec();
        let segments = (!segments.is_empty()).then(|| stream::iter(segments).flatten());
        Result::<_>::Ok(segments.map(|segments| (segments, (batches, ordering, context))))
    });
    segments.try_flatten().boxed()
}

fn take_sorted_batches(rows: RecordBatch, row_indices: Vec<u32>) -> BatchStream {
    let batch_size = BLOCKS_PER_MERGED_BATCH * row_indices.len().div_ceil(BLOCKS_PER_RUN);
    let batch_indices = row_indices.chunks(batch_size).map(|indices| UInt32Array::from(indices.to_vec())).collect_vec();
    stream::iter(batch_indices).map(move |indices| Ok(take_record_batch(&rows, &indices)?)).boxed()
}

/// Returns `None` if there are no `runs`.
fn merge_runs(
    runs: Vec<Arc<Run>>,
    ordering: &[PhysicalSortExpr],
    context: &TaskContext,
) -> Result<Option<BatchStream>> {
    let Some(first_run) = runs.first() else { return Ok(None) };
    let (schema, batch_size) = (Arc::clone(&first_run.schema), BLOCKS_PER_MERGED_BATCH * first_run.blocks[0].row_count);
    let read_run = |run: Arc<Run>| {
        let block_indices = (0..run.blocks.len()).collect();
        Box::pin(RecordBatchStreamAdapter::new(Arc::clone(&schema), run.read_blocks(block_indices))) as _
    };
    let ordering = LexOrdering::new(ordering.iter().cloned()).expect("the ordering has the time");
    // The merge takes the place of a run, and must not fail because a later operator has filled the task's pool.
    let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
    let merge = StreamingMergeBuilder::new()
        .with_streams(runs.into_iter().map(read_run).collect())
        .with_schema(schema)
        .with_expressions(&ordering)
        .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
        .with_batch_size(batch_size.min(context.session_config().batch_size()))
        .with_reservation(MemoryConsumer::new("merging sorted runs").register(&pool));
    Ok(Some(merge.build()?.boxed()))
}
