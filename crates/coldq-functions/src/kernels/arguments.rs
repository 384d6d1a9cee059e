//! Typed access to a kernel's arguments, and the loops that kernels share.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, Decimal128Array, Float64Array, Int64Array,
    IntervalMonthDayNanoArray, ListArray, PrimitiveArray, Scalar, StringViewArray, make_array, new_null_array,
};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::kernels::cmp::not_distinct;
use datafusion::arrow::compute::{filter, interleave};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType,
};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;

use super::Evaluate;
use super::divisor::Divisor;
use crate::vectorized::map_pairs;
use crate::{DistinctRows, map_values};

pub struct Arguments<'a> {
    pub values: &'a [ColumnarValue],
    pub row_count: usize,
    pub return_type: &'a DataType,
}

impl<'a> Arguments<'a> {
    pub fn new(values: &'a [ColumnarValue], row_count: usize, return_type: &'a DataType) -> Self {
        Self { values, row_count, return_type }
    }

    pub fn get_count(&self) -> usize {
        self.values.len()
    }

    pub fn get_type(&self, index: usize) -> DataType {
        self.values[index].data_type()
    }

    pub fn get_array(&self, index: usize) -> Result<ArrayRef> {
        self.values[index].to_array(self.row_count)
    }

    pub fn get_arrays(&self) -> Result<Vec<ArrayRef>> {
        (0..self.get_count()).map(|index| self.get_array(index)).collect()
    }

    pub fn get_list(&self, index: usize) -> Result<ListArray> {
        Ok(self.get_array(index)?.as_list().clone())
    }

    /// Returns an argument as `T`, whose native type it must share: a timestamp can be read as `Int64Type`.
    pub fn get_primitive<T: ArrowPrimitiveType>(&self, index: usize) -> Result<PrimitiveArray<T>> {
        view_primitive(&self.get_array(index)?)
    }

