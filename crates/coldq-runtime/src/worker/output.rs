//! Collects an attempt's output in bounded memory.
//!
//! Small output goes into the commit itself. Larger output streams to segments while the task computes, and result rows
//! stream to Parquet files. Both have names that only this attempt uses, and are read only if its commit names them.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use coldq_aws::CloudError;
use coldq_encoding::{EncodedSlice, ResultFile, ResultFileWriter, SliceBuffer};
use coldq_protocol::schedule::{MAX_SHARED_ROWS_PER_SLICE, ScheduledOutput};
use coldq_protocol::{Piece, TaskError};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;

use super::context::Worker;
use crate::commit_object::{Extent, SegmentId, SliceRecord, count_records};
use crate::error::{classify_cloud_error, classify_exchange_error};
use crate::plan::{StagePlan, TaskId};
use crate::result_files::describe_result_file;

/// Segments of this size upload in parallel. One connection carries 55 MiB/s.
const TARGET_SEGMENT_BYTES: usize = 4 << 20;
/// Every flush costs each consumer one more GET. A stage flushes as often as this many reads allow, and beyond that
/// only to bound its memory: a level of 2,000 x 45 slices sends everything in its commits.
const MAX_STAGE_READ_COUNT: u64 = 80_000;
const MIN_EXTENT_BYTES: usize = 256 << 10;
/// Whatever a piece leaves in its record travels in the helper's response, and is then uploaded by the task's worker.
/// More than eight pieces share eight times this, since a response also has the pieces of its piece.
const MAX_PIECE_INLINE_BYTES: usize = 256 << 10;
/// Small result files travel inside the commits and the outcome, which saves a PUT and a GET.
const MAX_INLINE_FILE_BYTES: usize = 512 << 10;
const MAX_INLINE_RESULT_BYTES: usize = 2 << 20;

enum Encoder {
    Slices { buffer: SliceBuffer, limits: FlushLimits, router: SliceRouter },
    Result(Box<ResultFileWriter>),
}

/// Maps partitions to slices, and counts their rows.
struct SliceRouter {
    /// For each partition, its slice and its rows so far.
    partitions: Vec<(u32, u32)>,
}

impl SliceRouter {
    /// The slice of a partition that the task cannot have. The buffer refuses it.
    const INVALID_SLICE_INDEX: u32 = u32::MAX;

    fn new(output: &ScheduledOutput, task_index: u32, partition_count: u32) -> Self {
        let create_entry =
            |partition| (output.find_slice(task_index, partition).unwrap_or(Self::INVALID_SLICE_INDEX), 0);
        Self { partitions: (0..partition_count).map(create_entry).collect() }
    }

    fn route_rows(&mut self, partitions: &[u32]) -> Vec<u32> {
        let route_row = |&partition: &u32| {
            self.partitions.get_mut(partition as usize).map_or(Self::INVALID_SLICE_INDEX, |(slice_index, row_count)| {
                *row_count = row_count.saturating_add(1);
                *slice_index
            })
        };
        partitions.iter().map(route_row).collect()
    }

    fn record_largest_partitions(&self, records: &mut [SliceRecord]) {
        for (partition, &(slice_index, row_count)) in (0..).zip(&self.partitions) {
            let record = records.get_mut(slice_index as usize);
            if let Some(record) = record.filter(|record| u64::from(row_count) > record.largest_partition.1) {
                record.largest_partition = (partition, row_count.into());
            }
        }
    }
}

struct Upload {
    byte_count: usize,
    result: Shared<BoxFuture<'static, Result<(), TaskError>>>,
}

#[derive(Default)]
pub struct WrittenOutput {
    /// The records of each output.
    pub outputs: Vec<Vec<SliceRecord>>,
    pub row_count: u64,
    pub byte_count: u64,
}

#[derive(Default)]
struct State {
    encoders: Vec<Encoder>,
    written: WrittenOutput,
    object_count: u32,
    /// Uploads that are not known to have succeeded, oldest first.
    uploads: VecDeque<Upload>,
    /// The index and the ETag of each uploaded result file.
    result_etags: Arc<Mutex<Vec<(usize, String)>>>,
}

pub struct AttemptOutputs {
    worker: Arc<Worker>,
    stage_index: u32,
    attempt_id: u64,
    max_inline_file_bytes: usize,

    state: Mutex<State>,
}

/// When an output's buffered slices become segments.
struct FlushLimits {
    while_running_bytes: usize,
    at_finish_bytes: usize,
}

