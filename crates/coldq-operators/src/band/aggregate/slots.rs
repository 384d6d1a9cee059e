//! Divides each key's time axis into slots, and adds right rows, in any order, to the states of their slots.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array,
};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{filter_record_batch, take_arrays, take_record_batch};
use datafusion::arrow::datatypes::Schema;
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use itertools::Itertools;

use super::interval_tree::IntervalTree;
use super::state_tree::{Accumulators, States};
use super::{BandAggregate, BandBounds, BandCall, BandMode, BandSpecification};
use crate::batches::release_unused_buffers;
use crate::key_interner::{KeyInterner, NULL_KEY_ID, mask_null_rows};
use crate::time_encoding::EncodedTime;
use crate::time_index::{TimeIndex, search_from};

/// The slot of the right row of NULLs. It belongs to no key.
pub(super) const PADDING_SLOTS: Range<u32> = 0..1;

/// Right rows with intervals are copied for their nodes in blocks that stay in the cache.
const BLOCK_NODE_COUNT: usize = 8192;

impl BandAggregate {
    /// Returns the keys and the time of the right child.
    pub(super) fn get_right_columns(&self) -> (Vec<Expression>, Expression) {
        let BandSpecification { right_keys, right_time, .. } = &*self.specification;
        let create_column = |index| Arc::new(Column::new("summary", index)) as Expression;
        match self.mode {
            BandMode::Summaries => {
                ((0..right_keys.len()).map(create_column).collect(), create_column(right_keys.len()))
            }
            _ => (right_keys.clone(), Arc::clone(right_time)),
        }
    }
}

/// The slot of a key's previous right row, which has the times `first..=last`.
#[derive(Clone, Copy)]
struct Cursor {
    first: i64,
    last: i64,
    earliest_time: i64,
    slot: u32,
}

const UNUSED_CURSOR: Cursor = Cursor { first: 1, last: 0, earliest_time: i64::MAX, slot: 0 };

/// The keys of the buffered input of an equi-join, which need no second look-up.
struct BuildKeys {
    side: usize,
    key_ids: Vec<u32>,
    /// The rows that this round has read.
    read_count: usize,
}

pub(super) struct Slots {
    pub interner: KeyInterner,
    /// Set for an equi-join. Key `k` then has only slot `k + 1`, which is in all its bands, and the three vectors below are empty.
    build_keys: Option<BuildKeys>,
    /// The slots of key `k` are `key_offsets[k]..key_offsets[k + 1]`.
    key_offsets: Vec<u32>,
    /// The first time of each slot. That of a key's first slot is `i64::MIN`.
    start_times: Vec<i64>,
    cursors: Vec<Cursor>,
    pub has_rows: Vec<bool>,
    /// The same for the right rows before the last [`Self::start_round`]. It is empty if there was none.
    pub has_earlier_rows: Vec<bool>,
    /// By call index and slot, the rows whose arguments fail. Only a band that has such a slot may fail the query.
    pub errors: BTreeMap<(usize, u32), String>,
    /// In a cell, the identifiers and the columns of the keys that have right rows.
    pub summary_keys: Vec<(Vec<u32>, Vec<ArrayRef>)>,
}

impl Slots {
    /// Starts a slot at each `(key_ids[i], times[i])`.
    pub fn new(interner: KeyInterner, key_ids: &[u32], times: &[i64]) -> Self {
        let key_count = interner.get_key_count();
        let (mut key_offsets, mut start_times) =
            (vec![PADDING_SLOTS.end], Vec::with_capacity(times.len() + key_count + 1));
        start_times.push(0);
        for entries in TimeIndex::new(key_ids, times, key_count).iterate_keys() {
            start_times.extend([i64::MIN].into_iter().chain(entries.iter().map(|entry| entry.0)).dedup());
            key_offsets.push(start_times.len() as u32);
        }
        let (cursors, has_rows) = (vec![UNUSED_CURSOR; key_count], vec![false; start_times.len()]);
        Self {
            interner,
            build_keys: None,
            key_offsets,
            start_times,
            cursors,
            has_rows,
            has_earlier_rows: Vec::new(),
            errors: BTreeMap::new(),
            summary_keys: Vec::new(),
        }
    }