    pub fn get_constant(&self, index: usize) -> Result<&'a ScalarValue> {
        match &self.values[index] {
            ColumnarValue::Scalar(value) => Ok(value),
            ColumnarValue::Array(_) => internal_err!("argument {index} must be a constant"),
        }
    }

    pub fn get_constant_string(&self, index: usize) -> Result<&'a str> {
        match self.get_constant(index)?.try_as_str() {
            Some(Some(text)) => Ok(text),
            _ => internal_err!("argument {index} must be a string"),
        }
    }

    pub fn get_constant_integer(&self, index: usize) -> Result<i64> {
        i64::try_from(self.get_constant(index)?.clone())
    }

    /// Returns the argument as a divisor, if it is a constant integer or decimal that can be one.
    pub fn get_divisor(&self, index: usize) -> Option<Divisor> {
        match *self.get_constant(index).ok()? {
            ScalarValue::Int32(value) => Divisor::try_new(value?),
            ScalarValue::Int64(value) => Divisor::try_new(value?),
            ScalarValue::Decimal128(value, ..) => Divisor::try_new(value?),
            _ => None,
        }
    }

    pub fn has_nulls(&self) -> bool {
        self.values.iter().any(|value| match value {
            ColumnarValue::Scalar(value) => value.is_null(),
            ColumnarValue::Array(array) => array.logical_null_count() > 0,
        })
    }

    /// Returns an argument without repeating a constant.
    pub fn get_compact_array(&self, index: usize) -> Result<ArrayRef> {
        self.values[index].to_array(1)
    }

    pub fn find_distinct_rows(&self) -> Option<DistinctRows> {
        DistinctRows::find_in_columns(self.values.iter().filter_map(|value| match value {
            ColumnarValue::Array(array) => Some(array),
            ColumnarValue::Scalar(_) => None,
        }))
    }

    /// Calls `evaluate` with one row for each group of `rows`, or else with all.
    pub fn map_distinct(&self, rows: Option<DistinctRows>, evaluate: Evaluate) -> Result<ArrayRef> {
        let Some(rows) = rows else { return evaluate(self) };
        let select_groups = |value: &ColumnarValue| match value {
            ColumnarValue::Array(array) => rows.select_groups(array).map(ColumnarValue::Array),
            constant => Ok(constant.clone()),
        };
        let values = self.values.iter().map(select_groups).collect::<Result<Vec<_>>>()?;
        rows.expand_results(&evaluate(&Arguments::new(&values, rows.get_group_count(), self.return_type))?)
    }

    /// Calls `evaluate` once for each distinct value of argument `index`, with that value as a constant. A NULL gives NULL.
    pub fn map_parameter(&self, index: usize, evaluate: Evaluate) -> Result<ArrayRef> {
        let parameters = match &self.values[index] {
            ColumnarValue::Scalar(value) if !value.is_null() => return evaluate(self),
            _ => self.get_array(index)?,
        };
        let (mut results, mut sources) = (vec![new_null_array(self.return_type, 1)], vec![(0, 0); self.row_count]);
        for row_index in 0..self.row_count {
            if sources[row_index].0 > 0 || parameters.is_null(row_index) {
                continue;
            }
            let is_selected = not_distinct(&parameters, &Scalar::new(parameters.slice(row_index, 1)))?;
            let select_rows = |(value_index, value): (usize, &ColumnarValue)| match value {
                _ if value_index == index => {
                    ScalarValue::try_from_array(&parameters, row_index).map(ColumnarValue::Scalar)
                }
                ColumnarValue::Array(array) => Ok(ColumnarValue::Array(filter(array, &is_selected)?)),
                constant => Ok(constant.clone()),
            };
            let values = self.values.iter().enumerate().map(select_rows).collect::<Result<Vec<_>>>()?;
            for (result_index, row_index) in is_selected.values().set_indices().enumerate() {
                sources[row_index] = (results.len(), result_index);
            }
            let result = evaluate(&Arguments::new(&values, is_selected.true_count(), self.return_type))?;
            results.push(relabel_array(&result, self.return_type)?);
        }
        Ok(interleave(&results.iter().map(AsRef::as_ref).collect_vec(), &sources)?)
    }

    /// Applies `operation` to the first two arguments in one branch-free pass. It returns the result and whether it
    /// failed; `create_error` describes the first failure in a row that is not NULL.
    pub fn map_binary<L: ArrowPrimitiveType, R: ArrowPrimitiveType, O: ArrowPrimitiveType>(
        &self,
        operation: impl Fn(L::Native, R::Native) -> (O::Native, bool),
        create_error: impl Fn(L::Native, R::Native) -> DataFusionError,
    ) -> Result<ArrayRef> {
        let left = view_primitive::<L>(&self.values[0].to_array(1)?)?;
        let right = view_primitive::<R>(&self.values[1].to_array(1)?)?;
        let nulls = self.combine_nulls([&left as &dyn Array, &right]);
        let (left, right): (&[L::Native], &[R::Native]) = (left.values(), right.values());
        let (results, has_failure) = map_pairs(left, right, &operation);
        if has_failure {
            for row in (0..self.row_count).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))) {
                let (left, right) = (left[row % left.len()], right[row % right.len()]);
                if operation(left, right).1 {
                    return Err(create_error(left, right));
                }
            }
        }
        Ok(Arc::new(PrimitiveArray::<O>::new(results.into(), nulls)))
    }

    /// Calls `function` for each row in which no argument is NULL. Other rows give NULL.
    pub fn map_rows<T: RowResult>(&self, mut function: impl FnMut(&Row) -> Result<Option<T>>) -> Result<ArrayRef> {
        let mut results = Vec::with_capacity(self.row_count);
        self.visit_rows(|row| {
            results.push(row.map(&mut function).transpose()?.flatten());
            Ok(())
        })?;
        Ok(T::collect_array(results))
    }

    /// Calls `visit` for each row, with `None` where an argument is NULL.
    pub fn visit_rows(&self, mut visit: impl FnMut(Option<&Row>) -> Result<()>) -> Result<()> {
        let read_argument = |value: &ColumnarValue| {
            let array = value.to_array(1)?;
            let is_time = matches!(array.data_type(), DataType::Timestamp(..) | DataType::Time64(_));
            if is_time { relabel_array(&array, &DataType::Int64) } else { Ok(array) }
        };
        let arrays = self.values.iter().map(read_argument).collect::<Result<Vec<_>>>()?;
        let nulls = self.combine_nulls(arrays.iter().map(AsRef::as_ref));
        (0..self.row_count).try_for_each(|index| {
            visit(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)).then_some(&Row { arrays: &arrays, index }))
        })
    }

    /// Returns the rows in which any array is NULL. An array with one value stands for every row.
    pub fn combine_nulls<'b>(&self, arrays: impl IntoIterator<Item = &'b dyn Array>) -> Option<NullBuffer> {
        arrays.into_iter().fold(None, |combined, array| match array.len() {
            1 if array.is_null(0) => Some(NullBuffer::new_null(self.row_count)),
            1 => combined,
            _ => NullBuffer::union(combined.as_ref(), array.nulls()),
        })
    }
}

