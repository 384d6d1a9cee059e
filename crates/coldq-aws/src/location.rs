//! The bucket and key of an object or a key prefix.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `key` is the literal S3 key: it is never percent-decoded or normalized.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectLocation {
    pub bucket: String,
    pub key: String,
}

impl ObjectLocation {
    pub fn new(bucket: impl Into<String>, key: impl Into<String>) -> Self {
        Self { bucket: bucket.into(), key: key.into() }
    }

    /// Appends `suffix` to the key, with one `/` between them unless the key is empty.
    pub fn join(&self, suffix: &str) -> Self {
        let separator = if self.key.is_empty() || self.key.ends_with('/') { "" } else { "/" };
        Self::new(&self.bucket, format!("{}{separator}{suffix}", self.key))
    }
}

impl fmt::Display for ObjectLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.key)
    }
}

impl FromStr for ObjectLocation {
    type Err = String;

    fn from_str(url: &str) -> Result<Self, String> {
        let path = url.strip_prefix("s3://").ok_or_else(|| format!("URL `{url}` does not start with s3://"))?;
        match path.split_once('/').unwrap_or((path, "")) {
            ("", _) => Err(format!("URL `{url}` has no bucket name")),
            (bucket, key) => Ok(Self::new(bucket, key)),
        }
    }
}
