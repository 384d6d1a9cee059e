//! Finds the column that says to which day a file belongs. It depends only on the table, never on the compared files.
//!
//! Invariant: a column is excluded only by the user's choice, by a name that has no other reading, or by the stored order.
//! If several remain, files that overlap in any of them are related. So an ambiguity causes an error, which names the
//! columns and `--day-column`, and never a wrong row.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::{TableOrder, TableState};
use crate::columns::hive::find_directory_value;
use crate::tables::table::find_column;
use crate::{CatalogError, Result, TableColumn};

/// The last words of the names of partition columns that have a day, or else a year or a month, in any type.
const DAY_WORDS: [&str; 7] = ["date", "day", "d", "dt", "ds", "ymd", "yyyymmdd"];
const YEAR_OR_MONTH_WORDS: [&str; 4] = ["year", "month", "y", "m"];
const TIME_WORDS: [&str; 3] = ["ts", "time", "timestamp"];
/// What may precede such a word in the name of the rows' own day. `expiry_date` and `load_date` are other days.
const EVENT_PREFIXES: [&str; 6] = ["", "trade", "trading", "business", "session", "event"];
/// The lengths of a day of the year, and of `20260105`.
const MAX_ORDINAL_LENGTH: usize = 3;
const MAX_DATE_LENGTH: usize = 8;

pub(super) struct DayColumns<'a> {
    /// All columns of the table.
    pub columns: &'a [TableColumn],
    pub order: &'a TableOrder,
    /// The day column, or each column that may be it.
    pub candidates: Vec<&'a TableColumn>,
    /// True if `--day-column` has named the only candidate.
    pub is_declared: bool,
    /// The directories whose values only number the days of a month or a year.
    ordinal_columns: Vec<&'a TableColumn>,
}

pub(super) fn is_date_or_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

fn is_one_of(word: &str, words: &[&str]) -> bool {
    words.iter().any(|other| other.eq_ignore_ascii_case(word))
}

impl TableColumn {
    pub(super) fn is_named_in(&self, names: &[String]) -> bool {
        names.iter().any(|name| name.eq_ignore_ascii_case(&self.name))
    }

    /// Returns true if the directories or `order` partition the table by this column.
    pub(super) fn partitions_table(&self, order: &TableOrder) -> bool {
        self.is_partition || self.is_named_in(&order.partition_columns)
    }

    /// Returns what precedes the last word of the name if that is one of `words`: `trade` for `trade_day` or `tradeDay`.
    fn strip_last_word(&self, words: &[&str]) -> Option<&str> {
        let word_index = self.name.rfind('_').map_or(0, |index| index + 1);
        let capital_index = self.name.rfind(char::is_uppercase).filter(|&index| index + 1 < self.name.len());
        let index =
            [word_index].into_iter().chain(capital_index).find(|&index| is_one_of(&self.name[index..], words))?;
        Some(self.name[..index].trim_end_matches('_'))
    }

    fn has_event_name(&self, words: &[&str]) -> bool {
        self.strip_last_word(words).is_some_and(|prefix| is_one_of(prefix, &EVENT_PREFIXES))
    }

    /// Returns true for a date or a timestamp, and for a partition column that is named like a day.
    pub(super) fn has_days(&self, order: &TableOrder) -> bool {
        is_date_or_timestamp(&self.data_type)
            || self.partitions_table(order) && self.strip_last_word(&DAY_WORDS).is_some()
    }

    /// Returns true for a name such as `ts`, `sip_timestamp` or `ts_event`.
    pub(super) fn has_time_name(&self) -> bool {
        self.strip_last_word(&TIME_WORDS).is_some() || self.name.split('_').any(|word| is_one_of(word, &TIME_WORDS))
    }

    pub(super) fn may_have_epoch_times(&self, order: &TableOrder) -> bool {
        matches!(self.data_type, DataType::Int64 | DataType::UInt64)
            && (self.is_named_in(&order.sort_columns) || self.has_time_name())
    }
}

/// Returns the columns that may have days, in the order of `columns`.
fn list_time_columns<'a>(columns: &'a [TableColumn], order: &TableOrder) -> Vec<&'a TableColumn> {
    // Beside a date, an epoch time only relates more files. By itself, `load_time` would hide a redelivery.
    let has_other_days = columns.iter().any(|column| column.has_days(order));
    let has_epoch_times = |column: &TableColumn| {
        column.may_have_epoch_times(order)
            && column.strip_last_word(&["id"]).is_none()
            && (has_other_days || column.is_named_in(&order.sort_columns) || column.has_event_name(&TIME_WORDS))
    };
    columns.iter().filter(|column| column.has_days(order) || has_epoch_times(column)).collect()
}

