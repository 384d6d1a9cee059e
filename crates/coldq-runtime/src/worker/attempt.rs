//! Runs a task: attempts it, repeats it after transient errors, and commits it.

use std::future::pending;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use coldq_protocol::schedule::StageKind;
use coldq_protocol::{
    AttemptKind, AttemptRecord, Piece, ProgramKind, TaskError, TaskIo, TaskMetrics, TaskPiece, TaskProgress,
    TaskRequest,
};
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::context::{Worker, WorkerEnd};
use super::input::{AttemptInputs, InputReports};
use super::local_completion::LocalOutputs;
use super::output::AttemptOutputs;
use crate::commit_object::{SliceRecord, summarize_output};
use crate::error::classify_cloud_error;
use crate::plan::{BlobPosition, Plan, TaskId, decode_index_entry, decompress_blob};
use crate::report::Report;

/// The delays between this many attempts add up to 13 s, which outlasts the failover of a store node.
const MAX_ATTEMPT_COUNT: u32 = 9;
const INITIAL_ATTEMPT_DELAY: Duration = Duration::from_millis(50);
/// The store client repeats a throttled request for longer than this, so a shorter attempt has failed for another cause.
const MIN_THROTTLED_DURATION: Duration = Duration::from_secs(60);
/// The client uploads the blobs while the workers start. They stay missing if it was killed first.
const BLOB_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TaskMode {
    Own,
    Stolen,
}

/// What an attempt or a piece computed. All objects that it refers to have been written.
#[derive(Debug, Serialize, Deserialize)]
pub struct AttemptOutput {
    /// The records of each output.
    pub outputs: Vec<Vec<SliceRecord>>,
    pub report: Report,
    pub task_ms: u32,
}

impl AttemptOutput {
    /// Returns the records that the consumers of `task` read. One of them carries the report.
    pub fn into_records(self, plan: &Plan, task: TaskId) -> Vec<Vec<SliceRecord>> {
        let Self { mut outputs, report, task_ms } = self;
        outputs.iter_mut().flatten().for_each(|record| record.header.task_ms = task_ms);
        let output_index = plan.choose_report_output(task.stage_index) as usize;
        let summary = summarize_output(&plan.get_stage(task.stage_index).outputs[output_index], &outputs[output_index]);
        outputs[output_index][summary.choose_report_slice(task.task_index) as usize].header.report =
            Some(Box::new(report));
        outputs
    }
}

/// The output of a piece, or of several in their order.
#[derive(Debug, Serialize, Deserialize)]
pub struct PieceOutput {
    pub output: AttemptOutput,
    pub input_reports: InputReports,
}

impl PieceOutput {
    /// `self` must cover the whole task.
    pub fn finish_task(mut self) -> AttemptOutput {
        self.input_reports.into_values().for_each(|report| self.output.report.merge_report(report));
        self.output
    }
}

/// One execution of a task or a piece in this process.
pub struct Attempt {
    pub task: TaskId,
    pub piece: Piece,
    pub kind: AttemptKind,
    pub inputs: AttemptInputs,
    outputs: AttemptOutputs,
    pub meter: OnceLock<Arc<dyn TaskProgress>>,
}

pub fn describe_piece(plan: &Plan, task: TaskId, piece: Piece) -> TaskPiece<'_> {
    TaskPiece { graph: &plan.graph, stage: plan.get_stage(task.stage_index), task_index: task.task_index, piece }
}

impl Attempt {
    /// See [`TaskPiece::divide_piece`].
    pub fn divide_work(&self, plan: &Plan, mut max_count: u32, first_position: u64) -> Vec<Piece> {
        let (piece, meter) = (describe_piece(plan, self.task, self.piece), self.meter.get());
        if let Some(meter) = meter.filter(|_| piece.stage.is_splittable) {
            max_count = max_count.min(meter.get_max_piece_count());
        }
        piece.divide_piece(
            max_count,
            first_position,
            &meter.map_or_else(Vec::new, |meter| meter.list_sampled_partitions()),
        )
    }
}

