//! `mode(value, sort key)`: the most frequent value, and of those the one whose first row has the smallest key.
//!
//! The state is three parallel lists: the distinct values, their counts, and their smallest keys.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{HashMap, Result};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use itertools::Itertools;
use smallvec::SmallVec;

use super::keys::{Key, WideKey};
use crate::aggregates::{Definition, OneGroup, compact_strings, convert_rows_to_states, select_rows};
use crate::kernels::list::{build_lists, iterate_ranges, trim_lists};
use crate::sort_by_group;
use crate::types::{BIGINT, create_list_type};

#[derive(Debug)]
pub(crate) struct Mode;

impl Definition for Mode {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        argument_types[0].clone()
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        [argument_types[0].clone(), BIGINT, DataType::Binary].map(create_list_type).into()
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(GroupedMode::new(call.return_type())))
    }

    fn create_single(&self, call: &AccumulatorArgs, _is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        OneGroup::create(self.create_grouped(call)?, call)
    }
}

/// A count, and the smallest sort key.
type Frequency = (i64, SmallVec<[u8; 16]>);

/// A group, the index of a value, its count and its sort key.
type Occurrence<'a> = (usize, usize, i64, &'a [u8]);

/// Compares short keys without a call of `memcmp`.
#[inline(always)]
fn is_less(left: &[u8], right: &[u8]) -> bool {
    let read_ends = |key: &[u8]| Some([*key.first_chunk()?, *key.last_chunk()?].map(u64::from_be_bytes));
    match read_ends(left).zip(read_ends(right)).filter(|_| left.len() == right.len() && left.len() <= 16) {
        Some(([left_start, left_end], [right_start, right_end])) => (left_start, left_end) < (right_start, right_end),
        None => left < right,
    }
}

#[derive(Default)]
struct Frequencies<K> {
    entries: HashMap<(u32, K), Frequency>,
    heap_bytes: usize,
}

impl<K: Key + std::hash::Hash> Frequencies<K> {
    /// Returns false, and adds nothing, if a value does not fit `K`.
    fn add_occurrences<'a>(
        &mut self,
        values: &ArrayRef,
        occurrences: impl Iterator<Item = Occurrence<'a>>,
    ) -> Result<bool> {
        let Some(keys) = K::encode_values(values)? else { return Ok(false) };
        for (group, index, count, sort_key) in occurrences {
            let key = &keys.as_ref()[index];
            let (total, smallest) = self.entries.entry((group as u32, key.clone())).or_insert_with(|| {
                self.heap_bytes += key.get_heap_size() + sort_key.len();
                (0, SmallVec::from_slice(sort_key))
            });
            *total += count;
            if is_less(sort_key, smallest) {
                *smallest = SmallVec::from_slice(sort_key);
            }
        }
        Ok(true)
    }

    fn emit_states(&mut self, group_count: usize, value_type: &DataType) -> Result<Vec<ArrayRef>> {
        let (mut groups, mut entries, mut kept) = (Vec::new(), Vec::new(), HashMap::new());
        for ((group, key), (count, sort_key)) in std::mem::take(&mut self.entries) {
            if let Some(new_group) = group.checked_sub(group_count as u32) {
                kept.insert((new_group, key), (count, sort_key));
            } else {
                groups.push(group);
                entries.push((key, count, sort_key));
            }
        }
        self.entries = kept;
        let (entries, lengths) = sort_by_group(&groups, entries, group_count);
        let (keys, counts, sort_keys): (_, Vec<_>, Vec<_>) = entries.into_iter().multiunzip();
        let columns: [ArrayRef; 3] = [
            K::decode_keys(keys, value_type)?,
            Arc::new(Int64Array::from(counts)),
            Arc::new(BinaryArray::from_iter_values(sort_keys)),
        ];
        columns.into_iter().map(|column| build_lists(column, lengths.clone(), None)).collect()
    }
}

struct GroupedMode {
    narrow: Frequencies<i64>,
    /// Replaces `narrow` once a value does not fit 64 bits.
    wide: Option<Frequencies<WideKey<false>>>,
    group_count: usize,
    value_type: DataType,
}

