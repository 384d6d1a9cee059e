//! Fetches row groups ahead of the decoder, in order, within limits on requests and memory.
//!
//! While the filter leaves most row groups without a row, a unit fetches only the filter's columns at first.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use coldq_catalog::{FetchedRanges, RangePolicy, merge_ranges};
use datafusion::error::Result;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, Fuse, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::time::Instant;

use super::file_plan::{RowGroupPlan, plan_file};
use super::request_budget::{UnitLimits, count_bytes};
use super::row_group::RowGroupReader;
use super::window::{PrefetchWindow, UnitArrival, estimate_arrival_time};
use super::{OpenFile, ReadContext};
use crate::Split;

const MIB: u64 = 1 << 20;
/// A shorter scan requests everything at once, because a second round trip would be much of its time.
pub(crate) const MAX_SHORT_SCAN_BYTES: u64 = 64 * MIB;
const MAX_IN_FLIGHT_REQUEST_COUNT: usize = 96;
const CONCURRENT_FILE_COUNT: usize = 64;
const MAX_PLANNED_ROW_GROUP_COUNT: usize = 1024;
const MAX_UNIT_RANGE_COUNT: usize = 4096;
/// A unit with enough requests ends after this many bytes of its file, since the decoder waits for all of them.
const UNIT_EXTENT_BYTES: u64 = 8 * MIB;
const ADJACENT_RANGES: RangePolicy = RangePolicy { max_gap_bytes: 0, max_request_bytes: u64::MAX };
/// Two waiting requests, and more for this long, keep the rate share in use while the decoder is busy.
const MAX_BACKLOG_SECONDS: f64 = 0.3;
/// The estimated fraction of row groups with output rows is a mean over about this many.
const MAX_MATCH_SAMPLE_COUNT: f64 = 32.0;
/// Fetching the filter's columns first takes a second round trip, so it must cut the bytes to this fraction.
const MAX_FILTER_FIRST_FRACTION: f64 = 0.85;
/// Fetches are offered to the task's other scans only while less than this fraction of the read-ahead limit is in use.
const MAX_OFFERING_FRACTION: f64 = 0.75;

static PROCESS_BUFFERED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The share of a unit, or of an offer to other scans, in `PROCESS_BUFFERED_BYTES`.
pub(super) struct BufferReservation(u64);