#[async_trait]
impl TaskIo for Attempt {
    fn read_input(&self, input_index: u32) -> BoxStream<'static, Result<RecordBatch, TaskError>> {
        self.inputs.read_input(input_index)
    }

    fn count_partitions(&self, output_index: u32) -> u32 {
        self.outputs.count_partitions(output_index)
    }

    async fn write_output(
        &self,
        output_index: u32,
        batch: RecordBatch,
        partitions: Option<&[u32]>,
    ) -> Result<(), TaskError> {
        self.outputs.write_output(output_index, batch, partitions).await
    }

    fn set_progress_meter(&self, meter: Arc<dyn TaskProgress>) {
        self.meter.set(meter).ok();
    }

    fn close_outputs(&self) -> Result<(), TaskError> {
        self.outputs.close_outputs()
    }
}

impl Worker {
    /// Returns when the task is committed by any attempt. A failure ends the invocation.
    pub async fn run_task(self: &Arc<Self>, task: TaskId, mode: TaskMode) {
        let _attempt = self.running_attempts.register_attempt(task, self.query.get_timeline_ms());
        let may_be_committed = mode != TaskMode::Own || self.generation > 0 || self.is_payload_stale;
        tokio::select! {
            biased;
            () = self.wait_for_other_commit(task, may_be_committed) => {
            }
            error = self.attempt_until_committed(task, mode) => if let Err(error) = error {
                match self.terminate_worker(WorkerEnd::Failed(error.into())).await {}
            },
        }
        self.own_slices.remove_records(task);
    }

    async fn attempt_until_committed(self: &Arc<Self>, task: TaskId, mode: TaskMode) -> Result<(), TaskError> {
        let own_kind = if self.generation > 0 { AttemptKind::Backup } else { AttemptKind::Planned };
        let mut attempt_count = 0;
        loop {
            let started_at = Instant::now();
            let result = match mode {
                TaskMode::Own => self.attempt_whole_task(task, own_kind).await,
                TaskMode::Stolen => self.attempt_whole_task(task, AttemptKind::Stolen).await,
            };
            // Throttling is repeated until the deadline.
            let is_throttled =
                started_at.elapsed() > MIN_THROTTLED_DURATION && self.query.platform.is_throttled_since(started_at);
            attempt_count += u32::from(!is_throttled);
            let Err(TaskError::Transient(cause)) = result else {
                return result;
            };
            tracing::warn!(?task, attempt_count, cause, "an attempt failed");
            self.commits.discard_heads();
            // Inputs disappear when the query ends.
            if self.query.check_has_ended().await.map_err(classify_cloud_error)? {
                return pending().await;
            }
            if attempt_count == MAX_ATTEMPT_COUNT {
                let TaskId { stage_index, task_index } = task;
                let message = format!("task {task_index} of stage {stage_index} failed {attempt_count} times: {cause}");
                return Err(TaskError::Deterministic(message));
            }
            sleep(self.query.platform.add_jitter(INITIAL_ATTEMPT_DELAY * (1 << attempt_count.saturating_sub(1)))).await;
        }
    }

    async fn attempt_whole_task(self: &Arc<Self>, task: TaskId, kind: AttemptKind) -> Result<(), TaskError> {
        if let StageKind::Decision { measured_stage_indices, .. } = &self.query.plan.get_stage(task.stage_index).kind {
            return self.attempt_decision(task, measured_stage_indices).await;
        }
        let output = self.compute_task_within_memory(task, kind).await?;
        self.commit_task(task, output).await
    }

    /// Never divides the piece. Reads its inputs from `local_outputs` if that is set, and otherwise from their commits.
    pub async fn compute_attempt(
        self: &Arc<Self>,
        task: TaskId,
        piece: Piece,
        kind: AttemptKind,
        local_outputs: Option<Arc<LocalOutputs>>,
    ) -> Result<PieceOutput, TaskError> {
        self.run_attempt(self.create_attempt(task, piece, kind, local_outputs)?).await
    }

    pub fn create_attempt(
        self: &Arc<Self>,
        task: TaskId,
        piece: Piece,
        kind: AttemptKind,
        local_outputs: Option<Arc<LocalOutputs>>,
    ) -> Result<Arc<Attempt>, TaskError> {
        let (inputs, outputs) =
            (AttemptInputs::new(self, task, piece, local_outputs), AttemptOutputs::new(self, task, piece)?);
        Ok(Arc::new(Attempt { task, piece, kind, inputs, outputs, meter: OnceLock::new() }))
    }

