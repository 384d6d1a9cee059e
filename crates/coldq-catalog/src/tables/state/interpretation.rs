//! Decides whether a part still has the values of its sources after the table's columns have changed.

use arrow::datatypes::DataType;
use coldq_encoding::{is_substitute, list_leaf_types};
use itertools::Itertools;

use super::{Part, TableState};
use crate::columns::column_types::{match_leaves, merge_types};
use crate::columns::schema_merge::ColumnSource;
use crate::columns::substituted_types::{is_uuid, is_zoned_time, list_stored_leaves};
use crate::tables::table_builder::{decode_layouts, separate_layouts};
use crate::{DataFile, Result, TableColumn};

/// Raise it when a fix changes the values that a scan gives. A refresh then drops the parts of earlier revisions, and
/// reads the footers of their sources again.
pub(crate) const READER_REVISION: u32 = 1;

/// Everything apart from a file itself that decides the values that it gives a column.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ColumnInterpretation {
    /// Has no hint.
    pub column: TableColumn,
    /// The leaves that are read as UUIDs or zoned times. A part stores them so, also where its own sources do not.
    pub substituted_leaf_indices: Vec<u32>,
    pub reader_revision: u32,
}

impl ColumnInterpretation {
    /// Describes how the present reader gives `column` its values.
    pub fn new(column: TableColumn, substituted_leaf_indices: Vec<u32>) -> Self {
        let column = TableColumn { distinct_count_hint: None, ..column };
        Self { column, substituted_leaf_indices, reader_revision: READER_REVISION }
    }

    /// Returns true if converting a value of this column to `other` gives what reading its source as `other` gives.
    fn is_exactly_convertible(&self, other: &Self) -> bool {
        let (old_type, new_type) = (&self.column.data_type, &other.column.data_type);
        // A declared type may have rounded the values, and an inferred one has not.
        (old_type == new_type || !self.column.is_declared && is_exact_widening(old_type, new_type))
            && self.substituted_leaf_indices.iter().all(|index| other.substituted_leaf_indices.contains(index))
    }
}

/// The float of a decimal may depend on the decimal's scale.
fn is_exact_widening(old_type: &DataType, new_type: &DataType) -> bool {
    let new_leaves = list_leaf_types(new_type);
    let mut leaves = list_leaf_types(old_type).into_iter().zip(match_leaves(old_type, new_type));
    merge_types(new_type, old_type).as_ref() == Some(new_type)
        && leaves
            .all(|(leaf, index)| index.is_some_and(|index| !(leaf.is_decimal() && new_leaves[index].is_floating())))
}

impl TableState {
    pub(crate) fn interpret_columns(&self) -> Result<Vec<ColumnInterpretation>> {
        let layouts = self.base_files.iter().map(|indexed| &indexed.layout).chain(self.iterate_retired_layouts());
        let layouts = layouts.dedup().unique();
        let layouts = decode_layouts(&layouts.cloned().collect_vec())?;
        let interpret_column = |column: &TableColumn| {
            let leaves = list_leaf_types(&column.data_type).into_iter().zip(list_stored_leaves(column, &layouts));
            let indices = leaves.positions(|(leaf_type, stored_leaves)| {
                !column.is_declared
                    && is_substitute(&leaf_type)
                    && stored_leaves.iter().any(|leaf| is_uuid(leaf) || is_zoned_time(leaf))
            });
            ColumnInterpretation::new(column.clone(), indices.map(|index| index as u32).collect())
        };
        Ok(self.columns.iter().map(interpret_column).collect())
    }
}

impl Part {
    /// Returns true if the scan that wrote the part may have misread a column.
    pub fn is_outdated(&self) -> bool {
        self.columns.iter().any(|column| column.reader_revision < READER_REVISION)
    }

    /// Returns true if the part's files and its sources give `columns` the same values.
    pub(super) fn has_same_values(&self, columns: &[ColumnInterpretation]) -> Result<bool> {
        if self.columns == columns || self.is_outdated() {
            return Ok(!self.is_outdated());
        }
        let (sources, layouts) = separate_layouts(&self.sources);
        let layouts = decode_layouts(&layouts)?;
        let has_same_column = |new: &ColumnInterpretation| {
            let old = self.columns.iter().find(|old| old.column.name.eq_ignore_ascii_case(&new.column.name));
            let is_convertible = old.is_some_and(|old| old.is_exactly_convertible(new));
            let has_same_source = |source: &DataFile| {
                let (layout, path) = (&layouts[source.layout_index as usize], source.get_partition_path());
                let is_in_directory = new.column.is_in_directory(path);
                let has_stored_values = (layout.find_column(&new.column.name))
                    .is_some_and(|index| ColumnSource::new(source, layout, index).has_values());
                is_in_directory == old.is_some_and(|old| old.column.is_in_directory(path))
                    && (is_convertible || !is_in_directory && !has_stored_values)
            };
            old == Some(new) || sources.iter().all(has_same_source)
        };
        Ok(columns.iter().all(has_same_column))
    }
}
