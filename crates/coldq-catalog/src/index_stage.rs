//! Reads footers on workers, as a query of one stage.

use std::sync::Arc;

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use coldq_protocol::{
    DataSize, ProgramKind, Stage, StageGraph, StageOutput, TaskError, TaskIo, TaskMetrics, TaskRequest,
};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::listing::has_parquet_extension;
use crate::value_traits::find_value_traits;
use crate::{CatalogError, ObjectReader, Result, locate_file, read_footer};

const FILES_PER_TASK: usize = 256;
const MAX_TASK_COUNT: usize = 128;
const CONCURRENT_FILE_COUNT: usize = 32;
const ESTIMATED_FILE_SECONDS: f64 = 0.1 / CONCURRENT_FILE_COUNT as f64;
const ESTIMATED_INDEX_BYTES: u64 = 8 << 10;

/// One version of one object.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedObject {
    pub location: ObjectLocation,
    pub etag: String,
    pub size: u64,
}

impl PinnedObject {
    pub fn new(table_bucket: &str, object: &ObjectSummary) -> Self {
        Self { location: locate_file(table_bucket, &object.key), etag: object.etag.clone(), size: object.size }
    }

    pub fn create_reader<'a>(&'a self, store: &'a dyn ObjectStore) -> ObjectReader<'a> {
        ObjectReader { store, location: &self.location, etag: &self.etag, size: self.size, rate_share: None }
    }
}

/// The output has one row for each object, in order: its postcard-encoded value traits and [`crate::FileIndex`], or null
/// if it is not a Parquet file.
pub fn create_index_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("file_index", DataType::Binary, true)]))
}

pub fn plan_index_stage(objects: &[PinnedObject]) -> Result<StageGraph> {
    let task_count = objects.len().div_ceil(FILES_PER_TASK).min(MAX_TASK_COUNT);
    let output = (create_index_schema(), objects.len() as u64 * ESTIMATED_INDEX_BYTES);
    plan_object_stage("read footers", ProgramKind::IndexFiles, objects, task_count, ESTIMATED_FILE_SECONDS, output)
}

/// Returns a query of one stage, whose tasks each get a postcard-encoded run of `objects` as their parameters.
pub fn plan_object_stage<T: Serialize>(
    label: &str,
    program_kind: ProgramKind,
    objects: &[T],
    task_count: usize,
    object_seconds: f64,
    (schema, estimated_bytes): (SchemaRef, u64),
) -> Result<StageGraph> {
    let files_per_task = objects.len().div_ceil(task_count);
    let encode_task = |objects| Ok(Bytes::from(postcard::to_stdvec(objects)?));
    let task_parameters = objects.chunks(files_per_task).map(encode_task).collect::<Result<Vec<_>>>()?;
    let estimated_size = DataSize { row_count: objects.len() as u64, byte_count: estimated_bytes };
    let stage = Stage {
        label: label.to_owned(),
        task_count: task_parameters.len() as u32,
        program_kind,
        task_parameters,
        outputs: vec![StageOutput { schema, partition_count: 1, estimated_size, relay_program: None }],
        estimated_task_seconds: 0.2 + files_per_task as f64 * object_seconds,
        ..Stage::default()
    };
    Ok(StageGraph { stages: vec![stage], ..StageGraph::default() })
}

/// Returns `None` for an object that is not a Parquet file, by its name and by its content.
pub async fn index_object(store: &dyn ObjectStore, object: PinnedObject) -> Result<Option<Vec<u8>>> {
    let reader = object.create_reader(store);
    match read_footer(reader, None).await {
        Ok((index, _)) => Ok(Some(postcard::to_stdvec(&(find_value_traits(reader, &index).await?, index))?)),
        Err(error @ CatalogError::CorruptFile { .. }) if !has_parquet_extension(&object.location.key) => {
            if object.size >= 4 && reader.fetch_range(0..4).await?.starts_with(b"PAR") { Err(error) } else { Ok(None) }
        }
        Err(error) => Err(error),
    }
}

/// Runs one task of a stage with [`ProgramKind::IndexFiles`].
pub async fn run_index_task(
    store: Arc<dyn ObjectStore>,
    request: TaskRequest,
    io: Arc<dyn TaskIo>,
) -> Result<TaskMetrics, TaskError> {
    let objects: Vec<PinnedObject> = postcard::from_bytes(&request.parameters).map_err(CatalogError::from)?;
    let pending_indexes: Vec<_> = objects.into_iter().map(|object| index_object(store.as_ref(), object)).collect();
    let mut groups = futures::stream::iter(pending_indexes).buffered(CONCURRENT_FILE_COUNT).try_chunks(FILES_PER_TASK);
    while let Some(indexes) = groups.try_next().await.map_err(|error| error.1)? {
        let batch = RecordBatch::try_new(create_index_schema(), vec![Arc::new(BinaryArray::from_iter(indexes))]);
        io.write_output(0, batch.map_err(CatalogError::from)?, None).await?;
    }
    Ok(TaskMetrics::default())
}
