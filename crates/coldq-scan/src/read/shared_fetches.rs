//! Lets the scans of one task fetch the same bytes once, as both sides of a self-join would otherwise fetch them.
//!
//! A scan offers each of its fetches to the other scans that have yet to read those rows. Any of them may drive it, so no
//! scan waits for another to be polled. Invariant: an offer has bytes of one version of one object, so using it or not
//! changes no row.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use coldq_catalog::{FetchedRanges, clip_ranges};
use datafusion::error::{DataFusionError, Result};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use itertools::{Itertools, chain};
use parking_lot::Mutex;

use super::prefetch::BufferReservation;
use super::request_budget::count_bytes;
use crate::{ScanFile, Split};

pub(super) type Fetch = BoxFuture<'static, Result<FetchedRanges>>;

/// The scans of one task. A worker adds it to the task's configuration.
#[derive(Debug, Default)]
pub struct TaskScans(Mutex<Vec<Weak<FetchOffers>>>);

/// A fetch that several scans hold. It must not own a scan's definition, which owns that scan's offers.
struct Offer {
    /// Sorted, disjoint and not empty.
    ranges: Vec<Range<u64>>,
    bytes: Shared<BoxFuture<'static, Result<FetchedRanges, Arc<DataFusionError>>>>,
    _reservation: BufferReservation,
}

impl Offer {
    fn get_end_offset(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    fn read_bytes(&self) -> Fetch {
        self.bytes.clone().map_err(DataFusionError::Shared).boxed()
    }
}

/// What one scan has yet to read of one file.
#[derive(Default)]
struct FileDemand {
    rows: Vec<Range<u64>>,
    /// The end of the bytes that the scan has requested.
    requested_offset: u64,
    offers: Vec<Arc<Offer>>,
}

/// The bucket, key and ETag.
type FileVersion = [String; 3];

fn get_file_version(bucket: &str, file: &ScanFile) -> FileVersion {
    [bucket, &file.key, &file.etag].map(str::to_owned)
}

/// The offers to one scan.
#[derive(Default)]
pub(crate) struct FetchOffers {
    task_scans: Arc<TaskScans>,
    files: Mutex<HashMap<FileVersion, FileDemand>>,
}

impl std::fmt::Debug for FetchOffers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("FetchOffers").finish_non_exhaustive()
    }
}

/// Returns the parts of `ranges` outside `removed_ranges`. Both are sorted and disjoint.
fn subtract_ranges(ranges: &[Range<u64>], removed_ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let list_gaps = |range: &Range<u64>| {
        let edges = clip_ranges(removed_ranges, range.clone()).flat_map(|part| [part.start, part.end]);
        chain!([range.start], edges, [range.end]).tuples().map(|(start, end)| start..end)
    };
    ranges.iter().flat_map(list_gaps).filter(|gap| !gap.is_empty()).collect()
}

/// The offered parts of one unit's ranges.
#[derive(Default)]
pub(super) struct AcceptedOffers(Vec<(Vec<Range<u64>>, Fetch)>);

impl AcceptedOffers {
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|(ranges, _)| count_bytes(ranges)).sum()
    }

    /// Adds the offered bytes to those of `own_fetch`.
    pub async fn complete_fetch(self, own_fetch: Fetch) -> Result<FetchedRanges> {
        let (ranges, fetches): (Vec<_>, Vec<_>) = self.0.into_iter().unzip();
        let (mut bytes, offered_bytes) = futures::try_join!(own_fetch, futures::future::try_join_all(fetches))?;
        std::iter::zip(offered_bytes, ranges).for_each(|(other, ranges)| bytes.add_ranges(&other, &ranges));
        Ok(bytes)
    }
}

impl FetchOffers {
    /// Adds a scan of `splits`, whose files are in `bucket`, to `task_scans`.
    pub fn register_scan(task_scans: Arc<TaskScans>, bucket: &str, splits: &[Split]) -> Arc<Self> {
        let mut files: HashMap<_, FileDemand> = HashMap::new();
        for splits in splits.chunk_by(|left, right| Arc::ptr_eq(&left.file, &right.file)) {
            files
                .entry(get_file_version(bucket, &splits[0].file))
                .or_default()
                .rows
                .extend(splits.iter().map(Split::get_rows));
        }
        let offers = Arc::new(Self { task_scans, files: Mutex::new(files) });
        offers.task_scans.0.lock().push(Arc::downgrade(&offers));
        offers
    }

    /// Returns the offered parts of `ranges`, and the other parts. It drops the offers that end with or before `ranges`.
    pub(super) fn accept_offers(
        &self,
        bucket: &str,
        file: &ScanFile,
        mut ranges: Vec<Range<u64>>,
    ) -> (AcceptedOffers, Vec<Range<u64>>) {
        let (mut files, mut accepted) = (self.files.lock(), AcceptedOffers::default());
        let Some(demand) = files.get_mut(&get_file_version(bucket, file)) else { return (accepted, ranges) };
        demand.requested_offset = demand.requested_offset.max(ranges.last().map_or(0, |range| range.end));
        for offer in &demand.offers {
            let parts = offer.ranges.iter().flat_map(|range| clip_ranges(&ranges, range.clone())).collect_vec();
            if !parts.is_empty() {
                ranges = subtract_ranges(&ranges, &parts);
                accepted.0.push((parts, offer.read_bytes()));
            }
        }
        demand.offers.retain(|offer| offer.get_end_offset() > demand.requested_offset);
        (accepted, ranges)
    }

    /// Offers `fetch`, which has `ranges` for `rows` of `file`, and returns the future with which this scan reads it.
    pub(super) fn offer_fetch(
        &self,
        bucket: &str,
        file: &ScanFile,
        rows: Range<u64>,
        ranges: &[Range<u64>],
        fetch: Fetch,
    ) -> Fetch {
        let (version, end_offset) = (get_file_version(bucket, file), ranges.last().map_or(0, |range| range.end));
        let has_demand = |demand: &FileDemand| {
            demand.requested_offset < end_offset
                && demand.rows.iter().any(|other| other.start < rows.end && rows.start < other.end)
        };
        let mut scans = self.task_scans.0.lock().iter().filter_map(Weak::upgrade).collect_vec();
        scans.retain(|scan| !std::ptr::eq(&**scan, self) && scan.files.lock().get(&version).is_some_and(has_demand));
        if scans.is_empty() {
            return fetch;
        }
        let offer = Arc::new(Offer {
            ranges: ranges.to_vec(),
            bytes: fetch.map_err(Arc::new).boxed().shared(),
            _reservation: BufferReservation::new(count_bytes(ranges)),
        });
        for scan in scans {
            scan.files.lock().entry(version.clone()).and_modify(|demand| demand.offers.push(Arc::clone(&offer)));
        }
        offer.read_bytes()
    }

    /// Drops all offers, and declines later ones.
    pub(super) fn end_scan(&self) {
        self.files.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtraction_keeps_the_parts_before_between_and_after_the_removed_ranges() {
        assert_eq!(subtract_ranges(&[0..10, 20..30, 40..50], &[2..4, 6..25, 40..50]), [0..2, 4..6, 25..30]);
    }
}
