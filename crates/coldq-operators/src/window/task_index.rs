//! Labels rows with the task that emits them.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record};
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;

/// Appends a `UInt32` column with the index of the running task.
#[derive(Debug, Clone, Default)]
pub struct AppendTaskIndex {
    task_index: u32,
}

impl Operator for AppendTaskIndex {
    const NAME: &'static str = "AppendTaskIndexExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        let mut fields = children[0].schema().fields().to_vec();
        fields.push(Arc::new(Field::new("task_index", DataType::UInt32, false)));
        Ok(Arc::new(Schema::new(fields)))
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let task_index = self.task_index;
        let append_column = move |batch: Result<RecordBatch>| {
            let (_, mut columns, row_count) = batch?.into_parts();
            columns.push(Arc::new(UInt32Array::from_value(task_index, row_count)));
            Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
        };
        Ok(children[0].execute(0, context)?.map(append_column).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let task_indices = (0..context.get_task_count()).map(|task_index| Ok(encode_record(&task_index)?.into()));
        encode_record(&context.add_task_parameters(task_indices.collect::<Result<_>>()?)?)
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { task_index: decode_record(context.get_task_parameter(decode_record(bytes)?)?)? })
    }
}
