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

/// The rows of a frame, in the order of their values.
trait RowSet {
    fn insert_row(&mut self, row: usize);

    fn remove_row(&mut self, row: usize);

    fn count_rows(&self) -> usize;

    /// Returns the row that has `ordinal` rows before it.
    fn select_row(&self, ordinal: usize) -> u32;
}

/// Sorts all rows once, and then takes logarithmic time.
struct RankedRows {
    sorted_rows: UInt32Array,
    ranks: Vec<u32>,
    members: RankSet,
}

impl RowSet for RankedRows {
    fn insert_row(&mut self, row: usize) {
        self.members.toggle_member(self.ranks[row]);
    }

    fn remove_row(&mut self, row: usize) {
        self.members.toggle_member(self.ranks[row]);
    }

    fn count_rows(&self) -> usize {
        self.members.member_count
    }

    fn select_row(&self, ordinal: usize) -> u32 {
        self.sorted_rows.value(self.members.select_member(ordinal))
    }
}

/// Takes linear time, which for a short frame is less.
struct SortedRows<'a> {
    keys: &'a [i64],
    members: Vec<u32>,
}

impl RowSet for SortedRows<'_> {
    fn insert_row(&mut self, row: usize) {
        let index = self.members.partition_point(|&member| self.keys[member as usize] <= self.keys[row]);
        self.members.insert(index, row as u32);
    }

    /// Removes any row with an identical value.
    fn remove_row(&mut self, row: usize) {
        self.members.remove(self.members.partition_point(|&member| self.keys[member as usize] <= self.keys[row]) - 1);
    }

    fn count_rows(&self) -> usize {
        self.members.len()
    }

    fn select_row(&self, ordinal: usize) -> u32 {
        self.members[ordinal]
    }
}

/// The rows of `rows` that are not in `excluded_rows`, and `restored_row`, which is in both.
#[derive(Debug, Clone, Default)]
pub struct QuantileFrame {
    pub rows: Range<usize>,
    /// Lies within `rows`.
    pub excluded_rows: Range<usize>,
    pub restored_row: Option<usize>,
}

impl From<Range<usize>> for QuantileFrame {
    fn from(rows: Range<usize>) -> Self {
        Self { excluded_rows: rows.end..rows.end, rows, restored_row: None }
    }
}

impl QuantileFrame {
    fn list_runs(&self) -> [Range<usize>; 2] {
        [self.rows.start..self.excluded_rows.start, self.excluded_rows.end..self.rows.end]
    }
}

/// Evaluates a `collect` call with `arguments` for each of `frames`, whose bounds must not decrease. Only the rows that
/// pass `is_valid` count. Returns `None` unless the call is a quantile of all values of a type that is not nested.
/// `keys`, which should be given if the frames are short, ascend with the values and are equal only for identical ones.
pub fn compute_sliding_quantiles(
    arguments: &[ArrayRef],
    is_valid: impl Fn(usize) -> bool,
    frames: impl Iterator<Item = QuantileFrame>,
    keys: Option<&[i64]>,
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
    let mut members: Box<dyn RowSet> = match keys {
        Some(keys) => Box::new(SortedRows { keys, members: Vec::new() }),
        None => {
            let (sorted_rows, mut ranks) = (sort_to_indices(values, None, None)?, vec![0; values.len()]);
            (0..).zip(sorted_rows.values()).for_each(|(rank, &row)| ranks[row as usize] = rank);
            Box::new(RankedRows { sorted_rows, ranks, members: RankSet::new(values.len()) })
        }
    };

    // Each quantile becomes that of the one or two values around it.
    let (mut rows, mut lengths, mut weights, mut has_values) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut previous = QuantileFrame::default();
    for frame in frames {
        for (old, new) in previous.list_runs().into_iter().zip(frame.list_runs()) {
            (old.start..old.end.min(new.start)).filter(|&row| is_valid(row)).for_each(|row| members.remove_row(row));
            (new.start.max(old.end)..new.end).filter(|&row| is_valid(row)).for_each(|row| members.insert_row(row));
        }
        previous.restored_row.into_iter().filter(|&row| is_valid(row)).for_each(|row| members.remove_row(row));
        frame.restored_row.into_iter().filter(|&row| is_valid(row)).for_each(|row| members.insert_row(row));
        let count = members.count_rows();
        for &fraction in fractions {
            let position = count.saturating_sub(1) as f64 * fraction;
            let weight = position - (position as usize) as f64;
            let ordinals = match get_discrete_rank(count, fraction) {
                None => 0..0,
                Some(ordinal) if is_discrete => ordinal..ordinal + 1,
                Some(_) => position as usize..position as usize + 1 + usize::from(weight > 0.0),
            };
            lengths.push(ordinals.len());
            weights.push(weight);
            rows.extend(ordinals.map(|ordinal| members.select_row(ordinal)));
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
