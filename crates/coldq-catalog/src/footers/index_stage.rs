//! Reads footers and stores manifests on workers, each as a query of one stage.

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary};
use coldq_protocol::{
    DataSize, ProgramKind, Stage, StageGraph, StageOutput, TaskError, TaskIo, TaskMetrics, TaskRequest,
};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::footers::value_traits::find_value_traits;
use crate::listing::objects::has_parquet_extension;
use crate::tables::table_builder::{IndexSource, ManifestFiles, ManifestProgram};
use crate::{CatalogError, DataFile, ObjectReader, Result, locate_file, read_footer};

const FILES_PER_TASK: usize = 256;
const MAX_TASK_COUNT: usize = 256;
const CONCURRENT_FILE_COUNT: usize = 32;
const ESTIMATED_FILE_SECONDS: f64 = 0.1 / CONCURRENT_FILE_COUNT as f64;
const ESTIMATED_INDEX_BYTES: usize = 8 << 10;
/// The client builds and uploads manifests from this many bytes of row group entries as fast as a second stage would.
const MAX_RETURNED_INDEX_BYTES: usize = 64 << 20;

/// A task's parameters are a list of items, and its output has one row for each, in order.
#[derive(Serialize, Deserialize)]
pub(crate) enum IndexProgram {
    /// Returns the result of [`index_object`] for each [`PinnedObject`].
    ReadFooters {
        max_index_bytes: usize,
    },
    StoreManifests(ManifestProgram),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FileDescription {
    /// Has only the fields that come from the footer.
    pub file: DataFile,
    pub layout: Bytes,
    pub index: IndexSource,
}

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

pub fn create_index_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("file_index", DataType::Binary, true)]))
}

impl IndexProgram {
    pub fn plan_stage<T: Serialize>(
        &self,
        label: &str,
        items: &[T],
        items_per_task: usize,
        item_seconds: f64,
    ) -> Result<StageGraph> {
        let task_count = items.len().div_ceil(items_per_task).min(MAX_TASK_COUNT);
        let output =
            (create_index_schema(), (items.len() * ESTIMATED_INDEX_BYTES).min(MAX_RETURNED_INDEX_BYTES) as u64);
        let mut graph = plan_object_stage(label, ProgramKind::IndexFiles, items, task_count, item_seconds, output)?;
        graph.stages[0].program = postcard::to_stdvec(self)?.into();
        Ok(graph)
    }
}

pub fn plan_index_stage(objects: &[PinnedObject]) -> Result<StageGraph> {
    let program = IndexProgram::ReadFooters { max_index_bytes: MAX_RETURNED_INDEX_BYTES / objects.len() };
    program.plan_stage("read footers", objects, FILES_PER_TASK, ESTIMATED_FILE_SECONDS)
}

pub(crate) fn list_index_outputs(batches: &[RecordBatch], item_count: usize) -> Result<Vec<Option<&[u8]>>> {
    let outputs = Vec::from_iter(batches.iter().flat_map(|batch| batch.column(0).as_binary::<i32>()));
    if outputs.len() != item_count {
        return Err(CatalogError::CorruptRecord(format!(
            "workers returned {} rows, expected {item_count}",
            outputs.len()
        )));
    }
    Ok(outputs)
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

/// Returns an encoded description, or `None` for an object that is not a Parquet file, by its name and by its content.
pub async fn index_object(store: &dyn ObjectStore, object: PinnedObject) -> Result<Option<Vec<u8>>> {
    describe_object(store, object, usize::MAX).await
}

async fn describe_object(
    store: &dyn ObjectStore,
    object: PinnedObject,
    max_index_bytes: usize,
) -> Result<Option<Vec<u8>>> {
    let reader = object.create_reader(store);
    match read_footer(reader, None).await {
        Ok((index, metadata)) => {
            let file = DataFile {
                footer_length: index.footer_length,
                row_count: index.get_row_count(),
                row_group_count: index.row_groups.len() as u32,
                value_traits: find_value_traits(reader, &index, &metadata).await?,
                ..DataFile::default()
            };
            let (bytes, layout) = (postcard::to_stdvec(&index)?, index.layout);
            let index = if bytes.len() - layout.len() <= max_index_bytes {
                IndexSource::Encoded(bytes.into())
            } else {
                IndexSource::Footer
            };
            Ok(Some(postcard::to_stdvec(&FileDescription { file, layout, index })?))
        }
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
    let program = postcard::from_bytes(&request.program).map_err(CatalogError::from)?;
    let (pending_rows, concurrent_count): (Vec<_>, _) = match &program {
        &IndexProgram::ReadFooters { max_index_bytes } => {
            let objects: Vec<PinnedObject> = postcard::from_bytes(&request.parameters).map_err(CatalogError::from)?;
            let describe_object = |object| describe_object(store.as_ref(), object, max_index_bytes).boxed();
            (objects.into_iter().map(describe_object).collect(), CONCURRENT_FILE_COUNT)
        }
        IndexProgram::StoreManifests(program) => {
            let manifests: Vec<ManifestFiles> =
                postcard::from_bytes(&request.parameters).map_err(CatalogError::from)?;
            let store_manifest = |files| program.store_manifest(store.as_ref(), files).map_ok(Some).boxed();
            (manifests.into_iter().map(store_manifest).collect(), 1)
        }
    };
    let mut groups = futures::stream::iter(pending_rows).buffered(concurrent_count).try_chunks(FILES_PER_TASK);
    while let Some(indexes) = groups.try_next().await.map_err(|error| error.1)? {
        let batch = RecordBatch::try_new(create_index_schema(), vec![Arc::new(BinaryArray::from_iter(indexes))]);
        io.write_output(0, batch.map_err(CatalogError::from)?, None).await?;
    }
    Ok(TaskMetrics::default())
}
