//! Predicts a query's time and cost from its stage graph.
//!
//! It assumes a free core for each worker. The constants are fitted in `journal/cost-accounting.md`.

use coldq_protocol::cost::SLICE_READ_SECONDS;
use coldq_protocol::schedule::{MAX_NARROW_TASK_COUNT, ScheduledStage, StageKind, schedule_from_estimates};
use coldq_protocol::{Distribution, Stage, StageGraph, Usage};

use crate::distribute::scan::ScanSummary;
use crate::stages::FinishedStages;

/// Planning, the first cold start, the first read and the commit of the outcome.
const QUERY_SECONDS: f64 = 0.45;
/// From a commit to its consumer's first row.
const HANDOFF_SECONDS: f64 = 0.1;
/// Times the squared logarithm of the worker count, for the launch and the slowest task: 1.7 s at 2,000 workers.
const STRAGGLER_SECONDS: f64 = 0.03;
/// A worker's first read, its last commit and its exit.
const WORKER_SECONDS: f64 = 0.2;
/// From the end of a task to the start of the one that takes its slot in the next wave.
const COLD_START_SECONDS: f64 = 0.35;
/// The workers that stay until the outcome exists, and the time in which they then delete scratch.
const COORDINATOR_COUNT: u32 = 3;
const CLEANUP_SECONDS: f64 = 0.3;

const SCAN_BYTES_PER_READ: f64 = 1e6;
/// Page indexes, partial ranges and polls.
const READS_PER_TASK: f64 = 14.0;
/// The commit, the first heartbeat and the listing of producers.
const WRITES_PER_TASK: f64 = 2.5;
/// Heartbeats and their listings. They are half as frequent above 1,000 workers.
const WRITES_PER_WORKER_SECOND: f64 = 2.0;
/// The polls and listings of the client and the coordinators.
const READS_PER_QUERY_SECOND: f64 = 120.0;
const WRITES_PER_QUERY_SECOND: f64 = 15.0;
/// A lone worker with at most this much work is invoked twice.
const MAX_RACED_SECONDS: f64 = 0.3;

#[derive(Debug, Clone, Copy)]
pub struct QueryEstimate {
    /// The compressed bytes of the column chunks that remain after pruning files and row groups.
    pub bytes_scanned: u64,
    pub bytes_exchanged: u64,
    pub worker_count: u32,
    /// The most levels of any exchange; 0 if there is none.
    pub exchange_level_count: u32,
    pub seconds: f64,
    pub usage: Usage,
    /// All retrieval fees, which accrue faster than the cost limit can stop them, and the cost of the stages that scan, unless a
    /// small limit may end them. All other stages get their widths from measured sizes, and may cost nothing.
    pub min_cost_dollars: f64,
    /// Set if a join prunes a scan. The other fields assume that it prunes nothing.
    pub low_estimate: Option<LowEstimate>,
}

