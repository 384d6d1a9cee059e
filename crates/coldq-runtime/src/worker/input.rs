//! Streams an attempt's inputs: reads each producer's slice as soon as it is committed, within a memory limit.
//!
//! Invariant: a stream ends only after the slice of every producer of its group was read from that producer's commit,
//! and matched its checksums and its row count. A missing commit is waited for, and never taken for an empty one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use coldq_aws::{GetOptions, ObjectLocation};
use coldq_encoding::{ExchangeError, SliceDecoder};
use coldq_protocol::{Piece, ResultPart, TaskError, WorkCount};
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::attempt::describe_piece;
use super::context::Worker;
use super::local_completion::LocalOutputs;
use super::readiness::FoundCommit;
use super::stopwatch::{Stopwatch, StopwatchGuard};
use crate::commit_object::{CorruptCommit, Extent, IndexedRecords, SliceHeader, SliceRecord, Slots};
use crate::error::{classify_cloud_error, classify_exchange_error};
use crate::plan::{InputSource, TaskId};
use crate::report::Report;

/// Requests in flight, over all inputs of an attempt. A worker has 1,024 file descriptors.
const MAX_REQUEST_COUNT: usize = 128;
const RANGE_BYTES: u64 = 4 << 20;
/// A commit is read whole if that adds at most this many bytes. Its overflow and its shared frames then cost no request.
const MAX_EXTRA_READ_BYTES: u64 = 32 << 10;

/// What the producers' records hold besides rows.
#[derive(Default)]
pub struct Received {
    /// By input index and producer. A second read of an input, or another piece, must not add them again.
    pub reports: InputReports,
    /// By producer.
    pub result_parts: BTreeMap<u32, Vec<ResultPart>>,
    pub last_commit_ms: u32,
}

pub type InputReports = BTreeMap<(u32, u32), Report>;

/// The progress of one stream.
#[derive(Default)]
struct ReadProgress {
    producer_count: usize,
    slice_count: usize,
    /// The producers whose records have arrived, and the rows and bytes that those hold or refer to.
    known_producer_count: usize,
    known_row_count: u64,
    known_byte_count: u64,
    decoded_row_count: u64,
}

impl ReadProgress {
    /// Extends a count of the known producers to all.
    fn extrapolate_count(&self, count: u64) -> f64 {
        count as f64 * self.producer_count as f64 / self.known_producer_count.max(1) as f64
    }
}

struct SharedState {
    worker: Arc<Worker>,
    local_outputs: Option<Arc<LocalOutputs>>,
    received: Mutex<Received>,
    wait_time: Stopwatch,
    download_time: Stopwatch,
    /// One entry for each stream that was opened.
    progress: Mutex<Vec<Arc<Mutex<ReadProgress>>>>,
    request_permits: Semaphore,
}

pub struct AttemptInputs {
    shared: Arc<SharedState>,
    inputs: Vec<(InputSource, SchemaRef)>,
    /// Every input starts to load with the attempt. A hash join asks for its second input only after the first.
    prefetched_streams: Mutex<Vec<Option<InputStream>>>,
}

impl AttemptInputs {
    pub fn new(worker: &Arc<Worker>, task: TaskId, piece: Piece, local_outputs: Option<Arc<LocalOutputs>>) -> Self {
        let plan = &worker.query.plan;
        let inputs = plan.list_inputs(task).into_iter().enumerate().map(|(input_index, source)| {
            let output = &plan.get_stage(source.stage_index).outputs[source.output_index as usize];
            let piece = describe_piece(plan, task, piece);
            let (producers, slices) = (piece.list_producers(input_index), piece.locate_slices(input_index, output));
            let source = InputSource { producers, slices, ..source };
            let outputs = plan.graph.describe_outputs(&plan.get_stage(source.stage_index).kind);
            let schema = outputs[source.output_index as usize].schema.clone();
            (source, schema)
        });
        let shared = SharedState {
            worker: worker.clone(),
            local_outputs,
            received: Mutex::default(),
            wait_time: Stopwatch::default(),
            download_time: Stopwatch::default(),
            progress: Mutex::default(),
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
        };
        let this = Self { shared: Arc::new(shared), inputs: inputs.collect(), prefetched_streams: Mutex::default() };
        *this.prefetched_streams.lock() = (0..this.inputs.len()).map(|index| Some(this.open_stream(index))).collect();
        this
    }

