//! Turns a stage graph into a plan: validates it, assigns workers and scratch buckets, and packs its blobs.

use bytes::Bytes;
use coldq_protocol::{Deployment, QueryRecord, Stage, StageGraph, StageInput};

use super::assignment::assign_workers;
use super::blobs::BlobCompressor;
use super::{BlobLayout, Blobs, LaunchTree, OutputPlan, Plan, SharedPayload, StagePlan, encode_schema, list_edges};
use crate::{Policy, QueryRequest, RuntimeError};

/// A prefix serves a burst of 5,500 reads. The rest is left for polling and for other queries.
const MAX_SHARD_READ_COUNT: u32 = 2600;
/// One LIST returns at most 1,000 keys, and a long page is slow to parse.
const MAX_SHARD_SIZE: u32 = 256;
/// A query uses one bucket for this many slice reads or this many tasks. Deleting scratch takes one LIST a bucket.
const READ_COUNT_PER_BUCKET: u64 = 500;
const TASK_COUNT_PER_BUCKET: u64 = 32;
/// A read of a large slice is split into ranges of about this size.
const BYTES_PER_READ: u64 = 4 << 20;
/// Uploading this much takes the client 40 ms, about as long as the GET that it saves the workers.
const MAX_CLIENT_PAYLOAD_BYTES: usize = 2 << 20;
/// A third of the limit for an `Event`, which leaves a margin for base64.
const MAX_PAYLOAD_BYTES: usize = 320 << 10;
/// A race triples the final task's work, so it is limited to tasks below these figures.
const MAX_RACED_TASK_SECONDS: f64 = 0.3;
const MAX_RACED_PRODUCER_COUNT: u32 = 500;
const MAX_RACED_INPUT_BYTES: u64 = 32 << 20;
/// A worker's second call follows its first after 4 ms for each worker. Beyond this count it would rarely win.
const MAX_RACED_WORKER_COUNT: u32 = 32;

pub struct CompiledPlan {
    pub plan: Plan,
    /// What the client's payloads are made from.
    pub payload: SharedPayload,
    /// The chunks of the objects that must be written to [`Plan::locate_blob_part`].
    pub blob_parts: Vec<Vec<Bytes>>,
}

