//! `top_values`: the list of the values of the rows with the smallest keys, as for `max(x, 3)`.
//!
//! The arguments are `(value, key, tie breaker, count)`: the last is a constant, and the two before it are `BIGINT`s. Rows
//! with a NULL are skipped, and earlier rows win remaining ties. The state has a list for each of the first three.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, UInt32Array, new_empty_array,
};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::{Definition, compact_strings, convert_rows_to_states, convert_to_scalars, get_constant, select_rows};
use crate::kernels::list::{build_lists, iterate_ranges};
use crate::types::{BIGINT, create_list_type};

/// Candidates are sorted once they have doubled and grown by this many.
const MIN_ADDED_COUNT: usize = 4096;

#[derive(Debug)]
pub(super) struct TopValues;

impl Definition for TopValues {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        create_list_type(argument_types[0].clone())
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        vec![self.get_return_type(argument_types), create_list_type(BIGINT), create_list_type(BIGINT)]
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(GroupedTop::from_call(call)?))
    }

    fn create_single(&self, call: &AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(SingleTop { top: GroupedTop::from_call(call)?, frame: is_sliding.then(VecDeque::new) }))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    group: u32,
    /// The key and its tie breaker.
    key: [i64; 2],
    /// In the concatenation of [`GroupedTop::values`].
    value_index: u32,
}

#[derive(Debug, Clone)]
struct GroupedTop {
    max_count: usize,
    /// For each group, the largest key that may be among its best.
    max_keys: Vec<[i64; 2]>,
    candidates: Vec<Candidate>,
    /// Not empty.
    values: Vec<ArrayRef>,
    /// The number of candidates after they were last sorted.
    sorted_count: usize,
}

impl GroupedTop {
    fn from_call(call: &AccumulatorArgs) -> Result<Self> {
        let max_count = i64::try_from(get_constant(&call.exprs[3])?.clone())? as usize;
        Ok(Self::new(max_count, call.expr_fields[0].data_type()))
    }

    fn new(max_count: usize, value_type: &DataType) -> Self {
        let values = vec![new_empty_array(value_type)];
        Self { max_count, max_keys: Vec::new(), candidates: Vec::new(), values, sorted_count: 0 }
    }

    fn create_empty(&self) -> Self {
        Self::new(self.max_count, self.values[0].data_type())
    }

    /// `rows` has the index in `columns`, and the group, of each row.
    fn add_rows(&mut self, columns: &[ArrayRef], rows: impl Iterator<Item = (usize, usize)>) -> Result<()> {
        let [keys, tie_breakers] = [1, 2].map(|index| &columns[index].as_primitive::<Int64Type>().values()[..]);
        let (values, mut row_indices) = (&columns[0], Vec::new());
        for (row, group) in rows.filter(|&(row, group)| [keys[row], tie_breakers[row]] <= self.max_keys[group]) {
            let value_index = self.candidates.len() as u32;
            self.candidates.push(Candidate { group: group as u32, key: [keys[row], tie_breakers[row]], value_index });
            row_indices.push(row as u32);
        }
        if !row_indices.is_empty() {
            self.values.push(compact_strings(take(values, &UInt32Array::from(row_indices), None)?));
        }
        if self.candidates.len() > 2 * self.sorted_count + MIN_ADDED_COUNT { self.keep_best() } else { Ok(()) }
    }

    /// Leaves the best candidates of each group, in order and with their values in one array.
    fn keep_best(&mut self) -> Result<()> {
        self.candidates.sort_unstable();
        let mut best: Vec<Candidate> = Vec::new();
        for candidates in self.candidates.chunk_by(|left, right| left.group == right.group) {
            best.extend(candidates.iter().take(self.max_count));
            if let Some(last) = candidates.get(self.max_count - 1) {
                self.max_keys[last.group as usize] = last.key;
            }
        }
        let renumber = |(index, candidate): (u32, &mut Candidate)| std::mem::replace(&mut candidate.value_index, index);
        let value_indices = UInt32Array::from_iter_values((0..).zip(&mut best).map(renumber));
        let values = concat(&self.values.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
        self.values = vec![compact_strings(take(&values, &value_indices, None)?)];
        (self.sorted_count, self.candidates) = (best.len(), best);
        Ok(())
    }
}

impl GroupsAccumulator for GroupedTop {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.max_keys.resize(group_count, [i64::MAX; 2]);

