//! Decides from directories and column bounds whether two files may have the same rows, or rows of the same day.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Scalar, make_comparator, new_null_array};
use arrow::compute::kernels::cmp::{lt, lt_eq};
use arrow::compute::{SortOptions, or_kleene};
use arrow::datatypes::{DataType, Date32Type, Int64Type};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use bytes::Bytes;
use itertools::Itertools;

use super::day_columns::{DayColumns, is_date_or_timestamp};
use super::promotion::convert_to_partition_values;
use super::remembered_files::list_directory_values;
use crate::columns::conversion::cast_or_null;
use crate::{ColumnStatistics, Containers, Result, TableColumn, TableOrder, decode_arrays, encode_arrays};

/// The seconds from September 2001 to 2100.
const EPOCH_SECONDS: Range<i64> = 1_000_000_000..4_102_444_800;
pub(super) const DATE_NUMBERS: Range<i64> = 20_000_101..21_000_000;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ColumnRange {
    #[prost(string, tag = "1")]
    name: String,
    /// The minimum and the maximum, each an array of one value. They are null if the files have no value.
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
    /// The table's stored `--day-column`, whose range [`Self::compute_ranges`] keeps under any order.
    pub day_column: Option<String>,
}

/// Files in an order, each with one container of statistics.
#[derive(Default)]
pub(super) struct ComparedFiles<'a> {
    pub keys: Vec<&'a str>,
    pub columns: &'a [TableColumn],
    pub containers: Containers,
}

/// The columns in which two files are compared. They overlap if they do in all of `required_columns`, and in one of
/// `alternative_columns` that may have values in both. If there is none, `fallback_columns` take their place, and else
/// `sort_column`. An unknown range overlaps every other.
#[derive(Default)]
pub(super) struct OverlapRule<'a> {
    required_columns: Vec<&'a TableColumn>,
    alternative_columns: Vec<&'a TableColumn>,
    fallback_columns: Vec<&'a TableColumn>,
    sort_column: Option<&'a TableColumn>,
    /// See [`DayColumns::time_of_day_columns`].
    time_of_day_columns: Vec<&'a TableColumn>,
    /// If true, an integer in `alternative_columns` counts even if it is no epoch time.
    is_declared: bool,
    /// If true, files do not overlap unless an alternative column shows it.
    is_unknown_disjoint: bool,
    /// If true, a time stands for its UTC date.
    compares_dates: bool,
}

/// For files that may have rows of the same day, at any time of it and in any other partition, such as an exchange. Any
/// one of the rules suffices.
pub(super) struct DayRule<'a>(Vec<OverlapRule<'a>>);

/// The members of the two sides of a comparison that overlap some member of the other side.
#[derive(Default)]
pub(super) struct Overlap {
    pub key_indices: Vec<usize>,
    pub file_indices: Vec<usize>,
}

fn may_have_nulls(statistics: &ColumnStatistics, index: usize) -> bool {
    statistics.null_counts.is_null(index) || statistics.null_counts.value(index) > 0
}

impl TableColumn {
    fn is_leading_sort_column(&self, order: &TableOrder) -> bool {
        order.sort_columns.first().is_some_and(|name| name.eq_ignore_ascii_case(&self.name))
    }

    /// Returns true if a table remembers this column's range in the sources of a part with `order`.
    pub(crate) fn has_remembered_range(&self, order: &TableOrder, day_column: Option<&str>) -> bool {
        self.partitions_table(order)
            || day_column.is_some_and(|name| name.eq_ignore_ascii_case(&self.name))
            || self.may_have_encoded_days()
            || is_date_or_timestamp(&self.data_type)
            || self.is_leading_sort_column(order)
            || self.may_have_epoch_times(order)
    }

