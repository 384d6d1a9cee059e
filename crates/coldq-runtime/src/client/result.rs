//! Reads a saved result in bounded memory, and verifies it against its manifest.

use std::convert::Infallible;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, ObjectLocation};
use coldq_encoding::{ResultFileReader, ResultFileWriter};
use coldq_protocol::ipc_schema::decode_schema;
use coldq_protocol::{QueryId, ResultManifest, ResultPart};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::QueryClient;
use crate::platform::compute_download_timeout;
use crate::result_files::{EMPTY_FILE_NAME, format_copy_name, verify_result_file};
use crate::{Platform, RuntimeError};

pub type ResultStream = BoxStream<'static, Result<RecordBatch, RuntimeError>>;

/// Enough to fill the client's link while one file is decoded. More would delay the first rows.
const READ_AHEAD_BYTES: u64 = 16 << 20;
const READ_AHEAD_FILE_COUNTS: std::ops::RangeInclusive<u64> = 3..=64;
/// A saved result has no deadline, so a read outlasts the failover of a store node.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// A response with more bytes is no error document.
const MIN_BODY_BYTES: u64 = 64 << 10;
const BODY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CORRUPT_READ_COUNT: u32 = 3;
const MAX_CONCURRENT_WRITE_COUNT: usize = 64;

impl QueryClient {
    /// Returns the result's schema and its rows in order.
    pub fn read_result(
        &self,
        query_id: QueryId,
        manifest: &ResultManifest,
    ) -> Result<(SchemaRef, ResultStream), RuntimeError> {
        let schema = self.decode_result_schema(query_id, manifest)?;
        let readers = self.fetch_result_files(query_id, manifest).map(|file| {
            let (location, bytes) = file?;
            let describe_error = move |error| RuntimeError::from_unreadable(&location, error);
            let reader = ResultFileReader::new(bytes).map_err(&describe_error)?;
            Ok::<_, RuntimeError>(stream::iter(reader.map(move |batch| batch.map_err(&describe_error))))
        });
        Ok((schema, readers.try_flatten().boxed()))
    }