/// Applies if the joins' small inputs have as few keys and times as their low estimates.
#[derive(Debug, Clone, Copy)]
pub struct LowEstimate {
    pub bytes_scanned: u64,
    pub seconds: f64,
    pub cost_dollars: f64,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct PrunedScan {
    pub byte_count: u64,
    pub low_selectivity: f64,
}

pub(crate) fn estimate_query(stages: &FinishedStages, scans: &ScanSummary) -> QueryEstimate {
    let estimate = estimate_graph(&stages.graph, scans);
    let low_estimate = estimate_pruned_query(stages, scans).filter(|low| low.seconds < estimate.seconds);
    QueryEstimate { low_estimate, ..estimate }
}

fn estimate_pruned_query(stages: &FinishedStages, scans: &ScanSummary) -> Option<LowEstimate> {
    let pruned_scans = stages.drafts.iter().flat_map(|draft| &draft.pruned_scans);
    pruned_scans.clone().next()?;
    let mut graph = stages.graph.clone();
    for (stage_index, draft) in stages.drafts.iter().enumerate() {
        let stage = &graph.stages[stage_index];
        let selectivity = draft.pruned_scans.iter().map(|scan| scan.low_selectivity).reduce(f64::max);
        // An elastic consumer has at most about as many tasks as its producers.
        let producer_count = stage.inputs.iter().map(|input| graph.get_stage(input.stage_index).task_count).max();
        let work_seconds = stage.estimated_task_seconds * f64::from(stage.task_count) * selectivity.unwrap_or(1.0);
        let task_count = match selectivity {
            _ if !stage.is_elastic => stage.task_count,
            Some(_) => graph.cost_model.choose_task_count(work_seconds),
            None => producer_count.unwrap_or(1),
        };
        let stage = &mut graph.stages[stage_index];
        stage.estimated_task_seconds = match selectivity {
            Some(_) => work_seconds / f64::from(task_count.min(stage.task_count)),
            None => stage.estimated_task_seconds,
        };
        stage.task_count = task_count.min(stage.task_count);
    }
    // Each round of an ASOF join scans the same table again, which the summary counts once.
    let unpruned_bytes = scans.byte_count.saturating_sub(pruned_scans.clone().map(|scan| scan.byte_count).sum());
    let passed_bytes: f64 = pruned_scans.map(|scan| scan.byte_count as f64 * scan.low_selectivity).sum();
    let byte_count = scans.byte_count.min(unpruned_bytes + passed_bytes as u64);
    let retrieval_dollars = scans.retrieval_dollars * byte_count as f64 / scans.byte_count.max(1) as f64;
    let estimate = estimate_graph(&graph, &ScanSummary { byte_count, retrieval_dollars, sort_advice: None, ..*scans });
    let cost_dollars = estimate.usage.compute_cost_dollars();
    Some(LowEstimate { bytes_scanned: byte_count, seconds: estimate.seconds, cost_dollars })
}

fn estimate_graph(graph: &StageGraph, scans: &ScanSummary) -> QueryEstimate {
    let bytes_scanned = scans.byte_count;
    let stages = &schedule_from_estimates(graph);
    let worker_count = count_workers(graph, stages);
    let mut finish_seconds: Vec<f64> = Vec::new();
    for stage in stages {
        let arrivals = stage.inputs.iter().map(|input| finish_seconds[input.stage_index as usize] + HANDOFF_SECONDS);
        finish_seconds.push(arrivals.fold(0.0, f64::max) + estimate_stage_seconds(stage, worker_count));
    }
    let work_seconds = finish_seconds.iter().copied().fold(0.0, f64::max);
    let straggler_seconds = STRAGGLER_SECONDS * f64::from(worker_count).ln().powi(2);
    let mut usage = match worker_count {
        1 if stages.iter().all(|stage| stage.task_count <= 1) => {
            estimate_lone_worker_usage(work_seconds, bytes_scanned)
        }
        _ => estimate_parallel_usage(stages, worker_count, &finish_seconds, straggler_seconds, bytes_scanned),
    };
    let is_raced = worker_count == 1 && work_seconds <= MAX_RACED_SECONDS;
    usage.retrieval_dollars = scans.retrieval_dollars * if is_raced { 2.0 } else { 1.0 };
    let exchange_outputs =
        stages.iter().filter(|stage| !graph.is_result_stage(&stage.kind)).flat_map(|stage| &stage.outputs);
    let unlimited_fraction = 1.0 - scans.limited_byte_count.min(bytes_scanned) as f64 / bytes_scanned.max(1) as f64;
    QueryEstimate {
        bytes_scanned,
        bytes_exchanged: exchange_outputs.fold(0, |sum, output| output.estimated_size.byte_count.saturating_add(sum)),
        worker_count,
        exchange_level_count: count_exchange_levels(graph, stages),
        seconds: QUERY_SECONDS + straggler_seconds + work_seconds,
        usage,
        min_cost_dollars: (unlimited_fraction * estimate_scan_dollars(graph, bytes_scanned) + usage.retrieval_dollars)
            .min(usage.compute_cost_dollars()),
        low_estimate: None,
    }
}

fn count_workers(graph: &StageGraph, stages: &[ScheduledStage]) -> u32 {
    stages.iter().map(|stage| stage.task_count).fold(1, u32::max).min(graph.cost_model.get_wave_width())
}

fn count_waves(stage: &ScheduledStage, worker_count: u32) -> f64 {
    stage.task_count.div_ceil(worker_count).max(1).into()
}

fn estimate_stage_seconds(stage: &ScheduledStage, worker_count: u32) -> f64 {
    let task_seconds = f64::from(count_slice_reads(stage)) * SLICE_READ_SECONDS + stage.estimated_task_seconds;
    task_seconds + (count_waves(stage, worker_count) - 1.0) * (task_seconds + COLD_START_SECONDS + WORKER_SECONDS)
}

fn count_exchange_levels(graph: &StageGraph, stages: &[ScheduledStage]) -> u32 {
    let has_exchange = graph.stages.iter().any(|stage| stage.list_inputs(Distribution::Partitioned).next().is_some());
    let chains = stages.chunk_by(|left, right| left.kind == right.kind);
    let relay_counts = chains.filter(|chain| matches!(chain[0].kind, StageKind::Relay { .. })).map(<[_]>::len);
    u32::from(has_exchange) + relay_counts.max().unwrap_or(0) as u32
}

fn estimate_scan_dollars(graph: &StageGraph, bytes_scanned: u64) -> f64 {
    let create_stage = |(graph_index, stage): (u32, &Stage)| {
        let mut scheduled = ScheduledStage::new(StageKind::Program { graph_index }, stage.task_count, Vec::new());
        scheduled.estimated_task_seconds = stage.estimated_task_seconds;
        scheduled
    };
    let scans =
        (0..).zip(&graph.stages).filter(|(_, stage)| stage.inputs.is_empty() || !stage.task_parameters.is_empty());
    // A scan that depends on committed rows may not run.
    let scans =
        scans.filter(|(_, stage)| stage.conditions.is_empty() && !stage.inputs.iter().any(|input| input.is_required));
    let stages = Vec::from_iter(scans.map(create_stage));
    let worker_count = count_workers(graph, &stages);
    let seconds = Vec::from_iter(stages.iter().map(|stage| estimate_stage_seconds(stage, worker_count)));
    estimate_parallel_usage(&stages, worker_count, &seconds, 0.0, bytes_scanned).compute_cost_dollars()
}

/// Returns the reads of one task.
fn count_slice_reads(stage: &ScheduledStage) -> u32 {
    stage.inputs.iter().map(|input| input.get_read(0).producers.len() as u32).sum()
}

/// Such a query has no scratch, and no heartbeats in its first second.
fn estimate_lone_worker_usage(work_seconds: f64, bytes_scanned: u64) -> Usage {
    let invocation_count: u32 = if work_seconds <= MAX_RACED_SECONDS { 2 } else { 1 };
    let worker_seconds = f64::from(invocation_count) * (work_seconds + WORKER_SECONDS / 2.0);
    let read_count = bytes_scanned as f64 / SCAN_BYTES_PER_READ + READS_PER_QUERY_SECOND * worker_seconds;
    Usage {
        worker_seconds,
        invocation_count: invocation_count.into(),
        read_request_count: read_count as u64,
        // The listing of versions, the record, and each invocation's outcome.
        write_request_count: u64::from(2 + invocation_count) + (WRITES_PER_QUERY_SECOND * (work_seconds - 0.8)) as u64,
        ..Usage::default()
    }
}

fn estimate_parallel_usage(
    stages: &[ScheduledStage],
    worker_count: u32,
    finish_seconds: &[f64],
    straggler_seconds: f64,
    bytes_scanned: u64,
) -> Usage {
    let query_seconds = finish_seconds.iter().copied().fold(0.0, f64::max) + straggler_seconds + WORKER_SECONDS;
    // Worker `i` lives until the end of the last stage that has a task `i`. Only a consumer waits for stragglers.
    let get_wait_seconds = |stage: &ScheduledStage| if stage.inputs.is_empty() { 0.0 } else { straggler_seconds / 2.0 };
    let get_lifetime_seconds = |worker_index: u32| {
        if worker_index < COORDINATOR_COUNT {
            return query_seconds + CLEANUP_SECONDS;
        }
        let stages = std::iter::zip(stages, finish_seconds).filter(|(stage, _)| worker_index < stage.task_count);
        // Beyond the resident workers, each stage gets new ones unless its inputs are near.
        let launched_seconds: f64 = stages
            .clone()
            .map(|(stage, _)| {
                let task_count = f64::from((stage.task_count - worker_index).div_ceil(worker_count));
                task_count * (stage.estimated_task_seconds + WORKER_SECONDS) + get_wait_seconds(stage)
            })
            .sum();
        let ends = stages.map(|(stage, seconds)| seconds + get_wait_seconds(stage));
        let resident_seconds = ends.fold(0.0, f64::max) + WORKER_SECONDS;
        if worker_index < MAX_NARROW_TASK_COUNT { resident_seconds } else { resident_seconds.min(launched_seconds) }
    };
    let worker_seconds: f64 = (0..worker_count).map(get_lifetime_seconds).sum();
    let sum_over_tasks = |get_value: fn(&ScheduledStage) -> f64| -> f64 {
        stages.iter().map(|stage| f64::from(stage.task_count) * get_value(stage)).sum()
    };
    let read_count = sum_over_tasks(|stage| READS_PER_TASK + f64::from(count_slice_reads(stage)))
        + bytes_scanned as f64 / SCAN_BYTES_PER_READ
        + READS_PER_QUERY_SECOND * query_seconds;
    let write_count = sum_over_tasks(|_| WRITES_PER_TASK)
        + WRITES_PER_WORKER_SECOND * worker_seconds / if worker_count > 1000 { 2.0 } else { 1.0 }
        + WRITES_PER_QUERY_SECOND * query_seconds;
    // In waves, each task is an invocation.
    let queued_task_count: u32 = stages.iter().map(|stage| stage.task_count.saturating_sub(worker_count)).sum();
    Usage {
        worker_seconds,
        invocation_count: (worker_count + queued_task_count).into(),
        read_request_count: read_count as u64,
        write_request_count: write_count as u64,
        ..Usage::default()
    }
}
