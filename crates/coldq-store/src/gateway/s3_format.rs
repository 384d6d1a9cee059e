//! Conversions between the store's types and those of the S3 API.

use std::time::{Duration, SystemTime};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri};
use s3s::dto::{CopySource, ETag, Range, Timestamp};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use crate::error::StoreError;
use crate::object::{ByteRange, EntityTag, ObjectName, StoredHeaders};

const STORED_HEADER_NAMES: [&str; 6] =
    ["cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"];
const METADATA_PREFIX: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2 << 10;
const MAX_STORED_HEADER_BYTES: usize = 8 << 10;

impl From<StoreError> for S3Error {
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::NoSuchBucket(_) => S3ErrorCode::NoSuchBucket,
            StoreError::NoSuchKey(_) => S3ErrorCode::NoSuchKey,
            StoreError::NoSuchUpload => S3ErrorCode::NoSuchUpload,
            StoreError::BucketNotEmpty(_) => S3ErrorCode::BucketNotEmpty,
            StoreError::BucketHasSingleCopy(_) => S3ErrorCode::BucketAlreadyOwnedByYou,
            StoreError::PreconditionFailed => S3ErrorCode::PreconditionFailed,
            StoreError::InvalidPart(_) => S3ErrorCode::InvalidPart,
            StoreError::PartTooSmall { .. } => S3ErrorCode::EntityTooSmall,
            StoreError::TooLarge { .. } => S3ErrorCode::EntityTooLarge,
            StoreError::UploadExpired => S3ErrorCode::RequestTimeout,
            StoreError::SlowDown => S3ErrorCode::SlowDown,
            StoreError::DiskFull => {
                return create_custom_error("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE, error.to_string());
            }
            StoreError::NotLeader
            | StoreError::AwaitingPeers(_)
            | StoreError::Unavailable(_)
            | StoreError::DeadlineExceeded
            | StoreError::BucketIsFenced(_) => S3ErrorCode::ServiceUnavailable,
            StoreError::MissingBlock(_)
            | StoreError::CorruptBlock(_)
            | StoreError::OutcomeUnknown
            | StoreError::Incomplete(_)
            | StoreError::Storage(_) => S3ErrorCode::InternalError,
        };
        Self::with_message(code, error.to_string())
    }
}

pub fn create_custom_error(code: &'static str, status: StatusCode, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

/// Refuses keys that a client could take for a path outside its download directory.
pub fn parse_object_name(bucket: String, key: String) -> S3Result<ObjectName> {
    if key.contains('\0') || key.split('/').any(|segment| segment == "." || segment == "..") {
        return Err(s3_error!(InvalidArgument, "key {key:?} contains a NUL character, or a `.` or `..` segment"));
    }
    Ok(ObjectName { bucket, key })
}

pub fn parse_copy_source(source: CopySource) -> S3Result<ObjectName> {
    let CopySource::Bucket { bucket, key, version_id } = source else {
        return Err(s3_error!(NotImplemented, "the copy source must be a bucket and a key"));
    };
    check_version_id(version_id.as_deref())?;
    parse_object_name(bucket.into(), key.into())
}

pub fn check_version_id(version_id: Option<&str>) -> S3Result<()> {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(InvalidArgument, "buckets are not versioned, so the version ID must be `null`")),
    }
}

pub fn convert_range(range: Option<Range>) -> ByteRange {
    match range {
        None => ByteRange::All,
        Some(Range::Int { first, last }) => ByteRange::Bounded { first, last: last.unwrap_or(u64::MAX) },
        Some(Range::Suffix { length }) => ByteRange::Suffix(length),
    }
}

pub fn convert_etag(etag: EntityTag) -> Option<ETag> {
    Some(ETag::Strong(etag.to_string()))
}

/// Truncates to seconds, as S3 does, so that listings, headers and date conditions agree.
pub fn convert_time(unix_time_ms: u64) -> Option<Timestamp> {
    Some((SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time_ms / 1000)).into())
}

/// Returns the metadata that a presigner has hoisted into the query of `uri`, except copies of `headers`.
fn parse_hoisted_metadata(headers: &HeaderMap, uri: &Uri) -> S3Result<HeaderMap> {
    let mut metadata = HeaderMap::new();
    for (name, value) in url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        if name.to_ascii_lowercase().starts_with(METADATA_PREFIX) && !headers.contains_key(&*name) {
            let create_error = || s3_error!(InvalidArgument, "query parameter {name:?} is not a valid header");
            let header_name = HeaderName::try_from(&*name).map_err(|_| create_error())?;
            let header_value = HeaderValue::from_bytes(value.as_bytes()).map_err(|_| create_error())?;
            metadata.try_append(header_name, header_value).map_err(|_| create_error())?;
        }
    }
    Ok(metadata)
}

pub fn extract_stored_headers(headers: &HeaderMap, uri: &Uri) -> S3Result<StoredHeaders> {
    let mut stored_headers = StoredHeaders::new();
    let (mut metadata_bytes, mut total_bytes) = (0, 0);
    for (name, value) in headers.iter().chain(&parse_hoisted_metadata(headers, uri)?) {
        let name = name.as_str();
        let metadata_name = name.strip_prefix(METADATA_PREFIX);
        if metadata_name.is_none() && !STORED_HEADER_NAMES.contains(&name) {
            continue;
        }
        let mut value = String::from_utf8_lossy(value.as_bytes()).into_owned();
        if name == "content-encoding" {
            let encodings = value.split(',').filter(|encoding| encoding.trim() != "aws-chunked");
            value = encodings.collect::<Vec<_>>().join(",").trim().to_owned();
            if value.is_empty() {
                continue;
            }
        }
        metadata_bytes += metadata_name.map_or(0, |metadata_name| metadata_name.len() + value.len());
        total_bytes += name.len() + value.len();
        stored_headers
            .entry(name.to_owned())
            .and_modify(|values| *values = format!("{values},{value}"))
            .or_insert(value);
    }
    if metadata_bytes > MAX_METADATA_BYTES || total_bytes > MAX_STORED_HEADER_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "the metadata has {metadata_bytes} bytes and all stored headers have {total_bytes}; \
             the limits are {MAX_METADATA_BYTES} and {MAX_STORED_HEADER_BYTES}"
        ));
    }
    Ok(stored_headers)
}

pub fn create_response_headers(stored_headers: StoredHeaders) -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert(http::header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.insert(http::header::CONTENT_TYPE, HeaderValue::from_static("binary/octet-stream"));
    for (name, mut value) in stored_headers {
        if name.starts_with(METADATA_PREFIX) && !value.is_ascii() {
            // RFC 2047, as in S3.
            value = format!("=?UTF-8?B?{}?=", base64_simd::STANDARD.encode_to_string(&value));
        }
        if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_bytes())) {
            headers.insert(name, value);
        }
    }
    headers
}
