//! Divides the rows of each cell among adjacent partitions of an exchange.

use std::sync::Arc;

use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Expression, Operator, Partitioner, Plan, Routing, decode_record,
    encode_record,
};
use datafusion::arrow::array::{AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::{SchemaRef, UInt32Type};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;

/// Replaces the last column, a cell's index, by `index * bucket_count` plus the hash bucket of `keys`.
///
/// Unlike a hash of both, this keeps the partitions of a producer together, so that only a few consumers read it.
#[derive(Debug, Clone)]
pub struct DivideCells {
    pub keys: Vec<Expression>,
    pub bucket_count: u32,
}

impl Operator for DivideCells {
    const NAME: &'static str = "DivideCellsExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        Ok(children[0].schema())
    }

    fn describe_parameters(&self) -> String {
        format!("bucket_count={}", self.bucket_count)
    }

    fn execute(&self, children: &[Plan], _: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let routing = Routing { partitioner: Partitioner::Hash(self.keys.clone()), partition_count: self.bucket_count };
        let divide_batch = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let Some(buckets) = routing.compute_partitions(&batch)? else { return Ok(batch) };
            let (schema, mut columns, _) = batch.into_parts();
            let cells = columns.last_mut().expect("the rows have a cell");
            let pairs = std::iter::zip(cells.as_primitive::<UInt32Type>().values(), &buckets);
            *cells = Arc::new(UInt32Array::from_iter_values(
                pairs.map(|(cell, bucket)| cell * routing.partition_count + bucket),
            ));
            Ok(RecordBatch::try_new(schema, columns)?)
        };
        Ok(children[0].execute(0, context)?.map(divide_batch).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&(context.encode_expressions(&self.keys)?, self.bucket_count))
    }

    fn decode(bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (keys, bucket_count): (Vec<Vec<u8>>, _) = decode_record(bytes)?;
        Ok(Self { keys: context.decode_expressions(&keys, &children[0].schema())?, bucket_count })
    }
}
