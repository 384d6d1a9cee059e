//! Aggregates bands within the task's memory.
//!
//! | Inputs | Slots start at | Memory holds |
//! |---|---|---|
//! | The right one is the smaller, and fits | each right time, or the ends of each right interval | the right rows |
//! | The left one fits | the ends of the bands | the left rows |
//! | Otherwise | the same | one chunk of left rows for each pass over the buffered right rows |
//!
//! An equi-join has one slot for each key of its smaller input. If that input does not fit, both are partitioned to disk by
//! their keys, as in a hash join. Only a partition that one key fills takes several passes.
//!
//! The size of a string's state is known only once it exists. A pass with such states has several rounds: whenever they fill
//! their share of memory, it emits them as partial states, and continues with empty slots.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Expression, Operator, Plan, evaluate_to_array};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::cell_outputs::DEFERRED_COLUMN_COUNT;
use super::probe::{OutputBatch, Prober};
use super::slots::{SlotAccumulator, Slots};
use super::state_tree::States;
use super::{BandAggregate, BandMode};
use crate::batch_buffer::BatchBuffer;
use crate::batches::{compact_batch, split_into_batches};
use crate::get_slice_memory_size;
use crate::key_interner::KeyInterner;
use crate::spill::{MAX_SPILL_DEPTH, MemoryBudget, get_memory_share};
use crate::spilled_partitions::{SpilledPartition, choose_next_depth, spill_partitions};
use crate::time_encoding::EncodedTime;

/// The peak bytes of a slot without its states.
const BYTES_PER_SLOT: usize = 40;
/// A state column has about 16 bytes in the slot, and as many in the upper levels of the tree.
const BYTES_PER_STATE_COLUMN: usize = 32;

/// The share of the pool for the strings in the states of one round, with their copies in the tree.
const VARIABLE_STATE_MEMORY_DIVISOR: usize = 4;
/// The approximate limit for the states of one output batch.
const MAX_OUTPUT_STATE_BYTES: usize = 2 << 20;

type OutputStream = BoxStream<'static, Result<OutputBatch>>;

/// An input, of which some batches have been read ahead.
struct Input {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
    /// `None` after its end.
    remaining_batches: Option<BatchStream>,
    /// The memory to hold `batches` and their slots.
    byte_count: usize,
    slot_bytes_per_row: usize,
}

impl Input {
    async fn read_batch(&mut self) -> Result<()> {
        let Some(remaining_batches) = &mut self.remaining_batches else { return Ok(()) };
        match remaining_batches.try_next().await? {
            Some(batch) => {
                self.byte_count += get_slice_memory_size(&batch)? + batch.num_rows() * self.slot_bytes_per_row;
                self.batches.push(compact_batch(batch)?);
            }
            None => self.remaining_batches = None,
        }
        Ok(())
    }

    /// Reads rows while `budget` suffices for them, and for `bytes_per_key` for each distinct value of `keys`. Returns
    /// those values, and the identifier of each row's.
    async fn read_keys(
        &mut self,
        keys: &[Expression],
        bytes_per_key: usize,
        budget: &mut MemoryBudget,
    ) -> Result<(KeyInterner, Vec<u32>)> {
        let (mut interner, mut key_ids, mut row_bytes) = (KeyInterner::try_new(keys, &self.schema)?, Vec::new(), 0);
        while let Some(remaining_batches) = &mut self.remaining_batches {
            let Some(batch) = remaining_batches.try_next().await? else {
                self.remaining_batches = None;
                break;
            };
            key_ids.extend(interner.intern_keys(keys, &batch)?);
            row_bytes += get_slice_memory_size(&batch)? + 2 * size_of::<u32>() * batch.num_rows();
            self.batches.push(compact_batch(batch)?);
            self.byte_count = row_bytes + interner.get_memory_size() + interner.get_key_count() * bytes_per_key;
            if !budget.try_resize(self.byte_count) {
                break;
            }
        }
        Ok((interner, key_ids))
    }

    fn is_complete(&self) -> bool {
        self.remaining_batches.is_none()
    }

