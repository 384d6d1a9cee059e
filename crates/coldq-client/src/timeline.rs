//! A self-contained HTML page that shows what every worker did.

use serde_json::json;

use crate::explain::{STAGE_HEADERS, describe_usage, format_stage_cells};
use crate::{ClientError, QueryReport, Result};

const PAGE_TEMPLATE: &str = include_str!("timeline.html");

impl QueryReport {
    /// Fails if the query succeeded without [`crate::QueryOptions::records_timeline`]. A failed one may have no attempt.
    pub fn render_timeline(&self) -> Result<String> {
        if self.statistics.attempts.is_empty() && self.row_count.is_some() {
            return Err(ClientError::MissingTimeline(self.record.query_id));
        }
        let stages = self.statistics.stages.iter().enumerate();
        let data = json!({
            "query_id": self.record.query_id,
            "sql": self.record.sql,
            "summary": self.describe_summary(),
            "usage": describe_usage(self),
            "elapsed_ms": self.elapsed.as_millis() as u64,
            "stage_headers": STAGE_HEADERS,
            "stage_rows": stages.map(|(index, stage)| format_stage_cells(index, stage)).collect::<Vec<_>>(),
            "attempts": self.statistics.attempts,
        });
        // Without `<`, no text in the data can end its script element. The page inserts all of it as text nodes.
        Ok(PAGE_TEMPLATE.replacen("TIMELINE_DATA", &data.to_string().replace('<', "\\u003c"), 1))
    }
}
