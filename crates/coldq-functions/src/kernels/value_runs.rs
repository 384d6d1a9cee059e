//! Exact quantiles of groups whose values stay spread over many tasks.
//!
//! A *run* is some values of one group, as two lists: the distinct values in ascending order, and their counts. The
//! second list may end early; the remaining counts are 1. A run is *coarsened* by cutting it into pieces, and replacing
//! each piece by its last value with the piece's total count.
//!
//! 1. `summarize_run` coarsens a run of `n` values into about `sqrt(n)` pieces of equal count.
//! 2. `bracket_quantiles` finds, from the histogram of a group's summaries, a range that contains each quantile.
//! 3. `collapse_run` keeps the values in the brackets, and coarsens each gap between them into one piece.
//!
//! Invariant: the collapsed runs have the quantiles of the original ones. The summaries' count up to a value is at most
//! its rank, and lower by at most the sum of `summary_error` over the runs.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Int64Array, ListArray, UInt32Array, UInt64Array, make_comparator,
};
use datafusion::arrow::compute::{SortOptions, take};
use datafusion::arrow::datatypes::{Int64Type, UInt64Type};
use datafusion::common::Result;
use itertools::Itertools;

use super::list::{build_lists, iterate_ranges};
use super::list_statistics::{Fractions, build_histograms};
use super::{Arguments, Evaluate};
use crate::aggregates::compact_strings;

/// The first two arguments are runs, except in `bracket_quantiles`. The last argument of a kernel that coarsens them
/// selects its result: 0 for the values, and 1 for the counts.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("summarize_run", |arguments| coarsen_runs(arguments, |_, run| run.cut_evenly())),
    ("summary_error", compute_summary_errors),
    ("bracket_quantiles", bracket_quantiles),
    ("collapse_run", collapse_runs),
    ("run_histogram", |arguments| {
        let (values, counts) = (arguments.get_list(0)?, arguments.get_list(1)?);
        let runs = iterate_runs(&values, &counts);
        let counts = runs.flat_map(|run| run.indices.clone().map(move |index| run.get_count(index) as u64));
        let lengths = values.offsets().lengths().collect();
        build_histograms(
            Arc::clone(values.values()),
            UInt64Array::from_iter_values(counts),
            lengths,
            arguments.return_type,
        )
    }),
];

/// Covers the difference between the discrete and the continuous rank, and the second value of an interpolation.
const RANK_MARGIN: u64 = 2;

pub fn iterate_counts(lists: &ListArray) -> impl Iterator<Item = &[i64]> {
    let counts = lists.values().as_primitive::<Int64Type>().values();
    iterate_ranges(lists).map(move |range| &counts[range])
}

struct Run<'a> {
    /// Indices of the elements of the value lists.
    indices: Range<usize>,
    counts: &'a [i64],
}

fn iterate_runs<'a>(values: &'a ListArray, counts: &'a ListArray) -> impl Iterator<Item = Run<'a>> {
    std::iter::zip(iterate_ranges(values), iterate_counts(counts)).map(|(indices, counts)| Run { indices, counts })
}

impl Run<'_> {
    fn get_count(&self, index: usize) -> i64 {
        self.counts.get(index - self.indices.start).copied().unwrap_or(1)
    }

    fn sum_counts(&self, piece: Range<usize>) -> i64 {
        let [start, end] = [piece.start, piece.end].map(|index| self.counts.len().min(index - self.indices.start));
        self.counts[start..end].iter().sum::<i64>() + (piece.len() - (end - start)) as i64
    }

    fn cut_evenly(&self) -> Vec<Range<usize>> {
        let piece_count = self.indices.len().isqrt().max(1);
        let target_count = self.sum_counts(self.indices.clone()) / piece_count as i64;
        let (mut pieces, mut start) = (Vec::with_capacity(piece_count + 1), self.indices.start);
        while start < self.indices.end {
            let mut missing_count = target_count;
            let counts = self.counts.iter().skip(start - self.indices.start).take_while_inclusive(|&&count| {
                missing_count -= count;
                missing_count > 0
            });
            let end = self.indices.end.min(start + counts.count() + missing_count.max(0) as usize);
            pieces.push(std::mem::replace(&mut start, end)..end);
        }
        pieces
    }
}

