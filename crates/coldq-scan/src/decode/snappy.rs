//! Decompresses Snappy's raw format, with a fast path for pages of 8-byte values.
//!
//! In such a page nearly every value is a literal of its low bytes, and a copy of the high bytes of an earlier value.
//! A general decoder stores the two separately, and each following copy then waits for both stores to reach the cache.
//! This one merges them in a register, so the processor forwards one whole store to the next load. It takes 0.55 to 0.9 of the time of
//! the `snap` crate on timestamps, and up to twice the time on other pages, which it therefore leaves to that crate.

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};

use super::bit_packing::{create_truncation_error, read_varint};

/// Short elements are copied as blocks of this size, and the next element overwrites the excess.
const BLOCK_BYTES: usize = 16;
const MAX_COPY_BYTES: usize = 64;
/// A copy of `MAX_COPY_BYTES` has 3 bytes.
const MAX_COMPRESSION_RATIO: usize = 22;
/// The fast path is abandoned after this many elements outside pairs, plus one for each 16 bytes that pairs have given.
const MAX_INITIAL_ELEMENT_COUNT: usize = 64;

/// Returns `prefix`, followed by the contents of `stream`.
pub(super) fn decompress_snappy(prefix: &[u8], stream: &[u8]) -> Result<Bytes> {
    if stream.is_empty() {
        return Ok(Bytes::copy_from_slice(prefix));
    }
    let mut offset = 0;
    let stated_bytes = read_varint(stream, &mut offset)? as usize;
    if stated_bytes > stream.len() * MAX_COMPRESSION_RATIO {
        return Err(create_truncation_error());
    }
    let mut page = vec![0; prefix.len() + stated_bytes + MAX_COPY_BYTES];
    page[..prefix.len()].copy_from_slice(prefix);
    let output = &mut page[prefix.len()..];
    if decode_elements(&stream[offset..], output) != Some(stated_bytes) {
        snap::raw::Decoder::new()
            .decompress(stream, output)
            .map_err(|error| ParquetError::General(error.to_string()))?;
    }
    page.truncate(prefix.len() + stated_bytes);
    Ok(page.into())
}

/// Returns the decompressed length, or `None` if `input` has few pairs, is invalid or exceeds `output`.
fn decode_elements(mut input: &[u8], output: &mut [u8]) -> Option<usize> {
    let mut position = 0;
    let mut element_budget = MAX_INITIAL_ELEMENT_COUNT;
    loop {
        let start = position;
        while let Some(length) = decode_pair(&mut input, output, position) {
            position += length;
        }
        element_budget = (element_budget + (position - start) / 16).checked_sub(1)?;
        let Some(&tag) = input.split_off_first() else { return Some(position) };
        let high_bits = usize::from(tag >> 2);
        position += match tag & 3 {
            0 if high_bits < 60 => write_literal(&mut input, high_bits + 1, output.get_mut(position..)?)?,
            0 => {
                let length = take_integer(&mut input, high_bits - 59)? + 1;
                write_literal(&mut input, length, output.get_mut(position..)?)?
            }
            1 => write_copy(output, position, high_bits >> 3 << 8 | take_integer(&mut input, 1)?, 4 + high_bits % 8)?,
            2 => write_copy(output, position, take_integer(&mut input, 2)?, high_bits + 1)?,
            _ => write_copy(output, position, take_integer(&mut input, 4)?, high_bits + 1)?,
        };
    }
}

/// Decodes a literal and a 2-byte copy element to `position`, if `input` starts with such a pair of at most 8 bytes of
/// output. Returns that length.
#[inline(always)]
fn decode_pair(input: &mut &[u8], output: &mut [u8], position: usize) -> Option<usize> {
    let pair = input.first_chunk::<9>().filter(|pair| pair[0] & !0b1100 == 0)?;
    let literal_bytes = usize::from(pair[0] >> 2) + 1;
    let copy_tag = usize::from(pair[literal_bytes + 1]);
    let length = literal_bytes + 4 + (copy_tag >> 2) % 8;
    let distance = copy_tag >> 5 << 8 | usize::from(pair[literal_bytes + 2]);
    if copy_tag & 3 != 1 || length > 8 {
        return None;
    }
    let (written, unwritten) = output.split_at_mut_checked(position)?;
    let copied = u64::from_le_bytes(*written[position.checked_sub(distance)?..].first_chunk()?);
    let literal = u64::from_le_bytes(*pair.last_chunk()?);
    let copy_mask = u64::MAX << (8 * literal_bytes);
    *unwritten.first_chunk_mut()? = (copied & copy_mask | literal & !copy_mask).to_le_bytes();
    *input = &input[literal_bytes + 3..];
    Some(length)
}

