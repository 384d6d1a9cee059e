//! The keys and time ranges with which a row can have a match, and the tests of rows and bounds against them.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, DynComparator, Int64Array, make_comparator};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{SortColumn, SortOptions, cast, concat_batches, lexsort, partition, take};
use arrow::datatypes::{DataType, Int64Type};
use coldq_fragment::Plan;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::collect;
use itertools::Itertools;

/// Inclusive.
pub(crate) type TimeRange = (i64, i64);
/// Minimums and maximums, which are null where unknown.
pub(super) type Bounds = [ArrayRef; 2];

pub(crate) const ALL_TIMES: TimeRange = (i64::MIN, i64::MAX);
/// Bounds that span more keys are tested against the ranges of all keys together.
const MAX_TESTED_KEY_COUNT: usize = 64;

/// Returns the disjoint ranges that the inclusive `ranges` cover, in ascending order.
pub fn merge_ranges(ranges: impl IntoIterator<Item = TimeRange>) -> Vec<TimeRange> {
    let merge_pair = |left: TimeRange, right: TimeRange| match right.0 <= left.1 {
        true => Ok((left.0, left.1.max(right.1))),
        false => Err((left, right)),
    };
    ranges.into_iter().sorted_unstable().coalesce(merge_pair).collect()
}

/// Returns those of the merged `ranges` that overlap `first..=last`.
pub(crate) fn iterate_overlaps(ranges: &[TimeRange], (first, last): TimeRange) -> impl Iterator<Item = &TimeRange> {
    ranges[ranges.partition_point(|range| range.1 < first)..].iter().take_while(move |range| range.0 <= last)
}

