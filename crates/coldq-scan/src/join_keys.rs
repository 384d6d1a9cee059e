//! Drops the splits that match no row of a join's other input, where the query text lists those rows.
//!
//! Invariant: every row whose keys equal those of a listed row, and whose time is in that row's range, is kept. Other
//! rows may be kept too, so only filters and projections may be between the scan and the join.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, make_comparator};
use arrow::compute::{SortOptions, sort_to_indices, take};
use coldq_catalog::Containers;
use coldq_fragment::Expression;
use datafusion::error::Result;
use datafusion::physical_expr::utils::reassign_expr_columns;
use itertools::Itertools;

use crate::TableScanExec;
use crate::definition::{ConjunctSet, create_schema};
use crate::join_filter::domain::{ALL_TIMES, TimeRange, convert_times, get_range, iterate_overlaps, merge_ranges};
use crate::pruning::Evaluator;

/// Rows of equally many values, each for an expression on the scan. Columns are matched by name.
#[derive(Debug, Clone, Default)]
pub struct JoinKeys {
    /// The values have the type of their expression, which is no float. A null matches nothing.
    pub keys: Vec<(Expression, ArrayRef)>,
    /// Inclusive ranges of an expression with the representation of a signed integer.
    pub time: Option<(Expression, Vec<TimeRange>)>,
}

#[derive(Debug)]
struct SortedKey {
    expression: Expression,
    /// Ascending and not null.
    values: ArrayRef,
    /// The row of each of `values`.
    row_indices: Vec<u32>,
    /// For each row, its index in `values`, or `usize::MAX` for a null.
    ranks: Vec<usize>,
}

impl SortedKey {
    fn new(expression: Expression, values: &ArrayRef) -> Result<Self> {
        let null_count = values.logical_null_count();
        let order = sort_to_indices(values, None, None)?.slice(null_count, values.len() - null_count);
        let mut ranks = vec![usize::MAX; values.len()];
        order.values().iter().enumerate().for_each(|(rank, &row_index)| ranks[row_index as usize] = rank);
        Ok(Self { expression, values: take(values, &order, None)?, row_indices: order.values().to_vec(), ranks })
    }

    /// Returns the ranks within the bounds of each container, unless statistics say nothing about the key.
    fn list_rank_ranges(&self, evaluator: &Evaluator<'_>, container_count: usize) -> Option<Vec<Range<usize>>> {
        let ranges = evaluator.compute_ranges(&self.expression)?;
        let [minimums, maximums] = [ranges.minimums, ranges.maximums].map(|ends| ends.into_array(container_count).ok());
        let (minimums, maximums) = (minimums?, maximums?);
        let create_comparator = |bounds| make_comparator(&self.values, bounds, SortOptions::default()).ok();
        let (compare_to_minimum, compare_to_maximum) = (create_comparator(&minimums)?, create_comparator(&maximums)?);
        let (value_count, mut previous_range) = (self.values.len(), 0..0);
        let find_ranks = |index: usize| {
            // An unknown minimum sorts before every value.
            let start = search_near(previous_range.start, value_count, |rank| compare_to_minimum(rank, index).is_lt());
            let is_inside = |rank| maximums.is_null(index) || compare_to_maximum(rank, index).is_le();
            previous_range = start..search_near(previous_range.end, value_count, is_inside).max(start);
            previous_range.clone()
        };
        Some((0..container_count).map(find_ranks).collect())
    }
}

/// Returns the partition point of `0..length`, in time logarithmic in its distance from `guess`. Adjacent containers
/// usually have nearby bounds.
pub(crate) fn search_near(guess: usize, length: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut end, mut step) = (guess, guess, 1);
    while start > 0 && !is_before(start - 1) {
        (start, end, step) = (start.saturating_sub(step), start - 1, 2 * step);
    }
    while end >= guess && end < length && is_before(end) {
        (start, end, step) = (end + 1, length.min(end + step), 2 * step);
    }
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}