    /// Gives each key one slot, for an equi-join. `key_ids` are those of the rows of input `side`.
    pub fn from_keys(interner: KeyInterner, side: usize, key_ids: Vec<u32>) -> Self {
        Self {
            has_rows: vec![false; PADDING_SLOTS.len() + interner.get_key_count()],
            interner,
            build_keys: Some(BuildKeys { side, key_ids, read_count: 0 }),
            key_offsets: Vec::new(),
            start_times: Vec::new(),
            cursors: Vec::new(),
            has_earlier_rows: Vec::new(),
            errors: BTreeMap::new(),
            summary_keys: Vec::new(),
        }
    }

    /// Returns the identifiers of `keys` in the next `rows` of input `side`, where 0 is the left one.
    pub fn find_keys(&mut self, side: usize, keys: &[Expression], rows: &RecordBatch) -> Result<Vec<u32>> {
        let Some(build) = self.build_keys.as_mut().filter(|build| build.side == side) else {
            return self.interner.find_keys(keys, rows);
        };
        let key_ids = build.key_ids[build.read_count..][..rows.num_rows()].to_vec();
        build.read_count += rows.num_rows();
        Ok(key_ids)
    }

    /// Prepares for more right rows, after the states of those so far have been emitted.
    pub fn start_round(&mut self) {
        self.build_keys.iter_mut().for_each(|build| build.read_count = 0);
        self.has_earlier_rows.resize(self.has_rows.len(), false);
        for (has_earlier_rows, has_rows) in std::iter::zip(&mut self.has_earlier_rows, &mut self.has_rows) {
            *has_earlier_rows |= std::mem::take(has_rows);
        }
        self.cursors
            .iter_mut()
            .for_each(|cursor| (cursor.first, cursor.last) = (UNUSED_CURSOR.first, UNUSED_CURSOR.last));
    }

    pub fn get_key_slots(&self, key_id: u32) -> Range<u32> {
        self.key_offsets[key_id as usize]..self.key_offsets[key_id as usize + 1]
    }

    pub fn get_earliest_time(&self, key_id: u32) -> i64 {
        self.cursors[key_id as usize].earliest_time
    }

    /// Returns the slots that start in a band. `hints` has the previous result for its key, relative to the key's slots.
    #[inline]
    pub fn find_slots(&self, key_id: u32, [first, last]: [i64; 2], hints: &mut [[u32; 2]]) -> Range<u32> {
        let Some(hint) = hints.get_mut(key_id as usize).filter(|_| first <= last) else { return 0..0 };
        if self.build_keys.is_some() {
            return PADDING_SLOTS.end + key_id..PADDING_SLOTS.end + key_id + 1;
        }
        let slots = self.get_key_slots(key_id);
        let times = &self.start_times[slots.start as usize..slots.end as usize];
        hint[0] = search_from(times, hint[0] as usize, |&time| time < first) as u32;
        hint[1] = search_from(times, hint[1] as usize, |&time| time <= last) as u32;
        slots.start + hint[0]..slots.start + hint[1]
    }

    /// Like [`Self::find_slots`] for a band of one time, but returns the slot that has the time.
    #[inline]
    pub fn find_enclosing_slot(&self, key_id: u32, [time, last]: [i64; 2], hints: &mut [[u32; 2]]) -> Range<u32> {
        let Some(hint) = hints.get_mut(key_id as usize).filter(|_| time <= last) else { return 0..0 };
        let slots = self.get_key_slots(key_id);
        let times = &self.start_times[slots.start as usize..slots.end as usize];
        hint[0] = search_from(times, hint[0] as usize, |&start| start <= time) as u32;
        slots.start + hint[0] - 1..slots.start + hint[0]
    }

    pub fn find_error(&self, call_index: usize, slots: &Range<u32>) -> Option<&str> {
        self.errors
            .range((call_index, slots.start)..(call_index, slots.end))
            .next()
            .map(|(_, message)| message.as_str())
    }

