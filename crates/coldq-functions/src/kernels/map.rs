//! Kernels that convert between a map and the lists of its keys and values. Other map functions use those lists.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, exec_err, internal_err};

use super::list::{deduplicate_elements, iterate_ranges, select_elements};
use super::{Arguments, Evaluate};

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("map", create_maps),
    ("map_keys", |arguments| list_entry_field(arguments, 0)),
    ("map_values", |arguments| list_entry_field(arguments, 1)),
];

fn list_entry_field(arguments: &Arguments, field_index: usize) -> Result<ArrayRef> {
    let maps = arguments.get_array(0)?;
    let (maps, values) = (maps.as_map(), maps.as_map().entries().column(field_index));
    let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, maps.offsets().clone(), Arc::clone(values), maps.nulls().cloned())?))
}

/// Takes the lists of keys and of values.
fn create_maps(arguments: &Arguments) -> Result<ArrayRef> {
    let DataType::Map(entry_field, _) = arguments.return_type else {
        return internal_err!("expected a map type, found {}", arguments.return_type);
    };
    let DataType::Struct(fields) = entry_field.data_type() else { unreachable!("the entries of a map are structs") };
    let (keys, values) = (arguments.get_list(0)?, arguments.get_list(1)?);
    let (unique_keys, values) =
        (deduplicate_elements(&keys, keys.values())?, select_elements(&values, |_, range| range.collect())?);
    let (unique_keys, values) = (unique_keys.as_list::<i32>(), values.as_list::<i32>());
    if unique_keys.values().logical_null_count() > 0
        || unique_keys.values().len() < iterate_ranges(&keys).map(|range| range.len()).sum()
    {
        return exec_err!("the keys of a map must be unique and not NULL");
    }
    if unique_keys.offsets() != values.offsets() || keys.null_count() != values.null_count() {
        return exec_err!("a map needs one value for each key");
    }
    let entries =
        StructArray::try_new(fields.clone(), vec![unique_keys.values().clone(), values.values().clone()], None)?;
    Ok(Arc::new(MapArray::try_new(
        Arc::clone(entry_field),
        values.offsets().clone(),
        entries,
        keys.nulls().cloned(),
        false,
    )?))
}
