//! Uploads an object of unknown size in parts, several at a time, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use http::Method;
use percent_encoding::utf8_percent_encode;
use tokio_util::task::AbortOnDropHandle;

use crate::http_client::{HttpRequest, HttpResponse, URI_COMPONENT};
use crate::pacing::RateScope;
use crate::retry::Retrier;
use crate::s3::{CHECKSUM_HEADER, compute_checksum, format_object_path, get_etag};
use crate::s3_xml::{CompleteMultipartUploadResult, InitiateMultipartUploadResult, escape_text, parse_document};
use crate::{CloudError, CloudErrorKind, ObjectLocation, RetryPolicy, S3Client, TransferProgress};

/// S3 requires at least 5 MiB in every part but the last, and allows 10,000 parts: 80 GB at this size.
const PART_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_PART_COUNT: usize = 4;

#[derive(Debug, Clone)]
struct RequestSender {
    client: S3Client,
    retrier: Arc<Retrier>,
    location: ObjectLocation,
}

impl RequestSender {
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, CloudError> {
        let progress = TransferProgress::default();
        let response = self.retrier.run(RateScope::new(&self.location, true), CloudError::is_retryable, || {
            self.client.send_request(request.clone(), &progress)
        });
        response.await.map_err(|error| error.add_context("multipart upload of", &self.location))
    }
}

/// The object appears when `finish` succeeds. Every request is retried.
#[derive(Debug)]
pub struct MultipartUpload {
    sender: RequestSender,
    upload_path: String,
    buffered_chunks: Vec<Bytes>,
    buffered_bytes: usize,
    /// Each task returns its part's element of the completion request.
    running_parts: VecDeque<AbortOnDropHandle<Result<String, CloudError>>>,
    completed_parts: Vec<String>,
}

impl MultipartUpload {
    pub async fn start(client: &S3Client, location: &ObjectLocation) -> Result<Self, CloudError> {
        let retrier = Arc::new(Retrier::new(RetryPolicy::default(), rand::random()));
        let sender = RequestSender { client: client.clone(), retrier, location: location.clone() };
        let object_path = format_object_path(location);
        let mut request = HttpRequest::new(Method::POST, format!("{object_path}?uploads="));
        request.headers.push(("x-amz-checksum-algorithm", "CRC32".into()));
        let result: InitiateMultipartUploadResult = parse_document(&sender.send_request(request).await?.body)?;
        Ok(Self {
            sender,
            upload_path: format!("{object_path}?uploadId={}", utf8_percent_encode(&result.upload_id, URI_COMPONENT)),
            buffered_chunks: Vec::new(),
            buffered_bytes: 0,
            running_parts: VecDeque::new(),
            completed_parts: Vec::new(),
        })
    }

    pub async fn write_chunk(&mut self, chunk: Bytes) -> Result<(), CloudError> {
        self.buffered_bytes += chunk.len();
        self.buffered_chunks.push(chunk);
        if self.buffered_bytes >= PART_BYTES {
            self.wait_for_parts(MAX_CONCURRENT_PART_COUNT - 1).await?;
            self.start_part();
        }
        Ok(())
    }

    /// Returns the object's ETag.
    pub async fn finish(mut self) -> Result<String, CloudError> {
        if self.buffered_bytes > 0 || self.count_parts() == 0 {
            self.start_part();
        }
        self.wait_for_parts(0).await?;
        let mut request = HttpRequest::new(Method::POST, self.upload_path);
        let parts = self.completed_parts.concat();
        request.body = vec![format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>").into()];
        // S3 may report a failure with status 200. Such a document has no ETag, and fails to parse.
        let result = parse_document::<CompleteMultipartUploadResult>(&self.sender.send_request(request).await?.body);
        Ok(result.map_err(|error| error.add_context("multipart upload of", &self.sender.location))?.etag)
    }

    /// Deletes the uploaded parts.
    pub async fn abort(mut self) -> Result<(), CloudError> {
        self.running_parts.clear();
        self.sender.send_request(HttpRequest::new(Method::DELETE, self.upload_path)).await.map(drop)
    }

    fn count_parts(&self) -> usize {
        self.completed_parts.len() + self.running_parts.len()
    }

    fn start_part(&mut self) {
        let part_number = self.count_parts() + 1;
        let mut request = HttpRequest::new(Method::PUT, format!("{}&partNumber={part_number}", self.upload_path));
        request.body = std::mem::take(&mut self.buffered_chunks);
        self.buffered_bytes = 0;
        let checksum = compute_checksum(&request.body);
        request.headers.push((CHECKSUM_HEADER, checksum.clone()));
        let sender = self.sender.clone();
        self.running_parts.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            let etag = escape_text(&get_etag(&sender.send_request(request).await?)?);
            Ok(format!(
                "<Part><PartNumber>{part_number}</PartNumber><ETag>{etag}</ETag>\
                 <ChecksumCRC32>{checksum}</ChecksumCRC32></Part>"
            ))
        })));
    }

    async fn wait_for_parts(&mut self, max_running_count: usize) -> Result<(), CloudError> {
        let excess_count = self.running_parts.len().saturating_sub(max_running_count);
        for part in self.running_parts.drain(..excess_count) {
            let element = part.await.map_err(|error| CloudError::new(CloudErrorKind::Transient, error.to_string()))?;
            self.completed_parts.push(element?);
        }
        Ok(())
    }
}
