//! Streams an attempt's inputs: reads each producer's slice as soon as it is committed, within a memory limit.
//!
//! Invariant: a stream ends only after the slice of every producer of its group was read from that producer's commit,
//! and matched its checksums and its row count. A missing commit is waited for, and never taken for an empty one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use coldq_aws::ObjectLocation;
use coldq_encoding::{ExchangeError, SliceDecoder};
use coldq_protocol::{ResultPart, TaskError};
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::context::Worker;
use super::local_completion::LocalOutputs;
use super::readiness::FoundCommit;
use super::stopwatch::{Stopwatch, StopwatchGuard};
use crate::commit_object::{CorruptCommit, Extent, SliceHeader, SliceRecord, SlotPrefix, locate_slot};
use crate::error::{classify_cloud_error, classify_exchange_error};
use crate::plan::{InputSource, TaskId, decode_schema};
use crate::report::Report;

/// Requests in flight, over all inputs of an attempt. A worker has 1,024 file descriptors.
const MAX_REQUEST_COUNT: usize = 128;
const RANGE_BYTES: u64 = 4 << 20;

/// What the producers' records hold besides rows.
#[derive(Default)]
pub struct Received {
    pub report: Report,
    /// By producer.
    pub result_parts: BTreeMap<u32, Vec<ResultPart>>,
    pub last_commit_ms: u32,
    /// Input indices and producers. An input that is read again must not add to the fields above.
    seen_producers: BTreeSet<(u32, u32)>,
}

struct SharedState {
    worker: Arc<Worker>,
    local_outputs: Option<Arc<LocalOutputs>>,
    received: Mutex<Received>,
    wait_time: Stopwatch,
    request_permits: Semaphore,
}

pub struct AttemptInputs {
    shared: Arc<SharedState>,
    inputs: Vec<(InputSource, SchemaRef)>,
    /// Every input starts to load with the attempt. A hash join asks for its second input only after the first.
    prefetched_streams: Mutex<Vec<Option<InputStream>>>,
}

