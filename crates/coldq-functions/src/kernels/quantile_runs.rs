//! Exact quantiles of groups whose values stay spread over many tasks.
//!
//! A *run* is the sorted values of one group in one task, as 64-bit keys. A *weighted key* stands for several values.
//!
//! 1. `summarize_run` keeps the last key of each chunk of `floor(sqrt(n))` keys, weighted by the chunk's length.
//! 2. `bracket_quantiles` finds, from all summaries of a group, a range of keys that contains each quantile.
//! 3. `collapse_run` keeps the keys in the brackets, and one weighted key for each gap between them.
//! 4. `select_weighted_quantiles` selects by rank from all collapsed runs of a group.
//!
//! Invariant: a bracket contains the values that its quantile needs, for any input. The summaries' weight up to a key
//! underestimates its rank by less than one chunk for each run. A run has at least as many chunks as a chunk has keys,
//! so the total error is below the number of summary keys.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Float32Array, Float64Array, Int32Array, Int64Array, ListArray, PrimitiveArray,
};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Int32Type, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;

use super::list::{build_lists, iterate_ranges};
use super::list_statistics::{Fractions, get_discrete_rank};
use super::{Arguments, Evaluate, evaluate_kernel, relabel_array};
use crate::types::get_element_type;

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("sort_run", sort_runs),
    ("summarize_run", summarize_runs),
    ("bracket_quantiles", bracket_quantiles),
    ("collapse_run", collapse_runs),
    ("sort_weighted_keys", sort_weighted_keys),
    ("select_weighted_quantiles", select_weighted_quantiles),
];

/// A weighted key is a `DECIMAL(38, 0)` with the weight in its low bits, so it sorts by the key.
const WEIGHT_BIT_COUNT: u32 = 48;
/// Covers the difference between the discrete and the continuous rank, and the second value of an interpolation.
const RANK_MARGIN: usize = 2;

fn pack_weighted_key(key: i64, weight: usize) -> i128 {
    i128::from(key) << WEIGHT_BIT_COUNT | weight as i128
}

fn get_weight(weighted_key: &i128) -> usize {
    (weighted_key & ((1 << WEIGHT_BIT_COUNT) - 1)) as usize
}

/// Returns the key at `rank` among the values that `sorted_keys` stand for.
fn find_key_at_rank(sorted_keys: &[i128], rank: usize) -> Option<i64> {
    let mut total_weight = 0;
    let is_past_rank = |weighted_key: &&i128| {
        total_weight += get_weight(weighted_key);
        total_weight > rank
    };
    sorted_keys.iter().find(is_past_rank).map(|weighted_key| (weighted_key >> WEIGHT_BIT_COUNT) as i64)
}

/// Converts between a key and the sign-extended bits of a float, in both directions.
fn flip_negative_float(bits: i64, magnitude_mask: i64) -> i64 {
    if bits < 0 { bits ^ magnitude_mask } else { bits }
}