impl TableState {
    /// Returns the name that the table stores for `--day-column NAME`.
    pub(crate) fn resolve_day_column(&self, name: &str, order: &TableOrder) -> Result<String> {
        let column = find_column(&self.columns, name).filter(|column| column.has_remembered_range(order));
        column.map(|column| column.name.clone()).ok_or_else(|| {
            let columns = self.columns.iter().filter(|column| column.has_remembered_range(order));
            let valid_names = columns.map(|column| column.name.clone()).collect();
            CatalogError::InvalidDayColumn { name: name.to_owned(), valid_names }
        })
    }

    /// Returns true if each directory of `column` has a number of at most `max_length` digits.
    fn has_numeric_directories(&self, column: &TableColumn, max_length: usize) -> bool {
        let keys = self.iterate_listed_files().map(|file| &file.key);
        let keys = keys.chain(self.iterate_remembered_files().map(|file| &file.key));
        let mut values = keys.filter_map(|key| find_directory_value(key, &column.name));
        column.is_partition && values.all(|value| value.len() <= max_length && value.parse::<u64>().is_ok())
    }
}

impl<'a> DayColumns<'a> {
    /// `columns` are those of `state`. `declared_name` is the table's stored `--day-column`.
    pub fn new(
        state: &TableState,
        columns: &'a [TableColumn],
        order: &'a TableOrder,
        declared_name: Option<&str>,
    ) -> Self {
        let declared_column = declared_name
            .and_then(|name| find_column(columns, name))
            .filter(|column| column.has_remembered_range(order));
        // Other text, such as `2026-1-5-09`, may divide a day.
        let is_named_day = |column: &&TableColumn| {
            column.has_event_name(&DAY_WORDS)
                && (column.data_type == DataType::Date32
                    || column.partitions_table(order)
                        && (!column.data_type.is_string() || state.has_numeric_directories(column, MAX_DATE_LENGTH)))
        };
        let mut candidates = declared_column.into_iter().collect_vec();
        if candidates.is_empty() {
            candidates.extend(columns.iter().filter(is_named_day));
        }
        if candidates.is_empty() {
            // An order that ends in a timestamp has the event's time. One that ends in a strike may have only an expiry.
            let last_column = order.sort_columns.last().and_then(|name| find_column(columns, name));
            let has_event_time = last_column.is_some_and(|column| matches!(column.data_type, DataType::Timestamp(..)));
            let is_excluded = |column: &TableColumn| {
                has_event_time && !column.partitions_table(order) && !column.is_named_in(&order.sort_columns)
            };
            candidates.extend(list_time_columns(columns, order).into_iter().filter(|column| !is_excluded(column)));
        }
        let is_ordinal = |column: &&TableColumn| state.has_numeric_directories(column, MAX_ORDINAL_LENGTH);
        let ordinal_columns = candidates.iter().copied().filter(is_ordinal).collect();
        Self { columns, order, candidates, is_declared: declared_column.is_some(), ordinal_columns }
    }

    /// Returns the partition column `candidate`, with the year and the month that it needs to name a day.
    pub fn list_calendar_columns(&self, candidate: &'a TableColumn) -> Vec<&'a TableColumn> {
        let is_needed = |column: &&TableColumn| {
            self.ordinal_columns.contains(&candidate)
                && column.partitions_table(self.order)
                && column.has_event_name(&YEAR_OR_MONTH_WORDS)
        };
        self.columns.iter().filter(is_needed).chain([candidate]).collect()
    }

    /// Returns the other columns that may have days. They decide for files without a value in any candidate.
    pub fn list_fallback_columns(&self) -> Vec<&'a TableColumn> {
        list_time_columns(self.columns, self.order)
            .into_iter()
            .filter(|column| !self.candidates.contains(column))
            .collect()
    }

    /// Returns the names of the candidates, unless there is exactly one.
    pub fn list_ambiguous_names(&self) -> Option<Vec<String>> {
        (self.candidates.len() != 1).then(|| self.candidates.iter().map(|column| column.name.clone()).collect())
    }
}
