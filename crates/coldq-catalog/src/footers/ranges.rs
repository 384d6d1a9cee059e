//! Parallel ranged reads of one object.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use coldq_aws::{DiscardedRanges, GetOptions, ObjectLocation, ObjectStore, RateShare};
use futures::future::try_join_all;
use itertools::{Itertools, chain};

use crate::{CatalogError, Result};

/// Trades requests against unneeded bytes and against the bandwidth of one connection.
#[derive(Debug, Clone, Copy)]
pub struct RangePolicy {
    /// Ranges that are at most this far apart are read together.
    pub max_gap_bytes: u64,
    /// A longer range is read in equal parts.
    pub max_request_bytes: u64,
}

impl RangePolicy {
    pub const METADATA: Self = Self { max_gap_bytes: 32 << 10, max_request_bytes: 1 << 20 };
}

/// Returns the sorted requests that cover `ranges`.
pub fn merge_ranges(mut ranges: Vec<Range<u64>>, policy: RangePolicy) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_near = next.start <= previous.end + policy.max_gap_bytes;
        if is_near {
            previous.end = previous.end.max(next.end);
        }
        is_near
    });
    let divide_range = |range: Range<u64>| {
        let length = range.end - range.start;
        let part_length = length.div_ceil(length.div_ceil(policy.max_request_bytes));
        range.clone().step_by(part_length as usize).map(move |start| start..range.end.min(start + part_length))
    };
    ranges.into_iter().flat_map(divide_range).collect()
}

/// Returns the parts of `ranges`, which are sorted and disjoint, that lie in `bounds`.
pub fn clip_ranges(ranges: &[Range<u64>], bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (ranges[ranges.partition_point(|range| range.end <= bounds.start)..].iter())
        .take_while(move |range| range.start < bounds.end)
        .map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end))
}

/// Parts of an object, addressed by their offsets in it.
#[derive(Debug, Clone, Default)]
pub struct FetchedRanges {
    /// Sorted by offset and disjoint.
    parts: Vec<(u64, Bytes)>,
}

/// The items must be disjoint.
impl FromIterator<Self> for FetchedRanges {
    fn from_iter<I: IntoIterator<Item = Self>>(items: I) -> Self {
        Self { parts: items.into_iter().flat_map(|item| item.parts).sorted_by_key(|(offset, _)| *offset).collect() }
    }
}

impl FetchedRanges {
    fn get_byte_count(&self) -> u64 {
        self.parts.iter().map(|(_, bytes)| bytes.len() as u64).sum()
    }

    /// Adds the bytes that `other` has of `ranges`, which are sorted, and disjoint from each other and from the present parts.
    pub fn add_ranges(&mut self, other: &Self, ranges: &[Range<u64>]) {
        for (offset, bytes) in &other.parts {
            let slice_part = |part: Range<u64>| {
                (part.start, bytes.slice((part.start - offset) as usize..(part.end - offset) as usize))
            };
            self.parts.extend(clip_ranges(ranges, *offset..offset + bytes.len() as u64).map(slice_part));
        }
        self.parts.sort_by_key(|(offset, _)| *offset);
    }

    /// Returns the bytes from `offset` to the end of the response that holds it.
    pub fn get_contiguous_bytes(&self, offset: u64) -> Option<Bytes> {
        let (start, bytes) = self.parts[..self.parts.partition_point(|(start, _)| *start <= offset)].last()?;
        let skipped = (offset - start) as usize;
        (skipped < bytes.len()).then(|| bytes.slice(skipped..))
    }

    /// Returns `None` if a part of `range` was not fetched. Copies only if `range` spans several responses.
    pub fn get_bytes(&self, range: Range<u64>) -> Option<Bytes> {
        let length = range.end.checked_sub(range.start)? as usize;
        let first = if length == 0 { Bytes::new() } else { self.get_contiguous_bytes(range.start)? };
        if first.len() >= length {
            return Some(first.slice(..length));
        }
        let mut joined = BytesMut::with_capacity(length.min(self.get_byte_count() as usize));
        while joined.len() < length {
            let next = self.get_contiguous_bytes(range.start + joined.len() as u64)?;
            joined.extend_from_slice(&next[..next.len().min(length - joined.len())]);
        }
        Some(joined.freeze())
    }
}

