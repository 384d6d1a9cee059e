//! Sorts in memory by packing the leading bits of each row's keys, and its index, into one 64-bit integer.
//!
//! Each key becomes unsigned integers that are as narrow as its values allow: 8,000 symbols take 13 bits and a trading
//! day of nanoseconds takes 45. Rows that tie on the packed bits are sorted by the following ones. Input beyond the
//! memory limit is sorted in runs that are merged from disk.

use std::collections::VecDeque;
use std::sync::Arc;

use coldq_fragment::{BatchStream, BufferedRows, Plan, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array, make_comparator};
use datafusion::arrow::compute::{SortOptions, take_record_batch};
use datafusion::arrow::datatypes::{DataType, Decimal128Type};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, stream};

use crate::batches::{concatenate_batches, limit_batch_size};
use crate::get_slice_memory_size;
use crate::key_table::{KeyTable, find_first_rows};
use crate::sort::external::sort_externally;
use crate::sort::presorted::sort_within_batches;
use crate::sort::values::{ValueSort, sort_values};
use crate::spill::{BufferedInput, buffer_input};
use crate::time_encoding::{EncodedTime, fits_in_i64};

/// Up to this many tied rows are sorted by comparing their keys.
const MAX_COMPARED_ROW_COUNT: usize = 8;

pub(crate) fn is_supported(node: &Plan) -> bool {
    node.downcast_ref::<SortExec>().is_some_and(|sort| sort.fetch().is_none())
}

pub(crate) fn run_sort(node: Plan, context: Arc<TaskContext>) -> BatchStream {
    let batches = async move {
        let sort = node.downcast_ref::<SortExec>().expect("is_supported checked the type");
        let input = match sort_values(sort, &context).await? {
            ValueSort::Sorted(batches) => return Ok(batches),
            ValueSort::Unsorted(input) => input,
        };
        let (batches, mut budget) = match buffer_input(&input, 8 * (sort.expr().len() + 1), &context).await? {
            BufferedInput::Complete(batches, budget) => (batches, budget),
            BufferedInput::TooLarge(batches) => {
                return sort_externally(batches, node.schema(), sort.expr(), None, &context).await;
            }
        };
        let buffered_rows = BufferedRows::new(batches.iter().map(RecordBatch::num_rows).sum(), &context);
        let mut batches = VecDeque::from(batches);
        if sort_within_batches(&mut batches, sort.expr())? {
            let mut byte_count = batches.iter().map(get_slice_memory_size).sum::<Result<usize>>()?;
            let emit_batch = move |batch| {
                byte_count -= get_slice_memory_size(&batch)?;
                budget.try_resize(byte_count);
                Ok(batch)
            };
            return Ok(buffered_rows.count_batches(stream::iter(batches).map(emit_batch).boxed()));
        }
        let rows = concatenate_batches(node.schema(), batches)?;
        let row_indices = UInt32Array::from(sort_row_indices(&rows, sort.expr())?);
        let byte_count = get_slice_memory_size(&rows)?;
        budget.try_resize(byte_count + row_indices.get_array_memory_size());
        let batch_size = limit_batch_size(context.session_config().batch_size(), rows.num_rows(), byte_count);
        let offsets = (0..rows.num_rows()).step_by(batch_size);
        let take_batch = move |offset: usize| {
            let _reserved_until_the_end = &budget;
            Ok(take_record_batch(&rows, &row_indices.slice(offset, batch_size.min(rows.num_rows() - offset)))?)
        };
        Ok(buffered_rows.count_batches(stream::iter(offsets.map(take_batch)).boxed()))
    };
    batches.try_flatten_stream().boxed()
}

/// Returns the indices of `rows` in the order of `keys`. Tied rows keep their order.
pub(crate) fn sort_row_indices(rows: &RecordBatch, keys: &[PhysicalSortExpr]) -> Result<Vec<u32>> {
    let mut digits = Vec::new();
    for key in keys {
        encode_key(&evaluate_to_array(&key.expr, rows)?, key.options, &mut digits)?;
    }
    let index_bit_count = usize::BITS - rows.num_rows().leading_zeros();
    let mut entries: Vec<u64> = (0..rows.num_rows() as u64).collect();
    if let Some(first_digit) = digits.first() {
        sort_entries(&mut entries, &digits, first_digit.bit_count, index_bit_count);
    }
    Ok(entries.into_iter().map(|row_index| row_index as u32).collect())
}

