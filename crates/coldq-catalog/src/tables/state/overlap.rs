//! Decides from directories and column bounds whether two files may have the same rows, or rows of the same day.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Scalar, make_comparator};
use arrow::compute::kernels::cmp::{lt, lt_eq};
use arrow::compute::{SortOptions, or_kleene};
use arrow::datatypes::{DataType, Date32Type, Int64Type};
use bytes::Bytes;
use itertools::Itertools;

use super::promotion::convert_to_partition_values;
use super::remembered_files::list_directory_values;
use crate::columns::conversion::cast_or_null;
use crate::{ColumnStatistics, Containers, Result, TableColumn, TableOrder, decode_arrays, encode_arrays};

/// The last words of the names of partition columns that have a day, or else a year or a month, in any type.
const DAY_WORDS: [&str; 7] = ["date", "day", "d", "dt", "ds", "ymd", "yyyymmdd"];
const YEAR_OR_MONTH_WORDS: [&str; 4] = ["year", "month", "y", "m"];
/// September 2001 in seconds. A time in any smaller unit is greater.
const MIN_EPOCH_TIME: i64 = 1_000_000_000;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ColumnRange {
    #[prost(string, tag = "1")]
    name: String,
    /// The minimum and the maximum, each an array of one value that is not null.
    #[prost(bytes = "bytes", tag = "2")]
    bounds: Bytes,
    #[prost(bool, tag = "3")]
    may_have_nulls: bool,
}

/// The statistics of some columns for each of some files.
#[derive(Debug, Default)]
pub(crate) struct FileStatistics {
    pub columns: Vec<TableColumn>,
    pub containers: Containers,
    /// The index of each file's container, by key.
    pub indices: HashMap<String, u32>,
}

/// Files in an order, each with one container of statistics.
#[derive(Default)]
pub(super) struct ComparedFiles<'a> {
    pub keys: Vec<&'a str>,
    pub columns: &'a [TableColumn],
    pub containers: Containers,
}

/// The columns in which two files are compared. They overlap if they do in all of `required_columns`, and in one of
/// `alternative_columns` that has values in both, if there is one.
pub(super) struct OverlapRule<'a> {
    required_columns: Vec<&'a TableColumn>,
    alternative_columns: Vec<&'a TableColumn>,
    /// If true, a timestamp stands for its UTC date.
    compares_dates: bool,
}

/// The members of the two sides of a comparison that overlap some member of the other side.
#[derive(Default)]
pub(super) struct Overlap {
    pub key_indices: Vec<usize>,
    pub file_indices: Vec<usize>,
}

fn is_date_or_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

fn may_have_nulls(statistics: &ColumnStatistics, index: usize) -> bool {
    statistics.null_counts.is_null(index) || statistics.null_counts.value(index) > 0
}

impl TableColumn {
    fn is_named_in(&self, names: &[String]) -> bool {
        names.iter().any(|name| name.eq_ignore_ascii_case(&self.name))
    }

    /// Returns true if the column partitions the table, and one of `words` ends its name, as in `trade_day` or `tradeDay`.
    fn is_calendar_partition(&self, words: &[&str], order: &TableOrder) -> bool {
        let last_word = self.name.rsplit('_').next().unwrap_or_default();
        let capitalized_word = last_word.rfind(char::is_uppercase).filter(|&index| index + 1 < last_word.len());
        let endings = [last_word, &last_word[capitalized_word.unwrap_or(0)..]];
        (self.is_partition || self.is_named_in(&order.partition_columns))
            && words.iter().cartesian_product(endings).any(|(word, ending)| word.eq_ignore_ascii_case(ending))
    }

    fn has_days(&self, order: &TableOrder) -> bool {
        is_date_or_timestamp(&self.data_type) || self.is_calendar_partition(&DAY_WORDS, order)
    }

    fn may_have_epoch_times(&self, order: &TableOrder) -> bool {
        matches!(self.data_type, DataType::Int64 | DataType::UInt64) && self.is_named_in(&order.sort_columns)
    }

    fn is_leading_sort_column(&self, order: &TableOrder) -> bool {
        order.sort_columns.first().is_some_and(|name| name.eq_ignore_ascii_case(&self.name))
    }

    /// Returns true if a table remembers this column's range in the sources of a part with `order`.
    pub(crate) fn has_remembered_range(&self, order: &TableOrder) -> bool {
        self.is_partition
            || is_date_or_timestamp(&self.data_type)
            || self.is_named_in(&order.partition_columns)
            || self.is_leading_sort_column(order)
            || self.may_have_epoch_times(order)
    }

    /// Returns true if the sources of a part with `order` are compared in this column.
    pub(crate) fn has_compared_range(&self, order: &TableOrder) -> bool {
        self.has_remembered_range(order) || self.is_named_in(&order.sort_columns)
    }
}

