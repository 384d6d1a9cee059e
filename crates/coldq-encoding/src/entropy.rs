//! Entropy coding of integers whose magnitudes vary, such as the gaps between ticks or between sorted hashes.
//!
//! Bit packing gives each value the width of the largest in its block. Here each *residual*, the difference from a base or
//! from the previous value, is a Huffman code for its sign and bit length, and its bits below the leading one. Codes and
//! bits are separate streams, so that only the short codes depend on each other.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hint::select_unpredictable;

use crate::error::{ExchangeError, Result};
use crate::wire::{WireReader, write_signed_varint, write_sized_bytes, write_varint};

/// A symbol is a bit length of 0 to 63, plus 64 for a negative residual.
const SYMBOL_COUNT: usize = 128;
const MAX_CODE_BITS: u32 = 9;
const CODES_PER_WORD: usize = (u64::BITS / MAX_CODE_BITS) as usize;
/// The lengths and the padding of the two streams.
const HEADER_BITS: f32 = 128.0;
/// A symbol in the table, and on average one more that a sample has missed.
const BITS_PER_SAMPLED_SYMBOL: f32 = 32.0;
/// What whole-bit codes, and the bias of a small sample, add to its entropy.
const EXCESS_BITS_PER_VALUE: f32 = 0.2;

/// What is subtracted from each value.
#[derive(Debug, Clone, Copy)]
pub enum Predictor {
    Base(i64),
    PreviousValue,
}

#[inline(always)]
fn compute_symbol(residual: i64) -> usize {
    let magnitude = (residual ^ residual >> 63) as u64;
    (magnitude << 1 | 1).ilog2() as usize | (residual as u64 >> 63 << 6) as usize
}

/// Returns the number of stored bits of a residual with `symbol`.
const fn count_stored_bits(symbol: usize) -> u32 {
    (symbol as u32 % 64).saturating_sub(1)
}

/// Returns the bits for each value of a sequence of `value_count`, given a sample of its residuals.
pub fn estimate_coded_bits(residuals: impl ExactSizeIterator<Item = i64>, value_count: usize) -> f32 {
    let (sample_count, mut counts) = (residuals.len() as f32, [0_u16; SYMBOL_COUNT]);
    residuals.for_each(|residual| counts[compute_symbol(residual)] += 1);
    let (mut code_bits, mut stored_bits, mut header_bits) = (EXCESS_BITS_PER_VALUE, 0.0, HEADER_BITS);
    for (symbol, &count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
        let probability = f32::from(count) / sample_count;
        code_bits -= probability * probability.log2();
        stored_bits += probability * count_stored_bits(symbol) as f32;
        header_bits += BITS_PER_SAMPLED_SYMBOL;
    }
    code_bits.max(1.0) + stored_bits + header_bits / value_count as f32
}

/// Returns the code length and the symbol of each symbol that occurs, in ascending order.
fn compute_code_lengths(counts: &[u32; SYMBOL_COUNT]) -> Vec<[u8; 2]> {
    let symbols = Vec::from_iter((0..SYMBOL_COUNT).filter(|&symbol| counts[symbol] > 0));
    // Raising the counts of rare symbols shortens their codes.
    let mut min_count = 1 + (counts.iter().sum::<u32>() >> (MAX_CODE_BITS - 1));
    loop {
        let leaves = symbols.iter().enumerate().map(|(node, &symbol)| Reverse((counts[symbol].max(min_count), node)));
        let (mut heap, mut parents) = (BinaryHeap::from_iter(leaves), [0; 2 * SYMBOL_COUNT]);
        let mut node_count = symbols.len();
        while let (Some(Reverse(left)), Some(Reverse(right))) = (heap.pop(), heap.pop()) {
            (parents[left.1], parents[right.1]) = (node_count as u8, node_count as u8);
            heap.push(Reverse((left.0.saturating_add(right.0), node_count)));
            node_count += 1;
        }
        let mut depths = [0_u8; 2 * SYMBOL_COUNT];
        (0..node_count - 1).rev().for_each(|node| depths[node] = depths[usize::from(parents[node])] + 1);
        if depths.iter().all(|&depth| u32::from(depth) <= MAX_CODE_BITS) {
            let mut lengths = Vec::from_iter(symbols.iter().zip(depths).map(|(&symbol, depth)| [depth, symbol as u8]));
            lengths.sort_unstable();
            return lengths;
        }
        min_count *= 2;
    }
}

