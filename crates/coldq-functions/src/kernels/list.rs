//! Kernels that build, index and reorder lists and structs.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DynComparator, Int64Array, ListArray, StringViewArray, StructArray,
    UInt32Array, make_array, make_comparator, new_empty_array,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::{SortOptions, interleave, is_null, nullif, take};
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::float_semantics::normalize_floats;
use datafusion::common::{HashMap, HashSet, Result, exec_err, internal_err};
use itertools::Itertools;

use super::calendar::{Zone, create_range_error};
use super::interval::normalize_interval;
use super::timestamp::add_interval;
use super::{Arguments, Evaluate, relabel_array};
use crate::types::{get_element_type, get_ticks_per_second, has_interval};

/// The most values that `range` and `generate_series` produce for one batch of rows.
const MAX_SERIES_LENGTH: usize = 100_000_000;

/// With up to this many elements or targets, comparing each pair is faster than hashing.
const MAX_COMPARED_COUNT: usize = 32;

/// The kernels whose first argument may also be a list view.
pub(super) const LIST_VIEW_KERNELS: &[&str] = &["list_extract", "list_length", "list_position", "list_slice"];

pub(super) const KERNELS: &[(&str, Evaluate)] = &[
    ("list_value", create_lists),
    ("list_length", |arguments| {
        let lists = arguments.get_array(0)?;
        let lengths = read_lists(&lists).1.into_iter().map(|range| range.len() as i64).collect();
        Ok(Arc::new(Int64Array::new(lengths, lists.nulls().cloned())))
    }),
    // Takes the expected length, and whether a list of another length gives NULL instead of an error.
    ("check_list_length", |arguments| {
        let (lists, length) = (arguments.get_list(0)?, arguments.get_constant_integer(1)?);
        let is_invalid: BooleanArray = lists.iter().map(|list| Some(list?.len() as i64 != length)).collect();
        if is_invalid.true_count() > 0 && *arguments.get_constant(2)? == false.into() {
            return exec_err!("a list that is cast to an array must have its length, {length}");
        }
        Ok(nullif(&lists, &is_invalid)?)
    }),
    ("list_extract", extract_elements),
    ("list_slice", slice_lists),
    ("list_concat", concatenate_lists),
    ("list_flatten", flatten_lists),
    ("list_position", find_elements),
    ("list_contains_each", find_each_element),
    ("list_reverse", |arguments| select_elements(&arguments.get_list(0)?, |_, range| range.rev().collect())),
    ("list_drop_nulls", |arguments| {
        let lists = arguments.get_list(0)?;
        let nulls = lists.values().logical_nulls();
        let is_valid = |index: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*index));
        select_elements(&lists, |_, range| range.filter(is_valid).collect())
    }),
    ("list_where", |arguments| {
        let (lists, masks) = (arguments.get_list(0)?, arguments.get_list(1)?);
        let (mask_ranges, flags) = (iterate_ranges(&masks).collect_vec(), masks.values().as_boolean());
        select_elements(&lists, |row, range| {
            let pairs = range.zip(mask_ranges[row].clone());
            pairs.filter(|&(_, flag)| flags.is_valid(flag) && flags.value(flag)).map(|(index, _)| index).collect()
        })
    }),
    ("list_distinct", |arguments| {
        let lists = arguments.get_list(0)?;
        deduplicate_elements(&lists, lists.values())
    }),
    ("list_sort", |arguments| {
        let lists = arguments.get_list(0)?;
        sort_elements(&lists, lists.values(), decode_sort_options(arguments.get_constant_integer(1)?))
    }),
    ("list_join", join_elements),
    ("identity", |arguments| arguments.get_array(0)),
    ("series", generate_series),
    ("struct_pack", |arguments| match arguments.return_type {
        DataType::Struct(fields) => Ok(Arc::new(StructArray::try_new(fields.clone(), arguments.get_arrays()?, None)?)),
        other => internal_err!("expected a struct type, found {other}"),
    }),
    ("struct_extract", |arguments| {
        let structs = arguments.get_array(0)?;
        let column = structs.as_struct().column(arguments.get_constant_integer(1)? as usize);
        Ok(nullif(column, &is_null(&structs)?)?)
    }),
    ("sort_key", create_sort_keys),
    ("nested_key", |arguments| encode_nested_keys(&arguments.get_array(0)?)),
    // Two results are equal if their values are not distinct, and a NULL has a result too.
    ("non_null_key", |arguments| {
        Ok(Arc::new(encode_rows(&arguments.get_array(0)?, SortOptions::default())?.try_into_binary()?))
    }),
];

