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
    sources: Vec<ExchangeSource>,
    /// Replaces `sources` once the stages are numbered. Rebuilding the plans would separate the nodes that they share.
    numbered_sources: OnceLock<Vec<ExchangeSource>>,
    schema: SchemaRef,
    /// Set on a worker: the exchange, and the indices there of the inputs that this task reads.
    reader: Option<(Arc<dyn TaskIo>, Vec<u32>)>,
}

#[derive(Debug, Clone, Copy)]
pub struct ExchangeSource {
    pub input: StageInput,
    /// Tasks with this index or a higher one skip the source: an aligned producer may be narrower than its consumer.
    pub reader_count: u32,
}

impl From<StageInput> for ExchangeSource {
    fn from(input: StageInput) -> Self {
        Self { input, reader_count: u32::MAX }
    }
}

impl ExchangeInput {
    pub fn new(sources: Vec<ExchangeSource>, schema: SchemaRef) -> Self {
        Self { sources, numbered_sources: OnceLock::new(), schema, reader: None }
    }

    /// Replaces each source's provisional stage index by its final one. Only the first call has an effect.
    pub fn number_stages(&self, mut get_final_index: impl FnMut(u32) -> Result<u32>) -> Result<()> {
        let mut sources = self.sources.clone();
        for source in &mut sources {
            source.input.stage_index = get_final_index(source.input.stage_index)?;
        }
        self.numbered_sources.get_or_init(|| sources);
        Ok(())
    }

    fn get_sources(&self) -> &[ExchangeSource] {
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
        let describe_source = |source: &ExchangeSource| match source.input.output_index {
            0 => format!("stage {}", source.input.stage_index),
            output_index => format!("stage {} output {output_index}", source.input.stage_index),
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
        let sources: Vec<(u32, u32)> =
            self.get_sources().iter().map(|source| (context.add_input(source.input), source.reader_count)).collect();
        encode_record(&(sources, context.encode_schema(&self.schema)?))
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        let (sources, schema): (Vec<(u32, u32)>, Vec<u8>) = decode_record(bytes)?;
        let task_index = context.environment.task_index;
        let input_indices =
            sources.iter().filter(|(_, reader_count)| task_index < *reader_count).map(|source| source.0);
        let reader = Some((Arc::clone(&context.environment.io), input_indices.collect()));
        Ok(Self { reader, ..Self::new(Vec::new(), context.decode_schema(&schema)?) })
    }
}
