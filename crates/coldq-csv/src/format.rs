//! How the text of a statement's files becomes columns. The client decides it once, so all workers read alike.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone)]
pub(crate) struct Format {
    pub layout: Layout,
    pub columns: Vec<Column>,
}

/// Which records are rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub delimiter: u8,
    pub field_count: usize,
    /// The empty fields after `field_count` that each row has, because its writer ends it with a delimiter.
    pub surplus_field_count: usize,
    pub skipped_line_count: u64,
    /// The trimmed fields of the first record of each file.
    pub header: Option<Vec<String>>,
    pub trailer: Option<String>,
    pub null_strings: Vec<String>,
    /// See [`crate::CsvOptions::drops_padding`].
    pub drops_padding: bool,
    /// The names by which a later header is recognized: those of `header`, or else the declared ones. May be empty.
    pub repeated_names: Vec<String>,
    /// If false, a record with `repeated_names` is refused.
    pub skips_repeated_headers: bool,
    /// The fields that are declared as numbers, if the files have no header.
    pub number_field_indices: Vec<usize>,
    /// True if the sample is inferred, and shows no word such as `Total` to be data.
    pub refuses_total_row: bool,
    /// The fields without a name, which must be empty.
    pub unnamed_field_indices: Vec<usize>,
}

#[derive(Debug, Clone)]
pub(crate) struct Column {
    pub name: String,
    pub data_type: DataType,
    pub field_index: usize,
    pub notation: Notation,
}

/// How the values of a column are written. `separators` has those of the sample: another one may have another meaning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Notation {
    /// The user has named the type, and a value is whatever `CAST` accepts.
    Declared,
    /// A format of `strptime` that the user has named.
    Formatted(String),
    /// Text, numbers such as `-1234.5`, and ISO 8601.
    Standard,
    RegionalNumber {
        decimal_separator: char,
        separators: String,
    },
    RegionalDate {
        is_day_first: bool,
        separators: String,
    },
    /// A format of chrono's, which a time may follow.
    UnambiguousDate(String),
    /// A `name=value` directory has the value, so the column's `field_index` is unused.
    Directory,
}
