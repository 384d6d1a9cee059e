//! Columns from the `name=value` directories of CSV files, with the types and values that Parquet files get.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{ArrayRef, RecordBatch};
use coldq_catalog::{TableColumn, infer_partitions};
use coldq_functions::row_order::VirtualColumn;
use datafusion::catalog::Session;
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use itertools::Itertools;

use crate::files::CsvFile;
use crate::format::{Column, Notation};
use crate::ranges::FileRange;

const ADVICE: &str = "pass `hive_partitioning = false` to read_csv to ignore the directories";

fn create_table_column(column: &Column) -> TableColumn {
    TableColumn { is_partition: true, ..TableColumn::new(&column.name, column.data_type.clone()) }
}

/// As in DuckDB, a directory replaces the files' own column of its name.
pub(crate) fn add_partition_columns(columns: &mut Vec<Column>, files: &[Arc<CsvFile>]) -> Result<()> {
    for partition in infer_partitions(files.iter().map(|file| file.location.key.as_str())) {
        let (name, data_type) = (partition.name, partition.data_type);
        ensure!(VirtualColumn::from_field_name(name).is_none(), "the column name `{name}` is reserved; {ADVICE}");
        let column = Column { name: name.to_owned(), data_type, field_index: 0, notation: Notation::Directory };
        let table_column = create_table_column(&column);
        if let Some(file) = files.iter().find(|file| !table_column.is_in_directory(&file.location.key)) {
            bail!("`{}` lacks the directory `{name}=` of other files; {ADVICE}", file.location);
        }
        match columns.iter_mut().find(|other| other.name.eq_ignore_ascii_case(name)) {
            Some(other) => *other = Column { name: other.name.clone(), ..column },
            None => columns.push(column),
        }
    }
    Ok(())
}

pub(crate) fn repeat_directory_value(column: &Column, file: &CsvFile, row_count: usize) -> Result<ArrayRef> {
    let value = create_table_column(column).parse_constant(&file.location.key)?;
    Ok(ScalarValue::try_from_array(&value, 0)?.to_array_of_size(row_count)?)
}

fn list_partition_columns(columns: &[Column]) -> impl Iterator<Item = &Column> {
    columns.iter().filter(|column| matches!(column.notation, Notation::Directory))
}

/// Returns true if the directories of a file decide `filter` for all its rows.
pub(crate) fn is_partition_filter(filter: &Expr, columns: &[Column]) -> bool {
    let is_partition = |name: &str| list_partition_columns(columns).any(|column| column.name == name);
    let references = filter.column_refs();
    !references.is_empty() && !filter.is_volatile() && references.iter().all(|column| is_partition(&column.name))
}

/// Returns the `ranges` of the files for which `filter`, which [`is_partition_filter`], is true.
pub(crate) fn select_ranges(
    session: &dyn Session,
    ranges: &[FileRange],
    columns: &[Column],
    filter: &Expr,
) -> Result<Vec<FileRange>> {
    let read_column = |column: &Column| -> Result<_> {
        let arrays: Vec<_> = ranges.iter().map(|range| repeat_directory_value(column, &range.file, 1)).try_collect()?;
        Ok((column.name.clone(), arrow::compute::concat(&arrays.iter().map(AsRef::as_ref).collect_vec())?, true))
    };
    let arrays: Vec<_> = list_partition_columns(columns).map(read_column).try_collect()?;
    let batch = RecordBatch::try_from_iter_with_nullable(arrays)?;
    let predicate =
        session.create_physical_expr(unnormalize_col(filter.clone()), &DFSchema::try_from(batch.schema())?)?;
    let matches = predicate.evaluate(&batch)?.into_array(ranges.len())?;
    let selected = ranges.iter().zip(as_boolean_array(&matches)?).filter(|(_, is_match)| *is_match == Some(true));
    Ok(selected.map(|(range, _)| range.clone()).collect())
}