/// Part of the sort key of each row. Rows compare like their digits, in lexicographic order.
struct Digit {
    values: Vec<u64>,
    /// At least 1. Higher bits are zero.
    bit_count: u32,
}

/// Appends `values`, less their minimum, unless they are all equal.
fn push_digit(values: Vec<i64>, digits: &mut Vec<Digit>) {
    let (minimum, maximum) =
        values.iter().fold((i64::MAX, i64::MIN), |(minimum, maximum), &value| (minimum.min(value), maximum.max(value)));
    if minimum < maximum {
        let values = values.into_iter().map(|value| value.wrapping_sub(minimum) as u64).collect();
        digits.push(Digit { values, bit_count: u64::BITS - maximum.abs_diff(minimum).leading_zeros() });
    }
}

fn encode_key(key: &ArrayRef, options: SortOptions, digits: &mut Vec<Digit>) -> Result<()> {
    let nulls = key.logical_nulls().filter(|nulls| nulls.null_count() > 0);
    if let Some(nulls) = &nulls {
        push_digit(nulls.iter().map(|is_valid| i64::from(is_valid == options.nulls_first)).collect(), digits);
    }
    let direction_mask = -i64::from(options.descending);
    let parts = match key.data_type() {
        data_type if fits_in_i64(data_type) => vec![i64::encode_array(key, options.descending)?],
        DataType::Decimal128(..) => {
            let values = key.as_primitive::<Decimal128Type>().values();
            let extract_part =
                |extract: fn(i128) -> i64| values.iter().map(|&value| extract(value) ^ direction_mask).collect();
            match values.iter().all(|&value| i64::try_from(value).is_ok()) {
                true => vec![extract_part(|value| value as i64)],
                false => {
                    vec![extract_part(|value| (value >> 64) as i64), extract_part(|value| value as i64 ^ i64::MIN)]
                }
            }
        }
        _ => vec![rank_values(key, options)?],
    };
    for mut values in parts {
        // NULL rows must tie, and their arbitrary values must not widen the digit.
        if let Some(nulls) = &nulls {
            let filler = nulls.valid_indices().next().map_or(0, |row_index| values[row_index]);
            (!nulls.inner()).set_indices().for_each(|row_index| values[row_index] = filler);
        }
        push_digit(values, digits);
    }
    Ok(())
}

/// Returns each row's position among the distinct values of `key`.
fn rank_values(key: &ArrayRef, options: SortOptions) -> Result<Vec<i64>> {
    let mut key_ids = Vec::new();
    KeyTable::try_new(std::slice::from_ref(key.data_type()))?.insert_keys(std::slice::from_ref(key), &mut key_ids)?;
    let mut first_rows = find_first_rows(&key_ids, 0);
    let compare_rows = make_comparator(key, key, options)?;
    first_rows.sort_unstable_by(|&left, &right| compare_rows(left as usize, right as usize));
    let mut ranks = vec![0; first_rows.len()];
    for (rank, row_index) in (0..).zip(first_rows) {
        ranks[key_ids[row_index as usize]] = rank;
    }
    Ok(key_ids.into_iter().map(|key_id| ranks[key_id]).collect())
}

