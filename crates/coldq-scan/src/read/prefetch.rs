//! Fetches row groups ahead of the decoder, in order, within limits on requests and memory.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use coldq_catalog::{FetchedRanges, fetch_ranges};
use datafusion::error::Result;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, Fuse, FuturesUnordered};
use futures::{FutureExt, StreamExt};

use super::file_plan::{RowGroupPlan, plan_file};
use super::request_budget::{UnitLimits, choose_request_bytes, count_bytes};
use super::{OpenFile, ReadContext};
use crate::{Split, convert_error};

const MIB: u64 = 1 << 20;
/// The window holds the requested and fetched bytes that await decoding. It starts small and grows only when the decoder
/// has to wait, because the first use of each MiB of memory costs about 1 ms in page faults.
const INITIAL_WINDOW_BYTES: u64 = 32 * MIB;
/// Over a second of a worker's link, to ride out a slow request.
const MAX_WINDOW_BYTES: u64 = 96 * MIB;
/// Concurrent requests share the link, so more would only delay the row group that the decoder needs next.
const MAX_IN_FLIGHT_BYTES: u64 = 64 * MIB;
const MAX_IN_FLIGHT_REQUEST_COUNT: usize = 96;
const CONCURRENT_FILE_COUNT: usize = 64;
const MAX_PLANNED_ROW_GROUP_COUNT: usize = 1024;
const MAX_UNIT_RANGE_COUNT: usize = 4096;
/// A unit with a smaller request budget takes further row groups, so that one request can span several.
const MIN_UNIT_FREE_REQUEST_COUNT: f64 = 3.0;

static PROCESS_BUFFERED_BYTES: AtomicU64 = AtomicU64::new(0);

/// A unit's share of `PROCESS_BUFFERED_BYTES`.
struct BufferReservation(u64);

impl BufferReservation {
    fn new(byte_count: u64) -> Self {
        PROCESS_BUFFERED_BYTES.fetch_add(byte_count, Ordering::Relaxed);
        Self(byte_count)
    }
}

