//! Encodes a stage's plans on the client and decodes them on a worker.
//!
//! A plan is stored as a list of nodes, children first, and not as nested protobuf messages. Several outputs can then
//! share a node, and a worker can replace each node as it decodes it.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use coldq_protocol::StageInput;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{internal_datafusion_err, not_impl_datafusion_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion_proto::physical_plan::{
    DefaultPhysicalExtensionCodec, DefaultPhysicalProtoConverter, PhysicalExtensionCodec, PhysicalPlanDecodeContext,
    PhysicalPlanNodeExt, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::physical_plan_node::PhysicalPlanType;
use datafusion_proto::protobuf::{PhysicalExprNode, PhysicalExtensionNode, PhysicalPlanNode};
use parking_lot::Mutex;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::codec::{Registrations, decode_message};
use crate::routing::RoutingRecord;
use crate::{
    AssignRanges, DecodeContext, EncodeContext, ExchangeInput, Expression, NodeCodec, OperatorCodec, Plan, ReadSamples,
    Relabel, Routing, SampleKeys, SelectBoundaries, TaskEnvironment, decode_record, encode_record,
};

/// One output of a stage. A task runs its outputs' plans one after the other, side outputs last.
#[derive(Debug, Clone)]
pub struct OutputPlan {
    pub plan: Plan,
    pub routing: Routing,
    /// True if `plan` reads state that another output's plan leaves in a shared node.
    pub is_side_output: bool,
}

#[derive(Debug)]
pub struct EncodedProgram {
    pub program: Bytes,
    /// Empty if no node has task parameters.
    pub task_parameters: Vec<Bytes>,
    pub inputs: Vec<StageInput>,
}

#[derive(Serialize, Deserialize)]
struct OutputRecord {
    root_index: usize,
    routing: RoutingRecord,
    is_side_output: bool,
}

#[derive(Serialize, Deserialize)]
enum NodeRecord {
    /// A `PhysicalPlanNode` whose children are references to earlier records.
    BuiltIn(Vec<u8>),
    Custom {
        name: String,
        bytes: Vec<u8>,
        child_indices: Vec<usize>,
    },
}

const EXTENSION_CODEC: &dyn PhysicalExtensionCodec = &DefaultPhysicalExtensionCodec {};

fn find_codec<'a>(codecs: &[&'a dyn NodeCodec], name: &str) -> Option<&'a dyn NodeCodec> {
    let own_codecs = [
        OperatorCodec::<ExchangeInput>::INSTANCE,
        OperatorCodec::<SampleKeys>::INSTANCE,
        OperatorCodec::<Relabel>::INSTANCE,
        OperatorCodec::<ReadSamples>::INSTANCE,
        OperatorCodec::<SelectBoundaries>::INSTANCE,
        OperatorCodec::<AssignRanges>::INSTANCE,
    ];
    codecs.iter().copied().chain(own_codecs).find(|codec| codec.get_node_name() == name)
}

pub fn encode_program(
    outputs: &[OutputPlan],
    task_count: u32,
    time_zone: &str,
    codecs: &[&dyn NodeCodec],
) -> Result<EncodedProgram> {
    let registrations = Mutex::new(Registrations::default());
    let context = EncodeContext { task_count, extension_codec: EXTENSION_CODEC, registrations: &registrations };
    let encoder = NodeEncoder { context, codecs, nodes: Mutex::default(), custom_node_indices: Mutex::default() };
    let outputs = outputs
        .iter()
        .map(|output| {
            Ok(OutputRecord {
                root_index: encoder.encode_tree(&output.plan)?,
                routing: output.routing.encode(&encoder.context)?,
                is_side_output: output.is_side_output,
            })
        })
        .collect::<Result<_>>()?;
    let program =
        encode_record(&Program { time_zone: time_zone.to_owned(), nodes: encoder.nodes.into_inner(), outputs })?.into();

    let Registrations { inputs, parameter_slots } = registrations.into_inner();
    let parameter_count = if parameter_slots.is_empty() { 0 } else { task_count as usize };
    let task_parameters = (0..parameter_count)
        .map(|task_index| {
            let values: Vec<&Bytes> = parameter_slots.iter().map(|slot| &slot[task_index]).collect();
            Ok(encode_record(&values)?.into())
        })
        .collect::<Result<_>>()?;
    Ok(EncodedProgram { program, task_parameters, inputs })
}

/// A program as a worker receives it.
#[derive(Serialize, Deserialize)]
pub struct Program {
    /// The query's time zone, for the task context.
    pub time_zone: String,
    nodes: Vec<NodeRecord>,
    outputs: Vec<OutputRecord>,
}

/// May replace each of DataFusion's nodes, and each expression in them, as a worker decodes it.
#[derive(Clone, Copy)]
pub struct Specializer {
    pub specialize_node: fn(Plan) -> Result<Plan>,
    pub specialize_expression: fn(Expression, &Schema) -> Result<Expression>,
}

