//! Separates the rows whose windows may reach into another cell.
//!
//! A cell has a contiguous part of each partition. A row is deferred if a frame of it reaches beyond that part. The
//! side output has the deferred rows, their neighbors in the cell, and the rows that other cells' deferred rows can
//! reach. Invariant: in the union of all side outputs, every deferred row has the frame that it has in the whole input.
//! That also holds if a part is cut into smaller ones, so a part that exceeds memory is.

use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
    evaluate_to_array,
};
use datafusion::arrow::array::{
    Array, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, UInt32Array, UInt64Array,
};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::WindowFrameUnits;
use datafusion::physical_plan::WindowExpr;
use futures::stream::{BoxStream, Fuse};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::call::{has_exclusion, parse_nth_value};
use super::frames::get_bound_offset;
use super::partitions::{Chunk, Division, LargePartitions, PART_ROW_COUNT, Partitions, read_partitions};
use super::{WindowCall, read_keyed_batches};
use crate::batch_buffer::BatchBuffer;
use crate::batches::{select_rows, split_into_batches};
use crate::spill::get_memory_share;

/// The sort and the window operator below hold the same rows.
const PART_MEMORY_DIVISOR: usize = 8;
const MAX_SHORT_ROW_COUNT: u64 = 10_000;
/// Each cut defers rows, so a part has this many rows for each row of the extent.
const PART_ROWS_PER_REACH_ROW: usize = 1000;

/// How far the frames of a row extend before it and after it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameExtent {
    pub row_counts: [u64; 2],
    /// In units of the first order key, which is then a 64-bit integer.
    pub distances: [u64; 2],
}

impl FrameExtent {
    /// Returns `None` if `window` may read a row at any distance.
    pub fn find(window: &dyn WindowExpr, input_schema: &Schema) -> Option<Self> {
        let get_extents = |first: i64, last: i64| [first.min(0).unsigned_abs(), last.max(0).unsigned_abs()];
        match WindowCall::parse(window) {
            Some(WindowCall::Shift { offset, ignores_nulls: false, .. }) => {
                return Some(Self { row_counts: get_extents(offset, offset), ..Self::default() });
            }
            Some(WindowCall::FrameEdge { .. } | WindowCall::Aggregate { .. }) => {}
            None if has_exclusion(window) || parse_nth_value(window).is_some() => {}
            _ => return None,
        }
        let frame = window.get_window_frame();
        let extents = get_extents(get_bound_offset(&frame.start_bound)??, get_bound_offset(&frame.end_bound)??);
        let has_integer_key =
            matches!(window.order_by(), [key] if matches!(key.expr.data_type(input_schema), Ok(DataType::Int64)));
        match frame.units {
            WindowFrameUnits::Rows => Some(Self { row_counts: extents, ..Self::default() }),
            // A distance that is not zero keeps peers together.
            WindowFrameUnits::Range if has_integer_key => {
                Some(Self { distances: [extents[0].max(1), extents[1]], ..Self::default() })
            }
            _ => None,
        }
    }

    /// Returns `row_counts`, if the extent has no distance and few rows.
    pub(super) fn get_short_row_counts(&self) -> Option<[usize; 2]> {
        let is_short =
            self.distances == [0, 0] && self.row_counts.iter().all(|&row_count| row_count <= MAX_SHORT_ROW_COUNT);
        is_short.then(|| self.row_counts.map(|row_count| row_count as usize))
    }

    pub fn merge_extents(self, other: Self) -> Self {
        let merge_pairs = |left: [u64; 2], right: [u64; 2]| [left[0].max(right[0]), left[1].max(right[1])];
        Self {
            row_counts: merge_pairs(self.row_counts, other.row_counts),
            distances: merge_pairs(self.distances, other.distances),
        }
    }
}

/// The rows of one partition, for measuring distances in both units.
struct PartitionRows<'a> {
    row_count: usize,
    /// The first order key, if the extent has a distance, and the rows in which it is not null.
    times: &'a [i64],
    valid_rows: Range<usize>,
}

impl PartitionRows<'_> {
    /// Returns the number of rows, counted from the first (`side` 0) or last row, that covers the first `row_count` rows
    /// and every row within `extra_rows` or `distance` after them. With `row_count` 0 the distance is from the edge row.
    fn extend_edge(&self, side: usize, row_count: usize, extra_rows: u64, distance: u64) -> usize {
        let by_rows = row_count.saturating_add(extra_rows as usize).min(self.row_count);
        if self.times.is_empty() || (row_count == 0 && distance == 0) {
            return by_rows;
        }
        let times = &self.times[self.valid_rows.clone()];
        let null_count = [self.valid_rows.start, self.row_count - self.valid_rows.end][side];
        // Rows with a NULL time are peers.
        if times.is_empty() || row_count > null_count + times.len() {
            return self.row_count;
        }
        let ordinal = row_count.saturating_sub(null_count + 1).min(times.len() - 1);
        let time_count = match side {
            0 => ordinal + times[ordinal..].partition_point(|time| time.abs_diff(times[ordinal]) <= distance),
            _ => {
                let index = times.len() - 1 - ordinal;
                times.len() - times[..index].partition_point(|time| time.abs_diff(times[index]) > distance)
            }
        };
        by_rows.max(null_count + time_count)
    }

    /// Returns the number of deferred rows and of side output rows at the start (`side` 0) or the end.
    fn measure_edge(&self, side: usize, extent: &FrameExtent) -> (usize, usize) {
        let deferred_count = self.extend_edge(side, 0, extent.row_counts[side], extent.distances[side]);
        let covered_count =
            self.extend_edge(side, deferred_count, extent.row_counts[1 - side], extent.distances[1 - side]);
        (deferred_count, covered_count)
    }
}

