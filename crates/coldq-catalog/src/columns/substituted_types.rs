//! Finds the leaves of a table's columns whose Parquet type the engine represents by a similar type.

use std::collections::HashSet;

use bytes::Bytes;
use coldq_encoding::{SubstitutedType, SubstitutedTypes, UUID_TEXT_FIELD_ID, is_substitute, list_leaf_types};
use itertools::{Itertools, izip};
use parquet::basic::LogicalType;
use parquet::schema::types::ColumnDescPtr;

use crate::columns::column_types::{HUGEINT, match_leaves};
use crate::{FileLayout, TableColumn, TableRecord};

#[derive(Debug, Clone, Default)]
pub struct ColumnSubstitution {
    pub types: SubstitutedTypes,
    /// True if a UUID is text in some file, where it may have any spelling.
    pub has_text_files: bool,
}

/// Returns, for each leaf of `column`, the leaves of `layouts` that store it.
pub(crate) fn list_stored_leaves(column: &TableColumn, layouts: &[FileLayout]) -> Vec<Vec<ColumnDescPtr>> {
    let mut stored_leaves = vec![Vec::new(); list_leaf_types(&column.data_type).len()];
    for layout in layouts {
        let Some(file_column) = layout.find_column(&column.name).map(|index| &layout.columns[index]) else { continue };
        let table_leaves = match_leaves(&file_column.sql_type, &column.data_type);
        for (leaf_index, table_leaf) in file_column.leaf_indices.clone().zip(table_leaves) {
            let leaf = layout.schema.column(leaf_index);
            if let Some(index) = table_leaf.filter(|_| leaf.logical_type_ref() != Some(&LogicalType::Unknown)) {
                stored_leaves[index].push(leaf);
            }
        }
    }
    stored_leaves
}

pub(crate) fn is_uuid(leaf: &ColumnDescPtr) -> bool {
    let info = leaf.self_type().get_basic_info();
    has_uuid_annotation(leaf) || info.has_id() && info.id() == UUID_TEXT_FIELD_ID
}

fn has_uuid_annotation(leaf: &ColumnDescPtr) -> bool {
    leaf.logical_type_ref() == Some(&LogicalType::Uuid)
}

pub(crate) fn is_zoned_time(leaf: &ColumnDescPtr) -> bool {
    matches!(leaf.logical_type_ref(), Some(LogicalType::Time(time)) if time.is_adjusted_to_u_t_c)
}

pub(crate) fn has_substituted_leaf(layout: &FileLayout) -> bool {
    layout.schema.columns().iter().any(|leaf| is_uuid(leaf) || is_zoned_time(leaf))
}

impl TableRecord {
    pub(crate) fn decode_layouts(&self) -> Vec<FileLayout> {
        self.layouts.iter().flat_map(|bytes| FileLayout::decode(bytes)).collect()
    }

    /// A snapshot marks every column as declared, and a write those with a `HUGEINT`.
    pub(crate) fn is_declared_implicitly(&self, column: &TableColumn) -> bool {
        self.snapshot.is_some()
            || self.upgrade.has_implicit_declarations()
            || list_leaf_types(&column.data_type).contains(&HUGEINT)
    }

    /// Returns the indices, among the leaves of all columns, of those that may have text that is no UUID.
    pub fn list_text_leaf_indices(&self) -> Vec<usize> {
        let (layouts, mut has_text) = (self.decode_layouts(), Vec::new());
        for column in &self.columns {
            let leaves = izip!(list_leaf_types(&column.data_type), list_stored_leaves(column, &layouts));
            has_text.extend(leaves.map(|(leaf_type, stored_leaves)| {
                leaf_type.is_string() && (column.is_partition || !stored_leaves.iter().all(has_uuid_annotation))
            }));
        }
        has_text.into_iter().positions(|has_text| has_text).collect()
    }

    fn decode_all_layouts(&self) -> Vec<FileLayout> {
        self.layouts.iter().chain(&self.upgrade.original_layouts).flat_map(|bytes| FileLayout::decode(bytes)).collect()
    }

    /// Only layouts tell a UUID from text. This adds those of `deleted_layouts` that decide a column's substituted types,
    /// so that the remaining rows keep their values.
    pub(crate) fn keep_substituted_types<'a>(&mut self, deleted_layouts: impl Iterator<Item = &'a Bytes>) {
        let own_layouts: HashSet<&Bytes> = self.layouts.iter().collect();
        let candidates = deleted_layouts.filter(|bytes| !own_layouts.contains(bytes)).unique();
        let candidates = candidates.filter_map(|bytes| Some((bytes, FileLayout::decode(bytes).ok()?)));
        // A layout without such a leaf matters only beside one that has it.
        let candidates = candidates.sorted_by_key(|(_, layout)| !has_substituted_leaf(layout)).collect_vec();
        if candidates.is_empty() {
            return;
        }
        let list_types = |layouts: &[FileLayout]| {
            let columns = self.describe_substitutions(layouts).into_iter();
            columns.map(|column| column.types.iter().any(Option::is_some).then_some(column.types)).collect_vec()
        };
        let (mut layouts, mut kept_layouts) = (self.decode_all_layouts(), Vec::new());
        let (own_count, mut types) = (layouts.len(), list_types(&layouts));
        let (encoded_candidates, candidates): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
        layouts.extend(candidates);
        let expected_types = list_types(&layouts);
        for (bytes, layout) in std::iter::zip(encoded_candidates, layouts.split_off(own_count)) {
            if types == expected_types {
                break;
            }
            layouts.push(layout);
            let next_types = list_types(&layouts);
            if next_types == types {
                layouts.pop();
            } else {
                types = next_types;
                kept_layouts.push(bytes.clone());
            }
        }
        self.layouts.append(&mut kept_layouts);
    }

    /// Returns one entry for each column. A leaf has a substituted type if some file gives it one, unless the user has
    /// declared the column's type.
    pub fn list_substitutions(&self) -> Vec<ColumnSubstitution> {
        self.describe_substitutions(&self.decode_all_layouts())
    }

    fn describe_substitutions(&self, layouts: &[FileLayout]) -> Vec<ColumnSubstitution> {
        if !layouts.iter().any(has_substituted_leaf) {
            return vec![ColumnSubstitution::default(); self.columns.len()];
        }
        let describe_column = |column: &TableColumn| {
            let mut substitution = ColumnSubstitution::default();
            let is_declared_implicitly = self.is_declared_implicitly(column);
            let leaves = list_leaf_types(&column.data_type).into_iter().zip(list_stored_leaves(column, layouts));
            for (leaf_type, leaves) in leaves.filter(|(leaf_type, _)| is_substitute(leaf_type)) {
                let has_text = !leaves.iter().all(is_uuid) || column.is_partition && self.snapshot.is_none();
                let is_plain_text = column.is_declared && (has_text || !is_declared_implicitly);
                let has_uuids = leaf_type.is_string() && leaves.iter().any(is_uuid) && !is_plain_text;
                let is_zoned = !leaf_type.is_string() && leaves.iter().any(is_zoned_time) && !column.is_declared;
                substitution.has_text_files |= has_uuids && has_text;
                let zoned_time = is_zoned.then_some(SubstitutedType::ZonedTime);
                substitution.types.push(has_uuids.then_some(SubstitutedType::Uuid).or(zoned_time));
            }
            substitution
        };
        self.columns.iter().map(describe_column).collect_vec()
    }
}
