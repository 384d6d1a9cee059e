//! Statistics of the elements of each list. NULL elements are ignored. The aggregates that need all values of a
//! group at once finish with these kernels.

use std::cmp::{Ordering, Reverse};
use std::convert::identity;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, ListArray, MapArray, PrimitiveArray, StructArray, UInt32Array,
    UInt64Array, new_empty_array,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::{SortOptions, take};
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Decimal128Type, Field, Float32Type, Float64Type, Int32Type,
    Int64Type, Schema, UInt64Type,
};
use datafusion::common::{HashMap, Result, ScalarValue, exec_datafusion_err, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::physical_expr::expressions::col;
use itertools::Itertools;

use super::list::{build_lists, create_comparator, encode_rows, iterate_ranges};
use super::{Arguments, Evaluate, canonicalize_nan, relabel_array};
use crate::aggregates::get_aggregate;
use crate::types::{MAX_NARROW_PRECISION, get_element_type};

/// The quantile kernels take the lists and a constant: one fraction or a list of them.
pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("list_quantile_cont", |arguments| match_element_type(arguments, Statistic::ContinuousQuantiles)),
    ("list_quantile_disc", |arguments| match_element_type(arguments, Statistic::DiscreteQuantiles)),
    ("list_mad", |arguments| match_element_type(arguments, Statistic::MedianAbsoluteDeviation)),
    ("list_histogram", count_elements),
    ("list_mode", select_modes),
    ("histogram_entropy", compute_entropies),
    ("histogram_top_keys", select_top_keys),
    ("aggregate_elements", aggregate_elements),
    ("list_count", |arguments| {
        let lists = arguments.get_list(0)?;
        let counts = iterate_ranges(&lists).map(|range| get_valid_indices(&lists, range).count() as i64);
        Ok(Arc::new(Int64Array::new(counts.collect(), lists.nulls().cloned())))
    }),
    ("list_sum", |arguments| match arguments.return_type {
        DataType::Float64 => sum_elements::<Float64Type>(arguments, |sum, value| Some(canonicalize_nan(sum + value))),
        _ => sum_elements::<Decimal128Type>(arguments, |sum, value| {
            sum.checked_add(value).filter(|sum| sum.unsigned_abs() < 10_u128.pow(38))
        }),
    }),
];

fn get_valid_indices(lists: &ListArray, range: Range<usize>) -> impl Iterator<Item = usize> {
    let nulls = lists.values().logical_nulls();
    range.filter(move |&index| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)))
}

fn sum_elements<T: ArrowPrimitiveType>(
    arguments: &Arguments,
    add: impl Fn(T::Native, T::Native) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let values = lists.values().as_primitive::<T>();
    let sum_list = |range| {
        let mut terms = get_valid_indices(&lists, range).map(|index| values.value(index));
        let sum = terms.next().map(|first| terms.try_fold(first, &add));
        sum.map(|sum| sum.ok_or_else(|| exec_datafusion_err!("overflow in sum"))).transpose()
    };
    Ok(Arc::new(iterate_ranges(&lists).map(sum_list).collect::<Result<PrimitiveArray<T>>>()?))
}

/// The fractions of a quantile call.
pub(super) struct Fractions {
    pub values: Vec<f64>,
    is_list: bool,
    /// True if each list has one fraction of its own.
    is_column: bool,
}

impl Fractions {
    pub fn from_argument(arguments: &Arguments, index: usize) -> Result<Self> {
        let (values, is_list, is_column) = match arguments.get_constant(index) {
            Ok(ScalarValue::Float64(Some(value))) => (vec![*value], false, false),
            Ok(ScalarValue::List(list)) => (list.value(0).as_primitive::<Float64Type>().values().to_vec(), true, false),
            Ok(other) => return internal_err!("expected quantile fractions, found {other:?}"),
            Err(_) => (arguments.get_primitive::<Float64Type>(index)?.values().to_vec(), false, true),
        };
        Ok(Self { values, is_list, is_column })
    }

    fn get_values(&self, list_index: usize) -> &[f64] {
        if self.is_column { &self.values[list_index..=list_index] } else { &self.values }
    }

