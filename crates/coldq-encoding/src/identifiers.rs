//! Short strings of one format, such as order IDs and concatenated keys, as columns of integers.
//!
//! The strings are aligned at their ends and cut into 8-byte words. Of each byte, only the low bits that vary in the
//! frame are kept: 4 for a digit, none for a separator. The rest is integer packing, which also finds ascending numbers.
//! Digits at the end of all strings are one number, because a carry between packed digits would hide a small difference.

use arrow::buffer::Buffer;

use crate::error::Result;
use crate::integers::{decode_integers, encode_integers};
use crate::wire::WireReader;

pub const MAX_IDENTIFIER_LENGTH: usize = 64;
const WORD_LENGTH: usize = 8;
/// Multiplying a byte by this repeats it in a word.
const EACH_BYTE: u64 = u64::from_ne_bytes([1; _]);
/// The trailing number is in the last two words, each of which holds a value below this.
const WORD_RADIX: u64 = 100_000_000;

/// The bits of a word that vary, as runs that each start at a byte boundary.
struct BitRun {
    word_shift: u32,
    packed_shift: u32,
    mask: u64,
}

fn list_bit_runs(varying_bits: u64) -> impl Iterator<Item = BitRun> {
    let bytes = (0..).step_by(8).zip(varying_bits.to_le_bytes()).filter(|&(_, byte)| byte != 0);
    bytes.scan(0, |packed_bit_count, (word_shift, byte)| {
        let packed_shift = std::mem::replace(packed_bit_count, *packed_bit_count + byte.ilog2() + 1);
        Some(BitRun { word_shift, packed_shift, mask: 0xff >> byte.leading_zeros() })
    })
}