    /// Returns each row's slot, and the rows that are the first of their keys.
    fn assign_rows(&mut self, key_ids: &[u32], times: &[i64]) -> (Vec<usize>, Vec<u32>) {
        if self.build_keys.is_some() {
            let slots = key_ids.iter().map(|&key_id| (PADDING_SLOTS.end + key_id) as usize).collect_vec();
            slots.iter().for_each(|&slot| self.has_rows[slot] = true);
            return (slots, Vec::new());
        }
        while self.cursors.len() < self.interner.get_key_count() {
            self.cursors.push(UNUSED_CURSOR);
            self.start_times.push(i64::MIN);
            self.has_rows.push(false);
            self.key_offsets.push(self.start_times.len() as u32);
        }
        let (mut slots, mut first_rows) = (vec![0; key_ids.len()], Vec::new());
        for (row_index, (&key_id, &time, slot)) in itertools::izip!(key_ids, times, &mut slots).enumerate() {
            let cursor = &mut self.cursors[key_id as usize];
            if time < cursor.first || time > cursor.last {
                if cursor.slot == UNUSED_CURSOR.slot {
                    first_rows.push(row_index as u32);
                }
                let offset = self.key_offsets[key_id as usize];
                let starts = &self.start_times[offset as usize..self.key_offsets[key_id as usize + 1] as usize];
                let count =
                    search_from(starts, cursor.slot.saturating_sub(offset) as usize + 1, |&start| start <= time);
                (cursor.first, cursor.last) = (starts[count - 1], starts.get(count).map_or(i64::MAX, |next| next - 1));
                cursor.slot = offset + count as u32 - 1;
                self.has_rows[cursor.slot as usize] = true;
            }
            cursor.earliest_time = cursor.earliest_time.min(time);
            *slot = cursor.slot as usize;
        }
        (slots, first_rows)
    }
}

pub(super) struct SlotAccumulator {
    operator: BandAggregate,
    slots: Slots,
    accumulators: Accumulators,
    /// True if keys without left rows are needed too.
    has_summaries: bool,
    /// If right rows have intervals, the tree whose nodes count as slots until the states are finished, and the search hints.
    intervals: Option<(IntervalTree, Vec<[u32; 2]>)>,
}

impl SlotAccumulator {
    pub fn try_new(operator: &BandAggregate, slots: Slots, has_summaries: bool) -> Result<Self> {
        let accumulators = Accumulators::try_new(&list_functions(operator))?;
        let intervals = (operator.specification.right_bounds.is_some())
            .then(|| (IntervalTree::new(slots.has_rows.len()), vec![[0; 2]; slots.interner.get_key_count()]));
        Ok(Self { operator: operator.clone(), slots, accumulators, has_summaries, intervals })
    }

    pub fn get_memory_size(&self) -> usize {
        let state_bytes: usize = self.accumulators.0.iter().map(|accumulator| accumulator.size()).sum();
        let Slots { interner, start_times, cursors, .. } = &self.slots;
        // The upper levels of the tree are as large as the slots.
        2 * state_bytes + interner.get_memory_size() + size_of_val(&start_times[..]) + size_of_val(&cursors[..])
    }

    pub fn add_batch(&mut self, mut rows: RecordBatch) -> Result<()> {
        let (keys, time) = self.operator.get_right_columns();
        let mut key_ids = match self.has_summaries {
            true => self.slots.interner.intern_keys(&keys, &rows)?,
            false => self.slots.find_keys(1, &keys, &rows)?,
        };
        if let Some(bounds) = &Arc::clone(&self.operator.specification).right_bounds {
            return self.add_intervals(&rows, &key_ids, bounds);
        }
        let mut times = evaluate_to_array(&time, &rows)?;
        mask_null_rows(&mut key_ids, times.logical_nulls().as_ref());
        if key_ids.contains(&NULL_KEY_ID) {
            let has_key = BooleanBuffer::collect_bool(key_ids.len(), |row_index| key_ids[row_index] != NULL_KEY_ID);
            rows = filter_record_batch(&rows, &BooleanArray::new(has_key, None))?;
            times = evaluate_to_array(&time, &rows)?;
            key_ids.retain(|&key_id| key_id != NULL_KEY_ID);
        }
        let (slots, first_rows) = self.slots.assign_rows(&key_ids, &i64::encode_array(&times, false)?);
        if self.has_summaries && !first_rows.is_empty() {
            let new_ids = first_rows.iter().map(|&row_index| key_ids[row_index as usize]).collect();
            let columns = take_arrays(&evaluate_expressions(&keys, &rows)?, &UInt32Array::from(first_rows), None)?;
            self.slots.summary_keys.push((new_ids, columns.into_iter().map(release_unused_buffers).collect()));
        }
        match self.operator.mode {
            BandMode::Summaries => self.merge_summaries(&rows.columns()[keys.len() + 1..], &slots),
            _ => self.update_states(&rows, &slots),
        }
    }

