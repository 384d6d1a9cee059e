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

/// The count, the mean, and the sums of the second, third and fourth powers of the deviations from it.
type Moments = [f64; 5];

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

/// Combines `parts` through their deviations from `center`, which must be near their mean.
#[inline]
fn combine_moments(parts: impl Iterator<Item = Moments>, center: f64) -> Moments {
    let sums = parts.fold([0.0; 5], |sums, [count, mean, second, third, fourth]| {
        let terms = shift_power_sums([count, 0.0, second, third, fourth], mean - center);
        std::array::from_fn(|index| sums[index] + terms[index])
    });
    let shift = sums[1] / sums[0];
    let [count, _, second, third, fourth] = shift_power_sums(sums, -shift);
    [count, center + shift, second, third, fourth]
}

impl<const ORDER: usize> Reducer for MomentReducer<ORDER> {
    type State = Moments;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<Float64Type>(&arrays[0]);
        move |row| [1.0, values[row], 0.0, 0.0, 0.0]
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let fields: Vec<_> = arrays.iter().map(get_values::<Float64Type>).collect();
        move |row| std::array::from_fn(|index| fields.get(index).map_or(0.0, |values| values[row]))
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        if left[0] == 0.0 || right[0] == 0.0 {
            return if left[0] == 0.0 { right } else { left };
        }
        combine_moments([left, right].into_iter(), if left[0] < right[0] { right[1] } else { left[1] })
    }

    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        Ok(write_fields(states, ORDER + 1, |state| (state[0] > 0.0).then_some(*state)))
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
