//! Finds the earlier version of an object that has a pinned ETag.
//!
//! A dataset version pins each file by its ETag. In a versioned bucket those bytes outlive an overwrite or a deletion,
//! and listing the key's versions finds them. That costs nothing until a file changes, and needs no catalog entry.

use http::Method;
use percent_encoding::utf8_percent_encode;
use serde::Deserialize;

use crate::http_client::{HttpRequest, URI_COMPONENT};
use crate::s3::format_bucket_path;
use crate::s3_xml::parse_document;
use crate::{CloudError, ObjectLocation, S3Client};

#[derive(Deserialize)]
struct ListVersionsResult {
    #[serde(rename = "$value", default)]
    elements: Vec<Element>,
}

/// Versions and delete markers alternate.
#[derive(Deserialize)]
enum Element {
    #[serde(rename_all = "PascalCase")]
    Version { key: String, version_id: String, e_tag: String },
    #[serde(other)]
    Other,
}

impl S3Client {
    /// Returns `None` also if the store has no versions, or the caller may not list them.
    pub(crate) async fn find_earlier_version(
        &self,
        location: &ObjectLocation,
        etag: &str,
    ) -> Result<Option<String>, CloudError> {
        // The key itself sorts before all others with that prefix, so the first page has its latest 1,000 versions.
        let prefix = utf8_percent_encode(&location.key, URI_COMPONENT);
        let request = HttpRequest::new(
            Method::GET,
            format!("{}?versions=&prefix={prefix}", format_bucket_path(&location.bucket)),
        );
        let response = match self.send_further_list_request(request).await {
            Err(error) if !error.is_retryable() => return Ok(None),
            response => response?,
        };
        Ok(parse_document::<ListVersionsResult>(&response.body)?.elements.into_iter().find_map(
            |element| match element {
                Element::Version { key, version_id, e_tag } if key == location.key && e_tag == etag => Some(version_id),
                _ => None,
            },
        ))
    }
}
