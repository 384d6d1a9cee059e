//! Copies some rows of an array, so that they keep no buffers of the other rows alive.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayData, ArrayRef, RecordBatch, RecordBatchOptions, make_array, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::Result;

use crate::batches::{compact_column, concatenate_batches, release_unused_buffers};

/// Copies the rows of `batch`, except for the buffers of string columns. Arrow's `concat` would only slice a single array.
pub(super) fn copy_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let schema = batch.schema();
    let copy = concatenate_batches(Arc::clone(&schema), [batch, RecordBatch::new_empty(schema)])?;
    let (schema, columns, _) = copy.into_parts();
    Ok(RecordBatch::try_new(schema, columns.into_iter().map(release_nested_buffers).collect::<Result<_>>()?)?)
}

/// Compacts the strings inside a struct, list or map, because later operators charge each batch for all their buffers.
fn release_nested_buffers(array: ArrayRef) -> Result<ArrayRef> {
    if !array.data_type().is_nested() {
        return Ok(array);
    }
    let data = array.to_data();
    let copy_child =
        |child: &ArrayData| Ok(release_nested_buffers(compact_column(make_array(child.clone())))?.to_data());
    let children = data.child_data().iter().map(copy_child).collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}

/// Returns the values from `offset` on, without the string buffers of those before it.
pub(super) fn copy_suffix(array: &ArrayRef, offset: usize) -> Result<ArrayRef> {
    match offset {
        0 => Ok(Arc::clone(array)),
        _ => copy_strings(array.slice(offset, array.len() - offset)),
    }
}

/// Applies [`copy_suffix`] to each column.
pub(super) fn copy_batch_suffix(batch: &RecordBatch, offset: usize) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(|column| copy_suffix(column, offset)).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows() - offset));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

/// Copies the strings of `array`, at any depth.
pub(super) fn copy_strings(array: ArrayRef) -> Result<ArrayRef> {
    if !array.data_type().is_nested() || !has_views(&array.to_data()) {
        return Ok(release_unused_buffers(array));
    }
    // A slice of a list still has the elements of all rows.
    release_nested_buffers(concat(&[&array, &new_empty_array(array.data_type())])?)
}

fn has_views(data: &ArrayData) -> bool {
    matches!(data.data_type(), DataType::Utf8View | DataType::BinaryView) || data.child_data().iter().any(has_views)
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Array, StringViewArray, StructArray};

    use super::*;

    #[test]
    fn copied_batch_keeps_only_its_own_nested_strings() -> Result<()> {
        let texts: ArrayRef =
            Arc::new(StringViewArray::from_iter_values((0..10_000).map(|index| format!("{index:0100}"))));
        let structs: ArrayRef = Arc::new(StructArray::try_from(vec![("body", texts)])?);
        let slice = RecordBatch::try_from_iter([("payload", structs)])?.slice(5000, 10);

        let copy = copy_batch(slice.clone())?;

        assert_eq!(copy, slice);
        assert!(copy.column(0).get_array_memory_size() < 10_000);
        Ok(())
    }
}
