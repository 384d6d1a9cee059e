//! Evaluates one window function for all partitions of a chunk.

use std::ops::Range;

use coldq_fragment::evaluate_to_array;
use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, BooleanBufferBuilder, UInt32Array};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{concat, take};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::physical_plan::WindowExpr;

use super::WindowCall;
use super::aggregates::{compute_aggregate, compute_excluding_quantiles};
use super::call::has_exclusion;
use super::frames::FrameCache;
use super::partitions::Partitions;
use super::range_overflow::widen_range_key;

pub(super) const NO_ROW: u32 = u32::MAX;

pub(super) fn evaluate_window(
    window: &dyn WindowExpr,
    partitions: &Partitions,
    frames: &mut FrameCache<'_>,
) -> Result<ArrayRef> {
    if let Some(call) = WindowCall::parse(window)
        && let Some(result) = run_kernel(call, window, partitions, frames)?
    {
        return Ok(result);
    }
    if has_exclusion(window)
        && let Some(result) = compute_excluding_quantiles(window, partitions, frames)?
    {
        return Ok(result);
    }
    let wide_window = match widen_range_key(window) {
        Some(_) if evaluate_to_array(&window.order_by()[0].expr, &partitions.rows)?.null_count() == 0 => None,
        wide_window => wide_window,
    };
    let window = wide_window.as_deref().unwrap_or(window);
    let evaluate_partition = |range: &Range<usize>| window.evaluate(&partitions.rows.slice(range.start, range.len()));
    let results = partitions.ranges.iter().map(evaluate_partition).collect::<Result<Vec<_>>>()?;
    Ok(concat(&results.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
}

/// Returns `None` if there is no kernel for the call's frame or types.
fn run_kernel(
    call: WindowCall<'_>,
    window: &dyn WindowExpr,
    partitions: &Partitions,
    frames: &mut FrameCache<'_>,
) -> Result<Option<ArrayRef>> {
    let Partitions { rows, ranges, .. } = partitions;
    Ok(Some(match call {
        WindowCall::RowNumber | WindowCall::Rank | WindowCall::DenseRank => return Ok(None),
        WindowCall::Shift { value, offset, default, ignores_nulls } => {
            shift_values(&evaluate_to_array(value, rows)?, ranges, offset, default, ignores_nulls)?
        }
        WindowCall::FrameEdge { value, is_last, ignores_nulls } => {
            let Some(frames) = frames.get_frames(window)? else { return Ok(None) };
            let values = evaluate_to_array(value, rows)?;
            let rows = RowSelection::new(values.logical_nulls().filter(|_| ignores_nulls));
            let find_row = |frame: Range<usize>| {
                let mut ordinals = rows.count_before(frame.start)..rows.count_before(frame.end);
                if is_last { ordinals.next_back() } else { ordinals.next() }
                    .map_or(NO_ROW, |ordinal| rows.get_row(ordinal))
            };
            take(&values, &build_indices(frames.iterate_ranges().map(find_row).collect()), None)?
        }
        WindowCall::Aggregate { aggregate, filter } => {
            return compute_aggregate(aggregate, filter, window, partitions, frames);
        }
    }))
}

pub(super) fn build_indices(mut row_indices: Vec<u32>) -> UInt32Array {
    let nulls = NullBuffer::new(BooleanBuffer::collect_bool(row_indices.len(), |index| row_indices[index] != NO_ROW));
    row_indices.iter_mut().for_each(|row_index| *row_index = if *row_index == NO_ROW { 0 } else { *row_index });
    UInt32Array::new(row_indices.into(), Some(nulls).filter(|nulls| nulls.null_count() > 0))
}

/// Numbers the rows that are not null. Both lists are empty if that is all rows.
#[derive(Default)]
pub(super) struct RowSelection {
    row_indices: Vec<u32>,
    prefix_counts: Vec<u32>,
}

impl RowSelection {
    pub fn new(nulls: Option<NullBuffer>) -> Self {
        let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) else { return Self::default() };
        let row_indices = nulls.valid_indices().map(|row_index| row_index as u32).collect();
        Self { row_indices, prefix_counts: compute_prefix_sums(nulls.iter().map(u32::from)) }
    }

    fn count_before(&self, row_index: usize) -> i64 {
        self.prefix_counts.get(row_index).map_or(row_index as i64, |&count| count.into())
    }

    pub fn count_in(&self, frame: Range<usize>) -> i64 {
        self.count_before(frame.end) - self.count_before(frame.start)
    }

    fn get_row(&self, ordinal: i64) -> u32 {
        self.row_indices.get(ordinal as usize).copied().unwrap_or(ordinal as u32)
    }
}

/// Returns one more sum than there are values, starting with zero.
pub(super) fn compute_prefix_sums<T: Copy + Default + std::ops::AddAssign>(values: impl Iterator<Item = T>) -> Vec<T> {
    let mut sum = T::default();
    let add_value = |value| {
        sum += value;
        sum
    };
    [T::default()].into_iter().chain(values.map(add_value)).collect()
}

/// Returns the rows `offset` rows later in their partition, if no row is skipped.
fn shift_indices(partitions: &[Range<usize>], row_count: usize, offset: i64) -> UInt32Array {
    let mut has_row = BooleanBufferBuilder::new(row_count);
    for partition in partitions {
        let missing_count = partition.len().min(offset.unsigned_abs() as usize);
        has_row.append_n(if offset < 0 { missing_count } else { 0 }, false);
        has_row.append_n(partition.len() - missing_count, true);
        has_row.append_n(partition.end - has_row.len(), false);
    }
    let row_indices =
        (offset..offset + row_count as i64).map(|row_index| row_index.max(0).min(row_count as i64 - 1) as u32);
    UInt32Array::new(row_indices.collect(), Some(has_row.finish().into()))
}

/// Returns the `offset`th later row of each row's partition that is not NULL in `nulls`. `offset` is not zero.
fn shift_indices_past_nulls(partitions: &[Range<usize>], nulls: NullBuffer, offset: i64) -> UInt32Array {
    let (mut row_indices, rows) = (Vec::with_capacity(nulls.len()), RowSelection::new(Some(nulls)));
    for partition in partitions {
        let ordinals = rows.count_before(partition.start)..rows.count_before(partition.end);
        row_indices.extend(partition.clone().map(|row_index| {
            let ordinal =
                if offset > 0 { rows.count_before(row_index + 1) - 1 } else { rows.count_before(row_index) } + offset;
            if ordinals.contains(&ordinal) { rows.get_row(ordinal) } else { NO_ROW }
        }));
    }
    build_indices(row_indices)
}

pub(super) fn shift_values(
    values: &ArrayRef,
    partitions: &[Range<usize>],
    offset: i64,
    default: Option<&ScalarValue>,
    ignores_nulls: bool,
) -> Result<ArrayRef> {
    let indices = match values.logical_nulls().filter(|_| ignores_nulls && offset != 0) {
        Some(nulls) => shift_indices_past_nulls(partitions, nulls, offset),
        None => shift_indices(partitions, values.len(), offset),
    };
    let shifted = take(values, &indices, None)?;
    let (Some(default), Some(nulls)) = (default, indices.nulls()) else { return Ok(shifted) };
    Ok(zip(
        &BooleanArray::new(nulls.inner().clone(), None),
        &shifted,
        &default.cast_to(values.data_type())?.to_scalar()?,
    )?)
}
