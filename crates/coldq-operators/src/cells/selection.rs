//! Drops the rows that a cell has read beyond its bounds.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Plan, decode_record, encode_record,
};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::filter::batch_filter;
use futures::StreamExt;

use crate::expressions::specialize_comparisons;

/// A filter with one predicate for each task. A decoded node has only its own task's.
#[derive(Debug, Clone)]
pub struct SelectCell(pub Arc<[Expression]>);

impl Operator for SelectCell {
    const NAME: &'static str = "SelectCellExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let predicate = specialize_comparisons(Arc::clone(&self.0[0]), &children[0].schema())?;
        Ok(children[0].execute(0, context)?.map(move |batch| batch_filter(&batch?, &predicate)).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let parameters = context.encode_expressions(&self.0)?.into_iter().map(Into::into);
        encode_record(&context.add_task_parameters(parameters.collect())?)
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let predicate = context.get_task_parameter(decode_record(bytes)?)?;
        Ok(Self(Arc::new([context.decode_expression(predicate, &children[0].schema())?])))
    }
}
