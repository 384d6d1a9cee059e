//! Past and running queries, as rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, RecordBatch, StringArray, TimestampMillisecondArray, UInt64Array};
use coldq_protocol::{FailureKind, WriteOutcome};
use coldq_runtime::{HistoryEntry, HistoryFilter};
use itertools::Itertools;

use crate::{Connection, Result};

fn get_status(entry: &HistoryEntry) -> &'static str {
    let query_status = entry.outcome.as_ref().map(|outcome| outcome.result.as_ref().map_err(|failure| failure.kind));
    let status = match (&entry.write_outcome, query_status) {
        (Some(WriteOutcome::Committed { .. }), _) => Some(Ok(())),
        (Some(WriteOutcome::Failed(failure)), _) => Some(Err(failure.kind)),
        (Some(WriteOutcome::Unknown(_)), _) => return "unknown",
        (None, Some(Ok(_))) if entry.record.is_write => None,
        (None, Some(Err(FailureKind::Error)))
            if entry.outcome.iter().any(|outcome| entry.record.needs_write_outcome(outcome)) =>
        {
            None
        }
        (None, status) => status.map(|result| result.map(drop)),
    };
    match status {
        None if entry.read_error.is_some() => "unreadable",
        None => "running",
        Some(Ok(())) => "succeeded",
        Some(Err(FailureKind::Error)) => "failed",
        Some(Err(FailureKind::Timeout)) => "timed out",
        Some(Err(FailureKind::CostLimit)) => "over cost limit",
        Some(Err(FailureKind::Cancelled)) => "cancelled",
        Some(Err(FailureKind::Deleted)) => "deleted",
    }
}

fn get_cost_dollars(entry: &HistoryEntry) -> Option<f64> {
    let commit_dollars = match entry.write_outcome {
        Some(WriteOutcome::Committed { query_id, commit_cost_dollars, .. })
            if query_id == Some(entry.record.query_id) =>
        {
            commit_cost_dollars
        }
        _ => 0.0,
    };
    Some(entry.outcome.as_ref()?.statistics.cost_dollars + commit_dollars)
}

fn round_dollars(dollars: f64) -> f64 {
    (dollars * 1e6).round() / 1e6
}

fn format_definitions(entry: &HistoryEntry) -> Option<String> {
    let definitions = &entry.record.context.definitions;
    // A statement may end with a comment.
    (!definitions.is_empty()).then(|| definitions.iter().map(|statement| statement.trim()).join("\n;\n"))
}

fn format_parameters(entry: &HistoryEntry) -> Option<String> {
    let parameters = &entry.record.context.parameters;
    (!parameters.is_empty()).then(|| serde_json::json!(parameters).to_string())
}

fn collect_column<'a, A: arrow::array::Array + FromIterator<Option<T>> + 'static, T>(
    entries: &'a [HistoryEntry],
    get_value: impl Fn(&'a HistoryEntry) -> Option<T>,
) -> ArrayRef {
    Arc::new(entries.iter().map(get_value).collect::<A>())
}

impl Connection {
    /// Returns one row for each user of the queries that pass `filter`, with the highest cost first.
    pub async fn sum_costs_by_user(&self, filter: HistoryFilter) -> Result<RecordBatch> {
        let mut totals = BTreeMap::<String, (u64, f64)>::new();
        for entry in self.queries.list_history(filter).await? {
            let (query_count, dollars) = totals.entry(entry.record.user.clone()).or_default();
            *query_count += 1;
            *dollars += get_cost_dollars(&entry).unwrap_or(0.0);
        }
        let rows = totals.into_iter().map(|(user, (query_count, dollars))| (user, query_count, round_dollars(dollars)));
        let (users, query_counts, costs): (Vec<_>, Vec<_>, Vec<_>) = rows
            .sorted_by(|(.., left_dollars), (.., right_dollars)| right_dollars.total_cmp(left_dollars))
            .multiunzip();
        let columns: [(_, ArrayRef); 3] = [
            ("user", Arc::new(StringArray::from(users))),
            ("query_count", Arc::new(UInt64Array::from(query_counts))),
            ("cost_dollars", Arc::new(Float64Array::from(costs))),
        ];
        Ok(RecordBatch::try_from_iter(columns).expect("every column has one row for each user"))
    }

    /// Returns the latest queries that pass `filter`, newest first.
    pub async fn read_history(&self, filter: HistoryFilter) -> Result<RecordBatch> {
        let mut entries = self.queries.list_history(filter).await?;
        self.verify_commits(&mut entries).await?;
        let entries = &entries;
        let start_times = entries.iter().map(|entry| entry.record.started_unix_ms as i64);
        let get_elapsed_seconds = |entry: &HistoryEntry| {
            Some(entry.outcome.as_ref()?.finished_unix_ms.saturating_sub(entry.record.started_unix_ms) as f64 / 1000.0)
        };
        let count_rows = |entry: &HistoryEntry| match entry.write_outcome {
            Some(WriteOutcome::Committed { row_count, .. }) => Some(row_count),
            _ if entry.record.is_write => None,
            _ => Some(entry.outcome.as_ref()?.result.as_ref().ok()?.count_rows()),
        };
        let get_error = |entry: &HistoryEntry| match &entry.write_outcome {
            Some(WriteOutcome::Committed { .. }) => None,
            Some(WriteOutcome::Failed(failure)) => Some(failure.to_string()),
            Some(WriteOutcome::Unknown(cause)) => Some(cause.clone()),
            None => {
                entry.read_error.clone().or_else(|| Some(entry.outcome.as_ref()?.result.as_ref().err()?.to_string()))
            }
        };
        let get_committed_version = |entry: &HistoryEntry| match entry.write_outcome {
            Some(WriteOutcome::Committed { dataset_version, .. }) => dataset_version,
            _ => None,
        };
        let columns = [
            ("query_id", collect_column::<StringArray, _>(entries, |entry| Some(entry.record.query_id.to_string()))),
            ("started_at", Arc::new(TimestampMillisecondArray::from_iter_values(start_times).with_timezone("UTC"))),
            ("user", collect_column::<StringArray, _>(entries, |entry| Some(&entry.record.user))),
            ("status", collect_column::<StringArray, _>(entries, |entry| Some(get_status(entry)))),
            ("dataset_version", collect_column::<UInt64Array, _>(entries, |entry| entry.record.dataset_version)),
            ("elapsed_seconds", collect_column::<Float64Array, _>(entries, get_elapsed_seconds)),
            (
                "cost_dollars",
                collect_column::<Float64Array, _>(entries, |entry| get_cost_dollars(entry).map(round_dollars)),
            ),
            ("row_count", collect_column::<UInt64Array, _>(entries, count_rows)),
            ("sql", collect_column::<StringArray, _>(entries, |entry| Some(entry.record.sql.trim()))),
            ("error", collect_column::<StringArray, _>(entries, get_error)),
            ("committed_version", collect_column::<UInt64Array, _>(entries, get_committed_version)),
            ("definitions", collect_column::<StringArray, _>(entries, format_definitions)),
            ("parameters", collect_column::<StringArray, _>(entries, format_parameters)),
            (
                "written_catalog",
                collect_column::<StringArray, _>(entries, |entry| entry.record.context.written_catalog_url.as_ref()),
            ),
        ];
        let columns = columns.map(|(name, column)| (name, column, true));
        Ok(RecordBatch::try_from_iter_with_nullable(columns).expect("every column has one row for each entry"))
    }
}