    fn take_buffered_rows(&mut self) -> BatchStream {
        self.byte_count = 0;
        stream::iter(std::mem::take(&mut self.batches)).map(Ok).boxed()
    }

    fn take_all_rows(&mut self) -> BatchStream {
        self.take_buffered_rows().chain(stream::iter(self.remaining_batches.take()).flatten()).boxed()
    }
}

struct Run {
    operator: BandAggregate,
    left: Input,
    right: Input,
    /// Set after the first of several passes.
    right_rows: Option<BatchBuffer>,
    /// The memory for the strings in the states, or 0 if all states have a fixed size.
    variable_state_bytes: usize,
    /// Set for an equi-join.
    partitions: Option<Partitions>,
    context: Arc<TaskContext>,
}

/// The division of an equi-join's inputs.
struct Partitions {
    /// The smaller of the current inputs.
    build_side: usize,
    /// How often the current inputs have been partitioned.
    depth: u64,
    /// The left rows, the right rows and the depth of the partitions that follow.
    pending: Vec<([SpilledPartition; 2], u64)>,
}

/// The aggregation of one chunk of left rows.
struct Pass {
    /// Empty if the left rows are streamed.
    left_batches: Vec<RecordBatch>,
    /// `None` after their end.
    right_batches: Option<BatchStream>,
    /// The right rows so far, if a later pass needs them.
    right_copy: Option<BatchBuffer>,
    has_summaries: bool,
    /// The estimated memory, apart from the strings in the states.
    byte_count: usize,
    reservation: MemoryReservation,
}

/// The states of some right rows, and the left rows that have not read them.
struct Round {
    pass: Pass,
    prober: Prober,
    left_batches: BatchStream,
}

/// Returns how many left rows have output states of about [`MAX_OUTPUT_STATE_BYTES`].
fn choose_probe_batch_size(slots: &Slots, states: &States) -> Result<usize> {
    let columns = states.iter().flatten().filter(|column| !column.data_type().is_primitive());
    let mut byte_count = 0;
    for column in columns {
        let rows = RecordBatch::try_from_iter([("state", Arc::clone(column))])?;
        // A slot without rows has only a view.
        byte_count += get_slice_memory_size(&rows)?.saturating_sub(size_of::<u128>() * column.len());
    }
    let filled_count = slots.has_rows.iter().filter(|&&has_rows| has_rows).count();
    Ok(MAX_OUTPUT_STATE_BYTES.div_ceil(1 + byte_count / filled_count.max(1)))
}

pub(super) fn aggregate_bands(
    operator: &BandAggregate,
    children: &[Plan],
    context: Arc<TaskContext>,
) -> Result<OutputStream> {
    let slot_bytes = BYTES_PER_SLOT + BYTES_PER_STATE_COLUMN * operator.specification.list_state_fields()?.len();
    let create_input = |plan: &Plan, slot_bytes_per_row| {
        let (schema, plan, context) = (plan.schema(), Arc::clone(plan), Arc::clone(&context));
        let remaining_batches = Some(stream::once(async move { plan.execute(0, context) }).try_flatten().boxed());
        Input { schema, batches: Vec::new(), remaining_batches, byte_count: 0, slot_bytes_per_row }
    };
    children.iter().try_for_each(|child| crate::early_scans::start_scans(child, &context))?;
    // The nodes of an interval tree count as further slots.
    let [slots_per_left_row, slots_per_right_row] = if operator.specification.right_bounds.is_some() {
        [2, 4]
    } else {
        [2 + operator.specification.thresholds.len(), 1]
    };
    let left = create_input(&children[0], slots_per_left_row * slot_bytes);
    let right = create_input(&children[1], slots_per_right_row * slot_bytes);
    let variable_state_bytes = match operator.specification.has_variable_states()? {
        true => get_memory_share(&context, VARIABLE_STATE_MEMORY_DIVISOR),
        false => 0,
    };
    let build_side =
        operator.specification.equi_join_build_side.filter(|_| matches!(operator.mode, BandMode::Complete));
    let partitions = build_side.map(|build_side| Partitions { build_side, depth: 0, pending: Vec::new() });
    let run =
        Run { operator: operator.clone(), left, right, right_rows: None, variable_state_bytes, partitions, context };
    let outputs = stream::try_unfold((run, None), |(mut run, round)| async move {
        let step = run.run_step(round).await?;
        Result::<_>::Ok(step.map(|(batches, round)| (stream::iter(batches).map(Ok), (run, Some(round)))))
    });
    Ok(outputs.try_flatten().try_filter(|(_, rows)| std::future::ready(rows.num_rows() > 0)).boxed())
}

