//! Reserves the destination keys of a `COPY`, and confirms or deletes them.
//!
//! Before any worker publishes a file, the client creates its key as a placeholder that is not Parquet. A worker replaces
//! only that placeholder, with `If-Match`, so a deletion is final however late the worker is. A directory also gets a marker
//! that is not Parquet, which is created first and deleted last. So an export that was not confirmed makes a reader fail,
//! and of two exports that need an empty directory, one fails. A single file gets a marker after its placeholder, so that
//! coldq does not read it while a failure can still delete it.
//!
//! A request without a response may take effect after the statement has ended. So the deletion of a key that later
//! statements use is conditional on its ETag, and the statement reports each such request that no condition prevents.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldq_aws::{CloudError, CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode, S3Client};
use coldq_catalog::{CatalogError, Deadline, EXPORT_MARKER_STEM, FILE_MARKER_SUFFIX};
use coldq_protocol::QueryId;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::time::sleep;

use crate::session::command::CopyTo;
use crate::{ClientError, Connection, Result};

const CONCURRENT_PLACEHOLDER_COUNT: usize = 128;
const CONCURRENT_DELETION_COUNT: usize = 4;
const MAX_DELETION_KEY_COUNT: usize = 1000;
/// Each deletion request gets this long even after the deadline, because `gc` never deletes at a destination.
const MIN_DELETION_TIMEOUT: Duration = Duration::from_secs(3);
/// Workers that are not paused stop within 2 s of a query's outcome.
const WORKER_STOP_DELAY: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const UNUSED_ETAG: &str = "00000000000000000000000000000000";

type CloudResult<T> = std::result::Result<T, CloudError>;

impl CopyTo {
    pub(super) fn is_one_file(&self) -> bool {
        self.partition_columns.is_empty() && self.url.key.to_lowercase().ends_with(".parquet")
    }

    pub(super) fn create_error(&self, cause: &str) -> ClientError {
        ClientError::CopyFailed { url: self.url.clone(), cause: cause.to_owned() }
    }

    /// Returns the key for which statements without `APPEND` compete.
    fn locate_exclusive_claim(&self) -> ObjectLocation {
        if self.is_one_file() { self.url.clone() } else { self.url.join(&format!("{EXPORT_MARKER_STEM}.parquet")) }
    }

    fn locate_file_marker(&self) -> ObjectLocation {
        ObjectLocation::new(&self.url.bucket, format!("{}{FILE_MARKER_SUFFIX}", self.url.key))
    }

    fn describe_existing_claim(&self) -> ClientError {
        if self.is_one_file() {
            return self.create_error("it exists already, and coldq overwrites no file");
        }
        let marker = self.locate_exclusive_claim();
        self.create_error(&format!("another COPY is writing there, or was killed; `{marker}` names its files"))
    }

