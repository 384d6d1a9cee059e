//! Parts of a response that are received only to save a request.

use std::ops::Range;

/// Sorted and disjoint offsets in a response body. Dropping them on arrival saves their copy, memory and page faults.
#[derive(Debug, Clone, Default)]
pub struct DiscardedRanges(pub Vec<Range<u64>>);

impl DiscardedRanges {
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// Appends the bytes of `data`, which starts at `offset` in the body, that are not discarded.
    pub(crate) fn append_retained_bytes(&self, offset: u64, data: &[u8], output: &mut Vec<u8>) {
        let convert_offset = |body_offset: u64| body_offset.saturating_sub(offset).min(data.len() as u64) as usize;
        let later_ranges = &self.0[self.0.partition_point(|range| range.end <= offset)..];
        let mut start = 0;
        for range in later_ranges.iter().take_while(|range| range.start < offset + data.len() as u64) {
            output.extend_from_slice(&data[start..convert_offset(range.start)]);
            start = convert_offset(range.end);
        }
        output.extend_from_slice(&data[start..]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_retained_bytes_do_not_depend_on_the_frame_size() {
        let ranges = DiscardedRanges(vec![0..1, 3..7, 7..8, 11..12]);
        for frame_bytes in 1..=12 {
            let mut output = Vec::new();
            for (index, frame) in b"-ab-----cde-".chunks(frame_bytes).enumerate() {
                ranges.append_retained_bytes((index * frame_bytes) as u64, frame, &mut output);
            }
            assert_eq!(output, b"abcde", "frame_bytes={frame_bytes}");
        }
    }
}