    /// Returns true if the sources of a part with `order` are compared in this column.
    pub(crate) fn has_compared_range(&self, order: &TableOrder, day_column: Option<&str>) -> bool {
        self.has_remembered_range(order, day_column) || self.is_named_in(&order.sort_columns)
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
    ///
    /// If one file has only that value, the other may be its correction, so they must differ in another column as well.
    pub(super) fn are_consecutive_files(&self, keys: [&str; 2], order: &TableOrder) -> bool {
        let [Some(&left), Some(&right)] = keys.map(|key| self.indices.get(key)) else { return false };
        let (left, right) = (left as usize, right as usize);
        let mut comparisons = Vec::new();
        for (column, ColumnStatistics { minimums, maximums, .. }) in self.columns.iter().zip(&self.containers.columns) {
            let has_bounds = [left, right].iter().all(|&index| minimums.is_valid(index) && maximums.is_valid(index));
            if let Ok(compare) = make_comparator(maximums, minimums, SortOptions::default())
                && has_bounds
            {
                let has_equal_bounds =
                    [minimums, maximums].map(|bounds| bounds.slice(left, 1) == bounds.slice(right, 1));
                comparisons.push((column, compare, has_equal_bounds == [true; 2]));
            }
        }
        let (sort_comparisons, other_comparisons): (Vec<_>, Vec<_>) =
            comparisons.into_iter().partition(|(column, ..)| column.is_named_in(&order.sort_columns));
        let time_comparisons = other_comparisons.iter().filter(|(column, ..)| !column.partitions_table(order));
        // A load time differs between deliveries too, so all times must differ, or all that vary within a file.
        let varying_comparisons = (time_comparisons.clone())
            .filter(|(_, compare, _)| compare(left, left).is_gt() || compare(right, right).is_gt());
        let differs_elsewhere = match sort_comparisons.len() {
            1 => {
                time_comparisons.map(|(.., is_equal)| *is_equal).all_equal_value() == Ok(false)
                    || varying_comparisons.map(|(.., is_equal)| *is_equal).all_equal_value() == Ok(false)
            }
            _ => sort_comparisons.iter().filter(|(.., is_equal)| !is_equal).count() > 1,
        };
        sort_comparisons.iter().any(|(_, compare, _)| {
            compare(left, right).is_le() != compare(right, left).is_le()
                && (differs_elsewhere || compare(left, left).is_gt() && compare(right, right).is_gt())
        })
    }

    /// Returns the UTC dates of the bounds of the file with `key`, in each candidate of `days` that has times.
    pub(super) fn list_boundary_dates(&self, key: &str, days: &DayColumns<'_>) -> Result<Vec<Option<i64>>> {
        let (index, mut dates) = (self.indices[key] as usize, Vec::new());
        for (column, statistics) in self.columns.iter().zip(&self.containers.columns) {
            if column.is_partition || !days.candidates.iter().any(|candidate| candidate.name == column.name) {
                continue;
            }
            for bounds in [&statistics.minimums, &statistics.maximums] {
                let bound = cast_or_null(&convert_to_partition_values(&bounds.slice(index, 1))?, &DataType::Int64)?;
                let number = bound.as_primitive::<Int64Type>().iter().flatten().next();
                let has_days = column.has_days(days.order) || column.may_have_encoded_days();
                dates.push(if has_days { number } else { number.and_then(convert_epoch_time) });
            }
        }
        Ok(dates)
    }

    /// Returns the known ranges of the files with `keys`, which are those of a part with `order`.
    pub fn compute_ranges<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
        order: &TableOrder,
    ) -> Result<Vec<ColumnRange>> {
        self.compute_column_ranges(keys, |column| column.has_remembered_range(order, self.day_column.as_deref()))
    }

    pub fn compute_column_ranges<'a>(
        &self,
        keys: impl Iterator<Item = &'a str>,
        is_selected: impl Fn(&TableColumn) -> bool,
    ) -> Result<Vec<ColumnRange>> {
        let containers = self.containers.take_containers(&keys.map(|key| self.indices[key]).collect_vec())?;
        let (row_count, mut ranges) = (containers.row_counts.iter().sum::<u64>(), Vec::new());
        for (column, merged) in self.columns.iter().zip(containers.merge_all()?.columns) {
            if !is_selected(column) {
                continue;
            } else if merged.null_counts.is_valid(0) && merged.null_counts.value(0) == row_count {
                ranges.push(ColumnRange::create_empty(column)?);
            } else if merged.minimums.is_valid(0) && merged.maximums.is_valid(0) {
                let may_have_nulls = may_have_nulls(&merged, 0);
                let bounds = encode_arrays(vec![merged.minimums, merged.maximums])?.into();
                ranges.push(ColumnRange { name: column.name.clone(), bounds, may_have_nulls });
            }
        }
        Ok(ranges)
    }
}