impl Program {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
    }

    /// Creates the plans of the task that has `parameters`.
    pub fn decode_outputs(
        &self,
        parameters: &[u8],
        environment: &TaskEnvironment,
        task_context: &TaskContext,
        codecs: &[&dyn NodeCodec],
        Specializer { specialize_node, specialize_expression }: Specializer,
    ) -> Result<Vec<OutputPlan>> {
        let parameter_slots: Vec<Bytes> = if parameters.is_empty() { Vec::new() } else { decode_record(parameters)? };
        let context = DecodeContext {
            environment,
            task_context,
            extension_codec: EXTENSION_CODEC,
            parameter_slots: &parameter_slots,
        };
        let mut nodes: Vec<Plan> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            nodes.push(match node {
                NodeRecord::BuiltIn(bytes) => {
                    specialize_node(decode_message::<PhysicalPlanNode>(bytes)?.try_into_physical_plan_with_context(
                        &PhysicalPlanDecodeContext::new(task_context, EXTENSION_CODEC),
                        &ChildResolver { nodes: &nodes, specialize_expression },
                    )?)?
                }
                NodeRecord::Custom { name, bytes, child_indices } => {
                    let children: Vec<Plan> = child_indices.iter().map(|&index| Arc::clone(&nodes[index])).collect();
                    find_codec(codecs, name)
                        .ok_or_else(|| internal_datafusion_err!("the worker has no codec for plan node {name}"))?
                        .decode_node(bytes, &children, &context)?
                }
            });
        }
        let decode_output = |(output_index, output): (u32, &OutputRecord)| {
            let plan = Arc::clone(&nodes[output.root_index]);
            Ok(OutputPlan {
                routing: output.routing.decode(
                    &plan.schema(),
                    environment.io.count_partitions(output_index),
                    &context,
                )?,
                plan,
                is_side_output: output.is_side_output,
            })
        };
        (0..).zip(&self.outputs).map(decode_output).collect()
    }
}

struct NodeEncoder<'a> {
    context: EncodeContext<'a>,
    codecs: &'a [&'a dyn NodeCodec],
    nodes: Mutex<Vec<NodeRecord>>,
    /// Keyed by the address of the node.
    custom_node_indices: Mutex<HashMap<usize, usize>>,
}

impl NodeEncoder<'_> {
    /// Appends the records of `plan` and returns the index of its root.
    #[recursive::recursive]
    fn encode_tree(&self, plan: &Plan) -> Result<usize> {
        let Some(codec) = find_codec(self.codecs, plan.name()) else {
            let node = PhysicalPlanNode::try_from_physical_plan_with_converter(Arc::clone(plan), EXTENSION_CODEC, self)
                .map_err(|error| {
                    let cause: String = error.to_string().chars().take(300).collect();
                    not_impl_datafusion_err!("operator {} cannot be sent to workers: {cause}", plan.name())
                })?;
            return Ok(self.push_record(NodeRecord::BuiltIn(node.encode_to_vec())));
        };
        let address = Arc::as_ptr(plan).addr();
        if let Some(&index) = self.custom_node_indices.lock().get(&address) {
            return Ok(index);
        }
        let child_indices = plan.children().into_iter().map(|child| self.encode_tree(child)).collect::<Result<_>>()?;
        let bytes = codec.encode_node(plan, &self.context)?;
        let index = self.push_record(NodeRecord::Custom { name: plan.name().to_owned(), bytes, child_indices });
        self.custom_node_indices.lock().insert(address, index);
        Ok(index)
    }

    fn push_record(&self, record: NodeRecord) -> usize {
        let mut nodes = self.nodes.lock();
        nodes.push(record);
        nodes.len() - 1
    }
}

struct ChildResolver<'a> {
    nodes: &'a [Plan],
    specialize_expression: fn(Expression, &Schema) -> Result<Expression>,
}

impl PhysicalProtoConverterExtension for NodeEncoder<'_> {
    fn proto_to_execution_plan(&self, _: &PhysicalPlanNode, _: &PhysicalPlanDecodeContext<'_>) -> Result<Plan> {
        Err(internal_datafusion_err!("the program encoder cannot decode"))
    }

    fn execution_plan_to_proto(&self, plan: &Plan, _: &dyn PhysicalExtensionCodec) -> Result<PhysicalPlanNode> {
        let reference = PhysicalExtensionNode { node: encode_record(&self.encode_tree(plan)?)?, ..Default::default() };
        Ok(PhysicalPlanNode { physical_plan_type: Some(PhysicalPlanType::Extension(reference)) })
    }

    fn proto_to_physical_expr(
        &self,
        _: &PhysicalExprNode,
        _: &Schema,
        _: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Expression> {
        Err(internal_datafusion_err!("the program encoder cannot decode"))
    }

    fn physical_expr_to_proto(
        &self,
        expression: &Expression,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        DefaultPhysicalProtoConverter {}.physical_expr_to_proto(expression, codec)
    }
}

impl PhysicalProtoConverterExtension for ChildResolver<'_> {
    fn proto_to_execution_plan(&self, proto: &PhysicalPlanNode, _: &PhysicalPlanDecodeContext<'_>) -> Result<Plan> {
        let Some(PhysicalPlanType::Extension(reference)) = &proto.physical_plan_type else {
            return Err(internal_datafusion_err!("a child plan is not a reference to an earlier node"));
        };
        Ok(Arc::clone(&self.nodes[decode_record::<usize>(&reference.node)?]))
    }

    fn execution_plan_to_proto(&self, _: &Plan, _: &dyn PhysicalExtensionCodec) -> Result<PhysicalPlanNode> {
        Err(internal_datafusion_err!("the program decoder cannot encode"))
    }

    fn proto_to_physical_expr(
        &self,
        proto: &PhysicalExprNode,
        schema: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Expression> {
        let expression = DefaultPhysicalProtoConverter {}.proto_to_physical_expr(proto, schema, context)?;
        (self.specialize_expression)(expression, schema)
    }

    fn physical_expr_to_proto(&self, _: &Expression, _: &dyn PhysicalExtensionCodec) -> Result<PhysicalExprNode> {
        Err(internal_datafusion_err!("the program decoder cannot encode"))
    }
}
