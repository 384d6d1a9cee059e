//! Running functions whose state is a few numbers: counts, ranks, sums, moments and exponentially weighted means.

use std::ops::Range;
use std::sync::Arc;

use coldq_functions::types::format_type;
use coldq_functions::{CoMomentState, canonicalize_nan, get_aggregate};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, Float64Array, Int64Array, PrimitiveArray, UInt64Array, new_empty_array,
};
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Field, Float64Type, Int32Type, Int64Type, Schema,
};
use datafusion::common::{ScalarValue, exec_err};
use datafusion::error::Result;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use itertools::Itertools;

use super::call::Decay;
use super::selection::create_struct_array;
use super::{KernelInput, KernelOutput};

/// Advances `states`, which has one for each partition, through the selected rows. Returns the result of each row.
fn scan_rows<S: Copy, R: Clone>(
    input: KernelInput<'_>,
    states: &mut [S],
    mut add_row: impl FnMut(S, usize) -> S,
    finish: impl Fn(S) -> R,
) -> Vec<R> {
    let mut results = Vec::with_capacity(input.selected_rows.len());
    let are_all_selected = input.selected_rows.count_set_bits() == input.selected_rows.len();
    for (rows, final_state) in input.partitions.iter().zip(states) {
        let mut state = *final_state;
        for row in rows.clone() {
            if are_all_selected || input.selected_rows.value(row) {
                state = add_row(state, row);
            }
            results.push(finish(state));
        }
        *final_state = state;
    }
    input.fill_peers(&mut results);
    results
}

/// With `is_rank`, peers get the count of the first of them.
pub(super) fn count_rows(input: KernelInput<'_>, is_rank: bool) -> KernelOutput {
    let seeds = input.seeds.map(Array::to_data);
    let get_seed =
        |index| seeds.as_ref().filter(|seeds| seeds.is_valid(index)).map_or(0, |seeds| seeds.buffer(0)[index]);
    let mut states: Vec<u64> = (0..input.partitions.len()).map(get_seed).collect();
    let (rank_runs, peer_runs) = if is_rank { (input.peer_runs, &[][..]) } else { (&[][..], input.peer_runs) };
    let mut counts = scan_rows(KernelInput { peer_runs, ..input }, &mut states, |count, _| count + 1, |count| count);
    for run in rank_runs {
        let rank = counts[run.start];
        counts[run.clone()].fill(rank);
    }
    let [results, states] = [counts, states].map(Buffer::from_vec).map(|counts| match input.result_type {
        DataType::UInt64 => Arc::new(UInt64Array::new(counts.into(), None)) as ArrayRef,
        _ => Arc::new(Int64Array::new(counts.into(), None)),
    });
    KernelOutput { results, states }
}

/// Returns the sum, and whether it has more than 38 digits.
pub(super) fn add_exactly(left: i128, right: i128) -> (i128, bool) {
    let (sum, is_overflow) = left.overflowing_add(right);
    (sum, is_overflow | (sum.unsigned_abs() >= const { 10_u128.pow(38) }))
}

pub(super) fn add_floats(left: f64, right: f64) -> (f64, bool) {
    (canonicalize_nan(left + right), false)
}

pub(super) fn check_overflow(has_overflowed: bool, sum_type: &DataType) -> Result<()> {
    if has_overflowed { exec_err!("overflow in sum of type {}", format_type(sum_type)) } else { Ok(()) }
}

fn sum_primitives<I: ArrowPrimitiveType<Native: Into<O::Native>>, O: ArrowPrimitiveType>(
    input: KernelInput<'_>,
    add: impl Fn(O::Native, O::Native) -> (O::Native, bool),
) -> Result<KernelOutput> {
    let (values, mut has_overflowed) = (&input.arguments[0].as_primitive::<I>().values()[..], false);
    let mut sums = match input.seeds {
        Some(seeds) => seeds.as_primitive::<O>().iter().map(Option::unwrap_or_default).collect(),
        None => vec![O::Native::default(); input.partitions.len()],
    };
    let add_row = |sum, row: usize| {
        let (sum, is_overflow) = add(sum, values[row].into());
        has_overflowed |= is_overflow;
        sum
    };
    let results = scan_rows(input, &mut sums, add_row, |sum| sum);
    check_overflow(has_overflowed, input.result_type)?;
    let nulls = input.find_empty_frames(|index| input.has_seed(index));
    let state_nulls =
        nulls.as_ref().map(|nulls| input.partitions.iter().map(|rows| nulls.is_valid(rows.end - 1)).collect());
    let [results, states] = [(results, nulls), (sums, state_nulls)].map(|(sums, nulls)| {
        Arc::new(PrimitiveArray::<O>::new(sums.into(), nulls).with_data_type(input.result_type.clone())) as ArrayRef
    });
    Ok(KernelOutput { results, states })
}