impl ColumnRange {
    /// For files without a value in `column`.
    pub(super) fn create_empty(column: &TableColumn) -> Result<Self> {
        let bounds = encode_arrays(vec![new_null_array(&column.data_type, 1); 2])?.into();
        Ok(Self { name: column.name.clone(), bounds, may_have_nulls: true })
    }

    fn has_values(&self) -> Result<bool> {
        Ok(decode_arrays(&self.bounds)?[0].logical_null_count() == 0)
    }

    fn has_epoch_times(&self) -> Result<bool> {
        let bounds = decode_arrays(&self.bounds)?;
        Ok(find_epoch_ranges(&bounds[0], &bounds[1])?[0])
    }

    pub(super) fn has_times_of_day(&self) -> Result<bool> {
        let bounds = decode_arrays(&self.bounds)?;
        Ok(bounds[0].data_type().is_integer() && find_time_of_day_ranges(&bounds[0], &bounds[1])?[0])
    }

    /// Returns for each container in `statistics` true if none of its non-null values is in this range of `column`.
    fn find_disjoint_containers(
        &self,
        column: &TableColumn,
        statistics: &ColumnStatistics,
        compares_dates: bool,
    ) -> Result<Vec<bool>> {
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
                true if new_type.is_integer() => {
                    let numbers = cast_or_null(&values, &DataType::Int64)?;
                    let convert_number = |number| convert_number_to_day(column, number);
                    Ok(Arc::new(numbers.as_primitive::<Int64Type>().unary::<_, Int64Type>(convert_number)) as ArrayRef)
                }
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

/// Returns the UTC day of `time`, if it is a time in seconds, milliseconds, microseconds or nanoseconds.
fn convert_epoch_time(time: i64) -> Option<i64> {
    let mut seconds = (0..4).map(|exponent| time / 1000_i64.pow(exponent));
    seconds.find(|seconds| EPOCH_SECONDS.contains(seconds)).map(|seconds| seconds / 86_400)
}

/// Returns for each range true if one of its bounds is an epoch time or unknown. The other may be a placeholder, such as 0.
fn find_epoch_ranges(minimums: &ArrayRef, maximums: &ArrayRef) -> Result<Vec<bool>> {
    let (minimums, maximums) = (cast_or_null(minimums, &DataType::Int64)?, cast_or_null(maximums, &DataType::Int64)?);
    let may_be_time = |bound: Option<i64>| bound.is_none_or(|bound| convert_epoch_time(bound).is_some());
    let ranges = minimums.as_primitive::<Int64Type>().iter().zip(maximums.as_primitive::<Int64Type>());
    Ok(ranges.map(|(minimum, maximum)| may_be_time(minimum) || may_be_time(maximum)).collect())
}

/// Returns for each range true if its bounds fit nanoseconds since midnight, and a positive one is no epoch time. Those from
/// 00:16:40 to 01:08:22 also fit epoch milliseconds.
fn find_time_of_day_ranges(minimums: &ArrayRef, maximums: &ArrayRef) -> Result<Vec<bool>> {
    let (minimums, maximums) = (cast_or_null(minimums, &DataType::Int64)?, cast_or_null(maximums, &DataType::Int64)?);
    let is_time_of_day = |bounds: [i64; 2]| {
        bounds.iter().all(|bound| (0..NANOSECONDS_IN_DAY).contains(bound))
            && bounds.iter().any(|&bound| bound > 0 && convert_epoch_time(bound).is_none())
    };
    let ranges = minimums.as_primitive::<Int64Type>().iter().zip(maximums.as_primitive::<Int64Type>());
    Ok(ranges
        .map(|(minimum, maximum)| minimum.zip(maximum).is_some_and(|bounds| is_time_of_day(bounds.into())))
        .collect())
}

/// Returns one number for all values of `column` in a day. A directory may have an hour after its date: `dt=2026010509`.
fn convert_number_to_day(column: &TableColumn, number: i64) -> i64 {
    let mut dates = (1..4).map(|exponent| number / 100_i64.pow(exponent));
    let date = dates.find(|date| column.is_partition && DATE_NUMBERS.contains(date));
    date.or_else(|| convert_epoch_time(number)).unwrap_or(number)
}

pub(super) fn find_range<'a>(ranges: &'a [ColumnRange], column: &TableColumn) -> Option<&'a ColumnRange> {
    ranges.iter().find(|range| range.name.eq_ignore_ascii_case(&column.name))
}

