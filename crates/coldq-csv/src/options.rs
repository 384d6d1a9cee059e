//! The options of `read_csv`.

use arrow::datatypes::DataType;

use crate::Compression;

/// The types that replace inferred ones.
#[derive(Debug, Clone)]
pub enum ColumnTypes {
    ByName(Vec<(String, DataType)>),
    /// Of the leading columns.
    ByIndex(Vec<DataType>),
}

/// What is `None` is inferred.
#[derive(Debug, Clone, Default)]
pub struct CsvOptions {
    /// An ASCII character other than a quote or a line end.
    pub delimiter: Option<u8>,
    pub has_header: Option<bool>,
    /// Not empty.
    pub columns: Option<Vec<(String, DataType)>>,
    pub types: Option<ColumnTypes>,
    /// If there are none, the empty field is NULL.
    pub null_strings: Vec<String>,
    pub date_format: Option<String>,
    pub timestamp_format: Option<String>,
    pub skipped_line_count: u64,
    /// The text with which the last line of each file must start. Not empty.
    pub trailer: Option<String>,
    pub compression: Option<Compression>,
    /// If true, `name=value` directories add no columns.
    pub ignores_partitions: bool,
    /// See [`coldq_catalog::SnapshotSelection::has_plain_files`].
    pub has_plain_files: bool,
    /// Trims text without quotes, and skips records of only delimiters. `--table` does so; DuckDB's `read_csv` does not.
    pub drops_padding: bool,
    /// More columns are refused before their types are inferred.
    pub max_column_count: Option<usize>,
}