/// Emits the rows that are not deferred. Its input is sorted by the partition keys and the window's order.
#[derive(Debug, Clone)]
pub struct SplitBoundaryRows {
    keys: Vec<Expression>,
    time: Expression,
    extent: FrameExtent,
    /// Appends each row's `cell_row_number`, and that of the first row of its part, for a later split in the same task.
    appends_row_numbers: bool,
    run: Arc<Mutex<Run>>,
}

#[derive(Default)]
struct Run {
    /// The input, and the side output so far.
    state: Option<(Fuse<BoxStream<'static, Result<Chunk>>>, BatchBuffer)>,
    /// The number of input rows so far.
    row_count: u64,
    /// The numbered rows that the side output has passed, which the side output of the later split still needs.
    unread_rows: Option<BatchBuffer>,
}

impl std::fmt::Debug for Run {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Run").finish_non_exhaustive()
    }
}

/// Appends `cell_row_number` and a last column to `input_schema`.
fn append_marker_fields(input_schema: &Schema, last_name: &str, last_type: DataType) -> SchemaRef {
    let mut fields = input_schema.fields().to_vec();
    fields.extend(
        [("cell_row_number", DataType::UInt64), (last_name, last_type)]
            .map(|(name, data_type)| Arc::new(Field::new(name, data_type, false))),
    );
    Arc::new(Schema::new(fields))
}

fn create_side_schema(input_schema: &Schema) -> SchemaRef {
    append_marker_fields(input_schema, "is_deferred", DataType::Boolean)
}

fn create_numbered_schema(input_schema: &Schema) -> SchemaRef {
    append_marker_fields(input_schema, "part_number", DataType::UInt64)
}

fn append_row_numbers(Partitions { rows, ranges, .. }: &Partitions, first_row_number: u64) -> Result<RecordBatch> {
    let row_numbers = UInt64Array::from_iter_values(first_row_number..first_row_number + rows.num_rows() as u64);
    let mut part_numbers = vec![0; rows.num_rows()];
    ranges.iter().for_each(|range| part_numbers[range.clone()].fill(first_row_number + range.start as u64));
    let columns = [rows.columns(), &[Arc::new(row_numbers), Arc::new(UInt64Array::from(part_numbers))]].concat();
    Ok(RecordBatch::try_new(create_numbered_schema(rows.schema_ref()), columns)?)
}

impl SplitBoundaryRows {
    /// `time` is the first order key.
    pub fn new(keys: Vec<Expression>, time: Expression, extent: FrameExtent, appends_row_numbers: bool) -> Self {
        Self { keys, time, extent, appends_row_numbers, run: Arc::default() }
    }

    /// Returns the rows that are not deferred, and the side output's rows.
    fn split_rows(&self, partitions: &Partitions, first_row_number: u64) -> Result<(Vec<RecordBatch>, RecordBatch)> {
        let Partitions { rows, ranges, .. } = partitions;
        let times = (self.extent.distances != [0, 0]).then(|| evaluate_to_array(&self.time, rows)).transpose()?;
        let mut is_final = BooleanBufferBuilder::new(rows.num_rows());
        let (mut side_rows, mut is_deferred) = (Vec::new(), Vec::new());
        for range in ranges {
            let mut partition = PartitionRows { row_count: range.len(), times: &[], valid_rows: 0..0 };
            if let Some(times) = &times {
                let null_count = times.nulls().map_or(0, |nulls| nulls.slice(range.start, range.len()).null_count());
                let first_valid_row = if times.is_null(range.start) { null_count } else { 0 };
                partition.valid_rows = first_valid_row..first_valid_row + range.len() - null_count;
                partition.times = &times.as_primitive::<Int64Type>().values()[range.clone()];
            }
            let [(head_deferred, head_covered), (tail_deferred, tail_covered)] =
                [0, 1].map(|side| partition.measure_edge(side, &self.extent));
            let final_rows = range.start + head_deferred..(range.end - tail_deferred).max(range.start + head_deferred);
            is_final.append_n(head_deferred, false);
            is_final.append_n(final_rows.len(), true);
            is_final.append_n(range.end - final_rows.end, false);
            let head = range.start..range.start + head_covered;
            for row_index in head.clone().chain((range.end - tail_covered).max(head.end)..range.end) {
                side_rows.push(row_index as u32);
                is_deferred.push(!final_rows.contains(&row_index));
            }
        }
        let side_rows = UInt32Array::from(side_rows);
        let mut columns = take_record_batch(rows, &side_rows)?.columns().to_vec();
        let row_numbers: UInt64Array = side_rows.unary(|row_index| first_row_number + u64::from(row_index));
        columns.extend([Arc::new(row_numbers) as _, Arc::new(BooleanArray::from(is_deferred)) as _]);
        let side_batch = RecordBatch::try_new(create_side_schema(rows.schema_ref()), columns)?;
        let numbered_rows =
            self.appends_row_numbers.then(|| append_row_numbers(partitions, first_row_number)).transpose()?;
        Ok((select_rows(numbered_rows.as_ref().unwrap_or(rows), is_final.finish())?, side_batch))
    }

