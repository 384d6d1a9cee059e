//! Chooses the number and size of a scan's requests.
//!
//! Short requests in parallel deliver the first row group soonest and read no unneeded bytes. But a prefix serves only
//! 5,500 reads a second to all tasks together, so each of 2,000 tasks gets fewer than 3. A task therefore has a budget:
//! its share of that rate, over the time that it spends on the prefix anyway. A request beyond the budget delays the
//! task by the inverse of its rate, and that delay is weighed against the time for longer requests and unneeded bytes.

use std::collections::HashMap;
use std::ops::Range;

use coldq_catalog::{RangePolicy, merge_ranges};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::Split;

const MIB: u64 = 1 << 20;
/// One connection needs 18 ms for this, less than the median time to the first byte.
const MIN_REQUEST_BYTES: u64 = MIB;
const STEADY_REQUEST_BYTES: u64 = 8 * MIB;
const MAX_REQUEST_BYTES: u64 = 32 * MIB;
/// Gaps are read through, the smallest first, until they add this fraction to the needed bytes.
const FREE_GAP_FRACTION: f64 = 0.1;
/// A request's own headers and CPU time outweigh a gap of this size.
const FREE_GAP_BYTES: u64 = 4 << 10;

/// 90% of S3's documented rate, which leaves room for hedges.
const PREFIX_READS_PER_SECOND: f64 = 0.9 * 5500.0;
/// Unneeded bytes also cost CPU time and shared links, while a throttled request only waits. Tasks therefore plan for
/// this multiple of the rate. `journal/scan-requests.md` compares 1, 2 and 4.
const OVERSUBSCRIPTION_FACTOR: f64 = 4.0;
/// The prefix's burst of one second, and the time over which the tasks of a wide stage start.
const BURST_SECONDS: f64 = 1.5;
const MIN_REQUESTS_PER_SECOND: f64 = 1.0;
/// What one task achieves with all its concurrent requests.
const MAX_REQUESTS_PER_SECOND: f64 = 2000.0;
const CONNECTION_BYTES_PER_SECOND: f64 = 55.0 * MIB as f64;
/// A worker's sustained link, and about the rate at which a query consumes compressed bytes.
const LINK_BYTES_PER_SECOND: f64 = 75.0 * MIB as f64;
/// The share of a row group's bytes that its page index is assumed to exclude.
const EXPECTED_PRUNED_FRACTION: f64 = 0.75;

pub(crate) fn get_prefix(split: &Split) -> &str {
    split.file.key.rsplit_once('/').map_or("", |(prefix, _)| prefix)
}

/// Returns the number of tasks that read the busiest prefix. `tasks` has the splits of each task.
pub(crate) fn count_tasks_per_prefix<'a>(tasks: impl IntoIterator<Item = &'a [Split]>) -> u32 {
    let prefixes = tasks.into_iter().flat_map(|splits| splits.iter().map(get_prefix).dedup().unique());
    prefixes.counts().into_values().max().unwrap_or(1) as u32
}

pub(super) fn count_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Returns for each of `files`, given as its splits, the seconds of the task's request rate that it may use.
pub(super) fn allot_budget_seconds(files: &[&[Split]]) -> Vec<f64> {
    let count_file_bytes = |splits: &[Split]| 1.0 + splits.iter().map(|split| split.byte_count).sum::<u64>() as f64;
    let mut prefix_bytes: HashMap<&str, f64> = HashMap::new();
    for splits in files {
        *prefix_bytes.entry(get_prefix(&splits[0])).or_default() += count_file_bytes(splits);
    }
    let allot_seconds = |splits: &&[Split]| {
        count_file_bytes(splits) * (BURST_SECONDS / prefix_bytes[get_prefix(&splits[0])] + 1.0 / LINK_BYTES_PER_SECOND)
    };
    files.iter().map(allot_seconds).collect()
}

/// Bounds on the requests for one fetch unit.
#[derive(Debug, Clone, Copy)]
pub(super) struct UnitLimits {
    pub budget_seconds: f64,
    /// The request size to use if the budget suffices.
    pub preferred_request_bytes: u64,
    pub max_unneeded_bytes: u64,
}

/// `available_bytes` is the part of the prefetch window in use, which should hold several requests. The transfer of
/// the last request overlaps with nothing, so it is also kept to a small part of `scan_bytes`.
pub(super) fn choose_request_bytes(available_bytes: u64, scan_bytes: u64) -> u64 {
    (available_bytes / 4).min(scan_bytes / 24).clamp(MIN_REQUEST_BYTES, STEADY_REQUEST_BYTES)
}

/// One task's share of a prefix's request rate.
#[derive(Debug)]
pub(super) struct RequestBudget {
    requests_per_second: Mutex<f64>,
}

impl RequestBudget {
    pub fn new(prefix_task_count: u32) -> Self {
        let rate = OVERSUBSCRIPTION_FACTOR * PREFIX_READS_PER_SECOND / f64::from(prefix_task_count);
        Self { requests_per_second: Mutex::new(rate.min(MAX_REQUESTS_PER_SECOND)) }
    }

    /// Other queries share the prefix, or the bucket has not scaled yet. The rate falls to half of the throttled one.
    pub fn record_throttling(&self, request_count: usize, budget_seconds: f64) {
        let mut rate = self.requests_per_second.lock();
        *rate = rate.min((request_count as f64 / budget_seconds / 2.0).max(MIN_REQUESTS_PER_SECOND));
    }