/// Maps values of 4 or 8 bytes to integers in the same order.
fn encode_keys(values: &ArrayRef) -> Result<Int64Array> {
    let integers = match values.data_type().primitive_width() {
        Some(4) => relabel_array(values, &DataType::Int32)?.as_primitive::<Int32Type>().unary(i64::from),
        _ => relabel_array(values, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    };
    Ok(match values.data_type() {
        DataType::Float32 => integers.unary(|bits| flip_negative_float(bits, i32::MAX.into())),
        DataType::Float64 => integers.unary(|bits| flip_negative_float(bits, i64::MAX)),
        _ => integers,
    })
}

fn decode_keys(keys: Vec<i64>, data_type: &DataType) -> Result<ArrayRef> {
    let keys = keys.into_iter();
    let values: ArrayRef = match data_type {
        DataType::Float32 => Arc::new(Float32Array::from_iter_values(
            keys.map(|key| f32::from_bits(flip_negative_float(key, i32::MAX.into()) as u32)),
        )),
        DataType::Float64 => Arc::new(Float64Array::from_iter_values(
            keys.map(|key| f64::from_bits(flip_negative_float(key, i64::MAX) as u64)),
        )),
        DataType::Int32 | DataType::Date32 => Arc::new(Int32Array::from_iter_values(keys.map(|key| key as i32))),
        _ => Arc::new(Int64Array::from_iter_values(keys)),
    };
    relabel_array(&values, data_type)
}

/// Returns the elements of each list, which has no NULL elements.
fn iterate_slices<T: ArrowPrimitiveType>(lists: &ListArray) -> impl Iterator<Item = &[T::Native]> {
    let elements = lists.values().as_primitive::<T>().values();
    iterate_ranges(lists).map(move |range| &elements[range])
}

/// Builds one list for each of `inputs`, from the elements that `append_elements` adds.
fn build_primitive_lists<T: ArrowPrimitiveType, I>(
    inputs: impl Iterator<Item = I>,
    list_type: &DataType,
    mut append_elements: impl FnMut(I, &mut Vec<T::Native>),
) -> Result<ArrayRef> {
    let (mut elements, mut lengths) = (Vec::new(), Vec::new());
    for input in inputs {
        let start = elements.len();
        append_elements(input, &mut elements);
        lengths.push(elements.len() - start);
    }
    let elements = PrimitiveArray::<T>::new(elements.into(), None).with_data_type(get_element_type(list_type)?);
    build_lists(Arc::new(elements), lengths, None)
}

fn sort_runs(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let keys = encode_keys(lists.values())?;
    build_primitive_lists::<Int64Type, _>(iterate_ranges(&lists), arguments.return_type, |range, runs| {
        let start = runs.len();
        match keys.null_count() {
            0 => runs.extend_from_slice(&keys.values()[range]),
            _ => runs.extend(range.filter(|&index| keys.is_valid(index)).map(|index| keys.value(index))),
        }
        runs[start..].sort_unstable();
    })
}

fn summarize_runs(arguments: &Arguments) -> Result<ArrayRef> {
    let runs = arguments.get_list(0)?;
    let summarize_chunk = |chunk: &[i64]| pack_weighted_key(chunk[chunk.len() - 1], chunk.len());
    build_primitive_lists::<Decimal128Type, _>(
        iterate_slices::<Int64Type>(&runs),
        arguments.return_type,
        |run, summaries| summaries.extend(run.chunks(run.len().isqrt().max(1)).map(summarize_chunk)),
    )
}

/// Takes the summaries and one or more constants with fractions. Returns the first and last key of each bracket, in
/// ascending order.
fn bracket_quantiles(arguments: &Arguments) -> Result<ArrayRef> {
    let summaries = arguments.get_list(0)?;
    let mut fractions = Vec::new();
    for index in 1..arguments.get_count() {
        fractions.extend(Fractions::from_argument(arguments, index)?.values);
    }
    fractions.sort_by(f64::total_cmp);
    let append_brackets = |summary: &[i128], bounds: &mut Vec<i64>| {
        let mut summary = summary.to_vec();
        summary.sort_unstable();
        let value_count: usize = summary.iter().map(get_weight).sum();
        for fraction in &fractions {
            let rank = (value_count.saturating_sub(1) as f64 * fraction) as usize;
            let first_rank = rank.checked_sub(summary.len() + RANK_MARGIN);
            bounds.push(first_rank.and_then(|rank| find_key_at_rank(&summary, rank)).unwrap_or(i64::MIN));
            bounds.push(find_key_at_rank(&summary, rank + RANK_MARGIN).unwrap_or(i64::MAX));
        }
    };
    let summaries = iterate_slices::<Decimal128Type>(&summaries);
    build_primitive_lists::<Int64Type, _>(summaries, arguments.return_type, append_brackets)
}

/// Takes the runs and their brackets. A run without brackets keeps all its keys.
fn collapse_runs(arguments: &Arguments) -> Result<ArrayRef> {
    let (runs, brackets) = (arguments.get_list(0)?, arguments.get_list(1)?);
    let append_keys = |(mut run, bounds): (&[i64], &[i64]), weighted_keys: &mut Vec<i128>| {
        let collapse_keys = |keys: &[i64]| keys.first().map(|&key| pack_weighted_key(key, keys.len()));
        let brackets = if bounds.is_empty() { &[[i64::MIN, i64::MAX]] } else { bounds.as_chunks().0 };
        for &[first_key, last_key] in brackets {
            let (gap, rest) = run.split_at(run.partition_point(|&key| key < first_key));
            let (bracket, rest) = rest.split_at(rest.partition_point(|&key| key <= last_key));
            weighted_keys.extend(collapse_keys(gap));
            weighted_keys.extend(bracket.chunk_by(i64::eq).filter_map(collapse_keys));
            run = rest;
        }
        weighted_keys.extend(collapse_keys(run));
    };
    let inputs = iterate_slices::<Int64Type>(&runs).zip(iterate_slices::<Int64Type>(&brackets));
    build_primitive_lists::<Decimal128Type, _>(inputs, arguments.return_type, append_keys)
}

fn sort_weighted_keys(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let append_sorted = |keys: &[i128], sorted_keys: &mut Vec<i128>| {
        let start = sorted_keys.len();
        sorted_keys.extend_from_slice(keys);
        sorted_keys[start..].sort_unstable();
    };
    let lists = iterate_slices::<Decimal128Type>(&lists);
    build_primitive_lists::<Decimal128Type, _>(lists, arguments.return_type, append_sorted)
}

/// Takes the sorted weighted keys, the name of the quantile kernel, its fractions, and a NULL of the values' type.
fn select_weighted_quantiles(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, fractions) = (arguments.get_list(0)?, Fractions::from_argument(arguments, 2)?);
    let is_discrete = arguments.get_constant_string(1)? == "list_quantile_disc";
    // Each quantile becomes a list of its one or two neighboring values, with the fraction between them.
    let (mut neighbors, mut neighbor_counts, mut neighbor_fractions) = (Vec::new(), Vec::new(), Vec::new());
    for sorted_keys in iterate_slices::<Decimal128Type>(&lists) {
        let value_count: usize = sorted_keys.iter().map(get_weight).sum();
        for &fraction in &fractions.values {
            let position = match is_discrete {
                true => get_discrete_rank(value_count, fraction).unwrap_or(0) as f64,
                false => value_count.saturating_sub(1) as f64 * fraction,
            };
            let start = neighbors.len();
            let ranks = position as usize..=position.ceil() as usize;
            neighbors.extend(ranks.filter_map(|rank| find_key_at_rank(sorted_keys, rank)));
            neighbor_counts.push(neighbors.len() - start);
            neighbor_fractions.push(position.fract());
        }
    }
    let neighbors = build_lists(decode_keys(neighbors, &arguments.get_type(3))?, neighbor_counts, None)?;
    let inputs = [neighbors, Arc::new(Float64Array::from(neighbor_fractions))].map(ColumnarValue::Array);
    let result_type = fractions.get_result_type(arguments)?;
    let results = evaluate_kernel("list_quantile_cont", &inputs, &result_type)?;
    fractions.shape_results(results.into_array(lists.len() * fractions.values.len())?, lists.len())
}