pub fn compile_plan(
    graph: &StageGraph,
    record: &QueryRecord,
    request: &QueryRequest,
    deployment: &Deployment,
    policy: &Policy,
) -> Result<CompiledPlan, RuntimeError> {
    validate_graph(graph).map_err(RuntimeError::InvalidGraph)?;
    let mut compressor = BlobCompressor::new();
    let mut blobs = Blobs::default();
    let mut stages = Vec::new();
    for stage in &graph.stages {
        stages.push(convert_stage(stage, blobs.0.len() as u32)?);
        for blob in std::iter::once(&stage.program).chain(&stage.task_parameters) {
            blobs.0.insert(blobs.0.len() as u32, compressor.compress_blob(blob));
        }
    }
    let result_stage_index = stages.len() as u32 - 1;
    append_manifest_stage(&mut stages);
    // Without a client to supervise them, the finishers replace each other.
    let worker_count = assign_workers(&mut stages).max(if request.is_detached { super::MAX_FINISHER_COUNT } else { 1 });
    let bucket_count = assign_buckets(&mut stages).min(deployment.scratch_bucket_count);
    let final_stage = &stages[stages.len() - 1];
    let producers = final_stage.inputs.iter().map(|input| &stages[input.stage_index as usize]);
    let producer_count: u32 = producers.clone().map(|producer| producer.task_count).sum();
    // Commits of the result stage name its files, and do not hold them.
    let outputs = producers.filter(|_| !final_stage.outputs.is_empty()).flat_map(|producer| &producer.outputs);
    let input_bytes = outputs.map(|output| output.estimated_bytes).fold(0, u64::saturating_add);
    let is_final_task_cheap = !final_stage.has_parameters
        && (1..=MAX_RACED_PRODUCER_COUNT).contains(&producer_count)
        && input_bytes <= MAX_RACED_INPUT_BYTES
        && final_stage.estimated_task_seconds <= MAX_RACED_TASK_SECONDS;
    let is_query_cheap =
        worker_count == 1 && stages.len() == 1 && final_stage.estimated_task_seconds <= MAX_RACED_TASK_SECONDS;
    let is_query_narrow = (2..=MAX_RACED_WORKER_COUNT).contains(&worker_count) && !request.is_detached;
    let mut plan = Plan {
        query_id: record.query_id,
        deployment: deployment.clone(),
        policy: policy.clone(),
        started_unix_ms: record.started_unix_ms,
        launched_unix_ms: record.query_id.get_created_unix_ms(),
        deadline_unix_ms: record.deadline_unix_ms,
        cost_limit_dollars: record.cost_limit_dollars,
        records_timeline: request.records_timeline,
        planning_usage: request.planning_usage,
        worker_count,
        tree: LaunchTree::new(worker_count),
        bucket_count,
        stages,
        result_stage_index,
        is_final_task_raced: policy.races_final_task && is_final_task_cheap,
        is_launch_raced: policy.races_final_task && (is_query_cheap || is_query_narrow),
        blob_layout: BlobLayout::default(),
    };
    let blob_parts = select_inline_blobs(&mut plan, &mut blobs);
    let encoded_plan = compressor.compress_blob(&postcard::to_stdvec(&plan).expect("a plan is serializable"));
    Ok(CompiledPlan { plan, payload: SharedPayload { plan: encoded_plan, blobs }, blob_parts })
}

fn validate_graph(graph: &StageGraph) -> Result<(), String> {
    let result_stage = graph.stages.last().ok_or("it has no stage")?;
    if !matches!(&result_stage.outputs[..], [output] if output.slice_count == 1) {
        return Err("the last stage must have one output with slice_count=1".into());
    }
    for (stage_index, stage) in graph.stages.iter().enumerate() {
        let (task_count, parameter_count) = (stage.task_count as usize, stage.task_parameters.len());
        if task_count == 0 || ![0, task_count].contains(&parameter_count) {
            return Err(format!("stage {stage_index} has task_count={task_count} and {parameter_count} parameters"));
        }
        if stage.outputs.is_empty() || stage.outputs.iter().any(|output| output.slice_count == 0) {
            return Err(format!("stage {stage_index} has no output, or one with slice_count=0"));
        }
        let is_valid = |input: &&StageInput| {
            let producer = graph.stages[..stage_index].get(input.stage_index as usize);
            producer.is_some_and(|producer| (input.output_index as usize) < producer.outputs.len())
                && input.group_size > 0
                && input.interleave > 0
        };
        if let Some(input) = stage.inputs.iter().find(|input| !is_valid(input)) {
            return Err(format!("stage {stage_index} has the input {input:?}"));
        }
    }
    Ok(())
}

fn convert_stage(stage: &Stage, program_blob_index: u32) -> Result<StagePlan, RuntimeError> {
    let outputs = stage.outputs.iter().map(|output| {
        let schema = encode_schema(&output.schema).map_err(|error| RuntimeError::InvalidGraph(error.to_string()))?;
        Ok(OutputPlan { schema, slice_count: output.slice_count, estimated_bytes: output.estimated_bytes })
    });
    let estimated_seconds = stage.estimated_task_seconds;
    Ok(StagePlan {
        label: stage.label.clone(),
        task_count: stage.task_count,
        first_worker_index: 0,
        program_kind: stage.program_kind,
        program_blob_index,
        has_parameters: !stage.task_parameters.is_empty(),
        inputs: stage.inputs.clone(),
        outputs: outputs.collect::<Result<_, RuntimeError>>()?,
        is_splittable: stage.is_splittable,
        estimated_task_seconds: if estimated_seconds.is_nan() { 1.0 } else { estimated_seconds.clamp(0.0, 900.0) },
        shard_size: 1,
        first_bucket_index: 0,
    })
}

