//! Statistics that travel with committed output, and reach the final task without a request of their own.

use std::collections::BTreeMap;

use coldq_protocol::{AttemptKind, AttemptRecord, QueryStatistics, StageStatistics, TaskMetrics, Usage};
use serde::{Deserialize, Serialize};

use crate::plan::{LaunchTree, Plan};

const fn create_usage(worker_seconds: f64, read_request_count: u64, write_request_count: u64) -> Usage {
    Usage {
        worker_seconds,
        cpu_seconds: 0.0,
        invocation_count: 0,
        read_request_count,
        write_request_count,
        throttled_request_count: 0,
        bytes_read: 0,
        bytes_written: 0,
    }
}

/// What a worker uses after its last report: the commit, and the last check for the outcome.
const EXIT_USAGE: Usage = create_usage(0.09, 1, 1);
/// The invocation of a worker that starts second: its claim, its checks for the outcome, and its first reads.
const TWIN_USAGE: Usage = Usage { invocation_count: 1, cpu_seconds: TWIN_CPU_SECONDS, ..create_usage(0.11, 6, 1) };
const TWIN_CPU_SECONDS: f64 = 0.01;
/// A task whose planned attempt is not the one that the outcome was computed from: its polls, its reads and its commit.
pub const OVERTAKEN_TASK_USAGE: Usage = create_usage(0.04, 4, 0);
/// A root also writes a last heartbeat.
const ROOT_EXIT_USAGE: Usage = create_usage(0.05, 0, 1);
/// One second of a worker that only supervises: LISTs and heartbeats, and polls for commits and the outcome.
const SUPERVISION_USAGE: Usage = create_usage(1.0, 3, 4);
/// One second of a waiting client.
const CLIENT_USAGE: Usage = create_usage(0.0, 50, 3);
/// The PUTs of the record and of the outcome.
const QUERY_USAGE: Usage = create_usage(0.05, 0, 2);
/// A finisher that loses the outcome's PUT and deletes scratch, and what it adds for each bucket.
const CLEANUP_USAGE: Usage = create_usage(0.6, 3, 2);
const BUCKET_CLEANUP_USAGE: Usage = create_usage(0.0, 0, 2);

/// The sum over a task's committed attempt and the committed attempts that reported to it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// Without labels and task counts, which the plan has.
    stages: BTreeMap<u32, StageStatistics>,
    attempts: Vec<AttemptRecord>,
    /// `invocation_count` is the number of invocations that have reported.
    pub usage: Usage,
    /// Reporting invocations that were not in the launch tree. Each replacement stands for one that may never report.
    pub extra_invocation_count: u32,
    /// True if the launcher refused a call. Workers that have not reported then probably never started.
    pub is_launch_throttled: bool,
    /// Workers that stay to supervise after their last report, and the sum of the times of those reports.
    pub supervisor_count: u32,
    pub supervisor_report_ms: u64,
}

impl Report {
    pub fn from_attempt(attempt: AttemptRecord, metrics: &TaskMetrics, records_timeline: bool) -> Self {
        let task_ms = attempt.finish_ms.saturating_sub(attempt.start_ms).saturating_sub(attempt.wait_ms);
        let stage = StageStatistics {
            reported_task_count: 1,
            backup_count: u32::from(attempt.kind != AttemptKind::Planned),
            bytes_scanned: metrics.bytes_scanned,
            rows_scanned: metrics.rows_scanned,
            output_row_count: attempt.output_row_count,
            output_byte_count: attempt.output_byte_count,
            max_task_output_row_count: attempt.output_row_count,
            total_task_ms: task_ms.into(),
            max_task_ms: task_ms,
            total_wait_ms: attempt.wait_ms.into(),
            first_start_ms: attempt.start_ms,
            last_finish_ms: attempt.finish_ms,
            ..StageStatistics::default()
        };
        let stages = BTreeMap::from([(attempt.stage_index, stage)]);
        Self { stages, attempts: Vec::from_iter(records_timeline.then_some(attempt)), ..Self::default() }
    }

    pub fn merge_report(&mut self, other: Self) {
        for (stage_index, other) in other.stages {
            let first_start_ms = other.first_start_ms;
            let stage =
                self.stages.entry(stage_index).or_insert(StageStatistics { first_start_ms, ..Default::default() });
            stage.reported_task_count += other.reported_task_count;
            stage.backup_count += other.backup_count;
            stage.bytes_scanned += other.bytes_scanned;
            stage.rows_scanned += other.rows_scanned;
            stage.output_row_count += other.output_row_count;
            stage.output_byte_count += other.output_byte_count;
            stage.max_task_output_row_count = stage.max_task_output_row_count.max(other.max_task_output_row_count);
            stage.total_task_ms += other.total_task_ms;
            stage.max_task_ms = stage.max_task_ms.max(other.max_task_ms);
            stage.total_wait_ms += other.total_wait_ms;
            stage.first_start_ms = stage.first_start_ms.min(first_start_ms);
            stage.last_finish_ms = stage.last_finish_ms.max(other.last_finish_ms);
        }
        self.attempts.extend(other.attempts);
        self.usage = self.usage.add_scaled(&other.usage, 1.0);
        self.extra_invocation_count += other.extra_invocation_count;
        self.is_launch_throttled |= other.is_launch_throttled;
        self.supervisor_count += other.supervisor_count;
        self.supervisor_report_ms += other.supervisor_report_ms;
    }

