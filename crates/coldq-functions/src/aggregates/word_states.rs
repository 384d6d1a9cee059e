//! Grouped sums, minimums and maximums with one 64-bit word for each group.
//!
//! When rows arrive in no order, the time goes to cache misses on the states, so a state is as small as it can be.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array,
};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::reducers::check_sum;
use super::{convert_rows_to_states, has_long_runs, iterate_runs, prefetch_states, select_rows};
use crate::canonicalize_nan;
use crate::kernels::relabel_array;
use crate::types::MAX_NARROW_PRECISION;

/// The rows of one batch that have a value, and their groups.
pub(super) struct GroupedRows<'a> {
    groups: &'a [usize],
    selection: Option<&'a NullBuffer>,
}

impl GroupedRows<'_> {
    /// Passes each row's group and value to `add_value`, or a whole run of one group to `add_run`.
    #[inline(always)]
    fn visit_values<T: Copy, S: ?Sized>(
        &self,
        values: &[T],
        states: &mut S,
        add_value: impl Fn(&mut S, usize, T),
        add_run: impl Fn(&mut S, usize, &[T]),
    ) {
        let groups = self.groups;
        match self.selection {
            Some(selection) => selection.valid_indices().for_each(|row| add_value(states, groups[row], values[row])),
            None if has_long_runs(groups) => {
                iterate_runs(groups).for_each(|run| add_run(states, groups[run.start], &values[run]))
            }
            None => std::iter::zip(groups, values).for_each(|(&group, &value)| add_value(states, group, value)),
        }
    }
}

/// The states of all groups. Arguments and states have the same meaning, so one method adds both.
pub(super) trait WordStates: Default + Send + 'static {
    fn add_rows(&mut self, values: &ArrayRef, rows: GroupedRows, group_count: usize) -> Result<()>;

    fn emit_values(&mut self, emit_to: EmitTo, nulls: Option<NullBuffer>, data_type: &DataType) -> Result<ArrayRef>;

    fn get_memory_size(&self) -> usize;
}

pub(super) struct WordAccumulator<S> {
    states: S,
    group_count: usize,
    /// Whether each group has a value. `None` while all have one.
    has_value: Option<Vec<bool>>,
    return_type: DataType,
}

impl<S: WordStates> WordAccumulator<S> {
    pub fn new(return_type: &DataType) -> Self {
        Self { states: S::default(), group_count: 0, has_value: None, return_type: return_type.clone() }
    }
}

impl<S: WordStates> GroupsAccumulator for WordAccumulator<S> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        let selection = select_rows(values, filter);
        let rows = GroupedRows { groups, selection: selection.as_ref() };
        if selection.is_some() || self.has_value.is_some() || !contains_in_order(groups, self.group_count..group_count)
        {
            let has_value = self.has_value.get_or_insert_with(|| vec![true; self.group_count]);
            has_value.resize(group_count, false);
            let mark_group = |has_value: &mut [bool], group: usize| has_value[group] = true;
            if group_count > groups.len() || has_value.contains(&false) {
                rows.visit_values(
                    groups,
                    &mut has_value[..],
                    |has_value, group, _| mark_group(has_value, group),
                    |has_value, group, _| mark_group(has_value, group),
                );
            }
        }
        self.group_count = group_count;
        self.states.add_rows(&values[0], rows, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let nulls = self.has_value.as_mut().map(|has_value| NullBuffer::from(emit_to.take_needed(has_value)));
        let values = self.states.emit_values(emit_to, nulls, &self.return_type)?;
        self.group_count -= values.len();
        Ok(values)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        convert_rows_to_states(Self::new(&self.return_type), values, filter)
    }

    fn size(&self) -> usize {
        self.states.get_memory_size() + self.has_value.as_ref().map_or(0, Vec::capacity)
    }
}

/// Returns true if `groups` has each of `new_groups` after the one before it, as when groups are numbered by their rows.
fn contains_in_order(groups: &[usize], mut new_groups: Range<usize>) -> bool {
    new_groups.is_empty()
        || groups.iter().any(|&group| {
            new_groups.start += usize::from(group == new_groups.start);
            new_groups.is_empty()
        })
}

