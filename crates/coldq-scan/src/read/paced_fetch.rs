//! Sends the requests of one fetch, and merges those that remain if the store throttles them.
//!
//! A task plans its first requests for its query's share of a prefix's rate, and learns only from 503s that other
//! queries use that prefix too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldq_aws::ObjectStore;
use coldq_catalog::{FetchedRanges, clip_ranges};
use coldq_fragment::ScanCounters;
use datafusion::error::Result;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::request_budget::UnitLimits;
use super::{OpenFile, convert_error};

const RATE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Merging abandons the requests in flight, so the rate and the number of requests must both fall by this factor.
const MIN_MERGE_FACTOR: usize = 2;

impl OpenFile {
    /// Returns the bytes of `needed_ranges`, which are sorted and disjoint, and which `requests` cover.
    pub(super) async fn fetch_needed_ranges(
        &self,
        store: &dyn ObjectStore,
        counters: &ScanCounters,
        mut requests: Vec<Range<u64>>,
        needed_ranges: &[Range<u64>],
    ) -> Result<FetchedRanges> {
        let (reader, mut responses, mut missing_ranges) =
            (self.create_reader(store), Vec::new(), needed_ranges.to_vec());
        loop {
            let planned_rate = self.rate_share.get_requests_per_second();
            let mut open_indices = BTreeSet::from_iter(0..requests.len());
            let fetch_request = |index: usize| {
                reader.fetch_needed_ranges(&requests[index..=index], &missing_ranges).map(move |result| (index, result))
            };
            let mut fetches: FuturesUnordered<_> = (0..requests.len()).map(fetch_request).collect();
            let mut rate_check = Box::pin(sleep(RATE_CHECK_INTERVAL));
            let merged_plan = loop {
                tokio::select! {
                    biased;
                    fetch = fetches.next() => {
                        let Some((index, result)) = fetch else { return Ok(responses.into_iter().collect()) };
                        responses.push(result.map_err(convert_error)?);
                        open_indices.remove(&index);
                        counters.bytes_scanned.fetch_add(requests[index].end - requests[index].start, Ordering::Relaxed);
                    }
                    () = &mut rate_check => {
                        let open_requests = open_indices.iter().map(|&index| requests[index].clone());
                        if let Some(plan) = self.merge_requests(open_requests, &missing_ranges, planned_rate) {
                            break plan;
                        }
                        rate_check.set(sleep(RATE_CHECK_INTERVAL));
                    }
                }
            };
            drop(fetches);
            (requests, missing_ranges) = merged_plan;
        }
    }

    /// Returns fewer requests that take as long as `open_requests` would have at `planned_rate`, and the ranges that they
    /// are to fetch.
    #[expect(clippy::type_complexity)]
    fn merge_requests(
        &self,
        open_requests: impl ExactSizeIterator<Item = Range<u64>>,
        needed_ranges: &[Range<u64>],
        planned_rate: f64,
    ) -> Option<(Vec<Range<u64>>, Vec<Range<u64>>)> {
        let (open_count, slowdown) = (open_requests.len(), planned_rate / self.rate_share.get_requests_per_second());
        if slowdown < MIN_MERGE_FACTOR as f64 {
            return None;
        }
        let ranges = Vec::from_iter(open_requests.flat_map(|request| clip_ranges(needed_ranges, request)));
        let request_count = (open_count as f64 / slowdown) as usize;
        let limits = UnitLimits { request_count, ..UnitLimits::new(0, 0, self.compute_request_worth()) };
        let requests = limits.plan_requests(&ranges);
        (requests.len() * MIN_MERGE_FACTOR <= open_count).then_some((requests, ranges))
    }
}
