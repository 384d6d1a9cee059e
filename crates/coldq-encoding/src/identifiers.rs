//! Short strings of one format, such as order IDs and concatenated keys, as columns of integers.
//!
//! The strings are aligned at their ends and cut into 8-byte words. Of each byte, only the low bits that vary in the
//! frame are kept: 4 for a digit, none for a separator. The rest is integer packing, which also finds ascending numbers.

use crate::error::Result;
use crate::integers::{decode_integers, encode_integers};
use crate::wire::WireReader;

pub const MAX_IDENTIFIER_LENGTH: usize = 64;
const WORD_LENGTH: usize = 8;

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

/// `values` is not empty, and `max_length` is the length of the longest. The reader must know each length.
pub fn encode_identifiers(values: &[&[u8]], max_length: usize, output: &mut Vec<u8>) {
    let (mut words, mut packed_words) = (Vec::new(), Vec::new());
    for word_index in (0..max_length.div_ceil(WORD_LENGTH)).rev() {
        words.clear();
        words.extend(values.iter().map(|value| read_word(value, word_index * WORD_LENGTH)));
        let varying_bits = words.iter().fold(0, |bits, word| bits | word ^ words[0]);
        output.extend_from_slice(&words[0].to_le_bytes());
        output.extend_from_slice(&varying_bits.to_le_bytes());
        packed_words.clear();
        packed_words.resize(words.len(), 0);
        for run in list_bit_runs(varying_bits) {
            for (packed, word) in packed_words.iter_mut().zip(&words) {
                *packed |= ((word >> run.word_shift & run.mask) << run.packed_shift) as i64;
            }
        }
        encode_integers(&mut packed_words, output);
    }
}

/// Returns the concatenated values, of which value `i` ends at `offsets[i + 1]`.
pub fn decode_identifiers(reader: &mut WireReader, offsets: &[i64], max_length: usize) -> Result<Vec<u8>> {
    let (value_count, word_count) = (offsets.len() - 1, max_length.div_ceil(WORD_LENGTH));
    let columns = (0..word_count).map(|_| decode_words(reader, value_count)).collect::<Result<Vec<_>>>()?;
    // A value's padding overwrites the end of its predecessor, so the last value is written first.
    let padded_length = word_count * WORD_LENGTH;
    let mut text = vec![0; padded_length + offsets[value_count] as usize];
    for (value_index, &end) in offsets[1..].iter().enumerate().rev() {
        let (words, _) = text[end as usize..][..padded_length].as_chunks_mut();
        for (word, column) in words.iter_mut().zip(&columns) {
            *word = column[value_index].to_be_bytes();
        }
    }
    text.drain(..padded_length);
    Ok(text)
}

fn decode_words(reader: &mut WireReader, value_count: usize) -> Result<Vec<u64>> {
    let (first_word, varying_bits) = (reader.read_word()?, reader.read_word()?);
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
        assert_eq!(decode_identifiers(&mut reader, &offsets, max_length).unwrap(), values.concat());
        assert!(reader.remaining.is_empty());
        encoded.len()
    }

    #[test]
    fn all_lengths_and_byte_ranges_round_trip() {
        let rng = &mut StdRng::seed_from_u64(1);
        for max_length in 0..=MAX_IDENTIFIER_LENGTH {
            for (min_length, bytes) in [(0, 0..=255), (0, b'0'..=b'9'), (max_length, 0..=255), (max_length, 126..=129)]
            {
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
    fn constant_bytes_take_no_bits_and_digits_take_four() {
        let rng = &mut StdRng::seed_from_u64(1);
        let values = (0..1000).map(|_| format!("order-2026-{:08}", rng.random_range(0..100_000_000)).into_bytes());
        assert!(assert_round_trip(&Vec::from_iter(values)) < 4300);
    }
}
