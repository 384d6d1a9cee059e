//! Runs a plan once for several readers in one task.

use std::sync::Arc;

use coldq_fragment::{BatchStream, DecodeContext, EncodeContext, Operator, Plan};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt};
use tokio::sync::OnceCell;

use crate::batch_buffer::BatchBuffer;

/// Every execution emits the same rows, which the first one reads from its child.
#[derive(Clone, Default)]
pub struct BufferRows(Arc<OnceCell<BatchBuffer>>);

impl std::fmt::Debug for BufferRows {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl Operator for BufferRows {
    const NAME: &'static str = "BufferRowsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let (buffer, input) = (Arc::clone(&self.0), Arc::clone(&children[0]));
        let batches = async move {
            let read_input =
                || async { BatchBuffer::collect_batches(input.execute(0, Arc::clone(&context))?, &context).await };
            Ok(buffer.get_or_try_init(read_input).await?.read_batches())
        };
        Ok(batches.try_flatten_stream().boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn decode(_: &[u8], _: &[Plan], _: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self::default())
    }
}
