//! Aggregates bands within the task's memory.
//!
//! | Inputs | Slots start at | Memory holds |
//! |---|---|---|
//! | The right one is the smaller, and fits | each right time | the right rows |
//! | The left one fits | the ends of the bands | the left rows |
//! | Otherwise | the same | one chunk of left rows for each pass over the buffered right rows |

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, evaluate_to_array};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::cell_outputs::DEFERRED_COLUMN_COUNT;
use super::probe::{OutputBatch, Prober};
use super::slots::{SlotAccumulator, Slots};
use super::{BandAggregate, BandMode};
use crate::batch_buffer::BatchBuffer;
use crate::batches::compact_batch;
use crate::get_slice_memory_size;
use crate::key_interner::KeyInterner;
use crate::spill::{MemoryBudget, get_memory_share};
use crate::time_encoding::EncodedTime;

/// The peak bytes of a slot without its states.
const BYTES_PER_SLOT: usize = 40;
/// A state column has about 16 bytes in the slot, and as many in the upper levels of the tree.
const BYTES_PER_STATE_COLUMN: usize = 32;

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
    context: Arc<TaskContext>,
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
    let slots_per_left_row = 2 + operator.specification.thresholds.len();
    let (left, right) =
        (create_input(&children[0], slots_per_left_row * slot_bytes), create_input(&children[1], slot_bytes));
    let run = Run { operator: operator.clone(), left, right, right_rows: None, context };
    let passes = stream::try_unfold(Some(run), |run| async move {
        let Some(mut run) = run else { return Ok(None) };
        let batches = run.run_pass().await?;
        Result::<_>::Ok(Some((batches, (!run.left.is_complete()).then_some(run))))
    });
    Ok(passes.try_flatten().try_filter(|(_, rows)| std::future::ready(rows.num_rows() > 0)).boxed())
}

/// The right input is read ahead only once the left one needs this much memory.
const MIN_LARGE_LEFT_BYTES: usize = 200 << 20;

impl Run {
    async fn run_pass(&mut self) -> Result<OutputStream> {
        let mut budget = MemoryBudget::new(BandAggregate::NAME, &self.context);
        let is_first = self.right_rows.is_none();
        let mut may_index_right = is_first;
        loop {
            self.left.read_batch().await?;
            let has_memory = budget.try_resize(self.left.byte_count + self.right.byte_count);
            if self.left.is_complete() || !has_memory {
                break;
            }
            if self.left.byte_count >= MIN_LARGE_LEFT_BYTES.min(get_memory_share(&self.context, 4))
                && std::mem::take(&mut may_index_right)
            {
                while !self.right.is_complete() && self.right.byte_count < self.left.byte_count {
                    self.right.read_batch().await?;
                }
                if self.right.is_complete() {
                    break;
                }
                // These rows get no slots of their own.
                self.right.byte_count = self.right.batches.iter().map(get_slice_memory_size).sum::<Result<_>>()?;
            }
        }
        let indexes_right = is_first && self.right.is_complete();
        let slots = if indexes_right { self.create_right_slots()? } else { self.create_left_slots()? };
        let byte_count = self.left.byte_count + self.right.byte_count;
        let left_batches = if indexes_right { self.left.take_all_rows() } else { self.left.take_buffered_rows() };

        let has_summaries = is_first && matches!(self.operator.mode, BandMode::Cell(_));
        let mut accumulator = SlotAccumulator::try_new(&self.operator, slots, has_summaries)?;
        let mut right_batches =
            self.right_rows.as_ref().map_or_else(|| self.right.take_all_rows(), BatchBuffer::read_batches);
        let mut copy = (is_first && !self.left.is_complete())
            .then(|| BatchBuffer::new(Arc::clone(&self.right.schema), &self.context));
        let reservation = budget.into_reservation();
        while let Some(batch) = right_batches.try_next().await? {
            copy.iter_mut().try_for_each(|copy| copy.push_batch(batch.clone()))?;
            accumulator.add_batch(batch)?;
            reservation.resize(byte_count.max(accumulator.get_memory_size()));
        }
        self.right_rows = copy.or(self.right_rows.take());

        let mut prober = Prober::new(&self.operator, accumulator.finish_states()?);
        let summaries = stream::iter(prober.take_summaries()?).map(Ok);
        let probe_batch = move |rows: Result<RecordBatch>| {
            let _ = &reservation;
            Result::<_>::Ok(stream::iter(prober.probe_batch(&rows?)?).map(Ok))
        };
        Ok(summaries.chain(left_batches.map(probe_batch).try_flatten()).boxed())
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
            key_ids.extend(interner.intern_keys(&keys, rows)?);
            times.extend(i64::encode_array(&evaluate_to_array(&time, rows)?, false)?);
        }
        Ok(Slots::new(interner, &key_ids, &times))
    }
}