/// The right input is read ahead only once the left one needs this much memory.
const MIN_LARGE_LEFT_BYTES: usize = 200 << 20;
/// The same if the right input has intervals, which are usually far fewer than the left rows.
const MIN_LARGE_POINT_BYTES: usize = 4 << 20;

impl Run {
    /// Returns the next outputs and their round, or `None` after the last. `round` is `None` at first.
    async fn run_step(&mut self, mut round: Option<Round>) -> Result<Option<(Vec<OutputBatch>, Round)>> {
        if let Some(mut current) = round.take() {
            if let Some(rows) = current.left_batches.try_next().await? {
                return Ok(Some((current.prober.probe_batch(&rows)?, current)));
            }
            if current.pass.right_batches.is_some() {
                let mut slots = current.prober.into_slots();
                slots.start_round();
                return self.run_round(current.pass, slots, None).await.map(Some);
            }
            self.right_rows = current.pass.right_copy.take().or(self.right_rows.take());
            if self.left.is_complete() && !self.open_next_partition() {
                return Ok(None);
            }
        }
        self.start_pass().await.map(Some)
    }

    /// Replaces the inputs, and returns false if no partition is pending.
    fn open_next_partition(&mut self) -> bool {
        let Some(partitions) = &mut self.partitions else { return false };
        let Some(([left, right], depth)) = partitions.pending.pop() else { return false };
        (partitions.build_side, partitions.depth) = (usize::from(right.byte_count < left.byte_count), depth);
        (self.left.remaining_batches, self.right.remaining_batches) =
            (Some(left.read_batches()), Some(right.read_batches()));
        self.right_rows = None;
        true
    }

    /// Reads the smaller input of an equi-join, or of its next partition that fits. Returns the slots, and true if they are
    /// those of the right input.
    async fn read_equi_join_inputs(&mut self, budget: &mut MemoryBudget) -> Result<(Slots, bool)> {
        let specification = Arc::clone(&self.operator.specification);
        let keys = [&specification.left_keys, &specification.right_keys];
        let bytes_per_key = BYTES_PER_STATE_COLUMN * (1 + specification.list_state_fields()?.len());
        loop {
            let partitions = self.partitions.as_mut().expect("an equi-join has partitions");
            let (depth, inputs) = (partitions.depth, [&mut self.left, &mut self.right]);
            // Only left rows allow several passes or rounds.
            let may_spill = depth < MAX_SPILL_DEPTH;
            let side = if may_spill && self.variable_state_bytes == 0 { partitions.build_side } else { 0 };
            let (interner, key_ids) = inputs[side].read_keys(keys[side], bytes_per_key, budget).await?;
            if inputs[side].is_complete() || !may_spill {
                return Ok((Slots::from_keys(interner, side, key_ids), side == 1));
            }
            drop((interner, key_ids));
            let mut spilled = [Vec::new(), Vec::new()];
            for side in [side, 1 - side] {
                let (batches, schema) = (inputs[side].take_all_rows(), Arc::clone(&inputs[side].schema));
                spilled[side] = spill_partitions(batches, schema, keys[side], depth, &self.context).await?;
                budget.release_bytes(usize::MAX);
            }
            let byte_counts = spilled.each_ref().map(|side| side.iter().map(|partition| partition.byte_count).sum());
            let [left, right] = spilled;
            partitions.pending.extend(std::iter::zip(left, right).map(|(left, right)| {
                // The smaller input is indexed, so a key that is frequent in only one needs no passes.
                let next_depth = choose_next_depth(depth, &left, byte_counts[0]).min(choose_next_depth(
                    depth,
                    &right,
                    byte_counts[1],
                ));
                ([left, right], next_depth)
            }));
            self.open_next_partition();
        }
    }