impl FileStatistics {
    /// `other` has the same columns.
    pub fn append_files(&mut self, other: Self) -> Result<()> {
        let first_index = self.containers.get_container_count() as u32;
        self.indices.extend(other.indices.into_iter().map(|(key, index)| (key, first_index + index)));
        self.containers = Containers::concatenate(&[std::mem::take(&mut self.containers), other.containers])?;
        Ok(())
    }

    pub(super) fn select_files<'a>(&'a self, keys: impl Iterator<Item = &'a str>) -> Result<ComparedFiles<'a>> {
        let keys = keys.collect_vec();
        let containers = self.containers.take_containers(&keys.iter().map(|&key| self.indices[key]).collect_vec())?;
        Ok(ComparedFiles { keys, columns: &self.columns, containers })
    }

    /// Returns true if in a sort column of `order`, the values of one of the files with `keys` end where those of the other
    /// start, and the two have more than that one value. A writer that splits sorted rows at a row count gives such files.
    pub(super) fn are_consecutive_files(&self, keys: [&str; 2], order: &TableOrder) -> bool {
        let [Some(&left), Some(&right)] = keys.map(|key| self.indices.get(key)) else { return false };
        let (left, right) = (left as usize, right as usize);
        let columns = self.columns.iter().zip(&self.containers.columns);
        columns.filter(|(column, _)| column.is_named_in(&order.sort_columns)).any(|(_, statistics)| {
            let ColumnStatistics { minimums, maximums, .. } = statistics;
            let has_bounds = [left, right].iter().all(|&index| minimums.is_valid(index) && maximums.is_valid(index));
            has_bounds
                && make_comparator(maximums, minimums, SortOptions::default())
                    .is_ok_and(|compare| compare(left, right).is_le() != compare(right, left).is_le())
        })
    }

    /// Returns the known ranges of the files with `keys`, which are those of a part with `order`.
    pub fn compute_ranges<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
        order: &TableOrder,
    ) -> Result<Vec<ColumnRange>> {
        self.compute_column_ranges(keys, |column| column.has_remembered_range(order))
    }

    pub(super) fn compute_column_ranges<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
        is_selected: impl Fn(&TableColumn) -> bool,
    ) -> Result<Vec<ColumnRange>> {
        let containers = self.containers.take_containers(&keys.map(|key| self.indices[key]).collect_vec())?;
        let mut ranges = Vec::new();
        for (column, merged) in self.columns.iter().zip(containers.merge_all()?.columns) {
            if is_selected(column) && merged.minimums.is_valid(0) && merged.maximums.is_valid(0) {
                let may_have_nulls = may_have_nulls(&merged, 0);
                let bounds = encode_arrays(vec![merged.minimums, merged.maximums])?.into();
                ranges.push(ColumnRange { name: column.name.clone(), bounds, may_have_nulls });
            }
        }
        Ok(ranges)
    }
}

impl ColumnRange {
    fn has_epoch_times(&self) -> Result<bool> {
        let minimum = cast_or_null(&decode_arrays(&self.bounds)?[0], &DataType::Int64)?;
        Ok(minimum.as_primitive::<Int64Type>().iter().flatten().any(|value| value >= MIN_EPOCH_TIME))
    }

    /// Returns for each container in `statistics` true if none of its non-null values is in this range.
    fn find_disjoint_containers(&self, statistics: &ColumnStatistics, compares_dates: bool) -> Result<Vec<bool>> {
        let (bounds, new_type) = (decode_arrays(&self.bounds)?, statistics.minimums.data_type());
        let types = [bounds[0].data_type(), new_type];
        // Any other conversion may change the order of the values.
        if types[0] != types[1]
            && !types.into_iter().all(DataType::is_numeric)
            && !types.into_iter().all(is_date_or_timestamp)
        {
            return Ok(vec![false; statistics.minimums.len()]);
        }
        let convert_values = |values: &ArrayRef| {
            let values = cast_or_null(values, new_type)?;
            match compares_dates {
                true if new_type.is_integer() => convert_epoch_times_to_days(&values),
                true => convert_to_partition_values(&values),
                false => Ok(values),
            }
        };
        let convert_bound = |bound: &ArrayRef| convert_values(bound).map(Scalar::new);
        let (minimums, maximums) = (convert_values(&statistics.minimums)?, convert_values(&statistics.maximums)?);
        let is_before = lt(&maximums, &convert_bound(&bounds[0])?)?;
        let is_after = match bounds[1].as_primitive_opt::<Date32Type>() {
            // A date overlaps every timestamp of its day.
            Some(date) => {
                let next_date: ArrayRef = Arc::new(date.unary_opt::<_, Date32Type>(|day| day.checked_add(1)));
                lt_eq(&convert_bound(&next_date)?, &minimums)?
            }
            None => lt(&convert_bound(&bounds[1])?, &minimums)?,
        };
        Ok(or_kleene(&is_before, &is_after)?.iter().map(|is_disjoint| is_disjoint == Some(true)).collect())
    }
}

