//! Multipart uploads. An upload and its parts are in the index group of its key.

use futures::future::try_join_all;
use s3s::dto::*;
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::conditions::{ReadCondition, parse_write_condition};
use super::listing::{MAX_PAGE_SIZE, parse_page_size};
use super::multipart_verification::CompletedUpload;
use super::request_body::RequestBody;
use super::routing::{Access, Route};
use super::s3_format::*;
use super::upload::UploadKind;
use super::{Gateway, RequestContext};
use crate::error::StoreError;
use crate::index::protocol::{Command, PendingUpload, Query, UploadId};
use crate::object::ObjectSummary;

const MAX_PART_NUMBER: u16 = 10_000;

impl Gateway {
    pub(super) async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        let name = parse_object_name(request.input.bucket, request.input.key)?;
        let headers = extract_stored_headers(&request.headers, &request.uri)?;
        let upload_id: UploadId = rand::random();
        let route = self.route_key(&name, Access::Write).await?;
        self.commit_command(route, Command::CreateUpload { name: name.clone(), upload_id, headers }).await?;
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(name.bucket),
            key: Some(name.key),
            upload_id: Some(hex::encode(upload_id)),
            ..Default::default()
        }))
    }

    pub(super) async fn upload_part(
        &self,
        request: S3Request<UploadPartInput>,
        context: RequestContext,
    ) -> S3Result<S3Response<UploadPartOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let (upload_id, part_number) = (parse_upload_id(&input.upload_id)?, parse_part_number(input.part_number)?);
        let body =
            RequestBody::from_request(input.body, input.content_length, request.headers, request.trailing_headers)?;
        let create_command = |name, body| Command::PutPart { name, upload_id, part_number, body };
        let (etag, checksums) = self.upload_body(context, UploadKind::Part, name, body, create_command).await?;
        Ok(S3Response::with_headers(UploadPartOutput { e_tag: convert_etag(etag), ..Default::default() }, checksums))
    }

    pub(super) async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
        context: RequestContext,
    ) -> S3Result<S3Response<UploadPartCopyOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let (upload_id, part_number) = (parse_upload_id(&input.upload_id)?, parse_part_number(input.part_number)?);
        let range = input.copy_source_range.as_deref().map(Range::parse).transpose();
        let range = range.map_err(|_| s3_error!(InvalidArgument, "x-amz-copy-source-range is not a byte range"))?;
        let condition = ReadCondition {
            if_match: input.copy_source_if_match,
            if_none_match: input.copy_source_if_none_match,
            if_modified_since: input.copy_source_if_modified_since,
            if_unmodified_since: input.copy_source_if_unmodified_since,
        };
        let source = parse_copy_source(input.copy_source)?;
        let (body, ..) = self.open_copy_source(source, convert_range(range), &condition, context).await?;
        let create_command = |name, body| Command::PutPart { name, upload_id, part_number, body };
        let (etag, _) = self.upload_body(context, UploadKind::CopiedPart, name, body, create_command).await?;
        let last_modified = Some(std::time::SystemTime::now().into());
        let result = CopyPartResult { e_tag: convert_etag(etag), last_modified, ..Default::default() };
        Ok(S3Response::new(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() }))
    }

    pub(super) async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let (upload_id, condition) = (parse_upload_id(&input.upload_id)?, parse_write_condition(&request.headers)?);
        let parts = parse_completed_parts(input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default())?;
        let route = self.route_new_key(&name).await?;
        let upload = CompletedUpload { group: route.group, name: &name, upload_id, parts: &parts };
        match self.verify_completed_upload(upload, input.mpu_object_size, &request.headers).await {
            // The command succeeds if it repeats a completion.
            Err(error) if *error.code() == S3ErrorCode::NoSuchUpload => {}
            result => result?,
        }
        let command = Command::CompleteUpload { name: name.clone(), upload_id, parts, condition };
        let outcome = self.commit_new_key(route, &name, command.into(), None).await?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            location: Some(request.uri.path().to_owned()),
            bucket: Some(name.bucket),
            key: Some(name.key),
            e_tag: outcome.etag.and_then(convert_etag),
            ..Default::default()
        }))
    }

    pub(super) async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<AbortMultipartUploadOutput>> {
        let name = parse_object_name(request.input.bucket, request.input.key)?;
        let upload_id = parse_upload_id(&request.input.upload_id)?;
        let route = self.route_key(&name, Access::Write).await?;
        self.commit_command(route, Command::AbortUpload { name, upload_id }).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    pub(super) async fn list_parts(
        &self,
        request: S3Request<ListPartsInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<ListPartsOutput>> {
        let input = request.input;
        let name = parse_object_name(input.bucket, input.key)?;
        let max_count = parse_page_size(input.max_parts)?;
        let Route { group, charge } = self.route_key(&name, Access::Read).await?;
        let query = Query::ListParts { name: name.clone(), upload_id: parse_upload_id(&input.upload_id)? };
        let mut parts: Vec<(u16, ObjectSummary)> = self.index.run_query(group, charge, query).await?;
        parts.retain(|&(part_number, _)| Some(i32::from(part_number)) > input.part_number_marker);
        let is_truncated = parts.len() > max_count;
        parts.truncate(max_count);
        let convert_part = |&(part_number, summary): &(u16, ObjectSummary)| Part {
            part_number: Some(part_number.into()),
            size: Some(summary.size as i64),
            e_tag: convert_etag(summary.etag),
            last_modified: convert_time(summary.modified_time_ms),
            ..Default::default()
        };
        Ok(S3Response::new(ListPartsOutput {
            bucket: Some(name.bucket),
            key: Some(name.key),
            upload_id: Some(input.upload_id),
            is_truncated: Some(is_truncated),
            max_parts: Some(max_count as i32),
            part_number_marker: input.part_number_marker,
            next_part_number_marker: parts.last().map(|&(part_number, _)| part_number.into()),
            parts: Some(parts.iter().map(convert_part).collect()),
            ..Default::default()
        }))
    }

    pub(super) async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
        _: RequestContext,
    ) -> S3Result<S3Response<ListMultipartUploadsOutput>> {
        let input = request.input;
        if input.delimiter.is_some_and(|delimiter| !delimiter.is_empty()) {
            return Err(s3_error!(NotImplemented, "listing multipart uploads with a delimiter is not supported"));
        }
        let max_count = parse_page_size(input.max_uploads)?.clamp(1, MAX_PAGE_SIZE);
        let upload_id_marker = input.upload_id_marker.as_deref().filter(|marker| !marker.is_empty());
        let after_upload_id = upload_id_marker.map(parse_upload_id).transpose()?.unwrap_or([u8::MAX; 16]);
        let list_group = |group| {
            let query = Query::ListUploads {
                bucket: input.bucket.clone(),
                prefix: input.prefix.clone().unwrap_or_default(),
                after: (input.key_marker.clone().unwrap_or_default(), after_upload_id),
                max_count: max_count + 1,
            };
            self.index.run_query::<Vec<PendingUpload>>(group, None, query)
        };
        let pages = try_join_all((0..self.index.topology.get_group_count()).map(list_group)).await?;
        let mut uploads: Vec<PendingUpload> = pages.into_iter().flatten().collect();
        uploads.sort_by(|left, right| (&left.key, left.upload_id).cmp(&(&right.key, right.upload_id)));
        let is_truncated = uploads.len() > max_count;
        uploads.truncate(max_count);
        let convert_upload = |upload: &PendingUpload| MultipartUpload {
            key: Some(upload.key.clone()),
            upload_id: Some(hex::encode(upload.upload_id)),
            initiated: convert_time(upload.creation_time_ms),
            ..Default::default()
        };
        Ok(S3Response::new(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: input.prefix,
            is_truncated: Some(is_truncated),
            max_uploads: Some(max_count as i32),
            next_key_marker: uploads.last().map(|upload| upload.key.clone()),
            next_upload_id_marker: uploads.last().map(|upload| hex::encode(upload.upload_id)),
            uploads: Some(uploads.iter().map(convert_upload).collect()),
            ..Default::default()
        }))
    }
}

