//! Derives a table's columns from the schemas and the partition directories of its files.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use coldq_encoding::list_leaf_types;
use itertools::Itertools;
use parquet::arrow::ArrowSchemaConverter;

use crate::columns::column_types::{HUGEINT, find_field, is_convertible, merge_types};
use crate::columns::hive::{find_directory_value, infer_partitions};
use crate::footers::value_traits::{ValueTrait, apply_value_traits};
use crate::{CatalogError, DataFile, FileLayout, Result, SchemaConflict, TableColumn, locate_file};

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct SchemaOptions {
    /// Column names, with the types to use instead of inferred ones. The last entry of a name counts.
    pub declared_types: Vec<(String, DataType)>,
    /// If true, `name=value` directories do not become columns.
    pub ignores_partitions: bool,
}

impl SchemaOptions {
    /// For files that coldq wrote with `storage_schema`. In a file, a `HUGEINT` looks like a `DECIMAL(38, 0)`.
    pub fn for_own_files(storage_schema: &Schema) -> Self {
        let layout =
            ArrowSchemaConverter::new().convert(storage_schema).and_then(|schema| FileLayout::new(Arc::new(schema)));
        let columns = layout.into_iter().flat_map(|layout| layout.columns);
        let columns = columns.filter(|column| list_leaf_types(&column.sql_type).contains(&HUGEINT));
        Self {
            declared_types: columns.map(|column| (column.name, column.sql_type)).collect(),
            ignores_partitions: true,
        }
    }
}

/// One column of one file, which also stands for the later files that have the same layout and traits.
pub(crate) struct ColumnSource<'a> {
    file: &'a DataFile,
    pub name: &'a str,
    pub data_type: DataType,
    traits: Vec<ValueTrait>,
}

impl<'a> ColumnSource<'a> {
    pub fn new(file: &'a DataFile, layout: &'a FileLayout, column_index: usize) -> Self {
        let column = &layout.columns[column_index];
        let traits = file.value_traits.iter().filter(|(index, _)| *index == column_index);
        let traits = traits.map(|(_, value_trait)| *value_trait).collect_vec();
        let data_type = apply_value_traits(layout, column, &traits);
        Self { file, name: &column.name, data_type, traits }
    }

    pub fn has_values(&self) -> bool {
        self.file.row_count > 0 && !self.traits.contains(&ValueTrait::AllNull)
    }

    fn is_rounded_by(&self, table_type: &DataType) -> bool {
        self.traits.contains(&ValueTrait::MayExceedDouble) && has_rounding_conversion(&self.data_type, table_type)
    }

    fn describe_type(&self, bucket: &str) -> (DataType, Option<String>) {
        (self.data_type.clone(), Some(locate_file(bucket, &self.file.key).to_string()))
    }
}

/// Returns true if `table_type` has a float where `file_type` has more digits than a `DOUBLE`.
fn has_rounding_conversion(file_type: &DataType, table_type: &DataType) -> bool {
    use DataType::*;
    match (file_type, table_type) {
        (Int64 | UInt64 | Decimal128(16.., _), _) => table_type.is_floating(),
        (List(from), List(to)) | (Map(from, _), Map(to, _)) => {
            has_rounding_conversion(from.data_type(), to.data_type())
        }
        (Struct(from), Struct(to)) => from.iter().any(|field| {
            find_field(to, field.name())
                .is_some_and(|index| has_rounding_conversion(field.data_type(), to[index].data_type()))
        }),
        _ => false,
    }
}

/// Groups the files' columns by name, in order of first appearance.
fn collect_sources<'a>(files: &'a [DataFile], layouts: &'a [FileLayout]) -> Vec<Vec<ColumnSource<'a>>> {
    let mut groups: Vec<Vec<ColumnSource<'_>>> = Vec::new();
    for file in files.iter().unique_by(|file| (file.layout_index, &file.value_traits, file.row_count > 0)) {
        let layout = &layouts[file.layout_index as usize];
        for source in (0..layout.columns.len()).map(|column_index| ColumnSource::new(file, layout, column_index)) {
            match groups.iter_mut().find(|group| group[0].name.eq_ignore_ascii_case(source.name)) {
                Some(group) => group.push(source),
                None => groups.push(vec![source]),
            }
        }
    }
    groups
}

/// Returns the narrowest type that holds all values of `sources`, or else two sources that conflict.
fn infer_type<'a>(sources: &'a [ColumnSource<'a>]) -> Result<DataType, [&'a ColumnSource<'a>; 2]> {
    let (with_values, without_values): (Vec<_>, Vec<_>) = sources.iter().partition(|source| source.has_values());
    let (mut table_type, mut widest) = (DataType::Null, &sources[0]);
    for &source in &with_values {
        let merged_type = merge_types(&table_type, &source.data_type).ok_or([widest, source])?;
        if merged_type != table_type {
            (table_type, widest) = (merged_type, source);
        }
    }
    let find_rounded = |table_type: &DataType| with_values.iter().find(|source| source.is_rounded_by(table_type));
    if let Some(rounded) = find_rounded(&table_type) {
        let float_source = with_values.iter().find(|source| rounded.is_rounded_by(&source.data_type));
        return Err([rounded, float_source.unwrap_or(&widest)]);
    }
    // Writers guess the type of a column without values, so it counts only where it changes no value.
    for source in without_values.iter().unique_by(|source| &source.data_type) {
        let merged_type = merge_types(&table_type, &source.data_type);
        table_type = merged_type.filter(|merged_type| find_rounded(merged_type).is_none()).unwrap_or(table_type);
    }
    Ok(if table_type == DataType::Null { DataType::Int32 } else { table_type })
}