pub(super) fn sum_values(input: KernelInput<'_>) -> Result<KernelOutput> {
    match (input.arguments[0].data_type(), input.result_type) {
        (DataType::Int32, DataType::Decimal128(..)) => sum_primitives::<Int32Type, Decimal128Type>(input, add_exactly),
        (DataType::Int64, DataType::Decimal128(..)) => sum_primitives::<Int64Type, Decimal128Type>(input, add_exactly),
        (DataType::Int64, _) => sum_primitives::<Int64Type, Int64Type>(input, i64::overflowing_add),
        (DataType::Decimal128(..), _) => sum_primitives::<Decimal128Type, Decimal128Type>(input, add_exactly),
        _ => {
            let arguments = &[cast(&input.arguments[0], &DataType::Float64)?];
            sum_primitives::<Float64Type, Float64Type>(KernelInput { arguments, ..input }, add_floats)
        }
    }
}

/// A state that is stored as the bytes of `N` words. The default is that of no rows.
trait WordState<const N: usize>: Copy + Default {
    fn to_words(self) -> [u64; N];

    fn from_words(words: [u64; N]) -> Self;

    fn encode_states(states: &[Self]) -> ArrayRef {
        let words = states.iter().map(|state| state.to_words().map(u64::to_le_bytes)).collect_vec();
        Arc::new(BinaryArray::from_iter_values(words.iter().map(|words| words.as_flattened())))
    }

    fn decode_states(states: Option<&ArrayRef>, state_count: usize) -> Vec<Self> {
        let Some(states) = states else { return vec![Self::default(); state_count] };
        let decode_state = |bytes: &[u8]| {
            Self::from_words(std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])))
        };
        states.as_binary::<i32>().iter().map(|bytes| bytes.map(decode_state).unwrap_or_default()).collect()
    }

    fn merge_earlier(states: &ArrayRef, partitions: &[Range<usize>], merge: impl Fn(Self, Self) -> Self) -> ArrayRef {
        let mut states = Self::decode_states(Some(states), states.len());
        for rows in partitions {
            let mut merged = Self::default();
            for state in &mut states[rows.clone()] {
                merged = merge(merged, std::mem::replace(state, merged));
            }
        }
        Self::encode_states(&states)
    }
}

impl WordState<4> for CoMomentState {
    fn to_words(self) -> [u64; 4] {
        [self.count, self.mean_x, self.mean_y, self.moment].map(f64::to_bits)
    }

    fn from_words(words: [u64; 4]) -> Self {
        let [count, mean_x, mean_y, moment] = words.map(f64::from_bits);
        Self { count, mean_x, mean_y, moment }
    }
}

/// Like [`scan_rows`], for a function that returns a `DOUBLE`.
fn scan_states<const N: usize, S: WordState<N>>(
    input: KernelInput<'_>,
    add_row: impl Fn(S, usize) -> S,
    finish: impl Fn(S) -> Option<f64>,
) -> KernelOutput {
    /// A NaN that no result has.
    const NULL_BITS: u64 = u64::MAX;
    let mut states = S::decode_states(input.seeds, input.partitions.len());
    let finish = |state| finish(state).map_or(f64::from_bits(NULL_BITS), canonicalize_nan);
    let values = Float64Array::from(scan_rows(input, &mut states, add_row, finish));
    let is_valid = |value: &f64| value.to_bits() != NULL_BITS;
    let nulls = (!values.values().iter().all(is_valid)).then(|| values.values().iter().map(is_valid).collect());
    KernelOutput {
        results: Arc::new(Float64Array::new(values.into_parts().1, nulls)),
        states: S::encode_states(&states),
    }
}

