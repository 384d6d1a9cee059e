//! The leaf that reads committed outputs of earlier stages.

use std::fmt;
use std::sync::{Arc, OnceLock};

use coldq_protocol::{StageInput, TaskIo};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};

use crate::{BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record, wrap_task_error};

/// Emits the rows of all `sources`, which have the same column types, in no particular order.
#[derive(Clone)]
pub struct ExchangeInput {
    sources: Vec<StageInput>,
    /// Replaces `sources` once the stages are numbered. Rebuilding the plans would separate the nodes that they share.
    numbered_sources: OnceLock<Vec<StageInput>>,
    schema: SchemaRef,
    /// Set on a worker: the exchange, and the indices there of the inputs that this task reads.
    reader: Option<(Arc<dyn TaskIo>, Vec<u32>)>,
}

impl ExchangeInput {
    pub fn new(sources: Vec<StageInput>, schema: SchemaRef) -> Self {
        Self { sources, numbered_sources: OnceLock::new(), schema, reader: None }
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
        let (io, input_indices) =
            self.reader.as_ref().ok_or_else(|| internal_datafusion_err!("an exchange can be read only on a worker"))?;
        let batches = futures::stream::select_all(input_indices.iter().map(|&input_index| io.read_input(input_index)));
        Ok(batches.map_err(wrap_task_error).map(move |batch| crate::relabel_batch(batch?, &schema)).boxed())
    }

    fn encode(&self, context: &EncodeContext<'_>) -> Result<Vec<u8>> {
        let sources: Vec<u32> = self.get_sources().iter().map(|&source| context.add_input(source)).collect();
        encode_record(&(sources, context.encode_schema(&self.schema)?))
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (input_indices, schema): (Vec<u32>, Vec<u8>) = decode_record(bytes)?;
        let reader = Some((Arc::clone(&context.environment.io), input_indices));
        Ok(Self { reader, ..Self::new(Vec::new(), context.decode_schema(&schema)?) })
    }
}
