//! Replaces the values that Arrow's text formats reject or misprint by strings.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{Array, ArrayRef, AsArray, MapArray, RecordBatch, StringArray, StructArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Int64Type, TimeUnit};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use itertools::Itertools;

/// Arrow formats about 262,000 years on each side of 1970.
const MAX_FORMATTED_DAY_COUNT: u64 = 90_000_000;

/// Infinite dates and timestamps become `infinity` and `-infinity`, and the keys of maps become strings.
pub fn convert_for_text(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns = std::iter::zip(batch.schema_ref().fields(), batch.columns()).map(|(field, column)| {
        let column = convert_array(column).with_context(|| format!("cannot format column `{}`", field.name()))?;
        anyhow::Ok((field.name(), column))
    });
    Ok(RecordBatch::try_from_iter(columns.collect::<Result<Vec<_>>>()?)?)
}

fn replace_type(field: &FieldRef, array: &dyn Array) -> FieldRef {
    Arc::new(field.as_ref().clone().with_data_type(array.data_type().clone()))
}

fn replace_children(array: &StructArray, children: Vec<ArrayRef>) -> Result<StructArray> {
    let fields = std::iter::zip(array.fields(), &children).map(|(field, child)| replace_type(field, child)).collect();
    Ok(StructArray::try_new_with_length(fields, children, array.nulls().cloned(), array.len())?)
}

fn convert_array(array: &ArrayRef) -> Result<ArrayRef> {
    match array.data_type() {
        DataType::Date32 => convert_times(array, i32::MAX.into(), MAX_FORMATTED_DAY_COUNT),
        DataType::Timestamp(unit, _) => {
            let max_seconds = MAX_FORMATTED_DAY_COUNT * 86_400;
            let max_magnitude = match unit {
                TimeUnit::Second => max_seconds,
                TimeUnit::Millisecond => max_seconds * 1000,
                TimeUnit::Microsecond => max_seconds * 1_000_000,
                TimeUnit::Nanosecond => i64::MAX as u64 - 1,
            };
            convert_times(array, i64::MAX, max_magnitude)
        }
        DataType::Struct(_) => {
            let children = array.as_struct().columns().iter().map(convert_array).try_collect()?;
            Ok(Arc::new(replace_children(array.as_struct(), children)?))
        }
        DataType::List(field) => {
            let values = convert_array(array.as_list::<i32>().values())?;
            let builder = array.to_data().into_builder().data_type(DataType::List(replace_type(field, &values)));
            Ok(make_array(builder.child_data(vec![values.to_data()]).build()?))
        }
        DataType::Map(field, _) => {
            let map = array.as_map();
            let children = vec![cast(&convert_array(map.keys())?, &DataType::Utf8)?, convert_array(map.values())?];
            let entries = replace_children(map.entries(), children)?;
            let field = replace_type(field, &entries);
            Ok(Arc::new(MapArray::try_new(field, map.offsets().clone(), entries, map.nulls().cloned(), false)?))
        }
        _ => Ok(array.clone()),
    }
}

/// Returns `array` itself unless a stored value exceeds `max_magnitude`.
fn convert_times(array: &ArrayRef, infinity: i64, max_magnitude: u64) -> Result<ArrayRef> {
    let values = cast(array, &DataType::Int64)?;
    let values = values.as_primitive::<Int64Type>();
    if values.values().iter().map(|value| value.unsigned_abs()).max() <= Some(max_magnitude) {
        return Ok(array.clone());
    }
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_display_error(false))?;
    let format_value = |index: usize, value: i64| match value {
        _ if value == infinity => Ok("infinity".to_owned()),
        _ if value == -infinity => Ok("-infinity".to_owned()),
        _ => formatter.value(index).try_to_string(),
    };
    let texts =
        values.iter().enumerate().map(|(index, value)| value.map(|value| format_value(index, value)).transpose());
    Ok(Arc::new(texts.collect::<Result<StringArray, _>>()?))
}
