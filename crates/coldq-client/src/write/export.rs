//! Makes the files of a `COPY` visible at their destination, or leaves none.
//!
//! Invariant: only the client creates an object there, and a file only by completing a multipart upload, which takes
//! effect at most once and never after its abort. That completion is the commit of a single file, which is never deleted.
//!
//! A directory first gets a marker, and then a placeholder at each file's key. Neither is Parquet, so a reader fails on a
//! partial export even if its pattern omits the marker. The first file is published last. Deleting the marker before the
//! deadline is the commit. A failed export deletes its files first. Of two exports that need an empty directory, only one
//! gets the marker.

use std::sync::atomic::{AtomicBool, Ordering};

use coldq_aws::{CloudErrorKind, MultipartUpload, ObjectLocation, ObjectStore, UploadedPart};
use coldq_catalog::{CatalogError, Deadline, EXPORT_MARKER_STEM};
use coldq_sql::CopyTo;
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::Write;
use super::export_requests::{CONCURRENT_FILE_COUNT, CloudResult, ExportRequests};
use crate::{ClientError, Connection, Result};

/// Where a `COPY` writes.
pub(super) struct Destination {
    pub url: ObjectLocation,
    /// False for a directory.
    pub is_one_file: bool,
    may_append: bool,
}

impl Destination {
    pub fn new(copy: &CopyTo) -> Self {
        let is_one_file = copy.partition_columns.is_empty() && copy.url.key.to_lowercase().ends_with(".parquet");
        Self { url: copy.url.clone(), is_one_file, may_append: copy.may_append }
    }

    pub(super) fn create_error(&self, cause: &str) -> ClientError {
        ClientError::CopyFailed { url: self.url.clone(), cause: cause.to_owned() }
    }

    /// Returns the key for which statements without `APPEND` compete.
    fn locate_exclusive_claim(&self) -> ObjectLocation {
        if self.is_one_file { self.url.clone() } else { self.url.join(&format!("{EXPORT_MARKER_STEM}.parquet")) }
    }

    fn describe_existing_claim(&self) -> ClientError {
        if self.is_one_file {
            return self.create_error("it exists already, and coldq overwrites no file");
        }
        let marker = self.locate_exclusive_claim();
        self.create_error(&format!("another COPY is writing there, or was killed; `{marker}` names its files"))
    }

    /// Explains the `error` of creating a key for which statements compete.
    fn describe_claim_error(&self, error: ClientError) -> ClientError {
        match error {
            ClientError::Cloud(error) if error.kind == CloudErrorKind::PreconditionFailed => {
                self.describe_existing_claim()
            }
            error => error,
        }
    }

    /// Fails if the statement may not add files to its destination.
    pub(super) async fn check_existing_files(&self, store: &dyn ObjectStore) -> Result<()> {
        let claim = self.locate_exclusive_claim();
        if store.list_page(&claim, None, 1).await?.objects.iter().any(|object| object.key == claim.key) {
            return Err(self.describe_existing_claim());
        } else if !self.is_one_file && !self.may_append {
            self.check_directory_is_empty(store).await?;
        }
        Ok(())
    }

    /// Ignores the marker of the directory and that of an export. Returns whether the latter is listed.
    async fn check_directory_is_empty(&self, store: &dyn ObjectStore) -> Result<bool> {
        let (directory, marker) = (self.url.join(""), self.locate_exclusive_claim());
        let mut keys: Vec<String> = Vec::new();
        loop {
            let page = store.list_page(&directory, keys.last().map(String::as_str), 3).await?;
            keys.extend(page.objects.into_iter().map(|object| object.key));
            if keys.iter().any(|key| *key != directory.key && *key != marker.key) {
                return Err(self.create_error("the directory is not empty; the option APPEND adds files to it"));
            } else if !page.is_truncated {
                return Ok(keys.contains(&marker.key));
            }
        }
    }
}

