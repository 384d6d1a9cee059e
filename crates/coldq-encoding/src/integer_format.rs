//! Chooses the format of a sequence of integers from a sample of it.
//!
//! Bit packing is the fastest. Another format must save the bits whose transfer takes as long as its extra CPU time.

use crate::entropy::{Predictor, estimate_coded_bits};
use crate::integers::{BLOCK_LENGTH, estimate_packed_bits};

/// A shorter sequence does not repay the sample and the code table.
const MIN_SAMPLED_LENGTH: usize = 384;
const SAMPLED_BLOCK_COUNT: usize = 3;
const SAMPLED_VALUE_COUNT: usize = 48;
/// A bit takes 1.6 ns on each of two links. See journal/distinct-buckets.md.
const ENTROPY_COST_BITS: f32 = 1.5;
/// The indices of a few dozen entries, and the time to look them up.
const DICTIONARY_COST_BITS: f32 = 7.0;
const MAX_DICTIONARY_LENGTH: usize = 64;
const DICTIONARY_SLOT_COUNT: usize = 1024;

pub enum IntegerFormat {
    Packed,
    EntropyCoded(Predictor),
    Dictionary { entries: Vec<i64>, indices: Vec<i64> },
}

/// Returns `None` if `values` has more than `max_length` distinct ones.
fn build_dictionary(values: impl ExactSizeIterator<Item = i64>, max_length: usize) -> Option<IntegerFormat> {
    let (mut entries, mut indices) = (Vec::with_capacity(max_length), Vec::with_capacity(values.len()));
    let mut slots = [u8::MAX; DICTIONARY_SLOT_COUNT];
    for value in values {
        let hash = (value as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mut slot_index = (hash >> (u64::BITS - DICTIONARY_SLOT_COUNT.ilog2())) as usize;
        loop {
            match entries.get(usize::from(slots[slot_index])) {
                Some(&entry) if entry == value => break,
                Some(_) => slot_index = (slot_index + 1) % DICTIONARY_SLOT_COUNT,
                None if entries.len() == max_length => return None,
                None => {
                    slots[slot_index] = entries.len() as u8;
                    entries.push(value);
                }
            }
        }
        indices.push(i64::from(slots[slot_index]));
    }
    Some(IntegerFormat::Dictionary { entries, indices })
}

pub fn choose_format(values: &[i64]) -> IntegerFormat {
    if values.len() < MIN_SAMPLED_LENGTH {
        return IntegerFormat::Packed;
    }
    let blocks = values.chunks_exact(values.len() / SAMPLED_BLOCK_COUNT).map(|part| &part[..=BLOCK_LENGTH]);
    let packed_bits =
        blocks.map(|block| estimate_packed_bits(&block[1..], block[0])).sum::<f32>() / SAMPLED_BLOCK_COUNT as f32;
    if packed_bits <= 1.0 + ENTROPY_COST_BITS {
        return IntegerFormat::Packed;
    }
    let pairs = values.chunks_exact(values.len() / SAMPLED_VALUE_COUNT).map(|part| (part[0], part[1]));
    let sample = pairs.clone().map(|(_, value)| value);
    let base = sample.clone().min().expect("the sample is not empty");
    let base_bits = estimate_coded_bits(sample.clone().map(|value| value.wrapping_sub(base)), values.len());
    let delta_bits = estimate_coded_bits(pairs.map(|(previous, value)| value.wrapping_sub(previous)), values.len());
    let coded_bits = base_bits.min(delta_bits) + ENTROPY_COST_BITS;
    if packed_bits.min(coded_bits) > DICTIONARY_COST_BITS
        && build_dictionary(sample, SAMPLED_VALUE_COUNT / 2).is_some()
        && let Some(dictionary) = build_dictionary(values.iter().copied(), MAX_DICTIONARY_LENGTH.min(values.len() / 16))
    {
        return dictionary;
    }
    match (coded_bits < packed_bits, delta_bits < base_bits) {
        (false, _) => IntegerFormat::Packed,
        (true, false) => IntegerFormat::EntropyCoded(Predictor::Base(base)),
        (true, true) => IntegerFormat::EntropyCoded(Predictor::PreviousValue),
    }
}
