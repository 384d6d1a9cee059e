//! Gathers fixed-width values that are not NULL into one list for each group.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, PrimitiveArray};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::collect::{GroupedLists, Pieces};
use super::{convert_rows_to_states, has_long_runs, iterate_runs, select_rows};
use crate::kernels::list::build_lists;
use crate::kernels::relabel_array;

/// A list grows by blocks of this many values, so that it is never copied and the allocator can reuse every block.
const BLOCK_VALUE_COUNT: usize = 1024;

/// `T` is any type of the values' width.
pub(super) struct ValueLists<T: ArrowPrimitiveType> {
    /// For each group, the values that follow its full blocks.
    tails: Vec<Vec<T::Native>>,
    full_blocks: BTreeMap<usize, Vec<Vec<T::Native>>>,
    value_count: usize,
    value_type: DataType,
}

impl<T: ArrowPrimitiveType> ValueLists<T> {
    pub fn new(value_type: &DataType) -> Self {
        Self { tails: Vec::new(), full_blocks: BTreeMap::new(), value_count: 0, value_type: value_type.clone() }
    }

    #[inline(always)]
    fn push_value(&mut self, group: usize, value: T::Native) {
        match &mut self.tails[group] {
            tail if tail.len() < tail.capacity() => tail.push(value),
            _ => self.extend_list(group, &[value]),
        }
    }

    #[inline(never)]
    fn extend_list(&mut self, group: usize, mut values: &[T::Native]) {
        let tail = &mut self.tails[group];
        while tail.len() + values.len() > tail.capacity().max(BLOCK_VALUE_COUNT) {
            let head = values.split_off(..tail.capacity().max(BLOCK_VALUE_COUNT) - tail.len());
            tail.extend_from_slice(head.expect("the values exceed the block"));
            let block = std::mem::replace(tail, Vec::with_capacity(BLOCK_VALUE_COUNT));
            self.full_blocks.entry(group).or_default().push(block);
        }
        tail.extend_from_slice(values);
    }
}

impl<T: ArrowPrimitiveType> GroupedLists for ValueLists<T> {
    fn drain_pieces(&mut self, emit_to: EmitTo, piece_value_count: usize) -> Pieces {
        let (tails, value_type) = (emit_to.take_needed(&mut self.tails), self.value_type.clone());
        let mut full_blocks = std::mem::take(&mut self.full_blocks);
        let kept_blocks = full_blocks.split_off(&tails.len()).into_iter();
        self.full_blocks = kept_blocks.map(|(group, blocks)| (group - tails.len(), blocks)).collect();
        let value_count: usize = full_blocks.values().flatten().chain(&tails).map(Vec::len).sum();
        self.value_count -= value_count;
        let (mut tails, mut is_first) = (tails.into_iter().enumerate(), true);
        Box::new(std::iter::from_fn(move || {
            if !std::mem::take(&mut is_first) && tails.len() == 0 {
                return None;
            }
            let (mut values, mut lengths) = (Vec::with_capacity(value_count.min(piece_value_count)), Vec::new());
            while let Some((group, tail)) = (values.len() < piece_value_count).then(|| tails.next()).flatten() {
                let (start, blocks) = (values.len(), full_blocks.remove(&group).unwrap_or_default());
                values.reserve(blocks.iter().map(Vec::len).sum::<usize>() + tail.len());
                blocks.into_iter().chain([tail]).for_each(|block| values.extend(block));
                lengths.push(values.len() - start);
            }
            let values: ArrayRef = Arc::new(PrimitiveArray::<T>::new(values.into(), None));
            Some(relabel_array(&values, &value_type).and_then(|values| build_lists(values, lengths, None)))
        }))
    }
}

impl<T: ArrowPrimitiveType> GroupsAccumulator for ValueLists<T> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.tails.resize_with(group_count, Vec::new);
        let values = relabel_array(&arguments[0], &T::DATA_TYPE)?;
        let values = &values.as_primitive::<T>().values()[..];
        let selection = select_rows(arguments, filter);
        match &selection {
            Some(selection) => selection.valid_indices().for_each(|row| self.push_value(groups[row], values[row])),
            None if has_long_runs(groups) => {
                iterate_runs(groups).for_each(|run| self.extend_list(groups[run.start], &values[run]))
            }
            None => groups.iter().zip(values).for_each(|(&group, &value)| self.push_value(group, value)),
        }
        self.value_count += groups.len() - selection.map_or(0, |selection| selection.null_count());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.tails.resize_with(group_count, Vec::new);
        let lists = states[0].as_list::<i32>();
        let values = relabel_array(lists.values(), &T::DATA_TYPE)?;
        let values = values.as_primitive::<T>().values();
        for (&group, range) in groups.iter().zip(crate::kernels::list::iterate_ranges(lists)) {
            self.value_count += range.len();
            self.extend_list(group, &values[range]);
        }
        Ok(())
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.drain_pieces(emit_to, usize::MAX).next().expect("there is a first piece")
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(&self.value_type), values, filter)
    }

    fn size(&self) -> usize {
        // A tail is up to half empty, or one block.
        let unused_count = self.value_count.min(self.tails.len() * BLOCK_VALUE_COUNT);
        self.tails.capacity() * size_of::<Vec<T::Native>>() + (self.value_count + unused_count) * size_of::<T::Native>()
    }
}
