//! What a window function needs to know about a whole partition that exceeds memory, before its first result.

use coldq_fragment::{Expression, evaluate_expressions, evaluate_to_array};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{filter, take};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::physical_plan::{Accumulator, WindowExpr};

use super::WindowCall;
use super::call::parse_nth_value;
use super::row_copies::copy_strings;

pub(super) enum FirstPass<'a> {
    /// An aggregate whose frame is the whole partition.
    Total { accumulator: Box<dyn Accumulator>, arguments: Vec<Expression>, filter: Option<&'a Expression> },
    /// `first_value`, `last_value` or `nth_value` of the whole partition. `skip_count` more values precede the result.
    Edge { value: &'a Expression, is_last: bool, ignores_nulls: bool, skip_count: usize, result: Option<ScalarValue> },
}

/// Returns a copy of the first or last `count` of `values`.
pub(super) fn take_edge(values: &ArrayRef, count: usize, is_last: bool, ignores_nulls: bool) -> Result<ArrayRef> {
    let nulls = values.logical_nulls().filter(|_| ignores_nulls);
    let rows = (0..values.len() as u32).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row as usize)));
    let mut rows: Vec<u32> = if is_last { rows.rev().take(count).collect() } else { rows.take(count).collect() };
    rows.sort_unstable();
    copy_strings(take(values, &UInt32Array::from(rows), None)?)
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
                Some(Self::Edge { value, is_last, ignores_nulls, skip_count: 0, result: None })
            }
            None if is_whole_partition && let Some((value, skip_count, ignores_nulls)) = parse_nth_value(window) => {
                Some(Self::Edge { value, is_last: false, ignores_nulls, skip_count, result: None })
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
            Self::Edge { value, is_last, ignores_nulls, skip_count, result } => {
                let edge = take_edge(&evaluate_to_array(value, batch)?, *skip_count + 1, *is_last, *ignores_nulls)?;
                if edge.len() > *skip_count && (*is_last || result.is_none()) {
                    *result = Some(ScalarValue::try_from_array(&edge, *skip_count)?);
                }
                *skip_count = skip_count.saturating_sub(edge.len());
            }
        }
        Ok(())
    }
}
