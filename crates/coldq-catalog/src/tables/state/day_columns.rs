//! Finds the column that says to which day a file belongs. It depends only on the table, never on the compared files.
//!
//! Invariant: a column is excluded only by the user's choice, or by a directory such as `date=`. If several columns or
//! directory keys remain, files that overlap in any of them are related, and so are files whose range is unknown. So an
//! ambiguity causes an error, which names the columns and `--day-column`.

use arrow::datatypes::DataType;
use itertools::Itertools;

use super::overlap::{DATE_NUMBERS, find_range};
use super::{TableOrder, TableState};
use crate::columns::hive::find_directory_value;
use crate::tables::table::find_column;
use crate::{CatalogError, Result, TableColumn};

/// The last words of the names of partition columns that have a day, or else a year or a month, in any type.
const DAY_WORDS: [&str; 7] = ["date", "day", "d", "dt", "ds", "ymd", "yyyymmdd"];
const YEAR_OR_MONTH_WORDS: [&str; 4] = ["year", "month", "y", "m"];
const HOUR_WORDS: [&str; 2] = ["hour", "hh"];
/// With those, the names of the directories that spell a date and an hour.
const CALENDAR_WORDS: [&str; 3] = ["yyyy", "mm", "dd"];
const TIME_WORDS: [&str; 3] = ["ts", "time", "timestamp"];
/// What may precede such a word in the name of the rows' own day. `expiry_date` and `load_date` are other days.
const EVENT_PREFIXES: [&str; 6] = ["", "trade", "trading", "business", "session", "event"];
/// The lengths of a day of the year, and of `20260105`.
const MAX_ORDINAL_LENGTH: usize = 3;
const MAX_DATE_LENGTH: usize = 8;
const YEAR_LENGTH: usize = 4;
/// A year, a month and a day.
const CALENDAR_COLUMN_COUNT: usize = 3;

pub(super) struct DayColumns<'a> {
    /// All columns of the table.
    pub columns: &'a [TableColumn],
    pub order: &'a TableOrder,
    /// The day column, or each column that may be it.
    pub candidates: Vec<&'a TableColumn>,
    /// The other directory keys with digits, unless the day column is known. They only relate more files.
    pub directory_columns: Vec<&'a TableColumn>,
    /// True if the values of `directory_columns` may spell a date, as in `asof=20260105/` or `yyyy=2026/mm=01/dd=05/`.
    pub has_calendar_directories: bool,
    /// True if `--day-column` has named the only candidate.
    pub is_declared: bool,
    /// The partition columns and the order's dates that may be the day of a delivery, since `--day-column` names another.
    pub delivery_columns: Vec<&'a TableColumn>,
    /// The integer columns that have a time of day in a remembered file, so that no value of them is surely an epoch time.
    pub time_of_day_columns: Vec<&'a TableColumn>,
    /// The directories whose values only number the days of a month or a year.
    ordinal_columns: Vec<&'a TableColumn>,
}

pub(super) fn is_date_or_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

fn starts_with_date(value: &str) -> bool {
    let digits: String = value.chars().filter(char::is_ascii_digit).take(MAX_DATE_LENGTH).collect();
    digits.parse().is_ok_and(|number| DATE_NUMBERS.contains(&number))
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

    /// Returns true for an integer or text column with a name such as `date`, `trade_day` or `pickupdate`, unlike `is_update`.
    pub(super) fn may_have_encoded_days(&self) -> bool {
        let name = self.name.to_ascii_lowercase();
        (self.data_type.is_integer() || self.data_type.is_string())
            && (self.strip_last_word(&DAY_WORDS).is_some()
                || name.ends_with("date") && self.strip_last_word(&["update"]).is_none())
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
        let is_event_word = |word| is_one_of(word, &TIME_WORDS) || is_one_of(word, &EVENT_PREFIXES);
        let has_event_name = column.has_event_name(&TIME_WORDS) || column.name.split('_').all(is_event_word);
        column.may_have_epoch_times(order)
            && column.strip_last_word(&["id"]).is_none()
            && (has_other_days || column.is_named_in(&order.sort_columns) || has_event_name)
    };
    let has_times = |column: &TableColumn| column.has_days(order) || has_epoch_times(column);
    // The same holds for `load_date` as an integer or as text.
    let has_other_times = columns.iter().any(has_times);
    let has_encoded_days =
        |column: &TableColumn| has_other_times && !column.is_partition && column.may_have_encoded_days();
    columns.iter().filter(|column| has_times(column) || has_encoded_days(column)).collect()
}

impl TableState {
    /// Returns the name that the table stores for `--day-column NAME`. `stored_name` is its earlier choice.
    pub(crate) fn resolve_day_column(
        &self,
        name: &str,
        order: &TableOrder,
        stored_name: Option<&str>,
    ) -> Result<String> {
        let is_valid = |column: &&TableColumn| column.has_remembered_range(order, stored_name);
        find_column(&self.columns, name).filter(is_valid).map(|column| column.name.clone()).ok_or_else(|| {
            let valid_names = self.columns.iter().filter(is_valid).map(|column| column.name.clone()).collect();
            CatalogError::InvalidDayColumn { name: name.to_owned(), valid_names }
        })
    }

