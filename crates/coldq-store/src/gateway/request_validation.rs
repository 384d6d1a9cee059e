//! Refuses a request before it has any effect, unless it would run exactly as it was signed.
//!
//! `s3s` ignores query parameters and headers that it does not know, so it routes `PUT ?renameObject` to `PutObject`.
//! It also verifies only the headers that a signature lists.

use std::borrow::Cow;
use std::collections::BTreeMap;

use http::header::AUTHORIZATION;
use http::{HeaderMap, Method};
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};

/// Valid in every operation, in lowercase.
const COMMON_PARAMETERS: &[&str] = &[
    "x-id",
    "x-amz-algorithm",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-expires",
    "x-amz-signature",
    "x-amz-signedheaders",
    "x-amz-security-token",
    "x-amz-content-sha256",
    "x-amz-checksum-mode",
    "x-amz-expected-bucket-owner",
    "x-amz-request-payer",
    "x-amz-user-agent",
    "awsaccesskeyid",
    "expires",
    "signature",
];
const OBJECT_READ_PARAMETERS: &[&str] = &[
    "partNumber",
    "versionId",
    "response-cache-control",
    "response-content-disposition",
    "response-content-encoding",
    "response-content-language",
    "response-content-type",
    "response-expires",
];
/// The `x-amz-*` headers that every write implements, or that cannot change its result. `checksums` checks the
/// names of the `x-amz-checksum-*` headers.
const WRITE_HEADERS: &[&str] = &[
    "api-version",
    "bypass-governance-retention",
    "content-sha256",
    "date",
    "decoded-content-length",
    "expected-bucket-owner",
    "metadata-directive",
    "mp-object-size",
    "object-annotation-directive",
    "object-ownership",
    "request-payer",
    "sdk-checksum-algorithm",
    "security-token",
    "source-expected-bucket-owner",
    "storage-class",
    "tagging-directive",
    "te",
    "trailer",
    "user-agent",
];
/// The first is covered by the signature without being listed in it.
const UNSIGNED_HEADERS: [&str; 2] = ["x-amz-content-sha256", "x-amz-user-agent"];

type Parameters<'a> = BTreeMap<Cow<'a, str>, Cow<'a, str>>;

pub struct RequestValidator;

#[async_trait::async_trait]
impl S3Access for RequestValidator {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        if context.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "the request is not signed"));
        }
        let (operation, headers) = (context.s3_op().name(), context.headers());
        let operation_parameters = get_operation_parameters(operation)
            .ok_or_else(|| s3_error!(NotImplemented, "operation {operation} is not supported"))?;
        let parameters = parse_parameters(context.uri().query().unwrap_or_default())?;
        check_signature_coverage(&parameters, headers, context.s3_path().as_object().is_some())?;
        let is_read = matches!(*context.method(), Method::GET | Method::HEAD);
        // SigV2 does not sign the query.
        let accepts_hoisted_headers = !is_read && !parameters.contains_key("Signature");
        let is_known_parameter = |name: &str, value: &str| {
            // boto3 copies the headers that it signs into the query of a SigV2 URL.
            let is_header_copy =
                (name.starts_with("x-amz-") || name.starts_with("content-")) && headers.contains_key(name);
            operation_parameters.contains(&name)
                || COMMON_PARAMETERS.iter().any(|common_name| name.eq_ignore_ascii_case(common_name))
                || is_header_copy
                || (accepts_hoisted_headers && is_hoisted_header_supported(operation, name, value))
        };
        if let Some((name, _)) = parameters.iter().find(|(name, value)| !is_known_parameter(name, value)) {
            return Err(s3_error!(NotImplemented, "query parameter {name:?} is not supported in {operation}"));
        }
        for (name, value) in headers {
            if let Some(suffix) = name.as_str().strip_prefix("x-amz-")
                && !is_header_supported(operation, is_read, suffix, value.as_bytes())
            {
                return Err(s3_error!(NotImplemented, "header {name}={value:?} is not supported in {operation}"));
            }
        }
        Ok(())
    }
}

