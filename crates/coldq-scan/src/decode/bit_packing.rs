//! Reads varints and bit-packed integers, which Parquet stores in groups of 8, least significant bit first.

use parquet::errors::{ParquetError, Result};

#[cfg(target_arch = "x86_64")]
use super::avx2;

pub(super) const GROUP_LENGTH: usize = 8;

pub(super) fn create_truncation_error() -> ParquetError {
    ParquetError::EOF("a page ends before its last value".into())
}

#[inline]
pub(super) fn read_varint(bytes: &[u8], offset: &mut usize) -> Result<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.get(*offset).ok_or_else(create_truncation_error)?;
        *offset += 1;
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(ParquetError::General("a varint has more than 10 bytes".into()))
}

/// Returns the `index`th value of `width` bits, which is at most 64. Bits past the end of `bytes` are zero, because a
/// writer may omit the padding of the last group.
#[inline]
pub(super) fn unpack_value(bytes: &[u8], width: usize, index: usize) -> u64 {
    let rest = bytes.get(index * width / 8..).unwrap_or_default();
    let window = rest.first_chunk().copied().unwrap_or_else(|| pad_window(rest));
    (u128::from_le_bytes(window) >> (index * width % 8)) as u64 & u64::MAX.unbounded_shr(64 - width as u32)
}

#[cold]
fn pad_window(bytes: &[u8]) -> [u8; 16] {
    std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

/// Appends the first `count` values of `width` bits, which is at most 32.
#[inline]
pub(super) fn unpack_values(bytes: &[u8], width: usize, count: usize, output: &mut Vec<u32>) {
    let start = output.len();
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        unsafe { avx2::unpack_values(bytes, width, count, output) };
    }
    output.extend((output.len() - start..count).map(|index| unpack_value(bytes, width, index) as u32));
}

/// The state of a delta decoder. Sums wrap around, so their low bits are also right for a 32-bit column.
#[derive(Debug, Clone, Copy)]
pub(super) struct RunningSum {
    pub sum: i64,
    pub min_delta: i64,
}

/// Adds each of the first `count` deltas of `width` bits to `state`, and appends the sums.
#[inline]
pub(super) fn unpack_sums(bytes: &[u8], width: usize, count: usize, state: &mut RunningSum, output: &mut Vec<i64>) {
    let start = output.len();
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        unsafe { avx2::unpack_sums(bytes, width, count, state, output) };
    }
    output.extend((output.len() - start..count).map(|index| {
        state.sum = state.sum.wrapping_add((unpack_value(bytes, width, index) as i64).wrapping_add(state.min_delta));
        state.sum
    }));
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn read_bit_by_bit(bytes: &[u8], width: usize, index: usize) -> u64 {
        let get_bit = |position: usize| u64::from(bytes[position / 8] >> (position % 8) & 1);
        (0..width).map(|bit| get_bit(index * width + bit) << bit).sum()
    }

    #[test]
    fn every_width_is_unpacked_with_and_without_trailing_bytes() {
        let rng = &mut StdRng::seed_from_u64(0);
        for (width, count, trailing_bytes) in itertools::iproduct!(0..=64_usize, [0, 1, 8, 61, 128], [0, 7, 100]) {
            let bytes: Vec<u8> = (0..(count * width).div_ceil(8) + trailing_bytes).map(|_| rng.random()).collect();
            let expected = (0..count).map(|index| read_bit_by_bit(&bytes, width, index));
            if width <= 32 {
                let mut values = vec![7];
                unpack_values(&bytes, width, count, &mut values);
                assert!(values[1..].iter().map(|&value| u64::from(value)).eq(expected.clone()), "width={width}");
            }
            let RunningSum { mut sum, min_delta } = RunningSum { sum: rng.random(), min_delta: rng.random() };
            let (mut state, mut sums) = (RunningSum { sum, min_delta }, vec![7]);
            unpack_sums(&bytes, width, count, &mut state, &mut sums);
            let add_delta = |delta: u64| {
                sum = sum.wrapping_add(min_delta).wrapping_add(delta as i64);
                sum
            };
            assert_eq!(sums[1..], expected.map(add_delta).collect::<Vec<_>>(), "width={width} count={count}");
            assert_eq!(state.sum, sum, "width={width} count={count}");
        }
    }
}