    pub fn read_input(&self, input_index: u32) -> BoxStream<'static, Result<RecordBatch, TaskError>> {
        let index = input_index as usize;
        if index >= self.inputs.len() {
            return stream::iter([Err(TaskError::Deterministic(format!("the task has no input {input_index}")))])
                .boxed();
        }
        let prefetched_stream = self.prefetched_streams.lock().get_mut(index).and_then(Option::take);
        prefetched_stream.unwrap_or_else(|| self.open_stream(index)).boxed()
    }

    /// Returns how long the executor has waited while a producer was missing, and how long any download has run.
    pub fn get_wait_and_download_times(&self) -> (Duration, Duration) {
        (self.shared.wait_time.get_total(), self.shared.download_time.get_total())
    }

    fn sum_streams(&self, get_value: impl Fn(&ReadProgress) -> f64) -> f64 {
        self.shared.progress.lock().iter().map(|progress| get_value(&progress.lock())).sum()
    }

    pub fn count_rows(&self) -> WorkCount {
        WorkCount {
            completed: self.sum_streams(|stream| stream.decoded_row_count as f64),
            total: self.sum_streams(|stream| stream.extrapolate_count(stream.known_row_count)),
        }
    }

    /// Returns what a piece reads that has one slice of each input.
    pub fn estimate_bytes_per_slice(&self) -> f64 {
        self.sum_streams(|stream| stream.extrapolate_count(stream.known_byte_count) / stream.slice_count.max(1) as f64)
    }

    pub fn finish_reading(&self) -> Received {
        self.prefetched_streams.lock().clear();
        std::mem::take(&mut self.shared.received.lock())
    }

    fn open_stream(&self, input_index: usize) -> InputStream {
        let (source, schema) = self.inputs[input_index].clone();
        let (sender, receiver) = unbounded();
        let max_buffered_bytes = self.shared.worker.query.platform.max_buffered_bytes / self.inputs.len();
        let are_producers_committed = Arc::new(AtomicBool::new(false));
        let (producer_count, slice_count) = (source.producers.len(), source.slices.len());
        let progress = Arc::new(Mutex::new(ReadProgress { producer_count, slice_count, ..ReadProgress::default() }));
        self.shared.progress.lock().push(progress.clone());
        let fetcher = Fetcher {
            progress: progress.clone(),
            shared: self.shared.clone(),
            source,
            sender,
            memory_permits: Arc::new(Semaphore::new(max_buffered_bytes)),
            max_buffered_bytes: max_buffered_bytes as u64,
            are_producers_committed: are_producers_committed.clone(),
        };
        InputStream {
            fetch_result: Some(self.shared.worker.scope.spawn_future(fetcher.fetch_input())),
            shared: self.shared.clone(),
            progress,
            schema,
            receiver,
            are_producers_committed,
            current: None,
            wait_guards: None,
        }
    }
}

/// Whole frames of one producer.
struct Frames {
    location: ObjectLocation,
    chunks: std::vec::IntoIter<Bytes>,
    row_count: u64,
    /// Set if other slices share the frames: the slices to keep.
    slices: Option<Range<u32>>,
    _memory: Option<OwnedSemaphorePermit>,
}

struct Fetcher {
    progress: Arc<Mutex<ReadProgress>>,
    shared: Arc<SharedState>,
    source: InputSource,
    sender: UnboundedSender<Frames>,
    memory_permits: Arc<Semaphore>,
    max_buffered_bytes: u64,
    are_producers_committed: Arc<AtomicBool>,
}