impl AttemptInputs {
    pub fn new(
        worker: &Arc<Worker>,
        task: TaskId,
        local_outputs: Option<Arc<LocalOutputs>>,
    ) -> Result<Self, TaskError> {
        let plan = &worker.query.plan;
        let inputs = plan.list_inputs(task).into_iter().map(|source| {
            let schema =
                decode_schema(&plan.get_stage(source.stage_index).outputs[source.output_index as usize].schema);
            Ok((source, schema.map_err(|error| TaskError::Deterministic(error.to_string()))?))
        });
        let shared = SharedState {
            worker: worker.clone(),
            local_outputs,
            received: Mutex::default(),
            wait_time: Stopwatch::default(),
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
        };
        let inputs = inputs.collect::<Result<_, TaskError>>()?;
        let this = Self { shared: Arc::new(shared), inputs, prefetched_streams: Mutex::default() };
        *this.prefetched_streams.lock() = (0..this.inputs.len()).map(|index| Some(this.open_stream(index))).collect();
        Ok(this)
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

    pub fn get_wait_time(&self) -> Duration {
        self.shared.wait_time.get_total()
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
        let fetcher = Fetcher {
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
            schema,
            receiver,
            are_producers_committed,
            current: None,
            wait_guards: None,
        }
    }
}

/// Whole frames of one slice.
struct Frames {
    location: ObjectLocation,
    chunks: std::vec::IntoIter<Bytes>,
    row_count: u64,
    _memory: Option<OwnedSemaphorePermit>,
}

struct Fetcher {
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
            let fetch_slices = commit_receiver.map(|(producer, commit)| self.fetch_slice(producer, commit));
            let fetch_slices = fetch_slices.buffer_unordered(MAX_REQUEST_COUNT).try_collect::<()>();
            futures::try_join!(watch_commits, fetch_slices).map(drop)
        })
    }

    async fn send_local_slices(&self, outputs: &LocalOutputs) -> Result<(), TaskError> {
        self.are_producers_committed.store(true, Ordering::Relaxed);
        for producer in self.source.producers.clone().map(|task_index| self.source.get_producer(task_index)) {
            let record = &outputs[&producer][self.source.output_index as usize][self.source.slice_index as usize];
            self.send_record(producer, record.clone(), None).await?;
        }
        Ok(())
    }

    /// Holds memory only while it reads or while the executor has the frames, so that slices cannot block each other.
    async fn fetch_slice(&self, producer: TaskId, commit: FoundCommit) -> Result<(), TaskError> {
        let worker = &self.shared.worker;
        let slice_id = (producer, self.source.output_index, self.source.slice_index);
        let own_record = worker.own_slices.lock().get(&slice_id).map(|(_, record)| record.clone());
        let (record, memory) = match own_record {
            Some(record) => (record, None),
            None => self.fetch_record(&worker.query.plan.locate_commit(producer), &commit).await?,
        };
        self.send_record(producer, record, memory).await
    }

    async fn send_record(
        &self,
        producer: TaskId,
        SliceRecord { mut header, data }: SliceRecord,
        memory: Option<OwnedSemaphorePermit>,
    ) -> Result<(), TaskError> {
        self.record_header(producer, &mut header);
        self.send_frames(self.shared.worker.query.plan.locate_commit(producer), data, header.row_count, memory);
        let extents = stream::iter(header.extents).map(|extent| self.fetch_extent(extent));
        extents.buffer_unordered(MAX_REQUEST_COUNT).try_collect().await
    }

    async fn fetch_extent(&self, extent: Extent) -> Result<(), TaskError> {
        let location = self.shared.worker.query.plan.locate_segment(extent.segment);
        let (chunks, memory) = self.fetch_range(&location, extent.range, &Bytes::new()).await?;
        self.send_frames(location, chunks, extent.row_count, memory);
        Ok(())
    }

    async fn fetch_record(
        &self,
        location: &ObjectLocation,
        commit: &FoundCommit,
    ) -> Result<(SliceRecord, Option<OwnedSemaphorePermit>), TaskError> {
        let describe = |error: CorruptCommit| TaskError::Transient(format!("{location} is corrupt: {error}"));
        let stage = self.shared.worker.query.plan.get_stage(self.source.stage_index);
        let slot_range = locate_slot(stage, commit.size, self.source.output_index, self.source.slice_index);
        let (mut chunks, mut memory) = self.fetch_range(location, slot_range, &commit.head).await?;
        let prefix = SlotPrefix::take_from(&mut chunks).map_err(describe)?;
        if let Some(range) = prefix.locate_overflow(commit.size).map_err(describe)? {
            drop((chunks, memory));
            (chunks, memory) = self.fetch_range(location, range, &commit.head).await?;
        }
        Ok((prefix.decode_record(chunks).map_err(describe)?, memory))
    }

    /// `head` is the part of the object's start that was already read.
    async fn fetch_range(
        &self,
        location: &ObjectLocation,
        range: Range<u64>,
        head: &Bytes,
    ) -> Result<(Vec<Bytes>, Option<OwnedSemaphorePermit>), TaskError> {
        let permit_count = range.end.saturating_sub(range.start).min(self.max_buffered_bytes) as u32;
        let memory = self.memory_permits.clone().acquire_many_owned(permit_count).await.ok();
        let head_end = range.end.min(head.len() as u64);
        let head_chunk = (range.start < head_end).then(|| head.slice(range.start as usize..head_end as usize));
        let starts = (range.start.max(head_end)..range.end).step_by(RANGE_BYTES as usize);
        let chunks = try_join_all(starts.map(|start| async move {
            let _request = self.shared.request_permits.acquire().await;
            let range = start..range.end.min(start + RANGE_BYTES);
            let output = self.shared.worker.query.platform.read_object(location, Some(range)).await;
            output.map(|output| output.body).map_err(classify_cloud_error)
        }));
        Ok((head_chunk.into_iter().chain(chunks.await?).collect(), memory))
    }

    fn record_header(&self, producer: TaskId, header: &mut SliceHeader) {
        let mut received = self.shared.received.lock();
        if !received.seen_producers.insert((self.source.input_index, producer.task_index)) {
            return;
        }
        self.shared.worker.record_task_duration(producer.stage_index, header.task_ms);
        if let Some(addressed) = header.report.take()
            && (addressed.consumer, addressed.input_index) == (self.source.consumer, self.source.input_index)
        {
            received.report.merge_report(addressed.report);
        }
        if !header.result_parts.is_empty() {
            received.result_parts.insert(producer.task_index, std::mem::take(&mut header.result_parts));
        }
    }

    fn send_frames(
        &self,
        location: ObjectLocation,
        chunks: Vec<Bytes>,
        row_count: u64,
        memory: Option<OwnedSemaphorePermit>,
    ) {
        self.sender.unbounded_send(Frames { location, chunks: chunks.into_iter(), row_count, _memory: memory }).ok();
    }
}

/// Decodes on the executor's thread what a [`Fetcher`] reads on the invocation's.
struct InputStream {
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
                self.current = Some((frames, SliceDecoder::new(self.schema.clone())));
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
        let is_waiting = poll.is_pending() && !self.are_producers_committed.load(Ordering::Relaxed);
        let start_waiting = || [self.shared.wait_time.start_interval(), self.shared.worker.wait_time.start_interval()];
        self.wait_guards = is_waiting.then(start_waiting);
        poll.map(Result::transpose)
    }
}
