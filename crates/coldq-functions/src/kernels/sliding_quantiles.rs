//! Quantiles of sliding window frames, in logarithmic time for each row.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, UInt32Array};
use datafusion::arrow::compute::{sort_to_indices, take};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;

use super::evaluate_kernel;
use super::list::build_lists;
use super::list_statistics::get_discrete_rank;

/// A set of small integers: a bitmap, and a Fenwick tree of the counts of its words.
struct RankSet {
    words: Vec<u64>,
    counts: Vec<i32>,
    member_count: usize,
}

impl RankSet {
    fn new(capacity: usize) -> Self {
        let word_count = capacity.div_ceil(64).next_power_of_two();
        Self { words: vec![0; word_count], counts: vec![0; word_count], member_count: 0 }
    }

    /// Inserts `rank`, or removes it if it is a member.
    fn toggle_member(&mut self, rank: u32) {
        let (word_index, bit) = (rank as usize / 64, 1 << (rank % 64));
        self.words[word_index] ^= bit;
        let change = if self.words[word_index] & bit == 0 { -1 } else { 1 };
        self.member_count = self.member_count.wrapping_add_signed(change as isize);
        let mut node = word_index + 1;
        while node < self.counts.len() {
            self.counts[node] += change;
            node += 1 << node.trailing_zeros();
        }
    }

    /// Returns the member that has `ordinal` smaller ones.
    fn select_member(&self, ordinal: usize) -> usize {
        let (mut word_index, mut remaining_count, mut step) = (0, ordinal as i32, self.counts.len() / 2);
        while step > 0 {
            let count = self.counts[word_index + step];
            if count <= remaining_count {
                (word_index, remaining_count) = (word_index + step, remaining_count - count);
            }
            step /= 2;
        }
        let word = (0..remaining_count).fold(self.words[word_index], |word, _| word & (word - 1));
        64 * word_index + word.trailing_zeros() as usize
    }
}

/// Evaluates a `collect` call with `arguments` for each of `frames`, whose bounds must not decrease. Only the rows that
/// pass `is_valid` count. Returns `None` unless the call is a quantile of all values of a type that is not nested.
pub fn compute_sliding_quantiles(
    arguments: &[ArrayRef],
    is_valid: impl Fn(usize) -> bool,
    frames: impl Iterator<Item = Range<usize>>,
) -> Result<Option<ArrayRef>> {
    let [values, _, is_distinct, kernel_name, fractions, result] = arguments else { return Ok(None) };
    let kernel_name = kernel_name.as_string_view().value(0);
    if !kernel_name.starts_with("list_quantile_") || is_distinct.as_boolean().value(0) || values.data_type().is_nested()
    {
        return Ok(None);
    }
    let (fractions, element_type) = match result.data_type() {
        DataType::List(field) => (fractions.as_list::<i32>().value(0), field.data_type()),
        data_type => (fractions.slice(0, 1), data_type),
    };
    let (fractions, is_discrete) = (fractions.as_primitive::<Float64Type>().values(), kernel_name.ends_with("disc"));
    let sorted_rows = sort_to_indices(values, None, None)?;
    let (mut ranks, mut frame_ranks) = (vec![0; values.len()], RankSet::new(values.len()));
    (0..).zip(sorted_rows.values()).for_each(|(rank, &row)| ranks[row as usize] = rank);

    // Each quantile becomes that of the one or two values around it.
    let (mut rows, mut lengths, mut weights, mut has_values) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut previous = 0..0;
    for frame in frames {
        for row in (previous.start..frame.start).chain(previous.end..frame.end).filter(|&row| is_valid(row)) {
            frame_ranks.toggle_member(ranks[row]);
        }
        let count = frame_ranks.member_count;
        for &fraction in fractions {
            let position = count.saturating_sub(1) as f64 * fraction;
            let ordinals = match get_discrete_rank(count, fraction) {
                None => 0..0,
                Some(ordinal) if is_discrete => ordinal..ordinal + 1,
                Some(_) => position as usize..position.ceil() as usize + 1,
            };
            lengths.push(ordinals.len());
            weights.push(position.fract());
            rows.extend(ordinals.map(|ordinal| sorted_rows.value(frame_ranks.select_member(ordinal))));
        }
        has_values.push(count > 0);
        previous = frame;
    }
    let lists = build_lists(take(values, &UInt32Array::from(rows), None)?, lengths, None)?;
    let list_count = weights.len();
    let arguments = [lists, Arc::new(Float64Array::from(weights))].map(ColumnarValue::Array);
    let quantiles = evaluate_kernel(kernel_name, &arguments, element_type)?.into_array(list_count)?;
    match result.data_type().is_nested() {
        true => build_lists(quantiles, vec![fractions.len(); has_values.len()], Some(has_values.into())).map(Some),
        false => Ok(Some(quantiles)),
    }
}
