//! What a query had done when it failed, from its commits and its workers' heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use coldq_protocol::{AttemptKind, AttemptRecord, QueryStatistics};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::commit_object::{Slots, decode_summaries, get_summaries_end};
use crate::heartbeat::{Heartbeat, HeartbeatBody};
use crate::plan::{StagePlan, TaskId};
use crate::query::Query;
use crate::report::Report;
use crate::worker_census::{Commits, QueryListing, WorkerCensus, list_query, take_census};

/// What has not been read by then is left out.
pub const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(500);
/// These bound the reads of reports to a third of a second of a client's link.
const MAX_REPORT_COUNT: usize = 256;
const MAX_SLOT_BYTES: u64 = 16 << 20;
/// A younger request is no sign of a fault.
const MIN_REPORTED_REQUEST_AGE: Duration = Duration::from_secs(1);

pub struct Diagnosis {
    pub statistics: QueryStatistics,
    /// Clauses that say what the query was waiting for.
    pub causes: Vec<String>,
}

pub async fn diagnose_query(query: &Query, timeout: Duration) -> Diagnosis {
    let (plan, deadline) = (&query.plan, Instant::now() + timeout);
    let listing = timeout_at(deadline, list_query(query)).await.ok().and_then(Result::ok);
    let (is_listed, listing) = (listing.is_some(), listing.unwrap_or_default());
    let (census, report) = futures::join!(
        timeout_at(deadline, take_census(query, &listing)),
        read_reports(query, &listing.commits, deadline)
    );
    let census = match census {
        Ok(Ok(census)) => census,
        _ => take_census(query, &QueryListing::default()).await.unwrap_or_default(),
    };
    let mut statistics = report.convert_to_statistics(plan, census.usage);
    let stage_count = statistics.stages.len() as u32;
    let is_unfinished =
        |(task, _): &&(TaskId, u32)| task.stage_index < stage_count && !listing.commits.contains_key(task);
    let unfinished_attempts = census.running_workers.iter().flat_map(|(heartbeat, body)| {
        body.attempts
            .iter()
            .filter(is_unfinished)
            .map(|&attempt| create_unfinished_record(query, heartbeat, body, attempt))
    });
    statistics.attempts.extend(unfinished_attempts.filter(|_| plan.records_timeline));
    let stage_cause = describe_open_stage(query, &listing.commits).filter(|_| is_listed);
    Diagnosis { statistics, causes: stage_cause.into_iter().chain(describe_requests(&census)).collect() }
}

/// Merges the reports that no committed consumer has taken over, those of the latest stages first.
async fn read_reports(query: &Query, commits: &Commits, deadline: Instant) -> Report {
    let (plan, reads, mut byte_count) = (&query.plan, FuturesUnordered::new(), 0);
    let commit_counts = commits.keys().counts_by(|task| task.stage_index);
    let is_complete =
        |(index, stage): &(u32, &StagePlan)| commit_counts.get(index) == Some(&(stage.task_count as usize));
    let complete_inputs = plan.list_stages().filter(is_complete).flat_map(|(_, stage)| &stage.inputs);
    let consumed_indices: BTreeSet<u32> = complete_inputs.map(|input| input.stage_index).collect();
    for (&task, commit) in commits.iter().rev().sorted_by_key(|(task, _)| consumed_indices.contains(&task.stage_index))
    {
        let output_index = plan.choose_report_output(task.stage_index);
        byte_count +=
            commit.size / u64::from(plan.get_stage(task.stage_index).outputs[output_index as usize].slice_count);
        reads.push(read_report(query, commits, task, output_index));
        if reads.len() == MAX_REPORT_COUNT || byte_count > MAX_SLOT_BYTES {
            break;
        }
    }
    let reports: Vec<Option<Report>> = reads.take_until(sleep_until(deadline)).collect().await;
    let mut total = Report::default();
    reports.into_iter().flatten().for_each(|report| total.merge_report(report));
    total
}

/// Returns `None` if a committed consumer has the report.
async fn read_report(query: &Query, commits: &Commits, task: TaskId, output_index: u32) -> Option<Report> {
    let (location, stage) = (query.plan.locate_commit(task), query.plan.get_stage(task.stage_index));
    let read_range =
        async |range| query.platform.read_object(&location, Some(range)).await.ok().map(|object| object.body);
    let summaries = decode_summaries(stage, &read_range(0..get_summaries_end(stage)).await?).ok()?;
    let slice_index = summaries[output_index as usize].choose_report_slice(task.task_index);
    let reader = query.plan.find_report_reader(task, output_index, slice_index);
    if reader.is_some_and(|(consumer, _)| commits.contains_key(&consumer)) {
        return None;
    }
    let slots = Slots::locate(stage, commits[&task].size, output_index, slice_index..slice_index + 1);
    let (mut records, overflow) = slots.decode_records(vec![read_range(slots.range.clone()).await?]).ok()?;
    if records.is_empty() {
        records = overflow.decode_records(vec![read_range(overflow.range.clone()).await?]).ok()?;
    }
    Some(*records.pop()?.1.header.report?)
}

fn create_unfinished_record(
    query: &Query,
    heartbeat: &Heartbeat,
    body: &HeartbeatBody,
    (task, start_ms): (TaskId, u32),
) -> AttemptRecord {
    let end_ms = query.get_timeline_ms().max(start_ms);
    AttemptRecord {
        stage_index: task.stage_index,
        task_index: task.task_index,
        worker_index: heartbeat.worker_index,
        kind: AttemptKind::Unfinished,
        worker_start_ms: body.worker_start_ms,
        start_ms,
        inputs_committed_ms: start_ms,
        computed_ms: end_ms,
        finish_ms: end_ms,
        wait_ms: 0,
        cpu_ms: 0,
        run_queue_ms: 0,
        bytes_read: 0,
        output_row_count: 0,
        output_byte_count: 0,
    }
}

fn describe_open_stage(query: &Query, commits: &Commits) -> Option<String> {
    query.plan.list_stages().filter(|(_, stage)| !stage.is_decision()).find_map(|(stage_index, stage)| {
        let committed_count = commits.keys().filter(|task| task.stage_index == stage_index).count() as u32;
        let (label, task_count) = (query.plan.graph.get_label(&stage.kind), stage.task_count);
        (committed_count < task_count)
            .then(|| format!("stage {stage_index} ({label}) had committed {committed_count} of {task_count} tasks"))
    })
}

/// Describes the oldest request of any sampled worker, and the last error of that worker or else of another.
fn describe_requests(census: &WorkerCensus) -> impl Iterator<Item = String> + use<> {
    let mut workers = Vec::from_iter(&census.running_workers);
    workers.sort_by_key(|(_, body)| body.pending_request.as_ref().map(|(_, age)| *age));
    let request = workers.last().and_then(|(heartbeat, body)| {
        let (request, age) = body.pending_request.as_ref().filter(|(_, age)| *age >= MIN_REPORTED_REQUEST_AGE)?;
        Some(format!("worker {} had waited {age:.1?} for {request}", heartbeat.worker_index))
    });
    let error = workers.iter().rev().find_map(|(heartbeat, body)| {
        Some(format!("the last error of worker {} was: {}", heartbeat.worker_index, body.last_error.as_ref()?))
    });
    request.into_iter().chain(error)
}
