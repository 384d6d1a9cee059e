//! A catalog over an in-memory store, whose index tasks run in this process.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use arrow::array::{ArrayRef, FixedSizeBinaryArray, Int64Array, RecordBatch};
use arrow::compute::concat_batches;
use async_trait::async_trait;
use bytes::Bytes;
use coldq_aws::{
    InMemoryStore, MeteredStore, ObjectLocation, ObjectStore, PutMode, RequestCounts, RequestMeter, StorageClass,
};
use coldq_catalog::{AddedTables, Catalog, TableSelection, TableSource, add_tables, run_index_task};
use coldq_fragment::Plan;
use coldq_protocol::{Piece, StageGraph, TaskError, TaskIo, TaskRequest};
use coldq_scan::{TableScanExec, open_tables};
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::stream::BoxStream;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

pub const BUCKET: &str = "bucket";

#[derive(Default)]
pub struct CollectingIo(Mutex<Vec<RecordBatch>>);

#[async_trait]
impl TaskIo for CollectingIo {
    fn count_partitions(&self, _: u32) -> u32 {
        1
    }

    fn read_input(&self, _: u32) -> BoxStream<'static, Result<RecordBatch, TaskError>> {
        Box::pin(futures::stream::empty())
    }

    async fn write_output(&self, _: u32, batch: RecordBatch, _: Option<&[u32]>) -> Result<(), TaskError> {
        // Lets concurrent writers interleave.
        tokio::task::yield_now().await;
        self.0.lock().unwrap().push(batch);
        Ok(())
    }
}

#[derive(Clone)]
pub struct Fixture {
    pub store: Arc<dyn ObjectStore>,
    pub catalog: Catalog,
    pub meter: Arc<RequestMeter>,
    objects: Arc<InMemoryStore>,
}

fn locate_deployment() -> ObjectLocation {
    ObjectLocation::new(BUCKET, "coldq")
}

pub fn create_session(batch_size: usize) -> SessionContext {
    SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1).with_batch_size(batch_size))
}

pub fn encode_file(batch: &RecordBatch, properties: WriterProperties) -> Bytes {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

/// Returns a file whose column `id` has `ids`, and whose column `payload` has incompressible values.
pub fn encode_id_file(ids: std::ops::Range<i64>, rows_per_row_group: usize) -> Bytes {
    let payloads = ids.clone().map(|id| id.wrapping_mul(0x2545_F491_4F6C_DD1D));
    let columns: [(&str, ArrayRef); 2] = [
        ("id", Arc::new(Int64Array::from_iter_values(ids))),
        ("payload", Arc::new(Int64Array::from_iter_values(payloads))),
    ];
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(rows_per_row_group))
        .set_data_page_row_count_limit(1000)
        .set_write_batch_size(1000)
        .set_dictionary_enabled(false);
    encode_file(&RecordBatch::try_from_iter(columns).unwrap(), properties.build())
}

pub async fn collect_rows(plan: Plan, session: &SessionContext) -> Result<RecordBatch> {
    let batches = datafusion::physical_plan::collect(Arc::clone(&plan), session.task_ctx()).await?;
    Ok(concat_batches(&plan.schema(), &batches)?)
}

pub async fn run_query(session: &SessionContext, sql: &str) -> Result<RecordBatch> {
    collect_rows(session.sql(sql).await?.create_physical_plan().await?, session).await
}

pub async fn plan_scan(session: &SessionContext, sql: &str) -> Result<TableScanExec> {
    let mut plan = session.sql(sql).await?.create_physical_plan().await?;
    while let [child] = plan.children()[..] {
        plan = Arc::clone(child);
    }
    Ok(plan.downcast_ref::<TableScanExec>().expect("the leaf is a scan").clone())
}

pub fn list_ids(batch: &RecordBatch) -> Vec<i64> {
    arrow::array::AsArray::as_primitive::<arrow::datatypes::Int64Type>(batch.column(0)).values().to_vec()
}

impl Fixture {
    pub fn new() -> Self {
        let meter = Arc::new(RequestMeter::default());
        let objects = Arc::new(InMemoryStore::new());
        let store: Arc<dyn ObjectStore> = Arc::new(MeteredStore::new(objects.clone(), Arc::clone(&meter)));
        Self { catalog: Catalog::new(Arc::clone(&store), &locate_deployment()), store, meter, objects }
    }

    pub async fn put_file(&self, key: &str, bytes: Bytes) {
        self.store.put_object(&ObjectLocation::new(BUCKET, key), vec![bytes], PutMode::Overwrite).await.unwrap();
    }

    pub fn set_storage_class(&self, key: &str, storage_class: StorageClass) {
        self.objects.set_storage_class(&ObjectLocation::new(BUCKET, key), storage_class);
    }

    /// Adds the files under `name/`.
    pub async fn add_table(&self, name: &str) -> Result<AddedTables> {
        let run_graph = async |graph: StageGraph| {
            let (stage, io) = (&graph.stages[0], Arc::new(CollectingIo::default()));
            for (task_index, parameters) in (0..).zip(stage.task_parameters.clone()) {
                let (program_kind, program) = (stage.program_kind, stage.program.clone());
                let request = TaskRequest { task_index, piece: Piece::WHOLE_TASK, program_kind, program, parameters };
                run_index_task(Arc::clone(&self.store), request, io.clone()).await?;
            }
            Ok(std::mem::take(&mut *io.0.lock().unwrap()))
        };
        add_tables(
            &self.catalog,
            &TableSelection::Sources(vec![TableSource::new(name, ObjectLocation::new(BUCKET, name))]),
            std::time::Duration::MAX,
            |_| unreachable!("no table has a log"),
            run_graph,
            |_| false,
        )
        .await
    }

    pub async fn open_session(&self, version: Option<u64>, batch_size: usize) -> Result<SessionContext> {
        let session = create_session(batch_size);
        let version = Catalog::new(Arc::clone(&self.store), &locate_deployment()).load_version(version).await?;
        for (name, table) in open_tables(&self.store, &version) {
            session.register_table(name, table)?;
        }
        Ok(session)
    }

    /// Adds `files` as table `t`.
    pub async fn load_files(files: impl IntoIterator<Item = Bytes>) -> Result<(Self, SessionContext)> {
        let fixture = Self::new();
        for (index, bytes) in files.into_iter().enumerate() {
            fixture.put_file(&format!("t/{index:06}.parquet"), bytes).await;
        }
        fixture.add_table("t").await?;
        let session = fixture.open_session(None, 8192).await?;
        Ok((fixture, session))
    }

    /// Returns the result of `operation`, the number of its GET requests, and the bytes that they returned.
    pub async fn measure_reads<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<(T, u64, u64)> {
        let RequestCounts { get_count, bytes_read, .. } = self.meter.get_counts();
        let result = operation.await?;
        let counts = self.meter.get_counts();
        Ok((result, counts.get_count - get_count, counts.bytes_read - bytes_read))
    }
}

/// Has 8 bytes of `id` and 48 bytes of `text` in each row, and no statistics.
pub fn encode_wide_file(row_count: usize, row_group_row_count: usize) -> Bytes {
    let columns: [(&str, ArrayRef); 2] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..row_count as i64))),
        ("text", Arc::new(FixedSizeBinaryArray::new(48, vec![0_u8; 48 * row_count].into(), None))),
    ];
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(row_group_row_count))
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None);
    encode_file(&RecordBatch::try_from_iter(columns).unwrap(), properties.build())
}