/// Returns the word that ends `end_offset` bytes before the end of `value`, with zeros for bytes before its start.
fn read_word(value: &[u8], end_offset: usize) -> u64 {
    let prefix = &value[..value.len().saturating_sub(end_offset)];
    match (prefix.last_chunk(), value.first_chunk()) {
        (Some(word), _) => u64::from_be_bytes(*word),
        (None, Some(word)) => u64::from_be_bytes(*word).unbounded_shr(8 * (WORD_LENGTH - prefix.len()) as u32),
        (None, None) => prefix.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Returns a mask of the last bytes that are decimal digits in all `words`.
fn find_trailing_digits(words: &[u64]) -> u64 {
    let offsets = words.iter().map(|word| word ^ (EACH_BYTE * u64::from(b'0')));
    let excess_bits = offsets.fold(0, |bits, offset| bits | offset | offset.wrapping_add(EACH_BYTE * 6));
    !u64::MAX.unbounded_shl((excess_bits & (EACH_BYTE * 0xf0)).trailing_zeros() / 8 * 8)
}

/// Converts eight bytes of 0 to 9 to their number, by merging adjacent groups of digits.
fn parse_digits(digits: u64) -> u64 {
    let pairs = digits - (digits >> 8 & 0x00ff_00ff_00ff_00ff) * (0x100 - 10);
    let quads = pairs - (pairs >> 16 & 0x0000_ffff_0000_ffff) * (0x1_0000 - 100);
    quads - (quads >> 32) * (0x1_0000_0000 - 10_000)
}

/// The inverse of [`parse_digits`], for the last eight digits of `number`.
fn format_digits(number: u64) -> u64 {
    static DIGIT_GROUPS: [u32; 10_000] = {
        let (mut groups, mut value) = ([0; _], 0);
        while value < 10_000 {
            groups[value as usize] =
                (value / 1000) << 24 | (value / 100 % 10) << 16 | (value / 10 % 10) << 8 | (value % 10);
            value += 1;
        }
        groups
    };
    let number = (number % WORD_RADIX) as usize;
    u64::from(DIGIT_GROUPS[number / 10_000]) << 32 | u64::from(DIGIT_GROUPS[number % 10_000])
}

/// Returns each value's trailing number, and replaces its digits by zeros. The last word is the first of `columns`.
fn extract_numbers(columns: &mut [Vec<u64>], value_count: usize) -> Vec<i64> {
    let mut numbers = vec![0; value_count];
    for (words, factor) in columns.iter_mut().zip([1, WORD_RADIX]) {
        let digit_bytes = find_trailing_digits(words);
        for (number, word) in numbers.iter_mut().zip(words) {
            let digits = *word & digit_bytes & (EACH_BYTE * 0x0f);
            *number += (parse_digits(digits) * factor) as i64;
            *word ^= digits;
        }
        if digit_bytes != u64::MAX {
            break;
        }
    }
    numbers
}

/// `values` is not empty, and `max_length` is the length of the longest. The reader must know each length.
pub fn encode_identifiers(values: &[&[u8]], max_length: usize, output: &mut Vec<u8>) {
    let read_words = |end_offset| values.iter().map(move |value| read_word(value, end_offset)).collect();
    let mut columns: Vec<Vec<u64>> = (0..max_length).step_by(WORD_LENGTH).map(read_words).collect();
    let mut integers = extract_numbers(&mut columns, values.len());
    encode_integers(&mut integers, output);
    for words in columns.into_iter().rev() {
        let varying_bits = words.iter().fold(0, |bits, word| bits | word ^ words[0]);
        output.extend_from_slice(&words[0].to_le_bytes());
        output.extend_from_slice(&varying_bits.to_le_bytes());
        if varying_bits == 0 {
            continue;
        }
        integers.fill(0);
        for run in list_bit_runs(varying_bits) {
            for (packed, word) in integers.iter_mut().zip(&words) {
                *packed |= ((word >> run.word_shift & run.mask) << run.packed_shift) as i64;
            }
        }
        encode_integers(&mut integers, output);
    }
}

/// Returns the concatenated values, of which value `i` ends at `offsets[i + 1]`.
pub fn decode_identifiers(reader: &mut WireReader, offsets: &[i64], max_length: usize) -> Result<Buffer> {
    let (value_count, word_count) = (offsets.len() - 1, max_length.div_ceil(WORD_LENGTH));
    let numbers = decode_integers(reader, value_count)?;
    let padded_length = word_count * WORD_LENGTH;
    let mut text = vec![0u8; padded_length + offsets[value_count] as usize];
    // A word's padding overwrites only the same or later words of earlier values, which are written after it.
    for word_index in 0..word_count {
        let mut words = decode_words(reader, value_count)?;
        let pairs = words.iter_mut().zip(&numbers);
        match word_count - word_index {
            1 => pairs.for_each(|(word, &number)| *word |= format_digits(number as u64)),
            2 => pairs.for_each(|(word, &number)| *word |= format_digits(number as u64 / WORD_RADIX)),
            _ => {}
        }
        let text = &mut text[word_index * WORD_LENGTH..];
        for (word, &end) in words.iter().zip(&offsets[1..]).rev() {
            text[end as usize..][..WORD_LENGTH].copy_from_slice(&word.to_be_bytes());
        }
    }
    Ok(Buffer::from_vec(text).slice(padded_length))
}

fn decode_words(reader: &mut WireReader, value_count: usize) -> Result<Vec<u64>> {
    let (first_word, varying_bits) = (reader.read_word()?, reader.read_word()?);
    if varying_bits == 0 {
        return Ok(vec![first_word; value_count]);
    }
    let packed_words = decode_integers(reader, value_count)?;
    let constant_bits = list_bit_runs(varying_bits).fold(first_word, |word, run| word & !(run.mask << run.word_shift));
    let mut words = vec![constant_bits; value_count];
    for run in list_bit_runs(varying_bits) {
        for (word, &packed) in words.iter_mut().zip(&packed_words) {
            *word |= (packed as u64 >> run.packed_shift & run.mask) << run.word_shift;
        }
    }
    Ok(words)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns the encoded length.
    fn assert_round_trip(values: &[Vec<u8>]) -> usize {
        let max_length = values.iter().map(Vec::len).max().unwrap();
        let mut encoded = Vec::new();
        encode_identifiers(&Vec::from_iter(values.iter().map(Vec::as_slice)), max_length, &mut encoded);
        let offsets = arrow::buffer::OffsetBuffer::<i64>::from_lengths(values.iter().map(Vec::len));
        let mut reader = WireReader { remaining: &encoded };
        assert_eq!(decode_identifiers(&mut reader, &offsets, max_length).unwrap().as_slice(), values.concat());
        assert!(reader.remaining.is_empty());
        encoded.len()
    }

    #[test]
    fn all_lengths_and_byte_ranges_round_trip() {
        let rng = &mut StdRng::seed_from_u64(1);
        for max_length in 0..=MAX_IDENTIFIER_LENGTH {
            for (min_length, bytes) in [
                (0, 0..=255),
                (0, b'0'..=b'9'),
                (max_length / 2, b'0'..=b'9'),
                (max_length, b'/'..=b':'),
                (max_length, 0..=255),
                (max_length, 126..=129),
            ] {
                let mut draw_value = || {
                    Vec::from_iter(
                        (0..rng.random_range(min_length..=max_length)).map(|_| rng.random_range(bytes.clone())),
                    )
                };
                assert_round_trip(&[draw_value()]);
                assert_round_trip(&Vec::from_iter((0..100).map(|_| draw_value())));
            }
        }
    }

    #[test]
    fn every_group_of_four_digits_converts_both_ways() {
        for number in (0..10_000).flat_map(|group| [group * 10_001, group * 10_000 + 9999, 99_990_000 + group]) {
            let digits = read_word(format!("{number:08}").as_bytes(), 0) & (EACH_BYTE * 0x0f);
            assert_eq!((format_digits(number), parse_digits(digits)), (digits, number));
        }
    }

    #[test]
    fn ascending_trailing_numbers_take_the_bits_of_their_differences() {
        let rng = &mut StdRng::seed_from_u64(1);
        let times = (0..1000).map(|index| 1_767_999_999_000_000_000i64 + index * 500_000 + rng.random_range(0..128));
        assert!(assert_round_trip(&Vec::from_iter(times.map(|time| format!("AB.{time}").into_bytes()))) < 1300);
    }

    #[test]
    fn constant_bytes_take_no_bits_and_digits_take_four() {
        let rng = &mut StdRng::seed_from_u64(1);
        let values = (0..1000).map(|_| format!("order-2026-{:08}", rng.random_range(0..100_000_000)).into_bytes());
        assert!(assert_round_trip(&Vec::from_iter(values)) < 4300);
    }
}
