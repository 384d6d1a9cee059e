//! Computes each row's frame as a range of row indices.

use std::ops::Range;
use std::rc::Rc;

use coldq_fragment::{evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, make_comparator};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::ScalarValue;
use datafusion::common::float_semantics::normalize_floats;
use datafusion::error::Result;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::WindowExpr;

use super::partitions::Partitions;

const BOUND_BLOCK_ROW_COUNT: usize = 4;

/// Row `i` has the frame `starts[i]..ends[i]`. Neither sequence decreases, and no start exceeds its end.
pub(super) struct Frames {
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
}

impl Frames {
    pub fn iterate_ranges(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.starts.iter().zip(&self.ends).map(|(&start, &end)| start as usize..end as usize)
    }
}

/// Returns the signed distance of `bound` from the current row, `Some(None)` if it is unbounded, and `None` if the
/// offset is not an integer.
pub fn get_bound_offset(bound: &WindowFrameBound) -> Option<Option<i64>> {
    let (offset, sign) = match bound {
        _ if bound.is_unbounded() => return Some(None),
        WindowFrameBound::CurrentRow => return Some(Some(0)),
        WindowFrameBound::Preceding(offset) => (offset, -1),
        WindowFrameBound::Following(offset) => (offset, 1),
    };
    match *offset {
        ScalarValue::UInt64(Some(offset)) => Some(Some(sign * i64::try_from(offset).ok()?)),
        ScalarValue::Int64(Some(offset @ 0..)) => Some(Some(sign * offset)),
        _ => None,
    }
}

/// The frames and peer groups of one chunk, shared by the functions that have equal ones.
pub(super) struct FrameCache<'a> {
    partitions: &'a Partitions,
    peers: Vec<(Vec<PhysicalSortExpr>, BooleanBuffer)>,
    frames: Vec<(Vec<PhysicalSortExpr>, WindowFrame, Rc<Frames>)>,
}

impl<'a> FrameCache<'a> {
    pub fn new(partitions: &'a Partitions) -> Self {
        Self { partitions, peers: Vec::new(), frames: Vec::new() }
    }

    /// Returns the first row of each run of rows that are in one partition and tie in `ordering`.
    pub fn get_peer_starts(&mut self, ordering: &[PhysicalSortExpr]) -> Result<BooleanBuffer> {
        if let Some((_, starts)) = self.peers.iter().find(|(other, _)| other == ordering) {
            return Ok(starts.clone());
        }
        let Partitions { rows, ranges, .. } = self.partitions;
        let starts = find_peer_starts(&evaluate_expressions(ordering.iter().map(|key| &key.expr), rows)?, ranges)?;
        self.peers.push((ordering.to_vec(), starts.clone()));
        Ok(starts)
    }

    /// Returns `None` for `GROUPS` frames, and for `RANGE` offsets from a key that is not a 64-bit integer.
    pub fn get_frames(&mut self, window: &dyn WindowExpr) -> Result<Option<Rc<Frames>>> {
        let (frame, ordering) = (window.get_window_frame().as_ref(), window.order_by());
        if let Some((.., frames)) = self.frames.iter().find(|other| other.0 == ordering && other.1 == *frame) {
            return Ok(Some(Rc::clone(frames)));
        }
        let Some(mut starts) = self.compute_bound(frame, false, ordering)? else { return Ok(None) };
        let Some(ends) = self.compute_bound(frame, true, ordering)? else { return Ok(None) };
        starts.iter_mut().zip(&ends).for_each(|(start, &end)| *start = end.min(*start));
        let frames = Rc::new(Frames { starts, ends });
        self.frames.push((ordering.to_vec(), frame.clone(), Rc::clone(&frames)));
        Ok(Some(frames))
    }

