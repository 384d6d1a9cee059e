//! Gathers values of any type, and NULLs, into one list for each group.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_empty_array};
use datafusion::arrow::compute::{concat, interleave, take};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use itertools::Itertools;

use super::collect::{GroupedLists, Pieces};
use super::{convert_rows_to_states, select_rows};
use crate::kernels::list::{build_lists, iterate_ranges};
use crate::sort_by_group;

/// Keeps the values in their arrays until it emits them. A group without rows has a NULL list.
pub(super) struct RowLists {
    /// The first is empty.
    arrays: Vec<ArrayRef>,
    /// The group of each value of `arrays`.
    groups: Vec<u32>,
    group_count: usize,
    array_bytes: usize,
}

impl RowLists {
    pub fn new(value_type: &DataType) -> Self {
        Self { arrays: vec![new_empty_array(value_type)], groups: Vec::new(), group_count: 0, array_bytes: 0 }
    }

    fn push_array(&mut self, values: ArrayRef) -> Result<()> {
        self.array_bytes += values.to_data().get_slice_memory_size()?;
        self.arrays.push(values);
        Ok(())
    }

    /// Takes pairs of an index of `values` and a group.
    fn push_selection(&mut self, values: &ArrayRef, pairs: impl Iterator<Item = (usize, usize)>) -> Result<()> {
        let (indices, groups): (Vec<_>, Vec<_>) = pairs.map(|(index, group)| (index as u32, group as u32)).unzip();
        self.groups.extend(groups);
        self.push_array(take(values, &UInt32Array::from(indices), None)?)
    }
}

fn gather_lists(arrays: &[ArrayRef], positions: &[(u32, u32)], lengths: Vec<usize>) -> Result<ArrayRef> {
    let positions = positions.iter().map(|&(array_index, index)| (array_index as usize, index as usize)).collect_vec();
    let nulls = lengths.iter().map(|&length| length > 0).collect();
    build_lists(interleave(&arrays.iter().map(AsRef::as_ref).collect_vec(), &positions)?, lengths, Some(nulls))
}

impl GroupedLists for RowLists {
    fn drain_pieces(&mut self, emit_to: EmitTo, piece_value_count: usize) -> Pieces {
        let Self { arrays, groups, group_count, .. } = std::mem::replace(self, Self::new(self.arrays[0].data_type()));
        if group_count == 1 && matches!(emit_to, EmitTo::All) && !groups.is_empty() {
            // The positions below would take 24 bytes for each value.
            let lengths = vec![groups.len()];
            drop(groups);
            let values = concat(&arrays.iter().map(AsRef::as_ref).collect_vec()).map_err(Into::into);
            return Box::new(std::iter::once(values.and_then(|values| build_lists(values, lengths, None))));
        }
        let positions = (0..)
            .zip(&arrays)
            .flat_map(|(array_index, array)| (0..array.len() as u32).map(move |index| (array_index, index)));
        let (positions, mut kept_lengths) = sort_by_group(&groups, positions, group_count);
        let mut lengths = emit_to.take_needed(&mut kept_lengths).into_iter();
        let (emitted_count, kept_groups) = (lengths.as_slice().iter().sum(), (0..kept_lengths.len()).collect_vec());
        let kept_lists = gather_lists(&arrays, &positions[emitted_count..], kept_lengths);
        if let Err(error) = kept_lists.and_then(|lists| self.merge_batch(&[lists], &kept_groups, kept_groups.len())) {
            return Box::new(std::iter::once(Err(error)));
        }
        // `interleave` visits every array for each piece.
        let (piece_value_count, mut end, mut is_first) = (piece_value_count.max(64 * arrays.len()), 0, true);
        Box::new(std::iter::from_fn(move || {
            let start = end;
            let is_open = |length: &usize| {
                end += length;
                end - start < piece_value_count
            };
            let piece = lengths.by_ref().take_while_inclusive(is_open).collect_vec();
            (std::mem::take(&mut is_first) || !piece.is_empty())
                .then(|| gather_lists(&arrays, &positions[start..end], piece))
        }))
    }
}

impl GroupsAccumulator for RowLists {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.group_count = group_count;
        if let Some(selection) = select_rows(&[], filter) {
            return self.push_selection(&arguments[0], selection.valid_indices().map(|row| (row, groups[row])));
        }
        self.groups.extend(groups.iter().map(|&group| group as u32));
        self.push_array(Arc::clone(&arguments[0]))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.group_count = group_count;
        let lists = states[0].as_list::<i32>();
        let pairs =
            iterate_ranges(lists).zip(groups).flat_map(|(range, &group)| range.map(move |index| (index, group)));
        self.push_selection(lists.values(), pairs)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.drain_pieces(emit_to, usize::MAX).next().expect("there is a first piece")
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(self.arrays[0].data_type()), values, filter)
    }

    fn size(&self) -> usize {
        self.array_bytes + self.groups.capacity() * size_of::<u32>()
    }
}
