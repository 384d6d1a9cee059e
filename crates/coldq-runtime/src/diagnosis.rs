//! What a query had done when it failed, from its commits and its workers' heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use coldq_aws::CloudError;
use coldq_protocol::{AttemptKind, AttemptRecord, QueryStatistics, Usage};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::commit_object::{SlotPrefix, locate_slot};
use crate::heartbeat::{Heartbeat, HeartbeatBody};
use crate::plan::{InputSource, TaskId};
use crate::query::Query;
use crate::report::Report;
use crate::worker_census::{WorkerCensus, take_census};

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

/// The size of each commit.
type Commits = BTreeMap<TaskId, u64>;

pub async fn diagnose_query(query: &Query, timeout: Duration) -> Diagnosis {
    let (plan, deadline) = (&query.plan, Instant::now() + timeout);
    let read_commits = async {
        let commits = timeout_at(deadline, list_commits(query)).await.ok()?.ok()?;
        Some((read_reports(query, &commits, deadline).await, commits))
    };
    let (census, committed) = futures::join!(timeout_at(deadline, take_census(query)), read_commits);
    // Without a census, the query is charged as if every worker had run since the launch.
    let census = census.ok().and_then(Result::ok).unwrap_or_else(|| {
        let duration_ms = query.platform.get_unix_ms().min(plan.deadline_unix_ms).saturating_sub(plan.launched_unix_ms);
        let worker_seconds = f64::from(plan.worker_count) * duration_ms as f64 / 1e3;
        WorkerCensus { usage: Usage { worker_seconds, ..Usage::default() }, ..WorkerCensus::default() }
    });
    let (report, commits) = committed.unzip();
    let mut statistics = report.unwrap_or_default().convert_to_statistics(plan, census.usage);
    let is_committed = |task: &TaskId| commits.as_ref().is_some_and(|commits| commits.contains_key(task));
    let unfinished_attempts = census.running_workers.iter().filter_map(|(heartbeat, body)| {
        let attempt = body.attempt.filter(|(task, _)| !is_committed(task));
        let attempt = attempt.filter(|(task, _)| (task.stage_index as usize) < statistics.stages.len())?;
        Some(create_unfinished_record(query, heartbeat, body, attempt))
    });
    statistics.attempts.extend(unfinished_attempts.filter(|_| plan.records_timeline));
    let stage_cause = commits.and_then(|commits| describe_open_stage(query, &commits));
    Diagnosis { statistics, causes: stage_cause.into_iter().chain(describe_requests(&census)).collect() }
}

async fn list_commits(query: &Query) -> Result<Commits, CloudError> {
    let prefixes: Vec<_> = query.plan.list_commit_prefixes().collect();
    let objects = try_join_all(prefixes.iter().map(|prefix| query.platform.list_objects(prefix))).await?;
    let commits =
        objects.iter().flatten().filter_map(|object| Some((TaskId::parse_commit_key(&object.key)?, object.size)));
    Ok(commits.collect())
}

/// Merges the reports that no committed consumer has taken over, those of the latest stages first.
async fn read_reports(query: &Query, commits: &Commits, deadline: Instant) -> Report {
    let (reads, mut byte_count) = (FuturesUnordered::new(), 0);
    for (&task, &size) in commits.iter().rev() {
        let reader = query.plan.find_report_reader(task);
        let Some(reader) = reader.filter(|reader| !commits.contains_key(&reader.consumer)) else { continue };
        byte_count +=
            size / u64::from(query.plan.get_stage(task.stage_index).outputs[reader.output_index as usize].slice_count);
        reads.push(read_report(query, task, size, reader));
        if reads.len() == MAX_REPORT_COUNT || byte_count > MAX_SLOT_BYTES {
            break;
        }
    }
    let reports: Vec<Option<Report>> = reads.take_until(sleep_until(deadline)).collect().await;
    let mut total = Report::default();
    reports.into_iter().flatten().for_each(|report| total.merge_report(report));
    total
}

async fn read_report(query: &Query, task: TaskId, size: u64, reader: InputSource) -> Option<Report> {
    let location = query.plan.locate_commit(task);
    let slot = locate_slot(query.plan.get_stage(task.stage_index), size, reader.output_index, reader.slice_index);
    let mut chunks = vec![query.platform.read_object(&location, Some(slot)).await.ok()?.body];
    let prefix = SlotPrefix::take_from(&mut chunks).ok()?;
    if let Some(overflow) = prefix.locate_overflow(size).ok()? {
        chunks = vec![query.platform.read_object(&location, Some(overflow)).await.ok()?.body];
    }
    Some(prefix.decode_record(chunks).ok()?.header.report?.report)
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
        bytes_read: 0,
        output_row_count: 0,
        output_byte_count: 0,
    }
}

fn describe_open_stage(query: &Query, commits: &Commits) -> Option<String> {
    query.plan.list_stages().find_map(|(stage_index, stage)| {
        let committed_count = commits.keys().filter(|task| task.stage_index == stage_index).count() as u32;
        let (label, task_count) = (&stage.label, stage.task_count);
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
