//! Copies committed files to the names that a user chose, as a query of one stage.
//!
//! Every attempt produces the same bytes for a name, and replaces only the client's placeholder there, with `If-Match`. So
//! repeated attempts add no rows, no other object is replaced, and a late attempt cannot create a deleted file again.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use coldq_aws::{CloudErrorKind, GetOptions, ObjectLocation, ObjectStore, PutMode};
use coldq_catalog::{CatalogError, PinnedObject, plan_object_stage};
use coldq_encoding::ResultFileJoiner;
use coldq_fragment::{classify_error, decode_record};
use coldq_protocol::{ProgramKind, StageGraph, TaskError, TaskMetrics, TaskRequest};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// One worker holds a joined file in memory.
pub const MAX_JOINED_FILE_BYTES: u64 = 512 << 20;
/// Within a worker's network burst, this takes about a second to read and another to write.
const TASK_BYTES: u64 = 64 << 20;
const TASK_SECONDS: f64 = 2.0;
/// Charged for each file, so that a task has at most 256.
const REQUEST_BYTES: u64 = TASK_BYTES / 256;
const CONCURRENT_FILE_COUNT: u64 = 32;
const MAX_TASK_COUNT: u64 = 1000;
const RANGE_BYTES: u64 = 8 << 20;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Publication {
    /// Files of one schema, whose row groups the destination gets in order.
    pub sources: Vec<PinnedObject>,
    pub destination: ObjectLocation,
    pub placeholder_etag: String,
}

impl Publication {
    fn count_bytes(&self) -> u64 {
        self.sources.iter().map(|source| source.size).sum()
    }

    async fn read_sources(&self, store: &dyn ObjectStore) -> Result<Bytes, TaskError> {
        let first_file = read_file(store, &self.sources[0]).await?;
        if self.sources.len() == 1 {
            return Ok(first_file);
        }
        let describe_error = |cause: &dyn ToString| {
            TaskError::Deterministic(format!("cannot write `{}`: {}", self.destination, cause.to_string()))
        };
        let output = Vec::with_capacity(self.count_bytes() as usize);
        let mut joiner =
            ResultFileJoiner::from_first_file(output, &first_file).map_err(|error| describe_error(&error))?;
        for source in &self.sources[1..] {
            joiner.append_file(&read_file(store, source).await?).map_err(|error| describe_error(&error))?;
        }
        Ok(joiner.finish().map_err(|error| describe_error(&error))?.into())
    }

    async fn publish_file(&self, store: &dyn ObjectStore) -> Result<(), TaskError> {
        let bytes = self.read_sources(store).await?;
        let mode = PutMode::Replace { etag: self.placeholder_etag.clone() };
        let is_published = match store.put_object(&self.destination, vec![bytes.clone()], mode).await {
            Err(error) if error.kind == CloudErrorKind::PreconditionFailed => {
                store.get_object(&self.destination, GetOptions::default()).await.map(|stored| stored.body == bytes)
            }
            result => result.map(|_| true),
        };
        match is_published {
            Ok(true) => Ok(()),
            Err(error) if error.kind != CloudErrorKind::NotFound => Err(CatalogError::from(error).into()),
            _ => Err(TaskError::Deterministic(format!("`{}` was replaced or deleted meanwhile", self.destination))),
        }
    }
}

async fn read_file(store: &dyn ObjectStore, file: &PinnedObject) -> Result<Bytes, CatalogError> {
    let ranges =
        (0..file.size).step_by(RANGE_BYTES as usize).map(|start| start..file.size.min(start + RANGE_BYTES)).collect();
    let fetched = file.create_reader(store).fetch_ranges(ranges).await?;
    Ok(fetched.get_bytes(0..file.size).expect("the ranges cover the file"))
}

/// `publications` is not empty. The query's result has no rows.
pub fn plan_publication(publications: &[Publication]) -> Result<StageGraph, CatalogError> {
    let byte_count: u64 = publications.iter().map(|publication| publication.count_bytes() + REQUEST_BYTES).sum();
    let task_count = byte_count.div_ceil(TASK_BYTES).min(MAX_TASK_COUNT) as usize;
    let item_seconds = TASK_SECONDS * byte_count as f64 / TASK_BYTES as f64 / publications.len() as f64;
    let schema = Arc::new(Schema::new(vec![Field::new("url", DataType::Utf8, true)]));
    plan_object_stage("publish files", ProgramKind::PublishFiles, publications, task_count, item_seconds, (schema, 0))
}

/// Runs one task of a stage with [`ProgramKind::PublishFiles`].
pub async fn run_publication_task(store: &dyn ObjectStore, request: TaskRequest) -> Result<TaskMetrics, TaskError> {
    let publications: Vec<Publication> = decode_record(&request.parameters).map_err(|error| classify_error(&error))?;
    let max_file_bytes = publications.iter().map(Publication::count_bytes).max().unwrap_or(1);
    let concurrent_file_count = (4 * TASK_BYTES / max_file_bytes).clamp(1, CONCURRENT_FILE_COUNT);
    let copies = publications.iter().map(|publication| publication.publish_file(store)).collect_vec();
    futures::stream::iter(copies).buffer_unordered(concurrent_file_count as usize).try_collect::<()>().await?;
    Ok(TaskMetrics::default())
}
