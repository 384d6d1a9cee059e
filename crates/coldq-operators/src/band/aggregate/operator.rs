//! The plan node that aggregates bands. Its children are the left and the right input.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
};
use coldq_functions::aggregates::get_aggregate;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::bounds::EncodedBound;
use super::cell_outputs::{DEFERRED_COLUMN_COUNT, SharedOutputs, read_output};
use super::run::aggregate_bands;
use super::{BandBound, BandBounds, BandCells, CellOutput};

/// An aggregate of right rows, whose state has a fixed size.
#[derive(Debug, Clone)]
pub struct BandCall {
    pub function: Arc<AggregateFunctionExpr>,
    pub filter: Option<Expression>,
    /// A condition on the operator's output. Arguments that fail do so only for the rows that satisfy it.
    pub guard: Option<Expression>,
}

impl BandCall {
    pub fn try_new(
        name: &str,
        arguments: Vec<Expression>,
        filter: Option<Expression>,
        schema: &SchemaRef,
    ) -> Result<Self> {
        let builder = AggregateExprBuilder::new(Arc::clone(get_aggregate(name)?), arguments);
        Ok(Self { function: Arc::new(builder.schema(Arc::clone(schema)).alias(name).build()?), filter, guard: None })
    }
}

#[derive(Debug, Clone)]
pub struct BandSpecification {
    pub left_keys: Vec<Expression>,
    pub bounds: BandBounds,
    /// Times of a left row. For each, the output tells whether the right rows of its segment are at or after it.
    pub thresholds: Vec<BandBound>,
    pub right_schema: SchemaRef,
    pub right_keys: Vec<Expression>,
    pub right_time: Expression,
    /// The left times that a right row matches, if it has an interval instead of `right_time`. Both of `bounds` are then the
    /// left time, there are no thresholds, and the mode is [`BandMode::Complete`].
    pub right_bounds: Option<BandBounds>,
    pub calls: Vec<BandCall>,
    /// True if a left row without a match gets the states of one right row of NULLs, as in a left join.
    pub pads_unmatched_rows: bool,
    /// Set if equal keys imply the band, and there are no thresholds: the input (0 is left) that is expected to be the smaller.
    pub equi_join_build_side: Option<usize>,
}

impl BandSpecification {
    pub fn list_state_fields(&self) -> Result<Vec<Field>> {
        let fields: Vec<_> = self.calls.iter().map(|call| call.function.state_fields()).flatten_ok().try_collect()?;
        let fields = fields.iter().enumerate();
        Ok(fields
            .map(|(index, field)| Field::new(format!("band_state#{index}"), field.data_type().clone(), true))
            .collect())
    }

    /// True if a state holds a string or a nested value, whose size no type bounds.
    pub fn has_variable_states(&self) -> Result<bool> {
        let is_fixed =
            |data_type: &DataType| data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null);
        Ok(!self.list_state_fields()?.iter().all(|field| is_fixed(field.data_type())))
    }

    /// Returns the schema of the node's output: the left columns, a flag for each threshold, and then the states.
    pub fn create_output_schema(&self, left_schema: &Schema) -> Result<SchemaRef> {
        let flags =
            (0..self.thresholds.len()).map(|index| Field::new(format!("band_flag#{index}"), DataType::Boolean, true));
        Ok(append_fields(left_schema, flags.chain(self.list_state_fields()?)))
    }

    /// False if only [`BandMode::Complete`] is possible, because a summary has no segments and one error for all calls.
    pub fn supports_summaries(&self) -> bool {
        self.thresholds.is_empty() && self.calls.iter().all(|call| call.guard.is_none())
    }
}

pub(super) fn append_fields(schema: &Schema, fields: impl IntoIterator<Item = Field>) -> SchemaRef {
    Arc::new(Schema::new(schema.fields().iter().cloned().chain(fields.into_iter().map(Arc::new)).collect_vec()))
}

#[derive(Debug, Clone)]
pub enum BandMode {
    /// The right input has every match of a left row, or any part of them if no row is padded.
    Complete,
    /// The inputs are the right rows of the task's cell, and at least the left rows whose bands start or end in it. The
    /// node emits [`CellOutput::InnerStates`].
    Cell(BandCells),
    /// The inputs are [`CellOutput::DeferredRows`], and all [`CellOutput::Summaries`] of their keys.
    Summaries,
}

#[derive(Debug, Clone)]
pub struct BandAggregate {
    pub(super) specification: Arc<BandSpecification>,
    pub(super) mode: BandMode,
    pub(super) cell_index: u32,
    pub(super) outputs: SharedOutputs,
}

impl BandAggregate {
    pub fn new(specification: Arc<BandSpecification>, mode: BandMode) -> Self {
        Self { specification, mode, cell_index: 0, outputs: SharedOutputs::default() }
    }
}

type EncodedExpressions = Vec<Vec<u8>>;

#[derive(Serialize, Deserialize)]
enum ModeRecord {
    Complete,
    Cell { cells: Vec<u8>, parameter_slot: u32 },
    Summaries,
}

#[derive(Serialize, Deserialize)]
struct AggregateRecord {
    left_keys: EncodedExpressions,
    bounds: Vec<u8>,
    thresholds: Vec<EncodedBound>,
    right_schema: Vec<u8>,
    right_keys: EncodedExpressions,
    right_time: Vec<u8>,
    right_bounds: Option<Vec<u8>>,
    /// The name, the arguments and the filter.
    calls: Vec<(String, EncodedExpressions, EncodedExpressions)>,
    /// Each call's, if it has one.
    guards: Vec<EncodedExpressions>,
    pads_unmatched_rows: bool,
    equi_join_build_side: Option<usize>,
    mode: ModeRecord,
}