    pub fn count_free_requests(&self, budget_seconds: f64) -> f64 {
        *self.requests_per_second.lock() * budget_seconds
    }

    fn compute_delay_seconds(&self, request_count: usize, budget_seconds: f64) -> f64 {
        (request_count as f64 / *self.requests_per_second.lock() - budget_seconds).max(0.0)
    }

    /// Returns true if pruning the pages of `chunk_count` chunks with `byte_count` bytes is likely to save time.
    /// The index takes one request, and the pages of each chunk another.
    pub fn is_page_index_worthwhile(&self, chunk_count: usize, byte_count: u64, budget_seconds: f64) -> bool {
        self.compute_delay_seconds(1 + chunk_count, budget_seconds)
            < EXPECTED_PRUNED_FRACTION * byte_count as f64 / LINK_BYTES_PER_SECOND
    }

    /// Returns sorted requests that cover `ranges`.
    pub fn plan_requests(&self, ranges: Vec<Range<u64>>, limits: UnitLimits) -> Vec<Range<u64>> {
        let policy =
            RangePolicy { max_gap_bytes: choose_free_gap(&ranges), max_request_bytes: limits.preferred_request_bytes };
        let preferred = merge_ranges(ranges, policy);
        if preferred.len() <= 1 || self.compute_delay_seconds(preferred.len(), limits.budget_seconds) == 0.0 {
            return preferred;
        }
        let estimate_seconds = |requests: &Vec<Range<u64>>| {
            let longest_bytes = requests.iter().map(|range| range.end - range.start).max().unwrap_or(0);
            self.compute_delay_seconds(requests.len(), limits.budget_seconds)
                + longest_bytes as f64 / CONNECTION_BYTES_PER_SECOND
                + count_bytes(requests) as f64 / LINK_BYTES_PER_SECOND
        };
        let list_sizes = |first: u64| {
            std::iter::successors(Some(first), |bytes| Some(bytes * 3 / 2))
                .take_while(|&bytes| bytes <= MAX_REQUEST_BYTES)
        };
        let policies = list_sizes(FREE_GAP_BYTES)
            .cartesian_product(list_sizes(limits.preferred_request_bytes))
            .map(|(max_gap_bytes, max_request_bytes)| RangePolicy { max_gap_bytes, max_request_bytes });
        let max_byte_count = count_bytes(&preferred) + limits.max_unneeded_bytes;
        let candidates = policies.map(|policy| merge_ranges(preferred.clone(), policy));
        (candidates.filter(|requests| count_bytes(requests) <= max_byte_count))
            .min_by(|left, right| estimate_seconds(left).total_cmp(&estimate_seconds(right)))
            .unwrap_or(preferred)
    }
}

/// Returns the widest gap between `ranges` that is read through whatever the budget.
fn choose_free_gap(ranges: &[Range<u64>]) -> u64 {
    let sorted = ranges.iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start);
    let gaps = sorted.tuple_windows().map(|(left, right)| right.start.saturating_sub(left.end)).sorted();
    let mut remaining_bytes = (count_bytes(ranges) as f64 * FREE_GAP_FRACTION) as u64;
    for gap in gaps.filter(|&gap| gap > FREE_GAP_BYTES) {
        match remaining_bytes.checked_sub(gap) {
            Some(rest) => remaining_bytes = rest,
            None => return gap - 1,
        }
    }
    u64::MAX / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: UnitLimits =
        UnitLimits { budget_seconds: 0.8, preferred_request_bytes: MIB, max_unneeded_bytes: 32 * MIB };

    /// Returns the request count and the MiB for three chunks of 7 MiB in all, with gaps of 1 and 10 MiB.
    fn plan_chunks(budget: &RequestBudget, limits: UnitLimits) -> (usize, u64) {
        let requests = budget.plan_requests(vec![0..4 * MIB, 5 * MIB..6 * MIB, 16 * MIB..18 * MIB], limits);
        (requests.len(), count_bytes(&requests) / MIB)
    }

    #[test]
    fn requests_grow_and_then_span_gaps_as_more_tasks_share_the_prefix() {
        let plans = [1, 5200, 8000, 40_000].map(|task_count| plan_chunks(&RequestBudget::new(task_count), LIMITS));
        assert_eq!(plans, [(7, 7), (3, 8), (2, 8), (1, 18)]);
    }

    #[test]
    fn unneeded_bytes_stay_within_their_limit() {
        let limits = UnitLimits { max_unneeded_bytes: 2 * MIB, ..LIMITS };
        assert_eq!(plan_chunks(&RequestBudget::new(40_000), limits), (2, 8));
    }

    #[test]
    fn throttling_halves_the_requests() {
        let budget = RequestBudget::new(1);
        budget.record_throttling(7, LIMITS.budget_seconds);
        assert_eq!(plan_chunks(&budget, LIMITS), (3, 8));
    }

    #[test]
    fn the_page_index_is_skipped_if_its_requests_cost_more_than_the_pruned_bytes() {
        assert!(RequestBudget::new(400).is_page_index_worthwhile(8, 10 * MIB, 1.0));
        assert!(!RequestBudget::new(8000).is_page_index_worthwhile(8, 10 * MIB, 1.0));
        assert!(RequestBudget::new(8000).is_page_index_worthwhile(8, 500 * MIB, 1.0));
    }
}
