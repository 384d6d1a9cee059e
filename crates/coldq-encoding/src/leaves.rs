//! The leaves of a column: its values that are no list, struct or map, in depth-first order as in Parquet.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;
use parquet::errors::ParquetError;
use parquet::schema::types::{Type, TypePtr};

/// Returns the type to which a dictionary, a run-end encoding or another layout of lists casts without loss.
pub(crate) fn find_plain_layout(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::Dictionary(_, values) => Some(values.as_ref().clone()),
        DataType::RunEndEncoded(_, values) => Some(values.data_type().clone()),
        DataType::LargeList(child)
        | DataType::FixedSizeList(child, _)
        | DataType::ListView(child)
        | DataType::LargeListView(child) => Some(DataType::List(Arc::new(child.as_ref().clone().with_nullable(true)))),
        _ => None,
    }
}

/// Returns the type of `field` with a new type for each leaf. A dictionary or a run-end encoding counts as its values,
/// and a list view as a list.
pub(crate) fn replace_leaf_fields(field: &Field, replace_type: &mut dyn FnMut(&Field) -> DataType) -> DataType {
    let mut convert_field =
        |child: &FieldRef| Arc::new(child.as_ref().clone().with_data_type(replace_leaf_fields(child, replace_type)));
    match field.data_type() {
        DataType::List(child) | DataType::ListView(child) | DataType::LargeListView(child) => {
            DataType::List(convert_field(child))
        }
        DataType::LargeList(child) => DataType::LargeList(convert_field(child)),
        DataType::FixedSizeList(child, size) => DataType::FixedSizeList(convert_field(child), *size),
        DataType::Map(child, is_sorted) => DataType::Map(convert_field(child), *is_sorted),
        DataType::Struct(children) => DataType::Struct(children.iter().map(convert_field).collect()),
        DataType::Dictionary(_, values) => {
            replace_leaf_fields(&field.clone().with_data_type(values.as_ref().clone()), replace_type)
        }
        DataType::RunEndEncoded(_, values) => replace_leaf_fields(values, replace_type),
        _ => replace_type(field),
    }
}

pub fn replace_leaf_types(data_type: &DataType, mut replace_type: impl FnMut(&DataType) -> DataType) -> DataType {
    replace_leaf_fields(&Field::new("", data_type.clone(), true), &mut |leaf| replace_type(leaf.data_type()))
}

pub fn list_leaf_types(data_type: &DataType) -> Vec<DataType> {
    let mut leaf_types = Vec::new();
    replace_leaf_types(data_type, |leaf_type| {
        leaf_types.push(leaf_type.clone());
        DataType::Null
    });
    leaf_types
}

/// `replace_leaf` sees a field of a NULL struct as NULL. It may change the type, but not the length.
pub fn replace_leaf_arrays<E: From<ArrowError>>(
    array: &ArrayRef,
    replace_leaf: &mut dyn FnMut(&ArrayRef) -> Result<ArrayRef, E>,
) -> Result<ArrayRef, E> {
    let retype_field =
        |field: &Field, values: &ArrayRef| Arc::new(field.clone().with_data_type(values.data_type().clone()));
    let nulls = array.nulls().cloned();
    Ok(match array.data_type() {
        DataType::List(field) => {
            let lists = array.as_list::<i32>();
            let values = replace_leaf_arrays(lists.values(), replace_leaf)?;
            Arc::new(ListArray::try_new(retype_field(field, &values), lists.offsets().clone(), values, nulls)?)
        }
        DataType::Map(field, is_sorted) => {
            let maps = array.as_map();
            let entries = replace_leaf_arrays(&(Arc::new(maps.entries().clone()) as ArrayRef), replace_leaf)?;
            let (field, entries) = (retype_field(field, &entries), entries.as_struct().clone());
            Arc::new(MapArray::try_new(field, maps.offsets().clone(), entries, nulls, *is_sorted)?)
        }
        DataType::Struct(fields) => {
            // An array of the type `Null` must not get a null buffer, so `StructArray::flatten` would panic.
            let columns = array.as_struct().columns().iter().map(|column| {
                match array.null_count() == 0 || column.data_type().is_null() {
                    true => replace_leaf_arrays(column, replace_leaf),
                    false => replace_leaf_arrays(&nullif(column, &is_null(array)?)?, replace_leaf),
                }
            });
            let columns = columns.collect::<Result<Vec<_>, E>>()?;
            let fields = fields.iter().zip(&columns).map(|(field, column)| retype_field(field, column)).collect();
            Arc::new(StructArray::try_new_with_length(fields, columns, nulls, array.len())?)
        }
        _ => replace_leaf(array)?,
    })
}

pub fn replace_parquet_leaves(
    node: &TypePtr,
    replace_leaf: &mut dyn FnMut(&TypePtr) -> Result<TypePtr, ParquetError>,
) -> Result<TypePtr, ParquetError> {
    let Type::GroupType { basic_info, fields } = node.as_ref() else { return replace_leaf(node) };
    let fields = fields.iter().map(|field| replace_parquet_leaves(field, replace_leaf)).collect::<Result<_, _>>()?;
    Ok(Arc::new(Type::GroupType { basic_info: basic_info.clone(), fields }))
}