    async fn process_next_chunk(&self, input: &Plan, context: &Arc<TaskContext>) -> Result<Option<Vec<RecordBatch>>> {
        let run = &mut *self.run.lock().await;
        let (chunks, side_rows) = run.state.get_or_insert_with(|| {
            let count_part_rows =
                |[before, after]: [usize; 2]| PART_ROW_COUNT + PART_ROWS_PER_REACH_ROW * (before + after);
            let row_count = self.extent.get_short_row_counts().map_or(usize::MAX, count_part_rows);
            let division =
                Division { row_count, byte_count: get_memory_share(context, PART_MEMORY_DIVISOR), overlap: [0, 0] };
            let batches = read_keyed_batches(input, &self.keys, Arc::clone(context));
            let chunks = read_partitions(batches, input.schema(), LargePartitions::Divided(division), context);
            (chunks.fuse(), BatchBuffer::new(create_side_schema(&input.schema()), context))
        });
        let partitions = match chunks.try_next().await? {
            Some(Chunk::Partitions(partitions)) => partitions,
            Some(Chunk::TooLarge(_)) => return internal_err!("a window partition was not cut"),
            None => return Ok(None),
        };
        let (final_rows, side_batch) = self.split_rows(&partitions, run.row_count)?;
        run.row_count += partitions.rows.num_rows() as u64;
        side_rows.push_batch(side_batch)?;
        Ok(Some(final_rows))
    }
}

impl Operator for SplitBoundaryRows {
    const NAME: &'static str = "SplitBoundaryRowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(if self.appends_row_numbers { create_numbered_schema(&children[0].schema()) } else { children[0].schema() })
    }

    fn describe_parameters(&self) -> String {
        format!("row_counts={:?}, distances={:?}", self.extent.row_counts, self.extent.distances)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let batch_size = context.session_config().batch_size();
        let chunks = stream::try_unfold((self.clone(), Arc::clone(&children[0]), context), async |state| {
            Result::<_>::Ok(state.0.process_next_chunk(&state.1, &state.2).await?.map(|rows| (rows, state)))
        });
        let run = Arc::clone(&self.run);
        let unread_rows = async move { stream::iter(run.lock().await.unread_rows.take()) };
        Ok(chunks
            .map_ok(|parts| stream::iter(parts).map(Ok))
            .try_flatten()
            .chain(unread_rows.flatten_stream().flat_map(|rows| rows.read_batches()))
            .map_ok(move |rows| split_into_batches(rows, batch_size))
            .try_flatten()
            .boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let (keys, time) = (context.encode_expressions(&self.keys)?, context.encode_expression(&self.time)?);
        encode_record(&(keys, time, self.extent, self.appends_row_numbers))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (keys, time, extent, appends_row_numbers): (Vec<Vec<u8>>, Vec<u8>, _, _) = decode_record(bytes)?;
        let schema = children[0].schema();
        let (keys, time) = (context.decode_expressions(&keys, &schema)?, context.decode_expression(&time, &schema)?);
        Ok(Self::new(keys, time, extent, appends_row_numbers))
    }
}

/// The side output of its child, a [`SplitBoundaryRows`] node whose other consumer has finished or stopped. It appends
/// a column that orders tied rows as the cell did, and one that is true for the deferred rows.
#[derive(Debug, Clone)]
pub struct ReadBoundaryRows;

impl Operator for ReadBoundaryRows {
    const NAME: &'static str = "ReadBoundaryRowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(create_side_schema(&children[0].children()[0].schema()))
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let splitter = SplitBoundaryRows::find_in(&children[0]).cloned();
        let splitter =
            splitter.ok_or_else(|| internal_datafusion_err!("{} needs a {}", Self::NAME, SplitBoundaryRows::NAME))?;
        let input = Arc::clone(children[0].children()[0]);
        let mut unread_rows = BatchBuffer::new(children[0].schema(), &context);
        let batches = async move {
            while let Some(batches) = splitter.process_next_chunk(&input, &context).await? {
                let mut batches = batches.into_iter().filter(|_| splitter.appends_row_numbers);
                batches.try_for_each(|batch| unread_rows.push_batch(batch))?;
            }
            let mut run = splitter.run.lock().await;
            run.unread_rows.get_or_insert(unread_rows);
            Result::<_>::Ok(stream::iter(run.state.as_ref().map(|(_, side_rows)| side_rows.read_batches())).flatten())
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn decode(_: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self)
    }
}