/// Unites the files' columns by name, in order of first appearance, followed by the partition columns.
pub fn merge_columns(
    bucket: &str,
    files: &[DataFile],
    layouts: &[FileLayout],
    options: &SchemaOptions,
    inherited_types: &[(String, DataType)],
) -> Result<Vec<TableColumn>> {
    let columns = merge_each_column(bucket, files, layouts, options, inherited_types)?;
    columns.into_iter().map(|(_, column)| column).collect()
}

/// Like [`merge_columns`], but returns each name with its column or its conflict.
pub(crate) fn merge_each_column(
    bucket: &str,
    files: &[DataFile],
    layouts: &[FileLayout],
    options: &SchemaOptions,
    inherited_types: &[(String, DataType)],
) -> Result<Vec<(String, Result<TableColumn>)>> {
    let mut groups = collect_sources(files, layouts).into_iter().map(|sources| (sources, false)).collect_vec();
    let keys =
        files.iter().filter(|file| !options.ignores_partitions && !file.is_written()).map(|file| file.key.as_str());
    for partition in infer_partitions(keys) {
        let name = partition.name;
        let is_stored = |file: &&DataFile| layouts[file.layout_index as usize].find_column(name).is_some();
        let (with_directory, without_directory): (Vec<_>, Vec<_>) =
            files.iter().partition(|file| find_directory_value(file.get_partition_path(), name).is_some());
        // `CL=F/` beside `IBM/` is a symbol, unless a stored column `CL` would then be NULL for its files.
        let is_needed = files.iter().any(|file| is_stored(&file)) && !with_directory.iter().all(is_stored);
        let is_plain_name = partition.distinct_count == 1 && !without_directory.iter().all(is_stored) && !is_needed;
        if is_plain_name || with_directory.is_empty() {
            continue;
        }
        let group_index = groups.iter().position(|(sources, _)| sources[0].name.eq_ignore_ascii_case(name));
        let name = group_index.map_or(name, |index| groups[index].0[0].name);
        let file = with_directory.iter().find(|file| file.row_count > 0).unwrap_or(&with_directory[0]);
        let source = ColumnSource { file, name, data_type: partition.data_type, traits: Vec::new() };
        let Some((sources, is_partition)) = group_index.map(|index| &mut groups[index]) else {
            groups.push((vec![source], true));
            continue;
        };
        sources.retain(|source| without_directory.iter().any(|file| file.layout_index == source.file.layout_index));
        sources.insert(0, source);
        *is_partition = true;
    }
    let is_column = |name: &str| groups.iter().any(|(sources, _)| sources[0].name.eq_ignore_ascii_case(name));
    if let Some((name, _)) = options.declared_types.iter().find(|(name, _)| !is_column(name)) {
        return Err(CatalogError::DeclaredColumnNotFound(name.clone()));
    }
    let declared_types = [inherited_types, &options.declared_types].concat();
    let create_entry = |(sources, is_partition): &(Vec<ColumnSource<'_>>, bool)| {
        (sources[0].name.to_owned(), create_column(bucket, sources, *is_partition, &declared_types))
    };
    Ok(groups.iter().map(create_entry).collect())
}

/// If `is_partition`, the first source is the directories.
fn create_column(
    bucket: &str,
    sources: &[ColumnSource<'_>],
    is_partition: bool,
    declared_types: &[(String, DataType)],
) -> Result<TableColumn> {
    let name = sources[0].name.to_owned();
    let create_error = |types| CatalogError::SchemaConflict(Box::new(SchemaConflict { column: name.clone(), types }));
    let declaration = declared_types.iter().rfind(|(declared, _)| declared.eq_ignore_ascii_case(&name));
    let data_type = match declaration {
        None => infer_type(sources).map_err(|pair| create_error(pair.map(|source| source.describe_type(bucket))))?,
        Some((_, declared_type)) => {
            let mut stored = sources.iter().skip(usize::from(is_partition)).filter(|source| source.has_values());
            if let Some(source) = stored.find(|source| !is_convertible(&source.data_type, declared_type)) {
                return Err(create_error([(declared_type.clone(), None), source.describe_type(bucket)]));
            }
            declared_type.clone()
        }
    };
    Ok(TableColumn { is_partition, is_declared: declaration.is_some(), ..TableColumn::new(name, data_type) })
}
