//! Recognizes the copies in which catalog format 2 stored nested values that it had misread.

use arrow::datatypes::{DataType, TimeUnit};
use coldq_aws::StorageClass;
use coldq_encoding::list_leaf_types;
use itertools::Itertools;
use parquet::basic::Type as PhysicalType;

use crate::retained_writes::SortedCopy;
use crate::{FileColumn, FileLayout};

/// Format 2 decoded a nested `INT96` to nanoseconds, which wrapped around for dates such as 9999-12-31.
pub(crate) fn has_nested_int96(layout: &FileLayout) -> bool {
    let leaves = list_nested_columns(layout).flat_map(|column| &layout.schema.columns()[column.leaf_indices.clone()]);
    leaves.map(|leaf| leaf.physical_type()).contains(&PhysicalType::INT96)
}

fn list_nested_columns(layout: &FileLayout) -> impl Iterator<Item = &FileColumn> {
    layout.columns.iter().filter(|column| column.flat_leaf.is_none())
}

/// With the fields `b` and `B`, format 2 gave both the value of a file's only one.
fn has_fields_differing_in_case(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field) | DataType::Map(field, _) => has_fields_differing_in_case(field.data_type()),
        DataType::Struct(fields) => {
            !fields.iter().map(|field| field.name().to_ascii_lowercase()).all_unique()
                || fields.iter().any(|field| has_fields_differing_in_case(field.data_type()))
        }
        _ => false,
    }
}

impl SortedCopy {
    /// Returns true if the copy is of format 2, its originals can replace it, and `is_match` accepts a nested column's type.
    fn is_replaceable_with_type(&self, is_match: fn(&DataType) -> bool) -> bool {
        let has_match = |layout: FileLayout| list_nested_columns(&layout).any(|column| is_match(&column.stored_type));
        self.sources.is_approximate
            && !self.has_exclusive_rows()
            && self.sources.layouts.iter().flat_map(|bytes| FileLayout::decode(bytes)).any(has_match)
    }

    pub fn may_have_misread_fields(&self) -> bool {
        self.is_replaceable_with_type(has_fields_differing_in_case)
    }

    /// Only the footers of the originals show whether those times were `INT96` values.
    pub fn may_have_misread_times(&self) -> bool {
        self.is_replaceable_with_type(|data_type| {
            list_leaf_types(data_type).contains(&DataType::Timestamp(TimeUnit::Nanosecond, None))
        })
    }

    pub fn has_archived_original(&self) -> bool {
        self.originals.iter().any(|object| object.storage_class == StorageClass::Archived)
    }
}