    /// Returns the values of `column` in the directories of the listed and the remembered files.
    fn iterate_directory_values<'a>(&'a self, column: &'a TableColumn) -> impl Iterator<Item = &'a str> {
        let keys = self.iterate_listed_files().map(|file| &file.key);
        let keys = keys.chain(self.iterate_remembered_files().map(|file| &file.key));
        keys.filter_map(|key| find_directory_value(key, &column.name))
    }

    /// Returns true if each directory of `column` has a number of at most `max_length` digits.
    fn has_numeric_directories(&self, column: &TableColumn, max_length: usize) -> bool {
        let mut values = self.iterate_directory_values(column);
        column.is_partition && values.all(|value| value.len() <= max_length && value.parse::<u64>().is_ok())
    }

    /// Returns true if one of `columns` has a value such as `20260105`, or if they may be a year, a month and a day.
    /// Names do not count: `session=05` may be a day, and a load time would then separate the files of one directory.
    fn has_calendar_directories(&self, columns: &[&TableColumn]) -> bool {
        let short_columns = self.columns.iter().filter(|column| self.has_numeric_directories(column, YEAR_LENGTH));
        columns.iter().any(|column| self.iterate_directory_values(column).any(starts_with_date))
            || !columns.is_empty() && short_columns.count() >= CALENDAR_COLUMN_COUNT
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
        let declared_column = declared_name.and_then(|name| find_column(columns, name));
        // Other text, such as `2026-1-5-09`, may divide a day.
        let is_day_directory = |column: &&TableColumn| {
            column.is_partition
                && column.has_event_name(&DAY_WORDS)
                && (!column.data_type.is_string() || state.has_numeric_directories(column, MAX_DATE_LENGTH))
        };
        let (mut candidates, mut directory_columns) = (declared_column.into_iter().collect_vec(), Vec::new());
        if candidates.is_empty() {
            candidates.extend(columns.iter().filter(is_day_directory));
        }
        if candidates.is_empty() {
            candidates = list_time_columns(columns, order);
            let has_digit = |value: &str| value.bytes().any(|byte| byte.is_ascii_digit());
            directory_columns.extend(columns.iter().filter(|column| {
                column.is_partition
                    && !candidates.contains(column)
                    && state.iterate_directory_values(column).any(has_digit)
            }));
        }
        let has_times_of_day = |column: &&TableColumn| {
            let mut ranges = state.remembered_files.iter().filter_map(|group| find_range(&group.ranges, column));
            !column.has_days(order)
                && column.may_have_epoch_times(order)
                && ranges.any(|range| range.has_times_of_day().unwrap_or(true))
        };
        let is_ordinal = |column: &&TableColumn| state.has_numeric_directories(column, MAX_ORDINAL_LENGTH);
        let mut days = Self {
            columns,
            order,
            ordinal_columns: candidates.iter().copied().filter(is_ordinal).collect(),
            candidates,
            time_of_day_columns: columns.iter().filter(has_times_of_day).collect(),
            has_calendar_directories: state.has_calendar_directories(&directory_columns),
            directory_columns,
            is_declared: declared_column.is_some(),
            delivery_columns: Vec::new(),
        };
        days.delivery_columns = declared_column.map_or(Vec::new(), |column| days.list_delivery_columns(state, column));
        days
    }

    /// Returns [`Self::delivery_columns`] for the day column `declared`.
    fn list_delivery_columns(&self, state: &TableState, declared: &'a TableColumn) -> Vec<&'a TableColumn> {
        let (order, own_columns) = (self.order, self.list_calendar_columns(declared));
        // `day=5/` needs the other directories, unless its year and its month are known.
        if !self.ordinal_columns.is_empty() && own_columns.len() < CALENDAR_COLUMN_COUNT {
            return Vec::new();
        }
        let has_partition_days = |column: &TableColumn| {
            column.has_days(order)
                || column.strip_last_word(&["dd"]).is_some()
                || column.is_partition && state.iterate_directory_values(column).any(starts_with_date)
        };
        let other_columns = self.columns.iter().filter(|column| !own_columns.contains(column));
        let may_have_delivery_days = |column: &&TableColumn| {
            if !column.partitions_table(order) {
                return column.data_type == DataType::Date32 && column.is_named_in(&order.sort_columns);
            }
            let word_lists: [&[&str]; 3] = [&YEAR_OR_MONTH_WORDS, &CALENDAR_WORDS, &HOUR_WORDS];
            has_partition_days(column) || word_lists.iter().any(|words| column.strip_last_word(words).is_some())
        };
        other_columns.filter(may_have_delivery_days).collect()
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

    /// Returns the names of the columns that may have the day, unless the user has chosen one or only one shows it.
    pub fn list_ambiguous_names(&self) -> Option<Vec<String>> {
        let is_time_of_day = |column| !self.is_declared && self.time_of_day_columns.contains(column);
        if self.candidates.iter().all(is_time_of_day) {
            return Some(Vec::new());
        }
        let names = self.candidates.iter().chain(&self.directory_columns).map(|column| column.name.clone());
        // `day=5/` repeats each month.
        let is_incomplete =
            |&column: &&'a TableColumn| self.list_calendar_columns(column).len() < CALENDAR_COLUMN_COUNT;
        let is_ambiguous = names.clone().count() > 1 || self.ordinal_columns.iter().any(is_incomplete);
        (is_ambiguous && !self.is_declared).then(|| names.collect())
    }
}
