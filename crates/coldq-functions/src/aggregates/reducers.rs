//! `sum`, `product`, the moments and the bitwise aggregates.

use std::marker::PhantomData;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, GroupsAccumulator};

use super::Definition;
use super::float_sums::{CoMomentReducer, CompensatedReducer, MomentReducer};
use super::reduce::{GroupedReduction, Reducer, SingleReduction};
use super::word_states::{DoubleSums, ExactSums, WordAccumulator};
use crate::canonicalize_nan;
use crate::types::{DOUBLE, HUGEINT, MAX_DECIMAL_PRECISION, create_decimal_type, format_type};

/// Implements [`Definition`] with the reducer and the grouped accumulator that match the type of the first argument.
macro_rules! define_reduction {
    ($name:ident, $state_width:literal, $get_return_type:expr, { $($pattern:pat => ($reducer:ty, $grouped:ty)),* }) => {
        #[derive(Debug)]
        pub(super) struct $name;

        impl Definition for $name {
            fn get_return_type(&self, argument_types: &[DataType]) -> DataType {
                $get_return_type(&argument_types[0])
            }

            fn get_state_types(&self, argument_types: &[DataType]) -> Vec<DataType> {
                vec![self.get_return_type(argument_types); $state_width]
            }

            fn create_grouped(&self, call: &AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
                Ok(match call.expr_fields[0].data_type() {
                    $($pattern => Box::new(<$grouped>::new(call.return_type()))),*
                })
            }

            fn create_single(&self, call: &AccumulatorArgs, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
                Ok(match call.expr_fields[0].data_type() {
                    $($pattern => Box::new(SingleReduction::<$reducer>::new(call.return_type(), is_sliding))),*
                })
            }
        }
    };
}

define_reduction!(Sum, 1, get_sum_type, {
    DataType::Int32 => (ExactSum<Int32Type>, WordAccumulator<ExactSums>),
    DataType::Int64 => (ExactSum<Int64Type>, WordAccumulator<ExactSums>),
    DataType::Decimal128(..) => (ExactSum<Decimal128Type>, WordAccumulator<ExactSums>),
    _ => (DoubleFold<false>, WordAccumulator<DoubleSums>)
});
define_reduction!(Product, 1, |_| DOUBLE, { _ => (DoubleFold<true>, GroupedReduction<DoubleFold<true>>) });
define_reduction!(CoMoment, 4, |_| DOUBLE, { _ => (CoMomentReducer, GroupedReduction<CoMomentReducer>) });
define_reduction!(ThirdMoment, 4, |_| DOUBLE, { _ => (MomentReducer<3>, GroupedReduction<MomentReducer<3>>) });
define_reduction!(FourthMoment, 5, |_| DOUBLE, { _ => (MomentReducer<4>, GroupedReduction<MomentReducer<4>>) });
define_reduction!(CompensatedSum, 2, |_| DOUBLE, { _ => (CompensatedReducer, GroupedReduction<CompensatedReducer>) });
define_reduction!(BitAnd, 1, |_| HUGEINT, { _ => (BitFold<'&'>, GroupedReduction<BitFold<'&'>>) });
define_reduction!(BitOr, 1, |_| HUGEINT, { _ => (BitFold<'|'>, GroupedReduction<BitFold<'|'>>) });
define_reduction!(BitXor, 1, |_| HUGEINT, { _ => (BitFold<'^'>, GroupedReduction<BitFold<'^'>>) });

pub fn get_sum_type(argument_type: &DataType) -> DataType {
    match argument_type {
        DataType::Float32 | DataType::Float64 => DOUBLE,
        DataType::Decimal128(_, scale) if *argument_type != HUGEINT => {
            create_decimal_type(MAX_DECIMAL_PRECISION, *scale as u8)
        }
        _ => HUGEINT,
    }
}

pub(super) fn get_values<T: ArrowPrimitiveType>(array: &ArrayRef) -> &[T::Native] {
    array.as_primitive::<T>().values()
}

#[derive(Debug)]
struct ExactSum<T>(PhantomData<fn(T)>);

#[derive(Debug, Clone, Copy, Default)]
struct ExactSumState {
    sum: i128,
    has_value: bool,
    has_overflowed: bool,
}

impl ExactSumState {
    fn from_value(sum: i128) -> Self {
        Self { sum, has_value: true, has_overflowed: false }
    }

    fn get_sum(self, return_type: &DataType) -> Result<Option<i128>> {
        let sum = check_sum((!self.has_overflowed).then_some(self.sum), return_type)?;
        Ok(self.has_value.then_some(sum))
    }
}

