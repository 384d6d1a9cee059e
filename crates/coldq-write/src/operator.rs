//! The operator that stores its input as files, and the rows that describe them.

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use coldq_aws::{ObjectLocation, ObjectStore, ObjectSummary, draw_system_random};
use coldq_catalog::{CatalogError, IndexedFile, PinnedObject, index_object};
use coldq_fragment::{
    BatchStream, DecodeContext, EncodeContext, Operator, Plan, decode_record, encode_record, wrap_task_error,
};
use datafusion::common::{internal_datafusion_err, plan_datafusion_err, plan_err};
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::file_encoder::{EncodedFile, FileEncoder};

/// One full file uploads while the next is encoded.
const MAX_UPLOADING_BYTES: usize = 128 << 20;
/// Limits small files to 64 connections.
const MIN_UPLOAD_BYTES: usize = MAX_UPLOADING_BYTES / 64;
/// Each is a prefix with its own request rate.
const SUBDIRECTORY_COUNT: u8 = 16;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileSink {
    pub directory: ObjectLocation,
    /// The rows of one file have equal values in these columns. The input should be sorted by them.
    pub partition_columns: Vec<String>,
    /// Columns that the files do not store.
    pub omitted_columns: Vec<String>,
    /// Stored columns by which the rows of each file ascend. The footer declares them.
    pub sort_columns: Vec<String>,
    /// The indices of the stored leaves that may have any text. If such a leaf has the UUID type, it is stored as text.
    pub text_leaf_indices: Vec<usize>,
    /// For an existing table, those of each column. The planner gives the rows these instead of the query's own.
    #[serde(skip)]
    pub substituted_types: Option<Vec<coldq_encoding::SubstitutedTypes>>,
}