impl Fetcher {
    fn fetch_input(self) -> BoxFuture<'static, Result<(), TaskError>> {
        Box::pin(async move {
            if let Some(outputs) = &self.shared.local_outputs {
                return self.send_local_slices(outputs).await;
            }
            let worker = &self.shared.worker;
            let (commit_sender, commit_receiver) = unbounded();
            let watch_commits = async {
                worker.watch_commits(&self.source, Some(&self.shared.wait_time), commit_sender).await?;
                self.are_producers_committed.store(true, Ordering::Relaxed);
                self.shared.received.lock().last_commit_ms = worker.query.get_timeline_ms();
                Ok(())
            };
            let fetch_slices = commit_receiver.map(|(producer, commit)| self.fetch_slices(producer, commit));
            let fetch_slices = fetch_slices.buffer_unordered(MAX_REQUEST_COUNT).try_collect::<()>();
            futures::try_join!(watch_commits, fetch_slices).map(drop)
        })
    }

    async fn send_local_slices(&self, outputs: &LocalOutputs) -> Result<(), TaskError> {
        self.are_producers_committed.store(true, Ordering::Relaxed);
        for producer in self.source.producers.iter().map(|&task_index| self.source.get_producer(task_index)) {
            self.send_from_memory(producer, &outputs[&producer][self.source.output_index as usize]).await?;
        }
        Ok(())
    }

    /// `records` are those of one output. Only the input's slices and the shared record need be complete.
    async fn send_from_memory(&self, producer: TaskId, records: &[SliceRecord]) -> Result<(), TaskError> {
        let own_records = self.source.slices.clone().map(|index| (index, records[index as usize].clone()));
        let mut remainder = SliceHeader::default();
        self.send_records(producer, own_records.collect(), None, &mut remainder);
        if let Some(shared_record) = records.last().filter(|_| remainder.shared_row_count > 0) {
            self.send_shared_frames(producer, shared_record.data.clone(), remainder.shared_row_count);
        }
        self.fetch_extents(remainder.extents).await
    }

    async fn fetch_slices(&self, producer: TaskId, mut commit: FoundCommit) -> Result<(), TaskError> {
        let (worker, source) = (&self.shared.worker, &self.source);
        if let Some(records) = worker.own_slices.find_records(source, producer) {
            return self.send_from_memory(producer, &records).await;
        }
        let (plan, stage) = (&worker.query.plan, worker.query.plan.get_stage(source.stage_index));
        let slots = Slots::locate(stage, commit.size, source.output_index, source.slices.clone());
        let is_small = commit.size <= RANGE_BYTES.min(slots.range.end - slots.range.start + MAX_EXTRA_READ_BYTES);
        let mut memory = None;
        if is_small && !commit.is_head_complete() {
            let chunks;
            (chunks, memory) = self.fetch_range(&plan.locate_commit(producer), 0..commit.size, &Bytes::new()).await?;
            commit.head = chunks.into_iter().next().unwrap_or_default();
        }
        let mut remainder = SliceHeader::default();
        self.fetch_records(producer, &commit, slots, |records, own_memory| {
            self.send_records(producer, records, own_memory.or(memory.take()), &mut remainder);
        })
        .await?;
        if remainder.shared_row_count > 0 {
            let record_index = stage.outputs[source.output_index as usize].slice_count;
            let slots = Slots::locate(stage, commit.size, source.output_index, record_index..record_index + 1);
            self.fetch_records(producer, &commit, slots, |records, _| {
                for (_, record) in records {
                    self.send_shared_frames(producer, record.data, remainder.shared_row_count);
                }
            })
            .await?;
        }
        self.fetch_extents(remainder.extents).await
    }

    /// Passes on the records in `slots`, and then those in the overflow area. It holds no memory while it waits for
    /// more, so that producers cannot block each other.
    async fn fetch_records(
        &self,
        producer: TaskId,
        commit: &FoundCommit,
        slots: Slots,
        mut receive_records: impl FnMut(IndexedRecords, Option<OwnedSemaphorePermit>),
    ) -> Result<(), TaskError> {
        let location = self.shared.worker.query.plan.locate_commit(producer);
        let describe = |error: CorruptCommit| TaskError::Transient(format!("{location} is corrupt: {error}"));
        let (chunks, memory) = self.fetch_range(&location, slots.range.clone(), &commit.head).await?;
        let (records, overflow) = slots.decode_records(chunks).map_err(describe)?;
        receive_records(records, memory);
        let (chunks, memory) = self.fetch_range(&location, overflow.range.clone(), &commit.head).await?;
        receive_records(overflow.decode_records(chunks).map_err(describe)?, memory);
        Ok(())
    }

    /// Sends the frames that `records` hold, and adds those that they only refer to to `remainder`.
    fn send_records(
        &self,
        producer: TaskId,
        records: IndexedRecords,
        memory: Option<OwnedSemaphorePermit>,
        remainder: &mut SliceHeader,
    ) {
        let (mut chunks, mut row_count) = (Vec::new(), 0);
        for (slice_index, SliceRecord { mut header, data, .. }) in records {
            self.record_header(producer, slice_index, &mut header);
            let mut progress = self.progress.lock();
            progress.known_producer_count += usize::from(slice_index == self.source.slices.start);
            progress.known_row_count += header.row_count + header.shared_row_count;
            progress.known_byte_count += data.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
            for Extent { range, row_count, .. } in &header.extents {
                progress.known_row_count += row_count;
                progress.known_byte_count += range.end - range.start;
            }
            chunks.extend(data);
            row_count += header.row_count;
            remainder.shared_row_count += header.shared_row_count;
            remainder.extents.extend(header.extents);
        }
        if row_count > 0 {
            let location = self.shared.worker.query.plan.locate_commit(producer);
            self.send_frames(Frames { location, chunks: chunks.into_iter(), row_count, slices: None, _memory: memory });
        }
    }

    fn send_shared_frames(&self, producer: TaskId, chunks: Vec<Bytes>, row_count: u64) {
        let (location, slices) = (self.shared.worker.query.plan.locate_commit(producer), self.source.slices.clone());
        self.send_frames(Frames {
            location,
            chunks: chunks.into_iter(),
            row_count,
            slices: Some(slices),
            _memory: None,
        });
    }

    /// Reads the extents of adjacent slices with one request.
    async fn fetch_extents(&self, mut extents: Vec<Extent>) -> Result<(), TaskError> {
        extents.sort_by_key(|extent| (extent.segment.attempt_id, extent.segment.index, extent.range.start));
        let merge_adjacent = |left: Extent, right: Extent| {
            if (left.segment, left.range.end) != (right.segment, right.range.start) {
                return Err((left, right));
            }
            Ok(Extent { range: left.range.start..right.range.end, row_count: left.row_count + right.row_count, ..left })
        };
        let reads = stream::iter(extents.into_iter().coalesce(merge_adjacent).collect_vec());
        reads.map(|extent| self.fetch_extent(extent)).buffer_unordered(MAX_REQUEST_COUNT).try_collect().await
    }

    async fn fetch_extent(&self, Extent { segment, range, row_count }: Extent) -> Result<(), TaskError> {
        let location = self.shared.worker.query.plan.locate_segment(segment);
        let (chunks, memory) = self.fetch_range(&location, range, &Bytes::new()).await?;
        self.send_frames(Frames { location, chunks: chunks.into_iter(), row_count, slices: None, _memory: memory });
        Ok(())
    }

    /// `head` is the part of the object's start that was already read.
    async fn fetch_range(
        &self,
        location: &ObjectLocation,
        range: Range<u64>,
        head: &Bytes,
    ) -> Result<(Vec<Bytes>, Option<OwnedSemaphorePermit>), TaskError> {
        if range.end <= head.len() as u64 {
            return Ok((vec![head.slice(range.start as usize..range.end as usize)], None));
        }
        let permit_count = range.end.saturating_sub(range.start).min(self.max_buffered_bytes) as u32;
        let memory = self.memory_permits.clone().acquire_many_owned(permit_count).await.ok();
        let _download = self.shared.download_time.start_interval();
        let head_end = range.end.min(head.len() as u64);
        let head_chunk = (range.start < head_end).then(|| head.slice(range.start as usize..head_end as usize));
        let starts = (range.start.max(head_end)..range.end).step_by(RANGE_BYTES as usize);
        let chunks = try_join_all(starts.map(|start| async move {
            let _request = self.shared.request_permits.acquire().await;
            let range = start..range.end.min(start + RANGE_BYTES);
            let platform = &self.shared.worker.query.platform;
            let create_options = || GetOptions { is_bulk: true, ..GetOptions::from_range(range.clone()) };
            let output = platform.retry_request(|| platform.store.get_object(location, create_options())).await;
            output.map(|output| output.body).map_err(classify_cloud_error)
        }));
        Ok((head_chunk.into_iter().chain(chunks.await?).collect(), memory))
    }

    fn record_header(&self, producer: TaskId, slice_index: u32, header: &mut SliceHeader) {
        let worker = &self.shared.worker;
        if slice_index == self.source.slices.start {
            worker.record_task_duration(producer.stage_index, header.task_ms);
        }
        if let Some(report) = header.report.take() {
            let reader = worker.query.plan.find_report_reader(producer, self.source.output_index, slice_index);
            if reader == Some((self.source.consumer, self.source.input_index)) {
                self.shared.received.lock().reports.insert((self.source.input_index, producer.task_index), *report);
            }
        }
        if !header.result_parts.is_empty() {
            self.shared
                .received
                .lock()
                .result_parts
                .insert(producer.task_index, std::mem::take(&mut header.result_parts));
        }
    }

    fn send_frames(&self, frames: Frames) {
        self.sender.unbounded_send(frames).ok();
    }
}