/// Fails if `sum` has more than 38 digits, or is `None`.
pub(super) fn check_sum(sum: Option<i128>, return_type: &DataType) -> Result<i128> {
    const LIMIT: u128 = 10_u128.pow(MAX_DECIMAL_PRECISION as u32);
    let sum = sum.filter(|sum| sum.unsigned_abs() < LIMIT);
    sum.ok_or_else(|| exec_datafusion_err!("overflow in sum of type {}", format_type(return_type)))
}

impl<T: ArrowPrimitiveType<Native: Into<i128>> + std::fmt::Debug> Reducer for ExactSum<T> {
    type State = ExactSumState;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<T>(&arrays[0]);
        move |row| ExactSumState::from_value(values[row].into())
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        ExactSum::<Decimal128Type>::read_inputs(arrays)
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        let (sum, is_overflow) = left.sum.overflowing_add(right.sum);
        let has_overflowed = is_overflow | left.has_overflowed | right.has_overflowed;
        ExactSumState { sum, has_value: left.has_value | right.has_value, has_overflowed }
    }

    fn write_states(states: &[Self::State], return_type: &DataType) -> Result<Vec<ArrayRef>> {
        let sums = states.iter().map(|state| state.get_sum(return_type)).collect::<Result<Decimal128Array>>()?;
        Ok(vec![Arc::new(sums.with_data_type(return_type.clone()))])
    }

    fn finish_state(state: Self::State, return_type: &DataType) -> Result<ScalarValue> {
        let DataType::Decimal128(precision, scale) = return_type else { unreachable!("an exact sum is a decimal") };
        Ok(ScalarValue::Decimal128(state.get_sum(return_type)?, *precision, *scale))
    }
}

/// Combines `HUGEINT`s with a bitwise operator. DataFusion's own aggregates cannot slide over a window frame.
#[derive(Debug)]
struct BitFold<const OPERATOR: char>;

impl<const OPERATOR: char> Reducer for BitFold<OPERATOR> {
    type State = Option<i128>;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<Decimal128Type>(&arrays[0]);
        move |row| Some(values[row])
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        Self::read_inputs(arrays)
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        let (Some(left), Some(right)) = (left, right) else { return left.or(right) };
        Some(match OPERATOR {
            '&' => left & right,
            '|' => left | right,
            _ => left ^ right,
        })
    }

    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        let values = states.iter().collect::<Decimal128Array>().with_data_type(HUGEINT);
        values.validate_decimal_precision(MAX_DECIMAL_PRECISION)?;
        Ok(vec![Arc::new(values)])
    }
}

/// The sum or the product of doubles.
#[derive(Debug)]
struct DoubleFold<const IS_PRODUCT: bool>;

#[derive(Debug, Clone, Copy)]
struct DoubleFoldState<const IS_PRODUCT: bool> {
    value: f64,
    has_value: bool,
}

impl<const IS_PRODUCT: bool> Default for DoubleFoldState<IS_PRODUCT> {
    fn default() -> Self {
        Self { value: if IS_PRODUCT { 1.0 } else { 0.0 }, has_value: false }
    }
}

impl<const IS_PRODUCT: bool> DoubleFoldState<IS_PRODUCT> {
    fn get_result(&self) -> Option<f64> {
        self.has_value.then_some(canonicalize_nan(self.value))
    }
}

impl<const IS_PRODUCT: bool> Reducer for DoubleFold<IS_PRODUCT> {
    type State = DoubleFoldState<IS_PRODUCT>;

    fn read_inputs(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        let values = get_values::<Float64Type>(&arrays[0]);
        move |row| DoubleFoldState { value: values[row], has_value: true }
    }

    fn read_states(arrays: &[ArrayRef]) -> impl Fn(usize) -> Self::State {
        Self::read_inputs(arrays)
    }

    #[inline]
    fn merge(left: Self::State, right: Self::State) -> Self::State {
        let value = if IS_PRODUCT { left.value * right.value } else { left.value + right.value };
        DoubleFoldState { value, has_value: left.has_value | right.has_value }
    }

    fn write_states(states: &[Self::State], _return_type: &DataType) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(states.iter().map(DoubleFoldState::get_result).collect::<Float64Array>())])
    }

    fn finish_state(state: Self::State, _return_type: &DataType) -> Result<ScalarValue> {
        Ok(ScalarValue::Float64(state.get_result()))
    }
}