impl BufferReservation {
    pub fn new(byte_count: u64) -> Self {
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
    file: Arc<OpenFile>,
    plans: VecDeque<RowGroupPlan>,
    limits: UnitLimits,
    phase: FetchPhase,
}

#[derive(PartialEq)]
enum FetchPhase {
    AllColumns,
    FilterColumns,
    /// All columns of the row groups in which the filter's columns had a match.
    MatchedRowGroups,
}

/// A unit whose requests have been sent.
struct StartedUnit {
    unit: FetchUnit,
    request_count: usize,
    needed_bytes: u64,
    arrival_time: Instant,
    reservation: BufferReservation,
}

pub(super) struct Prefetcher {
    context: Arc<ReadContext>,
    file_plans: Fuse<BoxStream<'static, Result<Vec<RowGroupPlan>>>>,
    planned: VecDeque<RowGroupPlan>,
    /// The bytes of all splits, before page pruning.
    scan_bytes: u64,
    /// The part of `scan_bytes` that units have taken.
    planned_bytes: u64,
    is_short: bool,
    window: PrefetchWindow,
    /// The fraction of recent row groups that had output rows.
    match_fraction: f64,
    match_sample_count: f64,
    /// True if `match_fraction` already includes the row group that is being decoded.
    is_match_recorded: bool,
    in_flight: FuturesUnordered<BoxFuture<'static, Result<(StartedUnit, FetchedRanges)>>>,
    fetched: BTreeMap<u64, (StartedUnit, Arc<FetchedRanges>, UnitArrival)>,
    started_unit_count: u64,
    consumed_unit_count: u64,
    started_bytes: u64,
    consumed_bytes: u64,
    in_flight_request_count: usize,
}

impl Prefetcher {
    pub fn new(context: Arc<ReadContext>, files: Vec<(Arc<OpenFile>, Vec<Split>)>) -> Self {
        let scan_bytes = files.iter().flat_map(|(_, splits)| splits).map(|split| split.byte_count).sum();
        let has_best_keys = files.iter().flat_map(|(_, splits)| splits).all(|split| split.best_key.is_some());
        let request_worth_bytes = files.first().map_or(0, |(file, _)| file.compute_request_worth());
        let file_context = Arc::clone(&context);
        let file_plans =
            futures::stream::iter(files).map(move |(file, splits)| plan_file(Arc::clone(&file_context), file, splits));
        let concurrent_file_count = if context.definition.limit.is_some() { 4 } else { CONCURRENT_FILE_COUNT };
        Self {
            window: PrefetchWindow::new(scan_bytes, has_best_keys, request_worth_bytes, context.max_buffered_bytes / 2),
            scan_bytes,
            planned_bytes: 0,
            is_short: !has_best_keys && scan_bytes <= MAX_SHORT_SCAN_BYTES.min(context.max_buffered_bytes / 2),
            context,
            file_plans: file_plans.buffered(concurrent_file_count).boxed().fuse(),
            match_fraction: 1.0,
            match_sample_count: 3.0,
            is_match_recorded: false,
            planned: VecDeque::new(),
            in_flight: FuturesUnordered::new(),
            fetched: BTreeMap::new(),
            started_unit_count: 0,
            consumed_unit_count: 0,
            started_bytes: 0,
            consumed_bytes: 0,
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
            while self.fetched.contains_key(&self.consumed_unit_count) {
                match self.take_row_group() {
                    None => self.poll_requests(context)?,
                    row_group => return Poll::Ready(Ok(row_group)),
                }
            }
            // A scan for top rows often needs only its first unit.
            if self.consumed_unit_count > 0 || self.context.top_rows.is_none() {
                self.window.record_stall();
            }
            if self.in_flight.is_empty() && self.file_plans.is_done() { Poll::Ready(Ok(None)) } else { Poll::Pending }
        })
        .await
    }

    pub fn record_row_group(&mut self, has_output_rows: bool) {
        if !self.is_match_recorded {
            self.record_match(has_output_rows);
        }
    }

    fn record_match(&mut self, has_output_rows: bool) {
        self.match_sample_count = MAX_MATCH_SAMPLE_COUNT.min(self.match_sample_count + 1.0);
        self.match_fraction += (f64::from(has_output_rows) - self.match_fraction) / self.match_sample_count;
    }

    /// Returns `None` if the next row group has turned out to be unnecessary.
    fn take_row_group(&mut self) -> Option<FetchedRowGroup> {
        let mut entry = self.fetched.first_entry()?;
        let (StartedUnit { unit, .. }, bytes, _) = entry.get_mut();
        let plan = unit.plans.pop_front().filter(|plan| !self.context.is_outranked(&plan.best_key));
        self.is_match_recorded = unit.phase == FetchPhase::MatchedRowGroups;
        let row_group = plan.map(|plan| FetchedRowGroup { plan, bytes: Arc::clone(bytes) });
        if unit.plans.is_empty() {
            let (StartedUnit { reservation, needed_bytes, .. }, _, arrival) = entry.remove();
            self.window.record_decoded_unit(reservation.0, needed_bytes, arrival);
            self.consumed_bytes += reservation.0;
            self.consumed_unit_count += 1;
        }
        row_group
    }

