//! Moves an aggregate's accumulator over the frames that `calendar_frame` and `excluding_aggregate` compute.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::filter;
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF};
use datafusion::physical_expr::PhysicalExpr;

#[derive(Debug, Clone)]
pub(crate) struct AggregateCall {
    pub function: Arc<AggregateUDF>,
    pub is_distinct: bool,
    pub return_field: FieldRef,
    pub arguments: Vec<Arc<dyn PhysicalExpr>>,
    pub fields: Vec<FieldRef>,
}

impl AggregateCall {
    pub fn create_accumulator(&self, is_sliding: bool) -> Result<Box<dyn Accumulator>> {
        let arguments = AccumulatorArgs {
            return_field: Arc::clone(&self.return_field),
            schema: &Schema::empty(),
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: self.is_distinct,
            exprs: &self.arguments,
            expr_fields: &self.fields,
        };
        match is_sliding {
            true => self.function.create_sliding_accumulator(arguments),
            false => self.function.accumulator(arguments),
        }
    }
}

/// `columns` are a filter and then the arguments of a call. Returns the arguments in those of `rows` that pass the filter.
pub(crate) fn select_arguments(columns: &[ArrayRef], rows: Range<usize>) -> Result<Vec<ArrayRef>> {
    let slice = |array: &ArrayRef| array.slice(rows.start, rows.len());
    let is_selected = slice(&columns[0]);
    columns[1..].iter().map(|array| Ok(filter(&slice(array), is_selected.as_boolean())?)).collect()
}

#[derive(Debug)]
pub(crate) struct SlidingAggregate {
    call: AggregateCall,
    has_fixed_start: bool,
    /// With the rows of the partition that it holds.
    state: Option<(Box<dyn Accumulator>, Range<usize>)>,
}

impl SlidingAggregate {
    pub fn new(call: AggregateCall, has_fixed_start: bool) -> Self {
        Self { call, has_fixed_start, state: None }
    }

    /// Returns the accumulator of `frame` of `columns`, which are those of [`select_arguments`] without the partition's first
    /// `dropped_row_count` rows. Starts again where a bound moves backward, which happens a few times a month at most.
    pub fn move_frame(
        &mut self,
        columns: &[ArrayRef],
        frame: Range<usize>,
        dropped_row_count: usize,
    ) -> Result<&mut dyn Accumulator> {
        let select_rows = |rows: Range<usize>| {
            select_arguments(columns, rows.start - dropped_row_count..rows.end - dropped_row_count)
        };
        let frame = frame.start + dropped_row_count..frame.end + dropped_row_count;
        let state = self.state.take().filter(|(_, held)| held.contains(&frame.start) && held.end <= frame.end);
        let (mut accumulator, held) = match state {
            Some(state) => state,
            None => (self.call.create_accumulator(!self.has_fixed_start)?, frame.start..frame.start),
        };
        if held.end < frame.end {
            accumulator.update_batch(&select_rows(held.end..frame.end)?)?;
        }
        if held.start < frame.start {
            accumulator.retract_batch(&select_rows(held.start..frame.start)?)?;
        }
        Ok(self.state.insert((accumulator, frame)).0.as_mut())
    }
}