pub fn encode_sort_options(options: SortOptions) -> i64 {
    i64::from(options.descending) | i64::from(options.nulls_first) << 1
}

pub fn decode_sort_options(flags: i64) -> SortOptions {
    SortOptions { descending: flags & 1 != 0, nulls_first: flags & 2 != 0 }
}

/// Converts a one-based position, negative from the end, to an index.
pub(super) fn resolve_index(length: i64, position: i64) -> Option<i64> {
    Some(if position < 0 { length + position } else { position - 1 }).filter(|index| (0..length).contains(index))
}

/// Converts inclusive one-based bounds, negative from the end, to a range of indices.
pub(super) fn resolve_slice(length: i64, first: i64, last: i64) -> Range<i64> {
    let start = if first < 0 { length + first } else { first - 1 }.clamp(0, length);
    start..if last < 0 { length + last + 1 } else { last }.clamp(start, length)
}

pub fn iterate_ranges(lists: &ListArray) -> impl Iterator<Item = Range<usize>> + Clone {
    let get_range = |(row, bounds): (usize, &[i32])| match lists.is_valid(row) {
        true => bounds[0] as usize..bounds[1] as usize,
        false => 0..0,
    };
    lists.value_offsets().windows(2).enumerate().map(get_range)
}

pub fn build_lists(values: ArrayRef, lengths: Vec<usize>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    if values.len() > i32::MAX as usize {
        return exec_err!("{} list elements exceed the limit of {}", values.len(), i32::MAX);
    }
    let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::from_lengths(lengths), values, nulls)?))
}

/// Drops the elements that a slice of a list array does not use.
pub fn trim_lists(lists: &ArrayRef) -> Result<ArrayRef> {
    let (lists, offsets) = (lists.as_list::<i32>(), lists.as_list::<i32>().offsets());
    let elements = lists.values().slice(offsets[0] as usize, (offsets[lists.len()] - offsets[0]) as usize);
    build_lists(elements, offsets.lengths().collect(), lists.nulls().cloned())
}

/// Builds each list from the elements that `select` picks, given the row and the range of its elements.
pub(super) fn select_elements(
    lists: &ListArray,
    mut select: impl FnMut(usize, Range<usize>) -> Vec<usize>,
) -> Result<ArrayRef> {
    let (mut indices, mut lengths) = (Vec::new(), Vec::new());
    for (row, range) in iterate_ranges(lists).enumerate() {
        let selected = select(row, range);
        lengths.push(selected.len());
        indices.extend(selected.into_iter().map(|index| index as u32));
    }
    build_lists(take(lists.values(), &UInt32Array::from(indices), None)?, lengths, lists.nulls().cloned())
}

/// Encodes values as byte strings that compare as the values do.
pub(super) fn encode_rows(values: &ArrayRef, options: SortOptions) -> Result<Rows> {
    let values = normalize_values(values)?;
    let converter = RowConverter::new(vec![SortField::new_with_options(values.data_type().clone(), options)])?;
    Ok(converter.convert_columns(&[values])?)
}

/// Compares elements of two arrays in the order of SQL, in which a nested NULL is above every value.
pub(super) fn create_comparator(left: &ArrayRef, right: &ArrayRef) -> Result<DynComparator> {
    Ok(make_comparator(&normalize_values(left)?, &normalize_values(right)?, SortOptions::new(false, false))?)
}

/// Gives equal values one representation: 0.0 and -0.0, or 1 day and 24 hours.
pub(super) fn normalize_values(values: &ArrayRef) -> Result<ArrayRef> {
    if !has_interval(values.data_type()) {
        return Ok(normalize_floats(values));
    }
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        return Ok(Arc::new(intervals.unary::<_, IntervalMonthDayNanoType>(normalize_interval)));
    }
    let data = values.to_data();
    let children = data.child_data().iter().map(|child| Ok(normalize_values(&make_array(child.clone()))?.to_data()));
    let children = children.collect::<Result<_>>()?;
    Ok(make_array(data.into_builder().child_data(children).build()?))
}