pub(super) fn compute_co_moments(input: KernelInput<'_>) -> KernelOutput {
    let [x, y] = [0, 1].map(|index| &input.arguments[index].as_primitive::<Float64Type>().values()[..]);
    let add_row = |state, row: usize| CoMomentState::merge_states(state, CoMomentState::from_row(x[row], y[row]));
    scan_states(input, add_row, |state| (state.count > 0.0).then_some(state.moment))
}

pub(super) fn merge_co_moments(states: &ArrayRef, partitions: &[Range<usize>]) -> ArrayRef {
    WordState::merge_earlier(states, partitions, CoMomentState::merge_states)
}

#[derive(Clone, Copy, Default)]
struct MeanState {
    mean: f64,
    /// The sum of the weights when the last value has weight 1, or 0 if there is no value.
    weight: f64,
    /// The time of the last value, or the number of rows before it.
    position: i64,
    row_count: i64,
}

impl WordState<4> for MeanState {
    fn to_words(self) -> [u64; 4] {
        [self.mean.to_bits(), self.weight.to_bits(), self.position as u64, self.row_count as u64]
    }

    fn from_words([mean, weight, position, row_count]: [u64; 4]) -> Self {
        let [mean, weight] = [mean, weight].map(f64::from_bits);
        Self { mean, weight, position: position as i64, row_count: row_count as i64 }
    }
}

/// A mean whose rows have a distance only if the later one has a value, as with pandas' `ignore_na` and `times`.
#[derive(Clone, Copy, Default)]
struct SteppedMeanState {
    /// Its `position` and its `row_count` are both the sum of those distances.
    mean: MeanState,
    /// The time of the first row, if that has a value.
    first_time: Option<i64>,
    last_time: Option<i64>,
}

impl WordState<8> for SteppedMeanState {
    fn to_words(self) -> [u64; 8] {
        let [mean, weight, position, row_count] = self.mean.to_words();
        let [[has_first, first], [has_last, last]] =
            [self.first_time, self.last_time].map(|time| [time.is_some().into(), time.unwrap_or(0) as u64]);
        [mean, weight, position, row_count, has_first, first, has_last, last]
    }

    fn from_words([mean @ .., has_first, first, has_last, last]: [u64; 8]) -> Self {
        let [first_time, last_time] =
            [(has_first, first), (has_last, last)].map(|(has_time, time)| (has_time == 1).then_some(time as i64));
        Self { mean: MeanState::from_words(mean), first_time, last_time }
    }
}

impl Decay {
    fn create_stepped_merger(self) -> impl Fn(SteppedMeanState, SteppedMeanState) -> SteppedMeanState {
        /// Keeps the sum of the steps from and to an infinite time in range.
        const MAX_STEP: u64 = 1 << 61;
        let merge_means = Self { is_by_time: false, ..self }.create_merger();
        move |mut earlier, later| {
            let Some(last_time) = earlier.last_time else { return later };
            let step = later.first_time.map_or(0, |time| time.abs_diff(last_time).min(MAX_STEP));
            earlier.mean.row_count = earlier.mean.row_count.saturating_add_unsigned(step);
            let last_time = later.last_time.or(earlier.last_time);
            SteppedMeanState { mean: merge_means(earlier.mean, later.mean), last_time, ..earlier }
        }
    }

    /// Returns the function that merges the states of consecutive rows.
    fn create_merger(self) -> impl Fn(MeanState, MeanState) -> MeanState {
        let rate = -1.0 / self.half_life;
        let unit_factor = rate.exp2();
        move |earlier, later| {
            let row_count = earlier.row_count.saturating_add(later.row_count);
            let position = later.position.saturating_add(if self.is_by_time { 0 } else { earlier.row_count });
            if later.weight == 0.0 {
                return MeanState { row_count, ..earlier };
            }
            let factor = match position.abs_diff(earlier.position) {
                1 => unit_factor,
                distance => (distance as f64 * rate).exp2(),
            };
            let weight = earlier.weight * factor + later.weight;
            // The two shares may not add up to 1, but the mean of a constant must be exact.
            let mean = match earlier.mean == later.mean {
                true => later.mean,
                false => earlier.mean * (earlier.weight * factor / weight) + later.mean * (later.weight / weight),
            };
            MeanState { mean, weight, position, row_count }
        }
    }
}