impl ComparedFiles<'_> {
    fn find_statistics(&self, column: &TableColumn) -> Option<&ColumnStatistics> {
        let index = self.columns.iter().position(|other| other.name.eq_ignore_ascii_case(&column.name))?;
        Some(&self.containers.columns[index])
    }
}

impl<'a> DayRule<'a> {
    /// In a table without any candidate, all files may be of one day.
    pub fn new(days: &DayColumns<'a>) -> Self {
        let (partition_columns, other_columns): (Vec<_>, Vec<_>) =
            days.candidates.iter().copied().partition(|column| column.partitions_table(days.order));
        let create_rule =
            |column| OverlapRule { required_columns: days.list_calendar_columns(column), ..OverlapRule::default() };
        let mut rules = partition_columns.into_iter().map(create_rule).collect_vec();
        // An integer may be no time, and then must not relate all files beside a partition that has the day.
        let may_be_unknown = rules.is_empty()
            || other_columns.iter().any(|column| column.has_days(days.order) || column.has_time_name());
        if may_be_unknown || !other_columns.is_empty() {
            let rule = OverlapRule::for_alternatives(days, other_columns);
            rules.push(OverlapRule { is_unknown_disjoint: !may_be_unknown, ..rule });
        }
        rules.extend(days.directory_columns.iter().copied().map(create_rule));
        Self(rules.into_iter().map(|rule| OverlapRule { compares_dates: true, ..rule }).collect())
    }

    /// Returns the rule for files whose ranges are not known yet, which only directories can separate.
    pub fn ignore_ranges(mut self) -> Self {
        self.0.iter_mut().for_each(|rule| rule.is_unknown_disjoint = false);
        self
    }

    /// See [`OverlapRule::find_overlap`]. An index may occur several times.
    pub fn find_overlap(&self, keys: &[&str], ranges: &[ColumnRange], files: &ComparedFiles<'_>) -> Result<Overlap> {
        let mut overlap = Overlap::default();
        for rule in &self.0 {
            let Overlap { key_indices, file_indices } = rule.find_overlap(keys, ranges, files)?;
            overlap.key_indices.extend(key_indices);
            overlap.file_indices.extend(file_indices);
        }
        Ok(overlap)
    }
}

impl<'a> OverlapRule<'a> {
    fn for_alternatives(days: &DayColumns<'a>, alternative_columns: Vec<&'a TableColumn>) -> Self {
        let (fallback_columns, is_declared) = (days.list_fallback_columns(), days.is_declared);
        let time_of_day_columns = days.time_of_day_columns.clone();
        Self { alternative_columns, fallback_columns, time_of_day_columns, is_declared, ..Self::default() }
    }

    /// For files that may have the same rows. Any timestamp may be the time of a delivery, which the next delivery of the
    /// same rows changes. So only the day column, or one that the directories or the order use, shows that two files differ.
    pub fn for_rows(days: &DayColumns<'a>) -> Self {
        let DayColumns { columns, order, candidates, .. } = days;
        let is_required = |column: &&TableColumn| {
            column.partitions_table(order)
                || is_date_or_timestamp(&column.data_type) && column.is_named_in(&order.sort_columns)
        };
        let required_columns = columns.iter().filter(is_required).collect_vec();
        if candidates.iter().any(is_required) || days.has_calendar_directories {
            return Self { required_columns, ..Self::default() };
        }
        let may_lack_days =
            required_columns.is_empty() && !days.is_declared && !candidates.iter().any(|day| day.has_days(order));
        let sort_column = columns.iter().find(|column| may_lack_days && column.is_leading_sort_column(order));
        Self { required_columns, sort_column, ..Self::for_alternatives(days, candidates.clone()) }
    }