    /// Reads the next chunk of left rows, or all right rows. Returns the slots, and true if they are those of the right input.
    async fn read_band_inputs(&mut self, budget: &mut MemoryBudget) -> Result<(Slots, bool)> {
        let is_first = self.right_rows.is_none();
        // Streamed left rows allow only one round.
        let mut may_index_right = is_first && self.variable_state_bytes == 0;
        let has_intervals = self.operator.specification.right_bounds.is_some();
        let mut min_left_bytes = if has_intervals { MIN_LARGE_POINT_BYTES } else { MIN_LARGE_LEFT_BYTES };
        let max_read_ahead_bytes = MIN_LARGE_LEFT_BYTES.min(get_memory_share(&self.context, 4));
        loop {
            self.left.read_batch().await?;
            let has_memory = budget.try_resize(self.left.byte_count + self.right.byte_count);
            if self.left.is_complete() || !has_memory {
                break;
            }
            if may_index_right && self.left.byte_count >= min_left_bytes.min(max_read_ahead_bytes) {
                while !self.right.is_complete() && self.right.byte_count < self.left.byte_count {
                    self.right.read_batch().await?;
                }
                if self.right.is_complete() {
                    break;
                }
                min_left_bytes = 2 * self.left.byte_count;
                if self.left.byte_count >= max_read_ahead_bytes {
                    // These rows get no slots of their own.
                    self.right.byte_count = self.right.batches.iter().map(get_slice_memory_size).sum::<Result<_>>()?;
                    may_index_right = false;
                }
            }
        }
        let indexes_right = is_first && self.right.is_complete();
        Ok((if indexes_right { self.create_right_slots()? } else { self.create_left_slots()? }, indexes_right))
    }

    /// Returns the summaries of the first round, and that round.
    async fn start_pass(&mut self) -> Result<(Vec<OutputBatch>, Round)> {
        let mut budget = MemoryBudget::new(BandAggregate::NAME, &self.context).deduct_bytes(self.variable_state_bytes);
        let (slots, indexes_right) = match self.partitions {
            Some(_) => self.read_equi_join_inputs(&mut budget).await?,
            None => self.read_band_inputs(&mut budget).await?,
        };
        let is_first = self.right_rows.is_none();
        let byte_count = self.left.byte_count + self.right.byte_count;
        let streamed_rows = indexes_right.then(|| self.left.take_all_rows());
        self.left.byte_count = 0;
        let pass = Pass {
            left_batches: std::mem::take(&mut self.left.batches),
            right_batches: Some(
                self.right_rows.as_ref().map_or_else(|| self.right.take_all_rows(), BatchBuffer::read_batches),
            ),
            right_copy: (is_first && !self.left.is_complete())
                .then(|| BatchBuffer::new(Arc::clone(&self.right.schema), &self.context)),
            has_summaries: is_first && matches!(self.operator.mode, BandMode::Cell(_)),
            byte_count,
            reservation: budget.into_reservation(),
        };
        self.run_round(pass, slots, streamed_rows).await
    }