/// One row of a kernel's arguments.
pub struct Row<'a> {
    arrays: &'a [ArrayRef],
    index: usize,
}

impl<'a> Row<'a> {
    fn locate(&self, argument: usize) -> usize {
        if self.arrays[argument].len() == 1 { 0 } else { self.index }
    }

    pub fn get_string(&self, argument: usize) -> &'a str {
        self.arrays[argument].as_string_view().value(self.locate(argument))
    }

    /// Reads a `BLOB` or a `VARCHAR`.
    pub fn get_bytes(&self, argument: usize) -> &'a [u8] {
        let blobs = self.arrays[argument].as_binary_view_opt();
        blobs.map_or_else(|| self.get_string(argument).as_bytes(), |blobs| blobs.value(self.locate(argument)))
    }

    /// Reads a `BIGINT`, or the ticks of a timestamp or time.
    pub fn get_integer(&self, argument: usize) -> i64 {
        self.arrays[argument].as_primitive::<Int64Type>().value(self.locate(argument))
    }

    pub fn get_boolean(&self, argument: usize) -> bool {
        self.arrays[argument].as_boolean().value(self.locate(argument))
    }

    pub fn get_decimal(&self, argument: usize) -> i128 {
        self.arrays[argument].as_primitive::<Decimal128Type>().value(self.locate(argument))
    }

    pub fn get_double(&self, argument: usize) -> f64 {
        self.arrays[argument].as_primitive::<Float64Type>().value(self.locate(argument))
    }

    pub fn get_interval(&self, argument: usize) -> IntervalMonthDayNano {
        self.arrays[argument].as_primitive::<IntervalMonthDayNanoType>().value(self.locate(argument))
    }
}

pub trait RowResult: Sized {
    fn collect_array(values: Vec<Option<Self>>) -> ArrayRef;
}

macro_rules! implement_row_result {
    ($($value:ty => $array:ty),*) => {$(
        impl RowResult for $value {
            fn collect_array(values: Vec<Option<Self>>) -> ArrayRef {
                Arc::new(<$array>::from_iter(values))
            }
        }
    )*};
}

implement_row_result!(
    bool => BooleanArray,
    i64 => Int64Array,
    f64 => Float64Array,
    String => StringViewArray,
    Vec<u8> => BinaryViewArray,
    IntervalMonthDayNano => IntervalMonthDayNanoArray
);

/// Applies `operation` to every slot in one branch-free pass. Returns `None` if it gives false for any, NULL or not.
pub(super) fn map_if_all<I: ArrowPrimitiveType, O: ArrowPrimitiveType>(
    array: &PrimitiveArray<I>,
    operation: impl Fn(I::Native) -> (O::Native, bool),
) -> Option<PrimitiveArray<O>> {
    let (results, are_all_valid) = map_values(array.values(), operation);
    are_all_valid.then(|| PrimitiveArray::new(results.into(), array.nulls().cloned()))
}

/// Like Arrow's `unary`, with the instructions of newer processors.
pub(super) fn map_doubles(doubles: &Float64Array, operation: impl Fn(f64) -> f64) -> Float64Array {
    let (results, _) = map_values(doubles.values(), |value| (operation(value), true));
    Float64Array::new(results.into(), doubles.nulls().cloned())
}

/// Applies `operation` to the unscaled values of decimals. Returns `None` unless all of them fit 64 bits.
pub(super) fn map_narrow_decimals(
    decimals: &Decimal128Array,
    operation: impl Fn(i64) -> i128,
) -> Option<Decimal128Array> {
    map_if_all(decimals, |value| (operation(value as i64), i128::from(value as i64) == value))
}

fn view_primitive<T: ArrowPrimitiveType>(array: &ArrayRef) -> Result<PrimitiveArray<T>> {
    match array.as_primitive_opt::<T>() {
        Some(primitive) => Ok(primitive.clone()),
        None => Ok(relabel_array(array, &T::DATA_TYPE)?.as_primitive().clone()),
    }
}

/// Gives an array another type with the same memory layout, without copying it.
pub fn relabel_array(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if array.data_type() == data_type {
        return Ok(Arc::clone(array));
    }
    if array.data_type().primitive_width().is_none_or(|width| Some(width) != data_type.primitive_width()) {
        return internal_err!("cannot relabel an array of {} as {data_type}", array.data_type());
    }
    Ok(make_array(array.to_data().into_builder().data_type(data_type.clone()).build()?))
}