    /// For files that may have the same rows although [`DayColumns::delivery_columns`] separate them. Returns `None` unless
    /// the day column's range is known, since every later day would otherwise overlap.
    pub fn for_redeliveries(days: &DayColumns<'a>, ranges: &[ColumnRange]) -> Option<Self> {
        let day_column = *days.candidates.first().filter(|_| !days.delivery_columns.is_empty())?;
        let mut required_columns = Self::for_rows(days).required_columns;
        required_columns.retain(|column| !days.delivery_columns.contains(column));
        if day_column.is_partition {
            return Some(Self { required_columns, ..Self::default() });
        }
        find_range(ranges, day_column)?;
        let alternative_columns = vec![day_column];
        Some(Self {
            required_columns,
            alternative_columns,
            is_declared: true,
            is_unknown_disjoint: true,
            ..Self::default()
        })
    }

    /// Returns the rules for files that may have only the rows of a file with `ranges`, and so overlap it in the sort
    /// columns too. Any one of the rules suffices.
    pub fn for_deliveries(days: &DayColumns<'a>, ranges: &[ColumnRange]) -> Vec<Self> {
        let sort_columns = days.columns.iter().filter(|column| column.is_named_in(&days.order.sort_columns));
        let (mut row_rule, mut redelivery_rule) = (Self::for_rows(days), Self::for_redeliveries(days, ranges));
        row_rule.required_columns.extend(sort_columns.clone());
        if let Some(rule) = &mut redelivery_rule {
            rule.required_columns.extend(sort_columns.filter(|column| !days.delivery_columns.contains(column)));
        }
        [row_rule].into_iter().chain(redelivery_rule).collect()
    }

    /// For files that may have the same bytes, in any directories. Returns `None` unless `ranges` has a time that files
    /// store, since the next day's file may then differ only in its directory.
    pub fn for_copies(columns: &'a [TableColumn], ranges: &[ColumnRange]) -> Option<Self> {
        let has_stored_times = |column: &&TableColumn| {
            let has_times = |range: &ColumnRange| {
                range.has_values().unwrap_or(false)
                    && (is_date_or_timestamp(&column.data_type)
                        || column.data_type.is_integer() && range.has_epoch_times().unwrap_or(false))
            };
            find_range(ranges, column).is_some_and(has_times)
        };
        let required_columns = columns.iter().filter(|column| !column.is_partition).collect_vec();
        required_columns.iter().any(has_stored_times).then(|| Self { required_columns, ..Self::default() })
    }

    /// Returns for each of `files` whether it may overlap `ranges` in `column`, or `None` if `column` is no evidence.
    fn compare_alternative(
        &self,
        column: &TableColumn,
        is_declared: bool,
        ranges: &[ColumnRange],
        files: &ComparedFiles<'_>,
    ) -> Result<Vec<Option<bool>>> {
        let (range, file_count) = (find_range(ranges, column), files.keys.len());
        // Any other integer, such as the number of a symbol, overlaps on every day.
        let needs_epoch_times = !is_declared && column.data_type.is_integer() && !column.may_have_encoded_days();
        if let Some(range) = range
            && (!range.has_values()? || needs_epoch_times && !range.has_epoch_times()?)
        {
            return Ok(vec![None; file_count]);
        }
        let Some(statistics) = files.find_statistics(column) else { return Ok(vec![Some(true); file_count]) };
        let overlaps = match range {
            Some(range) => {
                let is_disjoint = range.find_disjoint_containers(column, statistics, self.compares_dates)?;
                is_disjoint.into_iter().map(|is_disjoint| Some(!is_disjoint)).collect()
            }
            None if needs_epoch_times => {
                let has_times = find_epoch_ranges(&statistics.minimums, &statistics.maximums)?;
                has_times.into_iter().map(|has_times| has_times.then_some(true)).collect()
            }
            None => vec![Some(true); file_count],
        };
        let has_values = |index: usize| {
            statistics.null_counts.is_null(index)
                || statistics.null_counts.value(index) < files.containers.row_counts[index]
        };
        // A column that is only named like a day may be `load_date`, so it relates files and separates none.
        let can_separate = is_declared || column.is_partition || !column.may_have_encoded_days();
        // So does one that has a time of day in any remembered file, or in the compared one.
        let has_times_of_day = match needs_epoch_times {
            true if self.time_of_day_columns.contains(&column) => vec![true; file_count],
            true => find_time_of_day_ranges(&statistics.minimums, &statistics.maximums)?,
            false => vec![false; file_count],
        };
        let is_evidence =
            |index: usize, overlaps: bool| has_values(index) && (overlaps || can_separate && !has_times_of_day[index]);
        Ok(overlaps
            .into_iter()
            .enumerate()
            .map(|(index, overlaps)| overlaps.filter(|&overlaps| is_evidence(index, overlaps)))
            .collect())
    }

