//! The permanent records of a query. They are JSON documents with a `format_version` field.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{QueryId, QueryStatistics, TaskError};

/// The version of the stored records and of a worker's response.
pub const FORMAT_VERSION: u32 = 1;
/// Covers the encodings of plans and scratch objects, which the client and the workers must share.
pub const INVOCATION_FORMAT_VERSION: u32 = 9;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct QueryRecord {
    pub query_id: QueryId,
    pub sql: String,
    pub user: String,
    pub dataset_version: Option<u64>,
    pub started_unix_ms: u64,
    pub deadline_unix_ms: u64,
    pub cost_limit_dollars: Option<f64>,
    /// True if the statement takes effect only when its client commits the query's files. See [`WriteOutcome`].
    #[serde(default)]
    pub is_write: bool,
    #[serde(default)]
    pub context: QueryContext,
}

/// What a query's text refers to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryContext {
    /// The statements of the views, macros, temporary tables and variables that it uses and does not define.
    pub definitions: Vec<String>,
    /// The text of each bound value other than NULL, by name or by position from 1.
    pub parameters: BTreeMap<String, Option<String>>,
    /// The pinned version of each catalog other than the installation's, by its URL.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attached_versions: BTreeMap<String, u64>,
    /// The URL of the catalog to which a write commits, unless that is the installation's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub written_catalog_url: Option<String>,
}

impl QueryRecord {
    /// Returns true if only the [`WriteOutcome`] tells whether the statement took effect. After exhausted resources, the
    /// client of a write may run it again as another query.
    pub fn needs_write_outcome(&self, outcome: &Outcome) -> bool {
        let may_continue =
            |failure: &QueryFailure| failure.kind == FailureKind::Deleted || failure.is_resource_exhaustion();
        self.is_write && outcome.result.as_ref().err().is_none_or(may_continue)
    }
}

/// What the client of a write has reported at the statement's end. It is missing if that client was lost.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteOutcome {
    /// An export and an insertion of no rows have no `dataset_version`.
    Committed {
        dataset_version: Option<u64>,
        row_count: u64,
        /// True if `row_count` counts deleted rows.
        #[serde(default)]
        is_deletion: bool,
        /// By the clock that dated the version. A later version of the same number was committed after a restore.
        #[serde(default)]
        reported_unix_ms: Option<u64>,
        /// From the statement's start to this report. An earlier version of the same number is from a copy.
        #[serde(default)]
        elapsed_ms: Option<u64>,
        /// The query that wrote the files.
        #[serde(default)]
        query_id: Option<QueryId>,
        /// The cost of the client's requests outside the statement's queries.
        #[serde(default)]
        commit_cost_dollars: f64,
    },
    Failed(QueryFailure),
    Unknown(String),
}

/// What follows a write's query that has exhausted its resources. Its client and `cancel` compete to create it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RerunDecision {
    /// The client may commit the files of this query.
    Rerun(QueryId),
    Cancelled,
    /// The client reports a failure.
    Failed,
}

/// The only outcome of a query.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Outcome {
    pub finished_unix_ms: u64,
    pub result: Result<ResultManifest, QueryFailure>,
    pub statistics: QueryStatistics,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ResultManifest {
    /// An Arrow IPC stream without batches.
    #[serde(with = "crate::base64_bytes")]
    pub schema: Bytes,
    /// The result is the concatenation of the parts' rows.
    pub parts: Vec<ResultPart>,
}

impl ResultManifest {
    pub fn count_rows(&self) -> u64 {
        self.parts.iter().map(|part| part.row_count).sum()
    }
}

