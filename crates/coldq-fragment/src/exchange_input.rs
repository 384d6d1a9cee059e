//! The leaf that reads committed outputs of earlier stages.

use std::fmt;
use std::sync::{Arc, OnceLock};

use coldq_protocol::{Distribution, StageInput, TaskIo};
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};

use crate::routing::RoutingRecord;
use crate::{
    BatchStream, DecodeContext, EncodeContext, Operator, PieceCursor, Plan, Routing, decode_record, encode_record,
    wrap_task_error,
};

/// Emits the rows of all `sources`, which have the same column types, in no particular order.
#[derive(Clone)]
pub struct ExchangeInput {
    sources: Vec<StageInput>,
    /// Replaces `sources` once the stages are numbered. Rebuilding the plans would separate the nodes that they share.
    numbered_sources: OnceLock<Vec<StageInput>>,
    /// For each source that is read by partition, how its producers computed the partitions.
    routings: OnceLock<Vec<Option<Routing>>>,
    schema: SchemaRef,
    /// Set on a worker.
    reader: Option<Reader>,
}

#[derive(Clone)]
struct Reader {
    io: Arc<dyn TaskIo>,
    cursor: Arc<PieceCursor>,
    /// For each source, its index among the task's inputs and its entry of [`ExchangeInput::routings`].
    inputs: Vec<(u32, Option<Routing>)>,
}

/// Returns the rows of `batch` that are in the partitions of the running piece, and samples them.
fn select_partitions(mut batch: RecordBatch, routing: &Routing, cursor: &PieceCursor) -> Result<RecordBatch> {
    if let Some(range) = cursor.piece.get_partitions()
        && let Some(partitions) = routing.compute_partitions(&batch)?
    {
        let mask = BooleanBuffer::collect_bool(partitions.len(), |index| range.contains(&partitions[index]));
        batch = filter_record_batch(&batch, &BooleanArray::from(mask))?;
    }
    cursor.partition_sample.lock().add_batch(&batch, routing)?;
    Ok(batch)
}

impl ExchangeInput {
    pub fn new(sources: Vec<StageInput>, schema: SchemaRef) -> Self {
        Self { sources, numbered_sources: OnceLock::new(), routings: OnceLock::new(), schema, reader: None }
    }

    /// Replaces each source's provisional stage index by its final one. Only the first call has an effect.
    pub fn number_stages(&self, mut get_final_index: impl FnMut(u32) -> Result<u32>) -> Result<()> {
        let mut sources = self.sources.clone();
        for source in &mut sources {
            source.stage_index = get_final_index(source.stage_index)?;
        }
        self.numbered_sources.get_or_init(|| sources);
        Ok(())
    }

    /// Lets pieces select their partitions. `get_routing` returns that of a numbered source's output.
    pub fn declare_routings(&self, get_routing: impl Fn(&StageInput) -> Routing) {
        let find_routing = |source: &StageInput| {
            Some(get_routing(source))
                .filter(|routing| source.distribution == Distribution::Partitioned && routing.partition_count > 1)
        };
        self.routings.get_or_init(|| self.get_sources().iter().map(find_routing).collect());
    }

    pub fn get_sources(&self) -> &[StageInput] {
        self.numbered_sources.get().unwrap_or(&self.sources)
    }
}

impl fmt::Debug for ExchangeInput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.get_sources()).finish()
    }
}

impl Operator for ExchangeInput {
    const NAME: &'static str = "ExchangeInputExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(&self.schema))
    }

    fn describe_parameters(&self) -> String {
        let describe_source = |source: &StageInput| match source.output_index {
            0 => format!("stage {}", source.stage_index),
            output_index => format!("stage {} output {output_index}", source.stage_index),
        };
        self.get_sources().iter().map(describe_source).collect::<Vec<_>>().join(", ")
    }

    fn execute(&self, _: &[Plan], schema: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        let Reader { io, cursor, inputs } =
            self.reader.as_ref().ok_or_else(|| internal_datafusion_err!("an exchange can be read only on a worker"))?;
        let read_input = |(input_index, routing): (u32, Option<Routing>)| {
            let (schema, cursor) = (Arc::clone(&schema), Arc::clone(cursor));
            io.read_input(input_index).map_err(wrap_task_error).map(move |batch| {
                let batch = crate::relabel_batch(batch?, &schema)?;
                routing.iter().try_fold(batch, |batch, routing| select_partitions(batch, routing, &cursor))
            })
        };
        let batches = futures::stream::select_all(inputs.iter().cloned().map(read_input));
        Ok(batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let encode_source = |(index, &source): (usize, &StageInput)| {
            let routing = self.routings.get().and_then(|routings| routings[index].as_ref());
            Ok((
                context.add_input(source),
                routing
                    .map(|routing| Result::<_>::Ok((routing.encode(context)?, routing.partition_count)))
                    .transpose()?,
            ))
        };
        let sources =
            self.get_sources().iter().enumerate().map(encode_source).collect::<Result<Vec<SourceRecord>>>()?;
        encode_record(&(sources, context.encode_schema(&self.schema)?))
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (sources, schema): (Vec<SourceRecord>, Vec<u8>) = decode_record(bytes)?;
        let schema = context.decode_schema(&schema)?;
        let decode_source = |(input_index, routing): SourceRecord| {
            Ok((input_index, routing.map(|(routing, count)| routing.decode(&schema, count, context)).transpose()?))
        };
        let (io, cursor) = (Arc::clone(&context.environment.io), Arc::clone(&context.environment.piece));
        let reader =
            Some(Reader { io, cursor, inputs: sources.into_iter().map(decode_source).collect::<Result<_>>()? });
        Ok(Self { reader, ..Self::new(Vec::new(), schema) })
    }
}

/// An input's index, and its routing with the partition count.
type SourceRecord = (u32, Option<(RoutingRecord, u32)>);
