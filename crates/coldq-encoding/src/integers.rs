//! Bit packing of 64-bit integers.
//!
//! A sequence is divided by its common step (a price tick, a lot size, a clock resolution) and cut into blocks. Each
//! block stores either its values or their differences, whichever spans fewer bits, as offsets from their minimum.
//! A sequence that packs badly is entropy coded or gets a dictionary instead. All arithmetic wraps, so every sequence round-trips.

use std::hint::select_unpredictable;

use crate::entropy::{decode_residuals, encode_residuals};
use crate::error::{ExchangeError, Result};
use crate::integer_format::{IntegerFormat, choose_format};
use crate::wire::{WireReader, write_signed_varint, write_varint};

/// Short blocks confine an outlier, such as the jump between two symbols, at a cost of about 3 header bytes each.
pub const BLOCK_LENGTH: usize = 64;
const DELTA_FLAG: u8 = 0x80;
/// The step that precedes a sequence of zeros, which has no blocks.
const ZERO_STEP: u64 = 0;

const PACKED_FORMAT: u8 = 0;
const ENTROPY_FORMAT: u8 = 1;
const DICTIONARY_FORMAT: u8 = 2;

/// Appends the encoding of `values`, which it uses as scratch space.
pub fn encode_integers(values: &mut [i64], output: &mut Vec<u8>) {
    let step = divide_by_common_step(values);
    write_varint(output, step);
    if step == ZERO_STEP {
        return;
    }
    match choose_format(values) {
        IntegerFormat::Packed => {
            output.push(PACKED_FORMAT);
            encode_blocks(values, output);
        }
        IntegerFormat::EntropyCoded(predictor) => {
            output.push(ENTROPY_FORMAT);
            encode_residuals(values, predictor, output);
        }
        IntegerFormat::Dictionary { mut entries, indices } => {
            output.push(DICTIONARY_FORMAT);
            write_varint(output, entries.len() as u64);
            encode_integers(&mut entries, output);
            encode_blocks(&indices, output);
        }
    }
}

fn encode_blocks(values: &[i64], output: &mut Vec<u8>) {
    let mut previous = values[0];
    write_signed_varint(output, previous);
    for block in values.chunks(BLOCK_LENGTH) {
        encode_block(block, previous, output);
        previous = block[block.len() - 1];
    }
}

pub fn decode_integers(reader: &mut WireReader, value_count: usize) -> Result<Vec<i64>> {
    decode_integers_with(reader, value_count, |value| value)
}

/// Converts each value while its block is in the CPU cache.
pub fn decode_integers_with<T>(
    reader: &mut WireReader,
    value_count: usize,
    convert_value: impl Fn(i64) -> T,
) -> Result<Vec<T>> {
    let step = reader.read_varint()?;
    if step == ZERO_STEP {
        return Ok((0..value_count).map(|_| convert_value(0)).collect());
    }
    let scale_value = |value: i64| convert_value(value.wrapping_mul(step as i64));
    match reader.read_byte()? {
        PACKED_FORMAT => decode_blocks(reader, value_count, step, &convert_value),
        ENTROPY_FORMAT => Ok(decode_residuals(reader, value_count)?.into_iter().map(scale_value).collect()),
        DICTIONARY_FORMAT => {
            let entry_count = reader.read_varint()? as usize;
            let entries = decode_integers(reader, entry_count)?;
            // The frame's checksum excludes an index without an entry.
            decode_blocks(reader, value_count, 1, |index| {
                scale_value(entries.get(index as usize).copied().unwrap_or(0))
            })
        }
        format => Err(ExchangeError::Corrupt(format!("a sequence of integers has format={format}"))),
    }
}

fn decode_blocks<T>(
    reader: &mut WireReader,
    value_count: usize,
    step: u64,
    convert_value: impl Fn(i64) -> T,
) -> Result<Vec<T>> {
    let mut previous = reader.read_signed_varint()?;
    let (mut values, mut block) = (Vec::with_capacity(value_count), [0; BLOCK_LENGTH]);
    while values.len() < value_count {
        let block_length = BLOCK_LENGTH.min(value_count - values.len());
        decode_block(reader, previous, block_length, &mut block)?;
        previous = block[block_length - 1];
        if step != 1 {
            block.iter_mut().for_each(|value| *value = value.wrapping_mul(step as i64));
        }
        values.extend(block[..block_length].iter().map(|&value| convert_value(value)));
    }
    Ok(values)
}

fn compute_gcd(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}

/// Divides multiples of a constant by one shift and one multiplication with the inverse of its odd part.
struct ExactDivisor {
    shift: u32,
    inverse: u64,
    max_quotient: u64,
}

impl ExactDivisor {
    fn new(divisor: u64) -> Self {
        let shift = divisor.trailing_zeros();
        let odd_part = divisor >> shift;
        // Newton's iteration doubles the number of correct low bits, starting from 3.
        let inverse =
            (0..5).fold(odd_part, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(odd_part.wrapping_mul(inverse))));
        Self { shift, inverse, max_quotient: u64::MAX / divisor }
    }

    fn is_divisor_of(&self, value: i64) -> bool {
        value.unsigned_abs().wrapping_mul(self.inverse).rotate_right(self.shift) <= self.max_quotient
    }

    fn divide(&self, multiple: i64) -> i64 {
        (multiple >> self.shift).wrapping_mul(self.inverse as i64)
    }
}

