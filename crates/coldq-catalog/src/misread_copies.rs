//! Recognizes the copies in which catalog format 2 stored nested values that it had misread.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use coldq_aws::StorageClass;
use coldq_encoding::list_leaf_types;
use itertools::Itertools;
use parquet::basic::Type as PhysicalType;

use crate::copy_rows::quote_column_name;
use crate::retained_writes::SortedCopy;
use crate::table_builder::{TableBuilder, read_indexes};
use crate::{
    CatalogError, CopyQueryRunner, DatasetVersion, FileColumn, FileLayout, IndexedFile, TableFiles, WriteRecord,
};

/// The join has a condition for each column, and an expression may chain at most 1,000 operators.
const MAX_COMPARED_COLUMN_COUNT: usize = 300;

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
    /// Returns true if the copy is of format 2, it has originals and none is deleted, and `is_match` accepts a nested column's type.
    fn is_replaceable_with_type(&self, is_match: fn(&DataType) -> bool) -> bool {
        let has_match = |layout: FileLayout| list_nested_columns(&layout).any(|column| is_match(&column.stored_type));
        self.sources.is_approximate
            && !self.originals.is_empty()
            && self.deleted_originals.is_empty()
            && self.sources.layouts.iter().flat_map(|bytes| FileLayout::decode(bytes)).any(has_match)
    }

    /// `int96_keys` are those of the originals with a nested `INT96`.
    pub fn is_misread(&self, int96_keys: &HashSet<String>) -> bool {
        self.may_have_misread_fields() && !self.has_archived_original()
            || self.originals.iter().any(|object| int96_keys.contains(&object.key))
    }

    fn may_have_misread_fields(&self) -> bool {
        self.is_replaceable_with_type(has_fields_differing_in_case)
    }

    /// Only the footers of the originals show whether those times were `INT96` values.
    pub fn may_have_misread_times(&self) -> bool {
        self.is_replaceable_with_type(|data_type| {
            list_leaf_types(data_type).contains(&DataType::Timestamp(TimeUnit::Nanosecond, None))
        })
    }

    /// Writes the rows of the copy that are in none of its originals, which all exist. Rows are compared by the columns that
    /// are not nested. Returns `None` unless those tell each inserted row from all rows of the originals.
    pub async fn extract_inserted_rows<E: From<CatalogError>>(
        &self,
        table: &TableFiles<'_>,
        version_number: u64,
        runner: &impl CopyQueryRunner<E>,
    ) -> Result<Option<Vec<IndexedFile>>, E> {
        let (store, record) = (table.catalog.store.as_ref(), table.table.record);
        let mut columns = self.list_original_columns(record);
        columns.retain(|column| !column.data_type.is_nested());
        columns.truncate(MAX_COMPARED_COLUMN_COUNT);
        if columns.is_empty() {
            return Ok(None);
        }
        let originals = read_indexes(store, &record.url, self.originals.clone()).await?;
        let originals = TableBuilder::with_directories(record.url.clone(), originals, &columns)?;
        let mut copied = TableBuilder::with_columns(record.url.clone(), self.files.clone(), &record.columns)?;
        copied.reuse_manifests(store, &table.table).await?;
        let copied = Arc::new(copied.build_record(store).await?);
        let mut version = DatasetVersion { number: version_number, ..DatasetVersion::default() };
        version.insert_table("originals", Arc::new(originals.build_record(store).await?));
        version.insert_table("copied", Arc::clone(&copied));

        let names = columns.iter().map(quote_column_name).collect_vec();
        let copied_rows = format!("SELECT {} FROM copied", names.join(", "));
        let unmatched_rows_query = format!(
            "(FROM originals EXCEPT ALL {copied_rows}) UNION ALL \
             (FROM ({copied_rows} EXCEPT ALL FROM originals) INTERSECT FROM originals)"
        );
        if runner.has_rows(&unmatched_rows_query, version.clone()).await? {
            return Ok(None);
        }
        let condition =
            names.iter().map(|name| format!("(copied.{name} IS NOT DISTINCT FROM originals.{name})")).join(" AND ");
        let sql = format!("SELECT copied.* FROM copied ANTI JOIN originals ON {condition}");
        let write = WriteRecord { has_inserted_rows: true, ..WriteRecord::default() };
        runner.write_copy(&sql, version, &copied, write).await.map(Some)
    }

    pub fn has_archived_original(&self) -> bool {
        self.originals.iter().any(|object| object.storage_class == StorageClass::Archived)
    }
}
