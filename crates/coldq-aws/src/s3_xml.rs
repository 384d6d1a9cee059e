//! The XML documents of the S3 API.

use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::{CloudError, CloudErrorKind, ListPage, ObjectSummary, StorageClass};

pub fn parse_document<T: DeserializeOwned>(body: &[u8]) -> Result<T, CloudError> {
    quick_xml::de::from_str(&String::from_utf8_lossy(body))
        .map_err(|error| CloudError::new(CloudErrorKind::Transient, format!("invalid XML response: {error}")))
}

#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
pub struct ErrorDocument {
    pub key: String,
    pub code: String,
    pub message: String,
}

/// The variant is the name of the root element: S3 may report a failure with status 200.
#[derive(Debug, Deserialize)]
pub enum DeleteResponse {
    DeleteResult {
        #[serde(rename = "Error", default)]
        errors: Vec<ErrorDocument>,
    },
    Error(ErrorDocument),
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListBucketResult {
    is_truncated: bool,
    pub next_continuation_token: Option<String>,
    encoding_type: Option<String>,
    #[serde(default)]
    contents: Vec<ListEntry>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListEntry {
    key: String,
    size: u64,
    #[serde(rename = "ETag")]
    etag: String,
    last_modified: chrono::DateTime<chrono::Utc>,
    #[serde(default)]
    storage_class: String,
    restore_status: Option<RestoreStatus>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RestoreStatus {
    is_restore_in_progress: bool,
}

impl From<ListBucketResult> for ListPage {
    fn from(result: ListBucketResult) -> Self {
        let is_url_encoded = result.encoding_type.as_deref() == Some("url");
        let objects = result.contents.into_iter().map(|entry| ObjectSummary {
            key: if is_url_encoded && entry.key.contains(['%', '+']) {
                percent_decode_str(&entry.key.replace('+', " ")).decode_utf8_lossy().into_owned()
            } else {
                entry.key
            },
            size: entry.size,
            etag: entry.etag,
            modified_unix_ms: entry.last_modified.timestamp_millis() as u64,
            storage_class: StorageClass::from_name(
                &entry.storage_class,
                entry.restore_status.is_some_and(|status| !status.is_restore_in_progress),
            ),
        });
        Self { objects: objects.collect(), is_truncated: result.is_truncated }
    }
}

/// Escapes element text. An XML parser would turn a literal carriage return into a line feed.
pub fn escape_text(text: &str) -> String {
    quick_xml::escape::escape(text).replace('\r', "&#13;")
}