    /// Returns the location and the verified bytes of each of the result's files, in order.
    pub fn fetch_result_files(
        &self,
        query_id: QueryId,
        manifest: &ResultManifest,
    ) -> BoxStream<'static, Result<(ObjectLocation, Bytes), RuntimeError>> {
        let total_bytes: u64 = manifest.parts.iter().map(|part| part.byte_count).sum();
        let file_count = READ_AHEAD_BYTES * manifest.parts.len() as u64 / total_bytes.max(1);
        let read_ahead_count = file_count.clamp(*READ_AHEAD_FILE_COUNTS.start(), *READ_AHEAD_FILE_COUNTS.end());
        let (platform, deployment) = (self.platform.with_retry_timeout(READ_RETRY_TIMEOUT), self.deployment.clone());
        let max_file_bytes = manifest.parts.iter().map(|part| part.byte_count).max().unwrap_or(0);
        let concurrent_bytes = total_bytes.min(max_file_bytes * read_ahead_count);
        let file_timeout = compute_download_timeout(concurrent_bytes);
        let files = stream::iter(manifest.parts.clone()).map(move |part| {
            let location = deployment.locate_result_file(query_id, &part.file_name);
            // The task starts here and not at the future's first poll, so that it runs while the caller decodes.
            let fetch = AbortOnDropHandle::new(tokio::spawn(fetch_part(
                platform.clone(),
                location.clone(),
                part,
                file_timeout,
            )));
            async move {
                let bytes = fetch.await.map_err(|error| RuntimeError::from_unreadable(&location, error))??;
                Ok((location, bytes))
            }
        });
        files.buffered(read_ahead_count as usize).boxed()
    }

    /// Returns the Parquet files of a result, at least one. It first writes those that exist only inside the manifest.
    pub async fn materialize_result_files(
        &self,
        query_id: QueryId,
        manifest: &ResultManifest,
    ) -> Result<Vec<ObjectLocation>, RuntimeError> {
        let locate_file = |file_name: &str| self.deployment.locate_result_file(query_id, file_name);
        let mut files: Vec<_> =
            manifest.parts.iter().map(|part| (locate_file(&part.file_name), part.inline_body.clone())).collect();
        if files.is_empty() {
            let location = locate_file(EMPTY_FILE_NAME);
            let file = ResultFileWriter::encode_empty_file(&self.decode_result_schema(query_id, manifest)?);
            let bytes = file.map_err(|error| RuntimeError::from_unreadable(&location, error))?.bytes;
            files.push((location, bytes));
        }
        let files = files.into_iter().map(|(location, body)| self.store_inline_file(location, body));
        stream::iter(Vec::from_iter(files)).buffered(MAX_CONCURRENT_WRITE_COUNT).try_collect().await
    }

    /// Returns the location of an object with `body`. An empty `body` is that of a file that a worker has stored.
    async fn store_inline_file(&self, location: ObjectLocation, body: Bytes) -> Result<ObjectLocation, RuntimeError> {
        if body.is_empty() {
            return Ok(location);
        }
        // Any analyst can create a key with other bytes, and none can delete it. Only the last name cannot be guessed.
        let locate_copy = |copy_id| ObjectLocation::new(&location.bucket, format_copy_name(&location.key, copy_id));
        for candidate in [location.clone(), locate_copy(crc32fast::hash(&body).into())] {
            // A PUT of the same bytes may change the ETag, which another reader has pinned.
            let stored = self.platform.create_object(&candidate, std::slice::from_ref(&body), None).await?;
            if stored.is_none_or(|stored| stored.body == body) {
                return Ok(candidate);
            }
        }
        let location = locate_copy(self.platform.draw_random_bits());
        self.platform.create_unique_object(&location, body).await?;
        Ok(location)
    }

    fn decode_result_schema(&self, query_id: QueryId, manifest: &ResultManifest) -> Result<SchemaRef, RuntimeError> {
        let location = self.deployment.locate_outcome(query_id);
        decode_schema(&manifest.schema).map_err(|error| RuntimeError::from_unreadable(&location, error))
    }
}

/// Tries twice, since a suspension of this process can use up one `file_timeout`, and a slow body that breaks off can
/// use up [`READ_RETRY_TIMEOUT`].
async fn download_file(
    platform: &Platform,
    location: &ObjectLocation,
    file_timeout: Duration,
) -> Result<Bytes, CloudError> {
    for is_last_try in [false, true] {
        let mut has_received_body = false;
        let observe_bodies = async {
            while platform.request_meter.count_bytes_in_flight().0 < MIN_BODY_BYTES {
                sleep(BODY_CHECK_INTERVAL).await;
            }
            has_received_body = true;
            std::future::pending::<Infallible>().await
        };
        let result = tokio::select! {
            biased;
            result = timeout(file_timeout, platform.read_object(location, None)) => result,
            never = observe_bodies => match never {},
        };
        match result {
            Ok(Err(error)) if error.is_retryable() && has_received_body && !is_last_try => {}
            Ok(result) => return Ok(result?.body),
            Err(_) => {}
        }
    }
    Err(CloudError::new(
        CloudErrorKind::Transient,
        format!("GET {location}: the download twice took over {file_timeout:?}"),
    ))
}

async fn fetch_part(
    platform: Platform,
    location: ObjectLocation,
    part: ResultPart,
    file_timeout: Duration,
) -> Result<Bytes, RuntimeError> {
    let mut read_count = 0;
    loop {
        let is_inline = !part.inline_body.is_empty();
        let bytes = if is_inline {
            part.inline_body.clone()
        } else {
            download_file(&platform, &location, file_timeout).await?
        };
        read_count += 1;
        match verify_result_file(&part, &bytes) {
            Ok(()) => return Ok(bytes),
            Err(cause) if read_count == MAX_CORRUPT_READ_COUNT => {
                return Err(RuntimeError::from_unreadable(&location, cause));
            }
            Err(_) => {}
        }
    }
}
