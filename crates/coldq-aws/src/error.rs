//! Errors of S3 and Lambda requests, classified by what the caller can do next.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CloudErrorKind {
    /// The key or the multipart upload does not exist. A missing bucket or function is `Rejected`.
    NotFound,
    /// 412: `If-Match` or `If-None-Match` failed.
    PreconditionFailed,
    /// 409: a concurrent conditional write. Nothing may have been stored.
    Conflict,
    /// 503 `SlowDown` or 429. The request had no effect.
    Throttled,
    /// No connection could be opened. The request had no effect.
    Unreachable,
    /// 5xx, a timeout or a closed connection. A write may have taken effect.
    Transient,
    /// Any other 4xx. Repeating the request cannot succeed.
    Rejected,
}

#[derive(Debug, Clone, thiserror::Error)]
#[error("{message}")]
pub struct CloudError {
    pub kind: CloudErrorKind,
    /// Names the operation, the location and the cause.
    pub message: String,
    /// The HTTP status of the store's response, if there was one.
    pub(crate) status_code: Option<u16>,
    /// The code in the store's error document, such as `AccessDenied`, or empty.
    pub(crate) code: Box<str>,
    /// The keys that a deletion left, if it deleted the others.
    pub(crate) failed_keys: Vec<String>,
    /// True if a conditional creation ended with this error, and one of its PUTs may still take effect.
    pub may_be_stored: bool,
}

impl CloudError {
    pub fn new(kind: CloudErrorKind, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { kind, message, status_code: None, code: Box::default(), failed_keys: Vec::new(), may_be_stored: false }
    }

    /// Returns true if the request certainly changed nothing.
    pub fn is_without_effect(&self) -> bool {
        matches!(self.kind, CloudErrorKind::Throttled | CloudErrorKind::Unreachable)
    }

    /// Returns true if a policy denies the request. Invalid credentials have other codes.
    pub fn is_access_denied(&self) -> bool {
        &*self.code == "AccessDenied"
    }

    /// Returns true for 507, which only S3-compatible stores send. The write had no effect.
    pub fn is_store_full(&self) -> bool {
        self.status_code == Some(507)
    }

    /// Returns true if a write that has failed in this way may have taken effect, or may still do so.
    pub fn is_ambiguous(&self) -> bool {
        self.kind == CloudErrorKind::Transient && !self.is_store_full()
    }

    /// Makes a 507 final after its retries, so that the query fails and frees its scratch instead of repeating its tasks.
    pub fn reject_if_store_full(mut self) -> Self {
        if self.is_store_full() && self.kind != CloudErrorKind::Rejected {
            self.kind = CloudErrorKind::Rejected;
            self.message += "; run `coldq gc`, delete data or add disk space";
        }
        self
    }

    /// Prefixes the message with the operation and its target.
    pub(crate) fn add_context(self, operation: &str, target: impl std::fmt::Display) -> Self {
        Self { message: format!("{operation} {target}: {}", self.message), ..self }
    }

    pub fn get_code(&self) -> &str {
        &self.code
    }

    pub fn is_retryable(&self) -> bool {
        use CloudErrorKind::{Conflict, Throttled, Transient, Unreachable};
        matches!(self.kind, Conflict | Throttled | Unreachable | Transient)
    }
}