/// Encodes lists or structs as byte strings in their order, in which a NULL element is above every value.
pub(super) fn encode_nested_keys(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(nullif(&encode_rows(values, SortOptions::new(false, false))?.try_into_binary()?, &is_null(values)?)?)
}

/// Keeps the first element for each distinct key. `keys` is parallel to the lists' elements.
pub fn deduplicate_elements(lists: &ListArray, keys: &ArrayRef) -> Result<ArrayRef> {
    let rows = encode_rows(keys, SortOptions::default())?;
    select_elements(lists, |_, range| {
        let mut seen_keys = HashSet::new();
        range.filter(|&index| seen_keys.insert(rows.row(index))).collect()
    })
}

/// Sorts each list by `keys`, which are parallel to the elements. Equal keys keep their order.
pub fn sort_elements(lists: &ListArray, keys: &ArrayRef, options: SortOptions) -> Result<ArrayRef> {
    select_first_elements(lists, keys, options, usize::MAX)
}

/// Like [`sort_elements`], but keeps only the first `max_length` elements of each list.
pub fn select_first_elements(
    lists: &ListArray,
    keys: &ArrayRef,
    options: SortOptions,
    max_length: usize,
) -> Result<ArrayRef> {
    let keys = match keys.as_binary_opt::<i32>() {
        Some(keys) if !options.descending && keys.null_count() == 0 => keys.clone(),
        _ if keys.data_type().is_nested() => encode_rows(&encode_nested_keys(keys)?, options)?.try_into_binary()?,
        _ => encode_rows(keys, options)?.try_into_binary()?,
    };
    // The first 16 bytes decide most comparisons without reading the key again.
    let create_entry = |index: usize| {
        let (mut prefix, key) = ([0; 16], keys.value(index));
        prefix[..key.len().min(16)].copy_from_slice(&key[..key.len().min(16)]);
        (u128::from_be_bytes(prefix), key.len().min(17) as u32, index as u32)
    };
    let compare = |left: &(u128, u32, u32), right: &(u128, u32, u32)| match (left.0, left.1).cmp(&(right.0, right.1)) {
        Ordering::Equal if left.1 > 16 => {
            (keys.value(left.2 as usize), left.2).cmp(&(keys.value(right.2 as usize), right.2))
        }
        ordering => ordering.then(left.2.cmp(&right.2)),
    };
    select_elements(lists, |_, range| {
        let mut entries = range.map(create_entry).collect_vec();
        if entries.len() > max_length {
            entries.select_nth_unstable_by(max_length, compare);
            entries.truncate(max_length);
        }
        // The stable sort merges the runs that each file has in order.
        entries.sort_by(compare);
        entries.into_iter().map(|(.., index)| index as usize).collect()
    })
}

/// Returns the elements of a list or list view, and the range of those in each row. That of a NULL is empty.
fn read_lists(lists: &ArrayRef) -> (&ArrayRef, Vec<Range<usize>>) {
    let Some(views) = lists.as_list_view_opt::<i32>() else {
        return (lists.as_list::<i32>().values(), iterate_ranges(lists.as_list()).collect());
    };
    let get_range = |row: usize| match views.is_valid(row) {
        true => views.value_offset(row) as usize..(views.value_offset(row) + views.value_size(row)) as usize,
        false => 0..0,
    };
    (views.values(), (0..views.len()).map(get_range).collect())
}

/// Like [`read_lists`] for argument `index`. All rows of a constant have the same range.
fn read_list_argument(arguments: &Arguments, index: usize) -> Result<(ArrayRef, Vec<Range<usize>>)> {
    let lists = arguments.get_compact_array(index)?;
    let (values, mut ranges) = read_lists(&lists);
    if let [range] = &ranges[..] {
        ranges = vec![range.clone(); arguments.row_count];
    }
    Ok((Arc::clone(values), ranges))
}

fn create_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let arrays = arguments.get_arrays()?;
    let values = if arrays.is_empty() {
        new_empty_array(&get_element_type(arguments.return_type)?)
    } else {
        let sources = (0..arguments.row_count).flat_map(|row| (0..arrays.len()).map(move |array| (array, row)));
        interleave(&arrays.iter().map(AsRef::as_ref).collect_vec(), &sources.collect_vec())?
    };
    build_lists(values, vec![arrays.len(); arguments.row_count], None)
}

