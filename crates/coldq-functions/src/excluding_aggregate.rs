//! `excluding_aggregate`: any aggregate over a window frame with `EXCLUDE`. It aggregates each row's frame separately.
//!
//! The arguments are `(NULL of the return type, aggregate name, is_distinct, excludes_current_row, excludes_ties, peer key,
//! filter, arguments..)`, the first five constant. Rows tie if their peer keys are equal.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::{filter, partition};
use datafusion::arrow::datatypes::{Field, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{Accumulator, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};
use datafusion::physical_expr::PhysicalExpr;

use crate::aggregates::{get_aggregate, get_constant};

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
        Ok(Box::new(Evaluator { arguments: call.input_exprs().to_vec(), fields: call.input_fields().to_vec() }))
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }
}

#[derive(Debug)]
struct Evaluator {
    arguments: Vec<Arc<dyn PhysicalExpr>>,
    fields: Vec<FieldRef>,
}

impl Evaluator {
    fn get_flag(&self, index: usize) -> Result<bool> {
        get_constant(&self.arguments[index])?.clone().try_into()
    }

    fn create_accumulator(&self) -> Result<Box<dyn Accumulator>> {
        let name = get_constant(&self.arguments[1])?.to_string();
        get_aggregate(&name)?.accumulator(AccumulatorArgs {
            return_field: Arc::clone(&self.fields[0]),
            schema: &Schema::empty(),
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: &name,
            is_distinct: self.get_flag(2)?,
            exprs: &self.arguments[ARGUMENT_OFFSET..],
            expr_fields: &self.fields[ARGUMENT_OFFSET..],
        })
    }
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn evaluate_ranges(&mut self, values: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        let (excludes_current_row, excludes_ties) = (self.get_flag(3)?, self.get_flag(4)?);
        let (peer_groups, is_selected) = (partition(&values[5..6])?.ranges(), values[6].as_boolean());
        let mut results = Vec::with_capacity(frames.len());
        for (row_index, peers) in peer_groups.iter().flat_map(|peers| peers.clone().map(move |index| (index, peers))) {
            let (frame, mut accumulator) = (&frames[row_index], self.create_accumulator()?);
            let runs = [
                (0..peers.start, false),
                (peers.start..row_index, excludes_ties),
                (row_index..row_index + 1, excludes_current_row),
                (row_index + 1..peers.end, excludes_ties),
                (peers.end..frames.len(), false),
            ];
            for (run, is_excluded) in runs {
                let run = run.start.max(frame.start)..run.end.min(frame.end);
                if !is_excluded && !run.is_empty() {
                    let is_selected = is_selected.slice(run.start, run.len());
                    let arguments = values[ARGUMENT_OFFSET..self.arguments.len()].iter();
                    let arguments = arguments.map(|array| filter(&array.slice(run.start, run.len()), &is_selected));
                    accumulator.update_batch(&arguments.collect::<Result<Vec<_>, _>>()?)?;
                }
            }
            results.push(accumulator.evaluate()?);
        }
        ScalarValue::iter_to_array(results)
    }
}
