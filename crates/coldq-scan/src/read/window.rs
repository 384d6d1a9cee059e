//! Sizes a scan's read-ahead, and the number of requests that it may hold.
//!
//! A scan keeps its window full with the requests that its [`RateShare`] supplies, and reads through gaps where those are
//! too few. So the window decides how many unneeded bytes are read. It grows while the decoder waits and responses are
//! prompt. Once they queue, the link is saturated, and more bytes would only delay the needed ones.

use std::time::Duration;

use coldq_aws::RateShare;
use tokio::time::Instant;

const MIB: u64 = 1 << 20;
/// Small, because the first use of each MiB of memory costs about 1 ms in page faults.
const INITIAL_WINDOW_BYTES: u64 = 16 * MIB;
/// The first row groups of a scan for top rows often exclude all others.
const TOP_ROWS_WINDOW_BYTES: u64 = 2 * MIB;
const MIN_WINDOW_BYTES: u64 = 4 * MIB;
/// Over a second of a worker's sustained link, to ride out a slow request.
const MAX_WINDOW_BYTES: u64 = 96 * MIB;

const CONNECTION_BYTES_PER_SECOND: f64 = 55.0 * MIB as f64;
/// The first byte of the slowest among a few dozen requests.
const INITIAL_DELAY_SECONDS: f64 = 0.1;
/// A longer delay comes from a queue: it is three times the time that a hedged request takes.
const SATURATED_DELAY_SECONDS: f64 = 0.4;
/// Above this, the window shrinks even without gaps, because the requests of other queries wait in the same queue.
const CONGESTED_DELAY_SECONDS: f64 = 0.7;
/// A longer delay is usually a consumer that has paused, such as a join that reads its other input.
const MAX_DELAY_SECONDS: f64 = 2.0;
/// A longer backlog would make a [`RateShare`] exceed its planned rate.
const MAX_CREDIT_SECONDS: f64 = 0.45;

pub(super) struct PrefetchWindow {
    /// The most requested and fetched bytes that await decoding.
    byte_count: u64,
    max_byte_count: u64,
    /// How much later than an idle connection would have transferred them the recent units were decoded.
    delay_seconds: f64,
    /// True if the decoder has waited for the next unit.
    has_stalled: bool,
}

#[derive(Clone, Copy)]
pub(super) struct UnitArrival {
    arrival_time: Instant,
    fetch_delay_seconds: f64,
    /// True if the unit came promptly, while the decoder was waiting.
    is_prompt: bool,
}

/// Returns when `request_count` new requests for `byte_count` bytes would end, without latency or a limit on the link.
pub(super) fn estimate_arrival_time(share: &RateShare, request_count: usize, byte_count: u64) -> Instant {
    let request_count = request_count.max(1) as f64;
    let pacing_seconds = (request_count - share.count_available_requests()).max(0.0) / share.get_requests_per_second();
    let transfer_seconds = byte_count as f64 / request_count / CONNECTION_BYTES_PER_SECOND;
    Instant::now() + Duration::from_secs_f64(pacing_seconds + transfer_seconds)
}

impl PrefetchWindow {
    pub fn new(scan_bytes: u64, is_top_rows_scan: bool, request_worth_bytes: u64, max_byte_count: u64) -> Self {
        let max_byte_count = max_byte_count.min(MAX_WINDOW_BYTES);
        let is_small = is_top_rows_scan && scan_bytes > 4 * TOP_ROWS_WINDOW_BYTES;
        let byte_count = if is_small { TOP_ROWS_WINDOW_BYTES } else { INITIAL_WINDOW_BYTES.max(request_worth_bytes) };
        Self {
            byte_count: byte_count.min(max_byte_count),
            max_byte_count,
            delay_seconds: INITIAL_DELAY_SECONDS,
            has_stalled: false,
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the requests that `share` has, or gains before the window's current contents are decoded.
    pub fn count_affordable_requests(&self, share: &RateShare) -> f64 {
        share.count_available_requests() + share.get_requests_per_second() * self.delay_seconds.min(MAX_CREDIT_SECONDS)
    }

    pub fn record_stall(&mut self) {
        self.has_stalled = true;
    }

    /// `arrival_time` is the unit's result of [`estimate_arrival_time`]. A delay by 503s does not count, since it calls for
    /// larger requests, and so for a larger window.
    pub fn describe_arrival(&self, share: &RateShare, arrival_time: Instant) -> UnitArrival {
        let arrival_time = share.get_throttling_time().map_or(arrival_time, |time| time.max(arrival_time));
        let fetch_delay_seconds = arrival_time.elapsed().as_secs_f64();
        let is_prompt = self.has_stalled && fetch_delay_seconds < CONGESTED_DELAY_SECONDS;
        UnitArrival { arrival_time, fetch_delay_seconds, is_prompt }
    }

    pub fn record_decoded_unit(&mut self, unit_bytes: u64, needed_bytes: u64, arrival: UnitArrival) {
        let weight = (2.0 * unit_bytes as f64 / self.byte_count as f64).clamp(0.1, 0.7);
        let delay_seconds = arrival.arrival_time.elapsed().as_secs_f64().min(MAX_DELAY_SECONDS);
        self.delay_seconds += weight * (delay_seconds - self.delay_seconds);
        let has_stalled = std::mem::take(&mut self.has_stalled);
        let headroom = 1.0 - delay_seconds.max(self.delay_seconds) / SATURATED_DELAY_SECONDS;
        let byte_count = if has_stalled && self.byte_count < MIN_WINDOW_BYTES {
            3 * self.byte_count
        } else if (has_stalled || arrival.is_prompt) && headroom > 0.0 {
            self.byte_count + (2.0 * headroom * unit_bytes as f64) as u64
        } else if arrival.is_prompt && delay_seconds - arrival.fetch_delay_seconds > SATURATED_DELAY_SECONDS {
            // The link was idle behind one slow request.
            self.byte_count + needed_bytes
        } else {
            let gap_bytes = (-headroom).clamp(0.0, 1.0) * (unit_bytes - needed_bytes) as f64;
            let is_congested = arrival.fetch_delay_seconds.min(self.delay_seconds) > CONGESTED_DELAY_SECONDS;
            let excess_bytes = gap_bytes as u64 + if is_congested { needed_bytes / 2 } else { 0 };
            self.byte_count.saturating_sub(excess_bytes).max(MIN_WINDOW_BYTES.min(self.byte_count))
        };
        self.byte_count = byte_count.min(self.max_byte_count);
    }
}