/// Returns the outputs of the `requests` that succeeded, in order, and an error if one failed. After an error it starts no
/// further request, but awaits the running ones, so that the cleanup follows them.
async fn run_until_error<T>(requests: Vec<impl Future<Output = Result<T>>>) -> (Vec<T>, Result<()>) {
    let has_failed = &AtomicBool::new(false);
    let requests = requests.into_iter().enumerate().map(|(index, request)| async move {
        if has_failed.load(Ordering::Relaxed) {
            return None;
        }
        Some((index, request.await.inspect_err(|_| has_failed.store(true, Ordering::Relaxed))))
    });
    let results: Vec<_> = stream::iter(requests.collect_vec()).buffer_unordered(CONCURRENT_FILE_COUNT).collect().await;
    let results = results.into_iter().flatten().sorted_by_key(|(index, _)| *index);
    let (outputs, errors): (Vec<_>, Vec<_>) = results.map(|(_, result)| result).partition_result();
    (outputs, errors.into_iter().max_by_key(ClientError::is_outcome_unknown).map_or(Ok(()), Err))
}

pub(super) struct Export<'a> {
    destination: &'a Destination,
    connection: &'a Connection,
    requests: ExportRequests<'a>,
    /// From this time the history shows that the statement has ended, so a user may delete what the marker names.
    deadline_unix_ms: u64,
    /// `None` for a single file.
    marker: Option<ObjectLocation>,
    /// Set once this statement owns `marker`.
    marker_etag: Option<String>,
    /// The files of a directory that may exist. Their names are unique to this statement.
    reserved_files: Vec<ObjectLocation>,
    /// One for each of `reserved_files`.
    placeholder_etags: Vec<String>,
    /// That of the marker until it is completed, and then those of the files.
    uploads: Vec<MultipartUpload>,
}

impl<'a> Export<'a> {
    /// `file_stem` is unique, and starts the name of each file in a directory.
    pub fn new(
        destination: &'a Destination,
        file_stem: &str,
        write: &Write,
        connection: &'a Connection,
        deadline: &'a Deadline,
    ) -> Self {
        let marker = match destination.may_append {
            true => destination.url.join(&format!("{EXPORT_MARKER_STEM}_{file_stem}.parquet")),
            false => destination.locate_exclusive_claim(),
        };
        let placeholder = format!(
            "A COPY statement of coldq is writing to {}, or was killed. If `coldq history` shows that its query {} no \
            longer runs, delete any files there whose names start with {file_stem}, and then {marker}.\n",
            destination.url, write.result.report.record.query_id
        );
        let requests = ExportRequests {
            store: connection.cloud.store.as_ref(),
            s3_client: &connection.s3_client,
            deadline,
            placeholder: placeholder.into(),
            staged_file: write.files[0].object.location.clone(),
            staging_directory: write.directory.clone(),
            has_unanswered_put: AtomicBool::new(false),
        };
        Self {
            destination,
            connection,
            requests,
            deadline_unix_ms: write.result.report.record.deadline_unix_ms,
            marker: (!destination.is_one_file).then_some(marker),
            marker_etag: None,
            reserved_files: Vec::new(),
            placeholder_etags: Vec::new(),
            uploads: Vec::new(),
        }
    }

    /// Creates the marker and the placeholders of a directory.
    async fn reserve_files(&mut self, locations: &[ObjectLocation]) -> Result<()> {
        let Some(marker) = &self.marker else { return Ok(()) };
        let (destination, requests) = (self.destination, &self.requests);
        self.uploads = vec![requests.create_upload(marker).await?];
        self.marker_etag = Some(
            requests.create_marker(&self.uploads[0]).await.map_err(|error| destination.describe_claim_error(error))?,
        );
        self.uploads.clear();
        if !destination.may_append
            && !requests.deadline.run_step(destination.check_directory_is_empty(requests.store)).await?
        {
            return Err(destination.create_error("the store does not list the objects that are stored there"));
        }
        self.reserved_files = locations.to_vec();
        let creations = locations.iter().map(|location| requests.create_placeholder(location)).collect();
        let status;
        (self.placeholder_etags, status) = run_until_error(creations).await;
        status
    }

    /// Returns an upload for each of `locations`. Call [`Self::finish_export`] even after an error.
    pub async fn create_uploads(&mut self, locations: &[ObjectLocation]) -> Result<Vec<MultipartUpload>> {
        // S3 orders a key's writes by the start of an upload, so a later placeholder could hide the file.
        self.reserve_files(locations).await?;
        let creations = locations.iter().map(|location| self.requests.create_upload(location)).collect();
        let status;
        (self.uploads, status) = run_until_error(creations).await;
        status.map(|()| self.uploads.clone())
    }

