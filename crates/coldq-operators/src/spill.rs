//! What operators need when their input may exceed memory.

use std::sync::Arc;

use coldq_fragment::{BatchStream, Operator, Plan, create_plan_properties};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::config::SpillCompression;
use datafusion::common::internal_datafusion_err;
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::{PlanProperties, SpillManager};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::batches::compact_batch;
use crate::{SpillDisk, get_slice_memory_size};

/// Partitioning again cannot shrink the rows of one key.
pub(crate) const MAX_SPILL_DEPTH: u64 = 2;

/// Returns the size of the task's memory pool, divided by `divisor`.
pub(crate) fn get_memory_share(context: &TaskContext, divisor: usize) -> usize {
    match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(limit_bytes) => limit_bytes / divisor,
        MemoryLimit::Infinite | MemoryLimit::Unknown => usize::MAX / divisor,
    }
}

pub(crate) fn create_spill_manager(schema: SchemaRef, context: &TaskContext) -> SpillManager {
    let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
    SpillManager::new(context.runtime_env(), metrics, schema)
        .with_compression_type(context.session_config().spill_compression())
}

/// Returns the manager for the next file. Once an eighth of the disk is used, space matters more than speed.
pub(crate) fn adapt_compression(manager: &SpillManager, disk: Option<&SpillDisk>) -> SpillManager {
    match disk.is_some_and(|disk| disk.get_used_bytes() > disk.get_max_bytes() / 8) {
        true => manager.clone().with_compression_type(SpillCompression::Zstd),
        false => manager.clone(),
    }
}

/// Memory for one operator, which leaves a third of the pool to the other operators of its task.
pub(crate) struct MemoryBudget {
    reservation: MemoryReservation,
    max_bytes: usize,
}

impl MemoryBudget {
    pub fn new(operator_name: &str, context: &TaskContext) -> Self {
        let max_bytes = get_memory_share(context, 3) * 2;
        Self { reservation: MemoryConsumer::new(operator_name).register(context.memory_pool()), max_bytes }
    }

    /// Shares the budget with operators that hold `byte_count` bytes for as long as this one runs.
    pub fn deduct_bytes(self, byte_count: usize) -> Self {
        Self { max_bytes: self.max_bytes.saturating_sub(byte_count), ..self }
    }

    /// Reserves `byte_count` bytes in total, and returns false if they are not available.
    pub fn try_resize(&mut self, byte_count: usize) -> bool {
        byte_count <= self.max_bytes && self.reservation.try_resize(byte_count).is_ok()
    }

    pub fn into_reservation(self) -> MemoryReservation {
        self.reservation
    }

    pub fn release_bytes(&mut self, byte_count: usize) {
        self.reservation.shrink(byte_count.min(self.reservation.size()));
    }
}

pub(crate) enum BufferedInput {
    /// All rows, and the memory that is reserved for processing them.
    Complete(Vec<RecordBatch>, MemoryBudget),
    /// All rows, of which only the first are in memory.
    TooLarge(BatchStream),
}

/// Reads `input` while memory suffices for its rows, for concatenating one column at a time, and for `extra_bytes_per_row`.
pub(crate) async fn buffer_input(
    input: &Plan,
    extra_bytes_per_row: usize,
    context: &Arc<TaskContext>,
) -> Result<BufferedInput> {
    buffer_input_within(input, extra_bytes_per_row, MemoryBudget::new(input.name(), context), context).await
}

/// Like [`buffer_input`], with the memory of `budget`.
pub(crate) async fn buffer_input_within(
    input: &Plan,
    extra_bytes_per_row: usize,
    mut budget: MemoryBudget,
    context: &Arc<TaskContext>,
) -> Result<BufferedInput> {
    let mut remaining_batches = input.execute(0, Arc::clone(context))?;
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while let Some(batch) = remaining_batches.try_next().await? {
        let row_bytes = get_slice_memory_size(&batch)?;
        let column_bytes = 2 * row_bytes / batch.num_columns().max(2);
        byte_count += row_bytes + column_bytes + extra_bytes_per_row * batch.num_rows();
        batches.push(compact_batch(batch)?);
        if !budget.try_resize(byte_count) {
            return Ok(BufferedInput::TooLarge(stream::iter(batches).map(Ok).chain(remaining_batches).boxed()));
        }
    }
    Ok(BufferedInput::Complete(batches, budget))
}

/// A leaf that emits one stream, once.
#[derive(Clone)]
pub(crate) struct StreamSource {
    batches: Arc<Mutex<Option<BatchStream>>>,
    properties: Arc<PlanProperties>,
}

impl StreamSource {
    pub fn create_plan(batches: BatchStream, schema: SchemaRef) -> Result<Plan> {
        Self { batches: Arc::new(Mutex::new(Some(batches))), properties: create_plan_properties(schema) }
            .into_plan(Vec::new())
    }

    /// Returns a plan with the properties of `original`, such as its ordering. `batches` must have them.
    pub fn create_plan_like(batches: BatchStream, original: &Plan) -> Result<Plan> {
        Self { batches: Arc::new(Mutex::new(Some(batches))), properties: Arc::clone(original.properties()) }
            .into_plan(Vec::new())
    }
}

impl std::fmt::Debug for StreamSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl Operator for StreamSource {
    const NAME: &'static str = "StreamSourceExec";

    fn get_schema(&self, _: &[Plan]) -> Result<SchemaRef> {
        Ok(Arc::clone(self.properties.eq_properties.schema()))
    }

    fn get_properties(&self, _: &[Plan]) -> Result<Arc<PlanProperties>> {
        Ok(Arc::clone(&self.properties))
    }

    fn execute(&self, _: &[Plan], _: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        self.batches.lock().take().ok_or_else(|| internal_datafusion_err!("{} was executed twice", Self::NAME))
    }
}
