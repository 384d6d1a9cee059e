//! The directories in which `COPY` keeps its files until it has published them. Analysts may write and delete there.

use std::time::Duration;

use coldq_aws::{ObjectLocation, ObjectSummary};
use itertools::Itertools;

use crate::{Connection, Result};

/// The longest timeout of a statement.
const ABANDONED_FILE_AGE: Duration = Duration::from_hours(24);
const DIRECTORY_NAME_PREFIX: &str = "coldq-staged-copy-";

impl Connection {
    fn locate_staging_prefix(&self) -> ObjectLocation {
        self.deployment.locate_result_prefix().join(DIRECTORY_NAME_PREFIX)
    }

    pub(super) fn create_staging_directory(&self) -> ObjectLocation {
        self.deployment.locate_result_prefix().join(&format!("{DIRECTORY_NAME_PREFIX}{:032x}/", rand::random::<u128>()))
    }

    /// Deletes the objects under `prefix` that are at least `min_age` old, and returns them.
    pub(super) async fn delete_objects(
        &self,
        prefix: &ObjectLocation,
        min_age: Duration,
    ) -> Result<Vec<ObjectSummary>> {
        let mut objects = self.cloud.store.list_objects(prefix).await?;
        objects.retain(|object| self.cloud.store_clock.get_time_since(object.modified_unix_ms) >= min_age);
        let keys = objects.iter().map(|object| object.key.clone()).collect_vec();
        self.cloud.store.delete_all_objects(&prefix.bucket, &keys).await?;
        Ok(objects)
    }

    /// Deletes the staged files of killed clients and of late attempts, and returns them.
    pub(crate) async fn delete_abandoned_staged_files(&self) -> Result<Vec<ObjectSummary>> {
        self.delete_objects(&self.locate_staging_prefix(), ABANDONED_FILE_AGE).await
    }
}
