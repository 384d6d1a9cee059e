//! What a query had done when it failed, from its commits and its workers' heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldq_protocol::{AttemptKind, AttemptRecord, QueryStatistics};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::commit_object::{Slots, decode_summaries, get_summaries_end};
use crate::heartbeat::{Heartbeat, HeartbeatBody};
use crate::outcome::compute_max_commit_ms;
use crate::plan::{StagePlan, TaskId};
use crate::query::Query;
use crate::report::Report;
use crate::worker_census::{Commits, QueryListing, WorkerCensus, list_query, take_census};

/// What has not been read by then is left out.
pub const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(500);
/// A slow store or a wide query needs longer, so a process first looks at the query this long before its timeout, or
/// when a quarter of its time is left.
const MAX_LEAD_TIME: Duration = Duration::from_secs(10);
/// The time until the timeout is divided by this from one look to the next.
const LEAD_TIME_DIVISOR: u32 = 3;
const MAX_CONCURRENT_REPORT_COUNT: usize = 256;
/// Bounds the reads of reports to two thirds of a client's link.
const MAX_SLOT_BYTES_PER_SECOND: f64 = 32.0 * 1024.0 * 1024.0;
/// A younger request is no sign of a fault.
const MIN_REPORTED_REQUEST_AGE: Duration = Duration::from_secs(1);

pub struct Diagnosis {
    pub statistics: QueryStatistics,
    /// Clauses that say what the query was waiting for.
    pub causes: Vec<String>,
}

/// The latest that a process has read about a query.
#[derive(Default)]
struct Findings {
    listing: Option<QueryListing>,
    reports: BTreeMap<TaskId, TaskReport>,
}

struct TaskReport {
    /// The task whose own report includes this one.
    consumer: Option<TaskId>,
    /// `None` if `consumer` was committed already.
    report: Option<Report>,
}

pub async fn diagnose_query(query: &Query, timeout: Duration) -> Diagnosis {
    let mut findings = Findings::default();
    if !timeout.is_zero() {
        update_findings(query, &mut findings, Instant::now() + timeout).await;
    }
    summarize_findings(query, findings).await
}

/// Returns with `timeout_due`. It sends no request until the timeout is near.
pub async fn diagnose_timeout(query: &Query, timeout_due: impl Future<Output = ()>) -> Diagnosis {
    let mut findings = Findings::default();
    tokio::select! {
        biased;
        never = watch_until_timeout(query, &mut findings).then(|()| std::future::pending()) => never,
        () = timeout_due => {}
    }
    summarize_findings(query, findings).await
}

async fn watch_until_timeout(query: &Query, findings: &mut Findings) {
    let plan = &query.plan;
    let get_remaining_time = || query.platform.get_time_until(plan.get_timeout_unix_ms());
    let duration = Duration::from_millis(plan.get_timeout_unix_ms().saturating_sub(plan.started_unix_ms));
    let mut lead_time = MAX_LEAD_TIME.min(duration / 4);
    if plan.records_timeline {
        // One slow read can make the timeout due this much earlier, and the timeline needs a listing from before then.
        let max_commit_ms = compute_max_commit_ms(plan.deadline_unix_ms - plan.started_unix_ms);
        lead_time = lead_time.max(Duration::from_millis(max_commit_ms) + DIAGNOSIS_TIMEOUT * 2);
    }
    loop {
        let is_last = lead_time < DIAGNOSIS_TIMEOUT * 2;
        sleep(get_remaining_time().saturating_sub(if is_last { DIAGNOSIS_TIMEOUT } else { lead_time })).await;
        update_findings(query, findings, Instant::now() + get_remaining_time()).await;
        // Further requests would compete with the commit of the timeout.
        if is_last || get_remaining_time().is_zero() {
            return;
        }
        lead_time = lead_time.min(get_remaining_time() * 2) / LEAD_TIME_DIVISOR;
    }
}

/// Keeps the earlier findings for whatever it cannot read by `deadline`.
async fn update_findings(query: &Query, findings: &mut Findings, deadline: Instant) {
    let Ok(Ok(listing)) = timeout_at(deadline, list_query(query)).await else { return };
    findings.listing.get_or_insert_with(|| listing.clone());
    // The query keeps the latest census, which may be one of the cost limit.
    let update_census = timeout_at(deadline, take_census(query, &listing)).map(drop);
    futures::join!(update_census, read_reports(query, &listing.commits, &mut findings.reports, deadline));
    // The earlier listing is kept if time ran out, because its reports have been read.
    if Instant::now() < deadline {
        findings.listing = Some(listing);
    }
}