    fn add_intervals(&mut self, rows: &RecordBatch, key_ids: &[u32], bounds: &BandBounds) -> Result<()> {
        let mut intervals = itertools::izip!(0.., key_ids, bounds.evaluate_bands(rows)?.ends).peekable();
        while intervals.peek().is_some() {
            let (tree, hints) = self.intervals.as_mut().expect("the right rows have bounds");
            let (mut nodes, mut row_indices) = (Vec::new(), Vec::<u32>::new());
            while let Some((row_index, &key_id, interval)) = intervals.next_if(|_| nodes.len() < BLOCK_NODE_COUNT) {
                tree.append_covering_nodes(self.slots.find_slots(key_id, interval, hints), &mut nodes);
                row_indices.resize(nodes.len(), row_index);
            }
            self.slots.has_rows.resize(tree.get_node_count(), false);
            nodes.iter().for_each(|&node| self.slots.has_rows[node] = true);
            self.update_states(&take_record_batch(rows, &UInt32Array::from(row_indices))?, &nodes)?;
        }
        Ok(())
    }

    /// `columns` are the errors and then the states.
    fn merge_summaries(&mut self, columns: &[ArrayRef], slots: &[usize]) -> Result<()> {
        let errors = std::iter::zip(slots, columns[0].as_string_view());
        self.slots.errors.extend(errors.filter_map(|(&slot, message)| Some(((0, slot as u32), message?.to_owned()))));
        let mut start = 1;
        for (accumulator, call) in std::iter::zip(&mut self.accumulators.0, &self.operator.specification.calls) {
            let end = start + call.function.state_fields()?.len();
            accumulator.merge_batch(&columns[start..end], slots, self.slots.has_rows.len())?;
            start = end;
        }
        Ok(())
    }

    fn update_states(&mut self, rows: &RecordBatch, slots: &[usize]) -> Result<()> {
        (0..self.accumulators.0.len()).try_for_each(|call_index| self.update_call_states(call_index, rows, slots))
    }

    /// Finds the rows whose arguments fail by bisection.
    fn update_call_states(&mut self, call_index: usize, rows: &RecordBatch, slots: &[usize]) -> Result<()> {
        let evaluate_call = |call: &BandCall| -> Result<_> {
            let filter = call.filter.as_ref().map(|filter| evaluate_to_array(filter, rows)).transpose()?;
            Ok((evaluate_expressions(&call.function.expressions(), rows)?, filter))
        };
        match evaluate_call(&self.operator.specification.calls[call_index]) {
            Ok((arguments, filter)) => {
                let filter = filter.as_ref().map(AsArray::as_boolean);
                self.accumulators.0[call_index].update_batch(&arguments, slots, filter, self.slots.has_rows.len())?;
            }
            Err(error) if slots.iter().all_equal() => {
                self.slots
                    .errors
                    .extend(slots.first().map(|&slot| ((call_index, slot as u32), error.message().into_owned())));
            }
            Err(_) => {
                let middle = slots.len() / 2;
                self.update_call_states(call_index, &rows.slice(0, middle), &slots[..middle])?;
                self.update_call_states(call_index, &rows.slice(middle, slots.len() - middle), &slots[middle..])?;
            }
        }
        Ok(())
    }

    pub fn finish_states(mut self) -> Result<(Slots, States)> {
        let specification = Arc::clone(&self.operator.specification);
        if specification.pads_unmatched_rows {
            let fields = specification.right_schema.fields().iter();
            let columns = fields.clone().map(|field| new_null_array(field.data_type(), 1)).collect();
            let schema = Schema::new(fields.map(|field| field.as_ref().clone().with_nullable(true)).collect_vec());
            let options = RecordBatchOptions::new().with_row_count(Some(1));
            let row = RecordBatch::try_new_with_options(Arc::new(schema), columns, &options)?;
            self.update_states(&row, &[PADDING_SLOTS.start as usize])?;
        }
        let slot_count = self.slots.has_rows.len();
        for (accumulator, call) in std::iter::zip(&mut self.accumulators.0, &specification.calls) {
            let no_states = call.function.create_groups_accumulator()?.state(EmitTo::All)?;
            accumulator.merge_batch(&no_states, &[], slot_count)?;
        }
        let mut states = self.accumulators.into_states()?;
        if let Some((tree, _)) = self.intervals {
            states = tree.push_down_states(&list_functions(&self.operator), &states, &mut self.slots)?;
        }
        Ok((self.slots, states))
    }
}

pub(super) fn list_functions(operator: &BandAggregate) -> Vec<Arc<AggregateFunctionExpr>> {
    operator.specification.calls.iter().map(|call| Arc::clone(&call.function)).collect()
}