/// As in pandas, a value that is not finite counts as NULL.
pub(super) fn compute_exponential_means(input: KernelInput<'_>, decay: Decay) -> KernelOutput {
    let (values, merge_states) = (input.arguments[0].as_primitive::<Float64Type>(), decay.create_merger());
    let times = input.arguments.get(1).map(|times| &times.as_primitive::<Int64Type>().values()[..]);
    let read_row = |row: usize| {
        let (mean, position) = (values.value(row), times.map_or(0, |times| times[row]));
        MeanState { mean, weight: f64::from(values.is_valid(row) && mean.is_finite()), position, row_count: 1 }
    };
    if decay.skips_null_steps {
        let merge_states = decay.create_stepped_merger();
        let add_row = |state, row: usize| {
            let MeanState { mean, weight, position: time, .. } = read_row(row);
            // The mean of a row without a value may be NaN, which a weight of 0 would not cancel.
            let mean =
                if weight > 0.0 { MeanState { mean, weight, ..MeanState::default() } } else { MeanState::default() };
            merge_states(
                state,
                SteppedMeanState { mean, first_time: (weight > 0.0).then_some(time), last_time: Some(time) },
            )
        };
        return scan_states(input, add_row, |state| (state.mean.weight > 0.0).then_some(state.mean.mean));
    }
    let add_row = |state, row: usize| merge_states(state, read_row(row));
    scan_states(input, add_row, |state| (state.weight > 0.0).then_some(state.mean))
}

pub(super) fn merge_exponential_means(states: &ArrayRef, partitions: &[Range<usize>], decay: Decay) -> ArrayRef {
    match decay.skips_null_steps {
        true => WordState::merge_earlier(states, partitions, decay.create_stepped_merger()),
        false => WordState::merge_earlier(states, partitions, decay.create_merger()),
    }
}

fn create_aggregate(name: &str, data_type: &DataType) -> Result<AggregateFunctionExpr> {
    let schema = Arc::new(Schema::new(vec![Field::new("value", data_type.clone(), true)]));
    let builder = AggregateExprBuilder::new(Arc::clone(get_aggregate(name)?), vec![Arc::new(Column::new("value", 0))]);
    builder.schema(schema).alias(name).build()
}

fn convert_scalars(values: Vec<ScalarValue>, data_type: &DataType) -> Result<ArrayRef> {
    if values.is_empty() { Ok(new_empty_array(data_type)) } else { ScalarValue::iter_to_array(values) }
}

fn convert_states(aggregate: &AggregateFunctionExpr, states: &[Vec<ScalarValue>]) -> Result<ArrayRef> {
    let columns = aggregate.state_fields()?.into_iter().enumerate().map(|(index, field)| {
        convert_scalars(states.iter().map(|state| state[index].clone()).collect(), field.data_type())
    });
    create_struct_array(columns.try_collect()?, None)
}

/// Calls an accumulator of the aggregate `name` for each row.
pub(super) fn accumulate_rows(input: KernelInput<'_>, name: &str) -> Result<KernelOutput> {
    let (aggregate, mut results, mut states) =
        (create_aggregate(name, input.arguments[0].data_type())?, Vec::new(), Vec::new());
    for (index, rows) in input.partitions.iter().enumerate() {
        let mut accumulator = aggregate.create_accumulator()?;
        if let Some(seeds) = input.seeds.filter(|seeds| seeds.is_valid(index)) {
            accumulator.merge_batch(seeds.as_struct().slice(index, 1).columns())?;
        }
        for row in rows.clone() {
            if input.selected_rows.value(row) {
                accumulator.update_batch(&[input.arguments[0].slice(row, 1)])?;
            }
            results.push(accumulator.evaluate()?);
        }
        states.push(accumulator.state()?);
    }
    input.fill_peers(&mut results);
    let states = convert_states(&aggregate, &states)?;
    Ok(KernelOutput { results: convert_scalars(results, input.result_type)?, states })
}

pub(super) fn merge_accumulators(states: &ArrayRef, partitions: &[Range<usize>], name: &str) -> Result<ArrayRef> {
    let (aggregate, mut merged) = (create_aggregate(name, states.as_struct().column(0).data_type())?, Vec::new());
    for rows in partitions {
        let mut accumulator = aggregate.create_accumulator()?;
        for row in rows.clone() {
            merged.push(accumulator.state()?);
            accumulator.merge_batch(states.as_struct().slice(row, 1).columns())?;
        }
    }
    convert_states(&aggregate, &merged)
}
