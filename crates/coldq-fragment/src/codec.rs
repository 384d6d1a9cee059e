//! The interface through which custom plan nodes serialize themselves.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coldq_aws::ObjectStore;
use coldq_protocol::{StageInput, TaskIo};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{internal_datafusion_err, internal_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion_proto::physical_plan::{
    DefaultPhysicalProtoConverter, PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf;
use parking_lot::Mutex;
use prost::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Expression, PieceCursor, Plan};

/// Serializes one type of node. The node's children are serialized separately.
///
/// A custom node that occurs several times in one program as the same `Arc` is decoded once, so the plans of several
/// outputs can share its state.
pub trait NodeCodec: Debug + Send + Sync {
    /// Equals `ExecutionPlan::name` of the nodes that this codec handles.
    fn get_node_name(&self) -> &'static str;

    fn encode_node(&self, node: &Plan, context: &EncodeContext<'_>) -> Result<Vec<u8>>;

    fn decode_node(&self, bytes: &[u8], children: &[Plan], context: &DecodeContext<'_>) -> Result<Plan>;
}

#[derive(Debug, Default)]
pub struct ScanCounters {
    pub bytes_scanned: AtomicU64,
    pub rows_scanned: AtomicU64,
    /// Of the scans that have started, before page pruning.
    pub assigned_bytes: AtomicU64,
    pub assigned_row_count: AtomicU64,
    /// Assigned rows that have been decoded or skipped.
    pub passed_row_count: AtomicU64,
    /// The read-ahead that scans have asked for before their execution.
    pub early_bytes: AtomicU64,
}

impl ScanCounters {
    /// Returns the finished fraction of the scans, of which fetching makes up a tenth. It runs far ahead of decoding,
    /// so with more weight, the rate of a task that is short of CPU time would predict too early an end.
    pub fn compute_progress(&self) -> f64 {
        let divide = |part: &AtomicU64, total: &AtomicU64| {
            (part.load(Ordering::Relaxed) as f64 / total.load(Ordering::Relaxed).max(1) as f64).min(1.0)
        };
        let row_fraction = divide(&self.passed_row_count, &self.assigned_row_count);
        row_fraction + 0.1 * (divide(&self.bytes_scanned, &self.assigned_bytes) - row_fraction).max(0.0)
    }
}

/// What the nodes of one attempt may use on a worker.
#[derive(Clone)]
pub struct TaskEnvironment {
    pub piece: Arc<PieceCursor>,
    pub store: Arc<dyn ObjectStore>,
    pub io: Arc<dyn TaskIo>,
    pub scan_counters: Arc<ScanCounters>,
}

/// What the nodes of one program have registered while they were encoded.
#[derive(Debug, Default)]
pub(crate) struct Registrations {
    pub inputs: Vec<StageInput>,
    /// Indexed by slot, then by task.
    pub parameter_slots: Vec<Vec<Bytes>>,
}

pub struct EncodeContext<'a> {
    pub(crate) task_count: u32,
    pub(crate) extension_codec: &'a dyn PhysicalExtensionCodec,
    pub(crate) registrations: &'a Mutex<Registrations>,
}

impl EncodeContext<'_> {
    pub fn get_task_count(&self) -> u32 {
        self.task_count
    }

    /// Registers one value for each task, and returns the slot for [`DecodeContext::get_task_parameter`].
    pub fn add_task_parameters(&self, values: Vec<Bytes>) -> Result<u32> {
        if values.len() != self.task_count as usize {
            return internal_err!("a node has {} task parameters, but task_count={}", values.len(), self.task_count);
        }
        let slots = &mut self.registrations.lock().parameter_slots;
        slots.push(values);
        Ok(slots.len() as u32 - 1)
    }

    /// Registers an input of the stage, and returns its index for [`TaskIo::read_input`].
    pub fn add_input(&self, input: StageInput) -> u32 {
        let inputs = &mut self.registrations.lock().inputs;
        let input_index = inputs.iter().position(|existing| *existing == input).unwrap_or_else(|| {
            inputs.push(input);
            inputs.len() - 1
        });
        input_index as u32
    }

    pub fn encode_expression(&self, expression: &Expression) -> Result<Vec<u8>> {
        Ok(DefaultPhysicalProtoConverter {}.physical_expr_to_proto(expression, self.extension_codec)?.encode_to_vec())
    }

    pub fn encode_expressions(&self, expressions: &[Expression]) -> Result<Vec<Vec<u8>>> {
        expressions.iter().map(|expression| self.encode_expression(expression)).collect()
    }

    pub fn encode_schema(&self, schema: &Schema) -> Result<Vec<u8>> {
        Ok(protobuf::Schema::try_from(schema)?.encode_to_vec())
    }
}

pub struct DecodeContext<'a> {
    pub environment: &'a TaskEnvironment,
    pub task_context: &'a TaskContext,
    pub(crate) extension_codec: &'a dyn PhysicalExtensionCodec,
    pub(crate) parameter_slots: &'a [Bytes],
}

impl DecodeContext<'_> {
    /// Returns this task's value of those registered with [`EncodeContext::add_task_parameters`].
    pub fn get_task_parameter(&self, slot: u32) -> Result<&Bytes> {
        let slot_count = self.parameter_slots.len();
        self.parameter_slots
            .get(slot as usize)
            .ok_or_else(|| internal_datafusion_err!("task parameter slot={slot} is not below slot_count={slot_count}"))
    }

    pub fn decode_expression(&self, bytes: &[u8], input_schema: &Schema) -> Result<Expression> {
        let context = PhysicalPlanDecodeContext::new(self.task_context, self.extension_codec);
        DefaultPhysicalProtoConverter {}.proto_to_physical_expr(&decode_message(bytes)?, input_schema, &context)
    }

    pub fn decode_expressions(&self, encoded: &[Vec<u8>], input_schema: &Schema) -> Result<Vec<Expression>> {
        encoded.iter().map(|bytes| self.decode_expression(bytes, input_schema)).collect()
    }

    pub fn decode_schema(&self, bytes: &[u8]) -> Result<SchemaRef> {
        Ok(Arc::new(Schema::try_from(&decode_message::<protobuf::Schema>(bytes)?)?))
    }
}

/// Serializes a node's own fields.
pub fn encode_record(record: &impl Serialize) -> Result<Vec<u8>> {
    postcard::to_stdvec(record).map_err(|error| internal_datafusion_err!("cannot encode a plan record: {error}"))
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| internal_datafusion_err!("cannot decode a plan record: {error}"))
}

pub(crate) fn decode_message<T: Message + Default>(bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|error| internal_datafusion_err!("cannot decode a plan message: {error}"))
}