    /// Counts the merged pieces of one task as that one task.
    pub fn count_as_one_backup(&mut self, stage_index: u32) {
        if let Some(stage) = self.stages.get_mut(&stage_index) {
            (stage.reported_task_count, stage.backup_count) = (1, 1);
            stage.max_task_output_row_count = stage.output_row_count;
        }
    }

    /// Adds an estimate of what no report covers. `now_ms` is the time since the start of the query.
    fn estimate_total_usage(&self, plan: &Plan, now_ms: u32) -> Usage {
        let client_seconds = f64::from(now_ms) / 1e3 - (plan.launched_unix_ms - plan.started_unix_ms) as f64 / 1e3;
        let invocation_count = match self.is_launch_throttled {
            true => self.usage.invocation_count as u32,
            false => plan.worker_count + self.extra_invocation_count + u32::from(plan.is_only_worker_raced()),
        };
        // Workers that have not reported are taken to be like those that have.
        let scale = (f64::from(invocation_count) / self.usage.invocation_count.max(1) as f64).max(1.0);
        let usage = QUERY_USAGE.add_scaled(&self.usage, scale);
        if plan.worker_count == 1 {
            // The client's first LIST follows after a second. The loser of a race often gets as far as its PUT.
            let usage = usage.add_scaled(&Usage { write_request_count: 0, ..CLIENT_USAGE }, client_seconds - 0.25);
            let usage = usage.add_scaled(&CLIENT_USAGE, (client_seconds - 1.0).max(0.0));
            return usage.add_scaled(&create_usage(0.0, 0, 1), f64::from(plan.is_launch_raced));
        }
        let supervision_ms =
            (u64::from(self.supervisor_count) * u64::from(now_ms)).saturating_sub(self.supervisor_report_ms);
        let root_count = invocation_count.min(LaunchTree::new(plan.worker_count).list_children(None).end);
        let cleaner_count = f64::from(plan.count_finishers() - 1);
        let twin_count = if plan.is_launch_raced && !self.is_launch_throttled { plan.worker_count } else { 0 };
        usage
            .add_scaled(&TWIN_USAGE, f64::from(twin_count))
            .add_scaled(&EXIT_USAGE, f64::from(invocation_count.saturating_sub(self.supervisor_count + 1)))
            .add_scaled(&ROOT_EXIT_USAGE, f64::from(root_count.saturating_sub(self.supervisor_count + 1)))
            .add_scaled(&SUPERVISION_USAGE, supervision_ms as f64 / 1e3)
            .add_scaled(&CLIENT_USAGE, client_seconds)
            .add_scaled(&CLEANUP_USAGE, cleaner_count)
            .add_scaled(&BUCKET_CLEANUP_USAGE, cleaner_count * f64::from(plan.bucket_count))
    }

    pub fn convert_to_statistics(mut self, plan: &Plan, now_ms: u32) -> QueryStatistics {
        let mut statistics = create_statistics(plan, self.estimate_total_usage(plan, now_ms));
        for (stage_index, stage) in (0..).zip(&mut statistics.stages) {
            let reported = self.stages.remove(&stage_index).unwrap_or_default();
            *stage =
                StageStatistics { label: std::mem::take(&mut stage.label), task_count: stage.task_count, ..reported };
            statistics.backup_count += stage.backup_count;
            statistics.bytes_scanned += stage.bytes_scanned;
            if stage_index < plan.result_stage_index {
                statistics.bytes_exchanged += stage.output_byte_count;
            }
        }
        self.attempts.sort_by_key(|attempt| (attempt.stage_index, attempt.task_index));
        QueryStatistics { attempts: self.attempts, ..statistics }
    }
}

/// Returns the statistics of a query of which only the workers' usage is known.
pub fn create_statistics(plan: &Plan, worker_usage: Usage) -> QueryStatistics {
    let usage = worker_usage.add_scaled(&plan.planning_usage, 1.0);
    let stages = plan.get_submitted_stages().iter().map(|stage| StageStatistics {
        label: stage.label.clone(),
        task_count: stage.task_count,
        ..StageStatistics::default()
    });
    QueryStatistics {
        worker_count: plan.worker_count,
        cost_dollars: usage.compute_cost_dollars(),
        usage,
        stages: stages.collect(),
        ..QueryStatistics::default()
    }
}