    /// Fails if the statement may not add files to its destination.
    pub(super) async fn check_existing_files(&self, store: &dyn ObjectStore) -> Result<()> {
        let claim = self.locate_exclusive_claim();
        if store.list_page(&claim, None, 1).await?.objects.iter().any(|object| object.key == claim.key) {
            return Err(self.describe_existing_claim());
        } else if !self.is_one_file() && !self.may_append {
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

/// The caller bounds the duration.
async fn retry_request<T, F: Future<Output = CloudResult<T>>>(send_request: impl Fn() -> F) -> CloudResult<T> {
    loop {
        match send_request().await {
            Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

/// Accepts a `deletion` whose object had been deleted or replaced already.
fn ignore_replaced_object(deletion: CloudResult<()>) -> CloudResult<()> {
    match deletion {
        Err(error) if matches!(error.kind, CloudErrorKind::NotFound | CloudErrorKind::PreconditionFailed) => Ok(()),
        result => result,
    }
}

pub(super) struct Export<'a> {
    copy: &'a CopyTo,
    store: &'a dyn ObjectStore,
    s3_client: &'a S3Client,
    deadline: &'a Deadline,
    /// The marker of a directory, or the only file. Another statement may own this key.
    claim: ObjectLocation,
    claim_state: ClaimState,
    /// That of the marker of the only file.
    file_marker_state: ClaimState,
    /// The body of the marker and the placeholders, which is unique to this statement.
    placeholder: Bytes,
    /// The files of a directory that may exist. Their names are unique to this statement.
    file_keys: Vec<String>,
    /// The ETag of a placeholder, once workers may replace them.
    placeholder_etag: Option<String>,
    /// A key beside the destination that nothing else writes.
    probe_key: String,
    /// A file that is needed only until the publication has ended.
    staged_file: ObjectLocation,
    /// The PUTs of the marker and the placeholders that may still take effect once their keys are deleted.
    unanswered_put_count: AtomicUsize,
    /// Whether one of them is for the last key that was claimed.
    has_unanswered_claim: bool,
    /// Whether a deletion of `claim` may still run.
    has_unanswered_deletion: AtomicBool,
}

enum ClaimState {
    NotOwned,
    Unknown,
    Owned { etag: String },
}

impl<'a> Export<'a> {
    /// `file_stem` is unique, and starts the name of each file in a directory.
    pub fn new(
        copy: &'a CopyTo,
        file_stem: &str,
        query_id: QueryId,
        staged_file: &ObjectLocation,
        connection: &'a Connection,
        deadline: &'a Deadline,
    ) -> Self {
        let claim = if copy.may_append && !copy.is_one_file() {
            copy.url.join(&format!("{EXPORT_MARKER_STEM}_{file_stem}.parquet"))
        } else {
            copy.locate_exclusive_claim()
        };
        let advice = if copy.is_one_file() {
            format!(
                "Its query is {query_id}. If it no longer runs, that file is either complete or this text. Delete it \
                unless you keep its rows, and then {}",
                copy.locate_file_marker()
            )
        } else {
            format!(
                "If `coldq history` shows that query {query_id} succeeded, delete only {claim}. Otherwise, if it no \
                longer runs, delete any files there whose names start with {file_stem}, and then {claim}"
            )
        };
        let placeholder = format!("A COPY statement of coldq is writing to {}, or was killed. {advice}.\n", copy.url);
        let probe_key = format!("{}.{file_stem}", claim.key);
        let (placeholder, claim_state) = (placeholder.into(), ClaimState::NotOwned);
        Self {
            copy,
            store: connection.cloud.store.as_ref(),
            s3_client: &connection.s3_client,
            deadline,
            claim,
            claim_state,
            file_marker_state: ClaimState::NotOwned,
            placeholder,
            file_keys: Vec::new(),
            placeholder_etag: None,
            probe_key,
            staged_file: staged_file.clone(),
            unanswered_put_count: AtomicUsize::new(0),
            has_unanswered_claim: false,
            has_unanswered_deletion: AtomicBool::new(false),
        }
    }

    /// Returns the ETag if the object at `location` is this statement's placeholder.
    async fn read_placeholder(&self, location: &ObjectLocation) -> CloudResult<Option<String>> {
        let options = GetOptions::from_range(0..self.placeholder.len() as u64 + 1);
        let stored = self.store.get_object(location, options).await?;
        Ok((stored.body == self.placeholder).then_some(stored.etag))
    }

    /// Returns `None` if another object has the key. A request is awaited after an interruption, so that it does not take
    /// effect after the deletion.
    async fn create_placeholder(&self, location: &ObjectLocation) -> Result<Option<String>> {
        let mut unanswered_count: usize = 0;
        let send_requests = async {
            loop {
                let request = self.store.put_object(location, vec![self.placeholder.clone()], PutMode::CreateUnhedged);
                match self.deadline.run_final_step(request).await {
                    Some(Ok(etag)) => return Ok(Some(etag)),
                    Some(Err(error)) if error.kind == CloudErrorKind::Rejected => return Err(error.into()),
                    Some(Err(error)) if error.kind != CloudErrorKind::Transient => {}
                    _ => unanswered_count += 1,
                }
                let read = async { Ok::<_, CatalogError>(self.read_placeholder(location).await) };
                match self.deadline.run_step(read).await? {
                    Ok(Some(etag)) => {
                        // One of the requests has taken effect.
                        unanswered_count = unanswered_count.saturating_sub(1);
                        return Ok(Some(etag));
                    }
                    Err(error) if error.is_retryable() || error.kind == CloudErrorKind::NotFound => {
                        sleep(RETRY_DELAY).await
                    }
                    etag => return Ok(etag?),
                }
                self.deadline.check_can_continue()?;
            }
        };
        let etag = send_requests.await;
        self.unanswered_put_count.fetch_add(unanswered_count, Ordering::Relaxed);
        etag
    }

    /// Returns the ETag of the placeholder at each of `destinations`. Call [`Self::finish_export`] even after an error.
    pub async fn reserve_keys(&mut self, destinations: &[ObjectLocation]) -> Result<Vec<String>> {
        let etags = self.create_placeholders(destinations).await?;
        self.placeholder_etag = etags.first().cloned();
        Ok(etags)
    }

    /// Like [`Self::create_placeholder`], for a key that other statements use too.
    async fn claim_key(&mut self, location: &ObjectLocation) -> (Result<Option<String>>, ClaimState) {
        let earlier_put_count = *self.unanswered_put_count.get_mut();
        let etag = self.create_placeholder(location).await;
        self.has_unanswered_claim = *self.unanswered_put_count.get_mut() > earlier_put_count;
        let state = match &etag {
            Ok(Some(etag)) => ClaimState::Owned { etag: etag.clone() },
            Ok(None) => ClaimState::NotOwned,
            Err(ClientError::Cloud(_)) if !self.has_unanswered_claim => ClaimState::NotOwned,
            Err(_) => ClaimState::Unknown,
        };
        (etag, state)
    }

    /// Creates no marker if a policy forbids creating or deleting it.
    async fn create_file_marker(&mut self) -> Result<()> {
        let (marker, probe) =
            (self.copy.locate_file_marker(), ObjectLocation::new(&self.claim.bucket, &self.probe_key));
        let is_deletion_allowed = retry_request(|| self.s3_client.is_deletion_allowed(&probe));
        if !self.deadline.run_step(is_deletion_allowed.err_into::<ClientError>()).await? {
            return Ok(());
        }
        loop {
            self.deadline.check_can_continue()?;
            let etag;
            (etag, self.file_marker_state) = self.claim_key(&marker).await;
            match etag {
                Ok(None) => {}
                Err(ClientError::Cloud(_)) if !self.has_unanswered_claim => return Ok(()),
                etag => return etag.map(drop),
            }
            // This statement has the file's key, so the marker is that of an export whose file was deleted.
            let delete_stale_marker = || async {
                let stored = self.store.get_object(&marker, GetOptions::default()).await?;
                self.s3_client.delete_matching_object(&marker, &stored.etag).await
            };
            let deletion = retry_request(delete_stale_marker).map(ignore_replaced_object);
            self.deadline.run_step(deletion.err_into::<ClientError>()).await?;
        }
    }

    async fn create_placeholders(&mut self, destinations: &[ObjectLocation]) -> Result<Vec<String>> {
        self.deadline.check_can_continue()?;
        let claim_etag;
        (claim_etag, self.claim_state) = self.claim_key(&self.claim.clone()).await;
        let claim_etag = claim_etag?.ok_or_else(|| self.copy.describe_existing_claim())?;
        if self.copy.is_one_file() {
            self.create_file_marker().await?;
            return Ok(vec![claim_etag]);
        } else if !self.copy.may_append
            && !self.deadline.run_step(self.copy.check_directory_is_empty(self.store)).await?
        {
            return Err(self.copy.create_error("the store does not list the objects that are stored there"));
        }
        self.file_keys = destinations.iter().map(|destination| destination.key.clone()).collect();
        let (export, has_failed) = (&*self, &AtomicBool::new(false));
        let reserve_key = async |destination: &ObjectLocation| {
            if has_failed.load(Ordering::Relaxed) {
                return None;
            }
            let create_placeholder = async {
                export.deadline.check_can_continue()?;
                let etag = export.create_placeholder(destination).await?;
                etag.ok_or_else(|| export.copy.create_error(&format!("`{destination}` exists already")))
            };
            Some(create_placeholder.await.inspect_err(|_| has_failed.store(true, Ordering::Relaxed)))
        };
        let requests = destinations.iter().enumerate();
        let requests = requests.map(|(index, destination)| async move { (index, reserve_key(destination).await) });
        let mut results: Vec<_> =
            stream::iter(requests.collect_vec()).buffer_unordered(CONCURRENT_PLACEHOLDER_COUNT).collect().await;
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().filter_map(|(_, etag)| etag).collect()
    }

    async fn limit_cleanup<T>(&self, request: impl Future<Output = CloudResult<T>>) -> CloudResult<T> {
        tokio::select! {
            biased;
            result = request => result,
            _ = futures::future::join(self.deadline.wait_for_expiry(), sleep(MIN_DELETION_TIMEOUT)) => {
                Err(CloudError::new(CloudErrorKind::Transient, "the store did not answer in time"))
            }
        }
    }

    async fn delete_keys(&self, keys: &[String]) -> CloudResult<()> {
        self.limit_cleanup(retry_request(|| self.store.delete_objects(&self.claim.bucket, keys))).await
    }

    /// Returns false if the store ignores the ETag of a deletion, as MinIO does. Such a store deletes the staged file.
    async fn has_conditional_deletions(&self) -> bool {
        let result = retry_request(|| self.s3_client.delete_matching_object(&self.staged_file, UNUSED_ETAG)).await;
        result.is_err_and(|error| error.kind == CloudErrorKind::PreconditionFailed)
    }

    /// If `is_reusable`, the next statement may create the key once it is deleted. An unanswered deletion that the store
    /// runs unconditionally is then not repeated, so the key stays taken until that deletion has run.
    async fn delete_matching_claim(&self, etag: &str, is_reusable: bool) -> CloudResult<()> {
        let send_requests = async {
            loop {
                let error = match self.s3_client.delete_matching_object(&self.claim, etag).await {
                    Err(error) if error.is_retryable() => error,
                    result => return result,
                };
                if error.kind == CloudErrorKind::Transient
                    && !self.has_unanswered_deletion.swap(true, Ordering::Relaxed)
                    && is_reusable
                    && !self.has_conditional_deletions().await
                {
                    let risk = "the store may still run it without its ETag condition, so use another URL";
                    return Err(CloudError::new(error.kind, format!("{error}; {risk}")));
                }
                sleep(RETRY_DELAY).await;
            }
        };
        self.limit_cleanup(send_requests).await
    }

    /// `etag` is that of the marker or the placeholder, so no object of another statement has it.
    async fn delete_claim(&self, etag: &str, is_reusable: bool) -> CloudResult<()> {
        let may_be_published = self.copy.is_one_file() && self.placeholder_etag.is_some();
        match self.delete_matching_claim(etag, is_reusable).await {
            Err(error) if error.kind == CloudErrorKind::PreconditionFailed => {
                match (may_be_published, self.has_unanswered_deletion.load(Ordering::Relaxed)) {
                    (false, _) => Ok(()),
                    (true, false) => self.delete_published_file().await,
                    // The file may be that of another statement.
                    (true, true) => Err(error),
                }
            }
            result => result,
        }
    }

    /// Deletes the only file. Its footer has the ID of this statement, so no later export has its ETag.
    async fn delete_published_file(&self) -> CloudResult<()> {
        let read_file = || self.store.get_object(&self.claim, GetOptions::from_range(0..1));
        let file = self.limit_cleanup(retry_request(read_file)).await?;
        match self.delete_matching_claim(&file.etag, true).await {
            Err(error) if error.kind == CloudErrorKind::PreconditionFailed => Ok(()),
            result => result,
        }
    }

    /// Replaces a file or its placeholder by a text that no worker can replace.
    async fn invalidate_file(&self, key: &str) -> CloudResult<()> {
        let location = &ObjectLocation::new(&self.claim.bucket, key);
        let replace_file = || async {
            loop {
                let etag = self.store.get_object(location, GetOptions::from_range(0..1)).await?.etag;
                // The suffix gives it another ETag than the placeholder's.
                let body = vec![self.placeholder.clone(), Bytes::from_static(b"It has failed.\n")];
                match self.store.put_object(location, body, PutMode::Replace { etag }).await {
                    Err(error) if error.kind == CloudErrorKind::PreconditionFailed => sleep(RETRY_DELAY).await,
                    result => return result.map(drop),
                }
            }
        };
        self.limit_cleanup(retry_request(replace_file)).await
    }

    /// One unreadable file is deleted last, because a pattern such as `*/*.parquet` does not match the marker.
    async fn delete_files(&self) -> CloudResult<()> {
        let may_be_published = self.placeholder_etag.is_some() && self.file_keys.len() > 1;
        let (last_keys, other_keys) = self.file_keys.split_at(usize::from(may_be_published));
        for key in last_keys {
            // If this fails, deleting the files is still better than keeping them.
            let _ = self.invalidate_file(key).await;
        }
        for keys in [other_keys, last_keys] {
            let deletions = keys.chunks(MAX_DELETION_KEY_COUNT).map(|keys| self.delete_keys(keys)).collect_vec();
            stream::iter(deletions).buffer_unordered(CONCURRENT_DELETION_COUNT).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Returns false if the store accepts `If-Match` for a missing key, as MinIO did until 2025-08.
    async fn is_deletion_final(&self) -> bool {
        let Some(etag) = &self.placeholder_etag else { return true };
        let location = &ObjectLocation::new(&self.claim.bucket, &self.probe_key);
        let mode = PutMode::Replace { etag: etag.clone() };
        self.limit_cleanup(self.store.put_object(location, vec![self.placeholder.clone()], mode)).await.is_err()
    }

    /// Returns the ETag if this statement has created the object at `location`, whose claim has `state`.
    async fn find_owned_etag(&self, location: &ObjectLocation, state: &ClaimState) -> CloudResult<Option<String>> {
        match state {
            ClaimState::NotOwned => Ok(None),
            ClaimState::Owned { etag } => Ok(Some(etag.clone())),
            ClaimState::Unknown => match self.limit_cleanup(retry_request(|| self.read_placeholder(location))).await {
                Err(error) if error.kind == CloudErrorKind::NotFound => Ok(None),
                etag => etag,
            },
        }
    }

    async fn delete_file_marker(&self) -> CloudResult<()> {
        let marker = self.copy.locate_file_marker();
        let Some(etag) = self.find_owned_etag(&marker, &self.file_marker_state).await? else { return Ok(()) };
        let deletion = retry_request(|| self.s3_client.delete_matching_object(&marker, &etag));
        ignore_replaced_object(self.limit_cleanup(deletion).await)
    }

    async fn delete_all_keys(&self) -> CloudResult<()> {
        let Some(claim_etag) = self.find_owned_etag(&self.claim, &self.claim_state).await? else { return Ok(()) };
        if !self.is_deletion_final().await {
            self.delete_keys(std::slice::from_ref(&self.probe_key)).await?;
            sleep(WORKER_STOP_DELAY).await;
        }
        self.delete_files().await?;
        self.delete_claim(&claim_etag, self.claim == self.copy.locate_exclusive_claim()).await?;
        self.delete_file_marker().await
    }

    /// Makes the export readable, and returns a warning for the user if there is one.
    async fn confirm_export(&self) -> Result<Option<String>> {
        let ClaimState::Owned { etag } = &self.claim_state else {
            return Err(ClientError::Internal(format!("`{}` was published without a claim", self.copy.url)));
        };
        let (marker, deletion) = match (self.copy.is_one_file(), &self.file_marker_state) {
            (false, _) => (self.claim.clone(), self.delete_claim(etag, false).await),
            (true, ClaimState::NotOwned) => return Ok(None),
            (true, _) => (self.copy.locate_file_marker(), self.delete_file_marker().await),
        };
        deletion.map_err(|cause| ClientError::CopyUnknown {
            url: self.copy.url.clone(),
            cause: format!("all files are written, but readers fail until `{marker}` is deleted: {cause}"),
        })?;
        Ok(self.has_unanswered_claim.then(|| {
            format!("an unanswered request may still create `{marker}`; if readers fail on it, delete only that file")
        }))
    }

    /// Confirms the export if `publication` has succeeded, and otherwise deletes it. Returns a warning if there is one.
    pub async fn finish_export(self, publication: Result<()>) -> Result<Option<String>> {
        let (url, claim) = (self.copy.url.clone(), &self.claim);
        match publication {
            Ok(()) => self.confirm_export().await,
            Err(error) => Err(match self.delete_all_keys().await {
                Ok(()) if self.unanswered_put_count.load(Ordering::Relaxed) > 0 => {
                    let consequence = "an unanswered request may still create a text file there, which must be deleted";
                    ClientError::CopyUnknown { url, cause: format!("no row was kept, but {consequence}: {error}") }
                }
                Ok(()) => match error {
                    // No worker can publish a file any more, whatever the query's outcome is.
                    _ if error.is_outcome_unknown() => self.copy.create_error(&format!("no file was kept: {error}")),
                    _ => error,
                },
                Err(cause) => {
                    let advice = if self.copy.is_one_file() { "is complete or unreadable" } else { "names its files" };
                    let cause = format!("{error}; deleting it failed: {cause}; if `{claim}` exists, it {advice}");
                    ClientError::CopyUnknown { url, cause }
                }
            }),
        }
    }
}
