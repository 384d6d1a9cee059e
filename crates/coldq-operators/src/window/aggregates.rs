//! Evaluates an aggregate over every frame of a chunk.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use coldq_functions::kernels::sliding_quantiles::{QuantileFrame, SlidingQuantiles, create_sliding_quantiles};
use coldq_functions::{AggregateId, CoMomentState, canonicalize_nan};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array, UInt32Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{cast, concat, take};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::WindowExpr;

use super::frames::{FrameCache, Frames, find_peer_bounds};
use super::kernels::{NO_ROW, RowSelection, build_indices, compute_prefix_sums};
use super::partitions::Partitions;
use crate::time_encoding::{EncodedTime, fits_in_i64};

/// The sum of 2^32 values below this cannot overflow 38 digits.
const MAX_SUMMED_VALUE: u128 = 10_u128.pow(28);
/// Up to this mean length, aggregating a copy of each frame is faster than one call of an accumulator for each row.
const MAX_COPIED_FRAME_LENGTH: usize = 128;
/// The copies of frames are made in blocks that stay in the cache.
const COPIED_BLOCK_ROW_COUNT: usize = 16 * 1024;

/// Returns `None` if there is no kernel for the frame or the types.
pub(super) fn compute_aggregate(
    aggregate: &AggregateFunctionExpr,
    filter: Option<&Expression>,
    window: &dyn WindowExpr,
    partitions: &Partitions,
    frames: &mut FrameCache<'_>,
) -> Result<Option<ArrayRef>> {
    let arguments = evaluate_expressions(&aggregate.expressions(), &partitions.rows)?;
    let filter = filter.map(|filter| evaluate_to_array(filter, &partitions.rows)).transpose()?;
    let filter = filter.as_ref().map(AsArray::as_boolean);
    let frame = window.get_window_frame();
    if frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded() && aggregate.groups_accumulator_supported() {
        return aggregate_partitions(aggregate, &arguments, filter, &partitions.ranges).map(Some);
    }
    let Some(frames) = frames.get_frames(window)? else { return Ok(None) };
    match reduce_incrementally(aggregate, &arguments, filter, &frames)? {
        Some(results) => Ok(Some(results)),
        None => aggregate_each_frame(aggregate, &arguments, filter, &frames),
    }
}

