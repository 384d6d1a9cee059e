//! Derives a table's columns in a refresh.
//!
//! The user's files decide them, also those that were promoted or deleted, so that neither command changes a column. If
//! those conflict, or give a type that is narrower than that of a promoted file, only the base files have to fit.

use arrow::datatypes::DataType;
use coldq_aws::ObjectLocation;
use coldq_encoding::list_leaf_types;
use itertools::Itertools;

use super::promotion::remove_repeated_descriptions;
use super::{PositionKeys, TableState};
use crate::columns::column_types::{HUGEINT, is_convertible, match_leaves, merge_types};
use crate::columns::hive::remove_ambiguous_directories;
use crate::columns::schema_merge::{ColumnSource, merge_each_column};
use crate::columns::substituted_types::{is_uuid, list_stored_leaves};
use crate::footers::value_traits::ValueTrait;
use crate::tables::table::find_column;
use crate::tables::table_builder::{decode_layouts, separate_layouts};
use crate::{CatalogError, IndexedFile, Result, SchemaOptions, TableColumn};

/// A `DECIMAL(38, 0)` that coldq has written is a `HUGEINT`.
pub(crate) fn mark_hugeints(written: &mut IndexedFile) -> Result<()> {
    let layout = decode_layouts(std::slice::from_ref(&written.layout))?.remove(0);
    let indices = layout.columns.iter().positions(|column| list_leaf_types(&column.sql_type).contains(&HUGEINT));
    written.file.value_traits.extend(indices.map(|index| (index, ValueTrait::Has38Digits)));
    Ok(())
}

/// Keeps one of the written `files` of each kind, with its `HUGEINT`s marked.
fn prepare_descriptions(files: &mut Vec<IndexedFile>) -> Result<()> {
    remove_repeated_descriptions(files);
    files.iter_mut().filter(|indexed| indexed.file.is_written()).try_for_each(mark_hugeints)
}

/// Returns each column of `files`, or its conflict.
fn infer_each_column(
    url: &ObjectLocation,
    files: Vec<IndexedFile>,
    options: &SchemaOptions,
    inherited_types: &[(String, DataType)],
) -> Result<Vec<(String, Result<TableColumn>)>> {
    if files.is_empty() {
        return Err(CatalogError::NoFiles(url.clone()));
    }
    let mut described = TableState { base_files: files, ..TableState::default() };
    described.sort_base_files();
    let (mut files, layouts) = separate_layouts(&described.base_files);
    let layouts = decode_layouts(&layouts)?;
    remove_ambiguous_directories(&mut files, &layouts);
    merge_each_column(&url.bucket, &files, &layouts, options, inherited_types)
}

/// Returns the indices of the leaves of `column` whose types there and in `stored_type` satisfy `is_selected`.
fn find_converted_leaves(
    stored_type: &DataType,
    column: &TableColumn,
    is_selected: impl Fn(&DataType, &DataType) -> bool,
) -> Vec<usize> {
    let new_leaves = list_leaf_types(&column.data_type);
    let leaves = list_leaf_types(stored_type).into_iter().zip(match_leaves(stored_type, &column.data_type));
    leaves.filter_map(|(leaf, index)| index.filter(|&index| is_selected(&leaf, &new_leaves[index]))).collect()
}

