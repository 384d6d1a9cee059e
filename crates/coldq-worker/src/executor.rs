//! Runs the program of one task attempt.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use coldq_aws::ObjectStore;
use coldq_fragment::{
    OutputPlan, PieceCursor, Program, ScanCounters, Specializer, TaskEnvironment, WorkCounter, classify_error,
    wrap_task_error,
};
use coldq_operators::{NODE_CODECS, SPECIALIZER, SpillDisk, is_spill_limit_error};
use coldq_protocol::{ProgramKind, TaskError, TaskExecutor, TaskIo, TaskMetrics, TaskProgress, TaskRequest, WorkCount};
use datafusion::common::config::SpillCompression;
use datafusion::error::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::FairSpillPool;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::prelude::SessionConfig;
use futures::TryStreamExt;

/// Below the 2 GB of temporary disk that a worker has by default.
const MAX_SPILL_BYTES: u64 = 1_800_000_000;
/// Leaves room for the file system's blocks and metadata.
const SPILL_DISK_FRACTION: f64 = 0.85;

/// Computes tasks on the calling thread. Concurrent tasks share one memory limit.
pub struct PlanExecutor {
    store: Arc<dyn ObjectStore>,
    runtime: Arc<RuntimeEnv>,
    disk: Arc<SpillDisk>,
    specializer: Specializer,
}

impl PlanExecutor {
    /// Operators spill to disk once they hold `memory_limit_bytes` together.
    pub fn new(store: Arc<dyn ObjectStore>, memory_limit_bytes: usize) -> Result<Self> {
        let disk = Arc::new(SpillDisk::new(MAX_SPILL_BYTES));
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(FairSpillPool::new(memory_limit_bytes)))
            .with_disk_manager_builder(disk.configure_disk_manager())
            .build_arc()?;
        Ok(Self { store, runtime, disk, specializer: SPECIALIZER })
    }

    /// Lowers the limit on spilled bytes to fit a temporary disk of `disk_bytes`.
    pub fn with_disk_size(self, disk_bytes: u64) -> Self {
        let max_spill_bytes = MAX_SPILL_BYTES.min((disk_bytes as f64 * SPILL_DISK_FRACTION) as u64);
        self.disk.set_max_bytes(max_spill_bytes);
        self
    }

    fn describe_error(&self, error: &DataFusionError) -> TaskError {
        if !is_spill_limit_error(error) {
            return classify_error(error);
        }
        let megabytes = self.disk.get_max_bytes() / 1_000_000;
        TaskError::ResourcesExhausted(format!(
            "a task needs more than the {megabytes} MB of temporary disk that a worker has for rows beyond its memory; \
             more workers help unless those rows have one key"
        ))
    }

    pub fn with_specializer(self, specializer: Specializer) -> Self {
        Self { specializer, ..self }
    }

    async fn run_fragment(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics> {
        let program = Program::parse(&request.program)?;
        let work = Arc::new(WorkCounter::default());
        let config = SessionConfig::new()
            .with_extension(Arc::clone(&work))
            .with_extension(Arc::new(coldq_scan::TaskScans::default()))
            .with_spill_compression(SpillCompression::Lz4Frame)
            .with_extension(Arc::clone(&self.disk));
        let context = coldq_functions::create_task_context(config, Arc::clone(&self.runtime), &program.time_zone);
        let environment = TaskEnvironment {
            piece: Arc::new(PieceCursor::new(request.piece)),
            store: Arc::clone(&self.store),
            io,
            scan_counters: Arc::new(ScanCounters::default()),
        };
        let (counters, cursor) = (Arc::clone(&environment.scan_counters), Arc::clone(&environment.piece));
        environment.io.set_progress_meter(Arc::new(AttemptProgress { counters, work, cursor }));
        let outputs =
            program.decode_outputs(&request.parameters, &environment, &context, NODE_CODECS, self.specializer)?;
        let mut outputs: Vec<(u32, OutputPlan)> = (0..).zip(outputs).collect();
        outputs.sort_by_key(|(_, output)| output.is_side_output);
        for (output_index, output) in outputs {
            write_output(output_index, output, environment.io.as_ref(), &context).await?;
        }
        Ok(TaskMetrics {
            bytes_scanned: environment.scan_counters.bytes_scanned.load(Ordering::Relaxed),
            rows_scanned: environment.scan_counters.rows_scanned.load(Ordering::Relaxed),
        })
    }
}

struct AttemptProgress {
    work: Arc<WorkCounter>,
    counters: Arc<ScanCounters>,
    cursor: Arc<PieceCursor>,
}

impl TaskProgress for AttemptProgress {
    fn compute_scan_fraction(&self) -> f64 {
        self.counters.compute_progress()
    }

    fn count_buffered_rows(&self) -> WorkCount {
        self.work.get_count()
    }

    fn get_max_piece_count(&self) -> u32 {
        self.cursor.get_max_piece_count()
    }

    fn list_sampled_partitions(&self) -> Vec<u32> {
        self.cursor.list_sampled_partitions()
    }

    fn can_stop_scan(&self) -> bool {
        self.cursor.can_stop_scan()
    }

    fn stop_scan(&self) -> Option<u64> {
        self.cursor.stop_scan()
    }
}

async fn write_output(
    output_index: u32,
    output: OutputPlan,
    io: &dyn TaskIo,
    context: &Arc<TaskContext>,
) -> Result<()> {
    let mut batches = output.plan.execute(0, Arc::clone(context))?;
    while let Some(batch) = batches.try_next().await? {
        if batch.num_rows() > 0 {
            let partitions = output.routing.compute_partitions(&batch)?;
            io.write_output(output_index, batch, partitions.as_deref()).await.map_err(wrap_task_error)?;
        }
        // An attempt can be cancelled only where it yields.
        tokio::task::consume_budget().await;
    }
    Ok(())
}

#[async_trait]
impl TaskExecutor for PlanExecutor {
    async fn execute_task(&self, request: TaskRequest, io: Arc<dyn TaskIo>) -> Result<TaskMetrics, TaskError> {
        match request.program_kind {
            ProgramKind::Fragment => self.run_fragment(request, io).await.map_err(|error| self.describe_error(&error)),
            ProgramKind::PublishFiles => coldq_write::run_publication_task(self.store.as_ref(), request, io).await,
            ProgramKind::IndexFiles => coldq_catalog::run_index_task(Arc::clone(&self.store), request, io).await,
        }
    }
}