#[derive(Debug)]
pub(crate) struct JoinKeyIndex {
    keys: Vec<SortedKey>,
    time: Option<(Expression, Vec<TimeRange>)>,
    merged_ranges: Vec<TimeRange>,
    /// The scan's rows before this index pruned it.
    unpruned_row_count: u64,
}

impl JoinKeyIndex {
    /// Clears the result of each container that has no matching row.
    pub fn prune_containers(&self, containers: &Containers, results: &mut [Option<ConjunctSet>]) -> Result<()> {
        let (evaluator, count) = (Evaluator::new(containers), containers.get_container_count());
        let keys =
            self.keys.iter().filter_map(|key| Some((key, key.list_rank_ranges(&evaluator, count)?))).collect_vec();
        let time_bounds = self.time.as_ref().and_then(|(time, _)| evaluator.compute_ranges(time));
        let time_bounds = match time_bounds.map(|bounds| [bounds.minimums, bounds.maximums]) {
            Some([firsts, lasts]) => {
                Some([convert_times(&firsts.into_array(count)?)?, convert_times(&lasts.into_array(count)?)?])
            }
            None => None,
        };
        let may_match = |index: usize| {
            let period = time_bounds.as_ref().map_or(ALL_TIMES, |bounds| get_range(bounds, index));
            let is_inside = |&row_index: &u32| {
                let range = self.time.as_ref().map_or(ALL_TIMES, |(_, ranges)| ranges[row_index as usize]);
                range.0 <= period.1
                    && period.0 <= range.1
                    && keys.iter().all(|(key, ranks)| ranks[index].contains(&key.ranks[row_index as usize]))
            };
            let narrowest_key = keys.iter().min_by_key(|(_, ranks)| ranks[index].len());
            iterate_overlaps(&self.merged_ranges, period).next().is_some()
                && narrowest_key.is_none_or(|(key, ranks)| key.row_indices[ranks[index].clone()].iter().any(is_inside))
        };
        for (index, result) in results.iter_mut().enumerate() {
            result.take_if(|_| !may_match(index));
        }
        Ok(())
    }
}

impl TableScanExec {
    /// Returns a scan that has at least the rows which match a row of `keys`.
    pub fn keep_matching_splits(&self, JoinKeys { keys, time }: JoinKeys) -> Result<Self> {
        self.check_no_limit()?;
        let schema = create_schema(&self.definition.columns);
        let sort_key =
            |(key, values): (Expression, ArrayRef)| SortedKey::new(reassign_expr_columns(key, &schema)?, &values);
        let bind_time = |(time, ranges)| reassign_expr_columns(time, &schema).map(|time| (time, ranges));
        let ranges = time.as_ref().map_or(&[ALL_TIMES][..], |(_, ranges)| ranges);
        let index = JoinKeyIndex {
            merged_ranges: merge_ranges(ranges.iter().copied().filter(|range| range.0 <= range.1)),
            keys: keys.into_iter().map(sort_key).try_collect()?,
            time: time.map(bind_time).transpose()?,
            unpruned_row_count: self.get_row_count(),
        };
        self.replan_scan(|definition, _| {
            definition.join_keys.push(Arc::new(index));
            Ok(())
        })
    }

    /// Returns about the fraction of the rows that [`Self::keep_matching_splits`] has left.
    pub fn estimate_matching_fraction(&self) -> f64 {
        let unpruned_row_count = self.definition.join_keys.first().map(|index| index.unpruned_row_count);
        unpruned_row_count.map_or(1.0, |row_count| self.get_row_count().max(1) as f64 / row_count.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_the_partition_point_from_any_guess() {
        for (length, guess, point) in itertools::iproduct!(0..20, 0..20, 0..20) {
            if guess.max(point) <= length {
                assert_eq!(search_near(guess, length, |index| index < point), point, "length={length}, guess={guess}");
            }
        }
    }
}