impl TableState {
    pub(crate) fn infer_columns(&mut self, url: &ObjectLocation, declared_types: &[(String, DataType)]) -> Result<()> {
        let position_keys = PositionKeys::new(&self.promoted_parts);
        let (mut promoted_files, mut other_files): (Vec<_>, Vec<_>) =
            self.base_files.iter().cloned().partition(|indexed| position_keys.is_promoted(&indexed.file));
        let mut retired_files = self.promoted_parts.iter().flat_map(|part| part.sources.clone()).collect_vec();
        [&mut promoted_files, &mut other_files, &mut retired_files].into_iter().try_for_each(prepare_descriptions)?;

        let declared_columns = self.columns.iter().chain(&self.absent_columns).filter(|column| column.is_declared);
        let inherited_types =
            declared_columns.clone().map(|column| (column.name.clone(), column.data_type.clone())).collect_vec();
        let options = SchemaOptions { declared_types: declared_types.to_vec(), ignores_partitions: false };
        let infer_from_files = |files| infer_each_column(url, files, &options, &inherited_types);
        let (promoted_descriptions, promoted_layouts) = separate_layouts(&promoted_files);
        let promoted_layouts = decode_layouts(&promoted_layouts)?;

        let (mut columns, mut base_columns) = (Vec::new(), None);
        for (name, result) in infer_from_files([&retired_files[..], &other_files].concat())? {
            let promoted_sources = promoted_descriptions.iter().filter_map(|file| {
                let layout = &promoted_layouts[file.layout_index as usize];
                Some(ColumnSource::new(file, layout, layout.find_column(&name)?)).filter(ColumnSource::has_values)
            });
            let promoted_types = promoted_sources.map(|source| source.data_type).unique().collect_vec();
            let has_conflict = match result {
                Ok(column) if self.keeps_promoted_values(&column, &promoted_types)? => {
                    columns.push(column);
                    continue;
                }
                result => result.is_err(),
            };
            let base_columns = match &mut base_columns {
                Some(columns) => columns,
                None => {
                    // Without rows, they still give columns and widen types, but never conflict.
                    let empty_files = retired_files.iter().cloned().update(|indexed| indexed.file.row_count = 0);
                    let files = empty_files.chain(other_files.iter().chain(&promoted_files).cloned());
                    base_columns.insert(infer_from_files(files.collect())?)
                }
            };
            let base_column = base_columns.extract_if(.., |(other, _)| other.eq_ignore_ascii_case(&name)).next();
            match base_column {
                Some((_, Ok(column))) => columns.push(column),
                Some((_, Err(error))) if has_conflict => return Err(error),
                _ => return Err(CatalogError::PromotedTypeChanged(name)),
            }
        }
        columns.iter().try_for_each(|column| self.check_promoted_directories(column))?;
        self.absent_columns =
            declared_columns.filter(|column| find_column(&columns, &column.name).is_none()).cloned().collect();
        self.columns = columns;
        Ok(())
    }

    /// Returns true if `column` may replace the table's, whose promoted values are stored with `promoted_types`. Fails if
    /// it would read the bytes of promoted UUIDs as text: keeping `BLOB` would turn all later UUIDs into bytes too.
    fn keeps_promoted_values(&self, column: &TableColumn, promoted_types: &[DataType]) -> Result<bool> {
        let new_type = &column.data_type;
        let is_unchanged = find_column(&self.columns, &column.name).is_some_and(|old| old.data_type == *new_type);
        let mut keeps_values = true;
        for stored_type in promoted_types.iter().filter(|stored_type| *stored_type != new_type) {
            let text_leaves = find_converted_leaves(stored_type, column, |old, new| old.is_binary() && new.is_string());
            if !is_unchanged && !text_leaves.is_empty() {
                let sources = self.promoted_parts.iter().filter(|part| !part.file_keys.is_empty());
                let layouts = sources.flat_map(|part| &part.sources).map(|indexed| &indexed.layout).unique();
                let leaves = list_stored_leaves(column, &decode_layouts(&layouts.cloned().collect_vec())?);
                if text_leaves.into_iter().any(|index| leaves[index].iter().any(is_uuid)) {
                    return Err(CatalogError::PromotedUuidBytes(column.name.clone()));
                }
            }
            keeps_values &= if column.is_declared || column.is_partition {
                is_unchanged || is_convertible(stored_type, new_type)
            } else if is_unchanged {
                // An earlier release may have narrowed the type.
                find_converted_leaves(stored_type, column, |old, new| old.is_floating() && new.is_decimal()).is_empty()
            } else {
                merge_types(new_type, stored_type).as_ref() == Some(new_type)
            };
        }
        Ok(keeps_values)
    }

    /// Forgets the columns and types of the files whose rows were all deleted.
    pub(crate) fn forget_deleted_columns(&mut self) {
        self.promoted_parts.retain(|part| !part.file_keys.is_empty());
    }

    /// Fails if `column` becomes a partition column, and a promoted file lacks the value in the directory of its source.
    fn check_promoted_directories(&self, column: &TableColumn) -> Result<()> {
        let is_same_partition = |old: &TableColumn| old.is_partition && old.name.eq_ignore_ascii_case(&column.name);
        if !column.is_partition || self.columns.iter().any(is_same_partition) {
            return Ok(());
        }
        let parts = (self.promoted_parts.iter()).filter(|part| {
            !part.file_keys.is_empty() && !part.columns.iter().any(|old| is_same_partition(&old.column))
        });
        let mut sources = parts.flat_map(|part| &part.sources).map(|indexed| &indexed.file);
        match sources.find(|file| !file.is_written() && column.is_in_directory(file.get_partition_path())) {
            Some(file) => {
                Err(CatalogError::PromotedWithoutPartition { column: column.name.clone(), key: file.key.clone() })
            }
            None => Ok(()),
        }
    }
}
