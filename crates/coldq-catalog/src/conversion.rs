//! Converts the values of one file to the types of its table.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, new_null_array};
use arrow::compute::kernels::cmp::neq;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, FieldRef, Float32Type, Float64Type};
use arrow::error::ArrowError;
use itertools::Itertools;

use crate::column_types::find_field;

/// Every NaN becomes the positive quiet NaN, because Arrow orders a negative NaN first and SQL orders every NaN last.
pub fn convert_to_table_type(array: ArrayRef, table_type: &DataType) -> Result<ArrayRef, ArrowError> {
    Ok(match (array.data_type(), table_type) {
        // A column without values may have any type.
        (file_type, _) if file_type != table_type && array.logical_null_count() == array.len() => {
            new_null_array(table_type, array.len())
        }
        (DataType::List(_), DataType::List(element)) => {
            let (_, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
            let values = convert_to_table_type(values, element.data_type())?;
            Arc::new(ListArray::try_new(Arc::clone(element), offsets, values, nulls)?)
        }
        (DataType::Struct(file_fields), DataType::Struct(fields)) => {
            let convert_field = |field: &FieldRef| match find_field(file_fields, field.name()) {
                Some(index) => convert_to_table_type(Arc::clone(array.as_struct().column(index)), field.data_type()),
                None => Ok(new_null_array(field.data_type(), array.len())),
            };
            let columns = fields.iter().map(convert_field).try_collect()?;
            Arc::new(StructArray::try_new(fields.clone(), columns, array.nulls().cloned())?)
        }
        (DataType::Map(..), DataType::Map(entries_field, _)) => {
            let DataType::Struct(fields) = entries_field.data_type() else { unreachable!("entries are structs") };
            let (_, offsets, entries, nulls, _) = array.as_map().clone().into_parts();
            let columns = std::iter::zip(entries.columns(), fields)
                .map(|(column, field)| convert_to_table_type(Arc::clone(column), field.data_type()));
            let entries = StructArray::try_new(fields.clone(), columns.try_collect()?, None)?;
            Arc::new(MapArray::try_new(Arc::clone(entries_field), offsets, entries, nulls, false)?)
        }
        (file_type, _) if file_type == table_type => canonicalize_nans(array),
        _ => canonicalize_nans(cast_values(&array, table_type)?),
    })
}

/// Fails if a number would be rounded to an integer or a decimal.
fn cast_values(array: &ArrayRef, table_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let options = CastOptions { safe: false, ..Default::default() };
    let converted = cast_with_options(array, table_type, &options)?;
    let get_scale = |data_type: &DataType| match data_type {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale,
        _ if data_type.is_floating() => i8::MAX,
        _ => 0,
    };
    if get_scale(array.data_type()) > get_scale(table_type) {
        let restored = cast_with_options(&converted, array.data_type(), &options)?;
        if neq(&restored, array)?.true_count() > 0 {
            return Err(ArrowError::CastError("a value has more decimal digits than the declared type".into()));
        }
    }
    Ok(converted)
}

fn canonicalize_nans(array: ArrayRef) -> ArrayRef {
    macro_rules! replace_nans {
        ($arrow_type:ty, $nan:expr) => {{
            let floats = array.as_primitive::<$arrow_type>();
            // A fold without an early exit is vectorized.
            if floats.values().iter().fold(false, |has_nan, value| has_nan | value.is_nan()) {
                return Arc::new(floats.unary::<_, $arrow_type>(|value| if value.is_nan() { $nan } else { value }));
            }
        }};
    }
    match array.data_type() {
        DataType::Float32 => replace_nans!(Float32Type, f32::NAN),
        DataType::Float64 => replace_nans!(Float64Type, f64::NAN),
        _ => {}
    }
    array
}
