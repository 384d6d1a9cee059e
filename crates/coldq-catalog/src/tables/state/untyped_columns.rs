//! A column that has only Parquet's null type is stored as `INTEGER` until a file gives it a type. Queries read it as an
//! untyped NULL, and an insertion of a value is refused.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::TableState;
use crate::columns::schema_merge::ColumnSource;
use crate::tables::table_builder::decode_layouts;
use crate::{CatalogError, IndexedFile, Result, TableColumn, TableRecord, TableSettings};

/// Removes those of `names` that have a type in a listed file among `files`, or a value in a written one.
fn remove_typed_columns<'a>(names: &mut Vec<String>, files: impl Iterator<Item = &'a IndexedFile>) -> Result<()> {
    let mut files =
        files.unique_by(|&IndexedFile { file, layout, .. }| (layout, &file.value_traits, file.is_written()));
    while !names.is_empty()
        && let Some(IndexedFile { file, layout, .. }) = files.next()
    {
        let layout = decode_layouts(std::slice::from_ref(layout))?.remove(0);
        names.retain(|name| {
            let stored = layout.find_column(name).map(|index| ColumnSource::new(file, &layout, index));
            stored.is_none_or(|stored| stored.data_type == DataType::Null || file.is_written() && !stored.has_values())
        });
    }
    Ok(())
}

fn may_be_untyped(column: &TableColumn) -> bool {
    !column.is_declared && !column.is_partition && column.data_type == DataType::Int32
}

impl TableRecord {
    /// Returns true if no file gives a type to the column `name`, all of whose values are then NULL.
    pub fn is_untyped_column(&self, name: &str) -> bool {
        self.snapshot.is_none()
            && self.settings.untyped_columns.iter().any(|other| other == name)
            && self.columns.iter().any(|column| column.name == name && may_be_untyped(column))
    }

    /// Sets the untyped columns of a table outside the catalog, which has no sorted parts or inserted files.
    pub(crate) fn detect_untyped_columns(mut self) -> Result<Self> {
        let mut names = list_candidate_names(&self.columns);
        let layouts = if names.is_empty() { Vec::new() } else { decode_layouts(&self.layouts)? };
        for layout in layouts {
            names.retain(|name| layout.find_column(name).is_none_or(|index| layout.columns[index].sql_type.is_null()));
        }
        self.settings.untyped_columns = names;
        Ok(self)
    }
}

fn list_candidate_names(columns: &[TableColumn]) -> Vec<String> {
    columns.iter().filter(|column| may_be_untyped(column)).map(|column| column.name.clone()).collect()
}

impl TableState {
    pub(crate) fn list_untyped_columns(&self) -> Result<Vec<String>> {
        let mut names = list_candidate_names(&self.columns);
        let retired_files = self.promoted_parts.iter().flat_map(|part| &part.sources);
        remove_typed_columns(&mut names, self.base_files.iter().chain(retired_files)).map(|()| names)
    }
}

impl TableSettings {
    pub(crate) fn refuse_untyped_values(&self, inserted_files: &[IndexedFile]) -> Result<()> {
        let mut null_columns = self.untyped_columns.clone();
        remove_typed_columns(&mut null_columns, inserted_files.iter())?;
        let filled_column = self.untyped_columns.iter().find(|name| !null_columns.contains(name));
        filled_column.map_or(Ok(()), |name| Err(CatalogError::UntypedColumn(name.clone())))
    }
}
