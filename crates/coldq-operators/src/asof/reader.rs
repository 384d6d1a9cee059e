//! Joins two inputs of any size within the task's memory.
//!
//! | Inputs | Method |
//! |---|---|
//! | The left one fits | index it, and stream the right one |
//! | The right one fits, and the left one is larger | index it, and stream the left one |
//! | Neither fits | one pass over the right input for each chunk of the left one |
//! | The matches of a chunk do not fit | start again with smaller chunks |
//! | The operators of the left input hold the memory for a chunk | move its rows to disk first |
//! | That would take many passes | divide both on disk by the hash of their keys, and join each pair of parts |

use std::sync::Arc;
use std::sync::atomic::Ordering;

use coldq_fragment::{BatchStream, ExchangeInput, Expression, Operator, Plan, evaluate_expressions};
use coldq_scan::TableScanExec;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::source::DataSourceExec;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::chunk::JoinedChunk;
use super::exec::ChunkStream;
use super::joiner::ChunkJoiner;
use super::right_index::{INDEX_BYTES_PER_RIGHT_ROW, RightIndex};
use super::{AsofSpecification, ShareRightScan};
use crate::batch_buffer::BatchBuffer;
use crate::batches::{compact_batch, concatenate_batches, split_into_batches};
use crate::specialize::get_specialized_node;
use crate::spill::{BufferedInput, MAX_SPILL_DEPTH, MemoryBudget, StreamSource, buffer_input_within, get_memory_share};
use crate::spilled_partitions::{SpilledPartition, spill_partitions};
use crate::time_encoding::EncodedTime;
use crate::{BufferRows, get_slice_memory_size};

/// The index's bytes for each probe of a left row, while it is built.
pub const INDEX_BYTES_PER_PROBE: usize = 16;
/// Its further bytes for each probe whose time is in the task's cell.
pub const INDEX_BYTES_PER_LOCAL_PROBE: usize = 48;
/// A chunk of left rows takes at most this fraction of the memory pool.
const CHUNK_MEMORY_DIVISOR: usize = 3;
const MAXIMUM_CHUNK_BYTES: usize = 512 << 20;
/// A chunk leaves room for as many bytes of matches, and this fraction of the pool for right batches.
const SPARE_MEMORY_DIVISOR: usize = 8;
/// Writing the right input to disk and reading it back costs about this many passes over it.
const MAX_PASS_COUNT: f64 = 3.0;

pub(super) struct JoinInputs {
    pub left_batches: BatchStream,
    pub left_schema: SchemaRef,
    pub right: Plan,
    pub history: Option<Plan>,
    pub specification: Arc<AsofSpecification>,
    pub probe_filters: Vec<Expression>,
    /// A cell needs the latest right row of every key, even if it has no left rows.
    pub needs_latest_rows: bool,
    pub may_index_right: bool,
    /// True while the operators of the left input may have reservations, which they release after their last row.
    pub may_left_hold_memory: bool,
    /// How often the inputs have been divided on disk.
    pub spill_depth: u64,
    pub context: Arc<TaskContext>,
}

pub(super) fn join_inputs<T: EncodedTime>(inputs: JoinInputs) -> ChunkStream {
    let max_chunk_bytes = get_memory_share(&inputs.context, CHUNK_MEMORY_DIVISOR).min(MAXIMUM_CHUNK_BYTES);
    let reader = ChunkReader { inputs, max_chunk_bytes, right_rows: None, is_left_finished: false, pass_count: 0.0 };
    stream::try_unfold(Some(reader), |reader| async move {
        match reader {
            Some(reader) => reader.join_next_rows::<T>().await.map(Some),
            None => Ok(None),
        }
    })
    .try_flatten()
    .boxed()
}

