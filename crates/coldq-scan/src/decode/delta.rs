//! Decodes `DELTA_BINARY_PACKED`, unpacking and summing the deltas in one pass.

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};

use super::bit_packing::{GROUP_LENGTH, RunningSum, create_truncation_error, read_varint, unpack_sums};

/// Writers use 32 to 512. The limit bounds the memory that a corrupt header can demand.
const MAX_MINIBLOCK_LENGTH: usize = 1 << 20;

fn read_zigzag(bytes: &[u8], offset: &mut usize) -> Result<i64> {
    read_varint(bytes, offset).map(|encoded| ((encoded >> 1) ^ (encoded & 1).wrapping_neg()) as i64)
}

pub(super) struct DeltaDecoder {
    bytes: Bytes,
    offset: usize,
    miniblock_count: usize,
    miniblock_length: usize,
    /// The offsets of the current block's remaining bit widths.
    width_offsets: std::ops::Range<usize>,
    /// The values that are still packed.
    packed_count: usize,
    running_sum: RunningSum,
    /// Values that were unpacked with their miniblock, but not yet requested.
    pending: Vec<i64>,
}

impl DeltaDecoder {
    pub fn new(bytes: Bytes) -> Result<Self> {
        let mut offset = 0;
        let mut read_count = || read_varint(&bytes, &mut offset).map(|count| count as usize);
        let (block_length, miniblock_count, value_count) = (read_count()?, read_count()?, read_count()?);
        let first_value = read_zigzag(&bytes, &mut offset)?;
        let miniblock_length = block_length.checked_div(miniblock_count).unwrap_or(0);
        if !(1..=MAX_MINIBLOCK_LENGTH).contains(&miniblock_length) || !miniblock_length.is_multiple_of(GROUP_LENGTH) {
            let message = format!("a delta block of {block_length} values has {miniblock_count} miniblocks");
            return Err(ParquetError::General(message));
        }
        Ok(Self {
            bytes,
            offset,
            miniblock_count,
            miniblock_length,
            width_offsets: 0..0,
            packed_count: value_count.saturating_sub(1),
            running_sum: RunningSum { sum: first_value, min_delta: 0 },
            pending: vec![first_value; value_count.min(1)],
        })
    }

    pub fn append_values(&mut self, count: usize, output: &mut Vec<i64>) -> Result<()> {
        if count > self.pending.len().saturating_add(self.packed_count) {
            return Err(create_truncation_error());
        }
        let end = output.len() + count;
        output.extend(self.pending.drain(..count.min(self.pending.len())));
        while output.len() + self.miniblock_length <= end {
            self.unpack_miniblock(output)?;
        }
        if output.len() < end {
            let mut pending = std::mem::take(&mut self.pending);
            self.unpack_miniblock(&mut pending)?;
            output.extend(pending.drain(..end - output.len()));
            self.pending = pending;
        }
        Ok(())
    }

    #[inline(always)]
    fn unpack_miniblock(&mut self, output: &mut Vec<i64>) -> Result<()> {
        if self.width_offsets.is_empty() {
            self.running_sum.min_delta = read_zigzag(&self.bytes, &mut self.offset)?;
            self.width_offsets = self.offset..self.offset.saturating_add(self.miniblock_count);
            self.offset = self.width_offsets.end;
        }
        let width =
            self.width_offsets.next().and_then(|offset| self.bytes.get(offset)).ok_or_else(create_truncation_error)?;
        let (width, count) = (usize::from(*width), self.miniblock_length.min(self.packed_count));
        let packed = self.bytes.get(self.offset..).filter(|packed| packed.len() * 8 >= count * width);
        let packed = packed.ok_or_else(create_truncation_error)?;
        if width > 64 {
            return Err(ParquetError::General(format!("deltas have bit_width={width}")));
        }
        unpack_sums(packed, width, count, &mut self.running_sum, output);
        self.offset += self.miniblock_length / GROUP_LENGTH * width;
        self.packed_count -= count;
        Ok(())
    }
}