fn compute_flush_limits(
    stage: &StagePlan,
    output: &ScheduledOutput,
    piece: Piece,
    max_buffered_bytes: usize,
) -> FlushLimits {
    let max_bytes = max_buffered_bytes / stage.outputs.len();
    let stage_slice_count = u64::from(stage.task_count) * u64::from(output.slice_count);
    let max_flush_count = (MAX_STAGE_READ_COUNT / stage_slice_count).saturating_sub(1);
    let min_bytes = (output.slice_count as usize * MIN_EXTENT_BYTES)
        .clamp(TARGET_SEGMENT_BYTES, max_bytes.max(TARGET_SEGMENT_BYTES));
    let (while_running_bytes, at_finish_bytes) = match max_flush_count {
        0 => (max_bytes, max_bytes),
        1 => (max_bytes, min_bytes),
        _ => {
            let task_bytes = output.estimated_size.byte_count / u64::from(stage.task_count);
            (((task_bytes / max_flush_count) as usize).max(min_bytes).min(max_bytes), min_bytes)
        }
    };
    FlushLimits {
        while_running_bytes,
        at_finish_bytes: if piece != Piece::WHOLE_TASK {
            MAX_PIECE_INLINE_BYTES / piece.estimate_piece_count().div_ceil(8) as usize
        } else {
            at_finish_bytes
        },
    }
}

impl AttemptOutputs {
    pub fn new(worker: &Arc<Worker>, task: TaskId, piece: Piece) -> Result<Self, TaskError> {
        let plan = &worker.query.plan;
        let stage = plan.get_stage(task.stage_index);
        let mut state = State::default();
        for (output, description) in stage.outputs.iter().zip(plan.graph.describe_outputs(&stage.kind)) {
            let schema = description.schema.clone();
            state.encoders.push(if plan.graph.is_result_stage(&stage.kind) {
                Encoder::Result(Box::new(ResultFileWriter::new(schema)))
            } else {
                let limits = compute_flush_limits(stage, output, piece, worker.query.platform.max_buffered_bytes / 2);
                let router = SliceRouter::new(output, task.task_index, description.partition_count);
                Encoder::Slices { buffer: SliceBuffer::new(schema, output.slice_count), limits, router }
            });
            state.written.outputs.push(vec![SliceRecord::default(); count_records(output) as usize]);
        }
        let inline_share = MAX_INLINE_RESULT_BYTES / stage.task_count as usize / piece.estimate_piece_count() as usize;
        Ok(Self {
            worker: worker.clone(),
            stage_index: task.stage_index,
            attempt_id: worker.query.platform.draw_random_bits(),
            max_inline_file_bytes: inline_share.min(MAX_INLINE_FILE_BYTES),

            state: Mutex::new(state),
        })
    }

    pub fn count_partitions(&self, output_index: u32) -> u32 {
        let plan = &self.worker.query.plan;
        plan.graph.describe_outputs(&plan.get_stage(self.stage_index).kind)[output_index as usize].partition_count
    }

    pub async fn write_output(
        &self,
        output_index: u32,
        batch: RecordBatch,
        partitions: Option<&[u32]>,
    ) -> Result<(), TaskError> {
        self.append_batch(output_index as usize, batch, partitions)?;
        let max_uploading_bytes = self.worker.query.platform.max_buffered_bytes / 2;
        loop {
            let oldest_upload = {
                let uploads = &mut self.state.lock().uploads;
                uploads.retain(|upload| !matches!(upload.result.clone().now_or_never(), Some(Ok(()))));
                let uploading_bytes: usize = uploads.iter().map(|upload| upload.byte_count).sum();
                uploads.front().filter(|_| uploading_bytes > max_uploading_bytes).map(|upload| upload.result.clone())
            };
            match oldest_upload {
                Some(upload) => upload.await?,
                None => return Ok(()),
            }
        }
    }

    fn append_batch(
        &self,
        output_index: usize,
        batch: RecordBatch,
        partitions: Option<&[u32]>,
    ) -> Result<(), TaskError> {
        let state = &mut *self.state.lock();
        state.written.row_count += batch.num_rows() as u64;
        match state.encoders.get_mut(output_index) {
            None => Err(TaskError::Deterministic(format!("the task has no output {output_index}"))),
            Some(Encoder::Result(writer)) => {
                let files = writer.write_batch(&batch).map_err(classify_exchange_error)?;
                files.into_iter().for_each(|file| self.store_result_file(state, file, 0));
                Ok(())
            }
            Some(Encoder::Slices { buffer, limits, router }) => {
                let slice_indices = partitions.map(|partitions| router.route_rows(partitions));
                buffer.append(batch, slice_indices.as_deref()).map_err(classify_exchange_error)?;
                if buffer.get_encoded_bytes() >= limits.while_running_bytes {
                    let slices = buffer.encode_slices().map_err(classify_exchange_error)?;
                    self.store_segments(state, output_index, slices);
                }
                Ok(())
            }
        }
    }

    pub fn close_outputs(&self) -> Result<(), TaskError> {
        let state = &mut *self.state.lock();
        let mut encoders = std::mem::take(&mut state.encoders).into_iter().enumerate();
        encoders.try_for_each(|(output_index, encoder)| self.finish_encoder(state, output_index, encoder))
    }

