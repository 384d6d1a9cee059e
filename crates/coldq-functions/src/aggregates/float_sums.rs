//! Sums of doubles that avoid cancellation: central moments, and the compensated sum.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Float64Array};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue};

use super::reduce::Reducer;
use super::reducers::get_values;
use crate::{CoMomentState, canonicalize_nan};

/// Returns a column for each of the first `field_count` fields. `list_fields` gives `None` for an empty state.
fn write_fields<S, const N: usize>(
    states: &[S],
    field_count: usize,
    list_fields: impl Fn(&S) -> Option<[f64; N]>,
) -> Vec<ArrayRef> {
    let write_field = |index: usize| -> ArrayRef {
        Arc::new(
            states.iter().map(|state| Some(canonicalize_nan(list_fields(state)?[index]))).collect::<Float64Array>(),
        )
    };
    (0..field_count).map(write_field).collect()
}

/// The sum of `(x - mean(x)) * (y - mean(y))`.
#[derive(Debug)]
pub(super) struct CoMomentReducer;

impl Reducer for CoMomentReducer {
    type State = CoMomentState;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let [x, y] = std::array::from_fn(|index| get_values::<Float64Type>(&arrays[index]));
        move |row| CoMomentState::from_row(x[row], y[row])
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let [count, mean_x, mean_y, moment] = std::array::from_fn(|index| get_values::<Float64Type>(&arrays[index]));
        move |row| CoMomentState { count: count[row], mean_x: mean_x[row], mean_y: mean_y[row], moment: moment[row] }
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        CoMomentState::merge_states(left, right)
    }

    #[inline(always)]
    fn add_row(state: &mut Self::State, row: Self::State) {
        *state = state.add_rows(row);
    }

    /// Sums deviations from the first state's means, which needs no division for each row.
    fn reduce_rows(mut rows: impl Iterator<Item = Self::State>) -> Self::State {
        let Some(first) = rows.next() else { return CoMomentState::default() };
        let (mut count, mut sum_x, mut sum_y, mut moment) = (first.count, 0.0, 0.0, first.moment);
        for row in rows {
            let (delta_x, delta_y) = (row.mean_x - first.mean_x, row.mean_y - first.mean_y);
            count += row.count;
            sum_x += row.count * delta_x;
            sum_y += row.count * delta_y;
            moment += row.moment + row.count * delta_x * delta_y;
        }
        let (shift_x, shift_y) = (sum_x / count, sum_y / count);
        CoMomentState {
            count,
            mean_x: first.mean_x + shift_x,
            mean_y: first.mean_y + shift_y,
            moment: moment - sum_x * shift_y,
        }
    }

    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        let list_fields = |state: &CoMomentState| [state.count, state.mean_x, state.mean_y, state.moment];
        Ok(write_fields(states, 4, |state| (state.count > 0.0).then(|| list_fields(state))))
    }

    fn finish_state(state: Self::State, _return_type: &DataType) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64((state.count > 0.0).then(|| canonicalize_nan(state.moment))))
    }
}

/// The sum of `(x - mean(x)) ^ ORDER`, for an `ORDER` of 3 or 4.
#[derive(Debug)]
pub(super) struct MomentReducer<const ORDER: usize>;

/// The sums of the powers 0 to 4 of the deviations from `center`. That is one of the values or a mean of some, so the
/// sums exceed the central moments by at most a factor of the count.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct PowerSums {
    center: f64,
    sums: [f64; 5],
}

/// Given the sums of the powers 0 to 4 of some values, returns those of the values plus `shift`.
#[inline]
fn shift_power_sums([count, first, second, third, fourth]: [f64; 5], shift: f64) -> [f64; 5] {
    [
        count,
        first + shift * count,
        second + shift * (2.0 * first + shift * count),
        third + shift * (3.0 * second + shift * (3.0 * first + shift * count)),
        fourth + shift * (4.0 * third + shift * (6.0 * second + shift * (4.0 * first + shift * count))),
    ]
}

impl<const ORDER: usize> Reducer for MomentReducer<ORDER> {
    type State = PowerSums;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<Float64Type>(&arrays[0]);
        move |row| PowerSums { center: values[row], sums: [1.0, 0.0, 0.0, 0.0, 0.0] }
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let fields: Vec<_> = arrays.iter().map(get_values::<Float64Type>).collect();
        move |row| {
            let mut sums = std::array::from_fn(|index| fields.get(index).map_or(0.0, |values| values[row]));
            PowerSums { center: std::mem::take(&mut sums[1]), sums }
        }
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        if left.sums[0] == 0.0 || right.sums[0] == 0.0 {
            return if left.sums[0] == 0.0 { right } else { left };
        }
        Self::reduce_rows([left, right].into_iter())
    }

    #[inline(always)]
    fn add_row(state: &mut Self::State, row: Self::State) {
        if state.sums[0] == 0.0 {
            return *state = row;
        }
        let terms = shift_power_sums(row.sums, row.center - state.center);
        (0..ORDER + 1).for_each(|index| state.sums[index] += terms[index]);
    }

    #[inline(always)]
    fn reduce_rows(mut rows: impl Iterator<Item = Self::State>) -> Self::State {
        let PowerSums { center, mut sums } = rows.next().unwrap_or_default();
        for row in rows {
            let terms = shift_power_sums(row.sums, row.center - center);
            (0..=ORDER).for_each(|index| sums[index] += terms[index]);
        }
        PowerSums { center, sums }
    }

    /// Writes the count, the mean, and the central moments up to `ORDER`.
    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        Ok(write_fields(states, ORDER + 1, |&PowerSums { center, sums }| {
            let shift = sums[1] / sums[0];
            let [count, _, second, third, fourth] = shift_power_sums(sums, -shift);
            (count > 0.0).then_some([count, center + shift, second, third, fourth])
        }))
    }
}

/// A sum that carries its rounding error.
#[derive(Debug)]
pub(super) struct CompensatedReducer;

/// Returns the rounding error and the sum, by Knuth's TwoSum.
#[inline]
fn add_with_error(left: f64, right: f64) -> [f64; 2] {
    let sum = left + right;
    let right_part = sum - left;
    [if sum.is_finite() { (left - (sum - right_part)) + (right - right_part) } else { 0.0 }, sum]
}

impl Reducer for CompensatedReducer {
    /// The error and the sum.
    type State = Option<[f64; 2]>;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<Float64Type>(&arrays[0]);
        move |row| Some([0.0, values[row]])
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let [errors, sums] = std::array::from_fn(|index| get_values::<Float64Type>(&arrays[index]));
        move |row| Some([errors[row], sums[row]])
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        let (Some(left), Some(right)) = (left, right) else { return left.or(right) };
        let [error, sum] = add_with_error(left[1], right[1]);
        Some([left[0] + right[0] + error, sum])
    }

    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        Ok(write_fields(states, 2, |state| state.map(|[error, sum]| add_with_error(error, sum))))
    }
}