fn extract_elements(arguments: &Arguments) -> Result<ArrayRef> {
    let ((values, ranges), positions) = (read_list_argument(arguments, 0)?, arguments.get_primitive::<Int64Type>(1)?);
    let find_index = |(range, position): (Range<usize>, Option<i64>)| {
        Some(range.start as u32 + resolve_index(range.len() as i64, position?)? as u32)
    };
    Ok(take(&values, &ranges.into_iter().zip(&positions).map(find_index).collect::<UInt32Array>(), None)?)
}

fn slice_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let (firsts, lasts) = (arguments.get_primitive::<Int64Type>(1)?, arguments.get_primitive::<Int64Type>(2)?);
    let lists = arguments.get_array(0)?;
    let ((values, ranges), mut indices, mut lengths) = (read_lists(&lists), Vec::new(), Vec::new());
    for (row, range) in ranges.into_iter().enumerate() {
        let slice = resolve_slice(range.len() as i64, firsts.value(row), lasts.value(row));
        lengths.push((slice.end - slice.start) as usize);
        indices.extend(slice.map(|index| range.start as u32 + index as u32));
    }
    let slices = build_lists(take(values, &UInt32Array::from(indices), None)?, lengths, lists.nulls().cloned())?;
    Ok(nullif(&nullif(&slices, &is_null(&firsts)?)?, &is_null(&lasts)?)?)
}

/// A NULL list counts as empty.
fn concatenate_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let (left, right) = (arguments.get_list(0)?, arguments.get_list(1)?);
    let (mut sources, mut lengths) = (Vec::new(), Vec::new());
    for (left_range, right_range) in iterate_ranges(&left).zip(iterate_ranges(&right)) {
        lengths.push(left_range.len() + right_range.len());
        sources.extend(left_range.map(|index| (0, index)).chain(right_range.map(|index| (1, index))));
    }
    build_lists(interleave(&[left.values(), right.values()], &sources)?, lengths, None)
}

/// A NULL among the inner lists counts as empty.
fn flatten_lists(arguments: &Arguments) -> Result<ArrayRef> {
    let lists = arguments.get_list(0)?;
    let (values, inner_ranges) = read_lists(lists.values());
    let (mut indices, mut lengths) = (Vec::new(), Vec::new());
    for range in iterate_ranges(&lists) {
        let earlier_count = indices.len();
        indices.extend(inner_ranges[range].iter().cloned().flatten().map(|index| index as u32));
        lengths.push(indices.len() - earlier_count);
    }
    build_lists(take(values, &UInt32Array::from(indices), None)?, lengths, lists.nulls().cloned())
}

/// Each search has a range of `values` and one of `targets`. Returns for each target of each search the offset of the
/// first equal value in that range. NULL equals NULL.
fn find_offsets(
    values: &ArrayRef,
    targets: &ArrayRef,
    searches: impl Iterator<Item = (Range<usize>, Range<usize>)>,
) -> Result<Vec<Option<usize>>> {
    let (compare, mut offsets) = (create_comparator(values, targets)?, Vec::new());
    for (value_range, target_range) in searches {
        if value_range.len().min(target_range.len()) <= MAX_COMPARED_COUNT {
            let find_offset = |target| value_range.clone().position(|index| compare(index, target).is_eq());
            offsets.extend(target_range.map(find_offset));
            continue;
        }
        let encode_range = |array: &ArrayRef, range: Range<usize>| {
            encode_rows(
                &take(array, &UInt32Array::from_iter_values(range.map(|index| index as u32)), None)?,
                SortOptions::default(),
            )
        };
        let (value_rows, target_rows) = (encode_range(values, value_range)?, encode_range(targets, target_range)?);
        let mut first_offsets: HashMap<&[u8], Option<usize>> =
            target_rows.iter().map(|row| (row.data(), None)).collect();
        for (offset, row) in value_rows.iter().enumerate() {
            if let Some(first_offset) = first_offsets.get_mut(row.data()) {
                first_offset.get_or_insert(offset);
            }
        }
        offsets.extend(target_rows.iter().map(|row| first_offsets[row.data()]));
    }
    Ok(offsets)
}

fn find_elements(arguments: &Arguments) -> Result<ArrayRef> {
    let ((values, ranges), targets) = (read_list_argument(arguments, 0)?, arguments.get_array(1)?);
    let searches = ranges.into_iter().dedup_with_count().scan(0, |end, (row_count, range)| {
        *end += row_count;
        Some((range, *end - row_count..*end))
    });
    let offsets = find_offsets(&values, &targets, searches)?;
    Ok(Arc::new(offsets.into_iter().map(|offset| Some(offset? as i64 + 1)).collect::<Int64Array>()))
}

