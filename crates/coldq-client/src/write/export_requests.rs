//! The requests of a `COPY` to its destination. One without a response may take effect after the statement has ended,
//! so each write either prevents that or reports it.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{
    CloudError, CloudErrorKind, Creation, CreationState, FullStoreTimer, GetOptions, GetOutput, MultipartUpload,
    ObjectLocation, ObjectStore, PutMode, S3Client, UploadedPart,
};
use coldq_catalog::{CatalogError, Deadline};
use coldq_write::find_published_etag;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::sleep;

use crate::{ClientError, Result};

pub(super) const CONCURRENT_FILE_COUNT: usize = 128;
const CONCURRENT_DELETION_COUNT: usize = 4;
const MAX_DELETION_KEY_COUNT: usize = 1000;
/// Each cleanup request gets this long even after the deadline, because `gc` deletes no object at a destination.
const MIN_CLEANUP_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const UNUSED_ETAG: &str = "00000000000000000000000000000000";

pub(super) type CloudResult<T> = std::result::Result<T, CloudError>;

/// The caller bounds the duration.
pub(super) async fn retry_request<T, F: Future<Output = CloudResult<T>>>(
    send_request: impl Fn() -> F,
) -> CloudResult<T> {
    let mut full_store_timer = FullStoreTimer::default();
    loop {
        match send_request().await.map_err(|error| full_store_timer.reject_if_store_stays_full(error)) {
            Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

fn create_timeout_error() -> CloudError {
    CloudError::new(CloudErrorKind::Transient, "the store did not answer in time")
}

fn create_unsent_error() -> CloudError {
    CloudError::new(CloudErrorKind::Rejected, "the statement has ended")
}

pub(super) struct ExportRequests<'a> {
    pub store: &'a dyn ObjectStore,
    pub s3_client: &'a S3Client,
    pub deadline: &'a Deadline,
    /// The body of the marker and the placeholders, which is unique to this statement.
    pub placeholder: Bytes,
    /// One of the statement's staged files. It is needed only until the publication has ended.
    pub staged_file: ObjectLocation,
    pub staging_directory: ObjectLocation,
    /// Whether the PUT of a placeholder may still take effect once its key is deleted.
    pub has_unanswered_put: AtomicBool,
}

impl ExportRequests<'_> {
    pub async fn limit_cleanup<T, E: From<CloudError>>(
        &self,
        request: impl Future<Output = std::result::Result<T, E>>,
    ) -> std::result::Result<T, E> {
        tokio::select! {
            biased;
            result = request => result,
            _ = futures::future::join(self.deadline.wait_for_expiry(), sleep(MIN_CLEANUP_TIMEOUT)) => {
                Err(create_timeout_error().into())
            }
        }
    }

    /// Returns the ETag if the object at `location` is this statement's marker or placeholder.
    pub async fn find_placeholder_etag(&self, location: &ObjectLocation) -> CloudResult<Option<String>> {
        let options = GetOptions::from_range(0..self.placeholder.len() as u64 + 1);
        match self.store.get_object(location, options).await {
            Err(error) if error.kind == CloudErrorKind::NotFound => Ok(None),
            stored => stored.map(|stored| (stored.body == self.placeholder).then_some(stored.etag)),
        }
    }

    /// Returns the ETag. A request is awaited after an interruption, so that it does not take effect after the deletion.
    pub async fn create_placeholder(&self, unique_location: &ObjectLocation) -> Result<String> {
        self.deadline.check_can_continue()?;
        let unanswered_count = AtomicUsize::new(0);
        let send_put = || async {
            self.deadline.check_can_continue().map_err(|_| create_unsent_error())?;
            let request =
                self.store.put_object(unique_location, vec![self.placeholder.clone()], PutMode::CreateUnhedged);
            let response = self.deadline.run_final_step(request).await.unwrap_or_else(|| Err(create_timeout_error()));
            let is_unanswered = response.as_ref().is_err_and(CloudError::is_ambiguous);
            unanswered_count.fetch_add(is_unanswered.into(), Ordering::Relaxed);
            response
        };
        let send_get = || async {
            let request = self.store.get_object(unique_location, GetOptions::from_range(0..1));
            let response = self.deadline.run_step(request.map(Result::Ok)).await;
            response.unwrap_or_else(|_| Err(create_timeout_error()))
        };
        let creation =
            CreationState::default().create_with_requests(send_put, send_get, |error, _| error.is_retryable()).await;
        // If the key was found, one of the unanswered requests has taken effect.
        let effective_count = usize::from(matches!(creation, Ok(Creation::Found(_))));
        self.has_unanswered_put.fetch_or(unanswered_count.into_inner() > effective_count, Ordering::Relaxed);
        match creation {
            Ok(Creation::Confirmed { etag } | Creation::Found(GetOutput { etag, .. })) => Ok(etag),
            Err(error) => {
                self.deadline.check_can_continue()?;
                Err(error.into())
            }
        }
    }

    pub async fn create_upload(&self, location: &ObjectLocation) -> Result<MultipartUpload> {
        self.deadline.run_step(retry_request(|| self.s3_client.create_upload(location)).err_into()).await
    }

    /// Returns the uploads that it could not abort.
    pub async fn abort_uploads(&self, uploads: &[MultipartUpload]) -> Vec<MultipartUpload> {
        let abort_upload = |(index, upload)| async move {
            (index, retry_request(move || self.s3_client.abort_upload(upload)).await.is_ok())
        };
        let aborts = uploads.iter().enumerate().map(abort_upload).collect_vec();
        let mut aborts = stream::iter(aborts).buffer_unordered(CONCURRENT_FILE_COUNT).map(CloudResult::Ok);
        let mut open_uploads = uploads.iter().map(Some).collect_vec();
        while let Ok(Some((index, is_aborted))) = self.limit_cleanup(aborts.try_next()).await {
            open_uploads[index].take_if(|_| is_aborted);
        }
        open_uploads.into_iter().flatten().cloned().collect()
    }

    /// Returns the object's ETag. After any error but [`ClientError::CopyUnknown`], the upload never creates it.
    /// `find_own_etag` reads the key, to determine the effect of unanswered requests.
    async fn complete_upload(
        &self,
        upload: &MultipartUpload,
        part: &UploadedPart,
        replaced_etag: Option<&str>,
        find_own_etag: impl Future<Output = coldq_catalog::Result<Option<String>>>,
    ) -> Result<String> {
        self.deadline.check_can_continue()?;
        let (mut has_unanswered_request, mut full_store_timer) = (false, FullStoreTimer::default());
        let error = loop {
            let request = self.s3_client.complete_upload(upload, part, replaced_etag);
            let error = match self.deadline.run_final_step(request).await {
                Some(Ok(etag)) => return Ok(etag),
                Some(Err(error)) => full_store_timer.reject_if_store_stays_full(error),
                None => create_timeout_error(),
            };
            // The conflicting request may be a duplicate of this one. After it, S3 requires a new upload.
            let is_conflict = error.kind == CloudErrorKind::Conflict;
            has_unanswered_request |= is_conflict || error.is_ambiguous();
            match self.deadline.check_can_continue() {
                Err(cause) => break ClientError::from(cause),
                Ok(()) if error.is_retryable() && !is_conflict => sleep(RETRY_DELAY).await,
                Ok(()) => break error.into(),
            }
        };
        if !has_unanswered_request {
            // A proxy may have repeated a request, and returned only the rejection of the duplicate.
            return self.limit_cleanup(find_own_etag).await.ok().flatten().ok_or(error);
        }
        let abort_and_read = async {
            let abort = retry_request(|| self.s3_client.abort_upload(upload)).await;
            match find_own_etag.await? {
                None => abort.map(|()| None).map_err(CatalogError::from),
                etag => Ok(etag),
            }
        };
        match self.limit_cleanup(abort_and_read).await {
            Ok(etag) => etag.ok_or(error),
            Err(cause) => {
                let cause = format!("{error}; an unanswered request may create that object: {cause}");
                Err(ClientError::CopyUnknown { url: upload.location.clone(), cause })
            }
        }
    }

    /// Makes a worker's `part` the file at the upload's location, instead of its placeholder if it has one.
    pub async fn publish_file(
        &self,
        upload: &MultipartUpload,
        part: &UploadedPart,
        placeholder_etag: Option<&str>,
    ) -> Result<()> {
        let find_own_etag = find_published_etag(self.store, &upload.location, &self.staging_directory);
        self.complete_upload(upload, part, placeholder_etag, find_own_etag).await.map(drop)
    }

    /// Returns the ETag. A late duplicate of a conditional PUT would create the marker again after the confirmation.
    pub async fn create_marker(&self, upload: &MultipartUpload) -> Result<String> {
        let mode = PutMode::UploadPart { upload_id: upload.id.clone(), part_number: 1 };
        let request = self.store.put_object(&upload.location, vec![self.placeholder.clone()], mode);
        let etag = self.deadline.run_step(request.err_into::<ClientError>()).await?;
        let find_own_etag = self.find_placeholder_etag(&upload.location).err_into();
        self.complete_upload(upload, &UploadedPart { number: 1, etag }, None, find_own_etag).await
    }

    /// Returns false if the store ignores the ETag of a deletion, as MinIO does. Such a store deletes the staged file.
    async fn has_conditional_deletions(&self) -> bool {
        let result = retry_request(|| self.s3_client.delete_matching_object(&self.staged_file, UNUSED_ETAG)).await;
        result.is_err_and(|error| error.kind == CloudErrorKind::PreconditionFailed)
    }

    /// If `is_reusable`, the next statement may create the marker once it is deleted. An unanswered deletion that the
    /// store runs unconditionally is then not repeated, so the key stays taken until that deletion has run.
    pub async fn delete_marker(&self, marker: &ObjectLocation, etag: &str, is_reusable: bool) -> CloudResult<()> {
        let send_requests = async {
            loop {
                let error = match self.s3_client.delete_matching_object(marker, etag).await {
                    Err(error) if error.is_retryable() => error,
                    // The marker is that of another statement.
                    Err(error) if error.kind == CloudErrorKind::PreconditionFailed => return Ok(()),
                    result => return result,
                };
                if error.kind == CloudErrorKind::Transient && is_reusable && !self.has_conditional_deletions().await {
                    let risk = "the store may still run it without its ETag condition, so use another URL";
                    return Err(CloudError::new(error.kind, format!("{error}; {risk}")));
                }
                sleep(RETRY_DELAY).await;
            }
        };
        self.limit_cleanup(send_requests).await
    }

    /// The first file is a placeholder. It is deleted last, because a pattern such as `*/*.parquet` omits the marker.
    pub async fn delete_files(&self, locations: &[ObjectLocation]) -> CloudResult<()> {
        let Some((last, others)) = locations.split_first() else { return Ok(()) };
        let delete_keys = |locations: &[ObjectLocation]| {
            let keys = locations.iter().map(|location| location.key.clone()).collect_vec();
            async move { self.limit_cleanup(retry_request(|| self.store.delete_objects(&last.bucket, &keys))).await }
        };
        let deletions = others.chunks(MAX_DELETION_KEY_COUNT).map(delete_keys).collect_vec();
        stream::iter(deletions).buffer_unordered(CONCURRENT_DELETION_COUNT).try_collect::<()>().await?;
        delete_keys(std::slice::from_ref(last)).await
    }
}