    fn compute_bound(
        &mut self,
        frame: &WindowFrame,
        is_end: bool,
        ordering: &[PhysicalSortExpr],
    ) -> Result<Option<Vec<u32>>> {
        let Some(offset) = get_bound_offset(if is_end { &frame.end_bound } else { &frame.start_bound }) else {
            return Ok(None);
        };
        let Partitions { rows, ranges, .. } = self.partitions;
        let mut bounds = Vec::with_capacity(rows.num_rows());
        let fill_group =
            |group: &Range<usize>| bounds.resize(group.end, if is_end { group.end } else { group.start } as u32);
        match (frame.units, offset, ordering) {
            (_, None, _) => ranges.iter().for_each(fill_group),
            (WindowFrameUnits::Rows, Some(offset), _) => {
                let offset = offset.clamp(i32::MIN.into(), i32::MAX.into()) + i64::from(is_end);
                for range in ranges {
                    let (start, end) = (range.start as i64, range.end as i64);
                    bounds.extend((start..end).map(|row_index| (row_index + offset).max(start).min(end) as u32));
                }
            }
            (_, Some(0), _) => bounds = find_peer_bounds(&self.get_peer_starts(ordering)?, is_end),
            (WindowFrameUnits::Range, Some(offset), [key]) => {
                let array = evaluate_to_array(&key.expr, rows)?;
                let Some(values) = array.as_primitive_opt::<Int64Type>() else { return Ok(None) };
                for range in ranges {
                    let null_count =
                        array.nulls().map_or(0, |nulls| nulls.slice(range.start, range.len()).null_count());
                    let (nulls_before, nulls_after) =
                        if key.options.nulls_first { (null_count, 0) } else { (0, null_count) };
                    let valid_rows = range.start + nulls_before..range.end - nulls_after;
                    // The frame of a row with a NULL key is the rows with a NULL key.
                    bounds.resize(valid_rows.start, if is_end { valid_rows.start } else { range.start } as u32);
                    append_range_bounds(
                        values.values(),
                        valid_rows.clone(),
                        offset,
                        is_end,
                        key.options.descending,
                        &mut bounds,
                    );
                    bounds.resize(range.end, if is_end { range.end } else { valid_rows.end } as u32);
                }
            }
            _ => return Ok(None),
        }
        Ok(Some(bounds))
    }
}

/// Returns the first row of each run of rows that are in one of `partitions` and equal in `columns`. There must be a row.
pub(super) fn find_peer_starts(columns: &[ArrayRef], partitions: &[Range<usize>]) -> Result<BooleanBuffer> {
    let change_count = partitions[partitions.len() - 1].end - 1;
    let mut changes = BooleanBuffer::new_unset(change_count);
    for column in columns.iter().map(normalize_floats) {
        let (earlier, later) = (column.slice(0, change_count), column.slice(1, change_count));
        changes |= &match column.data_type().is_nested() {
            true => {
                let compare_rows = make_comparator(&earlier, &later, SortOptions::default())?;
                BooleanBuffer::collect_bool(change_count, |row_index| compare_rows(row_index, row_index).is_ne())
            }
            false => distinct(&earlier, &later)?.into_parts().0,
        };
    }
    let mut starts = BooleanBufferBuilder::new(change_count + 1);
    starts.append(true);
    starts.append_buffer(&changes);
    partitions.iter().for_each(|range| starts.set_bit(range.start, true));
    Ok(starts.finish())
}

/// Returns the first row of each row's peers, or if `is_end` the row after them.
pub(super) fn find_peer_bounds(peer_starts: &BooleanBuffer, is_end: bool) -> Vec<u32> {
    let row_count = peer_starts.len();
    let mut bounds: Vec<u32> = (u32::from(is_end)..row_count as u32 + u32::from(is_end)).collect();
    // Most rows have no peer, so only the others are visited.
    for (second_row, end) in (!peer_starts).set_slices() {
        bounds[second_row - 1..end].fill(if is_end { end } else { second_row - 1 } as u32);
    }
    bounds
}

/// Appends, for each of `rows`, the first row whose distance from it is at least `offset` (if `is_end`: exceeds it).
fn append_range_bounds(
    values: &[i64],
    rows: Range<usize>,
    offset: i64,
    is_end: bool,
    is_descending: bool,
    bounds: &mut Vec<u32>,
) {
    let (mask, values) = (-i64::from(is_descending), &values[..rows.end]);
    let distance = i128::from(offset) + i128::from(is_end);
    let get_limit = |value: &i64| i128::from(value ^ mask) + distance;
    // No value reaches a limit above the type's range.
    let limited_count = values[rows.clone()].partition_point(|value| get_limit(value) <= i64::MAX.into());
    let mut bound = rows.start;
    bounds.extend(values[rows.start..][..limited_count].iter().map(|value| {
        let limit = get_limit(value).max(i64::MIN.into()) as i64;
        let is_before = |value: &&i64| **value ^ mask < limit;
        // The bound moves by an unpredictable few rows, which are counted without a branch.
        while let Some(block) = values[bound..].first_chunk::<BOUND_BLOCK_ROW_COUNT>() {
            let step = block.iter().map(|value| usize::from(is_before(&value))).sum::<usize>();
            bound += step;
            if step < BOUND_BLOCK_ROW_COUNT {
                return bound as u32;
            }
        }
        bound += values[bound..].iter().take_while(is_before).count();
        bound as u32
    }));
    bounds.resize(bounds.len() + rows.len() - limited_count, rows.end as u32);
}