    /// Afterwards, row groups remain unstarted only while an earlier unit has not been consumed.
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Result<()> {
        loop {
            while self.planned.len() < MAX_PLANNED_ROW_GROUP_COUNT
                && let Poll::Ready(Some(plans)) = self.file_plans.poll_next_unpin(context)
            {
                self.planned.extend(plans?);
            }
            // A unit's requests count against the rate share once it is polled, so that precedes the next unit.
            match self.in_flight.poll_next_unpin(context) {
                Poll::Ready(Some(result)) => {
                    result.map(|(started, bytes)| self.receive_unit(started, Arc::new(bytes)))?
                }
                _ if !self.planned.is_empty() && self.has_capacity() => self.plan_unit(),
                _ => return Ok(()),
            }
        }
    }

    fn has_capacity(&self) -> bool {
        // Under a limit, the scan reads ahead only as much as it has already consumed without reaching the limit.
        let max_buffered_bytes = match self.context.definition.limit {
            Some(_) => self.consumed_bytes.clamp(1, self.window.get_byte_count()),
            // The window then limits only the gaps.
            None if self.is_short && self.consumed_bytes == 0 => self.window.get_byte_count() + self.planned_bytes,
            None => self.window.get_byte_count(),
        };
        let buffered_bytes = self.started_bytes - self.consumed_bytes;
        let share = &self.planned[0].file.rate_share;
        let backlog_seconds = (-share.count_available_requests() - 2.0) / share.get_requests_per_second();
        buffered_bytes < max_buffered_bytes
            && (buffered_bytes < 2 * UNIT_EXTENT_BYTES || backlog_seconds < MAX_BACKLOG_SECONDS)
            && (buffered_bytes == 0 || PROCESS_BUFFERED_BYTES.load(Ordering::Relaxed) < self.context.max_buffered_bytes)
            && self.in_flight_request_count < MAX_IN_FLIGHT_REQUEST_COUNT
            && self.fetched.len() + self.in_flight.len() < MAX_PLANNED_ROW_GROUP_COUNT
    }

    fn plan_unit(&mut self) {
        let (context, file) = (Arc::clone(&self.context), Arc::clone(&self.planned[0].file));
        let window_bytes = self.window.get_byte_count();
        let mut limits = UnitLimits::new(
            self.started_bytes.min(window_bytes.max(2 * UNIT_EXTENT_BYTES)),
            self.scan_bytes,
            file.compute_request_worth(),
        );
        let window_request_count = self.window.count_affordable_requests(&file.rate_share);
        let requests_per_byte = window_request_count / window_bytes as f64;
        let max_extent_bytes = limits.request_worth_bytes.min(window_bytes / 2);
        let (mut plans, mut ranges, mut needed_bytes) = (VecDeque::new(), Vec::new(), 0);
        let (mut start, mut end, mut extent_bytes) = (u64::MAX, 0, 0);
        // A unit with few requests takes further row groups, so that one request can span several.
        while (needed_bytes < limits.preferred_request_bytes && extent_bytes < UNIT_EXTENT_BYTES
            || extent_bytes < max_extent_bytes && requests_per_byte * (extent_bytes as f64) < 2.0)
            && ranges.len() < MAX_UNIT_RANGE_COUNT
            && let Some(plan) = self.planned.pop_front_if(|plan| Arc::ptr_eq(&plan.file, &file))
        {
            if context.is_outranked(&plan.best_key) {
                continue;
            }
            for range in plan.list_byte_ranges(&context) {
                (start, end) = (start.min(range.start), end.max(range.end));
                (needed_bytes, extent_bytes) = (needed_bytes + (range.end - range.start), end - start);
                ranges.push(range);
            }
            plans.push_back(plan);
        }
        let ranges = merge_ranges(ranges, ADJACENT_RANGES);
        // The last units use all requests, even if they do not fill the window.
        let remaining_bytes = self.scan_bytes.saturating_sub(self.planned_bytes).max(needed_bytes);
        let final_request_count =
            (window_request_count * needed_bytes as f64 / remaining_bytes as f64).round() as usize;
        limits.request_count = limits.choose_request_count(&ranges, requests_per_byte).max(final_request_count);
        self.planned_bytes += needed_bytes;
        let requests = limits.plan_requests(&ranges);
        let max_filter_bytes = (MAX_FILTER_FIRST_FRACTION - self.match_fraction) * count_bytes(&requests) as f64;
        let filter_ranges = (max_filter_bytes > 0.0 && context.is_filter_repeatable)
            .then(|| Vec::from_iter(plans.iter().flat_map(|plan| plan.list_filter_ranges(&context))))
            .filter(|ranges| (count_bytes(&limits.plan_requests(ranges)) as f64) < max_filter_bytes);
        let phase = if filter_ranges.is_some() { FetchPhase::FilterColumns } else { FetchPhase::AllColumns };
        let sequence_number = self.started_unit_count;
        self.started_unit_count += 1;
        self.start_unit(FetchUnit { sequence_number, file, plans, limits, phase }, filter_ranges.unwrap_or(ranges));
    }