fn get_values<T: ArrowPrimitiveType>(array: &ArrayRef) -> &[T::Native] {
    array.as_primitive::<T>().values()
}

/// Sums of integers or decimals. A group's sum is its word plus its carry.
#[derive(Default)]
pub(super) struct ExactSums {
    words: Vec<i64>,
    /// Empty until a sum exceeds 64 bits.
    carries: Vec<i128>,
    has_overflowed: bool,
}

/// The sums of one batch, with the words borrowed as a slice so that its address stays in a register.
struct SumWriter<'a> {
    words: &'a mut [i64],
    carries: &'a mut Vec<i128>,
    has_overflowed: &'a mut bool,
}

impl SumWriter<'_> {
    #[inline(always)]
    fn add_value(&mut self, group: usize, value: i128) {
        let word = &mut self.words[group];
        match i64::try_from(value).ok().and_then(|value| word.checked_add(value)) {
            Some(sum) => *word = sum,
            None => *self.has_overflowed |= add_carry(self.carries, group, value, std::mem::take(word)),
        }
    }

    #[inline(always)]
    fn add_run<T: Copy + Into<i128>>(&mut self, group: usize, values: &[T]) {
        // Values that fit 64 bits are summed in halves, which cannot overflow and need no carry between lanes.
        let (mut low_sum, mut high_sum, mut excess_bits) = (0_u64, 0_i64, 0);
        for &value in values {
            let value: i128 = value.into();
            low_sum += u64::from(value as u32);
            high_sum += value as i64 >> 32;
            excess_bits |= (value >> 64) as i64 ^ value as i64 >> 63;
        }
        match excess_bits {
            0 => self.add_value(group, (i128::from(high_sum) << 32) + i128::from(low_sum)),
            _ => values.iter().for_each(|&value| self.add_value(group, value.into())),
        }
    }

    fn add_values<T: Copy + Into<i128>>(mut self, values: &[T], rows: GroupedRows) {
        rows.visit_values(values, &mut self, |sums, group, value| sums.add_value(group, value.into()), Self::add_run);
    }
}

/// Returns true on overflow.
#[cold]
fn add_carry(carries: &mut Vec<i128>, group: usize, value: i128, word: i64) -> bool {
    carries.resize(carries.len().max(group + 1), 0);
    let carry = carries[group].checked_add(word.into()).and_then(|carry| carry.checked_add(value));
    carries[group] = carry.unwrap_or(0);
    carry.is_none()
}

impl WordStates for ExactSums {
    fn add_rows(&mut self, values: &ArrayRef, rows: GroupedRows, group_count: usize) -> Result<()> {
        self.words.resize(group_count, 0);
        prefetch_states(&self.words, rows.groups);
        let Self { words, carries, has_overflowed } = self;
        let writer = SumWriter { words, carries, has_overflowed };
        match values.data_type() {
            DataType::Int32 => writer.add_values(get_values::<Int32Type>(values), rows),
            DataType::Int64 => writer.add_values(get_values::<Int64Type>(values), rows),
            _ => writer.add_values(get_values::<Decimal128Type>(values), rows),
        }
        Ok(())
    }

    fn emit_values(&mut self, emit_to: EmitTo, nulls: Option<NullBuffer>, data_type: &DataType) -> Result<ArrayRef> {
        let mut sums: Vec<i128> = emit_to.take_needed(&mut self.words).into_iter().map(i128::from).collect();
        let carries = self.carries.drain(..sums.len().min(self.carries.len()));
        for (sum, carry) in std::iter::zip(&mut sums, carries) {
            *sum = check_sum(sum.checked_add(carry).filter(|_| !self.has_overflowed), data_type)?;
        }
        Ok(Arc::new(Decimal128Array::new(sums.into(), nulls).with_data_type(data_type.clone())))
    }

    fn get_memory_size(&self) -> usize {
        self.words.capacity() * size_of::<i64>() + self.carries.capacity() * size_of::<i128>()
    }
}

#[derive(Default)]
pub(super) struct DoubleSums(Vec<f64>);