impl Drop for BufferReservation {
    fn drop(&mut self) {
        PROCESS_BUFFERED_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

pub(super) struct FetchedRowGroup {
    pub plan: RowGroupPlan,
    pub bytes: Arc<FetchedRanges>,
}

/// Consecutive row groups of one file that are fetched together.
struct FetchUnit {
    sequence_number: u64,
    plans: VecDeque<RowGroupPlan>,
    byte_count: u64,
    request_count: usize,
    budget_seconds: f64,
    _reservation: BufferReservation,
}

pub(super) struct Prefetcher {
    context: Arc<ReadContext>,
    file_plans: Fuse<BoxStream<'static, Result<Vec<RowGroupPlan>>>>,
    planned: VecDeque<RowGroupPlan>,
    /// The bytes of all splits, before page pruning.
    scan_bytes: u64,
    window_bytes: u64,
    /// True if the decoder has waited for the next unit.
    has_stalled: bool,
    in_flight: FuturesUnordered<BoxFuture<'static, Result<(FetchUnit, FetchedRanges)>>>,
    fetched: BTreeMap<u64, (FetchUnit, Arc<FetchedRanges>)>,
    started_unit_count: u64,
    consumed_unit_count: u64,
    started_bytes: u64,
    consumed_bytes: u64,
    in_flight_bytes: u64,
    in_flight_request_count: usize,
}

impl Prefetcher {
    pub fn new(context: Arc<ReadContext>, files: Vec<(Arc<OpenFile>, Vec<Split>)>) -> Self {
        let scan_bytes = files.iter().flat_map(|(_, splits)| splits).map(|split| split.byte_count).sum();
        let file_context = Arc::clone(&context);
        let file_plans =
            futures::stream::iter(files).map(move |(file, splits)| plan_file(Arc::clone(&file_context), file, splits));
        let concurrent_file_count = if context.definition.limit.is_some() { 4 } else { CONCURRENT_FILE_COUNT };
        // A short scan requests everything at once, because a second round trip would be much of its time.
        let window_bytes = if scan_bytes <= MAX_IN_FLIGHT_BYTES { MAX_IN_FLIGHT_BYTES } else { INITIAL_WINDOW_BYTES };
        Self {
            window_bytes: window_bytes.min(context.max_buffered_bytes / 2),
            scan_bytes,
            context,
            file_plans: file_plans.buffered(concurrent_file_count).boxed().fuse(),
            has_stalled: false,
            planned: VecDeque::new(),
            in_flight: FuturesUnordered::new(),
            fetched: BTreeMap::new(),
            started_unit_count: 0,
            consumed_unit_count: 0,
            started_bytes: 0,
            consumed_bytes: 0,
            in_flight_bytes: 0,
            in_flight_request_count: 0,
        }
    }

    /// Collects finished requests and starts new ones, without waiting.
    pub async fn advance_requests(&mut self) -> Result<()> {
        poll_fn(|context| Poll::Ready(self.poll_requests(context))).await
    }

    /// Returns `None` after the last row group. Dropping the future loses nothing.
    pub async fn wait_for_row_group(&mut self) -> Result<Option<FetchedRowGroup>> {
        poll_fn(|context| {
            self.poll_requests(context)?;
            match self.take_row_group() {
                None if !self.in_flight.is_empty() || !self.file_plans.is_done() => {
                    self.has_stalled = true;
                    Poll::Pending
                }
                row_group => Poll::Ready(Ok(row_group)),
            }
        })
        .await
    }

    fn take_row_group(&mut self) -> Option<FetchedRowGroup> {
        let mut entry = self.fetched.first_entry().filter(|entry| *entry.key() == self.consumed_unit_count)?;
        let (unit, bytes) = entry.get_mut();
        let row_group = FetchedRowGroup { plan: unit.plans.pop_front()?, bytes: Arc::clone(bytes) };
        if unit.plans.is_empty() {
            let byte_count = entry.remove().0.byte_count;
            // The wait for the first unit is a round trip that no window could hide.
            if std::mem::take(&mut self.has_stalled) && self.consumed_unit_count > 0 {
                let max_window_bytes = MAX_WINDOW_BYTES.min(self.context.max_buffered_bytes / 2);
                self.window_bytes = (self.window_bytes + 2 * byte_count).min(max_window_bytes);
            }
            self.consumed_bytes += byte_count;
            self.consumed_unit_count += 1;
        }
        Some(row_group)
    }

    fn poll_requests(&mut self, context: &mut Context<'_>) -> Result<()> {
        loop {
            while self.planned.len() < MAX_PLANNED_ROW_GROUP_COUNT
                && let Poll::Ready(Some(plans)) = self.file_plans.poll_next_unpin(context)
            {
                self.planned.extend(plans?);
            }
            while !self.planned.is_empty() && self.has_capacity() {
                self.start_unit();
            }
            let Poll::Ready(Some(result)) = self.in_flight.poll_next_unpin(context) else { return Ok(()) };
            let (unit, bytes) = result?;
            if bytes.was_throttled {
                self.context.request_budget.record_throttling(unit.request_count, unit.budget_seconds);
            }
            self.in_flight_bytes -= unit.byte_count;
            self.in_flight_request_count -= unit.request_count;
            self.context.counters.bytes_scanned.fetch_add(unit.byte_count, Ordering::Relaxed);
            self.fetched.insert(unit.sequence_number, (unit, Arc::new(bytes)));
        }
    }

    fn has_capacity(&self) -> bool {
        // Under a limit, the scan reads ahead only as much as it has already consumed without reaching the limit.
        let max_buffered_bytes = match self.context.definition.limit {
            Some(_) => self.consumed_bytes.clamp(1, self.window_bytes),
            None => self.window_bytes,
        };
        let buffered_bytes = self.started_bytes - self.consumed_bytes;
        buffered_bytes < max_buffered_bytes
            && (buffered_bytes == 0 || PROCESS_BUFFERED_BYTES.load(Ordering::Relaxed) < self.context.max_buffered_bytes)
            && self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            && self.in_flight_request_count < MAX_IN_FLIGHT_REQUEST_COUNT
            && self.fetched.len() + self.in_flight.len() < MAX_PLANNED_ROW_GROUP_COUNT
    }

    fn start_unit(&mut self) {
        let available_bytes = self.started_bytes.min(self.window_bytes);
        let preferred_request_bytes = choose_request_bytes(available_bytes, self.scan_bytes);
        let (budget, max_unit_bytes) = (&self.context.request_budget, self.window_bytes.min(INITIAL_WINDOW_BYTES) / 2);
        let file = Arc::clone(&self.planned[0].file);
        let (mut plans, mut ranges, mut needed_bytes, mut budget_seconds) = (VecDeque::new(), Vec::new(), 0, 0.0);
        while (needed_bytes < preferred_request_bytes
            || (needed_bytes < max_unit_bytes
                && budget.count_free_requests(budget_seconds) < MIN_UNIT_FREE_REQUEST_COUNT))
            && ranges.len() < MAX_UNIT_RANGE_COUNT
            && let Some(plan) = self.planned.pop_front_if(|plan| Arc::ptr_eq(&plan.file, &file))
        {
            let plan_ranges = plan.list_byte_ranges(&self.context);
            needed_bytes += count_bytes(&plan_ranges);
            budget_seconds += plan.budget_seconds;
            ranges.extend(plan_ranges);
            plans.push_back(plan);
        }
        let limits = UnitLimits { budget_seconds, preferred_request_bytes, max_unneeded_bytes: max_unit_bytes };
        let requests = budget.plan_requests(ranges, limits);
        let byte_count = count_bytes(&requests);
        let unit = FetchUnit {
            sequence_number: self.started_unit_count,
            plans,
            byte_count,
            _reservation: BufferReservation::new(byte_count),
            request_count: requests.len(),
            budget_seconds,
        };
        self.started_unit_count += 1;
        self.started_bytes += unit.byte_count;
        self.in_flight_bytes += unit.byte_count;
        self.in_flight_request_count += unit.request_count;
        let store = Arc::clone(&self.context.store);
        let fetch = async move {
            let bytes = fetch_ranges(store.as_ref(), &file.location, &file.file.etag, requests).await;
            Ok((unit, bytes.map_err(convert_error)?))
        };
        self.in_flight.push(fetch.boxed());
    }
}
