//! The XML documents of the S3 API.

use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::{CloudError, CloudErrorKind, ListPage, ObjectSummary};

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

#[derive(Debug, Deserialize)]
pub struct DeleteResult {
    #[serde(rename = "Error", default)]
    pub errors: Vec<ErrorDocument>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListBucketResult {
    is_truncated: bool,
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
        });
        Self { objects: objects.collect(), is_truncated: result.is_truncated }
    }
}

/// Escapes element text. An XML parser would turn a literal carriage return into a line feed.
pub fn escape_text(text: &str) -> String {
    quick_xml::escape::escape(text).replace('\r', "&#13;")
}