impl WordStates for DoubleSums {
    fn add_rows(&mut self, values: &ArrayRef, rows: GroupedRows, group_count: usize) -> Result<()> {
        self.0.resize(group_count, 0.0);
        prefetch_states(&self.0, rows.groups);
        let add_run = |sums: &mut [f64], group: usize, values: &[f64]| {
            // One chain of additions would wait for the latency of each.
            let (blocks, rest) = values.as_chunks::<8>();
            let add_block = |lanes: [f64; 8], block: &[f64; 8]| std::array::from_fn(|lane| lanes[lane] + block[lane]);
            sums[group] += blocks.iter().fold([0.0; 8], add_block).iter().chain(rest).sum::<f64>();
        };
        let values = get_values::<Float64Type>(values);
        rows.visit_values(values, &mut self.0[..], |sums, group, value| sums[group] += value, add_run);
        Ok(())
    }

    fn emit_values(&mut self, emit_to: EmitTo, nulls: Option<NullBuffer>, _: &DataType) -> Result<ArrayRef> {
        let sums: Vec<f64> = emit_to.take_needed(&mut self.0).into_iter().map(canonicalize_nan).collect();
        Ok(Arc::new(Float64Array::new(sums.into(), nulls)))
    }

    fn get_memory_size(&self) -> usize {
        self.0.capacity() * size_of::<f64>()
    }
}

/// Minimums or maximums, as integers in the order of the values.
#[derive(Default)]
pub(super) struct Extremes<const IS_MAX: bool>(Vec<i64>);

pub(super) fn has_word_extremes(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(
        data_type,
        Int32 | Date32 | Int64 | Timestamp(..) | Time64(_) | Float64 | Decimal128(..=MAX_NARROW_PRECISION, _)
    )
}

/// Converts between the bits of a double and an integer in its total order, in both directions.
fn flip_negative_double(bits: i64) -> i64 {
    bits ^ (bits >> 63 & i64::MAX)
}

impl<const IS_MAX: bool> Extremes<IS_MAX> {
    /// If `has_new_groups`, many rows are new extremes, so a branch on that would be mispredicted. Otherwise few are,
    /// and a store for each row would delay the next row of its group.
    fn add_values<T: Copy>(
        &mut self,
        values: &[T],
        rows: GroupedRows,
        has_new_groups: bool,
        convert: impl Fn(T) -> i64,
    ) {
        let select = |best: i64, value: T| if IS_MAX { best.max(convert(value)) } else { best.min(convert(value)) };
        let add_run = |words: &mut [i64], group: usize, values: &[T]| {
            words[group] = values.iter().copied().fold(words[group], select)
        };
        if has_new_groups {
            let add_value = |words: &mut [i64], group: usize, value| words[group] = select(words[group], value);
            return rows.visit_values(values, &mut self.0[..], add_value, add_run);
        }
        let add_value = |words: &mut [i64], group: usize, value| {
            let word = convert(value);
            if if IS_MAX { word > words[group] } else { word < words[group] } {
                words[group] = word;
            }
        };
        rows.visit_values(values, &mut self.0[..], add_value, add_run);
    }
}

impl<const IS_MAX: bool> WordStates for Extremes<IS_MAX> {
    fn add_rows(&mut self, values: &ArrayRef, rows: GroupedRows, group_count: usize) -> Result<()> {
        let has_new_groups = group_count > self.0.len() + rows.groups.len() / 64;
        self.0.resize(group_count, if IS_MAX { i64::MIN } else { i64::MAX });
        prefetch_states(&self.0, rows.groups);
        let integers = match values.data_type().primitive_width() {
            Some(4) => relabel_array(values, &DataType::Int32)?,
            Some(8) => relabel_array(values, &DataType::Int64)?,
            _ => Arc::clone(values),
        };
        match (values.data_type(), integers.data_type()) {
            (DataType::Float64, _) => {
                self.add_values(get_values::<Int64Type>(&integers), rows, has_new_groups, flip_negative_double)
            }
            (_, DataType::Int32) => {
                self.add_values(get_values::<Int32Type>(&integers), rows, has_new_groups, i64::from)
            }
            (_, DataType::Int64) => {
                self.add_values(get_values::<Int64Type>(&integers), rows, has_new_groups, |value| value)
            }
            _ => self.add_values(get_values::<Decimal128Type>(&integers), rows, has_new_groups, |value| value as i64),
        }
        Ok(())
    }

