//! Turns a stage graph into a plan: validates it, packs its blobs and schedules its first phase.

use bytes::Bytes;
use coldq_protocol::cost::MAX_WORKER_COUNT;
use coldq_protocol::schedule::{Observations, schedule_from_estimates};
use coldq_protocol::{Deployment, QueryId, QueryRecord, StageGraph};

use super::blobs::BlobCompressor;
use super::buckets::count_buckets;
use super::phase::MAX_RACED_TASK_SECONDS;
use super::{BlobLayout, Blobs, PhaseLog, Plan, Role, SharedPayload, StagePlan, encode_blob};
use crate::{Policy, QueryRequest, RuntimeError};

/// Uploading this much takes the client 40 ms, about as long as the GET that it saves the workers.
const MAX_CLIENT_PAYLOAD_BYTES: usize = 2 << 20;
/// A third of the limit for an `Event`, which leaves a margin for base64.
const MAX_PAYLOAD_BYTES: usize = 320 << 10;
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
    ticket_id: Option<QueryId>,
    client_clock_offset_ms: i64,
) -> Result<CompiledPlan, RuntimeError> {
    graph.validate_stages().map_err(RuntimeError::InvalidGraph)?;
    let mut graph = graph.clone();
    graph.max_running_task_count = policy.max_running_task_count.or(graph.max_running_task_count);
    let mut blobs = extract_blobs(&mut graph);
    let mut plan = Plan {
        query_id: record.query_id,
        deployment: deployment.clone(),
        policy: policy.clone(),
        started_unix_ms: record.started_unix_ms,
        launched_unix_ms: record.query_id.get_created_unix_ms(),
        deadline_unix_ms: record.deadline_unix_ms,
        client_clock_offset_ms,
        cost_limit_dollars: record.cost_limit_dollars,
        records_timeline: request.records_timeline,
        planning_usage: request.planning_usage,
        is_detached: request.is_detached,
        ticket_id,
        worker_count: 0,
        peak_worker_count: 0,
        bucket_count: 0,
        // At least every second phase schedules a stage of the graph.
        phases: PhaseLog::with_capacity(2 * graph.stages.len()),
        graph,
        is_launch_raced: false,
        blob_layout: BlobLayout::default(),
    };
    add_first_phase(&mut plan);
    let blob_parts = select_inline_blobs(&mut plan, &mut blobs);
    Ok(CompiledPlan { payload: SharedPayload { plan: encode_blob(&plan), blobs }, plan, blob_parts })
}

/// Empties the programs and the task parameters of `graph`.
fn extract_blobs(graph: &mut StageGraph) -> Blobs {
    let mut compressor = BlobCompressor::new();
    let blobs = graph.stages.iter_mut().flat_map(|stage| {
        let relay_programs = stage.outputs.iter_mut().map(|output| output.relay_program.as_mut());
        [Some(&mut stage.program)].into_iter().chain(relay_programs).chain(stage.task_parameters.iter_mut().map(Some))
    });
    let blobs = blobs.map(|blob| blob.map_or_else(Bytes::new, |blob| compressor.compress_blob(&std::mem::take(blob))));
    let blobs = Blobs((0..).zip(blobs).collect());
    graph.stages.iter_mut().for_each(|stage| stage.task_parameters.truncate(1));
    blobs
}

/// Also sets the fields that follow from the width of the query.
fn add_first_phase(plan: &mut Plan) {
    let phase = plan.propose_phase(0, &Observations::default(), plan.launched_unix_ms);
    let phase = phase.expect("the first stage of a valid graph waits for nothing");
    let estimated_stages = if phase.has_decision() { schedule_from_estimates(&plan.graph) } else { Vec::new() };
    let estimated_stages: Vec<StagePlan> = estimated_stages.into_iter().map(StagePlan::from).collect();
    plan.worker_count = phase.workers.end;
    let width = estimated_stages.iter().chain(&phase.stages).map(|stage| stage.task_count).fold(0, u32::max);
    plan.peak_worker_count = width.min(plan.graph.get_concurrency_limit()).max(plan.worker_count);
    let bucket_count = count_buckets(&phase.stages).max(count_buckets(&estimated_stages));
    plan.bucket_count = bucket_count.min(plan.deployment.scratch_bucket_count.into()) as u32;
    let is_cheap = matches!(&phase.stages[..], [stage] if stage.estimated_task_seconds <= MAX_RACED_TASK_SECONDS);
    let is_narrow = (2..=MAX_RACED_WORKER_COUNT).contains(&plan.worker_count) && !phase.has_waves();
    plan.is_launch_raced = plan.policy.invokes_twins && !plan.is_detached && (is_cheap || is_narrow);
    plan.phases.insert_phase(phase);
}

/// Keeps in `blobs` those that payloads can carry, and returns the parts to store if any worker may lack a blob.
fn select_inline_blobs(plan: &mut Plan, blobs: &mut Blobs) -> Vec<Vec<Bytes>> {
    let roots = plan.list_children(None);
    let total_bytes: usize = blobs.0.values().map(Bytes::len).sum();
    let has_many_calls = plan.graph.stages.iter().any(|stage| stage.task_count > MAX_WORKER_COUNT);
    if !has_many_calls && total_bytes <= MAX_PAYLOAD_BYTES.min(MAX_CLIENT_PAYLOAD_BYTES / roots.len()) {
        return Vec::new();
    }
    let parts;
    (plan.blob_layout, parts) = BlobLayout::split_into_parts(blobs);
    let count_bytes = |root_index| plan.select_blobs(blobs, root_index, Role::Worker).0.values().map(Bytes::len).sum();
    let payload_sizes: Vec<usize> = roots.map(count_bytes).collect();
    if payload_sizes.iter().sum::<usize>() > MAX_CLIENT_PAYLOAD_BYTES
        || payload_sizes.iter().any(|&size| size > MAX_PAYLOAD_BYTES)
    {
        blobs.0.clear();
    }
    parts
}