    /// Adds right rows to `slots` while memory suffices. `streamed_rows` replace the left rows of `pass`.
    async fn run_round(
        &mut self,
        mut pass: Pass,
        slots: Slots,
        streamed_rows: Option<BatchStream>,
    ) -> Result<(Vec<OutputBatch>, Round)> {
        let mut accumulator = SlotAccumulator::try_new(&self.operator, slots, pass.has_summaries)?;
        let mut first_byte_count = None;
        while let Some(right_batches) = &mut pass.right_batches {
            let Some(batch) = right_batches.try_next().await? else {
                pass.right_batches = None;
                break;
            };
            pass.right_copy.iter_mut().try_for_each(|copy| copy.push_batch(batch.clone()))?;
            accumulator.add_batch(batch)?;
            let byte_count = accumulator.get_memory_size();
            pass.reservation.resize(pass.byte_count.max(byte_count));
            // The first batch allocates the fixed part of every state.
            let added_bytes = byte_count.saturating_sub(*first_byte_count.get_or_insert(byte_count));
            if self.variable_state_bytes > 0 && added_bytes > self.variable_state_bytes {
                break;
            }
        }
        let (slots, states) = accumulator.finish_states()?;
        let batch_size = choose_probe_batch_size(&slots, &states)?;
        let is_last_round = pass.right_batches.is_none();
        let left_batches =
            if is_last_round { std::mem::take(&mut pass.left_batches) } else { pass.left_batches.clone() };
        let left_batches = streamed_rows.unwrap_or_else(|| stream::iter(left_batches).map(Ok).boxed());
        let left_batches = left_batches.map_ok(move |rows| split_into_batches(rows, batch_size)).try_flatten().boxed();
        let mut prober = Prober::new(&self.operator, slots, states, is_last_round);
        Ok((Vec::from_iter(prober.compute_summaries()?), Round { pass, prober, left_batches }))
    }

    fn create_left_slots(&self) -> Result<Slots> {
        let specification = &self.operator.specification;
        let mut interner = KeyInterner::try_new(&specification.left_keys, &self.left.schema)?;
        let entry_count = 2 * self.left.batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        let (mut key_ids, mut times) = (Vec::with_capacity(entry_count), vec![0; entry_count]);
        // All first times precede all last times, so that the times of a sorted key are two sorted runs.
        let (firsts, ends) = times.split_at_mut(entry_count / 2);
        for rows in &self.left.batches {
            for (index, [first, last]) in (key_ids.len()..).zip(specification.bounds.evaluate_bands(rows)?.ends) {
                (firsts[index], ends[index]) = (first, last.wrapping_add(1));
            }
            key_ids.extend(interner.intern_keys(&specification.left_keys, rows)?);
        }
        if specification.right_bounds.is_some() {
            return Ok(Slots::new(interner, &key_ids, &times[..key_ids.len()]));
        }
        key_ids.extend_from_within(..);
        for threshold in &specification.thresholds {
            for rows in &self.left.batches {
                // A further slot is harmless, so any time serves for one that is NULL or out of range.
                times.extend(threshold.evaluate_times(rows)?.into_iter().map(|time| time.unwrap_or(0) as i64));
            }
            key_ids.extend_from_within(..entry_count / 2);
        }
        if matches!(self.operator.mode, BandMode::Summaries) {
            // The cells inside a band are a range of slots too.
            let first_index = self.left.schema.fields().len() - DEFERRED_COLUMN_COUNT;
            for (offset, rows) in itertools::iproduct!(0..2, &self.left.batches) {
                let ends = i64::encode_array(rows.column(first_index + offset), false)?;
                times.extend(ends.into_iter().map(|time| time + offset as i64));
            }
            key_ids.extend_from_within(..);
        }
        Ok(Slots::new(interner, &key_ids, &times))
    }

    fn create_right_slots(&self) -> Result<Slots> {
        let (keys, time) = self.operator.get_right_columns();
        let (mut interner, mut key_ids, mut times) =
            (KeyInterner::try_new(&keys, &self.right.schema)?, Vec::new(), Vec::new());
        for rows in &self.right.batches {
            let batch_ids = interner.intern_keys(&keys, rows)?;
            key_ids.extend_from_slice(&batch_ids);
            if let Some(bounds) = &self.operator.specification.right_bounds {
                let intervals = bounds.evaluate_bands(rows)?.ends;
                times.extend(intervals.iter().map(|[first, _]| *first));
                times.extend(intervals.iter().map(|[_, last]| last.wrapping_add(1)));
                key_ids.extend(batch_ids);
            } else {
                times.extend(i64::encode_array(&evaluate_to_array(&time, rows)?, false)?);
            }
        }
        Ok(Slots::new(interner, &key_ids, &times))
    }
}
