//! Parallel sequences of integers, each in as few bits as its range needs.
//!
//! Within one batch of ticks, a key, a time, a position, two prices and two sizes fit two or three words.

use std::ops::Range;

use coldq_functions::{prefetch_value, run_vectorized};
use datafusion::arrow::buffer::ScalarBuffer;

/// Slices are unpacked in whole blocks, and the next slice overwrites the excess.
const BLOCK_LENGTH: usize = 8;
const WORDS_PER_CACHE_LINE: usize = 8;
const FIELDS_PER_CACHE_LINE: usize = 4;
/// Each slice is on other pages. The processor translates their addresses concurrently only if nothing else is done
/// between them, so this many slices are prefetched at once.
const PREFETCHED_SLICE_COUNT: usize = 32;
/// The processor prefetches the rest of a longer slice by itself.
const MAX_PREFETCHED_LENGTH: usize = 64;

/// A value is `minimum` plus `bit_count` bits of the row's word `word_index`, from bit `shift` on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct BitField {
    minimum: i64,
    word_index: u32,
    shift: u8,
    bit_count: u8,
}

pub(super) struct PackedIntegers {
    /// The first word of each row, then the second, and so on, and then [`BLOCK_LENGTH`] words of padding.
    words: Box<[u64]>,
    /// By sequence.
    fields: Box<[BitField]>,
    row_count: usize,
    word_count: usize,
}

/// Returns the minimum and the maximum.
pub(super) fn compute_bounds(values: &[i64]) -> (i64, i64) {
    run_vectorized(|| {
        let (mut minimum, mut maximum) = (i64::MAX, i64::MIN);
        for &value in values {
            (minimum, maximum) = (minimum.min(value), maximum.max(value));
        }
        (minimum, maximum)
    })
}

