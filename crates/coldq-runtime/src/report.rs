//! Statistics that travel with committed output, and reach the final task without a request of their own.

use std::collections::BTreeMap;

use coldq_protocol::{AttemptKind, AttemptRecord, QueryStatistics, StageStatistics, TaskMetrics, Usage};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::usage_ledger::UsageLedger;

/// The sum over a task's committed attempt and the committed attempts that reported to it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// Without labels and task counts, which the plan has.
    stages: BTreeMap<u32, StageStatistics>,
    attempts: Vec<AttemptRecord>,
    pub ledger: UsageLedger,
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
        self.ledger.merge_ledger(other.ledger);
    }

    /// Counts the merged pieces of one task as that one task.
    pub fn count_as_one_backup(&mut self, stage_index: u32) {
        if let Some(stage) = self.stages.get_mut(&stage_index) {
            (stage.reported_task_count, stage.backup_count) = (1, 1);
            stage.max_task_output_row_count = stage.output_row_count;
        }
    }

    pub fn convert_to_statistics(mut self, plan: &Plan, worker_usage: Usage) -> QueryStatistics {
        for phase in plan.phases.list_phases().skip(1) {
            let time_ms = phase.scheduled_unix_ms.saturating_sub(plan.started_unix_ms) as u32;
            let decision = StageStatistics {
                reported_task_count: 1,
                first_start_ms: time_ms,
                last_finish_ms: time_ms,
                ..Default::default()
            };
            self.stages.insert(phase.first_stage_index - 1, decision);
        }
        let mut statistics = create_statistics(plan, worker_usage);
        for (stage_index, stage) in (0..).zip(&mut statistics.stages) {
            let reported = self.stages.remove(&stage_index).unwrap_or_default();
            *stage =
                StageStatistics { label: std::mem::take(&mut stage.label), task_count: stage.task_count, ..reported };
            statistics.backup_count += stage.backup_count;
            statistics.bytes_scanned += stage.bytes_scanned;
            if !plan.graph.is_result_stage(&plan.get_stage(stage_index).kind) {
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
    let stages = plan.list_visible_stages().map(|(label, stage)| StageStatistics {
        label: label.to_owned(),
        task_count: stage.task_count,
        ..StageStatistics::default()
    });
    QueryStatistics {
        worker_count: plan.get_width(),
        cost_dollars: usage.compute_cost_dollars(),
        usage,
        stages: stages.collect(),
        ..QueryStatistics::default()
    }
}