/// Takes constant or logarithmic time for each frame. Returns `None` for other aggregates than those named here.
fn reduce_incrementally(
    aggregate: &AggregateFunctionExpr,
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    frames: &Frames,
) -> Result<Option<ArrayRef>> {
    let Some(values) = arguments.first() else { return Ok(None) };
    let filtered_rows =
        filter.and_then(|filter| NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls()));
    if let (name @ ("arg_min" | "arg_max" | "arg_min_null" | "arg_max_null"), [_, keys]) =
        (aggregate.fun().name(), arguments)
        && keys.data_type() == &DataType::Int64
    {
        let (is_max, value_nulls) =
            (name.starts_with("arg_max"), values.logical_nulls().filter(|_| !name.ends_with("null")));
        let nulls =
            NullBuffer::union(NullBuffer::union(filtered_rows.as_ref(), keys.nulls()).as_ref(), value_nulls.as_ref());
        let is_valid = |row_index: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
        let row_indices = find_least_rows(&encode_extreme_keys(keys, is_max)?, is_valid, is_max, frames);
        return Ok(Some(take(values, &row_indices, None)?));
    }
    let Some(function) = AggregateId::identify_function(aggregate.fun()) else { return Ok(None) };
    // The last argument of `collect` is a NULL that gives its type.
    let nulls = (arguments.iter().take(if function == AggregateId::Collect { 1 } else { arguments.len() }))
        .fold(filtered_rows, |nulls, values| NullBuffer::union(nulls.as_ref(), values.logical_nulls().as_ref()))
        .filter(|nulls| nulls.null_count() > 0);
    let is_valid = |row_index: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
    let count_rows = || {
        let rows = RowSelection::new(nulls.clone());
        frames.iterate_ranges().map(move |frame| rows.count_in(frame))
    };
    let find_nulls = || {
        let rows = RowSelection::new(nulls.clone());
        let has_row = |index: usize| rows.count_in(frames.starts[index] as usize..frames.ends[index] as usize) > 0;
        Some(NullBuffer::new(BooleanBuffer::collect_bool(frames.starts.len(), has_row)))
            .filter(|nulls| nulls.null_count() > 0)
    };
    let result_type = aggregate.field().data_type().clone();
    Ok(Some(match (function, &result_type) {
        (AggregateId::Collect, _) => {
            let Some(mut quantiles) = parse_quantiles(&aggregate.expressions(), values.data_type()) else {
                return Ok(None);
            };
            quantiles.compute_frame_results(values, &is_valid, &mut frames.iterate_ranges().map(QuantileFrame::from))?
        }
        (AggregateId::Count, DataType::Int64) => Arc::new(Int64Array::from_iter_values(count_rows())),
        (AggregateId::Sum, DataType::Decimal128(..)) => {
            let Some(prefix_sums) = sum_prefixes_exactly(values, is_valid)? else { return Ok(None) };
            let sums = frames.iterate_ranges().map(|frame| prefix_sums[frame.end] - prefix_sums[frame.start]);
            Arc::new(Decimal128Array::new(sums.collect(), find_nulls()).with_data_type(result_type))
        }
        (AggregateId::Sum, DataType::Float64) => {
            let Some(values) = values.as_primitive_opt::<Float64Type>() else { return Ok(None) };
            let read_value = |row_index| if is_valid(row_index) { values.value(row_index) } else { 0.0 };
            let sums = reduce_frames(frames, 0.0, read_value, |left, right| left + right);
            Arc::new(Float64Array::new(sums.into_iter().map(canonicalize_nan).collect(), find_nulls()))
        }
        (AggregateId::CoMoment, _) => {
            let [x, y] = [0, 1].map(|index| arguments[index].as_primitive::<Float64Type>().values());
            let read_state = |row_index| {
                if is_valid(row_index) {
                    CoMomentState::from_row(x[row_index], y[row_index])
                } else {
                    CoMomentState::default()
                }
            };
            let states = reduce_frames(frames, CoMomentState::default(), read_state, CoMomentState::merge_states);
            Arc::new(Float64Array::new(
                states.iter().map(|state| canonicalize_nan(state.moment)).collect(),
                find_nulls(),
            ))
        }
        (extreme @ (AggregateId::Min | AggregateId::Max), _) if fits_in_i64(values.data_type()) => {
            let keys = encode_extreme_keys(values, extreme == AggregateId::Max)?;
            take(values, &find_least_rows(&keys, is_valid, false, frames), None)?
        }
        _ => return Ok(None),
    }))
}

/// Returns the valid row with the least key in each frame: of several the first, or if `prefers_last` the last.
fn find_least_rows(keys: &[i64], is_valid: impl Fn(usize) -> bool, prefers_last: bool, frames: &Frames) -> UInt32Array {
    // One integer is compared without a branch, unlike a pair. Applying `order_row` twice gives the row again.
    let order_row = |row_index: u32| if prefers_last { (NO_ROW - 1).wrapping_sub(row_index) } else { row_index };
    let pack_key = |key: i64, row_index: u32| i128::from(key) << 64 | i128::from(order_row(row_index));
    let identity = pack_key(i64::MAX, NO_ROW);
    let read_key = |row| if is_valid(row) { pack_key(keys[row], row as u32) } else { identity };
    let select_least = |left: i128, right: i128| select_unpredictable(right < left, right, left);
    let least_keys = reduce_frames(frames, identity, read_key, select_least);
    build_indices(least_keys.into_iter().map(|key| order_row(key as u32)).collect())
}

/// `arguments` are those of a call of `collect` with values of `value_type`. Returns `None` unless it is a quantile.
pub(super) fn parse_quantiles(arguments: &[Expression], value_type: &DataType) -> Option<Box<dyn SlidingQuantiles>> {
    let constants = arguments[1..].iter().map(|argument| Some(argument.downcast_ref::<Literal>()?.value().clone()));
    create_sliding_quantiles(value_type, &constants.collect::<Option<Vec<_>>>()?)
}