impl PackedIntegers {
    /// Each of `sequences`, of which there is one or more, has `row_count` values, at least one, or is `None` for zeros. Those in one buffer share bits.
    pub fn new(sequences: &[Option<ScalarBuffer<i64>>], row_count: usize) -> Self {
        let (mut fields, mut used_bit_counts) = (vec![BitField::default(); sequences.len()], vec![0]);
        let mut packed_sequences: Vec<(&[i64], BitField)> = Vec::new();
        for (field, values) in std::iter::zip(&mut fields, sequences) {
            let Some(values) = values else { continue };
            if let Some((_, shared)) = packed_sequences.iter().find(|other| other.0.as_ptr() == values.as_ptr()) {
                *field = *shared;
                continue;
            }
            let (minimum, maximum) = compute_bounds(values);
            (field.minimum, field.bit_count) = (minimum, (u64::BITS - maximum.abs_diff(minimum).leading_zeros()) as u8);
            if field.bit_count > 0 {
                let shared_word = used_bit_counts.iter().position(|used_count| used_count + field.bit_count <= 64);
                let word_index = shared_word.unwrap_or(used_bit_counts.len());
                used_bit_counts.resize(used_bit_counts.len().max(word_index + 1), 0);
                (field.word_index, field.shift) = (word_index as u32, used_bit_counts[word_index]);
                used_bit_counts[word_index] += field.bit_count;
                packed_sequences.push((values, *field));
            }
        }
        let word_count = used_bit_counts.len();
        let mut words = vec![0; word_count * row_count + BLOCK_LENGTH].into_boxed_slice();
        for (values, field) in packed_sequences {
            let words = &mut words[field.word_index as usize * row_count..][..row_count];
            run_vectorized(move || {
                for (word, value) in std::iter::zip(words, values) {
                    *word |= (value.wrapping_sub(field.minimum) as u64) << field.shift;
                }
            });
        }
        Self { words, fields: fields.into(), row_count, word_count }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&*self.words) + size_of_val(&*self.fields)
    }

    pub fn is_zero(&self, sequence_index: usize) -> bool {
        self.fields[sequence_index] == BitField::default()
    }

    /// Moves row `row_indices[i]` to index `i`.
    pub fn permute_rows(&mut self, row_indices: &[u32]) {
        let mut copy = vec![0; self.row_count];
        for words in self.words.chunks_exact_mut(self.row_count).take(self.word_count) {
            copy.copy_from_slice(words);
            std::iter::zip(words, row_indices).for_each(|(word, &row_index)| *word = copy[row_index as usize]);
        }
    }

    #[inline(always)]
    fn prefetch_slices(slices: &[(&Self, Range<usize>)]) {
        for (source, rows) in slices {
            prefetch_value(&source.fields[0]);
            for word_index in 0..source.word_count {
                prefetch_value(&source.words[word_index * source.row_count + rows.start]);
            }
        }
        for (source, rows) in slices {
            source.fields.iter().step_by(FIELDS_PER_CACHE_LINE).for_each(prefetch_value);
            for word_index in 0..source.word_count {
                let length = rows.len().min(MAX_PREFETCHED_LENGTH) + BLOCK_LENGTH;
                let words = &source.words[word_index * source.row_count + rows.start..][..length];
                words.iter().step_by(WORDS_PER_CACHE_LINE).skip(1).for_each(prefetch_value);
            }
        }
    }

    /// Concatenates `slices`, and returns the values of each of `sequence_indices`.
    pub fn unpack_slices(slices: &[(&Self, Range<usize>)], sequence_indices: &[usize]) -> Vec<Vec<i64>> {
        let row_count: usize = slices.iter().map(|(_, rows)| rows.len()).sum();
        let mut outputs: Vec<Vec<i64>> =
            sequence_indices.iter().map(|_| Vec::with_capacity(row_count + BLOCK_LENGTH)).collect();
        run_vectorized(
            #[inline(always)]
            || {
                for slices in slices.chunks(PREFETCHED_SLICE_COUNT) {
                    Self::prefetch_slices(slices);
                    for (source, rows) in slices {
                        for (output, &sequence_index) in std::iter::zip(&mut outputs, sequence_indices) {
                            source.append_values(source.fields[sequence_index], rows, output);
                        }
                    }
                }
            },
        );
        outputs
    }

    /// `output` must have spare capacity for `rows` and a block.
    #[inline(always)]
    fn append_values(&self, field: BitField, rows: &Range<usize>, output: &mut Vec<i64>) {
        let length = rows.len().next_multiple_of(BLOCK_LENGTH);
        let words = &self.words[field.word_index as usize * self.row_count + rows.start..][..length];
        let (mask, slots) = (u64::MAX.unbounded_shr(64 - u32::from(field.bit_count)), output.spare_capacity_mut());
        for (slots, words) in
            std::iter::zip(slots[..length].as_chunks_mut::<BLOCK_LENGTH>().0, words.as_chunks::<BLOCK_LENGTH>().0)
        {
            let words = *words;
            for index in 0..BLOCK_LENGTH {
                slots[index].write(field.minimum.wrapping_add((words[index] >> field.shift & mask) as i64));
            }
        }
        // SAFETY: the loop has written `length` values, and `rows` has no more.
        unsafe { output.set_len(output.len() + rows.len()) };
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn permuted_slices_have_the_values_of_every_range_of_integers() {
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let row_count = random.random_range(1..100);
            let create_sequence = |_| {
                let (base, shift) = (random.random::<i64>(), random.random_range(0..=64));
                let create_value = |_| base.wrapping_add(random.random::<u64>().unbounded_shr(shift) as i64);
                Some((0..row_count).map(create_value).collect::<ScalarBuffer<i64>>())
            };
            let mut sequences = (0..seed % 9 + 1).map(create_sequence).collect_vec();
            sequences.extend([None, sequences[0].clone()]);
            let mut row_indices = (0..row_count as u32).collect_vec();
            row_indices.shuffle(random);
            let create_slice = |_| random.random_range(0..row_count);
            let ranges = (0..10).map(create_slice).map(|start| start..row_count.min(2 * start + 1)).collect_vec();

            let mut packed = PackedIntegers::new(&sequences, row_count);
            packed.permute_rows(&row_indices);
            let slices = ranges.iter().map(|rows| (&packed, rows.clone())).collect_vec();
            let unpacked = PackedIntegers::unpack_slices(&slices, &(0..sequences.len()).collect_vec());

            for (values, sequence) in std::iter::zip(unpacked, &sequences) {
                let get_value = |row: usize| sequence.as_ref().map_or(0, |values| values[row_indices[row] as usize]);
                assert_eq!(values, ranges.iter().cloned().flatten().map(get_value).collect_vec(), "seed={seed}");
            }
        }
    }
}