/// `cut_run` takes the row and its run, and returns the pieces.
fn coarsen_runs(arguments: &Arguments, cut_run: impl Fn(usize, &Run) -> Vec<Range<usize>>) -> Result<ArrayRef> {
    let (values, counts) = (arguments.get_list(0)?, arguments.get_list(1)?);
    let emits_counts = arguments.get_constant_integer(arguments.get_count() - 1)? == 1;
    let (mut elements, mut lengths) = (Vec::new(), Vec::new());
    for (row, run) in iterate_runs(&values, &counts).enumerate() {
        let pieces = cut_run(row, &run);
        lengths.push(pieces.len());
        elements.extend(
            pieces.into_iter().map(|piece| if emits_counts { run.sum_counts(piece) } else { piece.end as i64 - 1 }),
        );
    }
    let elements = Int64Array::from(elements);
    match emits_counts {
        true => build_lists(Arc::new(elements), lengths, None),
        false => build_lists(compact_strings(take(values.values(), &elements, None)?), lengths, None),
    }
}

fn compute_summary_errors(arguments: &Arguments) -> Result<ArrayRef> {
    let (values, counts) = (arguments.get_list(0)?, arguments.get_list(1)?);
    let compute_error =
        |run: Run| run.cut_evenly().into_iter().map(|piece| run.sum_counts(piece.start..piece.end - 1)).max();
    Ok(Arc::new(Int64Array::from_iter_values(
        iterate_runs(&values, &counts).map(|run| compute_error(run).unwrap_or(0)),
    )))
}

/// Takes the histograms, the sums of the errors, and a constant list of fractions. Returns the first and the last value
/// of each bracket, in ascending order. NULL stands for no bound.
fn bracket_quantiles(arguments: &Arguments) -> Result<ArrayRef> {
    let (histograms, errors) = (arguments.get_array(0)?, arguments.get_primitive::<Int64Type>(1)?);
    let (histograms, mut fractions) = (histograms.as_map(), Fractions::from_argument(arguments, 2)?.values);
    fractions.sort_by(f64::total_cmp);
    let (counts, mut indices) = (histograms.values().as_primitive::<UInt64Type>().values(), Vec::new());
    for ((&start, &end), &error) in histograms.value_offsets().iter().tuple_windows().zip(errors.values()) {
        let mut value_count = 0;
        let add_count = |count| {
            value_count += count;
            value_count
        };
        let totals: Vec<u64> = counts[start as usize..end as usize].iter().map(add_count).collect();
        let find_index =
            |rank| (rank < value_count).then(|| start as u32 + totals.partition_point(|&total| total <= rank) as u32);
        for fraction in &fractions {
            let rank = (value_count.saturating_sub(1) as f64 * fraction) as u64;
            indices.extend([
                rank.checked_sub(error as u64 + RANK_MARGIN).and_then(find_index),
                find_index(rank + RANK_MARGIN),
            ]);
        }
    }
    build_lists(
        take(histograms.keys(), &UInt32Array::from(indices), None)?,
        vec![2 * fractions.len(); histograms.len()],
        None,
    )
}

/// Returns the first of `indices` for which `is_before` is false.
fn find_boundary(mut indices: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !indices.is_empty() {
        let middle = indices.start.midpoint(indices.end);
        indices = if is_before(middle) { middle + 1..indices.end } else { indices.start..middle };
    }
    indices.start
}

/// The third argument has the brackets.
fn collapse_runs(arguments: &Arguments) -> Result<ArrayRef> {
    let brackets = arguments.get_list(2)?;
    let (bounds, bound_ranges) = (brackets.values(), iterate_ranges(&brackets).collect_vec());
    let compare = make_comparator(arguments.get_list(0)?.values(), bounds, SortOptions::default())?;
    coarsen_runs(arguments, |row, run| {
        let (mut pieces, Range { mut start, end }) = (Vec::new(), run.indices.clone());
        for (first, last) in bound_ranges[row].clone().tuples() {
            let inner_start =
                find_boundary(start..end, |index| bounds.is_valid(first) && compare(index, first).is_lt());
            let inner_end =
                find_boundary(inner_start..end, |index| bounds.is_null(last) || compare(index, last).is_le());
            pieces.push(std::mem::replace(&mut start, inner_end)..inner_start);
            pieces.extend((inner_start..inner_end).map(|index| index..index + 1));
        }
        pieces.push(start..end);
        pieces.retain(|piece| !piece.is_empty());
        pieces
    })
}
