//! What a query that has ended did and cost, whether it succeeded or not.

use std::time::Duration;

use coldq_protocol::{Outcome, QueryContext, QueryRecord, QueryStatistics, ResultManifest, Usage};
use serde_json::{Value, json};

use crate::units::{format_bytes, format_count, format_dollars};

/// What some queries of one statement cost together.
#[derive(Debug, Clone, Copy, Default)]
pub struct QueryCost {
    pub(crate) dollars: f64,
    usage: Usage,
}

impl From<Usage> for QueryCost {
    fn from(usage: Usage) -> Self {
        Self { dollars: usage.compute_cost_dollars(), usage }
    }
}

/// Adds the versions of any attached catalogs to the document of `--stats`.
pub(crate) fn add_attached_versions(document: &mut Value, context: &QueryContext) {
    if !context.attached_versions.is_empty() {
        document["attached_versions"] = json!(context.attached_versions);
    }
}

#[derive(Debug, Clone)]
pub struct QueryReport {
    pub record: QueryRecord,
    /// Its cost and usage include the earlier queries of the statement.
    pub statistics: QueryStatistics,
    /// From the start of planning to the commit of the outcome.
    pub elapsed: Duration,
    /// `None` after a failure.
    pub row_count: Option<u64>,
    /// How the user can make the query much faster. Only the client that planned it knows that.
    pub hint: Option<String>,
}

impl QueryReport {
    pub(crate) fn new(record: QueryRecord, outcome: &Outcome) -> Self {
        let elapsed = Duration::from_millis(outcome.finished_unix_ms.saturating_sub(record.started_unix_ms));
        let row_count = outcome.result.as_ref().ok().map(ResultManifest::count_rows);
        Self { record, statistics: outcome.statistics.clone(), elapsed, row_count, hint: None }
    }

    pub(crate) fn get_cost(&self) -> QueryCost {
        QueryCost { dollars: self.statistics.cost_dollars, usage: self.statistics.usage }
    }

    pub(crate) fn add_cost(&mut self, cost: QueryCost) {
        self.statistics.cost_dollars += cost.dollars;
        self.statistics.usage = self.statistics.usage.add_scaled(&cost.usage, 1.0);
    }

    /// Includes a later query of the same statement.
    pub(crate) fn append_query(&mut self, later: &Self) {
        let delay_ms = later.record.started_unix_ms.saturating_sub(self.record.started_unix_ms);
        self.elapsed = Duration::from_millis(delay_ms) + later.elapsed;
        self.statistics.worker_count = self.statistics.worker_count.max(later.statistics.worker_count);
        self.add_cost(later.get_cost());
    }

    /// Returns the document of `--stats`.
    pub fn get_statistics(&self) -> Value {
        let mut document = json!({
            "query_id": self.record.query_id,
            "dataset_version": self.record.dataset_version,
            "elapsed_seconds": self.elapsed.as_secs_f64(),
            "row_count": self.row_count,
        });
        if let (Value::Object(fields), Value::Object(statistics)) = (&mut document, json!(self.statistics)) {
            fields.extend(statistics);
            fields.extend(self.hint.iter().map(|hint| ("hint".to_owned(), json!(hint))));
        }
        add_attached_versions(&mut document, &self.record.context);
        document
    }

    pub fn describe_summary(&self) -> String {
        format!(
            "{} {}",
            self.row_count.map_or("failed".into(), |count| format_count(count, "row")),
            self.describe_work()
        )
    }

    pub(crate) fn describe_work(&self) -> String {
        format!(
            "in {:.2} s, {}, {} scanned, {} exchanged, {}",
            self.elapsed.as_secs_f64(),
            format_count(self.statistics.worker_count.into(), "worker"),
            format_bytes(self.statistics.bytes_scanned),
            format_bytes(self.statistics.bytes_exchanged),
            format_dollars(self.statistics.cost_dollars),
        )
    }
}