pub(crate) fn convert_times(times: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(times, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// Replaces a null bound by an infinite one.
pub(crate) fn get_range([firsts, lasts]: &[Int64Array; 2], index: usize) -> TimeRange {
    let get_bound = |bounds: &Int64Array, default| if bounds.is_valid(index) { bounds.value(index) } else { default };
    (get_bound(firsts, i64::MIN), get_bound(lasts, i64::MAX))
}

#[derive(Debug)]
pub(super) struct JoinDomain {
    /// Distinct and ascending. `None` if any key may match.
    pub keys: Option<ArrayRef>,
    /// Each key's index and its merged ranges.
    key_ranges: Vec<(usize, Vec<TimeRange>)>,
    /// The merged ranges of all keys.
    all_ranges: Vec<TimeRange>,
}

impl JoinDomain {
    /// `plan` has the output of one [`super::SummarizeDomain`].
    pub async fn read_rows(plan: Plan, context: std::sync::Arc<TaskContext>) -> Result<Self> {
        let rows = concat_batches(&plan.schema(), &collect(plan, context).await?)?;
        let columns = rows.columns().iter().map(|values| SortColumn { values: values.clone(), options: None });
        let columns = lexsort(&columns.collect_vec(), None)?;
        let times = [convert_times(&columns[1])?, convert_times(&columns[2])?];
        let merge_rows = |indices: Range<usize>| merge_ranges(indices.map(|index| get_range(&times, index)));
        let groups = partition(&columns[..1])?.ranges();
        let starts = Int64Array::from_iter_values(groups.iter().map(|group| group.start as i64));
        Ok(Self {
            keys: Some(take(&columns[0], &starts, None)?).filter(|keys| keys.null_count() == 0),
            key_ranges: groups.into_iter().map(merge_rows).enumerate().collect(),
            all_ranges: merge_rows(0..rows.num_rows()),
        })
    }

    /// Returns the comparison of a key with one of `values`, unless any key may match.
    pub fn create_comparator(&self, values: Option<&ArrayRef>) -> Result<Option<DynComparator>> {
        let arrays = self.keys.as_ref().zip(values);
        Ok(arrays
            .map(|(keys, values)| make_comparator(keys, &cast(values, keys.data_type())?, SortOptions::default()))
            .transpose()?)
    }

    /// Returns the ranges of the key of a row. `hint` is the index of the previous row's key.
    fn find_ranges(&self, compare: Option<&DynComparator>, row_index: usize, hint: &mut usize) -> &[TimeRange] {
        let Some(compare) = compare.filter(|_| !self.key_ranges.is_empty()) else { return &self.all_ranges };
        if compare(*hint, row_index).is_ne() {
            let Ok(index) = self.key_ranges.binary_search_by(|(index, _)| compare(*index, row_index)) else {
                return &[];
            };
            *hint = index;
        }
        &self.key_ranges[*hint].1
    }

    /// Returns true if the domain has all of `range` for the key of a row.
    pub fn covers_range(&self, compare: Option<&DynComparator>, row_index: usize, range: TimeRange) -> bool {
        let overlap = iterate_overlaps(self.find_ranges(compare, row_index, &mut 0), range).next();
        overlap.is_some_and(|&(first, last)| first <= range.0 && range.1 <= last)
    }

    pub fn test_rows(&self, keys: Option<&ArrayRef>, times: &ArrayRef) -> Result<BooleanBuffer> {
        let (compare, times, mut hint) = (self.create_comparator(keys)?, convert_times(times)?, 0);
        // Nearby rows usually have the same range, or the same gap between two ranges.
        let (mut period, mut is_in_range) = ((1, 0), false);
        Ok(BooleanBuffer::collect_bool(times.len(), |index| {
            let time = times.value(index);
            if time < period.0 || time > period.1 {
                (period, is_in_range) = self.locate_time(time);
            }
            is_in_range
                && times.is_valid(index)
                && iterate_overlaps(self.find_ranges(compare.as_ref(), index, &mut hint), (time, time)).next().is_some()
        }))
    }

    /// Returns the one of `all_ranges` or of their gaps that has `time`, and whether it is a range.
    fn locate_time(&self, time: i64) -> (TimeRange, bool) {
        let (earlier, later) = self.all_ranges.split_at(self.all_ranges.partition_point(|range| range.1 < time));
        match later.first() {
            Some(&range) if range.0 <= time => (range, true),
            next => (
                (earlier.last().map_or(i64::MIN, |range| range.1 + 1), next.map_or(i64::MAX, |range| range.0 - 1)),
                false,
            ),
        }
    }

    /// Returns which of `count` containers may have a row of the domain, given the bounds of their keys and times.
    pub fn test_bounds(&self, bounds: &[Option<Bounds>; 2], count: usize) -> Result<BooleanBuffer> {
        Ok(self.estimate_read_fractions(bounds, count, 1.0)?.iter().map(|&fraction| fraction > 0.0).collect())
    }

    /// Returns the fraction of each container that is read for the domain, if each range reads `range_overhead` beyond its
    /// part of the container's period. It is zero only if the container has no row of the domain.
    pub fn estimate_read_fractions(
        &self,
        [keys, times]: &[Option<Bounds>; 2],
        count: usize,
        range_overhead: f64,
    ) -> Result<Vec<f64>> {
        let [compare_minimum, compare_maximum] =
            [0, 1].map(|end| self.create_comparator(keys.as_ref().map(|keys| &keys[end])));
        let comparators = compare_minimum?.zip(compare_maximum?).zip(keys.as_ref());
        let convert_bounds =
            |[firsts, lasts]: &Bounds| Result::<_>::Ok([convert_times(firsts)?, convert_times(lasts)?]);
        let times = times.as_ref().map(convert_bounds).transpose()?;
        let estimate_container = |index: usize| {
            let period = times.as_ref().map_or(ALL_TIMES, |times| get_range(times, index));
            let measure_range = |range: &TimeRange| {
                let length = range.1.min(period.1).abs_diff(range.0.max(period.0));
                range_overhead + (length as f64 + 1.0) / (period.1.abs_diff(period.0) as f64 + 1.0)
            };
            let measure_ranges = |ranges| sum_fractions(iterate_overlaps(ranges, period).map(measure_range));
            let time_fraction = measure_ranges(&self.all_ranges);
            let Some(((compare_minimum, compare_maximum), [_, maximums])) =
                comparators.as_ref().filter(|_| time_fraction > 0.0)
            else {
                return time_fraction;
            };
            // An unknown minimum sorts before every key.
            let start = self.key_ranges.partition_point(|(key, _)| compare_minimum(*key, index).is_lt());
            let is_inside = |(key, _): &&(usize, _)| maximums.is_null(index) || compare_maximum(*key, index).is_le();
            let candidates = self.key_ranges[start..].iter().take_while(is_inside);
            let fractions = candidates
                .map(|(key, ranges)| if key - start == MAX_TESTED_KEY_COUNT { 1.0 } else { measure_ranges(ranges) });
            sum_fractions(fractions).min(time_fraction)
        };
        Ok((0..count).map(estimate_container).collect())
    }
}

/// Returns at most 1, and reads no fraction after reaching it.
fn sum_fractions(mut fractions: impl Iterator<Item = f64>) -> f64 {
    fractions.try_fold(0.0, |sum, fraction| Some(sum + fraction).filter(|&sum| sum < 1.0)).unwrap_or(1.0)
}