/// Decodes on the executor's thread what a [`Fetcher`] reads on the invocation's.
struct InputStream {
    progress: Arc<Mutex<ReadProgress>>,
    shared: Arc<SharedState>,
    schema: SchemaRef,
    receiver: UnboundedReceiver<Frames>,
    fetch_result: Option<BoxFuture<'static, Result<(), TaskError>>>,
    are_producers_committed: Arc<AtomicBool>,
    current: Option<(Frames, SliceDecoder)>,
    wait_guards: Option<[StopwatchGuard; 2]>,
}

fn decode_next_batch(frames: &mut Frames, decoder: &mut SliceDecoder) -> Result<Option<RecordBatch>, ExchangeError> {
    loop {
        if let Some(batch) = decoder.decode_next_batch()? {
            return Ok(Some(batch));
        }
        let Some(chunk) = frames.chunks.next() else { break };
        decoder.push_chunk(chunk);
    }
    decoder.finish()?;
    match decoder.get_decoded_row_count() {
        row_count if row_count == frames.row_count => Ok(None),
        row_count => {
            Err(ExchangeError::Corrupt(format!("a slice has row_count={row_count}, expected {}", frames.row_count)))
        }
    }
}

impl InputStream {
    fn poll_next_batch(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<RecordBatch>, TaskError>> {
        loop {
            if let Some((frames, decoder)) = &mut self.current {
                match decode_next_batch(frames, decoder).map_err(classify_exchange_error) {
                    Ok(None) => self.current = None,
                    Err(TaskError::Transient(cause)) => {
                        return Poll::Ready(Err(TaskError::Transient(format!(
                            "cannot read {}: {cause}",
                            frames.location
                        ))));
                    }
                    result => return Poll::Ready(result),
                }
            }
            if let Some(frames) = ready!(self.receiver.poll_next_unpin(context)) {
                let decoder = match frames.slices.clone() {
                    Some(slices) => SliceDecoder::new_shared(self.schema.clone(), slices),
                    None => SliceDecoder::new(self.schema.clone()),
                };
                self.current = Some((frames, decoder));
                continue;
            }
            // The channel also closes if the fetcher failed or was dropped. Only its result says that nothing is
            // missing.
            let Some(fetch_result) = &mut self.fetch_result else {
                return Poll::Ready(Ok(None));
            };
            let result = ready!(fetch_result.poll_unpin(context));
            self.fetch_result = result.clone().err().map(|error| std::future::ready(Err(error)).boxed());
            return Poll::Ready(result.map(|()| None));
        }
    }
}

impl Stream for InputStream {
    type Item = Result<RecordBatch, TaskError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let poll = self.poll_next_batch(context);
        if let Poll::Ready(Ok(Some(batch))) = &poll {
            self.progress.lock().decoded_row_count += batch.num_rows() as u64;
        }
        let is_waiting = poll.is_pending() && !self.are_producers_committed.load(Ordering::Relaxed);
        let start_waiting = || [self.shared.wait_time.start_interval(), self.shared.worker.wait_time.start_interval()];
        self.wait_guards = is_waiting.then(start_waiting);
        poll.map(Result::transpose)
    }
}