    pub async fn run_attempt(self: &Arc<Self>, io: Arc<Attempt>) -> Result<PieceOutput, TaskError> {
        let (plan, &Attempt { task, piece, kind, .. }) = (&self.query.plan, &*io);
        let (start_ms, initial_usage) = (self.query.get_timeline_ms(), self.measure_usage());
        let initial_queue_time = (self.query.platform.run_queue_meter)();
        let stage = plan.get_stage(task.stage_index);
        let is_manifest = stage.kind == StageKind::Manifest;
        let metrics = if is_manifest {
            io.read_input(0).try_collect::<Vec<_>>().await?;
            TaskMetrics::default()
        } else {
            let mut blobs = try_join_all(plan.list_blob_indices(task).into_iter().map(|index| self.load_blob(index)))
                .await?
                .into_iter();
            let (program, parameters) = (blobs.next().unwrap_or_default(), blobs.next().unwrap_or_default());
            let program_kind = match stage.kind {
                StageKind::Program { graph_index } => plan.graph.get_stage(graph_index).program_kind,
                _ => ProgramKind::Fragment,
            };
            let request = TaskRequest { task_index: task.task_index, piece, program_kind, program, parameters };
            let _execution = self.execution_time.start_interval();
            self.executor.execute_task(request, io.clone()).await?
        };
        let computed_ms = self.query.get_timeline_ms();
        let received = io.inputs.finish_reading();
        let mut written = io.outputs.finish_writing().await?;
        if is_manifest {
            let mut record = SliceRecord::default();
            record.header.result_parts = received.result_parts.into_values().flatten().collect();
            written.outputs = vec![vec![record]];
        }
        let usage = self.measure_usage().add_scaled(&initial_usage, -1.0);
        let record = AttemptRecord {
            stage_index: task.stage_index,
            task_index: task.task_index,
            worker_index: self.index,
            kind,
            worker_start_ms: self.start_timeline_ms,
            start_ms,
            inputs_committed_ms: received.last_commit_ms.max(start_ms),
            computed_ms,
            finish_ms: self.query.get_timeline_ms(),
            wait_ms: io.inputs.get_wait_and_download_times().0.as_millis() as u32,
            cpu_ms: (usage.cpu_seconds * 1e3) as u32,
            run_queue_ms: (self.query.platform.run_queue_meter)().saturating_sub(initial_queue_time).as_millis() as u32,
            bytes_read: usage.bytes_read,
            output_row_count: written.row_count,
            output_byte_count: written.byte_count,
        };
        let task_ms = record.finish_ms.saturating_sub(start_ms).saturating_sub(record.wait_ms);
        let report = Report::from_attempt(record, &metrics, plan.records_timeline && !is_manifest);
        Ok(PieceOutput {
            output: AttemptOutput { outputs: written.outputs, report, task_ms },
            input_reports: received.reports,
        })
    }

    async fn load_blob(&self, blob_index: u32) -> Result<Bytes, TaskError> {
        let blob = match self.query.payload.blobs.0.get(&blob_index) {
            Some(blob) => blob.clone(),
            None => self.fetch_blob(blob_index).await?,
        };
        decompress_blob(&blob)
            .map_err(|error| TaskError::Transient(format!("blob {blob_index} of the plan is corrupt: {error}")))
    }

    async fn fetch_blob(&self, blob_index: u32) -> Result<Bytes, TaskError> {
        match self.query.plan.blob_layout.find_position(blob_index) {
            None => Err(TaskError::Deterministic(format!("the plan has no blob {blob_index}"))),
            Some(BlobPosition::Blob(part_index, range)) => self.read_blob_part(part_index, range).await,
            Some(BlobPosition::IndexEntry(part_index, range)) => {
                let range = decode_index_entry(&self.read_blob_part(part_index, range).await?)
                    .ok_or_else(|| TaskError::Transient(format!("the index entry of blob {blob_index} is corrupt")))?;
                self.read_blob_part(part_index, range).await
            }
        }
    }

    async fn read_blob_part(&self, part_index: u32, range: Range<u64>) -> Result<Bytes, TaskError> {
        let (platform, location) = (&self.query.platform, self.query.plan.locate_blob_part(part_index));
        let started_at = Instant::now();
        while started_at.elapsed() < BLOB_TIMEOUT {
            if let Some(part) =
                platform.find_object(&location, Some(range.clone())).await.map_err(classify_cloud_error)?
            {
                return Ok(part.body);
            }
            sleep(platform.add_jitter(INITIAL_ATTEMPT_DELAY + started_at.elapsed() / 4)).await;
        }
        Err(TaskError::Deterministic(format!("the client did not store {location} within {BLOB_TIMEOUT:?}")))
    }
}