    fn start_unit(&mut self, unit: FetchUnit, ranges: Vec<Range<u64>>) {
        let (definition, file) = (&self.context.definition, &unit.file);
        let (offers, ranges) = definition.fetch_offers.accept_offers(
            &definition.bucket,
            &file.file,
            merge_ranges(ranges, ADJACENT_RANGES),
        );
        let requests = unit.limits.plan_requests(&ranges);
        let (request_count, requested_bytes) = (requests.len(), count_bytes(&requests));
        let arrival_time = estimate_arrival_time(&file.rate_share, request_count, requested_bytes);
        let mut fetch = self.context.create_fetch(Arc::clone(file), requests, ranges.clone());
        let rows = unit.plans.iter().map(|plan| plan.first_row..plan.first_row + plan.row_count as u64);
        if let Some(rows) = rows.reduce(|first, next| first.start.min(next.start)..first.end.max(next.end))
            && ((PROCESS_BUFFERED_BYTES.load(Ordering::Relaxed) + 2 * requested_bytes) as f64)
                < MAX_OFFERING_FRACTION * self.context.max_buffered_bytes as f64
        {
            fetch = definition.fetch_offers.offer_fetch(&definition.bucket, &file.file, rows, &ranges, fetch);
        }
        let (needed_bytes, byte_count) =
            (count_bytes(&ranges) + offers.count_bytes(), requested_bytes + offers.count_bytes());
        let reservation = BufferReservation::new(byte_count);
        let started = StartedUnit { unit, request_count, needed_bytes, arrival_time, reservation };
        self.started_bytes += byte_count;
        self.in_flight_request_count += request_count;
        self.in_flight.push(offers.complete_fetch(fetch).map_ok(|bytes| (started, bytes)).boxed());
    }

    fn receive_unit(&mut self, started: StartedUnit, bytes: Arc<FetchedRanges>) {
        self.in_flight_request_count -= started.request_count;
        if started.unit.phase != FetchPhase::FilterColumns {
            let arrival = self.window.describe_arrival(&started.unit.file.rate_share, started.arrival_time);
            self.fetched.insert(started.unit.sequence_number, (started, bytes, arrival));
            return;
        }
        self.consumed_bytes += started.reservation.0;
        let mut unit = FetchUnit { phase: FetchPhase::MatchedRowGroups, ..started.unit };
        unit.plans.retain(|plan| {
            let row_group = FetchedRowGroup { plan: plan.clone(), bytes: Arc::clone(&bytes) };
            let may_match = RowGroupReader::new(Arc::clone(&self.context), row_group).may_have_output_rows();
            self.record_match(may_match);
            may_match
        });
        let ranges = unit.plans.iter().flat_map(|plan| plan.list_byte_ranges(&self.context)).collect();
        self.start_unit(unit, ranges);
    }
}

impl Drop for Prefetcher {
    fn drop(&mut self) {
        self.context.definition.fetch_offers.end_scan();
    }
}
