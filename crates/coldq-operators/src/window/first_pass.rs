//! What a window function needs to know about a whole partition that exceeds memory, before its first result.

use std::collections::VecDeque;
use std::sync::Arc;

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat, filter, take};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::physical_plan::{Accumulator, WindowExpr};

use super::WindowCall;
use super::kernels::shift_values;
use crate::batches::release_unused_buffers;

/// An offset function keeps up to this many values for each batch.
const MAX_OFFSET: u64 = 256;

pub(super) enum FirstPass<'a> {
    /// An aggregate whose frame is the whole partition.
    Total {
        accumulator: Box<dyn Accumulator>,
        arguments: Vec<Expression>,
        filter: Option<&'a Expression>,
    },
    /// `first_value` or `last_value` of the whole partition.
    Edge {
        value: &'a Expression,
        is_last: bool,
        ignores_nulls: bool,
        result: Option<ScalarValue>,
    },
    Offset(OffsetPastNulls),
}

/// `lag` or `lead` with `IGNORE NULLS`, whose result may come from any distance.
pub(super) struct OffsetPastNulls {
    value: Expression,
    offset: i64,
    default: Option<ScalarValue>,
    /// In the first pass, the values of each batch that other batches may read. Then, those that each batch may read.
    neighbors: VecDeque<ArrayRef>,
}

/// Returns a copy of the first or last `count` of `values`.
fn take_edge(values: &ArrayRef, count: usize, is_last: bool, ignores_nulls: bool) -> Result<ArrayRef> {
    let nulls = values.logical_nulls().filter(|_| ignores_nulls);
    let rows = (0..values.len() as u32).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row as usize)));
    let mut rows: Vec<u32> = if is_last { rows.rev().take(count).collect() } else { rows.take(count).collect() };
    rows.sort_unstable();
    Ok(release_unused_buffers(take(values, &UInt32Array::from(rows), None)?))
}

impl<'a> FirstPass<'a> {
    /// Returns `None` for any other function or frame.
    pub fn try_new(window: &'a dyn WindowExpr) -> Result<Option<Self>> {
        let frame = window.get_window_frame();
        let is_whole_partition = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
        Ok(match WindowCall::parse(window) {
            Some(WindowCall::Aggregate { aggregate, filter }) if is_whole_partition => Some(Self::Total {
                accumulator: aggregate.create_accumulator()?,
                arguments: aggregate.expressions(),
                filter,
            }),
            Some(WindowCall::FrameEdge { value, is_last, ignores_nulls }) if is_whole_partition => {
                Some(Self::Edge { value, is_last, ignores_nulls, result: None })
            }
            Some(WindowCall::Shift { value, offset, default, ignores_nulls: true })
                if offset.unsigned_abs() <= MAX_OFFSET =>
            {
                Some(Self::Offset(OffsetPastNulls {
                    value: Arc::clone(value),
                    offset,
                    default: default.cloned(),
                    neighbors: VecDeque::new(),
                }))
            }
            _ => None,
        })
    }

    /// `batch` must have rows.
    pub fn add_rows(&mut self, batch: &RecordBatch) -> Result<()> {
        match self {
            Self::Total { accumulator, arguments, filter: predicate } => {
                let mut arguments = evaluate_expressions(&*arguments, batch)?;
                if let Some(predicate) = predicate {
                    let mask = evaluate_to_array(predicate, batch)?;
                    arguments =
                        arguments.iter().map(|values| filter(values, mask.as_boolean())).collect::<Result<_, _>>()?;
                }
                accumulator.update_batch(&arguments)?;
            }
            Self::Edge { value, is_last, ignores_nulls, result } => {
                let edge = take_edge(&evaluate_to_array(value, batch)?, 1, *is_last, *ignores_nulls)?;
                if !edge.is_empty() && (*is_last || result.is_none()) {
                    *result = Some(ScalarValue::try_from_array(&edge, 0)?);
                }
            }
            Self::Offset(function) => {
                function.neighbors.push_back(function.take_neighbors(&evaluate_to_array(&function.value, batch)?)?);
            }
        }
        Ok(())
    }
}

impl OffsetPastNulls {
    fn take_neighbors(&self, values: &ArrayRef) -> Result<ArrayRef> {
        take_edge(values, self.offset.unsigned_abs() as usize, self.offset < 0, true)
    }

    fn attach_neighbors(&self, values: &dyn Array, neighbors: &dyn Array) -> Result<ArrayRef> {
        Ok(concat(&if self.offset < 0 { [neighbors, values] } else { [values, neighbors] })?)
    }

    pub fn finish_first_pass(&mut self) -> Result<()> {
        let (mut nearest_values, batch_count) = (self.neighbors[0].slice(0, 0), self.neighbors.len());
        for step in 0..batch_count {
            let batch_index = if self.offset < 0 { step } else { batch_count - 1 - step };
            let values = self.take_neighbors(&self.attach_neighbors(&self.neighbors[batch_index], &nearest_values)?)?;
            self.neighbors[batch_index] = std::mem::replace(&mut nearest_values, values);
        }
        Ok(())
    }

    /// Takes the batches of the first pass again.
    pub fn evaluate_batch(&mut self, batch: &RecordBatch) -> Result<ArrayRef> {
        let neighbors = self.neighbors.pop_front().expect("both passes have the same batches");
        let values = self.attach_neighbors(&evaluate_to_array(&self.value, batch)?, &neighbors)?;
        let results =
            shift_values(&values, std::slice::from_ref(&(0..values.len())), self.offset, self.default.as_ref(), true)?;
        Ok(results.slice(if self.offset < 0 { neighbors.len() } else { 0 }, batch.num_rows()))
    }
}