impl FileSink {
    /// Returns the indices of the partition columns and those of the stored columns.
    pub(crate) fn resolve_columns(&self, schema: &Schema) -> Result<(Vec<usize>, Vec<usize>)> {
        let find_column = |name: &String| {
            let index = schema.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name));
            index.ok_or_else(|| plan_datafusion_err!("the rows to write have no column `{name}`"))
        };
        let omitted_indices: Vec<usize> = self.omitted_columns.iter().map(find_column).try_collect()?;
        let stored_indices = (0..schema.fields().len()).filter(|index| !omitted_indices.contains(index)).collect_vec();
        if stored_indices.is_empty() {
            return plan_err!("every column is a partition column, so the files would have none");
        }
        for &index in &stored_indices {
            let column = schema.project(&[index])?;
            if column.flattened_fields().iter().any(|field| matches!(field.data_type(), DataType::Interval(_))) {
                let name = schema.field(index).name();
                return plan_err!(
                    "column `{name}` has an INTERVAL, which Parquet cannot store exactly; store its epoch_ns instead"
                );
            }
        }
        Ok((self.partition_columns.iter().map(find_column).try_collect()?, stored_indices))
    }

    /// Stores a file without rows, which gives an empty table its columns.
    pub async fn store_empty_file(&self, store: &dyn ObjectStore, schema: &Schema) -> Result<WrittenFile> {
        self.store_file(store, FileEncoder::new(self, schema)?.encode_empty_file()?).await
    }

    async fn store_file(&self, store: &dyn ObjectStore, file: EncodedFile) -> Result<WrittenFile> {
        let name =
            format!("{:x}/{:032x}.parquet", rand::random_range(0..SUBDIRECTORY_COUNT), draw_system_random::<u128>());
        let (location, size) = (self.directory.join(&name), file.bytes.len() as u64);
        let upload_and_index = async {
            let etag = store.create_unique_object(&location, vec![file.bytes]).await?;
            let object = PinnedObject { location, etag, size };
            let description = index_object(store, object.clone()).await?.expect("the name has Parquet's extension");
            Ok(WrittenFile { object, partition_path: file.partition_path, description: description.into() })
        };
        upload_and_index.await.map_err(|error: CatalogError| wrap_task_error(error.into()))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WrittenFile {
    pub object: PinnedObject,
    /// `name=value/` for each partition column.
    pub partition_path: String,
    /// A result of [`index_object`].
    description: Bytes,
}

impl WrittenFile {
    /// Decodes an output batch of [`WriteFiles`].
    pub fn decode_batch(batch: &RecordBatch) -> Result<Vec<Self>> {
        batch.column(0).as_binary::<i32>().iter().flatten().map(decode_record).collect()
    }

    pub fn to_indexed_file(&self) -> Result<IndexedFile, CatalogError> {
        let PinnedObject { location, etag, size } = self.object.clone();
        let object = ObjectSummary { key: location.to_string(), etag, size, ..ObjectSummary::default() };
        IndexedFile::new(object, &self.description)
    }
}

/// Emits one encoded [`WrittenFile`] for each file, in row order, once all are stored.
#[derive(Debug, Clone)]
pub struct WriteFiles {
    sink: FileSink,
    /// Set on a worker.
    store: Option<Arc<dyn ObjectStore>>,
}

impl WriteFiles {
    pub fn new(sink: FileSink) -> Self {
        Self { sink, store: None }
    }

    async fn write_rows(self, mut batches: SendableRecordBatchStream, schema: SchemaRef) -> Result<RecordBatch> {
        let store = self.store.ok_or_else(|| internal_datafusion_err!("only a worker can write files"))?;
        let mut encoder = FileEncoder::new(&self.sink, &batches.schema())?;
        let (capacity, mut uploads, mut is_finished) =
            (Arc::new(Semaphore::new(MAX_UPLOADING_BYTES)), Vec::new(), false);
        while !is_finished {
            let batch = batches.try_next().await?;
            is_finished = batch.is_none();
            let files = match batch {
                Some(batch) => encoder.write_batch(&batch)?,
                None => Vec::from_iter(encoder.finish_file()?),
            };
            for file in files {
                let byte_count = file.bytes.len().clamp(MIN_UPLOAD_BYTES, MAX_UPLOADING_BYTES);
                let permit = Arc::clone(&capacity).acquire_many_owned(byte_count as u32).await;
                let (sink, store) = (self.sink.clone(), Arc::clone(&store));
                uploads.push(AbortOnDropHandle::new(tokio::spawn(async move {
                    let _permit = permit;
                    encode_record(&sink.store_file(store.as_ref(), file).await?)
                })));
            }
            // Uploads advance, and the attempt can be cancelled, only where this task yields.
            tokio::task::yield_now().await;
        }
        let mut records = Vec::new();
        for upload in uploads {
            records.push(upload.await.map_err(|error| DataFusionError::ExecutionJoin(Box::new(error)))??);
        }
        Ok(RecordBatch::try_new(schema, vec![Arc::new(BinaryArray::from_iter_values(records))])?)
    }
}

impl Operator for WriteFiles {
    const NAME: &'static str = "WriteFilesExec";

    fn get_schema(&self, children: &[Plan]) -> Result<SchemaRef> {
        self.sink.resolve_columns(&children[0].schema())?;
        Ok(Arc::new(Schema::new(vec![Field::new("written_file", DataType::Binary, true)])))
    }

    fn describe_parameters(&self) -> String {
        self.sink.directory.to_string()
    }

    fn execute(&self, children: &[Plan], schema: SchemaRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(futures::stream::once(self.clone().write_rows(children[0].execute(0, context)?, schema)).boxed())
    }

    fn encode(&self, _: &EncodeContext<'_>) -> Result<Vec<u8>> {
        encode_record(&self.sink)
    }

    fn decode(bytes: &[u8], _: &[Plan], context: &DecodeContext<'_>) -> Result<Self> {
        Ok(Self { sink: decode_record(bytes)?, store: Some(Arc::clone(&context.environment.store)) })
    }
}
