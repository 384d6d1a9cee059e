//! The output of a statement that defines, drops or writes something.

use crate::QueryResult;

#[derive(Default)]
pub struct Change {
    /// Empty for a setting.
    pub description: String,
    /// The version that the statement committed.
    pub dataset_version: Option<u64>,
    /// The rows that it wrote.
    pub row_count: Option<u64>,
    /// The query that wrote them.
    pub result: Option<QueryResult>,
    /// True if it takes effect only if its transaction commits.
    pub is_pending: bool,
}

impl Change {
    pub(crate) fn new(description: String) -> Self {
        Self { description, ..Self::default() }
    }

    pub(crate) fn with_dataset_version(self, number: u64) -> Self {
        Self { dataset_version: Some(number), ..self }
    }

    /// Returns true if a later error of the text leaves the change stored.
    pub fn is_committed(&self) -> bool {
        !self.is_pending && (self.dataset_version.is_some() || self.row_count.is_some())
    }

    pub fn describe_summary(&self) -> String {
        let work = self.result.as_ref().map(|result| format!(" {}", result.report.describe_work()));
        let version = self.dataset_version.map(|number| format!("; dataset version {number}"));
        let version = version.or_else(|| self.is_pending.then(|| "; not committed yet".to_owned()));
        format!("{}{}{}", self.description, work.unwrap_or_default(), version.unwrap_or_default())
    }
}