/// The magnitude of each time shows its unit: seconds, milliseconds, microseconds or nanoseconds.
fn convert_epoch_times_to_days(times: &ArrayRef) -> Result<ArrayRef> {
    let convert_time =
        |time: i64| time / 1000_i64.pow(time.max(MIN_EPOCH_TIME).ilog10().saturating_sub(8) / 3) / 86_400;
    Ok(Arc::new(cast_or_null(times, &DataType::Int64)?.as_primitive::<Int64Type>().unary::<_, Int64Type>(convert_time)))
}

fn find_range<'a>(ranges: &'a [ColumnRange], column: &TableColumn) -> Option<&'a ColumnRange> {
    ranges.iter().find(|range| range.name.eq_ignore_ascii_case(&column.name))
}

impl ComparedFiles<'_> {
    fn find_statistics(&self, column: &TableColumn) -> Option<&ColumnStatistics> {
        let index = self.columns.iter().position(|other| other.name.eq_ignore_ascii_case(&column.name))?;
        Some(&self.containers.columns[index])
    }
}

impl<'a> OverlapRule<'a> {
    /// For files that may have the same rows. Any timestamp may be the time of a delivery, which the next delivery of the
    /// same rows changes. So only one that the directories or `order` use can show by itself that two files differ.
    pub fn for_rows(columns: &'a [TableColumn], order: &TableOrder) -> Self {
        let is_required = |column: &&TableColumn| {
            column.is_partition
                || column.is_named_in(&order.partition_columns)
                || is_date_or_timestamp(&column.data_type) && column.is_named_in(&order.sort_columns)
        };
        let (mut required_columns, mut alternative_columns): (Vec<_>, Vec<_>) = columns.iter().partition(is_required);
        let has_required_time = required_columns.iter().any(|column| column.has_days(order));
        let is_compared = !has_required_time && alternative_columns.iter().any(|column| column.has_days(order));
        alternative_columns
            .retain(|column| is_compared && (column.has_days(order) || column.may_have_epoch_times(order)));
        if required_columns.is_empty() && alternative_columns.is_empty() {
            required_columns.extend(columns.iter().filter(|column| column.is_leading_sort_column(order)));
        }
        Self { required_columns, alternative_columns, compares_dates: false }
    }

