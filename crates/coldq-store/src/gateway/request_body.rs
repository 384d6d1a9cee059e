//! Receives the body of an upload, and verifies its size and checksums.

use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::stream::{BoxStream, Fuse};
use http::{HeaderMap, StatusCode};
use md5::{Digest, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Result, StdError, TrailingHeaders, s3_error};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::Xxh3Default;

use super::checksums::{ChecksumHasher, create_checksum_hashers};
use super::s3_format::create_custom_error;
use crate::error::StoreError;
use crate::object::{INLINE_SIZE_LIMIT, MAX_UPLOAD_SIZE};

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Computes the ETag. MD5, which some clients compare, costs as much CPU as all the rest of a large upload, so a
/// client that sends a large body as `UNSIGNED-PAYLOAD` to save CPU gets XXH3.
enum DigestHasher {
    Md5(Md5),
    Xxh3(Box<Xxh3Default>),
}

pub struct RequestBody {
    pub size: u64,
    /// The end of `--upload-timeout-seconds`.
    pub deadline: Option<Instant>,
    stream: Fuse<BoxStream<'static, S3Result<Bytes>>>,
    pending_bytes: Bytes,
    digest_hasher: DigestHasher,
    checksum_hashers: Vec<ChecksumHasher>,
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl RequestBody {
    pub fn from_request(
        body: Option<StreamingBlob>,
        content_length: Option<i64>,
        headers: HeaderMap,
        trailers: Option<TrailingHeaders>,
    ) -> S3Result<Self> {
        let decoded_length = headers.get("x-amz-decoded-content-length").filter(|_| trailers.is_some());
        let decoded_length = decoded_length.and_then(|value| value.to_str().ok()?.parse().ok());
        let size = decoded_length.or(content_length.and_then(|length| u64::try_from(length).ok()));
        let size = size.ok_or_else(|| s3_error!(MissingContentLength, "the request has no Content-Length"))?;
        let stream = futures::stream::iter(body).flatten().map(|chunk| chunk.map_err(convert_body_error));
        Self::new(stream.boxed(), size, headers, trailers)
    }

    pub fn new(
        stream: BoxStream<'static, S3Result<Bytes>>,
        size: u64,
        headers: HeaderMap,
        trailers: Option<TrailingHeaders>,
    ) -> S3Result<Self> {
        if size > MAX_UPLOAD_SIZE {
            return Err(StoreError::TooLarge { size, max_size: MAX_UPLOAD_SIZE }.into());
        }
        let is_unsigned = headers.get("x-amz-content-sha256").is_some_and(|value| value == "UNSIGNED-PAYLOAD");
        let digest_hasher = if is_unsigned && size >= INLINE_SIZE_LIMIT && !headers.contains_key("content-md5") {
            DigestHasher::Xxh3(Box::default())
        } else {
            DigestHasher::Md5(Md5::new())
        };
        let (checksum_hashers, stream, pending_bytes) =
            (create_checksum_hashers(&headers)?, stream.fuse(), Bytes::new());
        Ok(Self { size, deadline: None, stream, pending_bytes, digest_hasher, checksum_hashers, headers, trailers })
    }

    /// Cancelling this loses no data.
    async fn receive_chunk(&mut self) -> S3Result<Option<()>> {
        while self.pending_bytes.is_empty() {
            let idle_deadline = Instant::now() + IDLE_TIMEOUT;
            let deadline = self.deadline.map_or(idle_deadline, |deadline| deadline.min(idle_deadline));
            let create_timeout_error = |_| match deadline < idle_deadline {
                true => s3_error!(RequestTimeout, "the body did not arrive within --upload-timeout-seconds"),
                false => s3_error!(RequestTimeout, "no part of the body arrived for {IDLE_TIMEOUT:?}"),
            };
            match timeout_at(deadline, self.stream.next()).await.map_err(create_timeout_error)? {
                Some(chunk) => self.pending_bytes = chunk?,
                None => return Ok(None),
            }
        }
        Ok(Some(()))
    }

    pub async fn wait_for_data(&mut self) -> S3Result<()> {
        let size = self.size;
        self.receive_chunk().await?.ok_or_else(|| s3_error!(IncompleteBody, "the body ended before {size} bytes"))
    }

    /// Appends to `buffer` until it has `target_size` bytes. Cancelling this loses no data.
    pub async fn fill_buffer(&mut self, buffer: &mut Vec<u8>, target_size: usize) -> S3Result<()> {
        while buffer.len() < target_size {
            self.wait_for_data().await?;
            let bytes = &self.pending_bytes[..self.pending_bytes.len().min(target_size - buffer.len())];
            match &mut self.digest_hasher {
                DigestHasher::Md5(hasher) => hasher.update(bytes),
                DigestHasher::Xxh3(hasher) => hasher.update(bytes),
            }
            self.checksum_hashers.iter_mut().for_each(|hasher| hasher.add_bytes(bytes));
            buffer.extend_from_slice(bytes);
            self.pending_bytes.advance(bytes.len());
        }
        Ok(())
    }

    /// Like `fill_buffer` for the whole body, and also waits for its trailers.
    pub async fn receive_to_end(&mut self, buffer: &mut Vec<u8>) -> S3Result<()> {
        self.fill_buffer(buffer, self.size as usize).await?;
        self.receive_chunk().await.map(drop)
    }

    /// Reads to the end of the stream, where the signature is checked. Returns the digest and the verified checksums.
    pub async fn verify_end(mut self) -> S3Result<([u8; 16], HeaderMap)> {
        if self.receive_chunk().await?.is_some() {
            return Err(s3_error!(InvalidRequest, "the body is longer than the declared {} bytes", self.size));
        }
        let digest: [u8; 16] = match self.digest_hasher {
            DigestHasher::Md5(hasher) => hasher.finalize().into(),
            DigestHasher::Xxh3(hasher) => hasher.digest128().to_be_bytes(),
        };
        if self.headers.get("content-md5").is_some_and(|md5| *md5 != base64_simd::STANDARD.encode_to_string(digest)) {
            return Err(s3_error!(BadDigest, "the body does not match Content-MD5"));
        }
        let trailers = self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        let verify_checksum = |hasher: ChecksumHasher| {
            let expected_value = self.headers.get(&hasher.header_name).or(trailers.get(&hasher.header_name));
            hasher.verify_digest(expected_value)
        };
        Ok((digest, self.checksum_hashers.into_iter().map(verify_checksum).collect::<S3Result<_>>()?))
    }
}

/// `s3s` does not export the error types of its body streams, so only their text tells them apart.
fn convert_body_error(error: StdError) -> S3Error {
    let cause = error.to_string();
    if cause.contains("Sha256Mismatch") {
        let message = "the body does not match x-amz-content-sha256".to_owned();
        create_custom_error("XAmzContentSHA256Mismatch", StatusCode::BAD_REQUEST, message)
    } else if cause.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "the signature of a chunk does not match")
    } else {
        s3_error!(IncompleteBody, "cannot read the body: {cause}")
    }
}
