//! Chooses the number and size of a scan's requests.
//!
//! Short requests in parallel deliver the first row group soonest and read no unneeded bytes. But a prefix serves only
//! 5,500 reads a second to all tasks together, and a day has 45,000 small row groups. So a task reads through the smallest
//! gaps, as many as keep its window full with the requests of its [`RateShare`].

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use coldq_aws::{RateShare, StorageClass};
use coldq_catalog::{RangePolicy, clip_ranges, merge_ranges};
use coldq_protocol::cost::{LINK_BYTES_PER_SECOND, PREFIX_READS_PER_SECOND};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::{ScanFile, Split};

const MIB: u64 = 1 << 20;
/// One connection needs 18 ms for this, less than the median time to the first byte.
const MIN_REQUEST_BYTES: u64 = MIB;
const STEADY_REQUEST_BYTES: u64 = 8 * MIB;
const MAX_REQUEST_BYTES: u64 = 32 * MIB;
/// Gaps are read through, the smallest first, until they add this fraction to the needed bytes.
const FREE_GAP_FRACTION: f64 = 0.1;
/// A request's own headers outweigh the lower size of a gap, and its CPU time and price the upper one.
const FREE_GAP_BYTES: Range<u64> = 4 << 10..128 << 10;

/// What a worker's CPU can receive and decode while its link has burst allowance.
const MAX_SCAN_BYTES_PER_SECOND: f64 = 4.0 * LINK_BYTES_PER_SECOND;
/// Leaves room for hedges and repeated tasks.
const PLANNED_RATE_FRACTION: f64 = 0.9;
/// More requests would cost a task more CPU time than the gaps that they skip.
const MAX_REQUESTS_PER_SECOND: f64 = 1000.0;

pub(crate) fn get_prefix(file: &ScanFile) -> &str {
    file.key.rsplit_once('/').map_or("", |(prefix, _)| prefix)
}

/// A task's fraction of the request rate of each prefix that it reads.
pub(crate) type RateFractions = BTreeMap<String, f32>;

/// Divides the rate of each prefix among `tasks`, given as their splits, in proportion to their likely requests.
pub(crate) fn divide_request_rates<'a>(tasks: impl IntoIterator<Item = &'a [Split]>) -> Vec<RateFractions> {
    let estimate_requests = |split: &'a Split| {
        (get_prefix(&split.file), split.estimate_row_group_count().max(1) + split.byte_count / STEADY_REQUEST_BYTES)
    };
    let sum_runs = |left: (&'a str, u64), right: (&'a str, u64)| {
        if left.0 == right.0 { Ok((left.0, left.1 + right.1)) } else { Err((left, right)) }
    };
    let tasks = tasks
        .into_iter()
        .map(|splits| splits.iter().map(estimate_requests).coalesce(sum_runs).into_grouping_map().sum());
    let tasks: Vec<HashMap<&str, u64>> = tasks.collect();
    let totals = tasks.iter().flatten().map(|(prefix, count)| (*prefix, *count)).into_grouping_map().sum();
    let compute_fraction = |(prefix, count): (&&str, &u64)| (prefix.to_string(), *count as f32 / totals[prefix] as f32);
    tasks.iter().map(|counts| counts.iter().map(compute_fraction).collect()).collect()
}

/// The rate shares that all executions of a scan in one task use.
#[derive(Debug, Default)]
pub(crate) struct RequestBudget {
    /// The task has a prefix that is missing here to itself.
    fractions: RateFractions,
    shares: Mutex<HashMap<String, Arc<RateShare>>>,
}

impl RequestBudget {
    pub fn new(fractions: RateFractions) -> Arc<Self> {
        Arc::new(Self { fractions, shares: Mutex::default() })
    }

    pub fn get_share(&self, file: &ScanFile) -> Arc<RateShare> {
        let prefix = get_prefix(file);
        let fraction = f64::from(self.fractions.get(prefix).copied().unwrap_or(1.0));
        let rate = MAX_REQUESTS_PER_SECOND.min(fraction * PLANNED_RATE_FRACTION * PREFIX_READS_PER_SECOND);
        Arc::clone(self.shares.lock().entry(prefix.to_owned()).or_insert_with(|| RateShare::new(rate)))
    }
}

pub(super) fn count_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Returns the most unneeded bytes to read instead of waiting for one more request.
pub(super) fn compute_request_worth(share: &RateShare, storage_class: StorageClass) -> u64 {
    let link_bytes = MAX_SCAN_BYTES_PER_SECOND / share.get_requests_per_second();
    // Without fees this is NaN, which `min` ignores.
    let priced_bytes = storage_class.compute_retrieval_dollars(1, 0) / storage_class.compute_retrieval_dollars(0, 1);
    MAX_REQUEST_BYTES.min(link_bytes.min(priced_bytes) as u64)
}