/// Divides `values` by their greatest common divisor, and returns it.
fn divide_by_common_step(values: &mut [i64]) -> u64 {
    let Some(first_index) = values.iter().position(|&value| value != 0) else {
        return ZERO_STEP;
    };
    let mut step = values[first_index].unsigned_abs();
    let mut divisor = ExactDivisor::new(step);
    for &value in &values[first_index..] {
        if !divisor.is_divisor_of(value) {
            step = compute_gcd(step, value.unsigned_abs());
            divisor = ExactDivisor::new(step);
        }
        if step == 1 {
            return 1;
        }
    }
    values.iter_mut().for_each(|value| *value = divisor.divide(*value));
    step
}

fn count_span_bits(min: i64, max: i64) -> u32 {
    64 - (max.wrapping_sub(min) as u64).leading_zeros()
}

/// `i64::min` may compile to a branch, which random values mispredict.
fn widen_bounds((min, max): (i64, i64), value: i64) -> (i64, i64) {
    (select_unpredictable(value < min, value, min), select_unpredictable(value > max, value, max))
}

/// Fills `deltas`, and returns the bounds of the values of `block` and those of their differences.
#[inline(always)]
fn compute_bounds(block: &[i64], previous: i64, deltas: &mut [i64; BLOCK_LENGTH]) -> [(i64, i64); 2] {
    let [(mut min, mut max), (mut min_delta, mut max_delta)] = [(i64::MAX, i64::MIN); 2];
    let mut predecessor = previous;
    for (&value, delta) in block.iter().zip(deltas) {
        *delta = value.wrapping_sub(predecessor);
        predecessor = value;
        (min, max) = widen_bounds((min, max), value);
        (min_delta, max_delta) = widen_bounds((min_delta, max_delta), *delta);
    }
    [(min, max), (min_delta, max_delta)]
}

/// Returns the bits for each value of `block`, with its header.
pub fn estimate_packed_bits(block: &[i64], previous: i64) -> f32 {
    let [value_bits, delta_bits] =
        compute_bounds(block, previous, &mut [0; _]).map(|(min, max)| count_span_bits(min, max));
    let bit_width = value_bits.min(delta_bits) as f32;
    bit_width + (12.0 + bit_width) / block.len() as f32
}

fn encode_block(block: &[i64], previous: i64, output: &mut Vec<u8>) {
    let mut deltas = [0; BLOCK_LENGTH];
    let [(min, max), (min_delta, max_delta)] = compute_bounds(block, previous, &mut deltas);
    let (value_bits, delta_bits) = (count_span_bits(min, max), count_span_bits(min_delta, max_delta));
    if delta_bits < value_bits {
        output.push(delta_bits as u8 | DELTA_FLAG);
        write_signed_varint(output, min_delta);
        pack_bits(&deltas[..block.len()], min_delta, delta_bits, output);
    } else {
        output.push(value_bits as u8);
        write_signed_varint(output, min.wrapping_sub(previous));
        pack_bits(block, min, value_bits, output);
    }
}

/// Leaves arbitrary values after the first `value_count`.
fn decode_block(
    reader: &mut WireReader,
    previous: i64,
    value_count: usize,
    block: &mut [i64; BLOCK_LENGTH],
) -> Result<()> {
    let header = reader.read_byte()?;
    let bit_width = usize::from(header & !DELTA_FLAG);
    if bit_width > 64 {
        return Err(ExchangeError::Corrupt(format!("a block has bit_width={bit_width}")));
    }
    let base = reader.read_signed_varint()?;
    unpack_bits(reader.remaining, bit_width, block);
    reader.read_bytes((value_count * bit_width).div_ceil(8))?;
    if header & DELTA_FLAG == 0 {
        let min = previous.wrapping_add(base);
        block.iter_mut().for_each(|value| *value = value.wrapping_add(min));
    } else {
        let mut predecessor = previous;
        for value in block {
            predecessor = predecessor.wrapping_add(value.wrapping_add(base));
            *value = predecessor;
        }
    }
    Ok(())
}

/// Calls `$function::<W>` with the constant `W` that equals `$bit_width`, which is 1 to 64.
macro_rules! call_with_bit_width {
    ($function:ident $arguments:tt, $bit_width:expr) => {
        call_with_bit_width!($function $arguments, $bit_width, 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22
            23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58
            59 60 61 62 63 64)
    };
    ($function:ident $arguments:tt, $bit_width:expr, $($width:literal)*) => {
        match $bit_width {
            $($width => $function::<$width> $arguments,)*
            _ => {}
        }
    };
}

/// Eight values take a whole number of bytes, so every shift within such a group is a constant.
const GROUP_LENGTH: usize = 8;
/// Room for a block of 64-bit values, and for the words that an access to its last group touches.
type PackedBlock = [u8; BLOCK_LENGTH * 8 + 8];