/// `window` is a call of `excluding_aggregate`. Returns `None` unless its aggregate is a quantile.
pub(super) fn compute_excluding_quantiles(
    window: &dyn WindowExpr,
    partitions: &Partitions,
    frames: &mut FrameCache<'_>,
) -> Result<Option<ArrayRef>> {
    let arguments = window.evaluate_args(&partitions.rows)?;
    let [_, name, _, excludes_current_row, excludes_ties, _, filter, arguments @ ..] = &arguments[..] else {
        return Ok(None);
    };
    let [excludes_current_row, excludes_ties] =
        [excludes_current_row, excludes_ties].map(|flag| flag.as_boolean().value(0));
    let is_collection = name.as_string_opt::<i32>().is_some_and(|name| name.value(0) == "collect");
    let Some(bounds) = frames.get_frames(window)?.filter(|_| is_collection) else { return Ok(None) };
    let expressions = window.expressions();
    let Some(mut quantiles) =
        parse_quantiles(&expressions[expressions.len() - arguments.len()..], arguments[0].data_type())
    else {
        return Ok(None);
    };
    let peer_starts = match excludes_ties {
        true => frames.get_peer_starts(window.order_by())?,
        false => BooleanBuffer::new_set(filter.len()),
    };
    let excluded_bounds = [false, true].map(|is_end| find_peer_bounds(&peer_starts, is_end));
    let describe_frame = |(row_index, rows): (usize, Range<usize>)| {
        let [start, end] = excluded_bounds.each_ref().map(|bounds| bounds[row_index] as usize);
        QuantileFrame::exclude_rows(rows, start..end, (!excludes_current_row).then_some(row_index))
    };
    let (filter, nulls) =
        (filter.as_boolean(), NullBuffer::union(filter.nulls(), arguments[0].logical_nulls().as_ref()));
    let is_valid = |row_index| filter.value(row_index) && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
    let mut frames = bounds.iterate_ranges().enumerate().map(describe_frame);
    quantiles.compute_frame_results(&arguments[0], &is_valid, &mut frames).map(Some)
}

/// Returns keys of which the extreme value has the least. As in the accumulators, `-0.0` is less than `0.0`.
pub(super) fn encode_extreme_keys(values: &ArrayRef, is_max: bool) -> Result<Vec<i64>> {
    let mut keys = i64::encode_array(values, is_max)?;
    if values.data_type().is_floating() {
        let floats = cast(values, &DataType::Float64)?;
        for (key, value) in std::iter::zip(&mut keys, floats.as_primitive::<Float64Type>().values()) {
            *key += i64::from(value.is_sign_negative() && !value.is_nan()) * if is_max { 1 } else { -1 };
        }
    }
    Ok(keys)
}

/// Aggregates a copy of each frame's rows as one group. Returns `None` if the frames are too long for that.
fn aggregate_each_frame(
    aggregate: &AggregateFunctionExpr,
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    frames: &Frames,
) -> Result<Option<ArrayRef>> {
    let copied_row_count: usize = frames.iterate_ranges().map(|frame| frame.len()).sum();
    // A single accumulator would also read the whole frame of `collect` for each row.
    let is_cheaper = AggregateId::identify_function(aggregate.fun()) == Some(AggregateId::Collect)
        || copied_row_count <= MAX_COPIED_FRAME_LENGTH * frames.starts.len();
    if !is_cheaper || !aggregate.groups_accumulator_supported() {
        return Ok(None);
    }
    let mut constants: Vec<Option<ArrayRef>> = std::iter::zip(aggregate.expressions(), arguments)
        .map(|(expression, values)| expression.is::<Literal>().then(|| Arc::clone(values)))
        .collect();
    let (mut frames, mut results) = (frames.iterate_ranges().peekable(), Vec::new());
    while frames.peek().is_some() {
        let (mut row_indices, mut group_indices, mut group_count) = (Vec::new(), Vec::new(), 0);
        while let Some(frame) = frames.next_if(|_| row_indices.len() < COPIED_BLOCK_ROW_COUNT) {
            row_indices.extend(frame.start as u32..frame.end as u32);
            group_indices.resize(row_indices.len(), group_count);
            group_count += 1;
        }
        let (row_count, row_indices) = (row_indices.len(), UInt32Array::from(row_indices));
        for constant in constants.iter_mut().flatten().filter(|constant| constant.len() < row_count) {
            *constant = ScalarValue::try_from_array(constant, 0)?.to_array_of_size(2 * row_count)?;
        }
        let copy_values = |(values, constant): (&ArrayRef, &Option<ArrayRef>)| match constant {
            Some(constant) => Ok(constant.slice(0, row_count)),
            None => take(values, &row_indices, None),
        };
        let arguments = std::iter::zip(arguments, &constants).map(copy_values).collect::<Result<Vec<_>, _>>()?;
        let filter = filter.map(|filter| take(filter, &row_indices, None)).transpose()?;
        let mut accumulator = aggregate.create_groups_accumulator()?;
        accumulator.update_batch(&arguments, &group_indices, filter.as_ref().map(AsArray::as_boolean), group_count)?;
        results.push(accumulator.evaluate(EmitTo::All)?);
    }
    Ok(Some(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?))
}