/// True if every execution of `plan` gives the same rows.
pub(super) fn is_repeatable(plan: &Plan) -> Result<bool> {
    let result = plan.apply(|node| {
        if BufferRows::find_in(node).is_some() || ShareRightScan::find_in(node).is_some() {
            return Ok(TreeNodeRecursion::Jump);
        }
        let node = get_specialized_node(node).unwrap_or(node);
        let is_source =
            node.is::<TableScanExec>() || node.is::<DataSourceExec>() || ExchangeInput::find_in(node).is_some();
        let is_stateless =
            is_source || node.is::<EmptyExec>() || node.is::<FilterExec>() || node.is::<ProjectionExec>();
        let mut has_volatile_expression = false;
        node.apply_expressions(&mut |expression| {
            has_volatile_expression |= is_volatile(expression);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_unrepeatable = !is_stateless || has_volatile_expression || node.fetch().is_some();
        Ok(if is_unrepeatable { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(result != TreeNodeRecursion::Stop)
}

struct ChunkReader {
    inputs: JoinInputs,
    /// Set if the right input is read several times, and executing it again might give other rows.
    right_rows: Option<BatchBuffer>,
    is_left_finished: bool,
    max_chunk_bytes: usize,
    /// A pass whose scan skips rows counts in part.
    pass_count: f64,
}

impl ChunkReader {
    /// Returns the next chunks, and the reader unless they are the last.
    async fn join_next_rows<T: EncodedTime>(mut self) -> Result<(ChunkStream, Option<Self>)> {
        let has_keys = !self.inputs.specification.left_keys.is_empty();
        if self.pass_count >= MAX_PASS_COUNT && has_keys && self.inputs.spill_depth < MAX_SPILL_DEPTH {
            return Ok((self.join_partitions::<T>().await?, None));
        }
        let reservation = MemoryConsumer::new("AsofJoinExec").register(self.inputs.context.memory_pool());
        let is_left_larger = self.inputs.may_index_right && self.inputs.specification.is_left_larger;
        let (batches, should_buffer_left) =
            if is_left_larger { (Vec::new(), false) } else { self.read_left_chunk(&reservation).await? };
        if !self.is_left_finished && std::mem::take(&mut self.inputs.may_index_right) {
            if let Some(index) = self.index_right_rows::<T>(&reservation).await? {
                return Ok((self.stream_left_rows(index, batches, reservation), None));
            }
            if is_left_larger {
                return Ok((stream::empty().boxed(), Some(self)));
            }
        }
        if should_buffer_left {
            self.buffer_left_rows(batches, reservation).await?;
            return Ok((stream::empty().boxed(), Some(self)));
        }
        if batches.is_empty() && !self.inputs.needs_latest_rows {
            return Ok((stream::empty().boxed(), None));
        }
        let chunk = self.join_chunk::<T>(batches, reservation).await?;
        Ok((stream::iter(chunk.map(Ok)).boxed(), (!self.is_left_finished).then_some(self)))
    }

    /// Also returns whether the chunk lacks memory that the left input may hold.
    async fn read_left_chunk(&mut self, reservation: &MemoryReservation) -> Result<(Vec<RecordBatch>, bool)> {
        let (mut batches, mut index_byte_count) = (Vec::new(), 0);
        while !self.is_left_finished
            && reservation.size() < self.max_chunk_bytes
            && (batches.is_empty() || !self.is_memory_scarce(reservation))
        {
            match self.inputs.left_batches.try_next().await? {
                Some(batch) if batch.num_rows() == 0 => {}
                Some(batch) => {
                    let batch_index_bytes = self.compute_index_bytes(&batch)?;
                    // The batch is in memory already, and ends the chunk if it exceeds the pool.
                    reservation.grow(get_slice_memory_size(&batch)? + batch_index_bytes);
                    index_byte_count += batch_index_bytes;
                    batches.push(compact_batch(batch)?);
                }
                None => self.is_left_finished = true,
            }
        }
        let should_buffer_left =
            !self.is_left_finished && self.inputs.may_left_hold_memory && self.is_memory_scarce(reservation);
        if !should_buffer_left {
            self.max_chunk_bytes = self.max_chunk_bytes.min(reservation.size()).max(1);
        }
        reservation.shrink(index_byte_count);
        Ok((batches, should_buffer_left))
    }

    /// True if the pool has no room for joining a larger chunk than the one that `reservation` covers.
    fn is_memory_scarce(&self, reservation: &MemoryReservation) -> bool {
        let context = &self.inputs.context;
        let usable_bytes = get_memory_share(context, 1) - get_memory_share(context, SPARE_MEMORY_DIVISOR);
        context.memory_pool().reserved() + reservation.size() > usable_bytes
    }

    /// Runs the left input to its end. `reservation` covers `first_batches`, which precede its remaining rows.
    async fn buffer_left_rows(
        &mut self,
        first_batches: Vec<RecordBatch>,
        reservation: MemoryReservation,
    ) -> Result<()> {
        let mut rows = BatchBuffer::new(Arc::clone(&self.inputs.left_schema), &self.inputs.context);
        first_batches.into_iter().try_for_each(|batch| rows.push_batch(batch))?;
        drop(reservation);
        while let Some(batch) = self.inputs.left_batches.try_next().await? {
            rows.push_batch(batch)?;
        }
        (self.inputs.left_batches, self.inputs.may_left_hold_memory) = (rows.read_batches(), false);
        Ok(())
    }

    fn compute_index_bytes(&self, batch: &RecordBatch) -> Result<usize> {
        let probe_count = batch.num_rows() * self.inputs.specification.probes.len();
        let filter_results = evaluate_expressions(&self.inputs.probe_filters, batch)?;
        let remote_count: usize =
            filter_results.iter().map(|is_local| is_local.len() - is_local.as_boolean().true_count()).sum();
        Ok(probe_count * INDEX_BYTES_PER_PROBE + (probe_count - remote_count) * INDEX_BYTES_PER_LOCAL_PROBE)
    }

    fn create_right_plan(&self) -> Result<Plan> {
        match &self.right_rows {
            Some(rows) => StreamSource::create_plan(rows.read_batches(), self.inputs.right.schema()),
            None => Ok(Arc::clone(&self.inputs.right)),
        }
    }

    /// Prepares for several passes over the right input, whose rows are `batches` if it has been started.
    async fn keep_right_rows(&mut self, batches: Option<BatchStream>) -> Result<()> {
        let JoinInputs { right, context, .. } = &self.inputs;
        if self.right_rows.is_none() && !is_repeatable(right)? {
            let right = batches
                .map_or_else(|| Ok(Arc::clone(right)), |batches| StreamSource::create_plan(batches, right.schema()))?;
            let batches = right.execute(0, Arc::clone(context))?;
            let context = Arc::clone(context);
            self.right_rows = Some(BatchBuffer::collect_batches(batches, &context).await?);
        }
        Ok(())
    }

    /// Returns `None` if the matches exceed memory. The next chunks then have the rows of `batches` again.
    async fn join_chunk<T: EncodedTime>(
        &mut self,
        batches: Vec<RecordBatch>,
        reservation: MemoryReservation,
    ) -> Result<Option<JoinedChunk>> {
        // An overflow may have some rows of the history. As right rows, they would hide its nearer ones from the next pass.
        if !self.is_left_finished || self.inputs.history.is_some() {
            self.keep_right_rows(None).await?;
        }
        let (right, inputs) = (self.create_right_plan()?, &mut self.inputs);
        let (specification, context) = (Arc::clone(&inputs.specification), Arc::clone(&inputs.context));
        let mut joiner = ChunkJoiner::<T>::try_new(
            specification,
            &inputs.probe_filters,
            batches,
            right.schema(),
            reservation,
            context,
        )?;
        let scan = right.downcast_ref::<TableScanExec>();
        let count_scanned_rows = |scan: &TableScanExec| scan.get_counters().rows_scanned.load(Ordering::Relaxed);
        let earlier_count = scan.map_or(0, count_scanned_rows);
        let mut overflow = match inputs.needs_latest_rows {
            true => joiner.add_cell_rows(&right).await?,
            false => joiner.add_rows_of_left_keys(&right).await?,
        };
        let get_scanned_share =
            |scan| (count_scanned_rows(scan) - earlier_count) as f64 / (1 + scan.get_row_count()) as f64;
        let scanned_share = scan.map_or(1.0, get_scanned_share);
        if let (Some(history), None) = (&inputs.history, &mut overflow) {
            overflow = joiner.add_history_rows(history).await?;
        }
        if overflow.is_none() {
            self.pass_count += scanned_share;
            inputs.needs_latest_rows = false;
            return joiner.finish_chunk().map(Some);
        }
        let later_batches = std::mem::replace(&mut inputs.left_batches, stream::empty().boxed());
        let later_batches = stream::iter((!self.is_left_finished).then_some(later_batches)).flatten();
        let batches = joiner.into_left_batches();
        // A chunk has whole batches, so they must shrink once it has only one.
        let batch_size = if let [batch] = &batches[..] { batch.num_rows().div_ceil(2) } else { usize::MAX };
        let batches = stream::iter(batches).map(Ok).chain(later_batches);
        inputs.left_batches = batches.map_ok(move |rows| split_into_batches(rows, batch_size)).try_flatten().boxed();
        inputs.may_index_right = false;
        (self.is_left_finished, self.max_chunk_bytes) = (false, self.max_chunk_bytes.div_ceil(2));
        self.keep_right_rows(overflow).await?;
        Ok(None)
    }

    /// Returns `None` if the right input exceeds memory. `left_reservation` covers the left rows that have been read.
    async fn index_right_rows<T: EncodedTime>(
        &mut self,
        left_reservation: &MemoryReservation,
    ) -> Result<Option<RightIndex<T>>> {
        let (right, context) = (Arc::clone(&self.inputs.right), Arc::clone(&self.inputs.context));
        let row_count = right.downcast_ref::<TableScanExec>().and_then(TableScanExec::get_exact_output_row_count);
        if row_count.is_some_and(|count| count > get_memory_share(&context, 2 * INDEX_BYTES_PER_RIGHT_ROW) as u64) {
            return Ok(None);
        }
        // An index never spills, so those of a chain of joins share one budget. That leaves memory to the lowest join.
        let held_bytes = context.memory_pool().reserved().saturating_sub(left_reservation.size());
        let budget = MemoryBudget::new(right.name(), &context).deduct_bytes(if self.inputs.may_left_hold_memory {
            held_bytes
        } else {
            0
        });
        match buffer_input_within(&right, INDEX_BYTES_PER_RIGHT_ROW, budget, &context).await? {
            BufferedInput::Complete(batches, budget) => {
                let (specification, rows) =
                    (Arc::clone(&self.inputs.specification), concatenate_batches(right.schema(), batches)?);
                RightIndex::try_new(specification, rows, budget.into_reservation()).map(Some)
            }
            BufferedInput::TooLarge(batches) => self.keep_right_rows(Some(batches)).await.map(|()| None),
        }
    }

    /// `reservation` covers `first_batches`, which precede the remaining left rows.
    fn stream_left_rows<T: EncodedTime>(
        self,
        mut index: RightIndex<T>,
        first_batches: Vec<RecordBatch>,
        reservation: MemoryReservation,
    ) -> ChunkStream {
        let JoinInputs { left_batches, probe_filters, needs_latest_rows, .. } = self.inputs;
        let latest_rows = needs_latest_rows.then(|| Ok(index.collect_latest_rows()));
        let mut unread_count = first_batches.len();
        let join_batch = move |batch: Result<RecordBatch>| {
            unread_count = unread_count.saturating_sub(1);
            if unread_count == 0 {
                reservation.free();
            }
            index.join_batch(batch?, &probe_filters)
        };
        stream::iter(latest_rows).chain(stream::iter(first_batches).map(Ok).chain(left_batches).map(join_batch)).boxed()
    }

    async fn join_partitions<T: EncodedTime>(self) -> Result<ChunkStream> {
        let right = self.create_right_plan()?;
        let JoinInputs {
            left_batches, left_schema, history, specification, probe_filters, spill_depth, context, ..
        } = self.inputs;
        let (left_keys, right_keys) = (&specification.left_keys, &specification.right_keys);
        let left_parts =
            spill_partitions(left_batches, Arc::clone(&left_schema), left_keys, spill_depth, &context).await?;
        let right_batches = right.execute(0, Arc::clone(&context))?.boxed();
        let right_parts = spill_partitions(right_batches, right.schema(), right_keys, spill_depth, &context).await?;
        let join_parts = move |(left_part, right_part): (SpilledPartition, SpilledPartition)| {
            Result::<_>::Ok(join_inputs::<T>(JoinInputs {
                left_batches: left_part.read_batches(),
                left_schema: Arc::clone(&left_schema),
                right: StreamSource::create_plan(right_part.read_batches(), right.schema())?,
                history: history.clone(),
                specification: Arc::clone(&specification),
                probe_filters: probe_filters.clone(),
                needs_latest_rows: false,
                may_index_right: false,
                may_left_hold_memory: false,
                spill_depth: spill_depth + 1,
                context: Arc::clone(&context),
            }))
        };
        Ok(stream::iter(std::iter::zip(left_parts, right_parts)).map(join_parts).try_flatten().boxed())
    }
}