fn parse_upload_id(text: &str) -> S3Result<UploadId> {
    Ok(hex::FromHex::from_hex(text).map_err(|_| StoreError::NoSuchUpload)?)
}

fn parse_part_number(number: PartNumber) -> S3Result<u16> {
    let part_number = u16::try_from(number).ok().filter(|number| (1..=MAX_PART_NUMBER).contains(number));
    part_number
        .ok_or_else(|| s3_error!(InvalidArgument, "the part number is {number}, expected 1 to {MAX_PART_NUMBER}"))
}

/// Returns the number and the digest of each part.
fn parse_completed_parts(parts: Vec<CompletedPart>) -> S3Result<Vec<(u16, [u8; 16])>> {
    let parse_part = |part: CompletedPart| {
        let part_number = parse_part_number(part.part_number.unwrap_or_default())?;
        let digest = part.e_tag.and_then(|etag| hex::FromHex::from_hex(etag.value()).ok());
        Ok((part_number, digest.ok_or(StoreError::InvalidPart(part_number))?))
    };
    let parts: Vec<(u16, [u8; 16])> = parts.into_iter().map(parse_part).collect::<S3Result<_>>()?;
    if parts.is_empty() {
        return Err(s3_error!(MalformedXML, "the request names no part"));
    }
    if !parts.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(s3_error!(InvalidPartOrder, "the part numbers are not in ascending order"));
    }
    Ok(parts)
}