fn aggregate_partitions(
    aggregate: &AggregateFunctionExpr,
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    partitions: &[Range<usize>],
) -> Result<ArrayRef> {
    let mut group_indices = Vec::new();
    partitions.iter().enumerate().for_each(|(index, partition)| group_indices.resize(partition.end, index));
    let mut accumulator = aggregate.create_groups_accumulator()?;
    accumulator.update_batch(arguments, &group_indices, filter, partitions.len())?;
    let indices = UInt32Array::from_iter_values(group_indices.into_iter().map(|index| index as u32));
    Ok(take(&accumulator.evaluate(EmitTo::All)?, &indices, None)?)
}

/// Returns `None` if `values` are not integers or decimals, or are so large that a sum might overflow.
fn sum_prefixes_exactly(values: &ArrayRef, is_valid: impl Fn(usize) -> bool) -> Result<Option<Vec<i128>>> {
    let mask_value = |(row_index, value): (usize, i128)| if is_valid(row_index) { value } else { 0 };
    Ok(match values.data_type() {
        DataType::Decimal128(..) => {
            let read_values =
                || values.as_primitive::<Decimal128Type>().values().iter().copied().enumerate().map(mask_value);
            read_values()
                .all(|value| value.unsigned_abs() < MAX_SUMMED_VALUE)
                .then(|| compute_prefix_sums(read_values()))
        }
        data_type if data_type.is_integer() && *data_type != DataType::UInt64 => {
            let integers = cast(values, &DataType::Int64)?;
            let integers = integers.as_primitive::<Int64Type>().values().iter();
            Some(compute_prefix_sums(integers.map(|&value| value.into()).enumerate().map(mask_value)))
        }
        _ => None,
    })
}

/// Reduces every frame with an associative `merge` in amortized constant time, without subtracting: a frame is a suffix
/// of the rows before a middle row, and a prefix of the rows from it on.
fn reduce_frames<S: Copy>(
    frames: &Frames,
    identity: S,
    read_state: impl Fn(usize) -> S,
    merge: impl Fn(S, S) -> S,
) -> Vec<S> {
    // Entry `i` reduces the `i` rows before `middle`.
    let mut suffixes = vec![identity];
    let (mut middle, mut end, mut prefix) = (0, 0, identity);
    let reduce_frame = |frame: Range<usize>| {
        if frame.start > middle {
            (middle, end, prefix) = (frame.end, frame.end, identity);
            suffixes.truncate(1);
            let mut suffix = identity;
            suffixes.extend(frame.clone().rev().map(|row_index| {
                suffix = merge(read_state(row_index), suffix);
                suffix
            }));
        }
        prefix = (end..frame.end).map(&read_state).fold(prefix, &merge);
        end = frame.end;
        merge(suffixes[middle - frame.start], prefix)
    };
    frames.iterate_ranges().map(reduce_frame).collect()
}