/// Returns `None` for an operation that is not supported.
fn get_operation_parameters(operation: &str) -> Option<&'static [&'static str]> {
    Some(match operation {
        "GetObject" | "HeadObject" => OBJECT_READ_PARAMETERS,
        "PutObject" | "CopyObject" | "CreateBucket" | "DeleteBucket" | "HeadBucket" => &[],
        "DeleteObject" => &["versionId"],
        "DeleteObjects" => &["delete"],
        "ListObjects" => &["delimiter", "encoding-type", "marker", "max-keys", "prefix"],
        "ListObjectsV2" => &[
            "list-type",
            "continuation-token",
            "delimiter",
            "encoding-type",
            "fetch-owner",
            "max-keys",
            "prefix",
            "start-after",
        ],
        "CreateMultipartUpload" => &["uploads"],
        "UploadPart" | "UploadPartCopy" => &["partNumber", "uploadId"],
        "CompleteMultipartUpload" | "AbortMultipartUpload" => &["uploadId"],
        "ListParts" => &["uploadId", "max-parts", "part-number-marker"],
        "ListMultipartUploads" => {
            &["uploads", "delimiter", "encoding-type", "key-marker", "max-uploads", "prefix", "upload-id-marker"]
        }
        "GetBucketLocation" => &["location"],
        "ListBuckets" => &["bucket-region", "continuation-token", "max-buckets", "prefix"],
        _ => return None,
    })
}

fn parse_parameters(query: &str) -> S3Result<Parameters<'_>> {
    let mut parameters = Parameters::new();
    for (name, value) in url::form_urlencoded::parse(query.as_bytes()) {
        if parameters.insert(name.clone(), value).is_some() {
            return Err(s3_error!(InvalidArgument, "query parameter {name:?} occurs more than once"));
        }
    }
    Ok(parameters)
}

/// Fails unless the signature that `s3s` has verified covers every `x-amz-*` header. It selects the signature in the
/// same order as `s3s`.
fn check_signature_coverage(parameters: &Parameters, headers: &HeaderMap, is_object_request: bool) -> S3Result<()> {
    let authorization = headers.get(AUTHORIZATION).map(|value| value.to_str().unwrap_or_default());
    let create_version_error = || s3_error!(AccessDenied, "the request must be signed with AWS4-HMAC-SHA256");
    if authorization.is_some_and(|value| !value.starts_with("AWS4-HMAC-SHA256")) {
        return Err(create_version_error());
    }
    let signed_names = if parameters.contains_key("Signature") {
        // boto3 presigns with SigV2 by default. That covers all `x-amz-*` headers, but not the parameters of a listing.
        if !is_object_request {
            return Err(create_version_error());
        }
        None
    } else if parameters.contains_key("X-Amz-Signature") {
        Some(parameters.get("X-Amz-SignedHeaders").map_or("", |names| names))
    } else {
        let find_names = || authorization?.rsplit(',').nth(1)?.trim().strip_prefix("SignedHeaders=");
        Some(find_names().unwrap_or_default())
    };
    for (name, value) in headers {
        let name = name.as_str();
        if name.starts_with("x-amz-") && !UNSIGNED_HEADERS.contains(&name) {
            let is_listed = signed_names.is_none_or(|names| names.split(';').any(|signed_name| signed_name == name));
            // `s3s` leaves a value that is not UTF-8 out of the signature.
            if !is_listed || str::from_utf8(value.as_bytes()).is_err() {
                return Err(s3_error!(AccessDenied, "header {name} is not signed"));
            }
        }
    }
    Ok(())
}

/// Presigners hoist `x-amz-*` headers into the query. There, `extract_stored_headers` reads the metadata, and a
/// checksum is ignored, as in S3: the AWS SDK for JavaScript signs that of an empty body.
fn is_hoisted_header_supported(operation: &str, name: &str, value: &str) -> bool {
    name.to_ascii_lowercase().strip_prefix("x-amz-").is_some_and(|suffix| {
        let is_hoistable = matches!(suffix, "acl" | "tagging" | "storage-class" | "sdk-checksum-algorithm")
            || suffix.starts_with("meta-")
            || suffix.starts_with("checksum-");
        is_hoistable && is_header_supported(operation, false, suffix, value.as_bytes())
    })
}

/// `suffix` is the header's name after `x-amz-`.
fn is_header_supported(operation: &str, is_read: bool, suffix: &str, value: &[u8]) -> bool {
    if is_read {
        return !suffix.starts_with("server-side-encryption");
    }
    match suffix {
        // These values ask for what every bucket and object has.
        "acl" => matches!(value, b"" | b"private" | b"bucket-owner-full-control"),
        "tagging" => value.is_empty(),
        "bucket-object-lock-enabled" => value.eq_ignore_ascii_case(b"false"),
        "copy-source-range" => operation == "UploadPartCopy",
        _ if suffix == "copy-source" || suffix.starts_with("copy-source-if-") => {
            matches!(operation, "CopyObject" | "UploadPartCopy")
        }
        _ => WRITE_HEADERS.contains(&suffix) || suffix.starts_with("meta-") || suffix.starts_with("checksum-"),
    }
}
