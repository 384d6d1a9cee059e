//! The outputs of a cell. Whichever is read first computes and buffers all of them.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::BandAggregate;
use super::operator::append_fields;
use super::run::aggregate_bands;
use crate::batch_buffer::BatchBuffer;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellOutput {
    /// The left rows whose bands are within the cell, with their states.
    InnerStates,
    /// The other left rows, with the states of their matches in the cell.
    CrossingStates,
    /// Left rows, with the first and the last time of the cells inside their bands, and whether they may need padding.
    DeferredRows,
    /// For each key: its columns, its earliest time, the error of any row whose arguments fail, and the states of its rows.
    Summaries,
}

/// The columns that a deferred row has after those of its left row.
pub(super) const DEFERRED_COLUMN_COUNT: usize = 3;

impl CellOutput {
    const ALL: [Self; 4] = [Self::InnerStates, Self::CrossingStates, Self::DeferredRows, Self::Summaries];
}

impl BandAggregate {
    pub(super) fn create_schema(&self, output: CellOutput, left_schema: &Schema) -> Result<SchemaRef> {
        let specification = &self.specification;
        let create_field = |(name, data_type): (&str, DataType)| Field::new(format!("band#{name}"), data_type, true);
        match output {
            CellOutput::InnerStates | CellOutput::CrossingStates => specification.create_output_schema(left_schema),
            CellOutput::DeferredRows => {
                let fields =
                    [("first", DataType::Int64), ("last", DataType::Int64), ("is_unmatched", DataType::Boolean)];
                Ok(append_fields(left_schema, fields.map(create_field)))
            }
            CellOutput::Summaries => {
                let mut fields = Vec::new();
                for (index, key) in specification.right_keys.iter().enumerate() {
                    fields.push(create_field((&format!("key{index}"), key.data_type(&specification.right_schema)?)));
                }
                fields.extend([("time", DataType::Int64), ("error", DataType::Utf8View)].map(create_field));
                specification.create_output_schema(&Schema::new(fields))
            }
        }
    }
}

/// Has a buffer for each of [`CellOutput::ALL`].
#[derive(Clone, Default)]
pub(super) struct SharedOutputs(Arc<OnceCell<Vec<BatchBuffer>>>);

impl std::fmt::Debug for SharedOutputs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SharedOutputs")
    }
}

pub(super) fn read_output(
    cell: BandAggregate,
    children: Vec<Plan>,
    output: CellOutput,
    context: Arc<TaskContext>,
) -> BatchStream {
    let batches = async move {
        let compute_outputs = || async {
            let mut buffers = Vec::new();
            for output in CellOutput::ALL {
                buffers.push(BatchBuffer::new(cell.create_schema(output, &children[0].schema())?, &context));
            }
            let mut batches = aggregate_bands(&cell, &children, Arc::clone(&context))?;
            while let Some((output, rows)) = batches.try_next().await? {
                buffers[output as usize].push_batch(rows)?;
                tokio::task::consume_budget().await;
            }
            Result::<_>::Ok(buffers)
        };
        Ok(cell.outputs.0.get_or_try_init(compute_outputs).await?[output as usize].read_batches())
    };
    batches.try_flatten_stream().boxed()
}

/// A side output of its child, a [`BandAggregate`] in a cell.
#[derive(Debug, Clone)]
pub struct ReadCellOutput(pub CellOutput);

fn get_cell(node: &Plan) -> Result<&BandAggregate> {
    BandAggregate::find_in(node)
        .ok_or_else(|| internal_datafusion_err!("the child of {} is {}", ReadCellOutput::NAME, node.name()))
}

impl Operator for ReadCellOutput {
    const NAME: &'static str = "BandSideOutputExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        get_cell(&children[0])?.create_schema(self.0, &children[0].children()[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("{:?}", self.0)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let inputs = children[0].children().into_iter().cloned().collect();
        Ok(read_output(get_cell(&children[0])?.clone(), inputs, self.0, context))
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.0)
    }

    fn decode(bytes: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        decode_record(bytes).map(Self)
    }
}