/// Bounds on the requests for one fetch unit.
#[derive(Debug, Clone, Copy)]
pub(super) struct UnitLimits {
    pub request_count: usize,
    /// The request size to use if `request_count` suffices.
    pub preferred_request_bytes: u64,
    /// Gaps up to this size are read through even if `request_count` suffices.
    pub free_gap_bytes: u64,
    /// See [`compute_request_worth`].
    pub request_worth_bytes: u64,
}

impl UnitLimits {
    /// `window_bytes` is the part of the prefetch window in use, which should hold several requests. The transfer of
    /// the last request overlaps with nothing, so it is also kept to a small part of `scan_bytes`.
    pub fn new(window_bytes: u64, scan_bytes: u64, request_worth_bytes: u64) -> Self {
        Self {
            request_count: usize::MAX,
            preferred_request_bytes: (window_bytes / 6)
                .min(scan_bytes / 24)
                .clamp(MIN_REQUEST_BYTES, STEADY_REQUEST_BYTES),
            free_gap_bytes: (scan_bytes / 128).clamp(FREE_GAP_BYTES.start, FREE_GAP_BYTES.end),
            request_worth_bytes,
        }
    }

    /// Returns the fewest requests for `ranges` that use up `requests_per_byte` for the bytes that they read.
    pub fn choose_request_count(self, ranges: &[Range<u64>], requests_per_byte: f64) -> usize {
        let extent_bytes = ranges.last().map_or(0, |last| last.end - ranges[0].start);
        let is_too_few = |&request_count: &usize| {
            let byte_count = count_bytes(&Self { request_count, ..self }.plan_requests(ranges));
            request_count as f64 + 0.5 < requests_per_byte * byte_count as f64
        };
        let max_count = ranges.len() + (extent_bytes / self.preferred_request_bytes) as usize;
        1 + Vec::from_iter(1..max_count).partition_point(is_too_few)
    }

    /// Returns sorted requests that cover `ranges`. They exceed `request_count` where a gap is not worth reading.
    pub fn plan_requests(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let runs = merge_ranges(
            ranges.to_vec(),
            RangePolicy { max_gap_bytes: self.free_gap_bytes, max_request_bytes: u64::MAX },
        );
        let get_gap = |index: &usize| runs[index + 1].start - runs[*index].end;
        let free_bytes = (count_bytes(&runs) as f64 * FREE_GAP_FRACTION) as u64;
        let (mut spans, mut gap_bytes) = (runs.clone(), 0);
        // Among similar gaps, the order of reversed bits spreads the open ones evenly, so no request is much longer.
        let order_gaps = |index: &usize| ((get_gap(index) as f64).log(1.5) as u32, index.reverse_bits());
        for (closed_count, index) in (0..runs.len().saturating_sub(1)).sorted_by_cached_key(order_gaps).enumerate() {
            gap_bytes += get_gap(&index);
            let is_affordable = get_gap(&index) <= self.request_worth_bytes && gap_bytes <= MAX_REQUEST_BYTES;
            if gap_bytes > free_bytes && (runs.len() - closed_count <= self.request_count || !is_affordable) {
                break;
            }
            spans[index].end = runs[index + 1].start;
        }
        let mut max_request_bytes = self.preferred_request_bytes;
        loop {
            let requests = merge_ranges(spans.clone(), RangePolicy { max_gap_bytes: 0, max_request_bytes });
            if requests.len() <= self.request_count.max(1) || max_request_bytes >= self.request_worth_bytes {
                let trim_request = |request| clip_ranges(&runs, request).reduce(|first, last| first.start..last.end);
                return requests.into_iter().filter_map(trim_request).collect();
            }
            max_request_bytes += max_request_bytes / 2;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the request count and the MiB for three chunks of 7 MiB in all, with gaps of 1 and 10 MiB.
    fn plan_chunks(request_count: usize, request_worth_bytes: u64) -> (usize, u64) {
        let limits = UnitLimits { request_count, ..UnitLimits::new(0, 0, request_worth_bytes) };
        let requests = limits.plan_requests(&[0..4 * MIB, 5 * MIB..6 * MIB, 16 * MIB..18 * MIB]);
        (requests.len(), count_bytes(&requests) / MIB)
    }

    #[test]
    fn requests_grow_and_then_span_gaps_as_fewer_are_available() {
        assert_eq!([9, 3, 2, 0].map(|count| plan_chunks(count, 32 * MIB)), [(7, 7), (3, 7), (2, 8), (1, 18)]);
    }

    #[test]
    fn a_gap_is_not_read_if_waiting_is_faster_or_its_bytes_have_a_price() {
        let plan_with =
            |rate, storage_class| plan_chunks(1, compute_request_worth(&RateShare::new(rate), storage_class)).1;
        assert_eq!(plan_with(10.0, StorageClass::Standard), 18);
        assert_eq!(plan_with(50.0, StorageClass::Standard), 8);
        assert_eq!(plan_with(10.0, StorageClass::InfrequentAccess), 7);
    }
}
