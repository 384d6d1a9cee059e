//! The directories in which `COPY` keeps its files until it has published them. Analysts may write and delete there.

use std::time::Duration;

use coldq_aws::{GetOptions, MultipartUpload, ObjectLocation, ObjectSummary, draw_system_random};
use coldq_catalog::Deadline;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::export_requests::{CONCURRENT_FILE_COUNT, retry_request};
use crate::{Connection, Result};

/// The longest timeout of a statement.
const ABANDONED_FILE_AGE: Duration = Duration::from_hours(24);
const ABORT_TIMEOUT: Duration = Duration::from_mins(2);
const DIRECTORY_NAME_PREFIX: &str = "coldq-staged-copy-";
const UPLOAD_LIST_NAME: &str = "uploads.json";

impl Connection {
    fn locate_staging_prefix(&self) -> ObjectLocation {
        self.deployment.locate_result_prefix().join(DIRECTORY_NAME_PREFIX)
    }

    pub(super) fn create_staging_directory(&self) -> ObjectLocation {
        self.deployment
            .locate_result_prefix()
            .join(&format!("{DIRECTORY_NAME_PREFIX}{:032x}/", draw_system_random::<u128>()))
    }

    pub(crate) fn is_staging_directory(&self, directory: &ObjectLocation) -> bool {
        directory.to_string().starts_with(&self.locate_staging_prefix().to_string())
    }

    /// Stores `uploads`, so that `gc` aborts them if the client is killed. Their parts are billed, and no listing shows them.
    pub(super) async fn record_uploads(&self, directory: &ObjectLocation, uploads: &[MultipartUpload]) -> Result<()> {
        let body = serde_json::to_vec(uploads).expect("an upload has only strings");
        self.cloud.store.create_unique_object(&directory.join(UPLOAD_LIST_NAME), vec![body.into()]).await?;
        Ok(())
    }

    /// Skips an invalid list and a denied request, which would otherwise fail every later `gc`.
    async fn abort_recorded_uploads(&self, list: &ObjectLocation) -> Result<()> {
        let body = match self.cloud.store.get_object(list, GetOptions::default()).await {
            Err(error) if !error.is_retryable() => return Ok(()),
            output => output?.body,
        };
        let uploads: Vec<MultipartUpload> = serde_json::from_slice(&body).unwrap_or_default();
        let abort_upload = |upload| retry_request(move || self.s3_client.abort_upload(upload));
        let aborts = stream::iter(uploads.iter().map(abort_upload).collect_vec());
        let aborts = aborts.buffer_unordered(CONCURRENT_FILE_COUNT).map(|_| Ok(())).try_collect();
        Deadline::from_timeout(ABORT_TIMEOUT).run_step(aborts).await
    }

    async fn list_old_objects(&self, prefix: &ObjectLocation, min_age: Duration) -> Result<Vec<ObjectSummary>> {
        let mut objects = self.cloud.store.list_objects(prefix).await?;
        objects.retain(|object| self.cloud.store_clock.has_reached_age(object.modified_unix_ms, min_age));
        Ok(objects)
    }

    /// Deletes the objects under `prefix` that are at least `min_age` old, and returns them.
    pub(super) async fn delete_objects(
        &self,
        prefix: &ObjectLocation,
        min_age: Duration,
    ) -> Result<Vec<ObjectSummary>> {
        let objects = self.list_old_objects(prefix, min_age).await?;
        let keys = objects.iter().map(|object| object.key.clone()).collect_vec();
        self.cloud.store.delete_all_objects(&prefix.bucket, &keys).await?;
        Ok(objects)
    }

    /// Deletes the staged files of killed clients and of late attempts, with their uploads, and returns the files.
    pub(crate) async fn delete_abandoned_staged_files(&self) -> Result<Vec<ObjectSummary>> {
        let prefix = self.locate_staging_prefix();
        let objects = self.list_old_objects(&prefix, ABANDONED_FILE_AGE).await?;
        let keys = objects.iter().map(|object| object.key.clone()).collect_vec();
        for key in &keys {
            if key.ends_with(UPLOAD_LIST_NAME) {
                self.abort_recorded_uploads(&ObjectLocation::new(&prefix.bucket, key)).await?;
            }
        }
        self.cloud.store.delete_all_objects(&prefix.bucket, &keys).await?;
        Ok(objects)
    }
}