    /// Completes each upload with the corresponding one of `parts`.
    pub async fn publish_files(&self, parts: &[UploadedPart]) -> Result<()> {
        if parts.len() != self.uploads.len() {
            let message = format!("workers returned {} parts, expected {}", parts.len(), self.uploads.len());
            return Err(ClientError::Internal(message));
        }
        if self.marker.is_none() {
            let publication = self.requests.publish_file(&self.uploads[0], &parts[0], None).await;
            return publication.map_err(|error| self.destination.describe_claim_error(error));
        }
        let mut publications = itertools::izip!(&self.uploads, parts, &self.placeholder_etags)
            .map(|(upload, part, etag)| self.requests.publish_file(upload, part, Some(etag)))
            .collect_vec();
        run_until_error(publications.split_off(1)).await.1?;
        run_until_error(publications).await.1
    }

    /// Deletes the files and then the marker of a directory, if this statement owns the marker.
    async fn delete_objects(&self) -> std::result::Result<(), String> {
        let Some((marker, etag)) = self.marker.as_ref().zip(self.marker_etag.as_ref()) else { return Ok(()) };
        let delete_objects = async {
            self.requests.delete_files(&self.reserved_files).await?;
            // After a pause of the client the marker may be the next statement's, and MinIO ignores a deletion's ETag.
            if let Ok(None) = self.requests.limit_cleanup(self.requests.find_placeholder_etag(marker)).await {
                return Ok(());
            }
            self.requests.delete_marker(marker, etag, !self.destination.may_append).await
        };
        let deletion: CloudResult<()> = delete_objects.await;
        deletion.map_err(|cause| format!("deleting it failed: {cause}; if `{marker}` exists, it names its files"))
    }

    fn describe_unknown_outcome(&self, cause: String) -> ClientError {
        ClientError::CopyUnknown { url: self.destination.url.clone(), cause }
    }

    /// Frees the storage of the parts, or leaves that to `gc`.
    async fn abort_uploads(&self) {
        let uploads = self.requests.abort_uploads(&self.uploads).await;
        if !uploads.is_empty() {
            // The statement deletes its own staging directory.
            let directory = self.connection.create_staging_directory();
            let _ = self.requests.limit_cleanup(self.connection.record_uploads(&directory, &uploads)).await;
        }
    }

    fn is_expired(&self) -> bool {
        self.connection.cloud.store_clock.get_unix_ms() >= self.deadline_unix_ms
    }

    /// Removes what the export has created before `error`, and returns the statement's error.
    async fn discard_export(&self, error: ClientError) -> ClientError {
        // A file may still appear, so its marker must stay.
        if matches!(error, ClientError::CopyUnknown { .. }) {
            self.abort_uploads().await;
            return error;
        }
        // No completion is pending, so the aborts only free the storage of the parts.
        let (_, deletion) = futures::join!(self.abort_uploads(), self.delete_objects());
        match deletion {
            Err(cause) => self.describe_unknown_outcome(format!("{error}; {cause}")),
            Ok(()) if self.requests.has_unanswered_put.load(Ordering::Relaxed) => {
                let consequence = "an unanswered request may still create a text file there, which must be deleted";
                self.describe_unknown_outcome(format!("no row was kept, but {consequence}: {error}"))
            }
            // No worker can publish a file, whatever the query's outcome is.
            Ok(()) if error.is_outcome_unknown() => {
                self.destination.create_error(&format!("no file was kept: {error}"))
            }
            Ok(()) => error,
        }
    }

    /// Confirms the export if `publication` has succeeded, and otherwise deletes it.
    pub async fn finish_export(self, publication: Result<()>) -> Result<()> {
        if let Err(error) = publication {
            return Err(self.discard_export(error).await);
        }
        let Some((marker, etag)) = self.marker.as_ref().zip(self.marker_etag.as_ref()) else { return Ok(()) };
        if self.is_expired() {
            return Err(self.discard_export(CatalogError::TimedOut(self.requests.deadline.timeout).into()).await);
        }
        self.requests.delete_marker(marker, etag, false).await.map_err(|cause| {
            let state = format!("all files are written, but readers fail until `{marker}` is deleted");
            self.describe_unknown_outcome(format!("{state}: {cause}"))
        })?;
        if self.is_expired() {
            let cause = "its marker was deleted after the timeout; it is complete unless a user has deleted its files";
            return Err(self.describe_unknown_outcome(cause.to_owned()));
        }
        Ok(())
    }
}
