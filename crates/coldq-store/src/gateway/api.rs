//! The supported S3 operations, and what they all share: counting, injected faults and the latency floor.

use std::sync::Arc;

use coldq_profile::AccessKey;
use s3s::dto::*;
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::time::Instant;

use super::bandwidth::wait_until;
use super::fault_injection::RequestKind;
use super::{Gateway, RequestContext};

pub struct S3Api(pub Arc<Gateway>);

impl S3Api {
    async fn serve_operation<I, O, F: Future<Output = S3Result<O>>>(
        &self,
        kind: RequestKind,
        request: S3Request<I>,
        operation: impl FnOnce(S3Request<I>, RequestContext) -> F,
    ) -> S3Result<O> {
        let gateway = &self.0;
        let access_key = request.credentials.as_ref().and_then(|credentials| AccessKey::parse(&credentials.access_key));
        let access_key = access_key.ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
        let (latency, failure) = gateway.faults.draw_faults(kind);
        let context = RequestContext { access_key, start_time: Instant::now(), latency };
        {
            let counts = &mut *gateway.counters.lock_request_counts(access_key.class);
            counts.injected_error_count += u64::from(failure.is_some());
            *match kind {
                RequestKind::Get => &mut counts.get_count,
                RequestKind::Head => &mut counts.head_count,
                RequestKind::Put => &mut counts.put_count,
                RequestKind::List => &mut counts.list_count,
                RequestKind::Delete => &mut counts.delete_count,
            } += 1;
        }
        let result = match failure {
            Some(failure) if !failure.takes_effect => Err(failure.into_error()),
            failure => {
                let result = operation(request, context).await;
                if let Some(error) = result.as_ref().err().filter(|_| failure.is_none()) {
                    if *error.code() == S3ErrorCode::SlowDown {
                        gateway.counters.lock_request_counts(access_key.class).throttled_count += 1;
                    } else if error.status_code().is_some_and(|status| status.is_server_error()) {
                        tracing::warn!("a {kind:?} request failed: {}", error.message().unwrap_or_default());
                        gateway.counters.lock_request_counts(access_key.class).server_error_count += 1;
                    }
                }
                failure.map_or(result, |failure| Err(failure.into_error()))
            }
        };
        wait_until(context.start_time + latency).await;
        result
    }
}

/// Implements each operation by the `Gateway` method of the same name.
macro_rules! implement_operations {
    ($($kind:ident: $method:ident($input:ty) -> $output:ty;)*) => {
        #[async_trait::async_trait]
        impl S3 for S3Api {
            $(async fn $method(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                let operation = |request, context| Box::pin(self.0.$method(request, context));
                self.serve_operation(RequestKind::$kind, request, operation).await
            })*
        }
    };
}

implement_operations! {
    Get: get_object(GetObjectInput) -> GetObjectOutput;
    Head: head_object(HeadObjectInput) -> HeadObjectOutput;
    Put: put_object(PutObjectInput) -> PutObjectOutput;
    Put: copy_object(CopyObjectInput) -> CopyObjectOutput;
    Delete: delete_object(DeleteObjectInput) -> DeleteObjectOutput;
    Delete: delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
    List: list_objects(ListObjectsInput) -> ListObjectsOutput;
    List: list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output;
    Put: create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput;
    Put: upload_part(UploadPartInput) -> UploadPartOutput;
    Put: upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput;
    Put: complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput;
    Delete: abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput;
    List: list_parts(ListPartsInput) -> ListPartsOutput;
    List: list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput;
    Put: create_bucket(CreateBucketInput) -> CreateBucketOutput;
    Delete: delete_bucket(DeleteBucketInput) -> DeleteBucketOutput;
    Head: head_bucket(HeadBucketInput) -> HeadBucketOutput;
    Get: get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput;
    List: list_buckets(ListBucketsInput) -> ListBucketsOutput;
}