impl Operator for BandAggregate {
    const NAME: &'static str = "BandAggregateExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let left_schema = children[0].schema();
        let added_count = if matches!(self.mode, BandMode::Summaries) { DEFERRED_COLUMN_COUNT } else { 0 };
        let fields = &left_schema.fields()[..left_schema.fields().len() - added_count];
        self.specification.create_output_schema(&Schema::new(fields))
    }

    fn describe_parameters(&self) -> String {
        let mode = match self.mode {
            BandMode::Complete => "complete",
            BandMode::Cell(_) => "cell",
            BandMode::Summaries => "summaries",
        };
        let BandSpecification { left_keys, bounds, right_time, right_bounds, calls, .. } = &*self.specification;
        let (time, BandBounds([lower, upper])) =
            right_bounds.as_ref().map_or((right_time, bounds), |intervals| (&bounds.0[0].value, intervals));
        let (keys, calls) = (left_keys.iter().format(", "), calls.iter().map(|call| call.function.name()).format(", "));
        format!("mode={mode}, keys=[{keys}], {time} from {} to {}, calls=[{calls}]", lower.value, upper.value)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(match self.mode {
            BandMode::Cell(_) => read_output(self.clone(), children.to_vec(), CellOutput::InnerStates, context),
            _ => aggregate_bands(self, children, context)?.map_ok(|(_, rows)| rows).boxed(),
        })
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let specification = &self.specification;
        let encode_call = |BandCall { function, filter, .. }: &BandCall| -> Result<_> {
            let arguments = context.encode_expressions(&function.expressions())?;
            Ok((function.name().to_owned(), arguments, context.encode_expressions(filter.as_slice())?))
        };
        let cell_indices = (0..context.get_task_count()).map(|index| encode_record(&index).map(Into::into));
        encode_record(&AggregateRecord {
            left_keys: context.encode_expressions(&specification.left_keys)?,
            bounds: specification.bounds.encode_bounds(context)?,
            thresholds: specification.thresholds.iter().map(|bound| bound.encode_bound(context)).try_collect()?,
            guards: specification
                .calls
                .iter()
                .map(|call| context.encode_expressions(call.guard.as_slice()))
                .try_collect()?,
            right_schema: context.encode_schema(&specification.right_schema)?,
            right_keys: context.encode_expressions(&specification.right_keys)?,
            right_time: context.encode_expression(&specification.right_time)?,
            right_bounds: specification
                .right_bounds
                .as_ref()
                .map(|bounds| bounds.encode_bounds(context))
                .transpose()?,
            calls: specification.calls.iter().map(encode_call).try_collect()?,
            pads_unmatched_rows: specification.pads_unmatched_rows,
            equi_join_build_side: specification.equi_join_build_side,
            mode: match &self.mode {
                BandMode::Complete => ModeRecord::Complete,
                BandMode::Cell(cells) => ModeRecord::Cell {
                    cells: cells.encode_cells(context)?,
                    parameter_slot: context.add_task_parameters(cell_indices.try_collect()?)?,
                },
                BandMode::Summaries => ModeRecord::Summaries,
            },
        })
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let record: AggregateRecord = decode_record(bytes)?;
        let (left_schema, right_schema) = (children[0].schema(), context.decode_schema(&record.right_schema)?);
        let decode_call = |(name, arguments, filter): &(String, EncodedExpressions, EncodedExpressions)| {
            let filter = context.decode_expressions(filter, &right_schema)?.pop();
            BandCall::try_new(name, context.decode_expressions(arguments, &right_schema)?, filter, &right_schema)
        };
        let decode_threshold = |bound| BandBound::decode_bound(bound, &left_schema, context);
        let mut specification = BandSpecification {
            thresholds: record.thresholds.into_iter().map(decode_threshold).try_collect()?,
            left_keys: context.decode_expressions(&record.left_keys, &left_schema)?,
            bounds: BandBounds::decode_bounds(&record.bounds, &left_schema, context)?,
            right_keys: context.decode_expressions(&record.right_keys, &right_schema)?,
            right_time: context.decode_expression(&record.right_time, &right_schema)?,
            right_bounds: record
                .right_bounds
                .map(|bytes| BandBounds::decode_bounds(&bytes, &right_schema, context))
                .transpose()?,
            calls: record.calls.iter().map(decode_call).try_collect()?,
            pads_unmatched_rows: record.pads_unmatched_rows,
            equi_join_build_side: record.equi_join_build_side,
            right_schema,
        };
        let output_schema = specification.create_output_schema(&left_schema)?;
        for (call, guard) in std::iter::zip(&mut specification.calls, &record.guards) {
            call.guard = context.decode_expressions(guard, &output_schema)?.pop();
        }
        let (mode, cell_index) = match record.mode {
            ModeRecord::Complete => (BandMode::Complete, 0),
            ModeRecord::Cell { cells, parameter_slot } => (
                BandMode::Cell(BandCells::decode_cells(&cells, &left_schema, context)?),
                decode_record(context.get_task_parameter(parameter_slot)?)?,
            ),
            ModeRecord::Summaries => (BandMode::Summaries, 0),
        };
        Ok(Self { cell_index, ..Self::new(Arc::new(specification), mode) })
    }
}