/// Returns for each element of argument 1 whether argument 0 contains it. No list contains NULL.
fn find_each_element(arguments: &Arguments) -> Result<ArrayRef> {
    let ((values, ranges), targets) = (read_list_argument(arguments, 0)?, arguments.get_list(1)?);
    let offsets = find_offsets(&values, targets.values(), ranges.into_iter().zip(iterate_ranges(&targets)))?;
    let nulls = targets.values().logical_nulls();
    let is_contained = |(index, offset): (usize, Option<usize>)| {
        Some(offset.is_some() && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index)))
    };
    let flags: BooleanArray = iterate_ranges(&targets).flatten().zip(offsets).map(is_contained).collect();
    build_lists(Arc::new(flags), iterate_ranges(&targets).map(|range| range.len()).collect(), targets.nulls().cloned())
}

/// Joins the strings that are not NULL. Without any, the result is NULL.
fn join_elements(arguments: &Arguments) -> Result<ArrayRef> {
    let (lists, separators) = (arguments.get_list(0)?, arguments.get_array(1)?);
    let strings = lists.values().as_string_view();
    let join = |(range, separator): (Range<usize>, Option<&str>)| {
        let mut parts = range.filter(|&index| strings.is_valid(index)).map(|index| strings.value(index)).peekable();
        separator.filter(|_| parts.peek().is_some()).map(|separator| parts.join(separator))
    };
    Ok(Arc::new(iterate_ranges(&lists).zip(separators.as_string_view()).map(join).collect::<StringViewArray>()))
}

/// Takes the start, stop and step, whether the stop is included, and the zone in which an interval step is added.
fn generate_series(arguments: &Arguments) -> Result<ArrayRef> {
    let element_type = get_element_type(arguments.return_type)?;
    let is_inclusive = arguments.get_constant_integer(3)? != 0;
    let zone = Zone::parse(arguments.get_constant_string(4)?)?;
    let ticks_per_second = get_ticks_per_second(&element_type);
    let (mut values, mut lengths, mut validity) = (Vec::new(), Vec::new(), Vec::new());
    arguments.visit_rows(|row| {
        let initial_length = values.len();
        if let Some(row) = row {
            let integer_step = (element_type == DataType::Int64).then(|| row.get_integer(2));
            let interval = if integer_step.is_some() { IntervalMonthDayNano::ZERO } else { row.get_interval(2) };
            let advance = |value: i64| match integer_step {
                Some(step) => value.checked_add(step),
                None => add_interval(value, interval, ticks_per_second, &zone),
            };
            let (start, stop) = (row.get_integer(0), row.get_integer(1));
            let direction = match integer_step {
                Some(step) => 0.cmp(&step),
                None => start.cmp(&advance(start).ok_or_else(create_range_error)?),
            };
            if direction.is_eq() {
                return exec_err!("the step of a series must not be zero");
            }
            let series = std::iter::successors(Some(start), |&value| advance(value));
            let series = series.take_while(|value| value.cmp(&stop) == direction || (is_inclusive && *value == stop));
            values.extend(series.take(MAX_SERIES_LENGTH + 1 - initial_length));
            if values.len() > MAX_SERIES_LENGTH {
                return exec_err!("a series exceeds the limit of {MAX_SERIES_LENGTH} values");
            }
        }
        lengths.push(values.len() - initial_length);
        validity.push(row.is_some());
        Ok(())
    })?;
    let values: ArrayRef = Arc::new(Int64Array::from(values));
    let nulls = NullBuffer::from(validity);
    build_lists(relabel_array(&values, &element_type)?, lengths, Some(nulls))
}

/// Takes pairs of a value and its sort options, and returns one byte string that sorts as they do together.
fn create_sort_keys(arguments: &Arguments) -> Result<ArrayRef> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for index in (0..arguments.get_count()).step_by(2) {
        let options = decode_sort_options(arguments.get_constant_integer(index + 1)?);
        fields.push(SortField::new_with_options(arguments.get_type(index), options));
        columns.push(arguments.get_array(index)?);
    }
    Ok(Arc::new(RowConverter::new(fields)?.convert_columns(&columns)?.try_into_binary()?))
}