#[inline(always)]
fn take_integer(input: &mut &[u8], byte_count: usize) -> Option<usize> {
    Some(input.split_off(..byte_count)?.iter().rfold(0, |value, &byte| value << 8 | usize::from(byte)))
}

/// Returns `length`.
#[inline(always)]
fn write_literal(input: &mut &[u8], length: usize, output: &mut [u8]) -> Option<usize> {
    match (input.first_chunk::<BLOCK_BYTES>(), output.first_chunk_mut()) {
        (Some(source), Some(target)) if length <= BLOCK_BYTES => *target = *source,
        _ => output.get_mut(..length)?.copy_from_slice(input.get(..length)?),
    }
    *input = &input[length..];
    Some(length)
}

/// Repeats the `distance` bytes before `position`. Returns `length`.
#[inline(always)]
fn write_copy(output: &mut [u8], position: usize, distance: usize, length: usize) -> Option<usize> {
    let bytes = output.get_mut(position.checked_sub(distance)?..position + MAX_COPY_BYTES)?;
    match distance {
        0 => return None,
        _ if distance >= length.min(BLOCK_BYTES) => copy_blocks::<BLOCK_BYTES>(bytes, distance, length),
        8.. => copy_blocks::<8>(bytes, distance, length),
        _ => {
            // A multiple of the period is a period too.
            copy_blocks::<1>(bytes, distance, 8);
            let period = usize::from([0_u8, 8, 8, 9, 8, 10, 12, 14][distance]);
            copy_blocks::<8>(&mut bytes[distance + 8 - period..], period, length.saturating_sub(8));
        }
    }
    Some(length)
}

/// Copies at least one block of `N` bytes.
#[inline(always)]
fn copy_blocks<const N: usize>(bytes: &mut [u8], distance: usize, length: usize) {
    let mut offset = 0;
    loop {
        bytes.copy_within(offset..offset + N, offset + distance);
        offset += N;
        if offset >= length {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns timestamps with steps of up to `step_bits`, and a few repetitions of every short period among them.
    fn create_page(rng: &mut SmallRng, step_bits: u32) -> Vec<u8> {
        let (mut page, mut value) = (Vec::new(), rng.random::<u64>() / 2);
        for index in 1..rng.random_range(500..3000) {
            value += rng.random_range(0..1 << step_bits);
            page.extend(value.to_le_bytes());
            if index % 100 == 0 {
                let period = rng.random_range(1..20);
                (0..rng.random_range(0..100)).for_each(|_| page.push(page[page.len() - period]));
            }
        }
        page
    }

    #[test]
    fn timestamps_take_the_fast_path() {
        let page = create_page(&mut SmallRng::seed_from_u64(0), 20);
        let (stream, mut offset) = (snap::raw::Encoder::new().compress_vec(&page).unwrap(), 0);
        read_varint(&stream, &mut offset).unwrap();
        assert_eq!(decode_elements(&stream[offset..], &mut vec![0; page.len() + MAX_COPY_BYTES]), Some(page.len()));
    }

    #[test]
    fn intact_and_damaged_pages_have_the_result_of_the_library() {
        for seed in 0..300 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut stream = snap::raw::Encoder::new().compress_vec(&create_page(&mut rng, seed as u32 % 40)).unwrap();
            for _ in 0..10 {
                for stream in [&stream[..], &stream[..stream.len() - rng.random_range(1..12)]] {
                    let expected =
                        snap::raw::Decoder::new().decompress_vec(stream).map(|page| [b"ab", &page[..]].concat());
                    assert!(decompress_snappy(b"ab", stream).ok() == expected.ok().map(Bytes::from), "seed={seed}");
                }
                let index = rng.random_range(0..stream.len());
                stream[index] ^= 1 << rng.random_range(0..8);
            }
        }
    }
}
