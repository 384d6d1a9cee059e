//! Maps result types that Parquet lacks, or that only Arrow readers would recognize, to types that every reader knows.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, Int64Array, IntervalMonthDayNanoArray, RecordBatch, RecordBatchOptions,
    StructArray, make_array,
};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Field, Fields, Int32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
    Schema, SchemaRef, TimeUnit,
};
use arrow::error::ArrowError;

use crate::leaves::{find_plain_layout, replace_leaf_fields, replace_leaf_types};
use crate::{SubstitutedType, attach_substituted_types, format_uuids, get_substituted_types, is_substitute};

const UUID_EXTENSION_NAME: &str = "arrow.uuid";
const INTERVAL_TYPE: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// Parquet's own interval type has millisecond precision and no sign.
fn get_interval_fields() -> Fields {
    let parts = [("months", DataType::Int32), ("days", DataType::Int32), ("nanoseconds", DataType::Int64)];
    parts.into_iter().map(|(name, data_type)| Field::new(name, data_type, false)).collect()
}

fn get_portable_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        _ => data_type.clone(),
    }
}

fn get_storage_type(data_type: &DataType) -> DataType {
    match data_type {
        &INTERVAL_TYPE => DataType::Struct(get_interval_fields()),
        DataType::Timestamp(TimeUnit::Second, zone) => DataType::Timestamp(TimeUnit::Millisecond, zone.clone()),
        DataType::Time32(TimeUnit::Second) => DataType::Time32(TimeUnit::Millisecond),
        _ => get_portable_type(data_type),
    }
}

/// Returns the column names with `_1`, `_2`, ... appended to repeated ones, as DuckDB does when it exports a result.
fn get_unique_column_names(schema: &Schema) -> Vec<String> {
    let mut used_names = HashSet::new();
    let mut get_unique_name = |name: &String| {
        let mut unique_name = name.clone();
        let mut suffix = 0;
        while !used_names.insert(unique_name.to_ascii_lowercase()) {
            suffix += 1;
            unique_name = format!("{name}_{suffix}");
        }
        unique_name
    };
    schema.fields().iter().map(|field| get_unique_name(field.name())).collect()
}

fn convert_schema(schema: &Schema, replace_type: fn(&DataType) -> DataType) -> SchemaRef {
    let fields = get_unique_column_names(schema).into_iter().zip(schema.fields());
    let fields =
        fields.map(|(name, field)| Field::new(name, replace_leaf_types(field.data_type(), replace_type), true));
    Arc::new(Schema::new(fields.collect::<Fields>()))
}

pub fn get_storage_schema(schema: &Schema) -> SchemaRef {
    convert_schema(schema, get_storage_type)
}

/// Returns a schema for other Arrow libraries, many of whose functions accept neither views nor repeated names.
pub fn get_portable_schema(schema: &Schema) -> SchemaRef {
    convert_schema(schema, get_portable_type)
}

/// Returns the schema in which to save a client's rows, without the types that Parquet would turn into integers.
pub fn get_table_schema(schema: &Schema) -> SchemaRef {
    let convert_field = |(name, field): (String, &Arc<Field>)| {
        let mut substituted_types = Vec::new();
        let data_type = replace_leaf_fields(field, &mut |leaf| {
            let is_uuid = leaf.extension_type_name() == Some(UUID_EXTENSION_NAME);
            let leaf_type = match leaf.data_type() {
                DataType::Duration(_) | DataType::Interval(_) => INTERVAL_TYPE,
                DataType::Date64 => DataType::Date32,
                DataType::Time32(_) => DataType::Time64(TimeUnit::Microsecond),
                DataType::FixedSizeBinary(16) if is_uuid => DataType::Utf8View,
                other => other.clone(),
            };
            substituted_types.extend(is_substitute(&leaf_type).then_some(is_uuid.then_some(SubstitutedType::Uuid)));
            leaf_type
        });
        // The columns of a saved result have their own.
        let own_types = Some(get_substituted_types(field)).filter(|types| types.len() == substituted_types.len());
        attach_substituted_types(Field::new(name, data_type, true), &own_types.unwrap_or(substituted_types))
    };
    let fields = get_unique_column_names(schema).into_iter().zip(schema.fields()).map(convert_field);
    Arc::new(Schema::new(fields.collect::<Fields>()))
}

/// Converts a batch to its storage or portable schema, or back from it.
pub fn convert_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| convert_array(column, field.data_type())).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns, &options)
}

fn get_child_types(data_type: &DataType) -> Vec<&DataType> {
    match data_type {
        DataType::List(field)
        | DataType::LargeList(field)
        | DataType::FixedSizeList(field, _)
        | DataType::Map(field, _) => {
            vec![field.data_type()]
        }
        DataType::Struct(fields) => fields.iter().map(|field| field.data_type()).collect(),
        _ => Vec::new(),
    }
}

/// Is [`convert_batch`] for one column.
pub fn convert_array(array: &ArrayRef, target_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    match (array.data_type(), target_type) {
        (source_type, _) if source_type == target_type => Ok(array.clone()),
        (DataType::Dictionary(_, value_type), _) => {
            convert_array(&cast_with_options(array, value_type, &strict)?, target_type)
        }
        (_, DataType::Dictionary(_, value_type)) => {
            cast_with_options(&convert_array(array, value_type)?, target_type, &strict)
        }
        (&INTERVAL_TYPE, DataType::Struct(_)) => split_intervals(array.as_primitive::<IntervalMonthDayNanoType>()),
        (DataType::FixedSizeBinary(16), _) if target_type.is_string() => {
            convert_array(&format_uuids(array), target_type)
        }
        (DataType::Struct(_), &INTERVAL_TYPE) => Ok(join_intervals(array.as_struct())),
        (source_type, _)
            if std::mem::discriminant(source_type) == std::mem::discriminant(target_type)
                && !get_child_types(target_type).is_empty() =>
        {
            let data = array.to_data();
            let children = data.child_data().iter().zip(get_child_types(target_type));
            let children = children
                .map(|(child, child_type)| Ok(convert_array(&make_array(child.clone()), child_type)?.to_data()))
                .collect::<Result<_, ArrowError>>()?;
            Ok(make_array(data.into_builder().data_type(target_type.clone()).child_data(children).build()?))
        }
        (source_type, _) if let Some(plain_type) = find_plain_layout(source_type) => {
            convert_array(&cast_with_options(array, &plain_type, &strict)?, target_type)
        }
        _ => cast_with_options(array, target_type, &strict),
    }
}

fn split_intervals(intervals: &IntervalMonthDayNanoArray) -> Result<ArrayRef, ArrowError> {
    let values = intervals.values();
    let parts: Vec<ArrayRef> = vec![
        Arc::new(Int32Array::from_iter_values(values.iter().map(|value| value.months))),
        Arc::new(Int32Array::from_iter_values(values.iter().map(|value| value.days))),
        Arc::new(Int64Array::from_iter_values(values.iter().map(|value| value.nanoseconds))),
    ];
    Ok(Arc::new(StructArray::try_new(get_interval_fields(), parts, intervals.nulls().cloned())?))
}

fn join_intervals(parts: &StructArray) -> ArrayRef {
    let months = parts.column(0).as_primitive::<Int32Type>();
    let days = parts.column(1).as_primitive::<Int32Type>();
    let nanoseconds = parts.column(2).as_primitive::<Int64Type>();
    let values = (0..parts.len())
        .map(|index| IntervalMonthDayNano::new(months.value(index), days.value(index), nanoseconds.value(index)));
    Arc::new(IntervalMonthDayNanoArray::new(values.collect(), parts.nulls().cloned()))
}