        match select_rows(&arguments[..2], filter) {
            Some(selection) => self.add_rows(arguments, selection.valid_indices().map(|row| (row, groups[row]))),
            None => self.add_rows(arguments, groups.iter().copied().enumerate()),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.max_keys.resize(group_count, [i64::MAX; 2]);
        // Only the lengths of the lists agree, because each may be a slice.
        let get_elements = |lists: &ListArray| {
            let offsets = lists.value_offsets();
            lists.values().slice(offsets[0] as usize, (offsets[lists.len()] - offsets[0]) as usize)
        };
        let keys = states[1].as_list();
        let groups = std::iter::zip(iterate_ranges(keys), groups).flat_map(|(range, &group)| range.map(move |_| group));
        self.add_rows(&Vec::from_iter(states.iter().map(|lists| get_elements(lists.as_list()))), groups.enumerate())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.keep_best()?;
        let group_count = emit_to.take_needed(&mut self.max_keys).len() as u32;
        let emitted_count = self.candidates.partition_point(|candidate| candidate.group < group_count);
        let (mut lengths, mut keys) = (vec![0; group_count as usize], Vec::new());
        for candidate in self.candidates.drain(..emitted_count) {
            lengths[candidate.group as usize] += 1;
            keys.push(candidate.key);
        }
        for candidate in &mut self.candidates {
            (candidate.group, candidate.value_index) =
                (candidate.group - group_count, candidate.value_index - emitted_count as u32);
        }
        let values = self.values[0].slice(0, emitted_count);
        self.values[0] = self.values[0].slice(emitted_count, self.candidates.len());
        let nulls: NullBuffer = lengths.iter().map(|&length| length > 0).collect();
        let build_keys = |index: usize| {
            build_lists(
                Arc::new(Int64Array::from_iter_values(keys.iter().map(|key| key[index]))),
                lengths.clone(),
                None,
            )
        };
        Ok(vec![build_lists(values, lengths.clone(), Some(nulls))?, build_keys(0)?, build_keys(1)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(self.state(emit_to)?.swap_remove(0))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(self.create_empty(), values, filter)
    }

    fn size(&self) -> usize {
        let value_bytes: usize = self.values.iter().map(|values| values.get_array_memory_size()).sum();
        value_bytes
            + self.candidates.capacity() * size_of::<Candidate>()
            + self.max_keys.capacity() * size_of::<[i64; 2]>()
    }
}

#[derive(Debug)]
struct SingleTop {
    top: GroupedTop,
    /// The arguments of a sliding window's rows, which `top` then does not get.
    frame: Option<VecDeque<Vec<ArrayRef>>>,
}

impl SingleTop {
    fn compute_state(&mut self) -> Result<Vec<ArrayRef>> {
        self.top.max_keys.resize(1, [i64::MAX; 2]);
        self.top.keep_best()?;
        let mut top = self.top.clone();
        for arguments in self.frame.iter().flatten() {
            top.update_batch(arguments, &vec![0; arguments[0].len()], None, 1)?;
        }
        top.state(EmitTo::All)
    }
}

impl Accumulator for SingleTop {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        match &mut self.frame {
            Some(frame) => frame.push_back(arguments[..3].to_vec()),
            None => self.top.update_batch(arguments, &vec![0; arguments[0].len()], None, 1)?,
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.top.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let (frame, mut row_count) = (self.frame.as_mut().expect("only a sliding window retracts"), arguments[0].len());
        while let Some(oldest) = frame.pop_front_if(|oldest| oldest[0].len() <= row_count) {
            row_count -= oldest[0].len();
        }
        frame
            .front_mut()
            .into_iter()
            .flatten()
            .for_each(|column| *column = column.slice(row_count, column.len() - row_count));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.frame.is_some()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        convert_to_scalars(&self.compute_state()?)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.compute_state()?[0], 0)
    }

    fn size(&self) -> usize {
        self.top.size()
    }
}
