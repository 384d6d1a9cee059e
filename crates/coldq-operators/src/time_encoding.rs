//! Encodes the compared ("time") values of a join as a type whose `Ord` is the SQL order.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::{SortOptions, cast};
use datafusion::arrow::datatypes::{
    DECIMAL64_MAX_PRECISION, DataType, Decimal128Type, Float64Type, Int64Type, UInt64Type,
};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;

pub(crate) trait EncodedTime: Ord + Clone + Send + Sync + 'static {
    /// Returns one value for each row, in reverse order if `is_reversed`. The value of a null row is arbitrary.
    fn encode_array(array: &ArrayRef, is_reversed: bool) -> Result<Vec<Self>>;

    /// Returns a value that no encoded value exceeds.
    fn get_maximum() -> Self;

    /// Returns `bound` such that `value <= bound` exactly if `value < self`, or `None` if no value is below `self`.
    fn get_predecessor(&self) -> Option<Self>;

    fn to_i64(&self) -> Option<i64>;
}

/// True if `i64` encodes `data_type`. Any other type needs [`WideTime`].
pub fn fits_in_i64(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Decimal128(precision, _) => *precision <= DECIMAL64_MAX_PRECISION,
        Timestamp(..) | Date32 | Date64 | Time32(_) | Time64(_) | Duration(_) => true,
        _ => data_type.is_integer() || data_type.is_floating(),
    }
}

impl EncodedTime for i64 {
    fn encode_array(array: &ArrayRef, is_reversed: bool) -> Result<Vec<Self>> {
        let mask = if is_reversed { -1 } else { 0 };
        Ok(match array.data_type() {
            DataType::UInt64 => array
                .as_primitive::<UInt64Type>()
                .values()
                .iter()
                .map(|&value| value as i64 ^ i64::MIN ^ mask)
                .collect(),
            DataType::Decimal128(..) => {
                array.as_primitive::<Decimal128Type>().values().iter().map(|&value| value as i64 ^ mask).collect()
            }
            data_type if data_type.is_floating() => {
                let floats = cast(array, &DataType::Float64)?;
                floats.as_primitive::<Float64Type>().values().iter().map(|&value| encode_float(value) ^ mask).collect()
            }
            _ => get_integers(array)?.iter().map(|&value| value ^ mask).collect(),
        })
    }

    fn get_maximum() -> Self {
        Self::MAX
    }

    fn get_predecessor(&self) -> Option<Self> {
        self.checked_sub(1)
    }

    fn to_i64(&self) -> Option<i64> {
        Some(*self)
    }
}

/// Encodes any decimal, and the types that `i64` encodes.
impl EncodedTime for i128 {
    fn encode_array(array: &ArrayRef, is_reversed: bool) -> Result<Vec<Self>> {
        Ok(match array.as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => decimals.values().iter().map(|&value| value ^ -Self::from(is_reversed)).collect(),
            None => i64::encode_array(array, is_reversed)?.into_iter().map(Self::from).collect(),
        })
    }

    fn get_maximum() -> Self {
        Self::MAX
    }

    fn get_predecessor(&self) -> Option<Self> {
        self.checked_sub(1)
    }

    fn to_i64(&self) -> Option<i64> {
        None
    }
}

/// Returns integers that never decrease in the order of `array` under `options`, or `None` if `i64` does not encode its
/// type. A NULL gets the least or the greatest integer.
pub(crate) fn encode_sort_key(array: &ArrayRef, options: SortOptions) -> Result<Option<ScalarBuffer<i64>>> {
    if matches!(array.data_type(), DataType::Int64 | DataType::Timestamp(..))
        && !options.descending
        && array.null_count() == 0
    {
        return get_integers(array).map(Some);
    }
    if !fits_in_i64(array.data_type()) {
        return Ok(None);
    }
    let mut values = i64::encode_array(array, options.descending)?;
    if let Some(nulls) = array.nulls() {
        let null_value = if options.nulls_first { i64::MIN } else { i64::MAX };
        (!nulls.inner()).set_indices().for_each(|row_index| values[row_index] = null_value);
    }
    Ok(Some(values.into()))
}

fn get_integers(array: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    let integers = match array.data_type() {
        DataType::Date32 | DataType::Time32(_) => cast(array, &DataType::Int32)?,
        _ => Arc::clone(array),
    };
    Ok(cast(&integers, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone())
}

/// Orders floats as SQL does: the two zeros are equal, and every NaN is equal and greatest.
fn encode_float(value: f64) -> i64 {
    match value {
        _ if value.is_nan() => i64::MAX,
        _ if value < 0.0 => -((-value).to_bits() as i64),
        _ => value.abs().to_bits() as i64,
    }
}

/// A value of any sortable type, in Arrow's row format.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum WideTime {
    /// `is_exact` is false for the bound just below `bytes`.
    Value {
        bytes: Box<[u8]>,
        is_exact: bool,
    },
    Maximum,
}

impl EncodedTime for WideTime {
    fn encode_array(array: &ArrayRef, is_reversed: bool) -> Result<Vec<Self>> {
        let options = SortOptions { descending: is_reversed, nulls_first: true };
        let converter = RowConverter::new(vec![SortField::new_with_options(array.data_type().clone(), options)])?;
        let rows = converter.convert_columns(&[normalize_floats(array)])?;
        Ok(rows.iter().map(|row| Self::Value { bytes: row.data().into(), is_exact: true }).collect())
    }

    fn get_maximum() -> Self {
        Self::Maximum
    }

    fn get_predecessor(&self) -> Option<Self> {
        match self {
            Self::Value { bytes, .. } => Some(Self::Value { bytes: bytes.clone(), is_exact: false }),
            Self::Maximum => Some(Self::Maximum),
        }
    }

    fn to_i64(&self) -> Option<i64> {
        None
    }
}