    /// Returns the type of one quantile.
    fn get_result_type(&self, arguments: &Arguments) -> Result<DataType> {
        if self.is_list { get_element_type(arguments.return_type) } else { Ok(arguments.return_type.clone()) }
    }

    /// Shapes `results`, which has one value for each fraction of each list, as the call's result.
    fn shape_results(&self, results: ArrayRef, list_count: usize) -> Result<ArrayRef> {
        if !self.is_list {
            return Ok(results);
        }
        let width = self.values.len();
        let validity: NullBuffer = (0..list_count).map(|list| width == 0 || results.is_valid(list * width)).collect();
        build_lists(results, vec![width; list_count], Some(validity))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Statistic {
    ContinuousQuantiles,
    DiscreteQuantiles,
    MedianAbsoluteDeviation,
}

/// Each type interpolates with DuckDB's own formula, since the rounding shows in the last digit of a decimal.
fn match_element_type(arguments: &Arguments, statistic: Statistic) -> Result<ArrayRef> {
    let is_decimal = get_element_type(arguments.return_type).as_ref().unwrap_or(arguments.return_type).is_decimal();
    let interpolate_decimals =
        |lower: i64, upper: i64, weight| ((upper - lower) as f64).mul_add(weight, lower as f64) as i64;
    let interpolate_floats =
        |lower: f64, upper: f64, weight: f64| canonicalize_nan(lower.mul_add(1.0 - weight, upper * weight));
    match arguments.get_list(0)?.value_type() {
        // An aggregate gathers narrow decimals as their unscaled integers, in half the memory.
        DataType::Int64 if is_decimal => {
            select_primitives::<Int64Type, i64>(arguments, statistic, identity, interpolate_decimals)
        }
        DataType::Float64 => select_primitives::<Float64Type, f64>(arguments, statistic, identity, interpolate_floats),
        DataType::Float32 => {
            select_primitives::<Float32Type, f32>(arguments, statistic, identity, |lower, upper, weight| {
                interpolate_floats(lower.into(), upper.into(), weight) as f32
            })
        }
        DataType::Decimal128(..=MAX_NARROW_PRECISION, _) => {
            select_primitives::<Decimal128Type, i64>(arguments, statistic, |value| value as i64, interpolate_decimals)
        }
        DataType::Decimal128(..) => {
            select_primitives::<Decimal128Type, i128>(arguments, statistic, identity, |lower, upper, weight| {
                lower.saturating_add_unsigned((upper.abs_diff(lower) as f64 * weight) as u128).min(upper)
            })
        }
        DataType::Int64 | DataType::Timestamp(..) | DataType::Time64(_) => {
            select_primitives::<Int64Type, i64>(arguments, statistic, identity, |lower, upper, weight| {
                lower.saturating_add_unsigned((upper.abs_diff(lower) as f64 * weight).round() as u64).min(upper)
            })
        }
        // The binder leaves other types only to discrete quantiles, which do not interpolate.
        DataType::Int32 | DataType::Date32 => {
            select_primitives::<Int32Type, i32>(arguments, statistic, identity, |lower, _, _| lower)
        }
        _ => select_quantiles(arguments),
    }
}

/// Selects among copies of the elements, narrowed to `N`.
fn select_primitives<T: ArrowPrimitiveType, N: ArrowNativeTypeOp + Into<T::Native>>(
    arguments: &Arguments,
    statistic: Statistic,
    narrow: impl Fn(T::Native) -> N,
    interpolate: impl Fn(N, N, f64) -> N,
) -> Result<ArrayRef> {
    let (lists, fractions) = (arguments.get_list(0)?, Fractions::from_argument(arguments, 1)?);
    let elements = relabel_array(lists.values(), &T::DATA_TYPE)?;
    let elements = elements.as_primitive::<T>();
    let compare = |left: &N, right: &N| left.compare(*right);
    let find_quantile = |values: &mut [N], fraction: f64| {
        if statistic == Statistic::DiscreteQuantiles {
            return Some(*values.select_nth_unstable_by(get_discrete_rank(values.len(), fraction)?, compare).1);
        }
        let position = values.len().checked_sub(1)? as f64 * fraction;
        let (_, &mut lower, greater) = values.select_nth_unstable_by(position as usize, compare);
        if position.fract() == 0.0 {
            return Some(lower);
        }
        Some(interpolate(lower, greater.iter().copied().min_by(compare)?, position.fract()))
    };
    let (mut results, mut values) = (Vec::new(), Vec::new());
    for (list_index, range) in iterate_ranges(&lists).enumerate() {
        values.clear();
        match elements.null_count() {
            0 => values.extend(elements.values()[range].iter().copied().map(&narrow)),
            _ => values.extend(get_valid_indices(&lists, range).map(|index| narrow(elements.value(index)))),
        }
        if statistic == Statistic::MedianAbsoluteDeviation
            && let Some(median) = find_quantile(&mut values, 0.5)
        {
            for value in &mut values {
                *value = if value.is_lt(median) { median.sub_wrapping(*value) } else { value.sub_wrapping(median) };
            }
        }
        let list_fractions = fractions.get_values(list_index);
        results.extend(list_fractions.iter().map(|&fraction| find_quantile(&mut values, fraction).map(Into::into)));
    }
    let results: ArrayRef = Arc::new(results.into_iter().collect::<PrimitiveArray<T>>());
    let result_type = fractions.get_result_type(arguments)?;
    let results = match results.as_primitive_opt::<Int64Type>().filter(|_| result_type.is_decimal()) {
        Some(unscaled) => Arc::new(unscaled.unary::<_, Decimal128Type>(i128::from)),
        None => results,
    };
    fractions.shape_results(relabel_array(&results, &result_type)?, lists.len())
}

/// Returns the index of the first of `count` sorted values at which their share reaches `fraction`.
pub(crate) fn get_discrete_rank(count: usize, fraction: f64) -> Option<usize> {
    // The double may be just above the fraction that it stands for: 0.07 * 100 must be 7, not 7.000000000000001.
    let rank = (count as f64 * (fraction - 2.0 * f64::EPSILON)).ceil() as usize;
    (count > 0).then(|| rank.clamp(1, count) - 1)
}

fn select_quantiles(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, fractions) = (arguments.get_list(0)?, Fractions::from_argument(arguments, 1)?);
    let compare = create_comparator(lists.values(), lists.values())?;
    let mut selected = Vec::new();
    for (list_index, range) in iterate_ranges(&lists).enumerate() {
        let mut indices: Vec<usize> = get_valid_indices(&lists, range).collect();
        selected.extend(fractions.get_values(list_index).iter().map(|&fraction| {
            let rank = get_discrete_rank(indices.len(), fraction)?;
            Some(*indices.select_nth_unstable_by(rank, |&left, &right| compare(left, right)).1 as u32)
        }));
    }
    fractions.shape_results(take(lists.values(), &UInt32Array::from(selected), None)?, lists.len())
}

/// Calls `summarize` with the first index and the count of each distinct element of each list.
fn summarize_frequencies<T>(lists: &ListArray, summarize: impl Fn(Vec<(usize, usize)>) -> T) -> Result<Vec<T>> {
    let rows = encode_rows(lists.values(), SortOptions::default())?;
    let count_elements = |range| {
        let mut frequencies = HashMap::new();
        for index in get_valid_indices(lists, range) {
            frequencies.entry(rows.row(index)).or_insert((index, 0)).1 += 1;
        }
        summarize(frequencies.into_values().collect())
    };
    Ok(iterate_ranges(lists).map(count_elements).collect())
}

/// Among equally frequent elements, the first wins.
fn select_modes(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let compare =
        |left: &(usize, usize), right: &(usize, usize)| -> Ordering { left.1.cmp(&right.1).then(right.0.cmp(&left.0)) };
    let indices = summarize_frequencies(&lists, |counts| counts.into_iter().max_by(compare).map(|mode| mode.0 as u32))?;
    Ok(take(lists.values(), &UInt32Array::from(indices), None)?)
}

/// Takes histograms. That of no values is NULL, and has the entropy 0.
fn compute_entropies(arguments: &Arguments) -> Result<ArrayRef> {
    let histograms = arguments.get_array(0)?;
    let counts = histograms.as_map().values().as_primitive::<UInt64Type>().values();
    let compute_entropy = |offsets: &[i32]| {
        let counts = counts[offsets[0] as usize..offsets[1] as usize].iter().map(|&count| count as f64);
        let total: f64 = counts.clone().sum();
        counts.fold(0.0, |sum, count| sum + count / total * (total / count).log2())
    };
    Ok(Arc::new(Float64Array::from_iter_values(histograms.as_map().value_offsets().windows(2).map(compute_entropy))))
}

/// Takes histograms and a count, and returns that many of the most frequent keys. Ties keep the order of the keys.
fn select_top_keys(arguments: &Arguments) -> Result<ArrayRef> {
    let (histograms, max_length) = (arguments.get_array(0)?, arguments.get_constant_integer(1)? as usize);
    let histograms = histograms.as_map();
    let counts = histograms.values().as_primitive::<UInt64Type>().values();
    let (mut indices, mut lengths) = (Vec::new(), Vec::new());
    for offsets in histograms.value_offsets().windows(2) {
        let entries = offsets[0] as u32..offsets[1] as u32;
        lengths.push(entries.len().min(max_length));
        indices.extend(entries.k_smallest_by_key(max_length, |&index| (Reverse(counts[index as usize]), index)));
    }
    build_lists(take(histograms.keys(), &UInt32Array::from(indices), None)?, lengths, histograms.nulls().cloned())
}

/// Takes the name of one of [`crate::aggregates`] and a list for each of its arguments. A NULL list has no elements.
fn aggregate_elements(arguments: &Arguments) -> Result<ArrayRef> {
    let name = arguments.get_constant_string(0)?;
    let lists: Vec<_> = (1..arguments.get_count()).map(|index| arguments.get_list(index)).try_collect()?;
    let create_field = |(index, list): (usize, &ListArray)| Field::new(index.to_string(), list.value_type(), true);
    let schema = Schema::new(lists.iter().enumerate().map(create_field).collect_vec());
    let exprs: Vec<_> = schema.fields().iter().map(|field| col(field.name(), &schema)).try_collect()?;
    let call = AccumulatorArgs {
        return_field: Arc::new(Field::new(name, arguments.return_type.clone(), true)),
        schema: &schema,
        ignore_nulls: false,
        order_bys: &[],
        is_reversed: false,
        name,
        is_distinct: false,
        exprs: &exprs,
        expr_fields: schema.fields(),
    };
    let aggregate_row = |row_index| {
        let mut accumulator = get_aggregate(name)?.accumulator(call.clone())?;
        if lists[0].is_valid(row_index) {
            accumulator.update_batch(&lists.iter().map(|list| list.value(row_index)).collect_vec())?;
        }
        accumulator.evaluate()
    };
    match lists[0].len() {
        0 => Ok(new_empty_array(arguments.return_type)),
        row_count => ScalarValue::iter_to_array((0..row_count).map(aggregate_row).collect::<Result<Vec<_>>>()?),
    }
}

/// Maps each distinct element, in ascending order, to its count.
fn count_elements(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let compare = create_comparator(lists.values(), lists.values())?;
    let histograms = summarize_frequencies(&lists, |mut counts| {
        counts.sort_unstable_by(|left, right| compare(left.0, right.0));
        counts
    })?;
    let indices = UInt32Array::from_iter_values(histograms.iter().flatten().map(|&(index, _)| index as u32));
    let counts = UInt64Array::from_iter_values(histograms.iter().flatten().map(|&(_, count)| count as u64));
    let lengths = histograms.iter().map(Vec::len).collect();
    build_histograms(take(lists.values(), &indices, None)?, counts, lengths, arguments.return_type)
}

/// A histogram without entries is NULL.
pub(super) fn build_histograms(
    values: ArrayRef,
    counts: UInt64Array,
    lengths: Vec<usize>,
    map_type: &DataType,
) -> Result<ArrayRef> {
    let DataType::Map(entry_field, _) = map_type else { return internal_err!("expected a map type, found {map_type}") };
    let DataType::Struct(fields) = entry_field.data_type() else { unreachable!("the entries of a map are structs") };
    let entries = StructArray::try_new(fields.clone(), vec![values, Arc::new(counts)], None)?;
    let validity = lengths.iter().map(|&length| length > 0).collect();
    Ok(Arc::new(MapArray::try_new(
        Arc::clone(entry_field),
        OffsetBuffer::from_lengths(lengths),
        entries,
        Some(validity),
        false,
    )?))
}