/// Reads one version of one object.
#[derive(Clone, Copy)]
pub struct ObjectReader<'a> {
    pub store: &'a dyn ObjectStore,
    pub location: &'a ObjectLocation,
    pub etag: &'a str,
    pub size: u64,
    pub rate_share: Option<&'a Arc<RateShare>>,
}

impl ObjectReader<'_> {
    /// Sends one request.
    pub async fn fetch_range(self, range: Range<u64>) -> Result<Bytes> {
        self.send_request(range, DiscardedRanges::default()).await
    }

    async fn send_request(self, range: Range<u64>, discarded_ranges: DiscardedRanges) -> Result<Bytes> {
        let expected_bytes = range.end - range.start - discarded_ranges.count_bytes();
        let (if_match, ticket) = (Some(self.etag.to_owned()), self.rate_share.map(RateShare::take_ticket));
        let output = self
            .store
            .get_object(
                self.location,
                GetOptions {
                    if_match,
                    ticket,
                    discarded_ranges,
                    is_bulk: true,
                    ..GetOptions::from_range(range.clone())
                },
            )
            .await;
        let output = output.map_err(|error| CatalogError::from_pinned_read(self.location, error))?;
        if output.body.len() as u64 != expected_bytes {
            let cause = format!("byte range {range:?} ends past the file size of {}", output.object_size);
            return Err(CatalogError::corrupt_file(self.location, cause));
        }
        Ok(output.body)
    }

    /// Sends all `requests`, a result of [`merge_ranges`], at once.
    pub async fn fetch_ranges(self, requests: Vec<Range<u64>>) -> Result<FetchedRanges> {
        self.fetch_needed_ranges(&requests, &requests).await
    }

    /// Like [`Self::fetch_ranges`], but keeps only the bytes of `needed_ranges`, which are sorted and disjoint.
    pub async fn fetch_needed_ranges(
        self,
        requests: &[Range<u64>],
        needed_ranges: &[Range<u64>],
    ) -> Result<FetchedRanges> {
        let fetch_parts = |request: Range<u64>| async move {
            let parts = Vec::from_iter(clip_ranges(needed_ranges, request.clone()));
            let edges = chain!([request.start], parts.iter().flat_map(|part| [part.start, part.end]), [request.end]);
            let gaps = edges.map(|offset| offset - request.start).tuples().map(|(start, end)| start..end);
            let discarded_ranges = DiscardedRanges(gaps.filter(|gap| !gap.is_empty()).collect());
            let mut body = self.send_request(request, discarded_ranges).await?;
            Result::<_>::Ok(
                parts.iter().map(|part| (part.start, body.split_to((part.end - part.start) as usize))).collect_vec(),
            )
        };
        Ok(FetchedRanges {
            parts: itertools::concat(try_join_all(requests.iter().cloned().map(fetch_parts).collect_vec()).await?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_ranges_are_merged_and_long_ranges_are_divided() {
        let policy = RangePolicy { max_gap_bytes: 5, max_request_bytes: 40 };
        let requests = merge_ranges(vec![100..190, 15..20, 0..10, 3..4, 50..50, 26..30], policy);
        assert_eq!(requests, [0..20, 26..30, 100..130, 130..160, 160..190]);
    }

    #[test]
    fn bytes_are_joined_across_responses_but_not_across_gaps() {
        let parts = [(10, "abc"), (13, "def"), (20, "x")].map(|(offset, text)| (offset, Bytes::from(text)));
        let fetched = FetchedRanges { parts: parts.to_vec() };
        assert_eq!(fetched.get_bytes(11..15).unwrap(), "bcde");
        assert_eq!(fetched.get_bytes(20..21).unwrap(), "x");
        assert_eq!(fetched.get_bytes(15..21), None);
        assert_eq!(fetched.get_bytes(9..11), None);
    }
}