impl GroupedMode {
    fn new(value_type: &DataType) -> Self {
        Self { narrow: Frequencies::default(), wide: None, group_count: 0, value_type: value_type.clone() }
    }

    fn add_occurrences<'a>(
        &mut self,
        values: &ArrayRef,
        occurrences: impl Iterator<Item = Occurrence<'a>> + Clone,
    ) -> Result<()> {
        if self.wide.is_none() && !self.narrow.add_occurrences(values, occurrences.clone())? {
            let states = self.narrow.emit_states(self.group_count, &self.value_type)?;
            self.wide = Some(Frequencies::default());
            self.merge_batch(&states, &(0..self.group_count).collect_vec(), self.group_count)?;
        }
        self.wide.as_mut().map_or(Ok(()), |wide| wide.add_occurrences(values, occurrences).map(drop))
    }
}

fn iterate_occurrences<'a>(
    states: &'a [ArrayRef],
    groups: &'a [usize],
) -> impl Iterator<Item = Occurrence<'a>> + Clone {
    let [values, counts, sort_keys] = [0, 1, 2].map(|index| states[index].as_list::<i32>());
    let ranges = itertools::izip!(groups, iterate_ranges(values), iterate_ranges(counts), iterate_ranges(sort_keys));
    let (counts, sort_keys) = (counts.values().as_primitive::<Int64Type>(), sort_keys.values().as_binary::<i32>());
    ranges.flat_map(move |(&group, indices, count_indices, key_indices)| {
        itertools::izip!(indices, count_indices, key_indices).map(move |(index, count_index, key_index)| {
            (group, index, counts.value(count_index), sort_keys.value(key_index))
        })
    })
}

/// Returns the index of each state's mode among the elements of the lists.
fn find_modes(states: &[ArrayRef]) -> UInt32Array {
    let (groups, mut modes) = ((0..states[0].len()).collect_vec(), vec![None; states[0].len()]);
    for (group, index, count, sort_key) in iterate_occurrences(states, &groups) {
        let candidate = (-count, sort_key, index as u32);
        modes[group] = Some(candidate.min(modes[group].unwrap_or(candidate)));
    }
    modes.into_iter().map(|mode| Some(mode?.2)).collect()
}

/// Drops all values but the mode from `states`, as an accumulator has emitted them.
pub fn keep_modes(states: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let modes = find_modes(states);
    let indices = UInt32Array::from_iter_values(modes.iter().flatten());
    let keep_mode = |lists: &ArrayRef| {
        let lengths = modes.iter().map(|mode| usize::from(mode.is_some())).collect();
        build_lists(compact_strings(take(lists.as_list::<i32>().values(), &indices, None)?), lengths, None)
    };
    states.iter().map(keep_mode).collect()
}

impl GroupsAccumulator for GroupedMode {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.group_count = group_count;
        let (selection, sort_keys) = (select_rows(arguments, filter), arguments[1].as_binary::<i32>());
        let rows = (0..groups.len()).filter(|&row| selection.as_ref().is_none_or(|selection| selection.is_valid(row)));
        self.add_occurrences(&arguments[0], rows.map(|row| (groups[row], row, 1, sort_keys.value(row))))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.group_count = group_count;
        let states: Vec<_> = states.iter().map(trim_lists).try_collect()?;
        self.add_occurrences(states[0].as_list::<i32>().values(), iterate_occurrences(&states, groups))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let emitted_count = emit_to.take_needed(&mut vec![(); self.group_count]).len();
        self.group_count -= emitted_count;
        match &mut self.wide {
            Some(wide) => wide.emit_states(emitted_count, &self.value_type),
            None => self.narrow.emit_states(emitted_count, &self.value_type),
        }
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let states = self.state(emit_to)?;
        Ok(take(states[0].as_list::<i32>().values(), &find_modes(&states), None)?)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(&self.value_type), values, filter)
    }

    fn size(&self) -> usize {
        let wide_bytes = self.wide.as_ref().map_or(0, |wide| wide.entries.allocation_size() + wide.heap_bytes);
        self.narrow.entries.allocation_size() + self.narrow.heap_bytes + wide_bytes
    }
}