fn pack_bits(values: &[i64], base: i64, bit_width: u32, output: &mut Vec<u8>) {
    let mut offsets = [0; BLOCK_LENGTH];
    offsets.iter_mut().zip(values).for_each(|(offset, value)| *offset = value.wrapping_sub(base) as u64);
    let mut packed: PackedBlock = [0; _];
    call_with_bit_width!(pack_block(&offsets, &mut packed), bit_width);
    output.extend_from_slice(&packed[..(values.len() * bit_width as usize).div_ceil(8)]);
}

fn pack_block<const BIT_WIDTH: usize>(values: &[u64; BLOCK_LENGTH], packed: &mut PackedBlock) {
    for (group_index, group) in values.as_chunks::<GROUP_LENGTH>().0.iter().enumerate() {
        let mut words = [0u64; GROUP_LENGTH + 1];
        for (index, value) in group.iter().enumerate() {
            let (word_index, shift) = (index * BIT_WIDTH / 64, index * BIT_WIDTH % 64);
            words[word_index] |= value << shift;
            if shift + BIT_WIDTH > 64 {
                words[word_index + 1] |= value >> (64 - shift);
            }
        }
        let (targets, _) = packed[group_index * BIT_WIDTH..].as_chunks_mut();
        for (target, word) in targets.iter_mut().zip(&words[..BIT_WIDTH.div_ceil(8)]) {
            *target = word.to_le_bytes();
        }
    }
}

/// `packed` may continue after the block.
fn unpack_bits(packed: &[u8], bit_width: usize, values: &mut [i64; BLOCK_LENGTH]) {
    if bit_width == 0 {
        return values.fill(0);
    }
    let mut padded: PackedBlock;
    let packed = match packed.first_chunk() {
        Some(packed) => packed,
        None => {
            padded = [0; _];
            padded[..packed.len()].copy_from_slice(packed);
            &padded
        }
    };
    call_with_bit_width!(unpack_block(packed, values), bit_width);
}

fn unpack_block<const BIT_WIDTH: usize>(packed: &PackedBlock, values: &mut [i64; BLOCK_LENGTH]) {
    for (group_index, group) in values.as_chunks_mut::<GROUP_LENGTH>().0.iter_mut().enumerate() {
        let (words, _) = packed[group_index * BIT_WIDTH..][..BIT_WIDTH.next_multiple_of(8)].as_chunks();
        for (index, value) in group.iter_mut().enumerate() {
            let (word_index, shift) = (index * BIT_WIDTH / 64, index * BIT_WIDTH % 64);
            let mut bits = u64::from_le_bytes(words[word_index]) >> shift;
            if shift + BIT_WIDTH > 64 {
                bits |= u64::from_le_bytes(words[word_index + 1]) << (64 - shift);
            }
            *value = (bits & u64::MAX >> (64 - BIT_WIDTH)) as i64;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn assert_round_trip(values: &[i64]) -> usize {
        let mut encoded = Vec::new();
        encode_integers(&mut values.to_vec(), &mut encoded);
        let mut reader = WireReader { remaining: &encoded };
        assert_eq!(decode_integers(&mut reader, values.len()).unwrap(), values);
        assert!(reader.remaining.is_empty());
        encoded.len()
    }

    #[test]
    fn every_bit_width_length_and_step_round_trips() {
        let mut rng = StdRng::seed_from_u64(1);
        for shift in 0..64 {
            for length in [0, 1, 2, 63, 64, 65, 200] {
                for step in [1, 2, 7, 100, 1 << 40] {
                    let mut values: Vec<i64> =
                        (0..length).map(|_| (rng.random::<i64>() >> shift).wrapping_mul(step)).collect();
                    assert_round_trip(&values);
                    values.sort_unstable();
                    assert_round_trip(&values);
                }
            }
        }
    }

    #[test]
    fn extreme_values_round_trip() {
        let extremes = [i64::MIN, i64::MIN + 1, -1, 0, 1, i64::MAX];
        for first in extremes {
            for second in extremes {
                assert_round_trip(&[first, second, first]);
            }
        }
    }

    #[test]
    fn sorted_hashes_take_little_more_than_their_entropy() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut hashes: Vec<i64> = (0..8192).map(|_| rng.random::<i64>() >> 12).collect();
        hashes.chunks_mut(256).for_each(<[i64]>::sort_unstable);
        // The entropy is 52 - 8 + 1.44 bits.
        assert!(8 * assert_round_trip(&hashes) < 46 * hashes.len());
    }

    #[test]
    fn a_few_wide_values_take_the_bits_of_their_indices() {
        let mut rng = StdRng::seed_from_u64(1);
        let entries: [i64; 8] = rng.random();
        let values: Vec<i64> = (0..4096).map(|_| entries[rng.random_range(0..8)] / 6 * 6).collect();
        assert!(8 * assert_round_trip(&values) < 4 * values.len());
    }

    #[test]
    fn common_step_and_slope_take_no_bits() {
        let timestamps: Vec<i64> = (0..6400).map(|index| 1_700_000_000_000_000_000 + index * 1000).collect();
        assert!(assert_round_trip(&timestamps) < 250);
    }
}