/// Returns each symbol, its canonical code with the first bit as the lowest, and the length of that.
fn list_codes(code_lengths: &[[u8; 2]]) -> impl Iterator<Item = (usize, u32, u32)> {
    code_lengths.iter().scan(0_u32, |next_code, &[length, symbol]| {
        let code = std::mem::replace(next_code, next_code.wrapping_add((1_u64 << (32 - length)) as u32));
        Some((usize::from(symbol), code.reverse_bits(), u32::from(length)))
    })
}

/// Appends the `fields`, each a value and its bit count, whose sum is `bit_count`.
#[inline(always)]
fn write_bit_stream(fields: impl Iterator<Item = (u64, u32)>, bit_count: usize, output: &mut Vec<u8>) {
    write_varint(output, bit_count.div_ceil(8) as u64);
    let start = output.len();
    output.resize(start + bit_count / 8 + 16, 0);
    let (words, mut word, mut position) = (output[start..].as_chunks_mut::<8>().0, 0_u64, 0);
    for (value, length) in fields {
        let shift = position as u32 % 64;
        word |= value << shift;
        words[position / 64] = word.to_le_bytes();
        word = select_unpredictable(shift + length >= 64, value.wrapping_shr(shift.wrapping_neg()), word);
        position += length as usize;
    }
    words[position / 64] = word.to_le_bytes();
    output.truncate(start + bit_count.div_ceil(8));
}

/// Returns the 64 bits of `bytes` from bit `position` on, with zeros beyond the end.
#[inline(always)]
fn read_bits(bytes: &[u8], position: usize) -> u64 {
    #[cold]
    fn read_last_bytes(bytes: &[u8], start: usize) -> u128 {
        bytes.iter().skip(start).rfold(0, |word, &byte| word << 8 | u128::from(byte))
    }
    let word = match bytes.get(position / 8..position / 8 + 16).and_then(<[u8]>::first_chunk) {
        Some(&chunk) => u128::from_le_bytes(chunk),
        None => read_last_bytes(bytes, position / 8),
    };
    (word >> (position % 8)) as u64
}

/// Appends the encoding of `values`, which is not empty, and which it uses as scratch space.
pub fn encode_residuals(values: &mut [i64], predictor: Predictor, output: &mut Vec<u8>) {
    let (mut base, is_delta) = match predictor {
        Predictor::Base(base) => (base, false),
        Predictor::PreviousValue => (values[0], true),
    };
    output.push(u8::from(is_delta));
    write_signed_varint(output, base);
    let (mut counts, mut symbols) = ([0; SYMBOL_COUNT], vec![0_u8; values.len()]);
    for (value, symbol) in values.iter_mut().zip(&mut symbols) {
        let residual = value.wrapping_sub(base);
        base = if is_delta { *value } else { base };
        (*value, *symbol) = (residual, compute_symbol(residual) as u8);
        counts[usize::from(*symbol) % SYMBOL_COUNT] += 1;
    }
    let code_lengths = compute_code_lengths(&counts);
    write_sized_bytes(output, code_lengths.as_flattened());
    let ([mut codes, mut masks], mut code_bits, mut stored_bits) = ([[(0, 0); SYMBOL_COUNT]; 2], 0, 0);
    for (symbol, code, length) in list_codes(&code_lengths) {
        let bit_count = count_stored_bits(symbol);
        (codes[symbol], masks[symbol]) = ((u64::from(code), length), ((1 << bit_count) - 1, bit_count));
        code_bits += counts[symbol] as usize * length as usize;
        stored_bits += counts[symbol] as usize * bit_count as usize;
    }
    let symbols = symbols.iter().map(|&symbol| usize::from(symbol) % SYMBOL_COUNT);
    write_bit_stream(symbols.clone().map(|symbol| codes[symbol]), code_bits, output);
    let select_bits = |(symbol, &residual): (usize, &i64)| (residual as u64 & masks[symbol].0, masks[symbol].1);
    write_bit_stream(symbols.zip(&*values).map(select_bits), stored_bits, output);
}

