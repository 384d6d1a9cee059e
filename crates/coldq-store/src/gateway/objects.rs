//! The S3 operations on whole objects.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use http::header::CONTENT_RANGE;
use http::{HeaderMap, HeaderValue};
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::dto::*;
use s3s::{Body, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::time::Instant;

use super::bandwidth::{Direction, Pacer, wait_until};
use super::conditions::{ReadCondition, parse_write_condition};
use super::download::Download;
use super::request_body::RequestBody;
use super::routing::{Access, Route};
use super::s3_format::*;
use super::upload::UploadKind;
use super::{Gateway, RequestContext};
use crate::error::StoreError;
use crate::index::protocol::{Command, FoundObject, Query, WriteCondition};
use crate::object::{ByteRange, ObjectName, ObjectSummary, StoredHeaders, get_directory};
use crate::topology::GroupIndex;

const MAX_DELETE_COUNT: usize = 1000;
const MAX_SELF_COPY_ATTEMPTS: usize = 3;
/// The headers wait this long at most for a body that can leave in the same packet.
const MAX_HEADER_DELAY: Duration = Duration::from_millis(1);

impl Gateway {
    async fn find_object(
        &self,
        name: ObjectName,
        range: Option<ByteRange>,
        condition: &ReadCondition,
    ) -> S3Result<FoundObject> {
        let Route { group, charge } = self.route_key(&name, Access::Read).await?;
        let query = Query::GetObject { name, range, gateway: self.blocks.node_index };
        let object: FoundObject = self.index.run_query(group, charge, query).await?;
        condition.check_object(&object.summary)?;
        Ok(object)
    }

    pub(super) async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
        context: RequestContext,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { if_match, if_none_match, if_modified_since, if_unmodified_since, .. } = request.input;
        let condition = ReadCondition { if_match, if_none_match, if_modified_since, if_unmodified_since };
        check_read_parameters(request.input.version_id.as_deref(), request.input.part_number)?;
        let name = parse_object_name(request.input.bucket, request.input.key)?;
        let object = self.find_object(name, Some(convert_range(request.input.range)), &condition).await?;
        let summary = object.summary;
        let slice = object.slice.ok_or_else(|| create_range_error(summary.size))?;
        let size = slice.range.end - slice.range.start;
        let content_range = request.input.range.and_then(|_| format_content_range(&slice.range, summary.size));
        self.counters.lock_request_counts(context.access_key.class).bytes_downloaded += size;
        let first_byte_time = context.start_time + context.latency;
        let pacer = self.bandwidth.create_pacer(context.access_key, Direction::Download, first_byte_time);
        let mut download = Download::new(self, slice, pacer);
        // The first piece is read before the headers are sent, so that its failure can still be an error response.
        let body = match download.read_early_piece(first_byte_time).await? {
            Some((bytes, due_time))
                if bytes.len() as u64 == size && due_time <= first_byte_time.max(Instant::now()) + MAX_HEADER_DELAY =>
            {
                wait_until(due_time).await;
                Body::from(bytes)
            }
            first_piece => {
                Body::http_body_unsync(StreamBody::new(download.into_stream(first_piece).map_ok(Frame::data)))
            }
        };
        let output = GetObjectOutput {
            body: Some(body.into()),
            content_length: Some(size as i64),
            content_range,
            e_tag: convert_etag(summary.etag),
            last_modified: convert_time(summary.modified_time_ms),
            ..Default::default()
        };
        let mut headers = create_response_headers(object.headers);
        // `s3s` applies the `response-*` parameters, and these headers would override them.
        for (name, _) in request.uri.query().unwrap_or_default().split('&').filter_map(|pair| pair.split_once('=')) {
            name.strip_prefix("response-").map(|name| headers.remove(name));
        }
        Ok(S3Response::with_headers(output, headers))
    }

    pub(super) async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let HeadObjectInput { if_match, if_none_match, if_modified_since, if_unmodified_since, .. } = request.input;
        let condition = ReadCondition { if_match, if_none_match, if_modified_since, if_unmodified_since };
        check_read_parameters(request.input.version_id.as_deref(), request.input.part_number)?;
        let name = parse_object_name(request.input.bucket, request.input.key)?;
        let FoundObject { summary, headers, .. } = self.find_object(name, None, &condition).await?;
        let range = convert_range(request.input.range).resolve(summary.size);
        let range = range.ok_or_else(|| create_range_error(summary.size))?;
        let output = HeadObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: request.input.range.and_then(|_| format_content_range(&range, summary.size)),
            e_tag: convert_etag(summary.etag),
            last_modified: convert_time(summary.modified_time_ms),
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, create_response_headers(headers)))
    }

    pub(super) async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
        context: RequestContext,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let (headers, condition) =
            (extract_stored_headers(&request.headers, &request.uri)?, parse_write_condition(&request.headers)?);
        let body =
            RequestBody::from_request(input.body, input.content_length, request.headers, request.trailing_headers)?;
        let create_command = |name, body| Command::PutObject { name, body, headers, condition };
        let (etag, checksums) = self.upload_body(context, UploadKind::Object, name, body, create_command).await?;
        Ok(S3Response::with_headers(PutObjectOutput { e_tag: convert_etag(etag), ..Default::default() }, checksums))
    }

    /// Returns the bytes of a copy's source as the body of an upload, and the source's headers and summary.
    pub(super) async fn open_copy_source(
        &self,
        name: ObjectName,
        range: ByteRange,
        condition: &ReadCondition,
        context: RequestContext,
    ) -> S3Result<(RequestBody, StoredHeaders, ObjectSummary)> {
        let object = self.find_object(name, Some(range), condition).await.map_err(|error| match error.code() {
            S3ErrorCode::NotModified => StoreError::PreconditionFailed.into(),
            _ => error,
        })?;
        let slice = object.slice.ok_or_else(|| create_range_error(object.summary.size))?;
        let size = slice.range.end - slice.range.start;
        let stream = Download::new(self, slice, Pacer::create_unlimited(context.start_time)).into_stream(None);
        Ok((RequestBody::new(stream.err_into().boxed(), size, HeaderMap::new(), None)?, object.headers, object.summary))
    }

    pub(super) async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
        context: RequestContext,
    ) -> S3Result<S3Response<CopyObjectOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let condition = parse_write_condition(&request.headers)?;
        let source_condition = ReadCondition {
            if_match: input.copy_source_if_match,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
            if_unmodified_since: input.copy_source_if_unmodified_since,
        };
        let replaces_headers =
            input.metadata_directive.is_some_and(|directive| directive.as_str() == MetadataDirective::REPLACE);
        let new_headers =
            replaces_headers.then(|| extract_stored_headers(&request.headers, &request.uri)).transpose()?;
        let source = parse_copy_source(input.copy_source)?;
        let is_self_copy = (&source.bucket, &source.key) == (&name.bucket, &name.key);
        if is_self_copy && !replaces_headers && input.storage_class.is_none() {
            return Err(s3_error!(
                InvalidRequest,
                "a copy of a key onto itself needs x-amz-metadata-directive: REPLACE or x-amz-storage-class"
            ));
        }
        let mut attempt_count = 0;
        let (etag, last_modified) = loop {
            let (body, source_headers, source_summary) =
                self.open_copy_source(source.clone(), ByteRange::All, &source_condition, context).await?;
            let (headers, mut condition) = (new_headers.clone().unwrap_or(source_headers), condition.clone());
            if is_self_copy {
                // The copy must replace the bytes that it has read, or it would undo a concurrent write.
                let source_etag = source_summary.etag.to_string();
                if condition.must_be_absent || condition.etag.is_some_and(|etag| etag != source_etag) {
                    return Err(StoreError::PreconditionFailed.into());
                }
                if !replaces_headers {
                    // The storage class is not stored, and a write could undo a concurrent change of the metadata.
                    break (source_summary.etag, convert_time(source_summary.modified_time_ms));
                }
                condition = WriteCondition { must_be_absent: false, must_exist: true, etag: Some(source_etag) };
            }
            let create_command = |name, body| Command::PutObject { name, body, headers, condition };
            match self.upload_body(context, UploadKind::CopiedObject, name.clone(), body, create_command).await {
                Err(error) if is_self_copy && *error.code() == S3ErrorCode::PreconditionFailed => attempt_count += 1,
                result => break (result?.0, Some(std::time::SystemTime::now().into())),
            }
            if attempt_count == MAX_SELF_COPY_ATTEMPTS {
                let message = format!("key `{}` was overwritten during {attempt_count} attempts to copy it", name.key);
                return Err(StoreError::Unavailable(message).into());
            }
        };
        let result = CopyObjectResult { e_tag: convert_etag(etag), last_modified, ..Default::default() };
        Ok(S3Response::new(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() }))
    }

    pub(super) async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        check_version_id(request.input.version_id.as_deref())?;
        let name = parse_object_name(request.input.bucket, request.input.key)?;
        let condition = parse_write_condition(&request.headers)?;
        let route = self.route_key(&name, Access::Write).await?;
        let command = Command::DeleteObjects { bucket: name.bucket, keys: vec![(name.key, condition)] };
        if !self.commit_command(route, command).await?.retained_keys.is_empty() {
            return Err(StoreError::PreconditionFailed.into());
        }
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    /// Counts as one write to the prefix of the first key.
    pub(super) async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let (bucket, Delete { objects, quiet }) = (request.input.bucket, request.input.delete);
        let count = objects.len();
        if !(1..=MAX_DELETE_COUNT).contains(&count) {
            return Err(s3_error!(MalformedXML, "the request names {count} keys, expected 1 to {MAX_DELETE_COUNT}"));
        }
        let mut keys_by_group: BTreeMap<GroupIndex, Vec<(String, WriteCondition)>> = BTreeMap::new();
        for object in &objects {
            check_version_id(object.version_id.as_deref())?;
            if object.size.is_some() || object.last_modified_time.is_some() {
                return Err(s3_error!(NotImplemented, "a deletion can be conditional only on the ETag"));
            }
            let etag = object.e_tag.as_ref().map(|etag| etag.value().to_owned()).filter(|etag| etag != "*");
            let group = self.index.topology.find_group(&bucket, get_directory(&object.key));
            let condition = WriteCondition { etag, ..Default::default() };
            keys_by_group.entry(group).or_default().push((object.key.clone(), condition));
        }
        let Route { group, charge } =
            self.route_request(&bucket, get_directory(&objects[0].key), Access::Write).await?;
        if charge.is_some() {
            self.index.run_query::<()>(group, charge, Query::ConfirmLeader).await?;
        }
        let delete_in_group = |(group, keys)| {
            self.commit_command(Route { group, charge: None }, Command::DeleteObjects { bucket: bucket.clone(), keys })
        };
        let mut retained_keys = Vec::new();
        for result in join_all(keys_by_group.into_iter().map(delete_in_group)).await {
            retained_keys.extend(result?.retained_keys);
        }
        let deleted = objects.into_iter().filter(|object| quiet != Some(true) && !retained_keys.contains(&object.key));
        let deleted = deleted.map(|object| DeletedObject { key: Some(object.key), ..Default::default() }).collect();
        let create_error = |key| Error {
            code: Some(S3ErrorCode::PreconditionFailed.as_str().to_owned()),
            message: Some(StoreError::PreconditionFailed.to_string()),
            key: Some(key),
            version_id: None,
        };
        let errors = retained_keys.into_iter().map(create_error).collect();
        Ok(S3Response::new(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() }))
    }
}

fn check_read_parameters(version_id: Option<&str>, part_number: Option<PartNumber>) -> S3Result<()> {
    if part_number.is_some() {
        return Err(s3_error!(NotImplemented, "reading by partNumber is not supported; use Range"));
    }
    check_version_id(version_id)
}

/// Returns `None` for a suffix of an empty object, which is answered with status 200.
fn format_content_range(range: &std::ops::Range<u64>, object_size: u64) -> Option<String> {
    (!range.is_empty()).then(|| format!("bytes {}-{}/{object_size}", range.start, range.end - 1))
}

fn create_range_error(object_size: u64) -> S3Error {
    let mut error = s3_error!(InvalidRange, "the range is outside the object, which has {object_size} bytes");
    let content_range = HeaderValue::try_from(format!("bytes */{object_size}"));
    error.set_headers(content_range.map(|value| (CONTENT_RANGE, value)).into_iter().collect());
    error
}
