//! Decodes the RLE and bit-packing hybrid, which holds dictionary indices and definition levels.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::errors::{ParquetError, Result};

use super::bit_packing::{GROUP_LENGTH, create_truncation_error, read_varint, unpack_value, unpack_values};

/// A run of up to this length is written whole and then cut, which spares the branches of a loop of variable length.
pub(super) const SHORT_RUN_LENGTH: usize = 32;

#[derive(Clone, Copy)]
enum Run {
    Repeated(u32),
    /// The offset of the run's first group, and how many of its values have been consumed.
    Packed {
        offset: usize,
        consumed_count: usize,
    },
}

pub(super) struct HybridDecoder {
    bytes: Bytes,
    width: usize,
    next_header_offset: usize,
    run: Run,
    /// The values left in `run`.
    remaining_count: usize,
}

impl HybridDecoder {
    pub fn new(bytes: Bytes, width: usize) -> Result<Self> {
        if width > 32 {
            return Err(ParquetError::General(format!("dictionary indices have bit_width={width}")));
        }
        Ok(Self { bytes, width, next_header_offset: 0, run: Run::Repeated(0), remaining_count: 0 })
    }

    #[inline(always)]
    fn start_run_if_needed(&mut self) -> Result<()> {
        while self.remaining_count == 0 {
            let header = read_varint(&self.bytes, &mut self.next_header_offset)?;
            let (length, offset) = ((header >> 1).min(u32::MAX.into()) as usize, self.next_header_offset);
            if header & 1 == 1 {
                self.next_header_offset += length * self.width;
                self.remaining_count = length * GROUP_LENGTH;
                if self.next_header_offset > self.bytes.len() {
                    self.remaining_count = (self.bytes.len() - offset) * 8 / self.width;
                }
                self.run = Run::Packed { offset, consumed_count: 0 };
            } else {
                self.next_header_offset += self.width.div_ceil(8);
                let value = self.bytes.get(offset..self.next_header_offset).ok_or_else(create_truncation_error)?;
                self.run = Run::Repeated(match *value {
                    [byte] => byte.into(),
                    _ => value.iter().rfold(0, |value, &byte| value << 8 | u32::from(byte)),
                });
                self.remaining_count = length;
            }
        }
        Ok(())
    }

    /// Consumes up to `max_count` values of one run. Returns the run as it was before, and the count.
    #[inline(always)]
    fn consume_run(&mut self, max_count: usize) -> Result<(Run, usize)> {
        self.start_run_if_needed()?;
        let (run, count) = (self.run, max_count.min(self.remaining_count));
        self.remaining_count -= count;
        if let Run::Packed { consumed_count, .. } = &mut self.run {
            *consumed_count += count;
        }
        Ok((run, count))
    }

    pub fn skip_values(&mut self, mut count: usize) -> Result<()> {
        while count > 0 {
            count -= self.consume_run(count)?.1;
        }
        Ok(())
    }

    /// Consumes `count` values and returns their value, if they are all in one repeated run.
    pub fn take_repeated_value(&mut self, count: usize) -> Result<Option<u32>> {
        self.start_run_if_needed()?;
        Ok(match self.run {
            Run::Repeated(value) if self.remaining_count >= count => {
                self.remaining_count -= count;
                Some(value)
            }
            _ => None,
        })
    }

    pub fn append_values(&mut self, count: usize, output: &mut Vec<u32>) -> Result<()> {
        let end = output.len() + count;
        while output.len() < end {
            let start = output.len();
            match self.consume_run(end - start)? {
                (Run::Repeated(value), count @ ..=SHORT_RUN_LENGTH) => {
                    output.extend([value; SHORT_RUN_LENGTH]);
                    output.truncate(start + count);
                }
                (Run::Repeated(value), count) => output.resize(start + count, value),
                (Run::Packed { offset, consumed_count }, count) => {
                    let (bytes, width) = (&self.bytes[offset..], self.width);
                    // The first group may have been partly consumed.
                    let group_start = consumed_count.next_multiple_of(GROUP_LENGTH).min(consumed_count + count);
                    output.extend((consumed_count..group_start).map(|index| unpack_value(bytes, width, index) as u32));
                    let groups = &bytes[group_start / GROUP_LENGTH * width..];
                    unpack_values(groups, width, consumed_count + count - group_start, output);
                }
            }
        }
        Ok(())
    }
}

/// Decodes the definition levels of a flat, optional column. Returns `None` if no row is null.
pub(super) fn decode_validity(bytes: Bytes, row_count: usize) -> Result<Option<BooleanBuffer>> {
    let mut decoder = HybridDecoder::new(bytes, 1)?;
    let mut validity = BooleanBufferBuilder::new(0);
    while validity.len() < row_count {
        match decoder.consume_run(row_count - validity.len())? {
            (Run::Repeated(1), count) if count == row_count => return Ok(None),
            (Run::Repeated(level @ (0 | 1)), count) => validity.append_n(count, level == 1),
            (Run::Repeated(level), _) => {
                return Err(ParquetError::General(format!("definition level {level} exceeds 1")));
            }
            (Run::Packed { offset, .. }, count) => validity.append_packed_range(0..count, &decoder.bytes[offset..]),
        }
    }
    Ok(Some(validity.finish()).filter(|validity| validity.count_set_bits() < row_count))
}