/// One Parquet file of a result.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ResultPart {
    /// Unique to the attempt that wrote it. See [`crate::Deployment::locate_result_file`].
    pub file_name: String,
    pub row_count: u64,
    pub byte_count: u64,
    /// CRC-32 of the file, which earlier releases require. Four chosen bytes set it to any value.
    pub checksum: u32,
    /// BLAKE3 of the file in hexadecimal digits. `None` in the outcomes of earlier releases.
    #[serde(default)]
    pub digest: Option<String>,
    /// The object's ETag when it was written. An object with any other ETag must be checked against `digest`.
    #[serde(default)]
    pub etag: Option<String>,
    /// The bytes of a small file, which then need not exist as an object. Empty for a large file.
    #[serde(with = "crate::base64_bytes")]
    pub inline_body: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Error,
    Timeout,
    CostLimit,
    Cancelled,
    /// The query succeeded, and a user has deleted its result.
    Deleted,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct QueryFailure {
    pub kind: FailureKind,
    pub message: String,
    /// `None` in the outcomes of earlier releases. It is no [`FailureKind`], so that those can read this release's.
    #[serde(default)]
    is_resource_exhaustion: Option<bool>,
}

impl QueryFailure {
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), is_resource_exhaustion: Some(false) }
    }

    /// True if a task failed with [`TaskError::ResourcesExhausted`].
    pub fn is_resource_exhaustion(&self) -> bool {
        self.is_resource_exhaustion
            .unwrap_or_else(|| self.kind == FailureKind::Error && self.message.contains("Resources exhausted"))
    }
}

impl From<TaskError> for QueryFailure {
    fn from(error: TaskError) -> Self {
        let is_resource_exhaustion = Some(matches!(error, TaskError::ResourcesExhausted(_)));
        Self { kind: FailureKind::Error, message: error.to_string(), is_resource_exhaustion }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("format_version={actual} is not supported, expected {expected}")]
    UnknownVersion { actual: u32, expected: u32 },
    #[error("invalid JSON record: {0}")]
    Json(#[from] serde_json::Error),
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    content: T,
}

pub fn encode_record<T: Serialize>(content: &T) -> Bytes {
    encode_versioned(FORMAT_VERSION, content)
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    decode_versioned(FORMAT_VERSION, bytes)
}

pub fn encode_invocation<T: Serialize>(content: &T) -> Bytes {
    encode_versioned(INVOCATION_FORMAT_VERSION, content)
}

pub fn decode_invocation<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    decode_versioned(INVOCATION_FORMAT_VERSION, bytes)
}

fn encode_versioned<T: Serialize>(format_version: u32, content: &T) -> Bytes {
    serde_json::to_vec(&Versioned { format_version, content }).expect("records have only string keys").into()
}

fn decode_versioned<T: DeserializeOwned>(expected: u32, bytes: &[u8]) -> Result<T, FormatError> {
    let versioned: Versioned<&serde_json::value::RawValue> = serde_json::from_slice(bytes)?;
    if versioned.format_version != expected {
        return Err(FormatError::UnknownVersion { actual: versioned.format_version, expected });
    }
    Ok(serde_json::from_str(versioned.content.get())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_format_version_is_refused() {
        let error = decode_record::<Outcome>(br#"{"format_version":2,"content":{}}"#).unwrap_err();
        assert_eq!(error.to_string(), "format_version=2 is not supported, expected 1");
    }

    #[test]
    fn resource_exhaustion_is_read_from_the_message_only_in_an_earlier_outcome() {
        let is_exhaustion = |json: &str| serde_json::from_str::<QueryFailure>(json).unwrap().is_resource_exhaustion();
        let encode_error = |error: TaskError| serde_json::to_string(&QueryFailure::from(error)).unwrap();
        assert!(is_exhaustion(&encode_error(TaskError::ResourcesExhausted("memory".into()))));
        assert!(!is_exhaustion(&encode_error(TaskError::Deterministic("Resources exhausted: a user's text".into()))));
        assert!(is_exhaustion(r#"{"kind":"error","message":"Resources exhausted: memory"}"#));
        assert!(!is_exhaustion(r#"{"kind":"error","message":"integer overflow"}"#));
    }

    #[test]
    fn invocation_of_an_earlier_client_is_refused() {
        assert_eq!(decode_invocation::<u32>(&encode_invocation(&7)).unwrap(), 7);
        let error = decode_invocation::<u32>(br#"{"format_version":2,"content":7}"#).unwrap_err();
        assert_eq!(error.to_string(), "format_version=2 is not supported, expected 9");
    }
}
