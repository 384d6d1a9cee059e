//! Derives a table's columns from the schemas and the partition directories of its files.

use arrow::datatypes::DataType;
use coldq_aws::ObjectLocation;
use itertools::Itertools;

use crate::column_types::merge_types;
use crate::{CatalogError, DataFile, FileLayout, Result, TableColumn};

/// Unites the files' columns by name, in order of first appearance, followed by the partition columns.
pub fn merge_columns(
    bucket: &str,
    files: &[DataFile],
    layouts: &[FileLayout],
    partitions: Vec<(String, DataType)>,
) -> Result<Vec<TableColumn>> {
    let create_column = |name: &str, data_type: &DataType, is_partition| TableColumn {
        name: name.to_owned(),
        data_type: data_type.clone(),
        is_partition,
        distinct_count_hint: None,
    };
    let is_partition = |name: &str| partitions.iter().any(|(partition, _)| partition.eq_ignore_ascii_case(name));
    // Each column with the file that last changed its type.
    let mut columns: Vec<(TableColumn, &DataFile)> = Vec::new();
    for file in files.iter().unique_by(|file| (file.layout_index, file.row_count == 0)) {
        for file_column in &layouts[file.layout_index as usize].columns {
            let (name, file_type) = (&file_column.name, &file_column.sql_type);
            let Some((column, source)) = columns.iter_mut().find(|(column, _)| column.name.eq_ignore_ascii_case(name))
            else {
                columns.push((create_column(name, file_type, false), file));
                continue;
            };
            // Writers infer the types of a file without rows, so any file with rows overrides them.
            let merged_type = match merge_types(&column.data_type, file_type) {
                _ if file.row_count == 0 || is_partition(name) => continue,
                _ if source.row_count == 0 => file_type.clone(),
                Some(merged_type) if merged_type == column.data_type => continue,
                Some(merged_type) => merged_type,
                None => {
                    return Err(CatalogError::SchemaConflict {
                        column: name.clone(),
                        first_type: Box::new(column.data_type.clone()),
                        first_file: ObjectLocation::new(bucket, &source.key).to_string(),
                        second_type: Box::new(file_type.clone()),
                        second_file: ObjectLocation::new(bucket, &file.key).to_string(),
                    });
                }
            };
            (column.data_type, *source) = (merged_type, file);
        }
    }
    let mut columns = columns.into_iter().map(|(column, _)| column).collect_vec();
    for column in columns.iter_mut().filter(|column| column.data_type == DataType::Null) {
        column.data_type = DataType::Int32;
    }
    for (name, data_type) in &partitions {
        match columns.iter_mut().find(|column| column.name.eq_ignore_ascii_case(name)) {
            Some(column) => *column = create_column(&column.name, data_type, true),
            None => columns.push(create_column(name, data_type, true)),
        }
    }
    Ok(columns)
}