    /// Returns after every object that the records refer to has been written.
    pub async fn finish_writing(&self) -> Result<WrittenOutput, TaskError> {
        self.close_outputs()?;
        let (mut written, uploads, result_etags) = {
            let state = &mut *self.state.lock();
            (std::mem::take(&mut state.written), std::mem::take(&mut state.uploads), state.result_etags.clone())
        };
        try_join_all(uploads.into_iter().map(|upload| upload.result)).await?;
        for (part_index, etag) in result_etags.lock().drain(..) {
            written.outputs[0][0].header.result_parts[part_index].etag = Some(etag);
        }
        Ok(written)
    }

    fn finish_encoder(&self, state: &mut State, output_index: usize, encoder: Encoder) -> Result<(), TaskError> {
        match encoder {
            Encoder::Result(mut writer) => {
                if let Some(file) = writer.finish().map_err(classify_exchange_error)? {
                    self.store_result_file(state, file, self.max_inline_file_bytes);
                }
            }
            Encoder::Slices { mut buffer, limits, router } => {
                let records = &mut state.written.outputs[output_index];
                router.record_largest_partitions(records);
                let (shared_record, slice_records) = records.split_last_mut().expect("an output has a slice");
                let shared_frames =
                    buffer.encode_shared_frames(slice_records.len() * MAX_SHARED_ROWS_PER_SLICE as usize);
                if let Some((bytes, row_counts)) = shared_frames.map_err(classify_exchange_error)? {
                    state.written.byte_count += bytes.len() as u64;
                    shared_record.data = vec![bytes];
                    for (record, row_count) in slice_records.iter_mut().zip(row_counts) {
                        record.header.shared_row_count = row_count;
                    }
                    return Ok(());
                }
                let slices = buffer.encode_slices().map_err(classify_exchange_error)?;
                let byte_count: usize = slices.iter().map(|slice| slice.bytes.len()).sum();
                if byte_count > limits.at_finish_bytes {
                    self.store_segments(state, output_index, slices);
                    return Ok(());
                }
                state.written.byte_count += byte_count as u64;
                for (record, slice) in state.written.outputs[output_index].iter_mut().zip(slices) {
                    (record.header.row_count, record.data) = (slice.row_count, vec![slice.bytes]);
                }
            }
        }
        Ok(())
    }

    /// Uploads runs of whole slices as segments.
    fn store_segments(&self, state: &mut State, output_index: usize, slices: Vec<EncodedSlice>) {
        let mut slices = slices.into_iter().enumerate().filter(|(_, slice)| !slice.bytes.is_empty()).peekable();
        while slices.peek().is_some() {
            let segment = SegmentId { attempt_id: self.attempt_id, index: state.object_count };
            let (mut chunks, mut byte_count) = (Vec::new(), 0);
            while let Some((slice_index, slice)) = slices.next_if(|_| byte_count < TARGET_SEGMENT_BYTES) {
                let range = byte_count as u64..(byte_count + slice.bytes.len()) as u64;
                let extent = Extent { segment, range, row_count: slice.row_count };
                state.written.outputs[output_index][slice_index].header.extents.push(extent);
                byte_count += slice.bytes.len();
                chunks.push(slice.bytes);
            }
            let query = self.worker.query.clone();
            self.start_upload(state, byte_count, async move {
                query.scratch.write_object(&query.plan.locate_segment(segment), chunks).await
            });
        }
    }

    fn store_result_file(&self, state: &mut State, file: ResultFile, max_inline_bytes: usize) {
        let is_inline = file.bytes.len() <= max_inline_bytes;
        // Any analyst may create a key in this directory, so no name may follow from another one.
        let file_name =
            format!("{:016x}-{:05}.parquet", self.worker.query.platform.draw_random_bits(), state.object_count);
        let part = describe_result_file(file_name, &file, is_inline);
        if is_inline {
            state.written.byte_count += part.byte_count;
        } else {
            let query = self.worker.query.clone();
            let location = query.plan.deployment.locate_result_file(query.plan.query_id, &part.file_name);
            self.worker.result_keys.lock().push(location.key.clone());
            let (etags, part_index) =
                (state.result_etags.clone(), state.written.outputs[0][0].header.result_parts.len());
            self.start_upload(state, file.bytes.len(), async move {
                let etag = query.platform.create_unique_object(&location, file.bytes).await?;
                etags.lock().push((part_index, etag));
                Ok(())
            });
        }
        state.written.outputs[0][0].header.result_parts.push(part);
    }

    fn start_upload(
        &self,
        state: &mut State,
        byte_count: usize,
        upload: impl Future<Output = Result<(), CloudError>> + Send + 'static,
    ) {
        state.object_count += 1;
        state.written.byte_count += byte_count as u64;
        let result = self.worker.scope.spawn_future(upload.map(|result| result.map_err(classify_cloud_error))).shared();
        state.uploads.push_back(Upload { byte_count, result });
    }
}