/// Sorts row indices that ascend and that tie up to the lowest `unread_bit_count` bits of `digits[0]`.
fn sort_entries(entries: &mut [u64], mut digits: &[Digit], mut unread_bit_count: u32, index_bit_count: u32) {
    if entries.len() <= MAX_COMPARED_ROW_COUNT {
        let get_digits = |row_index: u64| digits.iter().map(move |digit| digit.values[row_index as usize]);
        entries.sort_by(|&left, &right| get_digits(left).cmp(get_digits(right)));
        return;
    }
    let index_mask = (1 << index_bit_count) - 1;
    let mut free_bit_count = u64::BITS - index_bit_count;
    while let Some(digit) = digits.first().filter(|_| free_bit_count > 0) {
        let bit_count = unread_bit_count.min(free_bit_count);
        (unread_bit_count, free_bit_count) = (unread_bit_count - bit_count, free_bit_count - bit_count);
        let (value_mask, shift) = (u64::MAX >> (u64::BITS - bit_count), index_bit_count + free_bit_count);
        for entry in &mut *entries {
            *entry |= (digit.values[(*entry & index_mask) as usize] >> unread_bit_count & value_mask) << shift;
        }
        if unread_bit_count == 0 {
            digits = &digits[1..];
            unread_bit_count = digits.first().map_or(0, |digit| digit.bit_count);
        }
    }
    entries.sort_unstable();
    for tied_entries in entries.chunk_by_mut(|left, right| (left ^ right) <= index_mask) {
        tied_entries.iter_mut().for_each(|entry| *entry &= index_mask);
        if tied_entries.len() > 1 && !digits.is_empty() {
            sort_entries(tied_entries, digits, unread_bit_count, index_bit_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Decimal128Array, Float64Array, Int64Array};
    use datafusion::arrow::compute::{LexicographicalComparator, SortColumn, cast};
    use datafusion::common::float_semantics::normalize_floats;
    use datafusion::physical_expr::expressions::Column;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_column(random: &mut StdRng, row_count: usize) -> ArrayRef {
        // Few distinct values of any magnitude, so that ties reach the later keys.
        let shift = *[0, 20, 50, 62].choose(random).unwrap();
        let choices: Vec<i64> =
            (0..*[1, 3, 200].choose(random).unwrap()).map(|_| random.random::<i64>() >> shift).collect();
        let valid_probability = *[1.0, 0.8].choose(random).unwrap();
        let integers: Int64Array = (0..row_count)
            .map(|_| random.random_bool(valid_probability).then(|| *choices.choose(random).unwrap()))
            .collect();
        let floats = [f64::NEG_INFINITY, -1.5, -0.0, 0.0, 1e-300, f64::INFINITY, f64::NAN];
        let data_types = [
            DataType::Int64,
            DataType::UInt64,
            DataType::Int16,
            DataType::Utf8View,
            DataType::Boolean,
            DataType::Decimal128(30, 1),
        ];
        match random.random_range(0..8) {
            0 => Arc::new(integers.unary(|value| floats[value.rem_euclid(7) as usize])) as Arc<Float64Array>,
            1 => Arc::new(integers.unary(|value| i128::from(value) << (value & 31))) as Arc<Decimal128Array>,
            _ => cast(&integers, data_types.choose(random).unwrap()).unwrap(),
        }
    }

    #[test]
    fn order_equals_that_of_a_stable_comparison_sort() {
        for seed in 0..500 {
            let random = &mut StdRng::seed_from_u64(seed);
            let row_count = *[0, 1, 9, 256, 3000].choose(random).unwrap();
            let create_key = |_| {
                let options = Some(SortOptions::new(random.random(), random.random()));
                SortColumn { values: create_column(random, row_count), options }
            };
            let mut columns: Vec<SortColumn> = (0..=seed % 4).map(create_key).collect();
            let rows =
                RecordBatch::try_from_iter(columns.iter().map(|column| ("key", Arc::clone(&column.values)))).unwrap();
            let keys = columns.iter().enumerate().map(|(index, column)| {
                PhysicalSortExpr::new(Arc::new(Column::new("key", index)), column.options.unwrap())
            });
            let row_indices = sort_row_indices(&rows, &keys.collect::<Vec<_>>()).unwrap();

            columns.iter_mut().for_each(|column| column.values = normalize_floats(&column.values));
            let comparator = LexicographicalComparator::try_new(&columns).unwrap();
            let mut expected_indices: Vec<u32> = (0..row_count as u32).collect();
            expected_indices.sort_by(|&left, &right| comparator.compare(left as usize, right as usize));
            assert!(row_indices == expected_indices, "seed={seed}");
        }
    }
}