    fn emit_values(&mut self, emit_to: EmitTo, nulls: Option<NullBuffer>, data_type: &DataType) -> Result<ArrayRef> {
        let mut words = emit_to.take_needed(&mut self.0);
        // Kernels compute on the values of NULL rows too, and must find them in the range of the type.
        nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|group| words[group] = 0));
        let words = words.into_iter();
        let values: ArrayRef = match (data_type, data_type.primitive_width()) {
            (DataType::Float64, _) => Arc::new(Int64Array::new(words.map(flip_negative_double).collect(), nulls)),
            (_, Some(4)) => Arc::new(Int32Array::new(words.map(|word| word as i32).collect(), nulls)),
            (_, Some(8)) => Arc::new(Int64Array::new(words.collect(), nulls)),
            _ => Arc::new(Decimal128Array::new(words.map(i128::from).collect(), nulls)),
        };
        relabel_array(&values, data_type)
    }

    fn get_memory_size(&self) -> usize {
        self.0.capacity() * size_of::<i64>()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::types::HUGEINT;

    const GROUP_COUNT: usize = 5;

    /// Accumulates batches of `choices` in runs or in no order, and compares each group with `reduce` of its values.
    fn check_states<S: WordStates>(
        choices: &[i128],
        data_type: &DataType,
        reduce: fn(i128, i128) -> i128,
    ) -> Result<()> {
        for seed in 0..50 {
            let random = &mut StdRng::seed_from_u64(seed);
            let mut accumulator = WordAccumulator::<S>::new(data_type);
            let mut expected_values = Vec::new();
            for group_count in 1..=GROUP_COUNT {
                let (run_length, valid_probability) =
                    (*[1, 40].choose(random).unwrap(), *[1.0, 1.0, 0.01].choose(random).unwrap());
                let groups: Vec<usize> = (0..200).map(|row| row / run_length % group_count).collect();
                let mut draw_value = || random.random_bool(valid_probability).then(|| *choices.choose(random).unwrap());
                let values: Decimal128Array = groups.iter().map(|_| draw_value()).collect();
                expected_values.push(None);
                for (&group, value) in std::iter::zip(&groups, &values) {
                    expected_values[group] = expected_values[group].into_iter().chain(value).reduce(reduce);
                }
                accumulator.update_batch(
                    &[Arc::new(values.with_data_type(data_type.clone()))],
                    &groups,
                    None,
                    group_count,
                )?;
            }
            let parts = [accumulator.evaluate(EmitTo::First(2))?, accumulator.evaluate(EmitTo::All)?];
            let values: Vec<_> = parts.iter().flat_map(|part| part.as_primitive::<Decimal128Type>()).collect();
            assert_eq!(values, expected_values, "seed={seed}");
        }
        Ok(())
    }

    #[test]
    fn sums_carry_beyond_64_bits_and_extremes_skip_nulls() -> Result<()> {
        let (minimum, maximum) = (i128::from(i64::MIN), i128::from(i64::MAX));
        for choices in [&[-7, 3, 1 << 33][..], &[maximum, 1], &[minimum, -1], &[1 << 100, minimum - 1, maximum + 1, 2]]
        {
            check_states::<ExactSums>(choices, &HUGEINT, |left, right| left + right)?;
        }
        let choices: Vec<i128> = (-500..500).map(|value| value << 40).collect();
        check_states::<Extremes<true>>(&choices, &DataType::Decimal128(18, 2), i128::max)?;
        check_states::<Extremes<false>>(&choices, &DataType::Decimal128(18, 2), i128::min)
    }

    #[test]
    fn a_sum_beyond_38_digits_is_an_error() -> Result<()> {
        for row_count in [2, 4] {
            let mut accumulator = WordAccumulator::<ExactSums>::new(&HUGEINT);
            let values = Decimal128Array::from_value(9 * 10_i128.pow(37), row_count).with_data_type(HUGEINT);
            accumulator.update_batch(&[Arc::new(values)], &vec![0; row_count], None, 1)?;
            assert!(accumulator.evaluate(EmitTo::All).unwrap_err().to_string().contains("overflow in sum"));
        }
        Ok(())
    }
}