    /// For files that may have rows of the same day, at any time of it and in any other partition, such as an exchange.
    /// Any one of the rules suffices, since another date, such as an expiry, differs within a day.
    pub fn for_days(columns: &'a [TableColumn], order: &TableOrder) -> Vec<Self> {
        let create_rule = |required_columns, alternative_columns| Self {
            required_columns,
            alternative_columns,
            compares_dates: true,
        };
        let Self { required_columns, alternative_columns, .. } = Self::for_rows(columns, order);
        let is_typed = |column: &&TableColumn| is_date_or_timestamp(&column.data_type);
        let select_with_calendar = |day_column: &'a TableColumn| {
            let is_kept = |column: &&TableColumn| {
                !is_typed(&day_column) && column.is_calendar_partition(&YEAR_OR_MONTH_WORDS, order)
            };
            required_columns.iter().copied().filter(is_kept).chain([day_column]).collect_vec()
        };
        let day_columns = required_columns.iter().copied().filter(|column| column.has_days(order));
        let mut rules = day_columns.map(|day| create_rule(select_with_calendar(day), Vec::new())).collect_vec();
        if !required_columns.iter().any(is_typed) && columns.iter().any(|column| is_typed(&column)) {
            let epoch_columns = alternative_columns.iter().copied().filter(|column| !is_typed(column));
            rules.push(create_rule(Vec::new(), columns.iter().filter(is_typed).chain(epoch_columns).collect()));
        }
        if rules.is_empty() {
            rules.push(create_rule(required_columns, alternative_columns));
        }
        rules
    }

    /// For files that may have only the same rows, which then overlap in every sort column too.
    pub fn for_deliveries(columns: &'a [TableColumn], order: &TableOrder) -> Self {
        let mut rule = Self::for_rows(columns, order);
        rule.required_columns.extend(columns.iter().filter(|column| column.is_named_in(&order.sort_columns)));
        rule
    }

    /// For files that may have the same bytes, in any directories. Returns `None` unless `ranges` has a date or a timestamp
    /// that files store, since the next day's file may then differ only in its directory.
    pub fn for_copies(columns: &'a [TableColumn], ranges: &[ColumnRange]) -> Option<Self> {
        let is_compared = |column: &&TableColumn| {
            !column.is_partition && is_date_or_timestamp(&column.data_type) && find_range(ranges, column).is_some()
        };
        let required_columns = columns.iter().filter(is_compared).collect_vec();
        let rule = Self { required_columns, alternative_columns: Vec::new(), compares_dates: false };
        (!rule.required_columns.is_empty()).then_some(rule)
    }

    /// Returns the names of the columns of which a stored order would choose one.
    pub fn list_ambiguous_names(&self) -> Vec<String> {
        let columns = self.alternative_columns.iter().filter(|_| self.alternative_columns.len() > 1);
        columns.map(|column| column.name.clone()).collect()
    }

    /// Returns the indices of those `files` that overlap `ranges`.
    fn compare_ranges(&self, ranges: &[ColumnRange], files: &ComparedFiles<'_>) -> Result<Vec<usize>> {
        let find_both = |column: &&TableColumn| find_range(ranges, column).zip(files.find_statistics(column));
        let mut indices = (0..files.keys.len()).collect_vec();
        for (range, statistics) in self.required_columns.iter().filter_map(find_both) {
            let compares_dates = self.compares_dates && !statistics.minimums.data_type().is_integer();
            let is_disjoint = range.find_disjoint_containers(statistics, compares_dates)?;
            indices.retain(|&index| !is_disjoint[index] || range.may_have_nulls && may_have_nulls(statistics, index));
        }
        // Each is `None` until a column has values on both sides.
        let mut has_overlap = vec![None; files.keys.len()];
        for (range, statistics) in self.alternative_columns.iter().filter_map(find_both) {
            // A small integer, such as the number of a symbol, overlaps on every day.
            if statistics.minimums.data_type().is_integer() && !range.has_epoch_times()? {
                continue;
            }
            let is_disjoint = range.find_disjoint_containers(statistics, self.compares_dates)?;
            let has_values = |index: usize| {
                statistics.null_counts.is_null(index)
                    || statistics.null_counts.value(index) < files.containers.row_counts[index]
            };
            for &index in indices.iter().filter(|&&index| has_values(index)) {
                has_overlap[index] = has_overlap[index].max(Some(!is_disjoint[index]));
            }
        }
        indices.retain(|&index| has_overlap[index] != Some(false));
        Ok(indices)
    }

    /// Returns the partition columns, in which one that is now text has its type in `ranges`. Otherwise `day=01`, which
    /// makes its column text, would differ from `day=1`.
    fn list_directory_columns(&self, ranges: &[ColumnRange]) -> Result<Vec<TableColumn>> {
        let is_compared = |column: &&&TableColumn| {
            column.is_partition && !(self.compares_dates && matches!(column.data_type, DataType::Timestamp(..)))
        };
        let mut columns = self.required_columns.iter().filter(is_compared).map(|&column| column.clone()).collect_vec();
        for column in columns.iter_mut().filter(|column| column.data_type.is_string()) {
            if let Some(range) = find_range(ranges, column) {
                column.data_type = decode_arrays(&range.bounds)?[0].data_type().clone();
            }
        }
        Ok(columns)
    }

    /// Compares `files` with the files at `keys`, whose values are in `ranges`. The directories in each key narrow those.
    pub fn find_overlap(&self, keys: &[&str], ranges: &[ColumnRange], files: &ComparedFiles<'_>) -> Result<Overlap> {
        let mut overlap = Overlap::default();
        if keys.is_empty() || files.keys.is_empty() {
            return Ok(overlap);
        }
        let file_indices = self.compare_ranges(ranges, files)?;
        if file_indices.is_empty() {
            return Ok(overlap);
        }
        let columns = self.list_directory_columns(ranges)?;
        let key_groups = (0..keys.len()).into_group_map_by(|&index| list_directory_values(&columns, keys[index]));
        let file_groups =
            file_indices.into_iter().into_group_map_by(|&index| list_directory_values(&columns, files.keys[index]));
        let may_be_equal = |left: &[Option<String>], right: &[Option<String>]| {
            left.iter().zip(right).all(|(left, right)| left.is_none() || right.is_none() || left == right)
        };
        for (indices, groups, other_groups) in [
            (&mut overlap.key_indices, &key_groups, &file_groups),
            (&mut overlap.file_indices, &file_groups, &key_groups),
        ] {
            let groups =
                groups.iter().filter(|(values, _)| other_groups.keys().any(|other| may_be_equal(values, other)));
            indices.extend(groups.flat_map(|(_, indices)| indices));
        }
        Ok(overlap)
    }
}
