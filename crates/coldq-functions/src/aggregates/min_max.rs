//! `min` and `max`: DataFusion's, with smaller grouped states for values of up to 64 bits, and a filter for strings.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, StringViewArray, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{MaxAccumulator, MinAccumulator, max_udaf, min_udaf};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;

use super::word_states::{Extremes, WordAccumulator, has_word_extremes};
use super::{Definition, select_rows};

#[derive(Debug)]
pub(super) struct MinMax<const IS_MAX: bool>;

impl<const IS_MAX: bool> MinMax<IS_MAX> {
    fn get_library_function() -> Arc<AggregateUDF> {
        if IS_MAX { max_udaf() } else { min_udaf() }
    }
}

impl<const IS_MAX: bool> Definition for MinMax<IS_MAX> {
    fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
        argument_types[0].clone()
    }

    fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
        argument_types.to_vec()
    }

    fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let (function, data_type) = (Self::get_library_function(), call.return_type().clone());
        if has_word_extremes(&data_type) {
            return Ok(Box::new(WordAccumulator::<Extremes<IS_MAX>>::new(&data_type)));
        }
        if data_type == DataType::Utf8View {
            let strings = function.create_groups_accumulator(call.clone())?;
            return Ok(Box::new(StringExtremes::<IS_MAX> { strings, prefixes: Vec::new() }));
        }
        if function.groups_accumulator_supported(call.clone()) {
            return function.create_groups_accumulator(call.clone());
        }
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || {
            Ok(match IS_MAX {
                true => Box::new(MaxAccumulator::try_new(&data_type)?),
                false => Box::new(MinAccumulator::try_new(&data_type)?),
            })
        })))
    }

    fn create_single(&self, call: &AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        match is_sliding {
            true => Self::get_library_function().create_sliding_accumulator(call.clone()),
            false => Self::get_library_function().accumulator(call.clone()),
        }
    }
}

/// Passes to DataFusion's accumulator only the strings whose prefixes may beat those of their groups.
struct StringExtremes<const IS_MAX: bool> {
    strings: Box<dyn GroupsAccumulator>,
    /// For each group, the prefix of its best string, or a prefix that every string beats.
    prefixes: Vec<u64>,
}

/// The lowest byte of the prefix of a string that has further bytes.
const IS_TRUNCATED: u64 = 9;

/// Returns the first 7 bytes of a string and then its length plus one, up to [`IS_TRUNCATED`]. Prefixes have the order of
/// their strings, and are neither 0 nor `u64::MAX`.
#[inline]
fn compute_prefix(strings: &StringViewArray, row: usize) -> u64 {
    let view = strings.views()[row];
    let bytes = match view as u32 {
        ..=12 => ((view >> 32) as u64).to_le_bytes(),
        _ => *strings.value(row).as_bytes().first_chunk().expect("the string has over 12 bytes"),
    };
    u64::from_be_bytes(bytes) & !0xFF | (u64::from(view as u32) + 1).min(IS_TRUNCATED)
}

impl<const IS_MAX: bool> GroupsAccumulator for StringExtremes<IS_MAX> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.prefixes.resize(group_count, if IS_MAX { 0 } else { u64::MAX });
        let (strings, prefixes) = (values[0].as_string_view(), &mut self.prefixes[..]);
        let may_win = |&row: &usize| {
            let (prefix, best) = (compute_prefix(strings, row), &mut prefixes[groups[row]]);
            let may_win = if prefix == *best { prefix & 0xFF == IS_TRUNCATED } else { (prefix > *best) == IS_MAX };
            if may_win {
                *best = prefix;
            }
            may_win
        };
        let rows: Vec<usize> = match select_rows(values, filter) {
            Some(selection) => selection.valid_indices().filter(may_win).collect(),
            None => (0..groups.len()).filter(may_win).collect(),
        };
        let values = take_arrays(values, &UInt32Array::from_iter_values(rows.iter().map(|&row| row as u32)), None)?;
        self.strings.update_batch(&values, &rows.iter().map(|&row| groups[row]).collect::<Vec<_>>(), None, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        emit_to.take_needed(&mut self.prefixes);
        self.strings.evaluate(emit_to)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.strings.convert_to_state(values, filter)
    }

    fn size(&self) -> usize {
        self.strings.size() + self.prefixes.capacity() * size_of::<u64>()
    }
}
