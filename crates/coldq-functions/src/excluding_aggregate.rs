//! `excluding_aggregate`: any aggregate over a window frame with `EXCLUDE`.
//! The rows before the excluded ones and those after them are two sliding frames, whose states are merged. Only a list or a
//! distinct aggregate, whose state grows with its rows, reads each frame whole.
//!
//! The arguments are `(NULL of the return type, aggregate name, is_distinct, excludes_current_row, excludes_ties, peer key,
//! filter, arguments..)`, the first five constant. Rows tie if their peer keys are equal.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{concat, partition};
use datafusion::arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};
use itertools::Itertools;

use crate::aggregates::{get_aggregate, get_constant};
use crate::kernels::sliding_quantiles::{QuantileFrame, create_sliding_quantiles};
use crate::sliding_aggregate::{AggregateCall, SlidingAggregate, select_arguments};

const PEER_KEY_INDEX: usize = 5;
const FILTER_INDEX: usize = 6;
/// Up to this length, aggregating a run of rows again is faster than merging its state.
const MAX_REPEATED_RUN_LENGTH: usize = 128;
/// The index of the aggregate's first argument.
pub(crate) const ARGUMENT_OFFSET: usize = 7;

pub fn create_excluding_aggregate() -> WindowUDF {
    ExcludingAggregate(Signature::variadic_any(Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ExcludingAggregate(Signature);

impl WindowUDFImpl for ExcludingAggregate {
    fn name(&self) -> &str {
        "excluding_aggregate"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let (arguments, fields) = (call.input_exprs(), call.input_fields());
        let get_flag = |index: usize| bool::try_from(get_constant(&arguments[index])?.clone());
        let call = AggregateCall {
            function: Arc::clone(get_aggregate(&get_constant(&arguments[1])?.to_string())?),
            is_distinct: get_flag(2)?,
            return_field: Arc::clone(&fields[0]),
            arguments: arguments[ARGUMENT_OFFSET..].to_vec(),
            fields: fields[ARGUMENT_OFFSET..].to_vec(),
        };
        Ok(Box::new(Evaluator { call, excludes_current_row: get_flag(3)?, excludes_ties: get_flag(4)? }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

#[derive(Debug)]
struct Evaluator {
    call: AggregateCall,
    excludes_current_row: bool,
    excludes_ties: bool,
}

impl Evaluator {
    /// `columns` are the filter and the arguments. Returns `None` unless the call is a quantile.
    fn compute_quantiles(&self, columns: &[ArrayRef], frames: &[QuantileFrame]) -> Result<Option<ArrayRef>> {
        if self.call.function.name() != "collect" {
            return Ok(None);
        }
        let constants: Vec<_> =
            self.call.arguments[1..].iter().map(|argument| get_constant(argument).cloned()).try_collect()?;
        let (filter, values) = (columns[0].as_boolean(), &columns[1]);
        let nulls = NullBuffer::union(filter.nulls(), values.logical_nulls().as_ref());
        let is_valid =
            |row_index| filter.value(row_index) && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
        let mut results = Vec::new();
        // The bounds of a calendar frame can move backward.
        for frames in frames
            .chunk_by(|earlier, later| earlier.rows.start <= later.rows.start && earlier.rows.end <= later.rows.end)
        {
            let Some(mut quantiles) = create_sliding_quantiles(values.data_type(), &constants) else { return Ok(None) };
            results.push(quantiles.compute_frame_results(values, &is_valid, &mut frames.iter().cloned())?);
        }
        Ok(Some(concat(&results.iter().map(AsRef::as_ref).collect_vec())?))
    }

    fn aggregate_frames(&self, columns: &[ArrayRef], frames: &[QuantileFrame]) -> Result<ArrayRef> {
        let has_small_state = !self.call.is_distinct && self.call.function.name() != "collect";
        let can_slide = has_small_state && self.call.create_accumulator(true)?.supports_retract_batch();
        let mut sides = [(); 2].map(|()| SlidingAggregate::new(self.call.clone(), false));
        let mut results = Vec::with_capacity(frames.len());
        for frame in frames {
            let ([before, after], mut accumulator) = (frame.list_runs(), self.call.create_accumulator(false)?);
            let restored = frame.restored_row.map_or(0..0, |row_index| row_index..row_index + 1);
            for (run, side_index) in [(before, 0), (restored, 0), (after, 1)] {
                if can_slide && run.len() > MAX_REPEATED_RUN_LENGTH {
                    let state = sides[side_index].move_frame(columns, run, 0)?.state()?;
                    accumulator.merge_batch(&state.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?)?;
                } else if !run.is_empty() {
                    accumulator.update_batch(&select_arguments(columns, run)?)?;
                }
            }
            results.push(accumulator.evaluate()?);
        }
        ScalarValue::iter_to_array(results)
    }
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn evaluate_ranges(&mut self, values: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let peer_groups = partition(&values[PEER_KEY_INDEX..=PEER_KEY_INDEX])?.ranges();
        let describe_frame = |(row_index, peers): (usize, &Range<usize>)| {
            let excluded_rows = if self.excludes_ties { peers.clone() } else { row_index..row_index + 1 };
            QuantileFrame::exclude_rows(
                frames[row_index].clone(),
                excluded_rows,
                (!self.excludes_current_row).then_some(row_index),
            )
        };
        let rows = peer_groups.iter().flat_map(|peers| peers.clone().map(move |index| (index, peers)));
        let (frames, columns) =
            (rows.map(describe_frame).collect_vec(), &values[FILTER_INDEX..=FILTER_INDEX + self.call.arguments.len()]);
        self.compute_quantiles(columns, &frames)?.map_or_else(|| self.aggregate_frames(columns, &frames), Ok)
    }
}