async fn summarize_findings(query: &Query, findings: Findings) -> Diagnosis {
    let (plan, is_listed, listing) = (&query.plan, findings.listing.is_some(), findings.listing.unwrap_or_default());
    let last_census = query.last_census.lock().clone();
    let census = match last_census {
        Some((mut census, taken_at)) => {
            let worker_seconds = f64::from(census.running_worker_count) * taken_at.elapsed().as_secs_f64();
            census.usage.worker_seconds += worker_seconds;
            census
        }
        None => take_census(query, &QueryListing::default()).await.unwrap_or_default(),
    };
    // A report that was read before its consumer's commit is in that consumer's report too.
    let is_uncommitted = |consumer: Option<TaskId>| consumer.is_none_or(|task| !listing.commits.contains_key(&task));
    let mut report = Report::default();
    for (task, TaskReport { consumer, report: task_report }) in findings.reports {
        if let Some(task_report) =
            task_report.filter(|_| listing.commits.contains_key(&task) && is_uncommitted(consumer))
        {
            report.merge_report(task_report);
        }
    }
    let mut ledger = query.own_ledger.lock().clone();
    ledger.merge_ledger(report.ledger.clone());
    let usage = census.project_final_usage(query, &ledger);
    let mut statistics = report.convert_to_statistics(plan, usage);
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

/// Adds the reports of `commits` that `reports` lacks, those of the latest stages first.
async fn read_reports(query: &Query, commits: &Commits, reports: &mut BTreeMap<TaskId, TaskReport>, deadline: Instant) {
    let (plan, mut byte_count) = (&query.plan, 0);
    let max_byte_count = (deadline - Instant::now()).max(DIAGNOSIS_TIMEOUT).as_secs_f64() * MAX_SLOT_BYTES_PER_SECOND;
    let commit_counts = commits.keys().counts_by(|task| task.stage_index);
    let is_complete =
        |(index, stage): &(u32, &StagePlan)| commit_counts.get(index) == Some(&(stage.task_count as usize));
    let complete_inputs = plan.list_stages().filter(is_complete).flat_map(|(_, stage)| &stage.inputs);
    let consumed_indices: BTreeSet<u32> = complete_inputs.map(|input| input.stage_index).collect();
    let unread_commits = commits.iter().rev().filter(|(task, _)| !reports.contains_key(task));
    let mut reads = Vec::new();
    for (&task, commit) in unread_commits.sorted_by_key(|(task, _)| consumed_indices.contains(&task.stage_index)) {
        let output_index = plan.choose_report_output(task.stage_index);
        byte_count +=
            commit.size / u64::from(plan.get_stage(task.stage_index).outputs[output_index as usize].slice_count);
        reads.push(async move { Some((task, read_report(query, commits, task, output_index).await?)) });
        if byte_count as f64 > max_byte_count {
            break;
        }
    }
    let reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_REPORT_COUNT).take_until(sleep_until(deadline));
    reads.map(|report| reports.extend(report)).collect::<()>().await;
}

async fn read_report(query: &Query, commits: &Commits, task: TaskId, output_index: u32) -> Option<TaskReport> {
    let (location, stage) = (query.plan.locate_commit(task), query.plan.get_stage(task.stage_index));
    let read_range =
        async |range| query.platform.read_object(&location, Some(range)).await.ok().map(|object| object.body);
    let summaries = decode_summaries(stage, &read_range(0..get_summaries_end(stage)).await?).ok()?;
    let slice_index = summaries[output_index as usize].choose_report_slice(task.task_index);
    let consumer = query.plan.find_report_reader(task, output_index, slice_index).map(|(consumer, _)| consumer);
    if consumer.is_some_and(|consumer| commits.contains_key(&consumer)) {
        return Some(TaskReport { consumer, report: None });
    }
    let slots = Slots::locate(stage, commits[&task].size, output_index, slice_index..slice_index + 1);
    let (mut records, overflow) = slots.decode_records(vec![read_range(slots.range.clone()).await?]).ok()?;
    if records.is_empty() {
        records = overflow.decode_records(vec![read_range(overflow.range.clone()).await?]).ok()?;
    }
    Some(TaskReport { consumer, report: Some(*records.pop()?.1.header.report?) })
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
        let committed_count = stage.estimate_committed_count(committed_count);
        let qualifier = if stage.exceeds_any_wave() { "about " } else { "" };
        let (label, task_count) = (query.plan.graph.get_label(&stage.kind), stage.task_count);
        (committed_count < task_count).then(|| {
            format!("stage {stage_index} ({label}) had committed {qualifier}{committed_count} of {task_count} tasks")
        })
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