fn append_manifest_stage(stages: &mut Vec<StagePlan>) {
    let stage_index = stages.len() as u32 - 1;
    let result_stage = &stages[stage_index as usize];
    if result_stage.task_count > 1 {
        stages.push(StagePlan {
            label: "manifest".into(),
            task_count: 1,
            has_parameters: false,
            inputs: vec![StageInput {
                stage_index,
                output_index: 0,
                group_size: result_stage.task_count,
                interleave: 1,
            }],
            outputs: Vec::new(),
            is_splittable: false,
            estimated_task_seconds: 0.0,
            ..result_stage.clone()
        });
    }
}

/// Sets `shard_size` and `first_bucket_index` of every stage, and returns how many buckets the query could use.
fn assign_buckets(stages: &mut [StagePlan]) -> u32 {
    let (mut shard_count, mut read_count, mut task_count) = (0, 0, 0);
    for stage_index in 0..stages.len() {
        let stage = &stages[stage_index];
        let (mut reader_count, mut widest_group_size) = (0, 1);
        for (consumer_stage_index, _, input) in list_edges(stages, stage_index as u32) {
            let group_size = input.group_size.min(stage.task_count);
            let consumer_count = stages[consumer_stage_index as usize].task_count;
            let edge_reader_count = consumer_count.div_ceil(stage.task_count.div_ceil(group_size));
            let output = &stage.outputs[input.output_index as usize];
            let bytes_read =
                (output.estimated_bytes / u64::from(output.slice_count)).saturating_mul(edge_reader_count.into());
            read_count += u64::from(edge_reader_count) * u64::from(stage.task_count) + bytes_read / BYTES_PER_READ;
            reader_count += edge_reader_count;
            widest_group_size = widest_group_size.max(group_size);
        }
        let max_shard_size = (MAX_SHARD_READ_COUNT / reader_count.max(1)).clamp(1, MAX_SHARD_SIZE);
        let shard_size = match widest_group_size {
            1 => max_shard_size,
            group_size => group_size.div_ceil(group_size.div_ceil(max_shard_size)),
        };
        let stage = &mut stages[stage_index];
        (stage.shard_size, stage.first_bucket_index) = (shard_size, shard_count);
        shard_count += stage.task_count.div_ceil(shard_size);
        task_count += u64::from(stage.task_count);
    }
    let bucket_count = 1 + read_count / READ_COUNT_PER_BUCKET + task_count / TASK_COUNT_PER_BUCKET;
    u32::try_from(bucket_count).unwrap_or(u32::MAX)
}

/// Keeps in `blobs` those that payloads can carry, and returns the parts to store if any worker may lack a blob.
fn select_inline_blobs(plan: &mut Plan, blobs: &mut Blobs) -> Vec<Vec<Bytes>> {
    let roots = plan.list_children(None);
    let total_bytes: usize = blobs.0.values().map(Bytes::len).sum();
    if total_bytes <= MAX_PAYLOAD_BYTES.min(MAX_CLIENT_PAYLOAD_BYTES / roots.len()) {
        return Vec::new();
    }
    plan.blob_layout = BlobLayout::new(blobs);
    let parts = plan.blob_layout.split_into_parts(blobs);
    let count_bytes = |root_index| plan.select_blobs(blobs, root_index).0.values().map(Bytes::len).sum();
    let payload_sizes: Vec<usize> = roots.map(count_bytes).collect();
    if payload_sizes.iter().sum::<usize>() > MAX_CLIENT_PAYLOAD_BYTES
        || payload_sizes.iter().any(|&size| size > MAX_PAYLOAD_BYTES)
    {
        blobs.0.clear();
    }
    parts
}