    /// Returns for each of `files` true if the directories or a candidate of `days` can tell its day from that of `ranges`,
    /// and no candidate separates them. So unlike a rule, it relates no files for lack of evidence.
    pub fn find_same_day_files(
        days: &DayColumns<'a>,
        ranges: &[ColumnRange],
        files: &ComparedFiles<'_>,
    ) -> Result<Vec<bool>> {
        let (rule, mut is_same_day) = (Self::for_alternatives(days, Vec::new()), vec![None; files.keys.len()]);
        for column in days.candidates.iter().filter(|column| find_range(ranges, column).is_some()) {
            let overlaps = rule.compare_alternative(column, days.is_declared, ranges, files)?;
            for (result, overlap) in is_same_day.iter_mut().zip(overlaps) {
                *result = result.iter().copied().chain(overlap).min();
            }
        }
        Ok(is_same_day.into_iter().map(|result| result.unwrap_or(days.has_calendar_directories)).collect())
    }

    /// Returns the indices of those `files` that overlap `ranges`.
    fn compare_ranges(&self, ranges: &[ColumnRange], files: &ComparedFiles<'_>) -> Result<Vec<usize>> {
        let remove_disjoint_files = |indices: &mut Vec<usize>, column: &TableColumn| {
            if let (Some(range), Some(statistics)) = (find_range(ranges, column), files.find_statistics(column)) {
                let is_disjoint = range.find_disjoint_containers(column, statistics, self.compares_dates)?;
                indices
                    .retain(|&index| !is_disjoint[index] || range.may_have_nulls && may_have_nulls(statistics, index));
            }
            Result::<()>::Ok(())
        };
        let mut indices = (0..files.keys.len()).collect_vec();
        self.required_columns.iter().try_for_each(|column| remove_disjoint_files(&mut indices, column))?;
        // Each is `None` until a column has values on both sides.
        let mut has_overlap = vec![None; files.keys.len()];
        for (columns, is_declared) in [(&self.alternative_columns, self.is_declared), (&self.fallback_columns, false)] {
            let undecided_indices = indices.iter().copied().filter(|&index| has_overlap[index].is_none()).collect_vec();
            for column in columns.iter().filter(|_| !undecided_indices.is_empty()) {
                let overlaps = self.compare_alternative(column, is_declared, ranges, files)?;
                for &index in &undecided_indices {
                    has_overlap[index] = has_overlap[index].max(overlaps[index]);
                }
            }
        }
        let (mut undecided_indices, mut indices): (Vec<_>, Vec<_>) =
            indices.into_iter().partition(|&index| has_overlap[index].is_none());
        indices.retain(|&index| has_overlap[index] == Some(true));
        if !self.is_unknown_disjoint {
            self.sort_column.map_or(Ok(()), |column| remove_disjoint_files(&mut undecided_indices, column))?;
            indices.append(&mut undecided_indices);
        }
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
        let list_values = |key| {
            let convert_value = |(column, value): (&TableColumn, Option<String>)| {
                let number = value.as_ref().filter(|_| self.compares_dates).and_then(|value| value.parse().ok());
                number.map(|number| convert_number_to_day(column, number).to_string()).or(value)
            };
            columns.iter().zip(list_directory_values(&columns, key)).map(convert_value).collect_vec()
        };
        let key_groups = (0..keys.len()).into_group_map_by(|&index| list_values(keys[index]));
        let file_groups = file_indices.into_iter().into_group_map_by(|&index| list_values(files.keys[index]));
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