/// For each symbol, the mask of the stored bits of its residuals, their other bits, and the number of stored bits.
static SYMBOL_BITS: [(i64, i64, usize); SYMBOL_COUNT] = {
    let (mut entries, mut symbol) = ([(0, 0, 0); SYMBOL_COUNT], 0);
    while symbol < SYMBOL_COUNT {
        let (mask, leading_bit) = ((1 << count_stored_bits(symbol)) - 1, (1_u64 << (symbol % 64) >> 1) as i64);
        let other_bits = if symbol < 64 { leading_bit } else { !leading_bit & !mask };
        entries[symbol] = (mask, other_bits, count_stored_bits(symbol) as usize);
        symbol += 1;
    }
    entries
};

pub fn decode_residuals(reader: &mut WireReader, value_count: usize) -> Result<Vec<i64>> {
    let (delta_mask, mut base) = (-i64::from(reader.read_byte()? != 0), reader.read_signed_varint()?);
    let code_lengths = reader.read_sized_bytes()?.as_chunks().0;
    if let Some([length, _]) = code_lengths.iter().find(|[length, _]| u32::from(*length) > MAX_CODE_BITS) {
        return Err(ExchangeError::Corrupt(format!("a Huffman code has length={length}")));
    }
    let mut entries = [[0_u8; 2]; 1 << MAX_CODE_BITS];
    for (symbol, code, length) in list_codes(code_lengths) {
        let matches = entries.iter_mut().skip(code as usize).step_by(1 << length);
        matches.for_each(|entry| *entry = [length as u8, symbol as u8]);
    }
    let (code_bytes, stored_bytes) = (reader.read_sized_bytes()?, reader.read_sized_bytes()?);
    let (mut values, mut code_position, mut position) = (vec![0; value_count.next_multiple_of(CODES_PER_WORD)], 0, 0);
    for chunk in values.as_chunks_mut::<CODES_PER_WORD>().0 {
        let mut codes = read_bits(code_bytes, code_position);
        for value in chunk {
            let [length, symbol] = entries[codes as usize % entries.len()];
            (codes, code_position) = (codes >> length, code_position + usize::from(length));
            let (mask, other_bits, bit_count) = SYMBOL_BITS[usize::from(symbol) % SYMBOL_COUNT];
            let residual = read_bits(stored_bytes, position) as i64 & mask | other_bits;
            position += bit_count;
            (*value, base) = (base.wrapping_add(residual), base.wrapping_add(residual & delta_mask));
        }
    }
    values.truncate(value_count);
    Ok(values)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn residuals_of_any_distribution_round_trip() {
        for seed in 0..400 {
            let random = &mut StdRng::seed_from_u64(seed);
            let value_count = [1, 2, 7, 8, 300, 20_000][random.random_range(0..6)];
            let draw_value = |_| match seed % 4 {
                0 => random.random::<i64>() >> random.random_range(0..64),
                // Each symbol is half as frequent as the previous one, which gives the longest codes.
                1 => 1 << random.random::<u32>().trailing_zeros(),
                2 => [i64::MIN, i64::MAX, 0, -1][random.random_range(0..4)],
                _ => seed as i64,
            };
            let values = Vec::from_iter((0..value_count).map(draw_value));
            for predictor in [Predictor::Base(0), Predictor::Base(values[0]), Predictor::PreviousValue] {
                let mut encoded = Vec::new();
                encode_residuals(&mut values.clone(), predictor, &mut encoded);
                let mut reader = WireReader { remaining: &encoded };
                assert_eq!(decode_residuals(&mut reader, value_count).unwrap(), values, "seed={seed}");
                assert!(reader.remaining.is_empty());
            }
        }
    }
}
