//! Describes a query's estimate, its progress, and where its time went.

use coldq_planner::QueryEstimate;
use coldq_protocol::StageStatistics;
use coldq_runtime::QueryProgress;
use coldq_scan::SortAdvice;
use itertools::Itertools;

use crate::QueryReport;
use crate::units::{format_bytes, format_count, format_dollars, format_integer};

pub(crate) fn describe_sort_advice(SortAdvice { table_name, byte_count, column_name, order }: &SortAdvice) -> String {
    let options =
        order.iter().flat_map(|order| [("partition-by", &order.partition_columns), ("sort-by", &order.sort_columns)]);
    let options = options
        .filter(|(_, names)| !names.is_empty())
        .map(|(option, names)| format!(" --{option} {}", names.join(",")));
    format!(
        "the query scans {} of `{table_name}` for few values of `{column_name}`; after `coldq table optimize {table_name}{}` \
         it would skip the others",
        format_bytes(*byte_count),
        options.format("")
    )
}

pub(crate) fn describe_estimate(estimate: &QueryEstimate) -> String {
    let exchange = match estimate.exchange_level_count {
        0 => String::new(),
        level_count => format!(
            "{} to exchange in {}, ",
            format_bytes(estimate.bytes_exchanged),
            format_count(level_count.into(), "level")
        ),
    };
    let low_estimate = estimate.low_estimate.map_or_else(String::new, |low| {
        let (bytes, dollars) = (format_bytes(low.bytes_scanned), format_dollars(low.cost_dollars));
        format!("; if joins prune the scans, as little as {bytes}, {:.1} s, {dollars}", low.seconds)
    });
    format!(
        "{} to scan, {exchange}{}, {:.1} s, {}{low_estimate}",
        format_bytes(estimate.bytes_scanned),
        format_count(estimate.worker_count.into(), "worker"),
        estimate.seconds,
        format_dollars(estimate.usage.compute_cost_dollars()),
    )
}

/// Returns one line about the first unfinished stage and the usage so far.
pub fn describe_progress(progress: &QueryProgress) -> String {
    let open_stage = progress.stages.iter().find_position(|stage| stage.committed_count < stage.task_count);
    let stage = open_stage.map_or_else(
        || "committing".to_owned(),
        |(index, stage)| {
            let (label, committed_count, task_count) = (&stage.label, stage.committed_count, stage.task_count);
            format!("stage {} of {} ({label}): {committed_count}/{task_count} tasks", index + 1, progress.stages.len())
        },
    );
    format!(
        "{stage}, {}, {} read, {}",
        format_count(progress.running_worker_count.into(), "worker"),
        format_bytes(progress.usage.bytes_read),
        format_dollars(progress.usage.compute_cost_dollars()),
    )
}

pub(crate) const STAGE_HEADERS: [&str; 12] = [
    "stage",
    "tasks",
    "start s",
    "end s",
    "mean task s",
    "max task s",
    "mean wait s",
    "scanned",
    "rows out",
    "bytes out",
    "row skew",
    "backups",
];

/// Skew is the largest task's output rows over the mean.
pub(crate) fn format_stage_cells(stage_index: usize, stage: &StageStatistics) -> [String; 12] {
    let task_count = f64::from(stage.reported_task_count.max(1));
    let format_seconds = |milliseconds: f64| format!("{:.2}", milliseconds / 1000.0);
    let row_skew = stage.max_task_output_row_count as f64 * task_count / stage.output_row_count.max(1) as f64;
    [
        format!("{stage_index} {}", stage.label),
        format_integer(stage.task_count.into()),
        format_seconds(stage.first_start_ms.into()),
        format_seconds(stage.last_finish_ms.into()),
        format_seconds(stage.total_task_ms as f64 / task_count),
        format_seconds(stage.max_task_ms.into()),
        format_seconds(stage.total_wait_ms as f64 / task_count),
        format_bytes(stage.bytes_scanned),
        format_integer(stage.output_row_count),
        format_bytes(stage.output_byte_count),
        format!("{:.1}x", row_skew.max(1.0)),
        format_integer(stage.backup_count.into()),
    ]
}

pub(crate) fn describe_usage(report: &QueryReport) -> String {
    let usage = &report.statistics.usage;
    format!(
        "{}, {}, {:.1} worker seconds ({:.1} of CPU), {}, {}, {} throttled",
        format_count(usage.invocation_count, "invocation"),
        format_count(report.statistics.backup_count.into(), "backup"),
        usage.worker_seconds,
        usage.cpu_seconds,
        format_count(usage.read_request_count, "GET"),
        format_count(usage.write_request_count, "PUTs or LIST"),
        format_integer(usage.throttled_request_count),
    )
}

/// Returns what `EXPLAIN ANALYZE` adds to `EXPLAIN`.
pub(crate) fn describe_run(report: &QueryReport) -> String {
    let stages = report.statistics.stages.iter().enumerate().map(|(index, stage)| format_stage_cells(index, stage));
    let rows = std::iter::once(STAGE_HEADERS.map(String::from)).chain(stages).collect_vec();
    let get_width = |column_index: usize| rows.iter().map(|row| row[column_index].len()).max().unwrap_or(0);
    let lines = rows.iter().map(|row| {
        let numbers = (1..row.len()).map(|index| format!("  {:>width$}", row[index], width = get_width(index)));
        format!("{:width$}{}\n", row[0], numbers.format(""), width = get_width(0))
    });
    format!("Actual: {}\nUsage: {}\n\n{}", report.describe_summary(), describe_usage(report), lines.format(""))
}
